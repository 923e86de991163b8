//! The files of the workload. A file's name determines its contents, so any generator can check it.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use deltastore_model::ContentHash;
use fastrand::Rng;

use super::recording::{History, load_recording};

/// The exclusive upper bound of each size class, and its share of the saved versions. With histories
/// in every class, the mean size is about 31 MB.
const SIZE_CLASS_SHARES: [(u64, f64); 6] = [
    (10_000, 0.10),
    (100_000, 0.20),
    (1_000_000, 0.15),
    (10_000_000, 0.08),
    (100_000_000, 0.425),
    (1_000_000_000, 0.043),
];
const LARGEST_CLASS_SHARE: f64 = 0.002;

/// One copy of a history.
#[derive(Clone)]
pub struct Lineage {
    pub history: Arc<History>,
    pub history_index: usize,
    pub salt_seed: u64,
}

impl Lineage {
    pub fn format_name(&self) -> String {
        let extension = Path::new(&self.history.name).extension().unwrap_or("bin".as_ref());
        format!("{}-{:x}.{}", self.history_index, self.salt_seed, extension.display())
    }

    pub fn count_versions(&self) -> usize {
        self.history.versions.len()
    }

    pub fn compute_hash(&self, version_index: usize) -> ContentHash {
        let mut hasher = self.history.versions[version_index].hasher.clone();
        hasher.update(&self.history.create_salt(self.salt_seed)).finalize().into()
    }

    /// Returns the indexes of the versions with `hash`. A history may return to an earlier content.
    pub fn find_versions(&self, hash: ContentHash) -> impl Iterator<Item = usize> {
        (0..self.count_versions()).filter(move |&index| self.compute_hash(index) == hash)
    }
}

pub struct Histories {
    histories: Vec<Arc<History>>,
    /// The running total of the weights with which new files choose each history.
    cumulative_weights: Vec<f64>,
}

impl Histories {
    pub fn load(directory: &Path) -> Result<Self> {
        let histories = load_recording(directory)?;
        let get_class = |history: &Arc<History>| {
            SIZE_CLASS_SHARES.partition_point(|class| class.0 <= history.get_size(0))
        };
        let (mut version_counts, mut total) = ([0; SIZE_CLASS_SHARES.len() + 1], 0.0);
        for history in &histories {
            version_counts[get_class(history)] += history.versions.len();
        }
        let add_weight = |history| {
            let class = get_class(history);
            let share = SIZE_CLASS_SHARES.get(class).map_or(LARGEST_CLASS_SHARE, |class| class.1);
            total += share / version_counts[class] as f64;
            total
        };
        let cumulative_weights = histories.iter().map(add_weight).collect();
        Ok(Self { histories, cumulative_weights })
    }

    pub fn create_lineage(&self, rng: &mut Rng) -> Lineage {
        let point = rng.f64() * self.cumulative_weights[self.histories.len() - 1];
        let history_index = self.cumulative_weights.partition_point(|&weight| weight < point);
        let history = self.histories[history_index].clone();
        Lineage { history, history_index, salt_seed: rng.u64(..) }
    }

    /// Returns the lineage of a path that ends with a result of `Lineage::format_name`.
    pub fn parse_name(&self, path: &str) -> Option<Lineage> {
        let (index, salt_seed) = Path::new(path).file_stem()?.to_str()?.split_once('-')?;
        let (history_index, salt_seed) =
            (index.parse().ok()?, u64::from_str_radix(salt_seed, 16).ok()?);
        let history: &Arc<History> = self.histories.get(history_index)?;
        Some(Lineage { history: history.clone(), history_index, salt_seed })
    }
}
