//! What was typed keeps its meaning, and what is shown beside it is its own. Those that run apart use HTTPS.

use super::in_a_browser_at;
use super::truth::at_the_skid;
use crate::batches::{KETTLE, put_kettle};
use crate::harness::Site;

fn at_the_kettle(story: &str) {
    in_a_browser_at("typing_on.py", story, |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn an_amount_that_outlasts_a_refused_start_is_not_sent_in_a_new_unit() {
    Site::apart(|| at_the_kettle("amount_in_a_new_unit"));
}

#[test]
fn no_default_takes_the_place_of_a_typed_amount_unnoticed() {
    at_the_kettle("renamed");
}

#[test]
fn a_typed_amount_and_its_unit_outlast_another_page_and_another_batch() {
    at_the_kettle("interrupted");
}

#[test]
fn no_undo_brings_back_digits_that_were_typed_in_another_unit() {
    at_the_skid("typing_on.py", "undone", "");
}

#[test]
fn a_force_that_was_refused_for_its_unit_must_be_typed_again() {
    Site::apart(|| at_the_skid("typing_on.py", "force_in_a_new_unit", ""));
}

#[test]
fn a_programs_values_stand_only_beside_its_own_lines() {
    at_the_skid("typing_on.py", "namesakes", "");
}

#[test]
fn a_reloaded_trend_keeps_its_length_and_says_that_no_history_is_kept() {
    Site::apart(|| at_the_skid("typing_on.py", "reloaded_trend", ""));
}

#[test]
fn every_change_of_a_revision_can_be_read() {
    at_the_skid("typing_on.py", "every_change", "");
}

#[test]
fn frozen_copies_leave_the_holder_unknown_and_an_outputs_bar_stale() {
    at_the_skid("typing_on.py", "frozen_copies", "");
}
