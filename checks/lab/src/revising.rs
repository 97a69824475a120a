//! Revisions that leave the load's points as they are, and give every one of them another id.

use std::fs;
use std::path::Path;

use anyhow::Result;
use baton_admin::apply::{Running, await_nodes, plants_key};
use baton_admin::client::LineClient;
use baton_admin::init::LineFile;
use baton_admin::manifest::Manifest;

/// Adds a unit before the others, or takes it away again. Gives the revision's number as soon as it is saved.
pub(crate) async fn revise(dir: &Path, manifest: &Manifest, line: &LineClient) -> Result<u64> {
    let path = dir.join("lines").join(line.name()).join("line.toml");
    let (running, mut file) = (Running::of(line).await?, LineFile::load(&path)?);
    if running.is(&file) {
        let path = path.with_file_name("revised.toml");
        fs::write(&path, with_unit(&file, "REV"))?;
        file = LineFile::load(&path)?;
    }
    await_nodes(line, running.revision.number(), |_| ()).await?;
    let proposal = running.propose(dir, manifest, &file, "lab", false).await?;
    proposal.apply(dir, line, &plants_key(dir)?, false).await?;
    Ok(proposal.number())
}

/// The text of a file with one more unit, before the others.
pub(crate) fn with_unit(file: &LineFile, name: &str) -> String {
    let unit = format!(
        "[[unit]]\nname = '{name}'\ngateways = ['{}']\npoints = [{{ name = 'P', span = [0, 1], initial = 1 }}]\n\
         calculations = [{{ name = 'Y', value = '2 * P', span = [0, 2] }}]\n\n[[unit]]",
        file.line.gateways[0].name
    );
    file.text.replacen("[[unit]]", &unit, 1)
}
