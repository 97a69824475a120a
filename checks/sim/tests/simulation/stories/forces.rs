//! Forces, through takeovers, switches and the loss of a majority.

use baton_model::ForcePhase;
use baton_points::Error;
use baton_sim::{Answer, MOTOR};

use super::*;

const HOUR: Duration = Duration::from_secs(3_600);

/// Each motor runs only while the first tank's temperature is forced to a value that it never has.
fn running_on_a_forced_sensor(is_paired: bool) -> Story {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['T1-TE != 40.25']")];
    let mut story =
        Story::steady(Setup { has_logic: true, is_paired, amendments, ..Setup::default() }, 0);
    story.world.force(copy(B), "T1-TE", 40.25, HOUR);
    story.wait(500);
    story.order(B, &[("T1-M.CMD", 1.0), ("T2-M.CMD", 1.0)]);
    story.wait(1_000);
    story
}

fn trips(story: &mut Story, at: NodeId) -> [Option<f64>; 2] {
    ["T1-M.TRIP", "T2-M.TRIP"].map(|point| story.value_at(at, point))
}

#[test]
fn no_takeover_lets_a_block_behind_any_gateway_glimpse_the_true_value_of_a_forced_sensor() {
    let mut story = running_on_a_forced_sensor(false);
    for _ in 0..5 {
        let holder = story.holder_at(G1).expect("the line is driven");
        story.restart(&[holder]);
        story.wait(6_000);
    }
    assert_eq!((trips(&mut story, B), story.outputs(G2)[MOTOR]), ([Some(0.0); 2], 100.0));
    story.world.force(copy(B), "T1-TE", 0.0, Duration::ZERO);
    story.within(400, |story| story.outputs(G2)[MOTOR] == 0.0);
}

#[test]
fn a_force_outlasts_the_writer_of_its_pair() {
    let mut story = running_on_a_forced_sensor(true);
    story.kill(&[G1]);
    story.wait(5_000);
    assert_eq!(story.world.force_phase(copy(A), "T1-TE"), Some(ForcePhase::Standing));
    assert_eq!((trips(&mut story, A), story.outputs(G2)[MOTOR]), ([Some(0.0); 2], 100.0));
}

fn forced_on() -> Story {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = []")];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.world.force(copy(B), "T1-M", 100.0, HOUR);
    story.within(400, |story| story.outputs(G1)[MOTOR] == 100.0);
    story.wait(500);
    story
}

#[test]
fn a_stop_that_cannot_be_saved_ends_the_force_of_its_motor_for_good() {
    let mut story = forced_on();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    let stop = story.order(A, &[("T1-M.CMD", 0.0)]);
    assert_eq!(story.await_answer(stop), Answer::Failed(Error::HaltedUnsaved));
    story.heal(cut);
    story.kill(&[A]);
    for _ in 0..100 {
        story.wait(50);
        assert_eq!(story.outputs(G1)[MOTOR], 0.0);
    }
    assert_eq!(story.world.force_phase(copy(B), "T1-M"), Some(ForcePhase::Overruled));
}

#[test]
fn a_survivor_ends_a_force_and_the_majority_does_not_bring_it_back() {
    let mut story = forced_on();
    let dead = story.kill(&[B, C]);
    story.wait(2_000);
    let token = story.token_for(A, HOUR);
    story.world.present(copy(A), token);
    story.within(5_000, |story| story.epoch_at(G1).is_some_and(Epoch::is_token));
    story.heal(dead);
    for _ in 0..200 {
        story.wait(50);
        assert_eq!(story.outputs(G1)[MOTOR], 0.0);
    }
    assert_eq!(story.world.force_phase(copy(B), "T1-M"), Some(ForcePhase::Forgotten));
}

#[test]
fn a_force_lasts_its_time_from_the_request_though_its_copy_was_cut_off_just_before() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.part(&[B], &[G1]);
    story.wait(1_000);
    story.world.force(copy(B), "T1-TE", 40.25, ms(2_500));
    let lasted = story.within(2_700, |story| {
        story.world.force_phase(copy(B), "T1-TE") == Some(ForcePhase::Expired)
    });
    assert!(lasted > ms(2_350), "it ended after {lasted:?}");
    story.end();
}

#[test]
fn a_holder_that_has_just_started_gives_no_other_section_a_force_that_expired_before() {
    over_seeds(16, |seed| {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, seed);
        story.world.force(copy(B), "T1-TE", 40.25, ms(8_000));
        story.wait(500);
        let down = story.inject_at(&[A, B, C], Fault::PowerCut);
        story.wait(12_000);
        story.heal(down);
        story.wait(4_000);
        assert_eq!(story.world.force_phase(copy(B), "T1-TE"), Some(ForcePhase::Expired));
        story.end();
    });
}

/// Cuts B off from the log, has `edit` change the forces, and then has B take over.
fn hand_over_to_a_lagging_copy(story: &mut Story, edit: impl FnOnce(&mut Story)) {
    story.plane = Some(Plane::Points);
    story.part(&[B], &[A, C]);
    edit(story);
    story.world.hand_over(copy(A), Some(copy(B)));
    story.within(2_000, |story| story.holder_at(G1) == Some(B));
}

fn force_until_it_stands(story: &mut Story, subject: &str, value: f32) {
    story.world.force(copy(A), subject, value, HOUR);
    story.within(2_000, |it| it.world.force_phase(copy(A), subject) == Some(ForcePhase::Standing));
}

fn assert_motors_stay_at(story: &mut Story, gateways: &[NodeId], output: f32) {
    for _ in 0..60 {
        story.wait(50);
        for &gateway in gateways {
            assert_eq!(story.outputs(gateway)[MOTOR], output, "at {gateway:?}");
        }
    }
}

#[test]
fn a_force_goes_on_under_a_new_holder_whose_log_has_yet_to_show_it() {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = []")];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    hand_over_to_a_lagging_copy(&mut story, |story| force_until_it_stands(story, "T1-M", 100.0));
    assert_motors_stay_at(&mut story, &[G1], 100.0);
}

#[test]
fn a_forced_sensor_or_a_bypass_goes_on_under_such_a_holder_behind_every_gateway() {
    let cases: [(_, _, &[_]); 2] = [("T1-TE", 40.25, &[G1, G2]), ("T1-M.INTERLOCK1", 0.0, &[G1])];
    for (subject, value, gateways) in cases {
        over_seeds(8, |seed| {
            let amendments = &[("T1-TE > 98", "T1-TE != 40.25")];
            let mut story =
                Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, seed);
            hand_over_to_a_lagging_copy(&mut story, |story| {
                force_until_it_stands(story, subject, value);
                story.wait(300);
                story.order(A, &[("T1-M.CMD", 1.0), ("T2-M.CMD", 1.0)]);
                story.wait(1_000);
            });
            assert_motors_stay_at(&mut story, gateways, 100.0);
        });
    }
}

#[test]
fn such_a_holder_brings_back_no_force_that_has_been_released() {
    // B may have seen the force only as asked for, within its deadline.
    for seen_for in [8, 15, 30, 500] {
        let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = []")];
        let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
        story.world.force(copy(A), "T1-M", 100.0, HOUR);
        story.wait(seen_for);
        hand_over_to_a_lagging_copy(&mut story, |story| {
            story.within(2_000, |it| {
                it.world.force_phase(copy(A), "T1-M") == Some(ForcePhase::Standing)
            });
            story.world.force(copy(A), "T1-M", 0.0, Duration::ZERO);
            story.within(2_000, |story| story.outputs(G1)[MOTOR] == 0.0);
        });
        assert_motors_stay_at(&mut story, &[G1], 0.0);
    }
}

#[test]
fn a_survivor_whose_log_has_yet_to_show_a_force_ends_it() {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = []")];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    hand_over_to_a_lagging_copy(&mut story, |story| force_until_it_stands(story, "T1-M", 100.0));
    story.kill(&[A, C]);
    story.wait(2_000);
    let token = story.token_for(B, HOUR);
    story.world.present(copy(B), token);
    story.within(5_000, |story| story.epoch_at(G1).is_some_and(Epoch::is_token));
    story.wait(300);
    assert_motors_stay_at(&mut story, &[G1], 0.0);
}
