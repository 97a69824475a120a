//! The thread that syncs a ceiling or a fence, so that the drive thread never waits for it.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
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

/// Set once the file that this process found has been removed for good.
pub type Forgotten = Arc<OnceLock<()>>;

#[derive(Default)]
struct Slots {
    wanted: Slot,
    saved: Slot,
    forgotten: Forgotten,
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

    /// Has the file removed, after any save that has begun and before any that is asked for later.
    pub fn forget(&self) {
        self.slots.wanted.0.store(Slot::FORGET, Ordering::SeqCst);
        self.thread.unpark();
    }

    /// Lets another thread see when [`forget`](Self::forget) has taken effect.
    pub fn forgotten(&self) -> Forgotten {
        self.slots.forgotten.clone()
    }

    /// The highest epoch that has reached the disk since the last call.
    pub fn take_saved(&self) -> Option<Epoch> {
        self.slots.saved.take().1
    }
}

fn keep_saving(file: &EpochFile, slots: &Slots, waker: &Waker) {
    let mut highest = Epoch::NONE;
    // An earlier life may have died before it had synced the file's name.
    let mut is_in_place = false;
    loop {
        let (must_forget, wanted) = slots.wanted.take();
        if must_forget {
            insist(file, EpochFile::remove);
            is_in_place = false;
            slots.forgotten.get_or_init(|| ());
        }
        if let Some(epoch) = wanted {
            // A gateway that begins a new life may not know of its last life's last save.
            highest = highest.max(epoch);
            if !is_in_place || file.save_again(highest).is_err() {
                insist(file, |file| file.save(highest));
            }
            is_in_place = true;
            slots.saved.raise(highest);
            waker.wake();
        }
        thread::park();
    }
}

fn insist(file: &EpochFile, change: impl Fn(&EpochFile) -> io::Result<()>) {
    let Err(error) = change(file) else { return };
    tracing::error!("cannot save {}: {error}", file.path().display());
    while change(file).is_err() {
        thread::sleep(RETRY);
    }
    tracing::info!("{} is saved again", file.path().display());
}

/// An `Option<Epoch>`, with zero for `None`, and whether the file is to be removed first.
#[derive(Default)]
struct Slot(AtomicU64);

impl Slot {
    const FORGET: u64 = 1 << 63;

    fn raise(&self, epoch: Epoch) {
        let raise = |word: u64| word.max(word & Self::FORGET | (epoch.0 + 1));
        self.0.update(Ordering::SeqCst, Ordering::SeqCst, raise);
    }

    fn take(&self) -> (bool, Option<Epoch>) {
        let word = self.0.swap(0, Ordering::SeqCst);
        (word & Self::FORGET != 0, (word & !Self::FORGET).checked_sub(1).map(Epoch))
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsFd;

    use baton_model::CopyId;

    use super::*;

    #[test]
    fn a_save_is_tried_until_it_works_and_stays_until_it_is_forgotten() {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("not there yet");
        let file = EpochFile::new(&data, &baton_model::example(3), CopyId(0).into());
        let (waker, socket) = (Waker::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let saver = EpochSaver::start(file.clone(), waker.clone()).unwrap();

        saver.save(Epoch(8));
        waker.wait([socket.as_fd()], 2 * RETRY);
        assert_eq!(saver.take_saved(), None);

        std::fs::create_dir(data).unwrap();
        waker.wait([socket.as_fd()], Duration::from_secs(30));
        assert_eq!((saver.take_saved(), file.load()), (Some(Epoch(8)), Some(Epoch(8))));

        saver.save(Epoch(16));
        saver.forget();
        saver.forgotten().wait();
        waker.wait([socket.as_fd()], RETRY);
        assert_eq!(file.load(), None, "a save from before brought the file back");
    }
}
