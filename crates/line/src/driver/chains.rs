//! One step carries a write along a *chain* of [links](super::links), but for those that lag: between gateways, and
//! round a circle. So a start or an action that has such a link in its chain waits until its chain is *at rest*: each block in it has taken the earlier writes, and what its links show.
//!
//! That is read off the committed states, so a chain in which nothing is happening holds nothing up.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_control::{GRACE_S, MotorState, State};
use baton_model::{
    ActuatorId, Command, GatewayId, Line, Link, LocalTime, PointId, Schedule, as_shown,
};

use super::lineage::Named;
use super::links::{Block, Blocks, Links};
use super::task::Task;

/// Counts the writes that control has been given. Unlike a time, it tells whether a step came after one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

#[derive(Debug)]
pub(super) struct Chains {
    links: Links,
    pub moment: Moment,
    /// By block.
    written: Vec<Moment>,
    /// By gateway.
    progress: Vec<Progress>,
    /// The blocks that have yet to take what a link shows. It stands until the next commit.
    restless: OnceCell<Restless>,
    /// By then, whatever reads a silent gateway's block has assumed the worst of it.
    gone_after: Duration,
}

#[derive(Debug, Default)]
struct Restless {
    /// A condition of theirs will come out otherwise.
    undecided: Blocks,
    /// A value that goes into their arithmetic has changed. Noise alone may keep that so for ever.
    behind: Blocks,
}

/// What a gateway has committed since we have held the line.
#[derive(Clone, Debug, Default)]
struct Progress {
    /// The last two states, the older first.
    states: [Option<Arc<State>>; 2],
    /// The moments of the last two steps that took all settings.
    moments: [Option<Moment>; 2],
    /// When the last step was made, or else when we began to hold the line.
    stepped_at: LocalTime,
}

/// The blocks that some orders are for, and those together with all that they read.
#[derive(Clone, Debug, Default)]
pub(super) struct Reach {
    pub own: Blocks,
    pub all: Blocks,
}

/// What some orders wait for. Later writes add nothing to it, or a stream of them would starve the orders.
#[derive(Clone, Debug, Default)]
pub(super) struct Wait {
    blocks: Blocks,
    /// For each gateway of those: the last write that it must take, and whether an order is for it.
    gateways: BTreeMap<GatewayId, (Moment, bool)>,
    /// The motors among them that may put a start off to the step after its write.
    motors: Vec<(usize, Moment)>,
    /// After so many more rounds, in which each of those gateways commits a step, the writes have passed every lag.
    rounds: usize,
    round_began: Option<LocalTime>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Chain {
    AtRest,
    Moving,
    /// It cannot come to rest, since the order's own gateway is gone.
    Stuck,
}

/// What happens to the blocks.
impl Chains {
    pub fn new(line: &Line, schedule: &Schedule) -> Self {
        let (links, timing) = (Links::new(line, schedule), line.timing);
        let doubted_for = timing.max_input_age + Duration::from_secs_f64(GRACE_S) + timing.cycle;
        Self {
            moment: Moment::default(),
            written: vec![Moment::default(); links.blocks.len()],
            progress: vec![Progress::default(); line.gateways.len()],
            restless: OnceCell::new(),
            gone_after: timing.on_another_clock(doubted_for),
            links,
        }
    }

    /// Control is being given a client's write. `standing` is its value, unless that acts each time it is written.
    ///
    /// One that only repeats what is in use sets nothing moving. Clients may repeat their commands, and a copy
    /// that catches up all the old ones, faster than a circle of motors could come to rest after each.
    pub fn note_write(&mut self, tasks: &[Task], point: PointId, standing: Option<f64>) {
        self.moment.0 += 1;
        for at in self.links.takers(point) {
            let gateway = self.links.blocks[at].gateway.index();
            let Progress { states: [_, last], moments, .. } = &self.progress[gateway];
            let current = last.as_ref().filter(|_| moments[1] >= Some(self.written[at]));
            let used = current.and_then(|state| tasks[gateway].section.read(state, point));
            if used.is_none() || used != standing {
                self.written[at] = self.moment;
            }
        }
    }

    pub fn note_commit(&mut self, gateway: GatewayId, committed: &Named) {
        let Progress { states, moments, stepped_at } = &mut self.progress[gateway.index()];
        *states = [states[1].take(), Some(committed.state.clone())];
        if committed.has_all_settings {
            *moments = [moments[1], Some(committed.moment)];
        }
        *stepped_at = committed.made_at.unwrap_or_default().max(*stepped_at);
        self.restless.take();
    }

    /// A copy that does not hold the line knows nothing of its chains.
    pub fn stand_by(&mut self, now: LocalTime) {
        self.progress.fill(Progress { stepped_at: now, ..Progress::default() });
        self.restless.take();
    }
}

/// What orders wait for.
impl Chains {
    pub fn reach_of_writes(&self, points: impl Iterator<Item = PointId>) -> Reach {
        self.reach(
            points.flat_map(|point| self.links.takers(point).chain(self.links.starters(point))),
        )
    }

    pub fn reach_of_action(&self, actuator: ActuatorId) -> Reach {
        self.reach(self.links.dosers.get(&actuator).copied().into_iter())
    }

    /// Whether a write of this point waits for some chain.
    pub fn starts(&self, point: PointId) -> bool {
        self.links.starters(point).next().is_some()
    }

    pub fn wait_of_writes(&self, points: impl Iterator<Item = PointId>) -> Wait {
        self.wait(points.flat_map(|point| self.links.starters(point)), |it| &it.distant)
    }

    /// A dose is no part of a step, so all that it reads must have taken their writes.
    pub fn wait_of_action(&self, actuator: ActuatorId) -> Wait {
        let doser = self.links.dosers.get(&actuator).copied();
        self.wait(doser.into_iter().filter(|&at| !self.links.blocks[at].links.is_empty()), |it| {
            &it.upstream
        })
    }

    pub fn judge(&self, now: LocalTime, tasks: &[Task], wait: &mut Wait) -> Chain {
        let mut is_taken = true;
        for (&gateway, &(written, is_own)) in &wait.gateways {
            match self.is_gone(now, gateway) {
                true if is_own => return Chain::Stuck,
                true => {}
                false => is_taken &= self.progress[gateway.index()].moments[1] >= Some(written),
            }
        }
        if is_taken {
            self.count_round(now, wait);
        }
        let restless = || self.restless.get_or_init(|| self.find_restless(now, tasks));
        let is_at_rest = wait.gateways.is_empty()
            || is_taken
                && !wait.motors.iter().any(|&it| self.may_yet_start(now, tasks, it))
                && !wait.blocks.meets(&restless().undecided)
                && (wait.rounds == 0 || !wait.blocks.meets(&restless().behind));
        if is_at_rest { Chain::AtRest } else { Chain::Moving }
    }

    fn count_round(&self, now: LocalTime, wait: &mut Wait) {
        let began = *wait.round_began.get_or_insert(now);
        let has_stepped =
            |&it: &GatewayId| self.progress[it.index()].stepped_at > began || self.is_gone(now, it);
        if wait.gateways.keys().all(has_stepped) {
            (wait.rounds, wait.round_began) = (wait.rounds.saturating_sub(1), Some(now));
        }
    }

    fn is_gone(&self, now: LocalTime, gateway: GatewayId) -> bool {
        now - self.progress[gateway.index()].stepped_at > self.gone_after
    }

    fn may_yet_start(
        &self,
        now: LocalTime,
        tasks: &[Task],
        (at, written): (usize, Moment),
    ) -> bool {
        let Block { gateway, hesitant: Some((command, state)), .. } = self.links.blocks[at] else {
            return false;
        };
        let Progress { states: [_, last], moments, .. } = &self.progress[gateway.index()];
        let read = |point| tasks[gateway.index()].section.read(last.as_ref()?, point);
        let state = read(state).and_then(MotorState::of);
        moments[0] < Some(written)
            && !self.is_gone(now, gateway)
            && read(command).map(Command::of) != Some(Command::Stop)
            && !matches!(state, Some(MotorState::Running | MotorState::Starting))
    }

    fn reach(&self, blocks: impl Iterator<Item = usize>) -> Reach {
        let mut reach = Reach::default();
        for at in blocks {
            reach.own.insert(at);
            reach.all.insert(at);
            reach.all.join(&self.links.blocks[at].upstream);
        }
        reach
    }

    fn wait(
        &self,
        ordered: impl Iterator<Item = usize>,
        awaited_by: fn(&Block) -> &Blocks,
    ) -> Wait {
        let (mut wait, mut awaited) = (Wait::default(), Blocks::default());
        for at in ordered {
            awaited.join(awaited_by(&self.links.blocks[at]));
            wait.blocks.insert(at);
            wait.blocks.join(&self.links.blocks[at].upstream);
            wait.gateways.insert(self.links.blocks[at].gateway, (Moment::default(), true));
        }
        for at in awaited.iter() {
            let Block { gateway, hesitant, .. } = &self.links.blocks[at];
            let (written, _) = wait.gateways.entry(*gateway).or_default();
            *written = self.written[at].max(*written);
            let has_had_two = self.progress[gateway.index()].moments[0] >= Some(self.written[at]);
            if hesitant.is_some() && !has_had_two {
                wait.motors.push((at, self.written[at]));
            }
        }
        let lags = |&at: &usize| self.links.blocks[at].links.iter().any(|it| it.lags);
        wait.rounds = wait.blocks.iter().filter(lags).count();
        wait
    }

    fn find_restless(&self, now: LocalTime, tasks: &[Task]) -> Restless {
        let mut restless = Restless::default();
        let blocks = self.links.blocks.iter().enumerate();
        for (at, block) in blocks.filter(|(_, it)| !self.is_gone(now, it.gateway)) {
            for link in block.links.iter().filter(|it| it.lags && !self.has_taken(tasks, block, it))
            {
                match link.reading.test {
                    Some(_) => restless.undecided.insert(at),
                    None => restless.behind.insert(at),
                }
            }
        }
        restless
    }

    /// Whether a block's last committed step went by what the link's source now shows.
    fn has_taken(&self, tasks: &[Task], reader: &Block, link: &Link) -> bool {
        let [ours, theirs] =
            [reader, &self.links.blocks[link.source]].map(|block| block.gateway.index());
        let read = |gateway: usize, position: usize| {
            let state = self.progress[gateway].states[position].as_ref()?;
            Some(tasks[gateway].section.read(state, link.reading.point))
        };
        let setting =
            |point| tasks[ours].section.read(self.progress[ours].states[1].as_ref()?, point);
        let made_of = |value| link.reading.test.map(|it| it.verdict(value, setting)).ok_or(value);
        let verdict = |read: Option<Option<f64>>| read.map(|it| it.map(made_of));
        if ours == theirs {
            return verdict(read(ours, 0)) == verdict(read(ours, 1));
        }
        let as_sent = read(theirs, 1).map(|it| it.map(|value| as_shown(value as f32)));
        self.progress[ours].stepped_at - self.progress[theirs].stepped_at > self.gone_after
            || verdict(read(ours, 1)) == verdict(as_sent)
    }
}
