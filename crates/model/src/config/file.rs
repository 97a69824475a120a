//! The file as it is written. `docs/configuration.md` explains each key.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::{NonZeroU16, NonZeroU32};

use serde::Deserialize;
use toml::Spanned;

use crate::{Command, Mode, Restart, Takeover};

pub type Name = Spanned<String>;

/// A table of the file. A key that is not listed is a mistake.
macro_rules! tables {
    ($($(#[$meta:meta])* $name:ident { $($(#[$key_meta:meta])* $key:ident: $type:ty,)* })*) => {$(
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        $(#[$meta])*
        pub struct $name { $($(#[$key_meta])* pub $key: $type,)* }
    )*};
}

tables! {
    File {
        name: Name,
        #[serde(default)] takeover: Takeover,
        #[serde(default)] restart: Restart,
        catch_up_rate: Option<NonZeroU32>,
        #[serde(default)] timing: Timing,
        #[serde(default)] simulation: Simulation,
        copy: Vec<Node>,
        gateway: Vec<Node>,
        unit: Vec<Unit>,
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
    }

    #[derive(Default)]
    Simulation {
        sensor_rate: u32,
    }

    Node {
        name: Name,
        address: Spanned<IpAddr>,
        lease_port: Option<NonZeroU16>,
        points_port: Option<NonZeroU16>,
        http_port: Option<NonZeroU16>,
    }

    Unit {
        name: Name,
        gateways: Vec<Name>,
        #[serde(default)] points: Vec<Point>,
        #[serde(default)] sensors: Vec<Sensor>,
        #[serde(default)] actuators: Vec<Actuator>,
        #[serde(default)] loops: Vec<Loop>,
        #[serde(default)] motors: Vec<Motor>,
        simulate_reactor: Option<Reactor>,
    }

    Point {
        name: Name,
        #[serde(default)] unit: String,
        span: [Number; 2],
        initial: Option<Number>,
    }

    Sensor {
        name: Name,
        #[serde(default)] unit: String,
        span: [Number; 2],
        simulate: Option<Response>,
    }

    Actuator {
        name: Name,
        safe: Safe,
        #[serde(default)] rest: Percent,
        #[serde(default)] actions: bool,
        follows: Option<Name>,
        #[serde(default)] simulate_burst: bool,
    }

    Loop {
        name: Name,
        pv: Name,
        actuator: Name,
        setpoint: Number,
        setpoint_limits: Option<[Number; 2]>,
        output_limits: Option<[Percent; 2]>,
        mode: Option<Mode>,
        #[serde(default)] direct: bool,
        gain: Positive,
        integral_s: Option<Positive>,
        derivative_s: Option<Positive>,
    }

    Motor {
        actuator: Name,
        command: Option<Command>,
        auto: Option<OnOff>,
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
    )*};
}

numbers! {
    Number: -1e30..=1e30, "a finite number";
    Positive: 1e-30..=1e30, "a number above 0";
    Percent: 0.0..=100.0, "a percentage from 0 to 100";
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
