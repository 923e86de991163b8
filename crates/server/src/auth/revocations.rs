//! The revoked tokens: files in the system depot, announced to every node and polled by each.
//!
//! | name | revokes |
//! |---|---|
//! | `TOKEN_ID` | that token |
//! | `USER_HASH/TIME_NS` | all tokens of a user until that time |
//! | `restore-SECRET_ID/TIME_NS/TOKEN_ID` | all tokens of one secret until that time, but that one |

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::Node;
use deltastore_model::api::{Identity, PAGE_ENTRY_COUNT_DEFAULT, UnconfirmedNodes};
use deltastore_model::{
    Change, ChangeHeader, ChangeRecord, Entry, Error, ErrorCode, FileHeads, FilePath, PathPrefix,
    Result, Stamp,
};
use futures::StreamExt;
use jiff::{SignedDuration, Timestamp};
use parking_lot::RwLock;
use tokio::sync::{Mutex, Notify, SetOnce};
use tokio::time::{Instant, sleep, timeout};

use super::records::{list_records, save_record};
use super::rights::parse_token_id;
use super::{ClusterSecret, Principal, TokenId};

const DIRECTORY: &str = "revocations/";
/// How long a request waits for the first load after a start.
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one result of `read_replicas` serves further requests.
const REPLICA_READ_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(20);
const RETRY_INTERVAL_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Revocations {
    /// The start of the names of the restores that concern this cluster's secret.
    restore_directory: String,
    /// The time of each such restore, and the token that it has left valid.
    restores: RwLock<HashSet<(Timestamp, TokenId)>>,
    ids: RwLock<HashSet<TokenId>>,
    /// The issue time through which tokens are revoked, by the hash of their user.
    user_times: RwLock<HashMap<blake3::Hash, Timestamp>>,
    loaded: SetOnce<()>,
    load_request: Notify,
    /// When `read_replicas` last ended, and whether any replica answered it.
    last_replica_read: Mutex<Option<(Instant, bool)>>,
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

fn parse_time(time_ns: &str) -> Option<Timestamp> {
    Timestamp::from_nanosecond(time_ns.parse().ok()?).ok()
}

impl Revocations {
    pub fn new(secret: &ClusterSecret) -> Self {
        let restore_directory = format!("restore-{:.32}/", secret.mask_value(b"restore").to_hex());
        Self { restore_directory, ..Self::default() }
    }

    pub fn is_loaded(&self) -> bool {
        self.loaded.initialized()
    }

    /// Fails until the list has been read once: the node's own disk may predate a revocation.
    pub async fn wait_until_loaded(&self) -> Result<()> {
        if self.is_loaded() {
            return Ok(());
        }
        self.load_request.notify_one();
        timeout(LOAD_TIMEOUT, self.loaded.wait()).await.map(drop).map_err(|_| create_load_error())
    }

    /// Like `wait_until_loaded`, for the requests that must work without a ready quorum: it takes the
    /// union of the lists of all replicas that answer, ready or not, and fails only if none does.
    pub async fn load_without_quorum(&self, node: &Arc<Node>) -> Result<()> {
        tokio::select! {
            biased;
            _ = self.loaded.wait() => Ok(()),
            has_reply = self.read_replicas(node) => has_reply.then_some(()).ok_or_else(create_load_error),
        }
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
        let (prefix, mut has_reply) = (create_prefix(), false);
        let mut lists =
            std::pin::pin!(node.list_replica_files(&prefix).take_until(sleep(LOAD_TIMEOUT)));
        while let Some(list) = lists.next().await {
            has_reply |= list.inspect(|files| self.insert_files(files)).is_ok();
        }
        *last_read = Some((Instant::now(), has_reply));
        has_reply
    }

    fn get_user_time(&self, user: &str) -> Option<Timestamp> {
        self.user_times.read().get(&blake3::hash(user.as_bytes())).copied()
    }

    /// Returns an issue time that no known revocation of `user` covers, even if this clock is slow.
    pub fn choose_issue_time(&self, user: &str) -> Timestamp {
        let restore_time = self.restores.read().iter().map(|&(time, _)| time).max();
        let latest = self.get_user_time(user).max(restore_time).unwrap_or_default();
        Timestamp::now().max(latest + SignedDuration::from_nanos(1))
    }

    pub fn is_revoked(&self, principal: &Principal) -> bool {
        let Identity { grant, issued, .. } = &principal.identity;
        let covers_token = |&(time, id): &_| *issued <= Some(time) && id != principal.token_id;
        self.ids.read().contains(&principal.token_id)
            || self.restores.read().iter().any(covers_token)
            || self.get_user_time(&grant.user).is_some_and(|time| *issued <= Some(time))
    }

    pub fn check_token(&self, principal: &Principal) -> Result<()> {
        if self.is_revoked(principal) {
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
        name: &str,
    ) -> Result<UnconfirmedNodes> {
        let start_time = Instant::now();
        let path = save_record(node, author, "", &format!("{DIRECTORY}{name}")).await?;
        self.insert_path(&path);
        Ok(node.announce_records(vec![path], start_time).await)
    }

    pub async fn revoke_token(
        &self,
        node: &Arc<Node>,
        author: &str,
        id: &str,
    ) -> Result<UnconfirmedNodes> {
        self.save_revocation(node, author, &hex::encode(parse_token_id(id)?)).await
    }

    /// Like `revoke_token`, for every token of `user` that was issued until `time`.
    pub async fn revoke_user(
        &self,
        node: &Arc<Node>,
        author: &str,
        user: &str,
        time: Timestamp,
    ) -> Result<UnconfirmedNodes> {
        let name = format!("{}/{}", blake3::hash(user.as_bytes()), time.as_nanosecond());
        self.save_revocation(node, author, &name).await
    }

    /// Returns a change that revokes every present token but that of `principal`. A backup lacks the
    /// revocations that followed it, so a restore cannot tell which tokens are valid.
    pub fn create_restore_record(
        &self,
        node: &Node,
        principal: &Principal,
    ) -> Result<ChangeRecord> {
        let (time, directory, id) =
            (Timestamp::now(), &self.restore_directory, &principal.identity.id);
        let name = format!("{DIRECTORY}{directory}{}/{id}", time.as_nanosecond());
        let path = FilePath::create_system_path(&name)?;
        let header = ChangeHeader {
            idempotency_key: Default::default(),
            author: principal.get_user().into(),
            message: "".into(),
            authored_time_us: None,
        };
        let entry = Entry {
            storage_key: path.compute_storage_key(),
            path,
            parents: Vec::new(),
            content: None,
            copied_from: None,
            attributes: Default::default(),
        };
        let stamp =
            Stamp { time_us: time.as_microsecond() as u64, site: node.get_site_name().clone() };
        Ok(ChangeRecord { change: Change::new(header, vec![entry])?.into(), stamp })
    }

    /// Makes every node of the active sites apply the revocations that a restore has stored.
    pub async fn announce_all(&self, node: &Arc<Node>) -> Result<()> {
        let (start_time, files) = (Instant::now(), list_records(node, &create_prefix()).await?.0);
        let paths = files.iter().map(|file| file.get_path().clone()).collect();
        match node.announce_records(paths, start_time).await.into_values().flatten().next() {
            None => Ok(()),
            Some(name) => Err(ErrorCode::Unavailable.with_message(format!(
                "the restore needs node={name}, which has not read the revoked tokens; run it again"
            ))),
        }
    }

    /// Applies the record `path`, if it is a revocation.
    pub fn insert_path(&self, path: &FilePath) -> Option<()> {
        let name = path.get_system_name()?.strip_prefix(DIRECTORY)?;
        if let Some(name) = name.strip_prefix(&self.restore_directory) {
            let (time_ns, id) = name.split_once('/')?;
            self.restores.write().insert((parse_time(time_ns)?, parse_token_id(id).ok()?));
        } else if let Some((user_hash, time_ns)) = name.split_once('/') {
            let (time, mut user_times) = (parse_time(time_ns)?, self.user_times.write());
            let latest = user_times.entry(user_hash.parse().ok()?).or_insert(time);
            *latest = time.max(*latest);
        } else {
            self.ids.write().insert(parse_token_id(name).ok()?);
        }
        Some(())
    }

    fn insert_files(&self, files: &[FileHeads]) {
        files.iter().for_each(|file| _ = self.insert_path(file.get_path()));
    }

    /// Reads the whole list and returns the cursor of later changes.
    async fn read_list(&self, node: &Arc<Node>, prefix: &PathPrefix) -> Result<Option<String>> {
        let (files, cursor) = list_records(node, prefix).await?;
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
        loop {
            let Ok(page) = node.list_changes(&prefix, &cursor, PAGE_ENTRY_COUNT_DEFAULT).await
            else {
                return self.read_list(node, &prefix).await;
            };
            self.insert_files(&page.files);
            cursor = page.cursor;
            if !page.has_more {
                return Ok(Some(cursor));
            }
        }
    }

    /// Keeps the list current. While it cannot be read, the last one stays in force.
    pub async fn poll_forever(&self, node: &Arc<Node>, interval: Duration) {
        let (mut cursor, mut retry_interval) = (None, RETRY_INTERVAL_MIN);
        loop {
            match self.read_changes(node, cursor.take()).await {
                Ok(next_cursor) => {
                    cursor = next_cursor;
                    if self.loaded.set(()).is_ok() {
                        tracing::info!(count = self.ids.read().len(), "loaded the revoked tokens");
                    }
                }
                Err(error) => tracing::debug!(%error, "cannot read the revoked tokens"),
            }
            if self.is_loaded() {
                // The jitter spreads the polls of nodes that started together.
                sleep(interval.mul_f64(rand::random_range(0.75..1.0))).await;
            } else {
                sleep(RETRY_INTERVAL_MIN).await;
                let _ = timeout(retry_interval, self.load_request.notified()).await;
                retry_interval = RETRY_INTERVAL_MAX.min(2 * retry_interval);
            }
        }
    }
}
