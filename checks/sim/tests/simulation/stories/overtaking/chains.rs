//! Chains of every kind of block, chains that do not come to rest, and the orders behind them.

use super::*;

type Amendments = &'static [(&'static str, &'static str)];

const ALARMS: &str = "alarms = [";

/// Motors `K1` to `K<count>` beside M, each with the conditions that its number gives.
fn with_motors(count: u32, of_m: &str, of_each: impl Fn(u32) -> String) -> Amendments {
    let names = (1..=count).map(|at| format!("{{ name = 'K{at}', safe = 0 }}, "));
    let actuators = String::from_iter(names) + r#"{ name = "LV""#;
    let each = (1..=count).rev().map(|at| format!(", {{ actuator = 'K{at}', {} }}", of_each(at)));
    let motors = format!("motors = [{{ actuator = 'M', {of_m} }}{}]", String::from_iter(each));
    vec![(r#"{ name = "LV""#, &*actuators.leak()), (MOTORS, &*motors.leak())].leak()
}

/// Each motor needs the one before it.
fn conveyor(count: u32) -> Amendments {
    with_motors(count, &format!("permissives = ['K{count}.STATE = 1']"), |at| match at {
        1 => "interlocks = []".into(),
        _ => format!("interlocks = ['K{}.STATE != 1']", at - 1),
    })
}

impl Story {
    fn start_each(&mut self, motors: impl IntoIterator<Item = impl std::fmt::Display>) {
        for it in motors {
            self.save_at(B, &[(&format!("{it}.CMD"), 1.0)]);
        }
    }

    fn runs(&mut self, motor: &str) -> bool {
        self.value_at(A, &format!("{motor}.STATE")) == Some(1.0)
    }
}

/// With N and P running, saves a value that changes nothing or else one that forbids what `moves` asks for.
fn goes_by(
    amendments: Amendments,
    point: &str,
    [harmless, forbidding]: [f64; 2],
    moves: fn(&mut Story, NodeId) -> bool,
) {
    for (value, expected) in [(harmless, true), (forbidding, false)] {
        let moved = at_every_phase(amendments, |story, at| {
            story.start_each(["T1-N"]);
            story.wait(1_000);
            story.start_each(["T1-P"]);
            story.wait(1_000);
            story.save_at(B, &[(point, value)]);
            moves(story, at)
        });
        assert_eq!(moved, [expected; 12], "{point} = {value}");
    }
}

#[test]
fn a_start_and_a_dose_go_by_a_chain_of_alarms() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['P.STATE = 1'] },
                { actuator = 'P', interlocks = ['A2.ACTIVE = 1'] }, { actuator = 'N' }]",
        ),
        (
            ALARMS,
            "alarms = [{ name = 'A2', when = 'A1.ACTIVE = 1', on_delay_s = 0, off_delay_s = 0, text = '2' },
                { name = 'A1', when = 'N.STATE = 0', on_delay_s = 0, off_delay_s = 0, text = '1' },",
        ),
        ("actions = true", "actions = true, interlocks = ['P.STATE != 1']"),
    ];
    for moves in [starts, doses] {
        goes_by(LINE, "T1-N.CMD", [1.0, 0.0], moves);
    }
}

#[test]
fn a_dose_goes_by_the_alarm_that_a_write_just_before_is_about_to_raise() {
    const LINE: Amendments = &[
        CHAINED[0],
        CHAINED[1],
        (ALARMS, "alarms = [{ name = 'A1', when = 'RCP0001 > 5', on_delay_s = 0, text = '1' },"),
        ("actions = true", "actions = true, interlocks = ['A1.ACTIVE = 1']"),
    ];
    goes_by(LINE, "T1-RCP0001", [1.0, 9.0], doses);
}

#[test]
fn a_start_and_a_dose_go_by_a_chain_of_loops() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['TIC.ACTUAL != 3'] },
                { actuator = 'P' }, { actuator = 'N' }]",
        ),
        (r#"latch = true, track = { when = ["TE > 97"]"#, "track = { when = ['N.STATE = 0']"),
        ("feedforward = {", "track = { when = ['FIC.ACTUAL = 4'], output = 0 }, feedforward = {"),
        // It tracks from the line's first command on, where any move of its valve is judged a bump.
        (
            "integral_s = 10 }",
            "integral_s = 10, track = { when = ['LIC.ACTUAL = 4'], output = 30 } }",
        ),
        ("actions = true", "actions = true, interlocks = ['TIC.ACTUAL = 3']"),
    ];
    for moves in [starts, doses] {
        goes_by(LINE, "T1-N.CMD", [1.0, 0.0], moves);
    }
}

#[test]
fn twenty_motors_start_in_a_row_and_a_start_goes_by_all_their_trips() {
    let ran = at_every_phase(conveyor(20), |story, at| {
        story.start_each((1..=20).map(|at| format!("T1-K{at}")));
        story.wait(5_000);
        assert!(story.runs("T1-K20"));
        story.save_at(B, &[("T1-K1.CMD", 0.0)]);
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        (story.ever_runs(G1, 3_000), story.value_at(A, "T1-M.CMD"))
    });
    assert_eq!(ran, [(false, Some(0.0)); 12]);
}

#[test]
fn a_start_at_the_end_of_a_long_queue_goes_by_the_gateway_whose_block_it_reads() {
    let line = with_motors(12, "permissives = ['T2-K1.STATE = 0']", |at| match at {
        1 => "interlocks = []".into(),
        _ => "permissives = ['T2-K1.STATE != 5']".into(),
    });
    let ran = at_every_phase(line, |story, _| {
        story.start_each((2..=12).map(|at| format!("T1-K{at}")));
        story.start_each(["T2-K1", "T1-M"]);
        (story.ever_runs(G1, 3_000), story.runs("T1-K12"), story.runs("T2-K1"))
    });
    assert_eq!(ran, [(false, true, true); 12]);
}

/// A1 is raised while it is clear, and cleared while it is raised.
pub(super) const RESTLESS: Amendments = &[
    CHAINED[0],
    (
        MOTORS,
        "motors = [{ actuator = 'M', permissives = ['P.STATE = 0', 'N.STATE = 0'] },
            { actuator = 'P', permissives = ['RCP0001 < 9'], interlocks = ['A1.ACTIVE = 2'] },
            { actuator = 'N' }, { actuator = 'Q' }]",
    ),
    (
        ALARMS,
        "alarms = [{ name = 'A1', when = 'A1.ACTIVE = 0', on_delay_s = 0, off_delay_s = 0, text = '1' },",
    ),
];

#[test]
fn a_start_whose_chain_never_comes_to_rest_is_taken_back_and_holds_up_nothing_else() {
    let ran = at_every_phase(RESTLESS, |story, at| {
        story.save_at(at, &[("T1-M.CMD", 1.0), ("T1-HS", 0.0)]);
        story.save_at(at, &[("T1-FIC.MODE", 0.0), ("T1-FIC.MAN", 10.0), ("T1-Q.CMD", 1.0)]);
        story.within(200, |story| story.outputs(G1)[VALVE] == 10.0);
        (story.ever_runs(G1, 6_500), story.value_at(A, "T1-M.CMD"), story.runs("T1-Q"))
    });
    assert_eq!(ran, [(false, Some(0.0), true); 12]);
}

#[test]
fn a_start_does_not_pass_one_for_a_motor_that_it_reads() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['N.STATE = 0'] }, { actuator = 'N' },
                { actuator = 'P', permissives = ['T2-Q.STATE != 5'] }, { actuator = 'Q' }]",
        ),
    ];
    let ran = at_every_phase(LINE, |story, _| {
        story.start_each(["T2-Q"]);
        story.save_at(B, &[("T1-P.CMD", 1.0), ("T1-N.CMD", 1.0)]);
        story.start_each(["T1-M"]);
        (story.ever_runs(G1, 1_000), story.runs("T1-N"))
    });
    assert_eq!(ran, [(false, true); 12]);
}

#[test]
fn a_chain_at_rest_holds_up_no_start_so_a_restart_just_after_drops_none() {
    let ran = at_every_phase(CHAINED, |story, at| {
        story.wait(1_000);
        story.save_at(at, &[("T1-R.CMD", 1.0)]);
        story.wait(150);
        story.respawn(G1);
        story.wait(6_000);
        (story.value_at(A, "T1-R.CMD"), story.value_at(A, "T1-R.TRIP"))
    });
    assert!(ran.iter().all(|&it| it != (Some(0.0), Some(0.0))), "{ran:?}");
}

#[test]
fn writes_that_never_cease_keep_no_start_waiting() {
    let line = with_motors(2, "permissives = ['K1.STATE = 1']", |at| {
        format!("permissives = ['K{}.STATE != 5', 'RCP0001 < 999']", 3 - at)
    });
    let ran = at_every_phase(line, |story, at| {
        for round in 0..60 {
            story.start_each(["T1-K1", "T1-K2"]);
            story.wait(40);
            if round >= 40 {
                story.save_at(B, &[("T1-RCP0001", round.into())]);
            }
            if round == 40 {
                story.save_at(at, &[("T1-M.CMD", 1.0)]);
            }
        }
        story.outputs(G1)[MOTOR]
    });
    assert_eq!(ran, [100.0; 12]);
}

#[test]
fn a_start_goes_by_a_stop_that_is_held_up_on_its_way_to_the_first_gateway_of_its_chain() {
    let ran = after_a_command(CIRCULAR, ("T2-N.CMD", 1.0), |story, at| {
        story.plane = None;
        let cut = story.part(&[G2], &[A, B, C]);
        story.save_at(B, &[("T2-N.CMD", 0.0)]);
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        let has_run = story.ever_runs(G1, 2_000);
        story.heal(cut);
        has_run || story.ever_runs(G1, 2_000)
    });
    assert_eq!(ran, [false; 12]);
}

#[test]
fn a_gateway_that_stays_away_stops_no_start_that_can_do_without_it() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['P.TRIP = 0'] },
                { actuator = 'P', permissives = ['T2-N.STATE = 1'] }, { actuator = 'N' }]",
        ),
    ];
    let ran = at_every_phase(LINE, |story, at| {
        story.kill(&[G2]);
        story.save_at(at, &[("T2-M.CMD", 1.0), ("T1-M.CMD", 1.0)]);
        story.ever_runs(G1, 4_000)
    });
    assert_eq!(ran, [true; 12]);
}

#[test]
fn a_survivors_start_goes_by_its_chain_too() {
    for runs in [false, true] {
        let ran = at_every_phase(CHAINED, |story, _| {
            story.plane = None;
            story.kill(&[B, C]);
            story.wait(4_000);
            story.grant(A);
            story.wait(4_000);
            let runs = f64::from(runs);
            for (motor, command, then) in [("N", 1.0, 1_000), ("P", 1.0, 1_000), ("N", runs, 0)] {
                let write = story.order(A, &[(&format!("T1-{motor}.CMD"), command)]);
                story.await_answer(write);
                story.wait(then);
            }
            story.order(A, &[("T1-M.CMD", 1.0)]);
            story.ever_runs(G1, 1_000)
        });
        assert_eq!(ran, [runs; 12]);
    }
}

#[test]
fn a_start_overtakes_nothing_when_a_gateway_begins_from_the_blank_state() {
    let ran = at_every_phase(PERMITTED, |story, _| {
        let down = story.freeze_at_its_start(G2, G1);
        story.respawn(A);
        story.wait(4_000);
        story.world.hand_over(story.epoch().owner(), Some(copy(A)));
        story.wait(2_000);
        story.cut(&[A], &[B, C]);
        story.save_unheard_by_the_holder(&[("T1-RCP0001", 1.0)]);
        story.save_at(B, &[("T1-M.CMD", 1.0)]);
        story.heal(down);
        let has_run = story.ever_runs(G1, 3_000);
        assert_eq!(story.holder_at(G2), Some(A));
        let has_run = has_run || story.ever_runs(G1, 1_000);
        story.reconnect();
        has_run
    });
    assert_eq!(ran, [false; 12]);
}

#[test]
fn a_new_holder_does_not_wait_for_each_old_order_that_it_has_just_caught_up_on() {
    let line = with_motors(20, "permissives = ['K1.STATE = 1']", |at| {
        format!("permissives = ['K{}.STATE != 5']", at % 20 + 1)
    });
    let ran = at_every_phase(line, |story, at| {
        for at in 1..=20 {
            story.save_at(B, &[(&format!("T1-K{at}.TRIP"), 0.0)]);
            story.start_each([format!("T1-K{at}")]);
            story.wait(300);
        }
        story.respawn(C);
        story.wait(2_000);
        story.world.hand_over(copy(A), Some(copy(C)));
        story.within(1_000, |story| story.holder_at(G1) == Some(C));
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        story.ever_runs(G1, 600)
    });
    assert_eq!(ran, [true; 12]);
}

#[test]
fn on_a_bad_network_each_start_goes_by_its_chain_through_takeovers() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['A2.ACTIVE = 0'] }, { actuator = 'N' }]",
        ),
        (
            ALARMS,
            "alarms = [{ name = 'A2', when = 'T2-A1.ACTIVE = 1', on_delay_s = 0, off_delay_s = 0, text = '2' },
                { name = 'A1', when = 'RCP0001 > 0.5', on_delay_s = 0, off_delay_s = 0, text = '1' },",
        ),
    ];
    let lossy = Conditions { loss: 0.1, ..Conditions::HEALTHY };
    for network in [lossy, Conditions::congested(200_000.0)] {
        over_seeds(6, |seed| {
            let mut story = line(3, LINE, seed);
            story.inject(Fault::Network(network));
            for round in 0..12 {
                let is_permitted = round % 2 == 0;
                story.save_at(B, &[("T2-RCP0001", f64::from(!is_permitted))]);
                story.save_at(C, &[("T1-M.CMD", 1.0)]);
                if round % 3 == 0 {
                    story.world.hand_over(story.epoch().owner(), None);
                }
                assert_eq!(story.ever_runs(G1, 4_000), is_permitted, "seed {seed}, round {round}");
                story.save_at(B, &[("T1-M.CMD", 0.0)]);
                story.wait(1_000);
            }
        });
    }
}

#[test]
fn a_value_that_makes_a_loop_track_does_not_wait_with_a_start_in_its_batch() {
    const LINE: Amendments = &[(
        "integral_s = 10 }",
        "integral_s = 10, track = { when = ['RCP0001 > 0.5'], output = 0 } }",
    )];
    let valves = at_every_phase(LINE, |story, _| {
        story.cut(&[A], &[B, C]);
        story.save_at(B, &[("T1-RCP0001", 1.0), ("T1-M.CMD", 1.0)]);
        story.wait(110);
        story.outputs(G1)[VALVE]
    });
    assert_eq!(valves, [0.0; 12]);
}

/// M is in automatic and needs P, which a stop of N trips. Its written permissive is granted just after that stop.
#[test]
fn a_motor_in_automatic_goes_by_its_chain() {
    let ran_if = |first: &str, runs: bool| {
        let motors = format!(
            "motors = [{{ actuator = 'M', permissives = ['P.STATE = 1', 'RCP0001 > 0.5'], auto = {{ pv = 'FT', start = 40, stop = 20 }} }},
                {{ actuator = 'P', interlocks = ['{first}.STATE = 0'] }}, {{ actuator = 'N' }}]"
        );
        at_every_phase(vec![CHAINED[0], (MOTORS, &*motors.leak())].leak(), |story, at| {
            story.start_each([first]);
            story.wait(1_000);
            story.save_at(B, &[("T1-P.TRIP", 0.0), ("T1-P.CMD", 1.0), ("T1-M.CMD", 2.0)]);
            story.wait(1_000);
            story.save_at(B, &[(&format!("{first}.CMD"), runs.into())]);
            story.save_at(at, &[("T1-RCP0001", 1.0)]);
            story.wait(2_000);
            story.runs("T1-M")
        })
    };
    for first in ["T1-N", "T2-N"] {
        assert_eq!(ran_if(first, true), [true; 12]);
        assert_eq!(ran_if(first, false), [false; 12], "it runs, though P has tripped");
    }
}

/// Only P reads the slow gateway. From 400 ms on the start may be taken back, and `.CMD` must then show it.
#[test]
fn a_start_is_carried_out_if_the_round_trips_of_its_chain_are_under_400_ms() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M', permissives = ['P.TRIP = 0'] },
                { actuator = 'P', permissives = ['T2-N.STATE = 1'] }, { actuator = 'N' }]",
        ),
    ];
    for round_trip in [360, 380, 398, 440] {
        let ends = at_every_phase(LINE, |story, at| {
            for (from, to) in [(vec![G2], vec![A, B, C]), (vec![A, B, C], vec![G2])] {
                // Each way takes a millisecond already.
                story.inject(Fault::Delay(Links { from, to, only: None }, ms(round_trip / 2 - 1)));
            }
            story.wait(5_000);
            story.save_at(at, &[("T1-M.CMD", 1.0)]);
            (story.ever_runs(G1, 6_500), story.value_at(A, "T1-M.CMD"))
        });
        let is_right =
            |&end| end == (true, Some(1.0)) || round_trip >= 400 && end == (false, Some(0.0));
        assert!(ends.iter().all(is_right), "{round_trip} ms: {ends:?}");
    }
}

/// G2 commits the stop, but what it shows is too old for P to use. So P runs on until it assumes the worst.
#[test]
fn a_start_waits_for_a_block_beside_it_whose_reading_from_another_gateway_is_too_old() {
    const LINE: Amendments = &[CHAINED[0], CHAINED[1], ("['N.STATE = 0']", "['T2-N.STATE = 0']")];
    let ran = after_a_command(LINE, ("T2-N.CMD", 1.0), |story, at| {
        story
            .inject(Fault::Delay(Links { from: vec![G2], to: vec![A, B, C], only: None }, ms(420)));
        story.save_at(B, &[("T2-N.CMD", 0.0)]);
        story.save_at(at, &[("T1-M.CMD", 1.0)]);
        story.ever_runs(G1, 6_000)
    });
    assert_eq!(ran, [false; 12]);
}

#[test]
fn thirty_motors_start_in_a_row() {
    let names = || (1..=30).map(|at| format!("T1-K{at}"));
    let running_with = |pause| {
        over_seeds(2, |seed| {
            let mut story = line(3, conveyor(30), seed);
            for name in names() {
                story.start_each([name]);
                story.wait(pause);
            }
            story.wait(10_000);
            names().filter(|name| story.runs(name)).count()
        })
    };
    assert_eq!(running_with(250), [30; 2]);
    assert_eq!(running_with(0), [30; 2], "some stay off");
}

/// Noise keeps the calculation from ever standing still, and its reader has it a step late.
#[test]
fn a_start_and_a_dose_go_by_a_calculation_behind_another_gateway_that_never_stands_still() {
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            r#"motors = [{ actuator = 'M', permissives = ['"T2-SUM" - TE / 1000 < 5'] }, { actuator = 'P' }, { actuator = 'N' }]
            calculations = [{ name = 'SUM', value = 'RCP0001 + TE / 100', span = [0, 1e6] }]"#,
        ),
        ("actions = true", r#"actions = true, interlocks = ['2 * "T2-SUM" > 10']"#),
    ];
    for moves in [starts, doses] {
        goes_by(LINE, "T2-RCP0001", [1.0, 9.0], moves);
    }
}

/// How many run, of thirty that are started in a row, each in the tank that its number gives.
fn running_of_a_row(line: Amendments, tank_of: fn(u32) -> u32, pause: u64) -> usize {
    let mut story = super::line(3, line, 0);
    let names = || (1..=30).map(|at| format!("T{}-K{at}", tank_of(at)));
    for name in names() {
        story.start_each([name]);
        story.wait(pause);
    }
    story.wait(10_000);
    names().filter(|name| story.runs(name)).count()
}

#[test]
fn a_long_row_starts_though_its_first_motor_reads_another_gateway() {
    let line = with_motors(30, "interlocks = []", |at| match at {
        1 => "permissives = ['T2-M.TRIP = 0']".into(),
        _ => format!("interlocks = ['K{}.STATE != 1']", at - 1),
    });
    assert_eq!(running_of_a_row(line, |_| 1, 0), 30);
}

#[test]
fn a_long_row_starts_though_each_motor_is_behind_another_gateway_than_the_last() {
    let tank_of = |at| 1 + at % 2;
    let line = with_motors(30, "interlocks = []", |at| match at {
        1 => "interlocks = []".into(),
        _ => format!("interlocks = ['T{}-K{}.STATE != 1']", tank_of(at - 1), at - 1),
    });
    assert_eq!(running_of_a_row(line, tank_of, 350), 30);
    assert_eq!(running_of_a_row(line, tank_of, 0), 30, "some stay off");
}

fn crossing(at: u32) -> String {
    format!("T{}-K{at}", 1 + at % 2)
}

/// Sixty such motors in a row, with the least deadline that is accepted.
fn sixty_crossings() -> &'static [(&'static str, &'static str)] {
    let motors = with_motors(60, "interlocks = []", |at| match at {
        1 => "interlocks = []".into(),
        _ => format!("permissives = ['{}.STATE = 1']", crossing(at - 1)),
    });
    [motors, &[("[[unit]]", "[timing]\naction_deadline_ms = 9400\n[[unit]]")]].concat().leak()
}

#[test]
fn a_row_that_crosses_gateways_sixty_times_starts_within_the_least_deadline_that_is_accepted() {
    over_seeds(4, |seed| {
        let mut story = line(3, sixty_crossings(), seed);
        let commands = Vec::from_iter((1..=60).map(|at| crossing(at) + ".CMD"));
        story.save_at(B, &Vec::from_iter(commands.iter().map(|it| (it.as_str(), 1.0))));
        story.wait(12_000);
        assert_eq!((1..=60).map(crossing).find(|it| !story.runs(it)), None);
    });
}

#[test]
fn the_end_of_such_a_row_is_visibly_taken_back_under_a_saved_revisions_shorter_deadline() {
    let (amendments, saved_action_deadline) = (sixty_crossings(), Some(ms(5_000)));
    let setup = Setup { has_logic: true, amendments, saved_action_deadline, ..Setup::default() };
    let mut story = Story::steady(setup, 0);
    story.start_each((1..=60).map(crossing));
    story.wait(10_000);
    assert!(story.runs(&crossing(30)) && !story.runs(&crossing(60)));
    for name in (1..=60).map(crossing) {
        let shown = story.value_at(B, &format!("{name}.CMD"));
        assert_eq!(shown, Some(story.runs(&name).into()), "{name}");
    }
}

/// A program starts Q for `GO`, unless a written point forbids that. Q needs P, which a stop of N trips.
#[test]
fn a_programs_start_goes_by_the_writes_that_were_saved_before_its_input() {
    let program = r#"PROGRAM Tank VAR_EXTERNAL GO, RCP0001 : BOOL; Q AT "Q.CMD" : BOOL; END_VAR
        IF GO AND NOT RCP0001 THEN Q := TRUE; END_IF; GO := FALSE; END_PROGRAM"#;
    const LINE: Amendments = &[
        CHAINED[0],
        (
            MOTORS,
            "motors = [{ actuator = 'M' }, { actuator = 'Q', permissives = ['P.STATE = 1'] },
                { actuator = 'P', interlocks = ['T2-N.STATE = 0'] }, { actuator = 'N' }]",
        ),
    ];
    let earlier = [("T2-N.CMD", 1.0, true), ("T2-N.CMD", 0.0, false), ("T1-RCP0001", 1.0, false)];
    for (point, value, expected) in earlier {
        let ran = over_seeds(12, |seed| {
            let setup = Setup { has_logic: true, has_programs: true, program, ..Setup::default() };
            let mut story = Story::steady(Setup { amendments: LINE, ..setup }, seed);
            story.plane = Some(Plane::Points);
            for motor in ["T2-N", "T1-P"] {
                story.start_each([motor]);
                story.wait(1_000 + seed * 9);
            }
            story.save_unheard_by_the_holder(&[(point, value)]);
            story.save_at([A, B, C][seed as usize % 3], &[("T1-GO", 1.0)]);
            story.wait(2_000);
            let outcome = (story.runs("T1-Q"), story.value_at(A, "T1-GO"));
            story.end();
            outcome
        });
        assert_eq!(ran, [(expected, Some(0.0)); 12], "{point} = {value}");
    }
}
