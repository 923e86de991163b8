//! `deltastore backup create|verify|restore|purge|get`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::ensure;
use deltastore_backup::{Backup, CreateReport, LaterPurges, RestoreOptions};
use deltastore_client::{Client, Purge};
use deltastore_model::api::{ClusterReply, VersionDocument, VersionReference};
use deltastore_model::{ChangeId, Name};
use serde_json::json;

use super::purge::{get_purge_directory, write_purges};
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::files::parse_path;
use crate::output::{format_bytes, format_count, print_warning, write_line};

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const READY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Copy what the cluster has and DIR lacks, verifying each content
    Create {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Also check all that DIR holds, and fetch again what is damaged
        #[arg(long)]
        repair: bool,
    },
    /// Rebuild everything in DIR and check its hash; needs no cluster
    Verify {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
    /// Restore DIR into a running, empty cluster of any shape, or continue to
    Restore {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Leave this purge out, so that its contents return
        #[arg(long = "undo-purge", value_name = "ID")]
        undone_purges: Vec<ChangeId>,
        /// Restore what is intact if DIR is damaged
        #[arg(long)]
        allow_damage: bool,
        /// Keep earlier tokens valid, including those revoked after the backup; by default, all
        /// but this command's are revoked
        #[arg(long)]
        keep_tokens: bool,
    },
    /// Erase from DIR the contents that the cluster has purged
    Purge {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// A purge to apply; by default, all
        #[arg(long = "id", value_name = "ID")]
        ids: Vec<ChangeId>,
        /// Erase the contents; without it, only list the purges whose contents DIR holds
        #[arg(long)]
        yes: bool,
    },
    /// Write one version from DIR to a new file, even if the cluster has purged it
    Get {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        path: String,
        #[arg(long, value_name = "ID")]
        version: String,
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
    },
}

/// Returns a function that prints a line of progress at most once in `REPORT_INTERVAL`.
fn create_reporter() -> impl Fn(String) + Sync {
    let last_time = Mutex::new(Instant::now());
    move |line| {
        if let Ok(mut time) = last_time.lock()
            && time.elapsed() >= REPORT_INTERVAL
        {
            *time = Instant::now();
            eprintln!("{line}");
        }
    }
}

fn write_uncopied(versions: &[VersionReference], text: &mut String) {
    for VersionReference { path, id } in versions {
        write_line(text, &format!("NOT BACKED UP {path} {id}"));
    }
}

fn describe_backup(report: &CreateReport, text: &mut String) {
    write_uncopied(&report.uncopied_versions, text);
    let is_complete = report.missing_sites.is_empty() && report.uncopied_versions.is_empty();
    *text += &format!(
        "The backup is {} as of {:.0}: {} new, {} in all, {} stored for {} of full copies.\n",
        if is_complete { "complete" } else { "INCOMPLETE" },
        report.time,
        format_count(report.new_content_count as usize, "content"),
        report.content_count,
        format_bytes(report.stored_bytes),
        format_bytes(report.logical_bytes),
    );
    if report.is_abandoned {
        *text += "This site is ABANDONED: it has missed a restore, and has no save since then.\n";
    }
    if report.unerased_count > 0 {
        let contents = format_count(report.unerased_count, "content");
        *text += &format!("It holds {contents} that the cluster has purged; see `backup purge`.\n");
    }
}

/// Names `missing_sites` on stderr, and returns the exit status.
fn report_completeness(is_intact: bool, missing_sites: &BTreeSet<Name>) -> ExitStatus {
    if !missing_sites.is_empty() {
        print_warning(&format!(
            "the backup is incomplete: sites {} did not answer, and the saves that only they hold \
             are missing. Run `deltastore backup create` again when they are back",
            Vec::from_iter(missing_sites.iter().cloned()).join(", ")
        ));
    }
    if is_intact && missing_sites.is_empty() { ExitStatus::Done } else { ExitStatus::Failed }
}

async fn create_backup(
    directory: &Path,
    repairs: bool,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let (client, backup) =
        (context.create_client_without_forks()?, Backup::open_or_create(directory, repairs)?);
    let report = backup.copy_cluster(&client, repairs, &create_reporter()).await?;
    context.print(&report, |text| describe_backup(&report, text))?;
    Ok(report_completeness(report.uncopied_versions.is_empty(), &report.missing_sites))
}

fn write_damage(versions: &[VersionReference], text: &mut String) {
    for VersionReference { path, id } in versions {
        write_line(text, &format!("DAMAGED {path} {id}"));
    }
}

async fn verify_backup(directory: &Path, context: &Context) -> anyhow::Result<ExitStatus> {
    let report = Backup::open(directory, false)?.check_files(&create_reporter()).await?;
    let damaged_count = report.damaged_versions.len();
    context.print(&report, |text| {
        write_damage(&report.damaged_versions, text);
        let versions = format_count(report.version_count as usize, "version");
        *text +=
            &format!("The backup of {:.0} has {versions}, {damaged_count} damaged.\n", report.time);
        text.extend(
            (damaged_count > 0).then_some("`backup create --repair` fetches them again.\n"),
        );
    })?;
    Ok(report_completeness(damaged_count == 0, &report.missing_sites))
}

/// The nodes catch up once at the end of a restore, as after a restart. Those of a lost site never do.
async fn wait_until_ready(client: &Client) {
    let is_ready = |reply: ClusterReply| {
        let sites = reply.layout.sites.iter().filter(|site| site.is_voter());
        let nodes = sites.flat_map(|site| &site.nodes);
        nodes.filter_map(|node| reply.find_status(&node.name)).all(|status| status.is_ready())
    };
    let start_time = Instant::now();
    while start_time.elapsed() < READY_TIMEOUT {
        let reply = client.get_json::<ClusterReply>("/v1/cluster").await;
        if reply.is_ok_and(is_ready) {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    print_warning("some nodes are still catching up; see `deltastore cluster status`");
}

async fn restore_backup(
    directory: &Path,
    options: RestoreOptions,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let (client, backup) =
        (context.create_client_without_forks()?, Backup::open(directory, options.allows_damage)?);
    let token = crate::login::load_client_options()?.token;
    if options.allows_damage {
        backup.recover_system_records()?;
    }
    anyhow::ensure!(
        !deltastore_server::has_revocation(
            &backup.run_with_recovery(|| backup.list_system_paths())?,
            &token
        ),
        "the backup has a revocation of this token; use another one, or create one with \
         `deltastore token create --dir DIR --user NAME --admin`"
    );
    if let Ok(directory) = get_purge_directory() {
        for Purge { id, path, .. } in backup.add_local_purges(&directory)? {
            print_warning(&format!(
                "added purge={id} of path={path:?}, which this machine made after the backup; a \
                 restore applies it, unless it has `--undo-purge {id}`"
            ));
        }
    }
    let report = backup.restore_cluster(&client, &options, &create_reporter()).await?;
    wait_until_ready(&client).await;
    let is_intact = report.damaged_versions.is_empty()
        && report.uncopied_versions.is_empty()
        && !report.has_lost_records;
    context.print(&report, |text| {
        write_damage(&report.damaged_versions, text);
        write_uncopied(&report.uncopied_versions, text);
        *text += &match report.was_finished {
            true => format!("The backup of {:.0} is restored already.\n", report.time),
            false => format!("Restored the backup of {:.0}.\n", report.time),
        };
        *text += match options.keeps_tokens {
            true => "Repeat the purges and revocations that were made since then.\n",
            false => "Every token but this one is revoked. Repeat the purges that were made since then, before you create tokens.\n",
        };
        if report.has_lost_records {
            *text += "Damaged records and their descendants are missing. Their numbers and the later ones of their depots now give an error.\n";
        }
        for branch in &report.dropped_branches {
            *text += &format!("Dropped branch={branch:?} and the edits of its inherited files, because the damage makes its source uncertain.\n");
        }
        if report.has_lost_system_records {
            *text += "Purges, access rules, policies or tags are missing, so everyone but admins is denied everything. Repeat them, run `access add-branch` for each branch of copies, and then remove the last rule of `deltastore access list`.\n";
        }
        if !report.damaged_versions.is_empty() || !report.uncopied_versions.is_empty() {
            *text += "The listed versions have no content; purge them, so that repair stops seeking it.\n";
        }
    })?;
    Ok(report_completeness(is_intact, &report.missing_sites))
}

/// Like `Backup::fetch_later_purges`. It needs no cluster if `backup` has all of `ids`.
async fn fetch_later_purges(
    backup: &Backup,
    ids: &[ChangeId],
    copies_records: bool,
    context: &Context,
) -> anyhow::Result<LaterPurges> {
    if !ids.is_empty() && backup.run_with_recovery(|| backup.has_purges(ids))? {
        return Ok(LaterPurges::default());
    }
    ensure!(
        crate::login::has_cluster()?,
        "DELTASTORE_URL is not set; set it or run `deltastore login URL`"
    );
    backup.fetch_later_purges(&context.create_client_without_forks()?, ids, copies_records).await
}

fn purge_backup(
    directory: &Path,
    mut ids: Vec<ChangeId>,
    erases: bool,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let backup = Backup::open(directory, false)?;
    let (later_purges, problem) =
        match context.block_on(fetch_later_purges(&backup, &ids, erases, context)) {
            Ok(LaterPurges { purges, missing_sites }) if missing_sites.is_empty() => (purges, None),
            Ok(LaterPurges { purges, missing_sites }) => {
                (purges, Some(format!("sites {} did not answer", missing_sites.join(", "))))
            }
            Err(error) => (Vec::new(), Some(format!("{error:#}"))),
        };
    if let Some(problem) = &problem {
        print_warning(&format!(
            "purges after this directory's last `backup create` may be missing: {problem}"
        ));
    }
    let is_incomplete = problem.is_some() && erases && ids.is_empty();
    let mut purges = backup.run_with_recovery(|| backup.list_unerased_purges())?;
    purges.extend(later_purges.into_iter().filter(|_| !erases));
    if ids.is_empty() {
        ids.extend(purges.iter().map(|purge| purge.id));
    }
    purges.retain(|purge| ids.contains(&purge.id));
    if erases {
        backup.run_with_recovery(|| backup.erase_purges(&ids))?;
    }
    context.print(&json!({"purges": purges, "erased": erases}), |text| {
        write_purges(&purges, text);
        *text += match (purges.is_empty(), erases) {
            (true, _) => "The backup holds no content of a purge that it knows.\n",
            (false, true) => "Their contents are erased from the backup.\n",
            (false, false) => {
                "Nothing was erased. Add --yes to erase their contents from the backup, for good.\n"
            }
        };
    })?;
    Ok(if is_incomplete { ExitStatus::Failed } else { ExitStatus::Done })
}

fn extract_version(
    directory: &Path,
    path: &str,
    id_prefix: &str,
    output: &Path,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    ensure!(!output.exists(), "file={output:?} exists; name a new one");
    let backup = Backup::open(directory, false)?;
    let (path, output) = (parse_path(path)?, std::path::absolute(output)?);
    let (version, file) = backup.run_with_recovery(|| {
        let version = backup.find_version(&path, id_prefix)?;
        let mut file = tempfile::NamedTempFile::new_in(output.parent().unwrap_or(&output))?;
        backup.read_content(&version, &mut file)?;
        Ok((version, file))
    })?;
    file.persist_noclobber(&output)?.sync_all()?;
    context.print(&VersionDocument::from(version), |_| {})?;
    Ok(ExitStatus::Done)
}

pub fn run_command(command: BackupCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        BackupCommand::Create { directory, repair } => {
            context.block_on(create_backup(&directory, repair, context))
        }
        BackupCommand::Verify { directory } => context.block_on(verify_backup(&directory, context)),
        BackupCommand::Restore { directory, undone_purges, allow_damage, keep_tokens } => {
            let options = RestoreOptions {
                undone_purges,
                allows_damage: allow_damage,
                keeps_tokens: keep_tokens,
            };
            context.block_on(restore_backup(&directory, options, context))
        }
        BackupCommand::Purge { directory, ids, yes } => purge_backup(&directory, ids, yes, context),
        BackupCommand::Get { directory, path, version, output } => {
            extract_version(&directory, &path, &version, &output, context)
        }
    }
}
