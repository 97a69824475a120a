//! Descriptions, and the names of modes and states.

use baton_model::{Contents, Line};

const LINE: &str = r#"name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }]
[[unit]]
name = "T{1..2}"
gateways = ["g1"]
points = [{ name = "DIR", span = [-1, 1], states = ["back", "off", "forth"] }]
sensors = [{ name = "TE{3..5}", description = "Wall", span = [0, 100] }, { name = "FT", span = [0, 100] }]
actuators = [{ name = "FV", safe = 0 }, { name = "M", description = "Agitator", safe = 0 }]
loops = [{ name = "FIC", description = "Feed", pv = "FT", actuator = "FV", setpoint = 10, gain = 1 }]
motors = [{ actuator = "M", interlocks = ["FT > 90"] }]
alarms = [{ name = "FAH", when = "FT > 80", text = "Too fast" }]
programs = [{ name = "P", file = "p.st" }]
"#;
const PROGRAM: &str = "TYPE Step : (Idle, Filling := 10); END_TYPE
PROGRAM P VAR_INPUT Go : BOOL; END_VAR VAR_OUTPUT Now : Step; END_VAR END_PROGRAM";

fn parse(text: &str) -> Result<Line, String> {
    let files = [("p.st".to_owned(), PROGRAM.to_owned())].into();
    Line::parse_with("line.toml", text, files).map_err(|error| error.to_string())
}

fn label(line: &Line, tag: &str) -> String {
    let point = line.catalog.point(line.catalog.find(tag).unwrap());
    let states = point.states.iter().map(|(value, name)| format!(" {value}={name}"));
    format!("{}:{}", point.description, states.collect::<String>())
}

#[test]
fn a_point_has_its_own_description_or_its_blocks_and_names_for_the_values_that_it_can_take() {
    let line = parse(LINE).unwrap();
    for (tag, expected) in [
        ("T2-TE4", "Wall:"),
        ("T2-FT", ":"),
        ("T1-DIR", ": -1=back 0=off 1=forth"),
        ("T2-FIC.SP", "Feed:"),
        ("T2-FIC.MODE", "Feed: 0=manual 1=auto"),
        ("T1-FIC.ACTUAL", "Feed: 0=manual 1=auto 2=cascade 3=initializing 4=tracking"),
        ("T1-M.CMD", "Agitator: 0=stop 1=run"),
        ("T1-FAH.ACKED", "Too fast: 0=unacknowledged 1=acknowledged"),
        ("T1-FAH.LIMIT", "Too fast:"),
        ("T1-P.Go", ": 0=FALSE 1=TRUE"),
        ("T1-P.Now", ": 0=Idle 10=Filling"),
    ] {
        assert_eq!(label(&line, tag), expected, "{tag}");
    }
    assert!(label(&line, "T1-M.TRIP").ends_with("5=not_stopped 10=interlock_1"));
}

#[test]
fn a_family_that_a_revision_has_widened_is_described_in_all_its_parts() {
    let mut contents = parse(LINE).unwrap().next();
    contents.files.insert(Contents::LINE_FILE.into(), LINE.replace("TE{3..5}", "TE{1..9}"));
    let line = Line::draft("line.toml", &contents).unwrap();
    assert!((1..=9).all(|number| label(&line, &format!("T1-TE{number}")) == "Wall:"));
    assert_eq!(label(&line, "T1-FT"), ":");
}

#[test]
fn labels_are_no_part_of_the_logic() {
    let other = LINE.replace("Agitator", "Stirrer").replace("Feed", "").replace("forth", "ahead");
    assert_eq!(parse(&other).unwrap().fingerprint(), parse(LINE).unwrap().fingerprint());
}

#[test]
fn labels_that_could_mislead_are_refused() {
    for (from, to, expected) in [
        ("\"back\", ", "", "2 states do not fit a span from -1 to 1"),
        ("[-1, 1]", "[0.5, 2.5]", "do not fit"),
        ("\"forth\"", "\"OFF\"", "two states are `OFF`"),
        ("\"forth\"", "\"2\"", "reads as a number"),
        ("Wall", "\\u001b[2J", "description: this cannot be shown"),
        ("Wall", &"x".repeat(201), "up to 200 characters"),
    ] {
        let error = parse(&LINE.replacen(from, to, 1)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
