//! What a calculation can remember: a dead time, a lead-lag, a rate of change and a total.

use baton_model::Calculation;

use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::watch::{GRACE_S, Test, Timer};

/// The samples of a dead time. Only one changes in a step, so they cost a command next to nothing.
const SAMPLES: u64 = 64;

#[derive(Debug)]
pub struct Dynamics {
    /// When the input was last good. What follows a longer hole than the grace begins anew.
    good_at: Cell<Millis>,
    dead_time: Option<DeadTime>,
    lead_lag: Option<LeadLag>,
    total: Option<Total>,
}

#[derive(Debug)]
struct DeadTime {
    delay_s: Slot,
    spacing: Millis,
    /// The input at time `n * spacing` is at `n % SAMPLES`.
    samples: Box<[Cell<f32>]>,
    /// The last such `n`.
    newest: Cell<u64>,
}

#[derive(Debug)]
struct LeadLag {
    lag_s: Slot,
    lead_s: Option<Slot>,
    rate_per_s: Option<f64>,
    has_begun: Cell<bool>,
    lagged: Cell<f64>,
}

#[derive(Debug)]
struct Total {
    per_s: f64,
    reset: Test,
    sum: Cell<f64>,
    /// Whether something has gone uncounted since the last reset.
    is_spoiled: Cell<bool>,
    /// How long it has waited for its first good input.
    unbegun: Timer,
}

impl Dynamics {
    pub fn of(layout: &mut Layout<'_>, config: &Calculation) -> Option<Self> {
        let &Calculation { delay, lag, lead, rate_per_s, ref total, .. } = config;
        (delay.is_some() || lag.is_some() || total.is_some()).then_some(())?;
        let _named = layout.name(Scope::Filter(config));
        let dead_time = delay.map(|delay| {
            let longest_ms = (layout.line.catalog.span(delay).1 * 1_000.0).ceil() as Millis;
            let cycle = layout.line.timing.cycle.as_millis() as Millis;
            let spacing = longest_ms.div_ceil((SAMPLES - 2) * cycle).max(1) * cycle;
            let samples = (0..SAMPLES).map(|_| layout.cell()).collect();
            DeadTime { delay_s: layout.slot(delay), spacing, samples, newest: layout.cell() }
        });
        let lead_lag = lag.map(|lag| {
            let (lag_s, lead_s) = (layout.slot(lag), lead.map(|lead| layout.slot(lead)));
            LeadLag { lag_s, lead_s, rate_per_s, has_begun: layout.cell(), lagged: layout.cell() }
        });
        let total = total.as_ref().map(|total| {
            let _named = layout.name(Scope::Total(config));
            let (sum, is_spoiled) = (layout.cell(), layout.cell());
            Total {
                per_s: total.per_s,
                sum,
                is_spoiled,
                unbegun: Timer::new(layout),
                reset: Test::new(layout, &total.reset),
            }
        });
        Some(Self { good_at: layout.cell(), dead_time, lead_lag, total })
    }

    /// It has no good value while its input has none. A short hole is filled with the value that ends it.
    pub fn run(&self, scan: &mut Scan<'_>, input: Option<f64>) -> Option<f64> {
        let good_at = scan.get(self.good_at);
        let since_s = (good_at != 0).then(|| scan.seconds_since(good_at));
        let elapsed_s = since_s.filter(|&since_s| since_s <= GRACE_S + scan.elapsed_s);
        let output = input.map(|input| {
            scan.set(self.good_at, scan.now);
            let delayed =
                self.dead_time.as_ref().map_or(input, |it| it.run(scan, input, elapsed_s));
            self.lead_lag.as_ref().map_or(delayed, |it| it.run(scan, delayed, elapsed_s))
        });
        let Some(total) = &self.total else { return output };
        let has_lost_memory = scan.is_start && scan.is_approximate;
        let is_late = total.unbegun.has_lasted(scan, good_at == 0, GRACE_S + scan.elapsed_s);
        if has_lost_memory || is_late || since_s != elapsed_s {
            scan.set(total.is_spoiled, true);
        }
        total.run(scan, output, elapsed_s)
    }
}

impl DeadTime {
    fn run(&self, scan: &mut Scan<'_>, input: f64, elapsed_s: Option<f64>) -> f64 {
        let sample = |n: u64| self.samples[(n % SAMPLES) as usize];
        let (newest, filled) =
            (scan.now / self.spacing, elapsed_s.map_or(0, |_| scan.get(self.newest)));
        for before in 0..newest.saturating_sub(filled).min(SAMPLES) {
            scan.set(sample(newest - before), input as f32);
        }
        scan.set(self.newest, newest);

        let then =
            scan.now.saturating_sub((scan.setting(self.delay_s) * 1_000.0).round() as Millis);
        let (n, past) = (then / self.spacing, then % self.spacing);
        let (next, apart) = match n < newest {
            true => (scan.get(sample(n + 1)).into(), self.spacing),
            false => (input, (scan.now % self.spacing).max(1)),
        };
        let last = f64::from(scan.get(sample(n)));
        last + (next - last) * past as f64 / apart as f64
    }
}

impl LeadLag {
    fn run(&self, scan: &mut Scan<'_>, input: f64, elapsed_s: Option<f64>) -> f64 {
        let (lag_s, last) = (scan.setting(self.lag_s), scan.get(self.lagged));
        let elapsed_s = if scan.get(self.has_begun) && last.is_finite() { elapsed_s } else { None };
        let lagged = elapsed_s.map_or(input, |it| last + (input - last) * it / (lag_s + it));
        scan.set(self.lagged, lagged);
        scan.set(self.has_begun, true);
        let slope = (input - lagged) / lag_s;
        match self.rate_per_s {
            Some(per_s) => slope * per_s,
            None => lagged + self.lead_s.map_or(0.0, |lead_s| slope * scan.setting(lead_s)),
        }
    }
}

impl Total {
    fn run(&self, scan: &mut Scan<'_>, rate: Option<f64>, elapsed_s: Option<f64>) -> Option<f64> {
        if self.reset.holds(scan) == Some(true) {
            scan.set(self.sum, 0.0);
            scan.set(self.is_spoiled, false);
            return Some(0.0);
        }
        let sum = scan.get(self.sum) + rate? * elapsed_s.unwrap_or_default() / self.per_s;
        scan.set(self.sum, sum);
        (!scan.get(self.is_spoiled)).then_some(sum)
    }
}
