//! Finds the paths that are both a file and a directory.

use crate::{Error, ErrorCode, FilePath};

#[derive(Default)]
pub struct NestedPathFinder {
    /// The earlier paths that are a prefix of the latest, shortest first.
    prefixes: Vec<FilePath>,
    /// The files that are also a directory of another file.
    pub colliding_paths: Vec<FilePath>,
}

impl NestedPathFinder {
    /// Takes the files of a tree in order of their distinct folded paths.
    pub fn add_path(&mut self, path: &FilePath) {
        while let Some(prefix) = self.prefixes.last() {
            match path.get_folded().strip_prefix(prefix.get_folded()) {
                Some(rest) if rest.starts_with('/') => {
                    self.colliding_paths.extend(self.prefixes.pop())
                }
                Some(_) => break,
                None => drop(self.prefixes.pop()),
            }
        }
        self.prefixes.push(path.clone());
    }

    pub fn check_collisions(&self) -> Result<(), Error> {
        self.colliding_paths.first().map_or(Ok(()), |path| Err(create_collision_error(path)))
    }
}

pub fn create_collision_error(path: &FilePath) -> Error {
    ErrorCode::MultipleHeads.with_message(format!(
        "path={path:?} is both a file and a directory; resolve that, or take the directory with \
         `--on-conflict newest`"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_collision_is_found_across_the_paths_that_sort_between() {
        let mut finder = NestedPathFinder::default();
        for path in ["d/X", "d/x.a", "d/x.a/1", "d/x.b", "d/x/1", "d/x/2", "d/y", "d/yy/1"] {
            finder.add_path(&FilePath::parse(path).unwrap());
        }
        assert!(finder.colliding_paths.iter().map(FilePath::as_str).eq(["d/x.a", "d/X"]));
    }
}
