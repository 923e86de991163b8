//! The table of request kinds, with the component that serves each.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_runtime::RequestHandler;
use deltastore_scheduler::{JobContext, Phase};
use futures::future::BoxFuture;

use super::Node;
use crate::announcement::{AnnounceRecords, ListRecordPaths};
use crate::audit::RunPass;
use crate::catalog::{
    CacheVersions, CoverChanges, ExportLog, FindFeedStart, FindVersions, GetHeads, GetLog,
    GetSingleHeads, GetSnapshot, ListChanges, ListCopies, ListFiles, ListFirstFiles, RepairFrom,
    SearchHashes, SelectUnknownChanges,
};
use crate::catalog_check::ScrubCatalog;
use crate::consensus::CastVote;
use crate::content::{
    AnnounceLoss, CancelPush, ConfirmContents, ExportContents, ExportForSignature, ExportLink,
    GetSignature, GetSpareGeneration, HashPart, ListLinks, PreloadBase, PushChunk, ReadChunk,
    ReadPayload, ReadShortChunks, RelayUpload, ReleasePayload, SelectAbsent, SelectHeldKeys,
    SelectMissingLinks, StoreSpares,
};
use crate::depot_log::{
    CheckBranch, ConfirmBranch, ConfirmLocks, FindBlockingLocks, FindNumber, ListBranches,
    ListLocks, ListMerges, ListUnnumbered, SubmitCommand,
};
use crate::inspect::{ListContents, VerifyContent};
use crate::membership::{IsDrained, MeasureLoad};
use crate::parity::{
    DecodePieces, DescribeEncodings, FindEncodings, ListEncodingChanges, ListEncodings,
    ListStripedEncodings, MarkUndecodable, ReadPieces, RecordMemberLoss, SelectCovered,
};
use crate::repair::{
    AcceptHandoff, CompareInventory, CompareSlots, GetRebuildStates, IsRebuilding,
};
use crate::replica::GetGeneration;
use crate::replication::{
    CastLogVote, Commit, CompareRanges, FetchChanges, FetchLogEntries, FetchProposal, FetchStaged,
    GetLogState, GetRoots, GetStamp, LearnLog, ListLogHeads, MeasureLag, ScanContents, StageChange,
};
use crate::restore::{RestoreContent, RunRestoreAction};
use crate::rpc::{
    Failure, InstallLayout, Outcome, Ping, ProbePeer, Request, RequestKind, View, decode_value,
    encode_value, read_context, read_kind,
};
use crate::save::{
    AcknowledgeCopies, CommitAtSite, EnsureIdSecret, Replicate, ReplicateBatch, StoreBatch,
    StoreContent,
};
use crate::slowness::AnnounceSlowness;
use crate::status::GetStatus;
use crate::terms::{AnnounceTerm, GetTerm};
use crate::trees::{
    CompareTrees, CountRestamps, FindChangesById, FindLiveFile, FindSharedNumber, GetTreeDigests,
    GetUnlistedTime, HasUnnumbered, ListChangeVersions, ListIrregularFiles, SearchChanges,
    SelectNumbered,
};
use crate::upgrade::{DescribeBinaries, RestartInto};

macro_rules! define_request_kinds {
    ($($kind:literal => $request:ident at $field:ident,)*) => {
        $(impl RequestKind for $request {
            const KIND: u8 = $kind;
        })*

        fn is_cancellable_kind(kind: u8) -> bool {
            match kind {
                $($kind => $request::IS_CANCELLABLE,)*
                _ => false,
            }
        }

        impl Node {
            pub(super) fn register_handlers(&self) {
                $(self.rpc.set_handler::<$request>(&self.$field);)*
            }

            fn dispatch_request(&self, message: &[u8]) -> Outcome<BoxFuture<'static, Bytes>> {
                let is_epoch_neutral = |kind| match kind {
                    $($kind => $request::IS_EPOCH_NEUTRAL,)*
                    _ => false,
                };
                let (kind, context, body, view) = self.rpc.accept_request(message, is_epoch_neutral)?;
                match kind {
                    $($kind => serve_request::<$request>(body, &self.$field, view, context),)*
                    _ => Err(Failure::Malformed(format!("request kind={kind} is unknown"))),
                }
            }
        }
    };
}

define_request_kinds! {
    0 => Ping at rpc,
    1 => InstallLayout at rpc,
    2 => CastVote at consensus,
    3 => IsDrained at membership,
    4 => RunPass at audit,
    5 => GetStatus at reporter,
    230 => DescribeBinaries at upgrade_relay,
    231 => RestartInto at upgrade_relay,
    10 => GetGeneration at replica,
    11 => Commit at replicator,
    12 => FindVersions at catalog_reader,
    13 => GetHeads at catalog_reader,
    14 => GetLog at catalog_reader,
    15 => GetSnapshot at catalog_reader,
    16 => RepairFrom at catalog_reader,
    17 => ListFiles at catalog_reader,
    18 => ListChanges at catalog_reader,
    19 => GetRoots at replicator,
    20 => CompareRanges at replicator,
    21 => FetchChanges at replicator,
    22 => CastLogVote at replicator,
    23 => LearnLog at replicator,
    24 => FetchLogEntries at replicator,
    25 => SubmitCommand at depot_log,
    26 => ListUnnumbered at depot_log,
    27 => FindNumber at depot_log,
    28 => ListLocks at depot_log,
    29 => FindBlockingLocks at depot_log,
    30 => StoreContent at participant,
    31 => ConfirmContents at holder,
    33 => ExportContents at exporter,
    34 => ExportForSignature at exporter,
    35 => GetSignature at exporter,
    36 => ReadPayload at payloads,
    37 => ReleasePayload at payloads,
    38 => ScanContents at replicator,
    39 => AcceptHandoff at handoff,
    40 => Replicate at participant,
    41 => CommitAtSite at participant,
    42 => EnsureIdSecret at coordinator,
    43 => ReadChunk at content_reader,
    201 => ReadShortChunks at content_reader,
    44 => AcknowledgeCopies at participant,
    45 => AnnounceTerm at terms,
    46 => GetTerm at terms,
    47 => CompareInventory at inventory,
    48 => CompareSlots at inventory,
    145 => SelectAbsent at content_reader,
    146 => IsRebuilding at follower,
    147 => SelectHeldKeys at exporter,
    148 => AnnounceLoss at content_reader,
    165 => SelectMissingLinks at spare_receiver,
    166 => StoreSpares at spare_receiver,
    184 => GetSpareGeneration at spare_receiver,
    167 => ProbePeer at rpc,
    168 => AnnounceSlowness at rpc,
    50 => ListContents at inspector,
    51 => VerifyContent at inspector,
    52 => MeasureLoad at membership,
    56 => ScrubCatalog at catalog_checker,
    57 => ConfirmLocks at depot_log,
    58 => GetLogState at replicator,
    59 => FetchProposal at replicator,
    62 => PushChunk at push_receiver,
    63 => CancelPush at push_receiver,
    64 => RelayUpload at upload_relay,
    65 => PreloadBase at fetcher,
    66 => HashPart at content_reader,
    70 => ListLogHeads at replicator,
    71 => MeasureLag at replicator,
    72 => ListCopies at catalog_reader,
    80 => CompareTrees at trees,
    81 => SearchChanges at trees,
    82 => ListChangeVersions at trees,
    83 => FindChangesById at trees,
    84 => HasUnnumbered at trees,
    88 => SelectNumbered at trees,
    89 => GetUnlistedTime at trees,
    100 => AnnounceRecords at announcer,
    101 => SearchHashes at catalog_reader,
    102 => ExportLog at catalog_reader,
    103 => RunRestoreAction at restorer,
    104 => RestoreContent at restorer,
    109 => ListRecordPaths at announcer,
    110 => GetRebuildStates at deferred_rebuilds,
    120 => ListBranches at depot_log,
    121 => ListMerges at depot_log,
    122 => ConfirmBranch at depot_log,
    123 => CheckBranch at depot_log,
    124 => ListFirstFiles at catalog_reader,
    175 => ListEncodingChanges at parity_source,
    176 => ListEncodings at parity_source,
    177 => DescribeEncodings at parity_source,
    178 => ReadPieces at parity_source,
    179 => FindEncodings at parity_decoder,
    180 => SelectCovered at parity_decoder,
    181 => DecodePieces at parity_decoder,
    182 => MarkUndecodable at parity_decoder,
    183 => ListStripedEncodings at parity_decoder,
    185 => RecordMemberLoss at parity_decoder,
    130 => FindFeedStart at catalog_reader,
    131 => FindSharedNumber at trees,
    132 => StageChange at replicator,
    133 => FetchStaged at replicator,
    134 => GetStamp at replicator,
    135 => ListIrregularFiles at trees,
    136 => CoverChanges at catalog_reader,
    137 => FindLiveFile at trees,
    157 => SelectUnknownChanges at catalog_reader,
    210 => GetSingleHeads at catalog_reader,
    211 => CacheVersions at catalog_reader,
    190 => GetTreeDigests at trees,
    215 => CountRestamps at trees,
    191 => StoreBatch at participant,
    192 => ReplicateBatch at participant,
    220 => ListLinks at exporter,
    221 => ExportLink at exporter,
}

fn serve_request<R: Request>(
    body: &[u8],
    handler: &Arc<R::Handler>,
    view: Arc<View>,
    context: JobContext,
) -> Outcome<BoxFuture<'static, Bytes>> {
    let (request, handler) = (decode_value::<R>(body)?, handler.clone());
    Ok(Box::pin(context.run_async(async move {
        let _phase = Phase::start("serve", std::any::type_name::<R>);
        encode_value(&request.serve(&handler, &view).await).into()
    })))
}

impl RequestHandler for Node {
    fn read_context(&self, request: &[u8]) -> JobContext {
        read_context(request)
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        read_kind(request).is_some_and(is_cancellable_kind)
    }

    fn handle_request(self: Arc<Self>, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.dispatch_request(&request).unwrap_or_else(|failure| {
            Box::pin(std::future::ready(encode_value(&Outcome::<()>::Err(failure)).into()))
        })
    }
}
