//! What logic is given is what the line has: the same thing, number and unit. Otherwise the line is refused.

use baton_model::Line;

use crate::rig::Rig;

const LINE: &str = r#"
name = "line"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }]
[[unit]]
name = "U{1..2}"
gateways = ["g1"]
points = [{ name = "SOAK", unit = "min", span = [0, 60] }, { name = "BAGS", span = [0, 9] }, { name = "DOSE", span = [0, 9], initial = 0.4 }]
sensors = [{ name = "WEIGHT", unit = "kg", span = [0, 60000], simulate = { start = 45000, noise_percent = 0 } }]
actuators = [{ name = "FEED", safe = 0 }]
"#;
const TWO_PROGRAMS: &str = r#"programs = [{ name = "A", file = "p.st", libraries = ["l.st"] }, { name = "B", file = "p.st", libraries = ["l.st"] }]"#;

fn parse(tables: &str, source: &str, library: &str) -> Result<Line, String> {
    let files = [("p.st".into(), source.into()), ("l.st".into(), library.into())];
    Line::parse_with("u.toml", &format!("{LINE}{tables}"), &files.into())
        .map_err(|it| it.to_string())
}

fn programs(a: &str, b: &str, library: &str) -> Result<Line, String> {
    parse(TWO_PROGRAMS, &format!("PROGRAM A {a} END_PROGRAM\nPROGRAM B {b} END_PROGRAM"), library)
}

/// The recipe has the parameter `X`, and its one phase the input `Amount`.
fn recipe(parameter: &str, ty: &str, with: &str) -> Result<Line, String> {
    let tables = format!(
        r#"phases = [{{ name = "P", file = "p.st" }}]
        recipes = [{{ name = "R", parameters = [{{ name = "X", {parameter} }}], steps = [{{ name = "P", with = {{ {with} }} }}] }}]"#
    );
    let source = format!(
        "PROGRAM P VAR_INPUT Amount : {ty}; END_VAR VAR_OUTPUT Got : REAL; END_VAR
        Got := TO_REAL(Amount); Done := State <> Running; END_PROGRAM"
    );
    parse(&tables, &source, "")
}

fn assert_refused(line: Result<Line, String>, words: &str) {
    let error = line.map(|_| ()).expect_err(words);
    assert!(error.contains(words) && error.lines().count() == 1, "{words}: {error}");
}

#[test]
fn a_variable_that_only_looks_shared_is_refused() {
    let sets = "Trip := TRUE;";
    let trip = "VAR_GLOBAL Trip : BOOL; END_VAR";
    let next = "FUNCTION Next VAR_STAT N : INT; END_VAR N := N + 1; END_FUNCTION";
    for (a, b, library, words) in [
        (
            "VAR_EXTERNAL WEIGHT : REAL; END_VAR",
            "",
            "VAR_GLOBAL Weight : REAL; END_VAR",
            "l.st:1:12: `Weight` is a variable of U1-A's own",
        ),
        ("Feed := TRUE;", "", "VAR_GLOBAL Feed : BOOL; END_VAR", "hides the `Feed`"),
        ("VAR Weight, X : REAL; END_VAR X := Weight;", "", "", "p.st:1:15: `Weight`"),
        ("VAR_INPUT Bags : INT; END_VAR IF Bags > 0 THEN END_IF", "", "", "hides the `Bags`"),
        ("VAR_OUTPUT Feed : BOOL; END_VAR Feed := TRUE;", "", "", "hides the `Feed`"),
        ("VAR Bags : BOOL; END_VAR IF Bags THEN Bags := FALSE; END_IF", "", "", "hides the `Bags`"),
        ("VAR_OUTPUT Bags : INT; END_VAR Bags := 1;", "", "", "hides the `Bags`"),
        ("VAR Weight : REAL; END_VAR Weight := MAX(Weight, 0.0);", "", "", "hides the `Weight`"),
        ("Trip := NOT Trip;", "", trip, "U1-A reads `Trip` and U2-A assigns to it"),
        ("Next();", "Next();", next, "reads `Next.N`"),
        (sets, "IF Trip THEN END_IF", trip, "U1-B reads `Trip` and U1-A assigns to it"),
        (sets, "IF Trip THEN Trip := FALSE; END_IF", trip, "share no VAR_GLOBAL"),
    ] {
        assert_refused(programs(a, b, library), words);
    }
    for (a, library) in [
        ("Trip := NOT Trip;", &*format!("{{attribute 'own_globals'}} {trip}")),
        ("", "VAR_GLOBAL Weight : REAL; END_VAR"),
        ("VAR_OUTPUT Weight : REAL; END_VAR Weight := Weight + 1.0;", ""),
        (
            r#"VAR_EXTERNAL Raw AT "WEIGHT" : REAL; END_VAR VAR_INPUT Weight : REAL; END_VAR IF Raw > Weight THEN END_IF"#,
            "",
        ),
    ] {
        programs(a, "", library).unwrap();
    }
}

#[test]
fn a_type_that_cannot_say_what_its_point_says_is_refused() {
    for (a, words) in [
        (
            "VAR_EXTERNAL WEIGHT : INT; END_VAR IF WEIGHT > 0 THEN END_IF",
            "INT holds only -32768 to 32767",
        ),
        ("VAR_EXTERNAL SOAK : TIME; END_VAR", "a TIME is in milliseconds"),
        ("VAR_EXTERNAL DOSE : INT; END_VAR IF DOSE > 0 THEN END_IF", "starts at 0.4"),
        ("VAR WEIGHT AT %ID0 : DINT; END_VAR", "WEIGHT is in kg"),
        ("VAR FEED AT %QW0 : INT; END_VAR", "FEED is in percent"),
    ] {
        assert_refused(programs(a, "", ""), words);
    }
    let line =
        programs("VAR_EXTERNAL Bags : INT; END_VAR IF Bags > 0 THEN END_IF", "", "").unwrap();
    let is_whole = |tag| line.catalog.domain(line.catalog.find(tag).unwrap()).is_whole;
    assert_eq!(["U1-BAGS", "U1-SOAK"].map(is_whole), [true, false]);
}

#[test]
fn a_count_that_outgrows_its_readers_type_is_bad_and_does_not_stick() {
    let counts = "VAR_OUTPUT Zähler : DINT := 32750; END_VAR Zähler := Zähler + 1;";
    let reads = r#"VAR_EXTERNAL N AT "A.Zähler" : INT; END_VAR VAR FEED AT %QX0.0 : BOOL; END_VAR FEED := N < 40000;"#;
    let mut rig = Rig::of(programs(counts, reads, "").unwrap());
    assert_eq!(rig.output("U1-FEED"), 100.0);
    rig.run(3.0);
    assert_eq!(rig.output("U1-FEED"), 0.0);
}

#[test]
fn a_long_word_that_a_point_would_round_is_bad() {
    for (flags, feed) in [("16#001F000000000001", 100.0), ("16#8000000000000001", 0.0)] {
        let gives = format!("VAR_OUTPUT Flags : LWORD; END_VAR Flags := {flags};");
        let reads =
            r#"VAR_EXTERNAL Flags AT "A.Flags" : LWORD; FEED : BOOL; END_VAR FEED := Flags > 0;"#;
        let mut rig = Rig::of(programs(&gives, reads, "").unwrap());
        rig.run(3.0);
        assert_eq!(rig.output("U1-FEED"), feed, "{flags}");
    }
}

#[test]
fn a_whole_number_keeps_every_bit_behind_another_gateway_and_out_of_a_phase() {
    let tables = r#"programs = [{ name = "A", file = "a.st" }]
        phases = [{ name = "P", file = "p.st", leaves = ["FAR-LAMP"] }]
        recipes = [{ name = "R", steps = [{ name = "P" }] }]
        [[unit]]
        name = "FAR"
        gateways = ["g2"]
        actuators = [{ name = "LAMP", safe = 0 }]
        programs = [{ name = "B", file = "b.st" }]"#;
    let a = r#"PROGRAM A VAR_OUTPUT Flags : DWORD; Age : TIME; END_VAR Flags := 16#80000001; Age := T#400d1ms; END_PROGRAM"#;
    let p = r#"PROGRAM P VAR_OUTPUT Count : DINT := 0; END_VAR Count := -16777217; Done := State <> Running; END_PROGRAM"#;
    let b = r#"PROGRAM B VAR_EXTERNAL Flags AT "U1-A.Flags" : DWORD; Age AT "U1-A.Age" : TIME; Count AT "U1-P.Count" : DINT; LAMP : BOOL; END_VAR
            LAMP := Flags = 16#80000001 AND Age = T#400d1ms AND Count = -16777217; END_PROGRAM"#;
    let gateways = r#"gateway = [{ name = "g2", address = "127.0.0.5" }, "#;
    let text = format!("{}{tables}", LINE.replace("gateway = [", gateways));
    let files =
        [("a.st", a), ("p.st", p), ("b.st", b)].map(|(name, text)| (name.into(), text.into()));
    let mut rig = Rig::of(Line::parse_with("u.toml", &text, &files.into()).unwrap());
    rig.set("U1-R.START", 1.0);
    rig.run(1.0);
    assert_eq!(rig.output("FAR-LAMP"), 100.0);
}

#[test]
fn a_recipe_gives_a_time_in_its_own_unit() {
    for (parameter, with, ms) in [
        (r#"unit = "min", span = [0, 60], initial = 30"#, r#"Amount = "X""#, 1_800_000.0),
        (r#"unit = "Hours", span = [0, 60], initial = 0.25"#, r#"Amount = "X""#, 900_000.0),
        (r#"unit = "ms", span = [0, 60], initial = 7"#, r#"Amount = "X""#, 7.0),
        ("span = [0, 1]", r#"Amount = "T#1h30m""#, 5_400_000.0),
    ] {
        let mut rig = Rig::of(recipe(parameter, "TIME", with).unwrap());
        rig.set("U1-R.START", 1.0);
        rig.run(1.0);
        assert_eq!(rig.get("U1-P.Got"), ms, "{parameter} {with}");
    }
}

#[test]
fn a_recipe_whose_phase_would_get_something_else_is_refused() {
    let (kg, x) = (r#"unit = "kg", span = [0, 10]"#, r#"Amount = "X""#);
    for (parameter, ty, with, words) in [
        (kg, "TIME", x, "has no unit of time"),
        (kg, "TIME", "Amount = 600", "\"T#600s\""),
        (kg, "TIME", r#"Amount = "T#30""#, "is not a TIME"),
        (kg, "REAL", r#"Amount = "T#30m""#, "is no TIME"),
        (kg, "INT", "Amount = 2.5", "would round 2.5"),
        ("span = [0, 10], initial = 0.4", "INT", x, "starts at 0.4"),
        (kg, "INT", "Amount = 2, amount = 3", "given twice"),
    ] {
        assert_refused(recipe(parameter, ty, with), words);
    }
    let line = recipe(kg, "INT", x).unwrap();
    assert!(line.catalog.domain(line.catalog.find("U1-R.X").unwrap()).is_whole);
    assert_eq!(line.logic_warnings(), [""; 0]);
    let warnings = recipe(kg, "INT", "Amount = 2").unwrap().logic_warnings();
    assert!(warnings[0].contains("no step uses the parameter U1-R.X"), "{warnings:?}");
}
