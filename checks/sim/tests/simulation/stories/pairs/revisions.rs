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

/// Only the holder knows that the revision is committed, and the others are slow to elect a leader that would find out.
#[test]
fn a_takeover_brings_back_no_revision_that_the_dead_writer_had_left() {
    baton_known::still_fails("a-takeover-in-a-storm-uses-old-values", "went from 2 to 1", || {
        let setup = Setup { gateways: 1, is_revised: true, ..paired() };
        let mut story = Story::of_pairs(setup, QUIET, 0);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        let leader = NodeId::from(story.status(A).leader.unwrap());
        story.world.hand_over(copy(A), Some(copy(leader)));
        story.within(1_000, |story| story.holder() == Some(leader));
        story.wait(500);
        let others = story.all_but(&[leader, writer, spare]);
        story.world.apply(copy(leader));
        while story.until(Path::PointsSynced) == leader {}
        story.cut(&[leader, writer], &story.all_but(&[leader, writer]));
        story.wait(10);
        let slow = story.inject_at(&others, Fault::DiskStall);
        story.within(500, |story| story.world.revision_obeyed(gateway(G1)) == 2);
        story.inject_at(&[leader, writer], Fault::PowerCut);
        story.within(3_000, |story| story.writer(G1) == spare);
        story.heal(slow);
        story.wait(2_000);
        story.end();
    });
}
