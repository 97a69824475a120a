//! What a survivor runs on.

use baton_model::{LogPosition, Setting, Writer, Writes};

use super::*;

impl Trio {
    pub(super) fn survive(&mut self, at: usize) {
        self.copies[at].is_cut_off = true;
        self.run(3_000);
        self.request(at, Request::Survive { number: 2, reseed: false });
    }
}

#[test]
fn a_survivors_writes_are_shown_once_synced_in_their_order_and_yield_to_a_later_saved_one() {
    let mut trio = Trio::serving();
    trio.save(C, 1.0);
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    let batches = [vec![(POINT, 6.0), (OTHER, 1.0)], vec![(POINT, 7.0)]];
    let writes = batches.map(|it| trio.begin(C, it).unwrap());
    trio.run(300);
    assert_eq!((trio.read(C, POINT).unsaved, trio.answer(C, writes[0])), (None, None));
    trio.copies[C].disk = Health::Sound;
    trio.run(30);
    let Reading { value, unsaved, quality, .. } = trio.read(C, POINT);
    assert_eq!((value, unsaved, quality), (Some(1.0), Some(7.0), Quality::Unsaved));
    let [first, second] = writes.map(|it| trio.answer(C, it).unwrap().unwrap());
    let later = trio.write(A, vec![(POINT, 8.0)]).unwrap();
    assert!(!second.saved && first.version < second.version && second.version < later.version);

    trio.copies[C].is_cut_off = false;
    trio.run(3_000);
    assert_eq!([POINT, OTHER].map(|it| trio.read(C, it).value), [Some(8.0), Some(1.0)]);
    assert_eq!(trio.read(C, POINT).unsaved, None);
    let conflict = Event::Conflict { point: POINT, unsaved: 7.0, saved: 8.0 };
    assert!(trio.has_reported(C, conflict));
}

#[test]
fn a_survivor_that_has_not_caught_up_gives_no_value() {
    let mut trio = Trio::serving();
    trio.save(C, 1.0);
    trio.restart(C);
    trio.survive(C);
    let Reading { value, version, last_known, .. } = trio.read(C, POINT);
    assert_eq!((value, version, last_known), (None, None, Some(1.0)));
}

#[test]
fn a_survivor_whose_write_is_beaten_does_not_go_back_while_its_disk_lacks_the_winner() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.survive(survivor);
    trio.write(survivor, vec![(POINT, 7.0)]).unwrap();
    trio.save(leader, 8.0);
    (trio.copies[survivor].disk, trio.copies[survivor].is_cut_off) = (Health::Hung, false);
    trio.run(1_000);
    assert_eq!(trio.read(survivor, POINT).unsaved, Some(8.0));
}

#[test]
fn a_survivor_shows_an_uncommitted_write_that_follows_its_saved_table() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.request(survivor, Request::Survive { number: 1, reseed: false });
    trio.write(survivor, vec![(POINT, 7.0)]).unwrap();
    trio.run(300);
    for it in trio.copies.iter_mut() {
        it.disk = Health::Hung;
    }
    trio.begin(leader, vec![(POINT, 8.0)]).unwrap();
    trio.run(450);
    let Reading { value, unsaved, .. } = trio.read(survivor, POINT);
    assert_eq!((value, unsaved), (Some(7.0), Some(8.0)));
}

impl Trio {
    /// A gateway's state brings the survivor a saved value of [`POINT`].
    fn inherit(&mut self, survivor: usize, value: f64, written: Written, is_single: bool) {
        let position = LogPosition::from(written.version.position().unwrap());
        let setting = Setting { is_single, ..Setting::new(value, position, Writer::Client(None)) };
        self.request(survivor, Request::InUse(Writes::new(position, vec![(POINT, setting)])));
        self.run(3);
    }
}

// Limit: a-survivor-shows-half-a-batch
#[test]
fn a_survivor_that_has_missed_a_batch_shows_its_part_apart_from_whole_writes() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.write(survivor, vec![(POINT, 1.0), (OTHER, 1.0)]).unwrap();
    trio.survive(survivor);
    let missed = trio.write(leader, vec![(POINT, 0.0), (OTHER, 0.0)]).unwrap();
    trio.inherit(survivor, 0.0, missed, false);
    let [used, other] = [POINT, OTHER].map(|it| trio.read(survivor, it));
    for reading in [used, other] {
        assert_eq!((reading.value, reading.unsaved, reading.last_known), (Some(1.0), None, None));
    }
    assert_eq!((used.in_use, used.quality), (Some(0.0), Quality::Unsaved));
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

#[test]
fn a_restarted_survivor_shows_no_write_of_its_own_that_a_saved_one_has_beaten() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.survive(survivor);
    trio.write(survivor, vec![(POINT, 7.0)]).unwrap();
    let missed = trio.write(leader, vec![(POINT, 8.0)]).unwrap();
    trio.restart(survivor);
    trio.survive(survivor);
    assert_eq!(trio.read(survivor, POINT).unsaved, Some(7.0));
    trio.inherit(survivor, 8.0, missed, true);
    let Reading { last_known, unsaved, in_use, .. } = trio.read(survivor, POINT);
    assert_eq!((last_known, unsaved, in_use), (Some(8.0), None, None));
}
