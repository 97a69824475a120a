//! Nodes return, with or without their disks.

use baton_lease::Readiness;
use baton_model::Takeover::Fence;
use baton_points::Waiting;

use super::*;

#[test]
fn a_restarted_voter_keeps_the_promise_that_it_has_forgotten() {
    let mut story = on_the_lease_plane(Story::of(3, Fence));
    // Only B knows of A's lease on G2. If it voted for C on waking, C would drive G1 at once.
    story.part(&[C], &[A, G2]);
    story.wait(4_000);
    story.restart(&[B]);
    story.part(&[A], &[G1]);
    story.part(&[B], &[G2]);
    story.wait(1_400);
    assert!(matches!(story.readiness(B), Readiness::Silent(_)));
    assert_eq!(story.epoch().owner(), copy(A));
    story.end();
}

#[test]
fn a_standby_returns_with_an_empty_disk_and_disturbs_nobody() {
    let mut story = Story::of(3, Fence);
    let epoch = story.epoch();
    story.restart_with(B, Damage::Empty);
    story.wait(1_600);
    assert_eq!((story.readiness(B), story.epoch()), (Readiness::Voting, epoch));
    story.end();
}

#[test]
fn a_blackout_forgets_no_epoch_even_if_every_gateway_does() {
    let mut story = Story::of(3, Fence);
    let dead = story.kill(&[A]);
    story.wait(1_000);
    let before = story.epoch();
    let down = story.inject_at(&story.nodes(), Fault::PowerCut);
    for node in [B, G1, G2] {
        story.world.damage(node, Damage::Empty);
    }
    story.heal([dead, down].concat());
    story.wait(2_000);
    story.wait(1_000);
    assert!(story.holder().is_some() && story.epoch() > before);
    story.end();
}

#[test]
fn copies_that_have_lost_most_ceilings_with_their_logs_are_restarted_above_them_by_a_reseed() {
    let mut story = Story::of_line(Setup::default());
    let down = story.kill(&[A, B, C]);
    for node in [A, B] {
        story.world.damage(node, Damage::Empty);
    }
    story.heal(down);
    story.wait(3_000);
    assert_eq!(story.status(C).waiting, Some(Waiting::Reseed(vec![copy(A), copy(B)])));

    let terms = story.world.petition(copy(C), ms(60_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.wait(3_000);
    assert!(story.holder().is_some() && !story.epoch().is_token());
    assert_eq!(story.epoch().generation(), 1);
    story.end();
}

#[test]
fn by_default_a_bare_majority_does_not_vote_after_a_blackout() {
    let mut story = Story::of(3, Fence);
    let dead = story.kill(&[C]);
    story.restart(&[A, B, G1, G2]);
    story.wait(8_000);
    assert_eq!((story.readiness(A), story.holder()), (Readiness::CatchingUp, None));
    story.heal(dead);
    story.within(3_000, |story| story.holder().is_some());
    story.end();
}

#[test]
fn an_empty_disk_never_counts_toward_a_bare_majority() {
    let mut story = Story::of_line(Setup::default());
    story.kill(&[C]);
    story.restart_with(B, Damage::Empty);
    story.wait(10_000);
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn a_restarted_gateway_is_driven_again_while_the_other_carries_on() {
    let mut story = Story::of(3, Fence);
    let epoch = story.epoch();
    story.restart_with(G2, Damage::Empty);
    story.wait(3_000);
    assert!((ms(1_501)..ms(2_000)).contains(&story.gap_at(G2)), "{:?}", story.gap_at(G2));
    assert_eq!((story.gap_at(G1) < ms(120), story.epoch()), (true, epoch.next_era()));
    story.end();
}

#[test]
fn the_ceiling_on_an_old_image_misleads_nobody_in_a_blackout() {
    let mut story = Story::of(3, Fence);
    story.back_up(A);
    story.restart(&story.nodes());
    story.wait(3_000);
    story.kill(&[C]);
    story.wait(31_000);
    let (before, down) = (story.epoch(), story.inject_at(&[A, B, G1, G2], Fault::PowerCut));
    story.world.damage(A, Damage::Old);
    for node in [G1, G2] {
        story.world.damage(node, Damage::Empty);
    }
    story.heal(down);
    story.wait(3_000);
    assert!(story.holder().is_some() && story.epoch() > before);
    story.end();
}
