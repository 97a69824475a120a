//! A state is called exact only on evidence that no token has come after it.

use baton_sim::Device;

use super::*;

fn two_gateways() -> Story {
    Story::steady(Setup { has_logic: true, ..Setup::default() }, 0)
}

/// C and G1 are apart from a majority that drives G2 throughout. Then C dies, and G1 is rebooted.
fn is_approximate_after(damage: Option<Damage>, meanwhile: impl FnOnce(&mut Story)) -> bool {
    let mut story = two_gateways();
    story.back_up(G1);
    story.world.keep_only_last_backup(G1);
    story.part(&[A, B, G2], &[C, G1]);
    story.wait(3_000);
    meanwhile(&mut story);
    story.kill(&[C]);
    match damage {
        Some(damage) => story.restart_with(G1, damage),
        None => story.restart(&[G1]),
    }
    story.reconnect();
    story.wait(5_000);
    assert_eq!(story.holder_at(G1), Some(A));
    story.is_approximate(G1)
}

#[test]
fn a_sibling_that_kept_its_majority_and_its_devices_vouches_for_a_gateway_beside_a_dead_copy() {
    assert!(!is_approximate_after(None, |_| {}));
}

#[test]
fn it_does_not_for_one_whose_disk_is_empty() {
    assert!(is_approximate_after(Some(Damage::Empty), |_| {}));
}

#[test]
fn a_sibling_that_was_taken_off_its_devices_for_a_token_vouches_for_no_state() {
    assert!(is_approximate_after(Some(Damage::Old), |story| {
        let off = [Device::Valves, Device::Pump]
            .map(|it| story.inject(Fault::DeviceLost(gateway(G2), it)));
        story.make_survivor(C);
        story.wait(500);
        story.heal(off.concat());
    }));
}

#[test]
fn a_sibling_that_a_token_left_out_vouches_for_no_old_state_though_it_was_never_isolated() {
    for damage in [None, Some(Damage::Empty)] {
        assert!(is_approximate_after(damage, |story| story.make_survivor(C)), "{damage:?}");
    }
}

// Limit: a-token-leaves-no-trace
#[test]
fn such_a_sibling_is_believed_by_a_gateway_whose_disk_and_log_have_gone_back() {
    let mut story = two_gateways();
    story.back_up(G1);
    story.world.keep_only_last_backup(G1);
    story.part(&[A, B, G2], &[C, G1]);
    story.wait(3_000);
    story.make_survivor(C);
    story.kill(&[C]);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.wait(5_000);
    assert!(story.holder_at(G1) == Some(A) && !story.is_approximate(G1));
}

/// These nodes are paused with their clocks while nobody has a majority, and C drives G1 under a token that leaves G2 out.
fn is_approximate_after_a_pause_of(paused: &[NodeId], back_for_ms: u64) -> bool {
    let mut story = two_gateways();
    let stalls = story.inject_at(paused, |it| Fault::Stall(it, None));
    let clocks = story.inject_at(paused, |it| Fault::ClockRate(it, -100));
    let apart = story.part(&[A], &[B, G2]);
    story.part(&[B], &[G2]);
    story.part(&[A, B, G2], &[C, G1]);
    story.wait(3_000);
    story.make_survivor(C);
    story.kill(&[C]);
    story.heal([clocks, stalls, apart].concat());
    story.wait(back_for_ms);
    story.restart_with(G1, Damage::Empty);
    story.reconnect();
    story.wait(5_000);
    assert!(story.holder_at(G1).is_some());
    let is_approximate = story.is_approximate(G1);
    let verdict = story.world.verdict();
    assert!(verdict.violations.iter().all(|it| !it.contains("G9")), "{verdict}");
    is_approximate
}

#[test]
fn a_sibling_that_was_paused_through_a_token_vouches_for_no_state_if_the_holder_saw_the_outage() {
    assert_eq!([0, 50, 1_000].map(|it| is_approximate_after_a_pause_of(&[G2], it)), [true; 3]);
}

#[test]
fn a_sibling_that_saw_an_outage_vouches_for_no_state_of_a_holder_that_was_paused_through_it() {
    assert_eq!([0, 50, 1_000].map(|it| is_approximate_after_a_pause_of(&[A], it)), [true; 3]);
}

#[test]
fn a_majority_that_was_paused_through_a_token_gives_no_old_state_to_a_gateway_that_has_rebooted() {
    assert_eq!([0, 50, 1_000].map(|it| is_approximate_after_a_pause_of(&[A, B], it)), [true; 3]);
}

#[test]
fn a_holder_that_was_paused_through_a_token_with_a_sibling_keeps_no_old_state() {
    assert!(is_approximate_after_a_pause_of(&[A, G2], 1_000));
}
