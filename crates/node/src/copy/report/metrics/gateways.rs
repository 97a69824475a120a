//! The gateways' telemetry, as this copy last heard it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use baton_lease::Rejection;
use baton_model::{GatewayId, Line, NodeId};
use baton_wire::Dropped;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use strum::VariantArray;

use crate::transport::{Buckets, Telemetry};

type Labels<'a> = [(&'a str, &'a str)];

#[derive(Clone)]
pub struct Gateways {
    line: crate::node::Live<Line>,
    heard: Arc<Mutex<BTreeMap<NodeId, Telemetry>>>,
}

impl Gateways {
    pub fn new(line: Arc<Line>) -> Self {
        Self { line: Arc::new(line.into()), heard: Arc::default() }
    }

    pub fn revise(&self, line: Arc<Line>, is_same: impl Fn(NodeId) -> bool) {
        self.line.store(line);
        self.heard().retain(|&node, _| is_same(node));
    }

    pub fn hear(&self, from: NodeId, telemetry: Telemetry) {
        self.heard().insert(from, telemetry);
    }

    pub fn telemetry_of(&self, node: NodeId) -> Option<Telemetry> {
        self.heard().get(&node).cloned()
    }

    /// In its present life, and since the last command in its log if it has no partner.
    pub fn time_without_commands(&self, gateway: GatewayId, cycle: Duration) -> Option<Duration> {
        let Buckets { counts, sum } = self.heard().get(&gateway.into())?.gaps;
        Some(sum.saturating_sub(cycle.saturating_mul(counts.iter().sum::<u64>() as u32)))
    }

    fn heard(&self) -> MutexGuard<'_, BTreeMap<NodeId, Telemetry>> {
        self.heard.lock().expect("a panic ends the process")
    }

    fn family(
        &self,
        encoder: &mut DescriptorEncoder<'_>,
        (name, kind, help): (&str, MetricType, &str),
        encode: impl Fn(&mut MetricEncoder<'_>, &str, &Telemetry) -> fmt::Result,
    ) -> fmt::Result {
        let mut family = encoder.encode_descriptor(name, help, None, kind)?;
        let heard = self.heard();
        heard.iter().try_for_each(|(&node, telemetry)| {
            encode(&mut family, self.line.load().name_of(node), telemetry)
        })
    }
}

impl Collector for Gateways {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        use MetricType::{Counter, Gauge, Histogram};
        let encoder = &mut encoder;
        let about = ("gateway_gap_seconds", Histogram, "From one accepted command to the next.");
        self.family(encoder, about, |family, gateway, telemetry| {
            spread(family, gateway, &telemetry.gaps)
        })?;
        let about = ("gateway_lateness_seconds", Histogram, "From a scan to its command.");
        self.family(encoder, about, |family, gateway, telemetry| {
            spread(family, gateway, &telemetry.lateness)
        })?;
        let about = ("gateway_approximate_starts", Counter, "Times that control lost its memory.");
        self.family(encoder, about, |family, gateway, telemetry| {
            count(family, &[("gateway", gateway)], telemetry.approximate_starts)
        })?;
        let about = ("gateway_safe_states", Counter, "Times that outputs fell to the safe state.");
        self.family(encoder, about, |family, gateway, telemetry| {
            count(family, &[("gateway", gateway)], telemetry.safe_states)
        })?;
        let about =
            ("gateway_faulty_devices", Gauge, "Devices that are silent, or refuse requests.");
        self.family(encoder, about, |family, gateway, telemetry| {
            gauge(family, gateway, telemetry.faulty_devices.len() as i64)
        })?;
        let about = ("gateway_simulated", Gauge, "Whether a gateway simulates its devices.");
        self.family(encoder, about, |family, gateway, telemetry| {
            gauge(family, gateway, telemetry.is_simulated.into())
        })?;
        let about = ("gateway_rejections", Counter, "Commands that were not obeyed.");
        self.family(encoder, about, |family, gateway, telemetry| {
            by_reason(family, gateway, Rejection::VARIANTS, &telemetry.rejections)
        })?;
        let about = ("gateway_dropped_datagrams", Counter, "Datagrams that a gateway dropped.");
        self.family(encoder, about, |family, gateway, telemetry| {
            by_reason(family, gateway, Dropped::VARIANTS, &telemetry.dropped)
        })
    }
}

impl fmt::Debug for Gateways {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Gateways").finish_non_exhaustive()
    }
}

fn count(family: &mut MetricEncoder<'_>, labels: &Labels<'_>, count: u64) -> fmt::Result {
    ConstCounter::new(count).encode(family.encode_family(&labels)?)
}

fn gauge(family: &mut MetricEncoder<'_>, gateway: &str, value: i64) -> fmt::Result {
    ConstGauge::new(value).encode(family.encode_family(&[("gateway", gateway)])?)
}

fn by_reason(
    family: &mut MetricEncoder<'_>,
    gateway: &str,
    reasons: &[impl Into<&'static str> + Copy],
    counts: &[u64],
) -> fmt::Result {
    let mut pairs = reasons.iter().zip(counts);
    pairs.try_for_each(|(&why, &number)| {
        count(family, &[("gateway", gateway), ("why", why.into())], number)
    })
}

fn spread(family: &mut MetricEncoder<'_>, gateway: &str, spread: &Buckets) -> fmt::Result {
    // The encoder adds them up, and they came from another process.
    let counts = spread.counts.map(|count| count.min(1 << 53));
    let bounds = Buckets::BOUNDS_MS.iter().map(|&ms| ms as f64 / 1000.0).chain([f64::MAX]);
    let buckets: Vec<_> = bounds.zip(counts).collect();
    let (sum, count) = (spread.sum.as_secs_f64(), counts.iter().sum());
    family
        .encode_family(&[("gateway", gateway)])?
        .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
}
