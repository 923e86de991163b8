//! The client library: routing, failover, delta transfers and workspaces.
#![allow(dead_code, reason = "the transfers that use these helpers follow")]

mod catalog;
mod client;
mod endpoint;
mod error;
mod failover;
mod history;
mod options;
mod routing;
mod transport;

pub use catalog::{Changes, ListOptions, Listing, VersionReference};
pub use client::{Client, create_idempotency_key};
pub use deltastore_model::api::{
    FileDocument as ListedFile, SavedDocument as SavedVersion, TagDocument as TagSummary,
    TagReply as Tag, VersionDocument as Version,
};
pub use error::{Error, Result};
pub use history::list_predecessors;
pub use hyper::Method;
pub use options::{ClientOptions, Progress};
pub use transport::encode_url_text;
