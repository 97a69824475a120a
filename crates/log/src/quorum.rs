//! Which copies are enough to commit an entry, and which to elect a leader.

use baton_model::{Copies, CopyId, Roster};
use serde::{Deserialize, Serialize};

/// The copies from which a quorum is drawn. While that set changes, a quorum of both sets is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InSync {
    /// The set before the change.
    pub old: Copies,
    /// The set after it. It is the same unless a change is under way.
    pub new: Copies,
}

/// What a voter's word is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It has joined a view since it started, so it has all that it ever acknowledged.
    Running,
    /// It has only its disk, which looks sound and may be an old image.
    Restarted,
    /// Its disk is known to be empty, corrupt or old.
    Bad,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Voter {
    pub copy: CopyId,
    pub standing: Standing,
    /// Whether its promise is on its disk.
    pub is_synced: bool,
}

/// How far an election trusts the disks of restarted copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Trust {
    /// Any minority of the disks may be old images that show no sign of it.
    #[default]
    Strict,
    /// No disk is an image unless it is known to be. If one is, saved writes may be lost.
    Provisional,
    /// The arbiter's token of this number lets any majority elect. Saved writes may be lost.
    Reseed(u32),
}

impl InSync {
    pub(crate) fn of(copies: Copies) -> Self {
        Self { old: copies, new: copies }
    }

    /// Whether a line of this size could draw a quorum from it.
    pub(crate) fn fits(self, roster: Roster) -> bool {
        let all = roster.copy_ids().collect();
        self.is_quorum(roster, all)
            && [self.old, self.new].iter().all(|it| it.without(all).is_empty())
    }

    /// Whether a copy counts toward the quorums of both sets.
    pub fn counts_fully(self, copy: CopyId) -> bool {
        self.old.contains(copy) && self.new.contains(copy)
    }

    pub(crate) fn contains(self, copy: CopyId) -> bool {
        self.old.contains(copy) || self.new.contains(copy)
    }

    /// A quorum is a majority of *all* copies, however few are in sync.
    pub(crate) fn is_quorum(self, roster: Roster, copies: Copies) -> bool {
        let within = |set: Copies| copies.len() - copies.without(set).len();
        within(self.old).min(within(self.new)) >= roster.majority()
    }

    /// Whether these voters are sure to have every committed entry among them, and to block every earlier view.
    pub(crate) fn can_elect(self, roster: Roster, voters: &[Voter], trust: Trust) -> bool {
        let those = |test: &dyn Fn(&Voter) -> bool| -> Copies {
            voters.iter().filter(|voter| test(voter)).map(|voter| voter.copy).collect()
        };
        let synced = those(&|voter| voter.is_synced);
        let running = those(&|voter| voter.standing == Standing::Running);
        let restarted = those(&|voter| voter.standing == Standing::Restarted);
        let bad = those(&|voter| voter.standing == Standing::Bad);
        let minority = usize::from(roster.copies) - roster.majority();
        let images = match trust {
            Trust::Strict => minority.saturating_sub(bad.len()),
            Trust::Provisional => 0,
            Trust::Reseed(_) => return synced.len() >= roster.majority(),
        };
        // A quorum that acknowledged something must not be able to hide among those who cannot vouch.
        let leaves_no_quorum = |set: Copies| {
            let within = |copies: Copies| copies.len() - copies.without(set).len();
            let vouching = within(running) + within(restarted).saturating_sub(images);
            set.len() - vouching < roster.majority()
        };
        self.is_quorum(roster, synced) && leaves_no_quorum(self.old) && leaves_no_quorum(self.new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each copy: `R`unning, re`S`tarted, `B`ad, running with a `H`ung disk, or `-` for absent.
    fn elects(copies: &str, in_sync: usize, trust: Trust) -> bool {
        let roster = Roster { copies: copies.len() as u8, gateways: 0 };
        let voters = roster.copy_ids().zip(copies.chars()).filter_map(|(copy, letter)| {
            let standing = match letter {
                'R' | 'H' => Standing::Running,
                'S' => Standing::Restarted,
                'B' => Standing::Bad,
                _ => return None,
            };
            Some(Voter { copy, standing, is_synced: letter != 'H' })
        });
        let set = InSync::of(roster.copy_ids().take(in_sync).collect());
        set.can_elect(roster, &voters.collect::<Vec<_>>(), trust)
    }

    #[test]
    fn restarted_copies_elect_only_if_an_old_image_among_them_could_hide_nothing() {
        for copies in ["RR-", "SSS", "SSB", "RHS", "RRR--", "SSS-", "SSSSS", "SSSBB"] {
            assert!(elects(copies, copies.len(), Trust::Strict), "{copies}");
        }
        for copies in ["RS-", "SS-", "RB-", "SBB", "RH-", "RR--", "RRS--", "SSSS-"] {
            assert!(!elects(copies, copies.len(), Trust::Strict), "{copies}");
        }
    }

    #[test]
    fn a_copy_that_is_out_of_the_set_is_not_waited_for() {
        assert!(["RS-", "SS-", "SB-"].iter().all(|copies| elects(copies, 2, Trust::Strict)));
        assert!(!elects("R-R", 2, Trust::Strict));
    }

    #[test]
    fn provisional_trust_needs_sound_disks_and_a_reseed_only_a_majority() {
        assert!(elects("SS-", 3, Trust::Provisional) && !elects("SB-", 3, Trust::Provisional));
        assert!(elects("-BB", 2, Trust::Reseed(1)) && !elects("S--", 3, Trust::Reseed(1)));
    }
}
