//! Two gateways never write one device together, and each rule is needed.

mod common;

use baton_modelcheck::pair::{Pair, Rule};

/// One holder that switches there and back.
const SWITCHES: Pair = Pair { commands: 3, turns: [3, 0], doses: 0, restarts: 1, without: None };
const DOSES: Pair = Pair { doses: 2, restarts: 0, ..SWITCHES };
/// A successor that comes at any point of a switch.
const TAKEOVER: Pair = Pair { turns: [2, 1], ..SWITCHES };
/// A successor that comes at any point of a switch back.
const RETURN: Pair = Pair { turns: [3, 1], restarts: 0, ..SWITCHES };

#[test]
fn a_holder_switches_there_and_back_while_gateways_restart() {
    common::holds(SWITCHES);
}

#[test]
fn no_dose_is_reopened_or_wrongly_said_to_be_done() {
    common::holds(DOSES);
}

#[test]
fn a_successor_or_a_survivor_takes_over_during_a_switch() {
    common::holds(TAKEOVER);
}

#[test]
fn a_successor_takes_over_while_a_replaced_writer_returns() {
    common::holds(RETURN);
}

#[test]
fn a_dose_outlasts_a_takeover_only_if_no_partner_has_closed_it() {
    common::holds(Pair { doses: 1, restarts: 0, ..TAKEOVER });
}

common::each_rule_is_needed! {
    without_a_limit_on_writes: WriteOnlyWithinPermit keeps OneWriter in SWITCHES;
    without_the_wait: OutwaitThePermit keeps OneWriter in SWITCHES;
    without_the_longest_wait: OutwaitTheLongestPermit keeps OneWriter in SWITCHES;
    without_its_margin: MarginOnTheWait keeps OneWriter in SWITCHES;
    without_barring_the_turn: StandingDownBarsTheTurn keeps OneWriter in SWITCHES;
    without_settling_first: StandDownOnceSettled keeps OneWriter in SWITCHES;
    without_binding_a_permit_to_a_life: PermitForOneLife keeps OneWriter in SWITCHES;
    without_quoting_the_writer: LeaseQuotesTheWriter keeps OneWriter in TAKEOVER;
    without_both_partners_in_a_token: TokenNamesBoth keeps OneWriter in TAKEOVER;
    without_a_limit_on_a_lone_states_age: OnlyAYoungStateAlone keeps TakeoverChangesNothing in TAKEOVER;
    without_doubting_a_restarted_partner: PartnerRemembers keeps TakeoverChangesNothing in TAKEOVER;
    without_a_fresh_stamp: FreshStampForEachTurn keeps TakeoverChangesNothing in TAKEOVER;
    without_waiting_for_the_replacement: ReleaseOnlyOnceReplaced keeps TakeoverChangesNothing in RETURN;
    without_keeping_later_quotes: ReleaseOnlyEarlierQuotes keeps OneWriter in RETURN;
    without_cutting_doses: SwitchCutsDoses keeps DoseIsNeverReopened in DOSES;
    without_outwaiting_the_partners_dose: OutwaitThePartnersDose keeps EndsOnlyItsOwnDose in DOSES;
    without_confirming_a_dose: DoneOnlyIfConfirmed keeps OutcomeIsTrue in DOSES;
}
