//! One epoch as its holder sees it: asking for leases, and knowing when they have run out.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, GatewayId, LocalTime, NodeId, Now, Stamp};

use super::detector::Detector;
use super::quoting::Quoting;
use super::request::Request;
use super::stagger::Stagger;
use crate::certificate::Signers;
use crate::figures;
use crate::grants::{Release, Remainder};
use crate::message::Case;
use crate::outbox::Outbox;
use crate::{Certificate, Lease, Message, Quote, Report, Signature, Tenure, Token};

/// How many requests may be open at once. On a slow network the old ones finish first.
const MOST_REQUESTS: usize = 10;

#[derive(Debug)]
pub(super) struct Term {
    pub epoch: Epoch,
    voters: Signers,
    /// While the voters change, since when the old ones alone can have got no lease.
    joint_since: Option<baton_model::PatientTime>,
    pub release: Release,
    token: Option<Token>,
    /// The majority's promises, once they may be shown to the gateways.
    claim: Option<Certificate<Epoch>>,
    /// What the gateways had said before those promises were asked for.
    pub claimed_after: Vec<Quote>,
    next_fence: LocalTime,
    pub stagger: Stagger,
    /// Requests that lack votes, or whose votes do not count yet, oldest first.
    requests: VecDeque<Request>,
    granted: Option<Request>,
    granted_at: LocalTime,
    /// The earliest time for the next renewal.
    next_renewal: LocalTime,
    renewal_is_due: bool,
    /// The copies whose votes for the newest request cannot count.
    lost_votes: Copies,
    /// Whether a lease has passed since [`Self::joint_since`].
    pub has_changed_voters: bool,
    next_retry: LocalTime,
    quoting: Quoting,
    /// When each copy last voted.
    votes_at: Vec<Option<LocalTime>>,
}

impl Term {
    pub fn of_majority(now: LocalTime, pre_voted: LocalTime, epoch: Epoch, out: &Outbox) -> Self {
        Self {
            epoch,
            release: Release::Fence,
            voters: Signers::MostOf(out.roster.voters),
            joint_since: None,
            token: None,
            claim: None,
            claimed_after: Vec::new(),
            next_fence: now,
            stagger: Stagger::default(),
            requests: VecDeque::new(),
            granted: None,
            granted_at: now,
            next_renewal: now,
            renewal_is_due: false,
            lost_votes: Copies::default(),
            has_changed_voters: false,
            next_retry: now,
            quoting: Quoting::new(now, pre_voted, out),
            votes_at: vec![None; baton_model::Roster::MOST_COPIES],
        }
    }

    pub fn of_token(now: LocalTime, token: Token, out: &Outbox) -> Self {
        let (epoch, voters) = (token.terms.epoch, token.terms.voters());
        Self { voters, token: Some(token), ..Self::of_majority(now, now, epoch, out) }
    }

    /// From now on, every gateway that shows a lower fence is sent this claim.
    pub fn fence_with(&mut self, claim: &Certificate<Epoch>) {
        self.claim.get_or_insert_with(|| claim.clone());
    }

    /// When our newest lease ends, counted from when we asked for it.
    pub fn leased_until(&self, out: &Outbox) -> Option<LocalTime> {
        self.granted.as_ref().map(|granted| granted.at + out.timing.usable_lease())
    }

    /// When we asked for our newest lease, if we had it already at that time.
    pub fn asked_for_lease_held_at(&self, time: LocalTime) -> Option<LocalTime> {
        let granted = self.granted.as_ref()?;
        (self.granted_at < time).then_some(granted.at)
    }

    pub fn is_leased(&self, now: LocalTime, out: &Outbox) -> bool {
        self.leased_until(out).is_some_and(|until| now < until)
    }

    /// The certificate to send to a gateway that last sent `report`, if we may command it.
    pub fn permit(
        &self,
        now: LocalTime,
        report: &Report,
        out: &Outbox,
    ) -> Option<&Certificate<Lease>> {
        let certificate = &self.granted.as_ref()?.certificate;
        let floor =
            if self.token.is_some() { Epoch::default() } else { report.floor.unwrap_or_default() };
        let may = self.is_leased(now, out) && report.quote.fence.max(floor) <= self.epoch;
        (may && certificate.body.quote_of_life(&report.quote).is_some()).then_some(certificate)
    }

    /// The copies that have voted lately.
    pub fn present(&self, now: LocalTime, out: &Outbox) -> Copies {
        // A renewal waits for a scan, however often the file asks for one.
        let interval = out.timing.renew.max(out.timing.cycle);
        let lately = |at: LocalTime| now - at < interval * figures::ABSENT_RENEWALS;
        out.roster
            .copy_ids()
            .filter(|copy| self.votes_at[copy.index()].is_some_and(lately))
            .collect()
    }

    /// A renewal waits for a gateway to confirm a command. So a holder whose cycles do not complete,
    /// or do not arrive, lets its lease run out; and the stamp that it quotes is a fresh one.
    pub fn handle_report(&mut self, now: LocalTime, report: &Report, detector: &Detector) {
        let confirms = report.quote.fence == self.epoch && detector.shows_service(report);
        self.renewal_is_due |= confirms && now >= self.next_renewal;
    }

    /// The requests that are still gathering votes, or waiting for them to count.
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter()
    }

    /// Until some gateway has obeyed this epoch, a copy's vote must be from a [tenure](crate::lives) older than the request.
    pub fn may_count(
        &mut self,
        from: NodeId,
        asked: Stamp,
        tenure: Option<Tenure>,
        detector: &Detector,
    ) -> bool {
        let NodeId::Copy(copy) = from else { return true };
        let is_void = |request: &Request| {
            request.certificate.body.asked == asked
                && request.tenures.get(&copy) != tenure.as_ref()
                && detector.newest_obeyed() < self.epoch
        };
        let counts = !self.requests.iter().any(is_void);
        if self.requests.back().is_some_and(is_void) {
            self.handle_new_tenure(copy);
        }
        counts
    }

    /// From now on a majority is one of these. A vote that has come binds its voter as much as before.
    pub fn count_by(&mut self, voters: baton_model::Voters) {
        (self.voters, self.joint_since, self.has_changed_voters) =
            (Signers::MostOf(voters), None, false);
        for it in self.requests.iter_mut().chain(&mut self.granted) {
            it.informed = Copies::default();
        }
    }

    /// This copy knew of the newest voters when it signed that request.
    pub fn note_informed(&mut self, from: NodeId, asked: Stamp) {
        let NodeId::Copy(from) = from else { return };
        let request = self.requests.iter_mut().find(|it| it.certificate.body.asked == asked);
        if let Some(it) = request {
            it.informed.insert(from);
        }
    }

    /// Most of the old voters refuse their own set once they know of the new, and a gateway that knows tells any of them that
    /// restarts. One lease later, the new voters have signed for all that may still be obeyed.
    fn watch_change_of_voters(&mut self, now: Now, detector: &Detector, out: &Outbox) {
        let voters = out.roster.voters;
        let knows = |it: &Report| {
            it.voters == voters.number && it.quote.fence == self.epoch && detector.shows_service(it)
        };
        if voters.are_joint()
            && self.granted.as_ref().is_some_and(|it| voters.is_majority(it.informed))
            && detector.audible(now.local).any(|it| knows(&it.report))
        {
            self.has_changed_voters =
                now.patient - *self.joint_since.get_or_insert(now.patient) >= out.timing.lease;
        }
    }

    /// A voter says beforehand what its next vote would show.
    pub fn handle_new_tenure(&mut self, from: CopyId) {
        if self.requests.back().is_some_and(|it| !it.certificate.has(from.into())) {
            self.lost_votes.insert(from);
        }
    }

    pub fn handle_vote(
        &mut self,
        now: Now,
        from: NodeId,
        asked: Stamp,
        signature: Signature,
        remainders: &[Remainder],
        detector: &Detector,
    ) {
        let is_asked = |request: &Request| request.certificate.body.asked == asked;
        let request = self.requests.iter_mut().find(|request| is_asked(request));
        if let NodeId::Copy(copy) = from
            && (request.is_some() || self.granted.as_ref().is_some_and(is_asked))
        {
            self.votes_at[copy.index()] = Some(now.local);
        }
        if let Some(request) = request
            && self.voters.nodes().any(|it| it == from)
        {
            request.add_vote(now.patient, from, signature, remainders, detector);
            self.take_up(now, detector);
        }
    }

    /// Takes up the newest certificate in which enough votes count. Returns how long the nearest must
    /// wait for that, which is zero if one was taken up.
    fn take_up(&mut self, now: Now, detector: &Detector) -> Option<Duration> {
        let waits = self.requests.iter().enumerate().rev().filter_map(|(position, request)| {
            Some((position, request.wait(now, self.voters, self.release, detector)?))
        });
        let (position, wait) = waits.min_by_key(|&(_, wait)| wait)?;
        if wait.is_zero() {
            self.granted = self.requests.drain(..=position).next_back();
            self.granted_at = now.local;
        }
        Some(wait)
    }

    /// Does what is due.
    pub fn step(
        &mut self,
        now: Now,
        detector: &Detector,
        rng: &mut fastrand::Rng,
        out: &mut Outbox,
    ) {
        if let Some(wait) = self.take_up(now, detector) {
            out.wake_at(now.local + wait);
        }
        self.watch_change_of_voters(now, detector, out);
        self.fence(now.local, detector, out);
        self.renew(now.local, detector, rng, out);
    }

    /// Asks for a new lease if one is due, or asks again for the last. A term is *starting* until it
    /// has a lease and some gateway has obeyed it.
    fn renew(
        &mut self,
        now: LocalTime,
        detector: &Detector,
        rng: &mut fastrand::Rng,
        out: &mut Outbox,
    ) {
        let is_starting = detector.newest_obeyed() < self.epoch || !self.is_leased(now, out);
        let Some(quotes) = self.quotes(now, is_starting, detector, out) else { return };
        let is_due = !self.is_unanswered(now, figures::UNANSWERED_TIMEOUTS, detector, out)
            && std::mem::take(&mut self.renewal_is_due)
            || self.cannot_wait(now, is_starting, &quotes, detector, out);
        if is_due && !quotes.is_empty() {
            self.begin_request(now, quotes, out);
            // The next report after this time brings the renewal. Jitter keeps lines out of step.
            let interval = detector.renewal_interval(now);
            let early = out.timing.cycle.min(interval).mul_f64(rng.f64());
            self.next_renewal = now + (interval - early);
        }
        let retry = if is_starting { detector.retry(now) } else { out.timing.retry };
        if !self.requests.is_empty() && out.fires(now, &mut self.next_retry, retry) {
            let asked = if self.granted.is_none() { figures::FIRST_REQUESTS } else { 1 };
            for request in self.requests.iter().rev().take(asked) {
                self.ask(now, &request.certificate, detector, out);
            }
        }
    }

    /// Whether our latest requests have lacked their votes for a round trip and so many response timeouts.
    /// The voters may hear us though we do not hear them, and each new request would then bind them for
    /// another lease, to no purpose but to delay our successor.
    fn is_unanswered(
        &self,
        now: LocalTime,
        timeouts: u32,
        detector: &Detector,
        out: &Outbox,
    ) -> bool {
        let patience = out.round_trip(now) + detector.response_timeout(now) * timeouts;
        self.unanswered_for(now) >= Some(patience)
    }

    /// Whether they have lacked them for so long that the lease would be of no use.
    pub fn has_waited_too_long(&self, now: LocalTime, out: &Outbox) -> bool {
        self.unanswered_for(now) >= Some(figures::longest_unanswered(&out.timing))
    }

    /// For how long our latest requests have lacked their votes, if the last does.
    fn unanswered_for(&self, now: LocalTime) -> Option<Duration> {
        let lacks_votes = |it: &&Request| !it.certificate.has_enough(self.voters);
        self.requests.iter().rev().take_while(lacks_votes).last().map(|oldest| now - oldest.at)
    }

    /// Whether to ask for a lease ahead of the next renewal.
    fn cannot_wait(
        &self,
        now: LocalTime,
        is_starting: bool,
        quotes: &[Quote],
        detector: &Detector,
        out: &Outbox,
    ) -> bool {
        let Some(newest) = self.newest_request() else { return true };
        // If we hear too few to win it, a new request would only bind the voters that we do not hear.
        let is_lost = |it| matches!(it, NodeId::Copy(copy) if self.lost_votes.contains(copy));
        let heard = self.voters.nodes().filter(|&it| newest.certificate.has(it) || is_lost(it));
        if !newest.certificate.has_enough(self.voters) && self.voters.are_enough(heard) {
            return true;
        }
        let (lease, age) = (&newest.certificate.body, now - newest.at);
        let meets =
            |news: &dyn Fn(&Quote) -> bool| age >= out.timing.retry && quotes.iter().any(news);
        let meets_newcomer = meets(&|quote| lease.quote_of_life(quote).is_none());
        let stale = age + out.timing.cycle.mul_f64(figures::STALE_QUOTE_CYCLES);
        let is_back = |fresh: &Quote| {
            let rest = detector.last_heard(fresh.gateway).map(|it| it.report.rest);
            let stale = Some(stale + rest.unwrap_or_default());
            lease.quote_of_life(fresh).is_some_and(|old| fresh.stamp.since(old.stamp) > stale)
        };
        if is_starting {
            // A survivor's voters are gateways, which say nothing until they may sign.
            let may_be_deaf = self.token.is_none()
                && self.is_unanswered(now, figures::UNANSWERED_TIMEOUTS, detector, out);
            let is_due = age >= out.timing.cycle && !may_be_deaf;
            meets_newcomer || is_due || has_just_fenced(lease, quotes)
        } else {
            let is_deaf = self.is_unanswered(now, figures::DEAF_TIMEOUTS, detector, out);
            (meets_newcomer || meets(&is_back) && !is_deaf)
                && !detector.served(now, |epoch| epoch == self.epoch).is_empty()
        }
    }

    fn begin_request(&mut self, now: LocalTime, quotes: Vec<Quote>, out: &Outbox) {
        let lease = Lease { epoch: self.epoch, asked: self.unused_stamp(now, out), quotes };
        let request = Request::new(now, lease, out.lives.heard.clone());
        if self.requests.len() == MOST_REQUESTS {
            self.requests.pop_front();
        }
        self.requests.push_back(request);
        (self.next_retry, self.lost_votes) = (now, Copies::default());
    }

    fn newest_request(&self) -> Option<&Request> {
        self.requests.back().or(self.granted.as_ref())
    }

    fn fence(&mut self, now: LocalTime, detector: &Detector, out: &mut Outbox) {
        if self.stagger.advance(now, out) {
            self.next_fence = now;
        }
        let unfenced = detector.unfenced(now, self.epoch).without(self.stagger.waiting());
        if let Some(claim) = self.claim.as_ref()
            && !unfenced.is_empty()
            && out.fires(now, &mut self.next_fence, detector.retry(now))
        {
            for gateway in unfenced.iter() {
                out.send(gateway, Message::Fence(claim.clone(), self.date(gateway, detector)));
            }
        }
    }

    /// The gateway's newest stamp from before a majority last spoke for this epoch. Once any gateway has obeyed it, no
    /// majority can forget it, and any stamp will do.
    fn date(&self, gateway: GatewayId, detector: &Detector) -> Option<Stamp> {
        let newest = detector.last_heard(gateway)?.report.quote.stamp;
        if detector.newest_obeyed() >= self.epoch {
            return Some(newest);
        }
        let leases = self.requests.iter().chain(&self.granted).map(|it| &it.certificate);
        let signed = leases.filter(|lease| lease.has_enough(self.voters));
        let quotes = signed.flat_map(|lease| &lease.body.quotes).chain(&self.claimed_after);
        quotes
            .map(|it| it.stamp)
            .filter(|it| it.boot() == newest.boot())
            .max_by_key(|it| it.millis())
    }

    /// A stamp names its request, so two must differ even on a clock that stands still.
    fn unused_stamp(&self, now: LocalTime, out: &Outbox) -> Stamp {
        match self.newest_request().map(|request| request.certificate.body.asked) {
            Some(last) if !last.precedes(out.stamp(now)) => last.next(),
            _ => out.stamp(now),
        }
    }

    /// What a new lease would quote, or `None` if there is no use in asking.
    fn quotes(
        &mut self,
        now: LocalTime,
        is_starting: bool,
        detector: &Detector,
        out: &mut Outbox,
    ) -> Option<Vec<Quote>> {
        if let Some(token) = &self.token {
            let is_named = |quote: &Quote| token.terms.stamp_of(quote.gateway).is_some();
            let quotes: Vec<_> = detector.quotes(now).into_iter().filter(is_named).collect();
            // Every one must sign. Without that, the others' signatures would only hold up a majority.
            return (quotes.len() == token.terms.stamps.len()).then_some(quotes);
        }
        let asked = self.requests.back().or(self.granted.as_ref());
        let asked = asked.map(|request| &request.certificate.body);
        let mut quotes = self.quoting.quotes(now, is_starting, asked, detector, out)?;
        // A grant for a gateway that needs a later era is of no use, and would hold up that era everywhere.
        let floor = |quote: &Quote| detector.last_heard(quote.gateway)?.report.floor;
        quotes.retain(|quote| floor(quote).is_some_and(|floor| floor <= self.epoch));
        Some(quotes)
    }

    fn ask(
        &self,
        now: LocalTime,
        certificate: &Certificate<Lease>,
        detector: &Detector,
        out: &mut Outbox,
    ) {
        let case = Case {
            release: self.release,
            reach: detector.reach(now),
            serving: detector.served(now, |epoch| epoch == self.epoch),
            present: self.present(now, out),
            round_trip: out.majority_round_trip(now),
            voters: out.roster.voters.number,
            has_changed_voters: self.has_changed_voters,
        };
        // A newcomer signs too, which shows that it could vote.
        let is_asked = |node| match self.voters {
            Signers::AllOf(_) => self.voters.nodes().any(|it| it == node),
            _ => matches!(node, NodeId::Copy(_)),
        };
        for voter in out.roster.node_ids().filter(|&it| is_asked(it) && !certificate.has(it)) {
            let lease = certificate.body.clone();
            match &self.token {
                Some(token) => {
                    out.send(voter, Message::Cosign { lease, token: Box::new(token.clone()) })
                }
                None => out.ask(now, voter, |sent| Message::Renew { lease, sent, case }),
            }
        }
    }
}

/// Whether every gateway now shows the lease's epoch as its fence, which the lease does not say. A
/// gateway that has co-signed for a token obeys only a lease that does.
fn has_just_fenced(lease: &Lease, quotes: &[Quote]) -> bool {
    let all_fenced = |quotes: &[Quote]| quotes.iter().all(|quote| quote.fence >= lease.epoch);
    all_fenced(quotes) && !all_fenced(&lease.quotes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{A, B, G1, OURS, THEIRS, at, epoch, line, ms, quote, seal_of};

    #[test]
    fn every_certificate_waits_for_its_own_votes() {
        let (out, detector) =
            (Outbox::new(&line(), A.into(), OURS, seal_of(A)), Detector::new(&line(), A));
        let mut term = Term::of_majority(at(0).local, at(0).local, epoch(2, A), &out);
        let quote = quote(THEIRS, 0, epoch(1, B));
        let older =
            Remainder { epoch: epoch(1, B), gateway: G1, stamp: quote.stamp, left: ms(500) };
        for (now, remainders) in [(at(0), &[][..]), (at(100), &[older])] {
            term.begin_request(now.local, vec![quote], &out);
            let (asked, signature) = (out.stamp(now.local), out.sign(&term.epoch));
            for voter in [A, B] {
                term.handle_vote(now, voter.into(), asked, signature, remainders, &detector);
            }
            assert_eq!(term.granted.as_ref().unwrap().at, at(0).local);
        }
        term.take_up(at(600), &detector);
        assert_eq!(term.granted.unwrap().at, at(100).local);
    }

    #[test]
    fn a_void_vote_brings_a_new_request_only_if_that_could_be_won() {
        let line = baton_model::example(5);
        let (out, detector) =
            (Outbox::new(&line, A.into(), OURS, seal_of(A)), Detector::new(&line, A));
        let mut term = Term::of_majority(at(0).local, at(0).local, epoch(2, A), &out);
        let quotes = [quote(THEIRS, 0, epoch(1, B))];
        term.begin_request(at(0).local, quotes.into(), &out);
        term.handle_vote(
            at(0),
            A.into(),
            out.stamp(at(0).local),
            out.sign(&term.epoch),
            &[],
            &detector,
        );
        let asks_anew = [B, CopyId(2)].map(|restarted| {
            term.handle_new_tenure(restarted);
            term.cannot_wait(at(900).local, true, &quotes, &detector, &out)
        });
        assert_eq!(asks_anew, [false, true]);
    }
}
