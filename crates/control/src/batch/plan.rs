//! A recipe as one batch runs it: ISA-88's *control recipe*. It has names and no ids, and goes into the batch's record,
//! so that no revision changes it. See `journal/decisions/a-batch-keeps-its-recipe.md`.

use baton_logic::{External, Kind, Role, Scalar, Variable};
use baton_model::{
    Actuators, BatchUnit, Binding, Given, Line, Phase, PointId, PointKind, Recipe, RecipeStep,
    fingerprint_of_bytes,
};
use serde::{Deserialize, Serialize};

use super::correction::admit;
use super::{Correction, Entry, HandInput, Values};

/// A line of the record has steps up to about this weight.
const LINE_BYTES: usize = 768;

/// All that a batch needs of its recipe.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Plan {
    /// The recipe's name.
    pub recipe: String,
    /// In the recipe's order.
    pub parameters: Vec<PlannedParameter>,
    /// Each comes after all that it waits for.
    pub steps: Vec<PlannedStep>,
}

/// What a parameter can be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedParameter {
    /// Its name.
    pub name: String,
    /// The least and the greatest amount.
    pub span: (f64, f64),
    /// Whether it takes no fraction.
    pub is_whole: bool,
}

/// One run of a phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedStep {
    /// Its name.
    pub name: String,
    /// Its phase's.
    pub phase: String,
    /// A bit for the position of each step that it waits for, however indirectly.
    after: u64,
    /// Every one of its phase's.
    inputs: Vec<PlannedInput>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PlannedInput {
    name: String,
    /// A digest of its type.
    kind: u32,
    source: Source,
}

/// A parameter is given by its position.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Source {
    Number(f64),
    Parameter(u8),
    Time { parameter: u8, unit_ms: f64 },
}

/// What a step needs to know of a phase, as the present revision has that.
#[derive(Debug)]
pub struct Interface {
    /// A digest of its name.
    pub name: u64,
    /// What it assigns to.
    targets: Vec<Binding>,
    /// The owned actuators that it can move, be they its own or its batch's.
    pub moves: Actuators,
    pub by_hand: Vec<HandInput>,
    /// The tag of a point whose value it uses, and that another phase's work could change, if there is any.
    pub reading: Option<String>,
}

impl Plan {
    /// That of a batch which starts now.
    pub fn of(line: &Line, unit: &BatchUnit, recipe: &Recipe) -> Self {
        let parameter = |(name, point): &(String, PointId)| PlannedParameter {
            name: name.clone(),
            span: line.catalog.span(*point),
            is_whole: line.catalog.domain(*point).is_whole,
        };
        let mut steps: Vec<PlannedStep> = Vec::new();
        for step in &recipe.steps {
            let phase = &unit.phases[step.phase];
            steps.push(PlannedStep {
                name: step.name.clone(),
                phase: phase.name.clone(),
                after: step.after.iter().fold(0, |all, &at| all | 1 << at | steps[at].after),
                inputs: inputs_of(recipe, step, phase),
            });
        }
        let parameters = recipe.parameters.iter().map(parameter).collect();
        Self { recipe: recipe.name.clone(), parameters, steps }
    }

    /// The last that these lines of one batch have whole.
    pub fn in_record<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Option<Self> {
        let (mut plan, mut whole) = (Self::default(), None);
        for entry in entries {
            let Entry::Plan { recipe, parameters, first, steps, is_last } = entry else { continue };
            if *first == 0 {
                (plan.recipe, plan.parameters) = (recipe.clone(), parameters.clone());
                plan.steps.clear();
            }
            if plan.steps.len() == usize::from(*first) {
                plan.steps.extend_from_slice(steps);
                if *is_last {
                    whole = Some(std::mem::take(&mut plan));
                }
            }
        }
        whole
    }

    /// Refuses a correction that no state of the batch would allow.
    pub fn check(&self, correction: &Correction) -> Result<(), String> {
        match correction {
            Correction::Set(amounts) if amounts.is_empty() => Err("give some amount".into()),
            Correction::Set(amounts) => {
                for (name, amount) in amounts {
                    let Some(parameter) = self.parameters.iter().find(|it| it.name == *name) else {
                        let known = Vec::from_iter(self.parameters.iter().map(|it| &*it.name));
                        let known = known.join(", ");
                        return Err(format!("it has no parameter {name:.40}; it has {known}"));
                    };
                    admit(name, *amount, parameter.span, parameter.is_whole)?;
                }
                Ok(())
            }
            Correction::Skip(step) if Self::is_by_hand(step) && step.len() < 100 => Ok(()),
            Correction::Skip(step) | Correction::Repeat(step) => self.position_of(step).map(drop),
            Correction::Run { .. } => Ok(()),
        }
    }

    /// Whether this is the name of a step in which a phase is run by hand. No step of a recipe has a dot.
    pub fn is_by_hand(step: &str) -> bool {
        step.contains(".hand")
    }

    pub(super) fn position_of(&self, step: &str) -> Result<usize, String> {
        self.steps.iter().position(|it| it.name == step).ok_or_else(|| {
            let known = Vec::from_iter(self.steps.iter().map(|it| &*it.name)).join(", ");
            format!("its recipe has no step {step:.40}; it has {known:.300}")
        })
    }

    /// It is the same in any revision that leaves all this alone.
    pub(super) fn digest(&self) -> u64 {
        digest_of(self)
    }

    /// The line of the record that has its steps from this position on, or as many as fit.
    pub(super) fn line_from(&self, first: usize) -> Entry {
        let (mut steps, mut bytes) = (Vec::new(), 0);
        for step in self.steps.iter().skip(first) {
            bytes += encode(step).len();
            if bytes > LINE_BYTES && !steps.is_empty() {
                break;
            }
            steps.push(step.clone());
        }
        Entry::Plan {
            recipe: self.recipe.clone(),
            parameters: if first == 0 { self.parameters.clone() } else { Vec::new() },
            first: first as u8,
            is_last: first + steps.len() >= self.steps.len(),
            steps,
        }
    }
}

impl PlannedStep {
    /// Whether it waits for the step at this position.
    pub(super) fn follows(&self, position: usize) -> bool {
        self.after >> position & 1 == 1
    }

    /// Whether it waits for none but these, which have a bit each.
    pub(super) fn follows_only(&self, steps: u64) -> bool {
        self.after & !steps == 0
    }

    /// The values of its phase's inputs, given those of the parameters by position.
    pub(super) fn inputs(&self, amount: impl Fn(usize) -> f64) -> Values {
        let value = |source| match source {
            Source::Number(number) => number,
            Source::Parameter(parameter) => amount(parameter.into()),
            Source::Time { parameter, unit_ms } => (amount(parameter.into()) * unit_ms).round(),
        };
        self.inputs.iter().map(|input| (input.name.clone(), value(input.source))).collect()
    }
}

impl Interface {
    pub fn of(line: &Line, unit: &BatchUnit, phase: &Phase) -> Self {
        // A flag that only a person sets is no measure of what has gone into a vessel.
        let is_a_persons_flag = |external: &External, point| {
            external.scalar == Scalar::Bool
                && line.catalog.kind(point) == PointKind::Written
                && !line.programs.iter().any(|it| it.assigned_points().any(|it| it == point))
        };
        let mut reading = None;
        for (external, binding) in phase.code.externals().iter().zip(&phase.bindings) {
            if external.is_read
                && !external.is_assigned
                && let Some(point) = binding.point()
                && !is_a_persons_flag(external, point)
            {
                reading.get_or_insert_with(|| line.catalog.name(point));
            }
        }
        Self {
            reading,
            name: fingerprint_of_bytes(phase.name.as_bytes()),
            targets: phase.targets().collect(),
            moves: line.moved_by(unit, phase),
            by_hand: HandInput::all(line, unit, phase),
        }
    }

    /// Whether both assign to one point or actuator, and so must not be at work at once.
    pub fn clashes_with(&self, other: &Self) -> bool {
        self.targets.iter().any(|target| other.targets.contains(target))
    }
}

pub fn digest_of(value: &impl Serialize) -> u64 {
    fingerprint_of_bytes(&encode(value))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a plan is plain data")
}

fn inputs_of(recipe: &Recipe, step: &RecipeStep, phase: &Phase) -> Vec<PlannedInput> {
    let position = |point| {
        let position = recipe.parameters.iter().position(|&(_, ours)| ours == point);
        position.expect("a step takes its own recipe's parameters") as u8
    };
    let mut inputs = Vec::new();
    for (variable, point) in phase.variables(Role::Input) {
        let source = match step.with.iter().find(|(input, _)| *input == point) {
            None => Source::Number(initial_of(phase, variable)),
            Some(&(_, Given::Number(number))) => Source::Number(number),
            Some(&(_, Given::Parameter(parameter))) => Source::Parameter(position(parameter)),
            Some(&(_, Given::Time { parameter, unit_ms })) => {
                Source::Time { parameter: position(parameter), unit_ms }
            }
        };
        let kind = kind_of(variable);
        inputs.push(PlannedInput { name: variable.name.to_string(), kind, source });
    }
    inputs
}

pub fn initial_of(phase: &Phase, input: &Variable) -> f64 {
    let scalar = input.kind.scalar().expect("an input is a number");
    baton_model::value_of(scalar, input.number(&phase.code.initial()).unwrap_or_default())
}

fn kind_of(input: &Variable) -> u32 {
    match &input.kind {
        Kind::Enumeration(members) => digest_of(&members.0.to_vec()) as u32,
        kind => digest_of(&kind.scalar().map(|scalar| scalar.to_string())) as u32,
    }
}
