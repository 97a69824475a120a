//! Whether a pair keeps control's memory goes by the order of leases and fences, wherever that is known.

use super::*;

fn line(network: Conditions) -> Story {
    Story::of_pairs(Setup { gateways: 1, is_paired: true, ..Setup::default() }, network, 0)
}

#[test]
fn a_straggler_from_the_writers_last_life_does_not_cost_a_switch_its_state() {
    let mut story = line(QUIET);
    let (first, second) = (story.writer(G1), story.spare(G1));
    // With a copy away, and nobody to vouch for it, a life that has its floor doubts every epoch.
    let dead = story.kill(&[first, second]);
    let away = story.kill(&[C]);
    story.wait(3_000);
    story.heal(dead);
    while story.until(Path::GatewayReady) != second {}
    let clog = story.clog(&[second], &[A]);
    story.wait(100);
    let arrives = story.world.now() + ms(9_000);
    assert!(story.world.hold_up_the_clogged(ms(9_000)) > 0);
    story.heal([clog, away].concat());
    story.respawn(second);
    story.wait(6_000);
    story.world.ask_to_yield(copy(A), gateway(first));
    story.world.run_for(arrives - story.world.now() - ms(10));
    assert_eq!((story.writer(G1), story.holder()), (second, Some(A)));
    story.forget();
    story.deal(Blow::WriterFrozen);
    story.wait(2_000);
    assert_eq!((story.writer(G1), story.approximate_starts()), (first, 0));
    story.end();
}

/// The spare has known only a token, and gets its floor just after the majority's first election.
#[test]
fn an_approximate_start_waits_for_a_partner_that_can_vouch_for_the_state_in_the_next_era() {
    let mut story = line(Conditions { latency: ms(5), ..QUIET });
    let spare = story.spare(G1);
    let dead = story.kill(&[B, C]);
    story.respawn(spare);
    story.survive(A, false);
    story.wait(1_000);
    story.forget();
    story.respawn(A);
    story.heal(dead);
    let floor_is_late = story.clog(&story.copies(), &[spare]);
    story.within(9_000, |story| story.copies().into_iter().any(|it| story.was_elected(it)));
    story.heal(floor_is_late);
    story.wait(3_000);
    assert!(story.epoch_at(G1).is_some_and(|it| !it.is_token()));
    assert_eq!(story.approximate_starts(), 0);
    story.end();
}

#[test]
fn a_takeover_is_exact_a_second_after_the_spare_was_lost() {
    for (phase, is_deaf) in (0..6).flat_map(|it| [(it * 50, false), (it * 50, true)]) {
        let mut story = line(QUIET);
        let spare = story.spare(G1);
        story.wait(phase);
        match is_deaf {
            true => story.cut(&story.copies(), &[spare]),
            false => story.kill(&[spare]),
        };
        story.wait(1_100);
        story.kill(&[A]);
        story.wait(3_000);
        story.end_undisturbed((phase, is_deaf));
    }
}

#[test]
fn a_takeover_beside_a_lost_spare_is_exact_though_it_needs_a_voter_that_has_restarted() {
    let mut story = line(QUIET);
    story.kill(&[story.spare(G1)]);
    story.respawn(C);
    story.wait(3_000);
    story.kill(&[A]);
    story.wait(3_000);
    assert!(story.holder_at(G1).is_some_and(|it| it != A));
    assert_eq!(story.approximate_starts(), 0);
    story.end();
}

#[test]
fn a_switch_is_exact_though_the_spare_has_restarted_beside_a_dead_copy() {
    for after in [300, 1_400, 1_600, 3_000] {
        let mut story = line(QUIET);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.kill(&[C]);
        story.wait(1_000);
        story.respawn(spare);
        story.wait(after);
        story.kill(&[writer]);
        story.wait(4_000);
        assert_eq!((story.writer(G1), story.approximate_starts()), (spare, 0), "{after}");
        story.end();
    }
}

/// The successor's claim stops the renewals, so the holder's last lease still quotes the spare.
#[test]
fn a_handover_just_after_the_spare_was_lost_is_exact() {
    for after in [10, 150, 300, 450, 600] {
        let mut story = line(QUIET);
        story.kill(&[story.spare(G1)]);
        story.wait(after);
        story.world.hand_over(copy(A), Some(copy(B)));
        story.wait(3_000);
        assert_eq!(story.holder_at(G1), Some(B));
        story.end_undisturbed(after);
    }
}

/// The spare takes over unknown to the writer, and both it and the holder then die.
fn with_a_hidden_switch(meanwhile: impl Fn(&mut Story, NodeId)) -> Story {
    let mut story = line(QUIET);
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    let cut = story.part(&[writer], &story.all_but(&[writer]));
    story.wait(400);
    assert_eq!(story.writer(G1), spare);
    story.kill(&[A]);
    meanwhile(&mut story, spare);
    story.heal(cut);
    story.wait(4_000);
    story
}

#[test]
fn fast_clocks_at_the_copies_hide_no_switch_within_one_lease() {
    let story = with_a_hidden_switch(|story, spare| {
        story.kill(&[spare]);
        let fast = story.inject_at(&[B, C], |it| Fault::ClockRate(it, 900));
        story.wait(1_000);
        story.heal(fast);
    });
    assert_eq!(story.approximate_starts(), 1, "an old state passed for exact");
}

#[test]
fn a_restarted_partners_fast_clock_hides_no_switch_to_its_last_life() {
    let story = with_a_hidden_switch(|story, spare| {
        let cut = story.part(&[spare], &story.copies());
        story.respawn(spare);
        let fast = story.inject(Fault::ClockRate(spare, 900));
        story.wait(1_000);
        story.heal([fast, cut].concat());
    });
    assert_eq!(story.approximate_starts(), 1, "an old state passed for exact");
}

/// The new majority's one witness of a switch restarts. By a fast clock, its own or the restarted spare's, that seems
/// to have been before the writer's last command.
fn approximate_starts_after_a_forgotten_switch(is_the_spares: bool, percent: i32) -> usize {
    let setup = Setup { copies: 5, gateways: 1, is_paired: true, ..Setup::default() };
    let mut story = Story::of_pairs(setup, QUIET, 0);
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    let away = story.part(&[spare], &story.copies());
    let apart = story.part(&[B], &[D, E, writer]);
    story.wait(15_000);
    let cut = [apart, story.part(&[D, E, writer], &[A, C, spare])].concat();
    story.heal(away);
    story.within(1_000, |story| story.writer(G1) == spare);
    let dead = story.kill(&[spare]);
    if is_the_spares {
        story.heal(dead);
    }
    story.part(&[A, C], &[D, E, writer]);
    story.respawn(B);
    let fast = story.inject(Fault::ClockRate(if is_the_spares { spare } else { B }, percent));
    story.wait(50);
    story.part(&[A], &[B, C]);
    story.heal(cut);
    let unheard =
        [story.part(&[writer], &[B, D, E]), story.part(&[spare], &story.copies())].concat();
    story.wait(1_200);
    story.heal([fast, unheard].concat());
    story.wait(5_000);
    assert!(story.holder_at(G1).is_some() && (is_the_spares || story.writer(G1) == writer));
    story.approximate_starts()
}

#[test]
fn a_voters_fast_clock_hides_no_switch_that_it_has_forgotten() {
    assert_eq!([10, 900].map(|it| approximate_starts_after_a_forgotten_switch(false, it)), [1, 1]);
}

// Limit: a-restart-and-a-fast-clock-hide-a-switch
#[test]
fn a_switch_that_the_spare_has_forgotten_too_is_hidden_only_by_its_fast_clock() {
    assert_eq!([10, 900].map(|it| approximate_starts_after_a_forgotten_switch(true, it)), [1, 0]);
}

/// Only the holder has the state, and the voters have meanwhile promised an epoch that never had a lease.
#[test]
fn a_rivals_vain_claim_does_not_cost_the_holder_its_state() {
    let mut story = line(Conditions { latency: ms(5), ..QUIET });
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    let dead = story.kill(&[spare]);
    story.wait(2_000);
    story.heal(dead);
    story.wait(300);
    story.world.hand_over(copy(A), Some(copy(B)));
    assert_eq!(story.until(Path::Claimed), B);
    story.cut(&story.all_but(&[B]), &[B]);
    story.wait(900);
    story.inject(Fault::Stall(writer, None));
    story.within(4_000, |story| story.writer(G1) == spare);
    assert_eq!((story.holder_at(G1), story.approximate_starts()), (Some(A), 0));
    story.end();
}

/// The token left the holder and its writer out, so only the survivor can tell them of it.
#[test]
fn a_holder_that_a_former_survivor_elects_does_not_go_on_from_before_the_token() {
    for restarts in [false, true] {
        let mut story = line(QUIET);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.kill(&[B]);
        let cut = story.part(&[A, writer], &[C, spare]);
        story.wait(2_000);
        story.survive(C, false);
        story.wait(2_000);
        assert_eq!(story.writer(G1), spare);
        story.forget();
        let dead = story.kill(&[spare]);
        story.part(&[C], &[writer, spare]);
        story.heal(if restarts { [dead, cut].concat() } else { cut });
        story.wait(9_000);
        assert_eq!((story.holder_at(G1), story.approximate_starts()), (Some(A), 1), "{restarts}");
    }
}

/// The network is mild, and nothing is wrong yet when the writer obeys.
#[test]
fn a_partner_starts_anew_if_the_writer_falls_silent_between_its_start_and_its_word_of_it() {
    let mut story = Story::seeded(Setup { gateways: 1, ..paired() }, 0);
    story.inject(Fault::Network(Conditions { latency: ms(5), ..QUIET }));
    story.within(9_000, |story| story.count(|it| matches!(it, Record::Cycle { .. })) > 0);
    let cut = story.cut(&[G1], &story.all_but(&[G1]));
    story.wait(4_000);
    story.heal(cut);
    assert_eq!((story.spare(G1), story.approximate_starts()), (G1, 1));
    story.end();
}
