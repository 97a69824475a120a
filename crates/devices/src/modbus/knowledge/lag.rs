//! Where a device that is slow to show its writes may still show an output.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{Deadline, SHOWN_WITHIN};
use baton_os::clock::{moment, since};

use super::Knowledge;

/// At the usual cycle, the next command's look at an output comes within this time.
const AT_ONCE: Duration = Duration::from_millis(150);

/// By position and oldest first: the values that acknowledged writes have replaced, and when.
pub(super) type Replaced = BTreeMap<usize, VecDeque<(f32, Deadline)>>;

impl Knowledge {
    pub(super) fn note_replaced(&mut self, position: usize, value: f32) {
        let replaced = self.replaced.entry(position).or_default();
        replaced.retain(|&(_, at)| since(at) <= SHOWN_WITHIN);
        replaced.push_back((value, moment()));
    }

    /// Takes a reading, and says whether it only lags behind the writes. A device that has shown one never goes back before it.
    pub(super) fn lags(&mut self, position: usize, found: f32) -> bool {
        let Some(mut replaced) = self.replaced.remove(&position) else { return false };
        let is_past = |&mut (value, at): &mut _| {
            since(at) > SHOWN_WITHIN || !self.explains(position, value, found)
        };
        let last_past = std::iter::from_fn(|| replaced.pop_front_if(is_past)).last();
        self.may_lag &= last_past.is_none_or(|(_, at)| since(at) > AT_ONCE);
        if replaced.is_empty() {
            return false;
        }
        self.replaced.insert(position, replaced);
        let lags = !self.stands_as_put(position, found);
        self.may_lag |= lags;
        lags
    }

    /// The outputs of a read-back that only lag. None do if another shows that a watchdog or a reset may have been at work.
    /// A dose never does, since only what is read of it counts.
    pub(super) fn lagging(&mut self, readings: &[(usize, Option<f32>)]) -> Vec<usize> {
        let (lagging, others): (Vec<_>, Vec<_>) =
            readings.iter().partition(|&&(at, found)| found.is_some_and(|it| self.lags(at, it)));
        let has_stopped = |(at, found): (usize, Option<f32>)| {
            found.is_none_or(|it| self.is_off(at, it) && !self.stands_as_put(at, it))
        };
        if others.into_iter().any(has_stopped) {
            return Vec::new();
        }
        let mut lagging = Vec::from_iter(lagging.into_iter().map(|(at, _)| at));
        lagging.retain(|&at| !self.wiring[at].is_dosed);
        lagging
    }

    pub fn stands_as_put(&self, position: usize, found: f32) -> bool {
        self.value(position).is_some_and(|value| self.explains(position, value, found))
    }
}
