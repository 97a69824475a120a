//! The console at the example's kettle: its graphic, and its system alarms.

use crate::batches::{KETTLE, put_kettle};
use crate::console::in_a_browser_at;

fn at_the_kettle(story: &str) {
    in_a_browser_at("graphics.py", story, |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}

#[test]
fn a_graphic_opens_faceplates_and_marks_forces_alarms_and_bad_and_stale_values() {
    at_the_kettle("kettle");
}

#[test]
fn an_open_console_follows_a_revision_to_a_drawing_programs_file_and_runs_none_of_it() {
    at_the_kettle("redrawn");
}

#[test]
fn the_console_shelves_a_lost_spare_and_offers_no_shelf_for_a_force() {
    at_the_kettle("shelved");
}
