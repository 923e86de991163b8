//! Pushing a delta to the other sites while a client encodes it, or while this node refines it.
//!
//! The receivers only spool it. If the insert at this node sends them the same bytes, it continues
//! that push, and otherwise the push is cancelled.

use std::sync::Arc;

use deltastore_delta::Encoding;
use deltastore_model::StorageKey;
use deltastore_store::Blob;
use parking_lot::Mutex;

use super::payload::{INLINE_BYTES_MAX, Payloads};
use super::push::{OutgoingPush, Pushes};
use super::registry::Registry;
use crate::rpc::View;

/// Each step copies the whole prefix.
const STEP_BYTES_MIN: usize = 16 << 10;

/// The pushes that wait for their inserts, by their handles.
pub(super) type ForwardedPushes = Arc<Registry<OutgoingPush>>;

/// The start of a delta that is arriving at its holder. Dropping it cancels an unused push.
pub(super) struct ForwardedDelta {
    pub handle: u64,
    payloads: Arc<Payloads>,
    pushes: ForwardedPushes,
    /// The first `INLINE_BYTES_MAX`, and how many of them are published. `None` for a client's plain
    /// delta, which the insert will replace.
    prefix: Mutex<Option<(Vec<u8>, usize)>>,
}

impl ForwardedDelta {
    pub fn append_bytes(&self, bytes: &[u8], is_from_client: bool) {
        let mut state = self.prefix.lock();
        let is_plain = is_from_client && !bytes.is_empty() && !Encoding::starts_token_delta(bytes);
        state.take_if(|(prefix, _)| prefix.is_empty() && is_plain);
        let Some((prefix, published_length)) = &mut *state else { return };
        prefix.extend(&bytes[..bytes.len().min(INLINE_BYTES_MAX as usize - prefix.len())]);
        if prefix.len() >= *published_length + STEP_BYTES_MIN {
            self.payloads.extend_payload(self.handle, prefix.clone().into(), None);
            *published_length = prefix.len();
        }
    }
}

impl Drop for ForwardedDelta {
    fn drop(&mut self) {
        self.pushes.remove_entry(self.handle);
    }
}

impl Pushes {
    /// Starts to push a delta under `key`, if this node is its holder.
    pub(super) fn forward_delta(
        self: &Arc<Self>,
        view: &View,
        key: StorageKey,
        base_size: u64,
    ) -> Option<ForwardedDelta> {
        view.find_acting_holder(view.get_site(), key).filter(|holder| holder.is_self)?;
        let push = self.start_push(view, key, base_size);
        let (handle, payloads, pushes) =
            (push.handle, self.payloads.clone(), self.forwarded.clone());
        pushes.open_entry(handle, || push, |_| ());
        Some(ForwardedDelta {
            handle,
            payloads,
            pushes,
            prefix: Mutex::new(Some(Default::default())),
        })
    }

    /// Returns the forwarded push `handle`, if `encoding` starts with its bytes.
    pub(super) fn continue_push(&self, handle: u64, encoding: &Blob) -> Option<OutgoingPush> {
        let push = self.forwarded.remove_entry(handle)?;
        let prefix =
            self.payloads.find_published_blob(handle).ok()?.read_bytes(0, usize::MAX).ok()?;
        (encoding.read_bytes(0, prefix.len()).ok()? == prefix).then_some(push)
    }
}
