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
}

impl Above {
    /// From the nearest to the last that can track. The states of protocol 14 have no words for them.
    pub fn all(layout: &mut Layout<'_>, number: usize) -> Box<[Self]> {
        let loops = &layout.line.loops;
        let is_override = |it: &Loop| matches!(it.target, Target::Selector(_));
        if layout.line.protocol < 15 || is_override(&loops[number]) {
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
        };
        all[..count].iter().map(above).collect()
    }
}

impl LoopBlock {
    pub(super) fn is_long_blind(&self, scan: &Scan<'_>) -> bool {
        self.bad_input.since(&scan.next.state).is_some_and(|it| scan.seconds_since(it) >= GRACE_S)
    }

    /// Its selector still limits it. It cannot work to a setpoint that tracking has chosen, so then it rests.
    pub(super) fn heed_guards(&self, scan: &mut Scan<'_>) {
        if scan.get(self.stance).is_limited
            && let Some((output, (low, high))) = scan.read(self.output).zip(self.limits.room(scan))
            && !(low..=high).contains(&output)
        {
            self.steer(scan, output.max(low).min(high));
        }
        if self.is_long_blind(scan) && self.is_under_tracking(scan) {
            self.controller.fall_out_of_step(scan);
            self.rest(scan);
        }
    }

    fn is_under_tracking(&self, scan: &Scan<'_>) -> bool {
        let is = |signal, mode| scan.raw(signal).map(Mode::of) == Some(mode);
        let tracks = |it: &Above| is(it.mode, Mode::Tracking);
        let decider = self.above.iter().find(|it| tracks(it) || !is(it.target, Mode::Cascade));
        self.target(scan) == Mode::Cascade && decider.is_some_and(tracks)
    }
}
