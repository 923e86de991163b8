//! Ignore files, which mean what they mean to git with `core.ignoreCase`, with one exception.
//! A pattern followed by its negation for directories, as in `*.bak` and `!*.bak/`, is one for
//! files. Unlike in git, that negation does not override the files above.

use std::io;

pub use deltastore_model::api::PATTERN_FILE_BYTES_MAX;
use deltastore_model::fold_path;
use gix_ignore::glob::pattern::{Case, Mode};
use gix_ignore::glob::{Pattern, wildmatch};

use crate::paths::list_directories;

/// The ignore file of one directory, linked to those above it.
pub struct IgnoreRules<'a> {
    patterns: Vec<Pattern>,
    /// The length of the directory's folded server path with its trailing `/`.
    prefix_length: usize,
    parent: Option<&'a IgnoreRules<'a>>,
}

/// Refuses a file whose patterns git would silently fail to match.
fn parse_patterns(bytes: &[u8]) -> io::Result<Vec<Pattern>> {
    if bytes.contains(&0) || bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
        return Err(io::Error::other("all or part of it is UTF-16; save it as UTF-8"));
    }
    if !bytes.contains(&b'\n') && bytes.trim_ascii_end().contains(&b'\r') {
        return Err(io::Error::other("its lines end with CR alone; save it with LF or CRLF"));
    }
    // A file with both line ends may be in a tag, so it cannot be refused. The usual patterns for macOS
    // have a CR of their own, as in `Icon[\r]` and `Icon\r\r\n`.
    let (mut bytes, mut start) = (bytes.to_vec(), 0);
    while start < bytes.len() {
        let cr_count = bytes[start..].iter().take_while(|&&byte| byte == b'\r').count();
        let end = start + cr_count;
        if cr_count > 0 && bytes.get(end) != Some(&b']') {
            let first = if bytes[..start].ends_with(b"Icon") { end - 1 } else { start };
            let has_lf = bytes.get(end) == Some(&b'\n');
            bytes[first..end - usize::from(has_lf)].fill(b'\n');
        }
        start = end + 1;
    }
    let lines = bytes.split_inclusive(|&byte| byte == b'\n');
    // Patterns are folded like keys, so that they match in any case and normalization form.
    let fold_line = |(index, line): (usize, &[u8])| match std::str::from_utf8(line) {
        Ok(line) => Ok(fold_path(line)),
        Err(_) if gix_ignore::parse(line, false).next().is_none() => Ok("\n".into()),
        Err(_) => {
            Err(io::Error::other(format!("line {} is not UTF-8; save it as UTF-8", index + 1)))
        }
    };
    let text: String = lines.enumerate().map(fold_line).collect::<io::Result<_>>()?;
    Ok(gix_ignore::parse(text.as_bytes(), false).map(|(pattern, ..)| pattern).collect())
}

/// Fails if a workspace would refuse an ignore or lockable file with the content `bytes`.
pub fn check_patterns(bytes: &[u8]) -> io::Result<()> {
    parse_patterns(bytes).map(drop)
}

impl<'a> IgnoreRules<'a> {
    /// Parses the ignore file of the directory whose folded server path is `prefix`.
    pub fn parse(bytes: &[u8], prefix: &str, parent: Option<&'a Self>) -> io::Result<Self> {
        Ok(Self { patterns: parse_patterns(bytes)?, prefix_length: prefix.len(), parent })
    }

    /// Returns whether this file's last pattern that matches `key` is a positive one, or `None` if
    /// the files above decide.
    pub fn match_path(&self, key: &str, is_directory: bool) -> Option<bool> {
        let index = self.find_last_match(key, is_directory)?;
        let (pattern, modes) = (&self.patterns[index], Mode::NEGATIVE | Mode::MUST_BE_DIR);
        let excepts_directories = pattern.mode.contains(modes)
            && self.patterns[..index].last().is_some_and(|previous| {
                previous.text == pattern.text && previous.mode == pattern.mode - modes
            });
        (!excepts_directories).then_some(!pattern.is_negative())
    }

    fn find_last_match(&self, key: &str, is_directory: bool) -> Option<usize> {
        let path = &key[self.prefix_length..];
        let name_offset = path.rfind('/').map(|index| index + 1);
        let mode = wildmatch::Mode::NO_MATCH_SLASH_LITERAL;
        self.patterns.iter().rposition(|pattern| {
            let is_directory = Some(is_directory);
            pattern.matches_repo_relative_path(
                path.into(),
                name_offset,
                is_directory,
                Case::Fold,
                mode,
            )
        })
    }
}

pub fn is_ignored(rules: Option<&IgnoreRules>, key: &str, is_directory: bool) -> bool {
    std::iter::successors(rules, |level| level.parent)
        .find_map(|level| level.match_path(key, is_directory))
        == Some(true)
}

/// Like `is_ignored`, where `outer` replaces the outermost levels of `rules`. It has the folded server
/// path of each level's directory, and is sorted by that.
pub fn is_ignored_under(
    outer: &[(String, IgnoreRules)],
    rules: Option<&IgnoreRules>,
    key: &str,
    is_directory: bool,
) -> bool {
    let find_level = |directory: &str| {
        let prefix = &key[..=directory.len()];
        Some(&outer[outer.binary_search_by_key(&prefix, |(prefix, _)| prefix).ok()?].1)
    };
    let levels = Vec::from_iter(list_directories(key).filter_map(find_level));
    let outer_length = levels.last().map_or(0, |level| level.prefix_length);
    let inner = std::iter::successors(rules, |level| level.parent)
        .take_while(|level| level.prefix_length > outer_length);
    let levels = inner.chain(levels.iter().rev().copied());
    let mut paths = list_directories(key).map(|path| (path, true)).chain([(key, is_directory)]);
    paths.any(|(path, is_directory)| {
        let mut above = levels.clone().filter(|level| level.prefix_length < path.len());
        above.find_map(|level| level.match_path(path, is_directory)) == Some(true)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches_path(text: impl AsRef<[u8]>, path: &str, is_directory: bool) -> bool {
        let patterns = parse_patterns(text.as_ref()).unwrap();
        let rules = IgnoreRules { patterns, prefix_length: 0, parent: None };
        is_ignored(Some(&rules), &fold_path(path), is_directory)
    }

    #[test]
    fn ignore_patterns_match_names_in_any_case_and_normalization_form() {
        let names = ["caf\u{e9}", "cafe\u{301}", "CAF\u{c9}"];
        for pattern in names {
            assert!(names.iter().all(|name| matches_path(pattern, name, false)), "{pattern}");
        }
    }

    #[test]
    fn ignore_files_accept_a_byte_order_mark_crlf_and_comments_in_any_encoding() {
        let texts = [
            &b"*.tmp\nBuild/\n!keep.tmp"[..],
            b"\xef\xbb\xbf*.tmp\r\n\r\n# caf\xe9\r\nBuild/ \r\n!keep.tmp\r\n",
            b"*.tmp\rBuild/\r!keep.tmp\n",
            b"*.tmp\r\r\rBuild/\r\r\n!keep.tmp\n",
            b"Icon[\r]\nIcon\r\r\n*.tmp\nBuild/\n!keep.tmp\n",
        ];
        for text in texts {
            assert!(matches_path(text, "art/a.TMP", false));
            assert!(matches_path(text, "art/build", true));
            assert!(!matches_path(text, "art/build", false));
            assert!(!matches_path(text, "keep.tmp", false));
            assert!(!matches_path(text, "icon", true));
        }
    }

    #[test]
    fn a_pattern_for_files_leaves_directories_to_the_file_above() {
        let parent = IgnoreRules::parse(b"secrets.bak/", "game/", None).unwrap();
        let rules = IgnoreRules::parse(b"*.bak\n!*.bak/", "game/tool/", Some(&parent)).unwrap();
        assert!(is_ignored(Some(&rules), "game/tool/secrets.bak", true));
        assert!(is_ignored(Some(&rules), "game/tool/notes.bak", false));
        assert!(!is_ignored(Some(&rules), "game/tool/notes.bak", true));
        let rules = IgnoreRules::parse(b"!*.bak/", "game/tool/", Some(&parent)).unwrap();
        assert!(!is_ignored(Some(&rules), "game/tool/secrets.bak", true));
    }

    #[test]
    fn a_file_whose_patterns_cannot_match_is_refused_with_the_cause() {
        let cases = [
            (&b"\xff\xfea\0\r\0\n\0"[..], "UTF-16"),
            (b"*.tmp\r\na\0\r\0\n\0", "UTF-16"),
            (b"*.tmp\ncaf\xe9\n", "line 2 is not UTF-8"),
            (b"*.tmp\rBuild/\r", "CR alone"),
        ];
        for (text, cause) in cases {
            assert!(parse_patterns(text).unwrap_err().to_string().contains(cause), "{cause}");
        }
    }
}
