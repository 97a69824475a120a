//! A plant's own certificate authority, and the certificates that it gives to copies.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use anyhow::Result;
pub use baton_api::tls::client;
use baton_api::tls::{Validity, provider};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use time::OffsetDateTime;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix;

/// The longest that every browser allows a private authority's servers. The authority lasts as long.
pub const CERTIFICATE_LIFE: Duration = Duration::from_hours(24 * (825 - BACKDATED_DAYS));
/// A client's wall clock may be behind ours.
const BACKDATED_DAYS: u64 = 7;

/// The one domain that the authority may vouch for, which by RFC 2606 has no hosts.
const NO_DOMAIN: &str = "invalid";

/// How many of its predecessors vouch for an authority. Each adds a certificate to every handshake,
/// and some clients follow no chain of more than six.
pub const PREDECESSORS: usize = 4;
const CERTIFICATE_BEGINS: &str = "-----BEGIN CERTIFICATE-----";

/// Signs the certificates of one plant's copies. No node holds it.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// The PEM of the certificate that its predecessor gave it, then of that one's, and so on.
    lineage: Vec<String>,
}

impl Authority {
    /// The PEM of a new secret key.
    pub fn generate() -> Result<String> {
        Ok(new_key()?.serialize_pem())
    }

    /// Reads the PEM of its secret key, and of its lineage after that.
    pub fn from_text(text: &str) -> Result<Self, rcgen::Error> {
        let key = KeyPair::from_pem(text)?;
        let lineage = text.split(CERTIFICATE_BEGINS).skip(1);
        let lineage = lineage.map(|rest| format!("{CERTIFICATE_BEGINS}{rest}")).collect();
        Ok(Self { issuer: Issuer::new(authority_params(&key), key), lineage })
    }

    /// The text of a new authority, for which this one vouches. So a client that trusts this one
    /// accepts what either has signed, and one that trusts the new one nothing that this has signed.
    pub fn successor(&self) -> Result<String> {
        let key = new_key()?;
        let mut params = authority_params(&key);
        params.use_authority_key_identifier_extension = true;
        let mut lineage = vec![params.signed_by(&key, &self.issuer)?.pem()];
        lineage.extend(self.lineage.iter().take(PREDECESSORS - 1).cloned());
        Ok(key.serialize_pem() + &lineage.concat())
    }

    /// Whether this is a certificate of its own, and not a predecessor's.
    pub fn is_subject_of(&self, pem: &str) -> Result<bool> {
        let key = parse(pem)?.tbs_certificate.subject_public_key_info.subject_public_key;
        Ok(key.raw_bytes() == self.issuer.key().public_key_raw())
    }

    /// The PEM of its own certificate. Whoever trusts that trusts it for servers at these addresses, and
    /// for no other address or name, so that its key cannot be used to pose as a bank.
    pub fn certificate(&self, addresses: impl Iterator<Item = IpAddr>) -> Result<String> {
        let subnet = |(first, prefix)| CidrSubnet::from_addr_prefix(first, prefix);
        let subnets = subnets(addresses).into_iter().map(subnet).map(GeneralSubtree::IpAddress);
        let permitted_subtrees =
            subnets.chain([GeneralSubtree::DnsName(NO_DOMAIN.into())]).collect();
        let mut params = authority_params(self.issuer.key());
        params.name_constraints =
            Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
        Ok(params.self_signed(self.issuer.key())?.pem())
    }

    /// The PEM of a new secret key and its certificate, for the copy of that name and addresses. It ends
    /// with the authority's own, so that a plant has one date to watch.
    pub fn issue(
        &self,
        name: &str,
        addresses: impl IntoIterator<Item = IpAddr>,
        own_certificate: &str,
    ) -> Result<String> {
        let mut params = params(name);
        params.not_after = params.not_after.min(expiry(own_certificate)?.into());
        params.subject_alt_names = addresses.into_iter().map(rcgen::SanType::IpAddress).collect();
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok(key.serialize_pem()
            + &params.signed_by(&key, &self.issuer)?.pem()
            + &self.lineage.concat())
    }
}

/// When the first certificate in a PEM text expires.
pub fn expiry(pem: &str) -> Result<SystemTime> {
    Ok(parse(pem)?.tbs_certificate.validity.not_after.to_system_time())
}

/// When the first certificate in a PEM text is valid.
pub fn validity(pem: &str) -> Option<Validity> {
    Validity::of(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
}

/// Whether a client that trusts this certificate follows it to a successor. Earlier releases forbade that.
pub fn allows_successors(pem: &str) -> Result<bool> {
    let constraints = parse(pem)?.tbs_certificate.get::<pkix::BasicConstraints>()?;
    Ok(constraints.is_none_or(|(_, it)| it.path_len_constraint.is_none()))
}

fn parse(pem: &str) -> Result<Certificate> {
    Ok(Certificate::from_der(&CertificateDer::from_pem_slice(pem.as_bytes())?)?)
}

/// When the first certificate in a PEM text began to be valid, in seconds since 1970.
pub fn start(pem: &str) -> Option<u64> {
    baton_api::tls::start(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
}

/// The fewest subnets that hold just these addresses, each as its first address and its prefix's length.
fn subnets(addresses: impl Iterator<Item = IpAddr>) -> Vec<(IpAddr, u8)> {
    let bits = |address| match address {
        IpAddr::V4(address) => (u128::from(address.to_bits()), 32),
        IpAddr::V6(address) => (address.to_bits(), 128),
    };
    let mut subnets: Vec<(IpAddr, u8)> = Vec::new();
    for address in addresses.collect::<BTreeSet<_>>() {
        let (mut first, (_, width)) = (address, bits(address));
        let mut prefix = width;
        while let Some((lower_half, _)) = subnets.pop_if(|&mut (other, its_prefix)| {
            let other_half = bits(first).0 ^ (1 << (width - prefix));
            (bits(other), its_prefix) == ((other_half, width), prefix)
        }) {
            (first, prefix) = (lower_half, prefix - 1);
        }
        subnets.push((first, prefix));
    }
    subnets
}

/// Not rcgen's default curve, P-384, which is so slow that clients who all connect at once fall
/// behind, and then open still more connections. Nothing else here is stronger than P-256.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Its name comes from its key, so that a browser can trust two plants at once. Its successors
/// lengthen the chain, so that has no limit: its name constraints bind them all.
fn authority_params(key: &KeyPair) -> CertificateParams {
    let name = format!("Baton plant {}", hex::encode(&key.public_key_raw()[1..5]));
    let mut params = params(&name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    params
}

fn params(name: &str) -> CertificateParams {
    let (mut params, now) = (CertificateParams::default(), OffsetDateTime::now_utc());
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = now - Duration::from_hours(24 * BACKDATED_DAYS);
    params.not_after = now + CERTIFICATE_LIFE;
    params
}

/// Reads a private key and a certificate chain from one PEM text. No error quotes it.
pub fn server(text: &str) -> Result<ServerConfig, rustls::Error> {
    let lacks = |what| rustls::Error::General(format!("it holds no {what} in PEM"));
    let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| lacks("private key"))?;
    let chain: Result<_, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.map_err(|_| lacks("sound certificate"))?, key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subnets_hold_the_addresses_and_no_others() {
        let address = |host| IpAddr::from([10, 0, 0, host]);
        let hosts = [9, 1, 2, 3, 4, 5, 6, 7, 3, 10].map(address);
        let expected = [(1, 32), (2, 31), (4, 30), (9, 32), (10, 32)];
        assert_eq!(subnets(hosts.into_iter()), expected.map(|(host, bits)| (address(host), bits)));
    }
}
