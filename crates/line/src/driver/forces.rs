//! The log's table of forces, kept in step with the settings.

use baton_model::{Epoch, Forces};

#[derive(Debug, Default)]
pub(super) struct ForceTable {
    present: Forces,
    /// It counts from the next settings on. Sooner, a force could overtake a lock-out, and later, a step would
    /// claim a position whose forces it lacked.
    next: Option<Forces>,
}

impl ForceTable {
    pub fn stage(&mut self, next: Forces) {
        self.next = Some(next);
    }

    pub fn take_up(&mut self) {
        if let Some(next) = self.next.take() {
            self.present = next;
        }
    }

    /// A survivor has none, since nobody could release them, and it may have missed a release.
    pub fn in_epoch(&self, epoch: Epoch) -> Forces {
        if epoch.is_token() { Forces::default() } else { self.present.clone() }
    }
}
