//! How far a copy has come since its start.
//!
//! ```text
//!              most disks             the rest confirm
//!   Starting ------------> Provisional ----------------> Voting
//!      |  ^                     |                          | ^
//!      |  '---- its points no longer count as caught up ---' |
//!      '--- enough voters, every gateway, or every disk -----'
//! ```

use baton_model::LocalTime;

use super::voter::Voter;
use crate::recall::Recall;

#[derive(Debug)]
pub(super) enum Role {
    /// It does not know the newest epoch, and votes for nothing.
    Starting(Recall),
    /// It votes on the word of a bare majority of disks, and goes on asking.
    Provisional(Recall, Voter),
    /// It knows the newest epoch for certain.
    Voting(Voter),
}

impl Role {
    pub fn voter(&self) -> Option<&Voter> {
        match self {
            Self::Starting(_) => None,
            Self::Provisional(_, voter) | Self::Voting(voter) => Some(voter),
        }
    }

    pub fn voter_mut(&mut self) -> Option<&mut Voter> {
        match self {
            Self::Starting(_) => None,
            Self::Provisional(_, voter) | Self::Voting(voter) => Some(voter),
        }
    }

    pub fn recall(&self) -> Option<&Recall> {
        match self {
            Self::Starting(recall) | Self::Provisional(recall, _) => Some(recall),
            Self::Voting(_) => None,
        }
    }

    pub fn recall_mut(&mut self) -> Option<&mut Recall> {
        match self {
            Self::Starting(recall) | Self::Provisional(recall, _) => Some(recall),
            Self::Voting(_) => None,
        }
    }

    /// Moves on to voting. A provisional voter keeps the promises and grants that it has made.
    pub fn advance(&mut self, now: LocalTime, is_certain: bool) -> &mut Voter {
        let (recall, voter) = match std::mem::replace(self, Self::Voting(Voter::new(now))) {
            Self::Starting(recall) => (recall, Voter::new(now)),
            Self::Provisional(recall, voter) => (recall, voter),
            Self::Voting(_) => unreachable!("a copy that is certain has nothing left to learn"),
        };
        *self = if is_certain { Self::Voting(voter) } else { Self::Provisional(recall, voter) };
        self.voter_mut().expect("it has just become a voter")
    }
}
