//! What one build can show of upgrades. `scripts/check-upgrade` does the rest, with two.

use std::fs;
use std::path::Path;

use baton_admin::client::{ActionRequest, ActionState};
use baton_audit::LogEvent;
use baton_files::disk::KeptRevisions;
use baton_files::layout::PlantDir;
use baton_model::{Contents, Formats, Line, Revision};
use baton_wire::Release;
use serde_json::json;

use crate::harness::{Plant, Site, block_on, copy_tree, eventually, files_under};

const FORMATS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../checks/formats");

/// A line on the disks that `scripts/keep-stored-data` has kept in `stored`. They may name its addresses.
fn start_on(stored: &Path) -> Plant {
    let site = Site::new();
    site.ok(&format!("init plant --from {FORMATS}/line.toml"));
    for node in ["a", "b", "c", "g1"] {
        let dir = site.path("plant/lines/line-01");
        fs::remove_dir_all(dir.join(node).join("data")).unwrap();
        copy_tree(&stored.join(node), &dir);
    }
    Plant::run(site)
}

#[test]
fn a_line_goes_on_from_the_disks_of_each_earlier_build() {
    let kept = Vec::from_iter(fs::read_dir(format!("{FORMATS}/stored")).unwrap().flatten());
    assert!(!kept.is_empty());
    for stored in kept {
        let plant = start_on(&stored.path());
        let saved =
            [("T1-RCP1", 11.0), ("T1-RCP2", 22.0), ("T1-TIC.SP", 72.0), ("T1-FIC.GAIN", 0.25)];
        let dose = ActionRequest { actuator: "T1-DOSE".into(), value: 80.0, duration_ms: 200 };
        for copy in ["a", "b", "c"].map(|copy| plant.client(copy)) {
            for (point, value) in saved {
                assert_eq!(block_on(copy.read(&[point])).unwrap().points[point].value, Some(value));
            }
            assert_eq!(block_on(copy.act("first-dose", &dose)).unwrap().state, ActionState::Done);
        }
        let doses = plant.log("g1").into_iter().filter(|it| matches!(it, LogEvent::Action { .. }));
        assert_eq!(doses.count(), 1, "the dose has run again");
        let mut epochs = Vec::from_iter(plant.commands("g1").into_iter().map(|(epoch, _)| epoch));
        epochs.dedup();
        assert!(epochs.len() > 2 && epochs.is_sorted(), "{epochs:?}");
        for output in files_under(&plant.site.path("plant/output")) {
            let said = fs::read_to_string(output).unwrap();
            assert!(!said.contains("WARN") && !said.contains("ERROR"), "{said}");
        }
    }
}

#[test]
fn the_status_shows_every_nodes_release_and_nothing_is_finished_while_one_is_not_heard() {
    let plant = Plant::start("");
    let releases = || plant.site.json("upgrade status")["lines"][0].clone();
    let ours = ["a", "b", "c", "g1", "g2"].map(|id| json!({ "id": id, "release": Release::THIS }));
    eventually(|| Some(releases()).filter(|it| it["nodes"] == json!(ours)).ok_or("all".into()));
    plant.site.ok("upgrade finish");
    assert_eq!(releases()["formats"], json!(Formats::NEWEST));
    assert!(plant.site.ok("upgrade status").contains("nothing to finish"));

    plant.kill(&["g2"]);
    eventually(|| Some(releases()).filter(|it| it["stage"] == "unknown").ok_or("no g2".into()));
    plant.site.fails("upgrade finish", "the release of g2 is not known");
}

#[test]
fn a_node_whose_line_has_formats_that_it_does_not_speak_says_so_and_leaves_its_disk_alone() {
    for (formats, remedy) in
        [(Formats::NEWEST.0 + 1, "has been finished"), (Formats::OLDEST.0 - 1, "was left out")]
    {
        let site = Site::new();
        site.ok(&format!("init plant --from {FORMATS}/line.toml"));
        let dir = PlantDir::new(site.path("plant")).line("line-01");
        let contents =
            Contents { formats: Formats(formats), ..Line::load(dir.config()).unwrap().next() };
        for (kind, node) in [("copy", "a"), ("gateway", "g1")] {
            let data = dir.node(node).data();
            KeptRevisions::in_data(&data).store(&Revision::seal(&contents, |_| [0; 64])).unwrap();
            let disk = || Vec::from_iter(files_under(&data).iter().map(|it| fs::read(it).unwrap()));
            let before = disk();
            site.fails(&format!("{kind} plant/lines/line-01/{node}"), remedy);
            assert_eq!(disk(), before);
        }
    }
}
