//! From a start to Serving.
//!
//! The log does the catching up: a copy that has joined an open view has every saved write. This decides when the
//! log may begin, and says what a start waits for.

use baton_log::View;
use baton_model::{Copies, CopyId, LocalTime};

use super::context::Context;
use super::reports::Reports;
use crate::{Basis, Event, Notice, Standing, Waiting};

#[derive(Clone, Debug, Default)]
pub(super) struct Start {
    has_begun: bool,
    has_said_held_up: bool,

    /// The last reseed that our disk knew of.
    reseed: u32,
}

impl Start {
    pub fn new(joined: View) -> Self {
        Self { reseed: joined.reseed(), ..Self::default() }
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

    pub fn tick(&mut self, cx: &mut Context, reports: &Reports) {
        if cx.is_caught_up() {
            return;
        }
        let lease = cx.line.timing.lease;
        let is_bare =
            self.present(cx).len() < cx.other_voters().count() && disks_look_sound(cx, reports);

        // A copy that is heard may be of no more use than an absent one, as when its disk hangs.
        let is_slow =
            cx.uptime() >= lease / 2 && (has_witnesses(cx) || disks_look_sound(cx, reports));
        if (is_bare || is_slow) && !std::mem::replace(&mut self.has_said_held_up, true) {
            cx.effects.notify(Notice::HeldUp);
        }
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
            .filter(|&it| !cx.peers.has_had(now, it, patience) && !is_deaf(it))
            .collect()
    }

    /// When the gateways have had long enough to answer.
    pub fn deadline(&self, cx: &Context) -> Option<LocalTime> {
        Some(cx.started + cx.line.timing.lease).filter(|&at| at > cx.now.local)
    }

    /// Our disk has an open view.
    pub fn rise(&self, cx: &mut Context, view: View) {
        let basis = match has_witnesses(cx) {
            true => Basis::Witnesses,
            false if view.reseed() > self.reseed => Basis::Reseed,
            false => Basis::ColdStart,
        };
        cx.standing = Standing::Serving;
        cx.effects.report(Event::CaughtUp(basis));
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

        Some(match cx.standing {
            Standing::Serving => return None,
            Standing::CatchingUp if log.is_serving => Waiting::Disk,
            _ if has_witnesses(cx) => Waiting::Fetching,
            _ if absent.is_empty() && !most_are_sound(cx) => Waiting::Reseed(lost_disks(cx)),
            _ if absent.is_empty() && !self.has_begun => {
                Waiting::Positions(reports.unanswered_gateways())
            }
            _ if absent.is_empty() => Waiting::Election,

            _ => Waiting::Copies(absent),
        })
    }
}

/// Whether the Serving copies in reach meet every majority.
fn has_witnesses(cx: &Context) -> bool {
    let serving = cx.peers.those(cx.now.local, |it| it.standing == Standing::Serving);
    cx.roster().voters.are_witnesses(serving.within(cx.others().collect()))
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
