use baton_model::{LocalTime, PointId};

use super::*;

const BLOCKS: usize = 48;
const POINTS: u32 = 32 * BLOCKS as u32;

#[test]
fn a_peer_is_asked_for_every_run_though_it_can_add_nothing_to_the_stalest() {
    let now = LocalTime::default();
    let mut origin = Table::new(0..POINTS);
    let [mut ours, mut peer] = [(); 2].map(|()| Mirror::new(0..POINTS, now));
    let mut send = |tick, block, to: &mut [&mut Mirror]| {
        let changed: Vec<_> = (0..POINTS).map(|id| (PointId(id), tick as f32)).collect();
        origin.record(now, Mark { era: 1, tick }, &changed);
        let page = origin.page(now, block..block + 1, Mark::default(), usize::MAX);
        to.iter_mut().for_each(|mirror| _ = mirror.table.apply(now, &page, false));
    };
    // Each block is a run of its own, and only the peer has the origin's last page.
    (0..BLOCKS).for_each(|block| send(block as u64 + 1, block, &mut [&mut ours, &mut peer]));
    send(100, BLOCKS - 1, &mut [&mut peer]);

    let mut carousel = Carousel::new(0, 10_000, RECEIPT_PERIOD);
    for _ in 0..10 {
        if ours.relay(RECEIPT_PERIOD, &["peer"], true).is_some() {
            let receipt = ours.receipt(now, 1, BLOCKS, true, true).unwrap();
            carousel.take_receipt(now, &peer.table, receipt);
        }
        for part in carousel.turn(now, &peer.table) {
            let crate::message::Part::Page { delivery, .. } = part else { unreachable!() };
            ours.take(now, &delivery);
        }
    }
    assert_eq!(ours.table.get(now, PointId(POINTS - 1)).unwrap().value, 100.0);
}
