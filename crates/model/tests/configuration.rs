//! What a line's file may say, and what its author is told about a mistake.

use baton_model::{ConfigError, Line, PointKind, example};

const VALID: &str = r#"name = "test"
copy = [
  { name = "a", address = "127.0.0.1" },
  { name = "b", address = "127.0.0.2" },
  { name = "c", address = "127.0.0.3" },
]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }, { simulate = true, name = "g2", address = "127.0.0.5" }]
[timing]
lease_ms = 1500
[[unit]]
name = "T{1..3}"
gateways = ["g1", "g2"]
points = [{ name = "P{08..12}", span = [0, 100] }]
sensors = [{ name = "FT1", unit = "L/min", span = [0, 200] }, { name = "TE{1..9}", span = [0, 1] }]
actuators = [{ name = "FV1", safe = 0 }, { name = "FV2", safe = "hold" }]
loops = [
  { name = "FIC1", pv = "FT1", actuator = "FV1", setpoint = 10, gain = 1 },
  { name = "FIC2", pv = "T2-TE4", actuator = "FV2", setpoint = 1, gain = 2 },
]
"#;

fn edited(from: &str, to: &str) -> Result<Line, ConfigError> {
    assert!(VALID.contains(from), "the file has no `{from}`");
    Line::parse("line.toml", &VALID.replacen(from, to, 1))
}

fn valid() -> Line {
    edited("", "").unwrap()
}

#[track_caller]
fn check_refused(from: &str, to: &str, line: usize, words: &str) {
    let message = edited(from, to).expect_err("the mistake was accepted").to_string();
    assert!(message.starts_with(&format!("line.toml:{line}:")), "{message}");
    assert!(message.contains(words), "{message}");
}

#[test]
fn every_point_is_found_by_its_name_and_no_near_miss_is() {
    let catalog = valid().catalog;
    assert!(catalog.ids().all(|id| catalog.find(catalog.point(id).name) == Some(id)));
    assert_eq!(catalog.point(catalog.find("T3-P10").unwrap()).name, "T3-P10");
    for name in ["T1-P07", "T1-P13", "T1-P8", "T1-P008", "T1-P", "T4-P10", "", "é1", "T1-TE0"] {
        assert_eq!(catalog.find(name), None, "{name}");
    }
}

#[test]
fn units_are_dealt_to_their_gateways_in_turn() {
    let line = valid();
    let names: Vec<_> = line.actuators.iter().map(|a| (a.name.as_str(), a.gateway.0)).collect();
    assert_eq!(names[1..5], [("T1-FV2", 0), ("T3-FV1", 0), ("T3-FV2", 0), ("T2-FV1", 1)]);
    assert_eq!((line.gateways[0].sensors.len(), line.gateways[1].sensors.len()), (20, 10));
}

#[test]
fn a_gateway_sends_the_sensors_that_any_loop_reads() {
    let line = valid();
    let inputs = line.gateways[1].inputs.iter().map(|&id| line.catalog.point(id).name);
    assert_eq!(inputs.collect::<Vec<_>>(), ["T2-FT1", "T2-TE4"]);
}

#[test]
fn a_setpoint_is_a_written_point_on_its_sensors_scale() {
    let line = valid();
    let point = line.catalog.point(line.loops[0].setpoint());
    assert_eq!((point.name, point.kind), ("T1-FIC1.SP", PointKind::Written));
    assert_eq!((point.unit, point.max, point.initial), ("L/min", 200.0, 10.0));
}

#[test]
fn slips_of_the_pen_are_refused_where_they_are() {
    check_refused("gain = 2", "gian = 2", 18, "unknown key `gian`; write one of");
    check_refused(", gain = 2", "", 18, "missing key `gain`");
    check_refused("gain = 2", "gain = nan", 18, "a number above 0");
    check_refused("\"hold\"", "101", 15, "or \"hold\"");
    check_refused("[timing]", "[timing", 8, "");
    check_refused("P{08..12}", "P{8..12}", 13, "equal width");
    check_refused("P{08..12}", "P{000000000..999999999}", 13, "too many points");
    check_refused("\"FV1\", safe", "\"FV 1\", safe", 15, "letters, digits");
    check_refused("[0, 200]", "[200, 0]", 14, "low end first");
    check_refused("setpoint = 10", "setpoint = 201", 17, "from 0 to 200");
}

#[test]
fn a_pair_with_a_thousands_comma_or_a_decimal_one_is_refused() {
    let words = "a pair has two entries and this has 3";
    check_refused("[0, 100]", "[0, 27,648]", 13, words);
    check_refused("[0, 200]", "[0,5, 200]", 14, words);
    check_refused("gain = 2", "gain = 2, setpoint_limits = [0, 1,5]", 18, words);
    check_refused("gain = 2", "gain = 2, output_limits = [0, 7,5]", 18, words);
    check_refused(
        "gain = 2",
        "gain = 2, ratio = { of = 'FT1', initial = 1, limits = [0, 1,5] }",
        18,
        words,
    );
    check_refused("[0, 200]", "[200]", 14, "this has 1");
}

#[test]
fn a_number_or_a_sign_from_a_word_processor_is_named_as_the_cause() {
    check_refused("gain = 2", "gain = 1,5", 18, "a point for decimals");
    check_refused("[0, 100]", "[0, 1,000]", 13, "nothing between thousands");
    check_refused("[0, 100]", "[0, 27 648]", 13, "nothing between thousands");
    check_refused("1500", "1,500", 9, "nothing between thousands");
    check_refused("[0, 100]", "[−5, 100]", 13, "U+2212");
    check_refused("\"hold\"", "“hold”", 15, "U+201C");
    check_refused("lease_ms = ", "lease_ms =\u{a0}", 9, "U+00A0");
}

#[test]
fn a_list_is_not_taken_for_a_table() {
    check_refused("gain = 2", "gain = 2, feedforward = ['FT1', 1,5]", 18, "write a table");
}

#[test]
fn a_file_is_read_with_a_byte_order_mark_and_refused_in_another_encoding() {
    let dir = tempfile::tempdir().unwrap();
    let load = |bytes: Vec<u8>| {
        std::fs::write(dir.path().join("line.toml"), bytes).unwrap();
        Line::load(dir.path().join("line.toml"))
    };
    let marked = format!("\u{feff}{}", VALID.replace('\n', "\r\n"));
    assert_eq!(load(marked.into()).unwrap().fingerprint(), valid().fingerprint());
    let latin = VALID.replace("L/min", "°C").chars().map(|letter| letter as u8).collect();
    let message = load(latin).unwrap_err().to_string();
    assert!(message.contains("line.toml:14:") && message.ends_with("as UTF-8"), "{message}");
}

#[test]
fn dangling_and_repeated_names_are_refused() {
    check_refused("pv = \"FT1\"", "pv = \"FT9\"", 17, "unit T1 has no sensor `FT9`");
    check_refused("actuator = \"FV2\"", "actuator = \"FV3\"", 18, "no actuator `FV3`");
    check_refused("[\"g1\", \"g2\"]", "[\"a\"]", 12, "write one of g1, g2");
    check_refused(
        "TE{1..9}\", span = [0, 1] }",
        "TE{1..9}\", span = [0, 1] }, { name = \"P12\", span = [0, 1] }",
        14,
        "two points are `T1-P12`",
    );
    check_refused("name = \"FV2\"", "name = \"FV1\"", 15, "two actuators");
    check_refused("name = \"b\"", "name = \"a\"", 4, "two nodes");
    check_refused("127.0.0.2", "127.0.0.1", 4, "used twice");
    check_refused("  { name = \"c\", address = \"127.0.0.3\" },\n", "", 4, "2 copies");
}

#[test]
fn an_actuator_has_one_driver() {
    check_refused("actuator = \"FV2\"", "actuator = \"FV1\"", 18, "T1-FIC1 and T1-FIC2 both drive");
    check_refused("actuator = \"FV2\"", "actuator = \"T1-FV2\"", 18, "both drive T1-FV2");
    check_refused("safe = 0", "safe = 0, actions = true", 17, "takes actions");
}

#[test]
fn unsafe_timing_is_refused() {
    check_refused("lease_ms = 1500", "lease_ms = 400", 9, "raise lease_ms");
    check_refused("lease_ms = 1500", "lease_ms = 2000", 9, "lower lease_ms to 1710");
    check_refused("lease_ms = 1500", "lease_ms = 0", 9, "nonzero");
    check_refused("lease_ms = 1500", "drift_percent = 1", 9, "from 10 to 50");
    check_refused("lease_ms = 1500", "drift_percent = 200", 9, "from 10 to 50");
    check_refused("lease_ms = 1500", "hold_ms = 1000", 9, "raise hold_ms");
    check_refused("lease_ms = 1500", "max_input_age_ms = 50", 9, "shorter than a cycle");
}

#[test]
fn a_short_lease_is_unwise_but_safe() {
    let line = edited("lease_ms = 1500", "lease_ms = 450\nrenew_ms = 30\nretry_ms = 30").unwrap();
    assert_eq!(line.timing.usable_lease().as_millis(), 368);
    // On a quiet network this one lapses over and over, and under congestion nobody drives.
    let too_short = "lease_ms = 150\nrenew_ms = 30\nretry_ms = 30";
    check_refused("lease_ms = 1500", too_short, 9, "raise lease_ms");
}

#[test]
fn the_fingerprint_follows_the_meaning_of_ids_and_the_timing() {
    let same = |from, to| edited(from, to).unwrap().fingerprint() == valid().fingerprint();
    assert!(same("127.0.0.2", "10.0.0.2"));
    assert!(!same("P{08..12}", "P{09..13}") && !same("TE{1..9}", "TE{1..8}"));
    assert!(!same("T2-TE4", "T2-TE5") && !same("1500", "1400"));
    assert!(!same("[\"g1\", \"g2\"]", "[\"g2\", \"g1\"]"));
}

#[test]
fn saved_values_keep_their_meaning_when_only_sensors_change() {
    let digest = |from, to| edited(from, to).unwrap().catalog.fingerprint();
    assert_eq!(digest("TE{1..9}", "TE{1..8}"), digest("", ""));
    assert_ne!(digest("P{08..12}", "P{08..13}"), digest("", ""));
}

#[test]
fn the_example_has_as_many_copies_as_asked() {
    assert_eq!([3, 4, 5].map(|copies| example(copies).roster().copies.len()), [3, 4, 5]);
}

#[test]
fn the_file_in_the_documentation_is_valid() {
    let page = include_str!("../../../docs/configuration.md");
    let text = page.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    assert!(Line::parse("page", text).unwrap().catalog.find("T3-FIC1.SP").is_some());
}

#[test]
fn a_loop_has_one_output_and_a_cascade_ends_at_an_actuator() {
    let output = "actuator = \"FV2\"";
    check_refused(output, "direct = true", 18, "exactly one of");
    check_refused(output, "actuator = \"FV2\", cascade = \"FIC1\"", 18, "exactly one of");
    check_refused(output, "cascade = \"FIC9\"", 18, "no loop `FIC9`");
    check_refused(output, "cascade = \"FIC2\"", 18, "never reaches an actuator");
    check_refused(output, "actuator = \"FV2\", mode = \"cascade\"", 18, "T1-FIC2.MODE would start");
    let legs = "split = [{ actuator = \"FV2\", closed_at = 0, open_at = 50 }, \
                { actuator = \"T2-FV2\", closed_at = 50, open_at = 100 }]";
    check_refused(output, legs, 18, "different gateways");
}

#[test]
fn the_inner_loop_of_a_cascade_takes_a_computed_setpoint() {
    let line = edited("actuator = \"FV2\"", "cascade = \"FIC1\"").unwrap();
    assert_eq!(line.catalog.point(line.loops[0].setpoint()).name, "T1-FIC1.WSP");
    assert_eq!(line.loops[1].actuator, line.loops[0].actuator);
}

#[test]
fn a_condition_that_could_never_work_is_refused() {
    let alarm =
        |when| format!("alarms = [{{ name = 'A', text = '', when = '{when}' }}]\nloops = [");
    assert!(edited("loops = [", &alarm("FIC1.MODE != 1")).is_ok());
    check_refused("loops = [", &alarm("FT1 => 5"), 16, "at character 5");
    check_refused("loops = [", &alarm("FIC1.MODE = 0.5"), 16, "0 (manual) or 1 (auto)");
    check_refused("loops = [", &alarm("FT1 > 7,5"), 16, "a point for decimals");
    assert!(edited("loops = [", &alarm("FIC1.MODE > 0.5")).is_ok());
    let named = edited("loops = [", &alarm("FIC1.ACTUAL = tracking")).unwrap();
    assert_eq!(named.alarms[0].when.limit, 4.0);
    check_refused("loops = [", &alarm("FT7 > 5"), 16, "no point `FT7`");
    check_refused("loops = [", &alarm("FT1 > 500"), 16, "never reaches 500");
    check_refused(
        "safe = 0",
        "safe = 0, interlocks = ['FT1 > 5']",
        15,
        "only an actuator that takes",
    );
}

#[test]
fn a_gateway_simulates_only_if_its_file_says_so() {
    check_refused("simulate = true, name", "name", 7, "g2 has no devices");
    let silent = VALID.replace(", simulate = true", "").replace("simulate = true, ", "");
    let error = Line::parse("line.toml", &silent).unwrap_err().to_string();
    assert!(error.contains("`simulate = true`"), "{error}");
    let by_sensors = silent.replace("[0, 200]", "[0, 200], simulate = { start = 1 }");
    Line::parse("line.toml", &by_sensors).unwrap();
}

#[test]
fn a_line_with_more_written_points_than_a_restarted_copy_can_fetch_is_refused() {
    edited("P{08..12}", "P{00001..83000}").unwrap();
    let message = edited("P{08..12}", "P{00001..84000}").unwrap_err().to_string();
    assert!(message.contains("keep `points`, with those of the blocks, to 250000"), "{message}");
    edited("TE{1..9}\"", "TE{1..9}\", span = [0, 1] }, { name = \"TI{000001..999999}\"").unwrap();
}

#[test]
fn a_gateway_with_more_inputs_than_fit_in_a_scan_is_refused() {
    let with_units = |count: u32, gateways: &str| {
        let interlocks = Vec::from_iter((10..42).map(|number| format!("TE{number} > 1")));
        let more = format!(
            "[[unit]]\nname = 'U{{001..{count}}}'\ngateways = [{gateways}]
             sensors = [{{ name = 'TE{{10..41}}', span = [0, 9] }}]
             actuators = [{{ name = 'M', safe = 0 }}]
             motors = [{{ actuator = 'M', interlocks = {interlocks:?} }}]"
        );
        Line::parse("line.toml", &(VALID.to_owned() + &more))
    };
    with_units(450, "'g1'").unwrap();
    let message = with_units(500, "'g1'").unwrap_err().to_string();
    assert!(message.contains("behind g1") && message.contains("more `gateways`"), "{message}");
    with_units(500, "'g1', 'g2'").unwrap();
}

#[test]
fn a_line_is_refused_a_broker_if_its_names_do_not_fit_in_the_publishers_request() {
    let long = format!("{}{{00001..40000}}", "P".repeat(30));
    let line = |name: &str, tail: &str| {
        Line::parse("line.toml", &(VALID.replace("P{08..12}", name) + tail)).map(drop)
    };
    let mqtt = "[mqtt]\nbroker = 'mqtt://127.0.0.1:1883'";
    assert!(line(&long, "").is_ok() && line("P{00001..40000}", mqtt).is_ok());
    assert!(line(&long, mqtt).unwrap_err().to_string().contains("too long in all"));
}
