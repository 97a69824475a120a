//! An acceptor's state in Paxos, in a form that can be merged. It is logged, spread and recovered like
//! everything else, so a copy that has lost its disk gets it back from its witnesses.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::Version;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vote<T> {
    /// Which choice it is on. A vote on a later one shows that the earlier is settled.
    pub number: u32,
    /// Proposals below this ballot get no vote.
    pub promised: Version,
    /// The proposal with the highest ballot.
    pub accepted: Option<(Version, T)>,
}

impl<T: Clone> Vote<T> {
    pub const NONE: Self = Self { number: 0, promised: Version::INITIAL, accepted: None };

    /// Asks for promises under a ballot above any that `self` knows of.
    pub fn outbid(&self, ballot: impl FnOnce(u64) -> Version) -> Self {
        let promised = ballot(self.promised.major.saturating_add(1));
        Self { number: self.number, promised, accepted: None }
    }

    /// Asks for votes under the ballot that has been promised.
    pub fn proposing(&self, proposal: T) -> Self {
        Self { accepted: Some((self.promised, proposal)), ..*self }
    }

    pub fn proposal(&self) -> Option<&T> {
        self.accepted.as_ref().map(|(_, proposal)| proposal)
    }

    /// Holding a proposal is not voting for it, and any proposal is safe at its own ballot. So one may be
    /// taken over even from below the promise.
    pub fn join(&self, other: &Self) -> Self {
        match self.number.cmp(&other.number) {
            Ordering::Less => other.clone(),
            Ordering::Greater => self.clone(),
            Ordering::Equal => {
                let later = if other.ballot() > self.ballot() { other } else { self };
                Self { promised: self.promised.max(other.promised), ..later.clone() }
            }
        }
    }

    /// Whether an acceptor in this state has promised, or voted, as it was asked to.
    pub fn grants(&self, asked: &Self) -> bool {
        (self.number, self.promised) == (asked.number, asked.promised)
            && (asked.accepted.is_none() || self.ballot() == asked.ballot())
    }

    fn ballot(&self) -> Option<Version> {
        self.accepted.as_ref().map(|&(ballot, _)| ballot)
    }
}
