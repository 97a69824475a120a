//! The OPC UA door, against asyncua.

use crate::harness::Plant;

const STORIES: &str = "opc_ua.py";

fn play(story: &str) {
    Plant::start("--opcua").play(STORIES, story);
}

#[test]
fn a_client_browses_reads_and_subscribes_to_all_fifty_thousand_points() {
    Plant::start_whole(|_| "--opcua".into()).play(STORIES, "every_point");
}

#[test]
fn a_good_write_survives_a_blackout_and_none_is_good_without_a_majority() {
    play("good_means_saved");
}

#[test]
fn status_codes_and_the_service_level_follow_the_copy_even_when_values_are_steady() {
    play("quality");
}

#[test]
fn a_client_moves_to_the_best_other_copy_when_its_own_dies() {
    play("moves_on");
}

#[test]
fn a_write_left_at_a_frozen_copy_does_not_overwrite_a_later_one() {
    play("left_at_a_frozen_copy");
}

#[test]
fn a_session_has_the_role_of_its_token_and_ends_with_it() {
    play("users");
}

#[test]
fn channels_are_encrypted_and_a_certificate_waits_for_approval() {
    play("encrypted");
}

#[test]
fn bad_input_gets_a_status_code_and_changes_nothing() {
    play("bad_input");
}

#[test]
fn a_flood_at_the_holder_loses_no_cycle_and_no_client() {
    Plant::start("--opcua").play_without_losing_a_cycle(STORIES, "flood");
}
