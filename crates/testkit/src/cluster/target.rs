//! The operations of the HTTP API, each sent to one node and optionally recorded.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use deltastore_model::api::{
    LayoutReply, MembershipChange, StatusReply, VerifyReply, VerifyRequest, VersionReference,
    header,
};
use deltastore_model::{ContentHash, Layout, Name, StorageKey, VersionId};
use fastrand::Rng;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::http::{Failure, HttpClient, encode_path, receive_json};
use super::library::LibraryClient;
use super::{ClusterOptions, Manifest, Node};
use crate::history::{Event, Operation, ReadSummary, Recorder, VersionSummary, get_time_us};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Routing {
    /// A random node
    Any,
    /// The owner of the file's content, without failover
    Owner,
    /// Saves and reads go through the client library, with its routing, retries and failover
    Client,
}

#[derive(Clone, Copy, Debug)]
pub struct SavedVersion {
    pub id: VersionId,
    pub hash: ContentHash,
    pub size: u64,
}

pub struct SaveRequest {
    /// The idempotency key, which is also the message.
    pub key: String,
    pub parents: Vec<VersionId>,
    pub first_parent: Option<SavedVersion>,
    pub content: Bytes,
    pub hash: ContentHash,
}

#[derive(Deserialize)]
struct HeadsPage {
    heads: Vec<VersionSummary>,
}

#[derive(Deserialize)]
struct LogPage {
    versions: Vec<VersionSummary>,
    next_cursor: Option<String>,
}

#[derive(Deserialize)]
struct ListPage {
    files: Vec<ListedFile>,
}

#[derive(Deserialize)]
struct ListedFile {
    path: String,
    heads: Vec<VersionSummary>,
}

pub struct Target {
    pub token: String,
    pub nodes: Vec<Node>,
    /// The nodes of each site, in order of the sites' names.
    pub sites: Vec<Vec<Node>>,
    pub options: ClusterOptions,
    http: HttpClient,
    /// Present with `Routing::Owner`.
    layout: Option<Layout>,
    /// By site; empty without `Routing::Client`.
    clients: BTreeMap<Name, LibraryClient>,
    recorder: RwLock<Option<Arc<Recorder>>>,
}

impl Target {
    pub(super) async fn connect(manifest: Manifest, options: &ClusterOptions) -> Result<Self> {
        let mut sites = BTreeMap::<Name, Vec<Node>>::new();
        for node in &manifest.nodes {
            sites.entry(node.site.clone()).or_default().push(node.clone());
        }
        let mut clients = BTreeMap::new();
        for (name, nodes) in sites.iter().filter(|_| options.routing == Routing::Client) {
            clients.insert(name.clone(), LibraryClient::new(nodes, &manifest.token, options)?);
        }
        let mut target = Self {
            clients,
            http: HttpClient::new(&manifest.token, options.ca_file.as_deref())?,
            token: manifest.token,
            nodes: manifest.nodes,
            sites: sites.into_values().collect(),
            options: options.clone(),
            layout: None,
            recorder: RwLock::new(None),
        };
        if options.routing == Routing::Owner {
            target.layout = Some(target.get_layout(&target.nodes[0]).await?);
        }
        Ok(target)
    }

    /// Records all later file operations.
    pub fn set_recorder(&self, recorder: Option<Arc<Recorder>>) {
        *self.recorder.write() = recorder;
    }

    /// Records an operation that ends now. `create_operation` runs only if there is a recorder.
    pub fn record_operation(
        &self,
        start_us: u64,
        node: &Node,
        path: &str,
        create_operation: impl FnOnce() -> Operation,
    ) {
        if let Some(recorder) = &*self.recorder.read() {
            let (site, node, end_us) = (node.site.clone(), node.name.clone(), get_time_us());
            let (path, operation) = (path.into(), create_operation());
            recorder.record_event(&Event { start_us, end_us, site, node, path, operation });
        }
    }

    pub fn select_node(&self, site_index: usize, key: StorageKey, rng: &mut Rng) -> &Node {
        let nodes = &self.sites[site_index];
        let find_owner = |layout: &Layout| {
            let owner = layout.find_site(&nodes[0].site)?.get_owner(key);
            nodes.iter().find(|node| node.name == owner.name)
        };
        self.layout.as_ref().and_then(find_owner).unwrap_or(&nodes[rng.usize(..nodes.len())])
    }

    pub async fn get_json<T: DeserializeOwned>(
        &self,
        node: &Node,
        target: &str,
    ) -> Result<T, Failure> {
        let request = Request::get(format!("{}{target}", node.url));
        self.http.send_request(request, Bytes::new(), 0, receive_json).await
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        node: &Node,
        target: &str,
        body: &impl Serialize,
    ) -> Result<T, Failure> {
        let body = serde_json::to_vec(body).expect("a request has only string keys");
        self.post_bytes(node, target, "application/json", body).await
    }

    pub async fn put_json<T: DeserializeOwned>(
        &self,
        node: &Node,
        target: &str,
        body: &impl Serialize,
    ) -> Result<T, Failure> {
        let body = serde_json::to_vec(body).expect("a request has only string keys");
        self.http
            .send_request(
                Request::put(format!("{}{target}", node.url)),
                body.into(),
                0,
                receive_json,
            )
            .await
    }

    /// The same body has the same idempotency key, so the caller may repeat the request.
    pub async fn post_bytes<T: DeserializeOwned>(
        &self,
        node: &Node,
        target: &str,
        content_type: &str,
        body: Vec<u8>,
    ) -> Result<T, Failure> {
        let request =
            Request::post(format!("{}{target}", node.url)).header("content-type", content_type);
        let request = request.header(header::IDEMPOTENCY_KEY, blake3::hash(&body).to_string());
        let size = body.len() as u64;
        self.http.send_request(request, body.into(), size, receive_json).await
    }

    /// Returns the environment that connects the command line to one site.
    pub fn list_client_variables(
        &self,
        site_index: usize,
    ) -> std::io::Result<Vec<(&'static str, String)>> {
        let urls: Vec<&str> = self.sites[site_index].iter().map(|node| &*node.url).collect();
        let mut variables =
            vec![("DELTASTORE_URL", urls.join(",")), ("DELTASTORE_TOKEN", self.token.clone())];
        if let Some(path) = &self.options.ca_file {
            variables
                .push(("DELTASTORE_CA_FILE", path.canonicalize()?.to_string_lossy().into_owned()));
        }
        Ok(variables)
    }

    pub async fn get_status(&self, node: &Node) -> Result<StatusReply, Failure> {
        self.get_json(node, "/v1/status").await
    }

    pub async fn get_layout(&self, node: &Node) -> Result<Layout, Failure> {
        Ok(self.get_json::<LayoutReply>(node, "/v1/layout").await?.layout)
    }

    pub async fn change_membership(
        &self,
        node: &Node,
        request: &MembershipChange,
    ) -> Result<Layout, Failure> {
        Ok(self.post_json::<LayoutReply>(node, "/v1/membership", request).await?.layout)
    }

    pub async fn save_file(
        &self,
        node: &Node,
        path: &str,
        save: &SaveRequest,
    ) -> Result<VersionSummary, Failure> {
        let start_us = get_time_us();
        let result = match self.clients.get(&node.site) {
            Some(client) => Box::pin(client.save_file(path, save)).await,
            None => self.put_file(node, path, save).await,
        };
        self.record_operation(start_us, node, path, || Operation::Save {
            key: save.key.clone(),
            parents: save.parents.clone(),
            hash: save.hash,
            result: result.clone(),
        });
        result
    }

    async fn put_file(
        &self,
        node: &Node,
        path: &str,
        save: &SaveRequest,
    ) -> Result<VersionSummary, Failure> {
        let mut url = format!("{}/v1/files/{}?message={}", node.url, encode_path(path), save.key);
        for parent in &save.parents {
            let _ = write!(url, "&parent={parent}");
        }
        let request = Request::put(url)
            .header(header::IDEMPOTENCY_KEY, &save.key)
            .header(header::HASH, save.hash.to_string());
        let (body, size) = (save.content.clone(), save.content.len() as u64);
        self.http.send_request(request, body, size, receive_json).await
    }

    /// Reads a version and hashes it; the caller compares the hash.
    pub async fn read_version(
        &self,
        node: &Node,
        path: &str,
        version: SavedVersion,
    ) -> Result<ReadSummary, Failure> {
        let (start_us, SavedVersion { id, size, .. }) = (get_time_us(), version);
        let result = match self.clients.get(&node.site) {
            Some(client) => Box::pin(client.read_version(path, version)).await,
            None => {
                let request = Request::get(create_version_url(node, path, id));
                self.http.send_request(request, Bytes::new(), size, receive_content).await
            }
        };
        self.record_operation(start_us, node, path, || Operation::Read {
            id,
            result: result.clone(),
        });
        result
    }

    /// Returns the bytes of `range` and the time until the first of them arrived. Without a range,
    /// returns the first bytes of a complete read and abandons the rest.
    pub async fn read_part(
        &self,
        node: &Node,
        path: &str,
        id: VersionId,
        range: Option<Range<usize>>,
    ) -> Result<(Vec<u8>, Duration), Failure> {
        let start = Instant::now();
        let mut request = Request::get(create_version_url(node, path, id));
        if let Some(range) = &range {
            request = request.header("range", format!("bytes={}-{}", range.start, range.end - 1));
        }
        let receive = |mut response: Response<Incoming>| async move {
            let first_frame = response.frame().await.transpose()?;
            let first_byte_time = start.elapsed();
            let first_bytes = first_frame.and_then(|frame| frame.into_data().ok());
            let mut bytes = first_bytes.unwrap_or_default().to_vec();
            if range.is_some() {
                bytes.extend_from_slice(&response.collect().await?.to_bytes());
            }
            Ok((bytes, first_byte_time))
        };
        self.http.send_request(request, Bytes::new(), 0, receive).await
    }

    pub async fn get_heads(&self, node: &Node, path: &str) -> Result<Vec<VersionSummary>, Failure> {
        let start_us = get_time_us();
        let page = self.get_json(node, &format!("/v1/heads/{}", encode_path(path))).await;
        let result = accept_unknown_file(page.map(|page: HeadsPage| page.heads));
        self.record_operation(start_us, node, path, || Operation::Heads(result.clone()));
        result
    }

    pub async fn get_log(&self, node: &Node, path: &str) -> Result<Vec<VersionSummary>, Failure> {
        let start_us = get_time_us();
        let get_pages = async {
            let (mut versions, mut query) = (Vec::new(), String::new());
            loop {
                let target = format!("/v1/log/{}?limit=1000{query}", encode_path(path));
                let page: LogPage = self.get_json(node, &target).await?;
                versions.extend(page.versions);
                let Some(cursor) = page.next_cursor else { return Ok(versions) };
                query = format!("&cursor={}", encode_path(&cursor));
            }
        };
        let result = accept_unknown_file(get_pages.await);
        self.record_operation(start_us, node, path, || Operation::Log(result.clone()));
        result
    }

    /// Returns the number of files in the first page of a listing of at most 1,000.
    pub async fn list_files(&self, node: &Node, prefix: &str) -> Result<usize, Failure> {
        let start_us = get_time_us();
        let target = format!("/v1/list?limit=1000&prefix={}", encode_path(prefix));
        let page: ListPage = self.get_json(node, &target).await?;
        let file_count = page.files.len();
        for file in page.files {
            self.record_operation(start_us, node, &file.path, || Operation::Heads(Ok(file.heads)));
        }
        Ok(file_count)
    }

    /// Makes every site rebuild `versions` from its own disks; returns one event for each result.
    pub async fn verify_versions(
        &self,
        node: &Node,
        versions: &[VersionReference],
    ) -> Result<Vec<Event>, Failure> {
        let start_us = get_time_us();
        let request = VerifyRequest { versions: versions.to_vec(), tags: Vec::new() };
        let reply: VerifyReply = self.post_json(node, "/v1/verify", &request).await?;
        let mut events = Vec::new();
        for version in reply.results {
            let mut add_event = |site, result| {
                let (node, path, end_us) = (node.name.clone(), version.path.clone(), get_time_us());
                let operation = Operation::Verify { id: version.id, result };
                events.push(Event { start_us, end_us, site, node, path, operation });
            };
            let convert = |failure| Failure::new("unverified", format!("{failure:?}"));
            if version.failure.is_some() {
                add_event(node.site.clone(), Err(convert(version.failure)));
            }
            for site in version.sites {
                let depth = site.content.map(|content| content.depth);
                add_event(site.site, depth.ok_or_else(|| convert(site.failure)));
            }
        }
        Ok(events)
    }
}

fn create_version_url(node: &Node, path: &str, id: VersionId) -> String {
    format!("{}/v1/files/{}?version={id}", node.url, encode_path(path))
}

fn accept_unknown_file<T>(result: Result<Vec<T>, Failure>) -> Result<Vec<T>, Failure> {
    result.or_else(|failure| (failure.code == "not_found").then(Vec::new).ok_or(failure))
}

async fn receive_content(mut response: Response<Incoming>) -> Result<ReadSummary, Failure> {
    let depth = response.headers().get(header::CHAIN_DEPTH);
    let depth = depth.and_then(|depth| depth.to_str().ok()?.parse().ok());
    let depth = depth.ok_or_else(|| Failure::new(Failure::MALFORMED_REPLY, "no chain depth"))?;
    let mut hasher = blake3::Hasher::new();
    while let Some(frame) = response.frame().await {
        if let Some(bytes) = frame?.data_ref() {
            hasher.update(bytes);
        }
    }
    Ok(ReadSummary { hash: hasher.finalize().into(), size: hasher.count(), depth })
}
