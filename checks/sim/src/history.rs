//! What the nodes have logged and reported, for stories to read.

use std::collections::BTreeMap;

use baton_audit::Time;
use baton_line::{HolderHistory, Record};
use baton_model::{CopyId, GatewayId, RevisionId};

/// Names one read from a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MajorityRead(pub(crate) usize);

/// All that the nodes have told of, in order.
#[derive(Debug, Default)]
pub struct History {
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
    /// What became of each revision that a copy was given, if it has answered.
    pub applies: BTreeMap<RevisionId, Result<(), baton_points::Error>>,
    /// What each read from a majority has shown, or `None` if it failed.
    pub majority_reads: BTreeMap<MajorityRead, Option<(f64, baton_points::Version)>>,
    /// What each gateway last told each copy of the past.
    pub histories: BTreeMap<(GatewayId, CopyId), HolderHistory>,
}
