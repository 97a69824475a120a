//! Copies that return with an empty, corrupt or old disk.

use baton_model::{Line, Restart};
use baton_points::*;

use crate::harness::*;

/// Only A and B have saved the value 2. Returns B's disk from before that.
fn saved_without_c(plane: &mut Plane) -> MemoryDisk {
    plane.save(A, 1.0);
    let backup = plane.disk(B).clone();
    plane.network.cut(C, &[A, B]);
    plane.save(A, 2.0);
    plane.run_for(ms(200));
    backup
}

#[test]
fn an_empty_disk_waits_for_the_only_copy_with_the_last_write() {
    let mut plane = Plane::serving(small_line(3));
    saved_without_c(&mut plane);
    plane.kill(A);
    plane.network.heal();
    plane.restart_with(B, MemoryDisk::default());
    assert_eq!(plane.expect_stuck(B), Waiting::Copies(vec![A]));

    // By now the disk is no longer empty, but it still says that it was.
    plane.cut_power(B);
    plane.start(B);
    assert_eq!(plane.expect_stuck(B), Waiting::Copies(vec![A]));
    assert_eq!(plane.status(B).loss, Some(Loss::Empty));

    plane.start(A);
    plane.expect(B, Standing::Serving);
    assert_eq!((plane.shown(B).0, plane.status(B).loss), (2.0, None));
}

#[test]
fn a_gateway_finds_out_an_old_disk() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(C, &[G1, G2]);
    let backup = saved_without_c(&mut plane);
    plane.kill(A);
    plane.network.heal();
    plane.restart_with(B, backup);
    assert_eq!(plane.expect_stuck(B), Waiting::Copies(vec![A]));
    assert_eq!(plane.status(B).loss, Some(Loss::Old));
    assert!(plane.hosts[B.index()].notices.contains(&Notice::OldDisk));
}

#[test]
fn a_provisional_copy_steps_back_when_its_disk_is_found_old_late() {
    let mut plane = Plane::serving(small_line(3));
    let backup = saved_without_c(&mut plane);
    for value in 3..20 {
        plane.save(A, value.into());
    }
    plane.run_for(ms(200));
    plane.kill(A);
    plane.kill_gateway(G2);
    plane.network.heal();
    plane.network.cut(G1, &[B, C]);
    plane.start_gateway(G2);
    plane.forgive_old_disk();
    plane.restart_with(B, backup);
    plane.expect(B, Standing::Provisional);
    assert_eq!(plane.shown(B), (1.0, Quality::Unconfirmed));

    plane.network.heal();
    plane.expect(B, Standing::CatchingUp);
    plane.start(A);
    plane.expect(B, Standing::Serving);
    assert_eq!(plane.shown(B).0, 19.0);
}

#[test]
fn a_strict_line_survives_an_old_disk_that_nobody_notices() {
    let mut plane = Plane::serving(Line { restart: Restart::Strict, ..small_line(3) });
    let backup = saved_without_c(&mut plane);
    plane.blackout();
    plane.network.heal();
    *plane.disk(B) = backup;
    plane.start_all();
    plane.expect_all(Standing::Serving);
    assert!(plane.copies().all(|copy| plane.shown(copy).0 == 2.0));
}

#[test]
fn a_recovered_disk_is_not_taken_for_an_old_one() {
    let mut plane = Plane::serving(small_line(3));
    for value in 1..20 {
        plane.save(A, value.into());
    }
    plane.run_for(ms(200));
    plane.restart_with(B, MemoryDisk::default());
    plane.expect(B, Standing::Serving);
    plane.kill(A);
    plane.cut_power(B);
    plane.start(B);
    plane.expect(B, Standing::Provisional);
}

#[test]
fn an_acknowledgement_stops_counting_when_its_sender_restarts() {
    let mut plane = Plane::serving(small_line(5));
    // B acknowledges a write that reaches no other copy.
    let ticket = plane.begin_write(A, &[plane.recipe(0)], 1.0).unwrap();
    plane.network.cut(A, &[D, E]);
    plane.run_for(std::time::Duration::from_micros(100));
    plane.network.cut(A, &[C]);
    plane.run_for(ms(10));
    assert_eq!((plane.status(B).pending, plane.status(C).pending), (1, 0));

    // B loses its disk and recovers without the write, and A does not hear of it.
    plane.network.cut(A, &[B]);
    plane.restart_with(B, MemoryDisk::default());
    plane.expect(B, Standing::Serving);
    assert_eq!(plane.status(B).pending, 0);

    // C's acknowledgement would be the third, but it tells of the restart.
    plane.network.heal();
    plane.network.cut(A, &[B, D, E]);
    plane.network.cut(C, &[B, D, E]);
    assert_eq!(plane.await_answer(A, ticket), Answer::Write(Err(Error::NoMajority)));
    assert!(plane.has_reported(A, &Event::AcknowledgementsDiscarded));
}

#[test]
fn a_snapshot_stops_counting_when_another_copy_restarts() {
    let mut plane = Plane::serving(Line { restart: Restart::Strict, ..small_line(3) });
    // C starts, and merges A's snapshot.
    plane.network.cut(C, &[B]);
    plane.kill(C);
    plane.start(C);
    assert_eq!(plane.expect_stuck(C), Waiting::Copies(vec![B]));

    // B's snapshot would be the last that C needs, but neither has the write.
    plane.network.cut(C, &[A]);
    plane.save(A, 1.0);
    plane.network.heal();
    plane.network.cut(A, &[B, C]);
    plane.restart_with(B, MemoryDisk::default());
    assert_eq!(plane.expect_stuck(C), Waiting::Copies(vec![A]));

    plane.network.heal();
    plane.expect(C, Standing::Serving);
    assert_eq!(plane.shown(C).0, 1.0);
}

#[test]
fn a_line_that_has_lost_most_disks_says_so_and_waits() {
    let mut plane = Plane::serving(small_line(3));
    plane.blackout();
    *plane.disk(A) = MemoryDisk::default();
    plane.disk(C).flip_byte(1);
    plane.start_all();
    assert_eq!(plane.expect_stuck(B), Waiting::Reseed(vec![A, C]));
}
