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
    baton_known::still_fails("an-opc-ua-stop-passes-its-start", "the start came last", || {
        assert_eq!(readings.points[RECIPE].value, Some(0.0), "the start came last");
    });
}

#[test]
fn a_buttons_press_is_saved_though_its_release_follows() {
    play("button");
}

#[test]
fn a_batch_is_saved_whole_though_another_value_of_one_point_follows() {
    play("batch");
}
