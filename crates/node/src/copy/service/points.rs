//! Reads and actions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{
    ActionAnswer, ActionRequest, ActionState, ReadRequest, Reading, Readings, Reason, RecordKind,
    State,
};
use baton_model::{ActionId, ActuatorId, Now, Outcome, PointId};
use baton_points::{self as points, Acted, Command, Error, Heard, MAX_ACTION_ID, Ticket};
use tokio::sync::oneshot;

use super::{Client, Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{self, Change};
use crate::copy::point_thread::{PointThread, Waiter, Waiters};
use crate::copy::records::{Remark, ledger_of};

/// After this long a reader is given the older value, which by then reads as stale.
const LONGEST_WAIT_FOR_DISK: Duration = Duration::from_secs(1);

impl Service {
    /// Reads points by name.
    pub async fn read(&self, request: ReadRequest) -> Result<Readings, Refusal> {
        self.check_room_to_read()?;
        let mut service = self.latest();
        let (mut names, mut ids) = service.find_each(request.points)?;
        while request.confirm && !service.confirm(&ids).await? {
            service = self.latest();
            (names, ids) = service.find_each(names)?;
        }
        service.await_outputs(&ids).await;
        self.await_last_look().await;
        // The log has values that came with a revision a moment before the copy runs that.
        self.await_revision(Instant::now() + LONGEST_WAIT_FOR_DISK).await;
        self.await_own_disk().await;
        if !service.is_latest() {
            service = self.latest();
            (names, ids) = service.find_each(names)?;
        }
        Ok(service.by_name(names, service.sample_without_turn(&ids)?))
    }

    /// What this copy would drive on as a survivor, whatever its state.
    pub fn last_known(&self, request: ReadRequest) -> Result<Readings, Refusal> {
        if request.confirm {
            return Err(Refusal::Invalid("last-known values cannot be confirmed".into()));
        }
        let (names, ids) = self.latest().find_each(request.points)?;
        Ok(self.latest().by_name(
            names,
            self.look(|thread, now| (thread.state(now), thread.replica.last_known(&ids))),
        ))
    }

    fn by_name(
        &self,
        names: Vec<String>,
        (state, readings): (State, Vec<points::Reading>),
    ) -> Readings {
        let points = names.into_iter().zip(readings.into_iter().map(Reading::from)).collect();
        Readings { state, points, revision: self.line().revision.number }
    }

    fn find_each(&self, mut names: Vec<String>) -> Result<(Vec<String>, Vec<PointId>), Refusal> {
        // A name can be repeated many more times than the line has points.
        names.sort_unstable();
        names.dedup();
        let ids = names.iter().map(|name| self.find_readable(name)).collect::<Result<_, _>>()?;
        Ok((names, ids))
    }

    /// The copy's state and the readings of these points, all at one moment.
    pub(super) fn sample_at_once(
        &self,
        points: &[PointId],
    ) -> Result<(State, Vec<points::Reading>), Refusal> {
        self.take_readers_turn();
        self.sample_without_turn(points)
    }

    fn sample_without_turn(
        &self,
        points: &[PointId],
    ) -> Result<(State, Vec<points::Reading>), Refusal> {
        self.peek(|thread, now| Ok((open_state(thread, now)?, thread.read(now, points)?)))
            .map_err(|error| self.refusal(error))
    }

    /// Keeps the gateways asked about the actuators among these.
    pub(super) fn want_outputs(&self, ids: &[PointId]) {
        if self.is_latest() {
            self.change(|thread, now| thread.outputs.want(self.line(), now.local, ids));
        }
    }

    /// The same, and waits a moment for any that nobody had asked about.
    pub(super) async fn await_outputs(&self, ids: &[PointId]) {
        if ids.iter().all(|&id| self.line().actuator_read_by(id).is_none()) {
            return;
        }
        self.want_outputs(ids);
        while self.look(|thread, now| thread.outputs.are_awaited(self.line(), now.local, ids)) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// A value is shown only once this copy's disk has it. A client that has just saved one expects to see it.
    pub async fn await_own_disk(&self) {
        let Some(save) = self.look(|thread, _| thread.replica.save_to_show()) else { return };
        let (reader, is_over) = oneshot::channel();
        self.change(|thread, _| thread.log.readers.push((save, reader)));
        _ = tokio::time::timeout(LONGEST_WAIT_FOR_DISK, is_over).await;
    }

    /// Has an action done once, and waits for its outcome.
    pub async fn act(
        &self,
        caller: &Caller,
        id: &str,
        request: &ActionRequest,
        terms: &Terms,
    ) -> Result<ActionAnswer, Refusal> {
        let (service, action) = (self.latest(), ActionId(id.into()));
        if let Some(orphan) = service.await_orphan(&action, request).await {
            self.require(caller, Role::Operator)?;
            return action_answer(orphan.map_err(|error| self.refusal(error))?);
        }
        let service = self.latest();
        let actuator = service.line().actuator_named(&request.actuator);
        let actuator = actuator.ok_or_else(|| unknown("actuator", &request.actuator))?;
        let change = Change::Action { id: &id[..id.floor_char_boundary(MAX_ACTION_ID)], request };
        let work = service.pursue(caller, action, actuator, request, terms);
        let outcome = |&ActionAnswer { state, .. }: &_| change_log::Outcome::Answered { state };
        self.on_behalf_of(caller, Role::Operator, change, work, outcome).await
    }

    /// A revision cuts an action whose actuator it takes away. The gateway's word of that may be on its way.
    async fn await_orphan(
        &self,
        id: &ActionId,
        request: &ActionRequest,
    ) -> Option<Result<Acted, Error>> {
        let began = Instant::now();
        loop {
            let answer =
                self.lock().replica.orphaned_action(id, &request.actuator, amount(request))?;
            let is_unknown = answer.is_ok_and(|it| it.outcome == Some(Outcome::Unknown));
            if !is_unknown || began.elapsed() >= points::LONGEST_WAIT {
                return Some(answer);
            }
            tokio::time::sleep(self.line().timing.cycle / 4).await;
        }
    }

    async fn pursue(
        &self,
        caller: &Caller,
        id: ActionId,
        actuator: ActuatorId,
        request: &ActionRequest,
        terms: &Terms,
    ) -> Result<ActionAnswer, Refusal> {
        terms.check_deadline()?;
        let (line, (value, duration)) = (self.line(), amount(request));
        let text = format!(
            "asked to go to {}% for {} ms, as {:.MAX_ACTION_ID$}",
            request.value, request.duration_ms, id.0
        );
        // Its actuator counts as a point of its own. No register has so high a number.
        let changes = [u32::MAX - u32::from(actuator.0)];
        let (remark, ledger) = (
            Remark::new(RecordKind::Action, &request.actuator, text).by(caller),
            ledger_of(caller, &changes),
        );
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            // Taken before the id is looked up. An old stamp would only make the action expire.
            let gateway = thread.writer(line.actuators[actuator.index()].gateway, now);
            let heard = gateway.filter(|gateway| gateway.age < line.timing.lease);
            let heard = heard.map(|gateway| Heard {
                stamp: gateway.report.quote.stamp,
                is_vouched_for: gateway.report.vouches_for_ids() || request.fresh,
            });
            let deadline = terms.deadline.map(|deadline| thread.clock.time_of(deadline));
            let command = Command { actuator, value, duration };
            let note = Some(remark.note(ledger).into());
            let ticket = thread.replica.handle_action(now, id, command, heard, deadline, note)?;
            Ok(enlist(ticket, &mut thread.actions))
        });
        let acted = wait_for(answer).await.map_err(|error| self.refusal(error))?;
        if !acted.is_repeat {
            caller.count_change(&changes);
        }
        action_answer(acted)
    }

    /// A point of the catalog. Those that can only be read have ids beyond its end.
    pub(super) fn find(&self, name: &str) -> Result<PointId, Refusal> {
        if let Some(point) = self.line().catalog.find(name) {
            return Ok(point);
        }
        Err(Refusal::Invalid(match self.line().actuator_read_by(self.find_readable(name)?) {
            Some(_) => format!(
                "{name} is an actuator, and can only be read; write to the block that moves it"
            ),
            None => format!("{name} is a count of alarms, and can only be read"),
        }))
    }

    pub(super) fn find_readable(&self, name: &str) -> Result<PointId, Refusal> {
        self.line().readable(name).ok_or_else(|| unknown("point", name))
    }

    pub(super) fn refusal(&self, error: Error) -> Refusal {
        let words = error.to_string();
        match error {
            // The point's id may be a later revision's.
            Error::Halted(_) | Error::Spent(_) | Error::Beaten(_) if !self.is_latest() => {
                Refusal::Conflict(words)
            }
            Error::Condition(_) if !self.is_latest() => Refusal::Changed(words),
            Error::NotWritable(id) => {
                Refusal::Invalid(format!("{}: {words}", self.line().catalog.point(id).name))
            }
            Error::Halted(id) | Error::Spent(id) | Error::Beaten(id) => {
                Refusal::Conflict(format!("{}: {words}", self.line().catalog.point(id).name))
            }
            Error::OutOfRange(id) => {
                let point = self.line().catalog.point(id);
                Refusal::Invalid(format!("{}: {words}, {} to {}", point.name, point.min, point.max))
            }
            Error::BatchSize | Error::TooLarge | Error::BadAction | Error::KeyReused => {
                Refusal::Invalid(words)
            }
            Error::Condition(id) => Refusal::Changed(format!(
                "{} is not at the version given; nothing was changed, read it again{}",
                self.line().catalog.point(id).name,
                self.last_writer(id)
                    .map(|who| format!(". It was written by {who}"))
                    .unwrap_or_default()
            )),
            Error::Conflict | Error::Untraceable | Error::Overtaken => Refusal::Conflict(words),
            Error::Busy | Error::LedgerFull => Refusal::Busy(words),
            Error::CatchingUp => Refusal::Untried(words, Some(Reason::CatchingUp)),
            Error::ConditionAtSurvivor | Error::ActionAtSurvivor => {
                Refusal::Untried(words, Some(Reason::Survivor))
            }
            Error::Swamped
            | Error::Revised
            | Error::TooLate
            | Error::GatewayUnheard
            | Error::ActionWhileCutOff
            | Error::OrderTooLate => Refusal::Untried(words, None),
            Error::HaltedUnsaved => Refusal::Stopped(words),
            Error::NoMajority => Refusal::Unavailable(words),
        }
    }
}

/// The copy's state, unless it is one in which clients get no answers.
pub(super) fn open_state(thread: &PointThread, now: Now) -> Result<State, Error> {
    Some(thread.state(now)).filter(|&state| state != State::CatchingUp).ok_or(Error::CatchingUp)
}

pub(super) type Answer<T> = oneshot::Receiver<Result<T, Error>>;

pub(super) fn enlist<T>(ticket: Ticket, waiters: &mut Waiters<T>) -> Answer<T> {
    enlist_for(None, ticket, waiters)
}

/// The same, until this client hangs up.
pub(super) fn enlist_for<T>(
    client: Option<Arc<dyn Client>>,
    ticket: Ticket,
    waiters: &mut Waiters<T>,
) -> Answer<T> {
    let (answer, awaited) = oneshot::channel();
    waiters.insert(ticket, Waiter { answer, client });
    awaited
}

pub(super) async fn wait_for<T>(answer: Result<Answer<T>, Error>) -> Result<T, Error> {
    answer?.await.expect("every ticket is answered")
}

fn amount(request: &ActionRequest) -> (f32, Duration) {
    (request.value as f32, Duration::from_millis(request.duration_ms))
}

fn action_answer(Acted { outcome, is_repeat }: Acted) -> Result<ActionAnswer, Refusal> {
    let just =
        |state| ActionAnswer { state, repeat: is_repeat, running: false, ran_ms: None, why: None };
    Ok(match outcome {
        None => just(ActionState::Pending),
        Some(Outcome::Running) => ActionAnswer { running: true, ..just(ActionState::Done) },
        Some(Outcome::Done) => just(ActionState::Done),
        Some(Outcome::Cut { ran, why }) => {
            let ran_ms = Some(ran.as_millis() as u64);
            ActionAnswer { ran_ms, why: Some(why), ..just(ActionState::Cut) }
        }
        Some(Outcome::Expired) => just(ActionState::Expired),
        Some(Outcome::Refused) => just(ActionState::Refused),
        Some(Outcome::Unknown) => just(ActionState::Unknown),
        Some(Outcome::Reused) => {
            let words = "this id has been used before, and nothing has run now; use a new id";
            return Err(Refusal::Conflict(words.into()));
        }
    })
}

fn unknown(kind: &str, name: &str) -> Refusal {
    Refusal::Invalid(format!("this line has no {kind} {name:.80}; its catalog lists those it has"))
}
