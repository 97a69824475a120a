//! On a quick network, neither a loss nor a takeover costs a cycle.

use baton_line::Record;

use super::bad_networks::Network::{self, Healthy, Lossy};
use super::bad_networks::line;
use super::*;

const ON_TIME: Duration = ms(120);
const A_CYCLE_LOST: Duration = ms(200);

/// A line that has been driven for ten seconds, at any phase of its cycle.
fn young_line(network: Network, seed: u64) -> Story {
    let mut story = line(network, Takeover::Fence, seed);
    story.wait(5_500);
    story
}

#[test]
fn a_holder_that_dies_early_in_a_cycle_is_replaced_before_the_next_scan() {
    let mut story = young_line(Healthy, 0);
    story.until(Path::CommandReady);
    story.wait(50);
    story.inject(Fault::PowerCut(A));
    story.wait(1_000);
    assert!(story.gap() < ms(102), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_holder_that_loses_its_gateways_one_by_one_costs_no_cycle() {
    over_seeds(12, |apart| {
        let mut story = young_line(Healthy, apart);
        story.until(Path::CommandReady);
        story.wait(95);
        story.part(&[A], &[G2]);
        story.wait(7 + apart * 2);
        story.part(&[A], &[G1, G3, G4]);
        story.wait(1_000);
        assert!(story.gap() < A_CYCLE_LOST, "{apart}: {:?}", story.gap());
        story.end();
    });
}

#[test]
fn a_needless_takeover_loses_no_cycle_and_cuts_no_dose() {
    let elections = over_seeds(20, |phase| {
        let mut story = young_line(Healthy, phase);
        story.world.dose_for(copy(C), gateway(G1), 1, ms(1_000));
        story.wait(300);
        story.until(Path::CommandReady);
        story.wait(phase * 5);
        story.inject(Fault::Stall(A, None));
        story.wait(50);
        story.reconnect();
        story.wait(1_500);
        assert_eq!(story.count(|it| matches!(it, Record::ActionEnded { cut: None, .. })), 1);
        assert!(story.gap() < A_CYCLE_LOST, "{phase}: {:?}", story.gap());
        let elections = story.elections();
        story.end();
        elections
    });
    assert_eq!(elections.into_iter().max(), Some(1));
}

#[test]
fn a_holder_that_is_often_a_little_late_is_allowed_to_be_much_later() {
    let mut story = young_line(Healthy, 0);
    for stall in [9, 9, 9, 30] {
        story.until(Path::CommandReady);
        story.wait(99);
        story.inject(Fault::Stall(A, None));
        story.wait(stall);
        story.reconnect();
        story.wait(2_000);
    }
    assert_eq!(story.elections(), 0);
    story.end();
}

#[test]
fn a_network_that_loses_a_tenth_leaves_the_cycles_on_time() {
    let mut story = young_line(Lossy, 0);
    story.wait(60_000);
    for gateway in story.gateways() {
        let times = Vec::from_iter(story.commands(gateway).map(|(t, _)| t));
        let late = times.windows(2).filter(|it| it[1] - it[0] > ON_TIME).count();
        assert!(late * 200 < times.len(), "{late} of {}", times.len());
    }
    assert!(story.gap() < A_CYCLE_LOST && story.elections() == 0);
    story.end();
}

#[test]
fn a_takeover_on_a_network_that_loses_a_tenth_costs_no_cycle() {
    over_seeds(60, |seed| {
        let mut story = young_line(Lossy, seed);
        story.inject(Fault::PowerCut(story.owner()));
        story.wait(1_000);
        assert!(story.gap() < A_CYCLE_LOST, "seed {seed}: {:?}", story.gap());
        story.end();
    });
}

#[test]
fn a_holder_that_dies_with_its_answer_to_the_lookout_on_the_way_is_still_replaced() {
    over_seeds(20, |phase| {
        let mut story = young_line(Healthy, phase);
        story.until(Path::CommandReady);
        story.wait(60);
        let slow = story.clog(&[A], &[G1]);
        story.wait(7);
        story.inject(Fault::PowerCut(A));
        story.wait(phase * 3);
        story.heal(slow);
        story.wait(1_000);
        assert!(story.longest_wait_at(G1) < A_CYCLE_LOST, "{phase}: {:?}", story.gap());
        story.end();
    });
}

#[test]
fn a_holder_that_dies_early_in_a_cycle_is_missed_before_the_next_scan_on_a_lossy_network_too() {
    let were_on_time = over_seeds(24, |seed| {
        let mut story = young_line(Lossy, seed);
        story.until(Path::CommandReady);
        story.wait(40);
        story.inject(Fault::PowerCut(story.owner()));
        story.forget();
        story.until(Path::Claimed);
        let is_on_time = story.world.now() - story.since < ON_TIME - ms(40);
        story.wait(1_000);
        story.end();
        is_on_time
    });
    assert!(were_on_time.iter().filter(|&&it| it).count() > 12, "{were_on_time:?}");
}

#[test]
fn a_scan_that_comes_while_the_state_is_on_its_way_draws_no_hold() {
    over_seeds(60, |seed| {
        let mut story = young_line(Lossy, seed);
        story.until(Path::CommandReady);
        story.wait(40);
        story.inject(Fault::PowerCut(story.owner()));
        story.wait(1_000);
        assert_eq!(story.count(|it| matches!(it, Record::Hold { .. })), 0, "seed {seed}");
        story.end();
    });
}
