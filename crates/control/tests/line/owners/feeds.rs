//! Random phases that give up to three feeds in turn, by timers that may wait for a flow. A carrier may run
//! beside them all, and alone between them. Their rack has a watchdog, or
//! none, or one that the file does not state. They go through holds, takeovers, silences, dead gateways, lost saves and
//! blackouts, and each feed is judged by what the rack has delivered of it.
//!
//! `BATON_SEEDS=1000..9000` runs other seeds.

use std::collections::VecDeque;
use std::fmt::Write;

use baton_control::batch::FED;
use baton_model::BatchState::*;
use fastrand::Rng;

use super::*;

const PLANT: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }]
[[unit]]
name = "K"
gateways = ["g1"]
sensors = [{ name = "F{0..3}", span = [0, 100] }]
actuators = [{ name = "V{0..3}", safe = 0 }]
phases = [{ name = "P", file = "k.st" }]
recipes = [{ name = "R", steps = [{ name = "P" }] }]
[[modbus]]
name = "rack"
gateway = "g1"
address = "127.0.0.9"
heartbeat = 100
timeout_ms = 200
inputs = [{ tag = "K-F0", table = "input", address = 0, format = "f32" }, { tag = "K-F1", table = "input", address = 2, format = "f32" },
          { tag = "K-F2", table = "input", address = 4, format = "f32" }, { tag = "K-F3", table = "input", address = 6, format = "f32" }]
outputs = [{ tag = "K-V0", table = "holding", address = 0, raw = [0, 10000] }, { tag = "K-V1", table = "holding", address = 1, raw = [0, 10000] },
           { tag = "K-V2", table = "holding", address = 2, raw = [0, 10000] }, { tag = "K-V3", table = "holding", address = 3, raw = [0, 10000] }]
"#;

const VALVES: [&str; 4] = ["K-V0", "K-V1", "K-V2", "K-V3"];
const METERS: [&str; 4] = ["K-F0", "K-F1", "K-F2", "K-F3"];

/// Ways to count a feed of `SECONDS`, in which `?` is its number.
const BY_THE_TIME: [&str; 2] = [
    "T?(TRUE, T#SECONDSs); Full := T?.Q;",
    "IF NOT Seen? THEN Ms? := TIME(); END_IF; Seen? := TRUE; Full := TIME() - Ms? >= T#SECONDSs;",
];
const BY_THE_FLOW: [&str; 4] = [
    "T?(F? > 20.0, T#SECONDSs); Full := T?.Q;",
    "Seen? := Seen? OR F? > 20.0; T?(Seen?, T#SECONDSs); Full := T?.Q;",
    "IF F? > 20.0 THEN Ms? := Ms? + CYCLE_TIME(); END_IF; Full := Ms? >= T#SECONDSs;",
    "Kg? := Kg? + F? * TO_REAL(CYCLE_TIME()); Full := Kg? >= 50000.0 * SECONDS.0;",
];
/// These count the time too, and never end a feed.
const GUARDS: [&str; 3] =
    ["", "Dry?(F? < 20.0, T#60s); Failed := Dry?.Q;", "Dry?(TRUE, T#1h); Failed := Dry?.Q;"];

/// These are in cycles.
const TOLERANCE: u32 = 5;
const HOLD: u32 = 30;
const NOTICE: u32 = 3;
const CHECKPOINT: u32 = 10;

/// One valve of the rack, and its meter. All is in cycles.
#[derive(Debug, Default)]
struct Feed {
    due: u32,
    is_on: bool,
    fed: u32,
    /// How often it has been opened. Its meter lags each time.
    openings: u32,
    /// For how long it was on with no holder, before any scan had seen its flow. No timer can have begun by then.
    unseen: u32,
    has_shown_flow: bool,
    /// For how long scans have seen its flow, while they could be saved.
    saved_flow: u32,
    /// Whether it was on in the cycles that its meter has yet to show.
    pipe: VecDeque<bool>,
    goes_by_its_meter: bool,
    /// It has no amount of its own.
    is_the_carrier: bool,
}

/// What a story has beyond the plain one. Each has its own tests, so a seed always tells the same story.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    None,
    /// The third stage gives the first feed another turn. There is no carrier, beside which that could not be shortened.
    Turns,
    /// The rack also loses its power, which takes a while to notice.
    DyingRack,
}

struct Story {
    twist: Twist,
    rig: Rig,
    dice: Rng,
    feeds: Vec<Feed>,
    /// The cycles in which any was on.
    fed: u32,
    watchdog: Option<u32>,
    /// For how many cycles the rack has had no command.
    unheard: u32,
    is_silent: bool,
    /// Otherwise they are on a device that never fails.
    has_the_meters: bool,
    log: String,
    answers: u32,
    disputes: u32,
}

fn source_of(stages: &str, valves: &str, last_stage: usize) -> String {
    let timers = (0..3).flat_map(|number| ["T", "Dry", "Wait"].map(|it| format!("{it}{number}")));
    let timers = timers.filter(|name| stages.contains(&format!("{name}(")));
    let timers = String::from_iter(timers.map(|name| format!("{name} : TON; ")));
    format!(
            "PROGRAM P VAR_EXTERNAL F0, F1, F2 : REAL; V0, V1, V2, V3 : BOOL; END_VAR
            VAR {timers} Stage : INT; Full, Seen0, Seen1, Seen2 : BOOL; Ms0, Ms1, Ms2 : TIME; Kg0, Kg1, Kg2 : REAL; END_VAR
            IF State = Running THEN\n{stages}{valves} Done := Stage = {last_stage}; END_IF; END_PROGRAM"
        )
}

impl Story {
    fn new(seed: u64, twist: Twist) -> Self {
        let mut dice = Rng::with_seed(seed);
        let (mut feeds, mut stages, mut valves) = (Vec::new(), String::new(), String::new());
        let lag = dice.usize(..8);
        let count_of_stages = if twist == Twist::Turns { 3 } else { dice.usize(1..=3) };
        for number in 0..count_of_stages {
            let (seconds, goes_by_its_meter) = (dice.u32(4..12), dice.bool());
            let counts: &[_] = if goes_by_its_meter { &BY_THE_FLOW } else { &BY_THE_TIME };
            let (count, guard) = (dice.choice(counts).unwrap(), dice.choice(GUARDS).unwrap());
            let (stage, pause) = (2 * number, dice.choice([0, 0, 1, 3]).unwrap());
            let text = format!(
                "IF Stage = {stage} THEN {count} {guard} IF Full THEN Stage := Stage + 1; END_IF; END_IF;
                IF Stage = {stage} + 1 THEN Wait?(TRUE, T#{pause}s); IF Wait?.Q THEN Stage := Stage + 1; END_IF; END_IF;\n"
            );
            let text = text.replace("SECONDS", &seconds.to_string());
            if twist == Twist::Turns && number == 2 {
                stages += &text.replace("F?", "F0").replace('?', "2");
                valves = valves.replace("V0 := Stage = 0", "V0 := Stage = 0 OR Stage = 4");
                let first: &mut Feed = &mut feeds[0];
                first.due += 10 * seconds;
                first.goes_by_its_meter |= goes_by_its_meter;
                continue;
            }
            stages += &text.replace('?', &number.to_string());
            write!(valves, "V{number} := Stage = {stage}; ").unwrap();
            let (due, pipe) = (10 * seconds, vec![false; lag].into());
            feeds.push(Feed { due, pipe, goes_by_its_meter, ..Feed::default() });
        }
        let last_stage = 2 * count_of_stages;
        if twist != Twist::Turns && dice.u8(..3) == 0 {
            write!(valves, "V{} := Stage < {last_stage}; ", feeds.len()).unwrap();
            feeds.push(Feed { is_the_carrier: true, ..Feed::default() });
        }
        let source = source_of(&stages, &valves, last_stage);
        let watchdog = dice.choice([None, Some(HOLD), Some(50)]).unwrap();
        let stated = match watchdog {
            Some(cycles) if dice.bool() => format!("watchdog_ms = {cycles}00"),
            _ => String::new(),
        };
        let has_the_meters = dice.bool();
        let log = format!(
            "seed {seed}: lag {lag}, watchdog {watchdog:?} `{stated}`, {has_the_meters}\n{stages}{valves}\n"
        );
        let mut rig = Rig::unstarted(parse(&[PLANT, &stated].concat(), source));
        for meter in METERS {
            rig.force(meter, 0.0);
        }
        rig.run(1.0);
        rig.set("K-R.START", 1.0);
        let (fed, unheard, is_silent, answers, disputes) = Default::default();
        Self {
            twist,
            rig,
            dice,
            feeds,
            fed,
            watchdog,
            unheard,
            is_silent,
            has_the_meters,
            log,
            answers,
            disputes,
        }
    }

    #[track_caller]
    fn check(&self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            let lines = record(&self.rig).into_iter().map(|line| format!("{line:?}\n"));
            panic!("{}{}{:?}\n{}", self.log, String::from_iter(lines), self.feeds, what());
        }
    }

    /// A cycle passes at the rack.
    fn pass(&mut self) {
        self.fed += u32::from(self.feeds.iter().any(|feed| feed.is_on));
        for (feed, meter) in self.feeds.iter_mut().zip(METERS) {
            feed.fed += u32::from(feed.is_on);
            feed.pipe.push_back(feed.is_on);
            let flow = if feed.pipe.pop_front() == Some(true) { 50.0 } else { 0.0 };
            let is_bad = self.is_silent && self.has_the_meters && self.unheard > NOTICE;
            self.rig.force(meter, if is_bad { f32::NAN } else { flow });
        }
        self.unheard += 1;
        if self.watchdog.is_some_and(|watchdog| self.unheard >= watchdog) {
            self.shut_the_valves();
        }
    }

    fn pass_unseen(&mut self) {
        for feed in &mut self.feeds {
            feed.unseen += u32::from(feed.is_on && !feed.has_shown_flow);
        }
        self.pass();
    }

    fn shut_the_valves(&mut self) {
        for feed in &mut self.feeds {
            feed.is_on = false;
        }
    }

    /// The gateway reads the rack back.
    fn find_the_rack(&mut self) {
        for (feed, valve) in self.feeds.iter().zip(VALVES) {
            if !feed.is_on {
                self.rig.find(valve, 0.0);
            }
        }
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            self.pass();
            for valve in VALVES {
                self.rig.lose(valve, self.is_silent && self.unheard > NOTICE);
            }
            self.rig.run(0.1);
            if !self.is_silent {
                self.take_commands();
            }
        }
    }

    /// No feed is told to be on once it has had its amount.
    fn take_commands(&mut self) {
        self.unheard = 0;
        for number in 0..self.feeds.len() {
            let (is_on, feed) = (self.rig.output(VALVES[number]) > 0.0, &mut self.feeds[number]);
            feed.openings += u32::from(is_on && !feed.is_on);
            feed.has_shown_flow = feed.is_on && self.rig.get(METERS[number]) > 20.0;
            feed.saved_flow += u32::from(feed.has_shown_flow && !self.rig.loses_saves);
            feed.is_on = is_on;
            // What its meter showed in its first turn is of no use in its second.
            if self.twist == Twist::Turns && number == 1 && is_on {
                self.feeds[0].saved_flow = 0;
            }
            let feed = &self.feeds[number];
            // A blackout can lose all that a meter has shown. Its timer then needs to see the flow once more.
            let is_sought =
                feed.goes_by_its_meter && feed.saved_flow <= CHECKPOINT && !feed.has_shown_flow;
            let is_full = feed.fed > feed.most() && !is_sought;
            self.check(!is_on || !is_full, || format!("V{number} is on, and has had its amount"));
        }
    }

    fn silence_the_rack(&mut self, cycles: u32) {
        self.is_silent = true;
        self.rig.unconfirmed = VALVES.map(|it| self.rig.line.actuator_named(it).unwrap().0).into();
        self.run(cycles);
        self.rig.unconfirmed.clear();
        self.is_silent = false;
        // Its watchdog has tripped by the time of the next command.
        if self.watchdog.is_some_and(|watchdog| self.unheard + 1 >= watchdog) {
            self.pass();
            self.find_the_rack();
        }
    }

    /// Until that is noticed, the gateway shows its last readings, and misses its word only if it has a switch to make.
    fn kill_the_rack(&mut self, cycles: u32) {
        let told = VALVES.map(|valve| self.rig.output(valve));
        let readings = METERS.map(|meter| self.rig.get(meter));
        self.shut_the_valves();
        for _ in 0..self.dice.u32(1..=NOTICE) {
            self.pass();
            for (meter, reading) in METERS.into_iter().zip(readings) {
                self.rig.force(meter, reading as f32);
            }
            self.rig.run(0.1);
            if VALVES.map(|valve| self.rig.output(valve)) != told {
                break;
            }
        }
        self.silence_the_rack(cycles + 2 * TOLERANCE);
        self.find_the_rack();
    }

    /// The gateway feeds the watchdog, and gives the safe state itself.
    fn go_without_a_holder(&mut self, cycles: u32) {
        for cycle in 1..=cycles {
            self.unheard = 0;
            self.pass_unseen();
            if cycle == HOLD {
                self.shut_the_valves();
            }
        }
        self.unheard = 0;
        self.rig.coast(f64::from(cycles) / 10.0);
    }

    /// Of the gateway, or of every node. The rack may lose its own too.
    fn cut_the_power(&mut self, cycles: u32, is_a_blackout: bool) {
        if self.dice.bool() {
            self.shut_the_valves();
        }
        for _ in 0..cycles {
            if is_a_blackout { self.pass() } else { self.pass_unseen() }
        }
        self.rig.power_off_gateways(f64::from(cycles) / 10.0);
        if is_a_blackout {
            self.rig.restart();
        }
        self.find_the_rack();
    }

    /// The operator looks into the vessel, and resumes. What the rack has delivered must be an answer that is taken.
    fn go_on(&mut self) {
        if state(&self.rig) != Held {
            return;
        }
        if let Some((line, least, most)) = doubt(&self.rig) {
            let asked = record(&self.rig).into_iter().find(|(number, _)| *number == line);
            let Some((_, Entry::Asked { prompt, .. })) = asked else { unreachable!() };
            let named = VALVES.iter().position(|valve| prompt.contains(valve));
            let fed_s = f64::from(named.map_or(self.fed, |number| self.feeds[number].fed)) / 10.0;
            self.check((least..=most).contains(&fed_s), || format!("{prompt} is {fed_s}"));
            self.answers += 1;
            self.disputes += u32::from(prompt != FED);
            self.rig
                .set_together(&[("K-BATCH.PROMPT", line as f64), ("K-BATCH.ANSWER", fed_s)], 0.0);
            self.run(2);
        }
        resume(&mut self.rig);
    }

    fn act(&mut self) {
        let (deed, cycles) = (self.dice.u8(..12), self.dice.u32(1..80));
        let fed = Vec::from_iter(self.feeds.iter().map(|feed| feed.fed));
        writeln!(self.log, "{:?} {fed:?}: deed {deed}, for {cycles}", state(&self.rig)).unwrap();
        match deed {
            0 => self.rig.set("K-BATCH.HOLD", 1.0),
            1 => self.rig.take_over(),
            2 => self.silence_the_rack(cycles),
            3 => self.silence_the_rack(cycles / 20 + 1),
            4 if cycles != HOLD => self.go_without_a_holder(cycles),
            5 | 6 => self.cut_the_power(cycles, deed == 6),
            7 => {
                self.rig.loses_saves = true;
                self.run(2 * cycles);
                self.rig.loses_saves = false;
                self.cut_the_power(cycles, true);
            }
            8.. if self.twist == Twist::DyingRack => self.kill_the_rack(cycles),
            _ => {}
        }
        self.run(3);
        self.go_on();
        let cycles = self.dice.u32(1..40);
        self.run(cycles);
    }

    /// No feed is short, and the record tells of each that is long.
    fn judge(&self) {
        self.check(state(&self.rig) == Complete, || "it does not complete".into());
        let last = last_outputs(&self.rig);
        let fed_s = f64::from(self.fed) / 10.0;
        let is_within = (last[FED_AT_LEAST]..=last[FED_AT_MOST]).contains(&fed_s);
        self.check(is_within, || format!("it has fed for {fed_s} s"));
        for (feed, valve) in self.feeds.iter().zip(VALVES) {
            // The scan that begins a later turn may add its cycle to a count, if it sees the flow of the last.
            let rounding = u32::from(self.twist == Twist::Turns && feed.goes_by_its_meter);
            self.check(feed.fed + rounding >= feed.due, || format!("{valve} is short"));
            let overrun = last.iter().find(|(name, _)| name.contains(valve));
            let overrun = overrun.map_or(0, |(_, seconds)| (seconds * 10.0).round() as u32);
            let is_told = has_held_for(&self.rig, &format!("{valve} may have overrun"));
            self.check(is_told || feed.fed <= feed.most() + overrun, || format!("{valve} is long"));
        }
    }
}

impl Feed {
    /// Logic that goes by a meter cannot count what that has yet to show.
    fn lost_to_lag(&self) -> u32 {
        let lag = self.pipe.len() as u32 + 1;
        if self.goes_by_its_meter { self.openings * lag + self.unseen } else { 0 }
    }

    fn most(&self) -> u32 {
        if self.is_the_carrier { 1 << 20 } else { self.due + TOLERANCE + 1 + self.lost_to_lag() }
    }
}

fn tell(seed: u64) -> Story {
    tell_with(Twist::None, seed)
}

fn tell_with(twist: Twist, seed: u64) -> Story {
    let mut story = Story::new(seed, twist);
    story.run(3);
    for _ in 0..story.dice.u32(1..12) {
        story.act();
    }
    for _ in 0..40 {
        story.go_on();
        story.run(20);
    }
    story.judge();
    story
}

const ONCE_FAILED: [u64; 13] = [
    2113, 2434, 5456, 501_346, 507_386, 508_006, 605_267, 605_508, 609_739, 805_412, 806_455,
    809_225, 906_785,
];

#[test]
fn each_feed_of_a_phase_gets_its_amount_once_however_it_is_timed_and_whatever_its_rack_does() {
    let (seeds, mut answers, mut disputes) = (crate::rig::seeds(1_000), 0, 0);
    for seed in seeds.clone().chain(ONCE_FAILED) {
        let story = tell(seed);
        (answers, disputes) = (answers + story.answers, disputes + story.disputes);
    }
    println!("{answers} answers, {disputes} of them about one feed");
    let stories = seeds.count() as u32;
    assert!(stories < 100 || answers > stories / 2 && disputes > stories / 20, "few were in doubt");
}

#[test]
fn a_feed_that_takes_turns_with_another_gets_its_amount_once_over_all_its_turns() {
    for seed in
        crate::rig::seeds(400).chain([1003, 1549, 3789, 3_106_398, 3_106_466, 3_108_151, 3_408_436])
    {
        tell_with(Twist::Turns, seed);
    }
}

#[test]
fn no_feed_is_short_for_a_rack_that_died_some_cycles_before_that_was_noticed() {
    for seed in crate::rig::seeds(400).chain([4289, 8255, 8337, 3_103_247]) {
        tell_with(Twist::DyingRack, seed);
    }
}

#[test]
fn the_last_of_three_feeds_is_whole_after_several_answers() {
    tell(1_105_577);
}

#[test]
fn a_doubt_and_an_overrun_that_are_too_much_only_together_are_on_record() {
    tell(2_001_283);
}

#[test]
fn a_second_feed_is_within_its_tolerance_after_two_answers() {
    tell(2_003_935);
}

#[test]
fn a_turn_that_waits_for_its_flow_is_shortened_through_a_silence() {
    tell_with(Twist::Turns, 3_206_455);
}
