//! What every command shares: the output format, the runtime and the connection.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::Duration;

use deltastore_client::{Client, ClientOptions};
use serde::Serialize;
use tokio::runtime::Runtime;

use crate::login;

/// Enough to receive from a site's nodes in parallel; hashing and file I/O use blocking threads.
const WORKER_THREAD_COUNT_MAX: usize = 8;
/// On busy cores, each thread delays a short command. See `journal/decisions/command-threads.md`.
const SHORT_COMMAND_THREAD_COUNT: usize = 2;
/// The longest wait for the runtime's threads to exit, which only `terminate_process` needs.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(if cfg!(windows) { 2 } else { 0 });

pub struct Context {
    pub json: bool,
    thread_count_max: usize,
    runtime: OnceLock<Runtime>,
}

impl Context {
    pub fn new(json: bool) -> Self {
        Self { json, thread_count_max: WORKER_THREAD_COUNT_MAX, runtime: OnceLock::new() }
    }

    /// Like `new`, for a command that mostly ends within a second.
    pub fn for_short_command(json: bool) -> Self {
        Self { thread_count_max: SHORT_COMMAND_THREAD_COUNT, ..Self::new(json) }
    }

    /// Returns a client for the settings in the environment or of `deltastore login`.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        let client = self.create_client_without_forks()?;
        if let Ok(directory) = login::get_config_directory() {
            client.add_fork_directory(&directory.join("forks"));
        }
        Ok(client)
    }

    /// Like `create_client`, for a command that an operator runs at both halves of a split cluster.
    pub fn create_client_without_forks(&self) -> anyhow::Result<Client> {
        let layout_directory =
            dirs::cache_dir().map(|path| path.join("deltastore").join("layouts"));
        Ok(Client::new(ClientOptions { layout_directory, ..login::load_client_options()? })?)
    }

    /// Runs `future` to completion. The first call starts the runtime.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let runtime = self.runtime.get_or_init(|| {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            tokio::runtime::Builder::new_multi_thread()
                .worker_threads(core_count.min(self.thread_count_max))
                .enable_all()
                .build()
                .expect("the operating system refused to start the runtime's threads")
        });
        runtime.block_on(future)
    }

    /// Prints `document` with `--json`, and otherwise the text that `write_text` appends.
    pub fn print(
        &self,
        document: &impl Serialize,
        write_text: impl FnOnce(&mut String),
    ) -> anyhow::Result<()> {
        self.print_part(document, write_text).map(drop)
    }

    /// Like `print`, and returns whether stdout still has a reader.
    pub fn print_part(
        &self,
        document: &impl Serialize,
        write_text: impl FnOnce(&mut String),
    ) -> anyhow::Result<bool> {
        let (mut stdout, mut text) = (io::BufWriter::new(io::stdout().lock()), String::new());
        let mut result = Ok(());
        if self.json {
            // The document of a large clone would not fit in memory.
            result = serde_json::to_writer(&mut stdout, document).map_err(io::Error::from);
            text.push('\n');
        } else {
            write_text(&mut text);
        }
        match result.and_then(|()| stdout.write_all(text.as_bytes())).and_then(|()| stdout.flush())
        {
            // A reader such as `head` has all that it needs.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Stops the runtime, and cancels abandoned work such as a hedged request.
    pub fn shut_down(self) {
        if let Some(runtime) = self.runtime.into_inner() {
            runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        }
    }
}
