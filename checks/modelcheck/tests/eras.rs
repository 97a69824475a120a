//! A majority drives a gateway that has started, above any token that it forgot, and each rule is needed.

mod common;

use baton_modelcheck::Budget::AtMost;
use baton_modelcheck::eras::{Eras, Limit, Rule};
use baton_modelcheck::{Disks, Guarantee};

const LONE: Eras = Eras::BASE;
const SOUND: Eras = Eras { disks: Disks::Kept, ..LONE };
const EMPTIED: Eras = Eras { disks: Disks::Lost, ..LONE };
const TWO: Eras = Eras { gateways: 2, eras: 1, tokens: 1, restarts: AtMost(1), ..LONE };
const OUTAGES: Eras = Eras { tokens: 1, restarts: AtMost(2), outages: AtMost(1), ..LONE };
const RESEEDS: Eras =
    Eras { eras: 1, tokens: 2, restarts: AtMost(1), outages: AtMost(2), reseeds: true, ..OUTAGES };
const ONE_RESEED: Eras = Eras { eras: 3, tokens: 1, outages: AtMost(1), ..RESEEDS };

#[test]
fn a_lone_gateway_on_any_disk_is_driven_by_any_majority_and_no_majoritys_epoch_falls() {
    common::holds(LONE);
}

#[test]
fn no_epoch_falls_at_either_of_two_gateways_though_a_token_leaves_one_out() {
    common::holds(TWO);
}

#[test]
fn a_second_token_is_above_all_that_the_first_ones_gateway_obeyed_though_it_leaves_that_one_out() {
    common::holds(Eras { tokens: 2, restarts: AtMost(0), disks: Disks::Kept, ..TWO });
}

#[test]
fn floors_hold_though_copies_restart_and_stand_in() {
    common::holds(OUTAGES);
}

#[test]
fn floors_hold_through_reseeds() {
    common::holds(ONE_RESEED);
}

#[test]
fn no_empty_disk_lets_an_epoch_fall_even_if_the_arbiter_loses_its_records() {
    common::holds(Eras { beyond: Some(Limit::LostRecords), ..EMPTIED });
}

fn falls_beyond(limit: Limit, model: Eras) {
    common::breaks(Guarantee::EpochsNeverFall, Eras { beyond: Some(limit), ..model });
}

#[test]
fn limit_a_tokens_epoch_falls_if_nobody_remembers_the_gateways_last_era() {
    falls_beyond(Limit::ForgottenEra, LONE);
}

#[test]
fn limit_a_token_is_below_an_era_that_only_a_gateway_which_it_leaves_out_knows() {
    let model = Eras { restarts: AtMost(0), beyond: Some(Limit::ForgottenEra), ..TWO };
    common::breaks(Guarantee::TokenIsAboveAll, model);
}

#[test]
fn limit_a_token_is_not_above_the_last_if_the_arbiter_loses_its_records_as_a_gateway_goes_back_to_an_image()
 {
    common::breaks(Guarantee::TokenIsAboveAll, Eras { beyond: Some(Limit::LostRecords), ..LONE });
}

// Limit: a-running-gateways-memory-goes-back
#[test]
fn limit_any_epoch_falls_if_a_running_gateways_memory_goes_back() {
    falls_beyond(Limit::MemorySnapshot, LONE);
}

common::each_rule_is_needed! {
    without_a_floor: Floor keeps EpochsNeverFall in LONE;
    without_a_majority_of_voters: MajorityOfVoters keeps EpochsNeverFall in LONE;
    without_answers_naming_the_life: AnswerNamesLife keeps EpochsNeverFall in LONE;
    without_keeping_floors_out_of_fences: FloorIsNoFence keeps EpochsNeverFall in LONE;
    without_tokens_naming_the_life: TokenNamesLife keeps EpochsNeverFall in LONE;
    without_keeping_to_an_era_that_was_won: WonEra keeps EpochsNeverFall in LONE;
    without_keeping_tokens_in_their_era: TokenStaysInEra keeps EpochsNeverFall in LONE;
    without_the_arbiters_records: ArbiterRemembers keeps TokenIsAboveAll in LONE;
    without_the_records_of_another_gateways_token: ArbiterRemembers keeps TokenIsAboveAll in Eras { tokens: 2, ..TWO };
    without_the_highest_of_its_gateways_fences: HighestFence keeps TokenIsAboveAll in TWO;
    without_blank_gateways_ignoring_tokens: BlankObeysNoToken keeps EpochsNeverFall in EMPTIED;
    without_blank_gateways_saving_no_token: BlankSavesNoToken keeps EpochsNeverFall in EMPTIED;
    without_blank_gateways_awaiting_their_floors: BlankAwaitsItsFloor keeps TokenIsAboveAll in Eras { beyond: Some(Limit::LostRecords), ..EMPTIED };
    without_saving_each_era: EraIsSaved keeps EpochsNeverFall in SOUND;
    without_a_sync_before_cosigning: SyncBeforeCosigning keeps TokenIsAboveAll in Eras { beyond: Some(Limit::LostRecords), ..SOUND };
    without_barring_a_forgotten_claims_fence: WordBarsFence keeps EpochsNeverFall in OUTAGES;
    without_a_majoritys_command_before_the_word: WordOfTheDriven keeps EpochsNeverFall in OUTAGES;
    without_a_generation_at_a_reseed: ReseedOpensGeneration keeps EpochsNeverFall in ONE_RESEED;
    without_a_fence_that_expires: FenceExpires keeps EpochsNeverFall in Eras { disks: Disks::Lost, ..RESEEDS };
    without_a_claim_that_meets_the_floor: ClaimMeetsFloor keeps OutputReturns in LONE;
}
