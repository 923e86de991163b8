//! Stores a delta without a rebuild, because a node that did not make it has rebuilt it already.
//! `deferred` has the rebuild that follows later. See `journal/decisions/one-rebuild.md`.

use deltastore_delta::compute_hash;
use deltastore_model::{Content, ContentHash, StorageKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::chain::compute_work_limit;
use super::damage::is_damage;
use super::input::Input;
use super::record::{ContentId, Entry, Flags, encode_value};
use super::staging::{Base, Precondition, StagedEncoding};
use super::tokens::admits_token_delta;
use super::unfolded::exceeds_work_limit;
use super::{ContentStore, InsertRequest, Inserted};
use crate::{Result, StoreError};

/// States that a node has rebuilt a content from a client's delta, and matched its hash.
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
    base: ContentHash,
    content: Content,
}

impl Subject {
    fn describe_delta(staged: &StagedEncoding, base: Base, hash: ContentHash) -> Result<Self> {
        let base = base.chain.get_content(base.link_index).hash;
        let delta =
            Content { hash: compute_hash(&staged.blob)?.into(), size: staged.blob.get_length() };
        let content = Content { hash, size: staged.encoding.get_target_size() };
        Ok(Self { delta, base, content })
    }
}

impl Confirmation {
    /// The result is valid once `staged`, a delta against `base`, has been rebuilt to `hash`.
    pub(super) fn prepare(staged: &StagedEncoding, base: Base, hash: ContentHash) -> Result<Self> {
        let links_digest = compute_links_digest(&base.chain.entries[base.link_index..]);
        Ok(Self { subject: Subject::describe_delta(staged, base, hash)?, links_digest })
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

impl ContentStore {
    /// Does the longest part of `insert_confirmed` while the confirming node still rebuilds the content.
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
        let _operation = self.drops.begin_operation(request.key);
        match self.attempt_confirmed_insert(&request, confirmation, checked_base) {
            Ok(Some(inserted)) => Ok(inserted),
            Err(error) if !is_damage(&error) && !exceeds_work_limit(&error) => Err(error),
            // The rebuild finds the cause, and records damage.
            _ => self.insert_replicated(request),
        }
    }

    /// Returns `None` if the content needs a rebuild here.
    fn attempt_confirmed_insert(
        &self,
        request: &InsertRequest,
        confirmation: Confirmation,
        checked_base: Option<&CheckedBase>,
    ) -> Result<Option<Inserted>> {
        let (Input::Received(received), Some(hash)) =
            (Input::open(&request.input)?, request.expected_hash)
        else {
            return Ok(None);
        };
        let id = ContentId::new(request.key, hash);
        let Some(base_hash) = received.base else { return Ok(None) };
        // Stored deltas may depend on a content that has, or had, a record.
        if self.storage.get_index_value(id)?.is_some() {
            return Ok(None);
        }
        let mut chain = self.find_base_links(request.key, base_hash)?;
        let is_work_known = compute_links_digest(&chain.entries) == confirmation.links_digest;
        if !is_work_known {
            chain = self.load_base_chain(request.key, base_hash)?.ok_or(StoreError::MissingBase)?;
        }
        let (base, encoding) = (Base { chain: &chain, link_index: 0 }, received.encoding);
        let (blob, epoch) = (received.blob.clone(), chain.epoch);
        let staged = StagedEncoding {
            base: Some(base),
            blob,
            encoding,
            is_verified: false,
            is_from_client: false,
        };
        if !staged.fits_on_base() || !is_work_known && !is_within_work_limits(&staged, base)? {
            return Ok(None);
        }
        let (staged, attachment) = self.localize_encoding(staged)?;
        if Subject::describe_delta(&staged, base, hash)? != confirmation.subject {
            return Ok(None);
        }
        // The delta may have changed in the confirming node's memory between its rebuild and its hash.
        staged.encoding.verify_checksums()?;
        let is_current =
            |checked: &CheckedBase| (checked.epoch, &checked.entries) == (epoch, &chain.entries);
        if !chain.is_checked() && !checked_base.is_some_and(is_current) {
            self.check_links(&chain)?;
        }
        let (content, precondition) =
            (confirmation.subject.content, Precondition { epoch, previous: None });
        let flags = Flags { is_confirmed: true, is_deferred: true, ..Flags::default() };
        let entry =
            self.append_encoding((id, content), &staged, attachment, precondition, flags)?;
        Ok(entry.map(|_| Inserted { content, transfer: staged.get_encoded(), confirmation: None }))
    }
}
