//! What a copy is to its line. Each role owns the data that has a meaning only in it.
//!
//! ```text
//!            enough voters, every gateway, or the log
//!   Starting ----------------------------------------> Voting
//!      ^                                                 |
//!      '---- its points no longer count as caught up ----'
//! ```
//!
//! Only a voter has an [`Office`]. A token stands apart from all of this: a survivor may be in any role.

use baton_model::{CopyId, Epoch, LocalTime, Now};

use super::campaign::Campaign;
use super::handover::Handover;
use super::office::Office;
use super::succession::Turn;
use super::term::Term;
use super::voter::Voter;
use super::witnesses::Witnesses;
use crate::Message;
use crate::outbox::Outbox;
use crate::recall::Recall;

#[derive(Debug)]
pub(super) enum Role {
    /// It does not know the newest epoch, and votes for nothing.
    Starting(Box<Starting>),
    Voting(Box<Member>),
}

#[derive(Debug)]
pub(super) struct Starting {
    pub recall: Recall,
    pub witnesses: Witnesses,
    /// Whether another copy has asked this life for a vote.
    pub is_vote_wanted: bool,
    /// The last request for a lease that came just before we could vote.
    pub early_request: Option<(CopyId, Message)>,
}

/// A copy that votes.
#[derive(Debug)]
pub(super) struct Member {
    pub voter: Voter,
    pub office: Office,
    pub turn: Turn,
    pub handover: Option<Handover>,
    /// The epoch that we were last asked to replace, and when.
    pub invitation: Option<(Epoch, LocalTime)>,
}

impl Role {
    /// Begins the silence.
    pub fn start(now: Now, is_vote_wanted: bool, out: &Outbox) -> Self {
        Self::Starting(Box::new(Starting {
            recall: Recall::new(now, out.timing.lease),
            witnesses: Witnesses::new(now.local, out),
            is_vote_wanted,
            early_request: None,
        }))
    }

    /// Moves on to voting.
    pub fn advance(&mut self) -> &mut Voter {
        *self = Self::Voting(Box::new(Member::new()));
        &mut self.member_mut().expect("it has just become a voter").voter
    }

    pub fn starting(&self) -> Option<&Starting> {
        if let Self::Starting(starting) = self { Some(starting) } else { None }
    }

    pub fn starting_mut(&mut self) -> Option<&mut Starting> {
        if let Self::Starting(starting) = self { Some(starting) } else { None }
    }

    pub fn member(&self) -> Option<&Member> {
        if let Self::Voting(member) = self { Some(member) } else { None }
    }

    pub fn member_mut(&mut self) -> Option<&mut Member> {
        if let Self::Voting(member) = self { Some(member) } else { None }
    }

    pub fn voter(&self) -> Option<&Voter> {
        self.member().map(|member| &member.voter)
    }

    /// A majority's lease.
    pub fn term(&self) -> Option<&Term> {
        self.member()?.office.term()
    }

    pub fn campaign(&self) -> Option<&Campaign> {
        self.member()?.office.campaign()
    }

    pub fn campaign_mut(&mut self) -> Option<&mut Campaign> {
        self.member_mut()?.office.campaign_mut()
    }

    /// Our questions about the newest epoch, until we are certain of it.
    pub fn recall(&self) -> Option<&Recall> {
        self.starting().map(|starting| &starting.recall)
    }

    pub fn recall_mut(&mut self) -> Option<&mut Recall> {
        self.starting_mut().map(|starting| &mut starting.recall)
    }
}

impl Member {
    fn new() -> Self {
        Self {
            voter: Voter::new(),
            office: Office::Standby,
            turn: Turn::default(),
            handover: None,
            invitation: None,
        }
    }
}
