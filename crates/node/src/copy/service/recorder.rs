//! A look over the line, once a second. The log's leader enters what no request records: the system's alarms,
//! takeovers and the ends of forces.
//!
//! Nothing here is remembered as done. Each look compares what is so with what the ledgers say, so a new leader goes
//! on where the last one stopped. A copy that drives without a leader keeps its alarms until there is one.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use baton_api::{Overview, RecordKind, State, Tenure};
use baton_model::{Append, Force, ForcePhase, Line};
use baton_points::{LONGEST_WAIT, Ledger, Note};

use super::{Service, Terms};
use crate::copy::records::alarms::{self, Remembered};
use crate::copy::records::{Ages, Belated, Keyed, Remark, numbered, unix_ms};
use crate::copy::report::failures::BadSensors;
use crate::copy::report::history::Outage;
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
    ages: Ages,
    belated: Option<Belated>,
    /// What the disk was last given of those.
    stored: Option<Belated>,
    /// What the last look would have entered of alarms. Some stand for an instant in every takeover.
    suspected: Vec<Remark>,
    recurrences: Recurrences,
    /// When this copy first saw each force, by its id.
    forces: BTreeMap<u32, Instant>,
}

impl Recorder {
    /// With what an earlier life has left in this directory.
    pub fn within(dir: &Path) -> Self {
        let belated = Belated::load(dir);
        Self { stored: belated.clone(), belated, ..Self::default() }
    }

    /// The dated changes of alarms that have lasted since the last look: this copy's own, and with `of_line` all others'.
    fn news(&mut self, seen: &Overview, of_line: bool) -> Vec<(u64, Remark)> {
        let alarms = self.belated.as_ref().map_or(&self.alarms, |it| &it.alarms);
        let mut standing = seen.system_alarms.clone();
        for it in standing.iter_mut() {
            alarms.annotate(it);
        }
        let recurred = standing.iter().filter(|it| self.recurrences.has_recurred(it, &self.ages));
        let anew = recurred.filter_map(|it| Remembered::default().raising(it));
        let is_ours = |it: &Remark| {
            system_alarms::only_seen_by(&it.subject).map_or(of_line, |it| it == seen.status.copy)
        };
        let mut news = Vec::from_iter(alarms.news(&standing).chain(anew).filter(is_ours));
        let before = std::mem::replace(&mut self.suspected, news.clone());
        news.retain(|it| before.iter().any(|old| old.is_like(it)));
        let dated = |remark: Remark| {
            // A sensor's failure must come before the alarms and trips that it causes, and after its own last change.
            let earliest = alarms.changed_at(&remark.subject).map_or(0, |it| it.saturating_add(1));
            let time = match self.bad_sensors.since_ms(&remark.subject) {
                Some(since_ms) if remark.priority.is_some() => {
                    since_ms.max(earliest).min(unix_ms())
                }
                _ => unix_ms(),
            };
            (time, remark)
        };
        news.into_iter().map(dated).collect()
    }

    /// The dated changes of the first of these outages that is news.
    fn outage(&self, outages: &[Outage]) -> impl Iterator<Item = (u64, Remark)> + use<> {
        let alarms = self.belated.as_ref().map_or(&self.alarms, |it| &it.alarms);
        outages.iter().find_map(|&it| alarms.outage(it, &self.ages)).into_iter().flatten()
    }

    /// Notes the news while the ledger, which ends at `last`, can take none.
    fn keep_for_later(&mut self, seen: &Overview, outages: &[Outage], last: u64) {
        for (unix_ms, remark) in self.outage(outages) {
            self.belated(last).push(unix_ms, remark);
        }
        for (unix_ms, remark) in self.news(seen, true) {
            self.belated(last).push(unix_ms, remark);
        }
    }

    fn belated(&mut self, last: u64) -> &mut Belated {
        self.belated.get_or_insert_with(|| Belated::after(last, self.alarms.clone()))
    }
}

impl Service {
    /// Keeps the records, for ever.
    pub async fn keep_records(self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.latest().keep_batches_if_due();
            self.latest().look_over().await;
        }
    }

    /// Records something that has no entry in the log. Of all that have one number, the first counts.
    pub(super) fn record_once(&self, series: Keyed, number: u64, remark: Remark) {
        self.change(|thread, now| thread.record_once(now.local, series, number, unix_ms(), remark));
    }

    pub(super) fn recorder(&self) -> MutexGuard<'_, Recorder> {
        self.0.recorder.lock().expect("a panic ends the process")
    }

    async fn look_over(&self) {
        let (leader, me) = self.look(|thread, now| {
            let Recorder { bad_sensors, recurrences, .. } = &mut *self.recorder();
            bad_sensors.look(thread, now);
            recurrences.look(thread, bad_sensors, now);
            let points = thread.replica.status(now);
            (if points.cut_off { None } else { points.leader }, thread.me)
        });
        let leads = leader == Some(me);
        let seen = self.overview_of_system();
        self.enter_alarms(&seen, leads, leader.is_some());
        self.store_belated();
        let seen = self.set_aside(seen);
        self.change(|thread, now| {
            thread.tallies = Some(Tallies::new(now.local, seen, thread.is_in_step(now)));
        });
        if leads {
            self.enter_takeovers();
            self.sum_up_alarms();
            self.change(|thread, now| {
                let raisings = thread.records.archivist.recent().journal.raisings();
                thread.replica.handle_raisings(now, &raisings);
            });
        }
        let over = self.forces_that_are_over();
        if !leads || over.is_empty() {
            return;
        }
        // A survivor may have recorded those ends.
        self.await_others_records(LOOK_EVERY / 4).await;
        for (id, phase) in over {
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

    fn enter_alarms(&self, seen: &Overview, leads: bool, can_save: bool) {
        let Ok([book, summaries]) = alarms::books(&self.lock().replica) else { return };
        let outages = if leads || !can_save { self.outages() } else { Vec::new() };
        let notes = {
            let mut recorder = self.recorder();
            for it in recorder.belated.iter_mut() {
                it.follow(book.lines());
            }
            let Recorder { alarms, ages, .. } = &mut *recorder;
            alarms.follow(&book, &summaries);
            ages.follow(alarms.times());
            // A survivor that lacks a gateway may name no holder.
            let drives = seen.status.state == State::Survivor
                || seen.status.holder.as_ref() == Some(&seen.status.copy);
            if !can_save && drives {
                return recorder.keep_for_later(seen, &outages, book.last());
            }
            let mut notes = recorder.belated.as_ref().map_or(Vec::new(), Belated::owed);
            if notes.is_empty() {
                recorder.belated = None;
                let outage = recorder.outage(&outages).filter(|_| leads);
                let changes = outage.chain(recorder.news(seen, leads));
                notes.extend(changes.map(|(unix_ms, it)| it.note_at(Ledger::Alarms, unix_ms)));
            } else if !can_save {
                return;
            }
            notes
        };
        self.append(numbered(Ledger::Alarms, (book.last() + 1..).zip(notes)));
    }

    fn store_belated(&self) {
        let (thread, mut recorder) = (self.lock(), self.recorder());
        if thread.records.archivist.is_failing() || recorder.stored == recorder.belated {
            return;
        }
        let belated = recorder.belated.clone();
        recorder.stored.clone_from(&belated);
        thread.records.archivist.search(Box::new(move |archive| {
            if let Err(error) = Belated::store(belated.as_ref(), archive.dir()) {
                tracing::error!("cannot keep the alarms that wait for a majority: {error}");
            }
        }));
    }

    fn sum_up_alarms(&self) {
        let Ok([book, summaries]) = alarms::books(&self.lock().replica) else { return };
        let summary = self.recorder().alarms.sum_up(&book, &summaries, unix_ms());
        if let Some(note) = summary {
            self.append(note);
        }
    }

    /// The times without output at any gateway that have ended in the last minute.
    fn outages(&self) -> Vec<Outage> {
        let mut thread = self.lock();
        let now = thread.clock.now().local;
        let all = thread.blackout(now).into_iter().chain(thread.history.shared_gaps(now));
        let mut long = Vec::from_iter(all.filter(|it| {
            let [ago, gap] = [it.ago, it.gap].map(|it| it.as_millis() as u64);
            gap >= STOPPED_AFTER_MS && (TOLD_AFTER_MS..60_000).contains(&ago)
        }));
        long.sort_by_key(|it| std::cmp::Reverse(it.ago));
        long
    }

    fn enter_takeovers(&self) {
        let Some(last) = self.last_in(Ledger::Takeovers) else { return };
        let new = self.holders().into_iter().rev().filter(|it| it.epoch > last);
        let mut told = Vec::from_iter(new.take_while(|it| it.began_ms_ago >= TOLD_AFTER_MS));
        if told.is_empty() {
            return;
        }
        told.truncate(self.change(|thread, now| thread.account_for_survivors(now.local, &told)));
        let told = told.into_iter();
        self.append(numbered(Ledger::Takeovers, told.map(|it| (it.epoch, takeover(it)))));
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
        self.edit_forces(&Terms::default(), |thread, now, table| {
            let at = table.iter().position(|it| it.id == id);
            let force = table.remove(at.ok_or(super::Refusal::Late)?);
            let remark = thread.end_of(&force, phase);
            if thread.has_recorded_end_of(&force) {
                return Ok(remark.echo(Ledger::Bulk, unix_ms()));
            }
            let tokens = thread.history.tokens_at(force.gateway, now.local);
            Ok(remark.note_at(Ledger::Changes, ended_ms(&force, tokens)))
        })
        .await
    }
}

/// Without a majority no end can be entered, so it may lie far back. No force outlasts its time, or a token that has
/// begun to drive its section since. `tokens` says how long ago each did.
fn ended_ms(force: &Force, tokens: impl Iterator<Item = Duration>) -> u64 {
    let (now_ms, expiry_ms) = (unix_ms(), force.unix_ms.saturating_add(force.span_ms.into()));
    let tokens = tokens.map(|ago| now_ms.saturating_sub(ago.as_millis() as u64));
    tokens.filter(|&it| it > force.unix_ms).fold(now_ms.min(expiry_ms), u64::min)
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
