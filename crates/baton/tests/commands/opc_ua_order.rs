//! The writes of one OPC UA connection take effect in their order.

use crate::harness::Plant;

fn play(story: &str) {
    Plant::start("--opcua").play("opc_ua_order.py", story);
}

#[test]
fn a_small_write_does_not_pass_a_large_one() {
    play("behind_a_large_write");
}

#[test]
fn writes_that_a_frozen_copy_finds_together_end_with_the_last() {
    play("at_a_frozen_copy");
}
