//! The keys of the catalog's index. Each starts with the tag of its table.
//!
//! Upper-case tables are read with `get` and have a filter; lower-case ones are only scanned.

use deltastore_model::{ChangeId, ChangeNumber, LockRequestId, Partition, VersionId};

use crate::encoding::{Reader, push_varint};
use crate::index::IndexBytes;

/// 40 bits keep the table small. An id whose prefix is taken goes to `create_full_id_key`.
const ID_PREFIX_BYTES: usize = 5;
/// The part of a change id that the CLI prints.
const CHANGE_ID_PREFIX_BYTES: usize = 6;
const ADDRESS_BYTES: usize = 6;
const ADDRESS_MAX: u64 = (1 << (8 * ADDRESS_BYTES)) - 1;

/// -> the log's end when lost records were last found.
pub(super) const LOSS_KEY: &[u8] = b"L";
/// -> the partition count that the timeline was built with.
pub(super) const PARTITION_COUNT_KEY: &[u8] = b"P";
/// -> the address before which all records have format 1.
pub(super) const BACKLOG_END_KEY: &[u8] = b"U";
/// -> `INDEX_REVISION`, once the log has a session of format 3. Any other index is rebuilt.
pub(super) const FORMAT_3_KEY: &[u8] = b"X";
pub(super) const INDEX_REVISION: &[u8] = &[2];
pub(super) const RESTAMP_TABLE: &[u8] = b"R";
pub(super) const SESSION_START_TABLE: &[u8] = b"s";
pub(super) const BRANCH_TABLE: &[u8] = b"b";
/// Folded path -> the current `FileState`.
pub(super) const FILE_TABLE: &[u8] = b"F";
/// Folded path -> nothing, if a file or a destination is below it.
pub(super) const DIRECTORY_TABLE: &[u8] = b"Y";
/// Folded directory, 0, and a spelling of it -> nothing.
pub(super) const SPELLING_TABLE: &[u8] = b"O";
/// Folded path -> nothing, if its stored versions may collide with other files, or with inherited heads.
pub(super) const COLLISION_TABLE: &[u8] = b"c";
/// Folded path -> nothing, if it may exceed the limit in a branch.
pub(super) const LONG_PATH_TABLE: &[u8] = b"l";
/// Folded path -> nothing, while it has several stored heads.
pub(super) const FORK_TABLE: &[u8] = b"f";

pub(super) fn needs_filter(key: &[u8]) -> bool {
    key.first().is_some_and(u8::is_ascii_uppercase)
}

fn concatenate(parts: &[&[u8]]) -> IndexBytes {
    let mut key = IndexBytes::with_capacity(parts.iter().map(|part| part.len()).sum());
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

fn encode_address(address: u64) -> [u8; ADDRESS_BYTES] {
    *address.min(ADDRESS_MAX).to_be_bytes().last_chunk().expect("an address fits in a u64")
}

/// Returns the address in the last bytes of `key`.
pub(super) fn parse_trailing_address(key: &[u8]) -> Option<u64> {
    let bytes: &[u8; ADDRESS_BYTES] = key.last_chunk()?;
    Some(bytes.iter().fold(0, |address, &byte| address << 8 | u64::from(byte)))
}

pub(super) fn encode_number(number: u64) -> IndexBytes {
    let mut bytes = IndexBytes::new();
    push_varint(&mut bytes, number);
    bytes
}

pub(super) fn get_id_prefix(id: VersionId) -> u128 {
    u128::from_be_bytes(id.0) >> (u128::BITS as usize - 8 * ID_PREFIX_BYTES)
}

/// -> the address of the first stored version whose id has this prefix.
pub(super) fn create_id_prefix_key(id: VersionId) -> IndexBytes {
    concatenate(&[b"V", &id.0[..ID_PREFIX_BYTES]])
}

/// -> the address of a later version with that prefix.
pub(super) fn create_full_id_key(id: VersionId) -> IndexBytes {
    concatenate(&[b"W", &id.0])
}

pub(super) fn create_path_key(table: &[u8], folded_path: &[u8]) -> IndexBytes {
    concatenate(&[table, folded_path])
}

pub(super) fn create_file_key(folded_path: &str) -> IndexBytes {
    create_path_key(FILE_TABLE, folded_path.as_bytes())
}

/// -> the `StoredBranch` whose entry is at `address`.
pub(super) fn create_branch_key(address: u64) -> IndexBytes {
    concatenate(&[BRANCH_TABLE, &encode_address(address)])
}

/// -> the address of the first child of the inherited version `id`.
pub(super) fn create_first_child_key(id: VersionId) -> IndexBytes {
    concatenate(&[b"J", &id.0])
}

pub(super) fn create_child_prefix(id: VersionId) -> IndexBytes {
    concatenate(&[b"j", &id.0])
}

/// -> nothing, for each later child.
pub(super) fn create_later_child_key(id: VersionId, address: u64) -> IndexBytes {
    concatenate(&[&create_child_prefix(id), &encode_address(address)])
}

pub(super) fn create_history_prefix(first_address: u64) -> IndexBytes {
    concatenate(&[b"h", &encode_address(first_address)])
}

fn encode_complement(address: u64) -> [u8; ADDRESS_BYTES] {
    encode_address(ADDRESS_MAX.saturating_sub(address))
}

/// -> the heads of a superseded `FileState`. A file's keys are in descending order of `address`.
pub(super) fn create_history_key(first_address: u64, address: u64) -> IndexBytes {
    concatenate(&[&create_history_prefix(first_address), &encode_complement(address)])
}

/// -> nothing, if the version at `address` is a resolution. It is ordered and parsed like a history key.
pub(super) fn create_resolution_key(first_address: u64, address: u64) -> IndexBytes {
    concatenate(&[b"k", &encode_address(first_address), &encode_complement(address)])
}

/// With a folded path -> nothing, if the change has a resolution of that file.
pub(super) fn create_resolved_path_prefix(change_address: u64) -> IndexBytes {
    concatenate(&[b"p", &encode_address(change_address)])
}

pub(super) fn create_resolving_change_prefix(depot: &str) -> IndexBytes {
    concatenate(&[b"E", depot.as_bytes(), b"/"])
}

/// -> nothing, if the change has a resolution. The number has the encoding of an address.
pub(super) fn create_resolving_change_key(
    depot: &str,
    number: ChangeNumber,
    change_address: u64,
) -> IndexBytes {
    let prefix = create_resolving_change_prefix(depot);
    concatenate(&[&prefix, &encode_address(number), &encode_address(change_address)])
}

pub(super) fn parse_history_key(key: &[u8]) -> Option<u64> {
    Some(ADDRESS_MAX - parse_trailing_address(key)?)
}

/// -> the file id of the version at `address` and its entry index, unless it begins a file.
pub(super) fn create_file_id_key(address: u64) -> IndexBytes {
    concatenate(&[b"I", &encode_address(address)])
}

/// -> the stamp that replaces the one in the change's record.
pub(super) fn create_restamp_key(change_address: u64) -> IndexBytes {
    concatenate(&[RESTAMP_TABLE, &encode_address(change_address)])
}

pub(super) fn create_time_prefix(partition: Partition, time_us: u64) -> IndexBytes {
    concatenate(&[b"t", &partition.to_be_bytes(), &time_us.to_be_bytes()])
}

/// -> nothing.
pub(super) fn create_time_key(
    partition: Partition,
    time_us: u64,
    change_address: u64,
) -> IndexBytes {
    let mut key = create_time_prefix(partition, time_us);
    push_varint(&mut key, change_address);
    key
}

/// Returns the change's stamp time and address.
pub(super) fn parse_time_key(key: &[u8]) -> Option<(u64, u64)> {
    let mut reader = Reader::new(key.get(1 + size_of::<Partition>()..)?);
    Some((u64::from_be_bytes(reader.read_array()?), reader.read_varint()?))
}

/// -> the `Summary` of the `16^level` microseconds from `start_us`.
pub(super) fn create_summary_key(partition: Partition, level: u8, start_us: u64) -> IndexBytes {
    concatenate(&[b"N", &partition.to_be_bytes(), &[level], &start_us.to_be_bytes()])
}

/// -> the address of the latest record of this name.
pub(super) fn create_metadata_key(name: &str) -> IndexBytes {
    concatenate(&[b"M", name.as_bytes()])
}

/// -> the address of the session's record.
pub(super) fn create_session_key(session: u64) -> IndexBytes {
    concatenate(&[b"S", &session.to_be_bytes()])
}

/// -> nothing.
pub(super) fn create_session_start_key(address: u64) -> IndexBytes {
    concatenate(&[SESSION_START_TABLE, &encode_address(address)])
}

/// -> the end of the damaged range that a replay skipped.
pub(super) fn create_damage_key(start: u64) -> IndexBytes {
    concatenate(&[b"D", &encode_address(start)])
}

/// -> the `PartitionState` of the depot log.
pub(super) fn create_partition_key(partition: Partition) -> IndexBytes {
    concatenate(&[b"G", &partition.to_be_bytes()])
}

/// -> the address of the entry's record.
pub(super) fn create_log_entry_key(partition: Partition, index: u64) -> IndexBytes {
    concatenate(&[b"e", &partition.to_be_bytes(), &index.to_be_bytes()])
}

/// -> nothing.
pub(super) fn create_unnumbered_key(partition: Partition, change_address: u64) -> IndexBytes {
    concatenate(&[b"u", &partition.to_be_bytes(), &encode_address(change_address)])
}

/// -> the change's number.
pub(super) fn create_change_number_key(change_address: u64) -> IndexBytes {
    concatenate(&[b"C", &encode_address(change_address)])
}

/// -> the `NumberRow`. The number has the encoding of an address.
pub(super) fn create_number_key(depot: &str, number: ChangeNumber) -> IndexBytes {
    concatenate(&[b"n", depot.as_bytes(), b"/", &encode_address(number)])
}

/// -> what restamps add to the stamp digests from `number` on. A depot's keys are in descending order.
pub(super) fn create_correction_key(depot: &str, number: ChangeNumber) -> IndexBytes {
    concatenate(&[
        b"r",
        depot.as_bytes(),
        b"/",
        &encode_address(ADDRESS_MAX.saturating_sub(number)),
    ])
}

/// -> nothing, for each number whose change is marked as incomplete.
pub(super) fn create_incomplete_key(depot: &str, number: ChangeNumber) -> IndexBytes {
    concatenate(&[b"o", depot.as_bytes(), b"/", &encode_address(number)])
}

/// -> nothing. The number has the encoding of an address.
pub(super) fn create_change_id_key(depot: &str, id: ChangeId, number: ChangeNumber) -> IndexBytes {
    let id_prefix = &id.0[..CHANGE_ID_PREFIX_BYTES];
    concatenate(&[b"i", depot.as_bytes(), b"/", id_prefix, &encode_address(number)])
}

pub(super) const DEPOT_TABLE: &[u8] = b"Z";

/// -> the `DepotState`.
pub(super) fn create_depot_key(depot: &str) -> IndexBytes {
    concatenate(&[DEPOT_TABLE, depot.as_bytes()])
}

/// -> the `Lock` that is held.
pub(super) fn create_lock_key(folded_path: &str) -> IndexBytes {
    concatenate(&[b"K", folded_path.as_bytes()])
}

pub(super) fn create_broken_lock_prefix(folded_prefix: &str) -> IndexBytes {
    concatenate(&[b"B", folded_prefix.as_bytes()])
}

/// -> a broken `Lock` that its owner has not released.
pub(super) fn create_broken_lock_key(folded_path: &str, grant: LockRequestId) -> IndexBytes {
    concatenate(&[&create_broken_lock_prefix(folded_path), &[0], &grant.0])
}

/// -> the request's `LockOutcome`.
pub(super) fn create_outcome_key(depot: &str, id: LockRequestId) -> IndexBytes {
    concatenate(&[b"Q", depot.as_bytes(), b"/", &id.0])
}

/// -> the `NumberedMerge`.
pub(super) fn create_merge_key(depot: &str, number: ChangeNumber) -> IndexBytes {
    concatenate(&[b"m", depot.as_bytes(), &[0], &encode_address(number)])
}
