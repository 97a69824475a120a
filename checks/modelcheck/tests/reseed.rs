//! A reseed is final and loses nothing that it need not, and each rule is needed.

mod common;

use baton_modelcheck::reseed::{Reseed, Rule};

const LINE: Reseed = Reseed { copies: 3, without: None };

#[test]
fn what_a_reseed_gives_up_stays_gone_and_what_a_majority_has_kept_is_not_lost() {
    common::holds(LINE);
    common::holds(Reseed { copies: 4, ..LINE });
}

common::each_rule_is_needed! {
    without_an_absentee_dropping_its_values: AbsenteeDrops keeps GivenUpStaysGone in LINE;
    without_ignoring_an_absentee: AbsenteeIsIgnored keeps GivenUpStaysGone in LINE;
    without_a_majority_hearing_of_a_reseed_first: MajorityHearsFirst keeps SavedIsNeverLost in LINE;
}
