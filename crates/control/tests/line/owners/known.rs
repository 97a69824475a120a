//! What a batch still gets wrong. Each has a row in `docs/known-issues.md`.

use baton_known::still_fails;
use baton_model::BatchState::*;

use super::recounts::{metered, seconds_flowing};
use super::*;
use crate::rig::assert_near;

#[test]
fn a_hold_repeats_no_dose_whose_logic_resets_its_own_count() {
    // The reset stands outside the test of `State`, so a paused scan reaches it.
    let dose_s = |is_held: bool| {
        let mut rig = metered(
            "IF Flow > 20.0 THEN Since := Since + CYCLE_TIME(); END_IF;
            Done := Since >= T#30s; FEED := NOT Done; END_IF; IF Flow <= 20.0 THEN Since := T#0s;",
        );
        let mut on_s = seconds_flowing(&mut rig, 22);
        if is_held {
            rig.set("K-BATCH.HOLD", 1.0);
            on_s += seconds_flowing(&mut rig, 5);
            resume(&mut rig);
        }
        on_s += seconds_flowing(&mut rig, 60);
        assert_eq!(state(&rig), Complete);
        on_s
    };
    assert!((30.0..30.35).contains(&dose_s(false)));
    let on_s = dose_s(true);
    still_fails("a-hold-resets-a-phases-own-count", "it has fed for 5", || {
        assert!((30.0..30.35).contains(&on_s), "it has fed for {on_s:.1} s of 30");
    });
}

/// K-FEED is on one rack and K-XV on another, and one timer ends both after 15 s.
fn on_two_racks() -> Rig {
    let body = "IF State = Running THEN T(TRUE, T#15s); Done := T.Q; FEED := NOT Done; OPEN := NOT Done; END_IF;";
    let racks = "steps = [{ name = 'P' }] }]
        [[modbus]]
        name = 'acid'
        gateway = 'g1'
        address = '127.0.0.8'
        inputs = [{ tag = 'K-KG', table = 'input', address = 0, raw = [0, 10000] }, { tag = 'K-FT', table = 'input', address = 1, raw = [0, 10000] }]
        outputs = [{ tag = 'K-FEED', table = 'coil', address = 0 }, { tag = 'K-FV', table = 'holding', address = 0, raw = [0, 10000] },
            { tag = 'K-YV', table = 'coil', address = 1 }, { tag = 'D-PUMP', table = 'coil', address = 2 }]
        [[modbus]]
        name = 'water'
        gateway = 'g1'
        address = '127.0.0.9'
        timeout_ms = 200
        outputs = [{ tag = 'K-XV', table = 'coil', address = 0 }]";
    let mut rig = Rig::unstarted(line(body, &[("steps = [{ name = \"P\" }] }]", racks)]));
    rig.force("K-KG", 50.0);
    rig.force("K-FT", 10.0);
    rig.run(1.0);
    rig.set("K-R.START", 1.0);
    rig
}

/// Adds to each feed's seconds what it gives in so many.
fn feed(rig: &mut Rig, fed_s: &mut [f64; 2], seconds: u32) {
    for _ in 0..seconds * 10 {
        rig.run(0.1);
        for (fed_s, valve) in fed_s.iter_mut().zip(["K-FEED", "K-XV"]) {
            *fed_s += if rig.output(valve) > 0.0 { 0.1 } else { 0.0 };
        }
    }
}

#[test]
fn each_of_two_feeds_on_one_timer_gets_its_amount_though_one_ran_on_alone() {
    let (mut rig, mut fed_s) = (on_two_racks(), [0.0; 2]);
    feed(&mut rig, &mut fed_s, 4);
    let water_s = fed_s[1];
    for (is_silent, seconds) in [(true, 6), (false, 1)] {
        rig.lose("K-XV", is_silent);
        rig.unconfirmed = rig.lost.clone();
        feed(&mut rig, &mut fed_s, seconds);
    }
    // Its silent rack, which has no watchdog, kept it open throughout.
    fed_s[1] = water_s + 6.0;
    // The total is asked, and then each feed.
    for _ in 0..3 {
        let asked = record(&rig).into_iter().rev().find_map(|(_, entry)| match entry {
            Entry::Asked { prompt, .. } => Some(prompt),
            _ => None,
        });
        let is_of_acid = asked.unwrap().contains("K-FEED");
        say_what_was_fed(&mut rig, if is_of_acid { fed_s[0] } else { fed_s[1] });
        resume(&mut rig);
        feed(&mut rig, &mut fed_s, 30);
    }
    assert_eq!(state(&rig), Complete);
    let [acid_s, water_s] = fed_s;
    assert_near(acid_s, 15.0, 0.5);
    still_fails("feeds-on-one-timer-end-together", "water has had 2", || {
        assert!((14.5..=15.5).contains(&water_s), "water has had {water_s:.1} s of 15");
    });
}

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

const STIR: &str = "Pump := TRUE;";

fn stirring() -> Rig {
    let mut rig = start(stirred_by(STIR));
    assert_eq!((seconds_on(&mut rig, "D-PUMP", 5), state(&rig)), (5.0, Running));
    rig
}

#[test]
fn a_batch_is_held_when_the_motor_that_a_complete_step_left_it_trips() {
    let mut rig = stirring();
    give(&mut rig, "K-ODD", 2.0, 10.0);
    assert!(rig.get("D-PUMP.TRIP") != 0.0 && rig.output("D-PUMP") == 0.0);
    still_fails("a-batch-runs-on-without-its-motor", "unstirred, it is Running", || {
        assert!(state(&rig) == Held, "unstirred, it is {:?}", state(&rig));
    });
}

#[test]
fn a_batch_does_not_run_without_its_motor_after_a_rollback() {
    let mut rig = stirring();
    for body in ["", STIR] {
        rig.revise(stirred_by(body));
        rig.run(3.0);
    }
    resume(&mut rig);
    rig.run(10.0);
    still_fails("a-batch-runs-on-without-its-motor", "unstirred, it is Running", || {
        let is_stirred = rig.output("D-PUMP") > 0.0;
        assert!(is_stirred || state(&rig) == Held, "unstirred, it is {:?}", state(&rig));
    });
}
