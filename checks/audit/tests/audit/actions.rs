//! G8.

use baton_audit::ActionAnswer::*;
use baton_audit::Promise::G8;
use baton_audit::{Action, ActionAnswer, FaultKind, LogEvent, Record};

use crate::story::{Story, call};

fn line() -> Story {
    let mut story = Story::watched(20_000);
    story.drive("a", 1, 0..20_000);
    story
}

impl Story {
    fn ask(&mut self, ms: u64, answer: Option<ActionAnswer>) -> &mut Self {
        let (call, id, actuator) = (call("b", ms..ms + 100), "dose".into(), "pump".into());
        self.0.push(Record::Action(Action {
            call,
            id,
            actuator,
            value: 50.0,
            duration_ms: 9,
            answer,
        }));
        self
    }

    fn run(&mut self, ms: u64, value: f32) -> &mut Self {
        let (holder, id, actuator) = ("a".into(), "dose".into(), "pump".into());
        self.log(
            "g1",
            ms,
            LogEvent::Action { epoch: 1, holder, id, actuator, value, duration_ms: 9 },
        )
    }
}

#[test]
fn an_action_may_not_run_again_after_the_gateway_restarts() {
    let mut story = Story::new();
    story.run(100, 50.0).keeps(G8);
    story.start("g1", "second", 200).run(300, 50.0).breaks(&[G8]);
}

#[test]
fn an_action_runs_only_as_it_was_asked_for() {
    line().ask(100, Some(Running)).run(150, 50.0).keeps(G8);
    line().ask(100, Some(Running)).run(150, 60.0).breaks(&[G8]);
    line().ask(100, Some(Running)).run(50, 50.0).breaks(&[G8]);
}

#[test]
fn a_client_is_told_the_truth() {
    line().ask(100, Some(Running)).breaks(&[G8]);
    line().ask(100, Some(Running)).run(300, 50.0).breaks(&[G8]);
    line().ask(100, Some(Expired)).keeps(G8);
    line().ask(100, Some(Expired)).run(300, 50.0).breaks(&[G8]);
    line().ask(100, Some(Refused)).run(150, 50.0).breaks(&[G8]);
    line().ask(100, Some(Unknown)).run(150, 50.0).keeps(G8);
}

#[test]
fn the_deadline_counts_from_no_later_than_the_first_answer() {
    line().ask(100, Some(Pending)).run(5700, 50.0).keeps(G8);
    line().ask(100, Some(Pending)).ask(5000, Some(Pending)).run(5800, 50.0).breaks(&[G8]);
    line().ask(100, None).run(15_000, 50.0).keeps(G8);
}

#[test]
fn a_client_is_told_how_its_action_ended() {
    let ended = |end: &LogEvent, told| {
        let mut story = line();
        story
            .ask(100, Some(Running))
            .run(150, 50.0)
            .log("g1", 160, end.clone())
            .ask(300, Some(told));
        story
    };
    let done = LogEvent::ActionDone { id: "dose".into() };
    let cut = LogEvent::ActionCut { id: "dose".into(), ran_ms: 4 };
    ended(&done, Done).keeps(G8);
    ended(&cut, Cut { ran_ms: 4 }).keeps(G8);
    ended(&cut, Done).breaks(&[G8]);
    ended(&cut, Cut { ran_ms: 8 }).breaks(&[G8]);
    ended(&done, Cut { ran_ms: 4 }).breaks(&[G8]);
    line().ask(100, Some(Done)).run(150, 50.0).breaks(&[G8]);
}

#[test]
fn a_client_is_not_told_done_for_an_action_that_the_same_life_then_logs_as_cut() {
    let overruled = |told| {
        let mut story = line();
        story
            .ask(100, Some(Running))
            .run(150, 50.0)
            .log("g1", 160, LogEvent::ActionDone { id: "dose".into() })
            .log("g1", 170, LogEvent::ActionCut { id: "dose".into(), ran_ms: 4 })
            .ask(300, Some(told));
        story
    };
    overruled(Cut { ran_ms: 4 }).keeps(G8);
    overruled(Done).breaks(&[G8]);
}

#[test]
fn a_reseed_is_no_excuse_for_running_an_action_again() {
    let mut story = line();
    let reseed = FaultKind::Token { survivor: "a".into(), without: vec![], reseed: true };
    story.ask(100, Some(Running)).run(150, 50.0).fault(1000..2000, reseed).keeps(G8);
    story.run(3000, 50.0).breaks(&[G8]);
}

#[test]
fn after_a_reseed_only_an_answer_from_before_it_may_have_been_given_up() {
    let reseeded = || {
        let mut story = line();
        let reseed = FaultKind::Token { survivor: "a".into(), without: vec![], reseed: true };
        story.fault(1000..2000, reseed);
        story
    };
    reseeded().ask(100, Some(Refused)).ask(9000, Some(Running)).run(9050, 50.0).keeps(G8);
    reseeded().ask(3000, Some(Refused)).run(3050, 50.0).breaks(&[G8]);
    reseeded().ask(3000, Some(Done)).breaks(&[G8]);
    reseeded().ask(3000, Some(Pending)).run(9000, 50.0).breaks(&[G8]);
}
