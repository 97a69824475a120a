//! What storms have found on paired lines, with each fault placed by hand.

use baton_sim::Device;

use super::*;

fn one_pair() -> Setup {
    Setup { copies: 4, gateways: 1, is_paired: true, ..Setup::default() }
}

/// The writer's scans show the trip, but it hears no command. The spare hears, but cannot see the trip.
#[test]
fn dropped_commands_do_not_explain_away_a_watchdogs_work_after_a_switch_and_back() {
    for (deaf_for, spare_lives) in (5..17).flat_map(|it| [(it * 100, 50), (it * 100, 210)]) {
        let setup = Setup { is_paired: true, ..Setup::default() };
        let mut story = Story::of_pairs(setup, Conditions::HEALTHY, 0);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.part(&[writer, spare], &[B, C]);
        story.inject(Fault::DeviceLost(gateway(spare), Device::Valves));
        let [writer_is_deaf, spare_is_deaf] = [writer, spare].map(|it| story.cut(&[A], &[it]));
        story.wait(150);
        story.world.trip_watchdog(gateway(writer), Device::Valves);
        story.wait(deaf_for);
        story.heal(spare_is_deaf);
        story.wait(spare_lives);
        story.heal(writer_is_deaf);
        story.kill(&[spare]);
        story.wait(2_000);
        assert!(story.outputs(G1)[VALVE] < 10.0, "the valve leapt: {deaf_for}, {spare_lives}");
        story.end();
    }
}

/// The spare takes over unknown to its partner, and dies. The copies' clocks then say how long ago that was.
fn after_an_unheard_switch(clock_error_percent: i32) -> Story {
    let mut story = Story::of_pairs(one_pair(), Conditions::HEALTHY, 0);
    let spare = story.spare(G1);
    let cut = story.part(&[A, D, spare], &story.all_but(&[A, D, spare]));
    story.wait(1_500);
    assert_eq!(story.writer(G1), spare);
    story.kill(&[spare, C]);
    story.inject_at(&[A, B, D], |it| Fault::ClockRate(it, clock_error_percent));
    story.wait(1_100);
    story.heal(cut);
    story.wait(3_000);
    assert_ne!(story.writer(G1), spare);
    story
}

#[test]
fn a_relieved_writers_state_does_not_pass_for_exact_on_clocks_at_their_margin() {
    let story = after_an_unheard_switch(10);
    assert_eq!(story.approximate_starts(), 1);
    story.end();
}

#[test]
fn a_relieved_writers_state_does_not_pass_for_exact_on_clocks_beyond_their_margin() {
    let starts = after_an_unheard_switch(900).approximate_starts();
    assert_eq!(starts, 1, "an old state passed for exact");
}

#[test]
fn a_new_holder_does_not_wait_for_a_partner_whose_floor_is_above_its_epoch() {
    let takeover = Takeover::Wait;
    let network = Conditions { latency: ms(30), ..QUIET };
    let mut story = Story::of_pairs(Setup { takeover, ..one_pair() }, network, 0);
    story.kill(&[C]);
    let dead = story.kill(&[A, D, story.writer(G1)]);
    story.inject_at(&[A, D], |it| Fault::ClockRate(it, -7));
    story.wait(3_000);
    story.heal(dead);
    story.forget();
    let wait = story.within(3_000, |story| story.writes(G1).any(|it| it.0 > story.since));
    assert!(wait < ms(2_000), "it is late: {wait:?}");
    story.end();
}

#[test]
fn a_writer_that_a_token_left_out_has_no_exact_state_though_the_survivor_and_its_partner_are_gone()
{
    let setup = Setup { gateways: 1, is_paired: true, ..Setup::default() };
    let mut story = Story::of_pairs(setup, Conditions::HEALTHY, 0);
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    story.part(&[A, B, writer], &[C, spare]);
    story.wait(5_000);
    story.part(&[A, B], &[writer]);
    story.wait(2_000);
    story.survive(C, false);
    story.wait(2_000);
    assert_eq!(story.writer(G1), spare);
    story.kill(&[C, spare]);
    let before = story.approximate_starts();
    story.reconnect();
    story.wait(4_000);
    assert_eq!((story.writer(G1), story.approximate_starts()), (writer, before + 1));
}

#[test]
fn the_return_of_a_machine_with_the_spares_costs_the_writers_no_cycle() {
    over_seeds(12, |phase| {
        let setup = Setup { is_paired: true, ..Setup::default() };
        let mut story = Story::of_pairs(setup, Conditions::HEALTHY, 0);
        let machine = [C, story.spare(G1), story.spare(G2)].map(|it| story.kill(&[it]));
        let writers = [G1, G2].map(|it| story.writer(it));
        story.forget();
        story.wait(300 + phase * 309);
        for node in machine {
            story.heal(node);
            story.wait(phase * 150);
        }
        story.wait(4_000);
        let gaps = writers.map(|it| story.gap_at(it));
        assert!(gaps.iter().all(|&gap| gap < ms(120)), "at {phase}: {gaps:?}");
        assert!(story.epoch() >= Epoch::NONE.next_era());
        assert_eq!(story.approximate_starts(), 0);
        story.end();
    });
}

#[test]
fn a_writer_that_dies_after_its_very_first_command_is_followed_exactly() {
    over_seeds(4, |seed| {
        let mut story = Story::seeded(Setup { gateways: 1, ..paired() }, seed);
        story.wait(3_000);
        let all = story.inject_at(&story.nodes(), Fault::PowerCut);
        story.heal(all);
        story.forget();
        story.within(9_000, |story| story.approximate_starts() == 1);
        story.wait(2);
        story.deal(Blow::WriterKilled);
        story.wait(3_000);
        assert_eq!((story.switches(), story.approximate_starts()), (1, 1), "{seed}");
        story.end();
    });
}

/// The holder hears the same of a writer that died before that start came, and of one that made it unheard.
// Limit: an-unconfirmed-start-is-made-twice
#[test]
fn a_partner_announces_an_approximate_start_that_the_writer_may_never_have_made() {
    let after_a_blackout = || {
        let network = Conditions { latency: ms(30), ..QUIET };
        let mut story = Story::of_pairs(Setup { gateways: 1, ..paired() }, network, 0);
        let all = story.inject_at(&story.nodes(), Fault::PowerCut);
        story.heal(all);
        story.forget();
        story
    };
    let mut rehearsal = after_a_blackout();
    rehearsal.within(9_000, |story| story.approximate_starts() == 1);
    let (arrives, writer) = rehearsal.writes(G1).next_back().unwrap();
    for is_made in [false, true] {
        let mut story = after_a_blackout();
        story.wait((arrives - story.since).as_millis() as u64 - 10);
        match is_made {
            true => story.cut(&[writer], &story.all_but(&[writer])),
            false => story.inject(Fault::PowerCut(writer)),
        };
        story.wait(4_000);
        assert_ne!(story.writer(G1), writer);
        assert_eq!(story.approximate_starts(), 1 + usize::from(is_made));
        story.end();
    }
}

#[test]
fn a_partner_starts_anew_after_a_new_lines_first_step_that_the_writer_has_not_confirmed() {
    let mut story = Story::seeded(Setup { gateways: 1, ..paired() }, 0);
    story.inject(Fault::Network(Conditions { latency: ms(30), ..QUIET }));
    story.within(9_000, |story| story.count(|it| matches!(it, Record::Cycle { .. })) > 0);
    let queue = story.cut(&[G1], &story.all_but(&[G1]));
    story.wait(4_000);
    story.heal(queue);
    assert_eq!((story.spare(G1), story.approximate_starts()), (G1, 1));
    story.end();
}

#[test]
fn a_handover_just_after_a_standbys_restart_is_exact_beside_a_spare_that_has_long_been_dead() {
    for to in [B, C] {
        let mut story = Story::of_pairs(Setup { is_paired: true, ..Setup::default() }, QUIET, 0);
        story.kill(&[story.spare(G1)]);
        story.wait(10_000);
        story.restart(&[B]);
        story.wait(1_700);
        story.world.hand_over(copy(A), Some(copy(to)));
        story.within(1_000, |story| story.holder_at(G1) == Some(to));
        story.wait(1_000);
        assert_eq!(story.approximate_starts(), 0);
        story.end();
    }
}
