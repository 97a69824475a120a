//! The point plane in a gateway.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{
    BootId, Copies, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, PointId, RevisionId,
    Roster, Transition,
};

use crate::message::{Message, Part};
use crate::outbox::Outbox;
use crate::positions::{KnownPositions, Positions};
use crate::stream::{Carousel, Mark, Table};

/// The low bits of an incarnation tell lives apart, and the high bits count them.
const LIFE_BITS: u32 = 32;

/// Earlier releases put a token's generation in the highest bits, and disks may still hold those.
pub(crate) const GENERATION_SHIFT: u32 = Epoch::LAST_GENERATION.leading_zeros() + u32::BITS;

/// A copy usually sends five receipts a second. Behind a queue it sends fewer, and then it is its reports that
/// outlast a loss.
const UNHEARD_AFTER: Duration = Duration::from_millis(1_500);

/// Each new era costs the copies a save, and two partners that cannot hear each other may both want the stream.
const OUTBIDS_APART: Duration = Duration::from_secs(1);

/// While the leases need the room, only one scan in so many is published, with that share of its bytes.
/// If there were fewer, the copies would take the gateway for silent, and ask each other.
const YIELDING_SHARE: u64 = 3;

/// What a gateway's drive thread tells its [`Publisher`] of a scan.
#[derive(Clone, Debug, Default)]
pub struct Scanned {
    /// The readings that changed: all of them in the first.
    pub changed: Vec<(PointId, f32)>,
    /// Whether commands are held up, so that the displays must make room.
    pub needs_room: bool,
    /// Whether the copies are to show its partner's readings instead.
    pub is_hidden: bool,
}

/// Spreads one gateway's readings to every copy, and remembers the copies' log positions so that
/// one which returns with an old disk is found out.
///
/// It needs no timer, since scans clock it. Its disk holds only the positions and the [landmarks](crate::Landmarks), for after a blackout:
/// the copies save its incarnation.
#[derive(Clone, Debug)]
pub struct Publisher {
    roster: Roster,
    revision: RevisionId,
    stream: usize,
    /// Its place in its pair, if it has a partner. The two share a stream, and that is the last bit of its eras.
    place: Option<u64>,
    is_hidden: bool,
    /// The newest era that a copy has told of, and when we last went above one.
    told_era: u64,
    outbid_at: Option<LocalTime>,
    boot: BootId,
    /// The incarnation that the next scan will carry.
    era: u64,
    table: Table,
    newest: Mark,
    /// One for each copy.
    carousels: Vec<Carousel>,
    /// When each copy was last heard.
    heard: Vec<LocalTime>,
    positions: Positions,
    outbox: Outbox,
    /// As of the last input.
    now: LocalTime,
}

impl Publisher {
    /// A publisher that has scanned nothing yet.
    pub fn new(line: Arc<Line>, gateway: GatewayId, boot: BootId) -> Self {
        let roster = line.roster();
        let place = line.partner(gateway).map(|_| (line.section_of(gateway) != gateway).into());
        let rank = roster.gateway_ids().filter(|&it| it < gateway).count() as u32;
        let turn = (rank, roster.gateway_ids().count() as u32);
        let gateway = line.section_of(gateway);
        let carousel = Carousel::new(gateway.index(), line.display_shares().0, line.timing.cycle);
        Self {
            roster,
            revision: line.revision,
            stream: gateway.index(),
            place,
            is_hidden: place.is_some(),
            told_era: 0,
            outbid_at: None,
            boot,
            era: incarnation_above(0, boot, place),
            table: Table::new(line.gateways[gateway.index()].sensors.clone()),
            newest: Mark::default(),
            carousels: vec![carousel; Roster::MOST_COPIES],
            heard: vec![LocalTime::default(); Roster::MOST_COPIES],
            positions: Positions::new(roster.copy_seats(), turn),
            outbox: Outbox::new(&line, boot),
            now: LocalTime::default(),
        }
    }

    /// Takes the copies' log positions that an earlier life saved. Call this before any other input.
    /// A gateway that `is_new`, and has never been fenced, has had nothing to forget.
    pub fn handle_recovered(&mut self, positions: &KnownPositions, is_new: bool) {
        self.positions.recover(positions);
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

    /// Call it for every scan, because one without changes tells the copies that their values are current.
    pub fn handle_scan(&mut self, now: Now, Scanned { changed, needs_room, is_hidden }: &Scanned) {
        (self.now, self.is_hidden) = (now.local, *is_hidden);
        self.outbid(now.local);
        self.newest = Mark { era: self.era, tick: self.newest.tick + 1 };
        self.table.record(now.local, self.newest, changed);
        if self.is_hidden {
            let strangers = self.roster.copy_ids().filter(|&copy| !self.outbox.has_met(copy));
            return strangers.collect::<Copies>().iter().for_each(|copy| self.introduce(copy));
        }
        let share = if *needs_room { YIELDING_SHARE } else { 1 };
        for carousel in self.carousels.iter_mut() {
            carousel.limit_to_one_in(share as isize);
        }
        let has_turn = |copy: &CopyId| (self.newest.tick + u64::from(copy.0)).is_multiple_of(share);
        for copy in self.roster.copy_ids().filter(has_turn).collect::<Copies>().iter() {
            let mut parts = self.carousels[copy.index()].turn(now.local, &self.table);
            if !self.outbox.has_met(copy) {
                self.introduce(copy);
            } else if parts.is_empty() {
                parts.push(Part::Newest { stream: self.stream, mark: self.newest });
            }
            // A standby sends no commands, so it would not find out until it had to take over.
            if self.outbox.has_met(copy) && now.local - self.heard[copy.index()] >= UNHEARD_AFTER {
                parts.push(Part::Unheard);
            }
            for part in parts {
                self.outbox.post(copy, part);
            }
        }
    }

    /// The scans that follow are of the new revision.
    pub fn handle_revision(&mut self, transition: &Transition) {
        let line = &transition.new;
        let sensors = line.gateways[self.stream].sensors.clone();
        self.table.renumber_at_origin(sensors, |it| transition.streamed(it));
        for it in self.carousels.iter_mut() {
            it.revise(self.stream, line.display_shares().0, line.timing.cycle);
        }
        (self.roster, self.revision) = (line.roster(), line.revision);
        self.positions.grow_to(self.roster.copy_seats());
        self.outbox.revise(line);
        // Until the next scan the table lacks what is new, which a copy may already have from our partner.
        self.is_hidden |= self.place.is_some();
    }

    /// Takes a message from a copy.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        let Some(copy) = self.roster.copy_ids().find(|&copy| from == copy.into()) else { return };
        (self.now, self.heard[copy.index()]) = (now.local, now.local);
        let mut introduce = self.outbox.meet(from, message.from);
        let message = message.under(self.revision);
        for part in message.parts {
            match part {
                Part::Report { remembered, era, wants_answer, is_caught_up, landmarks } => {
                    self.positions.own_words.note(now.local, copy, &remembered, is_caught_up);
                    self.positions.hear(now.local, &remembered);
                    self.positions.hear_landmarks(now.local, landmarks);
                    introduce |= landmarks.join(self.positions.known().landmarks) != landmarks;
                    // A report to an earlier life of ours may be older than what that life knew.
                    if is_caught_up && message.to == Some(self.boot) {
                        self.positions.witness(copy);
                    }
                    // Above an era that no gateway can have reached, the next would wrap round.
                    if incarnation_above(era, self.boot, self.place) > era {
                        self.told_era = self.told_era.max(era);
                    }
                    introduce |= wants_answer;
                }
                // It may be meant for our last life, and a spare's table is not worth showing.
                Part::Receipt { receipt, .. } if !self.is_hidden => {
                    let carousel = &mut self.carousels[copy.index()];
                    let answer = carousel.take_receipt(now.local, &self.table, receipt);
                    for part in answer {
                        self.outbox.send(from, part);
                    }
                }
                _ => {}
            }
        }
        if introduce {
            self.introduce(copy);
        }
    }

    /// The next message to send.
    pub fn poll_effect(&mut self) -> Option<(NodeId, Message)> {
        self.outbox.poll(self.now, true)
    }

    fn introduce(&mut self, to: CopyId) {
        let KnownPositions { each, witnessed, landmarks } = self.positions.known();
        let (positions, vouches, landmarks) = (each.clone(), witnessed.contains(to), *landmarks);
        self.outbox.greet(to, Part::Remembered { positions, vouches, landmarks });
        if !self.is_hidden {
            self.outbox.greet(to, Part::Newest { stream: self.stream, mark: self.newest });
        }
    }

    fn outbid(&mut self, now: LocalTime) {
        let is_too_soon =
            self.place.is_some() && self.outbid_at.is_some_and(|at| now - at < OUTBIDS_APART);
        if self.told_era > self.era && !self.is_hidden && !is_too_soon {
            self.era = incarnation_above(self.told_era, self.boot, self.place);
            self.outbid_at = Some(now);
        }
    }
}

fn incarnation_above(era: u64, boot: BootId, place: Option<u64>) -> u64 {
    let era = ((era >> LIFE_BITS) + 1) << LIFE_BITS
        | baton_model::fingerprint_of_bytes(&boot.0.to_le_bytes()) >> LIFE_BITS;
    place.map_or(era, |place| era & !1 | place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_gateway_answers_no_receipt_with_a_page() {
        let sends_a_page = |is_hidden| {
            let (line, now) = (Arc::new(baton_model::example(3)), Now::default());
            let mut mirror =
                crate::stream::Mirror::new(line.gateways[0].sensors.clone(), now.local);
            let receipt = mirror.receipt(now.local, 1, 1, false, true).unwrap();
            let message = Outbox::new(&line, BootId(2))
                .address(GatewayId(0).into(), Part::Receipt { stream: 0, receipt });
            let mut publisher = Publisher::new(line, GatewayId(0), BootId(1));
            publisher.handle_scan(now, &Scanned { is_hidden, ..Scanned::default() });
            publisher.handle_message(now, CopyId(0).into(), message);
            let mut parts =
                std::iter::from_fn(|| publisher.poll_effect()).flat_map(|it| it.1.parts);
            parts.any(|it| matches!(it, Part::Page { .. }))
        };
        assert_eq!([false, true].map(sends_a_page), [true, false]);
    }

    /// A copy would take such a page in place of the partner's, whose era is lower, and so lose a value.
    #[test]
    fn a_paired_gateway_sends_no_page_between_a_change_of_unit_and_its_next_scan() {
        let with_unit = |unit| {
            let text = format!(
                "name = 'test'
                copy = [{{ name = 'a', address = '127.0.0.1' }}, {{ name = 'b', address = '127.0.0.2' }}, {{ name = 'c', address = '127.0.0.3' }}]
                gateway = [{{ name = 'g1', address = '127.0.0.4', simulate = true }}]
                unit = [{{ name = 'T1', gateways = ['g1'], sensors = [{{ name = 'TE', unit = '{unit}', span = [0, 100] }}] }}]"
            );
            Line::parse("line.toml", &text).unwrap()
        };
        let (transition, now) =
            (Transition::between(with_unit("C"), with_unit("K")), Now::default());
        let sensors = transition.new.gateways[0].sensors.clone();
        let scanned =
            Scanned { changed: vec![(PointId(sensors.start), 1.0)], ..Scanned::default() };
        let mut publisher = Publisher::new(transition.old.clone(), GatewayId(0), BootId(1));
        publisher.place = Some(0);
        let sends_a_page = |publisher: &mut Publisher| {
            let mut mirror = crate::stream::Mirror::new(sensors.clone(), now.local);
            let receipt = mirror.receipt(now.local, 1, 1, false, true).unwrap();
            let message = Outbox::new(&transition.new, BootId(2))
                .address(GatewayId(0).into(), Part::Receipt { stream: 0, receipt });
            publisher.handle_message(now, CopyId(0).into(), message);
            let parts = std::iter::from_fn(|| publisher.poll_effect()).flat_map(|it| it.1.parts);
            parts.filter(|it| matches!(it, Part::Page { .. })).count() > 0
        };
        publisher.handle_scan(now, &scanned);
        publisher.handle_revision(&transition);
        assert!(!sends_a_page(&mut publisher));
        publisher.handle_scan(now, &scanned);
        assert!(sends_a_page(&mut publisher));
    }

    #[test]
    fn a_copy_whose_reports_arrive_is_not_told_that_it_is_unheard() {
        let mut publisher = Publisher::new(baton_model::example(3).into(), GatewayId(0), BootId(1));
        let [reporting, silent] = [CopyId(0), CopyId(1)].map(NodeId::from);
        for copy in [reporting, silent] {
            publisher.outbox.meet(copy, BootId(2));
        }
        let now = Now { local: LocalTime::default() + UNHEARD_AFTER, ..Now::default() };
        let report = Part::Report {
            remembered: Vec::new(),
            era: 0,
            wants_answer: false,
            is_caught_up: true,
            landmarks: Default::default(),
        };
        let outbox = Outbox::new(&baton_model::example(3), BootId(2));
        publisher.handle_message(now, reporting, outbox.address(GatewayId(0).into(), report));
        publisher.handle_scan(now, &Scanned::default());
        let sent = std::iter::from_fn(|| publisher.poll_effect());
        let told = sent.filter(|(_, message)| message.parts.contains(&Part::Unheard));
        assert_eq!(Vec::from_iter(told.map(|(to, _)| to)), [silent]);
    }
}
