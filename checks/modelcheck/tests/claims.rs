//! Three lines want one device.

mod common;

use baton_modelcheck::claims::{Claims, Rule};

const PLANT: Claims = Claims { without: None };

#[test]
fn no_gateway_writes_a_device_that_another_line_has() {
    common::holds(PLANT);
}

common::each_rule_is_needed! {
    without_a_claim: ClaimsFirst keeps OneWriter in PLANT;
    without_the_gateways_word: AwaitsTheGateway keeps OneWriter in PLANT;
    without_saving_a_persons_word: Cedes keeps OneWriter in PLANT;
}
