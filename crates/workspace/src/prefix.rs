//! The conversion between the paths of a workspace and those of the cluster.

use deltastore_client::{
    ListedFile, Lock, Result, Version, VersionReference, normalize_prefix, strip_directory,
};
use deltastore_model::{FilePath, fold_path};

use crate::paths::spell_key;
use crate::report::FileLock;
use crate::state::file::{Base, Head, HeadsByKey, Source};

/// The directory of the cluster that a workspace tracks. It ends with `/`.
#[derive(Clone, PartialEq)]
pub struct Prefix(String);

impl Prefix {
    pub fn parse(text: &str) -> Result<Self> {
        normalize_prefix(text).map(Self)
    }

    pub fn get_folded_depot(&self) -> String {
        fold_path(self.as_str().split('/').next().unwrap_or_default())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the server path of the spelling `path`. One that starts with `/` is a server path
    /// already, as that of a version from before a `switch`.
    pub fn get_server_path(&self, path: &str) -> Result<FilePath> {
        Ok(FilePath::parse(path.strip_prefix('/').unwrap_or(&[&self.0, path].concat()))?)
    }

    /// Returns a server path with the identity of `key`.
    pub fn get_key_path(&self, key: &str) -> Result<FilePath> {
        self.get_server_path(&spell_key(key))
    }

    /// Returns the server prefix of the keys that start with `start`.
    pub fn join_key(&self, start: &str) -> String {
        [self.as_str(), &spell_key(start)].concat()
    }

    /// Returns the key of `path`, if it is below this prefix.
    pub fn find_key(&self, path: &FilePath) -> Option<String> {
        path.get_folded().strip_prefix(&fold_path(&self.0)).map(Into::into)
    }

    pub fn get_key(&self, path: &FilePath) -> String {
        fold_path(self.get_relative_path(path))
    }

    /// Returns the spelling of a server path without the prefix, whose spelling may differ.
    pub fn get_relative_path<'a>(&self, path: &'a FilePath) -> &'a str {
        strip_directory(path, self.as_str())
    }

    /// Returns a reference to the version `base` of `path`, or `None` if it is a deletion.
    pub fn create_reference(
        &self,
        path: &str,
        base: Option<Base>,
    ) -> Result<Option<VersionReference>> {
        let Some(Base { id, storage_key, value: Some(value), .. }) = base else { return Ok(None) };
        let path = self.get_server_path(path)?;
        Ok(Some(VersionReference { path, id, content: value.content, storage_key }))
    }

    /// Like `create_reference`, for a working file that continues the file of `base`.
    pub fn create_source(&self, path: &str, base: Option<Base>) -> Result<Option<Source>> {
        let Some(base) = base.filter(|base| base.value.is_some()) else { return Ok(None) };
        Ok(Source::new(self.get_server_path(path)?, base))
    }

    /// Returns the current heads of a file, the newest last.
    pub fn convert_heads(&self, versions: &[Version]) -> Vec<Head> {
        let mut heads = self.convert_versions(versions);
        heads.sort_by_key(|head| (head.time_us, head.base.id));
        heads
    }

    pub fn convert_versions(&self, versions: &[Version]) -> Vec<Head> {
        let convert_head = |version: &Version| Head {
            base: Base::from_version(version),
            path: self.get_relative_path(&version.path).into(),
            author: version.author.clone(),
            site: version.site.to_string(),
            time_us: version.time.as_microsecond(),
            message: version.message.clone(),
            parents: version.parents.clone(),
            change: Some(version.change),
        };
        versions.iter().map(convert_head).collect()
    }

    pub fn index_heads<'a>(&self, files: impl IntoIterator<Item = &'a ListedFile>) -> HeadsByKey {
        let index_file =
            |file: &ListedFile| (self.get_key(&file.path), self.convert_heads(&file.heads));
        files.into_iter().map(index_file).collect()
    }

    pub fn describe_lock(&self, lock: Lock) -> FileLock {
        FileLock { path: self.get_relative_path(&lock.path).into(), lock }
    }
}
