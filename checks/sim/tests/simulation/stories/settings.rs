//! What the driving side asks of its copy's points.

use baton_model::{OverrideId, PointId, Reply};
use baton_points::{Notice, Request};

use super::clients::*;
use super::writes::saved_without_a;
use super::*;

/// Control answers the initial value of these points with 9.
fn reply(points: &[PointId]) -> Request {
    let values = points.iter().map(|&point| (point, 9.0, OverrideId::default())).collect();
    Request::Save(Reply {
        seen: Default::default(),
        id: OverrideId::start_of(Epoch(8)),
        cutoffs: Default::default(),
        values,
    })
}

impl Story {
    /// Has A's points refresh as if it had just been elected again.
    fn refresh_a(&mut self) -> Epoch {
        let epoch = self.epoch().next_for(copy(A));
        self.world.slip_in_request(copy(A), Request::Refresh(epoch));
        epoch
    }

    fn a_is_refreshed(&self, for_epoch: Epoch) -> bool {
        let is_it = |n: &Notice| matches!(n, Notice::Refreshed(epoch) if *epoch == for_epoch);
        self.notices(A).iter().any(is_it)
    }
}

#[test]
fn a_refresh_finds_a_missed_write_in_two_round_trips_without_a_disk() {
    let (mut story, value) = saved_without_a();
    story.inject_at(&[A, B], Fault::DiskStall);
    let epoch = story.refresh_a();
    story.world.run_for(HOP * 4);
    assert!(story.a_is_refreshed(epoch));
    assert_eq!((story.setting(A), story.shown(A).0), (Some(value), 0.0));
    story.end();
}

#[test]
fn a_copy_that_is_catching_up_does_not_count_toward_a_refresh() {
    let (mut story, _) = saved_without_a();
    story.restart_with(B, Damage::Empty);
    let epoch = story.refresh_a();
    story.wait(5_000);
    assert!(!story.a_is_refreshed(epoch));
    story.end();
}

#[test]
fn control_saves_a_value_as_a_client_would() {
    let mut story = Story::serving(small(3));
    story.world.slip_in_request(copy(A), reply(&[story.recipe(0)]));
    story.wait(10);
    assert_eq!((story.setting(A), story.shown(C).0), (Some(9.0), 9.0));
    story.end();
}

#[test]
fn controls_write_outlasts_a_cut_but_does_not_undo_a_later_one() {
    let mut story = Story::serving(small(3));
    let (latch, reset) = (story.recipe(2), story.recipe(3));
    story.part(&[A], &[B, C]);
    story.world.slip_in_request(copy(A), reply(&[latch, reset]));
    let (later, answer) = story.write(B, &[reset]);
    answer.unwrap();
    story.wait(5_000);
    story.reconnect();
    story.wait(2_000);
    // As control does every two seconds, though by now it would have taken the later write.
    story.world.slip_in_request(copy(A), reply(&[latch, reset]));
    story.wait(1_000);
    let shown = [latch, reset].map(|point| story.read(C, point).unwrap().value);
    assert_eq!(shown, [Some(9.0), Some(later)]);
    story.end();
}
