//! Lot numbers and formulas, by every route.

use std::fs;

use serde_json::json;

use crate::amounts::{completed, plant, put_line, revise, send};
use crate::batches::{KETTLE, put_kettle};
use crate::console::in_a_browser_at;
use crate::harness::{Plant, Site};

#[test]
fn a_batch_keeps_its_lot_and_its_formulas_amounts_through_a_change_a_takeover_and_a_blackout() {
    let plant = plant();
    let site = &plant.site;
    site.fails("batch start R --formula A", "R has no formula A");
    site.fails("batch formula set R A Kg=501", "T-R.Kg");
    site.fails("batch formula set R A Lb=5", "R has no parameter Lb");
    site.fails(&format!("batch start R --lot {}", "x".repeat(65)), "1 to 64");
    for command in ["batch formula set R A Kg=310", "batch formula set R B", "set T-WAIT=1"] {
        site.ok(command);
    }
    let start = |lot| json!({"order": "start", "recipe": "R", "lot": lot, "formula": "A"});
    assert_eq!(send(&plant, "a", "batches/T/1", &start("a\tb"), "tab"), 422);
    assert_eq!(send(&plant, "a", "batches/T/1", &start("=1+1"), "first"), 200);
    site.wait_for_row("batch status", &["P", "running", "Amount=310"]);
    site.ok("batch formula set R A Kg=320");
    assert_eq!(send(&plant, "b", "batches/T/1", &start("=1+1"), "first"), 200);
    assert_eq!(send(&plant, "b", "batches/T/1", &start("other"), "rival"), 409);

    plant.kill(&["a", "b", "c", "g1"]);
    plant.restart(&["a", "b", "c", "g1"]);
    site.wait_for_health("healthy");
    site.wait_for_row("batch status", &["(lot =1+1, formula A) is held"]);
    site.ok("set T-WAIT=0");
    site.ok("batch resume");
    assert_eq!(completed(&plant, 1).batch.parameters["Kg"], 310.0);
    let csv = site.ok("batch record --csv");
    assert!(csv.contains("\"'=1+1\"") && !csv.contains("\"=1+1"), "{csv}");
    site.wait_for_row("records --kind formula", &["Kg 320 kg (was 310 kg)"]);

    site.ok("batch start R --formula A --lot L2 Kg=5");
    let record = completed(&plant, 2);
    assert!(record.lines.iter().any(|it| it.kind == "departure" && it.value == Some(5.0)));
    site.ok("set T-R.Kg=250");
    site.ok("batch start R --formula B");
    assert_eq!(completed(&plant, 3).batch.parameters["Kg"], 100.0);
    site.wait_for_row("batch list", &["complete", "A", "L2"]);
}

#[test]
fn a_formula_that_a_revision_has_outdated_starts_nothing_and_a_backup_has_the_rest() {
    let plant = plant();
    plant.site.ok("batch formula set R A Kg=310");
    revise(&plant, "unit = \"kg\"", "unit = \"lb\"");
    plant.site.fails("batch start R --formula A", "meant `kg`");
    plant.site.wait_for_row("batch formula list", &["UNFIT"]);
    for command in ["batch formula set R A Kg=400", "backup last.json", "batch formula remove R A"]
    {
        plant.site.ok(command);
    }
    plant.site.fails("batch start R --formula A", "no formula A");
    assert!(plant.site.ok("restore last.json").contains("A of T-R"));
    plant.site.ok("batch start R --formula A");
    assert_eq!(completed(&plant, 1).batch.parameters["Kg"], 400.0);
    plant.site.ok("batch formula set R B Kg=7");
    revise(&plant, "unit = \"lb\"", "unit = \"kg\"");
    plant.site.ok("batch formula set R B Kg=8");
    plant.site.ok("backup last.json");

    let site = Site::new();
    put_line(&site);
    fs::copy(plant.site.path("last.json"), site.path("last.json")).unwrap();
    drop(plant);
    site.ok("init plant --from line.toml --backup last.json");
    let plant = Plant::run(site);
    plant.site.fails("batch start R --formula A", "meant `lb`");
    plant.site.ok("batch start R --formula B");
    assert_eq!(completed(&plant, 2).batch.parameters["Kg"], 8.0);
}

fn plant_with_opc_ua() -> Plant {
    let site = Site::new();
    put_line(&site);
    let file = fs::read_to_string(site.path("line.toml")).unwrap();
    fs::write(site.path("line.toml"), file + "[opcua]\n").unwrap();
    site.ok("init plant --from line.toml");
    Plant::run(site)
}

#[test]
fn a_start_with_a_lot_has_the_amount_that_was_written_just_before_it() {
    plant_with_opc_ua().play("opc_ua_lots.py", "amount_and_start");
}

#[test]
fn a_start_over_opc_ua_brings_its_lot_and_formula_or_starts_nothing() {
    let plant = plant_with_opc_ua();
    plant.site.ok("batch formula set R A Kg=310");
    plant.play("opc_ua_lots.py", "start");
    let batch = completed(&plant, 1).batch;
    assert_eq!((batch.lot.as_deref(), batch.formula.as_deref()), (Some("L 7"), Some("A")));
    assert_eq!(batch.parameters["Kg"], 310.0);
}

#[test]
fn the_console_saves_a_formula_and_starts_a_lot_with_it() {
    in_a_browser_at("batches.py", "lots", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}
