//! Writes that were held up on their way, while their client went on to save a newer value.

use std::iter;
use std::time::Duration;

use baton_model::{CopyId, LocalTime, PointId};

use super::trio::Trio;
use crate::{Effect, Error, Written};

const POINT: PointId = PointId(0);
const OTHER: PointId = PointId(1);

/// The time at which the held-up write is sent. A tenth of a second then passes.
fn send(trio: &mut Trio) -> LocalTime {
    let sent = trio.now.local;
    (0..3).cycle().take(30).for_each(|at| trio.step(at));
    sent
}

/// Lets a copy do all that it has to, and returns its answers to writes.
fn answers_now(trio: &mut Trio, at: usize) -> Vec<Result<Written, Error>> {
    let mut answers = Vec::new();
    trio.copies[at].handle_timeout(trio.now);
    while let Some(effect) = trio.copies[at].poll_effect() {
        match effect {
            Effect::Written(_, answer) => answers.push(answer),
            effect => trio.perform(at, effect),
        }
    }
    answers
}

/// Runs this copy and those others until it answers a write.
fn answer_among(trio: &mut Trio, at: usize, others: &[usize]) -> Result<Written, Error> {
    loop {
        others.iter().for_each(|&other| trio.step(other));
        if let Some(answer) = answers_now(trio, at).pop() {
            return answer;
        }
    }
}

fn answer_of(trio: &mut Trio, at: usize) -> Result<Written, Error> {
    answer_among(trio, at, &Vec::from_iter((0..3).filter(|&other| other != at)))
}

fn save(trio: &mut Trio, at: usize, point: PointId) {
    trio.copies[at].handle_write(trio.now, vec![(point, 22.0)], &[]).unwrap();
    answer_of(trio, at).unwrap();
}

fn hand_to_a(trio: &mut Trio, sent: LocalTime) -> Result<(), Error> {
    trio.copies[0].handle_dated_write(trio.now, Some(sent), vec![(POINT, 11.0)], &[]).map(drop)
}

fn final_values(trio: &mut Trio) -> Vec<Option<f64>> {
    trio.run_for(2);
    trio.copies.iter().map(|copy| copy.read(trio.now, &[POINT]).unwrap()[0].value).collect()
}

#[test]
fn a_write_that_arrives_after_a_newer_one_at_any_copy_is_refused() {
    for newer_at in 0..3 {
        let mut trio = Trio::start(Default::default());
        let sent = send(&mut trio);
        save(&mut trio, newer_at, POINT);
        let answer = hand_to_a(&mut trio, sent).and_then(|()| answer_of(&mut trio, 0));
        assert_eq!(answer, Err(Error::Overtaken));
        assert_eq!(final_values(&mut trio), [Some(22.0); 3]);
    }
}

#[test]
fn a_write_at_a_copy_that_was_cut_off_is_refused_if_the_others_have_saved_a_newer_one() {
    let mut trio = Trio::start(Default::default());
    let now = trio.now.local;
    hand_to_a(&mut trio, now).unwrap();
    (1..3).cycle().take(30).for_each(|at| trio.step(at));
    trio.deaf[0] = true;
    trio.copies[1].handle_write(trio.now, vec![(POINT, 22.0)], &[]).unwrap();
    while trio.written.is_empty() {
        (1..3).for_each(|at| trio.step(at));
    }
    trio.step(1);
    trio.deaf[0] = false;
    assert_eq!(answer_of(&mut trio, 0), Err(Error::Overtaken));
    assert_eq!(final_values(&mut trio), [Some(22.0); 3]);
}

#[test]
fn a_write_that_was_held_up_is_saved_if_only_other_points_have_changed_since_it_was_sent() {
    let mut trio = Trio::start(Default::default());
    save(&mut trio, 1, POINT);
    trio.run_for(1);
    let sent = send(&mut trio);
    save(&mut trio, 1, OTHER);
    hand_to_a(&mut trio, sent).unwrap();
    assert!(answer_of(&mut trio, 0).unwrap().saved);
    assert_eq!(final_values(&mut trio), [Some(11.0); 3]);
}

#[test]
fn writes_of_one_point_that_were_held_up_together_are_all_saved_in_their_order() {
    let mut trio = Trio::start(Default::default());
    for (sent, value) in [(send(&mut trio), 1.0), (send(&mut trio), 2.0)] {
        trio.copies[0].handle_dated_write(trio.now, Some(sent), vec![(POINT, value)], &[]).unwrap();
    }
    assert_eq!(final_values(&mut trio), [Some(2.0); 3]);
    assert_eq!(trio.written.len(), 2);
}

/// Copy b begins a write, which only c hears of. Returns c's answers, which are yet to be delivered.
fn begin_at_b(trio: &mut Trio, point: PointId) -> Vec<Effect> {
    trio.deaf[0] = true;
    trio.copies[1].handle_write(trio.now, vec![(point, 22.0)], &[]).unwrap();
    (0..5).for_each(|_| trio.step(1));
    trio.deaf[0] = false;
    iter::from_fn(|| trio.copies[2].poll_effect()).collect()
}

/// For a tenth of a second.
fn run_without_b(trio: &mut Trio) {
    [0, 2].into_iter().cycle().take(30).for_each(|at| trio.step(at));
}

#[test]
fn a_write_that_is_set_free_while_a_newer_one_is_being_saved_is_refused() {
    for newer_has_its_version in [false, true] {
        let mut trio = Trio::start(Default::default());
        let sent = send(&mut trio);
        let mut answers = begin_at_b(&mut trio, POINT);
        if newer_has_its_version {
            answers.drain(..).for_each(|answer| trio.perform(2, answer));
        }
        hand_to_a(&mut trio, sent).unwrap();
        run_without_b(&mut trio);
        assert_eq!(trio.written, [], "the old write was saved");
        answers.into_iter().for_each(|answer| trio.perform(2, answer));
        assert_eq!(answer_of(&mut trio, 0), Err(Error::Overtaken));
        assert_eq!(final_values(&mut trio), [Some(22.0); 3]);
    }
}

#[test]
fn a_write_that_was_held_up_is_soon_refused_if_a_copy_that_may_have_a_newer_one_has_gone() {
    let mut trio = Trio::start(Default::default());
    let sent = send(&mut trio);
    begin_at_b(&mut trio, POINT);
    hand_to_a(&mut trio, sent).unwrap();
    assert_eq!(answer_among(&mut trio, 0, &[2]), Err(Error::Overtaken));
    assert!(trio.now.local - sent < Duration::from_millis(600));
}

#[test]
fn a_write_that_was_held_up_needs_no_copy_that_has_taken_no_write_since_it_was_sent() {
    let mut trio = Trio::start(Default::default());
    save(&mut trio, 1, OTHER);
    let sent = send(&mut trio);
    hand_to_a(&mut trio, sent).unwrap();
    assert!(answer_among(&mut trio, 0, &[2]).unwrap().saved);
}

#[test]
fn a_write_that_was_held_up_does_not_wait_for_a_write_of_other_points() {
    let mut trio = Trio::start(Default::default());
    let sent = send(&mut trio);
    begin_at_b(&mut trio, OTHER);
    hand_to_a(&mut trio, sent).unwrap();
    // Copy b answers a, and its own write hears nothing more.
    while trio.written.is_empty() {
        [0, 2].into_iter().for_each(|at| trio.step(at));
        while let Some(effect) = trio.copies[1].poll_effect() {
            trio.perform(1, effect);
        }
    }
    assert_eq!(trio.written[0].version.writer(), CopyId(0));
}

#[test]
fn writes_of_one_point_that_are_held_up_at_every_copy_do_not_wait_for_each_other_for_ever() {
    let mut trio = Trio::start(Default::default());
    let sent = send(&mut trio);
    for at in [0, 1, 2, 0, 1, 2] {
        trio.copies[at].handle_dated_write(trio.now, Some(sent), vec![(POINT, 1.0)], &[]).unwrap();
    }
    let mut answers = Vec::new();
    for at in (0..3).cycle().take(150) {
        trio.now = trio.now + Duration::from_millis(3);
        answers.extend(answers_now(&mut trio, at));
    }
    assert_eq!(answers.len(), 6);
    assert!(answers.iter().any(Result::is_ok), "{answers:?}");
}
