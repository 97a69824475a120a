//! Lets a few writes be under way at once, queues a few more, and refuses the rest at once.
//!
//! A line saves most when it has a few dozen batches in hand. With hundreds, its copies repeat
//! themselves to each other, and the thread that should refuse the excess is busy with them. So the
//! excess waits here, unparsed.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;

/// Work is counted in bytes of a request's body. Each request costs this much besides.
const OVERHEAD: usize = 2 << 10;

/// What may be under way: over a hundred single writes, or some forty batches of a hundred points.
const UNDER_WAY: usize = 256 << 10;

/// No body counts for more, so that a recipe leaves room for a stop.
const HEAVIEST: usize = UNDER_WAY / 8;

/// What may be under way or waiting.
const ROOM: usize = 4 * UNDER_WAY;

/// A write that takes longer is waiting for a disk or a network, and no longer holds up the queue.
/// No harm is done if a step of the clock cuts it short, so Tokio's timer will do.
const PATIENCE: Duration = Duration::from_millis(100);

pub struct Turnstile {
    room: Semaphore,
    under_way: Semaphore,
}

impl Turnstile {
    pub fn new() -> Self {
        Self { room: Semaphore::new(ROOM), under_way: Semaphore::new(UNDER_WAY) }
    }

    /// Does `work`, for a body of this length, in the order of arrival. Gives `None` if the queue is full.
    pub async fn pass<T>(&self, length: usize, work: impl Future<Output = T>) -> Option<T> {
        let (weight, mut work) = ((OVERHEAD + length).min(HEAVIEST) as u32, pin!(work));
        let place =
            (self.room.try_acquire_many(weight).ok()?, self.under_way.acquire_many(weight).await);
        if let Ok(done) = tokio::time::timeout(PATIENCE, &mut work).await {
            return Some(done);
        }
        drop(place);
        Some(work.await)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// When each of forty recipes that come together and take so long each begins, in milliseconds.
    async fn beginnings(takes: Duration) -> Vec<Option<u128>> {
        let (turnstile, came) = (Turnstile::new(), Instant::now());
        let work = async || {
            let began = came.elapsed().as_millis();
            sleep(takes).await;
            began
        };
        join_all((0..40).map(|_| turnstile.pass(ROOM, work()))).await
    }

    fn eight_each(beginnings: [Option<u128>; 5]) -> Vec<Option<u128>> {
        beginnings.iter().flat_map(|&at| [at; 8]).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn writes_begin_in_order_as_others_end_and_the_excess_is_refused() {
        let expected = eight_each([Some(0), Some(10), Some(20), Some(30), None]);
        assert_eq!(beginnings(Duration::from_millis(10)).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_hang_do_not_hold_up_those_behind_them() {
        let expected = eight_each([Some(0), Some(100), Some(200), Some(300), None]);
        assert_eq!(beginnings(Duration::from_secs(60)).await, expected);
    }
}
