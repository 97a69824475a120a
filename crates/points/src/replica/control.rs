//! Feeds control the committed entries, says when those are all that are saved, and saves its replies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_log::{
    Change, Effect, LONGEST_WAIT, Operation, Refusal, Register, Replied, State, Verdict, Versions,
};
use baton_model::{
    Copies, Epoch, KeyId, LocalTime, LogPosition, OverrideId, OverrideMarks, PointId, Reply,
    Setting, Writer, Writes,
};

use super::books::Told;
use super::context::Context;
use super::forces::ForceTable;
use super::survivor::Survivor;
use super::{spent, writes};
use crate::registers::Purpose;
use crate::{Event, MAX_BATCH, Notice, Position, SavedKeys};

#[derive(Clone, Debug)]
pub(super) struct Control {
    /// By point, the last that it was told.
    told: Versions,
    through: LogPosition,
    /// The entries whose keys it has, oldest first.
    keyed: VecDeque<u64>,
    books: Told,
    /// What it is told once a survey has ended that began no sooner than this.
    refresh: Option<(Epoch, LocalTime)>,
    /// When the last survey began that has ended since.
    level_at: Option<LocalTime>,
    /// Whose answers it has been told of meanwhile.
    sources: Copies,
    pub forces: ForceTable,
}

impl Control {
    pub fn new(cx: &mut Context) -> Self {
        let told = Versions::initial(cx.written_points().len());
        let mut control = Self {
            told,
            through: LogPosition::default(),
            keyed: VecDeque::new(),
            books: Told::default(),
            refresh: None,
            level_at: None,
            sources: Copies::default(),
            forces: ForceTable::default(),
        };
        control.follow(cx, &[Effect::Replaced]);
        control
    }

    /// Tells it, in one notice, of all the entries that the log has just applied.
    pub fn follow(&mut self, cx: &mut Context, effects: &[Effect]) {
        self.books.follow(cx, effects);
        let is_replaced = effects.iter().any(|it| matches!(it, Effect::Replaced));
        let settings = if is_replaced { self.changed(cx) } else { applied(cx, effects) };
        for &(point, _) in settings.iter() {
            self.told.set(point.index(), cx.cell(point).version);
        }
        // Entries of earlier views that an open one lacks have been given up. A section may have taken some.
        let log = cx.log.status();
        let has_all = log.joined == log.open && log.tip == log.committed;
        let view = if has_all { log.open.max(log.committed.view) } else { log.committed.view };
        let through = LogPosition::from(Position { view, ..log.committed });
        if !settings.is_empty() || through != self.through {
            self.tell_keys(cx, &settings, effects, is_replaced);
            spent::tell(cx, is_replaced);
            self.through = through;
            self.forces.follow(cx);
            let marks = if is_replaced { all_marks(cx) } else { changed_marks(cx, effects) };
            let writes = Writes { marks, has_all_marks: is_replaced, ..self.writes(cx, settings) };
            cx.effects.notify(Notice::Settings(writes));
        }
    }

    /// Neither a snapshot nor a table says what each key has written, so all of their keys go.
    fn tell_keys(
        &mut self,
        cx: &mut Context,
        settings: &[(PointId, Setting)],
        effects: &[Effect],
        is_replaced: bool,
    ) {
        let special = settings.iter().filter(|it| !cx.halts.is_plain(it.0));
        let halting = special.filter(|it| cx.halts.halts(it.0, it.1.value, it.1.value));
        let mut halting = BTreeSet::from_iter(halting.map(|it| it.1.position.index));
        halting.extend(changes(effects).filter(|it| it.is_merge).map(|it| it.position.index));
        let (state, untold) =
            (cx.log.state(), if is_replaced { 0 } else { self.through.index + 1 });
        let kept = state.keys().next().map_or(untold, |it| it.1.position.index)..untold;
        let mut new = carried_out_since(state.keys(), untold);
        new.retain(|it| is_replaced || halting.contains(&it.0));
        let made_up = carried_out_since(state.made_up_keys(), untold);
        let made_up = Vec::from_iter(made_up.into_iter().map(|it| it.1));
        let expired = self.keyed.partition_point(|it| !kept.contains(it));
        if expired > 0 || !new.is_empty() || !made_up.is_empty() {
            self.keyed.drain(..expired);
            self.keyed.extend(new.iter().map(|it| it.0));
            cx.effects.notify(Notice::Keys(SavedKeys { kept, new, made_up }));
        }
    }

    fn writes(&self, cx: &Context, settings: Vec<(PointId, Setting)>) -> Writes {
        let special = settings.iter().filter(|it| !cx.halts.is_plain(it.0));
        let special = special.filter_map(|it| Some((it.0, cx.registers.of(Purpose::Point(it.0))?)));
        let halts = special.filter_map(|it| Some((it.0, cx.log.state().last_halts(it.1)?)));
        let (halts, mut at_orders) = (halts.collect(), BTreeMap::new());
        if !cx.line.batch_units.is_empty() {
            for &(point, _) in &settings {
                if let Some(register) = cx.registers.of(Purpose::Point(point))
                    && let Some(values) = cx.log.state().values_at_orders(register)
                {
                    at_orders.insert(point, values);
                }
            }
        }
        Writes { halts, at_orders, ..Writes::new(self.through, settings) }
    }

    /// Tells it of a new revision, with every setting under the new ids.
    pub fn revise(&mut self, cx: &mut Context) {
        self.told = Versions::initial(cx.written_points().len());
        let settings = self.changed(cx);
        for &(point, _) in settings.iter() {
            self.told.set(point.index(), cx.cell(point).version);
        }
        let writes = Writes { marks: all_marks(cx), ..self.writes(cx, settings) };
        cx.effects.notify(Notice::Revised(writes));
        spent::tell(cx, true);
    }

    fn changed(&self, cx: &Context) -> Vec<(PointId, Setting)> {
        let changed =
            cx.written_points().filter(|it| self.told.get(it.index()) != cx.cell(*it).version);
        let mut settings = Vec::from_iter(changed.map(|point| (point, cx.setting(point))));
        settings.sort_by_key(|it| it.1.position);
        settings
    }

    pub fn refresh(&mut self, cx: &mut Context, epoch: Epoch) {
        if epoch.is_token() {
            return cx.effects.notify(Notice::Refreshed(epoch));
        }
        (self.refresh, self.sources) = (Some((epoch, cx.now.local)), Copies::default());
        self.level_at = None;
        cx.log.survey(cx.now);
    }

    pub fn is_refreshing(&self) -> bool {
        self.refresh.is_some()
    }

    pub fn list_sources(&mut self, cx: &mut Context) {
        let Some((epoch, since)) = self.refresh else { return };
        let sources = cx.log.covered_since(since);
        if std::mem::replace(&mut self.sources, sources) != sources {
            cx.effects.notify(Notice::Sources(epoch, sources));
        }
    }

    /// It has been told of every write that was saved before this time.
    pub fn note_level(&mut self, cx: &mut Context, at: LocalTime) {
        self.level_at = Some(at);
        self.end_refresh(cx);
    }

    /// A holder must not begin afresh on an earlier revision than the one that is saved.
    pub fn end_refresh(&mut self, cx: &mut Context) {
        let is_over =
            |it: &mut (_, _)| Some(it.1) <= self.level_at && !super::revisions::is_pending(cx);
        if let Some((epoch, _)) = self.refresh.take_if(is_over) {
            cx.effects.notify(Notice::Refreshed(epoch));
        }
    }
}

/// The keys of the entries from this index on, with their indexes. A survivor has carried out even a write that is beaten.
fn carried_out_since(
    keys: impl DoubleEndedIterator<Item = (KeyId, Verdict)>,
    first: u64,
) -> Vec<(u64, KeyId)> {
    let new = keys.rev().take_while(|it| it.1.position.index >= first);
    let new = new.filter(|it| matches!(it.1.refusal, None | Some(Refusal::Beaten(_))));
    let mut new = Vec::from_iter(new.map(|it| (it.1.position.index, it.0)));
    new.reverse();
    new
}

fn changes(effects: &[Effect]) -> impl Iterator<Item = &Change> + Clone {
    effects.iter().filter_map(|it| if let Effect::Applied(it) = it { Some(it) } else { None })
}

pub(super) fn marks_of(
    cx: &Context,
    state: &State,
    registers: impl Iterator<Item = Register>,
) -> BTreeMap<PointId, OverrideMarks> {
    registers.filter_map(|it| Some((cx.registers.point(it)?, state.override_marks(it)))).collect()
}

fn all_marks(cx: &Context) -> BTreeMap<PointId, OverrideMarks> {
    marks_of(cx, cx.log.state(), cx.log.state().overridden())
}

fn changed_marks(cx: &Context, effects: &[Effect]) -> BTreeMap<PointId, OverrideMarks> {
    let (state, mut registers) = (cx.log.state(), Vec::new());
    for change in changes(effects) {
        registers
            .extend(change.values.iter().map(|it| it.0).filter(|&it| state.was_overridden(it)));
        registers.extend(&change.overridden);
    }
    marks_of(cx, state, registers.into_iter())
}

/// The log keeps the writer only of a point's last write. An earlier one matters only if that repeats it.
fn applied(cx: &Context, effects: &[Effect]) -> Vec<(PointId, Setting)> {
    let changes = changes(effects);
    let mut settings = Vec::with_capacity(changes.clone().map(|it| it.values.len()).sum());
    for change in changes {
        let points = change.values.iter().filter_map(|it| cx.registers.point(it.0));
        let is_single = points.filter(|&it| !cx.halts.is_mark(it)).nth(1).is_none();
        settings.extend(change.values.iter().filter_map(|&(register, value)| {
            let (point, position) = (cx.registers.point(register)?, change.position.into());
            let last = Some(cx.setting(point)).filter(|last| last.value == value);
            let other = Setting::new(value, position, Writer::Client(None));
            Some((point, Setting { position, is_single, ..last.unwrap_or(other) }))
        }));
    }
    settings
}

/// Control asks again until it sees its replies among the settings, so none is followed up.
pub(super) fn save(cx: &mut Context, survivor: &Survivor, mut reply: Reply) {
    reply.values.retain(|&(point, value, _)| {
        let checked = writes::check(&cx.line, &[(point, value)]);
        checked.map_err(|error| cx.effects.report(Event::SaveRefused(error))).is_ok()
    });
    if cx.is_surviving() {
        return survivor.keep_reply(cx, &reply);
    }
    let Reply { seen, id, cutoffs, values } = reply;
    for chunk in values.chunks(MAX_BATCH) {
        let register = |point| cx.registers.of(Purpose::Point(point));
        let (mut values, mut replaced) = (Vec::new(), Vec::new());
        for &(point, value, follows) in chunk {
            let voids = cx.halts.voids(point, value);
            let voids = voids.filter_map(|it| Some((register(it)?, *cutoffs.get(&it)?))).collect();
            let Some(register) = register(point) else { continue };
            values.push(Replied { register, value, serial: None, voids });
            if follows != OverrideId::default() {
                replaced.push((register, follows));
            }
        }
        let reply = baton_log::Reply { seen: seen.into(), number: (id.epoch, id.count), values };
        let operation = if replaced.is_empty() {
            Operation::Reply(reply)
        } else {
            Operation::ReplyOver(reply.into(), replaced)
        };
        _ = cx.log.submit(cx.now, operation.into(), cx.now.local + LONGEST_WAIT);
    }
}
