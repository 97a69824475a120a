//! A running section's state, for a plan to try a revision on.

use super::Section;
use crate::{Sample, State};

impl Section {
    /// The same state, as if it had been computed from this sample, before any entry of the log.
    pub fn transplanted(&self, mut state: State, sample: &Sample) -> State {
        let header = &self.header;
        state.set(header.number, sample.number);
        state.set(header.life, sample.taken.boot().0);
        state.set(header.taken, sample.taken.millis());
        state.set(header.upsets, sample.upsets.into());
        for cell in [header.view, header.index, header.epoch, header.ahead_view, header.ahead_index]
        {
            state.set(cell, 0);
        }
        state
    }
}
