//! Reads from a running `git cat-file` or `svnserve`, so that no process start is timed.

use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, ChildStdout, Command};

use super::sandbox::Sandbox;
use super::tools::GIT;

const READ_BUFFER_BYTES: usize = 256 << 10;

pub enum Reader {
    Git(Child, BufReader<ChildStdout>),
    Svn(BufReader<TcpStream>),
}

impl Reader {
    /// Returns `None` for a tool that has no such mode.
    pub async fn open(sandbox: &Sandbox) -> Result<Option<Self>> {
        if sandbox.tool.name == GIT.name {
            let mut command = Command::new("git");
            command
                .args(["cat-file", "--batch=%(objectsize)"])
                .current_dir(sandbox.get_path("work"));
            let mut child =
                command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
            let output = child.stdout.take().context("no stdout")?;
            return Ok(Some(Self::Git(child, BufReader::with_capacity(READ_BUFFER_BYTES, output))));
        }
        let Some((_, port)) = sandbox.server else { return Ok(None) };
        let stream = TcpStream::connect(("127.0.0.1", port)).await?;
        stream.set_nodelay(true)?;
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let url = format!("svn://127.0.0.1:{port}/store");
        let greeting = format!("( 2 ( edit-pipeline ) {}:{url} ) ", url.len());
        for (request, reply_count) in [("", 1), (&greeting, 1), ("( ANONYMOUS ( 0: ) ) ", 2)] {
            call_svn(&mut stream, request, reply_count).await?;
        }
        Ok(Some(Self::Svn(stream)))
    }

    pub async fn read_version(&mut self, name: &str, round: usize) -> Result<Vec<u8>> {
        match self {
            Self::Git(child, output) => {
                let input = child.stdin.as_mut().context("no stdin")?;
                input.write_all(format!("r{round}:{name}\n").as_bytes()).await?;
                let mut line = String::new();
                output.read_line(&mut line).await?;
                let mut content = Vec::new();
                read_terminated(output, line.trim().parse()?, &mut content).await?;
                Ok(content)
            }
            Self::Svn(stream) => {
                let (length, revision) = (name.len(), round + 1);
                let request =
                    format!("( get-file ( {length}:{name} ( {revision} ) false true false ) ) ");
                call_svn(stream, &request, 3).await
            }
        }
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

/// Sends `request` and consumes `list_count` top-level lists of the svn protocol. Returns the
/// top-level strings between them, which are a file's content.
async fn call_svn(
    stream: &mut BufReader<TcpStream>,
    request: &str,
    mut list_count: usize,
) -> Result<Vec<u8>> {
    stream.write_all(request.as_bytes()).await?;
    let (mut content, mut token, mut depth) = (Vec::new(), String::new(), 0);
    while list_count > 0 {
        match stream.read_u8().await? {
            b':' if depth == 0 => read_terminated(stream, token.parse()?, &mut content).await?,
            b':' => read_terminated(stream, token.parse()?, &mut Vec::new()).await?,
            b' ' | b'\n' if token == "failure" => bail!("svnserve refused request={request:?}"),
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
