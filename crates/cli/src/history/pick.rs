//! `undo` and `cherry-pick`.

use clap::{Args, ValueEnum};
use deltastore_client::ChangeSelector;
use deltastore_workspace::{PickPolicy, PickReport, commands};

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::write_line;
use crate::workspace::Session;

#[derive(Clone, Copy, ValueEnum)]
pub enum OnConflict {
    /// Write conflict markers into text, or else change nothing; exit with status 3
    Fail,
    /// Leave that file as it is
    Keep,
    /// Replace that file, and so drop its other edits
    Take,
}

impl From<OnConflict> for PickPolicy {
    fn from(on_conflict: OnConflict) -> Self {
        match on_conflict {
            OnConflict::Fail => Self::Report,
            OnConflict::Keep => Self::Keep,
            OnConflict::Take => Self::Take,
        }
    }
}

#[derive(Args)]
pub struct PickArguments {
    /// A change number, or at least 12 digits of a change id
    #[arg(value_name = "N")]
    change: ChangeSelector,
    /// What to do with a file that has other edits and does not merge
    #[arg(long, value_enum, default_value = "fail")]
    on_conflict: OnConflict,
}

fn summarize_report(report: &PickReport) -> &'static str {
    if !report.unmergeable.is_empty() {
        "Nothing was changed: these files have other edits and cannot be merged. Run the command \
         again with `--on-conflict keep` or `--on-conflict take`."
    } else if !report.conflicts.is_empty() {
        "Edit the lines between the conflict markers, and then run `deltastore save`."
    } else if !report.edit.failures.is_empty() {
        "The change is applied only in part."
    } else if report.edit.files.is_empty() {
        "No working file needed a change."
    } else {
        "Run `deltastore save` to save the result."
    }
}

/// Applies a change of `source`, or without one reverses a change of the workspace's own prefix.
/// `source` has the prefix, and whether to apply a merge.
pub fn run_pick(
    source: Option<(&str, bool)>,
    arguments: PickArguments,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let (mut session, change) = (Session::open(context)?, arguments.change);
    let policy = arguments.on_conflict.into();
    let report = session.run_online("apply", async |workspace, depot| match source {
        Some((source, is_forced)) => {
            commands::pick_change(workspace, depot, source, change, policy, is_forced).await
        }
        None => commands::undo_change(workspace, depot, change, policy).await,
    })?;
    let printer = &session.printer;
    let conflicts = [&report.conflicts[..], &report.unmergeable].concat();
    context.print(&report, |text| {
        printer.write_edit(text, &report.edit, usize::MAX);
        for path in &conflicts {
            write_line(text, &format!("conflict  {}", printer.format_path(path)));
        }
        write_line(text, summarize_report(&report));
    })?;
    Ok(printer.finish_edit(&report.edit, !conflicts.is_empty()))
}
