//! Prints where the output gap's milliseconds go, on a line of full size and on each network.
//!
//! `cargo run -p baton-sim --example gap_parts -- --seeds 60 lossy congested`

use std::time::Duration;

use baton_audit::Time;
use baton_lease::Event;
use baton_line::Record;
use baton_model::{CopyId, Epoch, GatewayId, NodeId};
use baton_sim::{Conditions, Detail, Fault, Path, Plane, Queue, Setup, World, ms};
use clap::{Parser, ValueEnum};

const THREADS: usize = 6;
const GATEWAYS: u8 = 4;
/// The holder that loses its power, and the pause in which that copy returns.
const DOWN: Duration = ms(2_000);
const RETURN: Duration = ms(3_000);
const SURGE: Duration = ms(300);

/// Each is timed from the fault. The fence is that of the last gateway to show it.
const STAGES: [(&str, Path); 4] = [
    ("claimed", Path::Claimed),
    ("elected", Path::ElectedHolderFailed),
    ("fenced", Path::WindowFenced),
    ("leased", Path::Leased),
];

#[derive(Parser)]
struct Options {
    /// How many lines to run on each network.
    #[arg(long, default_value_t = 30)]
    seeds: u64,
    /// How long each runs without a fault.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// How often something then fails.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// What fails.
    #[arg(long, value_enum, default_value = "holder")]
    victim: Victim,
    /// Threads wake up to so many microseconds late, as on a machine that runs many lines.
    #[arg(long, default_value_t = 0)]
    lag_us: u64,
    #[arg(required = true)]
    networks: Vec<Network>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Victim {
    Holder,
    /// The writer of one pair.
    Writer,
    /// The same, but it is asked to stop.
    StoppedWriter,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Network {
    Healthy,
    Busy,
    Lossy,
    /// The other lines stay calm.
    Congested,
    /// Every line does the same at the same moment, so each has only its own share of the queue.
    CongestedInStep,
}

struct Run {
    /// Between commands, without a fault.
    intervals: Vec<Duration>,
    needless: usize,
    datagrams: usize,
    /// Those of the first moments of all failures.
    surge: usize,
    /// For each failure: the stages, the first command at the last gateway, and the gap.
    failures: Vec<Vec<Duration>>,
}

fn line(options: &Options, network: Network, seed: u64) -> World {
    // Fewer displayed sensors than a full line has, but as many changes, and so as much traffic.
    let sizes = Setup { displayed_sensors: 500, recipe_points: 3, ..Setup::full_line() };
    let blocks = Setup { more_loops: 71, has_more_meters: true, has_logic: true, ..sizes };
    let setup = Setup { copies: 3 + (seed % 3) as u8, noise_percent: 0.25, flow: 60.0, ..blocks };
    let setup = match options.victim {
        Victim::Holder => setup,
        _ => Setup { is_paired: true, copies: 3, ..setup },
    };
    let nodes = (0..setup.copies).map(|it| NodeId::from(CopyId(it)));
    let gateways = GATEWAYS << u8::from(setup.is_paired);
    let nodes = nodes.chain((0..gateways).map(|it| GatewayId(it).into()));
    let mut world = World::new(setup, seed, Detail::Nothing);
    for node in nodes.filter(|_| options.lag_us > 0) {
        world.inject(Fault::Lag(node, None, Duration::from_micros(options.lag_us)));
    }
    let [_, sent] = [ms(3_000), ms(1_000)].map(|span| {
        world.run_for(span);
        (world.take_traffic(Plane::Lease) + world.take_traffic(Plane::Points)).rate(span)
    });
    let share = Queue { rate: sent * 1.25, others: 0.0, depth: ms(50) };
    world.inject(Fault::Network(match network {
        Network::Healthy => Conditions::HEALTHY,
        Network::Busy => Conditions::BUSY,
        Network::Lossy => Conditions::LOSSY,
        Network::Congested => Conditions::congested(sent),
        Network::CongestedInStep => {
            Conditions { queue: Some(share), ..Conditions::CONGESTED_LINKS }
        }
    }));
    world.run_for(ms(2_000));
    world
}

/// Those of a gateway and its partner.
fn commands(world: &World, at: u8) -> Vec<(Time, Epoch, GatewayId)> {
    let log = world.history().log.iter().filter(|(_, logger, _)| logger.0 % GATEWAYS == at);
    log.filter_map(|(t, writer, record)| match record {
        Record::Cycle { epoch, .. } => Some((*t, *epoch, *writer)),
        _ => None,
    })
    .collect()
}

/// The intervals between commands that have ended since then, at any gateway.
fn intervals(world: &World, since: Time) -> Vec<Duration> {
    let of = |at| {
        let commands = commands(world, at);
        Vec::from_iter(commands.windows(2).filter(|it| it[1].0 > since).map(|it| it[1].0 - it[0].0))
    };
    (0..GATEWAYS).flat_map(of).collect()
}

/// Returns the parts, and adds to the `surge`.
fn fail(world: &mut World, victim: Victim, surge: &mut usize) -> Vec<Duration> {
    let (struck, (_, old, writer)) = (world.now(), commands(world, 0).pop().expect("it is driven"));
    let fault = world.inject(match victim {
        Victim::Holder => Fault::PowerCut(old.owner().into()),
        Victim::Writer => Fault::PowerCut(writer.into()),
        Victim::StoppedWriter => Fault::Relieve(writer),
    });
    let mut parts = vec![Duration::ZERO; STAGES.len()];
    let [_, sent, _] = [Duration::ZERO, SURGE, DOWN].map(|span| {
        while let Some(moment) = world.run_to(struck + span, &STAGES.map(|(_, path)| path)) {
            let stage = STAGES.iter().position(|&(_, path)| path == moment.path);
            parts[stage.expect("only those stop it")] = world.now() - struck;
        }
        world.take_traffic(Plane::Lease).datagrams
    });
    *surge += sent;
    world.heal(fault);
    world.run_for(RETURN);
    let is_new = |&(t, epoch, by): &(Time, Epoch, GatewayId)| match victim {
        Victim::Holder => epoch > old,
        _ => t > struck && by != writer,
    };
    let driven = |at| commands(world, at).into_iter().find(is_new).expect("a successor drives").0;
    let driven = (0..GATEWAYS).map(|at| driven(at) - struck);
    parts.extend(driven.max().into_iter().chain(intervals(world, struck).into_iter().max()));
    parts
}

fn run(options: &Options, network: Network, seed: u64) -> Run {
    let mut world = line(options, network, seed);
    let began = world.now();
    world.take_traffic(Plane::Lease);
    world.run_for(Duration::from_secs(options.seconds));
    let events = world.history().lease_events.iter();
    let mut phases = fastrand::Rng::with_seed(seed);
    let switches = world.history().log.iter();
    let needless = events.filter(|it| it.0 > began && matches!(it.2, Event::Elected(..))).count()
        + switches.filter(|it| it.0 > began && matches!(it.2, Record::StoodDown { .. })).count();
    let (intervals, mut surge) = (intervals(&world, began), 0);
    let datagrams = world.take_traffic(Plane::Lease).datagrams;
    let failures = Vec::from_iter((0..options.failures).map(|_| {
        world.run_for(Duration::from_micros(phases.u64(..100_000)));
        fail(&mut world, options.victim, &mut surge)
    }));
    Run { intervals, needless, datagrams, surge, failures }
}

fn report(options: &Options, network: Network, runs: &[Run]) {
    let intervals = Vec::from_iter(runs.iter().flat_map(|run| &run.intervals));
    let on_time = intervals.iter().filter(|it| it.abs_diff(ms(100)) <= ms(20)).count();
    println!(
        "{network:?}: {:.2}% on time, {} cycles lost, {} needless moves, {} datagrams a second",
        100.0 * on_time as f64 / intervals.len() as f64,
        intervals.iter().filter(|&&&it| it >= ms(200)).count(),
        runs.iter().map(|run| run.needless).sum::<usize>(),
        runs.iter().map(|run| run.datagrams).sum::<usize>() / runs.len() / options.seconds as usize,
    );
    let names = STAGES.iter().map(|&(name, _)| name).chain(["driven", "gap"]);
    let parts = names.enumerate().filter(|_| options.failures > 0).map(|(part, name)| {
        let failures = runs.iter().flat_map(|run| &run.failures);
        let mut times = Vec::from_iter(failures.map(|parts| parts[part].as_millis()));
        times.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        format!("{name} {median}/{p99}")
    });
    println!("  median/p99, ms: {}", Vec::from_iter(parts).join(", "));
    let surge = runs.iter().map(|run| run.surge).sum::<usize>();
    let surge = surge / (runs.len() * options.failures).max(1);
    println!("  {surge} datagrams in a failure's first {SURGE:?}");
}

fn main() {
    let options = &Options::parse();
    for &network in &options.networks {
        let runs: Vec<_> = std::thread::scope(|scope| {
            let share = move |first| {
                let seeds = (first..options.seeds).step_by(THREADS);
                scope.spawn(move || Vec::from_iter(seeds.map(|seed| run(options, network, seed))))
            };
            let threads = Vec::from_iter((0..THREADS as u64).map(share));
            threads.into_iter().flat_map(|it| it.join().expect("no run fails")).collect()
        });
        report(options, network, &runs);
    }
}
