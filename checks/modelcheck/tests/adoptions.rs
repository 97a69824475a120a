//! A survivor's writes are saved whole and in order, each with one record and a true answer. Each rule is needed.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::adoptions::{Adoptions, Rule};

const SPLIT: Adoptions = Adoptions { writes: 3, splits: true, prunes: false, without: None };

#[test]
fn writes_are_saved_in_order_if_none_is_dropped_or_all_fit_one_entry() {
    common::holds(SPLIT);
    common::holds(Adoptions { splits: false, prunes: true, ..SPLIT });
}

#[test]
fn between_two_entries_a_write_shows_without_an_earlier_one_that_was_dropped() {
    common::breaks(Guarantee::BatchIsSeenWhole, Adoptions { prunes: true, ..SPLIT });
}

common::each_rule_is_needed! {
    without_taking_the_oldest_first: OldestFirst keeps BatchIsSeenWhole in SPLIT;
    without_holding_slips_back: SlipsFollowValues keeps OutcomeIsTrue in SPLIT;
    without_judging_each_value_once: JudgesOnce keeps LaterWriteWins in SPLIT;
    without_entering_each_slip_once: EntersOnce keeps OneRecordPerAction in SPLIT;
    without_refusing_a_beaten_writes_key: RefusesBeaten keeps OutcomeIsTrue in SPLIT;
}
