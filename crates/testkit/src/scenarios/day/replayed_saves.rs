//! Saves of prepared deltas, with locks and conflicts. They are most of the load.

use bytes::Bytes;
use deltastore_client::create_idempotency_key;
use deltastore_model::api::{
    self, AcquireRequest, BodyFormat, ChangeEntry, ChangeReply, ChangeRequest, ChangeSource,
    LockReference, ReleaseRequest, SavedDocument, StageHeader, StageReply, StageResult, header,
};
use deltastore_model::{ChangeId, FilePath, StorageKey, VersionId};
use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::context::{Actor, Context, Volume, create_wrong_answer};
use super::lineage::Lineage;
use crate::cluster::{
    Failure, LibraryClient, PreparedRequest, SaveRequest, encode_path, wait_until,
};
use crate::load::OperationKind;
use crate::scenarios::REPLICATION_TIMEOUT;

const STAGE_CONCURRENCY: usize = 16;
const CONFLICT_SHARE: f64 = 0.01;
const SAVE: (Actor, OperationKind) = (Actor::Replay, OperationKind::Save);

/// A file whose next version is a prepared delta.
pub struct ReplayedFile {
    lineage: Lineage,
    path: FilePath,
    version_index: usize,
    /// The version with `version_index`, and then a concurrent one if there is a conflict.
    heads: Vec<VersionId>,
    /// The site that is known to have `heads`.
    site_index: usize,
}

async fn send_for_json<T: DeserializeOwned>(
    context: &Context,
    request: &PreparedRequest,
) -> Result<T, Failure> {
    let body = context.replay_client.send_request(request).await?;
    serde_json::from_slice(&body).map_err(|error| Failure::new(Failure::MALFORMED_REPLY, error))
}

impl ReplayedFile {
    /// Saves the first version of a new file through the client library.
    pub async fn create(context: &Context, lineage: Lineage) -> Result<Self, Failure> {
        let path = format!("{}replayed/{}", context.own_prefix, lineage.format_name());
        let history = &lineage.history;
        let content = context.run_untimed(|| history.create_first_content(lineage.salt_seed));
        let volume = Volume {
            size: history.get_size(0),
            encoded_bytes: history.versions[0].encoded_bytes,
            has_new_file: true,
            file_count: 1,
        };
        let request = SaveRequest {
            key: create_idempotency_key(),
            parents: Vec::new(),
            first_parent: None,
            content: content.into(),
            hash: lineage.compute_hash(0),
        };
        let client = LibraryClient(context.client.clone());
        let save = Box::pin(client.save_file(&path, &request));
        let version = context.measure(SAVE, Instant::now(), volume, save).await?;
        context.record_saved_version(volume.size, true);
        let path = FilePath::parse(&path).expect("the path was saved");
        Ok(Self {
            lineage,
            path,
            version_index: 0,
            heads: vec![version.id],
            site_index: context.site_index,
        })
    }

    /// Waits until the site of `context` has the heads, as an artist there would before an edit.
    pub async fn move_to_site(&mut self, context: &Context) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.site_index, context.site_index) == context.site_index {
            return Ok(());
        }
        wait_until(REPLICATION_TIMEOUT, || async {
            let heads = context.client.get_heads(&self.path).await?;
            let has_head = |id| heads.iter().any(|head| head.id == id);
            anyhow::ensure!(self.heads.iter().copied().all(has_head), "heads={heads:?}");
            Ok(())
        })
        .await
    }

    pub fn has_next_version(&self) -> bool {
        self.version_index + 1 < self.lineage.count_versions()
    }

    fn get_next_volume(&self) -> Volume {
        let (history, index) = (&self.lineage.history, self.version_index + 1);
        Volume {
            size: history.get_size(index),
            encoded_bytes: history.versions[index].encoded_bytes,
            has_new_file: false,
            file_count: 1,
        }
    }

    fn get_next_delta(&self) -> (BodyFormat, &Bytes) {
        let format = BodyFormat::Delta(self.lineage.compute_hash(self.version_index));
        (format, &self.lineage.history.versions[self.version_index + 1].delta)
    }

    fn create_put_request(&self, query: &str, body: Bytes) -> PreparedRequest {
        let parents = String::from_iter(self.heads.iter().map(|id| format!("&parent={id}")));
        let path = encode_path(self.path.as_str());
        PreparedRequest {
            method: Method::PUT,
            path_and_query: format!("/v1/files/{path}?{query}{parents}"),
            headers: vec![(header::IDEMPOTENCY_KEY, create_idempotency_key())],
            body,
            storage_key: self.path.compute_storage_key(),
            content_bytes: self.get_next_volume().size,
        }
    }

    async fn put_next_version(&self, context: &Context) -> Result<SavedDocument, Failure> {
        let (format, delta) = self.get_next_delta();
        let mut request = self.create_put_request(&format!("format={format}"), delta.clone());
        let hash = self.lineage.compute_hash(self.version_index + 1);
        request.headers.push((header::HASH, hash.to_string()));
        send_for_json(context, &request).await
    }

    /// Saves the present content once more, as a head beside the next version.
    async fn put_concurrent_version(&self, context: &Context) -> Result<VersionId, Failure> {
        let path = encode_path(self.path.as_str());
        let query = format!("copy_path={path}&copy_version={}", self.heads[0]);
        let request = self.create_put_request(&query, Bytes::new());
        Ok(send_for_json::<SavedDocument>(context, &request).await?.version.id)
    }

    async fn stage_next_version(&self, context: &Context) -> Result<ChangeEntry, Failure> {
        let ((format, delta), mut frame) = (self.get_next_delta(), Vec::new());
        let stage_header = StageHeader {
            path: self.path.to_string(),
            parent: Some(self.heads[0]),
            hash: Some(self.lineage.compute_hash(self.version_index + 1)),
            format,
            ..StageHeader::default()
        };
        api::write_frame(&mut frame, &stage_header, delta);
        let request = PreparedRequest {
            method: Method::POST,
            path_and_query: "/v1/stage".into(),
            headers: vec![("content-type", api::FRAMES_CONTENT_TYPE.into())],
            ..self.create_put_request("", frame.into())
        };
        let source = match send_for_json::<StageReply>(context, &request).await?.results.pop() {
            Some(StageResult::Receipt(receipt)) => ChangeSource::Receipt(receipt),
            Some(StageResult::Failure(reply)) => Err(deltastore_client::Error::from(reply))?,
            None => Err(Failure::new(Failure::MALFORMED_REPLY, "no result for the frame"))?,
        };
        let (path, parents) = (stage_header.path, self.heads.clone());
        Ok(ChangeEntry {
            path,
            parents,
            attributes: Default::default(),
            grant: None,
            release: None,
            source,
            origin: None,
        })
    }

    fn accept_version(&mut self, versions: &[SavedDocument]) -> Result<(), Failure> {
        let expected_hash = Some(self.lineage.compute_hash(self.version_index + 1));
        let mut versions = versions.iter().map(|saved| &saved.version);
        let version = versions.find(|version| version.path == self.path);
        let version = version.filter(|version| version.hash == expected_hash).ok_or_else(|| {
            create_wrong_answer(format!("the reply lacks the saved version of path={}", self.path))
        })?;
        (self.version_index, self.heads) = (self.version_index + 1, vec![version.id]);
        Ok(())
    }
}

async fn commit_edits(
    context: &Context,
    files: &[&mut ReplayedFile],
) -> Result<Vec<SavedDocument>, Failure> {
    if let [file] = files {
        return Ok(vec![file.put_next_version(context).await?]);
    }
    let stages = Vec::from_iter(files.iter().map(|file| file.stage_next_version(context)));
    let entries = stream::iter(stages).buffered(STAGE_CONCURRENCY).try_collect().await?;
    let body = serde_json::to_vec(&ChangeRequest { entries, ..ChangeRequest::default() });
    let request = PreparedRequest {
        method: Method::POST,
        path_and_query: "/v1/changes".into(),
        headers: vec![
            (header::IDEMPOTENCY_KEY, create_idempotency_key()),
            ("content-type", "application/json".into()),
        ],
        body: body.expect("a request has only string keys").into(),
        storage_key: StorageKey(fastrand::u64(..).to_le_bytes()),
        content_bytes: files.iter().map(|file| file.get_next_volume().size).sum(),
    };
    Ok(send_for_json::<ChangeReply>(context, &request).await?.versions)
}

/// Saves the next version of each of `files` in one change. After a failure their heads are unknown.
pub async fn save_edits(
    context: &Context,
    files: &mut [&mut ReplayedFile],
    start_time: Instant,
    rng: &mut Rng,
) -> Result<ChangeId, Failure> {
    let concurrent_head = match rng.f64() < CONFLICT_SHARE {
        true => files[0].put_concurrent_version(context).await.ok(),
        false => None,
    };
    let volume = files.iter().map(|file| file.get_next_volume()).sum();
    let save = async {
        let versions = commit_edits(context, files).await?;
        for file in files.iter_mut() {
            context.record_saved_version(file.get_next_volume().size, false);
            file.accept_version(&versions)?;
        }
        Ok(versions[0].version.change)
    };
    let change = context.measure(SAVE, start_time, volume, save).await?;
    files[0].heads.extend(concurrent_head);
    Ok(change)
}

/// Like `save_edits`, but locks the files at once and releases them after the save.
pub async fn save_locked_edits(
    context: &Context,
    files: &mut [&mut ReplayedFile],
    start_time: Instant,
    rng: &mut Rng,
) -> Result<ChangeId, Failure> {
    let paths = Vec::from_iter(files.iter().map(|file| file.path.to_string()));
    let request = AcquireRequest { paths, workspace: context.own_prefix.clone(), shared: false };
    let acquire = async { Ok(context.client.acquire_locks(&request).await?.grant) };
    let kind = (Actor::Replay, OperationKind::Lock);
    let grant = context.measure(kind, Instant::now(), Volume::default(), acquire).await?;
    let change = save_edits(context, files, start_time.max(Instant::now()), rng).await?;
    let locks = request.paths.into_iter().map(|path| LockReference { path, grant, shared: false });
    let request = ReleaseRequest { locks: locks.collect(), saved_change: Some(change) };
    if let Err(error) = context.client.release_locks(&request).await {
        context.record_failure(kind.0, kind.1, error.into()).await;
    }
    Ok(change)
}
