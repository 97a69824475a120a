//! The copies lose each other, and the arbiter names a survivor.

use baton_lease::TokenError;
use baton_model::Takeover::Fence;

use super::*;

impl Story {
    /// A line whose copies all reach the gateways but not each other, so that output has stopped.
    pub(super) fn without_a_majority() -> Self {
        let mut story = Self::of(3, Fence);
        story.cut(&[A, B, C], &[A, B, C]);
        story.wait(2_000);
        assert_eq!(story.holder(), None);
        story
    }

    /// Gives a copy a token for a minute, which it must not turn down on sight.
    pub(super) fn grant(&mut self, survivor: NodeId) {
        let token = self.token_for(survivor, ms(60_000));
        assert_eq!(self.refusal_of(survivor, token), None);
    }

    fn refusal_of(&mut self, node: NodeId, token: Token) -> Option<TokenError> {
        let earlier = self.world.history().refusals.len();
        self.world.present(copy(node), token);
        self.world.run_for(Duration::from_micros(200));
        self.world.history().refusals.get(earlier).map(|&(_, _, why)| why)
    }
}

fn first_token_for(survivor: NodeId) -> Epoch {
    Epoch::NONE.next_token_for(copy(survivor)).unwrap()
}

#[test]
fn a_survivor_drives_until_the_majority_returns_by_itself() {
    let mut story = Story::without_a_majority();
    story.grant(C);
    story.wait(3_000);
    assert_eq!((story.holder(), story.epoch()), (Some(C), first_token_for(C)));
    assert!(story.world.status(copy(C)).unwrap().surviving);

    story.forget();
    story.reconnect();
    story.wait(3_000);
    assert!(!story.epoch().is_token() && story.gap() < ms(200), "{:?}", story.gap());
    assert!(!story.world.status(copy(C)).unwrap().surviving);
    story.end();
}

#[test]
fn a_token_ends_with_its_duration() {
    let mut story = Story::without_a_majority();
    story.grant(C);
    story.wait(59_500);
    assert_eq!(story.holder(), Some(C));
    story.wait(700);
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn of_two_tokens_only_the_later_drives() {
    let mut story = Story::without_a_majority();
    story.grant(B);
    story.wait(500);
    story.grant(C);
    story.wait(3_000);
    assert_eq!(story.holder(), Some(C));
    story.end();
}

#[test]
fn a_survivor_needs_every_gateway() {
    let mut story = Story::without_a_majority();
    story.grant(C);
    story.cut(&[C], &[G2]);
    story.wait(3_000);
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn a_token_that_was_kept_for_a_second_outage_is_refused() {
    let mut story = Story::without_a_majority();
    let token = story.token_for(C, ms(60_000));
    story.reconnect();
    story.wait(2_000);
    story.kill(&[A, B]);
    story.wait(2_000);
    assert_eq!(story.refusal_of(C, token), None);
    story.wait(1_000);
    assert_eq!(story.lease_status(C).token_refusal, Some(TokenError::MajorityDrives));
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn an_altered_or_misdelivered_token_is_refused() {
    let mut story = Story::without_a_majority();
    let token = story.token_for(C, ms(60_000));
    let mut longer = token.clone();
    longer.terms.duration *= 2;
    assert_eq!(story.refusal_of(C, longer), Some(TokenError::Forged));
    assert_eq!(story.refusal_of(B, token.clone()), Some(TokenError::WrongSurvivor));
    story.restart(&[C]);
    // At first the new life's clock has not yet reached the token's stamp, and then it has.
    for wait in [0, 6_000] {
        story.wait(wait);
        assert_eq!(story.refusal_of(C, token.clone()), Some(TokenError::Restarted));
    }
    story.end();
}

/// C drove under a token and died. A and B never heard of it, and now reach only G1.
fn after_a_token_that_the_majority_missed(restart: impl FnOnce(&mut Story)) {
    let mut story = Story::without_a_majority();
    story.part(&[A, B], &[G1, G2]);
    story.grant(C);
    story.wait(500);
    let token = first_token_for(C);
    assert_eq!(story.epoch(), token);
    story.kill(&[C]);
    restart(&mut story);
    story.reconnect();
    story.part(&[A, B], &[G2]);
    story.wait(5_000);
    assert!(story.holder().is_some(), "it stays dark");
    assert!(story.epoch() > token);
    story.end();
}

#[test]
fn a_gateway_that_loses_its_disk_is_driven_above_a_token_that_nobody_tells_it_of() {
    after_a_token_that_the_majority_missed(|story| {
        story.restart_with(G1, Damage::Empty);
        story.reconnect();
        story.part(&[A, B, G1], &[G2]);
        story.wait(3_000);
    });
}

#[test]
fn a_starting_sibling_with_an_old_disk_answers_from_its_log() {
    after_a_token_that_the_majority_missed(|story| {
        story.world.keep_log(gateway(G2));
        for gateway in [G1, G2] {
            story.respawn_on_a_snapshot(gateway);
        }
    });
}

fn both_reboot_on_old_disks(story: &mut Story) {
    story.world.keep_log(gateway(G2));
    for gateway in [G1, G2] {
        story.restart_with(gateway, Damage::Old);
    }
}

#[test]
fn a_starting_sibling_answers_from_its_log_when_both_have_rebooted() {
    after_a_token_that_the_majority_missed(both_reboot_on_old_disks);
}

/// The survivor's ceiling is gone, so that log is all that is left of the token.
#[test]
fn a_starting_sibling_answers_from_its_log_once_the_survivor_has_been_replaced() {
    after_a_token_that_the_majority_missed(|story| {
        both_reboot_on_old_disks(story);
        story.world.damage(C, Damage::Empty);
        story.start(&[C]);
    });
}

#[test]
fn a_majority_that_returns_takes_the_line_from_the_survivor_without_losing_a_cycle() {
    for phase in (0..100).step_by(10) {
        let mut story = Story::without_a_majority();
        story.grant(C);
        story.wait(2_000 + phase);
        story.forget();
        story.wait(300);
        story.reconnect();
        story.wait(3_000);
        assert!(!story.epoch().is_token());
        assert!(story.gap() <= ms(120), "phase {phase}: {:?}", story.gap());
        story.end();
    }
}
