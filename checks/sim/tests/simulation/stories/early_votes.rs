//! A voter signs before its older promises end, and hearing a gateway may shorten them.
//! Both leave no slack, so these stories have the worst clocks and try every phase of a renewal.

use super::restarts::{ForgottenVote, with_a_forgotten_vote};
use super::*;

fn in_every_phase(tell: impl Fn(Story)) {
    for delay in (0..300).step_by(20) {
        let mut story = on_the_lease_plane(Story::driven(Setup::default()));
        story.inject_at(&[A, G1], |node| Fault::ClockRate(node, -10));
        story.inject_at(&[B, C], |node| Fault::ClockRate(node, 10));
        story.wait(1_000 + delay);
        tell(story);
    }
}

fn ends_with_a_successor_at_g2(story: Story) {
    let holder = story.holder_at(G2);
    story.end();
    assert!(matches!(holder, Some(B | C)), "{holder:?}");
}

#[test]
fn a_claimant_waits_out_the_promises_that_came_with_its_votes() {
    in_every_phase(|mut story| {
        story.part(&[A, G1], &[B, C, G2]);
        story.until(Path::Claimed);
        story.until(Path::Voted);
        let voted_at = story.world.now();
        story.until(Path::Leased);
        let waited = story.world.now() - voted_at;
        story.wait(500);
        ends_with_a_successor_at_g2(story);
        assert!(waited > ms(20), "nobody voted early");
    });
}

#[test]
fn a_claimant_with_no_promises_of_its_own_waits_out_its_voters() {
    in_every_phase(|mut story| {
        // C misses the renewals, and then is the only one who can take the line.
        story.cut(&[A], &[C]);
        story.wait(2_000);
        story.part(&[A, G1], &[B, C, G2]);
        story.part(&[B], &[G2]);
        story.wait(2_500);
        ends_with_a_successor_at_g2(story);
    });
}

#[test]
fn voters_that_hear_a_slow_gateway_but_cannot_fence_it_still_outwait_it() {
    for heard_for in [300, 900, 2_000] {
        in_every_phase(|mut story| {
            story.part(&[A], &[B, C, G2]);
            story.cut(&[B, C], &[G1]);
            story.wait(heard_for);
            story.cut(&[G1], &[B, C]);
            story.wait(2_500 - heard_for);
            ends_with_a_successor_at_g2(story);
        });
    }
}

#[test]
fn the_clock_of_a_gateways_last_life_shortens_no_promise_made_for_this_one() {
    a_gateway_restarts_out_of_the_voters_reach(Fault::Kill);
}

#[test]
fn the_clock_of_a_gateways_life_before_a_reboot_shortens_no_promise() {
    a_gateway_restarts_out_of_the_voters_reach(Fault::PowerCut);
}

fn a_gateway_restarts_out_of_the_voters_reach(stop: Stop) {
    let mut story = on_the_lease_plane(Story::driven(Setup::default()));
    story.wait(5_000);
    story.part(&[B, C], &[G1]);
    story.restart_by(stop, G1);
    story.wait(4_000);
    assert_eq!(story.holder_at(G1), Some(A), "it stays dark");
    story.part(&[A, G1], &[B, C, G2]);
    story.wait(2_000);
    ends_with_a_successor_at_g2(story);
}

#[test]
fn stale_votes_do_not_excuse_a_later_certificate_from_waiting() {
    (0..300).step_by(20).for_each(a_claimant_gets_a_vote_for_a_lease_that_has_long_expired);
}

fn a_claimant_gets_a_vote_for_a_lease_that_has_long_expired(delay: u64) {
    let (mut story, held) = with_a_forgotten_vote();
    let ForgottenVote { nobody_has_g1, stopped, to_d, b_from_c } = held;
    story.wait(2_000);

    // A drives G1 in an older epoch, on C's word. Only now does D sign B's request, which is older than its life.
    story.part(&[A], &[D]);
    story.heal(nobody_has_g1);
    story.inject_at(&[A, G1], |node| Fault::ClockRate(node, -10));
    story.inject(Fault::ClockRate(C, 10));
    story.wait(2_000 + delay);
    assert_eq!(story.holder_at(G1), Some(A));
    story.part(&[A], &[C]);
    story.wait(500);
    story.heal(to_d);
    story.wait(5);
    assert_eq!(story.lease_status(B).lease_left, None);

    // B's next certificate has C's early vote in it.
    story.heal([stopped, b_from_c].concat());
    story.wait(2_000);
    let holder = story.holder_at(G2);
    story.end();
    assert_eq!(holder, Some(B));
}
