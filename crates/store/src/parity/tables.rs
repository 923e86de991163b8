//! The log of stripes and its index.
//!
//! A log record is a `Header` in postcard, followed by the parity. Names in keys end with a 0.
//!
//! | key                                                   | value                             |
//! |-------------------------------------------------------|-----------------------------------|
//! | `E`                                                   | ignored: see below                |
//! | `F`                                                   | the digest of the erased purges   |
//! | `L` segment start                                     | the bytes of its live records     |
//! | `O` size class, the members' nodes, 0, address        | empty: the stripe is not full     |
//! | `P` key, hash, node, fingerprint, index, address      | the length of that piece          |
//! | `S` address                                           | `StripeRow`                       |
//! | `T` node, slot                                        | the `SlotSummary` of its pieces   |
//!
//! `E` is the digest of release 0.4.0, whose erasures left the stripes of deltas on purged bases.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use deltastore_model::{ContentHash, Name, StorageKey};
use deltastore_runtime::Disk;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::stripe::{Member, Piece, PieceLocation, STRIPE_WIDTH, Stripe};
use super::{FILE_PREFIX, ParityOptions};
use crate::content::{decode_number_key, decode_value, encode_number_key, encode_value};
use crate::index::{Index, IndexBatch, IndexOptions, compute_prefix_end};
use crate::log::{Log, ScanItem};
use crate::replay::replay_log;
use crate::{Result, SlotSummary, StoreError};

const ERASURE_KEY: &[u8] = b"F";
const LIVE_TAG: u8 = b'L';
const OPEN_TAG: u8 = b'O';
const PIECE_TAG: u8 = b'P';
const STRIPE_TAG: u8 = b'S';
const SLOT_TAG: u8 = b'T';
const SCAN_ROW_COUNT: usize = 256;
/// The sets of nodes that one search for open stripes rejects before it ends.
const SKIPPED_SET_COUNT_MAX: usize = 256;

type ContentId = (StorageKey, ContentHash);

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    /// The address of the stripe that this record ends.
    pub replaced: Option<u64>,
    /// Empty if the record only ends a stripe.
    pub members: Vec<Member>,
}

impl Header {
    /// Returns the header and the parity.
    pub fn decode(payload: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(payload).ok()
    }
}

#[derive(Serialize, Deserialize)]
struct StripeRow {
    segment_start: u64,
    record_bytes: u64,
    members: Vec<Member>,
}

fn encode_name(name: &str) -> Vec<u8> {
    [name.as_bytes(), &[0]].concat()
}

fn decode_name(bytes: &[u8]) -> Option<(Name, &[u8])> {
    let (name, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == 0)?);
    Some((str::from_utf8(name).ok()?.into(), &rest[1..]))
}

fn encode_content_prefix((key, hash): ContentId) -> Vec<u8> {
    [&[PIECE_TAG][..], &key.0, &hash.0].concat()
}

fn encode_piece_prefix(piece: &Piece) -> Vec<u8> {
    let mut prefix = encode_content_prefix(piece.encoding.get_id());
    prefix.extend(encode_name(&piece.node));
    prefix.extend(piece.encoding.compute_fingerprint().to_be_bytes());
    prefix.extend(piece.index.to_be_bytes());
    prefix
}

fn decode_piece_key(index_key: &[u8]) -> Option<(ContentId, PieceLocation)> {
    let (key, rest) = index_key.get(1..)?.split_first_chunk()?;
    let (hash, rest) = rest.split_first_chunk()?;
    let (node, rest) = decode_name(rest)?;
    let (fingerprint, rest) = rest.split_first_chunk()?;
    let (index, address) = rest.split_first_chunk()?;
    let location = PieceLocation {
        node,
        fingerprint: u64::from_be_bytes(*fingerprint),
        index: u32::from_be_bytes(*index),
        address: u64::from_be_bytes(address.try_into().ok()?),
    };
    Some(((StorageKey(*key), ContentHash(*hash)), location))
}

fn encode_slot_prefix(node: &str) -> Vec<u8> {
    [vec![SLOT_TAG], encode_name(node)].concat()
}

fn encode_open_key(members: &[Member], address: u64) -> Option<Vec<u8>> {
    let class = members.first().filter(|_| members.len() < STRIPE_WIDTH)?.piece.get_class();
    let mut names = Vec::from_iter(members.iter().map(|member| encode_name(&member.piece.node)));
    names.sort();
    Some([&[OPEN_TAG, class][..], &names.concat(), &[0], &address.to_be_bytes()].concat())
}

/// The index changes of one record, but for the rows that need its address.
#[derive(Default)]
struct Update {
    batch: IndexBatch,
    summaries: BTreeMap<Vec<u8>, SlotSummary>,
    live_bytes: BTreeMap<u64, u64>,
}

pub(super) struct Tables {
    pub log: Log,
    pub index: Index,
}

impl Tables {
    pub fn open(disk: &Arc<dyn Disk>, options: &ParityOptions) -> Result<Self> {
        let index_options = IndexOptions {
            cache_bytes: options.index_cache_bytes,
            memtable_bytes: options.memtable_bytes,
            needs_filter: |index_key| !matches!(index_key.first(), Some(&(OPEN_TAG | PIECE_TAG))),
        };
        let index = Index::open(disk.clone(), FILE_PREFIX, index_options)?;
        let log = Log::open(disk.clone(), FILE_PREFIX, options.segment_bytes, index.get_log_end())?;
        let tables = Self { log: log.with_padding_limit(0), index };
        tables.replay_tail().map(|()| tables)
    }

    /// A stripe whose successor's record is gone returns. It is still the XOR of its members.
    pub fn replay_tail(&self) -> Result<()> {
        if self.index.get_log_end() > self.log.get_end() {
            self.index.clear()?;
        }
        replay_log(&self.log, &self.index, &mut |item| {
            if let ScanItem::Record(record) = item
                && let Some((header, _)) = Header::decode(&record.payload)
            {
                self.commit_update(
                    self.prepare_update(&header)?,
                    header,
                    record.address..record.end,
                )?;
            }
            Ok(())
        })
    }

    fn get_value<T: DeserializeOwned>(&self, index_key: &[u8]) -> Result<Option<T>> {
        self.index.get(index_key)?.map(|bytes| decode_value(&bytes)).transpose()
    }

    fn prepare_update(&self, header: &Header) -> Result<Update> {
        let mut update = Update::default();
        if let Some(address) = header.replaced
            && let Some(row) =
                self.get_value::<StripeRow>(&encode_number_key(STRIPE_TAG, address))?
        {
            update.batch.delete(&encode_number_key(STRIPE_TAG, address));
            encode_open_key(&row.members, address).inspect(|key| update.batch.delete(key));
            for Member { piece, .. } in &row.members {
                let index_key = [encode_piece_prefix(piece), address.to_be_bytes().into()].concat();
                update.batch.delete(&index_key);
                self.count_piece(&mut update, piece, -1)?;
            }
            let live_bytes = self.get_live_bytes(row.segment_start)?;
            update
                .live_bytes
                .insert(row.segment_start, live_bytes.saturating_sub(row.record_bytes));
        }
        header
            .members
            .iter()
            .try_for_each(|member| self.count_piece(&mut update, &member.piece, 1))?;
        Ok(update)
    }

    /// With all of its pieces, a content counts as it does in the summary of its own store.
    fn count_piece(&self, update: &mut Update, piece: &Piece, sign: i64) -> Result<()> {
        let slot = piece.encoding.key.get_slot().to_be_bytes();
        let summary =
            match update.summaries.entry([encode_slot_prefix(&piece.node), slot.into()].concat()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let stored = self.get_value(entry.key())?;
                    entry.insert(stored.unwrap_or_default())
                }
            };
        let id = (piece.index == 0).then(|| piece.encoding.get_id());
        summary.count_piece(id, piece.get_length(), sign);
        Ok(())
    }

    fn commit_update(&self, update: Update, header: Header, record: Range<u64>) -> Result<()> {
        let (Update { mut batch, summaries, mut live_bytes }, address) = (update, record.start);
        if !header.members.is_empty() {
            let segment_start = address - self.log.locate(address)?.offset;
            let record_bytes = record.end - address;
            let stored_live_bytes = self.get_live_bytes(segment_start)?;
            *live_bytes.entry(segment_start).or_insert(stored_live_bytes) += record_bytes;
            encode_open_key(&header.members, address).inspect(|key| batch.put(key, &[]));
            for Member { piece, .. } in &header.members {
                let index_key = [encode_piece_prefix(piece), address.to_be_bytes().into()].concat();
                batch.put(&index_key, &encode_value(&piece.get_length()));
            }
            let row = StripeRow { segment_start, record_bytes, members: header.members };
            batch.put(&encode_number_key(STRIPE_TAG, address), &encode_value(&row));
        }
        for (index_key, summary) in summaries {
            match summary == SlotSummary::default() {
                true => batch.delete(&index_key),
                false => batch.put(&index_key, &encode_value(&summary)),
            }
        }
        for (segment_start, byte_count) in live_bytes {
            match byte_count {
                0 => batch.delete(&encode_number_key(LIVE_TAG, segment_start)),
                _ => batch
                    .put(&encode_number_key(LIVE_TAG, segment_start), &encode_value(&byte_count)),
            }
        }
        self.index.write(batch, record.end);
        Ok(())
    }

    /// The caller excludes other writers.
    pub fn append_record(&self, header: Header, parity: &[u8]) -> Result<()> {
        let update = self.prepare_update(&header)?;
        let appended = self.log.append(&[&encode_value(&header), parity])?;
        self.commit_update(update, header, appended.address..appended.end).map_err(|error| {
            StoreError::NeedsRecovery(format!("the index lacks a stripe: {error}"))
        })
    }

    pub fn end_stripe(&self, address: u64) -> Result<()> {
        self.append_record(Header { replaced: Some(address), members: Vec::new() }, &[])
    }

    /// Ends a stripe whose segment is gone. That needs no record, and so no space.
    pub fn forget_stripe(&self, address: u64) -> Result<()> {
        let (header, end) =
            (Header { replaced: Some(address), members: Vec::new() }, self.index.get_log_end());
        self.commit_update(self.prepare_update(&header)?, header, end..end)
    }

    pub fn get_live_bytes(&self, segment_start: u64) -> Result<u64> {
        Ok(self.get_value(&encode_number_key(LIVE_TAG, segment_start))?.unwrap_or(0))
    }

    pub fn get_stripe(&self, address: u64) -> Result<Option<Stripe>> {
        let row = self.get_value::<StripeRow>(&encode_number_key(STRIPE_TAG, address))?;
        Ok(row.map(|row| Stripe { address, members: row.members }))
    }

    pub fn list_addresses(&self, range: Range<u64>, limit: usize) -> Result<Vec<u64>> {
        let [start, end] =
            [range.start, range.end].map(|bound| encode_number_key(STRIPE_TAG, bound));
        let rows = self.index.scan(&start, Some(&end), limit)?;
        Ok(rows.iter().filter_map(|(index_key, _)| decode_number_key(index_key)).collect())
    }

    /// Returns the parity of `stripe`, or `None` if its record is damaged or gone.
    pub fn read_parity(&self, stripe: &Stripe) -> Result<Option<Vec<u8>>> {
        let mut payload = match self.log.read_record_with_hint(stripe.address, 4 << 10) {
            Err(error) if crate::content::is_damage(&error) => return Ok(None),
            record => record?.payload,
        };
        let decoded =
            Header::decode(&payload).filter(|(header, _)| header.members == stripe.members);
        let Some(header_bytes) = decoded.map(|(_, parity)| payload.len() - parity.len()) else {
            return Ok(None);
        };
        payload.drain(..header_bytes);
        Ok(Some(payload))
    }

    fn list_locations(&self, prefix: &[u8]) -> Result<Vec<PieceLocation>> {
        let rows = self.index.scan_prefix(prefix, usize::MAX)?;
        Ok(rows.iter().filter_map(|(index_key, _)| Some(decode_piece_key(index_key)?.1)).collect())
    }

    pub fn locate_content(&self, id: ContentId) -> Result<Vec<PieceLocation>> {
        self.list_locations(&encode_content_prefix(id))
    }

    pub fn locate_key(&self, key: StorageKey) -> Result<Vec<PieceLocation>> {
        self.list_locations(&[&[PIECE_TAG][..], &key.0].concat())
    }

    pub fn locate_piece(&self, piece: &Piece) -> Result<Vec<PieceLocation>> {
        self.list_locations(&encode_piece_prefix(piece))
    }

    pub fn list_covered_bytes(
        &self,
        node: &str,
        start: ContentId,
        limit: usize,
    ) -> Result<Vec<(ContentId, u64)>> {
        let (mut contents, mut start_key) = (Vec::new(), encode_content_prefix(start));
        let end =
            compute_prefix_end(&[&[PIECE_TAG][..], &start.0.get_slot().to_be_bytes()].concat());
        // The last content is complete only once another follows it.
        while contents.len() <= limit {
            let rows = self.index.scan(&start_key, end.as_deref(), SCAN_ROW_COUNT)?;
            let Some((last_key, _)) = rows.last() else { break };
            start_key = [&last_key[..], &[0]].concat();
            for (index_key, value) in &rows {
                let decoded = decode_piece_key(index_key);
                let Some((id, _)) = decoded.filter(|(_, piece)| *piece.node == *node) else {
                    continue;
                };
                let length: u64 = decode_value(value)?;
                match contents.last_mut() {
                    Some((last_id, byte_count)) if *last_id == id => *byte_count += length,
                    _ => contents.push((id, length)),
                }
            }
        }
        contents.truncate(limit);
        Ok(contents)
    }

    pub fn summarize_slots(&self, node: &str) -> Result<Vec<(u16, SlotSummary)>> {
        let rows = self.index.scan_prefix(&encode_slot_prefix(node), usize::MAX)?;
        let slots =
            rows.iter().filter_map(|(index_key, value)| Some((index_key.last_chunk()?, value)));
        slots.map(|(slot, value)| Ok((u16::from_be_bytes(*slot), decode_value(value)?))).collect()
    }

    pub fn list_nodes(&self) -> Result<Vec<Name>> {
        let (mut nodes, mut start) = (Vec::new(), vec![SLOT_TAG]);
        while let Some((index_key, _)) = self.index.scan(&start, Some(&[SLOT_TAG + 1]), 1)?.pop()
            && let Some((node, _)) = decode_name(&index_key[1..])
        {
            start = [&[SLOT_TAG], node.as_bytes(), &[1]].concat();
            nodes.push(node);
        }
        Ok(nodes)
    }

    pub fn select_open_stripes(
        &self,
        class: u8,
        accept: &mut dyn FnMut(&Stripe) -> bool,
    ) -> Result<()> {
        let (mut start, end, mut skipped_count) = (vec![OPEN_TAG, class], [OPEN_TAG, class + 1], 0);
        while skipped_count < SKIPPED_SET_COUNT_MAX
            && let Some((index_key, _)) = self.index.scan(&start, Some(&end), 1)?.pop()
            && let Some((set_prefix, address)) = index_key.split_last_chunk()
        {
            let stripe = self.get_stripe(u64::from_be_bytes(*address))?;
            if stripe.is_none_or(|stripe| accept(&stripe)) {
                start = [&index_key[..], &[0]].concat();
            } else {
                start = [set_prefix, &[u8::MAX]].concat();
                skipped_count += 1;
            }
        }
        Ok(())
    }

    pub fn get_erased_digest(&self) -> Result<Option<u64>> {
        self.get_value(ERASURE_KEY)
    }

    /// A crash before the next checkpoint only repeats the erasure.
    pub fn set_erased_digest(&self, digest: u64) {
        let mut batch = IndexBatch::default();
        batch.put(ERASURE_KEY, &encode_value(&digest));
        self.index.write(batch, self.index.get_log_end());
    }

    /// Makes the index durable, so that no start replays an earlier record.
    pub fn write_checkpoint(&self) -> Result<()> {
        self.index.freeze();
        let end = self.index.get_log_end();
        while self.index.maintain(&self.log)? && self.index.get_checkpoint() < end {}
        // A flush waits for free space.
        if self.index.get_checkpoint() < end { Err(StoreError::Full) } else { Ok(()) }
    }
}
