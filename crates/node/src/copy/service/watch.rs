//! Watching points.
//!
//! Nothing is queued for a watcher. When its connection has room, it is given whatever now differs
//! from what it was last given. So a slow one misses values, and costs less than a quick one.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{State, WatchEvent, WatchRequest};
use baton_model::PointId;
use baton_os::threads::Timer;
use baton_points::{Quality, Reading};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;

use super::{Refusal, Service};
use crate::access::Caller;

/// All watchers look on this beat, and so share their wake-ups.
const BEAT_MS: u64 = 100;
const USUAL_EVERY_MS: u64 = 200;
const LONGEST_EVERY_MS: u64 = 10_000;
/// A watcher with no news is told so after this many beats, so that it can tell quiet from death.
const LONGEST_SILENCE: u64 = 4;
/// No state can be told during a [last look](crate::copy::last_look). One that takes longer than this ends the
/// watch, which would otherwise fall silent.
const LONGEST_WAIT_FOR_LOOK: Duration = Duration::from_millis(600);

/// The points that one watcher may have looked at in each beat, and that all may borrow together
/// beyond their tokens' own shares.
const SHARE: usize = 5_000;
const BUDGET: usize = 20 * SHARE;
/// What a watcher costs apart from its points.
const OVERHEAD: usize = 100;
/// Looking less often than this saves time but no memory, and so makes a watch no cheaper.
const CHEAPEST_PERIOD: usize = 10;

/// What a copy's watchers share.
pub(super) struct Watchers {
    beat: watch::Sender<u64>,
    arrival: Notify,
    budget: Arc<Semaphore>,
}

/// One client's watch.
pub struct Watcher {
    service: Service,
    caller: Caller,
    beat: watch::Receiver<u64>,
    /// When its first event was made.
    began: Option<Instant>,
    /// In beats, as are the next two.
    period: u64,
    looked_at: u64,
    spoke_at: u64,
    points: Vec<PointId>,
    /// What it was last given of each point.
    given: Vec<Option<Gist>>,
    _share: OwnedSemaphorePermit,
}

impl Watchers {
    pub fn new() -> Self {
        let budget = Arc::new(Semaphore::new(BUDGET));
        Self { beat: watch::Sender::new(0), arrival: Notify::new(), budget }
    }

    pub fn are_any(&self) -> bool {
        !self.beat.is_closed()
    }
}

impl Service {
    /// Beats while anyone watches, and otherwise sleeps.
    pub async fn keep_beat(&self) -> io::Result<()> {
        let (watchers, mut timer) = (&self.0.watchers, Timer::new()?);
        loop {
            watchers.arrival.notified().await;
            while !watchers.beat.is_closed() {
                timer.sleep(Duration::from_millis(BEAT_MS)).await;
                watchers.beat.send_modify(|beat| *beat += 1);
            }
        }
    }

    /// Begins a watch, and gives every point's first reading with it.
    pub async fn watch(
        &self,
        caller: &Caller,
        request: &WatchRequest,
    ) -> Result<(WatchEvent, Watcher), Refusal> {
        let every_ms = request.every_ms.unwrap_or(USUAL_EVERY_MS);
        if every_ms > LONGEST_EVERY_MS {
            return Err(Refusal::Invalid(format!("every_ms is {LONGEST_EVERY_MS} at most")));
        }
        let service = self.latest();
        let known =
            Vec::from_iter(request.points.iter().map_while(|it| service.line().readable(it)));
        service.await_outputs(&known).await;
        self.await_last_look().await;
        self.await_own_disk().await;
        let service = self.latest();
        let points: Vec<_> = request
            .points
            .iter()
            .map(|name| service.find_readable(name))
            .collect::<Result<_, _>>()?;
        let period = (every_ms.div_ceil(BEAT_MS) as usize).max(points.len().div_ceil(SHARE)).max(1);
        let (watchers, cost) =
            (&self.0.watchers, (OVERHEAD + points.len() / period.min(CHEAPEST_PERIOD)) as u32);
        let borrow = || watchers.budget.clone().try_acquire_many_owned(cost).ok();
        let share = caller.watch(cost).or_else(borrow).ok_or_else(|| {
            Refusal::Busy(
                "this token has all the watches that it may here; ask another copy".into(),
            )
        })?;
        let beat = watchers.beat.subscribe();
        watchers.arrival.notify_one();
        let now = *beat.borrow();
        let mut watcher = Watcher {
            service,
            caller: caller.clone(),
            beat,
            began: None,
            period: period as u64,
            looked_at: now,
            spoke_at: now,
            given: vec![None; points.len()],
            points,
            _share: share,
        };
        let first = self.sample_at_once(&watcher.points)?;
        Ok((watcher.news_in(first), watcher))
    }
}

impl Watcher {
    /// Waits for the points whose value or quality has changed. After 400 ms there may be none.
    /// It fails once the copy answers no reads, or the token is revoked or has expired.
    /// It looks only while its connection `has_room`.
    pub async fn next(&mut self, has_room: impl Fn() -> bool) -> Result<WatchEvent, Refusal> {
        loop {
            self.beat.changed().await.expect("we hold the service, which holds the beat");
            if self.service.access().role_of(&self.caller).is_none() {
                return Err(Refusal::Forbidden("the token has expired or been revoked".into()));
            }
            if timeout(LONGEST_WAIT_FOR_LOOK, self.service.await_last_look()).await.is_err() {
                return Err(Refusal::Unavailable("this copy is waiting for a majority".into()));
            }
            if !has_room() {
                continue;
            }
            self.follow_revision().await?;
            let beat = *self.beat.borrow();
            let must_speak = beat - self.spoke_at >= LONGEST_SILENCE;
            // By multiples, so that watchers with one period look in the same wake-up.
            let is_due = beat / self.period > self.looked_at / self.period;
            // The log has values that came with a revision a moment before the copy runs that.
            let points = if is_due && !self.service.lock().replica.awaits_revision() {
                self.looked_at = beat;
                &self.points[..]
            } else if must_speak {
                &[]
            } else {
                continue;
            };
            self.service.want_outputs(points);
            // To wait for a slow disk would be to fall silent. A later look shows what that holds back.
            let news = self.news_in(self.service.sample_at_once(points)?);
            if must_speak || !news.points.is_empty() {
                self.spoke_at = beat;
                return Ok(news);
            }
        }
    }

    /// A watch goes on through a revision, unless that has removed one of its points.
    async fn follow_revision(&mut self) -> Result<(), Refusal> {
        while !self.service.is_latest() {
            let (latest, line) = (self.service.latest(), self.service.line());
            let points =
                self.points.iter().map(|&it| latest.find_readable(&line.name_of_readable(it)));
            (self.points, self.service) = (points.collect::<Result<_, _>>()?, latest.clone());
            self.service.await_outputs(&self.points).await;
        }
        Ok(())
    }

    fn news_in(&mut self, (state, readings): (State, Vec<Reading>)) -> WatchEvent {
        let sent_ms = self.began.get_or_insert_with(Instant::now).elapsed().as_millis() as u64;
        let Self { service, points, given, .. } = self;
        let news = points.iter().zip(given).zip(readings).filter_map(|((&id, given), reading)| {
            let shown = gist(&reading);
            let is_news = given.replace(shown) != Some(shown);
            is_news.then(|| (service.line().name_of_readable(id), reading.into()))
        });
        WatchEvent {
            state,
            points: news.collect(),
            sent_ms,
            revision: service.line().revision.number,
        }
    }
}

/// What is news if it changes: the newest value, the saved one beside an unsaved, a forced one, and the quality.
type Gist = (Option<f64>, Option<f64>, Option<f64>, Quality);

fn gist(reading: &Reading) -> Gist {
    (
        reading.latest(),
        reading.in_use.or(reading.unsaved).and(reading.value),
        reading.forced,
        reading.quality,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_saved_value_is_news_beside_the_same_unsaved_one() {
        let beside =
            |value| gist(&Reading { value: Some(value), unsaved: Some(9.0), ..Reading::NONE });
        assert_ne!(beside(1.0), beside(2.0));
    }

    #[test]
    fn a_forced_sensors_true_reading_is_news_and_so_is_its_force() {
        let forced = |value, forced| {
            gist(&Reading { value: Some(value), forced: Some(forced), ..Reading::NONE })
        };
        assert_ne!(forced(20.0, 50.0), forced(95.0, 50.0));
        assert_ne!(forced(20.0, 50.0), forced(20.0, 60.0));
    }
}
