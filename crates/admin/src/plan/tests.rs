use baton_model::Contents;

use super::*;

const TANKS: &str = r#"
name = "tanks"
copy = [
  { name = "a", address = "127.21.0.1" },
  { name = "b", address = "127.21.0.2" },
  { name = "c", address = "127.21.0.3" },
]
gateway = [
  { name = "g1", address = "127.21.0.4", simulate = true },
  { name = "g2", address = "127.21.0.5", simulate = true },
]
timing = { lease_ms = 1500, hold_ms = 3000 }

[[unit]]
name = "T{1..6}"
gateways = ["g1", "g2"]
points = [{ name = "RCP{1..3}", span = [0, 100], initial = 50 }]
sensors = [{ name = "TEMP", unit = "degC", span = [20, 120] }]
actuators = [{ name = "HEATER", safe = 0, rest = 40 }, { name = "PUMP", safe = 0 }]
loops = [{ name = "TIC", pv = "TEMP", actuator = "HEATER", setpoint = 60, gain = 2, integral_s = 4 }]
motors = [{ actuator = "PUMP", interlocks = ["TEMP > 85"] }]
"#;

/// Every tank is at 60 degrees and at rest, except that T2 is at 70, as an operator asked, and pumps.
fn value_of(line: &Line, name: &str) -> Value {
    let initial = line.catalog.initial(line.catalog.find(name).unwrap());
    let (number, is_saved) = match (name, name.split_once('-').unwrap().1) {
        ("T2-TIC.SP", _) => (70.0, true),
        ("T2-PUMP.CMD", _) => (1.0, true),
        ("T2-PUMP.STATE", _) => (1.0, false),
        ("T2-TEMP", _) => (70.0, false),
        ("T2-TIC.OUT", _) => (50.0, false),
        (_, "TEMP") => (60.0, false),
        (_, "TIC.OUT") => (40.0, false),
        _ => (initial, false),
    };
    Value { number, is_saved }
}

/// The plan for the file with each of these pieces replaced.
fn plan(edits: &[(&str, &str)]) -> Plan {
    let edit = |text: String, &(from, to): &(&str, &str)| {
        assert!(text.contains(from), "{from}");
        text.replace(from, to)
    };
    let texts = [TANKS.to_owned(), edits.iter().fold(TANKS.to_owned(), edit)];
    let [old, new] = texts.map(|text| Line::parse("tanks.toml", &text).unwrap());
    let plan = Plan::between(&old, &new);
    let names = plan.points_to_read(&old, &new).into_iter();
    let live = names.map(|name| (name.to_owned(), value_of(&old, name))).collect();
    plan.with_values(&old, &new, &live)
}

#[test]
fn comments_and_the_order_of_a_file_change_nothing() {
    let heater = r#"{ name = "HEATER", safe = 0, rest = 40 }"#;
    let swapped = (
        &*format!(r#"{heater}, {{ name = "PUMP", safe = 0 }}"#),
        &*format!(r#"{{ name = "PUMP", safe = 0 }}, {heater}"#),
    );
    assert_eq!(plan(&[swapped, ("[[unit]]", "# Tanks.\n[[unit]]")]), Plan::default());
}

#[test]
fn one_edit_to_many_units_reads_as_one_change_in_the_files_own_words() {
    let summary = plan(&[("gain = 2,", "gain = 3, derivative_s = 0.5,")]).summary();
    let expected =
        "change loop T1-TIC, T2-TIC … T6-TIC (6 in all): derivative_s none → 0.5; gain 2 → 3";
    assert_eq!(summary, [expected]);
}

#[test]
fn a_new_unit_adds_its_things_and_leaves_the_others_alone() {
    let plan = plan(&[("T{1..6}", "T{1..7}")]);
    let expected = [
        "add point T7-RCP1, T7-RCP2, T7-RCP3",
        "add sensor T7-TEMP",
        "add actuator T7-HEATER, T7-PUMP",
        "add loop T7-TIC",
        "add motor T7-PUMP",
    ];
    assert_eq!(plan.summary(), expected);
    assert_eq!((plan.moves, plan.unmeasured), (vec![], vec!["T7-TEMP".to_owned()]));
}

#[test]
fn a_saved_setpoint_wins_and_one_that_nobody_has_written_follows_the_file() {
    let text = plan(&[("setpoint = 60", "setpoint = 65")]).to_string();
    assert!(text.contains("T2-TIC.SP stays 70, although the file says 65"), "{text}");
    assert!(text.contains("T1-TIC.SP goes from 60 to 65"), "{text}");
}

#[test]
fn a_saved_value_outside_its_new_span_is_pointed_out() {
    let settings = plan(&[("setpoint = 60", "setpoint = 60, setpoint_limits = [50, 66]")]).settings;
    let (point, outcome) = ("T2-TIC.SP".into(), Outcome::Limited);
    assert_eq!(settings, [Setting { point, file: 60.0, now: 70.0, then: 66.0, outcome }]);
}

#[test]
fn a_tighter_limit_or_interlock_names_just_the_outputs_that_it_would_move() {
    let plan =
        plan(&[("gain = 2,", "gain = 2, output_limits = [0, 45],"), ("TEMP > 85", "TEMP > 65")]);
    let moves: Vec<_> = plan.moves.iter().map(Move::to_string).collect();
    assert_eq!(moves, ["T2-HEATER 50.0% → 45.0%", "T2-PUMP 100.0% → 0.0%"]);
}

#[test]
fn a_new_gain_moves_nothing_but_a_new_setpoint_moves_the_loops_that_follow_the_file() {
    assert_eq!(plan(&[("gain = 2,", "gain = 9,")]).moves, []);
    let moved: Vec<_> = plan(&[("setpoint = 60", "setpoint = 65")])
        .moves
        .into_iter()
        .map(|it| it.actuator)
        .collect();
    assert_eq!(moved, ["T1-HEATER", "T3-HEATER", "T5-HEATER", "T4-HEATER", "T6-HEATER"]);
}

#[test]
fn a_file_cannot_start_a_motor_that_is_there_already() {
    let plan = plan(&[(r#"actuator = "PUMP","#, r#"actuator = "PUMP", command = "run","#)]);
    assert!(plan.to_string().contains("T1-PUMP.CMD stays 0, although the file says 1"), "{plan}");
    assert_eq!(plan.moves, []);
}

#[test]
fn a_loop_that_turns_round_is_reset_and_one_that_is_only_retuned_is_not() {
    assert_eq!(plan(&[("gain = 2,", "gain = 2, direct = true,")]).resets[0].names.len(), 6);
    assert_eq!(plan(&[("gain = 2,", "gain = 3, output_limits = [0, 90],")]).resets, []);
}

#[test]
fn the_lease_cannot_change_while_the_line_runs_but_the_hold_can() {
    let obstacles = plan(&[("lease_ms = 1500", "lease_ms = 1200")]).obstacles;
    assert!(matches!(&obstacles[..], [one] if one.starts_with("lease_ms cannot")), "{obstacles:?}");
    assert_eq!(plan(&[("hold_ms = 3000", "hold_ms = 4000")]).obstacles, [""; 0]);
}

#[test]
fn an_actuator_cannot_change_gateway_in_one_revision() {
    let obstacles = plan(&[(r#"["g1", "g2"]"#, r#"["g1", "g2", "g2"]"#)]).obstacles;
    assert!(obstacles.iter().all(|it| it.contains("apply one revision that removes")));
    assert!(obstacles.concat().contains("T3-HEATER"), "{obstacles:?}");
}

#[test]
fn a_register_that_moves_is_found_under_any_name() {
    let with = |tag: &str, gateway: &str| {
        let text = format!(
            "{TANKS}[[unit]]\nname = 'X'\ngateways = ['{gateway}']\nactuators = [{{ name = '{tag}', safe = 0 }}]\n\
             [[modbus]]\nname = '{tag}'\ngateway = '{gateway}'\naddress = '127.21.0.9'\n\
             outputs = [{{ tag = 'X-{tag}', table = 'coil', address = 7 }}]"
        );
        let gateways = "gateway = [{ name = 'g3', address = '127.21.0.6' }, { name = 'g4', address = '127.21.0.7' },";
        let text = text.replace("gateway = [", gateways);
        let idle = if gateway == "g3" { "'127.21.0.7' }" } else { "'127.21.0.6' }" };
        Line::parse("tanks.toml", &text.replace(idle, &idle.replace(" }", ", simulate = true }")))
            .unwrap()
    };
    assert_eq!(Plan::between(&with("A", "g3"), &with("B", "g3")).obstacles, [""; 0]);
    assert!(
        Plan::between(&with("A", "g3"), &with("B", "g4")).obstacles[0]
            .starts_with("X-B would move")
    );
}

#[test]
fn a_point_that_returns_is_pointed_out() {
    let first = Line::parse("tanks.toml", TANKS).unwrap();
    let mut contents = first.next();
    contents.files.insert(Contents::LINE_FILE.into(), TANKS.replace("RCP{1..3}", "RCP{1..2}"));
    let second = Line::draft("tanks.toml", &contents).unwrap();
    let third = Line::parse("tanks.toml", &TANKS.replace("RCP{1..3}", "RCP{1..4}")).unwrap();
    let expected: Vec<_> = (1..=6).map(|tank| format!("T{tank}-RCP3")).collect();
    assert_eq!(Plan::between(&second, &third).returning, expected);
}

#[test]
fn another_lines_file_gets_one_message() {
    let plan = plan(&[(r#""tanks""#, r#""silos""#), ("lease_ms = 1500", "lease_ms = 1200")]);
    assert_eq!(plan.obstacles, ["the file is for silos, and not for tanks"]);
}

#[test]
fn a_changed_program_shows_which_variables_do_not_carry_over() {
    let text =
        format!("{TANKS}programs = [{{ name = 'P', file = 'p.st' }}]").replace("{1..6}", "1");
    let [old, new] =
        ["Kept, Retyped, Gone : INT;", "Added, Kept : INT; Retyped : REAL;"].map(|it| {
            let files = [("p.st".into(), format!("PROGRAM P VAR {it} END_VAR END_PROGRAM"))];
            Line::parse_with("tanks.toml", &text, files.into()).unwrap()
        });
    let plan = Plan::between(&old, &new);
    assert_eq!(Vec::from_iter(plan.names(Verb::Change, Kind::Program)), ["T1-P"]);
    let names: Vec<_> = plan.resets.iter().map(|it| it.names.join(" ")).collect();
    assert_eq!(names, ["T1-P.Added", "T1-P.Retyped", "T1-P.Gone"]);
}
