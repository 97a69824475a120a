//! Which blocks read which. A condition on another block's point is a *link*.

use std::collections::BTreeMap;

use baton_model::{ActuatorId, Condition, GatewayId, Line, PointId, PointKind, Remote, Target};

/// Some of a line's blocks, by their positions in [`Links::blocks`].
#[derive(Clone, Debug, Default)]
pub(super) struct Blocks(Vec<u64>);

#[derive(Debug)]
pub(super) struct Links {
    /// Motors, cascades of loops, actuators that take actions, and the alarms that any block reads.
    pub blocks: Vec<Block>,
    /// The blocks that take a write of each point.
    takers: BTreeMap<PointId, Vec<usize>>,
    /// By each motor's `.CMD`.
    pub motors: BTreeMap<PointId, usize>,
    /// Each motor's `.CMD` and `.STATE`.
    pub motor_points: Vec<(PointId, PointId)>,
    pub dosers: BTreeMap<ActuatorId, usize>,
}

#[derive(Debug)]
pub(super) struct Block {
    pub gateway: GatewayId,
    pub links: Vec<Link>,
    /// All that it reads, by way of any number of links.
    pub upstream: Blocks,
}

#[derive(Debug)]
pub(super) struct Link {
    /// The block that is read.
    pub source: usize,
    condition: Condition,
    deadband: f64,
}

/// A block as the file has it: its gateway, its own points, and its conditions with their deadbands.
type Described<'a> = (GatewayId, Vec<PointId>, Vec<(&'a Condition, f64)>);

impl Links {
    pub fn new(line: &Line) -> Self {
        let dosers = || (0..).map(ActuatorId).zip(&line.actuators).filter(|(_, it)| it.actions);
        let described: Vec<Described<'_>> = (motors(line))
            .chain(dosers().map(|(_, it)| (it.gateway, Vec::new(), plain(&it.interlocks))))
            .chain(cascades(line))
            .chain(alarms(line))
            .collect();
        let owned = described.iter().enumerate();
        let owned = owned.flat_map(|(at, (_, points, _))| points.iter().map(move |&it| (it, at)));
        let owners: BTreeMap<_, _> = owned.collect();
        let keepers: BTreeMap<_, _> = line.keepers().collect();
        let mut takers: BTreeMap<_, _> = owners.iter().map(|(&it, &at)| (it, vec![at])).collect();
        let mut blocks = Vec::new();
        for (at, (gateway, _, conditions)) in described.into_iter().enumerate() {
            let mut links = Vec::new();
            for (condition, deadband) in conditions {
                let point = condition.point;
                if keepers.contains_key(&point) {
                    links.push(Link {
                        source: owners[&point],
                        condition: condition.clone(),
                        deadband,
                    });
                } else if line.catalog.kind(point) == PointKind::Written {
                    takers.entry(point).or_default().push(at);
                }
            }
            blocks.push(Block { gateway, links, upstream: Blocks::default() });
        }
        (0..blocks.len()).for_each(|at| blocks[at].upstream = upstream(&blocks, at));
        Self {
            blocks,
            takers,
            motors: line.motors.iter().map(|it| it.command).zip(0..).collect(),
            motor_points: line.motors.iter().map(|it| (it.command, it.state)).collect(),
            dosers: dosers().map(|(id, _)| id).zip(line.motors.len()..).collect(),
        }
    }

    pub fn takers(&self, point: PointId) -> impl Iterator<Item = usize> {
        self.takers.get(&point).into_iter().flatten().copied()
    }
}

impl Link {
    pub fn point(&self) -> PointId {
        self.condition.point
    }

    /// All that its reader makes of a value.
    pub fn verdict(&self, value: f64) -> [bool; 2] {
        [0.0, self.deadband].map(|deadband| self.condition.holds(value, deadband))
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

fn plain<'a>(conditions: impl IntoIterator<Item = &'a Condition>) -> Vec<(&'a Condition, f64)> {
    conditions.into_iter().map(|it| (it, 0.0)).collect()
}

fn motors(line: &Line) -> impl Iterator<Item = Described<'_>> {
    line.motors.iter().map(|it| {
        let feedback = it.confirmation.iter().map(|it| &it.when);
        let conditions = plain(it.permissives.iter().chain(&it.interlocks).chain(feedback));
        (line.actuators[it.actuator.index()].gateway, it.kept_points().collect(), conditions)
    })
}

/// The loops of a cascade settle together, in one step.
fn cascades(line: &Line) -> impl Iterator<Item = Described<'_>> {
    let outermost = line.loops.iter().filter(|it| !matches!(it.remote, Some(Remote::Outer)));
    outermost.map(|outer| {
        let loops = std::iter::successors(Some(outer), |it| match it.target {
            Target::Inner(at) => Some(&line.loops[at]),
            Target::Legs(_) => None,
        });
        let points = loops
            .clone()
            .flat_map(|it| it.kept_points().chain(it.settings()).chain([it.points.manual]));
        let conditions = plain(loops.flat_map(|it| &it.tracking).flat_map(|it| &it.when));
        (line.actuators[outer.actuator.index()].gateway, points.collect(), conditions)
    })
}

fn alarms(line: &Line) -> impl Iterator<Item = Described<'_>> {
    let watched = line.alarms.iter().zip(line.watched_alarms()).filter(|&(_, is)| is);
    watched.map(|(it, _)| {
        let mut conditions = plain(&it.unless);
        conditions.push((&it.when, it.deadband));
        (it.gateway, it.points().into(), conditions)
    })
}
