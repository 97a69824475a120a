//! When a pair may start approximately, as the promises' row for G9 says. It goes by the faults,
//! and by whether a writer's word of a start has reached the holder.

use std::time::Duration;

use baton_audit::{Fault, FaultKind, Name, State, Time};
use baton_line::{Message, Scan};
use baton_model::{CopyId, Epoch, GatewayId, NodeId};

use super::Judge;

/// What G4 allows a gateway after its silent start.
const RESUMPTION: Duration = Duration::from_secs(2);

/// A computed command that one gateway of a pair has obeyed.
#[derive(Clone, Copy)]
pub(super) struct Written {
    pub t: Time,
    /// When it was obeyed, though later steps have become part of it.
    pub began: Time,
    pub epoch: Epoch,
    pub by: GatewayId,
    /// Whether it came from the blank state, as a new line's first does too.
    pub is_a_start: bool,
    pub cycle: u64,
    pub word: Word,
}

impl Written {
    /// To the holder, the steps that follow a start are part of it until it has word of one.
    /// That lasts a lease at most, or a start that was given up would excuse every later one.
    pub fn followed_by(self, next: Self, lease: Duration) -> Self {
        let is_unconfirmed_start = self.is_a_start && self.word != Word::Confirmed;
        let goes_on = (self.epoch, self.by) == (next.epoch, next.by) && !next.is_a_start;
        let is_soon = next.t - self.began <= lease;
        if is_unconfirmed_start && goes_on && is_soon { Self { t: next.t, ..self } } else { next }
    }
}

/// What the holder has learned of a command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Word {
    Awaited,
    Confirmed,
    /// It began again from the blank state before it was told.
    GivenUp,
}

impl Judge {
    /// A copy is about to read this message.
    pub fn heard(&mut self, t: Time, copy: CopyId, message: &Message) {
        let (Message::Scan(Scan { report, .. })
        | Message::Beacon(report, _)
        | Message::Receipt(_, report)) = message
        else {
            return;
        };
        if report.ready {
            self.readied.entry((report.quote.gateway, report.quote.stamp.boot())).or_insert(t);
        }
        let Some(obeyed) = report.pair.and_then(|it| it.obeyed) else { return };
        if let Some(last) = self.written.get_mut(&self.line.section_of(report.quote.gateway))
            && obeyed.state.epoch == last.epoch
            && obeyed.state.cycle >= last.cycle
            && (last.epoch.owner(), last.word) == (copy, Word::Awaited)
        {
            last.word = Word::Confirmed;
        }
    }

    pub(super) fn stepped_from_blank(&mut self, section: GatewayId, epoch: Epoch) {
        if let Some(last) = self.written.get_mut(&section)
            && (last.epoch, last.word) == (epoch, Word::Awaited)
        {
            last.word = Word::GivenUp;
        }
    }

    pub(super) fn pair_may_forget(&self, last: Written, next: Written) -> bool {
        let (writer, spare) = (last.by, self.line.partner(last.by).expect("it is of a pair"));
        // The holder cannot tell this from a start that never arrived, which the partner must make and announce.
        let is_untold =
            last.word == Word::GivenUp || self.unheard_since(writer, last.t, last.t).is_some();
        if last.is_a_start && is_untold && next.by == spare {
            return true;
        }
        let timing = &self.line.timing;
        // A gateway can be commanded for a lease after it was last heard, and a starting node is silent for as long.
        // Two clocks must agree that this ended before the last command.
        let lately = before(
            next.t,
            timing.on_another_clock(timing.on_another_clock(next.t - last.t + timing.lease)),
        );
        // Only the spare could say that a token has not driven it alone.
        if self.has_restarted(spare.into(), last.t) && self.was_a_token_granted(lately, next.t) {
            return true;
        }
        let has_lost_state = self.has_restarted(writer.into(), last.t);
        let Some(taken_at) = self.takeover_between(last, next, lately) else {
            return has_lost_state && self.unheard_since(spare, last.t, next.t).is_some();
        };
        let unheard_since = |gateway: GatewayId| {
            self.unheard_since(gateway, before(taken_at, timing.max_input_age), next.t)
        };
        let may_have_been_commanded = |since| {
            since >= lately
                || !self.clocks_have_kept_the_margin(next.t, next.t - since)
                || self.has_a_copy_restarted(lately)
                || last.epoch.is_token()
                || next.epoch.is_token()
        };
        has_lost_state
            || unheard_since(writer).is_some()
            || self.has_restarted(spare.into(), lately)
            || (unheard_since(spare).or(self.starting_since(spare, taken_at)))
                .is_some_and(may_have_been_commanded)
    }

    /// When another copy was first elected, or a token began or ended. The holder's own election counts too
    /// if a copy has restarted `lately`, and so may have forgotten another's.
    fn takeover_between(&self, last: Written, next: Written, lately: Time) -> Option<Time> {
        let may_hide_one = self.has_a_copy_restarted(lately);
        let mut later = self.elections().filter(|it| it.0 > last.epoch && it.0 <= next.epoch);
        let election = later.find(|it| it.0.owner() != last.epoch.owner() || may_hide_one);
        let by_token = next.epoch != last.epoch && (next.epoch.is_token() || last.epoch.is_token());
        election.map(|it| it.1).or(by_token.then_some(next.t))
    }

    fn was_a_token_granted(&self, from: Time, until: Time) -> bool {
        let mut tokens =
            self.records.faults.iter().filter(|it| matches!(it.what, FaultKind::Token { .. }));
        tokens.any(|it| (from..=until).contains(&it.from))
    }

    fn has_a_copy_restarted(&self, since: Time) -> bool {
        self.line
            .roster()
            .copy_ids()
            .any(|copy| self.has_restarted(copy.into(), since) || self.was_starting(copy, since))
    }

    /// A start lasts until the copy serves.
    fn was_starting(&self, copy: CopyId, t: Time) -> bool {
        let mut states = self.records.statuses.iter().filter(|it| it.0.copy == self.name(copy));
        states.rfind(|it| it.0.ended <= t).is_some_and(|it| it.1 == State::CatchingUp)
    }

    fn has_restarted(&self, node: NodeId, since: Time) -> bool {
        let down = FaultKind::Down(self.name(node));
        // Its first start follows no fault.
        since == Time(0)
            || self.records.faults.iter().any(|it| it.what == down && it.until >= since)
    }

    /// When a gateway last went down, if at this time it had yet to say that it was ready again,
    /// and had not had long enough to become so.
    fn starting_since(&self, gateway: GatewayId, t: Time) -> Option<Time> {
        let down = FaultKind::Down(self.name(gateway));
        let last = self.records.faults.iter().rfind(|it| it.what == down && it.from <= t)?;
        let mut lives = self.readied.iter().filter(|it| it.0.0 == gateway);
        let is_ready = lives.any(|it| (last.until..=t).contains(it.1));
        (!is_ready && !self.should_be_ready(gateway, t)).then_some(last.from)
    }

    /// Whether a gateway has had a majority in reach for as long as G4 gives one that starts.
    fn should_be_ready(&self, gateway: GatewayId, t: Time) -> bool {
        let span = self.line.timing.lease + RESUMPTION;
        let from = before(t, span);
        let is_heard = |node: NodeId| self.unheard_since(node, from, t).is_none();
        let copies = self.line.roster().copy_ids();
        let able = copies.filter(|&it| is_heard(it.into()) && !self.was_starting(it, from));
        let able = Vec::from_iter(able.map(|it| self.name(it)));
        let is_majority =
            |all: &[Name]| 2 * all.iter().filter(|it| able.contains(it)).count() > all.len();
        let mut voters = self.voters.iter().filter(|it| it.from <= t && it.until >= from);
        is_heard(gateway.into())
            && self.clocks_have_kept_the_margin(t, span)
            && if self.voters.is_empty() {
                able.len() >= self.line.roster().copies.majority()
            } else {
                voters.all(|it| is_majority(&it.copies))
            }
    }

    /// The start of the latest fault that may have kept a node from a copy, at some time in that span.
    fn unheard_since(&self, node: impl Into<NodeId>, from: Time, until: Time) -> Option<Time> {
        let name = self.name(node);
        let hides = |fault: &&Fault| match &fault.what {
            FaultKind::Down(node) | FaultKind::Stalled(node) => *node == name,
            FaultKind::Cut { from, to } => from.contains(&name) || to.contains(&name),
            FaultKind::Network { severe } => *severe,
            // A gateway whose clock stands still sends no beacon.
            FaultKind::ClockRate { node, percent } => *node == name && *percent == -100.0,
            _ => false,
        };
        let faults = self.records.faults.iter().filter(|it| it.from <= until && it.until >= from);
        faults.filter(hides).map(|it| it.from).max()
    }
}

fn before(t: Time, span: Duration) -> Time {
    Time(0) + (t - Time(0)).saturating_sub(span)
}
