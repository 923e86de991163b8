//! The versions of a working file that commands replaced, and that an editor may still hold.

use deltastore_client::{Result, VersionReference};
use deltastore_model::{Content, VersionId};
use serde::{Deserialize, Serialize};

use crate::state::file::{Base, FileState};
use crate::state::records::FIRST_RESERVED_BYTE;
use crate::state::table::{Record, get_prefix_range};
use crate::state::{State, Update, encode_value};

/// A save may download each of them, as a delta.
const VERSION_COUNT_MAX: usize = 4;
/// A saved edit may be another program's, so the record of a small file lasts for this many.
const SAVED_EDIT_COUNT_MAX: u8 = 4;
const SMALL_FILE_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// Each with the spelling of its path, the latest first. The last is always the oldest.
    pub versions: Vec<(String, Base)>,
    /// What the last command wrote. `None` if it removed the file, or if no command is recorded.
    pub written_content: Option<Content>,
    /// The version with `written_content`. Without one, the cache has that content.
    pub written_version: Option<VersionReference>,
    pub saved_edit_count: u8,
    /// A content that `save` has refused, and the version from which its editor said it derives.
    pub named_edit: Option<(Content, VersionId)>,
}

impl Replacement {
    /// Returns the record of a file that has none stored.
    pub fn from_file(file: &FileState) -> Self {
        let versions = file.list_loaded_bases().map(|base| (file.path.clone(), base)).collect();
        // Releases through 0.3.1 kept the result of an unsaved command under the id of the base.
        let written = file.earlier_bases.first().filter(|first| !first.may_be_loaded);
        let written = written.filter(|first| Some(first.base.id) == file.get_base_id());
        let written_content = written.and_then(|first| Some(first.base.value?.content));
        Self { versions, written_content, ..Self::default() }
    }

    pub fn add_version(&mut self, path: &str, base: Base) {
        let Some(value) = base.value else { return };
        self.versions.retain(|(_, other)| other.value.is_some_and(|v| v.content != value.content));
        self.versions.insert(0, (path.into(), base));
        if self.versions.len() > VERSION_COUNT_MAX {
            self.versions.remove(VERSION_COUNT_MAX - 1);
        }
    }

    /// Returns whether `versions` has `content`, or may have dropped it.
    pub fn may_have_replaced(&self, content: Content) -> bool {
        let mut values = self.versions.iter().filter_map(|(_, base)| base.value);
        self.versions.len() == VERSION_COUNT_MAX || values.any(|value| value.content == content)
    }

    /// Returns whether the last command replaced the base of `file` with a result that is not saved yet.
    /// A merge of heads does not count: a text that lacks it leaves them unmerged, and so loses nothing.
    pub fn has_unsaved_result(&self, file: &FileState) -> bool {
        let base_content = file.get_base_value().map(|value| value.content);
        let merges_heads = file.get_merge().is_some_and(|merge| !merge.heads.is_empty());
        self.saved_edit_count == 0
            && (file.shown_heads.is_empty() || !merges_heads)
            && self.written_content.is_some_and(|content| Some(content) != base_content)
            && self.versions.first().is_some_and(|(_, base)| Some(base.id) == file.get_base_id())
    }

    /// Returns the record after the save of an edit with `content`.
    pub fn count_saved_edit(self, content: Content) -> Self {
        let saved_edit_count = self.saved_edit_count + 1;
        match saved_edit_count < SAVED_EDIT_COUNT_MAX && content.size <= SMALL_FILE_BYTES_MAX {
            true => Self { saved_edit_count, named_edit: None, ..self },
            false => Self::default(),
        }
    }
}

fn get_record_key(key: &str) -> Vec<u8> {
    [&[FIRST_RESERVED_BYTE, b'r'], key.as_bytes()].concat()
}

impl State {
    /// Returns all stored records, with the keys of their files.
    pub fn list_replacements(&self) -> Result<Vec<(String, Replacement)>> {
        let prefix = get_record_key("");
        let decode_record = |record: Result<Record>| {
            let (key, value) = record?;
            Ok((String::from_utf8_lossy(&key[prefix.len()..]).into(), self.decode_value(&value)?))
        };
        self.read_range(get_prefix_range(&prefix)).map(decode_record).collect()
    }

    /// Returns the record of the file `key`, which has the state `file`.
    pub fn get_replacement(&self, key: &str, file: &FileState) -> Result<Replacement> {
        if let Some((_, bytes)) = self.read_record(&get_record_key(key))? {
            return self.decode_value(&bytes);
        }
        Ok(Replacement::from_file(file))
    }
}

impl Update {
    pub fn put_replacement(&mut self, key: &str, record: &Replacement) {
        let bytes = if record.versions.is_empty() { Vec::new() } else { encode_value(record) };
        self.put_value(&get_record_key(key), bytes);
    }
}
