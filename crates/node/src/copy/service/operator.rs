//! What operators are shown: the line at a glance, its holders, its alarms and its faceplates.

use std::collections::BTreeMap;

use baton_api::{AlarmCount, Alarms, Faceplates, Graphic, Overview, State, SystemAlarm, Tenure};
use baton_control::AlarmState;
use baton_control::panel::Panel;
use baton_model::{Line, Now, PointId, Priority};
use baton_points::Standing;

use super::points::open_state;
use super::{Refusal, Service};
use crate::copy::point_thread::PointThread;
use crate::copy::report::system_alarms;

/// A peer that has stopped voting and has been silent for this long is dead, and not catching up.
const GONE_AFTER_MS: u64 = 250;

type Reader<'a> = &'a dyn Fn(PointId) -> Option<f64>;

impl Service {
    /// The line at a glance.
    pub fn overview(&self) -> Overview {
        let line = &self.line();
        let process_alarms = self.at_panel(line, |panel| count_alarms(line, panel)).ok();
        Overview { forces: self.forces().unwrap_or_default(), ..self.overview_with(process_alarms) }
    }

    pub(super) fn system_alarms(&self) -> Vec<SystemAlarm> {
        self.overview_with(None).system_alarms
    }

    fn overview_with(&self, process_alarms: Option<AlarmCount>) -> Overview {
        let mut overview = self.look(|thread, now| {
            let line = &thread.line;
            let (status, points) = (thread.status(now), thread.replica.status(now));
            let peers = points.peers.iter().filter_map(|&(copy, standing)| {
                let peer = status.peers.iter().find(|peer| peer.name == line.name_of(copy))?;
                let votes = status.holder.is_none() || thread.view.lease.present.contains(copy);
                let is_gone = !votes && peer.silent_ms.is_none_or(|ms| ms > GONE_AFTER_MS);
                (!is_gone).then(|| (peer.name.clone(), state_of_peer(standing, votes)))
            });
            let copies: BTreeMap<_, _> =
                peers.chain([(status.copy.clone(), status.state)]).collect();
            let is_ready = |&copy: &_| {
                copies.get(line.name_of(copy)).is_some_and(|&it| it != State::CatchingUp)
            };
            let voters = line.roster().copy_ids().filter(is_ready).collect();
            let is_catching_up = status.state == State::CatchingUp;
            let mut overview = Overview {
                spare: line.members.spare(voters),
                fetched: is_catching_up
                    .then(|| (points.fetched as f64 / points.points as f64).min(1.0)),
                latest: tenures(thread, now).into_iter().next(),
                system_alarms: Vec::new(),
                forces: Vec::new(),
                status,
                copies,
                process_alarms,
            };
            overview.system_alarms =
                system_alarms::all(line, &overview, &thread.history, now.local);
            overview
        });
        let is_fair = overview.status.state != State::CatchingUp;
        self.change(|thread, now| {
            thread.acknowledgements.update(now.local, is_fair, &mut overview.system_alarms);
        });
        overview
    }

    /// Who has held the line.
    pub fn holders(&self) -> Vec<Tenure> {
        self.look(tenures)
    }

    /// The alarms that are not normal, or `all`, and their journal.
    pub fn alarms<'a>(&self, line: &'a Line, all: bool) -> Result<Alarms<'a>, Refusal> {
        self.at_panel(line, |panel| {
            let mut alarms = panel.alarms();
            alarms.extend(all.then(|| panel.normal_alarms()).into_iter().flatten());
            Alarms { alarms, journal: panel.journal() }
        })
    }

    /// Of the blocks whose names begin with `prefix`.
    pub fn faceplates<'a>(&self, line: &'a Line, prefix: &str) -> Result<Faceplates<'a>, Refusal> {
        let loops = line.loops.iter().filter(|block| block.name.starts_with(prefix));
        let motors = line.motors.iter().filter(|block| block.name.starts_with(prefix));
        self.at_panel(line, |panel| Faceplates {
            loops: loops.map(|block| panel.pid_loop(block)).collect(),
            motors: motors.map(|block| panel.motor(block)).collect(),
        })
    }

    /// The graphic of a unit, if it has one.
    pub fn graphic<'a>(&self, line: &'a Line, unit: &str) -> Result<Option<Graphic<'a>>, Refusal> {
        let graphic = line.graphics.iter().find(|it| it.unit == unit);
        self.at_panel(line, |panel| {
            let baton_model::Graphic { drawing, tags, points, actuators, .. } = graphic?;
            let points = points.iter().map(|&id| panel.field(id));
            let points = points.chain(actuators.iter().map(|&id| panel.actuator(id))).collect();
            Some(Graphic { drawing, tags, points })
        })
    }

    pub(super) fn at_panel<'a, T>(
        &self,
        line: &'a Line,
        show: impl FnOnce(&Panel<'a, Reader>) -> T,
    ) -> Result<T, Refusal> {
        let shown = self.look(|thread, now| {
            open_state(thread, now)?;
            let marks = thread.marks(now);
            let read = |id| thread.read(now, &[id], &marks).ok()?.pop()?.latest();
            Ok(show(&Panel::new(line, &read)))
        });
        shown.map_err(|error| self.refusal(error))
    }
}

fn tenures(thread: &PointThread, now: Now) -> Vec<Tenure> {
    let lease = &thread.view.lease;
    thread.history.tenures(&thread.line, now.local, lease.holder.map(|_| lease.epoch))
}

/// Like its own status, this calls a peer caught up only once it also votes.
fn state_of_peer(standing: Standing, votes: bool) -> State {
    match standing {
        Standing::Serving if votes => State::Serving,
        Standing::Provisional if votes => State::Provisional,
        _ => State::CatchingUp,
    }
}

fn count_alarms<'a>(line: &'a Line, panel: &Panel<'a, Reader>) -> AlarmCount {
    let mut count = AlarmCount::default();
    for alarm in &line.alarms {
        match panel.state(alarm) {
            AlarmState::Unacknowledged | AlarmState::Returned => count.unacknowledged += 1,
            AlarmState::Acknowledged => {}
            AlarmState::Shelved | AlarmState::Suppressed | AlarmState::Normal => continue,
        }
        match alarm.priority {
            Priority::High => count.high += 1,
            Priority::Medium => count.medium += 1,
            Priority::Low => count.low += 1,
        }
    }
    count
}
