//! A paired gateway that is asked to stop first has its partner take over.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use baton_line::LONGEST_LEAVE;
use baton_os::threads::Waker;

/// The drive thread may take no lock, so it wakes no task.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// What the drive thread and the thread that hears the signal share.
#[derive(Clone)]
pub struct Leaving {
    is_asked: Arc<AtomicBool>,
    is_allowed: Arc<AtomicBool>,
    drive_waker: Waker,
}

impl Leaving {
    pub(super) fn new(is_paired: bool, drive_waker: Waker) -> Self {
        Self { is_asked: Arc::default(), is_allowed: Arc::new((!is_paired).into()), drive_waker }
    }

    /// Returns once stopping would cost the line nothing that waiting could save.
    pub async fn leave(&self) {
        self.is_asked.store(true, Ordering::SeqCst);
        self.drive_waker.wake();
        let allowed = async {
            while !self.is_allowed.load(Ordering::SeqCst) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        // The drive thread may be stuck.
        _ = tokio::time::timeout(LONGEST_LEAVE, allowed).await;
    }

    pub(super) fn is_asked(&self) -> bool {
        self.is_asked.load(Ordering::SeqCst)
    }

    pub(super) fn allow(&self) {
        self.is_allowed.fetch_or(self.is_asked(), Ordering::SeqCst);
    }
}
