//! How often a gateway looks at all its doses.
//!
//! It does so for every input while they are few. But the copies ask after each dose, so with many
//! that would take the square of their number. They are then looked at on a tick, which lengthens
//! with their number, so that they take a fixed share of the thread.

use std::time::Duration;

use baton_model::LocalTime;

const FEW: usize = 32;
const SHORTEST_TICK: Duration = Duration::from_millis(5);
/// A look takes about a tenth of this. With all the actuators that a gateway can have, a dose ends 40 ms late at most.
const TICK_FOR_A_DOSE: Duration = Duration::from_micros(10);

#[derive(Debug, Default)]
pub(super) struct Sweeps {
    /// When the last was, and when the next is due, unless the doses were few.
    tick: Option<(LocalTime, LocalTime)>,
}

impl Sweeps {
    /// Whether to make one now.
    pub fn begin(&mut self, now: LocalTime, doses: usize) -> bool {
        let is_due = !self.rest(now);
        if is_due {
            let tick = SHORTEST_TICK.max(TICK_FOR_A_DOSE * doses as u32);
            self.tick = (doses > FEW).then_some((now, now + tick));
        }
        is_due
    }

    /// Whether this is between two of them.
    pub fn rest(&self, now: LocalTime) -> bool {
        self.tick.is_some_and(|(last, next)| last < now && now < next)
    }

    pub fn next(&self) -> Option<LocalTime> {
        self.tick.map(|(_, next)| next)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use baton_lease::{Notary, Signature, Signer};
    use baton_model::{Action, ActionId, ActuatorId, BootId, GatewayId, Move, Now, Stamp};

    use super::*;
    use crate::{Gateway, GatewayEffect};

    const DOSES: usize = 1_000;

    struct Unused;

    impl Notary for Unused {
        fn sign(&self, _: &[u8]) -> Signature {
            [0; 64].into()
        }

        fn verify(&self, _: Signer, _: &[u8], _: &Signature) -> bool {
            false
        }
    }

    #[test]
    fn many_doses_are_looked_at_on_a_tick_and_not_for_each_input_and_still_end_on_time() {
        let (line, boot, start) = (Arc::new(baton_model::example(3)), BootId(1), Now::default());
        let mut gateway =
            Gateway::new(line, GatewayId(0), boot, None, &[0.0; 2], Box::new(Unused), start);
        let (duration, stamp) = (Duration::from_millis(95), Stamp::new(boot, start.local));
        for id in (0..DOSES).map(|n| ActionId(n.to_string())) {
            let dose = Action { id, actuator: ActuatorId(1), value: 80.0, duration, stamp };
            gateway.actuators.start_action(start.local, 1, dose);
        }
        let open = Move { value: 80.0, earliest: start.local, latest: start.local, stray: None };
        let (looks, mut ended) = (Cell::new(0), 0);
        for input in 0..=1_000 {
            gateway.handle_moves(start + Duration::from_micros(100) * input, |_| {
                looks.set(looks.get() + 1);
                Some(open)
            });
            while let Some(effect) = gateway.poll_effect() {
                if let GatewayEffect::Retreat(moves) = effect {
                    ended = moves.len();
                }
            }
        }
        assert_eq!((looks.get() / DOSES, ended), (11, DOSES));
    }
}
