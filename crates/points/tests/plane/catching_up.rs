//! Copies that start with the disks they had.

use baton_model::{Line, Restart};
use baton_points::*;

use crate::harness::*;

fn full_line(catch_up_rate: Option<u32>) -> Line {
    Line { catch_up_rate, ..line_of(3, 4_000, 23_000) }
}

/// A line of 50,000 points in which every written one has a version of its own.
fn busy_plane(line: Line) -> Plane {
    let mut plane = Plane::serving(line);
    plane.changes_per_scan = 250;
    for nth in 0..4_000 {
        plane.write(A, &[plane.recipe(nth)], f64::from(nth) / 50.0).unwrap();
    }
    plane
}

fn assert_has_every_sensor(plane: &mut Plane, copy: baton_model::CopyId) {
    let sensors = plane.line.gateways.iter().flat_map(|gateway| gateway.sensors.clone());
    for id in sensors.collect::<Vec<_>>() {
        assert_eq!(plane.read(copy, baton_model::PointId(id)).unwrap().quality, Quality::Good);
    }
}

#[test]
fn a_copy_answers_nothing_until_it_has_fetched_all_points_at_the_catch_up_rate() {
    let mut plane = busy_plane(full_line(Some(18_000)));
    plane.restart_with(C, MemoryDisk::default());
    plane.run_for(ms(2_700));
    let status = plane.status(C);
    assert_eq!(status.waiting, Some(Waiting::Fetching));
    assert!((40_000..=18 * 2_700).contains(&status.fetched));
    assert_eq!(plane.read(C, plane.recipe(0)), Err(Error::CatchingUp));
    assert_eq!(plane.write(C, &[plane.recipe(0)], 99.0), Err(Error::CatchingUp));

    plane.network.cut(C, &[A, B]);
    plane.save(A, 98.0);
    plane.network.heal();
    assert!(plane.expect(C, Standing::Serving) < ms(300));
    assert_eq!(plane.shown(C), (98.0, Quality::Good));
    assert_has_every_sensor(&mut plane, C);
}

#[test]
fn without_a_limit_catching_up_waits_for_no_timer_and_fetches_each_point_once() {
    let mut plane = busy_plane(full_line(None));
    plane.network.bytes = 0;
    plane.restart_with(C, MemoryDisk::default());
    assert!(plane.expect(C, Standing::Serving) < ms(20));
    assert_has_every_sensor(&mut plane, C);
    assert!(plane.network.bytes < 46_000 * 7 + 4_000 * 30, "{}", plane.network.bytes);
    assert!(plane.network.longest <= 1_100);
}

#[test]
fn catching_up_finishes_on_a_congested_network() {
    let mut plane = busy_plane(full_line(Some(18_000)));
    plane.network.congest();
    plane.restart_with(C, MemoryDisk::default());
    assert!(plane.expect(C, Standing::Serving) < ms(5_000));
    assert_has_every_sensor(&mut plane, C);
}

#[test]
fn on_an_overloaded_network_a_copy_serves_first_and_fetches_sensors_at_a_trickle() {
    let mut plane = Plane::serving(full_line(None));
    plane.save(A, 1.0);
    plane.network.congest();
    plane.network.loss = 0.25;
    plane.restart_with(C, MemoryDisk::default());
    plane.expect(C, Standing::Serving);
    assert_eq!(plane.shown(C).0, 1.0);
    let last_sensor = plane.line.catalog.ids().last().unwrap();
    assert_eq!(plane.read(C, last_sensor).unwrap().quality, Quality::Bad);

    (plane.network.loss, plane.network.jitter) = (0.0, ms(0));
    plane.run_for(ms(3_000));
    assert_has_every_sensor(&mut plane, C);
}

#[test]
fn after_a_blackout_an_overloaded_network_does_not_keep_the_line_waiting_for_its_sensors() {
    let mut plane = Plane::serving(full_line(None));
    plane.save(A, 1.0);
    plane.network.loss = 0.25;
    plane.blackout();
    plane.start_all();
    plane.run_for(ms(3_000));
    let serving = plane.copies().filter(|&copy| plane.status(copy).standing == Standing::Serving);
    let serving: Vec<_> = serving.collect();
    assert!(serving.len() >= 2, "{serving:?}");
    assert!(serving.iter().all(|&copy| plane.shown(copy).0 == 1.0));

    plane.network.loss = 0.0;
    plane.run_for(ms(3_000));
    plane.copies().for_each(|copy| assert_has_every_sensor(&mut plane, copy));
}

#[test]
fn catching_up_finishes_without_a_dead_gateways_points() {
    let mut plane = Plane::serving(small_line(3));
    plane.kill_gateway(G2);
    plane.kill(C);
    plane.start(C);
    plane.expect(C, Standing::Serving);
    assert_eq!(plane.read(C, plane.sensor(G1)).unwrap().quality, Quality::Good);
    let reading = plane.read(C, plane.sensor(G2)).unwrap();
    assert_eq!((reading.value, reading.version, reading.quality), (None, None, Quality::Bad));
}

#[test]
fn a_blackout_loses_no_saved_write() {
    for copies in 3..=5 {
        let mut plane = Plane::serving(small_line(copies));
        plane.save(A, 1.0);
        plane.blackout();
        plane.start_all();
        plane.expect_all(Standing::Serving);
        assert!(plane.copies().all(|copy| plane.shown(copy) == (1.0, Quality::Good)));
    }
}

/// After a blackout, C does not come back.
fn one_copy_short(restart: Restart) -> Plane {
    let mut plane = Plane::serving(Line { restart, ..small_line(3) });
    plane.save(A, 1.0);
    plane.blackout();
    plane.start_all();
    plane.kill(C);
    plane
}

#[test]
fn a_bare_majority_is_provisional_after_a_lease_and_serving_when_the_rest_return() {
    let mut plane = one_copy_short(Restart::Provisional);
    assert!(plane.expect(A, Standing::Provisional) >= plane.line.timing.lease);
    plane.expect(B, Standing::Provisional);
    assert_eq!(plane.shown(B), (1.0, Quality::Unconfirmed));
    plane.save(B, 2.0);
    assert_eq!(plane.status(A).waiting, Some(Waiting::Copies(vec![C])));

    plane.start(C);
    plane.expect_all(Standing::Serving);
    assert_eq!(plane.shown(C), (2.0, Quality::Good));
}

#[test]
fn a_strict_line_waits_for_the_missing_copy() {
    let mut plane = one_copy_short(Restart::Strict);
    assert_eq!(plane.expect_stuck(A), Waiting::Copies(vec![C]));
    plane.start(C);
    plane.expect_all(Standing::Serving);
}

#[test]
fn provisional_needs_half_the_gateways() {
    let mut plane = one_copy_short(Restart::Provisional);
    plane.kill_gateway(G1);
    plane.kill_gateway(G2);
    assert_eq!(plane.expect_stuck(A), Waiting::Gateways(vec![G1, G2]));
    plane.start_gateway(G2);
    plane.expect(A, Standing::Provisional);
}

#[test]
fn a_copy_that_cannot_sync_what_it_fetched_is_not_serving() {
    let mut plane = Plane::serving(small_line(3));
    plane.restart_with(C, MemoryDisk::default());
    plane.disk(C).set_failing(true);
    assert_eq!(plane.expect_stuck(C), Waiting::Disk);
    plane.disk(C).set_failing(false);
    plane.expect(C, Standing::Serving);
}
