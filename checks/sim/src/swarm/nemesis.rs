//! The adversary. It injects faults at random times, and also "from ambush": at the very moment at
//! which a node reaches a chosen [`Path`].

use std::time::Duration;

use baton_audit::Time;
use baton_lease::{Notary, Signer, Token};
use baton_model::{CopyId, GatewayId, NodeId};

use super::dice::Dice;
use super::strikes::Strike;
use crate::agenda::Agenda;
use crate::notary::HashNotary;
use crate::{Conditions, Fault, FaultId, Moment, Path, World, ms};

/// The moments at which a fault is likeliest to find a flaw.
const AMBUSHES: &[&[Path]] = {
    use Path::*;
    &[
        &[CommandReady],
        &[Claimed, Promised],
        &[ElectedHolderFailed, ElectedVacant, ElectedHandover, ElectedAfterToken],
        &[FenceSent, WindowFenced],
        &[Leased, OutputsHeld],
        &[Voted],
        &[Recalled, RecalledCeiling, GatewayReady],
        &[EpochSaveBegun],
        &[Cosigned, Surviving],
        &[PointSaveBegun, LabelSaveBegun],
        &[PointsSynced],
        &[WriteSaved, ViewOpened, ViewEnded, WrittenAgain],
        &[CaughtUpFromWitnesses, CaughtUpCold, DiskFoundOld, DiskFoundEmpty],
        &[ActionRun],
    ]
};

pub(super) struct Nemesis {
    pub dice: Dice,
    pub agenda: Agenda<Task>,
    pub nodes: Vec<NodeId>,
    pub copies: Vec<CopyId>,
    /// A gateway that stays down to the end, and so is the only one that a token may leave out.
    pub dead_gateway: Option<GatewayId>,
    /// This seed's kinds of strike, each as often as its weight.
    strikes: Vec<Strike>,
    ambushes: Vec<&'static [Path]>,
    traps: &'static [Path],
    longest_pause: Duration,
}

pub(super) enum Task {
    Strike,
    SetTrap,
    BackUp,
    Inject(Fault, Duration),
    Heal(FaultId),
    Petition(CopyId),
    Present(CopyId, Box<Token>),
}

impl Nemesis {
    pub fn new(world: &mut World, mut dice: Dice) -> Self {
        let roster = world.line.roster();
        let ambushes = dice.pick(&[0, 1, 2, 4]);
        let mut nemesis = Self {
            agenda: Agenda::new(),
            nodes: roster.node_ids().collect(),
            copies: roster.copy_ids().collect(),
            dead_gateway: None,
            strikes: Strike::draw_enabled(&mut dice),
            ambushes: dice.some(AMBUSHES, ambushes),
            traps: &[],
            longest_pause: ms(dice.pick(&[400, 1_200, 3_000, 6_000])),
            dice,
        };
        nemesis.inject_background_faults(world);
        // Most storms let the line start first.
        let begins = world.now() + if nemesis.dice.one_in(6) { ms(0) } else { ms(1_900) };
        for task in [Task::Strike, Task::SetTrap, Task::BackUp] {
            nemesis.agenda.push(begins + nemesis.dice.up_to(ms(800)), task);
        }
        nemesis
    }

    pub fn next_time(&self) -> Time {
        self.agenda.next_time()
    }

    pub fn traps(&self) -> &'static [Path] {
        self.traps
    }

    pub fn act(&mut self, world: &mut World) {
        while let Some((_, task)) = self.agenda.pop(world.now()) {
            match task {
                Task::Strike => {
                    let victim = self.choose_victim(world);
                    self.strike_at(world, victim);
                    self.within(world, self.longest_pause, Task::Strike);
                }
                Task::SetTrap if self.ambushes.is_empty() => {}
                Task::SetTrap => {
                    self.traps = self.dice.pick(&self.ambushes);
                    self.within(world, self.longest_pause * 2, Task::SetTrap);
                }
                Task::BackUp => {
                    world.back_up(self.dice.pick(&self.nodes));
                    self.within(world, ms(1_500), Task::BackUp);
                }
                Task::Inject(fault, span) => self.inject(world, fault, span),
                Task::Heal(id) => world.heal(id),
                Task::Petition(copy) => self.petition(world, copy),
                Task::Present(copy, token) => world.present(copy, *token),
            }
        }
    }

    pub fn ambush(&mut self, world: &mut World, moment: Moment) {
        self.traps = &[];
        let victim = if self.dice.one_in(4) { self.choose_victim(world) } else { moment.node };
        self.strike_at(world, victim);
    }

    pub fn inject(&mut self, world: &mut World, fault: Fault, span: Duration) {
        let id = world.inject(fault);
        self.agenda.push(world.now() + span, Task::Heal(id));
    }

    pub fn within(&mut self, world: &World, longest: Duration, task: Task) {
        self.agenda.push(world.now() + self.dice.up_to(longest), task);
    }

    /// What is wrong from the start: clocks that are off, often by all that is allowed, and a
    /// network that is less than perfect.
    fn inject_background_faults(&mut self, world: &mut World) {
        let bound = world.line.timing.drift_percent as i32;
        let style = self.dice.between(0, 3);
        for &node in self.nodes.iter().filter(|_| style > 0) {
            let percent = match (style, node) {
                (1, _) => self.dice.between(-bound, bound),
                (2, NodeId::Gateway(_)) => -bound,
                _ => self.dice.pick(&[-bound, bound]),
            };
            world.inject(Fault::ClockRate(node, percent));
        }
        if self.dice.one_in(2) {
            world.inject(Fault::Network(Conditions {
                loss: self.dice.pick(&[0.0, 0.002, 0.01]),
                duplication: self.dice.pick(&[0.0, 0.05]),
                delay: ms(self.dice.pick(&[1, 5])),
                ..Conditions::default()
            }));
        }
    }

    fn choose_victim(&mut self, world: &World) -> NodeId {
        let gateways = world.line.roster().gateway_ids();
        let holder = gateways.filter_map(|g| Some(world.last_accepted(g)?.epoch)).max();
        match holder {
            Some(epoch) if self.dice.one_in(3) => epoch.owner().into(),
            _ => self.dice.pick(&self.nodes),
        }
    }

    fn strike_at(&mut self, world: &mut World, victim: NodeId) {
        let strike = self.dice.pick(&self.strikes);
        self.strike(world, strike, victim);
    }

    /// The arbiter signs for anyone at any time, but never lies about a gateway that it leaves out.
    /// Its tokens are carried slowly, presented again, and presented to the wrong copy.
    fn petition(&mut self, world: &mut World, copy: CopyId) {
        let duration = ms(self.dice.pick(&[700, 3_000, 8_000, 60_000]));
        let Some(mut terms) = world.petition(copy, duration, false) else { return };
        let is_named = |gateway| terms.stamps.iter().any(|&(named, _)| named == gateway);
        if !world.line.roster().gateway_ids().all(|g| is_named(g) || Some(g) == self.dead_gateway) {
            return;
        }
        if world.forgets_an_era(&terms) {
            return;
        }
        let token = match self.dice.between(0, 15) {
            0 => terms.sign(|text| HashNotary(Signer::Node(copy.into())).sign(text)),
            1 => {
                terms.line.push('2');
                terms.sign(|text| HashNotary(Signer::Arbiter).sign(text))
            }
            _ => world.grant(terms),
        };
        let delay = self.dice.any_scale(ms(4_000));
        self.agenda.push(world.now() + delay, Task::Present(copy, token.clone().into()));
        for _ in 0..self.dice.between(0, 3) {
            let to = if self.dice.one_in(4) { self.dice.pick(&self.copies) } else { copy };
            self.within(world, ms(8_000), Task::Present(to, token.clone().into()));
        }
    }
}
