//! All that clients can ask of a copy, by name.

mod adapters;
mod backlog;
mod batches;
mod confirm;
mod forces;
mod history;
mod interventions;
mod keys;
mod operator;
mod orders;
mod overrides;
mod points;
mod programs;
mod recorder;
mod records;
mod refusals;
mod retained;
mod revisions;
mod roles;
mod shelves;
mod streams;
mod terms;
mod tokens;
mod watch;
mod writes;

use std::os::fd::AsFd;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use baton_api::{Effect, Problem, Reason, Status};
use baton_model::{Line, LocalTime, Now};
use baton_os::random;
use baton_os::threads::AsyncWaiter;
use http::StatusCode;
use tokio::sync::Notify;

use self::backlog::Backlog;
use self::recorder::Recorder;
use self::revisions::Edition;
pub use self::terms::{Client, Excess, Terms};
use self::watch::Watchers;
use super::TurnedAway;
use super::change_log::ChangeLog;
use super::point_thread::PointThread;
use crate::access::Access;
use crate::copy::plant_directory::DirectoryFile;

/// No timer is set again to gain less than this.
const TIMERS_SLACK: Duration = Duration::from_millis(1);

/// Why a request was not met, with the words for its client.
#[derive(Clone, Debug)]
pub enum Refusal {
    /// It makes no sense for this line. Nothing has changed.
    Invalid(String),
    /// It does not fit the state of the line. Nothing has changed.
    Conflict(String),
    /// A point is not at the version that it names. Nothing has changed.
    Changed(String),
    /// Its deadline had passed. Nothing has changed.
    Late,
    /// A later write has gone ahead of it. Nothing has changed.
    Passed,
    /// The caller's role does not allow it. Nothing has changed.
    Forbidden(String),
    /// There is too much to do. Nothing has changed.
    Busy(String),
    /// This copy cannot do it now. Nothing has changed.
    Untried(String, Option<Reason>),
    /// Its stops are in effect, and the rest may or may not follow.
    Stopped(String),
    /// This copy could not finish it. It may still take effect.
    Unavailable(String),
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Invalid(detail) => Self::new(StatusCode::UNPROCESSABLE_ENTITY, detail),
            Refusal::Conflict(detail) => Self::new(StatusCode::CONFLICT, detail),
            Refusal::Changed(detail) => Self::new(StatusCode::PRECONDITION_FAILED, detail),
            Refusal::Late => {
                let detail =
                    "the deadline had passed when this copy saw the request; nothing has changed";
                Self::new(StatusCode::REQUEST_TIMEOUT, detail)
            }
            Refusal::Passed => {
                let detail = "a later write has gone ahead of this one; nothing has changed. Look at its points, and write again if you still want to";
                Self { reason: Some(Reason::Overtaken), ..Self::new(StatusCode::CONFLICT, detail) }
            }
            Refusal::Forbidden(detail) => Self::new(StatusCode::FORBIDDEN, detail),
            Refusal::Busy(detail) => Self::new(StatusCode::TOO_MANY_REQUESTS, detail),
            Refusal::Untried(detail, reason) => {
                Self { effect: Effect::None, reason, ..Refusal::Unavailable(detail).into() }
            }
            Refusal::Stopped(detail) => {
                Self { effect: Effect::Stops, ..Refusal::Unavailable(detail).into() }
            }
            Refusal::Unavailable(detail) => Self::new(StatusCode::SERVICE_UNAVAILABLE, detail),
        }
    }
}

/// A handle on the copy, for the tasks of its point thread. It speaks in the ids of one revision, until it is
/// [brought up to date](Self::latest).
#[derive(Clone)]
pub struct Service(Arc<Shared>, Arc<Edition>);

struct Shared {
    latest: Mutex<Arc<Edition>>,
    /// New at each start, when the catalog may be.
    life: u32,
    access: Access,
    change_log: ChangeLog,
    recorder: Mutex<Recorder>,
    directory: DirectoryFile,
    watchers: Watchers,
    streams: streams::Streams,
    keeper: batches::Keeper,
    /// Only one thread ever takes this lock, and never across an `await`.
    thread: Mutex<PointThread>,
    has_input: Notify,
    /// When the next turn comes at the latest.
    next_turn: Mutex<LocalTime>,
    backlog: Mutex<Backlog>,
    fed: Mutex<Option<history::Fed>>,
}

impl Service {
    pub(super) fn new(
        thread: PointThread,
        access: Access,
        change_log: ChangeLog,
        directory: DirectoryFile,
        changes_dir: &std::path::Path,
    ) -> Self {
        let edition = Edition::of(thread.line.clone());
        Self(
            Arc::new(Shared {
                latest: Mutex::new(edition.clone()),
                life: random::number() as u32,
                access,
                change_log,
                recorder: Recorder::within(changes_dir).into(),
                directory,
                watchers: Watchers::new(),
                streams: Default::default(),
                keeper: Default::default(),
                thread: Mutex::new(thread),
                has_input: Notify::new(),
                next_turn: Mutex::default(),
                backlog: Mutex::default(),
                fed: Mutex::default(),
            }),
            edition,
        )
    }

    /// Runs the point plane. Requests that arrive together are all handed in before its next turn,
    /// and so share their messages and their sync.
    pub async fn keep_turning(self) -> anyhow::Result<()> {
        let mut waiter = {
            let thread = self.lock();
            AsyncWaiter::new(thread.waker.clone(), thread.transport.as_fd())?
        };
        loop {
            let patience = {
                let mut thread = self.lock();
                thread.take_up_revisions();
                self.publish_edition(&thread.line);
                let has_readers = self.0.watchers.are_any() || !thread.log.readers.is_empty();
                let patience = if has_readers { thread.turn_for_reader() } else { thread.turn() };
                *self.next_turn() = thread.clock.now().local + patience;
                patience
            };
            tokio::select! {
                biased;
                () = waiter.wait(patience) => {}
                () = self.0.has_input.notified() => {}
            }
        }
    }

    /// The line's configuration.
    pub fn line(&self) -> &Arc<Line> {
        &self.1.line
    }

    /// Who may use it.
    pub fn access(&self) -> &Access {
        &self.0.access
    }

    /// The plant's other lines.
    pub fn directory(&self) -> &DirectoryFile {
        &self.0.directory
    }

    /// Whether to refuse a change of this `length` that has `waited` to be read, because more come than we can take.
    pub fn is_overloaded(&self, length: usize, waited: Duration) -> bool {
        let mut thread = self.lock();
        let now = thread.clock.now().local;
        let (mut backlog, under_way) = (self.backlog(), thread.writes.len());
        backlog.sheds(now, waited)
            || backlog.is_flooded(now, length, under_way)
            || backlog.is_jammed(under_way) && thread.host.is_starved(now)
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.0.backlog.lock().expect("a panic ends the process")
    }

    /// A read costs several writes, so none is served while those are refused.
    fn check_room_to_read(&self) -> Result<(), Refusal> {
        let now = self.lock().clock.now().local;
        if !self.backlog().is_shedding(now) {
            return Ok(());
        }
        self.count_refusal(TurnedAway::Overload);
        Err(Refusal::Busy("more requests are coming than this copy can take".into()))
    }

    /// Counts a client that was turned away, for the metrics.
    pub fn count_refusal(&self, why: TurnedAway) {
        self.lock().metrics.count_refusal(why);
    }

    /// Waits for the end of the [last look](super::last_look) that is under way, if one is.
    pub async fn await_last_look(&self) {
        let under_way = self.lock().last_look;
        while under_way.is_under_way() && self.look(|thread, _| thread.last_look) == under_way {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// How this copy and its line are.
    pub fn status(&self) -> Status {
        self.look(|thread, now| thread.status(now))
    }

    /// Its metrics, as Prometheus reads them.
    pub fn metrics(&self) -> String {
        self.look(|thread, now| thread.metrics.encode(thread, now))
    }

    /// Takes a turn first, so that whoever looks sees what has come quietly.
    fn look<T>(&self, look: impl FnOnce(&PointThread, Now) -> T) -> T {
        self.take_readers_turn();
        self.peek(look)
    }

    fn take_readers_turn(&self) {
        let mut thread = self.lock();
        let began = thread.clock.now().local;
        if began + thread.turn_for_reader() + TIMERS_SLACK < *self.next_turn() {
            self.0.has_input.notify_one();
        }
    }

    fn next_turn(&self) -> MutexGuard<'_, LocalTime> {
        self.0.next_turn.lock().expect("a panic ends the process")
    }

    /// The same without a turn, for one who has just had it, or needs nothing that comes quietly.
    fn peek<T>(&self, look: impl FnOnce(&PointThread, Now) -> T) -> T {
        let mut thread = self.lock();
        let now = thread.hear_drive_thread();
        // A look changes nothing, so its panic must not poison the lock.
        let seen = panic::catch_unwind(AssertUnwindSafe(|| look(&thread, now)));
        drop(thread);
        seen.unwrap_or_else(|cause| panic::resume_unwind(cause))
    }

    fn change<T>(&self, change: impl FnOnce(&mut PointThread, Now) -> T) -> T {
        let mut thread = self.lock();
        let now = thread.hear_drive_thread();
        self.0.has_input.notify_one();
        change(&mut thread, now)
    }

    fn lock(&self) -> MutexGuard<'_, PointThread> {
        self.0.thread.lock().expect("a panic ends the process")
    }
}
