//! The values that one copy gives never go back, and each rule is needed.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::log::reads::{Reads, Rule};
use baton_modelcheck::log::{self, Log};

const ONE_ELECTION: Log = Log { elections: 1, restarts: 2, ..Log::BASE };
const LEADER: Reads = Reads { log: ONE_ELECTION, copy: 0, without: None };

#[test]
fn no_value_goes_back_at_a_leader_or_a_follower_that_restarts_on_any_disk() {
    for copy in [0, 1] {
        common::holds(Reads { copy, ..LEADER });
    }
}

#[test]
fn without_doubting_restarted_disks_a_reader_gets_an_old_images_value() {
    let log = Log { without: Some(log::Rule::DoubtRestartedDisks), ..ONE_ELECTION };
    common::breaks(Guarantee::ReadsNeverGoBack, Reads { log, ..LEADER });
}

common::each_rule_is_needed! {
    without_showing_only_what_is_committed: OnlyCommitted keeps ReadsNeverGoBack in LEADER;
    without_the_serving_gate: ServingGate keeps ReadsNeverGoBack in LEADER;
    without_applying_the_views_log_first: AppliesFirst keeps ReadsNeverGoBack in LEADER;
}
