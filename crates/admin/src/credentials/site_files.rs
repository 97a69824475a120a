//! The files that only the site can provide: certificates of its own authority, and what an MQTT broker asks for.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use baton_api::{AdapterCredentials, CREDENTIALS_FILE};
use baton_files::layout::PlantDir;

use crate::manifest::{Manifest, Process};
use crate::{files, init};

const BROKERS_AUTHORITY: &str = "mqtt-authority.pem";
const BROKERS_LOGIN: &str = "mqtt-login";

/// Those that a new node and its adapters lack, to judge by the others of their kind.
pub fn lacking_files(dir: &Path, manifest: &Manifest, node: &Process) -> Vec<PathBuf> {
    let certificate = node.authority.as_ref().map(|_| node.node_dir(dir).certificate());
    let adapters =
        manifest.adapters().filter(|it| (&it.line, it.address) == (&node.line, node.address));
    let of_adapters = adapters.flat_map(|adapter| {
        let is_usual = |name: &&str| {
            folders_of_siblings(dir, manifest, adapter).any(|it| it.join(name).exists())
        };
        [BROKERS_AUTHORITY, BROKERS_LOGIN]
            .into_iter()
            .filter(is_usual)
            .map(|it| folder(dir, adapter).join(it))
    });
    certificate.into_iter().chain(of_adapters).filter(|it| !it.exists()).collect()
}

/// The adapters that trust another authority than their copies are listed with.
pub fn mistrustful_adapters<'a>(
    dir: &Path,
    manifest: &'a Manifest,
) -> impl Iterator<Item = &'a Process> {
    manifest.adapters().filter(move |adapter| {
        let path = folder(dir, adapter).join(CREDENTIALS_FILE);
        files::read_json(&path, "an adapter's credentials").is_ok_and(|it: AdapterCredentials| {
            let mut copies = manifest.copies(&adapter.line);
            let is_trusted = |copy: &Process| match (&it.authority, &copy.authority) {
                (Some(all), Some(one)) => all.contains(one),
                (all, one) => all == one,
            };
            copies.any(|copy| copy.http.as_ref() == Some(&it.http) && !is_trusted(copy))
        })
    })
}

/// Gives a new adapter what it had on its last machine. The broker's authority is the same for all of a line.
pub(super) fn inherit(dir: &Path, manifest: &Manifest, adapter: &Process) -> Result<()> {
    let shares = init::folders_of_hosts(dir).0.into_iter();
    let former =
        Vec::from_iter(shares.map(|it| PlantDir::new(it).adapter(&adapter.line, &adapter.id)));
    let any = folders_of_siblings(dir, manifest, adapter).chain(former.clone()).collect();
    for (name, folders) in [(BROKERS_AUTHORITY, any), (BROKERS_LOGIN, former)] {
        if let Some(bytes) = folders.iter().find_map(|it| fs::read(it.join(name)).ok()) {
            files::write_private(&folder(dir, adapter).join(name), &bytes)?;
        }
    }
    Ok(())
}

fn folders_of_siblings(
    dir: &Path,
    manifest: &Manifest,
    adapter: &Process,
) -> impl Iterator<Item = PathBuf> {
    let siblings =
        manifest.adapters().filter(|it| (&it.line, it.kind) == (&adapter.line, adapter.kind));
    siblings.map(|it| folder(dir, it))
}

fn folder(dir: &Path, adapter: &Process) -> PathBuf {
    adapter.plant_dir(dir).adapter(&adapter.line, &adapter.id)
}
