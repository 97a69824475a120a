//! A setting that was begun after a halt was saved, and that reaches the holder first.

use super::*;

/// How far the valve moves when a setpoint follows a mode that the holder has missed. From when the
/// setpoint has come, nothing from these copies is heard.
fn valve_after_a_setpoint(mode: f64, unheard: &[NodeId]) -> Vec<f32> {
    at_every_phase(PERMITTED, |story, at| {
        let before = story.outputs(G1)[VALVE];
        story.save_unheard_by_the_holder(&[("T1-FIC.MODE", mode)]);
        if !unheard.is_empty() {
            story.cut(&[A], &[B, C]);
        }
        story.save_at(if at == A && !unheard.is_empty() { B } else { at }, &[("T1-FIC.SP", 100.0)]);
        story.wait(5);
        for &it in unheard {
            story.cut(&[it], &[A, B, C]);
        }
        story.wait(8_000);
        (story.outputs(G1)[VALVE] - before).abs()
    })
}

fn assert_that_it_goes_by_the_mode(unheard: &[NodeId]) {
    let moves = valve_after_a_setpoint(0.0, unheard);
    assert!(moves.iter().all(|&moved| moved < 1.0), "the valve moved: {moves:?}");
    if unheard.len() < 2 {
        let moves = valve_after_a_setpoint(1.0, unheard);
        assert!(moves.iter().all(|&moved| moved > 30.0), "{moves:?}");
    }
}

#[test]
fn a_setpoint_does_not_overtake_the_change_to_manual_before_it() {
    assert_that_it_goes_by_the_mode(&[]);
}

#[test]
fn a_setpoint_does_not_overtake_a_change_to_manual_at_a_holder_that_nobody_hears() {
    assert_that_it_goes_by_the_mode(&[A]);
}

#[test]
fn a_setpoint_does_not_overtake_a_change_to_manual_where_no_copy_hears_another() {
    assert_that_it_goes_by_the_mode(&[A, B, C]);
}

#[test]
fn a_setpoint_does_not_wait_with_a_start_for_its_chain() {
    let moves = at_every_phase(chains::RESTLESS, |story, at| {
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        story.save_at(at, &[("T1-FIC.SP", 80.0)]);
        let before = story.outputs(G1)[VALVE];
        story.wait(110);
        story.outputs(G1)[VALVE] - before
    });
    assert!(moves.iter().all(|&moved| moved > 1.0), "{moves:?}");
}

#[test]
fn a_permissive_does_not_overtake_the_lock_out_before_it() {
    const AUTOMATIC: &[(&str, &str)] = &[(
        MOTORS,
        "motors = [{ actuator = 'M', permissives = ['RCP0001 > 0.5'], auto = { pv = 'FT', start = 40, stop = 20 } }]",
    )];
    for (trip, runs) in [(0.0, true), (1.0, false)] {
        let ran = at_every_phase(AUTOMATIC, |story, at| {
            story.save_at(B, &[("T1-M.CMD", 2.0)]);
            story.wait(1_000);
            story.save_unheard_by_the_holder(&[("T1-M.TRIP", trip)]);
            story.save_at(at, &[("T1-RCP0001", 1.0)]);
            story.ever_runs(G1, 1_000)
        });
        assert_eq!(ran, [runs; 12]);
    }
}

#[test]
fn the_end_of_tracking_does_not_overtake_the_change_to_manual_before_it() {
    const TRACKING: &[(&str, &str)] = &[(
        "integral_s = 10 }",
        "integral_s = 10, track = { when = ['RCP0001 > 0.5'], output = 0 } }",
    )];
    let valves = at_every_phase(TRACKING, |story, at| {
        story.save_at(B, &[("T1-RCP0001", 1.0), ("T1-FIC.SP", 100.0)]);
        story.wait(1_000);
        story.save_unheard_by_the_holder(&[("T1-FIC.MODE", 0.0)]);
        story.save_at(at, &[("T1-RCP0001", 0.0)]);
        story.wait(1_000);
        story.outputs(G1)[VALVE]
    });
    assert_eq!(valves, [0.0; 12]);
}

#[test]
fn a_value_that_sets_only_one_of_two_interlocks_waits_for_nobody() {
    const TWO: &[(&str, &str)] = &[
        (MOTORS, "motors = [{ actuator = 'M', interlocks = ['RCP0001 > 5'] }]"),
        ("actions = true", "actions = true, interlocks = ['RCP0001 > 50']"),
        NO_STOPS,
    ];
    let outputs = at_every_phase(TWO, |story, _| {
        story.save_at(B, &[("T1-M.CMD", 1.0)]);
        story.within(1_000, |story| story.outputs(G1)[MOTOR] == 100.0);
        story.cut(&[A], &[B, C]);
        story.save_at(B, &[("T1-RCP0001", 9.0), ("T1-FIC.SP", 61.0)]);
        story.wait(110);
        story.outputs(G1)[MOTOR]
    });
    assert_eq!(outputs, [0.0; 12]);
}

#[test]
fn a_holder_that_a_stand_in_backs_takes_the_setpoint_that_the_survivor_lacked() {
    let amendments = &[("integral_s = 10 }", "integral_s = 10, latch = false }")];
    let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
    story.part(&[B, C], &[A, G1, G2]);
    story.wait(4_000);
    story.grant(A);
    story.wait(10_000);
    story.save_at(B, &[("T1-FIC.SP", 100.0)]);
    story.kill(&[B]);
    story.restart(&[A]);
    let before = story.outputs(G1)[VALVE];
    story.reconnect();
    story.within(2_000, |story| story.epoch_at(G1).is_some_and(|epoch| !epoch.is_token()));
    story.within(2_000, |story| story.outputs(G1)[VALVE] > before + 2.0);
    story.end();
}

#[test]
fn a_setpoint_overtakes_nothing_at_a_holder_that_has_just_followed_a_survivor() {
    let amendments = &[("integral_s = 10 }", "integral_s = 10, latch = false }")];
    let moves = over_seeds(4, |seed| {
        let mut story = Story::steady(Setup { amendments, ..Setup::default() }, seed);
        let apart = story.part(&[B, C], &[A, G1, G2]);
        story.wait(4_000);
        story.grant(A);
        story.wait(4_000);
        story.plane = Some(Plane::Lease);
        story.part(&[A], &[B, C, G1, G2]);
        story.part(&[C], &[G1, G2]);
        story.plane = Some(Plane::Points);
        story.cut(&[B], &[A, C]);
        story.heal(apart);
        story.within(70_000, |story| story.holder_at(G1) == Some(B));
        story.wait(500);
        let deaf = story.cut(&[A, C], &[B]);
        story.save_at(C, &[("T1-FIC.MODE", 0.0)]);
        story.wait(20);
        story.heal(deaf);
        let before = story.outputs(G1)[VALVE];
        story.save_at(C, &[("T1-FIC.SP", 100.0)]);
        story.wait(1_000);
        assert_eq!(story.holder_at(G1), Some(B));
        (story.outputs(G1)[VALVE] - before).abs()
    });
    assert!(moves.iter().all(|&moved| moved < 1.0), "the valve moved: {moves:?}");
}

/// A's token has ended, and it has been elected again. What it hears from B's points comes so late.
fn while_a_former_survivor_is_refreshed(seed: u64, setpoint: f64, delay: u64) -> Story {
    let amendments = &[("integral_s = 10 }", "integral_s = 10, latch = false }")];
    let mut story = Story::steady(Setup { amendments, ..Setup::default() }, seed);
    let apart = story.part(&[B, C], &[A, G1, G2]);
    story.save_at(B, &[("T1-FIC.SP", setpoint)]);
    story.make_survivor(A);
    story.plane = Some(Plane::Lease);
    story.part(&[C], &[A, B]);
    story.part(&[B, C], &[G1, G2]);
    story.plane = Some(Plane::Points);
    story.cut(&[A], &[C]);
    let silent = [story.part(&[A], &[B, C]), story.part(&[B], &[C])].concat();
    story.wait(66_000);
    story.heal(apart);
    story.within(20_000, |story| story.holder() == Some(A));
    story.inject(Fault::Delay(Links { from: vec![B], to: vec![A], only: story.plane }, ms(delay)));
    story.heal(silent);
    story.forget();
    story
}

#[test]
fn the_first_step_after_a_token_has_the_setpoint_that_the_refresh_has_just_brought() {
    let valves = over_seeds(4, |seed| {
        let mut story = while_a_former_survivor_is_refreshed(seed, 100.0, 150);
        story.within(5_000, |story| story.commands(G1).next().is_some());
        story.outputs(G1)[VALVE]
    });
    assert!(valves.iter().all(|&valve| valve > 1.0), "{valves:?}");
}

#[test]
fn a_setpoint_that_comes_during_that_refresh_overtakes_nothing() {
    let valves = over_seeds(4, |seed| {
        let mut story = while_a_former_survivor_is_refreshed(seed, SETPOINT.into(), 400);
        let deaf = story.cut(&[C], &[A]);
        story.wait(300);
        story.save_at(C, &[("T1-FIC.MODE", 0.0)]);
        story.wait(20);
        story.heal(deaf);
        story.save_at(C, &[("T1-FIC.SP", 100.0)]);
        story.wait(5);
        story.cut(&[C], &[A]);
        story.wait(3_000);
        assert!(story.commands(G1).next().is_some());
        story.outputs(G1)[VALVE]
    });
    assert!(valves.iter().all(|&valve| valve < 1.0), "the valve moved: {valves:?}");
}

#[test]
fn a_hand_station_does_not_overtake_another() {
    let was_first = at_every_phase(PERMITTED, |story, _| {
        let [first, second] = ["T1-HS", "T2-HS"].map(|name| story.world.point(name));
        let has_moved = |story: &mut Story, gateway| story.outputs(gateway)[STATION] > 0.0;
        story.cut(&[A], &[B, C]);
        let deaf = story.cut(&[B, C], &[A]);
        let write = story.world.write(copy(B), &[first]);
        assert!(story.await_answer(write).saved().is_some());
        story.wait(20);
        story.heal(deaf);
        story.world.write(copy(B), &[second]);
        story.within(8_000, |story| has_moved(story, G2));
        story.wait(110);
        has_moved(story, G1)
    });
    assert_eq!(was_first, [true; 12], "the second moved alone");
}

#[test]
fn a_permissive_does_not_start_a_pump_beside_the_one_that_was_stopped_just_before() {
    const LINE: &[(&str, &str)] = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['N.STATE = 1', 'RCP0001 > 0.5'], auto = { pv = 'FT', start = 40, stop = 20 } },
                { actuator = 'N' }]",
        ),
    ];
    for runs in [true, false] {
        let ran = at_every_phase(LINE, |story, at| {
            story.save_at(B, &[("T1-M.CMD", 2.0), ("T1-N.CMD", 1.0)]);
            story.wait(1_000);
            story.save_at(B, &[("T1-N.CMD", runs.into())]);
            story.save_at(at, &[("T1-RCP0001", 1.0)]);
            story.ever_runs(G1, 1_000)
        });
        assert_eq!(ran, [runs; 12]);
    }
}

#[test]
fn setpoints_in_a_stream_are_each_taken_in_time_on_a_slow_link() {
    let mut story = line(3, PERMITTED, 0);
    let links = Links { from: vec![B, C], to: vec![A], only: story.plane };
    story.inject(Fault::Delay(links, ms(120)));
    let setpoint = story.world.point("T1-FIC.SP");
    for step in 0..300 {
        story.world.write_values(copy(B), &[(setpoint, f64::from(step) / 3.0)]);
        story.wait(10);
    }
    let working = story.value_at(A, "T1-FIC.WSP");
    assert!(working > Some(80.0), "{working:?}");
    story.end();
}

const UNLATCHED: &[(&str, &str)] = &[("integral_s = 10 }", "integral_s = 10, latch = false }")];

/// C saves the change to manual, which the copy `misses` or hears, and then a setpoint, which it hears.
fn save_manual_and_a_setpoint(story: &mut Story, copy: NodeId, misses: bool) {
    let deaf = if misses { story.cut(&[A, B, C], &[copy]) } else { Vec::new() };
    story.save_at(C, &[("T1-FIC.MODE", 0.0)]);
    story.wait(20);
    story.heal(deaf);
    story.save_at(C, &[("T1-FIC.SP", 100.0)]);
    story.wait(5);
}

/// B answers A's refresh before either write, and the answer comes after both. Then nobody hears A's points.
#[test]
fn a_setpoint_overtakes_nothing_at_an_approximate_start() {
    let valves_if = |misses| {
        over_seeds(4, |seed| {
            let mut story = line(3, UNLATCHED, seed);
            let down = story.freeze_at_its_start(G1, G2);
            story.respawn(A);
            story.wait(4_000);
            story.cut(&[A], &[C]);
            let links = Links { from: vec![B], to: vec![A], only: story.plane };
            story.inject(Fault::Delay(links, ms(300)));
            story.world.hand_over(story.epoch().owner(), Some(copy(A)));
            story.until(Path::Leased);
            story.wait(50);
            story.cut(&[A], &[B]);
            save_manual_and_a_setpoint(&mut story, A, misses);
            story.heal(down);
            story.within(4_000, |story| story.holder_at(G1) == Some(A));
            story.wait(500);
            assert!(story.is_approximate(G1));
            story.outputs(G1)[VALVE]
        })
    };
    // That is where the gateway finds the valve.
    assert_eq!(valves_if(false), [30.0; 4]);
    let valves = valves_if(true);
    assert_eq!(valves, [30.0; 4], "the valve moved");
}

/// Both writes are saved before B follows A, and nobody hears B's points.
#[test]
fn a_setpoint_that_waits_at_a_copy_overtakes_nothing_when_that_follows_a_survivor() {
    let valves_if = |misses| {
        over_seeds(4, |seed| {
            let mut story =
                Story::steady(Setup { amendments: UNLATCHED, ..Setup::default() }, seed);
            let apart = story.part(&[B, C], &[A, G1, G2]);
            story.wait(4_000);
            story.grant(A);
            story.wait(4_000);
            story.plane = Some(Plane::Lease);
            story.part(&[A], &[B, C, G1, G2]);
            story.part(&[C], &[G1, G2]);
            let unelected = story.part(&[B], &[C]);
            story.plane = Some(Plane::Points);
            story.heal(apart);
            story.wait(66_000);
            story.cut(&[B], &[A, C]);
            save_manual_and_a_setpoint(&mut story, B, misses);
            story.heal(unelected);
            story.within(5_000, |story| story.holder_at(G1) == Some(B));
            story.wait(500);
            story.outputs(G1)[VALVE]
        })
    };
    assert_eq!(valves_if(false), [0.0; 4]);
    let valves = valves_if(true);
    assert_eq!(valves, [0.0; 4], "the valve moved");
}
