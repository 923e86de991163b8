//! Seeded file histories. `docs/contributor/benchmarks.md` states the parameters; a change to any
//! of them makes earlier figures incomparable.

mod content;
mod editor;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

pub use content::ContentKind;
pub use editor::{Editor, Revision, RevisionKind};

pub const STUDIO_VERSION_COUNT: usize = 292_000;
const VERSIONS_PER_FILE: f64 = 14.6;
const ZIPF_EXPONENT: f64 = 0.8;
/// Quantiles of the `studio` file size in bytes; the size is log-uniform between two rows.
const SIZE_QUANTILES: [(f64, f64); 7] =
    [(0.0, 1.0), (0.02, 100.0), (0.1, 1e3), (0.5, 6e3), (0.9, 48e3), (0.99, 320e3), (1.0, 2e6)];
const KIND_CYCLE: [ContentKind; 3] = [ContentKind::Scene, ContentKind::Texture, ContentKind::Level];
const FILES_PER_DIRECTORY: usize = 100;

/// Everything that determines the versions of one file.
#[derive(Clone, Debug)]
pub struct FileSpec {
    /// The path below the depot.
    pub name: String,
    pub kind: ContentKind,
    /// The size of the first version; later versions stay near it.
    pub size: usize,
    /// The length of the history that exists before a measurement starts.
    pub version_count: usize,
    pub seed: u64,
    /// If set, every save is an edit of this fraction of the file instead of the `studio` mix.
    pub edit_fraction: Option<f64>,
    /// Files that hold the first versions, oldest first.
    pub recorded_versions: Vec<PathBuf>,
}

impl FileSpec {
    /// Returns the `version_count` versions of the history, oldest first.
    pub fn generate_history(&self) -> impl Iterator<Item = Result<Revision>> + use<> {
        let mut editor = Editor::new(self.clone());
        (0..self.version_count).map(move |_| editor.create_revision())
    }
}

/// Files in descending order of popularity.
#[derive(Clone, Debug)]
pub struct Workload {
    pub files: Vec<FileSpec>,
}

impl Workload {
    /// Returns the studio scaled down 1,000 times, with a history of about `version_count`.
    pub fn create_studio(version_count: usize, seed: u64) -> Self {
        let file_count = ((version_count as f64 / VERSIONS_PER_FILE).round() as usize).max(1);
        let edit_count = version_count.saturating_sub(file_count) as f64;
        let count_edits_before =
            |rank| (edit_count * compute_zipf_share(rank, file_count)).round() as usize;
        let mut rng = Rng::with_seed(seed);
        let create_file = |rank: usize| {
            // A low-discrepancy sequence keeps the size distribution independent of seed and rank.
            let quantile = (0.5 + rank as f64 * 0.618_033_988_749_895).fract();
            let kind = KIND_CYCLE[rank % KIND_CYCLE.len()];
            FileSpec {
                name: create_name(rank, kind),
                kind,
                size: compute_size(quantile) as usize,
                version_count: 1 + count_edits_before(rank + 1) - count_edits_before(rank),
                seed: rng.u64(..),
                edit_fraction: None,
                recorded_versions: Vec::new(),
            }
        };
        Self { files: (0..file_count).map(create_file).collect() }
    }

    /// Returns `file_count` files that differ from `template` only in name and seed.
    pub fn create_uniform(file_count: usize, template: &UniformFile, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let create_file = |index| FileSpec {
            name: create_name(index, template.kind),
            kind: template.kind,
            size: template.size,
            version_count: template.version_count,
            seed: rng.u64(..),
            edit_fraction: Some(template.edit_fraction),
            recorded_versions: Vec::new(),
        };
        Self { files: (0..file_count).map(create_file).collect() }
    }

    /// Reads the histories in `directory/<source>/<file name>/<version index>`.
    pub fn load_corpus(directory: &Path) -> Result<Self> {
        let mut files = Vec::new();
        for source in list_directory(directory, Path::is_dir)? {
            for history in list_directory(&source, Path::is_dir)? {
                let recorded_versions = list_directory(&history, Path::is_file)?;
                let Some(newest) = recorded_versions.last() else { continue };
                files.push(FileSpec {
                    name: history.strip_prefix(directory)?.to_string_lossy().into_owned(),
                    kind: ContentKind::Level,
                    size: newest.metadata()?.len() as usize,
                    version_count: recorded_versions.len(),
                    seed: files.len() as u64,
                    edit_fraction: None,
                    recorded_versions,
                });
            }
        }
        ensure!(!files.is_empty(), "corpus={directory:?} has no <source>/<file name>/<version>");
        files.sort_by_key(|file| std::cmp::Reverse(file.version_count));
        Ok(Self { files })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct UniformFile {
    pub kind: ContentKind,
    pub size: usize,
    pub version_count: usize,
    pub edit_fraction: f64,
}

pub fn create_name(index: usize, kind: ContentKind) -> String {
    format!("set{:04}/asset{index:07}.{}", index / FILES_PER_DIRECTORY, kind.get_extension())
}

/// Returns the sorted entries of `directory` that satisfy `is_selected`.
fn list_directory(directory: &Path, is_selected: fn(&Path) -> bool) -> Result<Vec<PathBuf>> {
    let entries = directory.read_dir().with_context(|| format!("directory={directory:?}"))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| is_selected(path));
    paths.sort();
    Ok(paths)
}

fn compute_size(quantile: f64) -> f64 {
    let index = SIZE_QUANTILES.partition_point(|row| row.0 <= quantile);
    let (low, high) = (SIZE_QUANTILES[index - 1], SIZE_QUANTILES[index]);
    low.1 * (high.1 / low.1).powf((quantile - low.0) / (high.0 - low.0))
}

/// Returns the share of the traffic that goes to the `rank` most popular of `count` files.
fn compute_zipf_share(rank: usize, count: usize) -> f64 {
    let integrate = |end: usize| (end as f64 + 1.0).powf(1.0 - ZIPF_EXPONENT) - 1.0;
    integrate(rank) / integrate(count)
}

/// Returns a rank below `count` with the distribution of `compute_zipf_share`.
pub fn sample_zipf(rng: &mut Rng, count: usize) -> usize {
    let total = (count as f64 + 1.0).powf(1.0 - ZIPF_EXPONENT) - 1.0;
    let rank = (1.0 + rng.f64() * total).powf(1.0 / (1.0 - ZIPF_EXPONENT)) - 1.0;
    (rank as usize).min(count - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn studio_has_the_stated_distributions() {
        let files = Workload::create_studio(STUDIO_VERSION_COUNT, 1).files;
        let version_count: usize = files.iter().map(|file| file.version_count).sum();
        let logical_bytes: usize = files.iter().map(|file| file.version_count * file.size).sum();
        assert_eq!((files.len(), version_count), (20_000, STUDIO_VERSION_COUNT));
        let mean_size = logical_bytes / version_count;
        assert!((29_000..33_000).contains(&mean_size), "mean_size={mean_size}");
        assert_eq!(files.iter().map(|file| file.size).min(), Some(1));
        assert!(files.iter().any(|file| file.size > 1_950_000));
        let long_history_count = files.iter().filter(|file| file.version_count > 2000).count();
        assert!((3..10).contains(&long_history_count), "count={long_history_count}");
    }

    #[test]
    fn seed_determines_every_version() {
        let generate = |seed| -> Vec<_> {
            let workload = Workload::create_studio(300, seed);
            let revisions = workload.files.iter().flat_map(FileSpec::generate_history);
            revisions.map(|revision| revision.unwrap().content).collect()
        };
        assert!(generate(1) == generate(1));
        assert!(generate(1) != generate(2));
    }

    #[test]
    fn zipf_samples_follow_the_shares() {
        let mut rng = Rng::with_seed(1);
        let hit_count = (0..100_000).filter(|_| sample_zipf(&mut rng, 1000) < 10).count();
        assert!((hit_count as f64 / 1e5 - compute_zipf_share(10, 1000)).abs() < 0.01);
    }

    #[test]
    fn corpus_versions_are_replayed_in_order() {
        let directory = tempfile::tempdir().unwrap();
        assert!(Workload::load_corpus(directory.path()).is_err());
        let history = directory.path().join("game/map[1].wad");
        std::fs::create_dir_all(&history).unwrap();
        std::fs::write(history.join("0001"), "new").unwrap();
        std::fs::write(history.join("0000"), "old").unwrap();
        let file = &Workload::load_corpus(directory.path()).unwrap().files[0];
        let contents: Vec<_> = file.generate_history().map(|item| item.unwrap().content).collect();
        assert_eq!(file.name, "game/map[1].wad");
        assert_eq!(contents, ["old", "new"]);
    }
}
