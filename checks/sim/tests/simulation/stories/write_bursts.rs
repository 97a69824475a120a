//! A burst of writes within a copy's limits is saved, and a flood costs only what there is no room for.

use baton_points::Error;
use baton_sim::Answer;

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
    let bursts = [((50, 500), 70), ((100, 500), 20), ((400, 120), 70)];
    assert_eq!(bursts.map(|(burst, round_trip)| failures(3, &[B, C], burst, round_trip)), [0; 3]);
}

#[test]
fn the_largest_bursts_at_two_distant_copies_are_saved() {
    baton_known::still_fails("a-burst-of-large-recipes-times-out", "were not saved", || {
        let failed = failures(3, &[B, C], (9, 5_000), 70) + failures(5, &[B, C], (100, 500), 100);
        assert!(failed == 0, "{failed} were not saved");
    });
}

/// B is given so many recipes in each cycle for six seconds, and then one more. Returns what became of those of the
/// last three: how many were saved, and how many are in doubt.
fn under_overload(network: Conditions, (recipes, points): (usize, usize)) -> (usize, usize) {
    let mut story = Story::driven(Setup { encodes: false, ..with_points(20_000) });
    story.lead_from(A);
    story.inject(Fault::Network(network));
    story.wait(12_000);
    let (all, mut calls) = (story.world.writable_points(), Vec::new());
    let mut batches = all.chunks(points).cycle();
    for _ in 0..60 {
        calls.extend(batches.by_ref().take(recipes).map(|it| story.world.write(copy(B), it)));
        story.wait(100);
    }
    story.wait(2_000);
    assert!(story.write(B, &all[..points]).1.is_ok(), "it has not recovered");
    let answers = calls[calls.len() / 2..].iter().map(|&it| story.world.answer(it).unwrap());
    let saved = answers.clone().filter(|it| it.saved().is_some()).count();
    (saved, answers.filter(|it| matches!(it, Answer::Failed(Error::NoMajority))).count())
}

#[test]
fn a_copy_that_is_given_more_than_its_link_carries_saves_what_it_sends_and_refuses_the_rest() {
    let (narrow, far) =
        (Conditions::deep_queue(500_000.0), Conditions { latency: ms(35), ..QUIET });
    for (network, load) in [(narrow, (20, 80)), (narrow, (10, 500)), (far, (30, 500))] {
        let (saved, in_doubt) = under_overload(network, load);
        assert!(saved > in_doubt * 2, "of {load:?}, {saved} are saved and {in_doubt} in doubt");
    }
}

#[test]
fn a_short_outage_is_not_taken_for_overload() {
    let mut story = Story::driven(Setup { encodes: false, ..with_points(2_000) });
    story.lead_from(A);
    let network = Conditions { latency: ms(10), ..QUIET };
    story.inject(Fault::Network(network));
    story.wait(12_000);
    let (all, mut calls) = (story.world.writable_points(), Vec::new());
    for (loss, writes) in [(0.0, 20), (1.0, 22), (0.0, 20)] {
        story.inject(Fault::Network(Conditions { loss, ..network }));
        for _ in 0..writes {
            calls.push(story.world.write(copy(B), &all[..80]));
            story.wait(50);
        }
    }
    story.wait(2_000);
    let answers = calls.iter().map(|&it| story.world.answer(it).unwrap());
    assert_eq!(answers.filter(|it| matches!(it, Answer::Failed(Error::Busy))).count(), 0);
}
