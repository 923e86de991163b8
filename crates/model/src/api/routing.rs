//! Where to send the reads of popular files.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ContentHash, FilePath, Name, StorageKey};

/// The nodes of a site whose caches serve the contents of one storage key in place of its owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReadRoute {
    pub storage_key: StorageKey,
    /// A file with that key. Only a token that may read it gets this route.
    pub path: FilePath,
    /// A content's node is at the index of its hash's first byte, modulo the length.
    pub nodes: Vec<Name>,
}

/// The reply of `GET /v1/read-routes`. It is a hint: every node serves every read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReadRoutes {
    pub routes: Vec<ReadRoute>,
}

impl ReadRoutes {
    /// Returns the node that should serve a content, or `None` if that is the owner of `key`.
    pub fn find_node(&self, key: StorageKey, hash: ContentHash) -> Option<&Name> {
        let nodes = &self.routes.iter().find(|route| route.storage_key == key)?.nodes;
        nodes.get(usize::from(hash.0[0]).checked_rem(nodes.len())?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_hash_byte_selects_the_node_and_an_empty_route_selects_none() {
        let create_route = |byte, nodes: &[&str]| ReadRoute {
            storage_key: StorageKey([byte; 8]),
            path: FilePath::parse("depot/file").unwrap(),
            nodes: nodes.iter().map(|&name| name.into()).collect(),
        };
        let routes =
            ReadRoutes { routes: vec![create_route(1, &["a1", "a2"]), create_route(2, &[])] };
        let find_node = |(key, hash)| {
            routes.find_node(StorageKey([key; 8]), ContentHash([hash; 32])).map(|name| &**name)
        };
        let names = [(1, 4), (1, 255), (2, 0), (3, 0)].map(find_node);
        assert_eq!(names, [Some("a1"), Some("a2"), None, None]);
    }
}
