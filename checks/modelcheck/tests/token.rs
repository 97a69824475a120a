//! A survivor never drives beside a majority or another survivor, and each rule is needed.

mod common;

use baton_modelcheck::Clocks;
use baton_modelcheck::token::{Rule, Tokens};

const LINE: Tokens = Tokens::BASE;
const ONE_TOKEN: Tokens = Tokens { tokens: 1, ..LINE };
const WILD: Tokens = Tokens { clocks: Clocks::Wild, requests: 1, ..LINE };
const THREE: Tokens = Tokens { gateways: 3, requests: 1, ..ONE_TOKEN };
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
fn a_gateway_with_no_sibling_keeps_them_apart() {
    common::holds(Tokens { gateways: 1, ..LINE });
}

#[test]
fn on_any_clocks_epochs_never_fall_though_gateways_forget_everything() {
    common::holds(WILD);
}

#[test]
fn a_token_that_leaves_a_gateway_out_keeps_the_others_apart() {
    common::holds(LEFT_OUT);
}

common::each_rule_is_needed! {
    without_every_gateways_signature: AllGatewaysCosign keeps NoOverlap in THREE;
    without_the_wait_after_a_token: WaitAfterToken keeps NoOverlap in ONE_TOKEN;
    without_a_fence_at_every_gateway: FenceAtEveryGateway keeps NoOverlap in ONE_TOKEN;
    without_refusing_after_a_majority: NoMajoritySinceStamp keeps OneOutagePerToken in ONE_TOKEN;
    without_naming_boots: TokenNamesBoots keeps EpochsNeverFall in LINE;
    without_the_silent_start: SilentStart keeps NoOverlap in ONE_TOKEN;
}
