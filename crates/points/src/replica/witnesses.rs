//! A write that could lift a halt goes to the log only with [`Witnesses`], since some halt may have gone round that.
//!
//! Only a copy can take such a halt, so we ask them all where they stand. Their answers suffice if none is missing. And one
//! suffices, once the write's gateways have obeyed a step which that copy has made since.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{Operation, Register, Request};
use baton_model::{CopyId, DriveTime, Gateways, LocalTime, Stamp, Witnesses};

use super::context::Context;
use crate::message::Part;
use crate::{Error, Notice, Testimony, Ticket};

/// Questions travel on the leases' sockets, so writes that come closer together than this share one.
const LEAST_APART: Duration = Duration::from_millis(2);
const REPEAT_AFTER: Duration = Duration::from_millis(40);

/// A gateway that has obeyed no step for so many cycles is not about to.
const UNDRIVEN_AFTER_CYCLES: u32 = 3;

/// No more writes than this wait at a time.
const MOST_WAITING: usize = 4_096;

/// The writes that wait for their witnesses.
#[derive(Clone, Debug, Default)]
pub(super) struct Hearings {
    open: BTreeMap<Ticket, Hearing>,
    asked_at: Option<LocalTime>,
}

#[derive(Clone, Debug)]
struct Hearing {
    request: Request,
    deadline: LocalTime,
    /// Where it could lift a halt.
    gateways: Gateways,
    /// The last token that the log knew of when it came.
    last_token: u32,
    /// The first question since then.
    asked: Option<Stamp>,
    /// Each copy's first answer.
    answers: BTreeMap<CopyId, Testimony>,
    witnesses: Option<Witnesses>,
    /// Whether a holder has said that it does not drive one of those gateways.
    is_undriven: bool,
}

/// The registers of a request that could lift a halt.
pub(super) fn lifting(request: &Request) -> &[Register] {
    if let Operation::Halting { halting, .. } = &request.operation { &halting.lifting } else { &[] }
}

impl Hearings {
    pub fn open(
        &mut self,
        cx: &mut Context,
        request: Request,
        deadline: LocalTime,
    ) -> Result<Ticket, Error> {
        if self.open.len() == MOST_WAITING {
            return Err(Error::Busy);
        }
        let points = lifting(&request).iter().filter_map(|&it| cx.registers.point(it));
        let hearing = Hearing {
            gateways: points.flat_map(|it| cx.halts.readers_of(it)).collect(),
            request,
            deadline,
            last_token: cx.log.state().last_token(),
            asked: None,
            answers: BTreeMap::new(),
            witnesses: None,
            is_undriven: false,
        };
        let ticket = cx.ticket();
        self.open.insert(ticket, hearing);
        Ok(ticket)
    }

    pub fn holds(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    pub fn close(&mut self, ticket: Ticket) {
        self.open.remove(&ticket);
    }

    /// The writes that would undo this later one, which need not wait, each with its refusal.
    pub fn overtaken_by(&self, cx: &Context, later: &Request) -> Vec<(Ticket, Error)> {
        let later = later.operation.written().filter(|_| !self.open.is_empty()).unwrap_or_default();
        let points = later.iter().filter_map(|it| Some((it.0, cx.registers.point(it.0)?)));
        let halted = BTreeMap::from_iter(points.filter(|it| !cx.halts.is_plain(it.1)));
        let refusal = |(&ticket, it): (_, &Hearing)| {
            let point = lifting(&it.request).iter().find_map(|it| halted.get(it))?;
            Some((ticket, Error::Halted(*point)))
        };
        self.open.iter().take_while(|_| !halted.is_empty()).filter_map(refusal).collect()
    }

    pub fn hear(&mut self, cx: &Context, from: CopyId, testimony: &Testimony) {
        let is_fresh = |asked: Stamp| asked.precedes(testimony.asked.next());
        for it in self.open.values_mut().filter(|it| it.asked.is_some_and(is_fresh)) {
            it.answers.entry(from).or_insert_with(|| testimony.clone());
            it.is_undriven |= it.is_undriven_in(cx, testimony);
            it.witnesses = it
                .witnesses
                .take()
                .or_else(|| it.agreed(cx))
                .or_else(|| it.proven(from, testimony));
        }
    }

    /// Those that wait for a copy or a gateway to come back.
    pub fn stuck(&self, cx: &Context) -> impl Iterator<Item = Ticket> {
        let now = Stamp::new(cx.boot, cx.now.local);
        let open = self.open.iter();
        open.filter(move |it| it.1.is_undriven && it.1.is_overdue(now)).map(|it| *it.0)
    }

    /// Those that wait no longer, oldest first, with their deadlines.
    pub fn take_ended(&mut self, cx: &Context) -> Vec<(Ticket, Result<Request, Error>, LocalTime)> {
        let ended =
            self.open.extract_if(.., |_, it| it.witnesses.is_some() || it.deadline <= cx.now.local);
        ended
            .map(|(ticket, it @ Hearing { deadline, .. })| (ticket, it.end(cx), deadline))
            .collect()
    }

    pub fn ask(&mut self, cx: &mut Context) {
        if self.next_question().is_none_or(|due| cx.now.local < due) {
            return;
        }
        let stamp = Stamp::new(cx.boot, cx.now.local);
        self.asked_at = Some(cx.now.local);
        // Either plane alone may be cut, so a repeat goes by both.
        if self.open.values().any(|it| it.is_overdue(stamp)) {
            cx.others().for_each(|peer| cx.link.send(peer, Part::WantWitnesses(stamp)));
        }
        self.open.values_mut().for_each(|it| _ = it.asked.get_or_insert(stamp));
        cx.effects.notify(Notice::WantWitnesses(stamp));
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.open.values().map(|it| it.deadline).chain(self.next_question()).min()
    }

    fn next_question(&self) -> Option<LocalTime> {
        let is_new = self.open.values().next_back()?.asked.is_none();
        let wait = if is_new { LEAST_APART } else { REPEAT_AFTER };
        Some(self.asked_at.map(|it| it + wait).unwrap_or_default())
    }
}

impl Hearing {
    fn is_overdue(&self, now: Stamp) -> bool {
        self.asked.and_then(|it| now.since(it)) >= Some(REPEAT_AFTER)
    }

    fn is_undriven_in(&self, cx: &Context, Testimony { time, obeyed, .. }: &Testimony) -> bool {
        let idle = (cx.line.timing.cycle * UNDRIVEN_AFTER_CYCLES).as_micros() as u64;
        let lately = DriveTime { micros: time.micros.saturating_sub(idle), ..*time };
        obeyed.iter().any(|&it| it > lately)
            && self.gateways.iter().any(|it| obeyed.get(it.index()) <= Some(&lately))
    }

    /// A survivor may have answered a halt's client, and have yet to make its step.
    fn agreed(&self, cx: &Context) -> Option<Witnesses> {
        let time = |copy| Some((copy, self.answers.get(&copy).filter(|it| !it.is_surviving)?.time));
        let mut times: Vec<_> = cx.roster().copy_ids().map(time).collect::<Option<_>>()?;
        times.sort_by_key(|it| it.1);
        Some(Witnesses { times, last_token: self.last_token })
    }

    fn proven(&self, by: CopyId, testimony: &Testimony) -> Option<Witnesses> {
        let obeyed = self.gateways.iter().map(|it| testimony.obeyed.get(it.index()).copied());
        let proof: DriveTime = obeyed.min()?.filter(|&it| it > self.answers[&by].time)?;
        let last_token = if proof.epoch.is_token() { 0 } else { self.last_token };
        Some(Witnesses { times: vec![(by, proof.next())], last_token })
    }

    fn end(mut self, cx: &Context) -> Result<Request, Error> {
        let has_majority = cx.roster().voters.is_majority(self.answers.into_keys().collect());
        let witnesses = self.witnesses.ok_or(if has_majority {
            Error::Unwitnessed
        } else {
            Error::NoMajority
        })?;
        if let Operation::Halting { halting, .. } = &mut self.request.operation {
            halting.witnesses = Some(witnesses);
        }
        Ok(self.request)
    }
}
