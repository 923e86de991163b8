//! The layout of a site, kept in a file so that a short process sends its first request straight
//! to the right node. It is only a hint: any node serves any request.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use deltastore_model::api::LayoutReply;
use serde::{Deserialize, Serialize};

use crate::ClientOptions;

/// An older file may name nodes that are gone, and is removed.
const AGE_MAX: Duration = Duration::from_secs(24 * 3600);

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredLayout {
    pub reply: LayoutReply,
    /// The timeouts of the first request depend on it.
    pub round_trip: Duration,
    /// A feed cursor names the replica that made it, so the next process asks the same one.
    pub rotation: usize,
}

pub(crate) struct LayoutFile(PathBuf);

fn get_age(path: &Path) -> Option<Duration> {
    path.metadata().ok()?.modified().ok()?.elapsed().ok().filter(|age| *age < AGE_MAX)
}

impl LayoutFile {
    /// The name depends on the token, so that no other cluster at the same URLs shares the file.
    pub fn new(directory: &Path, options: &ClientOptions) -> Self {
        let identity = format!("{:?} {}", options.urls, options.token);
        let name = blake3::Hash::from(blake3::derive_key("deltastore layout", identity.as_bytes()));
        Self(directory.join(format!("{}.layout", &name.to_hex()[..32])))
    }

    /// Returns the layout and its age.
    pub fn read_layout(&self) -> Option<(StoredLayout, Duration)> {
        Some((serde_json::from_slice(&fs::read(&self.0).ok()?).ok()?, get_age(&self.0)?))
    }

    pub fn write_layout(&self, layout: &StoredLayout) -> io::Result<()> {
        let directory = self.0.parent().expect("the path was joined to a directory");
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec(layout)?)?;
        file.persist(&self.0)?;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.extension() == self.0.extension() && get_age(&path).is_none() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}
