//! Each format's bytes. If a test here fails, an earlier release can no longer read what we write, or we
//! what it wrote: raise [`FORMAT`], go on reading the old files, and add the new one.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{
    Action, ActionId, ActuatorId, BootId, Cut, Identity, LocalTime, Now, Outcome, Stamp,
};

use super::names::Names;
use super::*;
use crate::ledger::Entry;
use crate::record::Reseeds;
use crate::registers::{Batch, Register};
use crate::{Replica, Request, Version};

const A: CopyId = CopyId(0);

/// Written by the last release of that format. It saved 11, took 22 as a survivor, saved 33 when the majority
/// had returned, and took 44 under a second token. It had also run a dose.
const FORMAT_3: &[u8] = include_bytes!("formats/format-3.bin");

/// The [`saves`] below.
const FORMAT_4: &[u8] = include_bytes!("formats/format-4.bin");

/// The same, and then the two kinds of record that it added.
const FORMAT_5: &[u8] = include_bytes!("formats/format-5.bin");

/// The same, and then an inherited setting.
const FORMAT_6: &[u8] = include_bytes!("formats/format-6.bin");

const POINTS: [&str; 4] = ["BEFORE", "ALONE", "AFTER", "UNSAVED"];

fn line() -> Line {
    let points = POINTS.map(|name| format!("{{ name = '{name}', span = [0, 100] }}")).join(",");
    let text = format!(
        "name = 'bar'
         copy = [{{ name = 'a', address = '::1' }}, {{ name = 'b', address = '::2' }},
                 {{ name = 'c', address = '::3' }}]
         gateway = [{{ name = 'g1', address = '::4', simulate = true }}]
         [[unit]]
         name = 'T'
         gateways = ['g1']
         points = [{points}]
         actuators = [{{ name = 'P', safe = 0, actions = true }}]"
    );
    Line::parse("line.toml", &text).unwrap()
}

fn open(file: &[u8], line: &Line) -> Recovered {
    recover(file, Provenance::default(), &mut Heading::of(line, A)).unwrap()
}

#[test]
fn a_file_of_format_3_opens_with_every_value_and_the_next_write_outranks_them() {
    let (line, now) = (Arc::new(line()), Now::default());
    let recovered = open(FORMAT_3, &line);
    assert_eq!(recovered.loss(), None);
    let points = POINTS.map(|name| line.catalog.find(&format!("T-{name}")).unwrap());
    let mut replica = Replica::new(line, A, BootId(1), 0, recovered, now);
    replica.handle_request(now, Request::Survive { number: 3, reseed: false });
    let latest = |replica: &Replica| -> Vec<_> {
        replica.read(now, &points).unwrap().iter().map(|it| it.latest().unwrap()).collect()
    };
    assert_eq!(latest(&replica), [11.0, 22.0, 33.0, 44.0]);
    assert_eq!(replica.status(now).actions, 1);

    replica.handle_write(now, points.map(|point| (point, 55.0)).into(), &[]).unwrap();
    while replica.poll_effect().is_some() {}
    replica.handle_saved(now, Ok(()));
    assert_eq!(latest(&replica), [55.0; 4]);
}

/// An image and one more save, with every field set and every kind of record that format 4 has.
fn saves() -> [Save; 2] {
    let version = |counter| Version::written(counter, CopyId(1), BootId(2));
    let batch = |counter| Batch { version: version(counter), values: vec![(Register(1), 0.5)] };
    let (id, time) = (ActionId("dose".into()), Duration::from_millis(1_250));
    let stamp = Stamp::new(BootId(3), LocalTime::default() + time);
    let action =
        Action { id: id.clone(), actuator: ActuatorId(0), value: 4.0, duration: time, stamp };
    let entries = [
        Entry::Open { promised: version(5), proposal: Some((version(6), action.clone())) },
        Entry::Saved { action, outcome: Some(Outcome::Cut { ran: time, why: Cut::Interlock }) },
    ];
    let values = vec![
        Record::Shown(Register(0), version(7), 8.0),
        Record::Pending(batch(9)),
        Record::Saved(version(9)),
        Record::Unsaved(batch(10)),
    ];
    let actions = entries.map(|entry| Record::Action(id.clone(), entry.into(), time)).into();
    let label = Label {
        mark: Some(Loss::Old),
        position: 11,
        remembered: vec![12, 13, 14],
        counter_ceiling: 15,
        reseeds: Reseeds { heard: 17, done: 16 },
    };
    [(true, values), (false, actions)].map(|(is_image, records)| Save {
        is_image,
        label: label.clone(),
        records,
        then_send: Vec::new(),
    })
}

fn owned_line() -> Line {
    Line { identity: Some(Identity(18)), ..line() }
}

#[track_caller]
fn assert_that_it_holds(file: &[u8], [image, last]: [Save; 2]) {
    let recovered = open(file, &owned_line());
    assert_eq!(
        (recovered.label, recovered.records),
        (last.label, [image.records, last.records].concat())
    );
}

#[test]
fn format_4_is_read_as_it_always_was() {
    assert_that_it_holds(FORMAT_4, saves());
}

fn saves_of_format_5() -> [Save; 2] {
    let mut saves = saves();
    let version = Version::written(19, CopyId(1), BootId(2));
    saves[1].records.extend([Record::Withdrawn(version), Record::Bound(version)]);
    saves
}

#[test]
fn format_5_is_read_as_it_always_was() {
    assert_that_it_holds(FORMAT_5, saves_of_format_5());
}

#[test]
fn format_6_is_written_and_read_as_it_always_was() {
    let mut saves = saves_of_format_5();
    let version = Version::written(20, CopyId(1), BootId(2));
    saves[1].records.push(Record::Inherited(Register(2), version, 21.0));
    let (mut store, _) = Store::open(MemoryDisk::default(), &owned_line(), A).unwrap();
    saves.iter().for_each(|save| store.save(save).unwrap());
    assert_eq!(store.disk.read().unwrap(), FORMAT_6);
    assert_that_it_holds(FORMAT_6, saves);
}

/// How many variants the enum has that comes after `prefix`. Zeros will do for all their fields.
fn variants<T: DeserializeOwned>(prefix: &[u8]) -> usize {
    let decodes =
        |&variant: &u8| postcard::from_bytes::<T>(&[prefix, &[variant], &[0; 64]].concat()).is_ok();
    (0..).take_while(decodes).count()
}

/// One more variant changes no byte of an old file, and is still more than an earlier release can read.
#[test]
fn format_6_has_these_variants_and_no_more() {
    let one_register = [1];
    assert_eq!(variants::<Names>(&one_register), 4);
    assert_eq!([variants::<Record>(&[]), variants::<Entry>(&[]), variants::<Loss>(&[])], [8, 2, 4]);
    assert_eq!([variants::<Outcome>(&[]), variants::<Cut>(&[])], [7, 6]);
}
