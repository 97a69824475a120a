//! How long the holder takes to answer one sending of a scan. Losses do not show here.

use std::time::Duration;

use baton_model::LocalTime;

use crate::figures;

#[derive(Debug)]
pub(crate) struct AnswerTimes {
    cycle: Duration,
    mean: Duration,
    deviation: Duration,
    /// How many of the latest answers took longer than the timeout.
    late_in_a_row: u64,
    slowest: [Slowest; figures::SLOWEST_ANSWERS.len()],
}

/// The slowest answer in the last span and in this one, each with its margin.
#[derive(Clone, Copy, Debug, Default)]
struct Slowest {
    earlier: Duration,
    so_far: Duration,
    span_ends: LocalTime,
}

impl Slowest {
    fn note(&mut self, now: LocalTime, span: Duration, took: Duration) {
        if now >= self.span_ends {
            *self = Self { earlier: self.so_far, so_far: Duration::ZERO, span_ends: now + span };
        }
        self.so_far = self.so_far.max(took);
    }
}

impl AnswerTimes {
    pub fn new(cycle: Duration) -> Self {
        Self {
            cycle,
            mean: Duration::ZERO,
            deviation: Duration::ZERO,
            late_in_a_row: 0,
            slowest: Default::default(),
        }
    }

    /// How long to wait for a command. It follows the network, so a slow one is not a failure.
    pub fn timeout(&self) -> Duration {
        let longest = figures::longest_timeout(self.mean, self.cycle);
        (self.mean + self.deviation * figures::DEVIATIONS)
            .clamp(figures::shortest_timeout(self.cycle), longest)
    }

    /// For how long a holder that is only late might keep us waiting.
    pub fn patience(&self) -> Duration {
        let slowest = self.slowest.iter().map(|it| it.earlier.max(it.so_far)).max();
        slowest.unwrap_or_default().min(figures::most_patience(self.cycle))
    }

    pub fn measure(&mut self, now: LocalTime, took: Duration) {
        if took <= self.cycle {
            for (slowest, (cycles, percent)) in
                self.slowest.iter_mut().zip(figures::SLOWEST_ANSWERS)
            {
                slowest.note(now, self.cycle * cycles, took * percent / 100);
            }
        }
        self.late_in_a_row = if took > self.timeout() { self.late_in_a_row + 1 } else { 0 };
        let (took, weight) = match self.late_in_a_row {
            0 | 1 => {
                (took.min(self.timeout() * figures::ACCIDENT_TIMEOUTS), figures::MEAN_RESPONSES)
            }
            _ => (
                took.min(self.cycle * figures::LONGEST_RESPONSE_CYCLES),
                figures::HASTY_MEAN_RESPONSES,
            ),
        };
        self.deviation = (self.deviation * (weight - 1) + took.abs_diff(self.mean)) / weight;
        self.mean = (self.mean * (weight - 1) + took) / weight;
    }
}
