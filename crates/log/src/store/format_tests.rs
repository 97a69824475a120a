//! The bytes of this format. If a test here fails, a release that wrote it can no longer be read: raise [`FORMAT`], and
//! teach the migration the old one. Until a format is released, `UPDATE_GOLDENFILES=1` writes its sample again.

use std::fs;
use std::time::Duration;

use baton_model::{
    ActionId, Append, BookLine, BootId, CopyId, Cut, Domain, Epoch, Identity, Issued, KeyId, Line,
    LocalTime, LogPosition, Outcome, Override, OverrideId, OverrideKind, Signed, Stamp,
};

use super::earlier::*;
use super::tests::ROSTER;
use super::*;
use crate::disk::MemoryDisk;
use crate::entry::{Content, RequestId};
use crate::*;

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/store/format-10.bin");

const X: Register = Register(0);
const Y: Register = Register(1);

/// One of each kind.
fn operations(view: View) -> Vec<Operation> {
    let (id, duration) = (ActionId("dose".into()), Duration::from_millis(1_250));
    let stamp = Stamp::new(BootId(3), LocalTime::default() + duration);
    let (date, given) = (Issued::after(stamp), LogTime(view, 9_000));
    let (orders, dates, voids) = (vec![X], [(X, date)].into(), vec![Y]);
    let terms = Terms { given, recounted: Some(given), overlap_ms: 4, orders, dates, voids }.into();
    let replied = Replied { register: Y, value: 5.0, serial: Some((6, 7)), voids: vec![(Y, date)] };
    let seen = Position { view, index: 8 };
    let bounds = Domain { min: 19.0, max: 20.0, is_whole: true, choices: &[] }.into();
    let revise = Revise {
        number: 2,
        signed: Signed(vec![21]).into(),
        names: vec!["z".into()],
        values: vec![(Y, 19.0)],
        conditions: Vec::new(),
        bounds: vec![(bounds, vec![Register(2)])],
    };
    let lines = vec![BookLine { number: 22, unix_ms: 23, body: [24].into() }];
    let values = vec![Replied { register: X, value: 0.0, serial: None, voids: Vec::new() }];
    let halt = Reply { seen: Position { view, index: 13 }, number: (Epoch(25), 26), values };
    vec![
        Operation::Declare(vec!["y".into()]),
        Operation::Write { values: vec![(X, 1.5)], conditions: vec![(X, Version(1, 2, 3, 4))] },
        Operation::Confirm(vec![X]),
        Operation::Merge(merge()),
        Operation::Raise(Y, 10.0),
        Operation::Act(id.clone(), Dose { actuator: Y, value: 11.0, duration, stamp }),
        Operation::Report(id, Outcome::Cut { ran: duration, why: Cut::Interlock }),
        Operation::Refill(UsedIds {
            reseed: 1,
            ids: vec![ActionId("used".into())],
            completes: Some("g".into()),
        }),
        Operation::Reply(Reply { seen, number: (Epoch(12), 13), values: vec![replied] }),
        Operation::Order { values: vec![(X, 1.0)], conditions: Vec::new(), terms },
        Operation::Revise(revise.into()),
        Operation::Append(Append { book: "b".into(), lines, keep_from: Some(22) }),
        Operation::RaiseCeiling(Epoch(24)),
        Operation::KeyedReply(halt.clone().into(), vec![(X, KeyId(27))]),
        Operation::Spend(halt.into(), vec![(X, KeyId(28)), (Y, KeyId(29))]),
    ]
}

fn merge() -> Merge {
    Merge { serial: (14, 15), values: vec![("x".into(), 16.0, Version::INITIAL)] }
}

/// An image of the state after every kind of entry, with every kind once more after it.
fn image() -> Save {
    let view = View::of_reseed(1).next_for(CopyId(1));
    let first = State::first(ROSTER, [("x".into(), Cell::default())]);
    let requests = (0..).zip(operations(view)).map(|(serial, operation)| {
        let request =
            Request { since: Some(serial), ..Request::named(Some(serial.to_string()), operation) };
        let id = RequestId { copy: CopyId(2), life: view, serial };
        Content::Request { id, oldest_open: 1, request: request.into() }
    });
    let contents = requests.chain([Content::InSync(first.in_sync())]);
    let entries = Vec::from_iter(contents.map(|content| Entry { view, time: 17, content }));
    let mut history = History::new(first.into());
    for entry in entries.iter() {
        history.append(entry.clone());
    }
    let after = history.tip();
    while history.commit_toward(after.index()).is_some() {}
    let ending = Some(Ending { view, last: after });
    Save {
        label: Label {
            promised: view.next_for(CopyId(0)),
            joined: view,
            loss: Some(Loss::Old),
            ending,
        },
        snapshot: Some(history.state().clone()),
        after,
        entries,
        committed: after.index(),
        open: view,
        merges: Some(vec![merge()]),
        table: None,
        sets_aside: false,
    }
}

fn owner() -> Owner {
    Owner::of(&Line { identity: Some(Identity(18)), ..baton_model::example(3) }, CopyId(0))
}

fn open(disk: MemoryDisk) -> (Store<MemoryDisk>, Recovered) {
    Store::open(disk, owner(), ROSTER).unwrap()
}

#[test]
fn format_7_is_refused_until_it_is_converted_and_then_has_all_that_it_had() {
    let old = include_bytes!("format-7.bin");
    let refusal = Store::open(MemoryDisk::holding(old), owner(), ROSTER).unwrap_err();
    assert!(matches!(refusal, OpenError::Foreign(Foreign::Earlier)) && is_format_7(old));
    let converted = |file: &[u8]| {
        open(MemoryDisk::holding(&convert_format_7(file, &owner(), ROSTER, Epoch(80)).unwrap())).1
    };
    let found = converted(old);
    let state = found.state();
    assert_eq!(
        (state.ceiling(), state.mark().index(), found.position().index),
        (Epoch(80), 12, 24)
    );
    assert_eq!((found.label.promised, found.loss()), (image().label.promised, Some(Loss::Old)));
    assert_eq!((state.cell(Y).unwrap().value, state.revision().unwrap().0), (19.0, 2));
    assert!(!found.has_unsaved(), "the log has its one merge");
    assert_eq!(converted(&old[..old.len() / 2]).loss(), Some(Loss::Corrupt));
}

#[test]
fn format_10_is_written_and_read_as_it_always_was() {
    let (image, (mut store, _)) = (image(), open(MemoryDisk::default()));
    store.save(&image).unwrap();
    store.save(&Save { snapshot: None, merges: None, ..image.clone() }).unwrap();
    let written = store.disk.read().unwrap();
    if std::env::var_os("UPDATE_GOLDENFILES").is_some() {
        fs::write(SAMPLE, &written).unwrap();
    }
    assert!(
        written == fs::read(SAMPLE).unwrap(),
        "the format has changed; see the top of this file"
    );
    let (_, found) = open(MemoryDisk::holding(&written));
    assert_eq!((found.label, Some(found.state())), (image.label, image.snapshot.as_deref()));
    assert_eq!(found.position().index, 2 * image.committed);
}

fn read_old(old: &[u8]) -> Recovered {
    read_earlier(MemoryDisk::holding(old), earlier_format(old).unwrap(), &owner(), ROSTER).unwrap()
}

fn converted_beside(old: &[u8], states: &[State]) -> Recovered {
    open(MemoryDisk::holding(&convert_earlier(read_old(old), states, &owner(), false).unwrap())).1
}

fn converted(old: &[u8]) -> Recovered {
    converted_beside(old, &[])
}

#[test]
fn formats_8_and_9_are_refused_until_they_are_converted_and_then_have_all_that_they_had() {
    for old in [&include_bytes!("format-8.bin")[..], include_bytes!("format-9.bin")] {
        let refusal = Store::open(MemoryDisk::holding(old), owner(), ROSTER).unwrap_err();
        assert!(matches!(refusal, OpenError::Foreign(Foreign::Earlier)));
        for found in [converted(old), converted(&without_birth(old).unwrap())] {
            let (state, label) = (found.state(), found.label);
            assert_eq!((label.promised, label.loss), (image().label.promised, Some(Loss::Old)));
            assert_eq!(found.position().index, 2 * state.mark().index());
            assert_eq!((state.cell(Y).unwrap().value, state.revision().unwrap().0), (19.0, 2));
        }
        assert_eq!(converted(&old[..old.len() / 2]).loss(), Some(Loss::Corrupt));
    }
}

#[test]
fn a_converted_log_takes_the_furthest_state_that_it_passes_through_and_keeps_its_later_entries() {
    let old = include_bytes!("format-9.bin");
    let log = read_old(old);
    // Another copy's rules have made something else of its last entry.
    let theirs = |more: u64| {
        let index = log.state().mark().index() + more;
        let mut state = State::clone(&log.history.state_at(index - 1));
        state.apply(log.history.mark_at(index).unwrap(), image().entries.last().unwrap());
        state
    };
    let unrelated = State::first(ROSTER, []);
    let found = converted_beside(old, &[theirs(3), theirs(1), unrelated]);
    assert_eq!(found.state(), &theirs(3));
    assert_eq!(found.extent(), log.extent());
}

#[test]
fn format_8_from_before_spent_keys_still_opens() {
    let found = converted(include_bytes!("format-8-keyed-replies.bin"));
    let state = found.state();
    assert_eq!((state.mark().index(), found.position().index), (15, 30));
    assert_eq!((state.cell(Y).unwrap().value, state.revision().unwrap().0), (19.0, 2));
    assert_eq!((found.loss(), found.has_unsaved()), (Some(Loss::Old), false));
}

/// One more variant changes no byte of the sample, and is still more than an earlier release can read.
#[test]
fn format_10_has_no_operation_that_its_sample_lacks() {
    let decodes = |&variant: &u8| {
        postcard::from_bytes::<Operation>(&[&[variant][..], &[0; 64]].concat()).is_ok()
    };
    let unsampled =
        ["Adopt", "ConfirmAll", "Renew", "Halting", "ReviseUnlessForced", "Fit", "ReplyOver"];
    let pinned_below = ["Override"];
    let known = operations(View::default()).len() + unsampled.len() + pinned_below.len();
    assert_eq!((0..).take_while(decodes).count(), known);
}

#[test]
fn a_report_of_overrides_keeps_its_bytes() {
    let id = |count| OverrideId { epoch: Epoch(1), count };
    let kinds =
        [OverrideKind::Stop, OverrideKind::Setting, OverrideKind::Control { follows: id(2) }];
    let mut table = Table::default();
    for (name, kind) in ["x", "y", "z"].into_iter().zip(kinds) {
        let it = Override { id: id(3), value: 0.0, base: LogPosition { view: 4, index: 5 }, kind };
        let reported = Reported::new(name.into(), it).voiding(vec!["v".into()]);
        let key = (name == "x").then(|| (Key { name: "k".into(), digest: 6 }, Version::INITIAL));
        table.keep(1, vec![reported.matched_by(Version(7, 0, 8, 0))], key);
    }
    let value = |name: u8, kind: &[u8]| {
        [&[1, 3, 4, 5][..], kind, &[0, 1, 1, name], &[0; 8], &[1, 1, b'v'], &[1, 7, 0, 8, 0, 0]]
            .concat()
    };
    let values = [value(b'y', &[1]), value(b'x', &[0]), value(b'z', &[2, 1, 2])].concat();
    let expected = [&[21, 1, 3][..], &values, &[1, 1, b'k', 6, 1, 3], &[0; 4], &[0]].concat();
    assert_eq!(postcard::to_stdvec(&Operation::Override(table.report().into())).unwrap(), expected);
}
