//! What may fail without costing a cycle.

use baton_line::{Message, Record};
use baton_model::Takeover::Fence;

use super::bad_networks::Network::*;
use super::bad_networks::line;
use super::*;

const ON_TIME: Duration = ms(120);
const CYCLE_LOST: Duration = ms(200);

#[test]
fn the_one_link_between_the_holder_and_a_gateway_fails_in_either_direction_and_no_cycle_is_late() {
    for (seed, (from, to)) in (0..30).zip([(A, G1), (G1, A)].into_iter().cycle()) {
        let mut story = line(Quiet, Fence, seed);
        story.wait(100);
        story.cut(&[from], &[to]);
        story.wait(3_000);
        assert!(story.gap() < ON_TIME, "seed {seed}: {:?}", story.gap());
        assert_eq!(story.holder(), Some(B), "a copy that needs no relay should take the line");
        story.end();
    }
}

#[test]
fn a_gateway_is_driven_by_way_of_a_standby_for_as_long_as_no_copy_reaches_them_all() {
    let mut story = line(Quiet, Fence, 2);
    story.kill(&[B]);
    story.part(&[A], &[G1]);
    story.part(&[C, D, E], &[G2]);
    story.wait(20_000);
    assert_eq!((story.holder_at(G1), story.elections()), (Some(A), 0));
    assert!(story.gap() < ON_TIME, "{:?}", story.gap());
    story.end();
}

#[test]
fn an_hour_on_a_lossy_network_loses_no_cycle_and_moves_no_line() {
    over_seeds(60, |seed| {
        let mut story = line(Lossy, Fence, seed);
        story.wait(60_000);
        assert!(
            story.gap() < CYCLE_LOST && story.elections() == 0,
            "seed {seed}: {:?}",
            story.gap()
        );
        story.end();
    });
}

#[test]
fn a_holder_that_dies_on_a_quiet_network_is_replaced_in_time_for_that_very_cycle() {
    for seed in 0..30 {
        let mut story = line(Quiet, Fence, seed);
        story.wait(100);
        story.kill(&[A]);
        story.wait(1_000);
        assert!(story.gap() < ON_TIME, "seed {seed}: {:?}", story.gap());
        story.end();
    }
}

/// Stops the holder across a scan, so that its commands are about this late.
fn be_late(story: &mut Story, millis: u64) {
    story.wait(200);
    story.wait_until_after_a_command(90);
    let stall = story.inject(Fault::Stall(story.owner(), None));
    story.wait(8 + millis);
    story.heal(stall);
    story.wait(200);
}

#[test]
fn a_holder_that_is_replaced_only_for_being_late_costs_no_cycle() {
    for millis in (5..150).step_by(5) {
        let mut story = line(Quiet, Fence, millis);
        be_late(&mut story, millis);
        story.wait(1_000);
        assert!(story.gap() < ms(125), "{millis} ms late: {:?}", story.gap());
        story.end();
    }
}

#[test]
fn a_holder_on_a_crowded_machine_is_given_longer_but_is_still_replaced_within_the_cycle() {
    let mut story = line(Quiet, Fence, 0);
    for millis in [4, 12, 30, 45, 45, 45] {
        be_late(&mut story, millis);
    }
    assert_eq!(story.elections(), 0);
    let dead = story.kill(&[A]);
    story.wait(1_000);
    assert!(story.gap() < CYCLE_LOST, "{:?}", story.gap());

    // A quiet hour later, all that is forgotten.
    story.heal(dead);
    story.wait(3_601_000);
    story.forget();
    story.wait(200);
    story.kill(&[story.owner()]);
    story.wait(1_000);
    assert!(story.gap() < ON_TIME, "{:?}", story.gap());
    story.end();
}

#[test]
fn a_hiccup_that_comes_every_few_minutes_moves_the_line_only_the_first_time() {
    for millis in [15, 25, 40] {
        let mut story = line(Quiet, Fence, 0);
        for _ in 0..4 {
            be_late(&mut story, millis);
            story.wait(120_000);
        }
        assert_eq!(story.elections(), 1, "{millis} ms late");
        story.end();
    }
}

#[test]
fn a_late_holder_is_not_replaced_in_haste_while_a_dead_gateways_lease_would_have_to_be_waited_out()
{
    for after in (0..900).step_by(100) {
        let mut story = line(Quiet, Fence, after);
        story.kill(&[G4]);
        story.wait(after);
        be_late(&mut story, 40);
        story.wait(2_000);
        assert!(story.gap_at(G1) < CYCLE_LOST, "after {after} ms: {:?}", story.gap_at(G1));
        story.end();
    }
}

#[test]
fn a_relay_can_alter_neither_a_scan_nor_a_command() {
    for alters_scans in [true, false] {
        let mut story = line(Quiet, Fence, 0);
        story.world.forge(move |plane, bytes| {
            let mut message = postcard::from_bytes(bytes).ok().filter(|_| plane == Plane::Lease);
            match &mut message {
                Some(Message::RelayedScan(scan)) if alters_scans => {
                    scan.body.sample.inputs[0] += 1.0
                }
                Some(Message::RelayedCommand(command)) if !alters_scans => {
                    command.body.cause = None
                }
                _ => return,
            }
            *bytes = postcard::to_stdvec(&message.unwrap()).unwrap();
        });
        story.part(&[A], &[G1]);
        story.wait(50);
        story.forget();
        story.wait(500);
        assert_eq!((story.commands(G1).count(), story.holder_at(G2)), (0, Some(A)));
    }
}

#[test]
fn a_successors_first_command_goes_round_a_link_that_fails_just_after_its_fence() {
    for seed in 0..10 {
        let mut story = line(Busy, Fence, seed);
        story.wait(100);
        story.kill(&[A]);
        let is_fenced = |record: &Record| matches!(record, Record::WindowClosed { .. });
        story.within(1_000, |story| story.count(is_fenced) == 4);
        story.cut(&[B], &[G1]);
        story.wait(2_000);
        let (_, first) = story.commands(G1).find(|(_, epoch)| epoch.owner() != copy(A)).unwrap();
        assert_eq!(first.owner(), copy(B), "seed {seed}");
        assert!(story.gap() < ms(600), "seed {seed}: {:?}", story.gap());
        story.end();
    }
}
