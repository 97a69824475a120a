//! Writes, from their names and terms to their answers.

use std::time::{Duration, Instant};

use baton_api::{MAX_BATCH, RecordKind, State, WriteAnswer, WriteRequest, meaning_of};
use baton_model::{Now, PointId, PointKind, Stamp};
use baton_points::{self as points, Error, LONGEST_WAIT, Ledger, Version, Write};

use super::keys::key_of;
use super::points::{enlist_for, open_state, wait_for};
use super::streams::Kind;
use super::{Refusal, Service, Terms, refusals};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::point_thread::PointThread;
use crate::copy::records::{self, Gloss, Remark, ledger_of};

/// What a condition is taken to name if its text is no version. No point ever has it.
const NO_SUCH_VERSION: Version = Version(u64::MAX, u8::MAX, u64::MAX, u64::MAX);

fn answer_to(
    request: WriteRequest,
    points::Written { version, saved, is_repeat }: points::Written,
) -> WriteAnswer {
    WriteAnswer { saved, versions: (request.points, version.to_string()), repeat: is_repeat }
}

/// How the record of a survivor's write begins.
fn survivors_remark(caller: &Caller, request: &WriteRequest) -> Remark {
    let mut points = request.points.iter();
    let (point, value) = points.next().unwrap_or_default();
    let text = match points.len() {
        0 => format!("set to {value}, without a majority"),
        more => format!("set to {value}, with {more} more, without a majority"),
    };
    Remark::new(RecordKind::Write, point, text).by(caller)
}

/// Refuses a value whose meaning is not what its client had in mind.
pub(super) fn check_meant(
    name: &str,
    value: f64,
    meaning: &str,
    meant: &str,
) -> Result<(), Refusal> {
    (meaning == meant).then_some(()).ok_or_else(|| {
        Refusal::Changed(format!(
            "{name} would take {value} as `{meaning}`, and not as `{meant:.80}`; nothing was changed, look at the point again"
        ))
    })
}

impl Service {
    /// Writes a batch, and waits until it is saved.
    pub async fn write(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        let keys = terms.key.as_ref().map(|name| key_of(caller, name, &request));
        let Some((key, of_refusal)) = keys.zip(refusals::key_with_body(caller, &terms, &request))
        else {
            return self.write_in_turn(caller, request, terms).await;
        };
        // A copy that is behind may refuse what another has saved, so the write's own verdict comes first.
        let saved = || self.lock().replica.first_answer(&key)?.ok();
        if saved().is_none()
            && let Some(refusal) = self.earlier_refusal(&of_refusal)
        {
            return Err(refusal);
        }
        // The log remembers those that it has judged itself: a failed condition, and a conflict.
        let refusal = match self.write_in_turn(caller, request.clone(), terms).await {
            Err(refusal @ Refusal::Invalid(_)) => refusal,
            Err(refusal @ Refusal::Changed(_)) if request.conditions.is_empty() => refusal,
            answer => return answer,
        };
        let refusal = self.save_refusal(&of_refusal, refusal).await;
        saved().map(|first| answer_to(request, first)).ok_or(refusal)
    }

    async fn write_in_turn(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        if terms.place.is_none() {
            return self.write_now(caller, request, terms).await;
        }
        let has_stop = self.latest().batch_of(&request).is_ok_and(|(it, _)| self.has_stop(&it));
        let kind = if has_stop { Kind::Stop } else { Kind::Write };
        let _turn = self.0.streams.await_turn(&terms, kind).await;
        match self.write_now(caller, request.clone(), terms.clone()).await {
            Err(Refusal::Passed) if has_stop => self.save_late_stops(caller, request, terms).await,
            answer => answer,
        }
    }

    /// A write that has lost its place is refused, but that must not cost it those of its stops that replace nothing later.
    async fn save_late_stops(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        let service = self.latest();
        let ((batch, _), catalog) = (service.batch_of(&request)?, &service.line().catalog);
        let stops = service.peek(|PointThread { replica, clock, .. }, _| {
            let mut stops = replica.halts_among(&batch);
            stops.retain(|&(point, _)| {
                let is_replaced =
                    |place| self.0.streams.is_replaced(place, catalog.point(point).name);
                !terms.place.is_some_and(is_replaced)
                    && !terms.sent.is_some_and(|it| replica.is_overtaken(clock.time_of(it), point))
            });
            stops
        });
        if stops.is_empty() || !request.conditions.is_empty() {
            return Err(Refusal::Passed);
        }
        let only_stops = WriteRequest {
            points: stops.into_iter().map(|(point, value)| (catalog.name(point), value)).collect(),
            conditions: Default::default(),
            meanings: Default::default(),
        };
        // No client's key has a space.
        let key = terms.key.as_ref().map(|key| format!("{key} stops"));
        let terms = Terms { key, place: None, sent: None, given: None, ..terms };
        service.write_now(caller, only_stops, terms).await?;
        Err(Refusal::Stopped(
            "a later write has gone ahead of this one, so only its stops were saved".into(),
        ))
    }

    /// Writes a batch that has no earlier write left to wait for.
    pub(super) async fn write_now(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        let service = self.latest();
        let found = service.batch_of(&request);
        self.check_limits(&terms, || {
            found
                .as_ref()
                .is_ok_and(|(batch, needs)| caller.role() >= *needs && self.has_stop(batch))
        })?;
        let (batch, needs) = match found {
            Ok(found) => found,
            Err(refusal) => {
                let first = self.first_answer_or(refusal, caller, &request, &terms).await?;
                return Ok(answer_to(request, first));
            }
        };
        let outcome = |written: &points::Written| match written.version.to_string() {
            version if written.is_repeat => Outcome::Repeated { version },
            version if written.saved => Outcome::Saved { version },
            version => Outcome::Unsaved { version },
        };
        let work = async {
            match service.check_and_save(caller, batch, &request, &terms).await {
                Err(refusal @ (Refusal::Invalid(_) | Refusal::Changed(_))) => {
                    self.first_answer_or(refusal, caller, &request, &terms).await
                }
                result => result,
            }
        };
        let change = Change::Write { points: &request.points };
        let written = self.on_behalf_of(caller, needs, change, work, outcome).await?;
        Ok(answer_to(request, written))
    }

    fn has_stop(&self, batch: &[(PointId, f64)]) -> bool {
        !self.lock().replica.halts_among(batch).is_empty()
    }

    /// A write that makes no sense under this revision may be the repeat of one that did under the last.
    async fn first_answer_or(
        &self,
        refusal: Refusal,
        caller: &Caller,
        request: &WriteRequest,
        terms: &Terms,
    ) -> Result<points::Written, Refusal> {
        let Some(key) = terms.key.as_ref().map(|key| key_of(caller, key, request)) else {
            return Err(refusal);
        };
        let first = self.look(|thread, now| {
            open_state(thread, now).and_then(|_| thread.replica.first_answer(&key).transpose())
        });
        first.map_err(|error| self.latest().refusal(error))?.ok_or(refusal)
    }

    /// A request's values by id, and the role that they need.
    pub(super) fn batch_of(
        &self,
        request: &WriteRequest,
    ) -> Result<(Vec<(PointId, f64)>, Role), Refusal> {
        let mut batch = Vec::with_capacity(request.points.iter().len());
        for (name, value) in request.points.iter() {
            batch.push((self.find(name)?, value));
        }
        let roles = batch.iter().map(|&(point, _)| self.role_to_write(point));
        let needs = roles.fold(Role::Operator, Role::max);
        Ok((batch, needs))
    }

    /// If a revision gets into the log ahead of it, the write is checked again by that one.
    async fn check_and_save(
        mut self,
        caller: &Caller,
        mut batch: Vec<(PointId, f64)>,
        request: &WriteRequest,
        terms: &Terms,
    ) -> Result<points::Written, Refusal> {
        let (began, timeliness, mut deadline) = (Instant::now(), terms.check_deadline(), None);
        let changes = self.changes_in(&batch);
        let ledger = ledger_of(caller, &changes);
        let is_a_persons = caller.writes_after_a_pause(began) && ledger != Ledger::Bulk;
        let key = terms.key.as_ref().map(|name| key_of(caller, name, request));
        let result = loop {
            self.check_meanings(request)?;
            let values = batch.iter().map(|&(point, value)| Ok((point, self.fit(point, value)?)));
            let values = values.collect::<Result<Vec<_>, Refusal>>()?;
            self.check_room_for_starts(&values, key.as_ref())?;
            let mut note = self.note_of(caller, request, &values, ledger);
            note.signatures.extend(terms.enclosure.clone());
            let mut write = Write {
                values,
                conditions: self.conditions(request)?,
                key: key.clone(),
                deadline,
                is_awaited: is_a_persons || terms.is_in_lockstep,
                note: Some(note.into()),
                ..Write::default()
            };

            let result = self.save(&mut write, terms).await;
            if result != Err(Error::Revised)
                || !self.await_revision(began + self.patience_for(&batch)).await
            {
                break result;
            }
            let meant = Vec::from_iter(batch.iter().map(|it| self.meaning(it.0, it.1)));
            self = self.latest();
            let needs;
            ((batch, needs), deadline) = (self.batch_of(request)?, write.deadline);
            self.require(caller, needs)?;
            batch
                .iter()
                .zip(&meant)
                .try_for_each(|(it, meant)| self.check_meaning(it.0, it.1, meant))?;
        };
        let took = began.elapsed();
        self.lock().metrics.count_write(&result, took);
        self.backlog().note_answer(took);
        if result.is_ok_and(|written| !written.is_repeat) {
            caller.count_change(&changes);
        }
        if result == Err(Error::TooLate) {
            timeliness?;
        }
        match result {
            Err(Error::TooLate) if terms.place.is_some_and(|it| self.0.streams.is_passed(it)) => {
                Err(Refusal::Passed)
            }
            Err(Error::Overtaken) => Err(Refusal::Passed),
            // It was the condition of a repeat.
            Err(Error::Condition(_)) if request.conditions.is_empty() => Err(Refusal::Passed),
            result => result.map_err(|error| self.refusal(error)),
        }
    }

    /// The registers to which a batch would give other values, as far as its record could list those.
    fn changes_in(&self, batch: &[(PointId, f64)]) -> Vec<u32> {
        let (replica, mut changes) = (&self.lock().replica, Vec::new());
        if !self.is_latest() {
            return changes;
        }
        for &(point, value) in batch {
            if changes.len() == Ledger::Changes.most_values() {
                break;
            }
            if let Some(register) = replica.register_of(point)
                && replica.saved_value(point) != value
            {
                changes.push(register.0);
            }
        }
        changes
    }

    fn note_of(
        &self,
        caller: &Caller,
        request: &WriteRequest,
        values: &[(PointId, f64)],
        ledger: Ledger,
    ) -> points::Note {
        let (is_survivor, gloss) = self.peek(|thread, now| {
            let gloss = self.is_latest().then(|| {
                Gloss::of_write(self.line(), &thread.replica, now, values, ledger.most_values())
            });
            (thread.replica.is_surviving(), gloss)
        });
        let remark = match is_survivor {
            true => survivors_remark(caller, request),
            false => Remark::new(RecordKind::Write, "", "").by(caller),
        };
        let mut note = remark.note(ledger);
        note.signatures = self.signatures(caller, values);
        if let Some(gloss) = gloss {
            records::add_gloss(&mut note, &gloss);
        }
        note
    }

    /// For how long a write may be begun again. An order is dated anew then, and must not pass a halt by that.
    fn patience_for(&self, batch: &[(PointId, f64)]) -> Duration {
        let line = self.line();
        let has_order =
            batch.iter().any(|&(point, value)| line.gateway_ordered_by(point, value).is_some());
        if has_order { line.timing.cycle.min(LONGEST_WAIT) } else { LONGEST_WAIT }
    }

    /// A client's value, if its point takes it.
    pub(super) fn fit(&self, point: PointId, value: f64) -> Result<f64, Refusal> {
        let catalog = &self.line().catalog;
        if catalog.kind(point) != PointKind::Written {
            return Err(self.refusal(Error::NotWritable(point)));
        }
        let refusal = |misfit| Refusal::Invalid(format!("{} {misfit}", catalog.point(point).name));
        catalog.domain(point).admit(value).map_err(refusal)
    }

    fn check_meanings(&self, request: &WriteRequest) -> Result<(), Refusal> {
        let values = request.points.iter();
        let meant =
            values.filter_map(|(name, value)| Some((name, value, request.meanings.get(name)?)));
        let meant = Vec::from_iter(meant);
        if meant.len() < request.meanings.len() {
            return Err(Refusal::Invalid("`as` may name only points that are written".into()));
        }
        meant.into_iter().try_for_each(|it| self.check_meaning(self.find(it.0)?, it.1, it.2))
    }

    fn check_meaning(&self, point: PointId, value: f64, meant: &str) -> Result<(), Refusal> {
        check_meant(
            self.line().catalog.point(point).name,
            value,
            &self.meaning(point, value),
            meant,
        )
    }

    /// What a write's `as` must say of this value.
    pub(super) fn meaning(&self, point: PointId, value: f64) -> String {
        meaning_of(value, self.line().catalog.unit(point), &self.names_of_codes(point)).into()
    }

    fn conditions(&self, request: &WriteRequest) -> Result<Vec<(PointId, Version)>, Refusal> {
        if request.conditions.len() > MAX_BATCH {
            return Err(Refusal::Invalid(format!("a write takes at most {MAX_BATCH} conditions")));
        }
        let condition = |(name, version): (&String, &Option<String>)| {
            let point = self.find(name)?;
            if self.line().catalog.kind(point) != PointKind::Written {
                return Err(Refusal::Invalid(format!(
                    "{name}: only a written point can be a condition"
                )));
            }
            let parse = |text| Version::parse(text).unwrap_or(NO_SUCH_VERSION);
            Ok((point, version.as_deref().map_or(Version::INITIAL, parse)))
        };
        request.conditions.iter().map(condition).collect()
    }

    async fn save(&self, write: &mut Write, terms: &Terms) -> Result<points::Written, Error> {
        loop {
            if !self.is_latest() {
                return Err(Error::Revised);
            }
            let begun = {
                let thread = &mut *self.lock();
                let now = thread.hear_drive_thread();
                write.deadline.get_or_insert_with(|| terms.last_moment(&thread.clock, now.local));
                write.sent = terms.sent.map(|sent| thread.clock.time_of(sent).min(now.local));
                let is_only_stops =
                    || thread.replica.halts_among(&write.values).len() == write.values.len();
                let given = terms.given.map(|it| thread.clock.time_of(it));
                write.given = given
                    .filter(|&it| now.local - it > self.line().timing.cycle && !is_only_stops());
                if let Some(place) = terms.place {
                    write.stream = Some(place.stream);
                    if self.0.streams.is_passed(place) {
                        // Only a repeat is still answered.
                        write.deadline = Some(now.local);
                    } else {
                        let names =
                            write.values.iter().map(|it| self.line().catalog.point(it.0).name);
                        self.0.streams.end_turn(place, names);
                    }
                }
                let ticket = self.hand_in(thread, now, write.clone());
                if ticket.is_ok_and(|it| thread.replica.is_gathered(it)) {
                    thread.metrics.gathered_writes.inc();
                }
                self.0.has_input.notify_one();
                ticket.map(|it| enlist_for(terms.client.clone(), it, &mut thread.writes))
            };
            match wait_for(Ok(begun?)).await {
                // The replica has now seen the rival, and so can tell whether that is really newer.
                Err(Error::Overtaken) => {}
                result => return result,
            }
        }
    }

    fn hand_in(
        &self,
        thread: &mut PointThread,
        now: Now,
        write: Write,
    ) -> Result<points::Ticket, Error> {
        if thread.state(now) == State::CatchingUp {
            return thread.replica.handle_early_write(now, write);
        }
        if write.values.iter().all(|it| thread.replica.is_plain(it.0)) {
            return thread.replica.handle_write(now, write, &[]);
        }
        let line = self.line();
        let deadline = line.timing.on_another_clock(line.timing.action_deadline);
        let waited = write.given.map_or(Duration::ZERO, |it| now.local - it);
        let heard = |gateway| {
            let writer = thread.writer(gateway, now)?;
            Some((writer.report.quote.stamp.earlier_by(waited), writer.age + waited))
        };
        let heard: Vec<_> = line.roster().gateway_seats().map(heard).collect();
        let is_silent = |it: &Option<(Stamp, Duration)>| it.is_none_or(|(_, age)| age >= deadline);
        // Control would take these back. Anything else in the batch may be a stop, and must be saved.
        let is_late = |&(point, value): &_| {
            line.gateway_ordered_by(point, value).is_some_and(|at| is_silent(&heard[at.index()]))
        };
        let batch = &write.values;
        if !batch.is_empty()
            && heard.iter().any(is_silent)
            && batch.iter().all(is_late)
            && !thread.replica.knows_key_of(&write)
        {
            return open_state(thread, now).and(Err(Error::OrderTooLate));
        }
        thread.replica.handle_write(now, write, &heard)
    }
}
