//! Data directories that earlier releases really wrote, by `scripts/write-old-data`. They must open whole for good.
//!
//! Each line saved 11 and 5 and ran a dose. It lost two disks, and took 22 under a token that reseeded it. It saved 33
//! and ran another dose. The point with the 5 was removed. Then `a` took 44 under a second token, and all were killed.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use baton_files::disk::{DataDir, EpochFile};
use baton_files::layout::{LineDir, PlantDir};
use baton_files::load;
use baton_model::{ActionId, ActuatorId, BootId, CopyId, GatewayId, Line, Now};
use baton_points::{Disk, Effect, MemoryDisk, Replica, Request, Store};

const FORMATS: [u32; 2] = [3, 6];

fn written_in(format: u32) -> (LineDir, Line) {
    let plant =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/releases/format-{format}"));
    let dir = PlantDir::new(plant).line("bar");
    let scratch = tempfile::tempdir().unwrap();
    let edited = PlantDir::new(scratch.path()).line("bar");
    fs::create_dir_all(edited.path()).unwrap();
    fs::copy(dir.public_keys(), edited.public_keys()).unwrap();
    let mut text = fs::read_to_string(dir.config()).unwrap();
    if format == 3 {
        // The one edit that is asked for: a gateway is no longer simulated unless its file says so.
        assert!(load::line(&dir).unwrap_err().to_string().contains("add `simulate = true`"));
        text = text.replace(r#""127.77.0.4""#, r#""127.77.0.4", simulate = true"#);
    }
    fs::write(edited.config(), text).unwrap();
    (dir, load::line(&edited).unwrap())
}

/// What a copy would run on by itself, and how many of the doses it remembers. Its file is read from memory, since one
/// that has been checked out is rightly taken for a backup.
fn contents(dir: &LineDir, line: Line, copy: CopyId, names: &[&str]) -> (Vec<f64>, usize) {
    let file = fs::read(dir.node(line.name_of(copy)).data().join("points.log")).unwrap();
    let mut disk = MemoryDisk::default();
    disk.replace(&file, file.len()).unwrap();
    let (_, recovered) = Store::open(disk, &line, copy).unwrap();
    assert_eq!(recovered.loss(), None);
    let points: Vec<_> = names.iter().map(|name| line.catalog.find(name).unwrap()).collect();
    let now = Now::default();
    let mut replica = Replica::new(Arc::new(line), copy, BootId(1), 0, recovered, now);
    replica.handle_request(now, Request::Survive { number: 3, reseed: false });
    let values =
        replica.read(now, &points).unwrap().iter().map(|it| it.latest().unwrap()).collect();
    let is_known = |&(id, value): &(&str, f32)| {
        let (id, duration) = (ActionId(id.into()), Duration::from_millis(200));
        let ticket = replica.handle_action(now, id, ActuatorId(0), value, duration, None);
        let mut effects = std::iter::from_fn(|| replica.poll_effect());
        effects.any(
            |it| matches!(it, Effect::Acted(of, Ok(acted)) if Ok(of) == ticket && acted.is_repeat),
        )
    };
    (
        values,
        [("before-the-reseed", 40.0), ("after-the-reseed", 60.0)]
            .into_iter()
            .filter(is_known)
            .count(),
    )
}

#[test]
fn every_copy_has_the_saved_values_and_both_actions_and_the_survivor_has_its_own_write() {
    for (dir, line) in FORMATS.map(written_in) {
        for (copy, unsaved) in line.roster().copy_ids().zip([44.0, 0.0, 0.0]) {
            let names = ["T-BEFORE", "T-ALONE", "T-AFTER", "T-UNSAVED"];
            let found = contents(&dir, line.clone(), copy, &names);
            assert_eq!(found, (vec![11.0, 22.0, 33.0, unsaved], 2), "{dir:?} {copy:?}");
        }
    }
}

/// The release that wrote format 3 dropped a removed point's value itself.
#[test]
fn a_point_that_is_added_again_has_the_value_that_format_6_kept_for_it() {
    let (dir, line) = written_in(6);
    let text = fs::read_to_string(dir.config()).unwrap();
    let text = text.replace("points = [", "points = [{ name = 'REMOVED', span = [0, 100] },");
    let line = Line { identity: line.identity, ..Line::parse("line.toml", &text).unwrap() };
    assert_eq!(contents(&dir, line, CopyId(1), &["T-REMOVED"]).0, [5.0]);
}

#[test]
fn every_ceiling_is_read_and_the_fence_is_at_the_last_token() {
    for (format, token) in FORMATS.into_iter().zip([137_438_953_472, 68_720_015_360]) {
        let (dir, line) = written_in(format);
        for node in line.roster().node_ids() {
            let data = dir.node(line.name_of(node)).data();
            DataDir::check(&data, &line, node).unwrap();
            let epoch = EpochFile::new(&data, &line, node).load().unwrap();
            assert!(node != GatewayId(0).into() || epoch.0 == token, "{format}: {epoch:?}");
        }
    }
}
