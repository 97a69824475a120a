//! Real devices take time to answer, and come and go.

use std::cell::RefCell;
use std::rc::Rc;

use baton_lease::Rejection;
use baton_line::{Message, Record};
use baton_model::Outcome;
use baton_model::Takeover::Fence;
use baton_sim::{Device, PUMP};

use super::*;

impl Story {
    /// A device of G1 is out of reach for an instant, in which these actuators move. G1 reads it
    /// back at its next scan.
    pub(super) fn find_at_g1(&mut self, device: Device, moves: &[(usize, f32)]) {
        let lost = self.inject(Fault::DeviceLost(gateway(G1), device));
        for &(position, value) in moves {
            self.world.move_by_hand(gateway(G1), position, value);
        }
        self.heal(lost);
    }

    /// A dies while G1 has a write of its in flight.
    fn kill_a_with_a_write_stuck_at_g1(&mut self) -> Vec<FaultId> {
        let stuck = self.inject(Fault::DeviceStall(G1));
        self.kill(&[A]);
        stuck
    }
}

#[test]
fn no_gateway_obeys_a_successor_while_one_has_an_older_write_in_flight() {
    for phase in 0..8 {
        let mut story = Story::of(3, Fence);
        story.wait(37 * phase);
        let old = story.epoch();
        let stuck = story.kill_a_with_a_write_stuck_at_g1();
        story.within(2_000, |story| story.world.permit(gateway(G1)).is_none());
        // The longest timeout that a device may be given.
        story.wait(400);
        assert_eq!(story.epoch(), old);

        story.heal(stuck);
        story.wait(20);
        assert_eq!(story.holder(), Some(B));
        let new = story.epoch();
        story.wait(2_000);
        assert_eq!(story.epoch(), new, "the wait was held against the successor");
        story.end();
    }
}

#[test]
fn a_write_is_permitted_only_while_the_promises_behind_it_stand() {
    let mut story = Story::of(3, Fence);
    let old = story.epoch();
    story.kill_a_with_a_write_stuck_at_g1();
    story.wait(5);
    let until = story.world.permit(gateway(G1)).unwrap();
    story.within(3_000, |story| story.epoch() != old);
    assert!(story.world.time_at(gateway(G1)).unwrap() > until);
    story.wait(1_000);
    assert!(story.commands(G1).all(|(_, epoch)| epoch == old));
    assert!(story.commands(G2).any(|(_, epoch)| epoch > old));
    story.end();
}

#[test]
fn a_successor_that_does_not_wait_to_see_its_fence_is_rejected() {
    let mut story = Story::of(3, Fence);
    let last_command = Rc::new(RefCell::new(None));
    let wiretap = Rc::clone(&last_command);
    story.world.forge(move |plane, bytes| {
        if let (Plane::Lease, Ok(Message::Command(command))) = (plane, postcard::from_bytes(bytes))
        {
            wiretap.replace(Some(command));
        }
    });
    story.kill_a_with_a_write_stuck_at_g1();
    story.within(3_000, |story| story.holder() == Some(B));

    // B has outwaited A's lease and drives G2. It sends G1 the like, for the scan that its lease quotes.
    let mut command = last_command.take().unwrap();
    let mut quotes = command.proof.certificate.body.quotes.iter();
    command.proof.scan = quotes.find(|quote| quote.gateway == gateway(G1)).unwrap().stamp;
    story.world.slip_in(B, G1, Message::Command(command));
    story.wait(2);
    assert!(story.commands(G1).all(|(_, epoch)| epoch.owner() == copy(A)));
    let is_unsettled = |r: &Record| matches!(r, Record::Rejected { why: Rejection::Unsettled, .. });
    assert_eq!(story.count(is_unsettled), 1);
    story.end();
}

#[test]
fn complaints_made_behind_a_hidden_fence_are_not_held_against_the_successor() {
    let mut story = Story::of(3, Fence);
    let stuck = story.kill_a_with_a_write_stuck_at_g1();
    story.wait(1_100);
    story.heal(stuck);
    story.cut(&[B], &[G1]);
    story.wait(300);
    story.reconnect();
    story.wait(1_000);
    let epochs = story.commands(G2).map(|(_, epoch)| epoch).filter(|e| e.owner() != copy(A));
    assert_eq!((epochs.min(), story.holder()), (Some(story.epoch()), Some(B)));
    story.end();
}

#[test]
fn a_dose_that_an_interlock_cuts_short_ends_even_if_that_command_never_leaves() {
    let amendments = &[("actions = true", "actions = true, interlocks = ['FT > 90']")];
    let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
    story.begin_dose();
    story.wait_until_after_a_command(50);
    assert_eq!(story.pump(), 100.0);

    story.inject(Fault::DeviceStall(G1));
    story.world.set_sensor("T1-FT", 95.0);
    story.forget();
    story.within(100, |story| story.commands(G1).count() == 1);
    assert_eq!(story.pump(), 0.0);
    story.end();
}

#[test]
fn a_gateway_with_an_older_write_in_flight_does_not_cosign() {
    let mut story = Story::without_a_majority();
    story.grant(C);
    story.wait(1_000);
    let (first, stuck) = (story.epoch(), story.inject(Fault::DeviceStall(G1)));
    assert!(first.is_token() && first.owner() == copy(C));
    story.grant(B);
    story.wait(2_000);
    assert_eq!(story.epoch(), first);
    assert_eq!(story.lease_status(B).lease_left, None);
    story.heal(stuck);
    story.wait(300);
    assert_eq!(Some(story.epoch()), first.next_token_for(copy(B)));
    story.end();
}

#[test]
fn control_goes_on_from_where_a_returning_device_has_its_valve_and_ends_its_dose() {
    // A command that is held up was computed before the device was found, and arrives after.
    for (phase, is_held_up) in (0..100).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut story = Story::of(3, Fence);
        if is_held_up {
            story.wait_until_after_a_command(90);
            story.clog(&[A], &[G1]);
            story.wait(15);
        } else {
            story.wait(phase);
        }
        story.find_at_g1(Device::Valves, &[(VALVE, 61.0)]);
        story.find_at_g1(Device::Pump, &[(PUMP, 80.0)]);
        if is_held_up {
            story.wait(40 + phase);
            story.reconnect();
        }
        story.wait(300);
        assert_eq!(story.outputs(G1), [61.0, 0.0, 0.0], "{phase} ms, held up: {is_held_up}");
        story.end();
    }
}

#[test]
fn a_device_that_missed_the_safe_state_is_given_it_when_it_returns() {
    let mut story = Story::without_a_majority();
    story.wait(3_000);
    story.find_at_g1(Device::Valves, &[(VALVE, 37.0)]);
    story.wait(100);
    assert_eq!(story.outputs(G1), [0.0; 3]);
    story.end();
}

#[test]
fn a_device_that_missed_the_safe_state_keeps_it_though_a_holder_has_returned_first() {
    let mut story = Story::without_a_majority();
    let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Valves));
    story.wait(3_000);
    story.reconnect();
    story.wait(2_000);
    assert!(story.holder().is_some());
    assert_eq!(story.outputs(G1), AT_REST);

    // The retreat has waited for the device, and is made as soon as it has been read back.
    story.heal(lost);
    story.within(100, |story| story.outputs(G1) != AT_REST);
    for _ in 0..500 {
        assert_eq!(story.outputs(G1), [0.0; 3]);
        story.wait(1);
    }
    story.end();
}

#[test]
fn a_dose_for_a_device_that_is_out_of_reach_is_refused() {
    let mut story = Story::of(3, Fence);
    story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.wait(100);
    assert_eq!(story.doses_and_outcome(1), (0, Some(Outcome::Refused)));
    story.end();
}

/// Each scan finds the valve, so the loop goes on, and each command misses it. That is no bump of the start's.
#[test]
fn a_loop_that_starts_beside_a_flapping_valve_moves_it_only_by_what_it_has_integrated() {
    let mut story = Story::cold(Setup::default());
    story.inject(Fault::Network(Conditions { latency: ms(10), ..QUIET }));
    for _ in 0..800 {
        story.find_at_g1(Device::Valves, &[]);
        story.wait(5);
    }
    let missed = story.outputs(G1)[baton_sim::VALVE];
    story.wait(300);
    let moved = story.outputs(G1)[baton_sim::VALVE] - missed;
    assert!((1.0..3.0).contains(&moved), "it moved by {moved}");
    story.end();
}
