//! What can be chosen about a generated plant.

use std::net::Ipv4Addr;
use std::time::Duration;

use baton_model::Timing;
use clap::{Args, FromArgMatches, ValueEnum, value_parser};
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
    /// Points on each line
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    pub points: u32,
    /// Sensor changes a second on each line
    #[arg(long, value_name = "N", default_value_t = 5_000)]
    pub sensor_rate: u32,
    /// Points a second that a starting copy may fetch [default: unlimited]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub catch_up_rate: Option<u32>,
    /// How a successor ends the old holder's lease
    #[arg(long, value_enum, default_value_t = Takeover::Fence)]
    pub takeover: Takeover,
    /// Whether a bare majority may resume after a blackout
    #[arg(long, value_enum, default_value_t = Restart::Provisional)]
    pub restart: Restart,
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

/// How a successor ends the old lease.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Takeover {
    /// By waiting until it has expired
    Wait,
    /// By revoking it at every gateway
    Fence,
}

/// Whether a bare majority may resume after a blackout.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restart {
    /// Yes, marking its answers unconfirmed until the others return
    Provisional,
    /// No: it waits for them, or for the arbiter
    Strict,
}

impl PlantOptions {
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

impl From<Takeover> for baton_model::Takeover {
    fn from(flag: Takeover) -> Self {
        match flag {
            Takeover::Wait => Self::Wait,
            Takeover::Fence => Self::Fence,
        }
    }
}

impl From<Restart> for baton_model::Restart {
    fn from(flag: Restart) -> Self {
        match flag {
            Restart::Provisional => Self::Provisional,
            Restart::Strict => Self::Strict,
        }
    }
}

fn millis(span: Duration) -> u64 {
    span.as_millis() as u64
}
