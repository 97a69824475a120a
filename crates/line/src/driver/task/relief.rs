//! A section passes from one gateway of a pair to the other.

use std::sync::Arc;

use baton_control::{Sample, State};
use baton_model::{BootId, Epoch, GatewayId, LocalTime, Stamp, Timing};

use super::Task;
use crate::StateId;
use crate::driver::staging::{Arrears, Staging};

impl Task {
    /// Another copy may have driven since we did, so only what this gateway says counts.
    pub fn begin_with(&mut self, writer: GatewayId, obeyed_at: Option<LocalTime>) {
        self.inherited_at = obeyed_at;
        (self.writer, self.lineage, self.set_aside, self.scan) = (writer, None, None, None);
    }

    /// Goes on at the other gateway, from the state that was `obeyed` if that `is_last`, or else from the last that was sent.
    pub fn pass_to(&mut self, writer: GatewayId, obeyed: Option<StateId>, is_last: bool) {
        (self.writer, self.scan, self.last, self.fetched) = (writer, None, None, None);
        (self.staging, self.arrears) = (Staging::Idle, Arrears::default());
        self.lineage = self.lineage.take().or(self.set_aside.take());
        for lineage in self.lineage.iter_mut() {
            lineage.leave_gateway(obeyed, is_last);
        }
    }

    /// No state of this epoch or an earlier one has a later name.
    pub fn last_name(&self, epoch: Epoch) -> StateId {
        self.last_id.max(StateId { epoch, cycle: 0 })
    }

    /// Until the writer has committed a state, patches are to this one, which it has kept.
    pub fn build_on(&mut self, id: StateId, state: Arc<State>) {
        if matches!(self.staging, Staging::Idle) && self.committed().is_none() {
            self.staging = Staging::Ready { id, state, first_use: None };
        }
    }

    pub fn has_state(&self, epoch: Epoch) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.epoch == epoch)
    }

    /// Whether a gateway that holds this state, or none, would be given a step from the blank one.
    pub fn would_begin_afresh(&self, held: Option<StateId>) -> bool {
        held.is_none() && self.lineage.as_ref().is_none_or(|lineage| lineage.is_in_doubt())
    }

    pub fn keep_readback(&mut self, sample: &Sample) {
        self.whole_readback = Some(sample.taken).zip(sample.readback.clone());
    }

    /// The state can be lost between a scan's arrival and its step, which then has only the outputs to go by.
    pub(super) fn restore_readback(&mut self) {
        if self.would_begin_afresh(None)
            && let (Some((scan, _)), Some((taken, whole))) =
                (&mut self.scan, self.whole_readback.take())
            && scan.sample.taken == taken
        {
            scan.sample.readback = Some(whole);
        }
    }

    /// The state from which this life of the new writer goes on, until it has committed one.
    pub fn relieved_at(&self, life: BootId) -> Option<StateId> {
        self.lineage.as_ref()?.to_go_on_from(life).id
    }

    pub fn has_dropped(&self, id: StateId) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.has_dropped(id))
    }

    pub fn has_scan_of(&self, life: BootId) -> bool {
        self.scan.as_ref().is_some_and(|(scan, _)| scan.sample.taken.boot() == life)
    }

    pub fn committed(&self) -> Option<(StateId, Arc<State>)> {
        let named = self.lineage.as_ref()?.committed()?;
        Some((named.id?, named.state.clone()))
    }

    /// The outputs of our newest step, if it has this name.
    pub fn outputs_of(&self, id: StateId) -> Option<impl FnOnce() -> Vec<f32>> {
        let tip = Some(self.lineage.as_ref()?.tip()).filter(|tip| tip.id == Some(id))?;
        Some(|| tip.state.outputs(self.section.actuators()))
    }

    /// The writer issued this stamp no sooner than that time.
    pub fn learn_clock(&mut self, known: Option<(Stamp, LocalTime)>, timing: &Timing) {
        if let Some((stamp, at)) = known {
            self.clock_bound.learn(stamp, at, timing);
        }
    }

    /// The writer had obeyed only so much when it had what we sent at that time. A command from before then
    /// is lost, and so is that one if it `was_late`.
    pub fn repeat_if_lost(&mut self, sent: LocalTime, obeyed: Option<StateId>, was_late: bool) {
        let is_computed = self.last.as_ref().is_some_and(|last| last.computed.is_some());
        if is_computed
            && self.sent.is_some_and(|(id, at)| (was_late || at < sent) && Some(id) > obeyed)
        {
            (self.is_answered, self.sent) = (false, None);
        }
    }
}
