//! Finds the versions of all depots that have given hashes. No index has them, so it reads the logs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, Entry, Name, Partition, Result, Version};
use deltastore_store::{Catalog, LogPosition};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cursor::create_expiry_error;
use super::state::CatalogReader;
use crate::rpc::{Outcome, REQUEST_TIMEOUT, Request, View, retry_until};

/// The versions that one job reads. A reply ends after the job that reaches a limit below.
const STEP_VERSION_COUNT: usize = 1024;
const REPLY_VERSION_COUNT: usize = 256;
const REPLY_DURATION: Duration = Duration::from_secs(1);

/// The part of one replica's log that remains to be read.
#[derive(Clone, Serialize, Deserialize)]
struct Remainder {
    node: Name,
    partitions: BTreeSet<Partition>,
    start_sequence: u64,
    end: LogPosition,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchHashes {
    hashes: Arc<BTreeSet<ContentHash>>,
    remainder: Remainder,
}

impl Request for SearchHashes {
    type Handler = CatalogReader;
    /// The versions, and the next `start_sequence`.
    type Reply = (Vec<Version>, u64);

    fn is_bulk(&self) -> bool {
        true
    }

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Remainder { partitions, mut start_sequence, end, .. } = self.remainder;
        let (mut versions, start_time) = (Vec::new(), Instant::now());
        while start_sequence < end.sequence
            && versions.len() < REPLY_VERSION_COUNT
            && start_time.elapsed() < REPLY_DURATION
        {
            let hashes = self.hashes.clone();
            let scan = move |catalog: &Catalog| {
                let is_selected = |entry: &Entry| {
                    entry.content.is_some_and(|content| hashes.contains(&content.hash))
                };
                let sequences = start_sequence..end.sequence;
                catalog.scan_versions_with_inheritors(sequences, STEP_VERSION_COUNT, &is_selected)
            };
            let mut found;
            (found, start_sequence) = reader.read_at_positions(vec![end], false, scan).await?;
            found.retain(|Version { entry: Entry { path, .. }, .. }| {
                path.get_system_name().is_none()
                    && partitions.contains(&view.layout.get_partition(path.get_depot()))
            });
            versions.extend(found);
        }
        Ok((versions, start_sequence))
    }
}

impl CatalogReader {
    async fn pin_all_logs(self: &Arc<Self>) -> Outcome<Vec<Remainder>> {
        let view = self.rpc.get_view();
        let partitions = view.get_all_partitions();
        let pins = self.pin_partitions(&view, view.get_site(), &partitions, None);
        let mut remainders = BTreeMap::new();
        for (partition, pin) in pins.await? {
            let (node, end) = (pin.node.clone(), pin.position);
            let first = Remainder { node, partitions: BTreeSet::new(), start_sequence: 0, end };
            let remainder = remainders.entry(pin.node).or_insert(first);
            remainder.partitions.insert(partition);
            remainder.end = std::cmp::max_by_key(remainder.end, end, |position| position.sequence);
        }
        Ok(remainders.into_values().collect())
    }

    /// Returns a page of the versions with one of `hashes`, and the next cursor. The pages cover
    /// every save that this site had acknowledged before the first.
    pub async fn search_hashes(
        self: &Arc<Self>,
        hashes: BTreeSet<ContentHash>,
        cursor: Option<&str>,
    ) -> Result<(Vec<Version>, Option<String>)> {
        let (scope, hashes) = (("search", "purge"), Arc::new(hashes));
        let mut remainders: Vec<Remainder> = match cursor {
            Some(text) => self.decode_cursor(scope, text)?,
            None => retry_until(Instant::now() + REQUEST_TIMEOUT, |_| self.pin_all_logs()).await?,
        };
        let (view, mut calls) = (self.rpc.get_view(), Vec::new());
        for remainder in &remainders {
            let request = SearchHashes { hashes: hashes.clone(), remainder: remainder.clone() };
            calls.push(self.call_pinned(&view, &remainder.node, request));
        }
        let replies = try_join_all(calls).await.map_err(|failure| match cursor {
            Some(_) => create_expiry_error(),
            None => failure.into(),
        })?;
        let mut versions = Vec::new();
        for (remainder, (found, sequence)) in remainders.iter_mut().zip(replies) {
            remainder.start_sequence = sequence;
            versions.extend(found);
        }
        remainders.retain(|remainder| remainder.start_sequence < remainder.end.sequence);
        Ok((versions, (!remainders.is_empty()).then(|| self.encode_cursor(scope, &remainders))))
    }
}
