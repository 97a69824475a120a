//! Watches a copy whenever it is not known to be Serving, and reads it whole as soon as it is back.
//!
//! A Serving copy is left alone, so that the watch adds nothing to what a healthy plant costs.

use std::sync::Mutex;
use std::time::Duration;

use baton_admin::client::{CopyClient, State};
use baton_audit::{Call, Name, Record, Time};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::clients::{Clients, audited};
use crate::clock;

/// Also the precision of "back to Serving".
const POLL: Duration = Duration::from_millis(25);
/// Short, since a call that was sent into a cut would hide the copy's return.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A write without a majority ends within 2 s, so a copy that takes longer is stalled or gone.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(2500);

pub(super) struct Lookout {
    pub name: Name,
    pub client: CopyClient,
    doubted: Notify,
    /// When the copy was last asked, and what it said.
    sighting: Mutex<(Time, Option<State>)>,
}

impl Lookout {
    pub fn new(client: CopyClient) -> Self {
        Self {
            name: client.id().into(),
            client: client.with_timeout(REQUEST_TIMEOUT),
            doubted: Notify::new(),
            sighting: Mutex::default(),
        }
    }

    /// Has the copy's status looked at again.
    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    pub fn sighting(&self) -> (Time, Option<State>) {
        *self.sighting.lock().expect("nothing panics while it holds a sighting")
    }

    /// Goes on for as long as the line has this copy.
    pub async fn watch(&self, clients: &Clients) {
        let client = self.client.clone().with_timeout(STATUS_TIMEOUT);
        let (mut recorded, mut last_answer) = (None, None);
        while clients.copies().iter().any(|copy| std::ptr::eq(&**copy, self)) {
            let begun = clock::now();
            let state = client.status().await.ok().map(|status| status.state);
            let call = Call { copy: self.name.clone(), begun, ended: clock::now() };
            *self.sighting.lock().expect("nothing panics while it holds a sighting") =
                (begun, state);
            let is_news = std::mem::replace(&mut recorded, state) != state;
            if let Some(state) = state.filter(|_| is_news) {
                clients.history.record(Record::Status(call, audited(state)));
                // A copy that was merely slow to answer is not helped by a large read.
                if last_answer.replace(state) != Some(state) && state != State::CatchingUp {
                    clients.sweep(self, false).await;
                }
            }
            sleep(POLL).await;
            if state == Some(State::Serving) {
                self.doubted.notified().await;
            }
        }
    }
}
