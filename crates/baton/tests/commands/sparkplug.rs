//! The Sparkplug B adapter, against Mosquitto.

use crate::harness::{Plant, SMALL, Site};

const STORIES: &str = "sparkplug.py";

/// The stories start their brokers at copy a's address.
fn broker(site: &Site) -> String {
    format!("--mqtt mqtt://{}:1883", site.address(1))
}

fn small(flags: &str) -> Plant {
    Plant::start_whole(|site| format!("{SMALL} {} {flags}", broker(site)))
}

#[test]
fn the_holder_announces_all_fifty_thousand_points_and_then_their_changes() {
    Plant::start_whole(broker).play(STORIES, "birth_and_data");
}

#[test]
fn each_takeover_is_a_death_and_a_new_birth_and_the_old_holder_stays_away() {
    small("").play(STORIES, "takeovers");
}

#[test]
fn a_holder_that_leaves_on_purpose_publishes_its_own_death() {
    small("").play(STORIES, "farewells");
}

#[test]
fn an_adapter_that_is_restarted_goes_on_counting_its_births() {
    small("").play(STORIES, "restarts");
}

#[test]
fn a_bad_broker_or_host_costs_nothing_but_its_data() {
    small("").play_without_losing_a_cycle(STORIES, "bad_broker");
}

#[test]
fn nothing_is_queued_for_a_broker_that_is_slow() {
    small("").play(STORIES, "slow_broker");
}

#[test]
fn a_broker_may_ask_for_tls_and_a_password_and_off_loopback_it_must_have_tls() {
    small("--tls").play(STORIES, "tls_and_password");
    Site::new().fails("init plant --mqtt mqtt://192.0.2.1", "must speak TLS");
}

#[test]
fn a_birth_that_the_broker_drops_or_hangs_up_on_is_trouble_until_one_gets_through() {
    small("").play(STORIES, "dropped_birth");
}

#[test]
fn no_data_comes_between_a_request_for_a_birth_and_that_birth() {
    small("").play(STORIES, "rebirth");
}

#[test]
fn a_self_signed_broker_is_trusted_only_by_its_very_certificate() {
    small("").play(STORIES, "self_signed");
}
