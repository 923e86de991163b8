//! The benchmarks. Each prints its figures beside their goals.

pub(crate) mod assets;
mod day;
mod disturbance;
mod end_to_end;
mod large_tree;
mod large_version;
mod many_files;
mod mount;
mod numbering;
mod peers;
mod scale;
mod site_rebuild;
mod workload_run;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use crate::cluster::{Cluster, ClusterOptions};
use crate::load::{Driver, DriverOptions};
use crate::results::Results;
use crate::workload::{UniformFile, Workload};
use disturbance::StudioArguments;

const NO_CONTENT_CACHE: &str = "content_cache_bytes=0";
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(600);
const PRELOAD_CONCURRENCY: usize = 256;

#[derive(Debug, clap::Subcommand)]
pub enum Scenario {
    /// Workspaces save, sync and clone real-size histories, beside xdelta3, rsync and Git LFS
    Assets(assets::Arguments),
    /// Artists, a build farm and polling clients work open-loop on recorded histories
    StudioDay(day::Arguments),
    /// The main benchmark: `studio-day` at 500 MB/s on one machine of 32 cores
    StandardLoad(day::standard_load::Arguments),
    /// Encode histories for `studio-day`
    RecordHistories(day::recording::Arguments),
    /// Write real-size histories for `assets` and `record-histories`
    GenerateAssets(assets::generator::Arguments),
    /// Save a workload's history, then measure open-loop saves and reads
    Run(workload_run::Arguments),
    /// Save the corpus and two extreme files at one site, erase it, and read them at the others
    EndToEnd(end_to_end::Arguments),
    /// Status and sync of a large workspace, beside git status
    Status {
        #[arg(long, default_value_t = 200_000)]
        files: usize,
    },
    /// Sync by number, diff, changes, tags and a branch of a large workspace with a long history
    Numbers(peers::NumbersArguments),
    /// Listings, tags, a branch, a build farm and a large rename in a tree of millions of files
    LargeTree(large_tree::Arguments),
    /// First byte, ranges, cold reads and node memory for a very large file
    LargeVersion(large_version::Arguments),
    /// Many files pass the depth limit in the same minute
    Storm {
        #[command(flatten)]
        studio: StudioArguments,
        #[arg(long, default_value_t = 10_000)]
        files: usize,
    },
    /// A node is killed, and then paused, under load from the client library
    NodeFailure(StudioArguments),
    /// Every node of a remote site is paused
    SilentSite(StudioArguments),
    /// Three times the given rates, which should be the peak
    Overload(StudioArguments),
    /// A site returns after missing many saves
    CatchUp {
        #[command(flatten)]
        studio: StudioArguments,
        /// The default is one hour at the design's mean of 50 saves a second
        #[arg(long, default_value_t = 180_000)]
        missed_versions: usize,
    },
    /// The scrubber runs continuously
    Scrub(StudioArguments),
    /// A node is removed and added again under load from the client library
    Membership(StudioArguments),
    /// One file with a very long history, beside files with 20 versions
    LongHistory {
        #[arg(long, default_value_t = 100_000)]
        versions: usize,
    },
    /// Very many files in one depot, beside fewer; and the restart and catch-up of a node
    ManyFiles(many_files::Arguments),
    /// Mount a very large tree, and read small files and a large one, cold and again
    Mount(mount::Arguments),
    /// Many mounts of that tree each list a tenth of it, and read 1%
    MountFarm(mount::farm::Arguments),
    /// A node is killed and removed as dead under load from the client library
    DeadNode(StudioArguments),
    /// The spread of content over the nodes of each site, before and after `site rebalance`
    Balance {
        #[arg(long, default_value_t = 1_000_000)]
        versions: usize,
    },
    /// CPU time and traffic of idle nodes
    Idle {
        #[arg(long, default_value_t = 10_000)]
        versions: usize,
        /// The wait between the last save and the measurement
        #[arg(long, default_value_t = 60)]
        settle_s: u64,
    },
    /// The delay until every site has the number of a save, also while a site stops
    Numbering(numbering::Arguments),
    /// A site is erased and rebuilt
    SiteRebuild(site_rebuild::Arguments),
}

/// What every scenario works with.
pub struct Bench {
    pub options: ClusterOptions,
    pub seed: u64,
    pub results: Results,
}

impl Bench {
    pub async fn run_scenario(&mut self, scenario: Scenario) -> Result<()> {
        match scenario {
            Scenario::Assets(arguments) => assets::run_assets(self, arguments).await,
            Scenario::StudioDay(arguments) => day::run_day(self, arguments).await,
            Scenario::StandardLoad(arguments) => {
                day::standard_load::run_standard_load(self, arguments).await
            }
            Scenario::RecordHistories(arguments) => day::recording::write_recording(&arguments),
            Scenario::GenerateAssets(arguments) => {
                assets::generator::write_histories(&arguments, self.seed)
            }
            Scenario::Run(arguments) => workload_run::run_workload(self, arguments).await,
            Scenario::Mount(arguments) => mount::run_mount(self, arguments).await,
            Scenario::MountFarm(arguments) => mount::farm::run_farm(self, arguments).await,
            Scenario::Numbers(arguments) => peers::run_numbers(self, arguments).await,
            Scenario::EndToEnd(arguments) => end_to_end::run_end_to_end(self, arguments).await,
            Scenario::Status { files } => peers::run_status(self, files).await,
            Scenario::LargeTree(arguments) => large_tree::run_large_tree(self, arguments).await,
            Scenario::LargeVersion(arguments) => {
                large_version::run_large_version(self, arguments).await
            }
            Scenario::Storm { studio, files } => disturbance::run_storm(self, studio, files).await,
            Scenario::NodeFailure(studio) => disturbance::run_node_failure(self, studio).await,
            Scenario::SilentSite(studio) => disturbance::run_silent_site(self, studio).await,
            Scenario::Overload(studio) => disturbance::run_overload(self, studio).await,
            Scenario::CatchUp { studio, missed_versions } => {
                disturbance::run_catch_up(self, studio, missed_versions).await
            }
            Scenario::Scrub(studio) => disturbance::run_scrub(self, studio).await,
            Scenario::Membership(studio) => disturbance::run_membership(self, studio).await,
            Scenario::LongHistory { versions } => scale::run_long_history(self, versions).await,
            Scenario::ManyFiles(arguments) => many_files::run_many_files(self, arguments).await,
            Scenario::DeadNode(studio) => disturbance::run_dead_node(self, studio).await,
            Scenario::Balance { versions } => scale::run_balance(self, versions).await,
            Scenario::Idle { versions, settle_s } => {
                scale::run_idle(self, versions, settle_s).await
            }
            Scenario::Numbering(arguments) => numbering::run_numbering(self, arguments).await,
            Scenario::SiteRebuild(arguments) => {
                site_rebuild::run_site_rebuild(self, arguments).await
            }
        }
    }

    fn add_peak_memory(&mut self, name: &str, cluster: &Cluster, goal: &str) {
        let peaks = cluster.read_usages().into_iter().map(|usage| usage.peak_resident_mib);
        let name = format!("{name}: largest peak memory of a node MiB");
        self.results.add_goal(name, peaks.fold(f64::NAN, f64::max), goal);
    }

    /// Returns the median.
    fn add_median_and_worst(
        &mut self,
        name: &str,
        unit: &str,
        mut values: Vec<f64>,
        goal: &str,
    ) -> f64 {
        let median = compute_quantile(&mut values, 0.5);
        self.results.add_goal(format!("{name}, median {unit}"), median, goal);
        self.results
            .add_figure(format!("{name}, worst {unit}"), compute_quantile(&mut values, 1.0));
        median
    }
}

/// Returns NaN if there are no values.
fn compute_quantile(values: &mut [f64], quantile: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    let rank = (quantile * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// Saves `file_count` files like `file` and waits until every site has them.
async fn create_files(
    cluster: &Cluster,
    file_count: usize,
    file: UniformFile,
    seed: u64,
) -> Result<Arc<Driver>> {
    let workload = Workload::create_uniform(file_count, &file, seed);
    preload_workload(cluster, workload, DriverOptions::new(&cluster.target)).await
}

/// Saves the history of `workload` and waits until every site has it.
async fn preload_workload(
    cluster: &Cluster,
    workload: Workload,
    options: DriverOptions,
) -> Result<Arc<Driver>> {
    let driver = Driver::new(&cluster.target, workload, options)?;
    let elapsed_s = driver.preload_history(PRELOAD_CONCURRENCY).await?.as_secs_f64();
    let (version_count, bytes) = driver.count_versions();
    println!(
        "saved {version_count} versions of {} files ({:.1} MB) in {elapsed_s:.1} s",
        driver.get_file_count(),
        bytes as f64 / 1e6
    );
    cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    Ok(driver)
}
