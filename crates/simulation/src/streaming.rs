//! Uploads whose bytes reach the node over time, ahead of their save.

use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, Node, UploadPlan};
use deltastore_model::api::BodyFormat;
use deltastore_store::{ContentInput, Encoded};
use tokio::time::sleep;

use crate::random::{draw_bool, draw_in, draw_ms};
use crate::verdict::count_event;

/// Usually gives an upload in `request` a stream, which is sometimes planned for another save.
pub(crate) async fn stream_upload(node: &Arc<Node>, request: &mut EntryRequest) {
    let EntrySource::Upload(upload) = &mut request.source else { return };
    if draw_bool(0.4) {
        return;
    }
    let (blob, format) = match &upload.input {
        ContentInput::Raw(blob) => (blob, BodyFormat::Raw),
        ContentInput::Encoded(Encoded { base, blob }) => {
            (blob, base.map_or(BodyFormat::Snapshot, BodyFormat::Delta))
        }
    };
    let size = blob.get_length();
    let plan = UploadPlan {
        path: request.path.clone(),
        first_parent: request.parents.first().copied().filter(|_| draw_bool(0.97)),
        copied_from: None,
        base: None,
        format,
        length: Some(if draw_bool(0.97) { size } else { draw_in(0..2 * size as usize + 1) as u64 }),
        expected_hash: upload.expected_hash,
    };
    let Some(stream) = node.begin_upload(plan).await else { return };
    count_event(if format == BodyFormat::Raw { "uploads streamed" } else { "deltas streamed" });
    for length in [draw_in(0..size as usize + 1), size as usize] {
        stream.extend_to(blob.read_bytes(0, length).expect("memory cannot fail").into());
        sleep(draw_ms(0..60)).await;
    }
    upload.stream = Some(stream);
}
