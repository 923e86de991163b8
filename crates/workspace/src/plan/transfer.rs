//! The decisions of `mv` and `cp`.

use deltastore_client::Result;
use serde::{Deserialize, Serialize};

use crate::plan::renames::create_renamed_state;
use crate::plan::{Plan, WorkingFile, WriteSource};
use crate::prefix::Prefix;
use crate::state::file::Relation;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Transfer {
    Move,
    Copy,
}

/// Adds to `plan` the move or the copy of the working file `source` to the absent `destination`.
pub fn plan_transfer(
    prefix: &Prefix,
    plan: &mut Plan,
    mut source: WorkingFile,
    destination: WorkingFile,
    transfer: Transfer,
) -> Result<()> {
    // The file has returned after `rm`, as from the trash.
    source.file.is_removed &= source.has_unsaved_work();
    let (mut target, value) =
        (create_renamed_state(prefix, &source.file, &destination.file)?, source.get_value());
    if transfer == Transfer::Copy {
        target.is_open = false;
        target.source.iter_mut().for_each(|source| source.relation = Relation::Copy);
    }
    match (source.local.clone().filter(|local| !local.is_directory()), transfer) {
        (Some(_), Transfer::Move) => plan.add_rename(
            source.create_removal(),
            destination.create_write_from(target, value, WriteSource::Move),
        ),
        (Some(local), Transfer::Copy) => plan.writes.push(destination.create_write_from(
            target,
            value,
            WriteSource::Copy(local.into()),
        )),
        (None, _) => {
            let creation = destination.create_write_from(target, value, WriteSource::Base);
            match transfer {
                Transfer::Move => plan.add_rename(source.create_removal(), creation),
                Transfer::Copy => plan.writes.push(creation),
            }
        }
    }
    Ok(())
}
