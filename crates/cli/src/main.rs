//! The `deltastore` command.

mod activity;
#[cfg(target_os = "linux")]
mod allocator;
mod content_cache;
mod context;
mod exit_status;
mod files;
mod history;
mod login;
#[cfg(target_os = "linux")]
mod mount;
mod operator;
mod output;
mod proxy;
mod trace;
mod workspace;

use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser, Subcommand};

use crate::context::Context;
use crate::exit_status::ExitStatus;

const AFTER_HELP: &str = "\
Connection: run `deltastore login`, or set DELTASTORE_URL and DELTASTORE_TOKEN.
Exit status: 0 done, 1 failed, 2 usage, 3 unmerged heads need a decision, 4 outcome unknown (run \
it again).";

/// The commands that discard data or access, which are never suggested for an unknown command.
const DESTRUCTIVE_COMMANDS: [&str; 6] = ["purge", "revert", "rm", "remove", "revoke", "mark-lost"];

#[derive(Parser)]
#[command(name = "deltastore", version, about, after_help = AFTER_HELP)]
struct Arguments {
    /// Print one JSON document instead of text
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Workspace(workspace::Command),
    #[command(flatten)]
    History(history::Command),
    /// Show a tree as a read-only directory that fetches files on use, until SIGINT or SIGTERM
    #[cfg(target_os = "linux")]
    Mount(mount::MountArguments),
    /// Serve a site's API from a local cache, for a build farm or a remote office
    Proxy(proxy::ProxyArguments),
    /// Check a token and store it with the URLs of your site
    Login(login::LoginArguments),
    #[command(flatten)]
    Operator(operator::Command),
    #[command(flatten)]
    File(files::FileCommand),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        Command::Workspace(command) => {
            let _phase = trace::start_trace();
            workspace::run_command(command, context)
        }
        Command::History(command) => history::run_command(command, context),
        #[cfg(target_os = "linux")]
        Command::Mount(arguments) => mount::run_mount(arguments, context),
        Command::Proxy(arguments) => proxy::run_proxy(arguments, context),
        Command::Login(arguments) => login::run_login(arguments, context),
        Command::Operator(command) => operator::run_command(command, context),
        Command::File(command) => files::run_command(command, context),
        Command::Completions { shell } => print_completions(shell, context),
    }
}

fn print_completions(shell: clap_complete::Shell, context: &Context) -> anyhow::Result<ExitStatus> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "deltastore", &mut script);
    let script = String::from_utf8(script)?;
    context.print(&serde_json::json!({"script": script}), |text| text.push_str(&script))?;
    Ok(ExitStatus::Done)
}

/// Exits without `ExitProcess`, which stops the other threads wherever they are and then runs
/// library code that may need their locks.
///
/// Every other thread must be joined or idle: Wine can crash while it terminates a thread that is
/// starting or exiting.
#[cfg(windows)]
fn terminate_process(status: ExitStatus) {
    use windows_sys::Win32::System::Threading::{GetCurrentProcess, TerminateProcess};
    let _ = std::io::Write::flush(&mut std::io::stdout());
    // SAFETY: the handle of the current process is always valid.
    unsafe { TerminateProcess(GetCurrentProcess(), status as u32) };
}

fn remove_destructive_suggestions(mut error: clap::Error) -> clap::Error {
    if let Some(ContextValue::Strings(mut names)) = error.remove(ContextKind::SuggestedSubcommand) {
        names.retain(|name| !DESTRUCTIVE_COMMANDS.contains(&name.as_str()));
        if !names.is_empty() {
            error.insert(ContextKind::SuggestedSubcommand, ContextValue::Strings(names));
        }
    }
    error
}

fn main() -> ExitCode {
    deltastore_scheduler::shorten_time_slice();
    let arguments =
        Arguments::try_parse().unwrap_or_else(|error| remove_destructive_suggestions(error).exit());
    // Unlike a lazy start of the pool, this returns only after all of its threads have started.
    #[cfg(windows)]
    let _ = rayon::ThreadPoolBuilder::new().build_global();
    match arguments.command {
        // A service has a log, and no progress.
        #[cfg(target_os = "linux")]
        Command::Mount(_) => {}
        Command::Proxy(_) => {}
        _ => deltastore_client::set_activity_observer(activity::report_activity),
    }
    let context = match &arguments.command {
        Command::Workspace(workspace::Command::Clone(_) | workspace::Command::Import(_)) => {
            Context::new(arguments.json)
        }
        Command::Workspace(_) => Context::for_short_command(arguments.json),
        _ => Context::new(arguments.json),
    };
    let status = run_command(arguments.command, &context)
        .unwrap_or_else(|error| exit_status::report_error(&error, context.json));
    context.shut_down();
    #[cfg(windows)]
    terminate_process(status);
    ExitCode::from(status as u8)
}
