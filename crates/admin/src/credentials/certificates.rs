//! The certificates of the plant's authority and of its copies.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use baton_files::layout::PlantDir;
use baton_files::provision;

use super::Credentials;
use crate::files;
use crate::manifest::Process;

impl Credentials {
    /// Gives the authority a new certificate, and the copies of these lines too. The authority keeps its
    /// key, so clients that have its old certificate go on trusting the copies until that expires.
    pub fn renew_certificates(&mut self, lines: &[&str]) -> Result<()> {
        let key = PlantDir::new(&self.dir).authority_key();
        ensure!(key.exists(), "there is no {}, so no certificate is ours to renew", key.display());
        certify_authority(&self.dir, &self.manifest.processes)?;
        self.certify_copies_of(lines)?;
        self.renew_credentials()?;
        self.manifest.save(&self.dir)?;
        self.distribute()
    }

    pub(super) fn certify_copies_of(&mut self, lines: &[&str]) -> Result<()> {
        let is_due = |copy: &Process| copy.authority.is_some() && lines.contains(&&*copy.line);
        certify(&self.dir, &mut self.manifest.processes, is_due)
    }
}

/// Gives those of a plant's processes that are due new certificates, and makes their clients use TLS.
pub(crate) fn certify(
    dir: &Path,
    processes: &mut [Process],
    is_due: impl Fn(&Process) -> bool,
) -> Result<()> {
    if !processes.iter().any(&is_due) {
        return Ok(());
    }
    let plant = PlantDir::new(dir);
    if !plant.authority().exists() {
        certify_authority(dir, processes)?;
    }
    let (authority, pem) = (provision::authority(&plant)?, fs::read_to_string(plant.authority())?);
    for copy in processes.iter_mut().filter(|copy| is_due(copy)) {
        let issued = authority.issue(&copy.process_id().to_string(), copy.all_addresses(), &pem)?;
        files::write_private(&copy.node_dir(dir).certificate(), issued.as_bytes())?;
        copy.authority = Some(pem.clone());
        copy.http = copy.http.as_ref().map(|root| root.replacen("http:", "https:", 1));
    }
    Ok(())
}

/// Writes the authority's own certificate, for the addresses that the plant has now.
pub(super) fn certify_authority(dir: &Path, processes: &[Process]) -> Result<()> {
    let (plant, addresses) =
        (PlantDir::new(dir), processes.iter().flat_map(Process::all_addresses));
    let pem = provision::authority(&plant)?.certificate(addresses)?;
    files::write_public(&plant.authority(), pem.as_bytes())
}
