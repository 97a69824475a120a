//! Takeovers, and their absence, over networks that lose and delay.
//!
//! `cargo test -p baton-line -- --ignored --nocapture` prints where the gap's milliseconds go.

use std::time::Duration;

use baton_lease::{Closure, Event};
use baton_line::Record;
use baton_model::{CopyId, GatewayId, Line, Takeover};

use crate::network::{Kind, Network};
use crate::stage::{Stage, ms};

const LINE: &str = "name = 'four'
[[unit]]
name = 'T{1..4}'
gateways = ['n11', 'n12', 'n13', 'n14']
actuators = [{ name = 'FV1', safe = 0 }, { name = 'DP1', safe = 0 }]
";

/// A line of four gateways that has had time to learn its network.
fn stage(kind: Kind, takeover: Takeover, seed: u64) -> Stage {
    let mut text = LINE.to_owned();
    for (kind, n) in
        (1..=3 + seed % 3).map(|n| ("copy", n)).chain((11..=14).map(|n| ("gateway", n)))
    {
        text += &format!("[[{kind}]]\nname = 'n{n}'\naddress = '127.20.0.{n}'\n");
    }
    let mut stage = Stage::of(Line { takeover, ..Line::parse("line.toml", &text).unwrap() });
    stage.network = Network::new(kind, seed);
    stage.run(ms(3000 + seed * 37 % 300));
    stage.log.clear();
    stage.events.clear();
    stage
}

/// Kills the holder. Returns the gap, and how long after the kill a successor was elected and leased.
fn kill(kind: Kind, takeover: Takeover, seed: u64) -> [Duration; 3] {
    let mut stage = stage(kind, takeover, seed);
    stage.run(ms(1000));
    let killed = stage.time;
    stage.events.clear();
    stage.kill(stage.epoch().owner());
    stage.run(ms(3000));
    let first = |is: fn(&Event) -> bool| {
        stage.events.iter().find(|(_, event)| is(event)).expect("a successor").0 - killed
    };
    [
        stage.gap(),
        first(|e| matches!(e, Event::Elected(..))),
        first(|e| matches!(e, Event::Leased(_))),
    ]
}

/// Cuts the holder from `lost` gateways and perhaps a peer, while it keeps the rest. With `dying`,
/// another gateway dies a moment later. Returns how long after that some living gateway was dark.
fn cut_from_gateways(kind: Kind, lost: u8, dying: bool, seed: u64) -> Duration {
    let mut stage = stage(kind, Takeover::Fence, seed);
    stage.run(ms(1000));
    let holder = stage.epoch().owner();
    (0..lost).for_each(|gateway| stage.cut_one_way(holder, GatewayId(gateway)));
    if seed.is_multiple_of(2) {
        stage.cut_one_way(holder, CopyId((holder.0 + 1) % stage.line.roster().copies));
    }
    if dying {
        stage.run(ms(seed * 7 % 400));
        stage.kill(GatewayId(3));
    }
    darkest(stage, &[0, 1, 2])
}

/// The slowest case that drills have found. Soon after a network saturates, the holder of four copies
/// loses a peer and two gateways, and then one of the two dies. All three other votes are needed.
fn cut_and_dying_at_the_onset(seed: u64) -> Duration {
    let mut stage = stage(Kind::Quiet, Takeover::Fence, seed * 3 + 1);
    stage.network = Network::new(Kind::Saturated, seed);
    stage.run(ms(950));
    let holder = stage.epoch().owner();
    stage.cut_one_way(holder, CopyId((holder.0 + 1) % 4));
    [1, 2].into_iter().for_each(|gateway| stage.cut_one_way(holder, GatewayId(gateway)));
    stage.run(ms(333));
    stage.kill(GatewayId(1));
    darkest(stage, &[0, 2, 3])
}

/// One gateway goes deaf to every copy, and within 1.5 s the holder loses another.
fn cut_beside_a_deaf_gateway(kind: Kind, seed: u64) -> Duration {
    let mut stage = stage(kind, Takeover::Fence, seed);
    stage.run(ms(200));
    stage.line.roster().copy_ids().for_each(|copy| stage.cut_one_way(copy, GatewayId(3)));
    stage.run(ms(seed * 13 % 1500));
    stage.cut(stage.epoch().owner(), GatewayId(0));
    darkest(stage, &[0, 1, 2])
}

/// Cuts the holder from the other copies. Returns how many elections follow.
fn cut_from_peers(kind: Kind, seed: u64) -> usize {
    let mut stage = stage(kind, Takeover::Fence, seed);
    stage.run(ms(1000));
    stage.events.clear();
    let holder = stage.epoch().owner();
    let peers = stage.line.roster().copy_ids().filter(|&copy| copy != holder);
    peers.for_each(|peer| stage.cut(peer, holder));
    upsets(stage, ms(4000)).0
}

/// The longest that one of these gateways goes without a command, from now on.
fn darkest(mut stage: Stage, gateways: &[u8]) -> Duration {
    let struck = stage.time;
    stage.run(ms(4000));
    let dark = |&gateway| {
        let times = stage.commands(GatewayId(gateway)).map(|(time, _)| time);
        let times = times.filter(|&time| time > struck).chain([stage.time]);
        times.fold((struck, ms(0)), |(last, most), time| (time, most.max(time - last))).1
    };
    gateways.iter().map(dark).max().unwrap()
}

/// A minute without a fault.
fn minute(kind: Kind, takeover: Takeover, seed: u64) -> (usize, usize, Duration) {
    upsets(stage(kind, takeover, seed), ms(60_000))
}

/// The first seconds after a quiet network turns bad, when the gateways still expect quick answers.
fn onset(kind: Kind, takeover: Takeover, seed: u64) -> (usize, usize, Duration) {
    let mut stage = stage(Kind::Quiet, takeover, seed);
    stage.network = Network::new(kind, seed);
    upsets(stage, ms(4000))
}

/// The elections, the leases that lapse, and the longest gap.
fn upsets(mut stage: Stage, span: Duration) -> (usize, usize, Duration) {
    stage.run(span);

    let elections = stage.events.iter().filter(|(_, e)| matches!(e, Event::Elected(..))).count();
    let lapsed = |r: &Record| matches!(r, Record::WindowClosed { why: Closure::Expired, .. });
    (elections, stage.count(lapsed), stage.gap())
}

#[test]
fn output_is_back_within_two_seconds_on_a_congested_network() {
    for seed in 0..300 {
        let [gap, ..] = kill(Kind::Congested, Takeover::Fence, seed);
        assert!(gap < ms(2000), "seed {seed}: {gap:?}");
    }
}

#[test]
fn a_holder_that_loses_some_gateways_to_a_congested_network_is_replaced_within_two_seconds() {
    for (lost, seed) in (0..100).flat_map(|seed| [(1, seed), (2, seed)]) {
        for (kind, dying) in [(Kind::Saturated, false), (Kind::Congested, true)] {
            let dark = cut_from_gateways(kind, lost, dying, seed);
            assert!(dark < ms(2000), "{kind:?}, {lost} lost, seed {seed}: {dark:?}");
        }
    }
}

#[test]
fn a_gateway_that_dies_during_a_takeover_on_a_saturated_network_leaves_the_others_in_time() {
    for seed in 0..400 {
        let dark = cut_and_dying_at_the_onset(seed);
        assert!(dark < ms(2000), "seed {seed}: {dark:?}");
    }
}

#[test]
fn a_deaf_gateway_does_not_make_a_takeover_on_a_saturated_network_late() {
    for seed in 0..100 {
        let dark = cut_beside_a_deaf_gateway(Kind::Saturated, seed);
        assert!(dark < ms(2000), "seed {seed}: {dark:?}");
    }
}

#[test]
fn a_successor_keeps_the_line_while_gateways_that_the_old_holder_answered_wait_for_their_scans() {
    for seed in 0..300 {
        assert_eq!(cut_from_peers(Kind::Busy, seed), 1, "seed {seed}");
    }
}

#[test]
fn a_line_set_to_wait_does_not_take_a_dead_holder_for_one_that_has_lost_some_gateways() {
    for seed in 0..30 {
        let [gap, ..] = kill(Kind::Busy, Takeover::Wait, seed);
        assert!((ms(1000)..ms(2000)).contains(&gap), "seed {seed}: {gap:?}");
    }
}

/// A line whose first gateway is heard by every copy, and has for some time heard none of them.
fn with_a_deaf_gateway(kind: Kind, seed: u64) -> Stage {
    let mut stage = stage(kind, Takeover::Fence, seed);
    stage.line.roster().copy_ids().for_each(|copy| stage.cut_one_way(copy, GatewayId(0)));
    stage.run(ms(4000));
    stage.events.clear();
    stage
}

#[test]
fn a_deaf_gateway_on_a_bad_network_does_not_move_the_line() {
    for seed in 0..10 {
        let mut stage = with_a_deaf_gateway(Kind::Saturated, seed);
        let epoch = stage.epoch();
        stage.run(ms(10_000));
        assert_eq!(stage.epoch(), epoch, "seed {seed}");
    }
}

#[test]
fn a_gateway_that_has_long_been_deaf_holds_up_no_takeover_and_is_driven_once_it_hears() {
    let mut stage = with_a_deaf_gateway(Kind::Quiet, 0);
    stage.kill(stage.epoch().owner());
    stage.run(ms(2000));
    assert!(stage.gap_at(GatewayId(1)) < ms(1000), "its lease was waited out");
    stage.heal();
    let healed = stage.time;
    stage.run(ms(500));
    assert!(stage.commands(GatewayId(0)).any(|(time, _)| time > healed));
}

#[test]
fn a_holder_that_loses_a_gateway_just_after_another_went_deaf_is_replaced_within_two_seconds() {
    for seed in 0..20 {
        let mut stage = stage(Kind::Quiet, Takeover::Fence, seed);
        stage.run(ms(200));
        stage.line.roster().copy_ids().for_each(|copy| stage.cut_one_way(copy, GatewayId(3)));
        stage.run(ms(seed * 50));
        stage.cut(stage.epoch().owner(), GatewayId(0));
        stage.run(ms(4000));
        let gap = (0..3).map(|gateway| stage.gap_at(GatewayId(gateway))).max().unwrap();
        assert!(gap < ms(2000), "seed {seed}: {gap:?}");
    }
}

#[test]
fn a_bad_network_alone_neither_moves_the_line_nor_ends_its_lease() {
    for (kind, seed) in (0..15).flat_map(|seed| [(Kind::Busy, seed), (Kind::Congested, seed)]) {
        let (elections, lapses, _) = minute(kind, Takeover::Fence, seed);
        assert_eq!((elections, lapses), (0, 0), "{kind:?}, seed {seed}");
    }
}

#[test]
fn a_line_that_a_swamped_network_has_stopped_does_not_keep_it_swamped() {
    let mut stage = stage(Kind::Quiet, Takeover::Fence, 2);
    let mut sent_in_ten_seconds = |kind| {
        stage.network = Network::new(kind, 0);
        stage.run(ms(10_000));
        stage.network.sent
    };
    let [healthy, _, swamped] =
        [Kind::Quiet, Kind::Swamped, Kind::Swamped].map(&mut sent_in_ten_seconds);
    assert!(swamped < healthy * 2, "{swamped} messages against {healthy}");
}

/// The median, the p99 and the worst of these times.
fn spread(times: impl IntoIterator<Item = Duration>) -> String {
    let mut times: Vec<_> = times.into_iter().map(|time| time.as_millis()).collect();
    times.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|percent| times[times.len() * percent / 100 - 1]);
    format!("p50 {p50}, p99 {p99}, worst {most} ms")
}

fn over_seeds<T: Send>(seeds: u64, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let run = &run;
        let share =
            |first| scope.spawn(move || (first..seeds).step_by(8).map(run).collect::<Vec<_>>());
        let threads: Vec<_> = (0..8).map(share).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_without_faults() {
    for kind in [Kind::Busy, Kind::Congested] {
        for takeover in [Takeover::Wait, Takeover::Fence] {
            let onsets = over_seeds(1000, |seed| onset(kind, takeover, seed));
            let minutes = over_seeds(600, |seed| minute(kind, takeover, seed));
            for (name, runs) in [("1,000 onsets", onsets), ("600 minutes", minutes)] {
                let (elections, lapses) = runs.iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
                println!(
                    "{kind:?}, {takeover:?}, {name}: {elections} elections, {lapses} lapses; \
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
    for kind in [Kind::Quiet, Kind::Busy, Kind::Congested] {
        let kills = over_seeds(4000, |seed| kill(kind, Takeover::Fence, seed));
        for (column, name) in ["gap", "elected", "leased"].into_iter().enumerate() {
            let times = spread(kills.iter().map(|kill| kill[column]));
            println!("{kind:?}, 4,000 kills, {name}: {times}");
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
    for kind in [Kind::Quiet, Kind::Congested, Kind::Saturated] {
        for (lost, dying) in [(1, false), (2, false), (1, true), (2, true)] {
            let gaps = over_seeds(3000, |seed| cut_from_gateways(kind, lost, dying, seed));
            print(&format!("{kind:?}, {lost} lost, dying {dying}"), gaps);
        }
        let gaps = over_seeds(3000, |seed| cut_beside_a_deaf_gateway(kind, seed));
        print(&format!("{kind:?}, 1 lost, 1 deaf"), gaps);
    }
    print("At the onset", over_seeds(3000, cut_and_dying_at_the_onset));
}
