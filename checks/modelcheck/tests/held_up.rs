//! A write that was held up never replaces a newer one that is saved, and each rule is needed.

mod common;

use baton_modelcheck::held_up::{HeldUp, Rule};

const LINE: HeldUp = HeldUp { copies: 3, without: None };

#[test]
fn a_write_that_was_held_up_replaces_no_newer_one_whenever_it_is_set_free() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_waiting_for_lower_writes: LowerWritesEnd keeps LaterWriteWins in LINE;
    without_an_enquiry_raising_the_counter: EnquiryRaisesCounter keeps LaterWriteWins in LINE;
    without_enquiring_of_a_majority: MajorityAnswers keeps LaterWriteWins in LINE;
    without_enquiring_of_the_writers: WritersAnswer keeps LaterWriteWins in LINE;
    without_a_quorum_read_before_a_held_up_write: QuorumRead keeps LaterWriteWins in LINE;
}
