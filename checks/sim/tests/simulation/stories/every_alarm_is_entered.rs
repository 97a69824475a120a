//! Each change of an alarm reaches its holder's copy once, to be recorded, with or without a majority.

use baton_control::AlarmState::{self, Acknowledged, Normal, Returned, Unacknowledged};

use super::*;

const ONCE: [AlarmState; 2] = [Unacknowledged, Returned];

fn line() -> Story {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    for it in ["T1", "T2"] {
        heat(&mut story, it, 50.0);
    }
    story
}

fn heat(story: &mut Story, tank: &str, degrees: f32) {
    story.world.set_sensor(&format!("{tank}-TE"), degrees);
    story.wait(2_500);
}

fn come_and_go(story: &mut Story, tank: &str, times: usize) {
    for it in [70.0, 50.0].repeat(times) {
        heat(story, tank, it);
    }
}

fn entries(story: &mut Story, tank: &str) -> Vec<AlarmState> {
    story.wait(8_000);
    states_of(story, &format!("{tank}-TAH"))
}

/// What the holders have given their copies to record of an alarm, in the order of its times.
pub fn states_of(story: &Story, alarm: &str) -> Vec<AlarmState> {
    let mut changes = story.world.history().alarm_changes.clone();
    changes.sort_by_key(|change| change.unix_ms);
    let mut states = Vec::new();
    for change in changes.iter().filter(|change| change.wording.name == alarm) {
        if change.is_news_after(states.last().map(|&state| state as u8)) {
            states.extend(AlarmState::from_repr(change.state.into()));
        }
    }
    states
}

/// A drives on, and can save nothing.
fn stop_saving(story: &mut Story) -> Vec<baton_sim::FaultId> {
    let dead = story.kill(&[C]);
    story.wait(3_000);
    story.respawn(B);
    story.wait(3_000);
    dead
}

#[test]
fn unsaved_changes_outlast_their_holders_next_election() {
    let mut story = line();
    let dead = stop_saving(&mut story);
    come_and_go(&mut story, "T1", 3);
    story.respawn(G1);
    story.wait(3_000);
    story.heal(dead);
    assert_eq!(entries(&mut story, "T1"), ONCE.repeat(3));
    story.end();
}

#[test]
fn unsaved_changes_outlast_a_blackout() {
    let mut story = line();
    let dead = stop_saving(&mut story);
    come_and_go(&mut story, "T1", 3);
    story.restart(&[A, B, G1, G2]);
    story.heal(dead);
    assert!(entries(&mut story, "T1").starts_with(&ONCE.repeat(3)));
    story.end();
}

#[test]
fn a_holder_that_was_replaced_enters_what_its_successor_has_not() {
    let mut story = line();
    let dead = stop_saving(&mut story);
    come_and_go(&mut story, "T1", 2);
    let cut = story.part(&[A], &[B, C, G1, G2]);
    story.heal(dead);
    story.wait(3_000);
    story.make_survivor(B);
    come_and_go(&mut story, "T1", 1);
    story.heal(cut);
    assert_eq!(entries(&mut story, "T1"), ONCE.repeat(3));
    story.end();
}

#[test]
fn the_changes_that_two_survivors_saw_are_all_entered_though_they_restart() {
    for restarts in [false, true] {
        let mut story = line();
        story.part(&[A], &[B, C]);
        story.part(&[B], &[C]);
        story.wait(3_000);
        for (survivor, tank) in [(A, "T1"), (B, "T2")] {
            story.make_survivor(survivor);
            come_and_go(&mut story, tank, 1);
        }
        if restarts {
            story.restart(&[A, B]);
        }
        story.reconnect();
        assert_eq!(["T1", "T2"].map(|it| entries(&mut story, it)), [ONCE; 2]);
        story.end();
    }
}

#[test]
fn an_acknowledgement_outlasts_a_blackout_unless_its_alarm_was_raised_again_unsaved() {
    for is_raised_again in [false, true] {
        let mut story = line();
        heat(&mut story, "T1", 70.0);
        story.order(B, &[("T1-TAH.ACKED", 1.0)]);
        story.wait(1_000);
        let dead = stop_saving(&mut story);
        if is_raised_again {
            for it in [50.0, 70.0] {
                heat(&mut story, "T1", it);
            }
        }
        story.restart(&[A, B, G1, G2]);
        story.heal(dead);
        story.wait(6_000);
        story.world.tell_of_raisings(copy(B));
        let all = [Unacknowledged, Acknowledged, Normal, Unacknowledged];
        assert!(entries(&mut story, "T1").starts_with(&all[..if is_raised_again { 4 } else { 2 }]));
        assert_eq!(story.value_at(B, "T1-TAH.ACKED"), Some(f64::from(!is_raised_again)));
        story.end();
    }
}
