//! From a start to Serving, trusting nothing on our own disk.
//!
//! The bulk of the written points is fetched first. The snapshots that count are asked for only then,
//! and all within one round, so they are recent, and come from lives that overlapped. Whatever was
//! pending in them is written back, and all of it is synced here, before the standing changes.

use std::time::Duration;

use baton_model::{CopyId, LocalTime, Restart, Roster};

use super::pulls::Survey;
use super::{Peer, Replica, TICK};
use crate::log::SaveNumber;
use crate::message::{Source, remember};
use crate::record::STEP;
use crate::{Basis, Event, Loss, Notice, Standing, Waiting};

/// A log position that must pass all those remembered jumps by this much, to clear any that are
/// remembered only by a node out of reach.
const POSITION_LEAP: u64 = STEP << 28;

#[derive(Clone, Debug)]
pub(super) struct CatchUp {
    pub started: LocalTime,
    stage: Stage,
    /// When we first heard another copy, from which the catch-up rate counts.
    pacing_from: Option<LocalTime>,
    pub has_merged: bool,
    /// Which gateways have told this life what positions they remember.
    pub vouching: Vec<bool>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Fetching,
    Merging(Survey),
    WritingBack { basis: Basis, arrivals: u64 },
    Syncing { basis: Basis, save: SaveNumber },
    Done,
}

impl CatchUp {
    pub fn new(roster: Roster, now: LocalTime) -> Self {
        Self {
            started: now,
            stage: Stage::Fetching,
            pacing_from: None,
            has_merged: false,
            vouching: vec![false; roster.gateways.into()],
        }
    }
}

impl Basis {
    fn standing(self) -> Standing {
        if self == Self::BareMajority { Standing::Provisional } else { Standing::Serving }
    }
}

impl Replica {
    pub(super) fn time_fetching(&self) -> Duration {
        self.catch_up.pacing_from.map_or(Duration::ZERO, |from| self.now.local - from)
    }

    /// A new round has begun, or another copy has appeared.
    pub(super) fn restart_merging(&mut self) {
        self.catch_up.pacing_from.get_or_insert(self.now.local);
        if let Stage::Merging(_) = self.catch_up.stage {
            self.begin_merging();
        }
    }

    fn begin_merging(&mut self) {
        self.catch_up.stage = Stage::Merging(self.survey_from_now());
    }

    pub(super) fn catch_up_wants(&self, peer: CopyId, again: bool) -> bool {
        match self.catch_up.stage {
            Stage::Fetching => {
                // The first snapshot is large. After it, digests spare us most of the others.
                let flows =
                    |p: &Peer| p.transfer.is_some() && self.now.local - p.answered < TICK * 2;
                self.admitted_points() >= self.registers.points() && !self.peers.iter().any(flows)
            }
            Stage::Merging(survey) => again || self.merged_from(peer, survey).is_none(),
            Stage::WritingBack { .. } | Stage::Syncing { .. } => again,
            Stage::Done => false,
        }
    }

    pub(super) fn advance_catch_up(&mut self) {
        if self.public_standing() == Standing::Serving {
            return;
        }
        if matches!(self.catch_up.stage, Stage::Fetching) && self.catch_up.has_merged {
            self.begin_merging();
        }
        if let Stage::Merging(survey) = self.catch_up.stage
            && let Some(basis) = self.basis(survey).filter(|basis| basis.standing() > self.standing)
        {
            if basis != Basis::Witnesses {
                self.take_up_set_aside();
            }
            self.catch_up.stage = Stage::WritingBack { basis, arrivals: self.pending.arrivals };
            self.write_back_all();
        }
        if let Stage::WritingBack { basis, arrivals } = self.catch_up.stage
            && !self.pending.has_any_among(arrivals)
        {
            self.vouch_for_disk();
            self.catch_up.stage = Stage::Syncing { basis, save: self.log.barrier() };
        }
        if let Stage::Syncing { basis, save } = self.catch_up.stage
            && self.log.has_synced(save)
        {
            self.report(Event::CaughtUp(basis));
            self.change_standing(basis.standing());
        }
        self.advance_opening(false);
        self.pull_for_surveys(false);
    }

    /// The best grounds that the survey gives so far.
    fn basis(&self, survey: Survey) -> Option<Basis> {
        let sources = || self.others().filter_map(|peer| self.merged_from(peer, survey));
        let serving = sources().filter(|source| source.standing == Standing::Serving).count();
        let is_sound = self.log.label.loss().is_none();
        let sound = self.others().filter(|&peer| self.is_sound(peer, survey) == Some(true)).count();
        let most_are_sound = self.is_majority(sound, is_sound);
        let lease = self.line.timing.lease;
        let rest_are_silent_for = |span| {
            let silence = |peer: CopyId| self.now.local - self.peers[peer.index()].answered;
            self.unmerged(survey).all(|peer| silence(peer) >= span)
        };
        // One that has spoken in this life has told us if our disk is old, and may be a holder that
        // has since died. The line cannot wait a whole lease more for that one.
        let rest_are_silent = self.uptime() >= lease && rest_are_silent_for(lease / 3);
        let is_seeded = self.survivor.is_seed() || sources().any(|source| source.is_seed);
        if serving >= self.roster.witnesses() {
            Some(Basis::Witnesses)
        } else if most_are_sound && self.unmerged(survey).next().is_none() {
            Some(Basis::ColdStart)
        } else if is_seeded
            && rest_are_silent_for(lease)
            && self.is_majority(sources().count(), true)
        {
            Some(Basis::Reseed)
        } else {
            let is_allowed = self.line.restart == Restart::Provisional && self.gateways_vouch();
            (is_allowed && is_sound && most_are_sound && rest_are_silent)
                .then_some(Basis::BareMajority)
        }
    }

    fn unmerged(&self, survey: Survey) -> impl Iterator<Item = CopyId> {
        self.others().filter(move |&peer| self.merged_from(peer, survey).is_none())
    }

    /// Whether a merged peer's disk is not known to have lost data. We may know that it is old
    /// before it does.
    fn is_sound(&self, peer: CopyId, survey: Survey) -> Option<bool> {
        let Source { standing, label, .. } = self.merged_from(peer, survey)?;
        let is_current = label.position >= self.log.label.remembered[peer.index()];
        Some(label.loss().is_none() && (*standing > Standing::CatchingUp || is_current))
    }

    pub(super) fn gateways_vouch(&self) -> bool {
        let vouching = &self.catch_up.vouching;
        2 * vouching.iter().filter(|&&vouches| vouches).count() >= vouching.len()
    }

    /// Our disk is about to hold everything: say so in its mark, and move past all that is remembered.
    fn vouch_for_disk(&mut self) {
        let label = &mut self.log.label;
        let remembered = label.remembered[self.me.index()];
        let leaps = label.loss().is_some() || remembered > label.position;
        label.mark = None;
        label.position = label.position.max(remembered) + if leaps { POSITION_LEAP } else { 0 };
        label.step();
        self.log.touch();
    }

    /// Takes the log positions that another node remembers, ours among them.
    pub(super) fn remember(&mut self, remembered: &[u64]) {
        remember(&mut self.log.label.remembered, remembered);
        let label = &self.log.label;
        if label.remembered[self.me.index()] <= label.position || label.loss().is_some() {
            return;
        }
        match self.catch_up.stage {
            // Serving does not rest on our own disk, so it no longer matters what that was.
            Stage::Done => {
                self.notify(Notice::OldDisk);
                return self.vouch_for_disk();
            }
            Stage::Fetching => {}
            _ => self.begin_merging(),
        }
        self.log.label.mark = Some(Loss::Old);
        self.log.touch();
        self.announce_loss();
        if self.standing == Standing::Provisional {
            self.change_standing(Standing::CatchingUp);
        }
    }

    pub(super) fn announce_loss(&mut self) {
        let Some(loss) = self.log.label.loss() else { return };
        self.report(Event::DiskLost(loss));
        if loss == Loss::Old {
            self.notify(Notice::OldDisk);
        }
    }

    fn change_standing(&mut self, standing: Standing) {
        self.standing = standing;
        match standing {
            Standing::Serving => {
                self.catch_up.stage = Stage::Done;
                self.discard_set_aside();
            }
            Standing::Provisional | Standing::CatchingUp => self.begin_merging(),
        }
        self.streams.open();
        self.advance_opening(true);
        self.notify(Notice::Standing(standing));
        self.others().for_each(|peer| self.send_heartbeat(peer));
        self.finish_refresh();
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        Some(match self.catch_up.stage {
            _ if self.public_standing() < self.standing => Waiting::Fetching,
            Stage::Done => return None,
            Stage::Fetching if self.peers_in_reach().next().is_some() => Waiting::Fetching,
            Stage::Fetching => Waiting::Copies(self.others().collect()),
            Stage::Merging(survey) => self.waiting_to_merge(survey),
            Stage::WritingBack { .. } if self.log.error().is_none() => Waiting::WriteBack,
            Stage::WritingBack { .. } | Stage::Syncing { .. } => Waiting::Disk,
        })
    }

    fn waiting_to_merge(&self, survey: Survey) -> Waiting {
        let with = |sound| self.others().filter(move |&p| self.is_sound(p, survey) == Some(sound));
        let is_sound = self.log.label.loss().is_none();
        let unmerged: Vec<_> = self.unmerged(survey).collect();
        let could_be_provisional = self.line.restart == Restart::Provisional
            && (is_sound && self.is_majority(with(true).count(), true));
        if unmerged.is_empty() {
            let mut lost: Vec<_> = with(false).chain((!is_sound).then_some(self.me)).collect();
            lost.sort();
            Waiting::Reseed(lost)
        } else if could_be_provisional && !self.gateways_vouch() {
            let silent = self.roster.gateway_ids().filter(|g| !self.catch_up.vouching[g.index()]);
            Waiting::Gateways(silent.collect())
        } else {
            Waiting::Copies(unmerged)
        }
    }
}
