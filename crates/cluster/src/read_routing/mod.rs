//! Moves the repeated reads of popular files from a site's busiest nodes to the caches of others.
//!
//! Each node measures its load and reports it to one node of its site, the planner, whose reply is
//! the site's routes. Clients fetch them from any node. They are hints in memory only, so two
//! planners or a lost plan cost nothing but balance. See `journal/read-routes.md`.

mod meter;
mod plan;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::ReadRoutes;
use deltastore_model::{Name, NodeState, StorageKey};
use deltastore_runtime::Priority;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::meter::Work;
use self::meter::{LoadMeter, NodeLoad};
use crate::node::Node;
use crate::rpc::{Failure, Outcome, Request};
use crate::settings::Settings;
use crate::view::View;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// While no node of the site is busy, a node reports only once in this many intervals.
const IDLE_INTERVAL_COUNT: u32 = 8;
/// A node without a newer report may be down, and is in no route.
const REPORT_AGE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct ReadRouting {
    pub meter: LoadMeter,
    routes: Mutex<Arc<ReadRoutes>>,
    planner: Mutex<Planner>,
}

#[derive(Default)]
struct Planner {
    reports: BTreeMap<Name, (NodeLoad, Instant)>,
    plan: SitePlan,
    plan_time: Option<Instant>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SitePlan {
    routes: Arc<ReadRoutes>,
    has_busy_node: bool,
}

impl ReadRouting {
    pub fn new(settings: &Settings) -> Self {
        // A node also caches what it reads for other routes and for clients without a route.
        let meter = LoadMeter::new(settings.get_part_cache_bytes() / 2);
        Self { meter, routes: Mutex::default(), planner: Mutex::default() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReportLoad {
    node: Name,
    load: NodeLoad,
}

impl Request for ReportLoad {
    type Reply = SitePlan;

    fn get_priority(&self) -> Priority {
        Priority::Background
    }

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<SitePlan> {
        let site = view.get_site();
        site.find_node(&self.node).ok_or(Failure::Absent)?;
        let (mut planner, now) = (node.read_routing.planner.lock(), Instant::now());
        let Planner { reports, plan, plan_time } = &mut *planner;
        reports.insert(self.node, (self.load, now));
        if plan_time.is_none_or(|time| now - time >= REPORT_INTERVAL / 2) {
            reports.retain(|_, (_, time)| now - *time < REPORT_AGE_MAX);
            let nodes = site.nodes.iter().filter(|node| node.state == NodeState::Active);
            let loads: Vec<_> =
                nodes.filter_map(|node| Some((node, &reports.get(&node.name)?.0))).collect();
            *plan = SitePlan {
                routes: Arc::new(plan::plan_routes(site, &loads, &plan.routes)),
                has_busy_node: loads.iter().any(|(_, load)| load.is_busy()),
            };
            *plan_time = Some(now);
        }
        Ok(plan.clone())
    }
}

impl Node {
    /// Returns the latest routes of this site. They name files, which the caller must filter by a
    /// user's rights.
    pub fn get_read_routes(&self) -> Arc<ReadRoutes> {
        self.read_routing.routes.lock().clone()
    }

    pub(crate) fn record_work(&self, work: Work) {
        self.read_routing.meter.record_work(work);
    }

    /// Unlike `try_in_order`, this waits for a planner that is only slow, since the next has no plan.
    async fn report_load(
        self: &Arc<Self>,
        view: &Arc<View>,
        request: ReportLoad,
    ) -> Option<SitePlan> {
        for planner in view.get_holders(view.get_site(), StorageKey::default()) {
            if let Ok(plan) = self.call_peer(view, &planner, request.clone()).await {
                return Some(plan);
            }
        }
        None
    }

    pub(crate) async fn report_load_forever(self: Arc<Self>) {
        let mut skip_count = 0;
        loop {
            self.sleep_with_jitter(REPORT_INTERVAL).await;
            let load = self.read_routing.meter.measure_load(self.host.get_cpu_time_per_core());
            if skip_count > 0 && !load.is_busy() {
                skip_count -= 1;
                continue;
            }
            let (view, request) = (self.get_view(), ReportLoad { node: self.name.clone(), load });
            let plan = self.report_load(&view, request).await.unwrap_or_default();
            skip_count = if plan.has_busy_node { 0 } else { IDLE_INTERVAL_COUNT - 1 };
            *self.read_routing.routes.lock() = plan.routes;
        }
    }
}
