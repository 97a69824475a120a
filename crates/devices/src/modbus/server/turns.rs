//! Whose turn it is on a wire that several units share.
//!
//! A unit that is written, and answers, is *urgent*, since its watchdog and its commands cannot wait. The others go one at a time,
//! and after each of them, or any miss, the urgent ones have the wire for as long again if they want it.
//!
//! An urgent unit may make a few requests in a row. So a heartbeat that came due while it waited does not wait again,
//! and a slow neighbour goes ahead of its round, and not of each request in that.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use baton_model::Deadline;
use baton_model::modbus::{Device, REQUESTS_IN_A_ROW};
use baton_os::clock::{moment, since};
use tokio::sync::{Mutex, MutexGuard, Notify};

/// A row may go on for this share of its unit's timeout, however many requests that makes.
const SHORT_ROW: f32 = 0.25;

pub struct Turns<T> {
    turn: Mutex<Turn<T>>,
    /// It is passed in the order of arrival. Whoever has it looks at the turn only once its last user has had to wait.
    queue: Mutex<()>,
    released: Notify,
    side_door: Mutex<()>,
    /// Each urgent unit that waits holds a clone.
    urgent: Arc<()>,
}

pub struct Turn<T> {
    pub wire: T,
    owed_to_the_urgent: Duration,
    row: Option<Row>,
}

struct Row {
    unit_id: u8,
    began: Deadline,
    requests: u32,
}

pub struct Taken<'a, T> {
    turn: MutexGuard<'a, Turn<T>>,
    released: &'a Notify,
}

impl<T> Turns<T> {
    pub fn new(wire: T) -> Self {
        Self {
            turn: Mutex::new(Turn { wire, owed_to_the_urgent: Duration::ZERO, row: None }),
            queue: Mutex::default(),
            released: Notify::new(),
            side_door: Mutex::default(),
            urgent: Arc::default(),
        }
    }

    pub async fn take(&self, unit: &Device, is_urgent: bool) -> Taken<'_, T> {
        if is_urgent {
            if let Some(mut turn) = self.try_to_take()
                && turn.row.as_mut().is_some_and(|row| row.extend(unit))
            {
                return turn;
            }
            let _waiting = self.urgent.clone();
            let mut turn = self.wait().await;
            turn.row = Some(Row { unit_id: unit.unit_id, began: moment(), requests: 1 });
            return turn;
        }
        let _next = self.side_door.lock().await;
        loop {
            let mut turn = self.wait().await;
            if turn.owed_to_the_urgent.is_zero() || Arc::strong_count(&self.urgent) == 1 {
                (turn.owed_to_the_urgent, turn.row) = (Duration::ZERO, None);
                return turn;
            }
        }
    }

    async fn wait(&self) -> Taken<'_, T> {
        let _next = self.queue.lock().await;
        loop {
            match self.try_to_take() {
                Some(turn) => return turn,
                None => self.released.notified().await,
            }
        }
    }

    fn try_to_take(&self) -> Option<Taken<'_, T>> {
        Some(Taken { turn: self.turn.try_lock().ok()?, released: &self.released })
    }
}

impl Row {
    fn extend(&mut self, unit: &Device) -> bool {
        let is_short = since(self.began) < unit.timeout.mul_f32(SHORT_ROW);
        let may = self.unit_id == unit.unit_id && (self.requests < REQUESTS_IN_A_ROW || is_short);
        self.requests += u32::from(may);
        may
    }
}

impl<T> Turn<T> {
    pub fn note(&mut self, took: Duration, has_served_the_urgent: bool) {
        let owed = self.owed_to_the_urgent;
        self.owed_to_the_urgent =
            if has_served_the_urgent { owed.saturating_sub(took) } else { owed.max(took) };
    }
}

impl<T> Deref for Taken<'_, T> {
    type Target = Turn<T>;

    fn deref(&self) -> &Turn<T> {
        &self.turn
    }
}

impl<T> DerefMut for Taken<'_, T> {
    fn deref_mut(&mut self) -> &mut Turn<T> {
        &mut self.turn
    }
}

impl<T> Drop for Taken<'_, T> {
    fn drop(&mut self) {
        self.released.notify_one();
    }
}
