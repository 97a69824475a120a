//! One attempt to take the line: pre-vote, claim, and then the fence and the first lease at once.
//!
//! See `journal/decisions/takeover-by-fence.md` and `journal/decisions/votes-ahead-of-the-fence.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, Gateways, LocalTime, NodeId, Now, Stamp, Takeover};

use super::detector::{Detector, Suspicion};
use super::links::Links;
use super::stagger::Stagger;
use super::stand_in::make_up_for_a_survivor;
use super::term::Term;
use crate::certificate::Signers;
use crate::figures;
use crate::grants::Release;
use crate::message::PreVote;
use crate::outbox::Outbox;
use crate::{Cause, Certificate, Event, Message, Quote, Signature};

#[derive(Debug)]
pub(super) struct Campaign {
    me: CopyId,
    /// Names this attempt.
    attempt: Stamp,
    began: LocalTime,
    suspicion: Suspicion,
    /// The gateways that we heard at our last step.
    reach: Gateways,
    pub links: Box<Links>,
    suspect_still_drives: bool,
    /// Whether our points are out of touch with a majority.
    pub is_out_of_touch: bool,
    /// The gateways for which each backer said that it has a grant standing.
    bound: BTreeMap<CopyId, Gateways>,
    /// The backers that have not caught up.
    stand_ins: Copies,
    /// What we had heard of the gateways when we claimed. It dates our fence.
    claimed_after: Vec<Quote>,
    phase: Phase,
    phase_began: LocalTime,
    next_retry: LocalTime,
}

#[derive(Debug)]
enum Phase {
    PreVoting { backers: Copies, newest: Epoch },
    Claiming(Certificate<Epoch>),
    Elected { claim: Certificate<Epoch>, fencing_since: Option<LocalTime>, term: Box<Term> },
}

/// How a campaign stands after a step.
pub(super) enum Progress {
    Running,
    /// It has its first lease.
    Won,
    /// It was given up for want of votes.
    Abandoned,
    /// Or for another reason, after its election.
    Withdrawn(Epoch),
}

impl Campaign {
    /// Begins a campaign for an epoch later than `newest`.
    pub fn new(
        now: LocalTime,
        me: CopyId,
        suspicion: Suspicion,
        newest: Epoch,
        out: &Outbox,
    ) -> Self {
        let phase = Phase::PreVoting { backers: Copies::default(), newest };
        let bound = BTreeMap::new();
        Self {
            me,
            attempt: out.stamp(now),
            began: now,
            suspicion,
            reach: Gateways::default(),
            links: Box::new(Links::new(now)),
            suspect_still_drives: false,
            is_out_of_touch: false,
            bound,
            stand_ins: Copies::default(),
            claimed_after: Vec::new(),
            phase,
            phase_began: now,
            next_retry: now,
        }
    }

    /// The epoch that we have claimed. Until there is one, we can withdraw without a trace.
    pub fn epoch(&self) -> Option<Epoch> {
        match &self.phase {
            Phase::PreVoting { .. } => None,
            Phase::Claiming(claim) | Phase::Elected { claim, .. } => Some(claim.body),
        }
    }

    pub fn term_mut(&mut self) -> Option<&mut Term> {
        match &mut self.phase {
            Phase::Elected { term, .. } => Some(term),
            _ => None,
        }
    }

    /// The term that it has won, which from now on fences whatever still shows an older epoch.
    pub fn into_term(self) -> Box<Term> {
        let Phase::Elected { claim, mut term, .. } = self.phase else { panic!("won unelected") };
        term.fence_with(&claim);
        term
    }

    /// Loss on one link often starts a campaign. What that has seen may be from before the holder failed.
    pub fn update(&mut self, now: LocalTime, suspicion: Suspicion, detector: &Detector) {
        if (self.suspicion.cause, suspicion.cause) == (Cause::GatewaysLost, Cause::HolderFailed) {
            self.links.forget_if_older_than_the_outage(now, detector);
            self.suspect_still_drives = false;
        }
        self.suspicion = suspicion;
    }

    /// A copy that is asking to recall has ended its silence, and is about to vote. An overdue
    /// pre-vote would otherwise not reach it for several cycles.
    pub fn handle_recall(&mut self, now: LocalTime, from: CopyId, out: &Outbox) {
        if matches!(self.phase, Phase::PreVoting { backers, .. } if !backers.contains(from)) {
            self.next_retry = self.next_retry.min(now + out.timing.retry);
        }
    }

    pub fn handle_pre_vote_reply(
        &mut self,
        from: CopyId,
        answers: Stamp,
        promised: Epoch,
        bound: Gateways,
        stands_in: bool,
    ) {
        if let Phase::PreVoting { backers, newest } = &mut self.phase
            && self.attempt == answers
        {
            backers.insert(from);
            *newest = promised.max(*newest);
            self.bound.insert(from, bound);
            match stands_in {
                true => self.stand_ins.insert(from),
                false => self.stand_ins = self.stand_ins.without([from].into_iter().collect()),
            }
        }
    }

    pub fn handle_promise(&mut self, from: NodeId, epoch: Epoch, signature: Signature) {
        if let Phase::Claiming(claim) = &mut self.phase
            && claim.body == epoch
        {
            claim.add(from, signature);
        }
    }

    /// Whether a majority has signed a lease, so that it only waits for older grants to end.
    pub fn has_its_votes(&self, out: &Outbox) -> bool {
        let Phase::Elected { term, .. } = &self.phase else { return false };
        term.requests().any(|it| it.certificate.has_enough(Signers::MostOf(out.roster.voters)))
    }

    /// A voter has taken this epoch as promised, with no rival behind it. If we gave up, our backers would
    /// go on waiting for us, and the next candidate might meet the same.
    pub fn claim_above(&mut self, now: LocalTime, promised: Epoch) {
        if self.epoch().is_some_and(|ours| ours < promised) {
            let claim = Certificate::unsigned(promised.next_for(self.me));
            (self.phase, self.phase_began, self.next_retry) = (Phase::Claiming(claim), now, now);
        }
    }

    /// `needed_for` is how long the line has needed a new holder.
    pub fn step(
        &mut self,
        clocks @ Now { local: now, .. }: Now,
        needed_for: Duration,
        detector: &Detector,
        rng: &mut fastrand::Rng,
        out: &mut Outbox,
    ) -> Progress {
        self.ask_afresh_if_we_offer_less(now, detector, out);
        if let Some(next) = self.next_phase(now, needed_for, detector, out) {
            if let Phase::Claiming(_) = next {
                self.claimed_after = detector.quotes(now);
            }
            (self.phase, self.phase_began, self.next_retry) = (next, now, now);
        }
        match self.phase {
            Phase::Elected { ref term, .. } if term.is_leased(now, out) => return Progress::Won,
            Phase::Elected { ref claim, ref term, .. } if self.is_hopeless(now, detector, out) => {
                for copy in out.roster.copy_ids() {
                    out.send(copy, Message::Withdraw(claim.body));
                }
                // Its voters may have died. That is no reason to rest, and to start the takeover's clock again.
                let lacked_votes = term.has_waited_too_long(now, out);
                return if lacked_votes {
                    Progress::Abandoned
                } else {
                    Progress::Withdrawn(claim.body)
                };
            }
            _ if self.is_hopeless(now, detector, out) => return Progress::Abandoned,
            _ => {}
        }
        // The suspect may have lost most gateways and kept some, and been renewed for their sake.
        self.suspect_still_drives |= !detector.served(now, |_| true).is_empty();
        let (may_fence, release) =
            (self.may_fence(clocks, detector, out), self.release(detector, out));
        // No gateway that we drive is to wait for a slow voter or a slow sibling.
        let driven = self.driven_meanwhile(now, detector);
        let may_fence = may_fence && (driven.is_empty() || self.has_its_votes(out));
        if let Phase::Elected { claim, fencing_since, term } = &mut self.phase {
            if may_fence && fencing_since.is_none() {
                term.stagger = Stagger::new(now, driven, out);
                *fencing_since = Some(now);
                term.fence_with(claim);
            }
            term.release = release;
            term.step(clocks, detector, rng, out);
        }
        self.ask_if_due(now, needed_for, detector, out);
        Progress::Running
    }

    /// We were backed for the gateways that we reached. If we have since lost one, we might only trade
    /// one dark gateway for another, after waiting out a lease.
    fn ask_afresh_if_we_offer_less(&mut self, now: LocalTime, detector: &Detector, out: &Outbox) {
        let reach = detector.reach(now);
        let lost = std::mem::replace(&mut self.reach, reach).without(reach);
        if let Phase::PreVoting { backers, .. } = &mut self.phase
            && !lost.is_empty()
        {
            (*backers, self.attempt, self.next_retry) = (Copies::default(), out.stamp(now), now);
        }
    }

    fn is_hopeless(&self, now: LocalTime, detector: &Detector, out: &Outbox) -> bool {
        let cycle = figures::detection_cycle(out.timing.cycle);
        let Phase::Elected { fencing_since, claim, term } = &self.phase else {
            return now - self.phase_began >= figures::OVERDUE;
        };
        let is_quiet = detector.is_quiet(now) && figures::is_quiet(detector.queued, cycle);
        let patience = if is_quiet { figures::QUIET_UNHEARD_FENCE } else { figures::UNHEARD_FENCE };
        let no_gateway_hears = detector.newest_fence() < claim.body
            && fencing_since.is_some_and(|since| now - since >= patience);
        // Only this phase may have to wait for grants to run out.
        no_gateway_hears
            || term.has_waited_too_long(now, out)
            || now - self.phase_began >= out.timing.lease * figures::TAKEOVER_LEASES
    }

    fn ask_if_due(
        &mut self,
        now: LocalTime,
        needed_for: Duration,
        detector: &Detector,
        out: &mut Outbox,
    ) {
        let overdue = needed_for >= figures::OVERDUE;
        let retry = match self.phase {
            _ if !overdue => detector.retry(now),
            Phase::PreVoting { .. } => {
                // Stand-ins answer only once a survivor's lease is over, so the wait counts from then.
                let anew = detector.since_a_survivors_lease(now).unwrap_or(needed_for);
                figures::overdue_retry(needed_for.min(anew), &out.timing)
            }
            _ => out.timing.retry,
        };
        if out.fires(now, &mut self.next_retry, retry) {
            self.ask(now, overdue, detector, out);
            self.probe(now, needed_for, detector, out);
        }
    }

    fn probe(
        &mut self,
        now: LocalTime,
        needed_for: Duration,
        detector: &Detector,
        out: &mut Outbox,
    ) {
        let Phase::PreVoting { .. } = self.phase else { return };
        let unproven = self.links.unproven(now, needed_for, detector, &out.timing);
        for gateway in unproven.iter() {
            self.links.probe(now, gateway, out);
        }
        let unanswered = detector.reach(now).without(detector.listening(self.began));
        let doubted: Gateways = unanswered.iter().chain(unproven.iter()).collect();
        for gateway in doubted.iter() {
            out.probe(now, gateway);
        }
    }

    fn next_phase(
        &self,
        now: LocalTime,
        needed_for: Duration,
        detector: &Detector,
        out: &mut Outbox,
    ) -> Option<Phase> {
        match &self.phase {
            Phase::PreVoting { backers, newest } => {
                let reach = detector.reach(now);
                let unanswered = reach.without(detector.listening(self.began));
                // Gateways that we hear but that do not hear us are no use. We give a copy that
                // reaches them all the time to come forward, and then ask only to do better.
                let is_enough = needed_for
                    >= figures::detection_cycle(out.timing.cycle) * figures::BETTER_COPY_CYCLES
                    && detector.worth(reach.without(unanswered))
                        > detector.worth(reach.without(self.suspicion.unserved));
                let unproven = self.links.unproven(now, needed_for, detector, &out.timing);
                let is_heard = !reach.is_empty()
                    && (unanswered.is_empty() || is_enough)
                    && unproven.without(unanswered).is_empty();
                let next = detector.newest_fence().max(*newest).next_for(self.me);
                let epoch = next.max(detector.floor(now).past_tokens().owned_by(self.me));
                let is_backed = out.roster.voters.is_majority(*backers)
                    && make_up_for_a_survivor(
                        backers.without(self.stand_ins),
                        detector,
                        out.roster,
                    );
                (self.suspicion.is_proven && is_heard && is_backed)
                    .then(|| Phase::Claiming(Certificate::unsigned(epoch)))
            }
            Phase::Claiming(claim) if claim.has_enough(Signers::MostOf(out.roster.voters)) => {
                out.tell(Event::Elected(claim.body, self.suspicion.cause));
                let mut term = Box::new(Term::of_majority(now, self.began, claim.body, out));
                term.claimed_after = self.claimed_after.clone();
                Some(Phase::Elected { claim: claim.clone(), fencing_since: None, term })
            }
            _ => None,
        }
    }

    /// A line set to wait does so for a holder that has failed. One that is alive and driving would
    /// only be made to stop by the wait, and where no window is open there is nobody to wait for.
    fn release(&self, detector: &Detector, out: &Outbox) -> Release {
        let Suspicion { suspect, cause, .. } = self.suspicion;
        let has_failed = cause == Cause::HolderFailed
            && suspect.owner() != self.me
            && !self.suspect_still_drives;
        if out.takeover == Takeover::Wait && has_failed {
            Release::FenceAfter(detector.newest_obeyed())
        } else {
            Release::Fence
        }
    }

    /// If we stand only to meet a floor, the gateways that go on obeying our last epoch.
    fn driven_meanwhile(&self, now: LocalTime, detector: &Detector) -> Gateways {
        let Suspicion { suspect, cause, .. } = self.suspicion;
        let is_for_a_floor = cause == Cause::Outranked && detector.floor(now) > suspect;
        detector.served(now, |epoch| is_for_a_floor && epoch == suspect)
    }

    /// A fence stops the old holder, so while that one still drives we fence only if our own lease
    /// will follow at once.
    fn may_fence(&self, now: Now, detector: &Detector, out: &Outbox) -> bool {
        let Phase::Elected { term, .. } = &self.phase else { return false };
        let deaf = detector.reach(now.local).without(detector.listening(self.began));
        let fenceable = detector.reach(now.local).without(deaf);
        let freed =
            |(node, bound): (NodeId, Gateways)| bound.without(fenceable).is_empty().then_some(node);
        let (majority, soon) =
            (Signers::MostOf(out.roster.voters), now.patient + detector.lead(now.local));
        let backers = self.bound.iter().map(|(&copy, &bound)| (copy.into(), bound));
        let would_release = majority.are_enough(backers.filter_map(freed))
            || term
                .requests()
                .any(|it| majority.are_enough(it.bound(soon, detector).filter_map(freed)));
        would_release && self.release(detector, out) == Release::Fence
            || detector.served(now.local, |_| true).is_empty()
    }

    fn ask(&self, now: LocalTime, overdue: bool, detector: &Detector, out: &mut Outbox) {
        let copies = out.roster.copy_ids();
        match &self.phase {
            &Phase::PreVoting { backers, .. } => {
                let attempt = self.attempt;
                let Suspicion { suspect, unserved, cause, .. } = self.suspicion;
                let reach = detector.reach(now);
                let pre_vote = PreVote {
                    attempt,
                    suspect,
                    reach,
                    unserved,
                    is_for_lateness: cause == Cause::HolderFailed,
                    overdue,
                    out_of_touch: self.is_out_of_touch,
                    voters: out.roster.voters.number,
                };
                // Stand-ins that are not enough may have caught up since.
                let caught_up = backers.without(self.stand_ins);
                let will_do = make_up_for_a_survivor(caught_up, detector, out.roster);
                let answered = if will_do { backers } else { caught_up };
                for copy in copies.filter(|&copy| !answered.contains(copy)) {
                    out.send(copy, Message::PreVote(pre_vote));
                }
            }
            Phase::Claiming(claim) => {
                for copy in copies.filter(|&copy| !claim.has(copy.into())) {
                    out.send(
                        copy,
                        Message::Claim(
                            claim.body,
                            out.majority_round_trip(now),
                            out.roster.voters.number,
                        ),
                    );
                }
            }
            Phase::Elected { .. } => {}
        }
    }
}
