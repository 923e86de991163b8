//! The log against a list of its batches, under crashes, damage, a full disk and failed fsyncs.

use std::io::Write;

use deltastore_runtime::MemoryDisk;
use deltastore_store::StoreError;
use deltastore_store::encoding::{compute_checksum, push_checksum};
use deltastore_store::log::{Appended, Log, ScanItem};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SEGMENT_BYTES: u64 = 6000;
const FIRST_SEGMENT: &str = "test-0000000000000000.log";

fn open_log(disk: &MemoryDisk) -> Log {
    Log::open(disk.mount(), "test", SEGMENT_BYTES, 0).unwrap()
}

fn create_payload(random: &mut SmallRng) -> Vec<u8> {
    let length_max = [1, 20, 300, 3000][random.random_range(0..4)];
    (0..random.random_range(0..length_max)).map(|_| random.random()).collect()
}

/// Returns the addresses and payloads of the records, and the number of damaged ranges.
fn scan_log(log: &Log) -> (Vec<(u64, Vec<u8>)>, usize) {
    let (mut records, mut damage_count) = (Vec::new(), 0);
    for item in log.scan(0..u64::MAX) {
        match item.unwrap() {
            ScanItem::Record(record) => records.push((record.address, record.payload)),
            ScanItem::Damage(_) => damage_count += 1,
            ScanItem::Gap(_) => {}
        }
    }
    (records, damage_count)
}

fn append_attachment(log: &Log, body: &[u8]) -> Result<(Appended, u64), StoreError> {
    let mut writer = log.create_attachment()?;
    writer.write_all(body)?;
    log.append_with_attachment(log.sync_attachment(writer)?, |id| id.to_le_bytes().to_vec())
}

#[derive(Default)]
struct Batch {
    records: Vec<(u64, Vec<u8>)>,
    attachment: Option<(u64, Vec<u8>)>,
    /// Whether its segment was passed to `remove_segment`, which a crash may undo.
    is_removable: bool,
}

fn append_random_batch(log: &Log, random: &mut SmallRng) -> Result<Batch, StoreError> {
    if random.random_ratio(1, 8) {
        let body = [vec![1], create_payload(random)].concat();
        let (appended, id) = append_attachment(log, &body)?;
        return Ok(Batch {
            records: vec![(appended.address, id.to_le_bytes().to_vec())],
            attachment: Some((id, body)),
            is_removable: false,
        });
    }
    let payloads: Vec<_> = (0..random.random_range(1..4)).map(|_| create_payload(random)).collect();
    let records = log.append_batch(|batch| {
        payloads.into_iter().map(|payload| (batch.push(&[&payload]).address, payload)).collect()
    })?;
    Ok(Batch { records, ..Batch::default() })
}

/// Checks that the log holds a prefix of `batches` with at least `synced_count`, and cuts to it.
fn check_prefix(log: &Log, batches: &mut Vec<Batch>, synced_count: usize, seed: u64) {
    let is_removed = |batch: &Batch| {
        let address = batch.records[0].0;
        batch.is_removable && address < log.get_end() && log.locate(address).is_err()
    };
    let removed_addresses =
        batches.iter().filter(|batch| is_removed(batch)).map(|batch| batch.records[0].0);
    let last_address =
        removed_addresses.chain(scan_log(log).0.pop().map(|(address, _)| address)).max();
    batches.retain(|batch| Some(batch.records[0].0) <= last_address);
    assert!(batches.len() >= synced_count, "seed={seed}");
    let expected: Vec<_> = batches
        .iter()
        .filter(|batch| !is_removed(batch))
        .flat_map(|batch| batch.records.clone())
        .collect();
    assert!(scan_log(log) == (expected.clone(), 0), "seed={seed}");
    for (address, payload) in expected {
        assert_eq!(log.read_record(address).unwrap().payload, payload, "seed={seed}");
    }
    let attachments: Vec<_> =
        batches.iter().filter_map(|batch| batch.attachment.as_ref()).collect();
    let expected_ids: Vec<u64> = attachments.iter().map(|(id, _)| *id).collect();
    assert_eq!(log.list_attachments().unwrap(), expected_ids, "seed={seed}");
    for (id, expected_body) in attachments {
        let mut body = vec![0; expected_body.len()];
        log.open_attachment(*id).unwrap().read_exact_at(&mut body, 0).unwrap();
        assert_eq!(body, *expected_body, "seed={seed}");
    }
}

fn remove_random_segment(log: &Log, random: &mut SmallRng, batches: &mut [Batch]) {
    if let Some(range) = log.list_sealed_segments().choose(random)
        && log.remove_segment(range.start).is_ok()
    {
        batches
            .iter_mut()
            .for_each(|batch| batch.is_removable |= range.contains(&batch.records[0].0));
    }
}

fn run_fault_round(
    disk: &MemoryDisk,
    log: &Log,
    random: &mut SmallRng,
    batches: &mut Vec<Batch>,
) -> usize {
    let mut synced_count = batches.len();
    for _ in 0..random.random_range(0..25) {
        match random.random_range(0..40) {
            0 => disk.fail_syncs(1),
            1 => disk.schedule_crash(random.random_range(0..8)),
            2 => disk.set_capacity(Some(disk.get_used_bytes() + random.random_range(0..400))),
            3..=5 => disk.set_capacity(None),
            6 => drop(log.seal_segment()),
            7 => remove_random_segment(log, random, batches),
            8..=16 if log.sync().is_ok() => synced_count = batches.len(),
            _ => batches.extend(append_random_batch(log, random)),
        }
    }
    disk.fail_syncs(0);
    synced_count
}

#[test]
fn faults_keep_a_prefix_of_whole_batches_with_all_synced_ones() {
    for seed in 0..10_000 {
        let (disk, mut random) = (MemoryDisk::new(seed), SmallRng::seed_from_u64(seed));
        let (mut log, mut batches) = (open_log(&disk), Vec::new());
        for _ in 0..6 {
            let crash_count = disk.get_crash_count();
            let synced_count = run_fault_round(&disk, &log, &mut random, &mut batches);
            match random.random_range(0..3) {
                0 if log.recover().is_ok() && disk.get_crash_count() == crash_count => {}
                ending => {
                    if ending == 1 {
                        disk.close_handles()
                    } else {
                        disk.crash()
                    }
                    log = open_log(&disk);
                }
            }
            disk.evict_cache();
            check_prefix(&log, &mut batches, synced_count, seed);
        }
    }
}

#[test]
fn every_flipped_byte_loses_only_its_record() {
    let (disk, mut random) = (MemoryDisk::new(0), SmallRng::seed_from_u64(0));
    let log = open_log(&disk);
    let payloads: Vec<Vec<u8>> = [0, 5, 2100, 90, 1]
        .iter()
        .map(|&length| (0..length).map(|_| random.random()).collect())
        .collect();
    let locations: Vec<_> =
        payloads.iter().map(|payload| log.append(&[payload]).unwrap()).collect();
    log.sync().unwrap();
    // The second open makes the watermark after the last record durable.
    disk.close_handles();
    drop(open_log(&disk));
    let snapshot = disk.take_snapshot();
    for offset in 0..locations[4].end {
        disk.restore_snapshot(&snapshot);
        disk.flip_byte(FIRST_SEGMENT, offset);
        let (log, mut expected) = (open_log(&disk), Vec::new());
        for (location, payload) in locations.iter().zip(&payloads) {
            if (location.address..location.end).contains(&offset) {
                assert!(matches!(log.read_record(location.address), Err(StoreError::Corrupt(_))));
            } else {
                expected.push((location.address, payload.clone()));
            }
        }
        assert!(scan_log(&log) == (expected, 1), "offset={offset}");
    }
}

#[test]
fn frames_inside_a_damaged_payload_are_not_records() {
    let disk = MemoryDisk::new(0);
    let log = open_log(&disk);
    log.append(&[b"first"]).unwrap();
    log.sync().unwrap();
    let copy = log.append(&[&disk.take_snapshot()[FIRST_SEGMENT]]).unwrap();
    log.sync().unwrap();
    disk.flip_byte(FIRST_SEGMENT, copy.address);
    let (records, damage_count) = scan_log(&log);
    assert_eq!((records.len(), damage_count), (1, 1));
}

#[test]
fn random_damage_never_yields_a_wrong_record() {
    for seed in 0..1000 {
        let (disk, mut random) = (MemoryDisk::new(seed), SmallRng::seed_from_u64(seed));
        let (log, mut written) = (open_log(&disk), Vec::new());
        for _ in 0..15 {
            written.extend(append_random_batch(&log, &mut random).unwrap().records);
            log.sync().unwrap();
        }
        let mut snapshot = disk.take_snapshot();
        snapshot.retain(|_, _| random.random_ratio(9, 10));
        for bytes in snapshot.values_mut().filter(|bytes| !bytes.is_empty()) {
            let start = random.random_range(0..bytes.len());
            match random.random_range(0..4) {
                0 => bytes.truncate(start),
                1 => bytes[start..].iter_mut().take(600).for_each(|byte| *byte = 0),
                2 => bytes[start..].iter_mut().take(600).for_each(|byte| *byte = random.random()),
                _ => bytes.extend_from_within(start..),
            }
        }
        disk.restore_snapshot(&snapshot);
        let log = open_log(&disk);
        written.push((log.append(&[b"after"]).unwrap().address, b"after".to_vec()));
        let (records, _) = scan_log(&log);
        assert!(records.iter().all(|record| written.contains(record)), "seed={seed}");
        assert_eq!(records.last(), written.last(), "seed={seed}");
    }
}

#[test]
fn removed_segment_is_a_gap_and_truncated_segment_is_damage() {
    let disk = MemoryDisk::new(0);
    let (log, mut addresses) = (open_log(&disk), Vec::new());
    for byte in 0..4 {
        addresses.push(log.append(&[&[byte]]).unwrap().address);
        log.seal_segment().unwrap();
    }
    let sealed = log.list_sealed_segments();
    let location = log.locate(addresses[1]).unwrap();
    log.remove_segment(sealed[1].start).unwrap();
    location.file.read_exact_at(&mut [0], location.offset).unwrap();
    assert!(matches!(log.read_record(addresses[1]), Err(StoreError::NotFound)));
    log.locate(addresses[2]).unwrap().file.set_length(addresses[2] - sealed[2].start).unwrap();
    disk.close_handles();

    let log = open_log(&disk);
    let items: Vec<_> = log.scan(0..u64::MAX).map(Result::unwrap).collect();
    assert_eq!(
        items[1..3],
        [ScanItem::Gap(sealed[1].clone()), ScanItem::Damage(addresses[2]..sealed[2].end)]
    );
    assert_eq!(scan_log(&log).0, [(addresses[0], vec![0]), (addresses[3], vec![3])]);
}

#[test]
fn unfinished_attachment_does_not_delay_records_and_is_removed_at_open() {
    let disk = MemoryDisk::new(0);
    let log = open_log(&disk);
    let mut writer = log.create_attachment().unwrap();
    writer.write_all(&vec![7; 3 << 20]).unwrap();
    let address = log.append(&[b"small"]).unwrap().address;
    log.sync().unwrap();
    disk.close_handles();
    assert_eq!(open_log(&disk).read_record(address).unwrap().payload, b"small");
    assert!(disk.get_used_bytes() < 100);
}

#[test]
fn removed_attachment_is_not_found() {
    let log = open_log(&MemoryDisk::new(0));
    let (_, id) = append_attachment(&log, b"body").unwrap();
    log.remove_attachment(id).unwrap();
    log.remove_attachment(id).unwrap();
    assert!(matches!(log.open_attachment(id), Err(StoreError::NotFound)));
    assert!(log.list_attachments().unwrap().is_empty());
}

/// Returns the first frame of a segment at `address`.
fn encode_segment_start(address: u64, format_version: u8) -> Vec<u8> {
    let descriptor = [2 << 3 | 1];
    let header_check = compute_checksum(&descriptor, address)[0];
    let mut frame = vec![descriptor[0], header_check, b'V', format_version];
    push_checksum(&mut frame, 0, address);
    frame
}

#[test]
fn newer_segment_version_is_refused() {
    let disk = MemoryDisk::new(0).mount();
    disk.open_file(FIRST_SEGMENT).unwrap().write_all_at(&encode_segment_start(0, 7), 0).unwrap();
    let error = Log::open(disk, "test", SEGMENT_BYTES, 0).err().unwrap();
    assert!(error.to_string().contains("format_version=7"), "{error}");
}

#[test]
fn first_append_to_a_version_1_log_starts_a_segment_of_the_current_version() {
    let disk = MemoryDisk::new(0);
    let file = disk.mount().open_file(FIRST_SEGMENT).unwrap();
    file.write_all_at(&encode_segment_start(0, 1), 0).unwrap();
    for _ in 0..2 {
        let log = open_log(&disk);
        let address = log.append(&[b"record"]).unwrap().address;
        log.sync().unwrap();
        assert_eq!(log.list_sealed_segments().len(), 1);
        let location = log.locate(address).unwrap();
        let expected = encode_segment_start(address - location.offset, 6);
        let mut actual = vec![0; expected.len()];
        location.file.read_exact_at(&mut actual, 0).unwrap();
        assert_eq!(actual, expected);
    }
}

/// A scan from such an address must report the damage; the change feed once skipped it.
#[test]
fn address_between_two_damaged_records_is_a_boundary() {
    let disk = MemoryDisk::new(0);
    let log = open_log(&disk);
    let [first, second, third] = [(); 3].map(|()| log.append(&[b"record"]).unwrap());
    disk.flip_byte(FIRST_SEGMENT, first.payload_address);
    disk.flip_byte(FIRST_SEGMENT, second.payload_address);
    assert!(log.is_boundary(second.address).unwrap());
    assert!(!log.is_boundary(third.address + 1).unwrap());
}

#[test]
fn short_appends_overwrite_padding_that_no_scan_or_sealed_segment_shows() {
    let disk = MemoryDisk::new(1);
    let get_length = || disk.mount().open_file(FIRST_SEGMENT).unwrap().get_length().unwrap();
    let log = open_log(&disk);
    let first = log.append(&[b"first"]).unwrap();
    log.sync().unwrap();
    let padded_length = get_length();
    assert!(padded_length > first.end + 100);
    let second = log.append(&[b"second"]).unwrap();
    log.sync().unwrap();
    assert_eq!(get_length(), padded_length);

    disk.crash();
    let log = open_log(&disk);
    let records = vec![(first.address, b"first".to_vec()), (second.address, b"second".to_vec())];
    assert_eq!(scan_log(&log), (records, 0));
    log.append(&[b"third"]).unwrap();
    log.seal_segment().unwrap();
    assert_eq!(log.list_sealed_segments()[0].end, get_length());
}

#[test]
fn log_that_was_rolled_back_to_before_its_checkpoint_ends_there_despite_its_padding() {
    let disk = MemoryDisk::new(1);
    let open_at = |checkpoint| Log::open(disk.mount(), "test", u64::MAX, checkpoint).unwrap();
    let log = open_at(0);
    log.append(&[b"first"]).unwrap();
    log.sync().unwrap();
    let second = log.append(&[b"second"]).unwrap();
    log.sync().unwrap();
    let snapshot = disk.take_snapshot();
    let checkpoint = log.append(&[&[3; 100]]).unwrap().end;
    log.sync().unwrap();
    assert!(snapshot[FIRST_SEGMENT].len() as u64 > checkpoint);
    disk.restore_snapshot(&snapshot);
    assert_eq!(open_at(checkpoint).get_end(), second.end);
}

const PAGE_BYTES: u64 = 4096;

/// Returns a disk with one synced segment of `record_count` records, some of them zeros.
fn create_long_segment(record_count: usize) -> (MemoryDisk, Vec<(Appended, Vec<u8>)>) {
    let (disk, mut random) = (MemoryDisk::new(0), SmallRng::seed_from_u64(0));
    let log = Log::open(disk.mount(), "test", u64::MAX, 0).unwrap().with_padding_limit(0);
    let append_record = |index| {
        let payload = if index % 20 == 5 { vec![0; 9000] } else { create_payload(&mut random) };
        (log.append(&[&payload]).unwrap(), payload)
    };
    let records = (0..record_count).map(append_record).collect();
    log.sync().unwrap();
    log.append(&[&[1; 2 * PAGE_BYTES as usize]]).unwrap();
    log.sync().unwrap();
    disk.close_handles();
    (disk, records)
}

#[test]
fn unreadable_page_loses_only_the_records_that_overlap_it() {
    let (disk, records) = create_long_segment(100);
    for start in (0..records[99].0.end).step_by(PAGE_BYTES as usize) {
        disk.set_unreadable_range(FIRST_SEGMENT, start..start + PAGE_BYTES);
        let (log, mut expected) = (open_log(&disk), Vec::new());
        for (location, payload) in &records {
            let result = log.read_record(location.address);
            if location.address < start + PAGE_BYTES && location.end > start {
                assert!(matches!(result, Err(StoreError::Corrupt(_))), "start={start}");
            } else {
                assert_eq!(result.unwrap().payload, *payload, "start={start}");
                expected.push((location.address, payload.clone()));
            }
        }
        let (mut actual, damage_count) = scan_log(&log);
        actual.retain(|(address, _)| *address < records[99].0.end);
        assert!((actual, damage_count) == (expected, 1), "start={start}");
    }
}

#[test]
fn unreadable_tail_or_device_is_an_error_and_discards_nothing() {
    let (disk, records) = create_long_segment(600);
    let length = disk.get_used_bytes();
    for range in [length - 1..length, PAGE_BYTES..70 * PAGE_BYTES] {
        disk.set_unreadable_range(FIRST_SEGMENT, range);
        let result = Log::open(disk.mount(), "test", SEGMENT_BYTES, 0);
        assert!(matches!(result, Err(StoreError::Io(_))));
        assert_eq!(disk.get_used_bytes(), length);
    }
    disk.set_unreadable_range(FIRST_SEGMENT, 0..0);
    let (actual, damage_count) = scan_log(&open_log(&disk));
    assert_eq!((actual.len(), damage_count), (records.len() + 1, 0));
}

/// So many unreadable pages count as a failed device, which may return with all of its records.
#[test]
#[should_panic(expected = "the log does not open")]
fn log_with_over_256_kib_unreadable_keeps_its_other_records() {
    let (disk, records) = create_long_segment(600);
    disk.set_unreadable_range(FIRST_SEGMENT, PAGE_BYTES..70 * PAGE_BYTES);
    let log = Log::open(disk.mount(), "test", SEGMENT_BYTES, 0).expect("the log does not open");
    assert_eq!(log.read_record(records[599].0.address).unwrap().payload, records[599].1);
}

#[test]
fn abandoned_unreadable_tail_keeps_the_records_before_the_checkpoint() {
    let (disk, records) = create_long_segment(100);
    let checkpoint = open_log(&disk).get_end();
    disk.set_unreadable_range(FIRST_SEGMENT, checkpoint - 1..checkpoint + PAGE_BYTES);
    disk.mount().open_file(FIRST_SEGMENT).unwrap().write_all_at(&[0; 10], checkpoint).unwrap();
    assert!(Log::open(disk.mount(), "test", SEGMENT_BYTES, checkpoint).is_err());
    disk.allow_unreadable_tail();
    let log = Log::open(disk.mount(), "test", SEGMENT_BYTES, checkpoint).unwrap();
    log.append(&[b"later"]).and_then(|_| log.sync()).unwrap();
    disk.crash();
    assert_eq!(scan_log(&open_log(&disk)).0.len(), records.len() + 1);
    disk.clear_unreadable_ranges();
    let (actual, damage_count) = scan_log(&open_log(&disk));
    assert_eq!((actual.len(), damage_count), (records.len() + 2, 0));
}

/// No recovery can report the second history as damage without reporting the first, which is an
/// ordinary power cut. See `journal/bugs/storage/damaged-last-batch.md`.
#[test]
fn torn_write_and_damage_after_a_sync_leave_the_same_bytes() {
    let [torn, damaged] = [false, true].map(|is_synced| {
        let disk = MemoryDisk::new(0);
        let log = open_log(&disk);
        log.append(&[b"first"]).and_then(|_| log.sync()).unwrap();
        log.append(&[&[1; 2048]]).unwrap();
        if is_synced {
            log.sync().unwrap();
            disk.restore_snapshot(&disk.take_snapshot());
        }
        // One sector of the batch has not reached the medium, or is lost after the sync.
        let file = disk.mount().open_file(FIRST_SEGMENT).unwrap();
        file.write_all_at(&[0; 512], 1024).and_then(|()| file.sync()).unwrap();
        disk.take_snapshot()
    });
    assert!(torn == damaged);
}

/// Without its watermark, the batch has the bytes of a torn tail. Only a second sync for each
/// acknowledgement could tell them apart.
#[test]
#[should_panic(expected = "the batch was cut off")]
fn damage_to_the_last_batch_is_reported_after_its_watermark_was_lost() {
    let disk = MemoryDisk::new(0);
    let log = open_log(&disk);
    let location = log.append(&[b"record"]).unwrap();
    log.sync().unwrap();
    disk.restore_snapshot(&disk.take_snapshot());
    disk.flip_byte(FIRST_SEGMENT, location.payload_address);
    assert_eq!(scan_log(&open_log(&disk)).1, 1, "the batch was cut off");
}
