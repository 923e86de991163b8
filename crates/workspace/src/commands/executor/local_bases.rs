//! Finds the files from which new files can be made without downloading them whole: working files,
//! or other new files of the same command. A wrong guess only costs the whole download.

use std::collections::HashMap;

use deltastore_client::{LocalBase, VersionReference};
use deltastore_model::Content;
use rayon::prelude::*;

use crate::commands::save::bases::get_regular_content;
use crate::plan::Write;
use crate::similarity::get_file_type;
use crate::workspace::Workspace;

/// A smaller file is downloaded in less time than it would wait for another.
const DEFERRED_BYTES_MIN: u64 = 64 << 10;

/// The result of `StorageKey::get_suffix`.
type KeySuffix = [u8; 6];

pub enum DownloadBase {
    Local(LocalBase),
    /// The file that the write with this index adds. That is downloaded in an earlier round.
    Addition {
        write_index: usize,
        round: u32,
    },
}

struct Addition<'a> {
    write_index: usize,
    key: &'a str,
    version: VersionReference,
}

impl Addition<'_> {
    /// Returns whether the version has taken its storage key from another file.
    fn is_derived(&self) -> bool {
        self.version.storage_key.get_slot() != self.version.path.compute_storage_key().get_slot()
    }

    /// Orders the files that could be its base.
    fn rate_similarity(&self, other_key: &str) -> (bool, usize) {
        let shared = other_key.bytes().zip(self.key.bytes()).take_while(|(a, b)| a == b);
        (get_file_type(other_key) == get_file_type(self.key), shared.count())
    }
}

/// Returns the additions that share each storage key, if one of them has taken it from another file.
fn group_additions<'a>(
    workspace: &Workspace,
    writes: &'a [Write],
) -> HashMap<KeySuffix, Vec<Addition<'a>>> {
    let find_addition = |(write_index, write): (usize, &'a Write)| {
        let is_addition = write.local.is_none() && write.renamed_from.is_none();
        let size = get_regular_content(write.value).filter(|_| is_addition)?.size;
        let version = write.find_version(&workspace.prefix).ok()??;
        let addition = Addition { write_index, key: &write.key, version };
        (size >= DEFERRED_BYTES_MIN || addition.is_derived()).then_some(addition)
    };
    let mut groups = HashMap::<_, Vec<_>>::new();
    for addition in writes.iter().enumerate().filter_map(find_addition) {
        groups.entry(addition.version.storage_key.get_suffix()).or_default().push(addition);
    }
    groups.retain(|_, additions| additions.iter().any(Addition::is_derived));
    groups
}

/// The working files that can be bases, as indexes in the state.
struct Relatives<'a> {
    workspace: &'a Workspace,
    written: HashMap<&'a str, &'a Write>,
    by_suffix: HashMap<KeySuffix, Vec<usize>>,
    by_content: HashMap<Content, usize>,
}

impl<'a> Relatives<'a> {
    fn new(
        workspace: &'a Workspace,
        writes: &'a [Write],
        is_selected: impl Fn(&KeySuffix) -> bool + Sync,
    ) -> Self {
        let state = &workspace.state;
        let describe_file = |index| {
            let base = state.get_base(index).ok()?.1?;
            let (suffix, content) =
                (base.storage_key.get_suffix(), get_regular_content(base.value)?);
            is_selected(&suffix).then_some((index, suffix, content))
        };
        let files: Vec<_> =
            state.find_range("").into_par_iter().filter_map(describe_file).collect();
        let written = writes.iter().map(|write| (&*write.key, write)).collect();
        let (by_suffix, by_content) = Default::default();
        let mut relatives = Self { workspace, written, by_suffix, by_content };
        for (index, suffix, content) in files {
            if relatives.is_kept(index) {
                relatives.by_suffix.entry(suffix).or_default().push(index);
                relatives.by_content.insert(content, index);
            }
        }
        relatives
    }

    /// A file that gets another version may still be read first.
    fn is_kept(&self, index: usize) -> bool {
        let write = self.written.get(self.workspace.state.get_key(index));
        write.is_none_or(|write| write.value.is_some() && write.local.is_some())
    }

    /// Returns the file with the storage key of `addition` that has the most similar path.
    fn find_nearest(&self, addition: &Addition) -> Option<usize> {
        let state = &self.workspace.state;
        let indexes = self.by_suffix.get(&addition.version.storage_key.get_suffix())?;
        let (earlier, later) =
            indexes.split_at(indexes.partition_point(|&i| state.get_key(i) < addition.key));
        let neighbors = [later.first(), earlier.last()].into_iter().flatten().copied();
        neighbors.max_by_key(|&index| addition.rate_similarity(state.get_key(index)))
    }

    /// Returns the file before `addition`, if it has the same type. The state may have its storage
    /// key as an earlier release or another token showed it.
    fn find_predecessor(&self, addition: &Addition) -> Option<usize> {
        let state = &self.workspace.state;
        let index = state.find_range(addition.key).start.checked_sub(1)?;
        let has_type = addition.rate_similarity(state.get_key(index)).0;
        (has_type && self.is_kept(index)).then_some(index)
    }

    fn create_base(&self, index: usize) -> Option<DownloadBase> {
        let (path, base) = self.workspace.state.get_base(index).ok()?;
        get_regular_content(base?.value)?;
        let version = self.workspace.prefix.create_reference(path, base).ok()??;
        Some(DownloadBase::Local(LocalBase { file: self.workspace.files.get_path(path), version }))
    }

    /// Returns the bases of `additions`, which share a storage key.
    fn choose_bases(&self, mut additions: Vec<Addition>) -> Vec<(usize, DownloadBase)> {
        additions.sort_by_key(|addition| addition.key);
        let (mut bases, mut equal) = (Vec::new(), HashMap::new());
        // The additions of distinct contents that may wait for another, each with its round.
        let mut sequence = Vec::<(&Addition, u32)>::new();
        for addition in &additions {
            let content = addition.version.content;
            let defer = |&(base, round): &(&Addition, u32)| DownloadBase::Addition {
                write_index: base.write_index,
                round: round + 1,
            };
            let equal_base = self.by_content.get(&content).and_then(|&i| self.create_base(i));
            if let Some(base) = equal_base.or_else(|| equal.get(&content).map(defer)) {
                bases.push((addition.write_index, base));
                continue;
            }
            let is_large = content.size >= DEFERRED_BYTES_MIN;
            // As in a Fenwick tree, n files take log2(n) rounds, and most bases are near.
            let earlier = sequence.get(sequence.len() & sequence.len().wrapping_sub(1));
            let nearest = self.find_nearest(addition);
            let is_nearer = |(base, _): &&(&Addition, u32)| {
                let rate = |index| addition.rate_similarity(self.workspace.state.get_key(index));
                is_large && Some(addition.rate_similarity(base.key)) >= nearest.map(rate)
            };
            let base = earlier
                .filter(is_nearer)
                .map(defer)
                .or_else(|| self.create_base(nearest.or_else(|| self.find_predecessor(addition))?));
            if is_large {
                let round = base.as_ref().map_or(0, DownloadBase::get_round);
                sequence.push((addition, round));
                equal.insert(content, (addition, round));
            }
            bases.extend(base.map(|base| (addition.write_index, base)));
        }
        bases
    }
}

impl DownloadBase {
    pub fn get_round(&self) -> u32 {
        match self {
            Self::Local(_) => 0,
            Self::Addition { round, .. } => *round,
        }
    }
}

/// Returns, by the index of a write that adds a file, a file with its content or else one that it is
/// probably stored against.
pub fn find_download_bases(
    workspace: &Workspace,
    writes: &[Write],
) -> HashMap<usize, DownloadBase> {
    let groups = group_additions(workspace, writes);
    if groups.is_empty() {
        return HashMap::new();
    }
    let relatives = Relatives::new(workspace, writes, |suffix| groups.contains_key(suffix));
    groups.into_values().flat_map(|additions| relatives.choose_bases(additions)).collect()
}
