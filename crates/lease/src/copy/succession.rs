//! When this copy stands for the line, and how it keeps it.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, Gateways, LocalTime, Now, Roster};
use serde::{Deserialize, Serialize};

use super::Elector;
use super::campaign::{Campaign, Progress};
use super::detector::Suspicion;
use super::role::Member;
use super::voter::Renewal;
use crate::figures;
use crate::outbox::Outbox;
use crate::{Closure, Event, Report};

/// Why a copy took the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// Nobody was driving.
    Vacant,
    /// Most gateways said that commands were late, or that the lease was running out.
    HolderFailed,
    /// Some gateways had long had no commands, and this copy reaches more of them.
    GatewaysLost,
    /// The holder asked it to.
    Handover,
    /// A survivor was driving under a token.
    MajorityReturned,
    /// It held the line already, and met a later epoch with no rival behind it, or a gateway that needs one.
    Outranked,
}

/// What one life of a copy has seen of elections. It outlasts every role.
#[derive(Debug, Default)]
pub(super) struct Elections {
    /// The newest epoch with which a voter has refused us.
    pub outranked_by: Epoch,
    /// The newest in which we were elected, and then won a lease or gave up.
    pub elected_in: Epoch,
    /// The gateways that have restarted since then.
    pub restarted: Gateways,
    pub newest_rival: Epoch,
    pub last_driver: Epoch,
}

impl Elections {
    pub fn hear_report(&mut self, me: CopyId, report: &Report) {
        let fence = report.quote.fence;
        if fence.owner() != me || fence.is_token() {
            self.newest_rival = self.newest_rival.max(fence);
        }
        if fence.is_token() || fence.owner() != me && report.idle.is_some() {
            self.last_driver = self.last_driver.max(fence);
        }
    }
}

/// Since when a voter has had a reason to stand, and since when proof of it.
#[derive(Debug, Default)]
pub(super) struct Turn {
    pub suspecting_since: Option<LocalTime>,
    proven_since: Option<LocalTime>,
    only_holder_remembered: bool,
}

impl Turn {
    /// A copy acts on proof only after those ahead of it have had their chance, which takes so long.
    fn take(
        &mut self,
        now: LocalTime,
        reason: Option<(Suspicion, Duration)>,
        out: &mut Outbox,
    ) -> Option<(Suspicion, Duration)> {
        let proof = reason.filter(|(suspicion, _)| suspicion.is_proven);
        self.proven_since = proof.and(self.proven_since.or(Some(now)));
        let Some(((proof, wait), since)) = proof.zip(self.proven_since) else { return reason };
        if now < since + wait {
            out.wake_at(since + wait);
        }
        Some((Suspicion { is_proven: now >= since + wait, ..proof }, wait))
    }
}

impl Elector {
    /// Keeps the lease that we have, or notices that it is gone.
    pub(super) fn step_term(&mut self, clocks @ Now { local: now, .. }: Now) {
        let Some(term) = self.role.member_mut().and_then(|it| it.office.term_mut()) else { return };
        let epoch = term.epoch;
        let is_replaced = self.detector.newest_obeyed() > epoch;
        if is_replaced || !term.is_leased(now, &self.out) {
            let is_fenced = self.detector.newest_fence() > epoch;
            self.end_term(if is_fenced { Closure::Fenced } else { Closure::Expired });
        } else {
            term.step(clocks, &self.detector, &mut self.rng, &mut self.out);
        }
    }

    pub(super) fn end_term(&mut self, why: Closure) {
        if let Some(member) = self.role.member_mut()
            && let Some(term) = member.office.term()
        {
            self.out.tell(Event::Lost(term.epoch, why));
            member.office.lose();
        }
    }

    pub(super) fn step_campaign(&mut self, clocks @ Now { local: now, .. }: Now) {
        if !self.is_caught_up {
            return;
        }
        let Some(voter) = self.role.voter() else { return };
        let newest =
            voter.promised().max(self.detector.newest_fence()).max(self.elections.outranked_by);
        let is_resting = self.is_resting(now);
        let rival =
            (self.me, if is_resting { Gateways::default() } else { self.detector.reach(now) });
        let is_taken = voter.knows_takeover_under_way(now, rival, &self.detector, &self.out);
        let mut suspicion = self.suspicion(now, newest);
        // Its time to make do with fewer gateways still counts from their complaints.
        let mut resumption = self.resumption(now);
        if (suspicion.is_some() || resumption.is_some()) && (is_taken || !self.may_stand(now)) {
            (suspicion, resumption) = (None, None);
        }
        let reason = resumption.or(suspicion).map(|it| (it, self.wait_for_turn(now, it)));
        let is_out_of_touch = !self.is_in_touch(now);

        let Member { office, turn, .. } = self.role.member_mut().expect("it has a voter");
        // Its head start counts from when the last gateway that had a state is given up.
        let only_holder_remembers = self.detector.have_all_restarted(now);
        if !std::mem::replace(&mut turn.only_holder_remembered, only_holder_remembers) {
            turn.proven_since.take_if(|_| only_holder_remembers);
        }
        turn.suspecting_since = suspicion.and(turn.suspecting_since.or(Some(now)));
        let rest = self.out.timing.cycle * figures::REST_CYCLES * u32::from(is_resting);
        let since = turn.suspecting_since.unwrap_or(now) + rest;
        match (office.campaign_mut(), turn.take(now, reason, &mut self.out)) {
            (Some(campaign), _) if campaign.epoch() >= Some(newest) => {}
            (Some(campaign), Some((suspicion, _))) if campaign.epoch().is_none() => {
                campaign.update(now, suspicion, &self.detector);
            }
            (Some(_), _) => office.give_up(),
            (None, Some((_, wait))) if now < since + wait => self.out.wake_at(since + wait),
            (None, Some((suspicion, _))) => {
                office.stand(Campaign::new(now, self.me, suspicion, newest, &self.out));
            }
            (None, None) => {}
        }
        let Some(campaign) = office.campaign_mut() else { return };
        campaign.is_out_of_touch = is_out_of_touch;
        let progress =
            campaign.step(clocks, now - since, &self.detector, &mut self.rng, &mut self.out);
        self.act_on(now, progress);
    }

    fn act_on(&mut self, now: LocalTime, progress: Progress) {
        let Member { office, turn, .. } = self.role.member_mut().expect("it stands");
        let elected_in = match progress {
            Progress::Running => return,
            Progress::Abandoned => {
                office.give_up();
                return self.out.wake_at(now);
            }
            Progress::Withdrawn(epoch) => {
                office.give_up();
                epoch
            }
            Progress::Won => {
                if let Some(ended) = office.win() {
                    self.out.tell(Event::Lost(ended.epoch, Closure::Fenced));
                }
                let epoch = office.term().expect("it has just won").epoch;
                self.out.tell(Event::Leased(epoch));
                epoch
            }
        };
        (self.elections.elected_in, self.elections.restarted) = (elected_in, Gateways::default());
        *turn = Turn::default();
        self.out.wake_at(now);
    }

    /// Whether no gateway has obeyed us, or anybody else, since we were last elected. Our links may carry
    /// votes and no commands, so the others go first. But gateways that have all restarted since may have
    /// obeyed us, and died before they said so.
    fn is_resting(&self, now: LocalTime) -> bool {
        let reach = self.detector.reach(now);
        let may_have_obeyed =
            !reach.is_empty() && reach.without(self.elections.restarted).is_empty();
        self.elections.elected_in > self.detector.newest_obeyed() && !may_have_obeyed
    }

    /// If we were the last to drive the gateways, and all have restarted since, only we have their
    /// states. We need no complaint to know that nobody drives, and that time is our lead on a lossy network.
    fn resumption(&self, now: LocalTime) -> Option<Suspicion> {
        let (epoch, reach) = (self.elections.elected_in, self.detector.reach(now));
        let was_last = epoch != Epoch::NONE
            && epoch == self.detector.newest_fence()
            && self.role.term().is_none()
            && !self.is_resting(now);
        let are_back = reach == self.out.roster.gateways && self.detector.have_all_restarted(now);
        (was_last && are_back).then(|| Suspicion::proven(epoch, reach, Cause::Vacant))
    }

    fn suspicion(&self, now: LocalTime, newest: Epoch) -> Option<Suspicion> {
        let for_all = |suspect, cause| Suspicion::proven(suspect, self.detector.reach(now), cause);
        if let Some(term) = self.role.term() {
            let is_outranked = newest.max(self.floor_to_meet(now)) > term.epoch;
            return is_outranked.then(|| for_all(term.epoch, Cause::Outranked));
        }
        let is_open = |&(epoch, at): &(Epoch, LocalTime)| {
            epoch >= self.detector.newest_obeyed()
                && now - at < figures::current_for(self.out.timing.cycle)
        };
        let invitation = self.role.member()?.invitation.filter(is_open);
        let mut failure = self
            .detector
            .suspicion(now)
            .filter(|it| !self.only_await_their_floors(now, it.unserved));
        if failure.is_some() && !self.log_has_leader && self.would_unseat_a_survivor(now) {
            failure = None;
        }
        invitation
            .map(|(epoch, _)| for_all(epoch, Cause::Handover))
            .or(failure.map(|it| self.with_all_that_will_lapse(now, it)))
    }

    /// A holder that says that it hears no majority keeps its gateways only until its lease runs out.
    /// They are no reason to put off an election, which would then come on top of the wait for that lease.
    fn with_all_that_will_lapse(&self, now: LocalTime, suspicion: Suspicion) -> Suspicion {
        let renewal = self.role.voter().and_then(|voter| voter.last_renewal(now, &self.out));
        let is_deaf = renewal.is_some_and(|Renewal { epoch, case, .. }| {
            epoch == self.detector.newest_obeyed()
                && !self.out.roster.voters.is_majority(case.present)
        });
        let unserved = if is_deaf { self.detector.reach(now) } else { suspicion.unserved };
        Suspicion { unserved, ..suspicion }
    }

    /// Candidates come forward one by one, beginning after the holder or the last that tried, and passing
    /// over the absent. So none is elected twice before each has had a turn.
    fn wait_for_turn(&self, now: LocalTime, suspicion: Suspicion) -> Duration {
        let Suspicion { suspect, cause, .. } = suspicion;
        if matches!(cause, Cause::Handover | Cause::Outranked) && !self.is_resting(now) {
            return Duration::ZERO;
        }
        // Gateways that have restarted have lost their states, which only their last holder has.
        let only_holder_remembers = self.detector.have_all_restarted(now);
        if only_holder_remembers && suspect.owner() == self.me && !self.is_resting(now) {
            return Duration::ZERO;
        }
        let head_start = self.out.timing.cycle * figures::HEAD_START_CYCLES;
        // A survivor goes first, because only it knows what was written to it. Its turn is long, until it has claimed.
        let newest = self.newest_epoch();
        let last = if suspect.is_token() || newest.is_token() { suspect } else { newest };
        let holder_is_next = last == Epoch::NONE || last.is_token();
        let present = self.present(now);
        let is_heard =
            |copy| self.out.links.link(copy).heard_at() > Some(now - self.out.timing.lease);
        let is_there = |copy| {
            if self.out.roster.voters.is_majority(present) {
                present.contains(copy)
            } else {
                is_heard(copy)
            }
        };
        let ahead = (ring_from(last.owner(), self.out.roster).skip(usize::from(!holder_is_next)))
            .take_while(|&copy| copy != self.me)
            .filter(|&copy| is_there(copy));
        let has_claimed = newest > suspect && newest.owner() == suspect.owner();
        let turn = if suspect.is_token() && !has_claimed {
            self.out.timing.renew
        } else {
            self.detector.response_timeout(now) * figures::TURN_TIMEOUTS
        };
        let last_of_all = u32::from(self.is_drained) * present.len() as u32;
        turn * (ahead.count() as u32 + last_of_all) + head_start * u32::from(only_holder_remembers)
    }

    /// The copies that vote for the holder, as far as we know.
    pub(super) fn present(&self, now: LocalTime) -> Copies {
        match (self.role.term(), self.role.voter()) {
            (Some(term), _) => term.present(now, &self.out),
            (None, Some(voter)) => voter
                .last_renewal(now, &self.out)
                .map(|renewal| renewal.case.present)
                .unwrap_or_default(),
            (None, None) => Copies::default(),
        }
    }
}

/// `first`, and then each other copy that may stand.
pub(super) fn ring_from(first: CopyId, roster: Roster) -> impl Iterator<Item = CopyId> + Clone {
    let voters = roster.voters.new.iter();
    [first]
        .into_iter()
        .chain(voters.clone().filter(move |&it| it > first))
        .chain(voters.filter(move |&it| it < first))
}
