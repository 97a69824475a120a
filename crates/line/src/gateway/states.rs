//! The steps that a gateway has committed together with the outputs. It passes them on, and does not run them.

use std::collections::VecDeque;

use baton_model::Stamp;

use crate::{Computed, StateId, Taken};

/// Five seconds' worth. A copy that is further behind asks another for the whole state.
const STEPS_KEPT: usize = 50;
/// So many steps of a line of full size fit in a datagram.
pub(super) const STEPS_IN_A_MESSAGE: usize = 2;

#[derive(Debug)]
pub(super) struct States {
    /// Oldest first. Each begins from the one before.
    steps: VecDeque<Taken>,
    /// How many of the last have been in no beacon.
    untold: usize,
    /// The readings of every scan that is young enough to be answered.
    scans: VecDeque<(Stamp, Vec<f32>)>,
    most_scans: usize,
}

impl States {
    /// A holder has at most `in_flight` steps that it has not heard of.
    pub fn new(in_flight: usize) -> Self {
        Self {
            steps: VecDeque::new(),
            untold: 0,
            scans: VecDeque::new(),
            most_scans: in_flight + 3,
        }
    }

    pub fn current(&self) -> Option<StateId> {
        self.steps.back().map(|taken| taken.id)
    }

    pub fn scanned(&mut self, stamp: Stamp, readings: Vec<f32>) {
        self.scans.push_back((stamp, readings));
        self.scans.drain(..self.scans.len().saturating_sub(self.most_scans));
    }

    /// The steps that a command would commit, if it descends from the current state.
    pub fn new_in<'a>(&self, computed: &'a Computed) -> Option<&'a [Taken]> {
        match computed.steps.iter().position(|taken| Some(taken.id) == self.current()) {
            Some(at) => Some(&computed.steps[at + 1..]),
            None => (self.current() == computed.origin).then_some(&computed.steps),
        }
    }

    /// Those steps, with their readings.
    pub fn next(&self, id: StateId, computed: &Computed) -> Option<Vec<Taken>> {
        let complete = |taken: &Taken| {
            let mut taken = taken.clone();
            let scan = self.scans.iter().find(|(stamp, _)| *stamp == taken.step.sample.taken)?;
            taken.step.sample.inputs.clone_from(&scan.1);
            Some(taken)
        };
        let steps =
            self.new_in(computed).filter(|steps| steps.last().is_some_and(|it| it.id == id));
        steps?.iter().map(complete).collect()
    }

    pub fn commit(&mut self, steps: Vec<Taken>) {
        self.untold += steps.len();
        self.steps.extend(steps);
        self.steps.drain(..self.steps.len().saturating_sub(STEPS_KEPT));
    }

    pub fn take_untold(&mut self) -> Vec<Taken> {
        let untold = std::mem::take(&mut self.untold);
        self.last(untold)
    }

    pub fn last(&self, count: usize) -> Vec<Taken> {
        self.steps.range(self.steps.len().saturating_sub(count)..).cloned().collect()
    }

    /// The steps from one state to another, or none if we do not have them all.
    pub fn between(&self, from: Option<StateId>, to: StateId) -> Vec<Taken> {
        let since = self.steps.iter().skip_while(|taken| taken.parent != from);
        since.take_while(|taken| taken.id <= to).cloned().collect()
    }
}
