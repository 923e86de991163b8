//! One large file whose versions each change 2% in 100 places.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use deltastore_delta::{PART_BYTES, PartHasher, compute_hash, hash_part};
use deltastore_model::{Content, StorageKey};
use deltastore_runtime::SystemDisk;
use deltastore_store::cache::ContentCache;
use deltastore_store::{
    Blob, BlobWriter, ContentInput, ContentOptions, ContentStore, InsertRequest,
};
use fastrand::Rng;

use crate::{TemporaryStore, create_request, print_latencies};

const KEY: StorageKey = StorageKey([1; 8]);
const EDIT_COUNT: u64 = 100;
const TRANSFER_COUNT: usize = 4;
const RANGE_COUNT: usize = 200;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 256)]
    size_mib: u64,
    #[arg(long, default_value_t = 17)]
    version_count: usize,
    /// Makes the content about half compressible instead of incompressible.
    #[arg(long)]
    compressible: bool,
    /// Where to keep the two newest versions as plain files.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    input_directory: PathBuf,
    #[arg(long, default_value_t = ContentOptions::default().reencode_size_max)]
    reencode_size_max: u64,
}

struct Generator {
    rng: Rng,
    byte_mask: u8,
}

impl Generator {
    fn write_new_bytes(&mut self, length: u64, output: &mut BlobWriter) -> Result<()> {
        for offset in (0..length).step_by(PART_BYTES as usize) {
            let mut bytes = vec![0; PART_BYTES.min(length - offset) as usize];
            self.rng.fill(&mut bytes);
            bytes.iter_mut().for_each(|byte| *byte &= self.byte_mask);
            output.write_all(&bytes)?;
        }
        Ok(())
    }

    /// Replaces a range in each hundredth of `base` by one of a similar length.
    fn write_edit(&mut self, base: &Blob, output: &mut BlobWriter) -> Result<()> {
        let copy = |start: u64, end: u64, output: &mut BlobWriter| -> Result<()> {
            for offset in (start..end).step_by(PART_BYTES as usize) {
                output
                    .write_all(&base.read_bytes(offset, PART_BYTES.min(end - offset) as usize)?)?;
            }
            Ok(())
        };
        let stride = base.get_length() / EDIT_COUNT;
        let (edit_bytes, mut copied_end) = (stride / 50, 0);
        for index in 0..EDIT_COUNT {
            let start = index * stride + self.rng.u64(..stride - 2 * edit_bytes);
            copy(copied_end, start, output)?;
            self.write_new_bytes(edit_bytes, output)?;
            copied_end = start + self.rng.u64(..2 * edit_bytes);
        }
        copy(copied_end, base.get_length(), output)
    }
}

/// Inserts all versions at the origin and at a replica, and returns the last.
fn insert_versions(stores: &[TemporaryStore; 2], arguments: &Arguments) -> Result<(Blob, Content)> {
    let byte_mask = if arguments.compressible { 0x0f } else { 0xff };
    let mut generator = Generator { rng: Rng::with_seed(1), byte_mask };
    let [mut hashes, mut raw, mut replicated]: [Vec<_>; 3] = Default::default();
    let input_directory = tempfile::tempdir_in(&arguments.input_directory)?;
    let input_disk = Arc::new(SystemDisk::open(input_directory.path())?);
    let mut previous: Option<(Blob, Content)> = None;
    for _ in 0..arguments.version_count {
        let mut writer = BlobWriter::new(input_disk.clone());
        match &previous {
            Some((base, _)) => generator.write_edit(base, &mut writer)?,
            None => generator.write_new_bytes(arguments.size_mib << 20, &mut writer)?,
        }
        let (blob, parent) = (writer.finish()?, previous.take().map(|(_, content)| content.hash));
        let start = Instant::now();
        let expected_hash = Some(compute_hash(&blob)?.into());
        hashes.push(start.elapsed());

        let start = Instant::now();
        let request = InsertRequest { expected_hash, ..create_request(KEY, parent, blob.clone()) };
        let inserted = stores[0].store.insert(request)?;
        raw.push(start.elapsed());

        let (start, input) = (Instant::now(), ContentInput::Encoded(inserted.transfer));
        stores[1].store.insert_replicated(InsertRequest {
            key: KEY,
            parent,
            expected_hash,
            input,
        })?;
        replicated.push(start.elapsed());
        previous = Some((blob, inserted.content));
    }
    println!("first version: raw={:.1?} replicated={:.1?}", raw.remove(0), replicated.remove(0));
    print_latencies("parallel hash", hashes);
    print_latencies("insert of a raw edit", raw);
    print_latencies("insert at a replica", replicated);
    Ok(previous.expect("version_count is at least 2"))
}

/// Drops the store's files from the page cache, with GNU find and dd.
fn evict_files(temporary: &TemporaryStore) -> Result<()> {
    let arguments = "-type f -exec dd if={} iflag=nocache count=0 status=none ;".split(' ');
    let status = Command::new("find").arg(temporary.directory.path()).args(arguments).status()?;
    ensure!(status.success(), "find ended with {status}");
    Ok(())
}

/// Returns a counter of this process from a file in `/proc/self`.
fn read_process_counter(file_name: &str, name: &str) -> Result<u64> {
    let text = std::fs::read_to_string(Path::new("/proc/self").join(file_name))?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(value.unwrap_or_default().parse()?)
}

fn read_whole_content(store: &ContentStore, content: Content) -> Result<u64> {
    let mut hasher = PartHasher::new();
    for index in 0..content.size.div_ceil(PART_BYTES) {
        let (part, _) = store.read_range(KEY, content.hash, index * PART_BYTES, 1 << 20)?;
        hasher.push(hash_part(index, &part));
    }
    ensure!(hasher.finalize().as_bytes() == &content.hash.0, "the content was read wrongly");
    Ok(content.size)
}

fn read_random_ranges(store: &ContentStore, content: Content) -> Result<u64> {
    let (mut rng, mut latencies) = (Rng::with_seed(2), Vec::new());
    for _ in 0..RANGE_COUNT {
        let (offset, start) = (rng.u64(..content.size - PART_BYTES), Instant::now());
        store.read_range(KEY, content.hash, offset, 1 << 20)?;
        latencies.push(start.elapsed());
    }
    print_latencies("  range of 1 MiB", latencies);
    Ok(RANGE_COUNT as u64 * PART_BYTES)
}

fn read_first_byte(store: &ContentStore, content: Content) -> Result<u64> {
    Ok(store.read_range(KEY, content.hash, 0, 1)?.0.len() as u64)
}

/// Each thread inserts `blob` as an edit of a different version, then reads that version.
fn measure_concurrent_transfers(store: &ContentStore, blob: &Blob) -> Result<()> {
    println!("peak_memory_mib={}", read_process_counter("status", "VmHWM:")? >> 10);
    let infos = store.list_contents(KEY)?;
    std::thread::scope(|scope| {
        let parents = infos.iter().rev().skip(1).take(TRANSFER_COUNT).map(|info| info.content);
        let run_transfer = |parent: Content| {
            store.insert(create_request(KEY, Some(parent.hash), blob.clone()))?;
            read_whole_content(store, parent)
        };
        let threads =
            Vec::from_iter(parents.map(|parent| scope.spawn(move || run_transfer(parent))));
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("no transfer panics").map(drop))
    })?;
    let peak_memory_mib = read_process_counter("status", "VmHWM:")? >> 10;
    println!("peak_memory_mib={peak_memory_mib} with transfer_count={TRANSFER_COUNT}");
    Ok(())
}

pub fn measure_large_file(directory: &Path, arguments: &Arguments) -> Result<()> {
    ensure!(arguments.version_count >= 2 && arguments.size_mib >= 2, "use at least 2 of each");
    let reencode_size_max = arguments.reencode_size_max;
    let options =
        ContentOptions { cache: ContentCache::new(0), reencode_size_max, ..Default::default() };
    let create_store = || TemporaryStore::create(directory, options.clone());
    let stores = [create_store()?, create_store()?];
    let (blob, content) = insert_versions(&stores, arguments)?;
    let origin = &stores[0];
    origin.settle()?;
    let (info, statistics) =
        (origin.store.verify(KEY, content.hash)?, origin.store.get_statistics());
    println!("depth={} content_bytes={}", info.depth, statistics.content_bytes);

    type Read = fn(&ContentStore, Content) -> Result<u64>;
    let reads: [(&str, Read); 3] = [
        ("first byte", read_first_byte),
        ("random ranges", read_random_ranges),
        ("whole content, one thread", read_whole_content),
    ];
    for (is_cold, (name, read)) in [false, true].iter().flat_map(|c| reads.map(|read| (*c, read))) {
        // A recovery empties the store's caches.
        origin.store.recover()?;
        if is_cold {
            evict_files(origin)?;
        }
        let device_bytes = read_process_counter("io", "read_bytes:")?;
        let (store_bytes, start) = (origin.store.get_statistics().disk_read_bytes, Instant::now());
        let served_bytes = read(&origin.store, content)?;
        println!(
            "{name}: is_cold={is_cold} time={:.1?} served_bytes={served_bytes} read_bytes={} \
             device_bytes={}",
            start.elapsed(),
            origin.store.get_statistics().disk_read_bytes - store_bytes,
            read_process_counter("io", "read_bytes:")? - device_bytes,
        );
    }
    measure_concurrent_transfers(&origin.store, &blob)
}
