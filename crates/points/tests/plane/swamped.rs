//! Networks whose queues are long, or could be once congestion ends. Leases wait in the same queues.

use baton_model::{CopyId, Epoch, PointId};
use baton_points::{Error, MemoryDisk, Quality, Standing};

use crate::harness::*;

/// A line with the standard load's sensors and writes.
struct Loaded {
    plane: Plane,
    writes: u32,
}

impl Loaded {
    fn new(copies: u8) -> Self {
        let mut plane = Plane::serving(line_of(copies, 400, 11_500));
        plane.changes_per_scan = 250;
        plane.hosts[A.index()].holds = Some(Epoch::NONE.next_for(A));
        Self { plane, writes: 0 }
    }

    /// Each scan fits one datagram, as with four gateways, so that a lost datagram is a lost scan.
    fn with_short_scans(copies: u8) -> Self {
        let mut line = Self::new(copies);
        line.plane.changes_per_scan = 125;
        line
    }

    /// Runs for some seconds, and says how many bytes were sent in each.
    fn run(&mut self, seconds: u32) -> f64 {
        let plane = &mut self.plane;
        plane.network.bytes = 0;
        for _ in 0..seconds * 50 {
            self.writes += 1;
            let copy = CopyId((self.writes % plane.hosts.len() as u32) as u8);
            let (point, value) = (plane.recipe(self.writes % 400), f64::from(self.writes) / 100.0);
            let begun = plane.begin_write(copy, &[point], value);
            assert!(matches!(begun, Ok(_) | Err(Error::Swamped)));
            plane.run_for(ms(20));
        }
        plane.network.bytes as f64 / f64::from(seconds)
    }

    /// The same without clients' writes.
    fn run_unwritten(&mut self, seconds: u32) -> f64 {
        self.plane.network.bytes = 0;
        self.plane.run_for(ms(1_000) * seconds);
        self.plane.network.bytes as f64 / f64::from(seconds)
    }
}

/// Three copies, after 15 s of congestion.
fn congested_line(sensors: u32, seed: u64) -> Plane {
    let mut plane = Plane::initialised(line_of(3, 400, sensors), seed);
    plane.start_all();
    plane.expect_all(Standing::Serving);
    plane.changes_per_scan = 125;
    plane.network.congest();
    plane.run_for(ms(15_000));
    plane
}

fn stale_sensors(plane: &mut Plane, copy: CopyId) -> usize {
    let sensors = plane.line.gateways[G1.index()].sensors.clone();
    sensors.filter(|&id| plane.read(copy, PointId(id)).unwrap().quality != Quality::Good).count()
}

#[test]
fn a_slow_network_is_sent_less_than_a_healthy_one() {
    for delay in [250, 700, 2_000] {
        let mut line = Loaded::new(5);
        let healthy = line.run(3);
        line.plane.network.delay = ms(delay);
        line.run(5);
        let slow = line.run(5);
        assert!(slow < healthy * 0.6, "{healthy} became {slow} at {delay} ms");
    }
}

#[test]
fn the_queue_that_a_stoppage_leaves_drains_and_stays_short_while_copies_fetch_what_they_missed() {
    for stoppage in [500, 1_000, 2_000] {
        let mut line = Loaded::new(5);
        line.plane.network.capacity = Some(line.run(3) * 1.25);
        line.plane.network.busy_until = line.plane.now.local + ms(stoppage);
        line.run(8);
        for _ in 0..15 {
            line.run(1);
            let queue = line.plane.network.busy_until - line.plane.now.local;
            assert!(queue < ms(100), "{queue:?} after a stoppage of {stoppage} ms");
        }
    }
}

#[test]
fn changes_are_saved_behind_a_short_queue_and_refused_untried_behind_a_long_one() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.delay = ms(100);
    plane.run_for(ms(2_000));
    plane.save(A, 1.0);

    plane.network.delay = ms(500);
    plane.run_for(ms(2_000));
    assert_eq!(plane.begin_write(A, &[plane.recipe(0)], 2.0), Err(Error::Swamped));
    assert_eq!(plane.begin_action(A, "dose", G1, true), Err(Error::Swamped));

    plane.network.delay = ms(0);
    plane.run_for(ms(2_500));
    assert_eq!(plane.shown(B).0, 1.0);
    plane.save(A, 3.0);
}

#[test]
fn copies_converge_within_four_seconds_once_the_queue_has_gone() {
    let mut line = Loaded::new(3);
    line.plane.network.delay = ms(500);
    line.run(10);
    line.plane.network.delay = ms(0);
    (line.plane.changes_per_scan, line.plane.hosts[A.index()].holds) = (0, None);
    line.plane.run_for(ms(4_000));
    assert!(line.plane.has_converged());
}

#[test]
fn a_copy_that_starts_behind_a_queue_does_not_wait_for_every_sensor() {
    let mut plane = Loaded::new(3).plane;
    plane.network.delay = ms(250);
    plane.restart_with(C, MemoryDisk::default());
    plane.run_for(ms(2_000));
    plane.network.delay = ms(30);
    assert!(plane.expect(C, Standing::Serving) < ms(5_000));
}

#[test]
fn the_end_of_congestion_does_not_fill_a_queue() {
    for copies in [3, 5] {
        let mut line = Loaded::with_short_scans(copies);
        let healthy = line.run(3);
        line.plane.network.congest();
        line.run(15);
        (line.plane.network.loss, line.plane.network.capacity) = (0.0, Some(healthy * 1.5));
        for _ in 0..10 {
            let sent = line.run(1);
            assert!(sent < healthy * 1.4, "{healthy} became {sent} with {copies} copies");
        }
    }
}

#[test]
fn the_end_of_congestion_brings_no_surge_on_a_network_that_is_still_slow() {
    for copies in [3, 5] {
        let mut line = Loaded::with_short_scans(copies);
        let healthy = line.run(3);
        line.plane.network.congest();
        line.run(15);
        line.plane.network.loss = 0.0;
        for _ in 0..10 {
            let sent = line.run(1);
            assert!(sent < healthy * 2.0, "{healthy} became {sent} with {copies} copies");
        }
    }
}

#[test]
fn after_congestion_copies_converge_the_sooner_the_quicker_the_network() {
    for (jitter, within) in [(0, 3_000), (20, 20_000), (60, 40_000)] {
        let mut line = Loaded::with_short_scans(3);
        line.plane.network.congest();
        line.run(15);
        (line.plane.network.loss, line.plane.network.jitter) = (0.0, ms(jitter));
        (line.plane.changes_per_scan, line.plane.hosts[A.index()].holds) = (0, None);
        line.plane.run_for(ms(within));
        assert!(line.plane.has_converged(), "with {jitter} ms of jitter");
    }
}

#[test]
fn after_congestion_sensors_that_keep_changing_become_current_on_a_network_that_is_still_slow() {
    for changes in [25, 125, 1_250] {
        let mut plane = Loaded::with_short_scans(3).plane;
        plane.network.congest();
        plane.run_for(ms(15_000));
        (plane.network.loss, plane.changes_per_scan) = (0.0, changes);
        plane.run_for(ms(22_000));
        assert_eq!(stale_sensors(&mut plane, B), 0, "with {changes} changes in a scan");
    }
}

#[test]
fn questions_that_go_unanswered_do_not_use_up_a_quiet_streams_room() {
    for seed in 0..25 {
        let mut plane = congested_line(1_000, seed);
        (plane.network.loss, plane.changes_per_scan) = (0.03, 55);
        plane.run_for(ms(30_000));
        (plane.network.loss, plane.network.jitter) = (0.0, ms(0));
        plane.run_for(ms(5_000));
        for copy in plane.copies() {
            assert_eq!(stale_sensors(&mut plane, copy), 0, "with seed {seed}");
        }
    }
}

#[test]
fn copies_that_congestion_left_ahead_in_different_blocks_converge_without_their_gateway() {
    for after in [0, 2_000, 4_000] {
        let mut plane = congested_line(11_500, after);
        plane.network.loss = 0.0;
        plane.run_for(ms(after));
        plane.kill_gateway(G1);
        (plane.network.jitter, plane.changes_per_scan) = (ms(0), 0);
        plane.run_for(ms(10_000));
        assert!(plane.has_converged(), "when it died {after} ms after the congestion");
    }
}

/// With clients' writes and without, no second of the next 40 has so many `times` the healthy traffic.
fn assert_traffic_below(times: f64, impair: impl Fn(&mut Plane)) {
    type Run = fn(&mut Loaded, u32) -> f64;
    // Which delays set off a surge depends on when the fault begins.
    let runs: [(Run, u64, u32); 3] =
        [(Loaded::run, 0, 3), (Loaded::run_unwritten, 0, 3), (Loaded::run_unwritten, 1_000, 1)];
    for (run, warm_up_ms, healthy_seconds) in runs {
        let mut line = Loaded::new(3);
        line.plane.run_for(ms(warm_up_ms));
        let healthy = run(&mut line, healthy_seconds);
        impair(&mut line.plane);
        for _ in 0..40 {
            let sent = run(&mut line, 1);
            let delay = line.plane.network.delay;
            assert!(sent < healthy * times, "{healthy} became {sent} at {delay:?}");
        }
    }
}

#[test]
fn an_answer_that_comes_just_after_the_next_question_is_not_taken_for_a_prompt_one() {
    for delay in 96..=106 {
        assert_traffic_below(1.5, |plane| {
            plane.network.congest();
            plane.run_for(ms(10_000));
            let network = &mut plane.network;
            (network.loss, network.jitter, network.delay) = (0.0, ms(0), ms(delay));
        });
    }
}

#[test]
fn repeated_answers_from_a_peer_do_not_set_off_more_questions() {
    assert_traffic_below(2.0, |plane| {
        plane.network.cut(G1, &[B]);
        (plane.network.delay, plane.network.duplication) = (ms(50), 0.05);
    });
}

#[test]
fn the_trickle_reaches_every_block_on_a_network_that_stays_slow() {
    for seed in 0..3 {
        let mut plane = congested_line(11_500, seed);
        let network = &mut plane.network;
        (network.loss, network.jitter, network.delay) = (0.0, ms(0), ms(150));
        plane.changes_per_scan = 0;
        plane.run_for(ms(120_000));
        assert!(plane.has_converged(), "with seed {seed}");
    }
}

#[test]
fn a_copy_that_starts_as_congestion_ends_serves_with_every_sensor() {
    for jitter in [20, 60] {
        let mut plane = Loaded::with_short_scans(3).plane;
        plane.network.congest();
        plane.run_for(ms(15_000));
        (plane.network.loss, plane.network.jitter) = (0.0, ms(jitter));
        plane.restart_with(C, MemoryDisk::default());
        plane.expect(C, Standing::Serving);
        let sensors = plane.line.gateways[G1.index()].sensors.clone();
        let missing = sensors.filter(|&id| plane.read(C, PointId(id)).unwrap().value.is_none());
        assert_eq!(missing.count(), 0, "with {jitter} ms of jitter");
    }
}
