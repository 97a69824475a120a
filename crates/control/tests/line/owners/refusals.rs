//! A file with one reading needs no edit. For any other, the refusal names the edit.

use super::*;

const TIMED: &str = "T(TRUE, T#4s); Done := T.Q;";
const FAR_FOLLOWER: (&str, &str) =
    ("name = \"FAR\"", "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0, follows = 'K-NOTE' }]");

const STIRS_IN_EACH_STATE: &str =
    "CASE State OF Running: Pump := TRUE; Held: Pump := TRUE; END_CASE;";

type Edits<'a> = &'a [(&'a str, &'a str)];

/// P has these keys and this body, and Q does nothing.
fn check(keys: &str, body: &str, edits: &[(&str, &str)]) -> Result<Line, String> {
    let own_file = ("name = \"Q\", file = \"k.st\"", "name = 'Q', file = 'q.st'");
    let keys = if keys.is_empty() { String::new() } else { format!(", {keys}") };
    let text =
        edited(&[UNIT, RECIPE].concat(), &[&[own_file, (", P_KEYS", &keys)], edits].concat());
    try_parse(&text, &[("k.st", &program(body, true)), ("q.st", &program("", true))])
}

#[test]
fn a_phase_owns_and_is_timed_by_what_it_assigns_directly() {
    let line = check("", &format!("{TIMED} FEED := TRUE; Pump := TRUE;"), &[]).unwrap();
    let equipment = &line.batch_units[0].phases[0].equipment;
    let direct = ["K-FEED", "D-PUMP"].map(|tag| line.actuator_named(tag).unwrap()).into();
    assert_eq!([&equipment.owns, &equipment.clock], [&direct; 2]);
    for body in [TIMED, "Mode := 1; Sp := 9.0;", "NOTE := 1.0;"] {
        check("", body, &[]).unwrap();
    }
}

#[test]
fn each_refusal_names_its_edit() {
    let gate = |value: &str| {
        format!("calculations = [{{ name = 'GATE', value = '{value}', span = [0, 1] }}]\nphases")
    };
    let (both, by_open) = (gate("MAX(P.On, Q.On)"), gate("1 - OPEN"));
    let gated = ("\"YV\",", "'YV', follows = 'GATE',");
    let holds = ("{ name = \"FEED\", safe = 0 }", "{ name = 'FEED', safe = 'hold' }");
    let timed_loop = format!("{TIMED} Mode := 1;");
    let cases: [(&str, &str, Edits<'_>, &str); 19] = [
        ("", "Sp := 9.0;", &[], r#"write owns = ["FV"]"#),
        ("", "OPEN := TRUE; FEED := TRUE;", &[], r#"write owns = ["FEED", "XV"]"#),
        ("", "On := TRUE;", &[FOLLOWS_ON], r#"write leaves = ["YV"]"#),
        ("leaves = ['YV']", "On := TRUE;", &[FOLLOWS_ON], "declare `On` with `:=`"),
        ("owns = []", "FEED := TRUE;", &[], r#"write owns = ["FEED"]"#),
        ("", &timed_loop, &[], r#"write clock = ["FV"]"#),
        ("clock = ['XV']", "", &[], "add it to `owns`"),
        ("clock = ['FEED']", "FEED := TRUE;", &[holds], "give it a number for `safe`"),
        ("", "FEED := State = Aborting;", &[], r#"a phase of its own that has on = ["abort"]"#),
        ("", "CASE State OF Holding: FEED := TRUE; END_CASE;", &[], r#"on = ["hold"]"#),
        ("", STIRS_IN_EACH_STATE, &[], "write through_hold = true"),
        ("", "NOTE := 1.0;", &[FAR_FOLLOWER], r#"write leaves = ["FAR-FV"]"#),
        ("leaves = ['D-PUMP']", "Pump := TRUE;", &[], "give it an interlock on K-P.STATE"),
        ("leaves = ['FEED']", "FEED := TRUE;", &[], "move it from `leaves` to `owns`"),
        ("owns = ['XV'], leaves = ['XV']", "", &[], "both owns and leaves"),
        ("on = ['pause']", "", &[], r#"write "hold", "stop" or "abort""#),
        ("on = ['hold']", "", &[], "is a step of a recipe too"),
        (
            "owns = ['YV']",
            "",
            &[gated, ("phases", &both), ("Q_KEYS", "owns = ['YV']")],
            "two of its owners",
        ),
        (
            "owns = ['XV'], leaves = ['YV']",
            "OPEN := TRUE;",
            &[gated, ("phases", &by_open)],
            "give each a point of its own",
        ),
    ];
    for (keys, body, edits, words) in cases {
        let refusal = check(keys, body, edits).err().unwrap_or_default();
        assert!(refusal.contains(words), "{keys} {body}: {refusal}");
    }
}

#[test]
fn logic_that_is_kept_for_a_hold_or_a_resume_is_refused_however_it_is_written() {
    let (moved, waits) = (r#"on = ["hold"]"#, "wait or flush while it is `Running`");
    for (keys, body, words) in [
        ("", "FEED := State = Held;", moved),
        ("", "FEED := State <> Running AND KG > 60.0;", moved),
        ("", "FEED := KG > 60.0 OR State = Held;", moved),
        ("", "IF State = Held OR KG > 60.0 THEN Pump := TRUE; END_IF;", moved),
        (
            "",
            "CASE State OF Starting, Restarting: ; Running: ; ELSE Pump := TRUE; END_CASE;",
            moved,
        ),
        ("", "Once := State = Held; Pump := Once;", moved),
        ("", "IF State = Running THEN N := KG; ELSE N := ODD; END_IF; Man := N + 1.0;", moved),
        ("", "Man := SEL(State = Held, KG, ODD);", moved),
        ("", "FEED := TRUE; IF State = Running THEN FEED := KG < 60.0; END_IF;", moved),
        ("", "Pump := Done;", moved),
        (
            "",
            "CASE State OF Running, Held: FEED := KG > 60.0; END_CASE;",
            "write through_hold = true",
        ),
        (
            "",
            "IF State = Running THEN Out := 0.0; ELSE Out := Out + 1.0; END_IF; Pump := Out > 50.0;",
            moved,
        ),
        ("", "IF ODD = 3.0 OR State = Held AND KG > 60.0 THEN Pump := TRUE; END_IF;", moved),
        ("", "FEED := State = Held AND KG > 60.0 OR ODD = 3.0;", moved),
        ("", "IF State = Held THEN NOTE := 1.0; END_IF;", moved),
        ("owns = ['FV']", "IF State = Running THEN Sp := 90.0; ELSE Sp := 25.0; END_IF;", moved),
        ("owns = ['YV']", "On := State = Held;", moved),
        ("leaves = ['XV']", "OPEN := State = Held;", moved),
        (
            "leaves = ['XV']",
            "IF State = Running THEN OPEN := TRUE; ELSE OPEN := FALSE; END_IF;",
            "`.STATE`",
        ),
        ("through_hold = false", "Pump := State = Held;", moved),
        ("through_hold = true", "Pump := TRUE; FEED := State <> Held;", moved),
        ("", "IF State = Starting OR State = Restarting THEN Done := KG < 60.0; END_IF;", waits),
        ("", "CASE State OF Restarting: T(TRUE, T#2s); Done := T.Q; END_CASE;", waits),
        ("through_hold = true", "FEED := State = Restarting;", waits),
    ] {
        let edits = if keys.contains("YV") { &[FOLLOWS_ON][..] } else { &[] };
        let refusal = check(keys, body, edits).err().unwrap_or_default();
        assert!(refusal.contains(words) && refusal.contains("(k.st:"), "{keys} {body}: {refusal}");
    }
}

#[test]
fn logic_that_asks_nothing_of_a_hold_but_rest_needs_no_edit() {
    for (keys, body) in [
        ("", "FEED := State = Running AND KG < 60.0; Pump := State <> Held;"),
        (
            "",
            "CASE State OF Running: FEED := TRUE; ELSE FEED := FALSE; Pump := FALSE; Mode := 0; END_CASE;",
        ),
        ("", "T(State <> Starting, T#6s); FEED := NOT T.Q; Done := T.Q OR State <> Running;"),
        ("", "IF State = Running THEN T(TRUE, T#6s); Done := T.Q; END_IF; FEED := NOT T.Q;"),
        (
            "",
            "IF State = Starting THEN Out := KG; Done := KG > 5.0; END_IF; FEED := KG - Out < 9.0;",
        ),
        ("", "IF State <> Starting THEN Done := KG > 60.0; END_IF; FEED := NOT Done;"),
        ("", "IF State = Restarting THEN Pump := TRUE; Once := TRUE; END_IF;"),
        (
            "through_hold = false",
            "IF KG > 1.0 THEN IF State = Held AND KG > 9.0 THEN Report := TRUE; END_IF; Pump := TRUE; END_IF;",
        ),
        ("", "IF State = Running THEN Once := TRUE; END_IF; Pump := Once;"),
        ("", "Pump := Once; IF State = Running THEN Once := TRUE; END_IF;"),
        (
            "",
            "IF State = Restarting THEN Once := TRUE; END_IF; Once := Once AND KG > 60.0; FEED := NOT Once;",
        ),
        ("", "On := State = Held; Report := On; Failed := On;"),
        (
            "through_hold = true",
            "CASE State OF Running: Pump := TRUE; ELSE Pump := FALSE; END_CASE;",
        ),
        ("through_hold = true", STIRS_IN_EACH_STATE),
        ("through_hold = false", STIRS_IN_EACH_STATE),
    ] {
        check(keys, body, &[]).unwrap_or_else(|refusal| panic!("{body}: {refusal}"));
    }
}

#[test]
fn a_left_motor_with_an_interlock_on_its_phase_is_taken_and_stops_at_an_abort() {
    let interlock = ("\"K-ODD = 2\"", "'K-P.STATE > 6'");
    let mut rig =
        start(check("leaves = ['D-PUMP']", "Pump := State = Running;", &[interlock]).unwrap());
    give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
    give(&mut rig, "K-BATCH.ABORT", 1.0, 0.2);
    assert_eq!(rig.output("D-PUMP"), 0.0);
}

#[test]
fn units_share_nothing_for_which_one_could_not_wait() {
    let other = "[[unit]]\nname = 'L'\ngateways = ['g1']\nrecipes = [{ name = 'R', steps = [{ name = 'P' }] }]
        phases = [{ name = 'P', file = 'l.st', owns = ['D-PUMP'] }]\n[[unit]]\nname = \"K\"";
    let theirs = "PROGRAM P VAR_EXTERNAL Note AT \"K-NOTE\" : REAL; END_VAR Note := 1.0; Done := Done; END_PROGRAM";
    for (edit, body, words) in [
        (("Q_KEYS", "owns = ['D-PUMP'], on = ['abort']"), "", "cannot wait"),
        (
            ("recipes = [{ name = \"R\"", "owns = ['D-PUMP']\nrecipes = [{ name = 'R'"),
            "",
            "no batch can have it throughout",
        ),
        (("Q_KEYS", "Q_KEYS"), "Pump := TRUE;", r#"write owns = ["D-PUMP"]"#),
        (("Q_KEYS", "Q_KEYS"), "NOTE := 2.0;", "both assign to K-NOTE"),
    ] {
        let text = edited(&[UNIT, RECIPE].concat(), &[edit, ("[[unit]]\nname = \"K\"", other)]);
        let sources = [("k.st", &*program(body, true)), ("l.st", theirs)];
        let refusal = try_parse(&text, &sources).err().unwrap_or_default();
        assert!(refusal.contains(words), "{words}: {refusal}");
    }
}

#[test]
fn a_valve_that_a_sensor_can_open_is_warned_of_unless_it_is_left() {
    let gate = "calculations = [{ name = 'GATE', value = 'SEL(KG > 90, NOTE, 1)', span = [0, 1] }]\nphases";
    let edits = [("\"YV\",", "'YV', follows = 'GATE',"), ("phases", gate)];
    let warnings = check("owns = ['YV']", "NOTE := 1.0;", &edits).unwrap().ownership_warnings();
    assert!(
        matches!(&warnings[..], [it] if it.contains("K-YV stays at 0%") && it.contains("`leaves`"))
    );
    assert_eq!(
        check("leaves = ['YV']", "NOTE := 1.0;", &edits).unwrap().ownership_warnings(),
        [""; 0]
    );
}

#[test]
fn the_check_says_what_each_actuator_does() {
    let keys = "owns = ['D-PUMP'], leaves = ['XV'], through_hold = true";
    let quench = ("Q_KEYS", "owns = ['FEED'], on = ['abort']");
    let line = check(keys, "Pump := TRUE; OPEN := TRUE;", &[quench]).unwrap();
    let rows = line.conduct().into_iter();
    let rows = rows.map(|it| [it.actuator, it.in_a_hold, it.in_an_abort, it.at_a_steps_end]);
    assert_eq!(
        Vec::from_iter(rows),
        [
            ["D-PUMP", "as K-P says", "as K-P says, then 0%", "0%"],
            ["K-FEED", "0%", "as K-Q says, then 0%", "0%"],
            ["K-XV", "goes on", "goes on", "goes on"],
        ]
    );
}

#[test]
fn the_check_says_no_more_goes_on_than_does() {
    let interlock = ("\"K-ODD = 2\"", "'K-P.STATE > 6'");
    let cases: [(_, Edits<'_>, _); 4] = [
        ("through_hold = true", &[], ["as K-P says", "0%", "goes on until the batch ends"]),
        (
            "",
            &[("Q_KEYS", "owns = ['D-PUMP']")],
            ["0%", "0%", "goes on after K-P, and otherwise 0%"],
        ),
        (
            "on = ['hold']",
            &[("{ name = \"P\" }", "{ name = 'Q' }")],
            ["as K-P says, then 0%", "0%", "0%"],
        ),
        ("leaves = ['D-PUMP']", &[interlock], ["as its interlocks say"; 3]),
    ];
    for (keys, edits, words) in cases {
        let row = check(keys, "Pump := TRUE;", edits).unwrap().conduct().remove(0);
        assert_eq!([row.in_a_hold, row.in_an_abort, row.at_a_steps_end], words, "{keys}");
    }
}

#[test]
fn a_holds_phase_must_own_what_it_moves_though_its_unit_does() {
    let edits = [("{ name = \"P\" }", "{ name = 'Q' }"), ("recipes =", "owns = ['FV']\nrecipes =")];
    let refusal = check("on = ['hold']", "Sp := 9.0;", &edits).err().unwrap_or_default();
    assert!(refusal.contains(r#"write owns = ["FV"]"#), "{refusal}");
}

#[test]
fn a_valve_that_goes_by_a_steps_output_has_no_other_owner() {
    let edits = [FOLLOWS_ON, ("Q_KEYS", "owns = ['YV'], on = ['hold']")];
    let refusal = check("owns = ['YV']", "On := TRUE;", &edits).err().unwrap_or_default();
    assert!(refusal.contains("would still move it while phase Q has it"), "{refusal}");
}

#[test]
fn two_feeds_on_different_devices_cannot_share_a_clock() {
    let racks = "[[modbus]]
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
        outputs = [{ tag = 'K-XV', table = 'coil', address = 0 }]";
    let body = "IF State = Running THEN T(TRUE, T#15s); Done := T.Q; FEED := NOT Done; OPEN := NOT Done; END_IF;";
    let keys = keys_for(body, "");
    let text =
        edited(&[UNIT, RECIPE, "\n", racks].concat(), &[("P_KEYS", &keys), ("Q_KEYS", &keys)]);
    let refusal = try_parse(&text, &[("k.st", &program(body, true))]).unwrap_err();
    assert!(refusal.contains("one could run on alone"), "{refusal}");
    assert!(refusal.contains("give each feed a phase of its own"), "{refusal}");
}
