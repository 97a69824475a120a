//! Times a lease for a gateway, whose own clock is allowed to be fast.
//!
//! A stamp was issued before we heard it. So once we have known it for a lease, on a copy's clock, every
//! co-signature that its gateway gave before it has run out. Each copy keeps this up all the time, so the
//! wait runs during an election, and a new holder does not begin it again.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{PatientTime, Stamp};

/// At most so many stamps are kept from one lease, however many reports come.
const STAMPS_PER_LEASE: u32 = 128;

/// One gateway's stamps.
#[derive(Clone, Debug, Default)]
pub(super) struct Aging {
    /// Those heard within the last lease, and when, oldest first.
    young: VecDeque<(PatientTime, Stamp)>,
    aged: Option<Stamp>,
}

impl Aging {
    pub fn hear(&mut self, now: PatientTime, stamp: Stamp, lease: Duration) {
        while let Some((_, aged)) = self.young.pop_front_if(|(at, _)| now - *at >= lease) {
            self.aged = Some(aged);
        }
        if self.young.back().is_none_or(|&(at, _)| now - at >= lease / STAMPS_PER_LEASE) {
            self.young.push_back((now, stamp));
        }
    }

    /// The newest stamp that we had known for a lease when we last heard the gateway.
    pub fn aged(&self) -> Option<Stamp> {
        self.aged
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{BootId, LocalTime};

    use super::*;

    #[test]
    fn a_stamp_is_aged_by_our_clock_whatever_the_gateways_says() {
        let stamp =
            |hours| Stamp::new(BootId(1), LocalTime::default() + Duration::from_hours(hours));
        let mut aging = Aging::default();
        let mut aged_at = |millis, hours| {
            let now = PatientTime::default() + Duration::from_millis(millis);
            aging.hear(now, stamp(hours), Duration::from_millis(1_500));
            aging.aged()
        };
        assert_eq!([aged_at(0, 1), aged_at(100, 2), aged_at(1_499, 3)], [None; 3]);
        assert_eq!(aged_at(1_500, 4), Some(stamp(1)));
        assert_eq!(aged_at(2_999, 5), Some(stamp(3)));
    }
}
