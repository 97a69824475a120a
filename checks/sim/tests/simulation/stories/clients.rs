//! What stories about points do to a copy, and ask of it.

use baton_model::{Outcome, PointId};
use baton_points::{Error, Event, Notice, Quality, Reading, Standing, Status, Waiting, Written};
use baton_sim::{Answer, CallId};

use super::*;

/// What every message takes in these stories.
pub(super) const HOP: Duration = Duration::from_micros(100);
pub(super) const FAST: Conditions = Conditions { latency: HOP, ..QUIET };
/// A tenth of the datagrams are lost, and the rest take up to 60 ms.
pub(super) const STRAINED: Conditions = Conditions { loss: 0.1, delay: ms(60), ..FAST };

/// A display rate for ten times the usual changes.
pub(super) const TEN_BUDGETS: u32 = 10 * baton_model::Line::USUAL_DISPLAY_RATE;

/// A line that is small enough for every point to be checked after every step.
pub(super) fn small(copies: u8) -> Setup {
    Setup { copies, sync_time: ms(1), scrutinises: true, ..Setup::default() }
}

/// A line of three copies on which clients can write this many points.
pub(super) fn with_points(writable: u32) -> Setup {
    Setup { recipe_points: writable / 2 - 1, scrutinises: false, ..small(3) }
}

impl Story {
    /// A line whose copies are all Serving, and whose links are cut on the point plane alone.
    pub(super) fn serving(setup: Setup) -> Self {
        Self::cold(setup).once_serving()
    }

    pub(super) fn once_serving(mut self) -> Self {
        self.plane = Some(Plane::Points);
        self.inject(Fault::Network(FAST));
        self.wait(3_000);
        self.expect_all(Standing::Serving);
        self
    }

    /// One of the points that clients may write.
    pub(super) fn recipe(&self, nth: usize) -> PointId {
        self.world.writable_points()[nth]
    }

    pub(super) fn blackout(&mut self) {
        self.inject_at(&self.nodes(), Fault::PowerCut);
    }

    /// Starts those of these nodes that are down.
    pub(super) fn start(&mut self, nodes: &[NodeId]) {
        for (id, fault) in self.world.faults() {
            if matches!(fault, Fault::Kill(node) | Fault::PowerCut(node) if nodes.contains(&node)) {
                self.world.heal(id);
            }
        }
    }

    pub(super) fn start_all(&mut self) {
        self.start(&self.nodes());
    }

    /// Takes the backup to which [`Damage::Old`] returns.
    pub(super) fn back_up(&mut self, node: NodeId) {
        self.world.back_up(node);
        self.world.keep_only_last_backup(node);
    }

    /// Runs until a condition holds, looking twice for each hop of a message.
    #[track_caller]
    pub(super) fn the_moment(&mut self, millis: u64, mut holds: impl FnMut(&mut Self) -> bool) {
        let limit = self.world.now() + ms(millis);
        while !holds(self) {
            assert!(self.world.now() < limit, "it did not come within {millis} ms");
            self.world.run_for(HOP / 2);
        }
    }

    #[track_caller]
    pub(super) fn await_answer(&mut self, call: CallId) -> Answer {
        self.the_moment(2_000, |story| story.world.answer(call).is_some());
        self.world.answer(call).unwrap()
    }

    /// Returns the value that it wrote, with the answer.
    #[track_caller]
    pub(super) fn write(&mut self, node: NodeId, to: &[PointId]) -> (f64, Result<Written, Error>) {
        let call = self.world.write(copy(node), to);
        match self.await_answer(call) {
            Answer::Written(written) => (call.value(), Ok(written)),
            Answer::Failed(error) => (call.value(), Err(error)),
            answer => panic!("a write was answered {answer:?}"),
        }
    }

    /// Writes the first point, expects that to be saved, and returns the value.
    #[track_caller]
    pub(super) fn save(&mut self, node: NodeId) -> f64 {
        let (value, answer) = self.write(node, &[self.recipe(0)]);
        assert!(answer.is_ok_and(|written| written.saved), "{answer:?}");
        value
    }

    #[track_caller]
    pub(super) fn act(
        &mut self,
        at: NodeId,
        id: &str,
        to: NodeId,
    ) -> Result<Option<Outcome>, Error> {
        let call = self.begin_action(at, id, to);
        match self.await_answer(call) {
            Answer::Acted(outcome) => Ok(outcome),
            Answer::Failed(error) => Err(error),
            answer => panic!("an action was answered {answer:?}"),
        }
    }

    pub(super) fn begin_action(&mut self, at: NodeId, id: &str, to: NodeId) -> CallId {
        self.world.dose_named(copy(at), gateway(to), id, ms(20))
    }

    pub(super) fn read(&mut self, node: NodeId, point: PointId) -> Result<Reading, Error> {
        Ok(self.world.look(copy(node), &[point])?[0])
    }

    /// The value and quality of the first point.
    pub(super) fn shown(&mut self, node: NodeId) -> (f64, Quality) {
        let reading = self.read(node, self.recipe(0)).unwrap();
        (reading.value.unwrap(), reading.quality)
    }

    #[track_caller]
    pub(super) fn assert_that_all_show(&mut self, value: f64) {
        for node in self.copies() {
            assert_eq!(self.shown(node), (value, Quality::Good), "at {node:?}");
        }
    }

    /// What a copy's points have told its driving side in this life.
    pub(super) fn notices(&self, node: NodeId) -> &[Notice] {
        &self.world.history().notices[&copy(node)]
    }

    /// The last value of the first point that a copy's control was given.
    pub(super) fn setting(&self, node: NodeId) -> Option<f64> {
        self.notices(node).iter().rev().find_map(|notice| match notice {
            Notice::Settings(writes) | Notice::Alone(writes) => {
                writes.settings.iter().rfind(|it| it.0 == self.recipe(0)).map(|it| it.1.value)
            }
            _ => None,
        })
    }

    pub(super) fn status(&mut self, node: NodeId) -> Status {
        self.world.status(copy(node)).expect("the copy runs")
    }

    pub(super) fn has_reported(&self, node: NodeId, event: &Event) -> bool {
        self.world.history().point_events.iter().any(|(_, by, e)| (*by, e) == (copy(node), event))
    }

    /// Runs until a copy has this standing, and says how long that took.
    #[track_caller]
    pub(super) fn expect(&mut self, node: NodeId, standing: Standing) -> Duration {
        self.within(10_000, |story| story.status(node).standing == standing)
    }

    #[track_caller]
    pub(super) fn expect_all(&mut self, standing: Standing) {
        for node in self.copies() {
            self.expect(node, standing);
        }
        self.let_heartbeats_cross();
    }

    /// A copy's values are stale until it has heard that a majority has caught up, and the last of them
    /// may have done so in this very instant.
    pub(super) fn let_heartbeats_cross(&mut self) {
        self.wait(1);
    }

    /// Expects a copy to answer nothing for a long while, and says what it waits for.
    #[track_caller]
    pub(super) fn expect_stuck(&mut self, node: NodeId) -> Waiting {
        let (point, limit) = (self.recipe(0), self.world.now() + ms(10_000));
        while self.world.now() < limit {
            assert_eq!(self.read(node, point), Err(Error::CatchingUp));
            let caught_up = [Path::CaughtUpFromWitnesses, Path::CaughtUpCold];
            let traps = [&caught_up[..], &[Path::Reseeded]].concat();
            self.world.run_to(self.world.now() + ms(1), &traps);
        }
        self.status(node).waiting.unwrap()
    }
}

pub(super) fn ids(nodes: &[NodeId]) -> Vec<CopyId> {
    nodes.iter().copied().map(copy).collect()
}
