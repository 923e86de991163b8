//! The layout of a site and its suspected nodes, kept in files so that a short process sends its
//! first request straight to the right node. They are only hints: any node serves any request.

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

/// An empty file that exists while a node is suspected.
pub(crate) struct SuspectFile(PathBuf);

const LAYOUT_EXTENSION: &str = "layout";
const SUSPECT_EXTENSION: &str = "suspect";

fn derive_name(identity: &str) -> String {
    let name = blake3::Hash::from(blake3::derive_key("deltastore layout", identity.as_bytes()));
    name.to_hex()[..32].into()
}

fn create_parent(path: &Path) -> io::Result<&Path> {
    let directory = path.parent().expect("the path was joined to a directory");
    fs::create_dir_all(directory).map(|()| directory)
}

fn get_age(path: &Path) -> Option<Duration> {
    path.metadata().ok()?.modified().ok()?.elapsed().ok().filter(|age| *age < AGE_MAX)
}

impl SuspectFile {
    pub fn exists(&self) -> bool {
        get_age(&self.0).is_some()
    }

    pub fn create(&self) -> io::Result<()> {
        create_parent(&self.0)?;
        fs::write(&self.0, [])
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.0)
    }
}

impl LayoutFile {
    /// The name depends on the token, so that no other cluster at the same URLs shares the file.
    pub fn new(directory: &Path, options: &ClientOptions) -> Self {
        let identity = format!("{:?} {}", options.urls, options.token);
        Self(directory.join(derive_name(&identity)).with_extension(LAYOUT_EXTENSION))
    }

    pub fn get_suspect_file(&self, url: &str) -> SuspectFile {
        SuspectFile(self.0.with_extension(format!("{}.{SUSPECT_EXTENSION}", derive_name(url))))
    }

    /// Returns the layout and its age.
    pub fn read_layout(&self) -> Option<(StoredLayout, Duration)> {
        Some((serde_json::from_slice(&fs::read(&self.0).ok()?).ok()?, get_age(&self.0)?))
    }

    pub fn write_layout(&self, layout: &StoredLayout) -> io::Result<()> {
        let directory = create_parent(&self.0)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec(layout)?)?;
        file.persist(&self.0)?;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let extension = path.extension().and_then(|extension| extension.to_str());
            if matches!(extension, Some(LAYOUT_EXTENSION | SUSPECT_EXTENSION))
                && get_age(&path).is_none()
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}
