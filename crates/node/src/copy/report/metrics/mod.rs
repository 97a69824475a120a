//! A copy's metrics. Only the point thread touches them, apart from the traffic's atomic counters.

mod gateways;
mod outages;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};

use baton_api::{AdapterKind, Link, State, Status};
use baton_files::tls;
use baton_lease::Cause;
use baton_model::{GatewayId, LocalTime, Now, PointId};
use baton_points::{Error, Written};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use strum::{VariantArray, VariantNames};

use self::gateways::Gateways;
use crate::copy::point_thread::PointThread;
use crate::node::Node;
use crate::transport::TrafficMetrics;

/// The causes of an election that alerts watch, which are counted from zero.
const TAKEOVERS: [Cause; 2] = [Cause::HolderFailed, Cause::GatewaysLost];

type Seconds = Gauge<f64, AtomicU64>;
type By<M> = Family<[(&'static str, String); 1], M>;

/// Why a client was turned away.
#[derive(Clone, Copy, Debug, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum TurnedAway {
    /// It showed no good token.
    Unauthenticated,
    /// Its role does not allow what it asked.
    Forbidden,
    /// It asked more often than its token may.
    Rate,
    /// There were too many connections.
    Connections,
    /// It spoke plain text where TLS is required.
    NoTls,
    /// Its request had waited too long to be read.
    Stale,
    /// More changes came than the copy can take.
    Overload,
}

#[derive(strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
enum WriteOutcome {
    Saved,
    Unsaved,
    InDoubt,
    Refused,
}

pub struct Metrics {
    registry: Registry,
    pub gateways: Gateways,
    pub leases_lost: Counter,
    pub conflicts: Counter,
    pub misfits: Counter,
    pub changes_lost: Counter,
    pub gathered_writes: Counter,
    cycles: Counter,
    cycle_margin: Histogram,
    refusals: Vec<Counter>,
    elections: By<Counter>,
    writes: Vec<Counter>,
    write_seconds: Histogram,
    state: By<Gauge>,
    epoch: Gauge,
    holder: Gauge,
    lease_left: Seconds,
    waits: Gauge,
    heard: By<Gauge>,
    driven: By<Gauge>,
    outages: By<Counter>,
    recent_blackout: By<Gauge>,
    returns: BTreeMap<GatewayId, outages::Return>,
    /// For each section, when it was last seen to be driven, and how old its last command was then.
    commanded_at: BTreeMap<GatewayId, (LocalTime, Duration)>,
    silent_links: By<Gauge>,
    adapter_down: By<Gauge>,
    adapter_troubled: By<Gauge>,
    adapter_starts: By<Counter>,
    key_edition: Gauge,
    sensor_lag: By<Seconds>,
    log_leader: Gauge,
    log_view: Gauge,
    out_of_sync: By<Gauge>,
    log_position: Gauge,
    pending: Gauge,
    unsaved: Gauge,
    overrides: Gauge,
    disk_failing: Gauge,
}

impl Metrics {
    pub fn new(node: &Node, traffic: &TrafficMetrics) -> Self {
        let mut registry = Registry::with_prefix("baton");
        let gateways = Gateways::new(node.line.clone());
        registry.register_collector(Box::new(gateways.clone()));
        let r = &mut registry;
        traffic.register(r);
        watch_certificate(r, node);
        let (write_seconds, cycle_margin) = histograms(r);
        let elections: By<Counter> = add(r, "elections", "Epochs that this copy has won");
        for cause in TAKEOVERS {
            elections.get_or_create_owned(&[("cause", <&str>::from(cause).into())]);
        }
        Self {
            gateways,
            leases_lost: add(r, "leases_lost", "Times that this copy has stopped holding the line"),
            conflicts: add(r, "conflicts", "Points written both to a survivor and to a majority"),
            misfits: add(r, "misfit_messages", "Authentic messages that did not fit this line"),
            changes_lost: add(r, "change_records_lost", "Changes that could not be recorded"),
            gathered_writes: add(r, "gathered_writes", "Writes that have waited for others"),
            cycles: add(r, "cycles", "Scans for which this copy has run the control blocks"),
            cycle_margin,
            refusals: counters::<TurnedAway>(r, "refused_clients", "Clients turned away", "why"),
            elections,
            writes: counters::<WriteOutcome>(r, "writes", "Writes that were answered", "outcome"),
            write_seconds,
            state: add(r, "state", "1 for the state that this copy is in"),
            epoch: add(r, "epoch", "The newest epoch that this copy knows"),
            holder: add(r, "holder", "1 while this copy holds the line"),
            lease_left: add(r, "lease_margin_seconds", "What is left of this copy's lease"),
            waits: add(r, "waits", "How many things this copy's status says it waits for"),
            heard: add(r, "node_heard", "1 while this copy hears the node"),
            driven: add(r, "gateway_driven", "1 while the gateway takes the holder's commands"),
            outages: add(r, "outages", "Gaps of over 2 s in commands that this copy has ended"),
            recent_blackout: add(
                r,
                "recent_blackout",
                "1 for five minutes after a gap in which the gateways restarted",
            ),
            returns: BTreeMap::new(),
            commanded_at: BTreeMap::new(),
            silent_links: add(
                r,
                "network_silent_links",
                "Links on which only the other network is heard",
            ),
            adapter_down: add(
                r,
                "adapter_down",
                "1 while an adapter that the line has is not open",
            ),
            adapter_troubled: add(
                r,
                "adapter_troubled",
                "1 while an adapter says that it cannot do its work",
            ),
            adapter_starts: add(r, "adapter_starts", "Times that an adapter has started"),
            key_edition: add(r, "key_edition", "The edition of keys with which this copy signs"),
            sensor_lag: add(r, "sensor_lag_seconds", "The age of a gateway's readings here"),
            log_leader: add(r, "log_leader", "1 while this copy orders the line's writes"),
            log_view: add(r, "log_view", "The last view of the log that this copy joined"),
            out_of_sync: add(r, "out_of_sync", "1 while the log goes on without that copy"),
            log_position: add(r, "log_position", "Entries that this copy knows to be committed"),
            pending: add(r, "pending_writes", "Writes held here and not known to be saved"),
            unsaved: add(r, "unsaved_points", "Points written to this copy as a survivor"),
            overrides: add(r, "overrides", "Points with a listed override"),
            disk_failing: add(r, "disk_failing", "1 while the point log takes no writes"),
            registry,
        }
    }

    pub fn count_cycle(&self, lease_left: Option<Duration>) {
        self.cycles.inc();
        lease_left.inspect(|left| self.cycle_margin.observe(left.as_secs_f64()));
    }

    pub fn count_election(&self, cause: Cause) {
        self.elections.get_or_create(&[("cause", <&str>::from(cause).into())]).inc();
    }

    pub fn count_refusal(&self, why: TurnedAway) {
        self.refusals[why as usize].inc();
    }

    pub fn count_write(&self, result: &Result<Written, Error>, took: Duration) {
        let outcome = match result {
            Ok(Written { saved: true, .. }) => WriteOutcome::Saved,
            Ok(Written { saved: false, .. }) => WriteOutcome::Unsaved,
            Err(Error::NoMajority) => WriteOutcome::InDoubt,
            Err(_) => WriteOutcome::Refused,
        };
        self.writes[outcome as usize].inc();
        self.write_seconds.observe(took.as_secs_f64());
    }

    /// The text of a scrape.
    pub fn encode(&self, thread: &PointThread, now: Now) -> String {
        self.show_status(&thread.status(now));
        self.show_points(thread, now);
        self.lease_left.set(thread.lease_left(now).as_secs_f64());
        let mut text = String::new();
        prometheus_client::encoding::prometheus_text::encode(&mut text, &self.registry)
            .expect("a string takes any text");
        text
    }

    fn show_status(&self, status: &Status) {
        let set = |gauges: &By<Gauge>, label, value: &str, is_so: bool| {
            gauges.get_or_create(&[(label, value.into())]).set(is_so.into());
        };
        for &state in State::VARIANTS {
            set(&self.state, "state", state.into(), state == status.state);
        }
        for node in status.peers.iter().chain(&status.gateways) {
            set(&self.heard, "node", &node.name, node.link == Link::Up);
        }
        for gateway in &status.gateways {
            set(&self.driven, "gateway", &gateway.name, status.driven.contains(&gateway.name));
            self.outages.get_or_create_owned(&[("gateway", gateway.name.clone())]);
        }
        // Every line has a first network.
        set(&self.silent_links, "network", "1", false);
        for network in &status.networks {
            let labels = [("network", network.network.to_string())];
            self.silent_links.get_or_create(&labels).set(network.silent.len() as i64);
        }
        for kind in AdapterKind::VARIANTS {
            let (adapter, name) =
                (status.adapters.iter().find(|adapter| adapter.kind == *kind), kind.to_string());
            set(&self.adapter_down, "adapter", &name, adapter.is_some_and(|adapter| !adapter.up));
            set(
                &self.adapter_troubled,
                "adapter",
                &name,
                adapter.is_some_and(|adapter| adapter.trouble.is_some()),
            );
            let starts = self.adapter_starts.get_or_create(&[("adapter", name)]);
            starts.inc_by(adapter.map_or(0, |adapter| adapter.starts) - starts.get());
        }
        self.epoch.set(status.epoch as i64);
        self.holder.set((status.holder.as_ref() == Some(&status.copy)).into());
        self.waits.set(status.waiting.len() as i64);
        self.key_edition.set(status.keys.used.into());
    }

    fn show_points(&self, thread: &PointThread, now: Now) {
        let points = thread.replica.status(now);
        self.log_leader.set((points.leader == Some(thread.me)).into());
        self.log_view.set(points.view.0 as i64);
        for copy in thread.line.roster().copy_ids() {
            let label = [("node", thread.line.name_of(copy).to_owned())];
            self.out_of_sync.get_or_create(&label).set(points.out_of_sync.contains(copy).into());
        }
        self.log_position.set(points.position as i64);
        self.pending.set(points.pending as i64);
        self.unsaved.set(points.unsaved as i64);
        self.overrides.set(points.overrides as i64);
        self.disk_failing.set(points.disk_error.is_some().into());
        self.sensor_lag.clear();
        for id in thread.line.roster().gateway_ids() {
            let is_recent =
                thread.blackout_of(id, now.local).is_some_and(|it| it.ago.as_secs() < 300);
            let labels = [("gateway", thread.line.name_of(id).to_owned())];
            self.recent_blackout.get_or_create(&labels).set(is_recent.into());
        }
        for gateway in thread.line.each_gateway() {
            let ends = [gateway.sensors.clone().next(), gateway.sensors.clone().next_back()];
            let ends: Vec<_> = ends.into_iter().flatten().map(PointId).collect();
            let readings = thread.replica.read(now, &ends).unwrap_or_default();
            if let Some(age) = readings.iter().filter_map(|reading| reading.age).max() {
                let labels = [("gateway", gateway.name.clone())];
                self.sensor_lag.get_or_create(&labels).set(age.as_secs_f64());
            }
        }
    }
}

fn histograms(r: &mut Registry) -> (Histogram, Histogram) {
    let write_seconds = Histogram::new(exponential_buckets(0.00025, 2.0, 14));
    r.register("write_seconds", "From a write's arrival to its answer", write_seconds.clone());
    let cycle_margin = Histogram::new([0.1, 0.2, 0.4, 0.6, 0.8, 1.0, 1.2]);
    let help = "What was left of this copy's lease at each cycle";
    r.register("cycle_lease_margin_seconds", help, cycle_margin.clone());
    (write_seconds, cycle_margin)
}

fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// One for each variant, from the start, since Prometheus cannot see a series rise from nothing.
fn counters<E: VariantNames>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    label: &'static str,
) -> Vec<Counter> {
    let family: By<Counter> = add(registry, name, help);
    E::VARIANTS.iter().map(|&value| family.get_or_create_owned(&[(label, value.into())])).collect()
}

/// Keeps a gauge at the time when the copy's certificate expires, which without one is never.
fn watch_certificate(registry: &mut Registry, node: &Node) {
    let help = "When this copy's certificate expires, in Unix time";
    let gauge: Seconds = add(registry, "certificate_expiry_seconds", help);
    gauge.set(f64::INFINITY);
    let path = node.dir.certificate();
    _ = node.housekeeping.watch(vec![path.clone()], move || {
        let expiry = tls::expiry(&baton_model::read_text(&path)?)?.duration_since(UNIX_EPOCH)?;
        Ok(gauge.set(expiry.as_secs_f64()))
    });
}
