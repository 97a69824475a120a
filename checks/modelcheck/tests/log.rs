//! The ordered log loses no committed entry, and each rule is needed.

mod common;

use baton_modelcheck::log::{Log, Notes, Rule, Strides};
use baton_modelcheck::{Guarantee, wander};

const LINE: Log = Log::BASE;
const ONE_ELECTION: Log = Log { elections: 1, ..LINE };

#[test]
fn no_committed_entry_is_lost_in_two_elections_beside_a_bad_disk() {
    common::holds(LINE);
}

#[test]
fn no_committed_entry_is_lost_when_copies_answer_ahead_of_their_disks() {
    common::holds(Log { restarts: 2, syncs_at_once: false, ..ONE_ELECTION });
}

#[test]
fn no_committed_entry_is_lost_while_the_in_sync_set_changes() {
    common::holds(Log { changes: 1, ..ONE_ELECTION });
}

#[test]
fn four_copies_keep_a_committed_entry() {
    common::holds(Log { copies: 4, restarts: 2, ..ONE_ELECTION });
    common::holds(Strides(Log { copies: 4, ..LINE }));
}

#[test]
fn five_copies_keep_a_committed_entry() {
    common::holds(Log { copies: 5, ..ONE_ELECTION });
}

#[test]
fn no_committed_entry_is_lost_on_random_paths_with_all_of_that() {
    let model =
        Log { elections: 3, writes: 2, restarts: 4, changes: 1, syncs_at_once: false, ..LINE };
    for copies in 3..=5 {
        if let Some(story) = wander(&Log { copies, ..model }, 10_000) {
            panic!("{story}");
        }
    }
    assert!(wander(&Log { without: Some(Rule::JoinOnlyIfNamed), ..model }, 10_000).is_some());
}

#[test]
fn a_note_in_memory_could_vouch_for_a_disk_only_if_it_never_went_back_with_it() {
    common::holds(Log { notes: Notes::Faithful, restarts: 3, ..ONE_ELECTION });
    let gone_back = Log { notes: Notes::AsOldAsTheDisk, ..ONE_ELECTION };
    common::breaks(Guarantee::SavedIsNeverLost, gone_back);
}

/// It takes too many steps for a search of every state.
#[test]
fn without_the_joint_stage() {
    let model =
        Log { elections: 3, restarts: 2, changes: 2, without: Some(Rule::JointStage), ..LINE };
    assert!(wander(&model, 1_000_000).is_some());
}

common::each_rule_is_needed! {
    without_doubting_restarted_disks: DoubtRestartedDisks keeps SavedIsNeverLost in ONE_ELECTION;
    without_doubting_restarted_disks_among_five: DoubtRestartedDisks keeps SavedIsNeverLost in Log { copies: 5, ..ONE_ELECTION };
    without_naming_the_lives_that_may_join: JoinOnlyIfNamed keeps SavedIsNeverLost in ONE_ELECTION;
    without_one_moment_for_all_promises: OneMoment keeps SavedIsNeverLost in LINE;
    without_the_whole_log_at_a_join: JoinWithWholeLog keeps SavedIsNeverLost in Log { restarts: 0, ..LINE };
    without_the_latest_view_first: LatestViewFirst keeps SavedIsNeverLost in Log { writes: 2, restarts: 0, ..LINE };
    without_denials_only_from_running_voters: OnlyTheRunningDeny keeps SavedIsNeverLost in ONE_ELECTION;
    without_only_the_leader_counting: OnlyTheLeaderCounts keeps SavedIsNeverLost in ONE_ELECTION;
}
