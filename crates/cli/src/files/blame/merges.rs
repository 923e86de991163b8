//! The version of another branch that a merge has combined with a file. Only the change records the merge.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use deltastore_client::{Client, Result, Tree, Version, ignore_error, strip_directory};
use deltastore_model::api::{AncestryEdgeDocument, AncestryQuery, AncestryReply};
use deltastore_model::{ChangeId, ErrorCode, FilePath, fold_path};

pub struct MergeFinder<'a> {
    client: &'a Client,
    /// By folded directory and last number, the merges into that directory.
    merges: HashMap<(String, u64), Vec<AncestryEdgeDocument>>,
}

impl<'a> MergeFinder<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, merges: HashMap::new() }
    }

    /// Returns the merges into the folded `directory` up to `number`, as far as the token may read both sides.
    async fn list_merges(
        &mut self,
        directory: &str,
        number: u64,
    ) -> Result<&[AncestryEdgeDocument]> {
        let entry = match self.merges.entry((directory.into(), number)) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let query = AncestryQuery { directory: directory.into(), number };
        let reply = self.client.query_depot::<AncestryReply>("/v1/ancestry", directory, &query);
        let reply = ignore_error(reply.await, ErrorCode::Forbidden)?;
        let mut edges = reply.map_or_else(Vec::new, |reply| reply.edges);
        edges.retain(|edge| {
            !(edge.is_branch || edge.is_source_hidden) && fold_path(&edge.destination) == directory
        });
        Ok(entry.insert(edges))
    }

    /// Returns the source's version of the file, if the change of `version` is a merge of branches.
    /// `history` has the file's other paths, and `numbers` those of its changes.
    pub async fn find_source(
        &mut self,
        version: &Version,
        history: &[Version],
        numbers: &HashMap<ChangeId, u64>,
    ) -> Result<Option<Version>> {
        let Some(&number) = numbers.get(&version.change) else { return Ok(None) };
        let path = version.path.get_folded();
        let in_depot = history.iter().filter(|v| v.path.get_depot() == version.path.get_depot());
        let last_number = in_depot.filter_map(|v| numbers.get(&v.change)).max().unwrap_or(&number);
        // A merge counts for the directories inside its destination too, and the outermost has all paths.
        for directory in path.match_indices('/').map(|(index, _)| &path[..=index]) {
            let merges = self.list_merges(directory, *last_number).await?;
            let Some(merge) = merges.iter().find(|merge| merge.number == number) else { continue };
            let tree = Tree::at_number(&merge.source, merge.source_number);
            let convert_path = |version: &Version| {
                let path = [&tree.prefix, strip_directory(&version.path, directory)].concat();
                FilePath::parse(&path).ok()
            };
            // The source may lack a rename of the destination.
            let inner = history.iter().filter(|v| v.path.get_folded().starts_with(directory));
            let inner = BTreeMap::from_iter(inner.map(|v| (v.path.get_folded(), v)));
            let paths = Vec::from_iter(inner.into_values().filter_map(convert_path));
            let files = self.client.get_tree_files(&tree, &paths).await?.into_iter();
            let heads = files.filter_map(|file| file.heads.into_iter().rfind(|head| !head.deleted));
            // A branch that is stored as copies has ids of its own.
            let own_path = convert_path(version);
            let same_file = history.iter().filter(|v| {
                v.file_id == version.file_id && v.path.get_folded().starts_with(directory)
            });
            let other_paths = Vec::from_iter(same_file.filter_map(convert_path));
            let ranked = heads.map(|head| {
                let has_other_path =
                    other_paths.iter().any(|path| path.get_folded() == head.path.get_folded());
                let has_path =
                    own_path.as_ref().map(FilePath::get_folded) == Some(head.path.get_folded());
                ([head.file_id == version.file_id, has_path, has_other_path], head)
            });
            let best =
                ranked.filter(|(rank, _)| rank.contains(&true)).max_by_key(|(rank, _)| *rank);
            return Ok(best.map(|(_, head)| head));
        }
        Ok(None)
    }
}
