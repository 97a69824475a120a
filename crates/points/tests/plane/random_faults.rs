//! Seeded runs under every fault that the promises allow, followed by calm.
//!
//! `BATON_SEEDS=0..20000 cargo test --release -p baton-points random_faults` runs more of them.

use baton_model::{ActionId, CopyId, Epoch, NodeId, Outcome, Restart};
use baton_points::{Error, MemoryDisk, Notice, Request, Standing};

use crate::harness::*;

const STEPS: usize = 300;

/// Seeds that have found a bug. A change of timing makes a seed play differently, so each of
/// those bugs also has a story.
const ONCE_FAILED: [u64; 9] = [884, 1_182, 1_501, 6_342, 9_027, 9_969, 12_407, 15_194, 25_189];

#[test]
fn promises_hold_under_random_faults_and_the_line_recovers() {
    let seeds = std::env::var("BATON_SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").expect("seeds look like 0..100");
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain(ONCE_FAILED) {
        let outcome = std::panic::catch_unwind(|| Run::new(seed).play());
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

struct Run {
    plane: Plane,
    backups: Vec<MemoryDisk>,
    /// The copies that have lost data and not been Serving since.
    damaged: Vec<CopyId>,
    epoch: Epoch,
    tokens: u32,
    writes: u32,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut line = line_of(rng.u8(3..=5), 6, if rng.bool() { 3 } else { 40 });
        line.restart = if rng.bool() { Restart::Strict } else { Restart::Provisional };
        line.catch_up_rate = (rng.u8(..4) == 0).then_some(200);
        let mut plane = Plane::initialised(line, seed);
        plane.network.loss = *rng.choice(&[0.0, 0.02, 0.2]).unwrap();
        plane.network.duplication = *rng.choice(&[0.0, 0.1]).unwrap();
        plane.network.stragglers = *rng.choice(&[0.0, 0.02, 0.2]).unwrap();
        plane.network.jitter = ms(*rng.choice(&[0, 5, 60]).unwrap());
        plane.disk_delay = ms(*rng.choice(&[1, 30]).unwrap());
        let backups = plane.hosts.iter().map(|host| host.disk.clone()).collect();
        Self { plane, backups, damaged: Vec::new(), epoch: Epoch::NONE, tokens: 0, writes: 0 }
    }

    fn play(mut self) {
        self.plane.start_all();
        for _ in 0..STEPS {
            let copy = self.any_copy();
            match self.plane.rng.u8(..10) {
                0..2 => self.break_something(copy),
                2..4 => self.mend_something(copy),
                _ if self.plane.is_running(copy) => self.use_copy(copy),
                _ => self.plane.start(copy),
            }
            let pause = *self.plane.rng.choice(&[0, 1, 5, 30, 100, 600]).unwrap();
            self.plane.run_for(ms(pause));
            let plane = &mut self.plane;
            self.damaged
                .retain(|&c| !plane.is_running(c) || plane.status(c).standing < Standing::Serving);
        }
        self.expect_recovery();
    }

    fn any_copy(&mut self) -> CopyId {
        CopyId(self.plane.rng.u8(..self.plane.line.roster().copies))
    }

    fn any_node(&mut self) -> NodeId {
        self.plane.rng.choice(self.plane.line.roster().node_ids().collect::<Vec<_>>()).unwrap()
    }

    fn break_something(&mut self, copy: CopyId) {
        let (from, to) = (self.any_node(), self.any_node());
        let plane = &mut self.plane;
        let gateway = if plane.rng.bool() { G1 } else { G2 };
        match plane.rng.u8(..16) {
            0 => plane.blackout(),
            1..3 => plane.cut_power(copy),
            3 => _ = plane.kill(copy),
            4 => plane.network.cut(copy, &plane.copies().collect::<Vec<_>>()),
            5..8 => plane.network.cut_one_way(from, to),
            8 if plane.is_running(copy) => plane.disk(copy).set_failing(true),
            9 => plane.hosts[copy.index()].is_disk_stalled = true,
            10 => plane.kill_gateway(gateway),
            11 => plane.start_gateway(gateway),
            _ => self.damage_disk(copy),
        }
    }

    fn damage_disk(&mut self, copy: CopyId) {
        let roster = self.plane.line.roster();
        self.damaged.retain(|&other| other != copy);
        if self.damaged.len() == usize::from(roster.copies) - roster.majority() {
            return;
        }
        self.damaged.push(copy);
        // A Provisional copy is only as good as its disk, and nobody may notice that one is old.
        let may_be_old = self.plane.line.restart == Restart::Strict;
        let (kind, seed) = (self.plane.rng.u8(..4), self.plane.rng.u64(..));
        let disk = self.plane.kill(copy);
        match kind {
            0 | 1 if may_be_old => *disk = self.backups[copy.index()].clone(),
            2 if may_be_old => disk.flip_byte(seed),
            _ => *disk = MemoryDisk::default(),
        }
        self.plane.start(copy);
    }

    fn mend_something(&mut self, copy: CopyId) {
        let plane = &mut self.plane;
        match plane.rng.u8(..4) {
            0 => plane.start_all(),
            1 => plane.network.heal(),
            2 => self.mend_disks(),
            _ => {
                self.backups[copy.index()] = plane.disk(copy).clone();
                self.backups[copy.index()].set_failing(false);
            }
        }
    }

    fn mend_disks(&mut self) {
        for copy in self.plane.copies() {
            self.plane.disk(copy).set_failing(false);
            self.plane.hosts[copy.index()].is_disk_stalled = false;
        }
    }

    /// Refusals are fine here: the harness checks whatever is answered.
    fn use_copy(&mut self, copy: CopyId) {
        let plane = &mut self.plane;
        let id = format!("dose-{}", self.writes / 8);
        match plane.rng.u8(..40) {
            0..3 => {
                self.epoch = self.epoch.next_for(copy);
                plane.hosts[copy.index()].holds = Some(self.epoch);
                plane.request(copy, Request::StopSurviving);
                plane.request(copy, Request::Refresh(self.epoch));
            }
            3 => {
                self.tokens += 1;
                self.epoch = Epoch::of_token(self.tokens, copy);
                plane.request(copy, Request::Survive { epoch: self.epoch, reseed: false });
            }
            4..8 => plane.request(copy, Request::StopSurviving),
            8 => plane.request(copy, Request::Outcome(ActionId(id), Outcome::Done)),
            9..16 => {
                let (gateway, is_heard) =
                    (if plane.rng.bool() { G1 } else { G2 }, plane.rng.u8(..5) > 0);
                let _ = plane.begin_action(copy, &id, gateway, is_heard);
            }
            _ => _ = self.write(copy),
        }
    }

    fn write(&mut self, copy: CopyId) -> Result<baton_points::Ticket, Error> {
        self.writes += 1;
        let count = self.plane.rng.usize(1..=3);
        let nths = self.plane.rng.choose_multiple(0..6, count);
        let points: Vec<_> = nths.into_iter().map(|nth| self.plane.recipe(nth)).collect();
        self.plane.begin_write(copy, &points, 2.0 + f64::from(self.writes) / 16.0)
    }

    fn expect_recovery(mut self) {
        self.mend_disks();
        let plane = &mut self.plane;
        (plane.network.loss, plane.network.stragglers) = (0.0, 0.0);
        plane.network.heal();
        plane.start_all();
        for copy in plane.copies() {
            plane.request(copy, Request::StopSurviving);
            plane.hosts[copy.index()].holds = None;
        }
        plane.run_for(ms(5_000));
        plane.expect_all(Standing::Serving);

        let epoch = self.epoch.next_for(A);
        plane.hosts[A.index()].holds = Some(epoch);
        plane.request(A, Request::Refresh(epoch));
        plane.save(B, 1.5);
        assert_eq!(plane.act(C, "last", G1, true), Ok(None));
        let is_refresh =
            |n: &Notice| matches!(n, Notice::Refreshed { epoch: e, .. } if *e == epoch);
        assert!(plane.hosts[A.index()].notices.iter().any(is_refresh));

        plane.run_for(ms(1_000));
        plane.kill_gateway(G1);
        plane.kill_gateway(G2);
        plane.run_for(ms(1_000));
        assert!(plane.has_converged());
        for copy in plane.copies() {
            let status = plane.status(copy);
            assert_eq!((status.pending, status.unsaved), (0, 0));
        }
    }
}
