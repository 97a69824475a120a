//! A majority drives a gateway that has started, above any token that it forgot, and each rule is needed.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::eras::{Eras, Rule, Undriven};

const LONE: Eras = Eras::BASE;
const TWO: Eras = Eras { gateways: 2, eras: 2, tokens: 1, ..LONE };

#[test]
fn a_lone_gateway_is_driven_by_any_majority_and_its_epoch_never_falls() {
    common::holds(LONE);
}

#[test]
fn so_are_two_that_both_ask_the_voters_after_coming_back_from_images() {
    common::holds(TWO);
}

#[test]
fn a_token_that_leaves_a_gateway_out_is_above_all_that_this_one_obeyed() {
    common::holds(Eras { undriven: Undriven::NoImageUntilHeard, eras: 1, ..TWO });
}

#[test]
fn a_token_for_a_gateway_that_has_just_started_is_above_all_that_it_forgot() {
    common::holds(Eras { undriven: Undriven::NoImageUntilHeard, eras: 2, ..LONE });
}

#[test]
fn limit_an_image_can_hide_such_a_token_until_a_majority_has_heard_of_it() {
    common::breaks(Guarantee::EpochsNeverFall, Eras { undriven: Undriven::AnyImage, ..LONE });
}

common::each_rule_is_needed! {
    without_a_new_era: NewEra keeps EpochsNeverFall in LONE;
    without_a_majority_of_voters: MajorityOfVoters keeps EpochsNeverFall in LONE;
    without_a_generation_for_the_undriven: DrivenGatewaysOnly keeps EpochsNeverFall in LONE;
    without_a_generation_for_the_left_out: EveryGateway keeps EpochsNeverFall in TWO;
    without_keeping_to_the_gateways_era: GatewaysEra keeps EpochsNeverFall in LONE;
    without_a_backer_naming_its_claim: BackerNamesClaim keeps EpochsNeverFall in LONE;
    without_a_claim_that_meets_the_floor: ClaimMeetsFloor keeps OutputReturns in LONE;
}
