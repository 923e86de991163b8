//! The product's `Network` over one QUIC connection: a stream for each call, with its priority.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use deltastore_runtime::{
    MESSAGE_BYTES_MAX, Network, NetworkError, PeerAddress, RequestHandler, TlsIdentity,
};
use futures::future::BoxFuture;
use quinn::congestion::ControllerFactory;
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use quinn::{ClientConfig, Connection, Endpoint, ServerConfig, TransportConfig};

pub const SERVER_NAME: &str = "localhost";
/// The limit of TCP's send buffer by default, so that both transports may keep as much in flight.
const BUFFER_BYTES: u32 = 4 << 20;

pub struct QuicNetwork(Connection);

fn create_endpoint(address: SocketAddr, config: Option<ServerConfig>) -> Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES as usize)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(BUFFER_BYTES as usize)?;
    Ok(Endpoint::new(Default::default(), config, socket, Arc::new(quinn::TokioRuntime))?)
}

async fn serve_calls(endpoint: Endpoint, handler: Arc<dyn RequestHandler>) -> Result<()> {
    let Some(incoming) = endpoint.accept().await else { return Ok(()) };
    let connection = incoming.await?;
    loop {
        let ((mut sender, mut receiver), handler) =
            (connection.accept_bi().await?, handler.clone());
        tokio::spawn(async move {
            let request = receiver.read_to_end(MESSAGE_BYTES_MAX).await?;
            sender.write_chunk(handler.handle_request(request.into()).await).await?;
            anyhow::Ok(sender.finish()?)
        });
    }
}

impl QuicNetwork {
    /// Serves `handler` at `listen_address`, and connects to it through `peer_address`.
    pub async fn connect(
        identity: &TlsIdentity,
        controller: Arc<dyn ControllerFactory + Send + Sync>,
        [listen_address, peer_address]: [SocketAddr; 2],
        handler: Arc<dyn RequestHandler>,
    ) -> Result<Self> {
        let mut transport = TransportConfig::default();
        transport.congestion_controller_factory(controller).max_idle_timeout(None);
        transport.max_concurrent_bidi_streams(1024u32.into());
        // A send window below the bulk calls in flight would block a small call behind them.
        transport.stream_receive_window(BUFFER_BYTES.into()).send_window(32 << 20);
        let transport = Arc::new(transport);

        let certificate = CertificateDer::from_pem_slice(identity.certificate_pem.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes())?;
        let mut server_config = ServerConfig::with_single_cert(vec![certificate], key)?;
        server_config.transport_config(transport.clone());
        tokio::spawn(serve_calls(create_endpoint(listen_address, Some(server_config))?, handler));

        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(identity.authority_pem.as_bytes())?)?;
        let mut client_config = ClientConfig::with_root_certificates(Arc::new(roots))?;
        client_config.transport_config(transport);
        let endpoint = create_endpoint((listen_address.ip(), 0).into(), None)?;
        Ok(Self(endpoint.connect_with(client_config, peer_address, SERVER_NAME)?.await?))
    }

    async fn exchange_messages(&self, is_bulk: bool, request: Bytes) -> Result<Bytes> {
        let (mut sender, mut receiver) = self.0.open_bi().await?;
        sender.set_priority(-i32::from(is_bulk))?;
        sender.write_chunk(request).await?;
        sender.finish()?;
        Ok(receiver.read_to_end(MESSAGE_BYTES_MAX).await?.into())
    }
}

impl Network for QuicNetwork {
    fn call_peer<'a>(
        &'a self,
        _: PeerAddress<'a>,
        is_bulk: bool,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, NetworkError>> {
        Box::pin(async move {
            let reply = self.exchange_messages(is_bulk, request).await;
            reply.map_err(|error| NetworkError::Disconnected(format!("{error:#}")))
        })
    }

    fn get_wan_bytes_sent(&self) -> u64 {
        self.0.stats().udp_tx.bytes
    }
}
