//! A request goes in one datagram with its proposal, or else travels ahead. No size falls between the two.

use super::clients::with_points;
use super::*;

#[test]
fn a_batch_of_any_size_near_a_datagrams_is_saved_at_every_copy() {
    let mut story = Story::serving(with_points(200));
    let points = story.world.writable_points();
    for size in 80..130 {
        for at in [A, B, C] {
            let (_, answer) = story.write(at, &points[..size]);
            assert!(answer.is_ok_and(|it| it.saved), "{size} points at {at:?}: {answer:?}");
        }
    }
    story.end();
}
