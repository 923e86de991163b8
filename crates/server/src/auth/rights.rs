//! What a token allows. Every route asks its `Principal`, whose rights `apply_rules` decides.
//!
//! A right ends at a segment boundary: `art` covers the file `art` and everything under `art/`,
//! but not `artwork/`. The right to write includes the right to read.

use std::sync::Arc;

use deltastore_model::api::{EffectiveRights, IGNORE_FILE, Identity, LOCKABLE_FILE};
use deltastore_model::limits::AUTHOR_BYTES_MAX;
use deltastore_model::{
    Error, ErrorCode, FilePath, PathPrefix, PathRange, PathRights, PathSet, Result, Version,
    fold_path,
};

use super::TokenId;
use super::rules::UserRules;

/// The holder of a valid token.
#[derive(Clone, Debug)]
pub struct Principal {
    pub identity: Identity,
    pub token_id: TokenId,
    rights: EffectiveRights,
    /// `rights.read` as ranges.
    readable: PathSet,
    right_depth: usize,
    /// The rules of the user, once they are applied.
    rules: Arc<UserRules>,
    /// Whether they make `rights` differ from the token's prefixes.
    is_changed_by_rules: bool,
}

pub fn find_common_prefix<'a>(left: &'a str, right: &str) -> &'a str {
    let pairs = left.chars().zip(right.chars()).take_while(|(left, right)| left == right);
    &left[..pairs.map(|(character, _)| character.len_utf8()).sum()]
}

/// Refuses a right of a new token that is an exclusion or a wildcard of another tool. As a literal
/// prefix it would match nothing.
pub fn check_right(right: &str) -> Result<()> {
    let cause = if right.starts_with(['-', '!', '^']) {
        "is an exclusion; use `deltastore access deny`"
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

/// Checks the name of a user or a group, which `kind` says.
pub fn check_name(kind: &str, name: &str) -> Result<()> {
    if !(1..=AUTHOR_BYTES_MAX).contains(&name.len()) || name.contains(char::is_control) {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "{kind}={name:?} must have 1 to {AUTHOR_BYTES_MAX} bytes and no control character"
        )));
    }
    Ok(())
}

fn parse_rights(texts: &[String]) -> Result<PathRights> {
    let mut rights = PathRights::default();
    for text in texts {
        rights.set_value(PathPrefix::parse(text)?.as_str(), true);
    }
    Ok(rights)
}

impl Principal {
    /// Returns a principal with the rights of the prefixes in `identity`.
    pub fn new(identity: Identity) -> Result<Self> {
        let grant = &identity.grant;
        check_name("user", &grant.user)?;
        let (read, write) = (parse_rights(&grant.read)?, parse_rights(&grant.write)?);
        let rights = EffectiveRights {
            read: read.combine_with(&write, |reads, writes| reads || writes),
            write: write.combine_with(&write, |writes, _| writes),
        };
        let token_id = parse_token_id(&identity.id)?;
        Ok(Self::from_rights(identity, token_id, rights))
    }

    fn from_rights(identity: Identity, token_id: TokenId, rights: EffectiveRights) -> Self {
        let depths = rights.read.list_keys("").map(|(key, _)| key.split_terminator('/').count());
        Self {
            identity,
            token_id,
            readable: rights.read.to_path_set(),
            right_depth: depths.max().unwrap_or(0),
            rights,
            rules: Arc::default(),
            is_changed_by_rules: false,
        }
    }

    /// Decides the rights of a principal of `new` under the `rules` of its user.
    pub(super) fn apply_rules(&self, rules: Arc<UserRules>) -> Self {
        let grant = &self.identity.grant;
        let has_prefixes = !grant.read.is_empty() || !grant.write.is_empty();
        let decide = |own: &PathRights, granted: &PathRights, denied: &PathRights| {
            let allowed = match (grant.use_rules, has_prefixes) {
                (false, _) => own,
                (true, false) => granted,
                (true, true) => &own.combine_with(granted, |own, granted| own && granted),
            };
            allowed.combine_with(denied, |allowed, denied| allowed && !denied)
        };
        let UserRules { granted, denied, .. } = &*rules;
        let rights = EffectiveRights {
            read: decide(&self.rights.read, &granted.read, &denied.read),
            write: decide(&self.rights.write, &granted.write, &denied.write),
        };
        let is_changed_by_rules = grant.use_rules || rights != self.rights;
        let principal = Self::from_rights(self.identity.clone(), self.token_id, rights);
        Self { rules, is_changed_by_rules, ..principal }
    }

    /// Returns the identity for a reply, with the rights under the folded `prefix`.
    pub fn describe_identity(&self, prefix: &str) -> Identity {
        let rights = self.is_changed_by_rules.then(|| EffectiveRights {
            read: self.rights.read.select_prefix(prefix),
            write: self.rights.write.select_prefix(prefix),
        });
        Identity { rights, ..self.identity.clone() }
    }

    pub fn get_user(&self) -> &str {
        &self.identity.grant.user
    }

    pub fn is_changed_by_rules(&self) -> bool {
        self.is_changed_by_rules
    }

    pub fn is_member(&self, group: &str) -> bool {
        self.rules.groups.contains(group)
    }

    /// Returns whether a rule denies the user some file, which a new branch could inherit.
    pub fn has_read_denial(&self) -> bool {
        self.rules.has_read_denial
    }

    /// Returns whether `self` may read everything that `other` may.
    pub fn can_read_as(&self, other: &Self) -> bool {
        let lost = other.rights.read.combine_with(&self.rights.read, |other, own| other && !own);
        !lost.contains_any("")
    }

    fn get_remedy(&self) -> &'static str {
        match self.is_changed_by_rules {
            true => "`deltastore access check USER PATH` names the deciding rule",
            false => "ask an operator for a token with that right",
        }
    }

    fn create_refusal(&self, action: std::fmt::Arguments) -> Error {
        let (user, remedy) = (self.get_user(), self.get_remedy());
        ErrorCode::Forbidden.with_message(format!("user={user:?} may not {action}; {remedy}"))
    }

    /// Refuses `action` unless the token `has_right`, which no rule can give.
    fn check_flag(&self, has_right: bool, action: &str) -> Result<()> {
        has_right.then_some(()).ok_or_else(|| {
            ErrorCode::Forbidden.with_message(format!(
                "user={:?} may not {action}; ask an operator for a token with that right",
                self.get_user()
            ))
        })
    }

    /// Returns the segments of the longest right. A directory that deep is readable wholly or not at all.
    pub fn get_right_depth(&self) -> usize {
        self.right_depth
    }

    pub fn get_readable_paths(&self) -> &PathSet {
        &self.readable
    }

    pub fn can_read(&self, path: &FilePath) -> bool {
        self.readable.contains(path.get_folded())
    }

    pub fn can_read_all(&self, prefix: &PathPrefix) -> bool {
        self.rights.read.contains_all(prefix.as_str())
    }

    /// Returns whether the file or some file in the directory with the folded `path` is readable.
    pub fn can_read_any(&self, path: &str) -> bool {
        !self.narrow_ranges(&PathRange::for_segments(path)).is_empty()
    }

    /// Returns the readable parts of `ranges`.
    pub fn narrow_ranges(&self, ranges: &[PathRange]) -> Vec<PathRange> {
        ranges.iter().flat_map(|range| self.readable.intersect_range(range)).collect()
    }

    /// Returns the readable paths under `prefix`. A page must be cut from these alone: filtering it
    /// afterwards would show the number of hidden files, and its cursor the length of a hidden path.
    pub fn select_readable(&self, prefix: &PathPrefix) -> PathSet {
        PathSet::from_iter(self.narrow_ranges(&[PathRange::for_prefix(prefix.as_str())]))
    }

    /// Returns the unreadable ignore and lockable files that govern a readable path under `prefix`,
    /// in order of their folded paths. The user may read their contents, and nothing else of them.
    pub fn list_hidden_pattern_files(&self, prefix: &PathPrefix) -> Vec<FilePath> {
        let (grant, read) = (&self.identity.grant, &self.rights.read);
        let mut paths = Vec::new();
        for text in grant.read.iter().chain(&grant.write).chain(&self.rules.granted_paths) {
            let right = PathPrefix::from_folded(&fold_path(text));
            if right.intersect(prefix).is_none_or(|common| !read.contains_any(common.as_str()))
                || !self.can_read_any(right.as_str())
            {
                continue;
            }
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

    /// Like `parse_readable`, but also takes the path of a shelved content. Only `authorize_version`
    /// decides on that.
    pub fn parse_stored(&self, text: &str) -> Result<FilePath> {
        match FilePath::parse_stored(text)? {
            path if path.is_shelf_path() => Ok(path),
            _ => self.parse_readable(text),
        }
    }

    /// Returns `version` if the user may read it. A shelved one has the rights of its target, which a
    /// refusal does not name.
    pub fn authorize_version(&self, version: Version) -> Result<Version> {
        let path = version.entry.get_target().0;
        if path.is_shelf_path() || !self.can_read(path) {
            return Err(self.create_refusal(format_args!("read version={}", version.id)));
        }
        Ok(version)
    }

    pub fn can_write(&self, path: &FilePath) -> bool {
        self.rights.write.contains(path.get_folded())
    }

    /// Parses a path that the user wants to save.
    pub fn parse_writable(&self, text: &str) -> Result<FilePath> {
        let path = FilePath::parse(text)?;
        if !self.can_write(&path) {
            return Err(self.create_refusal(format_args!("write path={path:?}")));
        }
        Ok(path)
    }

    /// A tag name needs the right to write the path of that name.
    pub fn check_tag_name(&self, name: &str) -> Result<()> {
        self.parse_writable(name).map(drop).map_err(|_| {
            if self.is_changed_by_rules {
                return self.create_refusal(format_args!("write the path of tag={name:?}"));
            }
            ErrorCode::Forbidden.with_message(format!(
                "user={:?} may not use tag={name:?}; choose a name below one of the token's write \
                 prefixes {:?}",
                self.get_user(),
                self.identity.grant.write
            ))
        })
    }

    pub fn check_read_all(&self, prefix: &PathPrefix) -> Result<()> {
        let refuse =
            || self.create_refusal(format_args!("read all of prefix={:?}", prefix.as_str()));
        self.can_read_all(prefix).then_some(()).ok_or_else(refuse)
    }

    pub fn check_write_all(&self, prefix: &PathPrefix) -> Result<()> {
        if !self.rights.write.contains_all(prefix.as_str()) {
            let prefix = prefix.as_str();
            return Err(self.create_refusal(format_args!("write all of prefix={prefix:?}")));
        }
        Ok(())
    }

    /// Refuses a user who can save nothing, before the body that names the paths is read.
    pub fn check_write_any(&self) -> Result<()> {
        let refuse = || self.create_refusal(format_args!("write any path"));
        (self.rights.write.contains_any("") || self.identity.grant.admin)
            .then_some(())
            .ok_or_else(refuse)
    }

    pub fn check_import(&self) -> Result<()> {
        self.check_flag(self.identity.grant.import, "set author or time (the import right)")
    }

    pub fn check_admin(&self) -> Result<()> {
        self.check_flag(self.identity.grant.admin, "change the cluster (the admin right)")
    }

    pub fn check_status(&self) -> Result<()> {
        let grant = &self.identity.grant;
        let is_allowed = grant.admin || self.rules.may_see_status.unwrap_or(!grant.use_rules);
        is_allowed.then_some(()).ok_or_else(|| {
            ErrorCode::Forbidden.with_message(format!(
                "user={:?} may not see status or metrics; ask an operator for `deltastore access \
                 grant USER --status`",
                self.get_user()
            ))
        })
    }

    /// Returns disjoint, ascending prefixes that hold all readable files under `prefix`; never
    /// none. Rights in one depot share a prefix, so that a listing shows one state of the depot.
    /// The prefixes may hold unreadable files too.
    pub fn narrow_prefix(&self, prefix: &PathPrefix) -> Result<Vec<PathPrefix>> {
        let text = prefix.as_str();
        if self.rights.read.contains_directory(text) {
            return Ok(vec![prefix.clone()]);
        }
        let mut groups: Vec<&str> = Vec::new();
        for (right, _) in self.rights.read.list_keys(text).filter(|(_, is_readable)| *is_readable) {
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
