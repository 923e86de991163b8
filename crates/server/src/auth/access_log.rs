//! The edits of groups, rules, branch mappings and policies. They are stored among the revocations,
//! so that a node loads, polls and confirms both together.
//!
//! An edit is one change, whose message is an `EditRecord`. It has a file of its own, which listings
//! return, and a version of the file `tip`, whose parents are the edits that its author's site had. So
//! no replica or backup has an edit without those. Edits apply in the order of their numbers, and each
//! has a number above those of all acknowledged edits. Concurrent ones all apply, by their names.
//! Only a branch mapping is saved before the other sites are asked; see `Revocations::add_branch`.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, Node, RecordCoverage};
use deltastore_model::api::{
    AccessEdit, AccessRule, BranchMapping, Effect, Right, Subject, covers_path, fold_rule_path,
};
use deltastore_model::limits::{MESSAGE_BYTES_MAX, PARENT_COUNT_MAX};
use deltastore_model::{
    ChangeHeader, ChangeRecord, Entry, ErrorCode, FileHeads, FilePath, IdempotencyKey, PathPrefix,
    Result, Version, VersionId,
};
use deltastore_store::cache::MemoryCache;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::evaluation::{Cached, create_rule_cache};
use super::records::create_local_record;
use super::rules::RuleSet;
use super::{Principal, TokenId, generate_edit_id};

const EDIT_DIRECTORY: &str = "revocations/access/edits/";
const TIP_NAME: &str = "revocations/access/tip";

#[derive(Serialize, Deserialize)]
struct EditRecord {
    number: u64,
    /// That of its file.
    name: String,
    /// Of several records with this id, only the first applies.
    request_id: String,
    #[serde(flatten)]
    content: EditContent,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EditContent {
    pub edits: Vec<AccessEdit>,
    /// Names the attempt to create a branch that the edits are for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt_id: Option<String>,
    /// Attempts that can create no branch. Their records do not apply, whatever their numbers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_attempt_ids: Vec<String>,
}

/// The result of all edits that a node had at one time.
pub struct AccessState {
    pub rule_set: RuleSet,
    request_ids: HashSet<String>,
    /// The applied mappings in order, each with its `EditContent::attempt_id`.
    mappings: Vec<(BranchMapping, Option<String>)>,
    principals: MemoryCache<TokenId, Cached<Arc<Principal>>>,
}

impl AccessState {
    fn new<'a>(records: impl Iterator<Item = &'a EditRecord> + Clone) -> Self {
        let (mut rule_set, mut request_ids) = (RuleSet::default(), HashSet::new());
        let failed_ids: HashSet<_> =
            records.clone().flat_map(|record| &record.content.failed_attempt_ids).collect();
        let mut mappings = Vec::new();
        for record in records.filter(|record| request_ids.insert(record.request_id.clone())) {
            let EditContent { edits, attempt_id, .. } = &record.content;
            if attempt_id.as_ref().is_some_and(|id| failed_ids.contains(id)) {
                continue;
            }
            for edit in edits {
                rule_set.apply_edit(edit);
                if let AccessEdit::AddBranch(mapping) = edit {
                    mappings.push((mapping.clone(), attempt_id.clone()));
                }
            }
        }
        for (prefix, error) in rule_set.policies.compile_patterns() {
            tracing::error!(%error, prefix, "invalid policy");
        }
        Self { rule_set, request_ids, mappings, principals: create_rule_cache() }
    }

    /// Returns whether `mapping` is the last one, and stays unless `attempt_id` fails.
    pub fn is_last_mapping(&self, mapping: &BranchMapping, attempt_id: Option<&str>) -> bool {
        self.rule_set.is_last_branch(mapping)
            && (self.mappings.last())
                .is_some_and(|(last, id)| last == mapping && id.as_deref() == attempt_id)
    }

    /// Returns the attempts whose destinations are taken once the branch of `mapping` exists.
    pub fn list_rival_attempts(&self, mapping: &BranchMapping) -> Vec<String> {
        let fold = |mapping: &BranchMapping| {
            [&mapping.source, &mapping.destination].map(|path| fold_rule_path(path))
        };
        let (own, mut ids) = (fold(mapping), Vec::new());
        for (other, id) in self.mappings.iter().map(|(other, id)| (fold(other), id)) {
            if other != own && (covers_path(&other[1], &own[1]) || covers_path(&own[1], &other[1]))
            {
                ids.extend(id.clone());
            }
        }
        ids
    }

    /// Returns the attempts that have not failed, each with its mapping.
    pub fn list_attempts(&self) -> impl Iterator<Item = (&str, &BranchMapping)> {
        self.mappings.iter().filter_map(|(mapping, id)| Some((id.as_deref()?, mapping)))
    }

    pub fn has_request(&self, request_id: &str) -> bool {
        self.request_ids.contains(request_id)
    }

    /// Returns the holder of `token` under these rules.
    pub fn apply_rules(&self, token: &Principal) -> Arc<Principal> {
        let cached = self.principals.get(&token.token_id).map(|cached| cached.0);
        // A ticket has the id of its token, and fewer rights.
        if let Some(principal) = cached.filter(|cached| cached.identity == token.identity) {
            return principal;
        }
        let rules = self.rule_set.evaluate_rules(&token.identity.grant);
        // The principal keeps its filters also after their eviction.
        let byte_count = rules.filters.byte_count;
        let principal = Arc::new(token.apply_rules(rules.into()));
        self.principals.insert(token.token_id, Cached(principal.clone(), byte_count));
        principal
    }
}

#[derive(Default)]
struct Records {
    /// By number and name.
    ordered: BTreeMap<(u64, String), EditRecord>,
    paths: HashSet<FilePath>,
}

pub struct AccessLog {
    records: Mutex<Records>,
    state: RwLock<Arc<AccessState>>,
}

impl Default for AccessLog {
    fn default() -> Self {
        Self { records: Mutex::default(), state: Arc::new(AccessState::new([].iter())).into() }
    }
}

fn is_edit_path(path: &FilePath) -> bool {
    path.get_system_name().is_some_and(|name| name.starts_with(EDIT_DIRECTORY))
}

fn create_edit_path(name: &str) -> Result<FilePath> {
    FilePath::create_system_path(&format!("{EDIT_DIRECTORY}{name}"))
}

fn create_tip_path() -> FilePath {
    FilePath::create_system_path(TIP_NAME).expect("TIP_NAME is a valid path")
}

fn parse_record(version: &Version) -> Result<EditRecord> {
    serde_json::from_str(&version.message).map_err(|error| {
        let id = version.change_id;
        ErrorCode::InvalidRequest.with_message(format!("access edit={id} is invalid: {error}"))
    })
}

impl AccessLog {
    pub fn get_state(&self) -> Arc<AccessState> {
        self.state.read().clone()
    }

    /// Applies those of `files` that are edits, all at once.
    pub(super) fn insert_files(&self, files: &[FileHeads]) {
        let mut records = self.records.lock();
        let known_count = records.paths.len();
        for file in files.iter().filter(|file| is_edit_path(file.get_path())) {
            if records.paths.insert(file.get_path().clone()) {
                match parse_record(&file.0[0]) {
                    Ok(record) => {
                        _ = records.ordered.insert((record.number, record.name.clone()), record)
                    }
                    Err(error) => tracing::error!(%error, "skipped an access edit"),
                }
            }
        }
        if records.paths.len() > known_count {
            let state = Arc::new(AccessState::new(records.ordered.values()));
            *self.state.write() = state;
        }
    }

    /// Returns whether the state includes those of `paths` that are edits.
    pub(super) fn has_edits(&self, paths: &[FilePath]) -> bool {
        let records = self.records.lock();
        paths.iter().all(|path| !is_edit_path(path) || records.paths.contains(path))
    }
}

/// Returns the newest edits of this site. All its others are their ancestors.
pub async fn list_last_edits(node: &Node) -> Result<Vec<Version>> {
    match node.get_heads(&create_tip_path()).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(Vec::new()),
        heads => heads,
    }
}

/// Returns the files of some edits whose ancestors include every edit that any site has acknowledged.
pub(super) async fn list_acknowledged_edits(node: &Node) -> Result<Vec<FilePath>> {
    node.check_writable(&create_tip_path())?;
    let prefix = PathPrefix::create_system_prefix(TIP_NAME)?;
    let merged = node.merge_records(&prefix, RecordCoverage::Acknowledged).await;
    if let Some(nodes) = merged.missing_nodes {
        return Err(ErrorCode::Unavailable.with_message(format!(
            "the earlier edits of the access rules are unknown, because sites={} do not answer; retry",
            Vec::from_iter(nodes.keys().map(|site| &**site)).join(",")
        )));
    }
    let heads = merged.files.iter().flat_map(|file| &file.0);
    let paths = heads.map(|head| create_edit_path(&parse_record(head)?.name));
    Ok(paths.collect::<Result<HashSet<_>>>()?.into_iter().collect())
}

/// Returns the number that follows `heads`, and the parents of the tip for it.
fn find_next_edit(heads: &[Version]) -> Result<(u64, Vec<VersionId>)> {
    let numbers = heads.iter().map(|head| Ok(parse_record(head)?.number));
    let number = numbers.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0) + 1;
    Ok((number, heads.iter().take(PARENT_COUNT_MAX).map(|head| head.id).collect()))
}

/// Returns the path of a new edit's file, and the header of its change.
fn create_edit_header(
    author: &str,
    request_id: &str,
    number: u64,
    content: EditContent,
) -> Result<(FilePath, ChangeHeader)> {
    let name = hex::encode(rand::random::<[u8; 16]>());
    let (path, idempotency_key) =
        (create_edit_path(&name)?, IdempotencyKey::compute(name.as_bytes()));
    let record = EditRecord { number, name, request_id: request_id.into(), content };
    let message = serde_json::to_string(&record).expect("a record is serializable");
    if message.len() > MESSAGE_BYTES_MAX {
        return Err(ErrorCode::TooLarge.with_message(format!(
            "edit_bytes={} exceeds the limit of {MESSAGE_BYTES_MAX}; send several requests",
            message.len()
        )));
    }
    let header = ChangeHeader {
        idempotency_key,
        author: author.into(),
        message: message.into(),
        authored_time_us: None,
    };
    Ok((path, header))
}

/// Saves `content` after all that this site has, and returns the path of their file.
pub(super) async fn save_edits(
    node: &Node,
    author: &str,
    request_id: &str,
    content: EditContent,
) -> Result<FilePath> {
    let (number, parents) = find_next_edit(&list_last_edits(node).await?)?;
    let (path, header) = create_edit_header(author, request_id, number, content)?;
    let create_entry = |path, parents| EntryRequest {
        path,
        parents,
        attributes: BTreeMap::new(),
        source: EntrySource::Deletion,
        origin: None,
    };
    let entries =
        vec![create_entry(path.clone(), Vec::new()), create_entry(create_tip_path(), parents)];
    node.save_change(header, entries).await.map(|_| path)
}

/// Returns the changes that deny everyone everything and add `mappings`, for a restore to store before
/// its cluster serves anyone.
pub async fn create_denial_records(
    node: &Node,
    author: &str,
    mappings: Vec<BranchMapping>,
) -> Result<Vec<ChangeRecord>> {
    /// A record has at most `MESSAGE_BYTES_MAX`, and a mapping two paths.
    const EDIT_COUNT_MAX: usize = 3;
    let (effect, subject, right) = (Effect::Deny, Subject::Everyone, Right::Read);
    let rule = AccessRule { effect, subject, right, path: String::new() };
    let mut edits = vec![AccessEdit::AddRule { rule, before: None }];
    edits.extend(mappings.into_iter().map(AccessEdit::AddBranch));
    let (files, _) = node.list_records(&PathPrefix::create_system_prefix(TIP_NAME)?).await?;
    let (first_number, mut parents) = find_next_edit(files.first().map_or(&[], |file| &file.0))?;
    let mut records = Vec::new();
    for (number, edits) in (first_number..).zip(edits.chunks(EDIT_COUNT_MAX)) {
        let content = EditContent { edits: edits.into(), ..Default::default() };
        let (path, header) = create_edit_header(author, &generate_edit_id(), number, content)?;
        let tip = Entry { parents, ..Entry::new(create_tip_path()) };
        let record = create_local_record(node, header, vec![Entry::new(path), tip])?;
        parents = vec![record.change.get_id().get_version_id(1)];
        records.push(record);
    }
    Ok(records)
}
