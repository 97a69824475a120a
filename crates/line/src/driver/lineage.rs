//! The holder's cache of one gateway's state, and the steps that it has sent since.
//!
//! A scan names the last state that the gateway committed. On a slow network that is some steps behind
//! what has been sent, so the holder goes on from its last step, and each command carries all the changes
//! since the named state. Whichever of those commands arrive, the gateway's states form one line.

use std::sync::Arc;
use std::time::Duration;

use baton_control::{Carry, State};
use baton_lease::Quote;
use baton_model::{BootId, Epoch, LocalTime, Stamp};

use crate::{Scan, StateId};

/// A state with its name. The blank one has none.
#[derive(Clone, Debug)]
pub(super) struct Named {
    pub id: Option<StateId>,
    pub state: Arc<State>,
    /// When we computed it, if we did. The gateway can have obeyed it no sooner.
    pub made_at: Option<LocalTime>,
}

#[derive(Debug)]
pub(super) struct Lineage {
    /// It is good under this fence alone: under any other, another copy may have driven.
    pub epoch: Epoch,
    pub life: BootId,
    /// Whether that life's turn as a pair's writer is over.
    pub is_ended: bool,
    /// What the steps in flight start from, and whether the gateway has said that it holds that.
    anchor: Named,
    is_held: bool,
    /// Each with its scan's stamp.
    in_flight: Vec<(Named, Stamp)>,
    /// Whether it began from the blank state, and the gateway has yet to commit any of it.
    pub is_approximate: bool,
    /// Whether we have had no other before it, in any life of the gateway.
    pub is_first: bool,
}

impl Lineage {
    /// Goes on from the state that a gateway holds.
    pub fn from_held(epoch: Epoch, life: BootId, anchor: Named) -> Self {
        Self {
            epoch,
            life,
            is_ended: false,
            anchor,
            is_held: true,
            in_flight: Vec::new(),
            is_approximate: false,
            is_first: false,
        }
    }

    /// For a gateway that holds no state. An unbroken holder goes on from the last that it sent,
    /// unless that too began from the blank one and may never have reached the devices.
    pub fn after_restart(last: Option<Self>, epoch: Epoch, life: BootId, blank: Named) -> Self {
        let is_first = last.is_none();
        let last = last.filter(|last| last.epoch == epoch).filter(|last| !last.is_approximate);
        let (anchor, is_approximate) = match last {
            Some(last) => (last.tip().clone(), false),
            None => (blank, true),
        };
        Self {
            epoch,
            life,
            is_ended: false,
            anchor,
            is_held: false,
            in_flight: Vec::new(),
            is_approximate,
            is_first,
        }
    }

    /// The last state that we computed or learned.
    pub fn tip(&self) -> &Named {
        self.in_flight.last().map_or(&self.anchor, |(step, _)| step)
    }

    /// The newest state that the gateway is known to have committed.
    pub fn committed(&self) -> Option<&Named> {
        self.is_held.then_some(&self.anchor)
    }

    /// Each step in flight: its command's number, and its scan's stamp.
    pub fn in_flight(&self) -> Vec<(u64, Stamp)> {
        self.in_flight.iter().filter_map(|(step, scan)| Some((step.id?.cycle, *scan))).collect()
    }

    pub fn push(&mut self, step: Named, scan: Stamp) {
        self.in_flight.push((step, scan));
    }

    /// A scan names this state. Returns those that are newly known to be committed, oldest first, or
    /// `None` if we do not have it.
    pub fn confirm(&mut self, id: StateId) -> Option<Vec<Named>> {
        if self.committed().is_some_and(|anchor| anchor.id == Some(id)) {
            return Some(Vec::new());
        }
        let at = self.in_flight.iter().position(|(step, _)| step.id == Some(id))?;
        let committed: Vec<_> = self.in_flight.drain(..=at).map(|(step, _)| step).collect();
        (self.anchor, self.is_held, self.is_approximate) = (committed[at].clone(), true, false);
        Some(committed)
    }

    /// Whether it is for the gateway of this scan, which is not yet known to have committed any of it.
    pub fn awaits_first_step(&self, scan: &Scan) -> bool {
        let Quote { stamp, fence, .. } = scan.report.quote;
        !self.is_held && !self.is_ended && (self.epoch, self.life) == (fence, stamp.boot())
    }

    /// The gateway has changed to another revision, with the state that it names or with none.
    /// Returns whether we have done the same with the same result.
    pub fn carry(&mut self, carry: &Carry, scan: &Scan, from: u32) -> bool {
        let (revision, named) = (scan.revision.number, scan.state);
        if named.is_some_and(|id| self.confirm(StateId { revision: from, ..id }).is_none()) {
            return false;
        }
        // Steps that were sent to another life or turn may have reached the devices. This one's have not.
        let is_settled = named.is_some() || self.awaits_first_step(scan);
        let Named { id, state, made_at } = if is_settled { &self.anchor } else { self.tip() };
        let state = if self.is_approximate { carry.blank() } else { carry.apply(state) };
        let is_same = named.is_none() || scan.carried == Some(state.digest());
        let id = id.map(|id| StateId { revision, ..id }).filter(|_| !self.is_approximate);
        self.anchor = Named { id, state: state.into(), made_at: *made_at };
        (self.is_held, self.in_flight) = (named.is_some(), Vec::new());
        is_same
    }

    /// The gateway commits no step whose scan is too old. So if it had not committed the first one in
    /// flight by then, none of them ever happened. Returns whether that is so.
    pub fn drop_expired(&mut self, reported: Stamp, max_input_age: Duration) -> bool {
        let age = self.in_flight.first().and_then(|&(_, scan)| reported.since(scan));
        let is_expired = age > Some(max_input_age);
        if is_expired {
            self.in_flight.clear();
        }
        is_expired
    }
}
