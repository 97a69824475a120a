//! A point that reads `good` is current. A written one shows every write that was saved over a second ago.

use baton_model::{PointId, PointKind};
use baton_points::{Quality, Reading};

use super::clients::*;
use super::*;

impl Story {
    /// Lets a second and a tick pass, and then looks for five more.
    #[track_caller]
    fn assert_never_good_without(&mut self, node: NodeId, saved: f64) {
        self.wait(1_100);
        for _ in 0..100 {
            let (value, quality) = self.shown(node);
            assert!(value == saved || quality == Quality::Stale, "{value} is {quality:?}");
            self.wait(50);
        }
    }
}

#[test]
fn a_peer_that_is_catching_up_does_not_make_an_old_value_good() {
    for damage in [None, Some(Damage::Empty)] {
        let mut story = Story::serving(small(3));
        story.part(&[C], &[A, B]);
        story.wait(2_000);
        let saved = story.save(A);
        story.inject_at(&[A, B], Fault::PowerCut);
        if let Some(damage) = damage {
            story.world.damage(B, damage);
        }
        story.reconnect();
        story.start(&[B]);
        story.assert_never_good_without(C, saved);
    }
}

#[test]
fn a_committed_write_that_nobody_can_finish_leaves_its_point_stale_at_every_copy() {
    for reader in [B, C] {
        let mut story = Story::serving(small(3));
        story.lead_from(A);
        story.inject(Fault::DiskFull(C));
        story.cut(&[A], &[C]);
        let write = story.world.write(copy(A), &[story.recipe(0)]);
        while story.until(Path::PointSaveBegun) != B {}
        story.cut(&[A], &[B]);
        story.the_moment(10, |story| story.shown(A).0 == write.value());
        story.inject(Fault::PowerCut(A));
        story.assert_never_good_without(reader, write.value());
    }
}

#[test]
fn heartbeats_that_come_late_do_not_make_an_old_value_good() {
    let mut story = Story::serving(small(3));
    let clog = story.clog(&[A, B], &[C]);
    story.wait(500);
    story.inject_at(&[A, B], Fault::PowerCut);
    story.wait(3_000);
    story.heal(clog);
    story.wait(150);
    assert_eq!(story.shown(C).1, Quality::Stale);
}

#[test]
fn a_write_that_is_slow_to_be_saved_leaves_every_other_point_good() {
    let mut story = Story::serving(small(3));
    story.inject_at(&[A, B, C], Fault::DiskFull);
    story.world.write(copy(A), &[story.recipe(0)]);
    for _ in 0..60 {
        story.wait(50);
        let other = story.recipe(1);
        assert_eq!(
            [A, B, C].map(|node| story.read(node, other).unwrap().quality),
            [Quality::Good; 3]
        );
    }
    assert_eq!([A, B, C].map(|node| story.shown(node).1), [Quality::Stale; 3], "it may yet land");
}

/// Only the links from a point's source are slow, so the copy stays level with its majority.
#[test]
fn readings_that_spend_seconds_on_their_way_are_not_good() {
    for (source, kind) in [(G1, PointKind::Measured(gateway(G1))), (A, PointKind::Computed)] {
        let mut story = Story::driven(Setup::default()).once_serving();
        let point = PointId(story.world.line().catalog.range_of(kind).start);
        assert_eq!(story.read(C, point).unwrap().quality, Quality::Good);
        let links = Links { from: vec![source], to: story.copies(), only: story.plane };
        let delay = story.inject(Fault::Delay(links, ms(3_000)));
        story.wait(1_500);
        for _ in 0..100 {
            let Reading { quality, age, .. } = story.read(C, point).unwrap();
            assert_eq!(quality, Quality::Stale, "{kind:?} is said to be {age:?} old");
            story.wait(100);
        }
        story.heal(delay);
        story.within(4_000, |story| story.read(C, point).unwrap().quality == Quality::Good);
    }
}

#[test]
fn an_output_from_before_a_gateway_was_cut_off_is_not_good_when_it_is_heard_again() {
    for is_deaf in [false, true] {
        let mut story = Story::driven(Setup::default());
        story.wait(3_000);
        let output = story.world.point("T1-FIC.OUT");
        story.part(&[G1], &[A, B, C]);
        story.wait(5_000);
        assert_eq!(story.outputs(G1)[baton_sim::VALVE], 0.0);
        story.reconnect();
        if is_deaf {
            story.cut(&[A, B, C], &[G1]);
        }
        let mut was_good = false;
        for _ in 0..300 {
            story.wait(10);
            for node in [A, B, C] {
                let reading = story.world.look(copy(node), &[output]).unwrap()[0];
                let is_good = reading.quality == Quality::Good;
                assert!(!is_good || reading.value < Some(10.0), "{reading:?}");
                was_good |= is_good;
            }
        }
        assert_eq!(was_good, !is_deaf);
    }
}

#[test]
fn a_failed_write_keeps_its_point_stale_while_the_entries_before_it_are_committed() {
    let mut story = Story::serving(Setup { sync_time: ms(20), ..small(3) });
    let hung = story.inject_at(&[A, B, C], Fault::DiskStall);
    story.world.write(copy(A), &[story.recipe(1)]);
    story.wait(100);
    let (failed, answer) = story.write(A, &[story.recipe(0)]);
    assert!(answer.is_err());
    story.heal(hung);
    story.the_moment(1_000, |story| {
        let shown = [A, B, C].map(|node| story.shown(node));
        assert!(!shown.contains(&(0.0, Quality::Good)), "{shown:?}");
        shown == [(failed, Quality::Good); 3]
    });
}
