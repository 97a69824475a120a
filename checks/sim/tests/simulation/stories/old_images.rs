//! After a blackout, only the gateways' disks know that a copy's is an old image.

use baton_points::{Loss, Standing, Waiting};

use super::*;

/// C is cut off, and an image is taken of B's disk. A and B save a write, and `later` everything
/// loses power. All but A come back, some with damage to their disks.
fn blackout_after_a_write(later: u64, damage: &[(NodeId, Damage)]) -> (Story, Vec<FaultId>) {
    let mut story = Story::driven(Setup { gateways: 4, ..Setup::default() });
    let nodes = story.nodes();
    story.part(&[C], &[A, B, G1, G2, G3, G4]);
    story.wait(3_000);
    story.world.back_up(B);
    story.world.keep_only_last_backup(B);
    let write = story.world.write(copy(A), &story.world.writable_points()[..1]);
    story.within(500, |story| story.world.answer(write).is_some_and(|a| a.saved().is_some()));
    story.wait(later);

    let mut down = story.inject_at(&nodes, Fault::PowerCut);
    for &(node, damage) in damage.iter() {
        story.world.damage(node, damage);
    }
    story.reconnect();
    story.heal(down.split_off(1));
    story.wait(8_000);
    (story, down)
}

fn standings(story: &mut Story) -> [Standing; 2] {
    [B, C].map(|node| story.world.status(copy(node)).expect("it runs").standing)
}

#[test]
fn a_blackout_does_not_hide_an_old_image() {
    for later in [5, 1_000] {
        let (mut story, a_is_down) = blackout_after_a_write(later, &[(B, Damage::Old)]);
        assert_eq!(story.world.status(copy(B)).unwrap().loss, Some(Loss::Old), "{later} ms");
        assert_eq!(standings(&mut story), [Standing::CatchingUp; 2]);
        story.heal(a_is_down);
        story.wait(5_000);
        assert_eq!(standings(&mut story), [Standing::Serving; 2]);
        story.end();
    }
}

#[test]
fn gateways_that_have_lost_their_disks_do_not_vouch_for_an_old_image() {
    let blank = [G1, G2, G3, G4].map(|node| (node, Damage::Empty));
    let (mut story, a_is_down) =
        blackout_after_a_write(1_000, &[&blank[..], &[(B, Damage::Old)]].concat());
    assert_eq!(standings(&mut story), [Standing::CatchingUp; 2]);
    // What they have heard from the starting copies, and saved, makes them no wiser.
    story.restart(&[B, C, G1, G2, G3, G4]);
    story.wait(8_000);
    assert_eq!(story.world.status(copy(B)).unwrap().waiting, Some(Waiting::Copies(vec![copy(A)])));
    story.heal(a_is_down);
    story.wait(5_000);
    assert_eq!(standings(&mut story), [Standing::Serving; 2]);
    story.end();
}

#[test]
fn gateways_with_new_disks_vouch_again_once_they_have_heard_the_copies_serve() {
    let mut story = Story::driven(Setup::default());
    for node in story.gateways() {
        story.restart_with(node, Damage::Empty);
        story.wait(3_000);
    }
    story.inject(Fault::PowerCut(A));
    story.restart(&[B, C, G1, G2]);
    story.wait(8_000);
    // A copy offers to stand in only if they do.
    assert!(story.notices(B).contains(&baton_points::Notice::HeldUp));
    story.end();
}

/// A leader syncs an entry that nobody else gets, and its disk hangs on the save that drops it. The next view then
/// commits another entry of that number.
#[test]
fn a_sound_disk_is_not_taken_for_an_old_one_because_it_has_dropped_an_uncommitted_entry() {
    // In some of these the power cut lets that save land.
    over_seeds(24, |seed| {
        let mut story = Story::steady(Setup::default(), seed);
        story.lead_from(C);
        let cut = story.part(&[C], &[A, B]);
        story.write_at(C);
        story.within(1_500, |story| story.status(C).leader.is_none());
        let stall = story.inject(Fault::DiskStall(C));
        story.wait(500);
        story.heal(cut);
        story.save(A);
        story.wait(1_000);
        let off = story.inject(Fault::PowerCut(C));
        story.heal([stall, off].concat());
        story.wait(2_000);
        let mut events = story.world.history().point_events.iter();
        assert!(!events.any(|it| matches!(it.2, baton_points::Event::DiskLost(_))), "seed {seed}");
        story.end();
    });
}

#[test]
fn gateways_with_new_disks_let_a_line_restart_without_a_copy_that_is_out_of_sync() {
    let mut story = Story::driven(Setup::default());
    for node in story.gateways() {
        story.restart_with(node, Damage::Empty);
        story.wait(3_000);
    }
    story.go_without(A);
    story.restart(&[B, C, G1, G2]);
    story.wait(8_000);
    for it in [B, C] {
        story.expect(it, Standing::Serving);
    }
    story.end();
}
