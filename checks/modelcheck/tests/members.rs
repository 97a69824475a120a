//! A line's copies change with no overlap, no fall of an epoch and no lost entry, and each rule is needed.

mod common;

use baton_modelcheck::log::{self, Log};
use baton_modelcheck::members::{Members, Rule};
use baton_modelcheck::surveys::{self, Surveys};
use baton_modelcheck::{Guarantee, wander};

type Change = (usize, [&'static [u8]; 2]);

const REPLACE: Change = (4, [&[0, 1, 2], &[0, 1, 3]]);

const GROW: Change = (5, [&[0, 1, 2], &[0, 1, 2, 3, 4]]);
const SHRINK: Change = (5, [&[0, 1, 2, 3, 4], &[2, 3, 4]]);
const LEAVE_TWO: Change = (3, [&[0, 1, 2], &[0, 1]]);
const JOIN_TWO: Change = (3, [&[0, 1], &[0, 1, 2]]);

const fn log((copies, voters): Change) -> Log {
    Log { copies, voters: Some(voters), elections: 1, changes: 1, ..Log::BASE }
}

const fn lease(change: Change) -> Members {
    Members {
        log: log(change),
        has_whole_log: false,
        gateways: 1,
        gateway_restarts: 0,
        epochs: 2,
        without: None,
    }
}

const WITH_A_GATEWAYS_RESTART: Members = Members { gateway_restarts: 1, ..lease(REPLACE) };

#[test]
fn epochs_keep_their_order_while_the_copies_change_and_nodes_restart() {
    common::holds(Members { epochs: 3, ..WITH_A_GATEWAYS_RESTART });
    for change in [GROW, SHRINK] {
        common::holds(Members { log: Log { restarts: 0, ..log(change) }, ..lease(change) });
    }
}

#[test]
fn no_committed_entry_is_lost_while_a_copy_is_replaced() {
    common::holds(Log { writes: 0, restarts: 0, ..log(REPLACE) });
}

#[test]
fn the_log_and_the_lease_change_their_voters_together_on_random_paths() {
    for change in [REPLACE, GROW, SHRINK, LEAVE_TWO, JOIN_TWO] {
        let log = Log { elections: 3, restarts: 2, ..log(change) };
        let model = Members {
            log,
            has_whole_log: true,
            gateways: 2,
            gateway_restarts: 2,
            epochs: 4,
            without: None,
        };
        if let Some(story) = wander(&model, 4_000) {
            panic!("{story}");
        }
        let broken = Members { without: Some(Rule::MostOfTheNew), ..model };
        assert!(change != GROW || wander(&broken, 20_000).is_some(), "no path goes far enough");
    }
}

#[test]
fn without_a_joint_stage_for_the_logs_voters() {
    let model = Log { restarts: 0, without: Some(log::Rule::JointStage), ..log(REPLACE) };
    common::breaks(Guarantee::SavedIsNeverLost, model);
}

#[test]
fn a_survey_finds_every_saved_write_while_the_copies_change_and_needs_both_rules() {
    for (_, voters) in [REPLACE, GROW, SHRINK] {
        common::holds(Surveys { voters, without: None });
        for rule in [surveys::Rule::FirstIsSaved, surveys::Rule::BothSets] {
            common::breaks(Guarantee::SavedIsNeverLost, Surveys { voters, without: Some(rule) });
        }
    }
}

common::each_rule_is_needed! {
    without_most_of_the_old_voters: MostOfTheOld keeps NoOverlap in lease(REPLACE);
    without_most_of_the_new_voters: MostOfTheNew keeps NoOverlap in lease(REPLACE);
    without_refusing_a_holder_that_knows_only_the_old_voters: NoWordForThePast keeps NoOverlap in lease(REPLACE);
    without_signers_that_know_the_new_voters: SignersKnow keeps NoOverlap in lease(REPLACE);
    without_a_gateway_that_knows_the_new_voters: AGatewayKnows keeps NoOverlap in lease(REPLACE);
    without_waiting_out_the_old_voters_leases: OldLeasesEnd keeps NoOverlap in lease(REPLACE);
    without_recalling_by_the_latest_voters: RecallByTheLatest keeps NoOverlap in lease(REPLACE);
    without_taking_the_gateways_word_by_the_latest_voters: WordByTheLatest keeps NoOverlap in lease(REPLACE);
    without_taking_the_ceiling_by_the_latest_voters: CeilingByTheLatest keeps NoOverlap in lease(REPLACE);
    without_taking_a_floor_by_the_latest_voters: FloorByTheLatest keeps EpochsNeverFall in WITH_A_GATEWAYS_RESTART;
    without_granting_tokens_by_the_latest_voters: TokenByTheLatest keeps NoOverlap in Members { epochs: 3, ..WITH_A_GATEWAYS_RESTART };
}
