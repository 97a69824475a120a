//! Stand-ins follow a survivor only with a holder that brings the saved writes which it lacked.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::standing_in::{Receipts, Rule, StandingIn};

const LINE: StandingIn = StandingIn::BASE;

#[test]
fn control_goes_on_after_a_token_with_every_write_that_was_saved() {
    for copies in 3..=5 {
        common::holds(StandingIn { copies, ..LINE });
    }
}

common::each_rule_is_needed! {
    without_enough_backers_that_have_caught_up: BackersMeetEveryMajority keeps SavedIsNeverLost
        in StandingIn { copies: 5, ..LINE };
    without_counting_the_survivor_once: SurvivorCountsOnce keeps SavedIsNeverLost in LINE;
}

#[test]
fn limit_a_receipt_could_speak_for_a_stand_in_only_if_none_were_ever_stale() {
    let receipts = Receipts::OfAWholeLife;
    for copies in 3..=5 {
        common::holds(StandingIn { copies, receipts, ..LINE });
    }
    for receipts in [Receipts::OfAnyLife, Receipts::MayBeStale] {
        common::breaks(Guarantee::SavedIsNeverLost, StandingIn { receipts, ..LINE });
    }
}
