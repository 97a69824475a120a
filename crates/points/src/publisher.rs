//! The point plane in a gateway.

use std::sync::Arc;

use baton_model::{BootId, Epoch, GatewayId, Line, NodeId, Now, PointId, Roster};

use crate::message::{Message, Part};
use crate::outbox::Outbox;
use crate::positions::Positions;
use crate::stream::{Feed, Mark, Origin};
use crate::version::mix;

/// The low bits of an incarnation tell lives apart, and the high bits count them.
const LIFE_BITS: u32 = 32;

/// Earlier releases put a token's generation in the highest bits, and disks may still hold those.
pub(crate) const GENERATION_SHIFT: u32 = Epoch::LAST_GENERATION.leading_zeros() + u32::BITS;

/// Spreads one gateway's readings to every copy, and remembers the copies' log positions so that
/// one which returns with an old disk is found out.
///
/// It needs no timer, since scans clock it. Its disk holds only the positions, for after a blackout:
/// the copies save its incarnation.
#[derive(Clone, Debug)]
pub struct Publisher {
    roster: Roster,
    stream: usize,
    boot: BootId,
    /// The incarnation that the next scan will carry.
    era: u64,
    origin: Origin,
    /// One for each copy.
    feeds: Vec<Feed>,
    positions: Positions,
    outbox: Outbox,
}

impl Publisher {
    /// A publisher that has scanned nothing yet.
    pub fn new(line: Arc<Line>, gateway: GatewayId, boot: BootId) -> Self {
        let roster = line.roster();
        Self {
            roster,
            stream: gateway.index(),
            boot,
            era: incarnation_above(0, boot),
            origin: Origin::new(line.gateways[gateway.index()].sensors.clone()),
            feeds: vec![Feed::default(); roster.copies.into()],
            positions: Positions::new(roster.copies.into()),
            outbox: Outbox::new(roster, boot),
        }
    }

    /// Takes the copies' log positions that an earlier life saved. Call this before any other input.
    pub fn handle_recovered(&mut self, positions: &[u64]) {
        self.positions.hear(positions);
    }

    /// The copies' log positions, if they should be saved now. Nothing waits for that.
    pub fn poll_positions(&mut self, now: Now) -> Option<&[u64]> {
        self.positions.poll_save(now.local)
    }

    /// Takes the readings that changed in a scan: all of them in the first. Call it for every
    /// scan, because one without changes tells the copies that their values are current.
    pub fn handle_scan(&mut self, now: Now, changed: &[(PointId, f32)]) {
        let mark = Mark { era: self.era, tick: self.origin.newest().tick + 1 };
        self.origin.record(now.local, mark, changed);
        let pages = self.origin.publish(now.local);
        for copy in self.roster.copy_ids() {
            let pages = self.feeds[copy.index()].live(&pages);
            if pages.is_empty() || !self.outbox.has_met(copy) {
                self.introduce(copy.into());
            }
            for page in pages {
                self.outbox.post(copy, Part::Live { stream: self.stream, page });
            }
        }
    }

    /// Takes a message from a copy.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        let Some(copy) = self.roster.copy_ids().find(|&copy| from == copy.into()) else { return };
        let mut introduce = self.outbox.meet(from, message.from);
        for part in message.parts {
            match part {
                Part::Report { remembered, era, wants_answer, is_congested } => {
                    self.feeds[copy.index()].note_congestion(is_congested);
                    self.positions.hear(&remembered);
                    // Above an era that no gateway can have reached, the next would wrap round.
                    if era > self.era {
                        self.era = incarnation_above(era, self.boot).max(self.era);
                    }
                    introduce |= wants_answer;
                }
                Part::Fetch { fetch, .. } => {
                    let pages = self.feeds[copy.index()].answer(now.local, &self.origin, &fetch);
                    self.outbox.send_fetched(from, self.stream, false, &fetch, pages);
                }
                _ => {}
            }
        }
        if introduce {
            self.introduce(from);
        }
    }

    /// The next message to send.
    pub fn poll_effect(&mut self) -> Option<(NodeId, Message)> {
        self.outbox.poll(0)
    }

    fn introduce(&mut self, to: NodeId) {
        let remembered = self.positions.known().to_vec();
        let others = self.roster.copy_ids().filter(|&copy| to != copy.into());
        let congested = others.filter(|copy| self.feeds[copy.index()].is_congested());
        let others_are_congested = congested.count() + 1 >= self.roster.majority();
        let mark = self.origin.newest();
        self.outbox.greet(to, Part::Remembered { remembered, mark, others_are_congested });
    }
}

fn incarnation_above(era: u64, boot: BootId) -> u64 {
    ((era >> LIFE_BITS) + 1) << LIFE_BITS | mix([boot.0]) >> LIFE_BITS
}
