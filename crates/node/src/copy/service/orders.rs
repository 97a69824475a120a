//! An operator's orders, which change who drives.

mod drain;
mod once;
mod switch;

use std::time::Duration;

use baton_api::{Link, RecordKind, State, Status, TokenDelivery, TokenRequest};
use baton_lease::{Elector, HandoverError, TokenError};
use baton_line::Driver;
use baton_model::{CopyId, Epoch, NodeId, Now};
use baton_os::clock;
use baton_os::threads::Timer;
use tokio::sync::oneshot;

use self::once::{Move, Window, outliving_its_client};
use super::keys::key_of;
use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::drive_thread::{Order, ToDrive};
use crate::copy::point_thread::PointThread;
use crate::copy::records::{Keyed, Remark, number_of};

/// Orders are rare and short, so their effect is polled for, and the drive thread wakes nobody.
const POLL: Duration = Duration::from_millis(10);

impl Service {
    /// Moves the line to the copy of that name, and waits until the gateways obey it.
    pub async fn hand_over(
        &self,
        caller: &Caller,
        name: &str,
        terms: Terms,
    ) -> Result<Status, Refusal> {
        self.copy_named(name)?;
        self.order_once(caller, Move::Handover(name.into()), terms).await?;
        Ok(self.status())
    }

    fn copy_named(&self, name: &str) -> Result<CopyId, Refusal> {
        let line = self.line();
        let Some(NodeId::Copy(to)) = line.node_named(name) else {
            let copies: Vec<_> = line.each_copy().map(|copy| &*copy.name).collect();
            let words = format!("there is no copy {name:.80}; choose from {}", copies.join(", "));
            return Err(Refusal::Invalid(words));
        };
        Ok(to)
    }

    async fn move_line(&self, name: &str, window: &Window) -> Result<(), Refusal> {
        let (to, terms) = (self.copy_named(name)?, window.terms.clone());
        let timer = &mut new_timer()?;
        let ordered = self
            .order(timer, move |elector, now| {
                let deadline = terms.deadline.map(|it| now.local + clock::left_until(it));
                terms.check_deadline().map(|()| elector.hand_over_by(now, Some(to), deadline))
            })
            .await??;
        ordered.map_err(|why| match why {
            HandoverError::Starting => Refusal::Unavailable(format!("{why}; ask another")),
            _ => Refusal::Conflict(format!("{why}; the status says what the line waits for")),
        })?;
        let holds = |status: &Status| status.holder.as_deref() == Some(name);
        let drives = |status: &Status| holds(status) && all_heard_are_driven(status);
        self.until(timer, |thread, now| drives(&thread.status(now))).await;
        holds(&self.status()).then_some(()).ok_or_else(|| {
            Refusal::Conflict(format!("{name} did not take the line; see `baton status` for why"))
        })
    }

    /// What the arbiter must see before it makes this copy the survivor.
    pub async fn token_request(&self, caller: &Caller) -> Result<TokenRequest, Refusal> {
        self.require(caller, Role::Engineer)?;
        if self.status().runs_other_logic() {
            let words =
                "it runs another configuration than the gateways, so no token can make it drive";
            return Err(Refusal::Conflict(format!("{words}; give it their line.toml first")));
        }
        let timer = &mut new_timer()?;
        let petition = self.order(timer, move |elector, now| elector.petition(now)).await?;
        let applied = self.look(|thread, _| {
            if thread.line.membership.has_changed() { thread.applied.clone() } else { None }
        });
        Ok(TokenRequest { petition, applied: applied.map(|it| (&*it).into()) })
    }

    /// Takes a token to the gateways, and waits until this copy drives under it.
    pub async fn deliver_token(
        &self,
        caller: &Caller,
        delivery: TokenDelivery,
    ) -> Result<Status, Refusal> {
        let epoch = delivery.token.terms.epoch.0;
        // No client's key has a space.
        let key = key_of(caller, &format!("token {epoch}"), &());
        let (service, caller) = (self.clone(), caller.clone());
        outliving_its_client(async move {
            let (change, work) = (Change::ArbiterToken { epoch }, service.survive(delivery));
            let status = service
                .on_behalf_of(&caller, Role::Engineer, change, work, |_| Outcome::Done)
                .await?;
            let text = format!("gave a token for epoch {epoch}");
            let remark = Remark::new(RecordKind::Order, "arbiter", text).by(&caller);
            service.record_once(Keyed::Order, number_of(Some(&key), &()), remark);
            Ok(status)
        })
        .await
    }

    async fn survive(&self, delivery: TokenDelivery) -> Result<Status, Refusal> {
        let refusal = |why: TokenError| Refusal::Conflict(why.to_string());
        let epoch = delivery.token.terms.epoch;
        let timer = &mut new_timer()?;
        let taken =
            self.order(timer, |elector, now| elector.handle_token(now, delivery.token)).await?;
        if taken == Err(TokenError::Outranked)
            && self.look(|thread, _| thread.view.lease.token_used == Some(epoch))
        {
            return Err(Refusal::Conflict(baton_api::TOKEN_IS_SPENT.into()));
        }
        taken.map_err(refusal)?;
        let refused = |thread: &PointThread| {
            let lease = &thread.view.lease;
            if lease.token_used != Some(epoch) { lease.token_refusal } else { None }
        };
        let worked = |thread: &PointThread, now| {
            let was_used = thread.view.lease.token_used == Some(epoch);
            Some(thread.status(now)).filter(|status| has_worked(epoch, was_used, status))
        };
        let drives =
            |thread: &_, now| worked(thread, now).is_some_and(|it| all_heard_are_driven(&it));
        self.until(timer, |thread, now| refused(thread).is_some() || drives(thread, now)).await;
        match self.look(|thread, now| (refused(thread), worked(thread, now))) {
            (_, Some(status)) => Ok(status),
            (Some(why), None) => Err(refusal(why)),
            (None, None) => Err(Refusal::Unavailable(
                "not every gateway has co-signed the token yet; it may still take effect".into(),
            )),
        }
    }

    /// Gives the line away if we have it, and waits until stopping would cost it nothing.
    pub async fn leave(&self) {
        tracing::info!("stopping");
        if let Ok(timer) = &mut new_timer()
            && self.order(timer, Elector::leave).await.is_ok()
        {
            self.until(timer, |thread, _| thread.view.may_stop).await;
        }
    }

    /// Gives the last records of changes a moment to reach the disk. No request may be under way.
    pub fn close(&self) {
        self.0.change_log.close();
        self.lock().records.archivist.close();
    }

    async fn order<T: Send + 'static>(
        &self,
        timer: &mut Timer,
        order: impl FnOnce(&mut Elector, Now) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.ask_driver(timer, |driver, now| order(driver.elector_mut(), now)).await
    }

    pub(super) async fn ask_driver<T: Send + 'static>(
        &self,
        timer: &mut Timer,
        order: impl FnOnce(&mut Driver, Now) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (waiter, answer) = oneshot::channel();
        let order: Order = Box::new(move |driver, now| {
            let result = order(driver, now);
            Box::new(move || drop(waiter.send(result)))
        });
        self.change(|thread, _| thread.to_drive.send(ToDrive::Order(order)));
        tokio::select! {
            biased;
            Ok(result) = answer => Ok(result),
            () = timer.sleep(self.line().timing.lease) => Err(Refusal::Unavailable(
                "this copy's drive thread is stalled, and may yet obey".into(),
            )),
        }
    }

    /// Waits for a condition, but no longer than the slowest change of holder takes.
    /// A pause of this copy counts as one cycle, since it has yet to hear what happened meanwhile.
    async fn until(&self, timer: &mut Timer, is_met: impl Fn(&PointThread, Now) -> bool) {
        let timing = self.line().timing;
        let mut waited = Duration::ZERO;
        while waited < timing.lease * 2 {
            let began = clock::moment();
            if self.look(&is_met) {
                return;
            }
            timer.sleep(POLL).await;
            waited += clock::since(began).min(timing.cycle);
        }
    }
}

pub(super) fn new_timer() -> Result<Timer, Refusal> {
    Timer::new().map_err(|error| Refusal::Busy(format!("{error}; nothing was done, try again")))
}

/// A token that reseeds can bring the majority back, and give way to it, between two looks.
fn has_worked(token: Epoch, was_used: bool, status: &Status) -> bool {
    let epoch = Epoch(status.epoch);
    let survives = status.state == State::Survivor && epoch == token;
    let has_made_way = epoch > token && !epoch.is_token() && was_used;
    survives || (has_made_way && status.holder.is_some())
}

fn all_heard_are_driven(status: &Status) -> bool {
    let mut heard = status.gateways.iter().filter(|gateway| gateway.link == Link::Up);
    heard.all(|gateway| status.driven.contains(&gateway.name))
}
