//! Chooses how one large input is sent: as a delta if the site holds its base, or else whole.

mod base_trial;
mod delta_cache;
mod resumable;
mod token_delta;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{
    EncodeOptions, ReadAt, SIGNATURE_BYTES_MAX, Signature, SignatureBuilder, copy_and_hash,
    encode_from_signature,
};
use deltastore_model::api::VersionQuery;
use deltastore_model::{ContentHash, ErrorCode, FilePath, StorageKey};
use hyper::Method;

pub use self::base_trial::BaseTrial;
pub use self::delta_cache::DeltaCache;
pub(crate) use self::resumable::UploadBody;
use self::resumable::{Form, ProgressTracker, UploadStream};
pub(crate) use self::token_delta::BaseCopies;
use crate::client::{run_blocking, run_job};
use crate::endpoint::Endpoint;
use crate::failover::Policy;
use crate::routing::Route;
use crate::source::Source;
use crate::transport::Request;
use crate::{Client, Error, Progress, Result, VersionReference, create_idempotency_key};

/// Up to this size a new input is the body of its request, since an upload only
/// adds the ability to resume.
pub(crate) const BODY_BYTES_MAX: u64 = 2 << 20;
/// A smaller file is encoded before a connection could open.
const PRELOADED_BYTES_MIN: u64 = 1 << 20;
/// A base that is this many times smaller than the input cannot repay the search for its blocks.
const BASE_SIZE_RATIO_MAX: u64 = 64;

/// A node encodes a larger raw input while it arrives, and a delta only after its last byte. It
/// encodes the snapshot of a smaller input again.
const SAMPLED_BYTES_MIN: u64 = 4 << 20;
const SAMPLE_COUNT: u64 = 16;
/// The length of a sample in square roots of the base's size, each about two of its blocks.
const SAMPLE_LENGTH_FACTOR: u64 = 8;

/// One input on its way to the holder of `storage_key`.
#[derive(Clone)]
pub(crate) struct Transfer {
    pub path: FilePath,
    pub storage_key: StorageKey,
    pub source: Source,
    pub base: Option<VersionReference>,
    pub has_parent: bool,
    /// Whether `base` is of another file, and is not `copied_from`.
    pub names_base: bool,
    /// Whether the save has no other entry.
    pub is_only_entry: bool,
}

/// Returns whether a delta of evenly spaced samples of `input` has at most half their length. An
/// error is left to the upload, which reads the input again.
fn is_delta_useful(input: &dyn ReadAt, signature: &Signature) -> bool {
    let stride = input.get_length() / SAMPLE_COUNT;
    let length = stride.min(SAMPLE_LENGTH_FACTOR * signature.get_base_size().isqrt()) as usize;
    let offsets = (0..SAMPLE_COUNT).map(|index| index * stride + (stride - length as u64) / 2);
    let mut samples = vec![0; SAMPLE_COUNT as usize * length];
    let mut reads = samples.chunks_mut(length.max(1)).zip(offsets);
    if reads.any(|(sample, offset)| input.read_exact_at(sample, offset).is_err()) {
        return true;
    }
    let encoding =
        encode_from_signature(signature, &samples, &EncodeOptions::default(), &mut io::sink());
    encoding.is_ok_and(|(summary, _)| 2 * summary.encoded_bytes <= samples.len() as u64)
}

/// Returns the signature and the hash of `content`.
fn compute_signature(content: &dyn ReadAt) -> Option<(Signature, ContentHash)> {
    let builder = SignatureBuilder::with_short_blocks(content.get_length());
    let add_part = |offset, bytes: &[u8]| {
        builder.add_part(offset, bytes);
        Ok(())
    };
    let hash = copy_and_hash(content, &add_part).ok()?.into();
    Some((Signature::parse(&builder.finish()?).ok()?, hash))
}

impl Client {
    /// Tells the cluster that an edit of `base` is about to be saved, and returns at once. While the
    /// caller reads its file, the connection is opened and every site loads the base.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn preload_base(&self, base: &VersionReference) {
        if base.content.size < PRELOADED_BYTES_MIN || base.is_entry() {
            return;
        }
        let (client, route) = (self.clone(), Route::Content(base.storage_key));
        let request = Request::for_path(Method::POST, "preload", base.path.as_str())
            .with_query(&VersionQuery { version: Some(base.id) });
        tokio::spawn(async move {
            let endpoints = client.get_topology().await.ok()?.rank_endpoints(route);
            let endpoint = endpoints.iter().find(|endpoint| !endpoint.is_suspect())?;
            client.transport.send(endpoint, &request).await.ok().map(drop)
        });
    }

    /// Has `send` save or stage `transfer` at one node.
    pub(crate) async fn upload_input<T, F: Future<Output = Result<T>>>(
        &self,
        (transfer, copies): (&Transfer, &BaseCopies),
        policy: Policy,
        progress: &Progress,
        send: impl Fn(Arc<Endpoint>, UploadBody) -> F,
    ) -> Result<T> {
        let token_delta = self.start_token_delta(transfer, copies).await;
        let (source, tracker) = (transfer.source.clone(), &ProgressTracker::new(progress));
        let is_hashed = source.get_expected_hash().is_some();
        let (source, hash) = &run_job(is_hashed, move || source.with_hash()).await?;
        let create_stream = |id, form| {
            let (source, tracker) = (source.clone(), tracker.clone());
            Arc::new(UploadStream { id, form, source, hash: *hash, tracker })
        };
        let raw = &create_stream(create_idempotency_key(), Form::Raw);
        let send_form = |form: Form| {
            let (first, send) = (create_stream(derive_upload_id(transfer, &form), form), &send);
            // A refusal concerns one attempt. Another may still wait at a hung node that has the base.
            let attempt = move |endpoint: Arc<Endpoint>| {
                let (first, source) = (first.clone(), source.clone());
                async move {
                    match self.send_stream(endpoint.clone(), &first, send).await {
                        // Nothing may be committed while the delta can still be discarded.
                        Err(error) if refuses_encoding(&error) && is_kept(&first.form).await => {
                            run_blocking(move || source.compute_guarded_hash()).await?;
                            self.send_stream(endpoint, raw, send).await
                        }
                        result => result,
                    }
                }
            };
            self.run_attempts(Route::Content(transfer.storage_key), policy, attempt)
        };
        if let Some(form @ Form::Encoded(base, body)) = &token_delta
            && body.wait_for_bytes(transfer.is_only_entry).await
        {
            tokio::select! {
                biased;
                false = is_kept(form) => {}
                result = send_form(Form::Encoded(*base, body.clone())) => {
                    if is_kept(form).await {
                        return result;
                    }
                }
            }
        }
        send_form(self.select_form(transfer).await?).await
    }

    /// Returns any form but a token delta.
    async fn select_form(&self, transfer: &Transfer) -> Result<Form> {
        if let Some((base, delta)) = self.find_cached_delta(transfer) {
            return Ok(Form::Encoded(base, delta.into()));
        }
        let is_new = transfer.base.is_none() && !transfer.has_parent;
        if is_new && transfer.source.get_size() > SAMPLED_BYTES_MIN {
            return Ok(Form::Snapshot);
        }
        let size_min = transfer.source.get_size() / BASE_SIZE_RATIO_MAX;
        let Some(base) = transfer.base.as_ref().filter(|base| base.content.size >= size_min) else {
            return Ok(Form::Raw);
        };
        let mut base = self.fetch_signature(base).await?.map(|found| (base.content.hash, found));
        if transfer.source.get_size() > SAMPLED_BYTES_MIN {
            let source = transfer.source.clone();
            let is_useful = move |(_, signature): &(_, _)| {
                source.open_unguarded().is_ok_and(|input| is_delta_useful(&input, signature))
            };
            base = run_blocking(move || base.filter(is_useful)).await;
        }
        Ok(base.map_or(Form::Raw, |(hash, signature)| Form::Signature(hash, signature)))
    }

    /// Returns the hash of the base, and the delta against it.
    fn find_cached_delta(&self, transfer: &Transfer) -> Option<(ContentHash, Bytes)> {
        let base_hash = transfer.base.as_ref()?.content.hash;
        let target_hash = transfer.source.get_expected_hash()?;
        Some((base_hash, self.delta_cache.as_ref()?.find_delta(base_hash, target_hash)?))
    }

    async fn fetch_signature(&self, base: &VersionReference) -> Result<Option<Signature>> {
        if base.is_entry() {
            return Ok(None);
        }
        let request = &base.create_request("signature").with_unknown_work();
        let policy = Policy::for_transfer(base.content.size);
        let fetch = |endpoint| async move {
            let mut response = self.transport.send(&endpoint, request).await?;
            let bytes = response.read_body(SIGNATURE_BYTES_MAX).await?;
            let signature = run_blocking(move || Signature::parse(&bytes)).await;
            signature.map_err(|error| response.create_reply_error(format!("is invalid: {error}")))
        };
        match self.run_attempts(Route::Content(base.storage_key), policy, fetch).await {
            Ok(signature) => Ok(Some(signature)),
            // The full content needs no base, and the save reports a parent that does not exist.
            Err(Error::Api(error))
                if matches!(
                    error.code,
                    ErrorCode::Unavailable
                        | ErrorCode::NotFound
                        | ErrorCode::Purged
                        | ErrorCode::ContentLost
                ) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

/// Waits for the end of a delta that another thread encodes, and returns false if it was discarded.
async fn is_kept(form: &Form) -> bool {
    match form.get_body() {
        Some(body) => body.wait_for_bytes(false).await,
        None => true,
    }
}

/// Returns whether the whole content may succeed after `error`: block hashes collided, the node
/// lacks or has purged the base, or the resumed bytes were not ours.
fn refuses_encoding(error: &Error) -> bool {
    matches!(
        error.get_code(),
        Some(ErrorCode::HashMismatch | ErrorCode::InvalidRequest | ErrorCode::Purged)
    )
}

/// Returns an id that a later process derives too for the same unchanged file, and so resumes.
fn derive_upload_id(transfer: &Transfer, form: &Form) -> String {
    let Some(state) = transfer.source.describe_state() else { return create_idempotency_key() };
    let encoding = form.describe_encoding();
    let text = format!("{} {:?} {encoding:?} {state}", env!("CARGO_PKG_VERSION"), transfer.path);
    blake3::hash(text.as_bytes()).to_hex()[..32].to_owned()
}

#[cfg(test)]
mod tests {
    use deltastore_delta::write_signature;

    use super::*;

    #[test]
    fn delta_is_useful_only_if_it_halves_the_input() {
        let size = 2 * SAMPLED_BYTES_MIN as usize;
        let mut random = vec![0; 2 * size];
        blake3::Hasher::new().finalize_xof().fill(&mut random);
        let ((base, other), mut signature) = (random.split_at(size), Vec::new());
        write_signature(&base, &mut signature).unwrap();
        let signature = Signature::parse(&signature).unwrap();
        let is_useful = |content: Vec<u8>| is_delta_useful(&content, &signature);
        assert!(is_useful([&other[..size / 5 + 1], base].concat()));
        assert!(is_useful(vec![0; size]));
        assert!(!is_useful([&base[..size / 4], other].concat()));
        assert!(!is_useful(other.to_vec()));
    }
}
