//! From the saved lines of a unit's book to what people are shown.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_api::{Batch, BatchRecord, BatchStep, Quantity, Question, RecordLine};
use baton_control::AlarmState;
use baton_control::batch::{
    Correction, Entry, FED_AT_MOST, Label, Order, Plan, PlannedParameter, Values, settles_a_dose,
};
use baton_model::{BatchState, BookLine, Line};
use baton_points::Book;

use super::marks::Mark;

const GAP: &str = "a reseed has given up earlier lines; those that follow say how the batch stood";
const LEFTOVERS: &str =
    "an earlier batch may have left something there, and another has yet to be warned";

/// The lines of one batch.
pub struct Saved<'a> {
    /// In order.
    lines: Vec<(&'a BookLine, Entry)>,
    /// Whether its unit has begun another since.
    is_over: bool,
}

/// What has come with a unit's orders. Each line has the index of its order's entry for a number.
#[derive(Default)]
pub struct Notes {
    pub signatures: Arc<Book>,
    pub labels: Arc<Book>,
}

/// Newest first. The last may lack its first lines, and after a reseed any may lack some.
pub fn batches(book: &Book) -> impl Iterator<Item = Saved<'_>> {
    let mut rest = book.lines().rev().filter_map(|it| Some((it, Entry::of(it)?))).peekable();
    (0..).map_while(move |nth| {
        let mut batch = Saved { lines: Vec::new(), is_over: nth > 0 };
        while let Some((line, entry)) = rest.next() {
            let is_first = matches!(entry, Entry::Begun { .. });
            batch.lines.push((line, entry));
            let follows_hole = rest.peek().is_some_and(|it| it.0.number + 1 < line.number);
            let is_another = |number| rest.clone().find_map(|it| number_in(&it.1)) != Some(number);
            if is_first || follows_hole && batch.number().is_some_and(is_another) {
                break;
            }
        }
        batch.lines.reverse();
        Some(batch).filter(|it| it.number().is_some())
    })
}

fn number_in(entry: &Entry) -> Option<u32> {
    let (Entry::State { number, .. } | Entry::Gap { number, .. }) = *entry else { return None };
    Some(number)
}

impl Saved<'_> {
    pub fn number(&self) -> Option<u32> {
        self.lines.iter().find_map(|it| number_in(&it.1))
    }

    pub fn plan(&self) -> Option<Plan> {
        Plan::in_record(self.lines.iter().map(|(_, entry)| entry))
    }

    /// The names of the units that its steps have taken, and that it has not released.
    pub fn vessels_taken<'u>(&self, unit: &'u baton_model::BatchUnit) -> Vec<&'u str> {
        let mut taken = Vec::new();
        for (_, entry) in &self.lines {
            match entry {
                Entry::Step { phase: name, .. } => {
                    for phase in unit.phases.iter().filter(|phase| phase.name == *name) {
                        let needed = [&unit.name, &phase.unit].into_iter().chain(&phase.needs);
                        taken.extend(needed.map(String::as_str));
                    }
                }
                Entry::Released { unit: released } => taken.retain(|name| name != released),
                _ => {}
            }
        }
        taken
    }

    pub fn mark(&self) -> Mark {
        let start = self.lines.iter().find_map(|(_, entry)| match *entry {
            Entry::Order { order: Order::Start, index } => Some(index),
            _ => None,
        });
        let line = self.lines.first().map_or(0, |(line, _)| line.number);
        Mark { line, start: start.unwrap_or(0) }
    }

    pub fn last_line(&self) -> u64 {
        self.lines.last().map_or(0, |(line, _)| line.number)
    }

    /// Whether later batches have pushed out its first lines. After a reseed it begins with a gap instead.
    pub fn is_cut_off(&self) -> bool {
        !self
            .lines
            .iter()
            .any(|(_, entry)| matches!(entry, Entry::Begun { .. } | Entry::Gap { .. }))
    }

    pub fn bytes(&self) -> u64 {
        self.lines.iter().map(|(line, _)| line.body.len() as u64).sum()
    }

    /// Those that follow this line, each with its number. There are none unless the batch was held at it.
    pub fn entries_after_hold(self, number: u64) -> Vec<(u64, Entry)> {
        let all = self.lines.into_iter().map(|(line, entry)| (line.number, entry));
        let mut rest = all.skip_while(|&(line, _)| line != number);
        match rest.next() {
            Some((_, Entry::State { state: BatchState::Held, .. })) => rest.collect(),
            _ => Vec::new(),
        }
    }

    /// Its parameters, each with its present amount.
    fn adjustable(&self, batch: &Batch, plan: Plan) -> Vec<Quantity> {
        let Some((_, Entry::Begun { units, .. })) = self.lines.first() else { return Vec::new() };
        let mut all = Vec::new();
        for (PlannedParameter { name, span: (min, max), .. }, unit) in
            plan.parameters.into_iter().zip(units)
        {
            let initial = batch.corrected.get(&name).or(batch.parameters.get(&name)).copied();
            all.push(Quantity { name, unit: unit.clone(), min, max, initial });
        }
        all
    }

    pub fn summary(&self, line: &Line, unit: &str) -> Batch {
        self.record(line, unit, &Notes::default()).batch
    }

    pub fn record(&self, line: &Line, unit: &str, notes: &Notes) -> BatchRecord {
        let is_whole = matches!(self.lines.first(), Some((_, Entry::Begun { .. })))
            && self.lines.windows(2).all(|it| it[0].0.number + 1 == it[1].0.number);
        let (mut batch, mut lines) = (Batch::default(), Vec::new());
        let (plan, mut steps, mut last) = (self.plan(), BTreeMap::new(), 0);
        for (saved, entry) in &self.lines {
            // In a hole, a phase may have gone on to another step.
            if std::mem::replace(&mut last, saved.number) + 1 < saved.number {
                steps.clear();
            }
            let unix_ms = Some(saved.unix_ms).filter(|&it| it > 0);
            let mut row = RecordLine {
                line: saved.number,
                unix_ms,
                kind: <&str>::from(entry).into(),
                ..RecordLine::default()
            };
            row.by = author(entry, &notes.signatures);
            add(&mut batch, &row, entry);
            row.step = add_to_step(&mut batch, (unit, &mut steps), plan.as_ref(), &row, entry);
            lines.extend(spell(row.clone(), entry.clone()));
            if let Some(label) = label_of(entry, &notes.labels) {
                lines.extend(add_label(&mut batch, &row, label));
            }
        }
        if self.is_over && !batch.has_ended() {
            (batch.state, batch.is_stranded) = (Batch::UNKNOWN_END.into(), false);
            batch.why = Some("a reseed has given up the end of its record".into());
            batch.questions.clear();
        }
        if !batch.has_ended()
            && let Some(plan) = plan
        {
            add_steps_to_come(&mut batch, &plan, unit);
            if batch.state == "held" {
                batch.adjustable = self.adjustable(&batch, plan);
            }
        }
        BatchRecord { line_name: line.name.clone(), unit: unit.into(), is_whole, batch, lines }
    }
}

fn author(entry: &Entry, signatures: &Book) -> Option<String> {
    if let Entry::Corrected { by, .. } | Entry::Refused { by, .. } = entry {
        return Some(by.clone());
    }
    let (Entry::Order { index, .. } | Entry::Answered { index, .. }) = *entry else { return None };
    Some(String::from_utf8_lossy(note_at(signatures, index)?).into())
}

fn label_of(entry: &Entry, labels: &Book) -> Option<Label> {
    let json = match entry {
        Entry::Order { order: Order::Start, index } => note_at(labels, *index)?,
        Entry::Label(json) => json,
        _ => return None,
    };
    serde_json::from_slice(json).ok()
}

fn note_at(book: &Book, index: u64) -> Option<&[u8]> {
    let line = book.after(index.checked_sub(1)?).next()?;
    (line.number == index).then_some(&line.body)
}

/// Returns the rows that follow the start's.
fn add_label(batch: &mut Batch, start: &RecordLine, label: Label) -> Vec<RecordLine> {
    let row = |kind: &str| RecordLine { kind: kind.into(), by: None, ..start.clone() };
    let mut rows = Vec::new();
    if let Some(lot) = label.lot {
        rows.push(RecordLine { name: Some(lot.clone()), ..row("lot") });
        batch.lot = Some(lot);
    }
    if let Some((name, version)) = label.formula {
        let text = Some(format!("version {version}"));
        rows.push(RecordLine { name: Some(name.clone()), text, ..row("formula") });
        batch.formula = Some(name);
    }
    for name in label.departures {
        let (value, text) = (batch.parameters.get(&name).copied(), "is not the formula's".into());
        rows.push(RecordLine { name: Some(name), value, text: Some(text), ..row("departure") });
    }
    rows
}

/// A row for the line, and one for each of its values.
fn spell(mut row: RecordLine, entry: Entry) -> Vec<RecordLine> {
    let mut values = ("output", Values::new());
    let mut units = Vec::new().into_iter();
    match entry {
        Entry::Begun { number, recipe, parameters, units: of_parameters, .. } => {
            units = of_parameters.into_iter();
            (row.name, row.value, values) =
                (Some(recipe), Some(number.into()), ("parameter", parameters));
        }
        Entry::Revision(number) => row.value = Some(number as f64),
        Entry::Order { order, .. } => row.name = Some(order.to_string()),
        Entry::State { state, .. } => row.text = Some(state.to_string()),
        Entry::Cause { why, .. } => row.text = Some(why),
        Entry::Step { phase, inputs, .. } => {
            (row.name, row.text, values) =
                (Some(phase), Some(BatchState::Starting.to_string()), ("input", inputs));
            row.kind = "phase".into();
        }
        Entry::Phase { phase, state, outputs } => {
            (row.name, row.text, values.1) = (Some(phase), Some(state.to_string()), outputs);
        }
        Entry::Report { phase, outputs } => (row.name, values.1) = (Some(phase), outputs),
        Entry::Asked { prompt, text, .. } => (row.name, row.text) = (Some(prompt), Some(text)),
        Entry::Answered { prompt, value, .. } => {
            (row.name, row.value) = (Some(prompt), Some(value))
        }
        Entry::Alarm { alarm, state } => {
            let state = AlarmState::from_repr(state.into());
            (row.name, row.text) = (Some(alarm), state.map(|it| format!("{it:?}").to_lowercase()));
        }
        Entry::Upset { subject, text, value, .. } => {
            (row.name, row.text, row.value) = (Some(subject), Some(text), value)
        }
        Entry::Full => row.text = Some("no more alarms or interim reports are entered".into()),
        Entry::Gap { number, recipe, parameters } => {
            (row.name, row.value, values) =
                (recipe, Some(number.into()), ("parameter", parameters));
            row.text = Some(GAP.into());
        }
        Entry::Found { phase, state, .. } => {
            (row.name, row.text) = (Some(phase), Some(state.to_string()));
        }
        Entry::Waiting { equipment, unit, .. } => {
            (row.name, row.text) = (Some(equipment), Some(format!("{unit} has it")));
        }
        Entry::Released { unit } => row.name = Some(unit),
        Entry::Kept { values: kept } => {
            (row.text, values) =
                (Some("the resume or the batch's end puts these back".into()), ("setting", kept));
        }
        Entry::Plan { recipe, steps, .. } => {
            let steps = Vec::from_iter(steps.into_iter().map(|step| step.name));
            (row.name, row.text) = (Some(recipe), Some(steps.join(", ")));
        }
        Entry::Corrected { correction, replaced, withheld, .. } => {
            return spell_correction(row, &correction, &replaced, withheld);
        }
        Entry::Refused { correction, why, .. } => {
            row.text = Some(format!("to {}: {why}", correction.words()));
        }
        Entry::Inputs { phase, inputs } => (row.name, values) = (Some(phase), ("input", inputs)),
        Entry::Leftovers { unit } => (row.name, row.text) = (Some(unit), Some(LEFTOVERS.into())),
        // Its parts have rows of their own.
        Entry::Label(_) => return Vec::new(),
        Entry::Footing(_) => row.text = Some("the batch relies on its phases as they are".into()),
        Entry::Withdrawn { .. } => {}
    }
    with_values(row, values, units)
}

fn with_values(
    row: RecordLine,
    (kind, values): (&str, Values),
    mut units: impl Iterator<Item = String>,
) -> Vec<RecordLine> {
    let of_value = |(name, value): (String, f64)| {
        let value = Some(value).filter(|it| it.is_finite());
        let mut text = units.next().filter(|unit: &String| !unit.is_empty());
        if value.is_none() && name == FED_AT_MOST {
            text = Some("unknown".into());
        }
        RecordLine { kind: kind.into(), name: Some(name), value, text, ..row.clone() }
    };
    [row.clone()].into_iter().chain(values.into_iter().map(of_value)).collect()
}

fn spell_correction(
    row: RecordLine,
    correction: &Correction,
    replaced: &[(u8, f64)],
    withheld: Vec<String>,
) -> Vec<RecordLine> {
    let part = |kind: &str, name: &str, text: String| RecordLine {
        kind: kind.into(),
        name: Some(name.into()),
        text: Some(text),
        by: None,
        ..row.clone()
    };
    let text = Some(correction.words());
    let mut rows = vec![RecordLine { kind: "correction".into(), text, ..row.clone() }];
    if let Correction::Set(amounts) = correction {
        for ((name, amount), (_, was)) in amounts.iter().zip(replaced) {
            rows.push(RecordLine {
                value: Some(*amount),
                ..part("set", name, format!("was {was}"))
            });
        }
    }
    for actuator in withheld {
        rows.push(part("withheld", &actuator, "stays safe until a step that moves it runs".into()));
    }
    rows
}

/// A step that is skipped or repeated keeps its row, with what it had reported.
fn add_correction(batch: &mut Batch, correction: &Correction) {
    batch.corrections += 1;
    match correction {
        Correction::Set(amounts) => batch.corrected.extend(amounts.clone()),
        Correction::Skip(name) => {
            if batch.steps.iter().all(|step| step.name != *name) {
                batch.steps.push(BatchStep { name: name.clone(), ..BatchStep::default() });
            }
            for step in batch.steps.iter_mut().filter(|step| step.name == *name) {
                step.state = "skipped".into();
            }
        }
        Correction::Repeat(name) => {
            batch.steps.retain(|step| {
                step.name != *name || step.began_ms.is_some() || step.state != "skipped"
            });
            set_earlier_run_aside(batch, name);
        }
        Correction::Run { .. } => {}
    }
}

/// Its row gets a number, and so leaves its name to the next run.
fn set_earlier_run_aside(batch: &mut Batch, name: &str) {
    let mut names = (1..).map(|run| format!("{name}.{run}"));
    let free = names.find(|it| batch.steps.iter().all(|step| step.name != *it));
    if let Some(step) = batch.steps.iter_mut().find(|step| step.name == name) {
        step.name = free.expect("some number is free");
    }
}

fn add(batch: &mut Batch, row: &RecordLine, entry: &Entry) {
    match *entry {
        Entry::Begun { ref recipe, ref parameters, .. } => {
            (batch.recipe, batch.began_ms) = (Some(recipe.clone()), row.unix_ms);
            batch.parameters.extend(parameters.clone());
        }
        Entry::Gap { number, ref recipe, ref parameters } => {
            (batch.number, batch.recipe) = (number, batch.recipe.take().or(recipe.clone()));
            batch.parameters.extend(parameters.clone());
            batch.questions.clear();
        }
        Entry::Corrected { ref correction, .. } => add_correction(batch, correction),
        Entry::Cause { ref why, is_stranded, .. } => {
            (batch.why, batch.is_stranded) = (Some(why.clone()), is_stranded)
        }
        Entry::State { number, state } => {
            (batch.number, batch.state, batch.line) = (number, state.to_string(), row.line);
            batch.ended_ms = row.unix_ms.filter(|_| !state.is_active());
            batch.questions.retain(|_| state.is_active());
            if state != BatchState::Running {
                batch.steps.retain(|step| step.waits_for.is_none());
            }
            if !matches!(state, BatchState::Holding | BatchState::Held) {
                (batch.why, batch.is_stranded) = (None, false);
            }
        }
        _ => {}
    }
}

fn enter_state(step: &mut BatchStep, state: BatchState, row: &RecordLine) {
    step.state = state.to_string();
    if state == BatchState::Idle {
        step.began_ms = None;
    }
    let has_ended = step.began_ms.is_some() && !state.is_active();
    step.ended_ms = if has_ended { row.unix_ms } else { None };
}

/// Returns the name of the step that a line is about. `steps` has the one for which each phase runs.
fn add_to_step<'a>(
    batch: &mut Batch,
    (unit, steps): (&str, &mut BTreeMap<&'a str, String>),
    plan: Option<&Plan>,
    row: &RecordLine,
    entry: &'a Entry,
) -> Option<String> {
    let named = |step: &str, phase| BatchStep {
        name: step.into(),
        phase: baton_model::BatchUnit::tag_of_phase(unit, phase),
        ..BatchStep::default()
    };
    if let Entry::Found { step, phase, state } = entry {
        if batch.steps.iter().all(|it| it.name != *step) && *state != BatchState::Idle {
            batch.steps.push(named(step, phase));
        }
        let found = batch.steps.iter_mut().filter(|it| it.name == *step);
        for it in found {
            it.state = state.to_string();
        }
        steps.extend(state.is_active().then(|| (&**phase, step.clone())));
        return Some(step.clone());
    }
    if let Entry::Waiting { step, equipment, unit } = entry {
        batch.steps.retain(|it| it.name != *step);
        batch.steps.push(BatchStep {
            name: step.clone(),
            state: BatchState::Idle.to_string(),
            waits_for: Some(format!("{equipment}, which {unit} has")),
            ..BatchStep::default()
        });
        return Some(step.clone());
    }
    // A phase that a hold, a stop or an abort calls is shown as a step of its own name, unless the recipe has one.
    if let Entry::Phase { phase, state: BatchState::Starting, .. } = entry {
        let is_a_steps = plan.is_some_and(|plan| plan.steps.iter().any(|it| it.name == *phase));
        let name = if is_a_steps { format!("{phase}.called") } else { phase.clone() };
        set_earlier_run_aside(batch, &name);
        batch.steps.push(BatchStep { began_ms: row.unix_ms, ..named(&name, phase) });
        steps.insert(phase, name);
    }
    if let Entry::Step { step, phase, inputs, .. } = entry {
        steps.insert(phase, step.clone());
        batch.steps.retain(|it| it.name != *step);
        batch.steps.push(BatchStep {
            state: BatchState::Starting.to_string(),
            began_ms: row.unix_ms,
            inputs: inputs.iter().cloned().collect(),
            ..named(step, phase)
        });
    }
    let name = steps.get(entry.phase()?)?;
    add_to_row(batch, name, row, entry)
}

fn add_to_row(batch: &mut Batch, name: &str, row: &RecordLine, entry: &Entry) -> Option<String> {
    let step = batch.steps.iter_mut().find(|it| it.name == name)?;
    if let Entry::Inputs { inputs, .. } = entry {
        step.inputs.extend(inputs.clone());
    }
    if !matches!(entry, Entry::Report { .. } | Entry::Inputs { .. }) {
        batch.questions.retain(|it| it.step != step.name);
    }
    // What it gave while it was at work says nothing of how it was left. One that is held may be at work too.
    if let Entry::Phase { state, .. } = entry
        && *state != BatchState::Running
        && (["running", "restarting"].contains(&&*step.state)
            || step.state == "held" && !state.is_active())
    {
        step.outputs.clear();
    }
    if let Entry::Phase { outputs, .. } | Entry::Report { outputs, .. } = entry {
        step.outputs.extend(outputs.clone());
        step.outputs.retain(|name, it| it.is_finite() && !name.ends_with(".ET"));
    }
    match *entry {
        Entry::Phase { state, .. } => enter_state(step, state, row),
        Entry::Asked { ref prompt, ref text, span: (min, max), .. } => {
            batch.questions.push(Question {
                line: row.line,
                step: step.name.clone(),
                text: text.clone(),
                min,
                max,
                settles_a_dose: settles_a_dose(prompt),
            });
        }
        _ => {}
    }
    Some(step.name.clone())
}

fn add_steps_to_come(batch: &mut Batch, plan: &Plan, unit: &str) {
    for step in &plan.steps {
        let phase = baton_model::BatchUnit::tag_of_phase(unit, &step.phase);
        let idle = BatchState::Idle.to_string();
        let to_come = match batch.steps.iter().position(|listed| listed.name == step.name) {
            // One that was skipped before it began keeps its place among those to come.
            Some(at)
                if batch.steps[at].state == "skipped" && batch.steps[at].began_ms.is_none() =>
            {
                batch.steps.remove(at)
            }
            Some(at) => {
                batch.steps[at].phase = phase;
                continue;
            }
            None => BatchStep { name: step.name.clone(), state: idle, ..BatchStep::default() },
        };
        batch.steps.push(BatchStep { phase, ..to_come });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_may_have_fed_in_a_hold_does_not_end_with_the_holds_figure() {
        let phase = |state, outputs| Entry::Phase { phase: "DOSE".into(), state, outputs };
        let entries = [
            Entry::Step { step: "DOSE".into(), phase: "DOSE".into(), shape: 0, inputs: vec![] },
            phase(BatchState::Held, vec![("Kg".into(), 21.0)]),
            phase(BatchState::Aborted, vec![]),
        ];
        let (mut batch, mut steps) = (Batch::default(), BTreeMap::new());
        for entry in &entries {
            add_to_step(&mut batch, ("K", &mut steps), None, &RecordLine::default(), entry);
        }
        assert_eq!((&*batch.steps[0].state, batch.steps[0].outputs.get("Kg")), ("aborted", None));
    }

    #[test]
    fn each_run_of_a_holds_phase_keeps_its_own_row() {
        let phase = |state, outputs| Entry::Phase { phase: "FLUSH".into(), state, outputs };
        let entries = Vec::from_iter([1.0, 2.0].into_iter().flat_map(|kg| {
            [
                phase(BatchState::Starting, vec![]),
                phase(BatchState::Complete, vec![("Kg".into(), kg)]),
            ]
        }));
        let (mut batch, mut steps) = (Batch::default(), BTreeMap::new());
        for entry in &entries {
            add_to_step(&mut batch, ("K", &mut steps), None, &RecordLine::default(), entry);
        }
        let rows = Vec::from_iter(batch.steps.iter().map(|step| (&*step.name, step.outputs["Kg"])));
        assert_eq!(rows, [("FLUSH.1", 1.0), ("FLUSH", 2.0)]);
    }

    #[test]
    fn a_step_keeps_its_row_beside_a_holds_phase_of_its_name_and_loses_a_figure_that_was_not_renewed()
     {
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/resin-kettle/kettle.toml");
        let line = Line::load(file).unwrap();
        let plan = Plan::of(&line, &line.batch_units[0], &line.batch_units[0].recipes[0]);
        let name = plan.steps[0].name.clone();
        let phase =
            |phase: &str, state, outputs| Entry::Phase { phase: phase.into(), state, outputs };
        let entries = [
            Entry::Step { step: name.clone(), phase: "DOSE".into(), shape: 0, inputs: vec![] },
            phase("DOSE", BatchState::Running, vec![("Kg".into(), 5.0)]),
            phase("DOSE", BatchState::Held, vec![]),
            phase(&name, BatchState::Starting, vec![]),
        ];
        let (mut batch, mut steps) = (Batch::default(), BTreeMap::new());
        for entry in &entries {
            add_to_step(&mut batch, ("K", &mut steps), Some(&plan), &RecordLine::default(), entry);
        }
        let rows = batch.steps.iter().map(|it| (it.name.clone(), &*it.state, it.outputs.len()));
        assert_eq!(
            Vec::from_iter(rows),
            [(name.clone(), "held", 0), (format!("{name}.called"), "starting", 0)]
        );
    }
}
