//! G10: an input's age counts from when it was read, wherever it is used.

use baton_model::Outcome;

use super::*;

#[test]
fn no_dose_starts_on_an_interlock_that_was_last_read_too_long_ago() {
    let amendments = &[
        ("actions = true", "actions = true, interlocks = ['FT > 90']"),
        ("[[unit]]", "[timing]\nmax_input_age_ms = 300\n[[unit]]"),
    ];
    let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
    story.wait_until_after_a_command(10);
    // G1 still hears the holder, and its window stays open.
    story.cut(&[G1], &[A, B, C, G2]);
    story.world.set_sensor("T1-FT", 95.0);
    story.wait(350);
    story.dose_at(A, 1);
    story.wait(1_000);
    assert_eq!((story.times(Path::ActionRun), story.pump()), (0, 0.0));
    story.end();
}

#[test]
fn no_command_is_obeyed_whose_readings_and_journey_together_are_too_old() {
    for (lag, is_driven) in [(300, true), (400, false)] {
        let mut story = Story::steady(Setup::default(), 0);
        story.inject(Fault::Network(Conditions { latency: ms(75), ..QUIET }));
        story.wait(3_000);
        story.world.set_reading_lag(gateway(G1), ms(lag));
        story.wait(1_000);
        assert_eq!(story.epoch_at(G1).is_some(), is_driven, "readings {lag} ms old");
        story.end();
    }
}

#[test]
fn a_slow_devices_reading_is_no_younger_behind_another_gateway() {
    let amendments = &[(r#"pv = "FT""#, r#"pv = "T1-FT""#)];
    let mut story = Story::driven(Setup { amendments, ..Setup::default() });
    story.world.set_reading_lag(gateway(G1), ms(300));
    let creeps = |story: &mut Story| {
        let before = story.outputs(G2)[VALVE];
        story.wait(500);
        story.outputs(G2)[VALVE] > before
    };
    assert!(creeps(&mut story));
    story.kill(&[G1]);
    story.wait(200);
    assert!(!creeps(&mut story), "G2's loop has used a reading over 500 ms old");
    story.end();
}

#[test]
fn a_command_that_is_held_up_moves_no_valve_on_a_remote_reading_that_has_grown_old() {
    let amendments = &[(r#"pv = "FT""#, r#"pv = "T1-FT""#)];
    let mut story = Story::driven(Setup { amendments, ..Setup::default() });
    story.kill(&[G1]);
    story.wait(200);
    let held_up = story.clog(&[A], &[G2]);
    story.wait(320);
    let before = story.outputs(G2)[VALVE];
    story.heal(held_up);
    story.wait(500);
    assert_eq!(story.outputs(G2)[VALVE], before, "it moved on a reading over 500 ms old");
    story.end();
}

const REMOTE_INTERLOCK: &[(&str, &str)] =
    &[("actions = true", "actions = true, interlocks = ['T2-FT > 90']")];

#[test]
fn a_dose_waits_for_an_interlock_in_doubt_and_is_refused_only_if_that_lasts() {
    for (away_for, expected) in [(1_500, (1, Outcome::Done)), (3_500, (0, Outcome::Refused))] {
        let mut story = Story::driven(Setup { amendments: REMOTE_INTERLOCK, ..Setup::default() });
        story.part(&[G2], &[A, B, C, G1]);
        story.wait(1_000);
        story.dose_at(A, 1);
        story.wait(away_for - 1_000);
        assert_eq!(story.pump(), 0.0);
        story.reconnect();
        story.wait(3_000);
        assert_eq!(story.doses_and_outcome(1), (expected.0, Some(expected.1)));
        story.end();
    }
}

#[test]
fn nearly_every_dose_with_a_remote_interlock_runs_on_saturated_links() {
    let mut story = Story::driven(Setup { amendments: REMOTE_INTERLOCK, ..Setup::default() });
    story.inject(Fault::Network(Conditions::SATURATED));
    for number in 0..100 {
        story.world.dose_for(copy(A), gateway(G1), number, ms(100));
        story.wait(6_000);
    }
    let runs = story.times(Path::ActionRun);
    assert!(runs >= 95, "{runs}");
}

#[test]
fn an_interlock_acts_at_once_while_the_gateway_that_reads_it_is_starting() {
    let mut story = Story::driven(Setup { amendments: REMOTE_INTERLOCK, ..Setup::default() });
    story.world.dose_for(copy(A), gateway(G1), 1, ms(10_000));
    story.wait(500);
    story.restart(&[G2]);
    story.wait(300);
    assert_eq!(story.pump(), 100.0);
    story.world.set_sensor("T2-FT", 95.0);
    story.wait(400);
    assert_eq!((story.epoch_at(G2), story.pump()), (None, 0.0));
    story.end();
}
