//! One depot with millions of small files, saved through the API: listings, tags, a branch, a build
//! farm beside artists, and a large rename beside locks.

mod branches;
mod farm;
mod files;
mod listings;
mod rename;

use std::time::Instant;

use anyhow::{Result, ensure};
use deltastore_client::Client;

use super::peers::Sandbox;
use super::{Bench, REPLICATION_TIMEOUT};
use crate::cluster::{Cluster, LibraryClient};
use files::{PREFIX, SavedTree};

/// The share of the files that the large edit changes is one in this many.
const EDITED_FILE_STRIDE: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Step {
    /// Whole trees, directories and differences, which need the compact pages
    Listings,
    Farm,
    /// `tag create --change` and `branch create`
    Names,
    /// Commands in a clone, which needs about 5 kB of scratch space for each file
    Workspace,
    /// Fifty branches, ten of them in a chain, and the restart of a node
    Branches,
    /// A first backup, and one with nothing new
    Backup,
    Rename,
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    files: usize,
    /// What to measure after the first save
    #[arg(long, value_delimiter = ',', default_value = "listings,farm,names,branches,rename")]
    steps: Vec<Step>,
    #[command(flatten)]
    farm: farm::Arguments,
}

/// What the steps share. Every request goes to the first site.
struct Context<'a> {
    bench: &'a mut Bench,
    cluster: Cluster,
    client: Client,
    tree: SavedTree,
}

/// What the nodes have used so far, or in one step.
#[derive(Clone, Copy)]
struct Costs {
    cpu_s: f64,
    /// The sum over the nodes.
    wan_bytes: f64,
    /// These two are the mean over the sites.
    metadata_bytes: f64,
    content_bytes: f64,
}

impl Context<'_> {
    /// Returns the costs since `start`, or else all, once every site has every save.
    async fn read_costs(&self, start: Option<Costs>) -> Result<Costs> {
        let cluster = &self.cluster;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        let get_start = |get_field: fn(Costs) -> f64| start.map_or(0.0, get_field);
        Ok(Costs {
            cpu_s: cluster.read_cpu_seconds() - get_start(|costs| costs.cpu_s),
            wan_bytes: cluster.sum_status(|status| status.wan_bytes_sent).await?
                - get_start(|costs| costs.wan_bytes),
            metadata_bytes: cluster.get_site_mean(|status| status.metadata_bytes).await?
                - get_start(|costs| costs.metadata_bytes),
            content_bytes: cluster.get_site_mean(|status| status.content_bytes).await?
                - get_start(|costs| costs.content_bytes),
        })
    }

    /// Returns the ratio of the bytes sent to each other site to those of one copy of what was stored.
    fn compute_amplification(&self, costs: Costs) -> f64 {
        let sites = &self.cluster.target.sites;
        let record_bytes = costs.metadata_bytes / sites[0].len().min(3) as f64;
        costs.wan_bytes / (sites.len() - 1) as f64 / (record_bytes + costs.content_bytes)
    }

    async fn get_last_number(&self) -> Result<u64> {
        Ok(self.client.get_current_position(PREFIX).await?.number)
    }

    async fn measure_first_save(&mut self, file_count: usize) -> Result<()> {
        let (start, start_time) = (self.read_costs(None).await?, Instant::now());
        self.tree.save_files(&self.client, 0..file_count).await?;
        let seconds = start_time.elapsed().as_secs_f64();
        let costs = self.read_costs(Some(start)).await?;
        let site_count = self.cluster.target.sites.len() as f64;
        let stored_bytes = costs.metadata_bytes + costs.content_bytes;
        let results = &mut self.bench.results;
        results.add_figure("first save s", seconds);
        let cpu_us = costs.cpu_s * 1e6 / site_count / file_count as f64;
        results.add_goal("first save: node CPU for a file at each site µs", cpu_us, "<= 60");
        let ratio = costs.wan_bytes / (site_count - 1.0) / stored_bytes;
        results.add_goal("first save: WAN bytes to a site / its stored bytes", ratio, "<= 0.7");
        Ok(())
    }

    /// Times each script with `numbers` as its arguments, and adds what it has stored if it has a goal.
    async fn measure_scripts(
        &mut self,
        steps: &[(&str, &str, &str)],
        numbers: &[u64],
    ) -> Result<()> {
        let sandbox = Sandbox::create_for_product(&self.cluster, 0).await?;
        let arguments = Vec::from_iter(numbers.iter().map(u64::to_string));
        for (name, script, goal) in steps {
            let start = self.read_costs(None).await?;
            let script = format!(r#"ds() {{ "$DELTASTORE" "$@"; }}; {script}"#);
            let seconds = sandbox.run_script(&script, 0, &arguments).await?;
            let costs = self.read_costs(Some(start)).await?;
            let results = &mut self.bench.results;
            results.add_goal(format!("{name} s"), seconds, goal);
            results.add_figure(format!("{name}: node CPU s"), costs.cpu_s);
            results.add_figure(format!("{name}: WAN kB"), costs.wan_bytes / 1e3);
        }
        Ok(())
    }
}

/// `$1` is the number of the first save, and `$2` the last one.
const NAME_SCRIPTS: [(&str, &str, &str); 3] = [
    ("tag create --change", "ds tag create game/new --prefix game/main --change $2", "<= 0.4"),
    ("tag of an earlier number", "ds tag create game/old --prefix game/main --change $1", "<= 0.4"),
    ("branch create", "ds branch create game/main game/release-1", "<= 0.4"),
];
const BACKUP_SCRIPTS: [(&str, &str, &str); 2] = [
    ("first backup", "ds backup create backup", ""),
    ("backup with nothing new", "ds backup create backup", ""),
];
const WORKSPACE_SCRIPTS: [(&str, &str, &str); 12] = [
    ("clone", "ds clone game/main agent", ""),
    ("first status", "cd agent; ds status", ""),
    ("status", "cd agent; ds status", ""),
    ("sync of nothing", "cd agent; ds sync", "<= 0.05"),
    ("first save of one file", "cd agent; mkdir -p Artists; date >Artists/a; ds save -m a", ""),
    ("save of one named file", "cd agent; date >>Artists/a; ds save -m a Artists/a", "<= 0.13"),
    ("diff of 5%", "cd agent; ds diff $1 $2", ""),
    ("sync back by 5%", "cd agent; ds sync --change $1", ""),
    ("tag of a workspace", "cd agent; ds tag create game/workspace", ""),
    ("sync from a number to heads", "cd agent; ds sync", ""),
    ("sync to a tag", "cd agent; ds sync --tag game/workspace", ""),
    ("sync from a tag to a number", "cd agent; ds sync --exact --change $2", ""),
];

pub async fn run_large_tree(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let Arguments { files: file_count, steps, farm } = arguments;
    ensure!(file_count >= EDITED_FILE_STRIDE, "files={file_count} is below {EDITED_FILE_STRIDE}");
    let cluster = Cluster::open(&bench.options).await?;
    let client =
        LibraryClient::new(&cluster.target.sites[0], &cluster.target.token, &bench.options)?.0;
    let mut context = Context { bench, cluster, client, tree: SavedTree::default() };
    context.measure_first_save(file_count).await?;
    let first_number = context.get_last_number().await?;
    let edited_indexes = (0..file_count).step_by(EDITED_FILE_STRIDE);
    context.tree.save_files(&context.client, edited_indexes.clone()).await?;
    let numbers = [first_number, context.get_last_number().await?];
    for step in steps {
        match step {
            Step::Listings => {
                listings::measure_listings(&mut context, numbers, edited_indexes.len()).await?
            }
            Step::Farm => farm::measure_farm(&mut context, &farm).await?,
            Step::Names => context.measure_scripts(&NAME_SCRIPTS, &numbers).await?,
            Step::Workspace => context.measure_scripts(&WORKSPACE_SCRIPTS, &numbers).await?,
            Step::Branches => branches::measure_branches(&mut context).await?,
            Step::Backup => context.measure_scripts(&BACKUP_SCRIPTS, &numbers).await?,
            Step::Rename => rename::measure_rename(&mut context).await?,
        }
    }
    context.bench.add_peak_memory("all steps", &context.cluster, "");
    Ok(())
}
