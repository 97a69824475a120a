//! Checks of what machinery does around watchdogs and late writes, judged at the device.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_audit::Time;
use baton_line::Record;
use baton_model::{GatewayId, PointId};

use super::control::{CREEP_PER_S, MOST_BUMP};
use super::{CallId, Judge};
use crate::field::{Devices, Mover};
use crate::ms;
use crate::setup::{MOTOR, PUMP, VALVE};

/// A write that is lost feeds the watchdog for a timeout and a cycle more. This allows for two.
const LOST_WRITES: Duration = ms(600);

/// What has gone on behind one gateway.
#[derive(Default)]
pub(super) struct Machinery {
    /// By position: when each output last changed, and who changed it.
    last_moves: BTreeMap<usize, (Time, Mover)>,
    /// When the gateway last obeyed a command, and when it first started after that.
    commanded_at: Option<Time>,
    started_at: Option<Time>,
    /// For how long the life that obeyed it is known to have waited for another.
    waited: Duration,
    /// The writes that told the motor to run, less one for each start.
    unused_orders: BTreeSet<CallId>,
    /// How many forces have told it to, less one for each start.
    unused_forces: usize,
    /// When the watchdog last stopped the motor.
    tripped_at: Option<Time>,
    /// So that an output which stays wrong is reported once.
    has_run_on: bool,
}

impl Judge {
    /// A client has written these values.
    pub fn values_written(&mut self, call: CallId, batch: &[(PointId, f64)]) {
        for (motor, machinery) in self.line.motors.iter().zip(&mut self.machinery) {
            if batch.iter().any(|&(point, value)| point == motor.command && value > 0.0) {
                machinery.unused_orders.insert(call);
            }
        }
    }

    pub(super) fn watch_force(&mut self, force: &baton_model::Force) {
        if force.value > 0.0 && self.line.motors.iter().any(|it| it.name == force.subject) {
            self.machinery[force.gateway.index()].unused_forces += 1;
        }
    }

    /// Nothing runs on unattended: whatever ails the gateway, it or the watchdog stops it in time.
    pub fn devices_ticked(&mut self, t: Time, gateway: GatewayId, devices: &Devices) {
        let Some(watchdog) = devices.watchdog_time() else { return };
        let runs_on = |position: usize| {
            let (since, span) = self.time_to_run(gateway, position);
            let longest = self.line.timing.on_another_clock(span) + LOST_WRITES + watchdog;
            t - since > longest && self.clocks_have_kept_the_margin(t, t - since)
        };
        if let Some(position) = devices.running().find(|&position| runs_on(position))
            && !std::mem::replace(&mut self.machinery[gateway.index()].has_run_on, true)
        {
            let name = self.name(gateway);
            self.accuse(t, format!("runs on: nothing has made {name}'s output {position} safe"));
        }
    }

    pub(super) fn watch_commands(&mut self, t: Time, gateway: GatewayId, record: &Record) {
        let Machinery { commanded_at, started_at, waited, .. } =
            &mut self.machinery[gateway.index()];
        match record {
            Record::Cycle { .. } => {
                (*commanded_at, *started_at, *waited) = (Some(t), None, Duration::ZERO)
            }
            Record::Uncommanded => *waited = commanded_at.map(|at| t - at).unwrap_or_default(),
            _ => {}
        }
    }

    pub(super) fn watch_start(&mut self, t: Time, gateway: GatewayId) {
        self.machinery[gateway.index()].started_at.get_or_insert(t);
    }

    /// Whether an output stands where a write put it that its gateway had given up.
    pub(super) fn is_astray(&self, gateway: GatewayId, position: usize) -> bool {
        let last = self.machinery[gateway.index()].last_moves.get(&position);
        last.is_some_and(|&(_, mover)| mover == Mover::LateWrite)
    }

    pub(super) fn watch_machinery(
        &mut self,
        t: Time,
        gateway: GatewayId,
        (position, value, mover): (usize, f32, Mover),
    ) {
        let machinery = &mut self.machinery[gateway.index()];
        let last = machinery.last_moves.insert(position, (t, mover));
        let is_motor = position == MOTOR && self.line.motors.len() > gateway.index();
        match (mover, last) {
            (Mover::Watchdog, _) if is_motor => machinery.tripped_at = Some(t),
            (Mover::Gateway, Some((closed_at, Mover::Watchdog))) if position == VALVE => {
                self.check_reopening(t, gateway, value, t - closed_at);
            }
            _ => {}
        }
    }

    /// Each start has an order of its own, and none that was answered before a watchdog tripped.
    pub(super) fn use_up_order(&mut self, t: Time, gateway: GatewayId) {
        let Machinery { unused_orders, tripped_at, .. } = &self.machinery[gateway.index()];
        let is_later = |call: &CallId| {
            let answer = self.exchanges[call.0 - 1].answer;
            answer.is_none_or(|(answered_at, _)| Some(answered_at) > *tripped_at)
        };
        if let Some(order) = unused_orders.iter().copied().find(is_later) {
            self.machinery[gateway.index()].unused_orders.remove(&order);
        } else if self.machinery[gateway.index()].unused_forces > 0 {
            self.machinery[gateway.index()].unused_forces -= 1;
        } else {
            let name = self.name(gateway);
            self.accuse(t, format!("restart: {name}'s motor started with no order of its own"));
        }
    }

    /// From when, and for how long, a gateway may keep an output away from its safe value.
    /// All its lives since the last command share one hold.
    fn time_to_run(&self, gateway: GatewayId, position: usize) -> (Time, Duration) {
        let Machinery { last_moves, commanded_at, started_at, waited, .. } =
            &self.machinery[gateway.index()];
        let left =
            self.line.timing.hold.saturating_sub(started_at.map_or(Duration::ZERO, |_| *waited));
        let hold = (started_at.or(*commanded_at).unwrap_or(Time(0)), left);
        match (last_moves.get(&position), self.longest_dose(gateway)) {
            (Some(&(opened_at, _)), Some(dose)) if position == PUMP => (opened_at, dose),
            (Some(&(moved_at, Mover::LateWrite)), _) if moved_at > hold.0 + hold.1 => {
                (moved_at, Duration::ZERO)
            }
            _ => hold,
        }
    }

    /// A loop goes on from where the watchdog left its valve.
    fn check_reopening(&mut self, t: Time, gateway: GatewayId, value: f32, closed_for: Duration) {
        if value > MOST_BUMP + CREEP_PER_S * closed_for.as_secs_f32() {
            let name = self.name(gateway);
            self.accuse(t, format!("restart: {name}'s valve leapt from safe to {value:.1}%"));
        }
    }
}
