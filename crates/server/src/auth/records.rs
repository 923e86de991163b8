//! The records of issued and revoked tokens: empty files in the system depot.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_cluster::{EntryRequest, EntrySource, ListRequest, Node, Upload};
use deltastore_model::api::{Identity, PAGE_ENTRY_COUNT_DEFAULT};
use deltastore_model::{ChangeHeader, FileHeads, FilePath, IdempotencyKey, PathPrefix, Result};
use deltastore_store::ContentInput;

/// Has a file for each issued token, whose message is the token's identity in JSON.
const ISSUED_DIRECTORY: &str = "tokens/";

/// Saves an empty file, and returns its path.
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
    let source = EntrySource::Upload(Upload {
        input: ContentInput::Raw(Bytes::new().into()),
        expected_hash: None,
        copied_from: None,
        stream: None,
        can_resend: false,
    });
    let path = FilePath::create_system_path(name)?;
    let entry = EntryRequest {
        path: path.clone(),
        parents: Vec::new(),
        attributes: BTreeMap::new(),
        source,
    };
    node.save_change(header, vec![entry]).await.map(|_| path)
}

/// Returns the files under `prefix`, and the cursor of later changes.
pub async fn list_records(
    node: &Arc<Node>,
    prefix: &PathPrefix,
) -> Result<(Vec<FileHeads>, Option<String>)> {
    let mut files = Vec::new();
    let mut request = ListRequest {
        prefix: prefix.clone(),
        cursor: None,
        limit: PAGE_ENTRY_COUNT_DEFAULT,
        includes_deleted: true,
    };
    loop {
        let page = node.list_files(request.clone()).await?;
        files.extend(page.files);
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok((files, page.feed_cursor));
        }
    }
}

pub async fn record_token(node: &Arc<Node>, author: &str, identity: &Identity) -> Result<()> {
    let message = serde_json::to_string(identity).expect("an identity is serializable");
    save_record(node, author, &message, &format!("{ISSUED_DIRECTORY}{}", identity.id))
        .await
        .map(drop)
}

/// Returns each recorded token with the user who created it, oldest first.
pub async fn list_issued_tokens(node: &Arc<Node>) -> Result<Vec<(Identity, String)>> {
    let (files, _) =
        list_records(node, &PathPrefix::create_system_prefix(ISSUED_DIRECTORY)?).await?;
    let heads = files.iter().filter_map(|file| file.0.first());
    let mut tokens: Vec<(Identity, _)> = heads
        .filter_map(|head| {
            Some((serde_json::from_str(&head.message).ok()?, head.author.to_string()))
        })
        .collect();
    tokens.sort_by_key(|(identity, _)| identity.issued);
    Ok(tokens)
}
