//! Reads, writes and actions.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_api::{
    ActionAnswer, ActionRequest, ActionState, ClientTiming, ReadRequest, Reading, Readings, State,
    Written,
};
use baton_model::{ActionId, ActuatorId, LocalTime, Now, Outcome, PointId, PointKind};
use baton_points::{self as points, Acted, Error, Heard, MAX_ACTION_ID, Ticket};
use tokio::sync::oneshot;

use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::change_log::{self, Change};
use crate::copy::point_thread::{PointThread, Waiters};

/// After this long a reader is given the older value, which by then reads as stale.
const LONGEST_WAIT_FOR_DISK: Duration = Duration::from_secs(1);

impl Service {
    /// Reads points by name.
    pub async fn read(&self, request: ReadRequest) -> Result<Readings, Refusal> {
        let (names, ids) = self.find_each(request.points)?;
        if request.confirm {
            self.confirm(&ids).await?;
        }
        Ok(by_name(names, self.sample(&ids).await?))
    }

    /// What this copy would drive on as a survivor, whatever its state.
    pub fn last_known(&self, request: ReadRequest) -> Result<Readings, Refusal> {
        if request.confirm {
            return Err(Refusal::Invalid("last-known values cannot be confirmed".into()));
        }
        let (names, ids) = self.find_each(request.points)?;
        Ok(by_name(
            names,
            self.look(|thread, now| (thread.state(now), thread.replica.last_known(&ids))),
        ))
    }

    fn find_each(&self, mut names: Vec<String>) -> Result<(Vec<String>, Vec<PointId>), Refusal> {
        // A name can be repeated many more times than the line has points.
        names.sort_unstable();
        names.dedup();
        let ids = names.iter().map(|name| self.find(name)).collect::<Result<_, _>>()?;
        Ok((names, ids))
    }

    /// The copy's state and the readings of these points, all at one moment.
    pub async fn sample(
        &self,
        points: &[PointId],
    ) -> Result<(State, Vec<points::Reading>), Refusal> {
        self.await_last_look().await;
        self.await_own_disk().await;
        self.sample_at_once(points)
    }

    /// The same, without whatever has yet to reach this copy's disk.
    pub(super) fn sample_at_once(
        &self,
        points: &[PointId],
    ) -> Result<(State, Vec<points::Reading>), Refusal> {
        self.look(|thread, now| Ok((open_state(thread, now)?, thread.replica.read(now, points)?)))
            .map_err(|error| self.refusal(error))
    }

    /// A value is shown only once this copy's disk has it. A client that has just saved one expects to see it.
    pub async fn await_own_disk(&self) {
        let Some(save) = self.look(|thread, _| thread.replica.save_to_show()) else { return };
        let began = Instant::now();
        while self.look(|thread, _| thread.replica.is_saving(save))
            && began.elapsed() < LONGEST_WAIT_FOR_DISK
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Writes a batch, and waits until it is saved. The time for which it was `held_back` counts against that wait.
    pub async fn write(
        &self,
        caller: &Caller,
        values: BTreeMap<String, f64>,
        timing: ClientTiming,
        held_back: Duration,
    ) -> Result<Written, Refusal> {
        let batch = values.iter().map(|(name, &value)| Ok((self.find(name)?, value)));
        let batch: Vec<_> = batch.collect::<Result<_, Refusal>>()?;
        let roles = batch.iter().map(|&(point, _)| self.access().role_to_write(point));
        let needs = roles.fold(Role::Operator, Role::max);
        let outcome = |written: &points::Written| match written.version.to_string() {
            version if written.saved => change_log::Outcome::Saved { version },
            version => change_log::Outcome::Unsaved { version },
        };
        let change = Change::Write { points: &values };
        let points::Written { version, saved, .. } = self
            .on_behalf_of(caller, needs, change, self.save(batch, timing, held_back), outcome)
            .await?;
        let version = version.to_string();
        let versions = values.into_keys().map(|name| (name, version.clone()));
        Ok(Written { saved, versions: versions.collect() })
    }

    async fn save(
        &self,
        batch: Vec<(PointId, f64)>,
        ClientTiming { patience, .. }: ClientTiming,
        held_back: Duration,
    ) -> Result<points::Written, Refusal> {
        let (began, line) = (Instant::now(), self.line());
        let batch = batch.into_iter().map(|(point, value)| Ok((point, self.fit(point, value)?)));
        let batch: Vec<_> = batch.collect::<Result<_, Refusal>>()?;
        let deadline = line.timing.on_another_clock(line.timing.action_deadline);
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            let heard = |gateway| {
                let view = thread.gateway(gateway, now).filter(|view| view.age < deadline)?;
                Some(view.report.quote.stamp)
            };
            let heard: Vec<_> = line.roster().gateway_ids().map(heard).collect();
            // Control would take these back. Anything else in the batch may be a stop, and must be saved.
            let is_late = |&(point, value): &_| {
                line.gateway_ordered_by(point, value).is_some_and(|at| heard[at.index()].is_none())
            };
            if !batch.is_empty() && heard.contains(&None) && batch.iter().all(is_late) {
                return Err(Error::OrderTooLate);
            }
            let wait = points::LONGEST_WAIT
                .saturating_sub(held_back)
                .min(patience.unwrap_or(Duration::MAX));
            let write = points::Write { deadline: Some(now.local + wait), ..batch.into() };
            let ticket = thread.replica.handle_write(now, write, &heard)?;
            Ok(enlist(ticket, &mut thread.writes))
        });
        let result = wait_for(answer).await;
        self.lock().metrics.count_write(&result, began.elapsed());
        result.map_err(|error| self.refusal(error))
    }

    /// A client's value, if its point takes it.
    fn fit(&self, point: PointId, value: f64) -> Result<f64, Refusal> {
        let catalog = &self.line().catalog;
        if catalog.kind(point) != PointKind::Written {
            return Err(self.refusal(Error::NotWritable(point)));
        }
        let refusal = |misfit| Refusal::Invalid(format!("{} {misfit}", catalog.point(point).name));
        catalog.domain(point).admit(value).map_err(refusal)
    }

    /// The clock by which writes are [dated](ClientTiming::sent).
    pub fn uptime(&self) -> Duration {
        self.look(|_, now| uptime(now))
    }

    /// Has an action done once, and waits for its outcome.
    pub async fn act(
        &self,
        caller: &Caller,
        id: &str,
        request: &ActionRequest,
    ) -> Result<ActionAnswer, Refusal> {
        let actuator = self.line().actuator_named(&request.actuator);
        let actuator = actuator.ok_or_else(|| unknown("actuator", &request.actuator))?;
        let change = Change::Action { id: &id[..id.floor_char_boundary(MAX_ACTION_ID)], request };
        let work = self.pursue(ActionId(id.into()), actuator, request);
        let outcome = |&ActionAnswer { state, .. }: &_| change_log::Outcome::Answered { state };
        self.on_behalf_of(caller, Role::Operator, change, work, outcome).await
    }

    async fn pursue(
        &self,
        id: ActionId,
        actuator: ActuatorId,
        request: &ActionRequest,
    ) -> Result<ActionAnswer, Refusal> {
        let line = self.line();
        let (value, duration) = (request.value as f32, Duration::from_millis(request.duration_ms));
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            // Taken before the id is looked up. An old stamp would only make the action expire.
            let gateway = thread.gateway(line.actuators[actuator.index()].gateway, now);
            let heard = gateway.filter(|gateway| gateway.age < line.timing.lease);
            let heard = heard.map(|gateway| Heard {
                stamp: gateway.report.quote.stamp,
                is_vouched_for: gateway.report.knows_its_actions || request.fresh,
            });
            let ticket = thread.replica.handle_action(now, id, actuator, value, duration, heard)?;
            Ok(enlist(ticket, &mut thread.actions))
        });
        action_answer(wait_for(answer).await.map_err(|error| self.refusal(error))?)
    }

    pub(super) fn find(&self, name: &str) -> Result<PointId, Refusal> {
        self.line().catalog.find(name).ok_or_else(|| unknown("point", name))
    }

    pub(super) fn refusal(&self, error: Error) -> Refusal {
        let words = error.to_string();
        match error {
            Error::NotWritable(id) => {
                Refusal::Invalid(format!("{}: {words}", self.line().catalog.point(id).name))
            }
            Error::OutOfRange(id) => {
                let point = self.line().catalog.point(id);
                Refusal::Invalid(format!("{}: {words}, {} to {}", point.name, point.min, point.max))
            }
            Error::BatchSize | Error::TooLarge | Error::BadAction => Refusal::Invalid(words),
            Error::Conflict | Error::Untraceable | Error::Condition(_) | Error::KeyReused => {
                Refusal::Conflict(words)
            }
            Error::Busy | Error::LedgerFull => Refusal::Busy(words),
            Error::CatchingUp
            | Error::Swamped
            | Error::NoMajority
            | Error::TooLate
            | Error::ConditionAtSurvivor
            | Error::SurvivorIsFull
            | Error::GatewayUnheard
            | Error::ActionAtSurvivor
            | Error::ActionWhileCutOff
            | Error::OrderTooLate => Refusal::Unavailable(words),
        }
    }
}

/// The copy's state, unless it is one in which clients get no answers.
pub(super) fn open_state(thread: &PointThread, now: Now) -> Result<State, Error> {
    Some(thread.state(now)).filter(|&state| state != State::CatchingUp).ok_or(Error::CatchingUp)
}

/// The reading of our clock that adapters are told, and date their writes by.
pub(super) fn uptime(now: Now) -> Duration {
    now.local - LocalTime::default()
}

fn by_name(names: Vec<String>, (state, readings): (State, Vec<points::Reading>)) -> Readings {
    let readings = readings.into_iter().map(Reading::from);
    Readings { state, points: names.into_iter().zip(readings).collect() }
}

type Answer<T> = oneshot::Receiver<Result<T, Error>>;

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
            let words = "this id has been used before, and nothing has run now; use a new id";
            return Err(Refusal::Conflict(words.into()));
        }
    })
}

fn unknown(kind: &str, name: &str) -> Refusal {
    Refusal::Invalid(format!("this line has no {kind} {name:.80}; its catalog lists those it has"))
}
