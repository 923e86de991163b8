//! Whole trees with whole command-line processes.

use anyhow::Result;

use super::sandbox::{Sandbox, is_installed};
use super::tools::GIT;
use crate::cluster::Cluster;
use crate::scenarios::Bench;
use crate::workload::{ContentKind, Editor, UniformFile, Workload};

const REPEAT_COUNT: usize = 5;
const CHANGED_FILE_COUNT: usize = 10;
pub(super) const INITIALIZE: &str = r#"cd work; "$DELTASTORE" init "$PREFIX""#;
const SAVE: &str = r#"cd work; "$DELTASTORE" save -m "round $ROUND""#;

pub(super) fn create_editors(file_count: usize, size: usize, seed: u64) -> Vec<Editor> {
    let file =
        UniformFile { kind: ContentKind::Level, size, version_count: 0, edit_fraction: 0.02 };
    Workload::create_uniform(file_count, &file, seed).files.into_iter().map(Editor::new).collect()
}

/// Writes the next version of each file into every sandbox, and returns the names and hashes.
pub(super) fn edit_files(
    sandboxes: &[Sandbox],
    editors: &mut [Editor],
) -> Result<Vec<(String, blake3::Hash)>> {
    let edit_file = |editor: &mut Editor| {
        let (content, name) = (editor.create_revision()?.content, &editor.get_spec().name);
        sandboxes.iter().try_for_each(|sandbox| sandbox.write_file(name, &content))?;
        Ok((name.clone(), blake3::hash(&content)))
    };
    editors.iter_mut().map(edit_file).collect()
}

pub(super) fn check_files(
    sandbox: &Sandbox,
    directory: &str,
    files: &[(String, blake3::Hash)],
) -> Result<()> {
    files
        .iter()
        .try_for_each(|(name, hash)| sandbox.check_file(&format!("{directory}/{name}"), *hash))
}

pub async fn run_status(bench: &mut Bench, file_count: usize) -> Result<()> {
    let cluster = Cluster::open(&bench.options).await?;
    let mut sandboxes = vec![Sandbox::create_for_product(&cluster, 0).await?];
    sandboxes[0].run_script(INITIALIZE, 0, &[]).await?;
    if is_installed(GIT.program) {
        sandboxes.push(Sandbox::create(&bench.options, GIT).await?);
    }
    let (product, mut editors) = (&sandboxes[0], create_editors(file_count, 200, bench.seed));
    edit_files(&sandboxes, &mut editors)?;
    // One change holds at most 100,000 files, so the first save takes 200 directories at a time.
    let first_save = r#"cd work; ls | xargs -n 200 "$DELTASTORE" save -m first"#;
    for (measure, script) in
        [("first saves", first_save), ("clone", r#""$DELTASTORE" clone "$PREFIX" other"#)]
    {
        let seconds = product.run_script(script, 0, &[]).await?;
        bench.results.add_figure(format!("deltastore: {measure} s"), seconds);
    }
    if let Some(git) = sandboxes.get(1) {
        git.run_script(GIT.save, 0, &[]).await?;
    }
    let (mut status_times, mut sync_times) = ([vec![], vec![]], Vec::new());
    let scripts = [r#"cd work; "$DELTASTORE" status"#, "cd work; git status"];
    for round in 0..REPEAT_COUNT {
        fastrand::Rng::with_seed(round as u64).shuffle(&mut editors);
        let files = edit_files(&sandboxes, &mut editors[..CHANGED_FILE_COUNT.min(file_count)])?;
        for ((sandbox, script), times) in sandboxes.iter().zip(scripts).zip(&mut status_times) {
            times.push(sandbox.run_script(script, round, &[]).await?);
        }
        product.run_script(SAVE, round, &[]).await?;
        sync_times.push(product.run_script(r#"cd other; "$DELTASTORE" sync"#, round, &[]).await?);
        check_files(product, "other", &files)?;
    }
    let [status_times, git_times] = status_times;
    let git_seconds = bench.add_median_and_worst("git: status", "s", git_times, "");
    for (measure, times) in [("status", status_times), ("sync", sync_times)] {
        let seconds = bench.add_median_and_worst(&format!("deltastore: {measure}"), "s", times, "");
        bench.results.add_goal(
            format!("deltastore {measure} - git status s"),
            seconds - git_seconds,
            "<= 0.2",
        );
    }
    Ok(())
}
