//! The work that uses the proxy's own token: erasing what the site refuses, and warming prefixes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use deltastore_client::{ListedFile, Result, Tree, TreeSelector, VersionReference};
use deltastore_model::ErrorCode;
use deltastore_system::run_blocking;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::Proxy;
use crate::records::Record;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const LOOKUP_BATCH_COUNT: usize = 1024;
/// Warming leaves most of the fetches in flight to the clients.
const WARM_BATCH_BYTES: u64 = 4 << 20;
const CONCURRENT_WARM_BATCH_COUNT: usize = 4;

impl Proxy {
    /// Drops the records that the site refuses. It asks only about those that a purge may have hit.
    async fn check_records(&self) -> Result<()> {
        let caller = self.site.authorize_caller(&self.credentials).await?;
        let is_stale = |record: &&Record| {
            record.purge_digest.is_none() || record.purge_digest != caller.purge_digest
        };
        let records =
            Vec::from_iter(self.contents.records.lock().by_hash.values().filter(is_stale).cloned());
        let mut outcome = Ok(());
        for batch in records.chunks(LOOKUP_BATCH_COUNT) {
            let mut caller = self.site.authorize_caller(&self.credentials).await?;
            let versions =
                Vec::from_iter(batch.iter().map(|record| (record.path.as_str(), record.id)));
            let lookups = self.site.look_up_versions(&mut caller, &versions).await?;
            let by_hash = &mut self.contents.records.lock().by_hash;
            for (record, lookup) in batch.iter().zip(lookups) {
                let (hash, purge_digest) = (record.content.hash, caller.purge_digest);
                match lookup {
                    Ok(content) if content == record.content => {
                        by_hash.insert(hash, Record { purge_digest, ..record.clone() });
                    }
                    Err(error) if error.is_transient() => outcome = Err(error),
                    _ => {
                        self.metrics.erased_contents.inc();
                        by_hash.remove(&hash);
                    }
                }
            }
        }
        outcome
    }

    async fn sweep_cache(&self) -> anyhow::Result<()> {
        let start_time_s = jiff::Timestamp::now().as_second();
        let check = self.check_records().await;
        if check.as_ref().is_err_and(|error| !error.is_transient()) {
            // Without a valid token, the proxy would never learn of a purge.
            self.contents.records.lock().by_hash.clear();
        }
        let contents = self.contents.clone();
        let erase_others = move || {
            let retained =
                Vec::from_iter(contents.records.lock().by_hash.values().map(|r| r.content));
            let is_cached = contents.cache.retain_contents(&retained)?;
            let mut records = contents.records.lock();
            for (content, _) in retained.iter().zip(is_cached).filter(|(_, is_cached)| !is_cached) {
                records.by_hash.remove(&content.hash);
            }
            records.rewrite_file();
            contents.compressed_chunks.clear();
            std::io::Result::Ok(())
        };
        run_blocking(erase_others).await.context("cannot erase files of the cache")?;
        check.context("cannot ask the site about the cached contents")?;
        self.metrics.sweep_time_s.set(start_time_s);
        Ok(())
    }

    pub(crate) async fn sweep_forever(self: Arc<Self>, interval: Duration) {
        loop {
            let result = self.sweep_cache().await;
            let result = result.inspect_err(|error| tracing::error!("the sweep failed: {error:#}"));
            sleep(if result.is_ok() { interval } else { interval / 10 }).await;
        }
    }

    /// Keeps the site's layout current, and closes unused files.
    pub(crate) async fn refresh_forever(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            self.contents.close_idle_files();
            let _ = self.client.list_node_urls().await;
        }
    }

    async fn warm_versions(&self, versions: Vec<VersionReference>) -> Result<()> {
        let mut caller = self.site.authorize_caller(&self.credentials).await?;
        let names =
            Vec::from_iter(versions.iter().map(|version| (version.path.as_str(), version.id)));
        let lookups = self.site.look_up_versions(&mut caller, &names).await?;
        let is_retriable = |error: &deltastore_client::Error| {
            error.is_transient() || error.get_code() == Some(ErrorCode::Unauthenticated)
        };
        let mut allowed = Vec::new();
        for (version, lookup) in versions.into_iter().zip(lookups) {
            match lookup {
                Ok(_) => allowed.push(version.into()),
                Err(error) if is_retriable(&error) => return Err(error),
                Err(_) => {}
            }
        }
        let results = self.contents.load_contents(&caller, &allowed).await;
        results.into_iter().filter_map(Result::err).find(is_retriable).map_or(Ok(()), Err)
    }

    async fn warm_files(&self, files: Vec<ListedFile>) -> Result<()> {
        let heads = files.iter().flat_map(|file| &file.heads);
        let mut versions = Vec::from_iter(heads.filter_map(VersionReference::from_version));
        {
            let by_hash = &self.contents.records.lock().by_hash;
            versions.retain(|version| !by_hash.contains_key(&version.content.hash));
        }
        let (mut batches, mut batch_bytes) = (Vec::<Vec<_>>::new(), 0);
        for version in versions {
            batch_bytes += version.content.size;
            match batches.last_mut() {
                Some(batch)
                    if batch_bytes <= WARM_BATCH_BYTES && batch.len() < LOOKUP_BATCH_COUNT =>
                {
                    batch.push(version)
                }
                _ => {
                    batch_bytes = version.content.size;
                    batches.push(vec![version]);
                }
            }
        }
        let batches = stream::iter(batches).map(Ok);
        batches
            .try_for_each_concurrent(CONCURRENT_WARM_BATCH_COUNT, |batch| self.warm_versions(batch))
            .await
    }

    /// Fetches the heads under `prefix` that may differ from `warm_tree`, and returns their tree.
    async fn warm_prefix(&self, prefix: &str, warm_tree: Option<&Tree>) -> Result<Tree> {
        let tree = self.client.open_tree(prefix, &TreeSelector::Heads).await?;
        match warm_tree {
            Some(old) => {
                self.warm_files(self.client.list_changed_files(old, &tree, prefix).await?).await?
            }
            None => {
                let batches = self.client.stream_tree(&tree, prefix, false);
                batches.try_for_each(|files| self.warm_files(files)).await?
            }
        }
        Ok(tree)
    }

    pub(crate) async fn warm_forever(self: Arc<Self>, prefix: String) {
        let mut warm_tree = None;
        loop {
            match self.warm_prefix(&prefix, warm_tree.as_ref()).await {
                Ok(tree) => warm_tree = Some(tree),
                Err(error) => {
                    tracing::warn!(?prefix, %error, "cannot warm the prefix");
                    // A restore may have lost that tree.
                    warm_tree.take_if(|_| !error.is_transient());
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
