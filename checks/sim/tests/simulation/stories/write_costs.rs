//! Who works for a write: a bare quorum of the copies, and the others only when one of those fails it.

use super::clients::*;
use super::*;

/// For each write, with all that the point plane does meanwhile.
#[derive(Debug)]
struct Costs {
    syncs: f64,
    wake_ups: f64,
    /// How many writes took longer than their syncs and hops.
    late: usize,
}

fn line_of(copies: u8) -> Story {
    Story::serving(Setup { copies, ..with_points(40) })
}

fn leader(story: &mut Story) -> NodeId {
    story.status(A).leader.unwrap().into()
}

/// Fifty writes a second, through these copies in no order.
fn write_through(story: &mut Story, copies: &[NodeId]) -> Costs {
    const WRITES: usize = 200;
    let syncs = |story: &Story| story.world.tally()[Path::PointsSynced];
    let (before, mut late, mut rng) = (syncs(story), 0, fastrand::Rng::with_seed(1));
    story.world.take_wake_ups(Plane::Points);
    for nth in 0..WRITES {
        let begun = story.world.now();
        let (_, answer) = story.write(copies[rng.usize(..copies.len())], &[story.recipe(nth % 16)]);
        assert!(answer.unwrap().saved);
        late += usize::from(story.world.now() > begun + ms(3));
        story.world.run_to(begun + ms(20), &[]);
    }
    let [syncs, wake_ups] =
        [(syncs(story) - before) as f64, story.world.take_wake_ups(Plane::Points) as f64];
    Costs { syncs: syncs / WRITES as f64, wake_ups: wake_ups / WRITES as f64, late }
}

#[test]
fn copies_outside_the_quorum_sync_once_a_cycle_at_most() {
    for (copies, quorum) in [(3, 2), (4, 3), (5, 3)] {
        let mut story = line_of(copies);
        let all = story.copies();
        let costs = write_through(&mut story, &all);
        let most_syncs = f64::from(quorum) + f64::from(copies - quorum) / 4.0;
        assert!(costs.syncs <= most_syncs, "{copies}: {costs:?}");
        story.end();
    }
}

#[test]
fn a_reader_at_a_copy_outside_the_quorum_does_not_wait_for_its_cycle() {
    let mut story = line_of(5);
    for node in story.copies() {
        let value = story.save(node);
        story.wait(1);
        story.assert_that_all_show(value);
    }
    story.end();
}

#[test]
fn a_leaders_hung_disk_delays_only_the_first_write_and_brings_in_one_more_copy() {
    let mut story = line_of(5);
    let leader = leader(&mut story);
    story.inject(Fault::DiskStall(leader));
    let costs = write_through(&mut story, &[leader]);
    assert!(costs.late == 1 && costs.syncs < 3.5, "{costs:?}");
    story.end();
}

#[test]
fn a_write_is_saved_though_its_copy_hears_only_the_leader() {
    let mut story = line_of(5);
    let (leader, holder) = (leader(&mut story), story.owner());
    let mut followers = story.copies();
    followers.retain(|&it| it != leader);
    let origin = followers.remove(usize::from(followers[0] == holder));
    story.part(&[origin], &followers);
    story.save(origin);
    story.end();
}

#[test]
fn two_requests_that_are_answered_together_do_not_make_later_writes_dearer() {
    let wake_ups = |is_busy| {
        let mut story = line_of(3);
        let leader = leader(&mut story);
        let origin = if leader == A { B } else { A };
        let stall = bool::then(is_busy, || story.inject(Fault::Stall(leader, Some(Plane::Points))));
        for nth in 0..2 {
            story.world.write(copy(origin), &[story.recipe(nth)]);
            story.wait(1);
        }
        if let Some(it) = stall {
            story.heal(it);
        }
        story.wait(20);
        write_through(&mut story, &[origin]).wake_ups
    };
    let [usual, after] = [false, true].map(wake_ups);
    assert!(after < usual + 0.3, "{after} against {usual}");
}
