//! A one-shot action runs at most once, and each rule is needed.

mod common;

use baton_modelcheck::Budget::Unlimited;
use baton_modelcheck::action::{Actions, Rule};

const LINE: Actions = Actions { ballots: 2, lost_disks: Unlimited, without: None };

#[test]
fn rival_ballots_run_an_action_at_most_once() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_saving_before_sending: SaveBeforeSending keeps ActionRunsOnce in LINE;
    without_adopting_an_earlier_record: AdoptEarlierRecord keeps ActionRunsOnce in LINE;
    without_keeping_promises: KeepPromises keeps OneRecordPerAction in LINE;
    without_recovering_open_entries: RecoverOpenEntries keeps ActionRunsOnce in LINE;
    without_action_ids: ActionIds keeps ActionRunsOnce in LINE;
    without_remembering_refusals: RememberRefusals keeps OutcomeIsTrue in LINE;
    without_binding_to_a_boot: BoundToBoot keeps ActionRunsOnce in LINE;
    without_the_deadline: Deadline keeps ActionMeetsDeadline in LINE;
    without_doubting_what_was_forgotten: ForgottenIsUnknown keeps ActionRunsOnce in LINE;
}
