//! The parts of a workspace that the current token may read and write.

use deltastore_model::api::{EffectiveRights, Identity};
use deltastore_model::{PathRights, fold_path};

use crate::prefix::Prefix;
use crate::report::Failure;
use crate::selection::Selection;

pub struct Rights {
    pub user: String,
    pub readable: Selection,
    pub writable: Selection,
    /// Whether the token may read the whole depot, and so every pattern file above the workspace.
    pub reads_depot: bool,
}

/// Returns what the granted prefixes `rights` cover below the folded `prefix`.
fn select_granted<'a>(prefix: &str, rights: impl Iterator<Item = &'a String>) -> Selection {
    let convert_right = |right: &String| {
        let directory = format!("{}/", fold_path(right.trim_end_matches('/')));
        match right.is_empty() || prefix.starts_with(&directory) {
            true => Some(String::new()),
            false => Some(directory.strip_prefix(prefix)?.trim_end_matches('/').into()),
        }
    };
    rights.filter_map(convert_right).collect()
}

/// Like `select_granted`, for the `rights` that the access rules give.
fn select_effective(prefix: &str, rights: &PathRights) -> Selection {
    let subtree = rights.get_subtree(prefix);
    let keys = subtree.list_keys("").map(|(key, _)| key.trim_end_matches('/'));
    Selection::from_boundaries(keys, |key| subtree.contains_directory(&format!("{key}/")))
}

impl Rights {
    pub fn new(prefix: &Prefix, Identity { grant, rights, .. }: Identity) -> Self {
        let prefix = fold_path(prefix.as_str());
        if let Some(EffectiveRights { read, write, .. }) = rights {
            let depot = prefix.split_inclusive('/').next().unwrap_or_default();
            return Self {
                reads_depot: read.contains_all(depot),
                readable: select_effective(&prefix, &read),
                writable: select_effective(&prefix, &write),
                user: grant.user,
            };
        }
        let (depot, read_rights) =
            (prefix.split_inclusive('/').next(), grant.read.iter().chain(&grant.write));
        Self {
            reads_depot: select_granted(depot.unwrap_or_default(), read_rights.clone()).is_all(),
            readable: select_granted(&prefix, read_rights),
            writable: select_granted(&prefix, grant.write.iter()),
            user: grant.user,
        }
    }

    /// Returns the rights that a command assumes until a node refuses it.
    pub fn assume_all() -> Self {
        Self {
            user: String::new(),
            readable: Selection::select_all(),
            writable: Selection::select_all(),
            reads_depot: true,
        }
    }

    pub fn find_write_failure(&self, key: &str, path: &str) -> Option<Failure> {
        (!self.writable.contains(key)).then(|| Failure {
            path: path.into(),
            message: format!(
                "user={:?} may not write it; save other paths only, or ask an operator for that right",
                self.user
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rights_end_at_a_segment_boundary() {
        let select = |right: &str| select_granted("game/art/", [right.to_owned()].iter());
        assert!(["", "game", "Game/", "game/ART", "game/art/"].iter().all(|r| select(r).is_all()));
        assert!(["ga", "game/a", "game/artwork"].iter().all(|r| !select(r).intersects("work")));
        let hero = select("game/art/Hero/");
        assert!(hero.contains("hero/a") && !hero.contains("heroes/a") && !hero.is_all());
    }
}
