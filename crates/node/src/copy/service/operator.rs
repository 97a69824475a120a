//! What operators are shown: the line at a glance, its holders, its alarms and its faceplates.

use std::collections::BTreeMap;

use baton_api::{AlarmCount, Alarms, Faceplates, Overview, Quality, State, Tenure};
use baton_control::AlarmState;
use baton_control::panel::{Panel, Source};
use baton_model::{Condition, ForceKey, Line, Now, PointId, Priority};
use baton_points::{self as points, Ledger, Standing};

use super::points::open_state;
use super::{Refusal, Service};
use crate::copy::point_thread::PointThread;
use crate::copy::report::system_alarms;

/// A peer that has stopped voting and has been silent for this long is dead, and not catching up.
const GONE_AFTER_MS: u64 = 250;

/// So many changes of the system's alarms are shown beside the process alarms. The records have more.
const JOURNAL_LENGTH: usize = 100;

type Reader<'a> = &'a Reads<'a>;

/// What a read gives at one moment.
pub(super) struct Reads<'a> {
    thread: &'a PointThread,
    now: Now,
    marks: Vec<(PointId, Option<f64>)>,
}

impl Source for Reader<'_> {
    fn value(&self, id: PointId) -> Option<f64> {
        let forced = self.marks.iter().find(|it| it.0 == id).and_then(|it| it.1);
        forced.or_else(|| self.thread.read_from_replica(self.now, &[id]).ok()?.pop()?.latest())
    }

    fn quality(&self, id: PointId) -> &'static str {
        let reading = self.thread.read(self.now, &[id]).ok().and_then(|mut it| it.pop());
        reading.map_or(points::Quality::Stale, |it| it.quality).into()
    }

    fn is_bypassed(&self, block: &str, condition: &Condition) -> bool {
        let mut open = self.thread.replica.forces().iter().filter(|it| it.phase.is_open());
        open.any(|it| it.key == ForceKey::of_interlock(block, condition))
    }
}

impl Service {
    /// The line at a glance.
    pub fn overview(&self) -> Overview {
        let line = self.line();
        let (process_alarms, alarm_quality) =
            self.at_panel(|panel, quality| (count_alarms(line, panel), quality())).ok().unzip();
        let latest_raising = self.latest_raising().map(|it| it.to_string());
        let mut seen = self.set_aside(self.overview_of_system());
        // The ledger has a trip's alarm only from when its leader noticed that.
        let thread = self.lock();
        let journal = &thread.records.archivist.recent().journal;
        for alarm in &mut seen.system_alarms {
            alarm.raised_unix_ms = alarm
                .raised_unix_ms
                .map(|noticed| journal.tripped_at(&alarm.name).unwrap_or(noticed));
        }
        Overview { process_alarms, alarm_quality, latest_raising, ..seen }
    }

    fn latest_raising(&self) -> Option<points::Version> {
        let alarms = self.line().alarms.iter();
        let raised = self
            .at_panel(|panel, _| {
                Vec::from_iter(
                    alarms
                        .filter(|it| panel.state(it) == AlarmState::Unacknowledged)
                        .map(|it| it.active),
                )
            })
            .ok()?;
        let readings = self.look(|thread, now| thread.replica.read(now, &raised)).ok()?;
        readings.iter().filter_map(|it| it.version).max()
    }

    /// The same, without the process alarms, and with none set aside.
    pub(super) fn overview_of_system(&self) -> Overview {
        let line = self.line();
        self.look(|thread, now| {
            let (status, points) = (thread.status(now), thread.replica.status(now));
            let peers = points.peers.iter().filter_map(|&(copy, standing)| {
                let peer = status.peers.iter().find(|peer| peer.name == line.name_of(copy))?;
                let votes = status.holder.is_none() || thread.view.lease.present.contains(copy);
                let is_gone = !votes && peer.silent_ms.is_none_or(|ms| ms > GONE_AFTER_MS);
                (!is_gone).then(|| (peer.name.clone(), state_of_peer(standing, votes)))
            });
            let copies: BTreeMap<_, _> =
                peers.chain([(status.copy.clone(), status.state)]).collect();
            let votes = |&it: &_| {
                copies.get(line.name_of(it)).is_some_and(|&state| state != State::CatchingUp)
            };
            let voters = line.roster().copy_ids().filter(votes).collect();
            let is_catching_up = status.state == State::CatchingUp;
            let mut overview = Overview {
                spare: line.roster().voters.spare(voters),
                fetched: is_catching_up
                    .then(|| (points.fetched as f64 / points.points as f64).min(1.0)),
                latest: tenures(thread, now).into_iter().next(),
                system_alarms: Vec::new(),
                status,
                copies,
                returned_alarms: Vec::new(),
                shelved_alarms: Vec::new(),
                process_alarms: None,
                alarm_quality: None,
                latest_raising: None,
            };
            overview.system_alarms = system_alarms::all(
                line,
                &overview,
                &thread.history,
                thread.ailments(now.local),
                &points,
                thread.spares_in_trouble(now),
                now.local,
            );
            self.complete_alarms(thread, now, &mut overview);
            overview
        })
    }

    /// Adds the field's failures, and what the line remembers.
    fn complete_alarms(&self, thread: &PointThread, now: Now, seen: &mut Overview) {
        let (mut recorder, standing) = (self.recorder(), &mut seen.system_alarms);
        standing.extend(thread.failures(now, &recorder.bad_sensors, &seen.status));
        standing.sort_by_key(|alarm| std::cmp::Reverse(alarm.priority));
        if let Ok([book, summaries]) = crate::copy::records::alarms::books(&thread.replica) {
            recorder.alarms.follow(&book, &summaries);
            for alarm in standing.iter_mut() {
                recorder.alarms.annotate(alarm);
            }
            seen.returned_alarms = recorder.alarms.returned(standing);
        }
    }

    /// By value, if this point stands for a code.
    pub fn names_of_codes(&self, point: PointId) -> BTreeMap<i32, String> {
        baton_control::codes::names(self.line(), point)
    }

    /// Who has held the line.
    pub fn holders(&self) -> Vec<Tenure> {
        self.look(tenures)
    }

    /// The alarms, and their journal.
    pub fn alarms(&self) -> Result<Alarms<'_>, Refusal> {
        let mut system_journal = self.latest_in(Ledger::Alarms, JOURNAL_LENGTH);
        let journal = self.look(|thread, _| {
            let journal = &thread.records.archivist.recent().journal;
            // The ledger keeps its own order, which no wrong clock upsets.
            for trip in journal.trips().take(JOURNAL_LENGTH) {
                let newer =
                    system_journal.iter().take_while(|it| it.unix_ms >= trip.unix_ms).count();
                system_journal.insert(newer, trip.clone());
            }
            journal.rows()
        });
        system_journal.truncate(JOURNAL_LENGTH);
        self.at_panel(|panel, quality| Alarms {
            system_journal,
            quality: quality(),
            alarms: panel.alarms(),
            journal,
        })
    }

    /// Of the blocks whose names begin with `prefix`.
    pub fn faceplates(&self, prefix: &str) -> Result<Faceplates<'_>, Refusal> {
        let loops = self.line().loops.iter().filter(|block| block.name.starts_with(prefix));
        let motors = self.line().motors.iter().filter(|block| block.name.starts_with(prefix));
        self.at_panel(|panel, _| Faceplates {
            loops: loops.map(|block| panel.pid_loop(block)).collect(),
            motors: motors.map(|block| panel.motor(block)).collect(),
        })
    }

    /// `show` may also ask how far the alarms' states can be trusted at that moment.
    pub(super) fn at_panel<'a, T>(
        &'a self,
        show: impl FnOnce(&Panel<'a, Reader>, &dyn Fn() -> Quality) -> T,
    ) -> Result<T, Refusal> {
        let shown = self.look(|thread, now| {
            open_state(thread, now)?;
            let read = Reads { thread, now, marks: thread.marks() };
            Ok(show(&Panel::new(self.line(), &read), &|| quality_of_alarms(thread, now)))
        });
        shown.map_err(|error| self.refusal(error))
    }
}

/// The worst of the points that hold the alarms' states. One without a value would pass for normal.
/// Nor can a state be trusted while what its alarm watches is stale, or while no scans run its alarm.
fn quality_of_alarms(thread: &PointThread, now: Now) -> Quality {
    if thread.line.alarms.iter().any(|it| !thread.impairment.sees_driven(it.gateway)) {
        return Quality::Stale;
    }
    let watched = Vec::from_iter(thread.line.alarms.iter().map(|it| it.when.point));
    let watched = thread.replica.read(now, &watched).unwrap_or_default();
    if watched.iter().any(|it| it.quality == points::Quality::Stale) {
        return Quality::Stale;
    }
    let states = thread.line.alarms.iter().flat_map(|it| [it.active, it.acknowledged, it.shelve]);
    let Ok(readings) = thread.replica.read(now, &Vec::from_iter(states)) else {
        return Quality::Stale;
    };
    readings.iter().fold(Quality::Good, |worst, reading| match reading.quality {
        points::Quality::Stale | points::Quality::Bad => Quality::Stale,
        points::Quality::Unconfirmed | points::Quality::Unsaved if worst == Quality::Good => {
            Quality::Unconfirmed
        }
        _ => worst,
    })
}

fn tenures(thread: &PointThread, now: Now) -> Vec<Tenure> {
    let driving = (!thread.status(now).sees_no_output()).then_some(thread.view.lease.epoch);
    let recent = thread.records.archivist.recent();
    thread.history.tenures(&thread.line, now.local, driving, |epoch| recent.holder_of(epoch.0))
}

/// Like its own status, this calls a peer caught up only once it also votes.
fn state_of_peer(standing: Standing, votes: bool) -> State {
    match standing {
        Standing::Serving if votes => State::Serving,
        _ => State::CatchingUp,
    }
}

fn count_alarms<'a>(line: &'a Line, panel: &Panel<'a, Reader>) -> AlarmCount {
    let mut count = AlarmCount::default();
    for alarm in &line.alarms {
        match panel.state(alarm) {
            AlarmState::Unacknowledged | AlarmState::Returned => count.unacknowledged += 1,
            AlarmState::Acknowledged => {}
            AlarmState::Shelved => {
                count.shelved += 1;
                continue;
            }
            AlarmState::Suppressed | AlarmState::Normal => continue,
        }
        match alarm.priority {
            Priority::High => count.high += 1,
            Priority::Medium => count.medium += 1,
            Priority::Low => count.low += 1,
        }
    }
    count
}
