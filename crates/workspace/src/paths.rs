//! Operations on `/`-separated relative paths.

use std::collections::BTreeSet;

pub use deltastore_model::spell_folded_path as spell_key;

/// Splits `path` into its directory, which is empty for the root, and its name.
pub fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.into() } else { [directory, "/", name].concat() }
}

/// Returns all directories above `paths`, including the root.
pub fn list_ancestors<'a>(paths: impl Iterator<Item = &'a str>) -> BTreeSet<&'a str> {
    let mut ancestors = BTreeSet::new();
    for mut path in paths {
        while !path.is_empty() && ancestors.insert(split_path(path).0) {
            path = split_path(path).0;
        }
    }
    ancestors
}

/// Returns the directories above `key`, without the root, the outermost first.
pub fn list_directories(key: &str) -> impl DoubleEndedIterator<Item = &str> {
    key.match_indices('/').map(|(index, _)| &key[..index])
}

/// Returns the longest prefix of all `keys`, which are in order.
pub fn find_common_prefix<'a>(
    keys: impl IntoIterator<Item = &'a String, IntoIter: DoubleEndedIterator>,
) -> &'a str {
    let mut keys = keys.into_iter();
    let Some(first) = keys.next() else { return "" };
    let pairs = first.chars().zip(keys.next_back().unwrap_or(first).chars());
    let shared = pairs.take_while(|(left, right)| left == right);
    &first[..shared.map(|(character, _)| character.len_utf8()).sum()]
}

/// Returns `text` as one argument of a suggested shell command.
pub fn quote_argument(text: &str) -> String {
    if text.chars().all(|character| character.is_alphanumeric() || "._-/".contains(character)) {
        return text.into();
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}

#[cfg(test)]
mod tests {
    use deltastore_model::fold_path;

    use super::*;

    #[test]
    fn the_spelling_of_a_key_folds_to_that_key() {
        for path in ["Art/J\u{30c}.png", "j\u{30c}/CAFE\u{301}", "W\u{30a}/T\u{308}H\u{331}", "A"] {
            assert_eq!(fold_path(&spell_key(&fold_path(path))), fold_path(path));
        }
    }
}
