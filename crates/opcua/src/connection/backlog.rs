//! The requests of one connection that wait for their user's turn. The connection reads on meanwhile, so a stop passes them.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::requests::Request;
use crate::TICK;
use crate::shares::Share;

/// So many requests of up to so many bytes may wait, whatever room their user's other connections hold.
const SPARE: (usize, usize) = (32, 1 << 10);

/// The oldest first.
#[derive(Default)]
pub struct Backlog {
    waiting: VecDeque<(Request, Option<OwnedSemaphorePermit>)>,
    /// A task stands in the user's queue for us, since a connection that is busy sending must not hold that up.
    turn: Option<(oneshot::Receiver<()>, JoinSet<()>)>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Gives the request back if there is no room for it.
    pub fn push(&mut self, share: &Share, request: Request) -> Option<Request> {
        let room = share.keep_waiting(request.body.len());
        if room.is_none() && (self.waiting.len() >= SPARE.0 || request.body.len() > SPARE.1) {
            return Some(request);
        }
        self.waiting.push_back((request, room));
        None
    }

    /// The oldest request, in its turn. Nothing is lost if this is given up.
    pub async fn next(&mut self, share: Arc<Share>) -> Request {
        if self.is_empty() {
            return pending().await;
        }
        let (has_come, _) = self.turn.get_or_insert_with(|| {
            let ((tell, has_come), mut task) = (oneshot::channel(), JoinSet::new());
            task.spawn(async move {
                // The next in the queue must see what this request costs.
                let _turn = share.take_turn().await;
                _ = tell.send(());
                sleep(TICK).await;
            });
            (has_come, task)
        });
        _ = has_come.await;
        self.turn = None;
        self.waiting.pop_front().expect("it was not empty").0
    }
}
