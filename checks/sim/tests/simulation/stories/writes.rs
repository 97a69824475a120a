//! Writes and reads on a line whose copies have all caught up.

use baton_points::{Error, Event, Quality, Version};
use baton_sim::Answer;

use super::clients::*;
use super::*;

#[test]
fn a_point_shows_its_initial_value_until_a_write_reaches_every_copy() {
    let mut story = Story::serving(small(3));
    let point = story.recipe(0);
    let reading = story.read(B, point).unwrap();
    assert_eq!((reading.value, reading.version), (Some(0.0), Some(Version::INITIAL)));

    let (value, answer) = story.write(A, &[point]);
    let written = answer.unwrap();
    assert!(written.saved);
    story.wait(1);
    story.assert_that_all_show(value);
    for node in [A, B, C] {
        assert_eq!(story.read(node, point).unwrap().version, Some(written.version));
        assert_eq!(story.setting(node), Some(value));
    }
    story.end();
}

#[test]
fn a_write_comes_after_a_saved_one_that_its_copy_never_saw() {
    let mut story = Story::serving(small(3));
    let save = |story: &mut Story, node| {
        let call = story.write_at(node);
        story.await_answer(call).saved().unwrap()
    };
    story.part(&[A], &[B, C]);
    save(&mut story, C);
    let first = save(&mut story, C);
    story.reconnect();
    story.part(&[A], &[C]);
    assert!(save(&mut story, A) > first);
    story.end();
}

#[test]
fn a_bad_point_or_value_changes_nothing_in_its_batch() {
    let mut story = Story::serving(small(3));
    let (good, sensor) = (story.recipe(0), story.world.point("T1-FT"));
    for (batch, error) in [
        (vec![(good, 1.0), (sensor, 1.0)], Error::NotWritable(sensor)),
        (vec![(good, 1.0), (good, 100_001.0)], Error::OutOfRange(good)),
        (vec![(good, f64::NAN)], Error::OutOfRange(good)),
        (vec![], Error::BatchSize),
    ] {
        let call = story.world.write_values(copy(A), &batch);
        story.world.run_for(HOP);
        assert_eq!(story.world.answer(call), Some(Answer::Failed(error)));
    }
    story.wait(500);
    assert_eq!(story.shown(A).0, 0.0);
    story.end();
}

#[test]
fn a_cut_off_copy_fails_writes_and_marks_its_answers_stale() {
    let mut story = Story::serving(small(4));
    story.part(&[A, B], &[C, D]);
    assert_eq!(story.write(A, &[story.recipe(0)]).1, Err(Error::NoMajority));
    assert_eq!(story.shown(A), (0.0, Quality::Stale));
    story.reconnect();
    story.wait(200);
    assert_eq!(story.shown(A), (0.0, Quality::Good));
    story.end();
}

#[test]
fn nothing_is_saved_or_shown_while_most_disks_fail_and_writes_resume_with_them() {
    let mut story = Story::serving(small(3));
    story.inject(Fault::DiskFull(A));
    let saved = story.save(A);
    let full = story.inject(Fault::DiskFull(B));
    assert_eq!(story.write(A, &[story.recipe(0)]).1, Err(Error::NoMajority));
    assert_eq!([A, B, C].map(|node| story.shown(node).0), [0.0, saved, saved]);
    assert_eq!(story.shown(A).1, Quality::Stale, "its own disk lacks the saved write");
    assert!(story.status(B).disk_error.is_some());

    story.heal(full);
    story.save(A);
    assert!(story.has_reported(B, &Event::DiskRecovered));
    story.end();
}

#[test]
fn a_client_that_saves_through_a_full_disk_is_not_told_that_the_value_it_replaced_is_good() {
    let mut story = Story::serving(small(3));
    story.inject(Fault::DiskFull(A));
    story.save(A);
    assert_eq!(story.shown(A), (0.0, Quality::Stale));
    story.end();
}

#[test]
fn a_write_waits_for_a_sync_and_not_merely_for_a_copy() {
    let mut story = Story::serving(small(3));
    story.inject(Fault::DiskStall(B));
    let stall = story.inject(Fault::DiskStall(C));
    let call = story.write_at(A);
    story.wait(1_000);
    assert_eq!(story.world.answer(call), None);
    story.heal(stall);
    assert!(story.await_answer(call).saved().is_some());
    story.end();
}

#[test]
fn a_flood_of_writes_is_refused_at_once_and_the_rest_are_saved() {
    let mut story = Story::serving(with_points(400));
    let calls: Vec<_> = (0..3_000).map(|_| story.write_at(A)).collect();
    story.world.run_for(HOP);
    let refusals: Vec<_> = calls.iter().filter_map(|&call| story.world.answer(call)).collect();
    assert!(!refusals.is_empty() && refusals.iter().all(|a| *a == Answer::Failed(Error::Busy)));
    let saved = calls.iter().filter(|&&call| story.await_answer(call).saved().is_some());
    assert_eq!(saved.count() + refusals.len(), calls.len());
    story.end();
}

#[test]
fn a_copy_that_hears_its_peers_again_stays_stale_until_it_has_what_it_missed() {
    let mut story = Story::serving(small(3));
    story.part(&[A], &[B, C]);
    let value = story.save(B);
    story.wait(1_500);
    story.reconnect();
    story.the_moment(500, |story| story.shown(A).1 == Quality::Good);
    assert_eq!(story.shown(A).0, value);
    story.end();
}

/// C saves a write with B and dies before A has heard of it. Returns the value.
pub(super) fn saved_without_a() -> (Story, f64) {
    let mut story = Story::serving(small(3));
    let deaf = story.cut(&[B, C], &[A]);
    let value = story.save(C);
    story.kill(&[C]);
    story.heal(deaf);
    assert_eq!(story.shown(A).0, 0.0);
    (story, value)
}

/// A line that has been saving through A, with the help of B, on disks that take this long. From
/// now on they take a millisecond.
fn leaning_on_b(sync: Duration) -> Story {
    let mut story = Story::serving(with_points(400));
    story.world.set_sync_time(sync);
    let stall = story.inject(Fault::DiskStall(C));
    for _ in 0..30 {
        story.save(A);
    }
    story.heal(stall);
    story.wait(1_000);
    story.world.set_sync_time(ms(1));
    story
}

#[test]
fn a_write_whose_query_a_helper_left_unanswered_does_not_wait_for_its_sync_too() {
    let mut story = leaning_on_b(ms(40));
    story.inject(Fault::PowerCut(B));
    let call = story.write_at(A);
    story.wait(10);
    assert!(story.world.answer(call).and_then(Answer::saved).is_some());
    story.end();
}

#[test]
fn a_write_that_only_a_dead_leader_knew_to_be_committed_is_shown_by_the_next() {
    let mut story = Story::serving(small(3));
    let value = story.append_write_at(C).value();
    story.part(&[C], &[B]);
    story.the_moment(100, |story| story.status(A).pending == 1);
    story.cut(&[C], &[A]);
    story.the_moment(10, |story| story.shown(C).0 == value);
    story.kill(&[C]);
    assert_eq!((story.shown(A).0, story.shown(B).0), (0.0, 0.0));
    story.wait(500);
    assert_eq!((story.shown(A).0, story.shown(B).0), (value, value));
    story.end();
}

#[test]
fn a_disk_that_hangs_costs_a_write_a_few_milliseconds_whichever_it_is() {
    for hung in [A, B, C] {
        let mut story = leaning_on_b(ms(1));
        story.inject(Fault::DiskStall(hung));
        let call = story.write_at(A);
        story.wait(10);
        assert!(story.world.answer(call).and_then(Answer::saved).is_some(), "{hung:?}");
        story.end();
    }
}

#[test]
fn a_leader_whose_clock_stands_still_is_replaced() {
    let mut story = Story::serving(small(3));
    story.inject(Fault::Network(Conditions { latency: ms(20), ..QUIET }));
    story.wait(3_000);
    assert_eq!(story.status(A).leader, Some(copy(C)));
    story.inject(Fault::ClockRate(C, -100));
    for writer in [A, B].repeat(3) {
        story.write_at(writer);
        story.wait(400);
    }
    assert_ne!(story.status(A).leader, Some(copy(C)));
    story.save(A);
}

/// Only one copy hears it, so its view never opens. Each of its answers used to make that copy drop its own election.
#[test]
fn a_leader_whose_clock_stops_before_its_view_opens_is_given_up() {
    let mut story = Story::serving(small(4));
    let before = story.status(A);
    let leader = NodeId::from(before.leader.unwrap());
    let rest = Vec::from_iter(story.copies().into_iter().filter(|&it| it != leader));
    story.restart(&rest[2..]);
    story.the_moment(2_000, |story| story.status(leader).view > before.view);
    story.inject_at(&[rest[1], rest[2]], Fault::PowerCut);
    story.inject(Fault::ClockRate(leader, -100));
    story.wait(3_000);
    assert!(story.status(rest[0]).view > before.view);
    for _ in 0..1_000 {
        story.wait(1);
        assert_eq!(story.status(rest[0]).leader, None);
    }
}

#[test]
fn writes_are_saved_when_one_way_links_make_a_ring_through_the_leader() {
    let mut story = Story::serving(small(3));
    story.cut(&[B], &[C]);
    story.cut(&[C], &[A]);
    story.wait(3_000);
    for writer in [A, B] {
        story.save(writer);
    }
    story.end();
}
