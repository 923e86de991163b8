//! `deltastore get`.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use deltastore_client::{
    ChangeSelector, Client, Download, Error, LocalBase, Tree, Version, VersionReference,
    create_idempotency_key,
};
use deltastore_model::{ContentHash, ErrorCode, FilePath, has_conflict};
use same_file::Handle;

use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::output::{ProgressBar, write_lines};
use crate::workspace::store_paths::locate_file;

const TERMINAL_BYTES_MAX: u64 = 4 << 20;

#[derive(clap::Args)]
pub struct VersionArguments {
    /// An id or a unique prefix; by default the only head
    #[arg(long, value_name = "ID")]
    version: Option<String>,
    /// Use the version that the file had at this change number or id
    #[arg(long, value_name = "N", conflicts_with = "version")]
    change: Option<ChangeSelector>,
}

impl VersionArguments {
    pub async fn find_version(&self, client: &Client, path: &FilePath) -> anyhow::Result<Version> {
        let change = match (&self.version, self.change.clone()) {
            (Some(id), _) => return Ok(client.resolve_version(path, id).await?),
            (None, None) => return Ok(client.get_only_head(path).await?),
            (None, Some(change)) => change,
        };
        let number = client.get_position(path.as_str(), change).await?.number;
        let tree = Tree::at_number(path.as_str(), number);
        let mut heads =
            client.get_tree_files(&tree, std::slice::from_ref(path)).await?.remove(0).heads;
        if has_conflict(heads.iter().map(|head| (head.hash, &head.attributes))) {
            let message =
                format!("path={path:?} has unmerged heads at change={number}; use --version");
            return Err(Error::MultipleHeads { message, heads }.into());
        }
        let message = format!("path={path:?} does not exist at change={number}");
        Ok(heads.pop().ok_or_else(|| ErrorCode::NotFound.with_message(message))?)
    }
}

#[derive(clap::Args)]
pub struct GetArguments {
    path: String,
    #[command(flatten)]
    selection: VersionArguments,
    /// The file to create or replace; by default stdout
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The version that the output holds now, so that only a delta is downloaded
    #[arg(long, value_name = "ID", requires = "output")]
    base: Option<String>,
}

/// The temporary file beside an output. Its name is stable, so an interrupted download resumes.
struct PartialOutput {
    path: PathBuf,
    /// Locked against another `get` of the same version to the same output.
    _lock: Handle,
}

impl PartialOutput {
    fn open(output: &Path, hash: ContentHash) -> io::Result<Self> {
        let identity = format!("{:?} {hash}", output.file_name());
        let stable_name = format!("{:.16}", ContentHash::compute(identity.as_bytes()));
        match Self::try_open(output, &stable_name)? {
            Some(partial) => Ok(partial),
            None => Self::try_open(output, &create_idempotency_key())?
                .ok_or_else(|| io::Error::other("another program took the temporary file")),
        }
    }

    /// Returns `None` if another `get` uses `name`, or did during this call.
    fn try_open(output: &Path, name: &str) -> io::Result<Option<Self>> {
        let path = output.with_file_name(format!(".deltastore-{name}.partial"));
        let lock_path = path.with_added_extension("lock");
        let file = match File::create_new(&lock_path) {
            // On a file system without locks, creating the file is what excludes the others.
            Ok(file) if !matches!(file.try_lock(), Err(TryLockError::WouldBlock)) => file,
            Ok(_) => return Ok(None),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                match File::open(&lock_path) {
                    Ok(file) if file.try_lock().is_ok() => file,
                    _ => return Ok(None),
                }
            }
            Err(error) => return Err(error),
        };
        // The previous holder removes the file before it releases the lock.
        let lock = Handle::from_file(file)?;
        let is_current = Handle::from_path(&lock_path).is_ok_and(|current| current == lock);
        Ok(is_current.then(|| Self { path, _lock: lock }))
    }
}

impl Drop for PartialOutput {
    fn drop(&mut self) {
        // A lock file that stays behind is reused by the next download.
        let _ = std::fs::remove_file(self.path.with_added_extension("lock"));
    }
}

async fn download_file(client: &Client, download: Download) -> anyhow::Result<()> {
    let bar = ProgressBar::new("reading", download.version.content.size);
    let mut results =
        client.download_files(vec![download], Arc::new(|_| Ok(())), &bar.get_progress()).await;
    Ok(results.remove(0)?)
}

/// Downloads beside `output`, then renames over it. An existing file keeps its permissions, and a
/// symbolic link to it stays a link.
async fn replace_file(
    client: &Client,
    version: VersionReference,
    base: Option<VersionReference>,
    output: &Path,
) -> anyhow::Result<()> {
    let describe_failure = || format!("cannot write file={output:?}");
    let target = output.canonicalize().unwrap_or_else(|_| output.to_owned());
    let partial =
        PartialOutput::open(&target, version.content.hash).with_context(describe_failure)?;
    let base = base.map(|version| LocalBase { file: target.clone(), version });
    download_file(client, Download { version, output: partial.path.clone(), base }).await?;
    let rename_file = || {
        // Otherwise a power loss could leave neither the old content nor the new one.
        OpenOptions::new().write(true).open(&partial.path)?.sync_data()?;
        if let Ok(metadata) = target.metadata() {
            std::fs::set_permissions(&partial.path, metadata.permissions())?;
        }
        std::fs::rename(&partial.path, &target)
    };
    let discard_download = |_: &io::Error| drop(std::fs::remove_file(&partial.path));
    rename_file().inspect_err(discard_download).with_context(describe_failure)
}

/// Returns whether `path` names a descriptor of this process, whose file must not be replaced.
fn names_descriptor(path: &Path) -> bool {
    ["/dev/stderr", "/dev/fd", "/proc/self/fd"].iter().any(|prefix| path.starts_with(prefix))
}

/// Writes to a pipe or a device, only after the whole content has passed its hash check.
async fn write_stream(
    client: &Client,
    version: VersionReference,
    mut stream: impl Write,
) -> anyhow::Result<()> {
    let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let output = directory.path().join("content");
    download_file(client, Download { version, output: output.clone(), base: None }).await?;
    match io::copy(&mut File::open(output)?, &mut stream).and_then(|_| stream.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write the content"),
    }
}

/// Prints a text file with its control characters escaped.
async fn print_text(
    client: &Client,
    version: VersionReference,
    context: &Context,
) -> anyhow::Result<()> {
    let refuse =
        || UsageError("the content is large or binary; add -o FILE or redirect stdout".into());
    anyhow::ensure!(version.content.size <= TERMINAL_BYTES_MAX, refuse());
    let bytes = client.read_bytes(&version).await?;
    let content = std::str::from_utf8(&bytes).map_err(|_| refuse())?;
    context.print(&content, |text| write_lines(text, content))
}

async fn resolve_base(
    client: &Client,
    path: &FilePath,
    id: Option<&str>,
) -> deltastore_client::Result<Option<VersionReference>> {
    let Some(id) = id else { return Ok(None) };
    Ok(VersionReference::from_version(&client.resolve_version(path, id).await?))
}

pub async fn get_file(arguments: GetArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let output = arguments.output.filter(|output| output != "-");
    if context.json && output.is_none() {
        return Err(UsageError("--json prints the version to stdout, so add -o FILE".into()).into());
    }
    let client = context.create_client()?;
    let path = locate_file(&arguments.path, &client).await?;
    let version = arguments.selection.find_version(&client, &path).await?;
    let reference = VersionReference::from_version(&version).ok_or_else(|| {
        ErrorCode::NotFound.with_message(format!(
            "version={} of path={path:?} is a deletion; `deltastore log` lists earlier versions",
            version.id
        ))
    })?;
    match output {
        None if io::stdout().is_terminal() => print_text(&client, reference, context).await?,
        None => write_stream(&client, reference, io::stdout()).await?,
        Some(output) if output == Path::new("/dev/stdout") => {
            write_stream(&client, reference, io::stdout()).await?
        }
        Some(output) if output.is_dir() => anyhow::bail!("output={output:?} is a directory"),
        Some(output)
            if names_descriptor(&output)
                || output.metadata().is_ok_and(|metadata| !metadata.is_file()) =>
        {
            let stream =
                OpenOptions::new().write(true).append(names_descriptor(&output)).open(&output);
            let stream = stream.with_context(|| format!("cannot write file={output:?}"))?;
            write_stream(&client, reference, stream).await?;
        }
        Some(output) => {
            let base = resolve_base(&client, &path, arguments.base.as_deref()).await?;
            replace_file(&client, reference, base, &output).await?;
        }
    }
    context.print(&version, |_| {})?;
    Ok(ExitStatus::Done)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second download used to remove the lock file of the first, so the third shared its file.
    #[test]
    fn concurrent_downloads_have_distinct_files_and_a_later_one_resumes() {
        let directory = tempfile::tempdir().unwrap();
        let output = directory.path().join("output");
        let open = || PartialOutput::open(&output, ContentHash::compute(b"content")).unwrap();
        let partials = [open(), open(), open()];
        let paths = partials.each_ref().map(|partial| partial.path.clone());
        assert_eq!(std::collections::BTreeSet::from_iter(&paths).len(), 3);
        drop(partials);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
        assert_eq!(open().path, paths[0]);
    }
}
