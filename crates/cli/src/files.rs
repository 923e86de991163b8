//! The commands for single files.

mod blame;
mod check;
mod get;
mod graph;
pub mod pending_key;
mod put;
mod query;

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::workspace::store_paths::convert_separators;

#[derive(clap::Subcommand)]
pub enum FileCommand {
    /// Save a local file as a new version, and print its id
    Put(put::PutArguments),
    /// Read a version, checked by its hash
    Get(get::GetArguments),
    /// List the unmerged heads of a file
    Heads { path: String },
    /// Draw the history of a file, across renames and copies
    Log {
        path: String,
        /// Show only the newest versions
        #[arg(short = 'n', long)]
        limit: Option<std::num::NonZeroUsize>,
    },
    /// Show the change that introduced each line of a text, across renames and branches
    Blame(blame::BlameArguments),
    /// List files and their heads
    Ls(query::ListArguments),
    /// Show how each site stores the versions of a file
    Inspect { path: String },
    /// Make every site rebuild and check every version
    Verify { prefix: Option<String> },
}

pub fn run_command(command: FileCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    context.block_on(async {
        match command {
            FileCommand::Put(arguments) => put::put_file(arguments, context).await,
            FileCommand::Get(arguments) => get::get_file(arguments, context).await,
            FileCommand::Heads { path } => query::print_heads(&path, context).await,
            FileCommand::Log { path, limit } => {
                query::print_log(&path, limit.map(usize::from), context).await
            }
            FileCommand::Blame(arguments) => blame::print_blame(arguments, context).await,
            FileCommand::Ls(arguments) => query::print_listing(arguments, context).await,
            FileCommand::Inspect { path } => check::inspect_file(&path, context).await,
            FileCommand::Verify { prefix } => {
                check::verify_prefix(&prefix.unwrap_or_default(), context).await
            }
        }
    })
}

pub fn parse_path(text: &str) -> deltastore_model::Result<deltastore_model::FilePath> {
    deltastore_model::FilePath::parse(&convert_separators(text))
}
