//! A state that is made from what a client can read, for a plan to try a revision on.

use std::marker::PhantomData;

use baton_model::PointId;

use super::{CLOCK_START, Section};
use crate::State;
use crate::layout::{Signal, Source};
use crate::state::Cell;

impl Section {
    /// A running state with these outputs, in which each point has its `value`. What no point shows is
    /// blank: timers, totals, controllers' memory and programs' inner variables.
    pub fn likeness(&self, outputs: &[f32], value: impl Fn(PointId) -> Option<f64>) -> State {
        let mut state = self.blank();
        state.set(self.header.clock, CLOCK_START);
        for (word, &output) in (0..).zip(outputs) {
            state.set(Cell(word, PhantomData), output);
        }
        let points = self.indices.iter().map(|it| it.0).chain(self.signals.iter().map(|it| it.0));
        for (point, Signal { source, is_sound }) in
            points.filter_map(|it| Some((it, self.signal_of(it)?)))
        {
            let Some(value) = value(point) else { continue };
            is_sound.into_iter().for_each(|cell| _ = state.set(cell, true));
            match source {
                Source::Kept(cell) => _ = state.set(cell, Some(value as f32)),
                Source::Variable(variable) => variable.write(&mut state, value),
                Source::Setting(slot) => {
                    let mut setting = slot.get(&state);
                    setting.value = value;
                    slot.set(&mut state, setting);
                }
                Source::Input(_) | Source::Output(_) => {}
            }
        }
        state
    }
}
