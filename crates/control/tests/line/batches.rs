//! The states of a batch and its phases, its orders, and what its record can be relied on for.

use baton_control::batch::Entry;
use baton_model::BatchState::{self, *};
use baton_model::{BatchUnit, HoldCause, Line};

use crate::rig::Rig;

const LINE: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }]
[[unit]]
name = "K"
gateways = ["g1"]
points = [{ name = "MISCHIEF", span = [0, 9] }]
actuators = [{ name = "FEED", safe = 0 }, { name = "FLUSH", safe = 0 }, { name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP" }]
sensors = [{ name = "KG", span = [0, 1000], simulate = { start = 100, fill_rate = 0, noise_percent = 0, gains = { FEED = 0.1 } } }]
alarms = [{ name = "ODD", when = "MISCHIEF = 9", text = "Odd", on_delay_s = 0, off_delay_s = 0 }]
phases = [{ name = "CHARGE", file = "k.st" }, { name = "ASK", file = "k.st" },
          { name = "PAUSE", file = "k.st", on = ["hold"] }, { name = "END", file = "k.st", on = ["stop"] },
          { name = "DUMP", file = "k.st", on = ["abort"] }]
[[unit.recipes]]
name = "R"
parameters = [{ name = "Kg", span = [1, 500], initial = 50 }]
steps = [{ name = "FIRST", phase = "CHARGE", with = { Amount = "Kg" } },
         { name = "ASK", after = [] },
         { name = "SECOND", phase = "CHARGE", with = { Amount = 20 }, after = ["FIRST", "ASK"] }]
"#;

/// To hold, to stop and to abort each take a second, with the flush at a position of its own.
const PHASES: &str = "PROGRAM Charge
VAR_EXTERNAL KG, MISCHIEF : REAL; FEED : BOOL; END_VAR
VAR_INPUT Amount : REAL; END_VAR
VAR_OUTPUT Tare, Charged : REAL; END_VAR
VAR Was : PhaseState; END_VAR
    IF State = Starting THEN Tare := KG; FEED := TRUE; END_IF;
    Charged := (KG - Tare) * (MISCHIEF - 1.0) / (MISCHIEF - 1.0);
    Failed := MISCHIEF = 2.0;
    Was := State;
    IF State = Running THEN Done := Charged >= Amount; FEED := NOT Done; END_IF;
END_PROGRAM
FUNCTION_BLOCK Second
VAR_INPUT Odd : REAL; END_VAR
VAR Lasted : TON; Quotient : REAL; END_VAR
    Quotient := 1.0 / (Odd - 3.0);
    IF State = Running THEN Lasted(TRUE, T#1s); Done := Lasted.Q; END_IF;
END_FUNCTION_BLOCK
PROGRAM Pause VAR_EXTERNAL FLUSH, MISCHIEF : REAL; END_VAR VAR Wait : Second; END_VAR Wait(MISCHIEF); FLUSH := 10.0; END_PROGRAM
PROGRAM End VAR_EXTERNAL FLUSH, MISCHIEF : REAL; END_VAR VAR Wait : Second; END_VAR Wait(MISCHIEF); FLUSH := 30.0; END_PROGRAM
PROGRAM Dump VAR_EXTERNAL FLUSH, MISCHIEF : REAL; END_VAR VAR Wait : Second; END_VAR Wait(MISCHIEF); FLUSH := 40.0; END_PROGRAM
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
    Line::parse_with("k.toml", &text, &[("k.st".into(), phases)].into())
        .map_err(|it| it.to_string())
}

/// Two seconds into its first charge.
fn charging() -> Rig {
    let mut rig = Rig::of(line(&[]).unwrap());
    rig.order("K-R.START", 1.0, 2.0);
    assert_eq!((rig.batch_state(), rig.output("K-FEED")), (Running, 100.0));
    rig
}

impl Rig {
    fn record(&self) -> Vec<(u64, Entry)> {
        self.books["batch/K"].iter().map(|it| (it.number, Entry::of(it).unwrap())).collect()
    }

    fn last_line(&self, kind: &str) -> (u64, Entry) {
        self.record().into_iter().rfind(|it| <&str>::from(&it.1) == kind).unwrap()
    }

    fn batch_state(&self) -> BatchState {
        BatchState::of(self.get("K-BATCH.STATE"))
    }

    /// In words too, and whether the batch is stranded.
    fn cause(&self) -> (HoldCause, String, bool) {
        let Entry::Cause { cause, why, is_stranded, .. } = self.last_line("cause").1 else {
            panic!()
        };
        (cause, why, is_stranded)
    }

    fn order(&mut self, point: &str, value: f64, then_s: f64) {
        self.set(point, value);
        self.run(then_s);
    }

    fn restart_batch(&mut self, then_s: f64) {
        self.order("K-BATCH.RESTART", self.last_line("state").0 as f64, then_s);
    }

    fn answer(&mut self, value: f64, then_s: f64) {
        self.set("K-BATCH.ANSWER", value);
        self.order("K-BATCH.PROMPT", self.last_line("asked").0 as f64, then_s);
    }

    fn revise_kettle(&mut self, edits: &[(&str, &str)]) {
        let start = format!("start = {}", self.get("K-KG"));
        self.revise(line(&[edits, &[("start = 100", &start)]].concat()).unwrap());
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
fn a_question_that_flickers_for_an_hour_leaves_room_in_the_book_and_is_asked_once_it_is_steady() {
    let flicker = "Odd := NOT Odd; Lab.Ask := Odd OR MISCHIEF = 5.0;";
    let variables = "VAR_EXTERNAL MISCHIEF : REAL; END_VAR VAR Odd : BOOL; Lab :";
    let mut rig =
        Rig::of(line(&[("Lab.Ask := NOT Done;", flicker), ("VAR Lab :", variables)]).unwrap());
    rig.order("K-R.START", 1.0, 3_600.0);
    let bytes: usize = rig.books["batch/K"].iter().map(|it| it.body.len()).sum();
    assert!(bytes < 80 << 10, "{bytes} bytes");
    rig.order("K-MISCHIEF", 5.0, 20.0);
    rig.answer(7.0, 1.0);
    assert!(matches!(rig.last_line("answered").1, Entry::Answered { value: 7.0, .. }));
}

#[test]
fn a_step_waits_for_all_that_it_follows_and_a_question_for_an_answer_that_will_do() {
    let mut rig = charging();
    rig.run(10.0);
    let states = |rig: &Rig| {
        ["FIRST", "ASK", "SECOND"].map(|it| BatchState::of(rig.get(&format!("K-R-{it}.STATE"))))
    };
    assert_eq!(states(&rig), [Complete, Running, Idle]);
    let first = rig.last_line("asked").0;
    rig.answer(11.0, 1.0);
    assert_eq!(rig.last_line("asked").0, first, "11 is out of range");
    rig.answer(3.0, 1.0);
    rig.set("K-BATCH.ANSWER", 9.0);
    rig.order("K-BATCH.PROMPT", first as f64, 1.0);
    assert_eq!((states(&rig), rig.get("K-ASK.Said")), ([Complete, Running, Idle], 3.0));
    rig.finish();
}

#[test]
fn each_order_calls_the_phase_that_is_on_it() {
    let mut rig = charging();
    rig.order("K-BATCH.HOLD", 1.0, 0.2);
    assert_eq!(rig.valves(), (Holding, 0.0, 10.0));
    rig.run(2.0);
    assert_eq!((rig.valves(), rig.get("K-BATCH-HELD.ACTIVE")), ((Held, 0.0, 0.0), 0.0));
    rig.restart_batch(0.5);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));
    rig.order("K-BATCH.STOP", 1.0, 0.2);
    assert_eq!(rig.valves(), (Stopping, 0.0, 30.0));
    rig.order("K-BATCH.ABORT", 1.0, 0.2);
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
    let held = rig.last_line("state").0 as f64;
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
    rig.order("K-BATCH.HOLD", 1.0, 0.2);
    assert_eq!(rig.valves(), (Holding, 0.0, 10.0));
    rig.order("K-BATCH.ABORT", 1.0, 0.2);
    assert_eq!(rig.valves(), (Aborting, 0.0, 40.0));
    rig.run(2.0);
    rig.take_over();
    rig.loses_saves = false;
    rig.run(0.2);
    let state = |(_, it)| if let Entry::State { state, .. } = it { Some(state) } else { None };
    assert_eq!(
        Vec::from_iter(rig.record().into_iter().filter_map(state)),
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
        let why = rig.cause().1;
        assert!(why.contains(words) && rig.get("K-BATCH-HELD.ACTIVE") == 1.0, "{why}");
        rig.release("K-KG");
        rig.order("K-MISCHIEF", 0.0, 2.0);
        rig.restart_batch(2.0);
        rig.finish();
    }
}

#[test]
fn a_fault_in_a_called_phase_raises_the_alarm_and_a_second_abort_ends_without_it() {
    for (order, state, alarm) in [("K-BATCH.HOLD", Held, 1.0), ("K-BATCH.ABORT", Aborted, 0.0)] {
        let mut rig = charging();
        rig.order(order, 1.0, 0.2);
        rig.order("K-MISCHIEF", 3.0, 1.0);
        assert_eq!((rig.valves(), rig.get("K-BATCH-HELD.ACTIVE")), ((Held, 0.0, 0.0), 1.0));
        rig.order(order, 1.0, 1.0);
        assert_eq!((rig.valves(), rig.cause().0), ((state, 0.0, 0.0), HoldCause::Fault));
        assert_eq!(rig.get("K-BATCH-HELD.ACTIVE"), alarm);
    }
}

#[test]
fn a_batch_can_be_aborted_while_a_sensor_stays_bad() {
    let mut rig = charging();
    rig.force("K-KG", f32::NAN);
    rig.run(5.0);
    assert_eq!((rig.batch_state(), rig.cause().0), (Held, HoldCause::BadInput));
    rig.order("K-BATCH.ABORT", 1.0, 2.5);
    assert_eq!(rig.valves(), (Aborted, 0.0, 0.0));
}

#[test]
fn a_stop_that_was_saved_and_never_recorded_holds_after_a_blackout() {
    let mut rig = charging();
    rig.set("K-BATCH.STOP", 1.0);
    rig.restart();
    rig.run(3.0);
    assert_eq!((rig.valves(), rig.cause().0), ((Held, 0.0, 0.0), HoldCause::MemoryLost));
    rig.restart_batch(0.5);
    assert_eq!(rig.valves(), (Stopping, 0.0, 30.0), "a resume goes on with the stop");
    rig.run(3.0);
    assert_eq!(rig.valves(), (Stopped, 0.0, 0.0));
}

#[test]
fn a_blackout_or_a_cut_dose_holds_the_batch_and_a_restart_adds_only_the_rest() {
    let mut rig = charging();
    rig.restart();
    rig.run(0.1);
    assert_eq!((rig.valves(), rig.cause().0), ((Held, 0.0, 0.0), HoldCause::MemoryLost));
    rig.run(2.0);
    rig.restart_batch(0.5);
    rig.coast(10.0);
    rig.run(2.0);
    assert_eq!((rig.valves(), rig.cause().0), ((Held, 0.0, 0.0), HoldCause::SafeState));
    rig.restart_batch(2.0);
    rig.finish();
}

#[test]
fn a_batch_is_recalled_again_if_an_earlier_holders_lines_turn_up() {
    let mut rig = charging();
    rig.answer(7.0, 0.5);
    rig.loses_saves = true;
    rig.run(5.0);
    let late = rig.sections[0].unsaved_lines(&rig.last[0].state, None);
    rig.restart();
    rig.run(2.0);
    let states = |rig: &Rig| {
        ["FIRST", "SECOND"].map(|it| BatchState::of(rig.get(&format!("K-R-{it}.STATE"))))
    };
    assert_eq!(states(&rig), [Held, Idle]);
    for it in late {
        it.add_to(&mut rig.books);
    }
    rig.loses_saves = false;
    rig.run(2.0);
    assert_eq!((states(&rig), rig.cause().0), ([Complete, Idle], HoldCause::MemoryLost));
    rig.restart_batch(2.0);
    rig.finish();
}

#[test]
fn a_batch_finishes_on_the_recipe_that_it_began_with_whatever_else_happens() {
    let edits: [&[(&str, &str)]; 9] = [
        &[
            ("VAR Was", "VAR More : INT; Was"),
            ("initial = 50", "initial = 60"),
            ("How much?", "How many?"),
        ],
        &[("Amount = 20", "Amount = 200")],
        &[
            ("Amount = 20", "Amount = 'Kg'"),
            ("span = [1, 500], initial = 50", "span = [1, 9], initial = 5"),
        ],
        &[("FIRST", "ONE")],
        &[("SECOND", "TWO")],
        &[("\"R\"", "\"Q\"")],
        &[("\"Kg\"", "\"Lb\"")],
        &[("steps = [", "steps = [{ name = 'MORE', phase = 'CHARGE', with = { Amount = 9 } },")],
        &[("after = [\"FIRST\", \"ASK\"]", "after = ['FIRST']")],
    ];
    for edit in edits {
        for (seconds, fault) in [(0.0, 0), (5.0, 0), (0.0, 1), (0.0, 2), (5.0, 2)] {
            let mut rig = charging();
            rig.run(seconds);
            rig.revise_kettle(edit);
            assert_eq!(rig.batch_state(), Running, "{edit:?}");
            if fault == 1 {
                rig.take_over();
            } else if fault == 2 {
                rig.restart();
                rig.run(2.0);
                assert_eq!((rig.cause().0, rig.cause().2), (HoldCause::MemoryLost, false));
                rig.restart_batch(0.0);
            }
            rig.run(5.0);
            assert!(rig.get("K-KG") <= 151.0, "SECOND has not waited for ASK: {edit:?}");
            rig.finish();
        }
    }
}

#[test]
fn the_next_batch_gets_the_revised_recipe() {
    let mut rig = charging();
    rig.revise_kettle(&[("Amount = 20", "Amount = 40")]);
    rig.finish();
    let before = rig.get("K-KG");
    rig.order("K-R.START", 2.0, 2.0);
    rig.answer(7.0, 15.0);
    assert!((90.0..=92.0).contains(&(rig.get("K-KG") - before)), "{}", rig.get("K-KG"));
}

#[test]
fn a_holder_whose_log_lacks_the_old_recipe_waits_for_it() {
    let mut rig = charging();
    rig.revise_kettle(&[("Amount = 20", "Amount = 200")]);
    rig.answer(7.0, 0.3);
    let books = std::mem::take(&mut rig.books);
    (rig.loses_saves, rig.is_alone) = (true, true);
    rig.take_over();
    rig.run(5.0);
    assert_eq!(rig.valves(), (Running, 0.0, 0.0));
    (rig.books, rig.loses_saves, rig.is_alone) = (books, false, false);
    rig.finish();
}

/// Whether a batch of 64 steps runs, if its recipe is removed so many cycles after its start. Each phase has so many long inputs more.
fn outlasts_a_removal_after(cycles: u32, inputs: usize) -> bool {
    let inputs = String::from_iter((0..inputs).map(|at| format!("I{at:031} : REAL := 1.0; ")));
    let phase = format!(
        "PROGRAM Wait VAR_INPUT Go : REAL := 1.0; {inputs}END_VAR Done := Go > 1.0; END_PROGRAM\nPROGRAM Ask"
    );
    let step = |at| format!("{{ name = 'S{at:030}', phase = 'WAIT' }},");
    let steps = String::from_iter((0..BatchUnit::MOST_STEPS).map(step));
    let long = format!("[[unit.recipes]]\nname = 'LONG'\nsteps = [{steps}]\n[[unit.recipes]]");
    let edits = [
        ("phases = [", "phases = [{ name = 'WAIT', file = 'k.st' },"),
        ("PROGRAM Ask", &phase),
        ("[[unit.recipes]]", &long),
    ];
    let mut rig = Rig::of(line(&edits).unwrap());
    rig.order("K-LONG.START", 1.0, f64::from(cycles) * 0.1);
    rig.revise(line(&edits[..2]).unwrap());
    rig.run(3.0);
    rig.batch_state() == Running && BatchState::of(rig.get("K-WAIT.STATE")) == Running
}

#[test]
fn a_batch_keeps_a_recipe_that_is_revised_in_any_cycle_after_its_start() {
    for cycles in 1..6 {
        assert!(outlasts_a_removal_after(cycles, 1), "{cycles}");
    }
}

#[test]
fn a_batch_keeps_the_longest_recipe_though_that_is_revised_just_after_its_start() {
    assert!(outlasts_a_removal_after(20, 11));
    baton_known::still_fails("a-huge-recipe-is-revised-at-its-start", "it is held", || {
        assert!(outlasts_a_removal_after(1, 11), "it is held");
    });
}

#[test]
fn a_long_recipe_gets_into_the_record_whole_and_outlasts_its_removal_and_a_blackout() {
    let step = |at| format!("{{ name = 'S{at:030}', phase = 'CHARGE', with = {{ Amount = 1 }} }},");
    let steps = String::from_iter((0..BatchUnit::MOST_STEPS).map(step));
    let long = format!("[[unit.recipes]]\nname = 'LONG'\nsteps = [{steps}]\n[[unit.recipes]]");
    let mut rig = Rig::of(line(&[("[[unit.recipes]]", &long)]).unwrap());
    rig.order("K-LONG.START", 1.0, 2.0);
    rig.revise_kettle(&[]);
    rig.restart();
    rig.run(2.0);
    rig.restart_batch(60.0);
    let is_complete = |it: &(u64, Entry)| matches!(&it.1, Entry::Phase { phase, state: Complete, .. } if phase == "CHARGE");
    let complete = rig.record().into_iter().filter(is_complete).count();
    assert_eq!((rig.batch_state(), complete), (Complete, BatchUnit::MOST_STEPS));
}

#[test]
fn a_revision_of_what_a_batch_stands_on_is_refused_and_on_a_stopped_line_leaves_it_only_to_be_ended()
 {
    let more = ("VAR_INPUT Amount", "VAR_INPUT More : REAL; Amount");
    let edits: [(f64, &[(&str, &str)]); 10] = [
        (0.0, &[("Tare", "Zero")]),
        (0.0, &[("Was", "Earlier")]),
        (0.0, &[("FEED : BOOL", "FEED AT \"PUMP.CMD\" : BOOL"), ("FEED := TRUE;", "")]),
        (0.0, &[("KG, MISCHIEF : REAL", "KG AT \"MISCHIEF\" : REAL; MISCHIEF : REAL")]),
        (5.0, &[("on = [\"stop\"]", "on = ['stop'], through_hold = true")]),
        (5.0, &[("Amount", "Mass")]),
        (5.0, &[("Amount : REAL", "Amount : DINT")]),
        (
            5.0,
            &[
                more,
                ("Amount = 20", "More = 1, Amount = 20"),
                ("Amount = \"", "More = 1, Amount = \""),
            ],
        ),
        (5.0, &[("CHARGE", "OTHER"), ("PROGRAM Charge", "PROGRAM Other")]),
        (
            0.0,
            &[
                ("after = []", "after = ['FIRST']"),
                ("PROGRAM Ask\n", "PROGRAM Ask VAR_EXTERNAL FEED : BOOL; END_VAR\n"),
                ("IF Lab.Answered", "FEED := FALSE; IF Lab.Answered"),
            ],
        ),
    ];
    for (seconds, edit) in edits {
        let mut rig = charging();
        rig.run(seconds);
        let refusal = rig.refusal_of(&line(edit).unwrap());
        assert!(refusal.is_some_and(|it| it.contains("batch")), "{edit:?}");
        for edit in [edit, &[]] {
            rig.revise(line(edit).unwrap());
            rig.restart();
            rig.run(2.0);
            rig.restart_batch(2.0);
            assert_eq!((rig.valves(), rig.cause().2), ((Held, 0.0, 0.0), true), "{edit:?}");
        }
        rig.order("K-BATCH.ABORT", 1.0, 3.0);
        assert_eq!((rig.batch_state(), rig.refusal_of(&line(edit).unwrap())), (Aborted, None));
    }
}

#[test]
fn statements_private_variables_and_phases_can_be_added_under_a_batch() {
    let edits = [
        ("VAR Was", "VAR More : INT; Was"),
        ("Was := State;", "Was := State; More := 1; Report := FALSE;"),
        ("phases = [", "phases = [{ name = 'SPARE', file = 'k.st', program = 'Charge' },"),
    ];
    let mut rig = charging();
    assert_eq!(rig.refusal_of(&line(&edits).unwrap()), None);
    rig.revise_kettle(&edits);
    rig.finish();
}

#[test]
fn the_record_has_the_outputs_of_a_phase_that_a_hold_calls() {
    let edit = (
        "END_VAR Wait(MISCHIEF); FLUSH := 10.0;",
        "END_VAR VAR_OUTPUT Used : REAL; END_VAR Wait(MISCHIEF); FLUSH := 10.0; Used := 7.0;",
    );
    let mut rig = Rig::of(line(&[edit]).unwrap());
    rig.order("K-R.START", 1.0, 2.0);
    rig.order("K-BATCH.HOLD", 1.0, 3.0);
    let Entry::Phase { outputs, .. } = rig.last_line("phase").1 else { panic!() };
    assert!(outputs.contains(&("Used".into(), 7.0)), "{outputs:?}");
}

/// Its first charge also runs the pump, by this statement.
fn pumping(statement: &str) -> Rig {
    let edits = [
        ("FEED : BOOL;", "FEED : BOOL; Pump AT \"PUMP.CMD\" : BOOL;"),
        ("Was := State;", &format!("Was := State; {statement}")),
    ];
    let mut rig = Rig::of(line(&edits).unwrap());
    rig.order("K-R.START", 1.0, 1.0);
    assert_eq!(rig.output("K-PUMP"), 100.0);
    rig
}

#[test]
fn a_pump_that_a_phase_runs_stops_at_a_hold_or_a_fault_and_runs_again_at_a_restart() {
    for (point, statement) in [
        ("K-BATCH.HOLD", "IF State = Running THEN Pump := TRUE; END_IF;"),
        ("K-MISCHIEF", "Pump := TRUE;"),
    ] {
        let mut rig = pumping(statement);
        rig.order(point, 1.0, 0.1);
        assert_eq!(rig.output("K-PUMP"), 0.0, "{point}");
        rig.run(2.0);
        rig.order("K-MISCHIEF", 0.0, 2.0);
        assert_eq!(rig.output("K-PUMP"), 0.0, "{point}");
        rig.restart_batch(2.0);
        assert_eq!(rig.output("K-PUMP"), 100.0, "{point}");
    }
}

#[test]
fn neither_a_hold_nor_a_blackout_starts_a_pump_that_an_operator_has_stopped() {
    let mut rig = pumping("Pump := TRUE;");
    rig.order("K-PUMP.CMD", 0.0, 0.5);
    rig.order("K-BATCH.HOLD", 1.0, 2.0);
    assert_eq!(rig.output("K-PUMP"), 0.0);
    rig.restart();
    rig.run(3.0);
    assert_eq!((rig.batch_state(), rig.output("K-PUMP")), (Held, 0.0));
}

#[test]
fn an_abort_of_a_later_batch_does_not_lie_in_wait() {
    let mut rig = Rig::of(line(&[]).unwrap());
    rig.order("K-BATCH.ABORT", 2.0, 1.0);
    rig.order("K-R.START", 1.0, 1.0);
    rig.finish();
    rig.order("K-R.START", 2.0, 1.0);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));
}

#[test]
fn a_restart_from_before_a_revision_does_not_let_its_changed_recipe_run() {
    let mut rig = charging();
    rig.order("K-BATCH.HOLD", 1.0, 2.0);
    let held_at = rig.last_line("state").0 as f64;
    rig.revise_kettle(&[("Amount = 20", "Amount = 200")]);
    rig.order("K-BATCH.RESTART", held_at, 2.0);
    rig.finish();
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
fn a_batch_whose_record_has_lost_a_line_cannot_be_restarted_after_a_blackout() {
    let mut rig = charging();
    let lost = rig.last_line("phase").0;
    let kept = rig.books["batch/K"].iter().filter(|it| it.number != lost).cloned().collect();
    rig.books = std::sync::Arc::new([("batch/K".into(), kept)].into());
    rig.restart();
    rig.run(2.0);
    let weight = rig.get("K-KG");
    rig.restart_batch(5.0);
    assert_eq!((rig.batch_state(), rig.get("K-KG")), (Held, weight));
    rig.order("K-BATCH.ABORT", 1.0, 2.0);
    rig.order("K-R.START", 2.0, 2.0);
    assert_eq!(rig.valves(), (Running, 100.0, 0.0));
}

impl Rig {
    /// A reseed gives up the lines after this one.
    fn reseed_at(&mut self, last: u64) {
        let kept = self.books["batch/K"].iter().filter(|it| it.number <= last).cloned().collect();
        self.books = std::sync::Arc::new([("batch/K".into(), kept)].into());
        self.run(0.5);
    }
}

#[test]
fn whichever_lines_a_reseed_gives_up_the_record_shows_the_batch_and_its_question_again() {
    for last in 0..charging().record().len() as u64 {
        let mut rig = charging();
        rig.reseed_at(last);
        assert_eq!(rig.last_line("state").1, Entry::State { number: 1, state: Running });
        rig.answer(7.0, 15.0);
        let gaps = rig.record().into_iter().filter(|it| <&str>::from(&it.1) == "gap");
        assert_eq!((rig.batch_state(), gaps.count()), (Complete, 1));
        rig.reseed_at(last);
        assert_eq!(rig.last_line("state").1, Entry::State { number: 1, state: Complete });
    }
}

#[test]
fn a_label_outlasts_every_reseed_and_is_never_the_next_batchs() {
    let labels = |rig: &Rig| {
        let lines = rig.record().into_iter();
        Vec::from_iter(lines.map(|it| it.1).filter(|it| matches!(it, Entry::Label(_))))
    };
    let mut rig = charging();
    let Entry::Order { index, .. } = rig.last_line("order").1 else { unreachable!() };
    let body = br#"{"lot":"2027-0114"}"#;
    let line = baton_model::BookLine { number: index, unix_ms: 0, body: body[..].into() };
    std::sync::Arc::make_mut(&mut rig.books).insert("labels/K".into(), [line].into());
    rig.run(0.2);
    for _ in 0..2 {
        rig.reseed_at(0);
        assert_eq!(labels(&rig), [Entry::Label(body.into())]);
        rig.restart();
        rig.run(1.0);
    }
    rig.order("K-BATCH.ABORT", 1.0, 5.0);
    rig.order("K-R.START", 2.0, 2.0);
    rig.reseed_at(0);
    assert_eq!((rig.get("K-BATCH.NUMBER"), labels(&rig)), (2.0, vec![]));
}

#[test]
fn a_batch_that_a_reseed_had_lost_runs_its_logic_for_an_abort_after_a_blackout() {
    let mut rig = charging();
    rig.reseed_at(0);
    rig.restart();
    rig.run(2.0);
    assert_eq!(rig.valves(), (Held, 0.0, 0.0));
    rig.restart_batch(2.0);
    assert_eq!(rig.valves(), (Held, 0.0, 0.0));
    rig.order("K-BATCH.ABORT", 1.0, 0.5);
    assert_eq!(rig.valves(), (Aborting, 0.0, 40.0));
}

#[test]
fn a_force_whose_release_a_reseed_has_given_up_is_not_recorded_again() {
    let mut rig = charging();
    rig.impose("K-FLUSH", 5.0, 60.0);
    let table = std::mem::take(&mut rig.forces);
    rig.run(0.5);
    let lines = rig.record().len();
    rig.forces = table;
    rig.run(0.5);
    assert_eq!(rig.record()[lines..], []);
}

#[test]
fn an_alarm_that_chatters_cannot_push_a_batchs_start_out_of_its_record() {
    let mut rig = charging();
    for flip in 0..7_000_u32 {
        rig.order("K-MISCHIEF", f64::from(flip % 2 * 9), 0.1);
    }
    assert_eq!(rig.last_line("full").0, rig.last_line("alarm").0 + 1);
    rig.restart();
    rig.run(2.0);
    rig.restart_batch(2.0);
    rig.finish();
    assert_eq!(rig.last_line("begun").0, 1);
}

#[test]
fn the_largest_recipe_loses_no_line_to_being_held_and_aborted_while_nothing_is_saved() {
    let count = BatchUnit::MOST_ACTIVE + 1;
    let each = |text: &str| {
        (0..count).map(|it| text.replace('#', &format!("{it:031}"))).collect::<String>()
    };
    let outputs =
        (0..BatchUnit::MOST_VARIABLES).map(|it| format!("V{it:031} : REAL;")).collect::<String>();
    let program = format!("PROGRAM P# VAR_OUTPUT {outputs} END_VAR Done := Done; END_PROGRAM\n");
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
    for it in ["HOLD", "ABORT"].iter() {
        rig.order(&format!("K-BATCH.{it}"), 1.0, 1.0);
    }
    rig.loses_saves = false;
    rig.run(1.0);
    let outputs = |(_, it)| match it {
        Entry::Phase { phase, outputs, .. } if phase.starts_with("P0") => Some(outputs.len()),
        _ => None,
    };
    let outputs = Vec::from_iter(rig.record().into_iter().filter_map(outputs));
    let (steps, variables) = (BatchUnit::MOST_ACTIVE, BatchUnit::MOST_VARIABLES);
    assert_eq!((outputs.len(), outputs.iter().sum()), (3 * steps, 3 * steps * variables));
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
            "SECOND and FIRST can run at once, and both use phase CHARGE",
        ),
        (
            "PROGRAM Ask\n",
            "PROGRAM Ask VAR_EXTERNAL FEED : BOOL; END_VAR FEED := TRUE; Done := TRUE; END_PROGRAM PROGRAM X\n",
            "both use K-FEED",
        ),
        ("after = []", r#"after = ["SECOND"]"#, "no step above this one is called `SECOND`"),
        (r#"Amount = "Kg""#, r#"Amount = "Lb""#, "this recipe has no parameter `Lb`"),
        ("Amount = 20", "", "step SECOND gives its phase no `Amount`"),
        ("Done := Said > 5.0;", "", "phase ASK would never end"),
        ("VAR Lab :", "VAR Done : BOOL; Lab :", "phase ASK would never end"),
        ("Said := Lab.Value", "State := Complete", "phase ASK assigns to `State`"),
        ("Amount = 20", "Tare = 20", "has no input `Tare`"),
        (r#"{ name = "ASK", after"#, r#"{ name = "TELL", after"#, "has no phase `TELL`"),
        ("motors = [", "motors = [{ actuator = 'FEED' }, ", "both drive K-FEED"),
    ] {
        let refusal = line(&[(from, to)]).err().unwrap_or_default();
        assert!(refusal.contains(words), "{to}: {refusal}");
    }
}

#[test]
fn holds_that_are_repeated_while_nothing_is_saved_cost_the_record_no_line() {
    let mut rig = charging();
    rig.loses_saves = true;
    rig.order("K-MISCHIEF", 3.0, 5.0);
    for _ in 0..600 {
        rig.order("K-BATCH.HOLD", 1.0, 0.3);
    }
    rig.loses_saves = false;
    rig.order("K-MISCHIEF", 0.0, 2.0);
    let record = rig.record();
    assert!(record.iter().map(|(line, _)| *line).eq(1..=record.len() as u64));
    let ends_the_charge = |entry: &Entry| matches!(entry, Entry::Phase { phase, state: Complete, .. } if phase == "CHARGE");
    assert!(record.iter().any(|(_, entry)| ends_the_charge(entry)));
    rig.order("K-BATCH.HOLD", 1.0, 2.0);
    rig.restart_batch(1.0);
    rig.finish();
}

#[test]
fn a_batch_whose_record_is_full_can_only_be_ended() {
    let outputs = String::from_iter((0..10).map(|at| format!("O{at:031}, ")));
    let mut rig = Rig::of(line(&[("Said : REAL", &format!("{outputs}Said : REAL"))]).unwrap());
    rig.order("K-R.START", 1.0, 9.0);
    while rig.batch_state() == Running {
        rig.order("K-BATCH.HOLD", 1.0, 1.8);
        rig.restart_batch(0.4);
    }
    let bytes: usize = rig.books["batch/K"].iter().map(|line| line.body.len()).sum();
    assert!((512 << 10..516 << 10).contains(&bytes) && rig.cause().2, "{bytes} bytes");
    rig.order("K-BATCH.ABORT", 1.0, 3.0);
    assert_eq!(rig.batch_state(), Aborted);
}

/// The charge in the record's last line about that phase.
fn recorded_charge(rig: &Rig) -> Option<f64> {
    let last = rig.record().into_iter().rfind(|(_, entry)| entry.phase() == Some("CHARGE"))?;
    let (Entry::Phase { outputs, .. } | Entry::Report { outputs, .. }) = last.1 else { panic!() };
    outputs.into_iter().find(|(name, _)| name == "Charged").map(|(_, kg)| kg)
}

#[test]
fn a_charge_that_went_on_unseen_is_recorded_from_a_new_reading_or_not_at_all() {
    for (is_a_blackout, is_aborted) in [(true, false), (false, false), (false, true)] {
        for (reading, charge) in [(140.0, Some(40.0)), (f32::NAN, None)] {
            let mut rig = charging();
            rig.coast(6.0);
            rig.force("K-KG", reading);
            if is_a_blackout {
                rig.restart();
            }
            rig.order("K-BATCH.ABORT", is_aborted.into(), 4.0);
            assert_eq!(recorded_charge(&rig), charge, "{is_a_blackout} {is_aborted}");
            rig.force("K-KG", 140.0);
            rig.run(1.0);
            assert_eq!(recorded_charge(&rig), if is_aborted { charge } else { Some(40.0) });
        }
    }
}
