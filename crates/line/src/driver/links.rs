//! Which blocks read which, and take which writes. What one reads of another is a *link*.

use std::collections::BTreeMap;

use baton_model::{ActuatorId, BlockId, GatewayId, Line, Link, PointId, PointKind, Schedule};

/// Some of a line's blocks, by their positions in [`Links::blocks`].
#[derive(Clone, Debug, Default)]
pub(super) struct Blocks(Vec<u64>);

#[derive(Debug)]
pub(super) struct Links {
    /// In the order of the line's [`Schedule`].
    pub blocks: Vec<Block>,
    /// The blocks that take a write of each point.
    takers: BTreeMap<PointId, Vec<usize>>,
    /// The blocks that a write of each point may start, of those that one step need not bring all the news.
    starters: BTreeMap<PointId, Vec<usize>>,
    pub dosers: BTreeMap<ActuatorId, usize>,
}

#[derive(Debug)]
pub(super) struct Block {
    pub gateway: GatewayId,
    pub links: Vec<Link>,
    /// All that it reads, by way of any number of links.
    pub upstream: Blocks,
    /// Those of them whose writes it may not see in the step that takes them.
    pub distant: Blocks,
    /// Its `.CMD` and `.STATE`, if it is a motor that may put a start off to the step after its write.
    pub hesitant: Option<(PointId, PointId)>,
}

impl Links {
    pub fn new(line: &Line, schedule: &Schedule) -> Self {
        let (mut blocks, mut dosers) = (Vec::new(), BTreeMap::new());
        let mut takers = BTreeMap::<_, Vec<_>>::new();
        for (at, (block, follows_a_circle)) in
            schedule.blocks.iter().zip(schedule.after_circles()).enumerate()
        {
            for point in block.points.iter().copied().chain(settings_read(line, schedule, at)) {
                takers.entry(point).or_default().push(at);
            }
            let mut hesitant = None;
            match block.id {
                BlockId::Station(id) => _ = dosers.insert(id, at),
                BlockId::Motor(it) if follows_a_circle => {
                    hesitant = Some((line.motors[it].command, line.motors[it].state))
                }
                _ => {}
            }
            let links = schedule.links[at].clone();
            blocks.push(Block {
                gateway: block.gateway,
                links,
                upstream: Blocks::default(),
                distant: Blocks::default(),
                hesitant,
            });
        }
        (0..blocks.len()).for_each(|at| blocks[at].upstream = upstream(&blocks, at));
        (0..blocks.len()).for_each(|at| blocks[at].distant = distant(&blocks, at));
        Self { starters: starters(line, schedule, &blocks), blocks, takers, dosers }
    }

    pub fn takers(&self, point: PointId) -> impl Iterator<Item = usize> {
        self.takers.get(&point).into_iter().flatten().copied()
    }

    pub fn starters(&self, point: PointId) -> impl Iterator<Item = usize> {
        self.starters.get(&point).into_iter().flatten().copied()
    }
}

impl Blocks {
    pub fn contains(&self, at: usize) -> bool {
        self.0.get(at / 64).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }

    pub fn insert(&mut self, at: usize) {
        self.0.resize(self.0.len().max(at / 64 + 1), 0);
        self.0[at / 64] |= 1 << (at % 64);
    }

    pub fn join(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub fn meets(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(ours, theirs)| ours & theirs != 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len() * 64).filter(|&at| self.contains(at))
    }
}

/// The blocks before `of` have theirs already, so no search goes on through those.
fn upstream(blocks: &[Block], of: usize) -> Blocks {
    let (mut found, mut open) = (Blocks::default(), vec![of]);
    while let Some(at) = open.pop() {
        for &Link { source, .. } in &blocks[at].links {
            if !found.contains(source) {
                found.insert(source);
                if source < of { found.join(&blocks[source].upstream) } else { open.push(source) }
            }
        }
    }
    found
}

/// The blocks before `of` have theirs already, and every link that does not lag is from one of those.
fn distant(blocks: &[Block], of: usize) -> Blocks {
    let mut found = Blocks::default();
    for &Link { source, lags, .. } in &blocks[of].links {
        if lags || blocks[source].hesitant.is_some() {
            found.insert(source);
            found.join(&blocks[source].upstream);
        } else {
            found.join(&blocks[source].distant);
        }
    }
    found
}

/// The written points that a block reads, other than by a link.
fn settings_read(line: &Line, schedule: &Schedule, at: usize) -> impl Iterator<Item = PointId> {
    schedule.blocks[at].readings.iter().map(|it| it.point).filter(move |&point| {
        line.catalog.kind(point) == PointKind::Written
            && schedule.links[at].iter().all(|link| link.reading.point != point)
    })
}

/// A command starts a motor. Any setting that reaches it may start one in automatic, or have a program start something.
///
/// Nearly every program is in a circle with the motors that it runs, and goes by their last states as its author
/// expects. So its settings wait only for other gateways.
fn starters(line: &Line, schedule: &Schedule, blocks: &[Block]) -> BTreeMap<PointId, Vec<usize>> {
    let mut starters = BTreeMap::<_, Vec<_>>::new();
    let is_program = |at: usize| matches!(schedule.blocks[at].id, BlockId::Program(_));
    for (at, _) in schedule.after_lags().into_iter().enumerate().filter(|it| it.1) {
        let Block { gateway, links, upstream, .. } = &blocks[at];
        let is_remote = upstream.iter().any(|it| blocks[it].gateway != *gateway);
        let starts_by_itself = match schedule.blocks[at].id {
            BlockId::Motor(motor) => {
                let motor = &line.motors[motor];
                starters.entry(motor.command).or_default().push(at);
                let commands =
                    |it: &Link| is_program(it.source) && it.reading.point == motor.command;
                motor.auto.is_some() || is_remote && links.iter().any(commands)
            }
            _ => is_program(at) && is_remote,
        };
        if starts_by_itself {
            for point in
                upstream.iter().chain([at]).flat_map(|it| settings_read(line, schedule, it))
            {
                starters.entry(point).or_default().push(at);
            }
        }
    }
    starters
}
