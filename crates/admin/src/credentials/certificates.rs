//! The certificates of the plant's authority and of its copies.

use std::path::Path;

use anyhow::{Result, ensure};
use baton_files::layout::PlantDir;
use baton_files::{provision, tls};
use baton_model::read_text;

use super::{Credentials, Extent};
use crate::files;
use crate::manifest::Process;

/// What a rotation does to the plant's authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    /// Nothing.
    None,
    /// It is replaced, and vouches for the new one.
    Seamless,
    /// Its clients would follow it to no other, so it stays, and gets a certificate that allows that.
    Prepared,
    /// It is replaced although they will not.
    Abrupt,
}

impl Succession {
    /// Whether the authority gets a new key.
    pub fn replaces(self) -> bool {
        matches!(self, Self::Seamless | Self::Abrupt)
    }
}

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

    /// The certificate by which a client can trust every copy, if any speaks TLS. The one that is listed with a copy
    /// lacks the addresses of those that came later.
    pub fn widest_authority(&self) -> Option<String> {
        let has_tls = self.manifest.processes.iter().any(|it| it.authority.is_some());
        self.sites_authority().or_else(|| self.authority_pem().ok().filter(|_| has_tls))
    }

    /// The certificate of the site's own authority, if that has taken the place of the plant's.
    pub(super) fn sites_authority(&self) -> Option<String> {
        let mut listed = self.manifest.processes.iter().filter_map(|it| it.authority.as_ref());
        let ours = self.authority_pem().ok();
        let is_ours = self.is_authority() || listed.clone().any(|it| Some(it) == ours.as_ref());
        listed.next().filter(|_| !is_ours).cloned()
    }

    /// Checks that new copies can be given certificates, unless those are not ours to make.
    pub(super) fn check_can_certify(&self) -> Result<()> {
        let has_tls = self.manifest.processes.iter().any(|it| it.authority.is_some());
        ensure!(
            !has_tls || self.is_authority() || self.sites_authority().is_some(),
            "new copies need certificates: put {} back first",
            PlantDir::new(&self.dir).authority_key().display()
        );
        Ok(())
    }

    /// What a rotation that began now would do.
    pub(super) fn succession(&self, extent: Extent) -> Result<Succession> {
        if extent == Extent::Lines || !self.is_authority() {
            return Ok(Succession::None);
        }
        Ok(match (tls::allows_successors(&self.authority_pem()?)?, extent) {
            (true, _) => Succession::Seamless,
            (false, Extent::AfterTheft) => Succession::Abrupt,
            (false, _) => Succession::Prepared,
        })
    }

    /// Without the authority's key, the certificates are someone else's to renew.
    pub(super) fn is_authority(&self) -> bool {
        PlantDir::new(&self.dir).authority_key().exists()
    }

    /// Gives the copies of these lines new certificates, which must be all if the authority is replaced.
    pub(super) fn replace_certificates(
        &mut self,
        lines: &[&str],
        succession: Succession,
    ) -> Result<()> {
        if succession.replaces() {
            let plant = PlantDir::new(&self.dir);
            let successor = provision::authority(&plant)?.successor()?;
            files::write_private(&plant.authority_key(), successor.as_bytes())?;
        }
        self.certify_copies_of(lines)
    }

    /// Comes last, so that a rotation which is run again does not take it for one that clients have.
    pub(super) fn prepare_succession(&self) -> Result<()> {
        certify_authority(&self.dir, &self.manifest.processes).map(drop)
    }

    /// Has our own commands refuse every certificate that these lines' copies had before their present
    /// one. If the authority has been replaced, `authority.pem` then makes any client do so.
    pub(super) fn retire_certificates(&mut self, lines: &[&str]) -> Result<()> {
        if self.is_whole_plant(lines) && self.is_authority_half_replaced()? {
            let pem = certify_authority(&self.dir, &self.manifest.processes)?;
            let trusted = self.manifest.processes.iter_mut().flat_map(|it| &mut it.authority);
            for authority in trusted {
                authority.clone_from(&pem);
            }
            self.renew_credentials()?;
        }
        let is_due = |copy: &&mut Process| copy.authority.is_some() && lines.contains(&&*copy.line);
        for copy in self.manifest.processes.iter_mut().filter(is_due) {
            let present = read_text(&copy.node_dir(&self.dir).certificate())?;
            copy.certified_since = tls::start(&present);
        }
        self.list_in_shares()?;
        self.manifest.save(&self.dir)
    }

    /// The manifest is the last to be told.
    fn is_authority_half_replaced(&self) -> Result<bool> {
        let authority = provision::authority(&PlantDir::new(&self.dir))?;
        let mut trusted = self.manifest.processes.iter().flat_map(|it| &it.authority);
        trusted.try_fold(false, |any, pem| Ok(any || !authority.is_subject_of(pem)?))
    }

    fn authority_pem(&self) -> Result<String> {
        Ok(read_text(&PlantDir::new(&self.dir).authority())?)
    }

    fn is_whole_plant(&self, lines: &[&str]) -> bool {
        self.manifest.lines().iter().all(|line| lines.contains(line))
    }

    fn certify_copies_of(&mut self, lines: &[&str]) -> Result<()> {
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
    let (authority, pem) = (provision::authority(&plant)?, read_text(&plant.authority())?);
    for copy in processes.iter_mut().filter(|copy| is_due(copy)) {
        let issued = authority.issue(&copy.process_id().to_string(), copy.all_addresses(), &pem)?;
        files::write_private(&copy.node_dir(dir).certificate(), issued.as_bytes())?;
        // Our clock may have been set back since the last.
        copy.certified_since = copy.certified_since.min(tls::start(&issued));
        vouch_for(copy, &pem);
    }
    Ok(())
}

/// Makes a copy's clients use TLS, and trust this authority.
pub(super) fn vouch_for(copy: &mut Process, authority: &str) {
    copy.authority = Some(authority.into());
    copy.http = copy.http.as_ref().map(|root| root.replacen("http:", "https:", 1));
}

/// Writes the authority's own certificate, for the addresses that the plant has now, and returns it.
pub(super) fn certify_authority(dir: &Path, processes: &[Process]) -> Result<String> {
    let (plant, addresses) =
        (PlantDir::new(dir), processes.iter().flat_map(Process::all_addresses));
    let pem = provision::authority(&plant)?.certificate(addresses)?;
    files::write_public(&plant.authority(), pem.as_bytes())?;
    Ok(pem)
}
