//! The point plane in a gateway.

use std::sync::Arc;

use baton_model::{
    BootId, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, PointId, Revision, RevisionId,
    Roster,
};
use baton_wire::{Packet, ReliableTransport};

use crate::message::{Message, Part};
use crate::outbox::Outbox;
use crate::positions::{KnownPositions, Positions};
use crate::revision::{Fetcher, RevisionPart};
use crate::stream::{Carousel, Mark, Table};
use crate::version::mix;

/// The low bits of an incarnation tell lives apart, and the high bits count them.
const LIFE_BITS: u32 = 32;

/// Earlier releases put a token's generation in the highest bits, and disks may still hold those.
pub(crate) const GENERATION_SHIFT: u32 = Epoch::LAST_GENERATION.leading_zeros() + u32::BITS;

/// Spreads one gateway's readings to every copy, and remembers the copies' log positions so that
/// one which returns with an old disk is found out.
///
/// It also fetches revisions. It needs no timer, since scans clock it. It saves only the positions,
/// for after a blackout: the copies save its incarnation.
#[derive(Clone, Debug)]
pub struct Publisher {
    roster: Roster,
    stream: usize,
    boot: BootId,
    /// The incarnation that the next scan will carry.
    era: u64,
    /// The highest that a copy has told us of.
    saved_era: u64,
    /// Partners share one stream, and the lowest bit of an incarnation says whose it is.
    place: Option<u64>,
    table: Table,
    newest: Mark,
    /// One for each copy.
    carousels: Vec<Carousel>,
    is_making_room: bool,
    positions: Positions,
    outbox: Outbox,
    revision: Revision,
    fetcher: Fetcher,
    /// A later revision, until the process takes it.
    fetched: Option<Revision>,
    reliable: ReliableTransport<RevisionId>,
}

impl Publisher {
    /// A publisher that has scanned nothing yet.
    pub fn new(line: Arc<Line>, gateway: GatewayId, boot: BootId) -> Self {
        let (roster, section) = (line.roster(), line.section_of(gateway));
        let place = line.partner(gateway).map(|_| u64::from(gateway != section));
        let gateway = section;
        let carousel = Carousel::new(gateway.index(), line.display_shares().0, line.timing.cycle);
        Self {
            roster,
            stream: gateway.index(),
            boot,
            era: incarnation_above(0, boot, place),
            saved_era: 0,
            place,
            table: Table::new(line.gateways[gateway.index()].sensors.clone()),
            newest: Mark::default(),
            carousels: vec![carousel; CopyId::SLOTS],
            is_making_room: false,
            positions: Positions::new(roster.copy_slots()),
            outbox: Outbox::new(&line, boot),
            revision: line.revision.clone(),
            fetcher: Fetcher::default(),
            fetched: None,
            reliable: ReliableTransport::default(),
        }
    }

    /// A later revision that a copy runs. Verify and compile it, pass its line to
    /// [`Self::handle_revision`], and store it.
    pub fn poll_revision(&mut self) -> Option<Revision> {
        self.fetched.take()
    }

    /// Takes up a revision if it is later than ours, and says whether it was. Call this before any
    /// scan has a sensor that it adds.
    pub fn handle_revision(&mut self, line: &Line) -> bool {
        if line.revision.id() <= self.revision.id() {
            return false;
        }
        (self.roster, self.revision) = (line.roster(), line.revision.clone());
        self.table.grow(line.gateways[self.stream].sensors.end);
        let model = Carousel::new(self.stream, line.display_shares().0, line.timing.cycle);
        Carousel::fit(&mut self.carousels, model);
        self.outbox.revise(line);
        self.positions.make_room(self.roster.copy_slots());
        self.fetcher = Fetcher::default();
        true
    }

    /// Takes the copies' log positions that an earlier life saved. Call this before any other input.
    /// A gateway that `is_new`, and has never been fenced, has had nothing to forget.
    pub fn handle_recovered(&mut self, positions: &KnownPositions, is_new: bool) {
        self.positions.hear(&positions.each);
        for copy in self.roster.copy_ids() {
            if is_new || positions.witnessed.contains(copy) {
                self.positions.witness(copy);
            }
        }
    }

    /// The copies' log positions, if they should be saved now. Nothing waits for that.
    pub fn poll_positions(&mut self, now: Now) -> Option<&KnownPositions> {
        self.positions.poll_save(now.local)
    }

    /// This gateway writes for its pair, so its readings are the ones to show. Call it before each such scan.
    pub fn handle_writing(&mut self) {
        self.outrank_saved_era();
    }

    /// While control needs the room, a scan sends no pages.
    pub fn make_room(&mut self, is_needed: bool) {
        self.is_making_room = is_needed;
    }

    /// Takes the readings that changed in a scan: all of them in the first. Call it for every
    /// scan, because one without changes tells the copies that their values are current.
    pub fn handle_scan(&mut self, now: Now, changed: &[(PointId, f32)]) {
        self.newest = Mark { era: self.era, tick: self.newest.tick + 1 };
        self.table.record(now.local, self.newest, changed);
        for copy in self.roster.copy_ids() {
            let carousel = &mut self.carousels[copy.index()];
            let mut parts = if self.is_making_room {
                carousel.skip()
            } else {
                carousel.turn(now.local, &self.table)
            };
            if !self.outbox.has_met(copy) {
                self.introduce(copy);
            } else if parts.is_empty() {
                parts.push(self.progress());
            }
            parts.into_iter().for_each(|part| self.outbox.post(copy, part));
        }
        self.send_packets(now.local);
    }

    /// Takes a message from a copy.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        let Some(copy) = self.roster.copy_ids().find(|&copy| from == copy.into()) else { return };
        if message.revision.is_rival_of(self.revision.id()) {
            return;
        }
        let mut introduce = self.outbox.meet(from, message.from);
        if introduce {
            self.reliable.forget(from);
        }
        let is_for_us = message.to == Some(self.boot);
        for part in message.parts {
            match part {
                Part::Report { remembered, era, wants_answer, is_caught_up } => {
                    self.positions.hear(&remembered);
                    // A report to an earlier life of ours may be older than what that life knew.
                    if is_caught_up && is_for_us {
                        self.positions.witness(copy);
                    }
                    self.saved_era = self.saved_era.max(era);
                    if self.place.is_none_or(|place| place == self.saved_era % 2) {
                        self.outrank_saved_era();
                    }
                    introduce |= wants_answer;
                }
                Part::Receipt { receipt, .. } => {
                    let carousel = &mut self.carousels[copy.index()];
                    let answer = carousel.take_receipt(now.local, &self.table, receipt);
                    answer.into_iter().for_each(|part| self.outbox.send(from, part));
                }
                Part::Revision(RevisionPart::Want(_)) => self.send_revision(now.local, from),
                Part::Packet(packet) if is_for_us => self.take_packet(now.local, from, packet),
                _ => {}
            }
        }
        if introduce {
            self.introduce(copy);
        }
        if message.revision.number > self.revision.id().number {
            let question = self.fetcher.ask(now.local, message.revision);
            question.into_iter().for_each(|part| self.outbox.send(from, Part::Revision(part)));
        }
        self.send_packets(now.local);
    }

    /// The next message to send.
    pub fn poll_effect(&mut self) -> Option<(NodeId, Message)> {
        self.outbox.poll(0)
    }

    /// A survivor may have no other source for the revision that we run.
    fn send_revision(&mut self, now: LocalTime, to: NodeId) {
        let text = RevisionPart::Text { revision: self.revision.clone(), is_running: true };
        let encode = || postcard::to_stdvec(&Part::Revision(text)).expect("our types encode");
        self.reliable.send(now, to, self.revision.id(), encode);
    }

    fn take_packet(&mut self, now: LocalTime, from: NodeId, packet: Packet) {
        self.fetcher.note_piece(now);
        let whole = self.reliable.handle_packet(now, from, packet);
        if let Some(Ok(Part::Revision(RevisionPart::Text { revision, is_running: true }))) =
            whole.map(|bytes| postcard::from_bytes(&bytes))
            && revision.id().number > self.revision.id().number
        {
            self.fetcher.note_text(now);
            self.fetched = Some(revision);
        }
    }

    fn send_packets(&mut self, now: LocalTime) {
        self.reliable.handle_timeout(now);
        while let Some((to, packet)) = self.reliable.poll_packet(now) {
            self.outbox.send(to, Part::Packet(packet));
        }
    }

    fn introduce(&mut self, to: CopyId) {
        let KnownPositions { each, witnessed } = self.positions.known();
        let (positions, vouches) = (each.clone(), witnessed.contains(to));
        self.outbox.greet(to, Part::Remembered { positions, vouches });
        self.outbox.greet(to, self.progress());
    }

    /// While its partner's readings are shown, it has come nowhere.
    fn progress(&self) -> Part {
        let mark = if self.saved_era > self.era { Mark::default() } else { self.newest };
        Part::Newest { stream: self.stream, mark }
    }

    /// Above an era that no gateway can have reached, the next would wrap round.
    fn outrank_saved_era(&mut self) {
        if self.saved_era > self.era {
            self.era = incarnation_above(self.saved_era, self.boot, self.place).max(self.era);
        }
    }
}

fn incarnation_above(era: u64, boot: BootId, place: Option<u64>) -> u64 {
    let above = ((era >> LIFE_BITS) + 1) << LIFE_BITS | mix([boot.0]) >> LIFE_BITS;
    place.map_or(above, |place| above & !1 | place)
}

/// The gateway whose incarnation this is, of those that read a section's sensors.
pub(crate) fn publisher_of(line: &Line, section: GatewayId, era: u64) -> GatewayId {
    line.partner(section).filter(|_| era % 2 == 1).unwrap_or(section)
}
