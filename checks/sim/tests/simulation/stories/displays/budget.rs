//! Displays stay within their budget and become current, whatever the network. Leases share it.

use baton_points::{Error, Standing};

use super::*;

const SLOW: Conditions = Conditions { loss: 0.0, ..STRAINED };

/// A full line, and the bytes a second of its point plane in health.
fn healthy_line(copies: u8) -> (Story, f64) {
    let mut story = Story::full_line(copies, 0);
    let healthy = mean(&story.watch(3).points);
    (story, healthy)
}

#[test]
fn a_copy_that_was_cut_off_becomes_current_on_any_round_trip_that_the_line_survives() {
    for round_trip in [0, 100, 200, 220, 240, 260, 300, 340] {
        let mut story = Story::full_line(3, 0);
        story.deafen_c(10);
        story.inject(Fault::Network(with_round_trip(round_trip)));
        let sudden = story.watch(30).last_poor;
        story.deafen_c(10);
        let steady = story.watch(20).last_poor;
        assert!(sudden.max(steady) < ms(10_000), "{sudden:?}, {steady:?} at {round_trip} ms");
        story.end();
    }
}

#[test]
fn on_an_idle_network_a_copy_that_was_cut_off_is_current_again_at_once() {
    let mut story = Story::full_line(3, 0);
    story.deafen_c(10);
    let poor = story.watch(5).last_poor;
    assert!(poor < ms(1_500), "{poor:?}");
    story.end();
}

#[test]
fn hosts_that_are_short_of_cpu_are_not_taken_for_a_network_that_is_short_of_room() {
    let mut story = Story::full_line(3, 0);
    let (sensors, everyone) = (story.sensors(), story.nodes());
    for starved in [&[A, B], &everyone[..]].repeat(15) {
        let stalls = story.inject_at(starved, |node| Fault::Stall(node, None));
        for nth in 0..20 {
            story.world.write(copy(C), &[story.recipe(nth)]);
            story.wait(20);
        }
        story.heal(stalls);
        story.wait(300);
        assert!(story.look(C, &sensors).unwrap().iter().all(|r| r.quality == Quality::Good));
    }
    story.end();
}

#[test]
fn sensors_are_300_ms_old_at_most_in_health_and_ten_seconds_when_a_tenth_is_lost() {
    let networks = [(Conditions::HEALTHY, 300), (Conditions::LOSSY, 10_000)];
    for (network, limit) in networks.into_iter().chain([(Conditions::CONGESTED_LINKS, 10_000)]) {
        let mut story = Story::full_line(3, 0);
        let age = story.watch_on(network, 40).age_p99(0);
        assert!(age <= ms(limit), "{age:?} on {network:?}");
        story.end();
    }
}

#[test]
fn neither_a_flood_nor_any_network_takes_a_line_beyond_its_budget() {
    let repeating = Conditions { duplication: 0.5, ..with_round_trip(100) };
    for network in [Conditions::HEALTHY, STRAINED, repeating, with_round_trip(300)] {
        let mut story = Story::full_line(3, 0);
        story.world.set_changes_per_scan(1_250);
        story.inject(Fault::Network(network));
        let budget = f64::from(story.world.line().display_traffic());
        for _ in 0..20 {
            story.world.take_traffic(Plane::Points);
            story.wait(1_000);
            let sent = story.world.take_traffic(Plane::Points).bytes as f64;
            assert!(sent < budget, "{sent} of {budget} on {network:?}");
        }
    }
}

#[test]
fn a_tenfold_flood_fills_no_queue_and_costs_no_cycle() {
    let mut story = Story::full_line(3, 0);
    let healthy = mean(&story.watch(3).both);
    story.inject(Fault::Network(capped(healthy * 1.25, 1_500, Conditions::HEALTHY)));
    story.watch(20);
    story.world.set_changes_per_scan(1_250);
    let seen = story.watch(20);
    assert!(seen.longest_queue < ms(100) && seen.longest_gap < ms(200) && seen.takeovers == 0);
    story.end();
}

#[test]
fn copies_converge_within_a_second_of_a_lossy_burst_of_every_sensor_if_the_budget_allows() {
    for (display_rate, within) in [(TEN_BUDGETS, 1_000), (TEN_BUDGETS / 10, 7_000)] {
        let mut story = Story::serving(Setup { display_rate, ..Setup::full_line() });
        story.world.set_changes_per_scan(11_500);
        story.watch_on(STRAINED, 1);
        story.freeze_sensors();
        story.inject(Fault::Network(Conditions { loss: 0.01, ..STRAINED }));
        story.wait(within);
        assert!(story.sensors_agree(), "at {display_rate} bytes a second");
        assert_eq!(story.world.take_traffic(Plane::Points).most_fragments, 1);
    }
}

#[test]
fn loss_and_delay_add_little_traffic_because_leases_share_the_network() {
    let (mut story, healthy) = healthy_line(3);
    let congested = mean(&story.watch_on(STRAINED, 40).points);
    assert!(congested < healthy * 1.25, "{healthy} became {congested}");
}

#[test]
fn a_slow_network_is_sent_less_than_a_healthy_one() {
    for delay in [250, 700, 2_000] {
        let (mut story, healthy) = healthy_line(5);
        let slow = mean(&story.watch_on(with_round_trip(2 * delay), 10).points[5..]);
        assert!(slow < healthy * 0.6, "{healthy} became {slow} at {delay} ms");
    }
}

#[test]
fn the_queue_that_a_stoppage_leaves_drains_and_stays_short_while_copies_fetch_what_they_missed() {
    for stoppage in [500, 1_000, 2_000] {
        let mut story = Story::full_line(5, 0);
        let rate = mean(&story.watch(3).both) * 1.25;
        // Other lines take all of the link for a while.
        let queue = Some(Queue { rate, others: rate, depth: ms(5_000) });
        let stopped = story.inject(Fault::Network(Conditions { queue, ..FAST }));
        story.within(15_000, |story| story.world.queueing() >= ms(stoppage));
        story.inject(Fault::Network(capped(rate, 5_000, FAST)));
        story.heal(stopped);
        story.watch(4);
        // Nor does it come back as the displays resume.
        let longest = story.watch(4).longest_queue;
        assert!(longest < ms(150), "{longest:?} after a stoppage of {stoppage} ms");
        for _ in 0..15 {
            story.watch(1);
            let queue = story.world.queueing();
            assert!(queue < ms(100), "{queue:?} after a stoppage of {stoppage} ms");
        }
    }
}

#[test]
fn neither_plane_fills_again_a_queue_that_has_only_half_drained() {
    let mut story = Story::full_line(3, 0);
    let healthy = mean(&story.watch(3).both);
    story.inject(Fault::Network(capped(healthy * 1.25, 1_500, Conditions::HEALTHY)));
    story.stall_copies(3_000);
    story.watch(4);
    let seen = story.watch(10);
    assert!(seen.longest_queue < ms(200) && seen.longest_gap < ms(300), "{:?}", seen.longest_queue);
}

#[test]
fn displays_leave_the_room_to_leases_until_a_queue_has_quite_drained() {
    let mut story = Story::full_line(3, 0);
    let healthy = story.watch(3);
    story.inject(Fault::Network(capped(mean(&healthy.both) * 1.25, 1_500, Conditions::HEALTHY)));
    story.stall_copies(3_000);
    story.watch(2);
    for _ in 0..12 {
        let Seen { longest_queue, points, .. } = story.watch(1);
        let is_modest = points[0] < mean(&healthy.points) * 2.0 / 3.0;
        assert!(longest_queue < ms(200) || is_modest, "{points:?} into {longest_queue:?}");
    }
    assert!(story.world.queueing() < ms(100));
}

#[test]
fn changes_are_saved_behind_a_short_queue_and_refused_untried_behind_a_long_one() {
    let mut story = Story::serving(small(3));
    let short = story.inject(Fault::Network(with_round_trip(200)));
    story.wait(2_000);
    let value = story.save(A);

    let long = story.inject(Fault::Network(with_round_trip(1_000)));
    story.wait(2_000);
    assert_eq!(story.write(A, &[story.recipe(0)]).1, Err(Error::Swamped));
    assert_eq!(story.act(A, "dose", G1), Err(Error::Swamped));

    story.heal([short, long].concat());
    story.wait(2_500);
    assert_eq!(story.shown(B).0, value);
    story.save(A);
    story.end();
}

#[test]
fn a_round_trip_that_stays_slow_after_a_queue_has_gone_is_taken_for_distance() {
    let mut story = Story::full_line(3, 0);
    story.watch_on(with_round_trip(1_000), 3);
    assert!(story.watch_on(with_round_trip(300), 30).last_poor < ms(13_000));
}

#[test]
fn copies_converge_within_four_seconds_once_the_queue_has_gone() {
    let mut story = Story::serving(Setup::full_line());
    story.watch_on(with_round_trip(1_000), 10);
    story.freeze_sensors();
    story.stop_computing();
    story.wait(4_000);
    assert!(story.has_converged());
}

#[test]
fn a_copy_that_starts_behind_a_queue_does_not_wait_for_every_sensor() {
    let mut story = Story::full_line(3, 0);
    let queue = story.inject(Fault::Network(with_round_trip(500)));
    story.restart_with(C, Damage::Empty);
    story.wait(2_000);
    story.heal(queue);
    story.inject(Fault::Network(with_round_trip(60)));
    assert!(story.expect(C, Standing::Serving) < ms(5_000));
}

#[test]
fn the_end_of_congestion_brings_no_surge_whether_or_not_the_network_has_room_for_one() {
    for (copies, is_capped, times) in
        [(3, true, 1.4), (5, true, 1.4), (3, false, 2.0), (5, false, 2.0)]
    {
        let mut story = Story::full_line(copies, 0);
        let healthy = story.watch(3);
        story.watch_on(STRAINED, 15);
        let after = if is_capped { capped(mean(&healthy.both) * 1.5, 5_000, SLOW) } else { SLOW };
        let (healthy, sent) = (mean(&healthy.points), busiest(&story.watch_on(after, 10).points));
        assert!(sent < healthy * times, "{healthy} became {sent} with {copies} copies");
    }
}

#[test]
fn after_congestion_copies_converge_the_sooner_the_quicker_the_network() {
    for (jitter, within) in [(0, 3_000), (20, 10_000), (60, 10_000), (150, 10_000)] {
        let mut story = Story::full_line(3, 0);
        story.watch_on(STRAINED, 15);
        story.inject(Fault::Network(Conditions { delay: ms(jitter), ..FAST }));
        story.freeze_sensors();
        story.stop_computing();
        story.wait(within);
        assert!(story.has_converged(), "with {jitter} ms of jitter");
    }
}

#[test]
fn ten_seconds_after_congestion_sensors_that_keep_changing_are_current_on_a_network_that_is_still_slow()
 {
    for (changes_per_scan, display_rate) in
        [(25, TEN_BUDGETS / 10), (125, TEN_BUDGETS / 10), (1_250, TEN_BUDGETS)]
    {
        let mut story = Story::serving(Setup { display_rate, ..Setup::full_line() });
        story.watch_on(STRAINED, 15);
        story.world.set_changes_per_scan(changes_per_scan);
        let poor = story.watch_on(SLOW, 22).last_poor;
        assert!(poor < ms(10_000), "{poor:?} with {changes_per_scan} changes in a scan");
        assert_eq!(story.poor_sensors(), 0, "with {changes_per_scan} changes in a scan");
    }
}

#[test]
fn receipts_that_go_unanswered_do_not_hold_back_a_quiet_stream() {
    for seed in 0..25 {
        let setup = Setup { displayed_sensors: 1_000, changes_per_scan: 55, ..Setup::default() };
        let mut story = Story::seeded(setup, seed);
        story.watch_on(STRAINED, 15);
        story.watch_on(Conditions { loss: 0.03, ..STRAINED }, 30);
        story.watch(5);
        assert_eq!(story.poor_sensors(), 0, "with seed {seed}");
    }
}

/// With clients' writes and without, no second of the next 40 has so many `times` the healthy traffic.
fn assert_traffic_below(times: f64, impair: impl Fn(&mut Story)) {
    let unwritten = |story: &mut Story, seconds| {
        let mut second = || {
            story.world.take_traffic(Plane::Points);
            story.wait(1_000);
            story.world.take_traffic(Plane::Points).bytes as f64
        };
        (0..seconds).map(|_| second()).collect()
    };
    let runs: [fn(&mut Story, u32) -> Vec<f64>; 2] =
        [|story, seconds| story.watch(seconds).points, unwritten];
    for run in runs {
        let mut story = Story::full_line(3, 0);
        let healthy = mean(&run(&mut story, 3));
        impair(&mut story);
        let sent = busiest(&run(&mut story, 40));
        assert!(sent < healthy * times, "{healthy} became {sent}");
    }
}

#[test]
fn an_answer_that_comes_just_after_the_next_question_is_not_taken_for_a_prompt_one() {
    for delay in 96..=106 {
        assert_traffic_below(1.5, |story| {
            let congestion = story.inject(Fault::Network(STRAINED));
            story.wait(10_000);
            story.heal(congestion);
            story.inject(Fault::Network(with_round_trip(2 * delay)));
        });
    }
}

#[test]
fn repeated_answers_from_a_peer_do_not_set_off_more_questions() {
    assert_traffic_below(2.0, |story| {
        story.part(&[G1], &[B]);
        story.inject(Fault::Network(Conditions { duplication: 0.05, ..with_round_trip(100) }));
    });
}

#[test]
fn a_copy_that_starts_as_congestion_ends_serves_with_every_sensor() {
    for jitter in [20, 60] {
        let mut story = Story::full_line(3, 0);
        story.watch_on(STRAINED, 15);
        story.inject(Fault::Network(Conditions { delay: ms(jitter), ..FAST }));
        story.restart_with(C, Damage::Empty);
        story.expect(C, Standing::Serving);
        let sensors = story.sensors();
        let readings = story.look(C, &sensors).unwrap();
        assert!(readings.iter().all(|r| r.value.is_some()), "with {jitter} ms of jitter");
    }
}
