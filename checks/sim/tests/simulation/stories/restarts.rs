//! What a restart makes a node forget. The gateways are kept from most copies in these stories,
//! since a gateway's fence would otherwise remind everyone of the newest epoch.

use super::*;

fn with_a_voter_that_restarts_at_once(setup: Setup) -> Story {
    let mut story = on_the_lease_plane(Story::driven(setup));
    // Only C's promise stands behind A's lease, and B has none left to wait for.
    story.cut(&[A], &[B]);
    story.part(&[B, C], &[G1]);
    story.wait(2_000);
    assert_eq!(story.until(Path::Voted), C);
    story.cut(&[A], &[G2]);
    story.restart(&[C]);
    // C hears A out, and then no more.
    story.until(Path::CaughtUpFromWitnesses);
    story.wait(1);
    story.part(&[A], &[C]);
    story.wait(4_000);
    story
}

#[test]
fn a_voter_takes_the_logs_ceiling_when_neither_the_holder_nor_one_gateway_can_tell_it_the_epoch() {
    let story = with_a_voter_that_restarts_at_once(Setup::default());
    assert!(story.holder_at(G2).is_some_and(|holder| holder != A));
    assert_eq!(story.times(Path::RecalledCeiling), 1);
    story.end();
}

/// The faults that [`with_a_forgotten_vote`] leaves for a story to heal.
pub(super) struct ForgottenVote {
    pub nobody_has_g1: Vec<FaultId>,
    pub stopped: Vec<FaultId>,
    pub to_d: Vec<FaultId>,
    pub b_from_c: Vec<FaultId>,
}

/// Of five copies, B is elected. C has signed its first lease and restarted, and D has yet to hear of it.
pub(super) fn with_a_forgotten_vote() -> (Story, ForgottenVote) {
    let mut story = on_the_lease_plane(Story::cold(Setup { copies: 5, ..Setup::default() }));
    let nobody_has_g1 = story.part(&[A], &[G1]);
    story.part(&[B, C, D, E], &[G1]);
    story.part(&[A, C, D, E], &[G2]);
    let b_waits = story.part(&[B], &[G2]);
    story.wait(4_000);
    story.part(&[B], &[A, E]);
    story.heal(b_waits);

    // B claims an epoch, and its clock stops. C and then D promise it, restart and forget.
    assert_eq!(story.until(Path::Claimed), B);
    let stopped = story.inject(Fault::ClockRate(B, -100));
    let (promises, to_d) = (story.clog(&[C, D], &[B]), story.clog(&[B], &[D]));
    story.wait(10);
    let to_c = story.cut(&[B], &[C]);
    story.restart(&[C]);
    story.wait(2_000);
    story.heal(to_d);
    story.wait(10);
    let to_d = story.cut(&[B], &[D]);
    story.restart(&[D]);
    story.wait(2_000);

    // Their promises elect B. C votes for its first lease, and forgets again.
    story.heal(promises);
    assert_eq!(story.until(Path::ElectedVacant), B);
    story.heal([to_c, to_d].concat());
    let to_d = story.clog(&[B], &[D]);
    story.wait(10);
    let b_from_c = story.part(&[B], &[C]);
    story.restart(&[C]);
    (story, ForgottenVote { nobody_has_g1, stopped, to_d, b_from_c })
}

#[test]
fn no_certificate_is_completed_by_a_voter_that_is_younger_than_its_request() {
    let (mut story, ForgottenVote { nobody_has_g1, to_d, .. }) = with_a_forgotten_vote();
    story.wait(100);
    story.heal(to_d);
    story.wait(300);
    assert_eq!(story.holder_at(G2), None);

    // C is the only member of the next majority that can know of B's epoch.
    story.wait(2_000);
    story.part(&[B, D], &[A, C, E]);
    story.heal(nobody_has_g1);
    story.wait(2_000);
    assert_eq!(story.holder_at(G1), Some(A));
    story.end();
}

/// C may take the line at G2 alone. After a blackout, A takes it at G1 alone.
fn two_reigns_with_a_blackout_between(disks_are_full: bool) {
    let mut story = on_the_lease_plane(Story::cold(Setup::default()));
    let first_reign = story.part(&[A], &[G1]);
    story.part(&[B, C], &[G1]);
    story.part(&[A, B], &[G2]);
    story.wait(1_000);
    let full = story.inject_at(if disks_are_full { &[A, B, C] } else { &[] }, Fault::DiskFull);
    story.wait(4_000);
    let first = story.holder_at(G2);

    story.part(&[C], &[G2]);
    story.restart(&[A, B, C]);
    story.heal([first_reign, full].concat());
    story.wait(3_000);
    let second = story.holder_at(G1);
    story.end();
    assert_eq!([first, second], [(!disks_are_full).then_some(C), Some(A)]);
}

#[test]
fn epochs_go_on_rising_after_a_blackout() {
    two_reigns_with_a_blackout_between(false);
}

#[test]
fn no_epoch_is_promised_that_a_blackout_could_make_the_voters_forget() {
    two_reigns_with_a_blackout_between(true);
}

#[test]
fn a_fence_from_a_gateways_last_life_releases_no_promise_made_for_this_one() {
    claimants_quote_forgotten_fences(Fault::Kill);
}

#[test]
fn a_fence_from_before_a_gateways_reboot_releases_no_promise() {
    claimants_quote_forgotten_fences(Fault::PowerCut);
}

fn claimants_quote_forgotten_fences(stop: Stop) {
    // That life's last report is worth quoting only if C stopped soon after hearing it.
    for after in (110..210).step_by(20) {
        a_claimant_quotes_a_forgotten_fence(stop, after);
    }
}

fn a_claimant_quotes_a_forgotten_fence(stop: Stop, stops_after: u64) {
    let mut story = on_the_lease_plane(Story::driven(Setup::default()));
    let (a_from_b, c_from_both) = (story.part(&[A], &[B]), story.part(&[A, B], &[C]));
    story.wait(2_000);

    // A token raises G1's fence, which only C hears of. C's clock stops, and G1 forgets.
    let token = story.token_for(C, ms(500));
    let quiet = [story.cut(&[G1], &[A, B]), story.inject(Fault::DiskFull(G1))].concat();
    let c_from_g2 = story.cut(&[C], &[G2]);
    story.world.present(copy(C), token);
    story.wait(stops_after);
    let stopped = story.inject(Fault::ClockRate(C, -100));
    story.part(&[C], &[G1]);
    story.restart_by(stop, G1);
    story.part(&[B], &[G1, G2]);
    story.heal([quiet, a_from_b].concat());
    story.wait(3_000);
    assert_eq!(story.holder_at(G1), Some(A), "it stays dark");

    // C takes the line, quoting that old fence, while A still drives G1.
    assert_eq!(story.until(Path::Voted), B);
    story.wait(1);
    story.part(&[A], &[B, C, G2]);
    story.heal([stopped, c_from_both, c_from_g2].concat());
    story.wait(3_000);
    assert_eq!(story.holder_at(G2), Some(C));
    story.end();
}
