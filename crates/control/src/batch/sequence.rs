//! The states of ISA-88: each phase follows its batch, and the batch arrives when all its phases have.

use baton_logic::Role;
use baton_model::BatchState::{self, *};
use baton_model::{BatchUnit, Given, HoldCause, RecipeStep, Stop};

use super::phase::{PhaseBlock, Said};
use super::{BatchBlock, Entry, Kind};
use crate::scan::Scan;
use crate::watch::GRACE_S;

impl BatchBlock {
    pub(super) fn run_steps(&self, scan: &mut Scan<'_>, driven: &mut Vec<u32>) {
        if scan.get(self.state) == Running {
            self.begin_steps(scan);
        }
        for phase in &self.phases {
            if let Some(state) = follow(scan.get(self.state), scan.get(phase.state)) {
                self.enter_step(scan, phase, state);
            }
            if scan.get(phase.state).is_active() && !self.awaits_save(scan, phase) {
                self.run_phase(scan, phase, driven);
            }
        }
        if let Some(state) = self.arrival(scan) {
            self.enter_state(scan, state);
        }
    }

    /// Its outputs come first, so a record that has the state has them too.
    pub(super) fn enter_step(&self, scan: &mut Scan<'_>, phase: &PhaseBlock, state: BatchState) {
        let (was, step) = (scan.get(phase.state), scan.get(phase.step));
        if matches!((was, state), (Starting, Running) | (_, Held | Stopped | Aborted | Complete)) {
            self.report(scan, phase);
        }
        let entry = Entry::new(Kind::Step, phase.config.state, state.value());
        let line = self.enter(scan, Entry { step, ..entry });
        if matches!((was, state), (Starting, Running) | (_, Restarting)) {
            scan.set(phase.awaited_line, line);
        }
    }

    fn awaits_save(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> bool {
        matches!(scan.get(phase.state), Running | Restarting)
            && !self.outbox.is_saved(&scan.next.state, scan.get(phase.awaited_line))
    }

    fn begin_steps(&self, scan: &mut Scan<'_>) {
        let Some(recipe) = self.running_recipe(scan) else { return };
        for step in &recipe.steps {
            let state = |step: &RecipeStep| scan.get(self.steps[&step.state]);
            let is_due = state(step) == Idle
                && step.after.iter().all(|&at| state(&recipe.steps[at]) == Complete);
            if is_due
                && !scan.get(self.phases[step.phase].state).is_active()
                && self.active(scan).count() < BatchUnit::MOST_ACTIVE
                && self.outbox.has_room(&scan.next.state)
            {
                self.begin_step(scan, step);
            }
        }
    }

    fn begin_step(&self, scan: &mut Scan<'_>, config: &RecipeStep) {
        let (phase, step) = (&self.phases[config.phase], config.state);
        scan.set(phase.step, step);
        self.enter_step(scan, phase, Starting);
        for (input, initial) in phase.values(&scan.next.state, Role::Input) {
            let value = match config.with.iter().find(|it| it.0 == input) {
                Some(&(_, Given::Number(number))) => number,
                Some((_, Given::Parameter(point))) => self.parameters[point].value(scan),
                None => initial,
            };
            self.enter(scan, Entry { step, ..Entry::new(Kind::Input, input, value) });
        }
    }

    /// A phase that lacks an input is not run, so its valves shut. It holds the batch if that lasts.
    fn run_phase(&self, scan: &mut Scan<'_>, phase: &PhaseBlock, driven: &mut Vec<u32>) {
        let state = scan.get(phase.state);
        let elapsed_ms = if self.was_safe(scan) { 0 } else { scan.elapsed_ms };
        let outcome = phase.scan(scan, elapsed_ms, driven);
        let lacking = match outcome {
            Err(Stop::BadInput(position)) => Some(position),
            _ => phase.lost_actuator(scan),
        };
        let is_given_up = phase.lacks_input.has_lasted(scan, lacking.is_some(), GRACE_S);
        let trouble = match outcome {
            Err(fault @ Stop::Fault(_)) => Some(HoldCause::Phase(fault)),
            Ok(Said { has_failed: true, .. }) => Some(HoldCause::Failed),
            _ => lacking.filter(|_| is_given_up).map(|it| HoldCause::Phase(Stop::BadInput(it))),
        };
        outcome.into_iter().for_each(|said| self.take_requests(scan, phase, said));
        let is_done = match (state, trouble) {
            (Starting | Running | Restarting, Some(cause)) => {
                if matches!(scan.get(self.state), Running | Restarting) {
                    self.hold(scan, cause, phase.config.state);
                }
                false
            }
            // Logic that faults will never end. Any that lacks an input may yet, but an abort cannot wait.
            (_, Some(HoldCause::Phase(Stop::Fault(_)))) | (Aborting, Some(HoldCause::Phase(_))) => {
                true
            }
            _ => outcome.is_ok_and(|said| said.is_done),
        };
        if let Some(next) = after_its_logic(state).filter(|_| is_done) {
            self.enter_step(scan, phase, next);
        }
    }

    fn take_requests(&self, scan: &mut Scan<'_>, phase: &PhaseBlock, said: Said) {
        let owes_report = said.wants_report || scan.get(phase.owes_report);
        let reports = owes_report && self.has_spare_room(scan);
        scan.set(phase.owes_report, owes_report && !reports);
        if reports {
            self.report(scan, phase);
        }
        let standing = (scan.get(phase.asked_at) != 0).then(|| scan.get(phase.asking));
        if said.question == standing || !self.outbox.has_room(&scan.next.state) {
            return;
        }
        // A question about nothing withdraws the last.
        let question = said.question.unwrap_or(Entry::NOTHING);
        let entry = Entry { step: scan.get(phase.step), ..Entry::new(Kind::Asked, question, 0.0) };
        let line = self.enter(scan, entry);
        scan.set(phase.asking, question);
        scan.set(phase.asked_at, said.question.map_or(0, |_| line));
    }

    fn report(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        let step = scan.get(phase.step);
        for (output, value) in phase.values(&scan.next.state, Role::Output) {
            self.enter(scan, Entry { step, ..Entry::new(Kind::Output, output, value) });
        }
    }

    fn arrival(&self, scan: &Scan<'_>) -> Option<BatchState> {
        let all = |state| self.active(scan).all(|it| it == state);
        let is_empty = self.active(scan).next().is_none();
        let is_complete = |step: &RecipeStep| scan.get(self.steps[&step.state]) == Complete;
        match scan.get(self.state) {
            Running if is_empty && self.running_recipe(scan)?.steps.iter().all(is_complete) => {
                Some(Complete)
            }
            Holding if all(Held) => Some(Held),
            Restarting if all(Running) => Some(Running),
            Stopping if is_empty => Some(Stopped),
            Aborting if is_empty => Some(Aborted),
            _ => None,
        }
    }

    fn active(&self, scan: &Scan<'_>) -> impl Iterator<Item = BatchState> {
        self.phases.iter().map(|it| scan.get(it.state)).filter(|it| it.is_active())
    }
}

/// The state that a phase must go to, given its batch's.
fn follow(batch: BatchState, phase: BatchState) -> Option<BatchState> {
    match (batch, phase) {
        // It has moved nothing, and will take its bearings afresh.
        (Holding | Stopping | Aborting, Starting) => Some(Idle),
        (Holding, Running | Restarting) => Some(Holding),
        (Restarting, Held) => Some(Restarting),
        (Stopping, Running | Holding | Held | Restarting) => Some(Stopping),
        (Aborting, Running | Holding | Held | Restarting | Stopping) => Some(Aborting),
        _ => None,
    }
}

fn after_its_logic(state: BatchState) -> Option<BatchState> {
    match state {
        Starting | Restarting => Some(Running),
        Running => Some(Complete),
        Holding => Some(Held),
        Stopping => Some(Stopped),
        Aborting => Some(Aborted),
        Idle | Held | Stopped | Aborted | Complete => None,
    }
}
