//! Batches of many datagrams, on a network that loses a tenth of them.

use baton_model::{Epoch, PointId};
use baton_points::*;

use crate::harness::*;

/// Each value takes ten bytes.
const LARGEST_BYTES: usize = 10 * MAX_BATCH;

fn quiet_line(copies: u8, seed: u64) -> (Plane, Vec<PointId>) {
    let mut plane = Plane::initialised(line_of(copies, MAX_BATCH as u32, 3), seed);
    plane.start_all();
    plane.expect_all(Standing::Serving);
    plane.run_for(ms(500));
    let points = (0..MAX_BATCH as u32).map(|nth| plane.recipe(nth)).collect();
    (plane, points)
}

#[test]
fn the_largest_batch_is_saved_on_a_lossy_network_and_goes_to_each_copy_about_once() {
    for (seed, copies) in (0..30).zip([3, 4, 5].into_iter().cycle()) {
        let (mut plane, points) = quiet_line(copies, seed);
        (plane.network.loss, plane.network.bytes) = (0.1, 0);
        assert!(plane.write(A, &points, 7.0).is_ok_and(|written| written.saved), "seed {seed}");
        plane.run_for(ms(1_000));
        assert!(plane.copies().all(|copy| plane.shown(copy).0 == 7.0), "seed {seed}");
        let each = plane.network.bytes / usize::from(copies - 1);
        assert!(each < 2 * LARGEST_BYTES && plane.network.longest < 1_150, "seed {seed}: {each}");
    }
}

#[test]
fn a_pending_batch_does_not_ride_in_every_refresh() {
    let (mut plane, points) = quiet_line(3, 0);
    plane.hosts.iter_mut().for_each(|host| host.is_disk_stalled = true);
    plane.begin_write(A, &points, 7.0).unwrap();
    plane.run_for(ms(100));
    plane.network.bytes = 0;
    let epoch = Epoch::NONE.next_for(C);
    for _ in 0..10 {
        plane.request(C, Request::Refresh(epoch));
        plane.run_for(ms(100));
    }
    assert_eq!(plane.setting(C), Some(7.0));
    assert!(plane.network.bytes < LARGEST_BYTES, "{} bytes", plane.network.bytes);
}
