//! Events that tell a user what a long operation is doing or waiting for.

use std::sync::OnceLock;
use std::time::Duration;

/// A shorter wait is not reported.
pub(crate) const SILENT_WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub enum Activity<'a> {
    /// What the operation has been waiting for, as a noun phrase.
    Waiting(&'a str),
    /// This many more entries of local directories were read.
    Scanned(u64),
    /// This many more bytes of local files were hashed.
    Hashed(u64),
    /// This many more files of a listing were received.
    Listed(u64),
    /// The files of a save are encoded, and the buffers for that are free. The save now waits.
    Encoded,
}

static OBSERVER: OnceLock<fn(Activity)> = OnceLock::new();

/// Sends the activity of all clients and workspaces of this process to `observer`, from any thread.
/// Only the first call has an effect.
pub fn set_activity_observer(observer: fn(Activity)) {
    OBSERVER.get_or_init(|| observer);
}

impl Activity<'_> {
    pub fn notify_observer(self) {
        if let Some(observer) = OBSERVER.get() {
            observer(self);
        }
    }
}
