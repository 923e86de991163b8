//! Stores a delta without a rebuild, because a node that did not make it has rebuilt it already.
//! `deferred` has the rebuild that follows later. See `journal/decisions/one-rebuild.md`.

use deltastore_delta::compute_hash;
use deltastore_model::{Content, ContentHash, StorageKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::chain::{StoredChain, compute_work_limit};
use super::damage::is_damage;
use super::input::Input;
use super::record::{ContentId, Entry, Flags, encode_value};
use super::staging::{Base, Precondition, StagedEncoding};
use super::tokens::admits_token_delta;
use super::unfolded::exceeds_work_limit;
use super::{ContentStore, InsertRequest, Inserted};
use crate::{Blob, Result, StoreError};

/// States that a node has rebuilt a content from a client's delta, and matched its hash. `link_copy`
/// also confirms stored links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    subject: Subject,
    /// Of the stored links of the base. On equal links, the delta is within the limits of a read's work.
    links_digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Subject {
    /// The BLAKE3 hash and the length of the delta.
    delta: Content,
    /// `None` for a snapshot.
    base: Option<ContentHash>,
    content: Content,
}

impl Subject {
    fn describe_blob(blob: &Blob, base: Option<ContentHash>, content: Content) -> Result<Self> {
        let delta = Content { hash: compute_hash(blob)?.into(), size: blob.get_length() };
        Ok(Self { delta, base, content })
    }

    fn describe_delta(staged: &StagedEncoding, hash: ContentHash) -> Result<Self> {
        let content = Content { hash, size: staged.encoding.get_target_size() };
        Self::describe_blob(&staged.blob, staged.get_encoded().base, content)
    }
}

impl Confirmation {
    /// The result is valid once `staged`, a delta against `base`, has been rebuilt to `hash`.
    pub(super) fn prepare(staged: &StagedEncoding, base: Base, hash: ContentHash) -> Result<Self> {
        let links_digest = compute_links_digest(&base.chain.entries[base.link_index..]);
        Ok(Self { subject: Subject::describe_delta(staged, hash)?, links_digest })
    }

    /// `blob` is the checked encoding of the first of `entries`, a chain.
    pub(super) fn confirm_stored_link(entries: &[Entry], blob: &Blob) -> Result<Self> {
        let base = entries.get(1).map(|base| base.get_content().hash);
        let subject = Subject::describe_blob(blob, base, entries[0].get_content())?;
        Ok(Self { subject, links_digest: compute_links_digest(&entries[1..]) })
    }

    pub fn get_content(&self) -> Content {
        self.subject.content
    }

    pub(super) fn get_base(&self) -> Option<ContentHash> {
        self.subject.base
    }
}

fn compute_links_digest(entries: &[Entry]) -> u64 {
    let describe = |entry: &Entry| (entry.get_content(), entry.header.stored_bytes);
    xxh3_64(&encode_value(&Vec::from_iter(entries.iter().map(describe))))
}

fn is_within_work_limits(staged: &StagedEncoding, base: Base) -> Result<bool> {
    let work_bytes_max = compute_work_limit(staged.encoding.get_target_size());
    staged.open_traced_view(work_bytes_max)?.map(|view| view.trace_read_work()).transpose()?;
    Ok(!staged.encoding.is_token_delta() || admits_token_delta(base, &staged.encoding)?)
}

/// The stored links of a base, which matched their checksums while a delta against it was arriving.
pub struct CheckedBase {
    entries: Vec<Entry>,
    epoch: u64,
}

/// Whether an insert without a rebuild checksums the stored links of its base.
#[derive(Clone, Copy)]
pub(super) enum BaseCheck<'a> {
    Required(Option<&'a CheckedBase>),
    Skipped,
}

impl CheckedBase {
    pub(super) fn covers_links(&self, entries: &[Entry], epoch: u64) -> bool {
        self.epoch == epoch && self.entries == entries
    }
}

impl ContentStore {
    /// Does the longest part of `insert_confirmed` while the confirming node still rebuilds the content,
    /// and spares the insert of an `IncomingRebuild` the same check.
    pub fn check_base(&self, key: StorageKey, hash: ContentHash) -> Result<CheckedBase> {
        let chain = self.find_base_links(key, hash)?;
        self.check_links(&chain)?;
        Ok(CheckedBase { entries: chain.entries, epoch: chain.epoch })
    }

    /// Like `insert_replicated`, but defers the rebuild of a new content if `confirmation` covers the
    /// very delta that this store would keep, and the stored links of its base match their checksums.
    pub fn insert_confirmed(
        &self,
        request: InsertRequest,
        confirmation: Confirmation,
        checked_base: Option<&CheckedBase>,
    ) -> Result<Inserted> {
        let flags = Flags { is_confirmed: true, is_deferred: true, ..Flags::default() };
        self.insert_or_rebuild(request, confirmation, BaseCheck::Required(checked_base), flags)
    }

    pub(super) fn insert_or_rebuild(
        &self,
        request: InsertRequest,
        confirmation: Confirmation,
        base_check: BaseCheck,
        flags: Flags,
    ) -> Result<Inserted> {
        let _operation = self.drops.begin_operation(request.key);
        match self.attempt_confirmed_insert(&request, confirmation, base_check, flags) {
            Ok(Some(inserted)) => Ok(inserted),
            Err(error) if !is_damage(&error) && !exceeds_work_limit(&error) => Err(error),
            // The rebuild finds the cause, and records damage.
            _ => self.insert_replicated(request),
        }
    }

    /// Returns `None` if the content needs a rebuild here.
    pub(super) fn attempt_confirmed_insert(
        &self,
        request: &InsertRequest,
        confirmation: Confirmation,
        base_check: BaseCheck,
        flags: Flags,
    ) -> Result<Option<Inserted>> {
        let (Input::Received(received), Some(hash)) =
            (Input::open(&request.input)?, request.expected_hash)
        else {
            return Ok(None);
        };
        let id = ContentId::new(request.key, hash);
        // Stored deltas may depend on a content that has, or had, a record.
        if self.storage.get_index_value(id)?.is_some() {
            return Ok(None);
        }
        let mut chain = match received.base {
            Some(base_hash) => self.find_base_links(request.key, base_hash)?,
            None => StoredChain::create_empty(self.storage.get_epoch()),
        };
        let is_work_known = compute_links_digest(&chain.entries) == confirmation.links_digest;
        if let Some(base_hash) = received.base.filter(|_| !is_work_known) {
            chain = self.load_base_chain(request.key, base_hash)?.ok_or(StoreError::MissingBase)?;
        }
        let (base, encoding) =
            (received.base.map(|_| Base { chain: &chain, link_index: 0 }), received.encoding);
        let (blob, epoch) = (received.blob.clone(), chain.epoch);
        let staged = StagedEncoding {
            base,
            blob,
            encoding,
            is_verified: false,
            is_from_client: false,
            lowers_rank: false,
        };
        if let Some(base) = base
            && (!staged.fits_on_base() || !is_work_known && !is_within_work_limits(&staged, base)?)
        {
            return Ok(None);
        }
        let (staged, attachment) = self.localize_encoding(staged)?;
        if Subject::describe_delta(&staged, hash)? != confirmation.subject {
            return Ok(None);
        }
        // The delta may have changed in the confirming node's memory between its rebuild and its hash.
        staged.encoding.verify_checksums()?;
        let is_current = |checked: &CheckedBase| checked.covers_links(&chain.entries, epoch);
        if let BaseCheck::Required(checked_base) = base_check
            && !chain.is_checked()
            && !checked_base.is_some_and(is_current)
        {
            self.check_links(&chain)?;
        }
        let (content, precondition) =
            (confirmation.subject.content, Precondition { epoch, previous: None });
        let entry =
            self.append_encoding((id, content), &staged, attachment, precondition, flags)?;
        Ok(entry.map(|_| Inserted { content, transfer: staged.get_encoded(), confirmation: None }))
    }
}
