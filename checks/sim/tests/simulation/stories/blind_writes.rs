//! A write lifts an unsaved halt only once the log has heard of that. Before then it is saved, and the halt is listed.

use super::undone_halts::surviving;
use super::*;
use baton_points::Error;
use baton_sim::{Answer, FaultId};

const POINT: &str = "T1-RCP0001";
const HALTED: f64 = 1.0;
const LIFTED: f64 = 0.0;

fn halt(story: &mut Story) {
    story.order(A, &[(POINT, HALTED)]);
}

fn lift_at(story: &mut Story, copy: NodeId) {
    let write = story.order(copy, &[(POINT, LIFTED)]);
    assert!(story.await_answer(write).saved().is_some());
}

fn freeze(story: &mut Story, nodes: &[NodeId]) -> Vec<FaultId> {
    let faults = nodes.iter().flat_map(|&it| [Fault::ClockRate(it, -100), Fault::Stall(it, None)]);
    faults.flat_map(|it| story.inject(it)).collect()
}

fn pause(story: &mut Story, nodes: &[NodeId], ms: u64) {
    let frozen = freeze(story, nodes);
    story.wait(ms);
    story.heal(frozen);
}

/// The value that control then uses, which every copy that runs must show.
#[track_caller]
fn once_healed(mut story: Story, cut: Vec<FaultId>) -> f64 {
    story.heal(cut);
    story.wait(10_000);
    let value = story.world.in_use(gateway(G1), story.world.point(POINT)).expect("it is read");
    let mut running = vec![A, B, C];
    running.retain(|&it| story.world.status(copy(it)).is_some());
    story.assert_in_use(&running, POINT, value);
    story.end();
    value
}

/// The write that the log had before the halt is not taken back, and the next one is obeyed.
#[track_caller]
fn assert_that_it_takes_a_second_write(mut story: Story, cut: Vec<FaultId>, copies: &[NodeId]) {
    story.heal(cut);
    story.wait(10_000);
    story.assert_listed(copies, POINT, [LIFTED, HALTED]);
    story.end_override(copies, POINT, LIFTED);
    story.end();
}

fn try_to_lift_at(story: &mut Story, copy: NodeId) -> Answer {
    unsaved_halts::answer_to(story, copy, &[(POINT, LIFTED)])
}

#[test]
fn a_write_is_saved_beside_an_unsaved_halt_though_its_copy_has_never_heard_the_gateway() {
    let mut story = unsaved_halts::running();
    story.plane = Some(Plane::Lease);
    story.cut(&[G1], &[B]);
    story.restart(&[B]);
    story.wait(5_000);
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    halt(&mut story);
    story.wait(2_000);
    lift_at(&mut story, B);
    assert_that_it_takes_a_second_write(story, cut, &[A, B, C]);
}

#[test]
fn a_hidden_majority_saves_every_write_and_none_lifts_a_survivors_halt() {
    let others = [("T1-HS", 1.0), ("T1-FIC.MODE", 1.0), ("T1-M.CMD", 0.0), ("T1-FIC.SP", 70.0)];
    for later in [LIFTED, 2.0] {
        let (mut story, cut) = surviving();
        halt(&mut story);
        story.wait(2_000);
        for write in others.into_iter().chain([(POINT, later)]) {
            assert!(
                unsaved_halts::answer_to(&mut story, B, &[write]).saved().is_some(),
                "{write:?}"
            );
        }
        story.heal(cut);
        story.wait(10_000);
        if later == LIFTED {
            story.assert_listed(&[A, B, C], POINT, [LIFTED, HALTED]);
        } else {
            story.assert_in_use(&[A, B, C], POINT, later);
        }
    }
}

/// The holder is cut off from the log, and has taken the halt.
fn halted_round_the_log() -> (Story, Vec<FaultId>) {
    let mut story = unsaved_halts::running();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    let answer = unsaved_halts::answer_to(&mut story, A, &[(POINT, HALTED)]);
    assert_eq!(answer, Answer::Failed(Error::HaltedUnsaved));
    story.plane = None;
    (story, cut)
}

#[test]
fn a_write_is_kept_beside_an_earlier_halt_whoever_is_paused_before_control_hears_of_it() {
    for paused in [&[G1][..], &[A, G1, G2], &[B, C]] {
        let (mut story, cut) = halted_round_the_log();
        lift_at(&mut story, B);
        pause(&mut story, paused, 2_500);
        story.wait(500);
        assert_that_it_takes_a_second_write(story, cut, &[A, B, C]);
    }
}

#[test]
fn a_write_is_kept_beside_an_earlier_halt_though_its_copy_or_its_leader_dies() {
    for (writer, dead) in [(B, B), (B, C), (C, B), (C, C)] {
        let (mut story, cut) = halted_round_the_log();
        lift_at(&mut story, writer);
        story.kill(&[dead]);
        assert_that_it_takes_a_second_write(story, cut, &[A, if dead == B { C } else { B }]);
    }
}

#[test]
fn a_write_that_failed_before_a_halt_does_not_lift_it_by_being_saved_afterwards() {
    const LATE: f64 = 0.25;
    let mut story = unsaved_halts::running();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    story.wait(3_000);
    let stalled = story.inject_at(&[B, C], Fault::DiskStall);
    let answer = unsaved_halts::answer_to(&mut story, B, &[(POINT, LATE)]);
    assert_eq!(answer, Answer::Failed(Error::NoMajority));
    let answer = unsaved_halts::answer_to(&mut story, A, &[(POINT, HALTED)]);
    assert_eq!(answer, Answer::Failed(Error::HaltedUnsaved));
    story.heal(stalled);
    story.within(3_000, |story| story.value_at(B, POINT) == Some(LATE));
    assert_eq!(once_healed(story, cut), HALTED);
}

#[test]
fn a_write_is_kept_beside_a_halt_that_only_a_gateway_which_is_cut_off_remembers() {
    let (mut story, cut) = halted_round_the_log();
    let unheard = story.part(&[G1, G2], &[A, B, C]);
    story.restart(&[A]);
    story.heal(cut);
    story.wait(20_000);
    lift_at(&mut story, B);
    assert_that_it_takes_a_second_write(story, unheard, &[A, B, C]);
}

#[test]
fn a_write_lifts_the_halt_of_a_survivor_that_has_restarted_and_forgotten_its_epoch() {
    let (mut story, cut) = surviving();
    halt(&mut story);
    story.wait(1_000);
    let unheard = story.part(&[G1, G2], &[A, B, C]);
    story.restart(&[A]);
    story.heal(cut);
    story.wait(20_000);
    lift_at(&mut story, B);
    assert_eq!(once_healed(story, unheard), LIFTED);
}

#[test]
fn a_write_that_the_survivor_missed_lifts_no_later_halt_whoever_is_paused() {
    for paused in [&[][..], &[B], &[C], &[B, C]] {
        let (mut story, cut) = undone_halts::surviving_without(&[(POINT, LIFTED)]);
        let frozen = freeze(&mut story, paused);
        story.wait(2_000);
        halt(&mut story);
        story.wait(3_000);
        story.heal(frozen);
        assert_eq!(once_healed(story, cut), HALTED, "{paused:?}");
    }
}

#[test]
fn a_write_that_the_survivor_missed_lifts_no_halt_after_a_gateways_pause_even_if_nobody_saw_that() {
    for paused in [&[G1][..], &[A, G1, G2]] {
        for (pause_ms, hidden_ms) in [(4_000, 30_000), (10_000, 1_000)] {
            let (mut story, cut) = undone_halts::surviving_without(&[(POINT, LIFTED)]);
            pause(&mut story, paused, pause_ms);
            story.wait(3_000);
            halt(&mut story);
            story.wait(hidden_ms);
            assert_eq!(once_healed(story, cut), HALTED, "{paused:?} for {pause_ms} ms");
        }
    }
}

#[test]
fn a_write_that_could_lift_a_halt_needs_no_absent_copy_or_gateway() {
    for dead in [&[A][..], &[C], &[G1], &[G1, G2], &[C, G2], &[A, G1], &[C, G1, G2]] {
        let mut story = unsaved_halts::running();
        story.kill(dead);
        story.wait(5_000);
        assert!(try_to_lift_at(&mut story, B).saved().is_some(), "{dead:?}");
    }
    let mut story = unsaved_halts::running();
    story.kill(&[C, G2]);
    let answer =
        unsaved_halts::answer_to(&mut story, B, &[("T2-FIC.MODE", 1.0), unsaved_halts::STOP]);
    assert!(answer.saved().is_some());
    story.within(300, |story| !unsaved_halts::runs(story));
}

#[test]
fn such_a_write_is_saved_at_a_copy_whose_lease_plane_is_cut_off() {
    let mut story = on_the_lease_plane(unsaved_halts::running());
    story.part(&[B], &[A, C, G1, G2]);
    lift_at(&mut story, B);
}

#[test]
fn a_write_does_not_land_after_a_halt_that_follows_it_at_once() {
    let mut story = unsaved_halts::running();
    story.kill(&[C]);
    let lift = story.order(A, &[(POINT, LIFTED)]);
    halt(&mut story);
    assert!(story.await_answer(lift).saved().is_some());
    assert_eq!(once_healed(story, Vec::new()), HALTED);
}

/// The judge holds each write, whose value no other has, against each halt.
fn storm(seed: u64) {
    // The audit, which cannot judge chosen values, passes over this point.
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['T1-RCP0002 > 0.5']")];
    let setup = Setup { has_logic: true, recipe_points: 12, amendments, ..Setup::default() };
    let (mut story, mut dice) = (Story::steady(setup, seed), fastrand::Rng::with_seed(seed));
    let mut faults = Vec::new();
    if seed.is_multiple_of(3) {
        faults.push(story.part(&[A, G1, G2], &[B, C]));
        story.survive(A, false);
    }
    for round in 1..=40 {
        let nodes = [A, B, C, G1, G2];
        let node = nodes[dice.usize(..4)];
        story.plane = [None, Some(Plane::Points), Some(Plane::Lease)][dice.usize(..3)];
        match dice.u8(..12) {
            0..=2 => {
                let others = nodes.into_iter().filter(|&it| it != node && dice.u8(..4) > 0);
                faults.push(story.part(&[node], &Vec::from_iter(others)));
            }
            3 => story.restart(&[node]),
            4 => pause(&mut story, &[node], dice.u64(..3_000)),
            5..=8 if !faults.is_empty() => story.heal(faults.remove(dice.usize(..faults.len()))),
            _ => {}
        }
        let value = f64::from(round) / if dice.bool() { 1.0 } else { 128.0 };
        unsaved_halts::answer_to(&mut story, nodes[dice.usize(..3)], &[("T1-RCP0002", value)]);
        story.wait([0, 0, 100, 1_000][dice.usize(..4)]);
    }
    story.heal(faults.concat());
    story.wait(10_000);
    let verdict = story.world.verdict();
    assert!(verdict.violations.is_empty(), "seed {seed}: {verdict}");
}

#[test]
fn no_storm_takes_back_a_saved_write_or_lifts_a_later_halt() {
    over_seeds(100, storm);
    storm(377);
}

/// Seed 377 of that storm came to this.
#[test]
fn settings_that_have_lapsed_with_no_majority_at_all_stop_output_until_the_log_has_one() {
    let mut story = unsaved_halts::running();
    story.part(&[A], &[B, C, G1, G2]);
    let apart = story.part(&[B], &[C]);
    story.wait(35_000);
    story.plane = Some(Plane::Points);
    let no_log = story.part(&[B], &[C]);
    story.heal(apart);
    story.wait(5_000);
    assert!(!unsaved_halts::runs(&mut story));
    story.heal(no_log);
    story.wait(5_000);
    story.end();
}
