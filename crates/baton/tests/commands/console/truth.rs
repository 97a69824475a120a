//! What the console shows is the truth: through failures, forces and revisions, and on any screen.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use baton_lab::faults::with_wrong_clock;

use super::{in_a_browser, in_a_browser_at};
use crate::batches::{KETTLE, put_kettle};
use crate::guide;
use crate::harness::{SMALL, Site, copy_tree};

const SKID: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/console/skid");

pub fn at_the_skid(script: &str, story: &str, flags: &str) {
    in_a_browser_at(script, story, |site| {
        copy_tree(Path::new(SKID), &site.path("skid"));
        let file = site.path("skid/skid.toml");
        fs::write(&file, guide::on_site(&fs::read_to_string(&file).unwrap(), site)).unwrap();
        format!("--from skid/skid.toml {flags}")
    });
}

#[test]
fn a_motor_that_control_has_left_is_not_shown_drawn_or_exported_as_running() {
    at_the_skid("values.py", "stopped_motor", "");
}

#[test]
fn an_alarms_value_is_stale_in_both_lists_once_its_gateway_is_dead() {
    at_the_skid("values.py", "old_alarm_value", "");
}

#[test]
fn a_faceplate_names_a_permissive_whose_sensor_is_behind_a_dead_gateway() {
    let unit = "motors = [{ actuator = 'PUMP', permissives = ['U-LT > 10'] }]";
    beside_another_gateway("unread_permissive", unit, "LT");
}

#[test]
fn a_faceplate_lists_each_interlock_with_its_delay_and_text_before_it_acts() {
    let unit = "points = [{ name = 'SEAL', span = [0, 9], initial = 9, stops = false }]
motors = [{ actuator = 'PUMP', interlocks = ['U-LT > 99', { when = 'SEAL < 5', delay_s = 3600, text = 'No <b>seal</b> water' }] }]";
    beside_another_gateway("listed_interlocks", unit, "LT");
}

#[test]
fn a_trip_by_a_lost_sensor_an_expressions_alarm_and_a_write_are_told_in_words_and_units() {
    let unit = "points = [{ name = 'DOSE', unit = 'kg', span = [0, 99], initial = 0 }]
sensors = [{ name = 'PT', span = [0, 10], simulate = { start = 1 } }]
alarms = [{ name = 'BOTH', when = 'DOSE > 10 AND PT > 8', text = 'Both' }]
motors = [{ actuator = 'PUMP', interlocks = ['U-TEMP > 90'] }]";
    beside_another_gateway("causes_and_units", unit, "TEMP");
}

#[test]
fn an_export_from_the_history_names_a_motors_states_and_calls_no_bypass_a_force() {
    at_the_skid("values.py", "kept_states", "--history");
}

/// The unit `T` has a pump and these tables. `U`, behind another gateway, has this sensor.
fn beside_another_gateway(story: &str, tables: &str, sensor: &str) {
    in_a_browser_at("values.py", story, |site| {
        let node =
            |(name, host)| format!("{{ name = '{name}', address = '{}' }}", site.address(host));
        let copies = [("a", 1), ("b", 2), ("c", 3)].map(node).join(", ");
        let gateways =
            [("g1", 4), ("g2", 5)].map(node).join(", ").replace(" }", ", simulate = true }");
        let file = format!(
            "name = 'line-01'\ncopy = [{copies}]\ngateway = [{gateways}]
[[unit]]
name = 'T'
gateways = ['g1']
actuators = [{{ name = 'PUMP', safe = 0 }}]
{tables}
[[unit]]
name = 'U'
gateways = ['g2']
sensors = [{{ name = '{sensor}', span = [0, 100], simulate = {{ start = 50 }} }}]"
        );
        fs::write(site.path("line.toml"), file).unwrap();
        "--from line.toml".into()
    });
}

#[test]
fn a_journal_that_no_copy_has_given_is_not_called_empty() {
    at_the_skid("values.py", "unknown_journal", "");
}

#[test]
fn a_program_is_called_running_only_while_that_is_known() {
    at_the_skid("values.py", "dead_program", "");
}

#[test]
fn a_force_and_a_bypass_are_marked_wherever_their_values_show() {
    at_the_skid("values.py", "marks", "");
}

#[test]
fn a_number_keeps_its_digits_whatever_its_span() {
    at_the_skid("values.py", "digits", "");
}

#[test]
fn a_force_takes_on_and_off_or_names_the_true_range() {
    at_the_skid("values.py", "typed_forces", "");
}

#[test]
fn an_export_has_units_and_the_values_in_force() {
    at_the_skid("values.py", "steady_export", "");
}

#[test]
fn a_trend_goes_by_the_lines_clock_and_not_the_browsers() {
    at_the_skid("values.py", "slow_clock", "--history");
}

#[test]
fn history_fills_the_hole_in_a_trend_whose_browser_was_cut_off() {
    at_the_skid("values.py", "cut_off_browser", "--history");
}

#[test]
fn the_past_is_never_drawn_or_exported_in_a_later_unit() {
    at_the_skid("values.py", "earlier_unit", "--history");
}

#[test]
fn values_and_buttons_can_be_seen_on_a_small_screen() {
    at_the_skid("values.py", "small_screens", "");
}

#[test]
fn a_number_is_refused_if_its_unit_changed_while_it_was_typed() {
    at_the_skid("revisions.py", "new_unit", "");
}

#[test]
fn a_number_is_refused_if_its_unit_changed_while_it_was_on_its_way() {
    at_the_skid("revisions.py", "new_unit_on_the_way", "");
}

#[test]
fn a_search_and_a_half_typed_value_outlast_a_revision() {
    at_the_skid("revisions.py", "work_stays", "");
}

#[test]
fn a_faults_mark_follows_its_statement_and_a_second_fault_is_said_in_words() {
    at_the_skid("revisions.py", "faulted_program", "");
}

#[test]
fn an_open_page_talks_to_a_copy_that_is_added() {
    at_the_skid("revisions.py", "new_copy", "");
}

#[test]
fn a_long_revision_lists_what_it_removed() {
    at_the_skid("revisions.py", "long_summary", "");
}

#[test]
fn nobody_can_hide_a_system_alarm_from_the_next_operator() {
    at_the_skid("overviews.py", "viewer", "");
}

#[test]
fn a_gateways_restart_leaves_an_alarm_that_is_counted_and_no_takeover() {
    in_a_browser("overviews.py", "restarted_gateway", "");
}

#[test]
fn an_open_overview_shows_a_line_that_is_added() {
    in_a_browser("overviews.py", "added_line", "");
}

#[test]
fn the_machines_of_a_line_that_has_died_are_not_called_up() {
    in_a_browser("overviews.py", "dead_line", "--lines 2 --paired");
}

#[test]
fn a_token_is_called_revoked_and_anothers_line_is_not_called_silent() {
    in_a_browser("overviews.py", "tokens", "--lines 2");
}

#[test]
fn the_records_are_found_in_any_case_and_say_what_changed_from_what() {
    at_the_skid("values.py", "records", "");
}

#[test]
fn of_two_operators_the_first_starts_a_batch_whose_record_names_what_was_forced() {
    in_a_browser_at("batches.py", "rivals", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn a_typed_amount_stays_while_a_parameter_before_it_comes_and_goes() {
    in_a_browser_at("revisions.py", "typed_amount", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn a_silenced_horn_sounds_for_an_alarm_that_comes_again_or_takes_anothers_place() {
    at_the_skid("revisions.py", "worse_alarm", "");
}

#[test]
fn the_records_are_marked_while_no_copy_is_sure_to_have_all() {
    at_the_skid("revisions.py", "incomplete_records", "");
}

#[test]
fn an_open_page_shows_the_copy_that_has_replaced_the_one_that_served_it() {
    at_the_skid("revisions.py", "replaced_copy", "");
}

#[test]
fn a_pairs_writer_and_spare_are_shown_through_a_switch_and_a_death() {
    in_a_browser("machines.py", "pair", "--paired");
}

#[test]
fn an_open_page_names_the_network_that_has_failed_and_operates_by_the_other() {
    // With loopback's addresses, which need no TLS.
    let flags = |_: &Site| format!("{SMALL} --networks 2");
    Site::apart(|| in_a_browser_at("machines.py", "lost_network", flags));
}

#[test]
fn a_trend_draws_and_exports_each_of_several_days_at_its_time() {
    in_a_browser_at("trends.py", "days", |site| {
        for hours in [72, 24, 0] {
            let dir = site.path(&format!("slow-{hours}"));
            fs::create_dir(&dir).unwrap();
            let env = with_wrong_clock(&dir, -hours * 3_600_000).unwrap().env;
            let env = env.iter().map(|(name, value)| (name.to_str().unwrap(), value.to_str()));
            let env = serde_json::to_vec(&BTreeMap::from_iter(env)).unwrap();
            fs::write(dir.join("env.json"), env).unwrap();
        }
        format!("{SMALL} --history {}", site.base())
    });
}
