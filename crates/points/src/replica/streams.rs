//! Measured and computed points, which are never on disk.
//!
//! Reads must not go backward across a restart, though nothing remembers what was read. Two rules
//! see to it. A block is first filled only by its origin, in a message sent to this life of ours;
//! and within an era the origin only moves forward. And an era is shown only once it is saved as
//! a register, so after a restart we know an era at least as late as any that we showed.

use std::mem;
use std::time::Duration;

use baton_model::{CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, PointId, PointKind};

use super::Replica;
use crate::Version;
use crate::message::Part;
use crate::registers::Batch;
use crate::stream::{Congestion, Fetch, Mark, Mirror, Origin, Page, Reply, Room, Sample};

/// After this long without a word from an origin, we ask peers for its stream instead.
const ORIGIN_SILENCE: Duration = Duration::from_millis(600);

/// Under congestion, so many ticks' computed values travel together. Most change in every one.
const CONGESTED_TICKS: usize = 3;

/// First each gateway's sensors, then what each gateway's cycles compute.
#[derive(Clone, Debug)]
pub(super) struct Streams {
    streams: Vec<Stream>,
    gateways: usize,
    /// Whether this life has caught up, so that no block is older than one shown in an earlier life.
    is_open: bool,
    pub congestion: Congestion,
    ticks: usize,
}

#[derive(Clone, Debug)]
struct Stream {
    shown: Mirror,
    /// The highest era that we hold, saved or pending.
    era: u64,
    /// What we last computed ourselves.
    ours: Option<Origin>,
}

impl Streams {
    pub fn new(line: &Line) -> Self {
        let sensors = line.gateways.iter().map(|gateway| gateway.sensors.clone());
        let computed = line.gateways.iter().map(|_| line.catalog.range_of(PointKind::Computed));
        let streams = sensors.chain(computed).map(|ids| Stream {
            shown: Mirror::new(ids),
            era: 0,
            ours: None,
        });
        Self {
            streams: streams.collect(),
            gateways: line.gateways.len(),
            is_open: false,
            congestion: Congestion::default(),
            ticks: 0,
        }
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

    pub fn marks(&self) -> Vec<Mark> {
        self.streams.iter().map(|stream| stream.shown.table.newest()).collect()
    }

    pub fn missing_sensors(&self) -> usize {
        let sensors = &self.streams[..self.gateways];
        sensors.iter().map(|stream| stream.shown.table.points_before(stream.era.max(1))).sum()
    }

    /// Whether we have every sensor, and the computed points of any holder that we have heard.
    pub fn are_complete(&self) -> bool {
        let mut computed = self.streams[self.gateways..].iter().map(|stream| &stream.shown);
        self.missing_sensors() == 0
            && computed.all(|shown| shown.table.points_before(shown.era()) == 0)
    }

    /// Whether we fetch slowly, because the network loses much or to leave room in it.
    pub fn are_slow(&self) -> bool {
        self.congestion.is_present_or_coming()
            || self.streams.iter().any(|stream| stream.shown.pace.is_held_back)
    }

    /// On first catching up, drops what we took from an era that has proved to be old.
    pub fn open(&mut self) {
        if !mem::replace(&mut self.is_open, true) {
            self.streams.iter_mut().for_each(|stream| stream.shown.table.forget_before(stream.era));
        }
    }

    /// A measured or computed point's newest sample, and the stream that has it.
    pub fn get(&self, now: LocalTime, point: PointId) -> Option<(usize, Sample)> {
        let samples = self.streams.iter().map(|stream| stream.shown.table.get(now, point));
        let held = samples.enumerate().filter_map(|(index, sample)| Some((index, sample?)));
        held.max_by_key(|(_, sample)| sample.version)
    }

    pub fn note_scan(&mut self, gateway: GatewayId, mark: Mark) {
        if let Some(missed) = self.streams[gateway.index()].shown.note_live(mark) {
            self.congestion.note_scan(missed);
        }
    }

    /// The copy whose computed values are the latest that we know of.
    pub fn holder(&self) -> Option<CopyId> {
        let eras = self.streams[self.gateways..].iter().map(|stream| Epoch(stream.era));
        eras.max().filter(|&epoch| epoch > Epoch::NONE).map(Epoch::owner)
    }

    /// The gateway that measures a stream, unless it is computed.
    fn gateway_of(&self, stream: usize) -> Option<GatewayId> {
        (stream < self.gateways).then_some(GatewayId(stream as u8))
    }
}

impl Replica {
    pub(super) fn hear_origin(&mut self, index: usize, mark: Mark) {
        self.save_era(index, mark.era);
        if mark.era == self.streams.era_of(index) {
            self.streams.streams[index].shown.hear_origin(self.now.local, mark);
        } else if let Some(gateway) = self.streams.gateway_of(index).filter(|_| mark.tick > 0) {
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
    pub(super) fn may_show(&self, stream: usize, era: u64) -> bool {
        self.is_era_saved(stream, era) || self.survivor.is_surviving()
    }

    pub(super) fn is_era_saved(&self, stream: usize, era: u64) -> bool {
        era <= self.registers.get(self.registers.of_stream(stream)).0.major
    }

    /// Takes a live page, or one that answers a fetch.
    pub(super) fn take_page(
        &mut self,
        index: usize,
        relayed: bool,
        page: Page,
        reply: Option<Reply>,
    ) {
        let era = page.mark.era;
        if relayed {
            self.save_era(index, era);
        } else {
            self.hear_origin(index, page.mark);
        }
        if !self.may_show(index, era) || (!relayed && era < self.streams.era_of(index)) {
            return;
        }
        let shown = &mut self.streams.streams[index].shown;
        if shown.take(self.now.local, page, relayed) {
            self.opening.note_progress(self.now.local);
        }
        if let Some(reply) = reply {
            shown.pace.count(self.now.local, reply);
        }
        self.fetch(index);
    }

    /// Asks a stream's origin for what we lack, unless an answer is on its way.
    pub(super) fn fetch(&mut self, index: usize) {
        let (now, admitted) = (self.now.local, self.admitted_share());
        let Stream { shown, era, .. } = &self.streams.streams[index];
        let era = *era;
        if shown.silence(now) >= ORIGIN_SILENCE {
            return self.fetch_relayed(index);
        }
        if shown.era() != era || !self.may_show(index, era) {
            return;
        }
        let Streams { streams, congestion, .. } = &mut self.streams;
        let Some(fetch) = streams[index].shown.fetch(now, admitted, *congestion) else { return };
        let origin =
            self.streams.gateway_of(index).map_or(Epoch(era).owner().into(), NodeId::Gateway);
        if origin == self.me.into() {
            let pages = self.pages_for(index, false, &fetch);
            let reply = Some(fetch.reply(pages.len()));
            pages.into_iter().for_each(|page| self.take_page(index, false, page, reply));
        } else if self.roster.node_ids().any(|node| node == origin) {
            self.outbox.send(origin, Part::Fetch { stream: index, relayed: false, fetch });
        }
    }

    /// Anti-entropy for a stream whose origin is dead or out of our reach. A peer's page is safe
    /// only as an advance on a block that is safe already.
    fn fetch_relayed(&mut self, index: usize) {
        let newest =
            |(peer, _): (CopyId, _)| Some((peer, *self.peers[peer.index()].marks.get(index)?));
        let peers: Vec<_> = self.peers_in_reach().filter_map(newest).collect();
        let Streams { streams, congestion, is_open: true, .. } = &mut self.streams else { return };
        let shown = &mut streams[index].shown;
        if let Some((peer, fetch)) = shown.fetch_relayed(self.now.local, &peers, *congestion) {
            self.outbox.send(peer, Part::Fetch { stream: index, relayed: true, fetch });
        }
    }

    pub(super) fn answer_fetch(
        &mut self,
        from: CopyId,
        index: usize,
        relayed: bool,
        fetch: &Fetch,
    ) {
        let pages = self.pages_for(index, relayed, fetch);
        self.outbox.send_fetched(from.into(), index, relayed, fetch, pages);
    }

    fn pages_for(&self, index: usize, relayed: bool, fetch: &Fetch) -> Vec<Page> {
        match &self.streams.streams[index] {
            Stream { shown, .. } if relayed => shown.relay(self.now.local, fetch),
            Stream { ours: Some(ours), .. } => ours.answer(self.now.local, fetch, Room::PLAIN),
            Stream { ours: None, .. } => Vec::new(),
        }
    }

    /// Keeps a cycle's results for the next tick, so that all gateways' share one wake-up.
    pub(super) fn take_computed(
        &mut self,
        epoch: Epoch,
        gateway: GatewayId,
        cycle: u64,
        values: &[(PointId, f32)],
    ) {
        let ours = &mut self.streams.streams[self.streams.gateways + gateway.index()].ours;
        ours.take_if(|ours| ours.newest().era < epoch.0);
        let ours = ours
            .get_or_insert_with(|| Origin::new(self.line.catalog.range_of(PointKind::Computed)));
        let mark = Mark { era: epoch.0, tick: cycle + 1 };
        if mark > ours.newest() {
            ours.record(self.now.local, mark, values);
        }
    }

    pub(super) fn tick_streams(&mut self) {
        self.streams.ticks = self.streams.ticks.wrapping_add(1);
        for index in 0..self.streams.len() {
            let is_its_turn =
                self.streams.ticks.wrapping_add(index).is_multiple_of(CONGESTED_TICKS);
            if is_its_turn || !self.streams.congestion.is_present() {
                self.publish(index);
            }
            let is_open = self.public_standing() > crate::Standing::CatchingUp;
            let Streams { streams, congestion, .. } = &mut self.streams;
            // A copy that is starting has only seconds to fill its empty blocks, and may hurry
            // unless there is a deep queue to fill.
            if congestion.was_slow() || (congestion.is_present() && is_open) {
                streams[index].shown.pace.is_held_back = true;
            }
            streams[index].shown.tick();
            self.fetch(index);
        }
    }

    fn publish(&mut self, index: usize) {
        let Some(ours) = &mut self.streams.streams[index].ours else { return };
        for page in ours.publish(self.now.local) {
            for peer in self.others() {
                self.outbox.post(peer, Part::Live { stream: index, page: page.clone() });
            }
            self.take_page(index, false, page, None);
        }
    }

    /// Every computed point that has a value here.
    pub(super) fn computed_values(&mut self) -> Vec<(PointId, f32)> {
        (self.streams.gateways..self.streams.len()).for_each(|index| self.publish(index));
        let points = self.line.catalog.range_of(PointKind::Computed).map(PointId);
        points.filter_map(|p| Some((p, self.streams.get(self.now.local, p)?.1.value))).collect()
    }
}
