//! A phase's time, what it does before it runs, and what the record says of upsets.

use super::*;
use crate::rig::assert_near;

const TIMED: &str = "IF State = Running THEN T(TRUE, T#6s); Done := T.Q; ON_AND_OFF END_IF;";

fn timed(statements: &str) -> Rig {
    started(&TIMED.replace("ON_AND_OFF", statements), &[])
}

fn seconds_open(rig: &mut Rig) -> f64 {
    (0..100).filter(|_| (rig.run(0.1), rig.output("K-FEED") > 0.0).1).count() as f64 / 10.0
}

#[test]
fn a_hold_takes_nothing_from_a_timed_charge_wherever_its_timer_is_called() {
    for call in ["IF State = Running THEN T(TRUE, T#6s); END_IF;", "T(State <> Starting, T#6s);"] {
        let body = format!(
            "{call} On := State = Held; IF State = Running THEN Done := T.Q; FEED := NOT Done; END_IF;"
        );
        let mut rig = started(&body, &[]);
        give(&mut rig, "K-BATCH.HOLD", 1.0, 9.0);
        assert_eq!(rig.get("K-P.On"), 1.0);
        resume(&mut rig);
        assert_near(seconds_open(&mut rig), seconds_open(&mut started(&body, &[])), 0.11);
    }
}

#[test]
fn a_phase_that_cannot_tell_how_long_it_has_fed_holds_its_batch() {
    let upsets: [(fn(&mut Rig), _); 5] = [
        (|it| it.lose("D-PUMP", true), "in doubt"),
        (|it| it.force("K-KG", f32::NAN), "in doubt"),
        (|it| it.set("D-PUMP.CMD", 0.0), "in doubt"),
        (|it| it.set("K-ODD", 2.0), "in doubt"),
        (|it| it.impose("K-FEED", 20.0, 9.0), "K-FEED is forced"),
    ];
    for (upset, words) in upsets {
        let mut rig = timed("Pump := NOT Done; FEED := NOT Done;");
        upset(&mut rig);
        rig.run(0.7);
        assert!(has_held_for(&rig, words), "{words}");
    }
}

#[test]
fn a_reading_that_a_new_holder_has_yet_to_hear_shuts_no_valve() {
    let mut rig = timed("FEED := NOT Done AND Far < 90.0;");
    rig.coast(1.2);
    rig.remote_age = rig.line.timing.hold;
    rig.run(0.2);
    assert_eq!(rig.output("K-FEED"), 100.0);
    rig.run(0.5);
    assert_eq!(rig.output("K-FEED"), 0.0, "that gateway is silent");
}

#[test]
fn starting_writes_a_plain_point_at_once_and_gives_its_orders_when_the_work_begins() {
    let mut rig = started(
        "IF State = Starting THEN NOTE := 3.0; Sp := 20.0; Pump := TRUE; Done := ODD = 3.0; END_IF;",
        &[],
    );
    let seen = |rig: &Rig| (rig.get("K-NOTE"), rig.get("K-FIC.SP"), rig.output("D-PUMP"));
    assert_eq!(seen(&rig), (3.0, 40.0, 0.0));
    give(&mut rig, "K-ODD", 3.0, 1.0);
    assert_eq!(seen(&rig), (3.0, 20.0, 100.0));
}

#[test]
fn the_record_has_each_force_bypass_trip_and_order_by_hand() {
    let mut rig = started("IF State = Running THEN Pump := TRUE; END_IF;", &[]);
    for subject in ["K-KG", "D-PUMP.INTERLOCK1"] {
        rig.impose(subject, 90.0, 1.0);
        rig.run(2.0);
    }
    give(&mut rig, "K-FIC.MAN", 12.0, 0.5);
    give(&mut rig, "K-ODD", 2.0, 0.5);
    give(&mut rig, "D-PUMP.CMD", 0.0, 0.5);
    let said = |(_, it)| match it {
        Entry::Upset { subject, text, value, .. } => Some(format!("{subject} {text} {value:?}")),
        _ => None,
    };
    assert_eq!(
        Vec::from_iter(record(&rig).into_iter().filter_map(said)),
        [
            "K-KG forced Some(90.0)",
            "K-KG back to normal None",
            "D-PUMP.INTERLOCK1 bypassed None",
            "D-PUMP.INTERLOCK1 back to normal None",
            "K-FIC.MAN set by hand Some(12.0)",
            "D-PUMP.TRIP tripped: K-ODD = 2 None",
            "D-PUMP.CMD set to stop by hand None",
        ]
    );
}

#[test]
fn a_total_whose_meter_is_bad_from_the_first_scan_is_bad_unless_that_is_brief() {
    let total = "calculations = [{ name = 'FQ', value = 'FT', span = [0, 9999], total = { per_s = 1, reset = 'NOTE = 1' } }]";
    for (seconds, is_bad) in [(1.0, false), (8.0, true)] {
        let mut rig = Rig::unstarted(parse(&[UNIT, total].concat(), String::new()));
        rig.force("K-FT", f32::NAN);
        rig.run(seconds);
        rig.release("K-FT");
        rig.run(1.0);
        assert_eq!(rig.get("K-FQ").is_nan(), is_bad);
    }
}

#[test]
fn an_override_with_no_integral_action_takes_over_only_at_its_setpoint() {
    let loops =
        "mode = 'auto', select_low = ['PIC'] }, { name = 'PIC', pv = 'KG', setpoint = 60, gain = 2";
    let mut rig = Rig::of(parse(&UNIT.replace("mode = \"manual\"", loops), String::new()));
    rig.run(90.0);
    assert_eq!(rig.output("K-FV"), 100.0);
    rig.force("K-KG", 80.0);
    rig.run(1.0);
    assert!(rig.output("K-FV") <= 60.0);
}

#[test]
fn the_kettle_asks_before_it_goes_on_with_a_ph_that_has_passed_its_target() {
    let mut rig = kettle();
    assert!((0..600).any(|_| (rig.run(0.1), rig.output("K1-CAUSTIC") > 0.0).1));
    rig.force("K1-PH", 10.1);
    rig.run(3.0);
    let is_asked =
        |it| matches!(Entry::of(it), Some(Entry::Asked { phase, .. }) if phase == "ADJUST");
    assert!(rig.books["batch/K1"].iter().any(is_asked));
    assert_eq!(BatchState::of(rig.get("K1-UF-REACT.STATE")), BatchState::Idle);
}
