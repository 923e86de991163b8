//! Prometheus metrics: the node's status, and the count and duration of requests.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::ErrorCode;
use deltastore_model::api::{DiskState, DiskStatus, Readiness, StatusReply};
use hyper::StatusCode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::handlers::administration::describe_node;
use crate::http::{HandlerResult, create_response};
use crate::routes::{Access, Handler, ROUTES};
use crate::service::{Call, Service};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

type Labels = Vec<(&'static str, String)>;

pub struct Metrics {
    durations: Family<Labels, Histogram>,
    /// The members of `durations` by route index, so that a request needs no lookup.
    route_durations: Vec<Histogram>,
    errors: Family<Labels, Counter>,
    /// Unlike a member of `errors`, it exists from the start, so an alert sees the first refusal.
    refused_saves: Counter,
    pub certificate_expiry_time_s: Gauge,
    pub data_directory: OnceLock<PathBuf>,
}

impl Metrics {
    pub fn new() -> Self {
        let durations = Family::<Labels, Histogram>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.000_5, 2.0, 16))
        });
        let get_histogram = |operation: &str| {
            durations.get_or_create(&vec![("operation", operation.to_owned())]).clone()
        };
        let route_durations = ROUTES.iter().map(|route| get_histogram(route.operation)).collect();
        Self {
            durations,
            route_durations,
            errors: Family::default(),
            refused_saves: Counter::default(),
            certificate_expiry_time_s: Gauge::default(),
            data_directory: OnceLock::new(),
        }
    }

    /// Counts one refused save if the cluster has caused any of the errors of one request.
    pub fn record_save_errors(&self, codes: impl IntoIterator<Item = ErrorCode>) {
        if codes.into_iter().any(|code| code.get_http_status() >= 500) {
            self.refused_saves.inc();
        }
    }

    pub fn record_request(&self, route_index: usize, error: Option<ErrorCode>, duration: Duration) {
        let Some(code) = error else {
            return self.route_durations[route_index].observe(duration.as_secs_f64());
        };
        if matches!(ROUTES[route_index].handler, Handler::Authenticated(Access::Save, _)) {
            self.record_save_errors([code]);
        }
        let code = serde_json::json!(code).as_str().unwrap_or_default().to_owned();
        let labels = vec![("operation", ROUTES[route_index].operation.to_owned()), ("code", code)];
        self.errors.get_or_create(&labels).inc();
    }
}

fn register_gauges(registry: &mut Registry, service: &Service, status: &StatusReply) {
    let scrub_time_s = status.last_scrub_time.map_or(0, |time| time.as_second() as u64);
    let admission = &service.admission;
    for (name, help, value) in [
        ("ready", "1 if the node is ready", u64::from(status.state == Readiness::Ready)),
        ("blocking_nodes", "Nodes that catch-up waits for", status.blocked_on.len() as u64),
        ("epoch", "The epoch of the layout", status.epoch),
        ("uptime_seconds", "Time since the start", status.uptime_ms / 1000),
        ("content_bytes", "Snapshots and deltas as stored", status.content_bytes),
        ("metadata_bytes", "The rest of the data directory", status.metadata_bytes),
        ("spare_bytes", "Spare copies, which give their space to saves", status.spare_bytes),
        ("logical_bytes", "The stored contents as full copies", status.logical_bytes),
        ("free_bytes", "Free space for contents", status.free_bytes),
        (
            "pending_replication",
            "Records and contents to fetch or send",
            status.pending_replication,
        ),
        ("disk_full", "1 if a large content does not fit", u64::from(status.is_disk_full)),
        ("unnumbered_changes", "Changes that have no number yet", status.unnumbered_count),
        (
            "numbering_stall_seconds",
            "The wait for the next number",
            status.numbering_stall_ms / 1000,
        ),
        ("damaged_contents", "Contents that await repair", status.damaged_count),
        (
            "deferred_rebuilds",
            "Contents that await their second rebuild",
            status.deferred_rebuild_count,
        ),
        ("lost_contents", "Contents of versions that no site has", status.lost_count),
        (
            "unerased_contents",
            "Purged contents yet to erase",
            status.purged_count.saturating_sub(status.erased_count),
        ),
        ("parity_bytes", "Parity for the other nodes of the site", status.parity_bytes),
        (
            "parity_lag_seconds",
            "Age of what that parity has yet to cover",
            status.parity_lag_ms.unwrap_or(0) / 1000,
        ),
        ("missing_contents", "Contents yet to fetch", status.missing_count),
        (
            "replication_lag_seconds",
            "Age of the oldest missing content",
            status.oldest_missing_age_ms / 1000,
        ),
        ("last_scrub_timestamp_seconds", "End of the last complete scrub, or 0", scrub_time_s),
        ("requests_in_progress", "Admitted requests", admission.get_request_count() as u64),
        (
            "request_memory_bytes",
            "Memory reserved by requests",
            admission.get_reserved_bytes() as u64,
        ),
        ("tree_cache_bytes", "Cached pages of trees", service.page_cache.get_used_bytes()),
        ("uploads", "Resumable uploads", service.uploads.get_count() as u64),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_disk_gauges(registry: &mut Registry, disks: &[DiskStatus]) {
    let mut register = |name: &str, help: &str, get_value: fn(&DiskStatus) -> u64| {
        let gauges = Family::<Labels, Gauge>::default();
        for disk in disks {
            // The encoder writes the value of a label as it is.
            let directory =
                disk.directory.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            gauges.get_or_create(&vec![("directory", directory)]).set(get_value(disk) as i64);
        }
        registry.register(name, help, gauges);
    };
    register("volume_failed", "1 if the disk has failed", |disk| {
        (disk.state == DiskState::Failed).into()
    });
    register("volume_full", "1 if a large content does not fit on the disk", |disk| {
        (disk.state == DiskState::Full).into()
    });
    register("volume_content_bytes", "Snapshots and deltas on the disk", |disk| disk.content_bytes);
    register("volume_free_bytes", "Free space of the disk", |disk| disk.free_bytes);
}

fn register_counters(registry: &mut Registry, status: &StatusReply) {
    for (name, help, value) in [
        ("wan_sent_bytes", "Bytes sent to other sites", status.wan_bytes_sent),
        ("damage_detections", "Contents that failed a check", status.damage_detection_count),
        ("fetched_contents", "Contents fetched by repair", status.fetched_count),
        ("fetched_bytes", "Bytes fetched by repair", status.fetched_bytes),
        ("parity_decoded_bytes", "Stored bytes rebuilt from parity", status.parity_decoded_bytes),
        ("handoff_contents", "Contents handed to their owners", status.handoff_count),
        ("rewritten_bytes", "Bytes rewritten in the background", status.rewritten_bytes),
        ("rebuilt_bytes", "Bytes rebuilt from snapshots and deltas", status.rebuilt_bytes),
        ("disk_read_bytes", "Bytes read from segments", status.disk_read_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

/// Converts OpenMetrics to Prometheus's text format, which `promtool` reads. There, the name of a
/// counter's family has the `_total` of its samples.
fn rename_counter_families(text: &str) -> String {
    let names =
        text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    names.fold(text.into(), |text, name| {
        text.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

pub async fn get_metrics(call: &mut Call) -> HandlerResult {
    call.principal.check_status()?;
    let (service, mut registry) = (&call.service, Registry::with_prefix("deltastore"));
    let status = describe_node(service);
    register_gauges(&mut registry, service, &status);
    register_disk_gauges(&mut registry, &status.disks);
    register_counters(&mut registry, &status);
    // A volume can grow while it is mounted, so each scrape reads its size.
    if let Some(Ok(size)) = service.metrics.data_directory.get().map(fs4::total_space) {
        let help = "Size of the volume of data_directory";
        registry.register("data_volume_size_bytes", help, ConstGauge::new(size as i64));
    }
    let Metrics { durations, errors, .. } = &service.metrics;
    let help = "Time until the headers of a successful reply";
    registry.register("request_duration_seconds", help, durations.clone());
    registry.register("request_errors", "Failed requests", errors.clone());
    let (expiry, help) =
        (&service.metrics.certificate_expiry_time_s, "Earliest certificate expiry");
    registry.register("certificate_expiry_timestamp_seconds", help, expiry.clone());
    let help = "Save requests that failed through no fault of the client";
    registry.register("refused_saves", help, service.metrics.refused_saves.clone());
    let help = "Pages of trees that were not cached";
    registry.register("built_tree_pages", help, service.page_cache.build_count.clone());
    let sites = Family::<Labels, Gauge>::default();
    for (site, is_reachable) in service.node.probe_sites().await {
        sites.get_or_create(&vec![("peer_site", site.to_string())]).set(is_reachable.into());
    }
    registry.register("site_reachable", "1 if a node of that site answers", sites);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String accepts text");
    Ok(create_response(StatusCode::OK, CONTENT_TYPE, Bytes::from(rename_counter_families(&text))))
}
