//! Whether to wait for the strangers that are at their connection limit, or to push them out at once.
//!
//! Clients that arrive together need a moment to show their tokens. But while we wait the kernel's
//! queue fills, and it then drops newcomers, whoever they are. So a flood is waited for only once.
//!
//! Only a token without a rate may have so many connections, so only such a one buys more time. Any
//! other could keep newcomers waiting for ever, by showing itself now and then amid a silent crowd.

/// A second's worth of pauses in which nobody shows such a token.
const MOST_WASTED_PAUSES: u32 = 8;

#[derive(Default)]
pub struct Patience {
    wasted_pauses: u32,
    /// Whether strangers have been pushed out since the last sweep.
    is_flooded: bool,
}

impl Patience {
    pub fn is_left(&self) -> bool {
        self.wasted_pauses < MOST_WASTED_PAUSES
    }

    pub fn handle_wasted_pause(&mut self) {
        self.wasted_pauses += 1;
    }

    pub fn handle_flood(&mut self) {
        self.is_flooded = true;
    }

    pub fn handle_sweep(&mut self) {
        if !std::mem::take(&mut self.is_flooded) {
            self.wasted_pauses = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_returns_only_when_the_flood_is_over() {
        let mut patience = Patience::default();
        for _ in 0..MOST_WASTED_PAUSES {
            patience.handle_wasted_pause();
        }
        patience.handle_flood();
        patience.handle_sweep();
        assert!(!patience.is_left());
        patience.handle_sweep();
        assert!(patience.is_left());
    }
}
