//! The two gateways of a pair never write at once, their doses stay true, and a successor never takes an old
//! state of theirs for the last. Each rule is needed.

mod common;

use baton_modelcheck::pair::{Pair, Rule};

const WRITERS: Pair =
    Pair { turns: 4, doses: 0, has_long_permits: true, has_takeovers: true, without: None };
const DOSES: Pair =
    Pair { turns: 3, doses: 2, has_long_permits: false, has_takeovers: false, without: None };

#[test]
fn partners_never_write_at_once_through_switches_takeovers_tokens_and_lost_disks() {
    common::holds(WRITERS);
}

#[test]
fn no_switch_runs_a_dose_twice_or_lets_a_short_one_be_done() {
    common::holds(DOSES);
}

#[test]
fn a_pairs_dose_stays_true_through_takeovers_and_tokens() {
    common::holds(Pair { doses: 1, has_takeovers: true, ..DOSES });
}

common::each_rule_is_needed! {
    without_room_for_a_timeout: TimeoutFitsPermit keeps OneWriter in WRITERS;
    without_waiting_for_permits: WaitForPermits keeps OneWriter in WRITERS;
    without_a_permits_drift: AllowForDrift keeps OneWriter in WRITERS;
    without_keeping_the_longest_permit: KeepLongestPermit keeps OneWriter in WRITERS;
    without_settling_before_showing_a_turn: ShowTurnOnceSettled keeps OneWriter in WRITERS;
    without_refusing_earlier_turns: RefuseEarlierTurns keeps OneWriter in WRITERS;
    without_a_turn_voiding_the_permit: TurnVoidsPermit keeps OneWriter in WRITERS;
    without_an_epoch_voiding_the_permit: EpochVoidsPermit keeps OneWriter in WRITERS;
    without_both_partners_in_a_token: TokenNeedsBoth keeps OneWriter in WRITERS;
    without_binding_a_dose_to_a_partner: DoseBoundToPartner keeps ActionRunsOnce in DOSES;
    without_binding_a_dose_to_a_life: DoseBoundToLife keeps ActionRunsOnce in DOSES;
    without_binding_a_dose_to_a_turn: DoseBoundToTurn keeps OutcomeIsTrue in DOSES;
    without_a_permit_over_a_doses_end: PermitCoversEnd keeps OutcomeIsTrue in DOSES;
    without_waiting_for_the_partners_closing: WaitForClosing keeps OutcomeIsTrue in DOSES;
    without_a_limit_on_closing: CloseInTime keeps OutcomeIsTrue in DOSES;
}

mod successors {
    use baton_modelcheck::partners::{Partners, Rule};

    use super::common;

    const PAIR: Partners = Partners { without: None };

    #[test]
    fn a_pairs_state_is_the_last_or_its_start_is_approximate() {
        common::holds(PAIR);
    }

    common::each_rule_is_needed! {
        without_taking_the_later_state: TakeTheLater keeps TakeoverChangesNothing in PAIR;
        without_doubting_an_unheard_partner: DoubtTheUnheard keeps TakeoverChangesNothing in PAIR;
        without_doubting_a_restarted_partner: DoubtTheRestarted keeps TakeoverChangesNothing in PAIR;
        without_a_young_quote_for_a_switch: SwitchOnAYoungQuote keeps TakeoverChangesNothing in PAIR;
        without_doubting_a_tokens_leases: DoubtTokens keeps TakeoverChangesNothing in PAIR;
    }
}

mod successors_without_clocks {
    use baton_modelcheck::inheritance::{Inheritance, Rule};

    use super::common;

    const PAIR: Inheritance = Inheritance { epochs: 1, leases: 3, restarts: 1, without: None };

    #[test]
    fn the_order_of_leases_lets_no_old_state_pass_for_the_last() {
        common::holds(PAIR);
        common::holds(Inheritance { epochs: 2, leases: 2, ..PAIR });
    }

    common::each_rule_is_needed! {
        without_commanding_on_the_newest_lease: UseTheNewestLease keeps TakeoverChangesNothing in PAIR;
        without_doubting_the_writers_own_lease: DoubtTheSameLease keeps TakeoverChangesNothing in PAIR;
        without_keeping_the_word_not_to_switch: KeepTheWord keeps TakeoverChangesNothing in PAIR;
        without_asking_a_majority_what_it_quoted: AskAMajority keeps TakeoverChangesNothing in PAIR;
        without_doubting_forgotten_leases: DoubtTheForgotten keeps TakeoverChangesNothing in PAIR;
        without_doubting_all_before_a_new_signature: VouchFromTheNextLease keeps TakeoverChangesNothing in PAIR;
        without_doubting_a_partners_earlier_lives: DoubtEarlierLives keeps TakeoverChangesNothing in PAIR;
    }
}

#[test]
fn a_moved_device_refuses_a_replaced_writer_since_only_the_writer_begins_a_lap() {
    use baton_modelcheck::{Guarantee, laps};
    common::holds(laps::Laps { without: None });
    common::breaks(Guarantee::OneWriter, laps::Laps { without: Some(laps::Rule::StillCommanded) });
}
