//! What has reached control without the log, and cannot be saved, is shown at every copy until a client writes its point.

use baton_points::{Error, Quality, Standing};
use baton_sim::{Answer, MOTOR, STATION};

use super::undone_halts::{line, surviving};
use super::unsaved_halts::{START, STOP, answer_to, runs};
use super::*;

const INTERLOCK: &str = "T1-RCP0001";
const HAND: &str = "T1-HS";
/// The number of the first call, by which the judge knows its write.
const SAVED: f64 = 1.0;

impl Story {
    /// Control uses this value behind the first gateway, and each of these copies says so.
    #[track_caller]
    pub(super) fn assert_in_use(&mut self, copies: &[NodeId], name: &str, value: f64) {
        let point = self.world.point(name);
        assert_eq!(self.world.in_use(gateway(G1), point), Some(value), "control's {name}");
        for &at in copies {
            assert_eq!(self.read(at, point).unwrap().latest(), Some(value), "{name} at {at:?}");
        }
    }

    /// The same, and they list it beside the saved one.
    #[track_caller]
    pub(super) fn assert_listed(&mut self, copies: &[NodeId], name: &str, [saved, used]: [f64; 2]) {
        self.assert_in_use(copies, name, used);
        let point = self.world.point(name);
        for &at in copies {
            let reading = self.read(at, point).unwrap();
            let shown = (reading.value, reading.in_use, reading.quality);
            assert_eq!(shown, (Some(saved), Some(used), Quality::Unsaved), "{name} at {at:?}");
            assert!(self.world.overridden(copy(at)).contains(&point), "{at:?} lists no {name}");
        }
    }

    /// One write of this value is saved, is used, and leaves no override of its point.
    #[track_caller]
    pub(super) fn end_override(&mut self, copies: &[NodeId], name: &str, value: f64) {
        let point = self.world.point(name);
        // The audit would take every earlier reading of the initial value for a sight of this write.
        let write = match value == self.world.line().catalog.initial(point) {
            true => self.world.write_values(copy(copies[0]), &[(point, value)]),
            false => self.world.write_audited(copy(copies[0]), &[(point, value)]),
        };
        assert!(self.await_answer(write).saved().is_some());
        self.wait(500);
        self.assert_in_use(copies, name, value);
        for &at in copies {
            assert_eq!(self.read(at, point).unwrap().in_use, None);
            assert!(!self.world.overridden(copy(at)).contains(&point), "{at:?} lists {name}");
        }
    }

    fn black_out_and_return(&mut self, copies: &[NodeId]) {
        self.restart(&[copies, &[G1, G2]].concat());
        for &at in copies {
            self.expect(at, Standing::Serving);
        }
        self.wait(5_000);
    }
}

/// The holder has set the interlock round the log, and has then heard of a write that cleared it.
fn with_a_listed_stop() -> Story {
    let mut story = line();
    let cut = story.part(&[A], &[B, C]);
    let set = story.world.write_audited(copy(A), &[(story.world.point(INTERLOCK), 7.0)]);
    assert_eq!(story.await_answer(set), Answer::Failed(Error::HaltedUnsaved));
    let clear = story.world.write_audited(copy(B), &[(story.world.point(INTERLOCK), 0.25)]);
    assert!(story.await_answer(clear).saved().is_some());
    story.heal(cut);
    story.wait(3_000);
    story
}

#[test]
fn a_listed_stop_outlasts_time_its_holder_and_a_blackout_and_lets_no_start_through() {
    let mut story = with_a_listed_stop();
    let troubles: [fn(&mut Story); 3] = [
        |story| story.wait(60_000),
        |story| {
            story.restart(&[A]);
            story.wait(5_000);
        },
        |story| story.black_out_and_return(&[A, B, C]),
    ];
    for trouble in troubles {
        trouble(&mut story);
        story.assert_listed(&[A, B, C], INTERLOCK, [0.25, 7.0]);
        answer_to(&mut story, B, &[START]);
        story.wait(500);
        assert!(!runs(&mut story));
    }
    story.end_override(&[C, A, B], INTERLOCK, 0.25);
    assert!(!runs(&mut story), "an earlier start has waited for the interlock");
    assert!(answer_to(&mut story, B, &[("T1-M.TRIP", 0.0), START]).saved().is_some());
    story.within(500, runs);
    story.end();
}

#[test]
fn to_keep_a_listed_stop_saves_it_and_moves_nothing() {
    let mut story = with_a_listed_stop();
    story.end_override(&[B, A, C], INTERLOCK, 7.0);
    assert_eq!((story.value_at(C, INTERLOCK), story.outputs(G1)[MOTOR]), (Some(7.0), 0.0));
    story.end();
}

#[test]
fn a_write_that_the_network_held_up_until_a_stop_was_listed_does_not_lift_it() {
    let mut story = line();
    let cut = story.part(&[A], &[B, C]);
    assert!(answer_to(&mut story, B, &[(INTERLOCK, 0.25)]).saved().is_some());
    assert_eq!(answer_to(&mut story, A, &[(INTERLOCK, 7.0)]), Answer::Failed(Error::HaltedUnsaved));
    let leader = NodeId::from(story.status(B).view.leader());
    let follower = if leader == B { C } else { B };
    let queue = story.clog(&[follower], &[A, leader]);
    let early = story.order(follower, &[(INTERLOCK, 0.0)]);
    story.heal(cut);
    story.within(1_800, |story| !story.world.overridden(copy(leader)).is_empty());
    story.heal(queue);
    assert!(story.await_answer(early).saved().is_none());
    story.wait(2_000);
    story.assert_listed(&[A, B, C], INTERLOCK, [0.25, 7.0]);
}

/// A has opened the station as a survivor, and is lost as the others return. Gives the value.
fn with_a_dead_survivors_setting() -> (Story, f64) {
    let mut story = Story::steady(Setup::default(), 0);
    assert_eq!(story.save(A), SAVED);
    story.wait(500);
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    let (value, answer) = story.write(A, &[story.world.point(HAND)]);
    assert!(!answer.unwrap().saved);
    story.kill(&[A]);
    story.heal(cut);
    story.wait(8_000);
    (story, value)
}

#[test]
fn a_dead_survivors_setting_is_listed_through_a_blackout_and_is_saved_when_it_returns() {
    let (mut story, value) = with_a_dead_survivors_setting();
    story.wait(UNTIL_OUT_OF_SYNC);
    story.assert_listed(&[B, C], HAND, [SAVED, value]);
    story.black_out_and_return(&[B, C]);
    story.assert_listed(&[B, C], HAND, [SAVED, value]);
    story.start(&[A]);
    story.wait(8_000);
    story.assert_in_use(&[A, B, C], HAND, value);
    assert_eq!((story.value_at(B, HAND), story.world.overridden(copy(B))), (Some(value), vec![]));
    story.end();
}

#[test]
fn a_setting_that_has_been_dropped_does_not_come_back_with_its_survivor() {
    let (mut story, value) = with_a_dead_survivors_setting();
    story.assert_listed(&[B, C], HAND, [SAVED, value]);
    story.end_override(&[B, C], HAND, SAVED);
    story.start(&[A]);
    for _ in 0..160 {
        story.wait(50);
        assert_eq!(story.outputs(G1)[STATION], 0.001);
    }
    story.assert_in_use(&[A, B, C], HAND, SAVED);
    story.end();
}

/// The story of seed 32015017. The survivor hears of the later write, and restarts before its table has been judged.
#[test]
fn a_survivor_shows_the_saved_write_that_has_beaten_its_own() {
    let (mut story, cut) = surviving();
    story.wait(2_000);
    let hand = story.world.point(HAND);
    assert!(!story.write(A, &[hand]).1.unwrap().saved);
    let (later, answer) = story.write(B, &[hand]);
    assert!(answer.unwrap().saved);
    let before = story.status(A).position;
    story.heal(cut);
    story.the_moment(5_000, |story| story.status(A).position > before);
    story.kill(&[B, C]);
    story.wait(200);
    story.restart(&[A]);
    story.make_survivor(A);
    story.assert_in_use(&[A], HAND, later);
    story.end();
}

#[test]
fn a_dead_survivors_stop_is_listed_and_is_saved_only_with_the_rest_of_its_write() {
    const UNUSED: &str = "T1-RCP0002";
    let mut story = line();
    story.plane = None;
    let write = |story: &mut Story, stop, other| {
        let values = [(story.world.point(INTERLOCK), stop), (story.world.point(UNUSED), other)];
        let call = story.world.write_audited(copy(A), &values);
        story.await_answer(call)
    };
    assert!(write(&mut story, 0.25, 3.0).saved().is_some());
    story.wait(500);
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    write(&mut story, 7.0, 8.0);
    story.kill(&[A]);
    story.heal(cut);
    story.wait(8_000);
    story.assert_listed(&[B, C], INTERLOCK, [0.25, 7.0]);
    assert_eq!(story.value_at(B, UNUSED), Some(3.0));

    story.start(&[A]);
    story.wait(8_000);
    assert_eq!([INTERLOCK, UNUSED].map(|it| story.value_at(B, it)), [Some(7.0), Some(8.0)]);
    assert_eq!(story.world.overridden(copy(B)), []);
    story.end();
}

#[test]
fn one_start_or_stop_ends_both_a_dead_survivors_stop_of_a_motor_and_its_mark() {
    for next in [START, STOP] {
        let mut story = line();
        story.plane = None;
        story.order(A, &[START]);
        story.within(1_000, runs);
        let cut = story.part(&[A, G1, G2], &[B, C]);
        story.survive(A, false);
        story.wait(2_000);
        answer_to(&mut story, A, &[STOP]);
        story.kill(&[A]);
        story.heal(cut);
        story.wait(8_000);
        assert!(!runs(&mut story) && !story.world.overridden(copy(B)).is_empty());
        assert!(answer_to(&mut story, B, &[next]).saved().is_some());
        story.wait(1_000);
        assert_eq!((runs(&mut story), story.world.overridden(copy(B))), (next == START, vec![]));
        story.end();
    }
}
