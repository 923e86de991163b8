//! The store of stripes against a model, under crashes, damage, releases of space and purges.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use deltastore_model::{Content, ContentHash, StorageKey};
use deltastore_runtime::MemoryDisk;
use deltastore_store::EncodingInfo;
use deltastore_store::parity::{
    Member, ParityOptions, ParityStore, Piece, Stripe, StripeEdit, xor_into,
};
use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64;

const OPTIONS: ParityOptions =
    ParityOptions { index_cache_bytes: 1 << 16, memtable_bytes: 2 << 10, segment_bytes: 8 << 10 };

type ContentId = (StorageKey, ContentHash);

fn create_member(node: usize, bytes: &[u8]) -> Member {
    let (hash, size, checksum) = (ContentHash::compute(bytes), bytes.len() as u64, xxh3_64(bytes));
    let (key, content) = (StorageKey([hash.0[0] % 4; 8]), Content { hash, size });
    let encoding = EncodingInfo { key, content, base: None, stored_bytes: size, checksum };
    Member { piece: Piece { node: format!("n{node}").into(), encoding, index: 0 }, checksum }
}

struct Fixture {
    disk: MemoryDisk,
    store: ParityStore,
    rng: Rng,
    /// Every piece that was ever added.
    pieces: BTreeMap<ContentId, Bytes>,
    purged: BTreeSet<ContentId>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::new(seed);
        let store = ParityStore::new(disk.mount(), OPTIONS);
        Self {
            disk,
            store,
            rng: Rng::with_seed(seed),
            pieces: BTreeMap::new(),
            purged: BTreeSet::new(),
        }
    }

    fn list_stripes(&self) -> Vec<Stripe> {
        self.store.list_stripes(0, usize::MAX).unwrap_or_default()
    }

    fn list_covered(&self) -> BTreeSet<ContentId> {
        let members = self.list_stripes().into_iter().flat_map(|stripe| stripe.members);
        members.map(|member| member.piece.encoding.get_id()).collect()
    }

    fn apply_edit(&self, stripe: Option<Stripe>, member: Member) -> bool {
        let bytes = self.pieces[&member.piece.encoding.get_id()].clone();
        let edits = [StripeEdit { stripe, toggled: vec![(member, bytes)] }];
        self.store
            .apply_edits(&edits, &|id| self.purged.contains(&id))
            .is_ok_and(|results| results[0])
    }

    fn add_piece(&mut self) -> Option<ContentId> {
        let mut bytes = vec![0; self.rng.usize(257..=512)];
        self.rng.fill(&mut bytes);
        let (member, mut open) = (create_member(self.rng.usize(..10), &bytes), None);
        let id = member.piece.encoding.get_id();
        self.pieces.insert(id, bytes.into());
        let _ = self.store.select_open_stripes(member.piece.get_class(), &mut |stripe| {
            let fits = open.is_none()
                && stripe.members.iter().all(|other| other.piece.node != member.piece.node);
            open = open.take().or(fits.then(|| stripe.clone()));
            fits
        });
        self.apply_edit(open, member).then_some(id)
    }

    fn remove_piece(&mut self) -> Option<ContentId> {
        let stripes = self.list_stripes();
        let stripe = self.rng.choice(stripes)?;
        let member = self.rng.choice(stripe.members.clone())?;
        self.apply_edit(Some(stripe), member.clone()).then_some(member.piece.encoding.get_id())
    }

    fn run_maintenance(&self) {
        assert!(
            (0..10_000).any(|_| !self.store.maintain().unwrap_or(true)),
            "maintenance does not end"
        );
    }

    fn scrub_and_repair(&self) {
        let mut start = Some(0);
        while let Some(address) = start {
            start = self.store.scrub(address, 4 << 10).unwrap_or(None);
        }
        self.run_maintenance();
    }

    fn erase_purged(&self) {
        let ids = Vec::from_iter(self.purged.iter().copied());
        while self
            .store
            .erase_purged(&ids, ids.len() as u64, &|id| self.purged.contains(&id))
            .unwrap()
        {}
    }

    fn reopen_after_crash(&mut self) {
        self.disk.crash();
        self.store = ParityStore::new(self.disk.mount(), OPTIONS);
    }

    /// Every stripe is the XOR of its members, and the summaries count exactly those.
    fn check_stripes(&self) {
        let mut covered_bytes = BTreeMap::<_, u64>::new();
        for stripe in self.list_stripes() {
            let (members, mut sum) =
                self.store.read_stripes(&stripe.members[0].piece).unwrap().remove(0);
            members.iter().for_each(|member| {
                xor_into(&mut sum, &self.pieces[&member.piece.encoding.get_id()])
            });
            assert!(sum.iter().all(|&byte| byte == 0));
            for Member { piece, .. } in stripe.members {
                *covered_bytes.entry(piece.node.clone()).or_default() += piece.get_length();
            }
        }
        assert_eq!(self.store.list_nodes().unwrap(), Vec::from_iter(covered_bytes.keys().cloned()));
        for (node, byte_count) in covered_bytes {
            let slots = self.store.summarize_slots(&node).unwrap();
            assert_eq!(
                slots.iter().map(|(_, summary)| summary.stored_bytes).sum::<u64>(),
                byte_count
            );
        }
    }
}

#[test]
fn edits_survive_crashes_and_compaction_bounds_their_garbage() {
    for seed in 0..20 {
        let (mut fixture, mut expected) = (Fixture::new(seed), BTreeSet::new());
        for _ in 0..600 {
            match fixture.rng.usize(..20) {
                0 => fixture.reopen_after_crash(),
                1..4 => drop(fixture.store.maintain().unwrap()),
                4..8 => assert!(fixture.remove_piece().is_none_or(|id| expected.remove(&id))),
                _ => assert!(expected.insert(fixture.add_piece().unwrap())),
            }
        }
        fixture.run_maintenance();
        assert_eq!(fixture.list_covered(), expected, "seed={seed}");
        fixture.check_stripes();
        let stripe_count = fixture.list_stripes().len();
        assert!(stripe_count < expected.len() / 5, "stripe_count={stripe_count}");
        let files =
            fixture.disk.take_snapshot().into_iter().filter(|(name, _)| name.ends_with(".log"));
        let log_bytes: usize = files.map(|(_, bytes)| bytes.len()).sum();
        assert!(
            log_bytes < (512 * stripe_count + 80 * expected.len()) * 3 / 2,
            "log_bytes={log_bytes}"
        );
    }
}

#[test]
fn faults_leave_only_correct_stripes_and_no_trace_of_a_purged_content() {
    for seed in 0..60 {
        let mut fixture = Fixture::new(seed);
        for _ in 0..400 {
            match fixture.rng.usize(..60) {
                0 => fixture.reopen_after_crash(),
                1 => drop(fixture.disk.flip_random_byte(|_| true)),
                2 => drop(fixture.store.release_space()),
                3 => fixture.disk.fail_syncs(1),
                4 => {
                    let ids = Vec::from_iter(fixture.pieces.keys().copied());
                    fixture.purged.extend(fixture.rng.choice(ids));
                }
                5..15 => drop(fixture.store.maintain()),
                15..25 => drop(fixture.remove_piece()),
                _ => drop(fixture.add_piece()),
            }
        }
        fixture.disk.fail_syncs(0);
        fixture.erase_purged();
        fixture.reopen_after_crash();
        for (_, bytes) in
            fixture.disk.take_snapshot().into_iter().filter(|(name, _)| name.ends_with(".log"))
        {
            let is_purged = |window: &[u8]| fixture.purged.iter().any(|(_, hash)| hash.0 == window);
            assert!(!bytes.windows(32).any(is_purged), "seed={seed}");
        }
        (0..2).for_each(|_| fixture.scrub_and_repair());
        assert!(fixture.list_covered().is_disjoint(&fixture.purged), "seed={seed}");
        fixture.check_stripes();
    }
}

#[test]
fn scrub_finds_damage_of_an_index_block_that_is_cached() {
    for seed in 0..20 {
        let mut fixture = Fixture::new(seed);
        (0..30).for_each(|_| assert!(fixture.add_piece().is_some()));
        fixture.run_maintenance();
        fixture.check_stripes();
        let expected = fixture.list_covered();
        assert!(fixture.disk.flip_random_byte(|name| name.ends_with(".run")).is_some());
        fixture.scrub_and_repair();
        fixture.reopen_after_crash();
        assert_eq!(fixture.list_covered(), expected, "seed={seed}");
        fixture.check_stripes();
    }
}

#[test]
fn release_of_space_ends_with_no_file_and_reports_the_loss() {
    let mut fixture = Fixture::new(0);
    assert!(!fixture.store.release_space() && fixture.disk.get_used_bytes() == 0);
    (0..200).for_each(|_| assert!(fixture.add_piece().is_some()));
    fixture.run_maintenance();
    let (used_bytes, loss_count) = (fixture.disk.get_used_bytes(), fixture.store.get_loss_count());
    assert!(fixture.store.get_disk_bytes().abs_diff(used_bytes) < 1024);
    fixture.disk.set_capacity(Some(used_bytes));
    assert!(fixture.store.release_space() && fixture.disk.get_used_bytes() < used_bytes);
    fixture.disk.set_capacity(None);
    fixture.run_maintenance();
    assert!(fixture.store.get_loss_count() > loss_count);
    assert!((1..200).contains(&fixture.list_covered().len()));
    fixture.check_stripes();
    while fixture.store.release_space() {}
    assert_eq!((fixture.disk.get_used_bytes(), fixture.store.get_disk_bytes()), (0, 0));
}

/// The removal of a segment is not synced, so a crash may restore its file.
#[test]
fn released_stripes_do_not_return_after_a_crash() {
    for seed in 0..20 {
        let mut fixture = Fixture::new(seed);
        // A full memtable would cause a checkpoint too.
        let options = ParityOptions { memtable_bytes: 1 << 20, ..OPTIONS };
        fixture.store = ParityStore::new(fixture.disk.mount(), options);
        for index in 0..40 {
            let (bytes, node) = (vec![index; 500], usize::from(index));
            let member = create_member(node, &bytes);
            fixture.pieces.insert(member.piece.encoding.get_id(), bytes.into());
            assert!(fixture.apply_edit(None, member));
        }
        fixture.run_maintenance();
        assert!(fixture.store.release_space());
        fixture.run_maintenance();
        let expected = fixture.list_covered();
        assert!((1..40).contains(&expected.len()), "covered_count={}", expected.len());
        fixture.reopen_after_crash();
        assert_eq!(fixture.list_covered(), expected, "seed={seed}");
        fixture.check_stripes();
    }
}

#[test]
fn stripe_that_a_damaged_record_has_replaced_does_not_return_after_a_crash() {
    let mut fixture = Fixture::new(0);
    // A full memtable or a compaction would cause a checkpoint too.
    let options = ParityOptions { memtable_bytes: 1 << 20, segment_bytes: 1 << 20, ..OPTIONS };
    fixture.store = ParityStore::new(fixture.disk.mount(), options);
    for (node, byte) in [(0, 1), (1, 2)] {
        let member = create_member(node, &[byte; 500]);
        fixture.pieces.insert(member.piece.encoding.get_id(), vec![byte; 500].into());
        assert!(fixture.apply_edit(fixture.list_stripes().pop(), member));
    }
    let find_parity = |(name, bytes): (String, Vec<u8>)| {
        Some((name, bytes.windows(500).position(|window| window == [1 ^ 2; 500])?))
    };
    let (name, offset) = fixture.disk.take_snapshot().into_iter().find_map(find_parity).unwrap();
    fixture.disk.flip_byte(&name, offset as u64);
    fixture.scrub_and_repair();
    assert_eq!(fixture.list_stripes(), []);
    fixture.reopen_after_crash();
    assert_eq!(fixture.list_stripes(), []);
}

#[test]
fn purge_erases_the_stripes_of_a_delta_on_its_content() {
    let mut fixture = Fixture::new(0);
    let (mut member, base) = (create_member(0, &[1; 500]), ContentHash([2; _]));
    member.piece.encoding.base = Some(base);
    fixture.pieces.insert(member.piece.encoding.get_id(), vec![1; 500].into());
    assert!(fixture.apply_edit(None, member.clone()));
    fixture.purged.insert((member.piece.encoding.key, base));
    fixture.erase_purged();
    assert!(!fixture.apply_edit(None, member));
    let has_delta = |file: &Vec<u8>| file.windows(500).any(|window| window == [1; 500]);
    assert!(!fixture.disk.take_snapshot().values().any(has_delta));
}
