//! Finding each file in the three trees of a merge of branches.
//!
//! File ids decide nearly always. The later rules are for copied branches, for a file that both sides
//! have added, and for histories without origins. Between imported lines, paths and equal contents decide
//! first, as in git, and an id carries no edit to a file that the contents put in doubt.

use std::collections::HashMap;
use std::hash::Hash;

use deltastore_client::Result;
use deltastore_model::FileId;

use crate::commands::branch_merge::trees::PartialTree;
use crate::commands::merge::read_saved_text;
use crate::plan::merge::sides::SavedFile;
use crate::plan::renames::pair_unique;
use crate::plan::text::{are_similar_texts, count_different_lines};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;

/// One file in the base, in ours and in theirs.
pub type Triple = [Option<SavedFile>; 3];

/// Returns whether `files` are similar, or `None` unless both are text.
async fn compare_texts(depot: &Depot<'_>, files: [&SavedFile; 2]) -> Result<Option<bool>> {
    let (left, right) =
        futures::try_join!(read_saved_text(depot, files[0]), read_saved_text(depot, files[1]))?;
    Ok(left.zip(right).map(|(left, right)| are_similar_texts(&left, &right)))
}

/// The files of two trees that are known to be the same.
struct Pairs<'a> {
    files: [&'a [SavedFile]; 2],
    /// For each tree, the indexes that have no partner yet.
    unpaired: [Vec<usize>; 2],
    /// From the index in the first tree to that in the second.
    partners: HashMap<usize, usize>,
}

impl<'a> Pairs<'a> {
    fn new(files: [&'a [SavedFile]; 2], unpaired: [Vec<usize>; 2]) -> Self {
        Self { files, unpaired, partners: HashMap::new() }
    }

    fn is_complete(&self) -> bool {
        self.unpaired.iter().any(Vec::is_empty)
    }

    fn list_unpaired(&self, side: usize) -> impl Iterator<Item = (usize, &'a SavedFile)> {
        let files = self.files[side];
        self.unpaired[side].iter().map(move |&index| (index, &files[index]))
    }

    fn find_partner(&self, index: usize) -> Option<&'a SavedFile> {
        self.partners.get(&index).map(|&partner| &self.files[1][partner])
    }

    /// Returns the unpaired files that alone have their description.
    fn find_pairs<T: Eq + Hash>(
        &self,
        describe: impl Fn(&'a SavedFile) -> Option<T>,
    ) -> Vec<(usize, usize)> {
        let [left, right] = [0, 1].map(|side| {
            self.list_unpaired(side).filter_map(|(index, file)| Some((index, describe(file)?)))
        });
        pair_unique(left, right)
    }

    fn add_pairs(&mut self, pairs: Vec<(usize, usize)>) {
        let (mut left, mut right): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
        for (unpaired, paired) in self.unpaired.iter_mut().zip([&mut left, &mut right]) {
            paired.sort_unstable();
            unpaired.retain(|index| paired.binary_search(index).is_err());
        }
        self.partners.extend(pairs);
    }

    fn pair_by_path(&mut self) {
        self.add_pairs(self.find_pairs(|file| Some(file.get_key())));
    }

    fn pair_by_content(&mut self) {
        self.add_pairs(self.find_pairs(|file| Some(file.value.content).filter(|c| c.size > 0)));
    }

    /// An id that has several paths in a tree keeps those that both have.
    fn pair_by_id(&mut self, find_id: impl Fn(&SavedFile) -> Option<FileId>) {
        self.add_pairs(self.find_pairs(|file| Some((find_id(file)?, file.get_key()))));
        self.add_pairs(self.find_pairs(find_id));
    }

    async fn pair_by_identity(&mut self, roots: &FileRoots<'_>) -> Result<()> {
        self.pair_by_id(|file| file.source.file_id);
        if self.is_complete() {
            return Ok(());
        }
        let unpaired = self.list_unpaired(0).chain(self.list_unpaired(1));
        let find_root = async |(_, file): (_, &SavedFile)| {
            Ok((file.source.id, roots.find_saved_root(file).await?))
        };
        let found = HashMap::<_, _>::from_iter(map_concurrently(unpaired, find_root).await?);
        self.pair_by_id(|file| found[&file.source.id]);
        Ok(())
    }

    /// Returns the files of the base, the first tree, that have one path with a file of another id. That
    /// is an edit as far as the `other` side's changes must be merged with it, and else a replacement.
    async fn find_edits(&self, depot: &Depot<'_>, other: &Self) -> Result<Vec<(usize, usize)>> {
        let confirm_pair = async |(index, partner): (usize, usize)| {
            let (base, side) = (&self.files[0][index], &self.files[1][partner]);
            let other = other.find_partner(index);
            // Against a deletion, a rewrite cannot be told from a replacement, so the user decides.
            let is_edit = if base.value == side.value || other.is_none() {
                true
            } else if other.is_some_and(|other| other.to_entry() == base.to_entry()) {
                false
            } else {
                // A rename would move any binary file without a conflict.
                let has_same_path = other.is_some_and(|other| other.get_key() == base.get_key());
                compare_texts(depot, [base, side]).await?.unwrap_or(has_same_path)
            };
            Ok(is_edit.then_some((index, partner)))
        };
        let pairs = self.find_pairs(|file| Some(file.get_key()));
        Ok(map_concurrently(pairs, confirm_pair).await?.into_iter().flatten().collect())
    }

    /// Pairs the files that `side`, the second tree, has renamed under an id of its own. A deletion has
    /// the id of the file that it ends. Only `accepts_binary` pairs an edited file that is no text.
    async fn pair_renames(
        &mut self,
        depot: &Depot<'_>,
        side: &PartialTree<'_>,
        accepts_binary: bool,
    ) -> Result<()> {
        let Some(tree) = side.tree.filter(|_| !self.is_complete()) else { return Ok(()) };
        let prefix = Prefix::parse(&tree.prefix)?;
        let (indexes, paths): (Vec<_>, Vec<_>) = (self.list_unpaired(0))
            .filter_map(|(index, file)| Some((index, prefix.get_key_path(file.get_key()).ok()?)))
            .unzip();
        let files = indexes.into_iter().zip(depot.cluster.get_tree_files(tree, &paths).await?);
        let deleted = files.filter_map(|(index, file)| {
            file.heads.last().filter(|head| head.deleted).map(|head| (index, Some(head.file_id)))
        });
        let added = self.list_unpaired(1).map(|(index, file)| (index, file.source.file_id));
        let confirm_pair = async |(index, partner): (usize, usize)| {
            // That file may have only reused the path.
            let is_similar = compare_texts(depot, [&self.files[0][index], &self.files[1][partner]]);
            Ok(is_similar.await?.unwrap_or(accepts_binary).then_some((index, partner)))
        };
        let pairs = map_concurrently(pair_unique(deleted, added), confirm_pair).await?;
        self.add_pairs(pairs.into_iter().flatten().collect());
        self.pair_by_content();
        Ok(())
    }

    /// Returns the files of the base that this side has renamed and `other` has edited in place, and that
    /// an unpaired file of this side resembles at least as much as their partner does.
    async fn find_ambiguous_renames(&self, depot: &Depot<'_>, other: &Self) -> Result<Vec<usize>> {
        let (mut ambiguous, mut edited) = (Vec::new(), Vec::new());
        for (index, base) in self.files[0].iter().enumerate() {
            let has_base_path = |file: &SavedFile| file.get_key() == base.get_key();
            let is_edit = |file: &SavedFile| has_base_path(file) && file.value != base.value;
            let Some(partner) = self.find_partner(index) else { continue };
            if has_base_path(partner) || !other.find_partner(index).is_some_and(is_edit) {
                continue;
            }
            if self.list_unpaired(1).any(|(_, file)| file.value.content == base.value.content) {
                ambiguous.push(index);
            } else if partner.value.content != base.value.content {
                edited.push((index, base, partner));
            }
        }
        let read_pair = async |(index, base, partner): (usize, &SavedFile, &SavedFile)| {
            let (base, partner) =
                futures::try_join!(read_saved_text(depot, base), read_saved_text(depot, partner))?;
            let texts = base.zip(partner);
            Ok(texts.map(|(base, partner)| (index, count_different_lines(&base, &partner), base)))
        };
        // Two edits of a binary file conflict anyway.
        let bases =
            Vec::from_iter(map_concurrently(edited, read_pair).await?.into_iter().flatten());
        if bases.is_empty() {
            return Ok(ambiguous);
        }
        let find_closer_bases = async |(_, file): (usize, &SavedFile)| {
            let Some(text) = read_saved_text(depot, file).await? else { return Ok(Vec::new()) };
            let closer = bases.iter().filter(|(_, partner_distance, base)| {
                count_different_lines(base, &text) <= *partner_distance
                    && are_similar_texts(base, &text)
            });
            Ok(Vec::from_iter(closer.map(|(index, ..)| *index)))
        };
        ambiguous
            .extend(map_concurrently(self.list_unpaired(1), find_closer_bases).await?.concat());
        Ok(ambiguous)
    }

    fn remove_pairs(&mut self, indexes: Vec<usize>) {
        for index in indexes {
            if let Some(partner) = self.partners.remove(&index) {
                self.unpaired[0].push(index);
                self.unpaired[1].push(partner);
            }
        }
    }
}

/// Returns every file of `trees`, which are a base and two sides.
pub async fn match_trees(
    depot: &Depot<'_>,
    roots: &FileRoots<'_>,
    trees: [PartialTree<'_>; 3],
    has_unrelated_ids: bool,
) -> Result<Vec<Triple>> {
    let [base, ours, theirs] = trees.each_ref().map(|tree| &tree.files[..]);
    let mut sides = [ours, theirs]
        .map(|side| Pairs::new([base, side], [base, side].map(|all| (0..all.len()).collect())));
    for (side, tree) in sides.iter_mut().zip(&trees[1..]) {
        if has_unrelated_ids {
            side.pair_by_path();
            side.pair_by_content();
            side.pair_renames(depot, tree, true).await?;
        }
        side.pair_by_identity(roots).await?;
    }
    let edits = [
        sides[0].find_edits(depot, &sides[1]).await?,
        sides[1].find_edits(depot, &sides[0]).await?,
    ];
    for ((side, edits), tree) in sides.iter_mut().zip(edits).zip(&trees[1..]) {
        side.add_pairs(edits);
        side.pair_renames(depot, tree, false).await?;
    }
    if has_unrelated_ids {
        // Without its partner, the file counts as deleted, which conflicts with the other side's edit.
        for index in [0, 1] {
            let ambiguous = sides[index].find_ambiguous_renames(depot, &sides[1 - index]).await?;
            sides[index].remove_pairs(ambiguous);
        }
    }
    let mut additions = Pairs::new([ours, theirs], sides.each_ref().map(|s| s.unpaired[1].clone()));
    if has_unrelated_ids {
        additions.pair_by_path();
    }
    additions.pair_by_identity(roots).await?;
    additions.pair_by_path();

    let common = (0..base.len()).map(|index| {
        [Some(&base[index]), sides[0].find_partner(index), sides[1].find_partner(index)]
    });
    let our_additions = (sides[0].list_unpaired(1))
        .map(|(index, file)| [None, Some(file), additions.find_partner(index)]);
    let their_additions = additions.list_unpaired(1).map(|(_, file)| [None, None, Some(file)]);
    let triples = common.chain(our_additions).chain(their_additions);
    Ok(triples.map(|triple| triple.map(Option::<&SavedFile>::cloned)).collect())
}
