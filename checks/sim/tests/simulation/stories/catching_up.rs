//! Copies that start, and have to catch up.

use baton_points::{Error, Quality, Standing, Waiting};

use super::clients::*;
use super::*;

/// A line of 50,000 points.
fn full(catch_up_rate: Option<u32>) -> Setup {
    Setup { catch_up_rate, displayed_sensors: 22_998, changes_per_scan: 1, ..with_points(4_000) }
}

/// The same, with 5,000 changes a second, and a version of its own for every written point.
fn busy(setup: Setup) -> Story {
    let mut story = Story::serving(setup);
    story.world.set_changes_per_scan(250);
    for point in story.world.writable_points() {
        story.write(A, &[point]).1.unwrap();
    }
    story
}

#[track_caller]
fn assert_has_every_sensor(story: &mut Story, node: NodeId) {
    let sensors = story.sensors();
    let readings = story.world.look(copy(node), &sensors).unwrap();
    assert_eq!(readings.iter().filter(|reading| reading.quality != Quality::Good).count(), 0);
}

#[test]
fn a_copy_answers_nothing_until_it_has_fetched_all_points_at_the_catch_up_rate() {
    let mut story = busy(full(Some(18_000)));
    story.restart_with(C, Damage::Empty);
    story.wait(2_700);
    let status = story.status(C);
    assert_eq!(status.waiting, Some(Waiting::Fetching));
    assert!((40_000..=18 * 2_700).contains(&status.fetched));
    assert_eq!(story.read(C, story.recipe(0)), Err(Error::CatchingUp));
    assert_eq!(story.write(C, &[story.recipe(0)]).1, Err(Error::CatchingUp));

    story.part(&[C], &[A, B]);
    let value = story.save(A);
    story.reconnect();
    assert!(story.expect(C, Standing::Serving) < ms(300));
    assert_eq!(story.shown(C), (value, Quality::Good));
    assert_has_every_sensor(&mut story, C);
    story.end();
}

#[test]
fn without_a_limit_catching_up_waits_for_no_timer_and_fetches_each_point_once() {
    let mut story = busy(full(None));
    story.world.take_traffic(Plane::Points);
    story.restart_with(C, Damage::Empty);
    assert!(story.expect(C, Standing::Serving) < ms(20));
    assert_has_every_sensor(&mut story, C);
    let traffic = story.world.take_traffic(Plane::Points);
    assert!(traffic.payload() < 46_000 * 7 + 4_000 * 30, "{traffic:?}");
    assert_eq!(traffic.most_fragments, 1);
    story.end();
}

#[test]
fn catching_up_finishes_on_a_congested_network_if_the_budget_allows() {
    let mut story = busy(Setup { display_rate: TEN_BUDGETS, ..full(Some(18_000)) });
    story.inject(Fault::Network(STRAINED));
    story.restart_with(C, Damage::Empty);
    assert!(story.expect(C, Standing::Serving) < ms(5_000));
    assert_has_every_sensor(&mut story, C);
    story.end();
}

#[test]
fn on_a_congested_network_a_copy_has_its_vote_within_two_seconds_and_the_sensors_within_its_budget()
{
    let mut story = busy(full(Some(18_000)));
    story.inject(Fault::Network(STRAINED));
    story.restart(&[C]);
    let began = story.world.now();
    story.within(2_000, |story| story.readiness(C) == baton_lease::Readiness::Voting);
    story.expect(C, Standing::Serving);
    // 230 kB take 6.7 s when a tenth of both receipts and pages is lost, and twice that at half pay.
    story.wait(15_000 - (story.world.now() - began).as_millis() as u64);
    let sensors = story.sensors();
    assert!(story.world.look(copy(C), &sensors).unwrap().iter().all(|r| r.value.is_some()));
    story.end();
}

#[test]
fn on_an_overloaded_network_a_copy_serves_first_and_fetches_sensors_at_a_trickle() {
    let mut story = Story::serving(full(None));
    let value = story.save(A);
    let overload = story.inject(Fault::Network(Conditions { loss: 0.25, ..STRAINED }));
    story.restart_with(C, Damage::Empty);
    story.expect(C, Standing::Serving);
    assert_eq!(story.shown(C).0, value);
    let last_sensor = story.world.line().catalog.ids().last().unwrap();
    assert_eq!(story.read(C, last_sensor).unwrap().quality, Quality::Bad);

    story.heal(overload);
    story.wait(3_000);
    assert_has_every_sensor(&mut story, C);
    story.end();
}

#[test]
fn after_a_blackout_an_overloaded_network_does_not_keep_the_line_waiting_for_its_sensors() {
    let mut story = Story::serving(full(None));
    let value = story.save(A);
    let overload = story.inject(Fault::Network(Conditions { loss: 0.25, ..FAST }));
    story.blackout();
    story.start_all();
    story.wait(3_000);
    let mut serving = story.copies();
    serving.retain(|&node| story.status(node).standing == Standing::Serving);
    assert!(serving.len() >= 2, "{serving:?}");
    assert!(serving.iter().all(|&node| story.shown(node).0 == value));

    story.heal(overload);
    story.wait(3_000);
    for node in [A, B, C] {
        assert_has_every_sensor(&mut story, node);
    }
    story.end();
}

#[test]
fn catching_up_finishes_without_a_dead_gateways_points() {
    let mut story = Story::serving(small(3));
    story.kill(&[G2, C]);
    story.start(&[C]);
    story.expect(C, Standing::Serving);
    assert_eq!(story.read(C, story.world.point("T1-FT")).unwrap().quality, Quality::Good);
    let reading = story.read(C, story.world.point("T2-FT")).unwrap();
    assert_eq!((reading.value, reading.version, reading.quality), (None, None, Quality::Stale));
    assert_eq!(reading.last_known, story.read(A, story.world.point("T2-FT")).unwrap().value);
    story.end();
}

#[test]
fn a_blackout_loses_no_saved_write() {
    for copies in 3..=5 {
        let mut story = Story::serving(small(copies));
        let value = story.save(A);
        story.blackout();
        story.start_all();
        story.expect_all(Standing::Serving);
        story.assert_that_all_show(value);
        story.end();
    }
}

/// After a blackout, C does not come back. Returns the value that was saved before it.
fn one_copy_short() -> (Story, f64) {
    let mut story = Story::serving(small(3));
    let value = story.save(A);
    story.blackout();
    story.start(&[A, B, G1, G2]);
    (story, value)
}

#[test]
fn a_strict_line_waits_for_the_missing_copy() {
    let (mut story, _) = one_copy_short();
    assert_eq!(story.expect_stuck(A), Waiting::Copies(ids(&[C])));
    story.start(&[C]);
    story.expect_all(Standing::Serving);
    story.end();
}

#[test]
fn a_copy_that_cannot_sync_what_it_fetched_is_not_serving() {
    let mut story = Story::serving(small(3));
    story.restart_with(C, Damage::Empty);
    let full = story.inject(Fault::DiskFull(C));
    assert_eq!(story.expect_stuck(C), Waiting::Disk);
    story.heal(full);
    story.expect(C, Standing::Serving);
    story.end();
}

/// D's answers are held up for seconds, and go on arriving after it has died and all else is quick again.
/// Each shows a long round trip. Until C has its snapshot there is no majority.
fn catch_up_beside_a_dead_copys_late_messages(leader: Option<NodeId>, phase: u64) -> Duration {
    let mut story = Story::serving(Setup { copies: 4, ..with_points(200) });
    for point in story.world.writable_points() {
        story.write(A, &[point]).1.unwrap();
    }
    if let Some(it) = leader {
        story.lead_from(it);
    }
    story.wait(phase * 23);
    let links = Links { from: vec![D], to: vec![A, B], only: Some(Plane::Points) };
    let queue = story.inject(Fault::Delay(links, ms(2_500)));
    let cut = story.cut(&[A, B, C], &[A, B]);
    for _ in 0..24 {
        story.world.write(copy(A), &[story.recipe(0)]);
        story.world.write(copy(B), &[story.recipe(0)]);
        story.wait(100);
    }
    story.kill(&[D]);
    story.heal([queue, cut].concat());
    story.wait(300);
    story.restart_with(C, Damage::Empty);
    let took = story.expect(C, Standing::Serving);
    story.end();
    took
}

#[test]
fn late_answers_from_a_queue_that_has_gone_do_not_hold_up_a_snapshot() {
    for leader in [None, Some(A), Some(B), Some(C), Some(D)] {
        let took =
            over_seeds(12, |phase| catch_up_beside_a_dead_copys_late_messages(leader, phase));
        assert!(took.iter().all(|&it| it < ms(200)), "led by {leader:?}, it took {took:?}");
    }
}

#[test]
fn a_line_comes_back_from_a_blackout_beside_a_full_disk() {
    for full in [A, B, C] {
        let mut story = Story::serving(small(3));
        let value = story.save(A);
        story.blackout();
        story.inject(Fault::DiskFull(full));
        story.start_all();
        story.within(2_000, |story| story.holder_at(G1).is_some() && story.times(Path::Leased) > 1);
        let sound = story.next_after(full);
        story.expect(sound, Standing::Serving);
        assert_eq!(story.shown(sound).0, value);
        story.save(sound);
        story.end();
    }
}
