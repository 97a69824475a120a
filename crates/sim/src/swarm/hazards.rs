//! What a plant adds to a storm: noise, bad networks, devices that come and go, and recipes.
//!
//! These have dice of their own, so a seed tells the same story as ever until one of them strikes.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{CopyId, GatewayId};

use super::dice::Dice;
use crate::agenda::Agenda;
use crate::{Conditions, Device, Fault, FaultId, Setup, World, ms};

/// About what a healthy line of the standard load sends, in bytes a second.
const HEALTHY_RATE: f64 = 200_000.0;
/// Twice this, the most that two readings differ by, stays under what counts as a bump.
const NOISE_PERCENT: f32 = 0.25;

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
}

impl Hazard {
    /// Every hazard.
    pub const ALL: &[Self] =
        &[Self::Noise, Self::NamedNetworks, Self::Flapping, Self::LargeBatches];

    /// In one of how many seeds it appears.
    fn rarity(self) -> u32 {
        match self {
            Self::Noise => 2,
            Self::NamedNetworks | Self::Flapping => 4,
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
        let mut drawn: Vec<_> =
            Hazard::ALL.iter().copied().filter(|hazard| dice.one_in(hazard.rarity())).collect();
        // A large message comes to grief only where datagrams are lost.
        if drawn.contains(&Hazard::LargeBatches) && !drawn.contains(&Hazard::NamedNetworks) {
            drawn.extend(dice.one_in(2).then_some(Hazard::NamedNetworks));
        }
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
        if self.drawn.contains(&Hazard::LargeBatches) {
            // Each gateway's hand station is part of the largest batch too.
            let points = self.dice.pick(&[1_200, 2_400, 5_000]);
            setup.recipe_points = points / u32::from(setup.gateways) - 1;
            setup.catch_up_rate = setup.catch_up_rate.map(|_| 18_000);
        }
        setup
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
                        Hazard::Noise => unreachable!("noise is there from the start"),
                    };
                    self.agenda.push(now + pause, Task::Strike(hazard));
                }
            }
        }
    }

    /// This and the next two return the pause before their next turn.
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

    fn lose_device(&mut self, world: &mut World) -> Duration {
        let gateways: Vec<GatewayId> = world.line.roster().gateway_ids().collect();
        let (gateway, device) = (self.dice.pick(&gateways), self.dice.pick(&Device::BOTH));
        let span = self.dice.any_scale(ms(8_000));
        self.inject(world, Fault::DeviceLost(gateway, device), span);
        if self.dice.one_in(3) {
            world.trip_watchdog(gateway, device);
        }
        self.dice.up_to(ms(1_500))
    }

    fn write_recipe(&mut self, world: &mut World) -> Duration {
        let copies: Vec<CopyId> = world.line.roster().copy_ids().collect();
        let points = world.writable_points();
        let size = points.len() / self.dice.pick(&[1, 1, 2, 5]);
        world.write(self.dice.pick(&copies), &points[..size]);
        self.dice.up_to(ms(4_000))
    }

    fn inject(&mut self, world: &mut World, fault: Fault, span: Duration) {
        let id = world.inject(fault);
        self.agenda.push(world.now() + span, Task::Heal(id));
    }
}
