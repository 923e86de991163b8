//! Chooses the content that each new file of a change is stored against: an equal or similar file of
//! the workspace, or of the change itself. The choice shows in no history.

use std::collections::{BTreeMap, HashMap, HashSet};

use deltastore_client::{BaseTrial, Error, Result, VersionReference};
use deltastore_model::{Content, ErrorCode, StorageKey, fold_path};

use crate::remote::depot::Depot;
use crate::similarity::{Outline, find_similar_files, get_file_type};
use crate::state::State;
use crate::state::file::{FileMode, FileSummary, FileValue};
use crate::state::indexes::INDEXED_BYTES_MIN;
use crate::state::pending::PendingEntry;
use crate::state::records::FileRecord;
use crate::workspace::Workspace;

/// A smaller file takes only an equal one as its base.
const SIMILAR_BYTES_MIN: u64 = 4 << 10;
/// A base must shorten the compressed file to this share.
const DELTA_RATIO_MAX: f64 = 0.75;
/// One node of each site holds all of a storage key. Once the workspace's files under a key have
/// this size, a new file starts its own.
const STORAGE_KEY_BYTES_MAX: u64 = 16 << 30;
/// A smaller file counts as this size, which also bounds the number of files under a key.
const COUNTED_BYTES_MIN: u64 = 2 << 20;
/// The longest sequence of bases within one change. Each costs a round trip between sites.
const UNSAVED_DEPTH_MAX: usize = 8;
/// A base that is too small for the state's index is searched in this many pages around a new file,
/// and in `PAGE_COUNT_PER_FILE` more for each new file of the change.
const NEARBY_PAGE_COUNT: usize = 128;
const PAGE_COUNT_PER_FILE: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The version of the file with this index in `Search::records`.
    State(usize),
    /// The content of the entry with this index.
    Entry(usize),
}

#[derive(Clone, Copy)]
struct KnownFile<'a> {
    key: &'a str,
    content: Content,
    origin: Origin,
}

/// Returns the content of a file that can have or be a base.
pub fn get_regular_content(value: Option<FileValue>) -> Option<Content> {
    let value = value.filter(|value| value.mode != FileMode::SymbolicLink)?;
    Some(value.content).filter(|content| content.size > 0)
}

/// Returns the versions near the new files of `entries`, and the large ones with a similar size, in
/// key order.
fn list_related_records<'a>(
    state: &'a State,
    entries: &[PendingEntry],
    keys: &[String],
) -> Result<Vec<FileRecord<'a>>> {
    let new_entries = entries.iter().zip(keys).filter(|(entry, _)| entry.origin.is_none());
    let (keys, contents): (Vec<_>, HashSet<_>) = new_entries
        .filter_map(|(entry, key)| Some((key.as_str(), get_regular_content(entry.value)?)))
        .unzip();
    let large_keys = entries.iter().filter(|entry| {
        entry.origin.is_none() && entry.value.is_some_and(|v| v.content.size >= SIMILAR_BYTES_MIN)
    });
    let large_keys = Vec::from_iter(large_keys.map(|entry| fold_path(&entry.path)));
    let types: HashSet<_> = large_keys.iter().map(|key| get_file_type(key)).collect();
    let mut records = BTreeMap::new();
    let mut add_record = |record: Result<FileRecord<'a>>| {
        let record = record?;
        let content = get_regular_content(record.get_base()?.1.and_then(|base| base.value));
        let has_type = || types.contains(get_file_type(record.get_key()));
        if content
            .is_some_and(|c| contents.contains(&c) || c.size >= SIMILAR_BYTES_MIN && has_type())
        {
            records.insert(record.get_key().to_owned(), record);
        }
        Ok::<_, Error>(())
    };
    let page_count = NEARBY_PAGE_COUNT + PAGE_COUNT_PER_FILE * keys.len();
    state.iterate_nearby(keys, page_count)?.try_for_each(&mut add_record)?;
    for &content in contents.iter().filter(|content| content.size >= INDEXED_BYTES_MIN) {
        state.iterate_similar_sizes(content)?.try_for_each(&mut add_record)?;
    }
    Ok(records.into_values().collect())
}

struct Search<'a> {
    workspace: &'a Workspace,
    entries: &'a [PendingEntry],
    records: &'a [FileRecord<'a>],
    /// In order of their keys.
    files: Vec<KnownFile<'a>>,
}

impl<'a> Search<'a> {
    fn new(
        workspace: &'a Workspace,
        entries: &'a [PendingEntry],
        keys: &'a [String],
        records: &'a [FileRecord<'a>],
    ) -> Self {
        let describe_entry = |(index, entry): (usize, &PendingEntry)| {
            let content = get_regular_content(entry.value)?;
            Some(KnownFile { key: &keys[index], content, origin: Origin::Entry(index) })
        };
        let describe_version = |(index, record): (usize, &'a FileRecord)| {
            let content = get_regular_content(record.get_base().ok()?.1?.value)?;
            Some(KnownFile { key: record.get_key(), content, origin: Origin::State(index) })
        };
        let mut files = Vec::from_iter(entries.iter().enumerate().filter_map(describe_entry));
        files.extend(records.iter().enumerate().filter_map(describe_version));
        files.sort_by_key(|file| file.key);
        Self { workspace, entries, records, files }
    }

    fn is_new(&self, file: &KnownFile) -> bool {
        matches!(file.origin, Origin::Entry(index) if self.entries[index].origin.is_none())
    }

    /// Returns whether `files[index]` is the version that an entry replaces. That precedes it.
    fn is_replaced(&self, index: usize) -> bool {
        index > 0 && self.files[index - 1].key == self.files[index].key
    }

    /// Returns the working file of `file`, and a reference to its content.
    fn resolve_file(&self, file: &KnownFile) -> Result<(&'a str, VersionReference)> {
        let prefix = &self.workspace.prefix;
        match file.origin {
            Origin::State(index) => {
                let (FileSummary { path, .. }, base) = self.records[index].get_base()?;
                Ok((path, prefix.create_reference(path, base)?.expect("the version has content")))
            }
            Origin::Entry(index) => {
                let entry = &self.entries[index];
                let location = entry.local.as_ref().map_or(&entry.path, |local| &local.location);
                let path = prefix.get_server_path(&entry.path)?;
                Ok((location, refer_to_entry(path, file.content, entry.origin.as_ref())))
            }
        }
    }

    async fn is_similar(&self, depot: &Depot<'_>, target: usize, base: usize) -> Result<bool> {
        let (files, target) = (&self.workspace.files, &self.files[target]);
        let (base_location, base) = self.resolve_file(&self.files[base])?;
        let trial = BaseTrial {
            input: files.create_upload_input(self.resolve_file(target)?.0)?,
            hash: target.content.hash,
            base,
            base_input: files.create_upload_input(base_location).ok(),
            ratio_max: DELTA_RATIO_MAX,
        };
        Ok(depot.cluster.try_base(trial).await)
    }

    /// Returns, by content, the files that have it and need no base, for the contents of `targets`.
    fn index_equal_files(&self, targets: &[usize]) -> HashMap<Content, Vec<usize>> {
        let mut equal: HashMap<_, _> =
            targets.iter().map(|&target| (self.files[target].content, Vec::new())).collect();
        let is_equal = |file: &KnownFile| equal.contains_key(&file.content) && !self.is_new(file);
        let indexes = (0..self.files.len()).filter(|&i| is_equal(&self.files[i]));
        for index in indexes.collect::<Vec<_>>() {
            equal.entry(self.files[index].content).or_default().push(index);
        }
        equal
    }

    /// Returns the index of a similar file for some of `targets`. A new one precedes its dependants.
    async fn find_similar(&self, depot: &Depot<'_>, targets: &[usize]) -> HashMap<usize, usize> {
        let outline_file =
            |file: &KnownFile<'a>| Outline { key: file.key, size: file.content.size };
        let outlines = Vec::from_iter(self.files.iter().map(outline_file));
        let is_allowed = |target, base| {
            !self.is_replaced(base) && (base < target || !self.is_new(&self.files[base]))
        };
        let is_similar =
            async |target, base| self.is_similar(depot, target, base).await.unwrap_or(false);
        find_similar_files(&outlines, targets, is_allowed, is_similar).await.into_iter().collect()
    }
}

/// Returns a reference to `content`, which an entry gives `path` on top of `origin`.
fn refer_to_entry(
    path: deltastore_model::FilePath,
    content: Content,
    origin: Option<&VersionReference>,
) -> VersionReference {
    match origin {
        Some(origin) if origin.content == content => origin.clone(),
        _ => {
            let key =
                origin.map_or_else(|| path.compute_storage_key(), |origin| origin.storage_key);
            VersionReference::for_entry(path, content, key)
        }
    }
}

/// The counted size of the workspace's files under each storage key.
struct KeySizes(HashMap<StorageKey, u64>);

impl KeySizes {
    /// Counts the large files, and the small ones near `file_keys`.
    fn measure(state: &State, keys: HashSet<StorageKey>, file_keys: Vec<&str>) -> Result<Self> {
        let suffixes = HashSet::<_>::from_iter(keys.iter().map(|key| key.get_suffix()));
        let indexed = suffixes.iter().flat_map(|suffix| state.iterate_key_suffix(suffix));
        let (mut sizes, mut counted) = (Self(HashMap::new()), HashSet::new());
        for record in state.iterate_nearby(file_keys, NEARBY_PAGE_COUNT)?.chain(indexed) {
            let record = record?;
            if let Some(base) = record.get_base()?.1.filter(|base| keys.contains(&base.storage_key))
                && counted.insert(record.get_key().to_owned())
            {
                sizes.add_file(base.storage_key, base.value.map_or(0, |value| value.content.size));
            }
        }
        Ok(sizes)
    }

    fn add_file(&mut self, key: StorageKey, size: u64) {
        *self.0.entry(key).or_default() += size.max(COUNTED_BYTES_MIN);
    }

    fn has_room(&self, key: StorageKey) -> bool {
        self.0.get(&key).is_none_or(|&size| size < STORAGE_KEY_BYTES_MAX)
    }
}

/// A content that a new file can be stored against.
#[derive(Clone)]
struct Choice {
    reference: VersionReference,
    /// The uploads of this change that must be stored in turn, up to this one.
    depth: usize,
    /// The first base of that sequence.
    root: Option<Box<Choice>>,
}

/// Returns the base of each new entry that has one, by the index of the entry.
async fn find_bases(
    workspace: &Workspace,
    depot: &Depot<'_>,
    entries: &[PendingEntry],
) -> Result<Vec<(usize, VersionReference)>> {
    let keys = entries.iter().map(|entry| fold_path(&entry.path)).collect::<Vec<_>>();
    let records = list_related_records(&workspace.state, entries, &keys)?;
    let search = Search::new(workspace, entries, &keys, &records);
    let files = &search.files;
    let mut targets =
        Vec::from_iter((0..files.len()).filter(|&index| search.is_new(&files[index])));
    let (mut equal, mut seen) = (search.index_equal_files(&targets), HashSet::new());
    let (mut unequal, mut repeated) = (targets.clone(), HashSet::new());
    unequal.retain(|&target| {
        let content = files[target].content;
        let is_first = equal[&content].is_empty() && seen.insert(content);
        repeated.extend((!is_first).then_some(content));
        is_first && content.size >= SIMILAR_BYTES_MIN
    });
    let similar = search.find_similar(depot, &unequal).await;

    let mut choices = HashMap::new();
    for &index in equal.values().flatten().chain(similar.values()) {
        let reference = search.resolve_file(&files[index])?.1;
        let depth = usize::from(reference.is_entry());
        choices.insert(index, Choice { reference, depth, root: None });
    }
    let used_keys: HashSet<_> = choices.values().map(|base| base.reference.storage_key).collect();
    let base_keys = choices.keys().map(|&index| files[index].key).collect();
    let mut sizes = KeySizes::measure(&workspace.state, used_keys, base_keys)?;
    // Most new files neither have nor are a base.
    targets.retain(|target| {
        similar.contains_key(target)
            || choices.contains_key(target)
            || repeated.contains(&files[*target].content)
    });
    let mut bases = Vec::new();
    for target in targets {
        let KnownFile { content, origin: Origin::Entry(index), .. } = files[target] else {
            continue;
        };
        let equal = equal.get_mut(&content).expect("every target is indexed");
        let has_room = |base: &usize| sizes.has_room(choices[base].reference.storage_key);
        while equal.pop_if(|base| !has_room(base)).is_some() {}
        let base = equal.last().copied().or(similar.get(&target).copied().filter(has_room));
        let base = base.map(|base| match &choices[&base] {
            Choice { reference, depth: UNSAVED_DEPTH_MAX.., root: Some(root) }
                if reference.content != content =>
            {
                (**root).clone()
            }
            base => base.clone(),
        });
        let choice = match &base {
            Some(base) if base.reference.content == content => base.clone(),
            _ => {
                equal.push(target);
                let path = workspace.prefix.get_server_path(&entries[index].path)?;
                Choice {
                    reference: refer_to_entry(path, content, base.as_ref().map(|b| &b.reference)),
                    depth: base.as_ref().map_or(0, |base| base.depth) + 1,
                    root: base.clone().map(|base| base.root.clone().unwrap_or(base.into())),
                }
            }
        };
        sizes.add_file(choice.reference.storage_key, content.size);
        choices.insert(target, choice);
        bases.extend(base.map(|base| (index, base.reference)));
    }
    Ok(bases)
}

/// Returns `entries` with a base for some of the new files, or `None` if it finds no base.
async fn choose_bases(
    workspace: &Workspace,
    depot: &Depot<'_>,
    entries: &[PendingEntry],
) -> Result<Option<Vec<PendingEntry>>> {
    let is_new = |entry: &PendingEntry| entry.origin.is_none() && entry.value.is_some();
    if !entries.iter().any(is_new) {
        return Ok(None);
    }
    let bases = find_bases(workspace, depot, entries).await?;
    Ok((!bases.is_empty()).then(|| {
        let mut entries = entries.to_vec();
        bases.into_iter().for_each(|(index, base)| entries[index].origin = Some(base));
        entries
    }))
}

/// Submits `entries` with bases. A guess never fails a save: its base may be purged, lost, no longer
/// readable, or under a full storage key.
pub async fn submit_with_bases(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    entries: Vec<PendingEntry>,
    submit: &mut impl AsyncFnMut(&mut Workspace, Vec<PendingEntry>) -> Result<()>,
) -> Result<()> {
    use ErrorCode::{Forbidden, NotFound, Purged, TooLarge};
    let Some(mut with_bases) = choose_bases(workspace, depot, &entries).await? else {
        return submit(workspace, entries).await;
    };
    let mut result = submit(workspace, with_bases.clone()).await;
    let get_code = |result: &Result<()>| result.as_ref().err().and_then(|error| error.get_code());
    if let Some(Purged | TooLarge) = get_code(&result) {
        for (entry, planned) in with_bases.iter_mut().zip(&entries) {
            let content = entry.value.map(|value| value.content);
            let equal = entry.origin.take().filter(|b| !b.is_entry() && Some(b.content) == content);
            entry.origin = planned.origin.clone().or(equal);
        }
        result = submit(workspace, with_bases).await;
    }
    match get_code(&result) {
        Some(NotFound | Forbidden | Purged) => submit(workspace, entries).await,
        _ => result,
    }
}
