//! Devices, and the channel of each sensor and actuator.

use std::collections::BTreeSet;
use std::time::Duration;

use super::error::{Checked, Mistake, require};
use super::file::{File, Name};
use super::names::{self, Pattern};
use super::protocols::{self, Described, Place};
use super::{pairs, scope};
use crate::devices::{Channel, Device, Inputs, Route, Table};
use crate::{GatewayId, Line, PointId, PointKind, Timing};

pub fn resolve(file: &File, line: &mut Line) -> Checked<()> {
    let (described, mut taken) = (protocols::describe(file)?, Taken::default());
    for table in &described {
        let gateway = scope::gateway(line, table.gateway)?;
        let device = taken.device(table, gateway, line)?;
        line.gateways[gateway.index()].devices.push(device);
    }
    for table in &described {
        taken.check_complete(table.gateway, line)?;
        if table.is_simulated {
            check_simulated(table, line)?;
        }
    }
    Ok(())
}

/// A simulated device is a process, which runs all that lies behind its gateway.
fn check_simulated(table: &Described<'_>, line: &Line) -> Checked<()> {
    let (name, gateway) = (table.name, scope::gateway(line, table.gateway)?);
    require!(
        line.gateways[gateway.index()].devices.len() == 1,
        name,
        "{name} is simulated, and is not its gateway's only device",
        "join the devices' tables, or remove `simulate`"
    );
    require!(
        line.node_named(name.get_ref()).is_none(),
        name,
        "a node and a simulated device are both `{name}`",
        "rename one"
    );
    Ok(())
}

/// What the devices so far have claimed.
#[derive(Default)]
struct Taken {
    names: BTreeSet<String>,
    sensors: BTreeSet<PointId>,
    actuators: BTreeSet<(GatewayId, usize)>,
    routes: Vec<(Route, GatewayId)>,
}

impl Taken {
    fn device(
        &mut self,
        table: &Described<'_>,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Device> {
        let (at, name) = (table.name, names::plain(table.name)?);
        require!(self.names.insert(name.into()), at, "two devices are `{name}`", "rename one");
        self.route(table, gateway, line)?;
        if line.partner(gateway).is_some() {
            pairs::check_shared(table)?;
        } else {
            let is_single = table.second_address.is_none();
            require!(
                is_single,
                at,
                "{name} has two addresses",
                "remove the second, which is for a partner"
            );
        }
        Ok(Device {
            name: name.into(),
            route: table.route.clone(),
            second_address: table.second_address,
            timeout: timeout(table, &line.timing, line.partner(gateway).is_some())?,
            requests_at_once: table.requests_at_once.map_or(1, |count| count.get().into()),
            admits: table.admits,
            heartbeat: table.heartbeat,
            is_simulated: table.is_simulated,
            inputs: self.inputs(table, gateway, line)?,
            outputs: self.outputs(table, gateway, line)?,
        })
    }

    /// A device that two gateways could write would be behind neither one's fence, and a serial line has one master.
    fn route(&mut self, table: &Described<'_>, gateway: GatewayId, line: &Line) -> Checked<()> {
        let (at, route) = (table.name, &table.route);
        for (other, its_gateway) in &self.routes {
            if let (Route::ModbusRtu { port, .. }, Route::ModbusRtu { port: theirs, .. }) =
                (route, other)
            {
                if port.path != theirs.path || !line.share_a_host(gateway, *its_gateway) {
                    continue;
                }
                require!(
                    port == theirs && gateway == *its_gateway,
                    at,
                    "the port of {at} is used in two ways",
                    "give all the devices on one port the same gateway and the same `serial`"
                );
            }
            require!(
                route != other,
                at,
                "two devices are {route}",
                "join their tables, under one gateway"
            );
        }
        self.routes.push((route.clone(), gateway));
        Ok(())
    }

    fn inputs(
        &mut self,
        device: &Described<'_>,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Inputs> {
        let mut inputs = Vec::new();
        for table in &device.inputs {
            for (nth, tag) in Pattern::parse(table.tag)?.names().enumerate() {
                let is_ours = |&id: &PointId| line.catalog.kind(id) == PointKind::Measured(gateway);
                let found = line.catalog.find(&tag).filter(is_ours);
                let id = claim(&mut self.sensors, "sensor", found, tag, device, table)?;
                inputs.push((id, channel(table, nth, line.catalog.span(id).into())?));
            }
        }
        inputs.sort_by_key(|(_, channel)| (channel.table, channel.address));
        Ok(inputs.into_iter().collect())
    }

    fn outputs(
        &mut self,
        device: &Described<'_>,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Vec<(usize, Channel)>> {
        let mut written = BTreeSet::from_iter(device.heartbeat);
        let mut outputs = Vec::new();
        for table in &device.outputs {
            let at = table.tag;
            let is_writable = matches!(table.table, Table::Holding | Table::Coil | Table::Tag(_));
            require!(is_writable, at, "that table cannot be written", "use `holding` or `coil`");
            for (nth, tag) in Pattern::parse(at)?.names().enumerate() {
                let found = line.actuators_of(gateway).iter().position(|ours| ours.name == tag);
                let found = found.map(|position| (gateway, position));
                let (_, position) =
                    claim(&mut self.actuators, "actuator", found, tag, device, table)?;
                let channel = channel(table, nth, [0.0, 100.0])?;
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
        let mut sensors = line.sensors_of(gateway);
        let sensor = sensors.find(|id| !self.sensors.contains(id));
        let mut actuators = line.actuators_of(gateway).iter().enumerate();
        let actuator = actuators.find(|&(at, _)| !self.actuators.contains(&(gateway, at)));
        let missing = (sensor.map(|id| line.catalog.point(id).name))
            .or(actuator.map(|(_, actuator)| &*actuator.name));
        missing.map_or(Ok(()), |tag| {
            let problem = format!("{tag} is behind {at}, but on none of its devices");
            let remedy = "give it a channel, or move its unit to another gateway";
            Err(Mistake::at(at, problem, remedy).for_want_of(&["tag"]))
        })
    }
}

fn claim<T: Copy + Ord>(
    taken: &mut BTreeSet<T>,
    what: &str,
    found: Option<T>,
    tag: String,
    device: &Described<'_>,
    table: &Place<'_>,
) -> Checked<T> {
    let problem = || format!("there is no {what} `{tag}` behind {}", device.gateway);
    let remedy = "write the full tag, with its unit";
    let found = found.ok_or_else(|| Mistake::at(table.tag, problem(), remedy))?;
    require!(taken.insert(found), table.tag, "{tag} has two channels", "remove one");
    Ok(found)
}

/// The channel of the `nth` tag of a family. They follow one another without gaps.
fn channel(table: &Place<'_>, nth: usize, span: [f64; 2]) -> Checked<Channel> {
    let (at, has_bits) = (table.tag, table.format.is_none());
    let format = table.format.unwrap_or_default();
    let first = table.address + nth * usize::from(format.width());
    let fits = first + usize::from(format.width()) <= 1 << 16;
    require!(fits, at, "`{at}` runs past address 65535", "count addresses from 0");

    let unscaled = if has_bits { [0.0, 1.0] } else { span };
    let raw = table.raw.map_or(unscaled, |ends| ends.map(|end| end.0));
    let (least, most) = if has_bits { (0.0, 1.0) } else { format.limits() };
    let [low, high] = raw;
    require!(
        low != high && raw.iter().all(|end| (least..=most).contains(end)),
        at,
        "the device cannot keep `{at}` as {low} to {high}",
        "give `raw` two different ends from {least} to {most}, or change `format`"
    );
    let (table, word_order) = (table.table, table.word_order);
    Ok(Channel { table, address: first as u16, format, word_order, raw, span })
}

/// A write leaves only if its whole timeout fits in the window, so a healthy window must have the
/// room. And a fence can wait for as long, which must not make the successor give up.
/// A switch between partners waits for it too, so a pair's is shorter.
fn timeout(table: &Described<'_>, timing: &Timing, is_paired: bool) -> Checked<Duration> {
    let room = timing.usable_lease().saturating_sub(timing.renew + timing.retry + timing.cycle);
    let longest = room.min(timing.cycle * 4).min(timing.max_input_age);
    let usual = if is_paired { timing.cycle / 2 } else { timing.cycle * 2 };
    let timeout = table.timeout_ms.map_or(usual, |ms| Duration::from_millis(ms.get().into()));
    let (ms, most) = (timeout.as_millis(), longest.as_millis());
    require!(
        timeout <= longest,
        table.name,
        "a write that takes {ms} ms could outlast its lease or hold up a takeover",
        "set timeout_ms to {most} at most, or lengthen the line's timing"
    );
    Ok(timeout)
}
