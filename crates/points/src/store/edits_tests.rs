//! One disk under several configurations, and under several plants.

use std::time::Duration;

use baton_model::{
    Action, ActionId, ActuatorId, BootId, CopyId, Foreign, Identity, Line, LocalTime, Stamp,
};

use super::*;
use crate::Version;
use crate::ledger::Entry;
use crate::registers::{Batch, Register};

const A: CopyId = CopyId(0);

/// Its written points and its actuators are numbered as they are listed.
fn line(points: &str, actuators: &str) -> Line {
    let list = |names: &str, rest| {
        Vec::from_iter(names.split(' ').map(|name| format!("{{ name = '{name}', {rest} }}")))
            .join(",")
    };
    let (points, actuators) = (list(points, "span = [0, 100]"), list(actuators, "safe = 0"));
    let text = format!(
        "name = 'L'
         copy = [{{ name = 'a', address = '::1' }}, {{ name = 'b', address = '::2' }},
                 {{ name = 'c', address = '::3' }}]
         gateway = [{{ name = 'g', address = '::4', simulate = true }}]
         unit = [{{ name = 'U', gateways = ['g'], points = [{points}], actuators = [{actuators}] }}]"
    );
    Line::parse("line.toml", &text).unwrap()
}

/// One life of a copy, which saves an image of what it found and then `more`. Returns what it found.
fn live(disk: &mut MemoryDisk, line: &Line, more: &[Record]) -> Vec<Record> {
    let (mut store, Recovered { records: found, .. }) = Store::open(disk, line, A).unwrap();
    for (is_image, records) in [(true, found.clone()), (false, more.into())] {
        let (label, then_send) = (Label::default(), Vec::new());
        store.save(&Save { is_image, label, records, then_send }).unwrap();
    }
    found
}

fn version(counter: u64) -> Version {
    Version::written(counter, A, BootId(1))
}

fn batch(counter: u64, registers: &[u32]) -> Batch {
    Batch {
        version: version(counter),
        values: registers.iter().map(|&at| (Register(at), 7.0)).collect(),
    }
}

fn shown(register: u32, counter: u64) -> Record {
    Record::Shown(Register(register), version(counter), 7.0)
}

#[test]
fn saved_values_and_doses_outlast_files_that_lack_their_names() {
    let (right, mut disk) = (line("P Q R", "V W"), MemoryDisk::default());
    let (id, stamp) = (ActionId("dose".into()), Stamp::new(BootId(1), LocalTime::default()));
    let (actuator, duration) = (ActuatorId(1), Duration::from_secs(1));
    let action = Action { id: id.clone(), actuator, value: 1.0, duration, stamp };
    let dose = Record::Action(id, Entry::Saved { action, outcome: None }.into(), Duration::ZERO);
    let written = [Record::Pending(batch(2, &[2])), Record::Saved(version(2))];
    live(&mut disk, &right, &[&[shown(1, 1), shown(2, 1), dose.clone()][..], &written].concat());

    for wrong in [line("P", "V"), line("X Y Z", "T U")] {
        let found = live(&mut disk, &wrong, &[]);
        assert!(!found.iter().any(|it| matches!(it, Record::Shown(..) | Record::Action(..))));
    }
    let found = live(&mut disk, &right, &[]);
    for kept in [shown(1, 1), shown(2, 2), dose] {
        assert!(found.contains(&kept), "{kept:?} is not in {found:?}");
    }
}

#[test]
fn a_batch_that_may_be_saved_comes_back_whole() {
    let (right, mut disk) = (line("P Q", "V"), MemoryDisk::default());
    let written = [Record::Pending(batch(1, &[0, 1])), Record::Unsaved(batch(2, &[0, 1]))];
    live(&mut disk, &right, &written);
    let found = live(&mut disk, &line("P", "V"), &[]);
    assert_eq!(found, [Record::Pending(batch(1, &[0])), Record::Unsaved(batch(2, &[0]))]);
    assert_eq!(live(&mut disk, &right, &[]), written);
}

#[test]
fn a_point_log_is_refused_by_another_plant_and_by_a_line_whose_copies_have_been_reordered() {
    let of_plant = |identity| Line { identity, ..line("P", "V") };
    let refusal = |writer: &Line, reader: &Line| {
        let mut disk = MemoryDisk::default();
        Store::init(&mut disk, writer, A).unwrap();
        match Store::open(disk, reader, A) {
            Err(OpenError::Foreign(why)) => why,
            other => panic!("{other:?}"),
        }
    };
    let [one, another] = [1, 2].map(|number| Some(Identity(number)));
    for (writer, reader) in [(one, another), (one, None), (None, one)] {
        assert_eq!(refusal(&of_plant(writer), &of_plant(reader)), Foreign::Plant("L/a".into()));
    }
    let mut reordered = of_plant(None);
    reordered.copies.swap(1, 2);
    assert!(matches!(refusal(&of_plant(None), &reordered), Foreign::Members { .. }));
}

#[test]
fn a_removed_points_value_is_given_up_with_the_rest_by_a_copy_that_has_missed_a_reseed() {
    let (heard, done) = (Reseeds { heard: 1, done: 0 }, Reseeds { heard: 1, done: 1 });
    for (news, kept) in [(&[heard, done][..], &[shown(1, 1)][..]), (&[done], &[])] {
        let (right, mut disk) = (line("P Q", "V"), MemoryDisk::default());
        live(&mut disk, &right, &[shown(1, 1)]);
        let (mut store, _) = Store::open(&mut disk, &line("P", "V"), A).unwrap();
        for &reseeds in news {
            let (label, (records, then_send)) =
                (Label { reseeds, ..Label::default() }, Default::default());
            store.save(&Save { is_image: true, label, records, then_send }).unwrap();
        }
        assert_eq!(live(&mut disk, &right, &[]), kept);
    }
}
