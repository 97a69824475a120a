//! No OPC UA client takes service from the others.

use crate::harness::Plant;

fn play(story: &str) {
    Plant::start("--opcua").play("opc_ua_shares.py", story);
}

#[test]
fn a_viewers_flood_of_reads_refuses_no_operators_write() {
    play("reads");
}

#[test]
fn a_viewer_who_takes_every_item_that_it_can_leaves_an_operator_its_own() {
    play("items");
}

#[test]
fn an_anonymous_client_gets_only_a_few_items() {
    play("anonymous_items");
}

#[test]
fn a_viewer_who_makes_thousands_of_sessions_loses_only_its_own() {
    play("sessions");
}

#[test]
fn a_browse_path_that_is_long_or_fans_out_is_refused() {
    play("browse_paths");
}

#[test]
fn a_small_request_for_large_standard_nodes_is_refused() {
    play("large_standard_nodes");
}
