//! Reading a git repository through git's plumbing commands.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use sha2::{Digest, Sha256};

use crate::Error;

const LFS_POINTER_PREFIX: &str = "version https://git-lfs.github.com/spec/v1\n";
pub(super) const LFS_POINTER_BYTES_MAX: u64 = 1024;

/// Git sets some of these for a hook, and they would select its repository in place of the named one.
const REPOSITORY_VARIABLES: [&str; 7] = [
    "GIT_DIR",
    "GIT_COMMON_DIR",
    "GIT_WORK_TREE",
    "GIT_OBJECT_DIRECTORY",
    "GIT_ALTERNATE_OBJECT_DIRECTORIES",
    "GIT_GRAFT_FILE",
    "GIT_SHALLOW_FILE",
];

pub(super) struct Commit {
    pub id: String,
    pub parents: Vec<String>,
    pub author: String,
    pub time_s: i64,
    pub message: String,
}

/// A file in a git tree.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Blob {
    pub id: String,
    pub mode: String,
}

/// A difference between a commit and its first parent.
#[derive(Debug, PartialEq)]
pub(super) struct Difference {
    pub path: Vec<u8>,
    /// `None` for a deletion.
    pub blob: Option<Blob>,
    pub renamed_from: Option<Vec<u8>>,
}

pub(super) struct Repository {
    path: PathBuf,
    lfs_directory: PathBuf,
}

/// A running git command, which is stopped when it is dropped.
pub(super) struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Drop for Process {
    fn drop(&mut self) {
        // It has usually exited, and it changes nothing.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub(super) fn describe_git_error(error: io::Error) -> Error {
    Error::Workspace(format!("cannot read the repository with the program `git`: {error}"))
}

fn create_format_error(command: &str) -> io::Error {
    io::Error::other(format!("`git {command}` ended early or printed unexpected output"))
}

impl Repository {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut repository = Self { path: path.into(), lfs_directory: PathBuf::new() };
        // Git searches the parent directories, and what is imported can never be deleted.
        let subdirectory = repository.run_command(&["rev-parse", "--show-prefix"])?;
        if !subdirectory.trim_end().is_empty() {
            let root = repository.run_command(&["rev-parse", "--show-toplevel"])?;
            return Err(io::Error::other(format!(
                "directory={path:?} is inside repository={:?}; name that to import all of it",
                root.trim_end()
            )));
        }
        let git_directory = repository.run_command(&["rev-parse", "--git-common-dir"])?;
        repository.lfs_directory = path.join(git_directory.trim_end()).join("lfs").join("objects");
        Ok(repository)
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("git");
        command.arg("-C").arg(&self.path).args(arguments);
        for name in REPOSITORY_VARIABLES {
            command.env_remove(name);
        }
        command
    }

    fn run_command(&self, arguments: &[&str]) -> io::Result<String> {
        let output = self.create_command(arguments).output()?;
        if !output.status.success() {
            return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim_end()));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }

    fn start_process(&self, arguments: &[&str], input: Stdio) -> io::Result<Process> {
        let mut child =
            self.create_command(arguments).stdin(input).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::with_capacity(1 << 16, child.stdout.take().expect("it is piped"));
        Ok(Process { child, output })
    }

    pub fn resolve_commit(&self, revision: &str) -> io::Result<String> {
        let name = format!("{revision}^{{commit}}");
        let id = self.run_command(&["rev-parse", "--verify", "--end-of-options", &name]);
        let describe =
            |error| io::Error::other(format!("revision={revision:?} is no commit: {error}"));
        Ok(id.map_err(describe)?.trim_end().into())
    }

    /// Returns the names of the tags of `commit` and its ancestors.
    pub fn list_tags(&self, commit: &str) -> io::Result<Vec<String>> {
        let arguments =
            ["for-each-ref", "--format=%(refname:strip=2)", "--merged", commit, "refs/tags"];
        Ok(self.run_command(&arguments)?.lines().map(Into::into).collect())
    }

    /// Returns `commit` and its ancestors, parents first.
    pub fn list_commits(&self, commit: &str) -> io::Result<Vec<Commit>> {
        let format = "--format=%x00%H%x00%P%x00%an <%ae>%x00%at%x00%B";
        let order = ["rev-list", "--topo-order", "--reverse", "--encoding=UTF-8"];
        let text =
            self.run_command(&[&order[..], &["--no-commit-header", format, commit]].concat())?;
        let fields: Vec<_> = text.split('\0').skip(1).collect();
        let parse_commit = |fields: &[&str]| match *fields {
            [id, parents, author, time, message] => Ok(Commit {
                id: id.into(),
                parents: parents.split_whitespace().map(Into::into).collect(),
                author: author.into(),
                time_s: time.parse().unwrap_or(0),
                message: message.trim_end().into(),
            }),
            _ => Err(create_format_error("rev-list")),
        };
        fields.chunks(5).map(parse_commit).collect()
    }

    /// Starts the process from which `read_differences` reads each of `commits` in turn.
    pub fn start_differences(&self, commits: &[Commit]) -> io::Result<Process> {
        let format_line = |commit: &Commit| match commit.parents.first() {
            Some(parent) => format!("{} {parent}\n", commit.id),
            None => format!("{}\n", commit.id),
        };
        let mut input = tempfile::tempfile()?;
        // The repeated line ends the output of the last commit, so that a failure of git cannot
        // be taken for the end of its differences.
        let lines: String = commits.iter().chain(commits.last()).map(format_line).collect();
        input.write_all(lines.as_bytes())?;
        input.rewind()?;
        let options = "diff-tree --stdin --always --root -r -z -M --raw --no-abbrev";
        self.start_process(&options.split(' ').collect::<Vec<_>>(), input.into())
    }

    pub fn start_blobs(&self) -> io::Result<Process> {
        self.start_process(&["cat-file", "--batch"], Stdio::piped())
    }

    /// Returns `None` unless `content` is a Git LFS pointer; then the file of its object, if the
    /// repository has it intact.
    pub fn find_lfs_object(&self, content: &[u8]) -> Option<Option<PathBuf>> {
        let fields = std::str::from_utf8(content).ok()?.strip_prefix(LFS_POINTER_PREFIX)?;
        let id = fields.lines().find_map(|line| line.strip_prefix("oid sha256:"))?;
        let mut digest = [0; 32];
        hex::decode_to_slice(id, &mut digest).ok()?;
        let path = self.lfs_directory.join(&id[..2]).join(&id[2..4]).join(id);
        let mut hasher = Sha256::new();
        let is_read =
            File::open(&path).and_then(|mut file| io::copy(&mut file, &mut hasher)).is_ok();
        Some((is_read && hasher.finalize()[..] == digest).then_some(path))
    }
}

fn read_field(output: &mut impl BufRead) -> io::Result<Vec<u8>> {
    let mut field = Vec::new();
    output.read_until(0, &mut field)?;
    field.pop().filter(|last| *last == 0).ok_or_else(|| create_format_error("diff-tree"))?;
    Ok(field)
}

/// Parses `commit NUL (":" mode mode id id status NUL path NUL [path NUL])*`. A rename gives a
/// deletion and an addition.
fn parse_differences(output: &mut impl BufRead, commit: &str) -> io::Result<Vec<Difference>> {
    if read_field(output)? != commit.as_bytes() {
        return Err(create_format_error("diff-tree"));
    }
    let mut differences = Vec::new();
    while *output.fill_buf()?.first().ok_or_else(|| create_format_error("diff-tree"))? == b':' {
        let header = String::from_utf8_lossy(&read_field(output)?).into_owned();
        let [_, mode, _, id, status] = header.split(' ').collect::<Vec<_>>()[..] else {
            return Err(create_format_error("diff-tree"));
        };
        let renamed_from = status.starts_with('R').then(|| read_field(output)).transpose()?;
        if let Some(path) = renamed_from.clone() {
            differences.push(Difference { path, blob: None, renamed_from: None });
        }
        let blob = (status != "D").then(|| Blob { id: id.into(), mode: mode.into() });
        differences.push(Difference { path: read_field(output)?, blob, renamed_from });
    }
    Ok(differences)
}

impl Process {
    pub fn read_differences(&mut self, commit: &str) -> io::Result<Vec<Difference>> {
        parse_differences(&mut self.output, commit)
    }

    /// Calls `consume` with the size and the bytes of the blob `id`, which it must read entirely.
    pub fn read_blob<T>(
        &mut self,
        id: &str,
        consume: impl FnOnce(u64, &mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        let input = self.child.stdin.as_mut().expect("it is piped");
        input.write_all(format!("{id}\n").as_bytes())?;
        let mut header = String::new();
        self.output.read_line(&mut header)?;
        let size = header.trim_end().split_once(" blob ").and_then(|(_, size)| size.parse().ok());
        let size = size.ok_or_else(|| io::Error::other(format!("blob={id} is missing")))?;
        let result = consume(size, &mut self.output.by_ref().take(size))?;
        // The line feed after the content also shows that the content was complete.
        self.output.read_exact(&mut [0]).map(|()| result)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const OUTPUT: &[u8] =
        b"c1\0:100644 100755 a1 b2 R090\0old\0new\0:100644 000000 a1 00 D\0:x\0c1\0";

    #[test]
    fn truncated_differences_are_an_error() {
        let differences = parse_differences(&mut &*OUTPUT, "c1").unwrap();
        let paths: Vec<_> = differences.iter().map(|difference| &difference.path[..]).collect();
        assert_eq!(paths, [&b"old"[..], b"new", b":x"]);
        for length in 0..OUTPUT.len() - 2 {
            assert!(parse_differences(&mut &OUTPUT[..length], "c1").is_err(), "{length}");
        }
    }

    #[test]
    fn mutated_differences_never_panic() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let mut output = OUTPUT.to_vec();
            output[random.random_range(0..OUTPUT.len())] = random.random::<u8>() % 128;
            assert!(parse_differences(&mut &output[..], "c1").map_or(0, |found| found.len()) <= 4);
        }
    }
}
