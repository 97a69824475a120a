//! Copies and gateways that come and go while the line runs.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, thread};

use baton_audit::{Fault, FaultKind, LogEvent};
use baton_lab::clock;
use baton_lab::load::Load;

use crate::harness::{Plant, Site};

const FILE: &str = "plant/lines/line-01/line.toml";

/// Applies `text`, and meanwhile starts and stops processes as `processes.json` says.
fn apply(plant: &Plant, load: Option<&Load>, text: &str) {
    let site = &plant.site;
    fs::write(site.path("new.toml"), text).unwrap();
    let follow = || {
        let manifest = site.manifest();
        let [added, removed] = plant.supervisor.follow(&manifest.processes, Duration::from_secs(3));
        added.iter().for_each(|id| plant.supervisor.start(id).unwrap());
        for id in added.iter().chain(&removed) {
            load.iter().for_each(|load| load.follow(&manifest, id));
        }
    };
    thread::scope(|scope| {
        let engineer = scope.spawn(|| site.ok("apply plant new.toml --yes --patience 1m"));
        while !engineer.is_finished() {
            thread::sleep(Duration::from_millis(20));
            follow();
        }
    });
    follow();
}

/// The line's first file, with these copies. Each letter has an address of its own.
fn with_copies(site: &Site, first: &str, letters: &str) -> String {
    let kept = first.split_inclusive("\n\n").filter(|table| {
        let is_of = |name| table.contains(&format!("name = \"{name}\""));
        !table.contains("[[copy]]") || letters.chars().any(is_of)
    });
    let added = letters.chars().filter(|&name| name > 'c').map(|name| {
        format!("\n[[copy]]\nname = \"{name}\"\naddress = \"{}\"\n", site.address(name as u8))
    });
    kept.map(String::from).chain(added).collect()
}

fn copies(plant: &Plant) -> String {
    let names: BTreeSet<_> =
        plant.site.manifest().copies("line-01").map(|it| it.id.clone()).collect();
    names.into_iter().collect()
}

#[test]
fn under_load_three_copies_become_five_and_three_others_with_no_cycle_and_no_write_lost() {
    let plant = Plant::start_at(Site::alone(), "");
    let first = fs::read_to_string(plant.site.path(FILE)).unwrap();
    plant.site.ok("handover --to a");
    plant.assert_undisturbed_under(|load| {
        apply(&plant, Some(load), &with_copies(&plant.site, &first, "abcde"));
        assert_eq!(copies(&plant), "abcde");
        let from = clock::now();
        apply(&plant, Some(load), &with_copies(&plant.site, &first, "cde"));
        assert_eq!(copies(&plant), "cde");
        let what = FaultKind::Handover("a".into());
        load.record_fault("line-01", Fault { from, until: clock::now(), slack_ms: 0, what });
    });
    assert_eq!(plant.site.wait_for_health("healthy")["revision"], 6);
}

#[test]
fn ids_are_used_again_once_a_line_has_had_eight_copies() {
    let plant = Plant::start("");
    let (site, point) = (&plant.site, crate::harness::RECIPE);
    let first = fs::read_to_string(site.path(FILE)).unwrap();
    for (value, letters) in (1..).zip(["def", "ghi", "jkl"]) {
        site.ok(&format!("set {point}={value}"));
        apply(&plant, None, &with_copies(site, &first, letters));
        assert_eq!((copies(&plant), site.value(point)), (letters.into(), f64::from(value).into()));
    }
    // The arbiter must find the survivor by its id, which is not its place in any list.
    site.wait_for_health("healthy");
    plant.kill(&["j", "l"]);
    assert!(site.ok("arbiter grant plant --survivor k --yes").contains("k is driving"));
    plant.assert_audit_is_clean();
}

#[test]
fn a_removed_gateway_runs_until_its_actuators_are_in_their_safe_state() {
    let plant = Plant::start("");
    let first = fs::read_to_string(plant.site.path(FILE)).unwrap();
    let third = format!(
        "[[gateway]]\nname = 'g3'\naddress = '{}'\nsimulate = true
        [[unit]]\nname = 'X'\ngateways = ['g3']\nactuators = [{{ name = 'V', safe = 0, rest = 40 }}]",
        plant.site.address(21)
    );
    apply(&plant, None, &format!("{first}\n{third}"));
    let log = plant.site.path("plant/lines/line-01/g3/log");
    apply(&plant, None, &first);
    let files = crate::harness::files_under(&log).into_iter();
    let text: String = files.map(|file| fs::read_to_string(file).unwrap()).collect();
    assert!(text.contains(r#""cycle""#), "{text}");
    assert!(text.lines().last().unwrap().contains("safe_state"), "{text}");
    assert!(
        !plant
            .log("g1")
            .iter()
            .skip_while(|it| !matches!(it, LogEvent::Cycle { .. }))
            .any(|it| matches!(it, LogEvent::SafeState))
    );
    plant.assert_audit_is_clean();
}
