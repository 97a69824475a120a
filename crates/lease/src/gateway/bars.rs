//! What a gateway's word to a starting copy commits it to.
//!
//! The copy may have signed a lease in its last life, for an epoch that we have not seen yet. It is about to
//! take our fence for the newest, so we never obey that lease. Its holder need only ask for another.
//! Nor do we enter a later era on a claim that it may have backed, since a token could follow us there.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{CopyId, Epoch, Stamp};

/// To forget one costs only a needless bar.
const STARTS_KEPT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Bars {
    /// When we last gave our word for each fence.
    given: BTreeMap<Epoch, Stamp>,
    /// Each copy's starts that have had our word. Lives have no order, so several are kept.
    answered: BTreeMap<CopyId, VecDeque<Stamp>>,
}

impl Bars {
    /// Whether this is the first question that we answer of the start that `began` then. Only that needs a bar, since all
    /// that the copy has forgotten is older. Each bar stops the claims under way, and a queue may give up old questions for seconds.
    pub fn is_first_of(&mut self, copy: CopyId, began: Stamp) -> bool {
        let starts = self.answered.entry(copy).or_default();
        let is_first = !starts.contains(&began);
        if is_first {
            starts.push_front(began);
            starts.truncate(STARTS_KEPT);
        }
        is_first
    }

    /// We give our word for this fence. One that is a `lease` old bars nothing that has not expired.
    pub fn add(&mut self, now: Stamp, fence: Epoch, lease: Duration) {
        self.given.retain(|_, &mut given| now.since(given) < Some(lease));
        self.given.insert(fence, now);
    }

    /// Whether a lease that quotes this stamp of ours is barred. No copy votes for a token's.
    pub fn bar(&self, epoch: Epoch, quoted: Stamp) -> bool {
        !epoch.is_token() && self.given.range(..epoch).any(|(_, given)| !given.precedes(quoted))
    }
}
