//! The thread that syncs the point log, so that a slow disk delays nothing but "saved".
//!
//! It sends the acknowledgements itself, and wakes the point thread only if that waits for it.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use baton_os::threads::{self, Waker};
use baton_points::{FileDisk, Save, SaveNumber, Store};
use tokio::sync::oneshot;

use crate::transport::Prepared;

/// The point thread's end. One save is in flight at a time.
pub struct PointLog {
    jobs: SyncSender<Job>,
    progress: Arc<Mutex<Progress>>,
    /// Each waits for a save, until it is dropped from here.
    pub readers: Vec<(SaveNumber, oneshot::Sender<()>)>,
}

struct Job {
    save: Save,
    acknowledgements: Prepared,
}

#[derive(Default)]
struct Progress {
    result: Option<io::Result<()>>,
    is_awaited: bool,
    syncs: Syncs,
}

/// The saves of this life.
#[derive(Clone, Copy, Default)]
pub struct Syncs {
    pub count: u64,
    pub took: Duration,
}

impl PointLog {
    /// Starts the thread, which wakes `waker` after a save that has failed or is awaited.
    pub fn start(mut store: Store<FileDisk>, waker: Waker) -> io::Result<Self> {
        let (jobs, to_do) = sync_channel(1);
        let progress = Arc::<Mutex<Progress>>::default();
        let theirs = progress.clone();
        threads::spawn("point-log", move || {
            for Job { save, acknowledgements } in to_do {
                let began = Instant::now();
                let result = store.save(&save);
                let (has_failed, took) = (result.is_err(), began.elapsed());
                if !has_failed {
                    acknowledgements.send();
                }
                let is_awaited = {
                    let mut progress = lock(&theirs);
                    progress.result = Some(result);
                    progress.syncs.count += 1;
                    progress.syncs.took += took;
                    progress.is_awaited
                };
                if has_failed || is_awaited {
                    waker.wake();
                }
            }
        })?;
        Ok(Self { jobs, progress, readers: Vec::new() })
    }

    pub fn save(&self, save: Save, acknowledgements: Prepared) {
        let sent = self.jobs.try_send(Job { save, acknowledgements });
        assert!(sent.is_ok(), "the replica waits for each save's result");
    }

    pub fn take_result(&self) -> Option<io::Result<()>> {
        lock(&self.progress).result.take()
    }

    pub fn syncs(&self) -> Syncs {
        lock(&self.progress).syncs
    }

    /// Says whether to wake us for the save in flight, and learns whether it is too late for that.
    pub fn set_awaited(&self, is_awaited: bool) -> bool {
        let mut progress = lock(&self.progress);
        progress.is_awaited = is_awaited || !self.readers.is_empty();
        progress.is_awaited && progress.result.is_some()
    }
}

fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().expect("a panic ends the process")
}
