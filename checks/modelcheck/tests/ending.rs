//! What is said of an action's end is true, and each rule is needed.

mod common;

use baton_modelcheck::ending::{Endings, Rule};

const LINE: Endings = Endings { without: None };

#[test]
fn an_answer_is_true_across_restarts_and_a_second_use_of_its_id() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_waiting_for_the_end: DoneOnlyAtTheEnd keeps OutcomeIsTrue in LINE;
    without_a_verdict_for_each_record: VerdictForOneRecord keeps OutcomeIsTrue in LINE;
    without_remembering_a_reuse: RememberReuse keeps OutcomeIsTrue in LINE;
    without_cutting_what_the_log_left_unended: UnendedIsCut keeps OutcomeIsTrue in LINE;
    without_binding_the_log_to_a_life: LogForOneLife keeps OutcomeIsTrue in LINE;
}
