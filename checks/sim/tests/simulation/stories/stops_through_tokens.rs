//! Generated outages, with tokens, stops that cannot be saved, dead survivors and survivors that come back late.
//!
//! The judge here knows only what clients sent, what they were told, and what the actuators did. So it holds however
//! the product orders a write that has gone round the log.

use baton_points::Error;
use baton_sim::{Answer, CallId, MOTOR, STATION};
use fastrand::Rng;

use super::*;

const SEEDS: u64 = 24;
const OUTAGES: usize = 4;
const TICK_MS: u64 = 20;
/// A stop that has been accepted reaches its actuator within this.
const STOP_TAKES: Duration = ms(500);
/// An order that control has taken in time shows within this.
const START_TAKES: Duration = ms(200);

type Value = (&'static str, f64);

/// Stands for the number of the write's call, by which the simulator's own judge knows a setting.
const OWN_NUMBER: f64 = -1.0;
/// And these for the number of the newest batch that any copy has shown, and the one after that.
const THIS_BATCH: f64 = -2.0;
const NEXT_BATCH: f64 = -3.0;

const START: Value = ("T1-M.CMD", 1.0);
const STOP: Value = ("T1-M.CMD", 0.0);
const RESET: Value = ("T1-M.TRIP", 0.0);
const LOCK_OUT: Value = ("T1-M.TRIP", 1.0);
const CLEAR: Value = ("T1-RCP0001", OWN_NUMBER);
const INTERLOCK: Value = ("T1-RCP0001", 100_000.0);
const OPEN: Value = ("T1-HS", OWN_NUMBER);
/// The station is safe at the top of its span.
const SHUT: Value = ("T1-HS", 100_000.0);
const BEGIN: Value = ("K-R.START", NEXT_BATCH);
const ABORT: Value = ("K-BATCH.ABORT", THIS_BATCH);

/// A batch feeds until it is aborted, and its abort gives one dose of quench.
const KETTLE: &str = "[[unit]]
    name = 'K'
    gateways = ['g1']
    actuators = [{ name = 'FEED', safe = 0 }, { name = 'QUENCH', safe = 0 }]
    phases = [{ name = 'CHARGE', file = 'tank.st' }, { name = 'KILL', file = 'tank.st', on = ['abort'] }]
    recipes = [{ name = 'R', steps = [{ name = 'CHARGE' }] }]
    [[copy]]";
const PHASES: &str = "
    PROGRAM Charge
    VAR_EXTERNAL FEED : BOOL; END_VAR
    VAR Wait : TON; END_VAR
        IF State <> Running THEN Done := TRUE; RETURN; END_IF;
        Wait(IN := TRUE, PT := T#1h);
        Done := Wait.Q;
        FEED := NOT Done;
    END_PROGRAM
    PROGRAM Kill
    VAR_EXTERNAL QUENCH : BOOL; END_VAR
    VAR Wait : TON; END_VAR
        IF State <> Running THEN Done := TRUE; RETURN; END_IF;
        Wait(IN := TRUE, PT := T#2s);
        Done := Wait.Q;
        QUENCH := NOT Done;
    END_PROGRAM";

/// An actuator that needs an order of its own each time that it goes on.
struct Start {
    actuator: &'static str,
    order: Value,
    /// An abort counts however late it is. A batch must begin in time, but its step waits for its record to be saved.
    lapses: bool,
}

const STARTS: [Start; 3] = [
    Start { actuator: "T1-M", order: START, lapses: true },
    Start { actuator: "K-FEED", order: BEGIN, lapses: false },
    Start { actuator: "K-QUENCH", order: ABORT, lapses: false },
];

/// A write that stops something.
struct Kind {
    stop: Value,
    /// All of these must be written afterwards, before its actuator may move again.
    lifted_by: &'static [Value],
    actuator: usize,
    stopped_at: f32,
}

static KINDS: [Kind; 4] = [
    Kind { stop: STOP, lifted_by: &[START], actuator: MOTOR, stopped_at: 0.0 },
    Kind { stop: LOCK_OUT, lifted_by: &[RESET, START], actuator: MOTOR, stopped_at: 0.0 },
    Kind { stop: INTERLOCK, lifted_by: &[CLEAR, START], actuator: MOTOR, stopped_at: 0.0 },
    Kind { stop: SHUT, lifted_by: &[OPEN], actuator: STATION, stopped_at: 100.0 },
];

/// Starts come with all that they need half of the time, or the motor would seldom run.
const WRITES: [&[Value]; 15] = [
    &[BEGIN],
    &[BEGIN],
    &[ABORT],
    &[ABORT],
    &[STOP],
    &[LOCK_OUT],
    &[INTERLOCK],
    &[SHUT],
    &[START],
    &[RESET],
    &[CLEAR],
    &[OPEN],
    &[CLEAR, RESET, START],
    &[CLEAR, RESET, START],
    &[CLEAR, RESET, START, OPEN],
];

struct Call {
    id: CallId,
    values: &'static [Value],
    begun: Time,
    /// When it was answered, or its copy died.
    ended: Option<Time>,
    at: NodeId,
    /// Whether its copy could reach control. A hidden majority saves stops that nothing carries out.
    reaches_control: bool,
    /// Whether its client was told that control has it, or will have.
    is_accepted: bool,
    /// The newest batch that its client knew of.
    batch: f64,
    has_started_something: bool,
}

/// How often each thing came about that these stories are for.
#[derive(Clone, Copy, Debug, Default)]
struct Reached {
    unsaved_stops: u32,
    survivors_writes: u32,
    late_returns: u32,
    /// For each of [`STARTS`].
    starts: [u32; STARTS.len()],
}

struct Run {
    story: Story,
    rng: Rng,
    calls: Vec<Call>,
    /// The copies that are cut off from control.
    hidden: Vec<NodeId>,
    /// A survivor that died with its writes on its disk.
    dead: Option<NodeId>,
    was_on: [bool; STARTS.len()],
    batch: f64,
    reached: Reached,
    /// What has been done, to print with a failure.
    told: Vec<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let amendments = &[
            (r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['RCP0001 > 50000']"),
            (r#"safe = "hold", follows"#, "safe = 100, follows"),
            ("[[copy]]", KETTLE),
        ];
        let setup = Setup { has_logic: true, program: PHASES, amendments, ..Setup::default() };
        Self {
            story: Story::steady(setup, seed),
            rng: Rng::with_seed(seed),
            calls: Vec::new(),
            hidden: Vec::new(),
            dead: None,
            was_on: [false; STARTS.len()],
            batch: 0.0,
            reached: Reached::default(),
            told: vec![format!("seed {seed}")],
        }
    }

    fn tell(&mut self, what: String) {
        self.told.push(format!("{:?}: {what}", self.story.world.now() - Time(0)));
    }

    fn living(&self) -> Vec<NodeId> {
        [A, B, C].into_iter().filter(|&node| Some(node) != self.dead).collect()
    }

    fn any_living(&mut self) -> NodeId {
        let living = self.living();
        living[self.rng.usize(..living.len())]
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis / TICK_MS {
            self.story.wait(TICK_MS);
            self.take_answers();
            if let Err(broken) = self.judge_stops().and_then(|()| self.judge_starts()) {
                self.tell(broken);
                panic!("{}", self.told.join("\n"));
            }
        }
    }

    fn take_answers(&mut self) {
        for nth in 0..self.calls.len() {
            let call = &mut self.calls[nth];
            let (None, Some(answer)) = (call.ended, self.story.world.answer(call.id)) else {
                continue;
            };
            call.ended = Some(self.story.world.now());
            match answer {
                Answer::Written(written) => {
                    call.is_accepted = call.reaches_control;
                    self.reached.survivors_writes += u32::from(!written.saved);
                }
                Answer::Failed(Error::HaltedUnsaved) => {
                    call.is_accepted = true;
                    self.reached.unsaved_stops += 1;
                }
                Answer::Failed(_) | Answer::Acted(_) => {}
            }
            self.tell(format!("write {nth} gets {answer:?}"));
        }
    }

    /// Whether a client has asked for this value in a write that was not over when `stop` began.
    fn is_written_after(&self, value: Value, stop: &Call) -> bool {
        let may_follow = |call: &Call| call.ended.is_none_or(|ended| ended > stop.begun);
        self.calls.iter().any(|call| call.values.contains(&value) && may_follow(call))
    }

    /// No stop is lifted without a client's later write.
    fn judge_stops(&mut self) -> Result<(), String> {
        let (now, outputs) = (self.story.world.now(), self.story.outputs(G1).to_vec());
        let feeds = self.is_on("K-FEED");
        for (nth, call) in self.calls.iter().enumerate() {
            if !call.is_accepted || call.ended.is_none_or(|ended| now - ended < STOP_TAKES) {
                continue;
            }
            let begins_another = |it: &Call| it.values.contains(&BEGIN) && it.batch >= call.batch;
            if feeds && call.values.contains(&ABORT) && !self.calls.iter().any(begins_another) {
                return Err(format!("the batch that write {nth} has aborted is still fed"));
            }
            for kind in KINDS.iter().filter(|kind| call.values.contains(&kind.stop)) {
                let is_lifted = kind.lifted_by.iter().all(|&it| self.is_written_after(it, call));
                if !is_lifted && outputs[kind.actuator] != kind.stopped_at {
                    return Err(format!("the stop of write {nth} is lifted by no later write"));
                }
            }
        }
        Ok(())
    }

    fn is_on(&mut self, actuator: &str) -> bool {
        let behind_g1 = self.story.world.line().actuators_of(gateway(G1));
        let position =
            behind_g1.iter().position(|it| it.name == actuator).expect("it is behind g1");
        self.story.outputs(G1)[position] > 0.0
    }

    /// Each start of the motor, and each dose, has a fresh order of its own.
    fn judge_starts(&mut self) -> Result<(), String> {
        let (now, last_batch) = (self.story.world.now(), self.batch);
        let deadline = self.story.world.line().timing.action_deadline + START_TAKES;
        self.look_for_a_new_batch();
        let begins_it = |call: &Call| {
            call.values.contains(&BEGIN) && call.batch == last_batch && now - call.begun < deadline
        };
        if self.batch > last_batch && !self.calls.iter().any(begins_it) {
            return Err("a batch begins with no fresh order".into());
        }
        for (nth, start) in STARTS.iter().enumerate() {
            let is_on = self.is_on(start.actuator);
            if std::mem::replace(&mut self.was_on[nth], is_on) || !is_on {
                continue;
            }
            let is_fresh = |call: &Call| {
                !call.has_started_something && (!start.lapses || now - call.begun < deadline)
            };
            // An order for an earlier batch must not pay for this one's second dose.
            let is_ours = |call: &Call| match start.order {
                BEGIN => call.batch + 1.0 >= self.batch,
                ABORT => call.batch >= self.batch,
                _ => true,
            };
            let mut orders =
                self.calls.iter_mut().filter(|call| call.values.contains(&start.order));
            let Some(order) = orders.find(|call| is_fresh(call) && is_ours(call)) else {
                return Err(format!("{} starts with no fresh order", start.actuator));
            };
            order.has_started_something = true;
            self.reached.starts[nth] += 1;
        }
        Ok(())
    }

    fn look_for_a_new_batch(&mut self) {
        let point = self.story.world.point("K-BATCH.NUMBER");
        for node in self.living() {
            for reading in self.story.world.look(copy(node), &[point]).unwrap_or_default() {
                let number = reading.latest();
                self.batch = self.batch.max(number.unwrap_or_default());
            }
        }
    }

    fn write(&mut self, at: NodeId, values: &'static [Value]) {
        self.tell(format!("write {} of {values:?} at {at:?}", self.calls.len()));
        let number = self.calls.len() as f64 + 1.0;
        let mut batch = Vec::new();
        for &(name, value) in values {
            let value = match value {
                OWN_NUMBER => number,
                THIS_BATCH => self.batch,
                NEXT_BATCH => self.batch + 1.0,
                _ => value,
            };
            batch.push((self.story.world.point(name), value));
        }
        let id = self.story.world.write_audited(copy(at), &batch);
        assert_eq!(id.value(), number);
        self.calls.push(Call {
            id,
            values,
            begun: self.story.world.now(),
            ended: None,
            at,
            reaches_control: !self.hidden.contains(&at),
            is_accepted: false,
            batch: self.batch,
            has_started_something: false,
        });
    }

    /// A few writes, of which some overlap, and then time for the last to be answered and carried out.
    fn write_a_few(&mut self) {
        for _ in 0..self.rng.usize(1..=4) {
            let (at, values) = (self.any_living(), WRITES[self.rng.usize(..WRITES.len())]);
            self.write(at, values);
            let pause = [20, 200, 600, 2_200][self.rng.usize(..4)];
            self.wait(pause);
        }
        self.wait(2_600);
    }

    /// A hidden copy takes a write that lifts some stop, and then the holder takes that stop. Chance seldom does so.
    fn stop_after_a_missed_lift(&mut self, holder: NodeId) {
        let kind = &KINDS[self.rng.usize(..KINDS.len())];
        let Some(&hidden) = self.hidden.iter().find(|&&node| Some(node) != self.dead) else {
            return;
        };
        self.write(hidden, kind.lifted_by);
        self.wait(300);
        self.write(holder, std::slice::from_ref(&kind.stop));
        self.wait(2_200);
    }

    /// The holder cannot save, and its log falls behind. It may hand the line over at any time.
    fn cut_the_holder_from_the_log(&mut self) {
        let Some(holder) = self.story.holder_at(G1) else { return };
        self.tell(format!("{holder:?} is cut off from the log"));
        let mut others = self.living();
        others.retain(|&node| node != holder);
        self.story.plane = Some(Plane::Points);
        let cut = self.story.part(&[holder], &others);
        self.hidden = others;
        if self.rng.bool() {
            self.stop_after_a_missed_lift(holder);
        } else {
            self.write_a_few();
        }
        self.story.heal(cut);
    }

    fn fill_every_disk(&mut self) {
        self.tell("every disk is full".into());
        let full = self.story.inject_at(&[A, B, C], Fault::DiskFull);
        self.write_a_few();
        self.story.heal(full);
    }

    /// One copy drives beside the others, which may be a majority and go on saving.
    fn give_a_token(&mut self) {
        let survivor = self.any_living();
        self.tell(format!("{survivor:?} is alone with the gateways"));
        self.hidden = [A, B, C].into_iter().filter(|&node| node != survivor).collect();
        self.story.plane = None;
        let cut = self.story.part(&[survivor, G1, G2], &self.hidden);
        self.wait(4_000);
        self.story.grant(survivor);
        self.wait(1_000);
        assert_eq!(self.story.holder_at(G1), Some(survivor), "{}", self.told.join("\n"));
        self.write_a_few();
        if self.rng.bool() {
            self.stop_after_a_missed_lift(survivor);
        } else {
            self.write_a_few();
        }
        if self.dead.is_none() && self.rng.bool() {
            self.tell(format!("{survivor:?} dies"));
            self.story.kill(&[survivor]);
            self.dead = Some(survivor);
            for call in self.calls.iter_mut().filter(|call| call.at == survivor) {
                call.ended.get_or_insert(self.story.world.now());
            }
        }
        self.story.heal(cut);
    }

    fn bring_back_the_dead(&mut self) {
        if let Some(survivor) = self.dead.take() {
            self.tell(format!("{survivor:?} comes back with its writes"));
            self.story.start(&[survivor]);
            self.reached.late_returns += 1;
            self.wait(4_000);
        }
    }

    /// Nothing that has gone round the log stays hidden, and nothing is shown in its place that control has given up.
    fn require_that_what_is_in_use_is_shown(&mut self) {
        for (name, _) in [STOP, LOCK_OUT, INTERLOCK, SHUT] {
            let point = self.story.world.point(name);
            let in_use = self.story.world.in_use(gateway(G1), point);
            for at in [A, B, C] {
                let shown = self.story.read(at, point).unwrap().latest();
                assert_eq!(shown, in_use, "{name} at {at:?}\n{}", self.told.join("\n"));
            }
        }
    }

    fn through_outages(mut self) -> Reached {
        self.write_a_few();
        for _ in 0..OUTAGES {
            match self.rng.u8(..4) {
                0 => self.cut_the_holder_from_the_log(),
                1 => self.fill_every_disk(),
                _ => self.give_a_token(),
            }
            self.tell("the outage ends".into());
            // Until a majority drives again, a stop that it saves reaches nothing.
            self.hidden = vec![A, B, C];
            if self.rng.bool() {
                self.write_a_few();
            }
            self.wait(8_000);
            self.hidden.clear();
            self.write_a_few();
            if self.rng.bool() {
                self.bring_back_the_dead();
            }
        }
        self.bring_back_the_dead();
        self.wait(10_000);
        self.require_that_what_is_in_use_is_shown();
        self.story.end();
        self.reached
    }
}

/// `STOP_SEEDS=2000` runs more of them.
#[test]
fn no_stop_is_lifted_but_by_a_later_write_and_nothing_starts_without_a_fresh_order() {
    let seeds = std::env::var("STOP_SEEDS").map_or(SEEDS, |it| it.parse().expect("a whole number"));
    let mut all = Reached::default();
    for reached in over_seeds(seeds, |seed| Run::new(seed).through_outages()) {
        all.unsaved_stops += reached.unsaved_stops;
        all.survivors_writes += reached.survivors_writes;
        all.late_returns += reached.late_returns;
        for (all, starts) in all.starts.iter_mut().zip(reached.starts) {
            *all += starts;
        }
    }
    println!("{all:?}");
    let counts = [all.unsaved_stops, all.survivors_writes, all.late_returns];
    assert!(
        counts.iter().chain(&all.starts).all(|&count| count >= 5),
        "too little has happened: {all:?}"
    );
}
