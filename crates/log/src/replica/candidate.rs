//! A copy that collects promises for its view, and then the best of its voters' logs.
//!
//! A voter may restart with an old disk just after it has answered, and help another candidate. So only voters
//! that are known to have held their promises *at one moment* count together: each was asked after every other's
//! promise had come. With a single other voter that takes no second question.

use baton_model::{BootId, CopyId, LocalTime};

use crate::fetch::Need;
use crate::history::Run;
use crate::message::{Body, Promise};
use crate::node::Node;
use crate::peers::Life;
use crate::quorum::Standing;
use crate::timer::Repeat;
use crate::{Mark, Trust, View};

#[derive(Clone, Debug)]
pub(super) struct Candidate {
    pub view: View,
    pub trust: Trust,
    /// It supports no rival before this.
    pub undisturbed_until: LocalTime,
    /// By copy: the life that was known before any promise was asked for.
    lives: Vec<Option<BootId>>,
    ballots: Vec<Ballot>,
    /// That of our questions. It rises whenever a promise comes.
    serial: u64,
    repeat: Repeat,
    /// The voter whose log we wait for.
    source: Option<CopyId>,
    fetched: Option<Run>,
}

#[derive(Clone, Copy, Debug)]
struct Ballot {
    voter: Life,
    promise: Promise,
    /// The first question that we asked after it came.
    known_from: u64,
    /// The last question that it has answered.
    answered: u64,
}

/// What a view begins with.
#[derive(Clone, Debug)]
pub(super) struct Mandate {
    pub view: View,
    /// The end of its log.
    pub start: Mark,
    /// By copy: the life that may join it as its first view.
    pub lives: Vec<Option<BootId>>,
}

impl Candidate {
    /// Stands for a view above this one, above our own promise, and above those of the lives that have asked for it.
    pub fn new(node: &mut Node, petitions: &[(Life, View)], (above, trust): (View, Trust)) -> Self {
        let promised = petitions.iter().map(|it| it.1).fold(node.label.promised, View::max);
        let view = above.max(promised).next_for(node.me.copy);
        let life = |copy| {
            let petitioner = petitions.iter().find(|it| it.0.copy == copy);
            petitioner.map(|it| it.0.boot).or(node.peers.boot(node.now(), copy))
        };
        Self {
            view,
            trust,
            lives: (0..baton_model::Roster::MOST_COPIES as u8).map(CopyId).map(life).collect(),
            undisturbed_until: node.back(view),

            ballots: Vec::new(),
            serial: 0,
            repeat: Repeat::default(),
            source: None,
            fetched: None,
        }
    }

    pub fn need(&self) -> Option<Need> {
        self.source.map(|source| (source, self.view))
    }

    pub fn has_ballot_of(&self, voter: Life) -> bool {
        self.ballots.iter().any(|it| it.voter == voter)
    }

    pub fn take_log(&mut self, run: Run) {
        self.fetched = Some(run);
    }

    pub fn take_promise(&mut self, voter: Life, serial: u64, promise: Promise) {
        if let Some(ballot) = self.ballots.iter_mut().find(|it| it.voter == voter) {
            ballot.answered = ballot.answered.max(serial);
            // A voter goes on fetching what is committed, and after a snapshot cannot lend the log that it first named.
            ballot.promise =
                Promise { is_synced: ballot.promise.is_synced || promise.is_synced, ..promise };
            return;
        }
        self.ballots.retain(|it| it.voter.copy != voter.copy);
        self.serial += 1;
        self.ballots.push(Ballot { voter, promise, known_from: self.serial, answered: serial });
        if self.ballots.len() > 1 {
            self.repeat = Repeat::default();
        }
    }

    /// Returns the mandate once the election is won and its log is ours.
    pub fn advance(&mut self, node: &mut Node) -> Option<Mandate> {
        self.source = None;
        for members in 0..1_u32 << self.ballots.len() {
            let ballots =
                self.ballots.iter().enumerate().filter(|(nth, _)| members >> nth & 1 == 1);
            let ballots: Vec<_> = ballots.map(|(_, &ballot)| ballot).collect();
            let Some((source, start)) = self.choose_log(node, &ballots) else { continue };
            let fetched = self.fetched.as_ref().and_then(|run| run.until(start));
            let has_it =
                node.history.contains(start) && start.index() >= node.history.committed().index();
            if has_it || fetched.is_some_and(|run| node.history.splice(run)) {
                let mut lives = std::mem::take(&mut self.lives);
                for it in ballots.iter() {
                    lives[it.voter.copy.index()] = Some(it.voter.boot);
                }
                return Some(Mandate { view: self.view, start, lives });
            }
            if source != node.me.copy && !node.peers.is_lost(&node.timer, source) {
                self.source.get_or_insert(source);
            }
        }
        self.ask(node);
        None
    }

    /// If we and these voters are enough: who has the log to go on from, and where that ends.
    fn choose_log(&self, node: &Node, ballots: &[Ballot]) -> Option<(CopyId, Mark)> {
        let overlap =
            |a: &Ballot| ballots.iter().all(|b| a.voter == b.voter || a.answered >= b.known_from);
        let theirs = ballots.iter().map(|it| (it.voter.copy, it.promise));
        let all = theirs.chain([(node.me.copy, node.promise())]);
        let (source, best) = all.clone().max_by_key(|(_, promise)| promise.rank())?;
        let voters: Vec<_> = all.map(|(copy, promise)| promise.of(copy)).collect();
        // An election that may give up writes gives up none of a copy that is there.
        let is_counted = |copy| ballots.iter().any(|it| it.voter.copy == copy);
        if self.trust != Trust::Strict && !node.present.iter().all(is_counted) {
            return None;
        }
        if !ballots.iter().all(overlap)
            || !best.in_sync.can_elect(node.roster(), &voters, self.trust)
        {
            return None;
        }
        // Only that view's leader counted acknowledgements, so what it did not commit, nobody has.
        let endings = self.ballots.iter().map(|it| it.promise.ending).chain([node.label.ending]);
        let shorter = node.history.committed().index()..best.tip.index();
        let ending = match self.trust {
            // Unless a later view did, of which a reseed may have lost every trace.
            Trust::Reseed(_) => None,
            _ => endings
                .flatten()
                .find(|it| it.view == best.joined && shorter.contains(&it.last.index())),
        };
        let denied =
            self.end_of_possible_commits(node, best).filter(|it| shorter.contains(&it.index()));
        Some((source, ending.map(|it| it.last).or(denied).unwrap_or(best.tip)))
    }

    /// A running voter never acknowledged what it lacks, and never will. So no quorum can have had what enough of them lack.
    fn end_of_possible_commits(&self, node: &Node, best: Promise) -> Option<Mark> {
        if best.in_sync != best.in_sync.ended() {
            return None;
        }
        let set = Some(best.in_sync.new)?;
        let theirs = self.ballots.iter().map(|it| (it.voter.copy, it.promise));
        let can_deny = |(copy, it): &(CopyId, Promise)| {
            set.contains(*copy)
                && (it.standing, it.joined, it.in_sync)
                    == (Standing::Running, best.joined, best.in_sync)
        };
        let mut tips = Vec::from_iter(
            theirs.chain([(node.me.copy, node.promise())]).filter(can_deny).map(|it| it.1.tip),
        );
        tips.sort_by_key(|it| it.index());
        tips.get(set.len().checked_sub(best.in_sync.voters(node.roster())?.new.majority())?)
            .copied()
    }

    fn ask(&mut self, node: &mut Node) {
        let timeout = node.peers.election_timeout();
        if self.repeat.poll(&node.timer, timeout).is_some() {
            let elect = Body::Elect { view: self.view, serial: self.serial };
            for copy in node.peers.others() {
                node.peers.ask(copy, elect.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{Now, Owner, Roster};

    use super::*;
    use crate::disk::MemoryDisk;
    use crate::message::{Entries, News};
    use crate::replica::Role;
    use crate::{Options, Replica, State, Store};

    fn first_of_five() -> Replica {
        let (roster, owner) = (Roster::of(5, 0), Owner::named("line", "a", None));
        let mut disk = MemoryDisk::default();
        Store::init(&mut disk, &owner, State::first(roster, [])).unwrap();
        let (_, recovered) = Store::open(disk, owner, roster).unwrap();
        let options = Options { roster, removes_after: None };
        Replica::new(options, CopyId(0), BootId(1), recovered, Now::default())
    }

    #[test]
    fn voters_count_together_only_once_each_has_answered_after_the_others_promised() {
        let node = &mut first_of_five().node;
        let mut candidate = Candidate::new(node, &[], (View::default(), Trust::Strict));
        let promise = Promise { is_synced: true, standing: Standing::Running, ..node.promise() };
        for is_second_round in [false, true] {
            let serial = candidate.serial;
            for copy in (1..=3).map(CopyId) {
                candidate.take_promise(Life { copy, boot: BootId(2) }, serial, promise);
            }
            assert_eq!(candidate.advance(node).is_some(), is_second_round);
        }
    }

    #[test]
    fn a_candidate_does_not_give_up_its_log_for_that_of_a_voter_that_has_since_lost_its_disk() {
        let (mut replica, copy) = (first_of_five(), CopyId(1));
        let node = &mut replica.node;
        let mut candidate = Candidate::new(node, &[], (View::default(), Trust::Strict));
        candidate.take_promise(Life { copy, boot: BootId(2) }, 0, node.promise());
        candidate.source = Some(copy);
        // It says that it lacks our last commit.
        let (ours, for_view) = (node.history.committed(), Some(candidate.view));
        let snapshot = Some((ours, node.history.state().clone()));
        replica.role = Role::Candidate(candidate);
        let entries = Entries { for_view, snapshot, after: ours, entries: Vec::new() };
        replica.take_entries(Life { copy, boot: BootId(3) }, News::default(), entries);
        assert_eq!(replica.node.label.loss, None);
    }
}
