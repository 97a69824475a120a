//! What the nodes have logged and reported, for stories to read.

use std::collections::BTreeMap;

use baton_audit::Time;
use baton_line::{HolderHistory, Record};
use baton_model::{CopyId, GatewayId};

/// All that the nodes have told of, in order.
#[derive(Debug, Default)]
pub struct History {
    /// When a pair's devices were both given a command, and by which gateway.
    pub heartbeats: Vec<(Time, GatewayId)>,
    /// Each change of an output behind a pair: its section, its position and its value.
    pub moves: Vec<(Time, GatewayId, usize, f32)>,
    /// What each holder has given its copy to record of alarms and trips.
    pub alarm_changes: Vec<baton_model::AlarmChange>,
    /// The gateways' logs.
    pub log: Vec<(Time, GatewayId, Record)>,
    /// What the copies reported of elections and leases.
    pub lease_events: Vec<(Time, CopyId, baton_lease::Event)>,
    /// What they reported of their points.
    pub point_events: Vec<(Time, CopyId, baton_points::Event)>,
    /// What each copy's points have told its driving side in its present life, apart from being in touch.
    pub notices: BTreeMap<CopyId, Vec<baton_points::Notice>>,
    /// The tokens that a copy turned down as soon as it saw them.
    pub refusals: Vec<(Time, CopyId, baton_lease::TokenError)>,
    /// What each gateway last told each copy of the past.
    pub histories: BTreeMap<(GatewayId, CopyId), HolderHistory>,
}
