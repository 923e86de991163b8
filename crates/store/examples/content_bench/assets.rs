//! Real histories, saved as a workspace saves them: a delta against a signature goes to the origin,
//! and the origin's transfer to a replica. The counters of read calls need Linux.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deltastore_delta::{
    EncodeOptions, PART_BYTES, Signature, encode_from_signature, encode_snapshot,
};
use deltastore_model::{ContentHash, StorageKey};
use deltastore_store::cache::ContentCache;
use deltastore_store::{ContentInput, ContentOptions, ContentStore, Encoded, InsertRequest};
use deltastore_testkit::workload::{FileSpec, Workload};
use rayon::prelude::*;

use crate::{TemporaryStore, create_key, create_request};

/// The parts of one read that a node rebuilds at once.
const READ_PART_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory of <source>/<file name>/<version index>.
    corpus: PathBuf,
    /// Only files whose name contains one of these.
    names: Vec<String>,
    /// Sends the origin each version whole, instead of as a delta.
    #[arg(long)]
    raw: bool,
    /// Also reports the stored bytes after recompression.
    #[arg(long)]
    recompress: bool,
}

/// Named sums, in the order of their first use.
#[derive(Default)]
struct Figures(Vec<(String, f64)>);

impl Figures {
    fn add_value(&mut self, name: &str, value: f64) {
        match self.0.iter_mut().find(|figure| figure.0 == name) {
            Some(figure) => figure.1 += value,
            None => self.0.push((name.into(), value)),
        }
    }

    fn measure_time<T>(&mut self, name: &str, operation: impl FnOnce() -> T) -> T {
        let (start, result) = (Instant::now(), operation());
        self.add_value(&format!("{name}_ms"), start.elapsed().as_secs_f64() * 1e3);
        result
    }

    fn measure_reads<T>(&mut self, name: &str, operation: impl FnOnce() -> T) -> Result<T> {
        let (call_count, byte_count) = (read_counter("syscr")?, read_counter("rchar")?);
        let counter_call_count = read_counter("syscr")? - call_count;
        let result = self.measure_time(name, operation);
        let call_count = read_counter("syscr")? - call_count - 1.5 * counter_call_count;
        self.add_value(&format!("{name}_reads"), call_count);
        self.add_value(&format!("{name}_mb"), (read_counter("rchar")? - byte_count) / 1e6);
        Ok(result)
    }

    fn format_means(&self, count: usize) -> String {
        self.0.iter().map(|(name, sum)| format!(" {name}={:.1}", sum / count as f64)).collect()
    }
}

fn read_counter(name: &str) -> Result<f64> {
    let text = std::fs::read_to_string("/proc/self/io")?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(value.with_context(|| format!("/proc/self/io has no counter={name}"))?.parse()?)
}

fn encode_upload(
    origin: &ContentStore,
    request: &InsertRequest,
    bytes: &Bytes,
    figures: &mut Figures,
) -> Result<Encoded> {
    let (options, mut output) = (EncodeOptions::FAST, Vec::new());
    let signature = request.parent.map(|parent| origin.get_signature(request.key, parent));
    figures.measure_time("client", || match signature {
        Some(signature) => {
            let signature = Signature::parse(&signature?.read_bytes(0, usize::MAX)?)?;
            anyhow::Ok(encode_from_signature(&signature, bytes, &options, &mut output)?.0)
        }
        None => Ok(encode_snapshot(bytes, &options, &mut output)?),
    })?;
    figures.add_value("upload_kb", output.len() as f64 / 1e3);
    Ok(Encoded { base: request.parent, blob: output.into() })
}

fn read_parts(
    store: &ContentStore,
    key: StorageKey,
    hash: ContentHash,
    expected: &[u8],
) -> Result<()> {
    let parts = Vec::from_iter(expected.chunks(PART_BYTES as usize).zip(0..));
    parts.chunks(READ_PART_COUNT).try_for_each(|parts| {
        parts.par_iter().try_for_each(|&(part, index)| {
            let (actual, _) = store.read_range(key, hash, index * PART_BYTES, part.len())?;
            ensure!(actual == part, "part={index} of hash={hash} has wrong bytes");
            Ok(())
        })
    })
}

/// Returns the figures of the first version, the sums of those of the edits, and the edit count.
fn measure_history(
    directory: &Path,
    file: &FileSpec,
    arguments: &Arguments,
) -> Result<([Figures; 2], usize)> {
    let origin = TemporaryStore::create(directory, ContentOptions::default())?;
    let uncached = ContentOptions { cache: ContentCache::new(0), ..ContentOptions::default() };
    let replica = TemporaryStore::create(directory, uncached)?;
    let (origin, replica) = (&origin.store, &replica.store);
    let (key, mut parent, mut edit_count) = (create_key(&file.name), None, 0);
    let mut all_figures = [Figures::default(), Figures::default()];
    for revision in file.generate_history() {
        let bytes = revision?.content;
        let (hash, figures) =
            (ContentHash::compute(&bytes), &mut all_figures[usize::from(parent.is_some())]);
        let mut request = InsertRequest {
            expected_hash: Some(hash),
            ..create_request(key, parent, bytes.clone().into())
        };
        if !arguments.raw {
            request.input =
                ContentInput::Encoded(encode_upload(origin, &request, &bytes, figures)?);
        }
        let stored_bytes = origin.get_statistics().content_bytes;
        let transfer =
            figures.measure_reads("origin", || origin.insert(request.clone()))??.transfer;
        figures.add_value("wan_kb", transfer.blob.get_length() as f64 / 1e3);
        figures.add_value(
            "stored_kb",
            (origin.get_statistics().content_bytes - stored_bytes) as f64 / 1e3,
        );
        let request = InsertRequest {
            parent: transfer.base,
            input: ContentInput::Encoded(transfer),
            ..request
        };
        figures.measure_reads("replica", || replica.insert_replicated(request))??;
        figures.measure_reads("read", || read_parts(replica, key, hash, &bytes))??;
        figures.measure_time("signature", || replica.get_signature(key, hash))?;
        edit_count += usize::from(parent.replace(hash).is_some());
    }
    if arguments.recompress {
        all_figures[0].measure_time("recompress", || {
            while origin.recompress(u64::MAX)? {}
            anyhow::Ok(())
        })?;
        all_figures[0].add_value(
            "recompressed_history_kb",
            origin.get_statistics().content_bytes as f64 / 1e3,
        );
    }
    Ok((all_figures, edit_count))
}

pub fn measure_assets(directory: &Path, arguments: &Arguments) -> Result<()> {
    for file in Workload::load_corpus(&arguments.corpus)?.files {
        if arguments.names.is_empty() || arguments.names.iter().any(|name| file.name.contains(name))
        {
            let ([first, edits], edit_count) = measure_history(directory, &file, arguments)?;
            println!("{} first:{}", file.name, first.format_means(1));
            println!("{} edit:{}", file.name, edits.format_means(edit_count));
        }
    }
    Ok(())
}
