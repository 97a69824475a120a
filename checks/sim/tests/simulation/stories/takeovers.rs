use super::*;

fn in_both_modes(gateways: u8, tell: impl Fn(Story)) {
    for takeover in [Takeover::Wait, Takeover::Fence] {
        tell(Story::driven(Setup { takeover, gateways, ..Setup::default() }));
    }
}

fn ends_with_a_successor_at_g2_alone(story: Story) {
    let holders = [story.holder_at(G1), story.holder_at(G2)];
    story.end();
    assert!(matches!(holders, [None, Some(B | C)]), "{holders:?}");
}

#[test]
fn a_command_that_stalls_between_check_and_send_is_rejected_after_the_takeover() {
    in_both_modes(2, |mut story| {
        assert_eq!(story.until(Path::CommandReady), A);
        let stall = story.inject(Fault::Stall(A, None));
        story.wait(3_000);
        story.heal(stall);
        story.wait(100);
        assert!(story.times(Path::RejectedStaleEpoch) > 0);
        assert_eq!(story.holder_at(G1), Some(B));
        story.end();
    });
}

#[test]
fn a_holder_whose_clock_stands_still_is_stopped_by_the_gateways_clock() {
    in_both_modes(2, |mut story| {
        story.inject(Fault::ClockRate(A, -100));
        story.part(&[A, G1], &[B, C, G2]);
        story.wait(3_000);
        assert!(story.times(Path::RejectedLeaseExpired) > 0);
        ends_with_a_successor_at_g2_alone(story);
    });
}

#[test]
fn the_slowest_gateway_stops_before_the_fastest_voters_are_free() {
    // The old holder's last command may fall anywhere in the last cycle of its lease.
    for delay in (0..300).step_by(20) {
        let mut story = Story::driven(Setup::default());
        story.inject_at(&[A, G1], |node| Fault::ClockRate(node, -10));
        story.inject_at(&[B, C], |node| Fault::ClockRate(node, 10));
        story.wait(1_000 + delay);
        story.part(&[A, G1], &[B, C, G2]);
        story.wait(2_000);
        ends_with_a_successor_at_g2_alone(story);
    }
}

#[test]
fn voters_that_missed_a_gateways_last_stamps_still_outwait_it() {
    for (missed, delay) in
        [100, 200, 400].into_iter().flat_map(|missed| (0..15).map(move |step| (missed, step * 20)))
    {
        let mut story = Story::driven(Setup::default());
        story.inject_at(&[A, G1], |node| Fault::ClockRate(node, -10));
        story.inject_at(&[B, C], |node| Fault::ClockRate(node, 10));
        story.wait(1_000 + delay);
        story.cut(&[G1], &[B, C]);
        story.wait(missed);
        story.part(&[A, G1], &[B, C, G2]);
        story.wait(2_000);
        ends_with_a_successor_at_g2_alone(story);
    }
}

#[test]
fn a_gateway_that_slept_through_a_takeover_does_not_obey_the_old_holder_on_waking() {
    let mut story = Story::driven(Setup::default());
    story.inject(Fault::ClockRate(A, -100));
    story.part(&[A, G1], &[B, C, G2]);
    let sleep = story.inject(Fault::Suspend(G1));
    story.wait(3_000);
    story.heal(sleep);
    story.wait(500);
    ends_with_a_successor_at_g2_alone(story);
}

#[test]
fn a_claimant_that_the_gateways_stop_hearing_makes_way_in_time() {
    for moment in [Path::ElectedHolderFailed, Path::Leased] {
        in_both_modes(2, |mut story| {
            let stall = story.inject(Fault::Stall(A, None));
            let claimant = story.until(moment);
            story.cut(&[claimant], &[G1, G2]);
            story.heal(stall);
            story.wait(2_500);
            assert!(story.holder_at(G1).is_some_and(|holder| holder != claimant));
            story.end();
        });
    }
}

#[test]
fn a_claimant_that_stops_hearing_its_voters_makes_way_in_time() {
    in_both_modes(2, |mut story| {
        let stall = story.inject(Fault::Stall(A, None));
        let claimant = story.until(Path::ElectedHolderFailed);
        story.cut(&[A, B, C], &[claimant]);
        story.heal(stall);
        story.wait(2_500);
        assert!(story.holder_at(G1).is_some_and(|holder| holder != claimant));
        story.end();
    });
}

#[test]
fn a_gateway_that_has_just_died_does_not_hold_up_the_rescue_of_another() {
    in_both_modes(3, |mut story| {
        story.inject(Fault::PowerCut(G3));
        story.wait(200);
        story.part(&[A], &[G2]);
        story.wait(3_000);
        assert!(story.holder_at(G2).is_some_and(|holder| holder != A));
        story.end();
    });
}

#[test]
fn a_holder_that_keeps_one_gateway_of_three_is_not_waited_out() {
    in_both_modes(3, |mut story| {
        story.part(&[A], &[G1, G2]);
        story.wait(1_000);
        assert!(story.holder_at(G1).is_some_and(|holder| holder != A));
        story.end();
    });
}

#[test]
fn a_leaving_holder_carries_on_while_its_successor_is_slow_to_begin() {
    let mut story = Story::driven(Setup::default());
    story.inject(Fault::Terminate(copy(A)));
    let successor = story.until(Path::FenceSent);
    let stall = story.inject(Fault::Stall(successor, None));
    story.wait(120);
    story.heal(stall);
    assert_eq!(story.until(Path::Left), A);
    story.wait(300);
    assert!(story.holder_at(G1).is_some());
    story.end();
}

#[test]
fn no_successor_drives_while_an_older_write_may_still_leave_a_gateway() {
    let mut story = Story::driven(Setup { takeover: Takeover::Fence, ..Setup::default() });
    let in_flight = story.inject(Fault::DeviceStall(G1));
    story.inject(Fault::Kill(A));
    story.wait(600);
    assert_eq!([story.holder_at(G1), story.holder_at(G2)], [None, None]);
    story.heal(in_flight);
    story.wait(50);
    assert_eq!([story.holder_at(G1), story.holder_at(G2)], [Some(B), Some(B)]);
    story.end();
}
