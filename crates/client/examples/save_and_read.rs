//! Saves a new version of `example/notes.txt` and reads it back.

use std::env;

use deltastore_client::{
    Client, ClientOptions, Progress, SaveEntry, SaveRequest, SaveSource, Upload, UploadInput,
    VersionReference, create_idempotency_key,
};
use deltastore_model::FilePath;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let urls = env::var("DELTASTORE_URL")?.split(',').map(String::from).collect();
    let client = Client::new(ClientOptions::new(urls, env::var("DELTASTORE_TOKEN")?))?;
    let path = FilePath::parse("example/notes.txt")?;
    let heads = client.get_heads(&path).await?;

    let upload = Upload {
        input: UploadInput::Bytes("Check the rig".into()),
        base: heads.first().and_then(VersionReference::from_version),
        copied_from: None,
        expected_hash: None,
    };
    let entry = SaveEntry {
        path,
        parents: heads.iter().map(|head| head.id).collect(),
        attributes: Default::default(),
        source: SaveSource::Upload(upload),
        origin: None,
    };
    let request = SaveRequest {
        idempotency_key: create_idempotency_key(),
        message: "Add a note".into(),
        author: None,
        time: None,
        entries: vec![entry],
    };
    let saved = client.save_change(request, &Progress::default()).await?;

    let version = VersionReference::from_version(&saved[0].version).ok_or("a deletion")?;
    println!("{}: {:?}", version.id, client.read_bytes(&version).await?);
    Ok(())
}
