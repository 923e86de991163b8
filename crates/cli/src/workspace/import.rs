//! `import git`.

use std::path::PathBuf;

use clap::Subcommand;
use deltastore_git_import::{ImportOptions, ImportReport, import_git};

use super::print::Printer;
use super::run_with_bars;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{ProgressBar, format_count, write_line};

#[derive(Subcommand)]
pub enum ImportCommand {
    /// Import every version of every file, with authors and times; run it again to continue
    Git {
        /// The root of a working tree, a bare repository, or a URL that `git clone` accepts
        #[arg(value_name = "REPO")]
        repository: PathBuf,
        prefix: String,
        /// The commit to import with its ancestors
        #[arg(long, default_value = "HEAD")]
        revision: String,
        /// Also tag this commit as PREFIX/REVISION; git's tags of imported commits need no option
        #[arg(long = "tag", value_name = "REVISION")]
        tagged_revisions: Vec<String>,
        /// Also import this git branch, as a branch at DESTINATION [default: PREFIX-NAME]
        #[arg(long = "branch", value_name = "NAME[=DESTINATION]")]
        branches: Vec<String>,
        /// Import although the depot was read with --at; earlier commits then appear after that time
        #[arg(long = "accept-later-times")]
        accepts_later_times: bool,
    },
}

/// Returns the revision and its prefix.
fn parse_branch(argument: &str, main_prefix: &str) -> (String, String) {
    let default = format!("{}-{}", main_prefix.trim_end_matches('/'), argument.replace('/', "-"));
    let (revision, prefix) = argument.split_once('=').unwrap_or((argument, &default));
    (revision.into(), prefix.into())
}

fn write_report(text: &mut String, report: &ImportReport) {
    let commits = format_count(report.commit_count, "commit");
    let versions = format_count(report.version_count, "new version");
    let (tags, existing) = (format_count(report.tags.len(), "tag"), report.existing_version_count);
    write_line(text, &format!("Imported {commits}: {versions}, {existing} existing, {tags}."));
    for (revision, prefix) in &report.branches {
        write_line(text, &format!("branch    {revision}  (at {prefix})"));
    }
    if !report.other_branches.is_empty() {
        let names = report.other_branches.join(", ");
        write_line(text, &format!("Other branches, which `--branch NAME` imports: {names}"));
    }
    for warning in &report.warnings {
        write_line(text, &format!("warning   {}  ({})", warning.path, warning.message));
    }
    for path in &report.conflicts {
        write_line(
            text,
            &format!(
                "conflict  {path}  (it has a head, or a file below it, from outside the import)"
            ),
        );
    }
}

pub fn run_import(command: ImportCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    let ImportCommand::Git {
        repository,
        prefix,
        revision,
        tagged_revisions,
        branches,
        accepts_later_times,
    } = command;
    let branches = branches.iter().map(|argument| parse_branch(argument, &prefix)).collect();
    let options = ImportOptions { revision, tagged_revisions, branches, accepts_later_times };
    let create_bar = |commit_count| ProgressBar::for_count("commits", commit_count);
    let report = run_with_bars(context, create_bar, async |remote| {
        import_git(remote, &repository, &prefix, &options).await
    })?;
    context.print(&report, |text| write_report(text, &report))?;
    Ok(Printer::new(context, "").finish_command(&report.failures, !report.conflicts.is_empty()))
}
