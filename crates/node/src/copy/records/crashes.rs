//! Generated stories of three archives on real files and virtual time. Alarms change while copies crash and their disks
//! fill, fail or are lost. Every change must last, or be within a gap that only such faults can explain.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use baton_api::{Record, RecordKind, RecordQuery};
use baton_model::{Copies, CopyId};
use tempfile::TempDir;

use super::Remark;
use super::archive::Archive;
use super::coverage::Company;
use super::journal::ALARMS;
use super::render::plain;
use super::worker::{Tray, Worker};
use crate::transport::records::{Coverage, RecordParcel};

const COPIES: [usize; 3] = [0, 1, 2];
const TICK: Duration = Duration::from_millis(500);
/// An archive holds about 1,600 records in its first file, and its reserve about 200.
const FILE_BYTES: u64 = 240_000;

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Sound,
    /// It takes only what is written over blocks that it has.
    Full,
    /// It takes nothing.
    Dead,
}

struct Line {
    dir: TempDir,
    workers: [Option<Worker>; 3],
    disks: [Disk; 3],
    parcels: [Vec<(CopyId, RecordParcel)>; 3],
    began: Instant,
    elapsed: Duration,
    made: Vec<Record>,
    /// When each copy had a sound disk and no doubt.
    calm_ms: Vec<u64>,
}

impl Line {
    fn running() -> Self {
        let mut line = Self {
            dir: tempfile::tempdir().unwrap(),
            workers: Default::default(),
            disks: [Disk::Sound; 3],
            parcels: Default::default(),
            began: Instant::now(),
            elapsed: Duration::ZERO,
            made: Vec::new(),
            calm_ms: Vec::new(),
        };
        line.mend();
        line
    }

    fn now_ms(&self) -> u64 {
        1_000_000 + self.elapsed.as_millis() as u64
    }

    fn path(&self, copy: usize, name: &str) -> PathBuf {
        self.dir.path().join(copy.to_string()).join(name)
    }

    fn start(&mut self, copy: usize) {
        let archive = Archive::within(self.path(copy, ""), FILE_BYTES, Default::default());
        self.workers[copy] = Some(Worker::start(archive, self.began + self.elapsed));
    }

    fn set_disk(&mut self, copy: usize, disk: Disk) {
        let refused = |disk| match disk {
            Disk::Sound => &[][..],
            Disk::Full => &["records.log"],
            Disk::Dead => &["records.log", "records.reserve"],
        };
        let paths = |name| (self.path(copy, name), self.path(copy, &format!("{name}.aside")));
        for &name in refused(self.disks[copy]) {
            let (path, aside) = paths(name);
            fs::remove_file(&path).unwrap();
            _ = fs::rename(aside, path);
        }
        for &name in refused(disk) {
            let (path, aside) = paths(name);
            _ = fs::rename(&path, aside);
            symlink("/dev/full", path).unwrap();
        }
        self.disks[copy] = disk;
    }

    /// A disk that has failed works again after a power cut, and a full one is still full.
    fn crash(&mut self, copy: usize) {
        self.workers[copy] = None;
        if self.disks[copy] == Disk::Dead {
            self.set_disk(copy, Disk::Sound);
        }
    }

    fn black_out(&mut self) {
        for copy in COPIES {
            self.crash(copy);
        }
        self.elapsed += Duration::from_secs(60);
        for copy in COPIES {
            self.start(copy);
        }
    }

    fn turn(&mut self, copy: usize, tray: Tray) {
        let is_heard = |&other: &usize| other != copy && self.workers[other].is_some();
        let heard =
            Copies::from_iter(COPIES.into_iter().filter(is_heard).map(|it| CopyId(it as u8)));
        let company = [Company::Few, Company::Majority, Company::All][heard.iter().count()];
        let (now_ms, parcels) = (self.now_ms(), std::mem::take(&mut self.parcels[copy]));
        let Some(worker) = &mut self.workers[copy] else { return };
        let tray = Tray { heard, company, parcels, ..tray };
        for (to, parcel) in worker.take_turn(self.began + self.elapsed, now_ms, tray, None) {
            self.parcels[usize::from(to.0)].push((CopyId(copy as u8), parcel));
        }
    }

    fn pass(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.elapsed += TICK;
            for copy in [COPIES; 3].concat() {
                self.turn(copy, Tray::default());
            }
            let mut coverages = self.workers.iter().flatten().map(|it| it.archive.coverage());
            if self.disks == [Disk::Sound; 3] && coverages.all(|it| it == Coverage::Whole) {
                self.calm_ms.push(self.now_ms());
            }
        }
    }

    /// Each running copy hears of them.
    fn change_alarms(&mut self, count: usize) {
        self.elapsed += Duration::from_millis(1);
        let record = |number: usize| {
            let remark = Remark::new(RecordKind::Alarm, "T-HI", "raised: Too much");
            plain(ALARMS, number as u64, self.now_ms(), remark)
        };
        let records = Vec::from_iter((self.made.len()..self.made.len() + count).map(record));
        for copy in COPIES {
            self.turn(copy, Tray { records: records.clone(), is_urgent: true, ..Tray::default() });
        }
        self.made.extend(records);
    }

    fn mend(&mut self) {
        for copy in COPIES {
            self.set_disk(copy, Disk::Sound);
            if self.workers[copy].is_none() {
                self.start(copy);
            }
        }
        self.pass(12);
        for worker in self.workers.iter().flatten() {
            assert_eq!(worker.archive.coverage(), Coverage::Whole);
        }
    }

    /// Mends everything, and gives the changes that are lost, and the times of the gaps. Every copy must agree.
    fn outcome(&mut self) -> (Vec<Record>, Vec<u64>) {
        self.mend();
        let query = RecordQuery { limit: Some(RecordQuery::MOST), ..RecordQuery::default() };
        let [a, b, c] =
            self.workers.each_mut().map(|it| it.as_mut().unwrap().archive.find(&query).unwrap());
        assert!(a == b && b == c, "the copies differ");
        let (gaps, kept): (Vec<_>, Vec<_>) = a.iter().partition(|it| it.kind == RecordKind::Gap);
        let kept = BTreeSet::from_iter(kept.iter().map(|it| it.number));
        let lost = self.made.iter().filter(|it| !kept.contains(&it.number)).cloned().collect();
        (lost, gaps.iter().map(|it| it.unix_ms).collect())
    }
}

#[test]
fn a_change_of_an_alarm_lasts_or_a_gap_says_that_it_may_not_have() {
    let (mut with_loss, mut full_blackouts) = (0, 0);
    for seed in 0..60 {
        let (mut line, mut random) = (Line::running(), fastrand::Rng::with_seed(seed));
        let worst = if seed % 2 == 0 { Disk::Full } else { Disk::Dead };
        let mut blackouts = Vec::new();
        for _ in 0..12 {
            let copy = random.usize(..3);
            match random.u8(..6) {
                0 => line.set_disk(copy, [Disk::Sound, worst][random.usize(..2)]),
                1 => {
                    for copy in COPIES {
                        line.set_disk(copy, worst);
                    }
                }
                2 => {
                    full_blackouts += usize::from(line.disks == [Disk::Full; 3]);
                    blackouts.push(line.now_ms());
                    line.black_out();
                }
                3 => {
                    line.mend();
                    line.crash(copy);
                    line.change_alarms(3);
                    if random.bool() {
                        fs::remove_dir_all(line.path(copy, "")).unwrap();
                    }
                    line.mend();
                }
                _ => line.pass(random.usize(..14)),
            }
            line.change_alarms(random.usize(1..10));
        }
        let (lost, gaps) = line.outcome();
        assert!(worst == Disk::Dead || lost.is_empty(), "seed {seed} lost {lost:?}");
        assert!(gaps.len() <= blackouts.len(), "seed {seed} has gaps at {gaps:?}");
        for record in &lost {
            let calm_ms = line.calm_ms.iter().rfind(|&&it| it < record.unix_ms).unwrap();
            let is_named =
                gaps.iter().any(|from| (calm_ms - 5_000..=record.unix_ms).contains(from));
            assert!(is_named, "seed {seed} lost {record:?}, with gaps at {gaps:?}");
        }
        with_loss += usize::from(!lost.is_empty());
    }
    assert!(with_loss >= 5 && full_blackouts >= 5, "{with_loss} and {full_blackouts}");
}

#[test]
fn each_blackout_on_dead_disks_has_a_gap_that_begins_just_before_they_died() {
    let (mut line, mut deaths) = (Line::running(), Vec::new());
    for _ in 0..3 {
        line.pass(100);
        deaths.insert(0, line.now_ms());
        for copy in COPIES {
            line.set_disk(copy, Disk::Dead);
        }
        line.change_alarms(2);
        line.pass(100);
        line.black_out();
    }
    let (lost, gaps) = line.outcome();
    assert_eq!((lost.len(), gaps.len()), (6, 3));
    for (from_ms, died_ms) in gaps.into_iter().zip(deaths) {
        assert!((died_ms - 5_000..=died_ms).contains(&from_ms), "{from_ms} for {died_ms}");
    }
}

#[test]
fn the_oldest_give_way_in_a_full_reserve_and_a_gap_begins_before_them() {
    let mut line = Line::running();
    for copy in COPIES {
        line.set_disk(copy, Disk::Full);
    }
    for _ in 0..3 {
        line.change_alarms(90);
        line.pass(20);
        line.black_out();
    }
    let (lost, gaps) = line.outcome();
    assert!((1..90).contains(&lost.len()) && lost == line.made[..lost.len()], "{}", lost.len());
    assert!(gaps.len() == 1 && gaps[0] <= lost[0].unix_ms, "{gaps:?}");
}

#[test]
fn records_that_outgrow_the_memory_leave_a_gap_with_no_crash() {
    let mut line = Line::running();
    for copy in COPIES {
        line.set_disk(copy, Disk::Full);
    }
    for _ in 0..20 {
        line.change_alarms(100);
        line.pass(2);
    }
    let (lost, gaps) = line.outcome();
    assert!(!lost.is_empty() && lost == line.made[..lost.len()], "{}", lost.len());
    assert!(gaps.len() == 1 && gaps[0] <= lost[0].unix_ms, "{gaps:?}");
}

#[test]
fn an_orderly_stop_leaves_no_gap_even_on_full_disks() {
    let mut line = Line::running();
    for copy in COPIES {
        line.set_disk(copy, Disk::Full);
    }
    line.change_alarms(20);
    for copy in COPIES {
        line.turn(copy, Tray { is_closing: true, ..Tray::default() });
        line.crash(copy);
    }
    assert_eq!(line.outcome(), (Vec::new(), Vec::new()));
}
