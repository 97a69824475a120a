//! A copy as a voter: whom it backs, what it promises and what it signs.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, Epoch, Gateways, LocalTime, Now, PatientTime, Stamp};

use super::ceiling::Ceiling;
use super::claimant::Claimant;
use super::detector::Detector;
use super::quoted::Quoted;
use crate::figures;
use crate::grants::{Grants, Release, Remainder};
use crate::message::{Case, PreVote};
use crate::outbox::Outbox;
use crate::{Lease, Message, Quote};

#[derive(Debug)]
pub(super) struct Voter {
    /// Nothing older is signed.
    promised: Epoch,
    /// Nothing later was promised to any copy but the owner of that.
    rival: Epoch,
    /// The newest epoch below the promised one in which we may have signed a lease.
    leased_before: Epoch,
    /// The same, with the promised one.
    leased: Epoch,
    /// The owner of that epoch, if it has asked for anything in it and has not withdrawn.
    claimant: Option<Claimant>,
    last_renewal: Option<Renewal>,
    grants: Grants,
    pub quoted: Quoted,
    /// When each copy last began to ask for pre-votes, on its own clock.
    pre_voted: BTreeMap<CopyId, Stamp>,
}

/// What the holder said of itself when it last renewed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Renewal {
    pub epoch: Epoch,
    pub at: LocalTime,
    pub case: Case,
}

impl Voter {
    pub fn new() -> Self {
        Self {
            promised: Epoch::NONE,
            rival: Epoch::NONE,
            leased_before: Epoch::NONE,
            leased: Epoch::NONE,
            claimant: None,
            last_renewal: None,
            grants: Grants::default(),
            quoted: Quoted::default(),
            pre_voted: BTreeMap::new(),
        }
    }

    pub fn promised(&self) -> Epoch {
        self.promised
    }

    /// The newest epoch in which we have signed a lease.
    pub fn signed(&self) -> Epoch {
        self.last_renewal.map_or(Epoch::NONE, |renewal| renewal.epoch)
    }

    /// Our grants that have not run out.
    pub fn grants(&self, now: PatientTime) -> impl Iterator<Item = Remainder> {
        self.grants.standing(now, &[], Release::Fence)
    }

    /// An earlier life may have promised this, or anything below it, to anybody.
    pub fn recall(&mut self, epoch: Epoch) {
        self.take_as_promised(epoch);
        self.rival = self.rival.max(epoch);
        self.leased = self.leased.max(epoch);
        self.leased_before = self.leased_before.max(epoch);
    }

    fn take_as_promised(&mut self, epoch: Epoch) {
        if epoch > self.promised {
            if epoch.owner() != self.promised.owner() {
                self.rival = self.promised;
            }
            self.leased_before = self.leased;
            (self.promised, self.claimant) = (epoch, None);
        }
    }

    /// The holder's last renewal, if it came within a lease.
    pub fn last_renewal(&self, now: LocalTime, out: &Outbox) -> Option<Renewal> {
        self.last_renewal.filter(|renewal| now - renewal.at < out.timing.lease)
    }

    /// Whether a copy other than `rival` is in the middle of a takeover, and should be left to it. It is not
    /// if the rival has the better `reach`: that one would replace it next, and may have less to wait for.
    pub fn knows_takeover_under_way(
        &self,
        now: LocalTime,
        (rival, reach): (CopyId, Gateways),
        detector: &Detector,
        out: &Outbox,
    ) -> bool {
        let has_time = self.claimant.is_some_and(|it| it.is_left_to_it(now, detector, &out.timing));
        let is_outdone = self.last_renewal.is_some_and(|renewal| {
            renewal.epoch == self.promised
                && detector.worth(renewal.case.reach) < detector.worth(reach)
        });
        has_time && !is_outdone && self.promised.owner() != rival
    }

    pub fn handle_withdrawal(&mut self, epoch: Epoch) {
        self.claimant.take_if(|_| epoch == self.promised);
    }

    /// Backing commits to nothing, so this decides only how good a takeover is, not how safe.
    pub fn handle_pre_vote(
        &mut self,
        now: Now,
        from: CopyId,
        pre_vote: PreVote,
        stands_in: bool,
        detector: &Detector,
        out: &mut Outbox,
    ) {
        self.pre_voted.insert(from, pre_vote.attempt);
        let is_old_news = !detector.served(now.local, |epoch| epoch > pre_vote.suspect).is_empty();
        // A claimant for which our vote has only just come to count may need longer for another's.
        let has_just_signed =
            self.claimant.and_then(|it| it.first_vote_counts_at).is_some_and(|at| {
                now.local - at
                    < figures::detection_cycle(out.timing.cycle) * figures::BETTER_COPY_CYCLES
            });
        let anyone_will_do = pre_vote.overdue && !has_just_signed;
        let its_worth = detector.worth(pre_vote.reach);
        let missed = detector.missed_of_dark_pairs(now.local, pre_vote.unserved);
        let we_reach_more = detector.worth(detector.reach(now.local).without(missed)) > its_worth
            && !anyone_will_do;
        let holder_does_as_well = self.last_renewal(now.local, out).is_some_and(|renewal| {
            let lost = pre_vote.unserved.with(missed);
            now.local - renewal.at < figures::renewal_is_believed_for(&out.timing)
                && detector.worth(renewal.case.serving.without(lost)) >= its_worth
        });
        let is_taken =
            self.knows_takeover_under_way(now.local, (from, pre_vote.reach), detector, out);
        if !(is_old_news || we_reach_more || holder_does_as_well || is_taken) {
            let (promised, bound) = (self.promised, self.bound(now, detector));
            let (attempt, tenure) = (pre_vote.attempt, out.lives.ours);
            out.send(from, Message::PreVoteReply { attempt, promised, bound, stands_in, tenure });
        }
    }

    pub fn handle_claim(
        &mut self,
        now: Now,
        epoch: Epoch,
        round_trip: Duration,
        detector: &Detector,
        ceiling: &mut Ceiling,
        out: &mut Outbox,
    ) {
        if self.promise(now.local, (epoch, round_trip), detector, ceiling, out) {
            let (signature, rival, leased) = (out.sign(&epoch), self.rival, self.leased_before);
            let tenure = out.lives.ours;
            let promise = Message::Promise { epoch, signature, rival, leased, tenure };
            out.send(epoch.owner(), self.quoted.add_to(promise, out.has_pairs));
        }
    }

    /// Signs the lease, and hands its asker the older grants that still stand in its way.
    pub fn handle_renew(
        &mut self,
        now: Now,
        lease: &Lease,
        (sent, case): (Stamp, Case),
        detector: &Detector,
        ceiling: &mut Ceiling,
        out: &mut Outbox,
    ) {
        // By its own clock, its asker could no longer use it. Our grant would only delay a successor.
        let age =
            self.pre_voted.get(&lease.epoch.owner()).and_then(|later| later.since(lease.asked));
        let is_straggler = age.is_some_and(|age| age >= out.timing.usable_lease());
        if is_straggler
            || !self.promise(now.local, (lease.epoch, case.round_trip), detector, ceiling, out)
        {
            return;
        }
        self.last_renewal = Some(Renewal { epoch: lease.epoch, at: now.local, case });
        self.leased = lease.epoch;
        let claimant = self.claimant.as_mut().expect("it has just been promised");
        claimant.note_request(now.local, lease.asked);

        let remainders = self.grants.remainders(now.patient, lease, case.release);
        let wait = remainders.iter().map(|remainder| remainder.left).max().unwrap_or_default();
        if wait <= detector.lead(now.local) {
            claimant.first_vote_counts_at.get_or_insert(now.local + wait);
        }
        let until = |quote: &Quote| detector.closes_by(now.patient, quote.gateway, quote.stamp);
        self.grants.make(now.patient, lease, case.release, until);
        if out.has_pairs {
            self.quoted.note(lease, out.roster.gateways);
        }
        let (epoch, asked, signature) = (lease.epoch, lease.asked, out.sign(lease));
        let (tenure, sent) = (Some(out.lives.ours), Some(sent));
        out.send(
            epoch.owner(),
            Message::Vote { epoch, asked, signature, remainders, tenure, sent },
        );
    }

    /// The gateways whose grants will still stand when a fence that is begun on hearing this
    /// has come round.
    fn bound(&self, now: Now, detector: &Detector) -> Gateways {
        self.grants.bound(now.patient + detector.lead(now.local))
    }

    /// Grants `epoch` if that is allowed.
    fn promise(
        &mut self,
        now: LocalTime,
        (epoch, round_trip): (Epoch, Duration),
        detector: &Detector,
        ceiling: &mut Ceiling,
        out: &mut Outbox,
    ) -> bool {
        if epoch < self.promised {
            let is_claimed = self.claimant.is_some();
            let refusal = if is_claimed { Message::Outranked } else { Message::ClaimAbove };
            out.send(epoch.owner(), refusal(self.promised));
            return false;
        }
        if epoch.is_token() || !ceiling.covers(epoch, out) {
            return false;
        }
        let claimant =
            Claimant::heard(self.claimant, now, epoch, round_trip, detector, &out.timing);
        self.take_as_promised(epoch);
        self.claimant = Some(claimant);
        true
    }
}
