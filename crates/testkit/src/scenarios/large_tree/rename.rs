//! A top directory is renamed while other files of its depot are locked, saved and read.

use std::cell::Cell;
use std::time::Instant;

use anyhow::Result;
use deltastore_client::Client;
use deltastore_model::FilePath;
use deltastore_model::api::{AcquireRequest, LockReference, ReleaseRequest};
use fastrand::Rng;

use super::Context;
use super::farm::{run_open_loop, save_artist_file};
use super::files::ARTIST_PREFIX;
use super::listings::measure_walks;

const OPERATIONS_PER_S: u64 = 5;

async fn lock_and_release(client: Client, index: usize) -> Result<()> {
    let path = format!("{ARTIST_PREFIX}{index}");
    let (paths, workspace) = (vec![path.clone()], "artist".into());
    let grant = client
        .acquire_locks(&AcquireRequest { paths, workspace, ..Default::default() })
        .await?
        .grant;
    let locks = vec![LockReference { path, grant, shared: false }];
    client.release_locks(&ReleaseRequest { locks, ..Default::default() }).await?;
    Ok(())
}

async fn read_heads(client: Client, path: FilePath) -> Result<()> {
    Ok(client.get_heads(&path).await.map(drop)?)
}

pub async fn measure_rename(context: &mut Context<'_>) -> Result<()> {
    let (start, start_time) = (context.read_costs(None).await?, Instant::now());
    let (client, path, is_done) = (&context.client, context.tree.get_path(0)?, Cell::new(false));
    let rename = async {
        let file_count = context.tree.rename_directory(client).await?;
        let seconds = start_time.elapsed().as_secs_f64();
        // The slower site applies the last change after its acknowledgement.
        context.cluster.wait_until_replicated(super::REPLICATION_TIMEOUT).await?;
        is_done.set(true);
        Ok((file_count, seconds))
    };
    let [lock_rng, save_rng, read_rng] =
        &mut [1, 2, 3].map(|index| Rng::with_seed(context.bench.seed + index));
    let ((file_count, seconds), locks_ms, saves_ms, reads_ms) = tokio::try_join!(
        rename,
        run_open_loop(
            (OPERATIONS_PER_S, lock_rng),
            || is_done.get(),
            |index| lock_and_release(client.clone(), index)
        ),
        run_open_loop(
            (OPERATIONS_PER_S, save_rng),
            || is_done.get(),
            |index| save_artist_file(client.clone(), index)
        ),
        run_open_loop(
            (OPERATIONS_PER_S, read_rng),
            || is_done.get(),
            |_| read_heads(client.clone(), path.clone())
        ),
    )?;
    let costs = context.read_costs(Some(start)).await?;
    let (amplification, bench) = (context.compute_amplification(costs), &mut *context.bench);
    bench.results.add_figure(format!("rename of {file_count} files s"), seconds);
    bench.results.add_figure("rename: node CPU s", costs.cpu_s);
    bench.results.add_figure("rename: WAN MB", costs.wan_bytes / 1e6);
    bench.results.add_goal("rename: WAN bytes to a site / stored records", amplification, "<= 1");
    bench.add_median_and_worst("rename: other lock and release", "ms", locks_ms, "worst <= 1000");
    bench.add_median_and_worst("rename: other save", "ms", saves_ms, "");
    bench.add_median_and_worst("rename: other read of heads", "ms", reads_ms, "");
    measure_walks(context, "six directories beside a deleted one, cold").await
}
