use std::fs;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::storage::{DiskStateFile, PageFile};
use super::*;

/// A disk whose log is small, and that fails to replace it on request.
struct TestFile {
    disk: DiskStateFile,
    log_bytes_max: usize,
    fails_replacement: bool,
}

impl StateFile for TestFile {
    fn get_path(&self) -> &Path {
        self.disk.get_path()
    }

    fn get_log_bytes_max(&self) -> usize {
        self.log_bytes_max
    }

    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        self.disk.read_bytes()
    }

    fn write_tail(&self, offset: usize, bytes: &[u8], _: bool) -> io::Result<()> {
        self.disk.write_tail(offset, bytes, false)
    }

    fn replace_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        match self.fails_replacement {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => self.disk.replace_bytes(bytes),
        }
    }

    fn open_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>> {
        self.disk.open_pages(id)
    }

    fn create_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>> {
        self.disk.create_pages(id)
    }

    fn remove_pages(&self, is_obsolete: &dyn Fn(u64) -> bool) {
        self.disk.remove_pages(is_obsolete)
    }
}

const SMALL_LOG_BYTES: usize = 600;
const LARGE_LOG_BYTES: usize = 1 << 20;

fn create_file(directory: &Path, log_bytes_max: usize) -> TestFile {
    TestFile {
        disk: DiskStateFile(directory.join("state")),
        log_bytes_max,
        fails_replacement: false,
    }
}

fn open_table(directory: &Path) -> io::Result<Table> {
    Table::open(Arc::new(create_file(directory, SMALL_LOG_BYTES)), false)
}

fn read_model(table: &Table) -> io::Result<Batch> {
    table.iterate_range(get_prefix_range(b"")).collect()
}

fn list_page_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with("state")).collect()
}

fn create_key(random: &mut StdRng) -> Bytes {
    match random.random_ratio(1, 20) {
        true => format!("\0{}", random.random_range(0..3)).into(),
        false => format!("key/{}", random.random_range(0..400)).into(),
    }
}

/// Commits a random batch to `table` and to `model`.
fn commit_random_batch(
    table: &mut Table,
    model: &mut Batch,
    random: &mut StdRng,
    update_count: usize,
) -> io::Result<()> {
    let removal_ratio = [0.0, 0.3, 1.0][random.random_range(0..3)];
    let batch = Batch::from_iter((0..update_count).map(|_| {
        let length = if random.random_bool(removal_ratio) { 0 } else { random.random_range(1..30) };
        (create_key(random), vec![random.random(); length].into())
    }));
    table.commit_batch(batch.clone(), Durability::Immediate)?;
    model.extend(batch);
    model.retain(|_, value| !value.is_empty());
    Ok(())
}

/// Returns a table with pages, and its records.
fn create_paged_table(directory: &Path) -> (Table, Batch) {
    let mut table = Table::create(Arc::new(create_file(directory, SMALL_LOG_BYTES)), false);
    let model = Batch::from_iter((0..100).map(|index| (format!("key/{index}").into(), "v".into())));
    table.commit_batch(model.clone(), Durability::Immediate).unwrap();
    (table, model)
}

/// Commits five batches to a log without pages, and returns its length and the model after each.
fn create_history(directory: &Path) -> Vec<(usize, Batch)> {
    let mut table = Table::create(Arc::new(create_file(directory, LARGE_LOG_BYTES)), false);
    let (mut random, mut model) = (StdRng::seed_from_u64(1), Batch::new());
    model.insert("\0first".into(), "1".into());
    table.commit_batch(model.clone(), Durability::Immediate).unwrap();
    let mut history = vec![(table.log_bytes.unwrap(), model.clone())];
    for _ in 0..5 {
        commit_random_batch(&mut table, &mut model, &mut random, 8).unwrap();
        history.push((table.log_bytes.unwrap(), model.clone()));
    }
    history
}

#[test]
fn random_updates_and_reads_match_a_map_and_the_files_stay_bounded() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut table, mut model) = create_paged_table(directory.path());
    for _ in 0..400 {
        let update_count = [1, 8, 60, 3000][random.random_range(0..13) / 4];
        commit_random_batch(&mut table, &mut model, &mut random, update_count).unwrap();
        if random.random() {
            table = open_table(directory.path()).unwrap();
        }
        assert_eq!(read_model(&table).unwrap(), model);
        let mut keys = [(); 3].map(|()| create_key(&mut random));
        keys.sort();
        let [start, middle, end] = keys;
        let found = table.find_record(&start).unwrap();
        assert_eq!(found.as_ref().map(|(key, value)| (key, value)), model.get_key_value(&start));
        let mut cursor = table.iterate_range(start.clone()..end.clone());
        let first = cursor.next().map(|record| record.unwrap().0);
        let mut expected = model.range(start..end).map(|(key, _)| key.clone());
        assert_eq!(first, expected.next());
        cursor.skip_to(middle.clone());
        assert!(cursor.map(|record| record.unwrap().0).eq(expected.filter(|key| *key >= middle)));
        let page_files = list_page_files(directory.path());
        assert!(page_files.len() <= 1);
        assert!(page_files.iter().all(|path| path.metadata().unwrap().len() < 80_000));
    }
}

#[test]
fn a_nearby_range_has_the_pages_around_its_key() {
    let directory = tempfile::tempdir().unwrap();
    let (table, _) = create_paged_table(directory.path());
    let count_records = |page_count, prefix: &[u8]| {
        let range = table.find_nearby_range(b"key/55", page_count, get_prefix_range(prefix));
        assert!(range.as_ref().unwrap().contains(&b"key/55"[..]));
        table.iterate_range(range.unwrap()).count()
    };
    assert!((25..45).contains(&count_records(1, b"")));
    assert_eq!([count_records(20, b""), count_records(20, b"key/5")], [100, 11]);
}

#[test]
fn a_reader_keeps_its_snapshot_while_the_pages_are_replaced() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let (mut table, expected) = create_paged_table(directory.path());
    let (reader, mut model) = (open_table(directory.path()).unwrap(), expected.clone());
    let first_files = list_page_files(directory.path());
    while list_page_files(directory.path()).contains(&first_files[0]) {
        commit_random_batch(&mut table, &mut model, &mut random, 60).unwrap();
    }
    assert_eq!(read_model(&reader).unwrap(), expected);
}

#[test]
fn pages_that_no_log_names_have_no_effect() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(3));
    let (_, mut model) = create_paged_table(directory.path());
    for _ in 0..20 {
        let file = create_file(directory.path(), SMALL_LOG_BYTES);
        let file = Arc::new(TestFile { fails_replacement: true, ..file });
        let mut table = Table::open(file, false).unwrap();
        let batch = Batch::from_iter((0..100).map(|_| (create_key(&mut random), "lost".into())));
        assert!(table.commit_batch(batch, Durability::Immediate).is_err());
        assert_eq!(read_model(&table).unwrap(), model);
        let mut table = open_table(directory.path()).unwrap();
        assert_eq!(read_model(&table).unwrap(), model);
        commit_random_batch(&mut table, &mut model, &mut random, 100).unwrap();
        assert!(list_page_files(directory.path()).len() <= 1);
    }
}

#[test]
fn an_update_does_not_reach_the_hard_links_of_the_files() {
    let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut table, expected) = create_paged_table(directory.path());
    let mut linked = Vec::new();
    for entry in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
        let link = copy.path().join(entry.file_name());
        fs::hard_link(entry.path(), &link).unwrap();
        linked.push((fs::read(&link).unwrap(), link));
    }
    let (mut random, mut model) = (StdRng::seed_from_u64(4), expected.clone());
    for update_count in [1, 100] {
        commit_random_batch(&mut table, &mut model, &mut random, update_count).unwrap();
    }
    assert!(linked.iter().all(|(bytes, link)| fs::read(link).unwrap() == *bytes));
    assert_eq!(read_model(&open_table(copy.path()).unwrap()).unwrap(), expected);
    assert_eq!(read_model(&open_table(directory.path()).unwrap()).unwrap(), model);
}

#[test]
fn truncation_at_any_byte_gives_the_last_complete_batch() {
    let directory = tempfile::tempdir().unwrap();
    let (history, path) = (create_history(directory.path()), directory.path().join("state"));
    let bytes = fs::read(&path).unwrap();
    for length in (history[0].0..=bytes.len()).chain([bytes.len() - 1]) {
        fs::write(&path, &bytes[..length]).unwrap();
        let expected = &history.iter().rfind(|(end, _)| *end <= length).unwrap().1;
        assert_eq!(&read_model(&open_table(directory.path()).unwrap()).unwrap(), expected);
    }
    let file = Arc::new(create_file(directory.path(), LARGE_LOG_BYTES));
    let (mut table, mut model) = (Table::open(file, false).unwrap(), history[4].1.clone());
    commit_random_batch(&mut table, &mut model, &mut StdRng::seed_from_u64(5), 8).unwrap();
    assert_eq!(read_model(&open_table(directory.path()).unwrap()).unwrap(), model);
}

#[test]
fn a_flipped_bit_in_the_log_is_an_error_unless_it_is_in_the_last_frame() {
    let directory = tempfile::tempdir().unwrap();
    let (history, path) = (create_history(directory.path()), directory.path().join("state"));
    let bytes = fs::read(&path).unwrap();
    for (offset, bit) in (0..bytes.len()).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << bit;
        fs::write(&path, damaged).unwrap();
        let model = open_table(directory.path()).ok().map(|table| read_model(&table).unwrap());
        assert_eq!(model.as_ref(), (offset >= history[4].0).then_some(&history[4].1));
    }
}

#[test]
fn a_power_loss_may_drop_a_deferred_update_and_keep_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let (mut table, expected) = create_paged_table(directory.path());
    let (deferred_offset, path) = (table.log_bytes.unwrap(), directory.path().join("state"));
    let mut read_after_loss = |durability| {
        table.commit_batch([("new".into(), "1".into())].into(), durability).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[deferred_offset..][..16].fill(0);
        fs::write(&path, bytes).unwrap();
        open_table(directory.path()).ok().map(|table| read_model(&table).unwrap())
    };
    assert_eq!(read_after_loss(Durability::Deferred).as_ref(), Some(&expected));
    assert_eq!(read_after_loss(Durability::Immediate).as_ref(), Some(&expected));
    // The sync before this update included the deferred one, so its absence is damage.
    assert_eq!(read_after_loss(Durability::Deferred), None);
}

#[test]
fn damaged_truncated_or_missing_pages_are_an_error() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_paged_table(directory.path()));
    let path = list_page_files(directory.path()).remove(0);
    let bytes = fs::read(&path).unwrap();
    let check_error = || {
        let error = open_table(directory.path()).and_then(|table| read_model(&table)).unwrap_err();
        assert!(error.to_string().contains("the workspace state is damaged"), "{error}");
    };
    for offset in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        for damaged in [&damaged, &bytes[..offset]] {
            fs::write(&path, damaged).unwrap();
            check_error();
        }
    }
    fs::remove_file(&path).unwrap();
    check_error();
}

#[test]
fn mutated_records_never_panic() {
    let (mut random, mut bytes) = (StdRng::seed_from_u64(2), Vec::new());
    (0..10).for_each(|index| records::encode_record(&mut bytes, &[index], b"value"));
    let is_invalid = |_: &usize| {
        let mut mutated = bytes.clone();
        mutated[random.random_range(0..bytes.len())] = random.random();
        records::decode_records(&mutated.into()).is_err()
    };
    assert!((0..5000).filter(is_invalid).count() > 0);
}
