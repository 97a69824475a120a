//! A gateway's start: its silence, its [floor](crate::floor), and what the others know of its earlier lives.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, GatewayId, LocalTime, NodeId, Now, PatientTime, Roster};

use super::Gate;
use crate::floor::{FloorAnswer, FloorQuestion, Past, Recollection};
use crate::{Event, Message, Start, token};

/// What a gateway has learned, until it obeys a majority.
#[derive(Debug)]
pub(super) struct Inquiry {
    roster: Roster,
    /// By then, whatever its last life co-signed has run out. Questions commit it to nothing, and go out meanwhile.
    silent_until: PatientTime,
    next_ask: LocalTime,
    /// The fence on its disk or in its log, unless both are lost.
    found: Option<Epoch>,
    /// The epoch that its share says to start above.
    noted: Epoch,
    /// Whether its machine has rebooted, or its log has been lost or put back, since its last life.
    was_interrupted: bool,
    /// Whether its log has so late a command that no token can have come since.
    was_just_driven: bool,
    answers: BTreeMap<CopyId, Recollection>,
    /// For each sibling that has answered, its [alibi](super::alibi).
    siblings: BTreeMap<GatewayId, Option<Epoch>>,
    /// When a majority had answered.
    answered_at: Option<LocalTime>,
    /// Whether it has begun to take a majority's commands.
    is_ready: bool,
}

impl Inquiry {
    pub fn new(now: Now, silence: Duration, roster: Roster, found: Option<Epoch>) -> Self {
        Self {
            roster,
            silent_until: now.patient + silence,
            next_ask: now.local,
            found,
            noted: Epoch::NONE,
            was_interrupted: false,
            was_just_driven: false,
            answers: BTreeMap::new(),
            siblings: BTreeMap::new(),
            answered_at: None,
            is_ready: false,
        }
    }

    pub fn is_silent(&self, now: Now) -> bool {
        now.patient < self.silent_until
    }

    /// A floor stands once it is taken. Until then, other voters must be asked afresh.
    pub fn revise(&mut self, roster: Roster) {
        if self.answered_at.is_none() {
            self.answers.retain(|_, _| roster.voters == self.roster.voters);
            self.roster = roster;
        }
    }

    pub fn add_logged(&mut self, epoch: Epoch) {
        self.found = self.found.max(Some(epoch));
    }

    /// Any majority will do, so the lowest is taken. A lone claim or ceiling then costs no era.
    fn promised(&self) -> Option<Epoch> {
        self.roster
            .voters
            .lowest_of_a_majority(self.answers.values().map(|it| (it.copy, it.promised)))
    }

    /// A token's era may be one that a reseeded majority does not know, so one that anybody names counts too.
    /// Before a line's first election there is no era for a token to be in, and so no floor.
    fn floor(&self, token: Epoch) -> Option<Epoch> {
        if !self.is_ready {
            return None;
        }
        let newest = self.promised()?;
        let newest = newest.max(self.found.unwrap_or_default()).max(token).max(self.noted);
        Some(if newest == Epoch::NONE { newest } else { newest.next_era() })
    }

    fn those(&self, test: impl Fn(Past) -> bool) -> Copies {
        self.answers.values().filter(|it| test(it.past)).map(|it| it.copy).collect()
    }

    /// Whether every copy that may have been a survivor has said so. That cannot be, once some may have left.
    fn do_all_say(&self, test: impl Fn(Past) -> bool) -> bool {
        self.roster.copies.len() == self.roster.copy_seats()
            && self.roster.voters.all().without(self.those(test)).is_empty()
    }

    /// From which epoch on some node would know of any token that an earlier life obeyed. Only the word of every copy
    /// proves that. Any other witness may have been paused or left out, so it takes two of the copies, a sibling and our files.
    /// A reboot or a restore is hardly ever quick, so after one it is likelier that the copies' clocks stood still.
    fn witnessed_from(&self) -> Option<Epoch> {
        let seems_quick = !self.those(|past| past == Past::JustDriven).is_empty()
            && self.roster.voters.is_majority(self.those(|past| past >= Past::JustSeenDriven));
        let was_quick = seems_quick && self.was_just_driven && !self.was_interrupted;
        let have_all_run = self
            .roster
            .voters
            .all()
            .without(self.those(|past| past >= Past::HeardAtWork))
            .is_empty();
        // A sibling's clock may have stood still through an outage that its holder saw.
        let lapsed = self.answers.values().map(|it| it.lapsed).max().unwrap_or_default();
        let alibi = self
            .siblings
            .values()
            .flatten()
            .min()
            .filter(|&&it| seems_quick || self.found >= Some(it));
        let alibi = alibi.map(|&from| from.max(Epoch(lapsed.0 + 1)));
        (was_quick || have_all_run).then_some(Epoch::NONE).or(alibi)
    }

    /// When a link comes back, a witness may be just behind the majority. It saves the holder's state.
    fn may_hear_a_witness(&self) -> bool {
        self.witnessed_from().is_none() && !self.those(|past| past >= Past::HeardAtWork).is_empty()
    }

    fn lacks(&self) -> Copies {
        self.roster.voters.all().iter().filter(|copy| !self.answers.contains_key(copy)).collect()
    }
}

impl Gate {
    /// More than our process has restarted: the log may lack its end. Call this before any other input.
    pub fn handle_interruption(&mut self) {
        self.inquiry.as_mut().expect("the log is read at the start").was_interrupted = true;
    }

    /// Our share says that our devices may have seen this epoch, from a line whose place ours has taken.
    /// Call this before any other input.
    pub fn handle_noted(&mut self, epoch: Epoch) {
        self.inquiry.as_mut().expect("the share is read at the start").noted = epoch;
        self.sanity_limit.extend_to(epoch);
    }

    /// The log's last command is so old, by our machine's clock. Call this before any other input.
    pub fn handle_last_command(&mut self, age: Duration) {
        let too_short = self.out.timing.least_on_another_clock(token::hold_off(&self.out.timing));
        self.inquiry.as_mut().expect("the log is read at the start").was_just_driven =
            age < too_short;
    }

    /// The lowest epoch in which a majority may command us, once we know it.
    pub(super) fn floor(&self) -> Option<Epoch> {
        let Some(inquiry) = &self.inquiry else { return Some(Epoch::NONE) };
        inquiry.floor(self.newest_token)
    }

    /// Whether a majority of copies that may vote has answered this life, if only during its silence.
    pub fn is_answered(&self) -> bool {
        self.inquiry.as_ref().is_none_or(|it| it.answered_at.is_some())
    }

    /// Whether anybody can command us. A token needs no floor.
    pub(super) fn is_ready(&self) -> bool {
        self.floor().is_some() || self.token.is_some() && self.has_own_epoch
    }

    pub(super) fn start(&self) -> Start {
        match &self.inquiry {
            Some(inquiry) if !self.has_been_driven() => Start::Undriven {
                token: self.newest_token,
                witnessed_from: inquiry.witnessed_from(),
            },
            _ => Start::Driven,
        }
    }

    /// Whether a majority has said that no earlier life can have been driven. Ask before the first command.
    pub fn is_first_life(&self) -> bool {
        let is_new =
            |it: &Inquiry| it.roster.voters.is_majority(it.those(|past| past == Past::NeverLeased));
        self.newest_token == Epoch::NONE && self.inquiry.as_ref().is_some_and(is_new)
    }

    pub(super) fn continue_start(&mut self, now: Now) {
        self.ask_for_a_floor(now.local);
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| !it.is_ready) else { return };
        if inquiry.is_silent(now) {
            let left = inquiry.silent_until - now.patient;
            return self.out.wake_at(now.local + left.max(Duration::from_millis(1)));
        }
        let Some(answered_at) = inquiry.answered_at else { return };
        let enough = answered_at + self.out.timing.retry / 2;
        if now.local < enough && inquiry.may_hear_a_witness() {
            return self.out.wake_at(enough);
        }
        inquiry.is_ready = true;
        // Nobody stands for our sake until they hear that we are ready, and the next scan may be a cycle away.
        self.owes_news = true;
        self.watch.complain(now.local);
        self.out.tell(Event::Recalled(self.floor().expect("a majority has answered")));
    }

    fn ask_for_a_floor(&mut self, now: LocalTime) {
        let Some(inquiry) = &mut self.inquiry else { return };
        let (roster, lacks) = (self.out.roster, inquiry.lacks());
        let is_unheard = |it: &GatewayId| *it != self.me && !inquiry.siblings.contains_key(it);
        let siblings = roster.gateway_ids().filter(is_unheard).map(NodeId::from);
        let mut asked: Vec<NodeId> = Vec::new();
        if !lacks.is_empty() {
            asked.extend(roster.copy_ids().map(NodeId::from));
        }
        asked.extend(siblings);
        let retry = if self.out.links.is_narrow() {
            crate::figures::NARROW_FLOOR_RETRY
        } else {
            self.out.timing.retry
        };
        if !asked.is_empty() && self.out.fires(now, &mut inquiry.next_ask, retry) {
            let (stamp, found) = (self.out.stamp(now), inquiry.found.unwrap_or_default());
            let question = FloorQuestion { gateway: self.me, stamp, lacks, found };
            for node in asked {
                self.out.send(node, Message::AskFloor(question));
            }
        }
    }

    pub(super) fn handle_answer(&mut self, now: LocalTime, answer: &FloorAnswer) {
        let Some(inquiry) = &mut self.inquiry else { return };
        let Recollection { gateway, life, copy, token, .. } = answer.body;
        let is_wanted = (gateway, life) == (self.me, self.out.boot)
            && inquiry.lacks().contains(copy)
            && answer.body.voters <= inquiry.roster.voters.number
            && answer.body.gateways.without(self.out.roster.gateways).is_empty();
        if !is_wanted || !answer.is_genuine(&*self.out.notary) {
            return;
        }
        inquiry.answers.insert(copy, answer.body);
        inquiry.answered_at = inquiry.answered_at.or(inquiry.promised().map(|_| now));
        self.newest_token = self.newest_token.max(token);
        // Only a copy can be a survivor. One that votes has been running for longer than any lease of its last life.
        let have_all_voted = inquiry.do_all_say(|past| past != Past::Unknown);
        if have_all_voted && self.newest_token == Epoch::NONE {
            self.handback = None;
        }
    }

    pub(super) fn remind(&mut self, now: LocalTime, sibling: GatewayId, question: FloorQuestion) {
        let (life, token) = (question.stamp.boot(), self.newest_token);
        self.out.send(sibling, Message::Reminder { life, alibi: self.alibi(now), token });
    }

    pub(super) fn handle_reminder(
        &mut self,
        sibling: GatewayId,
        alibi: Option<Epoch>,
        token: Epoch,
    ) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.siblings.insert(sibling, alibi);
            self.newest_token = self.newest_token.max(token);
        }
    }
}
