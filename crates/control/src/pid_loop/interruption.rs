//! Where a loop goes on from, when something has interrupted it or the loops below it.

use baton_model::{Mode, Select};

use super::{Downstream, HANDSHAKE_S, LoopBlock, Others, Stance};
use crate::scan::{Scan, Upset};
use crate::watch::GRACE_S;

impl LoopBlock {
    /// A controller goes on from its memory only after a short pause, or the short gap of a takeover.
    /// After anything else it starts again, from the output and the measurement as they then are.
    pub(super) fn keep_in_step(&self, scan: &mut Scan<'_>, mode: Mode, upset: Upset) {
        let target = self.target(scan);
        let controls = matches!(mode, Mode::Auto | Mode::Cascade);
        let is_paused = !controls && !self.awaits_sample(scan);
        let is_long_pause = self.paused.has_lasted(scan, is_paused, GRACE_S);
        let was_outage = upset.is_moved || upset.was_safe || scan.gap > scan.timing.hold;
        if target == Mode::Manual || target != Mode::of(self.target_mode.value(scan.before)) {
            self.controller.forget(scan);
        } else if was_outage || self.is_adrift(scan) || is_long_pause || mode == Mode::Tracking {
            self.controller.fall_out_of_step(scan);
        }
        let was_idle = !controls || self.was_paused(scan);
        if was_outage || was_idle && !self.controller.is_in_step(scan) {
            self.follow_measurement(scan);
        }
    }

    pub(super) fn was_paused(&self, scan: &Scan<'_>) -> bool {
        let last = scan.before.get(self.mode).map(|it| Mode::of(it.into()));
        last.is_some_and(|it| !matches!(it, Mode::Auto | Mode::Cascade))
    }

    /// Between samples a loop stands still anyway. So to be without a reading then restarts neither it nor those above.
    pub(super) fn awaits_sample(&self, scan: &Scan<'_>) -> bool {
        match (self.mode(&scan.next.state), &self.downstream) {
            (Mode::Manual, _) => self.controller.is_sampled(),
            (Mode::Initializing, Downstream::Inner(inner)) => inner.awaits_sample(scan),
            (Mode::Initializing, Downstream::Others(others)) => {
                others.stances(scan).any(|it| it.awaits_sample && !it.is_out_of_step)
            }
            _ => false,
        }
    }

    /// Whether that sample is not yet overdue.
    pub(super) fn expects_sample(&self, scan: &Scan<'_>) -> bool {
        match (self.mode(&scan.next.state), &self.downstream) {
            (Mode::Manual, _) => self.cadence.as_ref().is_some_and(|it| it.is_timely(scan)),
            (Mode::Initializing, Downstream::Inner(inner)) => inner.expects_sample(scan),
            (Mode::Initializing, Downstream::Others(others)) => {
                others.stances(scan).any(|it| it.expects_sample && !it.is_out_of_step)
            }
            _ => false,
        }
    }

    /// The output makes up for this in one step, so a dead analyser must stop the ramp.
    pub(super) fn ramp_between_samples(&self, scan: &mut Scan<'_>) {
        if self.target(scan) == Mode::Auto
            && self.controller.is_in_step(scan)
            && self.expects_sample(scan)
            && let Some(next) = self.setpoint.next(scan, Mode::Auto, None)
        {
            self.setpoint.follow(scan, next);
        }
    }

    /// Brings the output into line with what lies downstream, unless it is to stay as it was put.
    pub(super) fn find_output(&self, scan: &mut Scan<'_>, mode: Mode, upset: Upset) {
        if scan.read(self.output).is_none() && !scan.is_start {
            self.adopt_output(scan);
        }
        if scan.is_start && self.is_limit_by_hand(scan) && scan.is_written(self.manual) {
            self.note_output(scan, scan.setting(self.manual));
            scan.set(self.is_placed, true);
        }
        let (is_parked, is_manual) = (scan.get(self.is_parked), self.target(scan) == Mode::Manual);
        // What it has found is its own, once the loop below has worked to it.
        let was_heard = !scan.is_start && self.mode(scan.before) == Mode::Manual;
        let is_found = was_heard && !scan.get(self.is_suspended) && !self.is_limit_by_hand(scan);
        if is_found && !matches!(self.downstream, Downstream::Legs(_)) {
            scan.set(self.is_placed, true);
        }
        let is_held = scan.get(self.is_placed) && self.may_hold(scan, upset);
        let waits = mode == Mode::Initializing && !self.controller.is_in_step(scan);
        match &self.downstream {
            Downstream::Legs(_)
                if upset.is_moved && is_parked && !upset.was_safe && upset.forced_to.is_none() =>
            {
                if let Some(output) = self.tracked_output {
                    self.place(scan, output);
                }
            }
            Downstream::Legs(legs) if upset.is_moved || upset.was_safe => {
                scan.set(self.is_parked, false);
                let output = legs.read_back(scan, scan.read(self.output));
                self.note_output(scan, output);
            }
            Downstream::Legs(_) => {}
            Downstream::Others(_) if is_held => {}
            // A limit that was only found gives way to an operator or the safe state, and never closes in.
            Downstream::Others(owner)
                if self.is_limit_by_hand(scan) && scan.read(self.output).is_some() =>
            {
                let both = scan.read(self.output).zip(owner.standing(scan));
                if let Some((ours, valve)) = both
                    && owner.have_left(scan)
                {
                    let is_floor = self.controller.select == Some(Select::High);
                    self.note_output(
                        scan,
                        if is_floor { ours.min(valve) } else { ours.max(valve) },
                    );
                }
            }
            Downstream::Others(others) => {
                let follows = waits || scan.read(self.output).is_none();
                if let Some(output) = others.standing(scan)
                    && follows
                {
                    scan.set(self.is_placed, false);
                    self.note_output(scan, output);
                } else if scan.read(self.output).is_none() && others.are_indifferent(scan) {
                    self.note_output(scan, 0.0);
                }
            }
            Downstream::Inner(_) if is_manual && is_parked => {
                // What tracking asked for must not undo the safe state.
                scan.set(self.is_suspended, scan.get(self.is_suspended) || upset.was_safe);
            }
            Downstream::Inner(_) if is_held => {}
            Downstream::Inner(inner) => {
                if waits || self.is_adrift(scan) {
                    scan.set(self.is_parked, false);
                    scan.set(self.is_placed, false);
                    self.note_output(scan, inner.setpoint.percent(&scan.next.state));
                }
            }
        }
    }

    /// Whether it is in manual, and the loops that it feeds are at most interrupted. It then obeys `.MAN` too.
    pub(super) fn may_hold(&self, scan: &Scan<'_>, upset: Upset) -> bool {
        self.target(scan) == Mode::Manual
            && !matches!(self.downstream, Downstream::Legs(_))
            && !self.is_left(scan, upset)
    }

    /// Whether it is an override in manual. No actuator shows where its output stands: only `.MAN` does.
    fn is_limit_by_hand(&self, scan: &Scan<'_>) -> bool {
        matches!(self.others(), Some(Others::Selector { .. })) && self.target(scan) == Mode::Manual
    }

    /// A revision has added the loop, or given it something else to move.
    fn adopt_output(&self, scan: &mut Scan<'_>) {
        let output = match &self.downstream {
            Downstream::Legs(legs) => Some(legs.read_back(scan, None)),
            Downstream::Inner(inner) => Some(inner.setpoint.percent(&scan.next.state)),
            Downstream::Others(others) => others.standing(scan),
        };
        if let Some(output) = output {
            self.note_output(scan, output);
        }
    }

    /// Loops that feed it from outside see no upset. They see that it is not listening, and follow it meanwhile.
    pub(super) fn awaits_feeders(&self, scan: &mut Scan<'_>, upset: Upset) -> bool {
        let Some(moved_at) = self.moved_at else { return false };
        if upset.is_moved || upset.was_safe {
            scan.set(moved_at, scan.now);
        }
        scan.seconds_since(scan.get(moved_at)) < HANDSHAKE_S
    }

    /// Whether what it feeds will start again.
    fn is_adrift(&self, scan: &Scan<'_>) -> bool {
        match &self.downstream {
            Downstream::Legs(_) => false,
            Downstream::Inner(inner) => !inner.controller.is_in_step(scan),
            Downstream::Others(others) => {
                self.mode(&scan.next.state) == Mode::Initializing && others.will_start_again(scan)
            }
        }
    }

    fn follow_measurement(&self, scan: &mut Scan<'_>) {
        let measurement = scan.raw(self.measurement);
        if let Some(value) = measurement {
            self.setpoint.follow(scan, value);
        }
    }

    /// A loop in cascade has no setpoint while the loop above is suspended or at rest, and holds.
    pub(super) fn await_setpoint(&self, scan: &mut Scan<'_>) {
        if self.mode(&scan.next.state) == Mode::Cascade {
            scan.set(self.mode, Some(Mode::Initializing.value() as f32));
            scan.set(self.stance, Stance { awaits_setpoint: true, ..scan.get(self.stance) });
            self.controller.fall_out_of_step(scan);
            self.follow_measurement(scan);
            if let Some(inner) = self.inner() {
                inner.await_setpoint(scan);
            }
        }
    }
}
