//! One line's life, drawn from a seed: faults under load, then calm, and then one fault that stays.

use std::time::Duration;

use baton_log::{Operation, Register, Request, Trust, Verdict, Version};
use baton_model::CopyId;
use fastrand::Rng;

use super::{Call, DiskFault, Plant, Setup};
use crate::network::{LONGEST_STRAGGLE, up_to};
use crate::{Conditions, Damage, ms};

/// Clients contend for this many registers. The rest only make batches large.
pub const CONTENDED: u32 = 3;

/// No more calls are open at once, since the search for a linearization grows as two to that power.
const CLIENTS: usize = 10;

const STORM: Duration = ms(12_000);
const LONGEST_STALL: Duration = ms(3_000);
/// Within this of the last fault, every copy serves and saves.
const RECOVERY: Duration = ms(2_500);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strike {
    Kill,
    Blackout,
    Damage,
    Stall,
    Disk,
    OneWay,
    Isolate,
    Network,
    Clock,
    Survivor,
    Reseed,
}

const STRIKES: [Strike; 9] = {
    use Strike::{Blackout, Clock, Damage, Disk, Isolate, Kill, Network, OneWay, Stall};
    [Kill, Blackout, Damage, Stall, Disk, OneWay, Isolate, Network, Clock]
};

struct Swarm {
    plant: Plant,
    rng: Rng,
    copies: u8,
    /// Each run has only some kinds of fault, so that those go deep.
    strikes: Vec<Strike>,
    /// One step in so many is a fault, and one in so many a repair.
    odds: (u32, u32),
    tokens: u32,
}

/// Runs one seed, and returns what its clients saw. It panics if a promise is broken.
pub fn run(seed: u64, is_traced: bool) -> Vec<Call> {
    swarm(seed, false, is_traced).live()
}

/// The same on hosts that gather writes, with enough further ones for that.
pub fn run_on_busy_hosts(seed: u64) -> Vec<Call> {
    swarm(seed, true, false).live()
}

/// The same with survivors and reseeds. Those may give up saved writes, so this asks only
/// that the copies come to one state, which has every write of its own branch and has judged every survivor's.
pub fn run_with_tokens(seed: u64, is_traced: bool) {
    let mut swarm = swarm(seed, false, is_traced);
    swarm.strikes.extend([Strike::Kill, Strike::Survivor, Strike::Reseed]);
    swarm.plant.judges[0].excuse();
    swarm.storm();
    swarm.calm();
    let replicas = Vec::from_iter(swarm.plant.everyone().filter_map(|at| swarm.plant.replica(at)));
    assert!(replicas.iter().all(|it| it.table().is_empty()), "broken: every table is judged");
    let (state, branch) = (replicas[0].state(), replicas[0].status().joined.branch());
    for call in swarm.plant.calls(0) {
        let Some(Ok(Verdict { position, refusal: None, .. })) = call.answer else { continue };
        let mut written = call.request.operation.written().unwrap_or_default().iter();
        let is_kept = written
            .all(|it| state.cell(it.0).is_some_and(|it| it.version >= Version::of(position)));
        assert!(
            is_kept || position.view.branch() != branch,
            "broken: a branch keeps its own writes"
        );
    }
}

fn swarm(seed: u64, is_busy: bool, is_traced: bool) -> Swarm {
    let mut rng = Rng::with_seed(seed);
    let copies = [3, 3, 3, 4, 5, 5][rng.usize(..6)];
    let removes_after = rng.bool().then(|| ms(rng.u64(1_500..3_000)));
    let sync_time = ms([1, 2, 10, 60][rng.usize(..4)]);
    let batches = ms(if seed % 4 == 1 { 2 } else { 0 });
    let mut plant = Plant::new(
        Setup { copies, sync_time, removes_after, batches, is_busy, ..Setup::default() },
        seed,
    );
    if is_traced {
        println!("{:?}", plant.setup);
        plant.trace();
    }
    let mut strikes: Vec<_> = STRIKES.into_iter().filter(|_| rng.bool()).collect();
    strikes.push(STRIKES[rng.usize(..STRIKES.len())]);
    let odds = ([4, 12, 40][rng.usize(..3)], [3, 8, 20][rng.usize(..3)]);
    Swarm { plant, rng, copies, strikes, odds, tokens: 0 }
}

impl Swarm {
    fn live(mut self) -> Vec<Call> {
        self.storm();
        self.calm();
        self.leave_one_fault();
        self.plant.calls(0).to_vec()
    }

    fn any_copy(&mut self) -> CopyId {
        CopyId(self.rng.u8(..self.copies))
    }

    /// Faults prefer whoever leads.
    fn victim(&mut self) -> CopyId {
        let any = self.any_copy();
        self.plant.leader(0).filter(|_| self.rng.bool()).map_or(any, |it| it.copy)
    }

    fn storm(&mut self) {
        let end = self.plant.now() + STORM;
        while self.plant.now() < end {
            // Short steps land faults inside elections and writes.
            let longest = ms([1, 10, 60, 120][self.rng.usize(..4)]);
            self.plant.run_for(up_to(longest, &mut self.rng));
            self.act_as_a_client();
            if self.plant.setup.is_busy {
                let copy = self.any_copy();
                self.plant.write(copy, [self.rng.u32(CONTENDED..30)]);
            }
            if self.rng.u32(..self.odds.0) == 0 {
                self.strike();
            }
            if self.rng.u32(..self.odds.1) == 0 {
                self.repair();
            }
        }
    }

    fn act_as_a_client(&mut self) {
        let (copy, register) = (self.any_copy(), self.rng.u32(..CONTENDED));
        let calls = self.plant.calls(0);
        let (count, value) = (calls.len(), calls.len() as f64 + 1.0);
        let recent = count.checked_sub(self.rng.usize(1..6));
        let write = |registers: &mut dyn Iterator<Item = u32>, conditions| Operation::Write {
            values: registers.map(|it| (Register(it), value)).collect(),
            conditions,
        };
        let operation = match self.rng.u8(..16) {
            0 => return self.plant.survey(copy),
            1 => return self.plant.back_up(copy),
            2 | 3 => return recent.into_iter().for_each(|call| self.plant.hang_up(0, call)),
            4 => {
                let again =
                    recent.map(|it| calls[it].request.clone()).filter(|it| it.key.is_some());
                return again.into_iter().for_each(|it| _ = self.plant.submit(copy, it, ms(2_000)));
            }
            _ if calls.iter().filter(|it| it.ended.is_none()).count() >= CLIENTS => return,
            5..8 => Operation::Confirm((0..CONTENDED).map(Register).collect()),
            8..11 => {
                let shown =
                    self.plant.replica(copy).and_then(|it| it.state().cell(Register(register)));
                let seen = shown.map_or(Version::INITIAL, |it| it.version);
                write(
                    &mut [self.rng.u32(..CONTENDED)].into_iter(),
                    vec![(Register(register), seen)],
                )
            }
            11 => {
                write(&mut (register..[CONTENDED, 99, 102, 300][self.rng.usize(..4)]), Vec::new())
            }
            _ => write(&mut [register].into_iter(), Vec::new()),
        };
        let is_write = matches!(operation, Operation::Write { .. });
        let key = (is_write && self.rng.bool()).then(|| count.to_string());
        let wait = ms([2_000, 2_000, 300, 20][self.rng.usize(..4)]);
        self.plant.submit(copy, Request::named(key, operation), wait);
    }

    fn strike(&mut self) {
        let (copy, other) = (self.victim(), self.any_copy());
        match self.strikes[self.rng.usize(..self.strikes.len())] {
            Strike::Kill => self.crash(copy),
            Strike::Blackout => {
                for at in self.plant.everyone() {
                    self.crash(at.copy);
                }
            }
            Strike::Damage if self.plant.may_damage(copy.into()) => {
                self.plant.kill(copy, true);
                let damage = [Damage::Empty, Damage::Corrupt, Damage::Old, Damage::Old];
                self.plant.damage(copy, damage[self.rng.usize(..damage.len())]);
                if self.rng.bool() {
                    self.plant.start(copy);
                }
            }
            Strike::Damage => self.crash(copy),
            Strike::Stall => self.plant.stall(copy, up_to(LONGEST_STALL, &mut self.rng)),
            Strike::Disk => {
                let fault = if self.rng.bool() { DiskFault::Hung } else { DiskFault::Full };
                self.plant.set_disk(copy, Some(fault));
            }
            Strike::OneWay if self.rng.bool() => self.plant.cut(copy, other),
            Strike::OneWay => self.plant.cut(other, copy),
            Strike::Isolate => {
                let side = [copy, if self.copies > 3 { other } else { copy }];
                for at in self.plant.everyone().filter(|it| !side.contains(&it.copy)) {
                    for inside in side {
                        self.plant.cut(inside, at.copy);
                        self.plant.cut(at, inside);
                    }
                }
            }
            Strike::Network => {
                let conditions = self.any_network();
                self.plant.set_conditions(conditions);
            }
            Strike::Survivor => {
                self.tokens += 1;
                let value = (Register(self.rng.u32(..CONTENDED * 2)), -f64::from(self.tokens));
                self.plant.write_alone(copy, self.tokens, &[value]);
            }
            Strike::Reseed => {
                self.tokens += 1;
                self.plant.relax(other, Trust::Reseed(self.tokens));
            }
            Strike::Clock => self.plant.set_clock(copy, self.rng.i32(-10..=10)),
        }
    }

    fn crash(&mut self, copy: CopyId) {
        self.plant.kill(copy, self.rng.bool());
        if self.rng.bool() {
            self.plant.start(copy);
        }
    }

    fn any_network(&mut self) -> Conditions {
        let wild = Conditions {
            loss: 0.3,
            duplication: 0.2,
            delay: ms(100),
            stragglers: 0.05,
            ..Conditions::HEALTHY
        };
        let haunted = Conditions { duplication: 0.5, stragglers: 0.2, ..Conditions::HEALTHY };
        let networks = [
            Conditions::HEALTHY,
            Conditions::LOSSY,
            Conditions::CONGESTED_LINKS,
            Conditions::SATURATED,
            wild,
            haunted,
        ];
        networks[self.rng.usize(..networks.len())]
    }

    fn repair(&mut self) {
        let copy = self.any_copy();
        self.plant.start(copy);
        self.plant.set_disk(copy, None);
        if self.rng.u8(..3) == 0 {
            self.plant.mend_links();
        }
    }

    fn calm(&mut self) {
        self.plant.mend_links();
        self.plant.set_conditions(if self.rng.bool() {
            Conditions::HEALTHY
        } else {
            Conditions::LOSSY
        });
        for at in self.plant.everyone() {
            self.plant.set_disk(at, None);
            self.plant.start(at);
        }
        // Datagrams from the storm may still come, and each may cost an election.
        let stalls = self.plant.hosts[0].iter().map(|it| it.stalled_until - self.plant.now());
        self.plant.run_for(stalls.max().unwrap_or_default() + RECOVERY);
        self.reseed_if_most_disks_are_bad();
        self.expect_writes(&[], "after the last fault");
        self.plant.run_for(LONGEST_STRAGGLE - RECOVERY);
        let is_whole = |plant: &Plant| {
            let statuses = plant
                .everyone()
                .filter_map(|at| plant.replica(at))
                .map(|it| (it.status(), it.state()));
            let statuses: Vec<_> = statuses.collect();
            statuses.iter().all(|(it, state)| {
                it.in_sync.old.len() == statuses.len()
                    && it.in_sync.old == it.in_sync.new
                    && it.leader.is_some()
                    && it.joined == statuses[0].0.joined
                    && it.synced == Some(it.committed)
                    && *state == statuses[0].1
            })
        };
        assert!(self.plant.run_until(RECOVERY, is_whole).is_some(), "broken: the copies converge");
    }

    /// A copy that has set a fork aside counts as a bad disk too, and the line then waits for its operator.
    fn reseed_if_most_disks_are_bad(&mut self) {
        let is_sound =
            |&at: &_| self.plant.replica(at).is_some_and(|it| it.status().loss.is_none());
        let sound = self.plant.everyone().filter(is_sound).count();
        if self.strikes.contains(&Strike::Survivor) && sound <= usize::from(self.copies) / 2 {
            for at in self.plant.everyone() {
                self.plant.relax(at, Trust::Reseed(self.tokens + 1));
            }
            self.plant.run_for(RECOVERY);
        }
    }

    fn leave_one_fault(&mut self) {
        let (copy, other) = (self.victim(), self.any_copy());
        let mut absent = Vec::new();
        match self.rng.u8(..6) {
            0 => {
                self.plant.kill(copy, true);
                absent.push(copy);
            }
            1 => self.plant.set_disk(copy, Some(DiskFault::Hung)),
            2 => {
                self.plant.set_disk(other, Some(DiskFault::Full));
                self.plant.kill(copy, true);
                self.plant.start(copy);
                // A restarted copy has nothing to vouch with until it can sync, but the others are enough.
            }
            3 => self.plant.cut(copy, other),
            4 => self.plant.cut(other, copy),
            _ => {
                for at in self.plant.everyone() {
                    self.plant.cut(at, copy);
                }
                absent.push(copy);
            }
        }
        self.plant.run_for(ms(2_500));
        self.expect_writes(&absent, "beside a fault that stays");
    }

    /// Writes at every copy that is not `absent`, and requires each write to be saved.
    fn expect_writes(&mut self, absent: &[CopyId], when: &str) {
        let present = self.plant.everyone().filter(|it| !absent.contains(&it.copy));
        let calls: Vec<_> =
            present.map(|at| self.plant.write(at, [self.rng.u32(..CONTENDED)])).collect();
        self.plant.run_until(ms(2_000), |plant| {
            calls.iter().all(|&it| plant.calls(0)[it].ended.is_some())
        });
        for call in calls.into_iter().map(|it| &self.plant.calls(0)[it]) {
            let (copy, answer) = (super::name(call.copy), call.answer);
            assert!(
                call.saved_after().is_some(),
                "broken: writes are saved {when}, but {copy} said {answer:?}"
            );
        }
    }
}
