//! Two lines, or two gateways of one line, on one device.
//!
//! Each line has a holder of its own, and neither one's fence stops the other. Even a line that only
//! reads would feed the watchdog that guards the other's outputs.

mod claims;

use std::net::IpAddr;

pub use self::claims::Claim;
use crate::modbus::{Device, Place};
use crate::{GatewayId, Line};

/// Why two lines cannot run side by side.
#[derive(Debug, thiserror::Error)]
#[error("{ours} and {theirs} are both {}", self.clash())]
pub struct SharedDevice {
    ours: String,
    theirs: String,
    address: Place,
    unit_id: u8,
}

impl SharedDevice {
    fn clash(&self) -> String {
        let Self { address, unit_id, .. } = self;
        match address {
            Place::Tcp(_) => format!(
                "unit {unit_id} at {address}, so two holders would drive it; give one its own \
                 `address`, `port` or `unit_id`, or, if their gateways reach different devices \
                 there, give each another `network`, such as the name of its line"
            ),
            Place::Serial(_) => format!(
                "on {address}, and a serial bus takes one master; give each line a port of its own"
            ),
        }
    }
}

/// A device, and the host from which it is reached.
#[derive(Clone, Copy)]
struct Reached<'a> {
    device: &'a Device,
    from: IpAddr,
}

impl Line {
    /// Checks that `other` has none of the devices behind one of our gateways, unless both only read it.
    pub fn check_devices_apart(
        &self,
        gateway: GatewayId,
        other: &Self,
    ) -> Result<(), SharedDevice> {
        let ours = Vec::from_iter(self.reached_from(gateway));
        check_apart((&self.name, &ours), (&other.name, &Vec::from_iter(other.reached())))
    }

    /// A device of another of our gateways that may be this one.
    pub fn device_shared_with(&self, gateway: GatewayId, device: &Device) -> Option<&Device> {
        let ours = Reached { device, from: self.gateways[gateway.index()].lease.first().ip() };
        let others = self.roster().gateway_ids().filter(|&other| other != gateway);
        let mut theirs = others.flat_map(|other| self.reached_from(other));
        theirs.find(|&theirs| ours.clashes_with(theirs)).map(|theirs| theirs.device)
    }

    /// A device of our gateway's that a gateway of `other` has too, unless both only read it.
    pub(crate) fn device_also_behind(
        &self,
        ours: GatewayId,
        other: &Self,
        theirs: GatewayId,
    ) -> Option<&Device> {
        let is_shared =
            |ours: &Reached<'_>| other.reached_from(theirs).any(|it| ours.clashes_with(it));
        self.reached_from(ours).find(is_shared).map(|it| it.device)
    }

    fn reached(&self) -> impl Iterator<Item = Reached<'_>> {
        self.roster().gateway_ids().flat_map(|it| self.reached_from(it))
    }

    fn reached_from(&self, gateway: GatewayId) -> impl Iterator<Item = Reached<'_>> {
        let gateway = &self.gateways[gateway.index()];
        gateway.devices.iter().map(|device| Reached { device, from: gateway.lease.first().ip() })
    }
}

/// Each is a line's name, and some of its devices.
fn check_apart(
    (our_line, ours): (&str, &[Reached<'_>]),
    (their_line, theirs): (&str, &[Reached<'_>]),
) -> Result<(), SharedDevice> {
    let clash = theirs.iter().find_map(|&theirs| {
        let ours = ours.iter().find(|ours| ours.clashes_with(theirs))?;
        Some((ours.device, theirs.device))
    });
    let Some((ours, theirs)) = clash else { return Ok(()) };
    Err(SharedDevice {
        ours: format!("{} of {our_line}", ours.name),
        theirs: format!("{} of {their_line}", theirs.name),
        address: ours.address.clone(),
        unit_id: ours.unit_id,
    })
}

impl Reached<'_> {
    fn clashes_with(self, other: Self) -> bool {
        let (ours, theirs) = (self.device, other.device);
        let is_contested =
            ours.may_be_unit_of(theirs) && (ours.is_written() || theirs.is_written());
        ours.places().any(|one| theirs.places().any(|other| one == other))
            && (is_contested || ours.manners.bus.is_some())
            && !self.is_on_another_network_than(other)
    }

    /// One host reaches one device at an address, whatever the files say.
    fn is_on_another_network_than(self, other: Self) -> bool {
        let networks = self.device.network.as_ref().zip(other.device.network.as_ref());
        let is_on_own_host = self.device.address.is_local() && !self.from.is_loopback();
        self.from != other.from
            && (is_on_own_host || networks.is_some_and(|(ours, theirs)| ours != theirs))
    }
}
