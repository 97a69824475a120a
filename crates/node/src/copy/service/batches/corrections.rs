//! Corrections of a held batch. Control judges each, so this only saves it and reads the verdict from the record.

use std::time::Instant;

use baton_api::{Batch, BatchOrder, BatchReceipt, HandPhase, Quantity, RecordKind, WriteRequest};
use baton_control::batch::{Correction, Entry, HandInput, Order, Wanted};
use baton_model::{BatchUnit, Line};

use super::{LOOK_EVERY, PATIENCE, Refusal, Service, Terms, record, unit_named};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::records::Remark;

/// What the record says of a correction.
enum Verdict {
    /// Nothing yet.
    Open,
    /// It was taken at this line.
    Taken(u64),
    Refused(String),
}

/// One correction, and the hold that it is meant for.
struct Case<'a> {
    unit: &'a str,
    number: u32,
    wanted: Wanted,
}

fn is_a_repeat(saved: &Wanted, wanted: &Wanted) -> bool {
    (saved.line, &saved.by, &saved.correction) == (wanted.line, &wanted.by, &wanted.correction)
}

/// The line that it names, if the order is a correction.
pub(super) fn correction_in(order: &BatchOrder) -> Option<(u64, Correction)> {
    Some(match order.clone() {
        BatchOrder::Set { line, parameters } => (line, Correction::Set(Vec::from_iter(parameters))),
        BatchOrder::Skip { line, step } => (line, Correction::Skip(step)),
        BatchOrder::Repeat { line, step } => (line, Correction::Repeat(step)),
        BatchOrder::Run { line, phase, inputs } => {
            (line, Correction::Run { phase, inputs: Vec::from_iter(inputs) })
        }
        _ => return None,
    })
}

pub(super) fn hand_phases(line: &Line, unit: &BatchUnit) -> Vec<HandPhase> {
    let quantity = |HandInput { name, is_a_time, span: (min, max), initial, .. }| Quantity {
        name,
        unit: if is_a_time { "s" } else { "" }.into(),
        min,
        max,
        initial,
    };
    let mut all = Vec::new();
    for phase in unit.phases.iter().filter(|phase| phase.on.is_empty()) {
        let inputs = HandInput::all(line, unit, phase).into_iter().map(quantity).collect();
        all.push(HandPhase { name: phase.name.clone(), inputs });
    }
    all
}

impl Service {
    pub(super) async fn correct_batch(
        &self,
        caller: &Caller,
        (unit, number): (&str, u32),
        (line, correction): (u64, Correction),
        terms: &Terms,
    ) -> Result<BatchReceipt, Refusal> {
        self.check_limits(terms, || false)?;
        self.require(caller, Role::Operator)?;
        unit_named(self.line(), unit)?;
        let words = correction.words();
        let change =
            Change::Correction { unit, number, asked: &words[..words.floor_char_boundary(2_000)] };
        let wanted = Wanted { serial: 0, line, by: caller.name().into(), correction };
        let work = self.carry_out(caller, Case { unit, number, wanted }, terms);
        let outcome =
            |it: &BatchReceipt| if it.is_taken { Outcome::Done } else { Outcome::Unknown };
        self.on_behalf_of(caller, Role::Operator, change, work, outcome).await
    }

    async fn carry_out(
        &self,
        caller: &Caller,
        mut case: Case<'_>,
        terms: &Terms,
    ) -> Result<BatchReceipt, Refusal> {
        // Its caller may have seen later lines at another copy, or have asked there first.
        self.confirm(&[]).await?;
        let unit = unit_named(self.line(), case.unit)?;
        let (number, earlier_halt) = (case.number, self.last_halt(unit, case.number)?);
        let is_halted = || Ok(self.last_halt(unit, number)? > earlier_halt);
        let earlier_try = self.open_correction(&case)?.filter(|it| is_a_repeat(it, &case.wanted));
        case.wanted.serial = earlier_try.map_or(0, |it| it.serial);
        if case.wanted.serial == 0 && matches!(self.verdict(&case)?, Verdict::Open) {
            let saved = self.save_bookmark(terms, None, |service| {
                service.check_case(&case)?;
                // The unit has one bookmark, so this would take the other's place.
                if let Some(open) = service.open_correction(&case)?
                    && !is_a_repeat(&open, &case.wanted)
                {
                    return Err(Refusal::Conflict(format!(
                        "{} has asked batch {} to {}, and control has yet to judge that: try again when it has",
                        open.by,
                        case.number,
                        open.correction.words()
                    )));
                }
                let Case { unit, number, wanted } = &mut case;
                let last = service.bookmark(&Wanted::bookmark_of(unit))?;
                wanted.serial = last.as_ref().and_then(Wanted::of).map_or(0, |it| it.serial) + 1;
                let text = format!("asked batch {number} to {}", wanted.correction.words());
                let remark = Remark::new(RecordKind::Order, format!("{unit}-BATCH"), text);
                Ok((wanted.append(unit), remark.by(caller)))
            });
            // An earlier try may have been taken just now.
            if let Err(refusal) = saved.await
                && !matches!(self.verdict(&case), Ok(Verdict::Taken(_)))
            {
                return Err(refusal);
            }
        }
        let is_taken =
            match (self.await_verdict(|| self.verdict(&case)).await?, &case.wanted.correction) {
                (Some(line), Correction::Run { .. }) => {
                    self.start_run(caller, &case, line, is_halted, terms).await?
                }
                (line, _) => line.is_some(),
            };
        let batch = self.batch_record(case.unit, case.number)?.map(|record| record.batch);
        Ok(BatchReceipt { is_taken, batch })
    }

    /// The line at which it was taken, unless that is not known in time.
    async fn await_verdict(
        &self,
        verdict: impl Fn() -> Result<Verdict, Refusal>,
    ) -> Result<Option<u64>, Refusal> {
        let began = Instant::now();
        loop {
            match verdict()? {
                Verdict::Taken(line) => return Ok(Some(line)),
                Verdict::Refused(why) => return Err(Refusal::Conflict(why)),
                Verdict::Open if began.elapsed() >= PATIENCE => return Ok(None),
                Verdict::Open => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }

    /// What starts machinery is an order like a resume, which lapses, and which a later halt makes void.
    async fn start_run(
        &self,
        caller: &Caller,
        case: &Case<'_>,
        readied_at: u64,
        is_halted: impl Fn() -> Result<bool, Refusal>,
        terms: &Terms,
    ) -> Result<bool, Refusal> {
        let verdict = || {
            let mut why = "it has been given another order";
            let entries = self.entries_after(case, readied_at + 1)?;
            for (line, entry) in &entries {
                match entry {
                    Entry::Order { order: Order::Run, .. } => return Ok(Verdict::Taken(*line)),
                    Entry::Cause { why: cause, .. } => why = cause,
                    Entry::State { .. } => {
                        return Ok(Verdict::Refused(format!("the phase was not run: {why}")));
                    }
                    _ => {}
                }
            }
            Ok(Verdict::Open)
        };
        if matches!(verdict()?, Verdict::Open) {
            let unit = unit_named(self.line(), case.unit)?;
            let resume = BatchOrder::Restart { line: readied_at };
            let conditions = self.await_turn(unit, case.number, &resume).await?;
            if is_halted()? {
                let words = "the phase was not run: its batch was held while the order waited";
                return Err(Refusal::Conflict(words.into()));
            }
            let restart = self.line().catalog.name(unit.points.restart);
            let points = [(restart, readied_at as f64)].into_iter().collect();
            let request = WriteRequest { points, conditions, meanings: [].into() };
            self.write_now(caller, request, Terms { key: None, ..terms.clone() }).await?;
        }
        Ok(self.await_verdict(verdict).await?.is_some())
    }

    /// The correction that is saved for the case's hold, unless control has refused it.
    fn open_correction(&self, case: &Case<'_>) -> Result<Option<Wanted>, Refusal> {
        let mark = self.bookmark(&Wanted::bookmark_of(case.unit))?;
        let Some(saved) = mark.as_ref().and_then(Wanted::of) else { return Ok(None) };
        let is_refused = |(_, entry): &(u64, Entry)| matches!(entry, Entry::Refused { serial, .. } if *serial == saved.serial);
        let is_open = saved.line == case.wanted.line
            && !self.entries_after(case, saved.line)?.iter().any(is_refused);
        Ok(is_open.then_some(saved))
    }

    fn verdict(&self, case: &Case<'_>) -> Result<Verdict, Refusal> {
        let (number, wanted) = (case.number, &case.wanted);
        for (line, entry) in self.entries_after(case, wanted.line)? {
            let why = match entry {
                Entry::Corrected { by, correction, .. } => {
                    if (&by, &correction) == (&wanted.by, &wanted.correction) {
                        return Ok(Verdict::Taken(line));
                    }
                    format!(
                        "{by} has had batch {number} {} meanwhile: look again",
                        correction.words()
                    )
                }
                Entry::Refused { serial, why, .. } if serial == wanted.serial => {
                    format!("batch {number} cannot {}: {why}", wanted.correction.words())
                }
                Entry::State { state, .. } => {
                    format!("batch {number} has left that hold, and was {state}: look again")
                }
                _ => continue,
            };
            return Ok(Verdict::Refused(why));
        }
        Ok(Verdict::Open)
    }

    /// Those of the case's batch, if that has this line and was held at it.
    fn entries_after(&self, case: &Case<'_>, line: u64) -> Result<Vec<(u64, Entry)>, Refusal> {
        let book = self.book_of(case.unit)?;
        let saved = record::batches(&book).find(|saved| saved.number() == Some(case.number));
        Ok(saved.map(|saved| saved.entries_after_hold(line)).unwrap_or_default())
    }

    /// Refuses what needs no word of control's, so that a slip of the pen stays off the batch's record.
    fn check_case(&self, Case { unit, number, wanted }: &Case<'_>) -> Result<(), Refusal> {
        let (line, book) = (self.line(), self.book_of(unit)?);
        let conflict = |why: String| Err(Refusal::Conflict(why));
        let Some(saved) = record::batches(&book).next() else {
            return conflict("this unit has made no batch".into());
        };
        let Batch { number: last, state, line: held_at, .. } = saved.summary(line, unit);
        if last != *number {
            return conflict(format!("the unit's batch is {last}, and not {number}"));
        }
        if state != "held" {
            return conflict(format!(
                "batch {number} is {state}, and only a held one can be corrected"
            ));
        }
        if held_at != wanted.line {
            return conflict(format!(
                "batch {number} has been held anew, or corrected: look again"
            ));
        }
        if saved.bytes() >= Wanted::MOST_RECORD_BYTES {
            return conflict(format!(
                "the record of batch {number} has no room for more corrections"
            ));
        }
        let Some(plan) = saved.plan() else {
            return conflict(format!("the record of batch {number} lacks its recipe"));
        };
        let invalid = |why| Refusal::Invalid(format!("batch {number} cannot take that: {why}"));
        plan.check(&wanted.correction).map_err(invalid)?;
        let Correction::Run { phase: name, inputs } = &wanted.correction else { return Ok(()) };
        let config = unit_named(line, unit)?;
        let phases = || config.phases.iter().filter(|phase| phase.on.is_empty());
        let Some(phase) = phases().find(|phase| phase.name == *name) else {
            let known = Vec::from_iter(phases().map(|phase| &*phase.name)).join(", ");
            return Err(invalid(format!("{unit} can run {known}, and not {name:.80}")));
        };
        HandInput::values(&HandInput::all(line, config, phase), name, inputs)
            .map(drop)
            .map_err(invalid)
    }
}
