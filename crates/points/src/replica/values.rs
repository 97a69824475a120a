//! The values that this copy shows, and what control has been told of them.

use std::collections::BTreeMap;

use baton_model::{CopyId, Epoch, Issued, Line, LocalTime, PointId, Setting, Update};

use super::context::Context;
use super::inherited::Inherited;
use super::unsaved::Unsaved;
use super::unsynced::Unsynced;
use crate::log::SaveNumber;
use crate::registers::{Batch, Register, Registers};
use crate::version::{COUNTER_STEP, step_after};
use crate::{Error, MAX_BATCH, Version};

#[derive(Clone, Debug)]
pub(super) struct Values {
    registers: Registers,
    unsaved: Unsaved,
    pub unsynced: Unsynced,
    pub inherited: Inherited,
    /// At or above the counter of every write that we hold, and every one that was reserved here.
    counter: u64,
    /// The highest counter of a write that we have held, or that control or another survivor has.
    newest: u64,
    /// Each stream's highest era that we hold, saved or pending.
    eras: Vec<u64>,
    /// Streams whose era has been saved since we were last asked.
    saved_eras: Vec<usize>,
    /// Values that control was told of before they were shown. It must never hear an older one.
    ahead: BTreeMap<Register, (Version, f64)>,
    /// For each register, when we last showed a value that was not written through us.
    changed_elsewhere: Vec<LocalTime>,
}

impl Values {
    pub fn new(line: &Line, streams: usize) -> Self {
        let registers = Registers::new(line, streams);
        Self {
            changed_elsewhere: vec![LocalTime::default(); registers.len()],
            registers,
            unsaved: Unsaved::default(),
            unsynced: Unsynced::default(),
            inherited: Inherited::default(),
            counter: 0,
            newest: 0,
            eras: vec![0; streams],
            saved_eras: Vec::new(),
            ahead: BTreeMap::new(),
        }
    }

    pub fn registers(&self) -> &Registers {
        &self.registers
    }

    pub fn unsaved(&self) -> &Unsaved {
        &self.unsaved
    }

    pub fn unsaved_mut(&mut self) -> &mut Unsaved {
        &mut self.unsaved
    }

    /// A register's latest value, saved or not.
    pub fn latest(&self, register: Register) -> (Version, f64) {
        self.unsaved.value_of(register).unwrap_or_else(|| self.registers.get(register))
    }

    /// The registers that a write would set. If a point is named twice, its last value counts.
    pub fn check(
        &self,
        line: &Line,
        values: Vec<(PointId, f64)>,
    ) -> Result<Vec<(Register, f64)>, Error> {
        if !(1..=MAX_BATCH).contains(&values.len()) {
            return Err(Error::BatchSize);
        }
        let mut checked = BTreeMap::new();
        for (point, value) in values {
            let register = self.registers.of_point(point).ok_or(Error::NotWritable(point))?;
            let (min, max) = line.catalog.span(point);
            if !(min..=max).contains(&value) {
                return Err(Error::OutOfRange(point));
            }
            checked.insert(register, value);
        }
        Ok(checked.into_iter().collect())
    }

    /// Adds its [marks](Line::marks) to a client's batch. Control saves its own: any that were added to
    /// its replies would come back to it as new halts.
    pub fn with_marks(&self, line: &Line, values: Vec<(Register, f64)>) -> Vec<(Register, f64)> {
        let mut values = BTreeMap::from_iter(values);
        let register = |point| self.registers.of_point(point);
        let marks = line.marks(|point| values.get(&register(point)?).copied()).into_iter();
        values.extend(marks.filter_map(|(mark, value)| Some((register(mark)?, value))));
        values.into_iter().collect()
    }

    /// Shows a saved value unless a later one is shown. Readers get it once our disk has synced `save`.
    pub fn show(
        &mut self,
        cx: &mut Context,
        save: SaveNumber,
        at: Register,
        version: Version,
        value: f64,
    ) {
        if !self.is_news(at, version) {
            return;
        }
        if self.registers.point_of(at).is_some() {
            let unsaved = self.unsaved.value_of(at).map(|(_, unsaved)| unsaved);
            self.unsynced.hold_back(&cx.log, save, at, self.registers.get(at), unsaved);
        }
        self.note_version(at, version);
        self.tell_control(cx, at, version, value);
        if self.ahead(at).is_some_and(|(told, _)| told == version) {
            self.ahead.remove(&at);
        }
        self.registers.raise(at, version, value);
        if version.writer() != cx.me || !version.is_from(cx.boot) {
            self.changed_elsewhere[at.0 as usize] = cx.now.local;
        }
        if let Some(point) = self.registers.point_of(at)
            && let Some(conflict) = self.unsaved.settle(point, at, version, value)
        {
            cx.effects.report(conflict);
        }
        self.saved_eras.extend(self.registers.stream_of(at));
    }

    pub fn changed_elsewhere(&self, at: Register) -> LocalTime {
        self.changed_elsewhere[at.0 as usize]
    }

    pub fn is_news(&self, at: Register, version: Version) -> bool {
        version > self.registers.get(at).0
    }

    /// Shows a survivor's batch beside the saved values, and lets control use it.
    pub fn show_unsaved(&mut self, cx: &mut Context, batch: Batch, is_pending: bool) {
        let version = batch.version;
        for &(register, value) in &batch.values {
            self.tell_control(cx, register, version, value);
            let is_point = self.registers.point_of(register).is_some();
            if is_point && version > self.latest(register).0 {
                self.note_version(register, version);
                self.unsaved.raise(register, version, value);
            }
        }
        self.unsaved.keep(batch, is_pending);
    }

    /// Lets control use a value that may not be saved yet, unless it has had a later one.
    pub fn tell_control(&mut self, cx: &mut Context, at: Register, version: Version, value: f64) {
        let is_news = self.is_news_to_control(at, version);
        if let Some(update) = self.update_of(at, version, value).filter(|_| is_news) {
            self.ahead.insert(at, (version, value));
            // A survivor's next write must outrank it, even if we never come to hold it.
            self.note_written(version.major);
            cx.effects.tell_control(update);
        }
    }

    /// Keeps a value that a survivor's control runs on, unless we have as late a one.
    fn inherit(&mut self, cx: &mut Context, at: Register, version: Version, value: f64) {
        let ours = [Some(self.latest(at).0.setting(value)), self.inherited.held(at)];
        let is_later = |ours: Setting| version.setting(value).place() > ours.place();
        if self.registers.point_of(at).is_some() && ours.into_iter().flatten().all(is_later) {
            self.inherited.keep(&mut cx.log, at, version, value);
        }
    }

    /// Under a token, keeps what only control has been told.
    pub fn inherit_what_is_ahead(&mut self, cx: &mut Context) {
        if cx.is_surviving() {
            for (at, (version, value)) in self.ahead.clone() {
                self.inherit(cx, at, version, value);
            }
            self.inherited.tell_control(cx, &self.registers);
        }
    }

    /// Keeps the clients' settings that came with a gateway's state. Control saves its replies itself.
    pub fn inherit_from_state(&mut self, cx: &mut Context, settings: Vec<(PointId, Setting)>) {
        for (point, used) in settings {
            self.note_written(used.rank.counter());
            if let Some(at) = self.registers.of_point(point).filter(|_| !used.rank.is_reply()) {
                self.inherit(cx, at, Version::least_of(used.rank), used.value);
            }
        }
        self.inherited.tell_control(cx, &self.registers);
    }

    pub fn disinherit(&mut self, cx: &mut Context) {
        self.inherited.drop_all(&mut cx.log);
        self.inherited.tell_control(cx, &self.registers);
    }

    pub fn tend_inherited(&mut self, cx: &Context) {
        self.inherited.release_synced(&cx.log);
        self.inherited.drop_overtaken(&self.registers);
    }

    pub fn is_news_to_control(&self, at: Register, version: Version) -> bool {
        version > self.ahead(at).unwrap_or(self.registers.get(at)).0
    }

    /// What control has been told of a register, if that is later than its saved value here.
    fn ahead(&self, at: Register) -> Option<(Version, f64)> {
        self.ahead.get(&at).copied()
    }

    /// Puts all but the streams' eras back to their initial values, for control too.
    pub fn give_up(&mut self, cx: &mut Context) {
        self.disinherit(cx);
        let shown = self.registers.changed_since(0).map(|(at, ..)| at);
        let written: Vec<_> = shown.chain(std::mem::take(&mut self.ahead).into_keys()).collect();
        for at in written {
            if self.registers.stream_of(at).is_none() {
                self.registers.reset(&cx.line, at);
                let (version, value) = self.registers.get(at);
                self.update_of(at, version, value)
                    .into_iter()
                    .for_each(|it| cx.effects.tell_control(it));
            }
        }
        (self.unsaved, self.unsynced) = Default::default();
    }

    /// A register's value as control takes it, if control has any use for it.
    fn update_of(&self, at: Register, version: Version, value: f64) -> Option<Update> {
        let setting = version.setting(value);
        let issued = |order| Update::Issued(order, setting.rank, Issued::of_value(value));
        let point = self.registers.point_of(at).map(|point| Update::Value(point, setting));
        point.or_else(|| self.registers.order_of(at).map(issued))
    }

    pub fn counter(&self) -> u64 {
        self.counter
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn raise_counter(&mut self, counter: u64) {
        self.counter = self.counter.max(counter);
    }

    pub fn next_version(&mut self, cx: &Context) -> Version {
        self.counter = step_after(self.counter);
        Version::written(self.counter, cx.me, cx.boot)
    }

    /// A survivor's next version, unless the gap above the newest write is full. It is at least `least`
    /// into that gap.
    pub fn next_version_in_gap(&mut self, cx: &Context, least: u64) -> Option<Version> {
        let (step, used) = (self.newest / COUNTER_STEP, self.newest % COUNTER_STEP);
        let place = Some(least.max(used + 1)).filter(|&place| place < COUNTER_STEP)?;
        self.note_written(step * COUNTER_STEP + place);
        Some(Version::written(self.newest, cx.me, cx.boot))
    }

    /// Some write has this counter.
    pub fn note_written(&mut self, counter: u64) {
        self.newest = self.newest.max(counter);
        self.raise_counter(counter);
    }

    /// Keeps our counter, and each stream's era, at or above a batch that we now hold.
    pub fn note_held(&mut self, batch: &Batch) {
        batch.values.iter().for_each(|&(register, _)| self.note_version(register, batch.version));
    }

    fn note_version(&mut self, register: Register, version: Version) {
        match self.registers.stream_of(register) {
            Some(stream) => self.eras[stream] = self.eras[stream].max(version.major),
            None => self.note_written(version.major),
        }
    }

    pub fn era_of(&self, stream: usize) -> u64 {
        self.eras[stream]
    }

    pub fn is_era_saved(&self, stream: usize, era: u64) -> bool {
        era <= self.registers.get(self.registers.of_stream(stream)).0.major
    }

    /// The batch that saves an era.
    pub fn batch_of_era(&self, stream: usize, era: u64) -> Batch {
        let values = vec![(self.registers.of_stream(stream), 0.0)];
        Batch { version: Version::of_era(era, stream), values }
    }

    /// The streams whose era has been saved since the last call.
    pub fn take_saved_eras(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.saved_eras)
    }

    /// The copy whose computed values are the latest that we know of.
    pub fn holder(&self, line: &Line) -> Option<CopyId> {
        let eras = self.eras[line.gateways.len()..].iter().copied().map(Epoch);
        eras.max().filter(|&epoch| epoch > Epoch::NONE).map(Epoch::owner)
    }
}
