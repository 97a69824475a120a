//! A restarted copy that cannot catch up learns the epoch from the gateways, and lends its vote.

use baton_lease::Readiness;
use baton_points::{Error, Standing};

use super::*;

/// A dies as C restarts. Healing the fault returned brings A back.
fn one_dead_and_one_restarted(setup: Setup) -> (Story, Vec<FaultId>) {
    let mut story = Story::steady(setup, 0);
    // A gap runs from a command, so the last before the faults must not be forgotten.
    story.forget();
    story.wait(1_000);
    story.restart(&[C]);
    let a_is_down = story.inject(Fault::PowerCut(A));
    (story, a_is_down)
}

#[test]
fn a_stand_in_keeps_the_line_driven_and_neither_answers_nor_saves() {
    let (mut story, a_is_down) = one_dead_and_one_restarted(Setup::default());
    story.wait(5_000);
    assert!(matches!(story.readiness(C), Readiness::StandingIn(_)));
    assert_eq!(story.holder(), Some(B));
    assert_eq!(story.world.read(copy(C)), None);
    let (_, answer) = story.write(B, &[story.recipe(0)]);
    assert_eq!(answer, Err(Error::NoMajority));

    story.heal(a_is_down);
    story.expect_all(Standing::Serving);
    story.save(B);
    assert!(story.gap() < ms(2_000), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_stand_in_never_takes_the_line() {
    let (mut story, _) = one_dead_and_one_restarted(Setup::default());
    story.wait(3_000);
    story.world.hand_over(copy(B), Some(copy(C)));
    story.wait(3_000);
    assert_eq!(story.holder(), Some(B));
    story.part(&[B], &[G1, G2]);
    story.wait(5_000);
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn a_stand_in_gives_up_once_the_settings_are_too_old_and_a_token_then_works() {
    let (mut story, _) = one_dead_and_one_restarted(Setup::default());
    story.wait(29_000);
    assert_eq!(story.holder(), Some(B));
    story.wait(6_000);
    assert_eq!((story.holder(), story.readiness(C)), (None, Readiness::CatchingUp));
    story.make_survivor(B);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some_and(Epoch::is_token));
    story.end();
}

#[test]
fn a_stand_in_does_not_unseat_a_survivor() {
    let mut story = Story::steady(Setup::default(), 0);
    story.kill(&[A]);
    let c_is_down = story.kill(&[C]);
    story.wait(2_000);
    story.make_survivor(B);
    story.heal(c_is_down);
    story.wait(10_000);
    assert!(story.epoch_at(G1).is_some_and(Epoch::is_token));
    story.end();
}

#[test]
fn one_gateway_that_is_unheard_or_has_not_obeyed_keeps_a_copy_from_standing_in() {
    let hindrances: [fn(&mut Story); 2] =
        [|story| drop(story.part(&[C], &[G2])), |story| story.restart(&[G2])];
    for hinder in hindrances {
        let (mut story, _) = one_dead_and_one_restarted(Setup::default());
        hinder(&mut story);
        story.wait(8_000);
        assert_eq!((story.holder_at(G1), story.readiness(C)), (None, Readiness::CatchingUp));
        story.end();
    }
}

#[test]
fn a_stand_in_does_not_resume_a_line_on_settings_that_went_out_of_date_while_it_was_dark() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B], &[A, C]);
    story.plane = Some(Plane::Lease);
    story.part(&[A, B, C], &[G1, G2]);
    story.wait(40_000);
    story.kill(&[A]);
    story.restart(&[C]);
    story.reconnect();
    story.forget();
    story.wait(5_000);
    assert!(matches!(story.readiness(C), Readiness::StandingIn(_)));
    assert_eq!(story.commands(G1).count(), 0);
    story.end();
}

#[test]
fn a_takeover_beside_a_restart_waits_for_no_disk() {
    for restart in RESTARTS {
        let (mut story, _) = one_dead_and_one_restarted(Setup { restart, ..Setup::default() });
        story.inject_at(&[B, C], Fault::DiskStall);
        story.wait(3_000);
        assert!(story.gap() < ms(2_000), "{restart:?}: {:?}", story.gap());
        story.end();
    }
}

#[test]
fn nor_does_it_if_the_holder_dies_when_the_standby_has_only_its_sync_left() {
    for restart in RESTARTS {
        for hung in [&[C][..], &[B, C], &[A, B, C]] {
            for dies_after in (100..3_200).step_by(300) {
                let mut story = Story::steady(Setup { restart, ..Setup::default() }, 0);
                story.forget();
                story.wait(1_000);
                story.restart(&[C]);
                let disks_hang = story.inject_at(hung, Fault::DiskStall);
                story.wait(dies_after);
                let a_is_down = story.inject(Fault::PowerCut(A));
                story.wait(3_000);
                let gap = story.gap();
                assert!(gap < ms(2_000), "{restart:?}, {hung:?}, at {dies_after} ms: {gap:?}");
                assert_eq!((story.holder(), story.world.read(copy(C))), (Some(B), None));

                story.heal([disks_hang, a_is_down].concat());
                story.expect_all(Standing::Serving);
                story.save(C);
                story.end();
            }
        }
    }
}
