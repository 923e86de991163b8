//! A loopback proxy in front of one node that counts the bytes in both directions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

pub struct CountingProxy {
    url: String,
    byte_count: Arc<AtomicU64>,
    _task: JoinSet<Result<()>>,
}

impl CountingProxy {
    pub async fn start(node_url: &str) -> Result<Self> {
        let address = node_url.strip_prefix("http://");
        let address = address.with_context(|| format!("url={node_url} is not http"))?.to_owned();
        let (listener, byte_count) = (TcpListener::bind("127.0.0.1:0").await?, Arc::default());
        let (url, mut _task) = (format!("http://{}", listener.local_addr()?), JoinSet::new());
        _task.spawn(relay_connections(listener, address, Arc::clone(&byte_count)));
        Ok(Self { url, byte_count, _task })
    }

    /// Returns the environment that sends every request of the command line through this proxy.
    pub fn list_variables(&self) -> [(&'static str, String); 2] {
        [("DELTASTORE_URL", self.url.clone()), ("DELTASTORE_DISCOVER_NODES", "false".into())]
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }
}

async fn relay_connections(
    listener: TcpListener,
    address: String,
    byte_count: Arc<AtomicU64>,
) -> Result<()> {
    loop {
        let (client, node) = (listener.accept().await?.0, TcpStream::connect(&address).await?);
        client.set_nodelay(true).and(node.set_nodelay(true))?;
        let ((client_input, client_output), (node_input, node_output)) =
            (client.into_split(), node.into_split());
        tokio::spawn(relay_bytes(client_input, node_output, byte_count.clone()));
        tokio::spawn(relay_bytes(node_input, client_output, byte_count.clone()));
    }
}

async fn relay_bytes(
    mut input: OwnedReadHalf,
    mut output: OwnedWriteHalf,
    byte_count: Arc<AtomicU64>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 18];
    while let Ok(length @ 1..) = input.read(&mut buffer).await {
        byte_count.fetch_add(length as u64, Relaxed);
        output.write_all(&buffer[..length]).await?;
    }
    output.shutdown().await
}
