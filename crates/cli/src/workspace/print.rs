//! The output and the exit status of the workspace commands.

use std::io::Write;

use deltastore_workspace::{
    ChangeKind, Conflict, ConflictPolicy, DIRECTORY_MARKER, Difference, DifferenceKind, EditReport,
    Failure, FileChange, LateWrite, SaveReport, StatusReport, SyncReport, WorkspaceNumber,
    quote_argument,
};

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{SHORT_ID_DIGITS, TIME_FORMAT, format_count, print_warning, write_line};

/// The files that `save` and `sync` list as text. `--json` lists all.
pub const LISTED_FILE_COUNT_MAX: usize = 50;

/// Returns `path` as one argument of a shell command.
fn quote_path(path: &str) -> String {
    quote_argument(&format!("{}{path}", if path.starts_with('-') { "./" } else { "" }))
}

/// Returns the label and the explanation of `kind`.
fn describe_difference(kind: DifferenceKind) -> (&'static str, &'static str) {
    match kind {
        DifferenceKind::Modified => ("modified", "Unsaved edits are kept; --exact discards them."),
        DifferenceKind::Missing => ("missing", "Unsaved deletions are kept; --exact undoes them."),
        DifferenceKind::Untracked => {
            ("untracked", "List new files in .deltastoreignore, or remove them with --exact.")
        }
        DifferenceKind::Ignored => (
            "ignored",
            "It was ignored, and this tree does not ignore it or has that path. Move it away, or discard it with `--exact --force`.",
        ),
        DifferenceKind::Blocked => {
            ("blocked", "An unsaved file or directory is in its way; save or move that.")
        }
        DifferenceKind::Busy => {
            ("busy", "A program has it open for writing; close it and sync again.")
        }
        DifferenceKind::Ahead => {
            ("ahead", "Your version has not reached this site, so it is kept.")
        }
        DifferenceKind::Lost => (
            "lost",
            "No site has your version any more. Save it again; if `deltastore status` does not list it, first repeat its deletion or change of case.",
        ),
        DifferenceKind::Unreadable => (
            "hidden",
            "The token may not read it, so it is not updated. To forget it, move it out of the workspace: after a restore it may be the last copy.",
        ),
        DifferenceKind::OutsideTag => {
            ("untagged", "The tag covers only another directory, so this is left alone.")
        }
    }
}

fn write_number(text: &mut String, WorkspaceNumber { number, has_later_changes }: WorkspaceNumber) {
    if let Some(number) = number.filter(|number| *number > 0) {
        let rest = if has_later_changes { ", plus later changes" } else { "" };
        write_line(text, &format!("The workspace is at change {number}{rest}."));
    }
}

fn print_sync_warnings(report: &SyncReport) {
    let warnings = [
        (
            report.is_cluster_restored,
            "the depot's log has changed, as after a restore from a backup",
        ),
        (
            report.needs_includes(),
            "the token's rights hide a part of this tree; name the readable directories with --include",
        ),
        (
            report.is_empty,
            "there are no files under this prefix; `deltastore ls` lists what exists",
        ),
        (
            report.is_tag_partial,
            "the tag is partial: it lacks some of these directories; name its own with --include",
        ),
        (report.is_tag_ambiguous, "an earlier release stored other trees under this tag name too"),
    ];
    warnings.iter().filter(|(applies, _)| *applies).for_each(|(_, message)| print_warning(message));
    if let Some(path) =
        report.denied_paths.first().filter(|_| report.is_partial && report.pin.is_some())
    {
        let count = format_count(report.denied_paths.len(), "path");
        print_warning(&format!("the access rules hide {count} of this tree, such as {path:?}"));
    }
    for path in &report.unmatched_includes {
        print_warning(&format!("the included path={path:?} has no files"));
    }
}

pub struct Printer<'a> {
    context: &'a Context,
    /// The segments of the current directory within the workspace.
    directory: Vec<String>,
}

impl<'a> Printer<'a> {
    pub fn new(context: &'a Context, directory: &str) -> Self {
        Self { context, directory: directory.split_terminator('/').map(Into::into).collect() }
    }

    /// Returns `path` relative to the current directory.
    pub fn format_path(&self, path: &str) -> String {
        let pairs = self.directory.iter().zip(path.split('/'));
        let shared_count = pairs.take_while(|(own, other)| own == other).count();
        let rest = path.splitn(shared_count + 1, '/').last().unwrap_or(path);
        let path = "../".repeat(self.directory.len() - shared_count) + rest;
        match path.strip_suffix(DIRECTORY_MARKER) {
            Some("") => "./".into(),
            Some(directory) if directory.ends_with('/') => directory.into(),
            _ => path,
        }
    }

    pub fn write_files(&self, text: &mut String, files: &[FileChange], count_max: usize) {
        self.write_first_files(text, files.iter().take(count_max), files.len());
    }

    /// Writes `files`, which are the first of `total_count`.
    pub(super) fn write_first_files<'f>(
        &self,
        text: &mut String,
        files: impl Iterator<Item = &'f FileChange>,
        total_count: usize,
    ) {
        let mut remaining_count = total_count;
        for file in files {
            remaining_count -= 1;
            let kind = match file.kind {
                ChangeKind::Added => "added",
                ChangeKind::Modified => "modified",
                ChangeKind::Deleted => "deleted",
            };
            let id = file.id.map(|id| format!("{id:.SHORT_ID_DIGITS$}  ")).unwrap_or_default();
            let source = file.copied_from.as_ref().map(|path| format!("  (from {path})"));
            let (path, source) = (self.format_path(&file.path), source.unwrap_or_default());
            write_line(text, &format!("{kind:<9} {id}{path}{source}"));
        }
        if remaining_count > 0 {
            write_line(text, &format!("... and {remaining_count} more"));
        }
    }

    /// Writes `title`, who saved each head of `file`, and `remedy`, where PATH stands for the file.
    fn write_heads(&self, text: &mut String, file: &Conflict, title: &str, remedy: &str) {
        let path = self.format_path(&file.path);
        write_line(text, &format!("{title:<9} {path}"));
        for head in &file.heads {
            let action = if head.deleted { "deleted" } else { "saved" };
            let owner = if head.is_parent { " (yours)" } else { "" };
            let (id, author, site) = (head.id, &head.author, &head.site);
            let (time, subject) = (head.time.strftime(TIME_FORMAT), head.message.lines().next());
            let origin = format!("{action} by {author} at site {site} on {time}{owner}");
            write_line(
                text,
                &format!("  {id:.SHORT_ID_DIGITS$}  {origin}  {}", subject.unwrap_or("")),
            );
        }
        let argument = quote_path(&path);
        let remedy = match (&file.nested_paths[..], &file.moved_to) {
_ if file.is_pinned => "The file is pinned. Add `--on-conflict newest` to write the newest head, or `--exact` to drop an edit; `deltastore sync` returns to the heads.".into(),
            ([first, ..], _) => format!(
                "It is also a directory with {}, such as {}. Run `deltastore resolve {argument}` to \
                 keep what the working tree has and delete the other.",
                format_count(file.nested_paths.len(), "file"),
                self.format_path(first)
            ),
            ([], Some(new_path)) => format!(
                "It was moved. Run `deltastore resolve {argument} --into {}` to save the edit there.",
                quote_path(&self.format_path(new_path))
            ),
            ([], None) if file.is_ambiguous_move && file.new_paths.len() == 1 => format!(
                "It was moved, and another file may have its path now. Run `deltastore resolve {argument}` \
                 to keep that, or add `--into {}` if it is an edit of the moved file.",
                quote_path(&self.format_path(&file.new_paths[0]))
            ),
            ([], None) if file.is_ambiguous_move => format!(
                "Run `deltastore resolve {argument} --into NEW_PATH` with one of them to save the edit there."
            ),
            ([], None) if file.heads.iter().all(|head| head.deleted) && !file.new_paths.is_empty() => {
                format!("Delete all but one of them with `deltastore rm` and save, or run `deltastore resolve {argument}` to keep them all.")
            }
            ([], None) => remedy.replace("PATH", &argument),
        };
        if file.new_paths.len() > 1 {
            let paths = Vec::from_iter(file.new_paths.iter().map(|path| self.format_path(path)));
            write_line(text, &format!("  It was renamed to several files: {}", paths.join(", ")));
        }
        write_line(text, &format!("  {remedy}"));
    }

    fn write_differences(&self, text: &mut String, differences: &[Difference]) {
        for group in differences.chunk_by(|left, right| left.kind == right.kind) {
            let (label, explanation) = describe_difference(group[0].kind);
            self.write_paths(text, label, group.iter().map(|file| &file.path), explanation);
        }
    }

    pub(super) fn write_updated(&self, text: &mut String, paths: &[String]) {
        let explanation = "Its bytes were replaced. If an editor has it loaded, reload it there before you change it.";
        self.write_paths(text, "reload", paths, explanation);
    }

    fn write_late_writes(&self, text: &mut String, late_writes: &[LateWrite]) {
        for LateWrite { path, file } in late_writes {
            let explanation = format!(
                "A program wrote to it after a command had replaced or removed it. That work is not \
                 saved, and is in {}. Close the program, copy what you need, and delete that file.",
                quote_path(&self.format_path(file))
            );
            self.write_paths(text, "detached", [path], &explanation);
        }
    }

    fn write_excluded(&self, text: &mut String, paths: &[String]) {
        let explanation = "The workspace does not include it, so it is not saved; see `deltastore sync --include`.";
        self.write_paths(text, "excluded", paths, explanation);
    }

    pub(super) fn write_paths<'p>(
        &self,
        text: &mut String,
        label: &str,
        paths: impl IntoIterator<Item = &'p String>,
        explanation: &str,
    ) {
        let length = text.len();
        for path in paths {
            write_line(text, &format!("{label:<9} {}", self.format_path(path)));
        }
        if text.len() > length {
            write_line(text, &format!("  {explanation}"));
        }
    }

    fn write_conflicts(&self, text: &mut String, conflicts: &[Conflict]) {
        let remedy = "Run `deltastore resolve PATH` to merge text or else keep the working file, or add \
                      `--take ID` to keep that head.";
        conflicts.iter().for_each(|file| self.write_heads(text, file, "conflict", remedy));
    }

    /// Prints `failures` to stderr, and returns the exit status.
    pub fn finish_command(&self, failures: &[Failure], needs_decision: bool) -> ExitStatus {
        let mut text = String::new();
        for Failure { path, message } in failures {
            write_line(&mut text, &format!("error: {}: {message}", self.format_path(path)));
        }
        // The exit status tells of the failures even if stderr is closed.
        let _ = std::io::stderr().write_all(text.as_bytes());
        match (failures.is_empty(), needs_decision) {
            (false, _) => ExitStatus::Failed,
            (true, true) => ExitStatus::UnmergedHeads,
            (true, false) => ExitStatus::Done,
        }
    }

    pub fn print_status(&self, report: &StatusReport) -> anyhow::Result<ExitStatus> {
        self.context.print(report, |text| {
            self.write_files(text, &report.files, usize::MAX);
            for path in &report.open {
                write_line(text, &format!("open      {}", self.format_path(path)));
            }
            self.write_late_writes(text, &report.late_writes);
            self.write_excluded(text, &report.excluded);
            self.write_conflicts(text, &report.conflicts);
            for file in &report.outdated {
                self.write_heads(text, file, "outdated", "`deltastore sync` has not written it.");
            }
            if let Some(message) = &report.pending_save {
                write_line(
                    text,
                    &format!("The outcome of the save {message:?} is unknown; run it again."),
                );
            }
            report.merge.iter().for_each(|merge| self.write_merge(text, merge));
            if text.is_empty() && report.failures.is_empty() {
                write_line(text, "No unsaved changes.");
            }
            self.write_labeled(text, "ignored", report.ignored.as_deref().unwrap_or_default());
            self.write_labeled(text, "locked", &report.locked);
            self.write_lock_notices(text, &report.locks);
            write_number(text, report.number);
            if let Some(pin) = &report.pin {
                write_line(
                    text,
                    &format!("Pinned to {pin}; `deltastore sync` returns to the heads."),
                );
            }
            for file in &report.path_pins {
                let path = self.format_path(&file.path);
                let line = match &file.pin {
                    Some(pin) => format!(
                        "{path} is pinned to {pin}; `deltastore sync {}` returns it to the heads.",
                        quote_path(&path)
                    ),
                    None => format!("{path} follows the heads."),
                };
                write_line(text, &line);
            }
            if !report.included.is_empty() {
                write_line(text, &format!("Included: {}", report.included.join(", ")));
            }
        })?;
        self.print_lock_warnings(&report.locks);
        Ok(self.finish_command(&report.failures, false))
    }

    pub(super) fn print_versions(
        &self,
        report: &SaveReport,
        empty_summary: &str,
    ) -> anyhow::Result<ExitStatus> {
        let is_refused = report.is_refused();
        let printed = self.context.print(report, |text| {
            self.write_files(text, &report.files, LISTED_FILE_COUNT_MAX);
            let files = format_count(report.files.len(), "file");
            let summary = match report.changes[..] {
                [] if is_refused =>  "Nothing was saved.".into(),
                [] => empty_summary.into(),
                [change] => {
let number = report.change_number.map(|number| format!(", number {number}"));
format!("Saved {files} as change {change:.SHORT_ID_DIGITS$}{}.", number.unwrap_or_default())
}
                ref changes => format!(
                    "Saved {files} as {} changes: each is atomic, the whole is not.",
                    changes.len()
                ),
            };
            write_line(text, &summary);
            if let Some(source) = &report.merged_branch {
                write_line(text, &format!("It records the merge of {source}."));
            }
            write_number(text, report.number);
            let explanation = "Its parent is the version that it seems to be an edit of.";
            self.write_paths(text, "stale", &report.stale, explanation);
            let explanation = "It is an old version, so it was not saved. To update it, run \
                               `deltastore revert PATH` and `deltastore sync`. If it undoes a later \
                               version, run `deltastore save PATH -m TEXT`.";
            self.write_paths(text, "outdated", &report.outdated, explanation);
            let explanation = "Another program is writing it or denies reading it, so it was not saved. Close that, ignore the file, or add --allow-busy.";
            self.write_paths(text, "skipped", &report.skipped, explanation);
self.write_excluded(text, &report.excluded);
self.write_late_writes(text, &report.late_writes);
self.write_labeled(text, "merged", &report.merged);
let explanation = "Edits overlap. Edit the lines between the conflict markers, or use `resolve --tool`, and \
 run the command again.";
self.write_paths(text, "overlap", &report.overlapping, explanation);
            for Failure { path, message } in &report.refused {
                let message = message.replace("PATH", &quote_path(&self.format_path(path)));
                self.write_paths(text, "refused", [path], &message);
            }
            self.write_updated(text, &report.updated);
let remedy = "Your file seems to lack this change, as when an editor kept an older version loaded. If you \
 did start from it, save again with --trust-parents. If not, --save-stale keeps both as heads, or \
 `deltastore revert PATH` lets you redo your edit.";
report.suspected.iter().for_each(|file| self.write_heads(text, file, "stale", remedy));
            self.write_conflicts(text, &report.conflicts);
            self.write_lock_notices(text, &report.locks);
        });
        self.print_lock_warnings(&report.locks);
        let needs_decision = is_refused
            || !(report.conflicts.is_empty()
                && report.excluded.is_empty()
                && report.late_writes.is_empty()
                && report.outdated.is_empty()
                && report.stale.is_empty()
                && report.skipped.is_empty());
        let status = self.finish_command(&report.failures, needs_decision);
        if report.changes.is_empty() {
            return printed.map(|()| status);
        }
        // A change is stored, so the status must not say that the command failed.
        if let Err(error) = printed {
            print_warning(&format!("the change is stored, but cannot be reported: {error}"));
        }
        if let Some(cause) = &report.interruption {
            print_warning(&format!("only a part is done; run the command again ({cause})"));
        }
        let is_partial = status == ExitStatus::Failed || report.interruption.is_some();
        Ok(if is_partial { ExitStatus::OutcomeUnknown } else { status })
    }

    pub fn print_save(&self, report: &SaveReport) -> anyhow::Result<ExitStatus> {
        self.print_versions(report, "No unsaved changes.")
    }

    pub fn print_resolve(&self, report: &SaveReport) -> anyhow::Result<ExitStatus> {
        let summary = match report.conflicts[..] {
            [] => "The working file is at the only head.",
            _ => "Nothing was merged, because these heads had not been shown yet.",
        };
        self.print_versions(report, summary)
    }

    /// Writes the files that a sync has left alone.
    pub(super) fn write_kept_files(&self, text: &mut String, report: &SyncReport) {
        self.write_differences(text, &report.differences);
        self.write_late_writes(text, &report.late_writes);
        self.write_conflicts(text, &report.conflicts);
        for file in &report.unsaved {
            let command = if file.is_new { "rm --force" } else { "revert" };
            let remedy = format!(
                "Your unsaved work is kept. Run `deltastore save PATH -m TEXT` to save it, or \
                 `deltastore {command} PATH` to drop it."
            );
            self.write_heads(text, file, "unsaved", &remedy);
        }
        let remedy = "It is left alone. Run `deltastore edit --close PATH` when you close it.";
        report.open.iter().for_each(|file| self.write_heads(text, file, "open", remedy));
    }

    pub fn print_sync(
        &self,
        report: &SyncReport,
        policy: ConflictPolicy,
    ) -> anyhow::Result<ExitStatus> {
        self.context.print(report, |text| {
            let listed = report.files.iterate_resident().take(LISTED_FILE_COUNT_MAX);
            self.write_first_files(text, listed, report.files.len());
            write_line(text, &format!("Updated {}.", format_count(report.files.len(), "file")));
            write_number(text, report.number);
            self.write_kept_files(text, report);
            if let Some(shelf) = &report.shelf {
                self.write_unshelved(text, shelf, LISTED_FILE_COUNT_MAX);
            }
if let Some(number) = report.incomplete_change {
write_line(text, &format!("Change {number} is incomplete: it has only a part of a branch or of a save. Use a later one."));
for operation in &report.unfinished_operations {
write_line(text, &format!("hint: {operation}"));
}
}
            self.write_lock_notices(text, &report.locks);
        })?;
        print_sync_warnings(report);
        self.print_lock_warnings(&report.locks);
        let status = self.finish_command(&report.failures, report.needs_decision(policy));
        let shelf_status = report.shelf.as_ref().map(|shelf| self.finish_unshelving(shelf));
        Ok(shelf_status.filter(|status| *status != ExitStatus::Done).unwrap_or(status))
    }

    /// Prints changes to working files that the next save records.
    pub fn print_unsaved(&self, report: &EditReport) -> anyhow::Result<ExitStatus> {
        self.context.print(report, |text| {
            self.write_edit(text, report, LISTED_FILE_COUNT_MAX);
            if !report.files.is_empty() && !report.removes_only_new_files {
                write_line(text, "Run `deltastore save -m TEXT` to save this.");
            }
        })?;
        Ok(self.finish_edit(report, false))
    }

    pub fn write_edit(&self, text: &mut String, report: &EditReport, count_max: usize) {
        self.write_files(text, &report.files, count_max);
        self.write_lock_notices(text, &report.locks);
        self.write_updated(text, &report.updated);
    }

    pub fn finish_edit(&self, report: &EditReport, needs_decision: bool) -> ExitStatus {
        self.print_lock_warnings(&report.locks);
        self.finish_command(&report.failures, needs_decision)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suggested_commands_work_from_the_current_directory() {
        let context = Context::new(false);
        let printer = Printer::new(&context, "art/hero");
        assert_eq!(printer.format_path("art/hero/a.png"), "a.png");
        assert_eq!(printer.format_path("art/map/b.png"), "../map/b.png");
        assert_eq!(quote_path("-it's $(x)"), r"'./-it'\''s $(x)'");
    }
}
