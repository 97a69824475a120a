//! A reseed fills the point logs first, and the ceilings after. The power can fail in between.

use baton_lease::Readiness;
use baton_points::{Standing, Waiting};

use super::clients::*;
use super::*;

impl Story {
    fn asks_for_a_reseed(&mut self, node: NodeId) -> bool {
        matches!(self.status(node).waiting, Some(Waiting::Reseed(_)))
            || matches!(self.readiness(node), Readiness::CeilingsLost(_))
    }
}

/// Returns whether the line was left with whole point logs, and without most ceilings.
fn blackout_in_a_reseed(copies: u8, after_ms: u64) -> bool {
    let mut story = Story::serving(small(copies));
    let mut saved = story.save(A);
    for lost in story.copies().split_off(1) {
        story.restart_with(lost, Damage::Empty);
    }
    story.survive(A, true);
    story.wait(after_ms);
    story.blackout();
    story.start_all();
    story.wait(5_000);

    let is_dark = story.holder_at(G1).is_none();
    let is_half_done = is_dark && story.status(A).standing == Standing::Serving;
    assert_eq!(story.asks_for_a_reseed(A), is_dark, "{copies} copies, {after_ms} ms");
    if is_half_done {
        saved = story.save(B);
    }
    if is_dark {
        story.survive(A, true);
    }
    story.end_with_all_on(saved);
    is_half_done
}

#[test]
fn after_a_blackout_in_a_reseed_the_line_drives_or_asks_for_another_and_loses_no_write() {
    let half_done = over_seeds(3 * 30, |n| blackout_in_a_reseed(3 + (n % 3) as u8, n / 3 * 20 + 6));
    assert!(half_done.contains(&true) && half_done.contains(&false));
}
