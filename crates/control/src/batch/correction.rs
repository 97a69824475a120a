//! What an operator can ask of a held batch, and how that reaches control.

use baton_logic::{Role, Scalar};
use baton_model::{Append, BatchUnit, BookLine, Domain, Given, Line, Phase, PointId, Steps};
use serde::{Deserialize, Serialize};

use super::Values;
use super::plan::initial_of;

/// A change of a held batch. Disks hold these by number, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Correction {
    /// Gives these parameters other amounts.
    Set(Values),
    /// Leaves out this step, or the rest of it.
    Skip(String),
    /// Has this step run again from its beginning.
    Repeat(String),
    /// Readies a phase to be run by hand. An order that names this line of the record then starts it.
    Run {
        /// Its name.
        phase: String,
        /// Each that is left out has its initial value. A time is in seconds.
        inputs: Values,
    },
}

/// A correction on its way. It is the bookmark of a book of its own, since no point could hold it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    /// It rises with each that a unit is given.
    pub serial: u64,
    /// The line of the record at which its author saw the batch held. It is void once the batch has left that.
    pub line: u64,
    /// The name of its author's token.
    pub by: String,
    /// What to do.
    pub correction: Correction,
}

/// What an operator can give to one input of a phase that is run by hand.
#[derive(Clone, Debug)]
pub struct HandInput {
    /// Its name.
    pub name: String,
    /// Whether it is a `TIME`, which is given in seconds.
    pub is_a_time: bool,
    /// Whether it takes no fraction.
    pub is_whole: bool,
    /// From zero to as far as any step can go. If no step runs the phase, all that its type holds.
    pub span: (f64, f64),
    /// Its value if it is left out, unless it must be given.
    pub initial: Option<f64>,
}

impl Wanted {
    /// A batch whose record has this many bytes takes no more corrections, and once held can only be ended.
    pub const MOST_RECORD_BYTES: u64 = 512 << 10;

    /// The name of the book whose last line has a unit's latest.
    pub fn bookmark_of(unit: &str) -> String {
        Append::bookmark_of(&Self::book_of(unit))
    }

    /// The one in that line.
    pub fn of(mark: &BookLine) -> Option<Self> {
        postcard::from_bytes(&mark.body).ok()
    }

    /// What saves it, unless the log has its serial already.
    pub fn append(&self, unit: &str) -> Append {
        let number = BookLine::FIRST_BOOKMARK + self.serial;
        let body = postcard::to_stdvec(self).expect("a correction is plain data").into();
        let lines = vec![BookLine { number, unix_ms: 0, body }];
        Append { book: Self::book_of(unit), lines, keep_from: None }
    }

    fn book_of(unit: &str) -> String {
        format!("correction/{unit}")
    }
}

impl Correction {
    /// In words, after "asked to".
    pub fn words(&self) -> String {
        let spelled = |values: &Values| {
            String::from_iter(values.iter().map(|(name, value)| format!(" {name}={value}")))
        };
        match self {
            Self::Set(amounts) => format!("set{}", spelled(amounts)),
            Self::Skip(step) => format!("skip {step}"),
            Self::Repeat(step) => format!("repeat {step}"),
            Self::Run { phase, inputs } => format!("run {phase}{}", spelled(inputs)),
        }
    }
}

impl HandInput {
    /// Those of a phase.
    pub fn all(line: &Line, unit: &BatchUnit, phase: &Phase) -> Vec<Self> {
        let mut all = Vec::new();
        for (variable, point) in phase.variables(Role::Input) {
            let is_a_time = variable.kind.scalar() == Some(Scalar::Time);
            let scale = if is_a_time { 1000.0 } else { 1.0 };
            let initial = initial_of(phase, variable);
            let (least, most) = span_in_steps(line, unit, phase, point, initial);
            all.push(Self {
                name: variable.name.to_string(),
                is_a_time,
                is_whole: line.catalog.domain(point).is_whole && !is_a_time,
                span: (least / scale, most / scale),
                initial: (initial != 0.0).then_some(initial / scale),
            });
        }
        all
    }

    /// The values of all these inputs as their phase takes them, or why it cannot be run with the `given` ones.
    pub fn values(all: &[Self], phase: &str, given: &Values) -> Result<Values, String> {
        if let Some((name, _)) =
            given.iter().find(|(name, _)| all.iter().all(|it| it.name != *name))
        {
            let known = Vec::from_iter(all.iter().map(|input| &*input.name)).join(", ");
            let known = if known.is_empty() { "none" } else { &known };
            return Err(format!("phase {phase} has no input {name:.40}; it has {known}"));
        }
        let mut values = Values::new();
        for Self { name, is_a_time, is_whole, span, initial } in all {
            let value = given.iter().find(|(ours, _)| ours == name).map(|&(_, value)| value);
            let Some(value) = value.or(*initial) else {
                return Err(format!("phase {phase} needs its input {name}, even if that is 0"));
            };
            let value = admit(name, value, *span, *is_whole)?;
            values.push((name.clone(), if *is_a_time { (value * 1000.0).round() } else { value }));
        }
        Ok(values)
    }
}

/// The value, or the words of its refusal.
pub fn admit(name: &str, value: f64, span: (f64, f64), is_whole: bool) -> Result<f64, String> {
    let domain = Domain::new(span, if is_whole { Steps::Whole } else { Steps::Any });
    domain.admit(value).map_err(|misfit| format!("{name} {misfit}"))
}

fn span_in_steps(
    line: &Line,
    unit: &BatchUnit,
    phase: &Phase,
    input: PointId,
    initial: f64,
) -> (f64, f64) {
    let steps = unit.recipes.iter().flat_map(|recipe| &recipe.steps);
    let mut steps = steps.filter(|step| unit.phases[step.phase].name == phase.name).peekable();
    let (lowest, highest) = line.catalog.span(input);
    if steps.peek().is_none() {
        return (lowest, highest);
    }
    let (mut least, mut most) = (initial.min(0.0), initial.max(0.0));
    for &(_, given) in steps.flat_map(|step| &step.with).filter(|(point, _)| *point == input) {
        let (low, high) = match given {
            Given::Number(number) => (number, number),
            Given::Parameter(parameter) => line.catalog.span(parameter),
            Given::Time { parameter, unit_ms } => {
                let (low, high) = line.catalog.span(parameter);
                (low * unit_ms, high * unit_ms)
            }
        };
        (least, most) = (least.min(low), most.max(high));
    }
    (least.max(lowest), most.min(highest))
}
