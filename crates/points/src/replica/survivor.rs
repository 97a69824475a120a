//! Writes under the arbiter's token: used and shown without a majority, and merged when one returns.
//!
//! The log keeps and merges them. This lays them over the committed values, for readers and for control.

use std::collections::{BTreeMap, BTreeSet};

use baton_log::{Key, LONGEST_WAIT, LoneWrite, Merge, Note, Slip};
use baton_model::{
    Issued, KeyId, LocalTime, LogPosition, PointId, Renumbering, Serial, Setting, Writer, Writes,
};

use super::context::Context;
use crate::registers::Purpose;
use crate::{Effect, Error, MAX_BATCH, Notice, Position, Ticket, Version, Written};

#[derive(Clone, Debug, Default)]
pub(super) struct Survivor {
    /// What counts in place of the committed values.
    overlay: BTreeMap<PointId, Setting>,
    /// Those of its points whose values we have only from a gateway's state, and that a reseed saves.
    borrowed: Vec<PointId>,
    /// Our writes that only put such values back.
    restored: BTreeSet<Serial>,
    /// Whether a reseed has found our log empty, and so gives up all that we have inherited.
    starts_afresh: bool,
    /// The writes that would now lose to a saved one. Readers get them until they are judged, but control does not.
    beaten: BTreeSet<(PointId, Serial)>,
    /// Writes on their way to our own disk. They count only then, so that a restart does not take them back.
    syncing: BTreeMap<baton_log::Ticket, Syncing>,
    uncommitted: Uncommitted,
    term: Term,
}

#[derive(Clone, Debug)]
struct Syncing {
    version: Version,
    key: Option<Key>,
    /// Its client's, and then those of its repeats.
    tickets: Vec<Ticket>,
}

/// What our log's last entries write. Nobody can tell us whether they were saved, so they are the best that we have.
#[derive(Clone, Debug, Default)]
struct Uncommitted {
    /// The last commit, and the last entry that may be one.
    extent: (Position, Position),
    settings: BTreeMap<PointId, Setting>,
}

/// What lasts as long as the token.
#[derive(Clone, Debug, Default)]
struct Term {
    /// The gateways' states, or a disk that we have lost, had the log up to here, so our writes come later.
    follows: LogPosition,
    /// Each point's last write by a client, with its date.
    clients: BTreeMap<PointId, (Serial, Option<Issued>)>,
    /// And by control.
    replies: BTreeMap<PointId, Serial>,
    /// The halts that control has carried out, and of which no log could be told.
    spent: BTreeSet<(PointId, KeyId)>,
    /// What control has been told.
    told: Option<(LogPosition, BTreeMap<PointId, Setting>)>,
}

impl Survivor {
    pub fn begin(&mut self, cx: &mut Context, token: u32) {
        cx.token = Some(token);
    }

    pub fn stop(&mut self, cx: &mut Context) {
        (cx.token, self.term) = (None, Term::default());
        cx.effects.notify(Notice::Rejoined);
    }

    /// Control is told all of the overlay again.
    pub fn renumber(&mut self, cx: &mut Context, ids: &Renumbering) {
        self.uncommitted = Uncommitted::default();
        let Term { clients, replies, follows, .. } = std::mem::take(&mut self.term);
        self.term = Term {
            clients: ids.keys(clients),
            replies: ids.keys(replies),
            follows,
            ..Term::default()
        };
        self.refresh(cx);
    }

    pub fn get(&self, point: PointId) -> Option<Setting> {
        self.overlay.get(&point).copied()
    }

    /// Whether the overlay has a value for this point that no survivor has chosen.
    pub fn has_only_found(&self, point: PointId) -> bool {
        self.get(point).is_some_and(|it| {
            it.position != LogPosition::UNSAVED || self.restored.contains(&it.serial)
        })
    }

    pub fn points(&self) -> usize {
        self.overlay.len()
    }

    /// The entries up to here were saved before our next write, though we may lack them.
    pub fn follow(&mut self, position: LogPosition) {
        self.term.follows = self.term.follows.max(position);
    }

    /// Control has carried out these halts.
    pub fn spend(&mut self, keys: Vec<(PointId, KeyId)>) {
        self.term.spent.extend(keys);
    }

    /// Refuses the repeat of such a halt over a later value, as the log would.
    pub fn check_unspent(
        &self,
        cx: &Context,
        key: KeyId,
        values: &[(PointId, f64)],
    ) -> Result<(), Error> {
        let is_lifted = |&&(point, value): &&(PointId, f64)| {
            (self.term.spent.contains(&(point, key)) || cx.spent(key, point).is_some())
                && self.get(point).map_or(cx.cell(point).value, |it| it.value) != value
        };
        values.iter().find(is_lifted).map_or(Ok(()), |it| Err(Error::Spent(it.0)))
    }

    /// The version of the write that a survivor took under this key's name, until the log has the key, and whether it is the same write.
    pub fn first_under(&self, cx: &Context, key: &Key) -> Option<(Version, bool)> {
        let syncing = self.syncing.values().map(|it| (it.version, &it.key));
        let mut all = syncing.chain(cx.log.slips().map(|it| (it.version, &it.key)));
        all.find_map(|(version, it)| {
            it.as_ref().filter(|it| it.name == key.name).map(|it| (version, it == key))
        })
    }

    /// Gives a repeat of that write the first one's answer, which may have yet to come.
    pub fn repeat(&mut self, cx: &mut Context, version: Version) -> Ticket {
        let ticket = cx.ticket();
        if let Some(first) = self.syncing.values_mut().find(|it| it.version == version) {
            first.tickets.push(ticket);
        } else if let Some(answer) = self.answer_again(cx, version) {
            cx.effects.push(Effect::Written(ticket, answer));
        }
        ticket
    }

    /// That answer, if it has come. Writes are merged in their order, so this one is saved once no later one is unsaved.
    pub fn answer_again(&self, cx: &Context, version: Version) -> Option<Result<Written, Error>> {
        let saved = cx.log.unsaved().last().is_none_or(|it| it.serial < version.serial());
        let is_kept = self.syncing.values().all(|it| it.version != version);
        let slip = cx.log.slips().find(|it| saved && it.version == version);
        let mut winners = slip.into_iter().flat_map(|it| cx.log.state().winners_over(it));
        let lost = winners.find_map(|it| cx.registers.point(it.0)).map(Error::Beaten);
        is_kept.then(|| lost.map_or(Ok(Written { version, saved, is_repeat: true }), Err))
    }

    /// Takes a client's write.
    pub fn write(
        &mut self,
        cx: &mut Context,
        values: &BTreeMap<PointId, f64>,
        dates: &BTreeMap<PointId, Issued>,
        (key, note, deadline): (Option<Key>, Option<Box<Note>>, Option<LocalTime>),
    ) -> Result<Ticket, Error> {
        let slip = self.slip(cx, values, key.clone(), note);
        let deadline = deadline.unwrap_or(cx.now.local + LONGEST_WAIT);
        let ((theirs, version), ticket) =
            (self.write_alone(cx, values, Some(deadline), slip)?, cx.ticket());
        let serial = serial_of(version);
        self.term
            .clients
            .extend(values.keys().map(|point| (*point, (serial, dates.get(point).copied()))));
        self.syncing.insert(theirs, Syncing { version, key, tickets: vec![ticket] });
        Ok(ticket)
    }

    /// Takes a key that has no values. Its client repeats it until it has a [first answer](super::Replica::first_answer).
    pub fn keep_key(&mut self, cx: &mut Context, key: Key, deadline: LocalTime) {
        let (none, slip) = (BTreeMap::new(), Slip { key: Some(key.clone()), ..Slip::default() });
        if self.first_under(cx, &key).is_none()
            && let Ok((theirs, version)) = self.write_alone(cx, &none, Some(deadline), Some(slip))
        {
            self.syncing.insert(theirs, Syncing { version, key: Some(key), tickets: Vec::new() });
        }
    }

    fn slip(
        &self,
        cx: &Context,
        all: &BTreeMap<PointId, f64>,
        key: Option<Key>,
        note: Option<Box<Note>>,
    ) -> Option<Slip> {
        let Some(note) = note else {
            return key.map(|key| Slip { key: Some(key), ..Slip::default() });
        };
        let syncing = self.still_syncing(cx);
        let before = |point| {
            let saved = Some(cx.cell(point)).filter(|it| it.version != Version::INITIAL);
            let shown = self.get(point).map(|it| it.value).or(saved.map(|it| it.value));
            syncing.get(&point).copied().or(shown)
        };
        let values =
            note.ledger.select(all.iter().map(|(&point, &value)| (point, before(point), value)));
        let more = all.len() - values.len();
        let values =
            values.into_iter().map(|it| (cx.line.catalog.name(it.0), it.1, it.2)).collect();
        Some(Slip { key, note: Some(note), values, more, ..Slip::default() })
    }

    /// The values that points will have once our disk has every write that is on its way there.
    fn still_syncing(&self, cx: &Context) -> BTreeMap<PointId, f64> {
        let first = self.syncing.values().map(|it| it.version.serial()).min();
        let merges = cx.log.unsaved();
        let from = merges.partition_point(|it| first.is_none_or(|first| it.serial < first));
        let values = merges[from..].iter().flat_map(|it| &it.values);
        values.filter_map(|it| Some((cx.written_point(&it.0)?, it.1))).collect()
    }

    /// Keeps control's replies, but for those of points whose last write by a client it had yet to take.
    pub fn reply(&mut self, cx: &mut Context, values: &[(PointId, f64, Serial)]) {
        let is_current =
            |it: &&(_, _, Serial)| self.term.clients.get(&it.0).is_none_or(|last| last.0 <= it.2);
        let values = BTreeMap::from_iter(values.iter().filter(is_current).map(|it| (it.0, it.1)));
        // Control asks again.
        if !values.is_empty()
            && let Ok((_, version)) = self.write_alone(cx, &values, None, None)
        {
            self.term.replies.extend(values.into_keys().map(|point| (point, serial_of(version))));
        }
    }

    fn write_alone(
        &self,
        cx: &mut Context,
        values: &BTreeMap<PointId, f64>,
        deadline: Option<LocalTime>,
        slip: Option<Slip>,
    ) -> Result<(baton_log::Ticket, Version), Error> {
        let inherited = inherited(cx).into_values().map(|it| it.position);
        let after =
            inherited.filter(|&it| it != LogPosition::UNSAVED).fold(self.term.follows, Ord::max);
        let named =
            values.iter().map(|(&it, &value)| (cx.line.catalog.point(it).name.into(), value));
        let token = cx.token.expect("only a survivor writes alone");
        let write = LoneWrite {
            values: named.collect(),
            after: Version::of(after.into()),
            is_restoring: false,
            deadline,
            slip,
        };
        Ok(cx.log.write_alone_by_name(cx.now, token, write)?)
    }

    /// A reseed gives up the entries that we lack, so what we run on of them becomes our own to save.
    /// A part of a batch goes with the rest, if that only closes something.
    /// But an empty log goes back to the configured values.
    pub fn restore_borrowed(&mut self, cx: &mut Context) {
        self.starts_afresh |= cx.log.status().tip.index == 0;
        let has_any = !self.starts_afresh && !self.borrowed.is_empty();
        let Some(token) = cx.token.filter(|_| has_any) else { return };
        self.lay(cx);
        let (inherited, Term { clients, replies, .. }) = (inherited(cx), &mut self.term);
        let unwritten = self
            .borrowed
            .iter()
            .filter(|it| !clients.contains_key(it) && !replies.contains_key(it));
        let mut all = Vec::from_iter(unwritten.map(|it| (inherited[it].position, *it)));
        all.sort_unstable();
        for batch in all.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(MAX_BATCH)) {
            let values =
                batch.iter().map(|it| (cx.line.catalog.name(it.1), inherited[&it.1].value));
            let (values, after) = (values.collect(), Version::of(batch[0].0.into()));
            let write = LoneWrite { values, after, is_restoring: true, deadline: None, slip: None };
            // If we are full, the next tick tries again.
            if let Ok((_, version)) = cx.log.write_alone_by_name(cx.now, token, write) {
                replies.extend(batch.iter().map(|it| (it.1, serial_of(version))));
                self.restored.insert(serial_of(version));
            }
        }
    }

    /// Our disk has a write, or has failed to take it in time.
    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        of: baton_log::Ticket,
        result: Result<(), Error>,
    ) {
        if let Some(Syncing { version, tickets, .. }) = self.syncing.remove(&of) {
            if result.is_err() {
                self.term.clients.retain(|_, last| last.0 != serial_of(version));
            }
            for (nth, ticket) in tickets.into_iter().enumerate() {
                let written = Written { version, saved: false, is_repeat: nth > 0 };
                cx.effects.push(Effect::Written(ticket, result.map(|()| written)));
            }
        }
    }

    /// Keeps the settings that came with a gateway's state, on our disk too: the gateway may lose them.
    pub fn inherit_from_state(
        &mut self,
        cx: &mut Context,
        Writes { through, settings, .. }: Writes,
    ) {
        self.follow(through);
        let mut merges = BTreeMap::new();
        let settings = settings
            .into_iter()
            .map(|(point, it)| (point, Setting { position: it.position.min(through), ..it }));
        for (point, it) in latest(inherited(cx).into_iter().chain(settings)) {
            let position = Version(it.position.view, it.is_single.into(), it.position.index, 0);
            let version = Version::of_survivor(position, (it.serial.token, it.serial.count));
            let serial = (0, version.3);
            let name = cx.line.catalog.point(point).name.into();
            let merge = merges.entry(serial).or_insert(Merge { serial, values: Vec::new() });
            merge.values.push((name, it.value, version));
        }
        cx.log.set_inherited(cx.now, merges.into_values().collect());
    }

    /// A majority has been asked, so the log now has whatever of those was saved.
    pub fn note_level(&mut self, cx: &mut Context) {
        self.starts_afresh &= cx.is_surviving();
        if !cx.is_surviving() && !cx.log.inherited().is_empty() {
            cx.log.set_inherited(cx.now, Vec::new());
        }
    }

    /// These entries have been committed. Returns their points on which what control was told no longer counts.
    pub fn lift(&mut self, cx: &Context, settings: &mut [(PointId, Setting)]) -> BTreeSet<PointId> {
        if settings.iter().any(|it| self.overlay.contains_key(&it.0)) {
            self.lay(cx);
        }
        let Some((_, told)) = &mut self.term.told else { return BTreeSet::new() };
        // Control may have yet to take an order of ours, whose merge has no date.
        for (point, merged) in settings.iter_mut().filter(|it| it.1.serial.token != 0) {
            let ours =
                told.get(point).filter(|it| (it.serial, it.value) == (merged.serial, merged.value));
            merged.writer = ours.map_or(merged.writer, |it| it.writer);
        }
        let is_over = |point: &PointId| {
            told.get(point).is_some_and(|it| {
                self.overlay.get(point) != Some(it) || self.beaten.contains(&(*point, it.serial))
            })
        };
        let lifted = BTreeSet::from_iter(settings.iter().map(|it| it.0).filter(is_over));
        lifted.iter().for_each(|point| _ = told.remove(point));
        lifted
    }

    /// Brings the overlay up to date.
    fn lay(&mut self, cx: &Context) {
        self.uncommitted.refresh(cx);
        let uncommitted = &self.uncommitted.settings;
        let mut inherited = inherited(cx);
        inherited.retain(|&point, it| {
            let (taken, committed) = (it.position, cx.setting(point).position);
            if it.serial.token == 0 {
                return cx.is_surviving() && taken > committed;
            }
            // Another survivor's write follows the entries that its state had taken, and no others.
            it.position = LogPosition::UNSAVED;
            let last = uncommitted.get(&point).copied().unwrap_or(cx.setting(point));
            cx.is_surviving()
                && (taken >= last.position || last.serial.token != 0 && last.serial < it.serial)
        });
        // A survivor's write that came in a gateway's state is over once it or a later one has been merged, or has lost.
        inherited.retain(|&point, Setting { serial, .. }| {
            let is_judged = |it| {
                cx.log.state().has_judged_at(it, (serial.token, serial.count), Version::INITIAL)
            };
            serial.token == 0 || !cx.registers.of(Purpose::Point(point)).is_some_and(is_judged)
        });
        // A write gives way to an entry that has come since, as its merge would.
        let stands = |(point, setting, replaced): (_, Setting, Version)| {
            let is_earlier = Some(setting.serial.token) != cx.token;
            let saved = inherited.get(&point).filter(|it| is_earlier && it.serial.token == 0);
            let mut entries = uncommitted.get(&point).into_iter().chain(saved);
            entries
                .all(|it| match it.serial.token {
                    0 => Version::of(it.position.into()) <= replaced,
                    _ => it.serial <= setting.serial,
                })
                .then_some((point, setting))
        };
        let is_needless = |&(point, it, replaced): &(_, Setting, _)| {
            self.restored.contains(&it.serial)
                && (cx.cell(point).version > replaced || cx.cell(point).value == it.value)
                && !uncommitted.contains_key(&point)
        };
        let unsaved = Vec::from_iter(self.unsaved(cx).filter(|it| !is_needless(it)));
        let beaten = unsaved
            .iter()
            .filter(|it| cx.cell(it.0).version > it.2 && cx.setting(it.0).serial.token == 0);
        self.beaten = beaten.map(|it| (it.0, it.1.serial)).collect();
        let unsaved = Vec::from_iter(unsaved.into_iter().filter_map(stands));
        let all = uncommitted.clone().into_iter().chain(inherited.clone()).chain(unsaved.clone());
        self.overlay = latest(all);
        let own = latest(unsaved.into_iter());
        inherited.retain(|point, it| self.get(*point) == Some(*it) && own.get(point) != Some(it));
        let logged = |point| uncommitted.get(&point).map_or(cx.cell(point).value, |it| it.value);
        inherited.retain(|point, it| it.value != logged(*point));
        // Machinery comes before a whole batch.
        inherited.retain(|&point, it| {
            it.is_single || !cx.halts.only_closes(point, it.value, logged(point))
        });
        self.borrowed = inherited.into_keys().collect();
    }

    /// The same, and tells control what has changed.
    pub fn refresh(&mut self, cx: &mut Context) {
        self.lay(cx);
        let through = cx.log.last_in_doubt().into();
        let mut used = self.overlay.clone();
        used.retain(|&point, it| !self.beaten.contains(&(point, it.serial)));
        let is_told = self.term.told.as_ref().is_some_and(|it| (it.0, &it.1) == (through, &used));
        if cx.is_surviving() && !is_told {
            let (_, told) = self.term.told.replace((through, used.clone())).unwrap_or_default();
            let lifted =
                told.keys().filter(|it| !used.contains_key(it)).map(|&it| (it, cx.setting(it)));
            let laid =
                used.iter().filter(|it| told.get(it.0) != Some(it.1)).map(|it| (*it.0, *it.1));
            let mut settings = Vec::from_iter(lifted.chain(laid));
            settings.sort_by_key(|it| (it.1.position, it.1.serial));
            cx.effects.notify(Notice::Alone(Writes::new(through, settings)));
        }
    }

    /// The writes under any token that our disk has, and that have yet to be merged, oldest first, each with
    /// the version that it replaced.
    fn unsaved(&self, cx: &Context) -> impl Iterator<Item = (PointId, Setting, Version)> {
        let merges = cx
            .log
            .unsaved()
            .iter()
            .map(|it| (Serial { token: it.serial.0, count: it.serial.1 }, it));
        let kept = merges.filter(|(serial, _)| {
            !self.syncing.values().any(|it| serial_of(it.version) == *serial)
        });
        kept.flat_map(move |(serial, merge)| {
            let is_single =
                cx.halts.is_single(merge.values.iter().filter_map(|it| cx.written_point(&it.0)));
            merge.values.iter().filter_map(move |&(ref name, value, replaced)| {
                let point = cx.written_point(name)?;
                let date =
                    self.term.clients.get(&point).filter(|it| it.0 == serial).and_then(|it| it.1);
                let is_reply = self.term.replies.get(&point) == Some(&serial);
                let writer = if is_reply { Writer::Control } else { Writer::Client(date) };
                Some((
                    point,
                    Setting { value, position: LogPosition::UNSAVED, serial, writer, is_single },
                    replaced,
                ))
            })
        })
    }
}

impl Uncommitted {
    fn refresh(&mut self, cx: &Context) {
        let extent = (cx.log.status().committed, cx.log.last_in_doubt());
        if !cx.is_surviving() {
            *self = Self::default();
        } else if self.extent != extent {
            *self = Self { extent, settings: cx.uncommitted() };
            self.settings.values_mut().for_each(|it| *it = it.undated());
        }
    }
}

/// What control has had from a gateway's state, and our log lacks. Each has that state's position, and counts only under a token.
/// The second part of its version says whether it is [single](Setting::is_single).
fn inherited(cx: &Context) -> BTreeMap<PointId, Setting> {
    let values = cx.log.inherited().iter().flat_map(|it| &it.values);
    let settings =
        values.filter_map(|&(ref name, value, version @ Version(view, single, index, _))| {
            let (position, writer) = (LogPosition { view, index }, Writer::Client(None));
            Some((
                cx.written_point(name)?,
                Setting {
                    value,
                    position,
                    serial: serial_of(version),
                    writer,
                    is_single: single != 0,
                },
            ))
        });
    settings.collect()
}

/// Each point's last setting.
fn latest(settings: impl Iterator<Item = (PointId, Setting)>) -> BTreeMap<PointId, Setting> {
    let mut settings = Vec::from_iter(settings);
    settings.sort_by_key(|it| (it.1.position, it.1.serial));
    settings.into_iter().collect()
}

fn serial_of(version: Version) -> Serial {
    let (token, count) = version.serial();
    Serial { token, count }
}
