//! Checks of what holders compute and send, which no record shows.

use std::collections::BTreeMap;

use baton_audit::Time;
use baton_line::{Command, Record};
use baton_model::{BootId, Epoch, GatewayId, Now, PointId};
use baton_points::Version;

use super::{Asked, CallId, Judge};
use crate::setup::{SPAN, STATION, Tank, VALVE};

/// How far a takeover may move a loop's output, in percent of span.
const MOST_BUMP: f32 = 1.0;

/// A computed command that a gateway accepted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Accepted {
    /// When.
    pub t: Time,
    /// In which epoch, which names the holder.
    pub epoch: Epoch,
    /// The value of the gateway's hand station that its outputs stand for.
    pub station: f64,
}

#[derive(Debug)]
pub(super) struct Control {
    stations: Vec<PointId>,
    accepted: Vec<Option<Accepted>>,
    /// When each gateway went to its safe state, if it has accepted nothing since.
    safe_state_at: Vec<Option<Time>>,
    elected_at: BTreeMap<Epoch, Time>,
    /// When each epoch first computed from each write of each hand station. Call 0 is its initial value.
    uses: BTreeMap<(Epoch, GatewayId, CallId), Time>,
}

impl Control {
    pub fn new(tanks: &[Tank]) -> Self {
        Self {
            stations: tanks.iter().map(|tank| tank.station).collect(),
            accepted: vec![None; tanks.len()],
            safe_state_at: vec![None; tanks.len()],
            elected_at: BTreeMap::new(),
            uses: BTreeMap::new(),
        }
    }
}

impl Judge {
    pub fn elected(&mut self, t: Time, epoch: Epoch) {
        self.control.elected_at.entry(epoch).or_insert(t);
    }

    pub fn last_accepted(&self, gateway: GatewayId) -> Option<Accepted> {
        self.control.accepted[gateway.index()]
    }

    /// The gateway has the last word, but a holder must also stop by itself, on its own clock.
    pub fn command_issued(
        &mut self,
        t: Time,
        (boot, now): (BootId, Now),
        to: GatewayId,
        command: &Command,
    ) {
        let lease = &command.warrant.certificate.body;
        if lease.asked.age(boot, now.local).is_some_and(|age| age >= self.line.timing.lease) {
            self.accuse(
                t,
                format!("late command: epoch {} issued one after its lease", lease.epoch),
            );
        }
        if let Some(outputs) = &command.outputs {
            let call = CallId(station_value(&outputs.values) as usize);
            self.control.uses.entry((lease.epoch, to, call)).or_insert(t);
        }
    }

    pub(super) fn watch_outputs(
        &mut self,
        t: Time,
        gateway: GatewayId,
        record: &Record,
        before: &[f32],
    ) {
        let safe_state_at = &mut self.control.safe_state_at[gateway.index()];
        match *record {
            Record::SafeState => *safe_state_at = Some(t),
            Record::Cycle { epoch, ref values, input_age, .. } => {
                // A command that crosses the safe state takes the outputs back to where they were held.
                let crossed = safe_state_at.take().is_some_and(|at| t - at <= input_age * 2);
                let accepted = Accepted { t, epoch, station: station_value(values) };
                let last = self.control.accepted[gateway.index()].replace(accepted);
                let bump = (values[VALVE] - before[VALVE]).abs();
                if last.is_none_or(|last| last.epoch != epoch) && !crossed && bump > MOST_BUMP {
                    self.accuse(
                        t,
                        format!(
                            "bump: epoch {epoch} moved {}'s valve by {bump:.1}%",
                            self.name(gateway)
                        ),
                    );
                }
            }
            _ => {}
        }
    }

    /// No majority's epoch computes from a setpoint older than one saved before it was elected.
    pub(super) fn check_setpoints(&mut self) {
        for ((epoch, gateway, call), t) in std::mem::take(&mut self.control.uses) {
            let is_excused = self.beyond_assumptions.is_some_and(|since| since <= t);
            let Some(&elected) = self.control.elected_at.get(&epoch).filter(|_| !is_excused) else {
                continue;
            };
            let used = match call {
                CallId(0) => Some(Version::INITIAL),
                _ => self.answer(call).and_then(|answer| answer.saved()),
            };
            let owed = self.saved_before(elected, self.control.stations[gateway.index()]);
            if let Some((used, owed)) = used.zip(owed).filter(|(used, owed)| used < owed) {
                let what = format!("epoch {epoch} computed from {used}, not {owed}");
                self.accuse(t, format!("old setpoint: {what}"));
            }
        }
    }

    fn saved_before(&self, t: Time, point: PointId) -> Option<Version> {
        let saved = self.exchanges.iter().filter_map(|exchange| {
            match (&exchange.asked, exchange.answer?) {
                (Asked::Write(points), (at, answer)) if at < t && points.contains(&point) => {
                    answer.saved()
                }
                _ => None,
            }
        });
        saved.max()
    }
}

fn station_value(outputs: &[f32]) -> f64 {
    (f64::from(outputs[STATION]) / 100.0 * SPAN).round()
}
