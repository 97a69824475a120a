//! Whether a copy's host is busy, so that its writes do better to wait for each other.
//!
//! See `journal/decisions/writes-keep-a-beat.md`.

use std::time::Duration;

use baton_model::LocalTime;
use baton_os::load::{Gauges, Load};

use super::point_log::{PointLog, Syncs};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A write passes through a dozen turns and two syncs. If the usual one takes so long, it misses its 10 ms anyway.
const LONG_QUEUE: Duration = Duration::from_micros(500);
const LONG_SYNC: Duration = Duration::from_millis(4);
/// Many short waits count too, once they add up to so much between two looks.
const LONG_QUEUES: Duration = Duration::from_millis(100);

/// One slow second is a hiccup. A host that has been busy is calm only after this many, at half the limits.
const LOOKS_TO_BUSY: u32 = 2;
const LOOKS_TO_CALM: u32 = 5;

/// A thread is starved if it waits for a core for this share of the time.
const STARVED: f64 = 0.5;
const GLANCE_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct BusyHost {
    gauges: Gauges,
    looked_at: LocalTime,
    last: Option<(Load, Syncs)>,
    busy: Verdict,
    short_of_cores: Verdict,
    /// When the thread's wait for cores was last read, and its sum then.
    glance: (LocalTime, Duration),
    is_starved: bool,
}

#[derive(Default)]
struct Verdict {
    holds: bool,
    /// How many looks in a row have said otherwise.
    doubts: u32,
}

impl Verdict {
    /// Takes each sign as a share of its limit.
    fn look(&mut self, shares: &[f64]) -> bool {
        let (limit, enough) = if self.holds { (0.5, LOOKS_TO_CALM) } else { (1.0, LOOKS_TO_BUSY) };
        let seems_to = shares.iter().any(|&share| share >= limit);
        self.doubts = if seems_to == self.holds { 0 } else { self.doubts + 1 };
        if self.doubts == enough {
            (self.holds, self.doubts) = (seems_to, 0);
        }
        self.holds
    }
}

impl BusyHost {
    /// As the calling thread finds it.
    pub fn watch() -> Self {
        Self { gauges: Gauges::open(), ..Self::default() }
    }

    pub fn is_busy(&mut self, now: LocalTime, log: &PointLog) -> bool {
        if now - self.looked_at < LOOK_EVERY {
            return self.busy.holds;
        }
        self.looked_at = now;
        let load = self.gauges.read();
        self.glance(now, load);
        self.look(load, log.syncs())
    }

    pub fn is_short_of_cores(&self) -> bool {
        self.short_of_cores.holds
    }

    /// It goes by the last moments, since a burst fills any queue within a second.
    pub fn is_starved(&mut self, now: LocalTime) -> bool {
        if now - self.glance.0 >= GLANCE_EVERY {
            self.glance(now, self.gauges.read());
        }
        self.is_starved
    }

    fn glance(&mut self, now: LocalTime, load: Load) {
        let (then, queued) = self.glance;
        if now - then >= GLANCE_EVERY {
            self.is_starved = load.queued.saturating_sub(queued) >= (now - then).mul_f64(STARVED);
            self.glance = (now, load.queued);
        }
    }

    fn look(&mut self, load: Load, syncs: Syncs) -> bool {
        let Some((last_load, last_syncs)) = self.last.replace((load, syncs)) else { return false };
        let turns = load.turns.saturating_sub(last_load.turns).max(1) as f64;
        let count = (syncs.count - last_syncs.count).max(1) as f64;
        let queued = load.queued.saturating_sub(last_load.queued);
        let per_turn = queued.div_duration_f64(LONG_QUEUE) / turns;
        let in_all = queued.div_duration_f64(LONG_QUEUES);
        let slowness = (syncs.took - last_syncs.took).div_duration_f64(LONG_SYNC) / count;
        self.short_of_cores.look(&[in_all]);
        self.busy.look(&[per_turn, in_all, slowness])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A second's mean wait for a core and mean sync, in microseconds.
    type Second = [u64; 2];

    const QUIET: Second = [50, 400];

    fn verdicts(seconds: &[Second]) -> Vec<bool> {
        let (mut host, mut load, mut syncs) = <(BusyHost, Load, Syncs)>::default();
        host.look(load, syncs);
        let look = |&[queued, took]: &Second| {
            load.turns += 150;
            load.queued += Duration::from_micros(queued) * 150;
            syncs.count += 40;
            syncs.took += Duration::from_micros(took) * 40;
            host.look(load, syncs)
        };
        seconds.iter().map(look).collect()
    }

    #[test]
    fn a_queue_for_cores_or_a_slow_disk_counts_once_it_lasts_and_until_it_is_long_over() {
        for busy in [[600, 400], [50, 5_000]] {
            assert_eq!(verdicts(&[QUIET, busy, QUIET, busy, QUIET]), [false; 5]);
            let eased = busy.map(|it| it * 2 / 3);
            let spell = [[busy; 2].as_slice(), &[eased; 6], &[QUIET; 5]].concat();
            assert_eq!(verdicts(&spell), [[false].as_slice(), &[true; 11], &[false]].concat());
        }
    }

    #[test]
    fn only_a_long_wait_for_cores_is_a_shortage_of_them() {
        for (queued_ms, sync_ms, is_short) in [(150, 0, true), (20, 50, false)] {
            let (mut host, mut load, mut syncs) = <(BusyHost, Load, Syncs)>::default();
            for _ in 0..=LOOKS_TO_BUSY {
                load.turns += 150;
                load.queued += Duration::from_millis(queued_ms);
                syncs.took += Duration::from_millis(sync_ms);
                host.look(load, syncs);
            }
            assert_eq!((host.busy.holds, host.is_short_of_cores()), (true, is_short));
        }
    }

    #[test]
    fn a_thread_is_starved_as_soon_as_it_mostly_waits_and_no_longer() {
        let (mut host, mut load, mut now) = <(BusyHost, Load, LocalTime)>::default();
        for (share, is_starved) in [(0.1, false), (0.9, true), (0.1, false)] {
            now = now + GLANCE_EVERY;
            load.queued += GLANCE_EVERY.mul_f64(share);
            host.glance(now, load);
            assert_eq!(host.is_starved(now), is_starved);
        }
    }
}
