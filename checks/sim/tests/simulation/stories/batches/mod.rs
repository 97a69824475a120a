//! The example's resin kettle, through faults. Doses are judged by what its valves did, and not by its record.

mod hidden_amounts;
mod kettle;

use baton_control::batch::Entry;
use baton_model::{BatchState, HoldCause};
use fastrand::Rng;

use self::kettle::{BOOK, Kettle};
use super::*;

const WATCHDOG_MS: u64 = 3_000;

impl Kettle {
    /// One failure, for up to three seconds, and then time for the line to be whole again.
    fn strike(&mut self, dice: &mut Rng) {
        let (holder, writer) =
            (self.story.epoch().owner().into(), self.writers().next_back().unwrap());
        let (any_copy, nodes) = (self.story.copies()[dice.usize(..3)], self.story.nodes());
        let victim = [holder, holder, writer, nodes[dice.usize(..nodes.len())]][dice.usize(..4)];
        if dice.bool() {
            self.story.world.apply(copy(any_copy));
            self.run(dice.u64(..400));
        }
        let fault = match dice.u8(..5) {
            0 => Some(Fault::Kill(victim)),
            1 => Some(Fault::PowerCut(victim)),
            2 => Some(Fault::Stall(victim, None)),
            3 => Some(Fault::DiskStall(victim)),
            _ => None,
        };
        if fault.is_none() {
            self.story.world.ask_to_yield(copy(any_copy), gateway(writer));
        }
        let fault = fault.map(|it| self.story.world.inject(it));
        self.run(dice.u64(20..3_000));
        self.story.heal(fault.into_iter().collect());
        self.run(dice.u64(2_500..3_500));
    }

    /// The valves shut after so long: at once if they lose their power too, or else by their watchdog.
    fn black_out(&mut self, nodes: &[NodeId], shut_after_ms: u64) {
        self.story.inject_at(nodes, Fault::PowerCut);
        self.run(shut_after_ms);
        for at in self.story.gateways() {
            if self.story.world.line().section_of(gateway(at)) == gateway(G1) {
                self.story.world.trip_watchdog(gateway(at), baton_sim::Device::Pump);
            }
        }
        self.run(5_000 - shut_after_ms);
        let faults = self.story.world.faults().into_iter().map(|(id, _)| id);
        self.story.heal(faults.collect());
    }

    /// It must be held for this cause, must move no valve while it is, and must then go on.
    fn resume_after(&mut self, cause: HoldCause) {
        let is_held = |it: &Self| it.state() == BatchState::Held && it.cause() == Some(cause);
        self.run_until(20_000, is_held);
        let charged = self.charged();
        self.run(3_000);
        assert_eq!((self.charged(), self.value("K1-BATCH-HELD.ACTIVE")), (charged, Some(1.0)));
        self.give(&[("K1-AGITATOR.TRIP", 0.0)]);
        self.run(500);
        self.give(&[("K1-BATCH.RESTART", self.last_line("state").unwrap() as f64)]);
        self.run_until(3_000, |it| it.state() != BatchState::Held);
    }
}

#[test]
fn a_hundred_batches_go_through_kills_stalls_switches_and_revisions_and_none_is_held_or_misdosed() {
    let runs = over_seeds(20, |seed| {
        let (mut kettle, mut dice) = (Kettle::new(true, seed), Rng::with_seed(seed));
        let (mut strikes, mut overshoot) = (0, 0.0_f64);
        for number in 1..=5 {
            kettle.start(number, [dice.u32(700..1_600), dice.u32(250..650), dice.u32(20..100)]);
            while !kettle.has_made(number) {
                assert_eq!(kettle.cause(), None, "seed {seed}: batch {number} was held");
                assert!(strikes < 30 * number, "seed {seed}: batch {number} does not end");
                kettle.strike(&mut dice);
                strikes += 1;
            }
            overshoot = overshoot.max(kettle.assert_that_each_dose_was_given_once());
            assert_that_no_line_is_missing(&kettle);
        }
        let takeovers =
            kettle.story.reports(|it| matches!(it, baton_lease::Event::Elected(..))).len();
        let switches =
            Vec::from_iter(kettle.writers()).windows(2).filter(|it| it[0] != it[1]).count();
        let revisions = kettle.story.world.revision_obeyed(gateway(G1)) as usize - 1;
        kettle.story.end();
        ([strikes as usize, takeovers, switches, revisions], overshoot)
    });
    let [strikes, takeovers, switches, revisions] =
        [0, 1, 2, 3].map(|at| runs.iter().map(|it| it.0[at]).sum::<usize>());
    let overshoot = runs.iter().map(|it| it.1).fold(0.0, f64::max);
    println!(
        "{strikes} strikes, {takeovers} takeovers, {switches} switches, {revisions} revisions, at most {overshoot:.1} kg over"
    );
    assert!([takeovers, switches, revisions].iter().all(|&it| it >= 100), "one for each batch");
}

/// Of a batch that nothing held: every step with all its states and variables, its start, two samples, and its alarm.
fn assert_that_no_line_is_missing(kettle: &Kettle) {
    let kinds = ["begun", "order", "state", "step", "phase", "asked", "answered"];
    assert_eq!(kinds.map(|it| kettle.lines_of(it).count()), [1, 1, 2, 11, 22, 2, 2]);
    let values = kettle.record.iter().map(|it| match &it.1 {
        Entry::Begun { parameters: values, .. }
        | Entry::Step { inputs: values, .. }
        | Entry::Phase { outputs: values, .. } => values.len(),
        _ => 0,
    });
    assert_eq!(values.sum::<usize>(), 4 + 11 + 2 * 19);
    assert!(kettle.lines_of("alarm").count() >= 2, "the alarm comes and goes in every batch");
}

#[test]
fn copies_that_lose_their_disks_one_after_another_get_the_whole_record_back() {
    let mut kettle = Kettle::new(false, 0);
    kettle.start(1, [1_400, 540, 60]);
    for at in [A, B, C] {
        kettle.run(8_000);
        kettle.story.restart_with(at, Damage::Empty);
    }
    kettle.run_until(60_000, |it| it.has_made(1));
    kettle.run(1_000);
    assert_that_no_line_is_missing(&kettle);
    for at in [A, B, C] {
        assert!(kettle.story.world.book(copy(at), BOOK).unwrap().lines().eq(&kettle.book));
    }
    kettle.finish_with_the_right_weights();
}

#[test]
fn after_a_blackout_at_any_moment_a_batch_is_held_and_can_be_resumed_to_the_right_weights() {
    over_seeds(120, |run| {
        let (seed, shut_after_ms) = (run % 60, if run < 60 { WATCHDOG_MS } else { 0 });
        let mut kettle = Kettle::new(seed % 2 == 0, seed);
        kettle.start(1, [1_400, 540, 60]);
        kettle.run_until(10_000, |it| it.state() == BatchState::Running);
        kettle.run(seed * 610);
        assert_eq!(kettle.state(), BatchState::Running);
        let nodes = kettle.story.nodes();
        kettle.black_out(&nodes, shut_after_ms);
        kettle.resume_after(HoldCause::MemoryLost);
        kettle.finish_with_the_right_weights();
    });
}

#[test]
fn a_charge_that_ran_on_in_a_blackout_is_complete_only_once_an_operator_accepts_it() {
    let mut kettle = Kettle::new(false, 1);
    kettle.accepts_an_excess = false;
    kettle.start(1, [900, 350, 60]);
    kettle.run_until(10_000, |it| it.charged()[0] > 600.0);
    let nodes = kettle.story.nodes();
    kettle.black_out(&nodes, WATCHDOG_MS);
    kettle.resume_after(HoldCause::MemoryLost);
    kettle.run_until(10_000, |it| it.cause() == Some(HoldCause::Failed));
    let [formalin, urea] = kettle.charged();
    assert!(formalin > 1_200.0 && urea == 0.0, "{formalin} and {urea} kg");
    kettle.accepts_an_excess = true;
    kettle.resume_after(HoldCause::Failed);
    kettle.finish_with_the_right_weights();
}

#[test]
fn a_batch_that_loses_its_holder_and_its_gateway_together_is_held_and_can_be_resumed() {
    over_seeds(24, |seed| {
        let mut kettle = Kettle::new(false, seed);
        kettle.start(1, [1_400, 540, 60]);
        kettle.run_until(10_000, |it| it.state() == BatchState::Running);
        kettle.run(seed * 1_470);
        let holder = kettle.story.epoch().owner().into();
        kettle.black_out(&[holder, G1], WATCHDOG_MS);
        kettle.resume_after(HoldCause::MemoryLost);
        kettle.finish_with_the_right_weights();
    });
}

#[test]
fn a_batch_whose_actuators_went_safe_is_held_and_can_be_resumed() {
    over_seeds(12, |seed| {
        let mut kettle = Kettle::new(seed % 2 == 0, seed);
        kettle.start(1, [1_400, 540, 60]);
        kettle.run_until(10_000, |it| it.state() == BatchState::Running);
        kettle.run(seed * 2_900);
        let stalled = kettle.story.inject_at(&[A, B, C], |it| Fault::Stall(it, None));
        kettle.run(5_000);
        kettle.story.heal(stalled);
        kettle.resume_after(HoldCause::SafeState);
        kettle.finish_with_the_right_weights();
    });
}

/// Without the wait, the urea would be in the kettle and not in the record, and would be charged again.
#[test]
fn no_dose_begins_while_its_record_cannot_be_saved_so_a_blackout_then_repeats_none() {
    over_seeds(6, |seed| {
        let mut kettle = Kettle::new(seed % 2 == 0, seed);
        kettle.start(1, [1_400, 540, 60]);
        kettle.run_until(10_000, |it| it.charged()[0] > 100.0);
        kettle.story.inject_at(&[A, B, C][seed as usize % 3 / 2..], Fault::DiskStall);
        kettle.run(12_000);
        let [formalin, urea] = kettle.charged();
        assert!(formalin >= 1_400.0 && urea == 0.0, "{formalin} and {urea} kg");
        let nodes = kettle.story.nodes();
        kettle.black_out(&nodes, WATCHDOG_MS);
        kettle.resume_after(HoldCause::MemoryLost);
        kettle.finish_with_the_right_weights();
    });
}

#[test]
fn a_holder_that_stands_again_does_not_take_its_own_unsaved_lines_for_saved() {
    let stood_again = over_seeds(40, |seed| {
        let mut kettle = Kettle::new(false, seed);
        kettle.story.inject(Fault::Network(Conditions { latency: ms(30), ..QUIET }));
        kettle.start(1, [1_400, 540, 60]);
        kettle.run_until(10_000, |it| it.charged()[0] > 100.0);
        kettle.story.inject_at(&[A, B, C], Fault::DiskStall);
        kettle.run(8_000);
        kettle.story.wait(seed * 5);
        let holder = kettle.story.epoch().owner();
        let rival = CopyId((holder.0 + 1) % 3);
        kettle.story.world.hand_over(holder, Some(rival));
        // The order is dated in one round trip, and the rival is killed two later.
        kettle.story.wait(180);
        kettle.story.kill(&[rival.into()]);
        kettle.run(4_000);
        let stood_again = kettle.story.times(Path::ElectedOutranked) > 0;
        let [formalin, urea] = kettle.charged();
        assert!(formalin >= 1_400.0 && urea == 0.0, "seed {seed}: {formalin} and {urea} kg");
        let nodes = kettle.story.nodes();
        kettle.black_out(&nodes, WATCHDOG_MS);
        kettle.resume_after(HoldCause::MemoryLost);
        kettle.finish_with_the_right_weights();
        stood_again
    });
    assert!(stood_again.iter().filter(|&&it| it).count() >= 20, "{stood_again:?}");
}

#[test]
fn a_successor_does_not_take_a_line_that_it_has_merely_heard_of_for_saved() {
    let mut kettle = Kettle::new(false, 0);
    kettle.start(1, [1_400, 540, 60]);
    kettle.run_until(10_000, |it| it.charged()[0] > 100.0);
    kettle.story.inject_at(&[A, B, C], Fault::DiskStall);
    kettle.run_until(10_000, |it| it.charged()[0] >= 1_400.0);
    kettle.run(500);
    let holder = kettle.story.holder();
    kettle.story.inject(Fault::Stall(holder.unwrap(), Some(Plane::Lease)));
    kettle.run(4_000);
    assert!(kettle.story.holder().is_some_and(|it| Some(it) != holder));
    assert_eq!(kettle.charged()[1], 0.0);
    let faults = kettle.story.world.faults().into_iter().map(|(id, _)| id);
    kettle.story.heal(faults.collect());
    kettle.finish_with_the_right_weights();
}

#[test]
fn under_a_token_a_batch_finishes_its_step_and_begins_the_next_when_a_majority_is_back() {
    let mut kettle = Kettle::new(false, 0);
    kettle.start(1, [1_400, 540, 60]);
    kettle.run_until(10_000, |it| it.charged()[0] > 100.0);
    let down = kettle.story.kill(&[B, C]);
    kettle.run(2_000);
    let token = kettle.story.token_for(A, ms(60_000));
    kettle.story.world.present(copy(A), token);
    kettle.run(15_000);
    let [formalin, urea] = kettle.charged();
    assert!(
        kettle.story.epoch().is_token() && formalin >= 1_400.0 && urea == 0.0,
        "{formalin} and {urea} kg"
    );
    kettle.story.heal(down);
    kettle.finish_with_the_right_weights();
}

/// The second time, the point that takes the order already has its value.
#[test]
fn a_hold_that_cannot_be_saved_shuts_the_valve_all_the_same() {
    let mut kettle = Kettle::new(false, 0);
    kettle.start(1, [1_600, 540, 60]);
    for is_dosing in [|it: &Kettle| it.charged()[0] > 0.0, |it: &Kettle| it.charged()[1] > 0.0] {
        kettle.run_until(20_000, is_dosing);
        let stalled = kettle.story.inject_at(&[A, B, C], Fault::DiskStall);
        kettle.restarts_when_held = false;
        kettle.give(&[("K1-BATCH.HOLD", 1.0)]);
        kettle.run(1_500);
        let charged = kettle.charged();
        kettle.run(3_000);
        kettle.story.heal(stalled);
        kettle.run(5_000);
        assert_eq!((kettle.charged(), kettle.state()), (charged, BatchState::Held));
        kettle.restarts_when_held = true;
    }
    kettle.finish_with_the_right_weights();
}

#[test]
fn an_abort_under_a_token_shuts_the_valve_and_is_recorded_when_a_majority_is_back() {
    let mut kettle = Kettle::new(false, 0);
    kettle.start(1, [1_600, 540, 60]);
    kettle.run_until(10_000, |it| it.charged()[0] > 0.0);
    let down = kettle.story.kill(&[B, C]);
    kettle.run(2_000);
    let token = kettle.story.token_for(A, ms(60_000));
    kettle.story.world.present(copy(A), token);
    kettle.run(2_000);
    kettle.give(&[("K1-BATCH.ABORT", 1.0)]);
    kettle.run(3_000);
    kettle.story.heal(down);
    kettle.run_until(70_000, |it| it.state() == BatchState::Aborted);
    assert!(kettle.charged()[0] < 1_100.0, "{:?}", kettle.charged());
    kettle.story.end();
}

/// Failures overlap here, so a batch may be held any number of times. Its operator restarts it each time.
#[test]
fn no_storm_makes_a_batch_repeat_a_dose_or_lose_a_line_that_was_shown() {
    let holds = over_seeds(60, |seed| {
        let (mut kettle, mut dice) = (Kettle::new(true, seed), Rng::with_seed(seed));
        let network = [Conditions::HEALTHY, Conditions::BUSY, Conditions::LOSSY][seed as usize % 3];
        let (nodes, network) = (kettle.story.nodes(), kettle.story.inject(Fault::Network(network)));
        kettle.restarts_when_held = true;
        kettle.start(1, [700, 250, 60]);
        for _ in 0..12 {
            kettle.run(dice.u64(..9_000));
            let mut faults = Vec::new();
            for _ in 0..dice.u8(1..6) {
                let (victim, plane) = (nodes[dice.usize(..nodes.len())], Some(Plane::Points));
                let choices = [
                    Fault::PowerCut(victim),
                    Fault::Stall(victim, None),
                    Fault::Stall(victim, plane),
                    Fault::DiskStall(victim),
                ];
                faults.extend(kettle.story.inject(dice.choice(choices).unwrap()));
                kettle.run(dice.u64(..600));
            }
            if dice.u8(..4) == 0 {
                faults.extend(kettle.story.inject_at(&nodes, Fault::PowerCut));
            }
            kettle.run(dice.u64(..3_000));
            kettle.story.heal(faults);
        }
        kettle.story.heal(network);
        kettle.run_until(90_000, |it| it.has_made(1));
        kettle.assert_that_no_dose_was_short_or_begun_again();
        let holds = kettle.lines_of("cause").count();
        kettle.story.end();
        holds
    });
    let holds: usize = holds.iter().sum();
    println!("{holds} holds");
    assert!(holds >= 60, "one for each batch");
}

#[test]
fn a_scale_that_is_zeroed_while_a_batch_is_held_shows_in_its_record_and_lets_no_dose_run() {
    let mut kettle = Kettle::new(true, 0);
    kettle.start(1, [1_400, 540, 60]);
    kettle.run_until(20_000, |it| it.charged()[1] > 100.0);
    let nodes = kettle.story.nodes();
    kettle.black_out(&nodes, 0);
    kettle.run_until(20_000, |it| it.state() == BatchState::Held);
    let charged = kettle.charged();
    kettle.zeroed_kg = 1_500.0;
    kettle.run(2_000);
    assert!((kettle.reported()[1] - (charged[1] - 1_500.0)).abs() < 1.0);
    kettle.restarts_when_held = true;
    kettle.run(5_000);
    assert_eq!((kettle.charged(), kettle.cause()), (charged, Some(HoldCause::Failed)));
    kettle.zeroed_kg = 0.0;
    kettle.finish_with_the_right_weights();
}

fn after_a_pulsed_abort_and_snapshots(mut kettle: Kettle) -> Kettle {
    kettle.start(1, [1_500, 400, 50]);
    kettle.run_until(20_000, |it| it.state() == BatchState::Running);
    let unheard = kettle.story.part(&[G1, G2], &[A, B, C]);
    for value in [1.0, 0.0] {
        let answer = unsaved_halts::answer_to(&mut kettle.story, A, &[("K1-BATCH.ABORT", value)]);
        assert!(answer.saved().is_some());
    }
    for node in [A, B, C] {
        kettle.story.restart_with(node, Damage::Empty);
        kettle.story.wait(5_000);
    }
    kettle.story.heal(unheard);
    kettle
}

#[test]
fn an_abort_that_is_cleared_at_once_counts_at_a_holder_that_has_only_a_snapshot() {
    let mut kettle = after_a_pulsed_abort_and_snapshots(Kettle::new(false, 0));
    kettle.run_until(20_000, |it| matches!(it.state(), BatchState::Aborting | BatchState::Aborted));
}
