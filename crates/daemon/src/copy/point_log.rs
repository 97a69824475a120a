//! The thread that syncs the point log, so that a slow disk delays nothing but "saved".

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use baton_points::{FileDisk, Save, Store};

use crate::threads::{self, Doorbell};

/// The point thread's end. One save is in flight at a time.
pub struct PointLog {
    saves: SyncSender<Save>,
    results: Receiver<io::Result<()>>,
}

impl PointLog {
    /// Starts the thread, which rings `doorbell` after each save.
    pub fn start(mut store: Store<FileDisk>, doorbell: Doorbell) -> io::Result<Self> {
        let ((saves, to_save), (report, results)) = (sync_channel(1), sync_channel(1));
        threads::spawn("point-log", move || {
            while to_save.recv().is_ok_and(|save| report.send(store.save(&save)).is_ok()) {
                doorbell.ring();
            }
        })?;
        Ok(Self { saves, results })
    }

    pub fn save(&self, save: Save) {
        assert!(self.saves.try_send(save).is_ok(), "the replica waits for each save's result");
    }

    pub fn take_result(&self) -> Option<io::Result<()>> {
        self.results.try_recv().ok()
    }
}
