//! Batches in the example's kettle, on addresses of its own.

use std::fs;
use std::path::Path;

use crate::console::in_a_browser_at;
use crate::guide;
use crate::harness::{Site, copy_tree};

const GUIDE: &str = include_str!("../../../../examples/resin-kettle/README.md");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const KETTLE: &str = "examples/resin-kettle/kettle.toml";

/// The harness knows a plant's first line as `line-01`.
fn put_kettle(site: &Site) {
    copy_tree(Path::new(EXAMPLES), &site.path("examples"));
    let text = fs::read_to_string(site.path(KETTLE)).unwrap().replace("\"kettle\"", "\"line-01\"");
    fs::write(site.path(KETTLE), guide::on_site(&text, site)).unwrap();
}

#[test]
fn the_kettles_guide_makes_a_batch() {
    let (site, mut up) = (Site::new(), None);
    put_kettle(&site);
    for (command, shown) in guide::steps(GUIDE) {
        match &*command.strip_prefix("baton ").unwrap().replace('\'', "") {
            command if command.starts_with("up") => {
                up.insert(site.spawn(command)).wait_for("Under control")
            }
            command => guide::check(site.ok(command), shown).unwrap(),
        }
    }
}

#[test]
fn the_console_makes_a_batch_through_a_takeover_and_exports_its_record() {
    in_a_browser_at("batches.py", "kettle", |site| {
        put_kettle(site);
        format!("--from {KETTLE}")
    });
}
