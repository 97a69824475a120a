//! Feeds control the committed entries, says when those are all that are saved, and saves its replies.

use std::collections::{BTreeSet, VecDeque};

use baton_log::{Effect, LONGEST_WAIT, Operation, Register, Replied, Versions};
use baton_model::{
    Copies, Epoch, KeyId, LocalTime, LogPosition, PointId, Reply, Serial, Setting, Writer, Writes,
};

use super::books::Told;
use super::context::Context;
use super::forces::ForceTable;
use super::survivor::Survivor;
use super::writes;
use crate::registers::Purpose;
use crate::{Event, MAX_BATCH, Notice, Position, SavedKeys};

#[derive(Clone, Debug)]
pub(super) struct Control {
    /// By point, the last that it was told.
    told: Versions,
    through: LogPosition,
    /// The entries whose keys it has, oldest first: the clients', and the made-up ones.
    keyed: [VecDeque<u64>; 2],
    /// The oldest and the newest of the spent keys that it has.
    spent: [Option<(KeyId, Register)>; 2],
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
            keyed: Default::default(),
            spent: [None; 2],
            books: Told::default(),
            refresh: None,
            level_at: None,
            sources: Copies::default(),
            forces: ForceTable::default(),
        };
        control.follow(cx, &mut Survivor::default(), &[Effect::Replaced]);
        control
    }

    /// Tells it, in one notice, of all the entries that the log has just applied.
    pub fn follow(&mut self, cx: &mut Context, survivor: &mut Survivor, effects: &[Effect]) {
        self.books.follow(cx, effects);
        let is_replaced = effects.iter().any(|it| matches!(it, Effect::Replaced));
        let mut settings = if is_replaced { self.changed(cx) } else { applied(cx, effects) };
        settings
            .iter()
            .for_each(|&(point, _)| self.told.set(point.index(), cx.cell(point).version));
        // Entries of earlier views that an open one lacks have been given up. A section may have taken some.
        let log = cx.log.status();
        let has_all = log.joined == log.open && log.tip == log.committed;
        let view = if has_all { log.open.max(log.committed.view) } else { log.committed.view };
        let through = LogPosition::from(Position { view, ..log.committed });
        if !settings.is_empty() || through != self.through {
            self.tell_keys(cx, &settings, is_replaced);
            self.tell_spent(cx, is_replaced);
            self.through = through;
            self.forces.follow(cx);
            let lifted = survivor.lift(cx, &mut settings);
            cx.effects.notify(Notice::Settings(Writes { lifted, ..self.writes(cx, settings) }));
        }
    }

    /// A snapshot does not say what each key has written, so all of its keys go.
    fn tell_keys(&mut self, cx: &mut Context, settings: &[(PointId, Setting)], is_replaced: bool) {
        let special = settings.iter().filter(|it| !cx.halts.is_plain(it.0));
        let halting = special.filter(|it| cx.halts.halts(it.0, it.1.value, it.1.value));
        let halting = BTreeSet::from_iter(halting.map(|it| it.1.position.index));
        let (state, untold) =
            (cx.log.state(), if is_replaced { 0 } else { self.through.index + 1 });
        for (are_made_up, keyed) in [false, true].into_iter().zip(&mut self.keyed) {
            let kept =
                state.keys(are_made_up).next().map_or(untold, |it| it.1.position.index)..untold;
            let new = state.keys(are_made_up).rev().take_while(|it| it.1.position.index >= untold);
            let new = new.filter(|it| it.1.refusal.is_none()).map(|it| (it.1.position.index, it.0));
            let mut new = Vec::from_iter(new.filter(|it| is_replaced || halting.contains(&it.0)));
            new.reverse();
            let expired = keyed.partition_point(|it| !kept.contains(it));
            if expired > 0 || !new.is_empty() {
                keyed.drain(..expired);
                keyed.extend(new.iter().map(|it| it.0));
                cx.effects.notify(Notice::Keys(SavedKeys { are_made_up, kept, new }));
            }
        }
    }

    fn tell_spent(&mut self, cx: &mut Context, is_renumbered: bool) {
        let spent = || cx.log.state().spent_keys();
        let ends = [spent().next(), spent().next_back()];
        if std::mem::replace(&mut self.spent, ends) != ends || is_renumbered && ends != [None; 2] {
            let spent = spent().filter_map(|it| Some((cx.registers.point(it.1)?, it.0))).collect();
            cx.effects.notify(Notice::Spent(spent));
        }
    }

    fn writes(&self, cx: &Context, settings: Vec<(PointId, Setting)>) -> Writes {
        let special = settings.iter().filter(|it| !cx.halts.is_plain(it.0));
        let special = special.filter_map(|it| Some((it.0, cx.registers.of(Purpose::Point(it.0))?)));
        let state = cx.log.state();
        let witnesses =
            special.clone().filter_map(|it| Some((it.0, state.witnesses(it.1)?.clone())));
        let halts = special.filter_map(|it| Some((it.0, state.last_halts(it.1)?)));
        Writes {
            witnesses: witnesses.collect(),
            halts: halts.collect(),
            ..Writes::new(self.through, settings)
        }
    }

    /// Tells it of a new revision, with every setting under the new ids.
    pub fn revise(&mut self, cx: &mut Context) {
        self.told = Versions::initial(cx.written_points().len());
        let settings = self.changed(cx);
        settings
            .iter()
            .for_each(|&(point, _)| self.told.set(point.index(), cx.cell(point).version));
        cx.effects.notify(Notice::Revised(self.writes(cx, settings)));
        self.tell_spent(cx, true);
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

/// The log keeps the writer only of a point's last write. An earlier one matters only if that repeats it.
fn applied(cx: &Context, effects: &[Effect]) -> Vec<(PointId, Setting)> {
    let changes =
        effects.iter().filter_map(|it| if let Effect::Applied(it) = it { Some(it) } else { None });
    let mut settings = Vec::with_capacity(changes.clone().map(|it| it.values.len()).sum());
    for change in changes {
        let is_single =
            cx.halts.is_single(change.values.iter().filter_map(|it| cx.registers.point(it.0)));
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
pub(super) fn save(cx: &mut Context, survivor: &mut Survivor, reply: Reply) {
    let Reply { seen, number, cutoffs, keys, mut values } = reply;
    values.retain(|&(point, value, _)| {
        let checked = writes::check(&cx.line, &[(point, value)]);
        checked.map_err(|error| cx.effects.report(Event::SaveRefused(error))).is_ok()
    });
    if cx.is_surviving() {
        survivor.spend(keys);
        return values.chunks(MAX_BATCH).for_each(|values| survivor.reply(cx, values));
    }
    let chunk_of = |point| values.iter().position(|it| it.0 == point).unwrap_or(0) / MAX_BATCH;
    let only_keys = (values.is_empty() && !keys.is_empty()).then_some(&[][..]);
    for (chunk, values) in values.chunks(MAX_BATCH).chain(only_keys).enumerate() {
        let register = |point| cx.registers.of(Purpose::Point(point));
        let keys = keys.iter().filter(|it| chunk_of(it.0) == chunk);
        let keys = Vec::from_iter(keys.filter_map(|it| Some((register(it.0)?, it.1))));
        let values = values.iter().filter_map(|&(point, value, serial)| {
            let serial = (serial != Serial::default()).then_some((serial.token, serial.count));
            let voids = cx
                .halts
                .voids(point, value)
                .filter_map(|it| Some((register(it)?, *cutoffs.get(&it)?)))
                .collect();
            Some(Replied { register: register(point)?, value, serial, voids })
        });
        let reply = baton_log::Reply { seen: seen.into(), number, values: values.collect() };
        let operation = if keys.is_empty() {
            Operation::Reply(reply)
        } else {
            Operation::Spend(reply.into(), keys)
        };
        _ = cx.log.submit(cx.now, operation.into(), cx.now.local + LONGEST_WAIT);
    }
}
