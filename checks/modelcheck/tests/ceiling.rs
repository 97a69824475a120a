//! With its ceiling in the log, the lease elects no epoch twice, and each rule is needed.

mod common;

use baton_modelcheck::ceiling::{Ceilings, Rule};
use baton_modelcheck::log::Log;
use baton_modelcheck::wander;

const fn over(log: Log) -> Ceilings {
    Ceilings { log, without: None }
}

const ONE_ELECTION: Log = Log { elections: 1, ..Log::BASE };

#[test]
fn no_epoch_is_elected_twice_through_a_blackout_with_a_bad_disk() {
    common::holds(over(Log { restarts: 3, ..ONE_ELECTION }));
}

#[test]
fn no_epoch_is_elected_twice_when_copies_restart_beside_one_that_is_out_of_sync() {
    common::holds(over(Log { writes: 0, changes: 1, restarts: 2, ..ONE_ELECTION }));
}

#[test]
fn no_epoch_is_elected_twice_on_random_paths_of_three_to_five_copies() {
    let log =
        Log { elections: 3, writes: 2, restarts: 4, changes: 1, syncs_at_once: false, ..Log::BASE };
    for copies in 3..=5 {
        if let Some(story) = wander(&over(Log { copies, ..log }), 5_000) {
            panic!("{story}");
        }
    }
    assert!(wander(&Ceilings { log, without: Some(Rule::SavedFirst) }, 5_000).is_some());
}

common::each_rule_is_needed! {
    without_a_committed_ceiling: SavedFirst keeps EpochsNeverFall in over(ONE_ELECTION);
    without_reading_the_ceiling_from_an_open_view: FromAnOpenView keeps EpochsNeverFall in over(ONE_ELECTION);
    without_enough_running_copies: EnoughWitnesses keeps EpochsNeverFall in over(ONE_ELECTION);
}
