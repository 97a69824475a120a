//! Which gateway of a pair a new holder begins with, and whether that one's state is the latest.

use std::time::Duration;

use baton_model::{BootId, GatewayId, LocalTime, Now, Pair, Timing};

use super::Holding;
use crate::copy::detector::{Detector, Heard};
use crate::copy::request::Request;
use crate::outbox::Outbox;
use crate::{Committed, figures};

/// What a new holder has learned of a pair so far.
#[derive(Debug, Default)]
pub(super) struct Inheritance {
    /// A gateway whose partner no lease can have quoted since its state was made.
    alone: Option<GatewayId>,
    leased_at: Option<LocalTime>,
}

/// How a holder's first turn begins.
#[derive(Clone, Copy, Debug)]
pub(super) struct First {
    pub writer: GatewayId,
    /// Its life, if that has the pair's latest state. If not, it must forget whatever it has.
    pub has_state: Option<BootId>,
}

impl Inheritance {
    /// Decides, once we have a lease and the gateways have had their say.
    pub fn step(
        &mut self,
        now: Now,
        pair: Pair,
        holding: &Holding<'_>,
        detector: &Detector,
        out: &Outbox,
    ) -> Option<First> {
        let (timing, writer) = (&out.timing, detector.one_of(now.local, pair)?);
        let (partner, epoch) = (pair.other(writer), holding.epoch);
        let fenced = |id| detector.last_heard(id).filter(|heard| heard.report.quote.fence == epoch);
        let state = fenced(writer)
            .and_then(|it| age_of_state(it, now.local - holding.fencing_since, timing));
        if state.is_some_and(|state| votes_rule_out(now, state, partner, holding, timing)) {
            self.alone = Some(writer);
        }
        let leased_at = *self.leased_at.get_or_insert(holding.is_leased.then_some(now.local)?);
        let has_waited = now.local - leased_at
            >= figures::wait_for_a_partner(detector.response_timeout(now.local), timing.cycle);
        let Some(ours) = fenced(writer) else {
            let instead = First { writer: partner, has_state: None };
            return fenced(partner).filter(|_| has_waited).and(Some(instead));
        };
        let is_ahead = ours.progress() > detector.last_heard(partner).and_then(Heard::progress);
        let is_vouched_for =
            fenced(partner).zip(state).is_some_and(|(it, (_, age))| remembers(it, age, timing));
        let has_state = is_ahead && (self.alone == Some(writer) || is_vouched_for);
        let may_yet_tell = !has_waited && detector.unfenced(now.local, epoch).contains(partner);
        let life = has_state.then_some(ours.report.quote.stamp.boot());
        (has_state || !may_yet_tell).then_some(First { writer, has_state: life })
    }
}

/// Had the partner driven since this state's scan, a lease would have quoted it with a later stamp, and
/// some voter of every majority would be bound to it for most of a lease from then. Tokens have no such voters.
fn votes_rule_out(
    now: Now,
    (committed, age): (Committed, Duration),
    partner: GatewayId,
    holding: &Holding<'_>,
    timing: &Timing,
) -> bool {
    let left = timing.least_on_another_clock(timing.usable_lease()).saturating_sub(age);
    let is_unbound = |request: &&Request| {
        let free = request.bound(now.patient + left).filter(|(_, bound)| !bound.contains(partner));
        holding.voters.enough_among(free.map(|(voter, _)| voter)).is_some()
    };
    !left.is_zero()
        && !committed.epoch.is_token()
        && !holding.epoch.is_token()
        && holding.requests.iter().any(is_unbound)
}

/// Whether the partner would know of any state that it had committed so recently. Its clock began with its life.
fn remembers(theirs: &Heard, age: Duration, timing: &Timing) -> bool {
    let lived = Duration::from_millis(theirs.report.quote.stamp.millis());
    theirs.progress().is_some() || timing.least_on_another_clock(lived) > age
}

/// The longest ago that the scan behind a gateway's state can have been taken. Its report shows our fence.
fn age_of_state(
    heard: &Heard,
    fencing_for: Duration,
    timing: &Timing,
) -> Option<(Committed, Duration)> {
    let committed = heard.report.pair?.committed?;
    let reported = heard.report.quote.stamp.since(committed.scan)?;
    Some((committed, timing.on_another_clock(reported) + fencing_for))
}
