//! Makes sure, with no clock, that a majority knew of an epoch *at one time* before anybody obeys it.
//!
//! A copy can sign a request, restart, and learn the newest epoch from voters that have yet to sign. Its
//! silence outlasts the request only if its clock is sound. So each answer to a candidate names its voter's
//! [`Tenure`], and a vote counts only if the claimant had heard that same tenure before it made the request.
//! Any copy that learns from voters asks one of that majority, which by then has signed.

use std::collections::BTreeMap;

use baton_model::{BootId, CopyId};
use serde::{Deserialize, Serialize};

use crate::Message;

/// A span of one life of a copy, in which no other copy begins to ask it for the newest epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    life: BootId,
    askers: u64,
    /// The number of the newest voters that it knows.
    pub(crate) voters: u32,
}

/// The last tenure that we have heard of each copy, ourselves among them.
pub(crate) type Tenures = BTreeMap<CopyId, Tenure>;

#[derive(Debug)]
pub(crate) struct Lives {
    pub ours: Tenure,
    pub heard: Tenures,
    /// The life of each copy that last asked us.
    askers: BTreeMap<CopyId, BootId>,
}

impl Lives {
    pub fn new(life: BootId, voters: u32) -> Self {
        Self {
            ours: Tenure { life, askers: 0, voters },
            heard: Tenures::new(),
            askers: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, from: CopyId, message: &Message) {
        match *message {
            Message::Recall { asker } => {
                self.ours.askers += u64::from(self.askers.insert(from, asker) != Some(asker));
            }
            Message::PreVoteReply { tenure, .. }
            | Message::Promise { tenure, .. }
            | Message::NewTenure(tenure)
            | Message::Vote { tenure: Some(tenure), .. } => _ = self.heard.insert(from, tenure),
            _ => {}
        }
    }
}
