//! One step carries a write along a *chain* of [links](super::links), but for those that lag: between gateways, and
//! round a circle. So a start or a dose that has such a link in its chain waits until that has *settled*: each block
//! in it has taken the earlier writes, and what its links show. No write is held back meanwhile.
//!
//! That is read off the committed states, so a chain in which nothing is happening holds nothing up.
//!
//! See `journal/decisions/blocks-run-in-order.md`.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_control::{GRACE_S, State};
use baton_model::{
    ActuatorId, Command, GatewayId, Line, Link, LocalTime, PointId, Writer, Writes, as_shown,
};

use super::lineage::Named;
use super::links::{Block, Blocks, Links};
use super::task::Task;

/// Counts the entries that control has been given. Unlike their positions, it counts a survivor's writes too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

#[derive(Debug)]
pub(super) struct Chains {
    links: Links,
    pub moment: Moment,
    /// By block.
    written: Vec<Moment>,
    /// By block: the starts that no committed step has yet carried out or refused.
    starts: BTreeMap<usize, Wait>,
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
    /// That of the last step which took every entry.
    moment: Option<Moment>,
    /// When the last step was made, or else when we began to hold the line.
    stepped_at: LocalTime,
}

/// A start or a dose that waits. Later writes add nothing to that, or a stream of them would starve it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    block: usize,
    moment: Moment,
    /// How many times each gateway of its chain has committed a step since all had the writes, and when that last was.
    rounds: Option<(usize, LocalTime)>,
    has_settled: bool,
}

/// What happens to the blocks.
impl Chains {
    pub fn new(line: &Line) -> Self {
        let (links, timing) = (Links::new(line), line.timing);
        let doubted_for = timing.max_input_age + Duration::from_secs_f64(GRACE_S) + timing.cycle;
        Self {
            moment: Moment::default(),
            written: vec![Moment::default(); links.blocks.len()],
            starts: BTreeMap::new(),
            progress: vec![Progress::default(); line.gateways.len()],
            restless: OnceCell::new(),
            gone_after: timing.on_another_clock(doubted_for),
            links,
        }
    }

    pub fn note_writes(&mut self, writes: &Writes) {
        for entry in writes.settings.chunk_by(|a, b| a.1.position == b.1.position) {
            let clients = entry.iter().filter(|it| it.1.writer != Writer::Control);
            self.note_write(clients.map(|it| (it.0, it.1.value)));
        }
    }

    /// Control has been given one write of a client's.
    pub fn note_write(&mut self, values: impl Iterator<Item = (PointId, f64)>) {
        self.moment.0 += 1;
        for (point, value) in values {
            for at in self.links.takers(point) {
                self.written[at] = self.moment;
            }
            if let Some(&at) = self.links.motors.get(&point) {
                self.note_command(at, Command::of(value));
            }
        }
    }

    /// A client may repeat a start faster than its chain can settle.
    fn note_command(&mut self, at: usize, command: Command) {
        let waiting = self.starts.remove(&at).filter(|it| !it.has_settled);
        if command != Command::Stop {
            self.starts.insert(at, waiting.unwrap_or(self.wait_from_now(at)));
        }
    }

    pub fn note_commit(&mut self, task: &Task, gateway: GatewayId, committed: &Named) {
        let Progress { states, moment, stepped_at } = &mut self.progress[gateway.index()];
        *states = [states[1].take(), Some(committed.state.clone())];
        *moment = committed.moment.or(*moment);
        *stepped_at = committed.made_at.unwrap_or_default().max(*stepped_at);
        let Links { blocks, motors, .. } = &self.links;
        self.starts.retain(|&at, wait| {
            let waits =
                || task.section.waiting(&committed.state).any(|it| motors.get(&it) == Some(&at));
            blocks[at].gateway != gateway || committed.moment < Some(wait.moment) || waits()
        });
        self.restless.take();
    }

    /// A gateway that is still driven under an earlier revision is not gone, though its blocks show nothing here.
    pub fn note_step(&mut self, gateway: GatewayId, now: LocalTime) {
        self.progress[gateway.index()].stepped_at = now;
    }

    /// The `.CMD` of each of a gateway's motors that may have to wait for other blocks.
    pub fn chained_motors(&self, gateway: GatewayId) -> Vec<PointId> {
        let is_chained = |it: &Block| it.gateway == gateway && it.distant.iter().next().is_some();
        let motors = self.links.motors.iter().filter(|it| is_chained(&self.links.blocks[*it.1]));
        motors.map(|it| *it.0).collect()
    }

    /// A copy that does not hold the line knows nothing of its chains.
    pub fn stand_by(&mut self, now: LocalTime) {
        self.progress.fill(Progress { stepped_at: now, ..Progress::default() });
        self.restless.take();
    }
}

/// What starts and doses wait for.
impl Chains {
    /// The `.CMD` of each motor that must not start in this gateway's next step.
    pub fn unsettled(
        &mut self,
        now: LocalTime,
        tasks: &[Task],
        gateway: GatewayId,
    ) -> Vec<PointId> {
        let ours =
            self.links.motors.iter().filter(|it| self.links.blocks[*it.1].gateway == gateway);
        let mut motors = Vec::from_iter(ours.map(|(&command, &at)| (command, at)));
        let waiting = OnceCell::new();
        motors.retain(|&(command, at)| {
            let known = self.starts.get(&at).copied();
            let mut wait = known.unwrap_or(self.wait_from_now(at));
            self.judge(now, tasks, &mut wait, &self.links.blocks[at].distant);
            if known.is_some()
                || waiting.get_or_init(|| tasks[gateway.index()].waiting()).contains(&command)
            {
                self.starts.insert(at, wait);
            }
            !wait.has_settled
        });
        motors.into_iter().map(|(command, _)| command).collect()
    }

    /// A dose has come, after all the writes that precede it.
    pub fn begin_dose(&mut self, actuator: ActuatorId) -> Option<Wait> {
        self.moment.0 += 1;
        Some(self.wait_from_now(*self.links.dosers.get(&actuator)?))
    }

    /// A dose is no part of a step, so its own block, and all that this reads, must have committed what they make of those.
    pub fn frees_dose(&self, now: LocalTime, tasks: &[Task], wait: &mut Wait) -> bool {
        let mut awaited = self.links.blocks[wait.block].upstream.clone();
        awaited.insert(wait.block);
        self.judge(now, tasks, wait, &awaited);
        let gateway = self.links.blocks[wait.block].gateway;
        wait.has_settled &= self.progress[gateway.index()].moment >= Some(wait.moment);
        wait.has_settled
    }

    fn wait_from_now(&self, block: usize) -> Wait {
        Wait { block, moment: self.moment, rounds: None, has_settled: false }
    }

    /// The `awaited` blocks must have committed the earlier writes. The next step takes care of the others.
    fn judge(&self, now: LocalTime, tasks: &[Task], wait: &mut Wait, awaited: &Blocks) {
        if wait.has_settled {
            return;
        }
        let blocks = &self.links.blocks;
        let is_present = |&at: &usize| !self.is_gone(now, blocks[at].gateway);
        if !awaited.iter().filter(is_present).all(|at| self.has_taken_writes(at, wait)) {
            (wait.rounds, wait.has_settled) = (None, false);
            return;
        }
        // Even a block that runs just before it may find another gateway's value too old to take.
        let mut chain = blocks[wait.block].upstream.clone();
        chain.join(awaited);
        let present = || chain.iter().filter(is_present);
        let (rounds, since) = wait.rounds.get_or_insert((0, now));
        if present().all(|at| self.progress[blocks[at].gateway.index()].stepped_at > *since) {
            (*rounds, *since) = (*rounds + 1, now);
        }
        let lagging = present().filter(|&at| blocks[at].links.iter().any(|it| it.lags));
        let restless = self.restless.get_or_init(|| self.find_restless(now, tasks));
        wait.has_settled = !chain.meets(&restless.undecided)
            && (!chain.meets(&restless.behind) || *rounds >= lagging.count());
    }

    fn has_taken_writes(&self, at: usize, wait: &Wait) -> bool {
        let Block { gateway, upstream, .. } = &self.links.blocks[at];
        // Of one batch's starts, those that are read go first. In a circle, those that run first do.
        let is_first = at < wait.block || !upstream.contains(wait.block);
        let is_earlier =
            |it: &Wait| it.moment < wait.moment || it.moment == wait.moment && is_first;
        self.progress[gateway.index()].moment >= Some(self.written[at].min(wait.moment))
            && !self.starts.get(&at).is_some_and(is_earlier)
    }

    fn is_gone(&self, now: LocalTime, gateway: GatewayId) -> bool {
        now - self.progress[gateway.index()].stepped_at > self.gone_after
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
