//! Many lines from one template.

use std::fs;

use baton_model::Line;

const TEMPLATE: &str = r#"name = "${name}"
# It once had ${another}.
copy = [{ name = "a", address = "${net}.1" }, { name = "b", address = "${net}.2" }, { name = "c", address = "${net}.3" }]
gateway = [{ name = "g1", address = "${net}.4" }]
[[unit]]
name = "T{1..2}"
gateways = ["g1"]
points = [{ name = "P", span = ${span}, initial = ${first} }]
"#;

const LIST: &str = r#"template = "template.toml"
[defaults]
span = [0, 9]
first = 1
[[line]]
name = "one"
net = "127.0.1"
[[line]]
name = "two"
net = "127.0.2"
first = 2.5
"#;

fn load(list: &str, template: &str) -> Result<Vec<(String, Line)>, String> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("list.toml"), list).unwrap();
    fs::write(dir.path().join("template.toml"), template).unwrap();
    Line::load_all(&dir.path().join("list.toml")).map_err(|error| error.to_string())
}

#[test]
fn each_line_has_its_own_values_or_the_defaults_and_a_file_that_needs_no_template() {
    let from_windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    for lines in [load(LIST, TEMPLATE), load(&from_windows(LIST), &from_windows(TEMPLATE))] {
        let facts = Vec::from_iter(lines.unwrap().into_iter().map(|(text, _)| {
            let Line { name, catalog, gateways, .. } = Line::parse("", &text).unwrap();
            format!(
                "{name} {} {}",
                gateways[0].lease.first().ip(),
                catalog.initial(catalog.find("T2-P").unwrap())
            )
        }));
        assert_eq!(facts, ["one 127.0.1.4 1", "two 127.0.2.4 2.5"]);
    }
}

#[test]
fn part_of_an_address_that_is_typed_as_a_number_keeps_its_last_zero() {
    let lines = load(
        &LIST.replace("\"127.0.1\"", "1.10").replace("127.0.2", "0.2"),
        &TEMPLATE.replace("${net}", "127.${net}"),
    );
    assert_eq!(lines.unwrap()[0].1.gateways[0].lease.first().ip().to_string(), "127.1.10.4");
}

#[test]
fn a_mistake_is_named_by_the_file_and_line_in_which_it_was_typed() {
    for (from, to, words) in [
        ("first = 2.5", "first = 12", "template.toml:8:20: for two: "),
        ("gateways =", "gatways =", "template.toml:7:1: for one: unknown key `gatways`"),
        ("${span}", "${ span }", "template.toml:8:32: this `${` names no value"),
        ("first = 2.5", "frist = 2.5", "list.toml:11:1: template.toml has no `${frist}`"),
        ("first = 2.5", "first = 2,5", "list.toml:11:"),
        ("net = \"127.0.2\"", "", "list.toml:8:1: this line has no `net`"),
        ("\"two\"", "'two\" #'", "list.toml:9:1: `name` has a double quote"),
        ("\"template.toml\"", "'none.toml'", "list.toml:1:12: cannot read `none.toml`"),
        ("template =", "templat =", "list.toml:1:1: unknown key `templat`"),
    ] {
        let message = load(&LIST.replace(from, to), &TEMPLATE.replace(from, to)).unwrap_err();
        assert!(message.contains(words), "{message}");
    }
}
