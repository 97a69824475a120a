//! A look over the line, once a second. The log's leader enters what no request records: the system's alarms,
//! takeovers, revisions and the ends of forces.
//!
//! Nothing here is remembered as done. Each look compares what is so with what the ledgers say, so a new leader goes
//! on where the last one stopped.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use baton_api::{Overview, RecordKind, Tenure};
use baton_model::{Append, Force, ForcePhase, Line};
use baton_points::{Key, LONGEST_WAIT, Ledger, Note};

use super::{Service, Terms};
use crate::copy::records::alarms::{self, Remembered};
use crate::copy::records::{Outbox, PROTOCOL, Remark, numbered, unix_ms};
use crate::copy::report::failures::BadSensors;
use crate::copy::report::forces::{ending, name_of};
use crate::copy::report::recurrences::Recurrences;
use crate::copy::report::system_alarms::{self, STOPPED_AFTER_MS};
use crate::copy::report::tallies::Tallies;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// By then every gateway has said what gap a takeover left.
const TOLD_AFTER_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Recorder {
    pub alarms: Remembered,
    pub bad_sensors: BadSensors,
    pub outbox: Outbox,
    /// What the last look would have entered of alarms. Some stand for an instant in every takeover.
    suspected: Vec<Remark>,
    recurrences: Recurrences,
    /// When this copy first saw each force, by its id.
    forces: BTreeMap<u32, Instant>,
}

impl Service {
    /// Keeps the records, for ever.
    pub async fn keep_records(self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.latest().look_over().await;
        }
    }

    /// Records something that has been done without an entry of its own.
    pub(super) fn record(&self, remark: &Remark) {
        self.record_once(None, remark);
    }

    /// The same for something that a client may repeat, here or at another copy.
    pub(super) fn record_once(&self, key: Option<Key>, remark: &Remark) {
        let note = remark.note(Ledger::Changes);
        self.change(|thread, now| self.recorder().outbox.push(now, &mut thread.replica, key, note));
    }

    pub(super) fn recorder(&self) -> MutexGuard<'_, Recorder> {
        self.0.recorder.lock().expect("a panic ends the process")
    }

    async fn look_over(&self) {
        let leads = self.look(|thread, now| {
            let Recorder { bad_sensors, recurrences, .. } = &mut *self.recorder();
            bad_sensors.look(thread, now);
            recurrences.look(thread, bad_sensors, now);
            let points = thread.replica.status(now);
            points.leader == Some(thread.me) && !points.cut_off
        });
        let seen = self.overview_of_system();
        self.change(|thread, now| self.recorder().outbox.repeat(now, &mut thread.replica));
        self.enter_alarms(&seen, leads);
        let seen = self.set_aside(seen);
        self.change(|thread, now| thread.tallies = Some(Tallies::new(now.local, seen)));
        if leads {
            self.enter_takeovers();
            self.enter_revisions();
            self.sum_up_alarms();
        }
        for (id, phase) in self.forces_that_are_over().into_iter().filter(|_| leads) {
            if self.enter_end(id, phase).await.is_err() {
                break;
            }
        }
    }

    fn last_in(&self, ledger: Ledger) -> Option<u64> {
        Some(self.lock().replica.book(ledger.name()).ok()?.last())
    }

    fn append(&self, lines: Append) {
        if !lines.lines.is_empty() {
            self.change(|thread, now| {
                thread.replica.handle_append(now, lines, now.local + LONGEST_WAIT)
            });
        }
    }

    fn enter_alarms(&self, seen: &Overview, leads: bool) {
        let Some(last) = self.last_in(Ledger::Alarms) else { return };
        let outages = if leads { self.outages() } else { Vec::new() };
        let notes = {
            let Recorder { alarms, suspected, recurrences, .. } = &mut *self.recorder();
            let recurred = seen.system_alarms.iter().filter(|it| recurrences.has_recurred(it));
            let anew = recurred.filter_map(|it| Remembered::default().raising(it));
            let is_ours = |it: &Remark| {
                system_alarms::only_seen_by(&it.subject)
                    .map_or(leads, |copy| copy == seen.status.copy)
            };
            let before = std::mem::replace(
                suspected,
                alarms.news(&seen.system_alarms).chain(anew).filter(is_ours).collect(),
            );
            let lasts = |it: &&Remark| {
                before.iter().any(|old| (&old.subject, old.priority) == (&it.subject, it.priority))
            };
            let news = suspected.iter().filter(lasts).map(|it| it.note(Ledger::Alarms));
            let outage = outages.into_iter().find_map(|(from, to)| alarms.outage(from, to));
            Vec::from_iter(outage.into_iter().flatten().chain(news))
        };
        self.append(numbered(Ledger::Alarms, (last + 1..).zip(notes)));
    }

    fn sum_up_alarms(&self) {
        let Ok([book, summaries]) = alarms::books(&self.lock().replica) else { return };
        let summary = self.recorder().alarms.sum_up(&book, &summaries, unix_ms());
        summary
            .into_iter()
            .filter(|_| self.line().protocol >= PROTOCOL)
            .for_each(|it| self.append(it));
    }

    /// The times of the last minute at which output came back to every gateway, each with when it had stopped.
    fn outages(&self) -> Vec<(u64, u64)> {
        let mut thread = self.lock();
        let (now, wall_ms) = (thread.clock.now().local, unix_ms());
        let gaps = thread
            .history
            .shared_gaps(now)
            .into_iter()
            .map(|it| it.map(|it| it.as_millis() as u64));
        let long = gaps.filter(|&[ago, gap]| {
            gap >= STOPPED_AFTER_MS && (TOLD_AFTER_MS..60_000).contains(&ago)
        });
        long.map(|[ago, gap]| {
            (wall_ms.saturating_sub(ago.saturating_add(gap)), wall_ms.saturating_sub(ago))
        })
        .collect()
    }

    fn enter_takeovers(&self) {
        let Some(last) = self.last_in(Ledger::Takeovers) else { return };
        let new = self.holders().into_iter().rev().filter(|it| it.epoch > last);
        let told = new.take_while(|it| it.began_ms_ago >= TOLD_AFTER_MS);
        self.append(numbered(Ledger::Takeovers, told.map(|it| (it.epoch, takeover(it)))));
    }

    fn enter_revisions(&self) {
        let running = self.line().revision;
        let last = self.last_in(Ledger::Revisions).filter(|&last| last < running.number);
        let Some(last) = last.filter(|_| running.is_applied()) else { return };
        let new = self.revisions().applied.into_iter().rev().filter(|it| it.number > last);
        let notes = new.map(|it| {
            let remark =
                Remark::new(RecordKind::Revision, format!("revision {}", it.number), it.summary);
            (
                it.number,
                Remark { who: Some(it.author), ..remark }.note_at(Ledger::Revisions, it.unix_ms),
            )
        });
        self.append(numbered(Ledger::Revisions, notes));
    }

    /// Control says when one is over. But it cannot while nobody drives its section.
    fn forces_that_are_over(&self) -> Vec<(u32, ForcePhase)> {
        let (thread, seen) = (self.lock(), &mut self.recorder().forces);
        let forces = thread.replica.forces();
        seen.retain(|&id, _| forces.iter().any(|it| it.id == id));
        let phases = forces.iter().map(|force| {
            let age = seen.entry(force.id).or_insert_with(Instant::now).elapsed();
            (force.id, phase_after(&thread.line, force, age))
        });
        phases.filter(|it| !it.1.is_open()).collect()
    }

    async fn enter_end(&self, id: u32, phase: ForcePhase) -> Result<(), super::Refusal> {
        self.edit_forces(&Terms::default(), |thread, _, table| {
            let at = table.iter().position(|it| it.id == id);
            let force = table.remove(at.ok_or(super::Refusal::Late)?);
            let text = format!("ended: {}", ending(phase).unwrap_or_default());
            Ok(Remark::new(RecordKind::Force, name_of(&thread.line, &force), text))
        })
        .await
    }
}

/// For its first moments it stays in the table, so that its client can learn why it has ended.
fn phase_after(line: &Line, force: &Force, age: Duration) -> ForcePhase {
    let span = line.timing.on_another_clock(Duration::from_millis(force.span_ms.into()));
    match force.phase {
        _ if age < LOOK_EVERY / 2 => ForcePhase::Asked,
        phase if !phase.is_open() => phase,
        _ if line.subject_of(force).is_none() => ForcePhase::Revised,
        _ if age > span + LOOK_EVERY => ForcePhase::Expired,
        phase => phase,
    }
}

fn takeover(Tenure { epoch, holder, cause, began_ms_ago, gaps_ms, .. }: Tenure) -> Note {
    let gap =
        gaps_ms.into_values().reduce(f64::max).map(|ms| format!(", after a gap of {ms:.0} ms"));
    let text =
        format!("drives in epoch {epoch} ({}){}", cause.replace('_', " "), gap.unwrap_or_default());
    let remark = Remark::new(RecordKind::Takeover, holder, text);
    remark.note_at(Ledger::Takeovers, unix_ms().saturating_sub(began_ms_ago))
}
