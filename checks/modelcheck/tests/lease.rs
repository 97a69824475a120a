//! Majority leases keep holders apart, and each of their rules is needed.

mod common;

use baton_modelcheck::Budget::AtMost;
use baton_modelcheck::lease::{Leases, Rule, SlowWrites};
use baton_modelcheck::{Clocks, Disks, Guarantee, Takeover};

const LINE: Leases = Leases::BASE;
const STRICT: Leases = Leases { disks: Disks::Old, loses_ceilings: false, ..LINE };
const WITNESSED: Leases = Leases { gateways_witness: true, copy_restarts: AtMost(1), ..STRICT };
const ONE_WITNESSED: Leases = Leases { blackouts: false, ..WITNESSED };
const STEADY: Leases = Leases { copy_restarts: AtMost(0), ..LINE };
const ONE_RESTART: Leases =
    Leases { copy_restarts: AtMost(1), gateway_restarts: AtMost(0), ..LINE };
const WILD: Leases = Leases { clocks: Clocks::Wild, gateways: 1, ..LINE };
const WILD_WITH_FENCE: Leases = Leases { gateway_restarts: AtMost(0), ..WILD };
const WILD_AND_OLD: Leases =
    Leases { disks: Disks::Old, copy_restarts: AtMost(2), ..WILD_WITH_FENCE };

/// One copy owns the first two epochs, and this one the third.
const fn succeeded_by(third: u8, are_paired: bool) -> Leases {
    let slow_writes = Some(SlowWrites { owners: [0, 0, third, 0], are_paired });
    Leases { slow_writes, epochs: 3, ..STEADY }
}

#[test]
fn fencing_keeps_holders_apart() {
    common::holds(LINE);
}

#[test]
fn waiting_keeps_holders_apart() {
    common::holds(Leases { takeover: Takeover::Wait, ..LINE });
}

#[test]
fn rival_candidates_keep_apart() {
    common::holds(Leases { epochs: 3, copy_restarts: AtMost(1), ..LINE });
}

#[test]
fn four_copies_keep_apart() {
    common::holds(Leases { copies: 4, copy_restarts: AtMost(2), ..LINE });
}

#[test]
fn five_copies_keep_apart() {
    common::holds(Leases { copies: 5, copy_restarts: AtMost(1), ..LINE });
}

#[test]
fn a_strict_line_survives_old_disks_that_nobody_notices() {
    common::holds(STRICT);
}

#[test]
fn a_copy_with_an_old_disk_may_learn_the_epoch_from_the_gateways() {
    common::holds(WITNESSED);
}

#[test]
fn two_copies_may_learn_the_epoch_from_the_gateways_and_back_any_claim_meanwhile() {
    common::holds(Leases { gateways: 1, copy_restarts: AtMost(2), ..WITNESSED });
}

#[test]
fn on_any_clocks_epochs_never_fall_if_one_copy_restarts_on_the_gateways_word() {
    common::holds(Leases { clocks: Clocks::Wild, gateways: 1, ..ONE_WITNESSED });
}

#[test]
fn a_starting_copy_may_collect_its_answers_slowly() {
    let quiet_gateway = Leases { gateways: 1, gateway_restarts: AtMost(0), ..LINE };
    common::holds(Leases { slow_answers: true, ..quiet_gateway });
}

#[test]
fn on_any_clocks_epochs_never_fall_at_a_gateway_that_keeps_its_fence() {
    common::holds(WILD_WITH_FENCE);
    common::holds(WILD_AND_OLD);
}

#[test]
fn on_any_clocks_epochs_never_fall_if_one_copy_restarts() {
    common::holds(Leases { copy_restarts: AtMost(1), epochs: 3, ..WILD });
}

#[test]
fn epochs_never_fall_if_any_number_of_copies_restart_and_the_gateway_loses_its_fence() {
    common::holds(WILD);
}

#[test]
fn epochs_never_fall_if_copies_start_on_the_gateways_word() {
    common::holds(Leases {
        gateways_witness: true,
        clocks: Clocks::Wild,
        gateways: 1,
        requests: 1,
        ..STRICT
    });
}

#[test]
fn a_holder_may_succeed_itself_beside_its_own_writes_and_another_copy_still_waits() {
    for (third, are_paired) in [(0, false), (1, false), (0, true)] {
        common::holds(Leases { gateway_restarts: AtMost(2), ..succeeded_by(third, are_paired) });
    }
}

#[test]
fn without_a_log_that_keeps_the_ceiling_an_old_disk_lets_windows_overlap() {
    common::breaks(Guarantee::NoOverlap, Leases { disks: Disks::Old, ..ONE_RESTART });
}

common::each_rule_is_needed! {
    without_the_epoch_check: EpochCheck keeps EpochsNeverFall in WILD_WITH_FENCE;
    without_the_epoch_check_fences_revoke_nothing: EpochCheck keeps NoOverlap in STEADY;
    without_tying_an_epoch_to_a_boot: EpochTiedToBoot keeps OneHolderPerEpoch in WILD_AND_OLD;
    without_the_gateways_deadline: GatewayDeadline keeps NoOverlap in STEADY;
    without_a_stamp_of_this_boot: StampOfThisBoot keeps NoOverlap in STEADY;
    without_an_end_to_renewals: StopRenewing keeps NoOverlap in STEADY;
    without_the_claimants_wait: ClaimantWaits keeps NoOverlap in STEADY;
    without_a_wait_for_each_certificate: EachCertificateWaits keeps NoOverlap
        in Leases { copy_restarts: AtMost(2), disks: Disks::Kept, ..ONE_RESTART };
    without_keeping_handed_promises: KeepHandedPromises keeps NoOverlap in STEADY;
    without_a_fence_at_every_gateway: FenceAtEveryGateway keeps NoOverlap in STEADY;
    without_a_fence_above_the_epoch: FenceAboveEpoch keeps NoOverlap in STEADY;
    without_a_fence_in_the_same_boot: FenceInSameBoot keeps NoOverlap
        in Leases { gateway_restarts: AtMost(1), ..ONE_RESTART };
    without_a_promise_per_boot: PromisePerBoot keeps NoOverlap
        in Leases { requests: 3, gateway_restarts: AtMost(1), ..STEADY };
    without_the_silent_start: SilentStart keeps NoOverlap in ONE_RESTART;
    without_silence_before_learning: SilenceBeforeLearning keeps NoOverlap
        in Leases { copy_restarts: AtMost(2), ..ONE_RESTART };
    without_enough_witnesses: LearnFromWitnesses keeps NoOverlap in ONE_RESTART;
    without_the_ceiling: Ceiling keeps NoOverlap in ONE_RESTART;
    without_every_gateway_as_a_witness: EveryGatewayWitnesses keeps NoOverlap in ONE_WITNESSED;
    without_witnesses_that_have_obeyed: WitnessHasObeyed keeps NoOverlap in ONE_WITNESSED;
    without_witnesses_that_outlast_old_leases: WitnessOutlastsLeases keeps NoOverlap in ONE_WITNESSED;
    without_voters_older_than_the_request: VoterIsOlderThanRequest keeps EpochsNeverFall
        in Leases { requests: 1, ..WILD };
    without_an_answer_voiding_a_vote: AnswerVoidsVote keeps EpochsNeverFall
        in Leases { copy_restarts: AtMost(2), ..WILD };
    without_witnesses_that_bar_later_leases: WitnessBarsLeases keeps NoOverlap in ONE_WITNESSED;
    without_waiting_for_another_copys_writes: OnlyOwnWrites keeps NoOverlap in succeeded_by(1, false);
    without_waiting_for_its_own_writes_behind_a_pair: OnlySingleGateways keeps OneWriter
        in succeeded_by(0, true);
    without_the_epoch_in_a_gateways_question: QuestionShowsTheEpoch keeps NoOverlap
        in succeeded_by(0, false);
    without_a_floor_above_what_was_found: FloorAboveWhatWasFound keeps NoOverlap
        in succeeded_by(0, false);
}
