//! Modbus devices, and the channel of each sensor and actuator.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use serde::Deserialize;

use super::error::{Checked, Mistake, require};
use super::file::{self, File, Name};
use super::names::{self, Pattern};
use super::nodes::Addresses;
use super::{channels, paired_devices, scope, serial};
use crate::modbus::{
    Channel, Device, GOOD_FOR, MOST_REGISTERS, Manners, Place, Sensors, TURN_REGISTERS, Table,
};
use crate::{GatewayId, Line, PointId, PointKind, Sockets, Timing};

const PORT: u16 = 502;
const UNIT_ID: u8 = 1;

pub fn resolve(file: &File, line: &mut Line) -> Checked<()> {
    let mut taken = Taken::default();
    for table in &file.modbus {
        let gateway = scope::gateway(line, &table.gateway)?;
        let mut device = taken.device(table, gateway, line)?;
        serial::fit(table, &mut device, gateway, line)?;
        if let Some(other) = line.device_shared_with(gateway, &device) {
            let (one, other) = (&device.name, &other.name);
            require!(
                table.serial.is_none(),
                &table.name,
                "{other} and {one} are on one serial bus, which takes one master",
                "put both under one gateway"
            );
            let problem =
                format!("{other} and {one} may be one device, as units 0 and 255 stand for any");
            let remedy = "give each its true `unit_id`, or put both under one gateway";
            return Err(Mistake::at(&table.name, problem, remedy));
        }
        paired_devices::check(table, &device, gateway, line)?;
        if line.partner(gateway).is_none() {
            // Only a pair takes turns. The keys may stay while a gateway is without its partner.
            (device.turn, device.lap) = (None, 0);
        }
        check_poll(table, &device, gateway, line)?;
        check_neighbours(table, &device, gateway, line)?;
        line.gateways[gateway.index()].devices.push(device);
    }
    for table in &file.modbus {
        check_watchdog(table, line)?;
        taken.check_complete(&table.gateway, line)?;
        require!(
            !table.simulate
                || line.behind(scope::gateway(line, &table.gateway)?).devices.len() == 1,
            &table.name,
            "a simulated device must be its gateway's only one",
            "join its gateway's devices in one table, or remove `simulate`"
        );
        require!(
            !table.simulate || line.node_named(table.name.get_ref()).is_none(),
            &table.name,
            "a simulated device is a process, and cannot have a node's name",
            "rename it"
        );
    }
    paired_devices::check_that_pairs_have_devices(file, line)
}

/// Whether a device in the text of a line's file listens at one of these, at a fraction of the work of checking it.
pub fn has_device_at(text: &str, wanted: &[Place]) -> bool {
    #[derive(Default, Deserialize)]
    struct Devices {
        modbus: Vec<Server>,
    }
    #[derive(Deserialize)]
    struct Server {
        address: Option<Addresses>,
        port: Option<NonZeroU16>,
        serial: Option<file::Serial>,
    }
    // An IPv4 address has one spelling, but for escapes and its IPv6 form.
    let is_spelt = |it: &Place| match it {
        Place::Tcp(it) => it.is_ipv6() || text.contains(&it.ip().to_string()),
        Place::Serial(path) => text.contains(&**path),
    };
    let has_mapped = text.split(':').any(|group| group.eq_ignore_ascii_case("ffff"));
    if !wanted.iter().any(is_spelt) && !text.contains('\\') && !has_mapped {
        return false;
    }
    let Devices { modbus } = toml::from_str(text).unwrap_or_default();
    let mut all = modbus.iter().flat_map(|it| places(it.address, it.port, it.serial.as_ref()));
    all.any(|it| wanted.contains(&it))
}

fn places(
    addresses: Option<Addresses>,
    port: Option<NonZeroU16>,
    serial: Option<&file::Serial>,
) -> Vec<Place> {
    let sockets = addresses.into_iter().flat_map(|it| sockets(it, port).all().map(Place::Tcp));
    sockets.chain(serial.map(|it| Place::Serial(it.port.get_ref().as_str().into()))).collect()
}

/// An IPv4 address can be written as an IPv6 one, and is still the same device.
fn sockets(addresses: Addresses, port: Option<NonZeroU16>) -> Sockets {
    let first = SocketAddr::new(addresses.first().to_canonical(), port.map_or(PORT, u16::from));
    Sockets::new(first, addresses.second().map(|it| it.to_canonical()))
}

/// What the devices so far have claimed.
#[derive(Default)]
struct Taken {
    names: BTreeSet<String>,
    sensors: FixedBitSet,
    /// By gateway and position.
    actuators: BTreeSet<(GatewayId, usize)>,
    /// A server that two gateways could write would be behind neither one's fence.
    /// Each host has serial ports of its own, so those go by their gateways.
    servers: BTreeSet<(Option<GatewayId>, Place, u8)>,
}

impl Taken {
    fn device(&mut self, table: &file::Device, gateway: GatewayId, line: &Line) -> Checked<Device> {
        let (at, name) = (&table.name, names::plain(&table.name)?);
        require!(self.names.insert(name.into()), at, "two devices are `{name}`", "rename one");
        require!(
            table.address.is_some() != table.serial.is_some(),
            at,
            "{name} needs either `address` or `serial`",
            "give it an IP address for Modbus TCP, or a serial port for Modbus RTU"
        );
        let places = places(table.address, table.port, table.serial.as_ref());
        let unit_id = table.unit_id.unwrap_or(UNIT_ID);
        for address in &places {
            require!(
                self.servers.insert((
                    table.serial.as_ref().and(Some(gateway)),
                    address.clone(),
                    unit_id
                )),
                at,
                "two devices are unit {unit_id} at {address}",
                "join their tables, under one gateway"
            );
        }
        let (timeout, poll) = pace(table, line.partner(gateway).is_some(), &line.timing)?;
        Ok(Device {
            read_by_control: Vec::new(),
            name: name.into(),
            address: places[0].clone(),
            second_address: table.address.and_then(|it| sockets(it, table.port).second_address()),
            unit_id,
            network: table.network.clone(),
            timeout,
            poll,
            manners: manners(table)?,
            heartbeat: table.heartbeat,
            watchdog: table.watchdog_ms.map(millis),
            turn: table.turn,
            lap: table.lap,
            reads_at_once: table.reads_at_once.map_or(1, |it| it.get().into()),
            has_one_connection: table.one_connection,
            is_simulated: table.simulate,
            inputs: self.inputs(table, gateway, line)?,
            outputs: self.outputs(table, gateway, line)?,
        })
    }

    fn inputs(
        &mut self,
        device: &file::Device,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Sensors> {
        let mut inputs = Vec::new();
        for table in &device.inputs {
            for (nth, tag) in Pattern::parse(&table.tag)?.names().enumerate() {
                let is_ours = |&id: &PointId| line.catalog.kind(id) == PointKind::Measured(gateway);
                let found = line.catalog.find(&tag).filter(is_ours);
                self.sensors.grow(line.catalog.len());
                let take = |id: PointId| !self.sensors.put(id.index());
                let id = claim(take, "sensor", found, tag, device, table)?;
                inputs
                    .push((id, channels::input(device, table, nth, line.catalog.span(id).into())?));
            }
        }
        inputs.sort_by_key(|(_, channel)| (channel.table, channel.address));
        Ok(inputs.into_iter().collect())
    }

    fn outputs(
        &mut self,
        device: &file::Device,
        gateway: GatewayId,
        line: &Line,
    ) -> Checked<Vec<(usize, Channel)>> {
        let mut written = BTreeSet::from_iter(device.heartbeat.map(|at| (Table::Holding, at)));
        let turn = device.turn.iter().flat_map(|at| (0..TURN_REGISTERS).map(|n| at.checked_add(n)));
        for address in turn {
            require!(
                address.is_some_and(|at| written.insert((Table::Holding, at))),
                &device.name,
                "`turn` takes {TURN_REGISTERS} registers, and these are not all free",
                "move it away from the heartbeat and from address 65535"
            );
        }
        let mut outputs = Vec::new();
        for table in &device.outputs {
            let at = &table.tag;
            let is_writable = matches!(table.table, Table::Holding | Table::Coil);
            require!(is_writable, at, "that table cannot be written", "use `holding` or `coil`");
            for (nth, tag) in Pattern::parse(at)?.names().enumerate() {
                let found = line.actuators_of(gateway).iter().position(|ours| ours.name == tag);
                let found = found.map(|position| (gateway, position));
                let (_, position) =
                    claim(|it| self.actuators.insert(it), "actuator", found, tag, device, table)?;
                let channel = channels::output(device, table, nth)?;
                for address in channel.addresses() {
                    require!(
                        written.insert((channel.table, address)),
                        at,
                        "address {address} would be written twice",
                        "give each output, the heartbeat and any `turn` addresses of their own"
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
        let sensor = sensors.map(PointId).find(|id| !self.sensors.contains(id.index()));
        let mut actuators = line.actuators_of(gateway).iter().enumerate();
        let actuator = actuators.find(|&(at, _)| !self.actuators.contains(&(gateway, at)));
        let missing =
            sensor.map(|id| line.catalog.point(id).name).or(actuator.map(|(_, it)| &*it.name));
        missing.map_or(Ok(()), |tag| {
            let problem = format!("{tag} is behind {at}, but on none of its devices");
            Err(Mistake::at(at, problem, "give it a channel, or move its unit to another gateway")
                .for_want_of(&["tag"]))
        })
    }
}

/// `take` says whether it was still free.
fn claim<T: Copy>(
    take: impl FnOnce(T) -> bool,
    what: &str,
    found: Option<T>,
    tag: String,
    device: &file::Device,
    table: &file::Channel,
) -> Checked<T> {
    let problem = || format!("there is no {what} `{tag}` behind {}", device.gateway);
    let remedy = "write the full tag, with its unit";
    let found = found.ok_or_else(|| Mistake::at(&table.tag, problem(), remedy))?;
    require!(take(found), &table.tag, "{tag} has two channels", "remove one");
    Ok(found)
}

/// How long the device has for a request, and how often it is read if not for each scan.
///
/// A write leaves only if its whole timeout fits in the window, so a healthy window must have the
/// room. And a fence can wait for as long, which must not make the successor give up.
fn pace(
    table: &file::Device,
    is_paired: bool,
    timing: &Timing,
) -> Checked<(Duration, Option<Duration>)> {
    let (at, longest) = (&table.name, longest_timeout(timing));
    let is_written = !table.outputs.is_empty() || table.heartbeat.is_some();
    let usual = if is_paired && is_written { timing.paired_timeout() } else { timing.cycle * 2 };
    let timeout = table.timeout_ms.map_or(usual, millis);
    let (ms, most) = (timeout.as_millis(), longest.as_millis());
    if !is_written {
        return Ok((timeout, table.poll_ms.map(millis).or((timeout > longest).then_some(timeout))));
    }
    require!(
        timeout <= longest,
        at,
        "a write that takes {ms} ms could outlast its lease or hold up a takeover",
        "set timeout_ms to {most} at most, or lengthen the line's timing"
    );
    require!(
        table.poll_ms.is_none(),
        at,
        "a device that is written is read for every scan",
        "remove poll_ms"
    );
    Ok((timeout, None))
}

fn longest_timeout(timing: &Timing) -> Duration {
    let room = timing.usable_lease().saturating_sub(timing.renew + timing.retry + timing.cycle);
    room.min(timing.cycle * 4).min(timing.max_input_age)
}

fn manners(table: &file::Device) -> Checked<Manners> {
    Ok(Manners {
        has_own_connection: table.own_connection,
        most_registers: table
            .most_registers
            .map_or(MOST_REGISTERS, |it| MOST_REGISTERS.min(it.get())),
        has_single_writes: table.single_writes,
        connect_pause: Duration::from_millis(table.connect_pause_ms.into()),
        request_pause: Duration::from_millis(table.request_pause_ms.into()),
        bus: serial::bus(table)?,
    })
}

/// A quicker one could trip between the gateway's last look at the outputs and its write.
fn check_watchdog(table: &file::Device, line: &Line) -> Checked<()> {
    let all = &line.gateways[scope::gateway(line, &table.gateway)?.index()].devices;
    let device = all.iter().find(|it| *it.name == **table.name.get_ref()).expect("it was added");
    let quickest = device.quickest_watchdog(line.timing.cycle);
    let (name, ms) = (&table.name, quickest.as_millis());
    require!(
        table.watchdog_ms.is_none_or(|watchdog| millis(watchdog) > quickest),
        name,
        "the watchdog of {name} could trip just ahead of a write, which would undo its safe state",
        "set it, and watchdog_ms, to over {ms} ms, or lower timeout_ms"
    );
    let Some(watchdog) = device.watchdog else { return Ok(()) };
    let quickest = device.quickest_watchdog_among(all, line.timing.cycle);
    let ms = quickest.as_millis();
    require!(
        watchdog > quickest,
        name,
        "the watchdog of {name} could trip if the units that share its connection were slow to answer",
        "set it, and watchdog_ms, to over {ms} ms, or lower their timeout_ms and pauses"
    );
    Ok(())
}

/// Control takes no reading that is older than `max_input_age_ms`, however seldom its device is polled.
fn check_poll(
    table: &file::Device,
    device: &Device,
    gateway: GatewayId,
    line: &Line,
) -> Checked<()> {
    let (used, age) = (&line.gateways[gateway.index()].inputs, line.timing.max_input_age);
    let is_too_old = device.good_for(age) > age.mul_f32(GOOD_FOR);
    let mut too_old = device.inputs.iter().filter(|(id, _)| is_too_old && used.contains(id));
    too_old.next().map_or(Ok(()), |(id, _)| {
        let needed = device.good_for(age).div_f32(GOOD_FOR).as_millis() + 1;
        let (tag, name) = (line.catalog.point(id).name, &table.name);
        let problem = format!("control or an alarm reads {tag}, and {name} is too slow for that");
        let remedy =
            format!("lower its poll_ms and timeout_ms, or raise max_input_age_ms to {needed}");
        Err(Mistake::at(name, problem, remedy))
    })
}

/// Units that share a connection wait for each other's requests.
fn check_neighbours(
    table: &file::Device,
    device: &Device,
    gateway: GatewayId,
    line: &Line,
) -> Checked<()> {
    let holds_up = |one: &Device, other: &Device| {
        one.timeout > longest_timeout(&line.timing) && other.poll.is_none()
    };
    let shares = |other: &&Device| {
        other.address == device.address
            && !(other.manners.has_own_connection || device.manners.has_own_connection)
    };
    let mut others = line.gateways[gateway.index()].devices.iter().filter(shares);
    others.find(|other| holds_up(device, other) || holds_up(other, device)).map_or(
        Ok(()),
        |other| {
            let problem = format!(
                "{} and {} share a connection, on which the slower would hold up the other",
                other.name, device.name
            );
            Err(Mistake::at(
                &table.name,
                problem,
                "lower its timeout_ms, or give it `own_connection = true` or a serial port of its own",
            ))
        },
    )
}

fn millis(ms: NonZeroU32) -> Duration {
    Duration::from_millis(ms.get().into())
}
