//! Finds the files from which new files can be made without downloading them whole: working files,
//! or other new files of the same command. A wrong guess only costs the whole download.

use std::collections::HashMap;

use deltastore_client::{LocalBase, VersionReference};
use deltastore_model::Content;

use crate::batches::map_batch;
use crate::commands::save::bases::get_regular_content;
use crate::plan::Write;
use crate::similarity::get_file_type;
use crate::state::file::FileSummary;
use crate::state::records::FileRecord;
use crate::workspace::Workspace;

/// A smaller file is downloaded in less time than it would wait for another.
const DEFERRED_BYTES_MIN: u64 = 64 << 10;

/// A base that is too small for the state's index is searched in this many pages around an addition.
const NEARBY_PAGE_COUNT: usize = 128;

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
    let prefix = &workspace.prefix;
    let find_addition = |(write_index, write): (usize, &'a Write)| {
        let is_addition = write.local.is_none() && write.renamed_from.is_none();
        let size = get_regular_content(write.value).filter(|_| is_addition)?.size;
        let version = write.find_version(prefix).ok()??;
        let addition = Addition { write_index, key: &write.key, version };
        (size >= DEFERRED_BYTES_MIN || addition.is_derived()).then_some(addition)
    };
    let mut groups = HashMap::<_, Vec<_>>::new();
    for addition in map_batch(writes.iter().enumerate(), find_addition).into_iter().flatten() {
        groups.entry(addition.version.storage_key.get_suffix()).or_default().push(addition);
    }
    groups.retain(|_, additions| additions.iter().any(Addition::is_derived));
    groups
}

/// The working files that can be bases.
struct Relatives<'a> {
    workspace: &'a Workspace,
    written: HashMap<&'a str, &'a Write>,
    /// Each list is in key order.
    by_suffix: HashMap<KeySuffix, Vec<FileRecord<'a>>>,
    by_content: HashMap<Content, FileRecord<'a>>,
}

impl<'a> Relatives<'a> {
    /// A record that cannot be read is no base.
    fn new(
        workspace: &'a Workspace,
        writes: &'a [Write],
        groups: &HashMap<KeySuffix, Vec<Addition>>,
    ) -> Self {
        let state = &workspace.state;
        let written = writes.iter().map(|write| (&*write.key, write)).collect();
        let (by_suffix, by_content) = Default::default();
        let mut relatives = Self { workspace, written, by_suffix, by_content };
        let keys = groups.values().flatten().map(|addition| addition.key).collect();
        let nearby = state.iterate_nearby(keys, NEARBY_PAGE_COUNT).into_iter().flatten();
        let indexed = groups.keys().flat_map(|suffix| state.iterate_key_suffix(suffix));
        let describe_file = |record: FileRecord<'a>| {
            let base = record.get_base().ok()?.1?;
            let (suffix, content) =
                (base.storage_key.get_suffix(), get_regular_content(base.value)?);
            (groups.contains_key(&suffix) && relatives.is_kept(&record))
                .then_some((record, suffix, content))
        };
        let mut files = Vec::from_iter(nearby.chain(indexed).flatten().filter_map(describe_file));
        files.sort_by(|left, right| left.0.compare_key(right.0.get_key()));
        for (record, suffix, content) in files {
            relatives.by_suffix.entry(suffix).or_default().push(record.clone());
            relatives.by_content.insert(content, record);
        }
        relatives
    }

    /// A file that gets another version may still be read first.
    fn is_kept(&self, record: &FileRecord) -> bool {
        let write = self.written.get(record.get_key());
        write.is_none_or(|write| write.value.is_some() && write.local.is_some())
    }

    /// Returns the file with the storage key of `addition` that has the most similar path.
    fn find_nearest(&self, addition: &Addition) -> Option<&FileRecord<'a>> {
        let records = self.by_suffix.get(&addition.version.storage_key.get_suffix())?;
        let (earlier, later) =
            records.split_at(records.partition_point(|record| record.get_key() < addition.key));
        let neighbors = [later.first(), earlier.last()].into_iter().flatten();
        neighbors.max_by_key(|record| addition.rate_similarity(record.get_key()))
    }

    /// Returns the file before `addition`, if it has the same type. The state may have its storage
    /// key as an earlier release or another token showed it.
    fn find_predecessor(&self, addition: &Addition) -> Option<FileRecord<'a>> {
        let record = self.workspace.state.find_previous_record(addition.key).ok()??;
        (addition.rate_similarity(record.get_key()).0 && self.is_kept(&record)).then_some(record)
    }

    fn create_base(&self, record: &FileRecord) -> Option<DownloadBase> {
        let (FileSummary { path, .. }, base) = record.get_base().ok()?;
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
            let equal_base =
                self.by_content.get(&content).and_then(|record| self.create_base(record));
            if let Some(base) = equal_base.or_else(|| equal.get(&content).map(defer)) {
                bases.push((addition.write_index, base));
                continue;
            }
            let is_large = content.size >= DEFERRED_BYTES_MIN;
            // As in a Fenwick tree, n files take log2(n) rounds, and most bases are near.
            let earlier = sequence.get(sequence.len() & sequence.len().wrapping_sub(1));
            let nearest = self.find_nearest(addition);
            let is_nearer = |(base, _): &&(&Addition, u32)| {
                let rate = |record: &FileRecord| addition.rate_similarity(record.get_key());
                is_large && Some(addition.rate_similarity(base.key)) >= nearest.map(rate)
            };
            let base = earlier.filter(is_nearer).map(defer).or_else(|| {
                self.create_base(&nearest.cloned().or_else(|| self.find_predecessor(addition))?)
            });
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
    let relatives = Relatives::new(workspace, writes, &groups);
    groups.into_values().flat_map(|additions| relatives.choose_bases(additions)).collect()
}
