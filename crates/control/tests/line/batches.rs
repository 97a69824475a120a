//! The states of a batch and its phases, its orders, and what its record can be relied on for.

use baton_control::batch::{Kind, Numbered, batches};
use baton_model::BatchState::{self, *};
use baton_model::{BatchUnit, Contents, HoldCause, Line, RecordRing, Stop};

use crate::rig::Rig;

const LINE: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }]
[[unit]]
name = "K"
gateways = ["g1"]
points = [{ name = "MISCHIEF", span = [0, 9] }]
actuators = [{ name = "FEED", safe = 0 }, { name = "FLUSH", safe = 0 }]
sensors = [{ name = "KG", span = [0, 1000], simulate = { start = 100, fill_rate = 0, noise_percent = 0, gains = { FEED = 0.1 } } }]
alarms = [{ name = "ODD", when = "MISCHIEF = 9", text = "Odd", on_delay_s = 0, off_delay_s = 0 }]
phases = [{ name = "CHARGE", file = "k.st" }, { name = "ASK", file = "k.st" }]
[[unit.recipes]]
name = "R"
parameters = [{ name = "Kg", span = [1, 500], initial = 50 }]
steps = [{ name = "FIRST", phase = "CHARGE", with = { Amount = "Kg" } },
         { name = "ASK", after = [] },
         { name = "SECOND", phase = "CHARGE", with = { Amount = 20 }, after = ["FIRST", "ASK"] }]
"#;

/// To hold, to restart, to stop and to abort each take a second, with the flush at a position of its own.
const PHASES: &str = "PROGRAM Charge
VAR_EXTERNAL KG, FLUSH, MISCHIEF : REAL; FEED : BOOL; END_VAR
VAR_INPUT Amount : REAL; END_VAR
VAR_OUTPUT Tare, Charged : REAL; END_VAR
VAR Was : PhaseState; Lasted : TON; END_VAR
    IF State = Starting THEN Tare := KG; FEED := TRUE; END_IF;
    Charged := (KG - Tare) * (MISCHIEF - 1.0) / (MISCHIEF - 1.0);
    Failed := MISCHIEF = 2.0;
    Lasted(IN := State = Was, PT := T#1s); Was := State;
    CASE State OF
        Running: Done := Charged >= Amount; FEED := NOT Done;
        Holding: FLUSH := 10.0; Done := Lasted.Q;
        Restarting: FLUSH := 20.0; Done := Lasted.Q;
        Stopping: FLUSH := 30.0; Done := Lasted.Q;
        Aborting: FLUSH := 40.0; Done := Lasted.Q;
    END_CASE;
END_PROGRAM
PROGRAM Ask
VAR_OUTPUT Said : REAL; END_VAR
VAR Lab : PROMPT := (Text := 'How much?', High := 10); END_VAR
    IF Lab.Answered THEN Said := Lab.Value; END_IF;
    IF State = Running THEN Done := Said > 5.0; Lab.Ask := NOT Done; END_IF;
END_PROGRAM";

fn files(edits: &[(&str, &str)]) -> [String; 2] {
    let texts = [LINE, PHASES].map(String::from);
    edits.iter().fold(texts, |texts, (from, to)| {
        assert!(texts.iter().any(|it| it.contains(from)), "there is no `{from}`");
        texts.map(|it| it.replace(from, to))
    })
}

fn line(edits: &[(&str, &str)]) -> Result<Line, String> {
    let [text, phases] = files(edits);
    Line::parse_with("k.toml", &text, [("k.st".into(), phases)].into()).map_err(|it| it.to_string())
}

/// Two seconds into its first charge.
fn charging() -> Rig {
    let mut rig = Rig::of(line(&[]).unwrap());
    rig.order("K-R.START", 1.0, 2.0);
    assert_eq!((rig.batch_state(), rig.output("K-FEED")), (Running, 100.0));
    rig
}

impl Rig {
    fn record(&self) -> Vec<Numbered> {
        batches(self.line.batch_units[0].record, |id| self.value(id)).next().unwrap_or_default()
    }

    fn last_line(&self, kind: Kind) -> Numbered {
        self.record().into_iter().rfind(|it| it.entry.kind == kind).unwrap()
    }

    fn batch_state(&self) -> BatchState {
        BatchState::of(self.get("K-BATCH.STATE"))
    }

    fn cause(&self) -> Option<HoldCause> {
        HoldCause::of(self.last_line(Kind::Cause).entry.value)
    }

    fn order(&mut self, point: &str, value: f64, then_s: f64) {
        self.set(point, value);
        self.run(then_s);
    }

    fn restart_batch(&mut self, then_s: f64) {
        self.order("K-BATCH.RESTART", self.last_line(Kind::State).line as f64, then_s);
    }

    fn answer(&mut self, value: f64, then_s: f64) {
        self.set("K-BATCH.ANSWER", value);
        self.order("K-BATCH.PROMPT", self.last_line(Kind::Asked).line as f64, then_s);
    }

    fn revise_kettle(&mut self, edits: &[(&str, &str)]) {
        let files = [Contents::LINE_FILE, "k.st"].map(String::from).into_iter().zip(files(edits));
        self.revise_files(files.collect());
        self.run(2.0);
    }

    fn valves(&self) -> (BatchState, f32, f32) {
        (self.batch_state(), self.output("K-FEED"), self.output("K-FLUSH"))
    }

    /// 50 kg and then 20, each of which may be over by one cycle's.
    #[track_caller]
    fn finish(&mut self) {
        self.answer(7.0, 15.0);
        assert_eq!(self.valves(), (Complete, 0.0, 0.0));
        assert!((170.0..=172.0).contains(&self.get("K-KG")), "{}", self.get("K-KG"));
    }
}

#[test]
fn a_step_waits_for_all_that_it_follows_and_a_question_for_an_answer_that_will_do() {
    let mut rig = charging();
    rig.run(10.0);
    let states = |rig: &Rig| {
        ["FIRST", "ASK", "SECOND"].map(|it| BatchState::of(rig.get(&format!("K-R-{it}.STATE"))))
    };
    assert_eq!(states(&rig), [Complete, Running, Idle]);
    let first = rig.last_line(Kind::Asked).line;
    rig.answer(11.0, 1.0);
    assert_eq!(rig.last_line(Kind::Asked).line, first, "11 is out of range");
    rig.answer(3.0, 1.0);
    rig.set("K-BATCH.ANSWER", 9.0);
    rig.order("K-BATCH.PROMPT", first as f64, 1.0);
    assert_eq!((states(&rig), rig.get("K-ASK.Said")), ([Complete, Running, Idle], 3.0));
    rig.finish();
}

#[test]
fn each_order_runs_the_phases_own_logic_for_it() {
    let mut rig = charging();
    rig.order("K-BATCH.HOLD", 1.0, 0.1);
    assert_eq!(rig.valves(), (Holding, 0.0, 10.0));
    rig.run(2.0);
    assert_eq!((rig.valves(), rig.get("K-BATCH-HELD.ACTIVE")), ((Held, 0.0, 0.0), 0.0));
    rig.restart_batch(0.5);
    assert_eq!(rig.valves(), (Restarting, 0.0, 20.0));
    rig.run(1.0);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));
    rig.order("K-BATCH.STOP", 1.0, 0.1);
    assert_eq!(rig.valves(), (Stopping, 0.0, 30.0));
    rig.order("K-BATCH.ABORT", 1.0, 0.1);
    assert_eq!(rig.valves(), (Aborting, 0.0, 40.0));
    rig.run(2.0);
    assert_eq!(rig.valves(), (Aborted, 0.0, 0.0));

    rig.order("K-R.START", 2.0, 2.0);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0), "the orders were for the first batch");
    rig.order("K-BATCH.STOP", 2.0, 2.0);
    assert_eq!(rig.valves(), (Stopped, 0.0, 0.0));
}

#[test]
fn a_late_order_starts_nothing_but_does_hold() {
    let mut rig = Rig::of(line(&[]).unwrap());
    rig.run(10.0);
    rig.write_issued(rig.id("K-R.START"), 1.0, 6.0);
    rig.run(1.0);
    assert_eq!(rig.batch_state(), Idle);
    rig.order("K-R.START", 1.0, 1.0);
    rig.write_issued(rig.id("K-BATCH.HOLD"), 1.0, 6.0);
    rig.run(2.0);
    let held = rig.last_line(Kind::State).line as f64;
    rig.write_issued(rig.id("K-BATCH.RESTART"), held, 6.0);
    rig.run(1.0);
    assert_eq!(rig.batch_state(), Held);
    rig.order("K-BATCH.RESTART", held - 1.0, 1.0);
    assert_eq!(rig.batch_state(), Held, "that was for an earlier hold");
    rig.set("K-BATCH.HOLD", 1.0);
    rig.restart_batch(1.0);
    assert_eq!(rig.batch_state(), Held, "a hold from the same instant wins");
}

#[test]
fn a_batch_keeps_the_parameters_that_it_was_started_with() {
    let mut rig =
        Rig::of(line(&[("with = { Amount = 20 }", "with = { Amount = \"Kg\" }")]).unwrap());
    rig.set("K-R.Kg", 35.0);
    rig.order("K-R.START", 1.0, 1.0);
    rig.order("K-R.Kg", 400.0, 1.0);
    rig.restart();
    rig.run(2.0);
    rig.restart_batch(2.0);
    rig.finish();
}

#[test]
fn nothing_moves_until_its_line_is_saved_and_to_hold_or_abort_waits_for_none() {
    let mut rig = Rig::of(line(&[]).unwrap());
    rig.loses_saves = true;
    rig.order("K-R.START", 1.0, 5.0);
    assert_eq!((rig.batch_state(), rig.get("K-KG")), (Running, 100.0));
    rig.loses_saves = false;
    rig.run(0.3);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));

    rig.loses_saves = true;
    rig.order("K-BATCH.HOLD", 1.0, 0.1);
    assert_eq!(rig.valves(), (Holding, 0.0, 10.0));
    rig.order("K-BATCH.ABORT", 1.0, 0.1);
    assert_eq!(rig.valves(), (Aborting, 0.0, 40.0));
    rig.run(2.0);
    rig.take_over();
    rig.loses_saves = false;
    rig.run(0.2);
    let states = rig.record().into_iter().filter(|it| it.entry.kind == Kind::State);
    assert_eq!(
        Vec::from_iter(states.map(|it| it.entry.state())),
        [Running, Holding, Aborting, Aborted]
    );
}

#[test]
fn a_phase_that_faults_fails_or_lacks_an_input_shuts_its_valve_at_once_and_holds_the_batch() {
    for (mischief, words) in [
        (1.0, "division by zero at k.st:7"),
        (2.0, "asked for a hold"),
        (0.0, "KG has no good value"),
    ] {
        let mut rig = charging();
        if mischief == 0.0 {
            rig.force("K-KG", f32::NAN);
        }
        rig.order("K-MISCHIEF", mischief, 0.2);
        assert_eq!(rig.output("K-FEED"), 0.0);
        rig.run(3.0);
        let why = rig.cause().unwrap().explain(rig.line.batch_units[0].phases.first()).to_string();
        assert!(why.contains(words) && rig.get("K-BATCH-HELD.ACTIVE") == 1.0, "{why}");
        rig.release("K-KG");
        rig.order("K-MISCHIEF", 0.0, 2.0);
        rig.restart_batch(2.0);
        rig.finish();
    }
}

#[test]
fn a_batch_can_be_aborted_while_a_sensor_stays_bad() {
    let mut rig = charging();
    rig.force("K-KG", f32::NAN);
    rig.run(5.0);
    assert_eq!(
        (rig.batch_state(), rig.cause()),
        (Holding, Some(HoldCause::Phase(Stop::BadInput(0))))
    );
    rig.order("K-BATCH.ABORT", 1.0, 2.5);
    assert_eq!(rig.valves(), (Aborted, 0.0, 0.0));
}

#[test]
fn a_stop_that_was_saved_and_never_recorded_holds_after_a_blackout() {
    let mut rig = charging();
    rig.set("K-BATCH.STOP", 1.0);
    rig.restart();
    rig.run(3.0);
    assert_eq!(rig.valves(), (Stopped, 0.0, 0.0));
}

#[test]
fn a_holder_that_may_lack_saved_lines_holds_the_batch_but_saves_and_restarts_nothing() {
    let mut rig = charging();
    let saved = rig.record();
    rig.may_lack_saves = true;
    rig.restart();
    rig.run(0.1);
    assert_eq!(rig.valves(), (Holding, 0.0, 10.0));
    rig.run(3.0);
    assert_eq!((rig.batch_state(), rig.record()), (Held, saved));
    rig.may_lack_saves = false;
    rig.run(0.1);
    assert_eq!(rig.cause(), Some(HoldCause::MemoryLost));
    rig.restart_batch(2.0);
    rig.finish();
}

#[test]
fn a_batch_is_recalled_again_if_an_earlier_holders_lines_turn_up() {
    let mut rig = charging();
    rig.answer(7.0, 0.5);
    rig.loses_saves = true;
    rig.run(5.0);
    let late = rig.lost_saves.clone();
    (rig.loses_saves, rig.may_lack_saves) = (false, true);
    rig.restart();
    rig.run(2.0);
    let states = |rig: &Rig| {
        ["FIRST", "SECOND"].map(|it| BatchState::of(rig.get(&format!("K-R-{it}.STATE"))))
    };
    assert_eq!(states(&rig), [Held, Idle]);
    rig.save_replies(late);
    rig.may_lack_saves = false;
    rig.run(2.0);
    assert_eq!((states(&rig), rig.cause()), ([Complete, Held], Some(HoldCause::MemoryLost)));
    rig.restart_batch(2.0);
    rig.finish();
}

#[test]
fn a_revision_holds_a_batch_only_if_it_changes_its_steps_or_what_they_report() {
    let harmless = [
        ("VAR Was", "VAR More : INT; Was"),
        ("initial = 50", "initial = 60"),
        ("How much?", "How many?"),
    ];
    let mut rig = charging();
    rig.revise_kettle(&harmless);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));
    rig.finish();
    for edit in
        [("Amount = 20", "Amount = 20.01"), ("Charged", "Given"), ("Said : REAL", "Said : LREAL")]
    {
        let mut rig = charging();
        rig.revise_kettle(&[edit]);
        assert_eq!((rig.valves(), rig.cause()), ((Held, 0.0, 0.0), Some(HoldCause::Revised)));
        rig.restart_batch(2.0);
        rig.finish();
    }
}

#[test]
fn a_restart_from_before_a_revision_does_not_let_its_changed_recipe_run() {
    let mut rig = charging();
    rig.order("K-BATCH.HOLD", 1.0, 2.0);
    let held_at = rig.last_line(Kind::State).line as f64;
    rig.revise_kettle(&[("Tare", "Zero")]);
    rig.order("K-BATCH.RESTART", held_at, 2.0);
    assert_eq!((rig.batch_state(), rig.cause()), (Held, Some(HoldCause::Revised)));
}

#[test]
fn a_step_that_loses_its_phase_leaves_no_valve_open_and_is_never_begun_again() {
    let other = [
        ("CHARGE", "OTHER"),
        ("PROGRAM Charge", "PROGRAM Other"),
        ("FEED := TRUE;", ""),
        ("FEED := NOT Done;", ""),
    ];
    let mut rig = charging();
    rig.revise_kettle(&other);
    rig.restart_batch(2.0);
    assert_eq!(rig.valves(), (Held, 0.0, 0.0));
    rig.order("K-BATCH.ABORT", 1.0, 2.0);
    assert_eq!(rig.batch_state(), Aborted);
}

#[test]
fn a_unit_that_ceases_to_make_batches_in_the_middle_of_a_dose_shuts_its_valve() {
    let mut rig = charging();
    rig.revise_kettle(&[(&LINE[LINE.find("phases = ").unwrap()..], "")]);
    assert_eq!(rig.output("K-FEED"), 0.0);
}

#[test]
fn a_batch_whose_start_is_no_longer_in_its_record_cannot_be_restarted_after_a_blackout() {
    let mut rig = charging();
    rig.run(5.0);
    while rig.record()[0].entry.kind == Kind::Begun {
        rig.order("K-BATCH.HOLD", 1.0, 0.3);
        rig.restart_batch(0.3);
    }
    rig.restart();
    rig.run(2.0);
    let weight = rig.get("K-KG");
    rig.restart_batch(5.0);
    assert_eq!((rig.batch_state(), rig.get("K-KG")), (Held, weight));
    rig.order("K-BATCH.ABORT", 1.0, 2.0);
    rig.order("K-R.START", 2.0, 2.0);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));
}

#[test]
fn an_alarm_that_chatters_cannot_push_a_batchs_start_out_of_its_record() {
    let mut rig = charging();
    for flip in 0..RecordRing::LENGTH + 100 {
        rig.order("K-MISCHIEF", f64::from(flip % 2 * 9), 0.1);
    }
    assert_eq!(rig.last_line(Kind::Full).line, rig.last_line(Kind::Alarm).line + 1);
    rig.restart();
    rig.run(2.0);
    rig.restart_batch(2.0);
    rig.finish();
    assert_eq!(rig.record()[0].entry.kind, Kind::Begun);
}

#[test]
fn the_largest_recipe_loses_no_line_to_being_held_stopped_and_aborted_while_nothing_is_saved() {
    let count = BatchUnit::MOST_ACTIVE + 1;
    let each =
        |text: &str| (0..count).map(|it| text.replace('#', &it.to_string())).collect::<String>();
    let outputs =
        (0..BatchUnit::MOST_VARIABLES).map(|it| format!("V{it} : REAL;")).collect::<String>();
    let program = format!(
        "PROGRAM P# VAR_OUTPUT {outputs} END_VAR Done := Done AND State <> Stopping; END_PROGRAM\n"
    );
    let edits = [
        ("phases = [", &*format!("phases = [{}", each("{ name = 'P#', file = 'k.st' },"))),
        ("PROGRAM Ask", &(each(&program) + "PROGRAM Ask")),
        (
            "[[unit.recipes]]",
            &format!(
                "[[unit.recipes]]\nname = 'WIDE'\nsteps = [{}]\n[[unit.recipes]]",
                each("{ name = 'P#', after = [] },")
            ),
        ),
    ];
    let mut rig = Rig::of(line(&edits).unwrap());
    rig.order("K-WIDE.START", 1.0, 5.0);
    rig.loses_saves = true;
    ["HOLD", "STOP", "ABORT"].iter().for_each(|it| rig.order(&format!("K-BATCH.{it}"), 1.0, 1.0));
    rig.loses_saves = false;
    rig.run(1.0);
    let count = |kind| rig.record().iter().filter(|it| it.entry.kind == kind).count();
    let (steps, variables) = (BatchUnit::MOST_ACTIVE, BatchUnit::MOST_VARIABLES);
    assert_eq!(
        [Kind::Begun, Kind::Step, Kind::Output].map(count),
        [1, 7 * steps, 3 * steps * variables]
    );
}

#[test]
fn no_state_makes_a_batch_panic() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let mut rig = charging();
        let share = random.u8(1..);
        let scramble = |word| {
            if random.u8(..) < share {
                [u64::MAX, random.u64(..) >> random.u32(..64)][random.usize(..2)]
            } else {
                word
            }
        };
        *rig.state(0) = rig.state(0).scrambled(scramble);
        rig.loses_saves = true;
        rig.order("K-BATCH.ABORT", 1.0, 0.5);
    }
}

#[test]
fn a_recipe_that_cannot_work_is_refused() {
    for (from, to, words) in [
        (
            r#"after = ["FIRST", "ASK"]"#,
            r#"after = ["ASK"]"#,
            "SECOND and FIRST can run at once, and both use phase K-CHARGE",
        ),
        (
            "PROGRAM Ask\n",
            "PROGRAM Ask VAR_EXTERNAL FEED : BOOL; END_VAR FEED := TRUE; END_PROGRAM PROGRAM X\n",
            "both use K-FEED",
        ),
        ("after = []", r#"after = ["SECOND"]"#, "no step above this one is called `SECOND`"),
        (r#"Amount = "Kg""#, r#"Amount = "Lb""#, "this recipe has no parameter `Lb`"),
        ("Amount = 20", "Tare = 20", "has no input `Tare`"),
        (r#"{ name = "ASK", after"#, r#"{ name = "TELL", after"#, "has no phase `TELL`"),
        ("phases = [", "motors = [{ actuator = 'FEED' }]\nphases = [", "both drive K-FEED"),
    ] {
        let refusal = line(&[(from, to)]).err().unwrap_or_default();
        assert!(refusal.contains(words), "{to}: {refusal}");
    }
}
