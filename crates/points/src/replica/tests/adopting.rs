//! What a survivor has driven on is saved with a true record, or is said to have given way.

use baton_model::{LogPosition, Setting, Writer, Writes};

use super::merging::{keyed, sync_after, with_points};
use super::*;

impl Trio {
    /// A gateway's state brings the survivor a saved value of [`POINT`], and says whether that was all of its write.
    fn inherit(&mut self, survivor: usize, value: f64, written: Written, is_single: bool) {
        let position = LogPosition::from(written.version.position().unwrap());
        let setting = Setting { is_single, ..Setting::new(value, position, Writer::Client(None)) };
        self.request(survivor, Request::InUse(Writes::new(position, vec![(POINT, setting)])));
    }

    fn changes(&self, at: usize) -> usize {
        self.copies[at].replica.book(Ledger::Changes.name()).unwrap().lines().count()
    }
}

/// What the line has after a reseed by a survivor that had 2 from a gateway. The leader had gone on to 3.
fn after_a_reseed(has_leader_its_disk: bool, state_comes_after: usize) -> f64 {
    let mut trio = Trio::serving();
    let [leader, other, survivor] = trio.roles();
    trio.save(leader, 1.0);
    trio.survive(survivor);
    let missed = trio.write(leader, vec![(POINT, 2.0)]).unwrap();
    trio.save(leader, 3.0);
    trio.copies[other] = trio.start(other, MemoryDisk::default());
    match has_leader_its_disk {
        true => trio.restart(leader),
        false => trio.copies[leader] = trio.start(leader, MemoryDisk::default()),
    }
    trio.copies[survivor].is_cut_off = false;
    [leader, other].into_iter().for_each(|at| trio.vouch(at, Position::default()));
    trio.request(survivor, Request::Survive { number: 3, reseed: true });
    trio.run(state_comes_after);
    // Control takes a state for news only if it is ahead of the log.
    if trio.status(survivor).view.reseed() == 0 {
        trio.inherit(survivor, 2.0, missed, true);
    }
    trio.run(9_000);
    assert!(trio.status(other).leader.is_some());
    trio.copies[other].replica.saved_value(POINT)
}

#[test]
fn a_reseed_saves_what_its_survivor_has_only_from_a_gateway_unless_a_copy_has_a_later_write() {
    assert_eq!(after_a_reseed(false, 0), 2.0);
    assert_eq!(after_a_reseed(false, 600), 2.0);
    assert_eq!(after_a_reseed(true, 0), 3.0);
}

#[test]
fn the_repeat_of_a_survivors_write_that_has_given_way_is_not_called_saved() {
    // A record lists only the first hundred points.
    for lost in [POINT, PointId(149)] {
        let mut trio = with_points(150);
        let [leader, _, survivor] = trio.roles();
        trio.survive(survivor);
        trio.write(leader, vec![(lost, 2.0)]).unwrap();
        let write = Write { values: (0..150).map(|it| (PointId(it), 4.0)).collect(), ..keyed(4.0) };
        trio.write(survivor, write.clone()).unwrap();
        trio.copies[survivor].is_cut_off = false;
        for _ in 0..1_000 {
            assert!(!trio.write(survivor, write.clone()).is_ok_and(|it| it.saved));
        }
        assert_eq!(trio.write(leader, write), Err(Error::Beaten(lost)));
        assert_eq!((trio.read(leader, lost).value, trio.changes(leader)), (Some(2.0), 1));
    }
}

#[test]
fn no_number_of_a_programs_writes_pushes_out_the_record_of_a_persons() {
    let mut trio = Trio::serving();
    trio.survive(C);
    trio.write(C, keyed(8.0)).unwrap();
    for nth in 0..40_000 {
        let mut write = Write { values: vec![(OTHER, 1.0)], ..keyed(1.0) };
        write.key = (nth % 8 > 0).then(|| Key { name: nth.to_string(), digest: 0 });
        write.note.as_mut().unwrap().ledger = Ledger::Bulk;
        trio.begin(C, write).unwrap();
        trio.run(if nth % 20 == 0 { 9 } else { 0 });
    }
    trio.copies[C].is_cut_off = false;
    trio.run(6_000);
    assert_eq!(trio.changes(A), 1);
}

#[test]
fn a_survivor_that_has_missed_a_batch_shows_it_whole_or_not_at_all() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.write(survivor, vec![(POINT, 1.0), (OTHER, 1.0)]).unwrap();
    trio.survive(survivor);
    let missed = trio.write(leader, vec![(POINT, 0.0), (OTHER, 0.0)]).unwrap();
    trio.inherit(survivor, 0.0, missed, false);
    let [used, other] = [POINT, OTHER].map(|it| trio.read(survivor, it));
    assert_eq!((used.value, other.value, used.unsaved), (Some(1.0), Some(1.0), Some(0.0)));
    baton_known::still_fails("a-survivor-shows-half-a-batch", "half a batch", || {
        assert_eq!(used.latest(), other.latest(), "half a batch");
    });
}

#[test]
fn a_survivors_writes_appear_in_their_order_even_if_they_take_several_entries() {
    let mut trio = with_points(10_001);
    trio.survive(C);
    let recipe = |first| Vec::from_iter((first..first + 5_000).map(|it| (PointId(it), 1.0)));
    for write in [vec![(POINT, 1.0)], recipe(1), recipe(5_001), vec![(POINT, 2.0)]] {
        trio.write(C, write).unwrap();
    }
    trio.copies[C].is_cut_off = false;
    for _ in 0..1_000 {
        trio.run(3);
        let [earlier, later] = [POINT, OTHER].map(|it| trio.read(A, it).value);
        assert!(earlier >= later, "out of order");
    }
    assert_eq!([POINT, PointId(10_000)].map(|it| trio.read(A, it).value), [Some(2.0), Some(1.0)]);
}

// Limit: a-write-outlasts-its-failed-sync
#[test]
fn a_survivors_write_comes_back_if_the_disk_hangs_in_its_own_sync() {
    let mut trio = Trio::serving();
    trio.save(C, 1.0);
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    let ticket = trio.begin(C, keyed(8.0)).unwrap();
    sync_after(&mut trio, 10);
    trio.run(2_000);
    assert_eq!(trio.answer(C, ticket), Some(Err(Error::NoMajority)));
    // The frame is in the file, and the copy dies before it can take that back.
    sync_after(&mut trio, 0);
    trio.copies[C].is_cut_off = false;
    trio.restart(C);
    trio.run(6_000);
    assert_eq!(trio.read(A, POINT).value, Some(8.0));
}

#[test]
fn a_survivors_saved_write_has_not_given_way_to_one_that_comes_before_its_key_is_entered() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.survive(survivor);
    for nth in 0..8_000 {
        let key = Some(Key { name: format!("{nth:064}"), digest: 0 });
        trio.begin(survivor, Write { key, ..vec![(OTHER, 1.0)].into() }).unwrap();
        trio.run(if nth % 20 == 0 { 9 } else { 0 });
    }
    trio.write(survivor, keyed(8.0)).unwrap();
    trio.copies[survivor].is_cut_off = false;
    let is_saved = |_| (trio.run(3), trio.copies[leader].replica.saved_value(POINT) == 8.0).1;
    assert!((0..6_000).any(is_saved));
    trio.begin(leader, vec![(POINT, 2.0)]).unwrap();
    assert!(!trio.copies[leader].replica.knows_key_of(&keyed(8.0)));
    trio.run(6_000);
    assert_eq!(trio.write(leader, keyed(8.0)).map(|it| it.is_repeat), Ok(true));
    assert_eq!(trio.read(leader, POINT).value, Some(2.0));
}

#[test]
fn a_survivor_keeps_a_key_that_has_no_write_until_the_log_has_it() {
    for (protocol, restarts) in [(14, false), (14, true), (15, false), (15, true)] {
        let line = Line { protocol, ..baton_model::example(3) };
        let mut trio = Trio::on(line, |disk, line, copy| Store::init(disk, line, copy).unwrap());
        let key = Key { name: "idle".into(), digest: 1 };
        let knows = |trio: &Trio, at: usize| {
            trio.copies[at].replica.first_answer(&key).is_some_and(|it| it.is_ok())
        };
        trio.survive(C);
        trio.write(C, vec![(OTHER, 1.0)]).unwrap();
        for _ in 0..2 {
            let deadline = trio.now.local + LONGEST_WAIT;
            trio.copies[C].replica.handle_key(trio.now, key.clone(), deadline);
            assert!(!knows(&trio, C), "its disk lacks it");
        }
        trio.run(300);
        assert!(knows(&trio, C));
        trio.write(C, keyed(8.0)).unwrap();
        trio.copies[C].is_cut_off = false;
        if restarts {
            trio.restart(C);
        }
        trio.run(6_000);
        assert!(knows(&trio, A));
        assert_eq!([POINT, OTHER].map(|it| trio.read(A, it).value), [Some(8.0), Some(1.0)]);
    }
}

/// What a reseed leaves of a batch of 2s, of which only a gateway has a part. The survivor's disk had a batch of 1s.
fn batch_after_a_reseed(has_survivor_its_disk: bool) -> [f64; 2] {
    let mut trio = Trio::serving();
    let [leader, other, survivor] = trio.roles();
    trio.write(survivor, vec![(POINT, 1.0), (OTHER, 1.0)]).unwrap();
    trio.survive(survivor);
    let missed = trio.write(leader, vec![(POINT, 2.0), (OTHER, 2.0)]).unwrap();
    trio.copies[survivor].is_cut_off = false;
    for at in [leader, other].into_iter().chain((!has_survivor_its_disk).then_some(survivor)) {
        trio.copies[at] = trio.start(at, MemoryDisk::default());
        trio.vouch(at, Position::default());
    }
    trio.request(survivor, Request::Survive { number: 3, reseed: true });
    trio.inherit(survivor, 2.0, missed, false);
    trio.run(9_000);
    assert!(trio.status(other).leader.is_some());
    [POINT, OTHER].map(|it| trio.copies[other].replica.saved_value(it))
}

#[test]
fn a_reseed_with_every_disk_lost_returns_to_the_configured_values() {
    let new = Trio::serving();
    let configured = [POINT, OTHER].map(|it| new.copies[A].replica.saved_value(it));
    assert_eq!(batch_after_a_reseed(false), configured);
}

#[test]
fn a_reseed_keeps_a_missed_batch_whole_or_not_at_all() {
    assert_eq!(batch_after_a_reseed(true), [1.0; 2]);
}
