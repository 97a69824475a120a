//! Equipment passes from step to step, to its batch, and between units.

use baton_model::BatchState::*;

use super::*;

const NO_KEYS: [(&str, &str); 2] = [(", P_KEYS", ""), (", Q_KEYS", "")];
const THEN_Q: (&str, &str) = ("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q' }");

/// P has the first body. Q has the second, and is complete once NOTE is 1.
fn two_steps(first: &str, second: &str, edits: &[(&str, &str)]) -> Rig {
    let second = format!("IF State = Running THEN Done := NOTE = 1.0; {second} END_IF;");
    let own_file = ("name = \"Q\", file = \"k.st\"", "name = 'Q', file = 'q.st'");
    let text = edited(&[UNIT, RECIPE].concat(), &[&[THEN_Q, own_file], edits].concat());
    let sources = [("k.st", &*program(first, true)), ("q.st", &*program(&second, true))];
    start(try_parse(&text, &sources).unwrap())
}

#[test]
fn what_a_step_with_no_owns_has_started_runs_for_as_long_as_its_batch_does() {
    let outputs = |rig: &Rig| (rig.output("D-PUMP"), rig.output("K-FV"));
    let mut rig = two_steps("Pump := TRUE; Man := 30.0; Done := TRUE;", "", &NO_KEYS);
    assert_eq!((outputs(&rig), BatchState::of(rig.get("K-P.STATE"))), ((100.0, 30.0), Complete));
    give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
    assert_eq!(outputs(&rig), (0.0, 0.0));
    resume(&mut rig);
    rig.run(1.0);
    assert_eq!(outputs(&rig), (100.0, 30.0));
    rig.restart();
    assert_eq!(seconds_on(&mut rig, "D-PUMP", 2), 0.0);
    resume(&mut rig);
    rig.run(1.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
    give(&mut rig, "K-NOTE", 1.0, 0.2);
    assert_eq!((state(&rig), outputs(&rig)), (Complete, (0.0, 0.0)));
}

#[test]
fn a_motor_passes_to_the_next_owner_as_it_is_unless_it_is_a_feed_or_nothing_is_saved() {
    for (first, second, loses_saves, on_s) in [
        ("owns = ['D-PUMP']", "owns = ['D-PUMP']", false, 5.0),
        ("owns = ['D-PUMP']", "owns = ['D-PUMP']", true, 2.0),
        ("owns = ['D-PUMP']", "owns = []", false, 0.0),
        ("owns = ['D-PUMP'], clock = ['D-PUMP']", "owns = ['D-PUMP']", false, 0.0),
    ] {
        let body = "IF State = Running THEN Pump := TRUE; Done := KG > 90.0; END_IF;";
        let mut rig = two_steps(body, "", &[("P_KEYS", first), ("Q_KEYS", second)]);
        rig.loses_saves = loses_saves;
        rig.force("K-KG", 95.0);
        assert_eq!(seconds_on(&mut rig, "D-PUMP", 5), on_s, "{first}, then {second}");
    }
}

#[test]
fn no_request_lies_in_wait_for_the_next_step_or_batch() {
    let body = "IF ODD = 0.0 THEN OPEN := TRUE; Pump := TRUE; Mode := 1; END_IF;";
    let mut rig = started(body, &[]);
    rig.set("K-ODD", 3.0);
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    rig.set("K-R.START", 2.0);
    for _ in 0..30 {
        rig.run(0.1);
        assert_eq!(["K-XV", "D-PUMP", "K-FV"].map(|it| rig.output(it)), [0.0; 3]);
    }
    assert_eq!(state(&rig), Running);

    let keys = [("P_KEYS", "owns = ['XV']"), ("Q_KEYS", "owns = ['XV']")];
    let mut rig = two_steps("OPEN := TRUE; Done := TRUE;", "", &keys);
    assert_eq!((seconds_on(&mut rig, "K-XV", 2), rig.get("K-Q.STATE")), (0.0, Running.value()));
}

#[test]
fn an_interlock_does_not_trip_a_motor_that_is_idle_for_want_of_an_owner() {
    let mut rig = started("Pump := TRUE;", &[]);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
    give(&mut rig, "K-ODD", 2.0, 1.0);
    assert_eq!(rig.get("D-PUMP.TRIP"), 0.0);
    resume(&mut rig);
    assert_eq!(seconds_on(&mut rig, "D-PUMP", 1), 0.0);
    assert_ne!(rig.get("D-PUMP.TRIP"), 0.0);
}

/// Units K and L each dose for 4 s through the pump and a valve of their own. Both have begun, K first.
fn sharing_a_pump() -> Rig {
    let unit =
        "[[unit]]\nname = 'L'\ngateways = ['g1']\nactuators = [{ name = 'FEED', safe = 0 }]\n";
    let phases = "phases = [{ name = 'P', file = 'k.st', owns = ['FEED', 'D-PUMP'], clock = ['FEED', 'D-PUMP'] }]
        recipes = [{ name = 'R', steps = [{ name = 'P' }] }]\n";
    let source = "PROGRAM P VAR_EXTERNAL FEED : BOOL; Pump AT \"D-PUMP.CMD\" : BOOL; END_VAR VAR T : TON; END_VAR
        IF State = Running THEN T(TRUE, T#4s); Done := T.Q; FEED := TRUE; Pump := TRUE; END_IF; END_PROGRAM";
    let mut rig = Rig::of(parse(&[UNIT, phases, unit, phases].concat(), source.into()));
    give(&mut rig, "K-R.START", 1.0, 0.1);
    rig.set("L-R.START", 1.0);
    rig
}

#[test]
fn a_shared_pump_has_one_owner_at_a_time_who_keeps_it_through_a_hold() {
    let (mut rig, mut fed) = (sharing_a_pump(), [0; 2]);
    for scan in 0..200 {
        match scan {
            20 => rig.set("K-BATCH.HOLD", 1.0),
            90 => resume(&mut rig),
            _ => {}
        }
        rig.run(0.1);
        let [ours, theirs, pump] = ["K-FEED", "L-FEED", "D-PUMP"].map(|it| rig.output(it) > 0.0);
        assert!(!(ours && theirs) && pump == (ours || theirs), "in scan {scan}");
        assert!(!theirs || state(&rig) == Complete, "in scan {scan}");
        fed = [fed[0] + u32::from(ours), fed[1] + u32::from(theirs)];
    }
    assert_eq!((fed, BatchState::of(rig.get("L-BATCH.STATE"))), ([40, 40], Complete));
    let waiting = Entry::Waiting { step: "P".into(), equipment: "D-PUMP".into(), unit: "K".into() };
    let lines = rig.books["batch/L"].iter().filter(|line| Entry::of(line) == Some(waiting.clone()));
    assert_eq!(lines.count(), 1);
}

#[test]
fn a_shared_pump_is_free_only_once_its_owners_end_is_saved() {
    let mut rig = sharing_a_pump();
    rig.run(1.0);
    rig.loses_saves = true;
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    assert_eq!(BatchState::of(rig.get("L-P.STATE")), Idle);
    rig.loses_saves = false;
    assert_eq!(seconds_on(&mut rig, "L-FEED", 6), 4.0);
}
