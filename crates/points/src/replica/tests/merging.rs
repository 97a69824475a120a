//! A survivor's write is made once and recorded once. One that has failed is not made at all.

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
fn a_survivors_key_and_record_outlast_its_value_its_restart_and_its_token() {
    let mut trio = Trio::serving();
    trio.survive(C);
    let tickets = [(); 2].map(|()| trio.begin(C, keyed(8.0)).unwrap());
    trio.write(C, vec![(POINT, 1.0)]).unwrap();
    let [first, early] = tickets.map(|it| trio.answer(C, it).unwrap().unwrap());
    assert_eq!(early, Written { is_repeat: true, ..first });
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
    let is_record = |it: &&Effect| matches!(it, Effect::Recorded(Recorded::Line(..)));
    assert_eq!(trio.copies[A].done.iter().filter(is_record).count(), 1);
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

fn with_unit(unit: &str) -> Trio {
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
fn values_that_a_survivor_has_replaced_take_none_of_its_room() {
    let mut trio = with_points(5_030);
    trio.survive(C);
    for first in 0..30 {
        let batch = Vec::from_iter((first..first + 5_000).map(|it| (PointId(it), first.into())));
        trio.write(C, batch).unwrap();
    }
    trio.copies[C].is_cut_off = false;
    trio.run(3_000);
    assert_eq!([7, 2_000].map(|it| trio.read(A, PointId(it)).value), [Some(7.0), Some(29.0)]);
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
    let (seen, cutoffs, keys, serial) = Default::default();
    let (number, values) = ((baton_model::Epoch::NONE, 1), vec![(POINT, 7.0, serial)]);
    trio.request(C, Request::Save(baton_model::Reply { seen, number, cutoffs, keys, values }));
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
    (0..3).for_each(|_| sync_after(&mut trio, 950));
    let ticket = trio.begin(C, keyed(8.0)).unwrap();
    (0..2).for_each(|_| sync_after(&mut trio, 950));
    trio.answer(C, ticket).unwrap().unwrap();
}

#[test]
fn a_survivors_record_has_the_value_of_the_last_write_that_did_not_fail() {
    let unkeyed = |value| Write { key: None, ..keyed(value) };
    let mut trio = Trio::serving();
    trio.save(C, 1.0);
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    for value in [2.0, 3.0] {
        trio.begin(C, unkeyed(value)).unwrap();
    }
    (0..4).for_each(|_| sync_after(&mut trio, 10));
    trio.begin(C, unkeyed(4.0)).unwrap();
    trio.run(500);
    for value in [5.0, 6.0] {
        trio.begin(C, unkeyed(value)).unwrap();
    }
    [500, 10, 10, 1_000].into_iter().for_each(|ms| sync_after(&mut trio, ms));
    let values = trio.copies[C].replica.cx.log.slips().map(|it| (it.values[0].1, it.values[0].2));
    let chain = [(1.0, 2.0), (2.0, 3.0), (3.0, 5.0), (5.0, 6.0)].map(|it| (Some(it.0), it.1));
    assert_eq!(Vec::from_iter(values), chain);
}

#[test]
fn a_stop_that_a_survivors_disk_does_not_take_has_time_to_reach_control() {
    let mut trio =
        with_unit("actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]");
    trio.survive(C);
    trio.copies[C].disk = Health::Hung;
    let command = trio.copies[C].replica.cx.line.catalog.find("U-M.CMD").unwrap();
    let ticket = trio.begin(C, vec![(command, 0.0)]).unwrap();
    trio.run(1_500);
    let is_halt = |it: &Effect| matches!(it, Effect::Notice(Notice::Halts(all)) if !all.is_empty());
    assert!(trio.copies[C].done.iter().any(is_halt));
    assert!(trio.answer(C, ticket).is_none());
}
