//! The records of issued and revoked tokens: files in the system depot.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, Node};
use deltastore_model::api::{Identity, RevocationTimeReply};
use deltastore_model::{
    Change, ChangeHeader, ChangeRecord, Entry, FileHeads, FilePath, IdempotencyKey, PathPrefix,
    Result, Stamp,
};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Has a file for each issued token, whose message is a `TokenRecord` in JSON.
const ISSUED_DIRECTORY: &str = "tokens/";

#[derive(Serialize, Deserialize)]
pub struct TokenRecord {
    #[serde(flatten)]
    pub identity: Identity,
    /// Identifies the secret that signed the token. Versions up to 0.3.0 did not record it.
    pub secret_id: Option<String>,
}

/// Saves a file without a content, which nodes with full disks accept too, and returns its path.
pub async fn save_record(
    node: &Arc<Node>,
    author: &str,
    message: &str,
    name: &str,
) -> Result<FilePath> {
    let header = ChangeHeader {
        idempotency_key: IdempotencyKey::compute(name.as_bytes()),
        author: author.into(),
        message: message.into(),
        authored_time_us: None,
    };
    let path = FilePath::create_system_path(name)?;
    let entry = EntryRequest {
        path: path.clone(),
        parents: Vec::new(),
        attributes: BTreeMap::new(),
        source: EntrySource::Deletion,
        origin: None,
    };
    node.save_change(header, vec![entry]).await.map(|_| path)
}

pub async fn record_token(node: &Arc<Node>, author: &str, record: &TokenRecord) -> Result<()> {
    let message = serde_json::to_string(record).expect("a record is serializable");
    let name = format!("{ISSUED_DIRECTORY}{}", record.identity.id);
    save_record(node, author, &message, &name).await.map(drop)
}

/// Returns each recorded token with the user who created it, oldest first.
pub async fn list_issued_tokens(node: &Arc<Node>) -> Result<Vec<(TokenRecord, String)>> {
    let (files, _) =
        node.list_records(&PathPrefix::create_system_prefix(ISSUED_DIRECTORY)?).await?;
    Ok(parse_tokens(&files))
}

/// Returns a time that covers the recorded tokens of `user` at any site.
pub async fn find_revocation_time(node: &Node, user: &str) -> RevocationTimeReply {
    let prefix = PathPrefix::create_system_prefix(ISSUED_DIRECTORY).expect("the prefix is valid");
    let merged = node.merge_latest_tokens(&prefix, user).await;
    let times =
        parse_tokens(&merged.files).into_iter().filter_map(|(record, _)| record.identity.issued);
    RevocationTimeReply {
        until: times.fold(Timestamp::now(), Timestamp::max),
        unconfirmed_nodes: merged.missing_nodes.unwrap_or_default(),
    }
}

fn parse_tokens(files: &[FileHeads]) -> Vec<(TokenRecord, String)> {
    let heads = files.iter().filter_map(|file| file.0.first());
    let mut tokens: Vec<(TokenRecord, _)> = heads
        .filter_map(|head| {
            Some((serde_json::from_str(&head.message).ok()?, head.author.to_string()))
        })
        .collect();
    tokens.sort_by_key(|(record, _)| record.identity.issued);
    tokens
}

/// Returns the record of a change without contents, stamped now, which a restore can store.
pub(super) fn create_local_record(
    node: &Node,
    header: ChangeHeader,
    entries: Vec<Entry>,
) -> Result<ChangeRecord> {
    let time_us = Timestamp::now().as_microsecond() as u64;
    let stamp = Stamp { time_us, site: node.get_site_name().clone(), is_forced: false };
    Ok(ChangeRecord { change: Change::new(header, entries)?.into(), stamp })
}
