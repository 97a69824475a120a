//! The output gap on each named network, and what is lost there when nothing fails:
//!
//! `cargo test -p baton-sim survey_of_gaps -- --ignored --nocapture`
//!
//! `SAMPLES` and `FIRST_SEED` choose the samples, and `ONLY` keeps the rows whose names contain it. With
//! `LOOPS=300` a line has its real size, which is slower, and a congested one has its share of the queue.

use baton_lease::Closure;
use baton_line::Record;
use baton_sim::Queue;

use super::state_survey::with_300_loops;
use super::*;

/// A gap is the longest between computed commands, until so long after the fault.
const WATCHED_MS: u64 = 5_000;
const QUICK_CYCLE: &[(&str, &str)] = &[("[[unit]]", "[timing]\ncycle_ms = 20\n[[unit]]")];

type Failure = fn(&mut Story, NodeId) -> Vec<FaultId>;

const SILENT_FAILURES: [Failure; 6] = [
    |story, holder| story.inject(Fault::PowerCut(holder)),
    |story, holder| story.inject(Fault::Stall(holder, None)),
    |story, holder| story.part(&[holder], &story.copies()),
    |story, holder| story.part(&[holder], &story.gateways()),
    |story, holder| story.cut(&story.nodes(), &[holder]),
    |story, holder| story.cut(&[holder], &story.nodes()),
];

/// A line that is ready to be struck.
type Prelude = fn(u64) -> Story;

const NETWORKS: [(&str, Prelude); 5] = [
    ("healthy", |seed| line(seed, |_| Conditions::HEALTHY)),
    ("busy", |seed| line(seed, |_| Conditions::BUSY)),
    ("lossy", |seed| line(seed, |_| Conditions::LOSSY)),
    ("congested", |seed| line(seed, congested)),
    ("two congested networks", |seed| {
        line_of(Setup { has_two_networks: true, ..small(seed) }, seed, congested)
    }),
];

const OCCASIONS: [(&str, Prelude); 3] = [
    ("healthy, just started", |seed| {
        let mut story = Story::seeded(small(seed), seed);
        story.within(5_000, |story| {
            story.gateways().iter().all(|&it| story.holder_at(it).is_some())
        });
        story.wait(seed * 37 % 3_000);
        story
    }),
    ("healthy, just healed", |seed| {
        let mut story = line(seed, |_| Conditions::HEALTHY);
        let fault = SILENT_FAILURES[1 + seed as usize / 18 % 5](&mut story, A);
        story.wait(3_000);
        story.heal(fault);
        story.wait(seed * 37 % 3_000);
        story
    }),
    ("healthy, 20 ms cycle", |seed| {
        let story = Story::steady(Setup { amendments: QUICK_CYCLE, ..small(seed) }, seed);
        settle(story, seed, Conditions::HEALTHY)
    }),
];

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect(name))
}

fn small(seed: u64) -> Setup {
    Setup { copies: 3 + (seed % 3) as u8, gateways: 4, encodes: false, ..Setup::default() }
}

/// Lets time pass. A line of the real size is written to 50 times a second meanwhile.
fn work(story: &mut Story, millis: u64) {
    let (points, copies) = (story.world.writable_points(), story.copies());
    let writes = if setting("LOOPS").is_some() { millis / 20 } else { 0 };
    for (_, (&point, &node)) in (0..writes).zip(points.iter().cycle().zip(copies.iter().cycle())) {
        story.wait(20);
        if story.world.status(copy(node)).is_some() {
            story.world.write(copy(node), &[point]);
        }
    }
    story.wait(millis - writes * 20);
}

/// If every line does the same at the same moment, each has only its own share of the queue.
fn congested(story: &mut Story) -> Conditions {
    let mut rate = || {
        work(story, 2_000);
        let [lease, points] = [Plane::Lease, Plane::Points].map(|it| story.world.take_traffic(it));
        (lease + points).rate(ms(2_000))
    };
    let [_, healthy] = [rate(), rate()];
    let networks = 1.0 + f64::from(story.world.line().has_two_networks());
    let queue = Queue { rate: healthy / networks * 1.25, others: 0.0, depth: ms(50) };
    Conditions { queue: setting("LOOPS").and(Some(queue)), ..Conditions::CONGESTED_LINKS }
}

fn line(seed: u64, network: fn(&mut Story) -> Conditions) -> Story {
    line_of(small(seed), seed, network)
}

fn line_of(setup: Setup, seed: u64, network: fn(&mut Story) -> Conditions) -> Story {
    let setup = if setting("LOOPS").is_some() { with_300_loops(setup) } else { setup };
    let mut story = Story::steady(setup, seed);
    let network = network(&mut story);
    settle(story, seed, network)
}

fn settle(mut story: Story, seed: u64, network: Conditions) -> Story {
    story.inject(Fault::Network(network));
    work(&mut story, 3_000 + seed * 37 % 300);
    story
}

/// The gap in milliseconds.
fn gap_of(mut story: Story, fail: Failure) -> u64 {
    let last = |at| story.commands(at).next_back().expect("it has been driven").0;
    let lasts: Vec<_> = story.gateways().into_iter().map(|at| (at, last(at))).collect();
    let holder = story.owner();
    fail(&mut story, holder);
    work(&mut story, WATCHED_MS);
    let gaps = lasts.into_iter().map(|(at, last)| {
        story.since = last;
        story.gap_at(at).as_millis() as u64
    });
    gaps.max().expect("it has gateways")
}

fn spread(mut gaps: Vec<u64>) -> String {
    gaps.sort_unstable();
    let [p50, p90, p99, worst] = [50, 90, 99, 100].map(|at| gaps[(gaps.len() - 1) * at / 100]);
    format!("median {p50}, p90 {p90}, p99 {p99}, worst {worst} ms")
}

/// What a minute without a fault has cost.
struct Minute {
    takeovers: usize,
    lapses: usize,
    intervals: Vec<u64>,
    bytes: usize,
    wake_ups: usize,
}

fn minute(mut story: Story) -> Minute {
    story.forget();
    story.world.take_traffic(Plane::Lease);
    story.world.take_wake_ups(Plane::Lease);
    work(&mut story, 60_000);
    let intervals = |at| {
        let times = story.commands(at).map(|(t, _)| t);
        times.clone().zip(times.skip(1)).map(|(from, to)| (to - from).as_millis() as u64)
    };
    Minute {
        takeovers: story.elections(),
        lapses: story.count(|it| matches!(it, Record::WindowClosed { why: Closure::Expired, .. })),
        intervals: story.gateways().into_iter().flat_map(intervals).collect(),
        bytes: story.world.take_traffic(Plane::Lease).bytes,
        wake_ups: story.world.take_wake_ups(Plane::Lease),
    }
}

fn summary(minutes: &[Minute]) -> String {
    let sum = |count: &dyn Fn(&Minute) -> usize| minutes.iter().map(count).sum::<usize>();
    let intervals = |span: std::ops::Range<u64>| {
        sum(&|minute| minute.intervals.iter().filter(|it| span.contains(it)).count())
    };
    let (all, seconds) = (intervals(0..u64::MAX), minutes.len() * 60);
    let longest = minutes.iter().flat_map(|minute| minute.intervals.iter().copied().max());
    format!(
        "{} takeovers, {} lapses, {} of {all} intervals lose a cycle, {}% on time; {} B/s, {} \
         wake-ups/s; a minute's longest: {}",
        sum(&|minute| minute.takeovers),
        sum(&|minute| minute.lapses),
        intervals(200..u64::MAX),
        100 * intervals(80..120) / all,
        sum(&|minute| minute.bytes) / seconds,
        sum(&|minute| minute.wake_ups) / seconds,
        spread(longest.collect()),
    )
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_of_gaps() {
    let (samples, first) =
        (setting("SAMPLES").unwrap_or(1_800), setting("FIRST_SEED").unwrap_or(0));
    let only = std::env::var("ONLY").unwrap_or_default();
    let row = |name: String, measure: &dyn Fn() -> String| {
        if name.contains(&only) {
            println!("{name}: {}", measure());
        }
    };
    let gaps = |begin: Prelude, failures: &[Failure]| {
        let failure = |seed| failures[seed as usize / 3 % failures.len()];
        spread(over_seeds(samples, |n| gap_of(begin(first + n), failure(first + n))))
    };
    for (name, begin) in OCCASIONS {
        row(format!("{name}, any failure"), &|| gaps(begin, &SILENT_FAILURES));
    }
    for (name, begin) in NETWORKS {
        row(format!("{name}, power cut"), &|| gaps(begin, &SILENT_FAILURES[..1]));
        row(format!("{name}, any failure"), &|| gaps(begin, &SILENT_FAILURES));
        row(format!("{name}, one link"), &|| {
            gaps(begin, &[|it, holder| it.part(&[holder], &[G1])])
        });
        let minutes = samples / 3;
        row(format!("{name}, no fault for {minutes} minutes"), &|| {
            summary(&over_seeds(minutes, |n| minute(begin(first + n))))
        });
    }
}
