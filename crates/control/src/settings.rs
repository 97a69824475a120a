//! The written points that one section uses, as this copy's log has them.
//!
//! A section runs on the settings in its state, which are those of the log up to the state's position, and its own
//! replies. This is where a holder finds what the state lacks of the log, and what the log lacks of the state.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{
    Catalog, Halts, KeyId, LogPosition, PointId, Serial, Setting, Witnesses, Writer, Writes,
};
use fixedbitset::FixedBitSet;

use crate::layout::{Author, Slot};
use crate::scan::Turn;
use crate::spent::MOST_SPENT;
use crate::{Section, State};

/// How many writes of one value in a row are remembered, before the last.
const MOST_REPEATS: usize = 8;
/// And how many of any value, for a point whose every write counts.
pub(crate) const MOST_HIDDEN: usize = 32;

/// A setting for a section to take.
#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    /// Its position among [`Section::written_points`].
    pub index: u32,
    /// The write.
    pub setting: Setting,
    /// How it has come.
    pub route: Route,
    /// The first write that it only repeats, if the section has missed that one too.
    pub(crate) repeats: Option<Turn>,
    /// The clients' writes that it has replaced before the section could take them, if the point's block is shown those.
    pub(crate) hidden: Vec<Setting>,
    /// Its place among the steps, if it could lift a halt.
    pub(crate) witnesses: Option<Witnesses>,
}

/// How the log has come to hold a point's halt that went round it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placed {
    /// Under its client's key.
    Written(PointId),
    /// As control's reply, or a survivor's merge.
    Afterwards(PointId),
}

/// How a write reaches a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// In its turn, with every entry before it.
    Log,
    /// From a survivor, which cannot append to the log.
    Survivor,
    /// It is a halt in the log, and goes ahead of entries that cannot reach the gateway yet.
    Ahead,
    /// It is a halt that could not be saved. It has its write's key.
    Unsaved(KeyId),
}

/// One copy's view of one section's written points.
#[derive(Clone, Debug)]
pub struct Settings {
    through: LogPosition,
    /// By id. Every section is shown every write, and most are of points that it does not use.
    is_used: FixedBitSet,
    /// The last write of each of [`Section::written_points`]. Most have had none.
    saved: Vec<Option<Box<Setting>>>,
    /// For the orders that only repeat those before them, the turns of these.
    repeated: BTreeMap<u32, Vec<Turn>>,
    /// The last writes by clients of each point whose every write counts.
    each: BTreeMap<u32, Vec<Setting>>,
    /// The last halts of such points, which the log keeps however many writes have followed.
    fleeting: BTreeMap<u32, Vec<Setting>>,
    /// The witnesses of each point's last write.
    witnesses: BTreeMap<u32, Witnesses>,
    /// The indices of the last entries that may be halts.
    halts: BTreeSet<u64>,
    /// What a survivor runs on beyond those, and the last entry that it holds.
    alone: Option<(LogPosition, BTreeMap<u32, Setting>)>,
    /// Whether any survivor has had time to save its writes. Those that the log still lacks then give way to it.
    pub is_complete: bool,
    /// Whether this copy drives under a token. Its log may then lack saved writes, so it corrects only an earlier file's values.
    pub is_surviving: bool,
}

impl Offer {
    /// A halt that could not be saved, if the section uses its point.
    pub fn unsaved(section: &Section, point: PointId, value: f64, key: KeyId) -> Option<Self> {
        let setting = Setting::new(value, LogPosition::UNSAVED, Writer::Client(None));
        Some(Self {
            index: section.index_of(point)?,
            setting,
            route: Route::Unsaved(key),
            witnesses: None,
            repeats: None,
            hidden: Vec::new(),
        })
    }
}

impl Settings {
    /// Every point at its initial value.
    pub fn new(section: &Section) -> Self {
        Self {
            through: LogPosition::default(),
            is_used: section.settings.iter().map(|it| it.0.index()).collect(),
            saved: vec![None; section.settings.len()],
            repeated: BTreeMap::new(),
            each: BTreeMap::new(),
            fleeting: BTreeMap::new(),
            witnesses: BTreeMap::new(),
            halts: BTreeSet::new(),
            alone: None,
            is_complete: false,
            is_surviving: false,
        }
    }

    /// Takes the next committed entries.
    pub fn update(&mut self, section: &Section, catalog: &Catalog, writes: &Writes) {
        self.through = writes.through;
        for (index, setting) in self.used(section, catalog, writes) {
            let point = section.settings[index as usize].0;
            // No step may pass an entry while something that it ends still hides it.
            if let Some((_, alone)) = self.alone.as_mut().filter(|_| writes.lifted.contains(&point))
            {
                alone.remove(&index);
            }
            self.note_repeat(index, setting);
            self.note_each(section, index, setting);
            self.saved[index as usize] = Some(setting.into());
            if setting.writer != Writer::Control && section.pins.may_halt(point, setting.value) {
                self.halts.insert(setting.position.index);
                (self.halts.len() > MOST_SPENT).then(|| self.halts.pop_first());
            }
            self.fleeting.extend(writes.halts.get(&point).map(|it| (index, it.clone())));
            _ = match writes.witnesses.get(&point) {
                Some(witnesses) => self.witnesses.insert(index, witnesses.clone()),
                None => self.witnesses.remove(&index),
            };
        }
    }

    /// Takes what a survivor runs on though it is not committed. A setting that is committed ends that.
    pub fn update_alone(&mut self, section: &Section, catalog: &Catalog, writes: &Writes) {
        for (index, setting) in self.used(section, catalog, writes) {
            self.note_repeat(index, setting);
            self.note_each(section, index, setting);
            let (_, alone) = self.alone.get_or_insert_default();
            _ = if setting.position <= self.through {
                alone.remove(&index)
            } else {
                alone.insert(index, setting)
            };
        }
        self.alone.get_or_insert_default().0 = writes.through;
    }

    /// A value that was saved under wider limits is brought within the present ones, and so is whatever else a peer or
    /// a disk has given, even if it is no number.
    fn used(&self, section: &Section, catalog: &Catalog, writes: &Writes) -> Vec<(u32, Setting)> {
        let used = writes.settings.iter().filter(|it| self.is_used.contains(it.0.index()));
        Vec::from_iter(used.filter_map(|&(point, setting)| {
            let index = section.index_of(point)?;
            Some((index, Setting { value: catalog.as_used(point, setting.value), ..setting }))
        }))
    }

    /// Forgets all of that, since the token has ended.
    pub fn rejoin(&mut self) {
        self.alone = None;
    }

    /// How far the log is covered once `state` has taken its [offers](Self::offers). A successor that lacks a halt
    /// which has gone ahead gives it nothing, since an earlier entry might undo that.
    pub fn through(&self, section: &Section, state: &State) -> Option<LogPosition> {
        let ahead = section.ahead(state);
        match &self.alone {
            Some((held, _)) => ahead.max(Some(self.through.max(*held))),
            None => Some(self.through).filter(|&through| Some(through) >= ahead),
        }
    }

    /// All that `state` lacks.
    pub fn offers(&self, section: &Section, state: &State) -> Vec<Offer> {
        if self.through(section, state).is_none() {
            return Vec::new();
        }
        let held = self.alone.as_ref().map_or(self.through, |it| it.0.max(self.through));
        let position = section.position(state).max(section.ahead(state).filter(|&it| it > held));
        let offer = |&(_, slot): &(_, Slot)| {
            let (setting, route) = self.lacked_by(slot, state, position)?;
            let taken = (position.unwrap_or_default(), slot.get(state).serial);
            let is_missed = |turn: &Turn| turn.0 > taken.0 || turn.1 > taken.1;
            let repeats =
                self.repeated.get(&slot.index).into_iter().flatten().copied().find(is_missed);
            let is_hidden = |it: &&Setting| {
                let is_new = if it.serial == Serial::default() {
                    it.position > taken.0
                } else {
                    it.serial > taken.1
                };
                is_new && (it.position, it.serial) < (setting.position, setting.serial)
            };
            let each = self.each.get(&slot.index).into_iter().flatten();
            let is_untold = |halt: &&Setting| each.clone().all(|it| it.position != halt.position);
            let untold = self.fleeting.get(&slot.index).into_iter().flatten().filter(is_untold);
            let mut hidden = Vec::from_iter(untold.chain(each.clone()).filter(is_hidden).copied());
            hidden.sort_by_key(|it| (it.position, it.serial));
            let witnesses = self
                .witnesses
                .get(&slot.index)
                .filter(|_| setting.position <= self.through)
                .cloned();
            Some(Offer { index: slot.index, setting, route, repeats, hidden, witnesses })
        };
        section.settings.iter().filter_map(offer).collect()
    }

    /// The indices of the halts that `state` has yet to take. A blank one cannot tell their age.
    pub fn untaken_halts(&self, section: &Section, state: &State) -> impl Iterator<Item = u64> {
        let taken = self.through(section, state).and(section.position(state));
        taken.into_iter().flat_map(|it| self.halts.range(it.index.saturating_add(1)..)).copied()
    }

    /// The halts in `state` that have gone round the log, and that it now holds. `index_of` finds a key's entry.
    pub fn placed(
        &self,
        section: &Section,
        state: &State,
        index_of: impl Fn(KeyId) -> Option<u64>,
    ) -> Vec<Placed> {
        let placed = |(point, key): (_, Option<KeyId>)| {
            self.through(section, state)?;
            if key.and_then(&index_of).is_some_and(|index| index <= self.through.index) {
                return Some(Placed::Written(point));
            }
            let index = section.index_of(point)? as usize;
            let (held, saved) = (section.settings[index].1.get(state), self.saved[index].as_ref()?);
            let is_merge = saved.serial != Serial::default() && saved.serial >= held.serial;
            let is_news = Some(saved.position) > section.position(state);
            (is_news && saved.value == held.value && (is_merge || saved.writer == Writer::Control))
                .then_some(Placed::Afterwards(point))
        };
        section.pins.held(state).filter_map(placed).collect()
    }

    /// What the log lacks of `state`, and must get: control's replies, and the halts of a survivor that may be dead.
    pub fn unsaved(
        &self,
        section: &Section,
        state: &State,
        halts: &Halts,
    ) -> Vec<(PointId, f64, Serial)> {
        let position = section.position(state);
        let unsaved = |&(point, slot): &(_, Slot)| {
            let (held, saved) = (slot.get(state), self.value(slot));
            // An unsaved halt resists other writes until its own entry comes, so it needs one.
            let is_owed = (held.value != saved || held.author == Author::Control && !slot.is_kept)
                && (held.author == Author::Control
                    || held.author == Author::Survivor && halts.halts(point, saved, held.value))
                && self
                    .lacked_by(slot, state, position)
                    .is_none_or(|it| it.0.writer == Writer::Control);
            // Another section may have had that serial too, and would take an unsaved halt for the survivor's write.
            let hides_serial =
                held.author == Author::Control && !slot.is_kept && self.alone.is_none();
            is_owed.then_some((
                point,
                held.value,
                if hides_serial { Serial::default() } else { held.serial },
            ))
        };
        section.settings.iter().filter_map(unsaved).collect()
    }

    /// What `state` has from entries that this copy lacks, or from another survivor.
    pub fn missed(&self, section: &Section, state: &State) -> Vec<(PointId, Setting)> {
        let position = section.position(state);
        let missed = |&(point, slot): &(_, Slot)| {
            let (held, saved) = (slot.get(state), self.saved[slot.index as usize].as_ref());
            let used = Setting::new(held.value, position?, Writer::Client(None));
            let used = Setting { is_single: held.is_single, ..used };
            let missed = match held.author {
                Author::Log if used.position > self.through => used,
                Author::Survivor => {
                    Setting { position: LogPosition::UNSAVED, serial: held.serial, ..used }
                }
                Author::Log | Author::Control => return None,
            };
            let differs =
                [saved.map_or(slot.initial(), |it| it.value), self.value(slot)] != [held.value; 2];
            (differs && self.lacked_by(slot, state, position).is_none()).then_some((point, missed))
        };
        section.settings.iter().filter_map(missed).collect()
    }

    /// A blank state has no `position`, and lacks every write.
    fn lacked_by(
        &self,
        slot: Slot,
        state: &State,
        position: Option<LogPosition>,
    ) -> Option<(Setting, Route)> {
        let held = slot.get(state);
        let is_our_reply =
            |it: Setting| it.writer == Writer::Control && slot.is_kept && position.is_some();
        // What came with another state lies beyond our log, so taking it does not raise the position.
        let lacks = |entry: Setting| {
            let is_within =
                self.alone.as_ref().is_some_and(|it| entry.position <= it.0) || position.is_none();
            Some(entry.position) > position
                && !is_our_reply(entry)
                && (is_within || held.author == Author::Log && held.value != entry.value)
        };
        match self.alone(slot.index).copied() {
            Some(alone) if alone.serial > held.serial => return Some((alone, Route::Survivor)),
            Some(entry) if entry.serial == Serial::default() && lacks(entry) => {
                return Some((entry, Route::Log));
            }
            // It has taken this, which is later than any entry of the point.
            Some(alone) if alone.value == held.value => return None,
            _ => {}
        }
        let written = self.saved[slot.index as usize].as_deref().copied();
        let initial = Setting::new(slot.initial(), LogPosition::default(), Writer::Client(None));
        let saved = written.or((held.value != initial.value).then_some(initial))?;
        // A revision has taken away the logic that replied so, and has put the point to rest.
        let is_overtaken = saved.writer == Writer::Control
            && (held.author, position.is_some()) == (Author::Control, true)
            && held.value != saved.value;
        let is_echo = is_our_reply(saved)
            || is_overtaken
            || saved.serial != Serial::default()
                && saved.serial <= held.serial
                && (held.author != Author::Log || held.value == saved.value);
        let newest = self.alone.as_ref().map_or(self.through, |it| it.0.max(self.through));
        let knows_better =
            Some(self.through) >= position && self.alone.is_none() && !self.is_surviving
                || Some(newest) >= position
                    && slot.is_outdated(state)
                    && self.latest(slot.index).is_none()
                || slot.is_unread(state) && self.alone(slot.index).is_none();
        // The log has given up an entry that the state took, or has a reply from a state that was lost.
        let has_strayed = (held.author == Author::Log
            || held.author == Author::Survivor && self.is_complete)
            && held.value != saved.value
            && knows_better;
        let is_new = Some(saved.position) > position;
        // An order that the state has passed once must not be carried out again.
        let saved = if is_new { saved } else { saved.undated() };
        (is_new && !is_echo || has_strayed).then_some((saved, Route::Log))
    }

    fn alone(&self, index: u32) -> Option<&Setting> {
        self.alone.as_ref()?.1.get(&index)
    }

    fn latest(&self, index: u32) -> Option<&Setting> {
        self.alone(index).or(self.saved[index as usize].as_deref())
    }

    fn value(&self, slot: Slot) -> f64 {
        self.latest(slot.index).map_or(slot.initial(), |it| it.value)
    }

    fn note_each(&mut self, section: &Section, index: u32, setting: Setting) {
        if section.settings[index as usize].1.shows_each && setting.writer != Writer::Control {
            let each = self.each.entry(index).or_default();
            each.push(setting);
            each.drain(..each.len().saturating_sub(MOST_HIDDEN));
        }
    }

    fn note_repeat(&mut self, index: u32, next: Setting) {
        match self.latest(index).filter(|it| it.issued().is_some() && it.value == next.value) {
            Some(&Setting { position, serial, .. }) => {
                let turns = self.repeated.entry(index).or_default();
                turns.push((position, serial));
                turns.drain(..turns.len().saturating_sub(MOST_REPEATS));
            }
            None => _ = self.repeated.remove(&index),
        }
    }
}
