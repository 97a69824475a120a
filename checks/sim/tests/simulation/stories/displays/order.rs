//! What is shown never goes backward, and ends up the same everywhere.

use baton_points::{Request, Standing};

use super::*;

const SENSOR: &str = "T1-TE";
const OUTPUT: &str = "T1-FIC.OUT";

impl Story {
    fn reading(&mut self, node: NodeId, name: &str) -> Reading {
        self.read(node, self.world.point(name)).unwrap()
    }

    fn reconnect_points(&mut self) {
        for (id, fault) in self.world.faults() {
            if matches!(fault, Fault::Cut(Links { only: Some(Plane::Points), .. })) {
                self.world.heal(id);
            }
        }
    }

    /// Has a copy publish outputs under an epoch, whether or not it holds the line.
    fn compute_for(&mut self, millis: u64, holders: &[(NodeId, Epoch)]) {
        for _ in 0..millis / 100 {
            let cycle = (self.world.now() - Time(0)).as_millis() as u64;
            for &(node, epoch) in holders {
                let values = vec![(self.world.point(OUTPUT), cycle as f32 / 1e3)];
                let request = Request::Computed { epoch, gateway: gateway(G1), cycle, values };
                self.world.slip_in_request(copy(node), request);
            }
            self.wait(100);
        }
    }
}

/// Five copies that compute only when the story says so, and two epochs above any that has driven.
fn undriven() -> (Story, Epoch, Epoch) {
    let mut story = Story::serving(small(5));
    story.plane = Some(Plane::Lease);
    story.cut(&story.nodes(), &story.nodes());
    story.plane = Some(Plane::Points);
    story.wait(2_000);
    let first = story.epoch().next_for(copy(A));
    (story, first, first.next_for(copy(B)))
}

#[test]
fn a_steady_sensor_is_current_until_its_gateway_dies() {
    let mut story = Story::serving(small(3));
    story.freeze_sensors();
    story.wait(5_000);
    let steady = story.reading(A, SENSOR);
    assert!(steady.quality == Quality::Good && steady.age <= Some(ms(100)));

    story.kill(&[G1]);
    story.wait(2_000);
    let stale = story.reading(A, SENSOR);
    assert_eq!((stale.value, stale.quality), (steady.value, Quality::Stale));
    assert!(stale.age >= Some(ms(2_000)));
    story.end();
}

#[test]
fn a_copy_that_missed_a_dead_gateways_last_scans_gets_them_from_a_peer() {
    let mut story = Story::serving(small(3));
    story.part(&[G1], &[C]);
    story.wait(250);
    story.kill(&[G1, G2]);
    assert!(!story.sensors_agree());
    story.wait(1_000);
    assert!(story.has_converged());
    story.end();
}

#[test]
fn copies_that_congestion_left_ahead_in_different_blocks_converge_without_their_gateway() {
    for after in [0, 2_000, 4_000] {
        let mut story = Story::full_line(3, after);
        story.watch_on(STRAINED, 15);
        let slow = story.inject(Fault::Network(Conditions { loss: 0.0, ..STRAINED }));
        story.wait(after);
        story.kill(&[G1]);
        story.heal(slow);
        story.freeze_sensors();
        story.stop_computing();
        story.wait(10_000);
        assert!(story.has_converged(), "when it died {after} ms after the congestion");
        story.end();
    }
}

#[test]
fn a_restarted_copy_has_a_dead_gateways_last_readings_from_its_peers_but_gives_them_no_version() {
    let mut story = Story::full_line(3, 0);
    story.kill(&[G1]);
    story.wait(2_000);
    let sensors = story.world.line().gateways[0].sensors.clone().map(PointId).collect::<Vec<_>>();
    let at_a = story.look(A, &sensors).unwrap();
    story.restart_with(C, Damage::Empty);
    story.expect(C, Standing::Serving);
    for (ours, theirs) in story.look(C, &sensors).unwrap().iter().zip(&at_a) {
        assert!(theirs.value.is_some() && ours.last_known == theirs.value, "{ours:?}");
        assert_eq!((ours.value, ours.version, ours.quality), (None, None, Quality::Stale));
        assert!(ours.age >= theirs.age);
    }

    story.start(&[G1]);
    story.wait(1_000);
    let back = story.look(C, &sensors).unwrap();
    assert!(back.iter().zip(at_a).all(|(now, then)| now.version > then.version));
    story.end();
}

#[test]
fn a_restarted_copy_gives_no_version_to_a_peers_reading_that_is_older_than_one_it_showed() {
    let mut story = Story::serving(small(3));
    story.part(&[G1], &[A, B]);
    story.wait(250);
    let shown = story.reading(C, SENSOR);
    assert!(shown.version > story.reading(A, SENSOR).version);
    story.kill(&[G1, C]);
    story.start(&[C]);
    story.wait(2_000);
    let again = story.reading(C, SENSOR);
    assert!(again.version.is_none() && again.last_known.is_some(), "{again:?}");
    story.end();
}

#[test]
fn a_copy_that_a_gateway_cannot_hear_stays_current_by_way_of_its_peers() {
    let mut story = Story::serving(small(3));
    story.cut(&[C], &[G1]);
    for _ in 0..100 {
        story.wait(107);
        assert_eq!(story.reading(C, SENSOR).quality, Quality::Good);
    }
    story.end();
}

#[test]
fn a_restarted_gateways_readings_come_later_in_the_order_even_after_a_blackout() {
    let mut story = Story::serving(small(3));
    let mut last = None;
    for _ in 0..10 {
        story.wait(500);
        let version = story.reading(A, SENSOR).version;
        assert!(version > last);
        last = version;
        story.blackout();
        story.world.damage(A, Damage::Empty);
        story.start_all();
        story.expect_all(Standing::Serving);
    }
    story.end();
}

#[test]
fn what_a_survivor_took_from_a_restarted_gateway_is_unsaved_during_and_after_the_token() {
    let mut story = Story::serving(small(3));
    story.part(&[A, G1], &[B, C]);
    let survive = Request::Survive { number: 1, reseed: false };
    story.world.slip_in_request(copy(A), survive);
    story.restart(&[G1]);
    story.wait(1_500);
    let reading = story.reading(A, SENSOR);
    assert!(reading.version.is_none() && reading.unsaved.is_some());
    story.world.slip_in_request(copy(A), Request::StopSurviving);
    story.wait(1);
    assert_eq!(story.reading(A, SENSOR).quality, Quality::Unsaved);
}

#[test]
fn an_incarnation_that_only_one_copy_knows_is_not_shown_because_it_could_be_forgotten() {
    let mut story = Story::serving(small(3));
    story.part(&[A, G1], &[B, C]);
    story.wait(10);
    let before = story.reading(A, SENSOR).version;
    story.restart(&[G1]);
    story.wait(2_000);
    assert_eq!(story.reading(A, SENSOR).version, before);

    story.reconnect();
    story.wait(1_000);
    assert!(story.reading(A, SENSOR).version > before);
    story.end();
}

#[test]
fn a_restarted_copy_does_not_show_a_deposed_holders_values() {
    let (mut story, first, second) = undriven();
    story.compute_for(1_000, &[(A, first), (B, second)]);
    assert!(story.reading(C, OUTPUT).value.is_some());

    // Only the deposed holder, which has not noticed, still computes.
    story.kill(&[B]);
    story.restart_with(C, Damage::Empty);
    story.compute_for(1_000, &[(A, first)]);
    assert_eq!(story.reading(C, OUTPUT).value, None);
    story.end();
}

#[test]
fn a_restarted_copy_does_not_reach_a_lagging_peers_values_by_way_of_a_deposed_holders() {
    let (mut story, first, second) = undriven();
    let both = [(A, first), (B, second)];
    story.compute_for(500, &both[..1]);
    story.back_up(C);
    story.part(&[A], &[B, C, D, E]);
    story.compute_for(500, &both);

    // Only C sees the successor's last cycles.
    story.part(&[B], &[D, E]);
    story.compute_for(300, &both);
    assert!(story.reading(C, OUTPUT).version > story.reading(D, OUTPUT).version);
    story.kill(&[B]);

    // It restarts knowing only the first epoch, and at first hears only that epoch's holder.
    story.reconnect_points();
    story.part(&[A, C], &[D, E]);
    story.restart_with(C, Damage::Old);
    story.compute_for(500, &both[..1]);
    story.reconnect_points();
    story.part(&[C], &[E]);
    story.compute_for(2_000, &both[..1]);
    story.reconnect_points();
    story.expect(C, Standing::Serving);
    story.wait(2_000);
    assert_eq!(story.reading(C, OUTPUT).value, None);
    story.end();
}
