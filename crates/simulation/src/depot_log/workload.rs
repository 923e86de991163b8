//! Random clients of the depot log: builds, releases, and artists who lock files.

use deltastore_model::{
    FilePath, LockAction, LockOutcome, LockOwner, LockRequest, LockRequestId, NumberQuery,
    PathPrefix, Result,
};
use tokio::time::{Instant, sleep};

use crate::history::{IntentOptions, Saver};
use crate::process::get_true_time_us;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, draw_number, try_draw_item};
use crate::workload::{Client, draw_owner};

pub(crate) struct LogClient {
    client: Client,
    end_time: Instant,
    lock_requests: Vec<LockRequest>,
}

fn create_request(owner: &LockOwner, action: LockAction) -> LockRequest {
    let id = LockRequestId(u128::from(draw_number()).to_le_bytes());
    LockRequest { id, owner: owner.clone(), action }
}

impl LogClient {
    pub async fn run_operations(client: Client, end_time: Instant) {
        let mut this = Self { client, end_time, lock_requests: Vec::new() };
        let think_time_max_ms = draw_item(&[200, 1500]);
        let kinds = draw_item(&[0..6, 5..12, 0..13]);
        while Instant::now() < end_time {
            sleep(draw_ms(0..think_time_max_ms)).await;
            if draw_bool(0.1) {
                this.client.site = draw_item(&this.client.world.list_sites(|_| true));
            }
            drop(Box::pin(this.run_operation(draw_in(kinds.clone()))).await);
        }
    }

    async fn run_operation(&mut self, kind: usize) -> Result<()> {
        let (world, machine) = (self.client.world.clone(), self.client.draw_machine());
        let prefix = self.client.draw_depot();
        let depot = prefix.trim_end_matches('/');
        match kind {
            0..3 => {
                let number =
                    world.find_number(&machine, depot, self.draw_query(depot)).await?.number;
                world
                    .read_tree(&self.client.draw_machine(), &PathPrefix::parse(&prefix)?, number)
                    .await?;
            }
            3 => _ = world.number_saved_changes(&machine, depot).await?,
            4 => {
                let after = world.get_last_observed_number(depot);
                world.wait_for_number(&machine, (depot, after), draw_ms(0..1500)).await?;
            }
            5 => self.create_tag().await?,
            6..10 => self.edit_under_lock(&prefix).await,
            10 => _ = world.list_locks(&machine, draw_item(&["", &prefix]), draw_bool(0.3)).await?,
            11 => {
                if let Some(request) = try_draw_item(&self.lock_requests) {
                    world.send_lock_request(&machine, &request).await?;
                }
            }
            _ => {
                let action = LockAction::Break(vec![self.client.draw_path(&prefix)]);
                self.retry_lock_request(create_request(&draw_owner(), action)).await;
            }
        }
        Ok(())
    }

    fn draw_query(&self, depot: &str) -> NumberQuery {
        let last_number = self.client.world.get_last_observed_number(depot);
        let ids = self.client.world.history.lock().list_observed_changes(depot);
        match (draw_in(0..6), ids.last()) {
            (0, _) => NumberQuery::Number(draw_in(0..last_number as usize + 3) as u64),
            (1, _) => NumberQuery::Number(last_number),
            (2, Some(&id)) => NumberQuery::Change(id),
            (3 | 4, _) => {
                let age_ms = draw_item(&[0, 0, 0, 30, 3000, -300, -60_000]);
                NumberQuery::Time(get_true_time_us() - 1000 * age_ms)
            }
            _ => NumberQuery::Last,
        }
    }

    /// The clients of each second compete for one name.
    async fn create_tag(&self) -> Result<()> {
        let path = FilePath::create_system_path(&format!("tags/{}", get_true_time_us() >> 20))?;
        let entry = self.client.create_edit(path, Vec::new());
        if let Some(version) = self.client.save_entries(vec![entry], IntentOptions::default()).await
        {
            self.client.world.find_tag_owner(&self.client.draw_machine(), &version).await?;
        }
        Ok(())
    }

    async fn edit_under_lock(&mut self, prefix: &str) {
        let mut paths = Vec::from_iter((0..draw_in(1..3)).map(|_| self.client.draw_path(prefix)));
        paths.dedup();
        let request = create_request(&draw_owner(), LockAction::Acquire(paths.clone()));
        let Some(LockOutcome::Granted { .. }) = self.retry_lock_request(request.clone()).await
        else {
            return;
        };
        if draw_bool(0.7) {
            drop(self.client.world.list_locks(&self.client.draw_machine(), prefix, false).await);
        }
        sleep(draw_ms(0..draw_item(&[10, 2000]))).await;
        if draw_bool(0.2) {
            // The holder moves to a site that may not know the grant yet.
            self.client.site = draw_item(&self.client.world.list_sites(|_| true));
        }
        let mut saved_change = None;
        if draw_bool(0.7) {
            let parents = self.client.draw_parents(&paths[0]).await;
            let entry = self.client.create_edit(paths[0].clone(), parents);
            let (owner, releases) = (request.owner.clone(), draw_bool(0.6));
            let saver = Some(Saver { owner, grant: Some(request.id), releases });
            let options = IntentOptions { saver, ..Default::default() };
            let saved = self.client.save_entries(vec![entry], options).await;
            saved_change = saved.map(|saved| saved.change_id);
            if releases && saved_change.is_some() && paths.len() == 1 {
                return;
            }
        }
        let grants = paths.into_iter().map(|path| (path, request.id)).collect();
        let action = LockAction::Release { grants, saved_change };
        self.retry_lock_request(create_request(&request.owner, action)).await;
    }

    /// Repeats `request` through any node until it is decided or the workload ends.
    async fn retry_lock_request(&mut self, request: LockRequest) -> Option<LockOutcome> {
        self.lock_requests.push(request.clone());
        let (world, mut machine) = (&self.client.world, self.client.draw_machine());
        while Instant::now() < self.end_time {
            if let Ok(outcome) = world.send_lock_request(&machine, &request).await {
                return Some(outcome);
            }
            machine = draw_item(&world.list_machines(|_| true));
            sleep(draw_ms(0..300)).await;
        }
        None
    }
}
