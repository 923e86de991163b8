//! The loopback ports of a development cluster.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::ensure;
use rand::seq::SliceRandom;
use tokio::net::TcpSocket;

/// Below the ephemeral ports, which an outgoing connection could take while the cluster is stopped.
/// Browsers refuse port 10080 and some below it.
const PORTS: Range<u16> = 10_100..32_768;

/// Keeps ports from other development clusters, also while a node is down.
///
/// A reservation is a socket that is bound but does not listen. On Linux, a listener with
/// `SO_REUSEADDR` can share its port, and a probe without that option cannot. Other systems do not
/// allow the sharing, so there the ports are only probed.
#[derive(Default)]
pub struct PortReservations(Vec<TcpSocket>);

impl PortReservations {
    fn bind_socket(&mut self, port: u16, is_probe: bool) -> io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(cfg!(unix) && !is_probe)?;
        socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port)))?;
        if cfg!(target_os = "linux") {
            socket.set_reuseaddr(true)?;
            self.0.push(socket);
        }
        Ok(())
    }

    /// Reserves a port of an existing cluster. It fails if another process listens on it.
    pub fn reserve_port(&mut self, port: u16) -> io::Result<()> {
        self.bind_socket(port, false)
    }

    pub fn reserve_free_ports(&mut self, port_count: usize) -> anyhow::Result<Vec<u16>> {
        let mut candidates: Vec<u16> = PORTS.collect();
        candidates.shuffle(&mut rand::rng());
        let free_ports =
            candidates.into_iter().filter(|&port| self.bind_socket(port, true).is_ok());
        let ports: Vec<u16> = free_ports.take(port_count).collect();
        ensure!(ports.len() == port_count, "cannot bind port_count={port_count} loopback ports");
        Ok(ports)
    }
}
