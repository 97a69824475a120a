//! A batch does not run on without a motor that its steps have left running.

use baton_model::BatchState::*;

use super::*;

const STIR: &str = "Pump := TRUE;";

/// Its first step has this body, and its second waits.
fn stirred_by(body: &str) -> Line {
    let edits = [
        ("\"k.st\", Q_KEYS", "'wait.st'"),
        ("[{ name = \"P\" }]", "[{ name = 'P' }, { name = 'Q' }]"),
    ];
    let text = edited(&[UNIT, RECIPE].concat(), &edits);
    let first = program(&format!("IF State = Running THEN {body} Done := TRUE; END_IF;"), true);
    try_parse(&text, &[("k.st", &first), ("wait.st", &program("", true))]).unwrap()
}

fn stirring() -> Rig {
    let mut rig = start(stirred_by(STIR));
    assert_eq!((seconds_on(&mut rig, "D-PUMP", 5), state(&rig)), (5.0, Running));
    rig
}

/// Whether it is then stirred, and its state.
fn after_a_resume(rig: &mut Rig) -> (bool, BatchState) {
    resume(rig);
    rig.run(10.0);
    (rig.output("D-PUMP") > 0.0, state(rig))
}

#[test]
fn a_batch_is_held_when_the_motor_that_a_complete_step_left_it_trips() {
    for has_a_blackout in [false, true] {
        let mut rig = stirring();
        give(&mut rig, "K-ODD", 2.0, 0.5);
        assert!(rig.get("D-PUMP.TRIP") != 0.0 && rig.output("D-PUMP") == 0.0);
        assert!(state(&rig) == Held && has_held_for(&rig, "D-PUMP has stopped"));
        assert_eq!(after_a_resume(&mut rig), (false, Held));
        if has_a_blackout {
            rig.restart();
        }
        give(&mut rig, "K-ODD", 0.0, 1.0);
        give(&mut rig, "D-PUMP.TRIP", 0.0, 1.0);
        assert_eq!(after_a_resume(&mut rig), (true, Running));
    }
}

#[test]
fn a_batch_is_held_when_the_motor_that_a_step_leaves_it_cannot_start() {
    let mut rig = Rig::of(stirred_by(STIR));
    give(&mut rig, "K-ODD", 2.0, 0.5);
    give(&mut rig, "K-R.START", 1.0, 3.0);
    assert!(state(&rig) == Held && has_held_for(&rig, "D-PUMP has stopped"));
}

#[test]
fn a_batch_runs_on_without_a_motor_that_a_person_has_stopped() {
    let mut rig = stirring();
    give(&mut rig, "D-PUMP.CMD", 0.0, 3.0);
    assert_eq!((rig.output("D-PUMP"), state(&rig)), (0.0, Running));

    let mut rig = stirring();
    give(&mut rig, "K-ODD", 2.0, 1.0);
    give(&mut rig, "D-PUMP.CMD", 0.0, 1.0);
    assert_eq!(after_a_resume(&mut rig), (false, Running));
}

#[test]
fn a_batch_never_runs_without_the_motor_or_loop_that_a_revision_has_taken_from_it() {
    for body in [STIR, "Mode := 1;"] {
        let mut rig = start(stirred_by(body));
        assert!(rig.refusal_of(&stirred_by("")).is_some());
        for body in ["", body] {
            rig.revise(stirred_by(body));
            rig.run(3.0);
            assert_eq!((after_a_resume(&mut rig), rig.output("K-FV")), ((false, Held), 0.0));
        }
        assert!(has_held_for(&rig, "a revision changed"));
    }
}
