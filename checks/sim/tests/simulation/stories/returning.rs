//! Nodes return, with or without their disks.

use baton_lease::Readiness;
use baton_model::Takeover::{Fence, Wait};
use baton_sim::Answer;

use super::*;

fn set_of(nodes: &[NodeId]) -> baton_model::Copies {
    nodes.iter().copied().map(copy).collect()
}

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
    [B, G1, G2].into_iter().for_each(|node| story.world.damage(node, Damage::Empty));
    story.heal([dead, down].concat());
    story.wait(2_000);
    story.wait(1_000);
    assert!(story.holder().is_some() && story.epoch() > before);
    story.end();
}

#[test]
fn copies_that_have_lost_most_ceilings_say_so_and_a_token_that_reseeds_restarts_them() {
    let mut story = Story::of_line(provisional(Setup::default()));
    let before = story.epoch();
    let (down, longer) = (story.kill(&[A, C]), story.kill(&[B]));
    [A, B].into_iter().for_each(|node| story.world.damage(node, Damage::NoEpoch));
    story.heal(down);
    story.wait(3_000);
    assert_eq!(story.readiness(C), Readiness::Recalling(set_of(&[B])));

    story.heal(longer);
    story.wait(3_000);
    let lost = Readiness::CeilingsLost(set_of(&[A, B]));
    assert_eq!([A, B, C].map(|node| story.readiness(node)), [lost; 3]);

    let terms = story.world.petition(copy(C), ms(60_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.wait(3_000);
    assert!(story.holder().is_some() && story.epoch() > before && !story.epoch().is_token());
    story.end();
}

#[test]
fn by_default_too_copies_that_have_lost_most_ceilings_say_so_and_a_reseed_restarts_them() {
    let mut story = Story::of(3, Fence);
    let before = story.epoch();
    let down = story.kill(&[A, B, C]);
    [A, B].into_iter().for_each(|node| story.world.damage(node, Damage::NoEpoch));
    story.heal(down);
    story.wait(3_000);
    let lost = Readiness::CeilingsLost(set_of(&[A, B]));
    assert_eq!([A, B].map(|node| story.readiness(node)), [lost; 2]);

    let terms = story.world.petition(copy(C), ms(60_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.wait(3_000);
    assert!(story.holder().is_some() && story.epoch() > before && !story.epoch().is_token());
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
fn a_bare_majority_votes_provisionally_and_is_confirmed_without_a_gap() {
    for takeover in [Wait, Fence] {
        let mut story = Story::of_line(provisional(Setup { takeover, ..Setup::default() }));
        let dead = story.kill(&[C]);
        story.restart(&[A, B, G1, G2]);
        story.wait(3_000);
        assert_eq!(story.readiness(A), Readiness::Provisional(set_of(&[C])));
        let holder = story.holder().unwrap();

        story.forget();
        story.heal(dead);
        story.wait(3_000);
        assert_eq!((story.readiness(A), story.holder()), (Readiness::Voting, Some(holder)));
        assert!(story.gap() < ms(120), "{:?}", story.gap());
        story.end();
    }
}

#[test]
fn an_empty_disk_never_counts_toward_a_bare_majority() {
    for restart in RESTARTS {
        // With its points intact, nothing but the missing ceiling keeps B from voting.
        for damage in [Damage::Empty, Damage::NoEpoch] {
            let mut story = Story::of_line(Setup { restart, ..Setup::default() });
            story.kill(&[C]);
            story.restart_with(B, damage);
            story.wait(10_000);
            assert_eq!(story.holder(), None);
            story.end();
        }
    }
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

/// B is about to learn from the others' points that its disk is from before a saved write.
fn restart_b_from_a_backup(story: &mut Story) {
    story.back_up(B);
    let write = story.write_at(B);
    story.wait(1_000);
    assert!(story.world.answer(write).and_then(Answer::saved).is_some());
    story.restart_with(B, Damage::Old);
}

#[test]
fn an_old_ceiling_stays_off_the_disk_until_the_newest_epoch_is_certain() {
    let mut story = on_the_lease_plane(Story::of(3, Fence));
    let epoch = story.epoch();
    restart_b_from_a_backup(&mut story);
    story.part(&[B], &[C]);
    assert_eq!(story.until(Path::DiskFoundOld), B);
    story.wait(5_000);
    assert_eq!(story.world.epoch_on_disk(B), None);
    assert_eq!((story.holder(), story.epoch()), (Some(A), epoch));

    story.reconnect();
    story.wait(1_000);
    assert!(story.world.epoch_on_disk(B) > Some(epoch));
    story.end();
}

#[test]
fn a_copy_that_is_certain_of_the_newest_epoch_replaces_an_old_ceiling_at_once() {
    let mut story = Story::of(3, Fence);
    story.plane = Some(Plane::Points);
    restart_b_from_a_backup(&mut story);
    let late = story.part(&[B], &[A, C, G1, G2]);
    story.wait(3_000);
    let ceiling = story.world.epoch_on_disk(B);

    // Nobody could tell it the newest epoch a second time.
    story.plane = Some(Plane::Lease);
    story.part(&[B], &[A, C]);
    story.heal(late);
    assert_eq!(story.until(Path::DiskFoundOld), B);
    story.wait(100);
    assert!(ceiling.is_some() && story.world.epoch_on_disk(B) >= ceiling);
    story.end();
}

#[test]
fn a_copy_whose_old_ceiling_was_removed_is_not_ready_until_it_has_saved_another() {
    let mut story = on_the_lease_plane(Story::of(3, Fence));
    restart_b_from_a_backup(&mut story);
    story.part(&[B], &[C]);
    assert_eq!(story.until(Path::CaughtUpFromWitnesses), B);
    story.wait(100);
    let stall = story.inject(Fault::DiskStall(B));
    story.reconnect();
    story.wait(2_000);
    // Were it called ready, another disk could be replaced, and a blackout would find only one.
    assert_eq!(story.world.epoch_on_disk(B), None);
    assert_eq!(story.readiness(B), Readiness::SavingCeiling);

    story.heal(stall);
    story.within(25, |story| story.readiness(B) == Readiness::Voting);
    story.end();
}
