//! What the doors have in common. A door is a program that speaks another protocol for one copy.
//!
//! It is a client of the copy's HTTP API like any other, and has only a viewer's token of its own.
//! It learns its settings and the catalog from the copy, and keeps no state, so ending it is the
//! cure for whatever goes wrong in it.

mod catalog;
mod program;
mod watchdog;

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_api::client::{CopyClient, Endpoint, Error, Method};
use baton_api::{Briefing, DoorKind, DoorReport, DoorSettings, Footing, PAPERS_FILE, Papers};
use tokio::sync::watch;
use tokio::time::{Interval, MissedTickBehavior};

pub use self::catalog::Catalog;
pub use self::program::Program;

/// A copy answers a report from memory, so one that takes this long is frozen.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// A door that has met its copy. It is replaced if anything but the copy's footing changes.
pub struct Door {
    /// Its own directory, which may be read-only.
    pub dir: PathBuf,
    /// Where it may write.
    pub state: PathBuf,
    /// What the line's file asks of it.
    pub settings: DoorSettings,
    /// The line's points.
    pub catalog: Catalog,
    link: Link,
    stopping: watch::Sender<bool>,
}

/// The door's own connection to its copy.
struct Link {
    kind: DoorKind,
    papers: Papers,
    copy: CopyClient,
    report: Mutex<DoorReport>,
    footing: Mutex<Option<Footing>>,
}

impl Door {
    /// A door that is told what its copy would tell it, and reports to nobody. It is for tests.
    pub fn detached(dir: &Path, papers: Papers, settings: DoorSettings, catalog: Catalog) -> Self {
        let (link, stopping) = (Link::new(DoorKind::Opcua, 0, papers), watch::Sender::new(false));
        Self { dir: dir.into(), state: dir.into(), settings, catalog, link, stopping }
    }

    /// The copy, with the door's own token.
    pub fn copy(&self) -> &CopyClient {
        &self.link.copy
    }

    /// The copy, with the token of one of the door's users and no more authority than that.
    pub fn copy_for(&self, token: &str) -> CopyClient {
        CopyClient::new(endpoint(&self.link.papers), token)
    }

    /// Makes a user's client tell the copy where that user is, for its record of changes.
    pub fn relay(&self, client: CopyClient, from: IpAddr) -> CopyClient {
        client.relaying(&self.link.papers.token, from)
    }

    /// The address that it sends from.
    pub fn address(&self) -> IpAddr {
        self.link.papers.address
    }

    /// Where the copy stood a moment ago, unless it did not answer.
    pub fn footing(&self) -> Option<Footing> {
        *lock(&self.link.footing)
    }

    /// Asks the copy where it stands now.
    pub async fn fresh_footing(&self) -> Option<Footing> {
        self.link.report().await.ok().map(|briefing| briefing.footing)
    }

    /// Has the copy told that the door is open, and what if anything keeps it from its work.
    pub fn report(&self, trouble: Option<String>) {
        let mut report = lock(&self.link.report);
        if let Some(trouble) = trouble.as_ref().filter(|_| trouble != report.trouble) {
            tracing::warn!("{trouble}");
        }
        (report.ready, report.trouble) = (true, trouble);
    }

    /// Returns once the door should take its leave.
    pub async fn stopping(&self) {
        drop(self.stopping.subscribe().wait_for(|&is_stopping| is_stopping).await);
    }
}

impl Link {
    fn new(kind: DoorKind, life: u32, papers: Papers) -> Self {
        let copy = CopyClient::new(endpoint(&papers), &papers.token);
        let report = Mutex::new(DoorReport { life, ready: false, trouble: None });
        Self { kind, papers, copy, report, footing: Mutex::default() }
    }

    async fn report(&self) -> Result<Briefing, Error> {
        let (path, report) = (format!("/v1/doors/{}", self.kind), lock(&self.report).clone());
        let copy = self.copy.clone().with_timeout(STALLED_AFTER);
        let briefing: Result<Briefing, _> = copy.call(Method::PUT, &path, &report).await;
        // Reading the catalog or beginning a watch can use up our rate for a moment.
        if !briefing.as_ref().is_err_and(Error::is_busy) {
            *lock(&self.footing) = briefing.as_ref().ok().map(|briefing| briefing.footing);
        }
        briefing
    }
}

/// A beat that does not make up for ticks that were missed.
pub fn ticks(period: Duration) -> Interval {
    let mut ticks = tokio::time::interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

/// Takes a lock, which cannot be poisoned.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

fn endpoint(papers: &Papers) -> Endpoint {
    Endpoint {
        id: String::new(),
        root: papers.http.clone(),
        authority: papers.authority.clone().unwrap_or_default(),
        from: Some(papers.address),
    }
}

fn read_papers(dir: &Path) -> Result<Papers> {
    let path = dir.join(PAPERS_FILE);
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
    read().with_context(|| format!("cannot use {}, which `baton doors` writes", path.display()))
}
