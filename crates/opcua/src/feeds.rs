//! Watches, at the copy, the points that one user's subscriptions name.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::{Adapter, lock};
use baton_api::WatchRequest;
use baton_api::client::{Error, LONGEST_SILENCE};
use baton_model::PointId;
use opcua::types::{DateTime, StatusCode};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, sleep_until};

use crate::TICK;
use crate::users::User;
use crate::values::{Shown, status_of_error};

/// Beginning a watch is charged to its token, so one of 50,000 points is kept for two seconds at least.
const KEPT_PER_POINT: Duration = Duration::from_micros(40);

/// One watch, which is begun anew whenever other points are wanted.
pub struct Feed {
    pub latest: Arc<Mutex<Latest>>,
    /// The points, and the round in which they were asked for.
    wanted: watch::Sender<(u64, BTreeSet<PointId>)>,
    task: AbortHandle,
}

pub struct Latest {
    /// When the copy last spoke. Between two watches nothing else notices that it has stopped.
    heard: Instant,
    /// Whether we could not keep up with it then.
    is_behind: bool,
    round: u64,
    points: HashMap<PointId, Shown>,
    failure: Option<StatusCode>,
}

impl Feed {
    pub fn new(adapter: Arc<Adapter>, user: Arc<User>) -> Self {
        let latest = Arc::new(Mutex::new(Latest::new(0)));
        let (wanted, theirs) = watch::channel(Default::default());
        let task = tokio::spawn(keep_watching(adapter, user, theirs, latest.clone()));
        Self { latest, wanted, task: task.abort_handle() }
    }

    /// Each round must be later than the last.
    pub fn want(&self, round: u64, points: BTreeSet<PointId>) {
        self.wanted.send_replace((round, points));
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Latest {
    fn new(round: u64) -> Self {
        Self {
            heard: Instant::now(),
            is_behind: false,
            round,
            points: HashMap::new(),
            failure: None,
        }
    }

    fn note(&mut self, news: impl Iterator<Item = (PointId, Shown)>, is_behind: bool) {
        (self.heard, self.is_behind) = (Instant::now(), is_behind);
        self.points.extend(news);
    }

    /// News for an item that had its first value before `round`. An older watch's could be older.
    pub fn since(&self, round: u64, point: PointId, now: Instant, time: DateTime) -> Option<Shown> {
        let is_silent = now > self.heard + LONGEST_SILENCE;
        match self.failure.or(is_silent.then_some(StatusCode::BadOutOfService)) {
            Some(status) => Some(Shown::nothing(status, time)),
            None => {
                if self.round < round {
                    return None;
                }
                let shown = self.points.get(&point).copied()?;
                Some(if self.is_behind { shown.stale() } else { shown })
            }
        }
    }
}

async fn keep_watching(
    adapter: Arc<Adapter>,
    user: Arc<User>,
    mut wanted: watch::Receiver<(u64, BTreeSet<PointId>)>,
    latest: Arc<Mutex<Latest>>,
) {
    loop {
        sleep(TICK).await;
        if let Err(error) = watch(&adapter, &user, &mut wanted, &latest).await {
            lock(&latest).failure = Some(match error {
                // A revision has removed one of the points, and its catalog is on the way.
                Error::Refused { status: 422, .. } => StatusCode::BadOutOfService,
                error => status_of_error(&error),
            });
        }
    }
}

/// Returns when other points are wanted, but never before it has brought these once, or when one of them comes back.
async fn watch(
    adapter: &Adapter,
    user: &User,
    wanted: &mut watch::Receiver<(u64, BTreeSet<PointId>)>,
    latest: &Mutex<Latest>,
) -> Result<(), Error> {
    let (round, points) = wanted.borrow_and_update().clone();
    let may_end = Instant::now() + KEPT_PER_POINT * points.len() as u32;
    let mut catalog = adapter.catalog();
    let names =
        points.iter().filter(|&&id| catalog.has(id)).map(|&id| catalog.point(id).name.clone());
    let request = WatchRequest { points: names.collect(), every_ms: Some(TICK.as_millis() as u64) };
    let mut watch = user.patiently(|| user.copy.watch(&request)).await?;
    let mut news = watch.next().await?;
    *lock(latest) = Latest::new(round);
    loop {
        let before = std::mem::replace(&mut catalog, adapter.catalog_of(news.revision).await?);
        if !Arc::ptr_eq(&before, &catalog)
            && points.iter().any(|&id| before.has(id) != catalog.has(id))
        {
            return Ok(());
        }
        let now = DateTime::now();
        let shown =
            |(name, reading): (String, _)| Some((catalog.find(&name)?, Shown::new(&reading, now)));
        lock(latest).note(news.points.into_iter().filter_map(shown), watch.is_behind());
        tokio::select! {
            next = watch.next() => news = next?,
            _ = async { (sleep_until(may_end.into()).await, wanted.changed().await) } => return Ok(()),
        }
    }
}
