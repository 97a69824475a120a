//! The bodies of the HTTP API, for the server and its clients alike.

use std::collections::BTreeMap;

use baton_lease::{Petition, Token};
use baton_model::Domain;
use baton_wire::Editions;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AdapterStatus, Role};

pub use baton_points::MAX_BATCH;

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

/// The owner of a bearer token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// The name under which its changes are recorded.
    pub name: String,
    /// What it may do.
    pub role: Role,
}

/// Which tokens a copy accepts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokensInForce {
    /// A digest of them all, which is the same at copies that accept the same.
    pub fingerprint: String,
    /// For an engineer: their list, if the plant's key has signed it. The next is made from that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub list: Option<crate::SignedRevision>,
    /// Whether its disk has yet to take them, so that a restart could bring earlier ones back.
    #[serde(default)]
    pub unsaved: bool,
}

/// All that a line has.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Catalog {
    /// Its points.
    pub points: Vec<CatalogPoint>,
    /// Its control loops.
    pub loops: Vec<CatalogLoop>,
    /// Its actuators.
    pub actuators: Vec<CatalogActuator>,
    /// The counts of its system alarms, which are read like points.
    #[serde(default)]
    pub alarm_counts: Vec<CatalogPoint>,
}

impl Catalog {
    /// The same, with the actuators and the counts among the points too. A point hides an actuator of its name.
    #[must_use]
    pub fn with_readables(mut self) -> Self {
        let taken =
            std::collections::HashSet::<&str>::from_iter(self.points.iter().map(|it| &*it.name));
        let readable = self.actuators.iter().filter(|it| !taken.contains(&*it.name));
        let points = Vec::from_iter(readable.map(|it| CatalogPoint {
            name: it.name.clone(),
            description: it.description.clone(),
            kind: Kind::Actuator,
            unit: "%".into(),
            min: 0.0,
            max: 100.0,
            whole: false,
            choices: Vec::new(),
            states: BTreeMap::new(),
            steers_program: false,
            in_recipe: None,
            moves: None,
            usage: None,
            role: None,
        }));
        self.points.extend(points);
        self.points.extend_from_slice(&self.alarm_counts);
        self
    }
}

/// One point of a catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CatalogPoint {
    /// Its tag.
    pub name: String,
    /// What people call it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub description: String,
    /// Who gives it values.
    pub kind: Kind,
    /// Its engineering unit.
    pub unit: String,
    /// The low end of its span.
    pub min: f64,
    /// The high end of its span.
    pub max: f64,
    /// Whether it takes only whole numbers, as a choice or a code does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole: bool,
    /// The name of each of its values from 0, if it stands for a choice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub choices: Vec<String>,
    /// The names of its values, if it stands for a code, such as a trip. Some values may have none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub states: BTreeMap<i32, String>,
    /// Whether it is a written point that a program or phase goes by or assigns to, so that a change of it may start anything.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub steers_program: bool,
    /// What its recipe says, if it is the next batch's amount.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_recipe: Option<f64>,
    /// An actuator that follows this written point, or is switched, limited or controlled by it, however indirectly.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moves: Option<String>,
    /// What it is for, if it is a written point: a `setting`, a `mode` that can move machinery, a `trip`, the next batch's `amount`, or a `record` that no backup keeps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub usage: Option<baton_model::Usage>,
    /// The least role that may write it, if it is a written point.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
}

impl CatalogPoint {
    /// Each of its values that has a name.
    pub fn names(&self) -> impl Iterator<Item = (i32, &String)> {
        (0..).zip(&self.choices).chain(self.states.iter().map(|(&value, name)| (value, name)))
    }

    /// The values that it takes.
    pub fn domain(&self) -> Domain<'_, String> {
        Domain { min: self.min, max: self.max, is_whole: self.whole, choices: &self.choices }
    }
}

/// Who gives a point its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Clients.
    Written,
    /// A gateway.
    Measured,
    /// The holder.
    Computed,
    /// An actuator's gateway. A copy lists those apart, and none among its points.
    Actuator,
}

impl From<baton_model::PointKind> for Kind {
    fn from(kind: baton_model::PointKind) -> Self {
        match kind {
            baton_model::PointKind::Written => Self::Written,
            baton_model::PointKind::Computed => Self::Computed,
            baton_model::PointKind::Measured(_) => Self::Measured,
        }
    }
}

/// One control loop of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CatalogLoop {
    /// Its tag.
    pub name: String,
    /// The point that it controls.
    pub pv: String,
    /// The point that holds its setpoint.
    pub sp: String,
    /// What it moves.
    pub actuator: String,
}

/// One actuator of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CatalogActuator {
    /// Its tag.
    pub name: String,
    /// What people call it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub description: String,
    /// The gateway that reaches it.
    pub gateway: String,
    /// Whether it takes one-shot actions.
    pub actions: bool,
    /// The written point that positions it, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<String>,
}

/// A read.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    /// The names of the points.
    #[schema(example = json!(["R01-RCP001", "R01-FT101"]))]
    pub points: Vec<String>,
    /// Whether to ask a majority first, so that no write that is saved by now can be missing.
    #[serde(default)]
    pub confirm: bool,
}

/// The answer to a read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Readings {
    /// The state of the copy that answered.
    pub state: State,
    /// The points asked for, by name.
    pub points: BTreeMap<String, Reading>,
    /// The revision whose catalog describes them.
    #[serde(default)]
    pub revision: u64,
}

/// One event of a watch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WatchEvent {
    /// The state of the copy that sent it.
    pub state: State,
    /// The points whose value or quality has changed, by name.
    pub points: BTreeMap<String, Reading>,
    /// The revision whose catalog describes them.
    #[serde(default)]
    pub revision: u64,
    /// How long after the watch's first event it was sent. If more time has passed at the client, it is that far behind.
    pub sent_ms: u64,
}

/// One point's value.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    /// The value, if this copy can vouch for one. At one copy it never goes backward.
    pub value: Option<f64>,
    /// Its place in the fixed order. A point's versions sort bytewise. An actuator has none.
    pub version: Option<String>,
    /// How far the value can be trusted.
    pub quality: Quality,
    /// How old it is.
    pub age_ms: Option<u64>,
    /// Something newer that a survivor has, and that no majority is known to have saved. Its write is shown whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved: Option<f64>,
    /// What control uses instead, such as a listed override. The rest of its write may be missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_use: Option<f64>,
    /// In place of `value`, something that may be older than what this copy showed before it restarted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_known: Option<f64>,
    /// What control reads in place of a forced sensor's `value`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forced: Option<f64>,
}

impl Reading {
    /// The newest that the copy has, which is what a display shows beside the `quality`.
    pub fn latest(&self) -> Option<f64> {
        self.forced.or(self.beyond_saved()).or(self.value).or(self.last_known)
    }

    /// What control uses in place of a written point's `value`.
    pub fn beyond_saved(&self) -> Option<f64> {
        self.in_use.or(self.unsaved)
    }
}

impl From<baton_points::Reading> for Reading {
    fn from(reading: baton_points::Reading) -> Self {
        Self {
            value: reading.value,
            version: reading.version.map(|version| version.to_string()),
            quality: reading.quality.into(),
            age_ms: reading.age.map(|age| age.as_millis() as u64),
            unsaved: reading.unsaved,
            in_use: reading.in_use,
            last_known: reading.last_known,
            forced: reading.forced,
        }
    }
}

impl From<baton_points::Quality> for Quality {
    fn from(quality: baton_points::Quality) -> Self {
        match quality {
            baton_points::Quality::Good => Quality::Good,
            baton_points::Quality::Unconfirmed => Quality::Unconfirmed,
            baton_points::Quality::Forced => Quality::Forced,
            baton_points::Quality::Stale => Quality::Stale,
            baton_points::Quality::Unsaved => Quality::Unsaved,
            baton_points::Quality::Bad => Quality::Bad,
        }
    }
}

/// How far a value can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Quality {
    /// It is current.
    Good,
    /// There is no value yet, or the sensor has failed.
    Bad,
    /// This copy is cut off from its source, so there may be a newer one.
    Stale,
    /// This copy is provisional or a survivor, and may lack a saved write.
    Unconfirmed,
    /// Control uses what is in `in_use` or `unsaved`, which no majority has saved.
    Unsaved,
    /// A force or a bypass stands on it, or on its block.
    Forced,
}

/// A write, which becomes visible whole.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteRequest {
    /// The new values, by name.
    #[schema(example = json!({"R01-RCP001": 42}), value_type = BTreeMap<String, f64>)]
    pub points: crate::NamedValues,
    /// Nothing changes unless each of these written points, 5,000 at most, is at that version. `null` is for one with no value yet.
    #[schema(example = json!({}))]
    #[serde(rename = "if", default, deserialize_with = "baton_model::strict::distinct_keys")]
    pub conditions: BTreeMap<String, Option<String>>,
    /// Nothing changes unless each of these points takes its new value in this unit, or, if it has none, by this name.
    #[schema(example = json!({}))]
    #[serde(
        rename = "as",
        default,
        deserialize_with = "baton_model::strict::distinct_keys",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    pub meanings: BTreeMap<String, String>,
}

/// What a [write](WriteRequest::meanings) says of a value, for a point with this unit and these states.
pub fn meaning_of<'a>(value: f64, unit: &'a str, states: &'a BTreeMap<i32, String>) -> &'a str {
    states.get(&(value as i32)).filter(|_| unit.is_empty()).map_or(unit, String::as_str)
}

/// The answer to a write.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Written {
    /// Whether a majority has it on disk. Only a survivor says no.
    pub saved: bool,
    /// The version that each point got.
    pub versions: BTreeMap<String, String>,
    /// An earlier request had this key. This one changed nothing, and the answer is that one's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
}

/// A one-shot action.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ActionRequest {
    /// What it moves.
    #[schema(example = "R01-DP401")]
    pub actuator: String,
    /// Where to, in percent of span.
    #[schema(minimum = 0, maximum = 100)]
    pub value: f64,
    /// For how long: an hour at most.
    #[schema(minimum = 1, maximum = 3_600_000)]
    pub duration_ms: u64,
    /// The client's word that it never gave this id before the line was last reseeded. It is needed
    /// only when the line cannot tell, and says so with 409. An id that the line knows never runs again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fresh: bool,
}

/// The answer to an action.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActionAnswer {
    /// Where it stands.
    pub state: ActionState,
    /// An earlier request gave this id, perhaps days ago. This one started nothing, and the answer is about that one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// With `done`: its gateway has yet to say that it ran for its whole time, so it may still be cut.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub running: bool,
    /// With `cut`: for how long the gateway is sure to have held it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ran_ms: Option<u64>,
    /// With `cut`: `interlock`, `safe_state`, `device_lost`, `gateway_restart`, `late` or `clocks_disagree`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub why: Option<baton_model::Cut>,
}

/// Where an action stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionState {
    /// The gateway accepted it. Unless it is `running`, it ran for its whole time.
    Done,
    /// It began, and was ended early.
    Cut,
    /// It is saved and may still run.
    Pending,
    /// Its deadline passed first. It never ran and never will.
    Expired,
    /// The actuator was busy or interlocked. It never ran and never will.
    Refused,
    /// It may have run, and will not run now.
    Unknown,
}

/// A planned move of the line.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandoverRequest {
    /// The copy that is to drive.
    #[schema(example = "b")]
    pub to: String,
}

/// A planned switch of a pair of gateways.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SwitchRequest {
    /// The gateway that is to write.
    #[schema(example = "g1b")]
    pub to: String,
}

/// What the arbiter must see before it signs a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenRequest {
    /// This life of the copy, and a stamp from each gateway that it hears.
    #[serde(flatten)]
    pub petition: Petition,
    /// The revision that the copy runs, if the line's nodes have ever changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applied: Option<crate::SignedRevision>,
}

/// The arbiter's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TokenDelivery {
    /// The signed token.
    pub token: Token,
}

/// Any error, as RFC 9457 describes them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The name of the HTTP status.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What went wrong, and what to do.
    pub detail: String,
}
