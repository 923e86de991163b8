//! The replicated content: holders, reads and transfers.

mod cached_deltas;
mod chunks;
mod expiry;
mod export;
mod fallback;
mod fetch;
mod foreign_slots;
mod gathering;
mod holder;
mod link_fetch;
mod loss;
mod name;
mod parts;
mod payload;
mod promotion;
mod push;
mod push_priority;
mod read;
mod receiver;
mod registry;
mod relay;
mod shared_fetches;
mod single_encoding;
mod spare_receiver;
mod spare_renewal;
mod spare_sender;

pub use chunks::Chunk;
pub(crate) use chunks::ReadChunk;
pub(crate) use expiry::ExpiryWorker;
pub(crate) use export::{
    ExportContents, ExportForSignature, ExportItem, Exporter, GetSignature, SelectHeldKeys,
};
pub(crate) use fallback::Fallback;
pub(crate) use fetch::{FetchOptions, Fetcher};
pub(crate) use foreign_slots::ForeignSlots;
pub use gathering::GATHERED_BYTES_MAX;
pub(crate) use gathering::ReadShortChunks;
pub(crate) use holder::{AcknowledgementStart, BaseUse, ConfirmContents, Holder, PreloadBase};
pub(crate) use link_fetch::{ExportLink, ListLinks};
pub(crate) use loss::{AnnounceLoss, SelectAbsent};
pub(crate) use name::{BULK_BYTES_MIN, ContentId, ContentName, INTERACTIVE_SAVE_BYTES_MAX};
pub(crate) use parts::HashPart;
pub(crate) use payload::{Payload, PayloadLease, Payloads, ReadPayload, ReleasePayload, Transfer};
pub use push::UploadStream;
pub(crate) use push::{OfferedEncoding, OutgoingPush, PushPlan, PushSender, PushedUpload};
pub(crate) use read::ContentReader;
pub use read::ContentStream;
pub(crate) use receiver::{CancelPush, PushChunk, PushReceiver, ReceivedPush};
pub(crate) use relay::RelayUpload;
pub use relay::{
    SealedUpload, UploadHandler, UploadKey, UploadLeases, UploadOperation, UploadRelay,
    UploadResult, UploadStatus,
};
pub use single_encoding::StreamedEncoding;
pub(crate) use spare_receiver::{
    GetSpareGeneration, SelectMissingLinks, SpareMaintenanceWorker, SpareReceiver, StoreSpares,
};
pub(crate) use spare_renewal::SpareRenewalWorker;
pub(crate) use spare_sender::{SpareSender, SpareSenderWorker};
