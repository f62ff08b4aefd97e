//! TLS 1.3 with a certificate made at start-up and trusted by nobody.
//!
//! TLS only encrypts here. The token proves who is at the other end, over a value that TLS derives for this one
//! session. Someone in the middle has two sessions with two values, so a proof from one is worthless in the other.

mod records;

use std::fmt::Display;
use std::hash::Hasher;
use std::sync::Arc;

use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerIdentity, ServerVerifier, SignatureVerificationInput};
use rustls::crypto::{
    CryptoProvider, Identity, SignatureScheme, VerifiedIdentity, WebPkiSupportedAlgorithms, verify_tls12_signature,
    verify_tls13_signature,
};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::{ClientConfig, Connection, ServerConfig, Tls13CipherSuite};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Error;
use crate::socket::Socket;

const NAME: &str = "instep";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-instep-token";

/// A value that both ends of one TLS session have, and no other session.
pub(crate) type Binding = [u8; 32];

/// An established session. Nothing that is written is sent before a flush.
pub(crate) struct Halves {
    pub read: Box<dyn AsyncRead + Send + Unpin>,
    pub write: Box<dyn AsyncWrite + Send + Unpin>,
    pub binding: Binding,
}

#[derive(Clone)]
pub(crate) struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new() -> Result<Self, Error> {
        Self::with_cipher(quickest_cipher())
    }

    fn with_cipher(cipher: &'static Tls13CipherSuite) -> Result<Self, Error> {
        // The libraries prefer P-384, which costs several times as much as X25519 and P-256. A wide fleet makes thousands
        // of handshakes at once.
        let provider = Arc::new(CryptoProvider {
            kx_groups: vec![rustls_ring::kx_group::X25519].into(),
            tls13_cipher_suites: vec![cipher].into(),
            ..rustls_ring::DEFAULT_TLS13_PROVIDER
        });
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(failed)?;
        let certificate =
            CertificateParams::new([NAME.to_owned()]).and_then(|it| it.self_signed(&key)).map_err(failed)?;
        let identity = Arc::new(Identity::from_cert_chain(vec![certificate.into()]).map_err(failed)?);
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let server = ServerConfig::builder(provider.clone()).with_no_client_auth().with_single_cert(identity, key);
        let mut server = server.map_err(failed)?;
        (server.send_tls13_tickets.default, server.send_tls13_tickets.max) = (0, 0);

        let verifier = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
        let client = ClientConfig::builder(provider).dangerous().with_custom_certificate_verifier(verifier);
        let mut client = client.with_no_client_auth().map_err(failed)?;
        client.resumption = Resumption::disabled();
        Ok(Self { client: client.into(), server: server.into() })
    }

    pub async fn connect(&self, tcp: Socket) -> Result<Halves, Error> {
        let (name, mut hello) = (ServerName::try_from(NAME).map_err(failed)?, Vec::new());
        let connection = self.client.connect(name).build(&mut hello).map_err(failed)?;
        Ok(records::establish(connection, hello, tcp).await?)
    }

    pub async fn accept(&self, tcp: Socket) -> Result<Halves, Error> {
        Ok(records::establish(Connection::new(self.server.clone()).map_err(failed)?, Vec::new(), tcp).await?)
    }
}

/// AES-128-GCM is a quarter faster than the default, and as strong as the key exchange. AWS-LC's is half as quick again as
/// ring's with AVX-512, and half as quick without. The two ends need not have the same. See journal/passes.md.
fn quickest_cipher() -> &'static Tls13CipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq")
    {
        return rustls_aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    rustls_ring::cipher_suite::TLS13_AES_128_GCM_SHA256
}

fn failed(error: impl Display) -> Error {
    Error::Tls(error.to_string())
}

/// Takes any certificate whose key the other end holds.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerVerifier for AnyCertificate {
    fn verify_identity<'a>(&self, server: &ServerIdentity<'a, '_>) -> Result<VerifiedIdentity<'a>, rustls::Error> {
        Ok(VerifiedIdentity::assertion(server.identity.clone()))
    }

    fn verify_tls12_signature(
        &self,
        input: &SignatureVerificationInput<'_>,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(input, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        input: &SignatureVerificationInput<'_>,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(input, &self.0)
    }

    fn request_ocsp_response(&self) -> bool {
        false
    }

    fn hash_config(&self, _: &mut dyn Hasher) {}

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn either_library_talks_to_either() {
        let ciphers = [
            rustls_ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            rustls_aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ];
        let ends = ciphers.map(|cipher| Tls::with_cipher(cipher).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sent = Vec::from_iter((0..40_000u32).map(|it| (it % 251) as u8));
        for (client, server) in [(0, 1), (1, 0), (1, 1)] {
            let near = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            let far = Socket::new(listener.accept().await.unwrap().0);
            let (mut near, mut far) = tokio::try_join!(ends[client].connect(near), ends[server].accept(far)).unwrap();
            let mut received = vec![0; sent.len()];
            let send = async { near.write.write_all(&sent).await.and(near.write.flush().await) };
            tokio::try_join!(send, far.read.read_exact(&mut received)).unwrap();
            assert!(near.binding == far.binding && received == sent);
        }
    }
}
