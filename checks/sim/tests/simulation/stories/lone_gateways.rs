//! A holder that outlives all its gateways keeps their states, though its lease lapses.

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
fn so_it_does_to_a_gateway_that_dies_of_its_first_command() {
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

/// Whether the line's first gateway starts approximately, if they all restart at once on this network.
fn is_approximate_after_a_restart(network: Conditions, seed: u64) -> bool {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, seed);
    story.inject(Fault::Network(network));
    let down = story.kill(&[G1, G2]);
    story.heal(down);
    story.wait(5_000);
    story.within(2_000, |story| story.holder_at(G1).is_some());
    let is_approximate = story.is_approximate(G1);
    story.end();
    is_approximate
}

#[test]
fn so_it_does_on_a_network_that_loses_a_tenth() {
    over_seeds(300, |seed| {
        let is_approximate = is_approximate_after_a_restart(Conditions::LOSSY, seed);
        assert!(!is_approximate, "it is approximate with seed {seed}");
    });
}

/// About one seed in ten starts approximately.
#[test]
fn and_on_a_congested_one() {
    baton_known::still_fails("restarted-gateways-lose-a-living-state", "it is approximate", || {
        for seed in 0..300 {
            let is_approximate = is_approximate_after_a_restart(Conditions::CONGESTED_LINKS, seed);
            assert!(!is_approximate, "it is approximate with seed {seed}");
        }
    });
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
    story.world.admit(copy(A), gateway(G1));
    story.within(8_000, |story| story.holder_at(G1) == Some(A));
    story.wait(500);
    assert!(story.is_approximate(G1));
    story.end();
}

#[test]
fn nor_does_it_when_the_gateway_has_forgotten_that_successor() {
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
    story.world.admit(copy(A), gateway(G1));
    story.wait(300);
    story.heal(apart);
    story.within(8_000, |story| story.holder_at(G1) == Some(A));
    story.wait(500);
    assert!(story.is_approximate(G1));
    story.end();
}
