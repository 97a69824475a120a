//! A wait for a core passes neither for a death nor for loss, and a dead peer costs no more than a live one.

use super::at_rest::{messages_a_second, resting_line};
use super::*;

fn hold_up(story: &mut Story, nodes: &[NodeId], millis: u64) {
    let stalls = story.inject_at(nodes, |it| Fault::Stall(it, None));
    story.wait(millis);
    story.heal(stalls);
}

/// Runs until G1's devices have just been commanded.
fn wait_for_a_write(story: &mut Story) {
    let last = story.writes(G1).next_back();
    story.within(200, |story| story.writes(G1).next_back() != last);
}

fn is_at_rest(story: &mut Story) -> bool {
    messages_a_second(story) <= 340
}

#[test]
fn a_holder_that_reads_a_scan_and_its_repeat_at_once_leaves_its_line_at_rest() {
    over_seeds(12, |seed| {
        let mut story = resting_line(seed);
        // One of these scans is the spares' too.
        for _ in 0..3 {
            wait_for_a_write(&mut story);
            story.wait(97);
            hold_up(&mut story, &[A], 9 + seed);
        }
        story.wait(2_000);
        assert!(is_at_rest(&mut story), "{seed}");
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_gateway_that_oversleeps_does_not_make_the_network_seem_lossy() {
    let messages_in_a_takeover = |seed, late_ms| {
        let mut story = resting_line(seed);
        story.kill(&[story.spare(G1)]);
        story.wait(3_000);
        wait_for_a_write(&mut story);
        story.wait(90);
        let writer = story.writer(G1);
        hold_up(&mut story, &[writer], late_ms);
        story.wait(2_000);
        story.world.take_traffic(Plane::Lease);
        story.kill(&story.machine_of(story.writer(G2)));
        story.wait(1_500);
        story.world.take_traffic(Plane::Lease).messages
    };
    over_seeds(6, |seed| {
        let [prompt, late] = [0, 80].map(|late_ms| messages_in_a_takeover(seed, late_ms));
        assert!(late <= prompt * 11 / 10, "{seed}: {late} against {prompt}");
    });
}

#[test]
fn a_dead_machine_soon_costs_no_more_messages_than_it_did_alive() {
    over_seeds(12, |seed| {
        let mut story = resting_line(seed);
        story.inject_at(&story.machine_of(story.writer(G1)), Fault::PowerCut);
        story.wait(300);
        story.world.take_traffic(Plane::Lease);
        story.wait(2_000);
        let messages = story.world.take_traffic(Plane::Lease).messages / 2;
        assert!(messages <= 340, "{seed}: {messages}");
        story.end_undisturbed(seed);
    });
}

#[test]
fn the_holder_of_two_copies_that_are_left_is_not_replaced_for_having_been_late() {
    over_seeds(30, |seed| {
        let mut story = resting_line(seed);
        story.inject_at(&story.machine_of(story.writer(G1)), Fault::PowerCut);
        story.wait(seed * 20);
        hold_up(&mut story, &[A], 60 + seed * 7);
        story.wait(2_000);
        assert_eq!(story.elections(), 0, "{seed}");
        story.end();
    });
}

#[test]
fn it_is_replaced_in_time_if_its_gateways_no_longer_hear_it() {
    over_seeds(12, |seed| {
        let mut story = resting_line(seed);
        story.go_without(C);
        story.forget();
        story.cut(&[A], &story.gateways());
        story.wait(2_000);
        assert_eq!(story.holder(), Some(B), "{seed}");
        assert!(story.gap_at_devices() < ms(450), "{seed}: {:?}", story.gap_at_devices());
        story.end();
    });
}
