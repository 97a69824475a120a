//! Measured and computed points, which are never on disk, and what we tell the gateways.
//!
//! Reads must not go backward across a restart, though nothing remembers what was read. Two rules
//! see to it. A block is first filled only by its origin, in a message sent to this life of ours;
//! and within an era the origin only moves forward. And an era is shown only once it is saved as
//! a register, so after a restart we know an era at least as late as any that we showed.

use std::time::Duration;

use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, PointId, PointKind};

use super::Replica;
use crate::message::Part;
use crate::registers::Batch;
use crate::table::{Mark, Page, Sample, Table, Want};
use crate::{Standing, Version};

/// After this long without a word from an origin, we take what peers have of its stream.
const ORIGIN_SILENCE: Duration = Duration::from_millis(300);

/// How often gateways are told log positions that have not changed, in case they missed them.
const REPORT_AGAIN: Duration = Duration::from_secs(1);

/// First each gateway's sensors, then what each gateway's cycles compute.
#[derive(Clone, Debug)]
pub(super) struct Streams {
    streams: Vec<Stream>,
    gateways: usize,
    /// Whether this life has caught up, so that no block is older than one shown in an earlier life.
    is_open: bool,
    reported: (LocalTime, Vec<u64>),
}

#[derive(Clone, Debug)]
struct Stream {
    shown: Table,
    /// The highest era that we hold, saved or pending.
    era: u64,
    /// The newest mark that we have had from the origin, and when we last heard it.
    origin: (Mark, LocalTime),
    /// The end of the blocks that we have asked for and still await.
    awaited: Option<usize>,
    /// What we computed ourselves, and how much of it we have published.
    ours: Option<(Table, Mark)>,
}

impl Streams {
    pub fn new(line: &Line) -> Self {
        let sensors = line.gateways.iter().map(|gateway| gateway.sensors.clone());
        let computed = line.gateways.iter().map(|_| line.catalog.range_of(PointKind::Computed));
        let streams = sensors.chain(computed).map(|ids| Stream {
            shown: Table::new(ids),
            era: 0,
            origin: Default::default(),
            awaited: None,
            ours: None,
        });
        let gateways = line.gateways.len();
        Self { streams: streams.collect(), gateways, is_open: false, reported: Default::default() }
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn fits(&self, stream: usize, page: &Page) -> bool {
        self.streams.get(stream).is_some_and(|stream| stream.shown.fits(page))
    }

    pub fn note_era(&mut self, stream: usize, era: u64) {
        self.streams[stream].era = self.streams[stream].era.max(era);
    }

    pub fn marks(&self) -> Vec<Mark> {
        self.streams.iter().map(|stream| stream.shown.newest()).collect()
    }

    pub fn missing_sensors(&self) -> usize {
        let sensors = &self.streams[..self.gateways];
        sensors.iter().map(|stream| stream.shown.points_before(stream.era.max(1))).sum()
    }

    /// Whether we have every sensor, and the computed points of any holder that we have heard.
    pub fn are_complete(&self) -> bool {
        let computed = &self.streams[self.gateways..];
        self.missing_sensors() == 0
            && computed.iter().all(|stream| stream.shown.points_before(stream.origin.0.era) == 0)
    }

    /// A measured or computed point's newest sample, and the stream that has it.
    pub fn get(&self, now: LocalTime, point: PointId) -> Option<(usize, Sample)> {
        let samples = self.streams.iter().map(|stream| stream.shown.get(now, point)).enumerate();
        let held = samples.filter_map(|(index, sample)| Some((index, sample?)));
        held.max_by_key(|(_, sample)| sample.version)
    }
}

impl Replica {
    pub(super) fn hear_gateway(&mut self, from: GatewayId, boot: BootId, is_for_us: bool) {
        if self.outbox.meet(from.into(), boot) || !is_for_us {
            self.report_to(from);
        }
    }

    pub(super) fn take_remembered(&mut self, from: GatewayId, remembered: &[u64]) {
        self.remember(remembered);
        self.catch_up.vouching[from.index()] = true;
    }

    pub(super) fn tick_reports(&mut self) {
        let (at, reported) = &self.streams.reported;
        let remembered = &self.log.label.remembered;
        if self.standing < Standing::Serving
            || reported.get(self.me.index()) != remembered.get(self.me.index())
            || self.now.local - *at >= REPORT_AGAIN
        {
            self.streams.reported = (self.now.local, remembered.clone());
            self.roster.gateway_ids().for_each(|gateway| self.report_to(gateway));
        }
    }

    fn report_to(&mut self, gateway: GatewayId) {
        let report = Part::Report {
            remembered: self.log.label.remembered.clone(),
            era: self.streams.streams[gateway.index()].era,
            wants_answer: !self.catch_up.vouching[gateway.index()],
        };
        self.outbox.greet(gateway, report);
    }

    pub(super) fn hear_origin(&mut self, stream: usize, mark: Mark) {
        self.save_era(stream, mark.era);
        let Stream { era, origin, .. } = &mut self.streams.streams[stream];
        if mark.era == *era {
            *origin = (mark.max(origin.0), self.now.local);
        } else if stream < self.streams.gateways && mark.tick > 0 {
            self.report_to(GatewayId(stream as u8));
        }
    }

    fn save_era(&mut self, stream: usize, era: u64) {
        if era > self.streams.streams[stream].era {
            let values = vec![(self.registers.of_stream(stream), 0.0)];
            self.write_back(Batch { version: Version::of_era(era, stream), values });
        }
    }

    /// A survivor can save nothing, and its operator needs to see the plant all the same.
    pub(super) fn may_show(&self, stream: usize, era: u64) -> bool {
        let saved = self.registers.get(self.registers.of_stream(stream)).0;
        era <= saved.major || self.survivor.is_surviving()
    }

    /// On first catching up, drops what we took from an era that has proved to be old.
    pub(super) fn open_streams(&mut self) {
        if !std::mem::replace(&mut self.streams.is_open, true) {
            self.streams
                .streams
                .iter_mut()
                .for_each(|stream| stream.shown.forget_before(stream.era));
        }
    }

    pub(super) fn take_page(&mut self, index: usize, relayed: bool, page: &Page) {
        if relayed {
            self.save_era(index, page.mark.era);
        } else {
            self.hear_origin(index, page.mark);
        }
        let may_show = self.may_show(index, page.mark.era);
        let stream = &mut self.streams.streams[index];
        if !may_show || (!relayed && page.mark.era < stream.era) {
            return;
        }
        if stream.shown.apply(self.now.local, page, relayed, |point| self.watch.mark(point)) {
            self.catch_up.note_progress(self.now.local);
        }
        stream.awaited.take_if(|&mut end| page.since == 0 && page.blocks.end == end);
        self.fetch_more(index);
    }

    /// Asks for the next window of whole blocks, unless one is on its way.
    pub(super) fn fetch_more(&mut self, index: usize) {
        let Stream { awaited, origin: (mark, _), .. } = self.streams.streams[index];
        if awaited.is_none() {
            self.fetch(index, |ours| ours.era < mark.era);
        }
    }

    fn fetch(&mut self, index: usize, filter: impl Fn(Mark) -> bool) {
        let Stream { shown, era, origin: (mark, heard), .. } = &self.streams.streams[index];
        let is_live = mark.era == *era && self.now.local - *heard < self.line.timing.lease;
        if !is_live || !self.may_show(index, mark.era) {
            return;
        }
        let admitted = self.admitted_points();
        let wants = shown.wants(*mark, |ours, end| filter(ours) && end <= admitted);
        let origin = match index < self.streams.gateways {
            true => NodeId::Gateway(GatewayId(index as u8)),
            false => NodeId::Copy(Epoch(mark.era).owner()),
        };
        let last_whole = wants.iter().rfind(|want| want.after.era < mark.era);
        self.streams.streams[index].awaited = last_whole.map(|want| want.blocks.end);
        if wants.is_empty() {
            return;
        }
        if origin == self.me.into() {
            self.show_our_own(index, &wants);
        } else {
            self.outbox.send(origin, Part::Fetch { stream: index, relayed: false, wants });
        }
    }

    /// Anti-entropy for a stream whose origin is dead or out of our reach. A peer's page is safe
    /// only as an advance on a block that is safe already.
    pub(super) fn compare_streams(&mut self, peer: CopyId, marks: &[Mark]) {
        for (index, (stream, &theirs)) in self.streams.streams.iter().zip(marks).enumerate() {
            if self.streams.is_open && self.now.local - stream.origin.1 >= ORIGIN_SILENCE {
                let wants = stream.shown.wants(theirs, |ours, _| ours.era > 0);
                if !wants.is_empty() {
                    self.outbox.send(peer, Part::Fetch { stream: index, relayed: true, wants });
                }
            }
        }
    }

    pub(super) fn answer_fetch(
        &mut self,
        from: CopyId,
        index: usize,
        relayed: bool,
        wants: &[Want],
    ) {
        let Stream { shown, ours, .. } = &self.streams.streams[index];
        let table = if relayed { Some(shown) } else { ours.as_ref().map(|(table, _)| table) };
        for page in table.into_iter().flat_map(|table| table.pages(self.now.local, wants)) {
            self.outbox.send(from, Part::Page { stream: index, relayed, page });
        }
    }

    fn show_our_own(&mut self, index: usize, wants: &[Want]) {
        let ours = self.streams.streams[index].ours.iter();
        let pages: Vec<_> =
            ours.flat_map(|(table, _)| table.pages(self.now.local, wants)).collect();
        pages.iter().for_each(|page| self.take_page(index, false, page));
    }

    /// Keeps a cycle's results for the next tick, so that all gateways' share one wake-up.
    pub(super) fn take_computed(
        &mut self,
        epoch: Epoch,
        gateway: GatewayId,
        cycle: u64,
        values: &[(PointId, f32)],
    ) {
        let index = self.streams.gateways + gateway.index();
        let blank =
            || (Table::new(self.line.catalog.range_of(PointKind::Computed)), Mark::default());
        let (table, _) = self.streams.streams[index].ours.get_or_insert_with(blank);
        let mark = Mark { era: epoch.0, tick: cycle + 1 };
        if mark > table.newest() {
            table.forget_before(mark.era);
            table.record(self.now.local, mark, values);
        }
    }

    pub(super) fn tick_streams(&mut self) {
        for index in 0..self.streams.len() {
            self.publish(index);
            self.fetch(index, |_| true);
        }
    }

    fn publish(&mut self, index: usize) {
        let Some((table, published)) = &mut self.streams.streams[index].ours else { return };
        let pages = table.pages_after(self.now.local, *published);
        *published = table.newest();
        for page in pages {
            self.take_page(index, false, &page);
            self.broadcast(&Part::Page { stream: index, relayed: false, page });
        }
    }

    /// Every computed point that has a value here.
    pub(super) fn computed_values(&mut self) -> Vec<(PointId, f32)> {
        (self.streams.gateways..self.streams.len()).for_each(|index| self.publish(index));
        let points = self.line.catalog.range_of(PointKind::Computed).map(PointId);
        points.filter_map(|p| Some((p, self.streams.get(self.now.local, p)?.1.value))).collect()
    }
}
