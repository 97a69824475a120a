//! Voters whose clocks are so fast that a restart's silence outlasts nothing.

use std::cell::Cell;
use std::rc::Rc;

use baton_lease::Readiness;
use baton_line::Message;

use super::*;

/// It forgets what it told B, and learns the newest epoch from copies that never heard of B's.
fn forget_b(story: &mut Story, voter: NodeId) -> Vec<FaultId> {
    let apart = story.part(&[B], &[voter]);
    story.respawn(voter);
    story.within(600, |story| story.readiness(voter) == Readiness::Voting);
    apart
}

/// C backs B's claim, and D signs its lease. Each restarts before the other does its part.
#[test]
fn no_gateway_obeys_an_epoch_that_a_majority_has_forgotten() {
    let mut story = Story::steady(Setup { copies: 5, ..Setup::default() }, 0);
    story.back_up(G1);
    let clocks = story.inject_at(&[C, D], |voter| Fault::ClockRate(voter, 900));
    story.plane = Some(Plane::Lease);
    story.part(&[A, C, D, E], &[G1, G2]);
    story.part(&[B], &[A, E, G2]);
    // B's claims are lost for a while, so its epoch rises above any that the others will draw.
    let claim = Rc::new(Cell::new(Epoch::NONE));
    let seen = claim.clone();
    story.world.forge(move |plane, bytes| {
        if plane == Plane::Lease
            && let Ok(Message::Lease(baton_lease::Message::Claim(epoch, ..))) =
                postcard::from_bytes(bytes)
        {
            seen.set(epoch);
            bytes.clear();
        }
    });
    story.wait(5_000);
    let last = claim.get();
    story.within(3_000, |_| claim.get() > last);
    let d_is_late = story.clog(&[B], &[D]);
    story.world.stop_forging();
    story.wait(110);

    let c_is_apart = forget_b(&mut story, C);
    let c_is_late = story.clog(&[B], &[C]);
    story.heal([c_is_apart, d_is_late].concat());
    story.within(100, |story| story.lease_status(B).epoch == claim.get());
    story.wait(20);
    forget_b(&mut story, D);
    story.heal(c_is_late);
    story.wait(500);

    let newest = story.epoch();
    story.kill(&[B, C]);
    story.heal(clocks);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.wait(6_000);
    assert!(story.epoch_at(G1) >= Some(newest), "the epoch fell from {newest:?}");
    story.end();
}
