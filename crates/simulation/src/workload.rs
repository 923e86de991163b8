//! Random clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_model::{
    ChangeId, CopySource, FilePath, LockOwner, Name, Origin, Version, VersionId,
};
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib;
use tokio::time::{Instant, sleep, timeout};

use crate::history::{Intent, IntentEntry, IntentOptions, NamedBase, Saver};
use crate::random::{
    draw_bool, draw_bytes, draw_in, draw_item, draw_ms, draw_number, try_draw_item,
};
use crate::world::{Machine, World};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Workload {
    pub client_count: usize,
    depot_count: usize,
    file_count: usize,
    size_max: usize,
    think_time_max_ms: usize,
    /// Of a plain edit, which deepens a chain, instead of any operation.
    edit_probability: f64,
}

impl Workload {
    pub fn draw() -> Self {
        let mixed = Self {
            client_count: draw_in(2..6),
            depot_count: draw_in(1..4),
            file_count: draw_in(1..5),
            size_max: draw_item(&[100, 1000, 3000]),
            think_time_max_ms: draw_item(&[300, 800, 2000]),
            edit_probability: 0.2,
        };
        let one_file = Self { client_count: 2, depot_count: 1, file_count: 1, ..mixed };
        match draw_in(0..100) {
            0..8 => {
                Self { size_max: 16_000, think_time_max_ms: 200, edit_probability: 0.9, ..one_file }
            }
            8 => Self { size_max: 1_500_000, think_time_max_ms: 4000, ..one_file },
            _ => mixed,
        }
    }
}

pub(crate) struct Client {
    pub world: Arc<World>,
    pub workload: Workload,
    pub site: Name,
}

impl Client {
    pub async fn run_operations(mut self, end_time: Instant) {
        let (mut checkout, mut file_checkout) = (None, None);
        while Instant::now() < end_time {
            sleep(draw_ms(0..self.workload.think_time_max_ms)).await;
            if draw_bool(0.05) {
                (self.site, checkout) = (draw_item(&self.world.list_sites(|_| true)), None);
                file_checkout = None;
            }
            let (world, machine, depot) = (&self.world, self.draw_machine(), self.draw_depot());
            let path = self.draw_path(&depot);
            match if draw_bool(self.workload.edit_probability) { 0 } else { draw_in(0..15) } {
                0 => {
                    let parents = self.draw_parents(&path).await;
                    self.save_unlocked(vec![self.create_edit(path, parents)], Vec::new()).await;
                }
                1 | 2 => self.save_unlocked(vec![self.draw_entry(path).await], Vec::new()).await,
                3 | 4 => self.save_unlocked(self.draw_change(&depot).await, Vec::new()).await,
                5 if draw_bool(0.5) => world.read_random_batch(&machine).await,
                5..8 => {
                    let ids = world.history.lock().list_observed_ids();
                    if let Some(id) = try_draw_item(&ids) {
                        drop(world.read_version(&machine, id).await);
                    }
                }
                8 if draw_bool(0.3) => {
                    drop(world.check_single_heads(&machine, &[path, self.draw_path(&depot)]).await);
                }
                8 => drop(world.read_heads(&machine, &path).await),
                9 => drop(world.read_log(&machine, &path).await),
                10 if draw_bool(0.5) => {
                    let followed = match file_checkout.take() {
                        Some(previous) => world.follow_feed(&machine, previous).await,
                        None => world.list_files(&machine, path.as_str()).await,
                    };
                    file_checkout = followed.ok();
                }
                10 => drop(world.list_files(&machine, "").await),
                11 => self.save_as(&depot).await,
                12 => self.rename_file(path, self.draw_path(&depot)).await,
                _ => {
                    let (depot, previous) =
                        checkout.map_or((depot, None), |(depot, previous)| (depot, Some(previous)));
                    let synced = world.sync_heads(&machine, &depot, previous).await;
                    checkout = synced.ok().map(|synced| (depot, synced));
                }
            }
        }
    }

    pub fn draw_machine(&self) -> Arc<Machine> {
        draw_item(&self.world.list_site_machines(&self.site))
    }

    pub fn draw_depot(&self) -> String {
        format!("depot{}/", draw_in(0..self.workload.depot_count))
    }

    pub fn draw_path(&self, depot: &str) -> FilePath {
        let directory = self.world.history.lock().draw_directory(depot);
        let path = format!("{directory}file{}", draw_in(0..self.workload.file_count));
        FilePath::parse(&path).expect("the path is valid")
    }

    /// Returns all heads, one of them, or any version that any site has shown.
    pub async fn draw_parents(&self, path: &FilePath) -> Vec<VersionId> {
        if draw_bool(0.8)
            && let Ok(heads) = self.world.read_heads(&self.draw_machine(), path).await
        {
            let ids: Vec<_> = heads.iter().take(4).map(|head: &Version| head.id).collect();
            return if draw_bool(0.6) { ids } else { Vec::from_iter(try_draw_item(&ids)) };
        }
        let history = self.world.history.lock();
        let mut ids = history.list_observed_ids();
        ids.retain(|&id| history.get_entry(id).path == *path);
        Vec::from_iter(try_draw_item(&ids))
    }

    pub fn create_edit(&self, path: FilePath, parents: Vec<VersionId>) -> IntentEntry {
        let history = self.world.history.lock();
        let base = parents.first().and_then(|&id| history.get_entry(id).content.clone());
        let content = match base.filter(|_| draw_bool(0.97)) {
            None => draw_content(draw_in(0..self.workload.size_max)),
            Some(base) => edit_content(&base),
        };
        IntentEntry { path, parents, content: Some(content), copied_from: None }
    }

    /// Returns an edit, a deletion, a copy, or an upload of the bytes of another version.
    async fn draw_entry(&self, path: FilePath) -> IntentEntry {
        let parents = self.draw_parents(&path).await;
        let source = {
            let history = self.world.history.lock();
            try_draw_item(&history.list_observed_ids())
                .map(|id| (id, history.get_entry(id).clone()))
        };
        let (content, copied_from) = match (draw_in(0..8), source) {
            (0, _) if !parents.is_empty() => (None, None),
            (1, Some((_, source))) if source.content.is_some() => (source.content, None),
            (2 | 3, Some((id, source))) if source.content.is_some() => {
                (source.content, Some(CopySource { path: source.path, id }))
            }
            _ => return self.create_edit(path, parents),
        };
        IntentEntry { path, parents, content, copied_from }
    }

    async fn draw_change(&self, depot: &str) -> Vec<IntentEntry> {
        let mut entries: Vec<IntentEntry> = Vec::new();
        for _ in 0..draw_in(2..6) {
            let path = self.draw_path(depot);
            if entries.iter().all(|entry| entry.path != path) {
                entries.push(self.draw_entry(path).await);
            }
        }
        entries
    }

    /// Returns the latest changes of any depot that any site has shown.
    fn draw_predecessors(&self) -> Vec<ChangeId> {
        let ids = self
            .world
            .history
            .lock()
            .list_observed_changes(self.draw_depot().trim_end_matches('/'));
        ids.into_iter().rev().take(draw_in(0..4)).collect()
    }

    /// Saves equal or edited contents of any version under other paths, each against that version
    /// or against the previous file.
    async fn save_as(&self, depot: &str) {
        let (mut entries, mut bases) = (Vec::<IntentEntry>::new(), Vec::new());
        let paths = Vec::from_iter((0..draw_in(1..4)).map(|_| self.draw_path(depot)));
        for path in
            BTreeMap::from_iter(paths.iter().map(|path| (path.get_folded(), path))).into_values()
        {
            let parents = self.draw_parents(path).await;
            let history = self.world.history.lock();
            let (base, content) = match entries.last().filter(|_| draw_bool(0.6)) {
                Some(previous) => (NamedBase::PreviousEntry, previous.content.clone()),
                None => {
                    let Some(id) = try_draw_item(&history.list_observed_ids()) else { return };
                    (NamedBase::Version(id), history.get_entry(id).content.clone())
                }
            };
            let Some(content) = content else { return };
            let content = Some(if draw_bool(0.3) { content } else { edit_content(&content) });
            entries.push(IntentEntry { path: path.clone(), parents, content, copied_from: None });
            bases.push(base);
        }
        self.save_unlocked(entries, bases).await;
    }

    /// Renames a version of `path`, with or without an origin, and deletes or replaces that path.
    async fn rename_file(&self, path: FilePath, new_path: FilePath) {
        let mut old = self.draw_entry(path.clone()).await;
        let Some(&id) = old.parents.first().filter(|_| path != new_path) else { return };
        let Some(content) = self.world.history.lock().get_entry(id).content.clone() else { return };
        if draw_bool(0.7) {
            (old.content, old.copied_from) = (None, None);
        }
        let mut origins = BTreeMap::new();
        if draw_bool(0.5) {
            origins.insert(new_path.get_folded().into(), Origin::Rename);
            let origin = if old.copied_from.is_some() { Origin::Copy } else { Origin::New };
            origins.extend(old.content.as_ref().map(|_| (path.get_folded().into(), origin)));
        }
        let (parents, copied_from) =
            (self.draw_parents(&new_path).await, Some(CopySource { path, id }));
        let new = IntentEntry { path: new_path, parents, content: Some(content), copied_from };
        self.save_entries(vec![old, new], IntentOptions { origins, ..Default::default() }).await;
    }

    /// Saves as a user who holds no lock, and sometimes forces the save.
    async fn save_unlocked(&self, entries: Vec<IntentEntry>, bases: Vec<NamedBase>) {
        let saver =
            draw_bool(0.6).then(|| Saver { owner: draw_owner(), grant: None, releases: false });
        let draw_origin = |entry: &IntentEntry| {
            Some((entry.path.get_folded().into(), self.world.history.lock().draw_origin(entry)?))
        };
        let origins = entries.iter().filter_map(draw_origin).collect();
        self.save_entries(entries, IntentOptions { saver, bases, origins, ..Default::default() })
            .await;
    }

    /// Saves with retries through any node, sometimes overlapping or abandoned, and then reads
    /// its own save. Returns the first version if the save was acknowledged.
    pub async fn save_entries(
        &self,
        entries: Vec<IntentEntry>,
        options: IntentOptions,
    ) -> Option<Version> {
        let options = IntentOptions { predecessors: self.draw_predecessors(), ..options };
        let intent = self.world.create_intent_with(entries, options);
        let mut machine = self.draw_machine();
        for _ in 0..draw_in(1..4) {
            let retry_machine = if draw_bool(0.3) {
                draw_item(&self.world.list_machines(|_| true))
            } else {
                self.draw_machine()
            };
            let overlap = async {
                if draw_bool(0.05) {
                    sleep(draw_ms(0..100)).await;
                    self.attempt_save(&retry_machine, &intent).await;
                }
            };
            if let Some(version) =
                tokio::join!(biased; self.attempt_save(&machine, &intent), overlap).0
            {
                if draw_bool(0.5) {
                    drop(
                        self.world.read_heads(&self.draw_machine(), &intent.entries[0].path).await,
                    );
                }
                return Some(version);
            }
            machine = retry_machine;
            sleep(draw_ms(0..300)).await;
        }
        None
    }

    /// Returns the first version if the save was acknowledged.
    async fn attempt_save(&self, machine: &Machine, intent: &Intent) -> Option<Version> {
        let save = self.world.save_intent(machine, intent, draw_bool(0.25));
        let result =
            if draw_bool(0.03) { timeout(draw_ms(0..100), save).await.ok()? } else { save.await };
        result.ok()?.into_iter().next()
    }
}

pub(crate) fn draw_owner() -> LockOwner {
    LockOwner {
        user: draw_item(&["ann", "bob"]).into(),
        workspace: draw_number().to_string().into(),
    }
}

/// Returns random bytes or, for a third of the sizes, a zlib stream, whose edits are token deltas.
fn draw_content(size: usize) -> Bytes {
    let bytes = draw_bytes(size);
    if !size.is_multiple_of(3) {
        return bytes.into();
    }
    compress_to_vec_zlib(&Vec::from_iter(bytes.iter().map(|byte| byte % 50)), 1).into()
}

/// Replaces a few bytes with a few others, inside the stream if `base` is one.
fn edit_content(base: &[u8]) -> Bytes {
    if let Ok(plain) = decompress_to_vec_zlib(base) {
        // Another level shares few tokens with the base, so that chains mix both kinds of delta.
        let level = if plain.len().is_multiple_of(8) { 0 } else { 1 };
        return compress_to_vec_zlib(&edit_content(&plain), level).into();
    }
    let start = draw_in(0..base.len() + 1);
    let end = base.len().min(start + draw_in(0..20));
    [&base[..start], &draw_bytes(draw_in(0..20)), &base[end..]].concat().into()
}
