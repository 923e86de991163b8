//! What a tag of a workspace consists of.

use deltastore_client::Result;
use deltastore_model::api::TagRequest;
use deltastore_model::{FilePath, VersionId};

use crate::{Selection, Workspace};

impl Workspace {
    /// Returns the request for a tag of the included paths at the number of the last sync.
    pub fn create_tag_request(&self) -> Result<TagRequest> {
        let mut includes = Vec::new();
        for root in self.get_included()?.list_roots().filter(|root| !root.is_empty()) {
            let is_file = self.state.find_file(root, root)?.get_base_value().is_some();
            includes.push([self.get_prefix(), root, if is_file { "" } else { "/" }].concat());
        }
        let (prefix, known) = (self.prefix.clone(), self.get_numbering()?);
        let number = known.number.number.or(known.position.map(|position| position.number));
        Ok(TagRequest { prefix, number, includes, ..TagRequest::default() })
    }

    /// Returns the saved version that each working file derives from.
    pub fn list_versions(&self) -> Result<Vec<(FilePath, VersionId)>> {
        let mut versions = Vec::new();
        for (_, file) in
            self.state.list_files(&Selection::select_all(), |summary| summary.is_tracked)?
        {
            let reference = self.create_reference(&file.path, file.base)?;
            versions.extend(reference.map(|version| (version.path, version.id)));
        }
        Ok(versions)
    }
}
