//! What the copies of the point model hold.

use super::Points;
use crate::Budget;
use crate::set::{Set, order_by};

const COPIES: usize = 5;
const WRITES: usize = 3;

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) copies: [Replica; COPIES],
    /// The version of each write that has been stamped.
    pub(super) writes: [Option<Version>; WRITES],
    /// The writes that some copy has counted a majority for.
    pub(super) saved: Set,
    pub(super) restarts: Budget,
    /// Whether some copy has been the writer, and whether it has withdrawn the write.
    pub(super) has_had_writer: bool,
    pub(super) is_withdrawn: bool,
}

/// The default is the initial value's. Writes may begin in any order, so ties break either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Version {
    pub counter: u8,
    pub write: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Standing {
    CatchingUp,
    Provisional,
    #[default]
    Serving,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Replica {
    pub standing: Standing,
    /// The highest version in memory, pending or shown.
    pub held: Version,
    pub shown: Version,
    /// The highest version that it has had to sync. Any more would only help.
    pub disk: Version,
    /// What was on the disk of a starting copy, its own or another's. Witnesses make it needless.
    pub set_aside: Version,
    /// Whether it is the one that took the write, and has not yet given up.
    pub is_writer: bool,
    /// Whether an earlier life was, until it is Serving again.
    pub was_writer: bool,
    /// Whether anyone but the writer may rely on its holding the write.
    pub is_bound: bool,
    /// Whether its disk says so, and whether that of what it has set aside did.
    pub is_bound_on_disk: bool,
    pub is_set_aside_bound: bool,
    /// Whether the disk says that it has lost data.
    pub is_marked: bool,
    /// Whether it has.
    pub has_bad_disk: bool,

    /// The standing that it will have once it shows this version.
    pub goal: Option<(Standing, Version)>,
    pub round: Round,

    /// The highest version that any of its lives has shown a reader.
    pub read: Version,
    /// The highest version that was saved when it started, until it has caught up.
    pub owed: Version,
}

/// The answers of the present round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Round {
    /// The write that is being saved, and who has synced it.
    pub proposal: Option<u8>,
    pub acknowledged: Set,
    pub merged: Set,
    /// How many of those merged were Serving, and how many had no mark.
    pub serving: u8,
    pub sound: u8,
    /// The copies that have restarted since the first answer. Earlier restarts can only end the
    /// round sooner, so they are left out.
    pub restarted: Set,
    /// The copies whose next message will end the round.
    pub have_news: Set,
}

impl Round {
    pub fn has_answers(&self) -> bool {
        !(self.acknowledged.is_empty() && self.merged.is_empty())
    }

    pub fn drop_proposal(&mut self) {
        (self.proposal, self.acknowledged) = (None, Set::default());
        self.tidy();
    }

    pub fn tidy(&mut self) {
        if !self.has_answers() {
            *self = Self::default();
        }
    }
}

impl State {
    pub(super) fn new(bounds: &Points) -> Self {
        assert!(bounds.copies <= COPIES && bounds.writes <= WRITES);
        assert!(!bounds.withdraws || bounds.writes == 1, "a copy holds only its highest version");
        Self {
            copies: [Replica::default(); COPIES],
            writes: [None; WRITES],
            saved: Set::default(),
            restarts: bounds.restarts,
            has_had_writer: !bounds.withdraws,
            is_withdrawn: false,
        }
    }

    pub(super) fn highest_saved(&self) -> Version {
        self.saved.iter().filter_map(|write| self.writes[write]).max().unwrap_or_default()
    }

    pub(super) fn canonical(&self) -> Self {
        let order: [usize; COPIES] = order_by(|copy| {
            let named_in = |other: &Replica| other.sets().map(|set| set.contains(copy));
            let mut named = self.copies.each_ref().map(named_in);
            named.sort_unstable();
            (self.copies[copy].renamed(&[]), self.copies[copy].sets().map(Set::len), named)
        });
        Self { copies: order.map(|copy| self.copies[copy].renamed(&order)), ..*self }
    }
}

impl Replica {
    fn sets(&self) -> [Set; 4] {
        [self.round.restarted, self.round.acknowledged, self.round.merged, self.round.have_news]
    }

    fn renamed(mut self, order: &[usize]) -> Self {
        [self.round.restarted, self.round.acknowledged, self.round.merged, self.round.have_news] =
            self.sets().map(|set| set.renamed(order));
        self
    }
}
