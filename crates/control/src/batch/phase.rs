//! One phase's Structured Text, and what passes between it and the batch.

use baton_logic::{Moment, Role, Scalar};
use baton_model::{BatchState, Phase, PointId, Prompt, Stop, value_of};

use super::Values;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::program::{Link, Routine, Variable};
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::watch::Timer;

#[derive(Debug)]
pub struct PhaseBlock {
    pub name: String,
    pub routine: Routine,
    /// Those of `phase.st` that it uses.
    globals: Globals,
    variables: Box<[Recorded]>,
    pub prompts: Box<[PromptBlock]>,
    pub shape: u64,
    shown: Cell<Option<f32>>,

    pub state: Cell<BatchState>,
    /// A digest of the name of the step that it runs for, and the shape that it had when that began.
    pub step: Cell<u64>,
    pub shape_at_start: Cell<u64>,
    /// It may not run until the log has this line of the record.
    pub awaited_line: Cell<u64>,
    pub owes_report: Cell<bool>,
    pub has_lost_memory: Cell<bool>,
    pub lacks_input: Timer,
    pub cannot_run: Cell<bool>,
    clock: Cell<Millis>,
}

#[derive(Debug)]
struct Globals {
    state: Option<Variable>,
    done: Option<Variable>,
    failed: Option<Variable>,
    report: Option<Variable>,
}

/// An input or an output.
#[derive(Debug)]
struct Recorded {
    name: String,
    role: Role,
    point: PointId,
    variable: Variable,
    shown: Cell<Option<f32>>,
}

#[derive(Debug)]
pub struct PromptBlock {
    pub config: Prompt,
    /// The line at which it was asked, while it stands.
    pub asked_at: Cell<u64>,
    ask: Option<Variable>,
    answered: Option<Variable>,
    value: Option<Variable>,
    shown: Cell<Option<f32>>,
}

/// What one scan has said.
#[derive(Clone, Copy, Debug)]
pub struct Said {
    pub is_done: bool,
    pub has_failed: bool,
    pub wants_report: bool,
    /// Its position among the prompts.
    pub question: Option<usize>,
}

impl PhaseBlock {
    pub fn new(layout: &mut Layout<'_>, unit: &str, config: &Phase) -> Self {
        let (code, _named) = (&config.code, layout.name(Scope::Batch(config.state)));
        let memory = layout.memory(format!("{unit}-{}", config.name), code);
        let member = |of: &str, name| memory.variable(code.variable(&format!("{of}.{name}"))?);
        let [state, done, failed, report] =
            ["State", "Done", "Failed", "Report"].map(|name| member("VAR_GLOBAL", name));
        let prompts = Box::from_iter(config.prompts.iter().cloned().map(|config| {
            let [ask, answered, value] =
                ["Ask", "Answered", "Value"].map(|it| member(&config.name, it));
            let (asked_at, shown) =
                (layout.cell_of(Scope::Batch(config.point)), layout.kept(config.point));
            PromptBlock { config, asked_at, ask, answered, value, shown }
        }));
        let variables = Box::from_iter(config.points.iter().filter_map(|&(at, point)| {
            let (it, shown) = (&code.variables()[at as usize], layout.kept(point));
            Some(Recorded {
                name: it.name.to_string(),
                role: it.role,
                point,
                variable: memory.variable(it)?,
                shown,
            })
        }));
        Self {
            name: config.name.clone(),
            routine: Routine::new(layout, memory, &config.bindings, config.budget),
            globals: Globals { state, done, failed, report },
            variables,
            prompts,
            shape: config.shape(),
            shown: layout.kept(config.state),
            state: layout.cell(),
            step: layout.cell(),
            shape_at_start: layout.cell(),
            awaited_line: layout.cell(),
            owes_report: layout.cell(),
            has_lost_memory: layout.cell(),
            lacks_input: Timer::new(layout),
            cannot_run: layout.cell(),
            clock: layout.cell(),
        }
    }

    /// Each step begins from the initial values.
    pub fn enter(&self, scan: &mut Scan<'_>, state: BatchState) {
        if state == BatchState::Starting {
            let memory = &self.routine.memory;
            memory.store(&mut scan.next.state, &memory.code.initial());
            [self.has_lost_memory, self.cannot_run].into_iter().for_each(|it| scan.set(it, false));
            self.lacks_input.run(scan, false);
            self.forget_orders(scan);
        }
        self.withdraw(scan);
        scan.set(self.state, state);
        scan.set(self.owes_report, false);
    }

    /// Whatever it next assigns to a motor or a mode is a new order.
    pub fn forget_orders(&self, scan: &mut Scan<'_>) {
        self.routine.links.iter().for_each(|it| it.write(scan, Scalar::Bool, None, false));
    }

    /// Whether a revision has changed its inputs or outputs since its step began.
    pub fn is_reshaped(&self, scan: &Scan<'_>) -> bool {
        scan.get(self.shape_at_start) != self.shape
    }

    /// Its inputs for a new step. `given` has the values that replace the initial ones.
    pub fn inputs(&self, given: impl Fn(PointId) -> Option<f64>) -> Values {
        let inputs = self.variables.iter().filter(|it| it.role == Role::Input);
        let value = |it: &Recorded| {
            given(it.point).unwrap_or(value_of(it.variable.scalar, it.variable.initial()))
        };
        inputs.map(|it| (it.name.clone(), value(it))).collect()
    }

    /// One that is reshaped may have lost its tare, and must not put what it makes of that in the record.
    pub fn outputs(&self, scan: &Scan<'_>) -> Values {
        let outputs =
            self.variables.iter().filter(|it| it.role == Role::Output && !self.is_reshaped(scan));
        let value = |it: Variable| value_of(it.scalar, it.read(&scan.next.state));
        outputs.map(|it| (it.name.clone(), value(it.variable))).collect()
    }

    pub fn set_values(&self, scan: &mut Scan<'_>, values: &Values) {
        for (name, value) in values {
            set(
                scan,
                self.variables.iter().find(|it| it.name == *name).map(|it| it.variable),
                *value,
            );
        }
    }

    /// The position of the prompt that stands.
    pub fn question(&self, scan: &Scan<'_>) -> Option<usize> {
        self.prompts.iter().position(|it| scan.get(it.asked_at) != 0)
    }

    pub fn withdraw(&self, scan: &mut Scan<'_>) {
        self.prompts.iter().for_each(|it| scan.set(it.asked_at, 0));
    }

    /// Runs it once in this state, `elapsed_ms` after the last time, and notes which actuators it has `driven`.
    pub fn scan(
        &self,
        scan: &mut Scan<'_>,
        (state, elapsed_ms): (BatchState, Millis),
        driven: &mut Vec<u32>,
    ) -> Result<Said, Stop> {
        use BatchState::{Aborting, Holding, Running, Starting, Stopping};
        let Globals { done, failed, report, .. } = self.globals;
        let ends_at_once = state != Running;
        set(scan, self.globals.state, state.value());
        set(scan, done, u8::from(ends_at_once).into());
        self.prompts
            .iter()
            .map(|it| it.ask)
            .chain([failed, report])
            .for_each(|it| set(scan, it, 0.0));

        let (clock_ms, has_lost_memory) =
            (scan.get(self.clock).wrapping_add(elapsed_ms), scan.get(self.has_lost_memory));
        let moment = Moment { clock_ms, elapsed_ms, has_lost_memory };
        self.routine.scan(scan, moment, |scan, link, scalar, assigned| {
            // Nothing moves until the record says how things stood before.
            let assigned = assigned.filter(|it| !it.is_nan() && state != Starting);
            match (link, assigned) {
                (Link::Actuator { output, .. }, Some(_)) => driven.push(output.0),
                (_, None) if matches!(state, Holding | Stopping | Aborting) => link.release(scan),
                _ => {}
            }
            link.write(scan, scalar, assigned, has_lost_memory);
        })?;
        self.prompts.iter().for_each(|it| set(scan, it.answered, 0.0));
        scan.set(self.clock, clock_ms);
        scan.set(self.has_lost_memory, false);

        let is_set = |it: Option<Variable>| it.map(|it| it.read(&scan.next.state) != 0.0);
        Ok(Said {
            is_done: is_set(done).unwrap_or(ends_at_once),
            has_failed: is_set(failed) == Some(true),
            wants_report: is_set(report) == Some(true),
            question: self.prompts.iter().position(|it| is_set(it.ask) == Some(true)),
        })
    }

    pub fn compute_points(&self, scan: &mut Scan<'_>) {
        scan.set(self.shown, Some(scan.get(self.state).value() as f32));
        let answers = self.prompts.iter().filter_map(|it| Some((it.value?, it.shown)));
        for (variable, shown) in
            self.variables.iter().map(|it| (it.variable, it.shown)).chain(answers)
        {
            scan.set(
                shown,
                Some(variable.read(&scan.next.state) as f32).filter(|it| it.is_finite()),
            );
        }
    }
}

impl PromptBlock {
    /// Its phase's next scan sees this answer.
    pub fn answer(&self, scan: &mut Scan<'_>, value: f64) {
        set(scan, self.answered, 1.0);
        self.remember(scan, value);
    }

    pub fn remember(&self, scan: &mut Scan<'_>, value: f64) {
        set(scan, self.value, value);
    }
}

fn set(scan: &mut Scan<'_>, variable: Option<Variable>, value: f64) {
    variable.into_iter().for_each(|it| it.write(&mut scan.next.state, value));
}
