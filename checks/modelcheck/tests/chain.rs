//! A start is acted on only with all that was saved before it.

mod common;

use baton_modelcheck::chain::{Chain, Links, Rule};

const LINE: Chain = Chain::BASE;

#[test]
fn a_start_goes_by_the_write_before_it_wherever_the_blocks_of_its_chain_are() {
    for places in 0..8 {
        let gateways = [0, places & 1, places >> 1 & 1, places >> 2];
        for links in [Links::Lagging, Links::InOrder, Links::Noisy] {
            common::holds(Chain { gateways, links, ..LINE });
        }
    }
}

common::each_rule_is_needed! {
    without_a_second_step: SecondStepIfPutOff keeps StartOvertakesNothing in LINE;
    without_rest_within_a_gateway: NearLinksAreAtRest keeps StartOvertakesNothing
        in Chain { gateways: [0; 4], ..LINE };
    without_agreement_between_gateways: FarLinksAgree keeps StartOvertakesNothing
        in Chain { gateways: [0, 1, 0, 1], ..LINE };
    without_a_round_for_each_lag: RoundForEachLag keeps StartOvertakesNothing
        in Chain { gateways: [0, 1, 0, 1], links: Links::Noisy, ..LINE };
}
