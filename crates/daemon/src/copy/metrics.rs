//! A copy's metrics. Only the point thread touches them, apart from the traffic's atomic counters.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use baton_points::{Error, Written};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::api::{Link, State, Status};
use crate::traffic::TrafficMetrics;

type By<M> = Family<[(&'static str, String); 1], M>;

/// Why a client was turned away.
#[derive(Clone, Copy)]
pub enum Turned {
    Unauthenticated,
    Forbidden,
    Rate,
    Connections,
    NoTls,
}

impl Turned {
    /// In the order of the variants.
    const NAMES: [&str; 5] = ["unauthenticated", "forbidden", "rate", "connections", "no_tls"];
}

pub struct Metrics {
    registry: Registry,
    pub cycles: Counter,
    pub leases_lost: Counter,
    pub conflicts: Counter,
    pub misfits: Counter,
    pub changes_lost: Counter,
    refusals: [Counter; Turned::NAMES.len()],
    elections: By<Counter>,
    writes: By<Counter>,
    write_seconds: Histogram,
    state: By<Gauge>,
    epoch: Gauge,
    holder: Gauge,
    lease_seconds: Gauge<f64, AtomicU64>,
    waits: Gauge,
    heard: By<Gauge>,
    driven: By<Gauge>,
}

impl Metrics {
    pub fn new(traffic: &TrafficMetrics) -> Self {
        let mut registry = Registry::with_prefix("baton");
        let r = &mut registry;
        traffic.register(r);
        let write_seconds = Histogram::new(exponential_buckets(0.00025, 2.0, 14));
        r.register("write_seconds", "From a write's arrival to its answer", write_seconds.clone());
        Self {
            cycles: add(r, "cycles", "Scans for which this copy has run the control blocks"),
            leases_lost: add(r, "leases_lost", "Times that this copy has stopped holding the line"),
            conflicts: add(r, "conflicts", "Points written both to a survivor and to a majority"),
            misfits: add(r, "misfit_messages", "Authentic messages that did not fit this line"),
            changes_lost: add(r, "change_records_lost", "Changes that could not be recorded"),
            refusals: counters(r, "refused_clients", "Clients turned away", "why", Turned::NAMES),
            elections: add(r, "elections", "Epochs that this copy has won"),
            writes: add(r, "writes", "Writes that this copy has answered"),
            write_seconds,
            state: add(r, "state", "1 for the state that this copy is in"),
            epoch: add(r, "epoch", "The newest epoch that this copy knows"),
            holder: add(r, "holder", "1 while this copy holds the line"),
            lease_seconds: add(r, "lease_margin_seconds", "What is left of this copy's lease"),
            waits: add(r, "waits", "How many things this copy's status says it waits for"),
            heard: add(r, "node_heard", "1 while this copy hears the node"),
            driven: add(r, "gateway_driven", "1 while the gateway takes the holder's commands"),
            registry,
        }
    }

    pub fn count_election(&self, cause: &str) {
        self.elections.get_or_create(&[("cause", cause.into())]).inc();
    }

    pub fn count_refusal(&self, why: Turned) {
        self.refusals[why as usize].inc();
    }

    pub fn count_write(&self, result: &Result<Written, Error>, took: Duration) {
        let outcome = match result {
            Ok(Written { saved: true, .. }) => "saved",
            Ok(Written { saved: false, .. }) => "unsaved",
            Err(Error::NoMajority) => "in_doubt",
            Err(_) => "refused",
        };
        self.writes.get_or_create(&[("outcome", outcome.into())]).inc();
        self.write_seconds.observe(took.as_secs_f64());
    }

    /// The text of a scrape.
    pub fn encode(&self, status: &Status, lease_left: Duration) -> String {
        let set = |gauges: &By<Gauge>, label, value: &str, is_so: bool| {
            gauges.get_or_create(&[(label, value.into())]).set(is_so.into());
        };
        for (state, name) in [
            (State::CatchingUp, "catching_up"),
            (State::Provisional, "provisional"),
            (State::Serving, "serving"),
            (State::Survivor, "survivor"),
        ] {
            set(&self.state, "state", name, state == status.state);
        }
        for node in status.peers.iter().chain(&status.gateways) {
            set(&self.heard, "node", &node.name, node.link == Link::Up);
        }
        for gateway in &status.gateways {
            set(&self.driven, "gateway", &gateway.name, status.driven.contains(&gateway.name));
        }
        self.epoch.set(status.epoch as i64);
        self.holder.set((status.holder.as_ref() == Some(&status.copy)).into());
        self.lease_seconds.set(lease_left.as_secs_f64());
        self.waits.set(status.waiting.len() as i64);

        let mut text = String::new();
        prometheus_client::encoding::prometheus_text::encode(&mut text, &self.registry)
            .expect("a string takes any text");
        text
    }
}

fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// Counters that exist from the start, since Prometheus cannot see a series rise from nothing.
fn counters<const N: usize>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    label: &'static str,
    values: [&str; N],
) -> [Counter; N] {
    let family: By<Counter> = add(registry, name, help);
    values.map(|value| family.get_or_create_owned(&[(label, value.into())]))
}
