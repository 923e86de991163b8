//! The main benchmark: workspaces save, sync and clone real-size histories, one command at a time.

pub mod generator;
mod meter;
pub mod workspace;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures::future::try_join_all;

use super::Bench;
use super::peers::{PeerEdit, list_asset_peers, measure_peer_edits};
use crate::workload::{ContentKind, FileSpec, UniformFile, Workload};
use meter::{Cost, Meter, compute_mean};
use workspace::{create_prefix, hash_file};

const SAVE: [&str; 3] = ["save", "-m", "edit"];
const SMALL_FILE_COUNT: usize = 20;
const SMALL_FILE: UniformFile =
    UniformFile { kind: ContentKind::Level, size: 30_000, version_count: 11, edit_fraction: 0.02 };

/// Selects histories from a directory.
#[derive(Debug, clap::Args)]
struct HistoryArguments {
    /// The histories: <source>/<file name>/<version index>
    directory: PathBuf,
    /// Use only the files whose names end with one of these
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Use only the first versions of each file
    #[arg(long)]
    versions: Option<usize>,
}

impl HistoryArguments {
    fn load_files(&self) -> Result<Vec<FileSpec>> {
        let mut files = Workload::load_corpus(&self.directory)?.files;
        for file in &mut files {
            file.recorded_versions.truncate(self.versions.unwrap_or(usize::MAX));
            file.version_count = file.recorded_versions.len();
        }
        let is_selected = |name: &str| {
            self.only.is_empty() || self.only.iter().any(|suffix| name.ends_with(suffix))
        };
        files.retain(|file| file.version_count > 1 && is_selected(&file.name));
        ensure!(
            !files.is_empty(),
            "no selected file of directory={:?} has two versions",
            self.directory
        );
        Ok(files)
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Phase {
    /// Each edit is one save and one sync; then a clone
    Singly,
    /// The first edit of every file is one change, which the farm syncs at once
    Together,
    /// Changes of 20 small edits, beside saves of one
    Small,
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    histories: HistoryArguments,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "singly,together,small")]
    phases: Vec<Phase>,
    /// The workspaces that sync a change of all files
    #[arg(long, default_value = "4")]
    farm: std::num::NonZeroUsize,
    /// Count the client's bytes with a proxy in front of one node, which distorts the times
    #[arg(long)]
    count_client_bytes: bool,
    /// Skip xdelta3, rsync and Git LFS
    #[arg(long)]
    no_peers: bool,
}

/// The mean costs of the edits of one file.
struct FileResult<'a> {
    file: &'a FileSpec,
    save: Cost,
    sync: Cost,
}

pub async fn run_assets(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let files = arguments.histories.load_files()?;
    for phase in arguments.phases {
        let meter = Meter::open(&bench.options, arguments.count_client_bytes).await?;
        match phase {
            Phase::Together => save_together(bench, &meter, &files, arguments.farm.get()).await?,
            Phase::Small => save_small_changes(bench, &meter).await?,
            Phase::Singly => {
                let results = save_singly(bench, &meter, &files).await?;
                drop(meter);
                if !arguments.no_peers {
                    compare_with_peers(bench, &results).await?;
                }
            }
        }
    }
    Ok(())
}

async fn save_singly<'a>(
    bench: &mut Bench,
    meter: &Meter,
    files: &'a [FileSpec],
) -> Result<Vec<FileResult<'a>>> {
    let (prefix, mut results, mut first_save_s) = (create_prefix(), Vec::new(), 0.0);
    let (author, reader) = (meter.create_author(&prefix).await?, meter.create_reader()?);
    reader.run_command(&["init", &prefix]).await?;
    for file in files {
        let (mut saves, mut syncs) = (Vec::new(), Vec::new());
        for path in &file.recorded_versions {
            author.copy_file(path, &file.name)?;
            saves.push(meter.measure_cost(author.run_command(&SAVE)).await?);
            syncs.push(meter.measure_cost(reader.run_command(&["sync"])).await?);
            reader.check_file(&file.name, hash_file(path)?)?;
        }
        first_save_s += saves[0].duration_s;
        let (save, sync) = (compute_mean(&saves[1..]), compute_mean(&syncs[1..]));
        add_edit_figures(bench, &file.name, file.size as f64, save, sync);
        results.push(FileResult { file, save, sync });
    }
    let save = compute_mean(&Vec::from_iter(results.iter().map(|result| result.save)));
    let sync = compute_mean(&Vec::from_iter(results.iter().map(|result| result.sync)));
    add_edit_figures(bench, "mean", sum_sizes(files) / files.len() as f64, save, sync);
    bench.results.add_figure("first saves: total s", first_save_s);
    drop((author, reader));
    measure_clone(bench, meter, &prefix, files).await?;
    Ok(results)
}

fn sum_sizes(files: &[FileSpec]) -> f64 {
    files.iter().map(|file| file.size as f64).sum()
}

fn add_edit_figures(bench: &mut Bench, name: &str, size: f64, save: Cost, sync: Cost) {
    let mut figures = vec![
        ("stored kB".into(), save.stored_bytes / 1e3),
        ("WAN kB to each site".into(), save.wan_bytes / 1e3),
    ];
    for (command, cost) in [("save", save), ("sync", sync)] {
        figures.extend([
            (format!("{command} ms"), cost.duration_s * 1e3),
            (format!("{command} client kB"), cost.client_bytes / 1e3),
            (format!("{command} nodes' CPU ms"), cost.cpu_s * 1e3),
            (format!("{command} bytes read by nodes / size"), cost.read_bytes / size),
        ]);
    }
    for (measure, value) in figures.into_iter().filter(|(_, value)| value.is_finite()) {
        bench.results.add_figure(format!("{name}: {measure}"), value);
    }
}

async fn measure_clone(
    bench: &mut Bench,
    meter: &Meter,
    prefix: &str,
    files: &[FileSpec],
) -> Result<()> {
    let (clone, mut zstd_bytes) = (meter.create_reader()?, 0);
    let cost = meter.measure_cost(clone.run_command(&["clone", prefix, "."])).await?;
    for file in files {
        let content = std::fs::read(&file.recorded_versions[file.version_count - 1])?;
        clone.check_file(&file.name, blake3::hash(&content))?;
        zstd_bytes += zstd::bulk::compress(&content, 3)?.len();
    }
    let results = &mut bench.results;
    results.add_figure("clone: s", cost.duration_s);
    results.add_figure("clone: nodes' CPU s", cost.cpu_s);
    results.add_figure("clone: link Mbit/s", cost.client_bytes * 8e-6 / cost.duration_s);
    results.add_goal(
        "clone: client bytes / zstd -3",
        cost.client_bytes / zstd_bytes as f64,
        "<= 1.05",
    );
    Ok(())
}

async fn compare_with_peers(bench: &mut Bench, results: &[FileResult<'_>]) -> Result<()> {
    let count = results.len() as f64;
    for tool in list_asset_peers() {
        let mut edits = Vec::new();
        for FileResult { file, save, .. } in results {
            let edit = measure_peer_edits(&bench.options, tool, file).await?;
            if tool.name == "xdelta3" {
                let ratio = save.stored_bytes.max(save.wan_bytes) / (1.15 * edit.bytes + 5e3);
                bench.results.add_figure(format!("{}: xdelta3 kB", file.name), edit.bytes / 1e3);
                let name = format!("{}: stored or WAN / (1.15 xdelta3 + 5 kB)", file.name);
                bench.results.add_goal(name, ratio, "<= 1");
            }
            edits.push(edit);
        }
        let compute_mean =
            |get_field: fn(&PeerEdit) -> f64| edits.iter().map(get_field).sum::<f64>() / count;
        let figures = [
            ("kB", compute_mean(|edit| edit.bytes / 1e3)),
            ("save ms", compute_mean(|edit| edit.save_s * 1e3)),
            ("sync ms", compute_mean(|edit| edit.sync_s * 1e3)),
        ];
        for (measure, value) in figures.into_iter().filter(|(_, value)| *value > 0.0) {
            bench.results.add_figure(format!("{}: mean {measure}", tool.name), value);
        }
    }
    Ok(())
}

async fn save_together(
    bench: &mut Bench,
    meter: &Meter,
    files: &[FileSpec],
    farm_count: usize,
) -> Result<()> {
    let prefix = create_prefix();
    let author = meter.create_author(&prefix).await?;
    let farm = (0..farm_count).map(|_| meter.create_reader()).collect::<Result<Vec<_>>>()?;
    let copy_files = |index: usize| {
        files
            .iter()
            .try_for_each(|file| author.copy_file(&file.recorded_versions[index], &file.name))
    };
    copy_files(0)?;
    meter.measure_cost(author.run_command(&SAVE)).await?;
    for reader in &farm {
        reader.run_command(&["clone", &prefix, "."]).await?;
    }
    copy_files(1)?;
    let save = meter.measure_cost(author.run_command(&SAVE)).await?;
    let syncs = try_join_all(farm.iter().map(|reader| reader.run_command(&["sync"])));
    let sync = meter
        .measure_cost(async { Ok(syncs.await?.into_iter().max().unwrap_or_default()) })
        .await?;
    for file in files {
        let expected_hash = hash_file(&file.recorded_versions[1])?;
        farm.iter().try_for_each(|reader| reader.check_file(&file.name, expected_hash))?;
    }
    let name = format!("change of {} files, farm of {farm_count}", files.len());
    add_edit_figures(bench, &name, sum_sizes(files), save, sync);
    Ok(())
}

async fn save_small_changes(bench: &mut Bench, meter: &Meter) -> Result<()> {
    let directory = bench.options.create_directory()?;
    for file_count in [1, SMALL_FILE_COUNT] {
        let (prefix, files) =
            (create_prefix(), Workload::create_uniform(file_count, &SMALL_FILE, bench.seed).files);
        let (author, reader) = (meter.create_author(&prefix).await?, meter.create_reader()?);
        reader.run_command(&["init", &prefix]).await?;
        let mut histories = Vec::from_iter(files.iter().map(FileSpec::generate_history));
        let (mut times_ms, path) = (Vec::new(), directory.path().join("content"));
        for _ in 0..SMALL_FILE.version_count {
            let mut hashes = Vec::new();
            for (file, revision) in files.iter().zip(histories.iter_mut().flat_map(Iterator::next))
            {
                std::fs::write(&path, revision?.content)?;
                author.copy_file(&path, &file.name)?;
                hashes.push((&file.name, hash_file(&path)?));
            }
            times_ms.push(meter.measure_cost(author.run_command(&SAVE)).await?.duration_s * 1e3);
            reader.run_command(&["sync"]).await?;
            hashes.into_iter().try_for_each(|(name, hash)| reader.check_file(name, hash))?;
        }
        bench.add_median_and_worst(
            &format!("change of {file_count} small edits"),
            "ms",
            times_ms.split_off(1),
            "",
        );
    }
    Ok(())
}
