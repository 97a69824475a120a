//! Batches. All that is shown comes from their saved records, so any copy can answer, and an order is a write.

mod amounts;
mod bookmarks;
mod comparison;
mod corrections;
mod formulas;
mod kept;
mod marks;
mod owners;
mod record;
mod rivals;

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, Batch, BatchOrder, BatchReceipt, BatchRecord, State, WriteRequest};
use baton_control::batch::Label;
use baton_model::{BatchState, BatchUnit, Line, PointId};
use baton_points::{Book, Quality};

pub(super) use self::kept::Keeper;
use super::points::open_state;
use super::streams::Kind;
use super::{Refusal, Service, Terms, refusals};
use crate::access::{Caller, Role};

/// An order is taken in the next scan, and saved after the one that follows.
const PATIENCE: Duration = Duration::from_millis(1_500);
const LOOK_EVERY: Duration = Duration::from_millis(25);

impl Service {
    /// Each unit that makes batches, with its `last` so many.
    pub fn batch_units(&self, last: usize) -> Result<Vec<api::BatchUnit>, Refusal> {
        let (line, quality) = (self.line(), self.at_panel(|_, quality| quality())?);
        let unit = |unit: &BatchUnit| {
            let (_, live) = self.sample_at_once(&[unit.points.state])?;
            let mut batches = self.latest_batches(unit, last.max(1))?;
            let next = self.next_number(unit, batches.first().map_or(0, |it| it.number))?;
            // A start that is saved while a batch is under way starts nothing, and must not draw that batch's halt.
            let is_starting =
                batches.first().is_none_or(Batch::has_ended) && self.has_saved_start(unit, next)?;
            batches.truncate(last);
            Ok(api::BatchUnit {
                unit: unit.name.clone(),
                next,
                recipes: unit.recipes.iter().map(|it| self.listed(it)).collect::<Result<_, _>>()?,
                phases: corrections::hand_phases(line, unit),
                starting: is_starting.then_some(next),
                batches,
                live_state: live[0].latest().map(|it| BatchState::of(it).to_string()),
                quality,
            })
        };
        let mut units: Vec<_> = line.batch_units.iter().map(unit).collect::<Result<_, _>>()?;
        // One that only lends its phases to others has nothing to show.
        units.retain(|unit| !unit.recipes.is_empty() || unit.next > 1);
        Ok(units)
    }

    /// A unit's `last` so many. At a survivor, control may show one that the record lacks.
    fn latest_batches(&self, unit: &BatchUnit, last: usize) -> Result<Vec<Batch>, Refusal> {
        let (book, notes) = (self.book_of(&unit.name)?, self.notes_of(&unit.name)?);
        let saved = record::batches(&book).take(last);
        let mut batches =
            Vec::from_iter(saved.map(|it| it.record(self.line(), &unit.name, &notes).batch));
        let newest = batches.first().map_or(0, |it| it.number);
        if let (State::Survivor, Some(live)) = self.live_batch(unit)?
            && live.number > newest
        {
            batches.insert(0, live);
        }
        batches.truncate(last);
        Ok(batches)
    }

    /// The units that have records, and that a revision has renamed or left without recipes.
    pub fn former_batch_units(&self, last: usize) -> Result<Vec<api::BatchUnit>, Refusal> {
        let (line, quality) = (self.line(), self.at_panel(|_, quality| quality())?);
        let books = self.lock().replica.names_of_books();
        let units = books.iter().filter_map(|it| BatchUnit::owner_of(it));
        let unit = |name: &str| {
            let (book, notes) = (self.book_of(name)?, self.notes_of(name)?);
            let batches =
                record::batches(&book).take(last).map(|it| it.record(line, name, &notes).batch);
            let (unit, batches) = (name.into(), batches.collect());
            let (recipes, phases, next, starting, live_state) = Default::default();
            Ok(api::BatchUnit {
                unit,
                recipes,
                phases,
                batches,
                next,
                starting,
                live_state,
                quality,
            })
        };
        units.filter(|it| unit_named(line, it).is_err()).map(unit).collect()
    }

    /// The record of a batch, if the line still has any of it. That outlives its unit.
    pub fn batch_record(&self, unit: &str, number: u32) -> Result<Option<BatchRecord>, Refusal> {
        let book = self.book_of(unit)?;
        let saved = record::batches(&book).find(|it| it.number() <= Some(number));
        let saved = saved.filter(|it| it.number() == Some(number));
        let notes = self.notes_of(unit)?;
        Ok(saved.map(|it| it.record(self.line(), unit, &notes)))
    }

    /// Gives an order to the batch of this number, and waits a moment for the record to show it.
    pub async fn order_batch(
        &self,
        caller: &Caller,
        (unit, number): (&str, u32),
        order: &BatchOrder,
        terms: Terms,
    ) -> Result<BatchReceipt, Refusal> {
        let kind = if is_a_stop(order) { Kind::Stop } else { Kind::Order };
        let _turn = self.0.streams.await_turn(&terms, kind).await;
        let work = self.give_order(caller, (unit, number), order, terms.clone());
        let key = refusals::key_with_body(caller, &terms, &(unit, number, order));
        self.remembering_refusal(key, work).await
    }

    async fn give_order(
        &self,
        caller: &Caller,
        (unit, number): (&str, u32),
        order: &BatchOrder,
        terms: Terms,
    ) -> Result<BatchReceipt, Refusal> {
        if let Some(correction) = corrections::correction_in(order) {
            return self.correct_batch(caller, (unit, number), correction, &terms).await;
        }
        let is_stop = is_a_stop(order);
        self.check_limits(&terms, || is_stop)?;
        self.require(caller, Role::Operator)?;
        let line = self.line();
        let config = unit_named(line, unit)?;
        if let Some(batch) = self.started_already(caller, (unit, number), order).await? {
            return Ok(BatchReceipt { is_taken: true, batch: Some(batch) });
        }
        let (order, label) = &self.with_formulas_amounts(config, order)?;
        let enclosure = (*label != Label::default()).then(|| {
            (Label::book_of(unit), serde_json::to_string(label).expect("a label is plain data"))
        });
        let terms = Terms { enclosure, ..terms };
        let values = values_for(config, number, order)?;
        let seen = self.batch_record(unit, number)?.map(|it| it.batch.line);
        let receipt = || {
            let its = self.batch_record(unit, number)?;
            let is_taken = its.as_ref().is_some_and(|it| {
                is_taken(it, order, caller.name())
                    && !self.lacks_amount_of_last_start(config, order)
                    || has_halted_since(it, order, seen)
            });
            let batch = its.map(|it| it.batch);
            let is_taken =
                is_taken && !self.may_be_suspended(config, order, batch.as_ref(), seen)?;
            let saved = BatchReceipt { is_taken, batch };
            if is_stop { self.with_unsaved_halt((config, number), order, saved) } else { Ok(saved) }
        };
        // Its caller may have seen later lines at another copy.
        if self.judge_order((config, number), order, is_stop).is_err() {
            self.confirm(&[]).await?;
        }
        let earlier_halt = self.last_halt(config, number)?;
        let verdict = || match order.name_if_it_sets_going() {
            Some(name) if self.last_halt(config, number)? > earlier_halt => Err(Refusal::Conflict(
                format!("batch {number} was held, stopped or aborted while its {name} waited"),
            )),
            _ => self.judge_order((config, number), order, is_stop),
        };
        let asked_at = Instant::now();
        // A batch that is shown held may have been restarted this instant.
        while !receipt()?.is_taken || *order == (BatchOrder::Hold {}) {
            verdict()?;
            let conditions = self.await_turn(config, number, order).await?;
            if !is_stop && receipt()?.is_taken {
                break;
            }
            verdict()?;
            let points = values.iter().map(|&(id, it)| (line.catalog.point(id).name.into(), it));
            // A revision may have come while it waited for its turn.
            let meanings =
                values.iter().map(|it| (line.catalog.name(it.0), self.meaning(it.0, it.1)));
            let request =
                WriteRequest { points: points.collect(), conditions, meanings: meanings.collect() };
            // Any other order names what it is for, but a hold's repeat could undo a restart.
            let key = if is_stop { terms.key.clone() } else { None };
            match self.write_now(caller, request, Terms { key, ..terms.clone() }).await {
                Err(Refusal::Changed(_)) if asked_at.elapsed() < PATIENCE * 2 => {
                    tokio::time::sleep(LOOK_EVERY).await
                }
                Err(refusal) => return Err(refusal),
                Ok(_) => break,
            }
        }
        let began = Instant::now();
        while !receipt()?.is_taken && began.elapsed() < PATIENCE {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        receipt()
    }

    /// The batch, if this is the repeat of a start with a formula, which may have been changed or removed since.
    async fn started_already(
        &self,
        caller: &Caller,
        (unit, number): (&str, u32),
        order: &BatchOrder,
    ) -> Result<Option<Batch>, Refusal> {
        let BatchOrder::Start { formula: Some(_), .. } = order else { return Ok(None) };
        self.confirm(&[]).await?;
        let record = self.batch_record(unit, number)?;
        Ok(record.filter(|it| is_taken(it, order, caller.name())).map(|it| it.batch))
    }

    /// Whether the batch's state allows this order.
    fn judge_order(
        &self,
        (config, number): (&BatchUnit, u32),
        order: &BatchOrder,
        is_stop: bool,
    ) -> Result<(), Refusal> {
        let (line, unit) = (self.line(), &*config.name);
        let last = record::batches(&*self.book_of(unit)?).next().map(|it| it.summary(line, unit));
        // No halt waits for a record that lacks what control does.
        let (state, live) = self.live_batch(config)?;
        let newest = last.as_ref().map_or(0, |it| it.number);
        let is_ahead =
            |it: &Batch| it.number > newest || it.number == newest && state == State::Survivor;
        let last = live.filter(|it| is_stop && is_ahead(it)).or(last);
        let next = self.next_number(config, last.as_ref().map_or(0, |it| it.number))?;
        if is_stop && number == next && self.has_saved_start(config, next)? {
            return Ok(());
        }
        check(last.as_ref(), next, number, order).or_else(|refusal| {
            let forestalled =
                self.batch_record(unit, number)?.and_then(|it| rivals::winner(&it, order));
            Err(forestalled.map_or(refusal, Refusal::Conflict))
        })
    }

    /// The version of the last hold, stop or abort that names this batch.
    fn last_halt(&self, unit: &BatchUnit, number: u32) -> Result<Option<impl Ord>, Refusal> {
        let (_, halts) =
            self.sample_at_once(&[unit.points.hold, unit.points.stop, unit.points.abort])?;
        let halts = halts.iter().filter(|it| it.latest() == Some(number.into()));
        Ok(halts.filter_map(|it| it.version).max())
    }

    /// The number after the `newest` that this line has given, or if it has given none, after that of its backup.
    fn next_number(&self, unit: &BatchUnit, newest: u32) -> Result<u32, Refusal> {
        if newest > 0 {
            return Ok(newest.saturating_add(1));
        }
        let (_, earlier) = self.sample_at_once(&[unit.points.earlier])?;
        Ok((earlier[0].latest().unwrap_or(0.0) as u32).saturating_add(1))
    }

    /// Whether a start of that batch is saved.
    fn has_saved_start(&self, unit: &BatchUnit, next: u32) -> Result<bool, Refusal> {
        let (_, starts) =
            self.sample_at_once(&Vec::from_iter(unit.recipes.iter().map(|it| it.start)))?;
        Ok(starts.iter().any(|it| it.latest() == Some(next.into())))
    }

    /// This copy's state, and the unit's last batch as control's own points show it.
    fn live_batch(&self, unit: &BatchUnit) -> Result<(State, Option<Batch>), Refusal> {
        let (ours, live) = self.sample_at_once(&[unit.points.number, unit.points.state])?;
        let shown = live[0].latest().filter(|&it| it > 0.0).zip(live[1].latest());
        // An idle unit shows a number only if that is its backup's.
        let shown = shown.filter(|&(_, state)| BatchState::of(state) != BatchState::Idle);
        let batch = shown.map(|(number, state)| Batch {
            number: number as u32,
            state: BatchState::of(state).to_string(),
            why: Some("that is not saved until a majority is back".into()),
            ..Batch::default()
        });
        Ok((ours, batch))
    }

    /// A blackout suspends an end that is under way, and the record shows that only when control is back. So if the
    /// record has said nothing since the line that was `seen`, control must show now that the batch is ending.
    fn may_be_suspended(
        &self,
        unit: &BatchUnit,
        order: &BatchOrder,
        batch: Option<&Batch>,
        seen: Option<u64>,
    ) -> Result<bool, Refusal> {
        let is_old_news = batch.is_some_and(|it| Some(it.line) == seen && !it.has_ended());
        if !is_old_news || !matches!(order, BatchOrder::Stop {} | BatchOrder::Abort {}) {
            return Ok(false);
        }
        let (_, live) = self.sample_at_once(&[unit.points.state])?;
        let state = live[0].latest().map(|it| BatchState::of(it).to_string());
        Ok(live[0].quality == Quality::Stale || !state.is_some_and(|it| has_halted(order, &it)))
    }

    /// A survivor saves no record, and may have missed some. So only control shows whether a halt has been taken.
    fn with_unsaved_halt(
        &self,
        (unit, number): (&BatchUnit, u32),
        order: &BatchOrder,
        saved: BatchReceipt,
    ) -> Result<BatchReceipt, Refusal> {
        let (State::Survivor, Some(live)) = self.live_batch(unit)? else { return Ok(saved) };
        if live.number != number || saved.batch.as_ref().is_some_and(|it| it.state == live.state) {
            return Ok(saved);
        }
        let Batch { state, why, .. } = live;
        Ok(BatchReceipt {
            is_taken: has_halted(order, &state),
            batch: Some(Batch { number, state, why, ..saved.batch.unwrap_or_default() }),
        })
    }

    /// For each unit to which a write gives an order: its book of signatures, and the caller's name.
    pub(super) fn signatures(
        &self,
        caller: &Caller,
        values: &[(PointId, f64)],
    ) -> Vec<(String, String)> {
        let is_ordered =
            |unit: &&BatchUnit| unit.orders().any(|order| values.iter().any(|it| it.0 == order));
        let units = self.line().batch_units.iter().filter(is_ordered);
        units.map(|it| (BatchUnit::signatures_of(&it.name), caller.name().into())).collect()
    }

    /// Ask for these after the record's book, which then has no line that they lack.
    fn notes_of(&self, unit: &str) -> Result<record::Notes, Refusal> {
        Ok(record::Notes {
            signatures: self.book_named(&BatchUnit::signatures_of(unit))?,
            labels: self.book_named(&Label::book_of(unit))?,
        })
    }

    fn book_of(&self, unit: &str) -> Result<Arc<Book>, Refusal> {
        self.book_named(&BatchUnit::book_of(unit))
    }

    fn book_named(&self, name: &str) -> Result<Arc<Book>, Refusal> {
        self.look(|thread, now| open_state(thread, now).and(thread.replica.book(name)))
            .map_err(|error| self.refusal(error))
    }
}

fn unit_named<'a>(line: &'a Line, name: &str) -> Result<&'a BatchUnit, Refusal> {
    line.batch_units.iter().find(|it| it.name == name).ok_or_else(|| {
        Refusal::Invalid(format!("this line has no unit {name:.80} that makes batches"))
    })
}

fn is_a_stop(order: &BatchOrder) -> bool {
    matches!(order, BatchOrder::Hold {} | BatchOrder::Stop {} | BatchOrder::Abort {})
}

/// Someone else's batch of the same number, or their answer to the same question, is not ours.
fn is_taken(record: &BatchRecord, order: &BatchOrder, caller: &str) -> bool {
    let (batch, lines) = (&record.batch, || record.lines.iter());
    let is_callers = |it: &api::RecordLine| it.by.as_ref().is_none_or(|by| by == caller);
    match order {
        BatchOrder::Start { recipe, lot, formula, parameters, .. } => {
            let departs = |it: &api::RecordLine| {
                it.kind == "departure"
                    && it.name.as_ref().is_some_and(|it| !parameters.contains_key(it))
            };
            batch.recipe.as_ref() == Some(recipe)
                && (&batch.lot, &batch.formula) == (lot, formula)
                && !lines().any(departs)
                && parameters.iter().all(|(name, it)| batch.parameters.get(name) == Some(it))
                && lines().find(|it| it.kind == "order").is_some_and(is_callers)
        }
        BatchOrder::Hold {} | BatchOrder::Stop {} | BatchOrder::Abort {} => {
            has_halted(order, &batch.state)
        }
        BatchOrder::Restart { line } => {
            let mut states =
                lines().filter(|it| it.kind == "state").skip_while(|it| it.line != *line);
            let mut orders = lines().filter(|it| it.kind == "order" && it.line > *line);
            states.nth(1).is_some_and(|it| it.text.as_deref() == Some("restarting"))
                && orders.next().is_none_or(|it| it.name.as_deref() != Some("run"))
        }
        BatchOrder::Answer { line, value } => answer_to(&record.lines, *line)
            .is_some_and(|it| it.value == Some(*value) && is_callers(it)),
        _ => unreachable!("a correction has its own verdict"),
    }
}

/// The answer to the question that was asked at this line.
fn answer_to(lines: &[api::RecordLine], line: u64) -> Option<&api::RecordLine> {
    let mut since = lines.iter().skip_while(|it| it.line != line);
    let step = &since.next().filter(|it| it.kind == "asked")?.step;
    let next = since.find(|it| it.step == *step && !["report", "output"].contains(&&*it.kind));
    next.filter(|it| it.kind == "answered")
}

/// A stop that cannot run is held again at once, and has been taken all the same.
fn has_halted_since(record: &BatchRecord, order: &BatchOrder, seen: Option<u64>) -> bool {
    let states = record.lines.iter().filter(|it| it.kind == "state" && Some(it.line) > seen);
    *order == (BatchOrder::Stop {})
        && states.filter_map(|it| it.text.as_deref()).any(|it| has_halted(order, it))
}

fn has_halted(order: &BatchOrder, state: &str) -> bool {
    matches!(
        (order, state),
        (BatchOrder::Hold {}, "holding" | "held")
            | (BatchOrder::Stop {}, "stopping" | "stopped")
            | (BatchOrder::Abort {}, "aborting" | "aborted")
    )
}

/// Refuses what control would ignore.
fn check(last: Option<&Batch>, next: u32, number: u32, order: &BatchOrder) -> Result<(), Refusal> {
    let refuse = |why: String| Err(Refusal::Conflict(why));
    match (order, last) {
        (BatchOrder::Start { .. }, Some(it)) if !it.has_ended() => {
            refuse(format!("batch {} is {}: let it end, or stop or abort it", it.number, it.state))
        }
        (BatchOrder::Start { .. }, _) if number == next => Ok(()),
        (BatchOrder::Start { .. }, _) => {
            refuse(format!("the next batch is {next}, and not {number}"))
        }
        (_, None) => refuse("this unit has made no batch".into()),
        (_, Some(it)) if it.number != number => {
            refuse(format!("the unit's batch is {}, and not {number}", it.number))
        }
        (BatchOrder::Restart { line }, Some(it)) if it.state == "held" && it.line != *line => {
            refuse(format!(
                "batch {number} has been held anew, or corrected: {}",
                it.why.as_deref().unwrap_or("look again")
            ))
        }
        (BatchOrder::Restart { .. }, Some(it)) if it.is_stranded => {
            refuse(format!("batch {number} cannot go on: {}", Batch::WHEN_STRANDED))
        }
        (BatchOrder::Restart { .. }, Some(it))
            if let Some(question) = it.questions.iter().find(|it| it.settles_a_dose) =>
        {
            refuse(format!(
                "batch {number} cannot go on until this is answered: {} asks: {}",
                question.step, question.text
            ))
        }
        (BatchOrder::Answer { line, value }, Some(it)) => {
            match it.questions.iter().find(|it| it.line == *line) {
                Some(it) if (it.min..=it.max).contains(value) => Ok(()),
                Some(it) => Err(Refusal::Invalid(format!("answer from {} to {}", it.min, it.max))),
                None => refuse("that question no longer stands".into()),
            }
        }
        (_, Some(it)) => match (order, &*it.state) {
            (BatchOrder::Restart { .. }, "held")
            | (
                BatchOrder::Hold {} | BatchOrder::Stop {} | BatchOrder::Abort {},
                "running" | "holding" | "held" | "restarting",
            )
            | (BatchOrder::Stop {} | BatchOrder::Abort {}, "stopping")
            | (BatchOrder::Abort {}, "aborting") => Ok(()),
            (_, state) => refuse(format!("batch {number} is {state}, and cannot take that order")),
        },
    }
}

fn values_for(
    unit: &BatchUnit,
    number: u32,
    order: &BatchOrder,
) -> Result<Vec<(PointId, f64)>, Refusal> {
    let (points, number) = (unit.points, f64::from(number));
    Ok(match order {
        BatchOrder::Hold {} => vec![(points.hold, number)],
        BatchOrder::Stop {} => vec![(points.stop, number)],
        BatchOrder::Abort {} => vec![(points.abort, number)],
        BatchOrder::Restart { line } => vec![(points.restart, *line as f64)],
        BatchOrder::Answer { line, value } => {
            vec![(points.prompt, *line as f64), (points.answer, *value)]
        }
        BatchOrder::Start { recipe, parameters, .. } => {
            let recipe = amounts::recipe_named(unit, recipe)?;
            let amounts = recipe
                .parameters
                .iter()
                .filter_map(|(name, point)| Some((*point, *parameters.get(name)?)));
            amounts.chain([(recipe.start, number)]).collect()
        }
        _ => unreachable!("a correction is no write"),
    })
}
