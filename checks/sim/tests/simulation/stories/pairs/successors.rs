//! A paired line changes hands: which state the next holder takes, tokens, and the way home.

use super::*;

fn line(seed: u64) -> Story {
    Story::of_pairs(paired(), Conditions::HEALTHY, seed)
}

#[test]
fn a_successor_takes_the_later_state_though_both_gateways_think_that_they_write() {
    let mut story = line(0);
    story.part(&[A], &[story.writer(G1)]);
    story.wait(600);
    story.kill(&[A]);
    story.wait(2_000);
    assert_eq!(story.switches(), 1);
    story.end_undisturbed(());
}

#[test]
fn a_holder_that_dies_at_any_moment_of_a_switch_loses_no_state() {
    over_seeds(60, |seed| {
        let mut story = line(seed);
        story.cut(&[story.writer(G1)], &[A]);
        story.wait(50 + seed * 3);
        story.kill(&[A]);
        story.wait(3_000);
        assert!(story.gap_at_devices() < ms(600), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_holder_that_has_waited_out_a_frozen_writers_lease_waits_no_longer_for_that_writer() {
    let mut story = line(0);
    let writer = story.writer(G2);
    story.respawn(story.spare(G1));
    story.until(Path::ElectedOutranked);
    story.inject(Fault::Stall(writer, None));
    story.wait(3_000);
    assert!(story.gap_at_devices() < ms(2_000), "{:?}", story.gap_at_devices());
    story.end();
}

#[test]
fn a_takeover_is_exact_beside_a_partner_that_has_long_been_dead() {
    for blow in [Blow::WriterKilled, Blow::WriterFrozen] {
        let mut story = line(0);
        story.deal(blow);
        story.wait(2_500);
        story.kill(&[A]);
        story.wait(2_000);
        assert!(story.gap_at_devices() < ms(200));
        story.end_undisturbed(blow);
    }
}

#[test]
fn a_successor_that_hears_only_the_replaced_writer_starts_approximately() {
    for restarts in [false, true] {
        let mut story = line(0);
        story.part(&[A], &[story.writer(G1)]);
        story.wait(400);
        let dead = story.deal(Blow::WriterKilled);
        story.kill(&[A]);
        if restarts {
            story.heal(dead);
        }
        story.wait(3_000);
        assert_eq!((story.approximate_starts(), story.outputs(G1)[MOTOR]), (1, 100.0));
        assert!(story.gap_at_devices() < ms(2_000));
        story.end();
    }
}

#[test]
fn a_token_drives_a_pair_through_the_one_gateway_that_it_names_and_a_majority_goes_on_from_there() {
    let mut story = line(0);
    let dead = story.inject_at(&story.all_but(&story.machine_of(C)), Fault::PowerCut);
    story.wait(4_000);
    for _ in 0..2 {
        let token = story.token_for(C, ms(60_000));
        story.world.present(copy(C), token);
        story.wait(2_000);
        assert!(story.epoch_at(G1).is_some_and(Epoch::is_token));
    }
    story.heal(dead);
    story.within(15_000, |story| story.holder() == Some(A));
    assert_eq!(story.approximate_starts(), 2, "once for each pair, under the first token");
    story.end();
}

#[test]
fn a_survivor_switches_between_partners_that_its_token_names() {
    let mut story = line(0);
    story.kill(&[A, B]);
    story.wait(2_000);
    let token = story.token_for(C, ms(60_000));
    story.world.present(copy(C), token);
    story.wait(3_000);
    assert_eq!(story.approximate_starts(), 0);
    story.forget();
    story.wait(300);
    story.deal(Blow::WriterLosesDevices);
    story.wait(3_000);
    assert!(story.switches() == 1 && story.gap_at_devices() < ms(200));
    story.end();
}

#[test]
fn draining_a_machine_that_has_the_holder_and_gateways_costs_no_time() {
    over_seeds(12, |seed| {
        let (mut story, holder) = (line(seed), [B, C][seed as usize % 2]);
        story.world.hand_over(copy(A), Some(copy(holder)));
        story.wait(2_000);
        story.drain(&story.machine_of(holder));
        story.wait(4_000);
        assert!(story.gap_at_devices() <= ms(120), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_blackout_of_the_copies_loses_no_state_of_a_pair_unless_its_last_writer_restarts_too() {
    for restarts in [false, true] {
        let mut story = line(0);
        story.world.ask_to_yield(copy(A), gateway(story.writer(G1)));
        story.wait(1_000);
        let dead = story.kill(&[A, B, C]);
        if restarts {
            story.respawn(story.writer(G1));
        }
        story.wait(30_000);
        story.heal(dead);
        story.wait(4_000);
        assert_eq!(story.approximate_starts(), usize::from(restarts));
        story.end();
    }
}

#[test]
fn a_holder_keeps_the_state_of_a_pair_whose_gateways_restart_together() {
    over_seeds(24, |seed| {
        let mut story = Story::steady(paired(), seed);
        story.wait(2_000);
        let both = vec![story.writer(G1), story.spare(G1)];
        let all = story.nodes().into_iter().filter(|it| matches!(it, NodeId::Gateway(_)));
        let dead = story.kill(&if seed % 2 == 0 { both } else { all.collect() });
        story.heal(dead);
        story.wait(5_000);
        assert_eq!(story.approximate_starts(), 0, "{seed}");
        story.end();
    });
}

#[test]
fn a_home_that_relapses_waits_twice_as_long_each_time() {
    let mut story = line(0);
    for wait in [5_000, 10_000, 20_000] {
        let dead = story.kill(&[A]);
        story.wait(1_000);
        story.heal(dead);
        let took = story.within(wait + 3_000, |story| story.holder() == Some(A));
        assert!(took > ms(wait));
        story.wait(1_000);
    }
    assert!(story.gap_at_devices() < ms(200));
    story.end_undisturbed(());
}

#[test]
fn a_home_that_lacks_a_gateway_is_not_handed_the_line() {
    let mut story = line(0);
    let cut = story.cut(&[A], &[story.spare(G1)]);
    story.respawn(A);
    story.wait(15_000);
    assert!(!story.was_elected(A));
    story.heal(cut);
    story.within(7_000, |story| story.holder() == Some(A));
    story.end_undisturbed(());
}

#[test]
fn a_persons_handover_away_from_home_stands_until_home_restarts() {
    let mut story = line(0);
    story.world.hand_over(copy(A), Some(copy(C)));
    story.wait(1_000);
    story.respawn(story.spare(G1));
    story.wait(15_000);
    assert_eq!(story.holder(), Some(C));
    story.respawn(A);
    story.within(10_000, |story| story.holder() == Some(A));
    story.end_undisturbed(());
}

/// The token might have driven the spare alone, and only the spare could say that it has not.
// Limit: a-pair-forgets-needlessly
#[test]
fn a_token_that_never_drove_costs_the_state_only_if_the_spare_is_starting() {
    for restarts in [false, true] {
        let mut story = Story::of_pairs(Setup { gateways: 1, ..paired() }, QUIET, 0);
        let spare = story.spare(G1);
        story.part(&[B, C], &story.gateways());
        let cut = story.part(&[A], &[B, C]);
        story.wait(2_000);
        let terms = story.world.petition(copy(A), ms(60_000), false).unwrap();
        let token = story.world.grant(terms);
        // The spare signs for the token, and the writer never hears of it.
        let deaf = story.cut(&[A], &[story.writer(G1)]);
        story.world.present(copy(A), token);
        story.wait(400);
        if restarts {
            story.restart(&[spare]);
        }
        story.heal([cut, deaf].concat());
        story.wait(4_000);
        assert_eq!(story.approximate_starts(), usize::from(restarts));
        story.end();
    }
}
