//! How the logic for a hold, a stop or an abort differs from the work. Trial scans find that out.

use baton_logic::Moment;
use baton_model::BatchState;

use super::phase::PhaseBlock;
use crate::program::{Finished, Kind, Link};
use crate::scan::Scan;

pub struct Contrast {
    /// By the externals: whether this state has assigned what the work would not.
    pub is_own: Vec<bool>,
    /// Whether it keeps going all that the work would, and that is something.
    pub work_goes_on: bool,
}

impl Contrast {
    pub fn with_nothing(real: &Finished<'_>) -> Self {
        Self { is_own: real.assigned.iter().map(Option::is_some).collect(), work_goes_on: false }
    }
}

impl PhaseBlock {
    /// A scan of `Held` in which no timer of the work runs out, unless it acts on that. The work might take it for the end of a stage.
    pub fn with_time_left<'a>(
        &'a self,
        scan: &mut Scan<'_>,
        before: &[u64],
        moment: Moment,
        real: Finished<'a>,
    ) -> Finished<'a> {
        let memory = &self.routine.memory;
        self.routine.remember(scan, &real.run);
        let after = self.clock.readings(scan);
        memory.store(&mut scan.next.state, before);
        if !self.clock.stall_timers(scan, &after, moment.clock_ms) {
            return real;
        }
        let effects = |it: &Finished<'_>| {
            let mut kept = vec![0; before.len()];
            it.run.keep(&mut kept);
            let asks = self
                .prompts
                .iter()
                .filter_map(|it| memory.code.variable(&format!("{}.Ask", it.config.name)));
            let shown = self.followed().map(|it| it.1).chain(asks).map(|it| it.number(&kept));
            Vec::from_iter(shown.chain(it.assigned.iter().copied()))
        };
        let (kept, budget) =
            (memory.load(&scan.next.state), self.routine.budget.saturating_sub(real.instructions));
        match self.routine.run(scan, (&kept, moment, budget), |_| 0.0) {
            Ok(it) if effects(&it) == effects(&real) => {
                Finished { instructions: it.instructions + real.instructions, ..it }
            }
            _ => {
                memory.store(&mut scan.next.state, before);
                real
            }
        }
    }

    /// The trials share what the `real` scan has left of the budget. They spoil the variables, so remember that scan afterwards.
    pub fn contrast(
        &self,
        scan: &mut Scan<'_>,
        state: BatchState,
        moment: Moment,
        real: &Finished<'_>,
    ) -> Contrast {
        let mut budget = self.routine.budget.saturating_sub(real.instructions);
        let mut tried = |state| {
            let kept = self.variables_for(scan, state);
            let finished = self.routine.run(scan, (&kept, moment, budget), |_| 0.0).ok()?;
            budget = budget.saturating_sub(finished.instructions);
            self.routine.remember(scan, &finished.run);
            Some(finished)
        };
        let Some(work) = tried(BatchState::Running) else { return Contrast::with_nothing(real) };
        // The work moves its totals on, and with them whatever is worked out from them in every state.
        let after_work = tried(state);

        let links = || self.routine.links.iter().enumerate();
        let is_own = links().map(|(at, link)| {
            let external = &self.routine.memory.code.externals()[at];
            let is_setpoint = link.order().is_some_and(|it| it.kind == Kind::Setpoint);
            let differs = |it: &Finished<'_>| {
                it.assigned[at] != work.assigned[at]
                    || is_setpoint && it.run.assigner(external) != work.run.assigner(external)
            };
            real.assigned[at].is_some() && differs(real) && after_work.as_ref().is_none_or(differs)
        });
        let are_kept = Vec::from_iter(links().filter_map(|(at, link)| {
            let [wanted, given] = [&work, after_work.as_ref().unwrap_or(real)]
                .map(|it| it.assigned[at].map(|it| it as f32));
            let wanted = match link {
                Link::Order(order) => {
                    wanted.or(scan.get(order.planned)).filter(|&it| !order.is_halt(it.into()))
                }
                Link::Actuator(id, _) => wanted.filter(|&it| self.equipment.opens(*id, it)),
                _ => None,
            };
            Some(given == Some(wanted?))
        }));
        let work_goes_on = (!are_kept.is_empty() || self.followed().next().is_some())
            && !are_kept.contains(&false)
            && self.followed().all(|it| real.run.has_assigned(it.1));
        Contrast { is_own: is_own.collect(), work_goes_on }
    }
}
