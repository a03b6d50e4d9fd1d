//! The TLS 1.3 handshake: pinned raw public keys, ALPN and the channel binding.

use crate::randomness::{KernelRandom, KernelSeededX25519};
use crate::resolver::resolve_address;
use crate::socket::connect_address;
use aws_lc_rs::signature::Ed25519KeyPair;
use certda_core::{
    ChannelBinding, Ed25519PublicKey, Ed25519SecretKey, NetworkId, SmallOrderKeyError,
};
use futures::stream::{FuturesUnordered, StreamExt};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, alg_id};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, public_key_to_spki};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, ServerConfig,
    SignatureScheme,
};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Covers a connection and its handshake between continents, so that few validators get two.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(750);
const PROTOCOL_NAME: &str = "certda/4";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-certda-channel-binding";
/// Long, because a server that has just started does the handshakes of all its clients at once.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// Holds a client's handshake and the full record that may be read with it. rustls would buffer 64 KiB.
const MAX_HANDSHAKE_BYTES: u64 = 32 << 10;

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&KernelSeededX25519],
        secure_random: &KernelRandom,
        ..provider::default_provider()
    })
});

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("the server does not have the identity key {identity_key} of the network file")]
    WrongKey { identity_key: Ed25519PublicKey },
    #[error("identity_key {0}")]
    SmallOrderKey(SmallOrderKeyError),
    #[error("the server belongs to another network than {network_id}")]
    OtherNetwork { network_id: NetworkId },
    #[error(
        "the server does not support protocol version {PROTOCOL_NAME}; \
         validators and clients must be upgraded together"
    )]
    UnsupportedVersion,
    #[error("no TLS handshake within {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A TLS stream without framing.
pub type RawStream = tokio_rustls::client::TlsStream<TcpStream>;

/// Connects to `address` (`host:port`), and verifies the server's key, version and network.
pub async fn open_raw_stream(
    address: &str,
    network_id: NetworkId,
    identity_key: Ed25519PublicKey,
) -> Result<(RawStream, ChannelBinding), ConnectError> {
    let handshake = |socket| start_raw_stream(socket, network_id, identity_key);
    try_addresses(&resolve_address(address).await?, handshake).await
}

/// Accepts any identity key. Only for a response that verifies itself.
pub(crate) async fn open_unpinned_stream(
    address: &str,
    network_id: NetworkId,
) -> Result<RawStream, ConnectError> {
    let handshake = |socket| run_handshake(socket, network_id, None);
    Ok(try_addresses(&resolve_address(address).await?, handshake)
        .await?
        .0)
}

/// Returns the first successful `handshake`. The next address is tried after each failure, and after
/// `NEXT_ADDRESS_DELAY` without one. A handshake's error says more than a refused connection.
async fn try_addresses<T, F: Future<Output = Result<T, ConnectError>>>(
    addresses: &[SocketAddr],
    handshake: impl Fn(TcpStream) -> F,
) -> Result<T, ConnectError> {
    let mut connect_error = io::Error::other("the host name has no IP address");
    let mut handshake_error = None;
    let (mut addresses, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    loop {
        if let Some(&address) = addresses.next() {
            let handshake = &handshake;
            attempts.push(async move { Ok(handshake(connect_address(address).await?).await) });
        }
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(Ok(stream))) => return Ok(stream),
                Some(Ok(Err(error))) => handshake_error = Some(error),
                Some(Err(error)) => connect_error = error,
                None => return Err(handshake_error.unwrap_or(connect_error.into())),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if addresses.len() > 0 => {}
        }
    }
}

/// [`open_raw_stream`] on a connected `socket`.
pub async fn start_raw_stream(
    socket: TcpStream,
    network_id: NetworkId,
    identity_key: Ed25519PublicKey,
) -> Result<(RawStream, ChannelBinding), ConnectError> {
    identity_key
        .check_order()
        .map_err(ConnectError::SmallOrderKey)?;
    run_handshake(socket, network_id, Some(identity_key)).await
}

async fn run_handshake(
    socket: TcpStream,
    network_id: NetworkId,
    identity_key: Option<Ed25519PublicKey>,
) -> Result<(RawStream, ChannelBinding), ConnectError> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedKeyVerifier { identity_key }))
        .with_no_client_auth();
    config.alpn_protocols = list_protocols(network_id);
    config.resumption = rustls::client::Resumption::disabled();
    // An IP address as the name omits the SNI extension.
    let server_name = ServerName::from(socket.peer_addr()?.ip());
    let handshake = TlsConnector::from(Arc::new(config)).connect(server_name, socket);
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)
        .await
        .map_err(|_| ConnectError::HandshakeTimeout)?
        .map_err(|error| classify_handshake_error(error, identity_key))?;
    let (_, connection) = stream.get_ref();
    if !is_same_network(connection, network_id) {
        return Err(ConnectError::OtherNetwork { network_id });
    }
    let binding = connection.export_keying_material([0; 32], EXPORTER_LABEL, None)?;
    Ok((stream, binding))
}

fn classify_handshake_error(
    error: io::Error,
    identity_key: Option<Ed25519PublicKey>,
) -> ConnectError {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => identity_key
            .map_or(ConnectError::Io(error), |identity_key| {
                ConnectError::WrongKey { identity_key }
            }),
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
            ConnectError::UnsupportedVersion
        }
        _ => ConnectError::Io(error),
    }
}

/// The server's side of the handshake.
pub(crate) struct Acceptor {
    acceptor: TlsAcceptor,
    network_id: NetworkId,
}

impl Acceptor {
    pub fn new(network_id: NetworkId, identity_key: &Ed25519SecretKey) -> io::Result<Self> {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(identity_key.seed());
        let document = key_pair.map_err(io::Error::other)?.to_pkcs8v1();
        let document = document.map_err(io::Error::other)?;
        let private_key = PrivateKeyDer::Pkcs8(document.as_ref().into());
        let signing_key = provider::sign::any_supported_type(&private_key);
        let certified_key = CertifiedKey::new(
            vec![encode_public_key(identity_key.public_key())],
            signing_key.map_err(io::Error::other)?,
        );
        let resolver = AlwaysResolvesServerRawPublicKeys::new(Arc::new(certified_key));
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = list_protocols(network_id);
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Self {
            acceptor: TlsAcceptor::from(Arc::new(config)),
            network_id,
        })
    }

    pub async fn accept_handshake(
        &self,
        mut socket: TcpStream,
    ) -> io::Result<(TcpStream, rustls::Connection, ChannelBinding)> {
        let (input, output) = socket.split();
        let stream = tokio::io::join(input.take(MAX_HANDSHAKE_BYTES), output);
        let (_, connection) = self.acceptor.accept(stream).await?.into_inner();
        if !is_same_network(&connection, self.network_id) {
            return Err(io::Error::other("the client belongs to another network"));
        }
        let binding = connection
            .export_keying_material([0; 32], EXPORTER_LABEL, None)
            .map_err(io::Error::other)?;
        Ok((socket, connection.into(), binding))
    }
}

/// The last entry is negotiated if only the network differs, which tells the two errors apart.
fn list_protocols(network_id: NetworkId) -> Vec<Vec<u8>> {
    vec![format_protocol(network_id), PROTOCOL_NAME.into()]
}

fn format_protocol(network_id: NetworkId) -> Vec<u8> {
    format!("{PROTOCOL_NAME}/{network_id}").into_bytes()
}

fn is_same_network(connection: &rustls::CommonState, network_id: NetworkId) -> bool {
    connection.alpn_protocol() == Some(&format_protocol(network_id))
}

/// RFC 7250 puts the `SubjectPublicKeyInfo` where the certificate would be.
fn encode_public_key(key: Ed25519PublicKey) -> CertificateDer<'static> {
    public_key_to_spki(&alg_id::ED25519, key.0).to_vec().into()
}

#[derive(Debug)]
struct PinnedKeyVerifier {
    /// `None` accepts any key.
    identity_key: Option<Ed25519PublicKey>,
}

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if (self.identity_key).is_some_and(|key| *public_key != encode_public_key(key)) {
            return Err(CertificateError::UnknownIssuer.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _public_key: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        public_key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &public_key[..].into(), signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    /// Accepts one connection. Without a `key`, closes it like a forwarder that has no backend.
    async fn start_server(key: Option<Ed25519SecretKey>) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            let (socket, _) = listener.accept().await.unwrap();
            let acceptor = Acceptor::new(NetworkId::ZERO, &key?).unwrap();
            acceptor.accept_handshake(socket).await.ok()
        });
        address
    }

    #[tokio::test]
    async fn a_small_order_identity_key_identifies_no_server() {
        let address = start_server(None).await.to_string();
        let result = open_raw_stream(&address, NetworkId::ZERO, Ed25519PublicKey::ZERO).await;
        assert!(matches!(result, Err(ConnectError::SmallOrderKey(_))));
    }

    #[tokio::test]
    async fn the_next_address_is_tried_after_a_failed_handshake() {
        let [key, other_key] = [[1; 32], [2; 32]].map(Ed25519SecretKey::from_seed);
        let public_key = key.public_key();
        let servers = [None, Some(other_key), Some(key)].map(start_server);
        let addresses = futures::future::join_all(servers).await;
        let handshake = |socket: TcpStream| async move {
            let address = socket.peer_addr()?;
            start_raw_stream(socket, NetworkId::ZERO, public_key).await?;
            Ok(address)
        };
        let address = try_addresses(&addresses, handshake).await.unwrap();
        assert_eq!(address, addresses[2]);
    }

    #[tokio::test]
    async fn the_next_address_is_tried_while_a_handshake_is_unanswered() {
        let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let silent_address = silent_listener.local_addr().unwrap();
        let addresses = [silent_address, start_server(None).await];
        let handshake = |socket: TcpStream| async move {
            match socket.peer_addr()? {
                address if address == silent_address => std::future::pending().await,
                address => Ok(address),
            }
        };
        let attempt = try_addresses(&addresses, handshake);
        let result = tokio::time::timeout(Duration::from_secs(60), attempt).await;
        assert_eq!(result.unwrap().unwrap(), addresses[1]);
    }
}
