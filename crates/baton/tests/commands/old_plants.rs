//! Plants of earlier releases, on the files that those really wrote. `crates/migrate/tests/releases.rs` tells their story.

use std::fs;
use std::path::{Path, PathBuf};

use baton_wire::PublicKeys;

use crate::harness::{Plant, Site, block_on, copy_tree, eventually};

const LINE: &str = "plant/lines/bar";
const TRIPPED: f64 = 5.0;
const NODES: [&str; 4] = ["a", "b", "c", "g1"];

fn written_by(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../migrate/tests/releases/{release}"))
}

fn put_back(site: &Site, release: &str, node: &str) {
    let data = site.path(&format!("{LINE}/{node}/data"));
    fs::remove_dir_all(&data).unwrap();
    copy_tree(&written_by(release).join(format!("lines/bar/{node}/data")), &data);
}

/// Makes `./plant` as that release left it, but at our addresses and with new keys, since no secret was kept.
fn old_plant(site: &Site, release: &str) {
    let old = |name| fs::read_to_string(written_by(release).join("lines/bar").join(name)).unwrap();
    let text = old("line.toml").replace("127.77.0.", site.address(0).trim_end_matches('0'));
    let simulated =
        text.replace(", simulate = true", "").replace(r#""g1", a"#, r#""g1", simulate = true, a"#);
    fs::write(site.path("bar.toml"), simulated).unwrap();
    site.ok("init plant --from bar.toml");
    fs::write(site.path(&format!("{LINE}/line.toml")), text).unwrap();

    let path = site.path(&format!("{LINE}/public-keys.toml"));
    let mut keys = PublicKeys::from_text(&fs::read_to_string(&path).unwrap()).unwrap();
    match PublicKeys::from_text(&old("public-keys.toml")).unwrap().founding {
        Some(founding) => keys.founding.as_mut().unwrap().identity = founding.identity,
        None => keys.founding = None,
    }
    fs::write(path, keys.to_text()).unwrap();
    for node in NODES.iter() {
        put_back(site, release, node);
    }
}

fn migrated(release: &str) -> Plant {
    let site = Site::new();
    old_plant(&site, release);
    site.ok("upgrade migrate plant --yes");
    Plant::run(site)
}

#[track_caller]
fn assert_is_whole(site: &Site) {
    let values = ["T-BEFORE", "T-ALONE", "T-AFTER", "T-UNSAVED"].map(|name| site.value(name));
    assert_eq!(values, [11.0, 22.0, 33.0, 44.0]);
}

#[test]
fn a_plant_of_each_earlier_release_runs_once_it_is_migrated_and_takes_its_old_backup() {
    for release in [
        "format-3",
        "format-3-with-orders",
        "format-6",
        "format-7",
        "format-8-protocol-14",
        "format-8",
        "format-9",
    ] {
        let Plant { site, .. } = &migrated(release);
        assert_is_whole(site);
        site.fails("act T-P 1 --duration-ms 200 --id before-the-reseed", "different action");
        site.ok("set T-BEFORE=12");
        assert_eq!(site.value("T-BEFORE"), 12.0);
        site.ok(&format!("restore {}", written_by(release).join("backup.json").display()));
        assert_eq!(site.value("T-BEFORE"), 11.0);
    }
}

#[test]
fn a_lock_out_outlasts_the_migration_and_a_survivors_start_starts_nothing() {
    let plant = migrated("format-3-with-orders");
    eventually(|| (plant.site.value("T-M2.CMD") == 0.0).then_some(()).ok_or("it runs".into()));
    // Computed values reach each copy in its own time, and a command may ask any of them.
    for copy in ["a", "b", "c"] {
        let value =
            |name: &str| block_on(plant.client(copy).read(&[name])).unwrap().points[name].value;
        eventually(|| value("T-M2.STATE").ok_or("computed values".into()));
        assert_eq!(
            ["T-M1.TRIP", "T-M1.STATE", "T-M2.STATE"].map(value),
            [1.0, TRIPPED, TRIPPED].map(Some),
            "at {copy}"
        );
    }
}

#[test]
fn nodes_name_the_migration_until_it_has_been_agreed_to() {
    let site = &Site::new();
    old_plant(site, "format-6");
    site.fails("upgrade migrate plant", "nothing was changed");
    site.ok("upgrade migrate plant --dry-run");
    for command in ["check plant", &format!("copy {LINE}/a"), &format!("gateway {LINE}/g1")] {
        site.fails(command, "baton upgrade migrate");
    }
}

#[test]
fn disks_are_gathered_from_their_hosts_and_migrated_and_copied_back() {
    let site = Site::new();
    old_plant(&site, "format-6");
    let places = NODES.map(|it| [format!("{LINE}/{it}/data"), format!("disks/bar.{it}")]);
    let places = places.map(|paths| paths.map(|it| site.path(&it)));
    fs::create_dir(site.path("disks")).unwrap();
    for [data, gathered] in &places {
        site.fails("upgrade migrate plant --disks disks --yes", "copy it from its host");
        fs::rename(data, gathered).unwrap();
    }
    let manifest = site.manifest();
    let url = manifest.copies("bar").next().unwrap().http.as_deref().unwrap();
    let running = std::net::TcpListener::bind(url.trim_start_matches("http://")).unwrap();
    site.fails("upgrade migrate plant --disks disks --yes", "bar/a is running");
    drop(running);
    site.ok("upgrade migrate plant --disks disks --yes");
    for [data, gathered] in places.iter() {
        copy_tree(gathered, data);
    }
    assert_is_whole(&Plant::run(site).site);
}

#[test]
fn a_backup_from_before_the_migration_is_set_aside_while_the_rest_of_the_line_runs() {
    let plant = migrated("format-6");
    let site = &plant.site;
    site.ok("set T-UNSAVED=45");
    plant.kill(&["a"]);
    put_back(site, "format-6", "a");
    site.ok("upgrade migrate plant --yes");
    plant.restart(&["a"]);
    site.wait_for_health("healthy");
    assert_eq!(
        block_on(plant.client("a").read(&["T-UNSAVED"])).unwrap().points["T-UNSAVED"]
            .value
            .unwrap(),
        45.0
    );
}

#[test]
fn a_disk_that_was_migrated_with_another_old_plant_is_refused() {
    let site = &Site::new();
    old_plant(site, "format-3");
    site.ok("upgrade migrate plant --yes");
    fs::rename(site.path("plant"), site.path("earlier")).unwrap();
    old_plant(site, "format-3");
    site.ok("upgrade migrate plant --yes");
    site.ok("check plant");
    for (node, kind) in [("c", "copy"), ("g1", "gateway")] {
        let data = site.path(&format!("{LINE}/{node}/data"));
        fs::remove_dir_all(&data).unwrap();
        copy_tree(&site.path(&format!("earlier/lines/bar/{node}/data")), &data);
        site.fails("check plant", "of another plant");
        site.fails(&format!("{kind} {LINE}/{node}"), "of another plant");
        fs::remove_dir_all(&data).unwrap();
    }
}

#[test]
fn an_old_plant_keeps_its_disks_through_a_rotation() {
    let plant = migrated("format-3");
    plant.site.ok("rotate");
    plant.kill(&NODES);
    plant.site.ok("check plant");
    plant.restart(&NODES);
    plant.site.wait_for_health("healthy");
    assert_is_whole(&plant.site);
}

#[test]
fn a_line_that_had_lost_most_disks_waits_for_a_reseed_and_then_has_what_the_last_one_held() {
    let site = Site::new();
    old_plant(&site, "format-6");
    for copy in ["b", "c"] {
        fs::remove_file(site.path(&format!("{LINE}/{copy}/data/points.log"))).unwrap();
    }
    assert!(site.ok("upgrade migrate plant --yes").contains("--reseed"));
    let Plant { site, .. } = &Plant::run_until(site, r#""health":"#);
    eventually(|| {
        site.status().to_string().contains("--reseed").then_some(()).ok_or("a plea".into())
    });
    site.ok("arbiter grant --survivor a --reseed --yes");
    site.wait_for_health("healthy");
    assert_is_whole(site);
}
