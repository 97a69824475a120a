//! Which gateway of a pair a new holder begins with, and from which state.
//!
//! Each keeps the last state that it obeyed, and the later of the two is the section's. If one is unheard or
//! has restarted, the other's is exact only if the first cannot have been commanded since. Otherwise control
//! begins again from the saved settings and the outputs, and says so.
//!
//! The order of the leases shows that: a holder commands only on its newest, so the first was not commanded since if
//! none from the other's last on has quoted it. Clocks count only where a restart has wiped out the order.
//! Times are ages here, since a copy's clock does not reach back beyond its start.

use std::time::Duration;

use baton_lease::{Obeyed, QuotedSince, Start};
use baton_model::{Duty, Epoch, GatewayId, LocalTime};

use super::{Context, Heard, Outputs, Pair, Stage};
use crate::StateId;
use crate::driver::task::Task;

/// A section that has had no command for longer has been through an outage, and not only a takeover.
const TAKEOVER_LEASES: u32 = 2;

impl Pair {
    /// Chooses the epoch's first writer, unless a word that is on its way may yet make its start exact.
    /// Until an approximate start has been sent, each call decides again.
    pub(super) fn inherit(&mut self, cx: &Context<'_>, task: &mut Task) {
        let fenced =
            [1, 0].into_iter().filter_map(|at| Some((at, cx.fenced(self.partners[at].id)?)));
        let Some((writer, heard)) = fenced.max_by_key(|(_, it)| it.last_state()) else { return };
        let (now, other) = (cx.now.local, self.partners[1 - writer].id);
        let age = heard.pair.obeyed.and_then(|it| self.most_age(cx, writer, &heard, it));
        let least_age = heard.pair.obeyed.and_then(|it| heard.report.quote.stamp.since(it.at));
        let clear_for =
            heard.pair.obeyed.zip(least_age).map(|(it, age)| self.clear_for(cx, other, it, age));
        let is_exact = clear_for == Some(Duration::MAX) || age.is_some() && age < clear_for;

        if self.writer == Some(writer) && !is_exact {
            return;
        }
        let deadline = last_moment(cx, self.partners[writer].served_at, other);
        let has_time = now < *self.inherits_until.get_or_insert(deadline);
        // One whose floor is above our epoch may take no fence of it. The writer's heartbeats bring
        // our next election at once, so a writer is chosen all the same.
        let needs_an_election = cx.heard(other).is_some_and(|it| {
            it.report.ready && !cx.epoch.is_token() && it.report.floor > Some(cx.epoch)
        });
        let is_coming = cx.fenced(other).is_none()
            && !needs_an_election
            && cx.heard(other).is_some_and(|it| it.age < cx.timing.max_input_age + it.report.rest);
        let may_be_dated = least_age.is_some_and(|it| Some(it + heard.age) < clear_for)
            && !self.partners[writer].watch.has_answered_since(self.leased_at - cx.timing.retry);
        if !is_exact && has_time && (is_coming || may_be_dated) {
            return;
        }
        // If we have chosen before, a heartbeat is on its way that ends its turn.
        let goes_on = is_exact && heard.pair.duty == Duty::Writer && self.writer.is_none();
        self.stage = if goes_on { Stage::Writing } else { Stage::Relieving };
        self.outdated = (!is_exact).then_some(StateId { epoch: cx.epoch, cycle: 0 });
        let lived = now - LocalTime::default();
        self.outputs =
            Outputs::last_written_at(age.filter(|&it| is_exact && it < lived).map(|it| now - it));
        let was_never_leased = quoted_since(cx, other, None) == Some(QuotedSince::Never);
        self.is_new =
            heard.pair.is_new && cx.fenced(other).map_or(was_never_leased, |it| it.pair.is_new);
        let may_vouch = |it: Heard| {
            it.pair.first_epoch.is_some() || least_age.is_some_and(|age| it.lifetime() > age)
        };
        let is_put_off = !is_exact && needs_an_election && cx.heard(other).is_some_and(may_vouch);
        self.put_off_until =
            if is_put_off { self.leased_at + cx.timing.max_input_age } else { now };
        if !goes_on {
            // A new line has no gap to keep short, and an order must not find its rack unread.
            let wait = if self.is_new { cx.timing.connection_kept_for() } else { cx.timing.cycle };
            let statement = cx.elector.accounts().behind(&heard.report);
            let unread = statement.into_iter().flat_map(|it| it.account.unread());
            self.reach.await_connections(unread.collect(), now + wait + cx.timing.cycle * 2);
        }
        self.writer = Some(writer);
        let obeyed_at = if is_exact { least_age.map(|it| now - it.min(lived)) } else { None };
        task.begin_with(self.partners[writer].id, obeyed_at);
    }

    /// Whether the epoch is to begin with an approximate start, for which no permit has been given yet.
    pub(super) fn may_inherit_again(&self) -> bool {
        self.begins_approximately() && !self.permits.has_given_any()
    }

    pub(super) fn begins_approximately(&self) -> bool {
        self.stage == Stage::Relieving
            && self.turn.number == 1
            && self.outdated == Some(StateId { epoch: self.turn.epoch, cycle: 0 })
    }

    /// Whether the epoch's first writer has a state that we lack, and there is still time to get it.
    pub(super) fn awaits_the_state(&self, cx: &Context<'_>, task: &Task) -> bool {
        self.turn.number == 1
            && self.outdated.is_none()
            && !task.has_state(cx.epoch)
            && self.inherits_until.is_some_and(|until| cx.now.local < until)
    }

    /// The longest ago that a command can have been obeyed. A report that shows our fence is from after our claim.
    fn most_age(&self, cx: &Context<'_>, at: usize, heard: &Heard, it: Obeyed) -> Option<Duration> {
        let by_claim = cx.claimed_at.map(|then| (heard.report.quote.stamp, then));
        let known = by_claim.into_iter().chain(self.partners[at].watch.last_receipt());
        let ages = known.filter_map(|(stamp, earliest)| {
            Some(cx.now.local - earliest + cx.timing.on_another_clock(stamp.since(it.at)?))
        });
        // Our clock may have stood still since.
        Some(ages.min()?.max(heard.report.quote.stamp.since(it.at)?))
    }

    /// For how long a gateway has surely begun no turn that we know nothing of, given what its partner obeyed last.
    fn clear_for(
        &self,
        cx: &Context<'_>,
        gateway: GatewayId,
        last: Obeyed,
        least_age: Duration,
    ) -> Duration {
        if cx.heard(gateway).is_some_and(|it| it.last_state() > Some(last.state)) {
            return Duration::ZERO;
        }
        // No life obeys an epoch that an earlier one did, so this rests on no clock.
        let (epoch, fenced) = (last.state.epoch, cx.fenced(gateway));
        let has_told_all =
            fenced.is_some_and(|it| it.pair.first_epoch.is_some_and(|it| it <= epoch));
        // A token left it out, and no other is known to have followed that but one of ours.
        let is_renewal = cx.epoch.is_token() && self.permits.earlier_epoch == epoch;
        let last_driver = cx.elector.last_driver().max(cx.elector.newest_token());
        if has_told_all || last.is_alone && (is_renewal || last_driver <= epoch) {
            return Duration::MAX;
        }
        let quoted = quoted_since(cx, gateway, Some(last));
        // However old its clock makes this life, another has had a lease since.
        let was_another = |it: &Heard| matches!(quoted, Some(QuotedSince::In(_, life)) if life != it.report.quote.stamp.boot());
        let lived = fenced
            .filter(|it| !was_another(it))
            .map_or(Duration::ZERO, |it| it.age + cx.timing.least_on_another_clock(it.lifetime()));
        match quoted {
            Some(QuotedSince::Never) if !may_hide_a_token(cx, gateway, epoch, least_age) => {
                Duration::MAX
            }
            _ => lived,
        }
    }
}

/// Until when an exact start is worth waiting for, from now that a gateway has taken our fence.
///
/// Control must resume within 2 s of when that was last `served`, which leaves a lease and a cycle even on a slow clock.
/// After an outage the time counts from the majority's return, which was shortly before our claim.
/// If the `partner` was ready and has heard us since, only a second failure can keep our fence from it, and the 2 s begin again.
/// It gets one try however late it is. On a quiet network our fence goes several times in that.
fn last_moment(cx: &Context<'_>, served: Option<LocalTime>, partner: GatewayId) -> LocalTime {
    let (now, timing) = (cx.now.local, cx.timing);
    let began = match served {
        Some(at) if now - at < timing.lease * TAKEOVER_LEASES => Some(at),
        _ => cx.claimed_at.map(|at| at - timing.lease / 2),
    };
    let is_ready = cx.heard(partner).is_some_and(|it| it.report.ready);
    let began = if is_ready { began.max(cx.elector.last_answered(partner)) } else { began };
    let left = began.map_or(Duration::ZERO, |at| (at + timing.lease + timing.cycle) - now);
    let least = if cx.elector.network_is_quiet(now) { timing.retry } else { timing.max_input_age };
    now + left.min(timing.max_input_age).max(least)
}

/// Whether a survivor may have driven this gateway alone, unknown to all who answer, while its partner stood `idle`.
fn may_hide_a_token(cx: &Context<'_>, gateway: GatewayId, epoch: Epoch, idle: Duration) -> bool {
    let is_cleared = |it: Heard| it.report.start != Start::Driven && !it.report.start.doubts(epoch);
    idle >= cx.timing.lease * TAKEOVER_LEASES && !cx.heard(gateway).is_some_and(is_cleared)
}

/// What the voters know of a gateway's leases, since its partner obeyed this command or else ever.
fn quoted_since(cx: &Context<'_>, gateway: GatewayId, last: Option<Obeyed>) -> Option<QuotedSince> {
    let epoch = last.map_or(Epoch::NONE, |it| it.state.epoch);
    // They know nothing of a token's, and a survivor has no voters to ask.
    let has_token = cx.epoch.is_token() || epoch.is_token() || cx.elector.newest_token() > epoch;
    (!has_token).then(|| cx.elector.quoted_since(cx.epoch, gateway, last.map(|it| it.shared_from)))
}
