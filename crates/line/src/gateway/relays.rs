//! Which standby passes a scan on, when the holder's own link seems to have failed.

use baton_model::CopyId;

/// The standbys take turns until one brings an answer.
#[derive(Debug, Default)]
pub(super) struct Relays {
    /// The lowest number that the next may have, if there is such a standby.
    from: u8,
}

impl Relays {
    pub fn next(&mut self, mut standbys: impl Iterator<Item = CopyId> + Clone) -> Option<CopyId> {
        let relay = standbys.clone().find(|copy| copy.0 >= self.from).or(standbys.next())?;
        self.from = relay.0 + 1;
        Some(relay)
    }

    /// This one has brought an answer, and is to be asked again.
    pub fn keep(&mut self, relay: CopyId) {
        self.from = relay.0;
    }
}
