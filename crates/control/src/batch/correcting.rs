//! How a held batch is put right. Control alone judges a correction, and the record has its verdict.
//!
//! None starts anything: a resume does, or the order to run a phase by hand. Each holds the batch anew, so that such an
//! order comes from someone who has seen it. See `journal/decisions/correcting-a-held-batch.md`.

use baton_model::BatchState::{Held, Idle, Restarting, Running, Stopped};
use baton_model::{ActuatorId, BatchUnit, HoldCause};

use super::correction::{Correction, HandInput, Wanted};
use super::course::{digest_of_name, is_done};
use super::phase::PhaseBlock;
use super::plan::Plan;
use super::{BatchBlock, Entry, Order, Values};
use crate::last_stage::Work;
use crate::layout::Layout;
use crate::scan::{Scan, Turn};
use crate::state::Cell;

#[derive(Debug)]
pub struct Correcting {
    bookmark: String,
    /// The serial of the last that has been judged.
    judged: Cell<u64>,
    /// The line that has readied a phase to be run by hand, and the unit's digest then.
    readied_at: Cell<u64>,
    readied_for: Cell<u64>,
}

impl Correcting {
    pub fn new(layout: &mut Layout<'_>, unit: &str) -> Self {
        Self {
            bookmark: Wanted::bookmark_of(unit),
            judged: layout.cell(),
            readied_at: layout.cell(),
            readied_for: layout.cell(),
        }
    }
}

impl BatchBlock {
    /// Call this while the batch is held, before it takes its orders.
    pub(super) fn take_correction(&self, scan: &mut Scan<'_>) {
        let Some(mark) = scan.step.books.get(&self.correcting.bookmark).and_then(|it| it.last())
        else {
            return;
        };
        if mark.number == scan.get(self.correcting.judged)
            || !self.outbox.has_room(&scan.next.state)
            || !self.has_whole_book(scan) && self.plan(scan).is_none()
        {
            return;
        }
        scan.set(self.correcting.judged, mark.number);
        let Some(Wanted { serial, line, by, correction }) = Wanted::of(mark) else { return };
        if line != scan.get(self.entered_at) || scan.get(self.bytes) >= Wanted::MOST_RECORD_BYTES {
            return;
        }
        let plan = match self.judge(scan, &correction) {
            Ok(plan) => plan,
            Err(why) => {
                self.enter(scan, &Entry::Refused { serial, by, correction, why });
                return;
            }
        };
        let (mut replaced, mut withheld) = (Vec::new(), Vec::new());
        match &correction {
            Correction::Set(amounts) => {
                for (name, _) in amounts {
                    let position = plan.parameters.iter().position(|it| it.name == *name);
                    replaced.extend(position.map(|at| (at as u8, self.course.amount(scan, at))));
                }
            }
            Correction::Skip(step) | Correction::Repeat(step) => {
                if let Some(position) = self.phase_running(scan, step) {
                    let moves = &self.interfaces[position].moves;
                    withheld = self.batchs_equipment_among(scan, moves);
                    self.enter_phase(scan, &self.phases[position], Stopped);
                    self.rest_loans(scan, moves);
                }
            }
            Correction::Run { .. } => {}
        }
        let entry =
            Entry::Corrected { serial, by, correction, replaced: replaced.clone(), withheld };
        let line = self.enter(scan, &entry);
        self.give_new_amounts(scan, &plan, &replaced);
        self.enter_state(scan, Held);
        if let Entry::Corrected { correction: Correction::Run { .. }, .. } = entry {
            scan.set(self.correcting.readied_at, line);
            scan.set(self.correcting.readied_for, self.make);
        }
    }

    /// Call this for each such line, whether it is new or recalled.
    pub(super) fn note_correction(
        &self,
        scan: &mut Scan<'_>,
        correction: &Correction,
        replaced: &[(u8, f64)],
    ) {
        if !matches!(correction, Correction::Set(_)) {
            self.note_change_of_course(scan);
        }
        match correction {
            Correction::Set(amounts) => {
                for (&(position, _), &(_, amount)) in replaced.iter().zip(amounts) {
                    self.course.set_amount(scan, position.into(), amount);
                }
            }
            Correction::Skip(step) => self.course.set_state(scan, digest_of_name(step), Stopped),
            Correction::Repeat(step) => self.course.set_state(scan, digest_of_name(step), Idle),
            Correction::Run { .. } => {}
        }
    }

    /// The turn of a timely order to run the phase that the last correction has readied.
    pub(super) fn order_to_run(&self, scan: &Scan<'_>) -> Option<Turn> {
        let line = scan.get(self.correcting.readied_at);
        let is_ready = line.wrapping_add(1) == scan.get(self.entered_at)
            && scan.get(self.correcting.readied_for) == self.make;
        if is_ready { self.asks(scan, self.orders.restart, line).next() } else { None }
    }

    /// The batch runs as at a resume, but with this for its only step.
    pub(super) fn run_by_hand(&self, scan: &mut Scan<'_>, turn: Turn) {
        let line = scan.get(self.correcting.readied_at);
        let readied = self.book_in(scan).iter().rfind(|it| it.number == line).and_then(Entry::of);
        let Some(Entry::Corrected { correction: Correction::Run { phase, inputs }, .. }) = readied
        else {
            return;
        };
        match self.judge_run(scan, &phase, &inputs) {
            Ok((position, inputs)) => {
                if let Some(warning) = self.warn_of_leftovers(scan, &self.phases[position]) {
                    let why = format!("{warning}, and run {phase} again");
                    return self.hold(scan, HoldCause::Failed, &why);
                }
                self.lend_by_hand(scan, &self.interfaces[position].moves);
                self.restart(scan, Order::Run, Some(turn));
                let step = self.course.next_step_by_hand(scan, &phase);
                self.begin_step(scan, step, &self.phases[position], inputs);
                self.pause_steps(scan);
            }
            Err(why) => self.hold(scan, HoldCause::Ordered, &format!("{phase} was not run: {why}")),
        }
    }

    /// The position of the phase that is in the middle of a step by hand.
    pub(super) fn phase_by_hand(&self, scan: &Scan<'_>) -> Option<usize> {
        self.course.state_by_hand(scan)?;
        let mut active = self.active_phases(scan).into_iter();
        active.find(|&at| self.course.is_by_hand(scan, scan.get(self.phases[at].step)))
    }

    /// A phase that is run by hand leaves its batch held.
    pub(super) fn hold_after_step_by_hand(&self, scan: &mut Scan<'_>) {
        if matches!(scan.get(self.state), Running | Restarting)
            && self.course.state_by_hand(scan).is_some_and(|state| !state.is_active())
        {
            self.hold(scan, HoldCause::Ordered, "the phase that was run by hand is complete");
        }
    }

    /// A step that is half done stays as in a hold while a phase is run by hand, or a step before it is repeated.
    pub(super) fn pause_steps(&self, scan: &mut Scan<'_>) {
        let (plan, done) = (self.plan(scan), self.course.done(scan));
        let has_a_step_by_hand = self.course.state_by_hand(scan).is_some();
        for phase in self.steps() {
            if scan.get(phase.state) != Held {
                continue;
            }
            let is_paused = match self.course.position_of(scan, scan.get(phase.step), 0) {
                None => false,
                Some(_) if has_a_step_by_hand => true,
                Some(position) => {
                    let step = plan.as_ref().and_then(|plan| plan.steps.get(position));
                    step.is_none_or(|step| !step.follows_only(done))
                }
            };
            scan.set(phase.is_paused, is_paused);
        }
    }

    /// Whether a paused step can move this. Its last request stands, and nothing would end that.
    pub(super) fn is_moved_by_a_paused_step(&self, scan: &Scan<'_>, id: ActuatorId) -> bool {
        self.phases.iter().zip(&self.interfaces).any(|(phase, interface)| {
            scan.get(phase.is_paused)
                && scan.get(phase.work) == Work::None
                && interface.moves.contains(&id)
        })
    }

    /// A step that is half done gets them too, unless it has had all of its amount.
    fn give_new_amounts(&self, scan: &mut Scan<'_>, plan: &Plan, replaced: &[(u8, f64)]) {
        for step in &plan.steps {
            let Some(position) = self.phase_running(scan, &step.name) else { continue };
            let phase = &self.phases[position];
            let now = |parameter| self.course.amount(scan, parameter);
            let before = step.inputs(|parameter| {
                let was = replaced.iter().find(|&&(at, _)| usize::from(at) == parameter);
                was.map_or(now(parameter), |&(_, amount)| amount)
            });
            let mut inputs = step.inputs(now);
            inputs.retain(|input| !before.contains(input));
            if !inputs.is_empty() && !scan.get(phase.is_finishing) {
                self.enter(scan, &Entry::Inputs { phase: phase.name.clone(), inputs });
            }
        }
    }

    /// The position of the phase that is in the middle of this step.
    fn phase_running(&self, scan: &Scan<'_>, step: &str) -> Option<usize> {
        self.phases.iter().position(|phase| phase.on.is_empty() && phase.runs_for(scan, step))
    }

    /// Gives the batch's plan, or why it cannot be corrected so.
    fn judge(&self, scan: &Scan<'_>, correction: &Correction) -> Result<Plan, String> {
        if scan.get(self.ending) != Idle {
            return Err("it is being stopped or aborted".into());
        }
        if scan.get(self.is_stranded) {
            return Err("it can only be stopped or aborted".into());
        }
        let plan = self.plan(scan).ok_or("its record lacks its recipe")?.into_owned();
        plan.check(correction)?;
        match correction {
            Correction::Set(_) => {}
            Correction::Skip(step) => self.judge_skip(scan, &plan, step)?,
            Correction::Repeat(step) => self.judge_repeat(scan, &plan, step)?,
            Correction::Run { phase, inputs } => _ = self.judge_run(scan, phase, inputs)?,
        }
        Ok(plan)
    }

    fn judge_skip(&self, scan: &Scan<'_>, plan: &Plan, step: &str) -> Result<(), String> {
        if self.phase_running(scan, step).is_some() {
            return Ok(());
        }
        let position = plan.position_of(step)?;
        match self.course.state_at(scan, position) {
            Stopped => Err(format!("{step} has been skipped already")),
            state if is_done(state) => Err(format!("{step} is complete")),
            _ => Ok(()),
        }
    }

    fn judge_repeat(&self, scan: &Scan<'_>, plan: &Plan, step: &str) -> Result<(), String> {
        let position = plan.position_of(step)?;
        if self.course.state_at(scan, position) == Idle {
            return Err(format!("{step} has yet to run"));
        }
        let name = &plan.steps[position].phase;
        let phase = self.phase_named(name).ok_or(format!("there is no phase {name}"))?;
        if let Some((vessel, unit)) = self.would_wait_for_ever(scan, &self.phases[phase]) {
            return Err(format!("{unit} has {vessel}, and waits for what this batch has"));
        }
        let mut waiting = Vec::new();
        for later in plan.steps.iter().filter(|later| later.follows(position)) {
            waiting.extend(self.phase_running(scan, &later.name));
        }
        // The rule against circles of waits counts on a step that has shared equipment to end by itself.
        if self.may_have_to_wait(scan, &self.phases[phase])
            && let Some(kept) = waiting.iter().find_map(|&it| self.shared_item_of(&self.phases[it]))
        {
            return Err(format!(
                "a later step would keep {kept} from other units while {step} waited for them: \
                 let that step finish, or skip or repeat it first"
            ));
        }
        self.judge_company(scan, phase, &waiting)
    }

    fn may_have_to_wait(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> bool {
        self.shared_item_of(phase).is_some()
            || phase.vessels.iter().any(|&vessel| !self.has_vessel(scan, vessel))
    }

    /// The name of some equipment that it owns, and that another unit's phases own too.
    fn shared_item_of(&self, phase: &PhaseBlock) -> Option<&str> {
        let mut shared = self.equipment.iter().filter(|item| item.is_shared);
        shared.find(|item| phase.equipment.owns.contains(&item.id)).map(|item| &*item.name)
    }

    /// Gives the position of the phase, and all its inputs.
    fn judge_run(
        &self,
        scan: &Scan<'_>,
        phase: &str,
        inputs: &Values,
    ) -> Result<(usize, Values), String> {
        let position = self.phase_named(phase).ok_or(format!("there is no phase {phase}"))?;
        let inputs = HandInput::values(&self.interfaces[position].by_hand, phase, inputs)?;
        if self.course.state_by_hand(scan).is_some_and(|state| state.is_active()) {
            return Err("another phase that was run by hand is half done: resume or skip it".into());
        }
        if !self.knows_its_amounts(scan) {
            return Err("a dose is in doubt: answer its question first".into());
        }
        self.judge_company(scan, position, &self.active_phases(scan))?;
        if let Some((equipment, unit)) = self.obstacle(scan, &self.phases[position]) {
            return Err(format!("{unit} has {equipment}"));
        }
        Ok((position, inputs))
    }

    /// Whether a phase can run while these others wait for it, each in the middle of its step.
    fn judge_company(
        &self,
        scan: &Scan<'_>,
        phase: usize,
        waiting: &[usize],
    ) -> Result<(), String> {
        for &other in waiting {
            let (ours, theirs) = (&self.interfaces[phase].moves, &self.interfaces[other].moves);
            if self.clashes(phase, other) || !ours.is_disjoint(theirs) {
                let name = &self.phases[other].name;
                return Err(format!(
                    "phase {name} is in the middle of a step, and uses the same equipment: \
                     skip or repeat that step first, or let it finish"
                ));
            }
            // Nothing says which valve moves which sensor, and a dose would count what the other had added.
            if let Some(reading) = &self.interfaces[other].reading
                && !self.phases[other].only_keeps_motors_going
            {
                let name = &self.phases[other].name;
                return Err(format!(
                    "phase {name} is in the middle of a step, and goes by {reading}, which this could \
                     change: let that step finish, or first skip it, or repeat it from its beginning"
                ));
            }
        }
        if !waiting.is_empty() && self.active_phases(scan).len() >= BatchUnit::MOST_ACTIVE {
            return Err(format!("{} steps are active already", BatchUnit::MOST_ACTIVE));
        }
        Ok(())
    }
}
