//! The clients of one line. They try one copy after another, and record every attempt.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use baton_admin::client::{ActionRequest, ActionState, CopyClient, Error, State};
use baton_audit::{self as audit, ActionAnswer, Call, Name, Origin, Record, Time, WriteAnswer};
use fastrand::Rng;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::lookout::Lookout;
use super::recorder::History;
use super::tally::{Fate, Tally, WriteSample};
use super::targets::{Setting, Targets};
use crate::clock;

/// Enough to outlast an action's deadline, even if every copy refuses at once.
const ACTION_ATTEMPTS: usize = 40;
const ACTION_PAUSE: Duration = Duration::from_millis(200);
/// A short dose is over before its gateway is asked again, so that only its id can stop a repeat.
const DOSES_MS: [u64; 2] = [20, 200];

pub(super) struct Clients {
    pub line: String,
    pub copies: Vec<Lookout>,
    pub targets: Arc<Targets>,
    pub history: History,
    /// The whole plant's. A request that finds no permit is shed.
    pub in_flight: Arc<Semaphore>,
    pub tally: Mutex<Tally>,
}

/// A write that is due.
pub(super) struct Order<'a> {
    pub settings: &'a [Setting],
    /// What to add to each fresh value.
    pub offset: f64,
    pub due: Time,
    pub is_pressure: bool,
}

impl Clients {
    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("counting does not panic")
    }

    /// Every copy once, beginning with any.
    fn in_turn(&self, rng: &mut Rng) -> impl Iterator<Item = &Lookout> + Clone + use<'_> {
        let (later, first) = self.copies.split_at(rng.usize(..self.copies.len()));
        first.iter().chain(later)
    }

    pub async fn write(&self, order: Order<'_>, rng: &mut Rng) -> WriteSample {
        let copies: Vec<_> = self.in_turn(rng).collect();
        let mut fate = Fate::Unanswered;
        for copy in &copies[..if order.is_pressure { 1 } else { copies.len() }] {
            // Each attempt has values of its own, so that the audit can tell which took effect.
            let fresh = |setting: &Setting| setting.fresh_value(rng) + order.offset;
            let values: Vec<_> = order.settings.iter().map(fresh).collect();
            let names = order.settings.iter().map(|setting| &setting.name);
            fate = self.write_at(copy, &names.zip(values).collect::<Vec<_>>()).await;
            if matches!(fate, Fate::Saved | Fate::Unsaved) {
                break;
            }
        }
        let Order { due, is_pressure, .. } = order;
        let (copy, ended) = (copies[0].name.clone(), clock::now());
        WriteSample { copy, due, ended, fate, is_pressure }
    }

    pub async fn write_at(&self, copy: &Lookout, values: &[(&Name, f64)]) -> Fate {
        let (call, answer) = self.ask(copy, async |client| client.write(values).await).await;
        let written = |&(point, value): &(&Name, f64)| {
            let version = answer.as_ref().ok().and_then(|a| a.versions.get(point.as_str()));
            audit::Written { point: point.clone(), value, version: version.map(Name::from) }
        };
        let points = values.iter().map(written).collect();
        let (answer, fate) = match answer {
            Ok(answer) if answer.saved => (WriteAnswer::Saved, Fate::Saved),
            Ok(_) => (WriteAnswer::Unsaved, Fate::Unsaved),
            Err(Error::NotSent(_)) => (WriteAnswer::Refused, Fate::Unanswered),
            Err(Error::Refused { status: ..500, .. }) => (WriteAnswer::Refused, Fate::Refused),
            Err(Error::Refused { .. }) => (WriteAnswer::InDoubt, Fate::Refused),
            Err(_) => (WriteAnswer::InDoubt, Fate::Unanswered),
        };
        self.history.record(Record::Write(audit::Write { call, points, answer }));
        fate
    }

    pub async fn read(&self, rng: &mut Rng) {
        let [written, live] = self.targets.draw_read(rng);
        for copy in self.in_turn(rng) {
            if let Some(read) = self.read_at(copy, &written, &live).await {
                self.history.record(Record::Read(read));
                self.tally().reads += 1;
                return;
            }
        }
        self.tally().failed_reads += 1;
    }

    /// Reads every point that the load may have written, and says whether the copy answered.
    pub async fn sweep(&self, copy: &Lookout, settled: bool) -> bool {
        let read = self.read_at(copy, &self.targets.all_written(), &BTreeSet::new()).await;
        read.map(|read| self.history.record(Record::Read(audit::Read { settled, ..read })))
            .is_some()
    }

    pub async fn read_at(
        &self,
        copy: &Lookout,
        written: &BTreeSet<&Name>,
        live: &BTreeSet<&Name>,
    ) -> Option<audit::Read> {
        let names: Vec<_> = written.iter().chain(live).copied().collect();
        let (call, answer) = self.ask(copy, async |client| client.read(&names).await).await;
        let answer = answer.ok()?;
        if answer.state != State::Serving {
            copy.doubt();
        }
        let mut points = Vec::with_capacity(names.len());
        for (index, point) in names.into_iter().enumerate() {
            let Some(shown) = answer.points.get(point.as_str()) else {
                self.note_nonsense(copy, &format!("a read left out {point}"));
                continue;
            };
            let origin = if index < written.len() { Origin::Written } else { Origin::Live };
            let (point, version) = (point.clone(), shown.version.as_ref().map(Name::from));
            let (value, unsaved, last_known) =
                (shown.value, shown.beyond_saved(), shown.last_known);
            points.push(audit::Reading { point, origin, value, version, unsaved, last_known });
        }
        Some(audit::Read { call, state: audited(answer.state), settled: false, points })
    }

    /// Repeats a dose at one copy after another until two have given its outcome: the second is
    /// tempted to run it again.
    pub async fn dose(&self, rng: &mut Rng) {
        let id = format!("dose-{:016x}", rng.u64(..));
        let actuator = &self.targets.dosers[rng.usize(..self.targets.dosers.len())];
        let value = rng.u8(10..=100).into();
        let duration_ms = DOSES_MS[rng.usize(..DOSES_MS.len())];
        let request =
            ActionRequest { actuator: actuator.clone(), value, duration_ms, fresh: false };
        let mut outcomes = 0;
        for copy in self.in_turn(rng).cycle().take(ACTION_ATTEMPTS) {
            let (call, answer) = self.ask(copy, async |c| c.act(&id, &request).await).await;
            let answer = answer.ok().map(audited_action);
            self.history.record(Record::Action(audit::Action {
                call,
                id: id.as_str().into(),
                actuator: actuator.into(),
                value: value as f32,
                duration_ms,
                answer,
            }));
            outcomes += u32::from(answer.is_some_and(|answer| answer != ActionAnswer::Pending));
            if outcomes == 2 {
                break;
            }
            sleep(ACTION_PAUSE).await;
        }
        let mut tally = self.tally();
        *if outcomes > 0 { &mut tally.actions } else { &mut tally.failed_actions } += 1;
    }

    async fn ask<T>(
        &self,
        copy: &Lookout,
        request: impl AsyncFnOnce(&CopyClient) -> Result<T, Error>,
    ) -> (Call, Result<T, Error>) {
        let begun = clock::now();
        let answer = request(&copy.client).await;
        let call = Call { copy: copy.name.clone(), begun, ended: clock::now() };
        match &answer {
            Ok(_) | Err(Error::Refused { status: 429, .. }) => {}
            Err(
                Error::NotSent(_) | Error::NoAnswer(_) | Error::Refused { status: 408 | 503, .. },
            ) => {
                copy.doubt();
            }
            // Every request of ours is valid.
            Err(error) => self.note_nonsense(copy, &format!("{error:?}")),
        }
        (call, answer)
    }

    fn note_nonsense(&self, copy: &Lookout, what: &str) {
        self.tally().note_nonsense(format!("{}/{}: {what}", self.line, copy.name));
    }
}

pub(super) fn audited(state: State) -> audit::State {
    match state {
        State::CatchingUp => audit::State::CatchingUp,
        State::Provisional => audit::State::Provisional,
        State::Serving => audit::State::Serving,
        State::Survivor => audit::State::Survivor,
    }
}

fn audited_action(answer: baton_admin::client::ActionAnswer) -> ActionAnswer {
    match answer.state {
        ActionState::Done if answer.running => ActionAnswer::Running,
        ActionState::Cut => ActionAnswer::Cut { ran_ms: answer.ran_ms.unwrap_or_default() },
        ActionState::Done => ActionAnswer::Done,
        ActionState::Pending => ActionAnswer::Pending,
        ActionState::Expired => ActionAnswer::Expired,
        ActionState::Refused => ActionAnswer::Refused,
        ActionState::Unknown => ActionAnswer::Unknown,
    }
}
