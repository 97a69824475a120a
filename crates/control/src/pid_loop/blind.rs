//! A loop that lacks an input holds its output. That must not defeat an override, or the interlock of a loop above.

use std::iter::successors;

use baton_model::{Loop, Mode, Target};

use super::LoopBlock;
use crate::layout::{Layout, Signal};
use crate::scan::Scan;
use crate::watch::GRACE_S;

/// A loop whose output reaches another's setpoint.
#[derive(Debug)]
pub struct Above {
    target: Signal,
    mode: Signal,
    /// If it latches on tracking: its `.HELD`, its output, and where tracking leaves that.
    latch: Option<(Signal, Signal, f32)>,
}

impl Above {
    /// From the nearest to the last that can track.
    pub fn all(layout: &mut Layout<'_>, number: usize) -> Box<[Self]> {
        let loops = &layout.line.loops;
        let is_override = |it: &Loop| matches!(it.target, Target::Selector(_));
        if is_override(&loops[number]) {
            return Box::default();
        }
        let feeder = |at: &usize| {
            loops.iter().position(|it| !is_override(it) && it.target.loops().contains(at))
        };
        let all = Vec::from_iter(successors(feeder(&number), feeder).map(|at| &loops[at]));
        let count = all.iter().rposition(|it| it.tracking.is_some()).map_or(0, |it| it + 1);
        let above = |it: &&Loop| Self {
            target: layout.signal(it.points.mode),
            mode: layout.signal(it.points.actual_mode),
            latch: it.points.held.zip(it.tracking.as_ref()).map(|(held, tracking)| {
                (layout.signal(held), layout.signal(it.points.output), tracking.output as f32)
            }),
        };
        all[..count].iter().map(above).collect()
    }

    fn is_latched_as_tracked(&self, scan: &Scan<'_>) -> bool {
        self.latch.is_some_and(|(held, output, tracked)| {
            scan.raw(held) == Some(1.0) && scan.raw(output) == Some(tracked.into())
        })
    }
}

impl LoopBlock {
    pub(super) fn is_long_blind(&self, scan: &Scan<'_>) -> bool {
        self.bad_input.since(&scan.next.state).is_some_and(|it| scan.seconds_since(it) >= GRACE_S)
    }

    /// Its selector still limits it. It cannot work to a setpoint that tracking has chosen, so then it rests.
    pub(super) fn heed_guards(&self, scan: &mut Scan<'_>) {
        // An override waits beside the valve, so to limit the last output would add each peak of its noise to the last.
        let output = scan.read(self.output);
        let held = scan.get(self.unlimited).map(f64::from).or(output);
        let held = if scan.get(self.stance).is_limited { held } else { None };
        scan.set(self.unlimited, held.map(|it| it as f32));
        let limited =
            held.zip(self.limits.room(scan)).map(|(it, (low, high))| it.max(low).min(high));
        if let Some(it) = limited
            && limited != output
        {
            self.steer(scan, it);
        }
        if self.is_long_blind(scan) && !self.expects_sample(scan) && self.is_under_tracking(scan) {
            self.controller.fall_out_of_step(scan);
            self.rest(scan);
        }
    }

    fn is_under_tracking(&self, scan: &Scan<'_>) -> bool {
        let is = |signal, mode| scan.raw(signal).map(Mode::of) == Some(mode);
        let is_ours = !scan.get(self.stance).is_overruled;
        let tracks =
            |it: &Above| is(it.mode, Mode::Tracking) || is_ours && it.is_latched_as_tracked(scan);
        let decider = self.above.iter().find(|it| tracks(it) || !is(it.target, Mode::Cascade));
        self.target(scan) == Mode::Cascade && decider.is_some_and(tracks)
    }
}
