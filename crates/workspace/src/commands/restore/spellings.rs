//! The former case of the names in a restored tree.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::paths::{join_path, split_path};
use crate::plan::spelling::{get_name, has_same_case, list_prefixes};
use crate::selection::Selection;
use crate::state::State;

/// Returns the files and directories in `selection` that `paths` spell in another case than `state`, each
/// with its new name. As in a sync, a directory gets the name that most of `paths` give it.
pub fn list_former_spellings(
    state: &State,
    selection: &Selection,
    paths: &[String],
) -> Result<BTreeSet<String>> {
    let (mut changed_keys, mut counts) =
        (BTreeSet::new(), BTreeMap::<_, BTreeMap<_, usize>>::new());
    for path in paths {
        let current = state.find_tracked_path(&fold_path(path))?.unwrap_or(path);
        for (former, current) in list_prefixes(path).zip(list_prefixes(current)) {
            let (key, name) = (fold_path(former.trim_end_matches('/')), get_name(former));
            if !has_same_case(name, get_name(current)) && selection.contains(&key) {
                changed_keys.insert(key.clone());
            }
            if former.ends_with('/') || changed_keys.contains(&key) {
                *counts.entry(key).or_default().entry(name).or_default() += 1;
            }
        }
    }
    let spell_key = |key: &String| {
        let (name, _) = counts[key].iter().min_by_key(|(_, count)| Reverse(**count))?;
        Some(join_path(split_path(key).0, name))
    };
    Ok(changed_keys.iter().filter_map(spell_key).collect())
}
