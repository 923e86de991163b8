//! The node's binary, and its replacement by the one that is installed.
//!
//! A restart replaces the process and keeps the clients' port open, so that their connections wait
//! in its backlog. `--check`, its output and `LISTENER_VARIABLE` pass from one release to the
//! next, so every later release must keep them.

use std::ffi::OsString;
use std::fs::File;
use std::net::TcpListener;
use std::process::Stdio;

use anyhow::{Context as _, ensure};
use deltastore_cluster::{NodeProcess, PROTOCOL_VERSION};
use deltastore_model::api::{Binary, NodeBinaries};
use deltastore_model::{ContentHash, ErrorCode, Result};
use futures::future::BoxFuture;
use tokio::process::Command;
use tokio::sync::{Notify, OnceCell};

/// Set if stdin is the listening socket for clients.
#[cfg(target_os = "linux")]
const LISTENER_VARIABLE: &str = "DELTASTORE_LISTENER_ON_STDIN";

/// Describes the binary of this process, also after its file has been replaced.
pub fn describe_running_binary() -> anyhow::Result<Binary> {
    let mut hasher = blake3::Hasher::new();
    (File::open("/proc/self/exe").and_then(|file| hasher.update_reader(file).map(drop)))
        .context("cannot read the running binary")?;
    let (release, hash) = (env!("CARGO_PKG_VERSION").into(), ContentHash(hasher.finalize().into()));
    Ok(Binary { release, peer_protocol: PROTOCOL_VERSION, hash })
}

/// Returns the program as the supervisor named it, which may be a link that has changed since.
fn get_command_line() -> (OsString, impl Iterator<Item = OsString>) {
    let mut arguments = std::env::args_os();
    (arguments.next().unwrap_or_default(), arguments)
}

async fn describe_installed_binary() -> anyhow::Result<Binary> {
    let (program, arguments) = get_command_line();
    let mut command = Command::new(&program);
    command.args(arguments).arg("--check").stdin(Stdio::null()).kill_on_drop(true);
    let output = command.output().await.with_context(|| format!("cannot run {program:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`node --check` of {program:?} failed with {}: {}",
        output.status,
        message.lines().take(8).collect::<Vec<_>>().join(" ")
    );
    serde_json::from_slice(&output.stdout).with_context(|| format!("{program:?} is no deltastore"))
}

fn convert_error(error: anyhow::Error) -> deltastore_model::Error {
    ErrorCode::InvalidRequest.with_message(format!("{error:#}"))
}

#[derive(Default)]
pub struct Process {
    running_binary: OnceCell<Binary>,
    restart_request: Notify,
}

impl Process {
    async fn get_running_binary(&self) -> anyhow::Result<&Binary> {
        let describe = || async { tokio::task::spawn_blocking(describe_running_binary).await? };
        self.running_binary.get_or_try_init(describe).await
    }

    pub async fn wait_for_restart_request(&self) {
        self.restart_request.notified().await;
    }
}

impl NodeProcess for Process {
    fn describe_binaries(&self) -> BoxFuture<'_, Result<NodeBinaries>> {
        Box::pin(async {
            let binaries = tokio::try_join!(self.get_running_binary(), describe_installed_binary());
            let (running, installed) = binaries.map_err(convert_error)?;
            Ok(NodeBinaries { running: running.clone(), installed })
        })
    }

    fn restart_into(&self, hash: ContentHash) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if self.get_running_binary().await.map_err(convert_error)?.hash != hash {
                self.restart_request.notify_one();
            }
            Ok(())
        })
    }
}

/// Returns the socket that `execute_installed_binary` has passed to this process.
#[cfg(target_os = "linux")]
pub fn take_inherited_listener() -> std::io::Result<Option<TcpListener>> {
    use std::os::fd::AsFd;
    if std::env::var_os(LISTENER_VARIABLE).is_none() {
        return Ok(None);
    }
    let listener = std::io::stdin().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    Ok(Some(listener.into()))
}

/// Replaces this process, and so returns only an error.
#[cfg(target_os = "linux")]
pub fn execute_installed_binary(listener: TcpListener) -> anyhow::Error {
    use std::os::fd::OwnedFd;
    use std::os::unix::process::CommandExt;
    let (program, arguments) = get_command_line();
    let mut command = std::process::Command::new(&program);
    command.args(arguments).env(LISTENER_VARIABLE, "1").stdin(OwnedFd::from(listener));
    anyhow::Error::new(command.exec()).context(format!("cannot execute {program:?}"))
}

#[cfg(not(target_os = "linux"))]
pub fn take_inherited_listener() -> std::io::Result<Option<TcpListener>> {
    Ok(None)
}

#[cfg(not(target_os = "linux"))]
pub fn execute_installed_binary(_: TcpListener) -> anyhow::Error {
    anyhow::anyhow!("only a node on Linux can restart itself")
}
