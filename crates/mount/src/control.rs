//! `mount --update`: an ioctl on the mount's directory. It needs no socket, so it also works from a
//! container, and the kernel tells the mount who sent it.

use std::fs::File;
use std::io;
use std::path::Path;

use deltastore_client::{Error, Result, Revision, describe_causes};
use deltastore_model::ErrorCode;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::mount_point::is_mount_point;
use crate::source::Target;

/// JSON, padded with zeros. An opcode has 14 bits for this size.
type Message = [u8; 16_000];
const UPDATE_OPCODE: Opcode = opcode::read_write::<Message>(0xd5, 1);
/// Keeps a reply within a `Message`, in which JSON takes up to six bytes for a character.
const ERROR_CHARACTER_COUNT_MAX: usize = 2500;

#[derive(Debug, Serialize, Deserialize)]
pub struct UpdateReport {
    pub revision: Revision,
    pub changed_file_count: usize,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Updated(UpdateReport),
    NeedsDecision(String),
    Failed(Option<ErrorCode>, String),
}

fn parse_message<T: DeserializeOwned>(message: &[u8]) -> Option<T> {
    serde_json::from_slice(message.split(|&byte| byte == 0).next()?).ok()
}

/// Returns the requested tree, or `None` for any other ioctl.
pub fn parse_request(opcode: u32, input: &[u8]) -> Option<Target> {
    (opcode as Opcode == UPDATE_OPCODE).then(|| parse_message(input))?
}

pub fn encode_reply(result: Result<UpdateReport>) -> Vec<u8> {
    let describe_error =
        |error: &Error| describe_causes(error).chars().take(ERROR_CHARACTER_COUNT_MAX).collect();
    let reply = match result {
        Ok(report) => Reply::Updated(report),
        Err(error @ Error::NeedsDecision(_)) => Reply::NeedsDecision(describe_error(&error)),
        Err(error) => Reply::Failed(error.get_code(), describe_error(&error)),
    };
    let mut message = serde_json::to_vec(&reply).expect("a reply has no map");
    message.push(0);
    message
}

/// Moves the mount at `directory` to `target`. It blocks until programs
/// see the new tree. The mount uses its own connection and token.
pub fn update_mount(directory: &Path, target: Target) -> Result<UpdateReport> {
    let convert_error = |error| Error::from_io(directory, error);
    if !is_mount_point(&directory.canonicalize().map_err(convert_error)?).map_err(convert_error)? {
        return Err(Error::Workspace(format!(
            "directory={directory:?} is not the top of a deltastore mount"
        )));
    }
    let mut message: Message = [0; _];
    serde_json::to_writer(&mut message[..], &target)
        .map_err(|_| Error::InvalidOptions("the tag's name is too long".into()))?;
    let file = File::open(directory).map_err(convert_error)?;
    // SAFETY: the opcode holds the size of `message`, and FUSE copies at most that size each way.
    unsafe { ioctl(&file, Updater::<UPDATE_OPCODE, Message>::new(&mut message)) }
        .map_err(|errno| convert_error(io::Error::from(errno)))?;
    match parse_message(&message) {
        Some(Reply::Updated(report)) => Ok(report),
        Some(Reply::NeedsDecision(message)) => Err(Error::NeedsDecision(message)),
        Some(Reply::Failed(Some(code), message)) => Err(code.with_message(message).into()),
        Some(Reply::Failed(None, message)) => Err(Error::Workspace(message)),
        None => Err(Error::InvalidReply("the mount's reply is malformed".into())),
    }
}
