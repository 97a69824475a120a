//! A switch takes no section back to an older revision.

use super::*;

#[test]
fn a_spare_that_has_missed_a_revision_writes_only_once_it_has_changed_over() {
    over_seeds(10, |seed| {
        let mut story =
            Story::of_pairs(Setup { is_revised: true, ..paired() }, Conditions::HEALTHY, seed);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        let frozen = story.inject(Fault::Stall(spare, None));
        story.world.apply(copy(B));
        story.within(3_000, |story| story.world.revision_obeyed(gateway(G1)) == 2);
        story.inject_at(&[writer, A][..=seed as usize % 2], Fault::PowerCut);
        story.wait(500);
        story.heal(frozen);
        story.within(9_000, |story| story.writer(G1) == spare);
        story.end();
    });
}

/// Its reports are from before it first obeyed. They come while the switch waits for it to change over.
#[test]
fn a_straggler_from_the_spares_own_start_does_not_cost_a_switch_its_state() {
    over_seeds(8, |phase| {
        let setup = Setup { gateways: 1, is_revised: true, ..paired() };
        let mut story = Story::of_pairs(setup, QUIET, 0);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        // With a copy away, and nobody to vouch for it, a life that has its floor doubts every epoch.
        let dead = story.kill(&[writer, spare]);
        story.kill(&[A]);
        story.wait(3_000);
        story.heal(dead);
        story.until(Path::Claimed);
        let clog = story.clog(&[spare], &[B, C]);
        let first_arrives = story.world.now() + ms(6_000);
        for _ in 0..40 {
            story.wait(10);
            story.world.hold_up_the_clogged(ms(6_000));
        }
        story.heal(clog);
        story.world.run_for(first_arrives - story.world.now() - ms(400 + 15 * phase));
        assert_eq!(story.writer(G1), writer);
        story.forget();
        let frozen = story.inject(Fault::Stall(spare, None));
        story.world.apply(copy(B));
        story.wait(400);
        story.kill(&[writer]);
        story.wait(100);
        story.heal(frozen);
        story.wait(2_000);
        assert_eq!((story.writer(G1), story.approximate_starts()), (spare, 0));
        story.end();
    });
}

/// The holder leads the log, and is about to be the only one that knows a revision to be committed.
/// Returns it, with the other copies. Only its links of that plane are cut, or else all.
fn commit_unknown_to_the_others(story: &mut Story, plane: Option<Plane>) -> (NodeId, Vec<NodeId>) {
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    let leader = NodeId::from(story.status(A).leader.unwrap());
    story.world.hand_over(copy(A), Some(copy(leader)));
    story.within(1_000, |story| story.holder() == Some(leader));
    story.wait(500);
    story.world.apply(copy(leader));
    while story.until(Path::PointsSynced) == leader {}
    story.plane = plane;
    story.cut(&[leader, writer], &story.all_but(&[leader, writer]));
    story.plane = None;
    (leader, story.all_but(&[leader, writer, spare]))
}

fn revised_pair() -> Story {
    Story::of_pairs(Setup { gateways: 1, is_revised: true, ..paired() }, QUIET, 0)
}

/// The others are slow to elect a leader that would find out.
#[test]
fn a_takeover_brings_back_no_revision_that_the_dead_writer_had_left() {
    let mut story = revised_pair();
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    let (leader, others) = commit_unknown_to_the_others(&mut story, None);
    story.wait(10);
    let slow = story.inject_at(&others, Fault::DiskStall);
    story.wait(500);
    assert_eq!(story.revision_at(leader), 2);
    assert!(story.gap_at_devices() < ms(200), "it is driven on, under the revision that it has");
    story.inject_at(&[leader, writer], Fault::PowerCut);
    story.within(3_000, |story| story.writer(G1) == spare);
    story.heal(slow);
    story.within(5_000, |story| story.world.revision_obeyed(gateway(G1)) == 2);
    story.end();
}

/// A majority hears the revision's number, and nobody but the writer gets its text.
#[test]
fn a_new_holder_that_has_only_heard_of_a_revision_makes_no_start_on_the_one_before() {
    let mut story = revised_pair();
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    let (leader, others) = commit_unknown_to_the_others(&mut story, Some(Plane::Points));
    let to = story.all_but(&[leader, writer]);
    story.inject(Fault::Narrow(Links { from: vec![leader, writer], to, only: None }, 900));
    story.wait(10);
    let slow = story.inject_at(&others, Fault::DiskStall);
    story.within(500, |story| story.world.revision_obeyed(gateway(G1)) == 2);
    story.inject_at(&[leader, writer], Fault::PowerCut);
    story.wait(1_700);
    assert!(others.iter().all(|&it| story.revision_at(it) == 1));
    story.heal(slow);
    story.within(2_000, |story| story.writer(G1) == spare);
    assert_eq!(story.world.revision_obeyed(gateway(G1)), 2);
    story.end();
}

#[test]
fn a_spare_waits_with_its_change_over_for_a_holder_that_lacks_the_revision() {
    let mut story = Story::of_pairs(Setup { is_revised: true, ..paired() }, QUIET, 0);
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    story.inject(Fault::SlowQueues(A, ms(3_000)));
    story.world.apply(copy(B));
    story.within(2_000, |story| story.revision_at(spare) == 2);
    story.wait(200);
    story.kill(&[writer]);
    story.wait(5_000);
    assert!(story.gap_at_devices() < ms(300), "{:?}", story.gap_at_devices());
    story.end();
}

impl Story {
    fn revision_at(&self, node: NodeId) -> u64 {
        self.world.revision_at(node).expect("it runs")
    }
}
