//! Watches, at the copy, the points that one user's subscriptions name.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use baton_adapter::{Adapter, lock};
use baton_api::WatchRequest;
use baton_api::client::Error;
use baton_model::PointId;
use opcua::types::{DateTime, StatusCode};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::TICK;
use crate::users::User;
use crate::values::{Shown, status_of_error};

/// Beginning a watch is charged to its token, so one of 50,000 points is kept for two seconds at least.
const KEPT_PER_POINT: Duration = Duration::from_micros(40);

/// One watch, which is begun anew whenever other points are wanted.
pub struct Feed {
    pub user: Arc<User>,
    pub latest: Arc<Mutex<Latest>>,
    /// The points, and the round in which they were asked for.
    wanted: watch::Sender<(u64, BTreeSet<PointId>)>,
    task: AbortHandle,
}

#[derive(Default)]
pub struct Latest {
    round: u64,
    points: HashMap<PointId, Shown>,
    failure: Option<StatusCode>,
}

impl Feed {
    pub fn new(adapter: Arc<Adapter>, user: Arc<User>) -> Self {
        let (latest, (wanted, theirs)) = (Arc::default(), watch::channel(Default::default()));
        let task = tokio::spawn(keep_watching(adapter, user.clone(), theirs, Arc::clone(&latest)));
        Self { user, latest, wanted, task: task.abort_handle() }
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
    /// News for an item that had its first value before `round`. An older watch's could be older.
    pub fn since(&self, round: u64, point: PointId, now: DateTime) -> Option<Shown> {
        match self.failure {
            Some(status) => Some(Shown::nothing(status, now)),
            None => self.points.get(&point).copied().filter(|_| self.round >= round),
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
            lock(&latest).failure = Some(status_of_error(&error));
        }
    }
}

/// Returns when other points are wanted, but never before it has brought these once.
async fn watch(
    adapter: &Adapter,
    user: &User,
    wanted: &mut watch::Receiver<(u64, BTreeSet<PointId>)>,
    latest: &Mutex<Latest>,
) -> Result<(), Error> {
    let (round, points) = wanted.borrow_and_update().clone();
    let may_end = Instant::now() + KEPT_PER_POINT * points.len() as u32;
    let points = points.into_iter().map(|id| adapter.catalog.point(id).name.clone()).collect();
    let request = WatchRequest { points, every_ms: Some(TICK.as_millis() as u64) };
    let mut watch = user.patiently(|| user.copy.watch(&request)).await?;
    let mut news = watch.next().await?;
    *lock(latest) = Latest { round, ..Latest::default() };
    loop {
        let now = DateTime::now();
        let shown = |(name, reading): (String, _)| {
            Some((adapter.catalog.find(&name)?, Shown::new(&reading, now)))
        };
        lock(latest).points.extend(news.points.into_iter().filter_map(shown));
        tokio::select! {
            next = watch.next() => news = next?,
            _ = async { (sleep_until(may_end).await, wanted.changed().await) } => return Ok(()),
        }
    }
}
