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
use rustls::{ClientConfig, DigitallySignedStruct, NamedGroup, ServerConfig, SignatureScheme, SupportedCipherSuite};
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
        Self::with_cipher(quickest_cipher())
    }

    fn with_cipher(cipher: SupportedCipherSuite) -> Result<Self, Error> {
        // Deprecated only for having no post-quantum key exchange, which we do without: see journal/handshake.md.
        #[allow(deprecated)]
        let mut provider = rustls::crypto::ring::default_provider();
        // The libraries prefer P-384, which costs several times as much as X25519 and P-256. A wide fleet makes thousands
        // of handshakes at once.
        provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
        provider.cipher_suites = vec![cipher];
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

/// AES-128-GCM is a quarter faster than the default, and as strong as the key exchange. AWS-LC's is half as quick again as
/// ring's with AVX-512, and half as quick without. The two ends need not have the same. See journal/passes.md.
fn quickest_cipher() -> SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq")
    {
        return rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256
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

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use rustls::crypto::{aws_lc_rs, ring};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn either_library_talks_to_either() {
        let ciphers = [ring::cipher_suite::TLS13_AES_128_GCM_SHA256, aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let ends = ciphers.map(|cipher| Tls::with_cipher(cipher).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sent = Vec::from_iter((0..40_000u32).map(|it| (it % 251) as u8));
        for (client, server) in [(0, 1), (1, 0), (1, 1)] {
            let near = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            let far = Socket::new(listener.accept().await.unwrap().0);
            let ((mut near, ours), (mut far, theirs)) =
                tokio::try_join!(ends[client].connect(near), ends[server].accept(far)).unwrap();
            let mut received = vec![0; sent.len()];
            let send = async { near.write_all(&sent).await.and(near.flush().await) };
            tokio::try_join!(send, far.read_exact(&mut received)).unwrap();
            assert!(ours == theirs && received == sent);
        }
    }
}
