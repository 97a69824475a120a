//! What a copy and its doors tell each other. A door is a program that speaks another protocol for it.

use std::net::IpAddr;

use baton_model::{Line, Mqtt, OpcUa};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::State;

/// The header in which a door says whose request it relays: its own token, a space, and an address.
pub const RELAYED_HEADER: &str = "baton-relayed";
/// The file in a door's directory that holds its [`Papers`].
pub const PAPERS_FILE: &str = "door.json";

/// Which protocol a door speaks.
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
pub enum DoorKind {
    /// It serves SCADA clients.
    Opcua,
    /// It publishes to an MQTT broker.
    Sparkplug,
}

impl DoorKind {
    /// Those that each copy of `line` has.
    pub fn all_of(line: &Line) -> impl Iterator<Item = Self> + use<> {
        let opcua = line.copies.iter().any(|copy| copy.opcua.is_some()).then_some(Self::Opcua);
        opcua.into_iter().chain(line.mqtt.as_ref().map(|_| Self::Sparkplug))
    }

    /// The name of the program.
    pub fn program(self) -> String {
        format!("baton-{self}")
    }

    /// The name of this door of `copy`. No node has a dot in its name.
    pub fn name_at(self, copy: &str) -> String {
        format!("{copy}.{self}")
    }

    /// The name of the token by which `copy` knows this door.
    pub fn token_name_at(self, copy: &str) -> String {
        format!("door.{copy}.{self}")
    }
}

/// All that a door needs to reach its copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Papers {
    /// The root of the copy's API.
    pub http: String,
    /// The certificate, in PEM, of the authority that vouches for a copy that speaks TLS.
    pub authority: Option<String>,
    /// The address to send from.
    pub address: IpAddr,
    /// A viewer's token, which is the door's own.
    pub token: String,
}

/// What a door tells its copy, several times a second.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DoorReport {
    /// A number that is new whenever its process is.
    pub life: u32,
    /// Whether it has finished starting.
    pub ready: bool,
    /// What keeps it from its work, such as a broker that does not answer.
    pub trouble: Option<String>,
}

/// The copy's answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Briefing {
    /// Where it stands at this moment.
    pub footing: Footing,
    /// What its line's file asks of doors.
    pub settings: DoorSettings,
    /// A number that is new whenever its catalog may be.
    pub catalog: u32,
}

/// Where a copy stands in its line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Footing {
    /// How far its answers can be trusted.
    pub state: State,
    /// Whether it hears no majority.
    pub is_cut_off: bool,
    /// The epoch under which it holds a lease, if it does.
    pub holds: Option<u64>,
}

/// What a line's file asks of a copy's doors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoorSettings {
    /// The line.
    pub line: String,
    /// The copy.
    pub copy: String,
    /// All the line's copies, in order.
    pub copies: Vec<String>,
    /// Where to serve OPC UA.
    #[schema(value_type = Option<Object>)]
    pub opcua: Option<OpcUa>,
    /// Where to publish.
    #[schema(value_type = Option<Object>)]
    pub mqtt: Option<Mqtt>,
}

/// One of a copy's doors, as the copy sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DoorStatus {
    /// Which it is.
    pub kind: DoorKind,
    /// Whether it has lately said that it is ready.
    pub up: bool,
    /// What it says keeps it from its work.
    pub trouble: Option<String>,
    /// How often it has started since the copy did.
    pub starts: u64,
}
