//! Makes up for a pair's command whose permit ran out before its devices had all of it.
//!
//! The gateway has obeyed that command, so the holder will not repeat it. Another scan brings a new permit.

use std::mem::{replace, take};

/// Decides when a gateway scans.
#[derive(Debug, Default)]
pub struct Rescans {
    cut_short: u64,
    /// Once a cycle is enough: a device that is always too slow must not set the pace.
    is_allowed: bool,
}

impl Rescans {
    /// Whether to scan now, given whether one `is_due` anyway, and how many commands have been cut short so far.
    pub fn wants_scan(&mut self, is_due: bool, cut_short: u64) -> bool {
        let has_risen = replace(&mut self.cut_short, cut_short) < cut_short;
        self.is_allowed |= is_due;
        is_due || has_risen && take(&mut self.is_allowed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_is_cut_short_brings_another_scan_but_only_one_in_a_cycle() {
        let mut rescans = Rescans::default();
        let seen =
            [(true, 0), (false, 0), (false, 1), (false, 2), (true, 2), (false, 2), (false, 3)];
        let scans = seen.map(|(is_due, cut_short)| rescans.wants_scan(is_due, cut_short));
        assert_eq!(scans, [true, false, true, false, true, false, true]);
    }
}
