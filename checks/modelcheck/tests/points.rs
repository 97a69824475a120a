//! Saved writes are kept and reads never go backward, and each rule is needed.

mod common;

use baton_modelcheck::Budget::AtMost;
use baton_modelcheck::points::{Points, Rule};
use baton_modelcheck::{Disks, Guarantee, Restart};

const LINE: Points = Points::BASE;
const STRICT: Points = Points { disks: Disks::Old, restart: Restart::Strict, ..LINE };
const NO_BLACKOUT: Points = Points { blackouts: false, restarts: AtMost(2), ..LINE };
const TWO_WRITES: Points = Points { writes: 2, proposals: 2, restarts: AtMost(1), ..NO_BLACKOUT };
const WITHDRAWN: Points = Points { withdraws: true, proposals: 2, restarts: AtMost(1), ..LINE };
const FOUR: Points = Points { copies: 4, ..NO_BLACKOUT };

#[test]
fn a_saved_write_survives_lost_disks_and_blackouts() {
    common::holds(LINE);
}

#[test]
fn a_strict_line_survives_old_disks_that_nobody_notices() {
    common::holds(Points { restarts: AtMost(2), ..STRICT });
}

#[test]
fn rival_writes_keep_their_order() {
    common::holds(TWO_WRITES);
}

#[test]
fn four_copies_keep_a_saved_write() {
    common::holds(FOUR);
}

#[test]
fn five_copies_keep_a_saved_write() {
    common::holds(Points { copies: 5, restarts: AtMost(1), ..NO_BLACKOUT });
}

#[test]
fn to_withdraw_a_failed_write_loses_none_that_is_saved() {
    common::holds(WITHDRAWN);
    common::holds(Points { copies: 4, blackouts: false, ..WITHDRAWN });
}

#[test]
fn limit_a_provisional_start_is_only_as_good_as_its_disks() {
    common::breaks(Guarantee::SavedIsNeverLost, Points { disks: Disks::Old, ..NO_BLACKOUT });
}

common::each_rule_is_needed! {
    without_a_majoritys_counter: AskMajorityForCounter keeps LaterWriteWins in TWO_WRITES;
    without_catching_up_before_counting: CounterOnlyWhenCaughtUp keeps LaterWriteWins in TWO_WRITES;
    without_a_sync_before_acknowledging: SyncBeforeAcknowledging keeps SavedIsNeverLost in LINE;
    without_rounds: Rounds keeps SavedIsNeverLost in FOUR;
    without_spreading_rounds: RoundsSpread keeps SavedIsNeverLost in FOUR;
    without_showing_only_what_is_saved: ShowOnlySaved keeps ReadsNeverGoBack in NO_BLACKOUT;
    without_the_serving_gate: ServingGate keeps ReadsNeverGoBack in NO_BLACKOUT;
    without_enough_witnesses: MergeWitnesses keeps SavedIsNeverLost in NO_BLACKOUT;
    without_witnesses_that_serve: WitnessesAreServing keeps SavedIsNeverLost
        in Points { copies: 5, restart: Restart::Strict, ..NO_BLACKOUT };
    without_merging_all_at_a_cold_start: ColdStartMergesAll keeps SavedIsNeverLost in STRICT;
    without_disks_for_a_provisional_start: ProvisionalNeedsDisks keeps SavedIsNeverLost in LINE;
    without_syncing_the_lost_mark: LostMarkIsSynced keeps SavedIsNeverLost in LINE;
    without_witnesses_for_what_is_set_aside: SetAsideNeedsWitnesses keeps SavedIsNeverLost in LINE;
    without_the_writer_letting_go_first: WriterLetsGoFirst keeps SavedIsNeverLost in WITHDRAWN;
    without_the_disk_saying_so: BindingIsSynced keeps SavedIsNeverLost in WITHDRAWN;
    without_the_next_life_serving_first: NextLifeServesFirst keeps SavedIsNeverLost in WITHDRAWN;
    without_being_bound_by_a_write_back: WriteBackBinds keeps SavedIsNeverLost in WITHDRAWN;
    without_write_back: WriteBack keeps SavedIsNeverLost in LINE;
    without_a_sync_before_serving: SyncBeforeServing keeps SavedIsNeverLost in NO_BLACKOUT;
}
