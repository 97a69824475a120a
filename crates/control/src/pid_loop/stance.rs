//! What a loop tells the loops above and below it, and how it comes back to those that feed it.
//!
//! A loop in manual holds its output until a loop that has *left* it comes back, while no other listens. It then
//! takes that one's setpoint. To have left is a state that lasts until the return, so nothing in between can hide it.

use baton_model::{Loop, Mode, Remote, Target};

use super::{Downstream, HANDSHAKE_S, LoopBlock, Others};
use crate::layout::{Layout, Signal};
use crate::scan::{Millis, Scan, Upset};
use crate::state::{Cell, Word};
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
    /// Since it last controlled or was taken out of manual, an operator, a device or the safe state has had its actuators.
    pub(crate) is_overruled: bool,
    /// That has been so, or it has been in automatic, since it last worked to the loop above.
    pub(super) has_left: bool,
    /// It could control, and waits for its master to take up its working setpoint.
    pub(super) is_returning: bool,
    pub(super) awaits_sample: bool,
    pub(super) expects_sample: bool,
    /// It cannot control, but its selector still acts.
    pub(super) is_limited: bool,
    pub(crate) lacks_device: bool,
    /// It is in cascade, and a loop below it is returning.
    pub(super) relays_return: bool,
    /// It would be in cascade, if the loop above gave it a setpoint.
    pub(super) awaits_setpoint: bool,
    /// These two are for its followers. It is at rest, or may have been when control lost its memory.
    pub(super) rests: bool,
    pub(super) may_rest: bool,
}

impl Stance {
    fn bits(&mut self) -> [&mut bool; 12] {
        [
            &mut self.is_out_of_step,
            &mut self.is_overruled,
            &mut self.has_left,
            &mut self.is_returning,
            &mut self.awaits_sample,
            &mut self.is_limited,
            &mut self.lacks_device,
            &mut self.relays_return,
            &mut self.expects_sample,
            &mut self.awaits_setpoint,
            &mut self.rests,
            &mut self.may_rest,
        ]
    }
}

impl Word for Stance {
    fn of_word(word: u64) -> Self {
        let mut stance = Self::default();
        for (bit, nth) in stance.bits().into_iter().zip(0..) {
            *bit = word >> nth & 1 != 0;
        }
        stance
    }

    fn to_word(mut self) -> u64 {
        self.bits().into_iter().rfold(0, |word, bit| word << 1 | u64::from(*bit))
    }
}

/// What a follower hears of its master.
#[derive(Clone, Copy, Debug)]
pub struct Master {
    target: Signal,
    mode: Signal,
    stance: Cell<Stance>,
}

impl Master {
    pub fn of(layout: &mut Layout<'_>, follower: &Loop) -> Option<Self> {
        let Some(Remote::Master { output, .. }) = follower.remote else { return None };
        let points = layout.line.loops.iter().find(|it| it.points.output == output)?.points;
        Some(Self {
            target: layout.signal(points.mode),
            mode: layout.signal(points.actual_mode),
            stance: layout.stance_of_loop(points.actual_mode),
        })
    }

    /// Its last word stands while it is out of hearing.
    pub fn stance(self, scan: &Scan<'_>) -> Stance {
        scan.get(self.stance)
    }
}

/// A follower's wait for its master.
#[derive(Debug)]
pub struct Return {
    pub master: Master,
    wait: Timer,
}

impl Return {
    pub fn of_follower(layout: &mut Layout<'_>, config: &Loop) -> Option<Self> {
        Some(Self { master: Master::of(layout, config)?, wait: Timer::new(layout) })
    }
}

/// A `.MAN` that was given while a follower was returning.
#[derive(Debug)]
pub struct KeptMove {
    output: Cell<Option<f32>>,
    /// When the follower was last seen to be on its way.
    renewed_at: Cell<Millis>,
}

impl KeptMove {
    pub fn of_feeder(layout: &mut Layout<'_>, config: &Loop) -> Option<Self> {
        match config.target {
            Target::Followers(_) => {
                let output = layout.cell();
                Some(Self { output, renewed_at: layout.cell() })
            }
            Target::Inner(at) => Self::of_feeder(layout, &layout.line.loops[at]),
            Target::Legs(_) | Target::Selector(_) => None,
        }
    }

    pub fn waits(&self, scan: &Scan<'_>) -> bool {
        scan.get(self.output).is_some()
    }

    pub fn forget(&self, scan: &mut Scan<'_>) {
        scan.set(self.output, None);
    }
}

fn handshake_s(scan: &Scan<'_>) -> f64 {
    HANDSHAKE_S.max((scan.timing.cycle * ANSWER_CYCLES).as_secs_f64())
}

impl LoopBlock {
    /// The move to make now. One that comes during a follower's return waits for its end, and lapses if that is broken off.
    pub(super) fn with_kept_move(&self, scan: &mut Scan<'_>, moved: Option<f64>) -> Option<f64> {
        let Some(it) = &self.kept_move else { return moved };
        let renewed_at = scan.get(it.renewed_at);
        let stands = scan.seconds_since(renewed_at) < handshake_s(scan)
            && !self.manual_since.is_after(scan, renewed_at);
        let kept = if stands { scan.get(it.output).map(f64::from) } else { None };
        it.forget(scan);
        if moved.is_some() || self.target(scan) != Mode::Manual {
            return moved;
        }
        if self.mode(&scan.next.state) == Mode::Manual {
            return kept;
        }
        let is_awaited = self.is_awaited(scan);
        if (is_awaited || kept.is_some())
            && let Some(output) = self.manual_move(scan).or(kept)
        {
            scan.set(it.output, Some(output as f32));
            scan.set(it.renewed_at, if is_awaited { scan.now } else { renewed_at });
        }
        None
    }

    /// Whether a follower downstream of it is returning.
    fn is_awaited(&self, scan: &Scan<'_>) -> bool {
        match &self.downstream {
            Downstream::Legs(_) | Downstream::Others(Others::Selector { .. }) => false,
            Downstream::Inner(inner) => inner.relays_return(scan),
            Downstream::Others(all) => {
                all.stances(scan).any(|it| it.is_returning || it.relays_return)
            }
        }
    }

    fn relays_return(&self, scan: &Scan<'_>) -> bool {
        self.target(scan) == Mode::Cascade && self.is_awaited(scan)
    }

    /// Whether a follower that `is_free` to control must first let its master start again from its measurement.
    /// The wait begins at a good reading, since the master has nothing to go by until then.
    pub(super) fn awaits_master(&self, scan: &mut Scan<'_>, is_free: bool, is_good: bool) -> bool {
        let Some(it) = &self.to_master else { return false };
        let is = |signal, mode| scan.raw(signal).map(Mode::of) == Some(mode);
        let will_follow = scan.get(self.stance).has_left
            || !self.controller.is_in_step(scan)
                && is(it.master.mode, Mode::Initializing)
                && !is(it.master.target, Mode::Manual);
        let asked = self.setpoint.next(scan, Mode::Cascade, None);
        let has_begun = it.wait.since(&scan.next.state).is_some();
        let has_reading =
            is_good || has_begun && (self.controller.is_sampled() || !self.is_long_blind(scan));
        let is_ready = is_free && self.target(scan) == Mode::Cascade && asked.is_some();
        let waited_s = it.wait.run(scan, will_follow && is_ready && has_reading);

        let found = scan.raw(self.measurement).map(|it| self.setpoint.nearest(it));
        let agrees =
            asked.zip(found).is_some_and(|(a, b)| (a - b).abs() <= AGREEMENT * self.span / 100.0);
        let is_returning = waited_s.is_some_and(|it| it < handshake_s(scan));
        scan.set(self.stance, Stance { is_returning, ..scan.get(self.stance) });
        is_returning && !agrees
    }

    /// Its stance, with what this step has brought.
    pub(super) fn stance_after(&self, scan: &Scan<'_>, upset: Upset) -> Stance {
        let (was, target) = (scan.get(self.stance), self.target(scan));
        let was_manual = Mode::of(self.target_mode.value(scan.before)) == Mode::Manual;
        let is_overruled = was.is_overruled && !was_manual
            || scan.is_start
            || target == Mode::Manual
            || self.was_safe(scan, upset)
            || self.moved_at.is_some() && upset.is_moved && upset.forced_to.is_none()
            || self.is_left(scan, upset);
        let has_left = was.has_left || is_overruled || target == Mode::Auto;
        Stance {
            is_overruled,
            has_left,
            awaits_setpoint: false,
            rests: false,
            may_rest: false,
            ..was
        }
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
            expects_sample: self.expects_sample(scan),
            lacks_device: self.lacks_device(scan, upset),
            relays_return: self.relays_return(scan),
            ..was
        };
        scan.set(self.stance, stance);
    }
}
