//! One user's share of the adapter's memory and of its one thread. All strangers have one between them.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::lock;
use opcua::types::StatusCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep_until;

use crate::transport::messages::MOST_NODES;
use crate::transport::{Result, require};

/// What a token's requests may weigh until they are answered: two of the largest reads.
const OF_A_USER: usize = 2 * MOST_NODES;
const OF_STRANGERS: usize = MOST_NODES / 4;
/// What the smallest request holds on to.
const LEAST_WEIGHT: usize = 100;
/// What the library takes to read a point, and to encode the answer.
const TIME_OF_A_WEIGHT: Duration = Duration::from_micros(2);
/// Whoever keeps the thread busy waits as long again, so half of it is left for the others.
const TIME_OWED: u32 = 2;
/// What one who has been quiet may take without waiting.
const BURST: Duration = Duration::from_millis(100);

pub struct Share {
    size: usize,
    in_hand: Arc<Semaphore>,
    /// The user's connections queue here, so that having many brings it nothing.
    queue: Semaphore,
    busy_until: Mutex<Instant>,
}

impl Share {
    pub fn of_a_user() -> Self {
        Self::new(OF_A_USER)
    }

    pub fn of_strangers() -> Self {
        Self::new(OF_STRANGERS)
    }

    fn new(size: usize) -> Self {
        let (in_hand, queue) = (Arc::new(Semaphore::new(size)), Semaphore::new(1));
        Self { size, in_hand, queue, busy_until: Mutex::new(Instant::now()) }
    }

    /// Returns once the time that the user has taken is paid for.
    pub async fn wait_for_turn(&self) {
        let _first = self.queue.acquire().await;
        let until = *lock(&self.busy_until);
        if until > Instant::now() {
            sleep_until(until.into()).await;
        }
    }

    /// Does work for the user, at its expense.
    pub fn spend<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        self.charge(began.elapsed());
        result
    }

    /// Makes room for a request, which weighs as much as reading so many points.
    pub fn admit(&self, weight: usize) -> Result<OwnedSemaphorePermit> {
        require(weight <= self.size, StatusCode::BadTooManyOperations)?;
        let room = self.in_hand.clone().try_acquire_many_owned(weight.max(LEAST_WEIGHT) as u32);
        room.inspect(|_| self.charge(TIME_OF_A_WEIGHT * weight as u32))
            .or(Err(StatusCode::BadServerTooBusy))
    }

    fn charge(&self, time: Duration) {
        let (mut until, now) = (lock(&self.busy_until), Instant::now());
        *until = now.checked_sub(BURST).unwrap_or(now).max(*until) + time * TIME_OWED;
    }
}
