//! Random recipes of three units, over three shared vessels and a header. They go through holds, aborts, takeovers,
//! revisions, lost saves and blackouts. Each batch opens a valve to a percentage of its own, so the rack can tell whose it is.

use std::fmt::Write;

use baton_control::batch::Correction;
use baton_model::BatchState::*;
use fastrand::Rng;

use super::super::trains::state_of;
use super::super::*;

/// The last makes batches too, so one batch's own unit can be another's.
const VESSELS: [&str; 3] = ["U", "V", "C"];
const MAKERS: [&str; 3] = ["A", "B", "C"];
/// In cycles.
const DOSE: u32 = 12;

const PLANT: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }]
[[unit]]
name = "H"
gateways = ["g1"]
actuators = [{ name = "VALVE", safe = 0 }]
"#;

const PHASES: &str = r#"
PROGRAM Fill VAR_EXTERNAL FEED : REAL; END_VAR VAR_INPUT Mark : REAL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, T#1.2s); Done := T.Q; IF NOT Done THEN FEED := Mark; END_IF; END_IF;
END_PROGRAM
PROGRAM Send VAR_EXTERNAL Valve AT "H-VALVE" : REAL; END_VAR VAR_INPUT Mark : REAL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, T#1.2s); Done := T.Q; IF NOT Done THEN Valve := Mark; END_IF; END_IF;
END_PROGRAM
PROGRAM Mix VAR_EXTERNAL SPEED : REAL; END_VAR VAR_INPUT Mark : REAL; END_VAR
    IF State = Running THEN SPEED := Mark; Done := TRUE; END_IF;
END_PROGRAM
PROGRAM Kick VAR_EXTERNAL Run : BOOL; END_VAR VAR_INPUT Mark : REAL; END_VAR
    IF State = Running THEN Run := TRUE; Done := TRUE; END_IF;
END_PROGRAM"#;

struct Step {
    vessel: &'static str,
    phase: &'static str,
    /// The step that it waits for, if any.
    after: Option<usize>,
}

impl Step {
    fn valve(&self) -> Option<String> {
        match self.phase {
            "FILL" => Some(format!("{}-FEED", self.vessel)),
            "SEND" => Some("H-VALVE".into()),
            _ => None,
        }
    }
}

#[derive(Default)]
struct Maker {
    name: &'static str,
    mark: f32,
    steps: Vec<Step>,
    /// In its present batch: for how many cycles each valve has had its mark, and whether a blackout has touched that.
    fed: BTreeMap<String, u32>,
    is_disturbed: bool,
    /// Whether an operator has asked to correct it.
    is_corrected: bool,
    state: BatchState,
    completed: u32,
}

struct Story {
    rig: Rig,
    dice: Rng,
    makers: Vec<Maker>,
    revisions: [Line; 2],
    log: String,
}

fn recipe(dice: &mut Rng, maker: &'static str) -> Vec<Step> {
    let mut steps: Vec<Step> = Vec::new();
    for number in 0..dice.usize(2..7) {
        let vessel = dice.choice(["U", "V", "C", maker]).unwrap();
        let phase = dice.choice(["FILL", "FILL", "SEND", "MIX"]).unwrap();
        steps.push(Step { vessel, phase, after: number.checked_sub(1) });
    }
    // One may run beside all the others.
    let (last, others) = steps.split_last_mut().unwrap();
    let clashes =
        |it: &Step| it.phase == last.phase && (it.vessel == last.vessel || it.phase == "SEND");
    if !others.iter().any(clashes) {
        last.after = None;
    }
    steps
}

/// Units are in another order if it `is_reversed`, and so are their blocks.
fn plant(makers: &[Maker], is_reversed: bool) -> Line {
    let mut units = ["A", "B", "C", "U", "V"].map(|name| {
        let kick = |it| format!("{{ name = '{it}KICK', file = 'k.st', program = 'Kick', bind = {{ Run = '{it}-PUMP.CMD' }}, needs = ['{it}'] }},");
        let kicks = if name == "A" { VESSELS.map(kick).concat() } else { String::new() };
        let mut text = format!(
            "[[unit]]\nname = '{name}'\ngateways = ['g1']\nowns = ['MIXER']
            points = [{{ name = 'SPEED', span = [0, 100] }}]
            actuators = [{{ name = 'FEED', safe = 0 }}, {{ name = 'MIXER', safe = 0, follows = 'SPEED' }}, {{ name = 'PUMP', safe = 0 }}]
            motors = [{{ actuator = 'PUMP' }}]
            phases = [{kicks}{{ name = 'FILL', file = 'k.st' }}, {{ name = 'SEND', file = 'k.st' }}, {{ name = 'MIX', file = 'k.st' }}]\n"
        );
        let Some(maker) = makers.iter().find(|it| it.name == name) else { return text };
        let uses = Vec::from_iter(VESSELS.into_iter().filter(|&it| it != name));
        write!(text, "uses = {uses:?}\nrecipes = [{{ name = 'R', steps = [").unwrap();
        for (number, Step { vessel, phase, after }) in maker.steps.iter().enumerate() {
            let phase = match *phase {
                "KICK" => format!("{vessel}KICK"),
                _ if *vessel == name => phase.to_string(),
                _ => format!("{vessel}.{phase}"),
            };
            let (after, mark) = (Vec::from_iter(after.map(|it| format!("S{it}"))), maker.mark);
            write!(text, "{{ name = 'S{number}', phase = '{phase}', after = {after:?}, with = {{ Mark = {mark} }} }},")
                .unwrap();
        }
        text + "] }]\n"
    });
    if is_reversed {
        units.reverse();
    }
    parse(&(PLANT.to_owned() + &units.concat()), PHASES.into())
}

impl Story {
    /// If it `has_kicks`, A starts the pump of each other vessel in which it would mix or send, by a phase of its own.
    fn new(seed: u64, has_kicks: bool) -> Self {
        let mut dice = Rng::with_seed(seed);
        let makers = MAKERS.into_iter().zip([20.0, 50.0, 80.0]);
        let mut makers = Vec::from_iter(makers.map(|(name, mark)| Maker {
            name,
            mark,
            steps: recipe(&mut dice, name),
            ..Maker::default()
        }));
        for (number, step) in makers[0].steps.iter_mut().enumerate().filter(|_| has_kicks) {
            step.after = number.checked_sub(1);
            if step.vessel != "A" && step.phase != "FILL" {
                step.phase = "KICK";
            }
        }
        let mut log = format!("seed {seed}\n");
        for Maker { name, steps, .. } in &makers {
            let steps = Vec::from_iter(steps.iter().map(|it| (it.vessel, it.phase, it.after)));
            writeln!(log, "{name}: {steps:?}").unwrap();
        }
        let revisions = [false, true].map(|is_reversed| plant(&makers, is_reversed));
        Self { rig: Rig::of(revisions[0].clone()), dice, makers, revisions, log }
    }

    #[track_caller]
    fn check(&self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            let ends = MAKERS.map(|unit| {
                let record = record_of(&self.rig, unit);
                format!("{unit}: {:?}\n", &record[record.len().saturating_sub(8)..])
            });
            panic!("{}{}{}", self.log, ends.concat(), what());
        }
    }

    fn states_of_steps(&self, maker: &Maker) -> Vec<BatchState> {
        let state = |number| state_of(&self.rig, &format!("{}-R-S{number}", maker.name));
        (0..maker.steps.len()).map(state).collect()
    }

    /// Whether some of its product is in a vessel: a step there has begun, and one is not complete.
    fn occupies(&self, maker: &Maker, vessel: &str) -> bool {
        if maker.is_corrected {
            return maker.state.is_active() && self.has_on_record(maker, vessel);
        }
        let steps = maker.steps.iter().zip(self.states_of_steps(maker));
        let there = steps.filter(|(step, _)| step.vessel == vessel || maker.name == vessel);
        let states = Vec::from_iter(there.map(|(_, state)| state));
        maker.state.is_active()
            && states.iter().any(|&state| !matches!(state, Idle | Starting))
            && states.iter().any(|&state| state != Complete)
    }

    /// Whether its record has a step in a vessel, and no release of that since.
    fn has_on_record(&self, maker: &Maker, vessel: &str) -> bool {
        let book = &self.rig.books[&format!("batch/{}", maker.name)];
        for entry in book.iter().rev().filter_map(Entry::of) {
            match entry {
                Entry::Step { phase, .. } if maker.name == vessel || phase.starts_with(vessel) => {
                    return true;
                }
                Entry::Released { unit } if unit == vessel => return false,
                Entry::Begun { .. } => return false,
                _ => {}
            }
        }
        false
    }

    /// Holds a batch, and asks to skip or repeat any step, or to run a phase by hand in any vessel.
    fn correct(&mut self, number: usize) {
        let unit = MAKERS[number];
        self.rig.set(&format!("{unit}-BATCH.HOLD"), self.rig.get(&format!("{unit}-BATCH.NUMBER")));
        self.run(3);
        let maker = &mut self.makers[number];
        if maker.state != Held {
            return;
        }
        (maker.is_corrected, maker.is_disturbed) = (true, true);
        let step = format!("S{}", self.dice.usize(..maker.steps.len()));
        let phase = format!("{}.FILL", self.dice.choice(["U", "V"]).unwrap());
        let correction = match self.dice.u8(..4) {
            0 => Correction::Skip(step),
            1 => Correction::Run { phase, inputs: vec![("Mark".into(), maker.mark.into())] },
            _ => Correction::Repeat(step),
        };
        writeln!(self.log, "{unit} is to {}", correction.words()).unwrap();
        self.rig.ask_for(unit, correction);
        self.run(3);
        let mut last = record_of(&self.rig, unit).into_iter().rev().take(2);
        if last
            .any(|it| matches!(it.1, Entry::Corrected { correction: Correction::Run { .. }, .. }))
        {
            self.rig.order_the_run(unit);
            self.run(3);
        }
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            self.rig.run(0.1);
            for number in 0..self.makers.len() {
                self.judge_amounts(number);
            }
            self.judge_owners();
        }
    }

    /// A vessel has one batch at a time, and nothing moves in it but what that one asks while it runs.
    fn judge_owners(&self) {
        for vessel in VESSELS {
            let owners = Vec::from_iter(self.makers.iter().filter(|it| self.occupies(it, vessel)));
            self.check(owners.len() <= 1, || format!("two batches are in {vessel}"));
            for actuator in ["FEED", "MIXER"].map(|it| format!("{vessel}-{it}")) {
                let output = self.rig.output(&actuator);
                let asker = self.makers.iter().find(|it| (it.mark - output).abs() < 0.01);
                let is_its_own = asker.is_some_and(|asker| {
                    matches!(asker.state, Running | Restarting)
                        && owners.iter().all(|owner| owner.name == asker.name)
                });
                self.check(output == 0.0 || is_its_own, || format!("{actuator} is at {output}"));
            }
        }
        for vessel in VESSELS {
            let a = &self.makers[0];
            let is_as = || a.state.is_active() && self.has_on_record(a, vessel);
            let is_on = self.rig.output(&format!("{vessel}-PUMP")) > 0.0;
            self.check(!is_on || is_as(), || format!("{vessel}-PUMP is on"));
        }
        let mut senders = 0;
        for maker in &self.makers {
            for (step, state) in maker.steps.iter().zip(self.states_of_steps(maker)) {
                senders += u32::from(step.phase == "SEND" && state.is_active());
            }
        }
        self.check(senders <= 1, || "two steps have the header".into());
    }

    /// A complete batch has had each of its doses once, whoever else has used those valves.
    fn judge_amounts(&mut self, number: usize) {
        let maker = &mut self.makers[number];
        let mut due = BTreeMap::<String, u32>::new();
        for valve in maker.steps.iter().filter_map(Step::valve) {
            *due.entry(valve).or_default() += DOSE;
        }
        for valve in due.keys() {
            let is_on = self.rig.output(valve) == maker.mark;
            *maker.fed.entry(valve.clone()).or_default() += u32::from(is_on);
        }
        let state = state_of(&self.rig, &format!("{}-BATCH", maker.name));
        let was = std::mem::replace(&mut maker.state, state);
        if was.is_active() && state == Complete {
            maker.completed += 1;
            let maker = &self.makers[number];
            let is_whole = maker.is_disturbed || maker.fed == due;
            self.check(is_whole, || format!("{} has had {:?}", maker.name, maker.fed));
        }
    }

    /// The operator does whatever gets a batch made.
    fn go_on(&mut self, number: usize) {
        let (maker, rig) = (&mut self.makers[number], &mut self.rig);
        let unit = maker.name;
        if maker.state == Held {
            let lines = record_of(rig, unit).into_iter().rev();
            let lines = lines.take_while(|it| !matches!(it.1, Entry::State { state: Running, .. }));
            for (line, entry) in lines {
                if let Entry::Asked { span: (least, _), .. } = entry {
                    let [prompt, answer] =
                        ["PROMPT", "ANSWER"].map(|it| format!("{unit}-BATCH.{it}"));
                    rig.set_together(&[(&prompt, line as f64), (&answer, least)], 0.0);
                }
            }
            resume_in(rig, unit);
        } else if !maker.state.is_active() {
            (maker.fed, maker.is_disturbed, maker.is_corrected) = Default::default();
            rig.set(&format!("{unit}-R.START"), rig.get(&format!("{unit}-BATCH.NUMBER")) + 1.0);
        }
    }

    fn act(&mut self) {
        let (deed, number) = (self.dice.u8(..20), self.dice.usize(..MAKERS.len()));
        let (unit, cycles) = (MAKERS[number], self.dice.u32(1..20));
        writeln!(self.log, "deed {deed} of {unit}, then {cycles}").unwrap();
        let batch = self.rig.get(&format!("{unit}-BATCH.NUMBER"));
        match deed {
            0 | 1 => self.rig.set(&format!("{unit}-BATCH.HOLD"), batch),
            2 => self.rig.set(&format!("{unit}-BATCH.ABORT"), batch),
            3 => self.rig.take_over(),
            4 => self.rig.revise(self.revisions[self.dice.usize(..2)].clone()),
            5 | 6 => {
                self.rig.loses_saves = true;
                self.run(cycles);
                self.rig.loses_saves = false;
                if deed == 6 {
                    self.rig.restart();
                    for maker in &mut self.makers {
                        maker.is_disturbed = true;
                    }
                }
            }
            _ => self.go_on(number),
        }
        self.run(cycles);
    }
}

/// Gives how many batches were complete, how often a step has waited, and how many corrections were made.
fn tell(seed: u64, has_corrections: bool) -> [usize; 3] {
    tell_story(Story::new(seed, false), has_corrections)
}

fn tell_story(mut story: Story, has_corrections: bool) -> [usize; 3] {
    for _ in 0..60 {
        story.act();
        if has_corrections && story.dice.bool() {
            let number = story.dice.usize(..MAKERS.len());
            story.correct(number);
        }
    }
    // No batch waits for ever, so all end once no other is started.
    for _ in 0..80 {
        for number in 0..MAKERS.len() {
            if story.makers[number].state.is_active() {
                story.go_on(number);
                story.run(2);
            }
        }
        story.run(2);
    }
    story.check(story.makers.iter().all(|it| !it.state.is_active()), || "some never end".into());
    let lines = Vec::from_iter(MAKERS.into_iter().flat_map(|unit| record_of(&story.rig, unit)));
    let waits = lines.iter().filter(|it| matches!(it.1, Entry::Waiting { .. })).count();
    let corrections = lines.iter().filter(|it| matches!(it.1, Entry::Corrected { .. })).count();
    [story.makers.iter().map(|it| it.completed as usize).sum(), waits, corrections]
}

/// Each of those counts must be so much for a story, on average.
fn tell_all(seeds: u64, has_corrections: bool, least: [usize; 3]) {
    let (seeds, mut totals) = (crate::rig::seeds(seeds), [0; 3]);
    for seed in seeds.clone() {
        let counts = tell(seed, has_corrections);
        totals = std::array::from_fn(|at| totals[at] + counts[at]);
    }
    println!("complete batches, waits and corrections: {totals:?}");
    let count = seeds.count();
    let is_enough = totals.iter().zip(least).all(|(&total, least)| total >= least * count);
    assert!(count < 30 || is_enough, "hardly any was judged");
}

#[test]
fn a_vessel_has_one_batch_at_a_time_and_every_batch_gets_its_own_amounts_and_ends() {
    tell_all(60, false, [3, 1, 0]);
}

#[test]
fn no_correction_brings_two_batches_into_a_vessel_or_keeps_one_from_ending() {
    tell_all(40, true, [1, 1, 1]);
}

#[test]
fn the_seed_passes_in_which_a_repeat_once_closed_a_circle() {
    tell(236, true);
}

#[test]
fn a_vessel_that_is_given_back_is_at_rest_whichever_units_phase_has_started_its_pump() {
    for seed in crate::rig::seeds(20) {
        tell_story(Story::new(seed, true), seed % 2 == 0);
    }
}
