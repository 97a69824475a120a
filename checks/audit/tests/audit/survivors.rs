//! A survivor with a sound disk has all that it showed before it restarted.

use baton_audit::Promise::G6;
use baton_audit::WriteAnswer::{Saved, Unsaved};
use baton_audit::*;

use crate::story::*;

/// Copy a shows 2, with 3 as its own unsaved write if it `has_written`. It restarts, and has only this.
fn restarted_with(last_known: f64, has_written: bool) -> Story {
    let mut story = Story::watched(9_000);
    story.drive("a", 1, 0..9_000).write(100..110, Saved, &[("p", 1.0, "v1")]);
    story.write(200..210, Saved, &[("p", 2.0, "v2")]).write(300..310, Unsaved, &[("p", 3.0, "")]);
    story.read("a", 400..401, &[("p", 2.0, "v2")]).but(|read| {
        (read.state, read.points[0].unsaved) = (State::Survivor, has_written.then_some(3.0));
    });
    story.fault(500..600, FaultKind::Down("a".into())).read("a", 700..701, &[("p", 0.0, "")]);
    story.but(|read| {
        read.state = State::Survivor;
        (read.points[0].value, read.points[0].last_known) = (None, Some(last_known));
    });
    story
}

#[test]
fn a_restarted_survivor_may_not_have_less_than_it_showed() {
    restarted_with(2.0, false).keeps(G6);
    restarted_with(1.0, false).breaks(&[G6]);
    restarted_with(0.0, false).breaks(&[G6]);
}

#[test]
fn a_restarted_survivor_may_not_forget_its_own_write() {
    restarted_with(2.0, true).breaks(&[G6]);
}

#[test]
fn a_restarted_survivor_may_have_less_if_its_disk_was_damaged() {
    let lost = FaultKind::DiskLost("a".into());
    restarted_with(0.0, true).fault(550..551, lost).has(G6, Status::NotExercised);
}

#[test]
fn its_own_write_may_give_way_to_one_that_was_saved_later() {
    let mut story = Story::watched(9_000);
    story.drive("a", 1, 0..9_000).write(100..110, Unsaved, &[("p", 3.0, "")]);
    story.write(200..210, Saved, &[("p", 2.0, "v2")]);
    for (span, unsaved) in [(400..401, Some(3.0)), (700..701, None)] {
        story.read("a", span, &[("p", 2.0, "v2")]);
        story.but(|read| (read.state, read.points[0].unsaved) = (State::Survivor, unsaved));
    }
    story.keeps(G6);
}

/// Copy a shows 2 twice, takes 3 as a survivor, and then has only 2 again.
fn giving_way_to_what_it_had_shown() -> Story {
    let mut story = Story::watched(9_000);
    story.drive("a", 1, 0..9_000).write(100..110, Saved, &[("p", 2.0, "v2")]);
    story.read("a", 200..201, &[("p", 2.0, "v2")]).read("a", 300..301, &[("p", 2.0, "v2")]);
    story.write(400..410, Unsaved, &[("p", 3.0, "")]);
    for (span, unsaved) in [(500..501, Some(3.0)), (700..701, None)] {
        story.read("a", span, &[("p", 2.0, "v2")]);
        story.but(|read| (read.state, read.points[0].unsaved) = (State::Survivor, unsaved));
    }
    story
}

#[test]
fn a_survivors_write_may_give_way_to_one_that_it_showed_only_if_it_has_lost_its_disk_since() {
    let lost = || FaultKind::DiskLost("a".into());
    giving_way_to_what_it_had_shown().breaks(&[G6]);
    giving_way_to_what_it_had_shown().fault(250..251, lost()).breaks(&[G6]);
    giving_way_to_what_it_had_shown().fault(350..351, lost()).keeps(G6);
}
