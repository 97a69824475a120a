//! A survivor's write goes to control and into its table, and is made once.

use super::*;

pub(super) fn keyed(value: f64) -> Write {
    let note = Note {
        ledger: Ledger::Changes,
        unix_ms: 1,
        body: b"by hand".into(),
        signatures: Vec::new(),
    };
    let key = Key { name: "open".into(), digest: value as u32 };
    Write { key: Some(key), note: Some(note.into()), ..vec![(POINT, value)].into() }
}

#[test]
fn a_survivors_key_outlasts_its_value_its_restart_and_its_token() {
    let mut trio = Trio::serving();
    trio.survive(C);
    let tickets = [(); 2].map(|()| trio.begin(C, keyed(8.0)).unwrap());
    trio.write(C, vec![(POINT, 1.0)]).unwrap();
    let [first, early] = tickets.map(|it| trio.answer(C, it).unwrap().unwrap());
    assert_eq!(early, Written { is_repeat: true, ..first });
    assert_eq!(recorded(&trio, C).len(), 1);
    trio.restart(C);
    trio.survive(C);
    assert_eq!(trio.write(C, keyed(8.0)), Ok(early));
    assert_eq!(trio.write(C, keyed(7.0)), Err(Error::KeyReused));

    trio.copies[C].is_cut_off = false;
    trio.restart(C);
    trio.run(6_000);
    for at in [A, B, C] {
        assert_eq!(trio.write(at, keyed(8.0)), Ok(Written { saved: true, ..early }));
        assert_eq!(trio.read(at, POINT).value, Some(1.0));
    }
    assert_eq!(recorded(&trio, C), []);
}

/// The first value of each unsaved write that a copy has recorded in this life, with the one that it replaced.
fn recorded(trio: &Trio, at: usize) -> Vec<(f64, f64)> {
    let values = trio.copies[at].done.iter().filter_map(|effect| match effect {
        Effect::Unsaved(unsaved) => Some((unsaved.values[0].1, unsaved.values[0].2)),
        _ => None,
    });
    values.collect()
}

#[test]
fn a_write_that_a_survivors_failing_disk_refused_does_not_come_back_with_that_disk() {
    let mut trio = Trio::serving();
    trio.save(C, 1.0);
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    assert_eq!(trio.write(C, keyed(8.0)), Err(Error::NoMajority));
    // What it was given is in the file, though the sync never ended.
    let Some(Effect::Save { save, .. }) = trio.copies[C].saving.take() else {
        panic!("it has hung")
    };
    trio.copies[C].store.save(&save).unwrap();
    trio.copies[C].is_cut_off = false;
    trio.restart(C);
    trio.run(6_000);
    assert_eq!(trio.read(A, POINT).value, Some(1.0));
    assert!(!trio.write(C, keyed(8.0)).unwrap().is_repeat);
}

/// A line with so many written points, and more.
pub(super) fn with_points(count: u32) -> Trio {
    let points =
        String::from_iter((0..count).map(|n| format!("{{ name = 'P{n}', span = [0, 1000] }},")));
    with_unit(&format!("points = [{points}]"))
}

pub(super) fn with_unit(unit: &str) -> Trio {
    let nodes = [("copy", "a"), ("copy", "b"), ("copy", "c"), ("gateway", "g")].iter().zip(1..);
    let nodes =
        String::from_iter(nodes.map(|((kind, name), n)| {
            format!("[[{kind}]]\nname = {name:?}\naddress = '10.0.0.{n}'\n")
        }));
    let file = format!(
        "name = 'l'\n{nodes}simulate = true\n[[unit]]\nname = 'U'\ngateways = ['g']\n{unit}"
    );
    Trio::on(Line::parse("line.toml", &file).unwrap(), |disk, line, copy| {
        Store::init(disk, line, copy).unwrap()
    })
}

#[test]
fn a_survivor_has_room_for_one_recipe_however_often_it_is_written_and_refuses_more_unchanged() {
    let mut trio = with_points(5_001);
    trio.survive(C);
    for value in 0..30 {
        trio.write(C, Vec::from_iter((0..5_000).map(|it| (PointId(it), value.into())))).unwrap();
    }
    assert_eq!(trio.write(C, vec![(POINT, 1.0), (PointId(5_000), 1.0)]), Err(Error::Busy));
    trio.copies[C].is_cut_off = false;
    for _ in 0..1_000 {
        trio.run(3);
        assert_eq!(trio.read(A, POINT).value, trio.read(A, PointId(4_999)).value, "half a batch");
    }
    assert_eq!(trio.read(A, POINT).value, Some(29.0));
    assert!(trio.write(C, vec![(PointId(5_000), 1.0)]).is_ok());
}

#[test]
fn a_read_of_more_points_than_one_request_can_name_is_confirmed() {
    let mut trio = Trio::serving();
    let ticket = trio.copies[A].replica.handle_confirm(trio.now, &vec![POINT; 600_000]).unwrap();
    trio.run(100);
    assert!(trio.answer(A, ticket).unwrap().is_ok());
}

#[test]
fn what_a_survivors_control_wrote_does_not_reach_its_successor_as_a_clients_write() {
    let mut trio = Trio::serving();
    trio.survive(C);
    let (seen, cutoffs, follows) = Default::default();
    let (id, values) = (OverrideId { epoch: Epoch(1), count: 1 }, vec![(POINT, 7.0, follows)]);
    trio.request(C, Request::Save(baton_model::Reply { seen, id, cutoffs, values }));
    trio.copies[C].is_cut_off = false;
    trio.run(3_000);
    let setting = trio.copies[A].replica.cx.setting(POINT);
    assert_eq!((setting.value, setting.writer), (7.0, baton_model::Writer::Control));
}

/// Lets so much time pass, and only then ends the save that the survivor's hung disk has.
pub(super) fn sync_after(trio: &mut Trio, ms: usize) {
    trio.run(ms);
    let copy = &mut trio.copies[C];
    if let Some(Effect::Save { save, .. }) = copy.saving.take() {
        copy.replica.handle_saved(trio.now, copy.store.save(&save));
    }
}

#[test]
fn a_survivor_whose_disk_has_time_for_only_one_sync_takes_a_write() {
    let mut trio = Trio::serving();
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    trio.begin(C, keyed(8.0)).unwrap();
    for _ in 0..3 {
        sync_after(&mut trio, 950);
    }
    let ticket = trio.begin(C, keyed(8.0)).unwrap();
    for _ in 0..2 {
        sync_after(&mut trio, 950);
    }
    trio.answer(C, ticket).unwrap().unwrap();
}

#[test]
fn a_survivors_record_has_the_value_of_the_last_write_that_did_not_fail() {
    let unkeyed = |value| Write { key: None, ..keyed(value) };
    let mut trio = Trio::serving();
    trio.save(C, 1.0);
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    assert_eq!(trio.write(C, unkeyed(2.0)), Err(Error::NoMajority));
    trio.copies[C].disk = Health::Sound;
    trio.begin(C, unkeyed(3.0)).unwrap();
    trio.write(C, unkeyed(4.0)).unwrap();
    trio.write(C, unkeyed(5.0)).unwrap();
    assert_eq!(recorded(&trio, C), [(1.0, 3.0), (3.0, 4.0), (4.0, 5.0)]);
}

#[test]
fn a_stop_that_a_survivors_disk_does_not_take_has_time_to_reach_control() {
    let mut trio =
        with_unit("actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]");
    trio.survive(C);
    (trio.copies[C].disk, trio.copies[C].has_control) = (Health::Hung, false);
    let command = trio.copies[C].replica.cx.line.catalog.find("U-M.CMD").unwrap();
    let ticket = trio.begin(C, vec![(command, 0.0)]).unwrap();
    trio.run(1_500);
    let is_halt =
        |it: &Effect| matches!(it, Effect::Notice(Notice::Direct(all)) if !all.is_empty());
    assert!(trio.copies[C].done.iter().any(is_halt));
    assert!(trio.answer(C, ticket).is_none());
}

#[test]
fn no_start_that_waited_for_the_disk_follows_a_later_stop_to_control() {
    let mut trio =
        with_unit("actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]");
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    let command = trio.line.catalog.find("U-M.CMD").unwrap();
    let start = trio.begin(C, vec![(command, 1.0)]).unwrap();
    let deadline = Some(trio.now.local + Duration::from_millis(200));
    let stop = trio.write(C, Write { deadline, ..vec![(command, 0.0)].into() });
    assert_eq!(
        (stop, trio.answer(C, start)),
        (Err(Error::HaltedUnsaved), Some(Err(Error::NoMajority)))
    );
    trio.copies[C].disk = Health::Sound;
    trio.run(300);
    assert_eq!(trio.read(C, command).unsaved, Some(0.0));
}

#[test]
fn the_repeat_of_a_survivors_write_that_has_given_way_is_not_called_saved() {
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
        assert_eq!(trio.read(leader, lost).value, Some(2.0));
    }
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
    // The frame is in the file, and the copy dies.
    sync_after(&mut trio, 0);
    trio.copies[C].is_cut_off = false;
    trio.restart(C);
    trio.run(6_000);
    assert_eq!(trio.read(A, POINT).value, Some(8.0));
}

#[test]
fn a_survivor_keeps_a_key_that_has_no_write_until_the_log_has_it() {
    for restarts in [false, true] {
        let mut trio = Trio::serving();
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

#[test]
fn a_survivor_honours_as_many_keys_as_the_log_does() {
    let mut trio = Trio::serving();
    trio.survive(C);
    let nth = |nth: usize| Write {
        key: Some(Key { name: format!("{nth:032}"), digest: 0 }),
        ..vec![(POINT, (nth % 2) as f64)].into()
    };
    let first = trio.write(C, nth(0)).unwrap();
    for burst in Vec::from_iter(1..baton_model::KeyId::MOST_KEPT).chunks(512) {
        let tickets = Vec::from_iter(burst.iter().map(|&it| trio.begin(C, nth(it)).unwrap()));
        trio.run(50);
        assert!(trio.answer(C, tickets[tickets.len() - 1]).is_some_and(|it| it.is_ok()));
    }
    trio.restart(C);
    trio.survive(C);
    assert_eq!(trio.write(C, nth(0)), Ok(Written { is_repeat: true, ..first }));

    trio.copies[C].is_cut_off = false;
    trio.restart(C);
    trio.run(6_000);
    assert_eq!(trio.write(A, nth(0)), Ok(Written { is_repeat: true, saved: true, ..first }));
    assert_eq!(trio.read(A, POINT).value, Some(1.0));
}
