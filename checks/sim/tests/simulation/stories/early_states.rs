//! A state that travels during an election may be out of date, or lost, by the time that it is needed.

use baton_line::Record;

use super::*;

/// The holder stalls, and its successor has been sent the states but has yet to raise a fence.
fn at_the_claim(is_paired: bool, seed: u64) -> (Story, Vec<FaultId>, NodeId) {
    let setup = Setup { copies: 5, is_paired, more_loops: 75, ..Setup::default() };
    let mut story = Story::seeded(setup, seed);
    story.wait(4_000);
    story.inject(Fault::Network(Conditions { latency: ms(20), loss: 0.05, ..QUIET }));
    story.wait(6_000);
    story.forget();
    let stall = story.inject(Fault::Stall(story.owner(), None));
    let candidate = story.until(Path::Claimed);
    (story, stall, candidate)
}

fn assert_goes_on_exactly(strike: fn(&mut Story, Vec<FaultId>, NodeId)) {
    over_seeds(24, |seed| {
        let (mut story, stall, candidate) = at_the_claim(seed % 2 == 1, seed);
        strike(&mut story, stall, candidate);
        story.wait(4_000);
        for gateway in [G1, G2].into_iter().filter(|_| seed % 2 == 0) {
            assert!(story.longest_wait_at(gateway) < ms(2_000), "seed {seed}");
        }
        let starts = story.count(|it| matches!(it, Record::Cycle { is_approximate: true, .. }));
        assert_eq!(starts, 0, "seed {seed}");
        story.end();
    });
}

#[test]
fn a_state_sent_early_is_not_used_once_the_old_holder_has_gone_on_from_it() {
    assert_goes_on_exactly(|story, stall, candidate| {
        let slow = story.clog(&[candidate], &story.gateways());
        story.heal(stall);
        story.wait(200);
        story.heal(slow);
    });
}

#[test]
fn a_state_sent_early_to_a_candidate_that_dies_goes_to_the_next() {
    assert_goes_on_exactly(|story, _, candidate| _ = story.inject(Fault::PowerCut(candidate)));
}

#[test]
fn a_state_sent_early_arrives_though_its_link_fails_for_a_while() {
    assert_goes_on_exactly(|story, _, candidate| {
        let cut = story.cut(&story.gateways(), &[candidate]);
        story.wait(250);
        story.heal(cut);
    });
}
