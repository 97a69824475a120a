//! What a copy and its adapters tell each other. An adapter is a program that speaks another protocol for it, or keeps its history.

use std::net::{IpAddr, SocketAddr};

use baton_model::{Line, Mqtt, OpcUa, Retention};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::State;

/// The header in which an adapter says whose request it relays: its own token, a space, and an address.
pub const RELAYED_HEADER: &str = "baton-relayed";
/// The file in an adapter's directory that holds its [`AdapterCredentials`].
pub const CREDENTIALS_FILE: &str = "adapter.json";

/// What an adapter does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AdapterKind {
    /// It serves SCADA clients.
    Opcua,
    /// It publishes to an MQTT broker.
    Sparkplug,
    /// It keeps the past of every point.
    History,
}

impl AdapterKind {
    /// Every kind.
    pub fn each() -> impl Iterator<Item = Self> {
        <Self as strum::VariantArray>::VARIANTS.iter().copied()
    }

    /// Those that each copy of `line` has.
    pub fn all_of(line: &Line) -> impl Iterator<Item = Self> + use<> {
        let opcua = line.each_copy().any(|copy| copy.opcua.is_some()).then_some(Self::Opcua);
        let sparkplug = line.mqtt.as_ref().map(|_| Self::Sparkplug);
        [opcua, sparkplug, line.history.map(|_| Self::History)].into_iter().flatten()
    }

    /// The name of the program.
    pub fn program(self) -> String {
        format!("baton-{self}")
    }

    /// The name of this adapter of `copy`. No node has a dot in its name.
    pub fn name_at(self, copy: &str) -> String {
        format!("{copy}.{self}")
    }

    /// The name of the token by which `copy` knows this adapter.
    pub fn token_name_at(self, copy: &str) -> String {
        format!("adapter.{copy}.{self}")
    }
}

/// All that an adapter needs to reach its copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdapterCredentials {
    /// The root of the copy's API.
    pub http: String,
    /// The certificate, in PEM, of the authority that vouches for a copy that speaks TLS.
    pub authority: Option<String>,
    /// The address to send from.
    pub address: IpAddr,
    /// The root and the address on a second network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second: Option<(String, IpAddr)>,
    /// A viewer's token, which is the adapter's own.
    pub token: String,
}

/// What an adapter tells its copy, several times a second.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdapterReport {
    /// A number that is new whenever its process is.
    pub life: u32,
    /// Whether it has finished starting.
    pub ready: bool,
    /// What keeps it from its work, such as a broker that does not answer.
    pub trouble: Option<String>,
    /// Where it takes requests that the copy passes on, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listener: Option<AdapterListener>,
}

/// Where an adapter takes its copy's requests.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdapterListener {
    /// An address and a port. A copy uses it only if it is on loopback.
    #[schema(value_type = String, example = "127.0.0.1:40000")]
    pub socket: SocketAddr,
    /// The bearer token that it wants there.
    pub secret: String,
}

/// The copy's answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AdapterAnswer {
    /// Where it stands at this moment.
    pub copy_state: CopyState,
    /// What its line's file asks of adapters.
    pub settings: AdapterSettings,
    /// A number that is new whenever its catalog may be.
    pub catalog: u32,
    /// The revision that it runs. An earlier release does not say.
    #[serde(default)]
    pub revision: u64,
    /// Its clock, in microseconds. An earlier release does not say.
    pub clock_us: Option<u64>,
}

/// Where a copy stands in its line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct CopyState {
    /// How far its answers can be trusted.
    pub state: State,
    /// Whether it hears no majority.
    pub is_cut_off: bool,
    /// Whether its disk has been failing, or its values stale, for some seconds. An earlier release does not say.
    #[serde(default)]
    pub is_impaired: bool,
    /// Whether it has seen no gateway driven for a second. A survivor may then be driving beyond a cut.
    #[serde(default)]
    pub sees_nothing_driven: bool,
    /// The epoch under which it holds a lease, if it does.
    pub holds: Option<u64>,
}

/// What a line's file asks of a copy's adapters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AdapterSettings {
    /// The line.
    pub line: String,
    /// The copy.
    pub copy: String,
    /// All the line's copies, in order.
    pub copies: Vec<String>,
    /// Where to serve OPC UA.
    #[schema(value_type = Option<Object>)]
    pub opcua: Option<OpcUa>,
    /// Where each of `copies` serves it, in the same order.
    #[schema(value_type = Vec<Object>)]
    pub opcua_of_copies: Vec<OpcUa>,
    /// Where to publish.
    #[schema(value_type = Option<Object>)]
    pub mqtt: Option<Mqtt>,
    /// How much history to keep.
    #[schema(value_type = Option<Object>)]
    pub history: Option<Retention>,
}

/// One of a copy's adapters, as the copy sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AdapterStatus {
    /// Which it is.
    pub kind: AdapterKind,
    /// Whether it has lately said that it is ready.
    pub up: bool,
    /// What it says keeps it from its work.
    pub trouble: Option<String>,
    /// How often it has started since the copy did.
    pub starts: u64,
}
