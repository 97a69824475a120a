//! One phase's variables, and what passes between them and the batch.

use baton_logic::Role;
use baton_model::{
    BatchState, Binding, Line, Phase, PointId, Prompt, fingerprint_of_bytes, value_of,
};

use super::Values;
use super::afterrun::Afterrun;
use super::checkpoint::Contents;
use super::clock::Clock;
use super::equipment::Equipment;
use super::gates::rest_opens_nothing;
use super::legacy::Legacy;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::owners::{Output, downstream_of, followers_of, upstream_of};
use crate::program::{Routine, Variable};
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::Timer;

#[derive(Debug)]
pub struct PhaseBlock {
    pub name: String,
    /// Its memory `has_run` while its outputs are at work.
    pub routine: Routine,
    pub equipment: Equipment,
    /// By its externals: whether that is worked out from its own outputs.
    is_circular: Box<[bool]>,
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
    pub clock: Clock,
    pub afterrun: Afterrun,
    pub legacy: Legacy,
    pub contents: Contents,
    /// Whether it was last recalled from a checkpoint of the state that it was in.
    pub is_restored: Cell<bool>,
    /// Whether a revision has taken away a variable that this step had changed.
    pub has_lost_a_variable: Cell<bool>,
    /// Whether any of its actuators has been on in its present state.
    pub has_acted: Cell<bool>,
    /// Whether the present hold has kept going an output that a resume will time again.
    pub repeats_an_output: Cell<bool>,
    /// Whether a hold, a stop or an abort has found it `Starting`. Its record says no more than that until it is `Idle`.
    pub is_diverted: Cell<bool>,
    /// Whether it has yet to be scanned in its present state.
    pub is_unscanned: Cell<bool>,
    /// From a loss of memory, until an operator has it go on or end.
    pub is_unattended: Cell<bool>,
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
    followed: Option<Followed>,
    variable: Variable,
    shown: Cell<Option<f32>>,
}

/// How a variable moves an actuator, by itself or through calculations.
#[derive(Clone, Copy, Debug)]
struct Followed {
    /// Among the variables.
    position: u32,
    /// Whether no other logic reads it, and its initial value opens nothing. Any other outlasts a complete step.
    ends_with_its_step: bool,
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
                followed: Followed::of(layout.line, config, at, point),
                variable: memory.variable(it)?,
                shown,
            })
        }));
        let routine = Routine::new(layout, memory.clone(), &config.bindings, config.budget);
        let legacy = Legacy::new(layout, &routine);
        let downstream = downstream_of(layout.line, config.points.iter().map(|it| it.1));
        let is_circular =
            config.bindings.iter().map(|it| it.point().is_some_and(|it| downstream.contains(&it)));
        let mut block = Self {
            name: config.name.clone(),
            equipment: Equipment::new(layout, config, &routine),
            routine,
            is_circular: is_circular.collect(),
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
            clock: Clock::new(layout, &memory),
            is_unscanned: layout.added_cell(),
            is_diverted: layout.added_cell(),
            afterrun: Afterrun::new(layout, config),
            legacy,
            contents: Contents::default(),
            is_restored: layout.added_cell(),
            has_lost_a_variable: layout.added_cell(),
            has_acted: layout.added_cell(),
            repeats_an_output: layout.added_cell(),
            is_unattended: layout.added_cell(),
        };
        let words = block.clock.words().chain(block.clock.hands()).chain(block.legacy.words());
        block.contents = Contents::new(&block.routine, words);
        block
    }

    /// Each step begins from the initial values.
    pub fn enter(&self, scan: &mut Scan<'_>, state: BatchState) {
        if state == BatchState::Starting {
            self.clock.reset(scan);
            let memory = &self.routine.memory;
            memory.store(&mut scan.next.state, &memory.code.initial());
            [self.has_lost_memory, self.cannot_run].into_iter().for_each(|it| scan.set(it, false));
            self.lacks_input.run(scan, false);
            self.forget_orders(scan);
            self.forget_stops(scan, None);
            self.forget_plans(scan);
            self.routine.orders().for_each(|(_, it)| scan.set(it.standing, None));
            scan.set(self.is_diverted, false);
        }
        if !matches!(state, BatchState::Holding | BatchState::Held) {
            scan.set(self.is_unattended, false);
        }
        if !state.is_active() {
            [self.is_restored, self.has_lost_a_variable]
                .into_iter()
                .for_each(|it| scan.set(it, false));
        }
        scan.set(self.has_acted, false);
        scan.set(
            self.repeats_an_output,
            state == BatchState::Held && scan.get(self.repeats_an_output),
        );
        self.withdraw(scan);
        scan.set(self.state, state);
        scan.set(self.is_unscanned, true);
        scan.set(self.owes_report, false);
    }

    /// Whatever it next assigns to a motor or a mode is a new order.
    pub fn forget_orders(&self, scan: &mut Scan<'_>) {
        self.routine.orders().for_each(|(_, it)| scan.set(it.last, None));
    }

    /// Its work will not be taken up again.
    pub fn forget_plans(&self, scan: &mut Scan<'_>) {
        self.routine.orders().for_each(|(_, it)| scan.set(it.planned, None));
    }

    /// Whether it is at work for the step of this name.
    pub fn runs_for(&self, scan: &Scan<'_>, step: &str) -> bool {
        scan.get(self.state).is_active()
            && scan.get(self.step) == fingerprint_of_bytes(step.as_bytes())
    }

    /// Whether a revision has changed its inputs or outputs since its step began, or has taken some of its memory.
    pub fn is_reshaped(&self, scan: &Scan<'_>) -> bool {
        scan.get(self.shape_at_start) != self.shape || scan.get(self.has_lost_a_variable)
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

    /// Its outputs, and any time that those have yet to count.
    pub fn progress(&self, scan: &Scan<'_>) -> Values {
        let uncounted =
            self.clock.uncounted(scan).filter(|_| self.routine.memory.code.keeps_time());
        uncounted.into_iter().chain(self.outputs(scan)).collect()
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

    /// Prepares its variables for a scan in this state, and returns them.
    pub fn variables_for(&self, scan: &mut Scan<'_>, state: BatchState) -> Vec<u64> {
        let Globals { done, failed, report, .. } = self.globals;
        set(scan, self.globals.state, state.value());
        set(scan, done, u8::from(state != BatchState::Running).into());
        self.prompts
            .iter()
            .map(|it| it.ask)
            .chain([failed, report])
            .for_each(|it| set(scan, it, 0.0));
        self.routine.memory.load(&scan.next.state)
    }

    /// The variables by which it ends its state, holds its batch or asks a question.
    pub fn requests(&self) -> impl Iterator<Item = Variable> {
        self.prompts
            .iter()
            .map(|it| it.ask)
            .chain([self.globals.done, self.globals.failed])
            .flatten()
    }

    pub fn is_done(&self, scan: &Scan<'_>) -> bool {
        self.globals.done.is_some_and(|it| it.read(&scan.next.state) != 0.0)
    }

    /// What a scan in this state has said, which began with the variables `before`.
    pub fn said(&self, scan: &mut Scan<'_>, state: BatchState, before: &[u64]) -> Said {
        let Globals { done, failed, report, .. } = self.globals;
        self.prompts.iter().for_each(|it| set(scan, it.answered, 0.0));
        let is_set = |it: Option<Variable>| it.map(|it| it.read(&scan.next.state) != 0.0);
        let said = Said {
            is_done: is_set(done).unwrap_or(state != BatchState::Running),
            has_failed: is_set(failed) == Some(true),
            wants_report: is_set(report) == Some(true) && !scan.get(self.is_diverted),
            question: self.prompts.iter().position(|it| is_set(it.ask) == Some(true)),
        };
        // With other words it is another question, which no answer to the last may settle.
        if said.question.is_some_and(|at| self.prompt(scan, at) != self.prompt_in(before, at)) {
            self.withdraw(scan);
        }
        said
    }

    /// The words of the prompt at this position, and the least and the greatest answer.
    pub fn prompt(&self, scan: &Scan<'_>, at: usize) -> (String, (f64, f64)) {
        self.prompt_in(&self.routine.memory.load(&scan.next.state), at)
    }

    fn prompt_in(&self, kept: &[u64], at: usize) -> (String, (f64, f64)) {
        let Prompt { name, span, .. } = &self.prompts[at].config;
        let member = |member| self.routine.memory.code.variable(&format!("{name}.{member}"));
        let [low, high] =
            ["Low", "High"].map(|it| member(it)?.number(kept).filter(|it| it.is_finite()));
        let text = member("Text").and_then(|it| it.text(kept)).unwrap_or_default();
        (text.replace(char::is_control, " "), (low.unwrap_or(span.0), high.unwrap_or(span.1)))
    }

    /// Of its variables that actuators follow, these count in this step.
    pub fn keep_outputs(
        &self,
        scan: &mut Scan<'_>,
        counts: impl Fn(&baton_logic::Variable) -> bool,
    ) {
        for (point, _) in self.followed().filter(|it| counts(it.1)) {
            scan.grip(Output::Followed(point)).is_kept = true;
        }
    }

    /// Its variables that actuators follow.
    pub fn followed(&self) -> impl Iterator<Item = (PointId, &baton_logic::Variable)> {
        let all = self.routine.memory.code.variables();
        self.variables
            .iter()
            .filter_map(|it| Some((it.point, &all[it.followed?.position as usize])))
    }

    /// Its outputs are bad while it cannot run, unless that alone would keep it from ever running. One that an actuator
    /// follows shows its initial value while nobody owns it. A batch that `is_running` owns what outlasts its complete steps.
    pub fn compute_points(&self, scan: &mut Scan<'_>, is_running: bool) {
        let state = scan.get(self.state);
        scan.set(self.shown, Some(state.value() as f32));
        let is_bad = state.is_active()
            && match self.lacks_input.since(&scan.next.state) {
                Some(_) => self.routine.lacking(scan).any(|at| !self.is_circular[at]),
                None => scan.get(self.cannot_run),
            };
        let show = |scan: &mut Scan<'_>, cell, value: f64| {
            scan.set(cell, Some(value as f32).filter(|it| it.is_finite()))
        };
        for it in &self.variables {
            let grip = scan.grips.get(&Output::Followed(it.point)).copied().unwrap_or_default();
            let is_owned = grip.is_kept
                || is_running
                    && state == BatchState::Complete
                    && it.followed.is_some_and(|it| !it.ends_with_its_step);
            let value = match it.followed {
                _ if is_bad && it.role == Role::Output => f64::NAN,
                Some(_) if !is_owned => it.variable.initial(),
                _ => it.variable.read(&scan.next.state),
            };
            show(scan, it.shown, value);
        }
        for (variable, shown) in self.prompts.iter().filter_map(|it| Some((it.value?, it.shown))) {
            let value = variable.read(&scan.next.state);
            show(scan, shown, value);
        }
    }
}

impl Followed {
    fn of(line: &Line, phase: &Phase, position: u32, point: PointId) -> Option<Self> {
        followers_of(line, [point]).first()?;
        let variable = &phase.code.variables()[position as usize];
        let is_harmless = variable
            .number(&phase.code.initial())
            .is_some_and(|it| rest_opens_nothing(line, point, it));
        Some(Self {
            position,
            ends_with_its_step: is_harmless && !is_read_by_others(line, phase, point),
        })
    }
}

fn is_read_by_others(line: &Line, phase: &Phase, point: PointId) -> bool {
    let phases =
        line.batch_units.iter().flat_map(|it| &it.phases).filter(|it| it.state != phase.state);
    let read =
        phases.flat_map(|it| &it.bindings).chain(line.programs.iter().flat_map(|it| &it.bindings));
    upstream_of(line, read.copied().filter_map(Binding::point)).contains(&point)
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
