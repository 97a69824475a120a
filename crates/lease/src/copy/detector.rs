//! What a copy hears from the gateways, and when that is reason to take the line.
//!
//! Only complaints that were *received* count. Silence says as much about the listener as about
//! the holder, so a deaf copy suspects nobody, and neither does anyone after a blackout of the whole
//! network: the holder hears the first complaint when the others do, and answers it.

use std::time::Duration;

use baton_model::{
    CopyId, Epoch, GatewayId, Gateways, Line, LocalTime, Now, Pair, PatientTime, Stamp, Takeover,
    Timing,
};

use super::Cause;
use crate::figures;
use crate::{Quote, Report};

#[derive(Debug)]
pub(super) struct Detector {
    me: CopyId,
    timing: Timing,
    takeover: Takeover,
    gateways: Vec<Option<Heard>>,
    pairs: Vec<Pair>,
    newest_fence: Epoch,
    /// The newest epoch that any gateway has been seen to obey, and when that was first seen.
    newest_obeyed: Epoch,
    newest_obeyed_since: LocalTime,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Heard {
    pub report: Report,
    pub at: LocalTime,
    pub patiently_at: PatientTime,
    /// When it last showed that it hears us, by an echo, our fence or obeying us.
    heard_us_at: Option<LocalTime>,
    complaints: u32,
    first_complaint_at: LocalTime,
}

/// A reason to replace an epoch.
#[derive(Clone, Copy, Debug)]
pub(super) struct Suspicion {
    pub suspect: Epoch,
    pub unserved: Gateways,
    pub cause: Cause,
    /// If not, it soon may be, and it is time to ask for pre-votes.
    pub is_proven: bool,
}

impl Heard {
    /// Orders the states of two partners.
    pub fn progress(&self) -> Option<(Epoch, u64)> {
        self.report.pair?.committed.map(|committed| (committed.epoch, committed.cycle))
    }
}

/// How much it takes to suspect the holder.
#[derive(Clone, Copy, Debug)]
struct Evidence {
    /// The complaints of most gateways, all together, and the time since their scans.
    complaints: u32,
    span: Duration,
    /// For how long one gateway must complain by itself.
    lone_span: Duration,
}

impl Evidence {
    /// So much less that a pre-vote which begins on it is over when the rest has come.
    fn hint(self, cycle: Duration) -> Self {
        let lone_span = cycle * (figures::LONE_LINK_CYCLES / 2);
        Self { complaints: self.complaints / 2, span: self.span / 2, lone_span }
    }
}

impl Suspicion {
    pub fn proven(suspect: Epoch, unserved: Gateways, cause: Cause) -> Self {
        Self { suspect, unserved, cause, is_proven: true }
    }
}

impl Detector {
    pub fn new(line: &Line, me: CopyId) -> Self {
        Self {
            me,
            timing: line.timing,
            takeover: line.takeover,
            gateways: vec![None; GatewayId::SLOTS],
            pairs: line.pairs().collect(),
            newest_fence: Epoch::NONE,
            newest_obeyed: Epoch::NONE,
            newest_obeyed_since: LocalTime::default(),
        }
    }

    pub fn revise(&mut self, line: &Line) {
        (self.timing, self.takeover) = (line.timing, line.takeover);
        self.pairs = line.pairs().collect();
        for (slot, heard) in self.gateways.iter_mut().enumerate() {
            heard.take_if(|_| line.gateways.get(slot).is_none());
        }
    }

    /// Returns whether the report is news, rather than a repeat or a straggler.
    pub fn hear(&mut self, Now { local: now, patient }: Now, report: Report) -> bool {
        let slot = &mut self.gateways[report.quote.gateway.index()];
        let stamp = report.quote.stamp;
        let last = slot.filter(|last| last.report.quote.stamp.boot() == stamp.boot());
        if last.is_some_and(|last| last.report == report || stamp.precedes(last.report.quote.stamp))
        {
            return false;
        }
        // Lives have no order, but each begins with a long silence, and fences rise. So while we
        // hear one life, another that has come no further is a straggler.
        let progress = |report: Report| (report.quote.fence, report.ready);
        let is_current = |other: Heard| {
            now - other.at < self.timing.cycle * figures::CURRENT_CYCLES
                && progress(other.report) >= progress(report)
        };
        if last.is_none() && slot.is_some_and(is_current) {
            return false;
        }
        let earlier = last.and_then(|last| Some((last, last.report.complaint?)));
        let (complaints, first_complaint_at) = match (report.complaint, earlier) {
            (None, _) => (0, now),
            (Some(this), Some((last, that))) if this.outage == that.outage => {
                (last.complaints + u32::from(this.number != that.number), last.first_complaint_at)
            }
            _ => (1, now),
        };
        let orders =
            |report: Report| (report.quote.fence, report.pair.and_then(|it| it.stood_down));
        let is_just_fenced = last.is_some_and(|last| orders(last.report) < orders(report));
        let obeyed_at = report.idle.map(|idle| now - idle).max(is_just_fenced.then_some(now));
        let obeyed_us_at = obeyed_at.filter(|_| report.quote.fence.owner() == self.me);
        let heard_us_at = last.and_then(|last| last.heard_us_at).max(obeyed_us_at);
        *slot = Some(Heard {
            report,
            at: now,
            patiently_at: patient,
            heard_us_at,
            complaints,
            first_complaint_at,
        });
        self.newest_fence = self.newest_fence.max(report.quote.fence);
        if report.idle.is_some() && report.quote.fence > self.newest_obeyed {
            (self.newest_obeyed, self.newest_obeyed_since) = (report.quote.fence, now);
        }
        true
    }

    /// The gateway has answered a probe.
    pub fn hear_echo(&mut self, now: LocalTime, from: GatewayId) {
        if let Some(heard) = &mut self.gateways[from.index()] {
            heard.heard_us_at = Some(now);
        }
    }

    pub fn newest_fence(&self) -> Epoch {
        self.newest_fence
    }

    pub fn newest_obeyed(&self) -> Epoch {
        self.newest_obeyed
    }

    /// When we first saw the newest obeyed epoch at work, if that is this one or a later.
    pub fn obeyed_since(&self, epoch: Epoch) -> Option<LocalTime> {
        (self.newest_obeyed >= epoch).then_some(self.newest_obeyed_since)
    }

    pub fn last_heard(&self, gateway: GatewayId) -> Option<&Heard> {
        self.gateways.get(gateway.index())?.as_ref()
    }

    /// By when the gateway will surely have stopped obeying a lease that counts from this stamp.
    /// That is a lease from now at the latest. But a stamp that we have heard was issued before we
    /// heard it, and says how far the gateway's clock then had to go.
    pub fn closes_by(&self, now: PatientTime, gateway: GatewayId, stamp: Stamp) -> PatientTime {
        let timing = &self.timing;
        let by_hearing = self.last_heard(gateway).and_then(|heard| {
            let heard_stamp = heard.report.quote.stamp;
            let (ahead, behind) = (stamp.since(heard_stamp)?, heard_stamp.since(stamp)?);
            let to_go = (timing.lease + timing.on_another_clock(ahead))
                .saturating_sub(timing.on_another_clock(behind));
            (ahead <= timing.cycle * 2).then(|| heard.patiently_at + to_go)
        });
        let latest = now + timing.lease;
        by_hearing.map_or(latest, |time| time.min(latest))
    }

    /// The gateways heard lately, those that are still starting included.
    pub fn audible(&self, now: LocalTime) -> impl Iterator<Item = &Heard> + Clone {
        let lately = self.timing.cycle * figures::DOWN_CYCLES;
        self.gateways.iter().flatten().filter(move |heard| now - heard.at < lately)
    }

    /// The gateways heard lately that are ready for commands, idle partners included.
    fn all_ready(&self, now: LocalTime) -> impl Iterator<Item = &Heard> + Clone {
        self.audible(now).filter(|heard| heard.report.ready)
    }

    /// Those of them that count. An idle partner has no commands, and that is nobody's failure.
    fn ready(&self, now: LocalTime) -> impl Iterator<Item = &Heard> + Clone {
        let idle = self.pairs.iter().filter_map(|&pair| Some(pair.other(self.one_of(now, pair)?)));
        let idle: Gateways = idle.collect();
        self.all_ready(now).filter(move |heard| !idle.contains(heard.report.quote.gateway))
    }

    /// The gateway that stands for a pair: of those in reach, the one with the later state.
    pub fn one_of(&self, now: LocalTime, pair: Pair) -> Option<GatewayId> {
        let lately = self.timing.cycle * figures::DOWN_CYCLES;
        let heard = pair.both().into_iter().rev().filter_map(|gateway| self.last_heard(gateway));
        let ready = heard.filter(|heard| heard.report.ready && now - heard.at < lately);
        ready.max_by_key(|heard| heard.progress()).map(|heard| heard.report.quote.gateway)
    }

    /// The gateways in reach, idle partners included.
    pub fn in_reach(&self, now: LocalTime) -> Gateways {
        self.all_ready(now).map(|heard| heard.report.quote.gateway).collect()
    }

    pub fn reach(&self, now: LocalTime) -> Gateways {
        self.those(now, |_| true)
    }

    /// The gateways in reach whose fence is below `epoch`.
    pub fn unfenced(&self, now: LocalTime, epoch: Epoch) -> Gateways {
        let quotes = self.all_ready(now).map(|heard| heard.report.quote);
        quotes.filter(|quote| quote.fence < epoch).map(|quote| quote.gateway).collect()
    }

    /// The gateways in reach that said they had just obeyed an epoch that passes the test.
    pub fn served(&self, now: LocalTime, by: impl Fn(Epoch) -> bool) -> Gateways {
        self.those(now, |heard| self.shows_service(&heard.report) && by(heard.report.quote.fence))
    }

    /// Whether every gateway in reach has that epoch's window open.
    pub fn all_obey(&self, now: LocalTime, epoch: Epoch) -> bool {
        let obeying =
            self.those(now, |it| it.report.quote.fence == epoch && it.report.idle.is_some());
        !obeying.is_empty() && obeying == self.reach(now)
    }

    /// The gateways that have shown, since that time, that they hear us. One that we hear may be deaf.
    pub fn listening(&self, since: LocalTime) -> Gateways {
        let listening = self.gateways.iter().flatten().filter(|h| h.heard_us_at >= Some(since));
        listening.map(|heard| heard.report.quote.gateway).collect()
    }

    /// Whether we hear another life of the quoted gateway now.
    pub fn has_outlived(&self, now: LocalTime, quote: &Quote) -> bool {
        let mut ours = self.audible(now).map(|heard| heard.report.quote);
        ours.any(|ours| ours.gateway == quote.gateway && ours.stamp.boot() != quote.stamp.boot())
    }

    pub fn shows_service(&self, report: &Report) -> bool {
        report.idle.is_some_and(|idle| idle < self.timing.cycle * figures::MISSED_CYCLES)
    }

    /// The newest quote of each gateway whose stamp could still be worth a lease.
    pub fn quotes(&self, now: LocalTime) -> Vec<Quote> {
        let usable = |heard: &&Heard| now - heard.at < self.timing.usable_lease();
        self.gateways.iter().flatten().filter(usable).map(|heard| heard.report.quote).collect()
    }

    /// How long an answer takes on this network, at the slowest gateway.
    fn measured_timeout(&self, now: LocalTime) -> Duration {
        let slowest = self.ready(now).map(|heard| heard.report.response_timeout).max();
        slowest.unwrap_or_default().min(self.timing.cycle)
    }

    /// The same, with an allowance for schedulers.
    pub fn response_timeout(&self, now: LocalTime) -> Duration {
        self.measured_timeout(now).max(figures::shortest_round_trip(self.timing.cycle))
    }

    pub fn is_quiet(&self, now: LocalTime) -> bool {
        figures::is_quiet(self.response_timeout(now), self.timing.cycle)
    }

    /// How often to renew. A slow network spends part of each lease in delivering it, so that less is
    /// left to outlast a burst of loss. Renewing sooner gives that time back.
    pub fn renewal_interval(&self, now: LocalTime) -> Duration {
        let Timing { cycle, renew, .. } = self.timing;
        if figures::is_slow(self.response_timeout(now), cycle) { renew / 2 } else { renew }
    }

    /// How long before a grant ends a takeover goes ahead as if it had.
    /// Waiting for the very end would add that time to the gap.
    pub fn lead(&self, now: LocalTime) -> Duration {
        self.response_timeout(now) * figures::LEAD_TIMEOUTS
    }

    /// How soon to repeat a question on which a takeover has waited `since` then.
    pub fn retry(&self, now: LocalTime, since: LocalTime) -> Duration {
        let timeout = self.measured_timeout(now) / figures::QUESTIONS_PER_RETRY;
        figures::retry(timeout, now - since, self.timing.cycle).min(self.timing.retry)
    }

    /// Why the line should change hands, if it should, or soon may. Our grants for the `bound` gateways stand.
    pub fn suspicion(&self, now: LocalTime, bound: Gateways) -> Option<Suspicion> {
        let proof = Evidence {
            complaints: figures::CONVINCING_COMPLAINTS,
            span: match bound.iter().any(|gateway| self.is_missed(now, gateway)) {
                true => figures::patience_when_waiting(&self.timing),
                false => self.patience(now),
            },
            lone_span: self.timing.cycle * figures::LONE_LINK_CYCLES,
        };
        let early = || {
            let suspicion = self.suspicion_on(now, proof.hint(self.timing.cycle))?;
            Some(Suspicion { is_proven: false, ..suspicion })
        };
        self.suspicion_on(now, proof).or_else(early)
    }

    /// Whether a report is overdue from a gateway that we have heard. No fence may reach it.
    fn is_missed(&self, now: LocalTime, gateway: GatewayId) -> bool {
        let due = self.timing.cycle + self.measured_timeout(now) * figures::MISSED_TIMEOUTS;
        self.last_heard(gateway).is_some_and(|heard| now - heard.at > due)
    }

    /// How late the holder has lately been at most gateways. One's slow answer may be its own doing.
    fn patience(&self, now: LocalTime) -> Duration {
        let mut each: Vec<_> = self.ready(now).map(|heard| heard.report.patience).collect();
        each.sort_unstable();
        each.get(each.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// The gateways from which so many complaints in a row have come, over at least that span.
    fn complaining(&self, now: LocalTime, count: u32, span: Duration) -> Gateways {
        self.those(now, |it| it.complaints >= count && it.at - it.first_complaint_at >= span)
    }

    /// The gateways that the holder is failing, and whether they are most. The more of them agree,
    /// the fewer complaints it takes of each.
    fn unserved(&self, now: LocalTime, enough: Evidence) -> (Gateways, bool) {
        let span = match self.takeover {
            Takeover::Fence => enough.span.saturating_sub(self.measured_timeout(now)),
            Takeover::Wait => figures::patience_when_waiting(&self.timing),
        };
        let each =
            |count: usize| enough.complaints.div_ceil(figures::FEWEST_WITNESSES.max(count as u32));
        let among = |count| self.complaining(now, each(count), span);
        let all = self.reach(now).len();
        let most = (all / 2 + 1..=all).rev().find(|&count| among(count).len() >= count);
        (among(most.unwrap_or(all)), most.is_some())
    }

    /// The suspicion, if this much evidence is enough.
    fn suspicion_on(&self, now: LocalTime, enough: Evidence) -> Option<Suspicion> {
        let suspect = self.ready(now).map(|heard| heard.report.quote.fence).max()?;
        let reach = self.reach(now);
        if suspect.is_token() {
            return Some(Suspicion::proven(suspect, reach, Cause::MajorityReturned));
        }
        let (unserved, most_are_unserved) = self.unserved(now, enough);
        let unserved_for = |span| self.complaining(now, enough.complaints / 4, span);
        let span = enough.lone_span;
        let lost = unserved_for(span);
        let is_one_lost = (1..reach.len()).contains(&lost.len());
        // Complaints of a dead holder begin unevenly, so haste needs a sign that it lives.
        let lately = unserved_for(span / 2);
        let are_two_lost =
            lately.len() > 1 && !self.served(now, |_| true).without(lately).is_empty();
        let cause = if most_are_unserved && self.ready(now).all(|h| h.report.idle.is_none()) {
            Cause::Vacant
        } else if is_one_lost || are_two_lost {
            Cause::GatewaysLost
        } else {
            most_are_unserved.then_some(Cause::HolderFailed)?
        };
        // A lost gateway may be deaf to every copy, and then the others' passing losses must not
        // make it seem that a successor would do better.
        let are_others_passing = is_one_lost && lately != reach && !self.is_quiet(now);
        Some(Suspicion::proven(suspect, if are_others_passing { lost } else { unserved }, cause))
    }

    fn those(&self, now: LocalTime, test: impl Fn(&Heard) -> bool) -> Gateways {
        self.ready(now).filter(|heard| test(heard)).map(|h| h.report.quote.gateway).collect()
    }
}
