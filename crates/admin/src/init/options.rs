//! What can be chosen about a generated plant.

use std::net::Ipv4Addr;
use std::time::Duration;

use baton_model::{Takeover, Timing};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, FromArgMatches, ValueEnum, value_parser};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The flags that `init`, `up`, `bench` and `drill` share. The default is what no flags give.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
#[command(next_help_heading = "The plant")]
pub struct PlantOptions {
    /// How many production lines
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub lines: u16,
    /// Copies of the controller on each line
    #[arg(long, value_enum, default_value_t = Copies::Three)]
    pub copies: Copies,
    /// Gateways on each line
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u8).range(1..))]
    pub gateways: u8,
    /// Give every gateway a partner, lay the nodes out on three machines, and run racks as --modbus does
    #[arg(long)]
    #[serde(default)]
    pub paired: bool,
    /// Lay the nodes out as if on three machines, so that copies and gateways share them
    #[arg(long)]
    #[serde(default)]
    pub three_machines: bool,
    /// Run each gateway's simulated rack as a process of its own, which it reaches over Modbus TCP
    #[arg(long)]
    #[serde(default)]
    pub modbus: bool,
    /// Networks that join the nodes. With 2, each node has an address on both, and either may fail
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u8).range(1..=2))]
    #[serde(default = "one")]
    pub networks: u8,
    /// Points on each line
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    #[arg(value_parser = value_parser!(u32).range(i64::from(baton_plant::FEWEST_POINTS)..))]
    pub points: u32,
    /// Sensor changes a second on each line
    #[arg(long, value_name = "N", default_value_t = 5_000)]
    pub sensor_rate: u32,
    /// Points a second that a starting copy may fetch [default: unlimited]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub catch_up_rate: Option<u32>,
    /// Whether a successor waits out the old lease, or revokes it at the gateways
    #[arg(long, value_parser = one_of::<Takeover>(["wait", "fence"]))]
    #[arg(default_value = word(Takeover::default()))]
    pub takeover: Takeover,

    /// How long a voter's promise lasts
    #[arg(long, value_name = "MS", default_value_t = millis(Timing::default().lease))]
    pub lease_ms: u64,
    /// How often the holder renews its lease
    #[arg(long, value_name = "MS", default_value_t = millis(Timing::default().renew))]
    pub renew_ms: u64,
    /// How soon an unanswered renewal is asked again
    #[arg(long, value_name = "MS", default_value_t = millis(Timing::default().retry))]
    pub retry_ms: u64,
    /// Each process gets its own address, counted up from this one
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::new(127, 20, 0, 0))]
    pub base_address: Ipv4Addr,
    /// Speak TLS on loopback too, as copies always do elsewhere
    #[arg(long)]
    #[serde(default)]
    pub tls: bool,
    /// Also run 300 function blocks of Structured Text on each line
    #[arg(long)]
    #[serde(default)]
    pub programs: bool,
    /// Keep the past of every point, beside each copy, as `up` does anyway when it generates one line
    #[arg(long)]
    #[serde(default)]
    pub history: bool,
    /// Serve OPC UA at every copy
    #[arg(long)]
    #[serde(default)]
    pub opcua: bool,
    /// Publish every line as Sparkplug B to this broker: mqtts://HOST:PORT, or mqtt:// on loopback
    #[arg(long, value_name = "URL")]
    pub mqtt: Option<String>,
}

/// How many copies each line has.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Copies {
    /// Survives the loss of one
    #[value(name = "3")]
    #[serde(rename = "3")]
    Three,
    /// Survives the loss of one, and keeps a spare
    #[value(name = "4")]
    #[serde(rename = "4")]
    Four,
    /// Survives the loss of two
    #[value(name = "5")]
    #[serde(rename = "5")]
    Five,
    /// 3, 4 and 5, line by line
    Mixed,
}

impl PlantOptions {
    /// Whether the simulated racks are processes.
    pub fn has_racks(&self) -> bool {
        self.paired || self.modbus
    }

    /// The timing of every line.
    pub fn timing(&self) -> Timing {
        Timing {
            lease: Duration::from_millis(self.lease_ms),
            renew: Duration::from_millis(self.renew_ms),
            retry: Duration::from_millis(self.retry_ms),
            ..Timing::default()
        }
    }
}

impl Default for PlantOptions {
    fn default() -> Self {
        let no_flags = Self::augment_args(clap::Command::new("")).get_matches_from([""]);
        Self::from_arg_matches(&no_flags).expect("every flag has a default")
    }
}

impl Copies {
    /// How many copies the line at this position has.
    pub fn on_line(self, position: usize) -> usize {
        match self {
            Self::Three => 3,
            Self::Four => 4,
            Self::Five => 5,
            Self::Mixed => 3 + position % 3,
        }
    }
}

/// Parses the words that a line's file uses for the same choice.
fn one_of<T>(words: [&'static str; 2]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(words).try_map(|word| serde_json::from_value(word.into()))
}

fn word(choice: impl Serialize) -> String {
    serde_json::json!(choice).as_str().expect("a choice is written as one word").into()
}

fn one() -> u8 {
    1
}

fn millis(span: Duration) -> u64 {
    span.as_millis() as u64
}
