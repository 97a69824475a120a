//! A survivor's writes are saved whole and in order, each with one record and a true answer. Each rule is needed.

mod common;

use baton_modelcheck::adoptions::{Adoptions, Rule};

const LINE: Adoptions = Adoptions { writes: 3, without: None };

#[test]
fn writes_are_saved_whole_and_in_order_however_entries_divide_them() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_setting_values_aside: SetsAside keeps BatchIsSeenWhole in LINE;
    without_following_what_is_aside: FollowsWhatIsAside keeps BatchIsSeenWhole in LINE;
    without_holding_slips_back: SlipsFollowValues keeps OutcomeIsTrue in LINE;
    without_entering_each_slip_once: EntersOnce keeps OneRecordPerAction in LINE;
    without_refusing_a_beaten_writes_key: RefusesBeaten keeps OutcomeIsTrue in LINE;
}
