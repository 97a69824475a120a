//! Writes that one client sends without waiting for answers.

use baton_points::Write;
use baton_sim::CallId;

use super::*;

fn send(story: &mut Story, at: NodeId, points: std::ops::Range<usize>) -> CallId {
    let sent = story.world.time_at_copy(copy(at));
    let points = Vec::from_iter(points.map(|it| story.recipe(it)));
    story.world.write_on(copy(at), &points, Write { sent, stream: Some(1), ..Write::default() })
}

#[test]
fn a_small_write_does_not_pass_the_large_one_before_it_whatever_is_lost_and_whoever_dies() {
    let saved = over_seeds(24, |seed| {
        let mut story = Story::steady(Setup { recipe_points: 400, ..Setup::default() }, seed);
        let [at, other] = [[A, B], [B, C], [C, A], [A, C], [B, A], [C, B]][seed as usize % 6];
        let calls = [0..400, 0..1, 1..2, 0..200, 0..1].map(|points| send(&mut story, at, points));
        if seed >= 6 {
            story.wait(seed / 6);
            story.kill(&[other]);
        }
        let answers = calls.map(|call| story.await_answer(call));
        let versions = Vec::from_iter(answers.iter().filter_map(|it| it.saved()));
        assert!(versions.is_sorted(), "{versions:?}");
        versions.len()
    });
    assert_eq!(saved, [5; 24]);
}

#[test]
fn a_row_of_writes_shares_one_wait_for_the_disks() {
    for at in [A, B, C] {
        let mut story = Story::steady(Setup { recipe_points: 16, ..Setup::default() }, 0);
        let stall = story.inject_at(&[A, B, C], Fault::DiskStall);
        let calls = Vec::from_iter((0..16).map(|point| send(&mut story, at, point..point + 1)));
        story.wait(150);
        story.heal(stall);
        let before = story.world.now();
        for call in calls {
            assert!(story.await_answer(call).saved().is_some());
        }
        let took = story.world.now() - before;
        assert!(took < ms(20), "{took:?}");
    }
}

#[test]
fn a_long_row_on_a_slow_and_lossy_network_is_saved_whole_and_in_order() {
    over_seeds(6, |seed| {
        let mut story = Story::steady(Setup { recipe_points: 8, ..Setup::default() }, seed);
        story.inject(Fault::Network(Conditions {
            loss: 0.02,
            latency: ms(35),
            ..Conditions::HEALTHY
        }));
        story.wait(3_000);
        let at = [A, B, C][seed as usize % 3];
        let calls = Vec::from_iter((0..40).map(|nth| {
            story.wait(nth as u64 % 3 * 30);
            send(&mut story, at, nth % 2..nth % 2 + 1)
        }));
        let versions = Vec::from_iter(calls.into_iter().map(|it| story.await_answer(it).saved()));
        assert!(versions[0].is_some() && versions.is_sorted(), "{versions:?}");
    });
}

#[test]
fn a_later_halt_does_not_cost_an_earlier_write_of_its_stream_its_stop() {
    for at in [A, B, C] {
        let mut story = unsaved_halts::running_on(Setup::default());
        let (interlock, command) = (story.recipe(0), story.world.point("T1-M.CMD"));
        let calls = [&[(interlock, 0.0), (command, 0.0)][..], &[(interlock, 9.0)]].map(|values| {
            let sent = story.world.time_at_copy(copy(at));
            let terms = Write { sent, stream: Some(1), ..Write::default() };
            story.world.write_values_on(copy(at), values, terms)
        });
        let versions = calls.map(|call| story.await_answer(call).saved());
        assert!(versions[0].is_some() && versions[0] < versions[1], "{versions:?}");
    }
}
