use std::fs;
use std::path::Path;

use serde::Deserialize;

#[derive(Deserialize)]
struct Table {
    rule: Vec<Rule>,
}

#[derive(Deserialize)]
struct Rule {
    name: String,
    edit: Vec<Edit>,
}

#[derive(Deserialize)]
struct Edit {
    file: String,
    text: String,
}

/// If this fails, a safety rule has been rewritten. Bring its entry up to date, and run
/// `scripts/remove-rules NAME` to see that its removal is still caught.
#[test]
fn every_rule_can_still_be_removed() {
    let table: Table = toml::from_str(include_str!("../../removed-rules.toml")).unwrap();
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let applies = |edit: &Edit| {
        let source = fs::read_to_string(crates.join(&edit.file)).unwrap_or_default();
        source.matches(&edit.text).count() == 1
    };
    let stale = table.rule.iter().filter(|rule| !rule.edit.iter().all(applies));
    let stale: Vec<_> = stale.map(|rule| &rule.name).collect();
    assert!(stale.is_empty(), "out of date in checks/sim/removed-rules.toml: {stale:?}");
}

/// A new rule needs a run of `scripts/remove-rules NAME`, and the row that this prints.
#[test]
fn the_results_say_what_caught_each_rule() {
    let table: Table = toml::from_str(include_str!("../../removed-rules.toml")).unwrap();
    let results = include_str!("../../RESULTS.md");
    let names = table.rule.iter().map(|rule| &rule.name);
    let untried = Vec::from_iter(names.filter(|name| !results.contains(&format!("| `{name}` |"))));
    assert!(untried.is_empty(), "missing from checks/sim/RESULTS.md: {untried:?}");
}
