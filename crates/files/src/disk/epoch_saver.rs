//! The thread that syncs a fence, so that the drive thread never waits for it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use baton_model::Epoch;
use baton_os::threads::{self, Waker};

use super::EpochFile;

const RETRY: Duration = Duration::from_millis(250);

/// The drive thread's end. Only the newest epoch matters, so each direction is one atomic word.
pub struct EpochSaver {
    slots: Arc<Slots>,
    thread: Thread,
}

#[derive(Default)]
struct Slots {
    wanted: Slot,
    saved: Slot,
}

impl EpochSaver {
    /// Starts the thread, which wakes `waker` after each save.
    pub fn start(file: EpochFile, waker: Waker) -> io::Result<Self> {
        let slots = Arc::<Slots>::default();
        let theirs = slots.clone();
        let thread = threads::spawn("epoch-file", move || keep_saving(&file, &theirs, &waker))?;
        Ok(Self { slots, thread: thread.thread().clone() })
    }

    /// Has `epoch` or a higher one saved, however many tries that takes.
    pub fn save(&self, epoch: Epoch) {
        self.slots.wanted.raise(epoch);
        self.thread.unpark();
    }

    /// The highest epoch that has reached the disk since the last call.
    pub fn take_saved(&self) -> Option<Epoch> {
        self.slots.saved.take()
    }
}

fn keep_saving(file: &EpochFile, slots: &Slots, waker: &Waker) {
    let mut highest = Epoch::NONE;
    // An earlier life may have died before it had synced the file's name.
    let mut is_in_place = false;
    loop {
        if let Some(epoch) = slots.wanted.take() {
            // A gateway that begins a new life may not know of its last life's last save.
            highest = highest.max(epoch);
            if !is_in_place || file.save_again(highest).is_err() {
                insist(file, highest);
            }
            is_in_place = true;
            slots.saved.raise(highest);
            waker.wake();
        }
        thread::park();
    }
}

fn insist(file: &EpochFile, epoch: Epoch) {
    let Err(error) = file.save(epoch) else { return };
    tracing::error!("cannot save {}: {error}", file.path().display());
    while file.save(epoch).is_err() {
        thread::sleep(RETRY);
    }
    tracing::info!("{} is saved again", file.path().display());
}

/// An `Option<Epoch>`, with zero for `None`.
#[derive(Default)]
struct Slot(AtomicU64);

impl Slot {
    fn raise(&self, epoch: Epoch) {
        self.0.fetch_max(epoch.0 + 1, Ordering::SeqCst);
    }

    fn take(&self) -> Option<Epoch> {
        self.0.swap(0, Ordering::SeqCst).checked_sub(1).map(Epoch)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsFd;

    use baton_model::GatewayId;

    use super::*;

    #[test]
    fn a_save_is_tried_until_it_works() {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("not there yet");
        let file = EpochFile::new(&data, &baton_model::example(3), GatewayId(0).into());
        let (waker, socket) = (Waker::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let saver = EpochSaver::start(file.clone(), waker.clone()).unwrap();

        saver.save(Epoch(8));
        waker.wait([socket.as_fd(); 2], 2 * RETRY);
        assert_eq!(saver.take_saved(), None);

        std::fs::create_dir(data).unwrap();
        waker.wait([socket.as_fd(); 2], Duration::from_secs(30));
        assert_eq!((saver.take_saved(), file.load()), (Some(Epoch(8)), Some(Epoch(8))));
    }
}
