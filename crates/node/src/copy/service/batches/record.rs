//! From the saved lines of one batch to what people are shown.

use baton_api::{Batch, BatchRecord, BatchStep, Question, RecordLine};
use baton_control::AlarmState;
use baton_control::batch::{Entry, Kind, Numbered};
use baton_model::{BatchState, BatchUnit, HoldCause, Line, PointId, PointKind};

pub fn of(line: &Line, unit: &BatchUnit, saved: &[Numbered]) -> BatchRecord {
    let names = Names { line, unit };
    let (mut batch, mut lines) = (Batch::default(), Vec::<RecordLine>::new());
    for &numbered in saved {
        match lines.last_mut().filter(|_| numbered.entry.kind == Kind::By) {
            Some(last) => last
                .by
                .get_or_insert_default()
                .extend(BatchUnit::part_of_name(numbered.entry.value)),
            None => {
                lines.push(names.spell(numbered, batch.recipe.as_deref()));
                names.add(&mut batch, numbered.entry, &lines[lines.len() - 1]);
            }
        }
    }
    names.add_steps_to_come(&mut batch);
    let is_whole = batch.recipe.is_some();
    BatchRecord { line_name: line.name.clone(), unit: unit.name.clone(), is_whole, batch, lines }
}

/// The catalog keeps the name of every point that a revision has removed.
struct Names<'a> {
    line: &'a Line,
    unit: &'a BatchUnit,
}

impl Names<'_> {
    /// What stands before and after the first dot of a point's tag.
    fn parts(&self, point: PointId) -> (&str, &str) {
        let is_known = |kind| self.line.catalog.range_of(kind).contains(&point.0);
        let is_known = is_known(PointKind::Written) || is_known(PointKind::Computed);
        let tag = is_known.then(|| self.line.catalog.point(point).name);
        tag.and_then(|it| it.split_once('.')).unwrap_or(("?", "?"))
    }

    fn within_unit<'a>(&self, tag: &'a str) -> &'a str {
        tag.strip_prefix(&self.unit.name).and_then(|it| it.strip_prefix('-')).unwrap_or(tag)
    }

    fn spell(
        &self,
        Numbered { line, unix_ms, entry }: Numbered,
        recipe: Option<&str>,
    ) -> RecordLine {
        let Entry { kind, step, subject, value } = entry;
        let (block, member) = self.parts(subject);
        let number = entry.number();
        let (name, value, text) = match kind {
            Kind::Begun => (Some(self.within_unit(block).into()), number, None),
            Kind::Parameter | Kind::Input | Kind::Output | Kind::Answered => {
                (Some(member.into()), number, None)
            }
            Kind::Revision => (None, number, None),
            Kind::State => (None, None, Some(entry.state().to_string())),
            Kind::Step => (Some(block.into()), None, Some(entry.state().to_string())),
            Kind::Cause => {
                let phase = self.unit.phases.iter().find(|it| it.state == subject);
                (None, None, HoldCause::of(value).map(|it| it.explain(phase).to_string()))
            }
            Kind::Asked if subject == Entry::NOTHING => (None, None, Some("withdrawn".into())),
            Kind::Asked => {
                (Some(member.into()), None, self.prompt(subject).map(|it| it.text.clone()))
            }
            Kind::Order => (Some(member.to_lowercase()), None, None),
            Kind::Alarm => {
                let state = AlarmState::from_repr(value as usize);
                (Some(block.into()), None, state.map(|it| format!("{it:?}").to_lowercase()))
            }
            Kind::Full => {
                (None, None, Some("no more alarms or interim reports are entered".into()))
            }
            Kind::By => (None, None, None),
        };
        let step = (step != Entry::NOTHING && kind != Kind::State).then(|| {
            let tag = self.within_unit(self.parts(step).0);
            recipe.and_then(|it| tag.strip_prefix(it)?.strip_prefix('-')).unwrap_or(tag).into()
        });
        RecordLine {
            line,
            unix_ms,
            kind: format!("{kind:?}").to_lowercase(),
            step,
            name,
            value,
            text,
            by: None,
        }
    }

    fn prompt(&self, point: PointId) -> Option<&baton_model::Prompt> {
        self.unit.phases.iter().flat_map(|it| &it.prompts).find(|it| it.point == point)
    }

    fn add(&self, batch: &mut Batch, entry: Entry, line: &RecordLine) {
        let (name, state) = (line.name.clone().unwrap_or_default(), entry.state());
        match entry.kind {
            Kind::Begun => (batch.recipe, batch.began_ms) = (Some(name), line.unix_ms),
            Kind::Parameter => _ = batch.parameters.insert(name, entry.value),
            Kind::Cause => batch.why.clone_from(&line.text),
            Kind::State => {
                (batch.number, batch.state, batch.line) =
                    (entry.step.0, state.to_string(), line.line);
                batch.why.take_if(|_| !matches!(state, BatchState::Holding | BatchState::Held));
                batch.ended_ms = line.unix_ms.filter(|_| !state.is_active());
            }
            _ => line.step.iter().for_each(|step| self.add_to_step(batch, step, entry, line)),
        }
    }

    fn add_to_step(&self, batch: &mut Batch, name: &str, entry: Entry, line: &RecordLine) {
        let at = batch.steps.iter().position(|it| it.name == name).unwrap_or_else(|| {
            batch.steps.push(BatchStep { name: name.into(), ..BatchStep::default() });
            batch.steps.len() - 1
        });
        let (step, subject) = (&mut batch.steps[at], line.name.clone().unwrap_or_default());
        if matches!(entry.kind, Kind::Step | Kind::Asked | Kind::Answered) {
            batch.questions.retain(|it| it.step != name);
        }
        match (entry.kind, line.value) {
            (Kind::Step, _) => {
                let state = entry.state();
                (step.phase, step.state) = (subject, state.to_string());
                step.began_ms =
                    step.began_ms.or(line.unix_ms).filter(|_| state != BatchState::Idle);
                step.ended_ms =
                    line.unix_ms.filter(|_| !state.is_active() && state != BatchState::Idle);
            }
            (Kind::Input, Some(value)) => _ = step.inputs.insert(subject, value),
            (Kind::Output, Some(value)) => _ = step.outputs.insert(subject, value),
            (Kind::Output, None) => _ = step.outputs.remove(&subject),
            (Kind::Asked, _) => {
                batch.questions.extend(self.prompt(entry.subject).map(|it| Question {
                    line: line.line,
                    step: name.into(),
                    text: it.text.clone(),
                    min: it.span.0,
                    max: it.span.1,
                }))
            }
            _ => {}
        }
    }

    /// A batch that has ended has no more to come, and its recipe may have changed since.
    fn add_steps_to_come(&self, batch: &mut Batch) {
        let is_running = |it: &&baton_model::Recipe| Some(&it.name) == batch.recipe.as_ref();
        let recipe = self.unit.recipes.iter().find(is_running).filter(|_| !batch.has_ended());
        for step in recipe.iter().flat_map(|it| &it.steps) {
            if batch.steps.iter().all(|it| it.name != step.name) {
                let (name, phase) = (step.name.clone(), self.unit.phases[step.phase].name.clone());
                let state = BatchState::Idle.to_string();
                batch.steps.push(BatchStep { name, phase, state, ..BatchStep::default() });
            }
        }
    }
}
