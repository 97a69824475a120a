//! Whatever reaches control without the log has its place in one order, and is never a new order to start.

mod common;

use baton_modelcheck::overrides::{Overrides, Rule};

const CLIENTS: Overrides = Overrides::BASE;
const LOGIC: Overrides = Overrides { has_logic: true, ..CLIENTS };
const TWO_TOKENS: Overrides = Overrides { tokens: 2, ..CLIENTS };
const LOSS: Overrides = Overrides { losses: 1, ..LOGIC };
const RESEED: Overrides = Overrides { reseeds: true, ..LOGIC };
const ABSENCES: Overrides =
    Overrides { has_absences: true, writes: 2, tokens: 2, losses: 1, ..CLIENTS };
const ABSENT_AT_A_RESEED: Overrides = Overrides { reseeds: true, ..ABSENCES };
const TWO_ROADS: Overrides = Overrides { has_two_roads: true, tokens: 0, ..CLIENTS };

#[test]
fn a_stop_that_takes_both_roads_outlasts_no_write_that_follows_its_entry() {
    common::holds(TWO_ROADS);
}

#[test]
fn clients_writes_keep_their_order_through_two_tokens() {
    common::holds(TWO_TOKENS);
}

#[test]
fn trips_and_logic_keep_their_place_though_the_state_is_lost() {
    common::holds(LOSS);
}

#[test]
fn a_reseed_moves_nothing() {
    common::holds(RESEED);
}

#[test]
fn a_gateway_that_was_away_takes_a_table_and_a_lost_state_what_a_survivor_inherited() {
    common::holds(ABSENCES);
    common::holds(Overrides { writes: 3, tokens: 1, losses: 0, ..ABSENCES });
}

#[test]
fn a_stop_that_is_only_in_a_table_outranks_what_a_reseed_keeps() {
    common::holds(ABSENT_AT_A_RESEED);
}

common::each_rule_is_needed! {
    without_a_stop_that_outlasts_entries: StopOutlastsEntries keeps HaltStands in CLIENTS;
    without_entries_that_end_the_rest: EntryEndsTheRest keeps HaltStands in CLIENTS;
    without_the_states_position_in_the_base: BaseCoversTheState keeps LaterWriteWins in CLIENTS;
    without_reports: HolderReports keeps ControlUsesWhatIsShown in CLIENTS;
    without_a_condition_on_saving: SavingIsConditional keeps LaterWriteWins in CLIENTS;
    without_ignoring_ended_ids: EndedIdsAreIgnored keeps LaterWriteWins in CLIENTS;
    without_refusing_an_earlier_write: EarlierWriteIsRefused keeps HaltStands in CLIENTS;
    without_keeping_a_table_from_a_living_state: TableFeedsNoLivingState keeps LaterWriteWins in TWO_TOKENS;
    without_keeping_what_a_reseed_gives_up: ReseedKeepsWhatIsUsed keeps LaterWriteWins in RESEED;
    without_a_kept_value_that_yields: KeptValueYieldsToAnUnheardStop keeps HaltStands in ABSENT_AT_A_RESEED;
    without_control_leaving_a_clients_stop: ControlLeavesAClientsStop keeps HaltStands in LOGIC;
    without_a_stop_that_outlasts_controls_writes: ControlEndsNoClientsStop keeps HaltStands in LOSS;
    without_control_following_the_client: ControlFollowsTheClient keeps LaterWriteWins in LOGIC;
    without_controls_later_write_winning: ControlsLaterWriteWins keeps HaltStands in LOSS;
    without_telling_an_override_from_an_order: OverrideIsNoOrder keeps OrderStartsOnce in LOSS;
    without_ending_a_stop_at_its_own_entry: OwnEntryEndsAStop keeps LaterWriteWins in TWO_ROADS;
    without_waiting_for_the_stops_that_it_replaced: ReplacedStopsEndFirst keeps HaltStands in TWO_ROADS;
    without_telling_the_log_of_that_end: HolderTellsOfTheEnd keeps ControlUsesWhatIsShown in TWO_ROADS;
}
