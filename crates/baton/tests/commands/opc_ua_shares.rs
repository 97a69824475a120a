//! No OPC UA client takes service from the others.

use std::fs;

use baton_admin::credentials::{Credentials, Reach, Role};

use crate::harness::Plant;

fn play(story: &str) {
    Plant::start("--opcua").play("opc_ua_shares.py", story);
}

#[test]
fn a_viewers_flood_of_reads_refuses_no_operators_write() {
    play("reads");
}

#[test]
fn a_brief_write_passes_the_reads_on_its_own_connection() {
    play("own_reads");
}

#[test]
fn a_brief_write_is_made_while_its_client_is_slow_to_take_answers() {
    play("untaken_answers");
}

#[test]
fn a_viewer_who_takes_every_item_that_it_can_leaves_an_operator_its_own() {
    play("items");
}

#[test]
fn forty_viewers_who_take_every_item_that_they_can_leave_an_operator_its_own() {
    play_with_viewers(40, "items_of_many");
}

#[test]
fn the_viewer_with_the_most_items_gives_an_operator_room_for_its_line_and_is_told() {
    play_with_viewers(5, "items_taken_back");
}

#[test]
fn viewers_who_never_finish_browsing_do_not_keep_an_operator_from_it() {
    play_with_viewers(2, "references_taken_back");
}

#[test]
fn viewers_who_never_finish_their_requests_do_not_keep_out_an_operators_large_one() {
    play_with_viewers(4, "uploads_taken_back");
}

fn play_with_viewers(count: usize, story: &str) {
    let plant = Plant::start("--opcua");
    let mut credentials = Credentials::open(&plant.site.path("plant"), None).unwrap();
    let mut add = |name: &str| {
        credentials.add_token((&["line-01"], Reach::Plant), name, Role::Viewer, None, None)
    };
    let tokens = Vec::from_iter((0..count).map(|number| add(&format!("viewer{number}")).unwrap()));
    drop(credentials);
    fs::write(plant.site.path("tokens"), tokens.join("\n")).unwrap();
    plant.play("opc_ua_shares.py", story);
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
