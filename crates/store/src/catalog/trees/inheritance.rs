//! The heads that a file inherits from the source of its branch.
//!
//! They depend only on the depot log. An inherited version is stored nowhere, but the index has its
//! children, so that a read need not walk the file's history to see whether it is still a head.

use deltastore_model::{
    BRANCH_ORIGIN_ATTRIBUTE, ChangeNumber, CopySource, Entry, FilePath, NumberedBranch, PathRange,
    Stamp, Version, VersionId, is_operation_attribute,
};

use super::reader::{TreeHead, TreeReader};
use crate::Result;
use crate::catalog::file_state::FileState;
use crate::catalog::files::File;
use crate::catalog::keys;
use crate::catalog::tables::Tables;

/// A stored head on its way through the layers, which change only these two fields.
struct SourceHead {
    stored: TreeHead,
    id: VersionId,
    spelling: String,
}

impl SourceHead {
    fn is_live(&self) -> bool {
        self.stored.entry.content.is_some()
    }

    fn move_to_destination(&mut self, branch: &NumberedBranch) {
        let segment_count = branch.branch.source.directory.as_str().split('/').count();
        let separator = self.spelling.match_indices('/').nth(segment_count - 1);
        let end = separator.map_or(0, |(end, _)| end);
        self.spelling.replace_range(..end, branch.branch.destination.as_str());
        self.id = branch.id.compute_inherited_id(self.id);
    }

    /// Returns the version that `branch` inherits from this head of its source.
    fn into_inherited(mut self, branch: &NumberedBranch) -> Option<TreeHead> {
        let path = match self.id == self.stored.id {
            true => self.stored.entry.path.clone(),
            false => FilePath::parse(&self.spelling).ok()?,
        };
        let copied_from = self.is_live().then_some(CopySource { path, id: self.id });
        self.move_to_destination(branch);
        let Entry { content, storage_key, mut attributes, .. } = self.stored.entry;
        let is_omitted = |name| name == BRANCH_ORIGIN_ATTRIBUTE || is_operation_attribute(name);
        if attributes.iter().any(|(name, _)| is_omitted(name)) {
            let pairs = attributes.iter().filter(|(name, _)| !is_omitted(name));
            attributes = pairs.map(|(name, value)| (name.into(), value.into())).collect();
        }
        let entry = Entry {
            path: FilePath::parse(&self.spelling).ok()?,
            parents: Vec::new(),
            content,
            storage_key,
            copied_from,
            attributes,
            origin: None,
            source_file_id: None,
            shelf_target: None,
        };
        Some(TreeHead { id: self.id, file_id: self.stored.file_id, change_id: branch.id, entry })
    }
}

fn create_version(head: TreeHead, branch: &NumberedBranch) -> Version {
    let (TreeHead { id, file_id, change_id, entry }, header) = (head, &branch.branch.header);
    let (time_us, site) = (branch.time_us.max(0) as u64, branch.site.clone());
    Version {
        id,
        file_id,
        change_id,
        entry,
        author: header.author.clone(),
        message: header.message.clone(),
        authored_time_us: None,
        stamp: Stamp { time_us, site, is_forced: false },
    }
}

impl Tables {
    /// Returns whether the inherited version `id` has a child among the versions up to `state`.
    pub(in crate::catalog) fn has_child_in_state(
        &self,
        id: VersionId,
        state: &FileState,
    ) -> Result<bool> {
        let address = self.get_number(&keys::create_first_child_key(id))?;
        Ok(address.is_some_and(|address| address <= state.get_latest_address()))
    }
}

impl TreeReader<'_> {
    /// Returns whether the inherited version `id` has a child with a number up to `number_max`.
    pub(super) fn has_numbered_child(
        &mut self,
        id: VersionId,
        number_max: ChangeNumber,
    ) -> Result<bool> {
        let tables = self.tables;
        let Some(address) = tables.get_number(&keys::create_first_child_key(id))? else {
            return Ok(false);
        };
        let mut is_included = |address| -> Result<bool> {
            let number = self.load_head(address)?.change.number;
            Ok(number.is_some_and(|number| number <= number_max))
        };
        if is_included(address)? {
            return Ok(true);
        }
        for (key, _) in tables.index.scan_prefix(&keys::create_child_prefix(id), usize::MAX)? {
            if is_included(tables.require(keys::parse_trailing_address(&key))?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the versions that `file` has inherited, the newest source last, also those with a child.
    pub fn list_inherited_heads(&mut self, file: &File) -> Result<Vec<TreeHead>> {
        let (layers, mut states) = (file.get_layers(), file.source_states.iter().rev().peekable());
        if states.peek().is_none() {
            return Ok(Vec::new());
        }
        let checks_directories = layers.iter().any(|layer| layer.branch.record.branch.takes_newest);
        let (mut heads, mut may_be_directory) = (Vec::<SourceHead>::new(), false);
        for (index, layer) in layers.iter().enumerate().rev() {
            let (branch, row) = (&layer.branch.record, &layer.branch.source_row);
            let stored_heads = match states.next_if(|(state_index, _)| *state_index == index) {
                Some((_, state)) => self.find_stored_heads(state, row)?,
                None => Vec::new(),
            };
            for head in
                if stored_heads.is_empty() { Vec::new() } else { std::mem::take(&mut heads) }
            {
                if !self.has_numbered_child(head.id, row.number)? {
                    heads.push(head);
                }
            }
            heads.extend(stored_heads.into_iter().map(|loaded| {
                let (id, spelling) = (loaded.head.id, loaded.head.entry.path.as_str().into());
                SourceHead { stored: loaded.head, id, spelling }
            }));
            let get_path = || layer.map_path(file.folded_path.as_bytes());
            if checks_directories && !may_be_directory {
                may_be_directory = self.tables.is_directory(&get_path())?;
            }
            match heads.iter().rposition(SourceHead::is_live) {
                None => heads.clear(),
                Some(newest_index) if branch.branch.takes_newest => {
                    heads.swap(0, newest_index);
                    let is_directory = may_be_directory && {
                        let [start, end] =
                            [b'/', b'0'].map(|last| [get_path(), vec![last]].concat());
                        self.has_live_file(&PathRange { start, end }, row)?
                    };
                    heads.truncate(usize::from(!is_directory));
                }
                Some(_) => {}
            }
            if index > 0 {
                heads.iter_mut().for_each(|head| head.move_to_destination(branch));
            }
        }
        let branch = &layers[0].branch.record;
        Ok(heads.into_iter().filter_map(|head| head.into_inherited(branch)).collect())
    }

    /// Like `list_inherited_heads`, with the fields of the branch.
    pub fn list_inherited_versions(&mut self, file: &File) -> Result<Vec<Version>> {
        let Some(branch) = file.get_branch() else { return Ok(Vec::new()) };
        let heads = self.list_inherited_heads(file)?.into_iter();
        Ok(heads.map(|head| create_version(head, &branch.record)).collect())
    }

    /// Returns the inherited versions of `file` that are heads at the sequence `as_of`, at which its
    /// stored versions have `state`.
    pub fn list_childless_versions(
        &mut self,
        file: &File,
        state: Option<&FileState>,
        as_of: u64,
    ) -> Result<Vec<Version>> {
        if file.get_branch().is_none_or(|branch| branch.addresses.start >= as_of) {
            return Ok(Vec::new());
        }
        let mut heads = Vec::new();
        for version in self.list_inherited_versions(file)? {
            if !state
                .map_or(Ok(false), |state| self.tables.has_child_in_state(version.id, state))?
            {
                heads.push(version);
            }
        }
        Ok(heads)
    }
}
