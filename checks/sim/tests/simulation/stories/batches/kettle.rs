//! The kettle's contents, which outlast every node, its operator, and clients that write all the while.

use baton_model::{BookLine, Io};
use baton_plant::Simulator;

use super::*;

/// In the order of the example's actuators. The first two charge so many kilograms a second at 1%.
const VALVES: [&str; 5] = ["FORMALIN", "UREA", "CAUSTIC", "ACID", "DRAIN"];
const IN_ONE_BATCH: [&str; 7] = ["FORMALIN", "UREA", "CAUSTIC", "ACID", "CAUSTIC", "UREA", "DRAIN"];
const KG_PER_S: [f64; 2] = [2.5, 1.5];
/// What the scale's noise can take off a dose, at its start and at its end.
const NOISE_KG: f64 = 0.3;
pub const BOOK: &str = "batch/K1";
const TICK_MS: u64 = 20;
const TICKS_IN_A_CYCLE: u64 = 5;

pub struct Kettle {
    pub story: Story,
    /// Every line that any copy has shown, and what those of the latest batch say.
    pub book: Vec<BookLine>,
    pub record: Vec<(u64, Entry)>,
    pub restarts_when_held: bool,
    pub accepts_an_excess: bool,
    /// What somebody has zeroed the scale at.
    pub zeroed_kg: f32,
    process: Simulator,
    ticks: u64,
    /// The batch that is to be started, and its formalin, urea and second urea.
    wanted: (u32, [u32; 3]),
    /// In this batch, each time that a valve was open.
    openings: Vec<Opening>,
}

#[derive(Debug)]
struct Opening {
    valve: usize,
    is_open: bool,
    /// What had gone through it after each cycle.
    kg: Vec<f64>,
}

impl Kettle {
    pub fn new(is_paired: bool, seed: u64) -> Self {
        Self::on(Setup { is_paired, ..Setup::default() }, seed)
    }

    pub fn on(setup: Setup, seed: u64) -> Self {
        let setup = Setup { has_kettle: true, has_logic: true, is_revised: true, ..setup };
        let story = Story::seeded(setup, seed);
        let process = Simulator::new(story.world.line(), gateway(G1), seed);
        let mut kettle = Self {
            story,
            book: Vec::new(),
            record: Vec::new(),
            restarts_when_held: false,
            accepts_an_excess: true,
            zeroed_kg: 0.0,
            process,
            ticks: 0,
            wanted: (0, [0; 3]),
            openings: Vec::new(),
        };
        kettle.run(3_000);
        for at in kettle.story.gateways() {
            kettle.story.world.fit_watchdogs(gateway(at), ms(WATCHDOG_MS));
        }
        kettle
    }

    /// The operator asks until it has begun.
    pub fn start(&mut self, number: u32, amounts: [u32; 3]) {
        (self.wanted, self.openings) = ((number, amounts), Vec::new());
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis.div_ceil(TICK_MS) {
            self.watch_valves();
            if self.ticks.is_multiple_of(TICKS_IN_A_CYCLE) {
                self.let_a_cycle_pass();
            }
            if self.ticks.is_multiple_of(5 * TICKS_IN_A_CYCLE) {
                self.read_record();
                self.operate();
            }
            self.story.wait(TICK_MS);
            self.ticks += 1;
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, millis: u64, holds: impl Fn(&Self) -> bool) {
        let began = self.story.world.now();
        while !holds(self) {
            assert!(
                self.story.world.now() - began < ms(millis),
                "it is at {:?}",
                &self.record[self.record.len().saturating_sub(12)..]
            );
            self.run(TICK_MS);
        }
    }

    pub fn give(&mut self, values: &[(&str, f64)]) {
        if let Some(at) = self.a_live_copy() {
            self.story.order(at, values);
        }
    }

    pub fn value(&mut self, name: &str) -> Option<f64> {
        self.a_live_copy().and_then(|at| self.story.value_at(at, name))
    }

    /// The gateway of each command that has reached the kettle's devices.
    pub fn writers(&self) -> impl DoubleEndedIterator<Item = NodeId> {
        let (line, writes) = (self.story.world.line(), &self.story.world.history().heartbeats);
        writes.iter().filter(|it| line.section_of(it.1) == gateway(G1)).map(|it| it.1.into())
    }

    pub fn lines_of(&self, kind: &str) -> impl DoubleEndedIterator<Item = &(u64, Entry)> {
        self.record.iter().filter(move |it| <&str>::from(&it.1) == kind)
    }

    pub fn last_line(&self, kind: &str) -> Option<u64> {
        self.lines_of(kind).next_back().map(|it| it.0)
    }

    pub fn state(&self) -> BatchState {
        let last = self.lines_of("state").next_back();
        if let Some(&(_, Entry::State { state, .. })) = last { state } else { BatchState::Idle }
    }

    pub fn cause(&self) -> Option<HoldCause> {
        let Entry::Cause { cause, .. } = self.lines_of("cause").next_back()?.1 else { return None };
        Some(cause)
    }

    pub fn has_made(&self, number: u32) -> bool {
        self.number() == number && self.state() == BatchState::Complete
    }

    /// All the formalin and all the urea that have gone in.
    pub fn charged(&self) -> [f64; 2] {
        [0, 1].map(|valve| {
            self.openings.iter().filter(|it| it.valve == valve).map(Opening::total).sum()
        })
    }

    /// Each valve opened once for each step that uses it, gave the whole amount, and shut within the
    /// longest gap that is allowed. Returns the most by which a dose was over.
    pub fn assert_that_each_dose_was_given_once(&self) -> f64 {
        let order: Vec<_> = self.openings.iter().map(|it| VALVES[it.valve]).collect();
        assert_eq!(order, IN_ONE_BATCH);
        let doses = self.openings.iter().filter(|it| it.valve < KG_PER_S.len());
        let overshoots =
            doses.zip(self.wanted.1).zip(self.reported()).map(|((dose, asked), reported)| {
                let enough = dose.kg.iter().position(|&kg| kg >= f64::from(asked) - NOISE_KG);
                let late_cycles = dose.kg.len()
                    - enough.unwrap_or_else(|| panic!("{dose:?} is short of {asked}"));
                assert!(late_cycles <= 22, "{dose:?} went on after {asked}");
                let in_flight = dose.total() - dose.kg[dose.kg.len() - late_cycles];
                assert!(
                    (dose.total() - reported).abs() <= in_flight + 2.0 * NOISE_KG,
                    "{reported} for {dose:?}"
                );
                dose.total() - f64::from(asked)
            });
        overshoots.fold(0.0, f64::max)
    }

    /// After one outage, a dose that was resumed is made up to its weight.
    pub fn finish_with_the_right_weights(mut self) {
        self.run_until(90_000, |it| it.has_made(1));
        self.assert_that_no_dose_was_short_or_begun_again();
        for ((parts, asked), reported) in self.doses().zip(self.reported()) {
            let total: f64 = parts.iter().map(Opening::total).sum();
            assert!((total - reported).abs() < 5.0, "{reported} for {parts:?}");
            assert!(parts.len() == 1 || total < asked + 5.0, "{asked} was resumed to {total}");
        }
        self.story.end();
    }

    /// A valve that was open when control was lost stays so until its watchdog shuts it, so a dose may be
    /// over by that. But none is short, and no valve opens again once its dose is whole.
    pub fn assert_that_no_dose_was_short_or_begun_again(&self) {
        let mut order: Vec<_> = self.openings.iter().map(|it| VALVES[it.valve]).collect();
        order.dedup();
        assert_eq!(order, IN_ONE_BATCH);
        for (parts, asked) in self.doses() {
            let total: f64 = parts.iter().map(Opening::total).sum();
            assert!(total >= asked - NOISE_KG, "{parts:?} is short of {asked}");
            assert!(
                total - parts[parts.len() - 1].total() < asked + NOISE_KG,
                "{asked} was whole: {parts:?}"
            );
        }
    }

    /// The openings of each of the three steps that charge, and what it was asked for.
    fn doses(&self) -> impl Iterator<Item = (&[Opening], f64)> {
        let steps = self.openings.chunk_by(|a, b| a.valve == b.valve);
        steps.filter(|it| it[0].valve < KG_PER_S.len()).zip(self.wanted.1.map(f64::from))
    }

    /// What the record says was charged, by each of the three steps that charge.
    pub fn reported(&self) -> Vec<f64> {
        let mut all = Vec::new();
        for (_, entry) in
            self.record.iter().filter(|it| matches!(it.1.phase(), Some("METER" | "WEIGH")))
        {
            match entry {
                Entry::Step { .. } => all.push(0.0),
                Entry::Phase { state: BatchState::Idle, .. } => _ = all.pop(),
                Entry::Phase { outputs, .. } | Entry::Report { outputs, .. } => {
                    for it in outputs.iter().filter(|it| it.0 == "Charged") {
                        *all.last_mut().unwrap() = it.1;
                    }
                }
                _ => {}
            }
        }
        all
    }

    fn number(&self) -> u32 {
        if let Some(&(_, Entry::Begun { number, .. })) = self.record.first() { number } else { 0 }
    }

    fn a_live_copy(&mut self) -> Option<NodeId> {
        let mut copies = self.story.copies();
        copies.rotate_left(self.ticks as usize % 3);
        copies.into_iter().find(|&it| self.story.world.book(copy(it), BOOK).is_some())
    }

    fn positions(&mut self) -> Vec<f32> {
        let first = usize::from(self.story.world.line().batch_units[0].actuators[0].0);
        self.story.world.outputs(gateway(G1))[first..].to_vec()
    }

    fn watch_valves(&mut self) {
        for (valve, position) in self.positions().into_iter().enumerate().take(VALVES.len()) {
            match self.openings.iter_mut().find(|it| it.valve == valve && it.is_open) {
                Some(opening) => opening.is_open = position > 0.0,
                None if position > 0.0 => {
                    self.openings.push(Opening { valve, is_open: true, kg: vec![0.0] })
                }
                None => {}
            }
        }
    }

    fn let_a_cycle_pass(&mut self) {
        let positions = self.positions();
        for opening in self.openings.iter_mut().filter(|it| it.is_open && it.valve < KG_PER_S.len())
        {
            let kg = KG_PER_S[opening.valve] * f64::from(positions[opening.valve]) / 10.0;
            opening.kg.push(opening.total() + kg);
        }
        let mut readings = Vec::new();
        self.process.write(self.story.world.outputs(gateway(G1)));
        self.process.scan(&mut readings);
        for (point, reading) in readings {
            let name = self.story.world.line().catalog.point(point).name.to_owned();
            if name.starts_with("K1-") {
                self.story.world.set_sensor(
                    &name,
                    reading - if name == "K1-WEIGHT" { self.zeroed_kg } else { 0.0 },
                );
            }
        }
    }

    /// No line that any copy has shown is ever lost or changed, and there is no hole.
    fn read_record(&mut self) {
        let Some(at) = self.a_live_copy() else { return };
        let book = self.story.world.book(copy(at), BOOK).unwrap();
        assert!(
            book.lines().zip(&self.book).all(|(now, was)| now == was),
            "the record has changed"
        );
        for line in book.lines().skip(self.book.len()) {
            self.book.push(line.clone());
            assert_eq!(line.number, self.book.len() as u64, "the record has a hole");
            let entry = Entry::of(line).unwrap();
            self.record.retain(|_| !matches!(entry, Entry::Begun { .. }));
            self.record.push((line.number, entry));
        }
    }

    /// The first sample is too thin, and the second will do.
    fn operate(&mut self) {
        let (number, [formalin, urea, second]) = (self.wanted.0, self.wanted.1.map(f64::from));
        if self.number() < number {
            let amounts =
                [("K1-UF.Formalin", formalin), ("K1-UF.Urea", urea), ("K1-UF.SecondUrea", second)];
            self.give(&[&amounts[..], &[("K1-UF.START", number.into())]].concat());
        }
        if self.restarts_when_held && self.state() == BatchState::Held {
            let held_at = self.last_line("state").unwrap() as f64;
            self.give(&[("K1-AGITATOR.TRIP", 0.0), ("K1-BATCH.RESTART", held_at)]);
        }
        let answered = self.last_line("answered");
        let question = self.lines_of("asked").next_back().filter(|it| answered < Some(it.0));
        if let Some((asked, entry)) = question {
            let is_sample = |it: &Entry| it.phase() == Some("CONDENSE");
            let seconds =
                if self.lines_of("answered").any(|it| is_sample(&it.1)) { 15.5 } else { 11.0 };
            let answer = if is_sample(entry) { seconds } else { self.accepts_an_excess.into() };
            self.give(&[("K1-BATCH.PROMPT", *asked as f64), ("K1-BATCH.ANSWER", answer)]);
        }
        if let Some(at) = self.a_live_copy() {
            let points = self.story.world.writable_points();
            self.story.world.write(copy(at), &points[self.ticks as usize % points.len()..]);
        }
    }
}

impl Opening {
    fn total(&self) -> f64 {
        self.kg[self.kg.len() - 1]
    }
}
