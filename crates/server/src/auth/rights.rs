//! What a token allows.
//!
//! A right ends at a segment boundary: `art` covers the file `art` and everything under `art/`,
//! but not `artwork/`. The right to write includes the right to read.

use deltastore_model::api::{IGNORE_FILE, Identity, LOCKABLE_FILE};
use deltastore_model::limits::AUTHOR_BYTES_MAX;
use deltastore_model::{Error, ErrorCode, FilePath, PathPrefix, PathRange, PathSet, Result};

use super::TokenId;

/// The holder of a valid token.
#[derive(Clone, Debug)]
pub struct Principal {
    pub identity: Identity,
    pub token_id: TokenId,
    read: Vec<PathPrefix>,
    write: Vec<PathPrefix>,
}

/// Returns whether `right` covers the folded `path`.
fn covers_path(right: &PathPrefix, path: &str) -> bool {
    let right = right.as_str();
    path.strip_prefix(right).is_some_and(|rest| {
        right.is_empty() || right.ends_with('/') || rest.is_empty() || rest.starts_with('/')
    })
}

/// Returns whether `right` covers every path that starts with `prefix`.
fn covers_prefix(right: &PathPrefix, prefix: &PathPrefix) -> bool {
    covers_path(right, &format!("{}x", prefix.as_str())) && covers_path(right, prefix.as_str())
}

fn find_common_prefix<'a>(left: &'a str, right: &str) -> &'a str {
    let pairs = left.chars().zip(right.chars()).take_while(|(left, right)| left == right);
    &left[..pairs.map(|(character, _)| character.len_utf8()).sum()]
}

/// Refuses a right of a new token that is an exclusion or a wildcard of another tool. As a literal
/// prefix it would match nothing.
pub fn check_right(right: &str) -> Result<()> {
    let cause = if right.starts_with(['-', '!', '^']) {
        "is an exclusion; grant each allowed directory instead"
    } else if right.contains(['*', '?']) || right.ends_with("...") || right.contains("/.../") {
        "has a wildcard; name the directory, which covers everything in it, or '' for all"
    } else {
        return Ok(());
    };
    Err(ErrorCode::InvalidRequest.with_message(format!("right={right:?} {cause}")))
}

pub fn parse_token_id(text: &str) -> Result<TokenId> {
    hex::FromHex::from_hex(text).map_err(|_| {
        ErrorCode::InvalidRequest.with_message(format!("token id={text:?} is not 32 hex digits"))
    })
}

impl Principal {
    pub fn new(identity: Identity) -> Result<Self> {
        let user = &identity.grant.user;
        if !(1..=AUTHOR_BYTES_MAX).contains(&user.len()) || user.contains(char::is_control) {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "user={user:?} must have 1 to {AUTHOR_BYTES_MAX} bytes and no control character"
            )));
        }
        let parse_prefixes = |texts: &[String]| -> Result<Vec<PathPrefix>> {
            texts.iter().map(|text| PathPrefix::parse(text)).collect()
        };
        Ok(Self {
            token_id: parse_token_id(&identity.id)?,
            read: parse_prefixes(&identity.grant.read)?,
            write: parse_prefixes(&identity.grant.write)?,
            identity,
        })
    }

    pub fn get_user(&self) -> &str {
        &self.identity.grant.user
    }

    pub fn list_read_rights(&self) -> impl Iterator<Item = &PathPrefix> {
        self.read.iter().chain(&self.write)
    }

    fn create_refusal(&self, action: std::fmt::Arguments) -> Error {
        ErrorCode::Forbidden.with_message(format!(
            "user={:?} may not {action}; ask an operator for a token with that right",
            self.get_user()
        ))
    }

    /// Returns the segments of the longest right. A directory that deep is readable wholly or not at all.
    pub fn get_right_depth(&self) -> usize {
        let depths =
            self.list_read_rights().map(|right| right.as_str().split_terminator('/').count());
        depths.max().unwrap_or(0)
    }

    pub fn can_read(&self, path: &FilePath) -> bool {
        self.list_read_rights().any(|right| covers_path(right, path.get_folded()))
    }

    pub fn can_read_all(&self, prefix: &PathPrefix) -> bool {
        self.list_read_rights().any(|right| covers_prefix(right, prefix))
    }

    /// Returns the readable parts of `ranges`.
    pub fn narrow_ranges(&self, ranges: &[PathRange]) -> Vec<PathRange> {
        let rights =
            self.list_read_rights().flat_map(|right| PathRange::for_segments(right.as_str()));
        rights
            .flat_map(|right| ranges.iter().filter_map(move |range| range.intersect(&right)))
            .collect()
    }

    /// Returns the readable paths under `prefix`. A page must be cut from these alone: filtering it
    /// afterwards would show the number of hidden files, and its cursor the length of a hidden path.
    pub fn select_readable(&self, prefix: &PathPrefix) -> PathSet {
        PathSet::from_iter(self.narrow_ranges(&[PathRange::for_prefix(prefix.as_str())]))
    }

    /// Returns the unreadable ignore and lockable files that govern a readable path under `prefix`,
    /// in order of their folded paths. The user may read their contents, and nothing else of them.
    pub fn list_hidden_pattern_files(&self, prefix: &PathPrefix) -> Vec<FilePath> {
        let texts = self.identity.grant.read.iter().chain(&self.identity.grant.write);
        let rights = texts.zip(self.list_read_rights());
        let mut paths = Vec::new();
        for (text, _) in rights.filter(|(_, right)| right.intersect(prefix).is_some()) {
            for (index, _) in text.match_indices('/') {
                let parse_path = |name| FilePath::parse(&[&text[..=index], name].concat()).ok();
                paths.extend([IGNORE_FILE, LOCKABLE_FILE].into_iter().filter_map(parse_path));
            }
        }
        paths.retain(|path| !self.can_read(path) && Some(path.get_depot()) == prefix.get_depot());
        paths.sort_by(|left, right| left.get_folded().cmp(right.get_folded()));
        paths.dedup_by(|left, right| left.get_folded() == right.get_folded());
        paths
    }

    /// Parses a path that the user wants to read.
    pub fn parse_readable(&self, text: &str) -> Result<FilePath> {
        let path = FilePath::parse(text)?;
        if !self.can_read(&path) {
            return Err(self.create_refusal(format_args!("read path={path:?}")));
        }
        Ok(path)
    }

    /// Parses a path that the user wants to save.
    pub fn parse_writable(&self, text: &str) -> Result<FilePath> {
        let path = FilePath::parse(text)?;
        if !self.write.iter().any(|right| covers_path(right, path.get_folded())) {
            return Err(self.create_refusal(format_args!("write path={path:?}")));
        }
        Ok(path)
    }

    /// A tag name needs the right to write the path of that name.
    pub fn check_tag_name(&self, name: &str) -> Result<()> {
        self.parse_writable(name).map(drop).map_err(|_| {
            ErrorCode::Forbidden.with_message(format!(
                "user={:?} may not use tag={name:?}; choose a name below one of the token's write \
                 prefixes {:?}",
                self.get_user(),
                self.identity.grant.write
            ))
        })
    }

    pub fn check_write_all(&self, prefix: &PathPrefix) -> Result<()> {
        if !self.write.iter().any(|right| covers_prefix(right, prefix)) {
            let prefix = prefix.as_str();
            return Err(self.create_refusal(format_args!("write all of prefix={prefix:?}")));
        }
        Ok(())
    }

    /// Refuses a user who can save nothing, before the body that names the paths is read.
    pub fn check_write_any(&self) -> Result<()> {
        let refuse = || self.create_refusal(format_args!("write any path"));
        (!self.write.is_empty() || self.identity.grant.admin).then_some(()).ok_or_else(refuse)
    }

    pub fn check_import(&self) -> Result<()> {
        let refuse = || self.create_refusal(format_args!("set author or time (the import right)"));
        self.identity.grant.import.then_some(()).ok_or_else(refuse)
    }

    pub fn check_admin(&self) -> Result<()> {
        let refuse = || self.create_refusal(format_args!("change the cluster (the admin right)"));
        self.identity.grant.admin.then_some(()).ok_or_else(refuse)
    }

    /// Returns disjoint, ascending prefixes that hold all readable files under `prefix`; never
    /// none. Rights in one depot share a prefix, so that a listing shows one state of the depot.
    /// The prefixes may hold unreadable files too.
    pub fn narrow_prefix(&self, prefix: &PathPrefix) -> Result<Vec<PathPrefix>> {
        if self.can_read_all(prefix) {
            return Ok(vec![prefix.clone()]);
        }
        let text = prefix.as_str();
        let rights = self.list_read_rights().map(PathPrefix::as_str);
        let mut rights: Vec<&str> = rights.filter(|right| right.starts_with(text)).collect();
        rights.sort_unstable();
        let mut groups: Vec<&str> = Vec::new();
        for right in rights {
            match groups.last_mut() {
                Some(last) if right.starts_with(*last) => {}
                Some(last) if find_common_prefix(last, right).contains('/') => {
                    *last = find_common_prefix(last, right);
                }
                _ => groups.push(right),
            }
        }
        if groups.is_empty() {
            return Err(self.create_refusal(format_args!("read under prefix={text:?}")));
        }
        Ok(groups.into_iter().map(PathPrefix::from_folded).collect())
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::api::Grant;

    use super::*;

    fn create_principal(read: &[&str], write: &[&str]) -> Principal {
        let convert = |texts: &[&str]| texts.iter().map(|text| text.to_string()).collect();
        let (read, write) = (convert(read), convert(write));
        let grant = Grant { user: "ada".into(), read, write, ..Grant::default() };
        Principal::new(crate::auth::create_identity(grant, jiff::Timestamp::UNIX_EPOCH)).unwrap()
    }

    fn narrow_prefix(read: &[&str], prefix: &str) -> Result<Vec<String>> {
        let groups = create_principal(read, &[]).narrow_prefix(&PathPrefix::parse(prefix)?)?;
        Ok(groups.iter().map(|group| group.as_str().to_owned()).collect())
    }

    #[test]
    fn rights_are_folded_and_end_at_a_segment_boundary() {
        let principal = create_principal(&["Art"], &["game/maps/"]);
        for path in ["art", "ART/a", "game/Maps/a"] {
            assert!(principal.parse_readable(path).is_ok(), "{path}");
        }
        for path in ["artwork/a", "art.txt", "game/maps", "game/maps2/a"] {
            assert_eq!(principal.parse_readable(path).unwrap_err().code, ErrorCode::Forbidden);
        }
        assert!(principal.parse_writable("game/maps/a").is_ok());
        assert!(principal.parse_writable("art/a").is_err());
    }

    #[test]
    fn exclusions_and_wildcards_are_no_new_rights_but_stay_valid_in_a_token() {
        for right in ["-game/secret", "!game/secret", "game/*", "*", "game/...", "game/.../a"] {
            assert_eq!(check_right(right).unwrap_err().code, ErrorCode::InvalidRequest, "{right}");
        }
        for right in ["", "game/-old", "game/a-b/", "game/[ui]"] {
            assert!(check_right(right).is_ok(), "{right}");
        }
        assert!(create_principal(&["-old", "game/*"], &[]).parse_readable("-old/a").is_ok());
    }

    #[test]
    fn pattern_files_above_a_right_govern_it() {
        let principal = create_principal(&["Game/Art/ui/", "other/a"], &["game/maps/a.map"]);
        let list_ignore_files = |prefix| {
            let paths = principal.list_hidden_pattern_files(&PathPrefix::parse(prefix).unwrap());
            let directories = paths.iter().map(|path| path.get_folded().strip_suffix(IGNORE_FILE));
            Vec::from_iter(directories.flatten().map(String::from))
        };
        assert_eq!(list_ignore_files("game/"), ["game/", "game/art/", "game/maps/"]);
        assert_eq!(list_ignore_files("game/art/ui/icons/"), ["game/", "game/art/"]);
        assert!(list_ignore_files("game/secret/").is_empty());
    }

    #[test]
    fn right_does_not_cover_the_prefix_of_its_siblings() {
        let principal = create_principal(&["art"], &[]);
        for (prefix, expected) in [("", false), ("ar", false), ("art", false), ("art/", true)] {
            assert_eq!(principal.can_read_all(&PathPrefix::parse(prefix).unwrap()), expected);
        }
    }

    #[test]
    fn listing_is_narrowed_to_one_prefix_for_each_depot() {
        let rights = ["z/", "game/audio/", "game/art/", "game/art/ui/", "b", "b/c/"];
        assert_eq!(narrow_prefix(&rights, "").unwrap(), ["b", "game/a", "z/"]);
        assert_eq!(narrow_prefix(&rights, "game/ar").unwrap(), ["game/art/"]);
        assert_eq!(narrow_prefix(&rights, "game/art/h").unwrap(), ["game/art/h"]);
        assert_eq!(narrow_prefix(&rights, "bb").unwrap_err().code, ErrorCode::Forbidden);
    }
}
