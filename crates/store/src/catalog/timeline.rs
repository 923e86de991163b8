//! One partition's changes in order of their stamps, with summaries of time ranges.
//!
//! The index holds a key for each change, and a 16-ary trie over time. A stored node is exact, and
//! a node that is not stored covers at most `LEAF_CHANGE_COUNT_MAX` changes, which are read from the
//! log. So the trie is deep only where changes are dense. New changes wait in memory and enter it
//! in bulk, which updates each ancestor once for many changes.

use std::ops::Range;

use deltastore_model::{ChangeId, Partition, Stamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::keys;
use super::recent_changes::RecentChanges;
use super::tables::Tables;
use crate::Result;
use crate::encoding::{Reader, push_varint};
use crate::index::{IndexBatch, IndexBytes};

const LEAF_CHANGE_COUNT_MAX: usize = 64;
const PENDING_COUNT_MAX: usize = 512;
const LEVEL_BITS: u32 = 4;
const ALL_TIMES: Range<u64> = 0..u64::MAX;

/// The size and an order-independent digest of a set of (change id, stamp).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub count: u64,
    pub digest: u128,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeKey {
    pub id: ChangeId,
    pub stamp: Stamp,
}

impl Summary {
    /// Returns the summary of this set plus one change.
    pub fn include_change(self, key: &ChangeKey) -> Self {
        self.include_items([&Item::new(0, key.id, &key.stamp)])
    }

    fn include_items<'a>(self, items: impl IntoIterator<Item = &'a Item>) -> Self {
        items
            .into_iter()
            .fold(self, |sum, item| sum.combine(Self { count: 1, digest: item.digest }))
    }

    fn combine(self, other: Self) -> Self {
        Self { count: self.count + other.count, digest: self.digest.wrapping_add(other.digest) }
    }

    fn encode(&self) -> IndexBytes {
        let mut bytes = IndexBytes::from_slice(&self.digest.to_le_bytes());
        push_varint(&mut bytes, self.count);
        bytes
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        Some(Self {
            digest: u128::from_le_bytes(reader.read_array()?),
            count: reader.read_varint()?,
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Item {
    time_us: u64,
    change_address: u64,
    pub digest: u128,
}

pub(super) fn compute_change_digest(id: ChangeId, stamp: &Stamp) -> u128 {
    let mut input = smallvec::SmallVec::<[u8; 64]>::from_slice(&id.0);
    input.extend_from_slice(stamp.site.as_bytes());
    input.extend(stamp.is_forced.then_some(0));
    xxh3_128_with_seed(&input, stamp.time_us)
}

impl Item {
    pub fn new(change_address: u64, id: ChangeId, stamp: &Stamp) -> Self {
        Self { time_us: stamp.time_us, change_address, digest: compute_change_digest(id, stamp) }
    }
}

/// The `16^level` microseconds from `start_us`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Node {
    level: u8,
    start_us: u64,
}

impl Node {
    const ROOT: Self = Self { level: (u64::BITS / LEVEL_BITS) as u8, start_us: 0 };

    fn get_mask(level: u8) -> u64 {
        !u64::MAX.unbounded_shl(u32::from(level) * LEVEL_BITS)
    }

    fn find_containing(level: u8, time_us: u64) -> Self {
        Self { level, start_us: time_us & !Self::get_mask(level) }
    }

    /// No stamp has the time `u64::MAX`, so the last node may leave it out.
    fn get_times(&self) -> Range<u64> {
        self.start_us..(self.start_us | Self::get_mask(self.level)).saturating_add(1)
    }

    /// Splits `items`, which are sorted by time, among the children.
    fn split_items(self, items: &[Item]) -> impl Iterator<Item = (Self, &[Item])> {
        let level = self.level.saturating_sub(1);
        let find_child = move |item: &Item| Self::find_containing(level, item.time_us);
        let items = if self.level == 0 { &[] } else { items };
        let groups = items.chunk_by(move |left, right| find_child(left) == find_child(right));
        groups.map(move |group| (find_child(&group[0]), group))
    }
}

pub(super) struct Timeline {
    partition: Partition,
    /// Applied changes that the index does not hold yet. Empty at every checkpoint.
    pending: Vec<Item>,
    /// The summary of all changes, once it has been asked for.
    total: Option<Summary>,
    pub recent_changes: RecentChanges,
}

impl Timeline {
    pub fn new(partition: Partition) -> Self {
        Self {
            partition,
            pending: Vec::new(),
            total: None,
            recent_changes: RecentChanges::default(),
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.partition);
    }

    pub fn push_item(&mut self, item: Item) {
        self.total = self.total.map(|total| total.include_items([&item]));
        self.pending.push(item);
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= PENDING_COUNT_MAX
    }

    fn get_key(&self, node: Node) -> IndexBytes {
        keys::create_summary_key(self.partition, node.level, node.start_us)
    }

    fn get_node(&self, tables: &Tables, node: Node) -> Result<Option<Summary>> {
        let value = tables.index.get(&self.get_key(node))?;
        value.map(|value| tables.require(Summary::parse(&value))).transpose()
    }

    /// Returns the addresses of the first `limit` changes in the index within `times_us`.
    fn list_addresses(
        &self,
        tables: &Tables,
        times_us: Range<u64>,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let [start, end] = [times_us.start, times_us.end]
            .map(|time_us| keys::create_time_prefix(self.partition, time_us));
        let entries = tables.index.scan(&start, Some(&end), limit)?;
        entries.iter().map(|(key, _)| Ok(tables.require(keys::parse_time_key(key))?.1)).collect()
    }

    fn read_items(tables: &Tables, addresses: &[u64]) -> Result<Vec<Item>> {
        let read_item = |&address: &u64| {
            tables.read_change_key(address).map(|(id, stamp)| Item::new(address, id, &stamp))
        };
        addresses.iter().map(read_item).collect()
    }

    /// Moves the pending changes to the index. The caller holds the catalog's writer lock.
    pub fn flush_pending(&mut self, tables: &Tables) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        self.pending.sort_unstable_by_key(|item| item.time_us);
        let mut batch = IndexBatch::default();
        self.update_node(tables, Node::ROOT, &self.pending, &mut batch)?;
        for item in std::mem::take(&mut self.pending) {
            batch.put(
                &keys::create_time_key(self.partition, item.time_us, item.change_address),
                &[],
            );
        }
        tables.index.write(batch, 0);
        Ok(())
    }

    fn update_node(
        &self,
        tables: &Tables,
        node: Node,
        items: &[Item],
        batch: &mut IndexBatch,
    ) -> Result<()> {
        if let Some(summary) = self.get_node(tables, node)? {
            batch.put(&self.get_key(node), &summary.include_items(items).encode());
            return node
                .split_items(items)
                .try_for_each(|(child, items)| self.update_node(tables, child, items, batch));
        }
        let addresses = self.list_addresses(tables, node.get_times(), usize::MAX)?;
        if addresses.len() + items.len() > LEAF_CHANGE_COUNT_MAX {
            let mut all_items = Self::read_items(tables, &addresses)?;
            all_items.extend_from_slice(items);
            all_items.sort_unstable_by_key(|item| item.time_us);
            self.create_node(node, &all_items, batch);
        }
        Ok(())
    }

    fn create_node(&self, node: Node, items: &[Item], batch: &mut IndexBatch) {
        if items.len() > LEAF_CHANGE_COUNT_MAX {
            batch.put(&self.get_key(node), &Summary::default().include_items(items).encode());
            node.split_items(items)
                .for_each(|(child, items)| self.create_node(child, items, batch));
        }
    }

    /// Returns the operations that remove a change. The caller holds the catalog's writer lock.
    pub fn plan_removal(&mut self, tables: &Tables, item: Item) -> Result<IndexBatch> {
        self.flush_pending(tables)?;
        (self.total, self.recent_changes) = Default::default();
        let mut batch = IndexBatch::default();
        batch.delete(&keys::create_time_key(self.partition, item.time_us, item.change_address));
        for level in (0..=Node::ROOT.level).rev() {
            let node = Node::find_containing(level, item.time_us);
            let Some(Summary { count, digest }) = self.get_node(tables, node)? else { break };
            let count = tables.require(count.checked_sub(1))?;
            batch.put(
                &self.get_key(node),
                &Summary { count, digest: digest.wrapping_sub(item.digest) }.encode(),
            );
        }
        Ok(batch)
    }

    pub fn summarize(&mut self, tables: &Tables, times_us: Range<u64>) -> Result<Summary> {
        if let Some(total) = self.total.filter(|_| times_us == ALL_TIMES) {
            return Ok(total);
        }
        let stored = self.summarize_stored(tables, times_us.clone())?;
        let summary = stored
            .include_items(self.pending.iter().filter(|item| times_us.contains(&item.time_us)));
        if times_us == ALL_TIMES {
            self.total = Some(summary);
        }
        Ok(summary)
    }

    fn summarize_stored(&self, tables: &Tables, times_us: Range<u64>) -> Result<Summary> {
        if times_us.is_empty() {
            return Ok(Summary::default());
        }
        let differing_bits = u64::BITS - (times_us.start ^ (times_us.end - 1)).leading_zeros();
        let node = Node::find_containing(differing_bits.div_ceil(LEVEL_BITS) as u8, times_us.start);
        let Some(summary) = self.get_node(tables, node)? else {
            let addresses = self.list_addresses(tables, times_us, usize::MAX)?;
            return Ok(Summary::default().include_items(&Self::read_items(tables, &addresses)?));
        };
        if node.get_times() == times_us {
            return Ok(summary);
        }
        let (mut sum, mut start_us) = (Summary::default(), times_us.start);
        while start_us < times_us.end {
            let end_us =
                Node::find_containing(node.level - 1, start_us).get_times().end.min(times_us.end);
            sum = sum.combine(self.summarize_stored(tables, start_us..end_us)?);
            start_us = end_us;
        }
        Ok(sum)
    }

    pub fn list_change_keys(
        &self,
        tables: &Tables,
        times_us: Range<u64>,
        limit: usize,
    ) -> Result<Vec<ChangeKey>> {
        let mut pending: Vec<&Item> =
            self.pending.iter().filter(|item| times_us.contains(&item.time_us)).collect();
        pending.sort_by_key(|item| item.time_us);
        let mut addresses = self.list_addresses(tables, times_us, limit)?;
        addresses.extend(pending.iter().take(limit).map(|item| item.change_address));
        let read_key = |&address: &u64| {
            tables.read_change_key(address).map(|(id, stamp)| ChangeKey { id, stamp })
        };
        let mut change_keys = addresses.iter().map(read_key).collect::<Result<Vec<_>>>()?;
        change_keys.sort_unstable_by_key(|key| (key.stamp.time_us, key.id));
        change_keys.truncate(limit);
        Ok(change_keys)
    }
}
