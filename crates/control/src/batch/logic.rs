//! One scan of a phase, and what the phase owns after it.
//!
//! What a state's logic sets going is the phase's until that state ends. Unless the next one assigns to it too, it then goes to rest.

use baton_logic::Moment;
use baton_model::BatchState::{self, *};
use baton_model::{Stop, as_shown};

use super::contrast::Contrast;
use super::phase::{PhaseBlock, Said};
use crate::program::{Finished, Kind, Link, Order};
use crate::scan::{Millis, Scan};
use crate::watch::GRACE_S;

/// What logic is tried with in place of a bad reading. Each external gets another multiple, so that no two cancel.
const STAND_INS: [f64; 3] = [-1e9, 1.0, 1e9];

impl PhaseBlock {
    /// Notes for how long its outputs have worked since the last step. Call it before anything changes its state.
    pub fn keep_time(&self, scan: &mut Scan<'_>, was_safe: bool) {
        let is_cut = !was_safe && self.equipment.was_found_shut(scan)
            || scan.get(self.state) == Running && self.equipment.was_held_up(scan);
        if !self.has_begun(&scan.next.state) {
            self.afterrun.forget(scan);
        } else if scan.get(self.routine.memory.has_run) {
            let coasts = self.lacks_input.since(&scan.next.state).is_some();
            let acted = self.afterrun.while_at_work(scan, was_safe, coasts);
            self.clock.count(scan, if is_cut { 1 } else { acted });
        } else {
            let acted = self.afterrun.after_work(scan);
            self.clock.count(scan, acted);
        }
        let has_acted = scan.get(self.routine.memory.has_run) && self.afterrun.was_on(scan);
        scan.set(self.has_acted, scan.get(self.has_acted) || has_acted);
        self.legacy.follow(scan, scan.get(self.state));
        scan.set(self.routine.memory.has_run, false);
        self.equipment.watch_loops(scan, matches!(scan.get(self.state), Running | Stopping));
    }

    /// If a revision takes it away in mid-work, no logic is left to undo its setpoints, so those loops rest.
    pub fn guide_loops(&self, scan: &mut Scan<'_>) {
        let [was_running, is_running] =
            [scan.before, &scan.next.state].map(|it| it.get(self.state) == Running);
        for (_, order) in self.routine.orders().filter(|it| it.1.kind == Kind::Setpoint) {
            scan.grip(order.output).is_guided |= is_running && scan.get(order.standing).is_some();
            scan.grip(order.output).was_running |= was_running;
        }
    }

    /// Runs it once in this state. It says nothing if it has missed the scan, and may yet go on.
    pub fn run(&self, scan: &mut Scan<'_>, state: BatchState) -> Result<Option<Said>, Stop> {
        let outcome = match self.lacking(scan, state) {
            Some(position) => Err(Stop::BadInput(position as u32)),
            None => self.scan(scan, state),
        };
        let outcome = match self.lacks_input.run(scan, matches!(outcome, Err(Stop::BadInput(_)))) {
            Some(lacked_s) if lacked_s < GRACE_S && self.coasts(scan, state, lacked_s) => Ok(None),
            _ => outcome.map(Some),
        };
        if outcome.is_err() {
            self.equipment.shut_valves(scan, |_, _| false);
        }
        if outcome.is_err() && !scan.get(self.cannot_run) {
            self.equipment.end_forces(scan);
        }
        // Its other outputs are put to rest only once, so that an operator can run them.
        let is_news = !scan.get(self.cannot_run) || self.has_changed_state(scan);
        if outcome.is_err() && is_news {
            self.routine.orders().for_each(|(_, it)| it.let_go(scan));
        }
        if matches!(state, Holding | Stopping | Aborting)
            && !matches!(outcome, Ok(Some(_)))
            && is_news
        {
            self.steer_blind(scan, state, outcome.is_err());
        }
        scan.set(self.cannot_run, outcome.is_err());
        outcome
    }

    /// It goes on to this state.
    pub fn leave_for(&self, scan: &mut Scan<'_>, state: BatchState) {
        for (_, order) in self.routine.orders() {
            match state {
                Complete => order.hand_over(scan),
                Restarting => {}
                _ => order.let_go(scan),
            }
            // Whatever has been done to the loop since, a change to manual counts anew.
            let is_halt = scan.get(order.last).is_some_and(|it| order.is_halt(it.into()));
            let is_leaving = matches!(state, Holding | Stopping | Aborting);
            scan.grip(order.output).is_entrusted |= is_leaving && order.kind == Kind::Setpoint;
            if is_halt && is_leaving {
                scan.set(order.last, None);
            }
        }
    }

    /// A device that is out of reach keeps no hold and no abort from seeing to the others.
    fn lacking(&self, scan: &Scan<'_>, state: BatchState) -> Option<usize> {
        let mut lacking = self.routine.lacking(scan);
        match state {
            Starting | Running | Stopping | Restarting => lacking.next(),
            _ => lacking.find(|&at| self.routine.memory.code.externals()[at].is_read),
        }
    }

    /// It misses a scan, so its valves shut, and all else runs on. Returns false if it could then not say how long it has worked.
    ///
    /// A valve stays if it is out of reach, or if a new holder has yet to hear from another gateway.
    fn coasts(&self, scan: &mut Scan<'_>, state: BatchState, lacked_s: f64) -> bool {
        let is_early = scan.is_unheard && lacked_s < scan.timing.max_input_age.as_secs_f64();
        let is_as_before = !self.has_changed_state(scan) && !scan.get(self.is_unscanned);
        let has_shut = self
            .equipment
            .shut_valves(scan, |scan, it| is_as_before && (is_early || scan.upset(it).is_lost));
        let is_half_shut = has_shut && !self.equipment.is_at_rest(scan);
        if is_half_shut && state == Running && self.routine.memory.code.keeps_time() {
            return false;
        }
        let has_run = self.routine.memory.has_run;
        scan.set(has_run, scan.before.get(has_run) && is_as_before && !has_shut);
        for (_, order) in self.routine.orders() {
            if is_as_before {
                order.keep(scan);
            } else if scan.get(order.last) == Some(scan.setting(order.slot) as f32) {
                // Nobody has stopped it, so the new state's logic may take it up again.
                scan.set(order.last, None);
            }
        }
        true
    }

    /// For a scan in this state.
    fn set_clock(&self, scan: &mut Scan<'_>, state: BatchState) -> Moment {
        let cycle = scan.timing.cycle.as_millis() as Millis;
        if scan.get(self.has_lost_memory) && scan.get(self.is_restored) {
            let clock_ms = self.clock.works_time(scan);
            self.forget_if_expected(scan, state, Moment { clock_ms, ..self.moment(scan, cycle) });
        }
        if !is_work(state) {
            // Timers run on into a hold, but its own logic has yet to act.
            let moment = self.moment(scan, scan.time_before_safe(true));
            let is_new = state == Holding && scan.get(self.is_unscanned);
            return Moment { elapsed_ms: if is_new { cycle } else { moment.elapsed_ms }, ..moment };
        }
        self.clock.put_back(scan);
        self.settle_earlier_work(scan, state);
        self.moment(scan, self.clock.worked(scan))
    }

    /// Time for which one state's outputs ran on is not the next one's. It gets a last scan to count that, which moves nothing.
    fn settle_earlier_work(&self, scan: &mut Scan<'_>, state: BatchState) {
        let earlier = scan.get(self.clock.worked_in);
        if earlier == state {
            return;
        }
        self.clock.owe_nothing(scan);
        if self.clock.uncounted(scan).is_some() {
            let moment = self.moment(scan, self.clock.worked(scan));
            self.try_scan(scan, earlier, moment, &mut { self.routine.budget });
            self.clock.note_scan(scan, moment.clock_ms, false);
        }
        scan.set(self.clock.worked_in, state);
    }

    fn scan(&self, scan: &mut Scan<'_>, state: BatchState) -> Result<Said, Stop> {
        let is_in_a_hold = matches!(state, Holding | Held | Restarting);
        let (moment, budget) = (self.set_clock(scan, state), self.routine.budget);
        let (is_diverted, is_first) = (scan.get(self.is_diverted), scan.get(self.is_unscanned));
        let may_work_on = is_in_a_hold && self.routine.memory.code.keeps_time();
        let is_compared = !matches!(state, Starting | Running)
            && (is_diverted || may_work_on || self.moves_a_loop());
        let before = self.variables_for(scan, state);
        let finished = self.routine.run(scan, (&before, moment, budget), |_| 0.0)?;
        let in_vain = self.equipment.lost(scan, &finished.assigned).or(self.no_number(&finished));
        if let (Running | Stopping, Some(position)) = (state, in_vain) {
            return Err(Stop::BadInput(position as u32));
        }
        let finished = if may_work_on {
            self.with_time_left(scan, (state, &before, moment), finished)
        } else {
            finished
        };
        let readings = self.clock.readings(scan);
        let Contrast { is_own, goes_on, is_split } = match is_compared {
            true => self.contrast(scan, state, moment, &finished),
            false => Contrast::with_nothing(&finished),
        };
        let Finished { run, mut assigned, .. } = finished;

        self.routine.remember(scan, &run);
        if is_in_a_hold {
            self.clock.mark_timers(scan, &readings, &goes_on);
            scan.set(self.repeats_an_output, scan.get(self.repeats_an_output) || is_split);
        }
        self.clock.note_scan(scan, moment.clock_ms, is_in_a_hold);
        if is_work(state) {
            self.clock.keep_counts(scan, &readings);
        }
        scan.set(self.routine.memory.has_run, is_work(state));
        [self.has_lost_memory, self.is_unscanned].into_iter().for_each(|it| scan.set(it, false));
        let said = self.said(scan, state, &before);

        for (at, link) in self.routine.links.iter().enumerate() {
            let moves = link
                .order()
                .map_or(matches!(link, Link::Actuator(..)), |it| it.kind != Kind::Setpoint);
            // A step that has not begun its work has nothing to keep going, and nothing to start again.
            assigned[at].take_if(|_| moves && is_diverted && (state == Restarting || !is_own[at]));
            match *link {
                Link::Order(order) => {
                    self.steer(
                        scan,
                        order,
                        state,
                        assigned[at].filter(|_| is_own[at]),
                        said.is_done,
                    );
                    assigned[at] = plan(scan, order, state, assigned[at]);
                    if (state != Running || is_first) && scan.get(order.is_stopped_by_hand) {
                        scan.set(order.last, assigned[at].map(|it| it as f32));
                    }
                }
                // Nothing moves until the record says how things stood before.
                _ => _ = assigned[at].take_if(|_| moves && state == Starting),
            }
        }
        // After a loss of memory it may place a valve, as ever, but starts no motor and no loop.
        let may_start = !moment.has_lost_memory && !scan.get(self.is_unattended);
        self.routine.carry_out(scan, &assigned, |kind| may_start || kind == Kind::Manual);
        let is_over = said.is_done && matches!(state, Stopping | Aborting);
        if !is_over && state != Starting {
            self.routine.orders().for_each(|(_, it)| it.keep(scan));
            self.keep_outputs(scan, |it| {
                !is_diverted && (state == Running || run.has_assigned(it))
            });
        }
        Ok(said)
    }

    /// The position of an order, or of a timed valve, to which a scan has assigned what is not a number.
    fn no_number(&self, finished: &Finished<'_>) -> Option<usize> {
        let code = &self.routine.memory.code;
        code.externals().iter().zip(&self.routine.links).position(|(it, link)| {
            (link.order().is_some() || matches!(link, Link::Actuator(..)) && code.keeps_time())
                && finished.run.assigned(it).is_some_and(f64::is_nan)
        })
    }

    /// A loop stays as a hold, a stop or an abort has chosen: on its setpoint, or at the output with which that logic has ended.
    fn steer(
        &self,
        scan: &mut Scan<'_>,
        order: Order,
        state: BatchState,
        own: Option<f64>,
        is_done: bool,
    ) {
        let Some(value) = own.filter(|_| state != Starting) else { return };
        let is_leaving = matches!(state, Holding | Held | Stopping | Aborting);
        let is_last_word =
            is_done && state != Held && scan.get(order.standing) != Some(value as f32);
        let sets_the_mode =
            self.routine.orders().any(|(_, it)| (it.kind, it.output) == (Kind::Mode, order.output));
        let stays = is_leaving && (order.kind == Kind::Setpoint || is_last_word);
        self.legacy.note(scan, order, stays.then_some(value));
        let grip = scan.grip(order.output);
        match order.kind {
            Kind::Setpoint => (grip.is_steered, grip.wakes) = (is_leaving, !sets_the_mode),
            Kind::Manual => grip.is_left |= is_leaving && is_last_word,
            Kind::Command | Kind::Mode | Kind::Followed => {}
        }
    }

    /// Logic that cannot run still gives the setpoints that do not depend on what it lacks. Once it `is_given_up`, its other loops rest.
    fn steer_blind(&self, scan: &mut Scan<'_>, state: BatchState, is_given_up: bool) {
        if !self.moves_a_loop() {
            return;
        }
        let (kept, moment) =
            (self.variables_for(scan, state), self.moment(scan, scan.time_before_safe(true)));
        let budget = self.routine.budget / STAND_INS.len() as u32;
        let is_lacking = self.lacks_input.since(&scan.next.state).is_some();
        let tried = STAND_INS.map(|it| {
            let run =
                || self.routine.run(scan, (&kept, moment, budget), |at| it * (at + 1) as f64).ok();
            is_lacking.then(run).flatten().map(|it| it.assigned)
        });
        for (at, order) in self.routine.orders().filter(|it| it.1.kind == Kind::Setpoint) {
            let [first, others @ ..] = tried.each_ref().map(|it| it.as_ref().map(|it| it[at]));
            match first.filter(|_| others.iter().all(|&it| it == first)) {
                Some(agreed) => agreed.into_iter().for_each(|it| scan.reply(order.slot, it)),
                None => scan.grip(order.output).is_blind = is_given_up,
            }
        }
    }

    fn moves_a_loop(&self) -> bool {
        self.routine.orders().any(|(_, it)| matches!(it.kind, Kind::Setpoint | Kind::Manual))
    }

    fn has_changed_state(&self, scan: &Scan<'_>) -> bool {
        scan.before.get(self.state) != scan.get(self.state)
    }

    fn moment(&self, scan: &Scan<'_>, elapsed_ms: Millis) -> Moment {
        let (clock_ms, has_lost_memory) =
            (self.clock.after(scan, elapsed_ms), scan.get(self.has_lost_memory));
        Moment { clock_ms, elapsed_ms, has_lost_memory }
    }
}

pub fn is_work(state: BatchState) -> bool {
    matches!(state, Running | Stopping | Aborting)
}

/// Returns what to give now. The work begins with what `Starting` has assigned, and goes on after a hold with what it had assigned only once.
fn plan(
    scan: &mut Scan<'_>,
    order: Order,
    state: BatchState,
    assigned: Option<f64>,
) -> Option<f64> {
    let (planned, standing, word) =
        (scan.get(order.planned), scan.get(order.standing), assigned.map(|it| it as f32));
    if !is_work(state) {
        let is_undone = word.is_some() && word != planned;
        let prepares = matches!(state, Starting | Restarting);
        scan.set(
            order.planned,
            if prepares { word.or(planned) } else { planned.filter(|_| !is_undone) },
        );
        return assigned.filter(|_| state != Starting);
    }
    let is_repeated = word.is_some() && scan.get(order.last).is_some();
    let is_owed = !is_repeated && order.kind != Kind::Setpoint;
    scan.set(order.planned, word.or(standing).or(planned).filter(|_| is_owed));
    assigned.or(planned.filter(|_| standing.is_none()).map(as_shown))
}
