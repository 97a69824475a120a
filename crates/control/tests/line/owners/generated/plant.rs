//! The random line of one story.

use std::fmt::Write;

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
points = [{ name = "ODD", span = [0, 9] }, { name = "WANT", span = [0, 1] }, { name = "ASK", span = [0, 1] },
          { name = "RINSE", span = [0, 1] }, { name = "SPRAY", span = [0, 1] }]
sensors = [{ name = "KG", span = [0, 100], simulate = { start = 50, noise_percent = 0 } }, { name = "FT", span = [0, 100], simulate = { start = 10, noise_percent = 0 } },
           { name = "TT", span = [0, 100], simulate = { start = 10, noise_percent = 0 } }]
actuators = [{ name = "FEED", safe = 0 }, { name = "PUMP", safe = 0 }, { name = "FV", safe = 0 }, { name = "CV", safe = 0 },
             { name = "XV", safe = 0, follows = "CUT" }, { name = "YV", safe = 0 }, { name = "QV", safe = 0 },
             { name = "STIRRER", safe = 0 }, { name = "DUMP", safe = 0, follows = "OVER" },
             { name = "FAN", safe = 0 }, { name = "JV", safe = 0 }, { name = "RV", safe = 0, follows = "RINSE" }, { name = "ZV", safe = 0 }]
motors = [{ actuator = "PUMP", interlocks = ["ODD = 2"] }, { actuator = "STIRRER" }, { actuator = "FAN" }]
loops = [{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 40, gain = 1, integral_s = 1, mode = "manual" },
         { name = "IN", pv = "FT", actuator = "CV", setpoint = 20, setpoint_limits = [20, 90], gain = 1, integral_s = 1 },
         { name = "OUT", pv = "FT", cascade = "IN", setpoint = 60, gain = 1, integral_s = 1, mode = "manual" },
         { name = "TIC", pv = "TT", actuator = "JV", setpoint = 40, gain = 1, integral_s = 1, mode = "manual" }]
calculations = [{ name = "CUT", value = "SEL(KG > 60, WANT, 0)", span = [0, 1] }, { name = "OVER", value = "SEL(FT > P0.Most, 0, 1)", span = [0, 1] }]
programs = [{ name = "EM", file = "k.st" }, { name = "SPRAYER", file = "k.st" }]
owns = ["RV", "ZV"]
"#;

/// It doses through K's pump and a valve of its own.
const NEIGHBOUR: &str = r#"
[[unit]]
name = "L"
gateways = ["g1"]
actuators = [{ name = "FEED", safe = 0 }]
"#;
const NEIGHBOURS_BATCH: &str = r#"phases = [{ name = "DRAW", file = "k.st", owns = ["FEED", "K-PUMP"], clock = [] }]
recipes = [{ name = "R", steps = [{ name = "DRAW" }] }]"#;

const OTHER_LOGIC: &str = r#"
PROGRAM Em VAR_EXTERNAL KG : REAL; ASK, YV : BOOL; END_VAR YV := ASK AND KG < 60.0; END_PROGRAM
PROGRAM Sprayer VAR_EXTERNAL SPRAY, ZV : BOOL; END_VAR ZV := SPRAY; END_PROGRAM
PROGRAM Quench VAR_EXTERNAL QV : BOOL; END_VAR VAR T : TON; END_VAR
    T(TRUE, T#2s); Done := T.Q OR State <> Running; QV := NOT T.Q;
END_PROGRAM
PROGRAM Draw VAR_EXTERNAL FEED : BOOL; Pump AT "K-PUMP.CMD" : BOOL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, T#3s); Done := T.Q; FEED := TRUE; Pump := TRUE; END_IF;
END_PROGRAM
"#;

const EXTERNALS: &str = r#"VAR_EXTERNAL KG, ODD : REAL; Far AT "FAR-KG" : REAL; FEED, WANT, ASK, RINSE, SPRAY : BOOL; Pump AT "PUMP.CMD" : BOOL;
    Mode AT "FIC.MODE" : INT; Outer AT "OUT.MODE" : INT; Man AT "FIC.MAN" : REAL; Stir AT "STIRRER.CMD" : BOOL; Fan AT "FAN.CMD" : BOOL;
    Jacket AT "TIC.MODE" : INT; Aim AT "TIC.SP" : REAL; Opening AT "TIC.MAN" : REAL; END_VAR"#;

/// A way to feed: the actuator, and the statements that turn it on and off.
#[derive(Clone, Copy, Debug)]
struct Way(&'static str, &'static str, &'static str);

const WAYS: [Way; 7] = [
    Way("K-FEED", "FEED := TRUE;", "FEED := FALSE;"),
    Way(PUMP, "Pump := TRUE;", "Pump := FALSE;"),
    Way("K-FV", "Mode := 1;", "Mode := 0; Man := 0.0;"),
    Way("K-FV", "Mode := 0; Man := 60.0;", "Man := 0.0;"),
    Way("K-CV", "Outer := 1;", "Outer := 0;"),
    Way("K-XV", "WANT := TRUE;", "WANT := FALSE;"),
    Way("K-YV", "ASK := TRUE;", "ASK := FALSE;"),
];

/// What the batch keeps going between its steps.
pub const SERVICES: [&str; 5] = [STIRRER, "K-FAN", JACKET, "K-RV", "K-ZV"];

/// What a phase asks of an actuator.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wish {
    At(f32),
    /// The jacket's loop, with this setpoint.
    Controls(f64),
}

pub type Wishes = Vec<(&'static str, Wish)>;

#[derive(Clone)]
pub struct Plant {
    /// Those of the phases that dose.
    pub feeds: Vec<&'static str>,
    /// Those of the steps SET0 and SET1, which are complete at once.
    pub settings: [Wishes; 2],
    /// Those of KEEP, which a hold calls.
    pub in_a_hold: Wishes,
    /// Whether unit L uses the pump too.
    pub is_shared: bool,
    /// Each with its entry in the file.
    phases: Vec<(String, String)>,
    /// Their phases.
    pub steps: Vec<String>,
    source: String,
}

impl Plant {
    pub fn new(dice: &mut Rng) -> Self {
        let (feeds, settings, in_a_hold, phases, steps) = Default::default();
        let (is_shared, source) = (dice.u8(..3) == 0, String::new());
        let mut plant = Self { feeds, settings, in_a_hold, is_shared, phases, steps, source };
        let ways = Vec::from_iter((0..PHASES).map(|number| plant.add_doser(dice, number)));
        for number in 0..2 {
            let (wishes, orders) = wishes(dice, [30.0, 70.0][number]);
            plant.settings[number] = wishes;
            let body = format!("IF State = Running THEN {orders} Done := TRUE; END_IF;");
            plant.add(&format!("SET{number}"), "", &body);
        }
        let way = dice.choice(ways).unwrap();
        plant.add_keeper(dice, way);
        plant.phases.push(("QUENCH".into(), "on = ['hold', 'abort']".into()));
        plant.steps = (0..dice.u8(1..5)).map(|_| format!("P{}", dice.usize(..PHASES))).collect();
        plant.steps.insert(dice.usize(..plant.steps.len()), "SET1".into());
        plant.steps.insert(0, "SET0".into());
        plant
    }

    fn add(&mut self, name: &str, keys: &str, body: &str) {
        self.phases.push((name.into(), keys.into()));
        writeln!(self.source, "PROGRAM {name} EXTERNALS {body} END_PROGRAM").unwrap();
    }

    fn add_doser(&mut self, dice: &mut Rng, number: usize) -> Way {
        let way @ Way(actuator, on, off) = match self.is_shared && number == 0 {
            true => WAYS[1],
            false => dice.choice(WAYS).unwrap(),
        };
        let off = if dice.bool() { off } else { "" };
        let when = if actuator != "K-FEED" && dice.bool() { "NOT Once" } else { "TRUE" };
        let (counter, count) = match dice.bool() {
            true => ("T : TON;", "T(TRUE, T#4s); Done := T.Q;"),
            false => ("Ms : TIME;", "Ms := Ms + CYCLE_TIME(); Done := Ms >= T#4s;"),
        };
        let counts_in = dice.choice(["State <> Starting", "State = Running"]).unwrap();
        let leaves = if number == 0 { "'DUMP'" } else { "" };
        let keys = format!("owns = ['{actuator}'], clock = ['{actuator}'], leaves = [{leaves}]");
        let body = format!(
            "VAR_INPUT Grade : REAL; END_VAR VAR_OUTPUT Most : REAL := 0.0; END_VAR VAR Once : BOOL; N : REAL; {counter} END_VAR
            N := (KG + Far) / (ODD - 1.0); Most := 99.0; IF {counts_in} THEN {count} END_IF;
            IF State = Running THEN IF Done THEN {off} ; ELSIF {when} THEN {on} END_IF; Once := TRUE; ELSE Done := TRUE; END_IF;"
        );
        self.add(&format!("P{number}"), &keys, &body);
        self.feeds.push(actuator);
        way
    }

    /// It uses some of the services, and may flush through a step's feed.
    fn add_keeper(&mut self, dice: &mut Rng, Way(feed, on, off): Way) {
        let (mut wishes, mut orders) = wishes(dice, 85.0);
        if dice.bool() && !(self.is_shared && feed == PUMP) {
            let is_on = feed == "K-FEED" || dice.u8(..4) != 0;
            wishes.push((feed, Wish::At(if is_on { 100.0 } else { 0.0 })));
            orders += if is_on { on } else { off };
        }
        let owns = Vec::from_iter(wishes.iter().map(|&(actuator, _)| actuator));
        let on = dice.choice(["'hold'", "'hold', 'abort'"]).unwrap();
        let lasts = dice.bool();
        let keys = format!("owns = {owns:?}, clock = [], on = [{on}], through_hold = {lasts}");
        let when = if !orders.contains("FEED") && dice.bool() { "Scans = 1" } else { "TRUE" };
        let body = format!(
            "VAR_OUTPUT Scans : DINT; END_VAR IF State = Running THEN
            Scans := Scans + 1; IF {when} THEN {orders} ; END_IF; Done := Scans > {}; END_IF;",
            if lasts { 80 } else { 15 }
        );
        self.add("KEEP", &keys, &body);
        self.in_a_hold = wishes;
    }

    /// A step that reads a sensor cannot be kept waiting for a correction.
    pub fn blind_the_doses(&mut self) {
        self.source = self.source.replace("(KG + Far)", "100.0");
    }

    /// Each dose that stops its pump itself leaves that to its batch, as a phase without `owns` does.
    pub fn leave_owns_unsaid(&mut self) {
        for (name, keys) in &mut self.phases {
            let mut programs = self.source.split("PROGRAM ");
            let program = programs.find(|it| it.starts_with(&**name)).unwrap_or_default();
            if name.starts_with('P') && program.contains(WAYS[1].2) && !self.is_shared {
                *keys = keys.replace("owns = ['K-PUMP'], clock = ['K-PUMP'], ", "");
            }
        }
    }

    /// The same, but that one dose has been written anew, with any way to feed and to count.
    pub fn with_a_dose_rewritten(&self, dice: &mut Rng) -> Self {
        let (mut plant, number) = (self.clone(), dice.usize(..PHASES));
        let name = format!("P{number}");
        plant.phases.retain(|(ours, _)| *ours != name);
        plant.source = plant.source.replace(&format!("PROGRAM {name} "), "PROGRAM Unused ");
        plant.add_doser(dice, number);
        plant
    }

    /// One that a revision can take away.
    pub fn any_phase(&self, dice: &mut Rng) -> String {
        loop {
            // The dump goes by P0.
            let (name, _) = dice.choice(&self.phases).unwrap();
            if name != "P0" {
                return name.clone();
            }
        }
    }

    pub fn line_without(&self, phase: &str) -> Line {
        self.line_with(phase, &self.steps)
    }

    /// The same, with a recipe of these steps.
    pub fn line_with(&self, phase: &str, steps: &[String]) -> Line {
        let mut text = format!("{PLANT}phases = [");
        for (name, keys) in self.phases.iter().filter(|(name, _)| name != phase) {
            let comma = if keys.is_empty() { "" } else { "," };
            write!(text, "{{ name = '{name}', file = 'k.st'{comma} {keys} }},").unwrap();
        }
        text += "]\nrecipes = [{ name = 'R', parameters = [{ name = 'Grade', span = [0, 99] }], steps = [";
        for (number, name) in steps.iter().enumerate().filter(|(_, name)| *name != phase) {
            let with = if name.starts_with('P') { "Grade = 'Grade'" } else { "" };
            write!(text, "{{ name = 'S{number}', phase = '{name}', with = {{ {with} }} }},")
                .unwrap();
        }
        text += &["] }]", NEIGHBOUR, if self.is_shared { NEIGHBOURS_BATCH } else { "" }].concat();
        parse(&text, self.source.replace("EXTERNALS", EXTERNALS) + OTHER_LOGIC)
    }

    /// The tag of the state of the step that runs SET0 or SET1.
    pub fn setter(&self, number: usize) -> String {
        let position = self.steps.iter().position(|name| *name == format!("SET{number}"));
        format!("K-R-S{}.STATE", position.unwrap())
    }

    /// Those of the steps that set the services, and of the hold's phase.
    pub fn wishes(&self) -> impl Iterator<Item = &(&'static str, Wish)> {
        self.settings.iter().flatten().chain(&self.in_a_hold)
    }

    pub fn describe(&self) -> String {
        format!("{:?}\n{:?}\n{}", self.steps, self.phases, self.source)
    }
}

/// Some for the services, and the statements that give them.
fn wishes(dice: &mut Rng, percent: f32) -> (Wishes, String) {
    let (mut wishes, mut orders) = (Wishes::new(), String::new());
    for (actuator, name) in SERVICES.into_iter().zip(["Stir", "Fan", "", "RINSE", "SPRAY"]) {
        let is_on = dice.u8(..3) != 0;
        let (wish, order) = match (actuator, is_on) {
            _ if dice.u8(..3) == 0 => continue,
            (JACKET, true) => (Wish::At(percent), format!("Jacket := 0; Opening := {percent:?};")),
            (JACKET, false) => {
                (Wish::Controls(percent.into()), format!("Jacket := 1; Aim := {percent:?};"))
            }
            (_, true) => (Wish::At(100.0), format!("{name} := TRUE;")),
            (_, false) => (Wish::At(0.0), format!("{name} := FALSE;")),
        };
        wishes.push((actuator, wish));
        orders += &order;
    }
    (wishes, orders)
}
