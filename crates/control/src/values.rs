//! The values of the points that control reads and writes.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_model::{GatewayId, Line, PointId, PointKind};

/// How long a save may go unconfirmed before it is asked for again.
const RETRY_S: f64 = 2.0;
/// In a flood of more saves than this, the rest wait until these are confirmed.
const LARGEST_BATCH: usize = 2_000;

/// Written points, computed points and the gateways' inputs. NaN stands for no good value.
#[derive(Debug)]
pub struct Values {
    written: Vec<f64>,
    /// Which written points have been written since their block last asked.
    fresh: Vec<bool>,
    /// What control has written and not yet seen saved. It hides `written`, so that an older write
    /// that is still on its way cannot undo a latch.
    proposals: BTreeMap<PointId, Proposal>,
    /// As last published, by us or by an earlier holder. Their ids follow the written points'.
    computed: Vec<f32>,
    /// Every gateway's inputs, one gateway after another, which is also the order of their ids.
    input_ids: Vec<PointId>,
    inputs: Vec<f32>,
    inputs_of: Vec<Range<usize>>,
}

#[derive(Debug)]
struct Proposal {
    value: f64,
    /// The gateway whose cycles ask for it.
    gateway: GatewayId,
    due_in_s: f64,
}

impl Values {
    pub fn new(line: &Line) -> Self {
        let catalog = &line.catalog;
        let written = catalog.range_of(PointKind::Written);
        let mut input_ids = Vec::new();
        let inputs_of = line.gateways.iter().map(|gateway| {
            let start = input_ids.len();
            input_ids.extend(&gateway.inputs);
            start..input_ids.len()
        });
        Self {
            inputs_of: inputs_of.collect(),
            fresh: vec![false; written.len()],
            written: written.map(|id| catalog.initial(PointId(id))).collect(),
            proposals: BTreeMap::new(),
            computed: vec![f32::NAN; catalog.range_of(PointKind::Computed).len()],
            inputs: vec![f32::NAN; input_ids.len()],
            input_ids,
        }
    }

    /// The value of any point that control knows, if it has a good one.
    pub fn get(&self, id: PointId) -> Option<f64> {
        let value = match id.index().checked_sub(self.written.len()) {
            None => self.setting(id),
            Some(at) if at < self.computed.len() => self.computed[at].into(),
            Some(_) => self.inputs[self.input_ids.binary_search(&id).ok()?].into(),
        };
        value.is_finite().then_some(value)
    }

    /// A written point's value: it always has one.
    pub fn setting(&self, id: PointId) -> f64 {
        self.proposals.get(&id).map_or(self.written[id.index()], |proposal| proposal.value)
    }

    pub fn set(&mut self, id: PointId, value: f64) {
        self.written[id.index()] = value;
        self.fresh[id.index()] = true;
        if self.setting(id) == value {
            self.proposals.remove(&id);
        }
    }

    pub fn propose(&mut self, gateway: GatewayId, id: PointId, value: f64) {
        if self.setting(id) != value {
            self.proposals.insert(id, Proposal { value, gateway, due_in_s: 0.0 });
        }
    }

    /// A gateway's proposals if any is new or overdue: all together, so that a trip, its alarm and
    /// its journal entry are saved whole or not at all.
    pub fn proposals_due(&mut self, gateway: GatewayId, elapsed_s: f64) -> Vec<(PointId, f64)> {
        let is_due = self.proposals.values().any(|p| p.gateway == gateway && p.due_in_s <= 0.0);
        let ours = self.proposals.iter_mut().filter(|(_, proposal)| proposal.gateway == gateway);
        let due = ours.filter_map(|(&id, proposal)| {
            proposal.due_in_s = if is_due { RETRY_S } else { proposal.due_in_s - elapsed_s };
            is_due.then_some((id, proposal.value))
        });
        due.take(LARGEST_BATCH).collect()
    }

    /// Whether the point was written since the last call, even if with the same value.
    pub fn take_fresh(&mut self, id: PointId) -> bool {
        std::mem::take(&mut self.fresh[id.index()])
    }

    pub fn inputs_mut(&mut self, gateway: GatewayId) -> &mut [f32] {
        &mut self.inputs[self.inputs_of[gateway.index()].clone()]
    }

    pub fn computed_mut(&mut self, id: PointId) -> &mut f32 {
        &mut self.computed[id.index() - self.written.len()]
    }

    /// Forgets all that this copy computed or proposed in an earlier tenure.
    pub fn restore(&mut self, computed: &[(PointId, f32)]) {
        self.proposals.clear();
        self.computed.fill(f32::NAN);
        for &(id, value) in computed {
            *self.computed_mut(id) = value;
        }
    }
}
