//! The machines of a simulated cluster, and the supervisor that restarts their nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use deltastore_cluster::{Node, NodeOptions, Settings};
use deltastore_model::api::{LogExport, LogExportRequest, StatusReply};
use deltastore_model::{Layout, Name, NodeEntry, NodeState, Site, SiteState};
use deltastore_runtime::MemoryDisk;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::content_disks::Volume;
use crate::history::History;
use crate::network::{Links, SimulatedNetwork};
use crate::operator::OperatorState;
use crate::process::{Process, SimulatedHost};
use crate::random::{draw_bool, draw_in, draw_item, draw_number};
use crate::verdict::{Checker, report_violation};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a healed cluster may take to reach any state that it should reach.
pub(crate) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Default)]
struct Power {
    process: Option<(Arc<Process>, Arc<Node>)>,
    /// `None` while the machine is switched off.
    start_time: Option<Instant>,
}

pub struct Machine {
    pub name: Name,
    pub site: Name,
    /// The data directory.
    pub disk: MemoryDisk,
    pub(crate) volumes: Mutex<Vec<Arc<Volume>>>,
    pub(crate) clock_offset_us: Arc<AtomicI64>,
    /// The node's `layout_file`, which is outside its disks. `None` until the node is installed.
    pub(crate) layout_file: Arc<Mutex<Option<Layout>>>,
    pub(crate) is_layout_file_read_only: Arc<AtomicBool>,
    pub(crate) has_damaged_spare: AtomicBool,
    power: Mutex<Power>,
}

impl Machine {
    pub(crate) fn get_process(&self) -> Option<(Arc<Process>, Arc<Node>)> {
        self.power.lock().process.clone().filter(|(process, _)| process.is_alive())
    }

    pub fn get_status(&self) -> Option<StatusReply> {
        Some(self.get_process()?.1.get_status())
    }

    /// Unlike `get_status`, this may be called by a rule of the network.
    pub fn get_epoch(&self) -> Option<u64> {
        Some(self.get_process()?.1.get_layout().epoch)
    }

    pub fn is_ready(&self) -> bool {
        self.get_status().is_some_and(|status| status.is_ready())
    }

    /// Writes both stores and their indexes to the disk, if the node is running.
    pub async fn flush_stores(&self) {
        if let Some((process, node)) = self.get_process() {
            process.run_future(node.flush_stores()).await;
        }
    }

    /// Returns a page of a depot log as a backup reads it, if the node is running and succeeds.
    pub async fn export_log(&self, request: LogExportRequest) -> Option<LogExport> {
        let (process, node) = self.get_process()?;
        process.run_future(node.export_log(request)).await?.ok()
    }

    /// Cuts the power, and leaves the machine off until `switch_on`.
    pub fn switch_off(&self) {
        tracing::info!("{} is switched off", self.name);
        self.disk.crash();
        self.power.lock().start_time = None;
        self.reap_process();
    }

    /// Delays each job and each sync of the running node, which still answers pings at once.
    pub fn set_job_delay(&self, delay: Duration) {
        self.get_process().inspect(|(process, _)| process.set_job_delay(delay));
    }

    pub fn switch_on(&self) {
        tracing::info!("{} is switched on", self.name);
        self.power.lock().start_time = Some(Instant::now());
    }

    /// Restarts the node after `downtime`, unless the machine is off. The caller has ended the
    /// process through `disk`.
    pub fn schedule_restart(&self, downtime: Duration) {
        if let Some(time) = &mut self.power.lock().start_time {
            *time = Instant::now() + downtime;
        }
        self.reap_process();
    }

    /// Restarts the node with an empty disk.
    pub fn replace_disk(&self) {
        tracing::info!("{} gets an empty disk", self.name);
        self.erase_disks();
        self.schedule_restart(Duration::ZERO);
    }

    pub(crate) fn erase_disks(&self) {
        self.disk.erase();
        self.list_volumes().iter().for_each(|volume| volume.disk.erase());
    }

    fn reap_process(&self) {
        let ended = self.power.lock().process.take_if(|(process, _)| !process.is_alive());
        if let Some((process, _)) = ended {
            process.announce_exit();
            self.close_volumes();
        }
    }

    pub(crate) fn create_entry(&self) -> NodeEntry {
        NodeEntry {
            name: self.name.clone(),
            peer_address: self.name.to_string(),
            url: String::new(),
            capacity: 1,
            holds_catalog: true,
            state: NodeState::Active,
        }
    }

    /// Writes the node's configuration and switches the machine on.
    pub fn install_node(&self, layout: &Layout) {
        *self.layout_file.lock() = Some(layout.clone());
        self.switch_on();
    }
}

pub struct World {
    pub(crate) links: Mutex<Links>,
    pub(crate) history: Mutex<History>,
    /// Increases when a disk fault begins and when it ends, so it is odd during one.
    pub(crate) disk_fault_count: AtomicU64,
    /// The value of `disk_fault_count` at the end of the last fault that has flipped a byte.
    pub(crate) corruption_end_count: AtomicU64,
    pub(crate) operator: Mutex<OperatorState>,
    /// Of opening copies of all disks at an acknowledgement, which is slow.
    pub(crate) inspection_probability: f64,
    machines: Mutex<BTreeMap<Name, Arc<Machine>>>,
    /// Every layout that a node has adopted, by epoch.
    layouts: Mutex<BTreeMap<u64, Arc<Layout>>>,
    settings: Mutex<Settings>,
}

fn draw_settings() -> Settings {
    Settings {
        catalog_cache_bytes: draw_item(&[1 << 10, 256 << 10]),
        content_cache_bytes: if draw_bool(0.7) { 0 } else { 64 << 10 },
        content_index_cache_bytes: draw_item(&[1 << 10, 256 << 10]),
        version_cache_bytes: draw_item(&[0, 4 << 10, 256 << 10]),
        memtable_bytes: draw_item(&[2 << 10, 8 << 10, 1 << 20]),
        segment_bytes: draw_item(&[4 << 10, 32 << 10, 1 << 20]),
        inline_bytes_max: draw_item(&[64, 700, 4 << 20]),
        reencode_size_max: draw_item(&[0, 0, 16 << 20]),
        deferred_rebuild_interval_s: draw_item(&[2, 600]),
        // Each crash and inspection would copy it, so only scenarios have one.
        ballast_bytes: 0,
        scrub_interval_s: draw_in(3..10) as u64,
        inventory_page_length: draw_item(&[7, 16_384]),
        overlapped_change_count: draw_item(&[0, 100_000]),
        ..Settings::default()
    }
}

impl World {
    /// Creates sites `a`, `b`, ... with `node_counts` nodes, named `a1`, `a2`, ...
    pub(crate) fn new(node_counts: &[usize], partition_count: usize) -> Arc<Self> {
        let world = Self {
            links: Mutex::default(),
            history: Mutex::default(),
            disk_fault_count: AtomicU64::new(0),
            corruption_end_count: AtomicU64::new(0),
            operator: Mutex::default(),
            inspection_probability: draw_item(&[0.05, 0.05, 0.2, 1.0]),
            machines: Mutex::default(),
            layouts: Mutex::default(),
            settings: draw_settings().into(),
        };
        world.links.lock().wan_delay_ms = draw_item(&[2, 15, 40]);
        let create_site = |(index, &node_count)| {
            let name = create_site_name(index);
            let nodes = (0..node_count).map(|_| world.add_machine(&name).create_entry()).collect();
            Site::new(name, nodes, partition_count)
        };
        let layout = Layout::new(node_counts.iter().enumerate().map(create_site).collect());
        let layout = layout.expect("the initial layout is valid");
        tracing::info!(?node_counts, settings = ?world.settings.lock());
        world.machines.lock().values().for_each(|machine| machine.install_node(&layout));
        world.record_layout(Arc::new(layout));
        Arc::new(world)
    }

    /// Adds a machine that is switched off.
    pub(crate) fn add_machine(&self, site: &Name) -> Arc<Machine> {
        let mut machines = self.machines.lock();
        let number = 1 + machines.values().filter(|machine| machine.site == *site).count();
        let machine = Arc::new(Machine {
            name: format!("{site}{number}").into(),
            site: site.clone(),
            disk: MemoryDisk::new(draw_number()),
            volumes: Mutex::default(),
            clock_offset_us: Arc::default(),
            layout_file: Arc::default(),
            is_layout_file_read_only: Arc::default(),
            has_damaged_spare: AtomicBool::default(),
            power: Mutex::default(),
        });
        machines.insert(machine.name.clone(), machine.clone());
        machine
    }

    /// Changes the settings of the nodes that start from now on.
    pub fn update_settings(&self, update: impl FnOnce(&mut Settings)) {
        update(&mut self.settings.lock());
    }

    /// Sets the least delay of a message between two sites.
    pub fn set_wan_delay_ms(&self, delay_ms: usize) {
        self.links.lock().wan_delay_ms = delay_ms;
    }

    /// Like `set_wan_delay_ms` without jitter, so that a duration counts round trips.
    pub fn fix_wan_delay_ms(&self, delay_ms: usize) {
        self.set_wan_delay_ms(delay_ms);
        self.links.lock().is_wan_delay_fixed = true;
    }

    pub fn get_machine(&self, name: &str) -> Arc<Machine> {
        self.machines.lock()[name].clone()
    }

    /// Returns the latest layout that any node has adopted.
    pub fn get_layout(&self) -> Arc<Layout> {
        self.layouts.lock().values().next_back().expect("there is an initial layout").clone()
    }

    /// Returns whether `site` is active in every known layout from `epoch` on.
    pub(crate) fn is_active_since(&self, site: &str, epoch: u64) -> bool {
        self.layouts.lock().range(epoch..).all(|(_, layout)| {
            layout.find_site(site).is_some_and(|site| site.state == SiteState::Active)
        })
    }

    /// Returns the machines of `site` in the latest layout, except those removed as dead.
    pub fn list_site_machines(&self, site: &str) -> Vec<Arc<Machine>> {
        let layout = self.get_layout();
        let nodes = layout.find_site(site).into_iter().flat_map(|site| &site.nodes);
        let nodes = nodes.filter(|node| node.state != NodeState::Dead);
        nodes.map(|node| self.get_machine(&node.name)).collect()
    }

    pub(crate) fn list_sites(&self, is_selected: impl Fn(SiteState) -> bool) -> Vec<Name> {
        let layout = self.get_layout();
        let sites = layout.sites.iter().filter(|site| is_selected(site.state));
        sites.map(|site| site.name.clone()).collect()
    }

    /// Returns the machines of the sites whose state `is_selected` accepts.
    pub(crate) fn list_machines(
        &self,
        is_selected: impl Fn(SiteState) -> bool,
    ) -> Vec<Arc<Machine>> {
        self.list_sites(is_selected).iter().flat_map(|site| self.list_site_machines(site)).collect()
    }

    pub(crate) fn list_all_machines(&self) -> Vec<Arc<Machine>> {
        self.machines.lock().values().cloned().collect()
    }

    pub(crate) fn record_layout(&self, layout: Arc<Layout>) {
        let mut layouts = self.layouts.lock();
        let known = layouts.entry(layout.epoch).or_insert_with(|| {
            tracing::info!("epoch {}: {}", layout.epoch, describe_layout(&layout));
            layout.clone()
        });
        if *known != layout {
            report_violation(Checker::Agreement, format!("epoch={} has two layouts", layout.epoch));
        }
    }

    /// Starts the nodes that are due, and switches off those that have left the layout.
    pub(crate) fn supervise_machines(self: &Arc<Self>) {
        let latest = self.get_layout();
        for machine in self.list_all_machines() {
            machine.reap_process();
            let start_time = machine.power.lock().start_time;
            let is_removed = latest.find_node(&machine.name).is_none();
            // The operator stops a removed node some time later.
            if start_time.is_some() && is_removed && draw_bool(0.03) {
                machine.switch_off();
            } else if let Some((_, node)) = machine.get_process() {
                self.record_layout(node.get_layout());
                machine.reload_if_disk_failed();
            } else if start_time.is_some_and(|time| time <= Instant::now()) {
                self.start_node(&machine);
            }
        }
    }

    fn start_node(self: &Arc<Self>, machine: &Machine) {
        let Some(initial_layout) = machine.layout_file.lock().clone() else { return };
        let name = machine.name.clone();
        let process = Process::new(&name, machine.disk.clone(), machine.clock_offset_us.clone());
        let host = Arc::new(SimulatedHost(process.clone()));
        let (world, settings) = (Arc::downgrade(self), self.settings.lock().clone());
        let network =
            Arc::new(SimulatedNetwork { world, name: name.clone(), process: process.clone() });
        let (file, writer) = (machine.layout_file.clone(), process.clone());
        let is_read_only = machine.is_layout_file_read_only.clone();
        let write_layout = move |layout: &Layout| {
            if !writer.is_alive() || is_read_only.load(Ordering::Relaxed) {
                return Err("simulated failure".into());
            }
            *file.lock() = Some(layout.clone());
            Ok(())
        };
        let options = NodeOptions {
            name,
            initial_layout,
            write_layout: Arc::new(write_layout),
            secret: [0; 32],
            settings,
            content_directories: machine.list_content_directories(),
        };
        tracing::info!("{} starts", machine.name);
        match Node::start(options, host, machine.disk.mount(), network) {
            Ok(node) => machine.power.lock().process = Some((process, node)),
            Err(error) => {
                tracing::info!("{} did not start: {error}", machine.name);
                machine.disk.close_handles();
            }
        }
    }

    /// Waits until `find_obstacle` returns `None`, and reports the obstacle if that takes too long.
    pub async fn wait_until_clear(&self, mut find_obstacle: impl FnMut() -> Option<String>) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while let Some(obstacle) = find_obstacle() {
            if Instant::now() > deadline {
                report_violation(Checker::Convergence, obstacle);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every node of the latest layout is ready, and has no pending replication or erasure.
    pub async fn wait_until_settled(&self) {
        self.wait_until_clear(|| self.find_unsettled_part()).await;
    }

    pub(crate) fn find_unsettled_part(&self) -> Option<String> {
        let layout = self.get_layout();
        let is_changing = |site: &Site| {
            matches!(site.state, SiteState::Joining | SiteState::Leaving)
                || site.next_replicas.is_some()
                || site.nodes.iter().any(|node| node.state != NodeState::Active)
                || site.replicas.iter().zip(site.plan_replicas()).any(|(current, planned)| {
                    BTreeSet::from_iter(current) != BTreeSet::from_iter(&planned)
                })
        };
        if layout.sites.iter().any(is_changing) {
            return Some(format!("the layout is still changing: {}", describe_layout(&layout)));
        }
        let sites = self.list_sites(|state| state == SiteState::Active);
        let machines = sites.iter().flat_map(|site| self.list_site_machines(site));
        let mut statuses = machines.filter_map(|machine| machine.get_status());
        sites.iter().find_map(|site| self.find_unsettled_node(site)).or_else(|| {
            let status = statuses.find(|status| status.erased_count < status.purged_count)?;
            Some(format!("node={} has erased_count={}", status.name, status.erased_count))
        })
    }

    pub(crate) fn find_unsettled_node(&self, site: &str) -> Option<String> {
        let epoch = self.get_layout().epoch;
        self.list_site_machines(site).iter().find_map(|machine| match machine.get_status() {
            None => Some(format!("node={} is down", machine.name)),
            Some(status)
                if status.is_ready()
                    && status.pending_replication == 0
                    && status.epoch == epoch =>
            {
                None
            }
            Some(StatusReply {
                name,
                state,
                pending_replication,
                missing_count,
                damaged_count,
                epoch,
                ..
            }) => Some(format!(
                "node={name} has state={state:?} pending={pending_replication} \
                     missing={missing_count} damaged={damaged_count} epoch={epoch}"
            )),
        })
    }
}

pub(crate) fn create_site_name(index: usize) -> Name {
    char::from(b'a' + index as u8).to_string().into()
}

fn describe_layout(layout: &Layout) -> String {
    let describe_site = |site: &Site| {
        let nodes: Vec<_> = site.nodes.iter().map(|node| (&node.name, node.state)).collect();
        format!("{:?} {nodes:?} {:?} next={:?}", site.state, site.replicas, site.next_replicas)
    };
    layout.sites.iter().map(describe_site).collect::<Vec<_>>().join("; ")
}
