//! Random phases and recipes, through random orders, forces, outages, lost saves, blackouts and removals.
//! To control, a token is a time of lost saves. The simulator's stories have real ones.
//!
//! `BATON_SEEDS=1000..9000` runs other seeds.

use std::fmt::Write;

use baton_model::BatchState::*;
use fastrand::Rng;

use super::chains::CHAINS;
use super::*;

/// The ways to feed: the actuator, and the statements that turn it on and off.
const FEEDS: [(&str, &str, &str); 7] = [
    ("K-FEED", "FEED := TRUE;", "FEED := FALSE;"),
    ("D-PUMP", "Pump := TRUE;", "Pump := FALSE;"),
    ("D-PUMP", "Put(TRUE, TRUE, Pump);", "Put(TRUE, FALSE, Pump);"),
    ("K-FV", "Mode := 1;", "Mode := 0; Man := 0.0;"),
    ("K-FV", "Mode := 0; Man := 60.0;", "Man := 0.0;"),
    ("K-XV", "OPEN := TRUE;", "OPEN := FALSE;"),
    ("K-YV", "On := TRUE;", "On := FALSE;"),
];
const ACTUATORS: [&str; 5] = ["K-FEED", "D-PUMP", "K-FV", "K-XV", "K-YV"];
/// These have a gap before a step's first scan, a silent gateway just after a change of state,
/// a blackout after a dose's end, and the safe state while a loop is blind.
const HARD_SEEDS: [u64; 4] = [673, 100_941, 4005, 3170];
const PHASES: usize = 3;
const DOSE_S: f64 = 4.0;
const CYCLE_S: f64 = 0.1;

/// A phase that feeds for [`DOSE_S`].
#[derive(Debug)]
struct Doser {
    feed: usize,
    /// Whether it gives its order only once, and whether it keeps time by a timer or by a sum.
    is_staged: bool,
    has_timer: bool,
    /// Whether it calls its timer, stirs, and works out a setpoint from its total in every state.
    is_stirred: bool,
    /// The state in which it also feeds for half a second, as if to flush.
    flushes_in: Option<BatchState>,
    /// Whether it leaves its output on when it is done.
    is_careless: bool,
}

impl Doser {
    fn draw(dice: &mut Rng, is_rich: bool) -> Self {
        let feed = dice.usize(..FEEDS.len());
        let flushes_in = dice.choice([Holding, Stopping, Aborting]).filter(|_| dice.bool());
        let (is_staged, has_timer) = (feed != 0 && dice.bool(), dice.bool());
        // A timer that is always called would rightly count a hold's flush as feed, which the tally does not.
        let is_stirred = is_rich && flushes_in != Some(Holding) && dice.bool();
        Self { feed, is_staged, has_timer, is_stirred, flushes_in, is_careless: false }
    }

    fn source(&self, number: usize) -> String {
        let (_, on, off) = FEEDS[self.feed];
        let off = if self.is_careless { on } else { off };
        let count = match self.has_timer {
            true if self.is_stirred => {
                "IF NOT Once THEN Before := Fed; END_IF; Fed := Before + TIME_TO_REAL(T.ET) / 1000.0;"
            }
            true => {
                "IF NOT Once THEN Before := Fed; END_IF; T(TRUE, T#1h); Fed := Before + TIME_TO_REAL(T.ET) / 1000.0;"
            }
            false => "Fed := Fed + TIME_TO_REAL(CYCLE_TIME()) / 1000.0;",
        };
        let when = if self.is_staged { "NOT Once" } else { "TRUE" };
        let flush = self.flushes_in.map_or(String::new(), |it| {
            format!("U(State = {it}, T#500ms); IF State = {it} THEN {on} Done := U.Q; END_IF;")
        });
        let (stirs, dribbles) = match self.is_stirred {
            true => (
                "T(Once OR State = Running, T#1h); MIX := TRUE;",
                if self.feed == 3 { "Sp := 60.0 - Fed;" } else { "" },
            ),
            false => ("", ""),
        };
        let passes = if self.feed == 2 { "Put(FALSE, FALSE, Pump);" } else { "" };
        format!(
            "PROGRAM P{number} {EXTERNALS} VAR_EXTERNAL MIX : BOOL; END_VAR VAR_OUTPUT Fed : REAL; On : BOOL; END_VAR VAR Once : BOOL; N, Before : REAL; T, U : TON; END_VAR
            N := (KG + Far) / (ODD - 1.0); {passes} {stirs} {flush}
            IF State = Running THEN
                {count} Done := Fed >= {DOSE_S:.1};
                IF Done THEN {off} ELSIF {when} THEN {on} END_IF;
                Once := TRUE;
            END_IF; {dribbles} END_PROGRAM\n"
        )
    }
}

/// What the running step's feed has really done.
#[derive(Debug, Default)]
struct Tally {
    cycles: u32,
    /// How often it has come on. Each may put a count out by a cycle.
    starts: u32,
    was_on: bool,
    /// How many of those cycles the record is known to have, and how many a blackout may have taken from it.
    saved: u32,
    forgotten: u32,
}

struct Story {
    rig: Rig,
    dice: Rng,
    /// Whether it has stirred phases, a flow meter that fails, and phases that are removed and put back.
    is_rich: bool,
    /// Whether its loop reaches its actuator through another. No amounts are judged then.
    is_chained: bool,
    actuators: [&'static str; ACTUATORS.len()],
    /// Whether that loop is the operator's, as at first and after a complete step. The one below then works to its least setpoint.
    is_loop_left: bool,
    /// Its file without the phases.
    bare: String,
    /// Whether an operator has stopped the running pump, and nothing has let it start since.
    is_stopped: bool,
    dosers: Vec<Doser>,
    tallies: [Tally; PHASES],
    /// Each phase's, after the last scan.
    states: [BatchState; PHASES],
    /// For how many cycles the phases have been unable to run, and each actuator has been on with no owner.
    blind: u32,
    unowned: [u32; ACTUATORS.len()],
    log: String,
    judged_doses: u32,
    line: Line,
}

impl Story {
    fn new(seed: u64, is_rich: bool, is_chained: bool) -> Self {
        let mut dice = Rng::with_seed(seed);
        let mut dosers = Vec::from_iter((0..PHASES).map(|_| Doser::draw(&mut dice, is_rich)));
        dosers.iter_mut().for_each(|it| it.is_careless = is_chained && FEEDS[it.feed].0 == "K-YV");
        let (valve, edits) =
            if is_chained { CHAINS[seed as usize % CHAINS.len()] } else { ("K-FV", &[][..]) };
        let bare = edits.iter().fold(String::from(UNIT), |text, (from, to)| text.replace(from, to));
        let steps = (0..dice.u8(1..5))
            .map(|it| format!("{{ name = 'S{it}', phase = 'P{}' }},", dice.usize(..PHASES)));
        let text = format!(
            "{}calculations = [{{ name = 'ANY', value = 'MAX(P0.On, P1.On, P2.On)', span = [0, 1] }}]
            phases = [{}]\nrecipes = [{{ name = 'R', steps = [{}] }}]",
            bare.replace("\"YV\",", "'YV', follows = 'ANY', safe = 0 }, { name = 'MIX',"),
            String::from_iter((0..PHASES).map(|it| format!("{{ name = 'P{it}', file = 'k.st' }},"))),
            String::from_iter(steps),
        );
        let put = "FUNCTION Put : BOOL VAR_INPUT Now, Value : BOOL; END_VAR VAR_IN_OUT It : BOOL; END_VAR IF Now THEN It := Value; END_IF; END_FUNCTION ";
        let source =
            dosers.iter().enumerate().fold(String::from(put), |all, (at, it)| all + &it.source(at));
        let log = format!("seed {seed}: {dosers:?}\n");
        let (tallies, states, blind, unowned, judged_doses) = Default::default();
        Self {
            rig: Rig::of(parse(&text, source.clone())),
            line: parse(&text, source),
            dice,
            is_rich,
            is_chained,
            actuators: ACTUATORS.map(|it| if it == "K-FV" { valve } else { it }),
            is_loop_left: is_chained,
            bare,
            is_stopped: false,
            dosers,
            tallies,
            states,
            blind,
            unowned,
            log,
            judged_doses,
        }
    }

    fn act(&mut self) {
        let (deed, cycles, number) =
            (self.dice.u8(..34), self.dice.u32(1..40), self.rig.get("K-BATCH.NUMBER"));
        let actuator = self.actuators[self.dice.usize(..ACTUATORS.len())];
        writeln!(
            self.log,
            "{:?} {:?}: deed {deed}, {cycles} cycles, {actuator}",
            state(&self.rig),
            self.states
        )
        .unwrap();
        self.is_stopped |= deed == 4 && self.rig.output("D-PUMP") > 0.0 && !self.rig.loses_saves;
        // To give a stop or an abort again is to resume it.
        self.is_stopped &= deed != 3 || !matches!(state(&self.rig), Holding | Held);
        match deed {
            0..3 => self.rig.set("K-BATCH.HOLD", number),
            3 => self.rig.set(["K-BATCH.STOP", "K-BATCH.ABORT"][self.dice.usize(..2)], number),
            4 => self.rig.set("D-PUMP.CMD", 0.0),
            5 => self.rig.take_over(),
            6..8 => self
                .lasting(cycles, |it, is_so| it.force("K-KG", if is_so { f32::NAN } else { 50.0 })),
            8 => self.lasting(cycles, |it, is_so| it.set("K-ODD", is_so.into())),
            9 => self.lasting(cycles, |it, is_so| it.set("K-ODD", 2.0 * f64::from(is_so))),
            10 => self.lasting(cycles, |it, is_so| it.lose(actuator, is_so)),
            11 => {
                self.lasting(cycles, |it, is_so| it.remote_age = it.line.timing.hold * is_so.into())
            }
            12 => self.lasting(cycles * 3, |it, is_so| it.loses_saves = is_so),
            13 => self.coast(cycles * 2),
            14 => {
                self.coast(cycles);
                self.rig.restart();
                self.forget();
            }
            15 => {
                self.count();
                self.rig.impose(actuator, 0.0, f64::from(cycles) * CYCLE_S);
                self.judge();
            }
            16 if self.is_rich => self
                .lasting(cycles, |it, is_so| it.force("K-FT", if is_so { f32::NAN } else { 10.0 })),
            17 if self.is_rich && cycles < 10 => {
                self.count();
                self.remove_the_phases();
                self.rig.revise(self.line.clone());
                self.forget();
            }
            _ if state(&self.rig).is_active() => {
                self.is_stopped = false;
                self.rig.set("D-PUMP.TRIP", 0.0);
                resume(&mut self.rig);
            }
            _ => self.rig.set("K-R.START", number + 1.0),
        }
        let then = self.dice.u32(1..25);
        self.run(then);
    }

    /// Something else may happen meanwhile.
    fn lasting(&mut self, cycles: u32, set: impl Fn(&mut Rig, bool)) {
        set(&mut self.rig, true);
        self.run(cycles);
        if self.dice.u8(..3) == 0 {
            self.act();
        }
        set(&mut self.rig, false);
    }

    fn forget(&mut self) {
        for it in &mut self.tallies {
            (it.forgotten, it.saved) = (it.forgotten + it.cycles - it.saved, it.cycles);
        }
    }

    fn coast(&mut self, cycles: u32) {
        let before_safe = (self.rig.line.timing.hold.as_secs_f64() / CYCLE_S).round() as u32;
        (0..cycles.min(before_safe)).for_each(|_| self.count());
        self.rig.coast(f64::from(cycles) * CYCLE_S);
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            self.count();
            self.rig.run(CYCLE_S);
            self.judge();
        }
    }

    /// A cycle passes with the outputs as they are.
    fn count(&mut self) {
        for ((tally, doser), state) in self.tallies.iter_mut().zip(&self.dosers).zip(self.states) {
            let is_on = state == Running && self.rig.output(FEEDS[doser.feed].0) > 0.0;
            tally.cycles += u32::from(is_on);
            tally.starts += u32::from(is_on && !tally.was_on);
            tally.was_on = is_on;
        }
    }

    fn judge(&mut self) {
        let is_blind = self.rig.get("K-KG").is_nan() || self.rig.get("K-ODD") == 1.0;
        self.blind = if is_blind { self.blind + 1 } else { 0 };
        let states =
            std::array::from_fn(|at| BatchState::of(self.rig.get(&format!("K-P{at}.STATE"))));
        for (at, was) in std::mem::replace(&mut self.states, states).into_iter().enumerate() {
            if self.is_chained && FEEDS[self.dosers[at].feed].0 == "K-FV" && was == Running {
                let has_fed = self.rig.get(&format!("K-P{at}.Fed")) > 0.0;
                self.is_loop_left = states[at] == Complete || self.is_loop_left && !has_fed;
            }
            match (was, states[at]) {
                (Running, Complete) if !self.is_chained => self.judge_dose(at),
                (Holding, Held) if !self.rig.loses_saves => {
                    self.tallies[at].saved = self.tallies[at].cycles
                }
                (Starting, Running) => self.tallies[at] = Tally::default(),
                _ => {}
            }
        }
        self.is_stopped &= !states.contains(&Starting);
        assert!(
            !self.is_stopped || self.rig.output("D-PUMP") == 0.0,
            "{}a stop was undone",
            self.log
        );
        for ((feed, actuator), unowned) in
            ACTUATORS.iter().zip(self.actuators).zip(&mut self.unowned)
        {
            let owns = |(it, state): (&Doser, _)| {
                FEEDS[it.feed].0 == *feed && (state == Running || it.flushes_in == Some(state))
            };
            let is_owned = self.dosers.iter().zip(states).any(owns)
                && f64::from(self.blind) * CYCLE_S <= baton_control::GRACE_S;
            let is_owned = is_owned || self.is_loop_left && *feed == "K-FV";
            *unowned = if self.rig.output(actuator) > 0.0 && !is_owned { *unowned + 1 } else { 0 };
            // What a state's last scan has assigned stands until the next. Another gateway waits for word as long as a phase does.
            let may_wait = self.is_chained && actuator == "FAR-FV";
            let most = if may_wait { 2 + (baton_control::GRACE_S / CYCLE_S) as u32 } else { 1 };
            assert!(
                *unowned <= most,
                "{}{actuator} is on while the phases are {states:?}",
                self.log
            );
        }
    }

    /// A blackout or a removal forgets what was fed since the last report. The batch must then have held, and said so.
    fn judge_dose(&mut self, at: usize) {
        let lines = record(&self.rig);
        let mut lines = lines.iter().rev().take_while(|it| !matches!(it.1, Entry::Step { .. }));
        let is_told = lines
            .any(|it| matches!(&it.1, Entry::Cause { why, .. } if why.contains("is not counted")));
        let (Tally { cycles, starts, forgotten, .. }, recorded) =
            (&self.tallies[at], self.rig.get(&format!("K-P{at}.Fed")));
        let (fed, slack) = (f64::from(*cycles) * CYCLE_S, (f64::from(*starts) + 1.5) * CYCLE_S);
        let excused = if is_told { f64::from(*forgotten) * CYCLE_S } else { 0.0 };
        assert!(
            (-slack..=slack + excused).contains(&(fed - recorded)),
            "{}P{at} fed for {fed:.1} s in {starts} parts, and says {recorded:.1}: {:?}",
            self.log,
            Vec::from_iter(record(&self.rig).into_iter().rev().take(40))
        );
        self.judged_doses += 1;
    }

    fn remove_the_phases(&mut self) {
        self.rig.revise(parse(&self.bare, String::new()));
        let is_silent = self.is_chained && !self.rig.remote_age.is_zero();
        self.rig.run(if is_silent { baton_control::GRACE_S } else { 0.0 });
        self.rig.run(CYCLE_S);
        for it in self.actuators.iter().filter(|it| !(self.is_loop_left && it.ends_with("FV"))) {
            assert_eq!(self.rig.output(it), 0.0, "{}{it}, with no phases", self.log);
        }
    }
}

#[test]
fn whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says() {
    let (seeds, mut doses) = (crate::rig::seeds(200), 0);
    for (seed, is_rich) in seeds.clone().chain(HARD_SEEDS).flat_map(|it| [(it, false), (it, true)])
    {
        let mut story = Story::new(seed, is_rich, false);
        (0..80).for_each(|_| story.act());
        story.remove_the_phases();
        doses += story.judged_doses as usize;
    }
    assert!(doses >= 10 * seeds.count(), "only {doses} doses were judged");
}

fn tell_of_a_chain(seed: u64) {
    let mut story = Story::new(seed, true, true);
    (0..80).for_each(|_| story.act());
    story.remove_the_phases();
}

#[test]
fn whatever_is_on_at_the_end_of_a_chain_has_a_living_owner() {
    crate::rig::seeds(120).for_each(tell_of_a_chain);
}

#[test]
fn a_far_valve_shuts_in_time_if_its_owner_goes_just_as_it_ceases_to_be_heard() {
    for seed in [5498, 6083] {
        baton_known::still_fails("a-far-valve-shuts-late", "FAR-FV is on while", || {
            tell_of_a_chain(seed);
        });
    }
}

#[test]
fn a_far_valve_shuts_though_its_phase_took_it_over_unheard() {
    for seed in [6878, 7229] {
        baton_known::still_fails("a-far-valve-misses-its-phase", "FAR-FV is on while", || {
            tell_of_a_chain(seed);
        });
    }
}
