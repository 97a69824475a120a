//! Takeovers on a network that is slow and loses nothing, where each needless round trip shows in every run.

use baton_lease::Event;

use super::*;

const G4_LIMIT: Duration = ms(2_000);
const LATENCY: Duration = ms(50);

/// A line that A drives, and that has had time to learn its network.
fn slow_line(setup: Setup, phase: u64) -> Story {
    let mut story = Story::steady(Setup { encodes: false, ..setup }, 0);
    story.inject(Fault::Network(Conditions { latency: LATENCY, ..QUIET }));
    story.wait(3_000 + phase);
    assert_eq!(story.owner(), A);
    story.forget();
    story
}

#[test]
fn a_spell_of_loss_on_a_successors_first_commands_costs_only_its_own_length() {
    for spell in (100..=450).step_by(25) {
        let mut story = slow_line(Setup { gateways: 4, ..Setup::default() }, spell);
        story.inject_at(&[A, G4], Fault::PowerCut);
        story.until(Path::Leased);
        let cut = story.cut(&[B, C], &[G1]);
        story.wait(spell);
        story.heal(cut);
        story.forget();
        let took = story.within(1_000, |story| story.commands(G1).next().is_some());
        // The next scan is answered within a cycle.
        assert!(
            took <= LATENCY + story.world.line().timing.cycle,
            "{took:?} after a spell of {spell} ms"
        );
        story.end();
    }
}

/// The successor has sent several first steps, and never learns which of them was committed.
#[test]
fn a_gateway_that_restarts_on_a_successors_first_command_is_not_given_a_state_that_forgets_it() {
    let mut story = slow_line(Setup::default(), 0);
    story.inject(Fault::Network(Conditions { latency: LATENCY * 3, ..QUIET }));
    story.wait(3_000);
    let epoch = story.epoch();
    story.kill(&[story.owner()]);
    story.within(3_000, |story| {
        story.epoch_at(G1) > Some(epoch) && story.commands(G1).any(|it| it.1 > epoch)
    });
    story.restart(&[G1]);
    story.wait(4_000);
    assert!(story.holder_at(G1).is_some());
    story.end();
}

#[test]
fn an_election_does_not_wait_for_the_lease_of_a_gateway_that_went_deaf_with_the_holder() {
    for phase in (0..300).step_by(30) {
        let mut story = slow_line(Setup::default(), phase);
        story.cut(&[B, C, G1], &[A, G2]);
        let is_elected = |event: &Event| matches!(event, Event::Elected(..));
        let took = story.within(2_000, |story| !story.reports(is_elected).is_empty());
        assert!(took < ms(1_230), "{took:?} in phase {phase}");
        story.within(2_000 - took.as_millis() as u64, |story| story.holder_at(G1).is_some());
        story.end();
    }
}

/// E hears too few voters to do without its ceiling, which it takes as promised at some point of B's
/// takeover. B may have a majority without it, or not.
#[test]
fn a_claimant_is_not_put_off_by_a_starting_copy_that_takes_its_ceiling_as_promised() {
    for (head_start, is_needed) in (0..1_200).step_by(60).flat_map(|it| [(it, false), (it, true)]) {
        let setup = Setup { copies: 5, ..Setup::default() };
        let mut story = on_the_lease_plane(slow_line(setup, 0));
        story.part(&[E], &[A, D]);
        story.restart(&[E]);
        story.wait(head_start);
        story.inject_at(&[A, G2], Fault::PowerCut);
        story.forget();
        if is_needed {
            story.until(Path::FenceSent);
            story.part(&[D], &[B, C]);
        }
        story.wait(4_000);
        let dark = story.longest_wait_at(G1);
        assert!(dark < G4_LIMIT, "{dark:?} after {head_start} ms, needed {is_needed}");
        story.end();
    }
}

/// The network turns slow just as A and G4 die, so the other gateways time no command, and go on calling it
/// quiet. But the copies have seen it lose a report.
fn death_as_the_network_turns_bad() -> Story {
    let mut story = Story::steady(Setup { gateways: 4, ..Setup::default() }, 0);
    story.inject(Fault::Network(Conditions { latency: LATENCY, ..QUIET }));
    story.inject_at(&[A, G4], Fault::PowerCut);
    story.wait(200);
    let spell = story.cut(&[G2], &[B, C]);
    story.wait(100);
    story.heal(spell);
    story
}

#[test]
fn a_claim_that_is_lost_just_after_the_network_has_turned_bad_costs_no_round_trip() {
    for spell in [45, 60] {
        let mut story = death_as_the_network_turns_bad();
        story.until(Path::Claimed);
        let cut = story.part(&[B], &[C]);
        story.wait(spell);
        story.heal(cut);
        story.forget();
        let took = story.within(1_000, |story| story.elections() > 0);
        assert!(took <= LATENCY * 2 + ms(20), "{took:?} after a spell of {spell} ms");
        story.end();
    }
}

/// This is how seed 431900388 ended.
#[test]
fn first_commands_that_are_lost_then_do_not_wait_for_the_next_scan() {
    for spell in (100..=250).step_by(25) {
        let mut story = death_as_the_network_turns_bad();
        story.until(Path::Leased);
        let cut = story.cut(&[B, C], &[G1, G2, G3]);
        story.wait(spell);
        story.heal(cut);
        story.forget();
        let took = story.within(1_000, |story| story.commands(G1).next().is_some());
        assert!(took <= LATENCY + ms(40), "{took:?} after a spell of {spell} ms");
        story.end();
    }
}

/// G1 has never seen a loss, so it takes a state that has no receipt to be in a queue.
#[test]
fn a_lost_state_is_sent_again_as_soon_as_the_successor_asks_for_it() {
    let mut story = slow_line(Setup::default(), 0);
    story.inject(Fault::Network(Conditions { latency: LATENCY * 2, ..QUIET }));
    story.wait(3_000);
    story.kill(&[story.owner()]);
    story.until(Path::FenceSent);
    story.wait(95);
    story.forget();
    let cut = story.cut(&[G1], &story.copies());
    story.wait(10);
    story.heal(cut);
    let waited = story.within(1_000, |story| story.commands(G1).next().is_some());
    // The next scan, the request, the state and the command.
    assert!(waited <= story.world.line().timing.cycle + LATENCY * 8, "{waited:?} from the fence");
    story.end();
}
