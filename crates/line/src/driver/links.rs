//! Which blocks read which, and take which writes. What one reads of another is a *link*.

use std::collections::BTreeMap;

use baton_model::{ActuatorId, BlockId, GatewayId, Line, Link, PointId, PointKind, Schedule};

/// Some of a line's blocks, by their positions in [`Links::blocks`].
#[derive(Clone, Debug, Default)]
pub(super) struct Blocks(Vec<u64>);

#[derive(Debug, Default)]
pub(super) struct Links {
    /// In the order of the line's [`Schedule`].
    pub blocks: Vec<Block>,
    /// Each point with each block that takes a write of it, in order.
    takers: Vec<(PointId, u32)>,
    /// Those points by id, so that any other needs no search.
    is_taken: fixedbitset::FixedBitSet,
    /// By their `.CMD`, the motors that one step need not bring all the news.
    pub motors: BTreeMap<PointId, usize>,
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
}

impl Links {
    pub fn new(line: &Line) -> Self {
        let schedule = line.schedule();
        let mut all = Self::default();
        for (at, (block, lags)) in schedule.blocks.iter().zip(schedule.after_lags()).enumerate() {
            for point in block.points.iter().copied().chain(settings_read(line, &schedule, at)) {
                all.takers.push((point, at as u32));
                all.is_taken.grow_and_insert(point.index());
            }
            match block.id {
                BlockId::Station(id) => _ = all.dosers.insert(id, at),
                BlockId::Motor(it) if lags => _ = all.motors.insert(line.motors[it].command, at),
                _ => {}
            }
            let (links, (upstream, distant)) = (schedule.links[at].clone(), Default::default());
            all.blocks.push(Block { gateway: block.gateway, links, upstream, distant });
        }
        all.takers.sort_unstable();
        all.takers.shrink_to_fit();
        all.blocks.shrink_to_fit();
        let blocks = &mut all.blocks;
        for at in 0..blocks.len() {
            blocks[at].upstream = upstream(blocks, at);
        }
        let hesitant = schedule.after_circles();
        for at in 0..blocks.len() {
            blocks[at].distant = distant(blocks, &hesitant, at);
        }
        all
    }

    pub fn takers(&self, point: PointId) -> impl Iterator<Item = usize> {
        let takers = if self.is_taken.contains(point.index()) { &self.takers[..] } else { &[] };
        let later = &takers[takers.partition_point(|it| it.0 < point)..];
        later.iter().take_while(move |it| it.0 == point).map(|it| it.1 as usize)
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
        for (ours, theirs) in self.0.iter_mut().zip(&other.0) {
            *ours |= theirs;
        }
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
/// A motor that is `hesitant` may put a start off to the step after its write.
fn distant(blocks: &[Block], hesitant: &[bool], of: usize) -> Blocks {
    let mut found = Blocks::default();
    for &Link { source, lags, .. } in &blocks[of].links {
        if lags || hesitant[source] {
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
