//! Writes that were held up on their way, while their client went on to save a newer value.

use baton_points::{Error, Write};
use baton_sim::{Answer, CallId};

use super::clients::small;
use super::*;

/// The terms of a write that is sent to A now. A tenth of a second then passes.
fn send(story: &mut Story) -> Write {
    let sent = story.world.time_at_copy(copy(A));
    story.wait(100);
    Write { sent, ..Write::default() }
}

fn deliver(story: &mut Story, terms: Write) -> CallId {
    story.world.write_on(copy(A), &[story.recipe(0)], terms)
}

fn end_with(mut story: Story, value: f64) {
    story.wait(2_000);
    story.assert_that_all_show(value);
    story.end();
}

#[test]
fn a_dated_write_that_arrives_after_a_newer_one_at_any_copy_is_refused() {
    for newer_at in [A, B, C] {
        let mut story = Story::serving(small(3));
        let terms = send(&mut story);
        let newer = story.save(newer_at);
        let older = deliver(&mut story, terms);
        assert_eq!(story.await_answer(older), Answer::Failed(Error::Overtaken));
        end_with(story, newer);
    }
}

#[test]
fn a_dated_write_at_a_copy_that_was_cut_off_is_refused_if_the_others_have_saved_a_newer_one() {
    let mut story = Story::serving(small(3));
    let (terms, cut) = (send(&mut story), story.part(&[A], &[B, C]));
    let older = deliver(&mut story, terms);
    story.wait(100);
    let newer = story.save(B);
    story.heal(cut);
    assert_eq!(story.await_answer(older), Answer::Failed(Error::Overtaken));
    end_with(story, newer);
}

#[test]
fn a_dated_write_that_arrives_while_a_newer_one_is_being_saved_is_refused() {
    let mut story = Story::serving(small(3));
    let (terms, hung) = (send(&mut story), story.inject_at(&[A, B, C], Fault::DiskStall));
    let newer = story.write_at(B);
    story.wait(20);
    let older = deliver(&mut story, terms);
    story.wait(100);
    story.heal(hung);
    assert_eq!(story.await_answer(older), Answer::Failed(Error::Overtaken));
    end_with(story, newer.value());
}

#[test]
fn a_dated_write_is_saved_if_only_other_points_have_changed_since_it_was_sent() {
    let mut story = Story::serving(small(3));
    story.save(B);
    story.wait(1_000);
    let terms = send(&mut story);
    story.write(B, &[story.recipe(1)]).1.unwrap();
    let held_up = deliver(&mut story, terms);
    assert!(story.await_answer(held_up).saved().is_some());
    end_with(story, held_up.value());
}

#[test]
fn dated_writes_of_one_point_that_were_held_up_together_are_all_saved_in_their_order() {
    let mut story = Story::serving(small(3));
    let writes = [send(&mut story), send(&mut story)].map(|it| deliver(&mut story, it));
    let versions = writes.map(|it| story.await_answer(it).saved());
    assert!(versions[0].is_some() && versions[0] < versions[1], "{versions:?}");
    end_with(story, writes[1].value());
}
