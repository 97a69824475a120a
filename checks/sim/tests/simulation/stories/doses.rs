//! What a client is told of its dose is true.

use baton_model::{Cut, Outcome};
use baton_sim::Answer;

use super::*;

const MINUTE: u64 = 60_000;

impl Story {
    /// Asks for one and the same dose, of 20 s.
    fn ask_for_dose(&mut self, at: NodeId) -> Outcome {
        let call = self.world.dose_for(copy(at), GatewayId(0), 1, ms(20_000));
        self.wait(200);
        let answer = self.world.answer(call);
        let Some(Answer::Acted(Some(outcome))) = answer else { panic!("{answer:?}") };
        outcome
    }

    fn all_say_cut(&mut self, cause: Cut, millis: std::ops::Range<u128>) {
        for at in [A, B, C] {
            let outcome = self.ask_for_dose(at);
            let Outcome::Cut { ran, why } = outcome else { panic!("{at:?} says {outcome:?}") };
            assert!(why == cause && millis.contains(&ran.as_millis()), "{outcome:?}");
        }
        assert_eq!((self.times(Path::ActionRun), self.times(Path::ActionCut)), (1, 1));
    }
}

#[test]
fn a_dose_is_done_only_once_it_has_run_for_its_whole_time_even_across_a_takeover() {
    let mut story = Story::driven(Setup::default());
    assert_eq!(story.ask_for_dose(B), Outcome::Running);
    story.restart(&[A]);
    story.wait(19_000);
    assert_eq!(story.ask_for_dose(A), Outcome::Running);
    story.wait(1_000);
    assert_eq!([A, B, C].map(|at| story.ask_for_dose(at)), [Outcome::Done; 3]);
    story.end();
}

#[test]
fn a_dose_that_the_safe_state_ended_while_every_copy_was_down_is_cut() {
    let mut story = Story::driven(Setup::default());
    assert_eq!(story.ask_for_dose(B), Outcome::Running);
    let down = story.inject_at(&[A, B, C], Fault::PowerCut);
    story.wait(5_000);
    story.heal(down);
    story.wait(5_000);
    story.all_say_cut(Cut::SafeState, 3_000..3_300);
    story.end();
}

#[test]
fn a_dose_whose_gateway_restarts_is_cut_at_that_lifes_last_record() {
    let mut story = Story::driven(Setup::default());
    assert_eq!(story.ask_for_dose(B), Outcome::Running);
    story.wait(4_000);
    story.restart(&[G1]);
    story.wait(5_000);
    story.all_say_cut(Cut::GatewayRestart, 4_000..4_200);
    story.end();
}

#[test]
fn a_dose_whose_gateway_restarts_without_its_log_is_unknown_and_does_not_run_again() {
    let mut story = Story::driven(Setup::default());
    assert_eq!(story.ask_for_dose(B), Outcome::Running);
    let down = story.inject(Fault::PowerCut(G1));
    story.world.lose_log(GatewayId(0));
    story.heal(down);
    story.wait(5_000);
    assert_eq!([A, B, C].map(|at| story.ask_for_dose(at)), [Outcome::Unknown; 3]);
    assert_eq!(story.times(Path::ActionRun), 1);
    story.end();
}

#[test]
fn an_id_that_only_the_gateway_remembers_is_refused() {
    let mut story = Story::driven(Setup::default());
    assert_eq!(story.ask_for_dose(B), Outcome::Running);
    story.wait(80 * MINUTE);
    assert_eq!(story.world.status(copy(B)).unwrap().actions, 0);
    assert_eq!([A, B, C].map(|at| story.ask_for_dose(at)), [Outcome::Reused; 3]);
    assert_eq!(story.times(Path::ActionRun), 1);
    story.end();
}

#[test]
fn an_id_that_a_long_dead_copy_brings_back_is_refused() {
    let mut story = Story::driven(Setup::default());
    assert_eq!(story.ask_for_dose(B), Outcome::Running);
    story.wait(21_000);
    let down = story.inject(Fault::PowerCut(C));
    story.wait(80 * MINUTE);
    story.heal(down);
    story.wait(5_000);
    assert_eq!([A, B, C].map(|at| story.ask_for_dose(at)), [Outcome::Reused; 3]);
    story.end();
}
