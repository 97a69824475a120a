//! An engineer's tools: the file's checks and schema, descriptions, and the names of states.

use std::fs;
use std::path::{Path, PathBuf};

use crate::guide;
use crate::harness::{Plant, SMALL, Site, block_on, eventually, files_under, peer, text};

fn root() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// The examples, the whole files in the guides, and generated ones.
pub fn every_line_file(site: &Site) -> Vec<PathBuf> {
    let mut files = files_under(&root().join("examples"));
    files.retain(|path| path.extension().is_some_and(|it| it == "toml"));
    for page in files_under(&root().join("docs")) {
        let guide = fs::read_to_string(&page).unwrap_or_default();
        if let Some(text) = guide::blocks(&guide, "toml").find(|it| it.starts_with("\nname = ")) {
            files.push(
                site.path(page.with_extension("toml").file_name().unwrap().to_str().unwrap()),
            );
            fs::write(files.last().unwrap(), text).unwrap();
        }
    }
    site.ok(&format!("init generated {SMALL} --paired --networks 2 --history --programs"));
    files.push(site.path("generated/lines/line-01/line.toml"));
    assert!(files.len() > 5, "{files:?}");
    files
}

#[test]
fn a_validator_accepts_every_example_by_the_schema_and_refuses_each_key_misspelt() {
    let site = Site::new();
    fs::write(site.path("schema.json"), site.ok("schema")).unwrap();
    let mut python = peer("python");
    python.arg(root().join("crates/baton/tests/peers/schema.py")).arg(site.path("schema.json"));
    let output = python.args(every_line_file(&site)).output().unwrap();
    assert!(output.status.success(), "{}", text(output.stderr));
}

#[test]
fn check_init_and_apply_each_report_all_mistakes_and_change_nothing() {
    let plant = Plant::start("");
    let site = &plant.site;
    let good = fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    let bad = good.replace("span = [0, 80]", "span = 80").replace("pv = \"LT303\"", "pv = \"LT9\"");
    fs::write(site.path("bad.toml"), bad).unwrap();
    for command in ["check bad.toml", "init new --from bad.toml", "apply plant bad.toml --yes"] {
        let output = site.output(command);
        let said = text(output.stderr);
        let keys: Vec<_> = said.lines().filter_map(|it| it.split("].").nth(1)).collect();
        assert!(!output.status.success() && keys == ["sensors[FT101", "loops[LIC303"], "{said}");
    }
    assert!(!site.path("new").exists());
    assert_eq!(block_on(plant.client("a").status()).unwrap().revision, 1);
}

#[test]
fn tags_are_found_by_their_descriptions_and_modes_go_by_their_names() {
    let plant = Plant::start("");
    let site = &plant.site;
    let found = site.ok("get R02-* --search JACKET");
    guide::check(found.clone(), "R02-TT202 … Jacket temperature\nR02-TIC202.MODE cascade …")
        .unwrap();
    assert!(found.lines().skip(1).all(|row| row.contains("202")), "{found}");
    assert!(site.ok("get --search dosing").contains("R20-DP401"));
    site.fails("get --search nonesuch", "try fewer words");

    let watch = site.spawn("watch R01-FIC101.ACTUAL");
    watch.wait_for(" auto ");
    site.fails("set R01-RCP001=7 R01-FIC101.MODE=cascade", "write one of manual, auto");
    site.fails("set R01-FIC101.MODE=manual R01-RCP001=high", "takes a number");
    assert_eq!([site.value("R01-RCP001"), site.value("R01-FIC101.MODE")], [50.0, 1.0]);
    site.ok("set R01-FIC101.MODE=Manual R01-M206.CMD=stop");
    watch.wait_for(" manual ");
    eventually(|| guide::check(site.ok("records R01-FIC101"), "… R01-FIC101.MODE auto → manual"));
    eventually(|| guide::check(site.ok("get R01-M206.STATE"), "R01-M206.STATE stopped … Agitator"));

    let good = fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(site.path("new.toml"), good.replace("Sump level", "Pit level")).unwrap();
    assert!(site.ok("apply plant new.toml --yes").contains("\"Pit level\""));
    assert!(site.ok("get --search pit").contains("R20-LT404"));
}

#[test]
fn every_example_goes_to_a_spreadsheet_and_back_unchanged() {
    let site = Site::new();
    for path in every_line_file(&site) {
        let file = path.display();
        fs::write(site.path("tags.csv"), site.ok(&format!("tags export {file}"))).unwrap();
        fs::write(site.path("io.csv"), site.ok(&format!("tags export --channels {file}"))).unwrap();
        // Some guides keep their programs in blocks of their own.
        if site.output(&format!("check {file}")).status.success() {
            let said = site.ok(&format!("tags import {file} tags.csv io.csv --remove --dry-run"));
            assert_eq!(said, format!("{file} is unchanged\n"));
        }
    }
}

#[test]
fn a_sheet_that_another_program_saved_is_imported_whole_or_not_at_all() {
    let site = Site::new();
    let before = guide::line_file(include_str!("../../../../docs/modbus.md"), &site);
    fs::write(site.path("tank.toml"), &before).unwrap();
    let sheet = |high: &str| {
        let script = "import csv, sys
with open(sys.argv[1], 'w', newline='', encoding='utf-8-sig') as file:
    csv.writer(file).writerows([['equipment', 'kind', 'name', 'description', 'low', 'high'],
        ['T1', 'point', 'A', 'Valve 2\", \"rear\"', 0, 5], ['T1', 'point', 'B', '', 0, sys.argv[2]]])";
        let mut python = peer("python");
        assert!(
            python
                .args(["-c", script])
                .arg(site.path("new.csv"))
                .arg(high)
                .status()
                .unwrap()
                .success()
        );
    };
    sheet("-1");
    site.fails("tags import tank.toml new.csv", "new.csv:3: unit[T1].points[B]");
    sheet("1");
    site.ok("tags import tank.toml new.csv --dry-run");
    assert_eq!(fs::read_to_string(site.path("tank.toml")).unwrap(), before);
    assert!(site.ok("tags import tank.toml new.csv").contains("add T1: point B"));
    assert!(site.ok("tags export tank.toml").contains(r#"T1,point,A,"Valve 2"", ""rear""",,0,5"#));
}
