//! A start is acted on only with all that was saved before it.

mod common;

use baton_modelcheck::release::{Links, Release, Rule};

const LINE: Release = Release::BASE;

#[test]
fn a_start_goes_by_the_write_before_it_wherever_the_blocks_of_its_chain_are() {
    for places in 0..8 {
        let gateways = [0, places & 1, places >> 1 & 1, places >> 2];
        for links in [Links::Lagging, Links::InOrder, Links::Noisy] {
            common::holds(Release { gateways, links, ..LINE });
        }
    }
}

#[test]
fn so_it_does_with_five_copies() {
    common::holds(Release { copies: 5, gateways: [0; 4], ..LINE });
}

common::each_rule_is_needed! {
    without_a_look_that_begins_after_it: LookBeginsAfterIt keeps ReleaseOvertakesNothing in LINE;
    without_a_majority: LookHearsAMajority keeps ReleaseOvertakesNothing in LINE;
    without_the_writers_answer: WriterSettlesDoubt keeps ReleaseOvertakesNothing in LINE;
    without_keeping_behind_what_it_reads: PassesNoneThatItReads keeps ReleaseOvertakesNothing in LINE;
    without_a_second_step: SecondStepIfPutOff keeps ReleaseOvertakesNothing in LINE;
    without_rest_within_a_gateway: NearLinksAreAtRest keeps ReleaseOvertakesNothing
        in Release { gateways: [0; 4], ..LINE };
    without_agreement_between_gateways: FarLinksAgree keeps ReleaseOvertakesNothing
        in Release { gateways: [0, 1, 0, 1], ..LINE };
    without_a_round_for_each_lag: RoundForEachLag keeps ReleaseOvertakesNothing
        in Release { gateways: [0, 1, 0, 1], links: Links::Noisy, ..LINE };
    without_giving_up_its_date: GivesUpItsDate keeps ReleaseOvertakesNothing in LINE;
}
