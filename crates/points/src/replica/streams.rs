//! Measured and computed points, which are never on disk.
//!
//! Reads must not go backward across a restart, though nothing remembers what was read. Two rules
//! see to it. A block is only hearsay until its origin has sent it to this life of ours; and within
//! an era the origin only moves forward. And an era has versions only once it is saved as a register,
//! so after a restart we know an era at least as late as any that we showed.

use std::mem;
use std::ops::Range;

use baton_model::{
    CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, PointId, PointKind, Transition,
};

use super::TICK;
use super::context::Context;
use super::eras::Eras;
use crate::message::Part;
use crate::stream::{
    Carousel, Delivery, Mark, Mirror, Page, RECEIPT_PERIOD, Receipt, Sample, Table,
};

/// When the receipts of this many cycles or ticks have brought no page, we ask peers for the stream too.
const SILENT_CYCLES: u32 = 4;

/// Behind a queue we send only one receipt in so many, and so get that share of the budget.
const CONGESTED_SHARE: u32 = 10;

/// First each gateway's sensors, then what each gateway's cycles compute.
#[derive(Clone, Debug)]
pub(super) struct Streams {
    streams: Vec<Stream>,
    gateways: usize,
    /// By section. A partner's eras are the odd ones.
    partners: Vec<Option<GatewayId>>,
    /// Whether this life has caught up, so that no block is older than one shown in an earlier life.
    is_open: bool,
    ticks_since_receipts: u32,
}

#[derive(Clone, Debug)]
struct Stream {
    shown: Mirror,
    /// What we last computed ourselves, and how far that has come.
    ours: Option<(Table, Mark)>,
    /// Whether we have computed since the last tick.
    has_news: bool,
    /// One for each copy.
    carousels: Vec<Carousel>,
}

impl Stream {
    fn new(index: usize, (ids, rate): (Range<u32>, u32), now: LocalTime) -> Self {
        Self {
            shown: Mirror::new(ids, now),
            ours: None,
            has_news: false,
            carousels: vec![Carousel::new(index, rate, TICK); baton_model::Roster::MOST_COPIES],
        }
    }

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
        let streams =
            extents(line).enumerate().map(|(index, extent)| Stream::new(index, extent, now));
        let gateways = line.gateways.len();
        let partners = partners(line);
        Self {
            streams: streams.collect(),
            gateways,
            partners,
            is_open: false,
            ticks_since_receipts: 0,
        }
    }

    pub fn revise(&mut self, transition: &Transition, now: LocalTime) {
        let seats = transition.new.gateways.len();
        let added = extents(&transition.old).enumerate().filter(|it| it.0 % seats >= self.gateways);
        for (index, extent) in added {
            self.streams.insert(index, Stream::new(index, extent, now))
        }
        (self.gateways, self.partners) = (seats, partners(&transition.new));
        let id = |point| transition.streamed(point);
        for (index, (stream, (ids, rate))) in
            self.streams.iter_mut().zip(extents(&transition.new)).enumerate()
        {
            for (table, _) in stream.ours.iter_mut() {
                table.renumber_at_origin(ids.clone(), id);
            }
            stream.shown.renumber(ids, id);
            for it in stream.carousels.iter_mut() {
                it.revise(index, rate, TICK);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn fits(&self, stream: usize, page: &Page) -> bool {
        self.streams.get(stream).is_some_and(|stream| stream.shown.table.fits(page))
    }

    pub fn missing_sensors(&self, eras: &Eras) -> usize {
        let missing =
            self.streams[..self.gateways].iter().enumerate().flat_map(|(index, stream)| {
                let table = &stream.shown.table;
                table.lacking(eras.era_of(index), false).map(|block| table.points_in(block).len())
            });
        missing.sum()
    }

    /// Whether we have every sensor, and the computed points of any holder that we have heard.
    pub fn are_complete(&self, eras: &Eras) -> bool {
        self.streams.iter().enumerate().all(|(index, Stream { shown, .. })| {
            (index >= self.gateways && shown.era == 0)
                || shown.table.lacking(eras.era_of(index), false).next().is_none()
        })
    }

    pub fn are_lossy(&self) -> bool {
        self.streams.iter().any(|stream| stream.shown.is_lossy())
    }

    /// On first catching up, doubts what we took from an era that has proved to be old.
    pub fn open(&mut self, eras: &Eras) {
        if !mem::replace(&mut self.is_open, true) {
            for (index, stream) in self.streams.iter_mut().enumerate() {
                stream.shown.table.doubt_before(eras.era_of(index));
            }
        }
    }

    /// A measured or computed point's newest sample, and the stream that has it.
    pub fn get(&self, now: LocalTime, point: PointId) -> Option<(usize, Sample)> {
        let samples = self.streams.iter().map(|stream| stream.shown.table.get(now, point));
        let held = samples.enumerate().filter_map(|(index, sample)| Some((index, sample?)));
        held.max_by_key(|(_, sample)| sample.version)
    }

    /// What is shown of each stream.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.streams.iter().map(|stream| &stream.shown.table)
    }

    fn origin_of(&self, stream: usize, era: u64) -> NodeId {
        match stream < self.gateways {
            true => {
                let partner = if era & 1 == 1 { self.partners[stream] } else { None };
                partner.unwrap_or(GatewayId(stream as u8)).into()
            }
            false => Epoch(era).owner().into(),
        }
    }

    /// Hears how far an origin has come. Returns a gateway that must be told of a later era than its own.
    pub fn hear_origin(
        &mut self,
        cx: &Context,
        eras: &Eras,
        index: usize,
        mark: Mark,
    ) -> Option<GatewayId> {
        if mark.era == eras.era_of(index) {
            self.streams[index].shown.hear_era(cx.now.local, mark.era);
        } else if let NodeId::Gateway(gateway) = self.origin_of(index, mark.era) {
            return (mark.tick > 0 && cx.roster().has(gateway)).then_some(gateway);
        }
        None
    }

    /// Takes a page if its era may be shown, and says whether it filled a block.
    pub fn take_page(
        &mut self,
        cx: &Context,
        eras: &Eras,
        index: usize,
        delivery: &Delivery,
    ) -> bool {
        let era = delivery.page.mark.era;
        let is_wanted = if delivery.relayed { self.is_open } else { era == eras.era_of(index) };
        is_wanted
            && may_show(cx, eras, index, era)
            && self.streams[index].shown.take(cx.now.local, delivery)
    }

    /// Pays for more of a stream, of which we may have this `share`. Before a receipt `is_due`, it only
    /// asks for blocks that we lack, and only if the network has shown that it has room.
    pub fn send_receipt(
        &mut self,
        cx: &mut Context,
        eras: &Eras,
        index: usize,
        share: f64,
        is_due: bool,
    ) {
        if !is_due && !self.streams[index].shown.may_hurry() {
            return;
        }
        let (now, era) = (cx.now.local, eras.era_of(index));
        let (origin, may_show) = (self.origin_of(index, era), may_show(cx, eras, index, era));
        let mut peers = Vec::new();
        if self.is_open {
            peers.extend(cx.peers.in_reach(now).map(|(peer, _)| peer));
        }
        let silence = cx.line.timing.cycle.max(TICK) * SILENT_CYCLES;
        let is_other = origin != cx.me.into() && cx.roster().node_ids().any(|n| n == origin);
        let shown = &mut self.streams[index].shown;
        if cx.link.congestion().is_near() {
            // A queue ends for every line at once, and they must not all hurry.
            shown.resumed = Mark::default();
        }
        let admitted = shown.admit(now, share);
        let relay = shown.relay(silence, &peers, is_due);
        if era == 0 || !(relay.is_some() || (is_other && shown.era == era && may_show)) {
            return;
        }
        let receipt = shown.receipt(now, era, admitted, relay.is_some(), is_due);
        let Some(receipt) = receipt else { return };
        let (to, is_urgent) = (relay.map_or(origin, NodeId::from), receipt.question.is_some());
        let part = Part::Receipt { stream: index, receipt };
        if is_urgent { cx.link.send(to, part) } else { cx.link.post(to, part) }
    }

    pub fn take_receipt(&mut self, cx: &mut Context, from: CopyId, index: usize, receipt: Receipt) {
        let source = self.streams[index].source(from, Some(receipt.relayed));
        let Some((carousel, table)) = source else { return };
        let answer = carousel.take_receipt(cx.now.local, table, receipt);
        for part in answer {
            cx.link.send(from, part);
        }
    }

    /// Keeps a cycle's results for the next tick, so that all gateways' share one wake-up.
    pub fn take_computed(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        gateway: GatewayId,
        cycle: u64,
        values: &[(PointId, f32)],
    ) {
        let stream = &mut self.streams[self.gateways + gateway.index()];
        stream.ours.take_if(|(_, newest)| newest.era < epoch.0);
        let empty = || (Table::new(cx.line.catalog.range_of(PointKind::Computed)), Mark::default());
        let (table, newest) = stream.ours.get_or_insert_with(empty);
        let mark = Mark { era: epoch.0, tick: cycle.saturating_add(1) };
        if mark > *newest {
            table.record(cx.now.local, mark, values);
            (*newest, stream.has_news) = (mark, true);
        }
    }

    /// Says whether receipts are due.
    pub fn tick(&mut self, cx: &Context) -> bool {
        let share =
            if cx.link.congestion().is_draining() { CONGESTED_SHARE } else { cx.log.thrift() };
        let ticks = self.ticks_since_receipts + 1;
        let is_due = TICK * ticks >= RECEIPT_PERIOD * share;
        self.ticks_since_receipts = if is_due { 0 } else { ticks };
        is_due
    }

    /// How far we have come, if we compute this stream.
    pub fn computed_up_to(&self, index: usize) -> Option<Mark> {
        self.streams[index].ours.as_ref().map(|&(_, newest)| newest)
    }

    /// Shows what we have computed, and sends each peer what it has paid for.
    pub fn publish(&mut self, cx: &mut Context, eras: &Eras, index: usize) {
        if let Stream { shown, ours: Some((ours, Mark { era, .. })), .. } = &mut self.streams[index]
            && *era == eras.era_of(index)
            && may_show(cx, eras, index, *era)
        {
            shown.take_own(cx.now.local, ours);
        }
        let newest = self.computed_up_to(index);
        let has_news = newest.is_some() && mem::take(&mut self.streams[index].has_news);
        let news = if has_news { newest } else { None };
        for peer in cx.others() {
            let Some((carousel, table)) = self.streams[index].source(peer, None) else {
                continue;
            };
            let mut parts = carousel.turn(cx.now.local, table);
            if parts.is_empty() || carousel.is_relaying() {
                parts.extend(news.map(|mark| Part::Newest { stream: index, mark }));
            }
            for part in parts {
                cx.link.post(peer, part);
            }
        }
    }
}

fn partners(line: &Line) -> Vec<Option<GatewayId>> {
    line.roster().gateway_seats().map(|id| line.partner(id)).collect()
}

/// Each stream's ids, and its bytes a second.
fn extents(line: &Line) -> impl Iterator<Item = (Range<u32>, u32)> {
    let (measuring, computing) = line.display_shares();
    let sensors = line.gateways.iter().map(move |gateway| (gateway.sensors.clone(), measuring));
    let computed = (line.catalog.range_of(PointKind::Computed), computing);
    sensors.chain(std::iter::repeat_n(computed, line.gateways.len()))
}

/// A survivor can save nothing, and its operator needs to see the plant all the same.
fn may_show(cx: &Context, eras: &Eras, stream: usize, era: u64) -> bool {
    eras.is_era_saved(stream, era) || cx.is_surviving()
}
