//! A survivor's write has a version at once. It sorts after all that the survivor had and before every later write, and
//! is the one that readers get when the write has been saved.

use baton_model::PointId;
use baton_points::{Standing, Version};

use super::*;

/// Writes these points, and gives what a reader of each should then get.
fn written(story: &mut Story, at: NodeId, points: &[PointId]) -> (Option<Version>, Option<f64>) {
    let (value, answer) = story.write(at, points);
    (Some(answer.unwrap().version), Some(value))
}

fn shown(story: &mut Story, at: NodeId, point: PointId) -> (Option<Version>, Option<f64>) {
    let reading = story.read(at, point).unwrap();
    (reading.version, reading.value)
}

fn make_whole(story: &mut Story) {
    story.reconnect();
    story.start_all();
    story.expect_all(Standing::Serving);
    story.wait(3_000);
}

#[test]
fn a_survivors_write_keeps_its_version_when_it_is_saved() {
    let mut story = Story::steady(Setup::default(), 0);
    let point = story.recipe(0);
    let before = written(&mut story, C, &[point]);
    story.kill(&[A, B]);
    story.make_survivor(C);
    let [first, second] = [(); 2].map(|()| written(&mut story, C, &[point]));
    make_whole(&mut story);
    assert_eq!([A, B, C].map(|at| shown(&mut story, at, point)), [second; 3]);
    let versions = [before, first, second, written(&mut story, A, &[point])].map(|it| it.0);
    assert!(versions.is_sorted_by(|a, b| a < b), "{versions:?}");
    story.end();
}

#[test]
fn a_survivors_version_is_below_that_of_a_write_to_which_it_gives_way() {
    let mut story = Story::steady(Setup::default(), 0);
    let [kept, contested] = [2, 3].map(|nth| story.recipe(nth));
    story.part(&[C], &[A, B]);
    let missed = written(&mut story, A, &[contested]);
    story.kill(&[A, B]);
    story.restart(&[G1, G2]);
    story.make_survivor(C);
    let ours = written(&mut story, C, &[kept, contested]);
    make_whole(&mut story);
    assert_eq!([kept, contested].map(|it| shown(&mut story, B, it)), [ours, missed]);
    assert!(ours.0 < missed.0);
    story.end();
}

#[test]
fn a_second_survivors_version_is_above_the_first_ones_though_its_log_is_shorter() {
    let mut story = Story::steady(Setup::default(), 0);
    let [point, other] = [2, 3].map(|nth| story.recipe(nth));
    story.part(&[C], &[A, B]);
    written(&mut story, B, &[other]);
    story.kill(&[A]);
    story.make_survivor(B);
    let first = written(&mut story, B, &[point]);
    story.kill(&[B]);
    story.make_survivor(C);
    let second = written(&mut story, C, &[point]);
    make_whole(&mut story);
    assert_eq!(shown(&mut story, A, point), second);
    assert!(first.0 < second.0);
    story.end();
}

/// C shows a saved write that no gateway gets, and restarts. As a survivor it writes the same point. Says whether that wins.
fn replaces_what_it_once_showed(restart: fn(&mut Story)) -> bool {
    let mut story = Story::steady(Setup::default(), 0);
    let point = story.recipe(0);
    story.part(&[A, B, C], &[G1, G2]);
    let saved = written(&mut story, C, &[point]);
    story.within(100, |story| story.shown_at(C) == saved.1);
    story.wait(100);
    story.kill(&[A, B]);
    restart(&mut story);
    story.reconnect();
    story.make_survivor(C);
    let ours = written(&mut story, C, &[point]);
    story.start_all();
    // The audit judges each of these readings.
    for _ in 0..500 {
        story.wait(10);
        story.shown_at(C);
    }
    let last = [A, B, C].map(|at| shown(&mut story, at, point));
    assert!(last == [ours; 3] || last == [saved; 3], "{last:?}");
    assert_eq!(story.times(Path::WriteConflict) > 0, last[0] == saved);
    story.end();
    last[0] == ours
}

#[test]
fn a_restarted_survivors_write_replaces_one_that_only_its_disk_remembers() {
    assert!(replaces_what_it_once_showed(|story| story.restart(&[C])));
}

#[test]
fn a_survivors_write_replaces_one_that_it_has_lost_if_a_gateway_remembers_how_far_its_disk_had_come()
 {
    assert!(replaces_what_it_once_showed(|story| {
        story.reconnect();
        story.wait(2_000);
        story.restart_with(C, Damage::Empty);
    }));
}

/// The two that were away might as well have saved it after the survivor's.
#[test]
fn a_survivors_write_gives_way_to_one_that_it_showed_and_then_lost_with_its_disk() {
    assert!(!replaces_what_it_once_showed(|story| story.restart_with(C, Damage::Empty)));
}

#[test]
fn a_survivors_write_replaces_one_that_it_has_seen_since_it_lost_its_disk_unheard() {
    let mut story = Story::steady(Setup::default(), 0);
    let point = story.recipe(0);
    story.part(&[A, B, C], &[G1, G2]);
    written(&mut story, C, &[point]);
    story.restart_with(C, Damage::Empty);
    story.wait(5_000);
    let saved = written(&mut story, A, &[point]);
    story.within(1_000, |story| story.shown_at(C) == saved.1);
    story.kill(&[A, B]);
    story.reconnect();
    story.make_survivor(C);
    let ours = written(&mut story, C, &[point]);
    make_whole(&mut story);
    assert_eq!([A, B, C].map(|at| shown(&mut story, at, point)), [ours; 3]);
    story.end();
}

#[test]
fn a_survivor_that_never_caught_up_replaces_what_it_has_seen_and_gives_way_to_what_it_lost_unheard()
{
    let mut story = Story::steady(Setup::default(), 0);
    let [seen, lost] = [0, 1].map(|nth| story.recipe(nth));
    let station = story.world.line().catalog.find("T1-HS").unwrap();
    let in_use = written(&mut story, C, &[station]);
    story.wait(1_000);
    story.part(&[A, B, C], &[G1, G2]);
    let unheard = written(&mut story, C, &[lost]);
    story.kill(&[A, B]);
    story.restart_with(C, Damage::Empty);
    story.reconnect();
    story.make_survivor(C);
    story.wait(1_000);
    assert_eq!(story.outputs(G1)[baton_sim::STATION], (in_use.1.unwrap() / 1_000.0) as f32);
    written(&mut story, C, &[seen]);
    let ours = written(&mut story, C, &[station, seen, lost]);
    make_whole(&mut story);
    assert_eq!([station, seen, lost].map(|it| shown(&mut story, A, it)), [ours, ours, unheard]);
    story.end();
}

#[test]
fn a_valve_stays_where_a_survivor_has_put_it_while_that_copy_is_away() {
    let (mut story, cut) = undone_halts::surviving_without(&[]);
    let valve_after = |story: &mut Story, millis| {
        story.wait(millis);
        story.outputs(G1)[baton_sim::STATION]
    };
    let saved = valve_after(&mut story, 2_000);
    let station = story.world.line().catalog.find("T1-HS").unwrap();
    written(&mut story, A, &[station]);
    let put = valve_after(&mut story, 500);
    assert_ne!(put, saved);
    let down = story.kill(&[A]);
    story.heal(cut);
    let [at_first, meanwhile] = [4_000, 6_000].map(|it| valve_after(&mut story, it));
    story.heal(down);
    assert_eq!([at_first, meanwhile, valve_after(&mut story, 8_000)], [put; 3]);
    story.end();
}
