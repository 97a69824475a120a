//! The thread that syncs the log, so that a slow disk delays nothing but "saved".

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use baton_files::disk::Forgotten;
use baton_os::threads::{self, Waker};
use baton_points::{FileDisk, Save, Store};

/// The point thread's end. One save is in flight at a time.
pub struct PointLog {
    jobs: SyncSender<Job>,
    results: Receiver<io::Result<()>>,
    disk_is_old: bool,
}

struct Job {
    save: Save,
    disk_is_old: bool,
}

impl PointLog {
    /// Starts the thread, which wakes `waker` after each save.
    pub fn start(
        mut store: Store<FileDisk>,
        old_ceiling: Forgotten,
        waker: Waker,
    ) -> io::Result<Self> {
        let (jobs, to_do) = sync_channel(1);
        let (done, results) = sync_channel(1);
        threads::spawn("point-log", move || {
            for Job { save, disk_is_old } in to_do {
                if disk_is_old {
                    old_ceiling.wait();
                }
                _ = done.send(store.save(&save));
                waker.wake();
            }
        })?;
        Ok(Self { jobs, results, disk_is_old: false })
    }

    /// Holds later saves until the old ceiling is gone. One of them will say that the disk is sound
    /// again, and a restart would then trust all that it found there.
    pub fn handle_old_disk(&mut self) {
        self.disk_is_old = true;
    }

    pub fn save(&self, save: Save) {
        let sent = self.jobs.try_send(Job { save, disk_is_old: self.disk_is_old });
        assert!(sent.is_ok(), "the replica waits for each save's result");
    }

    pub fn take_result(&self) -> Option<io::Result<()>> {
        self.results.try_recv().ok()
    }
}
