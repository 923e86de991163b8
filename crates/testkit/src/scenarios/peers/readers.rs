//! Reads from a running `git cat-file` or `svnserve`, so that no process start is timed.

use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::sandbox::Sandbox;
use super::tools::{GIT, SVN};

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Both tools are driven through pipes. Over TCP, delayed acknowledgements add 40 ms to most of
/// svnserve's replies.
pub struct Reader {
    is_git: bool,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    _child: Child,
}

impl Reader {
    /// Returns `None` for a tool that has no such mode.
    pub async fn open(sandbox: &Sandbox) -> Result<Option<Self>> {
        let is_git = sandbox.tool.name == GIT.name;
        let arguments: &[&str] = match is_git {
            true => &["-C", "work", "cat-file", "--batch=%(objectsize)"],
            false if sandbox.tool.name == SVN.name => &["--inetd", "--root", "."],
            false => return Ok(None),
        };
        let mut command = Command::new(sandbox.tool.program);
        command.args(arguments).current_dir(sandbox.get_path(""));
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
        let output = BufReader::with_capacity(READ_BUFFER_BYTES, output);
        let mut reader = Self { is_git, input, output, _child: child };
        if !is_git {
            let greeting = "( 2 ( edit-pipeline ) 21:svn://localhost/store ) ";
            for (request, reply_count) in [("", 1), (greeting, 1), ("( ANONYMOUS ( 0: ) ) ", 2)] {
                reader.input.write_all(request.as_bytes()).await?;
                read_svn_replies(&mut reader.output, reply_count).await?;
            }
        }
        Ok(Some(reader))
    }

    pub async fn read_version(&mut self, name: &str, round: usize) -> Result<Vec<u8>> {
        if !self.is_git {
            let (length, revision) = (name.len(), round + 1);
            let request =
                format!("( get-file ( {length}:{name} ( {revision} ) false true false ) ) ");
            self.input.write_all(request.as_bytes()).await?;
            return read_svn_replies(&mut self.output, 3).await;
        }
        self.input.write_all(format!("r{round}:{name}\n").as_bytes()).await?;
        let (mut line, mut content) = (String::new(), Vec::new());
        self.output.read_line(&mut line).await?;
        read_terminated(&mut self.output, line.trim().parse()?, &mut content).await?;
        Ok(content)
    }
}

/// Appends `length` bytes to `output`, and consumes the separator that follows them.
async fn read_terminated(
    input: &mut (impl AsyncReadExt + Unpin),
    length: u64,
    output: &mut Vec<u8>,
) -> Result<()> {
    input.take(length).read_to_end(output).await?;
    input.read_u8().await?;
    Ok(())
}

/// Consumes `list_count` top-level lists of the svn protocol. Returns the top-level strings between
/// them, which are a file's content.
async fn read_svn_replies(
    stream: &mut BufReader<ChildStdout>,
    mut list_count: usize,
) -> Result<Vec<u8>> {
    let (mut content, mut token, mut depth) = (Vec::new(), String::new(), 0);
    while list_count > 0 {
        match stream.read_u8().await? {
            b':' if depth == 0 => read_terminated(stream, token.parse()?, &mut content).await?,
            b':' => read_terminated(stream, token.parse()?, &mut Vec::new()).await?,
            b' ' | b'\n' if token == "failure" => bail!("svnserve refused the request"),
            b' ' | b'\n' => {}
            b'(' => depth += 1,
            b')' => {
                ensure!(depth > 0, "svnserve closed a list that it had not opened");
                depth -= 1;
                list_count -= usize::from(depth == 0);
            }
            byte => {
                token.push(byte.into());
                continue;
            }
        }
        token.clear();
    }
    Ok(content)
}
