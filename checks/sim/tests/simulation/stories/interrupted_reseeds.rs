//! The power can fail at any moment of a reseed.

use baton_points::{Standing, Waiting};

use super::clients::*;
use super::*;

impl Story {
    fn asks_for_a_reseed(&mut self, node: NodeId) -> bool {
        matches!(self.status(node).waiting, Some(Waiting::Reseed(_)))
    }
}

/// Returns whether the line needed another.
fn blackout_in_a_reseed(copies: u8, after_ms: u64) -> bool {
    let mut story = Story::serving(small(copies));
    let saved = story.save(A);
    for lost in story.copies().split_off(1) {
        story.restart_with(lost, Damage::Empty);
    }
    story.survive(A, true);
    story.wait(after_ms);
    story.blackout();
    story.start_all();
    story.wait(5_000);

    let is_dark = story.holder_at(G1).is_none();
    assert_eq!(story.status(A).standing == Standing::Serving, !is_dark);
    assert_eq!(story.asks_for_a_reseed(A), is_dark, "{copies} copies, {after_ms} ms");
    if is_dark {
        story.survive(A, true);
    }
    story.end_with_all_on(saved);
    is_dark
}

#[test]
fn after_a_blackout_in_a_reseed_the_line_drives_or_asks_for_another_and_loses_no_write() {
    let dark = over_seeds(3 * 30, |n| blackout_in_a_reseed(3 + (n % 3) as u8, n / 3 * 20 + 6));
    assert!(dark.contains(&true) && dark.contains(&false));
}
