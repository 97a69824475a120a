//! The order in which blocks run: each after those of its gateway that it reads.
//!
//! So one step carries a change through any number of blocks behind one gateway. Only a value that comes from
//! behind another, or goes round a circle, is that of an earlier step.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::DfsPostOrder;

use crate::{BlockId, Described, GatewayId, Line, PointId, Reading};

/// A line's blocks, in an order in which each gateway runs its own. Alarms that no block reads are left
/// out: they run last.
#[derive(Debug)]
pub struct Schedule {
    /// The blocks.
    pub blocks: Vec<Described>,
    /// For each, what it reads of the others.
    pub links: Vec<Vec<Link>>,
}

/// What one block reads of another, or is told by a program.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// The other's position in the [`Schedule`].
    pub source: usize,
    /// Its point.
    pub reading: Reading,
    /// Whether the reader has the value of an earlier step.
    pub lags: bool,
}

impl Schedule {
    /// For each block, whether a change may take more than one step to reach it from a block that it reads, however indirectly.
    pub fn after_lags(&self) -> Vec<bool> {
        self.downstream_of(|link, _| link.lags)
    }

    /// The same, if only circles behind its own gateway count.
    pub fn after_circles(&self) -> Vec<bool> {
        self.downstream_of(|link, is_local| link.lags && is_local)
    }

    /// The same, if only what comes from behind another gateway counts.
    pub fn after_gateways(&self) -> Vec<bool> {
        self.downstream_of(|_, is_local| !is_local)
    }

    /// The gateway of each stretch of the row of blocks that crosses most often on its way to a motor or a station.
    pub fn longest_row(&self) -> Vec<GatewayId> {
        let mut graph = DiGraph::<(), ()>::new();
        for _ in self.blocks.iter() {
            graph.add_node(());
        }
        for (links, reader) in self.links.iter().zip(0..) {
            graph.extend_with_edges(links.iter().map(|it| (reader, it.source as u32)));
        }
        // A source that has no row yet closes a circle.
        let (mut rows, mut search) =
            (vec![Vec::new(); self.blocks.len()], DfsPostOrder::empty(&graph));
        for start in graph.node_indices() {
            search.move_to(start);
            while let Some(at) = search.next(&graph).map(NodeIndex::index) {
                let gateway = self.blocks[at].gateway;
                let before = self.links[at].iter().map(|it| rows[it.source].as_slice());
                let before = before.map(|it| it.strip_suffix(&[gateway]).unwrap_or(it));
                rows[at] =
                    [before.max_by_key(|it| it.len()).unwrap_or_default(), &[gateway]].concat();
            }
        }
        let may_wait = |it: &Described| matches!(it.id, BlockId::Motor(_) | BlockId::Station(_));
        let rows = rows.into_iter().zip(&self.blocks).filter(|it| may_wait(it.1));
        rows.map(|it| it.0).max_by_key(Vec::len).unwrap_or_default()
    }

    fn downstream_of(&self, counts: impl Fn(&Link, bool) -> bool) -> Vec<bool> {
        let mut found: Vec<bool> = Vec::new();
        for (block, links) in self.blocks.iter().zip(&self.links) {
            found.push(links.iter().any(|link| {
                let is_local = self.blocks[link.source].gateway == block.gateway;
                counts(link, is_local) || !link.lags && found[link.source]
            }));
        }
        found
    }
}

impl Line {
    /// As much of the [schedule](Self::schedule) as one gateway's section needs. A partner's is empty.
    pub fn schedule_for(&self, gateway: GatewayId) -> Schedule {
        match self.gateways[gateway.index()].partner_of {
            Some(_) => Schedule { blocks: Vec::new(), links: Vec::new() },
            None => self.schedule(),
        }
    }

    /// Works out the order in which the blocks run.
    pub fn schedule(&self) -> Schedule {
        let watched = self.watched_alarms();
        let is_read = |it: &Described| !matches!(it.id, BlockId::Alarm(at) if !watched[at]);
        let mut blocks = Vec::from_iter(self.every_block().filter(is_read));
        blocks.sort_by_key(|it| it.id);
        let links = self.links(&blocks).into_iter().zip(&blocks).map(|(links, reader)| {
            let sources = links.into_iter().map(|it| it.source);
            sources.filter(|&it| blocks[it].gateway == reader.gateway).collect()
        });
        let order = order(&Vec::from_iter(links));
        let turns = BTreeMap::from_iter(order.into_iter().map(|at| blocks[at].id).zip(0..));
        blocks.sort_by_key(|it| turns[&it.id]);
        Schedule { links: self.links(&blocks), blocks }
    }

    /// The links of blocks that run in this order.
    fn links(&self, blocks: &[Described]) -> Vec<Vec<Link>> {
        let kept: BTreeSet<_> = self.keepers().map(|(point, _)| point).collect();
        let numbered = || blocks.iter().zip(0..);
        let owned = numbered().flat_map(|(it, at)| it.points.iter().map(move |&point| (point, at)));
        let mut owners: BTreeMap<PointId, usize> = owned.collect();
        let mut links = vec![Vec::new(); blocks.len()];
        let mut link = |reader: usize, source: usize, reading| {
            let lags = source >= reader || blocks[source].gateway != blocks[reader].gateway;
            // What a program has assigned in its last scan is its own memory.
            if source != reader
                || !matches!(blocks[reader].id, BlockId::Program(_) | BlockId::Batch(_))
            {
                links[reader].push(Link { source, reading, lags });
            }
        };
        for (block, at) in numbered() {
            let assigned = match block.id {
                BlockId::Program(it) => Vec::from_iter(self.programs[it].assigned_points()),
                BlockId::Batch(it) => {
                    let unit = &self.batch_units[it];
                    let borrowed = unit.phases.iter().filter(|phase| phase.unit != unit.name);
                    // So whatever reads another unit's phase runs after each batch that can work that.
                    let states = borrowed.map(|phase| phase.state);
                    Vec::from_iter(unit.assigned_points().into_iter().chain(states))
                }
                _ => continue,
            };
            for point in assigned {
                link(*owners.entry(point).or_insert(at), at, Reading { point, test: None });
            }
        }
        for (block, at) in numbered() {
            for &reading in block.readings.iter().filter(|it| kept.contains(&it.point)) {
                link(at, owners[&reading.point], reading);
            }
        }
        links
    }
}

/// Each number after its `sources`. Of a circle the lowest goes first, and the rest follow by the same rule.
fn order(sources: &[Vec<usize>]) -> Vec<usize> {
    let mut order = Vec::new();
    let mut groups = circles(&Vec::from_iter(0..sources.len()), sources);
    while let Some(group) = groups.pop() {
        order.push(group[0]);
        groups.extend(circles(&group[1..], sources));
    }
    order
}

/// Splits some numbers, which are in order, into groups whose members all lead to each other. Those that
/// read others come before them.
pub(crate) fn circles(members: &[usize], sources: &[Vec<usize>]) -> Vec<Vec<usize>> {
    let mut graph = DiGraph::<usize, ()>::new();
    for &it in members.iter() {
        graph.add_node(it);
    }
    for (reader, &member) in members.iter().enumerate() {
        for source in sources[member].iter().filter_map(|it| members.binary_search(it).ok()) {
            graph.add_edge(NodeIndex::new(source), NodeIndex::new(reader), ());
        }
    }
    let sorted = |group: Vec<NodeIndex>| {
        Vec::from_iter(BTreeSet::from_iter(group.into_iter().map(|it| graph[it])))
    };
    kosaraju_scc(&graph).into_iter().map(sorted).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_follows_what_it_reads_and_a_circle_is_cut_only_at_its_lowest() {
        assert_eq!(order(&[vec![1], vec![2], vec![]]), [2, 1, 0]);
        // 1 reads the end of a row that it begins, and 0 reads that row.
        assert_eq!(order(&[vec![2], vec![2], vec![3], vec![4], vec![1]]), [1, 4, 3, 2, 0]);
    }
}
