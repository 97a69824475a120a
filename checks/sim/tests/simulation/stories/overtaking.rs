//! A release that was begun after another write was saved, and that reaches the holder first.

use baton_model::Outcome;
use baton_sim::{MOTOR, STATION};

use super::*;

mod chains;
mod settings;

const MOTORS: &str = r#"motors = [{ actuator = "M", interlocks = ["T1-TE > 98"] }]"#;
const PERMITTED: &[(&str, &str)] = &[
    (MOTORS, "motors = [{ actuator = 'M', permissives = ['RCP0001 < 0.5'] }]"),
    ("actions = true", "actions = true, interlocks = ['RCP0001 > 0.5']"),
];

fn line(copies: u8, amendments: &'static [(&str, &str)], seed: u64) -> Story {
    let setup = Setup { copies, has_logic: true, amendments, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.plane = Some(Plane::Points);
    story
}

impl Story {
    fn save_at(&mut self, at: NodeId, values: &[(&str, f64)]) {
        let write = self.order(at, values);
        assert!(self.await_answer(write).saved().is_some());
    }

    fn save_unheard_by_the_holder(&mut self, values: &[(&str, f64)]) {
        let deaf = self.cut(&[B, C], &[A]);
        self.save_at(B, values);
        self.wait(20);
        self.heal(deaf);
    }

    fn ever_runs(&mut self, gateway: NodeId, millis: u64) -> bool {
        (0..millis / 10).fold(false, |has_run, _| {
            self.wait(10);
            has_run || self.outputs(gateway)[MOTOR] > 0.0
        })
    }
}

/// Each seed has another phase of the cycle, and another copy for the second write.
fn at_every_phase<T: Send>(
    amendments: &'static [(&str, &str)],
    run: impl Fn(&mut Story, NodeId) -> T + Sync,
) -> Vec<T> {
    over_seeds(12, |seed| {
        let mut story = line(3, amendments, seed);
        story.wait(seed * 9);
        let result = run(&mut story, [A, B, C][seed as usize % 3]);
        story.end();
        result
    })
}

#[test]
fn a_start_does_not_overtake_the_write_that_withdrew_its_permissive() {
    let ran = at_every_phase(PERMITTED, |story, at| {
        story.save_unheard_by_the_holder(&[("T1-RCP0001", 1.0)]);
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        story.ever_runs(G1, 1_000)
    });
    assert_eq!(ran, [false; 12]);
}

#[test]
fn a_dose_does_not_overtake_its_interlock() {
    let outcomes = at_every_phase(PERMITTED, |story, at| {
        story.save_unheard_by_the_holder(&[("T1-RCP0001", 1.0)]);
        story.dose_at(at, 1);
        story.wait(2_000);
        story.doses_and_outcome(1)
    });
    assert_eq!(outcomes, [(0, Some(Outcome::Refused)); 12]);
}

#[test]
fn a_start_that_overtakes_its_reset_is_carried_out() {
    let ran = at_every_phase(PERMITTED, |story, at| {
        story.save_at(B, &[("T1-M.TRIP", 1.0)]);
        story.wait(1_000);
        story.save_unheard_by_the_holder(&[("T1-M.TRIP", 0.0)]);
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        story.ever_runs(G1, 150)
    });
    assert_eq!(ran, [true; 12]);
}

#[test]
fn a_reset_counts_though_control_takes_the_lock_out_before_it_while_it_waits() {
    let ran = at_every_phase(PERMITTED, |story, _| {
        let links = Links { from: vec![A], to: vec![B, C], only: story.plane };
        story.inject(Fault::Delay(links, ms(120)));
        story.save_at(B, &[("T1-M.TRIP", 1.0)]);
        story.save_at(C, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.ever_runs(G1, 1_000)
    });
    assert_eq!(ran, [true; 12]);
}

#[test]
fn a_loop_does_not_start_on_the_setpoint_before_the_one_that_was_saved_for_it() {
    let moves = at_every_phase(PERMITTED, |story, at| {
        story.save_at(B, &[("T1-FIC.MODE", 0.0), ("T1-FIC.SP", 100.0)]);
        story.wait(1_000);
        let before = story.outputs(G1)[VALVE];
        story.save_unheard_by_the_holder(&[("T1-FIC.SP", SETPOINT.into())]);
        story.save_at(at, &[("T1-FIC.MODE", 1.0)]);
        story.wait(1_000);
        (story.outputs(G1)[VALVE] - before).abs()
    });
    assert!(moves.iter().all(|&moved| moved < 0.1), "{moves:?}");
}

#[test]
fn a_move_that_overtakes_the_change_to_manual_is_made() {
    let valves = at_every_phase(PERMITTED, |story, at| {
        story.save_unheard_by_the_holder(&[("T1-FIC.MODE", 0.0)]);
        story.save_at(at, &[("T1-FIC.MAN", 10.0)]);
        story.wait(1_000);
        story.outputs(G1)[VALVE]
    });
    assert_eq!(valves, [10.0; 12]);
}

#[test]
fn a_successor_does_not_take_a_start_that_it_has_ahead_of_its_permissive() {
    let ran = over_seeds(12, |seed| {
        let mut story = line(5, PERMITTED, seed);
        story.part(&[A], &[B, C, D, E]);
        let deaf = story.cut(&[C, D, E], &[B]);
        story.save_at(C, &[("T1-RCP0001", 1.0)]);
        story.heal(deaf);
        story.save_at(D, &[("T1-M.CMD", 1.0)]);
        story.wait(5);
        story.cut(&[C, D, E], &[B]);
        story.world.hand_over(copy(A), Some(copy(B)));
        story.ever_runs(G1, 1_000)
    });
    assert_eq!(ran, [false; 12]);
}

#[test]
fn on_a_bad_network_each_start_goes_by_its_permissive_and_none_expires() {
    let lossy = Conditions { loss: 0.1, ..Conditions::HEALTHY };
    for (copies, network) in [(3, lossy), (5, lossy), (3, Conditions::congested(200_000.0))] {
        over_seeds(6, |seed| {
            let mut story = line(copies, PERMITTED, seed);
            story.inject(Fault::Network(network));
            for round in 0..20 {
                let is_permitted = round % 2 == 0;
                story.save_at(B, &[("T1-RCP0001", f64::from(!is_permitted))]);
                story.save_at(C, &[("T1-M.CMD", 1.0)]);
                assert_eq!(story.ever_runs(G1, 1_010), is_permitted, "seed {seed}, round {round}");
                story.save_at(B, &[("T1-M.CMD", 0.0)]);
                story.within(1_000, |story| story.outputs(G1)[MOTOR] == 0.0);
            }
        });
    }
}

#[test]
fn a_start_waits_for_a_saved_write_whose_writer_has_died_before_telling_anybody() {
    let ran = at_every_phase(PERMITTED, |story, _| {
        story.cut(&[B], &[A]);
        let write = story.order(B, &[("T1-RCP0001", 1.0)]);
        assert!(story.await_answer(write).saved().is_some());
        story.cut(&[B], &[C]);
        story.kill(&[B]);
        story.save_at(A, &[("T1-M.CMD", 1.0)]);
        (story.ever_runs(G1, 1_500), story.value_at(A, "T1-M.CMD"))
    });
    assert_eq!(ran, [(false, Some(0.0)); 12]);
}

#[test]
fn a_start_does_not_wait_for_recipes_on_a_congested_network() {
    let waits = over_seeds(6, |seed| {
        let setup = Setup { has_logic: true, recipe_points: 2_000, ..Setup::default() };
        let mut story = Story::steady(setup, seed);
        story.world.set_sensor("T1-TE", 50.0);
        story.inject(Fault::Network(Conditions::congested(200_000.0)));
        for (at, tank) in [(B, 1), (C, 2)] {
            let point = |n| (story.world.point(&format!("T{tank}-RCP{n:04}")), 7.0);
            let recipe: Vec<_> = (1..=2_000).map(point).collect();
            story.world.write_values(copy(at), &recipe);
        }
        story.wait(100 + seed * 50);
        story.save_at(A, &[("T1-M.CMD", 1.0)]);
        story.within(5_000, |story| story.outputs(G1)[MOTOR] == 100.0)
    });
    assert!(waits.iter().all(|&wait| wait < ms(1_000)), "{waits:?}");
}

#[test]
fn a_stream_of_moves_does_not_keep_them_all_waiting() {
    let mut story = line(3, PERMITTED, 0);
    story.save_at(A, &[("T1-FIC.MODE", 0.0)]);
    let links = Links { from: vec![B, C], to: vec![A], only: story.plane };
    story.inject(Fault::Delay(links, ms(60)));
    let manual = story.world.point("T1-FIC.MAN");
    for step in 0..100 {
        story.world.write_values(copy(B), &[(manual, step.into())]);
        story.wait(10);
    }
    assert!(story.outputs(G1)[VALVE] >= 65.0, "{:?}", story.outputs(G1));
    story.end();
}

#[test]
fn a_holder_that_nobody_hears_takes_each_batch_whole_and_at_once() {
    let mut story = line(3, PERMITTED, 0);
    story.save_at(A, &[("T1-M.CMD", 1.0)]);
    story.wait(500);
    story.cut(&[A], &[B, C]);
    story.save_at(B, &[("T2-M.CMD", 1.0), ("T1-M.CMD", 0.0)]);
    story.save_at(B, &[("T1-FIC.SP", 80.0)]);
    story.world.write(copy(B), &[story.world.point("T1-HS")]);
    let before = story.outputs(G1);
    story.wait(110);
    assert_eq!([G1, G2].map(|gateway| story.outputs(gateway)[MOTOR]), [0.0, 100.0]);
    assert!(story.outputs(G1)[STATION] > before[STATION]);
    story.reconnect();
    story.within(400, |story| {
        story.outputs(G2)[MOTOR] == 100.0 && story.outputs(G1)[VALVE] > before[VALVE] + 10.0
    });
    story.end();
}

#[test]
fn a_start_goes_by_the_motor_that_was_stopped_or_started_just_before() {
    const BESIDE_IT: &[(&str, &str)] = &[
        (r#"{ name = "LV""#, r#"{ name = "N", safe = 0 }, { name = "LV""#),
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['N.STATE = 1'] }, { actuator = 'N' }]",
        ),
    ];
    const ELSEWHERE: &[(&str, &str)] = &[
        BESIDE_IT[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['T2-N.STATE = 1'] }, { actuator = 'N' }]",
        ),
    ];
    for (amendments, other) in [(BESIDE_IT, "T1-N.CMD"), (ELSEWHERE, "T2-N.CMD")] {
        for runs in [false, true] {
            let ran = at_every_phase(amendments, |story, at| {
                // A start that was refused a moment ago must make no difference.
                story.save_at(B, &[("T1-M.CMD", 1.0)]);
                story.wait(1_000);
                story.save_at(B, &[(other, f64::from(!runs))]);
                story.wait(1_000);
                story.save_at(B, &[(other, f64::from(runs))]);
                story.save_at(at, &[("T1-M.CMD", 1.0)]);
                story.ever_runs(G1, 1_000)
            });
            assert_eq!(ran, [runs; 12], "{other}");
        }
    }
}

/// To stop N trips P, which trips Q, which trips R. M may start only while P runs, and a dose needs R.
const CHAINED: &[(&str, &str)] = &[
    (
        r#"{ name = "LV""#,
        r#"{ name = "N", safe = 0 }, { name = "P", safe = 0 }, { name = "Q", safe = 0 },
            { name = "R", safe = 0 }, { name = "LV""#,
    ),
    (
        MOTORS,
        "motors = [{ actuator = 'M', permissives = ['P.STATE = 1'] },
            { actuator = 'R', interlocks = ['Q.TRIP > 0.5'] },
            { actuator = 'Q', interlocks = ['P.TRIP > 0.5'] },
            { actuator = 'P', interlocks = ['N.STATE = 0'] }, { actuator = 'N' }]",
    ),
    ("actions = true", "actions = true, interlocks = ['R.TRIP > 0.5']"),
];

/// The same, but P's interlock is on the other gateway's N, and on R, which closes a circle.
const CIRCULAR: &[(&str, &str)] = &[
    CHAINED[0],
    (
        MOTORS,
        "motors = [{ actuator = 'M', permissives = ['P.STATE = 1'] },
            { actuator = 'R', interlocks = ['Q.TRIP > 0.5'] },
            { actuator = 'Q', interlocks = ['P.TRIP > 0.5'] },
            { actuator = 'P', interlocks = ['T2-N.STATE = 0', 'R.STATE = 3'] }, { actuator = 'N' }]",
    ),
    CHAINED[2],
];

/// With the shortest deadline that is accepted, an order has no time to wait.
const HURRIED: &[(&str, &str)] = &[
    CHAINED[0],
    CHAINED[1],
    CHAINED[2],
    ("[[unit]]", "timing = { action_deadline_ms = 650 }\n[[unit]]"),
];

/// Starts the chain, saves a command for its first motor, and at once asks for something.
fn after_a_command(
    amendments: &'static [(&str, &str)],
    command: (&str, f64),
    moves: fn(&mut Story, NodeId) -> bool,
) -> Vec<bool> {
    at_every_phase(amendments, |story, at| {
        for motor in ["T2-N", "T1-N", "T1-P", "T1-Q", "T1-R"] {
            let [trip, order] = ["TRIP", "CMD"].map(|point| format!("{motor}.{point}"));
            story.save_at(B, &[(&trip, 0.0), (&order, 1.0)]);
            story.wait(1_500);
        }
        assert_eq!(story.value_at(A, "T1-R.STATE"), Some(1.0));
        story.save_at(B, &[command]);
        moves(story, at)
    })
}

fn starts(story: &mut Story, at: NodeId) -> bool {
    story.save_at(at, &[("T1-M.CMD", 1.0)]);
    story.wait(2_000);
    story.value_at(A, "T1-M.STATE") == Some(1.0)
}

fn doses(story: &mut Story, at: NodeId) -> bool {
    story.dose_at(at, 1);
    story.wait(2_000);
    story.times(Path::ActionRun) > 0
}

fn goes_by_a_chain_of_blocks(moves: fn(&mut Story, NodeId) -> bool) {
    for (amendments, first) in [(CHAINED, "T1-N.CMD"), (CIRCULAR, "T2-N.CMD")] {
        for runs in [false, true] {
            assert_eq!(
                after_a_command(amendments, (first, runs.into()), moves),
                [runs; 12],
                "{first}"
            );
        }
    }
}

#[test]
fn a_start_goes_by_the_motor_that_a_stop_just_before_is_about_to_trip() {
    goes_by_a_chain_of_blocks(starts);
}

#[test]
fn a_dose_goes_by_the_motor_that_a_stop_just_before_is_about_to_trip() {
    goes_by_a_chain_of_blocks(doses);
}

#[test]
fn no_order_expires_while_it_waits_for_a_chain() {
    for moves in [starts, doses] {
        assert_eq!(after_a_command(HURRIED, ("T1-N.CMD", 1.0), moves), [true; 12]);
    }
}

#[test]
fn no_order_expires_behind_a_start_whose_chain_leads_to_a_gateway_that_is_away() {
    let ran = at_every_phase(CIRCULAR, |story, at| {
        story.kill(&[G2]);
        story.wait(3_000);
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        story.save_at(at, &[("T1-N.CMD", 1.0)]);
        story.wait(2_500);
        story.value_at(A, "T1-N.STATE")
    });
    assert_eq!(ran, [Some(1.0); 12]);
}

#[test]
fn a_start_that_has_queued_behind_long_chains_still_waits_for_the_gateway_whose_block_it_reads() {
    const ACROSS: &[(&str, &str)] = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['T2-N.STATE = 0'] },
                { actuator = 'R', interlocks = ['Q.TRIP > 0.5'] },
                { actuator = 'Q', interlocks = ['P.TRIP > 0.5'] },
                { actuator = 'P', interlocks = ['R.TRIP > 0.5'] }, { actuator = 'N' }]",
        ),
    ];
    let ran = at_every_phase(ACROSS, |story, at| {
        for motor in ["T1-P", "T1-Q", "T1-R", "T2-P", "T2-Q", "T2-R", "T2-N", "T1-M"] {
            story.save_at(at, &[(&format!("{motor}.CMD"), 1.0)]);
        }
        (story.ever_runs(G1, 3_000), story.value_at(A, "T2-N.STATE"))
    });
    assert_eq!(ran, [(false, Some(1.0)); 12]);
}

#[test]
fn a_start_goes_by_a_chain_that_it_has_no_time_to_wait_for() {
    let ran = after_a_command(HURRIED, ("T1-N.CMD", 0.0), starts);
    assert_eq!(ran, [false; 12], "it moved");
}

#[test]
fn a_written_interlock_does_not_wait_with_a_chained_start_in_its_batch() {
    const WRITTEN: &[(&str, &str)] = &[
        CHAINED[0],
        CHAINED[1],
        ("permissives = ['P.STATE = 1']", "interlocks = ['RCP0001 > 0.5']"),
    ];
    let outputs = at_every_phase(WRITTEN, |story, at| {
        story.save_at(B, &[("T1-M.CMD", 1.0)]);
        story.within(1_000, |story| story.outputs(G1)[MOTOR] == 100.0);
        story.save_at(at, &[("T1-RCP0001", 1.0), ("T1-R.CMD", 1.0)]);
        story.wait(200);
        story.outputs(G1)[MOTOR]
    });
    assert_eq!(outputs, [0.0; 12]);
}

#[test]
fn doses_that_wait_behind_chained_starts_keep_their_distance() {
    let second_dose_after = |starts: &[&str]| {
        at_every_phase(CHAINED, |story, _| {
            story.wait(1_000);
            for start in starts.iter() {
                story.save_at(B, &[(start, 1.0)]);
            }
            story.dose_at(B, 1);
            story.wait(1_200);
            story.dose_at(B, 2);
            story.wait(8_000);
            story.doses_and_outcome(2)
        })
    };
    let both_ran = [(2, Some(Outcome::Done)); 12];
    assert_eq!(second_dose_after(&[]), both_ran);
    assert_eq!(second_dose_after(&["T1-R.CMD", "T2-R.CMD"]), both_ran);
}
