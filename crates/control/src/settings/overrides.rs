//! Which [override](Override) a state is to take, and when it goes back to the log's value.

use std::collections::BTreeMap;

use baton_model::{
    Catalog, Issued, LogPosition, Override, OverrideId, OverrideKind, OverrideMarks, PointId,
    Setting, Writer, Writes,
};

use super::{MOST_HIDDEN, Offer, Reader, Route, Settings};
use crate::layout::{Author, Held, Slot};
use crate::{Section, State};

/// An override, with the date of its order while its write is new. One from a table or a list starts nothing.
pub type Dated = (Override, Option<Issued>);

impl Settings {
    /// These are now all the overrides that this copy has for control, oldest first.
    pub fn set_overrides(
        &mut self,
        section: &Section,
        catalog: &Catalog,
        all: impl IntoIterator<Item = (PointId, Dated)>,
    ) {
        self.overrides.clear();
        for (point, (it, issued)) in all {
            if let Some(index) = section.index_of(point) {
                let it = Override { value: catalog.as_used(point, it.value), ..it };
                self.overrides.entry(index).or_default().push((it, issued));
            }
        }
    }

    /// The entries that it has just been given have this stop, and all those that its override replaced.
    pub fn end_stop(&mut self, section: &Section, point: PointId, id: OverrideId) {
        if let Some(index) = section.index_of(point) {
            self.saved_stops.insert(index, id);
        }
    }

    /// The client's stop that `state` holds of this point, unless that is over.
    pub fn standing_stop(
        &self,
        section: &Section,
        state: &State,
        point: PointId,
    ) -> Option<OverrideId> {
        let slot = section.settings[section.index_of(point)? as usize].1;
        let held = slot.get(state).clients_override()?;
        (held.kind == OverrideKind::Stop && held.stands(&self.marks_of(slot))).then_some(held.id)
    }

    /// The values in `state` of the points for which this copy has another in its table, and must not give that.
    pub fn passed_over(&self, section: &Section, state: &State) -> Vec<(PointId, f64)> {
        let (reader, mut used) = (Reader::new(self, section, state), Vec::new());
        for (&index, own) in &self.overrides {
            let (point, slot) = section.settings[index as usize];
            let value = slot.get(state).value;
            let differs = own
                .last()
                .is_some_and(|(it, _)| it.value != value && it.stands(&self.marks_of(slot)));
            if differs && reader.offer(slot).is_none() {
                used.push((point, value));
            }
        }
        used
    }

    /// Whether the log, or else a survivor's table, has this reply of control's.
    pub(super) fn has_reply(&self, slot: Slot, held: Held) -> bool {
        let marks = self.marks_of(slot);
        if let Some((last, _)) = self.overrides.get(&slot.index).and_then(|all| all.last())
            && last.stands(&marks)
        {
            let is_controls = last.kind == OverrideKind::Control { follows: held.id };
            return self.is_surviving && is_controls && last.value == held.value;
        }
        let may_stand = held.id > marks.ended && !self.is_surviving;
        self.latest(slot).value == held.value && !may_stand
    }

    /// Whether a slot has gone back to the log after an override that still stands for this copy.
    pub(super) fn has_outlived(&self, slot: Slot, held: Held) -> bool {
        let marks = self.marks_of(slot);
        let own = self.overrides.get(&slot.index).into_iter().flatten().map(|it| it.0);
        held.author == Author::Log
            && own.chain(marks.listed).any(|it| it.id <= held.id && it.stands(&marks))
    }

    /// What the log has said of a point's overrides, if it has ever had one.
    fn told_marks(&self, slot: Slot) -> Option<&OverrideMarks> {
        let presumed = self.alone.as_ref().and_then(|alone| alone.marks.get(&slot.index));
        presumed.or(self.marks.get(&slot.index))
    }

    fn marks_of(&self, slot: Slot) -> OverrideMarks {
        let mut marks = self.told_marks(slot).copied().unwrap_or_else(|| {
            let entry = self.latest(slot);
            let is_clients =
                entry.writer != Writer::Control && entry.origin == OverrideId::default();
            let client_entry = is_clients.then_some(entry.position);
            OverrideMarks { client_entry, ..OverrideMarks::default() }
        });
        if let Some(&saved) = self.saved_stops.get(&slot.index) {
            marks.ended = marks.ended.max(saved);
        }
        marks
    }
}

/// Those of a section's points, by their positions.
pub(super) fn marks_in(
    section: &Section,
    catalog: &Catalog,
    writes: &Writes,
) -> BTreeMap<u32, OverrideMarks> {
    let mut used = BTreeMap::new();
    for (&point, marks) in &writes.marks {
        let within_limits =
            |it: Override| Override { value: catalog.as_used(point, it.value), ..it };
        if let Some(index) = section.index_of(point) {
            used.insert(index, OverrideMarks { listed: marks.listed.map(within_limits), ..*marks });
        }
    }
    used
}

impl Reader<'_> {
    /// The override that counts, if the state has yet to take it.
    pub(super) fn new_override(&self, slot: Slot, held: Held) -> Option<Offer> {
        let overrides = &self.settings.overrides;
        if !overrides.contains_key(&slot.index) && self.settings.told_marks(slot)?.listed.is_none()
        {
            return None;
        }
        let marks = self.settings.marks_of(slot);
        let mut untaken = Vec::new();
        // A log that lags may list what the state has seen end.
        if let Some(listed) = marks.listed
            && self.is_level
        {
            let is_later = match held.clients_override() {
                Some(it) => !it.stands(&marks) || listed.outranks(&it),
                None => held.author == Author::Log || listed.id > held.id,
            };
            if is_later {
                untaken.push((listed, None));
            }
        }
        // Only the last can be the point's value. The others are the writes that it has replaced.
        let own = overrides.get(&slot.index).map_or(&[][..], Vec::as_slice);
        if own.last().is_some_and(|(it, _)| self.has_missed(slot, held, it) && it.stands(&marks)) {
            untaken.extend(own.iter().filter(|(it, _)| self.has_missed(slot, held, it)));
        }
        untaken.retain(|(it, _)| it.stands(&marks));
        let last = untaken.iter().copied().reduce(|a, b| if a.0.outranks(&b.0) { a } else { b })?;

        let mut earlier = Vec::from_iter(untaken.into_iter().filter(|it| it.0.id < last.0.id));
        earlier.sort_by_key(|it| it.0.id);
        let earlier = Vec::from_iter(earlier.into_iter().map(as_setting));
        let mut offer = Offer::new(slot, as_setting(last), Route::Override(last.0));
        let is_repeated = |it: &&Setting| it.issued().is_some() && it.value == last.0.value;
        offer.repeats = earlier.iter().rev().take_while(is_repeated).last().map(Setting::turn);
        if slot.shows_each {
            offer.hidden = earlier[earlier.len().saturating_sub(MOST_HIDDEN)..].to_vec();
        }
        Some(offer)
    }

    /// Whether one of this copy's overrides is later than all that the state has. If another holder has driven the
    /// state since, that may have given it a later entry, which this copy cannot know. A stop outlasts that.
    fn has_missed(&self, slot: Slot, held: Held, it: &Override) -> bool {
        // What has come from a state can be news only to a lost one.
        if matches!(it.kind, OverrideKind::Control { .. }) || it.is_inherited() {
            return self.position.is_none();
        }
        let is_driven_since =
            it.id.epoch < self.section.epoch(self.state) && !slot.is_unread(self.state);
        match it.kind {
            OverrideKind::Stop if held.author == Author::Kept => it.id > held.follows,
            OverrideKind::Stop => it.id > held.id,
            _ => it.id > held.id && !is_driven_since,
        }
    }

    /// The log's value, if the log has ended the state's override.
    pub(super) fn end_of_override(&self, slot: Slot, it: Override) -> Option<Offer> {
        if !self.is_level || it.stands(&self.settings.marks_of(slot)) {
            return None;
        }
        let entry = self.settings.latest(slot);
        let is_new = Some(entry.position) > self.position && entry.origin != it.id;
        if !is_new {
            let is_echo = entry.value == it.value;
            return Some(Offer { is_echo, ..Offer::new(slot, entry.undated(), Route::Log) });
        }
        let mut offer = self.with_earlier(slot, entry);
        offer.saves_stop = self.settings.saved_stops.get(&slot.index) >= Some(&it.id);
        // The stop has stood until this entry, so an earlier start that the same step takes has met it.
        if it.kind == OverrideKind::Stop && slot.shows_each && entry.value != it.value {
            let index = entry.position.index.saturating_sub(1);
            let position = LogPosition { index, ..entry.position };
            offer.hidden.push(Setting { position, ..as_setting((it, None)) });
        }
        Some(offer)
    }

    /// A reseed moves nothing: a value in use that it has given up becomes an override.
    pub(super) fn given_up_by_a_reseed(&self, slot: Slot, held: Held) -> Option<Offer> {
        let (base, newest) = (self.position?, self.settings.newest());
        if newest.reseed() == 0 || held.author != Author::Log || !self.is_level {
            return None;
        }
        let entry = self.settings.latest(slot);
        let differs = entry.value != held.value;
        let is_passed = base.reseed() < newest.reseed() && entry.position <= base;
        // A table may also save a value that one of the given-up entries had replaced.
        let is_given_up = is_passed && (differs || self.settings.has_outlived(slot, held))
            || differs && held.has_had(&entry);
        if !is_given_up || slot.is_record || slot.is_outdated(self.state) {
            return None;
        }
        let OverrideMarks { ended, replied, listed, .. } = self.settings.marks_of(slot);
        // Another section had more of the log.
        if listed.is_some_and(|it| it.base >= base) {
            return None;
        }
        // It is later than all that the log knows of, and earlier than the survivor's writes, whenever its table lands.
        let known = listed.map(|it| it.id).unwrap_or_default().max(ended).max(replied).max(held.id);
        let id = OverrideId::start_of(self.section.epoch(self.state)).max(known.next());
        let it =
            Override { id, value: held.value, base, kind: OverrideKind::Kept { follows: held.id } };
        Some(Offer {
            is_echo: true,
            ..Offer::new(slot, as_setting((it, None)), Route::Override(it))
        })
    }
}

fn as_setting((it, issued): Dated) -> Setting {
    let writer = match it.kind {
        OverrideKind::Stop | OverrideKind::Setting | OverrideKind::Kept { .. } => {
            Writer::Client(issued)
        }
        OverrideKind::Control { .. } => Writer::Control,
    };
    Setting { origin: it.id, ..Setting::new(it.value, LogPosition::UNSAVED, writer) }
}
