//! What a gateway's threads tell each other of its place in a pair.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_line::Gateway;
use baton_model::Now;
use baton_os::threads::Waker;

/// Leaving is rare and short, so its end is polled for.
const POLL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Standing {
    flags: Arc<Flags>,
    drive_waker: Waker,
    longest_leave: Duration,
}

#[derive(Default)]
struct Flags {
    is_writer: AtomicBool,
    is_leaving: AtomicBool,
    may_stop: AtomicBool,
}

impl Standing {
    pub(super) fn new(drive_waker: Waker, longest_leave: Duration) -> Self {
        Self { flags: Arc::default(), drive_waker, longest_leave }
    }

    /// Lets the partner take over, if this gateway writes for a pair. It gives up if none does.
    pub async fn leave(&self) {
        self.flags.is_leaving.store(true, Relaxed);
        self.drive_waker.wake();
        let is_replaced = async {
            while !self.flags.may_stop.load(Relaxed) {
                tokio::time::sleep(POLL).await;
            }
        };
        _ = tokio::time::timeout(self.longest_leave, is_replaced).await;
    }

    pub(super) fn is_writer(&self) -> bool {
        self.flags.is_writer.load(Relaxed)
    }

    /// The drive thread calls this each time that it wakes.
    pub(super) fn exchange(&self, gateway: &mut Gateway, now: Now) {
        self.flags.is_writer.store(gateway.is_writer(now.local), Relaxed);
        if self.flags.is_leaving.load(Relaxed) {
            gateway.leave(now);
            self.flags.may_stop.store(gateway.may_stop(), Relaxed);
        }
    }
}
