//! The directories that a branch omits from its source, because they became branches after it.
//!
//! A mapping inherits the denials of all mappings inside its source, in any order. An `Omission` records
//! that those of one destination do not apply to the older branches, which have inherited nothing there.
//! It ends for a branch when that branch's mapping is added again, which precedes each save that could
//! bring it files of the destination. See `journal/decisions/later-branches.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use deltastore_model::api::{BranchMapping, covers_path};
use deltastore_model::limits::PATH_BYTES_MAX;
use deltastore_model::{ErrorCode, Result};
use serde::{Deserialize, Serialize};

use super::rules::{Directories, MappedBranch};

/// The pairs of a mapping and an omission that one graph examines. Further mappings omit nothing.
const PAIR_COUNT_MAX: usize = 1 << 20;
/// The bytes of the directories that one call of `list_renewals` visits.
const VISITED_BYTES_MAX: usize = 64 << 20;

/// Is saved twice: pending, and then once every node has that record and `destination` still has no
/// file. Paths are folded.
#[derive(Clone, Serialize, Deserialize)]
pub struct Omission {
    pub destination: String,
    /// The destinations of the older mappings whose branches did not exist yet. `None` while it is pending.
    pub exceptions: Option<BTreeSet<String>>,
}

/// The records of one pair of a source and a destination.
struct Source {
    mapping: BranchMapping,
    first_index: usize,
    last_index: usize,
    /// That of the last record without an attempt, which a `Renewal` stores once it is confirmed.
    confirmed_index: Option<usize>,
    /// Whether it may be an entry of a depot's log, whose tree is fixed at its creation.
    has_attempt: bool,
}

struct Destination {
    first_index: usize,
    sources: BTreeMap<String, Source>,
}

/// A mapping, by its destination and its source, with a later destination inside that source.
type Pair<'a> = (&'a str, &'a str, &'a str);

/// A mapping to add again before a save is stored.
pub struct Renewal {
    pub mapping: BranchMapping,
    /// The folded directory whose files the save could have.
    pub later_destination: String,
}

#[derive(Default)]
pub struct Omissions {
    destinations: HashMap<String, Destination>,
    /// The destinations, and the directories above them.
    directories: HashSet<String>,
    attempted_sources: HashSet<String>,
    /// `Omission::exceptions`, by destination.
    omitted: BTreeMap<String, Option<BTreeSet<String>>>,
}

/// Returns each directory above the last `/` of `path`, without a final `/`.
fn list_directories(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(index, _)| &path[..index])
}

impl Omissions {
    pub(super) fn new(branches: &[MappedBranch]) -> Self {
        let mut result = Self::default();
        for (index, branch) in branches.iter().enumerate() {
            let Directories { source, destination } = &branch.directories;
            let entry = (result.destinations.entry(destination.clone()))
                .or_insert_with(|| Destination { first_index: index, sources: BTreeMap::new() });
            let records = entry.sources.entry(source.clone()).or_insert_with(|| Source {
                mapping: branch.mapping.clone(),
                first_index: index,
                last_index: index,
                confirmed_index: None,
                has_attempt: false,
            });
            records.last_index = index;
            if branch.has_attempt {
                records.has_attempt = true;
                result.attempted_sources.insert(source.clone());
            } else {
                records.confirmed_index = Some(index);
            }
            let paths = list_directories(destination).chain([destination.as_str()]);
            result.directories.extend(paths.map(String::from));
            let omission = branch.omission.clone();
            result
                .omitted
                .extend(omission.map(|omission| (omission.destination, omission.exceptions)));
        }
        result
    }

    /// Returns whether some branch could omit the branch of the folded `source` at `destination`. One
    /// inside its own source would make a pair with each older one of that source, so none omits it.
    pub fn has_older_branch(&self, source: &str, destination: &str) -> bool {
        !covers_path(source, destination)
            && list_directories(destination).any(|path| self.attempted_sources.contains(path))
    }

    /// Returns the `Omission` of `destination` for the branches that `exists` accepts by source and
    /// destination.
    pub fn create_omission(
        &self,
        destination: &str,
        exists: impl Fn(&str, &str) -> bool,
    ) -> Omission {
        let may_inherit = |(path, Destination { sources, .. }): &(&String, &Destination)| {
            sources.iter().any(|(source, records)| {
                records.has_attempt && covers_path(source, destination) && !exists(source, path)
            })
        };
        let exceptions = self.destinations.iter().filter(may_inherit);
        let exceptions = Some(exceptions.map(|(path, _)| path.clone()).collect());
        Omission { destination: destination.into(), exceptions }
    }

    /// Returns the records of the mapping of `pair`, if that may be a branch that preceded the later one.
    fn find_older(&self, (destination, source, later): Pair) -> Option<(&Source, usize)> {
        let records = &self.destinations[destination].sources[source];
        let later_index = self.destinations[later].first_index;
        (records.has_attempt && records.first_index < later_index).then_some((records, later_index))
    }

    /// Returns the destinations that the mapping from `source` to `destination` omits. It adds its work
    /// to `pair_count`.
    pub(super) fn list_omitted(
        &self,
        source: &str,
        destination: &str,
        pair_count: &mut usize,
    ) -> Vec<&str> {
        if self.omitted.is_empty() || *pair_count > PAIR_COUNT_MAX {
            return Vec::new();
        }
        let is_omitted = |(later, exceptions): &(&String, &Option<BTreeSet<String>>)| {
            *pair_count += 1;
            exceptions.as_ref().is_some_and(|exceptions| !exceptions.contains(destination))
                && (self.find_older((destination, source, later)))
                    .is_some_and(|(records, later_index)| records.last_index < later_index)
        };
        let inner = self.omitted.range(format!("{source}/")..format!("{source}0"));
        inner.filter(is_omitted).map(|(later, _)| later.as_str()).collect()
    }

    /// Adds to `pairs` those on the way from the folded `directory` to its sources at any depth, and the
    /// bytes of these to `byte_count`. Returns a prefix of `directory` that has decided them alone.
    fn trace_sources<'a, 'd>(
        &'a self,
        directory: &'d str,
        pairs: &mut BTreeSet<Pair<'a>>,
        byte_count: &mut usize,
    ) -> Result<Option<&'d str>> {
        let (mut pending, mut known_paths) = (vec![directory.to_owned()], HashSet::new());
        let mut unused_length = Some(directory.len());
        while let Some(path) = pending.pop() {
            let unknown = list_directories(&path).find(|key| !self.directories.contains(*key));
            unused_length = unused_length.min(unknown.map(|key| path.len() - key.len() - 1));
            let entries =
                list_directories(&path).filter_map(|key| self.destinations.get_key_value(key));
            for (destination, Destination { sources, .. }) in entries {
                for source in sources.keys() {
                    let source_path = [source, &path[destination.len()..]].concat();
                    *byte_count += source_path.len();
                    if *byte_count > VISITED_BYTES_MAX {
                        return Err(ErrorCode::TooLarge.with_message(format!(
                            "nothing was saved, because directory={directory:?} has too many sources \
                             to map their denials; end needless mappings with `deltastore access \
                             remove-branch`"
                        )));
                    }
                    let inner =
                        list_directories(&source_path).filter(|key| key.len() > source.len());
                    let laters = inner.filter_map(|key| self.omitted.get_key_value(key));
                    pairs.extend(laters.map(|(later, _)| (&**destination, &**source, &**later)));
                    if source_path.len() > PATH_BYTES_MAX {
                        unused_length = None;
                    } else if known_paths.insert(source_path.clone()) {
                        pending.push(source_path);
                    }
                }
            }
        }
        Ok(unused_length.map(|length| &directory[..directory.len() - length]))
    }

    /// Returns what must precede a save into `directories`, which are folded and have a final `/`. A
    /// pending `Omission` counts too, since another node may have its second record.
    pub fn list_renewals(&self, directories: BTreeSet<&str>) -> Result<Vec<Renewal>> {
        let (mut pairs, mut byte_count, mut traced_prefix) = (BTreeSet::new(), 0, None);
        for directory in directories {
            if traced_prefix.is_none_or(|prefix| !directory.starts_with(prefix)) {
                traced_prefix = self.trace_sources(directory, &mut pairs, &mut byte_count)?;
            }
        }
        let create_renewal = |pair: Pair| {
            let (records, later_index) = self.find_older(pair)?;
            (records.confirmed_index < Some(later_index)).then(|| Renewal {
                mapping: records.mapping.clone(),
                later_destination: pair.2.into(),
            })
        };
        Ok(pairs.into_iter().filter_map(create_renewal).collect())
    }
}
