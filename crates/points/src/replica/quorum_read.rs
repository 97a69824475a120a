//! A quorum read, after which we show every write that was saved before it began.

use super::context::Context;
use super::pending::Pending;
use super::pulls::{Pulls, Survey};

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum QuorumRead {
    #[default]
    NotBegun,
    Asking(Survey),
    /// Any of the first so many batches to become pending here may have been saved in time.
    Settling(u64),
}

impl QuorumRead {
    pub fn survey(self) -> Option<Survey> {
        if let Self::Asking(survey) = self { Some(survey) } else { None }
    }

    pub fn begin(&mut self, pulls: &Pulls) {
        *self = Self::Asking(pulls.survey_from_now());
    }

    /// A snapshot has been merged.
    pub fn advance(&mut self, cx: &Context, pending: &Pending, pulls: &Pulls) {
        if self.survey().is_some_and(|survey| pulls.has_surveyed_majority(cx, survey)) {
            *self = Self::Settling(pending.arrivals());
        }
    }

    pub fn is_done(self, pending: &Pending) -> bool {
        matches!(self, Self::Settling(arrivals) if !pending.has_any_among(arrivals))
    }
}

#[cfg(test)]
mod tests {
    use baton_model::PointId;

    use crate::Effect;
    use crate::replica::trio::Trio;

    const POINT: PointId = PointId(0);

    /// A saves a write with B, and C hears nothing. Whether B hears that it is saved is up to `tells_b`.
    fn save_without_c(trio: &mut Trio, tells_b: bool) {
        trio.copies[0].handle_write(trio.now, vec![(POINT, 7.0)], &[]).unwrap();
        trio.deaf[2] = true;
        while trio.written.is_empty() {
            trio.deaf[1] = !tells_b && trio.copies[1].status(trio.now).pending > 0;
            trio.step(0);
            trio.step(1);
        }
        trio.deaf = [true, false, false];
        while trio.copies[0].poll_effect().is_some() {}
    }

    fn shown_after_look(trio: &mut Trio) -> Option<f64> {
        let has_read_quorum = |at| {
            trio.step(at);
            trio.copies[2].has_read_quorum()
        };
        assert!([2, 1].into_iter().cycle().take(1_000).any(has_read_quorum));
        trio.copies[2].read(trio.now, &[POINT]).unwrap()[0].value
    }

    #[test]
    fn a_look_finds_a_saved_write_even_where_it_is_only_pending() {
        for tells_b in [true, false] {
            let mut trio = Trio::start(Default::default());
            save_without_c(&mut trio, tells_b);
            trio.copies[2].begin_quorum_read(trio.now);
            assert_eq!(shown_after_look(&mut trio), Some(7.0));
        }
    }

    #[test]
    fn the_late_answer_to_an_earlier_look_does_not_end_a_later_one() {
        let mut trio = Trio::start(Default::default());
        trio.deaf[0] = true;
        trio.copies[2].begin_quorum_read(trio.now);
        trio.step(2);
        let late: Vec<Effect> = std::iter::from_fn(|| trio.copies[1].poll_effect()).collect();
        trio.deaf[0] = false;
        save_without_c(&mut trio, true);
        trio.copies[2].begin_quorum_read(trio.now);
        late.into_iter().for_each(|effect| trio.perform(1, effect));
        assert_eq!(shown_after_look(&mut trio), Some(7.0));
    }
}
