//! Applies the submit policies to a save. The commit decides, since only it knows every size and the
//! id of the change: the retry of a stored change passes. The earlier checks spare the upload and the
//! storing of a content that the commit would refuse.

use std::collections::HashMap;
use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, SavedVersion, SealedUpload, UploadPlan};
use deltastore_delta::Encoding;
use deltastore_model::api::{BodyFormat, ErrorReply};
use deltastore_model::limits::{OUTCOME_LOCK_COUNT_MAX, PAGE_ENTRY_COUNT_MAX};
use deltastore_model::{
    BranchMerge, Change, ChangeHeader, Error, ErrorCode, FilePath, Lock, LogDirectives, PathPrefix,
    Result, Version,
};
use deltastore_store::{LockCheck, LockQuery};
use futures::{StreamExt, TryStreamExt, stream};

use super::locks::describe_refusal;
use crate::service::Call;

/// The versions of a file among which an earlier attempt is searched.
const SEARCHED_VERSION_COUNT: usize = 1000;
const LOOKUP_CONCURRENCY: usize = 64;

/// Returns `refusal` unless `plan` may repeat a stored version, which has `message` if that is known.
async fn refuse_unless_repeated(
    call: &Call,
    plan: &UploadPlan,
    message: Option<&str>,
    refusal: Error,
) -> Result<()> {
    let node = &call.service.node;
    // An attempt whose outcome was unknown may be only at another site.
    call.remote_pull.get_or_init(|| async { _ = node.pull_acknowledged_changes().await }).await;
    let versions = match node.get_log(&plan.path, None, SEARCHED_VERSION_COUNT).await {
        Err(error) if error.code == ErrorCode::NotFound => Vec::new(),
        page => page?.versions,
    };
    let is_earlier_attempt = |Version { entry, message: stored_message, .. }: &Version| {
        entry.parents.first() == plan.first_parent.as_ref()
            && message.is_none_or(|message| message == &**stored_message)
            && entry
                .content
                .is_some_and(|content| plan.expected_hash.is_none_or(|hash| hash == content.hash))
    };
    if versions.iter().any(is_earlier_attempt) { Ok(()) } else { Err(refusal) }
}

/// Checks what is known of an upload before its body is read.
pub async fn check_plan(call: &Call, plan: &UploadPlan, message: Option<&str>) -> Result<()> {
    let policies = &call.access.rule_set.policies;
    if policies.is_empty() {
        return Ok(());
    }
    let size = plan.length.filter(|_| plan.format == BodyFormat::Raw).unwrap_or(0);
    let checked =
        message.map_or(Ok(()), |text| policies.check_message(text, [&plan.path].into_iter()));
    match checked.and_then(|()| policies.check_content(&plan.path, size)) {
        Ok(()) => Ok(()),
        Err(refusal) => Box::pin(refuse_unless_repeated(call, plan, message, refusal)).await,
    }
}

/// Like `check_plan`, with the size of the content that `sealed` holds.
pub async fn check_upload(call: &Call, plan: &UploadPlan, sealed: &SealedUpload) -> Result<()> {
    if call.access.rule_set.policies.is_empty() {
        return Ok(());
    }
    let length = match plan.format {
        BodyFormat::Raw => Some(sealed.blob.get_length()),
        // The store refuses an invalid encoding.
        _ => Encoding::open(Arc::new(sealed.blob.clone()))
            .ok()
            .map(|encoding| encoding.get_target_size()),
    };
    check_plan(call, &UploadPlan { format: BodyFormat::Raw, length, ..plan.clone() }, None).await
}

/// Checks the path and the size of each content of `change`, which may be a shelf.
pub fn check_contents(call: &Call, change: &Change) -> Result<()> {
    change.get_entries().iter().try_for_each(|entry| {
        let Some(content) = entry.content else { return Ok(()) };
        call.access.rule_set.policies.check_content(entry.get_target().0, content.size)
    })
}

async fn fetch_heads(call: &Call, path: &FilePath) -> Result<Vec<Version>> {
    match call.service.node.get_heads(path).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(Vec::new()),
        heads => heads,
    }
}

/// Refuses a new file above a denied path, since it would conflict with files that the user cannot see.
/// The refusal does not depend on whether they exist, which it would disclose.
async fn check_denied_descendants(call: &Call, entries: &[EntryRequest]) -> Result<()> {
    for EntryRequest { path, source, .. } in entries {
        if !matches!(source, EntrySource::Deletion)
            && call.principal.has_read_exclusion(&format!("{}/", path.get_folded()))
            && fetch_heads(call, path).await?.iter().all(|head| head.entry.content.is_none())
        {
            return Err(ErrorCode::Forbidden.with_message(format!(
                "nothing was saved, because path={path:?} is a directory with paths that are denied \
                 to user={:?}; give the file another name",
                call.principal.get_user()
            )));
        }
    }
    Ok(())
}

/// Returns the holder of each exclusive lock on `paths`, and perhaps of others, by folded path.
async fn list_holders(call: &Call, paths: &[&FilePath]) -> Result<HashMap<String, Arc<str>>> {
    let paths = paths.iter().map(|path| path.get_folded());
    let (Some(first), Some(last)) = (paths.clone().min(), paths.max()) else {
        return Ok(HashMap::new());
    };
    let prefix = PathPrefix::from_folded(crate::auth::find_common_prefix(first, last));
    let mut query = LockQuery { prefix, limit: PAGE_ENTRY_COUNT_MAX, ..LockQuery::default() };
    let mut holders = HashMap::new();
    loop {
        let locks = call.service.node.list_locks(query.clone()).await?;
        query.after = locks.get(query.limit - 1).map(|lock| (lock.path.clone(), lock.grant));
        holders
            .extend(locks.into_iter().map(|lock| (lock.path.get_folded().into(), lock.owner.user)));
        if query.after.is_none() {
            return Ok(holders);
        }
    }
}

/// Returns the refusal of the first of `entries` that changes an existing file without the lock that
/// it needs. A forced save that may pass another's lock needs none, since it cannot get one.
async fn find_missing_lock(
    call: &Call,
    entries: &[EntryRequest],
    is_forced: bool,
) -> Result<Option<Error>> {
    let policies = &call.access.rule_set.policies;
    let mut entries =
        Vec::from_iter(entries.iter().filter(|entry| policies.requires_lock(&entry.path)));
    let holders =
        list_holders(call, &Vec::from_iter(entries.iter().map(|entry| &entry.path))).await?;
    entries.retain(|entry| {
        let holder = holders.get(entry.path.get_folded());
        !holder.is_some_and(|holder| is_forced || **holder == *call.principal.get_user())
    });
    let select_existing = async |entry: &EntryRequest| {
        let heads = fetch_heads(call, &entry.path).await?;
        let exists = heads.iter().any(|head| head.entry.content.is_some());
        // A parent that is no head here may have a content at another site.
        let has_unknown_parent =
            entry.parents.iter().any(|id| heads.iter().all(|head| head.id != *id));
        Result::Ok(
            (exists || has_unknown_parent).then(|| policies.create_lock_refusal(&entry.path)),
        )
    };
    let mut lookups = stream::iter(Vec::from_iter(entries.into_iter().map(&select_existing)))
        .buffered(LOOKUP_CONCURRENCY);
    while let Some(refusal) = lookups.try_next().await? {
        if refusal.is_some() {
            return Ok(refusal.flatten());
        }
    }
    Ok(None)
}

/// Saves `entries`, unless a lock or a policy refuses them.
pub async fn save_entries(
    call: &Call,
    (header, merge): (ChangeHeader, Option<Box<BranchMerge>>),
    directives: LogDirectives,
    entries: Vec<EntryRequest>,
    lock_check: LockCheck,
) -> Result<std::result::Result<Vec<SavedVersion>, ErrorReply>> {
    call.confirm_rights().await?;
    if call.principal.is_changed_by_rules() {
        Box::pin(check_denied_descendants(call, &entries)).await?;
    }
    let (node, policies) = (&call.service.node, &call.access.rule_set.policies);
    let find_restriction = |path: &FilePath| {
        policies.find_force_restriction(path, |group| call.principal.is_member(group))
    };
    let outcome = if policies.is_empty() {
        node.save_if_accepted((header, merge), directives, entries, Some(lock_check), &|_| Ok(()))
            .await?
    } else {
        let save = async |entries: Vec<EntryRequest>, lock_check: LockCheck| {
            let missing_lock = find_missing_lock(call, &entries, lock_check.is_forced).await?;
            let check_change = |change: &Change| {
                let entries = change.get_entries().iter();
                policies.check_message(&header.message, entries.map(|entry| &entry.path))?;
                check_contents(call, change)?;
                missing_lock.clone().map_or(Ok(()), Err)
            };
            let (header, directives) = ((header.clone(), merge.clone()), directives.clone());
            Box::pin(node.save_if_accepted(
                header,
                directives,
                entries,
                Some(lock_check),
                &check_change,
            ))
            .await
        };
        if lock_check.is_forced
            && entries.iter().any(|entry| find_restriction(&entry.path).is_some())
        {
            // The user may still pass its own locks, and those of the other files.
            let unforced = LockCheck { is_forced: false, workspace: None, ..lock_check.clone() };
            let may_pass = |locks: &[Lock]| {
                locks.len() < OUTCOME_LOCK_COUNT_MAX
                    && locks.iter().all(|lock| find_restriction(&lock.path).is_none())
            };
            match save(entries.clone(), unforced).await? {
                Err(locks) if may_pass(&locks) => save(entries, lock_check).await?,
                outcome => outcome,
            }
        } else {
            save(entries, lock_check).await?
        }
    };
    Ok(outcome.map_err(|mut locks| {
        locks.sort_by_cached_key(|lock| find_restriction(&lock.path).is_none());
        let remedy = match locks.first().and_then(|lock| find_restriction(&lock.path)) {
            Some(rule) => format!("since only {rule} may force the save"),
            None => "or force the save".into(),
        };
        describe_refusal(locks, |cause| {
            format!("nothing was saved, because {cause}; wait for the release, {remedy}")
        })
    }))
}
