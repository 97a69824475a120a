//! Writes that one client has sent without waiting for answers. Each is a request of its own, so they may arrive in
//! any order. They are handed to the log in their client's, and the log keeps that.
//!
//! See `journal/decisions/a-clients-writes-keep-their-order.md`.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use baton_api::{FURTHEST_DEADLINE, PlaceInStream, WriteAnswer, WriteRequest};
use baton_os::clock;
use tokio::sync::Notify;

use super::{Refusal, Service, Terms, refusals};
use crate::access::Caller;

/// A write waits no longer for an earlier one that has yet to arrive, since it may be a stop.
const LONGEST_GAP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Streams {
    progress: Mutex<Progress>,
    has_advanced: Notify,
}

/// By stream, the highest number that has had its turn. A stream that falls silent is forgotten with its generation.
#[derive(Default)]
struct Progress {
    recent: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
    recent_since: Option<Instant>,
}

impl Streams {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics under this lock")
    }

    fn highest(&self, stream: u64) -> u64 {
        let progress = self.progress();
        let highest = progress.recent.get(&stream).or(progress.older.get(&stream));
        highest.copied().unwrap_or(0)
    }

    /// Whether a later write of its stream has gone ahead.
    pub fn is_passed(&self, place: PlaceInStream) -> bool {
        self.highest(place.stream) > place.number
    }

    /// Lets the writes that follow this one go.
    pub fn end_turn(&self, place: PlaceInStream) {
        let highest = self.highest(place.stream).max(place.number);
        let mut progress = self.progress();
        // By then the deadline of every write that was passed has come.
        if progress.recent_since.is_none_or(|since| since.elapsed() > FURTHEST_DEADLINE) {
            progress.older = std::mem::take(&mut progress.recent);
            progress.recent_since = Some(Instant::now());
        }
        progress.recent.insert(place.stream, highest);
        self.has_advanced.notify_waiters();
    }

    async fn await_turn(&self, place: PlaceInStream) {
        loop {
            let has_advanced = self.has_advanced.notified();
            if self.highest(place.stream) >= place.after {
                return;
            }
            has_advanced.await;
        }
    }
}

impl Service {
    /// Writes a batch, and waits until it is saved.
    pub async fn write(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        let key = refusals::key_with_body(caller, &terms, &request);
        let Some(key) = key else { return self.write_in_turn(caller, request, terms).await };
        if let Some(refusal) = self.earlier_refusal(&key) {
            return Err(refusal);
        }
        let has_conditions = !request.conditions.is_empty();
        // The log remembers those that it has judged itself: a failed condition, and a conflict.
        match self.write_in_turn(caller, request, terms).await {
            Err(refusal @ Refusal::Invalid(_)) => Err(self.save_refusal(&key, refusal).await),
            Err(refusal @ Refusal::Changed(_)) if !has_conditions => {
                Err(self.save_refusal(&key, refusal).await)
            }
            answer => answer,
        }
    }

    async fn write_in_turn(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        if terms.place.is_none() {
            return self.write_now(caller, request, terms).await;
        }
        match self.in_turn(&terms, self.write_now(caller, request.clone(), terms.clone())).await {
            Err(Refusal::Passed) => self.carry_out_late_stops(caller, request, terms).await,
            answer => answer,
        }
    }

    /// Begins some work once the earlier writes of its stream have had their turns, if it is in one.
    pub(super) async fn in_turn<T>(&self, terms: &Terms, work: impl Future<Output = T>) -> T {
        let Some(place) = terms.place else { return work.await };
        let streams = &self.0.streams;
        let left = terms.deadline.map_or(Duration::MAX, clock::left_until);
        _ = tokio::time::timeout(LONGEST_GAP.min(left / 3), streams.await_turn(place)).await;
        let answer = work.await;
        streams.end_turn(place);
        answer
    }

    /// A stop is never refused for coming after its turn. At worst it stops what its client has since started.
    async fn carry_out_late_stops(
        &self,
        caller: &Caller,
        request: WriteRequest,
        terms: Terms,
    ) -> Result<WriteAnswer, Refusal> {
        let service = self.latest();
        let (batch, _) = service.batch_of(&request)?;
        let stops = service.lock().replica.halts_among(&batch);
        if stops.is_empty() || !request.conditions.is_empty() {
            return Err(Refusal::Passed);
        }
        let terms = Terms { place: None, sent: None, ..terms };
        if stops.len() == batch.len() {
            return service.write_now(caller, request, terms).await;
        }
        let catalog = &service.line().catalog;
        let points = stops.into_iter().map(|(point, value)| (catalog.name(point), value));
        let only_stops = WriteRequest {
            points: points.collect(),
            conditions: Default::default(),
            meanings: Default::default(),
        };
        // No client's key has a space.
        let key = terms.key.as_ref().map(|key| format!("{key} stops"));
        service.write_now(caller, only_stops, Terms { key, ..terms }).await?;
        Err(Refusal::Unavailable(
            "a later write of this client has gone ahead, so only the stops of this one were saved"
                .into(),
        ))
    }
}
