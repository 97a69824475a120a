//! How the log judges [overrides](baton_model::Override): it saves each, lists it, or says that it is over.
//!
//! `checks/modelcheck/src/overrides` models these rules.

mod stored;

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{KeyId, Override, OverrideId, OverrideKind, OverrideMarks};
use serde::{Deserialize, Serialize};

pub(super) use self::stored::PastInFormat9;
use self::stored::StoredOverride;
use super::keys::expire_as_keys;
use super::orders::Halt;
use super::recent::Recent;
use super::{Cell, Change, Refusal, Reply, State, Terms, Verdict};
use crate::{Key, Position, Register, Version};

/// Overrides for the log to judge in one entry: a holder's, or a survivor's table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub(crate) author: Author,
    #[serde(with = "stored")]
    pub(crate) values: Vec<Reported>,
    /// The keys of a survivor's writes, each with that write's id and version.
    pub(crate) keys: Vec<(Key, OverrideId, Version)>,
    pub(crate) spent: Vec<(Register, KeyId)>,
}

/// Whose a report is. Disks hold these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Author {
    /// Only on older disks. Release 0.4.0 saved a survivor's stop from it, and the entries after it went by that.
    EarlierHolder,
    /// A survivor's table, which has whole writes.
    Table,
    /// It has only what its sections use of them, so it saves no part of a survivor's.
    #[default]
    Holder,
}

/// One point's override.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reported {
    /// By name, since a survivor's disk may be empty, and a reseed may give up the entry that declared a register.
    pub(crate) name: String,
    stored: StoredOverride,
    /// If it stops something: the points that take no write from before this entry, unless that is a stop too.
    voids: Vec<String>,
    /// The version of a saved value that is the same, or stops as much. The log knows no motors or initial values, so it cannot tell that itself.
    matched_by: Option<Version>,
    /// The version that a survivor has told its client.
    told: Option<Version>,
    /// The last stop that it has replaced in a table. A gateway that was away must still get that.
    passed: Option<StoredOverride>,
}

/// The writes of survivors' tables that have given way, each with a register where it did. Their keys may come in later entries.
pub(super) type Beaten = Recent<OverrideId, Register>;

/// By register, for those that have ever had an override.
pub(super) type Overridden = BTreeMap<Register, Past>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Past {
    ended: OverrideId,
    replied: OverrideId,
    last_stop: (OverrideId, Position),
    listed: Option<StoredOverride>,
    /// The override that the saved value came from, if it came from one, and the entry that saved it.
    saved_from: Option<(StoredOverride, Position)>,
    /// The last entry that told of a stop which makes this register's earlier writes void.
    stop: Option<Halt>,
}

impl Report {
    /// What a holder's sections use, and the keys of the stops that they have carried out.
    pub fn of_holder(values: Vec<Reported>, spent: Vec<(Register, KeyId)>) -> Self {
        Self { author: Author::Holder, values, keys: Vec::new(), spent }
    }
}

impl Reported {
    /// An override that stops nothing.
    pub fn new(name: String, it: Override) -> Self {
        Self {
            name,
            stored: it.into(),
            voids: Vec::new(),
            matched_by: None,
            told: None,
            passed: None,
        }
    }

    /// The same, for one that makes void the earlier writes of these points. A stop's own point is among them.
    #[must_use]
    pub fn voiding(self, voids: Vec<String>) -> Self {
        Self { voids, ..self }
    }

    /// The same, for one that is needless while the point has this version.
    #[must_use]
    pub fn matched_by(self, version: Version) -> Self {
        Self { matched_by: Some(version), ..self }
    }

    /// The same, for a survivor's write whose client has been told this version.
    #[must_use]
    pub fn told(self, version: Version) -> Self {
        Self { told: Some(version), ..self }
    }

    /// The same, as it takes the place of this one in a table.
    pub(crate) fn replacing(self, earlier: Option<&Self>) -> Self {
        let passed = match earlier {
            Some(it)
                if it.get().kind == OverrideKind::Stop && it.get().value != self.get().value =>
            {
                Some(it.stored)
            }
            _ => earlier.and_then(|it| it.passed),
        };
        Self { passed, ..self }
    }

    /// The last stop that it has replaced so.
    pub fn passed(&self) -> Option<Override> {
        self.passed.map(Into::into)
    }

    /// Its point's.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The override.
    pub fn get(&self) -> Override {
        self.stored.into()
    }
}

impl State {
    /// What the log says of a declared register's overrides.
    pub fn override_marks(&self, register: Register) -> OverrideMarks {
        let unknown = Past::default();
        let past = self.annex.overridden.get(&register).unwrap_or(&unknown);
        let mut marks = OverrideMarks {
            client_entry: None,
            ended: past.ended,
            replied: past.replied,
            last_stop: (past.last_stop.0, past.last_stop.1.into()),
            listed: None,
        };
        if let Some(id) = self.orders.replied_by(register) {
            marks.replied = marks.replied.max(id);
        } else if past.saved_from.is_none() {
            marks.client_entry = self.written_at(register).position().map(Into::into);
        }
        marks.listed = past.listed.map(Override::from).filter(|listed| listed.stands(&marks));
        marks
    }

    /// The registers that have ever had one.
    pub fn overridden(&self) -> impl Iterator<Item = Register> {
        self.annex.overridden.keys().copied()
    }

    /// Whether this is one of those.
    pub fn was_overridden(&self, register: Register) -> bool {
        self.annex.overridden.contains_key(&register)
    }

    /// The overrides that stand, and that only a client's write can end.
    pub fn listed_overrides(&self) -> impl Iterator<Item = (Register, Override)> {
        self.overridden()
            .filter_map(|register| Some((register, self.override_marks(register).listed?)))
    }

    /// What control uses in place of a register's saved value, if that is listed.
    pub(super) fn listed_value(&self, register: Register) -> Option<f64> {
        if !self.was_overridden(register) {
            return None;
        }
        Some(self.override_marks(register).listed?.value)
    }

    pub(super) fn take_report(&mut self, report: &Report, change: &mut Change) {
        change.is_merge = true;
        let mut beaten = BTreeMap::new();
        for reported in &report.values {
            let register = self.declare(&reported.name, Cell::default());
            let (it, marks) = (reported.get(), self.override_marks(register));
            let is_void = self.is_void(register, it.value, Version::of(it.base.into()));
            // A renewal may change what a setting means, but a stop is carried out all the same.
            if it.stands(&marks) && (!is_void || it.kind == OverrideKind::Stop) {
                self.judge_override(register, reported, report.author, change);
            } else if report.author == Author::Table && self.is_lost(register, &it, &marks) {
                change.lost.push((register, it.value));
                beaten.entry(it.id).or_insert(register);
            }
            if self.override_marks(register).listed.is_some_and(|listed| listed.id == it.id) {
                beaten.entry(it.id).or_insert(register);
            }
        }
        if report.author == Author::Table {
            self.keep_replaced_above(report, change);
            expire_as_keys(&mut self.annex.beaten, self.time);
            for (id, register) in beaten {
                self.annex.beaten.insert(self.time, id, register);
            }
        }
        for &(register, key) in &report.spent {
            let stop = self.saved_override(register).filter(|it| it.kind == OverrideKind::Stop);
            let saved = stop.zip(self.override_saved_at(register));
            self.note_spent(key, register, saved.map(|(stop, position)| (stop.value, position)));
        }
        for (key, id, version) in &report.keys {
            let refusal = self.annex.beaten.get(id).copied().map(Refusal::Beaten);
            if self.verdict_under(key).is_none() {
                self.remember_key(
                    key,
                    Verdict { position: change.position, refusal, is_repeat: false },
                );
                self.note_first_version(key, *version);
            }
        }
    }

    /// Where a part of a write that this entry saves has been replaced already, that must not pass for the older value.
    fn keep_replaced_above(&mut self, report: &Report, change: &mut Change) {
        let saved = change.values.iter().filter_map(|it| Some(self.saved_override(it.0)?.id));
        let saved = BTreeSet::from_iter(saved);
        for reported in report.values.iter().filter(|it| saved.contains(&it.get().id)) {
            let register = self.declare(&reported.name, Cell::default());
            if let Some(later) = self.saved_override(register)
                && later.id > reported.get().id
                && Some(self.at(register).version) < reported.told
            {
                self.save_override(register, later, change);
            }
        }
    }

    fn save_override(&mut self, register: Register, it: Override, change: &mut Change) {
        self.write(register, it.value, change);
        self.past(register).saved_from = Some((it.into(), change.position));
        if matches!(it.kind, OverrideKind::Control { .. }) {
            self.orders.note_survivors_reply(register);
        }
    }

    /// Whether a client's value that is over has given way to another. One that a later override has
    /// replaced has had its turn.
    fn is_lost(&self, register: Register, it: &Override, marks: &OverrideMarks) -> bool {
        it.kind == OverrideKind::Setting
            && (it.id > marks.ended || it.is_opposed(marks))
            && self.at(register).value != it.value
    }

    fn judge_override(
        &mut self,
        register: Register,
        reported: &Reported,
        author: Author,
        change: &mut Change,
    ) {
        let (it, before) = (reported.get(), self.override_marks(register));
        let (mut marks, saved) = (before, self.at(register));
        // A survivor takes whole writes, so only its table has the rest of a stop's.
        let is_whole = match it.kind {
            _ if author == Author::Table => true,
            OverrideKind::Setting | OverrideKind::Kept { .. } => false,
            OverrideKind::Stop => !it.id.epoch.is_token() || author == Author::EarlierHolder,
            OverrideKind::Control { .. } => true,
        };
        if it.kind == OverrideKind::Stop && it.id > marks.last_stop.0 {
            marks.last_stop = (it.id, change.position.into());
        }
        // The log does not know a point's initial value.
        let is_saved = saved.value == it.value && self.setting(register).is_some();
        let is_needless = is_saved || reported.matched_by == Some(saved.version);
        if is_whole && !it.is_opposed(&marks) {
            marks.end(&it);
            let present = self.as_read(register).version;
            self.save_override(register, it, change);
            if let Some(stop) = reported.passed().filter(|stop| stop.stands(&before)) {
                self.note_halt(register, stop.value, change.position);
            }
            if let Some(told) = reported.told {
                self.keep_told_version(register, (present, told), change);
            }
        } else if is_needless {
            marks.end(&it);
        } else if marks.listed.is_none_or(|listed| it.outranks(&listed)) {
            marks.listed = Some(it);
        }
        // A holder repeats its report until it sees the entry. That must not refuse a write that came in between.
        if marks == before {
            return;
        }
        self.keep_marks(register, &marks, change);
        let stop = Halt { position: change.position, time: self.time };
        for name in &reported.voids {
            let voided = self.declare(name, Cell::default());
            self.past(voided).stop = Some(stop);
        }
    }

    /// Refuses a write of these registers whose request came before the entry that told of a stop.
    pub(super) fn check_later_than_stops(
        &self,
        lifting: &[Register],
        named: Option<Version>,
        terms: &Terms,
    ) -> Result<(), Refusal> {
        for &register in lifting {
            let stop = self.annex.overridden.get(&register).and_then(|past| past.stop);
            if stop.is_some_and(|stop| !stop.precedes(named, terms.given, 0)) {
                return Err(Refusal::Halted(register));
            }
        }
        Ok(())
    }

    /// A client is about to write this register, and could have seen whatever is listed.
    pub(super) fn end_listed(&mut self, register: Register, change: &mut Change) {
        if !self.was_overridden(register) {
            return;
        }
        let mut marks = self.override_marks(register);
        if let Some(listed) = marks.listed.take() {
            marks.end(&listed);
            self.keep_marks(register, &marks, change);
        }
    }

    /// The override that a register's saved value came from, if it came from one.
    pub(super) fn saved_override(&self, register: Register) -> Option<Override> {
        self.annex.overridden.get(&register)?.saved_from.map(|(it, _)| it.into())
    }

    /// The entry that saved it.
    pub(super) fn override_saved_at(&self, register: Register) -> Option<Position> {
        self.annex.overridden.get(&register)?.saved_from.map(|(_, position)| position)
    }

    /// Whether the saved value is only an earlier override's, and is no stop that control has yet to hear of.
    pub(super) fn yields_to_reply(
        &self,
        register: Register,
        id: OverrideId,
        replaced: &[(Register, OverrideId)],
    ) -> bool {
        let Some(saved) = self.saved_override(register) else { return false };
        let is_known = replaced.iter().any(|&(it, last)| it == register && saved.id <= last);
        saved.id < id && (saved.kind != OverrideKind::Stop || is_known)
    }

    /// What control has replaced is over, even where a client's later write keeps its reply out.
    pub(super) fn reply_over(
        &mut self,
        reply: &Reply,
        replaced: &[(Register, OverrideId)],
        change: &mut Change,
    ) {
        self.reply(reply, replaced, change);
        for &(register, last) in replaced {
            let mut marks = self.override_marks(register);
            if marks.ended < last {
                marks.ended = last;
                self.keep_marks(register, &marks, change);
            }
        }
    }

    pub(super) fn forget_saved_override(&mut self, register: Register) {
        if let Some(past) = self.annex.overridden.get_mut(&register) {
            past.saved_from = None;
        }
    }

    fn keep_marks(&mut self, register: Register, marks: &OverrideMarks, change: &mut Change) {
        let past = self.past(register);
        past.ended = marks.ended;
        past.replied = marks.replied;
        past.last_stop = (marks.last_stop.0, marks.last_stop.1.into());
        past.listed = marks.listed.map(Into::into);
        change.overridden.push(register);
    }

    fn past(&mut self, register: Register) -> &mut Past {
        self.annex.overridden.entry(register).or_default()
    }
}
