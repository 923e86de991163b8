//! Inserts: chooses the stored form of a content, and the encoding for other sites.

use deltastore_delta::{
    EncodeSummary, Encoding, convert_to_snapshot, measure_copies, refine_delta,
};

use super::cache::CacheItem;
use super::chain::{ATTEMPT_COUNT_MAX, StoredChain, create_contention_error};
use super::confirmation::Confirmation;
use super::damage::is_damage;
use super::input::{Input, Origin, ReceivedEncoding, is_compressed};
use super::policy::Selection;
use super::staging::{Base, Precondition, StagedEncoding, Target};
use super::unfolded::exceeds_work_limit;
use super::{Announcement, ContentStore, InsertRequest, Inserted};
use crate::error::is_medium_error;
use crate::{Result, StoreError};

/// A delta is useful if it copies more than the content's size divided by this.
const USEFUL_COPY_DIVISOR: u64 = 64;

impl ContentStore {
    /// Stores a content, after rebuilding its stored form and checking the hash. It is durable
    /// after the next `sync`.
    ///
    /// A content that is present is verified instead, and stored again if it is damaged.
    /// An encoded input is taken to be a client's: unless it is as short as this store would make it, it is
    /// refined or encoded again.
    /// The error is `MissingBase` if its base is absent or damaged.
    pub fn insert(&self, request: InsertRequest) -> Result<Inserted> {
        self.insert_and_announce(request, Origin::Client, &|_| ())
    }

    /// Like `insert`, for an encoding that another node made. It is verified in the same way, and
    /// stored as it is if the policy chooses its base.
    pub fn insert_replicated(&self, request: InsertRequest) -> Result<Inserted> {
        self.insert_and_announce(request, Origin::Node, &|_| ())
    }

    /// Like `insert` or `insert_replicated`, and lets other sites start early.
    pub fn insert_and_announce(
        &self,
        request: InsertRequest,
        origin: Origin,
        announce: &dyn Fn(Announcement),
    ) -> Result<Inserted> {
        let request = &request;
        let _operation = self.drops.begin_operation(request.key);
        let input = Input::open(&request.input)?;
        let required_base = input.get_required_base();
        if let Some(hash) = required_base.or(request.parent) {
            self.caches.wait_for_whole(request.key, hash);
        }
        let mut assumed_hash = request.expected_hash;
        for _ in 0..ATTEMPT_COUNT_MAX {
            let epoch = self.storage.get_epoch();
            let parent = match required_base.or(request.parent) {
                Some(hash) => self.load_base_chain(request.key, hash)?,
                None => None,
            };
            if required_base.is_some() && parent.is_none() {
                return Err(StoreError::MissingBase);
            }
            // Only the first attempt assumes the hash. The next one finds the cause of its failure.
            let assumed_hash = assumed_hash.take();
            let opened = self.open_input(request, &input, origin, parent.as_ref(), assumed_hash);
            let result = opened.and_then(|(target, received)| {
                self.attempt_insert(target, received, parent.as_ref(), epoch, announce)
            });
            match result.or_else(|error| match exceeds_work_limit(&error) {
                true => self.attempt_unfolded_insert(request, &input, parent.as_ref(), epoch),
                false => Err(error),
            }) {
                Ok(Some(inserted)) => return Ok(inserted),
                Ok(None) => {}
                Err(error) if is_damage(&error) && assumed_hash.is_some() => {}
                Err(error) if is_damage(&error) => match (&parent, &input) {
                    (Some(parent), _) if self.diagnose_base_chain(parent)? => {}
                    // A failed disk, also in a write, says nothing about the input.
                    _ if matches!(&error, StoreError::Io(cause) if is_medium_error(cause)) => {
                        return Err(error);
                    }
                    (_, Input::Received(_)) => {
                        return Err(StoreError::InvalidInput(get_message(error)));
                    }
                    (_, Input::Raw(_)) => return Err(StoreError::DamagedInput(get_message(error))),
                },
                Err(error) => return Err(error),
            }
        }
        Err(create_contention_error())
    }

    /// Returns `None` if the store changed in a way that requires another attempt.
    pub(super) fn attempt_insert(
        &self,
        target: Target,
        received: Option<ReceivedEncoding>,
        parent: Option<&StoredChain>,
        epoch: u64,
        announce: &dyn Fn(Announcement),
    ) -> Result<Option<Inserted>> {
        let previous = self.storage.get_index_value(target.id)?;
        if previous.is_some() && received.as_ref().is_some_and(|input| !input.staged.is_verified) {
            // Nothing may get stored, and then nothing would check the input.
            return Ok(None);
        }
        let transfer = self.stage_parent_delta(&target, received, parent, announce)?;
        let mut inserted = Inserted {
            content: target.content,
            transfer: transfer.get_encoded(),
            confirmation: None,
        };
        if let Some(base) = transfer.base.filter(|_| transfer.is_confirmable(previous)) {
            announce(Announcement::Unconfirmed(&inserted));
            inserted.confirmation =
                Some(Confirmation::prepare(&transfer, base, target.content.hash)?);
        } else {
            announce(Announcement::Result(&inserted));
        }
        if let Some(previous) = previous
            && self.is_intact(&target, previous)?
        {
            return Ok(Some(inserted));
        }
        if !self.store_target(&target, transfer, Precondition { epoch, previous })? {
            return Ok(None);
        }
        // The next edit is almost always one of the new head.
        if let Some(chain) = parent.filter(|chain| chain.head.is_some())
            && chain.entries[0].id != target.id
        {
            self.caches.items.remove_item(chain.entries[0].get_cache_key(CacheItem::Whole));
        }
        Ok(Some(inserted))
    }

    /// Returns the encoding for other sites: the delta against `parent` if that is held and shares
    /// bytes with the target, else a snapshot.
    fn stage_parent_delta<'a>(
        &self,
        target: &Target,
        received: Option<ReceivedEncoding<'a>>,
        parent: Option<&'a StoredChain>,
        announce: &dyn Fn(Announcement),
    ) -> Result<StagedEncoding<'a>> {
        let is_final = received.as_ref().is_some_and(|input| input.is_final);
        let origin = received.as_ref().map(|input| input.origin);
        let mut received = received.map(|input| input.staged);
        let Some(chain) = parent else { return self.take_snapshot(target, received, None) };
        let (base, options) = (Base { chain, link_index: 0 }, self.get_encode_options());
        let mut summary = EncodeSummary::default();
        let delta = match received.take_if(|staged| staged.base.is_some()) {
            Some(delta) if origin == Some(Origin::IncrementalEncoder) => {
                let hint = delta.encoding.clone();
                return self.choose_delta(target, base, &hint, &options, |_| Ok(delta));
            }
            Some(delta) if is_final => return Ok(delta),
            Some(delta) => {
                let plain = &delta.encoding.clone();
                self.choose_delta(target, base, plain, &options, |is_chosen| {
                    let copies = measure_copies(plain, chain.get_content(0).size)?;
                    if !copies.are_block_aligned && is_compressed(&delta.blob, target.content.size)?
                    {
                        summary.copied_bytes = copies.byte_count;
                        return Ok(delta);
                    }
                    let base_view = chain.open_view(0, target.work_bytes_max)?;
                    let announce_prefix: &dyn Fn(_) =
                        &|prefix| announce(Announcement::Prefix(prefix));
                    let announce = is_chosen.then_some(announce_prefix);
                    let refined;
                    (refined, summary) =
                        self.stage_and_announce(Some(base), announce, |output| {
                            refine_delta(plain, &base_view, &target.source, &options, output)
                        })?;
                    Ok(refined)
                })?
            }
            None => {
                let delta;
                (delta, summary) = self.encode_target(target, Some(base), &options)?;
                delta
            }
        };
        if delta.encoding.is_token_delta()
            || summary.copied_bytes > target.content.size / USEFUL_COPY_DIVISOR
        {
            return Ok(delta);
        }
        self.take_snapshot(target, received, Some(&delta.encoding))
    }

    /// Chooses the stored form, given the result of `stage_parent_delta`, and publishes it.
    fn store_target(
        &self,
        target: &Target,
        transfer: StagedEncoding,
        precondition: Precondition,
    ) -> Result<bool> {
        let transfer_encoding = transfer.encoding.clone();
        let (mut delta, snapshot) = match transfer.base {
            Some(_) => (Some(transfer), None),
            None => (None, Some(transfer)),
        };
        if precondition.previous.is_some()
            && let Some(is_published) = self.repair_as_delta(target, delta.take(), precondition)?
        {
            return Ok(is_published);
        }
        let staged = match delta.map(|delta| self.select_delta(target, delta)).transpose()? {
            Some(Some(delta)) => delta,
            _ => self.take_snapshot(target, snapshot, Some(&transfer_encoding))?,
        };
        self.publish_encoding(target, staged, precondition, false)
    }

    /// Returns `snapshot`, or else makes one, with the frames of `delta` where they fit.
    fn take_snapshot<'a>(
        &self,
        target: &Target,
        snapshot: Option<StagedEncoding<'a>>,
        delta: Option<&Encoding>,
    ) -> Result<StagedEncoding<'a>> {
        let options = self.get_encode_options();
        match (snapshot, delta.filter(|delta| !delta.is_token_delta())) {
            (Some(snapshot), _) => Ok(snapshot),
            (None, Some(delta)) => Ok(self
                .stage_encoding(None, |output| {
                    convert_to_snapshot(delta, &target.source, &options, output)
                })?
                .0),
            (None, None) => Ok(self.encode_target(target, None, &options)?.0),
        }
    }

    /// Returns the delta to store, given the one against the parent, or `None` for a snapshot.
    fn select_delta<'a>(
        &self,
        target: &Target,
        delta: StagedEncoding<'a>,
    ) -> Result<Option<StagedEncoding<'a>>> {
        let Some(Base { chain, .. }) = delta.base else { return Ok(None) };
        let candidates = chain.list_candidates();
        let (size, delta_bytes) = (target.content.size, delta.blob.get_length());
        let selection = Selection { candidates: &candidates, size, delta_bytes };
        let estimate_sizes = |option_count: usize| -> Result<_> {
            let view = chain.fold_first_links(&delta.encoding, option_count - 1)?;
            Ok(view.with_work_limit(target.work_bytes_max).estimate_composed_sizes()?)
        };
        let link_index = match selection.select_base(estimate_sizes)? {
            None => return Ok(None),
            Some(0) => return Ok(Some(delta)),
            Some(link_index) => link_index,
        };
        let (base, options) = (Some(Base { chain, link_index }), self.get_encode_options());
        let (staged, _) = if target.content.size <= self.options.reencode_size_max {
            self.encode_target(target, base, &options)?
        } else {
            let view =
                chain.fold_links(Some(&delta.encoding), 0)?.with_work_limit(target.work_bytes_max);
            self.stage_encoding(base, |output| view.compose(link_index + 1, &options, output))?
        };
        Ok(selection.is_allowed(link_index, staged.blob.get_length()).then_some(staged))
    }
}

fn get_message(error: StoreError) -> String {
    match error {
        StoreError::Corrupt(message) => message,
        error => error.to_string(),
    }
}
