//! One user's share of the adapter's memory and of its one thread. All strangers have one between them.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::lock;
use opcua::types::StatusCode;
use rustix::time::{ClockId, clock_gettime};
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
/// A token waits out this many times what it takes of the thread, so a few cannot fill it between them.
pub const OWED_BY_A_USER: u32 = 4;
/// Every client is a stranger at first, so they get half.
const OWED_BY_STRANGERS: u32 = 2;
/// What one who has been quiet may owe without waiting: enough for a read of a whole line.
const BURST: Duration = Duration::from_millis(600);

pub struct Share {
    size: usize,
    owed: u32,
    in_hand: Arc<Semaphore>,
    /// The user's connections queue here, so that having many brings it nothing.
    queue: Semaphore,
    busy_until: Mutex<Instant>,
}

impl Share {
    pub fn of_a_user() -> Self {
        Self::new(OF_A_USER, OWED_BY_A_USER)
    }

    pub fn of_strangers() -> Self {
        Self::new(OF_STRANGERS, OWED_BY_STRANGERS)
    }

    fn new(size: usize, owed: u32) -> Self {
        let (in_hand, queue) = (Arc::new(Semaphore::new(size)), Semaphore::new(1));
        Self { size, owed, in_hand, queue, busy_until: Mutex::new(Instant::now()) }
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
        let (result, took) = timed(work);
        self.charge(took);
        result
    }

    /// Makes room for a request that is to be worked on, and weighs as much as reading so many points.
    pub fn admit(&self, weight: usize) -> Result<OwnedSemaphorePermit> {
        let room = self.take_room(weight.max(LEAST_WEIGHT))?;
        self.charge(TIME_OF_A_WEIGHT * weight as u32);
        Ok(room)
    }

    /// Makes room for a request that its connection serves before the next. A small one needs none,
    /// so a user can always sign in, publish and leave.
    pub fn hold(&self, weight: usize) -> Result<Option<OwnedSemaphorePermit>> {
        (weight > LEAST_WEIGHT).then(|| self.take_room(weight)).transpose()
    }

    fn take_room(&self, weight: usize) -> Result<OwnedSemaphorePermit> {
        require(weight <= self.size, StatusCode::BadTooManyOperations)?;
        let room = self.in_hand.clone().try_acquire_many_owned(weight as u32);
        room.or(Err(StatusCode::BadServerTooBusy))
    }

    fn charge(&self, time: Duration) {
        let (mut until, now) = (lock(&self.busy_until), Instant::now());
        *until = now.checked_sub(BURST).unwrap_or(now).max(*until) + time * self.owed;
    }
}

/// By the processor's time and not the wall's, or a user would pay while the host ran something else.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, result) = (time(), work());
    (result, time() - began)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::weights::of_size;

    #[test]
    fn a_user_can_have_only_one_request_of_half_a_million_empty_values_and_still_small_ones() {
        let (share, large) = (Share::of_a_user(), of_size(500_000, 500_000));
        let _first = share.hold(large).unwrap();
        assert_eq!(share.hold(large).err(), Some(StatusCode::BadServerTooBusy));
        let _rest = Vec::from_iter(std::iter::from_fn(|| share.admit(1).ok()));
        assert!(share.hold(of_size(200, 20)).is_ok());
    }
}
