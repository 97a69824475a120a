//! What ends a survivor's token, and what must not.

use super::*;

const MINUTE: Duration = ms(60_000);

/// C alone hears the gateways, and nobody drives. Healing the faults returned brings A and B back to G1.
fn outage() -> (Story, Vec<FaultId>) {
    let mut story = Story::driven(Setup::default());
    story.part(&[A, B], &[C, G2]);
    let away = story.part(&[A, B], &[G1]);
    story.wait(2_000);
    (story, away)
}

/// A request is made, goes stale `meanwhile`, and is signed after a fresh one has put C to work.
fn a_stale_token_does_nothing(meanwhile: impl FnOnce(&mut Story, Vec<FaultId>)) {
    let (mut story, away) = outage();
    let mut stale = story.world.petition(copy(C), MINUTE, false).unwrap();
    meanwhile(&mut story, away);
    story.make_survivor(C);
    story.wait(500);
    let working = story.epoch();
    stale.number = story.world.petition(copy(C), MINUTE, false).unwrap().number;
    stale.epoch = Epoch::of_token(stale.number, copy(C));
    let stale = story.world.grant(stale);
    story.forget();
    story.world.present(copy(C), stale);
    story.wait(5_000);
    assert!(story.lease_status(C).token_refusal.is_some());
    assert_eq!([story.epoch_at(G1), story.epoch_at(G2)], [Some(working); 2]);
    assert!(story.gap() < ms(150), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_token_for_a_gateways_last_life_leaves_the_working_one_alone() {
    a_stale_token_does_nothing(|story, _| {
        story.restart(&[G2]);
        story.wait(3_000);
    });
}

#[test]
fn a_token_that_only_one_gateway_knows_to_refuse_leaves_the_working_one_alone() {
    a_stale_token_does_nothing(|story, away| {
        story.heal(away);
        story.within(3_000, |story| story.holder_at(G1).is_some());
        story.kill(&[A, B]);
        story.wait(2_000);
    });
}

/// G2 asks only that no copy's clock is fast, and no gateway's slow.
#[test]
fn a_fast_gateway_does_not_let_a_majority_drive_beside_a_survivor() {
    for (percent, restarts) in [(30, false), (100, false), (100, true), (400, false), (400, true)] {
        for phase in (0..300).step_by(60) {
            let (mut story, away) = outage();
            story.make_survivor(C);
            story.wait(1_000 + phase);
            story.inject(Fault::ClockRate(G1, percent));
            story.part(&[C], &[G1]);
            story.heal(away);
            if restarts {
                story.wait(phase);
                story.restart(&[G1]);
            }
            story.within(5_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
            story.wait(2_000);
            story.end();
        }
    }
}

/// They have known many of its stamps for a lease by then, but none from after its last signature.
#[test]
fn a_gateway_heard_all_along_on_the_worst_clocks_lets_no_majority_drive_beside_a_survivor() {
    for restarts in [false, true] {
        for phase in (0..330).step_by(15) {
            let mut story = Story::steady(Setup::default(), 0);
            story.part(&[A, B], &[C, G2]);
            let unheard = story.cut(&[A, B], &[G1]);
            story.make_survivor(C);
            story.inject_at(&[A, B], |node| Fault::ClockRate(node, 10));
            story.inject_at(&[C, G2], |node| Fault::ClockRate(node, -10));
            story.wait(2_000 + phase);
            story.inject(Fault::ClockRate(G1, 400));
            story.part(&[C], &[G1]);
            story.heal(unheard);
            if restarts {
                story.respawn(G1);
            }
            story.within(5_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
            story.wait(1_000);
            story.end();
        }
    }
}

#[test]
fn a_restored_gateway_that_hears_nothing_of_the_token_lets_no_majority_drive_beside_a_survivor() {
    for phase in (0..300).step_by(60) {
        let (mut story, away) = outage();
        story.back_up(G1);
        story.wait(3_000);
        story.make_survivor(C);
        story.wait(1_000 + phase);
        story.part(&[C, G2], &[A, B, G1]);
        story.inject(Fault::ClockRate(G1, 400));
        story.respawn_on_a_snapshot(G1);
        story.heal(away);
        story.within(5_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
        story.wait(2_000);
        story.end();
    }
}

#[test]
fn a_gateway_that_is_restored_while_it_waits_lets_no_majority_drive_beside_a_survivor() {
    for phase in (0..300).step_by(60) {
        let (mut story, away) = outage();
        story.back_up(G1);
        story.make_survivor(C);
        story.wait(1_000 + phase);
        story.heal(away);
        story.until(Path::Claimed);
        story.part(&[C], &[G1]);
        story.wait(20);
        story.inject(Fault::ClockRate(G1, 400));
        story.restart_with(G1, Damage::Old);
        story.within(5_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
        story.wait(2_000);
        story.end();
    }
}
