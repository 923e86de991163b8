//! The table of request kinds, with the component that serves each.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_runtime::RequestHandler;
use futures::future::BoxFuture;

use super::startup::Node;
use crate::announcement::AnnounceRecords;
use crate::audit::RunPass;
use crate::catalog::{
    ExportLog, FindVersions, GetHeads, GetLog, GetSnapshot, ListChanges, ListFiles, RepairFrom,
    SearchHashes,
};
use crate::consensus::CastVote;
use crate::content::{
    CancelEncoding, CancelPush, ConfirmContents, ExportContents, ExportForSignature, GetSignature,
    PreloadBase, PushChunk, ReadLinks, ReadPart, ReadPayload, RelayUpload, ReleasePayload,
    StartEncoding,
};
use crate::depot_log::{FindBlockingLocks, FindNumber, ListLocks, ListUnnumbered, SubmitCommand};
use crate::inspect::{ListContents, VerifyContent};
use crate::membership::{IsDrained, MeasureLoad};
use crate::repair::{AcceptHandoff, CompareInventory, CompareSlots};
use crate::replica::GetGeneration;
use crate::replication::{
    CastLogVote, Commit, CompareRanges, FetchChanges, FetchLogEntries, GetRoots, LearnLog,
    ScanContents,
};
use crate::restore::{RestoreContent, RunRestoreAction};
use crate::rpc::{
    Failure, InstallLayout, Outcome, Ping, Request, RequestKind, View, decode_value, encode_value,
};
use crate::save::{AcknowledgeCopies, CommitAtSite, Replicate, StoreContent};
use crate::status::GetStatus;
use crate::terms::{AnnounceTerm, GetTerm};
use crate::trees::{
    CompareTrees, FindChangesById, HasUnnumbered, ListChangeVersions, SearchChanges, SelectNumbered,
};

macro_rules! define_request_kinds {
    ($($kind:literal => $request:ident at $($field:ident).+,)*) => {
        $(impl RequestKind for $request {
            const KIND: u8 = $kind;
        })*

        impl Node {
            pub(super) fn register_handlers(&self) {
                $(self.core.rpc.set_handler::<$request>(&self.$($field).+);)*
            }

            fn dispatch_request(&self, message: &[u8]) -> Outcome<BoxFuture<'static, Bytes>> {
                let (kind, body, view) = self.core.rpc.accept_request(message)?;
                match kind {
                    $($kind => serve_request::<$request>(body, &self.$($field).+, view),)*
                    _ => Err(Failure::Malformed(format!("request kind={kind} is unknown"))),
                }
            }
        }
    };
}

define_request_kinds! {
    0 => Ping at core.rpc,
    1 => InstallLayout at core.rpc,
    2 => CastVote at core.consensus,
    3 => IsDrained at services.membership,
    4 => RunPass at core.audit,
    5 => GetStatus at services.reporter,
    10 => GetGeneration at core.replica,
    11 => Commit at records.replicator,
    12 => FindVersions at records.catalog_reader,
    13 => GetHeads at records.catalog_reader,
    14 => GetLog at records.catalog_reader,
    15 => GetSnapshot at records.catalog_reader,
    16 => RepairFrom at records.catalog_reader,
    17 => ListFiles at records.catalog_reader,
    18 => ListChanges at records.catalog_reader,
    19 => GetRoots at records.replicator,
    20 => CompareRanges at records.replicator,
    21 => FetchChanges at records.replicator,
    22 => CastLogVote at records.replicator,
    23 => LearnLog at records.replicator,
    24 => FetchLogEntries at records.replicator,
    25 => SubmitCommand at records.depot_log,
    26 => ListUnnumbered at records.depot_log,
    27 => FindNumber at records.depot_log,
    28 => ListLocks at records.depot_log,
    29 => FindBlockingLocks at records.depot_log,
    30 => StoreContent at services.participant,
    31 => ConfirmContents at content.holder,
    32 => ReadPart at content.content_reader,
    33 => ExportContents at content.exporter,
    34 => ExportForSignature at content.exporter,
    35 => GetSignature at content.exporter,
    36 => ReadPayload at content.payloads,
    37 => ReleasePayload at content.payloads,
    38 => ScanContents at records.replicator,
    39 => AcceptHandoff at repairs.handoff,
    40 => Replicate at services.participant,
    41 => CommitAtSite at services.participant,
    43 => ReadLinks at content.content_reader,
    44 => AcknowledgeCopies at services.participant,
    45 => AnnounceTerm at core.terms,
    46 => GetTerm at core.terms,
    47 => CompareInventory at repairs.inventory,
    48 => CompareSlots at repairs.inventory,
    50 => ListContents at services.inspector,
    51 => VerifyContent at services.inspector,
    52 => MeasureLoad at services.membership,
    60 => StartEncoding at content.uploads,
    61 => CancelEncoding at content.uploads,
    62 => PushChunk at content.pushes,
    63 => CancelPush at content.pushes,
    64 => RelayUpload at content.upload_relay,
    65 => PreloadBase at content.holder,
    80 => CompareTrees at records.trees,
    81 => SearchChanges at records.trees,
    82 => ListChangeVersions at records.trees,
    83 => FindChangesById at records.trees,
    84 => HasUnnumbered at records.trees,
    88 => SelectNumbered at records.trees,
    100 => AnnounceRecords at services.operations.announcer,
    101 => SearchHashes at records.catalog_reader,
    102 => ExportLog at records.catalog_reader,
    103 => RunRestoreAction at services.operations.restorer,
    104 => RestoreContent at services.operations.restorer,
}

fn serve_request<R: Request>(
    body: &[u8],
    handler: &Arc<R::Handler>,
    view: Arc<View>,
) -> Outcome<BoxFuture<'static, Bytes>> {
    let (request, handler) = (decode_value::<R>(body)?, handler.clone());
    Ok(Box::pin(async move { encode_value(&request.serve(&handler, &view).await).into() }))
}

impl RequestHandler for Node {
    fn handle_request(self: Arc<Self>, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.dispatch_request(&request).unwrap_or_else(|failure| {
            Box::pin(std::future::ready(encode_value(&Outcome::<()>::Err(failure)).into()))
        })
    }
}
