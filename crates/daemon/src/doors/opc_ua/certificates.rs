//! A copy's application certificate, and the directories of its clients'.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use baton_model::{ClientCertificates, CopyId, Line, OpcUa};
use opcua::crypto::{PrivateKey, X509, X509Data};

use crate::disk::{PUBLIC, SECRET, create, read_secret, read_text};
use crate::layout::NodeDir;
use crate::node::Node;

const KEY_BITS: u32 = 2048;
const DAYS: u32 = 3650;
/// The library files each unknown certificate, so a stranger could fill the disk with them.
const MOST_UNKNOWN: usize = 64;

/// Where the library finds its files.
pub(super) struct Certificates {
    pub own: PathBuf,
    pub key: PathBuf,
    /// It holds `trusted` and `rejected`.
    pub clients: PathBuf,
}

impl Certificates {
    pub fn open(node: &Node, me: CopyId, config: OpcUa) -> Result<Self> {
        // The node's own directory may be read-only, and then has a certificate only if `init` made one.
        let home = Some(node.dir.opcua()).filter(|dir| own_path(dir).exists());
        let home = home.as_ref().unwrap_or(&node.opcua_state);
        provide_clients(&node.opcua_state, config)?;
        provide_own(home, &node.line, me, config)?;
        let (own, key) = (own_path(home), key_path(home));
        read_secret(&key, |text| PrivateKey::from_pem(text.as_bytes()))?;
        read_text(&own, |text| X509::from_pem(text.as_bytes()))?;
        let clients = clients_path(&node.opcua_state, config);
        let unknown = clients.join(match config.client_certificates {
            ClientCertificates::Trusted => "rejected",
            ClientCertificates::Any => "trusted",
        });
        node.housekeeping.add(move || keep_newest(&unknown));
        Ok(Self { own, key, clients })
    }
}

/// Makes what a copy lacks to serve OPC UA, if its line has it.
pub fn provide(dir: &NodeDir, line: &Line, copy: CopyId) -> Result<()> {
    let Some(config) = line.copies[copy.index()].opcua else { return Ok(()) };
    provide_clients(&dir.opcua(), config)?;
    provide_own(&dir.opcua(), line, copy, config)
}

fn provide_clients(dir: &Path, config: OpcUa) -> Result<()> {
    for name in ["trusted", "rejected"] {
        let path = clients_path(dir, config).join(name);
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    Ok(())
}

fn provide_own(dir: &Path, line: &Line, copy: CopyId, config: OpcUa) -> Result<()> {
    if own_path(dir).exists() {
        return Ok(());
    }
    let address = Some(vec![config.socket.ip().to_string()]);
    let names =
        X509Data::alt_host_names(&application_uri(line, copy), address, false, false, false);
    let (certificate, key) = X509::cert_and_pkey(&X509Data {
        key_size: KEY_BITS,
        common_name: application_name(line, copy),
        organization: "Baton".into(),
        organizational_unit: line.name.clone(),
        country: String::new(),
        state: String::new(),
        alt_host_names: names,
        certificate_duration_days: DAYS,
    })
    .map_err(|error| anyhow!(error))?;
    let key = key.to_der().map_err(|error| anyhow!("{error}"))?;
    // A key without its certificate is of no use, and is what a crash here would leave.
    drop(fs::remove_file(key_path(dir)));
    create(&key_path(dir), &pem("PRIVATE KEY", key.as_bytes()), SECRET)?;
    create(&own_path(dir), &pem("CERTIFICATE", &certificate.to_der()?), PUBLIC)
}

/// What names a copy among all OPC UA applications.
pub(super) fn application_uri(line: &Line, copy: CopyId) -> String {
    format!("urn:baton:{}:{}", line.name, line.name_of(copy))
}

pub(super) fn application_name(line: &Line, copy: CopyId) -> String {
    format!("Baton {} {}", line.name, line.name_of(copy))
}

fn own_path(dir: &Path) -> PathBuf {
    dir.join("certificate.pem")
}

fn key_path(dir: &Path) -> PathBuf {
    dir.join("key.pem")
}

/// Those let in unseen are kept apart, or they would still be trusted under a stricter rule.
fn clients_path(dir: &Path, config: OpcUa) -> PathBuf {
    match config.client_certificates {
        ClientCertificates::Trusted => dir.into(),
        ClientCertificates::Any => dir.join("any"),
    }
}

fn pem(label: &str, der: &[u8]) -> String {
    pem::encode(&pem::Pem::new(label, der))
}

fn keep_newest(dir: &Path) {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let dated =
        entries.map(|entry| (entry.metadata().and_then(|m| m.modified()).ok(), entry.path()));
    let mut files: Vec<_> = dated.collect();
    files.sort();
    for (_, path) in files.iter().rev().skip(MOST_UNKNOWN) {
        // One that cannot be removed is tried again in a second.
        drop(fs::remove_file(path));
    }
}
