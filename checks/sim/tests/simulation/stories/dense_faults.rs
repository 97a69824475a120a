//! Runs of 300 steps, a fifth of them faults, followed by calm. Faults come far closer together than
//! in a seed's storm, every point is checked after every step, and no more disks fail than may.
//!
//! `BATON_SEEDS=0..20000 cargo test -p baton-sim dense_faults` runs more of them.

use baton_model::PointId;
use baton_points::Standing;
use baton_sim::Answer;
use fastrand::Rng;

use super::clients::*;
use super::*;

const STEPS: usize = 300;

/// Seeds that found a bug when the point plane ran alone. Each of those bugs also has a story.
const ONCE_FAILED: [u64; 9] = [884, 1_182, 1_501, 6_342, 9_027, 9_969, 12_407, 15_194, 25_189];

#[test]
fn promises_hold_under_dense_faults_and_the_line_recovers() {
    let seeds = std::env::var("BATON_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("seeds look like 0..100");
    let seeds: Vec<u64> =
        (first.parse().unwrap()..end.parse().unwrap()).chain(ONCE_FAILED).collect();
    over_seeds(seeds.len() as u64, |nth| {
        let seed = seeds[nth as usize];
        let outcome = std::panic::catch_unwind(|| Run::new(seed).play());
        assert!(outcome.is_ok(), "seed {seed} failed");
    });
}

struct Run {
    story: Story,
    dice: Rng,
    network: Conditions,
    writes: Vec<(Time, baton_sim::CallId, NodeId)>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut dice = Rng::with_seed(seed);
        let setup = Setup {
            displayed_sensors: if dice.bool() { 0 } else { 38 },
            changes_per_scan: 1,
            catch_up_rate: (dice.u8(..4) == 0).then_some(200),
            sync_time: ms(dice.choice([1, 30]).unwrap()),
            recipe_points: 2,
            ..small(dice.u8(3..=5))
        };
        let network = Conditions {
            loss: dice.choice([0.0, 0.02, 0.2]).unwrap(),
            duplication: dice.choice([0.0, 0.1]).unwrap(),
            stragglers: dice.choice([0.0, 0.02, 0.2]).unwrap(),
            delay: ms(dice.choice([0, 5, 60]).unwrap()),
            ..FAST
        };
        let mut story = Story::seeded(setup, seed);
        story.inject(Fault::Network(network));
        Self { story, dice, network, writes: Vec::new() }
    }

    fn play(mut self) {
        for _ in 0..STEPS {
            let node = self.dice.choice(self.story.copies()).unwrap();
            match self.dice.u8(..10) {
                0..2 => self.break_something(node),
                2..4 => self.mend_something(node),
                _ if self.story.world.status(copy(node)).is_some() => self.use_copy(node),
                _ => self.story.start(&[node]),
            }
            self.mend_disks_of_the_dead();
            self.story.wait(self.dice.choice([0, 1, 5, 30, 100, 600]).unwrap());
            self.expect_answers();
        }
        self.expect_recovery();
    }

    fn break_something(&mut self, node: NodeId) {
        let story = &mut self.story;
        let [from, to] = [(); 2].map(|()| self.dice.choice(story.nodes()).unwrap());
        let gateway = self.dice.choice([G1, G2]).unwrap();
        match self.dice.u8(..16) {
            0 => story.blackout(),
            1..3 => drop(story.inject(Fault::PowerCut(node))),
            3 => drop(story.kill(&[node])),
            4 => drop(story.part(&[node], &story.copies())),
            5..8 => drop(story.cut(&[from], &[to])),
            8 => drop(story.inject(Fault::DiskFull(node))),
            9 => drop(story.inject(Fault::DiskStall(node))),
            10 => drop(story.kill(&[gateway])),
            11 => {
                story.kill(&[gateway]);
                story.start(&[gateway]);
            }
            _ => self.damage_disk(node),
        }
    }

    fn damage_disk(&mut self, node: NodeId) {
        let damage = match self.dice.u8(..4) {
            0 | 1 => Damage::Old,
            2 => Damage::Corrupt,
            _ => Damage::Empty,
        };
        if self.story.world.may_damage(node) {
            self.story.kill(&[node]);
            self.story.world.damage(node, damage);
            self.story.start(&[node]);
            self.writes.retain(|&(.., at)| at != node);
        }
    }

    fn mend_something(&mut self, node: NodeId) {
        match self.dice.u8(..4) {
            0 => self.story.start_all(),
            1 => self.story.reconnect(),
            2 => self.mend_disks(),
            _ => self.story.back_up(node),
        }
    }

    fn mend_disks(&mut self) {
        for (id, fault) in self.story.world.faults() {
            if matches!(fault, Fault::DiskFull(_) | Fault::DiskStall(_)) {
                self.story.world.heal(id);
            }
        }
    }

    /// Or the line would seldom be well enough to save anything.
    fn mend_disks_of_the_dead(&mut self) {
        let world = &mut self.story.world;
        for (id, fault) in world.faults() {
            if let Fault::DiskFull(node) | Fault::DiskStall(node) = fault
                && world.status(copy(node)).is_none()
            {
                world.heal(id);
            }
        }
    }

    /// Refusals are fine here: whatever is answered is checked.
    fn use_copy(&mut self, node: NodeId) {
        let world = &mut self.story.world;
        match self.dice.u8(..40) {
            0..3 => world.hand_over(copy(node), Some(copy(node))),
            // A token takes effect only where no majority drives, so it takes many to get a survivor.
            3..9 => {
                let terms = world.petition(copy(node), ms(3_000), false);
                if let Some(terms) = terms.filter(|terms| terms.stamps.len() == 2) {
                    let token = world.grant(terms);
                    world.present(copy(node), token);
                }
            }
            9..16 => {
                let id = format!("dose-{}", (world.now() - Time(0)).as_secs() / 3);
                self.story.begin_action(node, &id, self.dice.choice([G1, G2]).unwrap());
            }
            _ => {
                let count = self.dice.usize(1..=3);
                let points = self.dice.choose_multiple(world.writable_points(), count);
                self.writes.push((world.now(), world.write(copy(node), &points), node));
            }
        }
    }

    /// A copy that stays up answers every write within 2 s.
    fn expect_answers(&mut self) {
        let world = &mut self.story.world;
        self.writes.retain(|&(begun, call, node)| {
            let is_open = world.answer(call).is_none() && world.status(copy(node)).is_some();
            assert!(!is_open || world.now() - begun < ms(2_000), "{call:?} has no answer");
            is_open
        });
    }

    fn expect_recovery(mut self) {
        self.mend_disks();
        let mut story = self.story;
        story.inject(Fault::Network(Conditions { loss: 0.0, stragglers: 0.0, ..self.network }));
        story.reconnect();
        story.start_all();
        story.wait(6_000);
        story.expect_all(Standing::Serving);
        story.within(2_000, |story| story.holder().is_some() && !story.epoch().is_token());

        let value = story.save(B);
        let dose = story.begin_action(C, "last", G1);
        assert!(matches!(story.await_answer(dose), Answer::Acted(_)));
        story.wait(1_000);
        assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, value);

        story.kill(&[G1, G2]);
        story.wait(1_000);
        let points: Vec<PointId> = story.world.line().catalog.ids().collect();
        let mut views = story.copies().into_iter().map(|node| {
            let status = story.status(node);
            assert_eq!((status.pending, status.unsaved), (0, 0));
            let readings = story.world.look(copy(node), &points).unwrap();
            readings.iter().map(|reading| (reading.version, reading.value)).collect::<Vec<_>>()
        });
        let first = views.next().unwrap();
        assert!(views.all(|view| view == first), "the copies differ");
        story.end();
    }
}
