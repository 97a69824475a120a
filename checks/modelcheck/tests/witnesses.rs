//! A saved write is placed rightly beside a halt that went round the log, whatever the clocks do.

mod common;

use baton_modelcheck::witnesses::{Rule, Witnesses};

const LINE: Witnesses = Witnesses::BASE;

#[test]
fn a_saved_write_lifts_every_earlier_halt_and_no_later_one() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    with_an_old_answer: AnswersAreFresh keeps LaterWriteWins in LINE;
    with_a_silent_copy: AllAnswer keeps HaltStands in LINE;
    with_an_old_proof: ProofIsFresh keeps LaterWriteWins in LINE;
    with_a_step_that_was_not_obeyed: ProofIsObeyed keeps HaltStands in LINE;
    with_the_latest_answer_for_all: EachSpeaksForItself keeps HaltStands in LINE;
    with_a_restarted_copys_own_time: RestartEndsEpochs keeps LaterWriteWins in LINE;
}
