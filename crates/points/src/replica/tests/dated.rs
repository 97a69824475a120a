//! Writes that were held up on their way, while their client went on to save a newer value.

use baton_model::{LocalTime, PointId};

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

/// Runs all the copies until this one answers a write.
fn answer_of(trio: &mut Trio, at: usize) -> Result<Written, Error> {
    loop {
        (0..3).filter(|&other| other != at).for_each(|other| trio.step(other));
        trio.copies[at].handle_timeout(trio.now);
        while let Some(effect) = trio.copies[at].poll_effect() {
            match effect {
                Effect::Written(_, answer) => return answer,
                effect => trio.perform(at, effect),
            }
        }
    }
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
