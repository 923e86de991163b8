//! `deltastore node`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use deltastore_server::{NodeConfig, check_node_files, describe_running_binary};
use tracing_subscriber::EnvFilter;

use super::membership::{NodeCommand, run_node_command};
use crate::context::Context;
use crate::exit_status::UsageError;

/// The environment variable that selects log levels, such as `warn` or `deltastore_server=debug`.
pub const LOG_VARIABLE: &str = "DELTASTORE_LOG";

#[derive(clap::Args)]
pub struct NodeArguments {
    /// Run the node that this file describes, until SIGINT or SIGTERM; --json logs JSON lines
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Only check the configuration, layout, secret and certificates, and describe this binary as JSON
    #[arg(long, requires = "config")]
    check: bool,
    #[command(subcommand)]
    command: Option<NodeCommand>,
}

pub fn start_logging(as_json: bool, default_directives: &str) -> anyhow::Result<()> {
    let directives = std::env::var(LOG_VARIABLE).unwrap_or_else(|_| default_directives.into());
    let filter = EnvFilter::try_new(&directives)
        .with_context(|| format!("{LOG_VARIABLE}={directives:?} is invalid"))?;
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // Reporting a closed stderr to stderr would panic, and so stop the node.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal());
    if as_json {
        subscriber.json().flatten_event(true).init();
    } else {
        subscriber.init();
    }
    Ok(())
}

fn run_node(config_path: &Path, context: &Context) -> anyhow::Result<()> {
    let config = NodeConfig::load(config_path)?;
    start_logging(context.json, "info")?;
    deltastore_server::run_node(config, config_path)
}

fn check_config(config_path: &Path) -> anyhow::Result<()> {
    check_node_files(&NodeConfig::load(config_path)?)?;
    println!("{}", serde_json::to_string(&describe_running_binary()?)?);
    Ok(())
}

pub fn run_command(arguments: NodeArguments, context: &Context) -> anyhow::Result<()> {
    match (arguments.config, arguments.command) {
        (Some(path), None) if arguments.check => check_config(&path),
        (Some(path), None) => run_node(&path, context),
        (None, Some(command)) => run_node_command(command, context),
        _ => {
            Err(UsageError("`node` takes one of `--config FILE`, `add` and `remove`".into()).into())
        }
    }
}
