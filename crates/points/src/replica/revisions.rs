//! Choosing the line's next revision, by single-decree Paxos among the copies.
//!
//! An attempt has three phases, in each of which a majority syncs what it is asked to: a promise, a
//! vote, and the news that the vote is won. Only then does anybody run the revision. So whoever merges
//! a majority, as a new holder and a starting copy do, learns of every revision that has ever run.

use std::collections::BTreeMap;

use baton_model::{CopyId, LocalTime, NodeId, Revision, RevisionId};

use super::TICK;
use super::attempt::Attempt;
use super::context::Context;
use super::link::Subject;
use super::tickets::Asker;
use crate::log::SaveNumber;
use crate::message::Part;
use crate::record::Record;
use crate::revision::{Fetcher, RevisionPart, TRY_AGAIN, Vote};
use crate::{Effect, Error, Standing, Ticket, Version};

/// So many engineers can apply at once. The text of one more displaces another's, which is fetched again.
const MOST_TEXTS: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct Revisions {
    /// We always have the text that it has accepted.
    vote: Vote,
    /// The save that covers its last change.
    save: SaveNumber,
    /// When we finish the work of whoever proposed that.
    finish_at: LocalTime,
    adopting_until: LocalTime,
    /// Those that have been checked, and are later than the one that we run.
    texts: BTreeMap<RevisionId, Revision>,
    /// The last that we were asked to vote for, and lacked. It must outlast the pause before we are asked again.
    awaited: Option<RevisionId>,
    clients: Vec<(Ticket, RevisionId)>,
    attempt: Option<Attempt<u32>>,
    fetcher: Fetcher,
    rng: fastrand::Rng,
}

impl Revisions {
    pub fn new(seed: u64) -> Self {
        Self {
            vote: Vote::NONE,
            finish_at: LocalTime::default(),
            adopting_until: LocalTime::default(),
            save: SaveNumber::default(),
            texts: BTreeMap::new(),
            awaited: None,
            clients: Vec::new(),
            attempt: None,
            fetcher: Fetcher::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.attempt.is_none()
    }

    /// Whether a later revision than ours is known to be chosen.
    pub fn is_behind(&self) -> bool {
        self.vote.is_chosen()
    }

    /// Our vote, for a disk or a snapshot.
    pub fn record(&self) -> Option<Record> {
        let text = self.vote.id().map(|id| self.texts[&id].clone());
        (self.vote != Vote::NONE).then_some(Record::Vote(self.vote, text))
    }

    /// Takes a vote from our disk or from a peer's snapshot.
    pub fn take_record(&mut self, cx: &mut Context, vote: Vote, text: Option<Revision>) {
        text.into_iter().for_each(|text| self.keep(cx, text));
        self.join(cx, vote);
    }

    /// Takes a client's revision, which has been checked and follows the one that we run.
    pub fn begin(&mut self, cx: &mut Context, revision: Revision) -> Result<Ticket, Error> {
        cx.link.check_for_queue()?;
        let (ticket, id) = (cx.tickets.issue(cx.now.local, Asker::Engineer)?, revision.id());
        self.clients.push((ticket, id));
        cx.others().for_each(|peer| send_text(cx, peer.into(), &revision));
        self.keep(cx, revision);
        if self.is_idle() {
            self.begin_ballot(cx);
        }
        Ok(ticket)
    }

    /// A node runs this revision.
    pub fn hear(&mut self, cx: &mut Context, from: NodeId, theirs: RevisionId) {
        if theirs.number <= running(cx).number {
            return;
        }
        match self.texts.get(&theirs).cloned() {
            Some(text) if !self.is_adopting(cx) => self.adopt(cx, text),
            Some(_) => {}
            None => self.want(cx, from, theirs),
        }
    }

    pub fn note_piece(&mut self, now: LocalTime) {
        self.fetcher.note_piece(now);
    }

    pub fn take(&mut self, cx: &mut Context, from: NodeId, part: RevisionPart) {
        match (from, part) {
            (_, RevisionPart::Want(id)) => {
                let ours = Some(&cx.line.revision).filter(|ours| ours.id().number >= id.number);
                let text = ours.or(self.texts.get(&id)).cloned();
                text.into_iter().for_each(|text| send_text(cx, from, &text));
            }
            (_, RevisionPart::Text { revision, is_running }) if self.is_news(cx, &revision) => {
                self.fetcher.note_text(cx.now.local);
                match is_running {
                    true => self.adopt(cx, revision),
                    false => cx.effects.push(Effect::Check(revision)),
                }
            }
            (NodeId::Copy(copy), RevisionPart::Consider { round, vote }) => {
                let is_taken = self.take_vote(cx, copy, vote);
                if is_taken && self.may_answer(cx) {
                    let part = Part::Revision(RevisionPart::Voted { round, vote: self.vote });
                    cx.link.send_once_synced(&cx.log, copy, part);
                }
            }
            (NodeId::Copy(copy), RevisionPart::Voted { round, vote }) => {
                let is_taken = self.take_vote(cx, copy, vote);
                if let Some(attempt) = self.attempt.as_mut().filter(|_| is_taken) {
                    attempt.take_answer(cx, copy, round, &vote);
                    self.advance(cx);
                }
            }
            _ => {}
        }
    }

    /// A text has been checked.
    pub fn keep(&mut self, cx: &Context, revision: Revision) {
        let (id, needed) = (revision.id(), [self.vote.id(), self.awaited]);
        if self.texts.len() >= MOST_TEXTS {
            let spare = self.texts.keys().copied().find(|&spare| !needed.contains(&Some(spare)));
            self.texts.retain(|&id, _| Some(id) != spare);
        }
        if self.is_news(cx, &revision) {
            self.texts.insert(id, revision);
        }
        self.fetcher = Fetcher::default();
    }

    /// We now run a later revision.
    pub fn settle(&mut self, cx: &mut Context) {
        let ours = running(cx);
        if self.vote.number <= ours.number {
            self.vote = Vote::NONE;
        }
        self.texts.retain(|id, _| id.number > ours.number);
        (self.attempt, self.fetcher) = (None, Fetcher::default());
        self.adopting_until = LocalTime::default();
        for (ticket, id) in self.clients.drain(..) {
            let answer = match id {
                _ if id == ours => Ok(()),
                _ if id.number == ours.number => Err(Error::Overtaken),
                _ => Err(Error::NoMajority),
            };
            cx.answer_engineer(ticket, answer);
        }
    }

    /// Goes on to the next phase, if a majority has agreed to this one.
    pub fn advance(&mut self, cx: &mut Context) {
        let we_count = cx.log.has_synced(self.save) && self.may_answer(cx);
        let won = self.attempt.as_ref().filter(|it| it.is_won(cx, &self.vote, we_count));
        let Some(&Attempt { asked, .. }) = won else { return };
        // An earlier proposal may have been chosen already, so it goes before any of our own.
        let ours = self.clients.iter().map(|&(_, id)| id).find(|id| self.texts.contains_key(id));
        match self.vote.id().or(ours) {
            Some(id) if asked.is_chosen() => self.adopt(cx, self.texts[&id].clone()),
            Some(id) if asked.accepted.is_some() => {
                self.join(cx, Vote::chosen(id));
                self.begin_phase(cx, self.vote);
            }
            // We vote for it only once another has, so one that never got out does not surface later.
            Some(id) => self.begin_phase(cx, asked.proposing(id.digest)),
            None => self.attempt = None,
        }
    }

    /// A new round has begun, so every promise and vote must be given again.
    pub fn restart_attempt(&mut self) {
        self.attempt.iter_mut().for_each(Attempt::restart);
    }

    /// Asks again, and finishes what another copy has left half done.
    pub fn retry(&mut self, cx: &mut Context) {
        self.clients.retain(|&(ticket, _)| cx.tickets.is_open(ticket));
        let is_left = self.vote.accepted.is_some() && self.vote.number == running(cx).number + 1;
        let Some(attempt) = self.attempt.as_mut().filter(|_| is_left || !self.clients.is_empty())
        else {
            self.attempt = None;
            if is_left && cx.now.local >= self.finish_at {
                self.begin_ballot(cx);
            }
            return;
        };
        let (is_due, asked) = (attempt.is_due(cx), attempt.asked);
        if is_due && self.vote.promised == asked.promised {
            ask(cx, asked);
        } else if is_due && (self.is_behind() || self.rng.u8(..4) == 0) {
            // Rivals that always bid again at once would outbid each other for ever.
            self.begin_ballot(cx);
        }
    }

    fn adopt(&mut self, cx: &mut Context, revision: Revision) {
        let again = cx.now.local + TRY_AGAIN;
        (self.attempt, self.finish_at, self.adopting_until) = (None, again, again);
        cx.effects.push(Effect::Adopt(revision));
    }

    /// A provisional copy may have an old disk, and so have forgotten a vote. Anybody can keep news.
    fn may_answer(&self, cx: &Context) -> bool {
        cx.standing == Standing::Serving || self.vote.is_chosen()
    }

    fn is_adopting(&self, cx: &Context) -> bool {
        cx.now.local < self.adopting_until
    }

    fn begin_ballot(&mut self, cx: &mut Context) {
        if self.vote.is_chosen() {
            return self.begin_phase(cx, self.vote);
        }
        let next = Vote { number: running(cx).number + 1, ..self.vote };
        let asked = next.outbid(|counter| Version::written(counter, cx.me, cx.boot));
        self.join(cx, asked);
        self.begin_phase(cx, asked);
    }

    fn begin_phase(&mut self, cx: &mut Context, asked: Vote) {
        self.attempt = Some(Attempt::new(cx, asked));
        ask(cx, asked);
    }

    /// Says whether it was taken. It must be on the next number, and we must have its text.
    fn take_vote(&mut self, cx: &mut Context, from: CopyId, vote: Vote) -> bool {
        if vote.number != running(cx).number + 1 {
            return false;
        }
        if let Some(id) = vote.id().filter(|id| !self.texts.contains_key(id)) {
            self.awaited = Some(id);
            self.want(cx, from.into(), id);
            return false;
        }
        self.join(cx, vote);
        true
    }

    fn join(&mut self, cx: &mut Context, theirs: Vote) {
        let vote = self.vote.join(&theirs);
        let has_text = vote.id().is_none_or(|id| self.texts.contains_key(&id));
        if vote != self.vote && vote.number > running(cx).number && has_text {
            self.vote = vote;
            self.record().into_iter().for_each(|record| cx.log.record(record));
            self.save = cx.log.barrier();
            // A new holder or a starting copy waits for one that is chosen.
            self.finish_at = cx.now.local + if vote.is_chosen() { TICK } else { TRY_AGAIN };
        }
    }

    fn want(&mut self, cx: &mut Context, from: NodeId, id: RevisionId) {
        let question = self.fetcher.ask(cx.now.local, id);
        question.into_iter().for_each(|part| cx.link.send(from, Part::Revision(part)));
    }

    fn is_news(&self, cx: &Context, revision: &Revision) -> bool {
        revision.id().number > running(cx).number
    }
}

fn running(cx: &Context) -> RevisionId {
    cx.line.revision.id()
}

fn ask(cx: &mut Context, vote: Vote) {
    cx.broadcast(&Part::Revision(RevisionPart::Consider { round: cx.peers.round(), vote }));
}

fn send_text(cx: &mut Context, to: NodeId, revision: &Revision) {
    let (id, is_running) = (revision.id(), revision.id() == running(cx));
    let part = Part::Revision(RevisionPart::Text { revision: revision.clone(), is_running });
    cx.link.send_large(cx.now.local, to, Subject::Revision(id, is_running), &part);
}
