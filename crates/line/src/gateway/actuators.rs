//! Where a gateway's actuators stand, and the three things that move them: commands, one-shot
//! actions and the safe state.

mod paired;
mod revision;

use std::collections::BTreeSet;
use std::time::Duration;

use baton_control::{Latches, Readback, State};
use baton_model::{
    Action, BootId, Cut, Found, GatewayId, Line, LocalTime, Move, ROUNDING, Stamp, Timing,
    stands_safe,
};

use super::dose::{Dose, Ended};
use super::sweeps::Sweeps;
use super::timekeepers::{Pings, Testimony};

/// A restart puts the safe state off by up to this much. It is longer than an ordinary takeover, which so logs nothing.
const NOTE_WAIT_EVERY: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub(super) struct Actuators {
    /// By position.
    each: Vec<Actuator>,
    safe_state: Vec<(usize, f32)>,
    /// By position: where each is when it does not run.
    stops: Vec<f32>,
    timing: Timing,
    /// As of the last command.
    interlocked: Vec<u16>,
    forced: Vec<u16>,
    /// If control has had its say in the open window: when the inputs of its last command were read.
    controlled_from: Option<LocalTime>,
    doses: Vec<Dose>,
    pub pings: Pings,
    sweeps: Sweeps,
    /// When the safe state comes, unless a command does first.
    hold_until: Option<LocalTime>,
    /// How late it came, if the gateway stood still, and whether the protocol can say so.
    lateness: Option<Duration>,
    tells_lateness: bool,
    /// The last command, or the last time since that the want of one was logged.
    wait_noted_at: Option<LocalTime>,
    /// How often something other than control has placed an actuator, the start included.
    upsets: u32,
    /// What the log shows of earlier lives, until this one has been commanded.
    pub latches: Option<Latches>,
}

#[derive(Debug)]
struct Actuator {
    takes_actions: bool,
    has_interlocks: bool,
    /// Whether any is not a sensor of this gateway's. A slow network puts those in doubt for a few cycles at a time.
    has_distant_interlocks: bool,
    /// Where its device's watchdog would put it.
    safe: Option<f32>,
    /// Where it stands, apart from any action, and when a command last changed that, or the order
    /// was given that led to it.
    commanded: f32,
    commanded_at: LocalTime,
    /// Whether it takes actions, rests away from its safe value, and has yet to be found or commanded in this life.
    is_presumed: bool,
    /// Whether its device has yet to be looked at for that change, once it is overdue.
    is_unchecked: bool,
    /// Whether it went to the safe state, and no command has moved it since.
    stays_safe: bool,
    /// Since the last command: whether something else has placed it, and whether that was the safe
    /// state, ours or its device's.
    is_upset: bool,
    was_safe: bool,
    /// Whether that may only have been the last write of the partner, or of an earlier life.
    is_inherited: bool,
    is_lost: bool,
    /// Whether any scan since the last command has lacked its device's word for how it stands.
    is_unconfirmed: bool,
    /// Whether its device was lost before control had answered a read-back. Control does not go by
    /// the read-back of a lost device, unless that is of the safe state, so it must be told again.
    is_untold: bool,
    /// Whether it is being told again. News of another loss then waits for the answer, or a device
    /// that keeps coming and going would put every command out of date.
    is_retold: bool,
    /// Whether a revision has added it, and its device has yet to be found. That it has moved is then no sign of a watchdog.
    is_added: bool,
}

impl Actuators {
    /// Takes the outputs as found, except that a dose cut off by a crash must not run on.
    pub fn new(line: &Line, gateway: GatewayId, found: &[f32], now: LocalTime) -> Self {
        let (configs, inputs) =
            (line.actuators_of(gateway), &line.gateways[gateway.index()].inputs);
        assert_eq!(found.len(), configs.len(), "the I/O has other actuators than the line");
        let each = configs.iter().zip(found).map(|(config, &found)| Actuator {
            takes_actions: config.actions,
            has_interlocks: !config.interlocks.is_empty(),
            has_distant_interlocks: config
                .interlocks
                .iter()
                .flat_map(|it| it.points())
                .any(|it| !inputs.contains(it)),
            safe: config.safe,
            commanded: if config.actions { place_at_a_start(config, found) } else { found },
            is_presumed: config.actions && config.safe.is_some_and(|safe| safe != config.rest),
            commanded_at: now,
            is_unchecked: false,
            stays_safe: false,
            is_upset: true,
            was_safe: false,
            is_inherited: false,
            is_lost: false,
            is_unconfirmed: false,
            is_untold: false,
            is_retold: false,
            is_added: false,
        });
        Self {
            each: each.collect(),
            safe_state: line.safe_state(gateway),
            stops: line.stops_behind(gateway),
            timing: line.timing,
            interlocked: Vec::new(),
            forced: Vec::new(),
            controlled_from: None,
            doses: Vec::new(),
            pings: Pings::default(),
            sweeps: Sweeps::default(),
            hold_until: Some(now + line.timing.hold),
            lateness: None,
            tells_lateness: line.partner(gateway).is_none(),
            wait_noted_at: None,
            upsets: 1,
            latches: None,
        }
    }

    /// The moves that end any dose of an earlier life. They must not wait for a device to be found, unless they would move a valve that is at rest.
    pub fn first_moves(&self) -> Vec<(usize, f32)> {
        let may_be_at_rest = |it: &Actuator| it.is_presumed && it.safe != Some(it.commanded);
        let dosed =
            self.each.iter().enumerate().filter(|(_, it)| it.takes_actions && !may_be_at_rest(it));
        dosed.map(|(position, it)| (position, it.commanded)).collect()
    }

    /// An earlier life may have left a dose open, which a slow device may have yet to show. Returns the moves that the first lacked.
    pub fn presume_a_dose(&mut self) -> Vec<(usize, f32)> {
        let mut moves = Vec::new();
        for (position, actuator) in self.each.iter_mut().enumerate() {
            if let Some(safe) = actuator.safe
                && std::mem::take(&mut actuator.is_presumed)
            {
                actuator.commanded = safe;
                moves.push((position, safe));
            }
        }
        moves
    }

    /// Earlier lives have used up so much of the wait for a command.
    pub fn shorten_hold(&mut self, by: Duration) {
        self.hold_until = self.hold_until.map(|until| until - by);
    }

    /// The outputs of a command's state, unless one is out of range.
    pub fn outputs_in(&self, state: &State) -> Option<Vec<f32>> {
        let outputs = state.outputs(self.each.len());
        outputs.iter().all(|output| (0.0..=100.0).contains(output)).then_some(outputs)
    }

    pub fn upsets(&self) -> u32 {
        self.upsets
    }

    /// The positions of those whose devices are out of reach, as far as control is to know yet.
    pub fn lost(&self) -> Vec<u16> {
        self.positions(Actuator::is_told_lost)
    }

    /// The positions of the others for which a timed dose cannot count on its device.
    pub fn unconfirmed(&self) -> Vec<u16> {
        self.positions(|actuator| actuator.is_unconfirmed && !actuator.is_told_lost())
    }

    pub fn note_unconfirmed(&mut self, positions: &[usize]) {
        for &position in positions {
            self.each[position].is_unconfirmed = true;
        }
    }

    /// What the devices should be given.
    pub fn outputs(&self) -> Vec<f32> {
        let mut outputs = self.commanded();
        for dose in self.held_doses() {
            outputs[dose.position] = dose.action.value;
        }
        outputs
    }

    /// Where the actuators stand that something else has placed since the last command.
    pub fn readback(&self) -> Option<Readback> {
        let output = |it: &Actuator| if it.is_upset { it.commanded } else { f32::NAN };
        let mut readback =
            self.each.iter().any(|it| it.is_upset || it.was_safe).then(|| Readback {
                outputs: self.each.iter().map(output).collect(),
                safe: self.positions(|actuator| actuator.was_safe),
                latches: self.latches.clone().map(Box::new),
            })?;
        if let Some(it) = self.lateness {
            readback.note_lateness(it);
        }
        Some(readback)
    }

    /// `read_at` is when its inputs were read. Returns the moves back from the actions that it cuts
    /// short. Nothing else would end them if the command were withdrawn before it had left.
    pub fn command(
        &mut self,
        now: LocalTime,
        read_at: LocalTime,
        values: Vec<f32>,
        interlocked: Vec<u16>,
        forced: &[u16],
    ) -> Vec<(usize, f32)> {
        for (actuator, value) in self.each.iter_mut().zip(values) {
            if actuator.commanded != value {
                (actuator.commanded_at, actuator.is_unchecked) = (now, true);
            }
            actuator.stays_safe &= actuator.safe == Some(value);
            (actuator.commanded, actuator.is_upset, actuator.was_safe) = (value, false, false);
            actuator.is_retold = false;
            (actuator.is_inherited, actuator.is_presumed) = (false, false);
            actuator.is_unconfirmed = false;
        }
        let positions: BTreeSet<_> = forced.iter().map(|&it| usize::from(it)).collect();
        let is_forced = |dose: &Dose| positions.contains(&dose.position);
        let moves = self.end(now, Some(Cut::Interlock), is_forced);
        (self.interlocked, self.forced) = (interlocked, forced.into());
        (self.controlled_from, self.latches, self.lateness) = (Some(read_at), None, None);
        (self.hold_until, self.wait_noted_at) = (Some(now + self.timing.hold), Some(now));
        moves
    }

    /// An order that was given at `given_at` has put this actuator where it is commanded.
    pub fn date_order(&mut self, position: usize, given_at: LocalTime) {
        let commanded_at = &mut self.each[position].commanded_at;
        *commanded_at = given_at.min(*commanded_at);
    }

    pub fn lose(&mut self, positions: &[usize]) {
        for &position in positions {
            let actuator = &mut self.each[position];
            actuator.is_lost = true;
            actuator.is_unconfirmed = true;
            actuator.is_untold |= actuator.is_upset && !actuator.was_safe && !actuator.is_retold;
        }
        self.lose_doses(&positions.iter().copied().collect());
    }

    pub fn are_all_lost(&self) -> bool {
        self.each.iter().all(|it| it.is_lost)
    }

    pub fn are_lost(&self) -> impl Iterator<Item = bool> {
        self.each.iter().map(|it| it.is_lost)
    }

    fn lose_doses(&mut self, positions: &BTreeSet<usize>) {
        for dose in self.doses.iter_mut() {
            dose.is_lost |= positions.contains(&dose.position);
        }
    }

    /// Control is to go on from where a device has its actuators, if something else has moved them. If its
    /// watchdog has put them in their safe state, that counts as ours would: motors must not start again unasked.
    ///
    /// Returns the moves for those that must not stay where they are, such as a dose left running.
    pub fn find(&mut self, now: LocalTime, found: &[Found]) -> Vec<(usize, f32)> {
        let has_tripped = self.watchdog_has_tripped(found);
        let mut is_upset = has_tripped;
        for &Found { position, value, has_moved, is_inherited } in found {
            let actuator = &mut self.each[position];
            actuator.is_inherited = is_inherited && (actuator.is_inherited || !actuator.was_safe);
            if std::mem::take(&mut actuator.is_presumed) && !actuator.stays_safe {
                let is_at_rest = (value - actuator.commanded).abs() <= ROUNDING;
                actuator.commanded =
                    if is_at_rest { value } else { actuator.safe.unwrap_or(value) };
            }
            let is_untold = std::mem::take(&mut actuator.is_untold);
            let has_moved = has_moved || is_untold;
            // A command that never arrived is given again, but not past the deadline of an order.
            let is_overdue = now - actuator.commanded_at >= self.timing.action_deadline
                && actuator.can_be_too_late_for(value);
            let safe = if has_tripped { actuator.safe } else { None };
            if !actuator.is_pinned() && (has_moved || is_overdue || safe.is_some()) {
                (actuator.commanded, actuator.is_upset, is_upset) = (value, true, true);
                // An output that refuses writes stays lost and is still written, so control must hear now that its order has lapsed.
                actuator.is_retold |= is_untold || is_overdue;
            }
            actuator.commanded = safe.unwrap_or(actuator.commanded);
            actuator.was_safe |= has_tripped;
            (actuator.is_lost, actuator.is_added) = (false, false);
        }
        self.lose_doses(&found.iter().filter(|it| it.has_moved).map(|it| it.position).collect());
        self.upsets = self.upsets.wrapping_add(is_upset.into());
        self.controlled_from.take_if(|_| is_upset);
        found.iter().filter_map(|found| self.correction(found)).collect()
    }

    /// A command that has not reached its device by the deadline of an order never will, however soon
    /// the next one comes. Control is to go on from where the device stands. No write may be on its way.
    pub fn give_up_overdue(
        &mut self,
        now: LocalTime,
        last_move: impl Fn(usize) -> Option<Move<LocalTime>>,
    ) {
        for (position, actuator) in self.each.iter_mut().enumerate() {
            let is_overdue = now - actuator.commanded_at >= self.timing.action_deadline;
            if !(is_overdue && std::mem::take(&mut actuator.is_unchecked))
                || actuator.is_pinned()
                || actuator.is_lost
            {
                continue;
            }
            let stands = last_move(position).map(|last| last.value);
            if let Some(value) = stands.filter(|&it| actuator.can_be_too_late_for(it)) {
                (actuator.commanded, actuator.is_upset) = (value, true);
                (self.controlled_from, self.upsets) = (None, self.upsets.wrapping_add(1));
            }
        }
    }

    pub fn window_closed(&mut self) {
        self.controlled_from = None;
    }

    /// Whether an action may start at `position`, or `None` while its interlocks are unknown or old.
    pub fn is_free(&self, now: LocalTime, position: usize) -> Option<bool> {
        let actuator = &self.each[position];
        let is_old = now - self.controlled_from? > self.timing.max_input_age;
        let is_interlocked = self.interlocked.contains(&(position as u16));
        let may_clear =
            actuator.has_distant_interlocks && !self.forced.contains(&(position as u16));
        let is_busy = self.doses.iter().any(|dose| dose.position == position && !dose.is_logged());
        if is_interlocked && !may_clear || is_busy || actuator.is_lost {
            return Some(false);
        }
        (!(is_interlocked || is_old && actuator.has_interlocks)).then_some(true)
    }

    pub fn start_action(&mut self, now: LocalTime, position: usize, action: Action) {
        self.doses.push(Dose::new(now, position, action, self.pings.clone()));
    }

    /// Whether any dose wants the copies asked for their time now, under this stamp.
    pub fn ask_the_time(&mut self, now: LocalTime, stamp: Stamp) -> bool {
        self.doses.iter_mut().map(|dose| dose.asks_the_time(now, stamp)).max() == Some(true)
    }

    pub fn hear_the_time(&mut self, now: LocalTime, boot: BootId, said: Testimony) {
        // Questions come with sweeps, but there is a request for each dose. One may just have started the last.
        let is_for_all = said.answered_at.is_some() || !self.sweeps.rest(now);
        let doses = self.doses.iter_mut().rev().take(if is_for_all { usize::MAX } else { 1 });
        // What is older than a dose says nothing of the time that it has run.
        for dose in doses.filter(|dose| !said.ours.precedes(dose.action.stamp)) {
            dose.timekeepers.hear(now, boot, said, &self.timing);
        }
    }

    /// Whether to look at every dose now. If so, [`Self::doses_rest`] is false for the rest of this instant.
    pub fn begin_sweep(&mut self, now: LocalTime) -> bool {
        self.sweeps.begin(now, self.doses.len())
    }

    pub fn doses_are_many(&self) -> bool {
        self.sweeps.next().is_some()
    }

    pub fn doses_rest(&self, now: LocalTime) -> bool {
        self.sweeps.rest(now)
    }

    pub fn note_moves(
        &mut self,
        is_settled: bool,
        last_move: impl Fn(usize) -> Option<Move<LocalTime>>,
    ) {
        for dose in &mut self.doses {
            let rest = self.each[dose.position].commanded;
            if let Some(last) = last_move(dose.position) {
                dose.note(last, rest, is_settled);
            }
        }
    }

    /// Returns the moves back from the actions whose device is lost, or whose time is up. After a
    /// stall, one that was to outlast the hold is left for the safe state, which was due first.
    pub fn end_actions(&mut self, now: LocalTime) -> Vec<(usize, f32)> {
        if self.sweeps.rest(now) {
            return Vec::new();
        }
        let due = self.hold_until.map_or(now, |until| until.min(now));
        let broken = self.end(now, Some(Cut::DeviceLost), Dose::is_broken);
        [broken, self.end(now, None, |dose| dose.until().is_some_and(|until| until <= due))]
            .concat()
    }

    /// The only way for an action to leave, so that none ends untold.
    pub fn take_ended(&mut self, now: LocalTime) -> Vec<Ended> {
        let over = self.doses.extract_if(.., |dose| dose.verdict(now).is_some());
        over.filter_map(|dose| dose.verdict(now)).collect()
    }

    /// Those that have ended on time by our clock, and have waited too long for the copies', if the log lacks what is known.
    pub fn take_unconfirmed(&mut self, now: LocalTime) -> Vec<Ended> {
        self.doses.iter_mut().filter_map(|dose| dose.take_interim_verdict(now)).collect()
    }

    /// Whether it is time to log that the hold is being used up.
    pub fn notes_the_wait(&mut self, now: LocalTime) -> bool {
        let is_due = self.hold_until.is_some()
            && self.wait_noted_at.is_some_and(|at| now - at >= NOTE_WAIT_EVERY);
        if is_due {
            self.wait_noted_at = Some(now);
        }
        is_due
    }

    /// Returns the moves to the safe state, if its time has just come.
    pub fn fall_safe(&mut self, now: LocalTime) -> Option<Vec<(usize, f32)>> {
        let lateness = now - self.hold_until.take_if(|until| now >= *until)?;
        if self.tells_lateness && lateness > self.timing.cycle {
            self.lateness.get_or_insert(lateness);
        }
        for &(position, value) in &self.safe_state {
            let actuator = &mut self.each[position];
            (actuator.commanded, actuator.stays_safe, actuator.is_upset) = (value, true, true);
        }
        for actuator in self.each.iter_mut() {
            (actuator.was_safe, actuator.is_inherited) = (true, false);
        }
        self.end(now, Some(Cut::SafeState), |_| true);
        (self.controlled_from, self.upsets) = (None, self.upsets.wrapping_add(1));
        Some(self.safe_state.clone())
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        let questions = self.doses.iter().map(|dose| dose.timekeepers.ask_at);
        let soonest = || self.doses.iter().filter_map(Dose::until).chain(questions).min();
        self.sweeps.next().or_else(soonest).into_iter().chain(self.hold_until).min()
    }

    /// Orders the actuators of some doses back, and returns those moves.
    fn end(
        &mut self,
        now: LocalTime,
        cut: Option<Cut>,
        is_over: impl Fn(&Dose) -> bool,
    ) -> Vec<(usize, f32)> {
        let end = |dose: &mut Dose| {
            dose.end(now, cut);
            (dose.position, self.each[dose.position].commanded)
        };
        self.doses.iter_mut().filter(|dose| dose.is_held() && is_over(dose)).map(end).collect()
    }

    /// An ordinary position is never corrected: a retreat is repeated, and would outlive its reason.
    fn correction(&self, &Found { position, value, .. }: &Found) -> Option<(usize, f32)> {
        let actuator = &self.each[position];
        let is_dosing = || self.held_doses().any(|dose| dose.position == position);
        let is_astray = actuator.is_pinned() && value != actuator.commanded && !is_dosing();
        is_astray.then_some((position, actuator.commanded))
    }

    fn positions(&self, test: impl Fn(&Actuator) -> bool) -> Vec<u16> {
        (0..).zip(&self.each).filter(|(_, it)| test(it)).map(|(position, _)| position).collect()
    }

    fn commanded(&self) -> Vec<f32> {
        self.each.iter().map(|actuator| actuator.commanded).collect()
    }

    fn held_doses(&self) -> impl Iterator<Item = &Dose> {
        self.doses.iter().filter(|dose| dose.is_held())
    }

    /// Whether a device has all its actuators in their safe state, where we did not leave them.
    fn watchdog_has_tripped(&self, found: &[Found]) -> bool {
        let mut guarded = found.iter().filter_map(|it| Some((it, self.each[it.position].safe?)));
        guarded.clone().any(|(it, _)| it.has_moved && !self.each[it.position].is_added)
            && guarded.all(|(found, safe)| stands_safe(found.value, safe))
    }
}

/// Where an actuator that takes actions belongs when its gateway starts.
fn place_at_a_start(config: &baton_model::Actuator, found: f32) -> f32 {
    match config.safe {
        Some(safe) if (found - config.rest).abs() > ROUNDING => safe,
        _ => config.rest,
    }
}

impl Actuator {
    /// Whether its command would move it from where it `stands`, other than toward its safe value.
    fn can_be_too_late_for(&self, stands: f32) -> bool {
        let is_toward_safe =
            self.safe.is_some_and(|safe| (self.commanded - safe).abs() < (stands - safe).abs());
        (stands - self.commanded).abs() > ROUNDING && !is_toward_safe
    }

    fn is_told_lost(&self) -> bool {
        self.is_lost && (self.was_safe || !self.is_retold)
    }

    /// Whether it goes back to its place when it is found elsewhere, instead of staying there.
    fn is_pinned(&self) -> bool {
        self.takes_actions || self.stays_safe
    }
}

#[cfg(test)]
mod tests;
