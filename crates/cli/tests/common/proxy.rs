//! A loopback proxy in front of one node, to act at an exact point of a command.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Forward,
    /// Close the connection without forwarding the request.
    DropRequest,
    /// Forward the request, and close the connection when the reply starts.
    DropReply,
    /// Answer with 503 and this JSON body, without forwarding the request.
    Refuse(&'static str),
}

type Hook = dyn Fn(&str) -> Verdict + Send + Sync;
type Filter = dyn Fn(u64, &mut [u8]) -> bool + Send + Sync;

pub struct Proxy {
    pub url: String,
    byte_count: Arc<AtomicU64>,
}

impl Proxy {
    /// Calls `hook` with the first line of each request, such as `GET /v1/list HTTP/1.1`.
    pub fn start(node_url: &str, hook: impl Fn(&str) -> Verdict + Send + Sync + 'static) -> Self {
        Self::start_with_filter(node_url, hook, |_, _| true)
    }

    /// Also calls `filter` with the byte count so far and each chunk of either direction. It may
    /// alter or delay the chunk, or return `false` to close the connection.
    pub fn start_with_filter(
        node_url: &str,
        hook: impl Fn(&str) -> Verdict + Send + Sync + 'static,
        filter: impl Fn(u64, &mut [u8]) -> bool + Send + Sync + 'static,
    ) -> Self {
        let filter: Arc<Filter> = Arc::new(filter);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (hook, byte_count): (Arc<Hook>, Arc<AtomicU64>) = (Arc::new(hook), Arc::default());
        let (address, counter) = (node_url.replace("http://", ""), byte_count.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (address, hook, counter) = (address.clone(), hook.clone(), counter.clone());
                let filter = filter.clone();
                thread::spawn(move || {
                    relay_connection(&client, &address, &*hook, &*filter, &counter)
                });
            }
        });
        Self { url, byte_count }
    }

    /// Returns the bytes of both directions since the last `take_byte_count`. Liveness probes are
    /// not counted, because their number depends only on how long the node takes.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::SeqCst)
    }

    /// Like `get_byte_count`, and resets the count.
    pub fn take_byte_count(&self) -> u64 {
        self.byte_count.swap(0, Ordering::SeqCst)
    }
}

fn relay_connection(
    client: &TcpStream,
    address: &str,
    hook: &Hook,
    filter: &Filter,
    counter: &AtomicU64,
) -> io::Result<()> {
    let (node, drops_reply) = (&TcpStream::connect(address)?, AtomicBool::new(false));
    let is_probe = AtomicBool::new(false);
    let relay_bytes = |mut input: &TcpStream,
                       mut output: &TcpStream,
                       is_allowed: &dyn Fn(&[u8]) -> bool| {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = input.read(&mut buffer) {
            let chunk = &mut buffer[..length];
            let is_allowed = is_allowed(chunk);
            let counted_length = if is_probe.load(Ordering::SeqCst) { 0 } else { length as u64 };
            let byte_count = counter.fetch_add(counted_length, Ordering::SeqCst);
            if !is_allowed || !filter(byte_count, chunk) || output.write_all(chunk).is_err() {
                break;
            }
        }
        let _ = (input.shutdown(Shutdown::Both), output.shutdown(Shutdown::Both));
    };
    let is_request_allowed = |bytes: &[u8]| {
        let line = bytes.split(|byte| *byte == b'\r').next().map(String::from_utf8_lossy);
        let line = line.filter(|line| line.ends_with(" HTTP/1.1"));
        if let Some(line) = &line {
            is_probe.store(line.starts_with("GET /healthz "), Ordering::SeqCst);
        }
        let verdict = line.map_or(Verdict::Forward, |line| hook(&line));
        drops_reply.fetch_or(verdict == Verdict::DropReply, Ordering::SeqCst);
        if let Verdict::Refuse(body) = verdict {
            let head = "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-length:";
            let _ = write!(&*client, "{head} {}\r\n\r\n{body}", body.len());
            // Closing during the request's body could fail its write before the reply is read.
            let _ = std::io::copy(&mut &*client, &mut std::io::sink());
            return false;
        }
        verdict != Verdict::DropRequest
    };
    thread::scope(|scope| {
        scope.spawn(|| relay_bytes(node, client, &|_| !drops_reply.load(Ordering::SeqCst)));
        relay_bytes(client, node, &is_request_allowed);
    });
    Ok(())
}
