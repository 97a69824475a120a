//! A whole run drawn from one seed: a line, a storm of faults under load, and the recovery.
//!
//! This is "swarm testing": each seed enables only some kinds of fault. With all of them on, the
//! line would never be healthy for long enough to get into the states in which they hurt.

mod clients;
mod dice;
mod hazards;
mod nemesis;
mod recovery;
mod strikes;

use std::panic::{AssertUnwindSafe, catch_unwind};

use baton_model::Takeover;

use self::clients::Clients;
use self::dice::Dice;
pub use self::hazards::Hazard;
use self::hazards::Hazards;
pub(crate) use self::hazards::NOISE_PERCENT;
use self::nemesis::Nemesis;
use crate::{Detail, Plane, Setup, Verdict, World, ms};

/// Checking every point after every step doubles a seed's time, so only one in this many does.
const SCRUTINY_RARITY: u64 = 4;
/// And only if it has no more recipe points than this behind each gateway.
const SHORT_RECIPE: u32 = 6;

/// Runs one seed. The same seed and the same code always give the same run.
pub fn run(seed: u64, hazards: &[Hazard], detail: Detail) -> Verdict {
    let (mut dice, mut hazards) = (Dice::new(seed), Hazards::draw(seed, hazards));
    let setup = hazards.amend(draw_setup(&mut dice));
    let scrutinises = seed.is_multiple_of(SCRUTINY_RARITY)
        && setup.recipe_points <= SHORT_RECIPE
        && !setup.is_revised;
    let mut world = World::new(Setup { scrutinises, ..setup }, dice.seed(), detail);
    let ending = catch_unwind(AssertUnwindSafe(|| {
        let dead = hazards.lose_copies(&mut world);
        hazards.let_it_rest(&mut world);
        let mut nemesis = Nemesis::new(&mut world, dice.fork());
        storm(&mut world, &mut nemesis, &mut hazards, &mut dice);
        recovery::require_without(&mut world, &dead)?;
        match recovery::require(&mut world, nemesis.dead_gateway, &mut dice) {
            Err(_) if recovery::awaits_a_token_below_an_era(&mut world) => Ok(()),
            progress => progress,
        }
    }));
    let complaint = ending.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or("with no message")))
    });
    if let Err(complaint) = complaint {
        world.judge.accuse(world.now(), complaint);
    }
    world.verdict()
}

fn draw_setup(dice: &mut Dice) -> Setup {
    // A long recipe takes several chunks to fetch and fills the log, but is slow to simulate.
    let is_large = dice.one_in(50);
    let rates = if is_large { [2_000, 18_000] } else { [40, 400] };
    Setup {
        copies: dice.pick(&[3, 3, 3, 4, 5, 5]),
        gateways: dice.pick(&[1, 1, 2, 2, 2, 3, 4]),
        takeover: dice.pick(&[Takeover::Fence, Takeover::Wait]),
        catch_up_rate: dice.skip().one_in(3).then(|| dice.pick(&rates)),
        recipe_points: if is_large { 600 } else { dice.pick(&[2, 3, SHORT_RECIPE]) },
        sync_time: ms(dice.pick(&[1, 5, 40])),
        encodes: dice.one_in(8),
        ..Setup::default()
    }
}

/// The bytes a second that such a line sends when nothing fails, and its clients are at their busiest.
fn healthy_rate(setup: Setup, seed: u64) -> f64 {
    let mut world = World::new(Setup { scrutinises: false, ..setup }, seed, Detail::Nothing);
    let traffic_in = |world: &mut World, span| {
        let (end, mut clients) = (world.now() + span, Clients::busiest(world, Dice::new(seed)));
        while world.now() < end {
            world.run_to(clients.next_time().min(end), &[]);
            clients.act(world);
        }
        (world.take_traffic(Plane::Lease) + world.take_traffic(Plane::Points)).rate(span)
    };
    traffic_in(&mut world, ms(4_000));
    traffic_in(&mut world, ms(5_000))
}

fn storm(world: &mut World, nemesis: &mut Nemesis, hazards: &mut Hazards, dice: &mut Dice) {
    let mut clients = Clients::new(world, dice.fork());
    let end = world.now() + ms(7_000) + dice.up_to(ms(11_000));
    while world.now() < end {
        let next = nemesis.next_time().min(clients.next_time()).min(hazards.next_time()).min(end);
        match world.run_to(next, nemesis.traps()) {
            Some(moment) => nemesis.ambush(world, moment),
            None => {
                nemesis.act(world);
                clients.act(world);
                hazards.act(world);
            }
        }
    }
}
