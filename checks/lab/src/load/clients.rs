//! The clients of one line. They record all that they ask, and every answer.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use baton_admin::client::{
    ActionRequest, ActionState, CopyClient, Error, LineClient, State, Write, Written,
};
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
    /// The commands' own client, if the workload's writes go through that.
    pub usual_client: Option<LineClient>,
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

impl<'a> Order<'a> {
    fn fresh_values(&self, rng: &mut Rng) -> Vec<(&'a Name, f64)> {
        self.settings.iter().map(|it| (&it.name, it.fresh_value(rng) + self.offset)).collect()
    }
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
        if let Some(line) = self.usual_client.as_ref().filter(|_| !order.is_pressure) {
            return self.write_with_key(line, &order, rng).await;
        }
        let copies: Vec<_> = self.in_turn(rng).collect();
        let mut fate = Fate::Unanswered;
        for copy in &copies[..if order.is_pressure { 1 } else { copies.len() }] {
            // Each attempt has values of its own, so that the audit can tell which took effect.
            fate = self.write_at(copy, &order.fresh_values(rng)).await;
            if matches!(fate, Fate::Saved | Fate::Unsaved) {
                break;
            }
        }
        let Order { due, is_pressure, .. } = order;
        let (copy, ended) = (copies[0].name.clone(), clock::now());
        WriteSample { copy, due, ended, fate, is_pressure }
    }

    /// To the audit it is one write, however many copies are asked.
    async fn write_with_key(
        &self,
        line: &LineClient,
        order: &Order<'_>,
        rng: &mut Rng,
    ) -> WriteSample {
        let (first, values) = (rng.usize(..self.copies.len()), order.fresh_values(rng));
        let begun = clock::now();
        let delivery = line.deliver(first, &Write::new(&values)).await;
        let ended = clock::now();
        for (at, failure) in &delivery.attempts {
            self.heed(&self.copies[*at], failure.as_ref());
        }
        for copy in self.copies.iter().filter(|it| it.client.way().is_silent()) {
            copy.doubt();
        }
        let (last, failure) = delivery.attempts.last().expect("some copy is always asked");
        let call = Call { copy: self.copies[*last].name.clone(), begun, ended };
        let answer = delivery.written.as_ref().ok();
        let fate = self.record_write(call, &values, answer, delivery.is_open, failure.as_ref());
        let copy = self.copies[first].name.clone();
        WriteSample { copy, due: order.due, ended, fate, is_pressure: false }
    }

    pub async fn write_at(&self, copy: &Lookout, values: &[(&Name, f64)]) -> Fate {
        let (call, answer) = self.ask(copy, async |client| client.write(values).await).await;
        let is_open =
            !matches!(answer, Err(Error::NotSent(_) | Error::Refused { status: ..500, .. }));
        self.record_write(call, values, answer.as_ref().ok(), is_open, answer.as_ref().err())
    }

    fn record_write(
        &self,
        call: Call,
        values: &[(&Name, f64)],
        answer: Option<&Written>,
        is_open: bool,
        last_failure: Option<&Error>,
    ) -> Fate {
        let written = |&(point, value): &(&Name, f64)| {
            let version = answer.and_then(|it| it.versions.get(point.as_str()));
            audit::Written { point: point.clone(), value, version: version.map(Name::from) }
        };
        let points = values.iter().map(written).collect();
        let failed = match last_failure {
            Some(Error::Refused { .. }) => Fate::Refused,
            _ => Fate::Unanswered,
        };
        let (answer, fate) = match answer {
            Some(answer) if answer.saved => (WriteAnswer::Saved, Fate::Saved),
            Some(_) => (WriteAnswer::Unsaved, Fate::Unsaved),
            None if is_open => (WriteAnswer::InDoubt, failed),
            None => (WriteAnswer::Refused, failed),
        };
        self.history.record(Record::Write(audit::Write { call, points, answer }));
        fate
    }

    pub async fn read(&self, rng: &mut Rng) {
        let [written, live] = self.targets.draw_read(rng);
        let mut copies = Vec::from_iter(self.in_turn(rng));
        copies.sort_by_key(|it| it.client.way().is_silent());
        for copy in copies {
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
        self.heed(copy, answer.as_ref().err());
        (call, answer)
    }

    fn heed(&self, copy: &Lookout, failure: Option<&Error>) {
        match failure {
            None | Some(Error::Refused { status: 429, .. }) => {}
            Some(
                Error::NotSent(_) | Error::NoAnswer(_) | Error::Refused { status: 408 | 503, .. },
            ) => {
                copy.doubt();
            }
            // Every request of ours is valid.
            Some(error) => self.note_nonsense(copy, &format!("{error:?}")),
        }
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
