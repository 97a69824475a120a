use std::ops::Range;

use baton_audit::ApplyAnswer::{InDoubt, Refused, Running};
use baton_audit::Promise::G11;
use baton_audit::*;

use crate::story::{Story, at, names};

impl Story {
    /// From the start, g1 has one actuator.
    fn with_a_valve() -> Self {
        let mut story = Self::new();
        let [line, gateway, boot] = ["line", "g1", "first"].map(Name::from);
        story.log("g1", 1, LogEvent::Start { line, gateway, boot, actuators: names(&["valve"]) });
        story
    }

    /// A cycle every 100 ms at g1, of this revision and with the valve there.
    fn obey(&mut self, revision: u64, valve: f32, span: Range<u64>) -> &mut Self {
        for cycle in span.step_by(100) {
            let (holder, revision, values) = ("a".into(), Some(revision), vec![valve]);
            let event =
                LogEvent::Cycle { epoch: 1, holder, cycle, revision, input_age_ms: 1.0, values };
            self.log("g1", cycle, event);
        }
        self
    }

    fn apply(
        &mut self,
        revision: u64,
        valve: f32,
        span: Range<u64>,
        answer: ApplyAnswer,
    ) -> &mut Self {
        let (begun, ended, marks) =
            (at(span.start), at(span.end), [("valve".into(), valve)].into());
        self.0.push(Record::Apply(Apply { begun, ended, revision, marks, answer }));
        self
    }
}

#[test]
fn a_line_that_never_changes_does_not_put_revisions_to_the_test() {
    Story::with_a_valve().obey(1, 0.0, 100..900).has(G11, Status::NotExercised);
}

#[test]
fn a_gateway_may_skip_a_revision_but_not_go_back_even_after_a_restart() {
    let mut story = Story::with_a_valve();
    story.obey(1, 0.0, 100..500).obey(3, 0.0, 500..900).keeps(G11);
    story.start("g1", "second", 950).obey(2, 0.0, 1000..1200).breaks(&[G11]);
}

#[test]
fn a_cycle_that_names_a_revision_has_that_revisions_outputs() {
    let story = |first_output| {
        let mut story = Story::with_a_valve();
        story.apply(2, 20.0, 300..650, Running).obey(1, 10.0, 100..500);
        story.obey(2, first_output, 500..600).obey(2, 20.0, 600..900);
        story
    };
    story(20.0).keeps(G11);
    story(10.0).breaks(&[G11]);
}

#[test]
fn an_apply_returns_only_once_the_old_revision_has_stopped() {
    let mut story = Story::with_a_valve();
    story.apply(2, 20.0, 200..350, Running).obey(1, 10.0, 100..500).obey(2, 20.0, 500..900);
    story.breaks(&[G11]);
}

#[test]
fn of_two_applies_of_one_number_only_one_wins_and_a_refused_one_never_runs() {
    let story = |answers: [ApplyAnswer; 2], outputs: [f32; 2]| {
        let mut story = Story::with_a_valve();
        story.apply(2, 20.0, 100..300, answers[0]).apply(2, 30.0, 100..300, answers[1]);
        story.obey(2, outputs[0], 300..500).obey(2, outputs[1], 500..900);
        story
    };
    story([Running, Refused], [20.0, 20.0]).keeps(G11);
    story([InDoubt, InDoubt], [30.0, 30.0]).keeps(G11);
    story([Running, Running], [20.0, 20.0]).breaks(&[G11]);
    story([InDoubt, Refused], [30.0, 30.0]).breaks(&[G11]);
    story([InDoubt, InDoubt], [20.0, 30.0]).breaks(&[G11]);
}
