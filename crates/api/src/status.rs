//! What a copy says of itself and its neighbours.

use std::collections::BTreeMap;

use baton_wire::Editions;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::AdapterStatus;

/// How far a copy's answers can be trusted.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum State {
    /// It answers nothing but its status.
    CatchingUp,
    /// It may lack saved writes: its token has ended, and no majority is back.
    Provisional,
    /// It holds every saved write.
    Serving,
    /// It drives alone, under the arbiter's token.
    Survivor,
}

/// What a copy says of itself and of its line.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Its line.
    pub line: String,
    /// Its name.
    pub copy: String,
    /// How far its answers can be trusted.
    pub state: State,
    /// The newest epoch that it knows, or 0 before the first.
    pub epoch: u64,
    /// The copy that it believes is driving.
    pub holder: Option<String>,
    /// The revision of the line that it runs. The line's file is 1.
    #[serde(default)]
    pub revision: u64,
    /// Where it stands in the line's log of writes.
    #[serde(default)]
    pub log: LogStatus,
    /// The edition of keys that it has `used` for signing, and one that it trusts `also`.
    #[schema(value_type = Object)]
    pub keys: Editions,
    /// What it is waiting for. Empty when all is well.
    pub waiting: Vec<Wait>,
    /// The line's programs that have stopped, other than by hand, and its phases that have faulted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stopped_logic: Vec<Wait>,
    /// The other copies, as it sees them.
    pub peers: Vec<Neighbour>,
    /// The gateways, as it sees them.
    pub gateways: Vec<Neighbour>,
    /// The gateways that are taking computed outputs from the holder, by their own last word.
    pub driven: Vec<String>,
    /// The programs that speak OPC UA and Sparkplug for it, if its line has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub adapters: Vec<AdapterStatus>,
    /// Each network of a line that has two.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub networks: Vec<crate::NetworkStatus>,
    /// Each machine that has a node of the line, and what its loss would cost.
    #[serde(default)]
    pub machines: Vec<crate::MachineStatus>,
    /// Whether its disk was found empty, corrupt or old, and has yet to be refilled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost_disk: bool,
    /// The other copies whose records it has fetched in full. Absent while it can exchange none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_records_of: Option<Vec<String>>,
}

impl Status {
    /// Whether its file is not the line's. The gateways' is, since they obey no copy with another.
    pub fn runs_other_logic(&self) -> bool {
        let any_is = |link| self.gateways.iter().any(|gateway| gateway.link == link);
        any_is(Link::OtherConfiguration) && !any_is(Link::Up)
    }

    /// Whether no gateway takes commands. A copy that hears none has only the holder's word for it.
    pub fn sees_no_output(&self) -> bool {
        let hears_any = self.gateways.iter().any(|gateway| gateway.link == Link::Up);
        self.holder.is_none() || hears_any && self.driven.is_empty()
    }

    /// The nodes that it talks to although their files differ from its own.
    pub fn with_other_files(&self) -> Vec<&str> {
        let differing = self.peers.iter().chain(&self.gateways).filter(|node| node.other_file);
        differing.map(|node| node.name.as_str()).collect()
    }

    /// All this in one line.
    pub fn summary(&self) -> String {
        let state = <&str>::from(self.state).replace('_', " ");
        let holder = self.holder.iter().map(|holder| format!("{holder} drives"));
        let waits = self.waiting.iter().map(|wait| wait.reason.clone());
        holder.chain(waits).fold(state, |text, more| format!("{text}; {more}"))
    }
}

/// A copy's place in its line's log of writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct LogStatus {
    /// The copy that orders the writes, if it hears one. That need not be the holder.
    pub leader: Option<String>,
    /// The last leader's term that it joined.
    pub view: u64,
    /// How many entries it knows to be committed.
    pub position: u64,
    /// The copies that were silent for 30 s and have not caught up since. No restart waits for them, and they help to save no write.
    #[serde(default)]
    pub out_of_sync: Vec<String>,
}

/// Something that a copy is waiting for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    /// What, in plain words.
    pub reason: String,
    /// What an operator can do about it.
    pub remedy: String,
}

/// Another node of the line.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Neighbour {
    /// Its name.
    pub name: String,
    /// Whether it is heard.
    pub link: Link,
    /// How long ago it was last heard, if ever.
    pub silent_ms: Option<u64>,
    /// The keys that a gateway last said it had.
    #[schema(value_type = Option<Object>)]
    pub keys: Option<Editions>,
    /// Whether it is a gateway that last said it simulates its devices.
    #[serde(default)]
    pub simulated: bool,
    /// Whether its file differs from this copy's, though not so far that the two do not talk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub other_file: bool,
    /// Whether that is because it last said that it runs another revision.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub other_revision: bool,
    /// Whether it is a gateway whose disk hangs, or takes no writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_fails: bool,
    /// The gateway whose devices it shares, if its line's file makes it a partner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partner_of: Option<String>,
    /// Whether it is a gateway whose partner writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spare: bool,
    /// A gateway's devices that are `silent` or `slow`, or `refuses_writes`, `refuses_reads`, `refuses_read_back` or `misses_commands`, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub faulty_devices: BTreeMap<String, baton_model::DeviceFault>,
}

/// Whether another node is heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Link {
    /// It has been heard within the last lease.
    Up,
    /// It has not.
    Silent,
    /// It runs another configuration, so the two do not talk.
    OtherConfiguration,
    /// Its release, or this copy's, cannot speak the line's protocol, so the two do not talk.
    OtherRelease,
}
