//! Whose word counts on a line, and how that changes.
//!
//! One set of copies is exchanged for another by way of a *joint* stage, in which everything needs a
//! majority of each. That stage ends once most of the new set have taken over all that the old one knew.

use serde::{Deserialize, Serialize};

use crate::{Copies, CopyId};

/// Counts the changes of a line's voters. The odd stages are joint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stage(pub u32);

impl Stage {
    pub(crate) fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Whether a change has begun of which a node at the `other` stage knows nothing. That node must
    /// not count our word, for what it then did might never reach the new set.
    pub fn supersedes(self, other: Self) -> bool {
        self.0.div_ceil(2) > other.0.div_ceil(2)
    }
}

/// The copies that vote. Any other copy of the line is on its way in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// How far they have come.
    pub stage: Stage,
    /// The set that a change began with. Outside a change it is the same as `new`.
    pub old: Copies,
    /// The set that it ends with. Only these stand for the line.
    pub new: Copies,
}

impl Members {
    /// Those of a line whose copies have never changed.
    pub const fn of(copies: Copies) -> Self {
        Self { stage: Stage(0), old: copies, new: copies }
    }

    /// Whether the stage is joint.
    pub fn are_changing(self) -> bool {
        self.old != self.new
    }

    /// The copies of either set.
    pub fn voters(self) -> Copies {
        self.old.or(self.new)
    }

    /// Whether these are a majority of each set.
    pub fn is_majority(self, copies: Copies) -> bool {
        copies.are_most_of(self.old) && copies.are_most_of(self.new)
    }

    /// Whether these share a member with every majority of either set.
    pub fn are_witnesses(self, copies: Copies) -> bool {
        [self.old, self.new].iter().all(|&set| !set.without(copies).are_most_of(set))
    }

    /// Whether the disks of these are enough when every copy starts at once. A majority is, and so is either
    /// of the two that remain while a third moves, since everything was on both.
    pub fn are_enough_disks(self, copies: Copies) -> bool {
        let is_one_of_two = |set: Copies| set.len() == 2 && !copies.and(set).is_empty();
        [self.old, self.new].iter().all(|&set| copies.are_most_of(set) || is_one_of_two(set))
    }

    /// How many more of these can fail, whichever they are, and leave a majority.
    pub fn spare(self, copies: Copies) -> i64 {
        let spare = |set: Copies| copies.and(set).len() as i64 - (set.len() / 2 + 1) as i64;
        spare(self.old).min(spare(self.new))
    }

    /// The first few of the `candidates` that make a majority with those `given`, passing over any
    /// that would not help.
    pub fn complete(
        self,
        given: Copies,
        candidates: impl IntoIterator<Item = CopyId>,
    ) -> Option<Copies> {
        let mut chosen = given;
        for copy in candidates {
            let helps = |set: Copies| set.contains(copy) && !chosen.are_most_of(set);
            if helps(self.old) || helps(self.new) {
                chosen.insert(copy);
            }
        }
        self.is_majority(chosen).then(|| chosen.without(given))
    }
}

impl Copies {
    /// Whether more than half of `set` are among these.
    pub fn are_most_of(self, set: Self) -> bool {
        2 * self.and(set).len() > set.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(ids: &[u8]) -> Copies {
        ids.iter().copied().map(CopyId).collect()
    }

    #[test]
    fn during_a_change_most_of_all_the_copies_are_not_enough() {
        let joint = Members { stage: Stage(1), old: set(&[0, 1, 2]), new: set(&[0, 1, 2, 3, 4]) };
        assert!(!joint.is_majority(set(&[0, 1])) && !joint.is_majority(set(&[0, 3, 4])));
        assert!(joint.is_majority(set(&[0, 1, 4])));
        assert!(!joint.are_witnesses(set(&[2, 3, 4])) && joint.are_witnesses(set(&[1, 2, 4])));
        assert_eq!(joint.complete(set(&[3]), [4, 7, 0, 1, 2].map(CopyId)), Some(set(&[4, 0, 1])));
    }

    #[test]
    fn half_of_four_are_witnesses_but_no_majority() {
        let (four, half) = (Members::of(set(&[0, 2, 3, 6])), set(&[2, 6, 7]));
        assert!(four.are_witnesses(half) && !four.is_majority(half));
        assert_eq!(four.spare(half), -1);
    }

    #[test]
    fn the_beginning_of_a_change_supersedes_and_its_end_does_not() {
        assert!(Stage(1).supersedes(Stage(0)) && Stage(3).supersedes(Stage(2)));
        assert!(!Stage(2).supersedes(Stage(1)) && !Stage(0).supersedes(Stage(1)));
    }
}
