//! Which of a writer's commands its devices have carried out.
//!
//! That its writes have ended does not say so. A command may be cut short, and at a slow device the next one
//! always comes first, so they never end. See journal/decisions/a-saved-move-is-the-last-word.md.

use std::collections::{BTreeSet, VecDeque};

use baton_model::ROUNDING;

use crate::StateId;

/// To forget a command only puts off the next confirmation.
const MOST_KEPT: usize = 64;

#[derive(Debug, Default)]
pub(in crate::gateway) struct Progress {
    /// Each output that is in reach stands where this command put it, or a later one.
    written: Option<StateId>,
    /// The commands since then, oldest first, with their outputs.
    pending: VecDeque<(StateId, Vec<f32>)>,
    /// The positions of the motors that stand on, and the last command when one of them came on.
    running: BTreeSet<usize>,
    started: Option<StateId>,
}

impl Progress {
    pub fn written(&self) -> Option<StateId> {
        self.written
    }

    pub fn started(&self) -> Option<StateId> {
        self.started
    }

    /// Takes the value that a motor's device last took. That counts even if the device has been lost since.
    pub fn note_motor(&mut self, position: usize, is_on: bool, obeyed: Option<StateId>) {
        if !is_on {
            self.running.remove(&position);
        } else if self.running.insert(position) {
            self.started = obeyed;
        }
    }

    pub fn note_obeyed(&mut self, id: StateId, outputs: Vec<f32>) {
        if self.pending.len() == MOST_KEPT {
            self.pending.pop_front();
        }
        self.pending.push_back((id, outputs));
    }

    /// The turn is over, or a revision has renumbered the outputs.
    pub fn forget_pending(&mut self) {
        self.pending.clear();
    }

    /// Takes the positions that count, each with the value that its device last took, if that is known.
    pub fn note_standing(&mut self, standing: impl Iterator<Item = (usize, Option<f32>)>) {
        let Some(mut done) = self.pending.len().checked_sub(1) else { return };
        for (position, value) in standing {
            let Some(value) = value else { return };
            let has_put_it =
                |(_, outputs): &(StateId, Vec<f32>)| (outputs[position] - value).abs() <= ROUNDING;
            let Some(newest) = self.pending.iter().rposition(has_put_it) else { return };
            done = done.min(newest);
        }
        self.written = self.pending.drain(..=done).next_back().map(|(id, _)| id);
    }
}

#[cfg(test)]
mod tests {
    use baton_model::Epoch;

    use super::*;

    fn id(cycle: u64) -> StateId {
        StateId { epoch: Epoch(8), cycle }
    }

    /// Every command moves every output, and a slow device takes the latest value of one output at a time.
    #[test]
    fn a_command_is_written_once_every_output_has_had_it_or_a_later_one() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut progress, mut taken) = (Progress::default(), [None; 4]);
            for cycle in 0..60 {
                progress.note_obeyed(id(cycle), vec![cycle as f32; 4]);
                for _ in 0..random.usize(..4) {
                    taken[random.usize(..4)] = Some(cycle);
                }
                progress.note_standing(taken.iter().map(|it| it.map(|it| it as f32)).enumerate());
                let oldest = taken.into_iter().min().flatten();
                assert_eq!(progress.written(), oldest.map(id), "seed {seed}");
            }
        }
    }
}
