//! Each token's share of a history's time and memory, so that one which asks for much is refused before any other.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use baton_adapter::lock;
use baton_api::Problem;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The bytes of answers that wait for slow clients.
static UNSENT: Semaphore = Semaphore::const_new(250 << 20);
/// A token that has so many of them gets no more.
const UNSENT_EACH: usize = 32 << 20;
/// A token has so many requests in the queue that all share.
const TURNS_EACH: usize = 2;

#[derive(Default)]
pub struct Shares(Mutex<BTreeMap<String, Arc<Share>>>);

pub struct Share {
    turns: Semaphore,
    unsent: Mutex<usize>,
}

/// What one answer takes until it has left.
pub struct Room(Arc<Share>, SemaphorePermit<'static>);

impl Shares {
    pub fn of(&self, token: &str) -> Arc<Share> {
        let mut shares = lock(&self.0);
        shares.retain(|_, share| Arc::strong_count(share) > 1);
        let unused = || Arc::new(Share { turns: Semaphore::new(TURNS_EACH), unsent: 0.into() });
        shares.entry(token.into()).or_insert_with(unused).clone()
    }
}

impl Share {
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("it is never closed")
    }

    pub fn room_for(self: &Arc<Self>, bytes: usize) -> Result<Room, Problem> {
        let mut unsent = lock(&self.unsent);
        if bytes > 0 && *unsent >= UNSENT_EACH {
            let words = "this token has large answers that it has yet to read; read those first";
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, words));
        }
        let permit = UNSENT.try_acquire_many(bytes as u32).map_err(|_| {
            let words =
                "too many large answers wait to be read here; ask again, or at another copy";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, words)
        })?;
        *unsent += bytes;
        Ok(Room(self.clone(), permit))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        *lock(&self.0.unsent) -= self.1.num_permits();
    }
}
