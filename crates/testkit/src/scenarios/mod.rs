//! The benchmarks. Each prints its figures beside their goals.

mod end_to_end;
mod workload_run;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use crate::cluster::{Cluster, ClusterOptions};
use crate::load::{Driver, DriverOptions};
use crate::results::Results;
use crate::workload::Workload;

pub(crate) const REPLICATION_TIMEOUT: Duration = Duration::from_secs(600);
const PRELOAD_CONCURRENCY: usize = 256;

#[derive(Debug, clap::Subcommand)]
pub enum Scenario {
    /// Save a workload's history, then measure open-loop saves and reads
    Run(workload_run::Arguments),
    /// Save the corpus and two extreme files at one site, erase it, and read them at the others
    EndToEnd(end_to_end::Arguments),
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
            Scenario::Run(arguments) => workload_run::run_workload(self, arguments).await,
            Scenario::EndToEnd(arguments) => end_to_end::run_end_to_end(self, arguments).await,
        }
    }

    fn add_peak_memory(&mut self, cluster: &Cluster, goal: &str) {
        let peaks = cluster.read_usages().into_iter().map(|usage| usage.peak_resident_mib);
        self.results.add_goal(
            "largest peak memory of a node MiB",
            peaks.fold(f64::NAN, f64::max),
            goal,
        );
    }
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
