//! To let go of a write that enough copies deny loses none that is saved, and each rule is needed.

mod common;

use baton_modelcheck::Budget::{AtMost, Unlimited};
use baton_modelcheck::denial::{Denial, Rule};

const FOUR: Denial = Denial { copies: 4, restarts: Unlimited, without: None };

#[test]
fn a_writer_that_was_only_paused_counts_no_helper_that_has_let_go() {
    common::holds(FOUR);
    common::holds(Denial { copies: 5, restarts: AtMost(0), ..FOUR });
    common::holds(Denial { copies: 5, ..FOUR });
}

common::each_rule_is_needed! {
    without_enough_deniers: DeniersMeetEveryMajority keeps SavedIsNeverLost in FOUR;
    without_deniers_that_serve: DeniersAreServing keeps SavedIsNeverLost in FOUR;
    without_a_denial_ending_rounds: DenialEndsRounds keeps SavedIsNeverLost in FOUR;
    without_voiding_denials: AcknowledgingVoidsDenials keeps SavedIsNeverLost in FOUR;
}
