//! What a copy hears from the gateways, and when that is reason to take the line.
//!
//! Only complaints that were *received* count. Silence says as much about the listener as about
//! the holder, so a deaf copy suspects nobody, and neither does anyone after a blackout of the whole
//! network: the holder hears the first complaint when the others do, and answers it.

use std::time::Duration;

use baton_model::{
    BootId, CopyId, Duty, Epoch, GatewayId, Gateways, Line, LocalTime, Now, PatientTime, Stamp,
    Takeover, Timing,
};

use super::Cause;
use super::accounts::Accounts;
use super::departures::Departures;
use crate::figures;
use crate::{Complaint, Quote, Report};

#[derive(Debug)]
pub(super) struct Detector {
    me: CopyId,
    timing: Timing,
    takeover: Takeover,
    gateways: Vec<Option<Heard>>,
    partners: Vec<Option<GatewayId>>,
    /// The last that we heard of the life before each of those.
    earlier_lives: Vec<Option<Heard>>,
    pub departures: Departures,
    pub accounts: Accounts,
    newest_fence: Epoch,
    /// The newest epoch that any gateway has been seen to obey, and when that was first seen.
    newest_obeyed: Epoch,
    newest_obeyed_since: LocalTime,
    /// When a gateway's reports last skipped a cycle.
    missed_report_at: Option<LocalTime>,
    /// The round trip, while a queue stands. Complaints that are no longer show only the queue.
    pub queued: Duration,
    /// The same, whether one stands or not.
    pub round_trip: Duration,
    /// For how long none of our probes has been answered. Loss spares some of them, and a queue none.
    pub unanswered: Duration,
    pub is_narrow: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Heard {
    pub report: Report,
    pub at: LocalTime,
    /// The end of any rest that it has announced, or when we then asked it something.
    silent_from: LocalTime,
    patiently_at: PatientTime,
    /// When it last showed that it hears us, by an echo, our fence, or taking our command.
    pub heard_us_at: Option<LocalTime>,
    /// Whether we knew an earlier life of it, and nobody has fenced or driven this one.
    is_just_restarted: bool,
    outage: Option<Outage>,
    /// How long it had gone without a command, if we have seen this life have one.
    uncommanded_for: Option<Duration>,
}

/// What we have heard of a gateway's present complaints.
#[derive(Clone, Copy, Debug)]
struct Outage {
    first: Stamp,
    last: Complaint,
    /// How much of its wait we have heard. No complaint adds more than half a patience, so a blackout proves nothing.
    lateness: Duration,
}

impl Outage {
    /// The outage after this report, which follows the `last` of its life.
    fn after(last: Option<Heard>, report: &Report) -> Option<Self> {
        let complaint = report.complaint?;
        let same = last.and_then(|it| it.outage).filter(|it| it.last.outage == complaint.outage);
        let (first, waited, lateness) = match same {
            Some(outage) => (outage.first, outage.last.waited, outage.lateness),
            None => (report.quote.stamp, Duration::ZERO, Duration::ZERO),
        };
        let more = complaint.waited.saturating_sub(waited).min(complaint.patience / 2);
        Some(Self { first, last: complaint, lateness: lateness + more })
    }
}

impl Heard {
    /// The holder's lateness here, once the complaints have lasted so long by the gateway's clock. Their
    /// arrivals would add the difference between two delays.
    fn lateness_after(&self, span: Duration) -> Duration {
        let has_lasted = |it: &Outage| self.report.quote.stamp.since(it.first) >= Some(span);
        self.outage.filter(has_lasted).map(|outage| outage.lateness).unwrap_or_default()
    }

    /// For how long it has said nothing, leaving out its rest.
    pub fn silence(&self, now: LocalTime) -> Duration {
        now - self.silent_from
    }
}

/// A reason to replace an epoch.
#[derive(Clone, Copy, Debug)]
pub(super) struct Suspicion {
    pub suspect: Epoch,
    pub unserved: Gateways,
    pub cause: Cause,
    /// If not, the holder has used most of its patience. That is soon enough to ask for pre-votes.
    pub is_proven: bool,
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
            gateways: vec![None; line.gateways.len()],
            partners: line.roster().gateway_seats().map(|id| line.partner(id)).collect(),
            earlier_lives: vec![None; line.gateways.len()],
            departures: Departures::default(),
            accounts: Accounts::default(),
            newest_fence: Epoch::NONE,
            newest_obeyed: Epoch::NONE,
            newest_obeyed_since: LocalTime::default(),
            missed_report_at: None,
            queued: Duration::ZERO,
            round_trip: Duration::ZERO,
            unanswered: Duration::ZERO,
            is_narrow: false,
        }
    }

    /// A gateway that has left counts as an earlier life, whose last lease may have yet to run out.
    pub fn revise(&mut self, line: &Line) {
        self.partners = Self::new(line, self.me).partners;
        self.gateways.resize(self.partners.len(), None);
        self.earlier_lives.resize(self.partners.len(), None);
        for seat in
            line.roster().gateway_seats().filter(|&it| !line.roster().has(it)).map(GatewayId::index)
        {
            self.earlier_lives[seat] = self.gateways[seat].take().or(self.earlier_lives[seat]);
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
        // Lives have no order, but each begins with a long silence, and a floor above the last's fence. So while we
        // hear one life, another that has come no further is a straggler.
        let progress = |report: Report| (report.highest_epoch(), report.ready);
        let is_current = |other: Heard| {
            now - other.at < figures::current_for(self.timing.cycle)
                && progress(other.report) >= progress(report)
        };
        if last.is_none() && slot.is_some_and(is_current) {
            return false;
        }
        if last.is_none() {
            self.earlier_lives[report.quote.gateway.index()] = *slot;
        }
        let since_last = last.and_then(|last| {
            Some(stamp.since(last.report.quote.stamp)?.saturating_sub(last.report.rest))
        });
        // A link that was down says nothing of what the network loses.
        let cycle = self.timing.cycle;
        let has_skipped = last.is_some_and(|last| report.round.wrapping_sub(last.report.round) > 1);
        if has_skipped
            && since_last.is_some_and(|it| it > cycle * 3 / 2 && it < cycle * figures::DOWN_CYCLES)
        {
            self.missed_report_at = Some(now);
        }
        let is_just_fenced = last.is_some_and(|last| last.report.quote.fence < report.quote.fence);
        let obeyed_at = report
            .reminded
            .or(report.idle)
            .map(|idle| now - idle)
            .or(is_just_fenced.then_some(now));
        let obeyed_us_at = if report.quote.fence.owner() == self.me { obeyed_at } else { None };
        let heard_us_at = last.and_then(|last| last.heard_us_at).max(obeyed_us_at);
        let is_untouched = |last: Heard| !last.report.ready || !is_just_fenced;
        let is_just_restarted = report.idle.is_none()
            && last.map_or(slot.is_some(), |last| last.is_just_restarted && is_untouched(last));
        let uncommanded_for = report
            .idle
            .or_else(|| Some(last?.uncommanded_for? + stamp.since(last?.report.quote.stamp)?));
        *slot = Some(Heard {
            report,
            at: now,
            silent_from: now + report.rest.min(figures::REST),
            patiently_at: patient,
            heard_us_at,
            is_just_restarted,
            outage: Outage::after(last, &report),
            uncommanded_for,
        });
        self.newest_fence = self.newest_fence.max(report.quote.fence);
        if report.idle.is_some() && report.quote.fence > self.newest_obeyed {
            (self.newest_obeyed, self.newest_obeyed_since) = (report.quote.fence, now);
        }
        true
    }

    /// This life of the gateway has answered a probe. Another, whose reports are still coming, has not.
    pub fn hear_echo(&mut self, now: LocalTime, from: GatewayId, life: BootId) {
        if let Some(heard) = &mut self.gateways[from.index()]
            && heard.report.quote.stamp.boot() == life
        {
            heard.heard_us_at = Some(now);
        }
    }

    /// We have asked the gateway something, so its rest no longer explains its silence.
    pub fn expect_an_answer(&mut self, now: LocalTime, from: GatewayId) {
        if let Some(Some(heard)) = self.gateways.get_mut(from.index()) {
            heard.silent_from = heard.silent_from.min(now);
        }
    }

    /// Whether to probe a gateway again, which was last `asked` anything then. Unless reports are being
    /// lost, one that has fallen silent is asked only as often as it would be commanded.
    pub fn is_worth_a_probe(
        &self,
        now: LocalTime,
        gateway: GatewayId,
        asked: Option<LocalTime>,
    ) -> bool {
        let cycle = figures::detection_cycle(self.timing.cycle);
        let is_silent = self.last_heard(gateway).is_some_and(|it| it.silence(now) >= cycle);
        !is_silent || self.has_lost_a_report(now) || asked.is_none_or(|at| now - at >= cycle)
    }

    /// The gateways whose last word was that they rest.
    pub fn resting(&self, now: LocalTime) -> Gateways {
        self.those(now, |heard| !heard.report.rest.is_zero())
    }

    /// Whether any gateway has waited all of its patience.
    pub fn has_a_grievance(&self, now: LocalTime) -> bool {
        self.ready(now).any(|it| self.share(it, Duration::ZERO) >= figures::SHARE_OF_PROOF)
    }

    /// How much of its patience a gateway has waited, once its complaints have lasted so long.
    fn share(&self, heard: &Heard, span: Duration) -> f64 {
        let Some(Outage { last, .. }) = heard.outage else { return 0.0 };
        // We may have met a queue before the gateway has had an answer through it.
        let round_trip = self.round_trip.min(figures::detection_cycle(self.timing.cycle));
        let patience = last.patience.max(round_trip * 2).max(Duration::from_micros(1));
        heard.lateness_after(span).div_duration_f64(patience)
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
    /// heard it, and says how far the clock of that life then had to go.
    pub fn closes_by(&self, now: PatientTime, gateway: GatewayId, stamp: Stamp) -> PatientTime {
        let timing = &self.timing;
        let earlier = self.earlier_lives.get(gateway.index()).and_then(Option::as_ref);
        let by_hearing = self.last_heard(gateway).into_iter().chain(earlier).find_map(|heard| {
            let heard_stamp = heard.report.quote.stamp;
            let (ahead, behind) = (stamp.since(heard_stamp)?, heard_stamp.since(stamp)?);
            let to_go = (timing.lease + timing.on_another_clock(ahead))
                .saturating_sub(timing.on_another_clock(behind));
            (ahead <= timing.cycle * 2).then(|| heard.patiently_at + to_go)
        });
        let latest = now + timing.lease;
        by_hearing.map_or(latest, |time| time.min(latest))
    }

    /// Whether a gateway has a partner that has obeyed a later command.
    pub fn is_relieved(&self, heard: &Heard) -> bool {
        let last = |heard: &Heard| Some(heard.report.pair?.obeyed?.state);
        let partner = self.partners[heard.report.quote.gateway.index()];
        partner.and_then(|it| last(self.last_heard(it)?)) > last(heard)
    }

    /// Whether a gateway's complaints are the holder's to answer, with its partner. They are not if that
    /// reaches fewer devices, or has not been made the writer within a lease.
    fn is_covered(&self, now: LocalTime, heard: &Heard) -> bool {
        let partner = self.partners[heard.report.quote.gateway.index()];
        let Some(partner) = partner.and_then(|it| self.last_heard(it)) else { return false };
        let Some(theirs) = partner.report.pair else { return false };
        let hears_the_holder = partner.silence(now) < self.timing.cycle * figures::MISSED_CYCLES
            && self.shows_service(&partner.report)
            && partner.lateness_after(Duration::ZERO) < heard.lateness_after(Duration::ZERO) / 4;
        let writes_or_soon_will =
            theirs.duty == Duty::Writer || heard.lateness_after(self.timing.lease).is_zero();
        let does_as_well = self.accounts.does_as_well(&partner.report, &heard.report);
        hears_the_holder && does_as_well && writes_or_soon_will
    }

    /// What it is worth to drive these gateways: how many sections they command, and only then how many they are.
    pub fn worth(&self, gateways: Gateways) -> (usize, usize) {
        let is_second = |it: &GatewayId| {
            let partner = self.partners.get(it.index()).copied().flatten();
            partner.is_some_and(|partner| partner < *it && gateways.contains(partner))
        };
        (gateways.iter().filter(|it| !is_second(it)).count(), gateways.len())
    }

    /// The gateways heard lately, those that are still starting included.
    pub fn audible(&self, now: LocalTime) -> impl Iterator<Item = &Heard> + Clone {
        let lately = self.timing.cycle * figures::DOWN_CYCLES;
        self.gateways.iter().flatten().filter(move |heard| heard.silence(now) < lately)
    }

    /// The gateways heard lately that are ready for commands.
    fn ready(&self, now: LocalTime) -> impl Iterator<Item = &Heard> + Clone {
        self.audible(now).filter(|heard| heard.report.ready)
    }

    pub fn reach(&self, now: LocalTime) -> Gateways {
        self.those(now, |_| true)
    }

    /// Those that we have missed of each pair that may be dark: one is `unserved`, and we have missed its partner.
    /// A successor may have to outwait that partner, which leaves no time for anyone to give it up.
    pub fn missed_of_dark_pairs(&self, now: LocalTime, unserved: Gateways) -> Gateways {
        let cycles = if self.is_quiet(now) { figures::MISSED_CYCLES } else { figures::DOWN_CYCLES };
        let heard = self.those(now, |it| it.silence(now) < self.timing.cycle * cycles);
        let pairs = unserved.iter().filter_map(|it| Some([it, (*self.partners.get(it.index())?)?]));
        Gateways::from_iter(pairs.filter(|it| !heard.contains(it[1])).flatten()).without(heard)
    }

    /// Whether we hear gateways, and none of them is ready.
    pub fn are_all_starting(&self, now: LocalTime) -> bool {
        self.audible(now).next().is_some() && self.reach(now).is_empty()
    }

    /// The lowest epoch that every gateway in reach would obey, whatever its fence.
    pub fn floor(&self, now: LocalTime) -> Epoch {
        self.ready(now).filter_map(|heard| heard.report.floor).max().unwrap_or_default()
    }

    /// Whether the line is vacant only because every gateway in reach has restarted.
    pub fn have_all_restarted(&self, now: LocalTime) -> bool {
        self.ready(now).all(|heard| heard.is_just_restarted)
    }

    /// The gateways in reach whose fence is below `epoch`.
    pub fn unfenced(&self, now: LocalTime, epoch: Epoch) -> Gateways {
        self.those(now, |heard| heard.report.quote.fence < epoch)
    }

    /// The gateways in reach that said they had just obeyed an epoch that passes the test.
    pub fn served(&self, now: LocalTime, by: impl Fn(Epoch) -> bool) -> Gateways {
        self.those(now, |heard| self.shows_service(&heard.report) && by(heard.report.quote.fence))
    }

    /// The gateways in reach whose windows are closed, and for longer than between one token and the next.
    pub fn abandoned(&self, now: LocalTime) -> Gateways {
        let is_long = |idle| idle >= self.timing.lease / 2;
        self.those(now, |it| it.report.idle.is_none() && it.uncommanded_for.is_none_or(is_long))
    }

    /// If a survivor has stopped commanding, for how long its last lease has surely been over. Until then it is zero.
    pub fn since_a_survivors_lease(&self, now: LocalTime) -> Option<Duration> {
        let has_stopped = self.newest_fence.is_token() && self.served(now, |_| true).is_empty();
        let dark_for = self.ready(now).filter_map(|heard| heard.uncommanded_for).min()?;
        has_stopped.then(|| dark_for.saturating_sub(self.timing.lease))
    }

    /// Whether some gateway in reach has missed a cycle, so lately that a takeover may be under way.
    pub fn has_just_missed_output(&self, now: LocalTime) -> bool {
        let missed = self.timing.cycle * 3 / 2..Duration::from_secs(2);
        self.ready(now).any(|heard| heard.uncommanded_for.is_some_and(|it| missed.contains(&it)))
    }

    /// Whether every gateway in reach had missed its commands by `then`, and has had none since.
    pub fn had_output_stopped(&self, now: LocalTime, then: LocalTime) -> bool {
        let missed = self.timing.cycle * figures::MISSED_CYCLES;
        self.ready(now)
            .all(|it| it.uncommanded_for.is_some_and(|idle| it.at + missed <= then + idle))
    }

    /// The gateways that have shown, since that time, that they hear us. One that we hear may be deaf.
    pub fn listening(&self, since: LocalTime) -> Gateways {
        let listening = self.gateways.iter().flatten().filter(|h| h.heard_us_at >= Some(since));
        listening.map(|heard| heard.report.quote.gateway).collect()
    }

    /// The same, with those that have only rested since.
    pub fn listening_or_resting(&self, since: LocalTime) -> Gateways {
        let rested = |it: &Heard| it.heard_us_at.map(|at| at + (it.silent_from - it.at));
        let listening = self.gateways.iter().flatten().filter(|it| rested(it) >= Some(since));
        listening.map(|heard| heard.report.quote.gateway).collect()
    }

    /// Whether the quoted gateway is past obeying a lease on that stamp: we hear another life of it now, or
    /// a stamp that is a whole lease later.
    pub fn has_outlived(&self, now: LocalTime, quote: &Quote) -> bool {
        let is_past = |ours: Stamp| {
            ours.since(quote.stamp).is_none_or(|age| age >= self.timing.usable_lease())
        };
        let mut ours = self.audible(now).map(|heard| heard.report.quote);
        ours.any(|ours| ours.gateway == quote.gateway && is_past(ours.stamp))
    }

    pub fn shows_service(&self, report: &Report) -> bool {
        report.idle.is_some_and(|idle| idle < self.timing.cycle * figures::MISSED_CYCLES)
    }

    /// The newest quote of each gateway whose stamp could still be worth a lease.
    pub fn quotes(&self, now: LocalTime) -> Vec<Quote> {
        let usable = |heard: &&Heard| now - heard.at < self.timing.usable_lease();
        self.gateways.iter().flatten().filter(usable).map(|heard| heard.report.quote).collect()
    }

    /// The gateways of those quotes that were ready for commands.
    pub fn quotable(&self, now: LocalTime) -> Gateways {
        let gateways = self.quotes(now).into_iter().map(|quote| quote.gateway);
        gateways.filter(|&it| self.last_heard(it).is_some_and(|heard| heard.report.ready)).collect()
    }

    /// How long an answer takes on this network, at the slowest gateway.
    pub fn response_timeout(&self, now: LocalTime) -> Duration {
        let slowest = self.ready(now).map(|heard| heard.report.response_timeout).max();
        let cycle = figures::detection_cycle(self.timing.cycle);
        slowest.unwrap_or_default().clamp(figures::cautious_timeout(cycle), cycle)
    }

    pub fn is_quiet(&self, now: LocalTime) -> bool {
        figures::is_quiet(self.response_timeout(now), self.timing.cycle)
    }

    /// Whether the network has lately lost a report, and has room for the repeats that this calls for.
    pub fn is_lossy(&self, now: LocalTime) -> bool {
        !self.is_narrow && self.has_lost_a_report(now)
    }

    pub fn has_lost_a_report(&self, now: LocalTime) -> bool {
        self.missed_report_at.is_some_and(|at| now - at < self.timing.cycle * figures::LOSSY_CYCLES)
    }

    /// How often to renew. A slow network spends part of each lease in delivering it, so that less is
    /// left to outlast a burst of loss. Renewing sooner gives that time back.
    pub fn renewal_interval(&self, now: LocalTime) -> Duration {
        let Timing { cycle, renew, .. } = self.timing;
        // A crowded host is slow too, and has no time for more signatures.
        let is_at_risk = self.has_lost_a_report(now) || self.round_trip >= cycle;
        let is_slow = figures::is_slow(self.response_timeout(now), cycle);
        if is_slow && is_at_risk { renew / 2 } else { renew }
    }

    /// How long before a grant ends a takeover goes ahead as if it had.
    /// Waiting for the very end would add that time to the gap.
    pub fn lead(&self, now: LocalTime) -> Duration {
        self.response_timeout(now) * figures::LEAD_TIMEOUTS
    }

    /// How soon to repeat a question on which a takeover waits.
    pub fn retry(&self, now: LocalTime) -> Duration {
        if self.is_quiet(now) && self.is_lossy(now) && self.may_yet_save_the_cycle(now) {
            let cautious = figures::cautious_timeout(self.timing.cycle);
            return (self.round_trip * 2)
                .max(self.unanswered * 2)
                .max(baton_wire::LEAST_TIMEOUT)
                .min(cautious);
        }
        (self.response_timeout(now) / figures::RETRIES_PER_TIMEOUT)
            .max(figures::cautious_timeout(self.timing.cycle))
            .min(self.timing.retry)
    }

    fn may_yet_save_the_cycle(&self, now: LocalTime) -> bool {
        let missed = self.timing.cycle + figures::detection_cycle(self.timing.cycle);
        let waits = self.ready(now).filter_map(|it| Some(it.uncommanded_for? + (now - it.at)));
        waits.max().is_some_and(|longest| longest < missed)
    }

    /// Why the line should change hands, if it should, or soon may.
    pub fn suspicion(&self, now: LocalTime) -> Option<Suspicion> {
        let early = || Some(Suspicion { is_proven: false, ..self.suspicion_at(now, true)? });
        self.suspicion_at(now, false).or_else(early)
    }

    /// The suspicion, or the one that may soon be proved.
    fn suspicion_at(&self, now: LocalTime, is_early: bool) -> Option<Suspicion> {
        let suspect = self.ready(now).map(|heard| heard.report.quote.fence).max()?;
        let reach = self.reach(now);
        if suspect.is_token() {
            return Some(Suspicion::proven(suspect, reach, Cause::MajorityReturned));
        }
        let (gateways, cycle) = (reach.len(), self.timing.cycle);
        let needed = if is_early { figures::SHARE_OF_SUSPICION } else { figures::SHARE_OF_PROOF };
        // It is one at a gateway that has waited as long as is needed.
        let lateness = |heard: &Heard, span: Duration| match self.is_covered(now, heard) {
            true => 0.0,
            false => self.share(heard, span.max(self.queued)) / needed,
        };
        let unserved_for = |span, least| self.those(now, |it| lateness(it, span) >= least);
        // Gateways that have obeyed nobody since they started have no holder to be patient with.
        let has_holder = self.ready(now).any(|heard| heard.report.has_obeyed());
        let least = match self.takeover {
            Takeover::Wait if has_holder => figures::patience_when_waiting(&self.timing),
            Takeover::Wait | Takeover::Fence => Duration::ZERO,
        };
        // The holder's lateness is the sum over its gateways, to which it takes most of them to add enough.
        let most_from_one = gateways as f64 / (gateways / 2 + 1) as f64 + 1e-9;
        let each = self.ready(now).map(|it| lateness(it, least).min(most_from_one));
        let most_are_unserved = each.sum::<f64>() >= gateways as f64;
        let unserved = unserved_for(least, 0.5);
        let cycles = match self.must_outwait_a_partner(now) && self.is_quiet(now) {
            true => figures::OUTWAITING_CYCLES,
            false => figures::LONE_LINK_CYCLES.into(),
        };
        let span = figures::detection_cycle(cycle).mul_f64(cycles) / if is_early { 2 } else { 1 };
        // One gateway also complains while its commands come, if loss has cost it a renewal.
        let commanded = self.those(now, |it| it.uncommanded_for.is_some_and(|idle| idle < span));
        let lost = unserved_for(span, 1.0).without(commanded);
        let is_one_lost = (1..reach.len()).contains(&lost.len());
        // Complaints of a dead holder begin unevenly, so haste needs a sign that it lives.
        let lately = unserved_for(span / 2, 1.0);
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

    /// Whether we hear only one gateway of some pair. The holder may hear the other, which we could not fence.
    fn must_outwait_a_partner(&self, now: LocalTime) -> bool {
        let heard = Gateways::from_iter(self.audible(now).map(|it| it.report.quote.gateway));
        heard.iter().filter_map(|it| self.partners[it.index()]).any(|it| !heard.contains(it))
    }

    fn those(&self, now: LocalTime, test: impl Fn(&Heard) -> bool) -> Gateways {
        self.ready(now).filter(|heard| test(heard)).map(|h| h.report.quote.gateway).collect()
    }
}
