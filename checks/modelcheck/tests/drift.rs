//! A promise outlasts the stamps that it covers, on any clocks within the margin.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::drift::{Drift, Rule};

const LINE: Drift = Drift { lease_ticks: 15, margin: 10, error: 10, without: None };

#[test]
fn a_gateway_stops_before_the_voter_is_free() {
    common::holds(LINE);
}

#[test]
fn limit_clocks_beyond_the_margin_can_outlive_a_promise() {
    common::breaks(Guarantee::NothingAfterLease, Drift { error: 15, ..LINE });
}

common::each_rule_is_needed! {
    without_margin_for_a_slow_gateway: MarginForSlowGateway keeps NothingAfterLease in LINE;
    without_margin_for_a_fast_voter: MarginForFastVoter keeps NothingAfterLease in LINE;
    without_counting_from_the_stamp: CountFromStamp keeps NothingAfterLease in LINE;
    without_a_whole_lease_of_silence: SilenceOfWholeLease keeps NothingAfterLease in LINE;
    without_margin_on_hearing: MarginOnHearing keeps NothingAfterLease in LINE;
    without_covering_a_later_stamp: HearingCoversLaterStamp keeps NothingAfterLease in LINE;
}
