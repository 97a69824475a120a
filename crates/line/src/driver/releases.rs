//! Keeps a *release* from control until control has everything that was saved before it.
//!
//! Writes reach a copy in any order. A release sets something moving on the strength of other settings:
//! a start, a reset, a change to automatic, a manual move, or an action with an interlock that is no
//! sensor. So it waits for a [look](baton_points::Request::Look) that began after it came. The rest of its
//! batch waits with it, but for halts.
//!
//! A write that began after that look would outrank the release. So the look serves all lower ranks too,
//! whenever they come, and batches go on in the order of their ranks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_control::Section;
use baton_model::{
    Action, ActionId, Command, Condition, GatewayId, Issued, Line, LocalTime, Mode, Motor, PointId,
    PointKind, Rank, Setting, Update,
};

use super::chains::{Chain, Chains};

/// A copy that is in touch has all that was saved so long ago, so a standby needs no looks.
const SETTLED_AFTER: Duration = Duration::from_secs(6);

/// While so many batches wait, a point's newest value takes the place of the one before it.
const MOST_BATCHES: usize = 1_024;

#[derive(Debug)]
pub(super) struct Releases {
    roles: BTreeMap<PointId, Role>,
    /// The interlocks that read each point.
    interlocks: BTreeMap<PointId, Vec<Condition>>,
    /// For each motor's `.CMD`, the other gateways whose blocks it reads, if there are any.
    relays: BTreeMap<PointId, Vec<GatewayId>>,
    chains: Chains,
    batches: BTreeMap<Rank, Batch>,
    /// All the values in those.
    places: BTreeSet<(PointId, Rank)>,
    actions: BTreeMap<ActionId, (LocalTime, Stage, Chain)>,
    /// The number of the last look, and the highest rank that had come before it, while it lasts.
    look: (u64, Option<Rank>),
    /// The batches up to this rank need no further look.
    cleared: Rank,
    /// What control may have, and has not been given.
    ready: Vec<Update>,
    /// When a client's write was last made ready.
    changed_at: LocalTime,
}

/// What a point is to its block.
#[derive(Clone, Copy, Debug)]
enum Role {
    Command,
    Trip,
    Mark,
    Mode,
    Manual,
}

#[derive(Debug)]
struct Batch {
    values: BTreeMap<PointId, (Setting, Option<Issued>)>,
    came_at: LocalTime,
    cleared_at: Option<LocalTime>,
    /// Once it is the first in line, when control was given the last write before it.
    follows: Option<LocalTime>,
    /// From then on, what its starts have yet to wait for.
    chain: Option<Chain>,
}

/// What an action waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    NextLook,
    ThisLook,
    /// The batches up to this rank, which its look may have brought.
    Batches(Rank),
}

impl Role {
    /// Whether this value is a release. If not, it is a halt.
    fn releases(self, value: f64) -> bool {
        match self {
            Self::Command => Command::of(value) != Command::Stop,
            Self::Trip => value == 0.0,
            Self::Mark => false,
            Self::Mode => Mode::of(value) != Mode::Manual,
            Self::Manual => true,
        }
    }
}

/// What arrives.
impl Releases {
    pub fn new<'a>(line: &Line, sections: impl Iterator<Item = &'a Section>) -> Self {
        let motors = line.motors.iter().flat_map(|it| {
            let marks = [it.held, it.locked].map(|mark| (mark, Role::Mark));
            [(it.command, Role::Command), (it.trip, Role::Trip)].into_iter().chain(marks)
        });
        let loops = (line.loops.iter())
            .flat_map(|it| [(it.points.mode, Role::Mode), (it.points.manual, Role::Manual)]);
        let is_sensor = |point| matches!(line.catalog.kind(point), PointKind::Measured(_));
        let remote = sections.flat_map(Section::remote_points);
        let keepers: BTreeMap<_, _> = remote.filter(|&(point, _)| !is_sensor(point)).collect();
        let relays = |motor: &Motor| {
            let own = line.actuators[motor.actuator.index()].gateway;
            let conditions = motor.permissives.iter().chain(&motor.interlocks);
            let keepers = conditions.filter_map(|it| keepers.get(&it.point).copied());
            let others: Vec<_> = keepers.filter(|&keeper| keeper != own).collect();
            (!others.is_empty()).then_some((motor.command, others))
        };
        let relays: BTreeMap<_, _> = line.motors.iter().filter_map(relays).collect();
        let queue = if relays.is_empty() { Duration::ZERO } else { line.timing.max_input_age * 2 };
        let mut interlocks = BTreeMap::<_, Vec<_>>::new();
        let of_motors = line.motors.iter().flat_map(|it| &it.interlocks);
        for it in line.actuators.iter().flat_map(|it| &it.interlocks).chain(of_motors) {
            interlocks.entry(it.point).or_default().push(it.clone());
        }
        Self {
            roles: motors.chain(loops).collect(),
            interlocks,
            relays,
            chains: Chains::new(line, queue),
            batches: BTreeMap::new(),
            places: BTreeSet::new(),
            actions: BTreeMap::new(),
            look: (0, None),
            cleared: Rank::default(),
            ready: Vec::new(),
            changed_at: LocalTime::default(),
        }
    }

    pub fn take_settings(&mut self, now: LocalTime, updates: Vec<Update>) {
        for &update in &updates {
            if let Update::Value(point, setting) = update
                && self.releases(point, setting) == Some(true)
            {
                let values = BTreeMap::new();
                let batch =
                    Batch { values, came_at: now, cleared_at: None, follows: None, chain: None };
                self.batches.entry(setting.rank).or_insert(batch);
            }
        }
        updates.into_iter().for_each(|update| self.take_update(now, update));
    }

    pub fn hold_action(&mut self, now: LocalTime, action: Action) {
        let chain = self.chains.of_actions.get(&action.actuator).cloned().unwrap_or_default();
        self.actions.insert(action.id, (now, Stage::NextLook, chain));
    }

    pub fn holds_action(&self, id: &ActionId) -> bool {
        self.actions.contains_key(id)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_halt(&self, point: PointId, setting: Setting) -> bool {
        self.releases(point, setting) == Some(false)
    }

    /// Whether a write is a release or a halt, if it is either.
    fn releases(&self, point: PointId, Setting { rank, value, .. }: Setting) -> Option<bool> {
        // A value that lifts one interlock as it sets another is no halt.
        let sets_all = |all: &&Vec<Condition>| all.iter().all(|it| it.holds(value, 0.0));
        let by_role = self.roles.get(&point).map(|role| role.releases(value));
        by_role
            .or_else(|| self.interlocks.get(&point).filter(sets_all).map(|_| false))
            .filter(|_| is_a_clients(rank))
    }

    fn take_update(&mut self, now: LocalTime, update: Update) {
        match update {
            Update::Value(point, setting)
                if self.batches.contains_key(&setting.rank)
                    && self.releases(point, setting) != Some(false) =>
            {
                let last = self.ranks_of(point).rfind(|&rank| rank < setting.rank);
                if let Some(last) = last.filter(|_| self.batches.len() > MOST_BATCHES) {
                    self.remove(point, last);
                }
                self.places.insert((point, setting.rank));
                self.batches.entry(setting.rank).and_modify(|batch| {
                    batch.values.insert(point, (setting, None));
                });
            }
            Update::Value(point, setting) => {
                // Control takes only the newest, and may need to know what that repeats.
                for rank in Vec::from_iter(self.ranks_of(point)) {
                    let older = self.remove(point, rank);
                    older.into_iter().for_each(|older| self.make_ready(now, point, older));
                }
                self.make_ready(now, point, (setting, None));
            }
            Update::Issued(point, rank, issued) => {
                match self.batches.get_mut(&rank).and_then(|batch| batch.values.get_mut(&point)) {
                    Some((_, date)) => *date = Some(issued),
                    None => self.ready.push(update),
                }
            }
        }
    }

    fn ranks_of(&self, point: PointId) -> impl DoubleEndedIterator<Item = Rank> {
        self.places.range((point, Rank::default())..=(point, Rank(u64::MAX))).map(|place| place.1)
    }

    fn remove(&mut self, point: PointId, rank: Rank) -> Option<(Setting, Option<Issued>)> {
        self.places.remove(&(point, rank));
        let values = &mut self.batches.get_mut(&rank)?.values;
        let value = values.remove(&point);
        if values.is_empty() {
            self.batches.remove(&rank);
        }
        value
    }

    fn make_ready(&mut self, now: LocalTime, point: PointId, value: (Setting, Option<Issued>)) {
        let (setting, issued) = value;
        self.ready.push(Update::Value(point, setting));
        self.ready.extend(issued.map(|issued| Update::Issued(point, setting.rank, issued)));
        if is_a_clients(setting.rank) {
            self.changed_at = now;
        }
    }
}

/// What is learned of earlier writes.
impl Releases {
    /// Whether something waits for a look, and none is under way.
    pub fn wants_look(&self) -> bool {
        self.look.1.is_none()
            && (self.highest() > self.cleared
                || self.actions.values().any(|&(_, stage, _)| stage == Stage::NextLook))
    }

    /// A look begins, in place of any other. Returns its number.
    pub fn begin_look(&mut self) -> u64 {
        self.advance_actions(Stage::NextLook, Stage::ThisLook);
        self.look = (self.look.0 + 1, Some(self.highest()));
        self.look.0
    }

    pub fn end_look(&mut self, number: u64) {
        if let Some(highest) = self.look.1.take_if(|_| number == self.look.0) {
            self.cleared = self.cleared.max(highest);
            self.advance_actions(Stage::ThisLook, Stage::Batches(self.highest()));
        }
    }

    pub fn note_in_touch(&mut self, now: LocalTime) {
        let is_settled = |came_at| now - came_at >= SETTLED_AFTER;
        let settled = self.batches.iter().rfind(|(_, batch)| is_settled(batch.came_at));
        self.cleared = settled.map_or(self.cleared, |(&rank, _)| rank.max(self.cleared));
        for (_, stage, _) in self.actions.values_mut().filter(|(came_at, ..)| is_settled(*came_at))
        {
            *stage = Stage::Batches(self.cleared);
        }
    }

    /// Lets everything go on.
    pub fn give_way(&mut self, now: LocalTime) {
        while !self.batches.is_empty() {
            self.release_first(now);
        }
        for (_, stage, chain) in self.actions.values_mut() {
            (*stage, *chain) = (Stage::Batches(Rank::default()), Chain::default());
        }
    }

    fn advance_actions(&mut self, from: Stage, to: Stage) {
        self.actions.values_mut().filter(|it| it.1 == from).for_each(|it| it.1 = to);
    }

    fn highest(&self) -> Rank {
        self.batches.last_key_value().map_or(Rank::default(), |(&rank, _)| rank)
    }
}

/// What goes on.
impl Releases {
    /// The settings that control may now have.
    ///
    /// A start that reads another gateway's block also waits until that gateway `has_settings_from` the
    /// last write before it, or until a value from before that write is older than `max_age`, and so bad.
    /// However many such starts are in line, none waits for more than twice that, which the line's
    /// `action_deadline` must allow for. The wait for a [`Chain`] comes on top of that.
    pub fn poll_settings(
        &mut self,
        now: LocalTime,
        max_age: Duration,
        has_settings_from: impl Fn(GatewayId, LocalTime) -> bool,
    ) -> Vec<Update> {
        for (_, batch) in self.batches.range_mut(..=self.cleared) {
            batch.cleared_at.get_or_insert(now);
        }
        while let Some(first) = self.batches.values_mut().next()
            && let Some(cleared_at) = first.cleared_at
        {
            let since = *first.follows.get_or_insert(self.changed_at);
            let chain = first.chain.get_or_insert_with(|| {
                let chains = first.values.keys().filter_map(|it| self.chains.of_starts.get(it));
                chains.fold(Chain::default(), Chain::join)
            });
            if !chain.advance(now, &has_settings_from)
                && now - cleared_at < self.chains.longest_wait
            {
                break;
            }
            let mut relays = first.values.keys().filter_map(|it| self.relays.get(it)).flatten();
            let is_stale = now - since > max_age
                || now - cleared_at > max_age * 2 + self.chains.longest_delay();
            if !is_stale && !relays.all(|&gateway| has_settings_from(gateway, since)) {
                break;
            }
            self.release_first(now);
        }
        // A line that has been reseeded may count from lower down.
        self.cleared = self.cleared.min(self.highest());
        std::mem::take(&mut self.ready)
    }

    /// The actions that wait no longer.
    pub fn poll_actions(
        &mut self,
        now: LocalTime,
        has_settings_from: impl Fn(GatewayId, LocalTime) -> bool,
    ) -> Vec<ActionId> {
        let first = self.batches.keys().next().copied();
        let is_free = |stage| matches!(stage, Stage::Batches(it) if first.is_none_or(|at| at > it));
        let goes_on = |_: &ActionId, (came_at, stage, chain): &mut (LocalTime, Stage, Chain)| {
            is_free(*stage)
                && (chain.advance(now, &has_settings_from)
                    || now - *came_at >= self.chains.longest_wait)
        };
        self.actions.extract_if(.., goes_on).map(|(id, _)| id).collect()
    }

    fn release_first(&mut self, now: LocalTime) {
        let Some((rank, batch)) = self.batches.pop_first() else { return };
        for (point, value) in batch.values {
            self.places.remove(&(point, rank));
            self.make_ready(now, point, value);
        }
    }
}

fn is_a_clients(rank: Rank) -> bool {
    rank != Rank::default() && !rank.is_reply()
}
