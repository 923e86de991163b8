//! `branch create`.

use clap::Subcommand;
use deltastore_client::{BranchOptions, BranchReport, ChangeSelector, Revision, normalize_prefix};

use super::HeadChoice;
use crate::context::Context;
use crate::output::{format_count, write_line};

#[derive(Subcommand)]
pub enum BranchCommand {
    /// Copy a tree to another prefix without storing content; run it again to continue
    Create {
        /// A depot or a directory in one, such as game/main
        source: String,
        /// A prefix that has never had a file, such as game/release-1
        destination: String,
        /// Copy the tree at this change number or id instead of the present one
        #[arg(long, value_name = "N", conflicts_with = "tag")]
        change: Option<ChangeSelector>,
        /// Copy the versions of this tag instead
        #[arg(long, value_name = "NAME")]
        tag: Option<String>,
        /// What to do with a file whose heads differ
        #[arg(long, value_enum, default_value = "fail")]
        on_conflict: HeadChoice,
    },
}

pub fn run_branch(command: BranchCommand, context: &Context) -> anyhow::Result<()> {
    let BranchCommand::Create { source, destination, change, tag, on_conflict } = command;
    let (client, source) = (context.create_client()?, normalize_prefix(&source)?);
    let position = change.map(|change| context.block_on(client.get_position(&source, change)));
    let number = position.transpose()?.map(|position| Revision::Number(position.number));
    let options = BranchOptions {
        revision: number.or(tag.map(Revision::Tag)),
        takes_newest: on_conflict == HeadChoice::Newest,
    };
    let report = context.block_on(client.create_branch(&source, &destination, &options))?;
    context.print(&report, |text| {
        let BranchReport { source, destination, revision, copied_count, .. } = &report;
        let files = format_count(report.file_count, "file");
        write_line(text, &format!("{destination} has the {files} of {source} at {revision}; this run copied {copied_count}."));
        for path in &report.purged_paths {
            write_line(text, &format!("{path} is left out, because its version is purged."));
        }
    })
}
