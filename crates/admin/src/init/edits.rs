//! Whether a line's file, as edited, still fits its plant.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::layout::{LineDir, PlantDir};
use baton_model::Line;
use rayon::prelude::*;

use super::check_apart;
use crate::manifest::Manifest;
use crate::revise::known_line;

/// Checks that the file at `path` could be applied to the line in whose directory it lies, if it does.
pub fn check_edit(path: &Path, line: &Line) -> Result<()> {
    let path = path.canonicalize()?;
    let dir = LineDir::new(path.parent().context("a file lies in a directory")?);
    let made_as = dir.path().file_name().unwrap_or_default().display().to_string();
    ensure!(
        path != dir.config() || !dir.public_keys().exists() || made_as == line.name,
        "{}: its disks were made as {made_as}; undo the edit; or `baton backup` the setpoints, make a \
         new plant with `baton init NEW --from` this file, and `baton restore` them there",
        path.display()
    );
    Ok(())
}

/// Checks that `line` could run beside the other lines of the plant in `dir`.
pub fn check_beside_others(dir: &Path, line: &Line) -> Result<()> {
    let manifest = Manifest::load(dir)?;
    let others = manifest.lines().into_par_iter().filter(|name| *name != line.name);
    // What is wrong with another line's file is for that line's own apply to say.
    let others: Vec<_> =
        others.filter_map(|name| known_line(&PlantDir::new(dir).line(name)).ok()).collect();
    check_apart(others.iter().chain([line]))
}
