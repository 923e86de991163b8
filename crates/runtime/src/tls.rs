//! The cluster's certificate authority, and the TLS configurations of a node.

use std::io;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

/// Every node certificate has this name, so that a node may change its address.
pub(crate) const PEER_SERVER_NAME: &str = "peer.deltastore.internal";
/// The version of the wire protocol, negotiated by ALPN.
const PEER_PROTOCOL: &[u8] = b"deltastore-peer/1";

/// Whoever has `key_pem` can add a node to the cluster. Nodes do not need it.
#[derive(Clone)]
pub struct CertificateAuthority {
    pub certificate_pem: String,
    pub key_pem: String,
}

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

fn create_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "deltastore cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// ring has assembly for P-256 but not for P-384, whose handshakes cost many times more.
fn generate_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

impl CertificateAuthority {
    pub fn generate() -> io::Result<Self> {
        let key = generate_key()?;
        let certificate = create_authority_parameters().self_signed(&key);
        let certificate_pem = certificate.map_err(io::Error::other)?.pem();
        Ok(Self { certificate_pem, key_pem: key.serialize_pem() })
    }

    /// Issues a certificate for node-to-node TLS, and for HTTPS at `host_names` (DNS names or IP
    /// addresses).
    pub fn issue_identity(
        &self,
        node_name: &str,
        host_names: &[String],
    ) -> io::Result<TlsIdentity> {
        let authority_key =
            KeyPair::from_pem(&self.key_pem).map_err(describe_invalid("authority key"))?;
        let issuer = Issuer::new(create_authority_parameters(), authority_key);
        let names = [host_names, &[PEER_SERVER_NAME.to_owned()]].concat();
        let mut parameters =
            CertificateParams::new(names).map_err(describe_invalid("host name"))?;
        parameters.distinguished_name.push(DnType::CommonName, node_name);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        Ok(TlsIdentity {
            authority_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(&key, &issuer).map_err(io::Error::other)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

/// Offers X25519 and AES-128-GCM first, the fastest choices on processors with AES instructions.
/// A server follows the client's order of suites and groups, so the slow P-384 is not accepted.
#[allow(deprecated, reason = "ring has no post-quantum key exchange; see docs/transport.md")]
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
