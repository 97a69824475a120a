//! An OPC UA write that its client has given up never overwrites one that it has since saved elsewhere.

use crate::harness::{Plant, RECIPE, block_on};
use crate::held_up_changes::can_lose_packets;

fn play(story: &str) {
    Plant::start("--opcua").play("opc_ua_abandoned.py", story);
}

#[test]
fn a_write_given_up_at_a_briefly_frozen_adapter_is_not_made_even_if_a_keep_alive_follows_it() {
    play("frozen_adapter");
}

#[test]
fn a_write_whose_client_has_hung_up_is_not_made_however_young_it_is() {
    play("hung_up");
}

#[test]
fn a_write_given_up_while_the_adapter_waits_for_its_copy_is_not_made() {
    play("frozen_copy");
}

#[test]
fn a_write_given_up_while_the_network_holds_it_is_not_made() {
    play("held_on_its_way");
}

#[test]
fn a_write_given_up_while_its_copy_hears_no_majority_is_not_made() {
    play("copy_without_a_majority");
}

#[test]
fn a_write_given_up_sooner_than_its_request_says_is_not_made() {
    let plant = Plant::start("--opcua");
    plant.play("opc_ua_abandoned.py", "given_up_at_once");
    let readings = block_on(plant.client("a").read_confirmed(&[RECIPE])).unwrap();
    assert_eq!(readings.points[RECIPE].value, Some(22.0), "the later write was overwritten");
}

#[test]
fn a_write_given_up_at_once_at_a_frozen_adapter_or_copy_is_not_made() {
    play("given_up_at_once_while_frozen");
}

#[test]
fn a_write_that_bears_no_time_is_not_made_if_its_client_hung_up_while_its_packets_were_lost() {
    if can_lose_packets() {
        play("undated_and_hung_up");
    }
}

#[test]
fn a_write_that_bears_no_time_is_taken_for_new_after_it_was_given_up() {
    let plant = Plant::start("--opcua");
    plant.play("opc_ua_abandoned.py", "undated");
    let readings = block_on(plant.client("a").read_confirmed(&[RECIPE])).unwrap();
    // Limit: an-undated-opc-ua-write-lands-late
    assert_ne!(readings.points[RECIPE].value, Some(22.0), "it was told from a new write");
}
