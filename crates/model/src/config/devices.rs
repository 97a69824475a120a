//! Modbus devices, and the channel of each sensor and actuator.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use serde::Deserialize;

use super::error::{Checked, Mistake, require};
use super::file::{self, File, Name};
use super::names::{self, Pattern};
use super::scope;
use crate::modbus::{Channel, Device, Table};
use crate::{GatewayId, Line, PointId, PointKind, Timing};

const PORT: u16 = 502;
const UNIT_ID: u8 = 1;

pub fn resolve(file: &File, line: &mut Line) -> Checked<()> {
    let mut taken = Taken::default();
    for table in &file.modbus {
        let gateway = scope::gateway(line, &table.gateway)?;
        let device = taken.device(table, gateway, line)?;
        if let Some(other) = line.device_shared_with(gateway, &device) {
            let (one, other) = (&device.name, &other.name);
            let problem =
                format!("{other} and {one} may be one device, as units 0 and 255 stand for any");
            let remedy = "give each its true `unit_id`, or put both under one gateway";
            return Err(Mistake::at(&table.name, problem, remedy));
        }
        line.gateways[gateway.index()].devices.push(device);
    }
    for table in &file.modbus {
        taken.check_complete(&table.gateway, line)?;
    }
    Ok(())
}

/// Where the devices in the text of a line's file listen, at a fraction of the work of checking it.
pub fn device_addresses(text: &str) -> Vec<SocketAddr> {
    #[derive(Default, Deserialize)]
    struct Devices {
        modbus: Vec<Server>,
    }
    #[derive(Deserialize)]
    struct Server {
        address: IpAddr,
        port: Option<NonZeroU16>,
    }
    let Devices { modbus } = toml::from_str(text).unwrap_or_default();
    modbus.into_iter().map(|Server { address, port }| socket(address, port)).collect()
}

/// An IPv4 address can be written as an IPv6 one, and is still the same device.
fn socket(address: IpAddr, port: Option<NonZeroU16>) -> SocketAddr {
    SocketAddr::new(address.to_canonical(), port.map_or(PORT, u16::from))
}

/// What the devices so far have claimed.
#[derive(Default)]
struct Taken {
    names: BTreeSet<String>,
    sensors: BTreeSet<String>,
    actuators: BTreeSet<String>,
    /// A server that two gateways could write would be behind neither one's fence.
    servers: BTreeSet<(SocketAddr, u8)>,
}

impl Taken {
    fn device(&mut self, table: &file::Device, gateway: GatewayId, line: &Line) -> Checked<Device> {
        let (at, name) = (&table.name, names::plain(&table.name)?);
        require!(self.names.insert(name.into()), at, "two devices are `{name}`", "rename one");
        let address = socket(table.address, table.port);
        let unit_id = table.unit_id.unwrap_or(UNIT_ID);
        require!(
            self.servers.insert((address, unit_id)),
            at,
            "two devices are unit {unit_id} at {address}",
            "join their tables, under one gateway"
        );
        Ok(Device {
            name: name.into(),
            address,
            unit_id,
            network: table.network.clone(),
            timeout: timeout(table, &line.timing)?,
            heartbeat: table.heartbeat,
            inputs: self.inputs(table, gateway, line)?,
            outputs: self.outputs(table, gateway, line)?,
        })
    }

    fn inputs(
        &mut self,
        device: &file::Device,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Vec<(PointId, Channel)>> {
        let mut inputs = Vec::new();
        for table in &device.inputs {
            for (nth, tag) in Pattern::parse(&table.tag)?.names().enumerate() {
                let is_ours = |&id: &PointId| line.catalog.kind(id) == PointKind::Measured(gateway);
                let found = line.catalog.find(&tag).filter(is_ours);
                let id = claim(&mut self.sensors, "sensor", found, tag, device, table)?;
                inputs.push((id, channel(device, table, nth, line.catalog.span(id).into())?));
            }
        }
        inputs.sort_by_key(|(_, channel)| (channel.table, channel.address));
        Ok(inputs)
    }

    fn outputs(
        &mut self,
        device: &file::Device,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Vec<(usize, Channel)>> {
        let mut written = BTreeSet::from_iter(device.heartbeat.map(|at| (Table::Holding, at)));
        let mut outputs = Vec::new();
        for table in &device.outputs {
            let at = &table.tag;
            let is_writable = matches!(table.table, Table::Holding | Table::Coil);
            require!(is_writable, at, "that table cannot be written", "use `holding` or `coil`");
            for (nth, tag) in Pattern::parse(at)?.names().enumerate() {
                let found = line.actuators_of(gateway).iter().position(|ours| ours.name == tag);
                let position = claim(&mut self.actuators, "actuator", found, tag, device, table)?;
                let channel = channel(device, table, nth, [0.0, 100.0])?;
                for address in (0..channel.format.width()).map(|word| channel.address + word) {
                    require!(
                        written.insert((channel.table, address)),
                        at,
                        "address {address} would be written twice",
                        "give each output, and the heartbeat, addresses of its own"
                    );
                }
                outputs.push((position, channel));
            }
        }
        outputs.sort_by_key(|(_, channel)| (channel.table, channel.address));
        Ok(outputs)
    }

    /// A gateway is real or simulated, never both: a made-up reading must not move a real valve.
    fn check_complete(&self, at: &Name, line: &Line) -> Checked<()> {
        let gateway = scope::gateway(line, at)?;
        let sensors = line.gateways[gateway.index()].sensors.clone();
        let mut sensors = sensors.map(|id| line.catalog.point(PointId(id)).name);
        let mut actuators = line.actuators_of(gateway).iter().map(|actuator| &*actuator.name);
        let missing = (sensors.find(|&tag| !self.sensors.contains(tag)))
            .or_else(|| actuators.find(|&tag| !self.actuators.contains(tag)));
        missing.map_or(Ok(()), |tag| {
            let problem = format!("{tag} is behind {at}, but on none of its devices");
            Err(Mistake::at(at, problem, "give it a channel, or move its unit to another gateway"))
        })
    }
}

fn claim<T>(
    taken: &mut BTreeSet<String>,
    what: &str,
    found: Option<T>,
    tag: String,
    device: &file::Device,
    table: &file::Channel,
) -> Checked<T> {
    let problem = format!("there is no {what} `{tag}` behind {}", device.gateway);
    let remedy = "write the full tag, with its unit";
    let found = found.ok_or_else(|| Mistake::at(&table.tag, problem, remedy))?;
    require!(taken.insert(tag.clone()), &table.tag, "{tag} has two channels", "remove one");
    Ok(found)
}

/// The channel of the `nth` tag of a family. They follow one another without gaps.
fn channel(
    device: &file::Device,
    table: &file::Channel,
    nth: usize,
    span: [f64; 2],
) -> Checked<Channel> {
    let (at, has_bits) = (&table.tag, table.table.has_bits());
    require!(!has_bits || table.format.is_none(), at, "a bit has no format", "remove `format`");
    let format = table.format.unwrap_or_default();
    let first = usize::from(table.address) + nth * usize::from(format.width());
    let fits = first + usize::from(format.width()) <= 1 << 16;
    require!(fits, at, "`{at}` runs past address 65535", "count addresses from 0");

    let unscaled = if has_bits { [0.0, 1.0] } else { span };
    let raw = table.raw.map_or(unscaled, |ends| ends.0.map(|end| end.0));
    let (least, most) = if has_bits { (0.0, 1.0) } else { format.limits() };
    let [low, high] = raw;
    require!(
        low != high && raw.iter().all(|end| (least..=most).contains(end)),
        at,
        "the device cannot keep `{at}` as {low} to {high}",
        "give `raw` two different ends from {least} to {most}, or change `format`"
    );
    let (table, word_order) = (table.table, device.word_order);
    Ok(Channel { table, address: first as u16, format, word_order, raw, span })
}

/// A write leaves only if its whole timeout fits in the window, so a healthy window must have the
/// room. And a fence can wait for as long, which must not make the successor give up.
fn timeout(table: &file::Device, timing: &Timing) -> Checked<Duration> {
    let room = timing.usable_lease().saturating_sub(timing.renew + timing.retry + timing.cycle);
    let longest = room.min(timing.cycle * 4).min(timing.max_input_age);
    let usual = timing.cycle * 2;
    let timeout = table.timeout_ms.map_or(usual, |ms| Duration::from_millis(ms.get().into()));
    let (ms, most) = (timeout.as_millis(), longest.as_millis());
    require!(
        timeout <= longest,
        &table.name,
        "a write that takes {ms} ms could outlast its lease or hold up a takeover",
        "set timeout_ms to {most} at most, or lengthen the line's timing"
    );
    Ok(timeout)
}
