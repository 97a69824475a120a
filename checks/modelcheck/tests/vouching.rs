//! A gateway for which its holder vouches has forgotten no token, and each rule is needed.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::vouching::{Rule, Vouching};

const LINE: Vouching = Vouching::BASE;
/// The voter counts from the last command, which can be most of a lease after the last renewal.
const FROZEN: Vouching =
    Vouching { holder_rate: 0, reports_are_late: false, restoring_ticks: 12, ..LINE };
const BOTH_FROZEN: Vouching = Vouching { voter_rate: 0, has_a_true_log: true, ..FROZEN };

#[test]
fn on_clocks_within_the_margin_no_token_is_forgotten() {
    common::holds(LINE);
}

#[test]
fn no_token_is_forgotten_if_the_holders_clock_stands_still() {
    common::holds(FROZEN);
}

#[test]
fn no_token_is_forgotten_if_the_voters_clock_stands_still() {
    common::holds(Vouching { voter_rate: 0, ..LINE });
}

#[test]
fn no_token_is_forgotten_if_both_stand_still_and_the_gateways_machine_runs_on() {
    common::holds(BOTH_FROZEN);
}

#[test]
fn limit_a_token_can_be_forgotten_if_that_goes_back_with_its_clock_too() {
    common::breaks(Guarantee::TakeoverChangesNothing, Vouching { voter_rate: 0, ..FROZEN });
}

#[test]
fn limit_or_if_the_gateways_is_fast_and_it_is_restored_at_once() {
    common::breaks(Guarantee::TakeoverChangesNothing, Vouching { gateway_rate: 130, ..LINE });
}

common::each_rule_is_needed! {
    without_holding_off_after_a_lease: HoldOffAfterLease keeps TakeoverChangesNothing in LINE;
    without_holding_off_after_a_start: HoldOffAfterStart keeps TakeoverChangesNothing in LINE;
    without_counting_from_the_asking: CountFromAsking keeps TakeoverChangesNothing in LINE;
    without_a_margin: Margin keeps TakeoverChangesNothing in LINE;
    without_the_holders_word: HoldersWord keeps TakeoverChangesNothing in LINE;
    without_the_voters_word: VotersWord keeps TakeoverChangesNothing in FROZEN;
    without_the_gateways_word: GatewaysWord keeps TakeoverChangesNothing in BOTH_FROZEN;
}
