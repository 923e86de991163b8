//! `edit`, `lock`, `unlock` and `locks`, and what other commands print about locks.

use std::path::PathBuf;

use deltastore_client::{Lock, normalize_prefix};
use deltastore_model::fold_path;
use deltastore_workspace::{FileLock, LockNotices, LockReport, Rename, commands};
use serde_json::json;

use super::store_paths::{
    check_matched, convert_separators, find_workspace_directory, locate_path,
};
use super::{Printer, Session};
use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::login::has_cluster;
use crate::output::{print_warning, write_line};

fn get_label(lock: &Lock) -> &'static str {
    if lock.shared { "open" } else { "locked" }
}

fn print_list(
    context: &Context,
    locks: &[Lock],
    get_label: fn(&Lock) -> &'static str,
) -> anyhow::Result<ExitStatus> {
    context.print(&json!({"locks": locks}), |text| {
        for lock in locks {
            write_line(text, &format!("{:<9} {}  by {lock}", get_label(lock), lock.path));
        }
    })?;
    Ok(ExitStatus::Done)
}

pub fn list_locks(path: Option<String>, context: &Context) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let prefix = match &path {
        Some(path) => context.block_on(locate_path(path, &client))?,
        None if find_workspace_directory().is_some() => {
            let (mut session, mut notices) =
                (Session::open_for_reading(context)?, Default::default());
            session.run_online("locks", async |workspace, depot| {
                commands::settle_locks(workspace, depot, &mut notices).await;
                Ok(())
            })?;
            session.printer.print_lock_warnings(&notices);
            session.workspace.get_prefix().into()
        }
        None => String::new(),
    };
    let locks = context.block_on(client.list_locks(&prefix, false))?;
    if locks.is_empty() && path.is_some() {
        context.block_on(check_matched(&client, &prefix))?;
    }
    print_list(context, &locks, get_label)
}

/// Ends the locks at or below the store's `paths`, without a workspace.
fn break_locks(paths: &[PathBuf], context: &Context) -> anyhow::Result<ExitStatus> {
    let (client, mut locks) = (context.create_client()?, Vec::new());
    for path in paths {
        let text = convert_separators(&path.to_string_lossy());
        let directory = normalize_prefix(&text)?;
        let prefix = if text.contains('/') { directory.trim_end_matches('/') } else { &directory };
        let mut listed = context.block_on(client.list_locks(prefix, false))?;
        listed.retain(|lock| {
            format!("{}/", lock.path.get_folded()).starts_with(&fold_path(&directory))
        });
        if listed.is_empty() {
            context.block_on(check_matched(&client, prefix))?;
        }
        locks.extend(listed);
    }
    context.block_on(commands::end_locks_anywhere(&client, &locks))?;
    print_list(context, &locks, |_| "ended")
}

pub fn run_unlock(
    paths: &[PathBuf],
    is_forced: bool,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    if find_workspace_directory().is_none() {
        let message = "outside a workspace, `unlock` takes paths of the store and needs --force";
        anyhow::ensure!(is_forced, UsageError(message.into()));
        return break_locks(paths, context);
    }
    let mut session = Session::open(context)?;
    let paths = session.convert_paths(paths)?;
    let report = session.run_online("unlock", async |workspace, depot| {
        commands::unlock_paths(workspace, depot, &paths, is_forced).await
    })?;
    print_locks(&session, &report, true)
}

impl Printer<'_> {
    pub(super) fn write_labeled(&self, text: &mut String, label: &str, paths: &[String]) {
        paths
            .iter()
            .for_each(|path| write_line(text, &format!("{label:<9} {}", self.format_path(path))));
    }

    fn write_holder(&self, text: &mut String, label: &str, FileLock { path, lock }: &FileLock) {
        write_line(
            text,
            &format!("{label:<9} {}  {} by {lock}", self.format_path(path), get_label(lock)),
        );
    }

    pub(super) fn write_lock_notices(&self, text: &mut String, notices: &LockNotices) {
        self.write_labeled(text, "locked", &notices.acquired);
        self.write_labeled(text, "unlocked", &notices.released);
        notices.others.iter().for_each(|file| self.write_holder(text, "elsewhere", file));
    }

    pub(super) fn print_lock_warnings(&self, notices: &LockNotices) {
        for FileLock { path, lock } in &notices.broken {
            let (path, user) =
                (self.format_path(path), lock.broken_by.as_deref().unwrap_or_default());
            print_warning(&format!(
                "{user} broke your lock on {path}, so others may have changed it"
            ));
        }
        notices.warnings.iter().for_each(|warning| print_warning(warning));
    }
}

pub fn print_locks(
    session: &Session,
    report: &LockReport,
    accepts_update: bool,
) -> anyhow::Result<ExitStatus> {
    let printer = &session.printer;
    session.context.print(report, |text| {
        printer.write_first_files(text, report.sync.files.iterate_resident(), report.sync.files.len());
        printer.write_kept_files(text, &report.sync);
        for (label, paths) in [("locked", &report.locked), ("open", &report.open), ("closed", &report.closed)] {
            printer.write_labeled(text, label, paths);
        }
        for Rename { path, new_path } in &report.moved {
            let [path, new_path] = [path, new_path].map(|path| printer.format_path(path));
            write_line(text, &format!("moved     {path}  is now {new_path}"));
        }
        let explanation = match report.moved.is_empty() {
            true => "Nothing was locked, because it was deleted or cannot be brought up to date; see `deltastore sync`.",
            false => "Nothing was locked. Run `deltastore sync`, and use the new path.",
        };
        printer.write_paths(text, "outdated", &report.outdated, explanation);
        printer.write_updated(text, &report.updated);
        report.ended.iter().for_each(|file| printer.write_holder(text, "ended", file));
        printer.write_lock_notices(text, &report.sync.locks);
        if text.is_empty() {
            write_line(text, "No lock or mark has changed.");
        }
    })?;
    printer.print_lock_warnings(&report.sync.locks);
    let needs_decision = !(report.outdated.is_empty()
        && (accepts_update || report.updated.is_empty()))
        || report.sync.locks.others.iter().any(|file| !file.lock.shared);
    Ok(printer.finish_command(&report.sync.failures, needs_decision))
}

/// Only a lock needs a connection.
pub fn run_edit(
    session: &mut Session,
    paths: &[String],
    closes: bool,
    is_local: bool,
) -> anyhow::Result<LockReport> {
    if closes {
        return session.run_anywhere(false, async |workspace, depot| {
            commands::close_paths(workspace, depot, paths).await
        });
    }
    if is_local || (!has_cluster()? && !commands::has_lockable_files(&session.workspace, paths)?) {
        return Ok(LockReport {
            open: commands::mark_files(&mut session.workspace, paths)?,
            ..LockReport::default()
        });
    }
    session.run_online("edit", async |workspace, depot| {
        commands::open_paths(workspace, depot, paths).await
    })
}
