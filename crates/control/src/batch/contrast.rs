//! How the logic for a hold, a stop or an abort differs from the work. Trial scans find that out.

use baton_logic::Moment;
use baton_model::BatchState;

use super::phase::PhaseBlock;
use crate::program::{Finished, Kind, Link};
use crate::scan::{Millis, Scan};

/// To see whether a hold would ever act on a timer, it is tried for so many more scans, this far apart.
const LATER_SCANS: Millis = 3;
const DAY: Millis = 24 * 3_600_000;

pub struct Contrast {
    /// By the externals: whether this state has assigned what the work would not.
    pub is_own: Vec<bool>,
    /// By the timers: whether it keeps going the work that each times.
    pub goes_on: Vec<bool>,
    /// Whether it keeps going only some of the outputs that one timer ends.
    pub is_split: bool,
}

impl Contrast {
    pub fn with_nothing(real: &Finished<'_>) -> Self {
        let is_own = real.assigned.iter().map(Option::is_some).collect();
        Self { is_own, goes_on: Vec::new(), is_split: false }
    }
}

impl PhaseBlock {
    /// A scan of a hold in which no timer of the work runs out, unless the hold acts on that. The work might take it
    /// for the end of a stage. A hold that has anything going, or has yet to arrive, may act on it only later.
    pub fn with_time_left<'a>(
        &'a self,
        scan: &mut Scan<'_>,
        (state, before, moment): (BatchState, &[u64], Moment),
        real: Finished<'a>,
    ) -> Finished<'a> {
        let memory = &self.routine.memory;
        self.routine.remember(scan, &real.run);
        let after = self.clock.readings(scan);
        memory.store(&mut scan.next.state, before);
        let counts = self.clock.counts_that_run_out(scan, &after);
        if counts.iter().all(Option::is_none) {
            return real;
        }
        self.clock.stall(scan, &counts, moment.clock_ms);
        let kept = memory.load(&scan.next.state);
        let mut budget = self.routine.budget.saturating_sub(real.instructions);
        let is_still = state == BatchState::Held && self.equipment.is_at_rest(scan);
        let stalled = self.try_scan(scan, state, moment, &mut budget);
        let mut future = |first: &Finished<'_>, counts: &[Option<i64>]| {
            self.routine.remember(scan, &first.run);
            let mut all = self.effects(scan, first);
            for nth in (1..=LATER_SCANS).filter(|_| !is_still) {
                let clock_ms = moment.clock_ms.wrapping_add(nth * DAY);
                self.clock.stall(scan, counts, clock_ms);
                let moment = Moment { clock_ms, elapsed_ms: DAY, ..moment };
                let next = self.try_scan(scan, state, moment, &mut budget)?;
                all.extend(self.effects(scan, &next));
            }
            Some(all)
        };
        let real_future = future(&real, &[]);
        let stalled =
            stalled.filter(|it| real_future.is_some() && future(it, &counts) == real_future);
        memory.store(&mut scan.next.state, if stalled.is_some() { &kept } else { before });
        Finished { instructions: self.routine.budget - budget, ..stalled.unwrap_or(real) }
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
        let before = self.routine.memory.load(&scan.next.state);
        let mut tried = |state| self.try_scan(scan, state, moment, &mut budget);
        let Some(work) = tried(BatchState::Running) else { return Contrast::with_nothing(real) };
        // The work moves its totals on, and with them whatever is worked out from them in every state.
        let after_work = tried(state);

        let is_own = self.routine.links.iter().enumerate().map(|(at, link)| {
            let external = &self.routine.memory.code.externals()[at];
            let is_setpoint = link.order().is_some_and(|it| it.kind == Kind::Setpoint);
            let differs = |it: &Finished<'_>| {
                it.assigned[at] != work.assigned[at]
                    || is_setpoint && it.run.assigner(external) != work.run.assigner(external)
            };
            real.assigned[at].is_some() && differs(real) && after_work.as_ref().is_none_or(differs)
        });
        let is_own = is_own.collect();
        self.routine.remember(scan, &work.run);
        if matches!(state, BatchState::Stopping | BatchState::Aborting) || self.is_done(scan) {
            return Contrast { is_own, goes_on: Vec::new(), is_split: false };
        }

        let planned = self.routine.links.iter().map(|it| scan.get(it.order()?.planned));
        let wanted = self.going(&work, Some(&Vec::from_iter(planned)));
        let given = self.going(after_work.as_ref().unwrap_or(real), None);
        let all = || (0..wanted.len()).filter(|&at| wanted[at].is_some());
        let is_kept = |at: usize| given[at] == wanted[at];
        let (keeps_any, keeps_all) = (all().any(is_kept), all().all(is_kept));
        // If it keeps only a part, each timer goes with the outputs that it would switch off.
        let mut is_split = false;
        let mut keeps_its_own = |timer| {
            self.routine.memory.store(&mut scan.next.state, &before);
            self.clock.run_out(scan, timer, moment.clock_ms);
            let mut left = wanted.clone();
            // A sequence acts on a new stage only in its next scan.
            for _ in 0..2 {
                let next = self.try_scan(scan, BatchState::Running, moment, &mut budget)?;
                left = self.going(&next, Some(&left));
            }
            let ended = || all().filter(|&at| left[at].is_none());
            is_split |= ended().any(is_kept) && !ended().all(is_kept);
            ended().map(is_kept).reduce(|a, b| a && b)
        };
        let goes_on = (0..self.clock.timers())
            .map(|timer| keeps_any && (keeps_all || keeps_its_own(timer) == Some(true)));
        Contrast { is_own, goes_on: goes_on.collect(), is_split }
    }

    /// It leaves its variables in the state, and takes its instructions from the budget.
    pub fn try_scan(
        &self,
        scan: &mut Scan<'_>,
        state: BatchState,
        moment: Moment,
        budget: &mut u32,
    ) -> Option<Finished<'_>> {
        let kept = self.variables_for(scan, state);
        let finished = self.routine.run(scan, (&kept, moment, *budget), |_| 0.0).ok();
        *budget = finished.as_ref().map_or(0, |it| budget.saturating_sub(it.instructions));
        finished.inspect(|it| self.routine.remember(scan, &it.run))
    }

    /// All that the scan which was last remembered does to the plant and the batch.
    fn effects(&self, scan: &Scan<'_>, finished: &Finished<'_>) -> Vec<Option<f64>> {
        let followed = self.followed().filter_map(|it| self.routine.memory.variable(it.1));
        let shown = followed.chain(self.requests()).map(|it| Some(it.read(&scan.next.state)));
        shown.chain(finished.assigned.iter().copied()).collect()
    }

    /// What a scan has going, by the externals and then by the followed outputs. For the work, `earlier` orders stand.
    fn going(&self, finished: &Finished<'_>, earlier: Option<&[Option<f32>]>) -> Vec<Option<f32>> {
        let linked = self.routine.links.iter().enumerate().map(|(at, link)| {
            let assigned = finished.assigned[at].map(|it| it as f32);
            match link {
                Link::Order(order) => {
                    assigned.or_else(|| earlier?[at]).filter(|&it| match order.kind {
                        Kind::Setpoint | Kind::Followed => it > order.span.0 as f32,
                        _ => !order.is_halt(it.into()),
                    })
                }
                Link::Actuator(id, _) => assigned.filter(|&it| self.equipment.opens(*id, it)),
                _ => None,
            }
        });
        let mut kept = vec![0; self.routine.memory.code.words()];
        finished.run.keep(&mut kept);
        let followed = self.followed().map(|(_, it)| {
            let (value, rest) = (it.number(&kept)?, self.routine.memory.variable(it)?.initial());
            let counts = earlier.is_some() || finished.run.has_assigned(it);
            (counts && value != rest).then_some(value as f32)
        });
        linked.chain(followed).collect()
    }
}
