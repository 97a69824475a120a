//! Which copies are enough to commit an entry, and which to elect a leader.
//!
//! See `journal/decisions/a-machine-may-stay-dead.md`.

use baton_model::{Copies, CopyId, Roster, Voters};
use serde::{Deserialize, Serialize};

/// The copies from which a quorum is drawn. While that set changes, a quorum of both sets is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 2]", into = "[u64; 2]")]
pub struct InSync {
    /// The set before the change.
    pub old: Copies,
    /// The set after it. It is the same unless a change is under way.
    pub new: Copies,
    /// The [number](Voters::number) of the voters that each is drawn from. Only a revision says who those are.
    pub numbers: [u32; 2],
}

/// Each number lies above its set. A line's first voters have zero, as every disk did before voters could change.
impl From<InSync> for [u64; 2] {
    fn from(InSync { old, new, numbers }: InSync) -> Self {
        [(old, numbers[0]), (new, numbers[1])].map(|(set, number)| {
            set.iter().fold(u64::from(number) << u8::BITS, |word, it| word | 1 << it.0)
        })
    }
}

impl From<[u64; 2]> for InSync {
    fn from(words: [u64; 2]) -> Self {
        let [old, new] =
            words.map(|word| (0..8).filter(|seat| word >> seat & 1 == 1).map(CopyId).collect());
        Self { old, new, numbers: words.map(|word| (word >> u8::BITS) as u32) }
    }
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
    /// The arbiter's token of this number lets any majority elect. Saved writes may be lost.
    Reseed(u32),
}

impl InSync {
    /// Every voter.
    pub(crate) fn of(voters: Voters) -> Self {
        Self { old: voters.old, new: voters.new, numbers: [voters.old_number(), voters.number] }
    }

    /// What is left once its change has ended.
    pub(crate) fn ended(self) -> Self {
        Self { old: self.new, numbers: [self.numbers[1]; 2], ..self }
    }

    /// The voters that it is drawn from, if the roster names them. By an older or newer one, a seat may be another copy's.
    pub(crate) fn voters(self, roster: Roster) -> Option<Voters> {
        let [old, new] = self.numbers.map(|it| roster.voters.set(it));
        Some(Voters { old: old?, new: new?, number: self.numbers[1] })
    }

    /// Whether a quorum could be drawn from it, for all that the roster shows.
    pub(crate) fn fits(self, roster: Roster) -> bool {
        self.voters(roster).is_none_or(|it| {
            self.is_quorum(roster, it.all())
                && self.old.without(it.old).with(self.new.without(it.new)).is_empty()
        })
    }

    /// Whether a copy counts toward the quorums of both sets.
    pub fn counts_fully(self, copy: CopyId) -> bool {
        self.old.contains(copy) && self.new.contains(copy)
    }

    /// The voters that it leaves out.
    pub fn left_out(self, roster: Roster) -> Copies {
        self.voters(roster)
            .map(|it| it.old.without(self.old).with(it.new.without(self.new)))
            .unwrap_or_default()
    }

    pub(crate) fn contains(self, copy: CopyId) -> bool {
        self.old.contains(copy) || self.new.contains(copy)
    }

    /// A quorum is a majority of *all* voters, however few are in sync.
    pub(crate) fn is_quorum(self, roster: Roster, copies: Copies) -> bool {
        self.voters(roster).is_some_and(|it| {
            copies.within(self.old).len() >= it.old.majority()
                && copies.within(self.new).len() >= it.new.majority()
        })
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
        if let Trust::Reseed(_) = trust {
            return roster.voters.is_majority(synced);
        }
        // A quorum that acknowledged something must not be able to hide among those who cannot vouch.
        let leaves_no_quorum = |set: Copies, all: Copies| {
            let images = (all.len() - all.majority()).saturating_sub(bad.within(all).len());
            let vouching =
                running.within(set).len() + restarted.within(set).len().saturating_sub(images);
            set.len() - vouching < all.majority()
        };
        self.is_quorum(roster, synced)
            && self.voters(roster).is_some_and(|it| {
                leaves_no_quorum(self.old, it.old) && leaves_no_quorum(self.new, it.new)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each copy: `R`unning, re`S`tarted, `B`ad, running with a `H`ung disk, or `-` for absent.
    fn elects(copies: &str, in_sync: usize, trust: Trust) -> bool {
        let roster = Roster::of(copies.len() as u8, 0);
        let voters = roster.copy_ids().zip(copies.chars()).filter_map(|(copy, letter)| {
            let standing = match letter {
                'R' | 'H' => Standing::Running,
                'S' => Standing::Restarted,
                'B' => Standing::Bad,
                _ => return None,
            };
            Some(Voter { copy, standing, is_synced: letter != 'H' })
        });
        let set = InSync::of(Voters::first(roster.copy_ids().take(in_sync).collect()));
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
    fn a_reseed_needs_only_a_majority() {
        assert!(elects("-BB", 2, Trust::Reseed(1)) && !elects("S--", 3, Trust::Reseed(1)));
    }
}
