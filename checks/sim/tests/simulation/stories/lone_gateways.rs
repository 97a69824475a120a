//! A holder that outlives all its gateways keeps their states, though its lease lapses.

use baton_line::Message;

use super::*;

#[test]
fn the_last_holder_gives_a_restarted_line_of_gateways_their_states_back() {
    for (gateways, down_ms) in [(&[G1][..], 0), (&[G1], 10_000), (&[G1, G2], 0)] {
        for seed in 0..5 {
            let setup =
                Setup { gateways: gateways.len() as u8, has_logic: true, ..Setup::default() };
            let mut story = Story::steady(setup, seed);
            story.inject(Fault::Network(Conditions::HEALTHY));
            for _ in 0..3 {
                let down = story.kill(gateways);
                story.wait(down_ms);
                story.heal(down);
                story.wait(5_000);
                assert!(story.holder_at(G1).is_some() && !story.is_approximate(G1));
            }
            story.end();
        }
    }
}

#[test]
fn the_last_holder_gives_its_state_back_to_a_gateway_that_dies_of_its_first_command() {
    let mut story = Story::steady(Setup { gateways: 1, has_logic: true, ..Setup::default() }, 0);
    for _ in 0..4 {
        story.respawn(G1);
        story.wait(500);
        story.within(1_500, |story| story.holder_at(G1).is_some());
        assert_eq!(story.holder_at(G1), Some(A));
    }
    story.wait(2_000);
    assert!(!story.is_approximate(G1));
    story.end();
}

#[test]
fn the_last_holder_gives_the_states_back_on_a_network_that_loses_a_tenth() {
    over_seeds(300, |seed| {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, seed);
        story.inject(Fault::Network(Conditions::LOSSY));
        let down = story.kill(&[G1, G2]);
        story.heal(down);
        story.wait(5_000);
        story.within(2_000, |story| story.holder_at(G1).is_some());
        let is_approximate = story.is_approximate(G1);
        story.end();
        assert!(!is_approximate, "it is approximate with seed {seed}");
    });
}

/// Both gateways restart, and something befalls A just before they speak. Returns the story when both are
/// driven again, and how long after their restart that is.
fn after_a_restart_and(befall: impl FnOnce(&mut Story)) -> (Story, Duration) {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    for gateway in [G1, G2] {
        story.respawn(gateway);
    }
    story.wait(1_400);
    befall(&mut story);
    let took = story.within(600, |it| it.holder_at(G1).is_some() && it.holder_at(G2).is_some());
    assert_ne!(story.holder_at(G1), Some(A));
    story.wait(1_000);
    (story, ms(1_400) + took)
}

#[test]
fn a_last_holder_that_cannot_drive_gives_the_states_to_the_copy_that_can() {
    for deaf in [&[G1][..], &[G1, G2]] {
        let (story, _) = after_a_restart_and(|story| _ = story.cut(&[A], deaf));
        assert!(!story.is_approximate(G1) && !story.is_approximate(G2));
        story.end();
    }
}

#[test]
fn a_last_holder_that_cannot_hear_the_copies_gives_the_states_and_nobody_waits_for_it() {
    let (story, took) = after_a_restart_and(|story| _ = story.cut(&[B, C], &[A]));
    let (_, without_it) = after_a_restart_and(|story| _ = story.kill(&[A]));
    assert!(took <= without_it + ms(20), "{took:?}, against {without_it:?}");
    story.end();
}

#[test]
fn a_last_holders_states_are_not_used_if_a_third_copy_has_driven_since_though_neither_saw_that() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.part(&[A], &[B, C, G1, G2]);
    story.part(&[C], &[G1, G2]);
    story.within(2_000, |story| story.holder_at(G1) == Some(B));
    story.wait(2_000);
    story.kill(&[B]);
    for gateway in [G1, G2] {
        story.respawn(gateway);
    }
    story.wait(500);
    story.reconnect();
    story.cut(&[A], &[G1, G2]);
    story.within(5_000, |story| story.holder_at(G1) == Some(C));
    story.wait(1_000);
    assert!(story.is_approximate(G1));
    story.end();
}

/// A hears the gateway only before that knows its past to be in doubt. Once it has obeyed B's order to hold,
/// it no longer says so.
#[test]
fn states_from_before_a_survivor_are_not_used_if_they_come_after_the_gateway_has_obeyed_a_hold() {
    let setup = Setup { gateways: 1, has_logic: true, ..Setup::default() };
    let mut story = Story::steady(setup, 0);
    story.back_up(G1);
    story.part(&[A, B], &[C, G1]);
    story.survive(C, false);
    story.wait(2_000);
    assert_eq!(story.holder_at(G1), Some(C));
    story.kill(&[C]);
    story.respawn_on_a_snapshot(G1);
    story.reconnect();
    story.wait(1_650);
    story.cut(&[G1], &[A]);
    let slow = story.inject(Fault::Stall(B, Some(Plane::Points)));
    story.world.forge(|plane, bytes| {
        let is_state = || matches!(postcard::from_bytes(bytes), Ok(Message::Packet(..)));
        if plane == Plane::Lease && is_state() {
            bytes.clear();
        }
    });
    story.within(3_000, |story| story.world.lease_status(copy(B)).unwrap().holder == Some(copy(B)));
    story.wait(150);
    story.world.stop_forging();
    story.wait(600);
    story.heal(slow);
    story.wait(2_000);
    assert!(story.is_approximate(G1));
    story.end();
}

/// No other node can tell this from its death, after which output is owed and the state is gone.
// Limit: restarted-gateways-lose-a-living-state
#[test]
fn the_start_is_approximate_if_nobody_hears_the_last_holder_just_then() {
    let (story, took) = after_a_restart_and(|story| _ = story.cut(&[A], &[B, C, G1, G2]));
    let (dead, if_dead) = after_a_restart_and(|story| _ = story.kill(&[A]));
    assert!(dead.is_approximate(G1) && took.abs_diff(if_dead) <= ms(5));
    assert!(story.is_approximate(G1));
    story.end();
}

#[test]
fn the_states_are_kept_if_it_never_hears_the_restarted_gateways() {
    let (story, _) = after_a_restart_and(|story| _ = story.cut(&[G1, G2], &[A]));
    assert!(!story.is_approximate(G1) && !story.is_approximate(G2), "it is approximate");
    story.end();
}

/// Without a wait for its answer, three runs in ten would be approximate.
#[test]
fn a_last_holder_gives_its_states_whenever_it_ceased_to_hear_the_gateways() {
    over_seeds(20, |seed| {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, seed);
        let holder = story.holder().unwrap();
        for gateway in [G1, G2] {
            story.respawn(gateway);
        }
        story.wait(100 + seed * 65);
        story.part(&[holder], &[G1, G2]);
        story.within(2_000, |it| it.holder_at(G1).is_some() && it.holder_at(G2).is_some());
        story.wait(1_000);
        assert!(!story.is_approximate(G1), "it is approximate with seed {seed}");
        story.end();
    });
}

#[test]
fn a_last_holder_gives_its_states_though_the_question_or_its_answer_is_lost_twice() {
    let kinds: [fn(&Message) -> bool; 2] =
        [|it| matches!(it, Message::WantStates(..)), |it| matches!(it, Message::Packet(..))];
    for is_lost in kinds {
        let (story, _) = after_a_restart_and(|story| {
            story.part(&[A], &[G1, G2]);
            let mut losses = 0..2;
            story.world.forge(move |plane, bytes| {
                let is_due = postcard::from_bytes(bytes).is_ok_and(|it| is_lost(&it));
                if plane == Plane::Lease && is_due && losses.next().is_some() {
                    bytes.clear();
                }
            });
        });
        assert!(!story.is_approximate(G1) && !story.is_approximate(G2), "it is approximate");
        story.end();
    }
}

/// About one run in 250 is approximate. With one question it was over one in four.
#[test]
fn a_holder_that_is_asked_nearly_always_gives_its_states_on_a_network_that_loses_a_tenth() {
    let are_approximate = over_seeds(60, |seed| {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, seed);
        story.inject(Fault::Network(Conditions::LOSSY));
        for gateway in [G1, G2] {
            story.respawn(gateway);
        }
        story.part(&[A], &[G1, G2]);
        story.wait(3_000);
        let is_approximate = story.is_approximate(G1) || story.is_approximate(G2);
        story.end();
        is_approximate
    });
    let count = are_approximate.into_iter().filter(|&it| it).count();
    assert!(count <= 4, "{count} of 60 are approximate");
}

#[test]
fn states_of_a_holder_that_hears_no_gateway_are_not_used_if_a_third_copy_has_driven_since() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.part(&[A], &[B, C, G1, G2]);
    story.part(&[C], &[G1, G2]);
    story.within(2_000, |story| story.holder_at(G1) == Some(B));
    story.wait(2_000);
    story.kill(&[B]);
    for gateway in [G1, G2] {
        story.respawn(gateway);
    }
    story.wait(500);
    story.reconnect();
    story.part(&[A], &[G1, G2]);
    story.within(5_000, |story| story.holder_at(G1) == Some(C));
    story.wait(1_000);
    assert!(story.is_approximate(G1));
    story.end();
}

#[test]
fn states_of_a_holder_that_hears_no_gateway_are_not_used_if_a_survivor_has_driven_since() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.part(&[A, B], &[C, G1, G2]);
    story.survive(C, false);
    story.wait(2_000);
    assert_eq!(story.holder_at(G1), Some(C));
    story.kill(&[C]);
    for gateway in [G1, G2] {
        story.respawn(gateway);
    }
    story.reconnect();
    story.part(&[A], &[G1, G2]);
    story.within(8_000, |story| story.holder_at(G1) == Some(B));
    story.wait(1_000);
    assert!(story.is_approximate(G1));
    story.end();
}

/// Every node that is left sees what it would after a plain restart of the gateways, with C dead.
#[test]
fn no_state_from_before_a_token_passes_for_exact_if_every_gateway_goes_back_and_the_survivor_is_away()
 {
    let are_approximate = [false, true].map(|is_asked| {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        for gateway in [G1, G2] {
            story.back_up(gateway);
        }
        story.part(&[A, B], &[C, G1, G2]);
        story.survive(C, false);
        story.wait(2_000);
        assert_eq!(story.holder_at(G1), Some(C));
        story.kill(&[C]);
        for gateway in [G1, G2] {
            story.respawn_on_a_snapshot(gateway);
        }
        story.reconnect();
        if is_asked {
            story.part(&[A], &[G1, G2]);
        }
        story.wait(7_000);
        assert!(story.holder_at(G1).is_some());
        story.is_approximate(G1)
    });
    assert_eq!(are_approximate, [true; 2], "an old state passed for exact");
}

#[test]
fn a_holder_that_missed_a_successor_does_not_bring_back_its_old_state() {
    let mut story = Story::steady(Setup { gateways: 1, has_logic: true, ..Setup::default() }, 0);
    story.part(&[A], &[B, C, G1]);
    story.wait(3_000);
    assert_eq!(story.holder_at(G1), Some(B));
    story.kill(&[B]);
    story.inject(Fault::Cut(Links { from: vec![G1], to: vec![C], only: None }));
    story.restart(&[G1]);
    let cuts = story.world.faults().into_iter().filter(|(_, fault)| match fault {
        Fault::Cut(links) => links.to != [C],
        _ => false,
    });
    story.heal(cuts.map(|(id, _)| id).collect());
    story.wait(2_000);
    story.within(8_000, |story| story.holder_at(G1) == Some(A));
    story.wait(500);
    assert!(story.is_approximate(G1));
    story.end();
}

#[test]
fn a_holder_does_not_bring_back_its_old_state_when_the_gateway_has_forgotten_its_successor() {
    let mut story = Story::steady(Setup { gateways: 1, has_logic: true, ..Setup::default() }, 0);
    story.back_up(G1);
    story.part(&[A], &[B, C, G1]);
    story.within(1_000, |story| story.holder_at(G1) == Some(B));
    story.kill(&[B]);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.part(&[C], &[G1]);
    let apart = story.part(&[A], &[C]);
    story.wait(1_700);
    story.wait(300);
    story.heal(apart);
    story.within(8_000, |story| story.holder_at(G1) == Some(A));
    story.wait(500);
    assert!(story.is_approximate(G1));
    story.end();
}
