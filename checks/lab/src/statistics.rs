//! Summaries of samples.

use std::time::Duration;

use serde::Serialize;

/// Percentiles by nearest rank, so that each is a sample that really occurred.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Distribution {
    /// How many samples there were.
    pub count: usize,
    /// The median.
    pub p50: f64,
    /// The 99th percentile. Of fewer than 100 samples, it is the largest.
    pub p99: f64,
    /// The 99.9th.
    pub p999: f64,
    /// The largest.
    pub max: f64,
}

impl Distribution {
    /// `None` if there are no samples.
    pub(crate) fn of(samples: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_unstable_by(f64::total_cmp);
        let count = samples.len();
        let rank = |per_mille: usize| samples[(count * per_mille).div_ceil(1000) - 1];
        (count > 0).then(|| Self {
            count,
            p50: rank(500),
            p99: rank(990),
            p999: rank(999),
            max: rank(1000),
        })
    }
}

pub(crate) fn ms(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_samples_and_never_flatter_a_small_set() {
        let of = |count: u32| Distribution::of((1..=count).rev().map(f64::from));
        let many = Distribution { count: 1000, p50: 500.0, p99: 990.0, p999: 999.0, max: 1000.0 };
        assert_eq!(of(1000), Some(many));
        assert_eq!(of(3), Some(Distribution { count: 3, p50: 2.0, p99: 3.0, p999: 3.0, max: 3.0 }));
        assert_eq!(of(0), None);
    }
}
