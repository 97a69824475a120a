//! Writes, reads and settings on a line whose copies have all caught up.

use std::time::Duration;

use baton_model::{Epoch, PointId};
use baton_points::*;

use crate::harness::*;

#[test]
fn a_point_shows_its_initial_value_until_a_write_reaches_every_copy() {
    let mut plane = Plane::serving(small_line(3));
    let reading = plane.read(B, plane.recipe(0)).unwrap();
    assert_eq!((reading.value, reading.version), (Some(0.0), Some(Version::INITIAL)));

    let version = plane.save(A, 42.0);
    plane.run_for(ms(1));
    for copy in plane.copies() {
        assert_eq!(plane.read(copy, plane.recipe(0)).unwrap().version, Some(version));
        assert_eq!(plane.shown(copy), (42.0, Quality::Good));
        assert_eq!(plane.setting(copy), Some(42.0));
    }
}

#[test]
fn a_write_comes_after_a_saved_one_that_its_copy_never_saw() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[B, C]);
    plane.save(C, 1.0);
    let first = plane.save(C, 2.0);
    plane.network.heal();
    plane.network.cut(A, &[C]);
    assert!(plane.save(A, 3.0) > first);
}

#[test]
fn a_bad_point_or_value_changes_nothing_in_its_batch() {
    let mut plane = Plane::serving(small_line(3));
    let (good, sensor, now) = (plane.recipe(0), plane.sensor(G1), plane.now);
    let mut write = |values| plane.replica(A).handle_write(now, values).unwrap_err();
    assert_eq!(write(vec![(good, 1.0), (sensor, 1.0)]), Error::NotWritable(sensor));
    assert_eq!(write(vec![(good, 1.0), (good, 101.0)]), Error::OutOfRange(good));
    assert_eq!(write(vec![(good, f64::NAN)]), Error::OutOfRange(good));
    assert_eq!(write(vec![]), Error::BatchSize);
    plane.run_for(ms(500));
    assert_eq!(plane.shown(A).0, 0.0);
}

#[test]
fn a_cut_off_copy_fails_writes_and_marks_its_answers_stale() {
    let mut plane = Plane::serving(small_line(4));
    plane.network.cut(A, &[C, D]);
    plane.network.cut(B, &[C, D]);
    assert_eq!(plane.write(A, &[plane.recipe(0)], 1.0), Err(Error::NoMajority));
    assert_eq!(plane.shown(A), (0.0, Quality::Stale));
    plane.network.heal();
    plane.run_for(ms(200));
    assert_eq!(plane.shown(A), (0.0, Quality::Good));
}

#[test]
fn nothing_is_saved_or_shown_while_most_disks_fail_and_writes_resume_with_them() {
    let mut plane = Plane::serving(small_line(3));
    plane.disk(A).set_failing(true);
    plane.save(A, 1.0);
    plane.disk(B).set_failing(true);
    assert_eq!(plane.write(A, &[plane.recipe(0)], 2.0), Err(Error::NoMajority));
    assert!(plane.copies().all(|copy| plane.shown(copy).0 == 1.0));
    assert!(plane.status(B).disk_error.is_some());

    plane.disk(B).set_failing(false);
    plane.save(A, 3.0);
    assert!(plane.has_reported(B, &Event::DiskRecovered));
}

#[test]
fn a_write_waits_for_a_sync_and_not_merely_for_a_copy() {
    let mut plane = Plane::serving(small_line(3));
    plane.hosts[B.index()].is_disk_stalled = true;
    plane.hosts[C.index()].is_disk_stalled = true;
    let ticket = plane.begin_write(A, &[plane.recipe(0)], 1.0).unwrap();
    plane.run_for(ms(1_000));
    assert_eq!(plane.answer_to(A, ticket), None);
    plane.hosts[C.index()].is_disk_stalled = false;
    assert!(matches!(plane.await_answer(A, ticket), Answer::Write(Ok(_))));
}

#[test]
fn a_flood_of_writes_is_refused_at_once_and_the_rest_are_saved() {
    let mut plane = Plane::serving(line_of(3, 400, 3));
    let point = plane.recipe(0);
    let write = |nth| plane.begin_write(A, &[point], f64::from(nth) / 100.0);
    let (taken, refused): (Vec<_>, Vec<_>) = (0..3_000).map(write).partition(Result::is_ok);
    assert!(!refused.is_empty() && refused.iter().all(|answer| *answer == Err(Error::Busy)));
    for ticket in taken {
        assert!(matches!(plane.await_answer(A, ticket.unwrap()), Answer::Write(Ok(_))));
    }
}

#[test]
fn the_largest_batch_fits_in_a_message_and_reaches_a_copy_that_missed_it_whole() {
    let mut plane = Plane::serving(line_of(3, MAX_BATCH as u32, 3));
    let points: Vec<PointId> = (0..MAX_BATCH as u32).map(|nth| plane.recipe(nth)).collect();
    plane.network.cut(C, &[A, B]);
    assert!(plane.write(A, &points, 7.0).unwrap().saved);
    assert!(plane.network.longest < 60_000);

    plane.network.heal();
    plane.network.congest();
    let arrived = plane.run_until(ms(5_000), |plane| {
        let now = plane.now;
        let readings = plane.replica(C).read(now, &points).unwrap();
        assert!(readings.iter().all(|reading| reading.value == readings[0].value));
        readings[0].value == Some(7.0)
    });
    assert!(arrived.is_some());
}

#[test]
fn a_copy_that_hears_its_peers_again_stays_stale_until_it_has_what_it_missed() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[B, C]);
    plane.save(B, 1.0);
    plane.run_for(ms(1_500));
    plane.network.heal();
    plane.run_until(ms(500), |plane| plane.shown(A).1 == Quality::Good).unwrap();
    assert_eq!(plane.shown(A).0, 1.0);
}

/// A saves a write with B and dies before it tells anyone.
fn saved_but_shown_nowhere(value: f64) -> Plane {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[C]);
    let ticket = plane.begin_write(A, &[plane.recipe(0)], value).unwrap();
    plane.run_until(ms(100), |plane| plane.status(B).pending == 1).unwrap();
    plane.network.cut_one_way(A, B);
    assert!(matches!(plane.await_answer(A, ticket), Answer::Write(Ok(_))));
    plane.kill(A);
    assert_eq!((plane.shown(B).0, plane.shown(C).0), (0.0, 0.0));
    plane
}

#[test]
fn a_write_left_pending_is_written_back_and_then_shown() {
    let mut plane = saved_but_shown_nowhere(5.0);
    plane.run_for(ms(500));
    assert_eq!((plane.shown(B).0, plane.shown(C).0), (5.0, 5.0));
}

#[test]
fn a_refresh_finds_a_pending_write_in_one_round_trip_without_a_disk() {
    let mut plane = saved_but_shown_nowhere(5.0);
    plane.hosts.iter_mut().for_each(|host| host.is_disk_stalled = true);
    let epoch = Epoch::NONE.next_for(C);
    plane.request(C, Request::Refresh(epoch));
    plane.run_for(std::time::Duration::from_micros(200));
    let last = plane.hosts[C.index()].notices.last();
    assert_eq!(last, Some(&Notice::Refreshed { epoch, computed: vec![] }));
    assert_eq!((plane.setting(C), plane.shown(C).0), (Some(5.0), 0.0));
}

#[test]
fn a_copy_that_is_catching_up_does_not_count_toward_a_refresh() {
    let mut plane = saved_but_shown_nowhere(5.0);
    plane.restart_with(B, MemoryDisk::default());
    plane.request(C, Request::Refresh(Epoch::NONE.next_for(C)));
    plane.run_for(ms(5_000));
    assert!(!plane.hosts[C.index()].notices.iter().any(|n| matches!(n, Notice::Refreshed { .. })));
}

#[test]
fn control_saves_a_value_as_a_client_would() {
    let mut plane = Plane::serving(small_line(3));
    plane.request(A, Request::Save(vec![(plane.recipe(0), 9.0)]));
    plane.run_for(ms(10));
    assert_eq!((plane.setting(A), plane.shown(C).0), (Some(9.0), 9.0));
}

#[test]
fn controls_write_outlasts_a_cut_but_does_not_undo_a_later_one() {
    let mut plane = Plane::serving(small_line(3));
    let (latch, reset) = (plane.recipe(0), plane.recipe(1));
    plane.network.cut(A, &[B, C]);
    plane.request(A, Request::Save(vec![(latch, 1.0), (reset, 1.0)]));
    plane.write(B, &[reset], 2.0).unwrap();
    plane.run_for(ms(5_000));
    plane.network.heal();
    plane.run_for(ms(3_000));
    assert_eq!(
        [latch, reset].map(|point| plane.read(C, point).unwrap().value),
        [Some(1.0), Some(2.0)]
    );
}

/// C has missed a batch of 2,000 points, and the first chunks of A's snapshot are on their way to it.
fn in_mid_pull() -> (Plane, Vec<PointId>) {
    let mut plane = Plane::serving(line_of(3, 2_000, 3));
    let points: Vec<_> = (0..2_000).map(|nth| plane.recipe(nth)).collect();
    plane.network.cut(C, &[A, B]);
    plane.write(A, &points, 1.0).unwrap();
    plane.run_for(ms(500));
    pull_a_few_chunks(&mut plane);
    (plane, points)
}

fn pull_a_few_chunks(plane: &mut Plane) {
    plane.network.heal();
    plane.network.cut(C, &[B]);
    plane.network.bytes = 0;
    plane.run_until(ms(1_000), |plane| plane.network.bytes > 10_000).expect("C pulls");
    plane.network.cut(C, &[A]);
}

/// Waits until A has dropped its snapshot, having written all the points again.
fn outdate_the_snapshot(plane: &mut Plane, points: &[PointId]) {
    plane.write(A, points, 2.0).unwrap();
    plane.run_for(ms(3_000));
}

fn expect_the_second_batch_whole(plane: &mut Plane, points: &[PointId]) {
    assert_eq!(plane.shown(C).0, 0.0, "the pull was not cut short");
    plane.network.heal();
    plane.network.cut(C, &[B]);
    plane.run_until(ms(1_000), |plane| plane.shown(C).0 != 0.0).expect("the pull ends");
    assert!(points.iter().all(|&point| plane.read(C, point).unwrap().value == Some(2.0)));
}

#[test]
fn a_pull_that_is_cut_short_does_not_finish_with_the_chunks_of_a_later_snapshot() {
    let (mut plane, points) = in_mid_pull();
    outdate_the_snapshot(&mut plane, &points);
    expect_the_second_batch_whole(&mut plane, &points);
}

#[test]
fn a_late_chunk_of_an_earlier_snapshot_is_dropped() {
    let (mut plane, points) = in_mid_pull();
    plane.network.hold_up(ms(4_500));
    outdate_the_snapshot(&mut plane, &points);

    // The first snapshot's chunks come when C has begun on the second.
    pull_a_few_chunks(&mut plane);
    plane.run_for(ms(1_500));
    expect_the_second_batch_whole(&mut plane, &points);
}

/// A line that has been saving through `A`, with the help of `B`, on disks that take this long.
fn leaning_on_b(sync: Duration) -> Plane {
    let mut plane = Plane::serving(line_of(3, 400, 3));
    plane.disk_delay = sync;
    plane.hosts[C.index()].is_disk_stalled = true;
    for nth in 0..30 {
        plane.save(A, f64::from(nth));
    }
    plane.hosts[C.index()].is_disk_stalled = false;
    plane.run_for(ms(1_000));
    plane
}

#[test]
fn a_write_whose_query_a_helper_left_unanswered_does_not_wait_for_its_sync_too() {
    let mut plane = leaning_on_b(ms(40));
    plane.disk_delay = ms(1);
    plane.cut_power(B);
    let ticket = plane.begin_write(A, &[plane.recipe(0)], 50.0).unwrap();
    plane.run_for(ms(10));
    assert!(matches!(plane.answer_to(A, ticket), Some(Answer::Write(Ok(_)))));
}

#[test]
fn a_busy_line_asks_every_copy_at_once_unless_its_disks_are_slow() {
    for (sync, asks_all) in [(ms(1), true), (ms(40), false)] {
        let mut plane = leaning_on_b(sync);
        plane.disk_delay = ms(1);
        plane.hosts[B.index()].is_disk_stalled = true;
        for nth in 1..=20 {
            plane.begin_write(A, &[plane.recipe(nth)], f64::from(60 + nth)).unwrap();
        }
        plane.run_for(ms(1));
        let ticket = plane.begin_write(A, &[plane.recipe(0)], 51.0).unwrap();
        plane.run_for(ms(3));
        assert_eq!(plane.answer_to(A, ticket).is_some(), asks_all);
    }
}
