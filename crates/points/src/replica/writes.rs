//! Clients' writes, from their checks to their answers.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{
    Halting, Key, LONGEST_WAIT, LogTime, Operation, Refusal, Register, Request, Terms, Verdict,
};
use baton_model::{Issued, Line, LocalTime, PointId, PointKind, Stamp};

use super::context::Context;
use super::dated::Dated;
use super::survivor::Survivor;
use super::timeline::Timeline;
use super::{halts, spent};
use crate::registers::Purpose;
use crate::{Effect, Error, MAX_BATCH, Ticket, Version, Write, Written};

/// An order and a halt that are given within so many cycles count in the order of the log.
const OVERLAP_CYCLES: u32 = 2;

/// Each gateway's newest stamp, and how long ago it came.
pub(super) type Stamps = [Option<(Stamp, Duration)>];

#[derive(Clone, Debug, Default)]
pub(super) struct Writes {
    /// The clients', by the log's.
    tickets: BTreeMap<baton_log::Ticket, Ticket>,
    /// Those that may be the repeats of stops which control has carried out.
    keyed: BTreeMap<Ticket, Write>,
    /// The keys of all that have one.
    keys: BTreeMap<Ticket, Key>,
    pub dated: Dated,
    pub timeline: Timeline,
    /// The last that the log keeps for its beat.
    pub gathered: Option<Ticket>,
}

impl Writes {
    pub fn begin(
        &mut self,
        cx: &mut Context,
        survivor: &mut Survivor,
        write: Write,
        heard: &Stamps,
    ) -> Result<Ticket, Error> {
        let (first, sent, stream) = (first_verdict(cx, &write), write.sent, write.stream);
        let key = write.key.as_ref();
        if first.is_none()
            && let Some(repeated) = key.and_then(|key| survivor.repeat(cx, key))
        {
            return repeated;
        }
        if let Some(first) = first.filter(|it| cx.is_surviving() || !it.is_repeat) {
            let (answer, ticket) = (written(cx, key, accepted(cx, Ok(first))?), cx.ticket());
            cx.effects.push(Effect::Written(ticket, Ok(answer)));
            return Ok(ticket);
        }
        // A repeat changes nothing, however late it is.
        if first.is_some() {
            return self.start(cx, survivor, Write { sent: None, given: None, ..write }, heard);
        }
        if write.deadline.is_some_and(|deadline| deadline <= cx.now.local) {
            return Err(Error::TooLate);
        }
        let mut points: Vec<_> = write.values.iter().map(|it| it.0).collect();
        if sent.is_some_and(|sent| self.dated.is_overtaken(sent, &points)) {
            return Err(Error::Overtaken);
        }
        let ticket = self.start(cx, survivor, write, heard)?;
        points.sort_unstable();
        let (is_dated, sent) = (sent.is_some() && !cx.is_surviving(), sent.unwrap_or(cx.now.local));
        for &point in points.iter() {
            self.dated.note(point, sent);
        }
        if is_dated {
            self.dated.open(ticket, sent, points);
            if let Some(stream) = stream {
                self.dated.put_in_stream(ticket, stream);
            }
            self.release(cx);
        } else {
            // The client of an older write of these points may be the one that has sent this.
            let older = self.dated.older_than(sent, &points).into_iter();
            for older in older.rev() {
                self.abandon(cx, older);
            }
        }
        Ok(ticket)
    }

    /// Submits the dated writes whose turn has come.
    pub fn release(&mut self, cx: &mut Context) {
        while let Some((ticket, (request, deadline))) = self.dated.release(cx.now.local) {
            match cx.log.submit(cx.now, request, deadline) {
                Ok(theirs) => {
                    self.tickets.insert(theirs, ticket);
                    if let Some(stream) = self.dated.stream_of(ticket) {
                        cx.log.put_in_stream(theirs, stream);
                    }
                }
                Err(error) => self.answer(cx, ticket, Err(error.into())),
            }
        }
    }

    fn answer(&mut self, cx: &mut Context, ticket: Ticket, result: Result<Written, Error>) {
        self.dated.close(ticket);
        self.keys.remove(&ticket);
        let write = self.keyed.remove(&ticket);
        let first = match (write, result) {
            (Some(write), Err(Error::Spent(_))) => spent::verdict(cx, &write),
            _ => None,
        };
        let result = first.map_or(result, |first| Ok(written(cx, None, first)));
        cx.effects.push(Effect::Written(ticket, result));
    }

    /// A write of this point may have come through another copy.
    pub fn note_rival(&mut self, cx: &Context, point: PointId) {
        self.dated.note(point, cx.now.local);
    }

    fn start(
        &mut self,
        cx: &mut Context,
        survivor: &mut Survivor,
        write: Write,
        heard: &Stamps,
    ) -> Result<Ticket, Error> {
        if cx.is_surviving() {
            spent::check_at_survivor(cx, &write)?;
            self.check_age_at_survivor(cx, &write)?;
            return survivor.write(cx, write, heard);
        }
        let may_be_stops =
            write.key.is_some() && !write.values.iter().any(|it| cx.halts.is_plain(it.0));
        let kept = may_be_stops.then(|| write.clone());
        let Write { values, key, conditions, deadline, sent, given, stream, is_awaited, note } =
            write;
        let then = given
            .map(|it| self.timeline.at(cx.now.local, it).ok_or(Error::CatchingUp))
            .transpose()?;
        let is_repeat = then.is_some() && halts::stops_among(cx, &values).is_empty();
        let values = with_marks(cx, values);
        let is_outdated = |it: &&(PointId, _)| super::renewals::owed(cx, it.0).is_some();
        conditions.iter().find(is_outdated).map_or(Ok(()), |it| Err(Error::Condition(it.0)))?;
        (!super::fits::is_untold(cx)).then_some(()).ok_or(Error::CatchingUp)?;
        cx.link.check_for_queue()?;
        let conditions =
            conditions.into_iter().map(|(point, seen)| Ok((register_of(cx, point)?, seen)));
        let mut conditions = conditions.collect::<Result<Vec<_>, Error>>()?;
        if let Some(then) = then
            && is_repeat
        {
            for (&point, &value) in &values {
                // A stop of the same tick may have come before the first try or after it, and so must stand.
                let lifts_a_stop = cx.halts.halts(point, value, cx.cell(point).value);
                let seen = if lifts_a_stop { then.surely } else { then.version };
                // That fails if the point has been written since. It is for the log to say so, as the first try may be in it.
                let register = register_of(cx, point)?;
                conditions.push((register, cx.log.state().as_read(register).version.min(seen)));
            }
        }
        let given = then.map_or_else(|| cx.log.time(cx.now), |it| it.time);
        let operation = operation(cx, &values, conditions, given, heard)?;
        let may_wait = !is_awaited && sent.is_none() && stream.is_none() && are_plain(cx, &values);
        let since = sent.map(|_| cx.log.state().mark().index());
        let request = Request {
            key: key.clone(),
            note,
            since,
            revision: Some(cx.revisions.settled()),
            operation,
        };
        let ticket = self.submit(cx, request, deadline)?;
        if may_wait
            && let Some((&theirs, _)) = self.tickets.last_key_value()
            && cx.log.gather(theirs)
        {
            self.gathered = Some(ticket);
        }
        self.keys.extend(key.map(|it| (ticket, it)));
        self.keyed.extend(kept.map(|it| (ticket, it)));
        Ok(ticket)
    }

    /// A survivor's writes have no entries, by which the log could judge a repeat. But it has taken them all itself.
    fn check_age_at_survivor(&self, cx: &Context, write: &Write) -> Result<(), Error> {
        let Some(given) = write.given else { return Ok(()) };
        if !halts::stops_among(cx, &write.values).is_empty() {
            return Ok(());
        }
        match write.values.iter().find(|it| self.dated.is_overtaken(given, &[it.0])) {
            Some(&(point, _)) => Err(Error::Condition(point)),
            None => Ok(()),
        }
    }

    pub fn confirm(&mut self, cx: &mut Context, points: &[PointId]) -> Result<Ticket, Error> {
        if points.len() > MAX_BATCH {
            return self.submit(cx, Operation::ConfirmAll.into(), None);
        }
        let registers =
            points.iter().filter_map(|&it| cx.registers.of(Purpose::Point(it))).collect();
        self.submit(cx, Operation::Confirm(registers).into(), None)
    }

    pub fn submit(
        &mut self,
        cx: &mut Context,
        request: Request,
        deadline: Option<LocalTime>,
    ) -> Result<Ticket, Error> {
        let longest = cx.now.local + LONGEST_WAIT;
        let (ticket, deadline) = (cx.ticket(), deadline.map_or(longest, |it| it.min(longest)));
        if request.since.is_some() {
            return self.dated.hold(ticket, request, deadline);
        }
        let theirs = cx.log.submit(cx.now, request, deadline)?;
        self.tickets.insert(theirs, ticket);
        Ok(ticket)
    }

    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        let submitted = self.tickets.extract_if(.., |_, ours| *ours == ticket).next();
        for it in submitted.iter() {
            cx.log.handle_hang_up(it.0);
        }
        if submitted.is_some() || self.dated.holds(ticket) {
            self.answer(cx, ticket, Err(Error::NoMajority));
            self.release(cx);
        }
    }

    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        of: baton_log::Ticket,
        result: Result<Verdict, Error>,
    ) {
        if let Some(ticket) = self.tickets.remove(&of) {
            let result = result.map(|it| written(cx, self.keys.get(&ticket), it));
            self.answer(cx, ticket, result);
            self.release(cx);
        }
    }
}

pub(super) fn written(cx: &Context, key: Option<&Key>, verdict: Verdict) -> Written {
    let version = match key {
        Some(key) if verdict.is_repeat => cx.log.state().first_version(key, verdict),
        _ => Version::of(verdict.position),
    };
    Written { version, saved: true, is_repeat: verdict.is_repeat }
}

pub(super) fn first_verdict(cx: &Context, write: &Write) -> Option<Verdict> {
    match cx.log.state().verdict_under(write.key.as_ref()?) {
        first @ (None | Some(Verdict { refusal: Some(Refusal::Spent(_)), .. })) => {
            spent::verdict(cx, write).or(first)
        }
        first => first,
    }
}

/// Each point's last value, and the [marks](Line::marks) that those leave.
pub(super) fn with_marks(cx: &Context, values: Vec<(PointId, f64)>) -> BTreeMap<PointId, f64> {
    let mut values = BTreeMap::from_iter(values);
    if !are_plain(cx, &values) {
        values.extend(cx.line.marks(|point| values.get(&point).copied()));
    }
    values
}

/// The log's answer, with a refusal as an error.
pub(super) fn accepted(
    cx: &Context,
    answer: Result<Verdict, baton_log::Error>,
) -> Result<Verdict, Error> {
    let verdict = answer?;
    Err(match verdict.refusal {
        None => return Ok(verdict),
        Some(Refusal::Condition(register)) => {
            cx.registers.point(register).map_or(Error::CatchingUp, Error::Condition)
        }
        Some(Refusal::Spent(register)) => {
            cx.registers.point(register).map_or(Error::CatchingUp, Error::Spent)
        }
        Some(Refusal::Halted(register)) => {
            cx.registers.point(register).map_or(Error::CatchingUp, Error::Halted)
        }
        Some(Refusal::Beaten(register)) => {
            cx.registers.point(register).map_or(Error::CatchingUp, Error::Beaten)
        }
        Some(Refusal::Undeclared(_)) => Error::CatchingUp,
        Some(Refusal::Revised) => Error::Revised,
        Some(Refusal::KeyReused) => Error::KeyReused,
        Some(Refusal::Overtaken | Refusal::Contradicted) => Error::Overtaken,
        Some(Refusal::IdReused) => Error::Conflict,
        Some(Refusal::TooManyActions) => Error::LedgerFull,
        Some(Refusal::TooManyKeys) => Error::Busy,
    })
}

pub(super) fn check(line: &Line, values: &[(PointId, f64)]) -> Result<(), Error> {
    if !(1..=MAX_BATCH).contains(&values.len()) {
        return Err(Error::BatchSize);
    }
    values.iter().try_for_each(|&(point, value)| {
        check_writable(line, point)?;
        let (min, max) = line.catalog.span(point);
        (min..=max).contains(&value).then_some(()).ok_or(Error::OutOfRange(point))
    })
}

fn check_writable(line: &Line, point: PointId) -> Result<(), Error> {
    let is_written = line.catalog.range_of(PointKind::Written).contains(&point.0);
    is_written.then_some(()).ok_or(Error::NotWritable(point))
}

fn register_of(cx: &Context, point: PointId) -> Result<Register, Error> {
    check_writable(&cx.line, point)?;
    cx.registers.of(Purpose::Point(point)).ok_or(Error::CatchingUp)
}

/// When each of a batch's orders was given. One gets no date if its gateway has not been `heard`, and is then too late
/// from the start.
pub(super) fn dates(
    cx: &Context,
    values: &BTreeMap<PointId, f64>,
    heard: &Stamps,
) -> BTreeMap<PointId, Issued> {
    let deadline = cx.line.timing.on_another_clock(cx.line.timing.action_deadline);
    let date = |&point: &PointId| {
        let (stamp, age) = (*heard.get(cx.registers.dated_by(point)?.index())?)?;
        (age < deadline).then(|| (point, Issued::after(stamp)))
    };
    values.keys().filter_map(date).collect()
}

fn are_plain(cx: &Context, batch: &BTreeMap<PointId, f64>) -> bool {
    batch.keys().all(|&point| cx.halts.is_plain(point))
}

fn operation(
    cx: &Context,
    batch: &BTreeMap<PointId, f64>,
    conditions: Vec<(Register, Version)>,
    given: LogTime,
    heard: &Stamps,
) -> Result<Operation, Error> {
    let values = batch.iter().map(|(&point, &value)| Ok((register_of(cx, point)?, value)));
    let values = values.collect::<Result<_, Error>>()?;
    if are_plain(cx, batch) {
        return Ok(Operation::Write { values, conditions });
    }
    let dated = batch.iter().filter(|it| cx.registers.dated_by(*it.0).is_some());
    let register = |point| cx.registers.of(Purpose::Point(point));
    let lifting = batch.iter().filter(|it| cx.halts.may_lift(*it.0, *it.1));
    let fleeting = batch.iter().filter(|it| cx.halts.is_fleeting(*it.0, *it.1));
    let (dates, mut halting) = (dates(cx, batch, heard), None);
    let operands = batch.keys().flat_map(|&point| cx.halts.operands_of(point));
    let operands = Vec::from_iter(operands.filter_map(|&point| register(point)));
    if lifting.clone().chain(fleeting.clone()).next().is_some() || !operands.is_empty() {
        let fleeting = fleeting.filter_map(|it| register(*it.0)).collect();
        let lifting = lifting.filter_map(|it| register(*it.0)).collect();
        halting = Some(Halting::new(fleeting, lifting).with_operands(operands));
    }
    if halting.is_none() && dates.is_empty() && dated.clone().next().is_none() {
        return Ok(Operation::Write { values, conditions });
    }
    let orders = dated.clone().filter(|&(&point, &value)| !cx.halts.is_never_late(point, value));
    let voids =
        dated.flat_map(|(&point, &value)| cx.halts.voids(point, value)).filter_map(register);
    let terms = Box::new(Terms {
        given,
        recounted: None,
        overlap_ms: (cx.line.timing.cycle * OVERLAP_CYCLES).as_millis() as u32,
        orders: orders.filter_map(|it| register(*it.0)).collect(),
        dates: dates.iter().filter_map(|(&point, &date)| Some((register(point)?, date))).collect(),
        voids: voids.collect(),
    });
    Ok(match halting {
        Some(it) => Operation::Halting { values, conditions, terms, halting: it.into() },
        None => Operation::Order { values, conditions, terms },
    })
}
