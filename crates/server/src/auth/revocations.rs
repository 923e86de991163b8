//! The revoked tokens: files in the system depot, announced to every node and polled by each.
//!
//! | name | revokes |
//! |---|---|
//! | `TOKEN_ID` | that token |
//! | `USER_HASH/TIME_NS/SECRET_ID` | all tokens of a user until that time, and that secret's generations until it |
//! | `restore-SECRET_ID/TIME_NS/TOKEN_ID/HISTORY/generations` | all tokens of one secret whose time or generation is until that time, or of another history, but that one |
//! | `access/...` | see `access_log` |
//!
//! Only the latest restore counts. Versions up to 0.3.1 wrote no last segment, so their records cover
//! no generation, and 0.3.0 wrote no `HISTORY`.
//!
//! A token that a node issued has a record, and each revocation of its user chooses a time after
//! that. Any other token has only its signer's clock, so it is revoked by its *generation*: the first
//! time after the revocations that its signer knew. Each revocation chooses a time after those too.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{Node, RecordCoverage};
use deltastore_model::api::{
    AccessEdit, BranchMapping, Identity, PAGE_ENTRY_COUNT_DEFAULT, RevocationTimeReply,
    UnconfirmedNodes, create_purge_prefix,
};
use deltastore_model::{
    ChangeHeader, ChangeRecord, Entry, Error, ErrorCode, FileHeads, FilePath, HistoryId, Name,
    PathPrefix, Result,
};
use futures::StreamExt;
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use parking_lot::RwLock;
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::access_log::{AccessLog, EditContent, list_acknowledged_edits, save_edits};
use super::records::{create_local_record, find_revocation_time, list_issued_tokens, save_record};
use super::rights::parse_token_id;
use super::secret::read_identity;
use super::{ClusterSecret, Principal, TokenId};

const DIRECTORY: &str = "revocations/";
/// How long a request waits for the first load after a start.
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one result of `read_replicas` serves further requests.
const REPLICA_READ_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(20);
const RETRY_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// The validity of the authority's certificate, within which all clocks must be.
const CLOCK_OFFSET_MAX: SignedDuration = SignedDuration::from_hours(3653 * 24);
/// The paths in one announcement.
const ANNOUNCED_PATH_COUNT_MAX: usize = 4096;
/// A node serves a user with a denial only if it has read its site's records this recently.
pub const RULES_AGE_MAX: Duration = Duration::from_secs(3);
/// How long a request waits for a read of the records, or for an edit to reach this site.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const GENERATIONS_SEGMENT: &str = "generations";

/// Returns a time that no signer's clock has chosen. `None` precedes every revocation.
fn get_generation(identity: &Identity) -> Option<Timestamp> {
    identity.generation.or(identity.history.and(identity.issued))
}

/// The latest times of the revocations of one user.
#[derive(Clone, Copy, Default)]
struct UserRevocation {
    issue_time: Option<Timestamp>,
    /// Of this secret only: the signer of another's first token knows of no revocation.
    generation: Option<Timestamp>,
}

/// The revocation of all earlier tokens by a restore. Its `time` is after those of earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RestoreRevocation {
    time: Timestamp,
    valid_id: TokenId,
    history: Option<HistoryId>,
    covers_generations: bool,
}

impl RestoreRevocation {
    fn parse(name: &str) -> Option<Self> {
        let mut segments = name.split('/');
        Some(Self {
            time: parse_time(segments.next()?)?,
            valid_id: parse_token_id(segments.next()?).ok()?,
            history: segments.next().and_then(|text| text.parse().ok()),
            covers_generations: segments.next() == Some(GENERATIONS_SEGMENT),
        })
    }

    fn covers_token(&self, node: &Node, principal: &Principal) -> bool {
        let (Identity { issued, history, .. }, (node_history, is_restoring)) =
            (&principal.identity, node.get_history_state());
        let is_current = self.history == Some(node_history);
        // A record in the backup must not revoke the token that is restoring it.
        if principal.token_id == self.valid_id || is_restoring && !is_current {
            return false;
        }
        *issued <= Some(self.time)
            || self.covers_generations && get_generation(&principal.identity) <= Some(self.time)
            || is_current && history.is_some_and(|id| id != node_history)
    }
}

#[derive(Default)]
pub struct Revocations {
    pub access: AccessLog,
    secret_id: String,
    /// The start of the names of the restores that concern this cluster's secret.
    restore_directory: String,
    latest_restore: RwLock<Option<RestoreRevocation>>,
    ids: RwLock<HashSet<TokenId>>,
    /// By the hash of the user.
    users: RwLock<HashMap<blake3::Hash, UserRevocation>>,
    /// The node's admission epoch when the last complete read of the list began.
    loaded_epoch: watch::Sender<Option<u64>>,
    /// When that read began.
    read_time: RwLock<Option<Instant>>,
    load_request: Notify,
    /// When `read_replicas` last ended, and whether any replica answered it.
    last_replica_read: Mutex<Option<(Instant, bool)>>,
}

pub fn generate_edit_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

fn create_prefix() -> PathPrefix {
    PathPrefix::create_system_prefix(DIRECTORY).expect("DIRECTORY is a valid prefix")
}

fn create_load_error() -> Error {
    ErrorCode::Unavailable.with_message(
        "this node has not read the revoked tokens since it started; retry, or see \
         `deltastore cluster status` at another node",
    )
}

fn create_user_prefix(user: &str) -> PathPrefix {
    let directory = format!("{DIRECTORY}{}/", blake3::hash(user.as_bytes()));
    PathPrefix::create_system_prefix(&directory).expect("a hash is a valid segment")
}

fn parse_time(time_ns: &str) -> Option<Timestamp> {
    Timestamp::from_nanosecond(time_ns.parse().ok()?).ok()
}

/// Returns whether `token revoke` has recorded one of the system `paths` for `token`.
pub fn has_revocation(paths: &[FilePath], token: &str) -> bool {
    let revocations = Revocations::new(&ClusterSecret::generate());
    paths.iter().for_each(|path| _ = revocations.insert_path(path));
    let principal = read_identity(token.trim()).and_then(|identity| Principal::new(identity).ok());
    principal.is_some_and(|principal| revocations.is_revoked_by_name(&principal))
}

impl Revocations {
    pub fn new(secret: &ClusterSecret) -> Self {
        let secret_id = secret.compute_id();
        Self { restore_directory: format!("restore-{secret_id}/"), secret_id, ..Self::default() }
    }

    fn format_user_revocation(&self, user: &str, until: Timestamp) -> String {
        format!("{}/{}/{}", blake3::hash(user.as_bytes()), until.as_nanosecond(), self.secret_id)
    }

    pub fn is_loaded(&self) -> bool {
        self.loaded_epoch.borrow().is_some()
    }

    fn is_current(&self, node: &Node) -> bool {
        Some(node.get_admission_epoch()) == *self.loaded_epoch.borrow()
    }

    async fn wait_until_current(&self, node: &Node) {
        let mut loads = self.loaded_epoch.subscribe();
        while !self.is_current(node) {
            self.load_request.notify_one();
            let _ = loads.changed().await;
        }
    }

    /// Reads the list until `is_done`, for at most `READ_TIMEOUT`.
    async fn read_until(&self, is_done: impl Fn() -> bool) -> Result<()> {
        let mut loads = self.loaded_epoch.subscribe();
        let read = async {
            while !is_done() {
                self.load_request.notify_one();
                // A failed read sends nothing.
                let _ = timeout(RETRY_INTERVAL_MAX, loads.changed()).await;
                if !is_done() {
                    sleep(RETRY_INTERVAL_MIN).await;
                }
            }
        };
        timeout(READ_TIMEOUT, read).await.map_err(|_| {
            ErrorCode::Unavailable.with_message(
                "this node cannot read the latest access rules; retry, or see `deltastore cluster \
                 status`",
            )
        })
    }

    /// Waits until a read of the list that began at `time` or later has ended.
    pub async fn wait_for_read(&self, time: Instant) -> Result<()> {
        self.read_until(|| *self.read_time.read() >= Some(time)).await
    }

    /// Waits until the last read is younger than `RULES_AGE_MAX`. While requests arrive, it stays so.
    pub async fn wait_until_recent(&self) -> Result<()> {
        let age = self.read_time.read().map_or(Duration::MAX, |time| time.elapsed());
        if age >= RULES_AGE_MAX {
            return Box::pin(self.wait_for_read(Instant::now())).await;
        }
        if age >= RULES_AGE_MAX / 3 {
            self.load_request.notify_one();
        }
        Ok(())
    }

    /// Applies the announced `paths`. Those of access edits are read from this site.
    pub async fn apply_announcement(&self, paths: &[FilePath]) -> Result<()> {
        paths.iter().for_each(|path| _ = self.insert_path(path));
        self.read_until(|| self.access.has_edits(paths)).await
    }

    /// Applies every access edit that any site has acknowledged. Returns the paths whose announcement
    /// confirms them.
    pub async fn load_acknowledged_edits(&self, node: &Node) -> Result<Vec<FilePath>> {
        let paths = list_acknowledged_edits(node).await?;
        self.apply_announcement(&paths).await.map(|()| paths)
    }

    /// Saves `edits` at two sites, unless an earlier attempt of `request_id` has. Then it continues like
    /// `load_acknowledged_edits`.
    pub async fn edit_access(
        &self,
        node: &Node,
        author: &str,
        request_id: &str,
        edits: &[AccessEdit],
    ) -> Result<Vec<FilePath>> {
        let paths = self.load_acknowledged_edits(node).await?;
        let state = self.access.get_state();
        // An earlier attempt may have reached only one site, so a retry saves an empty edit after it.
        let edits = if state.has_request(request_id) { &[] } else { edits };
        if edits.is_empty() && !state.has_request(request_id) {
            return Ok(paths);
        }
        edits.iter().try_for_each(|edit| state.rule_set.check_edit(edit))?;
        let content = EditContent { edits: edits.into(), ..Default::default() };
        self.save_and_load(node, author, request_id, content).await
    }

    /// Like `edit_access` for `mapping`, which must follow those of all existing branches. It assumes
    /// that this site has them, and saves again if it had not.
    pub async fn add_branch(
        &self,
        node: &Node,
        author: &str,
        (mapping, attempt_id): (&BranchMapping, Option<&str>),
    ) -> Result<Vec<FilePath>> {
        let edits = vec![AccessEdit::AddBranch(mapping.clone())];
        let content =
            EditContent { edits, attempt_id: attempt_id.map(Into::into), ..Default::default() };
        let paths = self.save_and_load(node, author, &generate_edit_id(), content.clone()).await?;
        if self.access.get_state().is_last_mapping(mapping, attempt_id) {
            return Ok(paths);
        }
        self.save_and_load(node, author, &generate_edit_id(), content).await
    }

    /// Ends the mappings of attempts that can create no branch, and returns the path to announce.
    pub async fn withdraw_mappings(
        &self,
        node: &Node,
        author: &str,
        failed_attempt_ids: Vec<String>,
    ) -> Result<FilePath> {
        let content = EditContent { failed_attempt_ids, ..Default::default() };
        save_edits(node, author, &generate_edit_id(), content).await
    }

    async fn save_and_load(
        &self,
        node: &Node,
        author: &str,
        request_id: &str,
        content: EditContent,
    ) -> Result<Vec<FilePath>> {
        let path = save_edits(node, author, request_id, content).await?;
        let load = async {
            self.apply_announcement(&[path]).await?;
            self.load_acknowledged_edits(node).await
        };
        load.await.map_err(|error| {
            ErrorCode::OutcomeUnknown
                .with_message(format!("the edit is stored, but not confirmed: {error}"))
        })
    }

    /// Fails until the list has been read since `node` started, and since its site rejoined.
    pub async fn wait_until_loaded(&self, node: &Node) -> Result<()> {
        if self.is_current(node) {
            return Ok(());
        }
        timeout(LOAD_TIMEOUT, self.wait_until_current(node)).await.map_err(|_| create_load_error())
    }

    /// Like `wait_until_loaded`, for the requests that must work without a ready quorum: it takes the
    /// union of the lists of all replicas that answer, ready or not, and fails only without any list.
    /// A new data directory has an empty list, which serves only the admin who must repair the node.
    pub async fn load_without_quorum(&self, node: &Arc<Node>, principal: &Principal) -> Result<()> {
        if node.is_new_directory() && !principal.identity.grant.admin {
            return self.wait_until_loaded(node).await;
        }
        let read = async {
            if !principal.identity.grant.admin {
                return Ok(self.read_replicas(node).await);
            }
            // No rule limits an admin, who must get an answer however long the list is.
            let prefixes = self.list_token_prefixes(principal)?;
            let results =
                join_all(prefixes.iter().map(|prefix| self.read_prefix(node, prefix))).await;
            Result::Ok(!results.contains(&false))
        };
        tokio::select! {
            biased;
            () = self.wait_until_current(node) => Ok(()),
            has_reply = read => {
                (has_reply? || self.is_loaded()).then_some(()).ok_or_else(create_load_error)
            }
        }
    }

    /// Returns the prefixes of all records that can revoke the token of `principal`.
    fn list_token_prefixes(&self, principal: &Principal) -> Result<[PathPrefix; 3]> {
        let [by_id, by_restore] = [&hex::encode(principal.token_id), &self.restore_directory]
            .map(|name| PathPrefix::create_system_prefix(&format!("{DIRECTORY}{name}")));
        Ok([by_id?, by_restore?, create_user_prefix(principal.get_user())])
    }

    /// Like `wait_until_loaded`, for marking `site` lost, for which the other sites may be waiting. It
    /// reads only what concerns the token of `principal`, so its cost does not grow with the list.
    pub async fn load_without_site(
        &self,
        node: &Node,
        site: &Name,
        principal: &Principal,
    ) -> Result<()> {
        if self.is_current(node) {
            return Ok(());
        }
        let load_prefix = async |prefix| {
            let merged =
                node.merge_records(&prefix, RecordCoverage::ConfirmedWithout(site.clone())).await;
            self.insert_files(&merged.files);
            merged.missing_nodes.is_none()
        };
        let results = join_all(self.list_token_prefixes(principal)?.map(load_prefix)).await;
        (!results.contains(&false) || self.is_current(node))
            .then_some(())
            .ok_or_else(create_load_error)
    }

    /// Adds the revocations of the restored cluster, which announces none to an abandoned node.
    pub async fn load_restored_list(&self, node: &Node) {
        let paths = node.list_restored_paths(&create_prefix()).await;
        paths.iter().for_each(|path| _ = self.insert_path(path));
    }

    /// Returns whether any replica answered. Revocations are never undone, so a stale list has no
    /// false entry.
    async fn read_replicas(&self, node: &Arc<Node>) -> bool {
        let mut last_read = self.last_replica_read.lock().await;
        if let Some((time, has_reply)) = *last_read
            && time.elapsed() < REPLICA_READ_INTERVAL
        {
            return has_reply;
        }
        let has_reply = self.read_prefix(node, &create_prefix()).await;
        *last_read = Some((Instant::now(), has_reply));
        has_reply
    }

    /// Like `read_replicas`, for the records with `prefix`.
    async fn read_prefix(&self, node: &Arc<Node>, prefix: &PathPrefix) -> bool {
        let mut has_reply = false;
        let mut lists =
            std::pin::pin!(node.list_replica_files(prefix).take_until(sleep(LOAD_TIMEOUT)));
        while let Some(list) = lists.next().await {
            has_reply |= list.inspect(|files| self.insert_files(files)).is_ok();
        }
        has_reply
    }

    fn get_user_revocation(&self, user: &str) -> UserRevocation {
        self.users.read().get(&blake3::hash(user.as_bytes())).copied().unwrap_or_default()
    }

    /// Returns an issue time that no known revocation of `user` covers, even if this clock is slow.
    pub fn choose_issue_time(&self, user: &str) -> Timestamp {
        Timestamp::now().max(self.get_earliest_issue_time(user))
    }

    pub fn get_earliest_issue_time(&self, user: &str) -> Timestamp {
        self.get_first_time_after(self.get_user_revocation(user).issue_time)
    }

    /// Like `find_revocation_time`. It also covers the generation that a signer can have learned at
    /// any site.
    pub async fn choose_revocation_time(&self, node: &Node, user: &str) -> RevocationTimeReply {
        let prefix = create_user_prefix(user);
        let (mut reply, earlier) = tokio::join!(
            find_revocation_time(node, user),
            node.merge_records(&prefix, RecordCoverage::Acknowledged)
        );
        self.insert_files(&earlier.files);
        reply.unconfirmed_nodes.extend(earlier.missing_nodes.unwrap_or_default());
        RevocationTimeReply { until: reply.until.max(self.get_earliest_issue_time(user)), ..reply }
    }

    /// Returns the first time that is after `time` and the latest restore.
    fn get_first_time_after(&self, time: Option<Timestamp>) -> Timestamp {
        let restore_time = self.latest_restore.read().map(|restore| restore.time);
        time.max(restore_time).unwrap_or_default() + SignedDuration::from_nanos(1)
    }

    /// Returns whether a revocation names the token of `principal` or its user.
    fn is_revoked_by_name(&self, principal: &Principal) -> bool {
        let Identity { grant, issued, .. } = &principal.identity;
        let time = self.get_user_revocation(&grant.user).issue_time;
        self.ids.read().contains(&principal.token_id) || time.is_some() && *issued <= time
    }

    /// The empty cluster of a restore cannot tell a signer the generations of the backup, so the
    /// token that restores it is of the generation that the restore begins.
    fn is_revoked_by_generation(&self, node: &Node, principal: &Principal) -> bool {
        let identity = &principal.identity;
        let Some(time) = self.get_user_revocation(&identity.grant.user).generation else {
            return false;
        };
        let is_renewed = |restore: RestoreRevocation| {
            restore.valid_id == principal.token_id && restore.time >= time
        };
        get_generation(identity) <= Some(time)
            && !node.get_history_state().1
            && !self.latest_restore.read().is_some_and(is_renewed)
    }

    pub fn is_revoked(&self, node: &Node, principal: &Principal) -> bool {
        self.is_revoked_by_name(principal)
            || self.is_revoked_by_generation(node, principal)
            || self
                .latest_restore
                .read()
                .is_some_and(|restore| restore.covers_token(node, principal))
    }

    pub fn check_token(&self, node: &Node, principal: &Principal) -> Result<()> {
        if self.is_revoked(node, principal) {
            return Err(ErrorCode::Unauthenticated.with_message(format!(
                "token id={} is revoked; ask an operator for a new one",
                principal.identity.id
            )));
        }
        Ok(())
    }

    /// Saves a revocation at two sites, and applies it at every node that answers.
    async fn save_revocation(
        &self,
        node: &Arc<Node>,
        author: &str,
        (name, request_id): (&str, &str),
        start_time: Instant,
    ) -> Result<UnconfirmedNodes> {
        let path = save_record(node, author, request_id, &format!("{DIRECTORY}{name}")).await?;
        self.insert_path(&path);
        Ok(node.announce_records(vec![path], start_time).await)
    }

    pub async fn revoke_token(
        &self,
        node: &Arc<Node>,
        author: &str,
        id: &str,
    ) -> Result<UnconfirmedNodes> {
        self.save_revocation(node, author, (&hex::encode(parse_token_id(id)?), ""), Instant::now())
            .await
    }

    /// Like `revoke_token`, for every token of `user`. A node that may know an uncovered token
    /// counts as unconfirmed. A late repetition of `request_id` covers no newer token.
    pub async fn revoke_user(
        &self,
        node: &Arc<Node>,
        author: &str,
        user: &str,
        request_id: Option<&str>,
    ) -> Result<UnconfirmedNodes> {
        let (start_time, prefix) = (Instant::now(), create_user_prefix(user));
        let (earlier, RevocationTimeReply { until, unconfirmed_nodes: mut unconfirmed }) = tokio::join!(
            node.merge_records(&prefix, RecordCoverage::Acknowledged),
            self.choose_revocation_time(node, user)
        );
        let new_name = self.format_user_revocation(user, until);
        let mut records = earlier.files.iter().flat_map(|file| &file.0);
        let name = (records.find(|record| Some(&*record.message) == request_id))
            .and_then(|record| record.entry.path.get_system_name()?.strip_prefix(DIRECTORY));
        if name.is_none() && request_id.is_some() && earlier.missing_nodes.is_some() {
            return Err(ErrorCode::Unavailable.with_message(
                "too few sites answer to tell whether this Idempotency-Key was used; retry, or \
                 give the parameter until",
            ));
        }
        // A repetition must not reuse a time that may precede a token.
        let request_id = request_id.filter(|_| unconfirmed.is_empty()).unwrap_or_default();
        let record = (name.unwrap_or(&new_name), request_id);
        unconfirmed.extend(self.save_revocation(node, author, record, start_time).await?);
        Ok(unconfirmed)
    }

    /// Like `revoke_token`, for the tokens of `user` with issue times through `until`. No repetition
    /// covers more, however late.
    pub async fn revoke_user_until(
        &self,
        node: &Arc<Node>,
        author: &str,
        user: &str,
        until: Timestamp,
    ) -> Result<UnconfirmedNodes> {
        if until.duration_since(Timestamp::now()) > CLOCK_OFFSET_MAX {
            let message = format!("until={until} is over ten years ahead of this node's clock");
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        let name = self.format_user_revocation(user, until);
        self.save_revocation(node, author, (&name, ""), Instant::now()).await
    }

    /// Returns a change that revokes every present token but that of `principal`. A backup lacks the
    /// revocations that followed it, so a restore cannot tell which tokens are valid.
    pub async fn create_restore_record(
        &self,
        node: &Arc<Node>,
        principal: &Principal,
    ) -> Result<ChangeRecord> {
        self.insert_files(&node.list_records(&create_prefix()).await?.0);
        let (time, history) =
            (Timestamp::now().max(self.get_first_time_after(None)), node.get_history_state().0);
        let (directory, id) = (&self.restore_directory, &principal.identity.id);
        let mut names = vec![format!(
            "{directory}{}/{id}/{history}/{GENERATIONS_SEGMENT}",
            time.as_nanosecond()
        )];
        // A token of an earlier version has no history, and the clock of its node may have been ahead.
        let tokens = list_issued_tokens(node).await?.into_iter().map(|(record, _)| record.identity);
        let later_tokens = tokens.filter(|token| token.issued > Some(time) && token.id != *id);
        names.extend(later_tokens.map(|token| token.id));
        let header = ChangeHeader {
            idempotency_key: Default::default(),
            author: principal.get_user().into(),
            message: "".into(),
            authored_time_us: None,
        };
        let create_entry = |name: &String| {
            let path = FilePath::create_system_path(&format!("{DIRECTORY}{name}"))?;
            Ok(Entry::new(path))
        };
        let entries = names.iter().map(create_entry).collect::<Result<_>>()?;
        create_local_record(node, header, entries)
    }

    /// Makes every node of the active sites apply the revocations and purges that a restore has stored.
    pub async fn announce_all(&self, node: &Arc<Node>) -> Result<()> {
        let mut files = node.list_records(&create_prefix()).await?.0;
        files.extend(node.list_records(&create_purge_prefix()).await?.0);
        for files in files.chunks(ANNOUNCED_PATH_COUNT_MAX) {
            let paths = files.iter().map(|file| file.get_path().clone()).collect();
            let unconfirmed = node.announce_records(paths, Instant::now()).await;
            if let Some(name) = unconfirmed.into_values().flatten().next() {
                return Err(ErrorCode::Unavailable.with_message(format!(
                    "the restore needs node={name}, which has not read the revoked tokens and the \
                     purges; run it again"
                )));
            }
        }
        Ok(())
    }

    /// Applies the record `path`, if it is a revocation.
    fn insert_path(&self, path: &FilePath) -> Option<()> {
        let name = path.get_system_name()?.strip_prefix(DIRECTORY)?;
        if let Some(name) = name.strip_prefix(&self.restore_directory) {
            let mut latest = self.latest_restore.write();
            *latest = RestoreRevocation::parse(name).max(*latest);
        } else if let Some((user_hash, rest)) = name.split_once('/') {
            let (time_ns, secret_id) = rest.split_once('/').unwrap_or((rest, ""));
            let (time, mut users) = (Some(parse_time(time_ns)?), self.users.write());
            let latest = users.entry(user_hash.parse().ok()?).or_default();
            latest.issue_time = latest.issue_time.max(time);
            latest.generation = latest.generation.max(time.filter(|_| secret_id == self.secret_id));
        } else {
            self.ids.write().insert(parse_token_id(name).ok()?);
        }
        Some(())
    }

    fn insert_files(&self, files: &[FileHeads]) {
        files.iter().for_each(|file| _ = self.insert_path(file.get_path()));
        self.access.insert_files(files);
    }

    /// Reads the whole list and returns the cursor of later changes.
    async fn read_list(&self, node: &Arc<Node>, prefix: &PathPrefix) -> Result<Option<String>> {
        let (files, cursor) = node.list_confirmed_records(prefix).await?;
        self.insert_files(&files);
        Ok(cursor)
    }

    async fn read_changes(
        &self,
        node: &Arc<Node>,
        cursor: Option<String>,
    ) -> Result<Option<String>> {
        let prefix = create_prefix();
        let Some(mut cursor) = cursor else { return self.read_list(node, &prefix).await };
        // Only all pages together have each access edit with its ancestors.
        let mut files = Vec::new();
        loop {
            let Ok(page) = node.list_changes(&prefix, &cursor, PAGE_ENTRY_COUNT_DEFAULT).await
            else {
                return self.read_list(node, &prefix).await;
            };
            files.extend(page.files);
            cursor = page.cursor;
            if !page.has_more {
                self.insert_files(&files);
                return Ok(Some(cursor));
            }
        }
    }

    /// Keeps the list current. While it cannot be read, the last one stays in force.
    pub async fn poll_forever(&self, node: &Arc<Node>, interval: Duration) {
        let (mut cursor, mut retry_interval) = (None, RETRY_INTERVAL_MIN);
        loop {
            let (epoch, start_time) = (Some(node.get_admission_epoch()), Instant::now());
            match self.read_changes(node, cursor.take().filter(|_| self.is_current(node))).await {
                Ok(next_cursor) => {
                    (cursor, retry_interval) = (next_cursor, RETRY_INTERVAL_MIN);
                    *self.read_time.write() = Some(start_time);
                    if self.loaded_epoch.send_replace(epoch) != epoch {
                        tracing::info!(count = self.ids.read().len(), "loaded the revoked tokens");
                    }
                }
                Err(error) => tracing::debug!(%error, "cannot read the revoked tokens"),
            }
            if self.is_current(node) {
                // The jitter spreads the polls of nodes that started together.
                let delay = interval.mul_f64(rand::random_range(0.75..1.0));
                let _ = timeout(delay, self.load_request.notified()).await;
            } else {
                sleep(RETRY_INTERVAL_MIN).await;
                let _ = timeout(retry_interval, self.load_request.notified()).await;
                retry_interval = RETRY_INTERVAL_MAX.min(2 * retry_interval);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::api::Grant;

    use super::*;
    use crate::auth::create_identity;

    #[test]
    fn check_of_one_token_lists_only_the_records_that_can_revoke_it() {
        let (revocations, time) =
            (Revocations::new(&ClusterSecret::generate()), Timestamp::UNIX_EPOCH);
        let identity = create_identity(Grant { user: "ada".into(), ..Grant::default() }, time);
        let prefixes =
            revocations.list_token_prefixes(&Principal::new(identity.clone()).unwrap()).unwrap();
        for (name, expected) in [
            (identity.id, true),
            (revocations.format_user_revocation("ada", time), true),
            (format!("{}0/{}", revocations.restore_directory, generate_edit_id()), true),
            (generate_edit_id(), false),
            (revocations.format_user_revocation("kim", time), false),
        ] {
            let path = FilePath::create_system_path(&format!("{DIRECTORY}{name}")).unwrap();
            assert_eq!(prefixes.iter().any(|prefix| prefix.matches(&path)), expected, "{name}");
        }
    }
}
