//! The replicated content: holders, reads and transfers.

mod chunks;
mod expiry;
mod export;
mod fallback;
mod fetch;
mod foreign_slots;
mod forward;
mod holder;
mod name;
mod payload;
mod push;
mod read;
mod registry;
mod relay;
mod upload;

pub use chunks::Chunk;
pub(crate) use chunks::ReadLinks;
pub(crate) use expiry::ExpiryWorker;
pub(crate) use export::{ExportContents, ExportForSignature, ExportItem, Exporter, GetSignature};
pub(crate) use fallback::Fallback;
pub(crate) use fetch::{FetchOptions, Fetcher};
pub(crate) use foreign_slots::ForeignSlots;
pub(crate) use holder::{AcknowledgementStart, ConfirmContents, Holder, PreloadBase};
pub(crate) use name::{BULK_BYTES_MIN, ContentId, ContentName, INTERACTIVE_SAVE_BYTES_MAX};
pub(crate) use payload::{Payload, PayloadLease, Payloads, ReadPayload, ReleasePayload, Transfer};
pub(crate) use push::{CancelPush, PushChunk, Pushes};
pub use read::ContentStream;
pub(crate) use read::{ContentReader, ReadPart};
pub(crate) use relay::RelayUpload;
pub use relay::{
    SealedUpload, UploadHandler, UploadKey, UploadOperation, UploadRelay, UploadResult,
};
pub use upload::UploadStream;
pub(crate) use upload::{CancelEncoding, StartEncoding, StreamedUpload, UploadShape, Uploads};
