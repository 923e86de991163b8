//! A client's requests to one node. Each answer is checked against the history.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::{
    EntryRequest, EntrySource, FileHead, LastNumbers, ListRequest, Node, RequestTimer,
    StageRequest, StagedContent, StorageBase, Upload,
};
use deltastore_delta::{
    EncodeOptions, Signature, encode_delta, encode_from_signature, write_signature,
};
use deltastore_model::{
    ChangeHeader, ChangeNumber, ContentHash, ErrorCode, FileHeads, FilePath, IdempotencyKey,
    LogDirectives, PathPrefix, Result, Version, VersionId,
};
use deltastore_store::{ContentInput, Encoded, LockCheck};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::history::{AttemptGuard, History, Intent, IntentEntry, IntentOptions, Moment};
use crate::network::SLOW_TRANSFER_EVENT;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms};
use crate::streaming::stream_upload;
use crate::verdict::{Checker, count_event, digest_event, get_event_count, report_violation};
use crate::world::{Machine, World};

pub(crate) const DEPTH_MAX: usize = 16;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A request that transfers content gets a second more for each of these.
const TRANSFER_BYTES_PER_S: usize = 256 << 10;

/// Where a client stores the contents of a change before it sends the change.
#[derive(Clone, Copy)]
pub(crate) enum Staging {
    None,
    AtOrigin,
    /// At the owner of each, and after a transient error at the next holder, like the real client.
    AtHolders,
}

/// A client's copy of a depot's heads, by path, and the feed cursor that updates it.
pub struct Checkout {
    prefix: PathPrefix,
    files: BTreeMap<String, Vec<Version>>,
    feed_cursor: Option<String>,
    /// Those of the first page of the last round of the feed.
    last_numbers: Option<LastNumbers>,
}

impl Checkout {
    fn apply_files(&mut self, files: Vec<FileHeads>) {
        self.files.extend(files.into_iter().map(|file| (file.get_path().as_str().into(), file.0)));
    }

    pub fn list_heads(&self) -> Vec<Version> {
        self.files.values().flatten().cloned().collect()
    }
}

/// Uploads `content` whole or, sometimes, as a delta against `parent`: from its bytes or, like a
/// workspace, from its signature.
fn create_upload(content: &Bytes, parent: Option<Bytes>) -> Upload {
    let mut expected_hash = draw_bool(0.5).then(|| ContentHash::compute(content));
    let (options, mut can_resend) = (EncodeOptions::default(), false);
    let input = match parent.filter(|_| draw_bool(0.5)) {
        None => ContentInput::Raw(content.clone().into()),
        Some(base) => {
            let (mut delta, mut signature) = (Vec::new(), Vec::new());
            can_resend = draw_bool(0.6);
            if can_resend {
                write_signature(&base, &mut signature).expect("memory cannot fail");
                let signature = Signature::parse(&signature).expect("the signature is intact");
                let result = encode_from_signature(&signature, content, &options, &mut delta);
                expected_hash = Some(result.expect("memory cannot fail").1.into());
            } else {
                encode_delta(&base, content, &options, &mut delta).expect("memory cannot fail");
            }
            let base = Some(ContentHash::compute(&base));
            ContentInput::Encoded(Encoded { base, blob: delta.into() })
        }
    };
    Upload { input, expected_hash, copied_from: None, stream: None, can_resend }
}

fn create_delta_upload(content: &[u8], base: &[u8], delta: Bytes) -> Upload {
    let (base, blob) = (Some(ContentHash::compute(base)), delta.into());
    let (input, expected_hash) =
        (ContentInput::Encoded(Encoded { base, blob }), Some(ContentHash::compute(content)));
    Upload { input, expected_hash, copied_from: None, stream: None, can_resend: false }
}

/// Returns whether a node may refuse the delta of `request` and ask for the whole content.
fn can_resend(request: &EntryRequest) -> bool {
    matches!(&request.source, EntrySource::Upload(upload) if upload.can_resend)
}

fn summarize_version(Version { id, entry, .. }: &Version) -> impl Debug + use<> {
    (*id, entry.path.clone(), entry.storage_key, entry.content.map(|content| content.hash))
}

/// Returns the errors with which a save of `intent` that was sent at `moment` may fail.
fn list_expected_errors(history: &History, intent: &Intent, moment: Moment) -> Vec<ErrorCode> {
    // `send_change` has checked a refusal by a lock.
    let mut expected = vec![ErrorCode::InsufficientStorage, ErrorCode::Locked];
    expected.extend(intent.options.delta.as_ref().map(|_| ErrorCode::HashMismatch));
    // A version that was never acknowledged may vanish with a disk.
    for (index, entry) in intent.entries.iter().enumerate() {
        expected.extend(history.list_purge_errors(intent, index));
        if entry.parents.iter().any(|&id| !history.was_acknowledged(id, moment)) {
            expected.push(ErrorCode::UnknownParent);
        }
        let base_id = intent.options.bases.get(index).and(intent.find_base_id(index));
        let mut source_ids = entry.copied_from.iter().map(|source| source.id).chain(base_id);
        if source_ids.any(|id| !history.was_acknowledged(id, moment)) {
            expected.push(ErrorCode::NotFound);
        }
    }
    expected
}

fn create_request(
    history: &History,
    intent: &Intent,
    index: usize,
    is_whole: bool,
) -> EntryRequest {
    let (entry, parent) = (&intent.entries[index], history.find_base_content(intent, index));
    let source = match (&entry.copied_from, &entry.content) {
        (Some(source), _) => EntrySource::Copy(source.clone()),
        (None, Some(content)) => {
            EntrySource::Upload(match intent.options.delta.clone().zip(parent.as_ref()) {
                Some((delta, base)) => create_delta_upload(content, base, delta),
                None => create_upload(content, parent.filter(|_| !is_whole)),
            })
        }
        (None, None) => EntrySource::Deletion,
    };
    let (path, parents) = (entry.path.clone(), entry.parents.clone());
    EntryRequest {
        path,
        parents,
        attributes: BTreeMap::new(),
        source,
        origin: intent.get_origin(entry),
    }
}

/// Reports an error that no valid request should get, other than those in `expected`.
pub(crate) fn check_error<T>(result: &Result<T>, expected: &[ErrorCode]) {
    if let Err(error) = result
        && !error.code.is_transient()
        && !expected.contains(&error.code)
    {
        report_violation(Checker::FalseError, format!("{:?}: {error}", error.code));
    }
}

impl Machine {
    /// Runs one request, which transfers `byte_count`. A lost connection is `OutcomeUnknown`.
    pub async fn send_request<T>(
        &self,
        (kind, byte_count): (&str, usize),
        request: impl AsyncFnOnce(Arc<Node>) -> Result<T>,
    ) -> Result<T> {
        let Some((process, node)) = self.get_process() else {
            return Err(ErrorCode::Unavailable.with_message("connection refused"));
        };
        let (pause_count, start_time) = (process.get_pause_count(), Instant::now());
        let limit =
            ANSWER_TIMEOUT + Duration::from_secs((byte_count / TRANSFER_BYTES_PER_S) as u64);
        let steps = RequestTimer::default().run_steps(Box::pin(request(node)));
        let mut pending = Box::pin(process.run_future(Box::pin(steps)));
        let answer = loop {
            let signal_count = get_event_count(SLOW_TRANSFER_EVENT);
            let answer = timeout(limit, &mut pending).await;
            if answer.is_ok() || get_event_count(SLOW_TRANSFER_EVENT) == signal_count {
                break answer;
            }
        };
        let was_paused = pause_count % 2 == 1 || process.get_pause_count() != pause_count;
        if answer.is_err() && !was_paused && process.is_alive() {
            let message = format!("node={} gave no answer to {kind} in {limit:?}", self.name);
            report_violation(Checker::Deadline, message);
        }
        let create_loss = || Err(ErrorCode::OutcomeUnknown.with_message("connection lost"));
        let result = answer.ok().flatten().unwrap_or_else(create_loss);
        tracing::debug!(
            "{kind} at {} after {:?}: {:?}",
            self.name,
            start_time.elapsed(),
            result.as_ref().err()
        );
        digest_event(kind.as_bytes());
        result
    }
}

impl World {
    pub fn create_intent(&self, entries: Vec<IntentEntry>) -> Arc<Intent> {
        self.create_intent_with(entries, IntentOptions::default())
    }

    pub fn create_intent_with(
        &self,
        entries: Vec<IntentEntry>,
        options: IntentOptions,
    ) -> Arc<Intent> {
        self.history.lock().add_intent(entries, options)
    }

    /// Makes one attempt to save `intent`. With `stages`, its contents are staged first.
    pub async fn save_intent(
        &self,
        machine: &Machine,
        intent: &Intent,
        stages: bool,
    ) -> Result<Vec<Version>> {
        let staging = if stages { Staging::AtOrigin } else { Staging::None };
        self.save_with_staging(machine, intent, staging).await
    }

    pub(crate) async fn save_with_staging(
        &self,
        machine: &Machine,
        intent: &Intent,
        staging: Staging,
    ) -> Result<Vec<Version>> {
        let _attempt = AttemptGuard { intent, start_time_us: crate::get_true_time_us() };
        let (moment, wan_reply_count) = {
            let mut history = self.history.lock();
            history.record_attempt(intent);
            (history.get_moment(), history.get_wan_reply_count(&machine.site))
        };
        let disk_fault_count = self.disk_fault_count.load(Ordering::Relaxed);
        let contents = intent.entries.iter().flat_map(|entry| &entry.content);
        let hashes = contents.map(|content| ContentHash::compute(content));
        tracing::info!(
            "intent={} is sent to {} with {:?}",
            intent.index,
            machine.name,
            Vec::from_iter(hashes)
        );
        let create_requests = |is_whole| {
            let create = |index| create_request(&self.history.lock(), intent, index, is_whole);
            Vec::from_iter((0..intent.entries.len()).map(create))
        };
        let send = async |requests| {
            let requests = match intent.options.bases.is_empty() {
                true => self.stage_requests(machine, intent, requests, staging).await?,
                false => self.stage_on_bases(machine, intent, requests).await?,
            };
            self.send_change(machine, intent, requests).await
        };
        let requests = create_requests(false);
        let can_resend = requests.iter().any(can_resend);
        let result = match send(requests).await {
            Err(error) if can_resend && error.code == ErrorCode::InvalidRequest => {
                count_event("deltas refused");
                send(create_requests(true)).await
            }
            result => result,
        };
        let summary =
            result.as_ref().map(|versions| Vec::from_iter(versions.iter().map(summarize_version)));
        tracing::info!("intent={} at {}: {summary:?}", intent.index, machine.name);

        let mut history = self.history.lock();
        match &result {
            Ok(versions) => {
                count_event("saves acknowledged");
                history.record_acknowledgement(intent, &machine.site, versions);
                if history.get_wan_reply_count(&machine.site) == wan_reply_count {
                    let message = format!("intent={} needed no other site", intent.index);
                    report_violation(Checker::TwoSites, message);
                }
                let were_disks_intact = disk_fault_count.is_multiple_of(2)
                    && disk_fault_count == self.disk_fault_count.load(Ordering::Relaxed);
                if were_disks_intact && draw_bool(self.inspection_probability) {
                    self.check_durable_copies(&machine.site, versions, &history.purges);
                }
            }
            Err(error) if error.code == ErrorCode::OutcomeUnknown => count_event("saves unknown"),
            Err(_) => {
                count_event("saves refused");
                history.record_refusal(intent);
            }
        }
        check_error(&result, &list_expected_errors(&history, intent, moment));
        result
    }

    async fn stage_requests(
        &self,
        origin: &Machine,
        intent: &Intent,
        mut requests: Vec<EntryRequest>,
        staging: Staging,
    ) -> Result<Vec<EntryRequest>> {
        if let Staging::AtOrigin = staging {
            let is_upload =
                |entry: &&mut EntryRequest| matches!(entry.source, EntrySource::Upload(_));
            let uploads = Vec::from_iter(requests.iter_mut().filter(is_upload));
            let batch = uploads.iter().map(|request| (**request).clone()).collect();
            let staged =
                stage_uploads(&self.get_machine(&origin.name), intent, batch, None).await?;
            for (request, staged) in uploads.into_iter().zip(staged) {
                request.source = EntrySource::Staged(staged);
            }
        }
        for request in &mut requests {
            let machines = match (staging, &request.source) {
                (Staging::AtHolders, EntrySource::Upload(_)) => {
                    self.rank_holders(&origin.site, &request.path)
                }
                _ => continue,
            };
            let mut source = Ok(request.source.clone());
            for machine in machines {
                source = stage_upload(&machine, intent, request.clone(), None)
                    .await
                    .map(EntrySource::Staged);
                if !source.as_ref().is_err_and(|error| error.code.is_transient()) {
                    break;
                }
            }
            request.source = source?;
        }
        Ok(requests)
    }

    /// Stages each entry against its named base, or takes the base's content if that is equal.
    async fn stage_on_bases(
        &self,
        machine: &Machine,
        intent: &Intent,
        mut requests: Vec<EntryRequest>,
    ) -> Result<Vec<EntryRequest>> {
        for index in 0..requests.len() {
            let previous = index.checked_sub(1).map(|index| &requests[index].source);
            let (base, duplicate) = match (intent.find_base_id(index), previous) {
                (Some(id), _) => {
                    let path = self.history.lock().get_entry(id).path.clone();
                    let lookup = async |node: Arc<Node>| node.get_version(&path, id).await;
                    let entry = machine.send_request(("lookup", 0), lookup).await?.entry;
                    let content = entry.content.expect("a base has content");
                    let base = StorageBase { key: entry.storage_key, content };
                    (base, EntrySource::Base(base))
                }
                (None, Some(EntrySource::Staged(staged))) => {
                    (staged.to_storage_base(), EntrySource::Staged(staged.clone().into_duplicate()))
                }
                (None, Some(EntrySource::Base(base))) => (*base, EntrySource::Base(*base)),
                (None, _) => unreachable!("the previous entry has a base too"),
            };
            let content = self.history.lock().find_base_content(intent, index);
            requests[index].source = if content == intent.entries[index].content {
                duplicate
            } else {
                let request = requests[index].clone();
                EntrySource::Staged(stage_upload(machine, intent, request, Some(base)).await?)
            };
        }
        count_event("saves with named bases");
        Ok(requests)
    }

    async fn send_change(
        &self,
        machine: &Machine,
        intent: &Intent,
        mut requests: Vec<EntryRequest>,
    ) -> Result<Vec<Version>> {
        let saver = intent.options.saver.as_ref();
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::compute(&intent.index.to_le_bytes()),
            author: saver.map_or("simulation".into(), |saver| saver.owner.user.clone()),
            message: intent.index.to_string().into(),
            authored_time_us: intent.options.authored_time_us,
        };
        let paths = || intent.entries.iter().map(|entry| entry.path.clone());
        let check = LockCheck {
            user: header.author.to_string(),
            workspace: saver.map(|saver| saver.owner.workspace.to_string()),
            files: paths().map(|path| (path, saver.and_then(|saver| saver.grant))).collect(),
            is_forced: saver.is_none(),
        };
        let released_grant = saver.filter(|saver| saver.releases).and_then(|saver| saver.grant);
        let directives = LogDirectives {
            predecessors: [&intent.options.predecessors[..], &intent.options.absent_predecessors]
                .concat(),
            releases: paths().filter_map(|path| Some((path, released_grant?))).collect(),
        };
        let knowledge = {
            let mut history = self.history.lock();
            let locks = &mut history.log.locks;
            locks.record_releases(&directives.releases);
            history.get_lock_knowledge(&machine.site)
        };
        let save = async |node: Arc<Node>| {
            join_all(requests.iter_mut().map(|request| stream_upload(&node, request))).await;
            node.save_unless_locked(header, directives, requests, Some(check.clone())).await
        };
        let outcome = machine.send_request(("save", count_content_bytes(intent)), save).await?;
        if !check.is_forced {
            self.history.lock().check_locked_save(intent, &check, &knowledge, &outcome);
        }
        let saved =
            outcome.map_err(|locks| ErrorCode::Locked.with_message(format!("{locks:?}")))?;
        if saved[0].version.stamp.is_forced {
            count_event("saves past a lock");
        }
        if let Some(grant) = released_grant {
            let mut history = self.history.lock();
            let locks = &mut history.log.locks;
            locks.record_saved_release(grant, saved[0].version.change_id, &machine.site);
        }
        Ok(saved.into_iter().map(|saved| saved.version).collect())
    }

    /// Reads version `id` and its content, and returns the depth of its stored form.
    pub async fn read_version(&self, machine: &Machine, id: VersionId) -> Result<u8> {
        let (entry, was_acknowledged) = {
            let history = self.history.lock();
            (history.get_entry(id).clone(), history.was_acknowledged(id, history.get_moment()))
        };
        let lookup = async |node: Arc<Node>| node.get_version(&entry.path, id).await;
        let version = machine.send_request(("lookup", 0), lookup).await;
        check_error(&version, if was_acknowledged { &[] } else { &[ErrorCode::NotFound] });
        let version = version?;
        self.history.lock().observe_version(&version);
        let Some(expected) = entry.content else { return Ok(0) };
        let read = async |node: Arc<Node>| {
            let stream = node.read_content(&version, 0..expected.len() as u64).await?;
            Ok((stream.depth, stream.parts.try_collect::<Vec<_>>().await?.concat()))
        };
        let result = machine.send_request(("read", expected.len()), read).await;
        let may_be_purged = self.history.lock().purges.may_be_purged(&version);
        check_error(&result, if may_be_purged { &[ErrorCode::Purged] } else { &[] });
        let (depth, actual) = result?;
        count_event("contents read");
        if actual != expected {
            let message = format!("node={} returned wrong bytes of version={id}", machine.name);
            report_violation(Checker::Durability, message);
        }
        if usize::from(depth) > DEPTH_MAX {
            report_violation(Checker::Depth, format!("version={id} was read at depth={depth}"));
        }
        Ok(depth)
    }

    /// Returns the first chunk of a download of `version` by a client that has `base`.
    pub async fn read_first_chunk(
        &self,
        machine: &Machine,
        version: &Version,
        base: &Version,
    ) -> Result<Bytes> {
        let read = async |node: Arc<Node>| node.read_chunk(version, Some(base), None, 0).await;
        Ok(machine.send_request(("chunk", 0), read).await?.bytes)
    }

    /// Has `machine` announce the download of `versions`, and then looks them and their parents up
    /// at `owner`.
    pub async fn look_up_announced(
        &self,
        (machine, owner): (&Machine, &Machine),
        versions: &[Version],
    ) -> Result<Vec<Version>> {
        let announce = async |node: Arc<Node>| {
            node.announce_downloads(versions.to_vec());
            Ok(())
        };
        machine.send_request(("announcement", 0), announce).await?;
        sleep(Duration::from_millis(10)).await;
        let requests = Vec::from_iter(versions.iter().flat_map(|version| {
            let ids = version.entry.parents.iter().chain([&version.id]);
            ids.map(|&id| (version.entry.path.clone(), id))
        }));
        let look_up =
            async |node: Arc<Node>| node.get_cached_versions(&requests).await.into_iter().collect();
        owner.send_request(("lookup", 0), look_up).await
    }

    /// Reads the heads of `paths` as a poll does, and checks those of each file with one or none.
    pub async fn check_single_heads(&self, machine: &Machine, paths: &[FilePath]) -> Result<()> {
        let moment = self.history.lock().get_moment();
        let request = async |node: Arc<Node>| node.find_single_heads(paths).await;
        let found = machine.send_request(("single heads", 0), request).await;
        check_error(&found, &[]);
        for (path, head) in paths.iter().zip(found?) {
            let heads = match head {
                FileHead::Absent => Vec::new(),
                FileHead::Single(version) => vec![version],
                FileHead::Multiple => continue,
            };
            self.history.lock().check_heads(&heads, (&machine.site, moment), |other| other == path);
        }
        count_event("single heads read");
        Ok(())
    }

    /// Returns no heads for an unknown file.
    pub async fn read_heads(&self, machine: &Machine, path: &FilePath) -> Result<Vec<Version>> {
        let moment = self.history.lock().get_moment();
        let request = async |node: Arc<Node>| node.get_heads(path).await;
        let heads = accept_unknown_file(machine.send_request(("heads", 0), request).await)?;
        self.history.lock().check_heads(&heads, (&machine.site, moment), |other| other == path);
        count_event("heads read");
        Ok(heads)
    }

    pub async fn read_log(&self, machine: &Machine, path: &FilePath) -> Result<()> {
        let (moment, limit) = (self.history.lock().get_moment(), draw_in(2..30));
        let (mut log, mut cursor) = (Vec::new(), None);
        loop {
            let request = async |node: Arc<Node>| {
                let page = node.get_log(path, cursor.as_deref(), limit).await?;
                Ok((page.versions, page.next_cursor))
            };
            let (versions, next) =
                accept_unknown_file(machine.send_request(("log", 0), request).await)?;
            log.extend(versions);
            cursor = next;
            if cursor.is_none() {
                break;
            }
            pause_between_pages().await;
        }
        let mut history = self.history.lock();
        let heads = history.check_log(log);
        history.check_heads(&heads, (&machine.site, moment), |other| other == path);
        count_event("logs read");
        Ok(())
    }

    pub async fn list_files(&self, machine: &Machine, prefix: &str) -> Result<Checkout> {
        let (moment, limit) = (self.history.lock().get_moment(), draw_item(&[1, 1, 2, 7]));
        let prefix = PathPrefix::parse(prefix)?;
        let mut checkout =
            Checkout { prefix, files: BTreeMap::new(), feed_cursor: None, last_numbers: None };
        let mut cursor = None;
        loop {
            let prefix = checkout.prefix.clone();
            let request = ListRequest { prefix, cursor, limit, includes_deleted: true };
            let request = async |node: Arc<Node>| node.list_files(request).await;
            let page = machine.send_request(("listing", 0), request).await;
            check_error(&page, &[ErrorCode::CursorExpired]);
            let page = page?;
            checkout.apply_files(page.files);
            (cursor, checkout.feed_cursor) = (page.next_cursor, page.feed_cursor);
            if cursor.is_none() {
                break;
            }
            pause_between_pages().await;
        }
        let is_in_scope = |path: &FilePath| checkout.prefix.matches(path);
        self.history.lock().check_heads(
            &checkout.list_heads(),
            (&machine.site, moment),
            is_in_scope,
        );
        count_event("listings read");
        Ok(checkout)
    }

    /// Like `list_files` for one depot, in the way of the client library: a numbered tree, and the feed
    /// of the files that differ from it.
    pub async fn list_files_from_tree(&self, machine: &Machine, prefix: &str) -> Result<Checkout> {
        let prefix = PathPrefix::parse(prefix)?;
        let request = async |node: Arc<Node>| node.find_feed_start(&prefix).await;
        let start = machine.send_request(("feed start", 0), request).await;
        check_error(&start, &[]);
        let ((change, cursor), mut files) = (start?, BTreeMap::<_, Vec<_>>::new());
        for (text, ids) in self.read_tree(machine, &prefix, change.number).await? {
            let path = FilePath::parse(&text)?;
            for id in ids {
                let request = async |node: Arc<Node>| node.get_version(&path, id).await;
                let version = machine.send_request(("version", 0), request).await?;
                files.entry(text.clone()).or_default().push(version);
            }
        }
        count_event("listings read from trees");
        self.follow_feed(
            machine,
            Checkout { prefix, files, feed_cursor: Some(cursor), last_numbers: None },
        )
        .await
    }

    /// Returns the number that a poll reports with the last feed of `checkout`.
    pub async fn confirm_feed_number(
        &self,
        machine: &Machine,
        checkout: &mut Checkout,
    ) -> Result<Option<ChangeNumber>> {
        let numbers = checkout.last_numbers.take().unwrap_or_default();
        let depot = checkout.prefix.get_depot().unwrap_or_default();
        let request = async |node: Arc<Node>| Ok(node.confirm_quorum_number(depot, numbers).await);
        Ok(machine.send_request(("feed number", 0), request).await?.map(|last| last.number))
    }

    /// Brings `checkout` up to date through the change feed, if it has one.
    pub async fn follow_feed(&self, machine: &Machine, mut checkout: Checkout) -> Result<Checkout> {
        let (moment, limit) = (self.history.lock().get_moment(), draw_item(&[1, 1, 2, 7]));
        checkout.last_numbers = None;
        while let Some(cursor) = checkout.feed_cursor.take() {
            let prefix = &checkout.prefix;
            let request = async |node: Arc<Node>| node.list_changes(prefix, &cursor, limit).await;
            let page = machine.send_request(("feed", 0), request).await;
            check_error(&page, &[ErrorCode::CursorExpired]);
            let page = page?;
            checkout.apply_files(page.files);
            checkout.feed_cursor = Some(page.cursor);
            checkout.last_numbers.get_or_insert(page.last_numbers);
            if !page.has_more {
                let (heads, prefix) = (checkout.list_heads(), &checkout.prefix);
                self.history
                    .lock()
                    .check_heads(&heads, (&machine.site, moment), |path| prefix.matches(path));
                count_event("feeds read");
                break;
            }
            pause_between_pages().await;
        }
        Ok(checkout)
    }
}

/// Lets other clients save while this one is in the middle of a result.
async fn pause_between_pages() {
    sleep(draw_ms(0..draw_item(&[5, 300]))).await;
}

fn accept_unknown_file<T: Default>(result: Result<T>) -> Result<T> {
    check_error(&result, &[ErrorCode::NotFound, ErrorCode::CursorExpired]);
    result.or_else(
        |error| if error.code == ErrorCode::NotFound { Ok(T::default()) } else { Err(error) },
    )
}

fn count_content_bytes(intent: &Intent) -> usize {
    intent.entries.iter().flat_map(|entry| &entry.content).map(Bytes::len).sum()
}

async fn stage_upload(
    machine: &Machine,
    intent: &Intent,
    request: EntryRequest,
    base: Option<StorageBase>,
) -> Result<StagedContent> {
    Ok(stage_uploads(machine, intent, vec![request], base).await?.remove(0))
}

async fn stage_uploads(
    machine: &Machine,
    intent: &Intent,
    requests: Vec<EntryRequest>,
    base: Option<StorageBase>,
) -> Result<Vec<StagedContent>> {
    let stage = async |node: Arc<Node>| {
        let mut batch = Vec::new();
        for mut request in requests {
            if base.is_none() {
                stream_upload(&node, &mut request).await;
            }
            let EntrySource::Upload(upload) = request.source else { unreachable!() };
            let (path, first_parent) = (request.path, request.parents.first().copied());
            batch.push(StageRequest { path, first_parent, base, upload });
        }
        node.stage_contents(batch).await.into_iter().collect()
    };
    machine.send_request(("stage", count_content_bytes(intent)), stage).await
}
