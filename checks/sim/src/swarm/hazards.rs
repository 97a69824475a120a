//! What a plant adds to a storm: noise, bad networks, devices that come and go, and recipes.
//!
//! These have dice of their own, so a seed tells the same story as ever until one of them strikes.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{CopyId, GatewayId, Network};

use super::dice::Dice;
use super::engineers;
use crate::agenda::Agenda;
use crate::{Conditions, Device, Fault, FaultId, Links, Setup, World, ms};

/// About what a healthy line of the standard load sends, in bytes a second.
const HEALTHY_RATE: f64 = 200_000.0;
/// Twice this, the most that two readings differ by, stays under what counts as a bump.
const NOISE_PERCENT: f32 = 0.25;

/// Enough to replace all of three copies.
const COPY_HOSTS: u8 = 6;

/// What operators write to a tank that has logic.
const ORDERS: &[&[(&str, f64)]] = &[
    &[("M.TRIP", 0.0), ("M.CMD", 1.0)],
    &[("M.CMD", 0.0)],
    &[("LIC.MODE", 0.0), ("LIC.MAN", 80.0)],
    &[("LIC.MODE", 1.0)],
    &[("TIC.SP", 70.0), ("TIC.GAIN", 0.4)],
    &[("TIC.SP", 30.0), ("TIC.GAIN", 0.1)],
    &[("JIC.MODE", 1.0)],
    &[("JIC.MODE", 2.0)],
    &[("TAH.ACKED", 1.0), ("XA.ACKED", 1.0)],
    &[("TAH.SHELVE", 0.001)],
];

/// The same for a tank that has a program.
const PROGRAM_ORDERS: &[&[(&str, f64)]] = &[
    &[("GO", 1.0)],
    &[("GO", 1.0), ("TANK-FAULT.ACKED", 1.0)],
    &[("TANK.Mischief", 0.0), ("TANK-FAULT.CODE", 0.0)],
    &[("TANK.Mischief", 0.0), ("TANK-FAULT.CODE", 0.0), ("GO", 1.0)],
    &[("TANK.Mischief", 1.0)],
    &[("TANK.Mischief", 2.0)],
];

/// Something that some seeds have, if it is switched on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hazard {
    /// The loops' flow meters are noisy.
    Noise,
    /// The network turns busy, lossy or congested, or gets a deep queue.
    NamedNetworks,
    /// Devices are lost and found again, with and without their watchdog having tripped.
    Flapping,
    /// Clients write batches of up to 5,000 points.
    LargeBatches,
    /// The line has blocks of every kind, and operators give them orders.
    Logic,
    /// The line has two networks, and one at a time is cut, wholly or in part.
    TwoNetworks,
    /// Engineers apply revisions, sometimes two at once.
    Revisions,
    /// Each tank has a program, which operators start, upset and reset. Every seed has it, if it is asked for.
    Programs,
    /// Engineers add, remove and move copies.
    Members,
    /// Each gateway has a partner, and operators switch between them and restart them. Every seed has it, if it is asked for.
    Pairs,
}

impl Hazard {
    /// Every hazard that seeds draw for themselves.
    pub const ALL: &[Self] = &[
        Self::Noise,
        Self::NamedNetworks,
        Self::Flapping,
        Self::LargeBatches,
        Self::Logic,
        Self::TwoNetworks,
        Self::Revisions,
        Self::Members,
    ];

    /// In one of how many seeds it appears.
    fn rarity(self) -> u32 {
        match self {
            Self::Programs => 1,
            Self::Noise | Self::Logic => 2,
            Self::Pairs => 1,
            Self::Revisions => 3,
            Self::NamedNetworks | Self::Flapping => 4,
            Self::TwoNetworks | Self::Members => 6,
            // These are slow to simulate.
            Self::LargeBatches => 40,
        }
    }
}

pub(super) struct Hazards {
    dice: Dice,
    drawn: Vec<Hazard>,
    agenda: Agenda<Task>,
}

enum Task {
    Strike(Hazard),
    Heal(FaultId),
}

impl Hazards {
    /// Switching one hazard off does not change which of the others a seed has.
    pub fn draw(seed: u64, enabled: &[Hazard]) -> Self {
        let mut dice = Dice::new(!seed);
        let mut later_dice = Dice::new(!seed.rotate_left(32));
        let is_drawn = |hazard: &Hazard| match hazard {
            Hazard::Logic | Hazard::TwoNetworks | Hazard::Revisions | Hazard::Members => {
                later_dice.one_in(hazard.rarity())
            }
            _ => dice.one_in(hazard.rarity()),
        };
        let mut drawn: Vec<_> = Hazard::ALL.iter().copied().filter(is_drawn).collect();
        // A large message comes to grief only where datagrams are lost.
        if drawn.contains(&Hazard::LargeBatches) && !drawn.contains(&Hazard::NamedNetworks) {
            drawn.extend(dice.one_in(2).then_some(Hazard::NamedNetworks));
        }
        drawn.extend([Hazard::Programs, Hazard::Pairs]);
        drawn.retain(|hazard| enabled.contains(hazard));
        let mut agenda = Agenda::new();
        for &hazard in drawn.iter().filter(|&&hazard| hazard != Hazard::Noise) {
            agenda.push(Time(0) + dice.up_to(ms(5_000)), Task::Strike(hazard));
        }
        Self { dice, drawn, agenda }
    }

    pub fn amend(&mut self, mut setup: Setup) -> Setup {
        if self.drawn.contains(&Hazard::Noise) {
            setup.noise_percent = NOISE_PERCENT;
        }
        setup.has_logic = self.drawn.contains(&Hazard::Logic);
        setup.is_paired = self.drawn.contains(&Hazard::Pairs);
        setup.has_two_networks = self.drawn.contains(&Hazard::TwoNetworks);
        setup.has_programs = self.drawn.contains(&Hazard::Programs);
        let has_journal = setup.has_logic || setup.has_programs;
        if self.has(Hazard::Members) {
            setup.spare_copies = COPY_HOSTS - setup.copies;
        }
        // The alarm journal alone is fifty times the points of a line without logic.
        setup.catch_up_rate =
            setup.catch_up_rate.map(|rate| rate * if has_journal { 50 } else { 1 });
        if self.drawn.contains(&Hazard::LargeBatches) {
            // Each gateway's hand station is part of the largest batch too.
            let points = self.dice.pick(&[1_200, 2_400, 5_000]);
            setup.recipe_points = points / u32::from(setup.gateways) - 1;
            setup.catch_up_rate = setup.catch_up_rate.map(|_| 18_000);
        }
        setup
    }

    pub fn has(&self, hazard: Hazard) -> bool {
        self.drawn.contains(&hazard)
    }

    pub fn next_time(&self) -> Time {
        self.agenda.next_time()
    }

    pub fn act(&mut self, world: &mut World) {
        while let Some((now, task)) = self.agenda.pop(world.now()) {
            match task {
                Task::Heal(id) => world.heal(id),
                Task::Strike(hazard) => {
                    let pause = match hazard {
                        Hazard::NamedNetworks => self.spoil_network(world),
                        Hazard::Flapping => self.lose_device(world),
                        Hazard::LargeBatches => self.write_recipe(world),
                        Hazard::Logic => self.give_order(world, ORDERS),
                        Hazard::Programs => self.give_order(world, PROGRAM_ORDERS),
                        Hazard::TwoNetworks => self.cut_one_network(world),
                        Hazard::Revisions => engineers::apply(world, &mut self.dice),
                        Hazard::Members => engineers::change_copies(world, &mut self.dice),
                        Hazard::Pairs => self.switch_writer(world),
                        Hazard::Noise => unreachable!("noise is there from the start"),
                    };
                    self.agenda.push(now + pause, Task::Strike(hazard));
                }
            }
        }
    }

    /// This and the next five return the pause before their next turn.
    fn spoil_network(&mut self, world: &mut World) -> Duration {
        let conditions = self.dice.pick(&[
            Conditions::BUSY,
            Conditions::LOSSY,
            Conditions::congested(HEALTHY_RATE),
            Conditions::deep_queue(HEALTHY_RATE / 4.0),
        ]);
        let span = self.dice.up_to(ms(15_000));
        self.inject(world, Fault::Network(conditions), span);
        span + self.dice.up_to(ms(3_000))
    }

    /// The audit is told nothing, so every promise must hold as if all were well.
    fn cut_one_network(&mut self, world: &mut World) -> Duration {
        let all: Vec<_> = world.nodes();
        let one = vec![self.dice.pick(&all)];
        let (from, to) = match self.dice.between(1, 3) {
            1 => (one, all),
            2 => (all, one),
            _ => (all.clone(), all),
        };
        let cut = Fault::Cut(Links { from, to, only: None });
        let (network, span) = (self.dice.pick(&Network::BOTH), self.dice.any_scale(ms(8_000)));
        self.inject(world, Fault::OnOneNetwork(network, cut.into()), span);
        span + self.dice.any_scale(ms(1_000))
    }

    fn lose_device(&mut self, world: &mut World) -> Duration {
        let gateways: Vec<GatewayId> = world.line.roster().gateway_ids().collect();
        let (gateway, device) = (self.dice.pick(&gateways), self.dice.pick(&Device::BOTH));
        let span = self.dice.any_scale(ms(8_000));
        self.inject(world, Fault::DeviceLost(gateway, device), span);
        // A pair's watchdogs run by themselves.
        if self.dice.one_in(3) && world.line.partner(gateway).is_none() {
            world.trip_watchdog(gateway, device);
        }
        self.dice.up_to(ms(1_500))
    }

    fn switch_writer(&mut self, world: &mut World) -> Duration {
        let roster = world.line.roster();
        let gateway = self.dice.pick(&Vec::from_iter(roster.gateway_ids()));
        if self.dice.one_in(6) {
            let span = self.dice.any_scale(ms(4_000));
            self.inject(world, Fault::StopGateway(gateway), span);
        } else {
            world.switch_to(self.dice.pick(&Vec::from_iter(roster.copy_ids())), gateway);
        }
        self.dice.up_to(ms(1_200))
    }

    fn write_recipe(&mut self, world: &mut World) -> Duration {
        let copies: Vec<CopyId> = world.line.roster().copy_ids().collect();
        let points = world.writable_points();
        let size = points.len() / self.dice.pick(&[1, 1, 2, 5]);
        world.write(self.dice.pick(&copies), &points[..size]);
        self.dice.up_to(ms(4_000))
    }

    fn give_order(&mut self, world: &mut World, orders: &[&[(&str, f64)]]) -> Duration {
        let copies: Vec<CopyId> = world.line.roster().copy_ids().collect();
        let tank = self.dice.between(1, world.tanks.len() as i32);
        let order = self.dice.pick(orders).iter();
        let batch: Vec<_> =
            order.map(|(tag, value)| (world.point(&format!("T{tank}-{tag}")), *value)).collect();
        world.write_values(self.dice.pick(&copies), &batch);
        self.dice.up_to(ms(600))
    }

    fn inject(&mut self, world: &mut World, fault: Fault, span: Duration) {
        let id = world.inject(fault);
        self.agenda.push(world.now() + span, Task::Heal(id));
    }
}
