//! Prints how old a full line's displays are, and what they cost, on each network:
//! `cargo test -p baton-sim --test simulation figures -- --ignored --nocapture`

use super::*;

const SEEDS: u64 = 5;

/// Times are the worst of the seeds, traffic is their mean, and takeovers are their sum.
fn report(name: &str, story: impl Fn(&mut Story) -> Seen) {
    let runs: Vec<_> = (0..SEEDS).map(|seed| story(&mut Story::full_line(3, seed))).collect();
    let worst = |of: fn(&Seen) -> Duration| runs.iter().map(of).max().unwrap().as_secs_f64();
    let sum = |of: fn(&Seen) -> usize| runs.iter().map(of).sum::<usize>();
    let seconds: Vec<_> = runs.iter().flat_map(|run| run.both.clone()).collect();
    let (sensors, computed) = (worst(|run| run.age_p99(0)), worst(|run| run.age_p99(1)));
    let (closed, poor) = (worst(|run| run.last_closed), worst(|run| run.last_poor));
    let (usual, most) = (mean(&seconds) / 1e3, busiest(&seconds) / 1e3);
    let datagrams = sum(|run| run.datagrams);
    let (rate, dropped) =
        (datagrams / seconds.len(), 1e2 * sum(|run| run.overflowed) as f64 / datagrams as f64);
    let (gap, takeovers) = (worst(|run| run.longest_gap), sum(|run| run.takeovers));
    println!(
        "| {name} | {sensors:.2} | {computed:.2} | {closed:.1} | {poor:.1} | {usual:.0} | {most:.0} \
         | {rate} | {dropped:.1} | {gap:.2} | {takeovers} |"
    );
}

#[test]
#[ignore = "it measures, and asserts nothing"]
fn print_them() {
    println!(
        "| | Sensors' age, p99, s | Computed, s | Answers after, s | All good after, s | kB/s \
         | Busiest second | Datagrams/s | Overflow, % | Gap, s | Takeovers |"
    );
    let healthy = mean(&Story::full_line(3, 0).watch(10).both);
    let in_step = capped(healthy * 1.25, 50, Conditions::CONGESTED_LINKS);
    let named = [
        ("healthy", Conditions::HEALTHY),
        ("busy", Conditions::BUSY),
        ("lossy", Conditions::LOSSY),
        ("congested", Conditions::congested(healthy)),
        ("congested in step", in_step),
    ];
    for (name, network) in named {
        report(name, |story| story.watch_on(network, 60));
        report(&format!("{name}, the holder dies"), |story| {
            story.inject(Fault::Network(network));
            story.watch(10);
            let holder = story.epoch().owner().into();
            story.watch_under(Fault::PowerCut(holder), 4)
        });
        report(&format!("{name}, a restart"), |story| {
            story.inject(Fault::Network(network));
            story.watch(10);
            story.restart(&[C]);
            story.watch(30)
        });
    }
    for (name, after) in &named[..2] {
        report(&format!("{name}, after congestion"), |story| {
            story.watch_on(in_step, 20);
            story.watch_on(*after, 40)
        });
    }
    for round_trip in [0, 200, 240, 300, 380] {
        report(&format!("{round_trip} ms round trip, after a cut"), |story| {
            story.deafen_c(10);
            story.watch_on(with_round_trip(round_trip), 60)
        });
    }
    for round_trip in [0, 200, 260, 340] {
        report(&format!("{round_trip} ms round trip, after a queue"), |story| {
            story.watch_on(with_round_trip(1_000), 10);
            story.watch_on(with_round_trip(round_trip), 25)
        });
    }
    report("deep queue, after a stall", |story| {
        story.inject(Fault::Network(capped(healthy * 1.25, 1_500, Conditions::HEALTHY)));
        story.stall_copies(3_000);
        story.watch(40)
    });
    report("tenfold flood", |story| {
        story.world.set_changes_per_scan(1_250);
        story.watch(30)
    });
    report("calm, after a flood", |story| {
        story.world.set_changes_per_scan(1_250);
        story.watch(20);
        story.world.set_changes_per_scan(125);
        story.watch(30)
    });
}

#[test]
#[ignore = "it measures, and asserts nothing"]
fn print_what_congestion_does_to_takeovers() {
    let healthy = mean(&Story::full_line(3, 0).watch(10).both);
    let (mut gaps, mut needless) = (Vec::new(), 0);
    for seed in 0..100 {
        let mut story = Story::full_line(3, seed);
        story.inject(Fault::Network(capped(healthy * 1.25, 50, Conditions::CONGESTED_LINKS)));
        story.watch(5);
        let holder = story.epoch().owner().into();
        gaps.push(story.watch_under(Fault::PowerCut(holder), 2).longest_gap);
        needless += story.watch(10).takeovers;
    }
    gaps.sort();
    println!(
        "gaps {:?}, and {needless} takeovers during the restarts",
        [49, 89, 99].map(|at| gaps[at])
    );
}

#[test]
#[ignore = "it measures, and asserts nothing"]
fn print_what_follows_a_stoppage_in_a_deep_queue() {
    for (copies, stoppage) in [(3, 500), (3, 2_000), (5, 500), (5, 2_000)] {
        let run = |seed| {
            let mut story = Story::full_line(copies, seed);
            let rate = mean(&story.watch(3).both) * 1.25;
            let queue = Some(Queue { rate, others: rate, depth: ms(5_000) });
            let stopped = story.inject(Fault::Network(Conditions { queue, ..FAST }));
            story.within(5_000, |story| story.world.queueing() >= ms(stoppage));
            story.heal(stopped);
            let seen = story.watch_on(capped(rate, 5_000, FAST), 12);
            (seen.longest_gap, seen.takeovers)
        };
        let (gaps, takeovers): (Vec<_>, Vec<_>) = (0..20).map(run).unzip();
        let (mean, worst) = (gaps.iter().sum::<Duration>() / 20, gaps.iter().max().unwrap());
        let takeovers: usize = takeovers.iter().sum();
        println!(
            "{copies} copies, {stoppage} ms: gap {mean:?}, worst {worst:?}, {takeovers} takeovers"
        );
    }
}
