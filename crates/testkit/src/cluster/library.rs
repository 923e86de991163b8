//! Saves and reads through `deltastore-client`, with its routing, retries and failover.

use deltastore_client::{
    Client, ClientOptions, Error, Progress, SaveEntry, SaveSource, Upload, UploadInput,
    VersionReference,
};
use deltastore_model::{Content, ContentHash, FilePath};

use super::{ClusterOptions, Failure, Node, SaveRequest, SavedVersion};
use crate::history::{ReadSummary, VersionSummary};

/// The client of one site.
pub struct LibraryClient(pub Client);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let api_code = error.get_code().and_then(|code| serde_json::to_value(code).ok());
        let code = match (&api_code, &error) {
            (Some(serde_json::Value::String(code)), _) => code,
            (_, Error::Unreachable(_)) => Self::NOT_CONNECTED,
            (_, Error::Connection(_)) => Self::DISCONNECTED,
            _ => Self::MALFORMED_REPLY,
        };
        Self::new(code, &error)
    }
}

fn create_reference(path: &FilePath, version: SavedVersion) -> VersionReference {
    let content = Content { hash: version.hash, size: version.size };
    let (path, storage_key) = (path.clone(), path.compute_storage_key());
    VersionReference { path, id: version.id, content, storage_key }
}

impl LibraryClient {
    pub fn new(nodes: &[Node], token: &str, options: &ClusterOptions) -> anyhow::Result<Self> {
        let urls = nodes.iter().map(|node| node.url.clone()).collect();
        let ca_certificate_pem =
            options.ca_file.as_ref().map(std::fs::read_to_string).transpose()?;
        Ok(Self(Client::new(ClientOptions {
            ca_certificate_pem,
            ..ClientOptions::new(urls, token.into())
        })?))
    }

    pub async fn save_file(
        &self,
        path: &str,
        save: &SaveRequest,
    ) -> Result<VersionSummary, Failure> {
        let path = FilePath::parse(path).map_err(Error::from)?;
        let source = SaveSource::Upload(Upload {
            input: UploadInput::Bytes(save.content.clone()),
            base: save.first_parent.map(|version| create_reference(&path, version)),
            copied_from: None,
            expected_hash: Some(save.hash),
        });
        let (parents, attributes) = (save.parents.clone(), Default::default());
        let request = deltastore_client::SaveRequest {
            idempotency_key: save.key.clone(),
            message: save.key.clone(),
            author: None,
            time: None,
            entries: vec![SaveEntry { path, parents, attributes, source, origin: None }],
        };
        let version =
            self.0.save_change(request, &Progress::default()).await?.swap_remove(0).version;
        Ok(VersionSummary {
            id: version.id,
            parents: version.parents,
            hash: version.hash.unwrap_or_default(),
            size: version.size,
            message: version.message.to_string(),
            site: version.site.to_string(),
            time: version.time.to_string(),
        })
    }

    /// The library does not report the chain depth, so it is given as 0.
    pub async fn read_version(
        &self,
        path: &str,
        version: SavedVersion,
    ) -> Result<ReadSummary, Failure> {
        let path = FilePath::parse(path).map_err(Error::from)?;
        let content = self.0.read_bytes(&create_reference(&path, version)).await?;
        Ok(ReadSummary {
            hash: ContentHash::compute(&content),
            size: content.len() as u64,
            depth: 0,
        })
    }
}
