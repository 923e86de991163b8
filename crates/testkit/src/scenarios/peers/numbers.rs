//! Commands on change numbers in a large workspace, with a short history and a ten times longer one.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use deltastore_model::ContentHash;
use serde_json::Value;

use super::sandbox::Sandbox;
use super::workspace::{INITIALIZE, check_files, create_editors, edit_files};
use crate::cluster::{Cluster, SaveRequest, Target, wait_until};
use crate::load::run_tasks;
use crate::scenarios::{Bench, REPLICATION_TIMEOUT};

const REPEAT_COUNT: usize = 7;
const CHANGED_FILE_COUNT: usize = 10;
/// The history consists of single saves of this many other files of the workspace.
const BUSY_FILE_COUNT: usize = 500;
const SAVE: &str = r#"cd work; "$DELTASTORE" save -m edit; "$DELTASTORE" changes -n 1 --json"#;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 200_000)]
    files: usize,
    /// The changes of the short history
    #[arg(long, default_value_t = 20_000)]
    changes: usize,
}

/// A change number, with the names and hashes of the changed files there.
type Tree = (String, Vec<(String, blake3::Hash)>);

/// Returns the duration of `script` in seconds, and the JSON on the last line of its output.
async fn run_for_json(
    sandbox: &Sandbox,
    script: &str,
    arguments: &[String],
) -> Result<(f64, Value)> {
    let seconds = sandbox.run_script(&format!("exec >output; {script}"), 0, arguments).await?;
    let output = std::fs::read_to_string(sandbox.get_path("output"))?;
    Ok((seconds, serde_json::from_str(output.lines().last().context("no output")?)?))
}

async fn extend_history(target: Arc<Target>, path: String, version_count: usize) -> Result<()> {
    let node = &target.sites[0][0];
    let mut parents =
        Vec::from_iter(target.get_heads(node, &path).await?.iter().map(|head| head.id));
    for _ in 0..version_count {
        let key = format!("{:x}", fastrand::u128(..));
        let (hash, content) = (ContentHash::compute(key.as_bytes()), key.clone().into());
        let request = SaveRequest { key, parents, first_parent: None, content, hash };
        let save = async || Ok(target.save_file(node, &path, &request).await?);
        parents = vec![wait_until(REPLICATION_TIMEOUT, save).await?.id];
    }
    Ok(())
}

async fn measure_reads(
    bench: &mut Bench,
    sandbox: &Sandbox,
    trees: &[Tree],
    label: &str,
) -> Result<()> {
    let numbers: Vec<_> = trees.iter().map(|(number, _)| number.clone()).collect();
    sandbox.run_script(r#"cd build; "$DELTASTORE" sync --change $2"#, 0, &numbers).await?;
    let commands = [
        ("sync back", "sync --change $1", "files", CHANGED_FILE_COUNT, trees.first()),
        ("sync forward", "sync --change $2", "files", CHANGED_FILE_COUNT, trees.last()),
        ("diff", "diff $1 $2", "files", CHANGED_FILE_COUNT, None),
        ("page of changes", "changes -n 1000", "changes", 1000, None),
    ];
    let mut times = commands.map(|_| Vec::new());
    for _ in 0..REPEAT_COUNT {
        for ((_, command, field, expected_count, tree), times) in commands.iter().zip(&mut times) {
            let script = format!(r#"cd build; "$DELTASTORE" {command} --json"#);
            let (seconds, output) = run_for_json(sandbox, &script, &numbers).await?;
            let count = output[field].as_array().map(Vec::len);
            ensure!(count == Some(*expected_count), "command={command:?} gave count={count:?}");
            tree.iter().try_for_each(|(_, files)| check_files(sandbox, "build", files))?;
            times.push(seconds);
        }
    }
    for ((name, ..), times) in commands.iter().zip(times) {
        bench.add_median_and_worst(&format!("{label}: {name}"), "s", times, "<= 0.2");
    }
    Ok(())
}

async fn measure_writes(
    bench: &mut Bench,
    cluster: &Cluster,
    sandbox: &Sandbox,
    number: &str,
) -> Result<()> {
    let get_content_bytes = async || {
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        cluster.get_site_mean(|status| status.content_bytes).await
    };
    for (name, command, bytes_goal, seconds_goal) in [
        ("tag of a number", "tag create ${PREFIX}number --change $1", "<= 1000", ""),
        ("tag of a workspace", "tag create ${PREFIX}workspace", "<= 10000", ""),
        ("branch", "branch create $PREFIX ${PREFIX%/}-release --change $1", "0", "<= 10"),
    ] {
        let initial_bytes = get_content_bytes().await?;
        let script = format!(r#"cd build; "$DELTASTORE" {command} --json"#);
        let (seconds, output) = run_for_json(sandbox, &script, &[number.into()]).await?;
        println!("{name}: {output}");
        bench.results.add_goal(format!("{name} s"), seconds, seconds_goal);
        let stored_bytes = get_content_bytes().await? - initial_bytes;
        bench.results.add_goal(format!("{name}: content per site B"), stored_bytes, bytes_goal);
    }
    Ok(())
}

pub async fn run_numbers(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let cluster = Cluster::open(&bench.options).await?;
    let sandboxes = [Sandbox::create_for_product(&cluster, 0).await?];
    let (sandbox, mut editors) = (&sandboxes[0], create_editors(arguments.files, 200, bench.seed));
    ensure!(editors.len() >= 2 * CHANGED_FILE_COUNT, "files={} is too few", editors.len());
    sandbox.run_script(INITIALIZE, 0, &[]).await?;
    let mut trees = Vec::new();
    for file_count in [editors.len(), CHANGED_FILE_COUNT, 2 * CHANGED_FILE_COUNT] {
        let mut files = edit_files(&sandboxes, &mut editors[..file_count])?;
        files.truncate(CHANGED_FILE_COUNT);
        trees.push((
            run_for_json(sandbox, SAVE, &[]).await?.1["changes"][0]["number"].to_string(),
            files,
        ));
    }
    let clone = r#""$DELTASTORE" clone "$PREFIX" build --change $1"#;
    let seconds = sandbox.run_script(clone, 0, &[trees[1].0.clone()]).await?;
    bench.results.add_figure("clone --change s", seconds);
    let (_, prefix) =
        sandbox.environment.iter().find(|(name, _)| *name == "PREFIX").context("no prefix")?;
    for (added_count, total_count) in [(1, 1), (9, 10)] {
        let version_count = (added_count * arguments.changes).div_ceil(BUSY_FILE_COUNT);
        let extend = |index| {
            extend_history(cluster.target.clone(), format!("{prefix}busy/{index}"), version_count)
        };
        run_tasks((0..BUSY_FILE_COUNT).map(extend), BUSY_FILE_COUNT).await?;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        let label = format!("{} changes", total_count * arguments.changes);
        measure_reads(bench, sandbox, &trees[..2], &label).await?;
    }
    // Half of the files of the third change make a workspace that is the tree at no number.
    let (number, files) = trees[2].clone();
    let arguments =
        Vec::from_iter([number].into_iter().chain(files.into_iter().map(|(name, _)| name)));
    sandbox.run_script(r#"cd build; "$DELTASTORE" sync --change "$@""#, 0, &arguments).await?;
    measure_writes(bench, &cluster, sandbox, &trees[1].0).await
}
