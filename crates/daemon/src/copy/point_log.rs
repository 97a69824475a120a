//! The thread that syncs the point log, so that a slow disk delays nothing but "saved".

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use baton_points::{FileDisk, Save, Store};

use crate::disk::Forgotten;
use crate::threads::{self, Doorbell};

/// The point thread's end. One save is in flight at a time.
pub struct PointLog {
    saves: SyncSender<(Save, bool)>,
    results: Receiver<io::Result<()>>,
    disk_is_old: bool,
}

impl PointLog {
    /// Starts the thread, which rings `doorbell` after each save.
    pub fn start(
        mut store: Store<FileDisk>,
        old_ceiling: Forgotten,
        doorbell: Doorbell,
    ) -> io::Result<Self> {
        let ((saves, to_save), (report, results)) = (sync_channel(1), sync_channel(1));
        threads::spawn("point-log", move || {
            for (save, disk_is_old) in to_save {
                if disk_is_old {
                    old_ceiling.wait();
                }
                if report.send(store.save(&save)).is_ok() {
                    doorbell.ring();
                }
            }
        })?;
        Ok(Self { saves, results, disk_is_old: false })
    }

    /// Holds later saves until the old ceiling is gone. One of them will say that the disk is sound
    /// again, and a restart would then trust all that it found there.
    pub fn handle_old_disk(&mut self) {
        self.disk_is_old = true;
    }

    pub fn save(&self, save: Save) {
        let sent = self.saves.try_send((save, self.disk_is_old));
        assert!(sent.is_ok(), "the replica waits for each save's result");
    }

    pub fn take_result(&self) -> Option<io::Result<()>> {
        self.results.try_recv().ok()
    }
}
