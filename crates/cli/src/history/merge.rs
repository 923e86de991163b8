//! `merge`, and the decisions on its conflicts.

use clap::{Args, ValueEnum};
use deltastore_model::fold_path;
use deltastore_workspace::{MergeReport, PickPolicy, Selection, commands};

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::write_line;
use crate::workspace::{LISTED_FILE_COUNT_MAX, Session};

#[derive(Clone, Copy, ValueEnum)]
enum OnConflict {
    /// Write conflict markers into text, leave other files to `resolve`, and exit with status 3
    Fail,
    /// Leave that file as it is
    Keep,
    /// Replace that file with the source's
    Take,
}

#[derive(Args)]
pub struct MergeArguments {
    /// The prefix of the other branch, such as game/main
    #[arg(required_unless_present = "abort")]
    source: Option<String>,
    /// Only list what would change, with the same exit status
    #[arg(long)]
    dry_run: bool,
    /// What to do with a file that both branches have changed and that does not merge
    #[arg(long, value_enum, default_value = "fail")]
    on_conflict: OnConflict,
    /// Revert the files of the unsaved merge, with any later edits of them
    #[arg(long, conflicts_with_all = ["source", "dry_run", "on_conflict"])]
    abort: bool,
}

fn print_report(
    session: &Session,
    report: &MergeReport,
    is_dry_run: bool,
) -> anyhow::Result<ExitStatus> {
    let (printer, has_conflicts) = (&session.printer, !report.summary.conflicts.is_empty());
    session.context.print(report, |text| {
        let count_max = if is_dry_run { usize::MAX } else { LISTED_FILE_COUNT_MAX };
        printer.write_edit(text, &report.edit, count_max);
        if report.is_up_to_date {
            write_line(text, &format!("This branch has all changes of {}.", report.summary.source));
        } else if is_dry_run {
            printer.write_merge_conflicts(text, &report.summary);
            write_line(text, "Nothing was changed, because of --dry-run.");
        } else {
            printer.write_merge(text, &report.summary);
        }
    })?;
    Ok(printer.finish_edit(&report.edit, has_conflicts))
}

pub fn run_merge(arguments: MergeArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let mut session = Session::open(context)?;
    let Some(source) = &arguments.source else {
        let report = session.run_online("revert", async |workspace, depot| {
            commands::abort_merge(workspace, depot).await
        })?;
        return session.printer.print_sync(&report, Default::default());
    };
    let policy = match arguments.on_conflict {
        OnConflict::Fail => PickPolicy::Defer,
        OnConflict::Keep => PickPolicy::Keep,
        OnConflict::Take => PickPolicy::Take,
    };
    let report = session.run_online("merge", async |workspace, depot| {
        commands::merge_branch(workspace, depot, source, policy, arguments.dry_run).await
    })?;
    print_report(&session, &report, arguments.dry_run)
}

/// Runs `resolve`, if `path` has conflicts of a merge of branches.
pub fn resolve_merge(
    session: &mut Session,
    path: &str,
    options: &commands::ResolveOptions,
) -> anyhow::Result<Option<ExitStatus>> {
    let selection = Selection::new(&[path]);
    let report = session.run_online("resolve", async |workspace, depot| {
        commands::resolve_merged_files(workspace, depot, &selection, options).await
    })?;
    let Some(report) = report else { return Ok(None) };
    // The conflicts of other files do not make this command fail.
    print_report(session, &report, false)?;
    let mut keys = report.summary.conflicts.iter().map(|conflict| fold_path(&conflict.path));
    Ok(Some(match keys.any(|key| selection.contains(&key)) {
        _ if !report.edit.failures.is_empty() => ExitStatus::Failed,
        true => ExitStatus::UnmergedHeads,
        false => ExitStatus::Done,
    }))
}
