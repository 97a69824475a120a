//! The line's records: who changed what, with alarms, takeovers and revisions.
//!
//! No change waits for its record. A handover away from a stalled disk must not need that disk, and a
//! write should not pay for a second sync. So a thread of their own keeps them.
//!
//! Each life of a copy appends to [segments](segment) of its own, and the copies [fetch](exchange) each
//! other's. A segment has one author and only grows, so there is nothing to agree on. The one list is
//! made when someone [asks](query) for it.

mod exchange;
mod keeper;
mod pace;
mod query;
mod segment;
mod store;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use baton_api::{Record, Records, RecordsRequest};
use baton_model::CopyId;
use baton_os::threads::{self, Waker};
use baton_os::{clock, random};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;

use self::keeper::Keeper;
use self::pace::Paces;
pub use self::query::Query;
use self::store::{Index, Store};
use crate::transport::{Lot, RecordsMessage};

/// While the disk is stalled, records beyond this [weight] are lost, and counted. It is about 16 MB.
const MAX_WAITING: usize = 200_000;
/// Likewise messages, which their senders repeat.
const MAX_MESSAGES: usize = 256;

const CLOSING_TRIES: usize = 30;
const CLOSING_PAUSE: Duration = Duration::from_millis(10);

/// A message, and the copy that it is for. With none it is for all the others.
pub type Outgoing = (Option<CopyId>, RecordsMessage);

/// A handle on a copy's records.
#[derive(Clone)]
pub struct Recorder {
    copy: Arc<str>,
    dir: Arc<PathBuf>,
    index: Index,
    inbox: Arc<Mutex<Inbox>>,
    keeper: Thread,
    /// One list is made at a time, since each may take a core for a second.
    reader: Arc<Semaphore>,
}

/// What waits for the keeper.
#[derive(Default)]
struct Inbox {
    main: Vec<Record>,
    bulk: Vec<Record>,
    /// A recipe may be a person's, and fills a frame by itself, so it does not wait with the other bulk.
    has_recipe: bool,
    weight: usize,
    /// Records for which there was no room here.
    lost: u64,
    messages: Vec<(CopyId, RecordsMessage)>,
    paces: Paces,
    is_closing: bool,
    /// Whether all that has come is written.
    is_idle: bool,
    /// Until when this copy is known to have all that another has.
    level_until: Option<Instant>,
}

impl Recorder {
    /// Keeps at most `room` bytes in `dir`. `waker` is woken for each message that is to be sent.
    pub fn start(
        copy: &str,
        (dir, room): (PathBuf, u64),
        lost: Counter,
        waker: Waker,
    ) -> io::Result<(Self, Receiver<Outgoing>)> {
        let (inbox, index) = (Arc::<Mutex<Inbox>>::default(), Index::default());
        let (outbox, outgoing) = mpsc::channel();
        let send = move |message| {
            drop(outbox.send(message));
            waker.wake();
        };
        let store = Store::new(dir.clone(), room, random::number(), index.clone());
        let (keeper, theirs) = (Keeper::new(copy, store, lost), inbox.clone());
        let keeper = threads::spawn("records", move || keeper.run(&theirs, send))?.thread().clone();
        let (copy, dir, reader) = (copy.into(), dir.into(), Semaphore::new(1).into());
        Ok((Self { copy, dir, index, inbox, keeper, reader }, outgoing))
    }

    /// Adds a record. Unless it says when it happened, that is now.
    pub fn record(&self, mut record: Record) {
        record.copy = self.copy.to_string();
        if record.unix_ms == 0 {
            record.unix_ms = unix_ms();
        }
        let mut inbox = lock(&self.inbox);
        let lot = inbox.paces.lot_of(Instant::now(), &record);
        // A flood leaves some room for what people do.
        if inbox.weight >= if lot == Lot::Bulk { MAX_WAITING * 9 / 10 } else { MAX_WAITING } {
            inbox.lost += 1;
            return;
        }
        (inbox.weight, inbox.is_idle) = (inbox.weight + weight(&record), false);
        inbox.has_recipe |= pace::is_recipe(&record);
        if lot == Lot::Main || inbox.has_recipe || inbox.bulk.is_empty() {
            self.keeper.unpark();
        }
        match lot {
            Lot::Main => inbox.main.push(record),
            Lot::Bulk => inbox.bulk.push(record),
        }
    }

    pub fn handle_message(&self, from: CopyId, message: RecordsMessage) {
        let mut inbox = lock(&self.inbox);
        if inbox.messages.len() < MAX_MESSAGES {
            inbox.messages.push((from, message));
            self.keeper.unpark();
        }
    }

    /// The records that a request asks for, and how many segments had to be read. It fails on a bad request.
    pub async fn list(&self, request: RecordsRequest) -> Result<(Records, usize), String> {
        let query = Query::new(request)?;
        let turn = self.reader.clone().acquire_owned().await;
        let (dir, held) = (self.dir.clone(), self.index.all());
        let incomplete = lock(&self.inbox).level_until.is_none_or(|until| until < Instant::now());
        let answer = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            query.run(&dir, held)
        });
        let (records, segments) = answer.await.expect("a panic ends the process");
        Ok((Records { incomplete, ..records }, segments))
    }

    /// Gives the last records a moment to reach the disk, before the process exits.
    pub fn close(&self) {
        lock(&self.inbox).is_closing = true;
        for _ in 0..CLOSING_TRIES {
            self.keeper.unpark();
            thread::sleep(CLOSING_PAUSE);
            if lock(&self.inbox).is_idle {
                return;
            }
        }
    }
}

pub fn unix_ms() -> u64 {
    clock::time_of_day().as_millis() as u64
}

/// Roughly its size in memory, in points.
fn weight(record: &Record) -> usize {
    record.points.len() + 10
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic ends the process")
}
