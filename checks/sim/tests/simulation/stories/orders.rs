//! Orders beside the stops and trips that they would undo: which came first, and that none is hidden.

use baton_points::Error;
use baton_sim::{Answer, MOTOR, VALVE};

use super::*;

#[test]
fn a_stop_that_is_saved_while_its_gateway_is_cut_off_outlasts_a_late_order() {
    for (point, halt, order) in [("T1-M.CMD", 0.0, 1.0), ("T1-M.TRIP", 1.0, 0.0)] {
        for restarted in [&[][..], &[A, B, C, G1]] {
            let amendments = &[(r#""M", safe = 0"#, r#""M", safe = "hold""#)];
            let setup = Setup { has_logic: true, amendments, ..Setup::default() };
            let mut story = Story::steady(setup, 0);
            story.world.set_sensor("T1-TE", 50.0);
            story.order(A, &[("T1-M.CMD", 1.0)]);
            story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);

            story.part(&[A, B, C], &[G1]);
            for (at, value) in [(B, halt), (C, order)] {
                story.wait(500);
                story.order(at, &[(point, value)]);
            }
            story.wait(8_000);
            story.restart(restarted);
            story.reconnect();
            story.wait(6_000);
            assert_eq!((story.outputs(G1)[MOTOR], story.value_at(B, point)), (0.0, Some(halt)));
            story.end();
        }
    }
}

#[test]
fn a_start_stands_when_the_stop_before_it_reaches_the_holder_last() {
    for halt in [("T1-M.CMD", 0.0), ("T1-M.TRIP", 1.0)] {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        story.world.set_sensor("T1-TE", 50.0);
        story.order(A, &[("T1-M.CMD", 1.0)]);
        story.wait(1_000);

        story.inject(Fault::Delay(Links { from: vec![B], to: vec![A], only: None }, ms(400)));
        story.order(B, &[halt]);
        story.wait(30);
        story.order(C, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.wait(3_000);
        assert_eq!((story.outputs(G1)[MOTOR], story.value_at(B, "T1-M.CMD")), (100.0, Some(1.0)));
        story.end();
    }
}

#[test]
fn a_trip_that_is_saved_late_does_not_stop_the_motor_that_was_restarted_since() {
    for gap in [400, 700, 1_000, 2_300] {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        story.world.set_sensor("T1-TE", 50.0);
        story.order(B, &[("T1-M.CMD", 1.0)]);
        story.wait(1_000);

        let only = Some(Plane::Points);
        let mute = story.inject(Fault::Cut(Links { from: vec![A], to: vec![B, C], only }));
        story.world.set_sensor("T1-TE", 99.0);
        story.within(500, |story| story.outputs(G1)[MOTOR] == 0.0);
        story.world.set_sensor("T1-TE", 50.0);
        story.wait(gap);
        story.order(B, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.wait(400);
        story.heal(mute);
        story.wait(3_000);
        let trip = story.value_at(B, "T1-M.TRIP");
        assert_eq!((story.outputs(G1)[MOTOR], trip), (100.0, Some(0.0)), "after {gap} ms");
        story.end();
    }
}

const STOP: (&str, f64) = ("T1-M.CMD", 0.0);
const START: (&str, f64) = ("T1-M.CMD", 1.0);
const LOCK_OUT: (&str, f64) = ("T1-M.TRIP", 1.0);
const RESET: (&str, f64) = ("T1-M.TRIP", 0.0);

/// A line whose motor runs. Each seed has another phase of the cycle.
fn running(copies: u8, seed: u64) -> Story {
    let mut story = Story::steady(Setup { copies, has_logic: true, ..Setup::default() }, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(A, &[START]);
    story.wait(1_000 + seed * 23);
    story
}

fn save(story: &mut Story, at: NodeId, values: &[(&str, f64)]) {
    let write = story.order(at, values);
    assert!(story.await_answer(write).saved().is_some());
}

fn is_refused(answer: Answer) -> bool {
    matches!(answer, Answer::Failed(Error::Halted(_)))
}

fn links(from: &[NodeId], to: &[NodeId]) -> Links {
    Links { from: from.to_vec(), to: to.to_vec(), only: None }
}

fn runs_in_the_end(mut story: Story) -> bool {
    story.wait(2_000);
    story.outputs(G1)[MOTOR] == 100.0
}

#[test]
fn a_start_just_after_a_stop_stands_though_its_copy_has_missed_some_scans() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(A, &[("T1-M.CMD", 1.0)]);
    story.wait(1_000);

    let loss = story.cut(&[G1], &[C]);
    story.wait(350);
    for (at, command) in [(B, 0.0), (C, 1.0)] {
        let write = story.order(at, &[("T1-M.CMD", command)]);
        assert!(story.await_answer(write).saved().is_some());
    }
    story.heal(loss);
    story.wait(2_000);
    assert_eq!(story.outputs(G1)[MOTOR], 100.0, "it was taken back");
}

#[test]
fn a_reset_after_a_lock_out_stands_even_at_a_copy_that_is_cut_off_or_hears_the_gateway_late() {
    let faults = [
        (3, Fault::Cut(links(&[G1, A, B], &[C]))),
        (3, Fault::Delay(links(&[G1], &[C]), ms(600))),
        (5, Fault::Cut(links(&[G1], &[A, C, D, E]))),
        (3, Fault::Cut(links(&[G1], &[A, B, C]))),
    ];
    for (copies, fault) in faults {
        over_seeds(4, |seed| {
            let mut story = running(copies, seed);
            let id = story.inject(fault.clone());
            story.wait(800);
            save(&mut story, B, &[LOCK_OUT]);
            story.wait(5);
            story.order(C, &[RESET, START]);
            story.wait(200);
            story.heal(id);
            assert!(runs_in_the_end(story), "seed {seed}, {fault:?}");
        });
    }
}

/// The client sees what control has done at the holder, and answers at once at a copy that missed that scan.
#[test]
fn an_order_that_answers_a_trip_an_alarm_or_a_latch_stands() {
    let cases: [(_, &[_]); 4] = [
        (("T1-M.TRIP", 10.0), &[RESET]),
        (("T1-XA.ACKED", 0.0), &[("T1-XA.ACKED", 1.0)]),
        (("T1-LIC.MODE", 0.0), &[("T1-LIC.MODE", 1.0)]),
        (("T1-LIC.MODE", 0.0), &[("T1-LIC.MAN", 33.0)]),
    ];
    let stood = cases.map(|((shown, value), order)| {
        let stood = over_seeds(4, |seed| {
            let mut story = running(3, seed);
            story.cut(&[G1], &[B, C]);
            story.wait(200);
            story.world.set_sensor("T1-TE", 99.0);
            story.wait(100);
            story.world.set_sensor("T1-TE", 50.0);
            story.within(1_000, |story| story.value_at(A, shown) == Some(value));
            story.wait(120);
            save(&mut story, C, order);
            story.wait(1_000);
            match order[0] {
                ("T1-LIC.MAN", value) => f64::from(story.outputs(G1)[MOTOR + 1]) == value,
                (point, value) => story.value_at(A, point) == Some(value),
            }
        });
        stood == [true; 4]
    });
    assert_eq!(stood, [true; 4]);
}

#[test]
fn an_order_that_was_held_up_undoes_no_later_halt_whoever_has_heard_the_gateway() {
    let faults = [
        Fault::Cut(links(&[G1], &[C])),
        Fault::Cut(links(&[G1], &[B])),
        Fault::Cut(links(&[G1], &[A, B])),
        Fault::Cut(links(&[G1], &[A, B, C])),
        Fault::Delay(links(&[G1], &[A, B]), ms(600)),
        Fault::ClockRate(G1, -100),
    ];
    for fault in faults {
        over_seeds(4, |seed| {
            let mut story = running(3, seed);
            let id = story.inject(fault.clone());
            story.wait(500);
            let queue = Fault::Clog(links(&[C], &[A, B]));
            let deafness = Fault::Cut(links(&[A, B], &[C]));
            let hold_ups = [queue, deafness].map(|it| story.inject(it));
            let order = story.order(C, &[RESET, START]);
            story.wait(250);
            save(&mut story, B, &[[STOP, LOCK_OUT][seed as usize % 2]]);
            story.heal(id);
            for it in hold_ups {
                story.heal(it);
            }
            assert!(is_refused(story.await_answer(order)));
            assert!(!runs_in_the_end(story), "seed {seed}, {fault:?}");
        });
    }
}

#[test]
fn a_held_up_order_is_carried_out_if_the_later_halts_were_for_another_motor() {
    const MOTORS: &[(&str, &str)] = &[
        (r#"{ name = "M", safe = 0 }"#, r#"{ name = "M", safe = 0 }, { name = "N", safe = 0 }"#),
        (r#"motors = ["#, r#"motors = [{ actuator = "N" }, "#),
    ];
    for halted in ["T1-N.CMD", "T1-M.CMD"] {
        let setup = Setup { has_logic: true, amendments: MOTORS, ..Setup::default() };
        let mut story = Story::steady(setup, 0);
        story.world.set_sensor("T1-TE", 50.0);
        let stop = |story: &mut Story, point, times| {
            for _ in 0..times {
                story.wait(110);
                save(story, B, &[(point, 0.0)]);
            }
        };
        stop(&mut story, "T1-N.CMD", 80);
        let (cut_off, deaf) = (story.part(&[C], &[A, B]), story.cut(&[G1], &[A, B]));
        story.order(C, &[START]);
        story.wait(150);
        stop(&mut story, halted, 1);
        story.heal(deaf);
        stop(&mut story, "T1-N.CMD", 6);
        story.heal(cut_off);
        story.wait(1_000);
        assert_eq!(runs_in_the_end(story), halted == "T1-N.CMD");
    }
}

#[test]
fn a_held_up_order_undoes_no_later_trip_though_its_copy_or_the_gateway_is_frozen_with_its_clock() {
    for frozen in [C, G1] {
        over_seeds(4, |seed| {
            let mut story = running(3, seed);
            let freeze = [Fault::Stall(frozen, None), Fault::ClockRate(frozen, -100)];
            let mut faults = vec![story.cut(&[C], &[A, B]), story.cut(&[G1], &[C])];
            let mut order = (frozen == C).then(|| story.order(C, &[RESET, START]));
            story.wait(10);
            let freeze = freeze.map(|it| story.inject(it));
            story.wait(800);
            order.get_or_insert_with(|| story.order(C, &[RESET, START]));
            story.world.set_sensor("T1-TE", 99.0);
            match frozen {
                C => faults.extend(freeze),
                _ => {
                    for it in freeze {
                        story.heal(it);
                    }
                }
            }
            story.within(1_000, |story| story.value_at(A, "T1-M.TRIP") == Some(10.0));
            story.world.set_sensor("T1-TE", 50.0);
            story.wait(100);
            for it in faults {
                story.heal(it);
            }
            assert!(is_refused(story.await_answer(order.unwrap())));
            assert!(!runs_in_the_end(story), "seed {seed}, {frozen:?}");
        });
    }
}

#[test]
fn a_held_up_order_undoes_no_later_trip_though_its_copy_missed_seconds_of_scans_and_then_froze() {
    over_seeds(4, |seed| {
        let mut story = running(3, seed);
        let mut faults = vec![story.cut(&[G1], &[C])];
        story.wait(3_000);
        faults.push(story.cut(&[C], &[A, B]));
        let order = story.order(C, &[RESET, START]);
        story.wait(10);
        faults
            .extend([Fault::Stall(C, None), Fault::ClockRate(C, -100)].map(|it| story.inject(it)));
        story.wait(200);
        story.world.set_sensor("T1-TE", 99.0);
        story.within(1_000, |story| story.value_at(A, "T1-M.TRIP") == Some(10.0));
        story.world.set_sensor("T1-TE", 50.0);
        story.wait(300);
        for it in faults {
            story.heal(it);
        }
        assert!(is_refused(story.await_answer(order)));
        assert!(!runs_in_the_end(story), "seed {seed}");
    });
}

/// C is given `held`, and 400 ms later B saves `later`. Nobody hears the gateway meanwhile.
fn overtake(story: &mut Story, held: (&str, f64), later: (&str, f64)) {
    let mut faults = vec![story.cut(&[G1], &[A, B, C])];
    story.wait(100);
    faults.push(story.part(&[C], &[A, B]));
    story.wait(500);
    let order = story.order(C, &[held]);
    story.wait(400);
    save(story, B, &[later]);
    for it in faults {
        story.heal(it);
    }
    assert!(is_refused(story.await_answer(order)));
}

#[test]
fn a_held_up_start_does_not_pass_for_later_than_a_reset() {
    over_seeds(4, |seed| {
        let mut story = running(3, seed);
        save(&mut story, B, &[LOCK_OUT]);
        story.wait(1_000);
        overtake(&mut story, START, RESET);
        assert!(!runs_in_the_end(story), "seed {seed}");
    });
}

#[test]
fn a_held_up_move_does_not_pass_for_later_than_the_change_to_manual() {
    over_seeds(4, |seed| {
        let mut story = running(3, seed);
        overtake(&mut story, ("T1-FIC.MAN", 99.0), ("T1-FIC.MODE", 0.0));
        story.wait(2_000);
        assert!(story.outputs(G1)[VALVE] < 90.0, "seed {seed}");
    });
}

/// C gives a start 50 ms after B has saved a stop, or `earlier` by so many ms. Says whether that fails, and
/// whether the motor runs.
fn after_a_start_over_slow_links(slow: Links, earlier: u64) -> (bool, bool) {
    let mut story = running(3, 0);
    story.inject(Fault::Delay(slow, ms(600)));
    story.wait(1_000);
    let (stop_at, start_at) = (1_000, 1_050 - earlier);
    let mut start = None;
    for now in 0..=1_050 {
        _ = (now == stop_at).then(|| story.order(B, &[STOP]));
        start = start.or_else(|| (now == start_at).then(|| story.order(C, &[START])));
        story.wait(1);
    }
    story.wait(2_000);
    (story.await_answer(start.unwrap()).saved().is_none(), runs_in_the_end(story))
}

#[test]
fn a_start_just_after_a_stop_fails_visibly_if_all_that_its_copy_hears_is_late() {
    assert_eq!(after_a_start_over_slow_links(links(&[A, B, G1, G2], &[C]), 0), (true, false));
}

/// Each node gets the same messages as there, at the same times, but for the zero of C's clock.
#[test]
fn a_start_just_after_a_stop_looks_like_an_earlier_one_from_a_copy_whose_every_word_is_late() {
    assert_eq!(after_a_start_over_slow_links(links(&[C], &[A, B, G1, G2]), 600), (true, false));
}

/// C hears of the stop only as a queue drains, and the start is given so many ms after it, or before.
#[test]
fn a_queue_that_keeps_a_stop_from_a_copy_does_not_change_which_came_first() {
    for after in [2_000, 500, -300_i64] {
        let ran = over_seeds(8, |seed| {
            let mut story = running(3, seed);
            let queues = [story.clog(&[A, B], &[C]), story.clog(&[C], &[A, B])];
            let mut writes = [(B, STOP), (C, START)];
            writes.rotate_left(usize::from(after < 0));
            for (at, write) in writes {
                story.order(at, &[write]);
                story.wait(if at == writes[0].0 { after.unsigned_abs() } else { 400 });
            }
            for it in queues {
                story.heal(it);
            }
            runs_in_the_end(story)
        });
        assert_eq!(ran, [after > 0; 8], "{after} ms after");
    }
}
