//! `deltastore put`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use deltastore_client::{
    Client, Error, SaveEntry, SaveRequest, SaveSource, SavedVersion, Upload, UploadInput, Version,
    VersionReference, create_idempotency_key,
};
use deltastore_model::{ContentHash, ErrorCode, FilePath};
use futures::future::try_join_all;
use tempfile::NamedTempFile;

use super::parse_path;
use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::output::{ProgressBar, SHORT_ID_DIGITS, describe_version, escape_text};

#[derive(clap::Args, Debug)]
pub struct PutArguments {
    /// The local file, or `-` for stdin
    file: PathBuf,
    /// Its path in the store
    path: String,
    /// The version that this one follows, as an id or a unique prefix; several make a merge
    #[arg(long = "parent", value_name = "ID")]
    parents: Vec<String>,
    /// Save without a parent although the file exists, which adds a head
    #[arg(long, conflicts_with = "parents")]
    new_root: bool,
    #[arg(short, long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    #[arg(allow_hyphen_values = true)]
    message: String,
    /// The same save with the same key is the same version, on any machine
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
}

/// The file that keeps the key of a save with an unknown outcome for the next identical command.
struct PendingKey(PathBuf);

impl PendingKey {
    fn new(arguments: &PutArguments, size: u64) -> Option<Self> {
        let identity = format!("{:?} {arguments:?} {size}", std::env::current_dir().ok());
        let name = format!("{:.32}", ContentHash::compute(identity.as_bytes()));
        Some(Self(crate::login::get_config_directory().ok()?.join("pending").join(name)))
    }

    fn read_key(&self) -> Option<String> {
        std::fs::read_to_string(&self.0).ok().filter(|key| !key.is_empty())
    }

    fn write_key(&self, key: &str) -> io::Result<()> {
        std::fs::create_dir_all(self.0.parent().expect("the path ends in pending/NAME"))?;
        std::fs::write(&self.0, key)
    }
}

/// Copies stdin or a pipe to a temporary file, because an upload reads its input more than once.
fn spool_stream(path: &Path) -> io::Result<Option<NamedTempFile>> {
    let mut reader: Box<dyn io::Read> = if path == "-" {
        Box::new(io::stdin())
    } else if path.metadata()?.is_file() {
        return Ok(None);
    } else {
        Box::new(std::fs::File::open(path)?)
    };
    let mut copy = NamedTempFile::new()?;
    let size_limit = deltastore_model::limits::CONTENT_BYTES_MAX + 1;
    io::copy(&mut io::Read::take(&mut reader, size_limit), &mut copy)?;
    Ok(Some(copy))
}

async fn check_file_is_new(client: &Client, path: &FilePath) -> anyhow::Result<()> {
    let heads = client.get_heads(path).await?;
    let options: Vec<_> =
        heads.iter().map(|head| format!("--parent {:.SHORT_ID_DIGITS$}", head.id)).collect();
    let message = format!(
        "path={path:?} exists; add `{}` to follow its {}, or `--new-root` to add a head",
        options.join(" "),
        if heads.len() == 1 { "head" } else { "heads and merge them" },
    );
    match heads.len() {
        0 => Ok(()),
        1 => Err(UsageError(message).into()),
        _ => Err(Error::MultipleHeads { message, heads }.into()),
    }
}

fn create_entry(path: FilePath, parents: &[Version], file: &Path) -> SaveEntry {
    let base = parents.first().and_then(VersionReference::from_version);
    let input = UploadInput::File(file.to_owned());
    SaveEntry {
        path,
        parents: parents.iter().map(|parent| parent.id).collect(),
        // Only the executable bit describes the file rather than one version of it.
        attributes: (parents.iter().take(1).flat_map(|parent| parent.attributes.clone()))
            .filter(|(name, _)| name == "executable")
            .collect(),
        source: SaveSource::Upload(Upload { input, base, copied_from: None, expected_hash: None }),
    }
}

/// Tells who saved the other heads, and how to merge them.
async fn report_other_heads(client: &Client, saved: &SavedVersion) {
    let Version { path, id, .. } = &saved.version;
    let mut text = format!("warning: {} has other heads:\n", escape_text(path.as_str()));
    let mut options = format!("--parent {id:.SHORT_ID_DIGITS$}");
    for &head_id in &saved.other_heads {
        // The save is durable, so a failed look-up must not make the command fail.
        let head = client.get_version(path, head_id).await;
        let line = head.map_or_else(|_| head_id.to_string(), |head| describe_version(&head));
        text += &format!("  {line}\n");
        options += &format!(" --parent {head_id:.SHORT_ID_DIGITS$}");
    }
    let _ = writeln!(io::stderr(), "{text}To merge them, put the merged file with `{options}`.");
}

pub async fn put_file(arguments: PutArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let (path, client) = (parse_path(&arguments.path)?, context.create_client()?);
    let describe_failure = || format!("cannot read file={:?}", arguments.file);
    let spool = spool_stream(&arguments.file).with_context(describe_failure)?;
    let file = spool.as_ref().map_or(&*arguments.file, NamedTempFile::path);
    let size = file.metadata().with_context(describe_failure)?.len();
    let pending = PendingKey::new(&arguments, size);
    let pending_key = pending.as_ref().and_then(PendingKey::read_key);
    let is_repeated = pending_key.is_some();
    let key =
        (arguments.idempotency_key.clone().or(pending_key)).unwrap_or_else(create_idempotency_key);

    let saving = async {
        if arguments.parents.is_empty() && !arguments.new_root && !is_repeated {
            check_file_is_new(&client, &path).await?;
        }
        let lookups = arguments.parents.iter().map(|id| client.resolve_version(&path, id));
        let entry = create_entry(path.clone(), &try_join_all(lookups).await?, file);
        let request = SaveRequest {
            idempotency_key: key.clone(),
            message: arguments.message.clone(),
            author: None,
            time: None,
            entries: vec![entry],
        };
        let bar = ProgressBar::new("saving", size);
        anyhow::Ok(client.save_change(request, &bar.get_progress()).await?.remove(0))
    };
    let saved = match saving.await {
        Ok(saved) => saved,
        Err(error) => return Err(keep_outcome_unknown(error, pending.as_ref(), &key, is_repeated)),
    };
    context.print(&saved, |text| *text = format!("{}\n", saved.version.id))?;
    if let Some(pending) = pending.filter(|_| is_repeated) {
        std::fs::remove_file(&pending.0)
            .with_context(|| format!("cannot remove {:?}", pending.0))?;
    }
    if !saved.other_heads.is_empty() {
        report_other_heads(&client, &saved).await;
    }
    Ok(ExitStatus::Done)
}

/// Stores `key` after an unknown outcome. That outcome stays unknown when a repetition fails too.
fn keep_outcome_unknown(
    error: anyhow::Error,
    pending: Option<&PendingKey>,
    key: &str,
    is_repeated: bool,
) -> anyhow::Error {
    let code = error.downcast_ref::<Error>().and_then(Error::get_code);
    if code != Some(ErrorCode::OutcomeUnknown) && !is_repeated {
        return error;
    }
    let remedy = match pending.map(|pending| pending.write_key(key)) {
        Some(Ok(())) => "run the same command again".into(),
        _ => format!("run it again with --idempotency-key {key}"),
    };
    let message = format!("the outcome of the save is unknown; {remedy}\ncause: {error:#}");
    ErrorCode::OutcomeUnknown.with_message(message).into()
}
