//! A pair's writer is replaced, or a whole machine is lost.

use baton_model::Duty;

use super::*;

const BLOWS: [Blow; 13] = [
    Blow::WriterKilled,
    Blow::WriterFrozen,
    Blow::WriterCutOff,
    Blow::WriterDeaf,
    Blow::WriterMute,
    Blow::WriterLosesDevices,
    Blow::WritersMachineDies,
    Blow::WritersMachineFreezes,
    Blow::WritersMachineGoesDeaf,
    Blow::SparesMachineDies,
    Blow::HoldersMachineDies,
    Blow::HoldersMachineFreezes,
    Blow::WritersMachineIsDrained,
];

impl Story {
    /// Whether home holds the line, every copy votes, and every spare could take over.
    fn is_redundant(&mut self) -> bool {
        let Some(status) = self.world.lease_status(copy(A)) else { return false };
        let is_ready = |view: &Option<baton_lease::GatewayView>| {
            let pair = view
                .filter(|it| it.age < ms(500))
                .and_then(|it| it.report.idle.and(it.report.pair));
            pair.is_some_and(|it| {
                it.unreached.written == 0 && (it.duty == Duty::Writer || it.cached.is_some())
            })
        };
        self.holder() == Some(A)
            && status.present.len() == 3
            && status.gateways.iter().all(is_ready)
    }
}

#[test]
fn no_single_blow_costs_a_paired_line_a_cycle_and_it_is_redundant_again_within_ten_seconds() {
    for blow in BLOWS {
        over_seeds(18, |seed| {
            let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
            let fault = story.deal(blow);
            story.wait([100, 1_000, 5_000][seed as usize % 3]);
            story.heal(fault);
            story.wait(1_000);
            story.within(9_000, Story::is_redundant);
            story.wait(1_000);
            assert!(
                story.gap_at_devices() < ms(200),
                "{blow:?} {seed}: {:?}",
                story.gap_at_devices()
            );
            story.end_undisturbed((blow, seed));
        });
    }
}

#[test]
fn a_writer_that_dies_with_its_permit_unused_costs_no_cycle() {
    over_seeds(12, |seed| {
        let mut story =
            Story::of_pairs(Setup { gateways: 1, ..paired() }, Conditions::HEALTHY, seed);
        story.until(Path::CommandReady);
        story.deal(Blow::WritersMachineDies);
        story.wait(1_000);
        assert!(story.gap_at_devices() < ms(200), "{:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn the_complaints_of_a_writer_whose_partner_hears_the_holder_elect_nobody() {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, 0);
    story.part(&[A], &[story.writer(G1), story.writer(G2)]);
    story.wait(5_000);
    assert_eq!((story.switches(), story.was_elected(B) || story.was_elected(C)), (2, false));
    story.end_undisturbed(());
}

#[test]
fn the_line_moves_if_its_holder_hears_only_the_partner_that_has_no_devices() {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, 0);
    story.lose_devices(story.spare(G1));
    story.wait(1_500);
    story.part(&[A], &[story.writer(G1)]);
    story.wait(15_000);
    assert!(story.gap_at_devices() < ms(2_000), "{:?}", story.gap_at_devices());
    story.end_undisturbed(());
}

#[test]
fn a_device_that_neither_partner_reaches_causes_no_switch_and_holds_up_no_other() {
    over_seeds(12, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        let writer = story.writer(G1);
        let lose = |at| Fault::DeviceLost(gateway(at), baton_sim::Device::Valves);
        story.inject_at(&[writer, story.spare(G1)], lose);
        story.wait(2_000);
        assert_eq!(story.count(|it| matches!(it, Record::StoodDown { .. })), 0);
        assert!(story.gap_at(writer) < ms(200));
        story.end();
    });
}

#[test]
fn a_requested_switch_costs_no_time_in_either_direction() {
    over_seeds(12, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        for asked in [A, B, C, A] {
            story.world.ask_to_yield(copy(asked), gateway(story.writer(G1)));
            story.wait(1_030);
        }
        assert_eq!(story.switches(), 4);
        assert!(story.gap_at_devices() <= ms(120), "{:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_writer_that_is_asked_to_stop_does_so_soon_whether_or_not_it_can_be_replaced() {
    for stops_too in [false, true] {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, 0);
        let both = [story.writer(G1), story.spare(G1)];
        story.inject_at(&both[..=stops_too.into()], |it| Fault::Relieve(gateway(it)));
        story.within(1_000, |story| story.world.time_at(gateway(both[0])).is_none());
        assert!(stops_too || story.gap_at_devices() <= ms(120));
        story.end();
    }
}

#[test]
fn one_of_two_networks_fails_flaps_or_goes_one_way_and_no_pair_notices() {
    for network in Network::BOTH {
        let mut story =
            Story::of_pairs(Setup { has_two_networks: true, ..paired() }, Conditions::HEALTHY, 0);
        let (all, writers) = (story.nodes(), story.machine_of(story.writer(G1)));
        for (to, lasts) in [(&all, 3_000), (&all, 70), (&all, 130), (&writers, 3_000)] {
            let cut = Fault::Cut(Links { from: all.clone(), to: to.clone(), only: None });
            let fault = story.inject(Fault::OnOneNetwork(network, cut.into()));
            story.wait(lasts);
            story.heal(fault);
            story.wait(90);
        }
        assert!(story.gap_at_devices() < ms(110) && story.switches() == 0);
        story.end_undisturbed(network);
    }
}

#[test]
fn a_blackout_of_the_whole_network_replaces_no_writer() {
    over_seeds(24, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        let dark = story.cut(&story.nodes(), &story.nodes());
        story.wait(150 + seed * 13);
        story.heal(dark);
        story.wait(1_000);
        assert_eq!(story.switches(), 0, "{seed}");
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_start_that_is_saved_around_a_switch_is_carried_out() {
    over_seeds(36, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        let command = story.world.point("T1-M.CMD");
        story.world.write_values(copy(A), &[(command, 0.0)]);
        story.wait(1_000);
        story.deal(
            [Blow::WriterKilled, Blow::WriterDeaf, Blow::WriterLosesDevices][seed as usize % 3],
        );
        story.wait(seed * 7);
        story.world.write_values(copy(C), &[(command, 1.0)]);
        story.wait(2_000);
        assert_eq!(story.outputs(G1)[MOTOR], 100.0, "{seed}");
        story.end();
    });
}

#[test]
fn a_new_writer_restarts_nothing_that_a_watchdog_has_stopped() {
    over_seeds(24, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        story.deal(Blow::WriterKilled);
        if seed % 4 == 0 {
            let frozen = story.inject(Fault::Stall(story.spare(G1), None));
            story.wait(3_500);
            story.heal(frozen);
        } else {
            story.wait(seed * 7);
            story.world.trip_watchdog(gateway(story.writer(G1)), baton_sim::Device::Pump);
        }
        story.wait(2_000);
        assert_eq!((story.switches(), story.outputs(G1)[MOTOR]), (1, 0.0), "{seed}");
        story.end();
    });
}

#[test]
fn a_pair_that_restarts_as_its_device_resets_does_not_start_a_motor_again() {
    // Any other output that the reset moved would give it away.
    let amendments = &[
        ("T1-TE > 98", "FT > 98"),
        (r#""LV", safe = 0"#, r#""LV", safe = "hold""#),
        (r#""TV{1..2}", safe = 0"#, r#""TV{1..2}", safe = "hold""#),
    ];
    over_seeds(4, |seed| {
        let setup = Setup { gateways: 1, amendments, ..paired() };
        let mut story = Story::of_pairs(setup, Conditions::HEALTHY, seed);
        if seed % 2 == 0 {
            let dead = story.deal(Blow::WriterKilled);
            story.wait(1_000);
            story.heal(dead);
            story.wait(3_000);
        }
        story.order(A, &[("T1-M.CMD", 0.0)]);
        story.wait(500);
        story.order(A, &[("T1-M.CMD", 1.0)]);
        story.wait(300 + seed * 431);
        assert_eq!(story.outputs(G1)[MOTOR], 100.0);
        let dead = story.kill(&[story.writer(G1), story.spare(G1)]);
        story.world.trip_watchdog(gateway(G1), baton_sim::Device::Pump);
        story.wait(100);
        story.heal(dead);
        story.wait(3_000);
        assert_eq!(story.outputs(G1)[MOTOR], 0.0, "{seed}");
        story.end();
    });
}

#[test]
fn first_commands_that_were_lost_do_not_explain_away_a_watchdogs_work() {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, 0);
    let to_spare = Links { from: vec![A], to: vec![story.spare(G1)], only: Some(Plane::Lease) };
    story.deal(Blow::WriterKilled);
    story.world.trip_watchdog(gateway(story.writer(G1)), baton_sim::Device::Pump);
    let narrow = story.inject(Fault::Narrow(to_spare, 200));
    story.wait(900);
    story.heal(narrow);
    story.wait(1_000);
    assert_eq!((story.switches(), story.outputs(G1)[MOTOR]), (1, 0.0));
    story.end();
}

#[test]
fn sensors_are_shown_after_a_switch_and_while_nobody_drives() {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, 0);
    let shows = |story: &mut Story, value: f32, within| {
        story.world.set_sensor("T1-TE", value);
        let point = story.world.point("T1-TE");
        story.within(within, |story| {
            let mut readings = story.world.read(copy(A)).unwrap().into_iter();
            readings.any(|(it, reading)| it == point && reading.value == Some(value.into()))
        });
    };
    let dead = story.deal(Blow::WriterKilled);
    shows(&mut story, 1.5, 1_000);
    story.heal(dead);
    story.wait(3_000);
    story.plane = Some(Plane::Lease);
    story.cut(&[A, B, C], &[A, B, C]);
    story.wait(4_000);
    shows(&mut story, 2.5, 300);
    story.deal(Blow::WriterKilled);
    shows(&mut story, 3.5, 3_000);
    story.end();
}

/// With `PAIR_SEEDS=1000` and `--nocapture`, this gives the figures of the journal.
#[test]
fn a_paired_line_of_full_size_outlives_each_blow_within_two_seconds_on_a_congested_network() {
    let asked = std::env::var("PAIR_SEEDS").ok().map(|it| it.parse().expect("a whole number"));
    let congested = ("congested", Conditions::congested(late_takeovers::HEALTHY_RATE));
    let others = [
        ("healthy", Conditions::HEALTHY),
        ("lossy", Conditions::LOSSY),
        ("busy", Conditions::BUSY),
        ("saturated", Conditions::SATURATED),
    ];
    let only = std::env::var("PAIR_CASES").unwrap_or_default();
    let setup = Setup {
        is_paired: true,
        has_more_meters: true,
        noise_percent: 0.02,
        displayed_sensors: 0,
        ..Setup::full_line()
    };
    for (name, network) in others.into_iter().filter(|_| asked.is_some()).chain([congested]) {
        for blow in BLOWS.into_iter().filter(|it| format!("{name} {it:?}").contains(&only)) {
            let mut runs = over_seeds(asked.unwrap_or(6), |seed| {
                let mut story = Story::of_pairs(setup.clone(), network, seed);
                let needless = story
                    .world
                    .history()
                    .log
                    .iter()
                    .filter(|it| matches!(it.2, Record::StoodDown { .. }))
                    .count();
                story.deal(blow);
                story.wait(4_000);
                let figures = (story.gap_at_devices(), seed, story.approximate_starts(), needless);
                if asked.is_none() {
                    story.end_undisturbed((blow, seed));
                }
                figures
            });
            runs.sort();
            let late = Vec::from_iter(runs.iter().filter(|it| it.0 >= ms(2_000)).map(|it| it.1));
            let inexact = Vec::from_iter(runs.iter().filter(|it| it.2 > 0).map(|it| it.1));
            let [median, p99, worst] =
                [50, 99, 100].map(|it| runs[(runs.len() - 1) * it / 100].0.as_millis());
            let (needless, seed): (usize, _) =
                (runs.iter().map(|it| it.3).sum(), runs[runs.len() - 1].1);
            println!(
                "{name} {blow:?}: {median} / {p99} / {worst} ms (seed {seed}), late {late:?}, approximate {inexact:?}, {needless} needless"
            );
            assert!(asked.is_some() || late.is_empty(), "{blow:?} was late in {late:?}");
        }
    }
}

#[test]
fn a_writer_that_has_long_been_punctual_is_replaced_sooner() {
    for blow in [Blow::WriterKilled, Blow::WriterFrozen, Blow::WritersMachineDies] {
        over_seeds(8, |seed| {
            let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
            story.wait(11_000);
            // It dies with no command in hand, whose permit would have to be waited out.
            story.until(Path::CommandReady);
            story.wait(10 + seed * 10);
            story.deal(blow);
            story.wait(1_000);
            let gap = story.gap_at_devices();
            assert!(gap < ms(145), "{blow:?} {seed}: {gap:?}");
            story.end_undisturbed((blow, seed));
        });
    }
}

#[test]
fn a_short_stall_replaces_no_writer_that_has_a_dose_or_has_lately_been_kept_waiting() {
    for has_dose in [false, true] {
        let mut story = super::doses::one_pair(0);
        let stall_at_the_next_scan = |story: &mut Story, millis: u64| {
            story.until(Path::CommandReady);
            story.wait(95);
            let stall = story.inject(Fault::Stall(story.writer(G1), None));
            story.wait(5 + millis);
            story.heal(stall);
            story.wait(1_000);
        };
        story.wait(11_000);
        if has_dose {
            story.begin_paired_dose(1, 3_000);
            story.wait(200);
        } else {
            stall_at_the_next_scan(&mut story, 25);
        }
        stall_at_the_next_scan(&mut story, 55);
        assert_eq!(story.switches(), 0, "{has_dose}");
        story.wait(3_000);
        story.end_undisturbed(has_dose);
    }
}
