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
        for mirror in to.iter_mut() {
            mirror.table.apply(now, &page, false);
        }
    };
    // Each block is a run of its own, and only the peer has the origin's last page.
    for block in 0..BLOCKS {
        send(block as u64 + 1, block, &mut [&mut ours, &mut peer]);
    }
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

#[test]
fn a_page_of_any_span_brings_a_table_level_and_knows_its_size() {
    let (now, ids) = (LocalTime::default(), 0..POINTS - 5);
    let (mut origin, mut ours) = (Table::new(ids.clone()), Table::new(ids.clone()));
    let mut random = fastrand::Rng::with_seed(1);
    let (mut newest, mut held) = (Mark { era: 1, tick: 0 }, Mark::default());
    for _ in 0..500 {
        for _ in 0..random.u8(1..8) {
            newest.tick += random.choice([1, 1, 1, 2, 1 << 26]).unwrap();
            let change = |_| (PointId(random.u32(ids.clone())), random.f32());
            origin.record(now, newest, &Vec::from_iter((0..20).map(change)));
        }
        let mut next = 0;
        while next < BLOCKS {
            let page = origin.page(now, next..BLOCKS, held, usize::MAX);
            assert!(page.bytes().abs_diff(crate::outbox::size_of_encoded(&page)) < 24);
            ours.apply(now, &page, false);
            next = page.blocks.end;
        }
        let shown =
            |table: &Table, id| table.get(now, PointId(id)).map(|it| (it.version, it.value));
        assert!(ids.clone().all(|id| shown(&ours, id) == shown(&origin, id)));
        held = newest;
    }
    assert!(newest.tick > u32::MAX.into());
}

#[test]
fn a_block_that_a_receipt_shows_to_lag_is_sent_again_at_the_next_turn() {
    let (now, mark) = (LocalTime::default(), |tick| Mark { era: 1, tick });
    let receipt = |first, rest| Receipt {
        runs: vec![
            Run { blocks: 0..1, mark: mark(first) },
            Run { blocks: 1..BLOCKS, mark: mark(rest) },
        ],
        ..Receipt::default()
    };
    let [mut origin, mut ours] = [(); 2].map(|()| Table::new(0..POINTS));
    origin.record(now, mark(2), &Vec::from_iter((0..POINTS).map(|id| (PointId(id), 0.0))));
    ours.apply(now, &origin.page(now, 0..1, Mark::default(), usize::MAX), false);
    origin.record(now, mark(3), &[(PointId(0), 1.0)]);
    origin.record(now, mark(9), &[]);
    let mut carousel = Carousel::new(0, 100_000, RECEIPT_PERIOD);
    carousel.take_receipt(now, &origin, receipt(1, 1));
    carousel.turn(now, &origin);

    carousel.take_receipt(now, &origin, receipt(2, 9));
    for part in carousel.turn(now, &origin) {
        let crate::message::Part::Page { delivery, .. } = part else { unreachable!() };
        ours.apply(now, &delivery.page, false);
    }
    assert_eq!(ours.get(now, PointId(0)).unwrap().value, 1.0);
}

#[test]
fn a_stream_is_halved_for_two_losses_within_half_a_second_and_not_for_two_within_a_second() {
    let now = LocalTime::default();
    let mut origin = Table::new(0..POINTS);
    origin.record(now, Mark { era: 1, tick: 1 }, &[(PointId(0), 1.0)]);
    let halved_receipts = |receipts_between: usize| {
        let mut mirror = Mirror::new(0..POINTS, now);
        let mut take_turn = |turn, receipts| {
            let page = origin.page(now, 0..1, Mark::default(), usize::MAX);
            mirror.take(
                now,
                &Delivery { page, relayed: false, turn, answers: None, not_before_ms: 0 },
            );
            let receipts =
                (0..receipts).filter_map(|_| mirror.receipt(now, 1, BLOCKS, false, true));
            receipts.filter(|receipt| receipt.pays_half).count()
        };
        take_turn(0, 1) + take_turn(2, receipts_between) + take_turn(4, 10)
    };
    assert_eq!([0, 1, 2, 3, 4].map(halved_receipts), [3, 2, 1, 0, 0]);
}
