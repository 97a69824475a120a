//! What control uses in place of the log's values. Readers get it apart from those, and the log is told of it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{Change, LONGEST_WAIT, Operation, Reply, Report, Reported};
use baton_model::{
    Epoch, GatewayId, LocalTime, Override, OverrideId, OverrideKind, PointId, Renumbering, Setting,
    Writes,
};

use super::context::Context;
use super::{Replica, control, spent};
use crate::registers::Purpose;
use crate::{DirectValue, Held, MAX_BATCH, Notice, Position};

/// The driving side repeats what its states hold sooner than this, for as long as it drives.
const HELD_LASTS: Duration = Duration::from_secs(5);

/// A table saves whole writes, and a holder knows only parts of them. So its report waits so long for one in reach.
const WAITS_FOR_TABLE: Duration = Duration::from_secs(1);

/// So many fit in one entry, however long their names are.
const MOST_REPORTED: usize = 1_000;

#[derive(Clone, Debug, Default)]
pub(super) struct Overrides {
    /// What is held in each section that we drive, and when we heard that.
    held: BTreeMap<GatewayId, (LocalTime, Held)>,
    /// Since when the log has had to be told of those.
    owed_since: Option<LocalTime>,
    in_flight: Option<baton_log::Ticket>,
    /// Whether the log has had no room for a report since the last tick. A large one is costly to make at every input.
    was_refused: bool,
    /// The overrides that have ended at their stops' own entries, until the log says that they are over.
    saved: BTreeMap<PointId, OverrideId>,
    ending: Option<baton_log::Ticket>,
    /// That of our last token.
    pub token_epoch: Epoch,
    /// What a survivor's sections have from entries that it lacks.
    missed: BTreeMap<PointId, Setting>,
    /// What its last entries write. Nobody can tell it whether they were saved, so they are the best that it has.
    uncommitted: BTreeMap<PointId, Setting>,
    /// The last commit, and the last entry that may be one, when those were found.
    extent: Option<(Position, Position)>,
    /// The last value of each point among a survivor's writes that are on their way to control and its disk.
    sent: BTreeMap<PointId, f64>,
    listed: Vec<(PointId, Override)>,
    /// The values of our table that stand.
    own: Vec<(PointId, Override)>,
    /// What control has been told of those, and of the inherited ones.
    told: Vec<(PointId, Override)>,
    /// What all of that adds up to for readers: whole writes, and what control uses instead.
    unsaved: BTreeMap<PointId, Unsaved>,
    in_use: BTreeMap<PointId, f64>,
    /// The changes of the table that it has, unless anything else has changed since.
    current_to: Option<u64>,
}

/// A survivor's value, of a write that it has whole.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unsaved {
    pub value: f64,
    /// Otherwise it is from an entry that a survivor lacks, or cannot tell to be committed.
    pub is_override: bool,
}

/// An override as the log needs it, which knows no motors.
pub(super) fn reported(cx: &Context, point: PointId, it: Override) -> Reported {
    let mut voids = Vec::from_iter(cx.halts.voids(point, it.value));
    if it.kind == OverrideKind::Stop && !voids.contains(&point) {
        voids.push(point);
    }
    let voids = voids.into_iter().map(|voided| cx.line.catalog.name(voided)).collect();
    let reported = Reported::new(cx.line.catalog.name(point), it).voiding(voids);
    if is_matched(cx, point, &it) { reported.matched_by(cx.cell(point).version) } else { reported }
}

/// Whether the saved value is the same, or stops as much.
fn is_matched(cx: &Context, point: PointId, it: &Override) -> bool {
    let saved = cx.cell(point).value;
    saved == it.value || it.kind == OverrideKind::Stop && cx.halts.halts(point, it.value, saved)
}

/// Whether this copy, or one in reach, has a table that the log has yet to judge.
pub(super) fn is_table_pending(cx: &Context) -> bool {
    !cx.log.table().is_empty() || !cx.peers.those(cx.now.local, |it| it.has_table).is_empty()
}

impl Replica {
    /// The overrides that the log lists. Each stands until a client writes its point.
    /// To a person any is a stop that the saved value would lift, whatever write or reseed it came from.
    pub fn overrides(&self) -> Vec<(PointId, Override)> {
        let mut listed = self.overrides.listed().to_vec();
        for (point, it) in &mut listed {
            if self.cx.halts.halts(*point, self.cx.cell(*point).value, it.value) {
                it.kind = OverrideKind::Stop;
            }
        }
        listed
    }
}

impl Overrides {
    pub fn unsaved(&self, point: PointId) -> Option<Unsaved> {
        self.unsaved.get(&point).copied()
    }

    pub fn in_use(&self, point: PointId) -> Option<f64> {
        self.in_use.get(&point).copied()
    }

    pub fn listed(&self) -> &[(PointId, Override)] {
        &self.listed
    }

    pub fn note_held(&mut self, cx: &mut Context, gateway: GatewayId, held: Held) {
        for &(point, it) in &held.overrides {
            if cx.is_surviving() && it.id.epoch < self.token_epoch {
                cx.log.inherit(cx.now, reported(cx, point, it));
            }
        }
        self.held.insert(gateway, (cx.now.local, held));
        self.owed_since.get_or_insert(cx.now.local);
        self.current_to = None;
    }

    pub fn note_saved(&mut self, stops: Vec<(PointId, OverrideId)>) {
        self.saved.extend(stops);
        self.current_to = None;
    }

    /// Each lasts until our log has its entry.
    pub fn note_missed(&mut self, cx: &mut Context, writes: Writes) {
        if !cx.is_surviving() {
            return;
        }
        let (id, base) = (OverrideId::start_of(self.token_epoch), writes.through);
        let newest = cx.log.last_in_doubt().into();
        for &(point, Setting { value, .. }) in
            writes.settings.iter().filter(|it| it.1.position > newest)
        {
            let it = Override { id, value, base, kind: OverrideKind::Setting };
            cx.log.inherit(cx.now, reported(cx, point, it));
        }
        for (point, missed) in writes.settings {
            // One gateway may have had more of the log than another.
            if self.missed.get(&point).is_none_or(|known| known.position <= missed.position) {
                self.missed.insert(point, missed);
            }
        }
        self.current_to = None;
    }

    /// A survivor sends this value to control. Returns the unsaved one that it replaces.
    pub fn note_sent(&mut self, point: PointId, value: f64) -> Option<f64> {
        self.sent
            .insert(point, value)
            .or(self.in_use(point))
            .or(self.unsaved(point).map(|it| it.value))
    }

    /// That write is over, so readers get all of it.
    pub fn show_write(&mut self, values: &[DirectValue]) {
        for &DirectValue { point, value, .. } in values {
            self.unsaved.insert(point, Unsaved { value, is_override: true });
            self.in_use.remove(&point);
        }
        self.current_to = None;
    }

    pub fn note_change(&mut self, cx: &Context, change: &Change) {
        let has_any =
            !self.unsaved.is_empty() || !self.in_use.is_empty() || !self.missed.is_empty();
        let is_shown = |point| {
            self.unsaved.contains_key(&point)
                || self.in_use.contains_key(&point)
                || self.missed.contains_key(&point)
        };
        let mut points = change.values.iter().filter_map(|it| cx.registers.point(it.0));
        if !change.overridden.is_empty() || has_any && points.any(is_shown) {
            self.current_to = None;
        }
    }

    pub fn note_replaced(&mut self) {
        self.current_to = None;
    }

    /// The token has ended.
    pub fn rejoin(&mut self) {
        self.missed.clear();
        self.uncommitted.clear();
        (self.extent, self.current_to) = (None, None);
    }

    pub fn renumber(&mut self, ids: &Renumbering) {
        for (_, held) in self.held.values_mut() {
            held.renumber(ids);
        }
        self.saved = ids.keys(std::mem::take(&mut self.saved));
        self.missed = ids.keys(std::mem::take(&mut self.missed));
        self.sent = ids.keys(std::mem::take(&mut self.sent));
        self.unsaved = ids.keys(std::mem::take(&mut self.unsaved));
        self.in_use = ids.keys(std::mem::take(&mut self.in_use));
        self.told.clear();
        (self.extent, self.current_to) = (None, None);
    }

    pub fn tick(&mut self, cx: &Context) {
        self.was_refused = false;
        if self
            .held
            .extract_if(.., |_, (heard_at, _)| cx.now.local - *heard_at >= HELD_LASTS)
            .count()
            > 0
        {
            self.current_to = None;
        }
    }

    /// Of each point, the foremost that a section holds and the log leaves standing.
    fn standing(&self, cx: &Context) -> BTreeMap<PointId, Override> {
        let mut standing = BTreeMap::new();
        for &(point, held) in self.held.values().flat_map(|(_, held)| &held.overrides) {
            if held.stands(&cx.marks(point)) && self.saved.get(&point) < Some(&held.id) {
                keep_foremost(&mut standing, point, held);
            }
        }
        standing
    }

    /// Tells the log of those that it does not list, or could now end.
    pub fn report(&mut self, cx: &mut Context) {
        self.report_saved(cx);
        let Some(since) = self.owed_since else { return };
        let awaits_table = is_table_pending(cx) && cx.now.local - since < WAITS_FOR_TABLE;
        if self.in_flight.is_some() || self.was_refused || cx.is_surviving() || awaits_table {
            return;
        }
        let mut owed = Vec::new();
        for (point, held) in self.standing(cx) {
            let is_news = cx.marks(point).listed.is_none_or(|listed| held.outranks(&listed));
            if is_news || is_matched(cx, point, &held) {
                owed.push(reported(cx, point, held));
            }
        }
        let is_all = owed.len() <= MOST_REPORTED;
        owed.truncate(MOST_REPORTED);
        if !owed.is_empty() || !cx.spent.are_all_logged() {
            let request =
                Operation::Override(Report::of_holder(owed, spent::unlogged(cx)).into()).into();
            let Ok(ticket) = cx.log.submit(cx.now, request, cx.now.local + LONGEST_WAIT) else {
                self.was_refused = true;
                return;
            };
            self.in_flight = Some(ticket);
        }
        if is_all {
            self.owed_since = None;
        }
    }

    /// A report of those may be on its way, and would list them.
    fn report_saved(&mut self, cx: &mut Context) {
        if self.ending.is_some() || cx.is_surviving() {
            return;
        }
        self.saved.retain(|&point, id| cx.marks(point).ended < *id);
        let register = |(&point, &id)| Some((cx.registers.of(Purpose::Point(point))?, id));
        let saved = Vec::from_iter(self.saved.iter().filter_map(register).take(MAX_BATCH));
        if !saved.is_empty() {
            let nothing =
                Reply { seen: Position::default(), number: Default::default(), values: Vec::new() };
            let request = Operation::ReplyOver(nothing.into(), saved).into();
            self.ending = cx.log.submit(cx.now, request, cx.now.local + LONGEST_WAIT).ok();
        }
    }

    pub fn take_answer(&mut self, cx: &Context, ticket: baton_log::Ticket, is_saved: bool) {
        self.ending.take_if(|ours| *ours == ticket);
        if self.in_flight.take_if(|ours| *ours == ticket).is_some() && !is_saved {
            self.owed_since.get_or_insert(cx.now.local);
        }
    }

    /// Brings what readers get up to date, but for the `unfinished` points, and tells control what has changed.
    pub fn refresh(&mut self, cx: &mut Context, unfinished: impl Iterator<Item = PointId>) {
        if cx.is_surviving() {
            self.follow_uncommitted(cx);
        }
        if self.current_to.replace(cx.log.table_changes()) == Some(cx.log.table_changes()) {
            return;
        }
        let listed = cx.log.state().listed_overrides();
        self.listed =
            listed.filter_map(|(it, listed)| Some((cx.registers.point(it)?, listed))).collect();
        self.own = standing_among(cx, cx.log.table().values());
        let mut table = BTreeMap::from_iter(self.own.iter().copied());
        for (point, it) in standing_among(cx, cx.log.table().inherited()) {
            keep_foremost(&mut table, point, it);
        }
        let table = Vec::from_iter(table);
        if table != self.told {
            let kept = |point| cx.log.table().get(cx.line.catalog.point(point).name);
            let passed = self.own.iter().filter_map(|it| Some((it.0, kept(it.0)?.passed()?)));
            let all = passed.chain(table.iter().copied()).collect();
            cx.effects.notify(Notice::Table(all));
            self.told = table;
        }

        // Sections take a write one by one, and readers must get no part of it.
        let (mut unsaved, mut sent) = (self.whole_writes(cx), BTreeMap::new());
        let mut in_use = self.in_place_of(cx, &unsaved);
        let entries = self.entries(cx, |missed| missed.is_single);
        for point in unfinished {
            // What they got before may have given way to an entry since.
            let own = self.unsaved.get(&point).filter(|it| it.is_override).copied();
            let entry =
                entries.get(&point).map(|it| Unsaved { value: it.value, is_override: false });
            let has_own = unsaved.remove(&point).is_some_and(|it| it.is_override);
            let shown = if has_own { own.or(entry) } else { entry };
            unsaved.extend(shown.map(|it| (point, it)));
            if in_use.remove(&point).is_some() {
                in_use.extend(self.in_use.get_key_value(&point));
            }
            sent.extend(self.sent.get_key_value(&point));
        }
        (self.unsaved, self.in_use, self.sent) = (unsaved, in_use, sent);
    }

    /// What a survivor has beyond its commits, of each point: its last entry, or a later one that it has missed.
    fn entries(
        &self,
        cx: &Context,
        counts: impl Fn(&Setting) -> bool,
    ) -> BTreeMap<PointId, Setting> {
        let mut entries = self.uncommitted.clone();
        for (&point, missed) in &self.missed {
            let known = entries.get(&point).copied().unwrap_or(cx.setting(point));
            if counts(missed) && missed.position > known.position {
                entries.insert(point, *missed);
            }
        }
        entries
    }

    fn whole_writes(&self, cx: &Context) -> BTreeMap<PointId, Unsaved> {
        let (entries, mut all) = (self.entries(cx, |missed| missed.is_single), BTreeMap::new());
        for (&point, entry) in &entries {
            if self.uncommitted.contains_key(&point) || entry.value != cx.cell(point).value {
                all.insert(point, Unsaved { value: entry.value, is_override: false });
            }
        }
        for &(point, it) in &self.own {
            if entries.get(&point).is_none_or(|entry| entry.position <= it.base) {
                all.insert(point, Unsaved { value: it.value, is_override: true });
            }
        }
        all
    }

    /// What control uses, wherever that is neither among these nor saved.
    fn in_place_of(
        &self,
        cx: &Context,
        whole: &BTreeMap<PointId, Unsaved>,
    ) -> BTreeMap<PointId, f64> {
        let (entries, mut overrides) = (self.entries(cx, |_| true), self.standing(cx));
        for &(point, it) in self.listed.iter().chain(&self.told) {
            // A state that has gone on to a later entry would hold this override if it still stood.
            if entries.get(&point).is_none_or(|entry| entry.position <= it.base) {
                keep_foremost(&mut overrides, point, it);
            }
        }
        let mut used = BTreeMap::from_iter(entries.iter().map(|(&point, it)| (point, it.value)));
        used.extend(overrides.iter().map(|(&point, it)| (point, it.value)));
        if cx.is_surviving() {
            used.extend(self.held.values().flat_map(|(_, held)| held.passed_over.iter().copied()));
        }
        used.retain(|&point, value| {
            *value != whole.get(&point).map_or(cx.cell(point).value, |it| it.value)
        });
        used
    }

    fn follow_uncommitted(&mut self, cx: &mut Context) {
        let extent = (cx.log.status().committed, cx.log.last_in_doubt());
        // Entries that are only the first of those that we have missed may have values that later ones replace.
        let is_known = |(committed, last): (Position, Position)| {
            committed == extent.0 && (last == extent.1 || cx.log.is_behind_a_peer())
        };
        if self.extent.is_some_and(is_known) {
            return;
        }
        self.extent = Some(extent);
        self.uncommitted = cx.uncommitted();
        self.current_to = None;
        let mut settings =
            Vec::from_iter(self.uncommitted.iter().map(|(&point, it)| (point, it.undated())));
        settings.sort_by_key(|it| it.1.position);
        let presumed = cx.log.presumed_state();
        let mut marks = control::marks_of(cx, &presumed, presumed.overridden());
        marks.retain(|&point, marks| *marks != cx.marks(point));
        cx.effects
            .notify(Notice::Alone(Writes { marks, ..Writes::new(extent.1.into(), settings) }));
    }
}

fn standing_among<'a>(
    cx: &Context,
    all: impl Iterator<Item = &'a Reported>,
) -> Vec<(PointId, Override)> {
    let all = all.filter_map(|it| Some((cx.written_point(it.name())?, it.get())));
    all.filter(|(point, it)| it.stands(&cx.marks(*point))).collect()
}

fn keep_foremost(all: &mut BTreeMap<PointId, Override>, point: PointId, it: Override) {
    if all.get(&point).is_none_or(|other| it.outranks(other)) {
        all.insert(point, it);
    }
}
