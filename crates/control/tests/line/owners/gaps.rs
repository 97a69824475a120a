//! A gap in control takes nothing from a feed that was shut throughout it, wherever it falls.

use baton_model::BatchState::*;

use super::*;

/// Each gives the pump 3 s, at about 4 s from its start. `On` opens YV.
const DOSES: [&str; 9] = [
    "T(TRUE, T#7s); FEED := T.ET < T#4s; Pump := NOT FEED AND NOT T.Q; Done := T.Q;",
    "T(TRUE, T#7s); On := T.ET < T#4s; Pump := NOT On AND NOT T.Q; Done := T.Q;",
    "T(TRUE, T#7s); FEED := NOT T.Q; Pump := T.ET >= T#4s AND NOT T.Q; Done := T.Q;",
    "T(TRUE, T#7s); FEED := T.ET < T#3s; Pump := T.ET >= T#4s AND NOT T.Q; Done := T.Q;",
    "T(TRUE, T#7s); Pump := T.ET >= T#4s AND NOT T.Q; Done := T.Q;",
    "T(TRUE, T#4s); FEED := NOT T.Q; IF T.Q THEN Since := Since + CYCLE_TIME(); END_IF;
     Done := Since > T#3s; Pump := T.Q AND NOT Done;",
    "T(TRUE, T#7s); FEED := NOT Once; Pump := Once AND NOT T.Q; Done := T.Q; Once := T.ET >= T#3.9s;",
    "FEED := NOT Once; IF Once THEN Since := Since + CYCLE_TIME(); END_IF;
     Done := Since > T#3s; Pump := Once AND NOT Done; Once := TIME() >= T#4s;",
    "T(TRUE, T#9s); Pump := T.ET >= T#4s AND T.ET < T#4.5s OR T.ET >= T#6.5s AND NOT T.Q;
     FEED := NOT Pump AND NOT T.Q; Done := T.Q;",
];

#[test]
fn a_feed_that_was_due_in_a_gap_gets_all_its_time_afterwards() {
    let mut wrong = Vec::new();
    for dose in DOSES {
        let body = format!("IF State = Running THEN {dose} END_IF;");
        let edits: &[_] = if dose.contains("On :=") { &[FOLLOWS_ON] } else { &[] };
        let line = line(&body, edits);
        for gap_s in [0.5, 1.2, 2.5] {
            let mut stories = 0;
            for cycles in 15..40 {
                let mut rig = start(line.clone());
                rig.run(f64::from(cycles) / 10.0);
                if rig.output("D-PUMP") > 0.0 {
                    break;
                }
                stories += 1;
                rig.coast(gap_s);
                let mut pumped_s = 0.0;
                for _ in 0..4 {
                    pumped_s += seconds_on(&mut rig, "D-PUMP", 5);
                    if state(&rig) == Held {
                        resume(&mut rig);
                    }
                }
                if state(&rig) != Complete || (pumped_s - 3.0).abs() > 0.15 {
                    wrong.push(format!("{pumped_s} s after {gap_s} s at cycle {cycles}: {dose}"));
                }
            }
            assert!(stories > 10);
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_feed_that_a_gap_has_made_run_over_holds_its_batch_once_as_it_ends() {
    let in_turn = "FEED := T.ET < T#3s; Pump := NOT FEED AND NOT T.Q;";
    let with_a_carrier = "FEED := NOT T.Q; Pump := T.ET >= T#3s AND NOT T.Q;";
    for (feeds, pumped_s) in [(in_turn, 0.0), (with_a_carrier, 3.0)] {
        let body = format!("IF State = Running THEN T(TRUE, T#6s); {feeds} Done := T.Q; END_IF;");
        let mut rig = started(&body, &[]);
        rig.run(1.3);
        rig.coast(2.0);
        assert_eq!((seconds_on(&mut rig, "D-PUMP", 10), state(&rig)), (pumped_s, Held));
        assert!(has_held_for(&rig, "K-FEED may have overrun by up to 1."));
        resume(&mut rig);
        assert_eq!((pumped_s + seconds_on(&mut rig, "D-PUMP", 10), state(&rig)), (3.0, Complete));
    }
}

#[test]
fn a_long_gap_skips_no_short_feed() {
    let body = "IF State = Running THEN T(TRUE, T#12s); Done := T.Q;
        Pump := T.ET >= T#4s AND T.ET < T#4.1s; FEED := NOT Pump AND NOT Done; END_IF;";
    let line = line(body, &[("name = \"test\"", "name = 'test'\ntiming = { hold_ms = 10000 }")]);
    for cycles in 0..10 {
        let mut rig = start(line.clone());
        rig.run(f64::from(cycles) / 10.0);
        rig.coast(8.0);
        let mut pumped_s = 0.0;
        for _ in 0..4 {
            pumped_s += seconds_on(&mut rig, "D-PUMP", 6);
            resume(&mut rig);
        }
        assert_eq!((pumped_s, state(&rig)), (0.1, Complete), "at cycle {cycles}");
    }
}

#[test]
fn a_gateway_knows_which_of_its_actuators_a_dose_needs_confirmed() {
    let mut line = line(DOSES[0], &[]);
    line.keep_only_the_part_of(baton_model::GatewayId(0));
    let names = line.feeds.iter().map(|id| &*line.actuators[id.index()].name);
    assert_eq!(Vec::from_iter(names), ["D-PUMP", "K-FEED"]);
}
