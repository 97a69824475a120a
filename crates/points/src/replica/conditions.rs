//! Conditional writes, of which a line makes one at a time.
//!
//! The copies keep one [`Vote`], on the last such write. A proposer gets a majority's promises, sees
//! that last write saved, and reads the points from a majority. If they are as its client expects, it
//! has its own batch voted for, and then saves that as a write-back. A rival's promise stops it at any step
//! before the vote, so no other conditional write can come between the read and the batch.
//!
//! The batch's version is the least that is above those which were read. So a plain write that began
//! after they were saved comes after it, and is not overwritten unseen.

use std::collections::VecDeque;

use baton_model::{CopyId, LocalTime};

use super::attempt::Attempt;
use super::context::Context;
use super::pending::Pending;
use super::pulls::Pulls;
use super::quorum_read::QuorumRead;
use super::survivor::GENERATION_SHIFT;
use super::tickets::Asker;
use super::values::Values;
use crate::log::SaveNumber;
use crate::message::Part;
use crate::record::Record;
use crate::registers::{Batch, Register};
use crate::revision::TRY_AGAIN;
use crate::vote::Vote;
use crate::{Error, Standing, Ticket, Version, Written};

#[derive(Clone, Debug)]
pub(super) struct Conditions {
    vote: Vote<Batch>,
    /// The save that covers its last change, and when we finish the work of whoever proposed that.
    save: SaveNumber,
    finish_at: LocalTime,
    clients: VecDeque<Client>,
    stage: Stage,
    rng: fastrand::Rng,
}

#[derive(Clone, Debug)]
struct Client {
    ticket: Ticket,
    expected: Vec<(Register, Version)>,
    values: Vec<(Register, f64)>,
    /// What we have asked votes for. From then on it may be saved without us.
    proposed: Option<Batch>,
    is_chosen: bool,
}

#[derive(Clone, Debug)]
enum Stage {
    Idle,
    Asking(Attempt<Batch>),
    /// A majority has made these promises. The read serves one client: the next may have come after it began.
    Reading(Vote<Batch>, QuorumRead, Option<Ticket>),
    /// A batch has won its vote.
    Saving(Batch),
}

/// The parts that conditional writes use.
pub(super) struct Parts<'a> {
    pub cx: &'a mut Context,
    pub values: &'a mut Values,
    pub pending: &'a mut Pending,
    pub pulls: &'a Pulls,
}

impl Conditions {
    pub fn new(seed: u64) -> Self {
        let (save, finish_at, clients) = Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        Self { vote: Vote::NONE, save, finish_at, clients, stage: Stage::Idle, rng }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle) && self.clients.is_empty()
    }

    /// Our vote, for a disk or a snapshot.
    pub fn record(&self) -> Option<Record> {
        (self.vote != Vote::NONE).then(|| Record::Condition(self.vote.clone().into()))
    }

    pub fn join(&mut self, cx: &mut Context, theirs: &Vote<Batch>) {
        let vote = self.vote.join(theirs);
        if vote != self.vote {
            self.vote = vote;
            self.record().into_iter().for_each(|record| cx.log.record(record));
            (self.save, self.finish_at) = (cx.log.barrier(), cx.now.local + TRY_AGAIN);
        }
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        expected: Vec<(Register, Version)>,
        values: Vec<(Register, f64)>,
    ) -> Result<Ticket, Error> {
        cx.link.check_for_queue()?;
        let ticket = cx.tickets.issue(cx.now.local, Asker::Writer)?;
        self.clients.push_back(Client {
            ticket,
            expected,
            values,
            proposed: None,
            is_chosen: false,
        });
        Ok(ticket)
    }

    pub fn consider(&mut self, cx: &mut Context, from: CopyId, round: u64, vote: &Vote<Batch>) {
        self.join(cx, vote);
        if cx.standing == Standing::Serving {
            let part = Part::Weighed { round, vote: self.vote.clone().into() };
            cx.link.send_once_synced(&cx.log, from, part);
        }
    }

    pub fn take_answer(&mut self, cx: &mut Context, from: CopyId, round: u64, vote: &Vote<Batch>) {
        self.join(cx, vote);
        if let Stage::Asking(attempt) = &mut self.stage {
            attempt.take_answer(cx, from, round, vote);
        }
    }

    pub fn restart_attempt(&mut self) {
        if let Stage::Asking(attempt) = &mut self.stage {
            attempt.restart();
        }
    }

    pub fn wants(&self, pulls: &Pulls, peer: CopyId, again: bool) -> bool {
        matches!(&self.stage, Stage::Reading(_, read, _) if read.wants(pulls, peer, again))
    }

    /// Takes every step that can be taken now.
    pub fn advance(&mut self, parts: &mut Parts<'_>) {
        self.answer_if_saved(parts);
        while let Some(next) = self.next_stage(parts) {
            self.stage = next;
            self.answer_if_saved(parts);
        }
    }

    pub fn retry(&mut self, cx: &mut Context, values: &Values) {
        self.clients.retain(|client| cx.tickets.is_open(client.ticket));
        let is_left = self.unsaved(values).is_some();
        match &mut self.stage {
            Stage::Idle
                if is_left
                    && cx.now.local >= self.finish_at
                    && cx.standing == Standing::Serving =>
            {
                self.stage = self.bid(cx);
            }
            Stage::Asking(_) if self.clients.is_empty() && !is_left => self.stage = Stage::Idle,
            Stage::Asking(attempt) => match attempt.is_due(cx) {
                true if self.vote.promised == attempt.asked.promised => ask(cx, &attempt.asked),
                // Rivals that always bid again at once would outbid each other for ever.
                true if self.rng.bool() => self.stage = self.bid(cx),
                _ => {}
            },
            _ => {}
        }
    }

    fn next_stage(&mut self, parts: &mut Parts<'_>) -> Option<Stage> {
        let Parts { cx, values, pending, pulls } = parts;
        match &mut self.stage {
            Stage::Idle => (!self.clients.is_empty()).then(|| self.bid(cx)),
            Stage::Asking(attempt) => {
                let we_count = cx.standing == Standing::Serving && cx.log.has_synced(self.save);
                let asked =
                    attempt.is_won(cx, &self.vote, we_count).then(|| attempt.asked.clone())?;
                Some(match (asked.proposal(), self.unsaved(values)) {
                    (Some(batch), _) => {
                        pending.write_back(cx, values, batch.clone());
                        self.note_chosen(batch.version);
                        Stage::Saving(batch.clone())
                    }
                    // It may have won its vote already, so it goes before any of our own.
                    (None, Some(earlier)) => propose(cx, asked.proposing(earlier.clone())),
                    (None, None) => {
                        let ticket = self.clients.front().map(|client| client.ticket);
                        Stage::Reading(asked, QuorumRead::from_now(pulls), ticket)
                    }
                })
            }
            Stage::Reading(promised, read, ticket) => {
                let client = self.clients.front_mut().filter(|it| Some(it.ticket) == *ticket);
                let Some(client) = client else { return Some(Stage::Idle) };
                read.advance(cx, pending, pulls);
                let mut registers: Vec<_> = client.registers().collect();
                registers.sort_unstable();
                read.has_settled(pending, &registers).then_some(())?;
                match client.batch(cx, values, promised.promised) {
                    Ok(batch) => {
                        Some(propose(cx, promised.proposing(client.proposed.insert(batch).clone())))
                    }
                    Err(error) => {
                        cx.answer_write(client.ticket, Err(error));
                        self.clients.pop_front();
                        Some(Stage::Idle)
                    }
                }
            }
            Stage::Saving(batch) => values.registers().cover(batch).then_some(Stage::Idle),
        }
    }

    fn bid(&mut self, cx: &mut Context) -> Stage {
        let asked = self.vote.outbid(|counter| Version::written(counter, cx.me, cx.boot));
        self.join(cx, &asked);
        propose(cx, asked)
    }

    /// The last conditional write, unless it or a later value of each of its points is saved.
    fn unsaved(&self, values: &Values) -> Option<&Batch> {
        self.vote.proposal().filter(|batch| !values.registers().cover(batch))
    }

    fn note_chosen(&mut self, version: Version) {
        let is_it =
            |client: &&mut Client| client.proposed.as_ref().is_some_and(|it| it.version == version);
        self.clients
            .front_mut()
            .filter(is_it)
            .into_iter()
            .for_each(|client| client.is_chosen = true);
    }

    /// Nobody saves a batch that has not won its vote, so one that we hold or show has.
    fn answer_if_saved(&mut self, Parts { cx, values, pending, .. }: &mut Parts<'_>) {
        let Some(Client { ticket, proposed: Some(batch), is_chosen, .. }) =
            self.clients.front_mut()
        else {
            return;
        };
        let (registers, version) = (values.registers(), batch.version);
        *is_chosen |= pending.holds(version)
            || batch.values.iter().any(|&(at, _)| registers.get(at).0 == version);
        if *is_chosen && registers.cover(batch) {
            cx.answer_write(*ticket, Ok(Written { version, saved: true }));
            self.clients.pop_front();
        }
    }
}

impl Client {
    fn registers(&self) -> impl Iterator<Item = Register> {
        self.expected.iter().map(|&(at, _)| at).chain(self.values.iter().map(|&(at, _)| at))
    }

    /// What to propose under a ballot, now that the points are current.
    fn batch(&self, cx: &Context, values: &Values, ballot: Version) -> Result<Batch, Error> {
        let shown =
            |at| values.registers().get(at).0.max(Version::initial_in(cx.line.revision.id()));
        let changed = self.expected.iter().find(|&&(at, expected)| shown(at) != expected);
        let is_covered = |ours| values.registers().cover(ours);
        match (changed, &self.proposed) {
            (None, Some(ours)) if !is_covered(ours) => Ok(ours.clone()),
            // Ours may have been saved and overwritten, or may yet be finished by another copy.
            (changed, Some(ours))
                if changed.is_none() || !is_covered(ours) || !has_lost(ours, shown) =>
            {
                Err(Error::NoMajority)
            }
            (Some(&(Register(point), _)), _) => Err(Error::Changed(baton_model::PointId(point))),
            (None, _) => {
                // A survivor's writes stay behind those of the majority that followed it.
                let least = values.counter() >> (GENERATION_SHIFT - 1) << (GENERATION_SHIFT - 1);
                let newest = self.registers().map(|at| shown(at).major).fold(least, u64::max);
                Ok(Batch {
                    version: Version::conditional(newest + 1, ballot),
                    values: self.values.clone(),
                })
            }
        }
    }
}

/// Whether a rival has taken the very step that our batch would have.
fn has_lost(ours: &Batch, shown: impl Fn(Register) -> Version) -> bool {
    let is_rivals = |it: Version| it.is_conditional() && it.major == ours.version.major;
    ours.values.iter().any(|&(at, _)| is_rivals(shown(at)))
}

fn propose(cx: &mut Context, asked: Vote<Batch>) -> Stage {
    ask(cx, &asked);
    Stage::Asking(Attempt::new(cx, asked))
}

fn ask(cx: &mut Context, vote: &Vote<Batch>) {
    cx.broadcast(&Part::Weigh { round: cx.peers.round(), vote: vote.clone().into() });
}
