//! `branch create` and `branch list`.

use clap::{Args, Subcommand};
use deltastore_client::{
    Branch, BranchOptions, BranchReport, ChangeSelector, Revision, normalize_prefix,
};
use serde_json::json;

use super::HeadChoice;
use crate::context::Context;
use crate::output::{TIME_FORMAT, format_count, write_line};

#[derive(Subcommand)]
pub enum BranchCommand {
    /// Start another prefix with the files of a tree, without storing them again
    Create(CreateArguments),
    /// List the branches within depots, with their sources
    List {
        /// List only the branches in this depot or directory, or the one that contains it
        prefix: Option<String>,
    },
}

#[derive(Args)]
pub struct CreateArguments {
    /// A depot or a directory in one, such as game/main
    source: String,
    /// A prefix that has never had a file, such as game/release-1
    destination: String,
    /// Take the tree at this change number or id instead of the present one
    #[arg(long, value_name = "N", conflicts_with = "tag")]
    change: Option<ChangeSelector>,
    /// Take the versions of this tag instead
    #[arg(long, value_name = "NAME")]
    tag: Option<String>,
    /// What to do with a file whose heads differ
    #[arg(long, value_enum, default_value = "fail")]
    on_conflict: HeadChoice,
    /// The message of the change; by default it names the source
    #[arg(short, long)]
    message: Option<String>,
}

fn describe_report(report: &BranchReport, text: &mut String) {
    let BranchReport { source, destination, revision, copied_count, .. } = report;
    let line = match report.change {
        Some(number) if report.is_new => {
            format!("Created {destination} from {source} at {revision}, as change {number}.")
        }
        Some(number) => format!(
            "{destination} exists already: change {number} created it from {source} at {revision}."
        ),
        None => format!(
            "{destination} has the {} of {source} at {revision}; this run copied {copied_count}.",
            format_count(report.file_count.unwrap_or(0), "file")
        ),
    };
    write_line(text, &line);
    for path in &report.purged_paths {
        write_line(text, &format!("{path} is left out, because its version is purged."));
    }
}

fn list_branches(prefix: Option<&str>, context: &Context) -> anyhow::Result<()> {
    let prefix = prefix.map(normalize_prefix).transpose()?.unwrap_or_default();
    let branches = context.block_on(context.create_client()?.list_branches(&prefix))?;
    context.print(&json!({"branches": branches}), |text| {
        for Branch { destination, source, source_number, number, time, author, .. } in &branches {
            let time = time.strftime(TIME_FORMAT);
            let origin = format!("from {source} at change {source_number}");
            write_line(text, &format!("{destination}  {origin}  {number}  {time}  {author}"));
        }
    })
}

fn create_branch(arguments: CreateArguments, context: &Context) -> anyhow::Result<()> {
    let CreateArguments { source, destination, change, tag, on_conflict, message } = arguments;
    let (client, source) = (context.create_client()?, normalize_prefix(&source)?);
    let position = change.map(|change| context.block_on(client.get_position(&source, change)));
    let number = position.transpose()?.map(|position| Revision::Number(position.number));
    let options = BranchOptions {
        revision: number.or(tag.map(Revision::Tag)),
        takes_newest: on_conflict == HeadChoice::Newest,
        message,
    };
    let report = context.block_on(client.create_branch(&source, &destination, &options))?;
    context.print(&report, |text| describe_report(&report, text))
}

pub fn run_branch(command: BranchCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        BranchCommand::Create(arguments) => create_branch(arguments, context),
        BranchCommand::List { prefix } => list_branches(prefix.as_deref(), context),
    }
}
