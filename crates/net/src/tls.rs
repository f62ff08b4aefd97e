//! TLS 1.3 with a certificate made at start-up and trusted by nobody.
//!
//! TLS only encrypts here. The token proves who is at the other end, over a value that TLS derives for this one
//! session. Someone in the middle has two sessions with two values, so a proof from one is worthless in the other.

use std::fmt::Display;
use std::sync::Arc;

use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, DigitallySignedStruct, NamedGroup, ServerConfig, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::Error;
use crate::socket::Socket;

const NAME: &str = "instep";
/// So much is encrypted for one system call. A part of a stripe fits.
const WRITE_BYTES: usize = 288 << 10;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-instep-token";

/// A value that both ends of one TLS session have, and no other session.
pub(crate) type Binding = [u8; 32];

#[derive(Clone)]
pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new() -> Result<Self, Error> {
        // Deprecated only for having no post-quantum key exchange, which we do without: see journal/handshake.md.
        #[allow(deprecated)]
        let mut provider = if instep_protocol::knob("K_RING", 0) == 1 { rustls::crypto::ring::default_provider() } else { rustls::crypto::aws_lc_rs::default_provider() };
        // The libraries prefer P-384, which costs several times as much as X25519 and P-256. A wide fleet makes thousands
        // of handshakes at once.
        provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
        // It is a quarter faster than the default, and as strong as that key exchange.
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(failed)?;
        let certificate =
            CertificateParams::new([NAME.to_owned()]).and_then(|it| it.self_signed(&key)).map_err(failed)?;
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(vec![certificate.into()], key))
            .map_err(failed)?;
        server.send_tls13_tickets = 0;

        let verifier = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .map_err(failed)?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_no_client_auth();
        client.resumption = Resumption::disabled();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, tcp: Socket) -> Result<(TlsStream<Socket>, Binding), Error> {
        let mut stream = self.connector.connect(ServerName::try_from(NAME).map_err(failed)?, tcp).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
        let binding = stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None).map_err(failed)?;
        Ok((stream.into(), binding))
    }

    pub async fn accept(&self, tcp: Socket) -> Result<(TlsStream<Socket>, Binding), Error> {
        let mut stream = self.acceptor.accept(tcp).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
        let binding = stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None).map_err(failed)?;
        Ok((stream.into(), binding))
    }
}

fn failed(error: impl Display) -> Error {
    Error::Tls(error.to_string())
}

/// Takes any certificate whose key the other end holds.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
