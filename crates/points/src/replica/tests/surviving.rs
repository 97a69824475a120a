//! What a survivor runs on.

use baton_model::{LogPosition, Serial, Setting, Writer, Writes};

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
    let conflict = Event::Conflict { point: POINT, unsaved: 7.0, saved: 8.0, unsaved_wins: false };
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
fn an_earlier_survivors_write_in_a_gateways_state_hides_no_entry_that_comes_later() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.survive(survivor);
    let setting = Setting::new(7.0, LogPosition::UNSAVED, Writer::Client(None));
    let setting = Setting { serial: Serial { token: 1, count: 1 }, ..setting };
    let in_use = Writes::new(LogPosition::default(), vec![(POINT, setting)]);
    trio.request(survivor, Request::InUse(in_use));
    trio.copies[survivor].is_cut_off = false;
    trio.run(1_000);
    assert_eq!(trio.read(survivor, POINT).unsaved, Some(7.0));
    trio.begin(leader, vec![(POINT, 8.0)]).unwrap();
    for (health, unsaved) in [(Health::Hung, Some(8.0)), (Health::Sound, None)] {
        trio.copies.iter_mut().for_each(|it| it.disk = health);
        trio.run(450);
        assert_eq!(trio.read(survivor, POINT).unsaved, unsaved);
    }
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
fn a_survivor_shows_an_uncommitted_write_that_follows_a_merge() {
    let mut trio = Trio::serving();
    let [leader, _, survivor] = trio.roles();
    trio.request(survivor, Request::Survive { number: 1, reseed: false });
    trio.write(survivor, vec![(POINT, 7.0)]).unwrap();
    trio.run(300);
    trio.copies.iter_mut().for_each(|it| it.disk = Health::Hung);
    trio.begin(leader, vec![(POINT, 8.0)]).unwrap();
    trio.run(450);
    let Reading { value, unsaved, .. } = trio.read(survivor, POINT);
    assert_eq!((value, unsaved), (Some(7.0), Some(8.0)));
}
