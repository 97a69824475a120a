//! How much a client may still ask: a token bucket that can go into debt, so that a request can cost
//! more than a second's worth.

use std::num::NonZeroU32;
use std::time::Instant;

#[derive(Debug)]
pub(super) struct Allowance {
    /// Earned each second, and also the most that can be saved up.
    rate: f64,
    balance: f64,
    counted_at: Instant,
}

impl Allowance {
    pub fn new(rate: NonZeroU32, now: Instant) -> Self {
        Self { rate: rate.get().into(), balance: rate.get().into(), counted_at: now }
    }

    /// Takes the whole `cost` of a request, if there is enough for the least one.
    pub fn admit(&mut self, now: Instant, cost: usize) -> bool {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        self.balance = self.rate.min(self.balance + self.rate * passed.as_secs_f64());
        let is_enough = self.balance >= 1.0;
        self.charge(if is_enough { cost } else { 0 });
        is_enough
    }

    pub fn charge(&mut self, requests: usize) {
        self.balance -= requests as f64;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn idleness_saves_up_one_second_and_a_debt_is_paid_before_more_is_admitted() {
        let start = Instant::now();
        let mut allowance = Allowance::new(NonZeroU32::new(10).unwrap(), start);
        let admitted = |allowance: &mut Allowance, seconds| {
            (0..100).filter(|_| allowance.admit(start + Duration::from_secs(seconds), 1)).count()
        };
        assert_eq!(admitted(&mut allowance, 60), 10);
        allowance.charge(25);
        assert_eq!([61, 62, 63, 64].map(|at| admitted(&mut allowance, at)), [0, 0, 5, 10]);
    }

    #[test]
    fn of_costly_requests_that_come_together_one_is_admitted() {
        let now = Instant::now();
        let mut allowance = Allowance::new(NonZeroU32::new(10).unwrap(), now);
        assert_eq!((0..100).filter(|_| allowance.admit(now, 25)).count(), 1);
    }
}
