//! A blackout does not hide an old image of a disk, and each rule is needed.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::rollback::{Rollback, Rule};

const LINE: Rollback = Rollback::BASE;
const SMALL: Rollback = Rollback { gateways: 2, lost_disks: 0, positions: 3, ..LINE };
const BLANK: Rollback = Rollback { lost_disks: 2, ..SMALL };

#[test]
fn an_old_image_is_found_out_though_one_of_three_or_four_gateways_loses_its_disk() {
    common::holds(Rollback { gateways: 3, ..LINE });
    common::holds(LINE);
}

#[test]
fn one_or_two_gateways_that_keep_their_disks_find_it_out() {
    common::holds(Rollback { gateways: 1, ..SMALL });
    common::holds(SMALL);
}

#[test]
fn limit_a_write_is_saved_before_any_gateway_knows() {
    common::breaks(Guarantee::SavedIsNeverLost, Rollback { is_owed_at_once: true, ..SMALL });
}

#[test]
fn gateways_that_all_lose_their_disks_let_no_old_image_pass() {
    common::holds(BLANK);
}

common::each_rule_is_needed! {
    without_positions_on_disk: GatewaysKeepPositions keeps SavedIsNeverLost in SMALL;
    without_half_the_gateways: HalfTheGatewaysAnswer keeps SavedIsNeverLost in SMALL;
    without_blank_gateways_abstaining: BlankGatewaysDoNotCount keeps SavedIsNeverLost in BLANK;
    without_standing_still: StandStill keeps SavedIsNeverLost in SMALL;
    without_a_sync_before_reporting: ReportOnlySynced keeps SoundDiskIsTrusted in SMALL;
}
