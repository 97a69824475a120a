//! Holds the rule of `ARCHITECTURE.md` about which part may use which.

use std::fs;
use std::path::Path;

/// From the bottom up. A part may use only those in earlier rows.
const LAYERS: &[&[&str]] = &[
    &["audit", "modelcheck", "preload"],
    &["model"],
    &["wire", "plant"],
    &["lease", "points", "control"],
    &["line"],
    &["daemon", "sim"],
    &["admin"],
    &["lab"],
    &["baton"],
];

/// Parts that the simulator runs, and that must therefore bring no world of their own.
const PURE: &[&str] = &["lease", "points", "control", "line"];
const WORLDLY: &[&str] = &["std::net::Udp", "std::thread", "Instant::now", "SystemTime", "tokio"];

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn layer_of(part: &str) -> usize {
    let layer = LAYERS.iter().position(|layer| layer.contains(&part));
    layer.unwrap_or_else(|| panic!("{part} has no place in the map"))
}

#[test]
fn a_part_uses_only_parts_below_it() {
    for entry in fs::read_dir(crates()).unwrap() {
        let part = entry.unwrap().file_name().into_string().unwrap();
        let manifest = fs::read_to_string(crates().join(&part).join("Cargo.toml")).unwrap();
        let shipped = manifest.split("[dev-dependencies]").next().unwrap();
        let used = shipped.lines().filter_map(|line| line.strip_prefix("baton-"));
        for used in used.filter_map(|rest| rest.split(['.', ' ']).next()) {
            assert!(layer_of(used) < layer_of(&part), "{part} reaches up to {used}");
            assert!(!PURE.contains(&&*part) || layer_of(used) > 0, "{part} uses its own judge");
        }
    }
}

#[test]
fn the_protocols_have_no_sockets_clocks_or_threads() {
    let mut unread: Vec<_> = PURE.iter().map(|part| crates().join(part).join("src")).collect();
    while let Some(path) = unread.pop() {
        if path.is_dir() {
            unread.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let source = fs::read_to_string(&path).unwrap();
            let found = WORLDLY.iter().find(|word| source.contains(*word));
            assert_eq!(found, None, "in {}", path.display());
        }
    }
}
