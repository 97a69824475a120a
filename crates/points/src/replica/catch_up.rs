//! From a start to Serving, trusting nothing on our own disk.
//!
//! The bulk of the written points is fetched first. The snapshots that count are asked for only then,
//! and all within one round, so they are recent, and come from lives that overlapped. Whatever was
//! pending in them is written back, and all of it is synced here, before the standing changes.

use std::time::Duration;

use baton_model::{CopyId, Restart};

use super::context::Context;
use super::pending::Pending;
use super::pulls::{Pulls, Survey};
use super::reports::Reports;
use crate::log::SaveNumber;
use crate::message::{Scope, Source};
use crate::positions::PositionLimit;
use crate::record::STEP;
use crate::{Basis, Event, Loss, Notice, Standing, Waiting};

/// A log position that must pass all those remembered jumps by this much, to clear any that are
/// remembered only by a node out of reach.
const POSITION_LEAP: u64 = STEP << 28;

#[derive(Clone, Debug, Default)]
pub(super) struct CatchUp {
    stage: Stage,
    position_limit: PositionLimit,
    has_said_held_up: bool,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Fetching,
    Merging(Survey),
    WritingBack {
        basis: Basis,
        arrivals: u64,
    },
    Syncing {
        basis: Basis,
        save: SaveNumber,
    },
    Done,
}

impl Basis {
    fn standing(self) -> Standing {
        if self == Self::BareMajority { Standing::Provisional } else { Standing::Serving }
    }
}

impl CatchUp {
    /// A new round has begun, or another copy has appeared.
    pub fn restart_merging(&mut self, pulls: &Pulls) {
        if let Stage::Merging(_) = self.stage {
            self.begin_merging(pulls);
        }
    }

    fn begin_merging(&mut self, pulls: &Pulls) {
        self.stage = Stage::Merging(pulls.survey_from_now());
    }

    /// Whether we have yet to find grounds for a better standing.
    pub fn is_gathering(&self) -> bool {
        matches!(self.stage, Stage::Fetching | Stage::Merging(_))
    }

    /// What to pull from an idle peer. Until we `may_fetch`, the catch-up rate forbids it.
    pub fn wants(
        &self,
        cx: &Context,
        pulls: &Pulls,
        peer: CopyId,
        may_fetch: bool,
        again: bool,
    ) -> Option<Scope> {
        let is_wanted = match self.stage {
            // The first snapshot is large. After it, digests spare us most of the others.
            Stage::Fetching => {
                may_fetch && (!pulls.is_flowing(cx.now.local) || cx.link.outlines.want_help())
            }
            Stage::Merging(survey) => again || pulls.merged_from(peer, survey).is_none(),
            Stage::WritingBack { .. } | Stage::Syncing { .. } => again,
            Stage::Done => false,
        };
        // Once we have our grounds, what is pending would only come again with every snapshot.
        is_wanted.then_some(if self.is_gathering() { Scope::Pending } else { Scope::Saved })
    }

    /// Grounds for a better standing, if the snapshots give any. The caller then begins a write-back.
    pub fn poll_basis(&mut self, cx: &Context, pulls: &Pulls, reports: &Reports) -> Option<Basis> {
        if matches!(self.stage, Stage::Fetching) && pulls.has_merged() {
            self.begin_merging(pulls);
        }
        let Stage::Merging(survey) = self.stage else { return None };
        Answers { cx, pulls, survey }.basis(reports).filter(|basis| basis.standing() > cx.standing)
    }

    /// Whether our own disk is sound, or we have merged one that is, or every disk.
    pub fn has_sound_disk_or_all(&self, cx: &Context, pulls: &Pulls) -> bool {
        let has_merged_enough = |answers: Answers| {
            cx.others().any(|peer| answers.is_sound(peer) == Some(true))
                || answers.unmerged().next().is_none()
        };
        cx.log.label.loss().is_none()
            || matches!(self.stage, Stage::Merging(survey) if has_merged_enough(Answers { cx, pulls, survey }))
    }

    /// Says once that we are held up, so that the copy may lend its vote meanwhile.
    pub fn tell_if_held_up(&mut self, cx: &mut Context, pulls: &Pulls, reports: &Reports) {
        if !self.has_said_held_up && !cx.is_caught_up() && self.is_held_up(cx, pulls, reports) {
            self.has_said_held_up = true;
            cx.effects.notify(Notice::HeldUp);
        }
    }

    /// Whether only a bare majority is there, or disks are slow to finish what serving copies gave us.
    fn is_held_up(&self, cx: &Context, pulls: &Pulls, reports: &Reports) -> bool {
        match self.stage {
            Stage::Merging(survey) => Answers { cx, pulls, survey }.is_bare_majority(reports),
            Stage::WritingBack { basis, .. } | Stage::Syncing { basis, .. } => {
                basis == Basis::Witnesses && cx.uptime() >= cx.line.timing.lease / 2
            }
            Stage::Fetching | Stage::Done => false,
        }
    }

    pub fn begin_write_back(&mut self, cx: &mut Context, pending: &mut Pending, basis: Basis) {
        self.stage = Stage::WritingBack { basis, arrivals: pending.arrivals() };
        pending.write_back_all(cx);
    }

    /// Waits for the write-back and then for our disk, and says whether our standing has risen.
    pub fn poll_caught_up(&mut self, cx: &mut Context, pending: &Pending, pulls: &Pulls) -> bool {
        if let Stage::WritingBack { basis, arrivals } = self.stage
            && !pending.has_any_among(arrivals)
        {
            vouch_for_disk(cx);
            self.stage = Stage::Syncing { basis, save: cx.log.barrier() };
        }
        match self.stage {
            Stage::Syncing { basis, save } if cx.log.has_synced(save) => {
                cx.effects.report(Event::CaughtUp(basis));
                self.change_standing(cx, pulls, basis.standing());
                true
            }
            _ => false,
        }
    }

    /// Takes the log positions that another node remembers, ours among them, and says whether our
    /// standing has fallen.
    pub fn remember(&mut self, cx: &mut Context, pulls: &Pulls, remembered: &[u64]) -> bool {
        self.position_limit.remember(cx.now.local, &mut cx.log.label.remembered, remembered);
        let label = &cx.log.label;
        if label.remembered[cx.me.index()] <= label.position || label.loss().is_some() {
            return false;
        }
        match self.stage {
            // Serving does not rest on our own disk, so it no longer matters what that was.
            Stage::Done => {
                cx.effects.notify(Notice::OldDisk);
                vouch_for_disk(cx);
                return false;
            }
            Stage::Fetching => {}
            _ => self.begin_merging(pulls),
        }
        cx.log.label.mark = Some(Loss::Old);
        cx.log.touch();
        announce_loss(cx);
        let falls = cx.standing == Standing::Provisional;
        if falls {
            self.change_standing(cx, pulls, Standing::CatchingUp);
        }
        falls
    }

    /// We are about to drop our values. Says whether our standing has fallen.
    pub fn start_over(&mut self, cx: &mut Context, pulls: &Pulls) -> bool {
        let falls = cx.is_caught_up();
        self.has_said_held_up &= !falls;
        if !matches!(self.stage, Stage::Fetching) {
            self.change_standing(cx, pulls, Standing::CatchingUp);
        }
        falls
    }

    fn change_standing(&mut self, cx: &mut Context, pulls: &Pulls, standing: Standing) {
        cx.standing = standing;
        match standing {
            Standing::Serving => self.stage = Stage::Done,
            Standing::Provisional | Standing::CatchingUp => self.begin_merging(pulls),
        }
    }

    pub fn waiting(&self, cx: &Context, pulls: &Pulls, reports: &Reports) -> Option<Waiting> {
        Some(match self.stage {
            Stage::Done => return None,
            Stage::Fetching if cx.peers_in_reach().next().is_some() => Waiting::Fetching,
            Stage::Fetching => Waiting::Copies(cx.others().collect()),
            Stage::Merging(survey) => Answers { cx, pulls, survey }.waiting(reports),
            Stage::WritingBack { .. } if cx.log.error().is_none() => Waiting::WriteBack,
            Stage::WritingBack { .. } | Stage::Syncing { .. } => Waiting::Disk,
        })
    }
}

/// The snapshots of one survey, as evidence.
#[derive(Clone, Copy)]
struct Answers<'a> {
    cx: &'a Context,
    pulls: &'a Pulls,
    survey: Survey,
}

impl Answers<'_> {
    /// The best grounds that the survey gives so far.
    fn basis(self, reports: &Reports) -> Option<Basis> {
        let Self { cx, pulls, survey } = self;
        let sources = || cx.others().filter_map(|peer| pulls.merged_from(peer, survey));
        let serving = sources().filter(|source| source.standing == Standing::Serving).count();
        let lease = cx.line.timing.lease;
        let is_seeded = cx.is_seed() || sources().any(|source| source.is_seed);
        if serving >= cx.roster().witnesses() {
            Some(Basis::Witnesses)
        } else if self.all_answered_and_most_are_sound() && self.has_asked_gateways(reports) {
            Some(Basis::ColdStart)
        } else if is_seeded && self.rest_are_away_for(lease) && self.most_have_heard_of_reseed() {
            Some(Basis::Reseed)
        } else {
            let may_guess = cx.line.restart == Restart::Provisional && cx.uptime() >= lease;
            (may_guess && self.is_bare_majority(reports)).then_some(Basis::BareMajority)
        }
    }

    fn all_answered_and_most_are_sound(self) -> bool {
        self.unmerged().next().is_none() && self.most_are_sound()
    }

    /// Only the gateways may know that a disk is old, so they get the time for which we are silent anyway.
    /// Beside a lost disk, an old one can cost a write. We then wait until there is a gateway to drive.
    fn has_asked_gateways(self, reports: &Reports) -> bool {
        let may_go_without = self.lost_disks().is_empty() || reports.has_any_answer();
        reports.gateways_have_answered()
            || may_go_without && self.cx.uptime() >= self.cx.line.timing.lease
    }

    /// Ours and the merged peers', if they are known to have lost data.
    fn lost_disks(self) -> Vec<CopyId> {
        let is_lost = |&copy: &CopyId| match copy == self.cx.me {
            true => self.cx.log.label.loss().is_some(),
            false => self.is_sound(copy) == Some(false),
        };
        self.cx.roster().copy_ids().filter(is_lost).collect()
    }

    /// Whether a majority's disks, ours among them, have heard of the latest [reseed](super::reseeds).
    fn most_have_heard_of_reseed(self) -> bool {
        let Self { cx, pulls, survey } = self;
        let latest = cx.log.label.reseeds.heard;
        let sources = cx.others().filter_map(|peer| pulls.merged_from(peer, survey));
        let have_heard = sources.filter(|source| source.synced_reseed == latest);
        cx.log.has_synced_reseed() && cx.is_majority(have_heard.count(), true)
    }

    /// Whether most disks look sound, ours among them, and some copies are absent.
    fn is_bare_majority(self, reports: &Reports) -> bool {
        // One that has spoken in this life has told us if our disk is old, and may be a holder that
        // has since died. The line cannot wait a whole lease more for that one.
        self.unmerged().next().is_some()
            && self.rest_have_had(self.cx.line.timing.lease / 3)
            && self.cx.log.label.loss().is_none()
            && self.most_are_sound()
            && reports.gateways_vouch()
    }

    fn most_are_sound(self) -> bool {
        let sound = self.cx.others().filter(|&peer| self.is_sound(peer) == Some(true));
        self.cx.is_majority(sound.count(), self.cx.log.label.loss().is_none())
    }

    fn is_silent_for(self, peer: CopyId, span: Duration) -> bool {
        self.pulls.silence(self.cx.now.local, peer) >= span
    }

    /// Whether the rest have had so long to answer. A life that has never addressed ours may be long dead,
    /// and its message a straggler. So once our own silence is over, and waiting has a cost, its time
    /// counts from when those who did answer appeared.
    fn rest_have_had(self, span: Duration) -> bool {
        let Self { cx, pulls, survey } = self;
        let mut merged = cx.others().filter(|&peer| pulls.merged_from(peer, survey).is_some());
        let is_overdue = cx.uptime() >= cx.line.timing.lease
            && merged.all(|peer| pulls.known_for(cx.now.local, peer) >= span);
        self.unmerged().all(|peer| {
            self.is_silent_for(peer, span) || is_overdue && cx.peers.heard(peer).is_none()
        })
    }

    /// A reseed gives up what the rest hold, so it waits for one that runs and has yet to show its points.
    fn rest_are_away_for(self, span: Duration) -> bool {
        let is_adopting = |peer| self.pulls.is_adopting(self.cx.now.local, peer, span);
        self.unmerged().all(|peer| self.is_silent_for(peer, span) && !is_adopting(peer))
    }

    fn waiting(self, reports: &Reports) -> Waiting {
        let Self { cx, .. } = self;
        let unmerged: Vec<_> = self.unmerged().collect();
        let could_be_provisional = cx.line.restart == Restart::Provisional
            && cx.log.label.loss().is_none()
            && self.most_are_sound();
        if self.all_answered_and_most_are_sound() {
            Waiting::Positions(reports.unanswered_gateways())
        } else if unmerged.is_empty() {
            Waiting::Reseed(self.lost_disks())
        } else if could_be_provisional && !reports.gateways_vouch() {
            Waiting::Gateways(reports.silent_gateways())
        } else {
            Waiting::Copies(unmerged)
        }
    }

    fn unmerged(self) -> impl Iterator<Item = CopyId> {
        let Self { cx, pulls, survey } = self;
        cx.others().filter(move |&peer| pulls.merged_from(peer, survey).is_none())
    }

    /// Whether a merged peer's disk is not known to have lost data. We may know that it is old
    /// before it does.
    fn is_sound(self, peer: CopyId) -> Option<bool> {
        let Self { cx, pulls, survey } = self;
        let Source { standing, label, .. } = pulls.merged_from(peer, survey)?;
        let is_current = label.position >= cx.log.label.remembered[peer.index()];
        Some(label.loss().is_none() && (*standing > Standing::CatchingUp || is_current))
    }
}

pub(super) fn announce_loss(cx: &mut Context) {
    let Some(loss) = cx.log.label.loss() else { return };
    cx.effects.report(Event::DiskLost(loss));
    if loss == Loss::Old {
        cx.effects.notify(Notice::OldDisk);
    }
}

/// Our disk is about to hold everything: say so in its mark, and move past all that is remembered.
fn vouch_for_disk(cx: &mut Context) {
    let label = &mut cx.log.label;
    let remembered = label.remembered[cx.me.index()];
    let leaps = label.loss().is_some() || remembered > label.position;
    label.mark = None;
    label.position = label.position.max(remembered) + if leaps { POSITION_LEAP } else { 0 };
    label.step();
    cx.log.touch();
}

/// A save is about to begin. While we catch up the position stands still, or an old disk could outrun
/// the evidence.
pub(super) fn advance_position(cx: &mut Context, reports: &Reports) {
    if cx.is_caught_up() {
        cx.log.label.step();
    } else if cx.is_surviving() && reports.gateways_have_answered() {
        cx.log.label.creep();
    }
}
