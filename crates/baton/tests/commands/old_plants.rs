//! A plant that is older than identities takes its own disks, and no other plant's.

use std::fs;
use std::time::Duration;

use baton_files::disk::DataDir;
use baton_model::Line;
use baton_wire::PublicKeys;

use crate::harness::{Plant, RECIPE, SMALL, Site, copy_tree, eventually};

const LINE: &str = "plant/lines/line-01";

/// Makes `./plant` as a release without identities did.
fn init_without_identity(site: &Site) {
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    let path = site.path(&format!("{LINE}/public-keys.toml"));
    let keys = PublicKeys::from_text(&fs::read_to_string(&path).unwrap()).unwrap();
    fs::write(path, PublicKeys { founding: None, ..keys }.to_text()).unwrap();
    let line = Line::load(site.path(&format!("{LINE}/line.toml"))).unwrap();
    for node in site.manifest().nodes() {
        fs::remove_dir_all(&node.data).unwrap();
        DataDir::mark_as_member(&node.data, &line, line.node_named(&node.id).unwrap()).unwrap();
    }
}

fn start() -> Plant {
    let site = Site::new();
    init_without_identity(&site);
    let plant = Plant::run(site);
    plant.site.ok(&format!("set {RECIPE}=10"));
    plant
}

fn put_back(plant: &Plant, node: &str, image: &str) {
    let data = &plant.process(node).data;
    fs::remove_dir_all(data).unwrap();
    copy_tree(&plant.site.path(image), data);
}

#[test]
fn a_disk_that_another_old_plant_has_run_on_since_the_upgrade_is_refused() {
    let Plant { supervisor, site } = &start();
    supervisor.stop_all(Duration::ZERO);
    fs::rename(site.path("plant"), site.path("earlier")).unwrap();
    init_without_identity(site);
    fs::rename(site.path("earlier/output"), site.path("plant/output")).unwrap();
    site.ok("check plant");
    for (node, kind) in [("c", "copy"), ("g1", "gateway")] {
        let data = site.path(&format!("{LINE}/{node}/data"));
        fs::remove_dir_all(&data).unwrap();
        copy_tree(&site.path(&format!("earlier/lines/line-01/{node}/data")), &data);
        site.fails("check plant", "of another plant");
        site.fails(&format!("{kind} {LINE}/{node}"), "of another plant");
        fs::remove_dir_all(&data).unwrap();
    }
}

#[test]
fn an_old_plant_keeps_its_disks_through_a_rotation() {
    let plant = start();
    plant.site.ok("rotate");
    let nodes = ["a", "b", "c", "g1", "g2"];
    plant.kill(&nodes);
    plant.site.ok("check plant");
    plant.restart(&nodes);
    plant.site.wait_for_health("healthy");
    assert_eq!(plant.site.value(RECIPE), 10.0);
}

#[test]
fn after_the_upgrade_no_node_is_let_in_with_a_second_disk_that_names_no_plant() {
    let plant = start();
    let (site, nodes) = (&plant.site, ["a", "b", "c", "g1", "g2"]);
    for node in nodes {
        let origins = plant.process(node).data.join("origins");
        let has_met_all = |text: String| text.matches('=').count() == nodes.len();
        eventually(|| {
            fs::read_to_string(&origins).is_ok_and(has_met_all).then_some(()).ok_or(node.into())
        });
    }
    plant.kill(&nodes);
    copy_tree(&plant.process("c").data, &site.path("own"));

    // The other plant's file has one name of its own, which makes its disks differ from ours.
    let text = fs::read_to_string(site.path(&format!("{LINE}/line.toml"))).unwrap();
    let other = Line::parse("", &text.replace("RCP", "RCQ")).unwrap();
    DataDir::mark_as_member(&site.path("foreign"), &other, other.node_named("c").unwrap()).unwrap();
    put_back(&plant, "c", "foreign");
    plant.restart(&["a", "b", "g1", "g2"]);
    for _ in 0..2 {
        site.spawn(&format!("copy {LINE}/c")).wait_for("another plant's");
    }

    put_back(&plant, "c", "own");
    plant.restart(&["c"]);
    site.wait_for_health("healthy");
    plant.kill(&["c"]);
    fs::remove_dir_all(&plant.process("c").data).unwrap();
    plant.restart(&["c"]);
    site.wait_for_health("healthy");
    assert_eq!(site.value(RECIPE), 10.0);
}
