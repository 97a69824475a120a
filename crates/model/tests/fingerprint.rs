//! Nodes whose files could give different outputs do not talk. Others do.

use baton_model::Line;

const FILE: &str = r#"name = "test"
takeover = "fence"
copy = [
  { name = "a", address = "127.0.0.1" },
  { name = "b", address = "127.0.0.2" },
  { name = "c", address = "127.0.0.3" },
]
gateway = [{ name = "g1", address = "127.0.0.4" }]
[[unit]]
name = "T1"
gateways = ["g1"]
points = [{ name = "NOTE", span = [0, 11], initial = 7 }, { name = "HAND", span = [0, 12], initial = 8 }]
sensors = [
  { name = "LT", unit = "m", span = [0, 200], simulate = { start = 100 } },
  { name = "PT", span = [0, 50] },
]
actuators = [
  { name = "LV", safe = 0 },
  { name = "M", safe = 0 },
  { name = "HV", safe = 10, follows = "HAND" },
  { name = "DP", safe = 0, rest = 1, actions = true, interlocks = ["LT > 170"] },
]
loops = [{ name = "LIC", pv = "LT", actuator = "LV", setpoint = 90, gain = 2, direct = true, output_limits = [0, 95] }]
motors = [{ actuator = "M", interlocks = ["LT < 5", "PAH.ACTIVE = 1"] }]
alarms = [
  { name = "LAH", when = "LT > 150", text = "High level" },
  { name = "PAH", when = "PT > 40", text = "High pressure", unless = "LAL.ACTIVE = 1" },
  { name = "LAL", when = "LT < 20", text = "Low level" },
]
"#;

fn is_same((from, to): (&str, &str)) -> bool {
    assert!(FILE.contains(from), "the file has no `{from}`");
    let of = |text: &str| Line::parse("line.toml", text).unwrap().fingerprint();
    of(FILE) == of(&FILE.replacen(from, to, 1))
}

#[test]
fn whatever_can_change_an_output_changes_the_fingerprint() {
    for edit in [
        ("direct = true", "direct = false"),
        ("[0, 95]", "[0, 90]"),
        ("gain = 2", "gain = 3"),
        ("setpoint = 90", "setpoint = 91"),
        ("[0, 200]", "[0, 300]"),
        ("\"LT < 5\", ", ""),
        ("LT < 5", "LT < 6"),
        ("LT > 170", "LT > 171"),
        ("safe = 10", "safe = 20"),
        ("rest = 1", "rest = 2"),
        ("[0, 12]", "[0, 13]"),
        ("initial = 8", "initial = 9"),
        // An interlock reads this alarm, which reads the next.
        ("PT > 40", "PT > 41"),
        ("LT < 20", "LT < 21"),
    ] {
        assert!(!is_same(edit), "{edit:?}");
    }
}

#[test]
fn what_moves_nothing_can_be_changed_one_node_at_a_time() {
    for edit in [
        ("127.0.0.2", "10.0.0.2"),
        ("\"fence\"", "\"wait\""),
        ("LT > 150", "LT > 160"),
        ("High pressure", "Pressure is high"),
        ("LT < 5", "LT  <  5.0"),
        ("unit = \"m\"", "unit = \"metres\""),
        ("start = 100", "start = 50"),
        ("[0, 11], initial = 7", "[0, 20], initial = 9"),
    ] {
        assert!(is_same(edit), "{edit:?}");
    }
}

#[test]
fn what_can_be_changed_one_node_at_a_time_shows_in_the_digest_of_each_node_that_uses_it() {
    let of = |text: &str| Line::parse("line.toml", text).unwrap().digests();
    for (from, to, reaches_copies, reaches_gateways) in [
        ("LT > 150", "LT > 160", true, false),
        ("High pressure", "Pressure is high", true, false),
        ("\"High level\"", "\"High level\", priority = \"high\"", true, false),
        ("\"fence\"", "\"wait\"", true, true),
        ("unit = \"m\"", "unit = \"metres\"", true, true),
        ("[0, 11]", "[0, 20]", true, true),
        ("initial = 7", "initial = 9", true, true),
        ("127.0.0.2", "10.0.0.2", false, false),
        ("LT > 150", "LT  >  150.0", false, false),
    ] {
        let (old, new) = (of(FILE), of(&FILE.replacen(from, to, 1)));
        let differs = (old.of_copy != new.of_copy, old.of_gateway != new.of_gateway);
        assert_eq!(differs, (reaches_copies, reaches_gateways), "{to}");
    }
}

#[test]
fn a_value_that_was_saved_under_other_rules_comes_to_one_that_the_point_takes() {
    let catalog = Line::parse("line.toml", FILE).unwrap().catalog;
    for (name, saved, used) in [
        ("T1-NOTE", 15.0, 11.0),
        ("T1-NOTE", 0.4, 0.4),
        ("T1-M.CMD", 0.4, 0.0),
        ("T1-M.CMD", 1.0, 1.0),
        // It has no `auto`.
        ("T1-M.CMD", 2.0, 0.0),
        ("T1-M.TRIP", 0.4, 1.0),
    ] {
        assert_eq!(catalog.as_used(catalog.find(name).unwrap(), saved), used, "{name}");
    }
}
