//! Running the user's merge tool.

use std::path::Path;
use std::process::Command;
use std::{fs, io};

use deltastore_workspace::commands::MergeInputs;

#[cfg(unix)]
fn create_shell_command(command_line: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", command_line]);
    command
}

#[cfg(windows)]
fn create_shell_command(command_line: &str) -> Command {
    use std::os::windows::process::CommandExt;

    // `arg` would escape quotes with backslashes, which `cmd` keeps. `/S` removes only the outer pair.
    let mut command = Command::new("cmd");
    command.raw_arg(format!("/S /C \"{command_line}\""));
    command
}

/// Runs the shell command `tool` with the paths of the texts in `BASE`, `LOCAL`, `REMOTE` and `MERGED`,
/// as `git mergetool` does. Returns the content of `MERGED`, unless the tool fails.
pub fn run_merge_tool(tool: &str, inputs: MergeInputs) -> io::Result<Option<Vec<u8>>> {
    let directory = tempfile::tempdir()?;
    // The name reaches a shell, so only a plain extension is kept, for the tool's highlighting.
    let extension = Path::new(inputs.path).extension().and_then(|extension| extension.to_str());
    let extension =
        extension.filter(|text| text.chars().all(char::is_alphanumeric)).unwrap_or("txt");
    let get_path = |name: &str| directory.path().join(name).with_extension(extension);
    let mut command = create_shell_command(tool);
    let MergeInputs { base, ours, theirs, marked, .. } = inputs;
    for (name, text) in [("BASE", base), ("LOCAL", ours), ("REMOTE", theirs), ("MERGED", marked)] {
        fs::write(get_path(name), text)?;
        command.env(name, get_path(name));
    }
    // Our stdout may be parsed as JSON.
    command
        .stdout(io::stderr())
        .status()?
        .success()
        .then(|| fs::read(get_path("MERGED")))
        .transpose()
}
