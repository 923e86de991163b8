//! File paths and their identity.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::limits::PATH_BYTES_MAX;
use crate::{Error, ErrorCode, IdempotencyKey, Result, StorageKey};

/// The depot of tags and revocations. Its control character makes it unreachable from user paths.
const SYSTEM_DEPOT_PREFIX: &str = "\u{1}/";
/// Starts the name of the depot of each user's shelves.
const SHELF_DEPOT_PREFIX: char = '\u{2}';

/// Returns `text` after NFC normalization and simple case folding, by Unicode 16.0.
pub fn fold_path(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let fold_character = |character| {
        let folded = unicode_case_mapping::case_folded(character);
        folded.and_then(|code| char::from_u32(code.get())).unwrap_or(character)
    };
    text.nfc().map(fold_character).collect()
}

/// Returns `text` in NFC.
pub fn normalize_text(text: &str) -> Cow<'_, str> {
    if text.is_ascii() { text.into() } else { text.nfc().collect() }
}

/// Accepts most valid paths. It has no branch that depends on a byte, so the compiler vectorizes it.
fn is_plain_path(bytes: &[u8]) -> bool {
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) & (byte != b'\\');
    let may_start_segment = |byte: u8| (byte != b'/') & (byte != b'.');
    let [first, rest @ ..] = bytes else { return false };
    let check_pair = |is_valid, (&previous, &byte): (&u8, &u8)| {
        is_valid & is_plain(byte) & ((previous != b'/') | may_start_segment(byte))
    };
    let is_first_valid = is_plain(*first) & may_start_segment(*first);
    bytes.iter().zip(rest).fold(is_first_valid, check_pair) && bytes.last() != Some(&b'/')
}

fn find_syntax_error(text: &str) -> Option<String> {
    if text.len() > PATH_BYTES_MAX {
        return Some(format!("has {} bytes, and the limit is {PATH_BYTES_MAX}", text.len()));
    }
    if is_plain_path(text.as_bytes()) {
        return None;
    }
    if text.contains(|character: char| character == '\\' || character.is_control()) {
        return Some("contains a backslash or a control character; separate with '/'".into());
    }
    let segment = text.split('/').find(|segment| matches!(*segment, "" | "." | ".."))?;
    Some(format!("contains the segment {segment:?}; use a relative path without it"))
}

/// A valid path with its spelling. Equality compares spellings; identity is `get_folded`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "Arc<str>")]
pub struct FilePath {
    spelling: Arc<str>,
    folded: Arc<str>,
}

impl FilePath {
    /// Parses a user's path.
    pub fn parse(text: &str) -> Result<Self> {
        match find_syntax_error(text) {
            None => Ok(Self::from_valid_text(text)),
            Some(cause) => {
                Err(ErrorCode::InvalidPath.with_message(format!("path={text:?} {cause}")))
            }
        }
    }

    /// Returns the path `name` in the system depot, which listings of users' files omit.
    pub fn create_system_path(name: &str) -> Result<Self> {
        Self::parse(name)?;
        Ok(Self::from_valid_text(&format!("{SYSTEM_DEPOT_PREFIX}{name}")))
    }

    /// Returns the path of the entry at `entry_index` of the shelf that `user` saves with `key`.
    pub fn create_shelf_path(user: &str, key: IdempotencyKey, entry_index: usize) -> Self {
        let prefix = PathPrefix::create_shelf_prefix(Some(user));
        Self::from_valid_text(&format!("{}{key}/{entry_index:06}", prefix.as_str()))
    }

    /// Returns the path of the first entry of the shelf that has this path.
    pub fn get_first_shelf_path(&self) -> Self {
        let directory = self.spelling.rsplit_once('/').map_or("", |(directory, _)| directory);
        Self::from_valid_text(&format!("{directory}/{:06}", 0))
    }

    /// Parses the path under which a user reads a version: that of a file, or of a shelved content.
    pub fn parse_stored(text: &str) -> Result<Self> {
        match text.strip_prefix(SHELF_DEPOT_PREFIX) {
            Some(rest) => Self::parse(rest).map(|_| Self::from_valid_text(text)),
            None => Self::parse(text),
        }
    }

    pub fn is_shelf_path(&self) -> bool {
        self.spelling.starts_with(SHELF_DEPOT_PREFIX)
    }

    fn from_valid_text(text: &str) -> Self {
        let spelling = Arc::<str>::from(text);
        if text.is_ascii() {
            let mut folded = spelling.clone();
            if text.bytes().any(|byte| byte.is_ascii_uppercase()) {
                Arc::make_mut(&mut folded).make_ascii_lowercase();
            }
            return Self { spelling, folded };
        }
        let folded = fold_path(text);
        Self { folded: if folded == text { spelling.clone() } else { folded.into() }, spelling }
    }

    pub fn as_str(&self) -> &str {
        &self.spelling
    }

    pub fn get_folded(&self) -> &str {
        &self.folded
    }

    /// Returns the folded first segment, or `""` for a path with one segment.
    pub fn get_depot(&self) -> &str {
        self.folded.split_once('/').map_or("", |(depot, _)| depot)
    }

    /// Returns the depot of the files below this path.
    pub fn get_directory_depot(&self) -> &str {
        self.folded.split('/').next().unwrap_or_default()
    }

    /// Returns the name within the system depot, or `None` for a user's path.
    pub fn get_system_name(&self) -> Option<&str> {
        self.spelling.strip_prefix(SYSTEM_DEPOT_PREFIX)
    }

    /// Returns the storage key of a lineage that begins at this path.
    pub fn compute_storage_key(&self) -> StorageKey {
        blake3::hash(self.folded.as_bytes()).into()
    }
}

/// Accepts system and shelf paths too, so it is for stored and node-to-node data. Users' input goes through
/// `FilePath::parse`.
impl TryFrom<String> for FilePath {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        match text.strip_prefix(SYSTEM_DEPOT_PREFIX) {
            Some(name) => Self::create_system_path(name),
            None => Self::parse_stored(&text),
        }
    }
}

impl From<FilePath> for Arc<str> {
    fn from(path: FilePath) -> Self {
        path.spelling
    }
}

impl fmt::Display for FilePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.spelling)
    }
}

impl fmt::Debug for FilePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.spelling.fmt(formatter)
    }
}

/// A folded prefix of paths. It may be empty or end within a segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathPrefix(String);

impl PathPrefix {
    /// Parses a user's prefix.
    pub fn parse(text: &str) -> Result<Self> {
        let completion = if text.len() == PATH_BYTES_MAX { "" } else { "x" };
        match find_syntax_error(&format!("{text}{completion}")) {
            None => Ok(Self(fold_path(text))),
            Some(cause) => {
                Err(ErrorCode::InvalidPath.with_message(format!("prefix={text:?} {cause}")))
            }
        }
    }

    /// Wraps the start of a folded path or prefix. `parse` would fold it again, which can change it.
    pub fn from_folded(text: &str) -> Self {
        Self(text.into())
    }

    /// Returns the prefix `text` within the system depot.
    pub fn create_system_prefix(text: &str) -> Result<Self> {
        Ok(Self(format!("{SYSTEM_DEPOT_PREFIX}{}", Self::parse(text)?.0)))
    }

    /// Returns the prefix of the depot with the shelves of `user`, or else of all such depots.
    pub fn create_shelf_prefix(user: Option<&str>) -> Self {
        let depot = user.map(|user| format!("{:.32}/", blake3::hash(user.as_bytes()).to_hex()));
        Self(format!("{SHELF_DEPOT_PREFIX}{}", depot.unwrap_or_default()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_system(&self) -> bool {
        self.0.starts_with(SYSTEM_DEPOT_PREFIX)
    }

    /// Returns the depot of all matching paths, or `None` if they may be in several.
    pub fn get_depot(&self) -> Option<&str> {
        self.0.split_once('/').map(|(depot, _)| depot)
    }

    /// Returns the prefix of the paths that have both prefixes, if there are any.
    pub fn intersect<'a>(&'a self, other: &'a Self) -> Option<&'a Self> {
        let (shorter, longer) =
            if self.0.len() < other.0.len() { (self, other) } else { (other, self) };
        longer.0.starts_with(&shorter.0).then_some(longer)
    }

    /// Returns whether `path` has this prefix. The empty prefix matches no system or shelf path.
    pub fn matches(&self, path: &FilePath) -> bool {
        path.get_folded().starts_with(&self.0)
            && (!self.0.is_empty() || (path.get_system_name().is_none() && !path.is_shelf_path()))
    }
}

/// Returns a spelling that folds to `key`. That is `key` itself, unless it has a letter such as `J̌`,
/// which composes with its accent only in lower case.
pub fn spell_folded_path(key: &str) -> String {
    if key.is_ascii() || fold_path(key) == key {
        return key.into();
    }
    let mut spelling = String::new();
    for (index, character) in key.char_indices().rev() {
        let folds_back = |first: &char| fold_path(&format!("{first}{spelling}")) == key[index..];
        let first = [character].into_iter().chain(character.to_uppercase()).find(folds_back);
        spelling.insert(0, first.unwrap_or(character));
    }
    spelling
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_plain_path_is_valid() {
        let alphabet = *b"a./\\\x1f\x7f ~";
        for mut code in 0..alphabet.len().pow(6) {
            let mut text = String::new();
            while code > 0 {
                text.push(alphabet[(code - 1) % alphabet.len()].into());
                code = (code - 1) / alphabet.len();
            }
            let is_valid = !text.contains(['\\', '\x1f', '\x7f'])
                && text.split('/').all(|segment| !matches!(segment, "" | "." | ".."));
            assert_eq!(FilePath::parse(&text).is_ok(), is_valid, "{text:?}");
        }
    }

    #[test]
    fn unicode_tables_are_those_of_the_format() {
        assert_eq!(unicode_case_mapping::UNICODE_VERSION, (16, 0, 0));
        assert_eq!(unicode_normalization::UNICODE_VERSION, (16, 0, 0));
    }

    #[test]
    fn folding_is_simple_and_follows_nfc() {
        assert_eq!(fold_path("E\u{301}cole/ΟΔΟΣ"), fold_path("\u{e9}COLE/οδος"));
        assert_ne!(fold_path("straße"), fold_path("strasse"));
    }

    #[test]
    fn invalid_paths_are_refused() {
        for text in ["", "/a", "a/", "a//b", "a/./b", "a/..", "a\\b", "a\nb", "\u{1}/tags/a"] {
            assert_eq!(FilePath::parse(text).unwrap_err().code, ErrorCode::InvalidPath, "{text:?}");
        }
    }

    #[test]
    fn empty_prefix_omits_system_paths() {
        let path = FilePath::create_system_path("tags/a").unwrap();
        assert!(!PathPrefix::default().matches(&path));
        assert!(PathPrefix::create_system_prefix("tags/").unwrap().matches(&path));
        let path = FilePath::create_shelf_path("ann", IdempotencyKey::default(), 7);
        assert!(!PathPrefix::default().matches(&path));
        assert!(PathPrefix::create_shelf_prefix(Some("ann")).matches(&path));
        assert!(!PathPrefix::create_shelf_prefix(Some("Ann")).matches(&path));
        assert!(FilePath::parse_stored("\u{1}/tags/a").is_err());
    }
}
