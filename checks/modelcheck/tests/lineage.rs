//! A holder gives a restarted gateway its state back only if nobody else has driven it since.

mod common;

use baton_modelcheck::lineage::{Lineage, Rule};

const LINE: Lineage = Lineage::BASE;

#[test]
fn a_state_that_is_given_back_in_a_later_epoch_is_the_last_that_was_obeyed() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_the_promises_word: PromiseNamesRival keeps TakeoverChangesNothing in LINE;
    without_a_restarted_voters_doubt: RecalledIsRival keeps TakeoverChangesNothing in LINE;
}
