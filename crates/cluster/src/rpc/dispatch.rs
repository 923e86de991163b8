//! The receiving side of a request, and the table of request kinds.
//!
//! A request is a `Header` followed by the request, and a reply is an `Outcome`, all in postcard.

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_runtime::RequestHandler;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use super::{Failure, Outcome, Request, RequestKind, decode_value, encode_value};
use crate::node::Node;
use crate::view::View;
use crate::{audit, catalog, content, inspect, membership, read_routing, save, status};

const PROTOCOL_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Header<'a> {
    version: u8,
    kind: u8,
    epoch: u64,
    sender: &'a str,
}

impl<'a> Header<'a> {
    pub fn new(kind: u8, epoch: u64, sender: &'a str) -> Self {
        Self { version: PROTOCOL_VERSION, kind, epoch, sender }
    }
}

macro_rules! define_request_kinds {
    ($($kind:literal => $request:ty,)*) => {
        $(impl RequestKind for $request {
            const KIND: u8 = $kind;
        })*

        fn dispatch_request(
            kind: u8,
            body: &[u8],
            node: Arc<Node>,
            view: Arc<View>,
        ) -> Outcome<BoxFuture<'static, Bytes>> {
            match kind {
                $($kind => Ok(serve_request::<$request>(decode_value(body)?, node, view)),)*
                _ => Err(Failure::Malformed(format!("request kind={kind} is unknown"))),
            }
        }
    };
}

define_request_kinds! {
    0 => super::Ping,
    1 => membership::InstallLayout,
    2 => membership::CastVote,
    3 => membership::IsDrained,
    4 => audit::RunPass,
    5 => status::GetStatus,
    10 => catalog::GetGeneration,
    11 => catalog::Commit,
    12 => catalog::FindVersions,
    13 => catalog::GetHeads,
    14 => catalog::GetLog,
    15 => catalog::GetSnapshot,
    16 => catalog::RepairFrom,
    17 => catalog::ListFiles,
    18 => catalog::ListChanges,
    19 => catalog::GetRoots,
    20 => catalog::CompareRanges,
    21 => catalog::FetchChanges,
    30 => content::StoreContent,
    31 => content::ConfirmContents,
    32 => content::ReadPart,
    33 => content::ExportContents,
    34 => content::ExportForSignature,
    35 => content::GetSignature,
    36 => content::ReadPayload,
    37 => content::ReleasePayload,
    38 => content::ScanContents,
    39 => content::AcceptHandoff,
    40 => save::Replicate,
    41 => save::CommitAtSite,
    42 => content::KeepSecondCopy,
    45 => content::AnnounceTerm,
    46 => content::GetTerm,
    47 => content::CompareInventory,
    48 => content::CompareSlots,
    50 => inspect::ListContents,
    51 => inspect::VerifyContent,
    52 => membership::MeasureLoad,
    53 => read_routing::ReportLoad,
    60 => content::StartEncoding,
    61 => content::CancelEncoding,
    62 => content::PushChunk,
    63 => content::CancelPush,
}

fn serve_request<R: Request>(
    request: R,
    node: Arc<Node>,
    view: Arc<View>,
) -> BoxFuture<'static, Bytes> {
    Box::pin(async move { encode_value(&request.serve(&node, &view).await).into() })
}

fn accept_request(node: Arc<Node>, message: &[u8]) -> Outcome<BoxFuture<'static, Bytes>> {
    let (header, body): (Header, _) = postcard::take_from_bytes(message)
        .map_err(|error| Failure::Malformed(error.to_string()))?;
    if header.version != PROTOCOL_VERSION {
        let version = header.version;
        return Err(Failure::Malformed(format!(
            "node={} has protocol_version={PROTOCOL_VERSION}, not {version}; upgrade all nodes",
            node.name
        )));
    }
    let view = node.get_view();
    if let Some(sender) = view.find_peer(header.sender) {
        sender.record_request();
    }
    match header.epoch.cmp(&view.get_epoch()) {
        _ if header.kind == membership::InstallLayout::KIND => {}
        Ordering::Less => return Err(Failure::NewerLayout(view.layout.clone())),
        Ordering::Greater => return Err(Failure::OlderLayout),
        Ordering::Equal => {}
    }
    dispatch_request(header.kind, body, node, view)
}

impl RequestHandler for Node {
    fn handle_request(self: Arc<Self>, request: Bytes) -> BoxFuture<'static, Bytes> {
        accept_request(self, &request).unwrap_or_else(|failure| {
            Box::pin(std::future::ready(encode_value(&Outcome::<()>::Err(failure)).into()))
        })
    }
}
