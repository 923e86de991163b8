//! The open-loop schedule of one site's clients.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Arguments;
use super::artist::Artist;
use super::context::{Actor, Context};
use super::poller::Poller;
use super::replayed_saves::{ReplayedFile, save_edits, save_locked_edits};
use crate::cluster::Failure;
use crate::load::OperationKind;
use crate::workload::sample_zipf;

/// Locks are taken, and editors start to write, this long before a save.
pub const LEAD: Duration = Duration::from_secs(1);
/// The share of the changes in each range of file counts, within which counts are log-uniform.
const CHANGE_SHAPES: [(f64, f64, f64); 3] =
    [(0.8, 1.0, 1.0), (0.19, 2.0, 10.0), (0.01, 10.0, 200.0)];
const LOCKED_SHARE: f64 = 0.2;
/// The share of the changes to a site's files that are saved at the next site.
const REMOTE_SHARE: f64 = 0.25;
const ARTIST_FILE_COUNT: usize = 8;
/// The polling clients sync a directory of files below this size.
const POLLED_FILE_SIZE_LIMIT: u64 = 1_000_000;
const POLLING_WORKSPACE_COUNT: usize = 32;
const PRELOAD_CONCURRENCY: usize = 8;
const DRAW_COUNT_MAX: usize = 100;

/// Items that one operation uses at a time. An empty slot lost its item in a failure.
type Pool<T> = Vec<Arc<Mutex<Option<T>>>>;
type Lease<T> = OwnedMutexGuard<Option<T>>;

pub struct Site {
    pub context: Arc<Context>,
    /// The next site that this generator drives, or else this one.
    remote_context: Arc<Context>,
    /// The most popular first.
    files: Pool<ReplayedFile>,
    artists: Pool<Artist>,
    pollers: Pool<Poller>,
}

fn sample_file_count(rng: &mut Rng) -> usize {
    let mut point = rng.f64();
    let is_chosen = |shape: &&(f64, f64, f64)| {
        point -= shape.0;
        point < 0.0
    };
    let (_, least, most) = CHANGE_SHAPES.iter().find(is_chosen).unwrap_or(&CHANGE_SHAPES[0]);
    (least * (most / least).powf(rng.f64())).round() as usize
}

fn compute_mean_file_count() -> f64 {
    const SAMPLE_COUNT: usize = 1_000_000;
    let mut rng = Rng::with_seed(0);
    (0..SAMPLE_COUNT).map(|_| sample_file_count(&mut rng)).sum::<usize>() as f64
        / SAMPLE_COUNT as f64
}

/// Returns an idle item at an index from `sample_index`.
fn lease_item<T>(pool: &Pool<T>, mut sample_index: impl FnMut(usize) -> usize) -> Option<Lease<T>> {
    let draw_count = if pool.is_empty() { 0 } else { DRAW_COUNT_MAX };
    (0..draw_count).find_map(|_| pool[sample_index(pool.len())].clone().try_lock_owned().ok())
}

/// Like `lease_item`, but waits for an item if none is idle.
async fn wait_for_item<T>(
    pool: &Pool<T>,
    mut sample_index: impl FnMut(usize) -> usize,
) -> Option<Lease<T>> {
    match lease_item(pool, &mut sample_index) {
        None if !pool.is_empty() => Some(pool[sample_index(pool.len())].clone().lock_owned().await),
        lease => lease,
    }
}

async fn create_pool<T, F: Future<Output = Result<T>>>(
    count: usize,
    create_item: impl FnMut(usize) -> F,
) -> Result<Pool<T>> {
    let items = stream::iter((0..count).map(create_item)).buffered(PRELOAD_CONCURRENCY);
    items.map_ok(|item| Arc::new(Mutex::new(Some(item)))).try_collect().await
}

/// Runs `create_task` at Poisson times. It gets the time at which its operation should start.
async fn run_arrivals(
    (rate_per_s, mut rng): (f64, Rng),
    (origin, duration_s): (Instant, f64),
    create_task: impl Fn(Instant, Rng) -> BoxFuture<'static, ()>,
) {
    let (mut start_s, mut tasks) = (0.0, JoinSet::new());
    loop {
        start_s -= (1.0 - rng.f64()).ln() / rate_per_s;
        if !(0.0..duration_s).contains(&start_s) {
            tasks.join_all().await;
            return;
        }
        let start_time = origin + Duration::from_secs_f64(start_s);
        sleep_until(start_time - LEAD).await;
        tasks.spawn(create_task(start_time, rng.fork()));
    }
}

impl Site {
    /// Saves the files that exist before the load, each up to a random point of its history.
    pub async fn preload(
        (context, remote_context): (Arc<Context>, Arc<Context>),
        arguments: &Arguments,
        mut rng: Rng,
    ) -> Result<Self> {
        let create_file = |_| {
            let (context, mut rng) = (context.clone(), rng.fork());
            tokio::spawn(async move {
                let lineage = context.histories.create_lineage(&mut rng);
                let edit_count = rng.usize(..lineage.count_versions());
                let mut file = ReplayedFile::create(&context, lineage).await?;
                for _ in 0..edit_count {
                    save_edits(&context, &mut [&mut file], Instant::now(), &mut rng).await?;
                }
                anyhow::Ok(file)
            })
            .map(|result| result?)
        };
        let files = create_pool(arguments.files, create_file).await?;
        let create_artist = |index| {
            let (context, mut rng) = (context.clone(), rng.fork());
            let size_limit = if index == 0 { POLLED_FILE_SIZE_LIMIT } else { u64::MAX };
            tokio::spawn(async move {
                let (name, files) = (format!("artist{index}"), (ARTIST_FILE_COUNT, size_limit));
                Artist::create(&context, &name, files, &mut rng).await
            })
            .map(|result| result?)
        };
        let artists = create_pool(arguments.artists.get(), create_artist).await?;
        let prefix = &artists[0].lock().await.as_ref().expect("nothing has failed").prefix.clone();
        let count = POLLING_WORKSPACE_COUNT.min(arguments.clients);
        let pollers = create_pool(count, |_| Poller::create(&context, prefix)).await?;
        Ok(Self { context, remote_context, files, artists, pollers })
    }

    pub async fn run_load(self: Arc<Self>, arguments: &Arguments, origin: Instant, mut rng: Rng) {
        let (period, workspace_share) = ((origin, arguments.duration_s), arguments.workspace_share);
        let change_rate = (arguments.saves_per_s / compute_mean_file_count(), rng.fork());
        let saves = run_arrivals(change_rate, period, |start_time, rng| {
            self.clone().save_change(workspace_share, start_time, rng).boxed()
        });
        let polls =
            run_arrivals((arguments.clients as f64 / 60.0, rng.fork()), period, |time, rng| {
                self.clone().poll_changes(time, rng).boxed()
            });
        let build_rate = (arguments.builds_per_s, rng.fork());
        let builds =
            run_arrivals(build_rate, period, |_, rng| self.clone().build_tree(rng).boxed());
        tokio::join!(saves, polls, builds);
    }

    /// Returns `None` for an artist who has stopped.
    async fn lease_artist(&self, rng: &mut Rng) -> Option<Lease<Artist>> {
        wait_for_item(&self.artists, |count| rng.usize(..count))
            .await
            .filter(|lease| lease.is_some())
    }

    /// The state of an artist is unknown after a failure, so the artist stops.
    async fn finish_artist_task(&self, mut lease: Lease<Artist>, result: Result<()>) {
        let Err(error) = result else { return };
        tokio::task::block_in_place(|| *lease = None);
        // A `Failure` is already recorded.
        if !error.is::<Failure>() {
            let failure = Failure::new("generator_failed", format!("{error:#}"));
            self.context.record_failure(Actor::Workspaces, OperationKind::Save, failure).await;
        }
    }

    async fn save_change(self: Arc<Self>, workspace_share: f64, start_time: Instant, mut rng: Rng) {
        let (file_count, takes_locks) = (sample_file_count(&mut rng), rng.f64() < LOCKED_SHARE);
        let is_small = file_count <= ARTIST_FILE_COUNT || self.files.is_empty();
        let uses_workspace = rng.f64() < workspace_share && is_small;
        let context = if rng.f64() < REMOTE_SHARE { &self.remote_context } else { &self.context };
        let lease = if uses_workspace { self.lease_artist(&mut rng).await } else { None };
        match lease {
            Some(mut lease) => {
                let artist = lease.as_mut().expect("the lease has an artist");
                let shape = (file_count, takes_locks);
                let result = artist.save_edits(context, shape, start_time, &mut rng).await;
                self.finish_artist_task(lease, result).await;
            }
            None => self.replay_change(context, (file_count, takes_locks), start_time, rng).await,
        }
    }

    async fn replay_change(
        &self,
        context: &Arc<Context>,
        (file_count, takes_locks): (usize, bool),
        start_time: Instant,
        mut rng: Rng,
    ) {
        let mut sample_index = |count| sample_zipf(&mut rng, count);
        let mut leases = Vec::from_iter(wait_for_item(&self.files, &mut sample_index).await);
        leases.extend((1..file_count).filter_map(|_| lease_item(&self.files, &mut sample_index)));
        if leases.is_empty() {
            let failure = Failure::new(Failure::BACKLOG, "files=0, and the artist has stopped");
            return context.record_failure(Actor::Replay, OperationKind::Save, failure).await;
        }
        let is_editable = |lease: &Lease<ReplayedFile>| {
            lease.as_ref().is_some_and(ReplayedFile::has_next_version)
        };
        let (mut edited, replaced): (Vec<_>, Vec<_>) = leases.into_iter().partition(is_editable);
        let replace_file = |mut lease: Lease<ReplayedFile>| {
            let (context, lineage) = (context.clone(), context.histories.create_lineage(&mut rng));
            tokio::spawn(async move {
                sleep_until(start_time).await;
                *lease = ReplayedFile::create(&context, lineage).await.ok();
            })
        };
        let replacements = join_all(Vec::from_iter(replaced.into_iter().map(replace_file)));
        let edits = async move {
            let mut files = Vec::from_iter(edited.iter_mut().filter_map(|lease| lease.as_mut()));
            let moves = Vec::from_iter(files.iter_mut().map(|file| file.move_to_site(context)));
            if let Err(error) = try_join_all(moves).await {
                let failure = Failure::new("not_replicated", format!("{error:#}"));
                return context.record_failure(Actor::Replay, OperationKind::Heads, failure).await;
            }
            let result = match (files.is_empty(), takes_locks) {
                (true, _) => return,
                (false, true) => save_locked_edits(context, &mut files, start_time, &mut rng).await,
                (false, false) => save_edits(context, &mut files, start_time, &mut rng).await,
            };
            if result.is_err() {
                edited.iter_mut().for_each(|lease| **lease = None);
            }
        };
        join(replacements, edits).await;
    }

    /// Bisects an artist's changes, or one time in eight clones the artist's directory.
    async fn build_tree(self: Arc<Self>, mut rng: Rng) {
        let Some(mut lease) = self.lease_artist(&mut rng).await else { return };
        let artist = lease.as_mut().expect("the lease has an artist");
        let result = match rng.u8(..8) {
            0 => artist.clone_tree().await,
            _ => artist.bisect_changes(&mut rng).await.map_err(Into::into),
        };
        self.finish_artist_task(lease, result).await;
    }

    async fn poll_changes(self: Arc<Self>, start_time: Instant, mut rng: Rng) {
        sleep_until(start_time).await;
        let lease = wait_for_item(&self.pollers, |count| rng.usize(..count)).await;
        let poller = lease.and_then(|lease| OwnedMutexGuard::try_map(lease, Option::as_mut).ok());
        let arguments: &[&str] = if rng.bool() { &["sync"] } else { &["status", "--remote"] };
        poller
            .expect("clients is above 0")
            .poll_changes(&self.context, arguments, start_time)
            .await;
    }
}
