//! A held batch is put right: what each correction does, what is refused, and what a fault leaves of it.

use std::sync::Arc;

use baton_control::batch::{Correction, Entry, Wanted};
use baton_model::BatchState::{self, *};
use baton_model::Line;

use crate::rig::Rig;

const LINE: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }]
[[unit]]
name = "K"
gateways = ["g1"]
points = [{ name = "EMPTY", span = [0, 1] }]
actuators = [{ name = "FEED", safe = 0 }, { name = "ACID", safe = 0 }, { name = "PUMP", safe = 0 }, { name = "STIRRER", safe = 0 }]
motors = [{ actuator = "PUMP" }, { actuator = "STIRRER" }]
sensors = [{ name = "KG", span = [0, 1000], simulate = { start = 100, fill_rate = 0, noise_percent = 0, gains = { FEED = 0.1 } } }]
owns = ["PUMP"]
phases = [{ name = "STIR", file = "k.st" }, { name = "CHARGE", file = "k.st" }, { name = "DOSE", file = "k.st" },
          { name = "DRAIN", file = "k.st", owns = [] }, { name = "REST", file = "k.st", clock = [] }]
[[unit.recipes]]
name = "R"
parameters = [{ name = "Kg", span = [10, 500], initial = 50 }, { name = "Acid", unit = "s", span = [1, 9], initial = 3 }]
steps = [{ name = "STIR" }, { name = "CHARGE", with = { Amount = "Kg" } }, { name = "DOSE", with = { Span = "Acid" } },
         { name = "DRAIN" }, { name = "REST" }, { name = "RINSE", phase = "DRAIN" }]
"#;

/// The drain's pump is the batch's, and only its step would stop it.
const PHASES: &str = r#"
PROGRAM Stir VAR_EXTERNAL On AT "STIRRER.CMD" : BOOL; END_VAR IF State = Running THEN On := TRUE; Done := TRUE; END_IF; END_PROGRAM
PROGRAM Charge VAR_EXTERNAL KG : REAL; FEED : BOOL; END_VAR VAR_INPUT Amount : REAL; END_VAR VAR_OUTPUT Tare, Charged : REAL; END_VAR
    IF State = Starting THEN Tare := KG; END_IF;
    Charged := KG - Tare;
    IF State = Running THEN Done := Charged >= Amount; FEED := NOT Done; END_IF;
END_PROGRAM
PROGRAM Dose VAR_EXTERNAL ACID : BOOL; END_VAR VAR_INPUT Span : TIME; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, Span); Done := T.Q; ACID := NOT Done; END_IF;
END_PROGRAM
PROGRAM Drain VAR_EXTERNAL EMPTY : BOOL; Pump AT "PUMP.CMD" : BOOL; END_VAR
    IF State = Running THEN Done := EMPTY; Pump := NOT Done; END_IF;
END_PROGRAM
PROGRAM Rest VAR T : TON; END_VAR IF State = Running THEN T(TRUE, T#5s); Done := T.Q; END_IF; END_PROGRAM"#;

/// What may befall control between a correction and the resume.
const FAULTS: [fn(&mut Rig); 3] = [
    |_| {},
    Rig::take_over,
    |rig| {
        rig.restart();
        rig.run(2.0);
        for motor in Vec::from_iter(rig.line.motors.iter().map(|it| it.name.clone())) {
            rig.set(&format!("{motor}.TRIP"), 0.0);
        }
        rig.run(0.5);
    },
];

struct Kettle {
    rig: Rig,
    /// For how many cycles each of these has been on.
    acid: u32,
    pump: u32,
}

impl Rig {
    fn entries(&self, unit: &str) -> Vec<(u64, Entry)> {
        self.books[&format!("batch/{unit}")]
            .iter()
            .map(|it| (it.number, Entry::of(it).unwrap()))
            .collect()
    }

    fn line_of_state(&self, unit: &str) -> u64 {
        self.entries(unit).into_iter().rfind(|(_, it)| matches!(it, Entry::State { .. })).unwrap().0
    }

    /// Saves it as a copy would, for the hold at which the record shows the batch.
    pub fn ask_for(&mut self, unit: &str, correction: Correction) {
        self.ask_at(unit, self.line_of_state(unit), correction);
    }

    fn ask_at(&mut self, unit: &str, line: u64, correction: Correction) {
        let last = self.books.get(&Wanted::bookmark_of(unit)).and_then(|it| Wanted::of(it.last()?));
        let serial = last.map_or(0, |it| it.serial) + 1;
        Wanted { serial, line, by: "ann".into(), correction }.append(unit).add_to(&mut self.books);
    }

    /// Gives the order that runs the phase which the last correction has readied.
    pub fn order_the_run(&mut self, unit: &str) {
        let readied =
            self.entries(unit).into_iter().rfind(|(_, it)| matches!(it, Entry::Corrected { .. }));
        self.set(&format!("{unit}-BATCH.RESTART"), readied.unwrap().0 as f64);
    }
}

impl Kettle {
    /// It is held once this step has run for a second.
    fn held_in(step: &str) -> Self {
        Self::of(LINE, PHASES, step)
    }

    fn of(text: &str, phases: &str, step: &str) -> Self {
        let line = Line::parse_with("k.toml", text, &[("k.st".into(), phases.into())].into());
        let mut kettle = Self { rig: Rig::of(line.unwrap()), acid: 0, pump: 0 };
        kettle.rig.set("K-R.START", 1.0);
        while kettle.step(step) != Running {
            kettle.run(0.1);
        }
        kettle.run(1.0);
        kettle.hold();
        kettle
    }

    fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds * 10.0).round() as u32 {
            self.rig.run(0.1);
            self.acid += u32::from(self.rig.output("K-ACID") > 0.0);
            self.pump += u32::from(self.rig.output("K-PUMP") > 0.0);
        }
    }

    fn hold(&mut self) {
        self.rig.set("K-BATCH.HOLD", 1.0);
        self.run(1.0);
    }

    fn resume(&mut self, then_s: f64) {
        self.rig.set("K-BATCH.RESTART", self.rig.line_of_state("K") as f64);
        self.run(then_s);
    }

    fn state(&self) -> BatchState {
        BatchState::of(self.rig.get("K-BATCH.STATE"))
    }

    fn step(&self, name: &str) -> BatchState {
        BatchState::of(self.rig.get(&format!("K-R-{name}.STATE")))
    }

    /// Gives the words of its refusal, or none.
    fn correct(&mut self, correction: Correction) -> String {
        let before = self.rig.entries("K").len();
        self.rig.ask_for("K", correction);
        self.run(0.3);
        let verdict = self.rig.entries("K").into_iter().skip(before).find_map(|(_, it)| match it {
            Entry::Corrected { .. } => Some(String::new()),
            Entry::Refused { why, .. } => Some(why),
            _ => None,
        });
        verdict.unwrap_or("it was passed over".into())
    }

    #[track_caller]
    fn take(&mut self, correction: Correction) {
        assert_eq!(self.correct(correction), "");
        assert_eq!(self.state(), Held);
    }

    /// Gives the kilograms that have been charged.
    #[track_caller]
    fn finish(&mut self) -> f64 {
        self.rig.set("K-EMPTY", 1.0);
        self.resume(40.0);
        assert_eq!(self.state(), Complete);
        self.rig.get("K-KG") - 100.0
    }
}

fn set(name: &str, amount: f64) -> Correction {
    Correction::Set(vec![(name.into(), amount)])
}

fn run(phase: &str, input: &str, value: f64) -> Correction {
    Correction::Run { phase: phase.into(), inputs: vec![(input.into(), value)] }
}

fn skip(step: &str) -> Correction {
    Correction::Skip(step.into())
}

fn repeat(step: &str) -> Correction {
    Correction::Repeat(step.into())
}

#[test]
fn a_new_amount_reaches_the_step_that_is_half_done_and_those_to_come() {
    for fault in FAULTS {
        let mut kettle = Kettle::held_in("CHARGE");
        kettle.take(Correction::Set(vec![("Acid".into(), 6.0), ("Kg".into(), 80.0)]));
        fault(&mut kettle.rig);
        assert!((80.0..=81.0).contains(&kettle.finish()));
        assert_eq!(kettle.acid, 60);
    }
    let mut kettle = Kettle::held_in("DOSE");
    kettle.take(set("Acid", 5.0));
    kettle.finish();
    assert_eq!(kettle.acid, 50);
}

#[test]
fn a_step_that_is_skipped_lets_no_later_one_pass_an_earlier() {
    for fault in FAULTS {
        let mut kettle = Kettle::held_in("CHARGE");
        kettle.take(skip("DOSE"));
        fault(&mut kettle.rig);
        kettle.resume(2.0);
        assert_eq!(["CHARGE", "DOSE", "DRAIN"].map(|it| kettle.step(it)), [Running, Stopped, Idle]);
        kettle.hold();
        assert!((50.0..=51.0).contains(&kettle.finish()));
        assert_eq!(kettle.acid, 0);
    }
}

#[test]
fn what_a_step_that_is_cut_short_has_asked_of_the_batchs_pump_does_not_come_back() {
    for fault in FAULTS {
        let mut kettle = Kettle::held_in("DRAIN");
        kettle.take(skip("DRAIN"));
        fault(&mut kettle.rig);
        kettle.pump = 0;
        kettle.resume(4.0);
        assert_eq!((kettle.step("REST"), kettle.pump), (Running, 0));
        assert_eq!(kettle.rig.output("K-STIRRER"), 100.0);
        kettle.run(4.0);
        assert_eq!((kettle.step("RINSE"), kettle.rig.output("K-PUMP")), (Running, 100.0));
    }
}

#[test]
fn a_later_step_stays_paused_with_its_pump_safe_until_the_repeated_one_is_complete() {
    for fault in FAULTS {
        let mut kettle = Kettle::held_in("DRAIN");
        kettle.take(repeat("CHARGE"));
        kettle.take(set("Kg", 30.0));
        fault(&mut kettle.rig);
        kettle.pump = 0;
        kettle.resume(2.0);
        assert_eq!((kettle.state(), kettle.step("DRAIN"), kettle.pump), (Running, Held, 0));
        assert_eq!(kettle.rig.output("K-STIRRER"), 100.0);
        kettle.run(3.0);
        assert_eq!((kettle.step("DRAIN"), kettle.rig.output("K-PUMP")), (Running, 100.0));
        kettle.hold();
        assert!((80.0..=82.0).contains(&kettle.finish()));
        assert_eq!(kettle.acid, 30, "the step between them was not repeated");
    }
}

#[test]
fn a_phase_that_is_run_by_hand_runs_alone_and_once_and_leaves_the_batch_held() {
    for fault in FAULTS {
        let mut kettle = Kettle::held_in("DRAIN");
        kettle.take(run("CHARGE", "Amount", 40.0));
        kettle.run(2.0);
        assert_eq!(kettle.rig.output("K-FEED"), 0.0, "only an order starts it");
        kettle.pump = 0;
        kettle.rig.order_the_run("K");
        kettle.run(1.0);
        assert_eq!(["K-FEED", "K-STIRRER"].map(|it| kettle.rig.output(it)), [100.0; 2]);
        fault(&mut kettle.rig);
        if kettle.state() == Held {
            kettle.resume(0.0);
        }
        kettle.run(8.0);
        assert_eq!((kettle.state(), kettle.step("DRAIN"), kettle.pump), (Held, Held, 0));
        kettle.rig.order_the_run("K");
        kettle.run(2.0);
        assert!((90.0..=92.0).contains(&kettle.finish()));
    }
}

#[test]
fn a_phase_that_has_been_readied_is_not_run_by_a_resume_a_late_order_or_after_a_blackout() {
    let mut kettle = Kettle::held_in("DRAIN");
    kettle.take(run("DOSE", "Span", 2.0));
    kettle.run(10.0);
    let readied_at = kettle.rig.line_of_state("K") - 1;
    kettle.rig.write_issued(kettle.rig.id("K-BATCH.RESTART"), readied_at as f64, 6.0);
    kettle.run(1.0);
    FAULTS[2](&mut kettle.rig);
    kettle.rig.order_the_run("K");
    kettle.run(1.0);
    kettle.take(run("DOSE", "Span", 2.0));
    kettle.finish();
    assert_eq!(kettle.acid, 30);
}

#[test]
fn a_correction_and_a_resume_that_name_one_hold_are_not_both_taken() {
    let mut kettle = Kettle::held_in("CHARGE");
    let line = kettle.rig.line_of_state("K");
    kettle.rig.ask_for("K", set("Kg", 70.0));
    kettle.resume(1.0);
    assert_eq!(kettle.state(), Held);
    kettle.rig.ask_at("K", line, set("Kg", 90.0));
    kettle.run(1.0);
    assert!((70.0..=71.0).contains(&kettle.finish()));
}

#[test]
fn no_phase_is_run_by_hand_beside_a_dose_by_weight_that_works_through_the_hold() {
    let charge = r#"{ name = "CHARGE", file = "k.st" }"#;
    let by_a_pump =
        PHASES.replace("KG : REAL; FEED : BOOL;", r#"KG : REAL; Feed AT "STIRRER.CMD" : BOOL;"#);
    for (owned, phases) in [("FEED", PHASES), ("STIRRER", &by_a_pump)] {
        let keys = format!("owns = ['{owned}'], through_hold = true }}");
        let text = LINE.replace(charge, &charge.replace(" }", &format!(", {keys}")));
        let mut kettle = Kettle::of(&text, phases, "CHARGE");
        let why = kettle.correct(run("DOSE", "Span", 2.0));
        assert!(why.contains("goes by K-KG"), "{why}");
    }
}

#[test]
fn a_phase_is_run_by_hand_beside_a_stirrer_that_only_starts_at_some_weight() {
    let text = LINE.replace(
        r#""STIR", file = "k.st""#,
        r#""STIR", file = "k.st", owns = ["STIRRER"], through_hold = true"#,
    );
    let phases = PHASES
        .replace(r#""STIRRER.CMD" : BOOL;"#, r#""STIRRER.CMD" : BOOL; KG : REAL;"#)
        .replace("On := TRUE; Done := TRUE;", "On := KG > 50.0; Done := KG < 10.0;");
    let mut kettle = Kettle::of(&text, &phases, "STIR");
    assert_eq!(kettle.correct(run("DOSE", "Span", 2.0)), "");
    kettle.rig.order_the_run("K");
    kettle.run(5.0);
    assert_eq!((kettle.acid, kettle.rig.output("K-STIRRER")), (20, 100.0));
}

#[test]
fn what_cannot_be_done_is_refused_with_its_reason_and_changes_nothing() {
    let mut kettle = Kettle::held_in("CHARGE");
    for (correction, words) in [
        (set("Kg", 501.0), "10 to 500"),
        (set("Kg", f64::NAN), "10 to 500"),
        (set("Lb", 5.0), "no parameter Lb"),
        (skip("STIR"), "STIR is complete"),
        (skip("CHARGE.hand1"), "no step"),
        (repeat("DOSE"), "has yet to run"),
        (run("CHARGE", "Amount", 5.0), "uses the same equipment"),
        (run("DOSE", "Span", 2.0), "goes by K-KG"),
        (repeat("STIR"), "goes by K-KG"),
        (run("DOSE", "Span", 9.5), "0 to 9"),
        (run("DOSE", "Time", 1.0), "no input Time"),
        (run("NONE", "Span", 1.0), "no phase NONE"),
        (Correction::Run { phase: "DOSE".into(), inputs: Vec::new() }, "needs its input Span"),
    ] {
        let why = kettle.correct(correction);
        assert!(why.contains(words), "{words}: {why}");
    }
    assert!((50.0..=51.0).contains(&kettle.finish()));
    assert_eq!(kettle.acid, 30);
}

#[test]
fn a_step_is_not_repeated_if_it_could_wait_for_another_unit_while_a_later_one_keeps_the_header() {
    let shared = r#"
[[unit]]
name = "L"
gateways = ["g1"]
points = [{ name = "EMPTY", span = [0, 1] }]
phases = [{ name = "TAKE", file = "k.st", owns = ["K-PUMP", "K-STIRRER"] }]
recipes = [{ name = "R", steps = [{ name = "TAKE" }] }]"#;
    let text = LINE.replace("owns = [\"PUMP\"]\n", "").replace("owns = []", "owns = ['PUMP']");
    let text = text.replace("\"STIR\", file", "'STIR', owns = ['STIRRER'], file") + shared;
    let take = "PROGRAM Take VAR_EXTERNAL EMPTY : BOOL; END_VAR Done := EMPTY; END_PROGRAM";
    let mut kettle = Kettle::of(&text, &[PHASES, take].join("\n"), "DRAIN");
    let why = kettle.correct(repeat("STIR"));
    assert!(why.contains("would keep K-PUMP"), "{why}");
    kettle.take(repeat("DOSE"));
    kettle.take(repeat("DRAIN"));
    kettle.take(repeat("STIR"));
    kettle.finish();
    assert_eq!(kettle.acid, 60);
}

#[test]
fn a_resume_does_not_start_the_tripped_pump_of_a_skipped_step() {
    let text = LINE.replace("owns = [\"PUMP\"]\n", "").replace(", owns = []", "");
    let text =
        text.replace("{ actuator = \"PUMP\" }", "{ actuator = 'PUMP', interlocks = ['KG > 900'] }");
    let mut kettle = Kettle::of(&text, PHASES, "DRAIN");
    kettle.resume(1.0);
    kettle.rig.force("K-KG", 950.0);
    kettle.run(1.0);
    kettle.hold();
    kettle.rig.force("K-KG", 150.0);
    kettle.rig.set("K-PUMP.TRIP", 0.0);
    kettle.take(skip("DRAIN"));
    kettle.pump = 0;
    kettle.resume(4.0);
    assert_eq!((kettle.step("REST"), kettle.pump), (Running, 0));
}

/// HEAT gives full steam in manual, AIM only a setpoint, and WASH starts the pump after a second, and leaves it running.
fn steamed(step: &str) -> Kettle {
    let text = LINE.replace("owns = [\"PUMP\"]", "owns = ['PUMP', 'STEAM']
        loops = [{ name = 'TIC', pv = 'KG', actuator = 'STEAM', setpoint = 20, gain = 8, integral_s = 2 }]");
    let text = text.replace("actuators = [", "actuators = [{ name = 'STEAM', safe = 0 },").replace(
        "phases = [",
        "phases = [{ name = 'HEAT', file = 'k.st', owns = [] }, { name = 'AIM', file = 'k.st' }, { name = 'WASH', file = 'k.st', clock = [] },",
    );
    let text = text
        + "[[unit.recipes]]\nname = 'COOL'\nsteps = [{ name = 'AIM', with = { Target = 40 } }, { name = 'REST' }]";
    let text = text.replace(
        "{ name = \"STIR\" }, ",
        "{ name = 'STIR' }, { name = 'HEAT' }, { name = 'AIM', with = { Target = 40 } },",
    );
    let phases = PHASES.to_owned()
        + r#"
        PROGRAM Heat VAR_EXTERNAL KG : REAL; Mode AT "TIC.MODE" : INT; Man AT "TIC.MAN" : REAL; END_VAR VAR T : TON; END_VAR
            IF State = Running THEN T(TRUE, T#3s); Done := T.Q; Man := 100.0; IF Done THEN Mode := 1; ELSE Mode := 0; END_IF; END_IF;
        END_PROGRAM
        PROGRAM Aim VAR_EXTERNAL Sp AT "TIC.SP" : REAL; END_VAR VAR_INPUT Target : REAL; END_VAR
            IF State = Running THEN Sp := Target; Done := TRUE; END_IF;
        END_PROGRAM
        PROGRAM Wash VAR_EXTERNAL Pump AT "PUMP.CMD" : BOOL; END_VAR VAR T, U : TON; END_VAR
            IF State = Running THEN T(TRUE, T#1s); U(TRUE, T#2s); Done := U.Q; IF T.Q THEN Pump := TRUE; END_IF; END_IF;
        END_PROGRAM"#;
    Kettle::of(
        &text.replace(
            "'k.st', owns = [] }, { name = 'AIM'",
            "'k.st', owns = [], clock = [] }, { name = 'AIM'",
        ),
        &phases,
        step,
    )
}

#[test]
fn the_next_step_finds_the_loop_of_a_skipped_one_in_its_files_mode_and_shut() {
    for fault in FAULTS {
        let mut kettle = steamed("HEAT");
        kettle.take(skip("HEAT"));
        fault(&mut kettle.rig);
        kettle.resume(0.0);
        for _ in 0..30 {
            kettle.run(0.1);
            // The new setpoint gives it a kick of 16%.
            assert!(kettle.rig.output("K-STEAM") <= 16.0);
        }
        assert_eq!(["K-TIC.MODE", "K-TIC.SP"].map(|it| kettle.rig.get(it)), [1.0, 40.0]);
    }
}

#[test]
fn a_start_ends_the_steam_that_a_person_has_left_open() {
    let mut kettle = steamed("HEAT");
    kettle.rig.set("K-BATCH.ABORT", 1.0);
    kettle.run(1.0);
    kettle.rig.set("K-TIC.MAN", 80.0);
    kettle.run(1.0);
    assert_eq!(kettle.rig.output("K-STEAM"), 80.0);
    kettle.rig.set("K-COOL.START", 2.0);
    kettle.run(1.0);
    assert!(kettle.rig.output("K-STEAM") <= 16.0 && kettle.rig.get("K-TIC.MODE") == 1.0);
}

#[test]
fn a_phase_by_hand_finds_nothing_of_a_skipped_step_and_leaves_nothing_of_its_own() {
    for fault in FAULTS {
        let mut kettle = steamed("DRAIN");
        kettle.take(skip("DRAIN"));
        kettle.pump = 0;
        for (phase, inputs) in [("WASH", vec![]), ("AIM", vec![("Target".into(), 30.0)])] {
            kettle.take(Correction::Run { phase: phase.into(), inputs });
            kettle.rig.order_the_run("K");
            kettle.run(4.0);
        }
        assert_eq!(kettle.rig.get("K-TIC.SP"), 30.0);
        fault(&mut kettle.rig);
        kettle.resume(4.0);
        assert_eq!((kettle.step("REST"), kettle.rig.get("K-TIC.SP")), (Running, 40.0));
        assert!((9..=11).contains(&kettle.pump), "it ran for {} cycles", kettle.pump);
        assert_eq!(kettle.rig.output("K-STIRRER"), 100.0);
    }
}

#[test]
fn no_phase_is_run_by_hand_beside_a_dose_that_goes_by_a_written_weight() {
    let text = LINE.replace("points = [", "points = [{ name = 'NET', span = [0, 1000] },");
    let phases = PHASES.replace("KG : REAL;", "KG AT \"NET\" : REAL;");
    let why = Kettle::of(&text, &phases, "CHARGE").correct(run("DOSE", "Span", 2.0));
    assert!(why.contains("goes by K-NET"), "{why}");
}

#[test]
fn a_feed_that_a_waiting_step_only_times_stays_off_beside_a_phase_by_hand() {
    let text = LINE.replace("clock = []", "clock = ['PUMP']");
    let phases = PHASES.replace("Done := EMPTY; Pump := NOT Done;", "Done := TRUE; Pump := TRUE;");
    let mut kettle = Kettle::of(&text, &phases, "REST");
    kettle.take(run("DOSE", "Span", 2.0));
    (kettle.pump, kettle.acid) = (0, 0);
    kettle.rig.order_the_run("K");
    kettle.run(4.0);
    assert_eq!((kettle.acid, kettle.pump), (20, 0));
}

/// AIM sets the jacket's setpoint, and LEAD gives that as an output. PACE sets RATE once, which the monomer follows, and
/// so does the initiator while KICK has it on. Each lasts for its `Span`.
const REACTOR: &str = r#"
sensors = [{ name = "TEMP", span = [0, 150] }]
points = [{ name = "RATE", span = [0, 100], initial = 70 }, { name = "SHARE", span = [0, 1], initial = 0 }]
actuators = [{ name = "ACID", safe = 0 }, { name = "PUMP", safe = 0 }, { name = "STEAM", safe = 0 }, { name = "JACKET", safe = 0 },
             { name = "MONOMER", safe = 0 }, { name = "INITIATOR", safe = 0 }]
owns = ["STEAM", "JACKET", "MONOMER", "INITIATOR"]
loops = [{ name = "TIC", pv = "TEMP", actuator = "STEAM", setpoint = 80, gain = 2, integral_s = 2 },
         { name = "JIC", pv = "TEMP", actuator = "JACKET", setpoint = 0, mode = "cascade", setpoint_from = "LEAD.Sp", gain = 2, integral_s = 2 }]
programs = [{ name = "FEED", file = "k.st" }, { name = "RATIO", file = "k.st" }]
phases = [{ name = "AIM", file = "k.st", owns = [], clock = [] }, { name = "LEAD", file = "k.st", owns = [], clock = [] },
          { name = "PACE", file = "k.st", owns = [], clock = [] }, { name = "KICK", file = "k.st", owns = [], clock = [] },
          { name = "REST", file = "k.st", clock = [] }]
[[unit.recipes]]
name = "R"
steps = [{ name = "PACE", with = { Target = 20, Span = "T#0s" } }, { name = "LEAD", with = { Target = 60, Span = "T#0s" } },
         { name = "AIM", with = { Target = 30, Span = "T#2s" } }, { name = "KICK" }, { name = "REST" },
         { name = "PACE2", phase = "PACE", with = { Target = 20, Span = "T#9s" } },
         { name = "LEAD2", phase = "LEAD", with = { Target = 60, Span = "T#9s" } },
         { name = "AIM2", phase = "AIM", with = { Target = 60, Span = "T#9s" } }]
"#;

const REACTORS_LOGIC: &str = r#"
PROGRAM Feed VAR_EXTERNAL RATE, MONOMER : REAL; END_VAR MONOMER := RATE; END_PROGRAM
PROGRAM Ratio VAR_EXTERNAL RATE, SHARE, INITIATOR : REAL; END_VAR INITIATOR := RATE * SHARE; END_PROGRAM
PROGRAM Aim VAR_EXTERNAL Sp AT "TIC.SP" : REAL; END_VAR VAR_INPUT Target : REAL; Span : TIME; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN Sp := Target; T(TRUE, Span); Done := T.Q; END_IF;
END_PROGRAM
PROGRAM Lead VAR_INPUT Target : REAL; Span : TIME; END_VAR VAR_OUTPUT Sp : REAL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN Sp := Target; T(TRUE, Span); Done := T.Q; END_IF;
END_PROGRAM
PROGRAM Pace VAR_EXTERNAL RATE : REAL; END_VAR VAR_INPUT Target : REAL; Span : TIME; END_VAR VAR T : TON; END_VAR
    IF State = Starting THEN RATE := Target; END_IF;
    IF State = Running THEN T(TRUE, Span); Done := T.Q; END_IF;
END_PROGRAM
PROGRAM Kick VAR_EXTERNAL SHARE : REAL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, T#3s); Done := T.Q; SHARE := SEL(Done, 0.5, 0.0); END_IF;
END_PROGRAM
PROGRAM Flush VAR_EXTERNAL RATE : REAL; END_VAR IF State = Running THEN RATE := 90.0; Done := TRUE; END_IF; END_PROGRAM
PROGRAM Rest VAR T : TON; END_VAR IF State = Running THEN T(TRUE, T#60s); Done := T.Q; END_IF; END_PROGRAM"#;

/// The line up to its unit's tables, with made-up readings.
fn head() -> String {
    LINE.split("points =").next().unwrap().replace(".4\" }", ".4\", simulate = true }")
}

/// It has 40 °C, and is held in this step.
fn reactor(tables: &str, step: &str) -> Kettle {
    let text = head() + tables;
    let mut kettle = Kettle::of(&text, REACTORS_LOGIC, step);
    kettle.rig.force("K-TEMP", 40.0);
    kettle
}

impl Kettle {
    /// And lets two seconds pass.
    fn run_by_hand(&mut self, phase: &str, target: f64, span_s: f64) {
        let inputs = vec![("Target".into(), target), ("Span".into(), span_s)];
        self.take(Correction::Run { phase: phase.into(), inputs });
        self.rig.order_the_run("K");
        self.run(2.0);
    }
}

#[test]
fn what_is_withheld_works_for_a_phase_by_hand_and_is_withheld_again_after_it() {
    for fault in FAULTS {
        let mut kettle = reactor(REACTOR, "AIM");
        kettle.take(skip("AIM"));
        kettle.run_by_hand("AIM", 50.0, 3.0);
        assert!(kettle.rig.output("K-STEAM") > 0.0);
        kettle.run(3.0);
        fault(&mut kettle.rig);
        kettle.resume(5.0);
        assert_eq!((kettle.step("REST"), kettle.rig.output("K-STEAM")), (Running, 0.0));
    }
}

#[test]
fn a_phase_by_hand_gives_back_the_output_that_a_step_has_left() {
    for fault in FAULTS {
        let mut kettle = reactor(REACTOR, "REST");
        kettle.run_by_hand("LEAD", 55.0, 0.5);
        kettle.run_by_hand("LEAD", 50.0, 0.5);
        fault(&mut kettle.rig);
        kettle.resume(2.0);
        assert_eq!((kettle.state(), kettle.rig.get("K-JIC.WSP")), (Running, 60.0));
    }
}

#[test]
fn a_phase_by_hand_that_is_held_halfway_goes_on_at_its_own_rate() {
    let flush = "phases = [{ name = 'FLUSH', file = 'k.st', on = ['hold'], owns = ['MONOMER', 'INITIATOR'], clock = [] },";
    for tables in [REACTOR, &REACTOR.replace("phases = [", flush)] {
        for fault in FAULTS {
            let mut kettle = reactor(tables, "REST");
            kettle.run_by_hand("PACE", 10.0, 6.0);
            kettle.hold();
            fault(&mut kettle.rig);
            kettle.resume(0.0);
            for _ in 0..20 {
                kettle.run(0.1);
                assert!(kettle.rig.output("K-MONOMER") <= 10.0);
            }
            assert_eq!(kettle.rig.output("K-MONOMER"), 10.0);
            kettle.run(6.0);
            kettle.resume(2.0);
            assert_eq!(kettle.rig.output("K-MONOMER"), 20.0);
        }
    }
}

#[test]
fn a_skip_leaves_a_rate_that_also_moves_what_goes_on() {
    for correction in [skip("KICK"), Correction::Repeat("KICK".into())] {
        let mut kettle = reactor(REACTOR, "KICK");
        kettle.take(correction);
        kettle.resume(2.0);
        assert_eq!(kettle.rig.output("K-MONOMER"), 20.0);
    }
}

#[test]
fn a_skip_leaves_the_setpoint_of_a_valve_that_cannot_be_withheld() {
    let mut kettle =
        reactor(&REACTOR.replace("\"STEAM\", safe = 0", "'STEAM', safe = 'hold'"), "AIM");
    kettle.take(skip("AIM"));
    kettle.resume(2.0);
    assert_eq!((kettle.state(), kettle.rig.get("K-TIC.SP")), (Running, 30.0));
}

#[test]
fn a_repeat_leaves_a_master_that_also_feeds_another_kettle() {
    let tables = r#"
        actuators = [{ name = "ACID", safe = 0 }, { name = "PUMP", safe = 0 }]
        sensors = [{ name = "FT", span = [0, 100] }]
        owns = ["ACID"]
        loops = [{ name = "FIC", pv = "FT", actuator = "ACID", master = "H-PIC", setpoint = 0, gain = 1, integral_s = 2 }]
        phases = [{ name = "FOLLOW", file = "k.st", owns = [], clock = [] }]
        recipes = [{ name = "R", steps = [{ name = "FOLLOW" }] }]
    "#;
    let text = format!(
        "{}{tables}[[unit]]\nname = 'L'\ngateways = ['g1']{tables}[[unit]]\nname = 'H'\ngateways = ['g1']
        sensors = [{{ name = 'PT', span = [0, 10] }}]
        loops = [{{ name = 'PIC', pv = 'PT', setpoint = 5, gain = 1, integral_s = 5, mode = 'manual' }}]",
        head()
    );
    let phases = "PROGRAM Follow VAR_EXTERNAL Mode AT \"FIC.MODE\" : INT; END_VAR IF State = Running THEN Mode := 2; Done := FALSE; END_IF; END_PROGRAM";
    let mut kettle = Kettle::of(&text, phases, "FOLLOW");
    kettle.rig.set("L-R.START", 1.0);
    kettle.run(2.0);
    kettle.rig.set("H-PIC.MAN", 50.0);
    kettle.run(1.0);
    kettle.take(Correction::Repeat("FOLLOW".into()));
    kettle.resume(3.0);
    assert_eq!((kettle.step("FOLLOW"), kettle.rig.get("L-FIC.WSP")), (Running, 50.0));
}

#[test]
fn a_stirrer_that_a_phase_by_hand_has_left_under_release_0_4_is_still_the_batchs() {
    let mut kettle = Kettle::of(&LINE.replace("{ name = \"STIR\" }, ", ""), PHASES, "DRAIN");
    kettle.take(Correction::Run { phase: "STIR".into(), inputs: Vec::new() });
    kettle.rig.order_the_run("K");
    kettle.run(2.0);
    // That release recorded a step with its phase's shape, and the hold found the stirrer running.
    let old_shape = kettle.rig.line.batch_units[0].phases[0].shape();
    let book = Arc::make_mut(&mut kettle.rig.books).get_mut("batch/K").unwrap();
    for line in Arc::make_mut(book) {
        let mut entry = Entry::of(line).unwrap();
        match &mut entry {
            Entry::Step { phase, shape, .. } if phase == "STIR" => *shape = old_shape,
            Entry::Kept { values } => *values = vec![("K-STIRRER.CMD".into(), 1.0)],
            _ => continue,
        }
        line.body = postcard::to_stdvec(&entry).unwrap().into();
    }
    FAULTS[2](&mut kettle.rig);
    kettle.resume(2.0);
    assert_eq!((kettle.state(), kettle.rig.output("K-STIRRER")), (Running, 100.0));
}
