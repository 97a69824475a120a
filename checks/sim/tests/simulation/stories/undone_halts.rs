//! A halt that has been carried out, though it could not be saved, is undone by no write from before it.

use baton_points::Error;
use baton_sim::{Answer, FaultId, MOTOR, STATION};

use super::*;

pub(super) fn line() -> Story {
    let amendments = &[
        (r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['RCP0001 > 0.5']"),
        (r#"safe = "hold", follows"#, "safe = 0, follows"),
    ];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.plane = Some(Plane::Points);
    story
}

/// The holder misses a write that the others save. It carries out a later halt of that point, and then hears them again.
fn halted_after_a_missed_write(point: &str, [earlier, halt]: [f64; 2]) -> Story {
    let mut story = line();
    let cut = story.part(&[A], &[B, C]);
    let write = story.order(B, &[(point, earlier)]);
    assert!(story.await_answer(write).saved().is_some());
    story.wait(300);
    let write = story.order(A, &[(point, halt)]);
    assert_eq!(story.await_answer(write), Answer::Failed(Error::HaltedUnsaved));
    story.heal(cut);
    story
}

#[track_caller]
fn assert_that_it_stays_at_zero(story: Story, output: usize) {
    assert_that_it_stays_at(story, output, 0.0);
}

#[track_caller]
fn assert_that_it_stays_at(mut story: Story, output: usize, percent: f32) {
    for _ in 0..100 {
        story.wait(50);
        assert_eq!(story.outputs(G1)[output], percent, "the halt was undone");
    }
    story.end();
}

#[test]
fn an_earlier_start_does_not_undo_an_unsaved_stop() {
    assert_that_it_stays_at_zero(halted_after_a_missed_write("T1-M.CMD", [1.0, 0.0]), MOTOR);
}

/// Whether the motor runs, once the interlock is cleared so long after the holder is reconnected.
fn runs_after_a_missed_start_and_an_unsaved_interlock(cleared_after_ms: u64) -> bool {
    let mut story = line();
    let cut = story.part(&[A], &[B, C]);
    assert!(unsaved_halts::answer_to(&mut story, B, &[unsaved_halts::START]).saved().is_some());
    story.wait(300);
    let halt = unsaved_halts::answer_to(&mut story, A, &[("T1-RCP0001", 1.0)]);
    assert_eq!(halt, Answer::Failed(Error::HaltedUnsaved));
    if cleared_after_ms > 0 {
        story.heal(cut.clone());
        story.wait(cleared_after_ms);
    }
    assert!(unsaved_halts::answer_to(&mut story, B, &[("T1-RCP0001", 0.0)]).saved().is_some());
    story.reconnect();
    story.wait(2_000);
    unsaved_halts::runs(&mut story)
}

#[test]
fn to_clear_an_unsaved_interlock_lets_no_earlier_start_through() {
    assert!(!runs_after_a_missed_start_and_an_unsaved_interlock(1_000));
    assert!(!runs_after_a_missed_start_and_an_unsaved_interlock(0));
}

#[test]
fn an_earlier_write_does_not_open_a_valve_that_an_unsaved_halt_has_shut() {
    assert_that_it_stays_at_zero(halted_after_a_missed_write("T1-HS", [1.0, 0.0]), STATION);
}

#[test]
fn an_earlier_write_does_not_undo_an_unsaved_lock_out_interlock_or_change_to_manual() {
    let halts =
        [("T1-M.TRIP", [0.0, 1.0]), ("T1-RCP0001", [0.0, 1.0]), ("T1-FIC.MODE", [1.0, 0.0])];
    for (point, values) in halts {
        let mut story = halted_after_a_missed_write(point, values);
        story.wait(5_000);
        story.assert_listed(&[A, B, C], point, values);
    }
}

// Limit: an-unsaved-stop-outlasts-a-saved-write
#[test]
fn a_write_that_is_saved_before_the_log_hears_of_a_halt_is_kept_and_the_next_lifts_that() {
    let mut story = line();
    let cut = story.part(&[A], &[B, C]);
    let halt = story.order(A, &[("T1-RCP0001", 1.0)]);
    assert_eq!(story.await_answer(halt), Answer::Failed(Error::HaltedUnsaved));
    let later = story.order(B, &[("T1-RCP0001", 0.0)]);
    assert!(story.await_answer(later).saved().is_some());
    story.heal(cut);
    story.wait(5_000);
    story.assert_listed(&[A, B, C], "T1-RCP0001", [0.0, 1.0]);
    story.end_override(&[B, A, C], "T1-RCP0001", 0.0);
    story.order(B, &[("T1-M.CMD", 1.0)]);
    story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);
}

/// The holder carries out a halt, and hears only `late_ms` afterwards of a later write that the others have saved.
fn assert_that_a_later_write_stands(mut story: Story, late_ms: u64) {
    let cut = story.part(&[A], &[B, C]);
    let halt = story.order(A, &[("T1-RCP0001", 1.0)]);
    assert_eq!(story.await_answer(halt), Answer::Failed(Error::HaltedUnsaved));
    let later = story.order(B, &[("T1-RCP0001", 0.0)]);
    assert!(story.await_answer(later).saved().is_some());
    // If the others heard the gateways, the holder would soon hand the line to one of them.
    story.plane = None;
    let second_cut = story.part(&[B, C], &[G1, G2]);
    story.wait(late_ms);
    story.heal(cut);
    story.heal(second_cut);
    story.wait(5_000);
    story.assert_listed(&[A, B, C], "T1-RCP0001", [0.0, 1.0]);
    story.end_override(&[B, A, C], "T1-RCP0001", 0.0);
}

#[test]
fn a_write_that_is_saved_after_an_unsaved_halt_is_kept_however_late_the_holder_hears() {
    assert_that_a_later_write_stands(line(), 6_000);
}

#[test]
fn a_write_that_is_saved_after_an_unsaved_halt_is_kept_behind_two_gateways() {
    // Both tanks' motors then read the first tank's point.
    const SHARED: (&str, &str) =
        (r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['T1-RCP0001 > 0.5']");
    let setup = Setup { has_logic: true, amendments: &[SHARED], ..Setup::default() };
    let mut story = Story::steady(setup, 0);
    story.plane = Some(Plane::Points);
    assert_that_a_later_write_stands(story, 0);
}

#[test]
fn an_unsaved_halt_of_one_point_does_not_renew_that_of_another() {
    let mut story = line();
    let cut = story.part(&[A], &[B, C]);
    story.order(A, &[("T1-RCP0001", 1.0)]);
    story.wait(700);
    story.order(A, &[("T1-HS", 0.0)]);
    story.wait(800);
    let later = story.order(B, &[("T1-RCP0001", 0.0)]);
    assert!(story.await_answer(later).saved().is_some());
    story.wait(700);
    story.heal(cut);
    story.wait(5_000);
    assert_eq!(story.value_at(B, "T1-RCP0001"), Some(0.0), "the later write was taken back");
}

/// Each point with a value that lifts its halt, and that halt.
const SETTINGS: [(&str, [f64; 2]); 3] =
    [("T1-HS", [1.0, 0.0]), ("T1-RCP0001", [0.0, 1.0]), ("T1-FIC.MODE", [1.0, 0.0])];

#[test]
fn a_halt_that_is_repeated_at_a_holder_which_lacks_its_key_takes_back_no_later_write() {
    for (point, [lifted, halt]) in SETTINGS.into_iter().chain([("T1-M.CMD", [1.0, 0.0])]) {
        let mut story = line();
        let cut = story.part(&[A], &[B, C]);
        assert!(unsaved_halts::under_one_key(&mut story, B, (point, halt)).saved().is_some());
        let later = story.order(B, &[(point, lifted)]);
        assert!(story.await_answer(later).saved().is_some());
        let repeat = unsaved_halts::under_one_key(&mut story, A, (point, halt));
        assert_eq!(repeat, Answer::Failed(Error::HaltedUnsaved));
        story.heal(cut);
        story.wait(5_000);
        assert_eq!(story.value_at(B, point), Some(lifted), "{point} was taken back");
        story.end();
    }
}

/// A is the survivor beside a hidden majority. The station is safe at the top of its span, since the judge takes a
/// station's zero for its first value.
pub(super) fn surviving() -> (Story, Vec<FaultId>) {
    surviving_without(&[])
}

/// The same, once the others have saved these writes without A.
pub(super) fn surviving_without(missed: &[(&str, f64)]) -> (Story, Vec<FaultId>) {
    let amendments = &[
        (r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['RCP0001 > 0.5']"),
        (r#"safe = "hold", follows"#, "safe = 100, follows"),
    ];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.plane = Some(Plane::Points);
    let mut cut = story.part(&[A], &[B, C]);
    for &value in missed {
        assert!(unsaved_halts::answer_to(&mut story, B, &[value]).saved().is_some());
    }
    story.plane = None;
    cut.extend(story.part(&[A, G1, G2], &[B, C]));
    story.survive(A, false);
    (story, cut)
}

/// The top of the station's span.
const SPAN: f64 = 100_000.0;
const SURVIVORS: [(&str, [f64; 2]); 3] = [("T1-HS", [1.0, SPAN]), SETTINGS[1], SETTINGS[2]];

#[test]
fn an_earlier_write_does_not_undo_a_survivors_halt_of_a_station_an_interlock_or_a_loop() {
    for (point, [lifted, halt]) in SURVIVORS {
        for late_ms in [300, 8_000] {
            let (mut story, cut) = surviving_without(&[(point, lifted)]);
            story.wait(4_000);
            story.order(A, &[(point, halt)]);
            story.wait(late_ms);
            story.heal(cut);
            story.wait(10_000);
            story.assert_listed(&[A, B, C], point, [lifted, halt]);
            story.end();
        }
    }
}

#[test]
fn a_survivors_halt_gives_way_to_a_later_write_that_is_given_as_the_majority_returns() {
    for (point, [lifted, halt]) in SURVIVORS {
        for dies in [false, true] {
            let (mut story, cut) = surviving();
            story.order(A, &[(point, halt)]);
            story.wait(1_000);
            if dies {
                story.kill(&[A]);
            }
            story.heal(cut);
            let took = story.within(2_000, |story| {
                unsaved_halts::answer_to(story, B, &[(point, lifted)]).saved().is_some()
            });
            assert!(took <= ms(2_000), "{point} was saved after {took:?}");
            story.wait(10_000);
            assert_eq!(story.value_at(B, point), Some(lifted), "{point} was taken back");
            story.end();
        }
    }
}

#[test]
fn an_earlier_write_does_not_undo_a_survivors_halt_though_the_gateway_was_paused_between_them() {
    let (mut story, cut) = surviving_without(&[("T1-RCP0001", 0.0)]);
    let pause = [Fault::ClockRate(G1, -100), Fault::Stall(G1, None)].map(|it| story.inject(it));
    story.wait(10_000);
    story.heal(pause.concat());
    story.wait(3_000);
    story.order(A, &[("T1-RCP0001", 1.0)]);
    story.wait(10_000);
    assert_eq!(story.holder(), Some(A));
    story.heal(cut);
    story.wait(10_000);
    story.assert_listed(&[A, B, C], "T1-RCP0001", [0.0, 1.0]);
}

#[test]
fn a_survivors_write_lifts_a_halt_that_could_not_be_saved_before_its_token() {
    let mut story = line();
    story.part(&[A], &[B, C]);
    let halt = story.order(A, &[("T1-RCP0001", 1.0)]);
    assert_eq!(story.await_answer(halt), Answer::Failed(Error::HaltedUnsaved));
    story.kill(&[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    story.order(A, &[("T1-RCP0001", 0.0)]);
    story.wait(1_000);
    story.order(A, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
    story.within(1_000, |story| story.outputs(G1)[MOTOR] == 100.0);
}

#[test]
fn a_survivors_write_lifts_its_own_halt_though_control_gets_it_only_once_it_is_saved() {
    let (mut story, cut) = surviving();
    story.order(A, &[("T1-RCP0001", 1.0)]);
    story.wait(1_000);
    let unheard = story.part(&[A], &[G1]);
    let lift = unsaved_halts::answer_to(&mut story, A, &[("T1-RCP0001", 0.0)]);
    assert!(matches!(lift, Answer::Written(_)));
    story.heal(cut);
    story.wait(5_000);
    story.heal(unheard);
    story.wait(10_000);
    assert_eq!(story.value_at(B, "T1-RCP0001"), Some(0.0), "the later write was taken back");
    story.end();
}

#[test]
fn a_survivors_write_lifts_a_majoritys_halt_though_control_gets_it_only_once_it_is_saved() {
    let mut story = line();
    let cut = [story.part(&[A], &[B, C]), story.part(&[B], &[C])].concat();
    let halt = story.order(B, &[("T1-RCP0001", 1.0)]);
    assert_eq!(story.await_answer(halt), Answer::Failed(Error::HaltedUnsaved));
    story.plane = None;
    let away = story.part(&[A, C], &[B, G1, G2]);
    story.survive(B, false);
    story.wait(2_000);
    let unheard = story.part(&[A, B, C], &[G1]);
    let lift = unsaved_halts::answer_to(&mut story, B, &[("T1-RCP0001", 0.0)]);
    assert!(matches!(lift, Answer::Written(_)));
    story.heal([cut, away].concat());
    story.wait(6_000);
    assert_eq!(story.value_at(B, "T1-RCP0001"), Some(0.0));
    story.heal(unheard);
    story.wait(10_000);
    story.assert_in_use(&[A, B, C], "T1-RCP0001", 0.0);
}

/// A hidden majority saves a reset and a start. The survivor halts the motor, and hears of them within their deadline.
fn halted_by_a_survivor_after_a_missed_start(halt: (&str, f64)) -> Story {
    let mut story = line();
    story.plane = None;
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    let start = [("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)];
    story.order(A, &start);
    story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);
    let missed = story.order(B, &start);
    assert!(story.await_answer(missed).saved().is_some());
    story.wait(300);
    story.order(A, &[halt]);
    story.within(500, |story| story.outputs(G1)[MOTOR] == 0.0);
    story.heal(cut);
    story
}

/// The motor's output, once its holder has had these values of its interlock's point only by way of two revisions.
fn output_after_revisions(values: impl IntoIterator<Item = f64>) -> f32 {
    let alarm = "alarms = [{ name = 'A1', when = 'RCP0001 > 0.1', text = 'Soon' },";
    let amendments = vec![("T1-TE > 98", "RCP0001 > 0.5"), ("alarms = [", alarm)].leak();
    let mut story = Story::steady(
        Setup { has_logic: true, is_revised: true, amendments, ..Setup::default() },
        0,
    );
    story.order(A, &[unsaved_halts::START]);
    story.within(1_000, unsaved_halts::runs);
    let unheard = story.part(&[G1, G2], &[A, B, C]);
    for value in values {
        assert!(
            unsaved_halts::answer_to(&mut story, A, &[("T1-RCP0001", value)]).saved().is_some()
        );
    }
    for number in [2, 3] {
        story.world.apply(copy(B));
        story
            .within(500, |it| [A, B, C].iter().all(|&at| it.world.revision_at(at) == Some(number)));
    }
    story.heal(unheard);
    story.wait(2_000);
    let output = story.outputs(G1)[MOTOR];
    story.end();
    output
}

#[test]
fn no_revision_lets_the_next_write_hide_one_that_set_an_interlock() {
    for (pulse, output) in [(0.25, 100.0), (1.0, 0.0)] {
        assert_eq!(output_after_revisions([pulse, 0.0]), output);
    }
}

#[test]
fn no_revision_lets_many_writes_hide_one_that_set_an_interlock() {
    let followed_by =
        |count: u8| [1.0].into_iter().chain((0..count).map(|it| f64::from(it) / 100.0));
    assert_eq!(output_after_revisions(followed_by(7)), 0.0);
    assert_eq!(output_after_revisions(followed_by(40)), 0.0, "the motor runs on");
}

#[test]
fn a_survivor_carries_out_no_start_from_before_its_token_since_a_stop_may_have_followed() {
    let amendments = &[(r#""M", safe = 0"#, r#""M", safe = "hold""#)];
    let setup = Setup {
        has_logic: true,
        amendments,
        saved_action_deadline: Some(ms(15_000)),
        ..Setup::default()
    };
    let mut story = Story::steady(setup, 0);
    story.part(&[G1, G2], &[B, C]);
    let unheard = story.part(&[G1, G2], &[A]);
    assert!(unsaved_halts::answer_to(&mut story, A, &[("T1-M.CMD", 1.0)]).saved().is_some());
    story.part(&[A], &[B, C]);
    assert!(unsaved_halts::answer_to(&mut story, B, &[("T1-M.CMD", 0.0)]).saved().is_some());
    story.wait(1_000);
    story.heal(unheard);
    story.survive(A, false);
    assert_that_it_stays_at_zero(story, MOTOR);
}

#[test]
fn an_earlier_start_does_not_undo_a_survivors_stop() {
    let story = halted_by_a_survivor_after_a_missed_start(("T1-M.CMD", 0.0));
    assert_that_it_stays_at_zero(story, MOTOR);
}

#[test]
fn an_earlier_reset_does_not_undo_a_survivors_lock_out() {
    let story = halted_by_a_survivor_after_a_missed_start(("T1-M.TRIP", 1.0));
    assert_that_it_stays_at_zero(story, MOTOR);
}

#[test]
fn a_survivors_stop_beside_a_missed_start_is_shown_and_a_later_start_counts() {
    let mut story = halted_by_a_survivor_after_a_missed_start(("T1-M.CMD", 0.0));
    story.wait(2_000);
    story.assert_in_use(&[A, B, C], "T1-M.CMD", 0.0);
    story.order(B, &[("T1-M.CMD", 1.0)]);
    story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);
    story.end();
}

#[test]
fn an_earlier_write_never_moves_a_valve_that_a_survivor_has_made_safe_even_if_that_dies() {
    for dies in [false, true] {
        let (mut story, cut) = surviving_without(&[("T1-HS", 1.0)]);
        story.wait(2_000);
        story.order(A, &[("T1-HS", SPAN)]);
        story.wait(500);
        if dies {
            story.kill(&[A]);
        }
        story.heal(cut);
        assert_that_it_stays_at(story, STATION, 100.0);
    }
}

/// A survivor takes `orders` after the saved `halt`, and dies as the majority returns.
fn after_a_dead_survivors(halt: (&str, f64), orders: &[(&str, f64)]) -> Story {
    let mut story = line();
    story.plane = None;
    story.order(A, &[halt]);
    story.wait(500);
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    story.order(A, orders);
    story.wait(1_000);
    story.kill(&[A]);
    story.heal(cut);
    story.wait(3_000);
    story
}

#[test]
fn a_saved_start_or_reset_outlasts_the_same_order_to_a_dead_survivor() {
    for (point, halt, order) in [("T1-M.CMD", 0.0, 1.0), ("T1-M.TRIP", 1.0, 0.0)] {
        let mut story = after_a_dead_survivors((point, halt), &[(point, order)]);
        assert!(unsaved_halts::answer_to(&mut story, B, &[(point, order)]).saved().is_some());
        story.wait(8_000);
        assert_eq!(story.value_at(B, point), Some(order), "{point} was undone");
        story.end();
    }
}

#[test]
fn a_dead_survivors_start_or_reset_is_listed_until_the_saved_halt_is_written_again() {
    for (point, halt) in [("T1-M.CMD", 0.0), ("T1-M.TRIP", 1.0)] {
        let orders = [("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)];
        let mut story = after_a_dead_survivors((point, halt), &orders);
        story.wait(8_000);
        assert_eq!(story.outputs(G1)[MOTOR], 100.0);
        story.assert_listed(&[B, C], point, [halt, 1.0 - halt]);
        story.end_override(&[B, C], point, halt);
        story.start(&[A]);
        assert_that_it_stays_at_zero(story, MOTOR);
    }
}

#[test]
fn a_majority_shows_at_once_the_alarm_that_a_dead_survivor_has_raised() {
    let mut story = after_a_dead_survivors(("T1-M.CMD", 0.0), &[("T1-M.TRIP", 1.0)]);
    let shown = ["T1-XA.ACTIVE", "T1-XA.ACKED"].map(|it| story.value_at(B, it));
    assert_eq!(shown, [Some(1.0), Some(0.0)]);
    story.end();
}

#[test]
fn a_majority_shows_at_once_the_alarm_that_a_dead_survivor_raised_before_a_blackout() {
    let mut story = line();
    story.plane = None;
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.order(A, &[("T1-M.TRIP", 1.0)]);
    story.wait(1_000);
    story.restart(&[A, G1, G2]);
    story.wait(2_000);
    story.survive(A, false);
    story.wait(2_000);
    story.kill(&[A]);
    story.heal(cut);
    story.wait(3_000);
    assert_ne!(story.holder_at(G1), Some(A));
    assert_eq!(story.value_at(B, "T1-XA.ACTIVE"), Some(1.0), "it is hidden");
}

#[test]
fn a_survivors_late_reset_does_not_lift_a_later_trip_with_the_same_cause() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(A, &[("T1-M.CMD", 1.0)]);
    let trip = |story: &mut Story| {
        for value in [99.0, 50.0] {
            story.world.set_sensor("T1-TE", value);
            story.wait(400);
        }
    };
    story.wait(500);
    trip(&mut story);
    assert_eq!(story.value_at(B, "T1-M.TRIP"), Some(10.0));
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    story.order(A, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
    story.wait(1_000);
    story.kill(&[A]);
    story.heal(cut);
    story.wait(3_000);
    assert_eq!(story.outputs(G1)[MOTOR], 100.0);
    trip(&mut story);
    assert_eq!(story.outputs(G1)[MOTOR], 0.0);
    story.blackout();
    story.start_all();
    story.wait(10_000);
    assert_eq!(story.value_at(B, "T1-M.TRIP"), Some(10.0));
    story.end();
}
