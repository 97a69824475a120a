//! Each protocol's table in the file, read into the terms that all devices share.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU8, NonZeroU32};

use super::error::{Checked, Mistake, require};
use super::file::{self, File, Name, Number, TagType};
use crate::devices::{Admits, Format, Route, Segment, SerialPort, Table, Tag, WordOrder};

const MODBUS_PORT: u16 = 502;
const ETHERNET_IP_PORT: u16 = 44818;
const UNIT_ID: u8 = 1;
/// The default of the Modbus serial line specification.
const BAUD: u32 = 19_200;
const BAUDS: [u32; 9] = [1200, 2400, 4800, 9600, 19_200, 38_400, 57_600, 115_200, 230_400];
/// Far more than any controller allows, and short enough for a request to say its length in a byte.
const LONGEST_PATH: usize = 120;

/// A device, before its tags have been looked up.
pub struct Described<'a> {
    pub name: &'a Name,
    pub gateway: &'a Name,
    pub route: Route,
    pub second_address: Option<IpAddr>,
    pub timeout_ms: Option<NonZeroU32>,
    pub requests_at_once: Option<NonZeroU8>,
    pub admits: Admits,
    pub heartbeat: Option<(Table, u16)>,
    pub is_simulated: bool,
    pub inputs: Vec<Place<'a>>,
    pub outputs: Vec<Place<'a>>,
}

/// Where a tag's value is, or the first of a family's.
pub struct Place<'a> {
    pub tag: &'a Name,
    pub table: Table,
    pub address: usize,
    /// `None` for a bit.
    pub format: Option<Format>,
    pub word_order: WordOrder,
    pub raw: Option<[Number; 2]>,
}

pub fn describe(file: &File) -> Checked<Vec<Described<'_>>> {
    file.modbus.iter().map(modbus).chain(file.ethernet_ip.iter().map(controller)).collect()
}

fn modbus(table: &file::Device) -> Checked<Described<'_>> {
    let place = |channel| register(table, channel);
    Ok(Described {
        name: &table.name,
        gateway: &table.gateway,
        route: modbus_route(table)?,
        second_address: table.address.and_then(|it| it.second),
        timeout_ms: table.timeout_ms,
        requests_at_once: table.requests_at_once,
        admits: table.admits,
        heartbeat: table.heartbeat.map(|address| (Table::Holding, address)),
        is_simulated: table.simulate,
        inputs: table.inputs.iter().map(place).collect::<Checked<_>>()?,
        outputs: table.outputs.iter().map(place).collect::<Checked<_>>()?,
    })
}

fn modbus_route(table: &file::Device) -> Checked<Route> {
    let (at, unit_id) = (&table.name, table.unit_id.unwrap_or(UNIT_ID));
    let serial = match (table.address, &table.serial) {
        (Some(addresses), None) => {
            let address =
                SocketAddr::new(addresses.first, table.port.map_or(MODBUS_PORT, u16::from));
            return Ok(Route::ModbusTcp { address, unit_id });
        }
        (None, Some(serial)) => serial,
        _ => {
            let problem = format!("it is not clear how {at} is reached");
            return Err(Mistake::at(at, problem, "give it either `address` or `serial`"));
        }
    };
    require!(
        table.port.is_none() && table.requests_at_once.is_none() && !table.simulate,
        at,
        "{at} is on a serial line",
        "remove `port`, `requests_at_once` and `simulate`"
    );
    require!((1..=247).contains(&unit_id), at, "no one device is unit {unit_id}", "use 1 to 247");
    let (baud, stop_bits) = (serial.baud.unwrap_or(BAUD), serial.stop_bits.unwrap_or(1));
    require!(BAUDS.contains(&baud), at, "a port cannot run at {baud} baud", "use one of {BAUDS:?}");
    require!(
        (1..=2).contains(&stop_bits),
        at,
        "a port cannot send {stop_bits} stop bits",
        "use 1 or 2"
    );
    let port = SerialPort { path: serial.port.clone(), baud, parity: serial.parity, stop_bits };
    Ok(Route::ModbusRtu { port, unit_id })
}

fn register<'a>(device: &file::Device, channel: &'a file::Channel) -> Checked<Place<'a>> {
    let file::Channel { ref tag, table, address, format, raw } = *channel;
    require!(!table.has_bits() || format.is_none(), tag, "a bit has no format", "remove `format`");
    let format = (!table.has_bits()).then(|| format.unwrap_or_default());
    Ok(Place { tag, table, address: address.into(), format, word_order: device.word_order, raw })
}

fn controller(table: &file::Controller) -> Checked<Described<'_>> {
    let address =
        SocketAddr::new(table.address.first, table.port.map_or(ETHERNET_IP_PORT, u16::from));
    let heartbeat = table.heartbeat.as_ref().map(|path| locate(path, Some(Format::I16)));
    Ok(Described {
        name: &table.name,
        gateway: &table.gateway,
        route: Route::EtherNetIp { address, slot: table.slot },
        second_address: table.address.second,
        timeout_ms: table.timeout_ms,
        requests_at_once: table.requests_at_once,
        admits: Admits::Many,
        heartbeat: heartbeat.transpose()?,
        is_simulated: false,
        inputs: table.inputs.iter().map(element).collect::<Checked<_>>()?,
        outputs: table.outputs.iter().map(element).collect::<Checked<_>>()?,
    })
}

fn element(channel: &file::TagChannel) -> Checked<Place<'_>> {
    let file::TagChannel { ref tag, ref path, kind, raw } = *channel;
    let format = match kind {
        TagType::Bool => None,
        TagType::Int => Some(Format::I16),
        TagType::Uint => Some(Format::U16),
        TagType::Dint => Some(Format::I32),
        TagType::Udint => Some(Format::U32),
        TagType::Real => Some(Format::F32),
    };
    let (table, index) = locate(path, format)?;
    let is_array = matches!(table, Table::Tag(Tag { is_array: true, .. }));
    require!(
        is_array || !tag.get_ref().contains('{'),
        path,
        "the family {tag} needs an array",
        "end the path with its first element, as in {path}[0]"
    );
    require!(
        !is_array || format.is_some(),
        path,
        "a controller packs an array of BOOL into words",
        "give each a tag or a member of its own"
    );
    let address = usize::from(index) * usize::from(format.unwrap_or_default().width());
    Ok(Place { tag, table, address, format, word_order: WordOrder::LowFirst, raw })
}

/// Reads a path such as `Program:Main.Tanks[2].Level`, and gives its tag and its last index.
fn locate(text: &Name, format: Option<Format>) -> Checked<(Table, u16)> {
    let remedy = "write it as the controller does, such as Tanks[2].Level";
    let path = segments(text.get_ref()).filter(|_| text.get_ref().len() <= LONGEST_PATH);
    let mut path =
        path.ok_or_else(|| Mistake::at(text, format!("`{text}` is no path of a tag"), remedy))?;
    let last = path.pop_if(|last| matches!(last, Segment::Index(_)));
    let index = if let Some(Segment::Index(index)) = last { index } else { 0 };
    Ok((Tag { path, is_array: last.is_some(), format }.into_table(), index))
}

fn segments(text: &str) -> Option<Vec<Segment>> {
    let mut segments = Vec::new();
    for part in text.split('.') {
        let (name, index) =
            part.split_once('[').map_or((part, None), |(name, rest)| (name, Some(rest)));
        let is_name = name.starts_with(|first: char| !first.is_ascii_digit())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_:".contains(&byte));
        segments.push(is_name.then(|| Segment::Name(name.into()))?);
        if let Some(index) = index {
            segments.push(Segment::Index(index.strip_suffix(']')?.parse().ok()?));
        }
    }
    Some(segments)
}
