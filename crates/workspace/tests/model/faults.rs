//! Kills and I/O errors between any two actions of a command.

use std::io;
use std::path::Path;

use deltastore_client::{Error, Result};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// This many more actions take effect, and no later one does.
    KillAfter(u32),
    /// After this many more writes of working files, one fails.
    ErrorAfter(u32),
    Killed,
}

/// Shared by the files, the state and the connection of one user.
#[derive(Default)]
pub struct Injector(pub Mutex<Fault>);

impl Injector {
    /// Fails if the process is dead before this action.
    pub fn start_action(&self) -> Result<()> {
        let mut fault = self.0.lock();
        *fault = match *fault {
            Fault::KillAfter(count) => count.checked_sub(1).map_or(Fault::Killed, Fault::KillAfter),
            other => other,
        };
        if *fault == Fault::Killed { Err(create_error("killed")) } else { Ok(()) }
    }

    pub fn start_write(&self) -> Result<()> {
        self.start_action()?;
        let mut fault = self.0.lock();
        let Fault::ErrorAfter(count) = *fault else { return Ok(()) };
        *fault = count.checked_sub(1).map_or(Fault::None, Fault::ErrorAfter);
        if count == 0 { Err(create_error("injected error")) } else { Ok(()) }
    }
}

pub fn create_error(cause: &str) -> Error {
    Error::from_io(Path::new("memory"), io::Error::other(cause.to_owned()))
}
