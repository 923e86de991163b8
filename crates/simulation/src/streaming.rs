//! Uploads whose bytes reach the node over time, ahead of their save.

use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, Node, UploadPlan};
use deltastore_store::ContentInput;
use tokio::time::sleep;

use crate::random::{draw_bool, draw_in, draw_ms};
use crate::verdict::count_event;

/// Usually gives an upload in `request` a stream, which is sometimes planned for another save.
pub(crate) async fn stream_upload(node: &Arc<Node>, request: &mut EntryRequest) {
    let EntrySource::Upload(upload) = &mut request.source else { return };
    if draw_bool(0.4) {
        return;
    }
    let blob = match (&upload.input, request.parents.first()) {
        (ContentInput::Raw(blob), _) => blob,
        (ContentInput::Encoded(delta), Some(&parent)) => {
            let Some(stream) = node.begin_delta(&request.path, parent).await else { return };
            count_event("deltas streamed");
            let length = draw_in(0..delta.blob.get_length() as usize + 1);
            stream.append_bytes(&delta.blob.read_bytes(0, length).expect("memory cannot fail"));
            sleep(draw_ms(0..60)).await;
            upload.stream = Some(stream);
            return;
        }
        (ContentInput::Encoded(_), None) => return,
    };
    let size = blob.get_length();
    let plan = UploadPlan {
        path: request.path.clone(),
        first_parent: request.parents.first().copied().filter(|_| draw_bool(0.97)),
        copied_from: None,
        size: if draw_bool(0.97) { size } else { draw_in(0..2 * size as usize + 1) as u64 },
        expected_hash: upload.expected_hash,
    };
    let Some(stream) = node.begin_upload(plan) else { return };
    count_event("uploads streamed");
    for length in [draw_in(0..size as usize + 1), size as usize] {
        stream.extend_to(blob.read_bytes(0, length).expect("memory cannot fail").into());
        sleep(draw_ms(0..60)).await;
    }
    upload.stream = Some(stream);
}
