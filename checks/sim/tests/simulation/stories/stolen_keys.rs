//! Whoever has a node's key can say anything in its name. None of it may outlast the thief.

use baton_lease::Report;
use baton_line::Message;
use baton_model::SanityLimit;

use super::*;

/// A copy's status adds the age of a report to its `idle`.
#[test]
fn a_report_of_an_idleness_that_leaves_no_room_to_add_to_is_not_decoded() {
    let mut story = Story::driven(Setup::default());
    let (seen, reports) = std::sync::mpsc::channel();
    story.world.forge(move |plane, bytes| {
        if let (Plane::Lease, Ok(Message::Scan(scan))) = (plane, postcard::from_bytes(bytes)) {
            seen.send(scan.report).unwrap();
        }
    });
    story.wait(500);
    let report = reports.try_recv().unwrap();
    let is_decoded = |idle| {
        let bytes = postcard::to_stdvec(&Report { idle: Some(idle), ..report }).unwrap();
        postcard::from_bytes::<Report>(&bytes).is_ok()
    };
    assert!(is_decoded(ms(1 << 40)) && !is_decoded(Duration::MAX));
}

#[test]
fn the_line_can_still_move_after_a_node_has_claimed_the_highest_epoch() {
    let near_the_end = [1, 100].map(|rounds| Epoch((1 << 53) - 8 * rounds));
    let believed = [0, 1 << 33].map(|rounds| SanityLimit::HALFWAY.rounds_later(rounds));
    for epoch in [near_the_end, believed].concat() {
        let mut story = Story::driven(Setup::default());
        let mut lies = 0..20;
        story.world.forge(move |plane, bytes| {
            if plane == Plane::Lease
                && let Ok(Message::Beacon(mut report, span)) = postcard::from_bytes(bytes)
                && lies.next().is_some()
            {
                report.quote.fence = epoch;
                *bytes = postcard::to_stdvec(&Message::Beacon(report, span)).unwrap();
            }
        });
        story.wait(300);
        story.restart(&[A]);
        story.wait(5_000);
        story.restart(&[A, B, C, G1, G2]);
        story.wait(5_000);
        let holder = story.holder_at(G1).unwrap_or_else(|| panic!("nobody drives after {epoch}"));
        story.inject(Fault::Kill(holder));
        story.wait(2_000);
        assert!(story.holder_at(G1).is_some_and(|successor| successor != holder));
    }
}

#[test]
fn a_saved_value_that_is_no_number_or_far_out_of_range_stops_no_holder() {
    for lie in [f64::NAN, f64::INFINITY, f64::MIN] {
        let mut story = Story::driven(Setup::default());
        let points = story.world.writable_points();
        let version = |story: &mut Story| story.read(A, points[0]).unwrap().version;
        let unwritten = version(&mut story);
        // A leader would have the honest value itself, and so never commit the lie.
        let liar = if story.status(A).leader == Some(copy(B)) { C } else { B };
        let honest = story.world.write(copy(liar), &points).value().to_le_bytes();
        story.world.forge(move |plane, bytes| {
            let find = |bytes: &[u8]| bytes.windows(honest.len()).position(|value| value == honest);
            while let Some(at) = find(bytes).filter(|_| plane == Plane::Points) {
                bytes[at..][..honest.len()].copy_from_slice(&lie.to_le_bytes());
            }
        });
        story.wait(2_000);
        let (min, max) = story.world.line().catalog.span(points[0]);
        assert_eq!(story.shown_at(A), Some(if lie > max { max } else { min }));
        // The point began at `min`, so only its version shows that the lie has been taken.
        assert!(version(&mut story) > unwritten);
        assert_eq!(story.holder_at(G1), Some(A));
    }
}
