//! From a start to Serving.
//!
//! The log does the catching up: a copy that has joined an open view has every saved write. This decides when the
//! log may begin, when a bare majority may trust its disks, and how far a view that came of that is believed.

use baton_log::{Trust, View};
use baton_model::{Copies, CopyId, LocalTime, Restart};

use super::TICK;
use super::context::Context;
use super::reports::Reports;
use crate::message::Condition;
use crate::{Basis, Event, Notice, Standing, Waiting};

/// An election takes four, and more when some are lost.
const ELECTION_ROUND_TRIPS: u32 = 25;
/// A provisional line waits so many leases for a copy that is heard, but takes no part in an election.
const STUCK_LEASES: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Start {
    has_begun: bool,
    has_said_held_up: bool,
    /// When our disk first had an open view.
    joined_at: Option<LocalTime>,
    /// A provisional view may rest on our disk, so we then wait until every copy has joined.
    was_disk_old: bool,
    pub would_guess: bool,
    /// Whether we have let our log trust the disks.
    is_relaxed: bool,
    /// The last view that we promised, and since when there has been no leader and no other.
    leaderless: Option<(View, LocalTime)>,
    is_stuck: bool,
    /// A view that came of that may lack a witness's log.
    was_stuck: bool,
    /// The last reseed that our disk knew of.
    reseed: u32,
}

impl Start {
    pub fn new(joined: View) -> Self {
        Self { reseed: joined.reseed(), ..Self::default() }
    }

    pub fn note_old_disk(&mut self) {
        self.was_disk_old = true;
    }

    pub fn doubts(&self, cx: &Context, view: View) -> bool {
        self.was_disk_old && view.is_provisional() && cx.standing < Standing::Serving
    }

    /// Whether our log may speak with the others.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Only the gateways may know that a disk is old, so they get the time for which we are silent anyway.
    /// Beside a lost disk, an old one can cost a write. We then wait until there is a gateway to drive.
    pub fn begin(&mut self, cx: &Context, reports: &Reports) {
        let may_go_without = || lost_disks(cx).is_empty() || reports.has_any_answer();
        self.has_begun = reports.gateways_have_answered()
            || cx.is_surviving()
            || has_witnesses(cx)
            || cx.uptime() >= cx.line.timing.lease && may_go_without();
    }

    /// A copy that has not restarted probably has the better log, so it stands on the word of one that has.
    pub fn relax(&mut self, cx: &mut Context) {
        let is_wanted = (self.would_guess
            || count_peers(cx, |it| it.would_guess) > 0 && cx.is_caught_up())
            && cx.log.status().leader.is_none();
        if std::mem::replace(&mut self.is_relaxed, is_wanted) || is_wanted {
            cx.log.relax(cx.now, if is_wanted { Trust::Provisional } else { Trust::Strict });
        }
    }

    pub fn tick(&mut self, cx: &mut Context, reports: &Reports) {
        self.would_guess = false;
        self.watch_elections(cx);
        if cx.is_caught_up() {
            return;
        }
        let lease = cx.line.timing.lease;
        let is_bare =
            self.present(cx).len() < cx.other_voters().count() && disks_look_sound(cx, reports);
        // The absent get the time for which we are silent anyway, less what the election will take.
        let round_trip = cx.log.links().present_round_trip(cx.started).unwrap_or_default();
        // Without every gateway we cannot stand in, so a line that was running has 2 s for a view and a new ceiling.
        let is_urgent = count_peers(cx, |it| it.standing > Standing::CatchingUp) > 0
            && !reports.unanswered_gateways().is_empty();
        let may_guess = cx.line.restart == Restart::Provisional
            && (is_urgent || cx.uptime() + TICK + round_trip * ELECTION_ROUND_TRIPS >= lease);
        // A holder that has just died stays in reach for longer than it is waited for.
        self.would_guess = is_bare && may_guess && !has_witnesses_among(cx, self.present(cx));
        self.was_stuck |= self.would_guess && has_witnesses(cx);
        // A copy that is heard may be of no more use than an absent one, as when its disk hangs.
        let is_slow =
            cx.uptime() >= lease / 2 && (has_witnesses(cx) || disks_look_sound(cx, reports));
        if (is_bare || is_slow) && !std::mem::replace(&mut self.has_said_held_up, true) {
            cx.effects.notify(Notice::HeldUp);
        }
    }

    fn watch_elections(&mut self, cx: &Context) {
        let (log, now) = (cx.log.status(), cx.now.local);
        self.leaderless
            .take_if(|it| it.0 != log.promised || log.leader.is_some() || !self.has_begun);
        let (_, since) = *self.leaderless.get_or_insert((log.promised, now));
        self.is_stuck = cx.line.restart == Restart::Provisional
            && now - since.max(cx.peers.last_arrival()) >= cx.line.timing.lease * STUCK_LEASES;
    }

    /// The peers that are still waited for. One that has spoken in this life may be a holder that has since died, and
    /// the line cannot wait a whole lease for that one.
    pub fn present(&self, cx: &Context) -> Copies {
        let (now, patience) = (cx.now.local, cx.line.timing.lease / 3);
        // A starting copy's log may only have yet to begin.
        let is_deaf = |copy| {
            cx.is_caught_up()
                && cx
                    .peers
                    .in_reach(now)
                    .any(|it| it.0 == copy && it.1.standing > Standing::CatchingUp)
                && cx
                    .log
                    .links()
                    .link(copy)
                    .late_since()
                    .is_some_and(|since| now - since >= patience)
        };
        cx.other_voters()
            .filter(|&it| !self.is_stuck && !cx.peers.has_had(now, it, patience) && !is_deaf(it))
            .collect()
    }

    /// When a bare majority has waited long enough.
    pub fn deadline(&self, cx: &Context) -> Option<LocalTime> {
        Some(cx.started + cx.line.timing.lease).filter(|&at| at > cx.now.local)
    }

    /// Our disk has an open view. Returns whether our standing has risen.
    pub fn rise(&mut self, cx: &mut Context, view: View) -> bool {
        self.joined_at.get_or_insert(cx.now.local);
        let Some(basis) = self.basis(cx, view) else { return false };
        let standing =
            if basis == Basis::BareMajority { Standing::Provisional } else { Standing::Serving };
        let rises = standing > cx.standing;
        if rises {
            cx.standing = standing;
            cx.effects.report(Event::CaughtUp(basis));
        }
        rises
    }

    fn basis(&self, cx: &Context, view: View) -> Option<Basis> {
        let all = cx.other_voters().count();
        if has_witnesses(cx) && !(self.was_stuck && view.is_provisional()) {
            Some(Basis::Witnesses)
        } else if !view.is_provisional() && view.reseed() > self.reseed {
            Some(Basis::Reseed)
        } else if !view.is_provisional() || count_peers(cx, |it| it.has_joined) == all {
            Some(Basis::ColdStart)
        } else {
            let has_waited = cx.uptime() >= cx.line.timing.lease;
            // One that is there may be unable to join, as with a full disk.
            let is_overdue =
                self.joined_at.is_some_and(|at| cx.now.local - at >= cx.line.timing.lease / 3);
            (has_waited && !self.was_disk_old && (is_overdue || absent(cx).next().is_some()))
                .then_some(Basis::BareMajority)
        }
    }

    /// What our standing rested on is gone. Returns whether it has fallen.
    pub fn fall(&mut self, cx: &mut Context) -> bool {
        let falls = cx.is_caught_up();
        self.has_said_held_up &= !falls;
        cx.standing = Standing::CatchingUp;
        falls
    }

    pub fn waiting(&self, cx: &Context, reports: &Reports) -> Option<Waiting> {
        let (log, absent) = (cx.log.status(), Vec::from_iter(absent(cx)));
        let could_be_provisional =
            cx.line.restart == Restart::Provisional && log.loss.is_none() && most_are_sound(cx);
        Some(match cx.standing {
            Standing::Serving => return None,
            Standing::CatchingUp if log.is_serving => Waiting::Disk,
            _ if has_witnesses(cx) => Waiting::Fetching,
            _ if absent.is_empty() && !most_are_sound(cx) => Waiting::Reseed(lost_disks(cx)),
            _ if absent.is_empty() && !self.has_begun => {
                Waiting::Positions(reports.unanswered_gateways())
            }
            _ if absent.is_empty() => Waiting::Election,
            _ if could_be_provisional && !reports.gateways_vouch() => {
                Waiting::Gateways(reports.silent_gateways())
            }
            _ => Waiting::Copies(absent),
        })
    }
}

fn count_peers(cx: &Context, test: impl Fn(Condition) -> bool) -> usize {
    cx.peers.those(cx.now.local, test).within(cx.roster().voters.all()).len()
}

/// Whether the Serving copies in reach meet every majority.
fn has_witnesses(cx: &Context) -> bool {
    has_witnesses_among(cx, cx.others().collect())
}

fn has_witnesses_among(cx: &Context, copies: Copies) -> bool {
    cx.roster().voters.are_witnesses(
        cx.peers.those(cx.now.local, |it| it.standing == Standing::Serving).within(copies),
    )
}

fn absent(cx: &Context) -> impl Iterator<Item = CopyId> {
    cx.other_voters().filter(|&copy| !cx.peers.in_reach(cx.now.local).any(|it| it.0 == copy))
}

/// Ours and those of the peers in reach, if they are known to have lost data.
fn lost_disks(cx: &Context) -> Vec<CopyId> {
    let is_lost = |&copy: &CopyId| match copy == cx.me {
        true => cx.log.status().loss.is_some(),
        false => cx.peers.in_reach(cx.now.local).any(|it| it.0 == copy && it.1.has_lost_data),
    };
    cx.roster().copy_ids().filter(is_lost).collect()
}

fn most_are_sound(cx: &Context) -> bool {
    let (present, lost) = (cx.peers.those(cx.now.local, |_| true), lost_disks(cx));
    cx.roster()
        .voters
        .is_majority(present.iter().chain([cx.me]).filter(|it| !lost.contains(it)).collect())
}

/// Whether most disks look sound, ours among them.
fn disks_look_sound(cx: &Context, reports: &Reports) -> bool {
    cx.log.status().loss.is_none() && most_are_sound(cx) && reports.gateways_vouch()
}
