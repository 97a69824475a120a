//! What the generated line promises to those who test with it.

use baton_model::{Loop, PointId, PointKind};

use crate::rig::{Rig, assert_near, furthest};

fn loops_with_written_setpoints(rig: &Rig) -> Vec<Loop> {
    let written = |block: &&Loop| rig.line.catalog.kind(block.setpoint()) == PointKind::Written;
    rig.line.loops.iter().filter(written).cloned().collect()
}

/// Steps every setpoint by `percent` of its span, and counts the outputs that move over 1% in 5 s.
fn answering_a_step(rig: &mut Rig, percent: f64) -> usize {
    let (mut quiet, before) = (loops_with_written_setpoints(rig), rig.outputs());
    let all = quiet.len();
    for id in quiet.iter().map(Loop::setpoint) {
        let (min, max) = rig.line.catalog.span(id);
        rig.write(id, rig.value(id) + (max - min) * percent / 100.0);
    }
    for _ in 0..50 {
        rig.run(0.1);
        let now = rig.outputs();
        quiet.retain(|block| {
            (now[block.actuator.index()] - before[block.actuator.index()]).abs() <= 1.0
        });
    }
    all - quiet.len()
}

fn assert_on_setpoint(rig: &Rig) {
    for block in rig.line.loops.iter().filter(|block| rig.value(block.points.mode) != 0.0) {
        let (min, max) = rig.line.catalog.span(block.pv);
        let error = rig.value(block.pv) - rig.value(block.points.working_setpoint);
        assert!(error.abs() < (max - min) / 500.0, "{} is off by {error}", block.name);
    }
}

#[test]
fn it_starts_steady_and_its_outputs_are_quiet() {
    let mut rig = Rig::new();
    let outputs = |rig: &Rig| {
        let all = rig.outputs();
        rig.line.loops.iter().map(|block| all[block.actuator.index()]).collect::<Vec<_>>()
    };
    let mut worst = 0.0_f32;
    for _ in 0..1_200 {
        let before = outputs(&rig);
        rig.run(0.1);
        worst = worst.max(furthest(&before, &outputs(&rig)));
        assert_on_setpoint(&rig);
    }
    println!("the largest step was {worst}%");
    assert!(worst < 0.25);
    assert_eq!(rig.batches, 0, "a healthy line has no trips or alarms");
}

#[test]
fn every_loop_answers_a_step_and_settles() {
    let mut rig = Rig::new();
    let all = loops_with_written_setpoints(&rig).len();
    assert!(all >= 150);
    for percent in [5.0, -5.0, -5.0] {
        assert_eq!(answering_a_step(&mut rig, percent), all);
        rig.run(300.0);
        assert_on_setpoint(&rig);
    }
}

#[test]
fn every_loop_answers_a_step_after_a_restart() {
    let mut rig = Rig::new();
    rig.restart();
    rig.run(0.1);
    assert_eq!(answering_a_step(&mut rig, 5.0), loops_with_written_setpoints(&rig).len());
}

#[test]
fn loops_answer_steps_after_the_safe_state_and_the_line_recovers() {
    for (dark_s, back_s) in [(4.0, 0.1), (10.0, 2.0), (30.0, 10.0), (600.0, 5.0)] {
        let mut rig = Rig::new();
        rig.coast(dark_s);
        rig.take_over();
        rig.run(back_s);
        let answering = answering_a_step(&mut rig, 5.0);
        println!("{answering} loops answer, {back_s} s after {dark_s} s without control");
        assert!(answering >= 200);
        rig.run(900.0);
        assert_on_setpoint(&rig);
        assert_near(rig.get("R01-TT201"), rig.get("R01-TIC201.SP"), 0.1);
    }
}

#[test]
fn a_point_that_takes_0_to_100_and_is_no_setpoint_moves_nothing() {
    let (mut rig, mut twin) = (Rig::new(), Rig::new());
    let harmless = rig.line.catalog.range_of(PointKind::Written).map(PointId).filter(|&id| {
        let (min, max) = rig.line.catalog.span(id);
        min <= 0.0 && max >= 100.0 && rig.line.loops.iter().all(|block| block.setpoint() != id)
    });
    let harmless: Vec<_> = harmless.collect();
    assert!(harmless.len() >= 2_000);
    for value in [0.0, 100.0, 1.0, 37.5] {
        for &id in harmless.iter() {
            rig.write(id, value);
        }
        for rig in [&mut rig, &mut twin] {
            rig.run(1.0);
            rig.take_over();
            rig.run(1.0);
        }
        assert_eq!(rig.outputs(), twin.outputs());
        assert!(harmless.iter().all(|&id| rig.value(id) == value));
    }
}

#[test]
fn a_takeover_bumps_no_output_even_in_a_transient() {
    let (mut rig, mut twin) = (Rig::new(), Rig::new());
    for rig in [&mut rig, &mut twin] {
        answering_a_step(rig, 5.0);
    }
    rig.take_over();
    rig.run(0.1);
    twin.run(0.1);
    let bump = furthest(&rig.outputs(), &twin.outputs());
    println!("the largest bump was {bump}%");
    assert!(bump < 0.5);
}
