//! Takeovers, and their absence, over networks that lose and delay.
//!
//! `cargo test -p baton-sim survey -- --ignored --nocapture` prints where the gap's milliseconds go.

use baton_lease::{Cause, Closure, Event};
use baton_line::Record;
use baton_model::Takeover::{Fence, Wait};
use baton_model::Timing;

use super::*;

#[derive(Clone, Copy, Debug)]
pub(super) enum Network {
    Healthy,
    Quiet,
    Busy,
    Lossy,
    Congested,
    /// Congested, with a shared queue that the line's own traffic can fill.
    Shared,
    /// Congested, with the shared queue full.
    Saturated,
    /// A second in a queue, which is too long for any lease.
    Swamped,
}
use Network::*;

impl Story {
    pub(super) fn turn(&mut self, network: Network) {
        self.inject(Fault::Network(match network {
            Healthy => Conditions::HEALTHY,
            Quiet => QUIET,
            Busy => Conditions::BUSY,
            Lossy => Conditions::LOSSY,
            Congested => Conditions::CONGESTED_LINKS,
            Shared => Conditions::congested(super::late_takeovers::HEALTHY_RATE),
            Saturated => Conditions::SATURATED,
            Swamped => Conditions { latency: ms(1_000), ..QUIET },
        }));
    }

    pub(super) fn owner(&self) -> NodeId {
        self.epoch().owner().into()
    }

    pub(super) fn next_after(&self, node: NodeId) -> NodeId {
        let copies = self.copies();
        copies[(copy(node).index() + 1) % copies.len()]
    }

    pub(super) fn elections(&self) -> usize {
        self.reports(|event| matches!(event, Event::Elected(..))).len()
    }

    /// The longest that one of these gateways goes without a command, from now on.
    pub(super) fn darkest_of(&mut self, gateways: &[NodeId]) -> Duration {
        self.forget();
        self.wait(4_000);
        gateways.iter().map(|&gateway| self.longest_wait_at(gateway)).max().unwrap()
    }

    /// The longest that it has gone without a command, counting the wait for the first.
    pub(super) fn longest_wait_at(&self, gateway: NodeId) -> Duration {
        let times = self.commands(gateway).map(|(t, _)| t).chain([self.world.now()]);
        times.fold((self.since, ms(0)), |(last, most), t| (t, most.max(t - last))).1
    }

    /// The same, as the end of the story.
    pub(super) fn darkest(mut self, gateways: &[NodeId]) -> Duration {
        let darkest = self.darkest_of(gateways);
        self.end();
        darkest
    }

    /// The elections, the leases that lapse, and the longest gap.
    fn upsets(mut self, millis: u64) -> (usize, usize, Duration) {
        self.wait(millis);
        let lapsed = |r: &Record| matches!(r, Record::WindowClosed { why: Closure::Expired, .. });
        let upsets = (self.elections(), self.count(lapsed), self.gap());
        self.end();
        upsets
    }
}

/// A line of four gateways that has had time to learn its network.
pub(super) fn line(network: Network, takeover: Takeover, seed: u64) -> Story {
    let copies = 3 + (seed % 3) as u8;
    let setup = Setup { copies, gateways: 4, takeover, encodes: false, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.turn(network);
    story.wait(3_000 + seed * 37 % 300);
    story.forget();
    story
}

/// Kills the holder. Returns the gap, and how long after the kill a successor was elected and leased.
fn kill(network: Network, takeover: Takeover, seed: u64) -> [Duration; 3] {
    let mut story = line(network, takeover, seed);
    story.wait(1_000);
    let killed = story.world.now();
    story.kill(&[story.owner()]);
    story.wait(3_000);
    let first = |is: fn(&Event) -> bool| {
        story.reports(is).into_iter().find(|&t| t > killed).expect("a successor") - killed
    };
    let elected = first(|event| matches!(event, Event::Elected(..)));
    let times = [story.gap(), elected, first(|event| matches!(event, Event::Leased(_)))];
    story.end();
    times
}

/// Cuts the holder from `lost` gateways and perhaps a peer, while it keeps the rest. With `dying`,
/// another gateway dies a moment later. Returns how long after that some living gateway was dark.
fn cut_from_gateways(network: Network, lost: usize, dying: bool, seed: u64) -> Duration {
    let mut story = line(network, Fence, seed);
    story.wait(1_000);
    let holder = story.owner();
    story.cut(&[holder], &[G1, G2][..lost]);
    if seed.is_multiple_of(2) {
        story.cut(&[holder], &[story.next_after(holder)]);
    }
    if dying {
        story.wait(seed * 7 % 400);
        story.kill(&[G4]);
    }
    story.darkest(&[G1, G2, G3])
}

/// The slowest case that drills have found. Soon after a network saturates, the holder of four copies
/// loses a peer and two gateways, and then one of the two dies. All three other votes are needed.
fn cut_and_dying_at_the_onset(seed: u64) -> Duration {
    let mut story = line(Quiet, Fence, seed * 3 + 1);
    story.turn(Saturated);
    story.wait(950);
    let holder = story.owner();
    story.cut(&[holder], &[story.next_after(holder), G2, G3]);
    story.wait(333);
    story.kill(&[G2]);
    story.darkest(&[G1, G3, G4])
}

/// One gateway goes deaf to every copy, and within 1.5 s the holder loses another.
fn cut_beside_a_deaf_gateway(network: Network, seed: u64) -> Duration {
    let mut story = line(network, Fence, seed);
    story.wait(200);
    story.cut(&story.copies(), &[G4]);
    story.wait(seed * 13 % 1_500);
    story.part(&[story.owner()], &[G1]);
    story.darkest(&[G1, G2, G3])
}

/// Cuts the holder from the other copies. Returns how many elections follow, and how many new leases.
fn cut_from_peers(network: Network, seed: u64) -> (usize, usize) {
    let mut story = line(network, Fence, seed);
    story.wait(1_000);
    story.forget();
    story.part(&[story.owner()], &story.copies());
    story.wait(4_000);
    let counts =
        (story.elections(), story.reports(|event| matches!(event, Event::Leased(_))).len());
    story.end();
    counts
}

/// A minute without a fault.
fn minute(network: Network, takeover: Takeover, seed: u64) -> (usize, usize, Duration) {
    line(network, takeover, seed).upsets(60_000)
}

/// The first seconds after a quiet network turns bad, when the gateways still expect quick answers.
fn onset(network: Network, takeover: Takeover, seed: u64) -> (usize, usize, Duration) {
    let mut story = line(Quiet, takeover, seed);
    story.turn(network);
    story.upsets(4_000)
}

#[test]
fn output_is_back_within_two_seconds_on_a_congested_network() {
    for seed in 0..300 {
        let [gap, ..] = kill(Congested, Fence, seed);
        assert!(gap < ms(2_000), "seed {seed}: {gap:?}");
    }
}

#[test]
fn a_holder_that_loses_some_gateways_to_a_congested_network_is_replaced_within_two_seconds() {
    for (lost, seed) in (0..100).flat_map(|seed| [(1, seed), (2, seed)]) {
        for (network, dying) in [(Saturated, false), (Congested, true)] {
            let dark = cut_from_gateways(network, lost, dying, seed);
            assert!(dark < ms(2_000), "{network:?}, {lost} lost, seed {seed}: {dark:?}");
        }
    }
}

#[test]
fn a_gateway_that_dies_during_a_takeover_on_a_saturated_network_leaves_the_others_in_time() {
    for seed in 0..400 {
        let dark = cut_and_dying_at_the_onset(seed);
        assert!(dark < ms(2_000), "seed {seed}: {dark:?}");
    }
}

#[test]
fn a_deaf_gateway_does_not_make_a_takeover_on_a_saturated_network_late() {
    for seed in 0..100 {
        let dark = cut_beside_a_deaf_gateway(Saturated, seed);
        assert!(dark < ms(2_000), "seed {seed}: {dark:?}");
    }
}

/// About once in 16,000 runs two claims cross on the wire, which no candidate can prevent. Both are
/// then elected, and only the later has a lease.
#[test]
fn a_successor_keeps_the_line_while_gateways_that_the_old_holder_answered_wait_for_their_scans() {
    let mut elections = 0;
    for seed in 0..300 {
        let (elected, leased) = cut_from_peers(Busy, seed);
        assert_eq!(leased, 1, "seed {seed}");
        elections += elected;
    }
    assert!(elections <= 301, "{elections} elections");
}

#[test]
fn a_line_set_to_wait_does_not_take_a_dead_holder_for_one_that_has_lost_some_gateways() {
    for seed in 0..30 {
        let mut story = line(Busy, Wait, seed);
        story.wait(1_000);
        story.kill(&[story.owner()]);
        story.wait(3_000);
        let as_failed =
            story.reports(|e| matches!(e, Event::Elected(_, Cause::HolderFailed))).len();
        assert_eq!(as_failed, story.elections(), "seed {seed}");
        // A lease counts from a stamp that may be a cycle old, and is renewed at the first report
        // after its interval, or the second if one is lost.
        let Timing { lease, renew, cycle, .. } = story.world.line().timing;
        let gap = story.gap();
        assert!((lease - renew - cycle * 3..ms(2_000)).contains(&gap), "seed {seed}: {gap:?}");
        story.end();
    }
}

/// A campaign that began for the lost gateway has seen the holder drive the others. If the holder
/// lives a little longer still, it is replaced for that gateway's sake.
#[test]
fn a_line_set_to_wait_does_not_fence_a_holder_that_died_just_after_it_had_lost_a_gateway() {
    let mut waits = 0;
    for lived in (0..500).step_by(20) {
        let setup = Setup { gateways: 4, takeover: Wait, ..Setup::default() };
        let mut story = Story::steady(setup, lived);
        story.forget();
        story.cut(&[A], &[G4]);
        story.wait(lived);
        story.kill(&[A]);
        story.wait(3_000);
        let Timing { lease, renew, cycle, .. } = story.world.line().timing;
        if !story.reports(|e| matches!(e, Event::Elected(_, Cause::HolderFailed))).is_empty() {
            let gap = story.longest_wait_at(G1);
            assert!(gap >= lease - renew - cycle * 3, "it lived {lived} ms: {gap:?}");
            waits += 1;
        }
        assert!(story.darkest(&[G1, G2, G3, G4]) < ms(2_000));
    }
    assert!(waits >= 12, "{waits}");
}

/// A line whose first gateway is heard by every copy, and has for some time heard none of them.
fn with_a_deaf_gateway(network: Network, seed: u64) -> Story {
    let mut story = line(network, Fence, seed);
    story.cut(&story.copies(), &[G1]);
    story.wait(4_000);
    story
}

/// About three times in a thousand, this network keeps every command from a gateway that does hear
/// for seven cycles. That is a lost gateway, and a reason to move.
#[test]
fn a_deaf_gateway_on_a_bad_network_does_not_move_the_line() {
    let mut moves = 0;
    for seed in 0..100 {
        let mut story = with_a_deaf_gateway(Saturated, seed);
        let began = story.world.now();
        story.wait(10_000);
        let elections = story.reports(|event| matches!(event, Event::Elected(..)));
        for &elected in elections.iter().filter(|&&t| t > began) {
            let was_starved = |gateway| {
                let times: Vec<_> = story.commands(gateway).map(|(t, _)| t).collect();
                let starves = |pair: &[Time]| pair[0] + ms(700) < pair[1].min(elected);
                times.windows(2).any(|pair| starves(pair) && pair[1] > elected - ms(500))
            };
            assert!([G2, G3, G4].into_iter().any(was_starved), "seed {seed}");
            moves += 1;
        }
        story.end();
    }
    assert!(moves <= 2, "the line moved {moves} times");
}

#[test]
fn a_gateway_that_has_long_been_deaf_holds_up_no_takeover_and_is_driven_once_it_hears() {
    let mut story = with_a_deaf_gateway(Quiet, 0);
    story.kill(&[story.owner()]);
    story.wait(2_000);
    assert!(story.gap_at(G2) < ms(1_000), "its lease was waited out");
    story.reconnect();
    story.forget();
    story.wait(500);
    assert!(story.commands(G1).count() > 0);
    story.end();
}

#[test]
fn a_holder_that_loses_a_gateway_just_after_another_went_deaf_is_replaced_within_two_seconds() {
    for seed in 0..20 {
        let mut story = line(Quiet, Fence, seed);
        story.wait(200);
        story.cut(&story.copies(), &[G4]);
        story.wait(seed * 50);
        story.part(&[story.owner()], &[G1]);
        story.wait(4_000);
        let gap = [G1, G2, G3].map(|gateway| story.gap_at(gateway)).into_iter().max().unwrap();
        assert!(gap < ms(2_000), "seed {seed}: {gap:?}");
        story.end();
    }
}

#[test]
fn a_busy_network_alone_neither_moves_the_line_nor_ends_its_lease() {
    for seed in 0..15 {
        let (elections, lapses, _) = minute(Busy, Fence, seed);
        assert_eq!((elections, lapses), (0, 0), "seed {seed}");
    }
}

/// Congestion moves a line about once in four hours, so a few minutes of it would prove little.
#[test]
fn five_hours_of_congestion_end_no_lease_and_move_the_line_at_most_once_an_hour() {
    let minutes = over_seeds(300, |seed| minute(Congested, Fence, seed));
    let (elections, lapses) = minutes.iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    assert!(elections <= 5 && lapses == 0, "{elections} elections, {lapses} lapses");
}

#[test]
fn a_line_that_a_swamped_network_has_stopped_does_not_keep_it_swamped() {
    let mut story = line(Quiet, Fence, 2);
    story.world.take_traffic(Plane::Lease);
    let [healthy, _, swamped] = [Quiet, Swamped, Swamped].map(|network| {
        story.turn(network);
        story.wait(10_000);
        story.world.take_traffic(Plane::Lease).messages
    });
    assert!(swamped < healthy * 2, "{swamped} messages against {healthy}");
    story.end();
}

/// The median, the p99 and the worst of these times.
fn spread(times: impl IntoIterator<Item = Duration>) -> String {
    let mut times: Vec<_> = times.into_iter().map(|time| time.as_millis()).collect();
    times.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|percent| times[times.len() * percent / 100 - 1]);
    format!("p50 {p50}, p99 {p99}, worst {most} ms")
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_without_faults() {
    for network in [Busy, Congested] {
        for takeover in [Wait, Fence] {
            let onsets = over_seeds(1000, |seed| onset(network, takeover, seed));
            let minutes = over_seeds(600, |seed| minute(network, takeover, seed));
            for (name, runs) in [("1,000 onsets", onsets), ("600 minutes", minutes)] {
                let (elections, lapses) = runs.iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
                println!(
                    "{network:?}, {takeover:?}, {name}: {elections} elections, {lapses} lapses; \
                     longest gap: {}",
                    spread(runs.iter().map(|run| run.2))
                );
            }
        }
    }
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_of_kills() {
    for network in [Quiet, Busy, Congested] {
        let kills = over_seeds(4000, |seed| kill(network, Fence, seed));
        for (column, name) in ["gap", "elected", "leased"].into_iter().enumerate() {
            let times = spread(kills.iter().map(|kill| kill[column]));
            println!("{network:?}, 4,000 kills, {name}: {times}");
        }
    }
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_of_lost_gateways() {
    let print = |name: &str, gaps: Vec<Duration>| {
        let (late, all) = (gaps.iter().filter(|&&gap| gap > ms(2000)).count(), gaps.len());
        println!("{name}: {}; {late} of {all} late", spread(gaps));
    };
    for network in [Quiet, Congested, Saturated] {
        for (lost, dying) in [(1, false), (2, false), (1, true), (2, true)] {
            let gaps = over_seeds(3000, |seed| cut_from_gateways(network, lost, dying, seed));
            print(&format!("{network:?}, {lost} lost, dying {dying}"), gaps);
        }
        let gaps = over_seeds(3000, |seed| cut_beside_a_deaf_gateway(network, seed));
        print(&format!("{network:?}, 1 lost, 1 deaf"), gaps);
    }
    print("At the onset", over_seeds(3000, cut_and_dying_at_the_onset));
}

#[test]
fn a_candidate_that_has_just_lost_a_gateway_of_its_own_leaves_the_line_to_one_that_has_not() {
    for seed in 0..30 {
        let mut story = line(Busy, Fence, seed);
        story.part(&[story.owner()], &[G1]);
        story.part(&[story.next_after(story.owner())], &[G2]);
        let dark = story.darkest(&[G1, G2, G3, G4]);
        assert!(dark < ms(2_000), "seed {seed}: {dark:?}");
    }
}
