//! Where a gateway's actuators stand, and the three things that move them: commands, one-shot
//! actions and the safe state.

use std::time::Duration;

use baton_control::{ROUNDING, Readback, State};
use baton_model::{Action, ActuatorKey, Cut, GatewayId, Line, LocalTime};

#[derive(Debug)]
pub(super) struct Actuators {
    /// By position.
    each: Vec<Actuator>,
    safe_state: Vec<(usize, f32)>,
    hold: Duration,
    /// A gateway with a partner moves nothing of its own accord, except to end an action.
    is_paired: bool,
    /// Whether it has no state of control's, and only watches what its partner does.
    is_watching: bool,
    /// As of the last command.
    interlocked: Vec<u16>,
    /// Whether control has had its say in the open window.
    is_controlled: bool,
    running: Vec<Running>,
    /// The actions that have ended since the gateway last asked.
    ended: Vec<Ended>,
    /// When the safe state comes, unless a command does first.
    hold_until: Option<LocalTime>,
    /// How often something other than control has placed an actuator, the start included.
    upsets: u32,
}

#[derive(Debug)]
struct Actuator {
    key: ActuatorKey,
    takes_actions: bool,
    /// Where its device's watchdog would put it.
    safe: Option<f32>,
    /// Where it stands, apart from any action.
    commanded: f32,
    /// Whether it went to the safe state, and no command has moved it since.
    stays_safe: bool,
    /// Since the last command: whether something else has placed it, and whether that was the safe
    /// state, ours or its device's.
    is_upset: bool,
    was_safe: bool,
    /// Whether it was last found with all of its device's actuators in their safe state.
    looks_safe: bool,
    is_lost: bool,
    was_found: bool,
}

#[derive(Debug)]
struct Running {
    position: usize,
    action: Action,
    since: LocalTime,
    /// Whether its device has been out of reach, or was found elsewhere.
    is_lost: bool,
    /// Whether its device has acknowledged its value. A write can be withdrawn, or outlast a short action.
    is_delivered: bool,
}

/// An action that has just ended, early or not.
#[derive(Debug)]
pub(super) struct Ended {
    pub action: Action,
    pub at: LocalTime,
    pub ran: Duration,
    pub cut: Option<Cut>,
}

impl Actuator {
    fn new(config: &baton_model::Actuator, found: f32) -> Self {
        Self {
            key: config.key,
            takes_actions: config.actions,
            safe: config.safe,
            commanded: config.fallback().filter(|_| config.actions).unwrap_or(found),
            stays_safe: false,
            is_upset: true,
            was_safe: false,
            looks_safe: false,
            is_lost: false,
            was_found: false,
        }
    }
}

impl Running {
    fn until(&self) -> LocalTime {
        self.since + self.action.duration
    }
}

impl Actuators {
    /// Takes the outputs as found, except that a dose cut off by a crash must not run on.
    pub fn new(line: &Line, gateway: GatewayId, found: &[f32], now: LocalTime) -> Self {
        let configs = line.actuators_of(gateway);
        assert_eq!(found.len(), configs.len(), "the I/O has other actuators than the line");
        let each = configs.iter().zip(found).map(|(config, &found)| Actuator::new(config, found));
        Self {
            each: each.collect(),
            safe_state: line.safe_state(gateway),
            hold: line.timing.hold,
            is_paired: line.partner(gateway).is_some(),
            is_watching: line.partner(gateway).is_some(),
            interlocked: Vec::new(),
            is_controlled: false,
            running: Vec::new(),
            ended: Vec::new(),
            hold_until: Some(now + line.timing.hold),
            upsets: 1,
        }
    }

    /// Changes to another revision. Returns the last moves, by the old positions: an actuator that
    /// nobody will control any more goes to its safe state.
    pub fn revise(&mut self, now: LocalTime, line: &Line, gateway: GatewayId) -> Vec<(usize, f32)> {
        let configs = line.actuators_of(gateway);
        let to_be = |it: &Actuator| configs.iter().position(|config| config.key == it.key);
        let moved: Vec<_> = self.each.iter().map(to_be).collect();
        let is_cut =
            |running: &Running| moved[running.position].is_none_or(|at| !configs[at].actions);
        let mut moves = self.end(now, Some(Cut::Revision), is_cut);
        let is_ours_to_leave = |at: usize| moved[at].is_none() && !self.is_watching;
        moves.extend(self.safe_state.iter().filter(|&&(at, _)| is_ours_to_leave(at)));

        let fresh = configs.iter().map(|config| Actuator::new(config, config.rest));
        let old = std::mem::replace(&mut self.each, fresh.collect());
        for (at, old) in moved.iter().zip(old).filter_map(|(at, old)| Some(((*at)?, old))) {
            let Actuator { takes_actions, safe, .. } = self.each[at];
            self.each[at] = Actuator { takes_actions, safe, ..old };
        }
        let has_new = moved.iter().flatten().count() < configs.len();
        self.upsets = self.upsets.wrapping_add(has_new.into());
        self.running
            .iter_mut()
            .for_each(|it| it.position = moved[it.position].expect("it is not cut"));
        // The new revision's interlocks have yet to be heard.
        (self.interlocked, self.is_controlled) = (Vec::new(), false);
        (self.safe_state, self.hold) = (line.safe_state(gateway), line.timing.hold);
        moves
    }

    /// The outputs of a command's state, unless one is out of range.
    pub fn outputs_in(&self, state: &State) -> Option<Vec<f32>> {
        let outputs = state.outputs(self.each.len());
        outputs.iter().all(|output| (0.0..=100.0).contains(output)).then_some(outputs)
    }

    pub fn upsets(&self) -> u32 {
        self.upsets
    }

    /// The positions of those whose devices are out of reach.
    pub fn lost(&self) -> Vec<u16> {
        self.positions(|actuator| actuator.is_lost)
    }

    /// What the devices should be given.
    pub fn outputs(&self) -> Vec<f32> {
        let mut outputs = self.commanded();
        self.running.iter().for_each(|running| outputs[running.position] = running.action.value);
        outputs
    }

    /// Where the actuators stand that something else has placed since the last command.
    pub fn readback(&self) -> Option<Readback> {
        if self.is_watching {
            let output = |it: &Actuator| {
                if !it.takes_actions { it.commanded } else { f32::NAN }
            };
            let outputs = self.each.iter().map(output).collect();
            return Some(Readback {
                outputs,
                safe: self.positions(|actuator| actuator.looks_safe),
            });
        }
        let output = |it: &Actuator| if it.is_upset { it.commanded } else { f32::NAN };
        self.each.iter().any(|it| it.is_upset || it.was_safe).then(|| Readback {
            outputs: self.each.iter().map(output).collect(),
            safe: self.positions(|actuator| actuator.was_safe),
        })
    }

    /// Returns the moves back from the actions that it cuts short. Nothing else would end them if
    /// the command were withdrawn before it had left.
    pub fn command(
        &mut self,
        now: LocalTime,
        values: Vec<f32>,
        interlocked: Vec<u16>,
    ) -> Vec<(usize, f32)> {
        for (actuator, value) in self.each.iter_mut().zip(values) {
            actuator.stays_safe &= actuator.safe == Some(value);
            (actuator.commanded, actuator.is_upset, actuator.was_safe) = (value, false, false);
            actuator.looks_safe = false;
        }
        let is_interlocked = |running: &Running| interlocked.contains(&(running.position as u16));
        let moves = self.end(now, Some(Cut::Interlock), is_interlocked);
        self.interlocked = interlocked;
        (self.is_controlled, self.is_watching) = (true, false);
        self.hold_until = Some(now + self.hold);
        moves
    }

    pub fn lose(&mut self, positions: &[usize]) {
        positions.iter().for_each(|&position| self.each[position].is_lost = true);
        self.running.iter_mut().for_each(|r| r.is_lost |= positions.contains(&r.position));
    }

    /// Control is to go on from where a device has its actuators, if that is not where it left them. If its watchdog has put them in
    /// their safe state, that counts as ours would: motors must not start again unasked.
    pub fn find(&mut self, found: &[(usize, f32)]) {
        let has_tripped = self.watchdog_has_tripped(found);
        let is_safe = |&(at, value): &(usize, f32)| self.each[at].safe.map(|it| is_near(value, it));
        let looks_safe = found.iter().filter_map(is_safe).min() == Some(true);
        let mut is_upset = has_tripped;
        for &(position, value) in found {
            let actuator = &mut self.each[position];
            let is_news =
                self.is_watching || !actuator.was_found || !is_near(value, actuator.commanded);
            if is_news && !actuator.stays_safe && !actuator.takes_actions {
                (actuator.commanded, actuator.is_upset, is_upset) = (value, true, true);
            }
            actuator.was_safe |= has_tripped;
            actuator.looks_safe = looks_safe;
            (actuator.is_lost, actuator.was_found) = (false, true);
        }
        self.upsets = self.upsets.wrapping_add(is_upset.into());
        for Running { position, action, is_lost, .. } in &mut self.running {
            *is_lost |=
                found.iter().any(|&(at, value)| at == *position && !is_near(value, action.value));
        }
        self.is_controlled &= !is_upset;
    }

    /// The moves for those that were found where they must not stay, such as a dose left running.
    pub fn corrections(&self, found: impl IntoIterator<Item = (usize, f32)>) -> Vec<(usize, f32)> {
        let is_astray = |&(at, value): &(usize, f32)| {
            value != self.each[at].commanded && !self.is_running(at) && !self.is_paired
        };
        found.into_iter().filter(is_astray).map(|(at, _)| (at, self.each[at].commanded)).collect()
    }

    /// Control has gone on elsewhere. When it comes back, it must be told where everything stands.
    pub fn forget(&mut self) {
        (self.is_watching, self.is_controlled) = (true, false);
        self.upsets = self.upsets.wrapping_add(1);
    }

    /// Ends every action, and returns the moves back.
    pub fn cut_actions(&mut self, now: LocalTime, why: Cut) -> Vec<(usize, f32)> {
        self.end(now, Some(why), |_| true)
    }

    pub fn window_closed(&mut self) {
        self.is_controlled = false;
    }

    /// Whether an action may start at `position`, or `None` while the interlocks are unknown.
    pub fn is_free(&self, position: usize) -> Option<bool> {
        let is_interlocked = self.interlocked.contains(&(position as u16));
        let is_free = !is_interlocked && !self.is_running(position) && !self.each[position].is_lost;
        self.is_controlled.then_some(is_free)
    }

    pub fn start_action(&mut self, now: LocalTime, position: usize, action: Action) {
        let (is_lost, is_delivered) = (false, true);
        self.running.push(Running { position, action, since: now, is_lost, is_delivered });
    }

    pub fn note_deliveries(&mut self, has_delivered: impl Fn(usize, f32) -> bool) {
        for running in &mut self.running {
            running.is_delivered = has_delivered(running.position, running.action.value);
        }
    }

    /// Returns the moves back from the actions whose device is lost, or whose time is up.
    pub fn end_actions(&mut self, now: LocalTime) -> Vec<(usize, f32)> {
        let mut lost = self.end(now, Some(Cut::DeviceLost), |running| running.is_lost);
        // The partner may have closed it, and must not be written over.
        lost.retain(|_| !self.is_paired);
        [lost, self.end(now, None, |running| now >= running.until())].concat()
    }

    pub fn take_ended(&mut self) -> Vec<Ended> {
        std::mem::take(&mut self.ended)
    }

    /// Returns the moves to the safe state, if its time has just come. Behind a pair those are left
    /// to the devices' watchdogs, and control is told that they have been made.
    pub fn fall_safe(&mut self, now: LocalTime) -> Option<Vec<(usize, f32)>> {
        self.hold_until.take_if(|until| now >= *until)?;
        let moves = if self.is_paired { Vec::new() } else { self.safe_state.clone() };
        for &(position, value) in &moves {
            let actuator = &mut self.each[position];
            (actuator.commanded, actuator.stays_safe, actuator.is_upset) = (value, true, true);
        }
        self.each.iter_mut().for_each(|actuator| actuator.was_safe = true);
        let ends = self.cut_actions(now, Cut::SafeState);
        (self.is_controlled, self.upsets) = (false, self.upsets.wrapping_add(1));
        Some(if self.is_paired { ends } else { moves })
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.running.iter().map(Running::until).chain(self.hold_until).min()
    }

    /// The only way for an action to end, so that none ends untold. Returns the moves back.
    fn end(
        &mut self,
        now: LocalTime,
        cut: Option<Cut>,
        is_over: impl Fn(&Running) -> bool,
    ) -> Vec<(usize, f32)> {
        let over = self.running.extract_if(.., |running| is_over(running));
        let end = |Running { position, action, since, is_delivered, .. }| {
            let undelivered = (Duration::ZERO, cut.or(Some(Cut::DeviceLost)));
            let (ran, cut) = if is_delivered { (now - since, cut) } else { undelivered };
            self.ended.push(Ended { action, at: now, ran, cut });
            (position, self.each[position].commanded)
        };
        over.map(end).collect()
    }

    fn positions(&self, test: impl Fn(&Actuator) -> bool) -> Vec<u16> {
        (0..).zip(&self.each).filter(|(_, it)| test(it)).map(|(position, _)| position).collect()
    }

    fn commanded(&self) -> Vec<f32> {
        self.each.iter().map(|actuator| actuator.commanded).collect()
    }

    fn is_running(&self, position: usize) -> bool {
        self.running.iter().any(|action| action.position == position)
    }

    /// Whether a device has all its actuators in their safe state, where we did not leave them.
    fn watchdog_has_tripped(&self, found: &[(usize, f32)]) -> bool {
        let mut any_has_moved = false;
        for &(position, value) in found {
            let Actuator { safe: Some(safe), commanded, was_found, .. } = self.each[position]
            else {
                continue;
            };
            if !is_near(value, safe) {
                return false;
            }
            any_has_moved |= !was_found || !is_near(commanded, safe);
        }
        any_has_moved
    }
}

fn is_near(one: f32, other: f32) -> bool {
    (one - other).abs() <= ROUNDING
}

#[cfg(test)]
mod tests {
    use baton_model::{ActionId, BootId, Stamp};

    use super::*;

    #[test]
    fn a_dose_is_done_only_if_its_device_has_acknowledged_it() {
        let (line, now) = (baton_model::example(3), LocalTime::default());
        let duration = Duration::from_millis(20);
        let (id, stamp) = (ActionId("dose".into()), Stamp::new(BootId(1), now));
        let dose = Action { id, actuator: ActuatorKey(1), value: 80.0, duration, stamp };
        for (acknowledged, end) in
            [(80.0, (duration, None)), (0.0, (Duration::ZERO, Some(Cut::DeviceLost)))]
        {
            let mut actuators = Actuators::new(&line, GatewayId(0), &[0.0, 0.0], now);
            actuators.start_action(now, 1, dose.clone());
            actuators.note_deliveries(|position, value| (position, value) == (1, acknowledged));
            assert_eq!(actuators.end_actions(now + duration), [(1, 0.0)]);
            let Ended { ran, cut, .. } = actuators.take_ended()[0];
            assert_eq!((ran, cut), end);
        }
    }

    #[test]
    fn a_device_that_comes_back_as_it_was_left_upsets_nothing() {
        let (line, now) = (baton_model::example(3), LocalTime::default());
        let mut actuators = Actuators::new(&line, GatewayId(0), &[0.0, 0.0], now);
        actuators.find(&[(0, 50.0)]);
        actuators.command(now, vec![61.0, 0.0], Vec::new());
        let upsets = actuators.upsets();
        actuators.lose(&[0]);
        actuators.find(&[(0, 61.2)]);
        assert_eq!((actuators.upsets(), actuators.readback()), (upsets, None));

        actuators.find(&[(0, 0.0)]);
        assert_eq!(actuators.upsets(), upsets + 1);
        assert_eq!(actuators.readback().unwrap().safe, [0]);
    }
}
