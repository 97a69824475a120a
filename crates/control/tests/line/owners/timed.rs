//! Random timed phases behind a rack, through all that can put a clock out. Each dose is judged by what the rack delivered.
//!
//! `BATON_SEEDS=1000..9000` runs other seeds.

use std::fmt::Write;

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
sensors = [{ name = "TEMP", span = [0, 150] }, { name = "KG", span = [0, 100] }]
points = [{ name = "WANT", span = [0, 100] }]
calculations = [{ name = "POS", value = "SEL(TEMP > 90, WANT, 0)", span = [0, 100] }]
actuators = [{ name = "ACID", safe = 0 }, { name = "TRIM", safe = 0, follows = "POS" }, { name = "PUMP", safe = 0 },
             { name = "WATER", safe = 0 }, { name = "KILL", safe = 0 }, { name = "LATE", safe = 0 }]
motors = [{ actuator = "PUMP" }]
phases = [{ name = "P", file = "k.st", OWNS }, { name = "Q", file = "k.st" }, { name = "INHIBIT", file = "k.st", on = ["hold", "abort"] }]
recipes = [{ name = "R", steps = [{ name = "P" }] }]
[[modbus]]
name = "rack"
gateway = "g1"
address = "127.0.0.9"
heartbeat = 100
timeout_ms = 200
watchdog_ms = WATCHDOG
inputs = [{ tag = "K-TEMP", table = "input", address = 0, format = "f32" }, { tag = "K-KG", table = "input", address = 2, format = "f32" }]
"#;

const ACTUATORS: [&str; 6] = ["K-ACID", "K-TRIM", "K-PUMP", "K-WATER", "K-KILL", "K-LATE"];
const WATER: usize = 3;
const KILL: usize = 4;
const LATE: usize = 5;
/// For the first three.
const FEEDS: [&str; 3] = ["ACID := On;", "WANT := SEL(On, 0.0, 60.0);", "Pump := On;"];
/// The cycles after which a gateway takes a silent rack for lost.
const NOTICE: u32 = 4;
const WATER_CYCLES: u32 = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    Hold,
    CutOff,
    DeadGateway,
    DeadGatewayAndRack,
    HungGateway,
    SilentRack,
    Blackout,
    BlackoutInAHold,
    ShutFollower,
    RenamedVariable,
    InsertedStep,
    AbortAfterTheSafeState,
}

struct Story {
    rig: Rig,
    dice: Rng,
    files: [String; 2],
    feed: usize,
    has_water: bool,
    /// These are in cycles.
    watchdog: u32,
    delivered: [u32; ACTUATORS.len()],
    /// What a rack that was left to itself has given beyond the water's amount. Control may add nothing to that.
    unstoppable_water: u32,
    /// How many seconds of inhibitor are due.
    kill_s: f64,
    log: String,
}

impl Story {
    /// Acid runs for 24 s. Any water runs beside it, and for 30 s. A hold or an abort doses inhibitor for 4 s.
    fn new(seed: u64, upsets: &[Upset]) -> Self {
        let mut dice = Rng::with_seed(seed);
        let feed = if upsets.contains(&Upset::ShutFollower) { 1 } else { dice.usize(..3) };
        let has_water = feed == 0 && dice.bool();
        let count = [
            "Acid1(TRUE, T#24s); Fed := TO_REAL(Acid1.ET) / 1000.0;",
            "Sum1 := Sum1 + CYCLE_TIME(); Fed := TO_REAL(Sum1) / 1000.0;",
            "IF NOT Once1 THEN Sum1 := TIME(); END_IF; Once1 := TRUE; Fed := TO_REAL(TIME() - Sum1) / 1000.0;",
        ][dice.usize(..3)];
        let end = match has_water {
            true => "W(TRUE, T#30s); WATER := NOT W.Q; Done := W.Q AND NOT On;",
            false => "Done := NOT On;",
        };
        let timers = [("Acid1 : TON;", count.contains("Acid1")), ("W : TON;", has_water)];
        let timers = String::from_iter(timers.map(|(it, is_used)| if is_used { it } else { "" }));
        let source = format!(
            "PROGRAM P VAR_EXTERNAL ACID, WATER : BOOL; KG, WANT : REAL; Pump AT \"PUMP.CMD\" : BOOL; END_VAR
            VAR_OUTPUT Fed, Seen : REAL; END_VAR VAR {timers} Sum1 : TIME; On, Once1 : BOOL; END_VAR
            Seen := KG;
            CASE State OF
                Running: {count} On := Fed < 24.0; {} {end}
            END_CASE; END_PROGRAM
            PROGRAM Inhibit VAR_EXTERNAL KILL : BOOL; END_VAR VAR T : TON; END_VAR
            IF State = Running THEN T(TRUE, T#4s); Done := T.Q; KILL := NOT Done; END_IF; END_PROGRAM
            PROGRAM Q VAR_EXTERNAL LATE : BOOL; END_VAR LATE := State = Running; Done := Done; END_PROGRAM",
            FEEDS[feed]
        );
        let watchdog = [30, 50, 80][dice.usize(..3)];
        let outputs = ACTUATORS.iter().zip(0..).map(|(tag, at)| {
            format!("{{ tag = '{tag}', table = 'holding', address = {at}, raw = [0, 10000] }},")
        });
        let owned =
            [&[ACTUATORS[feed]][..], if has_water { &[ACTUATORS[WATER]] } else { &[] }].concat();
        let text = PLANT
            .replace("OWNS", &format!("owns = {owned:?}, clock = {owned:?}"))
            .replace("WATCHDOG", &format!("{watchdog}00"))
            + &format!("outputs = [{}]", String::from_iter(outputs));
        let mut rig = Rig::unstarted(parse(&text, source.clone()));
        for it in ["K-TEMP", "K-KG"] {
            rig.force(it, 50.0);
        }
        rig.run(1.0);
        rig.set("K-R.START", 1.0);
        let log = format!("seed {seed}: {} {count} {end} watchdog {watchdog}\n", FEEDS[feed]);
        let (files, (delivered, unstoppable_water, kill_s)) = ([text, source], Default::default());
        Self {
            rig,
            dice,
            files,
            feed,
            has_water,
            watchdog,
            delivered,
            unstoppable_water,
            kill_s,
            log,
        }
    }

    /// The rack keeps its outputs for so many cycles.
    fn deliver(&mut self, cycles: u32) {
        for (actuator, delivered) in ACTUATORS.iter().zip(&mut self.delivered) {
            *delivered += cycles * u32::from(self.rig.output(actuator) > 0.0);
        }
    }

    /// The same, while no command reaches it.
    fn deliver_unheard(&mut self, cycles: u32) {
        let before = self.delivered[WATER].max(WATER_CYCLES);
        self.deliver(cycles);
        self.unstoppable_water += self.delivered[WATER].saturating_sub(before);
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            self.deliver(1);
            self.rig.run(0.1);
        }
    }

    fn trip_the_watchdog(&mut self) {
        for it in ACTUATORS.iter() {
            self.rig.find(it, 0.0);
        }
    }

    /// `baton apply` refuses these edits, so an operator can only hold the batch.
    fn try_to_revise(&mut self, edits: &[(&str, &str)]) {
        let edited = |it: &String| edits.iter().fold(it.clone(), |it, to| it.replace(to.0, to.1));
        let line = parse(&edited(&self.files[0]), edited(&self.files[1]));
        assert!(self.rig.refusal_of(&line).is_some(), "{}", self.log);
        self.rig.set("K-BATCH.HOLD", 1.0);
        self.run(60);
    }

    fn silence_the_rack(&mut self, cycles: u32) {
        self.deliver_unheard(cycles.min(self.watchdog));
        self.rig.force("K-KG", f32::NAN);
        for cycle in 0..cycles {
            for actuator in ACTUATORS {
                self.rig.lose(actuator, cycle >= NOTICE);
                self.rig.unconfirmed.insert(self.rig.line.actuator_named(actuator).unwrap().0);
            }
            self.rig.run(0.1);
        }
        self.rig.lost.clear();
        self.rig.unconfirmed.clear();
        self.rig.force("K-KG", 50.0);
    }

    /// Each holds the batch once.
    fn suffer(&mut self, upset: Upset) {
        writeln!(self.log, "{upset:?} after {:?}", self.delivered).unwrap();
        match upset {
            Upset::Hold => self.rig.set("K-BATCH.HOLD", 1.0),
            Upset::CutOff | Upset::AbortAfterTheSafeState => {
                self.deliver_unheard(30);
                self.rig.coast(5.0);
            }
            Upset::DeadGateway | Upset::DeadGatewayAndRack => {
                self.deliver_unheard(if upset == Upset::DeadGateway { self.watchdog } else { 0 });
                self.rig.power_off_gateways(10.0);
                self.trip_the_watchdog();
            }
            Upset::HungGateway => {
                self.deliver_unheard(self.watchdog);
                self.rig.coast(10.0);
                self.rig.lateness = Some(std::time::Duration::from_secs(7));
                self.run(1);
                self.rig.lateness = None;
            }
            Upset::SilentRack => {
                let cycles = self.dice.u32(NOTICE + 1..90);
                self.silence_the_rack(cycles);
                // Only a valve is told to stop in a short silence.
                if self.feed != 0 {
                    self.rig.set("K-BATCH.HOLD", 1.0);
                }
            }
            Upset::Blackout | Upset::BlackoutInAHold => {
                if upset == Upset::BlackoutInAHold {
                    self.rig.set("K-BATCH.HOLD", 1.0);
                    self.run(60);
                } else if self.dice.bool() {
                    // The rack keeps its power.
                    self.deliver_unheard(self.watchdog);
                }
                self.rig.restart();
                self.trip_the_watchdog();
                self.run(1);
                // A blackout suspends the phase of its hold, until a person repeats that.
                self.rig.set("K-BATCH.HOLD", 1.0);
            }
            Upset::ShutFollower => {
                self.rig.force("K-TEMP", f32::NAN);
                self.run(50);
                self.rig.force("K-TEMP", 50.0);
            }
            Upset::RenamedVariable => {
                self.try_to_revise(&[("Acid1", "Acid2"), ("Sum1", "Sum2"), ("Once1", "Once2")]);
            }
            // That holds nothing, so an operator does. It is not rolled back, and Q would give the dose again.
            Upset::InsertedStep => {
                let text = self.files[0].replace("steps = [", "steps = [{ name = 'Q' }, ");
                self.rig.revise(parse(&text, self.files[1].clone()));
                self.rig.set("K-BATCH.HOLD", 1.0);
                self.run(60);
                let ordered = f64::from(baton_model::HoldCause::Ordered as u8);
                assert_eq!(self.rig.get("K-BATCH.CAUSE"), ordered);
            }
        }
        self.run(120);
        if state(&self.rig) == Held && self.rig.get("K-INHIBIT.STATE") != Complete.value() {
            self.rig.set("K-BATCH.HOLD", 1.0);
            self.run(60);
        }
        self.kill_s += 4.0;
        self.expect(Held);
    }

    #[track_caller]
    fn expect(&self, expected: BatchState) {
        assert_eq!(state(&self.rig), expected, "{}{:?}", self.log, record(&self.rig));
    }

    fn tell(mut self, upsets: &[Upset]) {
        let is_aborted = upsets.contains(&Upset::AbortAfterTheSafeState);
        // The acid's timer has run out by then.
        if self.has_water && upsets.iter().all(|it| format!("{it:?}").contains("Blackout")) {
            self.run(230);
        }
        for &upset in upsets {
            // What was said to have gone in is counted first, with the feeds shut.
            while ACTUATORS.iter().all(|it| self.rig.output(it) == 0.0)
                && state(&self.rig) != Complete
            {
                self.run(1);
                assert!(state(&self.rig) != Held, "{}{:?}", self.log, record(&self.rig));
            }
            let cycles = self.dice.u32(15..28);
            self.run(cycles);
            // The rack may have given all that was left, in the last upset.
            if state(&self.rig) == Complete {
                break;
            }
            self.suffer(upset);
            if upset == Upset::AbortAfterTheSafeState {
                self.rig.set("K-BATCH.ABORT", 1.0);
                self.kill_s += 4.0;
                break;
            }
            self.rig.set("K-PUMP.TRIP", 0.0);
            self.run(3);
            let fed = self.delivered[if self.has_water { WATER } else { self.feed }];
            let said_s = f64::from(fed) / 10.0;
            // After a second blackout it may be asked about that feed alone too.
            for _ in 0..2 {
                say_what_was_fed(&mut self.rig, said_s);
            }
            resume(&mut self.rig);
        }
        self.run(400);
        self.expect(if is_aborted { Aborted } else { Complete });
        let recorded = record(&self.rig).into_iter().rev().find_map(|(_, entry)| match entry {
            Entry::Phase { phase, outputs, .. } if phase == "P" => Some(outputs),
            _ => None,
        });
        let recorded = std::collections::BTreeMap::from_iter(recorded.unwrap());
        let fed_s = if is_aborted { recorded[baton_control::batch::FED_AT_LEAST] } else { 24.0 };
        let water_s = f64::from(self.has_water)
            * if is_aborted { fed_s } else { 30.0 + f64::from(self.unstoppable_water) / 10.0 };
        let slack = 0.15 + 0.2 * upsets.len() as f64;
        for (at, due_s) in [(self.feed, fed_s), (WATER, water_s), (KILL, self.kill_s), (LATE, 0.0)]
        {
            let got_s = f64::from(self.delivered[at]) / 10.0;
            assert!(
                (-slack..=slack).contains(&(got_s - due_s)),
                "{}{} ran for {got_s} s of {due_s}: {:?}",
                self.log,
                ACTUATORS[at],
                record(&self.rig)
            );
        }
    }
}

/// By itself, and then after one other.
fn doses_are_whole_through(upset: Upset) {
    use Upset::*;
    for seed in crate::rig::seeds(24) {
        let others =
            [Hold, CutOff, DeadGateway, SilentRack, Blackout, RenamedVariable, InsertedStep];
        for upsets in [&[upset][..], &[others[seed as usize % others.len()], upset]] {
            Story::new(seed, upsets).tell(upsets);
        }
    }
}

#[test]
fn a_holds_dose_is_not_charged_with_the_time_before_the_safe_state() {
    doses_are_whole_through(Upset::CutOff);
}

#[test]
fn nor_is_an_aborts_and_the_feeds_record_has_that_time() {
    doses_are_whole_through(Upset::AbortAfterTheSafeState);
}

#[test]
fn a_dose_counts_the_time_until_a_dead_gateways_watchdog() {
    doses_are_whole_through(Upset::DeadGateway);
}

#[test]
fn a_dose_counts_the_time_for_which_a_silent_rack_could_not_be_stopped() {
    doses_are_whole_through(Upset::SilentRack);
}

#[test]
fn a_dose_counts_the_time_until_a_hung_gateways_watchdog() {
    doses_are_whole_through(Upset::HungGateway);
}

#[test]
fn a_silence_that_is_too_short_for_its_rack_to_be_lost_is_in_the_doses_interval() {
    let mut story = fed_by_a_valve();
    for _ in 0..2 {
        story.run(20);
        story.silence_the_rack(NOTICE);
    }
    story.run(60);
    story.expect(Held);
    assert!(doubt(&story.rig).is_some());
    say_what_was_fed(&mut story.rig, f64::from(story.delivered[0]) / 10.0);
    story.kill_s = 4.0;
    resume(&mut story.rig);
    story.tell(&[]);
}

#[test]
fn a_blackout_repeats_no_part_of_a_dose() {
    doses_are_whole_through(Upset::Blackout);
}

fn fed_by_a_valve() -> Story {
    (0..).map(|seed| Story::new(seed, &[])).find(|it| it.feed == 0 && !it.has_water).unwrap()
}

#[test]
fn a_dose_counts_no_time_after_its_rack_has_lost_its_power_with_its_gateway() {
    doses_are_whole_through(Upset::DeadGatewayAndRack);
}

#[test]
fn a_blackout_repeats_no_part_of_the_dose_of_a_phase_that_remembers_much() {
    let numbers = 2_000;
    let mut story = fed_by_a_valve();
    let table = format!("Table : ARRAY[1..{numbers}] OF LREAL; I, J : DINT; Sum1");
    let fill =
        format!("FOR J := 1 TO 100 DO I := I MOD {numbers} + 1; Table[I] := 0.1; END_FOR; Seen :=");
    let source =
        story.files[1].replace("Sum1 : TIME", &format!("{table} : TIME")).replace("Seen :=", &fill);
    story.rig = Rig::unstarted(parse(&story.files[0], source));
    for it in ["K-TEMP", "K-KG"] {
        story.rig.force(it, 50.0);
    }
    story.rig.run(1.0);
    story.rig.set("K-R.START", 1.0);
    story.run(100);
    story.tell(&[Upset::Blackout]);
}

#[test]
fn a_blackout_in_a_hold_repeats_no_dose_of_the_work_or_the_hold() {
    doses_are_whole_through(Upset::BlackoutInAHold);
}

#[test]
fn a_dose_does_not_count_while_a_calculation_keeps_its_valve_shut() {
    doses_are_whole_through(Upset::ShutFollower);
}

#[test]
fn a_revision_that_renames_a_variable_starts_no_dose_again() {
    doses_are_whole_through(Upset::RenamedVariable);
}

#[test]
fn a_step_that_is_inserted_above_a_begun_one_does_not_run_beside_it() {
    doses_are_whole_through(Upset::InsertedStep);
}
