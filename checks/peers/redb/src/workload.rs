//! Commits drawn by Zipf 0.99, each with the saves that a real replica asked for to make it.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BootId, CopyId, Line, NodeId, Now, PointId};
use baton_points::{Effect, MemoryDisk, Replica, Save, Store};

pub const POINTS: u32 = 4_000;

pub struct Commit {
    pub values: Vec<(PointId, f64)>,
    pub saves: Vec<Save>,
}

pub struct Workload {
    pub line: Arc<Line>,
    /// Gives every point a value.
    pub preload: Vec<Commit>,
    pub commits: Vec<Commit>,
}

impl Workload {
    pub fn new(points: usize, commits: usize) -> Self {
        let mut text = format!(
            "name = 'line'
            gateway = [{{ name = 'g1', address = '127.0.0.11', simulate = true }}]
            [[unit]]
            name = 'R01'
            gateways = ['g1']
            points = [{{ name = 'RCP{{0001..{POINTS}}}', unit = '%', span = [0, 100] }}]
            sensors = [{{ name = 'TE1', unit = '%', span = [0, 100] }}]
            actuators = [{{ name = 'FV1', safe = 0 }}]
            "
        );
        for host in 1..=3 {
            writeln!(text, "[[copy]]\nname = 'c{host}'\naddress = '127.0.0.{host}'").unwrap();
        }
        let line = Arc::new(Line::parse("line.toml", &text).unwrap());
        let mut copies = Copies::serving(&line);
        let preload = vec![copies.commit((0..POINTS).map(|id| (PointId(id), 50.0)).collect())];

        let mut rng = fastrand::Rng::with_seed(1);
        let mut ids: Vec<_> = (0..POINTS).map(PointId).collect();
        rng.shuffle(&mut ids);
        let weigh = |sum: &mut f64, rank| {
            *sum += f64::from(rank).powf(-0.99);
            Some(*sum)
        };
        let sums: Vec<_> = (1..=POINTS).scan(0.0, weigh).collect();
        let mut draw = |_| {
            let at = rng.f64() * sums[sums.len() - 1];
            (ids[sums.partition_point(|&sum| sum < at)], rng.f64() * 100.0)
        };
        let commits = (0..commits).map(|_| copies.commit((0..points).map(&mut draw).collect()));
        Self { commits: commits.collect(), preload, line }
    }

    /// Every value after so many commits.
    pub fn after(&self, commits: usize) -> Vec<f64> {
        let mut values = vec![0.0; POINTS as usize];
        for commit in self.preload.iter().chain(&self.commits[..commits]) {
            for &(point, value) in commit.values.iter() { values[point.index()] = value; }
        }
        values
    }
}

/// Three replicas with a perfect network and perfect disks. The first one's saves are kept.
struct Copies {
    replicas: Vec<Replica>,
    now: Now,
    saves: Vec<Save>,
}

impl Copies {
    fn serving(line: &Arc<Line>) -> Self {
        let now = Now::default();
        let start = |copy: CopyId| {
            let mut disk = MemoryDisk::default();
            Store::init(&mut disk, line, copy).unwrap();
            let (_, recovered) = Store::open(disk, line, copy).unwrap();
            Replica::new(line.clone(), copy, BootId(!u64::from(copy.0)), 0, recovered, now)
        };
        let replicas = line.roster().copy_ids().map(start).collect();
        let mut copies = Self { replicas, now, saves: Vec::new() };
        for _ in 0..20 {
            copies.now = copies.now + Duration::from_millis(100);
            for replica in copies.replicas.iter_mut() { replica.handle_timeout(copies.now); }
            copies.settle();
        }
        copies
    }

    fn commit(&mut self, values: Vec<(PointId, f64)>) -> Commit {
        self.replicas[0].handle_write(self.now, values.clone()).unwrap();
        self.settle();
        Commit { values, saves: std::mem::take(&mut self.saves) }
    }

    fn settle(&mut self) {
        while let Some((from, effect)) =
            (0..).zip(&mut self.replicas).find_map(|(at, r)| Some((CopyId(at), r.poll_effect()?)))
        {
            match effect {
                Effect::Send { to: NodeId::Copy(to), message } => {
                    self.replicas[to.index()].handle_message(self.now, from.into(), message);
                }
                Effect::Save(mut save) => {
                    for (to, message) in save.then_send.drain(..) {
                        let NodeId::Copy(to) = to else { continue };
                        self.replicas[to.index()].handle_message(self.now, from.into(), message);
                    }
                    self.saves.extend((from == CopyId(0)).then_some(save));
                    self.replicas[from.index()].handle_saved(self.now, Ok(()));
                }
                _ => {}
            }
        }
    }
}
