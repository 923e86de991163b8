//! Checks that open copies of the disks, so that they do not rely on what the nodes report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltastore_model::{
    ContentHash, ErrorCode, Layout, Name, SiteState, StorageKey, Version, VersionId,
};
use deltastore_runtime::MemoryDisk;
use deltastore_store::cache::ContentCache;
use deltastore_store::{Catalog, CatalogOptions, ContentOptions, ContentStore};
use tokio::time::{Instant, sleep};

use crate::client::DEPTH_MAX;
use crate::purges::{ContentId, PurgeHistory, get_content_id};
use crate::random::draw_item;
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, RECOVERY_TIMEOUT, World};

/// The stores that a machine would have after a power cut that drops all unsynced writes.
struct DurableStores {
    catalog: Catalog,
    /// Those of the data directory and of each mounted content disk.
    contents: Vec<ContentStore>,
}

pub(crate) type Problem = (Checker, String);

pub(crate) fn copy_disk(source: &MemoryDisk) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    disk.restore_snapshot(&source.take_snapshot());
    disk
}

impl Machine {
    /// Returns the stores of each mounted content disk, and of the data directory.
    pub(crate) fn open_durable_contents(&self) -> Vec<ContentStore> {
        let options = ContentOptions {
            cache: ContentCache::new(0),
            index_cache_bytes: 1 << 18,
            retains_superseded: true,
            ..Default::default()
        };
        let open_store = |disk: &MemoryDisk| {
            let disk = copy_disk(disk).mount();
            ContentStore::open(disk, options.clone()).expect("a store always opens")
        };
        self.list_mounted_disks().iter().map(open_store).collect()
    }
}

impl DurableStores {
    fn open(machine: &Machine, layout: &Layout) -> Self {
        let disk = copy_disk(&machine.disk);
        let partition_count = layout.get_partition_count();
        let options =
            CatalogOptions { partition_count, cache_bytes: 1 << 18, ..Default::default() };
        let catalog = Catalog::open(disk.mount(), options, 1).expect("a catalog always opens");
        Self { catalog, contents: machine.open_durable_contents() }
    }

    fn has_record(&self, id: VersionId) -> bool {
        matches!(self.catalog.get_version(id), Ok(Some(_)))
    }

    fn has_content(&self, version: &Version) -> bool {
        let entry = &version.entry;
        entry.content.is_none_or(|content| {
            self.contents.iter().any(|store| store.verify(entry.storage_key, content.hash).is_ok())
        })
    }

    fn has_erased(&self, (key, hash): ContentId) -> bool {
        self.contents.iter().all(|store| {
            store.has_record(key, hash).is_ok_and(|has_record| !has_record)
                && store.has_tombstone(key, hash).unwrap_or(false)
        })
    }

    /// Follows the bases of each content of `key` to a snapshot.
    fn check_depths(&self, key: StorageKey) {
        for store in &self.contents {
            let contents = store.list_contents(key).unwrap_or_default();
            let bases: BTreeMap<ContentHash, _> =
                contents.iter().map(|info| (info.content.hash, info.base)).collect();
            for (hash, &base) in &bases {
                let chain = std::iter::successors(base, |base| *bases.get(base)?);
                if chain.take(DEPTH_MAX + 1).count() > DEPTH_MAX {
                    report_violation(Checker::Depth, format!("hash={hash} is stored too deep"));
                }
            }
        }
    }
}

impl World {
    /// Returns the sites that have synced the records and contents of `versions`.
    pub fn find_durable_sites(&self, versions: &[Version]) -> Vec<Name> {
        self.find_holding_sites(versions, &PurgeHistory::default())
    }

    fn find_holding_sites(&self, versions: &[Version], purges: &PurgeHistory) -> Vec<Name> {
        let layout = self.get_layout();
        let holds_change = |site: &Name| {
            let machines = self.list_site_machines(site);
            let stores: Vec<_> =
                machines.iter().map(|machine| DurableStores::open(machine, &layout)).collect();
            versions.iter().all(|version| {
                stores.iter().any(|stores| stores.has_record(version.id))
                    && (purges.may_be_purged(version)
                        || stores.iter().any(|stores| stores.has_content(version)))
            })
        };
        self.list_sites(|_| true).into_iter().filter(holds_change).collect()
    }

    /// Removes the `versions` that may be purged, or whose content rebuilds from the disks of `site`.
    pub(crate) fn retain_unreadable(&self, site: &str, versions: &mut Vec<Version>) {
        versions.retain(|version| !self.history.lock().purges.may_be_purged(version));
        for machine in self.list_site_machines(site) {
            let stores = DurableStores::open(&machine, &self.get_layout());
            versions.retain(|version| !stores.has_content(version));
        }
    }

    /// Checks that `origin` and another site have synced `versions`.
    pub(crate) fn check_durable_copies(
        &self,
        origin: &Name,
        versions: &[Version],
        purges: &PurgeHistory,
    ) {
        count_event("durability checks");
        let sites = self.find_holding_sites(versions, purges);
        if sites.len() < 2 || !sites.contains(origin) {
            let index = &versions[0].message;
            let message =
                format!("intent={index} of site={origin} is synced only at sites={sites:?}");
            report_violation(Checker::Durability, message);
        }
    }

    /// Waits for the healed cluster to converge, and then checks its disks and its answers.
    pub(crate) async fn check_final_state(&self) {
        let (deadline, mut delay) = (Instant::now() + RECOVERY_TIMEOUT, Duration::from_secs(1));
        loop {
            sleep(delay).await;
            self.wait_until_settled().await;
            for machine in self.list_machines(|state| state == SiteState::Active) {
                machine.flush_stores().await;
            }
            let problem = match self.check_disks() {
                Ok(versions) => self.check_answers(&versions).await.err(),
                Err(problem) => Some(problem),
            };
            match problem {
                None => return,
                Some((checker, message)) if Instant::now() > deadline => {
                    return report_violation(checker, message);
                }
                Some((_, message)) => tracing::info!("not converged: {message}"),
            }
            delay *= 2;
        }
    }

    /// Returns all versions if every replica has all of its records and every owner its contents.
    fn check_disks(&self) -> Result<BTreeMap<VersionId, Version>, Problem> {
        let layout = self.get_layout();
        let machines = self.list_machines(|state| state == SiteState::Active);
        let stores: BTreeMap<_, _> = machines
            .iter()
            .map(|machine| (&machine.name, DurableStores::open(machine, &layout)))
            .collect();
        let sites = || layout.sites.iter().filter(|site| site.state == SiteState::Active);
        let mut history = self.history.lock();
        let mut versions = BTreeMap::new();
        for path in history.list_paths() {
            let partition = layout.get_partition(path.get_depot());
            let mut expected = None;
            for node in sites().flat_map(|site| site.get_replicas(partition)) {
                let catalog = &stores[&node.name].catalog;
                let log = catalog.get_log(&path, catalog.get_position().sequence, None, 1 << 20);
                let log = log
                    .map_err(|error| {
                        (Checker::Convergence, format!("node={}: {error}", node.name))
                    })?
                    .0;
                let actual: BTreeMap<_, _> =
                    log.into_iter().map(|version| (version.id, version)).collect();
                if *expected.get_or_insert_with(|| actual.clone()) != actual {
                    return Err((
                        Checker::Convergence,
                        format!("node={} differs at path={path:?}", node.name),
                    ));
                }
            }
            versions.extend(expected.unwrap_or_default());
        }
        versions.values().for_each(|version| history.observe_version(version));
        if let Some(id) =
            history.list_acknowledged_ids().iter().find(|id| !versions.contains_key(id))
        {
            return Err((Checker::Durability, format!("no replica has version={id}")));
        }
        let keys: BTreeSet<_> =
            versions.values().map(|version| version.entry.storage_key).collect();
        let purged_ids = history.purges.list_recorded_ids(versions.values());
        // One site alone numbers no record, and so erases nothing more.
        for (name, stores) in stores.iter().filter(|_| sites().count() > 1) {
            if let Some(&(_, hash)) = purged_ids.iter().find(|&&id| !stores.has_erased(id)) {
                return Err((Checker::Purges, format!("node={name} has not erased hash={hash}")));
            }
            let machine = self.get_machine(name);
            if let Some(&(_, hash)) = purged_ids.iter().find(|&&id| machine.has_parity_of(id)) {
                return Err((Checker::Purges, format!("node={name} has parity of hash={hash}")));
            }
        }
        for site in sites() {
            let get_owner = |key| &stores[&site.get_owner(key).name];
            keys.iter().for_each(|&key| get_owner(key).check_depths(key));
            let is_missing = |version: &&Version| {
                get_content_id(version).is_none_or(|id| !purged_ids.contains(&id))
                    && !get_owner(version.entry.storage_key).has_content(version)
            };
            if let Some(version) = versions.values().find(is_missing) {
                let owner = &site.get_owner(version.entry.storage_key).name;
                let message = format!("node={owner} lacks the content of version={}", version.id);
                return Err((Checker::Durability, message));
            }
        }
        let contents = stores.iter().map(|(name, stores)| (*name, &stores.contents[..])).collect();
        let is_kept = |version: &&Version| {
            get_content_id(version).is_some_and(|id| !purged_ids.contains(&id))
        };
        let kept_versions = Vec::from_iter(versions.values().filter(is_kept));
        // A purge that one site cannot confirm keeps the stripes of its content from changing.
        for site in sites().filter(|_| sites().count() > 1 || purged_ids.is_empty()) {
            self.check_parity(site, &contents, &kept_versions)?;
        }
        let list_replicas = |depot: &str| {
            let nodes = sites().flat_map(|site| site.get_replicas(layout.get_partition(depot)));
            nodes.map(|node| &stores[&node.name].catalog).collect()
        };
        history.check_logs(&versions, list_replicas, sites().count() > 1)?;
        Ok(versions)
    }

    /// Checks that each site serves `versions` and lists exactly their heads.
    async fn check_answers(&self, versions: &BTreeMap<VersionId, Version>) -> Result<(), Problem> {
        let ids: Vec<_> = versions.keys().copied().collect();
        let ancestors = self.history.lock().collect_ancestors(&ids);
        let is_listed = |id: &VersionId| {
            !ancestors.contains(id) && versions[id].entry.path.get_system_name().is_none()
        };
        let expected: BTreeSet<_> = ids.iter().copied().filter(is_listed).collect();
        let purged_ids = self.history.lock().purges.list_recorded_ids(versions.values());
        for site in self.list_sites(|state| state == SiteState::Active) {
            let machines = self.list_site_machines(&site);
            let describe =
                |error| (Checker::Durability, format!("site={site} fails a read: {error}"));
            for &id in &ids {
                let is_purged =
                    get_content_id(&versions[&id]).is_some_and(|id| purged_ids.contains(&id));
                match self.read_version(draw_item(&machines).as_ref(), id).await {
                    Ok(_) if is_purged => {
                        return Err((Checker::Purges, format!("site={site} serves version={id}")));
                    }
                    Err(error) if is_purged && error.code == ErrorCode::Purged => {}
                    result => drop(result.map_err(describe)?),
                }
            }
            let heads = self
                .list_files(draw_item(&machines).as_ref(), "")
                .await
                .map_err(describe)?
                .list_heads();
            if heads.iter().map(|head| head.id).collect::<BTreeSet<_>>() != expected {
                return Err((
                    Checker::Heads,
                    format!("site={site} does not list the unmerged heads"),
                ));
            }
        }
        Ok(())
    }
}
