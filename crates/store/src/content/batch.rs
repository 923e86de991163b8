//! Stores the small contents of a repair together. They are rebuilt first, and then take the writer's
//! lock once, for which many threads would otherwise queue. See `journal/decisions/small-rebuild.md`.

use deltastore_delta::{Chain, ReadAt, compute_hash};
use deltastore_model::Content;

use super::chain::{StoredChain, check_rebuilt_hash, compute_work_limit, read_whole};
use super::input::Input;
use super::record::{ContentId, Flags};
use super::staging::{Base, Precondition, StagedEncoding};
use super::{ContentStore, InsertRequest};
use crate::Result;

/// A larger content costs more to rebuild than to publish.
const CONTENT_BYTES_MAX: u64 = 128 << 10;

/// An encoding that has rebuilt to its hash.
struct Verified<'a> {
    id: ContentId,
    content: Content,
    staged: StagedEncoding<'a>,
}

impl ContentStore {
    /// Like `insert_replicated`, for those of `requests` that are new, small, and stored as they are on
    /// a base that is present before the call. Returns for each whether it was stored, and caches none.
    pub fn insert_small_batch(&self, requests: &[&InsertRequest]) -> Result<Vec<bool>> {
        let _operations =
            Vec::from_iter(requests.iter().map(|request| self.drops.begin_operation(request.key)));
        let precondition = Precondition { epoch: self.storage.get_epoch(), previous: None };
        let load_parent =
            |request: &&InsertRequest| self.load_base_chain(request.key, request.parent?).ok()?;
        let parents = Vec::from_iter(requests.iter().map(load_parent));
        // The single insert that follows reports the error.
        let verify =
            |(request, parent): (&&InsertRequest, _)| self.verify_small(request, parent).ok()?;
        let encodings =
            Vec::from_iter(requests.iter().zip(parents.iter().map(Option::as_ref)).map(verify));
        let length =
            encodings.iter().flatten().map(|verified| verified.staged.blob.get_length()).sum();
        self.inline_reserve.check_append(self.storage.log.get_end(), length)?;
        let writer = self.storage.lock_writer()?;
        let append = |verified: &Option<Verified>| {
            let Verified { id, content, staged } = verified.as_ref()?;
            self.append_record(
                &writer,
                (*id, *content),
                staged,
                None,
                precondition,
                Flags::default(),
            )
            .ok()?
        };
        let entries = Vec::from_iter(encodings.iter().map(append));
        drop(writer);
        let check = |entry| self.check_written_record(entry, precondition.epoch);
        entries.iter().map(|entry| entry.as_ref().map_or(Ok(false), check)).collect()
    }

    /// Returns `None` if `request` needs more than a rebuild of its encoding on `parent`.
    fn verify_small<'a>(
        &self,
        request: &InsertRequest,
        parent: Option<&'a StoredChain>,
    ) -> Result<Option<Verified<'a>>> {
        let (Input::Received(received), Some(hash)) =
            (Input::open(&request.input)?, request.expected_hash)
        else {
            return Ok(None);
        };
        let (blob, encoding) = (received.blob.clone(), received.encoding);
        let base = parent.map(|chain| Base { chain, link_index: 0 });
        let content = Content { hash, size: encoding.get_target_size() };
        let staged = StagedEncoding {
            base,
            blob,
            encoding,
            is_verified: true,
            is_from_client: false,
            lowers_rank: false,
        };
        let work_bytes_max = compute_work_limit(content.size);
        let is_plain = content.size <= CONTENT_BYTES_MAX
            && staged
                .blob
                .as_slice()
                .is_some_and(|bytes| bytes.len() <= self.options.inline_bytes_max)
            && !staged.encoding.is_token_delta()
            && received.base == request.parent
            && (received.base.is_none()
                || parent.is_some_and(StoredChain::is_checked) && staged.fits_on_base())
            && staged.open_traced_view(work_bytes_max)?.is_none();
        if !is_plain {
            return Ok(None);
        }
        let view = match parent {
            Some(chain) => chain.fold_links(Some(&staged.encoding), 0)?,
            None => Chain::new(vec![staged.encoding.clone()], None)?,
        };
        let bytes = read_whole(&view.with_work_limit(work_bytes_max))?;
        check_rebuilt_hash(compute_hash(&bytes)?.into(), hash)?;
        Ok(Some(Verified { id: ContentId::new(request.key, hash), content, staged }))
    }
}
