//! The OPC UA adapter, against asyncua, open62541 and node-opcua.

use baton_admin::client::{CopyClient, Endpoint};

use crate::harness::{Plant, block_on};
use crate::health::Held;

const STORIES: &str = "opc_ua.py";
const ATTACKS: &str = "opc_ua_attacks.py";
const CLIENTS: &str = "opc_ua_clients.py";

fn play(story: &str) {
    Plant::start("--opcua").play(STORIES, story);
}

#[test]
fn a_client_browses_reads_and_subscribes_to_all_fifty_thousand_points() {
    Plant::start_whole(|_| "--opcua".into()).play(STORIES, "every_point");
}

#[test]
fn a_viewer_subscribes_to_all_fifty_thousand_points_within_its_rate() {
    Plant::start_whole(|_| "--opcua".into()).play(STORIES, "every_point_as_a_viewer");
}

#[test]
fn a_good_write_survives_a_blackout_and_none_is_good_without_a_majority() {
    Plant::start("--opcua").play(STORIES, "good_means_saved");
}

#[test]
fn status_codes_and_the_service_level_follow_the_copy_even_when_values_are_steady() {
    play("quality");
}

#[test]
fn a_copy_whose_disk_hangs_has_a_lower_service_level_than_the_others() {
    let plant = Plant::start("--opcua");
    let _held = Held::new(&plant, "c", "point-log");
    plant.play(STORIES, "hung_disk");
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
fn a_token_must_be_shown_whole_and_so_counts_as_one() {
    let plant = Plant::start("--opcua");
    let endpoint = Endpoint::from(plant.process("a"));
    let bound = endpoint.audience.clone().unwrap().bind(&plant.site.manifest().token).unwrap();
    block_on(CopyClient::new(Endpoint { audience: None, ..endpoint }, &bound).status()).unwrap();
    std::fs::write(plant.site.path("bound"), bound).unwrap();
    plant.play(STORIES, "bound_token");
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

#[test]
fn a_write_left_at_a_frozen_adapter_does_not_overwrite_a_later_one() {
    play("left_at_a_frozen_adapter");
}

#[test]
fn a_stranger_who_nests_any_type_deeply_is_refused_and_disturbs_nobody() {
    Plant::start("--opcua").play_without_losing_a_cycle(ATTACKS, "nesting");
}

#[test]
fn a_user_who_nests_a_megabyte_deep_is_refused_and_disturbs_nobody() {
    Plant::start("--opcua").play_without_losing_a_cycle(ATTACKS, "nesting_with_a_token");
}

#[test]
fn openings_that_are_not_whole_blocks_are_refused_and_disturb_nobody() {
    Plant::start("--opcua").play_without_losing_a_cycle(ATTACKS, "short_blocks");
}

#[test]
fn strangers_who_bring_rsa_work_hold_up_no_client_that_has_signed_in() {
    Plant::start("--opcua").play_without_losing_a_cycle(ATTACKS, "rsa_work");
}

#[test]
fn strangers_who_bring_decoding_work_hold_up_no_client_that_has_signed_in() {
    Plant::start("--opcua").play_without_losing_a_cycle(ATTACKS, "decoding_work");
}

#[test]
fn a_filter_whose_elements_name_each_other_is_refused() {
    Plant::start("--opcua").play(ATTACKS, "chained_filter");
}

#[test]
fn a_channel_and_a_session_are_only_for_the_application_that_has_their_key() {
    Plant::start("--opcua").play(ATTACKS, "borrowed_certificate");
}

#[test]
fn trusting_a_certificate_by_its_thumbprint_trusts_no_look_alike() {
    Plant::start("--opcua").play(ATTACKS, "look_alike");
}

#[test]
fn a_chunk_that_is_altered_repeated_or_downgraded_ends_its_channel() {
    Plant::start("--opcua").play(ATTACKS, "tampering");
}

#[test]
fn a_user_who_leaves_large_requests_unfinished_does_not_exhaust_the_adapter() {
    Plant::start("--opcua").play(ATTACKS, "hoarding");
}

#[test]
fn nobody_else_on_the_host_reaches_the_library_unguarded() {
    Plant::start("--opcua").play(ATTACKS, "back_way");
}

#[test]
fn an_encrypted_open62541_client_stays_connected_through_twenty_renewals() {
    Plant::start("--opcua").play(CLIENTS, "open62541");
}

#[test]
fn node_opcua_connects_to_the_published_url_with_its_defaults() {
    Plant::start("--opcua").play(CLIENTS, "node_opcua");
}

#[test]
fn each_value_of_a_write_is_refused_if_it_is_anonymous_half_a_choice_or_one_of_two() {
    Plant::start("--opcua").play("standards.py", "doubtful_writes");
}

#[test]
fn find_servers_names_every_copy() {
    Plant::start("--opcua").play("standards.py", "find_servers");
}

#[test]
fn a_server_certificate_that_is_out_of_date_is_reported() {
    Plant::start("--opcua").play("standards.py", "certificate_dates");
}
