//! What a plant adds to a storm: noise, bad networks, devices that come and go, and recipes.
//!
//! These have dice of their own, so a seed tells the same story as ever until one of them strikes.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{CopyId, GatewayId, Takeover};

use super::dice::Dice;
use super::healthy_rate;
use crate::agenda::Agenda;
use crate::network::MOST_NODES;
use crate::{Conditions, Device, Fault, FaultId, Links, Queue, Setup, World, ms};

/// About what a healthy line of the standard load sends, in bytes a second.
const HEALTHY_RATE: f64 = 200_000.0;
/// Twice this, the most that two readings differ by, stays under what counts as a bump.
pub(crate) const NOISE_PERCENT: f32 = 0.25;

/// The storm of a line with dead copies begins so much later.
const LONG_ABSENCE: Duration = ms(34_000);

/// A line has come to rest by then.
const CALM: Duration = ms(6_000);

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

/// What engineers force, and to what.
const FORCES: &[(&str, f32)] = &[
    ("M", 100.0),
    ("M", 100.0),
    ("M", 0.0),
    ("LV", 70.0),
    ("TV1", 10.0),
    ("TE", 40.25),
    ("TE", 98.5),
    ("M.INTERLOCK1", 0.0),
    ("LIC.INTERLOCK1", 0.0),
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
    /// Each gateway has 90 more loops on noisy meters, so its commands and its state are of a real size.
    RealState,
    /// The devices have watchdogs that run out by themselves.
    Watchdogs,
    /// Some writes are slow, some are lost, and some land after their gateway has given them up.
    LateWrites,
    /// The line has a link of its own, with a deep buffer and a quarter more than it needs in health.
    OwnLink,
    /// The same link from the start, and beneath whatever else befalls the network. The other comes and goes at once.
    SlowLink,
    /// Each tank has a program, which operators start, upset and reset.
    Programs,
    /// Each gateway has a partner. Writers are asked to yield or to stop, and whole machines fail.
    Pairs,
    /// Engineers apply revisions that change every id, at any copy and often two at once.
    Revisions,
    /// An engineer adds, removes and moves copies, and often turns to another file half way.
    Members,
    /// A minority of a strict line's copies have been away for so long that they are out of sync. Some return in the storm.
    DeadCopies,
    /// The line has logic, and engineers force its sensors, motors and valves, and bypass its interlocks.
    Forces,
    /// As [`Self::Revisions`], with random edits of units, spans, tuning, interlocks and programs, and blocks that go and return.
    Edits,
    /// The hosts are busy, and clients write so often that their writes are gathered.
    BusyHosts,
    /// With that, they are short of cores, and gather for twice as long.
    FewCores,
    /// Gateways share the copies' machines, and whole machines fail. The storm finds a calm line.
    SharedMachines,
    /// The seed draws any of [`Self::MIXED`], most of them in one seed of three.
    Mixed,
}

impl Hazard {
    /// These tell the stories of the recorded seeds, which the rest would tell anew.
    pub const BASIC: &[Self] = &[
        Self::Noise,
        Self::NamedNetworks,
        Self::Flapping,
        Self::LargeBatches,
        Self::Logic,
        Self::RealState,
        Self::DeadCopies,
    ];

    /// A seed always has one of these that is named, and draws the others if [`Self::Mixed`] is.
    pub const MIXED: &[Self] = &[
        Self::Watchdogs,
        Self::LateWrites,
        Self::Programs,
        Self::Pairs,
        Self::Revisions,
        Self::Members,
        Self::Forces,
        Self::Edits,
    ];

    /// Every other hazard. Recorded seeds depend on their order.
    pub const FURTHER: &[Self] = &[
        Self::Watchdogs,
        Self::LateWrites,
        Self::OwnLink,
        Self::SlowLink,
        Self::Programs,
        Self::Pairs,
        Self::Revisions,
        Self::Members,
        Self::Forces,
        Self::Mixed,
        Self::Edits,
        Self::BusyHosts,
        Self::SharedMachines,
        Self::FewCores,
    ];

    /// What a search has unless it is told otherwise.
    pub fn usual() -> Vec<Self> {
        [Self::BASIC, &[Self::Mixed]].concat()
    }

    /// Whether a seed draws it from the usual ones.
    pub fn is_in(self, seed: u64) -> bool {
        Hazards::draw(seed, &Self::usual()).drawn.contains(&self)
    }

    /// In one of how many seeds it appears.
    fn rarity(self) -> u32 {
        match self {
            Self::Noise | Self::Logic => 2,
            Self::NamedNetworks | Self::Flapping => 4,
            // These are slow to simulate.
            Self::LargeBatches | Self::RealState => 40,
            Self::DeadCopies => 10,
            // It takes the place of plain revisions.
            Self::Edits => 6,
            _ => 3,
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
            Hazard::Logic | Hazard::RealState | Hazard::DeadCopies => {
                later_dice.one_in(hazard.rarity())
            }
            _ => dice.one_in(hazard.rarity()),
        };
        let mut drawn: Vec<_> = Hazard::BASIC.iter().copied().filter(is_drawn).collect();
        // A large message comes to grief only where datagrams are lost.
        if drawn.contains(&Hazard::LargeBatches) && !drawn.contains(&Hazard::NamedNetworks) {
            drawn.extend(dice.one_in(2).then_some(Hazard::NamedNetworks));
        }
        let mut mixing_dice = Dice::new(!seed.rotate_left(16));
        let mut mixed = Vec::from(Hazard::MIXED);
        mixed.retain(|it| mixing_dice.one_in(it.rarity()) && enabled.contains(&Hazard::Mixed));
        drawn.extend(Hazard::FURTHER.iter().filter(|&&it| it != Hazard::Mixed));
        drawn.retain(|hazard| enabled.contains(hazard) || mixed.contains(hazard));
        let mut agenda = Agenda::new();
        let absence = LONG_ABSENCE * u32::from(drawn.contains(&Hazard::DeadCopies));
        let begins = Time(0) + absence + CALM * u32::from(drawn.contains(&Hazard::SharedMachines));
        for &hazard in drawn.iter().filter(|&&hazard| {
            !matches!(
                hazard,
                Hazard::Noise
                    | Hazard::RealState
                    | Hazard::DeadCopies
                    | Hazard::BusyHosts
                    | Hazard::FewCores
            )
        }) {
            let wait = if matches!(hazard, Hazard::Watchdogs | Hazard::SlowLink) {
                ms(0)
            } else {
                dice.up_to(ms(5_000))
            };
            agenda.push(begins + wait, Task::Strike(hazard));
        }
        Self { dice, drawn, agenda }
    }

    pub fn amend(&mut self, mut setup: Setup) -> Setup {
        if self.drawn.contains(&Hazard::Noise) {
            setup.noise_percent = NOISE_PERCENT;
        }

        setup.has_logic =
            self.drawn.contains(&Hazard::Logic) || self.drawn.contains(&Hazard::Forces);
        setup.is_busy = self.drawn.contains(&Hazard::BusyHosts);
        setup.is_short_of_cores = self.drawn.contains(&Hazard::FewCores);
        setup.has_programs = self.drawn.contains(&Hazard::Programs);
        setup.edits = self.drawn.contains(&Hazard::Edits).then(|| self.dice.seed());
        setup.is_revised = self.drawn.contains(&Hazard::Revisions) || setup.edits.is_some();
        if self.drawn.contains(&Hazard::Members) {
            (setup.first_copies, setup.copies, setup.is_revised) =
                (Some(setup.copies), baton_model::Roster::MOST_COPIES as u8, true);
        }
        if self.drawn.contains(&Hazard::SharedMachines) {
            (setup.shares_machines, setup.takeover) = (true, Takeover::Fence);
            setup.gateways = setup.gateways.max(2);
        }
        setup.is_paired = self.drawn.contains(&Hazard::Pairs);
        if setup.is_paired {
            setup.gateways = setup.gateways.min((MOST_NODES as u8 - setup.copies) / 2);
        }
        let has_blocks = setup.has_logic || setup.has_programs;
        // Blocks bring many points of their own. Recorded seeds depend on this factor.
        setup.catch_up_rate =
            setup.catch_up_rate.map(|rate| rate * if has_blocks { 50 } else { 1 });
        if self.drawn.contains(&Hazard::RealState) {
            (setup.more_loops, setup.has_more_meters, setup.noise_percent) =
                (90, true, NOISE_PERCENT);
            setup.catch_up_rate = setup.catch_up_rate.map(|_| 18_000);
        }
        if self.drawn.contains(&Hazard::LargeBatches) {
            // Each gateway's hand station is part of the largest batch too.
            let points = self.dice.pick(&[1_200, 2_400, 5_000]);
            setup.recipe_points = points / u32::from(setup.gateways) - 1;
            setup.catch_up_rate = setup.catch_up_rate.map(|_| 18_000);
        }
        setup
    }

    /// Comes before the storm. Returns the copies that stay dead throughout it.
    pub fn lose_copies(&mut self, world: &mut World) -> Vec<CopyId> {
        if !self.drawn.contains(&Hazard::DeadCopies) {
            return Vec::new();
        }
        world.run_for(ms(3_000));
        let (roster, stay_dead) = (world.roster(), self.dice.one_in(2));
        let count = self.dice.pick(&[1, roster.copies.len() - roster.copies.majority()]);
        let lost = self.dice.some(&Vec::from_iter(roster.copy_ids()), count);
        for node in lost.iter().map(|&copy| copy.into()) {
            let mute = Links { from: vec![node], to: roster.node_ids().collect(), only: None };
            let is_dead = stay_dead || self.dice.one_in(2);
            let id = world.inject(if is_dead { Fault::PowerCut(node) } else { Fault::Cut(mute) });
            if !stay_dead {
                let returns = Time(0) + LONG_ABSENCE + self.dice.up_to(ms(12_000));
                self.agenda.push(returns, Task::Heal(id));
            }
        }
        world.run_to(Time(0) + LONG_ABSENCE, &[]);
        if stay_dead { lost } else { Vec::new() }
    }

    /// Comes next.
    pub fn let_it_rest(&self, world: &mut World) {
        if self.drawn.contains(&Hazard::SharedMachines) {
            world.run_for(CALM);
        }
    }

    pub fn next_time(&self) -> Time {
        self.agenda.next_time()
    }

    pub fn act(&mut self, world: &mut World) {
        while let Some((now, task)) = self.agenda.pop(world.now()) {
            match task {
                Task::Heal(id) => world.heal(id),
                Task::Strike(Hazard::Watchdogs) => self.fit_watchdogs(world),
                Task::Strike(Hazard::OwnLink) => _ = self.narrow_the_link(world),
                Task::Strike(Hazard::SlowLink) => world.lasting_queue = self.narrow_the_link(world),
                Task::Strike(hazard) => {
                    let pause = match hazard {
                        Hazard::NamedNetworks => self.spoil_network(world),
                        Hazard::Flapping => self.lose_device(world),
                        Hazard::LargeBatches => self.write_recipe(world),
                        Hazard::Logic => self.give_order(world, ORDERS),
                        Hazard::Programs => self.give_order(world, PROGRAM_ORDERS),
                        Hazard::Pairs => self.strike_a_pair(world),
                        Hazard::SharedMachines => self.strike_a_machine(world),
                        Hazard::Forces => self.force(world),
                        Hazard::Revisions | Hazard::Edits => self.apply(world),
                        Hazard::Members => self.change_members(world),
                        Hazard::LateWrites => self.delay_write(world),
                        Hazard::Noise
                        | Hazard::RealState
                        | Hazard::Watchdogs
                        | Hazard::OwnLink
                        | Hazard::SlowLink
                        | Hazard::Mixed
                        | Hazard::BusyHosts
                        | Hazard::FewCores
                        | Hazard::DeadCopies => {
                            unreachable!("it stays")
                        }
                    };
                    self.agenda.push(now + pause, Task::Strike(hazard));
                }
            }
        }
    }

    /// Only the line itself could fill this queue, so output is owed behind it.
    fn narrow_the_link(&mut self, world: &mut World) -> Option<Queue> {
        let rate = healthy_rate(world.setup.clone(), self.dice.seed()) * 1.25;
        let queue = Some(Queue { rate, others: 0.0, depth: ms(1_500) });
        world.inject(Fault::Network(Conditions { queue, has_room: true, ..Conditions::HEALTHY }));
        queue
    }

    fn fit_watchdogs(&mut self, world: &mut World) {
        for section in world.line.clone().sections() {
            let (time, partner) =
                (ms(self.dice.pick(&[700, 1_000, 3_000])), world.line.partner(section));
            // Nothing feeds a pair's during a takeover.
            let time = if partner.is_some() { world.line.timing.hold } else { time };
            for it in partner.into_iter().chain([section]) {
                world.fit_watchdogs(it, time);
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

    fn strike_a_pair(&mut self, world: &mut World) -> Duration {
        let line = world.line.clone();
        let gateway = self.dice.pick(&Vec::from_iter(line.roster().gateway_ids()));
        let (kind, span) = (self.dice.between(0, 5), self.dice.any_scale(ms(5_000)));
        let machine =
            line.roster().node_ids().filter(|&it| line.host_of(it) == line.host_of(gateway));
        match kind {
            0 => {
                for node in machine {
                    self.inject(world, Fault::PowerCut(node), span);
                }
            }
            1 => {
                for node in machine {
                    self.inject(world, Fault::Stall(node, None), span);
                }
            }
            2 => self.inject(world, Fault::Relieve(gateway), span),
            3 => self.inject(world, Fault::Stall(gateway.into(), None), span),
            _ => world
                .ask_to_yield(self.dice.pick(&Vec::from_iter(line.roster().copy_ids())), gateway),
        }
        self.dice.up_to(ms(3_000))
    }

    fn strike_a_machine(&mut self, world: &mut World) -> Duration {
        let line = world.line.clone();
        let gateway = self.dice.pick(&Vec::from_iter(line.roster().gateway_ids()));
        let (machine, others): (Vec<_>, Vec<_>) =
            line.roster().node_ids().partition(|&it| line.host_of(it) == line.host_of(gateway));
        let cut = |from: &[_], to: &[_]| {
            Fault::Cut(Links { from: from.into(), to: to.into(), only: None })
        };
        let faults = match self.dice.between(0, 4) {
            0 => Vec::from_iter(machine.iter().map(|&node| Fault::PowerCut(node))),
            1 => Vec::from_iter(machine.iter().map(|&node| Fault::Stall(node, None))),
            2 => vec![cut(&machine, &others)],
            3 => vec![cut(&others, &machine)],
            _ => vec![cut(&machine, &others), cut(&others, &machine)],
        };
        let span = self.dice.any_scale(ms(5_000));
        for fault in faults {
            self.inject(world, fault, span);
        }
        span + self.dice.up_to(CALM)
    }

    fn delay_write(&mut self, world: &mut World) -> Duration {
        let gateways: Vec<GatewayId> = world.line.roster().gateway_ids().collect();
        let (gateway, device) = (self.dice.pick(&gateways), self.dice.pick(&Device::BOTH));
        let delays = [self.dice.up_to(ms(200)), self.dice.up_to(ms(4_000)), Duration::MAX];
        world.delay_next_write(gateway, device, self.dice.pick(&delays));
        self.dice.up_to(ms(1_000))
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

    fn force(&mut self, world: &mut World) -> Duration {
        if self.dice.one_in(4) {
            return self.give_order(world, &[&[("M.TRIP", 1.0)], &[("M.TRIP", 0.0)]]);
        }
        let copy = self.dice.pick(&Vec::from_iter(world.line().roster().copy_ids()));
        let (tank, (tag, value)) =
            (self.dice.between(1, world.tanks.len() as i32), self.dice.pick(FORCES));
        let span = ms(self.dice.pick(&[0, 1_000, 1_000, 3_000, 8_000]));
        world.force(copy, &format!("T{tank}-{tag}"), value, span);
        self.dice.up_to(ms(700))
    }

    fn change_members(&mut self, world: &mut World) -> Duration {
        if world.steps_left() == 0 || self.dice.one_in(60) {
            let count = self.dice.pick(&[3, 3, 4, 5]);
            let mut copies = Vec::from_iter(
                self.dice
                    .some(&[0, 1, 2, 3, 4], count)
                    .into_iter()
                    .map(|it| (it, self.dice.one_in(8).into())),
            );
            copies.sort();
            world.aim_at(&crate::Aim { copies, is_revised: self.dice.one_in(3) });
        }
        world.apply(self.dice.pick(&Vec::from_iter(world.roster().copy_ids())));
        self.dice.up_to(ms(150))
    }

    fn apply(&mut self, world: &mut World) -> Duration {
        world.apply(self.dice.pick(&Vec::from_iter(world.line().roster().copy_ids())));
        let longest = ms(self.dice.pick(&[2, 100, 1_500, 4_000]));
        self.dice.up_to(longest)
    }
}
