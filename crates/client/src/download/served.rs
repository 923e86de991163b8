//! Reads for a service, such as a mount, that needs no working files. They use and fill the content
//! cache, and every result has matched its hash and was authorized by the site.

use std::fs::{self, File};
use std::sync::Arc;

use bytes::Bytes;
use deltastore_cache::{ContentCache, Entry, SpoolDirectory, VerifiedFile};
use deltastore_model::api::ProvenContent;
use deltastore_model::{Content, ReadProof};
use futures::{StreamExt, stream};

use super::cached::check_lookup;
use super::memory::decode_content;
use super::{ChunkRead, Download, run_task};
use crate::batch::{Batch, CONCURRENT_BATCH_COUNT, plan_batches};
use crate::client::{SHORT_JOB_BYTES_MAX, run_blocking, run_job};
use crate::routing::Route;
use crate::window::Window;
use crate::{Client, Error, Progress, Result, VersionReference};

/// Up to this size a node gathers the contents of other holders, which costs less than a request to each.
const GATHERED_BYTES_MAX: u64 = 256 << 10;

/// A version, with the proof from its tree page if it has one.
#[derive(Clone, Debug)]
pub struct ProvenVersion {
    pub reference: VersionReference,
    pub proof: Option<ReadProof>,
}

impl From<VersionReference> for ProvenVersion {
    fn from(reference: VersionReference) -> Self {
        Self { reference, proof: None }
    }
}

impl ProvenVersion {
    fn get_proven_content(&self) -> Option<ProvenContent> {
        let Content { hash, size } = self.reference.content;
        Some(ProvenContent { hash, size, proof: self.proof? })
    }
}

impl Client {
    /// Returns the content of each of `versions`, in order. They should be smaller than a chunk.
    pub async fn read_contents(&self, versions: &[ProvenVersion]) -> Vec<Result<Bytes>> {
        let topology = match self.get_topology().await {
            Ok(topology) => topology,
            Err(error) => return vec![Err(error); versions.len()],
        };
        let references = versions.iter().map(|version| &version.reference);
        let total_bytes: u64 = references.clone().map(|version| version.content.size).sum();
        let shared_key = versions.first().map(|version| version.reference.storage_key);
        let shared_key = shared_key.filter(|_| total_bytes <= GATHERED_BYTES_MAX);
        let items = references.enumerate().map(|(index, version)| {
            (index, shared_key.unwrap_or(version.storage_key), version.content.size)
        });
        let read_batch = |Batch { storage_key, indexes, .. }| {
            let versions = Vec::from_iter(indexes.iter().map(|&index| versions[index].clone()));
            let read = self.clone().read_batch(Route::Content(storage_key), versions);
            run_task(async move { Vec::from_iter(indexes.into_iter().zip(read.await)) })
        };
        let reads = Vec::from_iter(plan_batches(&topology, items).into_iter().map(read_batch));
        let mut results =
            stream::iter(reads).buffer_unordered(CONCURRENT_BATCH_COUNT).concat().await;
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    async fn read_batch(
        self,
        route: Route<'static>,
        versions: Vec<ProvenVersion>,
    ) -> Vec<Result<Bytes>> {
        let cached = self.load_cached(route, &versions, ContentCache::read_entry).await;
        let misses = versions.iter().zip(&cached).filter(|(_, cached)| cached.is_none());
        let misses = Vec::from_iter(misses.map(|(version, _)| version.clone()));
        let mut fetched = self.fetch_contents(route, misses).await.into_iter();
        let results = Vec::from_iter(cached.into_iter().map(|cached| match cached {
            Some(result) => result.map(Bytes::from),
            None => fetched.next().expect("each miss has a result"),
        }));
        if let Some(cache) = self.content_cache {
            let pairs = versions.iter().zip(&results);
            let contents = Vec::from_iter(pairs.filter_map(|(version, bytes)| {
                Some((version.reference.content, bytes.clone().ok()?))
            }));
            // The reader does not wait for the disk.
            tokio::task::spawn_blocking(move || {
                cache.add_contents(&Vec::from_iter(
                    contents.iter().map(|(c, bytes)| (*c, &bytes[..])),
                ));
            });
        }
        results
    }

    /// Calls `load` for each of `versions` that the cache has and the site authorizes. `None` is a miss.
    async fn load_cached<T: Send + 'static>(
        &self,
        route: Route<'_>,
        versions: &[ProvenVersion],
        load: fn(&ContentCache, &Entry) -> Option<T>,
    ) -> Vec<Option<Result<T>>> {
        let mut results = Vec::from_iter(versions.iter().map(|_| None));
        let Some(cache) = self.content_cache.clone() else { return results };
        let entries = cache.find_entries(versions.iter().map(|version| version.reference.content));
        let hits =
            Vec::from_iter(entries.into_iter().enumerate().filter_map(|(i, e)| Some((i, e?))));
        if hits.is_empty() {
            return results;
        }
        let hit_versions = hits.iter().map(|(index, _)| &versions[*index]);
        let hit_versions =
            Vec::from_iter(hit_versions.map(|hit| (&hit.reference, hit.get_proven_content())));
        let lookups = self.look_up_versions(route, &Window::default(), &hit_versions).await;
        run_blocking(move || {
            for ((index, entry), lookup) in hits.into_iter().zip(lookups) {
                let load_allowed = |is_allowed: bool| is_allowed.then(|| load(&cache, &entry))?;
                results[index] = check_lookup(&cache, &entry, lookup).map(load_allowed).transpose();
            }
            results
        })
        .await
    }

    async fn fetch_contents(
        &self,
        route: Route<'_>,
        versions: Vec<ProvenVersion>,
    ) -> Vec<Result<Bytes>> {
        if versions.is_empty() {
            return Vec::new();
        }
        let total_bytes: u64 = versions.iter().map(|version| version.reference.content.size).sum();
        let create_read = |version: ProvenVersion| {
            let proof = version.get_proven_content();
            let download = Download { version: version.reference, output: "".into(), base: None };
            let mut read = ChunkRead::new(&download);
            read.entry.proof = proof;
            (download, read)
        };
        let (downloads, reads): (Vec<_>, Vec<_>) = versions.into_iter().map(create_read).unzip();
        let chunks = self.read_chunks(route, &Window::default(), &reads).await;
        let decode_chunks = move || {
            Vec::from_iter(downloads.into_iter().zip(chunks).map(|(download, chunk)| {
                let decoded = chunk.map(|chunk| {
                    let decode =
                        || decode_content(&download, &chunk.representation, chunk.bytes.clone());
                    chunk.is_complete(download.version.content.size).then(decode)?.ok()
                });
                (download.version, decoded.transpose())
            }))
        };
        let mut results = Vec::new();
        for (version, decoded) in run_job(total_bytes <= SHORT_JOB_BYTES_MAX, decode_chunks).await {
            results.push(match decoded {
                Some(result) => result,
                // It has more chunks, or its stored encodings do not give the content.
                None => self.read_bytes(&version).await,
            });
        }
        results
    }

    /// Returns a file with the content of `version`. If the cache has `base`, an earlier version of
    /// the same path, only a delta is downloaded. If the cache's disk is unusable or full, the file is
    /// in the system's temporary directory.
    pub async fn open_content(
        &self,
        version: &VersionReference,
        base: Option<&VersionReference>,
    ) -> Result<VerifiedFile> {
        let (route, versions) = (Route::Content(version.storage_key), [version.clone().into()]);
        if let Some(result) =
            self.load_cached(route, &versions, ContentCache::open_entry).await.remove(0)
        {
            return result;
        }
        if let Some(cache) = self.content_cache.clone() {
            match self.spool_content(version, base, Some(cache.clone())).await {
                Err(error) if error.is_disk_full() => run_blocking(move || cache.evict_all()).await,
                Err(Error::Io { .. }) => {}
                result => return result,
            }
        }
        self.spool_content(version, base, None).await
    }

    /// Downloads `version` and renames it into `cache`. A file that stays outside is unlinked.
    async fn spool_content(
        &self,
        version: &VersionReference,
        base: Option<&VersionReference>,
        cache: Option<Arc<ContentCache>>,
    ) -> Result<VerifiedFile> {
        let spool_cache = cache.clone();
        let directory = run_blocking(move || match spool_cache {
            Some(cache) => cache.create_spool_directory(),
            None => SpoolDirectory::create_temporary(),
        });
        let directory =
            directory.await.map_err(|error| Error::from_io(&std::env::temp_dir(), error))?;
        let (output, content) = (directory.get_path().join("content"), version.content);
        // An equal base would be copied without a request, and so without the site's authorization.
        let base =
            base.filter(|base| base.storage_key == version.storage_key && base.content != content);
        let base = base.and_then(|base| self.find_cached_base(base));
        let download = Download { version: version.clone(), output: output.clone(), base };
        let mut client = self.clone();
        client.content_cache = None;
        let result = client
            .download_files(vec![download], Arc::new(|_| Ok(())), &Progress::default())
            .await
            .remove(0);
        run_blocking(move || {
            result?;
            let file = File::open(&output).and_then(|file| VerifiedFile::verify(file, content));
            if let Some(cache) = cache.filter(|_| file.is_ok()) {
                let _ = cache.add_file(content, |path| fs::rename(&output, path));
            }
            drop(directory);
            file.map_err(|error| Error::from_io(&output, error))
        })
        .await
    }
}
