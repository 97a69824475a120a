//! What `baton try` is told to do and to look for, with every tag found.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_admin::trial::Trial;
use baton_control::batch::Entry;
use baton_logic::{Expression, Role, Scalar};
use baton_model::{Binding, Line, PointId, PointKind};

use super::Args;

pub struct Script {
    pub changes: Vec<Change>,
    pub answers: Vec<Answer>,
    pub expectations: Vec<Expectation>,
    pub shown: Vec<(String, Binding)>,
}

pub struct Change {
    pub time: Duration,
    point: PointId,
    effect: Effect,
}

enum Effect {
    Write(f64),
    Force(Option<f64>),
}

pub struct Answer {
    pub text: String,
    pub time: Duration,
    value: f64,
}

pub struct Expectation {
    pub text: String,
    /// With none, it must hold in every cycle.
    pub time: Option<Duration>,
    condition: Expression,
    inputs: Vec<Binding>,
}

struct Reader<'a> {
    line: &'a Line,
    /// With its dash.
    unit: String,
    length: Duration,
}

impl Script {
    pub fn of(line: &Line, args: &Args) -> Result<Self> {
        let first = line.programs.first().and_then(|it| Some(it.name.rsplit_once('-')?.0));
        let first = first.or(line.batch_units.first().map(|it| &*it.name));
        let unit = format!("{}-", args.unit.as_deref().or(first).unwrap_or_default());
        let reader = Reader { line, unit, length: args.length };
        let shown = if args.show.is_empty() { reader.usual_tags() } else { args.show.clone() };
        Ok(Self {
            changes: args.set.iter().map(|it| reader.change(it)).collect::<Result<_>>()?,
            answers: args.answer.iter().map(|it| reader.answer(it)).collect::<Result<_>>()?,
            expectations: args
                .expect
                .iter()
                .map(|it| reader.expectation(it))
                .collect::<Result<_>>()?,
            shown: shown
                .into_iter()
                .map(|tag| reader.find(&tag).map(|it| (tag, it)))
                .collect::<Result<_>>()?,
        })
    }
}

impl Change {
    pub fn make(&self, trial: &mut Trial<'_>) {
        match self.effect {
            Effect::Write(value) => trial.write(self.point, value),
            Effect::Force(reading) => trial.force(self.point, reading),
        }
    }
}

impl Answer {
    /// Gives it to a question that stands, if one takes it.
    pub fn give(&self, line: &Line, trial: &mut Trial<'_>) -> Option<()> {
        let (points, asked_at) = line.batch_units.iter().find_map(|unit| {
            let lines = trial.record(unit).filter(|it| !matches!(it.1, Entry::Report { .. }));
            let last = BTreeMap::from_iter(lines.map(|it| (it.1.phase().map(String::from), it)));
            let takes_it = |it: &Entry| matches!(*it, Entry::Asked { span: (min, max), .. } if (min..=max).contains(&self.value));
            Some((unit.points, last.into_values().find(|it| takes_it(&it.1))?.0))
        })?;
        trial.write(points.answer, self.value);
        trial.write(points.prompt, asked_at as f64);
        Some(())
    }
}

impl Expectation {
    /// Why it does not hold now, if it does not.
    pub fn complaint(&self, trial: &Trial<'_>) -> Option<String> {
        let values = || self.inputs.iter().map(|&it| trial.read(it));
        (self.condition.evaluate(values()) != Some(1.0)).then(|| {
            let each = self.condition.inputs().iter().zip(values());
            let each = each.map(|(it, value)| {
                format!(
                    ", {} is {}",
                    it.name,
                    value.map_or("bad".into(), |it| (it as f32).to_string())
                )
            });
            format!("`{}` does not hold{}", self.text, each.collect::<String>())
        })
    }
}

impl Reader<'_> {
    fn find(&self, name: &str) -> Result<Binding> {
        let found = [format!("{}{name}", self.unit), name.into()]
            .into_iter()
            .find_map(|tag| self.line.binding(&tag));
        found.with_context(|| format!("there is no point or actuator `{name}`: write its full tag, in double quotes if it is in a condition"))
    }

    fn usual_tags(&self) -> Vec<String> {
        let line = self.line;
        let tags = line.programs.iter().flat_map(|program| {
            let outputs = program.variables().filter(|(it, _)| it.role == Role::Output);
            let actuators = program.targets().filter_map(|it| match it {
                Binding::Actuator(id) => Some(&*line.actuators[id.index()].name),
                Binding::Point(_) => None,
            });
            outputs.map(|(_, id)| line.catalog.point(id).name).chain(actuators)
        });
        let batches = line.batch_units.iter().flat_map(|unit| {
            let actuators = unit.driven().into_iter().map(|id| &*line.actuators[id.index()].name);
            [line.catalog.point(unit.points.state).name].into_iter().chain(actuators)
        });
        tags.chain(batches)
            .filter_map(|tag| tag.strip_prefix(&self.unit))
            .map(String::from)
            .collect()
    }

    /// Splits off the time, if there is one.
    fn timed<'t>(&self, text: &'t str) -> Result<(Option<Duration>, &'t str)> {
        let split = text
            .split_once(':')
            .and_then(|(time, rest)| Some((crate::durations::parse(time).ok()?, rest)));
        let Some((time, rest)) = split else { return Ok((None, text)) };
        ensure!(time <= self.length, "`{text}` would come after the end: make --for longer");
        Ok((Some(time), rest))
    }

    fn change(&self, text: &str) -> Result<Change> {
        let (time, rest) = self.timed(text)?;
        let (name, value) = rest
            .split_once('=')
            .with_context(|| format!("`{text}` sets nothing: write it as in 5s:START=1"))?;
        let Binding::Point(point) = self.find(name.trim())? else {
            bail!("{name} is an actuator: set what drives it")
        };
        let effect = match (self.line.catalog.kind(point), value.trim()) {
            (PointKind::Written, _) => {
                let value = self.line.catalog.domain(point).parse(value);
                Effect::Write(value.map_err(|misfit| anyhow!("{name} {misfit}"))?)
            }
            (PointKind::Measured(_), "bad") => Effect::Force(Some(f64::NAN)),
            (PointKind::Measured(_), "free") => Effect::Force(None),
            (PointKind::Measured(_), value) => {
                let refusal =
                    || format!("{name} cannot be {value}: give a number, `bad` or `free`");
                Effect::Force(Some(value.parse().ok().with_context(refusal)?))
            }
            (PointKind::Computed, _) => {
                bail!("{name} is computed: set a written point or a sensor")
            }
        };
        Ok(Change { time: time.unwrap_or_default(), point, effect })
    }

    fn answer(&self, text: &str) -> Result<Answer> {
        let (time, rest) = self.timed(text)?;
        let answer = time.zip(rest.trim().parse().ok());
        let (time, value) =
            answer.with_context(|| format!("`{text}` answers nothing: write it as in 40s:16"))?;
        Ok(Answer { text: text.into(), time, value })
    }

    fn expectation(&self, text: &str) -> Result<Expectation> {
        let (time, rest) = self.timed(text)?;
        let condition = Expression::compile(rest, Scalar::Bool)
            .map_err(|all| anyhow!("in `{text}`: {}", all[0].message))?;
        let inputs =
            condition.inputs().iter().map(|it| self.find(&it.name)).collect::<Result<_>>()?;
        Ok(Expectation { text: text.into(), time, condition, inputs })
    }
}
