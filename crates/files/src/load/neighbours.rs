//! What one host's files say of the other lines' devices. Only those lines know for sure, and `baton apply` asks them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use baton_model::modbus::Place;
use baton_model::{GatewayId, Line, RevisionId, has_device_at};

use super::deed_in;
use crate::layout::LineDir;

/// Checks that no other line in the plant's directory is known to have a device of this gateway's. A host's share has
/// only some of them, and `baton check` compares them all.
pub fn check_devices(dir: &LineDir, line: &Line, gateway: GatewayId) -> Result<()> {
    let places =
        Vec::from_iter(line.gateways[gateway.index()].devices.iter().flat_map(|it| it.places()));
    if places.is_empty() {
        return Ok(());
    }
    // A share that is older than our own revision may give others a device that has since passed to us.
    let shared = deed_in(dir, dir.path()).map_or(RevisionId::OF_A_FILE, |it| it.id());
    let is_share_current = shared.number >= line.revision.number;
    let others = paths_in(&dir.plant().lines()).map(LineDir::new);
    let others = others.filter(|it| it.path() != dir.path());
    let others = others.filter_map(|it| line_near(&it, &places, is_share_current));
    let mut others = others.filter(|other| other.name != line.name);
    Ok(others.try_for_each(|other| line.check_devices_apart(gateway, &other))?)
}

/// The newest that is here of a line, if that may have a device at one of these places.
fn line_near(dir: &LineDir, places: &[Place], is_share_current: bool) -> Option<Line> {
    let disks =
        paths_in(dir.path()).filter_map(|it| Some(dir.node(it.file_name()?.to_str()?).data()));
    let folders = disks.chain(is_share_current.then(|| dir.path().into()));
    // No node starts on a file that does not parse.
    match folders.filter_map(|it| Some(deed_in(dir, &it)?.revision)).max_by_key(|it| it.number()) {
        Some(revision) => has_device_at(revision.text(), places).then(|| revision.line().ok())?,
        None => {
            if !is_share_current {
                return None;
            }
            let text = baton_model::read_text(&dir.config()).ok()?;
            has_device_at(&text, places).then(|| Line::parse_at(&dir.config(), &text).ok())?
        }
    }
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}
