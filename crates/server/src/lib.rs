//! The HTTP API, authentication, configuration and start-up of a node.

mod admission;
mod auth;
mod certificates;
mod config;
mod data_disk_monitor;
mod deadline;
mod disks;
mod handlers;
mod http;
mod listener;
mod metrics;
mod openapi;
mod page_cache;
mod process;
pub mod provision;
mod purged_imports;
mod routes;
mod service;
mod startup;
mod tags;
mod uploads;
mod web;

pub use auth::{ClusterSecret, create_identity, has_revocation, read_token_id};
pub use certificates::watch_reload_signal;
pub use config::{Limits, NodeConfig, read_text_file};
pub use process::describe_running_binary;
pub use startup::{check_node_files, raise_open_file_limit, run_node, watch_stop_signals};

/// The listener and the HTTP mechanics, which the proxy shares.
pub mod frontend {
    pub use crate::admission::{Admission, Permit};
    pub use crate::handlers::batches::BATCH_JSON_BYTES_MAX;
    pub use crate::http::{
        RequestBody, Response, ResponseBody, create_error_response, create_json_response,
        create_response,
    };
    pub use crate::listener::{HttpService, serve_clients};
    pub use crate::startup::bind_listener;
}
