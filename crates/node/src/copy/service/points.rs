//! Reads, writes and actions.

use std::time::{Duration, Instant};

use baton_api::{
    self as api, ActionAnswer, ActionRequest, ActionState, Changed, ReadRequest, Reading, Readings,
    Record, RecordKind, State, WriteRequest, Written,
};
use baton_model::{ActionId, ActuatorKey, GatewayId, Now, Outcome, PointId};
use baton_points::{self as points, Acted, Error, MAX_ACTION_ID, Ticket, Version};
use tokio::sync::oneshot;

use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::point_thread::{PointThread, Waiters};
use crate::copy::report::Actuators;

/// An actuator that has the same name as a point goes by that name with this after it.
pub(super) const ACTUATOR_SUFFIX: &str = ".POSITION";

/// News of other copies' writes wakes nobody, so a write first reads it, unless that was done this lately.
const HEARD_LATELY: Duration = Duration::from_millis(1);

impl Service {
    /// Reads points by name.
    pub async fn read(&self, request: ReadRequest) -> Result<Readings, Refusal> {
        let ReadRequest { points: mut names, majority } = request;
        // A name can be repeated many more times than the line has points.
        names.sort_unstable();
        names.dedup();
        let ids: Vec<_> =
            names.iter().map(|name| self.find_readable(name)).collect::<Result<_, _>>()?;
        if majority {
            self.await_majority(&ids).await.map_err(|error| self.refusal(error))?;
        }
        let (state, readings) = self.sample(&ids).await?;
        let readings = readings.into_iter().map(Reading::from);
        Ok(Readings { state, points: names.into_iter().zip(readings).collect() })
    }

    pub(super) async fn await_majority(&self, points: &[PointId]) -> Result<(), Error> {
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            Ok(enlist(thread.replica.handle_majority_read(now, points)?, &mut thread.awaited))
        });
        wait_for(answer).await
    }

    /// The copy's state and the readings of these points, all at one moment.
    pub async fn sample(
        &self,
        points: &[PointId],
    ) -> Result<(State, Vec<points::Reading>), Refusal> {
        self.await_last_look().await;
        self.sample_now(points)
    }

    pub(super) fn sample_now(
        &self,
        points: &[PointId],
    ) -> Result<(State, Vec<points::Reading>), Refusal> {
        self.look(|thread, now| {
            Ok((open_state(thread, now)?, thread.read(now, points, &thread.marks(now))?))
        })
        .map_err(|error| self.refusal(error))
    }

    /// Writes a batch, and waits until it is saved.
    pub async fn write(
        &self,
        caller: &Caller,
        WriteRequest { points: values, only_if }: WriteRequest,
    ) -> Result<Written, Refusal> {
        let batch = values.iter().map(|(name, &value)| Ok((self.find(name)?, value)));
        let mut batch: Vec<_> = batch.collect::<Result<_, Refusal>>()?;
        self.sign_orders(caller, &mut batch)?;
        let expected = only_if.iter().map(|(name, version)| {
            let version =
                version.parse().map_err(|why| Refusal::Invalid(format!("{name:.80}: {why}")))?;
            Ok((self.find(name)?, version))
        });
        let expected = expected.collect::<Result<_, Refusal>>()?;
        let roles = batch.iter().map(|&(point, _)| self.access().role_to_write(point));
        let needs = roles.fold(Role::Operator, Role::max);
        let outcome = |written: &points::Written, record: &mut Record| {
            record.version = Some(written.version.to_string());
            if written.saved { api::Outcome::Saved } else { api::Outcome::Unsaved }
        };
        let changed =
            |((name, &value), was): ((&String, _), _)| (name.clone(), Changed { was, value });
        let points = values.iter().zip(self.values_before(&batch)).map(changed).collect();
        let change = Record { kind: RecordKind::Write, points, ..Record::default() };
        let points::Written { version, saved } =
            self.on_behalf_of(caller, needs, change, self.save(batch, expected), outcome).await?;
        let version = version.to_string();
        let versions = values.into_keys().map(|name| (name, version.clone()));
        Ok(Written { saved, versions: versions.collect() })
    }

    /// What the points of a batch have now.
    fn values_before(&self, batch: &[(PointId, f64)]) -> Vec<Option<f64>> {
        let ids: Vec<_> = batch.iter().map(|&(point, _)| point).collect();
        let readings = self.change(|thread, now| {
            if now.local - thread.heard_at > HEARD_LATELY {
                thread.hear_nodes();
            }
            thread.replica.read(thread.clock.now(), &ids)
        });
        readings.map_or(vec![None; ids.len()], |all| all.iter().map(|it| it.latest()).collect())
    }

    pub(super) async fn save(
        &self,
        batch: Vec<(PointId, f64)>,
        expected: Vec<(PointId, Version)>,
    ) -> Result<points::Written, Refusal> {
        let (began, line) = (Instant::now(), self.line());
        let deadline = line.timing.on_another_clock(line.timing.action_deadline);
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            let heard = |gateway| {
                let view = thread.writer(gateway, now).filter(|view| view.age < deadline)?;
                Some(view.report.quote.stamp)
            };
            let heard: Vec<_> = (0..GatewayId::SLOTS as u8).map(GatewayId).map(heard).collect();
            // Control would take these back. Anything else in the batch may be a stop, and must be saved.
            let is_late = |&(point, value): &_| {
                line.gateway_ordered_by(point, value).is_some_and(|at| heard[at.index()].is_none())
            };
            if !batch.is_empty() && batch.iter().all(is_late) {
                return Err(Error::OrderTooLate);
            }
            let ticket = match expected.is_empty() {
                true => thread.replica.handle_write(now, batch, &heard),
                false => thread.replica.handle_conditional_write(now, batch, expected, &heard),
            };
            Ok(enlist(ticket?, &mut thread.writes))
        });
        let result = wait_for(answer).await;
        self.lock().metrics.count_write(&result, began.elapsed());
        result.map_err(|error| self.refusal(error))
    }

    /// Has an action done once, and waits for its outcome.
    pub async fn act(
        &self,
        caller: &Caller,
        id: &str,
        request: &ActionRequest,
    ) -> Result<ActionAnswer, Refusal> {
        let line = self.line();
        let key = line.keys.actuators.names().position(|name| name == request.actuator);
        let key = ActuatorKey(key.ok_or_else(|| unknown("actuator", &request.actuator))? as u16);
        let ActionRequest { actuator, value, duration_ms } = request;
        let short_id = &id[..id.floor_char_boundary(MAX_ACTION_ID)];
        let text = format!("{value:?}% for {duration_ms} ms, as {short_id}");
        let change = Record::about(RecordKind::Action, actuator, text);
        let work = self.pursue(ActionId(id.into()), key, request);
        let outcome = |ActionAnswer { state, .. }: &_, record: &mut Record| {
            record.text.get_or_insert_default().push_str(&format!(": {state:?}").to_lowercase());
            api::Outcome::Answered
        };
        self.on_behalf_of(caller, Role::Operator, change, work, outcome).await
    }

    async fn pursue(
        &self,
        id: ActionId,
        key: ActuatorKey,
        request: &ActionRequest,
    ) -> Result<ActionAnswer, Refusal> {
        let line = self.line();
        let (value, duration) = (request.value as f32, Duration::from_millis(request.duration_ms));
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            // Taken before the id is looked up. An old stamp would only make the action expire.
            let actuator = line.actuators.iter().find(|actuator| actuator.key == key);
            let gateway = actuator.and_then(|actuator| thread.writer(actuator.gateway, now));
            let heard = gateway.filter(|gateway| gateway.age < line.timing.lease);
            let stamp = heard.map(|gateway| gateway.report.quote.stamp);
            let ticket = thread.replica.handle_action(now, id, key, value, duration, stamp)?;
            Ok(enlist(ticket, &mut thread.actions))
        });
        action_answer(wait_for(answer).await.map_err(|error| self.refusal(error))?)
    }

    pub(super) fn find(&self, name: &str) -> Result<PointId, Refusal> {
        let line = self.line();
        line.catalog.find(name).ok_or_else(|| match line.actuator_named(name) {
            Some(_) => Refusal::Invalid(format!("{name} is an actuator, and cannot be written")),
            None => unknown("point", name),
        })
    }

    /// A point, or else an actuator.
    pub(super) fn find_readable(&self, name: &str) -> Result<PointId, Refusal> {
        let line = self.line();
        let actuator = || {
            let id = line.actuator_named(name.strip_suffix(ACTUATOR_SUFFIX).unwrap_or(name))?;
            Some(Actuators::id_of(line.actuators[id.index()].key))
        };
        line.catalog.find(name).or_else(actuator).ok_or_else(|| unknown("point", name))
    }

    pub(super) fn refusal(&self, error: Error) -> Refusal {
        let words = error.to_string();
        match error {
            Error::NotWritable(id) => {
                Refusal::Invalid(format!("{}: {words}", self.line().catalog.point(id).name))
            }
            Error::OutOfRange(id) => {
                let line = self.line();
                let point = line.catalog.point(id);
                Refusal::Invalid(format!("{}: {words}, {} to {}", point.name, point.min, point.max))
            }
            Error::Changed(id) => {
                Refusal::Changed(format!("{}: {words}", self.line().catalog.point(id).name))
            }
            Error::ConditionalSize | Error::BatchSize | Error::BadAction => Refusal::Invalid(words),
            Error::Conflict | Error::Overtaken => Refusal::Conflict(words),
            Error::Busy => Refusal::Busy(words),
            Error::CatchingUp
            | Error::Swamped
            | Error::NoMajority
            | Error::Unconfirmed
            | Error::GatewayUnheard
            | Error::OrderTooLate => Refusal::Unavailable(words),
        }
    }
}

/// The copy's state, unless it is one in which clients get no answers.
pub(super) fn open_state(thread: &PointThread, now: Now) -> Result<State, Error> {
    Some(thread.state(now)).filter(|&state| state != State::CatchingUp).ok_or(Error::CatchingUp)
}

pub(super) type Answer<T> = oneshot::Receiver<Result<T, Error>>;

pub(super) fn enlist<T>(ticket: Ticket, waiters: &mut Waiters<T>) -> Answer<T> {
    let (waiter, answer) = oneshot::channel();
    waiters.insert(ticket, waiter);
    answer
}

pub(super) async fn wait_for<T>(answer: Result<Answer<T>, Error>) -> Result<T, Error> {
    answer?.await.expect("every ticket is answered")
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
            let words = "this id was used over an hour ago, and nothing has run now; use a new id";
            return Err(Refusal::Conflict(words.into()));
        }
    })
}

fn unknown(kind: &str, name: &str) -> Refusal {
    Refusal::Invalid(format!("this line has no {kind} {name:.80}; its catalog lists those it has"))
}
