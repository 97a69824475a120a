//! What operators can ask of a batch, and what else holds it.

use baton_model::{BatchState, BatchUnit, HoldCause, PointId, Prompt, Recipe};

use super::{BatchBlock, Entry, Kind};
use crate::layout::{Layout, Slot};
use crate::scan::{Order, Scan};

type Written = (PointId, Slot);

#[derive(Debug)]
pub struct Orders {
    /// By recipe.
    starts: Box<[Written]>,
    hold: Written,
    stop: Written,
    abort: Written,
    restart: Written,
    prompt: Slot,
    answer: Slot,
    by: [Slot; BatchUnit::NAME_POINTS],
}

impl Orders {
    pub fn new(layout: &mut Layout<'_>, BatchUnit { points, recipes, .. }: &BatchUnit) -> Self {
        let mut written = |point| (point, layout.slot(point));
        Self {
            starts: recipes.iter().map(|it| written(it.start)).collect(),
            hold: written(points.hold),
            stop: written(points.stop),
            abort: written(points.abort),
            restart: written(points.restart),
            prompt: layout.slot(points.prompt),
            answer: layout.slot(points.answer),
            by: points.by.map(|point| layout.slot(point)),
        }
    }
}

impl BatchBlock {
    /// To start, to restart and to answer must be timely, and need room in the record. The others need neither.
    pub(super) fn take_orders(&self, scan: &mut Scan<'_>) {
        use BatchState::*;
        let Orders { hold, stop, abort, restart, .. } = self.orders;
        let (state, number) = (scan.get(self.state), scan.get(self.number));
        let names_it = |(_, slot): Written| scan.setting(slot) == number as f64;
        let is_to_hold = names_it(hold) && scan.order(hold.1, 0) != Order::None;
        match state {
            Idle | Stopped | Aborted | Complete => self.take_start(scan),
            Aborting => {}
            _ if names_it(abort) => self.obey(scan, abort, Aborting),
            Stopping => {}
            _ if names_it(stop) => self.obey(scan, stop, Stopping),
            Running | Restarting if is_to_hold => {
                self.enter_order(scan, hold);
                self.hold(scan, HoldCause::Ordered, Entry::NOTHING);
            }
            Held if is_to_hold => {}
            Held if self.is_asked(scan, restart.1, scan.get(self.entered_at))
                && self.can_go_on(scan) =>
            {
                self.obey(scan, restart, Restarting);
            }
            _ => self.take_answer(scan),
        }
    }

    /// A batch that is held is held anew for a revision, so that whoever restarts it has been told.
    pub(super) fn hold_if_upset(&self, scan: &mut Scan<'_>) {
        use BatchState::*;
        let is_revised = self.recipe_position(scan).map(|at| scan.get(self.is_revised[at]));
        let cause = match (scan.get(self.state), is_revised) {
            (Running | Restarting, _) if self.was_safe(scan) => HoldCause::SafeState,
            (Running | Restarting, None | Some(true)) | (Holding | Held, Some(true)) => {
                HoldCause::Revised
            }
            _ => return,
        };
        self.hold(scan, cause, Entry::NOTHING);
    }

    pub(super) fn hold(&self, scan: &mut Scan<'_>, cause: HoldCause, phase: PointId) {
        self.enter(scan, Entry::new(Kind::Cause, phase, cause.value()));
        self.enter_state(scan, BatchState::Holding);
    }

    pub(super) fn was_safe(&self, scan: &Scan<'_>) -> bool {
        self.actuators.iter().any(|&it| scan.upset(it).was_safe)
    }

    pub(super) fn running_recipe(&self, scan: &Scan<'_>) -> Option<&Recipe> {
        self.recipe_position(scan).map(|at| &self.config.recipes[at])
    }

    fn recipe_position(&self, scan: &Scan<'_>) -> Option<usize> {
        self.config.recipes.iter().position(|it| Some(it.start) == scan.get(self.recipe))
    }

    /// A revision may have removed its recipe, or the phase of a step that was half done.
    fn can_go_on(&self, scan: &Scan<'_>) -> bool {
        let has_phase = |step| {
            self.phases.iter().any(|it| scan.get(it.state).is_active() && scan.get(it.step) == step)
        };
        self.running_recipe(scan).is_some()
            && self.steps.iter().all(|(&step, &it)| !scan.get(it).is_active() || has_phase(step))
    }

    fn take_start(&self, scan: &mut Scan<'_>) {
        let number = scan.get(self.number).saturating_add(1);
        let mut recipes = self.config.recipes.iter().zip(&self.orders.starts);
        let asked = recipes.find(|(_, start)| self.is_asked(scan, start.1, number));
        let Some((recipe, &start)) = asked else { return };
        self.enter(scan, Entry::new(Kind::Begun, recipe.start, number as f64));
        self.enter_order(scan, start);
        self.enter(scan, Entry::new(Kind::Revision, Entry::NOTHING, self.running_revision.into()));
        for &point in &recipe.parameters {
            let value = scan.setting(self.parameters[&point].next);
            self.enter(scan, Entry::new(Kind::Parameter, point, value));
        }
        self.enter_state(scan, BatchState::Running);
    }

    fn take_answer(&self, scan: &mut Scan<'_>) {
        let (slot, value) = (self.orders.prompt, scan.setting(self.orders.answer));
        for phase in &self.phases {
            let (prompt, line) = (scan.get(phase.asking), scan.get(phase.asked_at));
            let allows =
                |it: &Prompt| it.point == prompt && (it.span.0..=it.span.1).contains(&value);
            if line != 0
                && self.is_asked(scan, slot, line)
                && phase.config.prompts.iter().any(allows)
            {
                let entry = Entry::new(Kind::Answered, prompt, value);
                self.enter(scan, Entry { step: scan.get(phase.step), ..entry });
                self.enter_name(scan, slot);
                phase.answer(scan, prompt, value);
            }
        }
    }

    /// Whether a timely order has just named this batch or line, and there is room to take it.
    fn is_asked(&self, scan: &Scan<'_>, slot: Slot, named: u64) -> bool {
        scan.order(slot, 0) == Order::Timely
            && scan.setting(slot) == named as f64
            && self.outbox.has_room(&scan.next.state)
    }

    fn obey(&self, scan: &mut Scan<'_>, order: Written, state: BatchState) {
        self.enter_order(scan, order);
        self.enter_state(scan, state);
    }

    fn enter_order(&self, scan: &mut Scan<'_>, (point, slot): Written) {
        self.enter(scan, Entry::new(Kind::Order, point, scan.setting(slot)));
        self.enter_name(scan, slot);
    }

    /// Only a name that came in the same write as the order.
    fn enter_name(&self, scan: &mut Scan<'_>, order: Slot) {
        for slot in self.orders.by {
            let (part, order) = (slot.get(&scan.next.state), order.get(&scan.next.state));
            if part.rank == order.rank && part.value != 0.0 {
                self.enter(scan, Entry::new(Kind::By, Entry::NOTHING, part.value));
            }
        }
    }
}
