//! Connects to the owners of a workspace's recent downloads while its next poll is in flight. A file
//! that has changed tends to change again, and its download then waits for no handshake.
//! See `journal/decisions/early-connections.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use deltastore_model::StorageKey;

use crate::Client;
use crate::routing::{Route, Topology};

const FILE_NAME: &str = "recent-keys";
const OWNER_COUNT_MAX: usize = 4;
/// A workspace that has downloaded nothing for this long opens no connection ahead.
const AGE_MAX: Duration = Duration::from_secs(1800);
/// Below this, a handshake costs more processor time than its round trips take.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(1);

/// Returns the keys of the file `path`, the latest first.
fn read_keys(path: &Path) -> Option<Vec<StorageKey>> {
    path.metadata().ok()?.modified().ok()?.elapsed().ok().filter(|age| *age < AGE_MAX)?;
    let bytes = fs::read(path).ok()?;
    Some(bytes.as_chunks().0.iter().copied().map(StorageKey).take(OWNER_COUNT_MAX).collect())
}

impl Client {
    fn find_recent_keys_path(&self) -> Option<PathBuf> {
        let is_distant = self.transport.get_round_trip() >= ROUND_TRIP_MIN;
        Some(self.cache_directory.as_ref().filter(|_| is_distant)?.join(FILE_NAME))
    }

    /// Notes a download of each of `keys` for `prepare_downloads`. Failures are ignored.
    pub(super) fn record_keys(&self, topology: &Topology, keys: impl Iterator<Item = StorageKey>) {
        let Some(path) = self.find_recent_keys_path() else { return };
        let (mut owner_indexes, mut bytes) = (Vec::new(), Vec::new());
        for key in keys.chain(read_keys(&path).unwrap_or_default()) {
            let index = topology.get_owner_index(key);
            if owner_indexes.len() < OWNER_COUNT_MAX && !owner_indexes.contains(&index) {
                owner_indexes.push(index);
                bytes.extend(key.0);
            }
        }
        let _ = path.parent().map(fs::create_dir_all);
        let _ = fs::write(path, bytes);
    }

    /// Starts to connect to the nodes that recent downloads with this cache directory have used.
    pub fn prepare_downloads(&self) {
        let topology = self.get_known_topology();
        let path = self.find_recent_keys_path().filter(|_| topology.has_layout());
        for key in path.and_then(|path| read_keys(&path)).unwrap_or_default() {
            let mut endpoints = topology.rank_endpoints(Route::FirstChunk(key)).into_iter();
            if let Some(endpoint) = endpoints.find(|endpoint| !endpoint.is_suspect()) {
                self.transport.connect_ahead(endpoint);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::TcpListener;

    use deltastore_model::api::LayoutReply;
    use deltastore_model::{Layout, NodeEntry, NodeState, Site};

    use super::*;
    use crate::ClientOptions;
    use crate::routing::{LayoutFile, StoredLayout};

    /// Returns a client whose stored layout has a node for each of `listeners` at site a.
    fn create_client(directory: &Path, listeners: &[TcpListener], round_trip: Duration) -> Client {
        let create_site = |site: &str| {
            let create_node = |(index, listener): (usize, &TcpListener)| NodeEntry {
                name: format!("{site}{index}").into(),
                peer_address: format!("{site}{index}.test:1"),
                url: format!("http://{}", listener.local_addr().unwrap()),
                capacity: 1,
                holds_catalog: true,
                state: NodeState::Active,
            };
            Site::new(site.into(), listeners.iter().enumerate().map(create_node).collect(), 16)
        };
        let layout = Layout::new(vec![create_site("a"), create_site("b")]).unwrap();
        let options = ClientOptions::new(vec![layout.sites[0].nodes[0].url.clone()], String::new());
        let reply = LayoutReply { name: "a0".into(), site: "a".into(), layout };
        let stored = StoredLayout { reply, round_trip, rotation: 0 };
        LayoutFile::new(directory, &options).write_layout(&stored).unwrap();
        let options = ClientOptions { layout_directory: Some(directory.into()), ..options };
        Client::new(options).unwrap().with_cache_directory(&directory.join("cache"))
    }

    #[tokio::test]
    async fn next_process_connects_to_the_last_four_owners_unless_they_are_near() {
        for (round_trip, expected_count) in [(ROUND_TRIP_MIN, 4), (ROUND_TRIP_MIN / 2, 0)] {
            let directory = tempfile::tempdir().unwrap();
            let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
            let create_client = || create_client(directory.path(), &listeners, round_trip);
            let (topology, mut owners) = (create_client().get_known_topology(), Vec::new());
            for key in (0..20).map(|index| StorageKey([index; 8])) {
                create_client().record_keys(&topology, [key].into_iter());
                owners.retain(|&owner| owner != topology.get_owner_index(key));
                owners.insert(0, topology.get_owner_index(key));
            }
            create_client().prepare_downloads();
            while tokio::runtime::Handle::current().metrics().num_alive_tasks() > 0 {
                tokio::task::yield_now().await;
            }
            let is_connected = |&index: &usize| {
                listeners[index].set_nonblocking(true).unwrap();
                listeners[index].accept().is_ok()
            };
            let expected = BTreeSet::from_iter(owners[..expected_count].iter().copied());
            assert_eq!(BTreeSet::from_iter((0..8).filter(is_connected)), expected);
        }
    }
}
