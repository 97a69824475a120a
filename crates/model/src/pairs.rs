//! Gateways in pairs: two that reach the same devices, of which one writes at a time.
//!
//! A section is named by the gateway that its units and devices name. A partner has that name too.

use std::time::Duration;

use crate::devices::Admits;
use crate::{GatewayId, Line};

/// Two gateways that reach the same devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair {
    /// The one that names their section.
    pub first: GatewayId,
    /// Its partner.
    pub second: GatewayId,
    /// The longest that one write to any of their devices can take.
    pub write_timeout: Duration,
    /// Whether any of them takes only one connection, so that a spare cannot reach it beforehand.
    pub is_exclusive: bool,
}

impl Pair {
    /// Its two gateways.
    pub fn both(self) -> [GatewayId; 2] {
        [self.first, self.second]
    }

    /// Whether the gateway is one of them.
    pub fn has(self, gateway: GatewayId) -> bool {
        self.both().contains(&gateway)
    }

    /// Where one of them stands in [`Self::both`].
    pub fn place(self, gateway: GatewayId) -> usize {
        (gateway == self.second).into()
    }

    /// The partner of one of them.
    pub fn other(self, gateway: GatewayId) -> GatewayId {
        self.both()[1 - self.place(gateway)]
    }
}

impl Line {
    /// Its pairs.
    pub fn pairs(&self) -> impl Iterator<Item = Pair> {
        self.sections().filter_map(|first| {
            let second = self.partner(first)?;
            let devices = &self.gateways[first.index()].devices;
            let is_exclusive = devices.iter().any(|it| it.admits == Admits::OneConnection);
            Some(Pair { first, second, write_timeout: self.write_timeout(first), is_exclusive })
        })
    }

    /// Whose sensors, actuators, devices and blocks a gateway has: its own, unless it is a partner.
    pub fn section_of(&self, gateway: GatewayId) -> GatewayId {
        self.gateways.get(gateway.index()).and_then(|it| it.partner_of).unwrap_or(gateway)
    }

    /// Every section, in order.
    pub fn sections(&self) -> impl Iterator<Item = GatewayId> + Clone {
        self.roster().gateway_ids().filter(|&gateway| self.section_of(gateway) == gateway)
    }

    /// The other gateway of a pair, given either.
    pub fn partner(&self, gateway: GatewayId) -> Option<GatewayId> {
        let section = self.section_of(gateway);
        let mut others = self.roster().gateway_ids().filter(|&other| other != gateway);
        others.find(|&other| self.section_of(other) == section)
    }

    /// A gateway that both lines have, and that they pair differently. One that had not heard of such
    /// a change would write as if it were alone, so it is made only while the line is stopped.
    pub fn paired_anew_since(&self, earlier: &Self) -> Option<GatewayId> {
        let place = |line: &Self, gateway| (line.section_of(gateway), line.partner(gateway));
        let mut staying = self.roster().gateway_ids().filter(|&id| earlier.roster().has(id));
        staying.find(|&gateway| place(self, gateway) != place(earlier, gateway))
    }

    /// The longest that one write to any of a gateway's devices can take.
    pub fn write_timeout(&self, gateway: GatewayId) -> Duration {
        let devices = &self.gateways[self.section_of(gateway).index()].devices;
        devices.iter().map(|device| device.timeout).max().unwrap_or_default()
    }
}
