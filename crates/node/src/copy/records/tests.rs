//! Archives on real files, which exchange their records directly.

use std::fs;
use std::time::{Duration, Instant};

use baton_api::{Record, RecordKind, RecordQuery};
use baton_model::{BookLine, Copies, CopyId, Force, ForcePhase, Priority};
use tempfile::TempDir;

use super::Remark;
use super::archive::Archive;
use super::exchange::Exchange;
use super::render::plain;

/// About 950 records.
const FILE_BYTES: u64 = 118_000;
const OTHER: CopyId = CopyId(0);

fn record(number: u64, unix_ms: u64) -> Record {
    plain("changes", number, unix_ms, Remark::new(RecordKind::Order, "a", "was handed the line"))
}

fn open(dir: &TempDir) -> Archive {
    let mut archive = Archive::within(dir.path().into(), FILE_BYTES, Default::default());
    archive.follow_files().unwrap();
    archive
}

fn with(records: impl IntoIterator<Item = Record>) -> (Archive, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let mut archive = open(&dir);
    for some in Vec::from_iter(records).chunks(100) {
        for it in some.iter() {
            archive.add(it);
        }
        archive.write().unwrap();
    }
    (archive, dir)
}

fn newest(archive: &mut Archive, count: usize) -> Vec<Record> {
    let query = RecordQuery { limit: Some(count), ..RecordQuery::default() };
    archive.find(&query).unwrap()
}

/// Every third answer is lost. Returns how many bytes were new.
fn fetch(ours: &mut Archive, theirs: &mut Archive) -> usize {
    let (mut exchange, start, mut bytes) = (Exchange::default(), Instant::now(), 0);
    for second in 0..1_000 {
        let now = start + Duration::from_secs(second);
        for (_, question) in exchange.poll(now, Copies::from_iter([OTHER])) {
            let answer = Exchange::default().handle(now, OTHER, question, theirs);
            answer.filter(|_| second % 3 != 0).and_then(|it| exchange.handle(now, OTHER, it, ours));
        }
        bytes += ours.unwritten_bytes();
        ours.write().unwrap();
        if exchange.progress(now).known.contains(OTHER) {
            return bytes;
        }
    }
    panic!("the fetching never ends");
}

#[test]
fn the_newest_are_found_in_whatever_order_they_came_and_the_first_of_an_id_stays() {
    let again = (1..=50).map(|it| Record { text: "changed".into(), ..record(it, it) });
    let (_, dir) = with((201..=300).chain(1..=200).map(|it| record(it, it)).chain(again));
    assert_eq!(newest(&mut open(&dir), 2), [record(300, 300), record(299, 299)]);
    assert_eq!(
        newest(&mut open(&dir), 400),
        Vec::from_iter((1..=300).rev().map(|it| record(it, it)))
    );
}

#[test]
fn holes_damage_a_wrong_clock_and_a_number_that_came_twice_are_all_made_up_for() {
    let all = Vec::from_iter(
        (1..=600).map(|it| record(it, 1_000 + it)).chain([record(601, 0), record(600, 9_000)]),
    );
    let (mut theirs, _dir) = with(all.clone());
    let (mut ours, dir) = with(all.into_iter().filter(|it| it.number % 7 > 5));
    let path = dir.path().join("records.log");
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("number", "\0\0\0\0\0\0", 3))
        .unwrap();
    assert!(ours.find(&RecordQuery::default()).is_err());
    ours.follow_files().unwrap();
    fetch(&mut ours, &mut theirs);
    assert_eq!(newest(&mut open(&dir), 700), newest(&mut theirs, 700));
    assert_eq!(newest(&mut ours, 700).len(), 602);
}

#[test]
fn a_flipped_bit_is_neither_shown_nor_passed_on() {
    let all = [record(2, 1_002), record(1, 1_001)];
    let (mut theirs, sound) = with(all.clone());
    let text = fs::read_to_string(sound.path().join("records.log")).unwrap();
    for (right, wrong) in [("1001", "1000"), ("handed", "landed")] {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("records.log"), text.replacen(right, wrong, 1)).unwrap();
        let mut ours = open(&dir);
        fetch(&mut ours, &mut theirs);
        assert_eq!(fetch(&mut theirs, &mut ours), 0);
        assert_eq!(newest(&mut ours, 9), all);
    }
}

#[test]
fn a_line_with_no_checksum_gets_one_so_that_later_damage_shows() {
    let (mut archive, dir) = with([]);
    let (path, all) = (dir.path().join("records.log"), [record(2, 1_002), record(1, 1_001)]);
    fs::write(&path, all.each_ref().map(|it| serde_json::to_string(it).unwrap() + "\n").concat())
        .unwrap();
    archive.seal().unwrap();
    archive.follow_files().unwrap();
    assert_eq!(newest(&mut archive, 9), all);
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("handed", "landed", 1)).unwrap();
    assert_eq!(newest(&mut open(&dir), 9), all[1..]);
}

#[test]
fn a_full_archive_does_not_fetch_back_what_it_has_dropped() {
    let (mut longer, _dir) = with((500..=2_500).map(|it| record(it, it)));
    let (mut shorter, _dir) = with((1..=2_500).map(|it| record(it, it)));
    assert!(newest(&mut shorter, 9_000).len() < newest(&mut longer, 9_000).len());
    assert_eq!(fetch(&mut shorter, &mut longer), 0);
}

#[test]
fn records_wait_for_a_disk_that_takes_none() {
    let (mut archive, dir) = with([]);
    let path = dir.path().join("records.log");
    std::os::unix::fs::symlink("/dev/full", &path).unwrap();
    archive.add(&record(1, 1));
    assert!(archive.write().is_err());
    fs::remove_file(path).unwrap();
    archive.write().unwrap();
    assert_eq!(newest(&mut open(&dir), 9), [record(1, 1)]);
}

#[test]
fn a_stored_remark_and_a_stored_force_are_read_as_they_always_were() {
    let body = [6, 1, 1, b'a', 1, 0, 10, 0, 0, 7, 1, b's', 1, b't', 1, 2].into();
    let (remark, write) = Remark::of(&BookLine { number: 1, unix_ms: 0, body }).unwrap();
    let (who, from, priority) =
        (Some("a".into()), Some([10, 0, 0, 7].into()), Some(Priority::High));
    let stored = Remark { who, from, priority, ..Remark::new(RecordKind::Revision, "s", "t") };
    assert_eq!((remark, write), (stored, None));

    let force: Force =
        postcard::from_bytes(&[1, 2, 1, b's', 3, 0, 0, 128, 63, 4, 8, 5, 1, b'a', 6, 7]).unwrap();
    let Force { id, key, value, unheard_ms, span_ms, unix_ms, phase, .. } = force;
    assert_eq!(
        (id, key.0, value, unheard_ms, span_ms, unix_ms, phase),
        (1, 3, 1.0, 8, 5, 6, ForcePhase::Revised)
    );
}
