//! A halt that cannot be saved goes straight to the holder, unless the holder's log or state has it under its key.
//!
//! One that the network has held up must not undo what its client has written since. So the holder first answers with
//! a stamp, and the client's copy echoes that only while its client still waits. The stamp lapses when a client's
//! write of those points reaches the holder.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_control::{Offer, Placed};
use baton_model::{
    CopyId, GatewayId, KeyId, Line, LocalTime, PointId, Roster, Stamp, Writer, Writes,
};
use baton_points::{Halt, SavedKeys};

use super::lineage::Named;
use super::task::Task;
use crate::{HaltAnswer, Message};

/// A halt is asked for again after so long.
const REPEAT_AFTER: Duration = Duration::from_millis(50);

/// The holder forgets a halt this long after its last news. Its client has had an answer by then.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// The side of the copy whose clients wait.
#[derive(Debug, Default)]
pub(super) struct Asking {
    open: Vec<Halt>,
    /// By a halt's id and a copy, that copy's last stamp. For a while, two copies may think that they hold the line.
    stamps: Vec<((Stamp, CopyId), Stamp)>,
    due: LocalTime,
}

impl Asking {
    /// These are now all whose clients wait.
    pub fn replace(&mut self, halts: Vec<Halt>) {
        self.stamps.retain(|&((id, _), _)| halts.iter().any(|it| it.id == id));
        self.open = halts;
    }

    /// The stamp goes with the next repeat. So no answer draws a message, and no two holders can start a storm.
    pub fn note_stamp(&mut self, id: Stamp, from: CopyId, stamp: Stamp) {
        self.stamps.retain(|it| it.0 != (id, from));
        if self.open.iter().any(|it| it.id == id) {
            self.stamps.push(((id, from), stamp));
        }
    }

    /// What to ask of each copy now. Only the holder answers.
    pub fn poll(&mut self, now: LocalTime, roster: Roster) -> Vec<(CopyId, Message)> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.due = now + REPEAT_AFTER;
        let ask = |(copy, halt): (CopyId, &Halt)| {
            let echo = self.stamps.iter().find(|it| it.0 == (halt.id, copy));
            (copy, Message::Halt(halt.clone(), echo.map(|it| it.1)))
        };
        roster
            .copy_ids()
            .flat_map(|copy| self.open.iter().map(move |it| (copy, it)))
            .map(ask)
            .collect()
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        (!self.open.is_empty()).then_some(self.due)
    }
}

/// The holder's side.
#[derive(Debug, Default)]
pub(super) struct Taking {
    open: Vec<Asked>,
    /// The halts that the log has, each with the index of its entry, oldest first: by clients' keys, and by made-up ones.
    saved: [VecDeque<(u64, KeyId)>; 2],
    /// Those that it has only heard of from control.
    pub spent: BTreeSet<(PointId, KeyId)>,
}

#[derive(Debug)]
struct Asked {
    id: (CopyId, Stamp),
    key: KeyId,
    /// With their marks.
    values: BTreeMap<PointId, f64>,
    stamp: Stamp,
    /// When we drew the stamp, and then when it came back.
    heard_at: LocalTime,
    /// Once the stamp has come back: the gateways that have yet to commit the values.
    awaited: Option<Vec<GatewayId>>,
}

impl Taking {
    pub fn answer(
        &mut self,
        (now, stamp): (LocalTime, Stamp),
        (line, tasks): (&Line, &[Task]),
        (from, halt): (CopyId, Halt),
        echo: Option<Stamp>,
    ) -> HaltAnswer {
        let id = (from, halt.id);
        let Some(asked) = self.open.iter_mut().find(|it| it.id == id) else {
            let mut values = BTreeMap::from_iter(halt.values);
            values.extend(line.marks(|point| values.get(&point).copied()));
            self.open.push(Asked {
                id,
                key: halt.key,
                values,
                stamp,
                heard_at: now,
                awaited: None,
            });
            return HaltAnswer::Echo(stamp);
        };
        if echo == Some(asked.stamp) && asked.awaited.is_none() {
            let uses = |id: &GatewayId| {
                asked.values.keys().any(|&it| {
                    let task = &tasks[id.index()];
                    task.own_id(it).is_some_and(|it| task.section.uses(it))
                })
            };
            (asked.awaited, asked.heard_at) =
                (Some(line.roster().gateway_ids().filter(uses).collect()), now);
        }
        // A gateway at which the values halt nothing is offered them too, but may be away.
        let is_spared = |&id: &GatewayId| {
            let task = &tasks[id.index()];
            let own =
                asked.values.iter().filter_map(|(&it, &value)| Some((task.own_id(it)?, value)));
            own.filter(|it| task.section.uses(it.0)).all(|it| task.halts.spares(id, it.0, it.1))
        };
        let is_done = asked.awaited.as_ref().is_some_and(|it| it.iter().all(is_spared));
        if is_done { HaltAnswer::Done } else { HaltAnswer::Echo(asked.stamp) }
    }

    pub fn note_writes(&mut self, writes: &Writes) {
        let theirs = || writes.settings.iter().filter(|it| it.1.writer != Writer::Control);
        self.open.retain(|asked| !theirs().any(|it| asked.values.contains_key(&it.0)));
    }

    pub fn expire(&mut self, now: LocalTime) {
        self.open.retain(|asked| now - asked.heard_at < KEPT_FOR);
    }

    pub fn drop_open(&mut self) {
        self.open.clear();
    }

    pub fn note_keys(&mut self, SavedKeys { are_made_up, kept, new }: SavedKeys) {
        let saved = &mut self.saved[usize::from(are_made_up)];
        saved.drain(..saved.partition_point(|it| !kept.contains(&it.0)));
        saved.extend(new);
    }

    fn index_of(&self, key: KeyId) -> Option<u64> {
        self.saved.iter().flatten().rfind(|it| it.1 == key).map(|it| it.0)
    }

    /// Whether the log has this halt, or has heard that it was carried out.
    pub fn is_logged(&self, point: PointId, key: KeyId) -> bool {
        self.spent.contains(&(point, key)) || self.index_of(key).is_some()
    }

    /// A section takes all its points of one halt in one step, so any of them speaks for the rest.
    fn is_repeat(&self, task: &Task, Asked { key, values, .. }: &Asked) -> bool {
        let is_ours = |&point: &PointId| task.own_id(point).is_some_and(|it| task.section.uses(it));
        self.index_of(*key).is_some()
            || values.keys().any(|point| is_ours(point) && self.spent.contains(&(*point, *key)))
            || task.parent().is_some_and(|state| task.section.has_spent(state, *key))
    }

    /// What a gateway's next step is to take. A halt that has an entry comes in its turn, or has come.
    pub fn offers(&self, gateway: GatewayId, task: &Task) -> Vec<Offer> {
        let is_due = |it: &&Asked| it.awaited.as_ref().is_some_and(|it| it.contains(&gateway));
        let due = self.open.iter().filter(is_due);
        due.filter(|it| !self.is_repeat(task, it))
            .flat_map(|asked| {
                asked.values.iter().filter_map(|(&point, &value)| {
                    Offer::unsaved(&task.section, task.own_id(point)?, value, asked.key)
                })
            })
            .collect()
    }

    /// The keys of the saved halts that a gateway's state has yet to take.
    pub fn untaken_keys(&self, task: &Task) -> Vec<KeyId> {
        let untaken = |state| task.settings.untaken_halts(&task.section, state);
        let key_at = |index| {
            self.saved
                .iter()
                .find_map(|it| Some(it[it.binary_search_by_key(&index, |it| it.0).ok()?].1))
        };
        task.parent().into_iter().flat_map(untaken).filter_map(key_at).collect()
    }

    /// The halts that a gateway's state has from outside the log, and that our log now has too.
    pub fn placed(&self, task: &Task) -> Vec<Placed> {
        let placed = |state| task.settings.placed(&task.section, state, |key| self.index_of(key));
        task.parent().map(placed).unwrap_or_default()
    }

    pub fn note_commit(&mut self, gateway: GatewayId, task: &Task, committed: &Named) {
        for Asked { values, heard_at, awaited, .. } in &mut self.open {
            let ours = values.iter().filter_map(|(&it, &value)| Some((task.own_id(it)?, value)));
            let mut ours = ours.filter(|it| task.section.uses(it.0));
            if committed.made_at > Some(*heard_at)
                && ours
                    .all(|(point, value)| task.section.read(&committed.state, point) == Some(value))
            {
                awaited.iter_mut().for_each(|awaited| awaited.retain(|&it| it != gateway));
            }
        }
    }
}
