//! The one path of a handover and a switch: role, key, deadline, one record, and the order itself.
//!
//! Neither has an entry in the log, since each must work while nothing can be saved. The record holds the key. A
//! majority has it before the order is passed on, so a repeat changes nothing, even if this copy dies or the order is refused.

use std::sync::{Arc, Weak};
use std::time::Instant;

use baton_api::{Problem, Record, RecordKind, State};
use baton_lease::HandoverError;
use baton_os::random;
use baton_points::{Error, Key};

use super::{POLL, new_timer};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::point_thread::PointThread;
use crate::copy::records::{Keyed, Remark, number_of};
use crate::copy::service::{Refusal, Service, Terms};

/// What an engineer asks for, with the name of the node that is to take over.
pub(super) enum Move {
    Handover(String),
    Switch(String),
}

impl Move {
    fn remark(&self) -> Remark {
        match self {
            Self::Handover(to) => {
                Remark::new(RecordKind::Order, to, "was ordered to take the line")
            }
            Self::Switch(to) => {
                Remark::new(RecordKind::Order, to, "was ordered to be its pair's writer")
            }
        }
    }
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
        self.learn_keys(key.as_ref()).await?;
        // The log has the keys of other kinds of change, and refuses one of those.
        self.is_repeat(key.as_ref())?;
        let (number, remark) = (number_of(key.as_ref(), &()), order.remark().by(caller));
        let first = self.lock().recorded_under(Keyed::Order, number);
        if let Some(first) = first {
            return self.answer_again(&order, &first).await;
        }
        terms.check_deadline()?;
        if matches!(order, Move::Handover(_)) && self.is_starting() {
            return Err(Refusal::Unavailable(format!("{}; ask another", HandoverError::Starting)));
        }
        self.record_once(Keyed::Order, number, remark.clone());
        let client = Arc::new(());
        let window = Window { terms, client: Arc::downgrade(&client) };
        let (service, caller) = (self.latest(), caller.clone());
        outliving_its_client(async move {
            let work = async {
                if key.is_some() && !service.compare_key(number).await {
                    let words = "no majority has heard of this order, so it was not passed on";
                    return Err(Refusal::Unavailable(words.into()));
                }
                match &order {
                    Move::Handover(to) => service.move_line(to, &window).await,
                    Move::Switch(to) => service.ask_for_switch(to, &window).await,
                }
            };
            let change = match &order {
                Move::Handover(to) => Change::Handover { to },
                Move::Switch(to) => Change::Switch { to },
            };
            let result = service
                .on_behalf_of(&caller, Role::Engineer, change, work, |_| Outcome::Done)
                .await;
            if let Err(refusal) = &result {
                let text = format!("the order failed: {}", Problem::from(refusal.clone()).detail);
                service.record_once(Keyed::Refusal, number, Remark { text, ..remark });
            }
            result
        })
        .await
    }

    /// Its elector would refuse the order, and another copy must then be able to take the same key.
    fn is_starting(&self) -> bool {
        self.look(|thread, now| thread.state(now) == State::CatchingUp)
    }

    /// The first try may still be under way, or its copy may have died before it passed the order on.
    async fn answer_again(&self, order: &Move, first: &Record) -> Result<(), Refusal> {
        let Remark { subject, text, .. } = order.remark();
        if (&subject, &text) != (&first.subject, &first.text) {
            return Err(self.refusal(Error::KeyReused));
        }
        let outcome = |thread: &PointThread, now| {
            if let Some(failure) = thread.recorded_under(Keyed::Refusal, first.number) {
                return Some(Err(failure.text));
            }
            let is_taken = match order {
                Move::Handover(to) => thread.status(now).holder.as_ref() == Some(to),
                Move::Switch(to) => self.has_switch_to(thread, to, now),
            };
            (is_taken || thread.records.archivist.recent().has_order_after(first)).then_some(Ok(()))
        };
        self.until(&mut new_timer()?, |thread, now| outcome(thread, now).is_some()).await;
        let outcome = self.look(outcome).unwrap_or(Err(format!("{subject} is not in charge now")));
        outcome.map_err(|why| {
            Refusal::Conflict(format!(
                "this repeats an order, and has changed nothing; {why}; to try again, use a new key"
            ))
        })
    }

    /// Asks a majority first. So even an order without a key does not leave a copy that has only just been cut off.
    async fn learn_keys(&self, key: Option<&Key>) -> Result<(), Refusal> {
        let asked = self.change(|thread, now| {
            thread.replica.survey(now);
            now.local
        });
        loop {
            let (is_in_step, is_hopeless) = self.look(|thread, now| {
                (
                    thread.state(now) == State::Survivor || thread.replica.has_keys_since(asked),
                    !thread.replica.is_in_touch(now)
                        || now.local - asked > thread.line.timing.lease,
                )
            });
            if !is_in_step && !is_hopeless {
                tokio::time::sleep(POLL).await;
                continue;
            }
            if key.is_none() {
                return Ok(());
            }
            let number = number_of(key, &());
            let is_sure = is_in_step && self.compare_key(number).await;
            if is_sure || self.lock().recorded_under(Keyed::Order, number).is_some() {
                return Ok(());
            }
            let words = "this copy is out of step with a majority, so it cannot tell whether that key is new";
            return Err(Refusal::Untried(format!("{words}; nothing has changed"), None));
        }
    }

    /// Says whether a majority now has on record what we have under this key, and we what it has. A survivor needs none.
    async fn compare_key(&self, number: u64) -> bool {
        let (line, question, began) = (self.line(), random::number(), Instant::now());
        let mut ask_at = began;
        while began.elapsed() < line.timing.lease {
            if self.look(|thread, now| {
                thread.state(now) == State::Survivor || thread.has_majoritys_answer(question)
            }) {
                return true;
            }
            if ask_at <= Instant::now() {
                self.change(|thread, now| thread.ask_about_key(now.local, question, number));
                ask_at = Instant::now() + line.timing.retry;
            }
            tokio::time::sleep(POLL).await;
        }
        false
    }
}

/// A request is dropped when its client hangs up, but what it has set going must still be recorded.
pub(super) async fn outliving_its_client<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    tokio::spawn(work).await.unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic()))
}
