//! A burst of writes within a copy's limits is saved.

use super::clients::*;
use super::*;

/// Returns how many of the recipes, which these copies are given all at once, are not saved.
fn failures(
    copies: u8,
    writers: &[NodeId],
    (recipes, points): (usize, usize),
    round_trip: u64,
) -> usize {
    let mut story = Story::driven(Setup { copies, encodes: false, ..with_points(20_000) });
    story.lead_from(A);
    story.inject(Fault::Network(Conditions { latency: ms(round_trip) / 2, ..QUIET }));
    // The sudden distance passes for loss at first.
    story.wait(12_000);
    let all = story.world.writable_points();
    let turns = writers.repeat(recipes).into_iter().zip(all.chunks(points).cycle());
    let calls = Vec::from_iter(turns.map(|(at, recipe)| story.world.write(copy(at), recipe)));
    story.wait(2_000);
    calls
        .into_iter()
        .filter(|&it| story.world.answer(it).and_then(|it| it.saved()).is_none())
        .count()
}

#[test]
fn recipes_that_come_all_at_once_at_two_distant_copies_are_saved() {
    let failed =
        [3, 4, 5].map(|copies| [[A, B], [B, C]].map(|at| failures(copies, &at, (130, 120), 70)));
    assert_eq!(failed, [[0; 2]; 3]);
}

#[test]
fn a_burst_of_recipes_that_travel_ahead_of_their_entries_is_saved() {
    baton_known::still_fails("a-burst-of-large-recipes-times-out", "were not saved", || {
        let failed = failures(3, &[B, C], (50, 500), 70);
        assert!(failed == 0, "{failed} were not saved");
    });
}
