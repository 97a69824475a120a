//! A gateway that crashes, is cut off or is replaced, at any step.

mod common;

use baton_modelcheck::Guarantee::{NothingIsLeftOn, OneWriter};
use baton_modelcheck::silence::{Rule, Silence};

const RACK: Silence = Silence::BASE;
const WITHOUT_HEARTBEAT: Silence = Silence { has_heartbeat: false, ..RACK };
const EXCUSED: Silence = Silence { excuses_a_minute: true, ..WITHOUT_HEARTBEAT };
const WITH_WATCHDOG: Silence = Silence { has_watchdog: true, ..WITHOUT_HEARTBEAT };

#[test]
fn a_gateway_shuts_what_it_left_on_and_never_writes_beside_its_successor() {
    common::holds(RACK);
    common::holds(WITH_WATCHDOG);
}

#[test]
fn with_neither_key_it_writes_beside_its_successor_for_a_minute_at_most() {
    common::holds(EXCUSED);
}

#[test]
fn with_no_heartbeat_to_write_and_not_to_write_each_break_a_guarantee() {
    common::breaks(OneWriter, WITHOUT_HEARTBEAT);
    common::breaks(
        NothingIsLeftOn,
        Silence { without: Some(Rule::PaysItsDebts), ..WITHOUT_HEARTBEAT },
    );
}

common::each_rule_is_needed! {
    without_doubt_at_a_start: StartsUnconfirmed keeps OneWriter in RACK;
    without_an_end_to_confirmations: ConfirmationLapses keeps OneWriter in RACK;
    without_a_look: LooksFirst keeps OneWriter in RACK;
    without_giving_up: GivesUp keeps OneWriter in EXCUSED;
    without_trust_in_the_watchdog: TrustsTheWatchdog keeps OneWriter in WITH_WATCHDOG;
    without_debts: PaysItsDebts keeps NothingIsLeftOn in RACK;
}
