//! Where a loop goes on from, when something has interrupted it or the loops below it.

use baton_model::Mode;

use super::listener::Absence;
use super::{Downstream, HANDSHAKE_S, LoopBlock, Others};
use crate::scan::{Scan, Upset};
use crate::watch::GRACE_S;

impl LoopBlock {
    /// A controller goes on from its memory only after a short pause, or the short gap of a takeover.
    /// After anything else it starts again, from the output and the measurement as they then are.
    pub(super) fn keep_in_step(&self, scan: &mut Scan<'_>, mode: Mode, upset: Upset) {
        let target = self.target(scan);
        let controls = matches!(mode, Mode::Auto | Mode::Cascade);
        // Between samples a loop stands still anyway, so to be without a reading then is no pause.
        let awaits_sample = |mode| self.controller.is_sampled() && mode == Mode::Manual;
        let is_long_pause =
            self.paused.has_lasted(scan, !controls && !awaits_sample(mode), GRACE_S);
        let was_outage = upset.is_moved || upset.was_safe || scan.gap > scan.timing.hold;
        if target == Mode::Manual || target != Mode::of(self.target_mode.value(scan.before)) {
            self.controller.forget(scan);
        } else if was_outage || self.is_adrift(scan) || is_long_pause || mode == Mode::Tracking {
            self.controller.fall_out_of_step(scan);
        }
        let was_idle = !controls
            || self.paused.since(scan.before).is_some()
            || !scan.is_start && awaits_sample(self.mode(scan.before));
        if was_outage || was_idle && !self.controller.is_in_step(scan) {
            self.follow_measurement(scan);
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
        if self.outage.as_ref().is_some_and(|it| it.is_recent(scan, &self.listeners)) {
            scan.set(self.is_placed, false);
        } else if is_found && !matches!(self.downstream, Downstream::Legs(_)) {
            scan.set(self.is_placed, true);
        }
        let is_forced = self.outage.as_ref().is_some_and(|it| it.is_only_a_force(scan));
        let is_held = is_manual && scan.get(self.is_placed) && !upset.was_safe;
        let waits = mode == Mode::Initializing && !self.controller.is_in_step(scan);
        match &self.downstream {
            Downstream::Legs(_)
                if upset.is_moved && is_parked && !upset.was_safe && upset.forced_to.is_none() =>
            {
                self.tracked_output.into_iter().for_each(|output| self.place(scan, output));
            }
            Downstream::Legs(legs) if upset.is_moved || upset.was_safe => {
                scan.set(self.is_parked, false);
                let output = legs.read_back(scan, scan.read(self.output));
                self.note_output(scan, output);
            }
            Downstream::Legs(_) => {}
            // A limit that an operator has set by hand is not to become the valve's position.
            Downstream::Others(Others::Selector { .. }) if is_held => {}
            Downstream::Others(_)
                if is_held && (is_forced || self.listeners.absence(scan) < Absence::TakenOut) => {}
            Downstream::Others(others) => {
                let follows = waits || scan.read(self.output).is_none();
                if let Some(output) = others.standing(scan).filter(|_| follows) {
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
            // The loop below has only been interrupted, and nobody has taken it out of cascade.
            Downstream::Inner(inner) if is_held && inner.target(scan) == Mode::Cascade => {}
            Downstream::Inner(inner) => {
                if waits || self.is_adrift(scan) {
                    scan.set(self.is_parked, false);
                    scan.set(self.is_placed, false);
                    self.note_output(scan, inner.setpoint.percent(&scan.next.state));
                }
            }
        }
    }

    /// Whether it is an override in manual. No actuator shows where its output stands: only `.MAN` does.
    pub(super) fn is_limit_by_hand(&self, scan: &Scan<'_>) -> bool {
        matches!(self.others(), Some(Others::Selector { .. })) && self.target(scan) == Mode::Manual
    }

    /// A revision has added the loop, or given it something else to move.
    fn adopt_output(&self, scan: &mut Scan<'_>) {
        let output = match &self.downstream {
            Downstream::Legs(legs) => Some(legs.read_back(scan, None)),
            Downstream::Inner(inner) => Some(inner.setpoint.percent(&scan.next.state)),
            Downstream::Others(others) => others.standing(scan),
        };
        output.into_iter().for_each(|output| self.note_output(scan, output));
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
            Downstream::Others(_) => {
                self.mode(&scan.next.state) == Mode::Initializing
                    && self.listeners.absence(scan) > Absence::Paused
            }
        }
    }

    fn follow_measurement(&self, scan: &mut Scan<'_>) {
        let measurement = scan.raw(self.measurement);
        measurement.into_iter().for_each(|value| self.setpoint.follow(scan, value));
    }

    /// An inner loop in cascade has no setpoint while the loop above is suspended, and holds.
    pub(super) fn await_setpoint(&self, scan: &mut Scan<'_>) {
        if self.mode(&scan.next.state) == Mode::Cascade {
            scan.set(self.mode, Some(Mode::Initializing.value() as f32));
            self.controller.fall_out_of_step(scan);
            self.follow_measurement(scan);
            self.inner().into_iter().for_each(|inner| inner.await_setpoint(scan));
        }
    }
}
