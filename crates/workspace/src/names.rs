//! The names that a workspace reserves, and those that a platform cannot create.

use deltastore_client::{CACHE_DIRECTORY, Error, Result};
pub use deltastore_model::api::{IGNORE_FILE, LOCKABLE_FILE};
use deltastore_model::fold_path;

use crate::paths::split_path;

pub const STATE_DIRECTORY: &str = ".deltastore";
/// The directory that `mkfs` creates in the root of a volume.
pub const LOST_AND_FOUND: &str = "lost+found";
/// An empty version with this name stands for its directory. A workspace creates no such file.
pub const DIRECTORY_MARKER: &str = ".deltastorekeep";
pub const GIT_DIRECTORY: &str = ".git";
const TEMPORARY_PREFIX: &str = ".deltastore-temporary-";
/// Has the replaced files of a volume that is mounted in the workspace. It is a reserved name.
pub const VOLUME_REPLACED_DIRECTORY: &str = ".deltastore-temporary-replaced";

pub fn is_marker(path: &str) -> bool {
    split_path(path).1 == DIRECTORY_MARKER
}

/// Returns a name for a temporary file that is the same in every command for one `path`.
pub fn create_temporary_name(path: &str) -> String {
    format!("{TEMPORARY_PREFIX}{:016x}", xxhash_rust::xxh3::xxh3_64(fold_path(path).as_bytes()))
}

/// Returns whether an entry with `folded_name` is never saved and never written.
pub fn is_reserved(folded_name: &str) -> bool {
    [STATE_DIRECTORY, GIT_DIRECTORY, CACHE_DIRECTORY].contains(&folded_name)
        || folded_name.starts_with(TEMPORARY_PREFIX)
}

/// Returns whether `name` is that of a temporary file of `get` or of the Python client.
pub fn is_partial_download(name: &str) -> bool {
    name.starts_with(".deltastore-") && name.contains(".partial")
}

fn refuse_name(name: &str, cause: Option<&str>, remedy: &str) -> Result<()> {
    cause
        .map_or(Ok(()), |cause| Err(Error::Workspace(format!("the name {name:?} {cause}{remedy}"))))
}

/// Refuses a name that is reserved, or that this platform cannot create.
pub fn check_name(name: &str) -> Result<()> {
    let cause = if name.starts_with('.') && is_reserved(&fold_path(name)) {
        Some("is reserved for the content cache, or the state of a workspace or a git repository")
    } else if cfg!(windows) {
        find_windows_name_error(name)
    } else if cfg!(target_os = "macos") {
        find_macos_name_error(name)
    } else {
        None
    };
    refuse_name(name, cause, "")
}

/// Refuses the `path` of a new file if any platform cannot create it.
pub fn check_portable_path(path: &str) -> Result<()> {
    path.split('/').try_for_each(|name| {
        let cause = find_windows_name_error(name).or_else(|| find_macos_name_error(name));
        refuse_name(name, cause, "; rename it or list it in .deltastoreignore")
    })
}

fn find_windows_name_error(name: &str) -> Option<&'static str> {
    let stem = name.split('.').next().unwrap_or(name).trim_end_matches(' ').to_ascii_lowercase();
    let port_number = stem.strip_prefix("com").or_else(|| stem.strip_prefix("lpt"));
    let is_port = port_number.is_some_and(|number| {
        number.chars().count() == 1 && "123456789\u{b9}\u{b2}\u{b3}".contains(number)
    });
    let short_name_index = stem.strip_prefix("deltas~").or_else(|| stem.strip_prefix("git~"));
    if is_port || ["con", "prn", "aux", "nul", "conin$", "conout$"].contains(&stem.as_str()) {
        Some("is a device name on Windows")
    } else if name.contains(['<', '>', ':', '"', '|', '?', '*']) {
        Some("contains one of <>:\"|?*, which Windows forbids")
    } else if name.ends_with(['.', ' ']) {
        Some("ends with a dot or a space, which Windows removes")
    } else if !name.contains('.') && short_name_index.is_some_and(|text| text.parse::<u8>().is_ok())
    {
        Some("may be the short name of .deltastore or .git on Windows")
    } else {
        None
    }
}

fn find_macos_name_error(name: &str) -> Option<&'static str> {
    let ignorable_ranges = [0x200c..=0x200f, 0x202a..=0x202e, 0x206a..=0x206f, 0xfeff..=0xfeff];
    let is_ignorable = |character: char| {
        ignorable_ranges.iter().any(|range| range.contains(&u32::from(character)))
    };
    is_reserved(&name.replace(is_ignorable, "").to_ascii_lowercase())
        .then_some("is .deltastore or .git on HFS+")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_refuses_device_names_streams_and_aliases_of_reserved_names() {
        for name in ["aux.txt", "NUL", "com1.tar.gz", "a:b", ".git.", "a ", "DELTAS~1", "GIT~1"] {
            assert!(find_windows_name_error(name).is_some(), "{name:?}");
        }
        for name in ["auxiliary.txt", "com", "com12", ".gitignore", "backup~1"] {
            assert_eq!(find_windows_name_error(name), None, "{name:?}");
        }
    }

    #[test]
    fn macos_refuses_aliases_of_reserved_names() {
        assert!(find_macos_name_error(".Delta\u{200c}store").is_some());
        assert_eq!(find_macos_name_error(".deltastoreignore"), None);
    }
}
