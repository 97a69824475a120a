//! The store and the queries, held against a plain table of what was recorded.

mod generated;
mod kept;
mod split;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use baton_api::{Feed, FeedPoint, HistoryRequest, HistorySample, Kind, Quality};
use baton_model::Retention;
use fastrand::Rng;
use tempfile::{TempDir, tempdir};

use crate::frame::Present;
use crate::lending::{Wanted, piece_for};
use crate::merge::Merge;
use crate::query::{Answer, Query};
use crate::segment::{self, Segment};
use crate::series::{PERIOD, Second, Source, extent, in_ms};
use crate::store::Store;
use crate::thawing;

const START: Second = 3_000_000 * PERIOD;
const AMPLE: Retention = Retention { seconds: u64::MAX, bytes: u64::MAX };

type Reading = (Option<f64>, Quality);

struct Rig {
    store: Store,
    dir: TempDir,
    /// Of every point.
    unit: &'static str,
    /// How far the clock is put forward before the next second.
    leap: Cell<Second>,
}

impl Rig {
    fn new(limits: Retention) -> Self {
        let dir = tempdir().unwrap();
        Self { store: Store::open(dir.path(), limits).unwrap(), dir, unit: "L/min", leap: 0.into() }
    }

    fn restart(&mut self) {
        self.store = Store::open(self.dir.path(), AMPLE).unwrap();
    }

    /// As the recorder does. Points whose names end in `T` are sensors with a span of 100.
    fn record(
        &self,
        seconds: Range<Second>,
        names: &[&str],
        mut read: impl FnMut(Second, usize) -> Reading,
    ) {
        let kind = |name: &str| if name.ends_with('T') { Kind::Measured } else { Kind::Written };
        let point = |&name: &&str| FeedPoint {
            name: name.into(),
            kind: kind(name),
            span: 100.0,
            unit: Some(self.unit.into()),
        };
        let (mut points, mut present) =
            (Some(names.iter().map(point).collect()), Present::default());
        for second in seconds {
            let readings = (0..).zip((0..names.len()).map(|point| read(second, point)));
            let changes =
                readings.map(|(place, (value, quality))| (place, value, quality)).collect();
            let feed = Feed {
                number: 0,
                epoch: 9,
                revision: 1,
                points: points.take(),
                changes,
                clocks_ms: Vec::new(),
            };
            let changes = present.take(START + second, Feed::from_bytes(&feed.to_bytes()).unwrap());
            self.store.record(START + second, self.leap.take(), &present, changes);
            self.store.save(false).unwrap();
            if second % 20 == 19 {
                self.tidy(second);
            }
        }
    }

    fn tidy(&self, second: Second) {
        while self.store.tidy(START + second).unwrap() {}
    }

    /// Leaves it nothing but segments.
    fn seal(&mut self) {
        self.restart();
        self.tidy(1 << 30);
    }

    fn only_file(&self) -> PathBuf {
        let [file] = &Vec::from_iter(fs::read_dir(self.dir.path()).unwrap())[..] else {
            panic!("it has more files than one")
        };
        file.as_ref().unwrap().path()
    }

    fn ask(
        &self,
        name: &str,
        seconds: Range<Second>,
        max_samples: Option<u64>,
    ) -> Vec<HistorySample> {
        serde_json::from_slice(&self.answer(name, seconds, max_samples).samples[0]).unwrap()
    }

    fn answer(&self, name: &str, seconds: Range<Second>, max_samples: Option<u64>) -> Answer {
        let (from_ms, to_ms) = (in_ms(START + seconds.start), in_ms(START + seconds.end) - 1);
        let request = HistoryRequest { points: vec![name.into()], from_ms, to_ms, max_samples };
        Query::new(request, START).unwrap().answer(&self.store.sources()).unwrap()
    }

    fn mend_from(&self, other: &Self) {
        let now = self.store.recorded().map_or(Second::MAX, |it| it.end);
        let now = now.max(other.store.recorded().map_or(0, |it| it.end));
        let mut wanted = Wanted {
            window: self.store.wanted_since(now)..now,
            points: None,
            compared_until: Second::MAX,
        };
        while let Some(request) = wanted.request(&self.store.sources()) {
            let piece = piece_for(&request, &other.store).unwrap();
            if wanted.take(&request, &piece).unwrap().is_some() {
                self.store.insert(&piece).unwrap();
                wanted.window.start = self.store.wanted_since(now);
            }
        }
        for period in thawing::flawed_periods(&self.store, self.store.wanted_since(now)..now) {
            for mut wanted in thawing::frozen_in(&self.store, period).unwrap() {
                while let Some(request) = wanted.request(&self.store.sources()) {
                    let piece = piece_for(&request, &other.store).unwrap();
                    if let Some(piece) = wanted.take(&request, &piece).unwrap() {
                        thawing::keep(&self.store, &request, piece).unwrap();
                    }
                }
            }
        }
    }

    fn kept(&self) -> Range<Second> {
        let kept = extent(Merge::new(&self.store.sources(), 0..Second::MAX).runs());
        kept.start - START..kept.end - START
    }
}

fn sizes_in(dir: &Path) -> Vec<u64> {
    fs::read_dir(dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).collect()
}

fn good(value: impl Into<f64>) -> Reading {
    (Some(value.into()), Quality::Good)
}

fn at(second: Second, (value, quality): Reading) -> HistorySample {
    (in_ms(START + second), value, quality)
}

fn noise(second: Second, point: usize) -> Reading {
    good(Rng::with_seed(u64::from(second) << 32 | point as u64).f64())
}

const FROZEN: Reading = (Some(0.0), Quality::Stale);
const NOTHING: Reading = (None, Quality::Bad);

#[test]
fn a_written_value_comes_back_exactly_whatever_it_is_through_merges_and_a_restart() {
    let values = [0.0, -7.0, 0.1, 1e30, -1e-30, f64::from(0.3_f32), 1.0 / 3.0, 9e15, 44.125];
    let qualities = [Quality::Good, Quality::Unsaved, Quality::Stale, Quality::Unconfirmed];
    let (mut rig, mut random, mut table) = (Rig::new(AMPLE), Rng::with_seed(1), BTreeMap::new());
    let names: Vec<_> = (0..40).map(|point| format!("Ré{point}.SP")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    rig.record(0..1300, &names, |second, point| {
        let changes: &mut Vec<HistorySample> = table.entry(names[point]).or_default();
        let last = changes.last().map(|&(_, value, quality)| (value, quality));
        let value = Some(values[(point + random.usize(..=point / 4)) % values.len()]);
        let fresh =
            if random.u8(..9) > 0 { (value, qualities[random.usize(..4)]) } else { NOTHING };
        let reading = last.filter(|_| random.bool()).unwrap_or(fresh);
        changes.extend((last != Some(reading)).then(|| at(second, reading)));
        reading
    });
    rig.restart();
    assert!(sizes_in(rig.dir.path()).len() == 3, "each period has one file");
    for (name, changes) in table {
        assert_eq!(rig.ask(name, 0..1300, None), changes, "{name}");
    }
}

#[test]
fn a_sensor_has_a_sample_for_each_second_within_a_twenty_thousandth_of_its_span() {
    let rig = Rig::new(AMPLE);
    rig.record(0..50, &["FT"], |second, _| noise(second / 10, 0));
    let samples = rig.ask("FT", 5..45, None);
    assert_eq!(samples.len(), 40);
    for (second, (ms, value, _)) in (5..).zip(samples) {
        assert_eq!(ms, in_ms(START + second));
        assert!((value.unwrap() - noise(second / 10, 0).0.unwrap()).abs() <= 0.005);
    }
}

#[test]
fn an_answer_begins_with_the_value_that_was_in_force_and_shows_where_nothing_was_recorded() {
    let rig = Rig::new(AMPLE);
    rig.record(0..30, &["SP"], |_, _| good(4));
    rig.record(700..730, &["SP"], |_, _| good(4));
    assert_eq!(rig.ask("SP", 10..900, None), [at(10, good(4)), at(30, NOTHING), at(700, good(4))]);
    assert_eq!(rig.ask("SP", 10..200, None), [at(10, good(4)), at(30, NOTHING)]);
    assert_eq!(rig.ask("SP", 100..200, None), []);
}

#[test]
fn a_point_keeps_its_past_by_name_while_others_come_and_go() {
    let rig = Rig::new(AMPLE);
    rig.record(0..33, &["B", "C"], |_, point| good([2, 3][point]));
    rig.record(33..700, &["A", "C", "D"], |_, point| good([1, 3, 4][point]));
    rig.record(700..720, &["B", "C"], |_, point| good([5, 3][point]));
    assert_eq!(rig.ask("C", 0..720, None), [at(0, good(3))]);
    assert_eq!(rig.ask("A", 0..720, None), [at(33, good(1)), at(700, NOTHING)]);
    assert_eq!(rig.ask("B", 0..720, None), [at(0, good(2)), at(33, NOTHING), at(700, good(5))]);
}

#[test]
fn a_thinned_answer_keeps_the_spike_the_dip_and_the_bad_second() {
    let rig = Rig::new(AMPLE);
    let odd = BTreeMap::from([(311, good(90)), (312, good(1)), (877, NOTHING)]);
    rig.record(0..1300, &["FT"], |second, _| {
        odd.get(&second).copied().unwrap_or(good(50 + second % 3))
    });
    for most in [1, 3, 4, 7, 40, 1299] {
        let samples = rig.ask("FT", 0..9000, Some(most));
        assert!(samples.len() as u64 <= most && samples.is_sorted_by(|a, b| a.0 < b.0));
        assert_eq!(samples.last(), Some(&at(1299, good(50))));
        assert!(most < 4 || odd.iter().all(|(&second, &it)| samples.contains(&at(second, it))));
    }
}

#[test]
fn seconds_that_were_missed_or_seen_stale_are_mended_in_both_directions() {
    let [a, b, whole] = [(); 3].map(|()| Rig::new(AMPLE));
    let names = ["FT", "SP"];
    whole.record(0..1500, &names, noise);
    a.record(0..100, &names, noise);
    a.record(100..130, &names, |_, _| (Some(0.0), Quality::Stale));
    a.record(1300..1500, &names, noise);
    b.record(90..1310, &names, noise);
    a.mend_from(&b);
    b.mend_from(&a);
    for rig in [&a, &b] {
        rig.tidy(1500);
        for name in names {
            assert_eq!(rig.ask(name, 0..1500, None), whole.ask(name, 0..1500, None));
        }
    }
}

#[test]
fn the_oldest_goes_once_enough_is_recorded_and_a_clock_that_leaps_deletes_nothing() {
    let rig = Rig::new(Retention { seconds: 1000, ..AMPLE });
    rig.record(0..600, &["FT"], noise);
    rig.record(60_000_000..60_000_600, &["FT"], noise);
    assert_eq!(rig.kept(), 0..60_000_600);
    rig.record(60_000_600..60_001_300, &["FT"], noise);
    assert_eq!(rig.kept(), 60_000_000..60_001_300);
    assert!(rig.store.troubles().is_empty());
}

#[test]
fn at_its_limit_a_store_drops_the_oldest_says_so_and_does_not_fetch_it_back() {
    const LIMIT: u64 = 30_000;
    let (rig, other) = (Rig::new(Retention { bytes: LIMIT, ..AMPLE }), Rig::new(AMPLE));
    for minute in 0..100 {
        let seconds = minute * 60..(minute + 1) * 60;
        for it in [&rig, &other] {
            it.record(seconds.clone(), &["A"], noise);
        }
        assert!(sizes_in(rig.dir.path()).iter().sum::<u64>() <= LIMIT);
    }
    let kept = rig.kept();
    assert!(kept.start > 0 && kept.len() > 1200 && kept.end == 6000, "{kept:?}");
    assert!(rig.store.troubles().concat().contains("drops the oldest"));
    rig.mend_from(&other);
    assert_eq!(rig.kept(), kept);
    assert_eq!(rig.ask("A", kept.clone(), None), other.ask("A", kept, None));
}

#[test]
fn a_damaged_file_is_noticed_removed_and_mended() {
    let [mut rig, other] = [(); 2].map(|()| Rig::new(AMPLE));
    for it in [&rig, &other] {
        it.record(0..20, &["FT"], noise);
    }
    rig.seal();
    let path = rig.only_file();
    let mut bytes = fs::read(&path).unwrap();
    *bytes.iter_mut().nth_back(9).unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(rig.store.sources()[0].series(None).any(|series| series.is_err()));
    rig.mend_from(&other);
    rig.tidy(0);
    assert!(!path.exists());
    assert_eq!(rig.ask("FT", 0..20, None), other.ask("FT", 0..20, None));
}

#[test]
fn no_damage_to_a_segment_gives_other_values_or_a_panic() {
    let rig = Rig::new(AMPLE);
    rig.record(0..10, &["FT", "SP"], noise);
    let sound = segment::encode(&Merge::new(&rig.store.sources(), 0..Second::MAX), None).unwrap();
    let read = |bytes| Segment::in_memory(bytes)?.series(None).collect::<Result<Vec<_>, _>>();
    let expected = read(sound.clone()).unwrap();
    for place in 0..sound.len() {
        assert!(read(sound[..place].to_vec()).is_err());
        for bit in 0..8 {
            let mut bytes = sound.clone();
            bytes[place] ^= 1 << bit;
            assert!(
                read(bytes).ok().is_none_or(|all| all == expected),
                "bit {bit} of byte {place}"
            );
        }
    }
}

/// The generated plant's mix: a fiftieth change each second, a fifth now and then, and the rest seldom.
#[test]
fn a_period_of_noisy_sensors_takes_under_two_bytes_for_each_change() {
    let (mut rig, mut random) = (Rig::new(AMPLE), Rng::with_seed(2));
    let names: Vec<_> = (0..2000).map(|point| format!("R01-{point:04}T")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    rig.record(0..PERIOD, &names, {
        let mut values = vec![40.0; names.len()];
        move |_, point| {
            let chance = if point % 50 == 0 {
                1.0
            } else if point % 5 == 0 {
                0.19
            } else {
                0.03
            };
            if random.f64() < chance {
                values[point] = 40.0 + random.f64();
            }
            good(values[point])
        }
    });
    rig.seal();
    let all = rig.store.sources();
    let changes: usize = all[0].series(None).map(|series| series.unwrap().samples.len() - 1).sum();
    let bytes = sizes_in(rig.dir.path()).iter().sum::<u64>() as usize;
    assert!(changes > 80_000 && bytes <= 2 * changes, "{bytes} bytes for {changes}");
}

#[test]
fn a_journal_that_is_torn_or_damaged_anywhere_gives_the_seconds_before_that_and_nothing_else() {
    let mut rig = Rig::new(AMPLE);
    rig.record(0..6, &["FT"], noise);
    let (path, whole) = (rig.only_file(), rig.ask("FT", 0..6, None));
    let (sound, mut kept) = (fs::read(&path).unwrap(), Vec::new());
    for place in 0..=sound.len() {
        let mut flipped = sound.clone();
        if let Some(byte) = flipped.get_mut(place) {
            *byte ^= 0x40;
        }
        let zeroed = [&sound[..place], &[0; 40]].concat();
        for bytes in [flipped, zeroed, sound[..place].into()] {
            fs::write(&path, bytes).unwrap();
            rig.restart();
            assert!(whole.starts_with(&rig.ask("FT", 0..6, None)), "at byte {place}");
        }
        kept.push(rig.ask("FT", 0..6, None).len());
    }
    kept.dedup();
    assert_eq!(kept, [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_journal_whose_directory_is_removed_is_written_again() {
    let mut rig = Rig::new(AMPLE);
    rig.record(0..9, &["FT"], |second, point| {
        (second == 5).then(|| fs::remove_dir_all(rig.dir.path()).unwrap());
        noise(second, point)
    });
    rig.restart();
    assert_eq!(rig.kept(), 0..9);
}

#[test]
fn a_file_of_a_later_format_is_reported_and_left_alone() {
    let mut rig = Rig::new(AMPLE);
    let path = rig.dir.path().join("later.history");
    fs::write(&path, format!("baton history 2\n{:40}", "")).unwrap();
    rig.seal();
    assert!(path.exists() && rig.store.troubles().concat().contains("a later release wrote it"));
}

/// The files were written by the first release with format 1, and are never to be written again.
#[test]
fn the_pinned_files_of_format_1_read_as_they_did() {
    let readings = [
        (Some(1.5), Quality::Good),
        (None, Quality::Bad),
        (Some(1e-20), Quality::Stale),
        (Some(1.0 / 3.0), Quality::Unconfirmed),
        (Some(-7.0), Quality::Unsaved),
        (Some(40.25), Quality::Forced),
    ];
    let read = |second: Second, point: usize| match point {
        0 => readings[second as usize],
        1 => good([1e-20, 2.5e-19][second as usize % 2]),
        _ => good(f64::from(second) / 4.0),
    };
    let names = ["R1-SP", "R1-SMALL", "R1-FT"];
    let pinned: [(_, &[u8]); 2] = [
        ("1.journal", include_bytes!("formats/journal-1.bin")),
        ("1.history", include_bytes!("formats/segment-1.bin")),
    ];
    for (file, bytes) in pinned {
        let mut rig = Rig::new(AMPLE);
        fs::write(rig.dir.path().join(file), bytes).unwrap();
        rig.restart();
        for (point, name) in names.into_iter().enumerate() {
            let expected = Vec::from_iter((0..6).map(|second| at(second, read(second, point))));
            assert_eq!(rig.ask(name, 0..6, None), expected, "{name} in {file}");
        }
    }
}
