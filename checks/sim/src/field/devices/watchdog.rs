//! A device's own timer, which makes its outputs safe when it hears nothing.

use std::time::Duration;

use crate::ms;

/// After a longer pause in the feeding, a gateway reads the outputs back: two cycles and a timeout.
const LONGEST_PAUSE: Duration = ms(400);

#[derive(Clone, Copy)]
pub(super) struct Watchdog {
    pub time: Duration,
    unfed_for: Duration,
}

impl Watchdog {
    pub fn new(time: Duration) -> Self {
        Self { time, unfed_for: Duration::ZERO }
    }

    pub fn feed(&mut self) {
        self.unfed_for = Duration::ZERO;
    }

    /// Lets time pass, and returns whether it has run out. It then keeps the outputs safe until it is fed.
    pub fn starve(&mut self, span: Duration) -> bool {
        self.unfed_for += span;
        self.unfed_for >= self.time
    }

    /// Whether a gateway would fear that it has tripped.
    pub fn is_hungry(&self) -> bool {
        self.unfed_for > LONGEST_PAUSE
    }
}
