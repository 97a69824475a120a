//! The majority is gone, and the arbiter names a survivor.

use baton_lease::TokenError;
use baton_model::Takeover::Fence;
use baton_model::{CopyId, Epoch};
use baton_points::Request;

use crate::stage::{A, B, C, G1, G2, Stage, ms};

/// A line whose copies all reach the gateways but not each other, so that output has stopped.
pub fn without_a_majority() -> Stage {
    let mut stage = Stage::held_by_a(3, Fence);
    [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| stage.cut(one, other));
    stage.run(ms(2000));
    assert_eq!(stage.holder(), None);
    stage
}

pub fn grant(stage: &mut Stage, survivor: CopyId, counted: u32) {
    let (token, now) = (stage.token_for(survivor, counted), stage.now());
    stage.elector(survivor).handle_token(now, token).unwrap();
}

#[test]
fn a_survivor_drives_until_the_majority_returns_by_itself() {
    let mut stage = without_a_majority();
    grant(&mut stage, C, 0);
    stage.run(ms(3000));
    assert_eq!((stage.holder(), stage.epoch()), (Some(C), Epoch::of_token(1, C)));

    stage.log.clear();
    stage.heal();
    stage.run(ms(3000));
    assert!(!stage.epoch().is_token() && stage.gap() < ms(200));
    assert!(stage.requests.contains(&Request::StopSurviving));
}

#[test]
fn a_token_ends_with_its_duration() {
    let mut stage = without_a_majority();
    grant(&mut stage, C, 0);
    stage.run(ms(59_500));
    assert_eq!(stage.holder(), Some(C));
    stage.run(ms(700));
    assert_eq!(stage.holder(), None);
}

#[test]
fn of_two_tokens_only_the_later_drives() {
    let mut stage = without_a_majority();
    grant(&mut stage, B, 0);
    stage.run(ms(500));
    grant(&mut stage, C, 1);
    stage.run(ms(3000));
    assert_eq!(stage.holder(), Some(C));
}

#[test]
fn a_survivor_needs_every_gateway() {
    let mut stage = without_a_majority();
    grant(&mut stage, C, 0);
    stage.cut_one_way(C, G2);
    stage.run(ms(3000));
    assert_eq!(stage.holder(), None);
}

#[test]
fn a_token_does_not_cover_a_second_outage() {
    let mut stage = without_a_majority();
    let token = stage.token_for(C, 0);
    stage.heal();
    stage.run(ms(2000));
    [A, B].into_iter().for_each(|copy| stage.kill(copy));
    stage.run(ms(2000));
    let now = stage.now();
    stage.elector(C).handle_token(now, token).unwrap();
    stage.run(ms(1000));
    let now = stage.now();
    assert_eq!(stage.elector(C).status(now).token_refusal, Some(TokenError::MajorityDrives));
    assert_eq!(stage.holder(), None);
}

#[test]
fn an_altered_or_misdelivered_token_is_refused() {
    let mut stage = without_a_majority();
    let (token, now) = (stage.token_for(C, 0), stage.now());
    let mut longer = token.clone();
    longer.terms.duration *= 2;
    assert_eq!(stage.elector(C).handle_token(now, longer), Err(TokenError::Forged));
    assert_eq!(stage.elector(B).handle_token(now, token.clone()), Err(TokenError::WrongSurvivor));
    stage.start(C);
    assert_eq!(stage.elector(C).handle_token(now, token), Err(TokenError::Restarted));
}

/// C drove under a token and died. A and B never heard of it, and now reach only G1.
fn after_a_token_that_the_majority_missed(restart: impl FnOnce(&mut Stage)) {
    let mut stage = without_a_majority();
    [(A, G1), (A, G2), (B, G1), (B, G2)].into_iter().for_each(|(copy, g)| stage.cut(copy, g));
    grant(&mut stage, C, 0);
    stage.run(ms(500));
    stage.kill(C);
    restart(&mut stage);
    stage.heal();
    [A, B].into_iter().for_each(|copy| stage.cut(copy, G2));
    stage.run(ms(5000));
    assert!(stage.holder().is_some() && stage.epoch() > Epoch::of_token(1, C));
}

#[test]
fn a_gateway_that_loses_its_disk_learns_of_the_token_from_its_sibling() {
    after_a_token_that_the_majority_missed(|stage| {
        stage.wipe(G1);
        stage.start(G1);
    });
}

#[test]
fn a_majority_that_returns_takes_the_line_from_the_survivor_without_losing_a_cycle() {
    for phase in (0..100).step_by(10) {
        let mut stage = without_a_majority();
        grant(&mut stage, C, 0);
        stage.run(ms(2000 + phase));
        stage.log.clear();
        stage.run(ms(300));
        stage.heal();
        stage.run(ms(3000));
        assert!(!stage.epoch().is_token());
        assert!(stage.gap() <= ms(120), "phase {phase}: {:?}", stage.gap());
    }
}

#[test]
fn a_starting_sibling_with_an_old_disk_answers_from_its_log() {
    after_a_token_that_the_majority_missed(|stage| {
        for gateway in [G1, G2] {
            stage.roll_back(gateway, Epoch::NONE);
            stage.start(gateway);
        }
        stage.gateway(G2).handle_logged(Epoch::of_token(1, C));
    });
}
