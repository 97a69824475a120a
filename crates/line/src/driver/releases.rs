//! Keeps a *release* from control until control has everything that was saved before it.
//!
//! Writes reach a copy in any order. A release sets something moving on the strength of other settings:
//! a start, a reset, a change to automatic, a manual move, a setpoint, a value that lifts an interlock or
//! grants a permissive, or an action with an interlock that is no sensor. So it waits for a [look](baton_points::Request::Look) that began after it came. The rest of its
//! batch waits with it, but for halts.
//!
//! A write that began after that look would outrank the release. So the look serves all lower ranks too,
//! whenever they come, and batches go on in the order of their ranks.
//!
//! A start or an action then waits for its [chain](super::chains) to come to rest, and expires if it does
//! not. So does a setting that may start something without an order, which goes on at the deadline.
//! Meanwhile only those releases wait behind a start that are for its motor, or read that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{
    Action, ActionId, ActuatorId, Issued, Line, LocalTime, PointId, Rank, Setting, Timing, Update,
};

use super::chains::{Chain, Chains, Reach, Wait};
use super::kinds::{Kind, Kinds, Role};
use super::links::Blocks;
use super::task::Task;

/// A copy that is in touch has all that was saved so long ago, so a standby needs no looks.
const SETTLED_AFTER: Duration = Duration::from_secs(6);

/// While so many batches wait, a point's newest value takes the place of the one before it.
const MOST_BATCHES: usize = 1_024;

#[derive(Debug)]
pub(super) struct Releases {
    kinds: Kinds,
    pub chains: Chains,
    /// After so long an order has expired on any clock.
    deadline: Duration,
    batches: BTreeMap<Rank, Batch>,
    /// All the values in those.
    places: BTreeSet<(PointId, Rank)>,
    actions: BTreeMap<ActionId, HeldAction>,
    /// The number of the last look, and the highest rank that had come before it, while it lasts.
    look: (u64, Option<Rank>),
    /// The batches up to this rank need no further look.
    cleared: Rank,
    /// What control may have, and has not been given.
    ready: Vec<Update>,
    /// How many of those the chains have been told of.
    noted: usize,
}

#[derive(Debug)]
struct Batch {
    values: BTreeMap<PointId, (Setting, Option<Issued>)>,
    came_at: LocalTime,
    /// That of its releases, once it has had its look, and its other values have gone on.
    reach: Option<Reach>,
    /// Since no earlier batch has stood in its way.
    wait: Option<Wait>,
}

#[derive(Debug)]
struct HeldAction {
    actuator: ActuatorId,
    came_at: LocalTime,
    stage: Stage,
    /// When no batch stood in its way any longer, and what it has waited for since.
    wait: Option<(LocalTime, Wait)>,
}

/// What an action waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    NextLook,
    ThisLook,
    /// The batches up to this rank, which its look may have brought.
    Batches(Rank),
}

/// What arrives.
impl Releases {
    pub fn new(line: &Line) -> Self {
        let schedule = line.schedule();
        Self {
            kinds: Kinds::new(line, &schedule),
            chains: Chains::new(line, &schedule),
            deadline: line.timing.on_another_clock(line.timing.action_deadline),
            batches: BTreeMap::new(),
            places: BTreeSet::new(),
            actions: BTreeMap::new(),
            look: (0, None),
            cleared: Rank::default(),
            ready: Vec::new(),
            noted: 0,
        }
    }

    pub fn take_settings(&mut self, now: LocalTime, updates: Vec<Update>) {
        for &update in &updates {
            if let Update::Value(point, setting) = update
                && self.kind(point, setting) == Kind::Release
            {
                let batch =
                    Batch { values: BTreeMap::new(), came_at: now, reach: None, wait: None };
                self.batches.entry(setting.rank).or_insert(batch);
            }
        }
        updates.into_iter().for_each(|update| self.take_update(update));
        // A value's kind depends on the one before it, which may have come with it.
        self.batches.retain(|_, batch| !batch.values.is_empty());
    }

    pub fn hold_action(&mut self, now: LocalTime, action: Action) {
        let Action { id, actuator, .. } = action;
        self.actions
            .insert(id, HeldAction { actuator, came_at: now, stage: Stage::NextLook, wait: None });
    }

    pub fn forget_action(&mut self, id: &ActionId) {
        self.actions.remove(id);
    }

    pub fn holds_action(&self, id: &ActionId) -> bool {
        self.actions.contains_key(id)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether anything that had come by then, and is no order, still waits for its look.
    pub fn withholds_settings(&self, came_by: LocalTime) -> bool {
        let old = self.batches.values().filter(|it| it.came_at <= came_by && it.reach.is_none());
        old.flat_map(|batch| batch.values.keys()).any(|&point| self.kinds.role(point).is_none())
    }

    /// Whether a setting that control has been given is a halt to a section that still uses another value.
    pub fn is_halt(&self, point: PointId, used: Option<f64>, setting: Setting) -> bool {
        let Setting { rank, value, .. } = setting;
        is_a_clients(rank)
            && self.kinds.of_change(point, used.unwrap_or(value), value) == Kind::Halt
    }

    fn kind(&self, point: PointId, Setting { rank, value, .. }: Setting) -> Kind {
        if is_a_clients(rank) { self.kinds.of(point, value) } else { Kind::Plain }
    }

    fn take_update(&mut self, update: Update) {
        match update {
            Update::Value(point, setting)
                if self.batches.contains_key(&setting.rank)
                    && self.kind(point, setting) != Kind::Halt =>
            {
                let last = self.ranks_of(point).rfind(|&rank| rank < setting.rank);
                if let Some(last) = last.filter(|_| self.batches.len() > MOST_BATCHES) {
                    self.remove(point, last);
                }
                self.places.insert((point, setting.rank));
                self.batches.entry(setting.rank).and_modify(|batch| {
                    batch.values.insert(point, (setting, None));
                    (batch.reach, batch.wait) = (None, None);
                });
            }
            Update::Value(point, setting) => {
                self.give_up_to(point, Rank(u64::MAX));
                self.make_ready(point, (setting, None));
            }
            Update::Issued(point, rank, issued) => {
                match self.batches.get_mut(&rank).and_then(|batch| batch.values.get_mut(&point)) {
                    Some((_, date)) => *date = Some(issued),
                    None => self.ready.push(update),
                }
            }
        }
    }

    /// Control takes only the newest, and may need to know what that repeats.
    fn give_up_to(&mut self, point: PointId, last: Rank) {
        for rank in Vec::from_iter(self.ranks_of(point).filter(|&rank| rank <= last)) {
            self.remove(point, rank).into_iter().for_each(|it| self.make_ready(point, it));
        }
    }

    fn ranks_of(&self, point: PointId) -> impl DoubleEndedIterator<Item = Rank> {
        self.places.range((point, Rank::default())..=(point, Rank(u64::MAX))).map(|place| place.1)
    }

    fn remove(&mut self, point: PointId, rank: Rank) -> Option<(Setting, Option<Issued>)> {
        self.places.remove(&(point, rank));
        let Batch { values, wait, .. } = self.batches.get_mut(&rank)?;
        let value = values.remove(&point);
        if self.kinds.role(point).is_some() {
            *wait = None;
        }
        if values.is_empty() {
            self.batches.remove(&rank);
        }
        value
    }

    fn make_ready(&mut self, point: PointId, value: (Setting, Option<Issued>)) {
        let (setting, issued) = value;
        self.ready.push(Update::Value(point, setting));
        self.ready.extend(issued.map(|issued| Update::Issued(point, setting.rank, issued)));
        self.kinds.note_given(point, setting.value);
    }
}

/// What is learned of earlier writes.
impl Releases {
    /// Whether something waits for a look, and none is under way.
    pub fn wants_look(&self) -> bool {
        self.look.1.is_none()
            && (self.highest() > self.cleared
                || self.actions.values().any(|it| it.stage == Stage::NextLook))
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
        for action in self.actions.values_mut().filter(|it| is_settled(it.came_at)) {
            if !matches!(action.stage, Stage::Batches(_)) {
                action.stage = Stage::Batches(self.cleared);
            }
        }
    }

    /// A survivor has nobody to ask.
    pub fn do_without_look(&mut self) {
        let number = self.begin_look();
        self.end_look(number);
    }

    fn advance_actions(&mut self, from: Stage, to: Stage) {
        self.actions.values_mut().filter(|it| it.stage == from).for_each(|it| it.stage = to);
    }

    fn highest(&self) -> Rank {
        self.batches.last_key_value().map_or(Rank::default(), |(&rank, _)| rank)
    }
}

/// What goes on.
impl Releases {
    /// The settings that control may now have.
    pub fn poll_settings(&mut self, now: LocalTime, tasks: &[Task]) -> Vec<Update> {
        let mut held = Blocks::default();
        for rank in Vec::from_iter(self.batches.range(..=self.cleared).map(|(&rank, _)| rank)) {
            self.note_writes(tasks);
            self.advance(now, tasks, rank, &held);
            self.batches
                .get(&rank)
                .iter()
                .flat_map(|it| &it.reach)
                .for_each(|it| held.join(&it.own));
        }
        self.note_writes(tasks);
        // A line that has been reseeded may count from lower down.
        (self.cleared, self.noted) = (self.cleared.min(self.highest()), 0);
        std::mem::take(&mut self.ready)
    }

    /// The actions that wait no longer, each with when control had all that was saved before it.
    pub fn poll_actions(&mut self, now: LocalTime, tasks: &[Task]) -> Vec<(ActionId, LocalTime)> {
        let Self { actions, batches, chains, .. } = self;
        let goes_on = |_: &ActionId, action: &mut HeldAction| {
            let Stage::Batches(last) = action.stage else { return false };
            let reach = chains.reach_of_action(action.actuator);
            let is_apart =
                |batch: &Batch| batch.reach.as_ref().is_some_and(|it| !it.own.meets(&reach.all));
            if !batches.range(..=last).all(|(_, batch)| is_apart(batch)) {
                action.wait = None;
                return false;
            }
            let begin = || (now, chains.wait_of_action(action.actuator));
            chains.judge(now, tasks, &mut action.wait.get_or_insert_with(begin).1) == Chain::AtRest
        };
        let free = actions.extract_if(.., goes_on);
        free.filter_map(|(id, action)| Some((id, action.wait?.0))).collect()
    }

    /// Gives a section the values that had come by then, but as no orders, so that they start nothing.
    /// To leave manual need not be an order, so that waits on, if it is recent enough to have overtaken a write.
    pub fn give_as_records(&mut self, came_by: LocalTime, task: &Task, timing: &Timing) {
        let old = self.batches.iter().filter(|(_, batch)| batch.came_at <= came_by);
        let values = old.flat_map(|(&rank, batch)| batch.values.iter().map(move |it| (rank, it)));
        let needed = values.filter(|&(_, (&point, &(_, issued)))| {
            let is_timely = issued.is_some_and(|issued| task.is_timely(issued, timing));
            task.section.uses(point) && !(is_timely && self.kinds.is_in_manual(point))
        });
        for (rank, point) in Vec::from_iter(needed.map(|(rank, (&point, _))| (rank, point))) {
            for earlier in Vec::from_iter(self.ranks_of(point).filter(|&it| it <= rank)) {
                self.give_as_record(point, earlier);
            }
        }
    }

    /// Lets everything go on that has come, and is no order. A holder must not go on with a survivor's
    /// settings in place of the saved ones that it has fetched, and if its backers only stand in it can have no look.
    pub fn give_settings(&mut self) {
        let places = self.places.iter().filter(|&&(point, _)| self.kinds.role(point).is_none());
        for (point, rank) in Vec::from_iter(places.copied()) {
            self.give_up_to(point, rank);
        }
    }

    /// Lets go what it can of a batch that has had its look. `held` has the blocks of those that wait before it.
    fn advance(&mut self, now: LocalTime, tasks: &[Task], rank: Rank, held: &Blocks) {
        let Self { batches, chains, kinds, .. } = self;
        let Some(Batch { values, came_at, reach, wait }) = batches.get_mut(&rank) else {
            return;
        };
        let releases =
            || values.keys().copied().filter(|&it| kinds.role(it).is_some() || chains.starts(it));
        let (is_new, waited) = (reach.is_none(), now - *came_at);
        let is_next =
            !reach.get_or_insert_with(|| chains.reach_of_writes(releases())).all.meets(held);
        *wait = is_next.then(|| wait.take().unwrap_or_else(|| chains.wait_of_writes(releases())));
        let chain = wait.as_mut().map_or(Chain::Moving, |wait| chains.judge(now, tasks, wait));
        let has_expired = is_next && waited > self.deadline;
        // The batch's other releases must not expire with a start whose gateway stays away.
        let is_stuck = chain == Chain::Stuck && waited > self.deadline / 2;
        if !(chain == Chain::AtRest || is_new || has_expired || is_stuck) {
            return;
        }
        for point in Vec::from_iter(values.keys().copied()) {
            let alone = || self.chains.wait_of_writes([point].into_iter());
            let waits = self.kinds.role(point).is_some() || self.chains.starts(point);
            if chain == Chain::AtRest || !waits {
                self.remove(point, rank).into_iter().for_each(|it| self.make_ready(point, it));
            } else if has_expired
                || is_stuck && self.chains.judge(now, tasks, &mut alone()) == Chain::Stuck
            {
                self.give_as_record(point, rank);
            }
        }
    }

    /// Control takes back an order that has no date.
    fn give_as_record(&mut self, point: PointId, rank: Rank) {
        if let Some((setting, _)) = self.remove(point, rank) {
            self.make_ready(point, (setting, None));
        }
    }

    fn note_writes(&mut self, tasks: &[Task]) {
        for &update in &self.ready[self.noted..] {
            if let Update::Value(point, setting) = update
                && is_a_clients(setting.rank)
            {
                let stands = self.kinds.role(point) != Some(Role::Manual);
                self.chains.note_write(tasks, point, stands.then_some(setting.value));
            }
        }
        self.noted = self.ready.len();
    }
}

fn is_a_clients(rank: Rank) -> bool {
    rank != Rank::default() && !rank.is_reply()
}
