//! TLS as a client sets it up.

use std::sync::Arc;

use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// Trusts the authorities in `pem` and no others. A damaged one vouches for nobody.
pub fn client(pem: &str) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
    let tls = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    tls.expect("ring has suites for each version")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

/// The cryptography that both ends use.
#[expect(deprecated, reason = "it lacks post-quantum key exchange, as do the links between nodes")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}
