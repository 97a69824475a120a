//! The adapter's application certificate, and the directories of its clients'.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow};
use baton_adapter::Adapter;
use baton_api::AdapterSettings;
use baton_api::tls::Validity;
use baton_model::{ClientCertificates, OpcUa, read_text};
use opcua::crypto::{PrivateKey, X509, X509Data};
use opcua::types::{DateTime, StatusCode};
use tempfile::NamedTempFile;

use crate::settings::{application_name, application_uri};
use crate::transport::{self, Identity, Peer, ServerKey};

const CERTIFICATE_FILE: &str = "certificate.pem";
const KEY_FILE: &str = "key.pem";
const KEY_BITS: u32 = 2048;
const DAYS: u32 = 3650;
const TRUSTED: &str = "trusted";
const REJECTED: &str = "rejected";
/// Each unknown certificate is filed, so a stranger could fill the disk with them.
const MOST_UNKNOWN: usize = 64;

pub struct Certificates {
    pub identity: Identity,
    /// It holds `trusted` and `rejected`.
    pub clients: PathBuf,
    /// When the adapter's own is valid.
    pub validity: Validity,
    rule: ClientCertificates,
}

impl Certificates {
    /// Makes whatever is missing.
    pub fn open(adapter: &Adapter, config: OpcUa) -> Result<Self> {
        let clients = adapter.state.clone();
        for dir in [TRUSTED, REJECTED].map(|name| clients.join(name)) {
            fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        }
        // An earlier release let each stranger choose most of its file's name.
        for (path, certificate) in certificates_in(&clients.join(REJECTED)) {
            fs::rename(&path, path.with_file_name(file_name(&certificate)))?;
        }

        // The adapter's own directory may be read-only, and then has a certificate only if it was given one.
        let homes = [&adapter.dir, &adapter.state];
        let home = homes.into_iter().find(|dir| dir.join(CERTIFICATE_FILE).exists());
        if home.is_none() {
            make_own(&adapter.state, &adapter.settings, config)
                .context("cannot make a certificate")?;
        }
        let home = home.unwrap_or(&adapter.state);
        let identity = Identity {
            certificate: read(&home.join(CERTIFICATE_FILE), |pem| Ok(X509::from_pem(pem)?))?,
            key: read(&home.join(KEY_FILE), |pem| {
                Ok(ServerKey::new(&PrivateKey::from_pem(pem)?)?)
            })?,
        };
        let (from, until) = (identity.certificate.not_before(), identity.certificate.not_after());
        let date =
            |date: Result<_, _>| date.map(SystemTime::from).or(Err(anyhow!("it has no dates")));
        let validity = Validity { from: date(from)?, until: date(until)? };
        Ok(Self { identity, clients, validity, rule: config.client_certificates })
    }

    /// Whether an application may have a session. An unknown one is filed for an engineer to see.
    pub fn vet(&self, Peer { certificate, .. }: &Peer) -> transport::Result<()> {
        if self.rule == ClientCertificates::Trusted && !self.is_trusted(certificate) {
            let rejected = self.clients.join(REJECTED);
            // One that cannot be filed is refused all the same.
            drop(fs::write(rejected.join(file_name(certificate)), certificate.as_byte_string()));
            keep_newest(&rejected);
            return Err(StatusCode::BadCertificateUntrusted);
        }
        Ok(certificate.is_time_valid(&DateTime::now().as_chrono())?)
    }

    /// By what is in the files, whatever they are called.
    fn is_trusted(&self, certificate: &X509) -> bool {
        let (trusted, theirs) = (self.clients.join(TRUSTED), certificate.as_byte_string());
        certificates_in(&trusted).any(|(_, known)| known.as_byte_string() == theirs)
    }
}

/// Nothing in it is the client's to choose, so it cannot be made to look like another's.
fn file_name(certificate: &X509) -> String {
    format!("{}.der", certificate.thumbprint().as_hex_string())
}

fn certificates_in(dir: &Path) -> impl Iterator<Item = (PathBuf, X509)> + use<> {
    let paths =
        Vec::from_iter(fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path()));
    let files = paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == "der"));
    files.filter_map(|path| X509::from_der(&fs::read(&path).ok()?).ok().map(|it| (path, it)))
}

fn make_own(dir: &Path, adapter: &AdapterSettings, config: OpcUa) -> Result<()> {
    let uri = application_uri(adapter, &adapter.copy);
    let addresses = config.sockets().all().map(|socket| socket.ip().to_string()).collect();
    let (certificate, key) = X509::cert_and_pkey(&X509Data {
        key_size: KEY_BITS,
        common_name: application_name(adapter, &adapter.copy),
        organization: "Baton".into(),
        organizational_unit: adapter.line.clone(),
        country: String::new(),
        state: String::new(),
        alt_host_names: X509Data::alt_host_names(&uri, Some(addresses), false, false, false),
        certificate_duration_days: DAYS,
    })
    .map_err(|error| anyhow!(error))?;
    let key = key.to_der().map_err(|error| anyhow!("{error}"))?;
    // The certificate comes last, since a key without one is made anew.
    write(dir, KEY_FILE, &pem::Pem::new("PRIVATE KEY", key.as_bytes()), 0o600)?;
    write(dir, CERTIFICATE_FILE, &pem::Pem::new("CERTIFICATE", certificate.to_der()?), 0o644)
}

/// Whole or not at all, whenever the power fails.
fn write(dir: &Path, name: &str, pem: &pem::Pem, mode: u32) -> Result<()> {
    let mut file = NamedTempFile::new_in(dir)?;
    file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
    file.write_all(pem::encode(pem).as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(dir.join(name))?;
    Ok(fs::File::open(dir)?.sync_all()?)
}

fn read<T>(path: &Path, parse: impl Fn(&[u8]) -> Result<T>) -> Result<T> {
    parse(read_text(path)?.as_bytes()).with_context(|| format!("cannot use {}", path.display()))
}

fn keep_newest(dir: &Path) {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let dated =
        entries.map(|entry| (entry.metadata().and_then(|m| m.modified()).ok(), entry.path()));
    let mut files: Vec<_> = dated.collect();
    files.sort();
    for (_, path) in files.iter().rev().skip(MOST_UNKNOWN) {
        // One that cannot be removed is tried again with the next certificate.
        drop(fs::remove_file(path));
    }
}
