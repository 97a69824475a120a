//! The simulated plant, held to the same rules of time as a real device.

use baton_model::{Deadline, GatewayId, Io, Line, Move, PointId, Transition};
use baton_os::clock::{left_until, moment};
use baton_os::threads::Waker;
use baton_plant::Simulator;

pub struct Simulated {
    plant: Simulator,
    permit: Option<Deadline>,
    /// By position, for the actuators that take actions.
    last_moves: Vec<Option<Move<Deadline>>>,
    drive_waker: Waker,
}

impl Simulated {
    /// `drive_waker` is woken when an actuator that takes actions has moved.
    pub fn new(line: &Line, me: GatewayId, drive_waker: Waker) -> Self {
        let actuators = line.actuators_of(me).iter();
        Self {
            // The same noise in every run, so that a run with a fault can be compared with one without.
            plant: Simulator::new(line, me, me.0.into()),
            permit: None,
            last_moves: actuators.map(|it| it.actions.then(|| move_now(it.rest))).collect(),
            drive_waker,
        }
    }

    pub fn revise(&mut self, transition: &Transition, me: GatewayId) {
        self.plant = self.plant.revised(transition, me);
        let actuators = transition.new.actuators_of(me).iter().zip(self.plant.outputs());
        let fresh = actuators.map(|(it, &value)| it.actions.then(|| move_now(value))).collect();
        let old = std::mem::replace(&mut self.last_moves, fresh);
        for (last, at) in
            old.into_iter().zip(transition.positions(me)).filter_map(|it| it.0.zip(it.1))
        {
            self.last_moves[at] = self.last_moves[at].and(Some(last));
        }
    }

    fn note_moves(&mut self) {
        for (last, &value) in self.last_moves.iter_mut().zip(self.plant.outputs()) {
            if last.is_some_and(|last| last.value != value) {
                *last = Some(move_now(value));
                self.drive_waker.wake();
            }
        }
    }
}

impl Io for Simulated {
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>) {
        self.plant.scan(changed);
    }

    fn outputs(&self) -> &[f32] {
        self.plant.outputs()
    }

    /// The gateway may have stalled since it accepted the command, as in writing its log.
    fn write(&mut self, outputs: &[f32]) {
        if self.permit.is_some_and(|until| !left_until(until).is_zero()) {
            self.plant.write(outputs);
            self.note_moves();
        }
    }

    fn permit(&mut self, until: Option<Deadline>) {
        self.permit = until;
    }

    fn retreat(&mut self, moves: &[(usize, f32)]) {
        self.plant.retreat(moves);
        self.note_moves();
    }

    fn last_move(&self, position: usize) -> Option<Move<Deadline>> {
        self.last_moves[position]
    }
}

fn move_now(value: f32) -> Move<Deadline> {
    let now = moment();
    Move { value, earliest: now, latest: now, stray: None }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_os::clock::deadline_in;

    use super::*;

    #[test]
    fn a_command_whose_lease_has_run_out_moves_nothing_but_the_safe_state_does() {
        let mut io = Simulated::new(&baton_model::example(3), GatewayId(0), Waker::new().unwrap());
        io.permit(Some(deadline_in(Duration::from_secs(3600))));
        io.write(&[40.0, 80.0]);
        io.permit(Some(moment()));
        io.write(&[70.0, 80.0]);
        io.retreat(&[(1, 0.0)]);
        assert_eq!(io.outputs(), [40.0, 0.0]);
    }
}
