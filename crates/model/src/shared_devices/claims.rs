//! The devices that a revision takes, and those that it gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Reached, SharedDevice};
use crate::modbus::{Bus, Device, Manners, Place};
use crate::{GatewayId, Line};

/// All that decides whether a line's use of a device shuts another line out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The device's, in the line's file.
    pub name: String,
    from: IpAddr,
    #[serde(with = "TaggedPlace")]
    address: Place,
    second_address: Option<IpAddr>,
    unit_id: u8,
    network: Option<String>,
    bus: Option<Bus>,
    is_written: bool,
}

/// A deed's encoding cannot tell the two by their shapes.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Place")]
enum TaggedPlace {
    Tcp(SocketAddr),
    Serial(Arc<str>),
}

impl Claim {
    /// Checks that two lines could have these side by side.
    pub fn check_apart(ours: (&str, &[Self]), theirs: (&str, &[Self])) -> Result<(), SharedDevice> {
        let devices = [ours.1, theirs.1]
            .map(|all| Vec::from_iter(all.iter().map(|it| (it.device(), it.from))));
        let [one, other] = devices.each_ref().map(|all| {
            Vec::from_iter(all.iter().map(|(device, from)| Reached { device, from: *from }))
        });
        super::check_apart((ours.0, &one), (theirs.0, &other))
    }

    /// Where the device answers.
    pub fn places(&self) -> impl Iterator<Item = Place> + use<> {
        self.device().places()
    }

    fn of(Reached { device, from }: Reached<'_>) -> Self {
        Self {
            name: device.name.clone(),
            from,
            address: device.address.clone(),
            second_address: device.second_address,
            unit_id: device.unit_id,
            network: device.network.clone(),
            bus: device.manners.bus,
            is_written: device.is_written(),
        }
    }

    fn device(&self) -> Device {
        let plain = Device::new(&self.name, self.address.clone(), Duration::ZERO);
        Device {
            second_address: self.second_address,
            unit_id: self.unit_id,
            network: self.network.clone(),
            manners: Manners { bus: self.bus, ..plain.manners },
            heartbeat: self.is_written.then_some(0),
            ..plain
        }
    }

    /// Whether it shuts out all that the `other` does.
    fn covers(&self, other: &Self) -> bool {
        let place = |it: &Self| (it.from, it.address.clone(), it.second_address, it.unit_id);
        place(self) == place(other)
            && self.network == other.network
            && self.is_written >= other.is_written
    }
}

impl Line {
    /// One for each of its devices.
    pub fn claims(&self) -> Vec<Claim> {
        self.reached().map(Claim::of).collect()
    }

    /// Those that an `earlier` revision did not have.
    pub fn claims_beyond(&self, earlier: &Self) -> Vec<Claim> {
        let (mut ours, theirs) = (self.claims(), earlier.claims());
        ours.retain(|new| !theirs.iter().any(|it| it.covers(new)));
        ours
    }

    /// Whether another line has been given a device, since a gateway had it under that revision.
    pub fn has_ceded(&self, gateway: GatewayId, device: &Device, revision: u64) -> bool {
        let ours = Reached { device, from: self.gateways[gateway.index()].lease.first().ip() };
        let mut since = self.ceded.iter().filter(|it| it.1 > revision);
        since.any(|(it, _)| ours.clashes_with(Reached { device: &it.device(), from: it.from }))
    }

    /// The devices on which a `later` revision takes an output, a heartbeat or a bus from a section, by that section's name.
    pub fn given_up_in(&self, later: &Self) -> BTreeMap<String, Vec<Claim>> {
        let of = |section: GatewayId| {
            let name = self.name_of(section);
            let heir = later.sections().find(|&it| later.name_of(it) == name);
            let kept = heir.map_or(&[][..], |it| &later.gateways[it.index()].devices);
            let given_up = self.reached_from(section).filter(|it| !is_kept(it.device, kept));
            (name.to_owned(), Vec::from_iter(given_up.map(Claim::of)))
        };
        self.sections().map(of).filter(|it| !it.1.is_empty()).collect()
    }
}

fn is_kept(old: &Device, later: &[Device]) -> bool {
    let outputs = |device: &Device| {
        let channels = device.outputs.iter().map(|it| &it.1);
        BTreeSet::from_iter(channels.flat_map(|it| it.addresses().map(|at| (it.table, at))))
    };
    let same = Vec::from_iter(
        later.iter().filter(|it| it.address == old.address && it.may_be_unit_of(old)),
    );
    if same.is_empty() {
        return !old.is_written() && old.manners.bus.is_none();
    }
    outputs(old).is_subset(&same.into_iter().flat_map(outputs).collect())
}
