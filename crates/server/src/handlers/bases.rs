//! The bases that new files are stored against. A hash is no capability, so a user names a base by a
//! version that the token may read, or by the receipt of a content that the user has staged.

use deltastore_cluster::{StagedContent, StorageBase};
use deltastore_model::api::BaseReference;
use deltastore_model::{FilePath, Result, VersionId};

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
    let mut versions = look_up_versions(call, lookups.into_iter()).await.into_iter();
    let resolve_base = |reference: &&BaseReference| match reference {
        BaseReference::Version(_) => {
            let version = versions.next().expect("one result for each version")?;
            let (key, content) = (version.entry.storage_key, get_content(&version)?);
            Ok(ResolvedBase::Version(StorageBase { key, content }))
        }
        BaseReference::Staged { path, parent, receipt } => {
            let path = call.principal.parse_writable(path)?;
            verify_receipt(call, &path, *parent, receipt)
                .map(|staged| ResolvedBase::Staged(staged.into()))
        }
    };
    references.iter().map(resolve_base).collect()
}
