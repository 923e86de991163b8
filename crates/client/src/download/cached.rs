//! Downloads that the user's content cache completes, if the site authorizes each version.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_cache::{ContentCache, Entry};
use deltastore_model::api::{self, ProvenContent, ReadEntry, ReadHeader, ReadRequest, ReadResult};
use deltastore_model::{Content, ErrorCode};
use hyper::Method;

use super::spool::Spool;
use super::{DownloadSet, FRAME_OVERHEAD_BYTES, LocalBase};
use crate::client::run_blocking;
use crate::endpoint::Endpoint;
use crate::routing::Route;
use crate::transport::Request;
use crate::window::Window;
use crate::{Client, Error, Result, VersionReference};

/// What one lookup counts for in the window of its downloads.
const LOOKUP_BYTES: u64 = 256;

fn parse_lookups(count: usize, mut body: Bytes) -> Result<Vec<Result<Content>>> {
    let refuse = |problem: &str| Error::InvalidReply(format!("a batched lookup {problem}"));
    let mut results = vec![None; count];
    while let Some((header, _)) =
        api::split_frame::<ReadHeader>(&mut body).map_err(|error| refuse(&error.message))?
    {
        let result = results.get_mut(header.index).ok_or_else(|| refuse("has an unknown index"))?;
        *result = Some(match header.result {
            ReadResult::Content { hash, size, .. } => Ok(Content { hash, size }),
            ReadResult::Chunk(_) => Err(refuse("has a chunk")),
            ReadResult::Failure(failure) => Err(failure.into()),
        });
    }
    let get_omission = || Err(refuse("omits a version"));
    Ok(results.into_iter().map(|result| result.unwrap_or_else(get_omission)).collect())
}

/// Returns whether `lookup` allows the use of `entry`. If not, the version is downloaded, also a
/// refused one, so that a refusal does not depend on the cache.
pub(super) fn check_lookup(
    cache: &ContentCache,
    entry: &Entry,
    lookup: Result<Content>,
) -> Result<bool> {
    match lookup {
        Ok(content) => Ok(content == entry.get_content()),
        Err(error) if error.is_transient() => Err(error),
        Err(error) => {
            if error.get_code() == Some(ErrorCode::Purged) {
                cache.remove_entry(entry);
            }
            Ok(false)
        }
    }
}

impl DownloadSet {
    /// Returns the downloads that the cache has an entry for, and the others.
    pub(super) fn find_cached(&self, indexes: Vec<usize>) -> (Vec<(usize, Entry)>, Vec<usize>) {
        let Some(cache) = &self.cache else { return (Vec::new(), indexes) };
        let contents = indexes.iter().map(|&index| self.downloads[index].version.content);
        let (mut hits, mut misses) = (Vec::new(), Vec::new());
        for (&index, entry) in indexes.iter().zip(cache.find_entries(contents)) {
            match entry {
                Some(entry) => hits.push((index, entry)),
                None => misses.push(index),
            }
        }
        (hits, misses)
    }

    /// Returns whether the output of download `index` is now complete and checked.
    fn restore_output(&self, cache: &ContentCache, index: usize, entry: &Entry) -> bool {
        let download = &self.downloads[index];
        let size = download.version.content.size;
        if size > api::CHUNK_BYTES {
            Spool::remove_files(download);
        }
        cache.restore_entry(entry, &download.output)
    }
}

impl Client {
    /// Returns the content cache's file of `version` as a base for downloads, if it has one.
    pub fn find_cached_base(&self, version: &VersionReference) -> Option<LocalBase> {
        let file = self.content_cache.as_ref()?.find_file(version.content)?;
        Some(LocalBase { file, version: version.clone() })
    }

    /// Returns the results of `hits`, and the indexes of those that must be downloaded after all.
    pub(super) async fn restore_cached(
        &self,
        set: &Arc<DownloadSet>,
        route: Route<'_>,
        hits: Vec<(usize, Entry)>,
    ) -> (Vec<(usize, Result<()>)>, Vec<usize>) {
        let Some(cache) = set.cache.clone().filter(|_| !hits.is_empty()) else {
            return Default::default();
        };
        let versions = Vec::from_iter(hits.iter().map(|hit| (&set.downloads[hit.0].version, None)));
        let (shared_set, shared_cache) = (set.clone(), cache.clone());
        // The copies take as long as the lookups, and are temporary files until those allow them.
        let restore_outputs = run_blocking(move || {
            let restore = |(index, entry): (usize, Entry)| {
                (index, shared_set.restore_output(&shared_cache, index, &entry), entry)
            };
            Vec::from_iter(hits.into_iter().map(restore))
        });
        let (hits, lookups) =
            tokio::join!(restore_outputs, self.look_up_versions(route, &set.window, &versions));
        let set = set.clone();
        run_blocking(move || {
            let (mut restored, mut misses, mut results) = (Vec::new(), Vec::new(), Vec::new());
            for ((index, is_restored, entry), lookup) in hits.into_iter().zip(lookups) {
                match check_lookup(&cache, &entry, lookup) {
                    Ok(true) if is_restored => {
                        set.progress.add_bytes(entry.get_content().size);
                        restored.push(index);
                        continue;
                    }
                    Ok(_) => misses.push(index),
                    Err(error) => results.push((index, Err(error))),
                }
                let _ = std::fs::remove_file(&set.downloads[index].output);
            }
            results.extend(set.finish_downloads(&restored));
            (results, misses)
        })
        .await
    }

    /// Returns the content of each of `versions` that the site would let this token read.
    pub(super) async fn look_up_versions(
        &self,
        route: Route<'_>,
        window: &Window,
        versions: &[(&VersionReference, Option<ProvenContent>)],
    ) -> Vec<Result<Content>> {
        let look_up = |endpoint, pending: Vec<usize>| {
            self.send_lookups(endpoint, pending.into_iter().map(|index| versions[index]).collect())
        };
        self.run_batch(route, window, &vec![LOOKUP_BYTES; versions.len()], look_up).await
    }

    async fn send_lookups(
        &self,
        endpoint: Arc<Endpoint>,
        versions: Vec<(&VersionReference, Option<ProvenContent>)>,
    ) -> Result<Vec<Result<Content>>> {
        let create_entry = |(version, proof): (&VersionReference, _)| ReadEntry {
            path: version.path.to_string(),
            id: version.id,
            proof,
            lookup_only: true,
            ..ReadEntry::default()
        };
        let body = ReadRequest { entries: versions.iter().copied().map(create_entry).collect() };
        let request =
            Request::new(Method::POST, "/v1/read").with_unknown_work().with_json(&body)?;
        let mut response = self.transport.send(&endpoint, &request).await?;
        let reply = response.read_body(versions.len() * FRAME_OVERHEAD_BYTES as usize).await?;
        parse_lookups(versions.len(), reply)
    }
}
