//! The secret in the ids of some changes. The first such save stores it in the system depot, so a
//! retry has the same id after the cluster's keys were replaced, or a backup was restored.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    Change, ChangeHeader, ChangeRecord, Entry, FileHeads, FilePath, IdempotencyKey, PathPrefix,
    Result, Stamp,
};
use futures::StreamExt;
use futures::future::{Either, FutureExt, select, select_ok};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::coordinator::SaveCoordinator;
use crate::rpc::{Failure, Outcome, REQUEST_TIMEOUT, Request, View, retry_until, run_until};

/// The file of the system depot whose message is the secret of change ids, in hex.
pub const ID_SECRET_RECORD_NAME: &str = "change-id-secret";
/// The delay after which a record from a single replica replaces a confirmed listing, and other
/// sites are asked to store one.
const REPLICA_SEARCH_DELAY: Duration = Duration::from_millis(500);
/// After this long without a second site, a quorum of one site stores the record.
const SECOND_SITE_TIMEOUT: Duration = Duration::from_secs(2);

fn parse_secret(files: &[FileHeads]) -> Option<[u8; 32]> {
    let messages = files.iter().flat_map(|file| &file.0).map(|record| &*record.message);
    blake3::Hash::from_hex(messages.min()?).ok().map(Into::into)
}

fn create_record(secret: [u8; 32], stamp: Stamp) -> Result<ChangeRecord> {
    let header = ChangeHeader {
        idempotency_key: IdempotencyKey::default(),
        author: "deltastore".into(),
        message: blake3::Hash::from(secret).to_hex().as_str().into(),
        authored_time_us: None,
    };
    let entry = Entry::new(FilePath::create_system_path(ID_SECRET_RECORD_NAME)?);
    Ok(ChangeRecord { change: Arc::new(Change::new(header, vec![entry])?), stamp })
}

/// Returns the stored secret, which the receiver stores with this stamp if there is none.
#[derive(Serialize, Deserialize)]
pub(crate) struct EnsureIdSecret(Stamp);

impl Request for EnsureIdSecret {
    type Handler = SaveCoordinator;
    type Reply = [u8; 32];

    async fn serve(self, coordinator: &Arc<SaveCoordinator>, _: &Arc<View>) -> Outcome<[u8; 32]> {
        Ok(coordinator.ensure_id_secret(&self.0, Instant::now() + REQUEST_TIMEOUT).await?)
    }
}

impl SaveCoordinator {
    /// A change's id hashes the storage keys of its entries. If one stems from a path that its entry
    /// does not name, whoever knows the other fields could test guesses at that path against the id.
    /// So the idempotency key of such a change is replaced with one that no client can compute.
    pub(super) async fn conceal_storage_keys(
        self: &Arc<Self>,
        header: ChangeHeader,
        entries: &[Entry],
        stamp: &Stamp,
        deadline: Instant,
    ) -> Result<ChangeHeader> {
        let names_origin = |entry: &Entry| {
            let source_path = entry.copied_from.iter().map(|source| &source.path);
            let mut paths = [&entry.path].into_iter().chain(source_path);
            paths.any(|path| path.compute_storage_key() == entry.storage_key)
        };
        if entries.iter().all(names_origin) {
            return Ok(header);
        }
        let load = || Box::pin(self.load_id_secret(stamp, deadline));
        let secret = run_until(deadline, self.stored_id_secret.get_or_try_init(load)).await?;
        Ok(ChangeHeader { idempotency_key: header.idempotency_key.conceal(secret), ..header })
    }

    /// Like `ensure_id_secret`, also while this site has no quorum of the system depot.
    async fn load_id_secret(
        self: &Arc<Self>,
        stamp: &Stamp,
        deadline: Instant,
    ) -> Result<[u8; 32]> {
        let (view, prefix) =
            (&self.rpc.get_view(), PathPrefix::create_system_prefix(ID_SECRET_RECORD_NAME)?);
        // The record is immutable, so only its absence needs a quorum.
        let replica_search = async {
            sleep(REPLICA_SEARCH_DELAY).await;
            let mut listings = pin!(self.catalog_reader.list_replica_files(&prefix));
            while let Some(listing) = listings.next().await {
                if let Some(secret) = listing.ok().and_then(|files| parse_secret(&files)) {
                    return Ok(secret);
                }
            }
            Err(Failure::Absent)
        };
        let mut attempts = vec![replica_search.boxed()];
        for site in view.get_other_active_sites() {
            let remote_attempt = async move {
                sleep(REPLICA_SEARCH_DELAY).await;
                let call = |peer| self.rpc.call_peer(view, &peer, EnsureIdSecret(stamp.clone()));
                self.rpc.try_in_order(view.get_site_peers(site), call).await
            };
            attempts.push(remote_attempt.boxed());
        }
        // Only the local error is reported.
        match select(self.ensure_id_secret(stamp, deadline).boxed(), select_ok(attempts)).await {
            Either::Left((Ok(secret), _)) | Either::Right((Ok((secret, _)), _)) => Ok(secret),
            Either::Left((Err(error), others)) => Ok(others.await.map_err(|_| error)?.0),
            Either::Right((Err(_), local_attempt)) => local_attempt.await,
        }
    }

    /// Returns the stored secret, after storing `id_secret` if there is none.
    async fn ensure_id_secret(
        self: &Arc<Self>,
        stamp: &Stamp,
        deadline: Instant,
    ) -> Result<[u8; 32]> {
        let prefix = PathPrefix::create_system_prefix(ID_SECRET_RECORD_NAME)?;
        let (files, _) = self.catalog_reader.list_confirmed_records(&prefix).await?;
        if let Some(secret) = parse_secret(&files) {
            return Ok(secret);
        }
        let record = create_record(self.id_secret, stamp.clone())?;
        let commit = self.commit_change(record.clone(), Vec::new(), deadline);
        if !matches!(timeout(SECOND_SITE_TIMEOUT, commit).await, Ok(Ok(_))) {
            // Repair copies the record to the other sites.
            let commit_here = |_| async {
                let (view, replicator) = (self.rpc.get_view(), &self.replicator);
                let partition = view.layout.get_partition(record.change.get_depot());
                let generations =
                    replicator.read_generations(&view, partition, Duration::ZERO).await?;
                replicator.commit_locally(&view, &record, &[], &generations, false).await
            };
            retry_until(deadline, commit_here).await?;
        }
        Ok(self.id_secret)
    }
}
