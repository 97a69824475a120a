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
