//! One phase's Structured Text, and what passes between it and the batch.

use baton_logic::{Moment, Role, Variable};
use baton_model::{BatchState, Phase, PointId, Stop};

use crate::State;
use crate::layout::Layout;
use crate::program::{Link, Memory};
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::watch::Timer;

#[derive(Debug)]
pub struct PhaseBlock {
    pub config: Phase,
    memory: Memory,
    links: Box<[Link]>,
    /// Those of `phase.st` that it uses.
    globals: Globals,
    /// By its prompts.
    prompts: Box<[PromptWords]>,

    pub state: Cell<BatchState>,
    /// The step that it runs for, or last did.
    pub step: Cell<PointId>,
    /// It may not run until a majority has this line of the record.
    pub awaited_line: Cell<u64>,
    /// The prompt that stands, and the line at which it was asked, or 0.
    pub asking: Cell<PointId>,
    pub asked_at: Cell<u64>,
    pub owes_report: Cell<bool>,
    pub has_lost_memory: Cell<bool>,
    pub lacks_input: Timer,
    clock: Cell<Millis>,
}

#[derive(Debug)]
struct Globals {
    state: Option<Variable>,
    done: Option<Variable>,
    failed: Option<Variable>,
    report: Option<Variable>,
}

#[derive(Debug)]
struct PromptWords {
    ask: Option<Variable>,
    answered: Option<Variable>,
    value: Option<Variable>,
}

/// What one scan has said.
#[derive(Clone, Copy, Debug)]
pub struct Said {
    pub is_done: bool,
    pub has_failed: bool,
    pub wants_report: bool,
    pub question: Option<PointId>,
}

impl PhaseBlock {
    pub fn new(layout: &mut Layout<'_>, config: &Phase) -> Self {
        let code = &config.code;
        let memory = Memory::new(code, layout.words);
        layout.words += code.words() as u32;
        layout.names.add_memory(&config.name, memory.clone());
        let externals = code.externals().iter().zip(&config.bindings);
        let links = externals.map(|(it, &to)| Link::new(layout, &config.name, it, to)).collect();
        let member = |of: &str, name: &str| code.variable(&format!("{of}.{name}")).cloned();
        let [state, done, failed, report] =
            ["State", "Done", "Failed", "Report"].map(|name| member("VAR_GLOBAL", name));
        let prompts = config.prompts.iter().map(|prompt| {
            let [ask, answered, value] =
                ["Ask", "Answered", "Value"].map(|name| member(&prompt.name, name));
            PromptWords { ask, answered, value }
        });
        layout.named(&("phase", config.state));
        Self {
            config: config.clone(),
            memory,
            links,
            globals: Globals { state, done, failed, report },
            prompts: prompts.collect(),
            state: layout.cell(),
            step: layout.cell(),
            awaited_line: layout.cell(),
            asking: layout.cell(),
            asked_at: layout.cell(),
            owes_report: layout.cell(),
            has_lost_memory: layout.cell(),
            lacks_input: Timer::new(layout),
            clock: layout.cell(),
        }
    }

    /// Each step begins from the initial values. An order that was given in one state is given again in the next.
    pub fn enter(&self, scan: &mut Scan<'_>, step: PointId, state: BatchState) {
        if state == BatchState::Starting {
            self.memory.store(&mut scan.next.state, &self.memory.code.initial());
            scan.set(self.has_lost_memory, false);
        }
        self.links.iter().for_each(|link| link.write(scan, None, false));
        self.lacks_input.run(scan, false);
        scan.set(self.state, state);
        scan.set(self.step, step);
        scan.set(self.asked_at, 0);
        scan.set(self.owes_report, false);
    }

    /// Its inputs or its outputs, with their values.
    pub fn values(&self, state: &State, role: Role) -> Vec<(PointId, f64)> {
        let kept = self.memory.load(state);
        let values = self.config.variables(role).map(|(it, id)| Some((id, it.number(&kept)?)));
        values.flatten().collect()
    }

    /// Sets the input or the output that this point shows, if it has that.
    pub fn set_value(&self, scan: &mut Scan<'_>, point: PointId, value: f64) {
        if let Some(&(at, _)) = self.config.points.iter().find(|&&(_, id)| id == point) {
            self.change(scan, |kept| {
                set(kept, self.memory.code.variables().get(at as usize), value)
            });
        }
    }

    /// Its next scan sees this answer.
    pub fn answer(&self, scan: &mut Scan<'_>, prompt: PointId, value: f64) {
        let mut prompts = self.config.prompts.iter().zip(&self.prompts);
        if let Some((_, words)) = prompts.find(|(it, _)| it.point == prompt) {
            self.change(scan, |kept| {
                set(kept, words.answered.as_ref(), 1.0);
                set(kept, words.value.as_ref(), value);
            });
        }
        scan.set(self.asked_at, 0);
    }

    /// The position among its externals of an actuator whose device is out of reach.
    pub fn lost_actuator(&self, scan: &Scan<'_>) -> Option<u32> {
        let is_lost = |it: &Link| matches!(it, Link::Actuator { .. }) && !it.read(scan).1;
        self.links.iter().position(is_lost).map(|at| at as u32)
    }

    /// Runs it once, `elapsed_ms` after the last time, and notes which actuators it has `driven`.
    pub fn scan(
        &self,
        scan: &mut Scan<'_>,
        elapsed_ms: Millis,
        driven: &mut Vec<u32>,
    ) -> Result<Said, Stop> {
        let (state, mut kept) = (scan.get(self.state), self.memory.load(&scan.next.state));
        let Globals { done, failed, report, .. } = &self.globals;
        let ends_at_once = state != BatchState::Running;
        set(&mut kept, self.globals.state.as_ref(), state.value());
        set(&mut kept, done.as_ref(), u8::from(ends_at_once).into());
        let requests = self.prompts.iter().map(|it| &it.ask).chain([failed, report]);
        requests.for_each(|it| set(&mut kept, it.as_ref(), 0.0));

        let clock_ms = scan.get(self.clock).wrapping_add(elapsed_ms);
        let moment =
            Moment { clock_ms, elapsed_ms, has_lost_memory: scan.get(self.has_lost_memory) };
        let mut run = self.memory.code.begin(&kept);
        Link::give_all(&self.links, scan, &self.memory.code, &mut run)?;
        run.scan(moment, self.config.budget).map_err(Stop::Fault)?;
        run.keep(&mut kept);
        self.prompts.iter().for_each(|it| set(&mut kept, it.answered.as_ref(), 0.0));
        self.memory.store(&mut scan.next.state, &kept);
        scan.set(self.clock, clock_ms);
        scan.set(self.has_lost_memory, false);

        // Nothing moves until the record says how things stood before.
        let externals = self.memory.code.externals().iter().zip(&self.links);
        for (external, link) in externals.filter(|_| state != BatchState::Starting) {
            let assigned = run.assigned(external).filter(|it| !it.is_nan());
            link.write(scan, assigned, false);
            if let (Link::Actuator { output, .. }, Some(_)) = (link, assigned) {
                driven.push(output.0);
            }
        }
        let is_set = |it: &Option<Variable>| it.as_ref().map(|it| it.number(&kept) != Some(0.0));
        let mut prompts = self.config.prompts.iter().zip(&self.prompts);
        Ok(Said {
            is_done: is_set(done).unwrap_or(ends_at_once),
            has_failed: is_set(failed) == Some(true),
            wants_report: is_set(report) == Some(true),
            question: prompts.find(|(_, it)| is_set(&it.ask) == Some(true)).map(|it| it.0.point),
        })
    }

    /// The last answer to each of its prompts.
    pub fn answers(&self, state: &State) -> Vec<(PointId, f64)> {
        let kept = self.memory.load(state);
        let prompts = self.config.prompts.iter().zip(&self.prompts);
        prompts
            .filter_map(|(it, words)| Some((it.point, words.value.as_ref()?.number(&kept)?)))
            .collect()
    }

    fn change(&self, scan: &mut Scan<'_>, change: impl FnOnce(&mut [u64])) {
        let mut kept = self.memory.load(&scan.next.state);
        change(&mut kept);
        self.memory.store(&mut scan.next.state, &kept);
    }
}

fn set(kept: &mut [u64], variable: Option<&Variable>, value: f64) {
    if let Some((variable, scalar)) = variable.and_then(|it| Some((it, it.kind.scalar()?))) {
        kept[variable.offset as usize] = scalar.word(value);
    }
}
