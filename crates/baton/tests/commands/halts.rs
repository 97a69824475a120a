//! A halt reaches the batch that runs, and no order from before it undoes it.

use std::sync::Once;

use baton_api::BatchOrder;

use crate::amounts::{plant, revise};
use crate::harness::{Plant, block_on, eventually};

/// Gives an order to batch 1 until that is saved, whether or not control takes it.
fn give(plant: &Plant, order: &BatchOrder) -> baton_api::BatchReceipt {
    eventually(|| {
        block_on(plant.client("a").order_batch("T", 1, order)).map_err(|it| it.to_string())
    })
}

fn running(plant: Plant) -> Plant {
    plant.site.ok("set T-WAIT=1");
    plant.site.ok("batch start R");
    plant.site.wait_for_row("batch status", &["P", "running", "Amount=100"]);
    plant
}

fn held(plant: Plant) -> Plant {
    let plant = running(plant);
    plant.site.ok("batch hold");
    plant.site.wait_for_row("batch status", &["is held"]);
    plant
}

#[test]
fn a_halt_goes_to_the_batch_under_way_though_the_next_ones_start_is_saved() {
    let plant = running(plant());
    plant.kill(&["g1"]);
    plant.site.ok("set T-R.START=2");
    let command = plant.site.spawn("batch abort");
    let named = eventually(|| {
        let value = plant.site.value("T-BATCH.ABORT");
        value.as_f64().filter(|&it| it > 0.0).ok_or("an abort".into())
    });
    assert_eq!(named, 1.0, "{}", command.printed());
    plant.restart(&["g1"]);
    plant.site.wait_for_row("batch status", &["batch 1", "aborted"]);
}

#[test]
fn a_resume_or_a_run_that_waits_is_not_repeated_once_its_batch_is_held_again() {
    let plant = held(plant());
    for command in ["resume", "run P Amount=5"] {
        let (copy, first) = (plant.client("a"), Once::new());
        plant.relay(move |request| {
            if !request.is("POST /v1/batches") || first.is_completed() {
                return request.pass();
            }
            first.call_once(|| {
                block_on(copy.order_batch("T", 1, &BatchOrder::Hold {})).unwrap();
            });
            drop(request.answer(200, r#"{"is_taken": false}"#));
        });
        plant.site.fails(&format!("batch {command} --plant relayed"), "so that is not repeated");
    }
    plant.site.ok("batch resume");
}

#[test]
fn a_stop_that_is_repeated_in_a_blackout_is_not_taken_on_the_old_records_word() {
    let plant = plant();
    let quench = "PROGRAM Q VAR_EXTERNAL WAIT : BOOL; END_VAR
        IF State = Running THEN Done := NOT WAIT; END_IF; END_PROGRAM";
    std::fs::write(plant.site.path("q.st"), quench).unwrap();
    revise(&plant, "phases = [", "phases = [{ name = 'Q', file = 'q.st', on = ['stop'] }, ");
    let plant = running(plant);
    plant.site.ok("batch stop");
    plant.site.ok("batch stop");
    plant.kill(&["a", "b", "c", "g1"]);
    plant.restart(&["a", "b", "c"]);
    assert!(!give(&plant, &BatchOrder::Stop {}).is_taken);
    plant.restart(&["g1"]);
    plant.site.wait_for_health("healthy");
    plant.site.ok("set T-WAIT=0");
    plant.site.wait_for_row("batch record", &["lost its memory"]);
    plant.site.ok("batch stop");
    plant.site.wait_for_row("batch status", &["batch 1", "stopped"]);
}

#[test]
fn a_correction_that_control_has_yet_to_judge_is_not_replaced_by_another() {
    let plant = plant();
    revise(
        &plant,
        "\"Kg\" } }]",
        "\"Kg\" } }, { name = 'Q', phase = 'P', with = { Amount = 7 } }]",
    );
    let plant = held(plant);
    let line = block_on(plant.client("a").batch_record("T", 1)).unwrap().batch.line;
    plant.kill(&["g1"]);
    let first = BatchOrder::Set { line, parameters: [("Kg".into(), 20.0)].into() };
    assert!(!give(&plant, &first).is_taken);
    plant.site.fails("batch skip Q", "control has yet to judge that");
    plant.restart(&["g1"]);
    plant.site.wait_for_row("batch record", &["set Kg 20 was 100"]);
}
