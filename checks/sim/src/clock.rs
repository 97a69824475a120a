//! A host's two monotonic clocks, as functions of true time.

use std::time::Duration;

use baton_audit::Time;

/// Far enough from zero for any step back.
const UPTIME: Duration = Duration::from_secs(86_400);

#[derive(Debug)]
pub(crate) struct HostClock {
    since: Time,
    /// `MONOTONIC_RAW` and `BOOTTIME` at that time.
    readings: [Duration; 2],
    /// Nanoseconds that pass here in 100 true ones.
    speed: u64,
    is_suspended: bool,
}

impl HostClock {
    pub fn new() -> Self {
        Self { since: Time(0), readings: [UPTIME; 2], speed: 100, is_suspended: false }
    }

    pub fn read(&self, t: Time) -> [Duration; 2] {
        let passed = Duration::from_nanos((t.0 - self.since.0) * self.speed / 100);
        let [raw, boot] = self.readings;
        [if self.is_suspended { raw } else { raw + passed }, boot + passed]
    }

    /// Sets the rate's error from `t` on. At -100 the clocks stand still.
    pub fn set(&mut self, t: Time, error_percent: i32, is_suspended: bool) {
        let speed = u64::try_from(100 + error_percent).expect("no clock runs backward");
        *self = Self { since: t, readings: self.read(t), speed, is_suspended };
    }

    pub fn step(&mut self, millis: i64) {
        let size = Duration::from_millis(millis.unsigned_abs());
        self.readings = self.readings.map(|at| if millis < 0 { at - size } else { at + size });
    }

    /// The true time in which `span` passes here, if it ever does.
    pub fn true_span(&self, span: Duration) -> Option<Duration> {
        let hundredths = u64::try_from(span.as_nanos() * 100).ok()?;
        (self.speed > 0).then(|| Duration::from_nanos(hundredths / self.speed + 2))
    }
}
