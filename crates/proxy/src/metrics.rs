//! The proxy's own Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub struct Metrics {
    pub forwarded_requests: Counter,
    pub authorizations: Counter,
    pub lookups: Counter,
    pub fetched_pages: Counter,
    pub fetched_bytes: Counter,
    pub served_bytes: Counter,
    pub erased_contents: Counter,
    pub sweep_time_s: Gauge,
}

impl Metrics {
    pub fn encode_text(&self) -> String {
        let mut registry = Registry::with_prefix("deltastore_proxy");
        for (name, help, counter) in [
            ("forwarded_requests", "Requests passed to the site", &self.forwarded_requests),
            ("authorizations", "Checks of a token at the site", &self.authorizations),
            ("lookups", "Versions looked up at the site", &self.lookups),
            ("fetched_pages", "Tree pages fetched from the site", &self.fetched_pages),
            ("fetched_bytes", "Size of the contents fetched from the site", &self.fetched_bytes),
            ("served_bytes", "Content bytes served through the cache", &self.served_bytes),
            ("erased_contents", "Contents that a sweep found refused", &self.erased_contents),
        ] {
            registry.register(name, help, counter.clone());
        }
        let help = "When the last complete sweep for purged contents began";
        registry.register("sweep_time_seconds", help, self.sweep_time_s.clone());
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a string cannot fail");
        text
    }
}
