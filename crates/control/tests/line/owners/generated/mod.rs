//! Random lines whose phases feed directly, or through a motor, a loop, a cascade, a calculation or a program. Half
//! forget to switch off. They go through random orders, trips, bad readings, takeovers, lost saves, silent racks, dead
//! gateways and blackouts, and are judged at a rack of the test's own, which has a watchdog and a power supply.
//!
//! To control, a token is a time of lost saves. `BATON_SEEDS=1000..9000` runs other seeds.

use std::fmt::Write;

use baton_model::BatchState::*;
use fastrand::Rng;

use super::*;

const PLANT: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }, { name = "g2", address = "127.0.0.5" }]
[[unit]]
name = "FAR"
gateways = ["g2"]
sensors = [{ name = "KG", span = [0, 100], simulate = { start = 50 } }]
[[unit]]
name = "K"
gateways = ["g1"]
points = [{ name = "ODD", span = [0, 9] }, { name = "WANT", span = [0, 1] }, { name = "ASK", span = [0, 1] }]
sensors = [{ name = "KG", span = [0, 100], simulate = { start = 50, noise_percent = 0 } }, { name = "FT", span = [0, 100], simulate = { start = 10, noise_percent = 0 } }]
actuators = [{ name = "FEED", safe = 0 }, { name = "PUMP", safe = 0 }, { name = "FV", safe = 0 }, { name = "CV", safe = 0 },
             { name = "XV", safe = 0, follows = "CUT" }, { name = "YV", safe = 0 }, { name = "QV", safe = 0 },
             { name = "STIRRER", safe = 0 }, { name = "DUMP", safe = 0, follows = "OVER" }]
motors = [{ actuator = "PUMP", interlocks = ["ODD = 2"] }, { actuator = "STIRRER" }]
loops = [{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 40, gain = 1, integral_s = 1, mode = "manual" },
         { name = "IN", pv = "FT", actuator = "CV", setpoint = 20, setpoint_limits = [20, 90], gain = 1, integral_s = 1 },
         { name = "OUT", pv = "FT", cascade = "IN", setpoint = 60, gain = 1, integral_s = 1, mode = "manual" }]
calculations = [{ name = "CUT", value = "SEL(KG > 60, WANT, 0)", span = [0, 1] }, { name = "OVER", value = "SEL(FT > P0.Most, 0, 1)", span = [0, 1] }]
programs = [{ name = "EM", file = "k.st" }]
"#;

const OTHER_LOGIC: &str = r#"
PROGRAM Em VAR_EXTERNAL KG : REAL; ASK, YV : BOOL; END_VAR YV := ASK AND KG < 60.0; END_PROGRAM
PROGRAM Quench VAR_EXTERNAL QV : BOOL; END_VAR VAR T : TON; END_VAR
    T(TRUE, T#2s); Done := T.Q OR State <> Running; QV := NOT T.Q;
END_PROGRAM
PROGRAM Stir VAR_EXTERNAL Run AT "STIRRER.CMD" : BOOL; END_VAR Run := TRUE; Done := TRUE; END_PROGRAM
"#;

/// A way to feed: the actuator, and the statements that turn it on and off.
#[derive(Clone, Copy, Debug)]
struct Way(&'static str, &'static str, &'static str);

const WAYS: [Way; 7] = [
    Way("K-FEED", "FEED := TRUE;", "FEED := FALSE;"),
    Way("K-PUMP", "Pump := TRUE;", "Pump := FALSE;"),
    Way("K-FV", "Mode := 1;", "Mode := 0; Man := 0.0;"),
    Way("K-FV", "Mode := 0; Man := 60.0;", "Man := 0.0;"),
    Way("K-CV", "Outer := 1;", "Outer := 0;"),
    Way("K-XV", "WANT := TRUE;", "WANT := FALSE;"),
    Way("K-YV", "ASK := TRUE;", "ASK := FALSE;"),
];
const AT_THE_RACK: [&str; 8] =
    ["K-FEED", "K-PUMP", "K-FV", "K-CV", "K-XV", "K-YV", QUENCH, STIRRER];
const QUENCH: &str = "K-QV";
const STIRRER: &str = "K-STIRRER";
const PHASES: usize = 3;
/// These are in cycles. A dose may be over by its tolerance, and by one cycle.
const DOSE: u32 = 40;
const TOLERANCE: u32 = 6;
const WATCHDOG: u32 = 30;
const NOTICE: u32 = 3;

/// One output of the rack.
#[derive(Clone, Copy, Default)]
struct Terminal {
    is_on: bool,
    /// The phase that it was last commanded for.
    phase: Option<usize>,
}

/// One of the three phases that dose.
struct Doser {
    actuator: &'static str,
    state: BatchState,
    /// In its present step: the cycles that the rack has counted, and those that a person has said.
    fed: u32,
    said: u32,
}

struct Story {
    rig: Rig,
    dice: Rng,
    dosers: Vec<Doser>,
    rack: [Terminal; AT_THE_RACK.len()],
    /// For how many cycles the rack has had no command.
    unheard: u32,
    is_silent: bool,
    /// Whether the last order lets steps feed, and whether one has come since the last blackout.
    may_feed: bool,
    may_quench: bool,
    /// Whether a person has stopped the stirrer, and no batch has been started or resumed since.
    is_stirrer_stopped: bool,
    /// Whether this batch has given the dump a limit, and that is saved.
    has_a_limit: bool,
    log: String,
    doses: u32,
    intervals: u32,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut dice = Rng::with_seed(seed);
        let (mut phases, mut source, mut dosers) =
            (String::new(), String::from(OTHER_LOGIC), Vec::new());
        for number in 0..PHASES {
            let Way(actuator, on, off) = dice.choice(WAYS).unwrap();
            let off = if dice.bool() { off } else { "" };
            let when = if actuator != "K-FEED" && dice.bool() { "NOT Once" } else { "TRUE" };
            let (counter, count) = match dice.bool() {
                true => ("T : TON;", "T(TRUE, T#4s); Done := T.Q;"),
                false => ("Ms : TIME;", "Ms := Ms + CYCLE_TIME(); Done := Ms >= T#4s;"),
            };
            let counts_in = dice.choice(["State <> Starting", "State = Running"]).unwrap();
            let leaves = if number == 0 { "'DUMP'" } else { "" };
            write!(phases, "{{ name = 'P{number}', file = 'k.st', owns = ['{actuator}'], clock = ['{actuator}'], leaves = [{leaves}] }},").unwrap();
            writeln!(
                source,
                r#"PROGRAM P{number} VAR_EXTERNAL KG, ODD : REAL; Far AT "FAR-KG" : REAL; FEED, WANT, ASK : BOOL; Pump AT "PUMP.CMD" : BOOL;
                    Mode AT "FIC.MODE" : INT; Outer AT "OUT.MODE" : INT; Man AT "FIC.MAN" : REAL; END_VAR
                VAR_OUTPUT Most : REAL := 0.0; END_VAR VAR Once : BOOL; N : REAL; {counter} END_VAR
                N := (KG + Far) / (ODD - 1.0); Most := 99.0;
                IF {counts_in} THEN {count} END_IF;
                IF State = Running THEN IF Done THEN {off} ; ELSIF {when} THEN {on} END_IF; Once := TRUE; ELSE Done := TRUE; END_IF;
                END_PROGRAM"#
            )
            .unwrap();
            dosers.push(Doser { actuator, state: Idle, fed: 0, said: 0 });
        }
        let step = |number| {
            format!(
                "{{ name = 'S{number}', phase = 'P{}' }},",
                Rng::with_seed(seed << 3 | number).usize(..PHASES)
            )
        };
        let steps = String::from_iter((0..dice.u64(1..5)).map(step));
        let text = format!(
            "{PLANT}phases = [{phases} {{ name = 'STIR', file = 'k.st' }}, {{ name = 'QUENCH', file = 'k.st', on = ['hold', 'abort'] }}]
            recipes = [{{ name = 'R', steps = [{{ name = 'STIR' }}, {steps}] }}]"
        );
        Self {
            log: format!("seed {seed}: {steps}\n{}\n", &source[OTHER_LOGIC.len()..]),
            rig: Rig::of(parse(&text, source)),
            dice,
            dosers,
            rack: Default::default(),
            unheard: 0,
            is_silent: false,
            may_feed: false,
            may_quench: false,
            is_stirrer_stopped: false,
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

    /// A cycle passes at the rack.
    fn pass(&mut self) {
        for terminal in self.rack.iter().filter(|terminal| terminal.is_on) {
            if let Some(phase) = terminal.phase {
                self.dosers[phase].fed += 1;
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
    fn find_the_rack(&mut self) {
        for (actuator, terminal) in AT_THE_RACK.iter().zip(self.rack) {
            if !terminal.is_on {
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
            self.judge_dump(was_running);
        }
    }

    /// No complete dose is short, or long beyond its tolerance unless a person has been told.
    fn judge_dose(&mut self, number: usize) {
        let state = BatchState::of(self.rig.get(&format!("K-P{number}.STATE")));
        let was = std::mem::replace(&mut self.dosers[number].state, state);
        if (was, state) == (Running, Complete) {
            self.doses += 1;
            let lines = record(&self.rig);
            let mut lines =
                lines.iter().rev().take_while(|(_, it)| !matches!(it, Entry::Step { .. }));
            let is_told = lines
                .any(|(_, it)| matches!(it, Entry::Cause { why, .. } if why.contains("overrun")));
            let Doser { fed, said, .. } = self.dosers[number];
            let most = DOSE.max(said) + TOLERANCE + if is_told { WATCHDOG } else { 0 };
            self.check((DOSE..=most).contains(&fed), || {
                format!("P{number} has fed for {fed} cycles")
            });
        }
        if state == Starting && !self.rig.loses_saves {
            (self.dosers[number].fed, self.dosers[number].said) = (0, 0);
        }
    }

    /// Nothing owned is commanded on without a working owner, or after a halt or a blackout until the next order.
    fn judge_commands(&mut self) {
        for (position, actuator) in AT_THE_RACK.into_iter().enumerate() {
            let is_on = self.rig.output(actuator) > 0.0;
            let is_its = |doser: &Doser| doser.actuator == actuator;
            let phase = self.dosers.iter().position(|it| is_its(it) && it.state == Running);
            let may_be_on = match actuator {
                QUENCH => self.may_quench,
                STIRRER => self.may_feed && !self.is_stirrer_stopped,
                _ if self.dosers.iter().any(is_its) => self.may_feed && phase.is_some(),
                _ => true,
            };
            self.check(!is_on || may_be_on, || format!("{actuator} is on"));
            if !self.is_silent {
                (self.rack[position], self.unheard) = (Terminal { is_on, phase }, 0);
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
            self.find_the_rack();
        }
    }

    /// The operator does whatever gets batches made.
    fn go_on(&mut self) {
        self.rig.set("K-PUMP.TRIP", 0.0);
        let number = self.rig.get("K-BATCH.NUMBER");
        match state(&self.rig) {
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
        (self.may_feed, self.may_quench, self.is_stirrer_stopped) = (true, true, false);
    }

    /// The operator looks into the vessel. What the rack has counted must be in the interval.
    fn say_what_was_fed(&mut self) {
        let Some((line, least, most)) = doubt(&self.rig) else { return };
        let Some(number) = self.dosers.iter().position(|doser| doser.state == Held) else { return };
        if self.rig.loses_saves || self.is_silent {
            return;
        }
        let fed_s = f64::from(self.dosers[number].fed) / 10.0;
        let is_within = (least..=most).contains(&fed_s);
        self.check(is_within, || {
            format!("P{number} has fed for {fed_s} s, and not {least} to {most}")
        });
        self.intervals += 1;
        self.dosers[number].said = self.dosers[number].fed;
        self.rig.set_together(&[("K-BATCH.PROMPT", line as f64), ("K-BATCH.ANSWER", fed_s)], 0.0);
        self.run(2);
    }

    fn act(&mut self) {
        let (deed, cycles) = (self.dice.u8(..35), self.dice.u32(1..45));
        let dosers = Vec::from_iter(self.dosers.iter().map(|doser| (doser.state, doser.fed)));
        writeln!(self.log, "{:?} {dosers:?}: deed {deed}, for {cycles}", state(&self.rig)).unwrap();
        let reading = |is_so, bad, usual| if is_so { bad } else { usual };
        match deed {
            0..4 if state(&self.rig).is_active() => {
                let number = self.rig.get("K-BATCH.NUMBER");
                self.rig.set(HALTS[usize::from(deed.saturating_sub(1))], number);
                (self.may_feed, self.may_quench) = (false, true);
            }
            4 => self.rig.set("K-PUMP.CMD", 0.0),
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
            18 if self.rig.output(STIRRER) > 0.0
                && self.rig.get("K-STIR.STATE") == Complete.value() =>
            {
                self.rig.set("K-STIRRER.CMD", 0.0);
                self.is_stirrer_stopped = true;
            }
            _ => self.go_on(),
        }
        let cycles = self.dice.u32(1..25);
        self.run(cycles);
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
            (self.may_feed, self.may_quench) = (false, false);
        }
        self.find_the_rack();
    }
}

#[test]
fn nothing_is_on_without_an_owner_and_each_dose_is_whole_or_its_interval_says_how_much() {
    let (mut doses, mut intervals) = (0, 0);
    let seeds = crate::rig::seeds(528);
    for seed in seeds.clone() {
        let mut story = Story::new(seed);
        for _ in 0..80 {
            story.act();
        }
        let before = story.doses;
        for _ in 0..12 {
            story.go_on();
            story.run(30);
        }
        story.check(story.doses > before, || {
            "no dose is completed once the faults have ended".into()
        });
        (doses, intervals) = (doses + story.doses, intervals + story.intervals);
    }
    println!("{doses} doses, {intervals} intervals");
    assert!(doses as usize >= 10 * seeds.clone().count(), "only {doses} doses were judged");
    assert!(seeds.count() < 50 || intervals >= 50, "hardly any dose was in doubt");
}
