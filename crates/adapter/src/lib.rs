//! What the adapters have in common. An adapter is a program that speaks another protocol for one copy, or keeps its history.
//!
//! It is a client of the copy's HTTP API like any other, and has only a viewer's token of its own.
//! It learns its settings and the catalog from the copy, and keeps next to no state, so ending it is the
//! cure for whatever goes wrong in it.

mod catalog;
mod copy_clock;
mod program;
mod watchdog;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use baton_api::client::{CopyClient, Endpoint, Error, Method};
use baton_api::{
    AdapterAnswer, AdapterCredentials, AdapterKind, AdapterListener, AdapterReport,
    AdapterSettings, CREDENTIALS_FILE, CatalogPoint, CopyState,
};
use tokio::sync::watch;
use tokio::time::{Interval, MissedTickBehavior, timeout};

pub use self::catalog::Catalog;
use self::copy_clock::CopyClock;
pub use self::program::{Options, Program};

/// A copy answers a report from memory, so one that takes this long is frozen.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// An adapter that has met its copy. It is replaced if its settings change, or the meaning of any number.
pub struct Adapter {
    /// Its own directory, which may be read-only.
    pub dir: PathBuf,
    /// Where it may write.
    pub state: PathBuf,
    /// What the line's file asks of it.
    pub settings: AdapterSettings,
    revised_settings: Mutex<Option<AdapterSettings>>,
    catalog: watch::Sender<Arc<Catalog>>,
    link: Link,
    stopping: watch::Sender<bool>,
}

/// The adapter's own connection to its copy.
struct Link {
    kind: AdapterKind,
    credentials: AdapterCredentials,
    copy: CopyClient,
    report: Mutex<AdapterReport>,
    copy_state: Mutex<Option<CopyState>>,
    copy_clock: Mutex<CopyClock>,
}

impl Adapter {
    /// An adapter that is told what its copy would tell it, and reports to nobody. It is for tests.
    pub fn detached(
        dir: &Path,
        credentials: AdapterCredentials,
        settings: AdapterSettings,
        catalog: Catalog,
    ) -> Self {
        let (link, stopping) =
            (Link::new(AdapterKind::Opcua, 0, credentials), watch::Sender::new(false));
        let catalog = watch::Sender::new(catalog.into());
        Self {
            dir: dir.into(),
            state: dir.into(),
            settings,
            revised_settings: Mutex::default(),
            catalog,
            link,
            stopping,
        }
    }

    /// Its settings, with the line's other copies as they are now.
    pub fn present_settings(&self) -> AdapterSettings {
        lock(&self.revised_settings).as_ref().unwrap_or(&self.settings).clone()
    }

    /// Whether it can go on under these settings. An OPC UA server only names the other copies.
    fn outlasts(&self, next: &AdapterSettings) -> bool {
        let own = |it: &AdapterSettings| (it.line.clone(), it.copy.clone(), it.opcua);
        match self.link.kind {
            AdapterKind::Opcua => own(next) == own(&self.settings),
            _ => *next == self.settings,
        }
    }

    /// The line's points. A history gets them in its feed, and has none here.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    /// Waits for the catalog of this revision, whose values must not be shown before it.
    pub async fn catalog_of(&self, revision: u64) -> Result<Arc<Catalog>, Error> {
        let mut catalogs = self.catalog.subscribe();
        let found = timeout(STALLED_AFTER, catalogs.wait_for(|it| it.revision >= revision)).await;
        let found = found.ok().and_then(Result::ok).map(|it| it.clone());
        found.ok_or_else(|| Error::NoAnswer("the copy has not given its new catalog".into()))
    }

    /// The copy, with the adapter's own token.
    pub fn copy(&self) -> &CopyClient {
        &self.link.copy
    }

    /// The copy, with the token of one of the adapter's users and no more authority than that.
    pub fn copy_for(&self, token: &str) -> CopyClient {
        CopyClient::new(endpoint(&self.link.credentials), token)
    }

    /// Another copy of the line, with the adapter's own token.
    pub fn copy_at(&self, root: String, second_root: Option<String>) -> CopyClient {
        let own = endpoint(&self.link.credentials);
        let second = second_root.zip(own.second.as_ref()).map(|(root, own)| (root, own.1));
        CopyClient::new(Endpoint { root, second, ..own }, &self.link.credentials.token)
    }

    /// Has the copy told where to bring requests.
    pub fn listen(&self, listener: AdapterListener) {
        lock(&self.link.report).listener = Some(listener);
    }

    /// Makes a user's client tell the copy where that user is, for its record of changes.
    pub fn relay(&self, client: CopyClient, from: IpAddr) -> CopyClient {
        client.relaying(&self.link.credentials.token, from)
    }

    /// The address that it sends from.
    pub fn address(&self) -> IpAddr {
        self.link.credentials.address
    }

    /// Where the copy stood a moment ago, unless it did not answer.
    pub fn copy_state(&self) -> Option<CopyState> {
        *lock(&self.link.copy_state)
    }

    /// What the copy's clock read at this moment, or a little less.
    pub fn on_copys_clock(&self, moment: Instant) -> Option<Duration> {
        lock(&self.link.copy_clock).at(moment)
    }

    /// Asks the copy where it stands now.
    pub async fn fresh_copy_state(&self) -> Option<CopyState> {
        self.link.report().await.ok().map(|answer| answer.copy_state)
    }

    /// Has the copy told that the adapter is open, and what if anything keeps it from its work.
    pub fn report(&self, trouble: Option<String>) {
        self.report_readiness(true, trouble);
    }

    /// The same for one that may be open and yet not ready. The line is not healthy until it is.
    pub fn report_readiness(&self, is_ready: bool, trouble: Option<String>) {
        let mut report = lock(&self.link.report);
        if trouble != report.trouble
            && let Some(trouble) = &trouble
        {
            tracing::warn!("{trouble}");
        }
        (report.ready, report.trouble) = (is_ready, trouble);
    }

    /// Returns once the adapter should take its leave.
    pub async fn stopping(&self) {
        drop(self.stopping.subscribe().wait_for(|&is_stopping| is_stopping).await);
    }
}

impl Link {
    fn new(kind: AdapterKind, life: u32, credentials: AdapterCredentials) -> Self {
        let copy = CopyClient::new(endpoint(&credentials), &credentials.token);
        let report =
            Mutex::new(AdapterReport { life, ready: false, trouble: None, listener: None });
        Self {
            kind,
            credentials,
            copy,
            report,
            copy_state: Mutex::default(),
            copy_clock: Mutex::default(),
        }
    }

    async fn points(&self) -> Result<Vec<CatalogPoint>, Error> {
        match self.kind {
            AdapterKind::History => Ok(Vec::new()),
            _ => Ok(self.copy.catalog().await?.with_readables().points),
        }
    }

    async fn report(&self) -> Result<AdapterAnswer, Error> {
        let (path, report) = (format!("/v1/adapters/{}", self.kind), lock(&self.report).clone());
        let copy = self.copy.clone().with_timeout(STALLED_AFTER);
        let asked = Instant::now();
        let answer: Result<AdapterAnswer, _> = copy.call(Method::PUT, &path, &report).await;
        if let Some(reading) = answer.as_ref().ok().and_then(|answer| answer.clock_us) {
            lock(&self.copy_clock).hear(Duration::from_micros(reading), asked, Instant::now());
        }
        // Reading the catalog or beginning a watch can use up our rate for a moment.
        if !answer.as_ref().is_err_and(Error::is_busy) {
            *lock(&self.copy_state) = answer.as_ref().ok().map(|answer| answer.copy_state);
        }
        answer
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

fn endpoint(credentials: &AdapterCredentials) -> Endpoint {
    Endpoint {
        id: String::new(),
        root: credentials.http.clone(),
        authority: credentials.authority.clone().unwrap_or_default(),
        certified_since: None,
        from: Some(credentials.address),
        second: credentials.second.clone().map(|(root, from)| (root, Some(from))),
        // Its copy's host sees its tokens in any case.
        audience: None,
    }
}

fn read_credentials(dir: &Path) -> Result<AdapterCredentials> {
    let path = dir.join(CREDENTIALS_FILE);
    let read = || anyhow::Ok(serde_json::from_str(&baton_model::read_text(&path)?)?);
    read().with_context(|| format!("cannot use {}, which `baton adapters` writes", path.display()))
}
