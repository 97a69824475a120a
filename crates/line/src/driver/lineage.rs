//! The holder's cache of one gateway's state, and the steps that it has sent since.
//!
//! A scan names the last state that the gateway committed. On a slow network that is some steps behind
//! what has been sent, so the holder goes on from its last step, and each command carries all the changes
//! since the named state. Whichever of those commands arrive, the gateway's states form one line.
//!
//! A successor's first steps are the exception: each begins from the state that it inherited. They end a
//! gap, and one that rested on an earlier would be refused once a spell of loss had made that one too old.
//! Behind a pair they are no exception, since the spare must know what to go on from if the writer is given up just then.

use std::sync::Arc;
use std::time::Duration;

use baton_control::{Carry, State};
use baton_lease::{Quote, Report};
use baton_model::{BootId, Epoch, LocalTime, Stamp};

use super::chains::Moment;
use crate::StateId;

/// Boot ids are drawn at random, so no gateway has this one.
const NO_LIFE: BootId = BootId(0);

/// A state with its name. The blank one has none.
#[derive(Clone, Debug)]
pub(super) struct Named {
    pub id: Option<StateId>,
    pub state: Arc<State>,
    /// When we computed it, if we did. The gateway can have obeyed it no sooner.
    pub made_at: Option<LocalTime>,
    /// The last entry that we had been given by then, if it took them all and none was known to be missing.
    pub moment: Option<Moment>,
    /// How old it already was at `made_at`, if it is a bequest.
    pub age_before: Duration,
}

impl Named {
    /// One that we did not compute.
    pub fn given(id: Option<StateId>, state: impl Into<Arc<State>>) -> Self {
        let (state, age_before) = (state.into(), Duration::ZERO);
        Self { id, state, made_at: None, moment: None, age_before }
    }

    pub fn age(&self, now: LocalTime) -> Option<Duration> {
        self.made_at.map(|at| now - at + self.age_before)
    }
}

#[derive(Debug)]
pub(super) struct Lineage {
    /// It is good under this fence, and under a later one only if no other copy can have driven between.
    pub epoch: Epoch,
    pub life: BootId,
    /// What the steps in flight start from, and whether the gateway has said that it holds that.
    anchor: Named,
    is_held: bool,
    /// Each with the stamp of its scan's oldest reading.
    in_flight: Vec<(Named, Stamp)>,
    /// Whether it began from the blank state, and the gateway has yet to commit any of it.
    pub is_approximate: bool,
    /// Whether we have had no other before it, in any life of the gateway.
    pub is_first: bool,
    /// Whether steps that we no longer have may still be committed on top of the anchor.
    pub has_lost_steps: bool,
    /// Whether even its first steps rest on each other.
    pub is_chained: bool,
    /// Whether the steps in flight are of an earlier revision, whose commands the gateway no longer takes.
    is_carried: bool,
}

impl Lineage {
    /// Goes on from the state that a gateway holds.
    pub fn from_held(epoch: Epoch, life: BootId, anchor: Named) -> Self {
        Self {
            epoch,
            life,
            anchor,
            is_held: true,
            in_flight: Vec::new(),
            is_approximate: false,
            is_first: false,
            is_chained: false,
            has_lost_steps: false,
            is_carried: false,
        }
    }

    /// For a gateway that holds no state. An unbroken holder goes on from the last that it sent,
    /// unless that too began from the blank one and may never have reached the devices, or another of its
    /// first steps may have been committed in that one's place.
    pub fn after_restart(last: Option<Self>, epoch: Epoch, life: BootId, blank: Named) -> Self {
        let is_first = last.is_none();
        let last = last.filter(|last| !last.is_in_doubt());
        let (anchor, is_approximate) = match last {
            // This life holds no state, so it has committed none of the steps in flight.
            Some(last) if last.life == life => (last.anchor, false),
            Some(last) => (last.tip().clone(), false),
            None => (blank, true),
        };
        Self {
            epoch,
            life,
            anchor,
            is_held: false,
            in_flight: Vec::new(),
            is_approximate,
            is_first,
            is_chained: false,
            has_lost_steps: false,
            is_carried: false,
        }
    }

    /// Whatever this life has been sent may yet be dropped. What another was sent stands.
    pub fn to_go_on_from(&self, life: BootId) -> &Named {
        if self.life == life { &self.anchor } else { self.tip() }
    }

    /// The section passes to the gateway's partner, as if to another life. A receipt may have said what was `obeyed`,
    /// though no scan has. If that `is_last`, no later step was committed.
    pub fn leave_gateway(&mut self, obeyed: Option<StateId>, is_last: bool) {
        if obeyed.and_then(|id| self.confirm(id)).is_some() && is_last {
            (self.in_flight, self.has_lost_steps) = (Vec::new(), false);
        }
        self.life = NO_LIFE;
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_approximate
            || self.is_inherited() && self.has_lost_steps
            || self.steps_stand_alone() && self.in_flight.len() > 1
    }

    /// What another copy could go on from, if it finds that this life of the gateway holds no state.
    pub fn to_bequeath(&self, life: BootId) -> Option<&Named> {
        let named = match self.life == life {
            true => (!self.is_held).then_some(&self.anchor),
            false => Some(self.tip()),
        };
        if !self.is_in_doubt() && !self.epoch.is_token() { named } else { None }
    }

    /// Goes on from another holder's state in place of the blank one.
    pub fn take_up(&mut self, anchor: Named) {
        assert!(self.is_approximate && self.in_flight.is_empty(), "replaced a state in use");
        (self.anchor, self.is_approximate) = (anchor, false);
    }

    /// Whether it may still be of use, after this report of the gateway's.
    pub fn outlasts(&self, report: &Report, rival: Epoch) -> bool {
        let Quote { fence, stamp, .. } = report.quote;
        // Lives have no order, but fences do. A later life shows its doubts again under the fence that drives it.
        let may_be_later = stamp.boot() != self.life && fence >= self.epoch;
        (fence <= self.epoch || self.reaches(fence, rival))
            && !(may_be_later && report.start.doubts(self.epoch))
    }

    /// Whether it may be of use in this epoch. A gateway with an old disk can have forgotten a
    /// successor of ours, so it is the voters that must know of no `rival` since.
    pub fn reaches(&self, epoch: Epoch, rival: Epoch) -> bool {
        self.epoch == epoch || rival <= self.epoch
    }

    /// Whether the gateway still holds the state that we inherited, as far as we know.
    fn is_inherited(&self) -> bool {
        self.is_held && self.anchor.made_at.is_none()
    }

    /// Whether the gateway commits at most one of the steps in flight, and holds its outputs for the rest.
    fn steps_stand_alone(&self) -> bool {
        self.is_inherited() && !self.is_chained
    }

    /// What the next step begins from.
    pub fn parent(&self) -> &Named {
        if self.steps_stand_alone() { &self.anchor } else { self.tip() }
    }

    /// The last state that we computed or learned.
    pub fn tip(&self) -> &Named {
        self.in_flight.last().map_or(&self.anchor, |(step, _)| step)
    }

    /// The newest state that the gateway is known to have committed.
    pub fn committed(&self) -> Option<&Named> {
        self.is_held.then_some(&self.anchor)
    }

    /// Each step in flight on which the next rests: its command's number, and the stamp of its oldest reading.
    pub fn by_way_of(&self) -> Vec<(u64, Stamp)> {
        if self.steps_stand_alone() {
            return Vec::new();
        }
        self.in_flight.iter().filter_map(|(step, scan)| Some((step.id?.cycle, *scan))).collect()
    }

    pub fn steps_in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub fn push(&mut self, step: Named, scan: Stamp) {
        self.in_flight.push((step, scan));
    }

    pub fn state(&self, id: StateId) -> Option<&State> {
        let mut all = self.in_flight.iter().map(|it| &it.0).chain([&self.anchor]);
        all.find(|it| it.id == Some(id)).map(|it| &*it.state)
    }

    /// Whether this step of ours was never committed, and nothing rests on it.
    pub fn has_dropped(&self, id: StateId) -> bool {
        let is_later = self.anchor.id.is_some_and(|anchor| id > anchor);
        is_later && !self.has_lost_steps && self.state(id).is_none()
    }

    /// Takes every state to the next revision.
    pub fn carry(&mut self, carry: &Carry) {
        self.is_carried = !self.in_flight.is_empty();
        for named in self.in_flight.iter_mut().map(|it| &mut it.0).chain([&mut self.anchor]) {
            let state = if named.id.is_some() { carry.apply(&named.state) } else { carry.blank() };
            (named.state, named.moment) = (state.into(), None);
        }
    }

    /// A scan names this state. Returns those that are newly known to be committed, oldest first, or
    /// `None` if we do not have it.
    pub fn confirm(&mut self, id: StateId) -> Option<Vec<Named>> {
        if self.committed().is_some_and(|anchor| anchor.id == Some(id)) {
            return Some(Vec::new());
        }
        let at = self.in_flight.iter().position(|(step, _)| step.id == Some(id))?;
        let anchor = self.in_flight[at].0.clone();
        let committed = if self.steps_stand_alone() {
            self.in_flight.clear();
            vec![anchor.clone()]
        } else {
            self.in_flight.drain(..=at).map(|(step, _)| step).collect()
        };
        (self.anchor, self.is_held, self.is_approximate) = (anchor, true, false);
        Some(committed)
    }

    /// The gateway commits no step whose scan is too old. So one that it had not committed by then never
    /// happened, nor did any that rests on it. Returns whether that was the end of all in flight.
    pub fn drop_expired(&mut self, reported: Stamp, max_input_age: Duration) -> bool {
        if std::mem::take(&mut self.is_carried) {
            self.in_flight.clear();
            return true;
        }
        let is_expired = |&(_, scan): &(Named, Stamp)| reported.since(scan) > Some(max_input_age);
        if !self.in_flight.first().is_some_and(is_expired) {
            return false;
        }
        let stand_alone = self.steps_stand_alone();
        self.in_flight.retain(|step| stand_alone && !is_expired(step));
        self.in_flight.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use baton_control::Section;
    use baton_model::GatewayId;

    use super::*;

    fn named(epoch: Epoch, cycle: u64) -> Named {
        let state = Section::new(&baton_model::example(3), GatewayId(0)).blank();
        let id = Some(StateId { epoch, cycle });
        Named { made_at: Some(LocalTime::default()), ..Named::given(id, state) }
    }

    #[test]
    fn a_step_that_a_restarted_gateway_never_committed_does_not_outlive_its_epoch() {
        let (first, life) = (Epoch(8), BootId(2));
        let before = Lineage::from_held(first, BootId(1), named(first, 1));
        let mut lineage = Lineage::after_restart(Some(before), first, life, named(first, 0));
        lineage.push(named(first, 2), Stamp::new(life, LocalTime::default()));
        let lineage =
            Lineage::after_restart(Some(lineage), first.next_era(), life, named(first, 0));
        assert_eq!(lineage.parent().id, named(first, 1).id);
        assert!(!lineage.is_approximate);
    }

    #[test]
    fn a_state_that_was_fetched_again_is_not_exact_while_a_forgotten_step_may_have_followed_it() {
        let (epoch, life) = (Epoch(8), BootId(1));
        let fetched = Named { made_at: None, ..named(epoch, 16) };
        let mut before = Lineage::from_held(epoch, life, fetched);
        before.has_lost_steps = true;
        assert!(before.to_bequeath(BootId(2)).is_none());
        assert!(
            Lineage::after_restart(Some(before), epoch, BootId(2), named(epoch, 0)).is_approximate
        );
    }

    #[test]
    fn a_spare_goes_on_exactly_from_a_successors_second_step() {
        let (epoch, life) = (Epoch(16), BootId(1));
        let mut lineage =
            Lineage::from_held(epoch, life, Named { made_at: None, ..named(Epoch(8), 9) });
        lineage.is_chained = true;
        for cycle in [1, 2] {
            lineage.push(named(epoch, cycle), Stamp::new(life, LocalTime::default()));
            assert_eq!(lineage.parent().id, named(epoch, cycle).id);
        }
        lineage.leave_gateway(None, false);
        let next = Lineage::after_restart(Some(lineage), epoch, BootId(2), named(epoch, 0));
        assert_eq!((next.parent().id, next.is_approximate), (named(epoch, 2).id, false));
    }

    #[test]
    fn steps_that_were_not_committed_in_time_are_dropped_with_all_that_rest_on_them() {
        let (epoch, life, max_input_age) = (Epoch(8), BootId(1), Duration::from_millis(500));
        let at = |millis| Stamp::new(life, LocalTime::default() + Duration::from_millis(millis));
        let mut lineage = Lineage::from_held(epoch, life, named(epoch, 1));
        lineage.push(named(epoch, 2), at(0));
        lineage.push(named(epoch, 3), at(100));
        assert!(!lineage.drop_expired(at(500), max_input_age));
        assert_eq!(lineage.parent().id, named(epoch, 3).id);
        assert!(lineage.drop_expired(at(501), max_input_age));
        assert_eq!(lineage.parent().id, named(epoch, 1).id);
    }
}
