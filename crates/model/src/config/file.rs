//! The file as it is written. `docs/configuration.md` explains each key.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32};
use std::path::PathBuf;

use serde::Deserialize;
use serde_json::{Value, json};
use toml::Spanned;

use super::schema::{self, Shape};
use crate::devices::{Admits, Format, Parity, Table, WordOrder};
use crate::{ClientCertificates, Command, Mode, Priority, Restart, Takeover};

pub type Name = Spanned<String>;
/// Such as `"TT201 > 95"`.
pub type Condition = Spanned<String>;

/// A node's address, or its address on each of two networks.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Addresses {
    pub first: IpAddr,
    pub second: Option<IpAddr>,
}

impl Addresses {
    pub fn all(self) -> impl Iterator<Item = IpAddr> {
        [self.first].into_iter().chain(self.second)
    }
}

impl TryFrom<toml::Value> for Addresses {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let parse = |value: &toml::Value| {
            let address = value.as_str().and_then(|text| text.parse().ok());
            address.ok_or("invalid IP address syntax, expected one such as \"10.0.1.11\"")
        };
        match value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            [only] => Ok(Self { first: parse(only)?, second: None }),
            [first, second] => Ok(Self { first: parse(first)?, second: Some(parse(second)?) }),
            all => Err(format!(
                "{} addresses, expected one, or one on each of two networks",
                all.len()
            )),
        }
    }
}

/// Words for people, which may be shown in a terminal or a table's cell.
#[derive(Default, Deserialize)]
#[serde(try_from = "String")]
pub struct Text(pub String);

impl Text {
    pub const LONGEST: usize = 200;
}

impl TryFrom<String> for Text {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let fits = text.chars().count() <= Self::LONGEST && !text.contains(char::is_control);
        let refusal = || {
            format!("this cannot be shown, expected one line of up to {} characters", Self::LONGEST)
        };
        fits.then_some(Self(text)).ok_or_else(refusal)
    }
}

/// The types of a controller's tags, as its programmer knows them.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum TagType {
    Bool,
    Int,
    Uint,
    Dint,
    Udint,
    Real,
}

/// A table of the file. A key that is not listed is a mistake.
macro_rules! tables {
    ($($(#[$meta:meta])* $name:ident { $($(#[$key_meta:meta])* $key:ident: $type:ty,)* })*) => {$(
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        $(#[$meta])*
        pub struct $name { $($(#[$key_meta])* pub $key: $type,)* }

        impl Shape for $name {
            fn shape() -> Value {
                schema::table::<Self>(vec![$((
                    <$type>::shape(),
                    <$type>::IS_OPTIONAL || stringify!($($key_meta)*).contains("default"),
                )),*])
            }
        }
    )*};
}

tables! {
    File {
        name: Name,
        #[serde(default)] takeover: Takeover,
        #[serde(default)] restart: Restart,
        catch_up_rate: Option<NonZeroU32>,
        display_rate: Option<NonZeroU32>,
        #[serde(default)] timing: Timing,
        #[serde(default)] simulation: Simulation,
        opcua: Option<OpcUa>,
        mqtt: Option<Mqtt>,
        history: Option<History>,
        copy: Vec<Node>,
        gateway: Vec<Node>,
        unit: Vec<Unit>,
        #[serde(default)] modbus: Vec<Device>,
        #[serde(default)] ethernet_ip: Vec<Controller>,
    }

    #[derive(Default)]
    Timing {
        cycle_ms: Option<Spanned<NonZeroU32>>,
        lease_ms: Option<Spanned<NonZeroU32>>,
        renew_ms: Option<Spanned<NonZeroU32>>,
        retry_ms: Option<Spanned<NonZeroU32>>,
        drift_percent: Option<Spanned<u32>>,
        max_input_age_ms: Option<Spanned<NonZeroU32>>,
        hold_ms: Option<Spanned<NonZeroU32>>,
        action_deadline_ms: Option<Spanned<NonZeroU32>>,
        max_settings_age_ms: Option<Spanned<NonZeroU32>>,
    }

    #[derive(Default)]
    Simulation {
        sensor_rate: u32,
    }

    OpcUa {
        client_certificates: Option<ClientCertificates>,
    }

    Mqtt {
        broker: Spanned<String>,
        group: Option<Name>,
        interval_ms: Option<Spanned<u32>>,
    }

    History {
        keep_hours: Option<NonZeroU32>,
        disk_mib: Option<NonZeroU32>,
        export: Option<Spanned<String>>,
    }

    Node {
        name: Name,
        address: Spanned<Addresses>,
        host: Option<Name>,
        lease_port: Option<NonZeroU16>,
        points_port: Option<NonZeroU16>,
        quiet_port: Option<NonZeroU16>,
        http_port: Option<NonZeroU16>,
        opcua_port: Option<NonZeroU16>,
        #[serde(default)] simulate: bool,
        partner_of: Option<Name>,
    }

    Device {
        name: Name,
        gateway: Name,
        address: Option<Addresses>,
        port: Option<NonZeroU16>,
        serial: Option<Serial>,
        unit_id: Option<u8>,
        timeout_ms: Option<NonZeroU32>,
        #[serde(default)] admits: Admits,
        requests_at_once: Option<NonZeroU8>,
        #[serde(default)] word_order: WordOrder,
        heartbeat: Option<u16>,
        #[serde(default)] simulate: bool,
        #[serde(default)] inputs: Vec<Channel>,
        #[serde(default)] outputs: Vec<Channel>,
    }

    Channel {
        tag: Name,
        table: Table,
        address: u16,
        format: Option<Format>,
        raw: Option<[Number; 2]>,
    }

    Serial {
        port: PathBuf,
        baud: Option<u32>,
        #[serde(default)] parity: Parity,
        stop_bits: Option<u8>,
    }

    Controller {
        name: Name,
        gateway: Name,
        address: Addresses,
        port: Option<NonZeroU16>,
        slot: Option<u8>,
        timeout_ms: Option<NonZeroU32>,
        requests_at_once: Option<NonZeroU8>,
        heartbeat: Option<Name>,
        #[serde(default)] inputs: Vec<TagChannel>,
        #[serde(default)] outputs: Vec<TagChannel>,
    }

    TagChannel {
        tag: Name,
        path: Name,
        #[serde(rename = "type")] kind: TagType,
        raw: Option<[Number; 2]>,
    }

    Unit {
        name: Name,
        gateways: Vec<Name>,
        graphic: Option<Name>,
        #[serde(default)] points: Vec<Point>,
        #[serde(default)] sensors: Vec<Sensor>,
        #[serde(default)] actuators: Vec<Actuator>,
        #[serde(default)] loops: Vec<Loop>,
        #[serde(default)] motors: Vec<Motor>,
        #[serde(default)] alarms: Vec<Alarm>,
        #[serde(default)] calculations: Vec<Calculation>,
        #[serde(default)] programs: Vec<Program>,
        #[serde(default)] phases: Vec<Program>,
        #[serde(default)] recipes: Vec<Recipe>,
        simulate_reactor: Option<Reactor>,
    }

    Point {
        name: Name,
        #[serde(default)] description: Text,
        #[serde(default)] states: Vec<Name>,
        #[serde(default)] unit: String,
        span: [Number; 2],
        initial: Option<Number>,
    }

    Sensor {
        name: Name,
        #[serde(default)] description: Text,
        #[serde(default)] states: Vec<Name>,
        #[serde(default)] unit: String,
        span: [Number; 2],
        simulate: Option<Response>,
    }

    Actuator {
        name: Name,
        #[serde(default)] description: Text,
        safe: Safe,
        #[serde(default)] rest: Percent,
        #[serde(default)] actions: bool,
        follows: Option<Name>,
        #[serde(default)] interlocks: Vec<Condition>,
        #[serde(default)] simulate_burst: bool,
    }

    Loop {
        name: Name,
        #[serde(default)] description: Text,
        pv: Name,
        actuator: Option<Name>,
        #[serde(default)] split: Vec<Leg>,
        cascade: Option<Name>,
        master: Option<Name>,
        setpoint_from: Option<Name>,
        #[serde(default)] select_low: Vec<Name>,
        #[serde(default)] select_high: Vec<Name>,
        sample: Option<Name>,
        setpoint: Number,
        setpoint_limits: Option<[Number; 2]>,
        output_limits: Option<[Percent; 2]>,
        mode: Option<Mode>,
        #[serde(default)] direct: bool,
        gain: Positive,
        integral_s: Option<Positive>,
        derivative_s: Option<Positive>,
        ramp_per_min: Option<Positive>,
        ratio: Option<Ratio>,
        feedforward: Option<Feedforward>,
        track: Option<Tracking>,
        #[serde(default)] latch: bool,
    }

    Leg {
        actuator: Name,
        closed_at: Percent,
        open_at: Percent,
    }

    Ratio {
        of: Name,
        initial: Option<Number>,
        limits: [Number; 2],
    }

    Feedforward {
        from: Name,
        gain: Number,
    }

    Tracking {
        when: Vec<Condition>,
        output: Percent,
    }

    Motor {
        actuator: Name,
        command: Option<Command>,
        auto: Option<OnOff>,
        #[serde(default)] permissives: Vec<Condition>,
        #[serde(default)] interlocks: Vec<Condition>,
        confirm: Option<Confirmation>,
    }

    Confirmation {
        when: Condition,
        within_s: Positive,
    }

    Alarm {
        name: Name,
        when: Condition,
        text: String,
        priority: Option<Priority>,
        #[serde(default)] deadband: NotNegative,
        on_delay_s: Option<NotNegative>,
        off_delay_s: Option<NotNegative>,
        unless: Option<Condition>,
    }

    Calculation {
        name: Name,
        #[serde(default)] description: Text,
        #[serde(default)] states: Vec<Name>,
        value: Spanned<String>,
        #[serde(default)] unit: String,
        span: [Number; 2],
        #[serde(default)] curve: Vec<[Number; 2]>,
        dead_time_s: Option<Positive>,
        lag_s: Option<Positive>,
        lead_s: Option<Positive>,
        total: Option<Total>,
    }

    Total {
        per_s: Positive,
        reset: Condition,
    }

    Program {
        name: Name,
        file: Name,
        #[serde(default)] libraries: Vec<Name>,
        #[serde(default)] latch: bool,
        max_instructions: Option<NonZeroU32>,
    }

    Recipe {
        name: Name,
        #[serde(default)] parameters: Vec<Point>,
        steps: Vec<Step>,
    }

    Step {
        name: Name,
        phase: Option<Name>,
        #[serde(default)] with: BTreeMap<Name, Given>,
        after: Option<Vec<Name>>,
    }

    OnOff {
        pv: Name,
        start: Number,
        stop: Number,
    }

    Response {
        start: Number,
        lag_s: Option<Positive>,
        fill_rate: Option<Number>,
        #[serde(default)] gains: BTreeMap<Name, Number>,
        noise_percent: Option<Percent>,
    }

    Reactor {
        temperature: Name,
        concentration: Name,
        jacket: Name,
    }
}

impl Unit {
    pub fn makes_batches(&self) -> bool {
        !self.phases.is_empty() || !self.recipes.is_empty()
    }

    /// The position of the loop that takes its setpoint from `outer`.
    pub fn inner_of(&self, outer: &Loop) -> Option<usize> {
        self.loops.iter().position(|inner| outer.cascade.as_ref() == Some(&inner.name))
    }

    /// How many sources of a remote setpoint a loop has.
    pub fn remotes_of(&self, inner: &Loop) -> usize {
        let outers = self.loops.iter().filter(|outer| outer.cascade.as_ref() == Some(&inner.name));
        let own = [inner.ratio.is_some() || inner.master.is_some(), inner.setpoint_from.is_some()];
        outers.count() + own.into_iter().filter(|&is_given| is_given).count()
    }

    /// The highest mode that a loop can be asked for, which is also its usual one.
    pub fn highest_mode(&self, table: &Loop) -> Mode {
        if self.remotes_of(table) > 0 { Mode::Cascade } else { Mode::Auto }
    }
}

impl Program {
    /// Its own file, and then its libraries.
    pub fn paths(&self) -> impl Iterator<Item = &Name> {
        [&self.file].into_iter().chain(&self.libraries)
    }
}

pub const LARGEST: f64 = 1e30;
/// The largest whole number that a point holds exactly.
pub const LARGEST_WHOLE: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// A number that is checked as it is read, so that the error points at it.
macro_rules! numbers {
    ($($name:ident: $valid:expr, $expected:literal;)*) => {$(
        #[derive(Clone, Copy, Default, Deserialize)]
        #[serde(try_from = "f64")]
        pub struct $name(pub f64);

        impl TryFrom<f64> for $name {
            type Error = String;
            fn try_from(value: f64) -> Result<Self, String> {
                let refusal = || format!("{value} is out of range, expected {}", $expected);
                $valid.contains(&value).then_some(Self(value)).ok_or_else(refusal)
            }
        }

        impl Shape for $name {
            fn shape() -> Value {
                let (least, most) = $valid.into_inner();
                json!({ "type": "number", "minimum": least, "maximum": most })
            }
        }
    )*};
}

numbers! {
    Number: -LARGEST..=LARGEST, "a finite number";
    Positive: 1e-30..=LARGEST, "a number above 0";
    NotNegative: 0.0..=LARGEST, "0 or more";
    Percent: 0.0..=100.0, "a percentage from 0 to 100";
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "not a value, expected a number or the name of a parameter")]
pub enum Given {
    Number(Number),
    Parameter(String),
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "not a safe state, expected a percentage from 0 to 100, or \"hold\"")]
pub enum Safe {
    At(Percent),
    Hold(Hold),
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Hold {
    Hold,
}
