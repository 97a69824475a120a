//! OPC UA writes that are sent while an earlier one of their connection has no answer yet.

use crate::harness::{Plant, RECIPE, block_on};

fn play(story: &str) -> Plant {
    let plant = Plant::start("--opcua");
    plant.play("opc_ua_order.py", story);
    plant
}

#[test]
fn a_stop_is_not_overwritten_by_the_start_that_was_sent_before_it() {
    let plant = play("start_and_stop");
    let readings = block_on(plant.client("a").read_confirmed(&[RECIPE])).unwrap();
    assert_eq!(readings.points[RECIPE].value, Some(0.0), "the start came last");
}

#[test]
fn a_small_write_does_not_pass_the_large_one_before_it() {
    play("large_and_small");
}

#[test]
fn a_stop_that_a_later_write_has_passed_is_still_carried_out_and_the_rest_of_its_write_is_not() {
    play("late_stop");
}

#[test]
fn a_late_stop_does_not_undo_the_write_that_has_passed_it() {
    play("passed_stop");
}

#[test]
fn every_stop_of_a_long_row_reaches_the_copy_while_none_is_answered() {
    play("row_of_stops");
}

#[test]
fn a_buttons_press_is_saved_though_its_release_follows() {
    play("button");
}

#[test]
fn a_batch_is_saved_whole_though_another_value_of_one_point_follows() {
    play("batch");
}
