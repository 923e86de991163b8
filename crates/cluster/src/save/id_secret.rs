//! The secret in the ids of some changes. The first such save stores it in the system depot, so a
//! retry has the same id after the cluster's keys were replaced, or a backup was restored.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    Change, ChangeHeader, ChangeRecord, Entry, ErrorCode, FileHeads, FilePath, IdempotencyKey,
    PathPrefix, Result, Stamp,
};
use futures::StreamExt;
use futures::future::{FutureExt, select_ok};
use tokio::time::{Instant, sleep};

use super::coordinator::SaveCoordinator;
use crate::rpc::{Failure, run_until};

/// The file of the system depot whose message is the secret of change ids, in hex.
pub const ID_SECRET_RECORD_NAME: &str = "change-id-secret";
/// The delay after which a record from a single replica replaces a confirmed listing.
const REPLICA_SEARCH_DELAY: Duration = Duration::from_millis(500);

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
    let path = FilePath::create_system_path(ID_SECRET_RECORD_NAME)?;
    let entry = Entry {
        storage_key: path.compute_storage_key(),
        path,
        parents: Vec::new(),
        content: None,
        copied_from: None,
        attributes: Default::default(),
    };
    Ok(ChangeRecord { change: Arc::new(Change::new(header, vec![entry])?), stamp })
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

    /// Returns the stored secret, after storing `id_secret` if there is none.
    async fn load_id_secret(
        self: &Arc<Self>,
        stamp: &Stamp,
        deadline: Instant,
    ) -> Result<[u8; 32]> {
        let prefix = PathPrefix::create_system_prefix(ID_SECRET_RECORD_NAME)?;
        let confirmed_read = async {
            let (files, _) = self.catalog_reader.list_confirmed_records(&prefix).await?;
            Result::Ok(parse_secret(&files))
        };
        // The record is immutable, so only its absence needs a quorum.
        let replica_search = async {
            sleep(REPLICA_SEARCH_DELAY).await;
            let mut listings = pin!(self.catalog_reader.list_replica_files(&prefix));
            while let Some(listing) = listings.next().await {
                if let Some(secret) = listing.ok().and_then(|files| parse_secret(&files)) {
                    return Ok(Some(secret));
                }
            }
            Result::<_>::Err(Failure::NotReady.into())
        };
        let (secret, _) = select_ok([confirmed_read.boxed(), replica_search.boxed()]).await?;
        if let Some(secret) = secret {
            return Ok(secret);
        }
        let record = create_record(self.id_secret, stamp.clone())?;
        match self.commit_change(record, Vec::new(), deadline).await {
            Ok(_) => Ok(self.id_secret),
            // The user's change has not been sent.
            Err(error) if error.code == ErrorCode::OutcomeUnknown => Err(ErrorCode::Unavailable
                .with_message("the save was refused: no second site answers; retry it")),
            Err(error) => Err(error),
        }
    }
}
