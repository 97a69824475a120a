//! What a loop tells the loops that feed it, and how it comes back to them.
//!
//! A loop in manual holds its output until a loop that has *left* it comes back, while no other listens. It then
//! takes that one's setpoint. To have left is a state that lasts until the return, so nothing in between can hide it.

use baton_model::{Loop, Mode, Remote};

use super::{Downstream, HANDSHAKE_S, LoopBlock, Others};
use crate::layout::{Layout, Signal};
use crate::scan::{Scan, Upset};
use crate::state::Word;
use crate::watch::Timer;

/// A setpoint this near the measurement, in percent of span, needs no waiting for.
const AGREEMENT: f64 = 0.1;
/// A master behind another gateway answers within so many cycles.
const ANSWER_CYCLES: u32 = 3;

/// What a loop's `.ACTUAL` does not say. It reaches other sections together with that point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stance {
    /// It will start again, and not go on from its memory.
    pub(super) is_out_of_step: bool,
    /// Since it last controlled, an operator, a device or the safe state has had its actuators.
    pub(super) is_overruled: bool,
    /// That has been so, or it has been in automatic, since it last worked to the loop above.
    pub(super) has_left: bool,
    /// It could control, and waits for its master to take up its working setpoint.
    pub(super) is_returning: bool,
    pub(super) awaits_sample: bool,
    /// It cannot control, but its selector still acts.
    pub(super) is_limited: bool,
    pub(super) lacks_device: bool,
}

impl Stance {
    fn bits(&mut self) -> [&mut bool; 7] {
        [
            &mut self.is_out_of_step,
            &mut self.is_overruled,
            &mut self.has_left,
            &mut self.is_returning,
            &mut self.awaits_sample,
            &mut self.is_limited,
            &mut self.lacks_device,
        ]
    }
}

impl Word for Stance {
    fn of_word(word: u64) -> Self {
        let mut stance = Self::default();
        stance.bits().into_iter().zip(0..).for_each(|(bit, nth)| *bit = word >> nth & 1 != 0);
        stance
    }

    fn to_word(mut self) -> u64 {
        self.bits().into_iter().rfold(0, |word, bit| word << 1 | u64::from(*bit))
    }
}

/// A follower's wait for its master.
#[derive(Debug)]
pub struct Return {
    masters_target: Signal,
    masters_mode: Signal,
    wait: Timer,
}

impl Return {
    /// The states of protocol 14 have no words for it.
    pub fn of_follower(layout: &mut Layout<'_>, config: &Loop) -> Option<Self> {
        let Some(Remote::Master { output, .. }) = config.remote else { return None };
        let master = layout.line.loops.iter().find(|it| it.points.output == output)?.points;
        (layout.line.protocol >= 15).then(|| Self {
            masters_target: layout.signal(master.mode),
            masters_mode: layout.signal(master.actual_mode),
            wait: Timer::added(layout),
        })
    }
}

impl LoopBlock {
    /// Whether a follower that `is_free` to control must first let its master start again from its measurement.
    /// The wait begins at a good reading, since the master has nothing to go by until then.
    pub(super) fn awaits_master(&self, scan: &mut Scan<'_>, is_free: bool, is_good: bool) -> bool {
        let Some(it) = &self.to_master else { return false };
        let is = |signal, mode| scan.raw(signal).map(Mode::of) == Some(mode);
        let will_follow = scan.get(self.stance).has_left
            || !self.controller.is_in_step(scan)
                && is(it.masters_mode, Mode::Initializing)
                && !is(it.masters_target, Mode::Manual);
        let asked = self.setpoint.next(scan, Mode::Cascade, None);
        let has_begun = it.wait.since(&scan.next.state).is_some();
        let has_reading =
            is_good || has_begun && (self.controller.is_sampled() || !self.is_long_blind(scan));
        let is_ready = is_free && self.target(scan) == Mode::Cascade && asked.is_some();
        let waited_s = it.wait.run(scan, will_follow && is_ready && has_reading);

        let found = scan.raw(self.measurement).map(|it| self.setpoint.nearest(it));
        let agrees =
            asked.zip(found).is_some_and(|(a, b)| (a - b).abs() <= AGREEMENT * self.span / 100.0);
        let longest_s = HANDSHAKE_S.max((scan.timing.cycle * ANSWER_CYCLES).as_secs_f64());
        let is_returning = waited_s.is_some_and(|it| it < longest_s);
        scan.set(self.stance, Stance { is_returning, ..scan.get(self.stance) });
        is_returning && !agrees
    }

    /// Its stance, with what this step has brought.
    pub(super) fn stance_after(&self, scan: &Scan<'_>, upset: Upset) -> Stance {
        let (was, target) = (scan.get(self.stance), self.target(scan));
        let is_overruled = was.is_overruled
            || scan.is_start
            || target == Mode::Manual
            || self.was_safe(scan, upset)
            || self.moved_at.is_some() && upset.is_moved && upset.forced_to.is_none()
            || self.is_left(scan, upset);
        let has_left = was.has_left || is_overruled || target == Mode::Auto;
        Stance { is_overruled, has_left, ..was }
    }

    /// Whether it must follow the loops to which it gives a setpoint, even in manual.
    pub(super) fn is_left(&self, scan: &Scan<'_>, upset: Upset) -> bool {
        match &self.downstream {
            Downstream::Legs(_) | Downstream::Others(Others::Selector { .. }) => false,
            Downstream::Inner(inner) => inner.stance_after(scan, upset).has_left,
            Downstream::Others(followers) => followers.have_left(scan),
        }
    }

    /// Whether any actuator downstream of it is out of reach.
    pub(super) fn lacks_device(&self, scan: &Scan<'_>, upset: Upset) -> bool {
        match &self.downstream {
            Downstream::Legs(_) => upset.is_lost,
            Downstream::Inner(inner) => inner.lacks_device(scan, upset),
            Downstream::Others(others) => others.is_a_follower_lost(scan),
        }
    }

    /// Call this once it has computed.
    pub(super) fn note_stance(&self, scan: &mut Scan<'_>, upset: Upset, is_moved_by_hand: bool) {
        let (was, mode) = (scan.get(self.stance), self.mode(&scan.next.state));
        let controls = matches!(mode, Mode::Auto | Mode::Cascade);
        let stance = Stance {
            is_out_of_step: !self.controller.is_in_step(scan),
            is_overruled: is_moved_by_hand || was.is_overruled && !controls,
            has_left: is_moved_by_hand || was.has_left && mode != Mode::Cascade,
            awaits_sample: self.awaits_sample(scan),
            lacks_device: self.lacks_device(scan, upset),
            ..was
        };
        scan.set(self.stance, stance);
    }
}
