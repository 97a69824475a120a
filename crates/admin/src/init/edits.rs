//! Whether a line's file, as edited, still fits the keys and disks that `init` made for it.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use baton_files::layout::LineDir;
use baton_model::Line;
use baton_wire::PublicKeys;

const REMEDY: &str = "undo the edit; or `baton backup` the setpoints, make a new plant with \
                      `baton init NEW --from` this file, and `baton restore` them there";

/// Checks that the nodes could start on the file at `path`. One outside a plant has nothing to fit.
pub fn check_edit(path: &Path, line: &Line) -> Result<()> {
    let path = path.canonicalize()?;
    let dir = LineDir::new(path.parent().context("a file lies in a directory")?);
    if path != dir.config() || !dir.public_keys().exists() {
        return Ok(());
    }
    let (shown, made_as) = (path.display(), dir.path().file_name().unwrap_or_default().display());
    ensure!(
        made_as.to_string() == line.name,
        "{shown}: its disks were made as {made_as}; {REMEDY}"
    );

    let keys = PublicKeys::from_text(&fs::read_to_string(dir.public_keys())?)?;
    let made: BTreeSet<_> = keys.nodes.keys().map(String::as_str).collect();
    let named: BTreeSet<_> = line.roster().node_ids().map(|node| line.name_of(node)).collect();
    let changed = Vec::from_iter(made.symmetric_difference(&named).copied()).join(", ");
    ensure!(
        changed.is_empty(),
        "{shown}: an edit cannot add or remove nodes ({changed}); {REMEDY}"
    );

    for copy in line.copies.iter().filter(|copy| !copy.http.ip().is_loopback()) {
        // A host has only its own nodes' directories.
        let (node, name) = (dir.node(&copy.name), &copy.name);
        if node.path().exists() && !node.certificate().exists() {
            bail!("{shown}: {name} is not on loopback, and has no certificate; {REMEDY}");
        }
    }
    Ok(())
}
