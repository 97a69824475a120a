//! An OPC UA subscriber comes to show what is current, whatever it does with its subscription.

use crate::harness::Plant;

fn play(story: &str) {
    Plant::start("--opcua").play("opc_ua_subscriptions.py", story);
}

#[test]
fn a_client_that_turns_reporting_on_is_told_what_changed_meanwhile() {
    play("hot_failover");
}

#[test]
fn a_queue_that_is_shortened_keeps_the_newest_value() {
    play("shorter_queue");
}

#[test]
fn an_item_sampled_at_its_subscriptions_interval_shows_a_value_that_has_come_back() {
    play("interval_of_the_subscription");
}

#[test]
fn a_client_that_is_hundreds_of_messages_behind_comes_to_show_every_point() {
    play("backlog");
}

#[test]
fn a_subscription_goes_on_after_a_transfer_to_any_session_of_a_connection() {
    play("transfer");
}

#[test]
fn a_subscription_goes_on_when_its_session_signs_in_with_another_token() {
    play("change_of_user");
}

#[test]
fn a_change_that_was_lost_with_a_connection_is_reported_again_on_the_next() {
    play("lost_with_the_connection");
}
