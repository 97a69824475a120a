//! Writes the file of a full-size line: 20 reactor trains, with 300 loops and 400 actuators.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use baton_model::{Line, Sources, Takeover, Timing};

use crate::racks;

/// The written point of a generated line that multiplies its sensor rate, by 1 to 10.
pub const BURST: &str = "LINE-BURST";

/// The least number of points that can be generated exactly. Control needs most of these.
pub const FEWEST_POINTS: u32 = 12_000;

/// The first port of a node that has an address to itself.
pub const FIRST_PORT: u16 = 7400;

const TRAINS: u32 = 20;
/// The families of monitoring sensors that `resin.toml` has in each train, in equal numbers.
const FAMILIES: u32 = 4;

/// The template ends in the table of its trains.
const PROGRAMS: &str = "programs = [{ name = 'METERS', file = 'meters.st' }]\n";

/// A node's ports, counted up from its first.
const PORTS: [&str; 5] = ["http", "lease", "points", "quiet", "opcua"];

/// What may differ from one generated line to another.
#[derive(Clone, Debug)]
pub struct Options {
    /// The line's name.
    pub name: String,
    /// The address and first port of each copy: HTTP's, the lease plane's, and the point plane's two.
    /// They are named `a`, `b` and so on.
    pub copies: Vec<SocketAddr>,
    /// The same for each gateway, which leaves its first port unused. They are `g1`, `g2` and so on.
    pub gateways: Vec<SocketAddr>,
    /// The same for each gateway's partner, if they have any. They are `g1b`, `g2b` and so on.
    pub partners: Vec<SocketAddr>,
    /// Where each gateway's rack listens. With none, the gateways simulate the process themselves.
    pub racks: Vec<SocketAddr>,
    /// The machine of each of the nodes' addresses, where that is not the address itself.
    pub hosts: BTreeMap<IpAddr, String>,
    /// For each of the nodes' addresses whose machine is on a second network, its address there.
    pub second_addresses: BTreeMap<IpAddr, IpAddr>,
    /// How many sensor readings change each second. The loops' own come to about 1,000 regardless.
    pub sensor_rate: u32,
    /// The most points a second that a starting copy may fetch.
    pub catch_up_rate: Option<u32>,
    /// How a successor ends the old lease.
    pub takeover: Takeover,
    /// How many points the line has. Below [`FEWEST_POINTS`] it may have more.
    pub points: u32,
    /// The line's timing.
    pub timing: Timing,
    /// Whether each copy serves OPC UA, on the port after its other four.
    pub opcua: bool,
    /// The URL of the MQTT broker to which the line is published.
    pub mqtt: Option<String>,
    /// Whether each copy has a history.
    pub history: bool,
    /// Whether each train runs a program of 15 function blocks, whose points are beyond `points`. It is among [`sources`].
    pub programs: bool,
}

impl Default for Options {
    fn default() -> Self {
        let address = |host| SocketAddr::from(([127, 20, 0, host], FIRST_PORT));
        Self {
            name: "line-01".into(),
            copies: (1..=3).map(address).collect(),
            gateways: (4..=7).map(address).collect(),
            partners: Vec::new(),
            racks: Vec::new(),
            hosts: BTreeMap::new(),
            second_addresses: BTreeMap::new(),
            sensor_rate: 5_000,
            catch_up_rate: None,
            takeover: Takeover::default(),
            points: 50_000,
            timing: Timing::default(),
            opcua: false,
            mqtt: None,
            history: false,
            programs: false,
        }
    }
}

/// How many points a line may have, so that the sensors of each of its gateways fit in one rack.
pub fn most_points_on_racks(gateways: u8) -> u32 {
    u32::from(u16::MAX) / TRAINS.div_ceil(gateways.into()) * TRAINS
}

/// The text of a line's file. The options are not checked here: [`Line::parse`] does that.
pub fn generate(options: &Options) -> String {
    let smallest = Line::parse("resin.toml", &render(&Options::default(), 0));
    let least = smallest.expect("the template is valid").catalog.len() as u32;
    let extra = options.points.saturating_sub(least);
    let programs = if options.programs { PROGRAMS } else { "" };
    render(options, extra) + programs + &devices(options, extra).unwrap_or_default()
}

/// The files that a generated line can name.
pub fn sources() -> Sources {
    [("meters.st".into(), include_str!("meters.st").into())].into()
}

/// Gives nothing if the rest of the line has a mistake, which its parsing will name.
fn devices(options: &Options, extra: u32) -> Option<String> {
    options.racks.first()?;
    let unpaired = Options { partners: Vec::new(), ..options.clone() };
    let line = Line::parse("", &render(&unpaired, extra)).ok()?;
    let table = |(gateway, rack): (_, &SocketAddr)| {
        let address = match options.partners.is_empty() {
            true => format!("\"{}\"", rack.ip()),
            false => addresses_of(rack.ip(), options),
        };
        racks::table(&line, gateway, &address, rack.port(), !options.partners.is_empty())
    };
    Some(line.sections().zip(&options.racks).map(table).collect())
}

/// Spreads `extra` sensors over the trains. Those left over are the line's power meters.
fn render(options: &Options, extra: u32) -> String {
    let numbers = |last: u32| format!("{{{:01$}..{last:01$}}}", 1, last.to_string().len().max(3));
    let gateways: Vec<_> = gateway_names().take(options.gateways.len()).collect();
    let units = include_str!("resin.toml")
        .replace("$GATEWAYS", &format!("{gateways:?}"))
        .replace("$MONITORS", &numbers(1 + extra / (TRAINS * FAMILIES)))
        .replace("$METERS", &numbers(1 + extra % (TRAINS * FAMILIES)));
    let ports = if options.opcua { 0..5 } else { 0..4 };
    let named = |name: String| format!("name = \"{name}\"");
    let copies =
        nodes("copy", ('a'..='z').map(String::from).map(named), &options.copies, ports, options);
    let gateways = nodes("gateway", gateway_names().map(named), &options.gateways, 1..4, options);
    let partner = |first| format!("name = \"{first}b\"\npartner_of = \"{first}\"");
    let partners = nodes("gateway", gateway_names().map(partner), &options.partners, 1..4, options);
    let nodes = [copies, gateways, partners].concat();
    [heading(options), timing(&options.timing), adapters(options), nodes, units].concat()
}

fn gateway_names() -> impl Iterator<Item = String> {
    (1..).map(|number| format!("g{number}"))
}

/// `names` gives the keys that say which node each is.
fn nodes(
    table: &str,
    names: impl Iterator<Item = String>,
    addresses: &[SocketAddr],
    ports: Range<usize>,
    options: &Options,
) -> String {
    let node = |(name, address): (String, &SocketAddr)| {
        let ports = ports.clone().map(|at| (PORTS[at], usize::from(address.port()) + at));
        let ports: String = ports.map(|(plane, port)| format!("{plane}_port = {port}\n")).collect();
        let host = options.hosts.get(&address.ip()).map(|host| format!("host = \"{host}\"\n"));
        let (host, address) = (host.unwrap_or_default(), addresses_of(address.ip(), options));
        format!("[[{table}]]\n{name}\n{host}address = {address}\n{ports}\n")
    };
    names.zip(addresses).map(node).collect()
}

fn addresses_of(first: IpAddr, options: &Options) -> String {
    let second = options.second_addresses.get(&first);
    second.map_or(format!("\"{first}\""), |it| format!("[\"{first}\", \"{it}\"]"))
}

fn heading(options: &Options) -> String {
    let Options { name, sensor_rate, .. } = options;
    let takeover = format!("{:?}", options.takeover).to_lowercase();
    let limit = options.catch_up_rate.map(|rate| format!("catch_up_rate = {rate}\n"));
    let limit = limit.unwrap_or_default();
    let usual_rate = Options::default().sensor_rate;
    let display_rate =
        Line::USUAL_DISPLAY_RATE.saturating_mul(sensor_rate.div_ceil(usual_rate).max(1));
    format!(
        "# A resin line. docs/configuration.md explains each key; `baton check` finds mistakes.\n\
         name = {name:?}\ntakeover = \"{takeover}\"\n{limit}\
         display_rate = {display_rate}\n\n\
         [simulation]\nsensor_rate = {sensor_rate}\n\n"
    )
}

fn adapters(options: &Options) -> String {
    let opcua = options.opcua.then(|| "[opcua]\n\n".to_owned());
    let mqtt = options.mqtt.as_ref().map(|broker| format!("[mqtt]\nbroker = {broker:?}\n\n"));
    let history = options.history.then(|| "[history]\n\n".to_owned());
    opcua.into_iter().chain(mqtt).chain(history).collect()
}

fn timing(timing: &Timing) -> String {
    let spans = [
        ("cycle", timing.cycle),
        ("lease", timing.lease),
        ("renew", timing.renew),
        ("retry", timing.retry),
        ("max_input_age", timing.max_input_age),
        ("hold", timing.hold),
        ("action_deadline", timing.action_deadline),
    ];
    let spans = spans.map(|(key, span)| format!("{key}_ms = {}\n", span.as_millis())).concat();
    format!("[timing]\n{spans}drift_percent = {}\n\n", timing.drift_percent)
}
