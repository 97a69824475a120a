//! A batch is fetched once, and every outline that names it is still filled truly, and in the end.

mod common;

use baton_modelcheck::outlines::{Outlines, Rule};

const LINE: Outlines = Outlines::BASE;

#[test]
fn a_filled_outline_is_what_its_source_would_have_sent() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_names_of_the_contents: NameIsOfTheContents keeps BatchIsSeenWhole in LINE;
    without_keeping_named_slices: NamedSlicesAreKept keeps SavedIsNeverLost in LINE;
    without_answering_the_latest_pull: AnswersTheLatestPull keeps SavedIsNeverLost in LINE;
    without_its_end_at_a_new_pull: NewPullEndsIt keeps SavedIsNeverLost in LINE;
    without_its_end_at_a_reseed: ReseedEndsIt keeps GivenUpStaysGone in LINE;
    without_its_end_at_a_short_answer: ShortAnswerEndsIt keeps OutputReturns in LINE;
    without_asking_another_peer: OverdueIsAskedAgain keeps OutputReturns in LINE;
}
