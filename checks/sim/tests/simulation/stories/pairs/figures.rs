//! Pairs on the networks that the benchmarks name.

use super::*;

/// About what the line below sends when all is well, in bytes a second.
const HEALTHY_RATE: f64 = 200_000.0;

fn networks() -> [(&'static str, Conditions); 4] {
    [
        ("healthy", Conditions::HEALTHY),
        ("busy", Conditions::BUSY),
        ("lossy", Conditions::LOSSY),
        ("congested", Conditions::congested(HEALTHY_RATE)),
    ]
}

/// Four pairs, each with a state that takes several datagrams.
fn on(network: Conditions, seed: u64) -> Story {
    let mut story = Story::paired(Setup { gateways: 4, more_loops: 74, ..Setup::default() }, seed);
    story.inject(Fault::Network(network));
    story.wait(4_000 + seed % 100);
    story.forget();
    story
}

/// The gap at the devices when their writer is killed, and the takeovers and approximate starts that came with it.
fn kill_the_writer(network: Conditions, seed: u64) -> (Duration, usize, usize) {
    let mut story = on(network, seed);
    let &(_, writer) = story.world.commands_at_devices(gateway(G1)).last().unwrap();
    story.kill(&[writer.into()]);
    story.wait(3_000);
    let figures = (story.gap_at_devices(G1), story.elections_held(), story.approximate_starts());
    story.end();
    figures
}

#[test]
fn a_dead_writer_is_replaced_within_two_seconds_on_every_network() {
    for (name, network) in networks() {
        let longest = over_seeds(24, |seed| kill_the_writer(network, seed).0).into_iter().max();
        assert!(longest < Some(ms(2_000)), "{name}: {longest:?}");
    }
}

/// Several states at once would fill the queue, and the watchdogs could act.
#[test]
fn on_a_congested_network_writers_leave_the_holders_machine_one_at_a_time() {
    over_seeds(8, |seed| {
        let mut story = on(Conditions::congested(HEALTHY_RATE), seed);
        story.world.hand_over(copy(A), Some(copy(B)));
        story.wait(15_000);
        let is_move = |it: &Event| matches!(it, Event::Switched(_, baton_lease::Switch::Placement));
        let events = story.world.history().lease_events.iter();
        let moves = events.filter(|(t, _, it)| *t >= story.since && is_move(it));
        let times: Vec<_> = moves.map(|&(t, ..)| t).collect();
        assert!(times.len() > 1 && times.windows(2).all(|two| two[1] - two[0] > ms(2_000)));
        let holders_machine = story.machine_of(B);
        for section in story.world.line().sections() {
            let &(_, writer) = story.world.commands_at_devices(section).last().unwrap();
            assert!(!holders_machine.contains(&writer.into()));
            assert!(story.gap_at_devices(section.into()) < ms(2_000));
        }
        story.end_exactly();
    });
}

#[test]
#[ignore = "it prints the figures in the journal"]
fn survey_of_switches() {
    for (name, network) in networks() {
        let mut kills = over_seeds(300, |seed| kill_the_writer(network, seed));
        kills.sort();
        let [median, p99, worst] = [150, 296, 299].map(|at| kills[at].0.as_millis());
        let (takeovers, lost) = kills.iter().fold((0, 0), |sum, it| (sum.0 + it.1, sum.1 + it.2));
        println!(
            "{name}: {median} ms, p99 {p99}, worst {worst}; {takeovers} takeovers, {lost} approximate"
        );
        let needless = over_seeds(12, |seed| {
            let mut story = on(network, seed);
            story.wait(300_000);
            let failed = story
                .events(|it| matches!(it, Event::Switched(_, baton_lease::Switch::WriterFailed)));
            [failed, story.elections_held(), story.times(Path::RejectedPermitEnded) as usize]
        });
        let [switches, takeovers, late] =
            [0, 1, 2].map(|at| needless.iter().map(|it| it[at]).sum::<usize>());
        println!(
            "  in an hour with no fault: {switches} switches, {takeovers} takeovers, {late} logs of late commands"
        );
    }
}
