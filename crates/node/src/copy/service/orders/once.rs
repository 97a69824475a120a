//! The one path of a handover and a switch: role, key, deadline, the order itself, and one record.
//!
//! Neither has an entry in the log, since each must work while nothing can be saved.

use std::sync::{Arc, Weak};

use baton_api::State;
use baton_points::Key;

use super::POLL;
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::service::{Refusal, Service, Terms};

/// What an engineer asks for, with the name of the node that is to take over.
pub(super) enum Move {
    Handover(String),
    Switch(String),
}

/// Says whether an order may still be passed on.
pub(super) struct Window {
    pub terms: Terms,
    client: Weak<()>,
}

impl Window {
    pub fn is_open(&self) -> bool {
        self.client.strong_count() > 0 && self.terms.check_deadline().is_ok()
    }
}

impl Service {
    /// Returns once the order has been taken and recorded, or is known for a repeat.
    pub(super) async fn order_once(
        &self,
        caller: &Caller,
        order: Move,
        terms: Terms,
    ) -> Result<(), Refusal> {
        self.require(caller, Role::Engineer)?;
        let key = match &order {
            Move::Handover(to) => self.key_for(caller, &terms, ("handover", to)),
            Move::Switch(to) => self.key_for(caller, &terms, ("switch", to)),
        };
        if self.is_repeat_anywhere(key.as_ref()).await? {
            return Ok(());
        }
        terms.check_deadline()?;
        let client = Arc::new(());
        let window = Window { terms, client: Arc::downgrade(&client) };
        let (service, caller) = (self.latest(), caller.clone());
        outliving_its_client(async move {
            let work = async {
                match &order {
                    Move::Handover(to) => service.move_line(to, &window).await,
                    Move::Switch(to) => service.ask_for_switch(to, &window).await,
                }
            };
            let change = match &order {
                Move::Handover(to) => Change::Handover { to },
                Move::Switch(to) => Change::Switch { to },
            };
            service
                .once_on_behalf_of((&caller, key), Role::Engineer, change, work, |_| Outcome::Done)
                .await
        })
        .await
    }

    /// Asks a majority first. So even an order without a key does not leave a copy that has only just been cut off.
    async fn is_repeat_anywhere(&self, key: Option<&Key>) -> Result<bool, Refusal> {
        let asked = self.change(|thread, now| {
            thread.replica.survey(now);
            now.local
        });
        loop {
            let (has_keys, is_hopeless) = self.look(|thread, now| {
                (
                    thread.state(now) == State::Survivor || thread.replica.has_keys_since(asked),
                    !thread.replica.is_in_touch(now)
                        || now.local - asked > thread.line.timing.lease,
                )
            });
            if self.is_repeat(key)? {
                return Ok(true);
            } else if has_keys || is_hopeless && key.is_none() {
                return Ok(false);
            } else if is_hopeless {
                let words = "this copy is out of step with a majority, so it cannot tell whether that key is new";
                return Err(Refusal::Unavailable(format!("{words}; nothing has changed")));
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

/// A request is dropped when its client hangs up, but what it has set going must still be recorded.
pub(super) async fn outliving_its_client<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    tokio::spawn(work).await.unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic()))
}
