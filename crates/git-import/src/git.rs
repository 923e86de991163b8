//! Reading a git repository through git's plumbing commands.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use deltastore_client::Error;
use tempfile::TempDir;

use super::settings::CheckoutSettings;

const REGULAR_MODE: &str = "100644";
pub(super) const EXECUTABLE_MODE: &str = "100755";
pub(super) const SYMBOLIC_LINK_MODE: &str = "120000";
pub(super) const SUBMODULE_MODE: &str = "160000";

/// Git sets some of these for a hook, and build machines set others. They would select another
/// repository, other attributes, or pointers in place of Git LFS objects.
const REMOVED_VARIABLES: [&str; 11] = [
    "GIT_DIR",
    "GIT_COMMON_DIR",
    "GIT_WORK_TREE",
    "GIT_INDEX_FILE",
    "GIT_OBJECT_DIRECTORY",
    "GIT_ALTERNATE_OBJECT_DIRECTORIES",
    "GIT_GRAFT_FILE",
    "GIT_SHALLOW_FILE",
    "GIT_ATTR_SOURCE",
    "GIT_LFS_SKIP_SMUDGE",
    "GIT_LFS_SKIP_DOWNLOAD_ERRORS",
];

pub(super) struct Commit {
    pub id: String,
    pub parents: Vec<String>,
    pub author: String,
    pub time_s: i64,
    pub message: String,
}

/// A file in a git tree. At one path, equal blobs are checked out as equal bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Blob {
    pub id: String,
    pub mode: String,
    /// The values of the git attributes that change the bytes of a checkout.
    pub conversion: Arc<str>,
    /// The bytes of a file that the import derives, and that git does not have.
    pub derived_content: Option<Arc<[u8]>>,
}

impl Blob {
    fn new(id: &str, mode: &str) -> Self {
        Self { id: id.into(), mode: mode.into(), conversion: Arc::default(), derived_content: None }
    }

    pub fn from_derived_content(content: Vec<u8>) -> Self {
        let blob = Self::new(&blake3::hash(&content).to_hex(), REGULAR_MODE);
        Self { derived_content: Some(content.into()), ..blob }
    }

    /// Returns whether an equal blob elsewhere is evidence of a copy. Git's ids of the empty blob,
    /// for SHA-1 and SHA-256, are not.
    pub fn is_distinctive(&self) -> bool {
        let is_empty =
            ["e69de29bb2d1d643", "473a0f4c3be8a936"].iter().any(|id| self.id.starts_with(id));
        self.is_regular_file() && self.derived_content.is_none() && !is_empty
    }

    pub fn is_regular_file(&self) -> bool {
        ![SYMBOLIC_LINK_MODE, SUBMODULE_MODE].contains(&self.mode.as_str())
    }
}

/// A difference between a commit and its first parent.
#[derive(Debug, PartialEq)]
pub(super) struct Difference {
    pub path: Vec<u8>,
    /// `None` for a deletion.
    pub blob: Option<Blob>,
    /// The source of a rename or copy.
    pub copied_from: Option<Vec<u8>>,
}

impl Difference {
    /// Returns the directory, with its final `/`, if the file has `name`.
    pub fn strip_file_name(&self, name: &str) -> Option<&[u8]> {
        let directory = self.path.strip_suffix(name.as_bytes())?;
        directory.last().is_none_or(|&last| last == b'/').then_some(directory)
    }
}

#[derive(Clone)]
pub(super) struct Repository {
    git_directory: PathBuf,
    /// The directory to which git's settings are relative: the working tree, if there is one.
    root: PathBuf,
    pub settings: Arc<CheckoutSettings>,
    /// The clone of a remote repository, which is removed with the last handle.
    _clone_directory: Option<Arc<TempDir>>,
}

pub(super) fn describe_git_error(error: io::Error) -> Error {
    Error::Workspace(format!("cannot read the repository with the program `git`: {error}"))
}

pub(super) fn create_format_error(command: &str) -> io::Error {
    io::Error::other(format!("`git {command}` ended early or printed unexpected output"))
}

fn create_git_command() -> Command {
    let mut command = Command::new("git");
    for name in REMOVED_VARIABLES {
        command.env_remove(name);
    }
    command.env("LC_ALL", "C");
    command
}

fn create_input_file(input: &[u8]) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    file.write_all(input)?;
    file.rewind()?;
    Ok(file)
}

/// Returns the output of `command`. After a failed filter or encoding, git prints an error, uses
/// the unconverted bytes and exits with 0, so such a message is a failure too.
pub(super) fn run_with_input(command: &mut Command, input: &[u8]) -> io::Result<Vec<u8>> {
    let output = command.stdin(create_input_file(input)?).output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    if !output.status.success() || message.lines().any(|line| line.starts_with("error:")) {
        return Err(io::Error::other(message.split_whitespace().collect::<Vec<_>>().join(" ")));
    }
    Ok(output.stdout)
}

fn read_text(command: &mut Command) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&run_with_input(command, &[])?).trim_end().into())
}

/// Returns the fields of output that ends each with NUL.
pub(super) fn split_fields(output: &[u8]) -> impl Iterator<Item = &[u8]> {
    output.split_inclusive(|&byte| byte == 0).map(|field| &field[..field.len() - 1])
}

/// Splits a field of the form `header TAB path`.
pub(super) fn split_header(field: &[u8]) -> Option<(&str, &[u8])> {
    let tab_index = field.iter().position(|&byte| byte == b'\t')?;
    Some((str::from_utf8(&field[..tab_index]).ok()?, &field[tab_index + 1..]))
}

impl Repository {
    /// Opens the repository in the directory `source`, or a temporary clone if it is a URL.
    pub fn open(source: &Path) -> io::Result<Self> {
        if source.exists() || !source.to_string_lossy().contains(':') {
            return Self::open_directory(source);
        }
        let directory = tempfile::tempdir()?;
        let arguments = ["clone", "--bare", "--quiet", "--"];
        read_text(create_git_command().args(arguments).args([source, directory.path()]))?;
        let repository = Self::open_directory(directory.path())?;
        Ok(Self { _clone_directory: Some(directory.into()), ..repository })
    }

    fn open_directory(path: &Path) -> io::Result<Self> {
        let query_property = |option| {
            read_text(create_git_command().arg("-C").arg(path).args(["rev-parse", option]))
        };
        // Git searches the parent directories, and an imported history is permanent.
        if !query_property("--show-prefix")?.is_empty() {
            return Err(io::Error::other(format!(
                "directory={path:?} is inside repository={:?}; name that to import all of it",
                query_property("--show-toplevel")?
            )));
        }
        if query_property("--is-shallow-repository")? == "true" {
            return Err(io::Error::other(format!(
                "repository={path:?} is a shallow clone; run `git fetch --unshallow` in it"
            )));
        }
        let mut root = std::path::absolute(path)?;
        if root.ends_with(".git") {
            root.pop();
        }
        let git_directory = query_property("--absolute-git-dir")?.into();
        let repository =
            Self { git_directory, root, settings: Arc::default(), _clone_directory: None };
        let settings = CheckoutSettings::read(&repository.root, || repository.create_command())?;
        Ok(Self { settings: settings.into(), ..repository })
    }

    pub fn create_command(&self) -> Command {
        let mut command = create_git_command();
        command.current_dir(&self.root).env("GIT_DIR", &self.git_directory);
        command
    }

    /// Returns the first `byte_count_max` bytes of each of `blobs`, as git stores them.
    pub fn read_blobs<'a>(
        &self,
        blobs: impl Iterator<Item = &'a Blob>,
        byte_count_max: u64,
    ) -> io::Result<Vec<Vec<u8>>> {
        let ids = Vec::from_iter(blobs.map(|blob| blob.id.as_str()));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let mut command = self.create_command();
        command.args(["cat-file", "--batch"]).stdin(create_input_file(ids.join("\n").as_bytes())?);
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let read_next = |id: &&str| {
            read_blob(&mut output, byte_count_max).map_err(|error| {
                io::Error::other(format!("blob={id} is missing or damaged: {error}"))
            })
        };
        let contents = ids.iter().map(read_next).collect();
        drop(output);
        child.wait()?;
        contents
    }

    /// Returns the size of each of `blobs`, as git stores them.
    pub fn read_sizes<'a>(&self, blobs: impl Iterator<Item = &'a Blob>) -> io::Result<Vec<u64>> {
        let input: String = blobs.flat_map(|blob| [&blob.id, "\n"]).collect();
        let arguments = ["cat-file", "--batch-check=%(objectsize)"];
        let output = run_with_input(self.create_command().args(arguments), input.as_bytes())?;
        let parse_size =
            |line: &str| line.parse().map_err(|_| io::Error::other(format!("blob={line}")));
        String::from_utf8_lossy(&output).lines().map(parse_size).collect()
    }

    pub fn verify_blobs<'a>(&self, blobs: impl Iterator<Item = &'a Blob>) -> io::Result<()> {
        let input: String = blobs.flat_map(|blob| [&blob.id, "\n"]).collect();
        let arguments = ["rev-list", "--objects", "--verify-objects", "--quiet", "--stdin"];
        run_with_input(self.create_command().args(arguments), input.as_bytes()).map(drop)
    }

    fn run_command(&self, arguments: &[&str]) -> io::Result<String> {
        read_text(self.create_command().args(arguments))
    }

    pub fn resolve_commit(&self, revision: &str) -> io::Result<String> {
        let name = format!("{revision}^{{commit}}");
        self.run_command(&["rev-parse", "--verify", "--end-of-options", &name]).map_err(|error| {
            io::Error::other(format!("revision={revision:?} is no commit: {error}"))
        })
    }

    /// Resolves the tip of a line. Git prefers a tag to a branch of the same name; this takes the
    /// branch if `is_branch`, and otherwise refuses such a `revision`.
    pub fn resolve_tip(&self, revision: &str, is_branch: bool) -> io::Result<String> {
        let commit = self.resolve_commit(revision)?;
        let resolve_in = |namespace| {
            let name = format!("refs/{namespace}/{revision}");
            self.resolve_commit(&name).ok().map(|id| (name, id))
        };
        let Some((tag_name, _)) = resolve_in("tags") else { return Ok(commit) };
        match ["heads", "remotes"].into_iter().find_map(resolve_in) {
            Some((_, id)) if is_branch => Ok(id),
            Some((branch_name, id)) if id != commit => Err(io::Error::other(format!(
                "revision={revision:?} is ambiguous; name {branch_name} or {tag_name}"
            ))),
            _ => Ok(commit),
        }
    }

    /// Returns the names of the tags of `commit` and its ancestors.
    pub fn list_tags(&self, commit: &str) -> io::Result<Vec<String>> {
        self.list_references(&["--merged", commit, "refs/tags"])
    }

    pub fn list_all_tags(&self) -> io::Result<Vec<String>> {
        self.list_references(&["refs/tags"])
    }

    /// Returns the local and remote branches that have a commit that none of `tips` descends from.
    pub fn list_unmerged_branches(&self, tips: &[&str]) -> io::Result<Vec<String>> {
        let filters = tips.iter().flat_map(|&tip| ["--no-merged", tip]);
        self.list_references(&filters.chain(["refs/heads", "refs/remotes"]).collect::<Vec<_>>())
    }

    fn list_references(&self, filters: &[&str]) -> io::Result<Vec<String>> {
        let arguments = [&["for-each-ref", "--format=%(refname:strip=2)"], filters].concat();
        Ok(self.run_command(&arguments)?.lines().map(Into::into).collect())
    }

    /// Returns the ids of the commits of every reference, and of `tips` and their ancestors.
    pub fn list_commit_ids(&self, tips: &[&str]) -> io::Result<Vec<String>> {
        let arguments = [&["rev-list", "--ignore-missing", "--all"], tips].concat();
        Ok(self.run_command(&arguments)?.lines().map(Into::into).collect())
    }

    /// Returns the commits that `git rev-list` selects with `selection`, newest first.
    pub fn list_commits(&self, selection: &[&str]) -> io::Result<Vec<Commit>> {
        let format = "--format=%x00%H%x00%P%x00%an <%ae>%x00%at%x00%B";
        let options = ["rev-list", "--encoding=UTF-8", "--no-commit-header", format];
        let text = self.run_command(&[&options, selection].concat())?;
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

    /// Returns every file of `commit`, as a difference from the empty tree.
    pub fn list_tree(&self, commit: &str) -> io::Result<Vec<Difference>> {
        let arguments = ["ls-tree", "-r", "-z", "--full-tree", commit];
        let output = run_with_input(self.create_command().args(arguments), &[])?;
        let parse_entry = |field| {
            let (header, path) = split_header(field)?;
            let [mode, _, id] = header.split(' ').collect::<Vec<_>>()[..] else { return None };
            let blob = Some(Blob::new(id, mode));
            Some(Difference { path: path.into(), blob, copied_from: None })
        };
        let entries: Option<_> = split_fields(&output).map(parse_entry).collect();
        entries.ok_or_else(|| create_format_error("ls-tree"))
    }

    /// Returns the differences between each of `commits` and the first of its `parents`.
    pub fn list_differences(&self, commits: &[&Commit]) -> io::Result<Vec<Vec<Difference>>> {
        let format_line = |commit: &&Commit| {
            format!("{} {}\n", commit.id, commit.parents.first().unwrap_or(&commit.id))
        };
        // The repeated line ends the output of the last commit.
        let lines: String = commits.iter().chain(commits.last()).map(format_line).collect();
        let options =
            "diff-tree --stdin --always -r -z -C --raw --no-abbrev --ignore-submodules=none";
        let output =
            run_with_input(self.create_command().args(options.split(' ')), lines.as_bytes())?;
        let mut rest = &output[..];
        let read_differences = |commit: &&Commit| {
            let differences = parse_differences(&mut rest, &commit.id)?;
            if commit.parents.is_empty() { self.list_tree(&commit.id) } else { Ok(differences) }
        };
        commits.iter().map(read_differences).collect()
    }
}

/// Parses `id " blob " size LF content LF`, and returns the start of the content.
fn read_blob(output: &mut impl BufRead, byte_count_max: u64) -> io::Result<Vec<u8>> {
    let (mut header, mut content) = (String::new(), Vec::new());
    output.read_line(&mut header)?;
    let size = header.trim_end().split_once(" blob ").and_then(|(_, size)| size.parse().ok());
    let size: u64 = size.ok_or_else(|| create_format_error("cat-file"))?;
    let mut body = output.take(size);
    body.by_ref().take(byte_count_max).read_to_end(&mut content)?;
    io::copy(&mut body, &mut io::sink())?;
    output.read_exact(&mut [0])?;
    Ok(content)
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
        let copied_from = status.starts_with(['R', 'C']).then(|| read_field(output)).transpose()?;
        if let Some(path) = copied_from.clone().filter(|_| status.starts_with('R')) {
            differences.push(Difference { path, blob: None, copied_from: None });
        }
        let blob = (status != "D").then(|| Blob::new(id, mode));
        differences.push(Difference { path: read_field(output)?, blob, copied_from });
    }
    Ok(differences)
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
