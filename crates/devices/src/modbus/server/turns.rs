//! Whose turn it is on a wire that several units share.
//!
//! A unit that is written, and answers, is *urgent*, since its watchdog and its commands cannot wait. The others go one at a time,
//! and after each of them, or any miss, the urgent ones have the wire for as long again if they want it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard};

pub struct Turns<T> {
    /// It is given in the order in which it was asked for.
    turn: Mutex<Turn<T>>,
    side_door: Mutex<()>,
    /// Each urgent unit that waits holds a clone.
    urgent: Arc<()>,
}

pub struct Turn<T> {
    pub wire: T,
    owed_to_the_urgent: Duration,
}

impl<T> Turns<T> {
    pub fn new(wire: T) -> Self {
        let turn = Mutex::new(Turn { wire, owed_to_the_urgent: Duration::ZERO });
        Self { turn, side_door: Mutex::default(), urgent: Arc::default() }
    }

    pub async fn take(&self, is_urgent: bool) -> MutexGuard<'_, Turn<T>> {
        if is_urgent {
            let _waiting = self.urgent.clone();
            return self.turn.lock().await;
        }
        let _next = self.side_door.lock().await;
        loop {
            let mut turn = self.turn.lock().await;
            if turn.owed_to_the_urgent.is_zero() || Arc::strong_count(&self.urgent) == 1 {
                turn.owed_to_the_urgent = Duration::ZERO;
                return turn;
            }
        }
    }
}

impl<T> Turn<T> {
    pub fn note(&mut self, took: Duration, has_served_the_urgent: bool) {
        let owed = self.owed_to_the_urgent;
        self.owed_to_the_urgent =
            if has_served_the_urgent { owed.saturating_sub(took) } else { owed.max(took) };
    }
}
