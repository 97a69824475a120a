//! An operator types and clicks as a person does: one click does one thing, and each receipt is true.

use crate::console::in_a_browser;

#[test]
fn a_typed_comma_is_taken_as_it_was_meant_or_refused() {
    in_a_browser("operating.py", "commas", "");
}

#[test]
fn an_operator_is_told_when_somebody_else_got_there_first_but_never_for_a_stop() {
    in_a_browser("operating.py", "rivals", "");
}

#[test]
fn a_start_whose_answer_is_lost_is_repeated_at_another_copy_and_undoes_no_stop() {
    in_a_browser("operating.py", "lost_answer", "");
}

#[test]
fn a_stop_at_a_copy_that_falls_silent_is_saved_at_another_under_its_key() {
    in_a_browser("operating.py", "silent_copy", "");
}

#[test]
fn a_second_click_acknowledges_no_second_alarm() {
    in_a_browser("operating.py", "double_clicks", "");
}

#[test]
fn a_failed_write_shows_in_view_and_a_survivors_is_followed_until_it_is_saved() {
    in_a_browser("operating.py", "receipt_in_view", "");
}

#[test]
fn choosing_a_length_shelves_nothing_and_shelved_alarms_are_counted() {
    in_a_browser("operating.py", "shelving", "");
}

#[test]
fn a_motors_receipt_says_whether_it_started_and_why_not() {
    in_a_browser("operating.py", "motors", "");
}

#[test]
fn the_points_page_names_what_it_writes_and_asks_twice_for_a_start() {
    in_a_browser("operating.py", "points", "");
}

#[test]
fn an_acknowledged_alarm_marks_its_tile_its_faceplate_and_its_unit() {
    in_a_browser("operating.py", "alarm_marks", "");
}

#[test]
fn values_are_not_called_live_once_their_copy_is_silent() {
    in_a_browser("operating.py", "silence", "");
}

#[test]
fn a_page_keeps_its_tag_and_an_unknown_one_opens_no_other() {
    in_a_browser("operating.py", "addresses", "");
}

#[test]
fn arming_a_start_arms_none_on_another_line() {
    in_a_browser("operating.py", "other_line", "--lines 2");
}

#[test]
fn a_refused_token_leads_back_to_the_sign_in_form() {
    in_a_browser("operating.py", "tokens", "");
}

#[test]
fn chromium_operates_a_line_over_https_once_it_trusts_the_plants_authority() {
    in_a_browser("trusted.py", "chromium", "--tls");
}

#[test]
fn firefox_operates_a_line_over_https_once_it_trusts_the_plants_authority() {
    in_a_browser("trusted.py", "firefox", "--tls");
}

#[test]
fn the_console_goes_on_by_the_second_network_when_the_first_fails() {
    in_a_browser("operating.py", "two_networks", "--networks 2");
}
