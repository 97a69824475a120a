//! Measured and computed points.

use baton_model::Epoch;
use baton_points::*;

use crate::harness::*;

#[test]
fn a_steady_sensor_is_current_until_its_gateway_dies() {
    let mut plane = Plane::serving(small_line(3));
    plane.changes_per_scan = 0;
    plane.run_for(ms(5_000));
    let steady = plane.read(A, plane.sensor(G1)).unwrap();
    assert!(steady.quality == Quality::Good && steady.age <= Some(ms(100)));

    plane.kill_gateway(G1);
    plane.run_for(ms(2_000));
    let stale = plane.read(A, plane.sensor(G1)).unwrap();
    assert_eq!((stale.value, stale.quality), (steady.value, Quality::Stale));
    assert!(stale.age >= Some(ms(2_000)));
}

#[test]
fn copies_converge_within_a_second_of_a_lossy_burst_in_which_every_sensor_changed() {
    let mut plane = Plane::serving(line_of(3, 6, 23_000));
    plane.network.congest();
    plane.changes_per_scan = 23_000;
    plane.run_for(ms(1_000));
    plane.changes_per_scan = 0;
    plane.network.loss = 0.01;
    plane.run_for(ms(1_000));
    assert!(plane.has_converged());
    assert!(plane.network.longest <= 1_100);
}

#[test]
fn loss_and_delay_add_little_traffic_because_leases_share_the_network() {
    let bytes_sent = |is_congested| {
        let mut plane = Plane::serving(line_of(3, 400, 11_500));
        plane.changes_per_scan = 125;
        if is_congested {
            plane.network.congest();
        }
        plane.network.bytes = 0;
        for nth in 0..1_000 {
            let copy = plane.copies().nth(nth as usize % 3).unwrap();
            plane.begin_write(copy, &[plane.recipe(nth % 400)], f64::from(nth) / 10.0).unwrap();
            plane.run_for(ms(40));
        }
        plane.network.bytes
    };
    let (healthy, congested) = (bytes_sent(false), bytes_sent(true));
    assert!(congested < healthy * 125 / 100, "{healthy} became {congested}");
}

#[test]
fn a_copy_that_missed_a_dead_gateways_last_scans_gets_them_from_a_peer() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(G1, &[C]);
    plane.run_for(ms(150));
    plane.kill_gateway(G1);
    plane.kill_gateway(G2);
    assert!(!plane.has_converged());
    plane.run_for(ms(1_000));
    assert!(plane.has_converged());
}

#[test]
fn a_restarted_gateways_readings_come_later_in_the_order_even_after_a_blackout() {
    let mut plane = Plane::serving(small_line(3));
    let mut last = None;
    for _ in 0..10 {
        plane.run_for(ms(500));
        let version = plane.read(A, plane.sensor(G1)).unwrap().version;
        assert!(version > last);
        last = version;
        plane.blackout();
        *plane.disk(A) = MemoryDisk::default();
        plane.start_all();
        plane.expect_all(Standing::Serving);
    }
}

#[test]
fn what_a_survivor_took_from_a_restarted_gateway_is_unsaved_during_and_after_the_token() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[B, C]);
    plane.network.cut(G1, &[B, C]);
    plane.survive(A, false);
    plane.start_gateway(G1);
    plane.run_for(ms(1_500));
    let reading = plane.read(A, plane.sensor(G1)).unwrap();
    assert!(reading.version.is_none() && reading.unsaved.is_some());
    plane.request(A, Request::StopSurviving);
    assert_eq!(plane.read(A, plane.sensor(G1)).unwrap().quality, Quality::Unsaved);
}

#[test]
fn a_successor_is_handed_what_the_last_holder_computed() {
    let mut plane = Plane::serving(small_line(3));
    let (first, point) = (Epoch::NONE.next_for(A), plane.computed());
    plane.hosts[A.index()].holds = Some(first);
    plane.run_for(ms(500));
    let value = plane.read(A, point).unwrap().value.unwrap();
    plane.kill(A);
    plane.request(B, Request::Refresh(first.next_for(B)));
    plane.run_for(ms(1));
    let Some(Notice::Refreshed { computed, .. }) = plane.hosts[B.index()].notices.last() else {
        panic!("not refreshed");
    };
    assert!(computed.contains(&(point, value as f32)));
}

#[test]
fn a_restarted_copy_does_not_show_a_deposed_holders_values() {
    let mut plane = Plane::serving(small_line(5));
    let first = Epoch::NONE.next_for(A);
    plane.hosts[A.index()].holds = Some(first);
    plane.hosts[B.index()].holds = Some(first.next_for(B));
    plane.run_for(ms(500));
    assert!(plane.read(C, plane.computed()).unwrap().value.is_some());

    // Only the deposed holder, which has not noticed, still computes.
    plane.kill(B);
    plane.restart_with(C, MemoryDisk::default());
    plane.run_for(ms(1_000));
    assert_eq!(plane.read(C, plane.computed()).unwrap().value, None);
}

#[test]
fn a_restarted_copy_does_not_reach_a_lagging_peers_values_by_way_of_a_deposed_holders() {
    let mut plane = Plane::serving(small_line(5));
    let first = Epoch::NONE.next_for(A);
    plane.hosts[A.index()].holds = Some(first);
    plane.run_for(ms(500));
    let backup = plane.disk(C).clone();
    plane.network.cut(A, &[B, C, D, E]);
    plane.hosts[B.index()].holds = Some(first.next_for(B));
    plane.run_for(ms(500));

    // Only C sees the successor's last cycles.
    plane.network.cut(B, &[D, E]);
    plane.run_for(ms(300));
    plane.kill(B);

    // It restarts knowing only the first epoch, and at first hears only that epoch's holder.
    plane.network.heal();
    plane.network.cut(A, &[D, E]);
    plane.network.cut(C, &[D, E]);
    plane.restart_with(C, backup);
    plane.run_for(ms(500));
    plane.network.heal();
    plane.network.cut(C, &[E]);
    plane.run_for(ms(2_000));
    plane.network.heal();
    plane.expect(C, Standing::Serving);
    assert_eq!(plane.read(C, plane.computed()).unwrap().value, None);
}

#[test]
fn an_incarnation_that_only_one_copy_knows_is_not_shown_because_it_could_be_forgotten() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[B, C]);
    plane.network.cut(G1, &[B, C]);
    plane.run_for(ms(10));
    let before = plane.read(A, plane.sensor(G1)).unwrap().version;
    plane.start_gateway(G1);
    plane.run_for(ms(2_000));
    assert_eq!(plane.read(A, plane.sensor(G1)).unwrap().version, before);

    plane.network.heal();
    plane.run_for(ms(1_000));
    assert!(plane.read(A, plane.sensor(G1)).unwrap().version > before);
}
