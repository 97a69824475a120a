//! Whether a voter holds the line, or stands for it. These are all the ways from one office to another.
//!
//! ```text
//!             stand               win             stand
//!   Standby ---------> Candidate -----> Holder ---------> Outranked
//!           <---------                         <---------
//!      ^     give up       ^              |    win, give up   |
//!      |                   '--------------|------ lose -------'
//!      '------------- lose ---------------'
//! ```

use std::mem::take;

use super::campaign::Campaign;
use super::term::Term;

#[derive(Debug, Default)]
pub(super) enum Office {
    #[default]
    Standby,
    Candidate(Box<Campaign>),
    /// It has a majority's lease.
    Holder(Box<Term>),
    /// It drives on while it stands for a later epoch.
    Outranked(Box<Term>, Box<Campaign>),
}

impl Office {
    pub fn stand(&mut self, campaign: Campaign) {
        assert_eq!(campaign.epoch(), None, "claimed without a pre-vote");
        *self = match take(self) {
            Self::Standby => Self::Candidate(campaign.into()),
            Self::Holder(term) => Self::Outranked(term, campaign.into()),
            Self::Candidate(_) | Self::Outranked(..) => panic!("stood twice at once"),
        };
    }

    pub fn give_up(&mut self) {
        *self = match take(self) {
            Self::Candidate(_) => Self::Standby,
            Self::Outranked(term, _) => Self::Holder(term),
            Self::Standby | Self::Holder(_) => panic!("gave up without standing"),
        };
    }

    /// The campaign has its first lease. Returns the term that this ends, if any.
    pub fn win(&mut self) -> Option<Box<Term>> {
        let (ended, term) = match take(self) {
            Self::Candidate(campaign) => (None, campaign.into_term()),
            Self::Outranked(ended, campaign) => (Some(ended), campaign.into_term()),
            Self::Standby | Self::Holder(_) => panic!("won without standing"),
        };
        assert!(!term.epoch.is_token(), "a majority elected {:?}", term.epoch);
        assert!(ended.as_ref().is_none_or(|it| it.epoch < term.epoch), "won an older epoch");
        *self = Self::Holder(term);
        ended
    }

    /// The lease is over. A campaign goes on.
    pub fn lose(&mut self) {
        *self = match take(self) {
            Self::Holder(_) => Self::Standby,
            Self::Outranked(_, campaign) => Self::Candidate(campaign),
            Self::Standby | Self::Candidate(_) => panic!("lost a lease that it never had"),
        };
    }

    pub fn term(&self) -> Option<&Term> {
        if let Self::Holder(term) | Self::Outranked(term, _) = self { Some(term) } else { None }
    }

    pub fn term_mut(&mut self) -> Option<&mut Term> {
        if let Self::Holder(term) | Self::Outranked(term, _) = self { Some(term) } else { None }
    }

    pub fn campaign(&self) -> Option<&Campaign> {
        if let Self::Candidate(it) | Self::Outranked(_, it) = self { Some(it) } else { None }
    }

    pub fn campaign_mut(&mut self) -> Option<&mut Campaign> {
        if let Self::Candidate(it) | Self::Outranked(_, it) = self { Some(it) } else { None }
    }

    /// The terms for which votes may come: the one that is held, and the one that is claimed.
    pub fn terms_mut(&mut self) -> impl Iterator<Item = &mut Term> {
        let (held, claimed) = match self {
            Self::Standby => (None, None),
            Self::Candidate(campaign) => (None, campaign.term_mut()),
            Self::Holder(term) => (Some(&mut **term), None),
            Self::Outranked(term, campaign) => (Some(&mut **term), campaign.term_mut()),
        };
        held.into_iter().chain(claimed)
    }
}
