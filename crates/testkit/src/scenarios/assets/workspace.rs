//! A workspace that the benchmark drives through the command line.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use tempfile::TempDir;
use tokio::process::Command;
use tokio::task::block_in_place;

use crate::cluster::Target;

pub struct Workspace {
    binary: PathBuf,
    pub environment: Vec<(&'static str, String)>,
    directory: TempDir,
}

/// Returns a prefix that no other run has used.
pub fn create_prefix() -> String {
    format!("depot0/{:08x}/", fastrand::u32(..))
}

/// Keeps the access time, since on tmpfs a new one makes the next command hash the file again.
pub fn hash_file(path: &Path) -> Result<blake3::Hash> {
    let file = rustix::fs::open(path, OFlags::NOATIME | OFlags::CLOEXEC, Mode::empty());
    let file = fs::File::from(file.with_context(|| format!("file={path:?}"))?);
    block_in_place(|| Ok(blake3::Hasher::new().update_reader(file)?.finalize()))
}

pub fn check_success(arguments: &[&str], Output { status, stdout, stderr }: &Output) -> Result<()> {
    let [stderr, stdout] = [stderr, stdout].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(status.success(), "arguments={arguments:?} failed with {status}: {stderr}{stdout}");
    Ok(())
}

impl Workspace {
    /// Creates an empty directory whose commands go to one site.
    pub fn new(target: &Target, site_index: usize) -> Result<Self> {
        let (binary, directory) =
            (target.options.get_binary()?, target.options.create_directory()?);
        let mut environment = target.list_client_variables(site_index)?;
        let config_directory = directory.path().join("config").to_string_lossy().into_owned();
        environment.push(("DELTASTORE_CONFIG_DIR", config_directory));
        let workspace = Self { binary, environment, directory };
        fs::create_dir(workspace.get_path(""))?;
        Ok(workspace)
    }

    /// Sends later commands to another site.
    pub fn set_site(&mut self, target: &Target, site_index: usize) -> Result<()> {
        let variables = target.list_client_variables(site_index)?;
        self.environment.retain(|old| variables.iter().all(|new| new.0 != old.0));
        self.environment.extend(variables);
        Ok(())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("work").join(name)
    }

    /// Returns the duration of the whole process, which must succeed.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<Duration> {
        let start_time = Instant::now();
        check_success(arguments, &self.run_for_output(arguments).await?)?;
        Ok(start_time.elapsed())
    }

    pub async fn run_for_output(&self, arguments: &[&str]) -> Result<Output> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).envs(self.environment.iter().cloned());
        command.current_dir(self.get_path("")).stdin(Stdio::null()).kill_on_drop(true);
        Ok(command.output().await?)
    }

    /// Replaces the file `name` with `content`, synced as an editor would leave it.
    pub fn write_file(&self, name: &str, content: &mut impl std::io::Read) -> Result<()> {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().context("the name has no parent")?)?;
        let mut file = fs::File::create(path)?;
        Ok(block_in_place(|| std::io::copy(content, &mut file).and_then(|_| file.sync_data()))?)
    }

    pub fn copy_file(&self, source: &Path, name: &str) -> Result<()> {
        self.write_file(name, &mut fs::File::open(source)?)
    }

    /// Returns the sorted names in the top directory, without the workspace's state.
    pub fn list_names(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.get_path(""))? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| name != ".deltastore");
        names.sort();
        Ok(names)
    }

    pub fn check_file(&self, name: &str, expected_hash: blake3::Hash) -> Result<()> {
        let hash = hash_file(&self.get_path(name))?;
        ensure!(hash == expected_hash, "file={name} has hash={hash}, expected {expected_hash}");
        Ok(())
    }
}
