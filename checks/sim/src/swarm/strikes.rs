//! The kinds of fault that the nemesis injects.

use std::time::Duration;

use baton_model::{CopyId, GatewayId, NodeId};

use super::dice::Dice;
use super::nemesis::{Nemesis, Task};
use crate::{Conditions, Damage, Fault, Links, Plane, World, ms};

#[derive(Clone, Copy, Debug)]
pub(super) enum Strike {
    Crash,
    Terminate,
    /// Several nodes lose power at once, or all do.
    Blackout,
    DeadGateway,
    Stall,
    Suspend,
    Lag,
    /// The victim is cut off from all nodes, or from one kind.
    Isolate,
    /// The line falls into two parts.
    Split,
    /// A few single links fail, which leaves bridges and rings.
    Fray,
    /// Links clog one after another, and are released in another order.
    Clog,
    Network,
    DiskStall,
    DiskFull,
    Damage(Damage),
    /// A clock's rate changes within its bounds.
    Drift,
    /// A copy's clock stands still, which no guarantee but G4 minds.
    Freeze,
    /// A clock steps, or runs at any rate at all.
    WildClock,
    Handover,
    /// One token, or rival ones, whether or not a majority drives.
    Token,
    /// A majority goes away, and the arbiter is called in.
    Outage,
    /// Most disks are lost for good.
    Catastrophe,
}

/// Each kind, and in one of how many seeds it is enabled.
const RARITIES: &[(Strike, u32)] = &[
    (Strike::Crash, 2),
    (Strike::Terminate, 8),
    (Strike::Blackout, 5),
    (Strike::DeadGateway, 16),
    (Strike::Stall, 3),
    (Strike::Suspend, 8),
    (Strike::Lag, 5),
    (Strike::Isolate, 3),
    (Strike::Split, 2),
    (Strike::Fray, 4),
    (Strike::Clog, 4),
    (Strike::Network, 4),
    (Strike::DiskStall, 4),
    (Strike::DiskFull, 8),
    (Strike::Damage(Damage::Empty), 4),
    (Strike::Damage(Damage::Corrupt), 8),
    (Strike::Damage(Damage::Old), 6),
    (Strike::Drift, 8),
    (Strike::Freeze, 6),
    (Strike::WildClock, 10),
    (Strike::Handover, 5),
    (Strike::Token, 6),
    (Strike::Outage, 6),
    (Strike::Catastrophe, 50),
];

impl Strike {
    /// The kinds that one seed enables, each repeated by its weight.
    pub fn draw_enabled(dice: &mut Dice) -> Vec<Self> {
        let mut strikes = Vec::new();
        while strikes.is_empty() {
            for &(strike, rarity) in RARITIES {
                let weight = if dice.one_in(rarity) { dice.pick(&[1, 2, 5]) } else { 0 };
                strikes.extend(std::iter::repeat_n(strike, weight));
            }
        }
        strikes
    }
}

impl Nemesis {
    pub fn strike(&mut self, world: &mut World, strike: Strike, victim: NodeId) {
        let copy = match victim {
            NodeId::Copy(copy) => copy,
            NodeId::Gateway(_) => self.dice.pick(&self.copies),
        };
        let bound = world.line.timing.drift_percent as i32;
        let fault = match strike {
            Strike::Crash => self.crash(victim),
            Strike::Terminate => Fault::Terminate(copy),
            Strike::Stall => Fault::Stall(victim, self.plane()),
            Strike::Suspend => Fault::Suspend(victim),
            Strike::Lag if self.dice.one_in(2) => {
                Fault::SlowQueues(victim, self.dice.any_scale(ms(3_000)))
            }
            Strike::Lag => Fault::Lag(victim, self.plane(), self.dice.any_scale(ms(500))),
            Strike::Network => Fault::Network(self.conditions()),
            Strike::DiskStall => Fault::DiskStall(victim),
            Strike::DiskFull => Fault::DiskFull(victim),
            Strike::Drift => Fault::ClockRate(victim, self.dice.pick(&[-bound, 0, bound])),
            Strike::Freeze => Fault::ClockRate(copy.into(), -100),
            Strike::WildClock if self.dice.one_in(2) => {
                return world.step_clock(victim, self.dice.between(-5_000, 5_000).into());
            }
            Strike::WildClock => Fault::ClockRate(victim, self.dice.pick(&[-100, -60, 50, 900])),
            Strike::Blackout => return self.blackout(world, victim),
            Strike::DeadGateway => return self.kill_gateway_for_good(world),
            Strike::Isolate | Strike::Split => return self.partition(world, strike, victim),
            Strike::Fray | Strike::Clog => return self.obstruct_links(world, strike, victim),
            Strike::Damage(damage) => return self.damage(world, victim, damage),
            Strike::Handover => {
                let to = self.dice.one_in(2).then(|| self.dice.pick(&self.copies));
                return world.hand_over(copy, to);
            }
            Strike::Token => return self.call_arbiter(world, copy),
            Strike::Outage => return self.outage(world, copy),
            Strike::Catastrophe => return self.catastrophe(world, copy),
        };
        let span = self.span();
        self.inject(world, fault, span);
    }

    /// A blink, about a lease, or long enough for everything to time out.
    fn span(&mut self) -> Duration {
        match self.dice.between(0, 3) {
            0 => self.dice.any_scale(ms(500)),
            1 => ms(900) + self.dice.up_to(ms(1_000)),
            2 => self.dice.up_to(ms(4_000)),
            _ => self.dice.up_to(ms(9_000)),
        }
    }

    fn plane(&mut self) -> Option<Plane> {
        self.dice.pick(&[None, None, None, Some(Plane::Lease), Some(Plane::Points)])
    }

    fn crash(&mut self, node: NodeId) -> Fault {
        if self.dice.one_in(2) { Fault::Kill(node) } else { Fault::PowerCut(node) }
    }

    fn conditions(&mut self) -> Conditions {
        Conditions {
            loss: self.dice.pick(&[0.0, 0.05, 0.2, 0.5, 1.0]),
            bursts: self.dice.pick(&[0.0, 0.0, 0.05]),
            duplication: self.dice.pick(&[0.0, 0.1, 0.5]),
            delay: ms(self.dice.pick(&[1, 30, 150, 800])),
            stragglers: self.dice.pick(&[0.0, 0.02, 0.2]),
            ..Conditions::HEALTHY
        }
    }

    fn blackout(&mut self, world: &mut World, victim: NodeId) {
        let mut nodes = match self.dice.between(0, 2) {
            0 => self.nodes.clone(),
            1 => self.copies.iter().map(|&copy| copy.into()).collect(),
            _ => self.dice.subset(&self.nodes),
        };
        if !nodes.contains(&victim) {
            nodes.push(victim);
        }
        for node in nodes {
            let span = if self.dice.one_in(4) { self.span() } else { self.dice.up_to(ms(200)) };
            self.inject(world, Fault::PowerCut(node), span);
        }
    }

    fn kill_gateway_for_good(&mut self, world: &mut World) {
        let gateways: Vec<GatewayId> = world.line.roster().gateway_ids().collect();
        if gateways.len() > 1 && self.dead_gateway.is_none() {
            let gateway = *self.dead_gateway.insert(self.dice.pick(&gateways));
            world.inject(Fault::PowerCut(gateway.into()));
        }
    }

    fn partition(&mut self, world: &mut World, strike: Strike, victim: NodeId) {
        let others: Vec<_> = self.nodes.iter().copied().filter(|&node| node != victim).collect();
        let is_copy = |node: &NodeId| matches!(node, NodeId::Copy(_));
        let (mut near, far): (Vec<_>, Vec<_>) = match (strike, self.dice.between(0, 3)) {
            (Strike::Isolate, 0) => (Vec::new(), others.into_iter().filter(is_copy).collect()),
            (Strike::Isolate, 1) => {
                (Vec::new(), others.into_iter().filter(|n| !is_copy(n)).collect())
            }
            (Strike::Isolate, _) => (Vec::new(), others),
            _ => others.into_iter().partition(|n| self.dice.one_in(if is_copy(n) { 4 } else { 2 })),
        };
        near.push(victim);
        let (only, span) = (self.plane(), self.span());
        let obstacle = if self.dice.one_in(5) { Fault::Clog } else { Fault::Cut };
        let directions = self.dice.pick(&[0..2, 0..2, 0..2, 0..1, 1..2].map(|r| (r.start, r.end)));
        for (from, to) in &[(&near, &far), (&far, &near)][directions.0..directions.1] {
            self.inject(
                world,
                obstacle(Links { from: from.to_vec(), to: to.to_vec(), only }),
                span,
            );
        }
    }

    fn obstruct_links(&mut self, world: &mut World, strike: Strike, victim: NodeId) {
        let obstacle = if matches!(strike, Strike::Clog) { Fault::Clog } else { Fault::Cut };
        let (only, mut time) = (self.plane(), world.now());
        for number in 0..self.dice.between(1, 6) {
            let one = if number == 0 { victim } else { self.dice.pick(&self.nodes) };
            let (other, span) = (self.dice.pick(&self.nodes), self.span());
            let directions = self.dice.between(1, 2) as usize;
            for (from, to) in [(one, other), (other, one)].into_iter().take(directions) {
                let links = Links { from: vec![from], to: vec![to], only };
                self.agenda.push(time, Task::Inject(obstacle(links), span));
            }
            time = time + self.dice.any_scale(ms(600));
        }
        self.act(world);
    }

    fn damage(&mut self, world: &mut World, victim: NodeId, damage: Damage) {
        let span = if self.dice.one_in(2) { self.span() } else { self.dice.up_to(ms(50)) };
        self.inject(world, Fault::PowerCut(victim), span);
        if world.judge.may_damage(victim) {
            world.damage(victim, damage);
        }
    }

    fn call_arbiter(&mut self, world: &World, survivor: CopyId) {
        self.within(world, ms(2_500), Task::Petition(survivor));
        if self.dice.one_in(2) {
            let rival = self.dice.pick(&self.copies);
            self.within(world, ms(3_500), Task::Petition(rival));
        }
    }

    /// Leaves the survivor without a majority. The others may be dead, or only away from the gateways.
    fn outage(&mut self, world: &mut World, survivor: CopyId) {
        let is_away = |node: &NodeId| matches!(*node, NodeId::Copy(copy) if copy != survivor);
        let (away, rest): (Vec<_>, Vec<_>) = self.nodes.iter().copied().partition(is_away);
        let faults = if self.dice.one_in(2) {
            away.into_iter().map(|node| self.crash(node)).collect()
        } else {
            let cut = |from, to| Fault::Cut(Links { from, to, only: None });
            vec![cut(away.clone(), rest.clone()), cut(rest, away)]
        };
        for fault in faults {
            let span = ms(2_000) + self.dice.up_to(ms(6_000));
            self.inject(world, fault, span);
        }
        let wait = self.dice.pick(&[ms(300), ms(1_400)]);
        self.agenda.push(world.now() + wait, Task::Petition(survivor));
        self.call_arbiter(world, survivor);
    }

    fn catastrophe(&mut self, world: &mut World, survivor: CopyId) {
        for copy in self.copies.clone().into_iter().filter(|&copy| copy != survivor) {
            let span = self.span();
            self.inject(world, Fault::PowerCut(copy.into()), span);
            world.damage(copy.into(), Damage::Empty);
        }
    }
}
