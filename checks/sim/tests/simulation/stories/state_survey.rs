//! What it costs to keep control's state through takeovers, on a line with 300 noisy loops:
//!
//! `cargo test -p baton-sim survey_of_states -- --ignored --nocapture`
//!
//! `SEEDS` and `FIRST_SEED` choose the samples. `ONLY` keeps the rows whose names contain it.

use baton_sim::{Queue, Traffic};

use super::*;

/// About what such a line sends when it is healthy, in bytes a second.
const HEALTHY_RATE: f64 = 230_000.0;
const FAILURES_PER_SEED: u64 = 10;
/// For how many seconds traffic is counted, before the first failure.
const COUNTED_S: usize = 5;

/// How much the settings add to the state.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loops {
    AsInTheFile,
    Retuned,
    /// Again, in the 400 ms before each failure.
    BeingRetuned,
}

type Network = fn(&mut Story) -> Conditions;

const NETWORKS: [(&str, Network); 5] = [
    ("healthy", |_| Conditions::HEALTHY),
    ("busy", |_| Conditions::BUSY),
    ("lossy", |_| Conditions::LOSSY),
    ("congested", |_| Conditions::congested(HEALTHY_RATE)),
    ("all at once", congested_in_step),
];

/// If every line does the same at the same moment, each has only its own share of the queue.
fn congested_in_step(story: &mut Story) -> Conditions {
    let mut sent = |span| {
        story.world.run_for(span);
        story.world.take_traffic(Plane::Lease) + story.world.take_traffic(Plane::Points)
    };
    sent(ms(1_000));
    let rate = sent(ms(2_000)).rate(ms(2_000)) * 1.25;
    Conditions {
        queue: Some(Queue { rate, others: 0.0, depth: ms(50) }),
        ..Conditions::CONGESTED_LINKS
    }
}

struct Run {
    traffic: Traffic,
    wake_ups: usize,
    gaps: Vec<u128>,
    violations: usize,
}

fn line(copies: u8, loops: Loops, seed: u64) -> Story {
    // Fewer displayed sensors than a full line has, but as many changes, and so as much traffic.
    let sizes = Setup { displayed_sensors: 500, recipe_points: 3, ..Setup::full_line() };
    let blocks = Setup { more_loops: 71, has_more_meters: true, has_logic: true, ..sizes };
    let mut story = Story::steady(Setup { copies, noise_percent: 0.25, ..blocks }, seed);
    if loops != Loops::AsInTheFile {
        story.retune_everything(A, 60.1);
        story.wait(500);
        assert_eq!(story.value_at(A, "T4-XIC71.SP"), Some(60.1));
    }
    story
}

fn run(mut story: Story, network: Network, loops: Loops, seed: u64) -> Run {
    let network = network(&mut story);
    story.inject(Fault::Network(network));
    story.wait(2_000);
    story.world.take_traffic(Plane::Lease);
    story.world.take_wake_ups(Plane::Lease);
    story.wait(COUNTED_S as u64 * 1_000);
    let traffic = story.world.take_traffic(Plane::Lease);
    let wake_ups = story.world.take_wake_ups(Plane::Lease);
    let mut phases = fastrand::Rng::with_seed(seed);
    let gaps = (0..FAILURES_PER_SEED).map(|failure| {
        if loops == Loops::BeingRetuned {
            let standby = story.next_after(story.owner());
            story.retune_everything(standby, 60.2 + failure as f64 / 10.0);
            story.wait(phases.u64(..300));
        }
        cut_the_holders_power(&mut story, phases.u64(..100))
    });
    let gaps = gaps.collect();
    let violations = story.world.verdict().violations;
    for violation in violations.iter().take(3) {
        println!("seed {seed}: {violation}");
    }
    Run { traffic, wake_ups, gaps, violations: violations.len() }
}

/// Returns the longest gap in the three seconds after it, in milliseconds. The copy then returns.
fn cut_the_holders_power(story: &mut Story, phase_ms: u64) -> u128 {
    story.wait(phase_ms);
    let last = |at| story.commands(at).next_back().expect("it has been driven").0;
    let lasts: Vec<_> = story.gateways().into_iter().map(|at| (at, last(at))).collect();
    let down = story.inject(Fault::PowerCut(story.epoch().owner().into()));
    story.wait(3_000);
    let gaps = lasts.into_iter().map(|(at, last)| {
        story.since = last;
        story.gap_at(at).as_millis()
    });
    let gap = gaps.max().expect("it has gateways");
    story.since = Time(0);
    story.heal(down);
    story.wait(3_000);
    gap
}

fn summary(runs: &[Run]) -> String {
    let rate =
        |count: fn(&Run) -> usize| runs.iter().map(count).sum::<usize>() / runs.len() / COUNTED_S;
    let (bytes, datagrams) = (rate(|run| run.traffic.bytes), rate(|run| run.traffic.datagrams));
    let wake_ups = rate(|run| run.wake_ups);
    let mut gaps: Vec<_> = runs.iter().flat_map(|run| run.gaps.clone()).collect();
    gaps.sort_unstable();
    let mean = gaps.iter().sum::<u128>() / gaps.len() as u128;
    let [p50, p90, p99, worst] = [50, 90, 99, 100].map(|at| gaps[(gaps.len() - 1) * at / 100]);
    let violations: usize = runs.iter().map(|run| run.violations).sum();
    format!(
        "{bytes} B/s, {datagrams} datagrams/s, {wake_ups} wake-ups/s; gap mean {mean}, p50 {p50}, \
         p90 {p90}, p99 {p99}, worst {worst} ms; {violations} violations"
    )
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_of_states() {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    let (seeds, first) = (setting("SEEDS").unwrap_or(30), setting("FIRST_SEED").unwrap_or(0));
    let only = std::env::var("ONLY").unwrap_or_default();
    for (name, network) in NETWORKS {
        for loops in [Loops::AsInTheFile, Loops::Retuned, Loops::BeingRetuned] {
            let rows = [3, 5].map(|copies| (format!("{name}, {loops:?}, {copies} copies"), copies));
            for (row, copies) in rows.into_iter().filter(|(row, _)| row.contains(&only)) {
                let sample = |seed| run(line(copies, loops, seed), network, loops, seed);
                println!("{row}: {}", summary(&over_seeds(seeds, |seed| sample(first + seed))));
            }
        }
    }
}
