//! What a gateway's word to a starting copy commits it to.
//!
//! The copy may have signed a lease in its last life, for an epoch that we have not seen yet. It is about to
//! take our fence for the newest, so we never obey that lease. Its holder need only ask for another.
//! Nor do we enter a later era on a claim that it may have backed, since a token could follow us there.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, Epoch, Stamp};

#[derive(Debug, Default)]
pub(super) struct Bars {
    /// When we last gave our word for each fence.
    given: BTreeMap<Epoch, Stamp>,
    /// Each copy's newest question.
    asked: BTreeMap<CopyId, Stamp>,
}

impl Bars {
    /// Whether a later question of that copy's has been answered. Each answer bars the claims under way, so
    /// a queue that gives up old questions for seconds would keep every holder out for as long.
    pub fn is_overtaken(&mut self, copy: CopyId, asked: Stamp) -> bool {
        let newest = self.asked.entry(copy).or_insert(asked);
        let is_overtaken = asked.precedes(*newest);
        *newest = if is_overtaken { *newest } else { asked };
        is_overtaken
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
