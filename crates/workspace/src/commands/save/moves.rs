//! Finds the files that another program has both moved and edited.
//!
//! A rename is history, and locks follow it. So similar content is not enough: the file must keep
//! its Unity GUID or its name, or the user must confirm it.

use std::collections::{BTreeMap, HashMap, HashSet};

use deltastore_client::{BaseTrial, Result};

use crate::commands::save::bases::get_regular_content;
use crate::commands::transfer::{META_SUFFIX, find_guid};
use crate::plan::WorkingFile;
use crate::plan::renames::{pair_by_name, pair_unique};
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::similarity::{Outline, find_similar_files};
use crate::state::file::Source;
use crate::workspace::Workspace;

/// A file without a GUID is the same file only if the delta is at most this share of it.
const DELTA_RATIO_MAX: f64 = 0.5;
const META_BYTES_MAX: u64 = 4 << 20;

/// Is given the old and the new path of each similar pair, and returns whether all are renames.
pub type ConfirmRenames = fn(&[(&str, &str)]) -> bool;

/// The deleted and the new files of a save that belong to no rename yet, by their indexes.
struct Moves<'a> {
    workspace: &'a Workspace,
    depot: &'a Depot<'a>,
    unsaved: &'a [WorkingFile],
    removed: BTreeMap<usize, Source>,
    added: BTreeMap<usize, deltastore_model::Content>,
    /// The source of each new file that was moved.
    sources: Vec<(usize, Source)>,
}

impl Moves<'_> {
    fn link_files(&mut self, old: usize, new: usize) {
        if self.added.contains_key(&new)
            && let Some(source) = self.removed.remove(&old)
        {
            self.added.remove(&new);
            self.sources.push((new, source));
        }
    }

    fn get_location(&self, index: usize) -> &str {
        self.unsaved[index].local.as_ref().map_or("", |local| &local.location)
    }

    async fn is_similar(&self, old: usize, new: usize) -> bool {
        let Ok(input) = self.workspace.files.create_upload_input(self.get_location(new)) else {
            return false;
        };
        let (hash, base) = (self.added[&new].hash, self.removed[&old].to_reference());
        let trial = BaseTrial { input, hash, base, base_input: None, ratio_max: DELTA_RATIO_MAX };
        self.depot.cluster.try_base(trial).await
    }

    /// Links the `.meta` files that have one GUID, and the files that those describe.
    async fn link_by_guid(&mut self) -> Result<()> {
        let (unsaved, prefix) = (self.unsaved, &self.workspace.prefix);
        let is_meta = |index: &usize| unsaved[*index].key.ends_with(META_SUFFIX);
        let read_guid = |index: usize| {
            find_guid(
                &self.workspace.files.read_file(self.get_location(index), META_BYTES_MAX).ok()?,
            )
        };
        let new_guids = Vec::from_iter(
            self.added.keys().copied().filter(is_meta).filter_map(|i| Some((i, read_guid(i)?))),
        );
        let old_metas = self.removed.iter().filter(|(index, version)| {
            !new_guids.is_empty() && is_meta(index) && version.content.size <= META_BYTES_MAX
        });
        let fetch_guid = async |(&index, version): (&usize, &Source)| {
            let bytes = self.depot.cluster.read_bytes(&version.to_reference()).await.ok();
            Ok(bytes.and_then(|bytes| Some((index, find_guid(&bytes)?))))
        };
        let old_guids = map_concurrently(old_metas, fetch_guid).await?.into_iter().flatten();
        let meta_pairs = pair_unique(old_guids, new_guids);
        let mut key_pairs = Vec::from_iter(
            meta_pairs.iter().map(|&(old, new)| (unsaved[old].key.clone(), &*unsaved[new].key)),
        );
        // An unedited `.meta` file is a rename already.
        key_pairs.extend((0..unsaved.len()).filter(is_meta).filter_map(|index| {
            let old_key = prefix.find_key(&unsaved[index].file.source.as_ref()?.path)?;
            read_guid(index).map(|_| (old_key, &*unsaved[index].key))
        }));
        let indexes: HashMap<_, _> = unsaved.iter().map(|working| &*working.key).zip(0..).collect();
        let find_asset = |key: &str| indexes.get(key.strip_suffix(META_SUFFIX)?).copied();
        let asset_pairs =
            key_pairs.iter().filter_map(|(old, new)| find_asset(old).zip(find_asset(new)));
        asset_pairs.chain(meta_pairs).for_each(|(old, new)| self.link_files(old, new));
        Ok(())
    }

    /// Links similar files of one name.
    async fn link_by_name(&mut self) -> Result<()> {
        let old = Vec::from_iter(self.removed.keys().copied());
        let pairs = pair_by_name(self.unsaved, &old, &Vec::from_iter(self.added.keys().copied()));
        let confirm = async |(old, new)| Ok(self.is_similar(old, new).await.then_some((old, new)));
        let confirmed = map_concurrently(pairs, confirm).await?;
        confirmed.into_iter().flatten().for_each(|(old, new)| self.link_files(old, new));
        Ok(())
    }

    /// Links the similar files of different names, if `confirm` agrees.
    async fn link_confirmed(&mut self, confirm: ConfirmRenames) {
        let sizes = self.removed.iter().map(|(&index, version)| (index, version.content.size));
        let sizes = sizes.chain(self.added.iter().map(|(&index, content)| (index, content.size)));
        let mut files = Vec::from_iter(
            sizes.map(|(index, size)| (index, Outline { key: &self.unsaved[index].key, size })),
        );
        files.sort_by_key(|(_, outline)| outline.key);
        let (indexes, outlines): (Vec<usize>, Vec<_>) = files.into_iter().unzip();
        let is_removed = Vec::from_iter(indexes.iter().map(|i| self.removed.contains_key(i)));
        let targets = Vec::from_iter((0..indexes.len()).filter(|&index| !is_removed[index]));
        let is_similar =
            async |new: usize, old: usize| self.is_similar(indexes[old], indexes[new]).await;
        let found =
            find_similar_files(&outlines, &targets, |_, old| is_removed[old], is_similar).await;
        let mut pairs =
            Vec::from_iter(found.into_iter().map(|(new, old)| (indexes[old], indexes[new])));
        let mut used = HashSet::new();
        pairs.retain(|&(old, _)| used.insert(old));
        let describe_pair =
            |&(old, new): &(usize, usize)| (&*self.unsaved[old].file.path, self.get_location(new));
        if !pairs.is_empty() && confirm(&Vec::from_iter(pairs.iter().map(describe_pair))) {
            pairs.into_iter().for_each(|(old, new)| self.link_files(old, new));
        }
    }
}

/// Makes each new file of `unsaved` that is an edit of a deleted one a rename of it.
pub async fn detect_edited_renames(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &mut [WorkingFile],
    confirm: Option<ConfirmRenames>,
) -> Result<()> {
    let sources = unsaved.iter().filter_map(|working| working.file.source.as_ref());
    let moved_ids: HashSet<_> = sources.map(|source| source.id).collect();
    let (mut removed, mut added) = (BTreeMap::new(), BTreeMap::new());
    for (index, working @ WorkingFile { file, local, .. }) in unsaved.iter().enumerate() {
        if local.is_none() && get_regular_content(file.get_base_value()).is_some() {
            let version = workspace.prefix.create_source(&file.path, file.base)?;
            removed.extend(version.filter(|v| !moved_ids.contains(&v.id)).map(|v| (index, v)));
        } else if working.is_new() && file.source.is_none() {
            added.extend(get_regular_content(working.get_value()).map(|content| (index, content)));
        }
    }
    if removed.is_empty() || added.is_empty() {
        return Ok(());
    }
    let mut moves = Moves { workspace, depot, unsaved, removed, added, sources: Vec::new() };
    moves.link_by_guid().await?;
    moves.link_by_name().await?;
    if let Some(confirm) = confirm {
        moves.link_confirmed(confirm).await;
    }
    for (index, source) in moves.sources {
        unsaved[index].file.source = Some(source);
    }
    Ok(())
}
