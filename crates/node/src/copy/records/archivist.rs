//! The thread that keeps the [`Archive`], so that a disk which hangs holds up nothing else.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, mem};

use baton_api::Record;
use baton_files::batch_archive::BatchArchive;
use baton_model::{Copies, CopyId};
use baton_os::threads::{self, Waker};

use super::archive::Archive;
use super::batches::BatchExchange;
use super::coverage::Company;
use super::exchange::Progress;
use super::order::present_ms;
use super::recent::Recent;
use super::unix_ms;
use super::worker::{Search, Tray, Worker};
use crate::transport::records::{BatchParcel, Coverage, RecordParcel as Parcel};

const FILE_BYTES: u64 = 16 << 20;
const HUNG_AFTER: Duration = Duration::from_secs(5);
/// While the thread hangs, so many records and points wait for it. The rest must come from the other copies.
const MOST_WAITING: usize = 100_000;
/// So many wait for the sync that is due anyway, and do not wake the thread.
const MOST_UNSEEN: usize = 32;
const MOST_PARCELS: usize = 32;
const CLOSING: Duration = Duration::from_millis(300);

pub struct Archivist {
    desk: Arc<Mutex<Desk>>,
    recent: Arc<Mutex<Recent>>,
    thread: Thread,
    /// The ended batches, which the thread exchanges with the other copies too.
    pub batches: Arc<BatchArchive>,
}

/// What the two threads leave for each other. Neither holds it while it waits.
#[derive(Default)]
struct Desk {
    tray: Tray,
    searches: VecDeque<Search>,
    of_batches: Vec<(CopyId, BatchParcel)>,
    /// Until when the disk counts as failing, since it has refused a batch.
    fails_until: Option<Instant>,
    heard: Copies,
    company: Company,
    is_closing: bool,
    outgoing: Vec<(CopyId, Parcel)>,
    progress: Progress,
    has_dropped_any: bool,
    /// Whether the thread will wake for a sync anyway.
    has_records_to_sync: bool,
    coverage: Coverage,
    /// From when the archive counts as failing, unless its disk answers first.
    fails_from: Option<Instant>,
}

impl Archivist {
    /// The thread wakes `waker` when it has something to send.
    pub fn start(dir: PathBuf, data: PathBuf, waker: Waker) -> io::Result<Self> {
        let (desk, recent) = <(Arc<Mutex<Desk>>, Arc<Mutex<Recent>>)>::default();
        let batches = Arc::new(BatchArchive::within(&dir));
        let mut exchange = BatchExchange::new(batches.clone(), data, Instant::now());
        let archive = Archive::within(dir, FILE_BYTES, recent.clone());
        lock(&desk).fails_from = Some(Instant::now() + HUNG_AFTER);
        let theirs = desk.clone();
        let thread = threads::spawn("records", move || {
            let mut worker = Worker::start(archive, Instant::now());
            loop {
                let next = take_turn(&mut worker, &mut exchange, &theirs, &waker);
                thread::park_timeout(next - Instant::now());
            }
        })?;
        Ok(Self { desk, recent, batches, thread: thread.thread().clone() })
    }

    /// For records that the log holds meanwhile. Returns false if there is no room for them.
    pub fn keep(&self, records: Vec<Record>) -> bool {
        self.put(records, false)
    }

    /// The same for others, which are therefore synced at once.
    pub fn keep_at_once(&self, records: Vec<Record>) -> bool {
        self.put(records, true)
    }

    fn put(&self, records: Vec<Record>, is_urgent: bool) -> bool {
        for record in &records {
            self.recent().learn(record, present_ms());
        }
        let Desk { tray, has_records_to_sync, .. } = &mut *lock(&self.desk);
        let has_room = tray.weight < MOST_WAITING;
        if has_room {
            tray.weight += records.iter().map(|it| 1 + it.points.len()).sum::<usize>();
            tray.records.extend(records);
        }
        tray.has_overflowed |= !has_room;
        tray.is_urgent |= is_urgent && has_room;
        if !mem::replace(has_records_to_sync, true) || is_urgent || tray.weight >= MOST_UNSEEN {
            self.thread.unpark();
        }
        has_room
    }

    /// It knows every record that has been [kept](Self::keep) so far, and those that the thread has read or fetched.
    pub fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("a panic ends the process")
    }

    /// Whether the archive's size may have cost it any record.
    pub fn has_dropped_any(&self) -> bool {
        lock(&self.desk).has_dropped_any
    }

    /// It sees every record that has been [kept](Self::keep) so far.
    pub fn search(&self, search: Search) {
        self.leave(|desk| desk.searches.push_back(search));
    }

    /// Says that a batch's file has been found missing or damaged.
    pub fn doubt_batches(&self) {
        self.thread.unpark();
    }

    /// If no other copy has been able to replace such a damaged one.
    pub fn lost_batches(&self) -> Option<baton_api::Wait> {
        let (count, oldest) = self.batches.damaged()?;
        let more = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
        (!self.batches.is_in_doubt() && !self.is_fetching()).then(|| baton_api::Wait {
            reason: format!(
                "it has only a damaged file of {} batch {}{more}, and can fetch no sound one",
                oldest.unit, oldest.number
            ),
            remedy: "put the file back from a backup, or remove the one that ends in .damaged"
                .into(),
        })
    }

    /// Says that the disk has just refused one.
    pub fn note_refused_batch(&self) {
        lock(&self.desk).fails_until = Some(Instant::now() + HUNG_AFTER);
    }

    pub fn hear(&self, from: CopyId, parcel: Parcel) {
        if let Parcel::Batches(parcel) = parcel {
            return self.leave(|desk| {
                desk.of_batches.push((from, parcel));
                desk.of_batches.truncate(MOST_PARCELS);
            });
        }
        self.leave(|Desk { tray, .. }| {
            tray.parcels.push((from, parcel));
            tray.parcels.truncate(MOST_PARCELS);
        });
    }

    /// Says which copies can be asked.
    pub fn set_heard(&self, heard: Copies, company: Company) {
        let mut desk = lock(&self.desk);
        if (desk.heard, desk.company) != (heard, company) {
            (desk.heard, desk.company) = (heard, company);
            self.thread.unpark();
        }
    }

    /// Says that this copy may have missed records.
    pub fn doubt(&self) {
        self.leave(|desk| (desk.tray.has_doubt, desk.progress.level) = (true, Copies::default()));
    }

    pub fn take_outgoing(&self) -> Vec<(CopyId, Parcel)> {
        mem::take(&mut lock(&self.desk).outgoing)
    }

    /// Whether it has all that the copies which it hears had at the last [doubt](Self::doubt).
    pub fn is_level(&self) -> bool {
        let desk = lock(&self.desk);
        desk.heard.within(desk.progress.level) == desk.heard
    }

    /// Whether one of them has records that it lacks, or has yet to say.
    pub fn is_fetching(&self) -> bool {
        let desk = lock(&self.desk);
        desk.heard.within(desk.progress.known) != desk.heard
    }

    /// Whether records may be lost, of which no gap tells yet.
    pub fn may_owe_a_gap(&self) -> bool {
        lock(&self.desk).coverage != Coverage::Whole
    }

    pub fn progress(&self) -> Progress {
        lock(&self.desk).progress
    }

    /// Whether its disk hangs, is full, or cannot be read.
    pub fn is_failing(&self) -> bool {
        let (desk, now) = (lock(&self.desk), Instant::now());
        desk.fails_from.is_some_and(|from| from <= now)
            || desk.fails_until.is_some_and(|until| now < until)
    }

    /// Gives the last records a moment to reach the disk, before the process exits.
    pub fn close(&self) {
        self.leave(|desk| desk.is_closing = true);
        let began = Instant::now();
        while lock(&self.desk).is_closing && began.elapsed() < CLOSING {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn leave<T>(&self, work: impl FnOnce(&mut Desk) -> T) -> T {
        let result = work(&mut lock(&self.desk));
        self.thread.unpark();
        result
    }
}

/// Says when the next is due. It takes one search at most, so that none holds records back for long.
fn take_turn(
    worker: &mut Worker,
    batches: &mut BatchExchange,
    desk: &Mutex<Desk>,
    waker: &Waker,
) -> Instant {
    let (tray, search, of_batches) = {
        let mut desk = lock(desk);
        desk.fails_from.get_or_insert(Instant::now() + HUNG_AFTER);
        let Desk { heard, company, is_closing, .. } = *desk;
        let tray = mem::take(&mut desk.tray);
        (
            Tray { heard, company, is_closing, ..tray },
            desk.searches.pop_front(),
            mem::take(&mut desk.of_batches),
        )
    };
    let (is_closing, heard) = (tray.is_closing, tray.heard);
    let mut outgoing = worker.take_turn(Instant::now(), unix_ms(), tray, search);
    let of_batches = batches.take_turn(Instant::now(), of_batches, heard).into_iter();
    outgoing.extend(of_batches.map(|(to, parcel)| (to, Parcel::Batches(parcel))));

    let (now, mut desk) = (Instant::now(), lock(desk));
    desk.fails_from = (worker.is_failing || batches.is_failing()).then_some(now);
    desk.is_closing &= !is_closing;
    desk.has_records_to_sync = worker.has_sync_due();
    desk.has_dropped_any = worker.archive.has_dropped_any();
    desk.coverage = worker.archive.coverage();
    if !desk.tray.has_doubt {
        desk.progress = worker.exchange.progress(now);
        desk.progress.known = desk.progress.known.within(batches.known(now));
    }
    if outgoing.iter().any(|(_, parcel)| !parcel.is_routine()) {
        waker.wake();
    }
    desk.outgoing.extend(outgoing);
    desk.outgoing.truncate(MOST_PARCELS);
    let has_unseen = !desk.tray.records.is_empty() && !desk.has_records_to_sync;
    if desk.searches.is_empty() && !has_unseen {
        worker.deadline(now, desk.heard).min(batches.deadline(desk.heard))
    } else {
        now
    }
}

fn lock(desk: &Mutex<Desk>) -> MutexGuard<'_, Desk> {
    desk.lock().expect("a panic ends the process")
}
