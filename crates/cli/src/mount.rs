//! `deltastore mount`.

use std::path::{Path, PathBuf};

use deltastore_client::{ChangeSelector, Revision};
use deltastore_mount::{Mount, MountOptions, Target, update_mount};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::content_cache::create_content_cache;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::operator::start_logging;
use crate::output::escape_text;

#[derive(clap::Args)]
#[command(override_usage = "deltastore mount [OPTIONS] <PREFIX> <DIRECTORY>\n       \
                            deltastore mount [OPTIONS] --update <DIRECTORY>")]
pub struct MountArguments {
    /// The directory of the store, such as game/main
    #[arg(required_unless_present = "update", requires = "directory")]
    prefix: Option<String>,
    /// An empty or new directory
    directory: Option<PathBuf>,
    /// Use the tree at this change: its number, or at least 12 digits of its id [default: the latest]
    #[arg(long, value_name = "N")]
    change: Option<ChangeSelector>,
    /// Use the versions of this tag
    #[arg(long, value_name = "NAME", conflicts_with = "change")]
    tag: Option<String>,
    /// Move a running mount to another tree; only changed files get new times
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["prefix", "allow_other", "passthrough"])]
    update: Option<PathBuf>,
    /// Let other users, such as those of a container, read the files
    #[arg(long)]
    allow_other: bool,
    /// As root: faster repeated reads of large files, and slower opens of all files
    #[arg(long)]
    passthrough: bool,
}

fn describe_mount(directory: &Path, revision: &Revision) -> Value {
    let (number, tag) = match revision {
        Revision::Number(number) => (Some(number), None),
        Revision::Tag(name) => (None, Some(name)),
    };
    json!({"directory": directory.to_string_lossy(), "number": number, "tag": tag})
}

fn update_directory(directory: &Path, target: Target, context: &Context) -> anyhow::Result<()> {
    let report = update_mount(directory, target)?;
    let mut document = describe_mount(directory, &report.revision);
    document["changed_file_count"] = report.changed_file_count.into();
    let line = format!(
        "Updated {} to {}; changed files: {}",
        directory.display(),
        report.revision,
        report.changed_file_count
    );
    context.print(&document, |text| *text = escape_text(&line) + "\n")
}

async fn serve_directory(
    prefix: &str,
    directory: &Path,
    options: MountOptions,
    context: &Context,
) -> anyhow::Result<()> {
    let mut client = context.create_client()?;
    if let Some(cache) = create_content_cache()? {
        client = client.with_content_cache(cache.into_long_lived());
    }
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut stop = std::pin::pin!(async {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    });
    let mount = tokio::select! {
        mount = Mount::start(client, prefix, directory, options) => mount?,
        () = &mut stop => anyhow::bail!("a signal stopped the command before the tree was mounted"),
    };
    let line = format!("Mounted {prefix} at {} on {}", mount.revision, mount.directory.display());
    context.print(&describe_mount(&mount.directory, &mount.revision), |text| {
        *text = escape_text(&line) + "\n"
    })?;
    Ok(mount.serve_until(stop).await?)
}

pub fn run_mount(arguments: MountArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let MountArguments { prefix, directory, change, tag, update, allow_other, passthrough } =
        arguments;
    let target = change.map(Target::Change).or(tag.map(Target::Tag)).unwrap_or_default();
    match (update, prefix.zip(directory)) {
        (Some(directory), _) => update_directory(&directory, target, context)?,
        (None, positional) => {
            let (prefix, directory) = positional.expect("clap requires both without --update");
            // fuser warns of each kind of request that it leaves to the kernel.
            start_logging(context.json, "info,fuser=error")?;
            let options = MountOptions {
                target,
                allows_other_users: allow_other,
                uses_passthrough: passthrough,
            };
            context.block_on(serve_directory(&prefix, &directory, options, context))?;
        }
    }
    Ok(ExitStatus::Done)
}
