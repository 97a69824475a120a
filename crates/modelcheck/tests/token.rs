//! A survivor never drives beside a majority or another survivor, and each rule is needed.

mod common;

use baton_modelcheck::Budget::AtMost;
use baton_modelcheck::token::{Rule, Tokens};
use baton_modelcheck::{Clocks, Disks, Guarantee};

const LINE: Tokens = Tokens::BASE;
const ONE_TOKEN: Tokens = Tokens { tokens: 1, ..LINE };
const WILD: Tokens = Tokens { clocks: Clocks::Wild, requests: 1, ..LINE };
const THREE: Tokens = Tokens { gateways: 3, requests: 1, ..ONE_TOKEN };
const OLD_DISK: Tokens = Tokens { disks: Disks::Old, ..THREE };
const LEFT_OUT: Tokens = Tokens { left_out: 1, ..THREE };

#[test]
fn survivors_and_a_majority_keep_apart() {
    common::holds(LINE);
}

#[test]
fn three_gateways_keep_them_apart() {
    common::holds(THREE);
}

#[test]
fn one_of_three_gateways_may_come_back_with_an_old_disk() {
    common::holds(OLD_DISK);
}

#[test]
fn one_of_three_gateways_may_lose_its_disk_after_a_token_that_left_one_out() {
    // The model does not isolate that one, so the other guarantees are not owed.
    assert!(baton_modelcheck::refute(&LEFT_OUT, Guarantee::EpochsNeverFall).is_none());
}

#[test]
fn a_gateway_with_no_sibling_keeps_them_apart() {
    common::holds(Tokens { gateways: 1, ..LINE });
}

#[test]
fn on_any_clocks_epochs_never_fall_while_gateways_keep_their_disks() {
    common::holds(Tokens { disks: Disks::Kept, ..WILD });
}

#[test]
fn on_any_clocks_epochs_never_fall_if_one_gateway_loses_its_disk() {
    common::holds(Tokens { restarts: AtMost(1), ..WILD });
}

#[test]
fn limit_on_wild_clocks_two_gateways_that_lose_their_disks_in_turn_forget_a_token() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { restarts: AtMost(2), ..WILD });
}

#[test]
fn limit_a_token_is_forgotten_if_a_gateway_and_the_survivor_both_lose_their_disks() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { survivors_forget: true, ..ONE_TOKEN });
}

#[test]
fn limit_a_blank_gateway_forgets_a_token_that_left_out_all_its_siblings() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { left_out: 1, ..ONE_TOKEN });
}

#[test]
fn limit_one_of_two_gateways_that_is_alone_with_an_old_disk_and_log_forgets_a_token() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { disks: Disks::Old, ..ONE_TOKEN });
}

common::each_rule_is_needed! {
    without_every_gateways_signature: AllGatewaysCosign keeps NoOverlap in THREE;
    without_the_wait_after_a_token: WaitAfterToken keeps NoOverlap in ONE_TOKEN;
    without_a_fence_at_every_gateway: FenceAtEveryGateway keeps NoOverlap in ONE_TOKEN;
    without_refusing_after_a_majority: NoMajoritySinceStamp keeps OneOutagePerToken in ONE_TOKEN;
    without_naming_boots: TokenNamesBoots keeps EpochsNeverFall in ONE_TOKEN;
    without_a_sync_before_cosigning: SyncBeforeCosigning keeps EpochsNeverFall in ONE_TOKEN;
    without_the_silent_start: SilentStart keeps NoOverlap in ONE_TOKEN;
    without_silence_before_learning: SilenceBeforeLearning keeps NoOverlap in ONE_TOKEN;
    without_waiting_on_a_blank_disk: BlankDiskWaits keeps EpochsNeverFall in ONE_TOKEN;
    without_asking_all_siblings: BlankDiskAsksAll keeps EpochsNeverFall in LEFT_OUT;
    without_doubting_its_own_disk: OwnDiskIsNotEnough keeps EpochsNeverFall in OLD_DISK;
    without_the_survivors_ceiling: SurvivorCeiling keeps EpochsNeverFall in ONE_TOKEN;
}
