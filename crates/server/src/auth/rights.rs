//! What a token allows. Every route asks its `Principal`, whose rights `apply_rules` decides.
//!
//! A right ends at a segment boundary: `art` covers the file `art` and everything under `art/`,
//! but not `artwork/`. The right to write includes the right to read.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use deltastore_model::api::{EffectiveRights, IGNORE_FILE, Identity, LOCKABLE_FILE};
use deltastore_model::limits::AUTHOR_BYTES_MAX;
use deltastore_model::{
    Error, ErrorCode, FilePath, PathFilter, PathPrefix, PathRange, PathRights, PathSet, Result,
    RightsDetail, Version, spell_folded_path,
};

use super::TokenId;
use super::evaluation::{DirectoryFilter, UserRules};

/// The holder of a valid token.
#[derive(Clone)]
pub struct Principal {
    pub identity: Identity,
    pub token_id: TokenId,
    /// The most that the token allows. `rules` exclude parts of it.
    bounds: Arc<Bounds>,
    /// The rules of the user, once they are applied.
    rules: Arc<UserRules>,
    /// Whether they make the rights differ from the token's prefixes.
    is_changed_by_rules: bool,
    can_write_any: OnceLock<bool>,
}

struct Bounds {
    read: PathRights,
    write: PathRights,
    /// `read` as ranges.
    readable: PathSet,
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

impl std::fmt::Debug for Principal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.identity.fmt(formatter)
    }
}

impl Bounds {
    fn new(read: PathRights, write: PathRights) -> Arc<Self> {
        Arc::new(Self { readable: read.to_path_set(), read, write })
    }
}

fn create_key_count_error(prefix: &str) -> Error {
    ErrorCode::TooLarge.with_message(format!(
        "the branches under prefix={prefix:?} repeat too many denied paths to list them; use the \
         prefix of one branch, or end needless mappings with `deltastore access remove-branch`"
    ))
}

impl Principal {
    /// Returns a principal with the rights of the prefixes in `identity`.
    pub fn new(identity: Identity) -> Result<Self> {
        let grant = &identity.grant;
        check_name("user", &grant.user)?;
        let (mut read, mut write) = (parse_rights(&grant.read)?, parse_rights(&grant.write)?);
        read = read.combine_with(&write, |reads, writes| reads || writes);
        write = write.combine_with(&write, |writes, _| writes);
        Ok(Self {
            token_id: parse_token_id(&identity.id)?,
            identity,
            bounds: Bounds::new(read, write),
            rules: Arc::default(),
            is_changed_by_rules: false,
            can_write_any: OnceLock::new(),
        })
    }

    /// Decides the rights of a principal of `new` under the `rules` of its user.
    pub(super) fn apply_rules(&self, rules: Arc<UserRules>) -> Self {
        let (grant, mut principal) = (&self.identity.grant, self.clone());
        if grant.use_rules && grant.read.is_empty() && grant.write.is_empty() {
            let mut all = PathRights::default();
            all.set_value("", true);
            principal.bounds = Bounds::new(all.clone(), all);
        }
        let has_exclusion = |bounds: &PathRights, filter: &PathFilter| {
            bounds.list_keys("").any(|(key, _)| match key.is_empty() || key.ends_with('/') {
                true => !filter.contains_all(key),
                false => !filter.contains(key),
            })
        };
        let is_changed_by_rules = grant.use_rules
            || has_exclusion(&self.bounds.read, &rules.filters.read)
            || has_exclusion(&self.bounds.write, &rules.filters.write);
        Self { rules, is_changed_by_rules, can_write_any: OnceLock::new(), ..principal }
    }

    /// See `PathFilter::list_rights`.
    fn list_read_rights(&self, prefix: &str, detail: RightsDetail) -> (PathRights, bool) {
        self.rules.filters.read.list_rights(&self.bounds.read, prefix, detail)
    }

    /// Returns the identity for a reply, with the rights under the folded `prefix`.
    pub fn describe_identity(&self, prefix: &str) -> Identity {
        let rights = self.is_changed_by_rules.then(|| {
            let (read, is_read_complete) = self.list_read_rights(prefix, RightsDetail::AllKeys);
            let (write, is_write_complete) = self.rules.filters.write.list_rights(
                &self.bounds.write,
                prefix,
                RightsDetail::AllKeys,
            );
            EffectiveRights { read, write, is_truncated: !(is_read_complete && is_write_complete) }
        });
        Identity { rights, ..self.identity.clone() }
    }

    /// Like `describe_identity`, but fails rather than truncate the rights.
    pub fn describe_complete_identity(&self, prefix: &str) -> Result<Identity> {
        let identity = self.describe_identity(prefix);
        match identity.rights.as_ref().is_some_and(|rights| rights.is_truncated) {
            true => Err(create_key_count_error(prefix)),
            false => Ok(identity),
        }
    }

    /// Like `has_read_exclusion`, for writing. Only then can `describe_identity` take long.
    pub fn has_write_exclusion(&self, prefix: &str) -> bool {
        self.is_changed_by_rules && !self.rules.filters.write.contains_all(prefix)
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
        self.rules.filters.has_read_denial
    }

    /// Returns whether `self` may read everything that `other`, of the same token, may. It can be false
    /// for any other change of the exclusions too.
    pub fn can_read_as(&self, other: &Self) -> bool {
        !self.is_changed_by_rules || self.compute_read_digest("") == other.compute_read_digest("")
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

    /// Returns the segments of the token's longest prefix.
    pub fn get_right_depth(&self) -> usize {
        let depths =
            self.bounds.read.list_keys("").map(|(key, _)| key.split_terminator('/').count());
        depths.max().unwrap_or(0)
    }

    pub fn can_read(&self, path: &FilePath) -> bool {
        self.bounds.readable.contains(path.get_folded())
            && self.rules.filters.read.contains(path.get_folded())
    }

    pub fn can_read_all(&self, prefix: &PathPrefix) -> bool {
        self.bounds.read.contains_all(prefix.as_str())
            && self.rules.filters.read.contains_all(prefix.as_str())
    }

    /// Returns whether the file or some file in the directory with the folded `path` is readable.
    pub fn can_read_any(&self, path: &str) -> bool {
        if path.is_empty() || path.ends_with('/') {
            return self.can_read_under(path);
        }
        self.bounds.read.contains(path) && self.rules.filters.read.contains(path)
            || self.can_read_under(&format!("{path}/"))
    }

    /// Returns whether some path that starts with the folded `prefix` is readable.
    pub fn can_read_under(&self, prefix: &str) -> bool {
        self.rules.filters.read.contains_any(&self.bounds.read, prefix)
    }

    /// Returns whether the rules may exclude a file that the token's prefixes allow under the folded `prefix`.
    pub fn has_read_exclusion(&self, prefix: &str) -> bool {
        self.is_changed_by_rules
            && self.bounds.read.contains_any(prefix)
            && !self.rules.filters.read.contains_all(prefix)
    }

    /// Returns the token's ranges under the folded `prefix`, and the filter of those if they need one.
    fn split_readable(&self, prefix: &str) -> (Vec<PathRange>, Option<Arc<DirectoryFilter>>) {
        let ranges =
            Vec::from_iter(self.bounds.readable.list_outer_ranges(&PathRange::for_prefix(prefix)));
        (
            ranges,
            self.has_read_exclusion(prefix).then(|| self.rules.filters.select_directory(prefix)),
        )
    }

    /// Returns the readable paths under `prefix`. A page must be cut from these alone: filtering it
    /// afterwards would show the number of hidden files, and its cursor the length of a hidden path.
    pub fn select_readable(&self, prefix: &PathPrefix) -> PathSet {
        match self.split_readable(prefix.as_str()) {
            (ranges, None) => PathSet::from_iter(ranges),
            (ranges, Some(directory)) => PathSet::from_filter(ranges, directory.filter.clone()),
        }
    }

    /// Returns a value that changes whenever the readable paths under the folded `prefix` do. It depends
    /// on names that the token may not see, so a reply must mask it.
    pub fn compute_read_digest(&self, prefix: &str) -> [u8; 32] {
        let (ranges, directory) = self.split_readable(prefix);
        let digest = directory.map(|directory| *directory.digest.as_bytes());
        blake3::hash(&postcard::to_stdvec(&(ranges, digest)).expect("ranges are serializable"))
            .into()
    }

    /// Returns the unreadable ignore and lockable files that govern a readable path under `prefix`,
    /// in order of their folded paths. The user may read their contents, and nothing else of them.
    pub fn list_hidden_pattern_files(&self, prefix: &PathPrefix) -> Result<Vec<FilePath>> {
        let (rights, is_complete) = self.list_read_rights(prefix.as_str(), RightsDetail::ExactKeys);
        if !is_complete {
            return Err(create_key_count_error(prefix.as_str()));
        }
        let mut directories = BTreeSet::new();
        for (key, _) in rights.list_keys("").filter(|(_, is_readable)| *is_readable) {
            let path = key.trim_end_matches('/');
            directories.extend(path.match_indices('/').map(|(index, _)| &path[..=index]));
        }
        let list_paths =
            |directory| [IGNORE_FILE, LOCKABLE_FILE].map(|name| [directory, name].concat());
        let keys = BTreeSet::from_iter(directories.into_iter().flat_map(list_paths));
        let paths = keys.iter().filter_map(|key| FilePath::parse(&spell_folded_path(key)).ok());
        Ok(paths
            .filter(|path| !self.can_read(path) && Some(path.get_depot()) == prefix.get_depot())
            .collect())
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
        self.bounds.write.contains(path.get_folded())
            && self.rules.filters.write.contains(path.get_folded())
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
        let prefix = prefix.as_str();
        if !self.bounds.write.contains_all(prefix) || !self.rules.filters.write.contains_all(prefix)
        {
            return Err(self.create_refusal(format_args!("write all of prefix={prefix:?}")));
        }
        Ok(())
    }

    /// Refuses a user who can save nothing, before the body that names the paths is read.
    pub fn check_write_any(&self) -> Result<()> {
        let refuse = || self.create_refusal(format_args!("write any path"));
        let can_write_any = || self.rules.filters.write.contains_any(&self.bounds.write, "");
        (self.identity.grant.admin || *self.can_write_any.get_or_init(can_write_any))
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
        if self.can_read_all(prefix) {
            return Ok(vec![prefix.clone()]);
        }
        let (rights, is_complete) = self.list_read_rights(text, RightsDetail::OuterKeys);
        if rights.contains_directory(text) || !is_complete {
            return Ok(vec![prefix.clone()]);
        }
        let mut groups: Vec<&str> = Vec::new();
        for (right, _) in rights.list_keys(text).filter(|(_, is_readable)| *is_readable) {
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
            let paths =
                principal.list_hidden_pattern_files(&PathPrefix::parse(prefix).unwrap()).unwrap();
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
