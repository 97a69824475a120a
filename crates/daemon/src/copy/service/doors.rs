//! What the doors need of a copy ten times a second, without names or words.

use baton_model::{Epoch, PointId};
use baton_points::Reading;

use super::Service;
use super::points::open_state;
use crate::api::State;

/// Where a copy stands in its line.
#[derive(Clone, Copy, Debug)]
pub struct Footing {
    pub state: State,
    pub is_cut_off: bool,
    /// The epoch under which it holds a lease, if it does.
    pub holds: Option<Epoch>,
}

impl Service {
    pub fn footing(&self) -> Footing {
        self.look(|thread, now| Footing {
            state: thread.state(now),
            is_cut_off: thread.replica.status(now).cut_off,
            holds: (!thread.lease_left(now).is_zero()).then_some(thread.view.lease.epoch),
        })
    }

    /// The readings of these points at one moment, unless the copy is catching up.
    pub fn sample(&self, points: &[PointId]) -> Option<Vec<Reading>> {
        self.look(|thread, now| {
            open_state(thread, now).and_then(|_| thread.replica.read(now, points))
        })
        .ok()
    }
}
