//! A temporary directory in which the commands of one tool run and are timed.

use std::fs;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::process::Command;
use walkdir::WalkDir;

use super::tools::{DEFAULT, Tool};
use crate::cluster::{Cluster, ClusterOptions};

pub struct Sandbox {
    pub tool: Tool,
    pub environment: Vec<(&'static str, String)>,
    directory: TempDir,
}

impl Sandbox {
    pub async fn create(options: &ClusterOptions, tool: Tool) -> Result<Self> {
        let directory = options.create_directory()?;
        for name in ["work", "previous", "store"] {
            fs::create_dir(directory.path().join(name))?;
        }
        // The user's own configuration would change what the tools do.
        let environment = vec![("HOME", directory.path().to_string_lossy().into_owned())];
        let sandbox = Self { tool, environment, directory };
        sandbox.run_script(tool.setup, 0, &[]).await?;
        Ok(sandbox)
    }

    /// Creates a sandbox whose `$DELTASTORE` talks to one site, with a new path in `$PREFIX`.
    pub async fn create_for_product(cluster: &Cluster, site_index: usize) -> Result<Self> {
        let target = &cluster.target;
        let mut sandbox =
            Self::create(&target.options, Tool { name: "deltastore", ..DEFAULT }).await?;
        sandbox.environment.extend(target.list_client_variables(site_index)?);
        sandbox.environment.extend([
            ("DELTASTORE", target.options.get_binary()?.to_string_lossy().into_owned()),
            ("PREFIX", format!("depot0/{:08x}/", fastrand::u32(..))),
        ]);
        Ok(sandbox)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs `script` with bash, and returns its duration in seconds.
    pub async fn run_script(
        &self,
        script: &str,
        round: usize,
        arguments: &[String],
    ) -> Result<f64> {
        let mut command = Command::new("bash");
        command.args(["-ec", script, "bash"]).args(arguments);
        command.envs(self.environment.iter().cloned()).env("ROUND", round.to_string());
        command.current_dir(self.directory.path()).stdin(Stdio::null()).kill_on_drop(true);
        let start = Instant::now();
        let Output { status, stderr, .. } = command.output().await?;
        let stderr = String::from_utf8_lossy(&stderr);
        ensure!(status.success(), "script={script:?} failed with {status}: {stderr}");
        Ok(start.elapsed().as_secs_f64())
    }

    /// Replaces a file of `work/`, and keeps the old one in `previous/`.
    pub fn write_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let [path, previous_path] =
            ["work", "previous"].map(|parent| self.get_path(parent).join(name));
        let created_path = if path.exists() { &previous_path } else { &path };
        fs::create_dir_all(created_path.parent().context("the name has no parent")?)?;
        if path.exists() {
            fs::rename(&path, previous_path)?;
        }
        Ok(fs::write(path, content)?)
    }

    /// Fails unless the file `name` has `expected_hash`.
    pub fn check_file(&self, name: &str, expected_hash: blake3::Hash) -> Result<()> {
        let file = fs::File::open(self.get_path(name)).with_context(|| format!("file={name}"))?;
        let hash = blake3::Hasher::new().update_reader(file)?.finalize();
        ensure!(
            hash == expected_hash,
            "tool={} wrote file={name} with hash={hash}, expected {expected_hash}",
            self.tool.name
        );
        Ok(())
    }

    /// Returns the traffic of the last save with rsync, in both directions.
    pub fn read_rsync_bytes(&self) -> Result<f64> {
        let statistics = fs::read_to_string(self.get_path("statistics"))?;
        let totals = statistics.lines().filter(|line| line.starts_with("Total bytes "));
        let parse_total = |line: &str| {
            line.replace(|character: char| !character.is_ascii_digit(), "").parse::<f64>()
        };
        Ok(totals.map(parse_total).sum::<Result<f64, _>>()?)
    }

    pub fn get_stored_bytes(&self) -> Result<f64> {
        let mut total = 0;
        for entry in WalkDir::new(self.get_path("store")) {
            let metadata = entry?.metadata()?;
            total += if metadata.is_file() { metadata.len() } else { 0 };
        }
        Ok(total as f64)
    }
}

pub fn is_installed(program: &str) -> bool {
    let directories = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&directories).any(|directory| directory.join(program).is_file())
}
