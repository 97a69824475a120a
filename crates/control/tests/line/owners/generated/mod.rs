//! Random lines whose phases feed directly, or through a motor, a loop, a cascade, a calculation or a program. Half
//! forget to switch off. Steps leave motors, a loop and valves to their batch, a hold's phase uses those and the feeds,
//! and another unit may share the pump. They go through random orders, trips, forces, revisions, bad readings,
//! takeovers, lost saves, silent racks, dead gateways and blackouts, and are judged at a rack of the test's own, which
//! has a watchdog and a power supply.
//!
//! To control, a token is a time of lost saves. `BATON_SEEDS=5000+1000` runs a thousand seeds from 5,000 on.

mod plant;
mod recipes;
mod services;
mod trains;

use std::fmt::Write;

use baton_model::BatchState::*;
use baton_model::{ForcePhase, Mode};
use fastrand::Rng;

use self::plant::{Plant, SERVICES};
use self::recipes::Recipes;
use self::services::Services;
use super::*;

const AT_THE_RACK: [&str; 13] = [
    "K-FEED",
    PUMP,
    "K-FV",
    "K-CV",
    "K-XV",
    "K-YV",
    QUENCH,
    STIRRER,
    "K-FAN",
    JACKET,
    "K-RV",
    "K-ZV",
    NEIGHBOURS_FEED,
];
const PUMP: &str = "K-PUMP";
const JACKET: &str = "K-JV";
const NEIGHBOURS_FEED: &str = "L-FEED";
const QUENCH: &str = "K-QV";
const STIRRER: &str = "K-STIRRER";
const PHASES: usize = 3;
/// These are in cycles. A dose may be over by its tolerance, and by one cycle.
const DOSE: u32 = 40;
const TOLERANCE: u32 = 6;
const WATCHDOG: u32 = 30;
/// For so long a motor goes on while its phase lacks an input.
const COASTING: u32 = 20;
const NOTICE: u32 = 3;

/// One output of the rack.
#[derive(Clone, Copy, Default)]
struct Terminal {
    is_on: bool,
    /// The phase that it was last commanded for.
    phase: Option<usize>,
    is_forced: bool,
}

/// One of the three phases that dose.
struct Doser {
    actuator: &'static str,
    state: BatchState,
    /// In its present step: the cycles that the rack has counted, and those that a person has said.
    fed: u32,
    said: u32,
    /// Those for which it was `Running` and forced on. They count only if its work had begun, which the rack cannot see.
    forced: u32,
}

struct Story {
    rig: Rig,
    dice: Rng,
    plant: Plant,
    services: Services,
    recipes: Recipes,
    dosers: Vec<Doser>,
    rack: [Terminal; AT_THE_RACK.len()],
    /// For how many cycles the rack has had no command.
    unheard: u32,
    is_silent: bool,
    /// Whether the last order lets steps feed, and whether one has come since the last blackout.
    may_feed: bool,
    may_quench: bool,
    may_draw: bool,
    /// Whether the hold's phase, and the other unit's, ran in the last cycle.
    were_running: [bool; 2],
    /// Whether a revision has taken a phase away, and whether one has ever taken a dose's.
    is_revised: bool,
    was_revised: bool,
    /// Whether a person has had to put the inner loop back in cascade after that.
    is_by_hand: bool,
    /// Whether this batch has given the dump a limit, and that is saved.
    has_a_limit: bool,
    log: String,
    doses: u32,
    intervals: u32,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut dice = Rng::with_seed(seed);
        let plant = Plant::new(&mut dice);
        let dosers = plant.feeds.iter().map(|&actuator| Doser {
            actuator,
            state: Idle,
            fed: 0,
            said: 0,
            forced: 0,
        });
        let mut rig = Rig::of(plant.line_without(""));
        // A revision starts the simulated process afresh.
        rig.force("K-TT", 10.0);
        rig.force("K-FT", 10.0);
        Self {
            log: format!("seed {seed}: {}", plant.describe()),
            rig,
            dosers: dosers.collect(),
            plant,
            services: Services::default(),
            recipes: Recipes::default(),
            dice,
            rack: Default::default(),
            unheard: 0,
            is_silent: false,
            may_feed: false,
            may_quench: false,
            may_draw: false,
            were_running: [false; 2],
            is_revised: false,
            was_revised: false,
            is_by_hand: false,
            has_a_limit: false,
            doses: 0,
            intervals: 0,
        }
    }

    #[track_caller]
    fn check(&self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            let record = record(&self.rig);
            let last = &record[record.len().saturating_sub(16)..];
            panic!("{}{last:?}\n{}", self.log, what());
        }
    }

    /// The value of a point, which a revision may have taken away.
    fn shown(&self, tag: &str) -> f64 {
        self.rig.line.catalog.find(tag).map_or(0.0, |id| self.rig.value(id))
    }

    fn state_of(&self, phase: &str) -> BatchState {
        BatchState::of(self.shown(&format!("{phase}.STATE")))
    }

    fn is_owned(&self, actuator: &str) -> bool {
        self.plant.wishes().any(|&(ours, _)| ours == actuator)
    }

    fn is_forced(&self, actuator: &str) -> bool {
        self.rig.forces.iter().any(|force| force.subject == actuator && force.phase.is_open())
    }

    /// A cycle passes at the rack.
    fn pass(&mut self) {
        for terminal in self.rack.iter().filter(|terminal| terminal.is_on) {
            if let Some(phase) = terminal.phase {
                let doser = &mut self.dosers[phase];
                *(if terminal.is_forced { &mut doser.forced } else { &mut doser.fed }) += 1;
            }
        }
        self.unheard += 1;
        if self.unheard >= WATCHDOG {
            self.cut_the_racks_outputs();
        }
    }

    fn cut_the_racks_outputs(&mut self) {
        for terminal in &mut self.rack {
            terminal.is_on = false;
        }
    }

    /// The gateway reads the rack back.
    fn find_the_rack(&mut self, is_a_blackout: bool) {
        for (actuator, terminal) in AT_THE_RACK.into_iter().zip(self.rack) {
            if !terminal.is_on {
                // A loop in manual stays where its device is found, if its owner works on.
                if actuator == JACKET && self.rig.output(JACKET) > 0.0 && !is_a_blackout {
                    self.services.note_upset(actuator);
                }
                self.rig.find(actuator, 0.0);
            }
        }
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            self.pass();
            for actuator in AT_THE_RACK {
                self.rig.lose(actuator, self.is_silent && self.unheard > NOTICE);
            }
            self.rig.run(0.1);
            let was_running = self.dosers[0].state == Running;
            for number in 0..PHASES {
                self.judge_dose(number);
            }
            self.judge_commands();
            self.judge_services();
            self.judge_steps();
            self.judge_dump(was_running);
        }
    }

    /// No complete dose is short, or long beyond its tolerance unless a person has been told.
    fn judge_dose(&mut self, number: usize) {
        let state = self.state_of(&format!("K-P{number}"));
        let was = std::mem::replace(&mut self.dosers[number].state, state);
        if (was, state) == (Running, Complete) {
            self.doses += 1;
            let lines = record(&self.rig);
            let is_its_start = |it: &Entry| matches!(it, Entry::Step { phase, .. } if *phase == format!("P{number}"));
            let mut lines = lines.iter().rev().take_while(|(_, it)| !is_its_start(it));
            let is_told = lines
                .any(|(_, it)| matches!(it, Entry::Cause { why, .. } if why.contains("overrun")));
            let Doser { fed, said, forced, .. } = self.dosers[number];
            let most = DOSE.max(said) + TOLERANCE + if is_told { COASTING + WATCHDOG } else { 0 };
            self.check(DOSE <= fed + forced && fed <= most, || {
                format!("P{number} has fed for {fed} cycles")
            });
        }
        if state == Starting && !self.rig.loses_saves {
            let doser = &mut self.dosers[number];
            (doser.fed, doser.said, doser.forced) = (0, 0, 0);
        }
    }

    /// Nothing owned is commanded on without a working owner, or after a halt or a blackout until the next order.
    fn judge_commands(&mut self) {
        // A phase's last scan still moves its equipment.
        let now = ["K-KEEP", "L-DRAW"].map(|phase| self.state_of(phase) == Running);
        let before = std::mem::replace(&mut self.were_running, now);
        let (was_keeping, was_drawing) = (now[0] || before[0], now[1] || before[1]);
        // A step keeps it through a hold, unless a revision has taken that away meanwhile.
        let has_it = |state: BatchState| state == Running || state.is_active() && !self.was_revised;
        let has_pump = |doser: &Doser| doser.actuator == PUMP && has_it(doser.state);
        let is_drawing = has_it(self.state_of("L-DRAW"));
        self.check(!is_drawing || !self.dosers.iter().any(has_pump), || "two have the pump".into());
        for (position, actuator) in AT_THE_RACK.into_iter().enumerate() {
            let is_on = self.rig.output(actuator) > 0.0;
            let is_its = |doser: &Doser| doser.actuator == actuator;
            let phase = self.dosers.iter().position(|it| is_its(it) && it.state == Running);
            let is_the_holds = self.plant.in_a_hold.iter().any(|&(ours, _)| ours == actuator);
            let is_kept = is_the_holds && self.may_quench && was_keeping;
            let is_drawn = self.may_draw && was_drawing;
            let may_be_on = match actuator {
                _ if self.is_forced(actuator) || is_kept => true,
                QUENCH => self.may_quench,
                NEIGHBOURS_FEED if self.plant.is_shared => is_drawn,
                PUMP if is_drawn => true,
                _ if SERVICES.contains(&actuator) && self.is_owned(actuator) => self.may_feed,
                "K-CV" if self.is_by_hand => true,
                _ if self.dosers.iter().any(is_its) => self.may_feed && phase.is_some(),
                _ => true,
            };
            self.check(!is_on || may_be_on, || format!("{actuator} is on"));
            if !self.is_silent {
                (self.rack[position], self.unheard) =
                    (Terminal { is_on, phase, is_forced: self.is_forced(actuator) }, 0);
            }
        }
    }

    /// No halt opens it. Only the start of its own step takes its limit away.
    fn judge_dump(&mut self, was_running: bool) {
        let (is_open, state) = (self.rig.output("K-DUMP") > 0.0, self.dosers[0].state);
        self.check(!is_open || !self.has_a_limit || state == Starting, || "it dumps".into());
        self.has_a_limit |= was_running && state == Running;
        self.has_a_limit &= !is_open && !self.rig.loses_saves && state != Starting;
    }

    /// Something else may happen before it ends.
    fn lasting(&mut self, cycles: u32, set: impl Fn(&mut Self, bool)) {
        set(self, true);
        self.run(cycles);
        if self.dice.u8(..3) == 0 {
            self.act();
        }
        set(self, false);
    }

    fn silence_the_rack(&mut self, is_silent: bool) {
        self.is_silent = is_silent;
        let ids = AT_THE_RACK.map(|it| self.rig.line.actuator_named(it).unwrap().0);
        self.rig.unconfirmed = if is_silent { ids.into() } else { [].into() };
        // Its watchdog trips just before the next command.
        if !is_silent && self.unheard >= WATCHDOG - 1 {
            self.pass();
            self.cut_the_racks_outputs();
            self.find_the_rack(false);
        }
    }

    /// The operator does whatever gets batches made.
    fn go_on(&mut self) {
        for motor in [PUMP, STIRRER, "K-FAN"] {
            self.rig.set(&format!("{motor}.TRIP"), 0.0);
        }
        if self.plant.is_shared && self.state_of("L-BATCH") == Held {
            self.rig.set("L-BATCH.ABORT", self.rig.get("L-BATCH.NUMBER"));
        }
        let number = self.rig.get("K-BATCH.NUMBER");
        match state(&self.rig) {
            Held if self.is_stranded() => {
                self.rig.set("K-BATCH.ABORT", number);
                return self.may_quench = true;
            }
            Held => {
                self.say_what_was_fed();
                resume(&mut self.rig);
            }
            state if !state.is_active() => {
                self.has_a_limit = false;
                self.rig.set("K-R.START", number + 1.0);
            }
            _ => return,
        }
        (self.may_feed, self.may_quench) = (true, true);
    }

    fn is_stranded(&self) -> bool {
        let last = record(&self.rig).into_iter().rev().find_map(|(_, entry)| match entry {
            Entry::Cause { is_stranded, .. } => Some(is_stranded),
            _ => None,
        });
        last == Some(true)
    }

    /// The operator looks into the vessel. What the rack has counted must be in the interval.
    fn say_what_was_fed(&mut self) {
        let Some((line, least, most)) = doubt(&self.rig) else { return };
        let asked = record(&self.rig).into_iter().find(|&(number, _)| number == line).unwrap().1;
        let number: usize = asked.phase().unwrap()[1..].parse().unwrap();
        // A step that is skipped or repeated takes its question with it.
        let ends_it = |(later, it): &(u64, Entry)| {
            *later > line
                && it.phase() == asked.phase()
                && matches!(it, Entry::Phase { state: Stopped, .. })
        };
        if self.dosers[number].state != Held || record(&self.rig).iter().any(ends_it) {
            return;
        }
        if self.rig.loses_saves || self.is_silent {
            return;
        }
        let fed_s = f64::from(self.dosers[number].fed) / 10.0;
        let forced_s = f64::from(self.dosers[number].forced) / 10.0;
        let is_within = least <= fed_s + forced_s + 1e-9 && fed_s <= most;
        self.check(is_within, || {
            format!("P{number} has fed for {fed_s} s, and not {least} to {most}")
        });
        self.intervals += 1;
        self.dosers[number].said = self.dosers[number].fed;
        self.rig.set_together(
            &[("K-BATCH.PROMPT", line as f64), ("K-BATCH.ANSWER", fed_s.max(least))],
            0.0,
        );
        self.run(2);
    }

    fn act(&mut self) {
        let (deed, cycles) = (self.dice.u8(..43), self.dice.u32(1..45));
        let dosers = Vec::from_iter(self.dosers.iter().map(|doser| (doser.state, doser.fed)));
        writeln!(self.log, "{:?} {dosers:?}: deed {deed}, for {cycles}", state(&self.rig)).unwrap();
        let reading = |is_so, bad, usual| if is_so { bad } else { usual };
        match deed {
            0..4 if state(&self.rig).is_active() => {
                let number = self.rig.get("K-BATCH.NUMBER");
                self.rig.set(HALTS[usize::from(deed.saturating_sub(1))], number);
                (self.may_feed, self.may_quench) = (false, true);
            }
            4 => self.stop_by_hand(PUMP),
            5 => self.rig.take_over(),
            6 => self.lasting(cycles, |it, so| it.rig.force("K-KG", reading(so, f32::NAN, 50.0))),
            7 => self.lasting(cycles, |it, so| it.rig.force("K-KG", reading(so, 70.0, 50.0))),
            8 => self.lasting(cycles, |it, so| it.rig.set("K-ODD", so.into())),
            9 => self.lasting(cycles, |it, so| it.rig.set("K-ODD", 2.0 * f64::from(so))),
            10 if !self.is_silent => self.lasting(cycles, Self::silence_the_rack),
            11 if !self.is_silent => self.lasting(cycles / 10 + 1, Self::silence_the_rack),
            12 => self.lasting(cycles * 3, |it, so| it.rig.loses_saves = so),
            13 => self
                .lasting(cycles, |it, so| it.rig.remote_age = it.rig.line.timing.hold * so.into()),
            14 => self.lasting(cycles, |it, so| it.rig.force("K-FT", reading(so, f32::NAN, 10.0))),
            15 if !self.is_silent && cycles * 2 != WATCHDOG => self.go_without_a_holder(cycles * 2),
            16 | 17 if !self.is_silent => self.cut_the_power(cycles, deed == 17),
            18 if self.rig.output(STIRRER) > 0.0 => self.stop_by_hand(STIRRER),
            19 if state(&self.rig).is_active() => {
                self.rig.set("K-TIC.SP", cycles.into());
                self.services.setpoint = Some(cycles.into());
            }
            20 => self.force_an_output(cycles),
            21 => self.take_a_phase_away(cycles),
            22 | 23 if self.plant.is_shared && !self.state_of("L-BATCH").is_active() => {
                self.rig.set("L-R.START", self.rig.get("L-BATCH.NUMBER") + 1.0);
                self.may_draw = true;
            }
            _ => self.go_on(),
        }
        self.meddle();
        self.correct();
        let cycles = self.dice.u32(1..25);
        self.run(cycles);
    }

    fn stop_by_hand(&mut self, motor: &'static str) {
        self.rig.set(&format!("{motor}.CMD"), 0.0);
        self.services.note_upset(motor);
        self.services.stopped.insert(motor);
        self.services.is_stop_fresh = true;
    }

    fn force_an_output(&mut self, cycles: u32) {
        let actuator = self.dice.choice(AT_THE_RACK).unwrap();
        let percent = if self.dice.bool() { 100.0 } else { 0.0 };
        if !self.is_forced(actuator) {
            writeln!(self.log, "{actuator} is forced to {percent}").unwrap();
            self.rig.forces.retain(|force| force.phase == ForcePhase::Standing);
            self.rig.ask_to_force(actuator, percent, f64::from(cycles) / 10.0, 0.0);
        }
    }

    /// And rolls that back. `baton apply` refuses it under a batch, but here one in four slips by.
    fn take_a_phase_away(&mut self, cycles: u32) {
        let phase = self.plant.any_phase(&mut self.dice);
        let line = self.plant.line_without(&phase);
        if self.rig.refusal_of(&line).is_some() && !cycles.is_multiple_of(4) {
            return;
        }
        writeln!(self.log, "{phase} is taken away").unwrap();
        self.rig.revise(line);
        self.is_revised = true;
        self.was_revised |= phase.starts_with('P');
        // What loses its last owner is put to rest, and a rollback does not start it again.
        if let Some(number) = ["SET0", "SET1"].iter().position(|name| *name == phase) {
            for &(actuator, _) in &self.plant.settings[number] {
                self.services.note_upset(actuator);
            }
        }
        self.run(cycles);
        self.rig.revise(self.plant.line_without(""));
        self.is_revised = false;
    }

    /// A rollback does not undo what was put to rest for want of an owner, so a person must.
    fn mend_after_revisions(&mut self) {
        if self.rig.get("K-IN.MODE") == Mode::Manual.value() {
            self.rig.set("K-IN.MODE", Mode::Cascade.value());
            self.is_by_hand = true;
        }
        let is_stranded = |(number, doser): (usize, &Doser)| {
            let was_taken = self.log.contains(&format!("P{number} is taken away"));
            was_taken && doser.actuator == "K-YV" && doser.state.is_active()
        };
        if self.dosers.iter().enumerate().any(is_stranded) {
            self.rig.set("K-ASK", 1.0);
        }
    }

    /// The gateway gives the safe state just when the watchdog would.
    fn go_without_a_holder(&mut self, cycles: u32) {
        for _ in 0..cycles {
            self.pass();
        }
        self.rig.coast(f64::from(cycles) / 10.0);
        self.may_feed &= cycles < WATCHDOG;
    }

    /// Of the gateway, or of every node. The rack may lose its own too.
    fn cut_the_power(&mut self, cycles: u32, is_a_blackout: bool) {
        if self.dice.bool() {
            self.cut_the_racks_outputs();
        }
        for _ in 0..cycles {
            self.pass();
        }
        self.rig.power_off_gateways(f64::from(cycles) / 10.0);
        if is_a_blackout {
            self.rig.restart();
            (self.may_feed, self.may_quench, self.may_draw) = (false, false, false);
        }
        self.find_the_rack(is_a_blackout);
    }
}

/// Gives how many doses and intervals it has judged, and how many cycles of a running batch and of a hold's phase.
fn tell(seed: u64) -> [u64; 4] {
    tell_story(&mut Story::new(seed))
}

fn tell_story(story: &mut Story) -> [u64; 4] {
    for _ in 0..80 {
        story.act();
    }
    story.mend_after_revisions();
    let before = story.doses;
    for _ in 0..16 {
        story.go_on();
        story.run(30);
    }
    story.check(story.doses > before, || "no dose is completed once the faults have ended".into());
    let [running, keeping] = story.services.judged;
    [story.doses.into(), story.intervals.into(), running, keeping]
}

#[test]
fn nothing_is_on_without_an_owner_and_each_dose_is_whole_or_its_interval_says_how_much() {
    let (seeds, mut totals, mut failed) = (crate::rig::seeds(160), [0; 4], Vec::new());
    for seed in seeds.clone() {
        match std::panic::catch_unwind(|| tell(seed)) {
            Ok(counts) => totals = std::array::from_fn(|at| totals[at] + counts[at]),
            Err(_) => failed.push(seed),
        }
    }
    let ([doses, intervals, running, keeping], count) = (totals, seeds.count() as u64);
    println!(
        "{doses} doses, {intervals} intervals, {running} cycles under a batch, {keeping} in a hold"
    );
    assert!(failed.is_empty(), "these seeds have failed: {failed:?}");
    if count >= 50 {
        assert!(doses >= 10 * count, "only {doses} doses were judged");
        assert!(intervals >= 50, "hardly any dose was in doubt");
        assert!(running.min(keeping) >= 50 * count, "hardly any service was judged");
    }
}

#[test]
fn the_later_seeds_that_once_failed_pass() {
    for seed in [236, 1102, 1183, 1198, 1214, 1244, 1462, 1503, 100_497, 202_785] {
        tell(seed);
    }
}
