//! What a copy takes from its gateways and its own control, and what it tells the gateways.

use baton_model::{Epoch, PointKind};

use super::*;
use crate::stream::Mark;

#[test]
fn what_a_copy_computes_is_shown_only_once_its_era_is_saved() {
    let mut trio = Trio::serving();
    let point = PointId(trio.line.catalog.range_of(PointKind::Computed).start);
    let values = vec![(point, 7.0)];
    trio.request(A, Request::Computed { epoch: Epoch(8), gateway: G1, cycle: 1, values });
    for (health, shown) in [(Health::Hung, None), (Health::Sound, Some(7.0))] {
        for it in trio.copies.iter_mut() {
            it.disk = health;
        }
        trio.run(450);
        assert_eq!(trio.read(A, point).value, shown);
    }
}

#[test]
fn a_gateway_is_paid_for_its_latest_era_and_corrected_if_it_speaks_in_an_older_one() {
    let mut trio = Trio::serving();
    let newest = |era| Part::Newest { stream: 0, mark: Mark { era, tick: 1 } };
    trio.hear(A, G1, newest(5));
    assert!(trio.told(A, G1, 600).iter().any(|it| matches!(it, Part::Receipt { stream: 0, .. })));
    for (era, is_corrected) in [(5, false), (4, true)] {
        trio.hear(A, G1, newest(era));
        let told = trio.told(A, G1, 3);
        assert_eq!(told.iter().any(|it| matches!(it, Part::Report { era: 5, .. })), is_corrected);
    }
}

#[test]
fn a_message_for_a_stream_that_does_not_exist_is_dropped() {
    let mut trio = Trio::serving();
    let streams = trio.copies[A].replica.streams.len();
    for (stream, is_misfit) in [(streams - 1, false), (streams, true)] {
        trio.hear(A, G1, Part::Newest { stream, mark: Mark::default() });
        trio.run(3);
        assert_eq!(trio.has_reported(A, Event::Misfit(G1.into())), is_misfit);
    }
}

#[test]
fn a_serving_copy_reports_when_its_position_moves_and_otherwise_with_every_third_receipt() {
    let mut trio = Trio::serving();
    trio.vouch(A, Position::default());
    trio.run(30);
    assert_eq!(trio.told(A, G1, 3_060).len(), 5);
    trio.begin(A, vec![(POINT, 7.0)]).unwrap();
    let told = trio.told(A, G1, 30);
    let Some(Part::Report { remembered, .. }) = told.last() else { panic!("it told {told:?}") };
    assert_eq!(remembered[A].index, trio.status(A).position);
}

#[test]
fn a_reader_of_only_the_changed_points_sees_what_a_reader_of_all_does() {
    let (mut trio, mut bookmark) = (Trio::serving(), crate::Bookmark::default());
    let all = Vec::from_iter(trio.line.catalog.ids());
    let computed = Vec::from_iter(trio.line.catalog.range_of(PointKind::Computed).map(PointId));
    let (mut seen, mut fewest) = (vec![None; all.len()], usize::MAX);
    for cycle in 1..150 {
        // A holder falls silent, and another epoch follows.
        if !(40..70).contains(&cycle) {
            let values = vec![(computed[cycle as usize % computed.len()], cycle as f32)];
            let epoch = Epoch(if cycle < 90 { 8 } else { 16 });
            trio.request(A, Request::Computed { epoch, gateway: G1, cycle, values });
        }
        if cycle % 20 == 0 {
            trio.save(A, cycle as f64 / 20.0);
        }
        trio.run(60);
        let changed = trio.copies[B].replica.changed_since(trio.now, &mut bookmark).unwrap();
        let shown = |point| Some(trio.read(B, point)).map(|it| (it.latest(), it.quality));
        for &point in changed.iter() {
            seen[point.index()] = shown(point);
        }
        assert_eq!(seen, Vec::from_iter(all.iter().map(|&point| shown(point))), "in cycle {cycle}");
        fewest = fewest.min(changed.len());
    }
    assert_eq!(fewest, 0);
    assert!(trio.read(B, computed[0]).value.is_some());
}
