//! The thread that keeps the [`Archive`], so that a disk which hangs holds up nothing else.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, mem};

use baton_api::Record;
use baton_model::{Copies, CopyId};
use baton_os::threads::{self, Waker};

use super::archive::Archive;
use super::exchange::{Exchange, Progress};
use super::order::present_ms;
use super::recent::Recent;
use crate::transport::records::RecordParcel as Parcel;

const FILE_BYTES: u64 = 16 << 20;
/// Records share one sync in this time, which the log's ledgers bridge.
const SYNC_AFTER: Duration = Duration::from_secs(1);
/// A burst could overflow those, so this much is synced at once.
const SYNC_AT_BYTES: usize = 16 << 10;
const HUNG_AFTER: Duration = Duration::from_secs(5);
/// While the thread hangs, so many records and points wait for it. The rest must come from the other copies.
const MOST_WAITING: usize = 100_000;
const MOST_PARCELS: usize = 32;
const CLOSING: Duration = Duration::from_millis(300);

/// Something to do with the archive. Each token has one waiting at most.
pub type Search = Box<dyn FnOnce(&mut Archive) + Send>;

pub struct Archivist {
    desk: Arc<Mutex<Desk>>,
    recent: Arc<Mutex<Recent>>,
    thread: Thread,
}

/// What the two threads leave for each other. Neither holds it while it waits.
#[derive(Default)]
struct Desk {
    tray: Tray,
    searches: VecDeque<Search>,
    heard: Copies,
    is_closing: bool,
    outgoing: Vec<(CopyId, Parcel)>,
    progress: Progress,
    has_dropped_any: bool,
    /// From when the archive counts as failing, unless its disk answers first.
    fails_from: Option<Instant>,
}

#[derive(Default)]
struct Tray {
    records: Vec<Record>,
    weight: usize,
    parcels: Vec<(CopyId, Parcel)>,
    has_doubt: bool,
    is_urgent: bool,
}

struct Worker {
    archive: Archive,
    exchange: Exchange,
    sync_at: Option<Instant>,
    cannot_write: bool,
    is_failing: bool,
}

impl Archivist {
    /// The thread wakes `waker` when it has something to send.
    pub fn start(dir: PathBuf, waker: Waker) -> io::Result<Self> {
        let (desk, recent) = <(Arc<Mutex<Desk>>, Arc<Mutex<Recent>>)>::default();
        let archive = Archive::within(dir, FILE_BYTES, recent.clone());
        let (exchange, sync_at, cannot_write, is_failing) = Default::default();
        let (mut worker, theirs) =
            (Worker { archive, exchange, sync_at, cannot_write, is_failing }, desk.clone());
        let thread = threads::spawn("records", move || {
            if let Err(error) = worker.archive.seal() {
                tracing::warn!("cannot add checksums to the older records: {error}");
            }
            loop {
                match worker.take_turn(&theirs, &waker) {
                    Some(next) => thread::park_timeout(next - Instant::now()),
                    None => thread::park(),
                }
            }
        })?;
        Ok(Self { desk, recent, thread: thread.thread().clone() })
    }

    /// Returns false if there is no room for them.
    pub fn keep(&self, records: Vec<Record>) -> bool {
        for record in &records {
            self.recent().learn(record, present_ms());
        }
        self.leave(|Desk { tray, .. }| {
            let has_room = tray.weight < MOST_WAITING;
            if has_room {
                tray.weight += records.iter().map(|it| 1 + it.points.len()).sum::<usize>();
                tray.records.extend(records);
            }
            has_room
        })
    }

    /// Has those that it was given synced at once, since no log holds them meanwhile.
    pub fn hurry(&self) {
        self.leave(|desk| desk.tray.is_urgent = true);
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

    pub fn hear(&self, from: CopyId, parcel: Parcel) {
        self.leave(|Desk { tray, .. }| {
            tray.parcels.push((from, parcel));
            tray.parcels.truncate(MOST_PARCELS);
        });
    }

    /// Says which copies can be asked.
    pub fn set_heard(&self, heard: Copies) {
        if mem::replace(&mut lock(&self.desk).heard, heard) != heard {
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

    pub fn progress(&self) -> Progress {
        lock(&self.desk).progress
    }

    /// Whether its disk hangs, is full, or cannot be read.
    pub fn is_failing(&self) -> bool {
        lock(&self.desk).fails_from.is_some_and(|from| from <= Instant::now())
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

impl Worker {
    /// Says when the next is due. It takes one search at most, so that none holds records back for long.
    fn take_turn(&mut self, desk: &Mutex<Desk>, waker: &Waker) -> Option<Instant> {
        let (tray, search, heard, is_closing) = {
            let mut desk = lock(desk);
            desk.fails_from.get_or_insert(Instant::now() + HUNG_AFTER);
            (mem::take(&mut desk.tray), desk.searches.pop_front(), desk.heard, desk.is_closing)
        };
        let edition = self.archive.edition();
        let mut result = self.archive.follow_files();
        tray.records.iter().for_each(|it| self.archive.add(it));
        let mut outgoing = Vec::new();
        for (from, parcel) in tray.parcels {
            let answer = self.exchange.handle(Instant::now(), from, parcel, &mut self.archive);
            outgoing.extend(answer.map(|it| (from, it)));
        }
        search.into_iter().filter(|_| result.is_ok()).for_each(|search| search(&mut self.archive));
        result = result.and(self.sync_if_due(is_closing, tray.is_urgent));
        let was_failing = mem::replace(&mut self.is_failing, result.is_err() || self.cannot_write);
        if let Some(error) = result.err().filter(|_| !was_failing) {
            tracing::error!("cannot keep the records: {error}");
        }
        let (now, has_lost_some) = (Instant::now(), edition != self.archive.edition());
        if tray.has_doubt || has_lost_some {
            self.exchange.doubt(now, has_lost_some);
        }
        let asked = if self.is_failing { Copies::default() } else { heard };
        outgoing.extend(self.exchange.poll(now, asked));

        let mut desk = lock(desk);
        desk.fails_from = self.is_failing.then_some(now);
        desk.is_closing &= !is_closing;
        desk.has_dropped_any = self.archive.has_dropped_any();
        if !desk.tray.has_doubt {
            desk.progress = self.exchange.progress(now);
        }
        if !outgoing.is_empty() {
            desk.outgoing.extend(outgoing);
            desk.outgoing.truncate(MOST_PARCELS);
            waker.wake();
        }
        let retry = self.is_failing.then(|| now + SYNC_AFTER);
        let next_search = desk.searches.front().map(|_| now);
        [self.sync_at, self.exchange.deadline(asked), retry, next_search]
            .into_iter()
            .flatten()
            .min()
    }

    fn sync_if_due(&mut self, is_closing: bool, is_hurried: bool) -> io::Result<()> {
        let (now, bytes) = (Instant::now(), self.archive.unwritten_bytes());
        let is_urgent = is_closing || (is_hurried || bytes >= SYNC_AT_BYTES) && !self.cannot_write;
        if bytes == 0 || *self.sync_at.get_or_insert(now + SYNC_AFTER) > now && !is_urgent {
            return Ok(());
        }
        let result = self.archive.write();
        (self.sync_at, self.cannot_write) = (None, self.archive.unwritten_bytes() > 0);
        result
    }
}

fn lock(desk: &Mutex<Desk>) -> MutexGuard<'_, Desk> {
    desk.lock().expect("a panic ends the process")
}
