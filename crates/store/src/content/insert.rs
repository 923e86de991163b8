//! Inserts: chooses the stored form of a content, and the encoding for other sites.

use std::io;

use deltastore_delta::{Encoding, convert_to_snapshot};
use deltastore_model::ContentHash;

use super::cache::Part;
use super::chain::{ATTEMPT_COUNT_MAX, StoredChain, create_contention_error};
use super::damage::is_damage;
use super::draft::{Base, Draft, Precondition, Target};
use super::input::{Input, Origin};
use super::policy::{Candidate, Selection};
use super::record::IndexValue;
use super::{ContentStore, InsertRequest, Inserted};
use crate::{Result, StoreError};

/// A delta is useful if it copies more than the content's size divided by this.
const USEFUL_COPY_DIVISOR: u64 = 64;

/// The encodings of the target that exist before its stored form is chosen.
struct Drafts<'a> {
    /// Against the parent.
    delta: Option<Draft<'a>>,
    snapshot: Option<Draft<'a>>,
}

impl ContentStore {
    /// Stores a content, after rebuilding its stored form and checking the hash. It is durable
    /// after the next `sync`.
    ///
    /// A content that is present is verified instead, and stored as a snapshot if it is damaged.
    /// An encoded input is taken to be a client's: it is encoded again unless it is efficient.
    /// The error is `MissingBase` if its base is absent or damaged.
    pub fn insert(&self, request: InsertRequest) -> Result<Inserted> {
        self.insert_from(&request, Origin::Client)
    }

    /// Like `insert`, for an encoding that another node made. It is verified in the same way, and
    /// stored as it is if the policy chooses its base.
    pub fn insert_replicated(&self, request: InsertRequest) -> Result<Inserted> {
        self.insert_from(&request, Origin::Node)
    }

    fn insert_from(&self, request: &InsertRequest, origin: Origin) -> Result<Inserted> {
        let _operation = self.drops.begin_operation(request.key);
        let input = Input::open(&request.input)?;
        let required_base = input.get_required_base();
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
            match self.attempt_insert(request, &input, origin, parent.as_ref(), assumed_hash, epoch)
            {
                Ok(Some(inserted)) => return Ok(inserted),
                Ok(None) => {}
                Err(error) if is_damage(&error) && assumed_hash.is_some() => {}
                Err(error) if is_damage(&error) => match (&parent, &input) {
                    (Some(parent), _) if self.diagnose_base_chain(parent)? => {}
                    (_, Input::Received(_)) => {
                        return Err(StoreError::InvalidInput(get_message(error)));
                    }
                    (_, Input::Raw(_)) => return Err(io::Error::other(get_message(error)).into()),
                },
                Err(error) => return Err(error),
            }
        }
        Err(create_contention_error(request.key))
    }

    /// Returns `None` if the store changed in a way that requires another attempt.
    fn attempt_insert(
        &self,
        request: &InsertRequest,
        input: &Input,
        origin: Origin,
        parent: Option<&StoredChain>,
        assumed_hash: Option<ContentHash>,
        epoch: u64,
    ) -> Result<Option<Inserted>> {
        let (target, received) = self.open_input(request, input, origin, parent, assumed_hash)?;
        let previous = self.storage.get_index_value(target.id)?;
        if previous.is_some() && received.as_ref().is_some_and(|draft| !draft.is_verified) {
            // Nothing may get stored, and then nothing would check the input.
            return Ok(None);
        }
        let mut drafts = self.prepare_drafts(&target, received, parent)?;
        let transfer = match &drafts.delta {
            Some(delta) => delta.get_encoded(),
            None => {
                let snapshot = self.take_snapshot(&target, drafts.snapshot.take(), None)?;
                drafts.snapshot.insert(snapshot).get_encoded()
            }
        };
        let inserted = Some(Inserted { content: target.content, transfer });
        if let Some(previous) = previous
            && self.is_intact(&target, previous)?
        {
            return Ok(inserted);
        }
        let parent_delta = drafts.delta.as_ref().map(|delta| delta.encoding.clone());
        // Stored deltas may name a content that has, or had, a record. Only a snapshot is sure
        // to neither deepen their chains nor close a cycle.
        let delta = match drafts.delta.filter(|_| previous.is_none()) {
            Some(delta) => self.select_delta(&target, delta)?,
            None => None,
        };
        let draft = delta.map_or_else(
            || self.take_snapshot(&target, drafts.snapshot, parent_delta.as_deref()),
            Ok,
        )?;
        let depth = draft.get_depth() as u8;
        if !self.publish_draft(&target, draft, Precondition { epoch, previous }, false)? {
            return Ok(None);
        }
        if let Some(signature) = target.signature.and_then(|builder| builder.finish()) {
            self.caches.signatures.insert(target.content.hash, signature.into());
        }
        if let Some(bytes) = target.bytes {
            self.caches.insert_whole(target.id, Part { content: target.content, depth, bytes });
        }
        Ok(inserted)
    }

    fn prepare_drafts<'a>(
        &self,
        target: &Target,
        received: Option<Draft<'a>>,
        parent: Option<&'a StoredChain>,
    ) -> Result<Drafts<'a>> {
        if received.as_ref().is_some_and(|draft| draft.base.is_some()) {
            return Ok(Drafts { delta: received, snapshot: None });
        }
        let Some(chain) = parent else { return Ok(Drafts { delta: None, snapshot: received }) };
        let base = Some(Base { chain, link_index: 0 });
        let (delta, summary) = self.encode_draft(target, base, &self.get_encode_options())?;
        if summary.copied_bytes > target.content.size / USEFUL_COPY_DIVISOR {
            return Ok(Drafts { delta: Some(delta), snapshot: received });
        }
        Ok(Drafts {
            delta: None,
            snapshot: Some(self.take_snapshot(target, received, Some(&delta.encoding))?),
        })
    }

    /// Returns `snapshot`, or else makes one, with the frames of `delta` where they fit.
    fn take_snapshot<'a>(
        &self,
        target: &Target,
        snapshot: Option<Draft<'a>>,
        delta: Option<&Encoding>,
    ) -> Result<Draft<'a>> {
        let options = self.get_encode_options();
        match (snapshot, delta) {
            (Some(snapshot), _) => Ok(snapshot),
            (None, Some(delta)) => Ok(self
                .write_draft(None, |output| {
                    convert_to_snapshot(delta, &target.source, &options, output)
                })?
                .0),
            (None, None) => Ok(self.encode_draft(target, None, &options)?.0),
        }
    }

    /// Returns whether the index value `previous` is a stored form of `target` that rebuilds.
    fn is_intact(&self, target: &Target, previous: IndexValue) -> Result<bool> {
        let Some(entry) = previous.into_entry(target.id) else { return Ok(false) };
        let (stored_hash, hash) = (entry.get_content().hash, target.content.hash);
        if stored_hash != hash {
            let message = format!("hash={hash} has the same prefix as stored hash={stored_hash}");
            return Err(StoreError::InvalidInput(message));
        }
        match self.verify_stored(target.id.key, hash) {
            Ok(_) => Ok(true),
            Err(StoreError::Corrupt(_) | StoreError::NotFound) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns the delta to store, given the one against the parent, or `None` for a snapshot.
    fn select_delta<'a>(&self, target: &Target, delta: Draft<'a>) -> Result<Option<Draft<'a>>> {
        let Some(Base { chain, .. }) = delta.base else { return Ok(None) };
        let headers = chain.entries.iter().map(|entry| &entry.header);
        let candidates: Vec<_> = headers
            .map(|header| Candidate { ordinal: header.ordinal, stored_bytes: header.stored_bytes })
            .collect();
        let selection = Selection {
            candidates: &candidates,
            size: target.content.size,
            ordinal: candidates[0].ordinal + 1,
            delta_bytes: delta.blob.get_length(),
        };
        let estimate_sizes = |option_count: usize| -> Result<_> {
            let view = chain.fold_first_links(&delta.encoding, option_count - 1)?;
            Ok(view.with_work_limit(target.work_bytes_max).estimate_composed_sizes()?)
        };
        let link_index = match selection.select_base(self.options.base_policy, estimate_sizes)? {
            None => return Ok(None),
            Some(0) => return Ok(Some(delta)),
            Some(link_index) => link_index,
        };
        let (base, options) = (Some(Base { chain, link_index }), self.get_encode_options());
        let (draft, _) = if target.content.size <= self.options.reencode_size_max {
            self.encode_draft(target, base, &options)?
        } else {
            let view =
                chain.fold_links(Some(&delta.encoding), 0)?.with_work_limit(target.work_bytes_max);
            self.write_draft(base, |output| view.compose(link_index + 1, &options, output))?
        };
        Ok(selection.is_allowed(link_index, draft.blob.get_length()).then_some(draft))
    }
}

fn get_message(error: StoreError) -> String {
    match error {
        StoreError::Corrupt(message) => message,
        error => error.to_string(),
    }
}
