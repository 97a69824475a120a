//! Measured and computed points, which are never on disk.
//!
//! Reads must not go backward across a restart, though nothing remembers what was read. Two rules
//! see to it. A block is only hearsay until its origin has sent it to this life of ours; and within
//! an era the origin only moves forward. And an era has versions only once it is saved as a register,
//! so after a restart we know an era at least as late as any that we showed.

use std::mem;

use baton_model::{CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, PointId, PointKind};

use super::{Replica, TICK};
use crate::Version;
use crate::message::Part;
use crate::registers::Batch;
use crate::stream::{
    Carousel, Delivery, Mark, Mirror, Page, RECEIPT_PERIOD, Receipt, Sample, Table,
};

/// After this many cycles or ticks without a page from an origin, we ask peers for its stream too.
const SILENT_CYCLES: u32 = 4;

/// Behind a queue we send only one receipt in so many, and so get that share of the budget.
const SWAMPED_SHARE: u32 = 10;

/// First each gateway's sensors, then what each gateway's cycles compute.
#[derive(Clone, Debug)]
pub(super) struct Streams {
    streams: Vec<Stream>,
    gateways: usize,
    /// Whether this life has caught up, so that no block is older than one shown in an earlier life.
    is_open: bool,
    ticks_since_receipts: u32,
}

#[derive(Clone, Debug)]
struct Stream {
    shown: Mirror,
    /// The highest era that we hold, saved or pending.
    era: u64,
    /// What we last computed ourselves, and how far that has come.
    ours: Option<(Table, Mark)>,
    /// Whether we have computed since the last tick.
    has_news: bool,
    /// One for each copy.
    carousels: Vec<Carousel>,
}

impl Stream {
    /// What a peer is sent: what we show if it cannot hear the origin, and otherwise our own.
    fn source(&mut self, peer: CopyId, relayed: Option<bool>) -> Option<(&mut Carousel, &Table)> {
        let carousel = &mut self.carousels[peer.index()];
        let table = match relayed.unwrap_or(carousel.is_relaying()) {
            true => &self.shown.table,
            false => &self.ours.as_ref()?.0,
        };
        Some((carousel, table))
    }
}

impl Streams {
    pub fn new(line: &Line, now: LocalTime) -> Self {
        let (measuring, computing) = line.display_shares();
        let sensors = line.gateways.iter().map(|gateway| (gateway.sensors.clone(), measuring));
        let computed = (line.catalog.range_of(PointKind::Computed), computing);
        let streams = sensors.chain(line.gateways.iter().map(|_| computed.clone())).enumerate();
        let streams = streams.map(|(index, (ids, rate))| Stream {
            shown: Mirror::new(ids, now),
            era: 0,
            ours: None,
            has_news: false,
            carousels: vec![Carousel::new(index, rate, TICK); line.copies.len()],
        });
        let gateways = line.gateways.len();
        Self { streams: streams.collect(), gateways, is_open: false, ticks_since_receipts: 0 }
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn fits(&self, stream: usize, page: &Page) -> bool {
        self.streams.get(stream).is_some_and(|stream| stream.shown.table.fits(page))
    }

    pub fn era_of(&self, stream: usize) -> u64 {
        self.streams[stream].era
    }

    pub fn note_era(&mut self, stream: usize, era: u64) {
        self.streams[stream].era = self.era_of(stream).max(era);
    }

    pub fn missing_sensors(&self) -> usize {
        let missing =
            self.streams[..self.gateways].iter().flat_map(|Stream { shown, era, .. }| {
                shown.table.lacking(*era, false).map(|block| shown.table.points_in(block).len())
            });
        missing.sum()
    }

    /// Whether we have every sensor, and the computed points of any holder that we have heard.
    pub fn are_complete(&self) -> bool {
        self.streams.iter().enumerate().all(|(index, Stream { shown, era, .. })| {
            (index >= self.gateways && shown.era == 0)
                || shown.table.lacking(*era, false).next().is_none()
        })
    }

    pub fn are_lossy(&self) -> bool {
        self.streams.iter().any(|stream| stream.shown.is_lossy())
    }

    /// On first catching up, doubts what we took from an era that has proved to be old.
    pub fn open(&mut self) {
        if !mem::replace(&mut self.is_open, true) {
            self.streams.iter_mut().for_each(|stream| stream.shown.table.doubt_before(stream.era));
        }
    }

    /// A measured or computed point's newest sample, and the stream that has it.
    pub fn get(&self, now: LocalTime, point: PointId) -> Option<(usize, Sample)> {
        let samples = self.streams.iter().map(|stream| stream.shown.table.get(now, point));
        let held = samples.enumerate().filter_map(|(index, sample)| Some((index, sample?)));
        held.max_by_key(|(_, sample)| sample.version)
    }

    /// The copy whose computed values are the latest that we know of.
    pub fn holder(&self) -> Option<CopyId> {
        let eras = self.streams[self.gateways..].iter().map(|stream| Epoch(stream.era));
        eras.max().filter(|&epoch| epoch > Epoch::NONE).map(Epoch::owner)
    }

    fn origin_of(&self, stream: usize) -> NodeId {
        match stream < self.gateways {
            true => GatewayId(stream as u8).into(),
            false => Epoch(self.era_of(stream)).owner().into(),
        }
    }
}

impl Replica {
    pub(super) fn take_newest(&mut self, index: usize, mark: Mark) {
        self.hear_origin(index, mark);
        self.hurry(index);
    }

    fn hear_origin(&mut self, index: usize, mark: Mark) {
        self.save_era(index, mark.era);
        if mark.era == self.streams.era_of(index) {
            self.streams.streams[index].shown.hear_era(self.now.local, mark.era);
        } else if let NodeId::Gateway(gateway) = self.streams.origin_of(index)
            && mark.tick > 0
        {
            self.report_to(gateway);
        }
    }

    fn save_era(&mut self, stream: usize, era: u64) {
        if era > self.streams.era_of(stream) && self.believes_era(stream, era) {
            let values = vec![(self.registers.of_stream(stream), 0.0)];
            self.write_back(Batch { version: Version::of_era(era, stream), values });
        }
    }

    /// A survivor can save nothing, and its operator needs to see the plant all the same.
    fn may_show(&self, stream: usize, era: u64) -> bool {
        self.is_era_saved(stream, era) || self.survivor.is_surviving()
    }

    pub(super) fn is_era_saved(&self, stream: usize, era: u64) -> bool {
        era <= self.registers.get(self.registers.of_stream(stream)).0.major
    }

    /// Hears an origin, and says whether we may take its values.
    fn follows(&mut self, index: usize, mark: Mark) -> bool {
        self.hear_origin(index, mark);
        mark.era == self.streams.era_of(index) && self.may_show(index, mark.era)
    }

    pub(super) fn take_page(&mut self, index: usize, delivery: &Delivery) {
        let mark = delivery.page.mark;
        let is_welcome = if delivery.relayed {
            self.save_era(index, mark.era);
            self.streams.is_open && self.may_show(index, mark.era)
        } else {
            self.follows(index, mark)
        };
        if is_welcome && self.streams.streams[index].shown.take(self.now.local, delivery) {
            self.opening.note_progress(self.now.local);
        }
        self.hurry(index);
    }

    /// Asks at once for blocks that we lack, if the network has shown that it has room.
    pub(super) fn hurry(&mut self, index: usize) {
        if self.streams.streams[index].shown.may_hurry() {
            self.send_receipt(index, false);
        }
    }

    fn send_receipt(&mut self, index: usize, is_due: bool) {
        let (now, era, share) = (self.now.local, self.streams.era_of(index), self.admitted_share());
        let (origin, may_show) = (self.streams.origin_of(index), self.may_show(index, era));
        let peers = self.peers_in_reach().map(|(peer, _)| peer).filter(|_| self.streams.is_open);
        let peers: Vec<_> = peers.collect();
        let silence = self.line.timing.cycle.max(TICK) * SILENT_CYCLES;
        let is_other = origin != self.me.into() && self.roster.node_ids().any(|n| n == origin);
        let shown = &mut self.streams.streams[index].shown;
        if self.congestion.is_near() {
            // A queue ends for every line at once, and they must not all hurry.
            shown.resumed = Mark::default();
        }
        let admitted = shown.admit(now, share);
        let relay = shown.relay(now, silence, &peers, is_due);
        if era == 0 || !(relay.is_some() || (is_other && shown.era == era && may_show)) {
            return;
        }
        let receipt = shown.receipt(now, era, admitted, relay.is_some(), is_due);
        let Some(mut receipt) = receipt else { return };
        receipt.pays_half |= self.congestion.is_near();
        let (to, is_urgent) = (relay.map_or(origin, NodeId::from), receipt.question.is_some());
        let part = Part::Receipt { stream: index, receipt };
        if is_urgent { self.outbox.send(to, part) } else { self.outbox.post(to, part) }
    }

    pub(super) fn take_receipt(&mut self, from: CopyId, index: usize, receipt: Receipt) {
        let source = self.streams.streams[index].source(from, Some(receipt.relayed));
        let Some((carousel, table)) = source else { return };
        let answer = carousel.take_receipt(self.now.local, table, receipt);
        answer.into_iter().for_each(|part| self.outbox.send(from, part));
    }

    /// Keeps a cycle's results for the next tick, so that all gateways' share one wake-up.
    pub(super) fn take_computed(
        &mut self,
        epoch: Epoch,
        gateway: GatewayId,
        cycle: u64,
        values: &[(PointId, f32)],
    ) {
        let stream = &mut self.streams.streams[self.streams.gateways + gateway.index()];
        stream.ours.take_if(|(_, newest)| newest.era < epoch.0);
        let empty =
            || (Table::new(self.line.catalog.range_of(PointKind::Computed)), Mark::default());
        let (table, newest) = stream.ours.get_or_insert_with(empty);
        let mark = Mark { era: epoch.0, tick: cycle + 1 };
        if mark > *newest {
            table.record(self.now.local, mark, values);
            (*newest, stream.has_news) = (mark, true);
        }
    }

    pub(super) fn tick_streams(&mut self) {
        let share = if self.congestion.had_queue() { SWAMPED_SHARE } else { 1 };
        let ticks = &mut self.streams.ticks_since_receipts;
        *ticks += 1;
        let is_due = TICK * *ticks >= RECEIPT_PERIOD * share;
        *ticks = if is_due { 0 } else { *ticks };
        for index in 0..self.streams.len() {
            self.publish(index);
            if is_due { self.send_receipt(index, true) } else { self.hurry(index) }
        }
    }

    fn publish(&mut self, index: usize) {
        let newest = self.show_ours(index);
        let news = newest.filter(|_| mem::take(&mut self.streams.streams[index].has_news));
        for peer in self.others() {
            let Some((carousel, table)) = self.streams.streams[index].source(peer, None) else {
                continue;
            };
            let mut parts = carousel.turn(self.now.local, table);
            if parts.is_empty() || carousel.is_relaying() {
                parts.extend(news.map(|mark| Part::Newest { stream: index, mark }));
            }
            parts.into_iter().for_each(|part| self.outbox.post(peer, part));
        }
    }

    /// Shows what we have computed, and says how far that has come.
    fn show_ours(&mut self, index: usize) -> Option<Mark> {
        let &(_, newest) = self.streams.streams[index].ours.as_ref()?;
        if self.follows(index, newest)
            && let Stream { shown, ours: Some((ours, _)), .. } = &mut self.streams.streams[index]
        {
            shown.take_own(self.now.local, ours);
        }
        Some(newest)
    }
}
