//! Keeps a node from using the data directory of another node or cluster, whose changes and purges
//! would spread. The name of an empty file says whose it is: `<node>.<layout id>.<keys>.owner`.

use deltastore_model::{ErrorCode, Layout, Result};
use deltastore_runtime::Disk;
use deltastore_store::Catalog;

use super::NodeOptions;
use crate::consensus::StoredMembership;
use crate::disks::format_former_keys_name;
use crate::node::disks::derive_cluster_id;

const SUFFIX: &str = ".owner";

/// Keeps the keys' id in `owner_name`, which the label of a content disk that is absent still has.
fn record_former_keys(disk: &dyn Disk, owner_name: &str) -> std::io::Result<()> {
    let digits = owner_name.rsplit('.').nth(1).unwrap_or_default();
    let Ok(cluster_id) = u64::from_str_radix(digits, 16) else { return Ok(()) };
    disk.open_file(&format_former_keys_name(cluster_id))?;
    disk.sync_directory()
}

/// Returns whether a release up to 0.3.0, which recorded no owner, was the last to use the directory
/// that had `file_names` before its stores were opened.
pub(super) fn has_unowned_catalog(file_names: &[String]) -> bool {
    file_names.iter().any(|name| name.starts_with("catalog"))
        && !file_names.iter().any(|name| name.ends_with(SUFFIX))
}

/// `file_names` are those of `disk`, which has `catalog`.
pub(super) fn claim_directory(
    options: &NodeOptions,
    disk: &dyn Disk,
    file_names: &[String],
    catalog: &Catalog,
) -> Result<()> {
    let NodeOptions { name, initial_layout, .. } = options;
    let node_id = format!("{name}.{:08x}", initial_layout.random_id);
    let keys_suffix = format!(".{:016x}{SUFFIX}", derive_cluster_id(options));
    let own_name = format!("{node_id}{keys_suffix}");
    let result = match file_names.iter().find(|file_name| file_name.ends_with(SUFFIX)) {
        None => disk.open_file(&own_name).map(drop),
        Some(found) if *found == own_name => return Ok(()),
        Some(found) => {
            // New keys change the cluster's id, but neither the node's name nor its layout. Only the
            // epoch can tell apart two clusters without a `random_id`.
            // With this node's id, `load` would give that to the layout of any earlier release.
            let first_layout = Layout { epoch: 1, random_id: 0, ..initial_layout.clone() };
            let stored = StoredMembership::load(catalog, first_layout);
            // A node from the directory of new keys can have brought another id in a later epoch.
            let has_layout_id = found.rsplitn(3, '.').nth(2) == Some(&node_id)
                || (stored.layout.epoch > 1
                    && initial_layout.random_id != 0
                    && stored.layout.random_id == initial_layout.random_id);
            let has_layout = has_layout_id
                && (initial_layout.random_id != 0 || stored.layout.epoch >= initial_layout.epoch);
            if found.rsplitn(4, '.').nth(3) != Some(name)
                || !(has_layout || found.ends_with(&keys_suffix))
            {
                return Err(ErrorCode::InvalidRequest.with_message(format!(
                    "the data_directory of node={name} belongs to another node or cluster; mount \
                     the right disk, or empty it. If the data is this node's, remove file={found}"
                )));
            }
            record_former_keys(disk, found).and_then(|()| disk.rename_file(found, &own_name))
        }
    };
    // A node on a full disk must still start.
    if let Err(error) = result.and_then(|()| disk.sync_directory()) {
        tracing::warn!(%error, "the data directory does not record its owner");
    }
    Ok(())
}
