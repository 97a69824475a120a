//! A line that waits for an absent copy says so, and says what ends the wait.

use crate::harness::{Plant, eventually};

fn wait_until_advised(plant: &Plant, copy: usize, advice: &[&str]) {
    eventually(|| {
        let waits = plant.site.status()["copies"][copy]["status"]["waiting"].to_string();
        advice.iter().all(|words| waits.contains(words)).then_some(()).ok_or(waits)
    });
}

#[test]
fn after_a_blackout_a_bare_majority_names_the_absent_copy_and_the_token_that_drives_meanwhile() {
    let plant = Plant::start("");
    plant.kill(&["a", "b", "c", "g1", "g2"]);
    plant.restart(&["a", "b", "g1", "g2"]);
    let grant = "--line line-01 --survivor a";
    wait_until_advised(&plant, 0, &["it needs the points of c", "with an empty one", grant]);
    plant.site.ok(&format!("arbiter grant plant {grant} --yes"));
    plant.restart(&["c"]);
    plant.site.wait_for_health("healthy");
    plant.assert_audit_is_clean();
}

#[test]
fn a_copy_that_cannot_stand_in_names_the_one_that_serves_as_the_survivor() {
    let plant = Plant::start("");
    plant.kill(&["a", "c", "g1", "g2"]);
    plant.restart(&["c", "g1", "g2"]);
    wait_until_advised(&plant, 2, &["it needs the points of a", "--survivor b"]);
}

#[test]
fn a_stand_in_says_that_its_time_runs_out() {
    let plant = Plant::start("");
    plant.kill(&["a", "c"]);
    plant.restart(&["c"]);
    wait_until_advised(&plant, 2, &["it lends its vote for", "the missing copies"]);
}
