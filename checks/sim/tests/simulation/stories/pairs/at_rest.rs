//! A line on which all is well says little, and that costs it nothing when something fails.

use super::*;

/// Four pairs and three copies, some time after the last news.
pub(super) fn resting_line(seed: u64) -> Story {
    let setup = Setup { gateways: 4, is_paired: true, ..Setup::default() };
    let mut story = Story::of_pairs(setup, Conditions::HEALTHY, seed);
    story.wait(6_000 + seed * 53 % 600);
    story.forget();
    story
}

pub(super) fn messages_a_second(story: &mut Story) -> usize {
    story.world.take_traffic(Plane::Lease);
    story.wait(6_000);
    story.world.take_traffic(Plane::Lease).messages / 6
}

#[test]
fn a_resting_line_sends_few_messages_besides_its_80_scans_and_commands() {
    let mut story = resting_line(0);
    let messages = messages_a_second(&mut story);
    assert!(messages <= 340, "{messages}");
    story.end();
}

#[test]
fn a_line_comes_to_rest_again_after_a_restart_of_any_node() {
    over_seeds(6, |seed| {
        let mut story = resting_line(seed);
        story.restart(&[[A, B, G1, story.spare(G1), G2, C][seed as usize]]);
        story.wait(25_000);
        let messages = messages_a_second(&mut story);
        assert!(messages <= 340, "{seed}: {messages}");
        story.end();
    });
}

#[test]
fn the_holder_of_a_resting_line_is_replaced_with_no_cycle_lost() {
    over_seeds(60, |seed| {
        let mut story = resting_line(seed);
        story.inject(Fault::PowerCut(A));
        story.wait(1_000);
        assert!(story.gap_at_devices() < ms(145), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_resting_spare_takes_over_with_no_cycle_lost() {
    over_seeds(60, |seed| {
        let mut story = resting_line(seed);
        story.inject_at(&story.machine_of(story.writer(G1)), Fault::PowerCut);
        story.wait(1_000);
        assert!(story.gap_at_devices() < ms(200), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_standby_that_a_resting_gateway_does_not_hear_still_hears_that() {
    let mut story = resting_line(0);
    story.cut(&[B], &story.gateways());
    for _ in 0..50 {
        story.wait(100);
        let status = story.world.lease_status(copy(B)).expect("it runs");
        assert!(status.gateways.iter().all(|it| it.is_some_and(|it| it.age < ms(1_100))));
    }
    story.end();
}

#[test]
fn a_standby_has_each_writers_last_stamp_while_that_rests() {
    for is_cut_from_the_holder in [false, true] {
        let mut story = resting_line(0);
        if is_cut_from_the_holder {
            story.cut(&[A], &[B]);
            story.wait(300);
        }
        for _ in 0..300 {
            story.wait(13);
            let [holders, standbys] = [A, B].map(|it| story.world.lease_status(copy(it)).unwrap());
            for writer in story.sections().into_iter().map(|it| gateway(story.writer(it)).index()) {
                let stamp =
                    |of: &baton_lease::Status| of.gateways[writer].unwrap().report.quote.stamp;
                assert!(stamp(&holders).since(stamp(&standbys)).unwrap() < ms(110));
            }
        }
        story.end();
    }
}

/// Every thread of every node waits up to so long for a core, and that comes on by degrees, as load does.
fn crowd(story: &mut Story, longest_ms: u64) {
    let mut lags = Vec::new();
    for quarter in 1..=4 {
        story.heal(lags);
        let lag = ms(longest_ms * quarter / 4);
        lags = story.inject_at(&story.nodes(), |node| Fault::Lag(node, None, lag));
        story.wait(2_000);
    }
}

#[test]
fn a_wait_for_a_core_does_not_pass_for_a_death() {
    over_seeds(12, |seed| {
        let mut story = resting_line(seed);
        crowd(&mut story, [20, 40, 80][seed as usize % 3]);
        story.wait(30_000);
        assert_eq!((story.elections(), story.switches()), (0, 0), "{seed}");
        story.end();
    });
}

#[test]
fn a_crowded_host_is_not_given_more_to_do() {
    let mut story = resting_line(0);
    let at_ease = messages_a_second(&mut story);
    crowd(&mut story, 40);
    let crowded = messages_a_second(&mut story);
    assert!(crowded <= at_ease * 3 / 2, "{crowded} against {at_ease}");
    story.end();
}
