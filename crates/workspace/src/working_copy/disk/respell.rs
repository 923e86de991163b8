//! Changing the spelling of a name on disk.

use std::fs::File;
use std::io::Write;
use std::{fs, io};

use deltastore_client::{Error, Result};

use crate::names::create_temporary_name;
use crate::paths::{join_path, split_path};
use crate::working_copy::disk::Disk;
use crate::working_copy::{Entry, Kind, WorkingCopy};

/// Holds the destination of the `rename_in_two_steps` that is in progress.
const INTENT_LOCATION: &str = ".deltastore/rename";

fn get_intermediate_location(destination: &str) -> String {
    // The `/` makes the name differ from that of a staged file, which recovery removes.
    join_path(split_path(destination).0, &create_temporary_name(&format!("{destination}/")))
}

impl Disk {
    pub fn rename_entries(&self, locations: &[String], name: &str) -> Result<()> {
        let mut existing = locations.to_vec();
        for source in locations.iter().filter(|location| split_path(location).1 != name) {
            let destination = join_path(split_path(source).0, name);
            if existing.contains(&destination) {
                self.merge_directory(source, &destination)?;
                continue;
            }
            match self.get_path(&destination).symlink_metadata() {
                Ok(_) if self.has_exact_name(&destination)? => {
                    return Err(Error::Workspace(format!(
                        "it cannot get the spelling {destination:?}, which another entry has; move or \
                         remove that"
                    )));
                }
                Ok(_) => self.rename_in_two_steps(source, &destination)?,
                Err(_) => self.move_entry(source, &destination)?,
            }
            existing.push(destination);
        }
        Ok(())
    }

    /// Returns whether an entry is spelled `location`, and not only found by that name.
    fn has_exact_name(&self, location: &str) -> Result<bool> {
        let (directory, name) = split_path(location);
        Ok(self.list_directory(directory)?.iter().any(|entry| entry.name == name))
    }

    fn merge_directory(&self, source: &str, destination: &str) -> Result<()> {
        for Entry { name, kind, .. } in self.list_directory(source)? {
            let location = join_path(source, &name.to_string_lossy());
            let new_location = join_path(destination, split_path(&location).1);
            let existing = self.get_path(&new_location).symlink_metadata();
            match kind == Kind::Directory && existing.is_ok_and(|metadata| metadata.is_dir()) {
                true => self.merge_directory(&location, &new_location)?,
                false => self.move_entry(&location, &new_location)?,
            }
        }
        self.sync_parent(&join_path(destination, ""))?;
        self.remove_directory(source)
    }

    fn sync_parent(&self, location: &str) -> Result<()> {
        self.change_entry(location, |directory, _| directory.sync_entries())
    }

    /// Renames on a case-insensitive volume. Some of those ignore a direct rename, as POSIX demands
    /// for two names of one file.
    fn rename_in_two_steps(&self, source: &str, destination: &str) -> Result<()> {
        self.complete_rename()?;
        File::create(self.get_path(INTENT_LOCATION))
            .and_then(|mut file| {
                file.write_all(destination.as_bytes()).and_then(|()| file.sync_all())
            })
            .map_err(|error| self.describe_error(INTENT_LOCATION, error))?;
        self.sync_parent(INTENT_LOCATION)?;
        let result = self.move_entry(source, &get_intermediate_location(destination));
        result.and(self.complete_rename())
    }

    /// Performs the second step of `rename_in_two_steps`, also after an interruption.
    pub fn complete_rename(&self) -> Result<()> {
        let describe_error = |error| self.describe_error(INTENT_LOCATION, error);
        let destination = match fs::read(self.get_path(INTENT_LOCATION)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => String::from_utf8_lossy(&result.map_err(describe_error)?).into_owned(),
        };
        let source = get_intermediate_location(&destination);
        if self.get_path(&source).symlink_metadata().is_ok() {
            if self.has_entry(&destination) {
                return Err(Error::Workspace(format!(
                    "an interrupted rename has left the files of path={destination:?} at {source:?}, and \
                     another entry has that path; move that entry away, and run the command again"
                )));
            }
            self.move_entry(&source, &destination)?;
            self.sync_parent(&destination)?;
        }
        fs::remove_file(self.get_path(INTENT_LOCATION)).map_err(describe_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Workspace;

    #[test]
    fn opening_a_workspace_completes_an_interrupted_rename() {
        let root = tempfile::tempdir().unwrap();
        drop(Workspace::create(root.path(), "game").unwrap());
        fs::write(root.path().join(get_intermediate_location("Art")), "work").unwrap();
        fs::write(root.path().join(INTENT_LOCATION), "Art").unwrap();
        drop(Workspace::open(root.path()).unwrap());
        assert_eq!(fs::read(root.path().join("Art")).unwrap(), b"work");
    }
}
