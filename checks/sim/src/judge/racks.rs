//! G12, as a pair's devices see it: one writer at a time, and doses that open once for as long as is said.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_audit::Time;
use baton_line::Record;
use baton_model::{ActionId, BootId, Cut, Epoch, GatewayId};

use super::Judge;
use crate::{Device, MOTOR, PUMP};

/// A write on its way to a pair's devices.
#[derive(Debug)]
pub(crate) struct Landing {
    pub from: GatewayId,
    pub life: BootId,
    pub moves: Vec<(usize, f32)>,
    /// The command that it carries out, unless it is a gateway's own retreat.
    pub command: Option<(Epoch, u64)>,
    /// The last dose that its sender has accepted.
    dose: Option<ActionId>,
}

#[derive(Default)]
pub(super) struct Racks {
    /// By gateway, the last command and the last dose in its log, and the last command that it has sent.
    logged: BTreeMap<GatewayId, (Epoch, u64)>,
    dosing: BTreeMap<GatewayId, ActionId>,
    sent: BTreeMap<GatewayId, (Epoch, u64)>,
    /// By section.
    racks: BTreeMap<GatewayId, Rack>,
    /// What each gateway has logged of each dose's length.
    said: Vec<(Time, GatewayId, ActionId, Duration)>,
}

#[derive(Default)]
struct Rack {
    commands: Vec<(Time, GatewayId)>,
    openings: Vec<Opening>,
    /// Whether the watchdog has stopped the motor, and nothing has started it since.
    has_stopped_motor: bool,
}

struct Opening {
    dose: ActionId,
    by: GatewayId,
    from: Time,
    until: Option<Time>,
}

impl Judge {
    pub(super) fn note_for_racks(&mut self, t: Time, gateway: GatewayId, record: &Record) {
        match record {
            &Record::Cycle { epoch, cycle, .. } => {
                self.racks.logged.insert(gateway, (epoch, cycle));
            }
            Record::Action { action, .. } => {
                drop(self.racks.dosing.insert(gateway, action.id.clone()))
            }
            // The log of a life that has ended does not show where its partner took over.
            Record::ActionEnded { cut: Some(Cut::GatewayRestart), .. } => {}
            Record::ActionEnded { id, ran, .. } if self.line.partner(gateway).is_some() => {
                self.racks.said.push((t, gateway, id.clone(), *ran));
            }
            _ => {}
        }
    }

    pub fn write_left(
        &mut self,
        t: Time,
        from: GatewayId,
        life: BootId,
        moves: Vec<(usize, f32)>,
        is_command: bool,
    ) -> Landing {
        let command = self.racks.logged.get(&from).copied().filter(|_| is_command);
        self.racks.sent.extend(command.map(|command| (from, command)));
        // It may end its dose, and leave safe an actuator that a revision had added.
        let original = self.line.actuators_of(self.line.section_of(from)).len();
        if !is_command && moves.iter().any(|&(at, _)| at != PUMP && at < original) {
            self.accuse(t, format!("G12: {} moved {moves:?} without a command", self.name(from)));
        }
        Landing { from, life, moves, command, dose: self.racks.dosing.get(&from).cloned() }
    }

    pub fn landed(&mut self, t: Time, landing: &Landing, before: &[f32], after: &[f32]) {
        let (from, section) = (landing.from, self.line.section_of(landing.from));
        let partners = self.line.partner(from).and_then(|it| self.racks.sent.get(&it)).copied();
        if landing.command.is_some() && partners > landing.command {
            let (name, ours) = (self.name(from), landing.command);
            self.accuse_pair(
                t,
                format!("G12: {name}'s {ours:?} landed after its partner sent {partners:?}"),
            );
        }
        let rack = self.racks.racks.entry(section).or_default();
        rack.commands.extend(landing.command.map(|_| (t, from)));
        let has_started = before.get(MOTOR) == Some(&0.0) && after[MOTOR] > 0.0;
        if has_started
            && std::mem::take(&mut rack.has_stopped_motor)
            && !self.line.motors.is_empty()
        {
            self.check_start(t, section);
        }
        if let Some(&(_, value)) = landing.moves.iter().find(|&&(position, _)| position == PUMP) {
            self.move_pump(t, landing, landing.dose.clone().filter(|_| value > 0.0));
        }
    }

    pub fn watchdog_tripped(&mut self, t: Time, gateway: GatewayId, device: Device) {
        let rack = self.racks.racks.entry(self.line.section_of(gateway)).or_default();
        if device == Device::Pump {
            rack.has_stopped_motor = true;
            rack.openings.last_mut().into_iter().for_each(|open| _ = open.until.get_or_insert(t));
        }
    }

    pub fn commands_landed(&self, section: GatewayId) -> &[(Time, GatewayId)] {
        self.racks.racks.get(&section).map_or(&[], |rack| &rack.commands)
    }

    pub fn doses_landed(&self, section: GatewayId) -> Vec<Duration> {
        let openings = self.racks.racks.get(&section).into_iter().flat_map(|rack| &rack.openings);
        openings.filter_map(|opening| Some(opening.until? - opening.from)).collect()
    }

    /// No gateway has said that a dose ran for longer than its pump did.
    pub(super) fn check_doses(&mut self, until: Time) {
        let timing = self.line.timing;
        let openings = self.racks.racks.values().flat_map(|rack| &rack.openings);
        let spans = openings.map(|it| (it.dose.clone(), it.until.unwrap_or(until) - it.from));
        let spans: BTreeMap<_, _> = spans.collect();
        for (t, gateway, dose, said) in std::mem::take(&mut self.racks.said) {
            // The opening write may have landed a timeout later than the closing one, or with the next command.
            let slack = self.line.write_timeout(gateway) + timing.cycle;
            let ran = spans.get(&dose).copied().unwrap_or_default();
            if said > timing.on_another_clock(ran + slack) {
                let name = self.name(gateway);
                self.accuse_pair(
                    t,
                    format!("G8: {name} says that {} ran for {said:?}, not {ran:?}", dose.0),
                );
            }
        }
    }

    fn move_pump(&mut self, t: Time, landing: &Landing, dose: Option<ActionId>) {
        let (from, name) = (landing.from, self.name(landing.from));
        let rack = self.racks.racks.entry(self.line.section_of(from)).or_default();
        let open = rack.openings.last_mut().filter(|open| open.until.is_none());
        if open.as_ref().map(|open| &open.dose) == dose.as_ref() {
            return;
        }
        let is_partners = open.as_ref().is_some_and(|open| open.by != from);
        open.into_iter().for_each(|open| open.until = Some(t));
        let is_reopened = rack.openings.iter().rev().any(|it| Some(&it.dose) == dose.as_ref());
        let opening = |dose| Opening { dose, by: from, from: t, until: None };
        rack.openings.extend(dose.clone().map(opening));
        if is_partners && landing.command.is_none() {
            self.accuse_pair(t, format!("G12: {name} ended its partner's dose without a command"));
        }
        if is_reopened {
            self.accuse_pair(t, format!("G12: {name} opened {dose:?} again"));
        }
    }

    fn accuse_pair(&mut self, t: Time, what: String) {
        if self.clocks_have_kept_the_margin() && !self.is_beyond_assumptions() {
            self.accuse(t, what);
        }
    }
}
