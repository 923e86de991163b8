//! The settings of the user's content cache.

use std::path::PathBuf;

use deltastore_client::{Client, ContentCache, DEFAULT_BUDGET_BYTES};

use crate::exit_status::UsageError;
use crate::login::get_variable;

/// A program with a configuration directory of its own shares nothing with the user's other commands.
fn find_cache_directory() -> Option<PathBuf> {
    get_variable("DELTASTORE_CACHE_DIR")
        .map(PathBuf::from)
        .or_else(|| Some(PathBuf::from(get_variable("DELTASTORE_CONFIG_DIR")?).join("cache")))
        .or_else(|| Some(dirs::cache_dir()?.join("deltastore")))
}

/// Returns `None` if the budget is 0 or the user has no directory for the cache.
pub fn create_content_cache() -> anyhow::Result<Option<ContentCache>> {
    let budget_bytes = match get_variable("DELTASTORE_CACHE_BYTES") {
        Some(text) => text.parse().map_err(|_| {
            UsageError(format!("DELTASTORE_CACHE_BYTES={text:?} is not a number of bytes"))
        })?,
        None => DEFAULT_BUDGET_BYTES,
    };
    let directory = find_cache_directory().filter(|_| budget_bytes > 0);
    Ok(directory.map(|directory| ContentCache::new(&directory, budget_bytes)))
}

pub fn attach_content_cache(client: Client) -> anyhow::Result<Client> {
    Ok(match create_content_cache()? {
        Some(cache) => client.with_content_cache(cache),
        None => client,
    })
}
