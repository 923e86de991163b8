//! Stores a delta without a rebuild, because a node that did not make it has rebuilt it already.
//! `deferred` has the rebuild that follows later. See `journal/decisions/one-rebuild.md`.

use deltastore_delta::compute_hash;
use deltastore_model::{Content, ContentHash};
use serde::{Deserialize, Serialize};

use super::chain::compute_work_limit;
use super::damage::is_damage;
use super::input::Input;
use super::record::{ContentId, Flags};
use super::staging::{Base, Precondition, StagedEncoding};
use super::tokens::admits_token_delta;
use super::unfolded::exceeds_work_limit;
use super::{ContentStore, InsertRequest, Inserted};
use crate::{Result, StoreError};

/// States that a node has rebuilt `content` from a client's delta against `base`, and matched its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The BLAKE3 hash and the length of the delta.
    delta: Content,
    base: ContentHash,
    content: Content,
}

impl Confirmation {
    /// Returns what a confirmation of `staged` as an encoding of `hash` consists of, or `None` for a
    /// snapshot.
    pub(super) fn describe_delta(
        staged: &StagedEncoding,
        hash: ContentHash,
    ) -> Result<Option<Self>> {
        let Some(base) = staged.get_encoded().base else { return Ok(None) };
        let delta =
            Content { hash: compute_hash(&staged.blob)?.into(), size: staged.blob.get_length() };
        let content = Content { hash, size: staged.encoding.get_target_size() };
        Ok(Some(Self { delta, base, content }))
    }
}

impl ContentStore {
    /// Like `insert_replicated`, but defers the rebuild of a new content if `confirmation` covers the
    /// very delta that this store would keep, and the stored links of its base match their checksums.
    pub fn insert_confirmed(
        &self,
        request: InsertRequest,
        confirmation: Confirmation,
    ) -> Result<Inserted> {
        let _operation = self.drops.begin_operation(request.key);
        match self.attempt_confirmed_insert(&request, confirmation) {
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
    ) -> Result<Option<Inserted>> {
        let (Input::Received(received), Some(hash)) =
            (Input::open(&request.input)?, request.expected_hash)
        else {
            return Ok(None);
        };
        let (id, epoch) = (ContentId::new(request.key, hash), self.storage.get_epoch());
        let Some(base_hash) = received.base else { return Ok(None) };
        // Stored deltas may depend on a content that has, or had, a record.
        if self.storage.get_index_value(id)?.is_some() {
            return Ok(None);
        }
        let chain = self.load_base_chain(request.key, base_hash)?.ok_or(StoreError::MissingBase)?;
        let (base, encoding) = (Base { chain: &chain, link_index: 0 }, received.encoding);
        let blob = received.blob.clone();
        let staged = StagedEncoding {
            base: Some(base),
            blob,
            encoding,
            is_verified: false,
            is_from_client: false,
        };
        let is_within_limits = staged.fits_on_base()
            && (!staged.encoding.is_token_delta() || admits_token_delta(base, &staged.encoding)?);
        if !is_within_limits {
            return Ok(None);
        }
        staged.check_read_work(compute_work_limit(staged.encoding.get_target_size()))?;
        let (staged, attachment) = self.localize_encoding(staged)?;
        if Confirmation::describe_delta(&staged, hash)? != Some(confirmation) {
            return Ok(None);
        }
        // The delta may have changed in the confirming node's memory between its rebuild and its hash.
        staged.encoding.verify_checksums()?;
        if !chain.is_checked() {
            self.check_links(&chain)?;
        }
        let (content, precondition) =
            (confirmation.content, Precondition { epoch, previous: None });
        let flags = Flags { is_confirmed: true, ..Flags::default() };
        let entry =
            self.append_encoding((id, content), &staged, attachment, precondition, flags)?;
        Ok(entry.map(|_| Inserted { content, transfer: staged.get_encoded(), confirmation: None }))
    }
}
