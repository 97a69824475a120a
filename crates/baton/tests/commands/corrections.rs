//! A held batch is corrected on real processes, by the command line, over HTTP and in the console.

use serde_json::json;

use crate::amounts::{completed, plant, revise, send};
use crate::batches::{KETTLE, edit, put_kettle};
use crate::console::in_a_browser_at;

#[test]
fn each_correction_is_taken_once_and_is_on_the_record_through_a_revision_and_a_blackout() {
    let plant = plant();
    let site = &plant.site;
    revise(
        &plant,
        "\"Kg\" } }]",
        "\"Kg\" } }, { name = 'Q', phase = 'P', with = { Amount = 7 } }]",
    );
    site.ok("set T-WAIT=1");
    site.ok("batch start R");
    site.wait_for_row("batch status", &["P", "running", "Amount=100"]);
    let plan = revise(&plant, "Amount = 7", "Amount = 8");
    assert!(plan.contains("finishes on the recipe"), "{plan}");
    site.fails("batch set Kg=5", "only a held one");
    site.ok("batch hold");
    site.wait_for_row("batch status", &["is held"]);
    site.fails("batch set Kg=501", "0 to 500");
    site.fails("batch skip X", "no step X");
    site.fails("batch repeat Q", "has yet to run");
    site.fails("batch run P Amount=5", "in the middle of a step");
    let line = site.json("batch set Kg=120")["line"].clone();
    site.wait_for_row("batch record", &["set Kg 120 was 100"]);

    let repeat = json!({"order": "repeat", "line": line, "step": "P"});
    for copy in ["a", "b", "c"] {
        assert_eq!(send(&plant, copy, "batches/T/1", &repeat, copy), 200);
    }
    site.wait_for_row("batch status", &["P.1", "stopped"]);
    let stale = json!({"order": "skip", "line": line, "step": "Q"});
    assert_eq!(send(&plant, "a", "batches/T/1", &stale, "stale"), 409);

    plant.kill(&["a", "b", "c", "g1"]);
    plant.restart(&["a", "b", "c", "g1"]);
    site.wait_for_health("healthy");
    site.wait_for_row("batch status", &["lost its memory"]);
    site.ok("set T-WAIT=0");
    site.ok("batch run P Amount=5");
    site.wait_for_row("batch status", &["is held: the phase that was run by hand is complete"]);
    site.ok("batch resume");

    let record = completed(&plant, 1);
    let steps = record.batch.steps.iter().map(|it| (&*it.name, &*it.state, it.inputs["Amount"]));
    let wanted = [
        ("P.1", "stopped", 120.0),
        ("P.hand1", "complete", 5.0),
        ("P", "complete", 120.0),
        ("Q", "complete", 7.0),
    ];
    assert_eq!(Vec::from_iter(steps), wanted);
    let corrections = record.lines.iter().filter(|it| it.kind == "correction" && it.by.is_some());
    let corrections = Vec::from_iter(corrections.filter_map(|it| it.text.as_deref()));
    assert_eq!(corrections, ["set Kg=120", "repeat P", "run P Amount=5"]);
}

#[test]
fn the_console_corrects_a_held_batch_and_a_faceplate_names_its_owner() {
    in_a_browser_at("batches.py", "corrections", |site| {
        put_kettle(site);
        let input = "UREA : REAL; END_VAR\nVAR_INPUT Settle : TIME := T#1s; END_VAR";
        edit(site, "examples/resin-kettle/phases.st", "UREA : REAL; END_VAR", input);
        edit(site, KETTLE, "Amount = \"Urea\"", "Amount = \"Urea\", Settle = \"T#2.5s\"");
        format!("--from {KETTLE}")
    });
}
