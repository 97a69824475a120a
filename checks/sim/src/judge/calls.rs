//! What clients asked, and what they were told.

use std::time::Duration;

use baton_audit::{self as audit, ActionAnswer, Name, Origin, State, Time, WriteAnswer};
use baton_model::{ActionId, ActuatorId, CopyId, Outcome, PointId, PointKind};
use baton_points::{Error, Reading, Version, Written};

use super::Judge;

/// Names a write or an attempt at a dose. The first is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub(crate) usize);

/// What a client was told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    /// The write took effect.
    Written(Written),
    /// The dose is saved, and this is its outcome if it has one yet.
    Acted(Option<Outcome>),
    /// It failed, or may have.
    Failed(Error),
}

#[derive(Clone, Debug)]
pub(crate) struct Dose {
    pub id: ActionId,
    pub pump: ActuatorId,
    pub value: f32,
    pub duration: Duration,
}

#[derive(Debug)]
pub(crate) enum Asked {
    Write(Vec<PointId>),
    Dose(Dose),
}

#[derive(Debug)]
pub(super) struct Exchange {
    copy: CopyId,
    pub begun: Time,
    pub asked: Asked,
    is_with_survivor: bool,
    /// A write's values, if the audit is to judge them and they are not its call's number.
    chosen: Option<Vec<(PointId, f64)>>,
    pub answer: Option<(Time, Answer)>,
}

impl CallId {
    /// That of a request whose answer nobody waits for.
    pub(crate) const UNHEEDED: Self = Self(usize::MAX);

    /// The value that this call writes, if it is a write.
    pub fn value(self) -> f64 {
        self.0 as f64
    }

    pub(super) fn of_value(value: f64) -> Self {
        Self(value as usize)
    }
}

impl Answer {
    /// The version under which a majority has the write, if one has.
    pub fn saved(self) -> Option<Version> {
        match self {
            Self::Written(Written { version, saved: true, .. }) => Some(version),
            _ => None,
        }
    }
}

impl Judge {
    pub fn asked(&mut self, begun: Time, copy: CopyId, asked: Asked) -> CallId {
        self.exchanges.push(Exchange {
            copy,
            begun,
            asked,
            is_with_survivor: false,
            chosen: None,
            answer: None,
        });
        let call = CallId(self.exchanges.len());
        for scrutiny in self.scrutiny.iter_mut() {
            scrutiny.asked(call);
        }
        call
    }

    /// A survivor's write has no promised place in the order, whether or not it gets an answer.
    pub fn taken_by_survivor(&mut self, call: CallId) {
        self.exchanges[call.0 - 1].is_with_survivor = true;
    }

    pub fn audit_values(&mut self, call: CallId, batch: &[(PointId, f64)]) {
        self.exchanges[call.0 - 1].chosen = Some(batch.to_vec());
    }

    /// Whether a story has written this value by choice, so that it names no one call.
    pub(super) fn was_chosen(&self, point: PointId, value: f64) -> bool {
        self.exchanges.iter().flat_map(|it| &it.chosen).any(|it| it.contains(&(point, value)))
    }

    pub fn answered(&mut self, t: Time, call: CallId, answer: Answer) {
        self.exchanges[call.0 - 1].answer = Some((t, answer));
        self.scrutinise_answer(t, call, answer);
    }

    pub(super) fn was_open_at(&self, call: CallId, t: Time) -> bool {
        let exchange = call.0.checked_sub(1).and_then(|nth| self.exchanges.get(nth));
        exchange.is_some_and(|it| it.answer.is_none_or(|(at, _)| at > t))
    }

    pub fn answer(&self, call: CallId) -> Option<Answer> {
        self.exchanges.get(call.0 - 1)?.answer.map(|(_, answer)| answer)
    }

    pub fn read(
        &mut self,
        t: Time,
        copy: CopyId,
        state: State,
        settled: bool,
        readings: &[(PointId, Reading)],
    ) {
        for it in readings.iter() {
            self.check_new_version(t, it.0, &it.1);
        }
        let points = readings.iter().map(|(point, reading)| audit::Reading {
            point: self.names[point].clone(),
            origin: match self.line.catalog.kind(*point) {
                PointKind::Written => Origin::Written,
                _ => Origin::Live,
            },
            value: reading.value,
            version: reading.version.map(spell),
            unsaved: reading.in_use.or(reading.unsaved),
            last_known: reading.last_known,
        });
        let read =
            audit::Read { call: self.call(copy, t, t), state, settled, points: points.collect() };
        self.records.reads.push(read);
    }

    pub(super) fn record_exchanges(&mut self, end: Time) {
        for (number, exchange) in (1..).zip(std::mem::take(&mut self.exchanges)) {
            let (ended, answer) = exchange.answer.unzip();
            let call = self.call(exchange.copy, exchange.begun, ended.unwrap_or(end));
            let record = match exchange.asked {
                Asked::Write(points) => {
                    let version = answer.and_then(Answer::saved);
                    let told = match answer {
                        // Its stops have acted, and control saves them afterwards.
                        Some(Answer::Failed(Error::HaltedUnsaved)) if exchange.chosen.is_some() => {
                            WriteAnswer::Unsaved
                        }
                        _ => write_answer(answer, exchange.is_with_survivor),
                    };
                    let numbered = points.iter().map(|&point| (point, CallId(number).value()));
                    let values = exchange.chosen.unwrap_or_else(|| numbered.collect());
                    self.write_record(call, &values, version, told)
                }
                Asked::Dose(dose) => self.dose_record(call, dose, answer),
            };
            self.records.push(record);
        }
    }

    fn write_record(
        &self,
        call: audit::Call,
        values: &[(PointId, f64)],
        version: Option<Version>,
        answer: WriteAnswer,
    ) -> audit::Record {
        let version = version.map(spell);
        let written = |&(point, value): &(PointId, f64)| {
            let point = self.names.get(&point)?.clone();
            Some(audit::Written { point, value, version: version.clone() })
        };
        audit::Record::Write(audit::Write {
            call,
            points: values.iter().filter_map(written).collect(),
            answer,
        })
    }

    fn dose_record(&self, call: audit::Call, dose: Dose, answer: Option<Answer>) -> audit::Record {
        audit::Record::Action(audit::Action {
            call,
            id: dose.id.0.into(),
            actuator: Name::new(&self.line.actuators[dose.pump.index()].name),
            value: dose.value,
            duration_ms: dose.duration.as_millis() as u64,
            answer: match answer {
                Some(Answer::Acted(None)) => Some(ActionAnswer::Pending),
                Some(Answer::Acted(Some(Outcome::Done))) => Some(ActionAnswer::Done),
                Some(Answer::Acted(Some(Outcome::Running))) => Some(ActionAnswer::Running),
                Some(Answer::Acted(Some(Outcome::Cut { ran, .. }))) => {
                    Some(ActionAnswer::Cut { ran_ms: ran.as_millis() as u64 })
                }
                Some(Answer::Acted(Some(Outcome::Expired))) => Some(ActionAnswer::Expired),
                Some(Answer::Acted(Some(Outcome::Refused))) => Some(ActionAnswer::Refused),
                Some(Answer::Acted(Some(Outcome::Unknown))) => Some(ActionAnswer::Unknown),
                _ => None,
            },
        })
    }
}

fn write_answer(answer: Option<Answer>, is_with_survivor: bool) -> WriteAnswer {
    match answer {
        Some(Answer::Written(Written { saved: true, .. })) => WriteAnswer::Saved,
        Some(Answer::Written(_)) => WriteAnswer::Unsaved,
        None | Some(Answer::Failed(Error::NoMajority)) if is_with_survivor => WriteAnswer::Unsaved,
        None | Some(Answer::Failed(Error::NoMajority)) => WriteAnswer::InDoubt,
        Some(_) => WriteAnswer::Refused,
    }
}

fn spell(version: Version) -> Name {
    version.to_string().into()
}
