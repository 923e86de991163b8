//! The bases that new files are stored against. A hash is no capability, so a user names a base by a
//! version that the token may read, or by the receipt of a content that the user has staged.

use std::collections::{BTreeSet, HashMap, HashSet};

use deltastore_cluster::{Inspection, StagedContent, StorageBase};
use deltastore_model::api::{BATCH_ENTRY_COUNT_MAX, BaseReference, StageHeader};
use deltastore_model::{ErrorCode, FilePath, Result, VersionId};
use futures::future::join_all;

use super::batches::look_up_versions;
use super::downloads::get_content;
use crate::auth::ReceiptScope;
use crate::service::Call;

pub enum ResolvedBase {
    Version(StorageBase),
    Staged(Box<StagedContent>),
}

impl ResolvedBase {
    pub fn to_storage_base(&self) -> StorageBase {
        match self {
            Self::Version(base) => *base,
            Self::Staged(staged) => staged.to_storage_base(),
        }
    }
}

pub fn verify_receipt(
    call: &Call,
    path: &FilePath,
    first_parent: Option<VersionId>,
    receipt: &str,
) -> Result<StagedContent> {
    let (site, user) = (call.service.node.get_site_name(), call.principal.get_user());
    call.service.secret.verify_receipt(&ReceiptScope { site, user, path, first_parent }, receipt)
}

/// Returns one result for each of `references`, in order.
pub async fn resolve_bases(
    call: &Call,
    references: &[&BaseReference],
) -> Vec<Result<ResolvedBase>> {
    if references.is_empty() {
        return Vec::new();
    }
    let mut lookups = Vec::new();
    for reference in references {
        if let BaseReference::Version(version) = reference {
            lookups.push((&*version.path, version.id));
        }
    }
    let mut bases = Vec::with_capacity(lookups.len());
    // A whole version can have 20 KB, so only one batch of them is in memory.
    for batch in lookups.chunks(BATCH_ENTRY_COUNT_MAX) {
        let start = bases.len();
        for version in look_up_versions(call, batch.iter().copied()).await {
            bases.push(version.and_then(|version| {
                Ok(StorageBase { key: version.entry.storage_key, content: get_content(&version)? })
            }));
        }
        let mut errors = bases[start..].iter().filter_map(|base| base.as_ref().err());
        if let Some(error) = errors.find(|error| error.code.is_transient()).cloned() {
            bases.resize(lookups.len(), Err(error));
            break;
        }
    }
    let mut bases = bases.into_iter();
    let resolve_base = |reference: &&BaseReference| match reference {
        BaseReference::Version(_) => {
            bases.next().expect("one result for each version").map(ResolvedBase::Version)
        }
        BaseReference::Staged { path, parent, receipt } => {
            let path = call.principal.parse_writable(path)?;
            verify_receipt(call, &path, *parent, receipt)
                .map(|staged| ResolvedBase::Staged(staged.into()))
        }
    };
    references.iter().map(resolve_base).collect()
}

/// Returns the base of each of `headers`. One under a full storage key is refused, unless a node
/// may have the content: the retry of a save must give the same version.
pub async fn resolve_staging_bases(
    call: &Call,
    headers: &[&StageHeader],
) -> Vec<Option<Result<StorageBase>>> {
    let references = Vec::from_iter(headers.iter().filter_map(|header| header.base.as_ref()));
    let bases = resolve_bases(call, &references).await.into_iter();
    let bases = Vec::from_iter(bases.map(|base| base.map(|base| base.to_storage_base())));
    let limit = call.service.limits.storage_key_bytes_max;
    let find_full_key = async |key| {
        // Without a holder, staging fails by itself.
        let infos = call.service.node.list_contents(key).await.ok()?;
        if infos.iter().map(|info| info.stored_bytes).sum::<u64>() < limit {
            return None;
        }
        // An earlier attempt may have stored the content at any node, also at a silent one.
        let Inspection { holders, failed_nodes } = call.service.node.inspect_key(key).await;
        let hashes =
            holders.iter().flat_map(|holder| &holder.contents).map(|info| info.content.hash);
        Some((key, (HashSet::<_>::from_iter(hashes), !failed_nodes.is_empty())))
    };
    let keys = BTreeSet::from_iter(bases.iter().flatten().map(|base| base.key));
    let full_keys = join_all(keys.into_iter().map(find_full_key)).await;
    let full_keys = HashMap::<_, _>::from_iter(full_keys.into_iter().flatten());
    let mut bases = bases.into_iter();
    let check_base = |header: &&StageHeader| {
        let base = header.base.as_ref().and_then(|_| bases.next())?;
        Some(base.and_then(|base| match full_keys.get(&base.key) {
            Some((hashes, has_silent_node))
                if !header.hash.is_some_and(|hash| *has_silent_node || hashes.contains(&hash)) =>
            {
                Err(ErrorCode::TooLarge.with_message(format!(
                    "the storage key of the base of path={:?} has reached \
                     storage_key_bytes_max={limit}; stage it without a base",
                    header.path
                )))
            }
            _ => Ok(base),
        }))
    };
    headers.iter().map(check_base).collect()
}
