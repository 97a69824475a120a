//! A disk learns that an entry is committed only with its next save. So a survivor of a blackout has entries that look
//! uncommitted, and must make of them just what the line did.

use baton_points::{Error, Version, Write};
use baton_sim::{Answer, MOTOR};

use super::*;

/// Every copy loses power at once, and only C returns.
fn survive_a_blackout(story: &mut Story) {
    story.inject_at(&[A, B], Fault::PowerCut);
    story.restart(&[C, G1, G2]);
    story.make_survivor(C);
}

fn last_known(story: &mut Story, name: &str) -> Option<f64> {
    story.read(C, story.world.point(name)).unwrap().latest()
}

#[test]
fn a_survivor_does_not_drive_on_a_write_whose_condition_failed() {
    let mut story = Story::steady(Setup::default(), 0);
    let (saved, station) = (story.save(C), story.recipe(0));
    let stale = Write { conditions: vec![(station, Version::INITIAL)], ..Write::default() };
    let refused = story.world.write_on(copy(C), &[station], stale);
    assert_eq!(story.await_answer(refused), Answer::Failed(Error::Condition(station)));
    story.wait(5);
    survive_a_blackout(&mut story);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
    assert_eq!(last_known(&mut story, "T1-HS"), Some(saved));
    story.end();
}

#[test]
fn a_survivor_keeps_a_trip_that_it_showed_just_before_a_blackout() {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['RCP0001 > 0.5']")];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.order(A, &[("T1-M.CMD", 1.0)]);
    story.within(1_000, |story| story.outputs(G1)[MOTOR] == 100.0);
    story.order(A, &[("T1-RCP0001", 1.0)]);
    story.the_moment(1_000, |story| story.value_at(C, "T1-M.TRIP") == Some(10.0));
    survive_a_blackout(&mut story);
    assert_eq!(last_known(&mut story, "T1-M.TRIP"), Some(10.0));
    story.end();
}
