//! The pattern files of a workspace, derived from git's: `IGNORE_FILE` from `.gitignore`, and
//! `LOCKABLE_FILE` from the attribute `lockable` in `.gitattributes`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use deltastore_workspace::{Failure, IGNORE_FILE, LOCKABLE_FILE};
use gix_attributes::parse::{Iter, Kind};
use gix_attributes::{AssignmentRef, StateRef};

use super::checkout::ATTRIBUTES_FILE_NAME;
use super::git::{Blob, Difference, Repository};

const GIT_IGNORE_FILE: &str = ".gitignore";

/// Returns `content` without the lines that a workspace refuses: those in UTF-16 or another legacy
/// encoding, and those joined by CR alone. In git they match no name that can be imported.
fn remove_unusable_lines(content: &[u8]) -> Vec<u8> {
    let is_usable = |line: &&[u8]| {
        let is_comment = line.starts_with(b"#");
        !line.contains(&0)
            && !line.trim_ascii_end().contains(&b'\r')
            && (is_comment || str::from_utf8(line).is_ok())
    };
    content.split_inclusive(|&byte| byte == b'\n').filter(is_usable).flatten().copied().collect()
}

/// The assignments of each `[attr]` macro, which only the top-level file may define.
type Macros<'a> = HashMap<String, Vec<AssignmentRef<'a>>>;

/// Like git, this skips a line with an invalid part.
fn parse_lines(content: &[u8]) -> impl Iterator<Item = (Kind, Vec<AssignmentRef<'_>>)> {
    fn collect<'a>(line: (Kind, Iter<'a>, usize)) -> Option<(Kind, Vec<AssignmentRef<'a>>)> {
        Some((line.0, line.1.collect::<Result<_, _>>().ok()?))
    }
    gix_attributes::parse(content).flatten().filter_map(collect)
}

fn parse_macros(content: &[u8]) -> Macros<'_> {
    let macros = parse_lines(content).filter_map(|(kind, assignments)| match kind {
        Kind::Macro(name) => Some((name.as_str().to_owned(), assignments)),
        Kind::Pattern(_) => None,
    });
    macros.collect()
}

/// Returns whether `assignments` set `lockable`, or `None` if they leave it alone. The last
/// assignment of a name decides, so `seen_names` also ends a cycle of macros.
fn find_lockable_state<'a>(
    assignments: &'a [AssignmentRef],
    macros: &'a Macros,
    seen_names: &mut HashSet<&'a str>,
) -> Option<bool> {
    assignments.iter().rev().find_map(|AssignmentRef { name, state }| {
        let is_set = *state == StateRef::Set;
        match name.as_str() {
            "lockable" => Some(is_set || state.as_bstr().is_some_and(|value| value == "true")),
            name if seen_names.insert(name) && is_set => {
                find_lockable_state(macros.get(name)?, macros, seen_names)
            }
            _ => None,
        }
    })
}

/// Returns the `LOCKABLE_FILE` for one `.gitattributes`, or `None` if that never names `lockable`.
fn convert_attributes(content: &[u8], macros: &Macros) -> Option<Vec<u8>> {
    let mut text = String::new();
    for (kind, assignments) in parse_lines(&remove_unusable_lines(content)) {
        let Kind::Pattern(pattern) = kind else { continue };
        let Some(is_lockable) = find_lockable_state(&assignments, macros, &mut HashSet::new())
        else {
            continue;
        };
        let mut pattern = pattern.to_string();
        if pattern.ends_with('/') || pattern.contains(char::is_control) {
            continue;
        }
        if pattern.starts_with(['!', '#']) {
            pattern.insert(0, '\\');
        }
        if pattern.ends_with(' ') {
            pattern.insert(pattern.len() - 1, '\\');
        }
        text += &match is_lockable {
            false => format!("!{pattern}\n"),
            // In git, the files of a directory do not inherit its attributes.
            true => format!("{pattern}\n!{pattern}/\n"),
        };
    }
    let header = "# The files with the attribute `lockable` in .gitattributes.\n";
    (!text.is_empty()).then(|| [header, &text].concat().into())
}

/// A directory with its final `/`, and the content of one of its files unless that was removed.
type SourceFile<'a> = (&'a [u8], Option<Vec<u8>>);

/// The pattern files that a commit has itself, which are never replaced.
pub(super) type OwnPaths = HashSet<Vec<u8>>;

pub(super) fn is_pattern_file(file: &Difference) -> bool {
    [IGNORE_FILE, LOCKABLE_FILE].iter().any(|name| file.strip_file_name(name).is_some())
}

/// Derives the pattern files of one line of commits.
pub(super) struct PatternFiles<'a> {
    repository: &'a Repository,
    pub failures: BTreeSet<Failure>,
    pub warnings: BTreeSet<Failure>,
}

impl<'a> PatternFiles<'a> {
    pub fn new(repository: &'a Repository) -> Self {
        let (failures, warnings) = Default::default();
        Self { repository, failures, warnings }
    }

    fn read_files<'d>(
        &self,
        differences: &'d [Difference],
        name: &str,
    ) -> io::Result<Vec<SourceFile<'d>>> {
        let files = Vec::from_iter(differences.iter().filter_map(|file| {
            let blob = file.blob.as_ref().filter(|blob| blob.is_regular_file());
            Some((file.strip_file_name(name)?, blob))
        }));
        let blobs = files.iter().filter_map(|(_, blob)| *blob);
        let mut contents = self.repository.read_blobs(blobs, u64::MAX)?.into_iter();
        Ok(files.iter().map(|(path, blob)| (*path, blob.and_then(|_| contents.next()))).collect())
    }

    /// Returns the derived files that follow from the `differences` of a commit. If one
    /// `.gitattributes` or a deleted pattern file is among them, all of the commit's files are.
    /// It updates `own_paths` from those of the first parent.
    pub fn derive_files(
        &mut self,
        differences: &[Difference],
        own_paths: &mut OwnPaths,
    ) -> io::Result<Vec<Difference>> {
        for file in differences.iter().filter(|file| is_pattern_file(file)) {
            match file.blob {
                Some(_) => own_paths.insert(file.path.clone()),
                None => own_paths.remove(&file.path),
            };
        }
        let describe = |directory: &[u8], name: &str, message: &str| Failure {
            path: format!("{}{name}", String::from_utf8_lossy(directory)),
            message: message.into(),
        };
        for name in [IGNORE_FILE, LOCKABLE_FILE] {
            for (directory, content) in self.read_files(differences, name)? {
                if content.is_some_and(|content| remove_unusable_lines(&content) != content) {
                    let message = "is imported, but workspaces refuse it; save it as UTF-8";
                    self.failures.insert(describe(directory, name, message));
                }
            }
        }
        let mut derived_files = Vec::new();
        for (directory, content) in self.read_files(differences, GIT_IGNORE_FILE)? {
            let usable_content = content.as_deref().map(remove_unusable_lines);
            if usable_content != content {
                let message = "has lines that are not UTF-8 or end with CR alone; git matches no \
                               imported name with them, so its .deltastoreignore omits them";
                self.warnings.insert(describe(directory, GIT_IGNORE_FILE, message));
            }
            derived_files.push(([directory, IGNORE_FILE.as_bytes()].concat(), usable_content));
        }
        let attribute_files = self.read_files(differences, ATTRIBUTES_FILE_NAME)?;
        let top_level = attribute_files.iter().find(|(directory, _)| directory.is_empty());
        let macros = parse_macros(top_level.and_then(|file| file.1.as_deref()).unwrap_or_default());
        for (directory, content) in &attribute_files {
            let patterns = content.as_ref().and_then(|text| convert_attributes(text, &macros));
            derived_files.push(([directory, LOCKABLE_FILE.as_bytes()].concat(), patterns));
        }
        derived_files.retain(|(path, _)| !own_paths.contains(path));
        let create_difference = |(path, content): (_, Option<_>)| Difference {
            path,
            blob: content.map(Blob::from_derived_content),
            copied_from: None,
        };
        Ok(derived_files.into_iter().map(create_difference).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lockable_patterns_keep_their_meaning() {
        let attributes = "\u{feff}[attr]lock filter=lfs lockable\r\n[attr]a b\n[attr]b a lock\n\
                          *.umap lock\n*.psd lock -lockable\n*.txt text\n\"#a b.x \" a\n\
                          Maps/* lockable=true\nAudio/ lockable\n*.wav lock -lock\n";
        let macros = parse_macros(attributes.as_bytes());
        let text = String::from_utf8(convert_attributes(attributes.as_bytes(), &macros).unwrap());
        let expected =
            ["*.umap", "!*.umap/", "!*.psd", "\\#a b.x\\ ", "!\\#a b.x\\ /", "Maps/*", "!Maps/*/"];
        assert_eq!(text.unwrap().lines().skip(1).collect::<Vec<_>>(), expected);
        assert!(convert_attributes(b"*.* lockable", &macros).unwrap().ends_with(b"\n!*.*/\n"));
        assert_eq!(convert_attributes(b"*.png filter=lfs", &macros), None);
    }
}
