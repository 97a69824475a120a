//! Measures writes through the ordered log, beside those of the points that it is to replace.

use std::thread;
use std::time::Duration;

use baton_model::CopyId;
use baton_sim::log::{At, Call, Load, Plant, Setup};
use baton_sim::{Answer, Conditions, Detail, Fault, Plane, World, ms};
use clap::{Parser, ValueEnum};

/// What a healthy line sends in a second, in bytes.
const HEALTHY_RATE: f64 = 230_000.0;
const WRITES_A_SECOND: f64 = 50.0;
const REGISTERS: u32 = 300;
/// Links learn their patience in this time.
const WARM_UP: Duration = ms(15_000);
const THREADS: u64 = 8;

/// Prints a table of figures from the simulator. Times are in milliseconds.
#[derive(Parser)]
struct Arguments {
    /// What to measure.
    table: Table,
    /// How many copies a line has.
    #[arg(long, default_value_t = 3)]
    copies: u8,
    /// How many seeds each figure is taken from.
    #[arg(long, default_value_t = 8)]
    seeds: u64,
    /// The bytes a second of each line's healthy log for which the congested queue is sized. With none, the log has only its headroom.
    #[arg(long, default_value_t = 0.0)]
    sized_for: f64,
    /// Only the networks whose names contain this.
    #[arg(long, default_value = "")]
    on: String,
}

#[derive(Clone, Copy, ValueEnum)]
enum Table {
    /// A minute of the standard load of writes, through the log.
    Writes,
    /// The same through today's points, on a whole line.
    Points,
    /// The pause in writes when the leaders of 60 lines lose power at one instant.
    Deaths,
    /// The pause when a follower of each of those lines restarts.
    Restarts,
    /// Batches of 2,400 values amid the standard load.
    Recipes,
}

/// Times, and how many attempts gave none.
#[derive(Default)]
struct Figures {
    times: Vec<Duration>,
    failed: usize,
    /// Datagrams, bytes, syncs and elections.
    costs: [f64; 4],
}

fn main() {
    let Arguments { table, copies, seeds, sized_for, on } = Arguments::parse();
    let mut congested = Conditions::congested(HEALTHY_RATE + sized_for);
    for queue in congested.queue.iter_mut() {
        queue.others = HEALTHY_RATE * 59.0;
    }
    println!(
        "| Network | Samples | Failed | Median | p99 | Worst | Datagrams | Bytes | Syncs | Elections |"
    );
    for (name, network) in [
        ("healthy", Conditions::HEALTHY),
        ("lossy", Conditions::LOSSY),
        ("congested", congested),
        ("queue full", Conditions::SATURATED),
    ] {
        if !name.contains(&on) {
            continue;
        }
        let measure = |seed| match table {
            Table::Writes => writes(copies, network, seed),
            Table::Points => points(copies, network, seed),
            Table::Deaths => pauses(copies, network, seed, true),
            Table::Restarts => pauses(copies, network, seed, false),
            Table::Recipes => recipes(copies, network, seed),
        };
        let share =
            |first| (first..seeds).step_by(THREADS as usize).map(measure).collect::<Vec<_>>();
        let runs: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> =
                (0..THREADS).map(|first| scope.spawn(move || share(first))).collect();
            threads.into_iter().flat_map(|it| it.join().expect("no promise is broken")).collect()
        });
        print_row(name, &runs);
    }
}

fn print_row(name: &str, runs: &[Figures]) {
    let mut times: Vec<_> =
        runs.iter().flat_map(|it| &it.times).map(|it| it.as_secs_f64() * 1e3).collect();
    times.sort_by(f64::total_cmp);
    let failed: usize = runs.iter().map(|it| it.failed).sum();
    let [median, p99, worst] = [0.5, 0.99, 1.0].map(|rank| {
        times.get(((times.len().max(1) - 1) as f64 * rank) as usize).unwrap_or(&f64::NAN)
    });
    let cost = |nth: usize| runs.iter().map(|it| it.costs[nth]).sum::<f64>();
    let [datagrams, bytes, syncs] = [0, 1, 2].map(|nth| cost(nth) / (times.len() + failed) as f64);
    let (samples, elections) = (times.len() + failed, cost(3));
    println!(
        "| {name} | {samples} | {failed} | {median:.1} | {p99:.1} | {worst:.0} | {datagrams:.1} | {bytes:.0} | {syncs:.2} | {elections} |"
    );
}

fn warm_plant(setup: Setup, network: Conditions, seed: u64) -> (Plant, Load) {
    let (mut plant, mut load) =
        (Plant::new(setup, seed), Load::new(WRITES_A_SECOND, REGISTERS, seed));
    plant.run_for(ms(500));
    plant.set_conditions(network);
    load.run(&mut plant, WARM_UP);
    plant.take_costs();
    (plant, load)
}

fn figures_of<'a>(calls: impl Iterator<Item = &'a Call> + Clone, costs: [f64; 4]) -> Figures {
    let times: Vec<_> = calls.clone().filter_map(Call::saved_after).collect();
    Figures { failed: calls.count() - times.len(), times, costs }
}

fn costs_of(plant: &mut Plant, elections: usize) -> [f64; 4] {
    let (traffic, syncs) = plant.take_costs();
    [traffic.datagrams, traffic.bytes, syncs, elections].map(|it| it as f64)
}

/// Its costs include every heartbeat.
fn writes(copies: u8, network: Conditions, seed: u64) -> Figures {
    let (mut plant, mut load) = warm_plant(Setup { copies, ..Setup::default() }, network, seed);
    let (first, views) = (plant.calls(0).len(), plant.views(0));
    load.run(&mut plant, ms(60_000));
    let elections = plant.views(0) - views;
    let costs = costs_of(&mut plant, elections);
    plant.run_for(ms(2_000));
    figures_of(plant.calls(0)[first..].iter(), costs)
}

fn recipes(copies: u8, network: Conditions, seed: u64) -> Figures {
    let (mut plant, mut load) =
        warm_plant(Setup { copies, registers: 2_400, ..Setup::default() }, network, seed);
    let calls: Vec<_> = (0..30)
        .map(|nth| {
            let call = plant.write(CopyId(nth % copies), 0..2_400);
            load.run(&mut plant, ms(3_000));
            call
        })
        .collect();
    figures_of(calls.iter().map(|&it| &plant.calls(0)[it]), [0.0; 4])
}

/// One sample for each line: its slowest write of the next seconds. A line on which one failed gives none.
fn pauses(copies: u8, network: Conditions, seed: u64, is_death: bool) -> Figures {
    let setup = Setup { lines: 60, copies, ..Setup::default() };
    let (mut plant, mut load) = warm_plant(setup, network, seed);
    let leaders: Vec<_> = (0..setup.lines).filter_map(|line| plant.leader(line)).collect();
    let (begun, views) =
        (plant.now(), (0..setup.lines).map(|line| plant.views(line)).sum::<usize>());
    for &leader in &leaders {
        let victim = At { copy: CopyId((leader.copy.0 + u8::from(!is_death)) % copies), ..leader };
        plant.kill(victim, true);
        if !is_death {
            plant.start(victim);
        }
    }
    load.run(&mut plant, ms(5_000));
    let elections = (0..setup.lines).map(|line| plant.views(line)).sum::<usize>() - views;
    let costs = costs_of(&mut plant, elections);
    plant.run_for(ms(2_000));
    let pause = |leader: &At| {
        let calls = plant.calls(leader.line).iter().filter(|it| it.begun > begun);
        calls.map(Call::saved_after).try_fold(Duration::ZERO, |most, it| Some(most.max(it?)))
    };
    let times: Vec<_> = leaders.iter().filter_map(pause).collect();
    Figures { failed: leaders.len() - times.len(), times, costs }
}

/// Its costs are what the writes add to a line that has none.
fn points(copies: u8, network: Conditions, seed: u64) -> Figures {
    let [mut loaded, idle] = [true, false].map(|has_writes| {
        let mut world = World::new(
            baton_sim::Setup { copies, ..baton_sim::Setup::full_line() },
            seed,
            Detail::Nothing,
        );
        world.run_for(ms(8_000));
        world.inject(Fault::Network(network));
        let mut load = Load::new(WRITES_A_SECOND, REGISTERS, seed);
        load_points(&mut world, (copies, has_writes), &mut load, WARM_UP);
        let syncs = |world: &mut World| {
            (0..copies).filter_map(|it| world.status(CopyId(it))).map(|it| it.position).sum::<u64>()
        };
        let (_, before) = (world.take_traffic(Plane::Points), syncs(&mut world));
        let figures = load_points(&mut world, (copies, has_writes), &mut load, ms(30_000));
        let (traffic, syncs) = (world.take_traffic(Plane::Points), syncs(&mut world) - before);
        Figures {
            costs: [traffic.datagrams as f64, traffic.bytes as f64, syncs as f64, 0.0],
            ..figures
        }
    });
    for (cost, idle) in loaded.costs.iter_mut().zip(idle.costs) {
        *cost -= idle;
    }
    loaded
}

fn load_points(
    world: &mut World,
    (copies, has_writes): (u8, bool),
    load: &mut Load,
    span: Duration,
) -> Figures {
    let (points, end) = (world.writable_points(), world.now() + span);
    let (mut figures, mut open) = (Figures::default(), Vec::new());
    while world.now() < end || !open.is_empty() {
        let (wait, register, pick) = load.next(1);
        let due = world.now() + wait;
        while world.now() < due {
            let step = if open.is_empty() { Duration::MAX } else { Duration::from_micros(50) };
            world.run_for(step.min(due - world.now()));
            open.retain(|&(call, begun)| {
                match world.answer(call) {
                    Some(Answer::Written(_)) => figures.times.push(world.now() - begun),
                    Some(_) => figures.failed += 1,
                    None => return true,
                }
                false
            });
        }
        if has_writes && world.now() < end {
            let copy = CopyId((pick % usize::from(copies)) as u8);
            open.push((world.write(copy, &[points[register as usize]]), world.now()));
        }
    }
    figures
}
