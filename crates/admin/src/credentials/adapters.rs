//! Gives each copy the adapters that its line's file asks for: a process, a directory and a token each.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_api::{AdapterCredentials, AdapterKind, CREDENTIALS_FILE};
use baton_files::provision;

use rayon::prelude::*;
use tokio::time::sleep;

use super::{Credentials, Grant, Role};
use crate::files;
use crate::init::{is_split, share_dir};
use crate::manifest::{Kind, Manifest, Process, ProcessId};

/// Enough to read the catalog and begin a watch of every point, and still report.
const ADAPTER_RATE: Option<NonZeroU32> = NonZeroU32::new(4000);

/// Time for an adapter to notice that its token is refused, and to open again with the new one.
const ADAPTER_STARTS_AFRESH: Duration = Duration::from_secs(2);

impl Credentials {
    /// Adds the adapters that are missing, and drops those that are no longer asked for. An adapter whose
    /// token has been revoked gets a new one. Their programs lie beside `binary`.
    pub fn provide_adapters(&mut self, binary: &Path) -> Result<()> {
        self.dir = self.dir.canonicalize()?;
        let lines =
            self.manifest.lines().into_par_iter().map(|name| self.provide_for(name, binary));
        let processes = lines.collect::<Result<Vec<_>>>()?.concat();
        if processes != self.manifest.processes {
            self.manifest.processes = processes;
            self.list_in_shares()?;
            self.manifest.save(&self.dir)?;
        }
        self.distribute()
    }

    /// Gives each adapter the authorities that now vouch for its line's copies.
    pub(super) fn renew_credentials(&self) -> Result<()> {
        self.manifest.adapters().try_for_each(|adapter| {
            let path = adapter
                .plant_dir(&self.dir)
                .adapter(&adapter.line, &adapter.id)
                .join(CREDENTIALS_FILE);
            let credentials: AdapterCredentials =
                files::read_json(&path, "an adapter's credentials")?;
            let mut copies = self.manifest.copies(&adapter.line);
            let copy = copies.find(|copy| copy.http.as_ref() == Some(&credentials.http));
            let authority = copy.and_then(|copy| self.authorities_beside(copy));
            files::write_json(&path, &AdapterCredentials { authority, ..credentials })
        })
    }

    /// A history calls the other copies too, and a certificate of the authority covers only the addresses of its day.
    fn authorities_beside(&self, copy: &Process) -> Option<String> {
        let all = self.manifest.copies(&copy.line).filter_map(|it| it.authority.as_deref());
        Some(String::from_iter(BTreeSet::from_iter(all))).filter(|it| !it.is_empty())
    }

    /// Gives the adapters of these lines new tokens. Each then starts afresh, so the copies of a line
    /// take turns, and clients always find one that serves. A token that was revoked stays so.
    pub(super) async fn replace_adapters_tokens(&self, lines: &[&str]) -> Result<()> {
        for turn in 0.. {
            let copies = lines.iter().filter_map(|line| self.manifest.copies(line).nth(turn));
            let adapters: Vec<_> = copies.flat_map(|copy| self.adapters_beside(copy)).collect();
            if adapters.is_empty() {
                break;
            }
            for (copy, adapter, token_name) in adapters {
                if self.tokens(&copy.line)?.contains_key(&token_name) {
                    let grant = self.furnish(copy, adapter, None)?;
                    self.set_grant(&[&copy.line], &token_name, Some(&grant))?;
                }
            }
            self.distribute_and_confirm_tokens(lines).await?;
            sleep(ADAPTER_STARTS_AFRESH).await;
        }
        Ok(())
    }

    /// A copy with each of its adapters, and the name of that one's token.
    pub(super) fn adapters_beside<'a>(
        &'a self,
        copy: &'a Process,
    ) -> impl Iterator<Item = (&'a Process, &'a Process, String)> {
        AdapterKind::each().filter_map(move |kind| {
            let adapter =
                self.manifest.process(&ProcessId::new(&copy.line, &kind.name_at(&copy.id)))?;
            Some((copy, adapter, kind.token_name_at(&copy.id)))
        })
    }

    /// All the processes that a line should have.
    pub(super) fn provide_for(&self, name: &str, binary: &Path) -> Result<Vec<Process>> {
        let (line, before) = (baton_files::load::line(&self.line_dir(name))?, self.tokens(name)?);
        let own = self.manifest.processes.iter().filter(|it| it.line == name && !it.is_adapter());
        let mut processes: Vec<_> = own.cloned().collect();
        let mut tokens = before.clone();
        for copy in &mut processes {
            copy.opcua =
                line.each_copy().find(|it| it.name == copy.id).and_then(|it| Some(it.opcua?.url()));
        }
        for copy in self.manifest.copies(name) {
            let wanted = AdapterKind::each().filter_map(|kind| {
                let grant = tokens.remove(&kind.token_name_at(&copy.id));
                AdapterKind::all_of(&line).any(|wanted| wanted == kind).then_some((kind, grant))
            });
            for (kind, grant) in wanted.collect::<Vec<_>>() {
                let adapter = self.adapter_of(copy, kind, binary);
                tokens.insert(kind.token_name_at(&copy.id), self.furnish(copy, &adapter, grant)?);
                processes.push(adapter);
            }
        }
        if tokens != before {
            self.publish_tokens(name, tokens)?;
        }
        Ok(processes)
    }

    fn adapter_of(&self, copy: &Process, kind: AdapterKind, binary: &Path) -> Process {
        let (id, kind) = (kind.name_at(&copy.id), Kind::Adapter(kind));
        let mut adapter = Process {
            kind,
            id,
            seat: None,
            http: None,
            opcua: None,
            authority: None,
            certified_since: None,
            realm: None,
            ..copy.clone()
        };
        adapter.locate(&copy.plant_dir(&self.dir), binary);
        self.manifest.process(&adapter.process_id()).cloned().unwrap_or(adapter)
    }

    /// Writes an adapter's credentials, with the token of `grant` if it has that still.
    fn furnish(&self, copy: &Process, adapter: &Process, grant: Option<Grant>) -> Result<Grant> {
        let dir = adapter.plant_dir(&self.dir).adapter(&adapter.line, &adapter.id);
        if !dir.exists() {
            files::create_dir(dir.parent().context("an adapter lies in a plant")?)?;
            self.move_in(copy, adapter, &dir)?;
        }
        files::create_dir(&dir.join("data"))?;
        let old: Option<AdapterCredentials> =
            files::read_json(&dir.join(CREDENTIALS_FILE), "an adapter's credentials").ok();
        let kept = old.as_ref().map(|credentials| credentials.token.clone()).zip(grant);
        let (token, grant) =
            kept.filter(|(token, grant)| grant.is_for(token)).unwrap_or_else(|| {
                let token = provision::new_api_token();
                (token.clone(), Grant::new(&token, Role::Viewer, ADAPTER_RATE))
            });
        let (http, authority) =
            (copy.http.clone().unwrap_or_default(), self.authorities_beside(copy));
        let (address, second) = (adapter.address, copy.second_http().zip(copy.second_address()));
        let credentials = AdapterCredentials { http, authority, address, second, token };
        if old.as_ref() != Some(&credentials) {
            files::write_json(&dir.join(CREDENTIALS_FILE), &credentials)?;
        }
        Ok(grant)
    }

    /// Brings along the files that an older release kept beside the copy's key.
    fn move_in(&self, copy: &Process, adapter: &Process, dir: &Path) -> Result<()> {
        let (line, node) = (copy.line_dir(&self.dir), copy.node_dir(&self.dir));
        let certificates = node.path().join("opcua");
        if adapter.kind == Kind::Adapter(AdapterKind::Opcua) && certificates.exists() {
            fs::rename(certificates, dir)?;
        }
        if adapter.kind == Kind::Adapter(AdapterKind::Sparkplug) {
            for (from, name) in [(node.path(), "mqtt-login"), (line.path(), "mqtt-authority.pem")] {
                if let Ok(bytes) = fs::read(from.join(name)) {
                    files::write_private(&dir.join(name), &bytes)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn list_in_shares(&self) -> Result<()> {
        if is_split(&self.dir) {
            for host in self.manifest.nodes().map(|node| node.address) {
                let dir = share_dir(&self.dir, host);
                let own = self.manifest.processes.iter().filter(|process| process.address == host);
                Manifest { processes: own.cloned().collect(), ..Manifest::load(&dir)? }
                    .save(&dir)?;
            }
        }
        Ok(())
    }
}
