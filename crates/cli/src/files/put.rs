//! `deltastore put`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use deltastore_client::{
    Client, CommitOptions, Error, SaveEntry, SaveRequest, SaveSource, SavedVersion, Upload,
    UploadInput, Version, VersionReference, create_idempotency_key, ignore_error,
};
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::{
    Change, ChangeHeader, Content, ContentHash, Entry, ErrorCode, FilePath, IdempotencyKey,
};
use futures::future::try_join_all;
use tempfile::NamedTempFile;

use super::parse_path;
use super::pending_key::{PendingKey, get_pending_directory};
use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::output::{ProgressBar, SHORT_ID_DIGITS, describe_version, escape_text};

#[derive(clap::Args, Clone, Debug)]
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
    /// Save the file even if another user has locked it
    #[arg(long)]
    force: bool,
    #[arg(short, long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    #[arg(allow_hyphen_values = true)]
    message: String,
    /// The same save with the same key is the same version, on any machine
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
}

impl PutArguments {
    /// Returns an id that a repetition of this command for the same `hash` has too, with or without
    /// `--force`.
    fn compute_command_id(&self, hash: ContentHash) -> String {
        let arguments = Self { force: false, ..self.clone() };
        let identity = format!("{:?} {arguments:?} {hash}", std::env::current_dir().ok());
        format!("{:.32}", ContentHash::compute(identity.as_bytes()))
    }

    fn requires_new_file(&self) -> bool {
        self.parents.is_empty() && !self.new_root
    }
}

/// Copies stdin or a pipe to a temporary file, because an upload reads its input more than once.
fn spool_stream(path: &Path) -> io::Result<Option<NamedTempFile>> {
    let mut reader: Box<dyn io::Read> = if path == "-" {
        Box::new(io::stdin())
    } else if path.metadata()?.is_file() {
        return Ok(None);
    } else if path.is_dir() {
        return Err(io::ErrorKind::IsADirectory.into());
    } else {
        Box::new(std::fs::File::open(path)?)
    };
    let mut copy = NamedTempFile::new()?;
    let size_limit = CONTENT_BYTES_MAX + 1;
    io::copy(&mut io::Read::take(&mut reader, size_limit), &mut copy)?;
    Ok(Some(copy))
}

/// Returns the refusal of a first version of `path`, if it has heads.
async fn find_existence_error(
    client: &Client,
    path: &FilePath,
) -> anyhow::Result<Option<anyhow::Error>> {
    let heads = client.get_heads(path).await?;
    let options: Vec<_> =
        heads.iter().map(|head| format!("--parent {:.SHORT_ID_DIGITS$}", head.id)).collect();
    let message = format!(
        "path={path:?} exists; add `{}` to follow its {}, or `--new-root` to add a head",
        options.join(" "),
        if heads.len() == 1 { "head" } else { "heads and merge them" },
    );
    Ok(match heads.len() {
        0 => None,
        1 => Some(UsageError(message).into()),
        _ => Some(Error::MultipleHeads { message, heads }.into()),
    })
}

/// Returns whether this site has the root of `path` that this user's save with these values creates.
async fn is_root_stored(
    client: &Client,
    path: &FilePath,
    content: Content,
    message: &str,
    key: &str,
) -> anyhow::Result<bool> {
    let header = ChangeHeader {
        // HTTP drops the white space around a header's value.
        idempotency_key: IdempotencyKey::compute(key.trim_ascii().as_bytes()),
        author: client.get_grant().await?.user.into(),
        message: message.into(),
        authored_time_us: None,
    };
    let entry = Entry { content: Some(content), ..Entry::new(path.clone()) };
    let id = Change::new(header, vec![entry])?.get_id().get_version_id(0);
    Ok(ignore_error(client.get_version(path, id).await, ErrorCode::NotFound)?.is_some())
}

fn create_entry(
    path: FilePath,
    parents: &[Version],
    input: UploadInput,
    hash: ContentHash,
) -> SaveEntry {
    let base = parents.first().and_then(VersionReference::from_version);
    SaveEntry {
        path,
        parents: parents.iter().map(|parent| parent.id).collect(),
        // Only the executable bit describes the file rather than one version of it.
        attributes: (parents.iter().take(1).flat_map(|parent| parent.attributes.clone()))
            .filter(|(name, _)| name == "executable")
            .collect(),
        source: SaveSource::Upload(Upload {
            input,
            base,
            copied_from: None,
            expected_hash: Some(hash),
        }),
        origin: None,
    }
}

/// Tells who saved the other heads, and how to merge them.
async fn report_other_heads(client: &Client, saved: &SavedVersion) {
    let Version { path, id, .. } = &saved.version;
    let mut text = format!("warning: {} has other heads:\n", escape_text(path.as_str()));
    let mut options = format!("--parent {id:.SHORT_ID_DIGITS$}");
    // The save is durable, so a failed look-up must not make the command fail.
    let heads = client.get_heads(path).await.unwrap_or_default();
    for &head_id in &saved.other_heads {
        let head = heads.iter().find(|head| head.id == head_id);
        let line = head.map_or_else(|| head_id.to_string(), describe_version);
        text += &format!("  {line}\n");
        options += &format!(" --parent {head_id:.SHORT_ID_DIGITS$}");
    }
    let _ = writeln!(io::stderr(), "{text}To merge them, put the merged file with `{options}`.");
}

pub async fn put_file(arguments: PutArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let (path, client) = (parse_path(&arguments.path)?, context.create_client()?);
    let is_key_blank = arguments.idempotency_key.as_ref().is_some_and(|key| key.trim().is_empty());
    anyhow::ensure!(
        !is_key_blank,
        UsageError("--idempotency-key is empty; give a key, or omit the option".into())
    );
    let describe_failure = || format!("cannot read file={:?}", arguments.file);
    let spool = spool_stream(&arguments.file).with_context(describe_failure)?;
    let file = spool.as_ref().map_or(&*arguments.file, NamedTempFile::path);
    let size = file.metadata().with_context(describe_failure)?.len();
    deltastore_client::check_content_size(&path, size)?;
    let input = UploadInput::File(file.to_owned());
    let content = Content { hash: input.compute_hash()?, size };
    let directory = get_pending_directory();
    let (directory, command_id) =
        (directory.as_deref(), arguments.compute_command_id(content.hash));
    let mut pending =
        directory.and_then(|directory| PendingKey::find_abandoned(directory, &command_id));
    let is_repeated = pending.is_some();
    let key = (pending.as_ref().map(|pending| pending.key.clone()))
        .or_else(|| arguments.idempotency_key.clone())
        .unwrap_or_else(create_idempotency_key);

    let saving = async {
        if arguments.requires_new_file()
            && !is_repeated
            && let Some(error) = find_existence_error(&client, &path).await?
            && !(arguments.idempotency_key.is_some()
                && is_root_stored(&client, &path, content, &arguments.message, &key).await?)
        {
            return Err(error);
        }
        let lookups = arguments.parents.iter().map(|id| client.resolve_version(&path, id));
        let entry = create_entry(path.clone(), &try_join_all(lookups).await?, input, content.hash);
        let request = SaveRequest {
            idempotency_key: key.clone(),
            message: arguments.message.clone(),
            author: None,
            time: None,
            entries: vec![entry],
        };
        if let Some(directory) = directory.filter(|_| !is_repeated) {
            // A user without a writable configuration directory can still save.
            pending = PendingKey::create(directory, &command_id, &key).ok();
        }
        let bar = ProgressBar::new("saving", size);
        let options = CommitOptions { is_forced: arguments.force, ..Default::default() };
        let saved =
            client.save_change_with(request, &options, &bar.get_progress()).await?.remove(0);
        drop(bar);
        let printing = context.print(&saved, |text| *text = format!("{}\n", saved.version.id));
        printing.map_err(|error| create_print_error(&saved, &error))?;
        if !saved.other_heads.is_empty() {
            report_other_heads(&client, &saved).await;
        }
        anyhow::Ok(ExitStatus::Done)
    };
    match saving.await {
        // An unknown outcome stays unknown when a repetition fails too.
        Err(error) if is_repeated || has_code(&error, ErrorCode::OutcomeUnknown) => {
            if let Some(refusal) = error.downcast_ref().and_then(Error::get_lock_refusal) {
                let refusal =
                    anyhow::Error::from(Error::LockedAfterLostReply(refusal.clone().into()));
                return Err(match pending {
                    Some(_) => refusal,
                    None => refusal.context(format!("a repetition needs --idempotency-key {key}")),
                });
            }
            let new_root = if arguments.requires_new_file() { " --new-root" } else { "" };
            let remedy = match pending {
                Some(_) => "run the same command again".into(),
                None => format!("run it again with{new_root} --idempotency-key {key}"),
            };
            let message = format!("the outcome of the save is unknown; {remedy}\ncause: {error:#}");
            Err(ErrorCode::OutcomeUnknown.with_message(message).into())
        }
        result => {
            pending.into_iter().for_each(PendingKey::remove);
            result
        }
    }
}

/// The version is stored, so this must not be the status of a failed save.
fn create_print_error(saved: &SavedVersion, error: &anyhow::Error) -> Error {
    let message = format!("cannot print version={}: {error:#}", saved.version.id);
    ErrorCode::OutcomeUnknown.with_message(message).into()
}

fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    error.downcast_ref::<Error>().and_then(Error::get_code) == Some(code)
}
