//! No reading from behind another gateway is used as good once it is too old.

use super::*;

/// G2's blocks read a sensor of G1. G1 starts while B is claiming the line, and dies at once.
#[test]
fn a_gateway_that_learned_the_epoch_before_its_fence_has_its_readings_dated_truly() {
    let mut story =
        on_the_lease_plane(Story::steady(Setup { has_logic: true, ..Setup::default() }, 0));
    story.restart(&[G1]);
    story.wait(1_350);
    story.kill(&[A]);
    assert_eq!(story.until(Path::Claimed), B);
    let promise_arrives = story.world.now() + ms(750);
    let slow = story.clog(&[C], &[B]);

    // G1 learns the claimed epoch from the copies that have promised it.
    story.world.run_to(promise_arrives, &[Path::GatewayReady]).expect("G1 starts in time");
    story.wait(120);
    story.kill(&[G1]);
    story.world.run_to(promise_arrives, &[]);
    story.heal(slow);
    story.wait(3_000);
    assert!(story.holder_at(G2).is_some());
    story.end();
}
