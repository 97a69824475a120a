//! A holder goes on from an earlier holder's state only if the gateway has obeyed no step since.

mod common;

use baton_modelcheck::bequest::{Bequest, Rule};

const LINE: Bequest = Bequest::BASE;

#[test]
fn a_state_that_is_handed_on_is_the_last_that_was_obeyed() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_the_promises_word: PromiseNamesLease keeps TakeoverChangesNothing in LINE;
    without_a_restarted_voters_doubt: RecalledIsLeased keeps TakeoverChangesNothing in LINE;
    without_the_senders_rival: RivalEndsTheRun keeps TakeoverChangesNothing in LINE;
    without_the_gateways_life: ForOneLife keeps TakeoverChangesNothing in LINE;
    without_the_heirs_own_step: NotAfterOwnStep keeps TakeoverChangesNothing in LINE;
    without_the_gateways_first_word: DoubtIsRemembered keeps TakeoverChangesNothing in LINE;
}
