//! The written points that one section uses, as this copy's log has them, and the overrides that it knows of.
//!
//! A section runs on the settings in its state: the log's up to the state's position, the overrides that the log has
//! not ended, and its own replies. This is where a holder finds what the state lacks, and what the log lacks of it.
//!
//! See `journal/decisions/control-follows-the-log.md`.

mod overrides;

use std::collections::BTreeMap;

use baton_model::{
    Catalog, LogPosition, Override, OverrideId, OverrideMarks, PointId, Setting, ValueAtOrder,
    Writer, Writes,
};
use fixedbitset::FixedBitSet;

pub use self::overrides::Dated;
use self::overrides::marks_in;
use crate::layout::{Author, Held, Slot};
use crate::scan::Turn;
use crate::{Section, State};

/// How many writes of one value in a row are remembered, before the last.
const MOST_REPEATS: usize = 8;
/// And how many of any value, for a point whose every write counts.
pub(crate) const MOST_HIDDEN: usize = baton_model::MOST_AT_ORDERS;

/// A setting for a section to take.
#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    /// Its position among [`Section::written_points`].
    pub index: u32,
    /// The write.
    pub setting: Setting,
    /// How it has come.
    pub route: Route,
    /// Whether it ends a stop's override, since that stop has been saved in the ordinary way.
    pub(crate) saves_stop: bool,
    /// Whether the state has had this write, and learns only what has become of it.
    pub(crate) is_echo: bool,
    /// The first write that it only repeats, if the section has missed that one too.
    pub(crate) repeats: Option<Turn>,
    /// The clients' writes that it has replaced before the section could take them, if the point's block is shown those.
    pub(crate) hidden: Vec<Setting>,
    /// The entries of the orders at which its point's value is sure, though this copy may not have been told of every write.
    pub(crate) sure_at: Vec<LogPosition>,
}

/// How a write reaches a section.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    /// In its turn, with every entry before it.
    Log,
    /// It is a halt in the log, and goes ahead of entries that cannot reach the gateway yet.
    Ahead,
    /// Round the log.
    Override(Override),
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
    /// What such points held at the last orders that go by them, which it keeps too.
    at_orders: BTreeMap<u32, Vec<ValueAtOrder>>,
    /// For the points that have ever had an override.
    marks: BTreeMap<u32, OverrideMarks>,
    /// The last override of each point that has ended at its stop's own entry. The log is told of that later.
    saved_stops: BTreeMap<u32, OverrideId>,
    /// Those of this copy's table, and of the writes that have just come straight to it, oldest first.
    overrides: BTreeMap<u32, Vec<Dated>>,
    alone: Option<Alone>,
    /// Whether this copy drives under a token. Its log may then lack saved writes, so it corrects only an earlier file's values.
    pub is_surviving: bool,
}

/// The entries that a survivor runs on beyond its commits.
#[derive(Clone, Debug)]
struct Alone {
    through: LogPosition,
    settings: BTreeMap<u32, Setting>,
    /// Where they change what the log says of overrides.
    marks: BTreeMap<u32, OverrideMarks>,
}

impl Offer {
    fn new(slot: Slot, setting: Setting, route: Route) -> Self {
        Self {
            index: slot.index,
            setting,
            route,
            saves_stop: false,
            is_echo: false,
            repeats: None,
            hidden: Vec::new(),
            sure_at: Vec::new(),
        }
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
            at_orders: BTreeMap::new(),
            marks: BTreeMap::new(),
            saved_stops: BTreeMap::new(),
            overrides: BTreeMap::new(),
            alone: None,
            is_surviving: false,
        }
    }

    /// Takes the next committed entries.
    pub fn update(&mut self, section: &Section, catalog: &Catalog, writes: &Writes) {
        self.through = writes.through;
        for (index, setting) in self.used(section, catalog, writes) {
            let point = section.settings[index as usize].0;
            self.note_repeat(index, setting);
            self.note_each(section, index, setting);
            self.saved[index as usize] = Some(setting.into());
            match writes.halts.get(&point) {
                Some(halts) => self.fleeting.insert(index, halts.clone()),
                None => self.fleeting.remove(&index),
            };
            match writes.at_orders.get(&point) {
                Some(values) => self.at_orders.insert(index, values.clone()),
                None => self.at_orders.remove(&index),
            };
        }
        if writes.has_all_marks {
            self.marks.clear();
        }
        self.marks.extend(marks_in(section, catalog, writes));
        if let Some(alone) = &mut self.alone {
            alone.settings.retain(|_, entry| entry.position > writes.through);
            if alone.through <= writes.through {
                alone.marks.clear();
            }
        }
    }

    /// These are now all the entries that a survivor runs on though they are not committed.
    pub fn update_alone(&mut self, section: &Section, catalog: &Catalog, writes: &Writes) {
        self.alone = Some(Alone {
            through: writes.through,
            settings: self.used(section, catalog, writes).into_iter().collect(),
            marks: marks_in(section, catalog, writes),
        });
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

    /// Forgets those entries, since the token has ended.
    pub fn rejoin(&mut self) {
        self.alone = None;
    }

    /// The last entry that this copy gives to control.
    pub fn newest(&self) -> LogPosition {
        self.alone.as_ref().map_or(self.through, |it| it.through.max(self.through))
    }

    /// How far the log is covered once `state` has taken its [offers](Self::offers). A successor that lacks a halt
    /// which has gone ahead gives it nothing, since an earlier entry might undo that.
    pub fn through(&self, section: &Section, state: &State) -> Option<LogPosition> {
        let ahead = section.ahead(state);
        match &self.alone {
            Some(_) => ahead.max(Some(self.newest())),
            None => Some(self.through).filter(|&through| Some(through) >= ahead),
        }
    }

    /// All that `state` lacks.
    pub fn offers(&self, section: &Section, state: &State) -> Vec<Offer> {
        let reader = Reader::new(self, section, state);
        section.settings.iter().filter_map(|&(_, slot)| reader.offer(slot)).collect()
    }

    /// Control's replies in `state` that the log lacks, each with the last client's override that it replaces.
    pub fn unsaved(&self, section: &Section, state: &State) -> Vec<(PointId, f64, OverrideId)> {
        let (reader, mut unsaved) = (Reader::new(self, section, state), Vec::new());
        for &(point, slot) in &section.settings {
            let held = slot.get(state);
            if held.author != Author::Control || self.has_reply(slot, held) {
                continue;
            }
            // A client's write that it has yet to take will replace it.
            if reader.offer(slot).is_none_or(|it| it.setting.writer == Writer::Control) {
                unsaved.push((point, held.value, held.id));
            }
        }
        unsaved
    }

    /// What `state` has from entries that this copy lacks: other values, and those that have ended an override.
    pub fn missed(&self, section: &Section, state: &State) -> Vec<(PointId, Setting)> {
        let (reader, mut missed) = (Reader::new(self, section, state), Vec::new());
        let Some(position) = section.position(state).filter(|&it| it > self.through) else {
            return missed;
        };
        for &(point, slot) in &section.settings {
            let held = slot.get(state);
            let differs = [self.committed(slot).value, self.latest(slot).value] != [held.value; 2];
            let is_news = held.author == Author::Log && (differs || self.has_outlived(slot, held));
            if is_news && reader.offer(slot).is_none() {
                let used = Setting::new(held.value, position, Writer::Client(None));
                missed.push((point, Setting { is_single: held.is_single, ..used }));
            }
        }
        missed
    }

    /// The last committed write. A point that has had none has its initial value, from before any entry.
    fn committed(&self, slot: Slot) -> Setting {
        match &self.saved[slot.index as usize] {
            Some(saved) => **saved,
            None => Setting::new(slot.initial(), LogPosition::default(), Writer::Client(None)),
        }
    }

    fn alone(&self, slot: Slot) -> Option<Setting> {
        self.alone.as_ref()?.settings.get(&slot.index).copied()
    }

    fn latest(&self, slot: Slot) -> Setting {
        self.alone(slot).unwrap_or_else(|| self.committed(slot))
    }

    fn is_written(&self, slot: Slot) -> bool {
        self.saved[slot.index as usize].is_some() || self.alone(slot).is_some()
    }

    fn note_each(&mut self, section: &Section, index: u32, setting: Setting) {
        if section.settings[index as usize].1.shows_each && setting.writer != Writer::Control {
            let each = self.each.entry(index).or_default();
            each.push(setting);
            each.drain(..each.len().saturating_sub(MOST_HIDDEN));
        }
    }

    fn note_repeat(&mut self, index: u32, next: Setting) {
        match self.saved[index as usize].as_deref() {
            Some(last) if last.issued().is_some() && last.value == next.value => {
                let turns = self.repeated.entry(index).or_default();
                turns.push(last.turn());
                turns.drain(..turns.len().saturating_sub(MOST_REPEATS));
            }
            _ => _ = self.repeated.remove(&index),
        }
    }
}

/// Compares one state with the settings.
struct Reader<'a> {
    settings: &'a Settings,
    section: &'a Section,
    state: &'a State,
    /// How far the state has the log. A blank one has no position, and lacks every write.
    position: Option<LogPosition>,
    /// Whether it may be given entries at all: see [`Settings::through`].
    takes_entries: bool,
    /// Whether this copy has all the entries that it has.
    is_level: bool,
}

impl<'a> Reader<'a> {
    fn new(settings: &'a Settings, section: &'a Section, state: &'a State) -> Self {
        let (newest, ahead) = (settings.newest(), section.ahead(state));
        let position = section.position(state).max(ahead.filter(|&ahead| ahead > newest));
        let takes_entries = settings.through(section, state).is_some();
        Self {
            settings,
            section,
            state,
            position,
            takes_entries,
            is_level: Some(newest) >= position,
        }
    }

    fn offer(&self, slot: Slot) -> Option<Offer> {
        let held = slot.get(self.state);
        let kept = self.given_up_by_a_reseed(slot, held);
        if let Some(offer) = kept.or_else(|| self.new_override(slot, held)) {
            return Some(offer);
        }
        if !self.takes_entries {
            return None;
        }
        match held.clients_override() {
            Some(it) => self.end_of_override(slot, it),
            None => self.new_entry(slot, held).or_else(|| self.correction(slot, held)),
        }
    }

    /// The point's last entry, if it lies beyond the state's position and is news to it.
    fn new_entry(&self, slot: Slot, held: Held) -> Option<Offer> {
        let entry = self.settings.latest(slot);
        let is_new = Some(entry.position) > self.position && self.settings.is_written(slot);
        // A revision may have taken away the logic that replied so, and have put the point to rest.
        let is_overtaken = held.author == Author::Control && held.value != entry.value;
        let is_our_reply = entry.writer == Writer::Control
            && (slot.is_kept || is_overtaken)
            && self.position.is_some();
        (is_new && !is_our_reply && !held.has_had(&entry)).then(|| self.with_earlier(slot, entry))
    }

    /// The state has an entry that the log has given up, or an earlier file's value. Or the log has a reply from a
    /// state that was lost.
    fn correction(&self, slot: Slot, held: Held) -> Option<Offer> {
        let (settings, entry) = (self.settings, self.settings.latest(slot));
        if held.author != Author::Log || held.value == entry.value {
            return None;
        }
        let knows_better = self.is_level && settings.alone.is_none() && !settings.is_surviving
            || self.is_level && slot.is_outdated(self.state) && !settings.is_written(slot)
            || slot.is_unread(self.state);
        // An order that the state has passed once must not be carried out again.
        knows_better.then(|| Offer::new(slot, entry.undated(), Route::Log))
    }

    /// An entry, with those of its point that it hides.
    fn with_earlier(&self, slot: Slot, entry: Setting) -> Offer {
        let (settings, held) = (self.settings, slot.get(self.state));
        let taken = self.position.unwrap_or_default();
        let mut repeated = settings.repeated.get(&slot.index).into_iter().flatten();
        let [each, fleeting] = [&settings.each, &settings.fleeting]
            .map(|all| all.get(&slot.index).into_iter().flatten());
        let at_orders = settings.at_orders.get(&slot.index).into_iter().flatten();
        let kept = at_orders.clone().filter_map(|it| it.last_write);
        let is_hidden =
            |it: &Setting| it.position > taken && it.turn() < entry.turn() && !held.has_had(it);
        let mut hidden =
            Vec::from_iter(each.chain(fleeting).copied().chain(kept).filter(is_hidden));
        hidden.sort_by_key(Setting::turn);
        hidden.dedup_by_key(|it| it.turn());
        let repeats = repeated.find(|turn| turn.0 > taken).copied();
        let sure_at = at_orders.map(|it| it.order).collect();
        Offer { repeats, hidden, sure_at, ..Offer::new(slot, entry, Route::Log) }
    }
}
