//! A line's copies can be exchanged for others while it runs, and each rule is needed.

mod common;

use baton_modelcheck::members::leases::Leases;
use baton_modelcheck::members::writes::Writes;
use baton_modelcheck::members::{Heirs, Rule, Sets};

const REPLACE: Sets = Sets(&["abc", "abd"]);
const GROW: Sets = Sets(&["abc", "abcde"]);
const SHRINK: Sets = Sets(&["abcde", "abc"]);
const REPLACE_MOST: Sets = Sets(&["abc", "cde"]);
const THERE_AND_BACK: Sets = Sets(&["abc", "abd", "abc"]);

const fn writes(sets: Sets, lost_disks: u8) -> Writes {
    Writes { sets, heirs: Heirs::Together, lost_disks, without: None }
}

const fn leases(sets: Sets, lost_disks: u8) -> Leases {
    Leases { sets, heirs: Heirs::Together, lost_disks, without: None }
}

#[test]
fn no_saved_write_is_lost_when_a_copy_is_replaced_though_disks_are_lost() {
    common::holds(writes(REPLACE, 2));
    common::holds(Writes { heirs: Heirs::InTurn, ..writes(REPLACE, 1) });
}

#[test]
fn no_saved_write_is_lost_between_three_copies_and_five_or_when_most_are_replaced() {
    common::holds(writes(GROW, 0));
    common::holds(writes(SHRINK, 0));
    common::holds(writes(REPLACE_MOST, 1));
}

#[test]
fn no_saved_write_is_lost_when_a_removed_copy_returns() {
    common::holds(writes(THERE_AND_BACK, 1));
}

#[test]
fn no_windows_overlap_when_a_copy_is_replaced_though_a_disk_is_lost() {
    common::holds(leases(REPLACE, 1));
    common::holds(Leases { heirs: Heirs::InTurn, ..leases(REPLACE, 0) });
}

#[test]
fn no_windows_overlap_when_most_copies_are_replaced_or_one_returns() {
    common::holds(leases(REPLACE_MOST, 0));
    common::holds(leases(THERE_AND_BACK, 0));
}

common::each_rule_is_needed! {
    without_the_old_majority_for_writes: JointNeedsOld keeps SavedIsNeverLost in writes(REPLACE, 0);
    without_the_old_majority_for_leases: JointNeedsOld keeps NoOverlap in leases(REPLACE, 0);
    without_the_new_majority_for_writes: JointNeedsNew keeps SavedIsNeverLost in writes(REPLACE, 0);
    without_the_new_majority_for_leases: JointNeedsNew keeps NoOverlap in leases(REPLACE, 0);
    without_refusing_old_writers: NoWordForThePast keeps SavedIsNeverLost in writes(REPLACE, 0);
    without_refusing_old_holders: NoWordForThePast keeps NoOverlap in leases(REPLACE, 0);
    without_most_heirs: MostInherit keeps SavedIsNeverLost in Writes { heirs: Heirs::InTurn, ..writes(REPLACE, 0) };
    without_most_of_the_old_set: HeirHearsMost keeps SavedIsNeverLost in writes(REPLACE, 0);
    without_snapshots_of_the_stage: HeirHearsItsStage keeps SavedIsNeverLost in writes(REPLACE, 0);
    without_promises_of_the_stage: HeirHearsItsStage keeps NoOverlap in leases(REPLACE, 0);
    without_rounds: HeirKeepsToOneRound keeps SavedIsNeverLost in writes(REPLACE_MOST, 1);
    without_the_wait: HeirWaits keeps NoOverlap in leases(REPLACE, 0);
    without_taking_promises: HeirTakesPromises keeps NoOverlap in leases(REPLACE, 0);
    without_points_first: PointsComeFirst keeps NoOverlap in leases(REPLACE_MOST, 1);
    without_witnesses_of_the_stage: WitnessesShareTheStage keeps SavedIsNeverLost in writes(REPLACE, 1);
    without_asking_again: AskAgain keeps SavedIsNeverLost in writes(REPLACE, 0);
}
