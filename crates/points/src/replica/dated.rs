//! Writes that say when their client sent them, since it may give one up without hanging up.
//!
//! Such a client may by now have saved a newer value, which a write that was held up would replace.
//! So that write reserves its version, which every later one outranks. It waits for the earlier ones to
//! [end](super::rivals), and then for a quorum read, which shows those that are saved. It is refused if
//! any of its points has changed.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::LocalTime;

use super::context::Context;
use super::pulls::Pulls;
use super::queries::Queries;
use super::quorum_read::QuorumRead;
use super::rivals::{Outranked, Rivals};
use super::state::State;
use crate::message::Enquiry;
use crate::registers::Register;
use crate::{Error, Ticket, Version};

/// No client gives up sooner, so a write that has its version by then needs no second look. It also
/// covers the time that we take to hear of a write which was saved just before this one was sent.
const LEAST_WAIT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub(super) struct DatedWrites {
    writes: BTreeMap<Ticket, Dated>,
    /// For each register, when the newest write that we have taken for it was sent.
    newest_sent: Vec<LocalTime>,
    pub quorum_read: QuorumRead,
    /// The writes whose versions were reserved before that read began.
    in_question: Vec<(Ticket, Version)>,
}

#[derive(Clone, Debug)]
struct Dated {
    registers: Vec<Register>,
    /// When its client may have moved on.
    doubtful_from: LocalTime,
    /// The version under which it is known to replace nothing newer.
    cleared: Option<Version>,
}

impl DatedWrites {
    pub fn new(registers: usize) -> Self {
        Self {
            writes: BTreeMap::new(),
            newest_sent: vec![LocalTime::default(); registers],
            quorum_read: QuorumRead::default(),
            in_question: Vec::new(),
        }
    }

    /// Refuses a write that arrives after a newer one.
    pub fn check(
        &self,
        state: &State,
        registers: &[Register],
        sent: LocalTime,
    ) -> Result<(), Error> {
        let doubtful_from = sent + LEAST_WAIT;
        let is_overtaken = registers.iter().any(|&at| {
            self.newest_sent[at.0 as usize].max(state.values.changed_elsewhere(at)) > doubtful_from
        });
        if is_overtaken { Err(Error::Overtaken) } else { Ok(()) }
    }

    /// Notes any write that we have taken.
    pub fn note_taken(&mut self, registers: &[Register], sent: LocalTime) {
        for at in registers {
            let newest = &mut self.newest_sent[at.0 as usize];
            *newest = sent.max(*newest);
        }
    }

    pub fn insert(&mut self, ticket: Ticket, registers: Vec<Register>, sent: LocalTime) {
        self.writes
            .insert(ticket, Dated { registers, doubtful_from: sent + LEAST_WAIT, cleared: None });
    }

    /// Whether a write may be proposed under this version.
    pub fn allows(&self, now: LocalTime, ticket: Ticket, version: Version) -> bool {
        let write = self.writes.get(&ticket);
        write.is_none_or(|write| now < write.doubtful_from || write.cleared == Some(version))
    }

    /// Whether a quorum read has just shown all that some writes wait for, or they have all ended.
    pub fn has_verdicts(&self, cx: &Context, state: &State) -> bool {
        let have_ended = self.in_question.iter().all(|&(ticket, _)| !cx.tickets.is_open(ticket));
        !self.in_question.is_empty() && (have_ended || self.quorum_read.is_settled(state))
    }

    /// Clears or refuses the writes whose quorum read is over.
    pub fn judge(&mut self, cx: &mut Context, state: &State, queries: &mut Queries) {
        self.writes.retain(|&ticket, _| cx.tickets.is_open(ticket));
        if !self.has_verdicts(cx, state) {
            return;
        }
        self.quorum_read = QuorumRead::default();
        for (ticket, version) in std::mem::take(&mut self.in_question) {
            let Some(write) = self.writes.get_mut(&ticket) else { continue };
            let has_changed = |&at| state.values.changed_elsewhere(at) > write.doubtful_from;
            if write.registers.iter().any(has_changed) {
                queries.abandon(cx, ticket, Error::Overtaken);
            } else {
                write.cleared = Some(version);
            }
        }
    }

    /// The writes that have their versions and may not go on, in order.
    fn held(&self, cx: &Context, queries: &Queries) -> Vec<(Ticket, Version)> {
        if self.writes.is_empty() {
            return Vec::new();
        }
        let is_held = |&(ticket, version): &_| !self.allows(cx.now.local, ticket, version);
        queries.reserved(cx).filter(is_held).collect()
    }

    /// Has the others asked about their writes, for as long as any of ours is held that awaits no quorum read.
    pub fn enquire(&self, cx: &mut Context, queries: &Queries, rivals: &mut Rivals) {
        let last = self.held(cx, queries).pop().filter(|last| !self.in_question.contains(last));
        // The answers also serve writes before that one, which may yet come to be held.
        let points = || self.writes.values().flat_map(|write| &write.registers).copied().collect();
        rivals.enquire(cx, last.map(|(_, version)| Enquiry { version, points: points() }));
    }

    /// Begins a quorum read for the writes that now wait for nothing else, unless one is under way.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        state: &State,
        queries: &mut Queries,
        rivals: &Rivals,
        pulls: &mut Pulls,
    ) {
        if !self.in_question.is_empty() {
            return;
        }
        for (ticket, version) in self.held(cx, queries) {
            match rivals.outranked_by(cx, version, self.writes[&ticket].doubtful_from) {
                Outranked::Ended => self.in_question.push((ticket, version)),
                Outranked::Awaited => break,
                Outranked::Unknown => queries.abandon(cx, ticket, Error::Overtaken),
            }
        }
        if !self.in_question.is_empty() {
            self.quorum_read.begin(pulls);
            pulls.pull_from_all(cx, state);
        }
    }
}
