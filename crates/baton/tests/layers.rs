//! Holds the rule of `ARCHITECTURE.md` about which part may use which.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// From the bottom up. A part may use only those in earlier rows.
const LAYERS: &[&[&str]] = &[
    &["audit", "known", "modelcheck", "preload"],
    &["logic"],
    &["model"],
    &["wire", "plant", "os"],
    &["log"],
    &["lease", "points", "control", "devices"],
    &["line", "api"],
    &["files", "sim", "adapter"],
    &["node", "admin", "migrate", "opcua", "sparkplug", "history", "rack"],
    &["daemon"],
    &["lab", "fuzz", "formats"],
    &["baton"],
];

/// The same for the modules of `node`.
const NODE: &[&[&str]] =
    &[&["node", "queue"], &["access", "transport"], &["revisions"], &["copy", "gateway"], &["lib"]];

/// Parts that the simulator runs, and that must therefore bring no world of their own.
const PURE: &[&str] = &["lease", "log", "logic", "points", "control", "line"];
const WORLDLY: &[&str] = &["std::net::Udp", "std::thread", "Instant::now", "SystemTime", "tokio"];

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// Each crate in one of the two folders, with the others of ours that it is built from.
fn parts_in(folder: &str) -> Vec<(String, Vec<String>)> {
    let dirs = fs::read_dir(crates().with_file_name(folder)).unwrap().map(Result::unwrap);
    let parts = dirs.filter_map(|dir| {
        let manifest = fs::read_to_string(dir.path().join("Cargo.toml")).ok()?;
        let shipped = manifest.split("[dev-dependencies]").next().unwrap();
        let used = shipped.lines().filter_map(|line| line.strip_prefix("baton-"));
        let used = used.filter_map(|rest| rest.split(['.', ' ']).next());
        Some((dir.file_name().into_string().unwrap(), used.map(String::from).collect()))
    });
    parts.collect()
}

fn layer_in(layers: &[&[&str]], part: &str) -> usize {
    let layer = layers.iter().position(|layer| layer.contains(&part));
    layer.unwrap_or_else(|| panic!("{part} has no place in the map"))
}

/// The text of a file, or of each file below a directory.
fn sources(path: &Path) -> Vec<(PathBuf, String)> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        // Samples of a format are no source.
        Err(_) if path.extension().is_some_and(|extension| extension == "bin") => Vec::new(),
        Err(_) => vec![(path.into(), fs::read_to_string(path).unwrap())],
    }
}

/// The modules named after each `crate::`, alone or in braces.
fn modules_used_in(source: &str) -> impl Iterator<Item = &str> {
    let paths = source.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    paths.filter_map(|path| path.trim().split(|c: char| !c.is_alphanumeric() && c != '_').next())
}

#[test]
fn a_part_uses_only_parts_below_it() {
    let layer_of = |part: &str| layer_in(LAYERS, part);
    for (part, uses) in [parts_in("crates"), parts_in("checks")].concat() {
        for used in uses {
            assert!(layer_of(&used) < layer_of(&part), "{part} reaches up to {used}");
        }
    }
}

#[test]
fn only_the_command_line_carries_a_check() {
    let checks: Vec<_> = parts_in("checks").into_iter().map(|(check, _)| check).collect();
    let carriers = parts_in("crates").into_iter();
    let carriers = carriers.filter(|(_, uses)| uses.iter().any(|used| checks.contains(used)));
    assert_eq!(carriers.map(|(part, _)| part).collect::<Vec<_>>(), ["baton"]);
}

#[test]
fn only_the_command_line_and_the_checks_of_its_decoders_link_a_running_node() {
    for (part, uses) in [parts_in("crates"), parts_in("checks")].concat() {
        let runs_one = uses.iter().any(|used| used == "node" || used == "daemon");
        assert_eq!(runs_one, ["daemon", "baton", "fuzz", "formats"].contains(&&*part), "{part}");
    }
}

#[test]
fn a_module_of_a_node_uses_only_modules_below_it() {
    for entry in fs::read_dir(crates().join("node/src")).unwrap() {
        let root = entry.unwrap().path();
        let module = root.file_stem().unwrap().to_str().unwrap();
        for (path, source) in sources(&root) {
            for used in modules_used_in(&source).filter(|&used| used != module) {
                let is_below = layer_in(NODE, used) < layer_in(NODE, module);
                assert!(is_below, "{} reaches up to {used}", path.display());
            }
        }
    }
}

#[test]
fn the_protocols_have_no_sockets_clocks_or_threads() {
    for (path, source) in PURE.iter().flat_map(|part| sources(&crates().join(part).join("src"))) {
        let found = WORLDLY.iter().find(|word| source.contains(*word));
        assert_eq!(found, None, "in {}", path.display());
    }
}

#[test]
fn the_program_that_drives_links_no_library_of_an_adapter_and_an_adapter_nothing_of_a_node() {
    let linked_by = |package: &str| {
        let mut tree = Command::new(env!("CARGO"));
        tree.args(["tree", "--offline", "--edges", "normal", "--prefix", "none", "-p", package]);
        let tree = String::from_utf8(tree.current_dir(crates()).output().unwrap().stdout).unwrap();
        assert!(tree.contains("baton-api"), "{package} has no tree");
        tree
    };
    let ours = linked_by("baton");
    for (adapter, library) in [
        ("baton-opcua", "async-opcua"),
        ("baton-sparkplug", "rumqttc"),
        ("baton-sparkplug", "srad"),
    ] {
        let theirs = linked_by(adapter);
        assert!(theirs.contains(library) && !theirs.contains("baton-node"), "{adapter}");
        assert!(!ours.contains(library), "baton links {library}");
    }
}
