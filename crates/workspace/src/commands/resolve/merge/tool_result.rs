//! Running a merge tool, so that its result survives any failure until it is in the working file.

use std::path::PathBuf;

use deltastore_client::{Result, create_idempotency_key};

use crate::commands::executor::execute_plan;
use crate::commands::resolve::{MergeInputs, MergeTool};
use crate::names::STATE_DIRECTORY;
use crate::paths::split_path;
use crate::plan::{Plan, Write};
use crate::report::Failure;
use crate::workspace::Workspace;

/// A copy in `.deltastore/merged/` of the latest result of a tool for one file.
pub struct ToolResult {
    directory: PathBuf,
    path: PathBuf,
}

impl ToolResult {
    pub fn new(workspace: &Workspace, path: &str) -> Self {
        let location = format!("{STATE_DIRECTORY}/merged/{}", &create_idempotency_key()[..16]);
        let directory = workspace.files.get_path(&location);
        Self { path: directory.join(split_path(path).1), directory }
    }

    pub fn run_tool(
        &self,
        workspace: &Workspace,
        tool: MergeTool,
        inputs: MergeInputs,
    ) -> Result<Option<Vec<u8>>> {
        let Some(bytes) = tool(inputs)? else { return Ok(None) };
        // The write of the working file may still succeed.
        let _ = (workspace.files.create_temporary_directory(&self.directory))
            .and_then(|()| workspace.files.write_temporary_file(&self.path, &bytes));
        Ok(Some(bytes))
    }

    /// Executes `write` and deletes the copy, or returns a failure that names the copy.
    pub async fn write_file(self, workspace: &mut Workspace, write: Write) -> Option<Failure> {
        let (path, writes) = (write.target.path.clone(), vec![write]);
        let failure = match execute_plan(workspace, None, Plan { writes, ..Plan::default() }).await
        {
            Ok(applied) => applied.failures.into_iter().next(),
            Err(error) => Some(Failure::new(&path, &error)),
        };
        let Some(mut failure) = failure else {
            workspace.files.remove_temporary_directory(&self.directory);
            return None;
        };
        if self.path.exists() {
            let copy = dunce::simplified(&self.path);
            failure.message += &format!("; the result of the merge tool is in file={copy:?}");
        }
        Some(failure)
    }
}
