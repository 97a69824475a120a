//! An id that is used again, after the line has run for longer than ids are remembered, never gets the
//! first action's answer. Until then it always does.

use baton_model::Outcome;
use baton_points::Standing;

use super::clients::small;
use super::*;

const MINUTE: u64 = 60_000;

fn after_a_dose() -> Story {
    let mut story = Story::serving(Setup { encodes: false, ..Setup::default() });
    story.act(A, "dose", G1).unwrap();
    story.wait(1_000);
    story
}

#[track_caller]
fn assert_that_the_id_is_new_or_refused(mut story: Story, at: NodeId) {
    story.wait(10_000);
    let answer = story.act(at, "dose", G1);
    story.wait(1_000);
    let runs = story.times(Path::ActionRun);
    assert!(runs == 2 || answer == Ok(Some(Outcome::Reused)), "nothing ran: {answer:?}");
}

#[test]
fn a_copy_that_was_away_brings_back_no_old_answer() {
    let mut story = after_a_dose();
    story.inject(Fault::PowerCut(C));
    story.wait(MINUTE);
    story.restart(&[G1]);
    story.wait(80 * MINUTE);
    story.start(&[C]);
    assert_that_the_id_is_new_or_refused(story, C);
}

#[test]
fn a_copy_that_returns_learns_how_old_an_id_has_grown() {
    let mut story = after_a_dose();
    story.inject(Fault::PowerCut(C));
    story.wait(60 * MINUTE);
    story.restart(&[G1]);
    story.start(&[C]);
    story.wait(10_000);
    assert_eq!(story.act(C, "dose", G1), Ok(Some(Outcome::Done)));
    assert_eq!(story.times(Path::ActionRun), 1);
    story.wait(20 * MINUTE);
    assert_that_the_id_is_new_or_refused(story, C);
}

#[test]
fn a_blackout_does_not_begin_an_ids_time_again() {
    let mut story = after_a_dose();
    story.wait(63 * MINUTE);
    story.restart(&story.nodes());
    story.wait(10_000);
    assert_eq!(story.act(B, "dose", G1), Ok(Some(Outcome::Done)));
    assert_eq!(story.times(Path::ActionRun), 1);
    story.wait(20 * MINUTE);
    assert_that_the_id_is_new_or_refused(story, A);
}

/// C and D never hear each other, so they catch up from A and B, whom they asked while those were starting.
#[test]
fn an_id_is_not_forgotten_by_copies_whose_witnesses_started_with_them() {
    let mut story = Story::serving(Setup { sync_time: ms(150), ..small(4) });
    story.act(A, "dose", G1).unwrap();
    story.wait(2_000);
    story.part(&[C], &[D]);
    story.restart(&story.nodes());
    story.expect_all(Standing::Serving);
    story.wait(3_000);
    assert_eq!([A, B, C, D].map(|node| story.status(node).actions), [1; 4]);
    story.end();
}
