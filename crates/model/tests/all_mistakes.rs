//! A file's mistakes come all at once, and one mistake brings no others with it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use baton_model::{ConfigError, Diagnostic, Line};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

const LINE_FILE: &str = "line.toml";
/// Each slip has all of its example compiled several times.
const THREADS: usize = 12;
const FAULTY: &str = r#"name = "test"
takover = "wait"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.1" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.400", simulate = true }]
[timing]
lease_ms = 400
[[unit]]
name = "T{1..3}"
gateways = ["g1"]
points = { name = "P1", span = [0, 100] }
sensors = [
  { name = "FT1", span = [200, 0] },
  { name = "FT2", span = [0, 200] },
]
actuators = [{ name = "FV1", safe = 0 }, { name = "FV2", safe = 0 }, { name = "FV3", safe = 0 }, { name = "FV4", safe = 0 }]
loops = [
  { name = "FIC1", pv = "FT1", actuator = "FV1", setpoint = 10, gain = 1 },
  { name = "FIC2", pv = "FT2", actuator = "FV2", setpoint = "10", gian = 1 },
  { name = "FIC3", pv = "FT9", actuator = "FV3", setpoint = 10, gain = 1 },
  { name = "FIC4", pv = "FT2", actuator = "FV4", setpoint = 10 },
]
alarms = [
  { name = "A1", text = "", when = "FIC2.OUT > P1" },
  { name = "A2", text = "", when = "FT2 > 500" },
]
programs = [{ name = "P", file = "p.st" }]
"#;

fn mistakes(text: &str, files: &BTreeMap<String, String>) -> Vec<Diagnostic> {
    match Line::parse_with("line.toml", text, files) {
        Ok(_) => Vec::new(),
        Err(ConfigError::Invalid { mistakes, .. }) => mistakes,
        Err(other) => panic!("{other}"),
    }
}

#[test]
fn every_mistake_is_reported_once_with_its_line_and_column() {
    let program = "PROGRAM P\nnothing := 1;\nEND_PROGRAM".to_owned();
    let found = mistakes(FAULTY, &[("p.st".to_owned(), program)].into());
    let expected = [
        "line.toml:2:1: unknown key `takover`",
        "line.toml:3:72: 127.0.0.1:7401 is used twice",
        "line.toml:4:37: invalid IP address",
        "line.toml:6:12: ",
        "line.toml:10:10: invalid type: map; write a list",
        "line.toml:12:12: `FT1` runs from 200 to 0",
        "line.toml:18:61: invalid type: string \"10\"; write a number",
        "line.toml:18:67: unknown key `gian`",
        "line.toml:19:25: unit T1 has no sensor",
        "line.toml:20:3: missing key `gain`",
        "line.toml:24:36: FT2 never reaches 500",
        "p.st:2:1: ",
    ];
    let is_expected = |(it, start): (&Diagnostic, _)| it.to_string().starts_with(start);
    assert!(
        found.len() == expected.len() && found.iter().zip(expected).all(is_expected),
        "{found:#?}"
    );
}

#[test]
fn a_file_that_is_mostly_missing_or_is_not_toml_gets_one_answer() {
    for text in ["", "name = 'x'", "name = 3", "name = [", "[[units]]", "name = 'x'\ncopy = 3"] {
        assert_eq!(mistakes(text, &BTreeMap::new()).len(), 1, "{text}");
    }
}

/// The examples with their programs, and the whole files in the guides.
fn examples() -> Vec<BTreeMap<String, String>> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let paths = root.join("examples").read_dir().unwrap().map(|it| it.unwrap().path());
    let inner = |path: PathBuf| match path.read_dir() {
        Ok(entries) => entries.map(|it| it.unwrap().path()).collect(),
        Err(_) => vec![path],
    };
    let paths =
        paths.flat_map(inner).filter(|path| path.extension().is_some_and(|it| it == "toml"));
    let mut lines: Vec<_> = paths.filter_map(|path| Line::load_all(&path).ok()?.pop()).collect();
    assert!(lines.len() >= 4, "all but the template pass");
    for guide in ["configuration", "modbus"] {
        let page = std::fs::read_to_string(root.join(format!("docs/{guide}.md"))).unwrap();
        let text = page.split("```toml").nth(1).unwrap().split("```").next().unwrap();
        lines.push((text.into(), Line::parse(guide, text).unwrap()));
    }
    let files = |(text, line): (String, Line)| {
        line.sources.into_iter().chain([(LINE_FILE.into(), text)]).collect()
    };
    lines.into_iter().map(files).collect()
}

/// Slips that touch one place each: a misspelt key, a value of the wrong kind, and a name that means nothing.
fn slips(node: &Spanned<DeValue<'_>>, all: &mut Vec<(Range<usize>, String)>) {
    match node.get_ref() {
        DeValue::Table(table) => {
            for (key, value) in table.iter() {
                let is_headed = value.span().contains(&key.span().start);
                if !is_headed {
                    all.push((key.span(), format!("{}x", key.get_ref())));
                }
                // What refers to a name that is gone is a mistake in its own right. A motor's name is its actuator's.
                let is_motor = !table.contains_key("name") && !table.contains_key("open_at");
                if key.get_ref() != "name" && !(key.get_ref() == "actuator" && is_motor) {
                    slips(value, all);
                }
            }
        }
        DeValue::Array(list) => {
            for value in list.iter() {
                slips(value, all);
            }
        }
        _ => {
            all.extend(["1979-05-27", "'nothing'", "-7"].map(|slip| (node.span(), slip.to_owned())))
        }
    }
}

#[test]
fn one_slip_anywhere_in_an_example_is_one_mistake() {
    let (mut refused, mut noisy) = (0, Vec::new());
    for files in examples() {
        let (text, mut all) = (&files[LINE_FILE], Vec::new());
        let table = DeTable::parse(text).unwrap().into_inner();
        slips(&Spanned::new(0..0, DeValue::Table(table)), &mut all);
        let check = |(span, slip): &(Range<usize>, String)| {
            let mut edited = text.clone();
            edited.replace_range(span.clone(), slip);
            mistakes(&edited, &files)
        };
        let share = |first| Vec::from_iter(all.iter().skip(first).step_by(THREADS).map(check));
        let verdicts = std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || share(first))));
            Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
        });
        for found in verdicts {
            refused += found.len();
            if found.len() > 1 {
                noisy.push(found.iter().map(|it| format!("{it}\n")).collect::<String>());
            }
        }
    }
    assert!(refused > 1500 && noisy.is_empty(), "{refused} mistakes:\n{}", noisy.join("\n"));
    println!("{refused} slips were refused");
}

#[test]
fn a_mangled_file_is_accepted_or_gets_a_mistake_and_never_a_panic() {
    let (examples, mut rng) = (examples(), fastrand::Rng::with_seed(1));
    for _ in 0..2000 {
        let mut files = rng.choice(&examples).unwrap().clone();
        for _ in 0..rng.usize(1..8) {
            let is_main = rng.u8(..4) > 0;
            let mut all = files.iter_mut().filter(|it| !is_main || it.0 == LINE_FILE);
            let text = all.next().unwrap().1;
            let separator = ["\n", ", ", "\""][rng.usize(..3)];
            let mut parts: Vec<_> = text.split(separator).collect();
            let (from, to) = (rng.usize(..parts.len()), rng.usize(..parts.len()));
            parts[to] = if rng.bool() { parts[from] } else { "" };
            *text = parts.join(separator);
        }
        let text = files[LINE_FILE].clone();
        if let Err(error) = Line::parse_with("line.toml", &text, &files) {
            assert!(!error.to_string().is_empty(), "{text}");
        }
    }
}
