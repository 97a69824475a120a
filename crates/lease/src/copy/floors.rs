//! What a copy does for starting gateways: it tells them their [floor](crate::floor), and stands again to meet it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Epoch, GatewayId, Gateways, LocalTime, NodeId, Now, Timing};

use super::Elector;
use super::voter::Voter;
use crate::floor::{FloorAnswer, FloorQuestion, Past, Recollection};
use crate::grants::Remainder;
use crate::{Lease, Message, Quote, Report, Start, figures, token};

#[derive(Debug, Default)]
pub(super) struct Floors {
    /// The questions that we have yet to answer, by gateway and by who brought them.
    open: BTreeMap<(GatewayId, NodeId), FloorQuestion>,
    /// Each life gets the same answer however often it asks. Otherwise an election for one gateway's sake would
    /// raise the floor of another whose first answer was lost.
    answers: BTreeMap<GatewayId, FloorAnswer>,
    /// If we have voted since before the line's first election, the gateways that no lease has quoted.
    never_leased: Gateways,
    heard_at_work: Gateways,
    /// For each, when we asked for the last lease of a majority's that it is known to have obeyed.
    leased_at: BTreeMap<GatewayId, LocalTime>,
    /// The last of those leases, at any gateway.
    last_lease: Option<(Epoch, LocalTime)>,
    lapsed: Epoch,
    /// For each, when it last obeyed a majority, if its reports came at once.
    obeyed_at: BTreeMap<GatewayId, LocalTime>,
    /// The newest claim that we backed before we could promise it. Its fence may take a gateway, and so a token, to a new era.
    pub backed: Epoch,
    newest_token: Epoch,
    /// While a floor is unmet, when the last grant that no fence can release ends, or ended.
    bound_until: Option<LocalTime>,
}

impl Floors {
    /// We have learned what to take as promised.
    pub fn begin_voting(&mut self, promised: Epoch, gateways: Gateways) {
        self.never_leased = if promised == Epoch::NONE { gateways } else { Gateways::default() };
        self.answers.clear();
    }

    pub fn forget_answers(&mut self) {
        self.answers.clear();
    }

    pub fn hear_report(&mut self, now: LocalTime, report: &Report) {
        let Quote { gateway, fence, .. } = report.quote;
        self.hear_of(fence);
        match report.start {
            Start::Undriven { token, .. } => self.hear_of(token),
            Start::Driven => self.heard_at_work.insert(gateway),
        }
        if let Some(idle) = report.idle
            && !fence.is_token()
        {
            self.obeyed_at.insert(gateway, now - idle);
        }
    }

    pub fn hear_of(&mut self, epoch: Epoch) {
        if epoch.is_token() {
            self.newest_token = self.newest_token.max(epoch);
        }
    }

    pub fn hear_request(&mut self, lease: &Lease) {
        let quoted = lease.quotes.iter().map(|quote| quote.gateway).collect();
        self.never_leased = self.never_leased.without(quoted);
    }

    /// See [`Recollection::lapsed`].
    fn lapsed_by(&self, then: LocalTime, timing: &Timing) -> Epoch {
        let lapsed = self.last_lease.filter(|&(_, at)| then - at >= token::hold_off(timing));
        lapsed.map_or(self.lapsed, |(epoch, _)| epoch)
    }

    fn past_of(&self, now: LocalTime, gateway: GatewayId, too_short_for_a_token: Duration) -> Past {
        let is_recent = |&at: &LocalTime| now - at < too_short_for_a_token;
        if self.leased_at.get(&gateway).is_some_and(is_recent) {
            Past::JustDriven
        } else if self.obeyed_at.get(&gateway).is_some_and(is_recent) {
            Past::JustSeenDriven
        } else if self.heard_at_work.contains(gateway) {
            Past::HeardAtWork
        } else if self.never_leased.contains(gateway) {
            Past::NeverLeased
        } else {
            Past::Unknown
        }
    }
}

impl Elector {
    /// The newest token that we have heard of, or on a paired line our voters have.
    pub fn newest_token(&self) -> Epoch {
        self.floors.newest_token.max(self.quoted.newest_token())
    }

    /// The gateway has obeyed a command that we made at that time, in that epoch.
    pub fn handle_obeyed(&mut self, gateway: GatewayId, epoch: Epoch, made_at: LocalTime) {
        let term = self.role.term().filter(|term| term.epoch == epoch);
        if let Some(asked_at) = term.and_then(|term| term.asked_for_lease_held_at(made_at)) {
            let floors = &mut self.floors;
            floors.leased_at.insert(gateway, asked_at);
            floors.lapsed = floors.lapsed_by(asked_at, &self.out.timing);
            floors.last_lease = floors.last_lease.max(Some((epoch, asked_at)));
        }
    }

    pub(super) fn handle_floor_question(
        &mut self,
        now: Now,
        from: NodeId,
        question: FloorQuestion,
    ) {
        let FloorQuestion { gateway, stamp, lacks, .. } = question;
        self.detector.departures.hear_start(question);
        self.aging[gateway.index()].hear(now.patient, stamp, self.out.timing.lease);
        if lacks.contains(self.me) {
            self.floors.open.insert((gateway, from), question);
        } else if from == gateway.into() {
            for copy in lacks.iter() {
                self.out.send(copy, Message::AskFloor(question));
            }
        }
    }

    pub(super) fn relay_floor(&mut self, answer: Box<FloorAnswer>) {
        self.out.send(answer.body.gateway, Message::Floor(answer));
    }

    pub(super) fn step_floors(&mut self, now: Now) {
        self.answer_open_questions(now.local);
        self.note_unreleasable_grants(now);
    }

    fn answer_open_questions(&mut self, now: LocalTime) {
        if self.floors.open.is_empty() {
            return;
        }
        let promised = self.role.voter().map(Voter::promised);
        let Some(promised) = promised.map(|it| it.max(self.floors.backed)) else { return };
        // While the log saves nothing, a gateway that keeps restarting must not use up the epochs that its siblings need.
        let room = promised.next_era().next_era();
        if self.is_line_dark(now) || self.ceiling.covers(room, &mut self.out) {
            for ((_, by_way_of), question) in std::mem::take(&mut self.floors.open) {
                let answer = self.answer(now, question, promised);
                self.out.send(by_way_of, Message::Floor(answer.into()));
            }
        }
    }

    fn answer(&mut self, now: LocalTime, question: FloorQuestion, promised: Epoch) -> FloorAnswer {
        let (gateway, life, floors) = (question.gateway, question.stamp.boot(), &mut self.floors);
        if let Some(&answer) = floors.answers.get(&gateway).filter(|it| it.body.life == life) {
            return answer;
        }
        let too_short = self.out.timing.least_on_another_clock(token::hold_off(&self.out.timing));
        let past =
            self.role.voter().map_or(Past::Unknown, |_| floors.past_of(now, gateway, too_short));
        let token = floors.newest_token;
        let body = Recollection {
            gateway,
            life,
            copy: self.me,
            promised,
            token,
            past,
            lapsed: floors.lapsed_by(now, &self.out.timing),
            voters: self.out.roster.voters.number,
            gateways: self.out.roster.gateways,
        };
        let answer = FloorAnswer { body, signature: self.out.sign(&body) };
        floors.answers.insert(gateway, answer);
        answer
    }

    /// A new epoch must wait out each grant that no fence can release, as for a gateway's last life or a sibling that
    /// has just died. So while a floor is unmet, we note when those end. The old epoch drives on until then.
    fn note_unreleasable_grants(&mut self, now: Now) {
        let Some(voter) = self.role.voter() else { return };
        if self.below_their_floors(now.local).is_empty() || self.is_line_dark(now.local) {
            self.floors.bound_until = None;
            return;
        }
        let lately = now.local - self.out.timing.cycle * figures::MISSED_CYCLES;
        let listening = self.detector.listening(lately);
        let is_releasable = |grant: &Remainder| {
            self.detector.last_heard(grant.gateway).is_some_and(|heard| {
                let is_served = heard.at >= lately && self.detector.shows_service(&heard.report);
                heard.report.quote.stamp.boot() == grant.stamp.boot()
                    && (is_served || listening.contains(grant.gateway))
            })
        };
        let holder = self.detector.newest_obeyed().owner();
        let binds = |it: &Remainder| !is_releasable(it) && !self.detector.excuses(holder, it);
        let left = voter.grants(now.patient).filter(binds).map(|it| it.left).max();
        let ended = self.floors.bound_until.map(|until| until.min(now.local));
        self.floors.bound_until = left.map(|left| now.local + left).or(ended);
        if let Some(left) = left {
            self.out.wake_at(now.local + left);
        }
    }

    /// The gateways that need a later era than the one that drives.
    fn below_their_floors(&self, now: LocalTime) -> Gateways {
        let reports = self.detector.audible(now).map(|heard| heard.report);
        let waiting = reports.filter(|it| it.floor > Some(self.detector.newest_obeyed()));
        waiting.map(|report| report.quote.gateway).collect()
    }

    /// The floor that a holder is to meet now.
    pub(super) fn floor_to_meet(&self, now: LocalTime) -> Epoch {
        let is_bound = self.floors.bound_until.is_some_and(|until| now < until);
        if is_bound { Epoch::NONE } else { self.detector.floor(now) }
    }

    /// Whether these gateways only wait for the holder to meet their floors. A standby could do so no sooner, and
    /// would stop the others meanwhile. The holder gets a cycle's start.
    pub(super) fn only_await_their_floors(&self, now: LocalTime, unserved: Gateways) -> bool {
        self.floors.bound_until.is_some_and(|until| now < until + self.out.timing.cycle)
            && unserved.without(self.below_their_floors(now)).is_empty()
    }
}
