//! Tells a standing queue of requests from a hiccup.
//!
//! When the point thread is the bottleneck, the excess waits in sockets, where no count of requests
//! in flight can see it. So, as in CoDel, we go by how long each request has waited.

use std::time::Duration;

use baton_model::LocalTime;

/// A request that has waited for this long is late.
const LATE: Duration = Duration::from_millis(50);

/// Late requests are refused once they have kept coming for this long.
const SPELL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Backlog {
    /// When the first and the last late request of the present spell came.
    spell: Option<(LocalTime, LocalTime)>,
}

impl Backlog {
    /// Says whether to refuse a request that has `waited`.
    pub fn sheds(&mut self, now: LocalTime, waited: Duration) -> bool {
        if waited < LATE {
            return false;
        }
        let first = self.spell.filter(|&(_, last)| now - last < SPELL).map_or(now, |spell| spell.0);
        self.spell = Some((first, now));
        now - first >= SPELL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_held_up_by_stalls_are_served_and_those_in_a_standing_queue_are_not() {
        let ms = Duration::from_millis;
        let mut backlog = Backlog::default();
        let mut sheds = |at, waited| backlog.sheds(LocalTime::default() + ms(at), ms(waited));
        assert!(![1_000, 1_001, 5_000, 5_001].into_iter().any(|at| sheds(at, 800)));

        let queue: Vec<_> = (9_000..9_400).step_by(100).map(|at| sheds(at, 60)).collect();
        assert_eq!(queue, [false, false, true, true]);
        assert!(!sheds(9_400, 10));
    }
}
