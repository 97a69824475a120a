//! What has passed through one plane's socket.

use std::array;

use baton_model::Network;
use baton_wire::{Dropped, Plane};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use strum::{EnumCount, VariantArray};

/// Drops are summed up over this many rounds of housekeeping. A flood must not become a flood of lines.
const REPORT_EVERY: u64 = 10;

type Counters = Family<Vec<(&'static str, &'static str)>, Counter>;

/// The counters of both planes.
#[derive(Default)]
pub struct TrafficMetrics {
    datagrams: Counters,
    bytes: Counters,
    unsent: Counters,
    oversized: Counters,
    dropped: Counters,
    by_network: Counters,
}

impl TrafficMetrics {
    pub fn register(&self, registry: &mut Registry) {
        let mut add = |name, help, family: &Counters| registry.register(name, help, family.clone());
        add("datagrams", "Datagrams sent and received", &self.datagrams);
        add("datagram_bytes", "Bytes of UDP payload sent and received", &self.bytes);
        add("unsent_datagrams", "Datagrams that the kernel refused to send", &self.unsent);
        add("oversized_messages", "Messages that were too large to send", &self.oversized);
        add("dropped_datagrams", "Datagrams that were received and dropped", &self.dropped);
        add("network_datagrams", "Datagrams that each network has brought", &self.by_network);
    }

    /// Looks up one plane's counters once, because a look-up takes a lock.
    pub fn of(&self, plane: Plane) -> Traffic {
        let plane = match plane {
            Plane::Lease => "lease",
            Plane::Points => "points",
        };
        let counter = |family: &Counters, labels: &[_]| {
            family.get_or_create_owned(&[&[("plane", plane)], labels].concat())
        };
        Traffic {
            plane,
            sent: counter(&self.datagrams, &[("direction", "sent")]),
            sent_bytes: counter(&self.bytes, &[("direction", "sent")]),
            unsent: counter(&self.unsent, &[]),
            oversized: counter(&self.oversized, &[]),
            received: counter(&self.datagrams, &[("direction", "received")]),
            received_bytes: counter(&self.bytes, &[("direction", "received")]),
            by_network: ["1", "2"].map(|number| counter(&self.by_network, &[("network", number)])),
            dropped: array::from_fn(|i| {
                counter(&self.dropped, &[("why", Dropped::VARIANTS[i].into())])
            }),
        }
    }
}

/// Counters that one thread raises and others read, without a lock.
pub struct Traffic {
    plane: &'static str,
    sent: Counter,
    sent_bytes: Counter,
    unsent: Counter,
    oversized: Counter,
    received: Counter,
    received_bytes: Counter,
    by_network: [Counter; 2],
    dropped: [Counter; Dropped::COUNT],
}

impl Traffic {
    pub fn count_sent(&self, bytes: usize) {
        self.sent.inc();
        self.sent_bytes.inc_by(bytes as u64);
    }

    pub fn count_unsent(&self) {
        self.unsent.inc();
    }

    pub fn count_oversized(&self) {
        self.oversized.inc();
    }

    pub fn count_received(&self, network: Network, bytes: usize) {
        self.by_network[network.index()].inc();
        self.received.inc();
        self.received_bytes.inc_by(bytes as u64);
    }

    pub fn count_dropped(&self, why: Dropped) {
        self.dropped[why as usize].inc();
    }

    /// By reason.
    pub fn dropped(&self) -> [u64; Dropped::COUNT] {
        self.dropped.each_ref().map(Counter::get)
    }

    /// A chore that sums up new drops in the diagnostics.
    pub fn drop_reporter(self) -> impl FnMut() {
        let (mut reported, mut oversized, mut rounds) = ([0; Dropped::COUNT], 0, 0);
        move || {
            rounds += 1;
            if rounds % REPORT_EVERY != 0 {
                return;
            }
            if let count @ 1.. = rise(&self.oversized, &mut oversized) {
                tracing::error!(plane = self.plane, count, "messages were too large to send");
            }
            for &why in Dropped::VARIANTS {
                let count = rise(&self.dropped[why as usize], &mut reported[why as usize]);
                // Another session's datagrams follow every restart, and are no cause for worry.
                if count > 0 && why == Dropped::OtherRelease {
                    tracing::error!(
                        plane = self.plane,
                        "this node and another share no protocol; see `baton upgrade status`"
                    );
                } else if count > 0 && why != Dropped::OtherSession {
                    let why: &str = why.into();
                    tracing::warn!(plane = self.plane, why, count, "dropped datagrams");
                }
            }
        }
    }
}

fn rise(counter: &Counter, reported: &mut u64) -> u64 {
    let total = counter.get();
    total - std::mem::replace(reported, total)
}
