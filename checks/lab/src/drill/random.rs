//! Drills drawn from a seed: episodes of overlapping faults, each ended by a recovery.
//!
//! They stay inside what the promises assume. No voter's clock runs over 10% fast and no gateway's
//! over 10% slow. At most a minority of copies and one gateway lose their disks at a time. An old
//! disk is never put in where nobody could notice.

use std::time::Duration;

use fastrand::Rng;

use super::roles::Who;
use super::scenario::{Grant, Step};
use crate::faults::{Conditions, Direction, Far, NodeFault};

/// The source of one line's episodes.
pub struct Episodes {
    rng: Rng,
    copies: Vec<String>,
    gateways: Vec<String>,
}

impl Episodes {
    pub fn new(rng: Rng, copies: usize, gateways: usize) -> Self {
        let standbys = (1..copies).map(|number| format!("standby-{number}"));
        Self {
            rng,
            copies: ["holder".into()].into_iter().chain(standbys).collect(),
            gateways: (1..=gateways).map(|number| format!("gateway-{number}")).collect(),
        }
    }

    /// The next episode. It begins and ends with a healthy line.
    pub fn draw(&mut self) -> Vec<Step> {
        let mut steps = match self.rng.u8(..14) {
            0 => self.blackout(),
            1 => self.old_disk(),
            2 => self.flapping(),
            3 => self.survival(),
            4 => [vec![Step::Revise, self.wait(300)], self.overlapping()].concat(),
            5 => self.change_of_copies(),
            _ => self.overlapping(),
        };
        steps.extend([Step::Recover, self.wait(1500)]);
        steps
    }

    /// Up to four nodes are hit one after another, and healed in another order.
    fn overlapping(&mut self) -> Vec<Step> {
        let mut victims = [&self.copies[..], &self.gateways[..2.min(self.gateways.len())]].concat();
        // Every other episode begins with the holder.
        let spared = usize::from(self.rng.bool());
        self.rng.shuffle(&mut victims[spared..]);
        victims.truncate(self.rng.usize(1..=4));

        let mut disks_to_spare =
            [(self.copies.len() - 1) / 2, usize::from(self.gateways.len() > 1)];
        let mut steps = Vec::new();
        for victim in &victims {
            let is_gateway = self.gateways.contains(victim);
            let spare = &mut disks_to_spare[usize::from(is_gateway)];
            let fault = if *spare > 0 && self.rng.u8(..6) == 0 {
                *spare -= 1;
                NodeFault::Wipe
            } else {
                self.fault(is_gateway)
            };
            if self.rng.u8(..4) == 0 {
                steps.push(inject(self.clock_fault(is_gateway), victim));
            }
            steps.extend([inject(fault, victim), self.wait(2500)]);
        }
        steps.push(self.wait(3000));
        self.heal_in_any_order(steps, victims)
    }

    fn blackout(&mut self) -> Vec<Step> {
        let victims = [&self.copies[..], &self.gateways[..]].concat();
        let steps = vec![inject(NodeFault::PowerCut, "all"), self.wait(2000)];
        self.heal_in_any_order(steps, victims)
    }

    /// A flipped bit in a last record looks like a torn write, so corruption counts as old too.
    /// Links and gateways stay whole here, so that there is someone to remember better.
    fn old_disk(&mut self) -> Vec<Step> {
        let mut victims = self.copies.clone();
        self.rng.shuffle(&mut victims);
        victims.truncate(2);
        if self.rng.u8(..4) == 0 && self.gateways.len() > 1 {
            victims[0] = self.pick(&self.gateways.clone());
        }
        let damage = self.pick(&[NodeFault::RollBack, NodeFault::Corrupt]);
        let other = self.pick(&[NodeFault::Kill, NodeFault::Stall, NodeFault::DiskStall]);
        let steps = vec![
            Step::Snapshot(Who(victims[0].clone())),
            Step::Wait(Duration::from_secs(1)),
            inject(other, &victims[1]),
            self.wait(2500),
            inject(damage, &victims[0]),
        ];
        self.heal_in_any_order(steps, victims)
    }

    /// One copy is left and given a token. Then it or a gateway fails too, as the others return.
    fn survival(&mut self) -> Vec<Step> {
        let mut victims = self.copies.clone();
        let survivor = victims.swap_remove(self.rng.usize(..victims.len()));
        let mut steps = Vec::new();
        for victim in &victims {
            steps.push(inject(self.pick(&[NodeFault::Kill, NodeFault::Stall]), victim));
        }
        let lasting = Duration::from_secs(self.rng.u64(5..20));
        let grant = Grant { survivor: Who(survivor.clone()), lasting, reseed: false };
        // No token is accepted until the last lease has run out.
        steps.extend([Step::Wait(Duration::from_secs(3)), Step::Grant(grant), self.wait(3000)]);
        let is_gateway = self.rng.bool();
        let next = if is_gateway { self.gateways[0].clone() } else { survivor };
        steps.push(inject(self.fault(is_gateway), &next));
        victims.push(next);
        self.heal_in_any_order(steps, victims)
    }

    /// The same fault at each step.
    fn change_of_copies(&mut self) -> Vec<Step> {
        let victim = self.pick(&[&self.copies[..], &self.gateways[..1]].concat());
        let cut = self.cut();
        let fault = self.pick(&[
            NodeFault::Kill,
            NodeFault::PowerCut,
            NodeFault::Stall,
            NodeFault::DiskStall,
            cut,
        ]);
        vec![Step::ChangeCopies(vec![
            self.wait(200),
            inject(fault, &victim),
            self.wait(1500),
            Step::Heal(Who(victim)),
        ])]
    }

    fn flapping(&mut self) -> Vec<Step> {
        let (victim, cut) = (self.pick(&self.copies.clone()), self.cut());
        let fault = self.pick(&[cut, NodeFault::Stall]);
        let steps =
            vec![inject(fault, &victim), self.wait(900), Step::Heal(Who(victim)), self.wait(900)];
        vec![Step::Repeat { times: self.rng.u32(3..10), steps }]
    }

    fn heal_in_any_order(&mut self, mut steps: Vec<Step>, mut victims: Vec<String>) -> Vec<Step> {
        self.rng.shuffle(&mut victims);
        let longest_ms = 8000 / victims.len().max(2) as u64;
        for victim in victims {
            steps.extend([Step::Heal(Who(victim)), self.wait(longest_ms)]);
        }
        steps
    }

    fn fault(&mut self, is_gateway: bool) -> NodeFault {
        use NodeFault::*;
        match self.rng.u8(..8) {
            0 | 1 => self.pick(&[Kill, Terminate, PowerCut]),
            2 | 3 => self.pick(&[Stall, Suspend, StallDrive]),
            4 => self.pick(&[DiskStall, DiskFull, DiskFailing]),
            5 => self.clock_fault(is_gateway),
            _ => self.cut(),
        }
    }

    fn cut(&mut self) -> NodeFault {
        let nodes = [&self.copies[..], &self.gateways[..]].concat();
        let some = nodes.into_iter().filter(|_| self.rng.bool()).collect();
        NodeFault::Cut {
            from: self.pick(&[Far::Peers, Far::Gateways, Far::All, Far::Nodes(some)]),
            direction: self.pick(&[Direction::Both, Direction::In, Direction::Out]),
        }
    }

    /// A node can get two of these at once, so each is half of what it may bear. Beyond that, a
    /// gateway's clock errs only forward and a copy's only back.
    fn clock_fault(&mut self, is_gateway: bool) -> NodeFault {
        let step_ms = self.rng.i64(1..5000);
        match self.rng.u8(..4) {
            0 => NodeFault::WallClockStep(self.rng.i64(-86_400_000..86_400_000)),
            1 => NodeFault::ClockStep(if is_gateway { step_ms } else { -step_ms }),
            _ => NodeFault::ClockRate(self.pick(&[-5.0, 5.0])),
        }
    }

    fn wait(&mut self, longest_ms: u64) -> Step {
        Step::Wait(Duration::from_millis(self.rng.u64(..longest_ms)))
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }
}

/// The plant's next network, or `None` for a healthy one, and how long it lasts.
pub fn network(rng: &mut Rng) -> (Option<Conditions>, Duration) {
    let echoing = Conditions { duplicate_percent: 20.0, jitter_ms: 50.0, ..Conditions::default() };
    let choices =
        [None, None, Some(Conditions::busy()), Some(Conditions::congested()), Some(echoing)];
    (choices[rng.usize(..choices.len())], Duration::from_secs(rng.u64(5..30)))
}

fn inject(fault: NodeFault, on: &str) -> Step {
    Step::Inject { fault, on: Who(on.into()), lasting: None }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn episodes(seed: u64, copies: usize) -> Vec<Vec<Step>> {
        let mut episodes = Episodes::new(Rng::with_seed(seed), copies, 4);
        (0..2000).map(|_| episodes.draw()).collect()
    }

    #[test]
    fn a_seed_draws_the_same_drill_again() {
        assert_eq!(episodes(7, 3), episodes(7, 3));
        assert_ne!(episodes(7, 3), episodes(8, 3));
    }

    #[test]
    fn episodes_lose_as_many_disks_as_a_line_can_bear_and_no_more() {
        use NodeFault::{Corrupt, RollBack, Wipe};
        let loses_a_copys_disk = |step: &&Step| matches!(step, Step::Inject { fault: Wipe | Corrupt | RollBack, on, .. } if !on.0.starts_with("gateway"));
        for (copies, minority) in [(3, 1), (4, 1), (5, 2)] {
            let lost = episodes(1, copies)
                .into_iter()
                .map(|e| e.iter().filter(loses_a_copys_disk).count());
            assert_eq!(lost.max(), Some(minority));
        }
    }
}
