//! Cursors: positions in one replica's log, authenticated because they pass through clients.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use deltastore_model::{Error, ErrorCode, Name, Result};
use deltastore_store::{Catalog, LogPosition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::state::CatalogReader;
use crate::api::LastNumbers;
use crate::rpc::{Failure, Outcome, Request, View, decode_value, encode_value};

const CODE_BYTES: usize = 16;
/// A cursor of an earlier release lacks up to this many last fields. A zero byte makes each empty.
const ABSENT_FIELD_COUNT_MAX: usize = 3;

/// One state of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pin {
    pub node: Name,
    pub position: LogPosition,
    /// The other replicas of the quorum at which a feed can continue from this state.
    #[serde(skip)]
    pub alternatives: Vec<FeedStart>,
    /// For a feed: the numbers of its depot whose changes this state includes.
    #[serde(skip)]
    pub last_numbers: LastNumbers,
}

/// A state of one replica that has no change of a feed's prefix but those that its reader has seen.
#[derive(Clone, Debug)]
pub(super) struct FeedStart {
    pub node: Name,
    pub position: LogPosition,
    /// The sequence from which the replica has all of those. If it loses that, a feed from `position`
    /// would hide the loss.
    pub required_sequence: u64,
}

impl FeedStart {
    pub fn new(node: &Name, position: LogPosition) -> Self {
        Self { node: node.clone(), position, required_sequence: position.sequence }
    }
}

impl Pin {
    pub fn new(node: &Name, position: LogPosition) -> Self {
        let (alternatives, last_numbers) = Default::default();
        Self { node: node.clone(), position, alternatives, last_numbers }
    }
}

pub(super) fn create_expiry_error() -> Error {
    let message = "the replica of this cursor is unavailable; start again without the cursor";
    ErrorCode::CursorExpired.with_message(message)
}

impl CatalogReader {
    /// `scope` names the kind and the subject of the request, so a cursor serves no other.
    fn compute_code(&self, scope: (&str, &str), payload: &[u8]) -> [u8; CODE_BYTES] {
        let code = blake3::keyed_hash(&self.cursor_key, &encode_value(&(scope, payload)));
        *code.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    pub(super) fn encode_cursor(&self, scope: (&str, &str), cursor: &impl Serialize) -> String {
        let mut bytes = encode_value(cursor);
        bytes.extend(self.compute_code(scope, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub(super) fn decode_cursor<T: DeserializeOwned>(
        &self,
        scope: (&str, &str),
        text: &str,
    ) -> Result<T> {
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
            let (payload, code) = bytes.split_last_chunk::<CODE_BYTES>()?;
            // Hashes compare in constant time.
            let is_valid = blake3::hash(code) == blake3::hash(&self.compute_code(scope, payload));
            decode_value(&[is_valid.then_some(payload)?, &[0; ABSENT_FIELD_COUNT_MAX]].concat())
                .ok()
        };
        decode().ok_or_else(|| {
            let (kind, subject) = scope;
            ErrorCode::InvalidRequest.with_message(format!(
                "cursor was not returned by the {kind} of {subject:?}; pass one from its last page"
            ))
        })
    }

    /// Runs `read` if the log still includes `positions`, and fails if it loses them meanwhile.
    pub(super) async fn read_at_positions<T: Send + 'static>(
        self: &Arc<Self>,
        positions: Vec<LogPosition>,
        is_later_page: bool,
        read: impl FnOnce(&Catalog) -> std::result::Result<T, deltastore_store::StoreError>
        + Send
        + 'static,
    ) -> Outcome<T> {
        let start_id = self.replica.get_start_id();
        if positions
            .iter()
            .any(|&position| self.catalog.resolve_position(position) != position.sequence)
        {
            return Err(Failure::Restarted);
        }
        let result = self.catalog.run_page_job(is_later_page, read).await?;
        self.replica.check_start(start_id)?;
        Ok(result)
    }

    pub(super) async fn call_pinned<R: Request>(
        self: &Arc<Self>,
        view: &Arc<View>,
        name: &str,
        request: R,
    ) -> Outcome<R::Reply> {
        self.rpc
            .call_unless_silent(view, &view.find_peer(name).ok_or(Failure::Absent)?, request)
            .await
    }
}
