//! A plant's own certificate authority, and the certificates that it gives to copies.

use std::net::IpAddr;

use anyhow::Result;
pub use baton_api::tls::client;
use baton_api::tls::provider;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};

/// An expired certificate locks every operator out, so they outlast the hardware. Each rotation of
/// keys renews those of the copies.
const AUTHORITY_YEARS: i64 = 30;
const COPY_YEARS: i64 = 10;

/// Signs the certificates of one plant's copies. No node holds it.
pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// The PEM of a new secret key, and that of its certificate.
    pub fn generate() -> Result<(String, String)> {
        let key = new_key()?;
        Ok((key.serialize_pem(), authority_params(&key).self_signed(&key)?.pem()))
    }

    /// Reads the PEM of its secret key.
    pub fn from_text(text: &str) -> Result<Self, rcgen::Error> {
        let key = KeyPair::from_pem(text)?;
        Ok(Self(Issuer::new(authority_params(&key), key)))
    }

    /// The PEM of a new secret key and its certificate, for the copy of that name and address.
    pub fn issue(&self, name: &str, address: IpAddr) -> Result<String> {
        let mut params = params(name, COPY_YEARS);
        params.subject_alt_names = vec![rcgen::SanType::IpAddress(address)];
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok(key.serialize_pem() + &params.signed_by(&key, &self.0)?.pem())
    }
}

/// Not rcgen's default curve, P-384, which is so slow that clients who all connect at once fall
/// behind, and then open still more connections. Nothing else here is stronger than P-256.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Its name comes from its key, so that a browser can trust two plants at once.
fn authority_params(key: &KeyPair) -> CertificateParams {
    let name = format!("Baton plant {}", hex::encode(&key.public_key_raw()[1..5]));
    let mut params = params(&name, AUTHORITY_YEARS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn params(name: &str, years: i64) -> CertificateParams {
    let (mut params, now) = (CertificateParams::default(), OffsetDateTime::now_utc());
    params.distinguished_name.push(DnType::CommonName, name);
    // A client's wall clock may be behind ours.
    params.not_before = now - Duration::weeks(1);
    params.not_after = now + Duration::days(365 * years);
    params
}

/// Reads a private key and a certificate chain from one PEM text. No error quotes it.
pub(crate) fn server(text: &str) -> Result<ServerConfig, rustls::Error> {
    let lacks = |what| rustls::Error::General(format!("it holds no {what} in PEM"));
    let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| lacks("private key"))?;
    let chain: Result<_, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.map_err(|_| lacks("sound certificate"))?, key)
}
