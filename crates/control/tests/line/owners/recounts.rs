//! What a person adds to a dose is counted once, for the feed that had it, whatever its timer goes by.

use std::collections::VecDeque;

use baton_model::BatchState::*;

use super::*;
use crate::rig::assert_near;

const IN_TURN: &str = "IF State = Running THEN T(TRUE, T#4s); U(T.Q, T#6s);
    FEED := NOT T.Q; OPEN := T.Q AND NOT U.Q; Done := U.Q; END_IF;";
const FEED_RAN_OVER: &str = "(seconds that K-FEED ran over, at most)";

const OUTPUTS: [&str; 5] = ["K-FEED", "K-FV", "K-XV", "K-YV", "D-PUMP"];

/// Its rack has these keys.
fn behind_a_rack(body: &str, called: &[(&str, &str)], keys: &str) -> Rig {
    let channels = |tags: &[&str], table: &str| {
        let channel = |(address, tag)| {
            format!(
                "{{ tag = '{tag}', table = '{table}', address = {address}, raw = [0, 10000] }},"
            )
        };
        String::from_iter(tags.iter().enumerate().map(channel))
    };
    let (inputs, outputs) = (channels(&["K-KG", "K-FT"], "input"), channels(&OUTPUTS, "holding"));
    let rack = format!(
        "steps = [{{ name = \"P\" }}] }}]
        [[modbus]]
        name = 'rack'
        gateway = 'g1'
        address = '127.0.0.9'
        heartbeat = 100
        timeout_ms = 200
        inputs = [{inputs}]
        outputs = [{outputs}]
        {keys}"
    );
    let mut rig =
        Rig::unstarted(line_with(body, called, &[("steps = [{ name = \"P\" }] }]", &rack)]));
    rig.force("K-KG", 50.0);
    rig.force("K-FT", 10.0);
    rig.run(1.0);
    give(&mut rig, "K-R.START", 1.0, 1.0);
    rig
}

fn silence_the_rack(rig: &mut Rig, is_silent: bool) {
    for output in OUTPUTS {
        rig.lose(output, is_silent);
    }
    rig.unconfirmed = rig.lost.clone();
}

/// Its feed stays as it was.
fn go_through_a_silence(rig: &mut Rig, seconds: f64) {
    silence_the_rack(rig, true);
    rig.run(seconds);
    silence_the_rack(rig, false);
    rig.run(0.5);
}

#[test]
fn what_one_feed_ran_over_behind_a_silent_rack_is_recorded_and_not_taken_from_the_next() {
    let mut rig = behind_a_rack(IN_TURN, &[], "watchdog_ms = 4000");
    rig.run(1.4);
    go_through_a_silence(&mut rig, 8.0);
    say_what_was_fed(&mut rig, 6.2);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-XV", 20), state(&rig)), (6.0, Complete));
    assert_eq!(last_interval(&rig), [12.2, 12.2]);
    assert_near(last_outputs(&rig)[FEED_RAN_OVER], 2.2, 0.01);
}

#[test]
fn after_a_blackout_a_person_says_whether_one_feed_ran_over_or_the_next_had_begun() {
    for (second_s, overrun_s) in [(0.0, Some(2.2)), (1.0, Some(1.2)), (2.2, None)] {
        let mut rig = started(IN_TURN, &[]);
        rig.run(2.0);
        rig.restart();
        rig.run(2.0);
        say_what_was_fed(&mut rig, 6.2);
        resume(&mut rig);
        assert_eq!((seconds_on(&mut rig, "K-XV", 5), state(&rig)), (0.0, Held));
        let (_, least, most) = doubt(&rig).unwrap();
        assert_eq!((least, most), (0.0, 2.2));
        say_what_was_fed(&mut rig, second_s);
        resume(&mut rig);
        assert_near(second_s + seconds_on(&mut rig, "K-XV", 20), 6.0, 0.01);
        assert_eq!(state(&rig), Complete);
        assert_eq!(last_outputs(&rig).get(FEED_RAN_OVER).copied(), overrun_s);
    }
}

#[test]
fn an_answer_that_is_a_little_short_does_not_repeat_a_later_feed() {
    let body = "IF State = Running THEN T(TRUE, T#12s); Done := T.Q;
        FEED := T.ET < T#4s; OPEN := NOT FEED AND T.ET < T#8s; Pump := T.ET >= T#8s AND NOT T.Q; END_IF;";
    let mut rig = started(body, &[]);
    rig.loses_saves = true;
    let mut third_s = seconds_on(&mut rig, "D-PUMP", 10);
    rig.loses_saves = false;
    rig.restart();
    rig.find("D-PUMP", 0.0);
    rig.run(1.0);
    for answer in [8.0 + third_s, 3.7, third_s] {
        assert!(doubt(&rig).is_some());
        say_what_was_fed(&mut rig, answer);
        resume(&mut rig);
        third_s += seconds_on(&mut rig, "D-PUMP", 10);
    }
    assert_eq!(state(&rig), Complete);
    assert_near(third_s, 4.0, 0.15);
}

#[test]
fn a_silent_rack_whose_watchdog_is_not_stated_may_have_fed_for_all_its_silence() {
    let body = "IF State = Running THEN T(TRUE, T#20s); Done := T.Q; FEED := NOT Done; END_IF;";
    for (keys, most_s) in [("", 13.0), ("watchdog_ms = 4000", 5.0)] {
        let mut rig = behind_a_rack(body, &[], keys);
        go_through_a_silence(&mut rig, 12.0);
        let (_, least, most) = doubt(&rig).unwrap();
        // It may have been dead for its timeout and two cycles by the time that this was noticed.
        assert_near(least, 0.8 - 0.4, 0.15);
        assert_near(most, most_s, 0.25);
        say_what_was_fed(&mut rig, most);
        resume(&mut rig);
        assert_near(most + seconds_on(&mut rig, "K-FEED", 30), 20.0, 0.01);
    }
}

#[test]
fn the_record_of_a_dose_that_is_aborted_behind_a_silent_rack_allows_for_what_it_may_yet_feed() {
    let body = "IF State = Running THEN T(TRUE, T#20s); Done := T.Q; FEED := NOT Done; END_IF;";
    for (keys, most_s) in [("", f64::INFINITY..=f64::INFINITY), ("watchdog_ms = 4000", 4.8..=5.2)] {
        for is_silent_first in [true, false] {
            let mut rig = behind_a_rack(body, &[], keys);
            silence_the_rack(&mut rig, is_silent_first);
            give(&mut rig, "K-BATCH.ABORT", 1.0, 0.1);
            assert_eq!(state(&rig), Aborted);
            silence_the_rack(&mut rig, true);
            rig.run(1.0);
            assert!(most_s.contains(&last_interval(&rig)[1]), "{:?}", last_interval(&rig));
        }
    }
}

const QUENCH: &str =
    "IF State = Running THEN T(TRUE, T#6s); Done := T.Q; FEED := NOT Done; END_IF;";

#[test]
fn a_quench_asks_nobody_after_a_silence_and_its_record_has_what_it_may_have_given_twice() {
    let mut rig = behind_a_rack("", &[("'abort'", QUENCH)], "watchdog_ms = 3000");
    rig.set("K-BATCH.ABORT", 1.0);
    let mut fed_s = seconds_on(&mut rig, "K-FEED", 2);
    // It stays open until the watchdog.
    fed_s += 3.0;
    go_through_a_silence(&mut rig, 8.0);
    assert!(state(&rig) == Held && doubt(&rig).is_none());
    rig.set("K-BATCH.ABORT", 1.0);
    fed_s += seconds_on(&mut rig, "K-FEED", 10);
    assert_eq!(state(&rig), Aborted);
    assert_near(fed_s, 9.0, 0.15);
    let [least, most] = last_interval(&rig);
    assert!(
        least == 5.6 && (fed_s - 1e-6..fed_s + 0.3).contains(&most),
        "{fed_s} s is {least} to {most}"
    );
}

#[test]
fn an_abort_ends_though_the_rack_never_confirms_the_end_of_its_quench() {
    let mut rig = behind_a_rack("", &[("'abort'", QUENCH)], "");
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    while rig.output("K-FEED") > 0.0 {
        rig.run(0.1);
    }
    silence_the_rack(&mut rig, true);
    rig.run(1.0);
    assert_eq!((state(&rig), last_interval(&rig)), (Aborted, [5.6, f64::INFINITY]));
}

#[test]
fn a_quench_asks_nobody_after_a_blackout_and_its_record_has_no_upper_end() {
    let mut rig = start(line_with("", &[("'abort'", QUENCH)], &[]));
    rig.set("K-BATCH.ABORT", 1.0);
    let mut fed_s = seconds_on(&mut rig, "K-FEED", 2);
    rig.loses_saves = true;
    fed_s += seconds_on(&mut rig, "K-FEED", 3);
    rig.loses_saves = false;
    rig.restart();
    rig.run(2.0);
    assert!(state(&rig) == Held && doubt(&rig).is_none());
    rig.set("K-BATCH.ABORT", 1.0);
    fed_s += seconds_on(&mut rig, "K-FEED", 10);
    assert!((9.0..=10.0).contains(&fed_s), "it has given {fed_s} s of 6");
    assert_eq!((state(&rig), last_interval(&rig)), (Aborted, [6.0, f64::INFINITY]));
}

/// Its phase can read the flow, and whether its pump is on.
fn metered(body: &str) -> Rig {
    let body = format!("IF State = Running THEN {body} END_IF;");
    let externals = "Flow AT \"FT\" : REAL; Turning AT \"D-PUMP\" : BOOL; Far AT";
    let source = program(&body, true).replace("Far AT", externals);
    let keys = keys_for(&body, "");
    let text = edited(&[UNIT, RECIPE].concat(), &[("P_KEYS", &keys), ("Q_KEYS", &keys)]);
    let mut rig = Rig::of(parse(&text, source));
    rig.set("K-R.START", 1.0);
    rig
}

/// For how long the feed is on in so many seconds, while its flow follows it.
fn seconds_flowing(rig: &mut Rig, seconds: u32) -> f64 {
    let mut cycles = 0;
    for _ in 0..seconds * 10 {
        rig.force("K-FT", if rig.output("K-FEED") > 0.0 { 50.0 } else { 0.0 });
        rig.run(0.1);
        cycles += u32::from(rig.output("K-FEED") > 0.0);
    }
    f64::from(cycles) / 10.0
}

const BY_A_READING: [&str; 6] = [
    "T(Flow > 20.0, T#30s); Done := T.Q; FEED := NOT Done;",
    "T(Flow > 20.0, T#30s); Done := T.Q; FEED := NOT Done; U(Flow < 20.0, T#2s); Failed := U.Q;",
    "T(TRUE, T#30s); Done := T.Q; FEED := NOT Done; U(Flow < 20.0, T#2s); Failed := U.Q;",
    "IF Flow > 20.0 THEN Since := Since + CYCLE_TIME(); END_IF; Done := Since >= T#30s; FEED := NOT Done;",
    "Out := Out + Flow * TO_REAL(CYCLE_TIME()); Done := Out >= 50.0 * TO_REAL(T#30s); FEED := NOT Done;",
    "Pump := TRUE; T(Turning, T#30s); Done := T.Q; FEED := Turning AND NOT Done;",
];

#[test]
fn after_a_blackout_a_dose_whose_timer_waits_for_its_flow_gives_just_the_rest() {
    for body in BY_A_READING {
        for (after_s, unsaved_s) in [(22, 0), (10, 12), (0, 12)] {
            let mut rig = metered(body);
            let mut on_s = seconds_flowing(&mut rig, after_s);
            rig.run(if after_s == 0 { 0.2 } else { 0.0 });
            rig.loses_saves = true;
            on_s += seconds_flowing(&mut rig, unsaved_s);
            rig.loses_saves = false;
            rig.restart();
            on_s += seconds_flowing(&mut rig, 1);
            give(&mut rig, "D-PUMP.TRIP", 0.0, 0.2);
            // If nothing was saved of its feed, the pump may have run alone, and that is asked too.
            for _ in 0..if after_s == 0 { 2 } else { 1 } {
                say_what_was_fed(&mut rig, on_s);
                resume(&mut rig);
                on_s += seconds_flowing(&mut rig, 60);
            }
            assert!((30.0..30.55).contains(&on_s), "{on_s} s after {after_s} with {body}");
            assert_eq!(state(&rig), Complete, "{body}");
        }
    }
}

#[test]
fn a_hold_starts_no_timer_again_that_waits_for_its_flow() {
    for body in BY_A_READING {
        let mut rig = metered(body);
        let mut on_s = seconds_flowing(&mut rig, 22);
        rig.set("K-BATCH.HOLD", 1.0);
        on_s += seconds_flowing(&mut rig, 5);
        resume(&mut rig);
        on_s += seconds_flowing(&mut rig, 60);
        assert!((30.0..30.35).contains(&on_s), "{on_s} s with {body}");
    }
}

#[test]
fn a_hold_starts_no_timer_of_a_feed_again_whatever_that_goes_by() {
    for (before, after) in [
        ("T(State = Running, T#8s);", ""),
        ("T(Flow > 20.0, T#8s);", ""),
        ("T(NOTE = 1.0, T#8s);", ""),
        ("", "T(FEED, T#8s);"),
    ] {
        let body = format!(
            "END_IF; {before} IF State = Running THEN FEED := NOT T.Q; Done := T.Q; END_IF; {after} IF FALSE THEN ;"
        );
        let (mut rig, mut on_s) = (metered(&format!("; {body}")), 0.0);
        for cycle in 0..300 {
            match cycle {
                50 => rig.set("K-BATCH.HOLD", 1.0),
                80 => resume(&mut rig),
                _ => {}
            }
            let is_on = rig.output("K-FEED") > 0.0;
            rig.force("K-FT", if is_on { 50.0 } else { 0.0 });
            rig.set("K-NOTE", is_on.into());
            rig.run(0.1);
            on_s += if is_on { 0.1 } else { 0.0 };
        }
        assert!((7.99..8.45).contains(&on_s), "{on_s} s with {before}{after}");
    }
}

#[test]
fn a_hold_that_the_phase_asks_for_starts_no_timer_again_that_waits_for_its_flow() {
    let mut rig = metered(&format!("{} Failed := KG > 90.0;", BY_A_READING[0]));
    let mut on_s = seconds_flowing(&mut rig, 22);
    for reading in [95.0, 50.0] {
        rig.force("K-KG", reading);
        on_s += seconds_flowing(&mut rig, 2);
    }
    resume(&mut rig);
    on_s += seconds_flowing(&mut rig, 60);
    assert!((30.0..30.35).contains(&on_s), "{on_s} s");
}

#[test]
fn a_flow_that_fails_by_itself_starts_its_timer_again_and_one_that_stays_away_is_noticed() {
    let mut rig = metered(&format!("{} Out := TO_REAL(T.ET);", BY_A_READING[1]));
    seconds_flowing(&mut rig, 10);
    rig.force("K-FT", 0.0);
    rig.run(0.5);
    seconds_flowing(&mut rig, 1);
    assert_near(rig.get("K-P.Out"), 900.0, 1.0);

    give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
    rig.force("K-FT", 0.0);
    resume(&mut rig);
    assert_near(seconds_on(&mut rig, "K-FEED", 10), 2.0, 0.25);
    assert!(state(&rig) == Held && has_held_for(&rig, "asked for a hold"));
}

#[test]
fn logic_that_counts_again_sees_the_present_unless_its_count_needs_the_past_and_can_always_fail() {
    for (count, seen) in [("T(TRUE, T#30s);", 80.0), ("T(Flow > 20.0, T#30s);", 50.0)] {
        let mut rig = metered(&format!("{count} FEED := NOT T.Q; Out := KG; Failed := KG > 90.0;"));
        rig.force("K-KG", 50.0);
        seconds_flowing(&mut rig, 5);
        rig.restart();
        seconds_flowing(&mut rig, 1);
        say_what_was_fed(&mut rig, 15.0);
        rig.force("K-KG", 80.0);
        resume(&mut rig);
        assert_eq!((seconds_flowing(&mut rig, 2), rig.get("K-P.Out")), (0.0, seen));
        rig.force("K-KG", 95.0);
        rig.run(0.2);
        assert!(has_held_for(&rig, "asked for a hold"));
    }
}

#[test]
fn what_one_feed_gives_while_the_line_has_no_holder_is_not_taken_from_the_next() {
    let body = "IF State = Running THEN T(TRUE, T#11s); FEED := T.ET < T#5s; Pump := T.ET >= T#5s AND NOT T.Q; Done := T.Q; END_IF;";
    for gap_s in [0.8, 2.5] {
        let mut rig = started(body, &[]);
        rig.run(3.8);
        rig.coast(gap_s);
        let mut pumped_s = seconds_on(&mut rig, "D-PUMP", 1);
        resume(&mut rig);
        pumped_s += seconds_on(&mut rig, "D-PUMP", 12);
        assert_near(pumped_s, 6.0, 0.11);
        assert_eq!(state(&rig), Complete);
    }
}

#[test]
fn a_rack_may_have_lost_its_power_before_its_silence_was_noticed() {
    let body = "IF State = Running THEN T(TRUE, T#9s); Done := T.Q; FEED := NOT Done; END_IF;";
    let mut rig = behind_a_rack(body, &[], "watchdog_ms = 3000");
    rig.run(2.0);
    let fed_s = 2.8 - 0.3;
    go_through_a_silence(&mut rig, 2.0);
    assert!(doubt(&rig).is_some());
    say_what_was_fed(&mut rig, fed_s);
    assert_eq!(last_outputs(&rig)[FED_AT_LEAST], fed_s);
    resume(&mut rig);
    assert_near(fed_s + seconds_on(&mut rig, "K-FEED", 10), 9.0, 0.01);
    assert_eq!((state(&rig), last_interval(&rig)), (Complete, [9.0, 9.0]));
}

#[test]
fn a_feed_that_ends_just_before_its_dead_rack_is_noticed_is_made_up() {
    let alone = "IF State = Running THEN T(TRUE, T#4s); Done := T.Q; FEED := NOT Done; END_IF;";
    for (body, second_s) in [(alone, 0.0), (IN_TURN, 6.0)] {
        for has_a_blackout in [false, true] {
            let mut rig = behind_a_rack(body, &[], "watchdog_ms = 3000");
            while rig.output("K-FEED") > 0.0 {
                rig.run(0.1);
            }
            go_through_a_silence(&mut rig, 4.0);
            if has_a_blackout {
                rig.restart();
                rig.run(2.0);
            }
            say_what_was_fed(&mut rig, 3.6);
            resume(&mut rig);
            let mut cycles = [0, 0];
            for _ in 0..150 {
                rig.run(0.1);
                cycles[0] += u32::from(rig.output("K-FEED") > 0.0);
                cycles[1] += u32::from(rig.output("K-XV") > 0.0);
            }
            assert_eq!(cycles.map(|it| f64::from(it) / 10.0), [0.4, second_s], "{body}");
            assert_eq!((state(&rig), last_interval(&rig)), (Complete, [4.0 + second_s; 2]));
        }
    }
}

#[test]
fn what_a_feed_ran_over_in_one_turn_is_taken_from_its_next() {
    let body = "IF State = Running THEN T(TRUE, T#12s); Done := T.Q;
        OPEN := T.ET >= T#4s AND T.ET < T#8s; FEED := NOT OPEN AND NOT Done; END_IF;";
    let mut rig = behind_a_rack(body, &[], "watchdog_ms = 4000");
    rig.run(1.4);
    go_through_a_silence(&mut rig, 8.0);
    say_what_was_fed(&mut rig, 6.2);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 10), state(&rig)), (0.0, Held));
    say_what_was_fed(&mut rig, 6.2);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 10), state(&rig)), (1.8, Complete));
    assert_eq!((last_interval(&rig), last_outputs(&rig).get(FEED_RAN_OVER)), ([12.0; 2], None));
}

#[test]
fn a_turn_that_cannot_be_shortened_waits_for_a_person_who_is_told_so() {
    let body = "IF State = Running THEN T(TRUE, T#12s); Done := T.Q;
        OPEN := T.ET >= T#4s AND NOT Done; FEED := T.ET < T#4s OR T.ET >= T#8s AND NOT Done; END_IF;";
    let mut rig = behind_a_rack(body, &[], "watchdog_ms = 4000");
    rig.run(1.4);
    go_through_a_silence(&mut rig, 8.0);
    say_what_was_fed(&mut rig, 6.2);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 10), state(&rig)), (0.0, Held));
    assert!(format!("{:?}", record(&rig)).contains("a resume gives it all"));
    say_what_was_fed(&mut rig, 6.2);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 10), state(&rig)), (4.0, Complete));
    assert_near(last_outputs(&rig)[FEED_RAN_OVER], 2.2, 0.01);
}

#[test]
fn a_carrier_that_an_answer_makes_long_holds_its_batch_as_it_ends() {
    let body = "IF State = Running THEN T(TRUE, T#11s); Done := T.Q;
        FEED := NOT Done; OPEN := T.ET >= T#3s AND T.ET < T#8s; END_IF;";
    let mut rig = behind_a_rack(body, &[], "watchdog_ms = 4000");
    rig.run(1.2);
    go_through_a_silence(&mut rig, 2.5);
    say_what_was_fed(&mut rig, 4.3);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-XV", 20), state(&rig)), (5.0, Held));
    assert!(has_held_for(&rig, "K-FEED may have overrun by up to 1.3"));
}

#[test]
fn a_hold_repeats_no_dose_whose_logic_resets_its_own_count() {
    const COUNT: &str = "IF Flow > 20.0 THEN Since := Since + CYCLE_TIME(); END_IF;";
    const END: &str = "Done := Since >= T#30s; FEED := NOT Done;";
    const RESET: &str = "IF Flow <= 20.0 THEN Since := T#0s;";
    // What follows an `END_IF` of its own stands outside the test of `State`, so a paused scan reaches it.
    let bodies = [
        format!("{COUNT} {END} END_IF; {RESET}"),
        format!("{COUNT} {RESET} END_IF; {END}"),
        format!("{COUNT} {END} ELSE Since := T#0s;"),
        format!("Since := SEL(Flow > 20.0, T#0s, Since + CYCLE_TIME()); {END}"),
        "Out := (Out + TO_REAL(CYCLE_TIME())) * TO_REAL(Flow > 20.0); Done := Out >= 30000.0; FEED := NOT Done;".into(),
        "IF Flow <= 20.0 THEN Since := TIME(); END_IF; Done := TIME() - Since >= T#30s; FEED := NOT Done;".into(),
    ];
    for (body, lag) in bodies.iter().flat_map(|body| [(body, 0), (body, 7)]) {
        let (mut rig, mut pipe) = (metered(body), VecDeque::from(vec![false; lag]));
        let mut cycles = 0;
        for cycle in 0..700 {
            match cycle {
                220 => rig.set("K-BATCH.HOLD", 1.0),
                270 => resume(&mut rig),
                _ => {}
            }
            pipe.push_back(rig.output("K-FEED") > 0.0);
            rig.force("K-FT", if pipe.pop_front() == Some(true) { 50.0 } else { 0.0 });
            rig.run(0.1);
            cycles += usize::from(rig.output("K-FEED") > 0.0);
        }
        // It cannot count what its meter has yet to show, at either opening.
        assert!((300..=303 + 2 * lag).contains(&cycles), "{cycles} cycles, {lag} late: {body}");
        assert_eq!(state(&rig), Complete);
    }
}

#[test]
fn a_count_that_a_hold_has_not_reset_is_reset_when_its_flow_fails_by_itself() {
    let mut rig = metered(
        "Since := SEL(Flow > 20.0, T#0s, Since + CYCLE_TIME()); Done := Since >= T#30s; FEED := NOT Done;",
    );
    seconds_flowing(&mut rig, 10);
    rig.force("K-FT", 0.0);
    rig.run(0.5);
    assert_near(seconds_flowing(&mut rig, 60), 30.0, 0.25);
}
