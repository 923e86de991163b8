//! What the rules mean for one user.
//!
//! The last rule that matches a user and a path decides. A path that is then denied for reading is also
//! denied in each branch of it, whatever the rules say of that branch, and in any order of the mappings.
//! All users share one `PathGraph`, and each set of matching rules adds a few bits for each of its nodes.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::sync::Arc;

use deltastore_model::api::{
    AccessCheckReply, AccessDecision, BranchMapping, Effect, Grant, Right, RuleDocument,
    covers_path, fold_rule_path,
};
use deltastore_model::{ExclusionLayer, NodeIndex, PathFilter, PathGraph, PathGraphBuilder};
use deltastore_store::cache::{CachedValue, MemoryCache, create_cache};

use super::rules::{Rule, RuleSet};

/// For each of the three caches of one state of the rules.
const CACHE_BYTES: usize = 128 << 20;
const SHARD_BYTES_MIN: usize = 16 << 20;
/// Covers the identity and the groups of a principal.
const ENTRY_OVERHEAD_BYTES: usize = 2048;
/// The bytes of the paths that `explain_decision` tries as sources.
const EXPLAINED_BYTES_MAX: usize = 4 << 20;

/// The readable files of one directory.
pub struct DirectoryFilter {
    pub filter: Arc<PathFilter>,
    /// Changes whenever `filter` passes other files.
    pub digest: blake3::Hash,
}

/// A value with its bytes.
#[derive(Clone)]
pub(super) struct Cached<T>(pub T, pub usize);

impl<T: Clone> CachedValue for Cached<T> {
    fn get_memory_bytes(&self) -> u64 {
        (ENTRY_OVERHEAD_BYTES + self.1) as u64
    }
}

pub(super) fn create_rule_cache<K: Eq + Hash, T: Clone>() -> MemoryCache<K, Cached<T>> {
    create_cache(CACHE_BYTES, SHARD_BYTES_MIN)
}

type DirectoryCache = MemoryCache<[u8; 32], Cached<Arc<DirectoryFilter>>>;

/// The files that one set of matching rules allows.
#[derive(Default)]
pub(super) struct RuleFilters {
    pub read: PathFilter,
    pub write: PathFilter,
    pub has_read_denial: bool,
    pub byte_count: usize,
    /// Names the rules in the cache.
    key: [u8; 32],
    directories: Option<Arc<DirectoryCache>>,
}

impl RuleFilters {
    /// Returns `read` for the innermost directory of the folded `prefix`.
    pub fn select_directory(&self, prefix: &str) -> Arc<DirectoryFilter> {
        let directory = &prefix[..prefix.rfind('/').map_or(0, |index| index + 1)];
        let create_value = || {
            let filter = Arc::new(self.read.select_directory(directory));
            let encoding = postcard::to_stdvec(&filter).expect("a filter is serializable");
            let (byte_count, digest) = (filter.estimate_bytes(), blake3::hash(&encoding));
            Cached(Arc::new(DirectoryFilter { filter, digest }), byte_count)
        };
        let Some(cache) = &self.directories else { return create_value().0 };
        let key = blake3::keyed_hash(&self.key, directory.as_bytes()).into();
        get_or_create(cache, key, create_value)
    }
}

fn get_or_create<T: Clone>(
    cache: &MemoryCache<[u8; 32], Cached<T>>,
    key: [u8; 32],
    create_value: impl FnOnce() -> Cached<T>,
) -> T {
    let insert_value = || {
        let value = create_value();
        cache.insert(key, value.clone());
        value
    };
    cache.get(&key).unwrap_or_else(insert_value).0
}

/// The result of the rules for one token.
#[derive(Default)]
pub(super) struct UserRules {
    pub groups: BTreeSet<String>,
    pub filters: Arc<RuleFilters>,
    /// `None` if no rule matches.
    pub may_see_status: Option<bool>,
}

/// The paths of the rules and mappings of one `RuleSet`.
pub(super) struct RuleGraph {
    graph: Arc<PathGraph>,
    /// The node of each rule.
    rule_nodes: Vec<NodeIndex>,
    /// The folded sources of each destination.
    sources: HashMap<NodeIndex, BTreeSet<String>>,
    filters: MemoryCache<[u8; 32], Cached<Arc<RuleFilters>>>,
    directories: Arc<DirectoryCache>,
}

impl RuleGraph {
    pub fn new<'a>(rules: &'a [Rule], mappings: impl Iterator<Item = [&'a str; 2]>) -> Self {
        let (mut builder, mut sources) =
            (PathGraphBuilder::default(), HashMap::<_, BTreeSet<_>>::new());
        let rule_nodes = rules.iter().map(|rule| builder.add_path(&rule.path)).collect();
        for [source, destination] in mappings {
            sources
                .entry(builder.add_mapping(source, destination))
                .or_default()
                .insert(source.into());
        }
        Self {
            graph: builder.build_graph().into(),
            rule_nodes,
            sources,
            filters: create_rule_cache(),
            directories: create_rule_cache().into(),
        }
    }

    /// Returns the files for which the last of `rules` that decides `right` is a denial, and with
    /// `needs_grant` those without any.
    fn create_layer(
        &self,
        rules: &[(usize, &Rule)],
        right: Right,
        (needs_grant, follows_branches): (bool, bool),
    ) -> Arc<ExclusionLayer> {
        let rules = rules.iter().filter(|(_, rule)| rule.document.rule.decides_right(right));
        let values = rules.map(|(index, rule)| (self.rule_nodes[*index], rule.is_denial()));
        ExclusionLayer::new(&self.graph, values, needs_grant, follows_branches).into()
    }

    fn create_filter(&self, layers: impl IntoIterator<Item = Arc<ExclusionLayer>>) -> PathFilter {
        PathFilter::new(self.graph.clone(), layers.into_iter())
    }

    /// `rules` are ascending, each with its index.
    fn get_filters(&self, rules: &[(usize, &Rule)], needs_grant: bool) -> Arc<RuleFilters> {
        let indexes = rules.iter().flat_map(|(index, _)| (*index as u32).to_le_bytes());
        let key = blake3::hash(&Vec::from_iter(indexes.chain([needs_grant.into()]))).into();
        get_or_create(&self.filters, key, || {
            let denied = self.create_layer(rules, Right::Read, (false, true));
            let unreadable =
                needs_grant.then(|| self.create_layer(rules, Right::Read, (true, false)));
            let unwritable = self.create_layer(rules, Right::Write, (needs_grant, false));
            // Each of the three layers has two bits for each node.
            let byte_count = self.graph.get_node_count() * 3 / 4;
            let filters = RuleFilters {
                byte_count,
                read: self.create_filter([denied.clone()].into_iter().chain(unreadable)),
                has_read_denial: denied.has_exclusion(),
                write: self.create_filter([denied, unwritable]),
                key,
                directories: Some(self.directories.clone()),
            };
            Cached(filters.into(), byte_count)
        })
    }

    /// Returns the nearest path that `denied` excludes, among the folded `path` and its sources.
    fn find_denied_source(&self, denied: &PathFilter, path: &str) -> Option<String> {
        let (mut queue, mut known_paths) = (VecDeque::from([path.to_owned()]), HashSet::new());
        let mut byte_count = 0;
        while let Some(path) = queue.pop_front() {
            if !denied.contains(&path) {
                return Some(path);
            }
            for (node, rest) in self.graph.list_directories(&path) {
                for source in self.sources.get(&node).into_iter().flatten() {
                    byte_count += source.len() + rest.len();
                    if byte_count > EXPLAINED_BYTES_MAX {
                        break;
                    }
                    let source_path = format!("{source}/{rest}");
                    queue.extend(known_paths.insert(source_path.clone()).then_some(source_path));
                }
            }
        }
        None
    }
}

impl RuleSet {
    /// Returns whether any rule denies the reading of a file in the source of `mapping`.
    pub fn has_denial_in(&self, mapping: &BranchMapping) -> bool {
        let is_read_denial =
            |rule: &Rule| rule.is_denial() && rule.document.rule.right == Right::Read;
        let rules = Vec::from_iter(self.list_rules().filter(|(_, rule)| is_read_denial(rule)));
        !rules.is_empty() && {
            let filters = self.get_graph().get_filters(&rules, false);
            !filters.read.contains_all(&(fold_rule_path(&mapping.source) + "/"))
        }
    }

    /// No denial applies to an admin.
    pub(super) fn evaluate_rules(&self, grant: &Grant) -> UserRules {
        let groups = self.list_groups(&grant.user);
        let mut rules = self.select_rules(&grant.user, &groups);
        rules.retain(|(_, rule)| !(grant.admin && rule.is_denial()));
        let is_status_rule = |rule: &Rule| rule.document.rule.right == Right::Status;
        let status_rule = rules.iter().rfind(|(_, rule)| is_status_rule(rule));
        let may_see_status = status_rule.map(|(_, rule)| !rule.is_denial());
        rules.retain(|(_, rule)| !is_status_rule(rule));
        let filters = match grant.use_rules || rules.iter().any(|(_, rule)| rule.is_denial()) {
            true => self.get_graph().get_filters(&rules, grant.use_rules),
            false => Arc::default(),
        };
        UserRules { groups, filters, may_see_status }
    }

    /// Returns the result of `evaluate_rules` for the folded `path`, and the rules behind it.
    pub fn explain_decision(&self, user: &str, path: &str) -> AccessCheckReply {
        let grant = Grant { user: user.into(), use_rules: true, ..Grant::default() };
        let UserRules { groups, filters, .. } = self.evaluate_rules(&grant);
        let (rules, graph) = (self.select_rules(user, &groups), self.get_graph());
        let find_rule = |right, path: &str| {
            let decides = |rule: &&Rule| {
                rule.document.rule.decides_right(right) && covers_path(&rule.path, path)
            };
            rules.iter().map(|(_, rule)| *rule).rfind(decides).map(|rule| rule.document.clone())
        };
        let [denied, mapped] = [false, true].map(|follows_branches| {
            graph.create_filter([graph.create_layer(
                &rules,
                Right::Read,
                (false, follows_branches),
            )])
        });
        let is_inherited = !mapped.contains(path);
        let source_path = is_inherited.then(|| graph.find_denied_source(&denied, path)).flatten();
        let is_denial = |document: &RuleDocument| document.rule.effect == Effect::Deny;
        let decide = |right, filter: &PathFilter| {
            let (allowed, rule) = (filter.contains(path), find_rule(right, path));
            if !is_inherited || rule.as_ref().is_some_and(is_denial) {
                return AccessDecision {
                    allowed,
                    rule,
                    source_path: None,
                    has_too_many_sources: false,
                };
            }
            AccessDecision {
                allowed,
                rule: source_path.as_ref().and_then(|source| find_rule(Right::Read, source)),
                source_path: source_path.clone(),
                has_too_many_sources: source_path.is_none(),
            }
        };
        AccessCheckReply {
            read: decide(Right::Read, &filters.read),
            write: decide(Right::Write, &filters.write),
            groups: groups.iter().cloned().collect(),
        }
    }
}
