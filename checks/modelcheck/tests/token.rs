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
const ONE_OLD_DISK: Tokens = Tokens { disks: Disks::Old, requests: 1, ..ONE_TOKEN };
const TWO_OLD_DISKS: Tokens = Tokens { bad_disks: 2, ..ONE_OLD_DISK };
const FORGETFUL: Tokens = Tokens { survivors_disk: Disks::Lost, requests: 1, ..ONE_TOKEN };
const LEFT_OUT: Tokens = Tokens { left_out: 1, requests: 1, ..ONE_TOKEN };
const BOTH_FORGET: Tokens =
    Tokens { gateways: 3, survivors_disk: Disks::Old, restarts: AtMost(1), ..LEFT_OUT };
const LONE: Tokens = Tokens { gateways: 1, survivors_disk: Disks::Old, ..FORGETFUL };
const LONE_AND_OLD: Tokens = Tokens { gateways: 1, disks: Disks::Old, ..ONE_TOKEN };
const FOUR: Tokens = Tokens { gateways: 4, left_out: 1, restarts: AtMost(1), ..OLD_DISK };
/// Every disk may be an image that nobody notices.
const IN_AN_ERA: Tokens = Tokens {
    opens_generations: false,
    notices_images: false,
    survivors_disk: Disks::Old,
    ..ONE_OLD_DISK
};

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
fn both_gateways_may_come_back_with_old_disks() {
    common::holds(TWO_OLD_DISKS);
    common::holds(Tokens { opens_generations: false, ..TWO_OLD_DISKS });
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
fn on_any_clocks_epochs_never_fall_if_gateways_lose_their_disks() {
    common::holds(Tokens { bad_disks: 2, ..WILD });
}

#[test]
fn every_gateway_and_the_survivor_may_lose_their_disks_at_once() {
    common::holds(Tokens { bad_disks: 2, ..FORGETFUL });
}

#[test]
fn a_gateway_with_no_sibling_and_the_survivor_may_both_lose_their_disks() {
    common::holds(Tokens { gateways: 1, tokens: 2, ..FORGETFUL });
}

#[test]
fn a_blank_gateway_with_no_sibling_is_not_misled_by_a_survivor_with_an_old_disk() {
    common::holds(Tokens { tokens: 2, ..LONE });
}

#[test]
fn a_blank_gateway_is_not_misled_by_a_sibling_that_the_token_left_out() {
    common::holds(LEFT_OUT);
}

#[test]
fn a_blank_gateway_is_not_misled_by_a_survivor_with_an_old_disk() {
    common::holds(BOTH_FORGET);
}

#[test]
fn one_of_two_gateways_may_have_an_old_disk_while_the_survivor_loses_its_own() {
    common::holds(Tokens { disks: Disks::Old, ..FORGETFUL });
}

#[test]
fn one_of_four_gateways_may_have_an_old_disk_though_the_token_left_another_out() {
    common::holds(FOUR);
}

#[test]
fn a_gateway_with_no_sibling_may_come_back_with_an_old_disk() {
    common::holds(LONE_AND_OLD);
}

#[test]
fn a_token_in_an_era_is_kept_apart_though_a_gateway_and_the_survivor_come_back_from_images() {
    common::holds(IN_AN_ERA);
    common::holds(Tokens { gateways: 1, tokens: 2, requests: 2, ..IN_AN_ERA });
}

#[test]
fn limit_an_image_that_nobody_notices_can_hide_a_token_that_opened_a_generation() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { notices_images: false, ..LONE_AND_OLD });
}

#[test]
fn limit_an_old_disk_can_be_confirmed_by_gateways_that_the_token_left_out() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { left_out: 1, ..OLD_DISK });
}

#[test]
fn limit_an_old_disk_can_be_confirmed_by_a_survivors_old_disk() {
    common::breaks(
        Guarantee::EpochsNeverFall,
        Tokens { survivors_disk: Disks::Old, ..ONE_OLD_DISK },
    );
}

#[test]
fn limit_only_the_arbiter_remembers_once_a_tokens_one_gateway_and_survivor_have_forgotten() {
    common::breaks(Guarantee::EpochsNeverFall, Tokens { survivors_disk: Disks::Lost, ..LEFT_OUT });
}

common::each_rule_is_needed! {
    without_every_gateways_signature: AllGatewaysCosign keeps NoOverlap in THREE;
    without_the_wait_after_a_token: WaitAfterToken keeps NoOverlap in ONE_TOKEN;
    without_a_fence_at_every_gateway: FenceAtEveryGateway keeps NoOverlap in ONE_TOKEN;
    without_refusing_after_a_majority: NoMajoritySinceStamp keeps OneOutagePerToken in ONE_TOKEN;
    without_naming_boots: TokenNamesBoots keeps EpochsNeverFall in ONE_TOKEN;
    without_a_sync_before_cosigning: SyncBeforeCosigning keeps EpochsNeverFall in ONE_TOKEN;
    without_the_silent_start: SilentStart keeps NoOverlap in ONE_TOKEN;
    without_silence_before_learning: SilenceBeforeLearning keeps NoOverlap in ONE_OLD_DISK;
    without_waiting_for_every_copy: BlankDiskWaitsForCopies keeps EpochsNeverFall in LEFT_OUT;
    without_waiting_for_every_sibling: BlankDiskWaitsForSiblings keeps EpochsNeverFall
        in BOTH_FORGET;
    without_a_new_era: NewEra keeps EpochsNeverFall in IN_AN_ERA;
    without_most_gateways: MostGateways keeps EpochsNeverFall in FOUR;
    without_a_lone_gateways_wait: NotOnItsOwnDisk keeps EpochsNeverFall in LONE_AND_OLD;
    without_a_sibling_that_is_no_image: NotOnOtherImages keeps EpochsNeverFall in TWO_OLD_DISKS;
    without_a_copy_owning_to_its_loss: ForgetfulCopySaysSo keeps EpochsNeverFall
        in Tokens { disks: Disks::Old, ..FORGETFUL };
    without_a_copy_owning_to_its_restart: RestartedCopySaysSo keeps EpochsNeverFall in LONE;
    without_a_pass_naming_its_boot: PassNamesBoot keeps EpochsNeverFall in ONE_TOKEN;
    without_the_survivors_ceiling: SurvivorCeiling keeps EpochsNeverFall in LEFT_OUT;
}
