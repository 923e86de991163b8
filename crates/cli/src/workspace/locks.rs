//! `edit`, `lock`, `unlock` and `locks`, and what other commands print about locks.

use deltastore_workspace::{FileLock, LockNotices, LockReport, Workspace, find_root};
use serde_json::json;

use super::{Printer, Session, run_remote};
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{print_warning, write_line};

fn get_label(lock: &deltastore_client::Lock) -> &'static str {
    if lock.shared { "open" } else { "locked" }
}

pub fn list_locks(prefix: Option<String>, context: &Context) -> anyhow::Result<ExitStatus> {
    let directory = std::env::current_dir().ok().filter(|directory| find_root(directory).is_some());
    let client = context.create_client()?;
    let prefix = match (prefix, directory) {
        (None, Some(directory)) => {
            let (mut workspace, mut notices) = (Workspace::open(&directory)?, Default::default());
            context.block_on(workspace.settle_locks(&client, &mut notices));
            Printer::new(context, &workspace.convert_path(&directory, "".as_ref())?)
                .print_lock_warnings(&notices);
            workspace.get_prefix().into()
        }
        (prefix, _) => prefix.unwrap_or_default().replace(std::path::is_separator, "/"),
    };
    let locks = context.block_on(client.list_locks(&prefix, false))?;
    context.print(&json!({"locks": locks}), |text| {
        for lock in &locks {
            write_line(text, &format!("{:<9} {}  by {lock}", get_label(lock), lock.path));
        }
    })?;
    Ok(ExitStatus::Done)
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

impl Session<'_> {
    pub(super) fn print_locks(&self, report: &LockReport) -> anyhow::Result<ExitStatus> {
        let printer = &self.printer;
        self.context.print(report, |text| {
            printer.write_files(text, &report.sync.files, usize::MAX);
            printer.write_kept_files(text, &report.sync);
            let lists = [
                ("locked", &report.locked),
                ("open", &report.open),
                ("closed", &report.closed),
                ("outdated", &report.outdated),
            ];
            lists.iter().for_each(|(label, paths)| printer.write_labeled(text, label, paths));
            if !report.outdated.is_empty() {
                write_line(
                    text,
                    "Nothing was locked, because these files could not be brought up to date.",
                );
            }
            report.ended.iter().for_each(|file| printer.write_holder(text, "ended", file));
            printer.write_lock_notices(text, &report.sync.locks);
            if text.is_empty() {
                write_line(text, "No lock or mark has changed.");
            }
        })?;
        printer.print_lock_warnings(&report.sync.locks);
        Ok(printer.finish_command(&report.sync.failures, !report.outdated.is_empty()))
    }

    /// Only a lock needs a connection.
    pub(super) fn run_edit(
        &mut self,
        paths: &[String],
        closes: bool,
        is_local: bool,
    ) -> anyhow::Result<ExitStatus> {
        let client = self.context.create_client().ok().filter(|_| !is_local);
        let report = if closes {
            self.context.block_on(self.workspace.close_paths(client.as_ref(), paths))?
        } else if is_local || (client.is_none() && !self.workspace.has_lockable_files(paths)?) {
            LockReport { open: self.workspace.mark_files(paths, true)?, ..LockReport::default() }
        } else {
            run_remote(self.context, "edit", async |remote| {
                self.workspace.open_paths(remote, paths).await
            })?
        };
        self.print_locks(&report)
    }
}
