//! The TLS configurations of a node.

mod authority;

use std::io;
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub use self::authority::CertificateAuthority;

/// Every node certificate has this name, so that a node may change its address.
pub(crate) const PEER_SERVER_NAME: &str = "peer.deltastore.internal";
/// The version of the wire protocol, negotiated by ALPN.
const PEER_PROTOCOL: &[u8] = b"deltastore-peer/1";
/// A certificate that was issued just now may start this far ahead of the node's clock.
const ISSUER_CLOCK_SKEW_S: i64 = 300;

/// A node's certificate and key, and the authority that it trusts.
#[derive(Clone)]
pub struct TlsIdentity {
    pub authority_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

fn describe_invalid<E: std::fmt::Display>(subject: &str) -> impl Fn(E) -> io::Error {
    move |error| io::Error::new(io::ErrorKind::InvalidInput, format!("invalid {subject}: {error}"))
}

/// Offers X25519 and AES-128-GCM first, the fastest choices on processors with AES instructions.
/// A server follows the client's order of suites and groups, so the slow P-384 is not accepted.
#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange; see docs/contributor/transport.md"
)]
fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    let preferred = ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != preferred);
    provider.kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(provider)
}

/// Editors on Windows put a byte order mark before the first line.
fn get_pem_bytes(pem: &str) -> &[u8] {
    pem.trim_start_matches('\u{feff}').as_bytes()
}

fn parse_certificates(pem: &str, subject: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(get_pem_bytes(pem)).collect();
    match certificates.map_err(describe_invalid(subject))? {
        certificates if certificates.is_empty() => {
            Err(describe_invalid(subject)("no PEM section CERTIFICATE"))
        }
        certificates => Ok(certificates),
    }
}

impl TlsIdentity {
    /// Checks the node's certificate as a peer with the same authority certificate would.
    pub fn verify_certificate(&self) -> io::Result<()> {
        let builder =
            WebPkiServerVerifier::builder_with_provider(self.parse_roots()?, create_provider());
        let (verifier, chain) = (builder.build().map_err(io::Error::other)?, self.parse_chain()?);
        let name = ServerName::try_from(PEER_SERVER_NAME).map_err(io::Error::other)?;
        let result =
            verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now());
        result.map(drop).map_err(describe_invalid("node certificate"))
    }

    /// Returns when the first of the certificates expires, in seconds since the Unix epoch. Fails if
    /// one of them, the authority's included, has expired or is not valid yet.
    pub fn check_validity_periods(&self) -> io::Result<i64> {
        let authority = parse_certificates(&self.authority_pem, "authority certificate")?;
        let now_s = UnixTime::now().as_secs() as i64;
        self.parse_chain()?.iter().chain(&authority).try_fold(i64::MAX, |time_s, encoding| {
            let (_, certificate) = x509_parser::parse_x509_certificate(encoding)
                .map_err(describe_invalid("certificate"))?;
            let (start, end) =
                (certificate.validity().not_before, certificate.validity().not_after);
            let describe = describe_invalid("certificate");
            let subject = certificate.subject();
            if end.timestamp() < now_s {
                return Err(describe(format!("subject={subject} expired on {end}")));
            }
            if start.timestamp() > now_s + ISSUER_CLOCK_SKEW_S {
                return Err(describe(format!("subject={subject} is not valid before {start}")));
            }
            Ok(time_s.min(end.timestamp()))
        })
    }

    /// Returns a server configuration that asks clients for no certificate.
    pub fn create_https_config(&self) -> io::Result<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(self.parse_chain()?, self.parse_key()?)
            .map_err(describe_invalid("node certificate or key"))?;
        // With an empty list, rustls would also complete the handshake of a node that has this
        // port as a peer's address.
        config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
        Ok(config)
    }

    pub(crate) fn create_peer_server_config(&self) -> io::Result<ServerConfig> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.parse_roots()?, create_provider());
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(verifier.build().map_err(io::Error::other)?)
            .with_single_cert(self.parse_chain()?, self.parse_key()?)
            .map_err(describe_invalid("node certificate or key"))?;
        config.alpn_protocols = vec![PEER_PROTOCOL.to_vec()];
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    pub(crate) fn create_peer_client_config(&self) -> io::Result<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_root_certificates(self.parse_roots()?)
            .with_client_auth_cert(self.parse_chain()?, self.parse_key()?)
            .map_err(describe_invalid("node certificate or key"))?;
        config.alpn_protocols = vec![PEER_PROTOCOL.to_vec()];
        Ok(config)
    }

    fn parse_chain(&self) -> io::Result<Vec<CertificateDer<'static>>> {
        parse_certificates(&self.certificate_pem, "node certificate")
    }

    fn parse_key(&self) -> io::Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(get_pem_bytes(&self.key_pem))
            .map_err(describe_invalid("node key"))
    }

    fn parse_roots(&self) -> io::Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates(&self.authority_pem, "authority certificate")? {
            roots.add(certificate).map_err(describe_invalid("authority certificate"))?;
        }
        Ok(Arc::new(roots))
    }
}
