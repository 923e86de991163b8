//! The workspace around the current directory, and its connection to the cluster.

use std::path::{Path, PathBuf};

use deltastore_workspace::commands::expand_wildcards;
use deltastore_workspace::{Depot, Selection, Workspace};

use super::{Printer, run_with_bars};
use crate::context::Context;
use crate::login::has_cluster;
use crate::output::{ProgressBar, print_warning};

/// Runs `operation` with the part of the cluster that `workspace` tracks.
pub fn run_online<T>(
    context: &Context,
    workspace: &mut Workspace,
    label: &str,
    operation: impl AsyncFnOnce(&mut Workspace, &Depot<'_>) -> deltastore_client::Result<T>,
) -> anyhow::Result<T> {
    let result = run_with_bars(
        context,
        |total_bytes| ProgressBar::new(label, total_bytes),
        async |remote| {
            let connection = workspace.connect(remote);
            let depot = workspace.open_depot(&connection);
            operation(workspace, &depot).await
        },
    );
    print_warnings(workspace);
    result
}

fn print_warnings(workspace: &mut Workspace) {
    workspace.take_warnings().iter().for_each(|warning| print_warning(warning));
}

pub struct Session<'a> {
    pub context: &'a Context,
    pub workspace: Workspace,
    pub current_directory: PathBuf,
    pub printer: Printer<'a>,
}

impl<'a> Session<'a> {
    pub fn open(context: &'a Context) -> anyhow::Result<Self> {
        Self::open_with(context, Workspace::open)
    }

    /// For a command that changes no file, and so may run beside another.
    pub fn open_for_reading(context: &'a Context) -> anyhow::Result<Self> {
        Self::open_with(context, Workspace::open_for_reading)
    }

    fn open_with(
        context: &'a Context,
        open: fn(&Path) -> deltastore_client::Result<Workspace>,
    ) -> anyhow::Result<Self> {
        let current_directory = std::env::current_dir().map_err(|error| {
            anyhow::anyhow!(
                "the current directory was removed or is unreadable ({error}); change to another"
            )
        })?;
        let workspace = open(&current_directory)?;
        let relative_directory = workspace.convert_path(&current_directory, Path::new(""))?;
        let printer = Printer::new(context, &relative_directory);
        Ok(Self { context, workspace, current_directory, printer })
    }

    pub fn run_online<T>(
        &mut self,
        label: &str,
        operation: impl AsyncFnOnce(&mut Workspace, &Depot<'_>) -> deltastore_client::Result<T>,
    ) -> anyhow::Result<T> {
        run_online(self.context, &mut self.workspace, label, operation)
    }

    /// Like `run_online`, for an operation that also works where no cluster is configured,
    /// or if it `is_offline`.
    pub fn run_anywhere<T>(
        &mut self,
        is_offline: bool,
        operation: impl AsyncFnOnce(&mut Workspace, Option<&Depot<'_>>) -> deltastore_client::Result<T>,
    ) -> anyhow::Result<T> {
        if is_offline || !has_cluster()? {
            let result = self.context.block_on(operation(&mut self.workspace, None));
            print_warnings(&mut self.workspace);
            return Ok(result?);
        }
        self.run_online("write", async |workspace, depot| operation(workspace, Some(depot)).await)
    }

    pub fn convert_path(&self, path: &Path) -> anyhow::Result<String> {
        Ok(self.workspace.convert_path(&self.current_directory, path)?)
    }

    pub fn convert_paths(&self, paths: &[PathBuf]) -> anyhow::Result<Vec<String>> {
        let expanded = paths.iter().map(|path| self.expand_path(path));
        Ok(expanded.collect::<anyhow::Result<Vec<_>>>()?.concat())
    }

    /// Expands wildcards on Windows, where no shell does that and no name contains one.
    fn expand_path(&self, path: &Path) -> anyhow::Result<Vec<String>> {
        let has_wildcard = |path: &&Path| {
            path.file_name().is_some_and(|name| name.to_string_lossy().contains(['*', '?']))
        };
        match path.ancestors().filter(has_wildcard).last().and_then(Path::parent) {
            Some(directory) if cfg!(windows) => {
                let pattern = path.strip_prefix(directory)?.to_string_lossy().replace('\\', "/");
                Ok(expand_wildcards(&self.workspace, &self.convert_path(directory)?, &pattern)?)
            }
            _ => Ok(vec![self.convert_path(path)?]),
        }
    }

    pub fn select_paths(&self, paths: &[PathBuf]) -> anyhow::Result<Selection> {
        Ok(Selection::new(&self.convert_paths(paths)?))
    }
}
