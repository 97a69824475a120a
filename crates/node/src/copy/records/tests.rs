use std::fs;
use std::time::{Duration, Instant};

use baton_api::{Changed, Record, RecordKind, RecordsRequest};
use baton_model::CopyId;
use tempfile::TempDir;

use super::exchange::Exchange;
use super::pace::Paces;
use super::store::{Index, Store};
use super::{Outgoing, Query};
use crate::transport::Lot;

const ROOM: u64 = 1 << 20;

struct Copy {
    dir: TempDir,
    store: Store,
    exchange: Exchange,
}

impl Copy {
    fn on(dir: TempDir) -> Self {
        let mut store = Store::new(dir.path().into(), ROOM, fastrand::u64(..), Index::default());
        store.load();
        Self { dir, store, exchange: Exchange::new(Instant::now()) }
    }

    fn new() -> Self {
        Self::on(tempfile::tempdir().unwrap())
    }

    fn keep(&mut self, lot: Lot, mut records: &[Record]) {
        while !records.is_empty() {
            self.store.append(lot, &mut records).unwrap();
        }
    }

    /// Every page.
    fn list(&self, mut request: RecordsRequest) -> Vec<Record> {
        let mut all = Vec::new();
        loop {
            let page =
                Query::new(request.clone()).unwrap().run(self.dir.path(), self.store.all()).0;
            all.extend(page.records);
            let Some(next) = page.next else { return all };
            request.before = Some(next);
        }
    }

    fn times(&self) -> Vec<u64> {
        let request = RecordsRequest { limit: Some(1_000), ..Default::default() };
        self.list(request).iter().rev().map(|record| record.unix_ms).collect()
    }
}

fn writes(times: impl Iterator<Item = u64>) -> Vec<Record> {
    let write = |unix_ms| {
        let changed = Changed { was: Some(fastrand::f64()), value: fastrand::f64() };
        let points = [(format!("P{}", unix_ms % 7), changed)].into();
        Record { unix_ms, who: Some("ann".into()), points, ..Record::default() }
    };
    times.map(write).collect()
}

/// Lets the copies talk for so many seconds over a network that loses and repeats. Gives the bytes of pieces.
fn talk(copies: &mut [Copy], seconds: u32) -> usize {
    let (mut rng, began, mut carried) = (fastrand::Rng::with_seed(1), Instant::now(), 0);
    copies.iter_mut().for_each(|copy| copy.exchange = Exchange::new(began));
    let mut sent: Vec<(usize, Outgoing)> = Vec::new();
    for now in (0..seconds * 20).map(|tick| began + Duration::from_millis(50) * tick) {
        for (from, (only, message)) in std::mem::take(&mut sent) {
            let is_meant = |&to: &usize| to != from && only.is_none_or(|only| only.index() == to);
            for to in (0..copies.len()).filter(is_meant) {
                if let crate::transport::RecordsMessage::Piece { bytes, .. } = &message {
                    carried += bytes.len();
                }
                let Copy { store, exchange, .. } = &mut copies[to];
                for _ in 0..[0, 1, 1, 1, 2][rng.usize(..5)] {
                    let answer =
                        exchange.handle_message(store, now, CopyId(from as u8), message.clone());
                    sent.extend(answer.unwrap().map(|answer| (to, answer)));
                }
            }
        }
        for (at, Copy { store, exchange, .. }) in copies.iter_mut().enumerate() {
            sent.extend(exchange.poll(store, now).map(|message| (at, message)));
        }
    }
    carried
}

#[test]
fn each_copy_comes_to_list_all_records_even_those_of_a_copy_that_has_lost_its_disk() {
    let mut copies = [Copy::new(), Copy::new(), Copy::new()];
    for (at, copy) in (0..).zip(&mut copies) {
        copy.keep(Lot::Main, &writes((1..=6_000).filter(|ms| ms % 3 == at)));
    }
    for lost in [0, 1, 2, 0] {
        talk(&mut copies, 120);
        copies.iter().for_each(|copy| assert_eq!(copy.times(), Vec::from_iter(1..=6_000)));
        assert!(copies.iter().all(|copy| copy.exchange.level_until().is_some()));
        copies[lost] = Copy::new();
        talk(&mut copies, 6);
        assert!(
            copies[lost].times().len() < 6_000 && copies[lost].exchange.level_until().is_none()
        );
    }
}

#[test]
fn a_torn_or_damaged_segment_keeps_its_sound_frames_and_gets_the_others_again() {
    let [mut author, other] = [Copy::new(), Copy::new()];
    (1..=10).for_each(|ms| author.keep(Lot::Main, &writes(ms..ms + 1)));
    let mut copies = [author, other];
    talk(&mut copies, 30);
    let [Copy { dir, .. }, other] = copies;
    let path = fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();

    let mut copies = [Copy::on(dir), other];
    assert!((2..8).contains(&copies[0].times().len()));
    talk(&mut copies, 30);
    assert_eq!(copies[0].times(), Vec::from_iter(1..=10));
}

#[test]
fn a_flood_pushes_out_only_its_own_oldest_records_and_they_are_not_fetched_again() {
    let mut copies = [Copy::new(), Copy::new()];
    copies[0].keep(Lot::Main, &writes(1..=3));
    copies[0].keep(Lot::Bulk, &writes(100..15_000));
    copies[1].keep(Lot::Bulk, &writes(15_000..45_000));
    talk(&mut copies, 300);
    for copy in &copies {
        let sizes =
            fs::read_dir(copy.dir.path()).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        assert!((ROOM / 4..ROOM / 2 + 1_000).contains(&sizes.sum()));
        let times = copy.times();
        assert_eq!(times[..3], [1, 2, 3]);
        assert!(times[3] > 15_000 && times[3..].iter().copied().eq(times[3]..45_000));
    }
    assert_eq!(talk(&mut copies, 60), 0);
}

#[test]
fn what_every_copy_sees_is_listed_once_on_whatever_page() {
    let mut copy = Copy::new();
    let seen = |kind, event: &str, by: &str, unix_ms| {
        let (copy, event) = (by.to_owned(), Some(event.to_owned()));
        Record { unix_ms, copy, event, ..Record::saying(kind, "") }
    };
    for (by, lag) in [("a", 0), ("b", 700)] {
        let raised =
            [1_000, 3_000, 60_000].map(|ms| seen(RecordKind::SystemAlarm, "X", by, ms + lag));
        copy.keep(Lot::Main, &raised);
        copy.keep(Lot::Bulk, &[seen(RecordKind::Takeover, "epoch 9", by, 1_200 + lag)]);
    }
    for limit in [1, 2, 100] {
        let listed = copy.list(RecordsRequest { limit: Some(limit), ..Default::default() });
        let times = Vec::from_iter(listed.iter().map(|record| record.unix_ms));
        assert_eq!(times, [60_000, 3_000, 1_200, 1_000]);
    }
}

#[test]
fn a_list_is_narrowed_by_time_tag_kind_and_person() {
    let mut copy = Copy::new();
    copy.keep(Lot::Main, &writes(1..=70));
    let count = |request| copy.list(request).len();
    let all = RecordsRequest::default;
    assert_eq!(count(RecordsRequest { from_ms: Some(11), to_ms: Some(20), ..all() }), 10);
    assert_eq!(count(RecordsRequest { tag: Some("P3".into()), limit: Some(3), ..all() }), 10);
    assert_eq!(count(RecordsRequest { tag: Some("ann".into()), ..all() }), 0);
    assert_eq!(count(RecordsRequest { who: Some("ann".into()), ..all() }), 70);
    assert_eq!(count(RecordsRequest { who: Some("an".into()), ..all() }), 0);
    assert_eq!(count(RecordsRequest { kinds: vec![RecordKind::Alarm], ..all() }), 0);
}

#[test]
fn a_program_that_writes_on_and_on_is_bulk_and_a_person_beside_it_is_not() {
    let (mut paces, began, ann) = (Paces::default(), Instant::now(), writes(1..2).remove(0));
    let program = Record { who: Some("optimiser".into()), ..ann.clone() };
    let mut kept = 0;
    for second in 0..86_400 {
        let now = began + Duration::from_secs(second);
        kept += usize::from(paces.lot_of(now, &program) == Lot::Main);
        assert!(second % 60 > 0 || paces.lot_of(now, &ann) == Lot::Main);
    }
    assert!((300..320).contains(&kept), "{kept}");
}

#[test]
fn after_a_write_that_failed_an_author_begins_a_new_segment_and_what_it_gave_out_stays_true() {
    let mut copies = [Copy::new(), Copy::new()];
    copies[0].keep(Lot::Main, &writes(1..=3));
    talk(&mut copies, 30);
    let dir = copies[0].dir.path().to_owned();
    fs::remove_dir_all(&dir).and_then(|()| fs::write(&dir, "")).unwrap();
    assert!(copies[0].store.append(Lot::Main, &mut &writes(4..=6)[..]).is_err());
    fs::remove_file(&dir).unwrap();
    copies[0].keep(Lot::Main, &writes(7..=9));
    talk(&mut copies, 30);
    assert_eq!(copies[1].times(), [1, 2, 3, 7, 8, 9]);
}
